//! What the REST and Glue catalogs share: the HTTP client and request signing.

use std::time::Duration;

use bytes::Bytes;
use lakeseek_storage::ServiceSigner;
use reqwest::header::AUTHORIZATION;
use reqwest::{Client, RequestBuilder, Response};

use super::CatalogError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn build_client() -> reqwest::Result<Client> {
    Client::builder()
        .user_agent(concat!("lakeseek/", env!("CARGO_PKG_VERSION")))
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT)
        .build()
}

/// A bearer token moves to `Original-Authorization`, as in Iceberg's own clients.
pub(super) async fn send_signed(
    request: RequestBuilder,
    signer: &ServiceSigner,
) -> Result<Response, CatalogError> {
    let (client, request) = request.build_split();
    let mut request = request?;
    if let Some(token) = request.headers_mut().remove(AUTHORIZATION) {
        request
            .headers_mut()
            .insert("original-authorization", token);
    }
    // A verifier may read the plus sign of form encoding literally.
    let query = request.url().query().map(|query| query.replace('+', "%20"));
    request.url_mut().set_query(query.as_deref());
    let body = request.body().and_then(reqwest::Body::as_bytes);
    let mut unsigned = http::Request::builder()
        .method(request.method())
        .uri(request.url().as_str())
        .body(Bytes::copy_from_slice(body.unwrap_or_default()))
        .map_err(|error| CatalogError::InvalidConfig(error.to_string()))?;
    *unsigned.headers_mut() = request.headers().clone();
    *request.headers_mut() = signer.sign_request(unsigned).await?;
    Ok(client.execute(request).await?)
}

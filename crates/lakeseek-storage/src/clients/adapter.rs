//! Adapts the HTTP traffic of `object_store` where its model differs from that of the stores.
//!
//! - Its paths cannot have an empty segment, which some Iceberg writers produce from a location
//!   that ends with a slash. [`escape_key`] inserts a placeholder, which is removed from requests.
//! - It fails a whole listing on one key that is not a valid path. Listed keys therefore reach it
//!   in hexadecimal, and [`decode_listed_key`] restores them.
//! - It takes any XML document without a continuation token for the last page of a listing.
//! - It does not retry the temporary errors that S3 sends with status 400 or 403, and it ignores
//!   `Retry-After` and clock skew.
//! - It renews the sessions of S3 Express inside requests, so it is not told of them.
//! - Its errors hide the status, and quote the body, which can repeat a session token. So it gets
//!   no body, and a rejection reaches it as an error whose cause is the [`ErrorResponse`].
//! - It does not repeat a stalled request within a listing or an upload.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::header::CONTENT_LENGTH;
use http::{Method, StatusCode, Uri};
use object_store::ClientOptions;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio::time::Instant;

use super::BoxedError;
use super::connections::{Connections, PoolGeneration};
use super::retry_after::RetryTimes;
use super::signature::{EXPRESS_SERVICE, SigningScope, replace_signature};
use crate::error_response::{ErrorHeaders, ErrorResponse};
use crate::stall::retry_if_stalled;
use crate::{ReadUsage, signing_clock};

/// The delays before a refused request is repeated. GCS and R2 require a second between
/// two writes of one object, and the sum leaves time for two concurrent ones.
const REFUSAL_DELAYS: [Duration; 4] = [
    Duration::from_millis(100),
    Duration::from_millis(400),
    Duration::from_millis(700),
    Duration::from_millis(1200),
];

/// A Unicode noncharacter, which is reserved for internal use.
const PLACEHOLDER: &str = "\u{FDD0}";
const ENCODED_PLACEHOLDER: &str = "%EF%B7%90";

/// Returns `None` if `key` already contains the placeholder.
pub(crate) fn escape_key(key: &str) -> Option<String> {
    let escape_segment = |segment| [if segment == "/" { PLACEHOLDER } else { "" }, segment];
    let parts = key.split_inclusive('/').flat_map(escape_segment);
    (!key.contains(PLACEHOLDER)).then(|| parts.collect())
}

pub(crate) fn decode_listed_key(encoded_key: &str) -> Option<String> {
    String::from_utf8(hex::decode(encoded_key).ok()?).ok()
}

/// A request extension that receives the error response. Such a request is sent only once.
#[derive(Clone, Default)]
pub(crate) struct ErrorObserver(pub Arc<OnceLock<ErrorResponse>>);

/// A request extension that marks an unconditional upload, whose PUTs may be repeated.
#[derive(Clone)]
pub(crate) struct Upload;

#[derive(Clone, Debug, Default)]
pub(super) struct AdapterConnector {
    /// The credentials and the scope of signed S3 requests.
    signer: Option<(AwsCredentialProvider, SigningScope)>,
    retry_times: Arc<RetryTimes>,
    pool_generation: PoolGeneration,
    /// Whether the client repeats any request that fails with status 5xx.
    has_retries: bool,
}

impl AdapterConnector {
    pub fn with_retries(self, has_retries: bool) -> Self {
        Self {
            has_retries,
            ..self
        }
    }

    pub fn with_signer(
        self,
        credentials: Option<AwsCredentialProvider>,
        scope: SigningScope,
    ) -> Self {
        Self {
            signer: credentials.map(|credentials| (credentials, scope)),
            ..self
        }
    }
}

impl HttpConnector for AdapterConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Adapter {
            connections: Connections::new(options, self.pool_generation.clone())?,
            connector: self.clone(),
        }))
    }
}

#[derive(Debug)]
struct Adapter {
    connections: Connections,
    connector: AdapterConnector,
}

impl Adapter {
    /// Removes the placeholders from `request`, and signs it again if that is necessary.
    async fn prepare_request(
        &self,
        request: &mut HttpRequest,
        is_repetition: bool,
    ) -> Result<(), BoxedError> {
        let uri = request.uri().to_string();
        let has_placeholder = uri.contains(ENCODED_PLACEHOLDER);
        if has_placeholder {
            *request.uri_mut() = Uri::try_from(uri.replace(ENCODED_PLACEHOLDER, ""))?;
        }
        if let Some((credentials, scope)) = &self.connector.signer
            && (has_placeholder
                || is_repetition
                || signing_clock::is_corrected()
                || scope.service == EXPRESS_SERVICE)
        {
            let credential = credentials.get_credential().await?;
            replace_signature(request, &credential, scope, signing_clock::get_time())?;
        }
        Ok(())
    }

    async fn send_request(
        &self,
        mut request: HttpRequest,
        is_repetition: bool,
    ) -> Result<(HttpResponse, Option<ErrorResponse>), HttpError> {
        let retry_times = &self.connector.retry_times;
        let target = (request.method().is_safe(), request.uri().path().to_owned());
        retry_times.wait_until_allowed(&target).await;
        self.prepare_request(&mut request, is_repetition)
            .await
            .map_err(|error| convert_error(HttpErrorKind::InvalidRequest, error))?;
        let usage = request.extensions().get::<ReadUsage>().cloned();
        usage.iter().for_each(|usage| usage.record_request());
        let has_body = request.method() != Method::HEAD;
        let (head, body) = self.receive_response(request).await?.into_parts();
        if head.status.is_success() || head.status == StatusCode::NOT_MODIFIED {
            if let Some(usage) = usage.filter(|_| has_body && head.status.is_success()) {
                let length = head.headers.get(CONTENT_LENGTH);
                let length = length.and_then(|value| value.to_str().ok()?.parse().ok());
                usage.record_bytes(length.unwrap_or_default());
            }
            return Ok((HttpResponse::from_parts(head, body), None));
        }
        let (body, headers) = (body.bytes().await?, head.headers.iter());
        let headers = headers.map(|(name, value)| (name.as_str(), value.as_bytes()));
        let error =
            ErrorResponse::parse(head.status.as_u16(), &body, &ErrorHeaders::collect(headers));
        if let Some(delay) = error.retry_after {
            retry_times.record_delay(target, delay);
        }
        let body = error.to_string().into();
        Ok((HttpResponse::from_parts(head, body), Some(error)))
    }

    async fn receive_response(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_upload = request.method() == Method::PUT
            && (request.extensions().get::<Upload>().is_some()
                || has_parameter(&request, &["partNumber=", "blockid="]));
        if !is_upload && !has_parameter(&request, &["list-type=2", "comp=list"]) {
            return self.connections.send_request(request).await;
        }
        let send_once = || async {
            let response = self.connections.send_request(request.clone()).await?;
            let (head, body) = response.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        retry_if_stalled(request.body().content_length() as u64, send_once).await
    }
}

#[async_trait::async_trait]
impl HttpService for Adapter {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut response, mut error) = self.send_request(request.clone(), false).await?;
        if let Some(ErrorObserver(observed)) = request.extensions().get() {
            if let Some(error) = error {
                observed.get_or_init(|| error);
            }
            return Ok(response);
        }
        // A request that is sent before the end of the store's pause uses none of the client's attempts.
        let pause = error.as_ref().filter(|_| self.connector.has_retries);
        let pause_end = Instant::now() + pause.map_or(Duration::ZERO, |it| it.requested_pause);
        while error.as_ref().is_some_and(|error| {
            let delay = error.retry_after.filter(|delay| !delay.is_zero());
            error.is_throttled() && delay.is_some_and(|delay| Instant::now() + delay < pause_end)
        }) {
            (response, error) = self.send_request(request.clone(), true).await?;
        }
        // `object_store` repeats no conditional write. The store did not execute a refused one, but
        // may have executed one that it answered with status 503.
        let mut uncertain_error = None;
        for delay in REFUSAL_DELAYS {
            match &error {
                Some(error) if error.is_temporary_refusal() => {}
                // After a `Retry-After`, the caller's condition would be outdated.
                Some(error)
                    if error.is_throttled()
                        && error.retry_after.is_none()
                        && is_conditional_write(&request) =>
                {
                    uncertain_error = Some(error.clone());
                }
                _ => break,
            }
            tokio::time::sleep(delay).await;
            (response, error) = self.send_request(request.clone(), true).await?;
        }
        // The repetition may conflict with the first write, so only its success proves an outcome.
        if let Some(error) = uncertain_error.filter(|_| error.is_some()) {
            return Err(HttpError::new(HttpErrorKind::Interrupted, error));
        }
        let is_write_conflict =
            !request.method().is_safe() && matches!(response.status().as_u16(), 409 | 412);
        match error {
            Some(error) if error.is_temporary_refusal() => {
                return Err(HttpError::new(HttpErrorKind::Interrupted, error));
            }
            Some(error) if error.get_rejection().is_some() && !is_write_conflict => {
                return Err(HttpError::new(HttpErrorKind::Unknown, error));
            }
            _ => {}
        }
        if !response.status().is_success() || !has_parameter(&request, &["list-type=2"]) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = encode_listed_keys(&body.bytes().await?)
            .map_err(|error| convert_error(HttpErrorKind::Interrupted, error))?;
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

fn is_conditional_write(request: &HttpRequest) -> bool {
    let names = ["if-match", "if-none-match", "x-goog-if-generation-match"];
    request.method() == Method::PUT
        && names
            .iter()
            .any(|name| request.headers().contains_key(*name))
}

fn has_parameter(request: &HttpRequest, prefixes: &[&str]) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    parameters.any(|parameter| prefixes.iter().any(|prefix| parameter.starts_with(prefix)))
}

fn convert_error(kind: HttpErrorKind, error: BoxedError) -> HttpError {
    HttpError::new(kind, std::io::Error::other(error))
}

fn encode_listed_keys(page: &[u8]) -> Result<String, BoxedError> {
    let mut page = str::from_utf8(page)?;
    if page.contains("<Error>")
        || page.contains("<IsTruncated>true<") && !page.contains("<NextContinuationToken>")
    {
        return Err("the listing has an error document, or lacks a continuation token".into());
    }
    let mut output = String::new();
    while let Some((markup, rest)) = page.split_once("<Key>") {
        let (key, rest) = rest
            .split_once("</Key>")
            .ok_or("the listing is truncated")?;
        let key = hex::encode(&*quick_xml::escape::unescape(key)?);
        output.extend([markup, "<Key>", &key, "</Key>"]);
        page = rest;
    }
    Ok(output + page)
}

//! Requests for which `object_store` has no operation.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_runtime::RetryPolicy;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody};
use parking_lot::Mutex;
use tokio::runtime;

use super::{AdapterConnector, ErrorObserver};
use crate::error_response::{ErrorHeaders, ErrorResponse};
use crate::stall::retry_if_stalled;
use crate::{Result, StorageError};

pub(super) struct DirectClient {
    connector: AdapterConnector,
    clients: Mutex<HashMap<runtime::Id, HttpClient>>,
}

impl DirectClient {
    pub fn new(connector: AdapterConnector) -> Self {
        Self {
            connector,
            clients: Mutex::default(),
        }
    }

    /// Sends the idempotent `request` with retries, and returns the body. Errors name `url`.
    pub async fn send_request(&self, url: &str, request: HttpRequest) -> Result<Bytes> {
        let client = self.get_client()?;
        let receive_response = || async {
            let (head, body) = client.execute(request.clone()).await?.into_parts();
            body.bytes().await.map(|body| (head.status, body))
        };
        let send_once = || async {
            let (status, body) = retry_if_stalled(0, receive_response)
                .await
                .map_err(|error| {
                    // The connector reports a rejection as an error.
                    let (store, source) = ("direct", error.into());
                    StorageError::from_object_store(
                        url,
                        object_store::Error::Generic { store, source },
                    )
                })?;
            if status.is_success() {
                return Ok(body);
            }
            let error = ErrorResponse::parse(status.as_u16(), &body, &ErrorHeaders::default());
            Err(error.to_failure(url).error)
        };
        let is_retryable = |error: &_| matches!(error, StorageError::Unavailable { .. });
        RetryPolicy::TRANSIENT.run(send_once, is_retryable).await
    }

    /// Returns the headers of the reply to an unsigned HEAD of `request_url`. Errors name `url`.
    pub async fn read_headers(&self, url: &str, request_url: &str) -> Result<http::HeaderMap> {
        let observer = ErrorObserver(Arc::default());
        let request = http::Request::head(request_url).extension(observer);
        let request = request.body(HttpRequestBody::empty());
        let request = request.map_err(|error| StorageError::invalid_url(url, error))?;
        let response = self.get_client()?.execute(request).await;
        let response = response.map_err(|error| StorageError::unavailable(url, error))?;
        match response.status() {
            status if status.is_server_error() => {
                Err(StorageError::unavailable(url, format!("status {status}")))
            }
            _ => Ok(response.into_parts().0.headers),
        }
    }

    fn get_client(&self) -> Result<HttpClient> {
        let (mut clients, runtime_id) = (self.clients.lock(), runtime::Handle::current().id());
        if let Some(client) = clients.get(&runtime_id) {
            return Ok(client.clone());
        }
        // Only a configured endpoint can have the scheme `http`.
        let options = ClientOptions::new().with_allow_http(true);
        let client = self.connector.connect(&options);
        let client = client.map_err(StorageError::invalid_config)?;
        clients.insert(runtime_id, client.clone());
        Ok(client)
    }
}

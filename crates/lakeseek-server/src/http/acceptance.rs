//! The endpoints through which an operator overrides a safety check.

use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use lakeseek_metadata::{SourceAddress, SourceError, SourceWatcher};
use lakeseek_query::{ErrorCode, IndexService, LookupError};
use lakeseek_types::redaction::redact_urls;
use lakeseek_types::wire::{AcceptSourceRequest, AcceptSourceResponse};
use tokio::time::timeout;

const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BODY_BYTES: usize = 16 << 10;

/// Ends this node's hold on an index. It then confirms the head to the other nodes.
pub(super) async fn accept_head(name: &str, service: &IndexService) -> Result<(), LookupError> {
    if service.head.is_held() {
        tracing::warn!(
            index = name,
            "an operator accepts the head without a start check"
        );
    }
    let result = timeout(ACCEPTANCE_TIMEOUT, service.head.accept_head()).await;
    let result = result.map_err(|_| {
        ErrorCode::NotReady.with_message(
            "cannot read the head from the index store, or a disk or peer knows a newer one",
        )
    })?;
    result.map_err(|error| ErrorCode::NotReady.with_message(error))
}

/// Adds the address in `body`, or this node's, to the source of an index.
pub(super) async fn accept_source(
    name: &str,
    watcher: &SourceWatcher,
    body: Incoming,
) -> Result<AcceptSourceResponse, LookupError> {
    let AcceptSourceRequest { source, replace } = read_request(body).await.map_err(|error| {
        ErrorCode::BadRequest.with_message(format_args!("invalid JSON body: {error}"))
    })?;
    let result = match source {
        None => watcher.accept_own_address(replace).await,
        Some(source) => {
            let address = SourceAddress {
                catalog: source.catalog,
                table: source.table,
                reference: source.reference,
            };
            watcher
                .accept_address(
                    &address,
                    source.resolved.as_deref(),
                    &source.table_uuid,
                    replace,
                )
                .await
        }
    };
    let record = result.map_err(|error| {
        let code = match error {
            SourceError::Mismatch(_) => ErrorCode::BadRequest,
            _ => ErrorCode::NotReady,
        };
        code.with_message(redact_urls(&error.to_string()))
    })?;
    let addresses = Vec::from_iter(record.addresses.iter().map(ToString::to_string));
    tracing::warn!(index = name, ?addresses, "an operator accepted a source");
    Ok(AcceptSourceResponse {
        table_uuid: record.table_uuid,
        addresses,
    })
}

async fn read_request(
    body: Incoming,
) -> Result<AcceptSourceRequest, Box<dyn std::error::Error + Send + Sync>> {
    let body = timeout(
        ACCEPTANCE_TIMEOUT,
        Limited::new(body, MAX_BODY_BYTES).collect(),
    )
    .await??;
    Ok(serde_json::from_slice(&body.to_bytes())?)
}

//! The operations of the HTTP API.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use http::Uri;
use lakeseek_types::NodeId;
use lakeseek_types::redaction::redact_secrets;
use lakeseek_types::wire::{
    AcceptSourceRequest, AcceptSourceResponse, BatchResponse, ClusterStatus, IndexStatus,
    RowsResponse, SummaryResponse, headers,
};
use serde::de::DeserializeOwned;

use crate::attempts::NodeResponse;
use crate::config::DEFAULT_TIMEOUT;
use crate::dispatch::Dispatcher;
use crate::response::{decode_json, require_header};
use crate::transport::{ApiRequest, HEALTH_PATH};
use crate::{ClientConfig, ClientError, Format, LookupRequest, RawResponse, Result, SnapshotInfo};

/// The page size after `response_too_large`. Each further refusal divides it by 8.
const FALLBACK_PAGE_ROWS: u64 = 32_768;
const MAX_PAGING_RESTARTS: usize = 5;
/// Added to `timeout_ms`, so that the service's refusal arrives before the client gives up.
pub(crate) const TIMEOUT_MARGIN: Duration = Duration::from_millis(250);
/// The highest `timeout_ms` that the service accepts.
const MAX_LOOKUP_TIMEOUT: Duration = Duration::from_secs(600);
/// Longer than the time for which a node tries to end a hold.
const ACCEPT_HEAD_TIMEOUT: Duration = Duration::from_secs(15);

/// A client for one cluster. Clones share connections and routing state.
#[derive(Clone)]
pub struct Client {
    dispatcher: Arc<Dispatcher>,
}

/// Rows that are exact for one snapshot.
#[derive(Clone, Debug)]
pub struct Rows {
    pub snapshot: SnapshotInfo,
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    /// The base URL that sent the last page.
    pub node_url: Arc<str>,
}

impl Rows {
    pub fn row_count(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }
}

impl Client {
    /// Validates `config`. Sends no request.
    pub fn new(config: ClientConfig) -> Result<Self> {
        if config.urls.is_empty()
            || config.max_attempts == 0
            || config.max_connections_per_node == 0
        {
            return Err(ClientError::invalid_argument(
                "urls must not be empty, and max_attempts and max_connections_per_node must be at least 1",
            ));
        }
        for url in &config.urls {
            let has_scheme = url.starts_with("http://") || url.starts_with("https://");
            if !has_scheme || url.parse::<Uri>().is_err() {
                return Err(ClientError::invalid_argument(format!(
                    "{:?} is not an http:// or https:// URL",
                    redact_secrets(url)
                )));
            }
        }
        Ok(Self {
            dispatcher: Arc::new(Dispatcher::new(config)?),
        })
    }

    /// Returns a client with default settings for the cluster that has a node at `url`.
    pub fn from_url(url: &str) -> Result<Self> {
        Self::new(ClientConfig::new([url]))
    }

    /// Discovers the nodes now. Lookups also do so, in the background, every few seconds.
    pub async fn refresh_topology(&self) -> Result<()> {
        self.dispatcher.discover_nodes().await
    }

    /// Returns one page of `request.key`'s rows, undecoded.
    pub async fn get_page(
        &self,
        index: &str,
        request: &LookupRequest,
        format: Format,
    ) -> Result<RawResponse> {
        RawResponse::parse(self.post_lookup(index, "/rows", request, format).await?)
    }

    /// Returns all of `request.key`'s rows as Arrow. `request.limit` is the page size.
    pub async fn get_rows(&self, index: &str, request: &LookupRequest) -> Result<Rows> {
        let (earlier_pages, last_page) = self.get_all_pages(index, request, Format::Arrow).await?;
        let mut batches = Vec::new();
        for page in earlier_pages {
            batches.extend(page.decode_arrow()?.1);
        }
        let (schema, last_batches) = last_page.decode_arrow()?;
        batches.extend(last_batches);
        Ok(Rows {
            snapshot: last_page.snapshot,
            schema,
            batches,
            node_url: last_page.node_url,
        })
    }

    /// Returns all of `request.key`'s rows as JSON. `request.limit` is the page size.
    pub async fn get_json_rows(
        &self,
        index: &str,
        request: &LookupRequest,
    ) -> Result<RowsResponse> {
        let (earlier_pages, last_page) = self.get_all_pages(index, request, Format::Json).await?;
        let mut rows = Vec::new();
        for page in earlier_pages {
            rows.extend(page.decode_json::<RowsResponse>()?.rows);
        }
        let mut response: RowsResponse = last_page.decode_json()?;
        rows.append(&mut response.rows);
        Ok(RowsResponse {
            row_count: rows.len() as u64,
            rows,
            ..response
        })
    }

    /// Looks up `request.keys` in one snapshot. An Arrow body has one record batch per key.
    pub async fn get_batch(
        &self,
        index: &str,
        request: &LookupRequest,
        format: Format,
    ) -> Result<RawResponse> {
        let response = self.post_lookup(index, "/rows:batch", request, format);
        Ok(RawResponse {
            key_count: request.keys.as_ref().map(Vec::len),
            ..RawResponse::parse(response.await?)?
        })
    }

    pub async fn get_json_batch(
        &self,
        index: &str,
        request: &LookupRequest,
    ) -> Result<BatchResponse> {
        self.get_batch(index, request, Format::Json)
            .await?
            .decode_json()
    }

    /// Returns one row for each group of `request.key`'s rows, undecoded.
    pub async fn get_aggregate(
        &self,
        index: &str,
        request: &LookupRequest,
        format: Format,
    ) -> Result<RawResponse> {
        RawResponse::parse(
            self.post_lookup(index, "/aggregate", request, format)
                .await?,
        )
    }

    pub async fn get_summary(
        &self,
        index: &str,
        request: &LookupRequest,
    ) -> Result<SummaryResponse> {
        decode_json(
            self.post_lookup(index, "/summary", request, Format::Json)
                .await?
                .body(),
        )
    }

    /// Returns the id of the node that answers.
    pub async fn get_node_id(&self) -> Result<NodeId> {
        let request = ApiRequest::get(HEALTH_PATH, self.dispatcher.config.timeout);
        let response = self.dispatcher.send_request(&request).await?;
        require_header(response.response.headers(), headers::NODE_ID)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/status".into()).await
    }

    pub async fn get_index_status(&self, index: &str) -> Result<IndexStatus> {
        self.get_json(build_index_path(index, "")?).await
    }

    /// Lets the cluster answer from a held index until all its nodes have stopped. If the index
    /// store was restored from a backup, erased rows can return. It needs an admin token.
    pub async fn accept_head(&self, index: &str) -> Result<IndexStatus> {
        let request = ApiRequest {
            body: Some("{}".into()),
            ..ApiRequest::get(
                build_index_path(index, "/accept-head")?,
                ACCEPT_HEAD_TIMEOUT,
            )
        };
        decode_json(self.dispatcher.send_request(&request).await?.body())
    }

    /// Adds an address to those from which nodes may index the table. If the table there is a copy,
    /// deleted rows can be served as fresh. It needs an admin token.
    pub async fn accept_source(
        &self,
        index: &str,
        request: &AcceptSourceRequest,
    ) -> Result<AcceptSourceResponse> {
        let body = serde_json::to_vec(request).expect("the request is serializable");
        let path = build_index_path(index, "/accept-source")?;
        let request = ApiRequest {
            body: Some(body.into()),
            ..ApiRequest::get(path, ACCEPT_HEAD_TIMEOUT)
        };
        decode_json(self.dispatcher.send_request(&request).await?.body())
    }

    async fn get_json<T: DeserializeOwned>(&self, path: String) -> Result<T> {
        let request = ApiRequest::get(path, self.dispatcher.config.timeout);
        decode_json(self.dispatcher.send_request(&request).await?.body())
    }

    async fn post_lookup(
        &self,
        index: &str,
        path_suffix: &str,
        request: &LookupRequest,
        format: Format,
    ) -> Result<NodeResponse> {
        let timeout = match request.timeout_ms {
            Some(timeout_ms) => Duration::from_millis(timeout_ms) + TIMEOUT_MARGIN,
            None => self.dispatcher.config.timeout,
        };
        let mut request = Cow::Borrowed(request);
        if request.timeout_ms.is_none() && timeout > DEFAULT_TIMEOUT {
            let timeout_ms = (timeout - TIMEOUT_MARGIN)
                .min(MAX_LOOKUP_TIMEOUT)
                .as_millis();
            request.to_mut().timeout_ms = Some(timeout_ms as u64);
        }
        let api_request = ApiRequest {
            path: build_index_path(index, path_suffix)?,
            body: Some(
                serde_json::to_vec(&request)
                    .map_err(ClientError::invalid_argument)?
                    .into(),
            ),
            format,
            timeout,
            known_tag: None,
        };
        let key_parts = request.key.as_ref().map(|key| &key.0[..]);
        self.dispatcher
            .send_lookup(&api_request, index, key_parts)
            .await
    }

    /// Returns the pages before the last, and the last, whose snapshot they are all exact for.
    async fn get_all_pages(
        &self,
        index: &str,
        request: &LookupRequest,
        format: Format,
    ) -> Result<(Vec<RawResponse>, RawResponse)> {
        let add_page = |pages: &mut Vec<_>, page| {
            pages.push(page);
            Ok(())
        };
        self.fold_pages(index, request, format, add_page).await
    }

    /// Passes each page of `request.key` but the last to `add_page`, and returns the state with the
    /// last page. The state starts again from its default if the key's history changes meanwhile.
    pub async fn fold_pages<T: Default>(
        &self,
        index: &str,
        request: &LookupRequest,
        format: Format,
        add_page: impl Fn(&mut T, RawResponse) -> Result<()>,
    ) -> Result<(T, RawResponse)> {
        let mut page_request = request.clone();
        let mut state = T::default();
        let mut restart_count = 0;
        let mut size_error = None;
        loop {
            match self.get_page(index, &page_request, format).await {
                Ok(page) if page.next_cursor.is_none() => return Ok((state, page)),
                Ok(page) => {
                    page_request.cursor = page.next_cursor.clone();
                    add_page(&mut state, page)?;
                }
                Err(error) => match (error.code(), page_request.limit) {
                    (Some("history_changed"), _)
                        if request.cursor.is_none() && restart_count < MAX_PAGING_RESTARTS =>
                    {
                        restart_count += 1;
                        page_request.cursor = None;
                        state = T::default();
                    }
                    (Some("response_too_large"), None) => {
                        size_error = Some(error);
                        page_request.limit = Some(FALLBACK_PAGE_ROWS)
                    }
                    (Some("response_too_large"), Some(limit @ 2..)) => {
                        page_request.limit = Some((limit / 8).max(1))
                    }
                    // An index without an order column cannot be paged.
                    (Some("bad_request"), _) if page_request.cursor == request.cursor => {
                        return Err(size_error.unwrap_or(error));
                    }
                    _ => return Err(error),
                },
            }
        }
    }
}

fn build_index_path(index: &str, suffix: &str) -> Result<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if index.is_empty() || !index.bytes().all(is_allowed) {
        return Err(ClientError::invalid_argument(format!(
            "{index:?} is not an index name"
        )));
    }
    Ok(["/v1/indexes/", index, suffix].concat())
}

//! The HTTP API.

mod listener;
mod lookups;
mod openapi;
mod response;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;

use http::{Method, Request};
use hyper::body::Incoming;
use tokio_util::sync::CancellationToken;

pub use listener::serve_connections;
use response::HttpResponse;

use crate::NodeContext;
use crate::lookup::{Admission, ErrorCode, IndexService, LookupError, Operation};

/// What request handlers share.
pub struct Api {
    pub context: Arc<NodeContext>,
    pub indexes: BTreeMap<String, IndexService>,
    pub admission: Arc<Admission>,
    /// Cancelled when the node begins to shut down. It still answers, but is no longer ready.
    pub draining: CancellationToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Route<'a> {
    Lookup {
        index: &'a str,
        operation: Operation,
    },
    IndexStatus {
        index: &'a str,
    },
    ClusterStatus,
    Topology,
    Health,
    Ready,
    Metrics,
    OpenApi,
}

impl<'a> Route<'a> {
    fn parse(path: &'a str) -> Option<Self> {
        let Some(suffix) = path.strip_prefix("/v1/indexes/") else {
            return Some(match path {
                "/v1/status" => Self::ClusterStatus,
                "/v1/topology" => Self::Topology,
                "/health" => Self::Health,
                "/ready" => Self::Ready,
                "/metrics" => Self::Metrics,
                "/openapi.json" => Self::OpenApi,
                _ => return None,
            });
        };
        let Some((index, action)) = suffix.split_once('/') else {
            return Some(Self::IndexStatus { index: suffix });
        };
        let operation = match action {
            "rows" => Operation::Rows,
            "rows:batch" | "rows%3Abatch" => Operation::Batch,
            "summary" => Operation::Summary,
            _ => return None,
        };
        Some(Self::Lookup { index, operation })
    }

    fn allows_method(self, method: &Method) -> bool {
        let is_read = method == Method::GET || method == Method::HEAD;
        match self {
            Self::Lookup {
                operation: Operation::Batch,
                ..
            } => method == Method::POST,
            Self::Lookup { .. } => is_read || method == Method::POST,
            _ => is_read,
        }
    }
}

impl Api {
    async fn handle_request(&self, request: Request<Incoming>) -> HttpResponse {
        self.route_request(request)
            .await
            .unwrap_or_else(|error| response::build_refusal(&error))
    }

    async fn route_request(&self, request: Request<Incoming>) -> Result<HttpResponse, LookupError> {
        let (head, body) = request.into_parts();
        let route = Route::parse(head.uri.path()).ok_or_else(|| {
            ErrorCode::NotFound.with_message("no such path; lookups are at /v1/indexes/INDEX/rows")
        })?;
        if !route.allows_method(&head.method) {
            return Err(ErrorCode::MethodNotAllowed
                .with_message(format_args!("this path does not take {}", head.method)));
        }
        match route {
            Route::Lookup { index, operation } => {
                lookups::handle_lookup(self, index, operation, &head, body).await
            }
            Route::IndexStatus { index } => Ok(response::build_json(
                &status::describe_index(self, index, self.find_index(index)?).await,
            )),
            Route::ClusterStatus => Ok(response::build_json(&status::describe_cluster(self).await)),
            Route::Topology => Ok(response::build_json(
                &status::describe_topology(self).await?,
            )),
            Route::OpenApi => Ok(response::build_json(&*openapi::DOCUMENT)),
            Route::Health => Ok(response::build_health(self.context.cluster.node().id)),
            Route::Ready => status::check_readiness(self)
                .await
                .map(|()| response::build_text("ready\n")),
            Route::Metrics => Ok(response::build_text(status::render_metrics(self))),
        }
    }

    fn find_index(&self, name: &str) -> Result<&IndexService, LookupError> {
        self.indexes.get(name).ok_or_else(|| {
            ErrorCode::UnknownIndex.with_message(format_args!("there is no index named {name:?}"))
        })
    }
}

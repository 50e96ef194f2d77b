//! Configures the SDK from the environment, and sends its batches as OTLP over HTTP.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use http::{Request, Response};
use lakeseek_types::NodeInfo;
use opentelemetry::KeyValue;
use opentelemetry_http::{HttpClient, HttpError};
use opentelemetry_otlp::{SpanExporter, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{Sampler, SdkTracerProvider};
use tokio::runtime::Handle;

/// Of the lookups without a `traceparent`. The SDK's default is all.
const DEFAULT_SAMPLED_SHARE: f64 = 0.001;
const EXPORT_TIMEOUT: Duration = Duration::from_secs(10);

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

/// The variable for traces takes precedence over that for all signals.
fn read_exporter_variable(suffix: &str) -> Option<String> {
    read_variable(&format!("OTEL_EXPORTER_OTLP_TRACES_{suffix}"))
        .or_else(|| read_variable(&format!("OTEL_EXPORTER_OTLP_{suffix}")))
}

/// Returns `None` unless the environment names a collector.
pub(super) fn build_provider(
    node: &NodeInfo,
    background: &Handle,
) -> anyhow::Result<Option<SdkTracerProvider>> {
    let has_value =
        |name, value| read_variable(name).is_some_and(|it| it.eq_ignore_ascii_case(value));
    if read_exporter_variable("ENDPOINT").is_none()
        || has_value("OTEL_SDK_DISABLED", "true")
        || has_value("OTEL_TRACES_EXPORTER", "none")
    {
        return Ok(None);
    }
    if let Some(protocol) = read_exporter_variable("PROTOCOL") {
        ensure!(
            protocol == "http/protobuf",
            "OTEL_EXPORTER_OTLP_PROTOCOL is {protocol:?}; expected http/protobuf"
        );
    }
    let client = ExportClient {
        client: reqwest::Client::builder().timeout(EXPORT_TIMEOUT).build()?,
        runtime: background.clone(),
        is_failing: AtomicBool::new(false),
    };
    let exporter = SpanExporter::builder()
        .with_http()
        .with_http_client(client)
        .build()?;
    let mut resource = Resource::builder().with_attributes([
        KeyValue::new("service.version", env!("CARGO_PKG_VERSION")),
        KeyValue::new("service.instance.id", node.id.to_string()),
    ]);
    let attributes = read_variable("OTEL_RESOURCE_ATTRIBUTES").unwrap_or_default();
    if read_variable("OTEL_SERVICE_NAME").is_none() && !attributes.contains("service.name=") {
        resource = resource.with_service_name("lakeseek");
    }
    let mut provider = SdkTracerProvider::builder()
        .with_batch_exporter(exporter)
        .with_resource(resource.build());
    if read_variable("OTEL_TRACES_SAMPLER").is_none() {
        let root_sampler = Sampler::TraceIdRatioBased(DEFAULT_SAMPLED_SHARE);
        provider = provider.with_sampler(Sampler::ParentBased(root_sampler.into()));
    }
    Ok(Some(provider.build()))
}

/// The SDK's thread has no runtime, and its blocking client would start one more.
#[derive(Debug)]
struct ExportClient {
    client: reqwest::Client,
    runtime: Handle,
    is_failing: AtomicBool,
}

#[async_trait::async_trait]
impl HttpClient for ExportClient {
    async fn send_bytes(&self, request: Request<Bytes>) -> Result<Response<Bytes>, HttpError> {
        let client = self.client.clone();
        let exchange = async move {
            let reply = client.execute(request.try_into()?).await?;
            let mut response = Response::new(Bytes::new());
            (*response.status_mut(), *response.headers_mut()) =
                (reply.status(), reply.headers().clone());
            *response.body_mut() = reply.bytes().await?;
            Ok(response)
        };
        // The URL can hold credentials.
        let result = self.runtime.spawn(exchange).await?;
        let result =
            result.map_err(|error| anyhow::Error::from(reqwest::Error::without_url(error)));
        let error = match &result {
            Ok(response) if response.status().is_success() => None,
            Ok(response) => Some(format!("the collector replied {}", response.status())),
            Err(error) => Some(format!("{error:#}")),
        };
        match (self.is_failing.swap(error.is_some(), Relaxed), error) {
            (false, Some(error)) => tracing::warn!(error, "cannot export spans"),
            (true, None) => tracing::info!("exporting spans works again"),
            _ => {}
        }
        Ok(result?)
    }
}

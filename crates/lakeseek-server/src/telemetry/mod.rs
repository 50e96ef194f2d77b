//! OpenTelemetry spans of lookups.
//!
//! They are off unless `OTEL_EXPORTER_OTLP_ENDPOINT` names a collector, because they need one. A lookup
//! only records the ends of its stages and reads, and its spans are built from those afterwards, so
//! the lookup path has no span context. See `journal/design/tracing.md`.
//!
//! No attribute comes from a request's parameters, a file's path or an error's message, because
//! those can hold keys.

mod export;

use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use http::HeaderMap;
use lakeseek_query::{ErrorCode, Operation, Query};
use lakeseek_types::NodeInfo;
use lakeseek_types::wire::{ExplainRead, SnapshotInfo};
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span, SpanKind, Status, TraceContextExt, Tracer, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_http::HeaderExtractor;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider};
use tokio::runtime::Handle;

/// Of each kind, so that one long lookup does not fill the exporter's queue.
const MAX_CHILD_SPAN_COUNT: usize = 128;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static TRACING: OnceLock<(SdkTracerProvider, SdkTracer)> = OnceLock::new();

/// Reads the standard environment variables. Spans are sent on the `background` runtime.
pub(crate) fn start_tracing(node: &NodeInfo, background: &Handle) {
    match export::build_provider(node, background) {
        Ok(Some(provider)) => drop(TRACING.set((provider.clone(), provider.tracer("lakeseek")))),
        Ok(None) => {}
        // An operator can set these variables for all pods, so they never stop a node.
        Err(error) => tracing::warn!(error = format!("{error:#}"), "tracing is off"),
    }
}

/// Sends the remaining spans.
pub(crate) async fn stop_tracing() {
    if let Some((provider, _)) = TRACING.get() {
        let _ = tokio::task::spawn_blocking(|| provider.shutdown_with_timeout(FLUSH_TIMEOUT)).await;
    }
}

/// The span of a sampled lookup. It ends when it is dropped.
pub(crate) struct LookupSpan {
    tracer: &'static SdkTracer,
    context: Context,
    /// The query's arrival.
    start_time: SystemTime,
}

impl LookupSpan {
    /// Continues the trace in `headers`, if any. Returns `None` if the lookup is not sampled.
    #[inline]
    pub fn start(headers: &HeaderMap, index: &str, query: &mut Query) -> Option<Box<Self>> {
        Self::start_with_tracer(&TRACING.get()?.1, headers, index, query)
    }

    fn start_with_tracer(
        tracer: &'static SdkTracer,
        headers: &HeaderMap,
        index: &str,
        query: &mut Query,
    ) -> Option<Box<Self>> {
        let parent = TraceContextPropagator::new().extract(&HeaderExtractor(headers));
        let start_time =
            SystemTime::from(lakeseek_runtime::get_wall_time()) - query.arrival.elapsed();
        let name = match query.operation {
            Operation::Rows => "rows",
            Operation::Batch => "rows:batch",
            Operation::Aggregate => "aggregate",
            Operation::Summary => "summary",
        };
        let mut span = (tracer.span_builder(name).with_kind(SpanKind::Server))
            .with_start_time(start_time)
            .start_with_context(tracer, &parent);
        if !span.is_recording() {
            return None;
        }
        span.set_attribute(KeyValue::new("lakeseek.index", index.to_owned()));
        span.set_attribute(KeyValue::new("lakeseek.key_count", query.keys.len() as i64));
        query.start_tracing();
        Some(Box::new(Self {
            tracer,
            context: parent.with_span(span),
            start_time,
        }))
    }

    /// `result` has the answer's snapshot, its row count and whether it was cached.
    pub fn finish(self, query: &Query, result: Result<(&SnapshotInfo, u64, bool), ErrorCode>) {
        let elapsed = query.arrival.elapsed();
        for (name, start, end) in query.list_stages().into_iter().take(MAX_CHILD_SPAN_COUNT) {
            self.add_child(name, SpanKind::Internal, (start, end), Vec::new());
        }
        let reads = query.list_reads();
        for read in reads.iter().take(MAX_CHILD_SPAN_COUNT) {
            self.add_read(read, elapsed);
        }
        let span = self.context.span();
        span.set_attribute(KeyValue::new("lakeseek.read_count", reads.len() as i64));
        match result {
            Ok((snapshot, row_count, is_cached)) => span.set_attributes([
                KeyValue::new(
                    "lakeseek.snapshot_id",
                    snapshot.snapshot_id.clone().unwrap_or_default(),
                ),
                KeyValue::new("lakeseek.stale", snapshot.stale),
                KeyValue::new("lakeseek.row_count", row_count as i64),
                KeyValue::new("lakeseek.cached", is_cached),
            ]),
            Err(code) => {
                span.set_attribute(KeyValue::new("error.type", <&str>::from(code)));
                span.set_status(Status::error(<&str>::from(code)));
            }
        }
        span.end_with_timestamp(self.start_time + elapsed);
    }

    /// A request that is still in flight ends with the lookup, at `elapsed`.
    fn add_read(&self, read: &ExplainRead, elapsed: Duration) {
        let to_duration = |time_ms: f64| Duration::from_secs_f64(time_ms / 1e3);
        let times = (
            to_duration(read.start_ms),
            read.end_ms.map_or(elapsed, to_duration),
        );
        let attributes = vec![
            KeyValue::new("lakeseek.read.kind", read.kind.clone()),
            KeyValue::new("lakeseek.read.bytes", read.length as i64),
            KeyValue::new("lakeseek.read.used", read.used),
        ];
        self.add_child("GET", SpanKind::Client, times, attributes);
    }

    /// The times are since the query's arrival.
    fn add_child(
        &self,
        name: &'static str,
        kind: SpanKind,
        (start, end): (Duration, Duration),
        attributes: Vec<KeyValue>,
    ) {
        (self.tracer.span_builder(name).with_kind(kind))
            .with_start_time(self.start_time + start)
            .with_attributes(attributes)
            .start_with_context(self.tracer, &self.context)
            .end_with_timestamp(self.start_time + end);
    }
}

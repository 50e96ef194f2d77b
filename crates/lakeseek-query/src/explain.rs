//! Describes the work of a lookup.

use std::time::Duration;

use lakeseek_metadata::VersionState;
use lakeseek_storage::{AttemptOutcome, AttemptTrace, ReadTrace};
use lakeseek_types::Shard;
use lakeseek_types::wire::{Explain, ExplainRead};
use tokio::time::Instant;

use crate::Query;
use crate::prepare::PreparedLookup;

pub(crate) fn build_explain(
    query: &Query,
    state: &VersionState,
    lookup: &PreparedLookup,
    read_end: Instant,
    confirmed_version: bool,
) -> Explain {
    let histories = &lookup.histories;
    let shards: Vec<_> = histories
        .iter()
        .map(|history| Shard::from_key(&history.key, state.manifest.shard_bits).to_string())
        .collect();
    Explain {
        shard: shards.join(","),
        confirmed_version,
        source: match lookup.plan.included_sources {
            Some(_) => "included_columns".into(),
            None => "data_files".into(),
        },
        entry_count: histories
            .iter()
            .map(|history| history.entry_count as u64)
            .sum(),
        probe_end_ms: to_milliseconds(lookup.probe_end - query.arrival),
        read_end_ms: to_milliseconds(read_end - query.arrival),
        // The caller sets it once the answer is encoded.
        total_ms: 0.0,
        reads: query.list_reads(),
    }
}

impl Query {
    /// Makes the lookup record its stages and reads. Call it before the lookup starts.
    pub fn start_tracing(&mut self) {
        self.timeline.start_tracing();
        self.trace.get_or_insert_default();
    }

    pub(crate) fn is_explained(&self) -> bool {
        self.request.explain == Some(true)
    }

    /// Lists the name, start and end of each stage of a traced lookup. Times are since its arrival.
    pub fn list_stages(&self) -> Vec<(&'static str, Duration, Duration)> {
        self.timeline.list_stages(self.arrival)
    }

    /// Lists the requests of a traced or explained lookup.
    pub fn list_reads(&self) -> Vec<ExplainRead> {
        let attempts = self.trace.as_ref().map(ReadTrace::list_attempts);
        let mut started_reads = std::collections::HashSet::new();
        Vec::from_iter(attempts.iter().flatten().map(|attempt| {
            describe_attempt(
                attempt,
                started_reads.insert((&attempt.url, attempt.offset)),
            )
        }))
    }
}

fn describe_attempt(attempt: &AttemptTrace, is_first: bool) -> ExplainRead {
    let kind = match attempt.outcome {
        AttemptOutcome::Shared => "shared",
        _ if attempt.is_hedge => "hedge",
        _ if is_first => "primary",
        _ => "retry",
    };
    ExplainRead {
        path: attempt.url.to_string(),
        offset: attempt.offset,
        length: attempt.length,
        kind: kind.into(),
        start_ms: to_milliseconds(attempt.started_after),
        end_ms: attempt.finished_after.map(to_milliseconds),
        used: matches!(
            attempt.outcome,
            AttemptOutcome::Won | AttemptOutcome::Shared
        ),
    }
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1_000.0
}

//! Has a peer answer a lookup while this node is starting or ejected, or after it has failed here.
//!
//! The peer receives the lookup after it arrived, and answers as it would a caller of its own, so the
//! answer is exact and no older than any earlier one. It never forwards the lookup again. The caller's
//! permissions and rate limit are checked here; a limit to one key, and that on its reads, are passed on.
//! So are this node's vetoes, of which the peer may not know yet.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lakeseek_cluster::FormatLevel;
use lakeseek_cluster::rpc::methods::FORWARD_LOOKUP_METHOD;
use lakeseek_metadata::{ColumnCheck, ConfiguredDefinition, Veto};
use lakeseek_query::{ErrorCode, KeyPermission, LookupError, Operation, Query, ReadAccount};
use lakeseek_runtime::box_future;
use lakeseek_types::PerKeyPart;
use lakeseek_types::wire::{Explain, JoinConfig, LookupRequest, SnapshotInfo};
use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use serde::{Deserialize, Serialize};
use strum::VariantArray;
use tokio::time::{Instant, sleep, timeout_at};

use super::health::{PeerFault, select_peers};
use super::lookups::answer_and_encode;
use super::response::{EncodedAnswer, get_status};
use super::status::check_format;
use super::{Api, SharedApi};
use crate::encode::{Format, Output};
use crate::indexes::ServedIndex;

const MAX_PEER_ATTEMPT_COUNT: usize = 3;
/// No memory is reserved for a reply in transit, so a larger answer is computed here.
const MAX_FORWARDED_BODY_BYTES: usize = 4 << 20;
/// Lets the peer's refusal arrive before the call times out.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const MIN_SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BUDGET: f64 = 100.0;
const BUDGET_PER_SECOND: f64 = 20.0;

static FORWARDED_LOOKUPS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "lakeseek_forwarded_lookups_total",
        "Lookups that were sent to a peer, by cause (starting, ejected, join, failed) and whether it answered",
        &["cause", "answered"]
    )
    .expect("the metric name is unique")
});

#[derive(Clone, Copy, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum ForwardingCause {
    Starting,
    Ejected,
    /// The node lacks the active version of a joined index.
    Join,
    Failed,
}

/// Limits the forwarded lookups that no peer answers, so that a fault of all nodes adds little load.
#[derive(Default)]
pub struct ForwardingBudget(Mutex<Option<(f64, Instant)>>);

impl ForwardingBudget {
    /// Adds `change` to the budget, and returns the result.
    fn update_balance(&self, change: f64) -> f64 {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let (balance, time) = state.unwrap_or((MAX_BUDGET, now));
        let earned = (now - time).as_secs_f64() * BUDGET_PER_SECOND;
        let balance = (balance + earned + change).clamp(0.0, MAX_BUDGET);
        *state = Some((balance, now));
        balance
    }
}

/// A query of one of this node's indexes.
#[derive(Clone, Copy)]
pub(super) struct Lookup<'a> {
    pub api: &'a Api,
    pub index_name: &'a str,
    pub index: &'a ServedIndex,
    pub query: &'a Query,
    pub format: Format,
}

/// By the name of the index or of a joined one.
type Vetoes = BTreeMap<String, Vec<Veto>>;

/// The request of [`FORWARD_LOOKUP_METHOD`], as JSON.
#[derive(Serialize, Deserialize)]
struct ForwardedLookup {
    index_name: String,
    /// A peer with other settings declines.
    definition: ConfiguredDefinition,
    joins: Vec<JoinConfig>,
    operation: Operation,
    format: Format,
    request: LookupRequest,
    permission: Option<KeyPermission>,
    binary_parts: PerKeyPart<Option<bool>>,
    read_account: Option<ReadAccount>,
    vetoes: Vetoes,
    /// Of the indexes in `vetoes`. Releases up to 0.4.0 neither send nor apply them.
    #[serde(default)]
    column_checks: Vec<ColumnCheck>,
}

/// The first line of a reply, as JSON. The body of an answer follows it.
#[derive(Serialize, Deserialize)]
enum ReplyHead {
    Answer {
        snapshot: SnapshotInfo,
        row_count: u64,
        next_cursor: Option<String>,
        is_cached: bool,
        explain: Option<Box<Explain>>,
    },
    Refusal(LookupError),
    TooLarge,
}

impl Lookup<'_> {
    /// Returns why the lookup should go to a peer before it is tried here.
    pub fn find_forwarding_cause(&self) -> Option<ForwardingCause> {
        let cause = if self.api.health.is_ejected() {
            ForwardingCause::Ejected
        } else if self.api.health.is_cold() || self.is_index_starting() {
            ForwardingCause::Starting
        } else if self.index.service.lacks_joined_version(self.query) {
            ForwardingCause::Join
        } else {
            return None;
        };
        // A node whose settings differ from the index's must refuse.
        let mismatch = box_future(|| self.index.service.explain_mismatch()).now_or_never();
        mismatch.flatten().is_none().then_some(cause)
    }

    /// Returns whether a lookup would wait for the end of a hold, or for the first load of the shards.
    fn is_index_starting(&self) -> bool {
        let service = &self.index.service;
        service.head.is_held()
            || !self.index.has_credentials.load(Relaxed)
            || !self.api.has_been_ready.load(Relaxed) && service.prober.is_loading()
    }

    /// `cause` is the result of [`Self::find_forwarding_cause`].
    pub async fn answer_or_forward(
        &self,
        cause: Option<ForwardingCause>,
    ) -> Result<EncodedAnswer, LookupError> {
        if let Some(cause) = cause
            && let Some(result) = box_future(|| self.forward_to_peer(cause)).await
        {
            return result;
        }
        // The lookups that make the node an outlier may hang until their timeout.
        let forward_after_ejection = async {
            self.api.health.wait_for_ejection().await;
            let result = box_future(|| self.forward_to_peer(ForwardingCause::Ejected)).await;
            result?.ok()
        };
        let result = tokio::select! {
            biased;
            result = self.answer_locally() => result,
            Some(answer) = forward_after_ejection => Ok(answer),
        };
        match result {
            Err(error) if cause.is_none() && may_succeed_elsewhere(&error) => {
                let result = box_future(|| self.forward_to_peer(ForwardingCause::Failed)).await;
                result.and_then(Result::ok).ok_or(error)
            }
            result => result,
        }
    }

    /// Also counts the lookup for the outlier rule, if all nodes should answer it in time.
    async fn answer_locally(&self) -> Result<EncodedAnswer, LookupError> {
        let Self { api, query, .. } = *self;
        let mut measurement = api.health.start_measurement(query.arrival);
        let service = &self.index.service;
        if query.operation == Operation::Batch
            || query.request.min_version.is_some()
            || query.request.min_snapshot_id.is_some()
            || service.lacks_joined_version(query)
        {
            measurement.exclude_lookup();
        }
        let mut answer = pin!(answer_and_encode(
            api,
            self.index_name,
            service,
            query,
            self.format
        ));
        let result = poll_fn(|context| {
            let poll = answer.as_mut().poll(context);
            if query.is_long() {
                measurement.exclude_lookup();
            }
            poll
        })
        .await;
        let latency_target = api.health.get_latency_target();
        let encode_sample = || {
            let timeout = MIN_SAMPLE_TIMEOUT.max(2 * latency_target);
            self.encode_lookup(timeout.as_millis() as u64, Vetoes::new())
        };
        match &result {
            Ok(answer) if answer.is_cached => measurement.exclude_lookup(),
            Ok(_) if measurement.is_timely() => api.health.offer_sample(encode_sample),
            Ok(_) => {}
            Err(error) if !is_node_failure(query, error) => measurement.exclude_lookup(),
            // The caller's timeout may be the cause. A copy with a longer one counts in its place.
            Err(error) if !error.is_shedding && query.deadline - query.arrival < latency_target => {
                if measurement.is_counted() {
                    api.health.offer_repetition(encode_sample);
                }
                measurement.exclude_lookup();
            }
            Err(_) => measurement.record_failure(),
        }
        result
    }

    /// Returns the answer or refusal of the first peer that takes the lookup, if one does.
    async fn forward_to_peer(
        &self,
        cause: ForwardingCause,
    ) -> Option<Result<EncodedAnswer, LookupError>> {
        let Self { api, query, .. } = *self;
        let (cluster, budget) = (&api.context.cluster, &api.forwarding_budget);
        let members = cluster.subscribe_members().borrow().clone();
        let mut peers = select_peers(&members, cluster.node());
        if peers.is_empty()
            || Instant::now() >= query.deadline
            || cluster.get_format_level() < FormatLevel::V0_4
            || budget.update_balance(0.0) < 1.0
        {
            return None;
        }
        let vetoes = timeout_at(query.deadline, self.wait_for_vetoes()).await;
        let vetoes = vetoes.ok()?;
        api.health.record_forwarding();
        let mut faults = api.health.peer_faults.subscribe();
        peers.retain(|peer| !faults.borrow().contains_key(&peer.id));
        let rotation = lakeseek_runtime::random_range(0..peers.len().max(1));
        peers.rotate_left(rotation);
        let mut result = None;
        for peer in peers.into_iter().take(MAX_PEER_ATTEMPT_COUNT) {
            let remaining_time = query.deadline - Instant::now();
            if remaining_time.as_millis() == 0 {
                break;
            }
            let timeout_ms = remaining_time.as_millis() as u64;
            let request = self.encode_lookup(timeout_ms, vetoes.clone()).into();
            let (address, timeout) = (&peer.rpc_address, remaining_time + TIMEOUT_MARGIN);
            let call = (cluster.rpc()).call(address, FORWARD_LOOKUP_METHOD, request, timeout);
            let silence =
                faults.wait_for(|faults| faults.get(&peer.id) == Some(&PeerFault::Silent));
            let reply = tokio::select! {
                reply = call => reply.ok(),
                _ = silence => None,
            };
            query.end_forwarding();
            if let Some(reply) = reply {
                result = self.decode_reply(reply);
                break;
            }
        }
        let is_answered = match &result {
            Some(Ok(_)) => true,
            Some(Err(error)) => !get_status(error.code).is_server_error(),
            None => false,
        };
        budget.update_balance(if is_answered { 1.0 } else { -1.0 });
        let labels = [cause.into(), if is_answered { "true" } else { "false" }];
        FORWARDED_LOOKUPS.with_label_values(&labels).inc();
        result
    }

    async fn wait_for_vetoes(&self) -> Vetoes {
        let joined_names = list_joins(self.index).into_iter().map(|join| join.index);
        let mut vetoes = Vetoes::new();
        for name in joined_names.chain([self.index_name.into()]) {
            if let Some(index) = self.api.indexes.get(&name) {
                vetoes.insert(name, index.service.versions.wait_for_vetoes().await);
            }
        }
        vetoes
    }

    fn encode_lookup(&self, timeout_ms: u64, vetoes: Vetoes) -> Vec<u8> {
        let query = self.query;
        let mut request = LookupRequest {
            timeout_ms: Some(timeout_ms),
            ..query.request.clone()
        };
        match query.operation {
            Operation::Batch => request.keys = Some(query.iter_requested_keys().cloned().collect()),
            _ => request.key = query.keys.first().cloned(),
        }
        let indexes = vetoes.keys().filter_map(|name| self.api.indexes.get(name));
        let column_checks = indexes
            .filter_map(|index| index.service.versions.gate.get_column_check())
            .collect();
        let lookup = ForwardedLookup {
            index_name: self.index_name.into(),
            definition: self.index.service.get_configured_definition().clone(),
            joins: list_joins(self.index),
            operation: query.operation,
            format: self.format,
            request,
            permission: query.permission.clone(),
            binary_parts: query.binary_parts.clone(),
            read_account: query.read_account.as_deref().cloned(),
            vetoes,
            column_checks,
        };
        serde_json::to_vec(&lookup).expect("a lookup is serializable")
    }

    fn decode_reply(&self, mut reply: Bytes) -> Option<Result<EncodedAnswer, LookupError>> {
        let head = reply.split_to(reply.iter().position(|byte| *byte == b'\n')? + 1);
        match serde_json::from_slice(&head).ok()? {
            ReplyHead::TooLarge => None,
            ReplyHead::Refusal(error) => Some(Err(error)),
            ReplyHead::Answer {
                snapshot,
                row_count,
                next_cursor,
                is_cached,
                explain,
            } => {
                let limits = &self.api.engine.settings.limits;
                let body = (limits.check_response_size(reply.len()))
                    .and_then(|()| self.query.reserve_response(reply));
                Some(body.map(|body| EncodedAnswer {
                    snapshot,
                    output: Output {
                        body,
                        row_count,
                        next_cursor,
                    },
                    is_cached,
                    explain: explain.map(|explain| *explain),
                }))
            }
        }
    }
}

fn list_joins(index: &ServedIndex) -> Vec<JoinConfig> {
    let joins = index.service.joins.load();
    joins.iter().map(|join| join.config.clone()).collect()
}

/// Throttling, lag and the hold of a joined index affect all nodes alike.
fn is_node_failure(query: &Query, error: &LookupError) -> bool {
    match error.code {
        ErrorCode::IndexUnavailable => !query.has_joins(),
        ErrorCode::StorageUnavailable => !error.is_shedding,
        ErrorCode::LagExceeded => false,
        code => get_status(code).is_server_error(),
    }
}

fn may_succeed_elsewhere(error: &LookupError) -> bool {
    let is_unavailable = matches!(
        error.code,
        ErrorCode::StorageUnavailable | ErrorCode::IndexUnavailable | ErrorCode::VersionUnavailable
    );
    is_unavailable && !error.is_shedding
}

impl ForwardedLookup {
    /// The outer error declines the lookup.
    async fn answer_on_this_node(
        self,
        api: &Api,
    ) -> Result<Result<EncodedAnswer, LookupError>, String> {
        let index_name = &self.index_name;
        let index = (api.indexes.get(index_name))
            .filter(|index| *index.service.get_configured_definition() == self.definition)
            .filter(|index| list_joins(index) == self.joins)
            .ok_or_else(|| format!("this node has other settings for index {index_name}"))?;
        check_format(api, index_name).map_err(|error| error.message)?;
        check_vetoes(api, &self.vetoes)?;
        let mut query = Query::new(self.operation, self.request, &api.engine.settings)
            .map_err(|error| error.message)?;
        (query.permission, query.binary_parts) = (self.permission, self.binary_parts);
        query.read_account = self.read_account.map(Arc::new);
        let lookup = Lookup {
            api,
            index_name,
            index,
            query: &query,
            format: self.format,
        };
        if lookup.is_index_starting() && !api.health.is_ejected() {
            return Err(format!("index {index_name} is starting on this node"));
        }
        if index.service.lacks_joined_version(&query) {
            return Err(format!("this node lacks a joined index of {index_name}"));
        }
        let result = lookup.answer_locally().await;
        // The lookup may have waited for another version.
        check_vetoes(api, &self.vetoes)?;
        check_columns(api, &self.column_checks)?;
        Ok(result)
    }
}

fn check_vetoes(api: &Api, vetoes: &Vetoes) -> Result<(), String> {
    for (name, vetoes) in vetoes {
        if let Some(index) = api.indexes.get(name)
            && (vetoes.iter()).any(|veto| index.service.versions.is_rejected_by_veto(veto))
        {
            return Err(format!("the sender has served a later snapshot of {name}"));
        }
    }
    Ok(())
}

fn check_columns(api: &Api, checks: &[ColumnCheck]) -> Result<(), String> {
    let conflict = checks.iter().find_map(|check| {
        let index = api.indexes.get(&check.index_name)?;
        check.find_manifest_conflict(&*index.service.versions.get_last_active()?)
    });
    conflict.map_or(Ok(()), Err)
}

/// Answers the lookups that peers forward.
pub fn register_forwarding_handler(api: &SharedApi) {
    for cause in ForwardingCause::VARIANTS {
        FORWARDED_LOOKUPS.with_label_values(&[cause.into(), "true"]);
    }
    let (cluster, api) = (api.load().context.cluster.clone(), api.clone());
    let handle_call = move |request| handle_forwarded_lookup(api.load_full(), request);
    cluster.rpc().register(FORWARD_LOOKUP_METHOD, handle_call);
}

async fn handle_forwarded_lookup(api: Arc<Api>, request: Bytes) -> Result<Bytes, String> {
    if api.health.is_ejected() || api.health.is_cold() || api.drain.has_started() {
        return Err("this node is ejected, starting or shutting down".into());
    }
    // The parser's message could quote a key.
    let lookup: ForwardedLookup =
        serde_json::from_slice(&request).map_err(|_| "cannot decode the lookup")?;
    let (head, body) = match lookup.answer_on_this_node(&api).await? {
        Ok(answer) if answer.output.body.len() > MAX_FORWARDED_BODY_BYTES => {
            (ReplyHead::TooLarge, Bytes::new())
        }
        Ok(answer) => {
            let head = ReplyHead::Answer {
                snapshot: answer.snapshot,
                row_count: answer.output.row_count,
                next_cursor: answer.output.next_cursor,
                is_cached: answer.is_cached,
                explain: answer.explain.map(Box::new),
            };
            (head, answer.output.body)
        }
        Err(error) => (ReplyHead::Refusal(error), Bytes::new()),
    };
    let head = serde_json::to_vec(&head).expect("a reply is serializable");
    Ok([&head[..], b"\n", &body].concat().into())
}

/// Runs a copy of a lookup after `delay`, only so that it is counted.
pub(super) async fn run_sample_lookup(api: Arc<Api>, lookup: Vec<u8>, delay: Duration) {
    sleep(delay).await;
    if let Ok(lookup) = serde_json::from_slice::<ForwardedLookup>(&lookup) {
        drop(lookup.answer_on_this_node(&api).await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_lookups_drain_the_budget_and_time_refills_it() {
        let budget = ForwardingBudget::default();
        let count_admitted = |change| {
            let mut admitted_count = 0;
            while admitted_count < 1_000 && budget.update_balance(0.0) >= 1.0 {
                budget.update_balance(change);
                admitted_count += 1;
            }
            admitted_count
        };
        assert_eq!(count_admitted(-1.0), 100);
        sleep(Duration::from_millis(500)).await;
        assert_eq!(count_admitted(-1.0), 10);
        sleep(Duration::from_millis(50)).await;
        assert_eq!(count_admitted(1.0), 1_000);
    }
}

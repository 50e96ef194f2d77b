//! A request, validated as far as is possible without a version's schema.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lakeseek_cluster::BootTime;
use lakeseek_runtime::box_future;
use lakeseek_storage::{ReadOptions, ReadTrace, ReadUsage};
use lakeseek_types::wire::{KeyText, LookupRequest};
use lakeseek_types::{KeyCodec, KeyType, PerKeyPart};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::admission::Permit;
use crate::error::{ErrorCode, LookupError, Result};
use crate::expression::{Condition, TimeZone, parse_filter};
use crate::join::QueryJoins;
use crate::key_permission::KeyPermission;
use crate::large_lookups::Slot;
use crate::memory::{LookupMemory, TransientMemory};
use crate::stage::{Stage, Timeline};
use crate::{QueryLimits, QuerySettings, ReadAccount};

const DEFAULT_TIMEOUT_MS: u64 = 5_000;
const MAX_TIMEOUT_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Operation {
    Rows,
    Batch,
    Aggregate,
    Summary,
}

impl Operation {
    /// Returns the optional parameters that this operation does not take.
    pub fn list_excluded_parameters(self) -> &'static [&'static str] {
        match self {
            Self::Rows => &["group_by", "aggregates", "order_by"],
            Self::Batch => &["cursor", "group_by", "aggregates", "order_by"],
            Self::Aggregate => &["columns", "order", "cursor"],
            Self::Summary => &[
                "columns",
                "filter",
                "order",
                "limit",
                "cursor",
                "group_by",
                "aggregates",
                "order_by",
            ],
        }
    }
}

pub struct Query {
    pub operation: Operation,
    /// One key, unless the operation is a batch. Each spelling appears once.
    pub keys: Vec<KeyText>,
    /// If the request repeats a key, the index in `keys` of each requested one.
    pub(crate) key_indexes: Option<Vec<usize>>,
    /// Limits the keys that the caller may read.
    pub permission: Option<KeyPermission>,
    /// Whether each part of the keys is bytes in Base64, if the caller has said so. A single value
    /// applies to all parts.
    pub binary_parts: PerKeyPart<Option<bool>>,
    /// Lookups of one index with the same value share a fair part of a saturated node.
    pub caller_hash: u64,
    pub read_account: Option<Arc<ReadAccount>>,
    /// The other parameters.
    pub request: LookupRequest,
    /// The parsed `filter`.
    pub(crate) condition: Option<Condition>,
    /// The parsed `time_zone`.
    pub(crate) time_zone: TimeZone,
    /// Set if the request may use a join.
    pub(crate) joins: OnceLock<Box<QueryJoins>>,
    pub arrival: Instant,
    pub client_round_trip: Duration,
    pub(crate) arrival_boot_time: BootTime,
    pub deadline: Instant,
    pub(crate) memory: LookupMemory,
    /// Set once the lookup is admitted.
    pub(crate) permit: OnceLock<Permit>,
    /// Held from a probe that needs a reservation, until the lookup ends or is found to be short.
    pub(crate) large_slot: Mutex<Option<Slot>>,
    pub(crate) trace: Option<ReadTrace>,
    /// Set by the executor of the index that answers.
    pub(crate) usage: OnceLock<ReadUsage>,
    /// Set before the first read, from which on throttling no longer refuses the lookup.
    pub(crate) has_started_reads: AtomicBool,
    pub(crate) timeline: Timeline,
}

impl Query {
    pub fn new(
        operation: Operation,
        mut request: LookupRequest,
        settings: &QuerySettings,
    ) -> Result<Self> {
        let keys = match (operation, request.key.take(), request.keys.take()) {
            (Operation::Batch, None, Some(keys)) => keys,
            (Operation::Batch, ..) => {
                return Err(ErrorCode::BadRequest
                    .with_message("rows:batch takes the parameter keys, a list, and not key"));
            }
            (_, Some(key), None) => vec![key],
            (_, _, None) => {
                return Err(ErrorCode::BadRequest.with_message("the parameter key is required"));
            }
            _ => {
                return Err(
                    ErrorCode::BadRequest.with_message("only rows:batch takes the parameter keys")
                );
            }
        };
        check_key_limits(&keys, &settings.limits)?;
        let (keys, key_indexes) = remove_repeated_keys(keys);
        check_parameters(operation, &request)?;
        request.filter.take_if(|text| text.trim().is_empty());
        let condition = request.filter.as_deref().map(parse_filter).transpose()?;
        let timeout_ms = request.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if !(1..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
            return Err(ErrorCode::BadRequest.with_message(format_args!(
                "timeout_ms is {timeout_ms}; expected 1 to {MAX_TIMEOUT_MS}"
            )));
        }
        let arrival = Instant::now();
        Ok(Self {
            operation,
            keys,
            key_indexes,
            permission: None,
            binary_parts: PerKeyPart::new(),
            caller_hash: 0,
            read_account: None,
            condition,
            time_zone: TimeZone::from_name(request.time_zone.as_deref())?,
            joins: OnceLock::new(),
            arrival,
            client_round_trip: Duration::ZERO,
            arrival_boot_time: BootTime::now(),
            deadline: arrival + Duration::from_millis(timeout_ms),
            memory: LookupMemory::new(&settings.memory),
            permit: OnceLock::new(),
            large_slot: Mutex::new(None),
            trace: (request.explain == Some(true)).then(ReadTrace::default),
            usage: OnceLock::new(),
            has_started_reads: AtomicBool::new(false),
            timeline: Timeline::new(arrival),
            request,
        })
    }

    /// Iterates over the keys as they were requested, with repetitions.
    pub fn iter_requested_keys(&self) -> impl ExactSizeIterator<Item = &KeyText> {
        let indexes = self.key_indexes.as_ref();
        (0..indexes.map_or(self.keys.len(), Vec::len))
            .map(move |position| &self.keys[indexes.map_or(position, |indexes| indexes[position])])
    }

    /// Records that a peer has replied to the lookup, or has failed to.
    pub fn end_forwarding(&self) {
        self.timeline.end_stage(Stage::Forward);
    }

    /// Ends the last stage of a lookup whose response is ready, and returns its time on the node.
    pub fn record_answer(&self, settings: &QuerySettings) -> Duration {
        let now = Instant::now();
        self.timeline.end_stage_at(Stage::Encode, now);
        self.timeline.record_answer(settings.reader.latency_target);
        now - self.arrival
    }

    /// Returns the charge for a body while it is encoded.
    pub fn create_body_memory(&self) -> TransientMemory {
        self.memory.create_transient()
    }

    /// Charges `body` to the memory budget until it is dropped, in place of this lookup's rows.
    pub fn reserve_response(&self, body: Bytes) -> Result<Bytes> {
        self.memory.reserve_response(body)
    }

    /// Refuses keys with a wrong number of parts or a wrong encoding, and those that the caller may
    /// not read.
    pub(crate) fn check_keys(&self, codec: &KeyCodec) -> Result<()> {
        for key in &self.keys {
            let count_check = codec.check_part_count(key.0.len());
            count_check.map_err(|error| ErrorCode::BadRequest.with_message(error))?;
        }
        if let Some(permission) = &self.permission {
            permission.check_keys(codec, &self.keys)?;
        }
        // Text of one type can spell another key in the other type.
        for (key_type, is_bytes) in codec
            .part_types()
            .iter()
            .zip(self.binary_parts.iter().cycle())
        {
            let message = match (
                is_bytes,
                matches!(key_type, KeyType::Binary | KeyType::Fixed { .. }),
            ) {
                (Some(true), false) => "the key is bytes, but the key column is not binary",
                (Some(false), true) => "the key column is binary, but the key is not bytes",
                _ => continue,
            };
            return Err(ErrorCode::BadRequest.with_message(message));
        }
        Ok(())
    }

    /// Records that the last read of a round arrived at `read_end`, and waited until `turn_start`.
    pub(crate) fn end_reads(&self, read_end: Instant, turn_start: Instant) {
        self.timeline.end_stage_at(Stage::Read, read_end);
        self.timeline.end_stage_at(Stage::DecodeQueue, turn_start);
    }

    /// Returns whether the lookup was found to be unable to meet the latency target.
    pub fn is_long(&self) -> bool {
        self.permit.get().is_some_and(Permit::is_long)
    }

    /// Returns whether the lookup has been admitted, and names a joined index.
    pub fn has_joins(&self) -> bool {
        self.joins.get().is_some()
    }

    /// Reports the estimated CPU time of the lookup's next work to its slot, if it holds one.
    pub(crate) fn charge_large_slot(&self, cost: Duration, is_short: bool) -> Result<()> {
        let mut slot = self.large_slot.lock();
        slot.take_if(|slot| is_short && !slot.is_charged());
        slot.as_ref()
            .map_or(Ok(()), |slot| slot.charge_cost(cost, self.deadline))
    }

    pub(crate) fn build_read_options(&self) -> ReadOptions {
        ReadOptions {
            arrival: self.arrival,
            client_round_trip: self.client_round_trip,
            deadline: self.deadline,
            trace: self.trace.clone(),
            usage: self.usage.get().cloned(),
        }
    }

    /// Runs `future` until the deadline, then refuses with `code`, naming the `activity`.
    pub(crate) async fn limit_to_deadline<T>(
        &self,
        code: ErrorCode,
        activity: &str,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // Most such futures are ready at once, and then need no timer.
        let mut future = std::pin::pin!(future);
        if let Some(result) = futures::future::poll_immediate(&mut future).await {
            return result;
        }
        box_future(|| tokio::time::timeout_at(self.deadline, future))
            .await
            .unwrap_or_else(|_| Err(self.build_timeout_error(code, activity)))
    }

    /// Returns whether `started_at` is in the second half of the timeout. Reads that started then
    /// and are still pending do not show that the store is slow.
    pub(crate) fn is_late_start(&self, started_at: Instant) -> bool {
        started_at - self.arrival >= self.deadline - started_at
    }

    /// Runs the lookup's probes until the deadline. Once the index has reported a key with many
    /// entries, it is their number that takes the time, and not an outage.
    ///
    /// `probes` is borrowed, because each enclosing future would otherwise hold a copy of its state.
    pub(crate) async fn limit_probes_to_deadline<T>(
        &self,
        probes: std::pin::Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        let probes = async { Ok(probes.await) };
        let result =
            self.limit_to_deadline(ErrorCode::IndexUnavailable, "probing the index", probes);
        result
            .await
            .map_err(|error| match *self.large_slot.lock() {
                Some(_) => {
                    self.build_timeout_error(ErrorCode::Timeout, "probing keys with many entries")
                }
                None => error,
            })?
    }

    pub(crate) fn build_timeout_error(&self, code: ErrorCode, activity: &str) -> LookupError {
        code.with_message(format_args!(
            "timed out after {:?} while {activity}",
            self.deadline - self.arrival
        ))
    }
}

/// Returns the distinct keys, and [`Query::key_indexes`].
fn remove_repeated_keys(keys: Vec<KeyText>) -> (Vec<KeyText>, Option<Vec<usize>>) {
    if keys.len() < 2 {
        return (keys, None);
    }
    let (mut distinct_keys, mut known_indexes) = (Vec::new(), foldhash::HashMap::default());
    let indexes = Vec::from_iter(keys.iter().map(|key| {
        *known_indexes.entry(&key.0).or_insert_with(|| {
            distinct_keys.push(key.clone());
            distinct_keys.len() - 1
        })
    }));
    let has_repetitions = distinct_keys.len() < keys.len();
    (distinct_keys, has_repetitions.then_some(indexes))
}

fn check_key_limits(keys: &[KeyText], limits: &QueryLimits) -> Result<()> {
    if keys.len() > limits.get_max_batch_keys() {
        return Err(ErrorCode::BatchTooLarge.with_message(format_args!(
            "the batch has {} keys; limits.max_batch_keys is {}",
            keys.len(),
            limits.get_max_batch_keys()
        )));
    }
    let mut sizes = keys
        .iter()
        .map(|key| key.0.iter().map(String::len).sum::<usize>());
    match sizes.find(|size| *size as u64 > limits.max_key_size.as_u64()) {
        Some(size) => Err(ErrorCode::KeyTooLong.with_message(format_args!(
            "a key has {size} bytes; limits.max_key_size is {}",
            limits.max_key_size
        ))),
        None => Ok(()),
    }
}

fn check_parameters(operation: Operation, request: &LookupRequest) -> Result<()> {
    let parameters = [
        ("columns", request.columns.is_some()),
        ("filter", request.filter.is_some()),
        ("order", request.order.is_some()),
        ("limit", request.limit.is_some()),
        ("cursor", request.cursor.is_some()),
        ("group_by", request.group_by.is_some()),
        ("aggregates", request.aggregates.is_some()),
        ("order_by", request.order_by.is_some()),
    ];
    let excluded = operation.list_excluded_parameters();
    let is_misplaced = |(name, is_set): &(_, bool)| *is_set && excluded.contains(name);
    if let Some((name, _)) = parameters.into_iter().find(is_misplaced) {
        let (endpoint, advice) = match operation {
            Operation::Rows => ("rows", "use aggregate"),
            Operation::Batch if name == "cursor" => {
                ("rows:batch", "continue each key through rows")
            }
            Operation::Batch => ("rows:batch", "use aggregate for each key"),
            Operation::Aggregate => ("aggregate", "use group_by, aggregates and order_by"),
            Operation::Summary => ("summary", "use rows or aggregate"),
        };
        return Err(ErrorCode::BadRequest
            .with_message(format_args!("{endpoint} does not take {name}; {advice}")));
    }
    if request.limit == Some(0) {
        return Err(ErrorCode::BadRequest.with_message("limit is 0; expected at least 1"));
    }
    Ok(())
}

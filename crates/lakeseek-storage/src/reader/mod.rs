//! The read path of lookups: one round of parallel, verified, hedged range reads.
//!
//! Each read runs in its own task, independent of the lookup that started it. So a lookup that is
//! cancelled or times out does not affect others that share its reads.

mod costs;
mod hedged_read;
mod in_flight;
mod merge;
mod metrics;
mod pending;
mod source;
mod split;
mod trace;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lakeseek_runtime::poll_with_prefetch;
use lakeseek_types::ByteRange;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use self::costs::{ReadCosts, estimate_receive_time};
use self::hedged_read::HedgedRead;
use self::in_flight::InFlightReads;
use self::merge::{MergedRead, count_bytes};
pub use self::merge::{ReadPlan, list_merged_lengths};
use self::metrics::METRICS;
pub use self::pending::PendingReads;
use self::pending::Waiter;
use self::source::Source;
use self::split::run_split_read;
pub use self::trace::{AttemptOutcome, AttemptTrace, ReadTrace};
use self::trace::{ReadTracer, SharedAttempt};
use crate::hedging::{HedgePlanner, LookupClass, LookupLoad, LookupPlan};
use crate::http::{Download, NetworkProbe};
use crate::object_url::ObjectUrl;
use crate::{ReadUsage, Result, Storage, StorageError};

/// The connection time of a lookup: three reads and their hedges, for 60 ms each.
const STANDBY_CONNECTION_SECONDS: f64 = 0.36;
const MAX_STANDBY_CONNECTION_COUNT: usize = 2_048;

#[derive(Clone, Debug)]
pub struct ReaderConfig {
    /// The lookup latency that hedging aims for. It is not a timeout.
    pub latency_target: Duration,
    /// The share of answers that hedging lets exceed `latency_target`.
    pub late_share: f64,
    /// The most duplicates per read, on average. Zero disables hedging.
    pub hedge_budget: f64,
}

impl Default for ReaderConfig {
    fn default() -> Self {
        Self {
            latency_target: Duration::from_millis(60),
            // The rest of the 1% is slack for pauses, and for delays that a node cannot see.
            late_share: 0.005,
            hedge_budget: 1.5,
        }
    }
}

/// A range of an immutable object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    pub url: Arc<str>,
    pub range: ByteRange,
}

#[derive(Clone, Debug)]
pub struct ReadOptions {
    /// When the lookup arrived. The latency target counts from here.
    pub arrival: Instant,
    /// The network time to and from the client, which also counts against the latency target.
    pub client_round_trip: Duration,
    /// When the reads fail with [`StorageError::Timeout`].
    pub deadline: Instant,
    pub trace: Option<ReadTrace>,
    /// A shared read counts only for the lookup that started it.
    pub usage: Option<ReadUsage>,
}

/// Reads verified byte ranges. Cheap to clone. Its reads run on the runtime that starts them.
#[derive(Clone)]
pub struct RangeReader(Arc<ReaderState>);

struct ReaderState {
    storage: Storage,
    planner: Mutex<HedgePlanner>,
    latency_target: Duration,
    in_flight_reads: InFlightReads,
    /// For the host of a recent read.
    network_probe: Mutex<Option<NetworkProbe>>,
    /// The connections to reserve at the host of the next read, or 0.
    standby_connection_count: AtomicUsize,
}

/// Starts the reads of one lookup.
#[derive(Clone)]
struct ReadStarter {
    state: Arc<ReaderState>,
    plan: LookupPlan,
    started_at: Instant,
    arrival: Instant,
    trace: Option<ReadTrace>,
    usage: Option<ReadUsage>,
}

impl RangeReader {
    pub const CPU_LOAD_INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(storage: Storage, config: ReaderConfig) -> Self {
        Self(Arc::new(ReaderState {
            storage,
            planner: Mutex::new(HedgePlanner::new(&config)),
            latency_target: config.latency_target,
            in_flight_reads: InFlightReads::default(),
            network_probe: Mutex::default(),
            standby_connection_count: 0.into(),
        }))
    }

    /// Returns the verified bytes of every request, in order, or an error.
    ///
    /// The results may be slices of a larger buffer; copy those that are kept for long.
    pub async fn read_all(
        &self,
        requests: Vec<ReadRequest>,
        options: ReadOptions,
    ) -> Result<Vec<Bytes>> {
        let mut reads = self.start_reads(self.plan_reads(&requests), &options, Duration::ZERO)?;
        let mut buffers = vec![Bytes::new(); requests.len()];
        let wait = timeout_at(options.deadline, reads.wait_for_requests(requests.len()));
        if wait.await.is_err() {
            reads.build_timeout_error().map_or(Ok(()), Err)?;
        }
        reads.take_buffers(|index, bytes| buffers[index] = bytes)?;
        Ok(buffers)
    }

    /// Chooses the reads that fetch `requests` at the least cost.
    pub fn plan_reads(&self, requests: &[ReadRequest]) -> ReadPlan {
        let timing = self.0.planner.lock().get_store_timing();
        let costs = ReadCosts::new(timing, self.0.latency_target, count_bytes(requests));
        ReadPlan::new(requests, &costs)
    }

    /// Refuses a share of the lookups that read a throttled prefix. Call it before the first reads.
    pub fn admit_lookup(&self, plan: &ReadPlan) -> Result<()> {
        let urls = plan.reads.iter().map(|planned| &*planned.read.url);
        let refusing_url = self
            .0
            .planner
            .lock()
            .find_refusing_url(Instant::now(), urls);
        refusing_url.map_or(Ok(()), |url| {
            METRICS.throttled_lookups.inc();
            Err(StorageError::Throttled { url: url.into() })
        })
    }

    /// Starts the reads of a lookup whose bytes will take about `decode_time` to decode. The caller
    /// enforces `options.deadline`.
    pub fn start_reads(
        &self,
        plan: ReadPlan,
        options: &ReadOptions,
        decode_time: Duration,
    ) -> Result<PendingReads> {
        let started_at = Instant::now();
        let mut pending_reads = PendingReads::new(started_at);
        let Some(max_length) = plan.list_request_lengths().max() else {
            return Ok(pending_reads);
        };
        let read_count = plan.count_reads();
        let load = LookupLoad {
            age: self.compute_age(options, started_at),
            read_count,
            max_length,
            cpu_time: decode_time + estimate_receive_time(read_count, plan.byte_count()),
        };
        let starter = ReadStarter {
            state: self.0.clone(),
            plan: self.0.planner.lock().plan_lookup(started_at, load),
            started_at,
            arrival: options.arrival,
            trace: options.trace.clone(),
            usage: options.usage.clone(),
        };
        pending_reads.class = starter.plan.class;
        for planned in plan.reads {
            let start_read = |read: &Arc<MergedRead>, waiter: Waiter| {
                let (read_index, part_count) = (waiter.read_index, planned.part_count);
                if part_count == 1 {
                    return starter.start_read(read, waiter, read_index);
                }
                let split_read = run_split_read(starter.clone(), read.clone(), part_count, waiter);
                tokio::spawn(split_read);
                Ok(None)
            };
            pending_reads.add_read(planned.read.into(), planned.request_indexes, start_read)?;
        }
        Ok(pending_reads)
    }

    /// Reports that the answer of a lookup is ready, whose last read arrived at `read_end`. Hedging
    /// leaves time for the work after the reads, and increases while answers are late.
    /// `class` is that of its [`PendingReads`].
    pub fn record_answer(&self, options: &ReadOptions, read_end: Instant, class: LookupClass) {
        let now = Instant::now();
        let age = self.compute_age(options, now);
        let mut planner = self.0.planner.lock();
        planner.record_client_round_trip(options.client_round_trip);
        planner.record_answer(now, age, now - read_end, class);
        METRICS.miss_price.set(planner.get_miss_price());
    }

    /// Reports a lookup that was answered without reads. The p99 target covers those too.
    pub fn record_lookup_without_reads(&self) {
        self.0
            .planner
            .lock()
            .record_lookup_without_reads(Instant::now());
    }

    /// Suspends the planned hedges of lookups with few reads while `is_saturated` is true.
    pub fn set_cpu_saturated(&self, is_saturated: bool) {
        self.0.planner.lock().set_cpu_saturated(is_saturated);
    }

    /// Reports the share of the machine's CPU time that lookups could not have taken. Call it every
    /// [`Self::CPU_LOAD_INTERVAL`]. Returns the estimated share of lookups that duplicating every read
    /// would make late.
    pub fn record_cpu_load(&self, busy_share: f64) -> f64 {
        let mut planner = self.0.planner.lock();
        planner.record_cpu_load(busy_share);
        planner.estimate_harm()
    }

    /// Returns a probe of the network to the store, if a read has started since the last call.
    pub fn take_network_probe(&self) -> Option<NetworkProbe> {
        self.0.network_probe.lock().take()
    }

    /// Opens connections for `lookups_per_second` that are about to arrive, to the host of the next
    /// read. Opened on demand, they would take 0.2 s, in which each waiting read is hedged too.
    pub fn prepare_for_load(&self, lookups_per_second: f64) {
        let count = (lookups_per_second * STANDBY_CONNECTION_SECONDS) as usize;
        (self.0.standby_connection_count).store(count.min(MAX_STANDBY_CONNECTION_COUNT), Relaxed);
    }

    fn compute_age(&self, options: &ReadOptions, now: Instant) -> Duration {
        // An answer beyond TCP's initial window takes a second round trip. Counting over an eighth of
        // the target would put it out of reach for a distant client.
        now - options.arrival + (2 * options.client_round_trip).min(self.0.latency_target / 8)
    }
}

impl ReadStarter {
    fn start_read(
        &self,
        read: &Arc<MergedRead>,
        waiter: Waiter,
        trace_index: usize,
    ) -> Result<Option<SharedAttempt>> {
        if read.span.is_empty() {
            // HTTP cannot request an empty range.
            waiter.send_result(Ok(Bytes::new()));
            return Ok(None);
        }
        let source = self.resolve_source(&read.url)?;
        let tracer = self.trace.clone().map(|trace| ReadTracer {
            trace,
            arrival: self.arrival,
            read_index: trace_index,
            read: read.clone(),
        });
        let Some(registration) = self.state.in_flight_reads.join_read(read, waiter) else {
            METRICS.shared_reads.inc();
            return Ok(tracer.map(SharedAttempt::start));
        };
        let (state, started_at, read) = (self.state.clone(), self.started_at, read.clone());
        if let (Source::Http(object), 0) = (&source, trace_index) {
            let mut probe = state.network_probe.lock();
            probe.get_or_insert_with(|| object.create_network_probe());
            if state.standby_connection_count.load(Relaxed) > 0 {
                object.reserve_connections(state.standby_connection_count.swap(0, Relaxed));
            }
        }
        let plan = state.planner.lock().plan_read(&self.plan, read.length());
        let usage = self
            .usage
            .clone()
            .filter(|_| !matches!(source, Source::File(_)));
        tokio::spawn(async move {
            let length = read.length() as usize;
            let hedged_read = HedgedRead {
                planner: &state.planner,
                storage: &state.storage,
                download: Download::new(length, plan.stall_time, plan.transfer_seconds_per_byte),
                plan,
                started_at,
                source,
                read: &read,
                tracer,
                usage,
            };
            poll_with_prefetch(pin!(hedged_read.run(registration))).await;
        });
        Ok(None)
    }

    fn resolve_source(&self, url: &str) -> Result<Source> {
        let storage = &self.state.storage;
        Ok(match storage.resolve_url(url)? {
            ObjectUrl::Local(path) => Source::File(path),
            ObjectUrl::Remote(object) => storage
                .resolve_http_object(&object)?
                .map_or(Source::General, Source::Http),
        })
    }
}

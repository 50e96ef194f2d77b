//! The open-loop load generator.
//!
//! A task schedules Poisson arrivals with a [`PreciseTimer`], because the runtime's timer would add
//! a millisecond to every lookup. Latency runs from the scheduled time to the last byte, so a late
//! send counts against the result and never hides a stall.

mod checker;
mod freshness;
mod round_robin;
mod statistics;
mod traffic;
mod transport;
mod virtual_traffic;
mod zones;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lakeseek_types::wire::{KeyText, LookupRequest};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::coop::consume_budget;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::model::{ChangeSchedule, Column, Listener, Random, Stream, TimeRange, VirtualListener};
use crate::oracle::{Oracle, Query, QueryKey};
use crate::process::PreciseTimer;
use crate::scenario::Workload;
use checker::UncheckedAnswer;
pub use checker::{CheckCounts, Checker};
pub use freshness::CommitObserver;
pub use round_robin::RoundRobinClient;
use statistics::SecondCounts;
pub use statistics::{LatencyDistribution, LoadStatistics, SecondSummary, find_quantile};
pub use traffic::{KeyClass, TrafficMix, TrafficSampler};
use transport::{Answer, REQUEST_TIMEOUT, Transport, build_request};
pub use transport::{ClientKind, TransportSpec};
use virtual_traffic::VirtualTrafficSampler;

/// Bounds the lookups that await an answer or capacity in the checker's queue, and so the
/// generator's memory. A lookup past it counts as refused. A longer timeout raises it in proportion.
const IN_FLIGHT_LIMIT: usize = 16_384;
const GENERATOR_REFUSAL_CODE: &str = "generator_in_flight_limit";

enum Sampler {
    Stored(TrafficSampler),
    Virtual(VirtualTrafficSampler),
}

impl Sampler {
    fn sample_query(&self, random: &mut Random) -> (Query, KeyClass) {
        match self {
            Self::Stored(sampler) => sampler.sample_query(random),
            Self::Virtual(sampler) => sampler.sample_query(random),
        }
    }
}

/// Sends lookups to a cluster and checks every answer.
pub struct LoadGenerator {
    pub transport: Transport,
    schedule: ChangeSchedule,
    sampler: Sampler,
    in_flight_permits: Semaphore,
    pub checker: Checker,
    pub observer: CommitObserver,
}

/// The answer and whether it crossed zones, or the code of the refusal.
type Outcome = Result<(Answer, bool), String>;

/// The state that the lookups of one [`LoadGenerator::run_load`] call share.
struct LoadPeriod {
    start: Instant,
    statistics: Mutex<LoadStatistics>,
    tasks: TaskTracker,
}

/// Returns the `extension` of a period that is not extended.
pub fn create_cancelled_token() -> CancellationToken {
    let token = CancellationToken::new();
    token.cancel();
    token
}

impl LoadGenerator {
    /// The values of a random `digested_percent` of the answers are checked.
    pub async fn connect(
        spec: TransportSpec,
        workload: &Workload,
        digested_percent: u32,
    ) -> Result<Arc<Self>> {
        let (schedule, format) = (workload.schedule.clone(), spec.format);
        let timeout_ratio = spec.timeout_ms.map_or(1.0, |timeout_ms| {
            (Duration::from_millis(timeout_ms).div_duration_f64(REQUEST_TIMEOUT)).max(1.0)
        });
        Ok(Arc::new(Self {
            transport: Transport::connect(spec).await?,
            sampler: match schedule.virtual_table.clone() {
                Some(table) => {
                    Sampler::Virtual(VirtualTrafficSampler::new(workload.traffic, table))
                }
                None => {
                    Sampler::Stored(TrafficSampler::new(workload.traffic, &schedule.population))
                }
            },
            in_flight_permits: Semaphore::new((timeout_ratio * IN_FLIGHT_LIMIT as f64) as usize),
            checker: Checker::start(Oracle::new(schedule.clone()), format, digested_percent)?,
            observer: CommitObserver::default(),
            schedule,
        }))
    }

    /// Returns a `rows:batch` request with the keys of `key_count` lookups, and the other parameters
    /// of one.
    pub fn sample_batch(&self, key_count: usize) -> LookupRequest {
        let mut random = Random::new(rand::random(), Stream::Traffic, 0);
        let mut sample_query = || self.sampler.sample_query(&mut random).0;
        let keys =
            (0..key_count).map(|_| sample_query().key.format_text(&self.schedule.population));
        LookupRequest {
            key: None,
            keys: Some(keys.map(|text| KeyText(text.into())).collect()),
            ..build_request(String::new(), &sample_query())
        }
    }

    /// Sends `rate` lookups a second for `duration`, and returns when all are answered and checked.
    /// Keys are drawn afresh in every call, so that no call benefits from an earlier one.
    pub async fn run_load(
        self: &Arc<Self>,
        rate: f64,
        duration: Duration,
    ) -> Result<LoadStatistics> {
        Ok(self
            .run_extended_load(rate, duration, create_cancelled_token())
            .await?
            .0)
    }

    /// As [`Self::run_load`], but continues in whole seconds until `extension` is cancelled. Also
    /// returns the actual duration.
    pub async fn run_extended_load(
        self: &Arc<Self>,
        rate: f64,
        duration: Duration,
        extension: CancellationToken,
    ) -> Result<(LoadStatistics, Duration)> {
        let arrivals = tokio::spawn(self.clone().schedule_arrivals(rate, duration, extension));
        let (period, duration) = AbortOnDropHandle::new(arrivals).await??;
        period.tasks.close();
        period.tasks.wait().await;
        Ok((std::mem::take(&mut *period.statistics.lock()), duration))
    }

    /// Looks up an absent key, only to observe the snapshot that is being served.
    pub async fn poll_snapshot(&self) {
        let key = match &self.schedule.virtual_table {
            Some(table) => {
                let listener = VirtualListener {
                    bucket: 0,
                    cohort: 0,
                    slot: VirtualListener::ABSENT_SLOT,
                };
                QueryKey::Virtual {
                    listener,
                    id: table.get_listener_id(listener),
                }
            }
            None => QueryKey::Listener(Listener(Listener::ABSENT_START)),
        };
        let query = Query {
            key,
            range: TimeRange::ALL,
            columns: &Column::NARROW,
            newest_row_count: None,
        };
        self.send_query(query, &TaskTracker::new(), |_| {}).await;
    }

    async fn schedule_arrivals(
        self: Arc<Self>,
        rate: f64,
        mut duration: Duration,
        extension: CancellationToken,
    ) -> Result<(Arc<LoadPeriod>, Duration)> {
        let timer = PreciseTimer::new().context("cannot create a timer")?;
        let mut random = Random::new(rand::random(), Stream::Traffic, 0);
        let period = Arc::new(LoadPeriod {
            start: Instant::now(),
            statistics: Mutex::default(),
            tasks: TaskTracker::new(),
        });
        let mut offset_seconds = random.sample_exponential() / rate;
        loop {
            if offset_seconds >= duration.as_secs_f64() {
                if extension.is_cancelled() {
                    return Ok((period, duration));
                }
                duration = Duration::from_secs(offset_seconds as u64 + 1);
            }
            let (query, key_class) = self.sampler.sample_query(&mut random);
            let offset = Duration::from_secs_f64(offset_seconds);
            match offset.saturating_sub(period.start.elapsed()) {
                Duration::ZERO => consume_budget().await,
                delay => timer.sleep(delay).await?,
            }
            period.tasks.spawn(
                self.clone()
                    .time_lookup(period.clone(), offset, query, key_class),
            );
            offset_seconds += random.sample_exponential() / rate;
        }
    }

    async fn time_lookup(
        self: Arc<Self>,
        period: Arc<LoadPeriod>,
        offset: Duration,
        query: Query,
        key_class: KeyClass,
    ) {
        let scheduled_time = period.start + offset;
        let send_delay = scheduled_time.elapsed();
        let record_outcome = |outcome: &Outcome| {
            let mut latency = scheduled_time.elapsed();
            let mut statistics = period.statistics.lock();
            let mut counts = SecondCounts::default();
            match outcome {
                Ok((answer, is_cross_zone)) => {
                    counts.answer_bytes = answer.body.len() as u64;
                    counts.cross_zone_bytes = counts.answer_bytes * u64::from(*is_cross_zone);
                    if let Some(reason) = &answer.stale_reason {
                        *statistics
                            .stale_answers_by_reason
                            .entry(reason.clone())
                            .or_default() += 1;
                    }
                    let is_uniform = key_class == KeyClass::Uniform;
                    statistics.response_bytes += answer.body.len() as u64;
                    statistics.stale_answer_count += u64::from(answer.is_stale);
                    statistics.uniform_answer_count += u64::from(is_uniform);
                    statistics.uniform_cache_hit_count +=
                        u64::from(is_uniform && answer.is_cache_hit);
                }
                Err(code) => {
                    counts.refusals = 1;
                    *statistics.refusals_by_code.entry(code.clone()).or_default() += 1;
                    if code != GENERATOR_REFUSAL_CODE {
                        statistics.refusal_latencies.record_latency(latency);
                    }
                    latency = latency.max(REQUEST_TIMEOUT);
                }
            }
            statistics.send_delays.record_latency(send_delay);
            statistics.add_counts(offset.as_secs() as usize, counts);
            statistics.record_latency(offset, latency);
        };
        self.send_query(query, &period.tasks, record_outcome).await;
    }

    /// Calls `record_outcome` with the answer or the refusal's code, then queues the check.
    async fn send_query(
        &self,
        query: Query,
        tasks: &TaskTracker,
        record_outcome: impl FnOnce(&Outcome),
    ) {
        let minimum_commit = self.observer.get_newest_commit();
        let key = query.key.format_text(&self.schedule.population);
        let permit = self.in_flight_permits.try_acquire();
        let outcome = match &permit {
            Ok(_) => self.transport.send_lookup(key, &query).await,
            Err(_) => Err(GENERATOR_REFUSAL_CODE.to_owned()),
        };
        record_outcome(&outcome);
        let Ok((
            Answer {
                snapshot_id, body, ..
            },
            _,
        )) = outcome
        else {
            return;
        };
        if let Some(commit) = snapshot_id.and_then(|id| self.schedule.find_commit(id)) {
            self.observer.observe_commit(commit);
        }
        let answer = UncheckedAnswer {
            query,
            snapshot_id,
            minimum_commit,
            body,
        };
        self.checker.submit_answer(answer, tasks.token()).await;
    }
}

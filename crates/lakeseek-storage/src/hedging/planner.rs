//! Chooses the hedges of each read, and limits extra requests.

use std::time::Duration;

use lakeseek_runtime::random;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::MovingAverage;
use super::budget::Budget;
use super::contention::Contention;
use super::histogram::{MAX_STEP, STEP_COUNT};
use super::miss_price::MissPrice;
use super::model::{ModelLearner, ResponseSample, STRAGGLER_SHARE};
use super::schedule::{MAX_PLANNED_DUPLICATES, Problem, Schedule};
use crate::ReaderConfig;
use crate::throttling::Throttling;

/// The share of the latency target left for the network and the client, which a node cannot see.
const CLIENT_SHARE: f64 = 0.025;
/// Work within this share of the target is done while the slower reads are pending.
const OVERLAPPED_CPU_SHARE: f64 = 1.0 / 3.0;
/// Timer lateness beyond the timer's resolution is time spent in the run queue.
const TIMER_RESOLUTION_SECONDS: f64 = 0.001;
/// If more requests than this miss a deadline, it is out of reach.
const MAX_LATE_SHARE: f64 = 0.25;
/// The reads of a lookup that cannot meet the target aim for this first byte, at this price.
const RELAXED_DEADLINE_STEP: usize = STEP_COUNT * 3 / 2;
const RELAXED_MISS_PRICE: f64 = 400.0;
/// A duplicate of this length counts as two requests.
const BYTES_PER_REQUEST: f64 = (1 << 20) as f64;
/// The faster of two duplicates is seldom in the upper half of the store's usual latencies.
const LATE_DUPLICATE_COUNT: usize = 2;
const SIZE_CLASS_COUNT: usize = 8;

/// What a lookup is about to read and compute.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LookupLoad {
    /// The part of the latency target that is already used.
    pub age: Duration,
    pub read_count: usize,
    pub max_length: u64,
    /// For receiving and decoding.
    pub cpu_time: Duration,
}

/// What the planner needs to know about a lookup when its answer is reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LookupClass {
    /// Whether no hedges could make the lookup meet the latency target.
    is_out_of_reach: bool,
    /// Lookups with about as many reads take about as long to finish.
    size_class: usize,
}

/// The time from a lookup's last read until its answer is ready.
struct FinishTime {
    mean_seconds: MovingAverage,
    mean_deviation_seconds: MovingAverage,
}

/// What the reads of one lookup aim for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LookupPlan {
    pub class: LookupClass,
    goal: Goal,
    read_count: usize,
    /// The lookups that one duplicate of each read makes late, for each that has a slow response.
    relative_harm: f64,
}

#[derive(Clone, Copy, Debug)]
enum Goal {
    Target { limit_seconds: f64, miss_price: f64 },
    Relaxed,
    StragglersOnly,
}

/// When to duplicate one read. Delays count from the start of the lookup's reads.
#[derive(Clone, Debug)]
pub(crate) struct HedgePlan {
    /// Ascending. A duplicate is sent at each delay, unless a body is arriving.
    pub delays: SmallVec<[Duration; 3]>,
    /// The read is also duplicated at this delay and at each doubling of it, on the same condition.
    pub straggler_delay: Duration,
    /// A body counts as arriving until it has paused for this long.
    pub stall_time: Duration,
    pub transfer_seconds_per_byte: f64,
}

/// The store's measured speed, for choosing reads.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoreTiming {
    /// The latency that only a few percent of requests exceed.
    pub tail_latency: Duration,
    pub transfer_seconds_per_byte: f64,
}

/// A request beyond the first of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExtraRequest {
    PlannedHedge,
    StragglerHedge,
    Retry,
}

pub(crate) struct HedgePlanner {
    target_seconds: f64,
    learner: ModelLearner,
    miss_price: MissPrice,
    finish_times: [FinishTime; SIZE_CLASS_COUNT],
    timer_lateness_seconds: MovingAverage,
    straggler_share: MovingAverage,
    pub throttling: Throttling,
    contention: Contention,
    planned_budget: Budget,
    straggler_budget: Budget,
    retry_budget: Budget,
}

impl HedgePlanner {
    pub fn new(config: &ReaderConfig) -> Self {
        let hedge_budget = config.hedge_budget.max(0.0);
        let target_seconds = config.latency_target.as_secs_f64().clamp(0.001, 3600.0);
        Self {
            target_seconds,
            learner: ModelLearner::new(target_seconds),
            miss_price: MissPrice::new(config.late_share),
            finish_times: std::array::from_fn(|_| FinishTime {
                mean_seconds: MovingAverage::new(0.0, 64.0),
                mean_deviation_seconds: MovingAverage::new(0.0, 64.0),
            }),
            timer_lateness_seconds: MovingAverage::new(TIMER_RESOLUTION_SECONDS, 256.0),
            straggler_share: MovingAverage::new(0.0, 64.0),
            throttling: Throttling::default(),
            contention: Contention::new(),
            planned_budget: Budget::new(hedge_budget),
            straggler_budget: Budget::new(hedge_budget.min(1.5 * STRAGGLER_SHARE)),
            retry_budget: Budget::new(0.5),
        }
    }

    /// Until the store has been measured, assumes latencies between zero and most of the target.
    pub fn get_store_timing(&self) -> StoreTiming {
        let model = self.learner.model.as_ref();
        let tail_step = model.map_or(STEP_COUNT * 2 / 3, |model| model.tail_step);
        StoreTiming {
            tail_latency: Duration::from_secs_f64(tail_step as f64 * self.get_step_seconds()),
            transfer_seconds_per_byte: self.learner.transfer_seconds_per_byte.value,
        }
    }

    pub fn plan_lookup(&mut self, now: Instant, load: LookupLoad) -> LookupPlan {
        self.learner.refresh_model(now);
        let size_class = (load.read_count.max(1).ilog2() as usize).min(SIZE_CLASS_COUNT - 1);
        let exposed_cpu_seconds =
            (load.cpu_time.as_secs_f64() - OVERLAPPED_CPU_SHARE * self.target_seconds).max(0.0);
        let limit_seconds = self.estimate_usable_seconds()
            - load.age.as_secs_f64()
            - self.finish_times[size_class].mean_seconds.value
            - exposed_cpu_seconds;
        let deadline_step = self.to_deadline_step(limit_seconds, load.max_length);
        let target = Goal::Target {
            limit_seconds,
            miss_price: self.miss_price.get_price(),
        };
        let mut relative_harm = 0.0;
        let goal = match self.learner.model.as_ref().map(|model| &model.completion) {
            None => target,
            Some(completion) if completion[STEP_COUNT] > MAX_LATE_SHARE => {
                self.miss_price.reset_price();
                Goal::StragglersOnly
            }
            Some(completion) => {
                let late_share = completion[deadline_step];
                // Hedges cannot help a read that is late only because of the node's own queues.
                let expected_slow_reads = completion[MAX_STEP] * load.read_count as f64;
                relative_harm = self.contention.sample_harm() / expected_slow_reads;
                let is_hopeless =
                    |best: &Schedule| best.compute_miss_probability(load.read_count) > 0.5;
                if self.contention.is_saturated && relative_harm >= 1.0 {
                    Goal::StragglersOnly
                } else if late_share > MAX_LATE_SHARE
                    || self
                        .get_frontier(deadline_step, size_class)
                        .last()
                        .is_some_and(is_hopeless)
                {
                    Goal::Relaxed
                } else {
                    target
                }
            }
        };
        LookupPlan {
            class: LookupClass {
                is_out_of_reach: !matches!(goal, Goal::Target { .. }),
                size_class,
            },
            goal,
            read_count: load.read_count,
            relative_harm,
        }
    }

    /// Plans a read of `length` bytes, as if the lookup's other reads had the same length.
    pub fn plan_read(&mut self, lookup: &LookupPlan, length: u64) -> HedgePlan {
        let mut steps = SmallVec::<[usize; MAX_PLANNED_DUPLICATES + LATE_DUPLICATE_COUNT]>::new();
        let problem = match lookup.goal {
            Goal::Target {
                limit_seconds,
                miss_price,
            } => Some((self.to_deadline_step(limit_seconds, length), miss_price)),
            Goal::Relaxed => Some((RELAXED_DEADLINE_STEP, RELAXED_MISS_PRICE)),
            Goal::StragglersOnly => None,
        };
        if let Some((deadline_step, miss_price)) = problem {
            if self.learner.model.is_none() {
                // Nothing is known about the store yet.
                steps.extend((deadline_step > 0).then_some(deadline_step / 3));
            }
            let requests_per_duplicate =
                lookup.read_count as f64 * (1.0 + length as f64 / BYTES_PER_REQUEST);
            let compute_cost = |schedule: &Schedule| {
                schedule.duplicate_count * requests_per_duplicate
                    + miss_price * schedule.compute_miss_probability(lookup.read_count)
            };
            let schedules = self.get_frontier(deadline_step, lookup.class.size_class);
            // A schedule that prevents a part of the misses may cause that part of the harm.
            let is_worthwhile = |schedule: &&Schedule| {
                let prevented_share =
                    1.0 - schedule.late_probability / schedules[0].late_probability;
                schedule.duplicate_count * lookup.relative_harm <= prevented_share
            };
            let best = schedules
                .iter()
                .filter(is_worthwhile)
                .map(|schedule| (compute_cost(schedule), schedule))
                .min_by(|left, right| left.0.total_cmp(&right.0));
            steps.extend(
                best.into_iter()
                    .flat_map(|(_, schedule)| schedule.list_steps()),
            );
        }
        let late_step = self
            .learner
            .model
            .as_ref()
            .and_then(|model| model.late_duplicate_step);
        // A planned duplicate that is still young then serves the same purpose.
        let is_covered =
            |late_step: &usize| steps.iter().any(|step| step + STEP_COUNT / 4 >= *late_step);
        if let Some(step) = late_step.filter(|step| !is_covered(step)) {
            steps.extend([step; LATE_DUPLICATE_COUNT]);
        }
        if let Some(model) = &self.learner.model {
            let deadline_step = match (lookup.goal, problem) {
                (Goal::Target { .. }, Some((step, _))) => step,
                _ => 0,
            };
            let get_lateness = |step: &usize| model.completion[deadline_step.saturating_sub(*step)];
            let uncured_share: f64 = steps.iter().map(get_lateness).product();
            self.contention
                .record_read(model.completion[STEP_COUNT] * uncured_share);
        }
        let to_delay = |step: usize| {
            let seconds = step as f64 * self.get_step_seconds() - self.timer_lateness_seconds.value;
            Duration::from_secs_f64(seconds.max(0.0))
        };
        let model = self.learner.model.as_ref();
        let straggler_factor = model.map_or(1.0, |model| model.relative_straggler_delay);
        let straggler_delay = Duration::from_secs_f64(self.target_seconds * straggler_factor);
        let delays: SmallVec<_> = steps.into_iter().map(to_delay).collect();
        if delays.first().is_some_and(Duration::is_zero) {
            // Such a hedge has no timer, so a high estimate would never be corrected.
            self.timer_lateness_seconds
                .add_sample(TIMER_RESOLUTION_SECONDS);
        }
        HedgePlan {
            delays,
            straggler_delay,
            stall_time: straggler_delay / 4,
            transfer_seconds_per_byte: self.learner.transfer_seconds_per_byte.value,
        }
    }

    /// Returns the URL whose throttled prefix refuses a lookup that reads `urls`, if one does.
    pub fn find_refusing_url<'a>(
        &mut self,
        now: Instant,
        urls: impl ExactSizeIterator<Item = &'a str>,
    ) -> Option<&'a str> {
        let read_count = urls.len();
        let url = self.throttling.find_refusing_url(now, urls, random)?;
        // The admitted lookups then have enough retries to complete.
        (0..read_count).for_each(|_| self.retry_budget.add_read());
        Some(url)
    }

    /// Returns whether `request` for `url` may be sent, and charges its budget if so.
    pub fn admit_request(&mut self, url: &str, request: ExtraRequest) -> bool {
        // This reacts to a sudden slowdown before any slow response reaches the histogram.
        let is_stalled = self.straggler_share.value > 0.75;
        match request {
            _ if !self.throttling.admit_request(url, request, random) => false,
            ExtraRequest::Retry => self.retry_budget.spend_tokens(1.0),
            ExtraRequest::PlannedHedge => !is_stalled && self.planned_budget.spend_tokens(1.0),
            ExtraRequest::StragglerHedge => self.straggler_budget.spend_tokens(1.0),
        }
    }

    pub fn record_response(&mut self, sample: ResponseSample) {
        self.learner.record_response(sample);
    }

    /// Records a read, once: when it ends or becomes a straggler, whichever is first.
    pub fn record_read(&mut self, is_straggler: bool) {
        self.straggler_share.add_sample(is_straggler);
        self.planned_budget.add_read();
        self.straggler_budget.add_read();
        self.retry_budget.add_read();
    }

    /// Records a lookup that took `age` in all, of which `finish_time` after its last read.
    pub fn record_answer(
        &mut self,
        now: Instant,
        age: Duration,
        finish_time: Duration,
        class: LookupClass,
    ) {
        let seconds = self.clip_outlier(finish_time);
        let finish = &mut self.finish_times[class.size_class];
        let deviation = (seconds - finish.mean_seconds.value).abs();
        finish.mean_deviation_seconds.add_sample(deviation);
        finish.mean_seconds.add_sample(seconds);
        let is_late = age.as_secs_f64() > self.estimate_usable_seconds();
        self.contention.record_answer(is_late);
        // More duplicates would add to the lateness that comes from the node's own queues.
        if !self.contention.is_saturated {
            let is_avoidable = !class.is_out_of_reach && !self.throttling.limits_hedges();
            self.miss_price.record_answer(now, is_late, is_avoidable);
        }
    }

    pub fn record_client_round_trip(&mut self, round_trip: Duration) {
        self.miss_price
            .record_round_trip(round_trip.as_secs_f64() / self.target_seconds);
    }

    /// Records a lookup that needed no read. It was on time, which lets more of the others be late.
    pub fn record_lookup_without_reads(&mut self, now: Instant) {
        self.contention.record_answer(false);
        if !self.contention.is_saturated {
            self.miss_price.record_answer(now, false, true);
        }
    }

    pub fn set_cpu_saturated(&mut self, is_saturated: bool) {
        self.contention.is_saturated = is_saturated;
    }

    pub fn record_cpu_load(&mut self, busy_share: f64) {
        self.contention.end_period(busy_share);
    }

    pub fn estimate_harm(&self) -> f64 {
        self.contention.estimate_harm()
    }

    pub fn record_timer_lateness(&mut self, lateness: Duration) {
        self.timer_lateness_seconds
            .add_sample(self.clip_outlier(lateness));
    }

    pub fn get_miss_price(&self) -> f64 {
        self.miss_price.get_price()
    }

    fn clip_outlier(&self, duration: Duration) -> f64 {
        duration.as_secs_f64().min(self.target_seconds / 6.0)
    }

    fn get_step_seconds(&self) -> f64 {
        self.target_seconds / STEP_COUNT as f64
    }

    /// Returns the latency target, less the time before a lookup arrives and after it is answered.
    fn estimate_usable_seconds(&self) -> f64 {
        let queue_seconds = (self.timer_lateness_seconds.value - TIMER_RESOLUTION_SECONDS).max(0.0);
        self.target_seconds * (1.0 - CLIENT_SHARE) - queue_seconds
    }

    fn to_deadline_step(&self, limit_seconds: f64, length: u64) -> usize {
        let transfer_seconds = length as f64 * self.learner.transfer_seconds_per_byte.value;
        let step = ((limit_seconds - transfer_seconds) / self.get_step_seconds()).round() as usize;
        // Each deadline takes a search. Where hedges are early anyway, fewer deadlines suffice.
        match step > STEP_COUNT * 9 / 10 {
            true => step,
            false => step & !1,
        }
    }

    /// Returns no schedule until there is a model.
    fn get_frontier(&mut self, deadline_step: usize, size_class: usize) -> &[Schedule] {
        let deviation_seconds = self.finish_times[size_class].mean_deviation_seconds.value;
        let spread_steps = (deviation_seconds / self.get_step_seconds()).round() as usize;
        let Some(model) = &mut self.learner.model else {
            return &[];
        };
        let problem = Problem {
            first_byte: &model.first_byte,
            completion: &model.completion,
            deadline_step,
            spread_steps,
            max_duplicates_per_read: self.planned_budget.tokens_per_read,
        };
        let frontier = model.frontiers.entry((deadline_step, spread_steps));
        frontier.or_insert_with(|| problem.find_frontier())
    }
}

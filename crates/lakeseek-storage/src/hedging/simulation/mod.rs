//! Runs the planner against modelled stores in simulated time.
//!
//! To print the comparisons with other policies and with the optimum:
//! `cargo test -p lakeseek-storage --lib simulation -- --nocapture`

mod machine;
mod optimum;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::LogNormal;
use tokio::time::Instant;

use super::{ExtraRequest, HedgePlanner, LookupClass, LookupLoad, ResponseSample};
use crate::ReaderConfig;

const TARGET_MS: f64 = 60.0;
const PROBE_MS: f64 = 0.1;
const DECODE_MS_PER_READ: f64 = 0.1;
const CLIENT_MS: f64 = 1.0;
const MAX_TIMER_LATENESS_MS: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
enum Store {
    /// 15-40 ms, and 1% of requests take 200-1,000 ms.
    Uniform,
    Lognormal,
    /// `Uniform`, plus an exponential network delay with a mean of 2 ms.
    Networked,
    /// `Uniform`, with slow connections, slow objects and a slow 2 s in each minute.
    Correlated,
    /// Median 92 ms, p99 190 ms.
    Cold,
    Fast,
    /// Every request takes about a second.
    Stalled,
}

#[derive(Clone, Copy, Debug)]
enum Policy {
    NoHedge,
    /// One duplicate after this many milliseconds.
    Fixed(f64),
    Learned,
}

#[derive(Debug)]
struct Outcome {
    p99_ms: f64,
    p999_ms: f64,
    late_share: f64,
    requests_per_read: f64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Response(ResponseSample),
    Read {
        is_straggler: bool,
    },
    Answer {
        age: Duration,
        finish_time: Duration,
        class: LookupClass,
    },
}

struct Simulation {
    planner: HedgePlanner,
    policy: Policy,
    store: Store,
    rng: SmallRng,
    /// What each lookup declares.
    cpu_time: Duration,
    started_at: Instant,
    now: Instant,
    /// The planner learns of an event only when it happens.
    events: BinaryHeap<Reverse<(Instant, Event)>>,
}

fn from_ms(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1000.0)
}

fn to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl Simulation {
    fn new(store: Store, policy: Policy) -> Self {
        let now = Instant::now();
        let planner = HedgePlanner::new(&ReaderConfig::default());
        Self {
            planner,
            policy,
            store,
            rng: SmallRng::seed_from_u64(1),
            cpu_time: Duration::ZERO,
            started_at: now,
            now,
            events: BinaryHeap::new(),
        }
    }

    fn sample_latency_ms(&mut self) -> f64 {
        let rng = &mut self.rng;
        let is_burst = (30..32).contains(&((self.now - self.started_at).as_secs() % 60));
        let (normal_ms, slow_share) = match self.store {
            Store::Uniform => (rng.random_range(15.0..40.0), 0.01),
            Store::Lognormal => (
                15.0 + rng.sample(LogNormal::new(8_f64.ln(), 0.6).unwrap()),
                0.01,
            ),
            Store::Networked => (
                rng.random_range(15.0..40.0) - 2.0 * rng.random::<f64>().ln(),
                0.01,
            ),
            Store::Correlated => {
                let connection_ms = 100.0 * f64::from(rng.random_bool(0.01));
                (
                    rng.random_range(15.0..40.0) + connection_ms,
                    if is_burst { 0.1 } else { 0.01 },
                )
            }
            Store::Cold => (rng.sample(LogNormal::new(92_f64.ln(), 0.312).unwrap()), 0.0),
            Store::Fast => (rng.random_range(0.1..0.4), 0.0),
            Store::Stalled => (rng.random_range(900.0..1100.0), 0.0),
        };
        if rng.random_bool(slow_share) {
            rng.random_range(200.0..1000.0)
        } else {
            normal_ms
        }
    }

    fn push_event(&mut self, delay_ms: f64, event: Event) {
        self.events
            .push(Reverse((self.now + from_ms(delay_ms), event)));
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        while self
            .events
            .peek()
            .is_some_and(|Reverse((time, _))| *time <= self.now)
        {
            match self.events.pop().unwrap().0.1 {
                Event::Response(sample) => self.planner.record_response(sample),
                Event::Read { is_straggler } => self.planner.record_read(is_straggler),
                Event::Answer {
                    age,
                    finish_time,
                    class,
                } => self
                    .planner
                    .record_answer(self.now, age, finish_time, class),
            }
        }
    }

    /// Returns a read's latency and request count.
    fn run_read(&mut self, hedges: &[(f64, Option<ExtraRequest>)]) -> (f64, usize) {
        let is_slow_object = matches!(self.store, Store::Correlated) && self.rng.random_bool(0.001);
        let send_request = |simulation: &mut Self, start_ms: f64| {
            let latency_ms = simulation.sample_latency_ms() + 150.0 * f64::from(is_slow_object);
            let sample = ResponseSample {
                started_at: simulation.now + from_ms(start_ms),
                first_byte_time: from_ms(latency_ms),
                transfer_time: Duration::ZERO,
                length: 0,
            };
            simulation.push_event(start_ms + latency_ms, Event::Response(sample));
            start_ms + latency_ms
        };
        let (mut end_ms, mut request_count) = (send_request(self, 0.0), 1);
        let timer_lateness_ms = self.rng.random_range(0.0..MAX_TIMER_LATENESS_MS);
        for (delay_ms, request) in hedges {
            let start_ms = delay_ms + timer_lateness_ms;
            if start_ms < end_ms
                && request.is_none_or(|request| self.planner.admit_request("", request))
            {
                end_ms = end_ms.min(send_request(self, start_ms));
                request_count += 1;
            }
        }
        (end_ms, request_count)
    }

    /// Returns a lookup's latency and request count.
    fn run_lookup(&mut self, read_count: usize) -> (f64, usize) {
        let load = LookupLoad {
            age: from_ms(PROBE_MS),
            read_count,
            max_length: 0,
            cpu_time: self.cpu_time,
        };
        let lookup = self.planner.plan_lookup(self.now, load);
        let plan = self.planner.plan_read(&lookup, 0);
        let straggler_ms = to_ms(plan.straggler_delay);
        let hedges: Vec<_> = match self.policy {
            Policy::NoHedge => Vec::new(),
            Policy::Fixed(delay_ms) => vec![(delay_ms - 1.0, None)],
            Policy::Learned => plan
                .delays
                .iter()
                .map(|delay| (to_ms(*delay), Some(ExtraRequest::PlannedHedge)))
                .chain(
                    [1.0, 2.0, 4.0]
                        .map(|factor| (straggler_ms * factor, Some(ExtraRequest::StragglerHedge))),
                )
                .collect(),
        };
        let (mut reads_ms, mut total_request_count) = (0.0_f64, 0);
        for _ in 0..read_count {
            let (end_ms, request_count) = self.run_read(&hedges);
            self.push_event(
                end_ms.min(straggler_ms),
                Event::Read {
                    is_straggler: end_ms > straggler_ms,
                },
            );
            reads_ms = reads_ms.max(end_ms);
            total_request_count += request_count;
        }
        let decode_ms = DECODE_MS_PER_READ * read_count as f64;
        let age_ms = PROBE_MS + reads_ms + decode_ms;
        let answer = Event::Answer {
            age: from_ms(age_ms),
            finish_time: from_ms(decode_ms),
            class: lookup.class,
        };
        self.push_event(age_ms, answer);
        (age_ms + CLIENT_MS, total_request_count)
    }

    fn run_traffic(&mut self, read_count: usize, lookups_per_second: u32, seconds: u32) -> Outcome {
        self.run_mix(&[read_count], lookups_per_second, seconds)
    }

    fn sample_sorted_latencies(&mut self, count: usize) -> Vec<f64> {
        let mut samples: Vec<_> = (0..count).map(|_| self.sample_latency_ms()).collect();
        samples.sort_by(f64::total_cmp);
        samples
    }

    /// Draws the lookups' read counts evenly from `mix`.
    fn run_mix(&mut self, mix: &[usize], lookups_per_second: u32, seconds: u32) -> Outcome {
        let mut total_read_count = 0;
        let (mut latencies_ms, request_counts): (Vec<_>, Vec<_>) = (0..lookups_per_second
            * seconds)
            .map(|_| {
                self.advance_time(Duration::from_secs(1) / lookups_per_second);
                let read_count = mix[self.rng.random_range(0..mix.len())];
                total_read_count += read_count;
                self.run_lookup(read_count)
            })
            .unzip();
        latencies_ms.sort_by(f64::total_cmp);
        Outcome {
            p99_ms: latencies_ms[latencies_ms.len() * 99 / 100],
            p999_ms: latencies_ms[latencies_ms.len() * 999 / 1000],
            late_share: 1.0
                - latencies_ms.partition_point(|ms| *ms <= TARGET_MS) as f64
                    / latencies_ms.len() as f64,
            requests_per_read: request_counts.iter().sum::<usize>() as f64
                / total_read_count as f64,
        }
    }
}

#[test]
fn holds_the_target_within_the_request_budget() {
    for store in [Store::Uniform, Store::Lognormal] {
        for (read_count, max_requests) in [(1, 1.4), (2, 3.3), (3, 5.4), (8, 16.0), (30, 62.0)] {
            let outcome = Simulation::new(store, Policy::Learned).run_traffic(read_count, 500, 60);
            let context = format!("{store:?}, {read_count} reads: {outcome:?}");
            assert!(
                outcome.late_share <= 0.006 && outcome.p999_ms <= 80.0,
                "{context}"
            );
            assert!(
                outcome.requests_per_read * read_count as f64 <= max_requests,
                "{context}"
            );
        }
    }
}

#[test]
fn sends_about_the_least_requests_that_hold_the_target() {
    let mixes: [&[usize]; 6] = [
        &[1],
        &[1, 1, 2, 3],
        &[1, 2, 3, 3],
        &[3, 3, 3, 4, 24],
        &[8],
        &[30],
    ];
    for store in [Store::Uniform, Store::Networked, Store::Lognormal] {
        let latencies_ms =
            Simulation::new(store, Policy::NoHedge).sample_sorted_latencies(2_000_000);
        for mix in mixes {
            // The second bound has the planner's margins at this rate.
            let [least_requests, least_with_margins] =
                [(CLIENT_MS, 0.01), (1.5, 0.0047)].map(|(client_ms, miss_share)| {
                    optimum::compute_least_requests(&latencies_ms, mix, client_ms, miss_share)
                });
            let outcome = Simulation::new(store, Policy::Learned).run_mix(mix, 500, 200);
            let mean_read_count = mix.iter().sum::<usize>() as f64 / mix.len() as f64;
            let requests = outcome.requests_per_read * mean_read_count;
            let context = format!(
                "{store:?}, {mix:?}: {:.1} ms, {requests:.2} requests; bounds {least_requests:.2} or {least_with_margins:.2}",
                outcome.p99_ms
            );
            println!("{context}");
            assert!(outcome.p99_ms <= TARGET_MS, "{context}");
            assert!(requests <= 1.05 * least_with_margins, "{context}");
        }
    }
}

#[test]
fn a_larger_late_share_is_used_and_saves_requests() {
    let outcomes = [0.002, 0.005, 0.008, 0.02].map(|late_share| {
        let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
        simulation.planner = HedgePlanner::new(&ReaderConfig {
            late_share,
            ..ReaderConfig::default()
        });
        let outcome = simulation.run_mix(&[1, 2, 3, 3], 1000, 60);
        println!("{late_share} allowed: {outcome:?}");
        assert!(outcome.late_share <= 1.1 * late_share, "{outcome:?}");
        outcome.requests_per_read
    });
    assert!(outcomes.is_sorted_by(|left, right| left > right));
}

#[test]
fn a_pause_of_the_node_raises_the_requests_only_slightly() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    let calm = simulation.run_traffic(2, 2500, 20);
    for _ in 0..400 {
        let (age, class) = (from_ms(150.0), LookupClass::default());
        simulation
            .planner
            .record_answer(simulation.now, age, Duration::ZERO, class);
    }
    simulation.run_traffic(2, 2500, 1);
    let outcome = simulation.run_traffic(2, 2500, 10);
    println!("{calm:?} before a pause, and {outcome:?} after it");
    assert!(
        outcome.requests_per_read <= calm.requests_per_read + 0.2,
        "{outcome:?}"
    );
}

#[test]
fn hedges_the_first_lookups_after_an_idle_period() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    for _ in 0..20 {
        // The traffic ends just after the model is refreshed, so only slow responses follow.
        simulation.run_traffic(30, 500, 2);
        simulation.advance_time(Duration::from_millis(50));
        simulation
            .planner
            .plan_lookup(simulation.now, LookupLoad::default());
        simulation.advance_time(Duration::from_secs(600));
        let (_, request_count) = simulation.run_lookup(30);
        assert!(request_count > 45, "{request_count}");
    }
}

#[test]
fn a_lookup_that_cannot_meet_the_target_is_hedged_cheaply() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    simulation.cpu_time = from_ms(50.0);
    let outcome = simulation.run_traffic(130, 25, 200);
    assert!(
        outcome.p99_ms <= 95.0 + 130.0 * DECODE_MS_PER_READ && outcome.requests_per_read <= 1.05,
        "{outcome:?}"
    );
}

#[test]
fn holds_the_target_at_one_lookup_a_second() {
    let outcome = Simulation::new(Store::Uniform, Policy::Learned).run_traffic(3, 1, 10_000);
    assert!(outcome.p99_ms <= TARGET_MS, "{outcome:?}");
}

#[test]
fn holds_the_target_in_the_first_lookups() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    let mut miss_count = 0;
    for _ in 0..500 {
        simulation.events.clear();
        simulation.planner = HedgePlanner::new(&ReaderConfig::default());
        for _ in 0..40 {
            simulation.advance_time(Duration::from_secs(1));
            miss_count += usize::from(simulation.run_lookup(3).0 > TARGET_MS);
        }
    }
    assert!(miss_count <= 200, "{miss_count} of 20,000 lookups missed");
}

#[test]
fn does_not_amplify_a_slow_or_a_fast_store() {
    for (store, max_requests_per_read) in [(Store::Cold, 1.07), (Store::Fast, 1.01)] {
        for read_count in [1, 30] {
            let outcome = Simulation::new(store, Policy::Learned).run_traffic(read_count, 200, 30);
            assert!(
                outcome.requests_per_read <= max_requests_per_read,
                "{store:?}: {outcome:?}"
            );
        }
    }
}

#[test]
fn backs_off_in_a_sudden_slowdown_and_recovers_within_seconds() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    simulation.run_traffic(3, 1000, 10);
    simulation.store = Store::Stalled;
    let outcome = simulation.run_traffic(3, 1000, 10);
    assert!(outcome.requests_per_read <= 1.1, "{outcome:?}");

    simulation.store = Store::Lognormal;
    simulation.run_traffic(3, 1000, 4);
    let outcome = simulation.run_traffic(3, 1000, 5);
    assert!(
        outcome.p99_ms <= TARGET_MS && outcome.requests_per_read <= 1.3,
        "{outcome:?}"
    );
}

#[test]
fn a_saturated_cpu_suspends_only_the_planned_hedges_of_small_lookups() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    simulation.run_traffic(3, 1000, 10);
    simulation.planner.set_cpu_saturated(true);
    let outcome = simulation.run_traffic(3, 1000, 10);
    assert!(
        outcome.requests_per_read <= 1.05 && outcome.p99_ms <= 80.0,
        "{outcome:?}"
    );
    let outcome = simulation.run_traffic(30, 500, 10);
    assert!(outcome.p99_ms <= TARGET_MS, "{outcome:?}");

    simulation.planner.set_cpu_saturated(false);
    let outcome = simulation.run_traffic(3, 1000, 10);
    assert!(outcome.p99_ms <= TARGET_MS, "{outcome:?}");
}

#[test]
fn a_fully_busy_machine_that_delays_nothing_keeps_its_hedges_also_after_a_pause() {
    let mut simulation = Simulation::new(Store::Uniform, Policy::Learned);
    let mut late_share = 0.0;
    for second in 0..40 {
        for _ in 0..2000 * u32::from(second == 10) {
            let (age, class) = (from_ms(150.0), LookupClass::default());
            let planner = &mut simulation.planner;
            planner.record_answer(simulation.now, age, Duration::ZERO, class);
        }
        late_share += simulation.run_traffic(2, 1000, 1).late_share / 40.0;
        simulation.planner.record_cpu_load(1.0);
        assert!(simulation.planner.estimate_harm() < 0.01);
    }
    assert!(late_share <= 0.005, "{late_share}");
}

#[test]
fn sustained_throttling_suspends_the_hedges_of_its_bucket_but_not_retries() {
    let (mut planner, start) = (HedgePlanner::new(&ReaderConfig::default()), Instant::now());
    let (url, end) = ("s3://a/b/c", start + Duration::from_secs(6));
    planner.throttling.record_response(start, url, true);
    assert!(planner.admit_request(url, ExtraRequest::PlannedHedge));
    (0..10).for_each(|_| planner.throttling.record_response(start, url, true));
    assert!(!planner.admit_request(url, ExtraRequest::PlannedHedge));
    assert!(!planner.admit_request(url, ExtraRequest::StragglerHedge));
    assert!(planner.admit_request(url, ExtraRequest::Retry));
    assert!(planner.admit_request("s3://other/b/c", ExtraRequest::PlannedHedge));
    let refusing_url = planner.find_refusing_url(end, [url].into_iter());
    assert!(refusing_url.is_none() && planner.admit_request(url, ExtraRequest::PlannedHedge));
}

#[test]
fn compare_policies() {
    println!(
        "| Store | Reads | No hedge | At p95 | At 17 ms | Learned |\n|---|---|---|---|---|---|"
    );
    for store in [
        Store::Uniform,
        Store::Lognormal,
        Store::Correlated,
        Store::Cold,
        Store::Fast,
    ] {
        let samples = Simulation::new(store, Policy::NoHedge).sample_sorted_latencies(10_000);
        for read_count in [1, 2, 3, 8, 30] {
            let policies = [
                Policy::NoHedge,
                Policy::Fixed(samples[9500].max(1.0)),
                Policy::Fixed(17.0),
                Policy::Learned,
            ];
            let outcomes = policies
                .map(|policy| Simulation::new(store, policy).run_traffic(read_count, 1000, 60));
            // Where hedging cannot help, the two runs differ by sampling noise.
            assert!(outcomes[3].p99_ms <= (1.05 * outcomes[0].p99_ms).max(TARGET_MS));
            let cells = outcomes.map(|outcome| {
                format!(
                    "{:.1} ms, {:.2}x",
                    outcome.p99_ms, outcome.requests_per_read
                )
            });
            println!("| {store:?} | {read_count} | {} |", cells.join(" | "));
        }
    }
}

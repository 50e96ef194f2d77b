//! Runs the planner on a modelled machine, where each request costs CPU time and the hypervisor
//! pauses the CPU. Lookups have one read, and the store is `Uniform` behind a network.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::{TARGET_MS, from_ms, to_ms};
use crate::hedging::{ExtraRequest, HedgePlanner, LookupClass, LookupLoad, ResponseSample};
use crate::{RangeReader, ReaderConfig};

/// The time for which each step holds both cores of a machine whose network runs on those cores. A
/// lookup with two requests takes 2.3 ms of one core, as measured.
const PROBE_MS: f64 = 0.25;
const SEND_MS: f64 = 0.08;
const RECEIVE_MS: f64 = 0.17;
const ANSWER_MS: f64 = 0.4;
/// A lookup is refused, and so late, if the CPU has a longer backlog.
const MAX_BACKLOG: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const WARMUP: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
struct Machine {
    lookups_per_second: f64,
    stolen_share: f64,
    mean_pause_ms: f64,
    /// The least round trip. Each has an exponential extra with a mean of half of that.
    round_trip_ms: f64,
    /// The share of lookups that wait for 100 ms before their read, without using the CPU.
    blocked_share: f64,
}

const PLANNED: Machine = Machine {
    lookups_per_second: 500.0,
    stolen_share: 0.05,
    mean_pause_ms: 2.0,
    round_trip_ms: 2.0,
    blocked_share: 0.0,
};

#[derive(Clone, Copy, Debug)]
enum Policy {
    /// This share of the reads is sent twice at once, and the others twice more after 45 ms.
    Fixed(f64),
    Learned,
}

#[derive(Clone, Copy, Debug)]
struct Outcome {
    late_share: f64,
    hedges_per_read: f64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival,
    /// The load monitor's timer, with its due time.
    Sample(Instant),
    Probed(usize),
    /// With its due time, and whether it is the read's first.
    Timer(usize, Instant, bool),
    /// With the time of its request.
    Response(usize, Instant),
    Answer(usize),
}

struct Lookup {
    arrival: Instant,
    class: LookupClass,
    read_end: Option<Instant>,
}

struct Simulation {
    machine: Machine,
    policy: Policy,
    planner: HedgePlanner,
    rng: SmallRng,
    /// Its own, so that all policies meet the same pauses.
    pause_rng: SmallRng,
    now: Instant,
    /// An event waits for the CPU first if it has a cost.
    events: BinaryHeap<Reverse<(Instant, Option<Duration>, Event)>>,
    lookups: Vec<Lookup>,
    cpu_free_at: Instant,
    next_pause_at: Instant,
    period_start: Instant,
    /// Since `period_start`, with pauses.
    busy_time: Duration,
    mean_delay_ms: f64,
    late_count: usize,
    hedge_count: usize,
}

fn sample_exponential(rng: &mut SmallRng, mean_ms: f64) -> Duration {
    from_ms(-mean_ms * (1.0 - rng.random::<f64>()).ln())
}

impl Simulation {
    fn sample_round_trip(&mut self) -> Duration {
        let round_trip_ms = self.machine.round_trip_ms;
        from_ms(round_trip_ms) + sample_exponential(&mut self.rng, round_trip_ms / 2.0)
    }

    /// Returns when the CPU has done its backlog and `cost`.
    fn run_on_cpu(&mut self, cost: Duration) -> Instant {
        let Machine {
            stolen_share,
            mean_pause_ms,
            ..
        } = self.machine;
        self.busy_time += cost;
        while self.next_pause_at <= self.cpu_free_at.max(self.now) {
            let pause = sample_exponential(&mut self.pause_rng, mean_pause_ms);
            self.busy_time += pause;
            self.cpu_free_at = self.cpu_free_at.max(self.next_pause_at) + pause;
            let gap = sample_exponential(
                &mut self.pause_rng,
                mean_pause_ms * (1.0 / stolen_share - 1.0),
            );
            self.next_pause_at += pause + gap;
        }
        self.cpu_free_at = self.cpu_free_at.max(self.now) + cost;
        self.cpu_free_at
    }

    fn push_event(&mut self, time: Instant, cost_ms: f64, event: Event) {
        self.events
            .push(Reverse((time, Some(from_ms(cost_ms)), event)));
    }

    fn send_request(&mut self, index: usize) {
        let latency_ms = match self.rng.random_bool(0.01) {
            true => self.rng.random_range(200.0..1000.0),
            false => self.rng.random_range(15.0..40.0),
        };
        let sent_at = self.run_on_cpu(from_ms(SEND_MS));
        let arrival = sent_at + from_ms(latency_ms) + self.sample_round_trip();
        self.push_event(arrival, RECEIVE_MS, Event::Response(index, self.now));
    }

    fn start_read(&mut self, index: usize) {
        let load = LookupLoad {
            age: self.compute_age(index),
            read_count: 1,
            max_length: 0,
            cpu_time: Duration::ZERO,
        };
        let lookup = self.planner.plan_lookup(self.now, load);
        self.lookups[index].class = lookup.class;
        let plan = self.planner.plan_read(&lookup, 0);
        let mut delays = match self.policy {
            Policy::Fixed(share) if self.rng.random_bool(share) => vec![Duration::ZERO],
            Policy::Fixed(_) => vec![from_ms(45.0); 2],
            Policy::Learned => plan.delays.to_vec(),
        };
        delays.push(plan.straggler_delay);
        self.send_request(index);
        for (position, delay) in delays.into_iter().enumerate() {
            let (due_at, has_timer) = (self.now + delay, !delay.is_zero());
            let lateness_ms = self.rng.random_range(0.0..2.0) * f64::from(has_timer);
            let timer = Event::Timer(index, due_at, has_timer && position == 0);
            self.push_event(due_at + from_ms(lateness_ms), 0.0, timer);
        }
    }

    /// Includes two of the client's round trips, as a node's count does.
    fn compute_age(&self, index: usize) -> Duration {
        let round_trips_ms = (3.0 * self.machine.round_trip_ms).min(TARGET_MS / 8.0);
        self.now - self.lookups[index].arrival + from_ms(round_trips_ms)
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Arrival => {
                let gap =
                    sample_exponential(&mut self.rng, 1000.0 / self.machine.lookups_per_second);
                self.events
                    .push(Reverse((self.now + gap, None, Event::Arrival)));
                let index = self.lookups.len();
                self.lookups.push(Lookup {
                    arrival: self.now,
                    class: LookupClass::default(),
                    read_end: None,
                });
                if self.cpu_free_at > self.now + MAX_BACKLOG {
                    return self.late_count += 1;
                }
                let wait_ms = 100.0 * f64::from(self.rng.random_bool(self.machine.blocked_share));
                self.push_event(self.now + from_ms(wait_ms), PROBE_MS, Event::Probed(index));
            }
            Event::Sample(due_at) => {
                // The load controller's rule for saturation.
                let delay_ms = (2.0 * to_ms(self.now - due_at)).min(24.0);
                self.mean_delay_ms += 0.15 * (delay_ms - self.mean_delay_ms);
                self.planner.set_cpu_saturated(self.mean_delay_ms > 7.2);
                let period = self.now - self.period_start;
                if period >= RangeReader::CPU_LOAD_INTERVAL {
                    let busy_share = std::mem::take(&mut self.busy_time).div_duration_f64(period);
                    self.planner.record_cpu_load(busy_share.min(1.0));
                    self.period_start = self.now;
                }
                let due_at = self.now + SAMPLE_INTERVAL;
                self.push_event(due_at, 0.0, Event::Sample(due_at));
            }
            Event::Probed(index) => self.start_read(index),
            Event::Timer(index, ..) if self.lookups[index].read_end.is_some() => {}
            Event::Timer(index, due_at, is_first) => {
                if is_first {
                    self.planner.record_timer_lateness(self.now - due_at);
                }
                if self.planner.admit_request("", ExtraRequest::PlannedHedge) {
                    self.hedge_count += 1;
                    self.send_request(index);
                }
            }
            Event::Response(index, started_at) => {
                self.planner.record_response(ResponseSample {
                    started_at,
                    first_byte_time: self.now - started_at,
                    transfer_time: Duration::ZERO,
                    length: 0,
                });
                if self.lookups[index].read_end.is_none() {
                    self.lookups[index].read_end = Some(self.now);
                    self.planner
                        .record_read(self.now - started_at > from_ms(TARGET_MS));
                    self.push_event(self.now, ANSWER_MS, Event::Answer(index));
                }
            }
            Event::Answer(index) => {
                let (age, round_trip) = (self.compute_age(index), self.sample_round_trip());
                self.planner.record_client_round_trip(round_trip);
                let lookup = &self.lookups[index];
                let finish_time = self.now - lookup.read_end.unwrap();
                self.planner
                    .record_answer(self.now, age, finish_time, lookup.class);
                let latency = self.now - lookup.arrival + round_trip;
                self.late_count += usize::from(to_ms(latency) > TARGET_MS - 1.0);
            }
        }
    }

    fn run_until(&mut self, end: Instant) {
        while self.now < end {
            let Reverse((time, cost, event)) = self.events.pop().unwrap();
            self.now = time;
            match cost {
                Some(cost) => {
                    let done_at = self.run_on_cpu(cost);
                    self.events.push(Reverse((done_at, None, event)));
                }
                None => self.handle_event(event),
            }
        }
    }
}

fn run_machine(machine: Machine, policy: Policy) -> Outcome {
    let start = Instant::now();
    let mut simulation = Simulation {
        machine,
        policy,
        planner: HedgePlanner::new(&ReaderConfig::default()),
        rng: SmallRng::seed_from_u64(1),
        pause_rng: SmallRng::seed_from_u64(2),
        now: start,
        events: [Event::Arrival, Event::Sample(start)]
            .map(|event| Reverse((start, None, event)))
            .into(),
        lookups: Vec::new(),
        cpu_free_at: start,
        next_pause_at: start,
        busy_time: Duration::ZERO,
        mean_delay_ms: 0.0,
        period_start: start,
        late_count: 0,
        hedge_count: 0,
    };
    simulation.run_until(start + WARMUP);
    let warmup_count = simulation.lookups.len();
    (simulation.late_count, simulation.hedge_count) = (0, 0);
    simulation.run_until(start + WARMUP + Duration::from_secs(120));
    let lookup_count = (simulation.lookups.len() - warmup_count) as f64;
    Outcome {
        late_share: simulation.late_count as f64 / lookup_count,
        hedges_per_read: simulation.hedge_count as f64 / lookup_count,
    }
}

/// Returns the outcome of the planner, and the least late share of three fixed policies.
fn compare_policies(machine: Machine) -> (Outcome, f64) {
    let fixed = [0.0, 0.5, 1.0].map(|share| run_machine(machine, Policy::Fixed(share)).late_share);
    let learned = run_machine(machine, Policy::Learned);
    println!("{machine:?}: {fixed:.4?} with no, half and all reads duplicated; {learned:.4?}");
    (learned, fixed.into_iter().fold(1.0, f64::min))
}

#[test]
fn a_machine_with_spare_time_leaves_more_slack_to_more_distant_clients() {
    for (round_trip_ms, max_late_share, max_hedges_per_read) in
        [(0.1, 0.005, 0.6), (1.0, 0.004, 0.8), (3.0, 0.002, 1.05)]
    {
        let (outcome, _) = compare_policies(Machine {
            round_trip_ms,
            ..PLANNED
        });
        assert!(
            outcome.late_share <= max_late_share && outcome.hedges_per_read <= max_hedges_per_read
        );
    }
}

#[test]
fn hedges_continue_beside_lateness_that_they_neither_cure_nor_add_to() {
    for (blocked_share, stolen_share, mean_pause_ms) in
        [(0.004, 0.05, 2.0), (0.01, 0.05, 2.0), (0.0, 0.02, 20.0)]
    {
        let (outcome, least_late_share) = compare_policies(Machine {
            blocked_share,
            stolen_share,
            mean_pause_ms,
            ..PLANNED
        });
        assert!(outcome.late_share <= least_late_share + 0.002);
    }
}

#[test]
fn a_busy_machine_gives_up_the_hedges_that_cause_more_lateness_than_they_prevent() {
    for (lookups_per_second, stolen_share, mean_pause_ms) in [
        (375.0, 0.4, 2.0),
        (500.0, 0.2, 6.0),
        (500.0, 0.4, 2.0),
        (650.0, 0.2, 2.0),
        (750.0, 0.05, 2.0),
        (750.0, 0.05, 6.0),
    ] {
        let (outcome, least_late_share) = compare_policies(Machine {
            lookups_per_second,
            stolen_share,
            mean_pause_ms,
            ..PLANNED
        });
        assert!(outcome.late_share <= 1.1 * least_late_share + 0.004);
        assert!(outcome.hedges_per_read <= 0.5);
    }
}

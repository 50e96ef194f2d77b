//! Predicts lookup latency and request count, by running the hedge planner in simulated time on
//! latencies drawn from a sample. Requests are assumed to be independent.

use std::time::Duration;

use rand::prelude::*;
use tokio::time::Instant;

use super::{
    ExtraRequest, HedgePlan, HedgePlanner, INITIAL_TRANSFER_SECONDS_PER_BYTE, LookupLoad,
    MAX_STRAGGLER_HEDGES, ResponseSample,
};
use crate::ReaderConfig;

/// The simulation runs about this many reads, but always enough lookups for a 99th percentile.
const SIMULATED_READ_COUNT: usize = 50_000;
const MIN_LOOKUP_COUNT: usize = 300;
const READ_INTERVAL: Duration = Duration::from_micros(200);

/// What one lookup reads and computes.
#[derive(Clone, Copy, Debug, Default)]
pub struct LookupShape {
    /// After merging ranges, and without duplicates.
    pub read_count: usize,
    pub max_read_bytes: u64,
    /// From the start of the last response to its end. `None` assumes a typical bandwidth.
    pub transfer_time: Option<Duration>,
    pub cpu_time: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct LatencyPrediction {
    pub p99: Duration,
    /// Includes duplicates.
    pub requests_per_read: f64,
}

/// Predicts the result of lookups drawn evenly from `shapes`, on a store whose times to the first
/// byte are distributed as `latencies`. Returns `None` if either is empty.
pub fn predict_latency(
    config: &ReaderConfig,
    latencies: &[Duration],
    shapes: &[LookupShape],
) -> Option<LatencyPrediction> {
    let mut simulation = Simulation {
        planner: HedgePlanner::new(config),
        latencies,
        random: StdRng::seed_from_u64(0),
        now: Instant::now(),
        request_count: 0,
    };
    for &latency in latencies {
        simulation.record_latency(latency);
    }
    let shape_read_count: usize = shapes.iter().map(|shape| shape.read_count.max(1)).sum();
    let lookup_count = (SIMULATED_READ_COUNT * shapes.len()).checked_div(shape_read_count)?;
    let (mut durations, mut read_count) = (Vec::new(), 0);
    for _ in 0..lookup_count.max(MIN_LOOKUP_COUNT) {
        let shape = shapes.choose(&mut simulation.random)?;
        durations.push(simulation.run_lookup(shape)?);
        read_count += shape.read_count;
    }
    durations.sort_unstable();
    Some(LatencyPrediction {
        p99: durations[durations.len() * 99 / 100],
        requests_per_read: simulation.request_count as f64 / read_count.max(1) as f64,
    })
}

struct Simulation<'a> {
    planner: HedgePlanner,
    latencies: &'a [Duration],
    random: StdRng,
    now: Instant,
    request_count: u64,
}

impl Simulation<'_> {
    fn run_lookup(&mut self, shape: &LookupShape) -> Option<Duration> {
        let LookupShape {
            read_count,
            max_read_bytes,
            transfer_time,
            cpu_time,
        } = *shape;
        // The planner has not seen a transfer, so it gets the length that would take as long.
        let max_read_bytes = transfer_time.map_or(max_read_bytes, |time| {
            (time.as_secs_f64() / INITIAL_TRANSFER_SECONDS_PER_BYTE) as u64
        });
        if read_count == 0 {
            return Some(cpu_time);
        }
        let load = LookupLoad {
            age: Duration::ZERO,
            read_count,
            max_length: max_read_bytes,
            cpu_time,
        };
        let lookup = self.planner.plan_lookup(self.now, load);
        let plan = self.planner.plan_read(&lookup, max_read_bytes);
        let mut duration = Duration::ZERO;
        for _ in 0..read_count {
            duration = duration.max(self.run_read(&plan)?);
            self.now += READ_INTERVAL;
        }
        duration +=
            Duration::from_secs_f64(max_read_bytes as f64 * INITIAL_TRANSFER_SECONDS_PER_BYTE);
        // Reads are decoded as they arrive, except for the last, and for what exceeds their spread.
        let finish_time = (cpu_time / read_count as u32).max(cpu_time.saturating_sub(duration / 2));
        duration += finish_time;
        self.planner
            .record_answer(self.now, duration, finish_time, lookup.class);
        Some(duration)
    }

    /// Returns when the first response to any of the read's requests starts.
    fn run_read(&mut self, plan: &HedgePlan) -> Option<Duration> {
        let planned = plan
            .delays
            .iter()
            .map(|&delay| (delay, ExtraRequest::PlannedHedge));
        let stragglers = (0..MAX_STRAGGLER_HEDGES).map(|doublings| {
            (
                plan.straggler_delay * (1 << doublings),
                ExtraRequest::StragglerHedge,
            )
        });
        let mut duration = self.send_request()?;
        for (delay, request) in planned.chain(stragglers) {
            if delay < duration && self.planner.admit_request("", request) {
                duration = duration.min(delay + self.send_request()?);
            }
        }
        self.planner.record_read(duration > plan.straggler_delay);
        Some(duration)
    }

    fn record_latency(&mut self, latency: Duration) {
        self.planner.record_response(ResponseSample {
            started_at: self.now,
            first_byte_time: latency,
            transfer_time: Duration::ZERO,
            length: 0,
        });
    }

    fn send_request(&mut self) -> Option<Duration> {
        let latency = *self.latencies.choose(&mut self.random)?;
        self.record_latency(latency);
        self.request_count += 1;
        Some(latency)
    }
}

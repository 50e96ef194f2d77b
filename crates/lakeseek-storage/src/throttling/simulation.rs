//! Runs several nodes against a modelled store in simulated time.
//!
//! To print the figures: `cargo test -p lakeseek-storage --lib throttling -- --nocapture`

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::{MAX_DIRECTORY_COUNT, Throttling};
use crate::hedging::{Budget, ExtraRequest};

const READS_PER_LOOKUP: usize = 2;
/// Without throttling.
const HEDGES_PER_READ: f64 = 1.0;
const MAX_FAILURE_COUNT: u32 = 6;
const FAULT_SECONDS: u32 = 30;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// All directories share this multiple of the unhedged demand.
    SharedLimit(f64),
    /// Each directory has this multiple of its own.
    DirectoryLimit(f64),
    /// Half of the lookups read only the first directory, which has this multiple of their demand.
    HotDirectory(f64),
    /// This share of the requests is throttled, whatever their rate.
    Random(f64),
    /// The same, after a second in which all are.
    RandomAfterOutage(f64),
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    fault: Fault,
    node_count: usize,
    lookups_per_second: u32,
    directory_count: usize,
    /// The time whose requests an idle prefix admits at once.
    burst_seconds: f64,
}

const CLUSTER: Scenario = Scenario {
    fault: Fault::SharedLimit(0.96),
    node_count: 4,
    lookups_per_second: 4800,
    directory_count: 768,
    burst_seconds: 1.0,
};

/// Shares of the lookups during the fault, unless named otherwise.
#[derive(Debug, Default)]
struct Outcome {
    refused: f64,
    /// Refused after its reads had started.
    failed: f64,
    /// With a read that was repeated.
    retried: f64,
    refused_in_other_directories: f64,
    /// The largest share of any second after the first.
    refused_in_worst_second: f64,
    hedges_per_read: f64,
    /// From the start of the fault.
    last_refusal_seconds: f64,
    /// From the end of the fault to the last refusal or omitted hedge.
    recovery_seconds: f64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    node: usize,
    directory: usize,
    lookup: usize,
    /// `None` for a hedge.
    failure_count: Option<u32>,
    /// `None` until it has been sent.
    is_throttled: Option<bool>,
}

fn run_scenario(scenario: Scenario) -> Outcome {
    let (mut rng, start) = (SmallRng::seed_from_u64(1), Instant::now());
    let urls = (0..scenario.directory_count).map(|index| format!("s3://lake/data/{index}/file"));
    let urls = Vec::from_iter(urls);
    let create_node = |_| (Throttling::default(), Budget::new(0.5));
    let mut nodes = Vec::from_iter((0..scenario.node_count).map(create_node));
    let read_rate = f64::from(scenario.lookups_per_second) * READS_PER_LOOKUP as f64;
    let mut reserved_until = vec![0.0_f64; scenario.directory_count];
    let mut is_throttled = |seconds: f64, directory: usize, rng: &mut SmallRng| {
        let (partition, rate) = match scenario.fault {
            _ if seconds >= FAULT_SECONDS.into() => return false,
            Fault::SharedLimit(factor) => (0, factor * read_rate),
            Fault::DirectoryLimit(factor) => (directory, factor * read_rate / urls.len() as f64),
            Fault::HotDirectory(_) if directory > 0 => return false,
            Fault::HotDirectory(factor) => (0, factor * read_rate / 2.0),
            Fault::RandomAfterOutage(_) if seconds < 1.0 => return true,
            Fault::Random(share) | Fault::RandomAfterOutage(share) => {
                return rng.random_bool(share);
            }
        };
        let reservation = reserved_until[partition].max(seconds) + 1.0 / rate;
        let is_admitted = reservation <= seconds + scenario.burst_seconds;
        if is_admitted {
            reserved_until[partition] = reservation;
        }
        !is_admitted
    };
    let lookup_count = (FAULT_SECONDS * scenario.lookups_per_second) as usize;
    let weight = 1.0 / lookup_count as f64;
    let (mut outcome, mut events) = (Outcome::default(), BinaryHeap::new());
    let (mut retried, mut failed) = (vec![false; 2 * lookup_count], vec![false; 2 * lookup_count]);
    let (mut now, mut refused_by_second) = (start, [0.0; 2 * FAULT_SECONDS as usize]);
    for lookup in 0..lookup_count * 4 / 3 {
        let interval = -rng.random::<f64>().ln() / f64::from(scenario.lookups_per_second);
        now += Duration::from_secs_f64(interval);
        while let Some(Reverse((time, _))) = events.peek()
            && *time <= now
        {
            let Reverse((time, mut request)): Reverse<(Instant, Request)> = events.pop().unwrap();
            let Some(was_throttled) = request.is_throttled.take() else {
                let seconds = (time - start).as_secs_f64();
                request.is_throttled = Some(is_throttled(seconds, request.directory, &mut rng));
                let latency = Duration::from_micros(rng.random_range(15_000..40_000));
                events.push(Reverse((time + latency, request)));
                continue;
            };
            let (throttling, retry_budget) = &mut nodes[request.node];
            throttling.record_response(time, &urls[request.directory], was_throttled);
            let Some(count) = request.failure_count.as_mut() else {
                continue;
            };
            *count += 1;
            if was_throttled && *count < MAX_FAILURE_COUNT && retry_budget.spend_tokens(1.0) {
                retried[request.lookup] = true;
                let backoff = 0.01 * f64::from((1 << *count) - 1) * rng.random_range(1.0..2.0);
                events.push(Reverse((time + Duration::from_secs_f64(backoff), request)));
            } else {
                failed[request.lookup] |= was_throttled;
                retry_budget.add_read();
            }
        }
        let is_hot = matches!(scenario.fault, Fault::HotDirectory(_)) && rng.random_bool(0.5);
        let first_directory = matches!(scenario.fault, Fault::HotDirectory(_)).into();
        let directories = [(); READS_PER_LOOKUP]
            .map(|()| rng.random_range(first_directory..urls.len()) * usize::from(!is_hot));
        let node = rng.random_range(0..nodes.len());
        let (throttling, retry_budget) = &mut nodes[node];
        assert!(throttling.directories.len() <= MAX_DIRECTORY_COUNT);
        let seconds_after_fault = (now - start).as_secs_f64() - f64::from(FAULT_SECONDS);
        let weight = weight * f64::from(lookup < lookup_count);
        let lookup_urls = directories.iter().map(|index| urls[*index].as_str());
        if (throttling.find_refusing_url(now, lookup_urls, || rng.random())).is_some() {
            (0..READS_PER_LOOKUP).for_each(|_| retry_budget.add_read());
            outcome.refused += weight;
            outcome.last_refusal_seconds = (now - start).as_secs_f64();
            refused_by_second[(now - start).as_secs() as usize] +=
                weight * f64::from(FAULT_SECONDS);
            outcome.refused_in_other_directories += weight * f64::from(!is_hot);
            outcome.recovery_seconds = seconds_after_fault.max(0.0);
            continue;
        }
        for directory in directories {
            let hedge = ExtraRequest::PlannedHedge;
            let is_allowed = throttling.admit_request(&urls[directory], hedge, || rng.random());
            let has_hedge = is_allowed && rng.random_bool(HEDGES_PER_READ);
            outcome.hedges_per_read += weight * f64::from(has_hedge) / READS_PER_LOOKUP as f64;
            if !is_allowed {
                outcome.recovery_seconds = seconds_after_fault.max(0.0);
            }
            for failure_count in [Some(0), None].into_iter().take(1 + usize::from(has_hedge)) {
                let request = Request {
                    node,
                    directory,
                    lookup,
                    failure_count,
                    is_throttled: None,
                };
                events.push(Reverse((now, request)));
            }
        }
    }
    assert!(
        nodes
            .iter()
            .all(|(throttling, _)| !throttling.has_controls())
    );
    let compute_share = |flags: Vec<bool>| flags.iter().filter(|it| **it).count() as f64 * weight;
    (outcome.retried, outcome.failed) = (compute_share(retried), compute_share(failed));
    outcome.refused_in_worst_second = refused_by_second[1..].iter().copied().fold(0.0, f64::max);
    println!("{scenario:?}: {outcome:.4?}");
    outcome
}

fn run_fault(fault: Fault) -> Outcome {
    run_scenario(Scenario { fault, ..CLUSTER })
}

#[test]
fn a_shortfall_costs_about_its_share_of_the_lookups_and_they_are_refused_before_any_read() {
    for factor in [0.96, 0.8, 0.5, 0.1] {
        for (node_count, directory_count, burst_seconds) in [
            (4, 36, 1.0),
            (4, 768, 1.0),
            (4, 768, 0.02),
            (48, 40_000, 1.0),
        ] {
            let outcome = run_scenario(Scenario {
                fault: Fault::SharedLimit(factor),
                node_count,
                directory_count,
                burst_seconds,
                ..CLUSTER
            });
            let shortfall = 1.0 - factor;
            assert!(outcome.refused + outcome.failed <= shortfall + 0.01);
            assert!(outcome.failed <= 0.02 * shortfall && outcome.retried <= 0.2);
            assert!(outcome.refused_in_worst_second <= shortfall + 0.08);
            assert!(outcome.recovery_seconds < 4.5);
        }
    }
}

#[test]
fn a_limit_above_the_unhedged_demand_costs_only_hedges() {
    for factor in [1.1, 1.45] {
        let outcome = run_fault(Fault::SharedLimit(factor));
        assert!(outcome.refused + outcome.failed < 0.005 && outcome.retried < 0.06);
        assert!(outcome.hedges_per_read > 0.8 * (factor - 1.0));
    }
}

#[test]
fn each_throttled_directory_refuses_only_its_own_lookups() {
    let [hot, all] = [Fault::HotDirectory(0.5), Fault::DirectoryLimit(0.96)].map(|fault| {
        run_scenario(Scenario {
            fault,
            directory_count: 32,
            ..CLUSTER
        })
    });
    assert!(hot.refused + hot.failed < 0.27 && hot.refused_in_other_directories == 0.0);
    assert!(all.refused + all.failed < 0.08);
}

#[test]
fn throttling_that_no_refusal_lowers_is_left_to_retries() {
    assert!(run_fault(Fault::Random(0.002)).hedges_per_read > 0.98 * HEDGES_PER_READ);
    for (share, max_refused_share) in [(0.02, 0.0), (0.1, 0.0), (0.2, 0.002), (0.5, 0.62)] {
        let outcome = run_fault(Fault::Random(share));
        assert!(outcome.refused + outcome.failed <= max_refused_share + 0.0001);
    }
    for share in [0.01, 0.04, 0.06, 0.1, 0.2] {
        let outcome = run_fault(Fault::RandomAfterOutage(share));
        assert!(outcome.last_refusal_seconds < 20.0);
    }
}

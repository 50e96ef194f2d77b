//! Request counts and confirmation latency, in simulated time. `--nocapture` prints the figures.

use std::hash::Hasher;
use std::time::Duration;

use futures::FutureExt;
use lakeseek_cluster::{BootTime, ClusterError, Phase};
use lakeseek_test_support::determinism::check_seeds;
use lakeseek_types::Roles;
use tokio::time::{sleep, timeout};

use crate::executor::ProcessState;
use crate::nodes::{INDEX, Simulation};
use crate::restores::{interrupt_store, set_catalog_outage};
use crate::world::{HEAD_PATH, Traffic};

/// Runs for `duration_s`, checks the confirmation targets, and returns that period's traffic.
async fn measure_period(simulation: &Simulation, name: &str, duration_s: u64) -> Traffic {
    sleep(Duration::from_secs(duration_s)).await;
    let lookups = std::mem::take(&mut simulation.world.auditor.lock().lookups);
    let traffic = std::mem::take(&mut *simulation.world.traffic.lock());
    let read_count: u64 = traffic.read_counts.values().sum();
    let gets_per_lookup = read_count as f64 / lookups.count_answers() as f64;
    let peak_head_reads = *traffic.head_reads_by_second.values().max().unwrap();
    let (share, p99) = (
        lookups.compute_confirmed_share(),
        lookups.compute_confirmation_p99(),
    );
    println!(
        "{name}: {} lookups/s, {:.2}% confirmed with p99 {p99:?}; {gets_per_lookup:.4} GET per lookup, {} GET/s, \
         peak {peak_head_reads} head GET/s, {} PUTs; busiest node {} calls/s, {} reply bytes/s, {} connections",
        lookups.count_answers() / duration_s,
        share * 100.0,
        read_count / duration_s,
        traffic.write_count,
        traffic.calls_by_receiver.values().max().unwrap() / duration_s,
        traffic.reply_bytes / duration_s,
        traffic.connections.len(),
    );
    assert_eq!(lookups.refusal_count, 0);
    assert!(p99 <= Duration::from_millis(55));
    assert!(share < 0.05);
    assert!(gets_per_lookup < 0.02);
    assert!(peak_head_reads < 5500);
    traffic
}

#[test]
fn trusted_clocks_make_confirmations_rare_at_2500_lookups_per_second_per_node() {
    Simulation::run(0, async |simulation| {
        simulation.workload.trusts_clocks = true;
        simulation.workload.batch_interval_ms = 2;
        simulation.workload.lookups_per_batch = 5;
        simulation.add_nodes(3, Roles::ALL);
        simulation.wait_until_stable().await;
        measure_period(simulation, "3 busy nodes", 600).await;
    });
}

#[test]
fn witnesses_are_fast_and_need_few_reads_of_the_head() {
    // Each node has 500 lookups a second for each one in a batch.
    for (node_count, lookups_per_batch, reading_share, duration_s, max_gets_per_lookup) in [
        (1, 1, 0.8, 300, 0.1),
        (1, 1, 0.0, 100, 0.21),
        (3, 1, 0.8, 100, 0.1),
        (3, 5, 0.8, 30, 0.02),
        (6, 1, 0.8, 20, 0.04),
        (24, 1, 0.8, 10, 0.03),
        (96, 1, 0.8, 10, 0.03),
    ] {
        Simulation::run(0, async |simulation| {
            simulation.workload.batch_interval_ms = 2;
            simulation.workload.lookups_per_batch = lookups_per_batch;
            simulation.workload.reading_share = reading_share;
            simulation.add_nodes(node_count, Roles::ALL);
            simulation.wait_until_stable().await;
            sleep(Duration::from_secs(duration_s)).await;
            let (auditor, traffic) = (
                simulation.world.auditor.lock(),
                simulation.world.traffic.lock(),
            );
            let (lookups, answer_count) =
                (&auditor.lookups, auditor.lookups.count_answers() as f64);
            let latencies = lookups.confirmation_latencies.iter();
            let late_count = latencies.filter(|it| it.as_millis() > 60).count();
            let (late_share, p99) = (
                late_count as f64 / answer_count,
                lookups.compute_confirmation_p99(),
            );
            let gets_per_lookup = traffic.read_counts.values().sum::<u64>() as f64 / answer_count;
            let call_count: u64 = traffic.calls_by_receiver.values().sum();
            let peak_head_reads = *traffic.head_reads_by_second.values().max().unwrap();
            println!(
                "{node_count} nodes, {:.0} lookups/s, {reading_share} reading: p99 {p99:?}, {:.2}% above 60 ms, {gets_per_lookup:.3} GETs \
                 and {:.2} calls per lookup, peak {peak_head_reads} head GET/s",
                answer_count / duration_s as f64,
                late_share * 100.0,
                call_count as f64 / answer_count,
            );
            assert_eq!((lookups.leased_count, lookups.refusal_count), (0, 0));
            assert!(p99 <= Duration::from_millis(55));
            assert!(gets_per_lookup <= max_gets_per_lookup);
            // Each node's share of a prefix's 5,500 a second, among 240.
            assert!(node_count < 24 || peak_head_reads <= 23 * node_count as u64);
        });
    }
}

#[test]
fn lookups_are_confirmed_in_time_while_the_readers_of_the_head_are_paused() {
    for paused_count in [1, 2] {
        Simulation::run(0, async |simulation| {
            simulation.workload.batch_interval_ms = 4;
            simulation.add_nodes(6, Roles::ALL);
            simulation.wait_until_stable().await;
            set_catalog_outage(simulation, true);
            sleep(Duration::from_secs(10)).await;
            simulation.world.auditor.lock().lookups = Default::default();
            let mut nodes = Vec::from_iter(0..6);
            nodes.sort_by_key(|node| simulation.nodes[node].info.id);
            for node in &nodes[..paused_count] {
                simulation.set_node_state(*node, ProcessState::Paused);
            }
            sleep(Duration::from_secs(10)).await;
            let lookups = &simulation.world.auditor.lock().lookups;
            assert_eq!(lookups.refusal_count, 0);
            assert!(lookups.compute_confirmation_p99() <= Duration::from_millis(60));
        });
    }
}

#[test]
fn an_outage_refuses_lookups_at_once_and_stops_the_confirmations() {
    Simulation::run(0, async |simulation| {
        simulation.add_nodes(3, Roles::ALL);
        simulation.wait_until_stable().await;
        let conditions = &simulation.world.conditions;
        conditions.lock().nodes_without_store = (0..3).collect();
        let head = simulation.get_cluster(0).open_head(INDEX);
        // No lease covers this arrival.
        let confirm = || head.confirm_version(BootTime::default() + Duration::from_hours(24 * 365));
        let result = timeout(Duration::from_secs(9), confirm()).await.unwrap();
        assert!(matches!(result, Err(ClusterError::StoreUnavailable { .. })));
        // The workload's lookups compete for the one trial.
        let mut trial = confirm().boxed();
        while (&mut trial).now_or_never().is_some() {
            sleep(Duration::from_millis(1)).await;
            trial = confirm().boxed();
        }
        assert_eq!(head.get_phase(), Phase::StoreUnavailable);
        assert!(confirm().now_or_never().unwrap().is_err());
        assert!(
            timeout(Duration::from_secs(2), trial)
                .await
                .unwrap()
                .is_err()
        );

        sleep(Duration::from_secs(2)).await;
        *simulation.world.traffic.lock() = Default::default();
        sleep(Duration::from_secs(10)).await;
        let traffic = std::mem::take(&mut *simulation.world.traffic.lock());
        assert!(traffic.head_reads_by_second.values().all(|it| *it < 60));
        conditions.lock().nodes_without_store.clear();
        let has_recovered =
            |_: &Simulation| matches!(head.get_phase(), Phase::Held | Phase::Serving);
        simulation.wait_until("reply", 1, has_recovered).await;
    });
}

#[test]
fn continuous_confirmations_stay_within_the_read_rate_of_the_store() {
    // The fewest of which 32 read the head.
    const NODE_COUNT: usize = 129;
    for (interval_us, expected_rates) in [(0, 2_500..3_400), (500, 1_500..2_200)] {
        Simulation::run(0, async |simulation| {
            simulation.world.conditions.lock().min_read_interval =
                Duration::from_micros(interval_us);
            simulation.workload.trusts_clocks = true;
            simulation.add_nodes(NODE_COUNT, Roles::ALL);
            simulation.wait_until_stable().await;
            // No read covers this arrival, so every reader confirms as often as it may.
            let arrival = BootTime::default() + Duration::from_hours(24 * 365);
            let confirm_on_node = async |node| {
                let head = simulation.get_cluster(node).open_head(INDEX);
                for _ in 0..3_000 {
                    let _ = timeout(Duration::from_millis(1), head.confirm_version(arrival)).await;
                }
            };
            let mut nodes = Vec::from_iter(0..NODE_COUNT);
            nodes.sort_by_key(|node| simulation.nodes[node].info.id);
            futures::future::join_all(nodes.into_iter().take(32).map(confirm_on_node)).await;
            let traffic = simulation.world.traffic.lock();
            let peak_rate = traffic.head_reads_by_second.values().max().unwrap();
            assert!(expected_rates.contains(peak_rate), "{peak_rate} reads/s");
        });
    }
}

#[test]
fn throttled_confirmation_reads_are_not_multiplied_by_retries() {
    const PERIOD_S: u64 = 10;
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            // No lookup reads data, so each needs a read of the head.
            simulation.workload.batch_interval_ms = 2;
            simulation.add_nodes(1, Roles::ALL);
            simulation.wait_until_stable().await;
            // One node's share of a prefix's 5,500 reads a second, among 240.
            simulation.world.conditions.lock().head_admission_interval =
                Duration::from_secs(1) / 23;
            simulation.world.auditor.lock().lookups = Default::default();
            *simulation.world.traffic.lock() = Default::default();
            sleep(Duration::from_secs(PERIOD_S)).await;

            let read_rate = simulation.world.traffic.lock().read_counts[HEAD_PATH] / PERIOD_S;
            let lookups = &simulation.world.auditor.lock().lookups;
            let p99 = lookups.compute_confirmation_p99();
            println!("{read_rate} head GET/s, confirmation p99 {p99:?}");
            assert_eq!(lookups.refusal_count, 0);
            assert!(read_rate < 100, "{read_rate} reads/s");
        });
    }
}

#[test]
fn traffic_of_1000_nodes_is_linear_through_the_loss_of_the_leader_and_100_nodes() {
    check_seeds(0..6, check_large_cluster);
}

/// Returns the digest of the run's trace.
fn check_large_cluster(seed: u64) -> u64 {
    const NODE_COUNT: u64 = 1000;
    const PERIOD_S: u64 = 20;
    let check_traffic = |traffic: Traffic| {
        assert!(
            traffic
                .calls_by_receiver
                .values()
                .all(|count| *count < 2 * NODE_COUNT * PERIOD_S)
        );
        assert!(traffic.reply_bytes < 2000 * NODE_COUNT * PERIOD_S);
        assert!((traffic.connections.len() as u64) < 8 * NODE_COUNT);
        assert!(traffic.write_count < 5 * PERIOD_S);
    };
    Simulation::run(seed, async |simulation| {
        simulation.workload.trusts_clocks = true;
        simulation.workload.batch_interval_ms = 25;
        simulation.workload.lookups_per_batch = 3;
        simulation.add_nodes(NODE_COUNT as usize, Roles::ALL);
        simulation.wait_until_stable().await;
        let traffic = measure_period(simulation, "1,000 nodes", PERIOD_S).await;
        let leader_calls_per_s =
            traffic.calls_by_receiver[&simulation.list_leaders()[0]] / PERIOD_S;
        println!("the leader receives {leader_calls_per_s} calls/s");
        assert!(leader_calls_per_s < NODE_COUNT);
        check_traffic(traffic);

        (0..100)
            .chain(simulation.list_leaders())
            .for_each(|node| simulation.kill_node(node));
        let (failover, expiry, traffic) = futures::join!(
            simulation.wait_for_publication(15),
            simulation.wait_until("expiry", PERIOD_S, |simulation| {
                let leader = simulation
                    .list_leaders()
                    .pop()
                    .map(|node| simulation.get_cluster(node));
                leader.is_some_and(|cluster| cluster.subscribe_members().borrow().len() <= 900)
            }),
            measure_period(simulation, "1,000 nodes, 101 killed", PERIOD_S),
        );
        println!("first publication after {failover:?}, dead members removed after {expiry:?}");
        check_traffic(traffic);
        assert!(simulation.has_converged_membership());

        let recovery = interrupt_store(simulation, Duration::from_secs(6)).await;
        println!("all nodes answer {recovery:?} after a store outage");
        simulation.world.trace.lock().finish()
    })
}

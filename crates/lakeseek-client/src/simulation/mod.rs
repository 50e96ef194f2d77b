//! Runs real clients against a simulated fleet of unequal machines, in virtual time.
//!
//! `cargo test -p lakeseek-client every_scenario -- --ignored --nocapture` prints the figures of
//! `journal/design/load-balancing.md`. A seed determines a run.

mod fleet;
mod machine;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lakeseek_types::KeyType;
use parking_lot::Mutex;
use rand::SeedableRng;
use tokio::task::JoinSet;

use self::fleet::{
    Fleet, FleetCounts, INDEX_NAME, LATENCY_TARGET_MS, ZONE_COUNT, build_url, get_zone,
};
use self::machine::{draw_exponential, draw_wakeup_delay};
use crate::dispatch::Dispatcher;
use crate::random::{GENERATOR, draw_fraction, draw_index};
use crate::transport::{ApiRequest, SimulatedNetwork, Transport};
use crate::{ClientConfig, Format};

const HOT_KEY_COUNT: usize = 1_000;
const HOT_SHARE: f64 = 0.2;
const ZIPF_EXPONENT: f64 = 1.1;
/// The kernel's part of the scans, on each node.
const SCAN_CORE_COUNT: f64 = 0.1;
/// Of the slow sixth of the nodes, in turn.
const STOLEN_SHARES: [f64; 4] = [0.61, 0.23, 0.46, 0.36];
const USUAL_STOLEN_SHARE: f64 = 0.04;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    FrozenZone,
    SlowStorePath,
}

#[derive(Clone, Copy)]
struct Scenario {
    node_count: usize,
    client_count: usize,
    rate_per_node: f64,
    has_slow_machines: bool,
    has_zones: bool,
    /// It begins with the measurement.
    fault: Fault,
    warmup_seconds: usize,
    measured_seconds: usize,
    seed: u64,
}

const TENTH: Scenario = Scenario {
    node_count: 24,
    client_count: 24,
    rate_per_node: 500.0,
    has_slow_machines: true,
    has_zones: true,
    fault: Fault::None,
    warmup_seconds: 8,
    measured_seconds: 20,
    seed: 1,
};

#[derive(Default)]
struct ClientCounts {
    lookup_count: u64,
    late_count: u64,
    refused_count: u64,
    cross_zone_count: u64,
}

/// Percentages are of the lookups.
#[derive(Debug, PartialEq)]
struct Outcome {
    late_percent: f64,
    refused_percent: f64,
    cross_zone_percent: f64,
    remote_probe_percent: f64,
    forwarded_percent: f64,
    ejection_count: u64,
    /// The lookups of the node that has most, as a multiple of `rate_per_node`.
    max_load_ratio: f64,
}

fn create_client(fleet: &Arc<Fleet>, scenario: &Scenario, client_index: usize) -> Arc<Dispatcher> {
    let mut config = ClientConfig::new((0..ZONE_COUNT).map(build_url));
    config.zone = (scenario.has_zones).then(|| get_zone(client_index).to_string());
    let is_slow = scenario.has_slow_machines && client_index % 8 == 7;
    let (fleet, stolen_share) = (fleet.clone(), if is_slow { 0.4 } else { 0.0 });
    let network: SimulatedNetwork = Box::new(move |url, request| {
        let node_index = url.trim_start_matches("http://").parse().unwrap();
        let body = request.body.as_ref();
        let key_hash = body.map(|body| usize::from_le_bytes(body[..].try_into().unwrap()));
        let (fleet, path) = (fleet.clone(), request.path.clone());
        let exchange = async move {
            let (response, time) = fleet.answer_request(node_index, &path, key_hash).await;
            (fleet.wait_until(time + draw_wakeup_delay(stolen_share))).await;
            response
        };
        exchange.boxed()
    });
    let mut transport = Transport::new(&config).unwrap();
    transport.simulated_network = Some(network);
    Arc::new(Dispatcher::with_transport(config, transport))
}

/// Returns a function that draws the keys of `bench ravel`.
fn build_key_source() -> impl Fn() -> usize {
    let weights = (1..=HOT_KEY_COUNT).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-ZIPF_EXPONENT);
        Some(*sum)
    });
    let (weights, first_key) = (Vec::from_iter(weights), draw_index(1 << 40));
    move || {
        let position = draw_fraction() * weights[HOT_KEY_COUNT - 1];
        match draw_fraction() < HOT_SHARE {
            true => first_key + weights.partition_point(|sum| *sum < position),
            false => draw_index(1 << 40),
        }
    }
}

async fn send_lookup(
    client: Arc<Dispatcher>,
    zone: usize,
    key: usize,
    counts: Arc<Mutex<ClientCounts>>,
) {
    let (start, key_text) = (tokio::time::Instant::now(), key.to_string());
    let key_hash = KeyType::Long.parse_key(&key_text).unwrap().bucket_hash() as usize;
    let request = ApiRequest {
        body: Some(key_hash.to_le_bytes().to_vec().into()),
        format: Format::Arrow,
        ..ApiRequest::get("", Duration::from_secs(5))
    };
    let key_parts = [key_text];
    let result = client
        .send_lookup(&request, INDEX_NAME, Some(&key_parts))
        .await;
    let counts = &mut *counts.lock();
    let is_late = start.elapsed().as_secs_f64() * 1e3 > LATENCY_TARGET_MS;
    counts.lookup_count += 1;
    counts.late_count += u64::from(is_late || result.is_err());
    counts.refused_count += u64::from(result.is_err());
    if let Ok(response) = result {
        let node_index = response.node_url.trim_start_matches("http://").parse();
        counts.cross_zone_count += u64::from(get_zone(node_index.unwrap()) != zone);
    }
}

fn inject_fault(fleet: &Fleet, fault: Fault) {
    for (index, node) in fleet.nodes.iter().enumerate() {
        let node = &mut *node.lock();
        node.is_frozen = fault == Fault::FrozenZone && get_zone(index) == 0;
        if fault == Fault::SlowStorePath && index == 3 {
            node.store_latency_factor = 4.0;
        }
    }
}

async fn run_load(scenario: Scenario) -> Outcome {
    let fleet = Fleet::new(scenario.node_count);
    for node in &fleet.nodes {
        node.lock().machine.stolen_share = USUAL_STOLEN_SHARE;
    }
    let slow_count = usize::from(scenario.has_slow_machines) * scenario.node_count / 6;
    for (rank, share) in (0..slow_count).zip(STOLEN_SHARES.iter().cycle()) {
        fleet.nodes[6 * rank + draw_index(6)]
            .lock()
            .machine
            .stolen_share = *share;
    }
    let clients = (0..scenario.client_count).map(|index| create_client(&fleet, &scenario, index));
    let (clients, draw_key) = (Vec::from_iter(clients), build_key_source());
    let discoveries = clients.iter().map(|client| client.discover_nodes());
    futures::future::try_join_all(discoveries).await.unwrap();

    let mean_gap_ms = 1e3 / (scenario.rate_per_node * scenario.node_count as f64);
    let (start, mut lookups) = (fleet.get_time(), JoinSet::new());
    let (mut next_arrival, mut counts) = (start, Arc::<Mutex<ClientCounts>>::default());
    for step_ms in 1..=1_000 * (scenario.warmup_seconds + scenario.measured_seconds) {
        fleet.wait_until(start + step_ms as f64).await;
        while next_arrival < start + step_ms as f64 {
            let index = draw_index(clients.len());
            let (client, zone) = (clients[index].clone(), get_zone(index));
            lookups.spawn(send_lookup(client, zone, draw_key(), counts.clone()));
            next_arrival += draw_exponential(mean_gap_ms);
        }
        while lookups.try_join_next().transpose().unwrap().is_some() {}
        if step_ms % 5 == 0 {
            fleet.add_background_work(SCAN_CORE_COUNT, 5.0);
        }
        if step_ms % 100 == 0 {
            fleet.sample_utilization();
        }
        if step_ms % 200 == 0 {
            fleet.compare_nodes();
        }
        if step_ms == 1_000 * scenario.warmup_seconds {
            inject_fault(&fleet, scenario.fault);
            counts = Arc::default();
            *fleet.counts.lock() = FleetCounts {
                lookup_counts: vec![0; scenario.node_count],
                ..FleetCounts::default()
            };
        }
    }
    lookups.join_all().await;
    let (counts, fleet_counts) = (counts.lock(), fleet.counts.lock());
    let to_percent = |count: u64| 100.0 * count as f64 / counts.lookup_count as f64;
    let max_count = *fleet_counts.lookup_counts.iter().max().unwrap();
    Outcome {
        late_percent: to_percent(counts.late_count),
        refused_percent: to_percent(counts.refused_count),
        cross_zone_percent: to_percent(counts.cross_zone_count),
        remote_probe_percent: to_percent(fleet_counts.remote_probe_count),
        forwarded_percent: to_percent(fleet_counts.forwarded_count),
        ejection_count: fleet_counts.ejection_count,
        max_load_ratio: to_percent(max_count) / 100.0 * scenario.node_count as f64,
    }
}

fn run_scenario(scenario: Scenario) -> Outcome {
    GENERATOR.set(SeedableRng::seed_from_u64(scenario.seed));
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(run_load(scenario))
}

const SHORT: Scenario = Scenario {
    warmup_seconds: 3,
    measured_seconds: 5,
    ..TENTH
};

#[test]
fn a_seed_determines_the_run() {
    let scenario = Scenario {
        rate_per_node: 20.0,
        ..SHORT
    };
    assert_eq!(run_scenario(scenario), run_scenario(scenario));
}

#[test]
fn slow_machines_start_no_cascade_of_ejections() {
    let outcome = run_scenario(SHORT);
    assert!(outcome.late_percent < 3.0, "{outcome:?}");
    assert!(outcome.forwarded_percent < 1.0, "{outcome:?}");
    assert!(outcome.cross_zone_percent < 10.0, "{outcome:?}");
    assert_eq!(outcome.refused_percent, 0.0);
}

#[test]
fn the_lookups_of_an_ejected_node_spread_over_its_zone() {
    let outcome = run_scenario(Scenario {
        has_slow_machines: false,
        rate_per_node: 200.0,
        fault: Fault::SlowStorePath,
        ..SHORT
    });
    assert_eq!(outcome.ejection_count, 1);
    assert!(outcome.cross_zone_percent < 1.0, "{outcome:?}");
    assert!(outcome.max_load_ratio < 1.45, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_keeps_its_connections_to_other_zones_in_use() {
    let fleet = Fleet::new(TENTH.node_count);
    let (client, mut lookups) = (create_client(&fleet, &TENTH, 0), JoinSet::new());
    client.discover_nodes().await.unwrap();
    for key in 0..4_000 {
        lookups.spawn(send_lookup(client.clone(), 0, key, Arc::default()));
        tokio::time::sleep(Duration::from_millis(12)).await;
    }
    let table = client.routing_table.load();
    assert!(
        !table
            .serving_nodes
            .iter()
            .any(|node| node.needs_keepalive())
    );
}

/// `SCENARIOS` selects by prefixes of the names, with `|` between them. `SEED` is 1 by default.
#[test]
#[ignore = "takes four minutes of CPU time"]
fn few_lookups_are_forwarded_in_every_scenario() {
    let equal = Scenario {
        has_slow_machines: false,
        ..TENTH
    };
    let with_rate = |scenario, rate_per_node| Scenario {
        rate_per_node,
        ..scenario
    };
    let with_fault = |scenario, fault| Scenario { fault, ..scenario };
    let with_size = |scenario, node_count, client_count| Scenario {
        node_count,
        client_count,
        ..scenario
    };
    let full_size = Scenario {
        warmup_seconds: 4,
        measured_seconds: 4,
        ..with_size(equal, 240, 120)
    };
    let scenarios = [
        ("equal", equal),
        ("equal, 800/s", with_rate(equal, 800.0)),
        ("equal, frozen zone", with_fault(equal, Fault::FrozenZone)),
        ("equal, slow store", with_fault(equal, Fault::SlowStorePath)),
        ("unequal, 500/s", TENTH),
        ("unequal, 400/s", with_rate(TENTH, 400.0)),
        ("unequal, 650/s", with_rate(TENTH, 650.0)),
        (
            "unequal, frozen zone",
            with_fault(with_rate(TENTH, 400.0), Fault::FrozenZone),
        ),
        ("unequal, 240 clients", with_size(TENTH, 24, 240)),
        (
            "unequal, no zones",
            Scenario {
                has_zones: false,
                ..TENTH
            },
        ),
        (
            "6 nodes, slow store",
            with_fault(with_size(equal, 6, 3), Fault::SlowStorePath),
        ),
        ("240 nodes, equal", full_size),
        (
            "240 nodes, unequal",
            Scenario {
                has_slow_machines: true,
                ..full_size
            },
        ),
        (
            "240 nodes, frozen zone",
            with_fault(full_size, Fault::FrozenZone),
        ),
    ];
    let filter = std::env::var("SCENARIOS").unwrap_or_default();
    let filter = |name: &str| filter.split('|').any(|part| name.starts_with(part));
    let seed = std::env::var("SEED").map_or(1, |text| text.parse().unwrap());
    std::thread::scope(|scope| {
        for (name, scenario) in scenarios.into_iter().filter(|(name, _)| filter(name)) {
            let scenario = Scenario { seed, ..scenario };
            scope.spawn(move || {
                let outcome = run_scenario(scenario);
                println!("{name:24} {outcome:.2?}");
                assert!(outcome.forwarded_percent < 2.0, "{name}");
            });
        }
    });
}

//! Real workers of unequal speeds and loads index commits, and the leader is killed within a step.

use std::hash::Hasher;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_cluster::STARTING_STATUS_KEY;
use lakeseek_storage::ServingLoad;
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::World;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::auditor::Auditor;
use super::node::TestNode;
use super::replay::simulate_seeds;
use super::table::{KEY_COUNT, TestTable};

const NODE_COUNT: usize = 4;

async fn start_slow_nodes(table: &TestTable) -> Vec<TestNode> {
    let (world, mut nodes) = (&table.world, Vec::new());
    for index in 0..NODE_COUNT {
        nodes.push(TestNode::start(table, index, "serve,index").await);
        nodes[index]
            .wait_for_state("a version is active", |_| true)
            .await;
    }
    for (index, node) in nodes.iter().enumerate() {
        let (pacer, duration) = (node.context.storage.get_pacer(), Duration::from_millis(250));
        pacer.record_congestion(duration * u32::from(world.sample_bool(0.3)));
        pacer.record_load(world.sample_bool(0.8).then_some(ServingLoad {
            duration,
            core_count: 2.0,
            foreground_share: 0.6,
        }));
        if world.sample_bool(0.25) {
            node.context
                .cluster
                .set_status(STARTING_STATUS_KEY, Bytes::new());
        }
        let delay = Duration::from_millis(*world.sample_item(&[100, 300, 1_000, 3_000]));
        world
            .conditions
            .lock()
            .data_file_delays
            .insert(index, delay);
    }
    nodes
}

fn kill_leader(nodes: &mut Vec<TestNode>) {
    let node_count = nodes.len();
    nodes.retain(|node| {
        node.context
            .cluster
            .subscribe_leadership()
            .borrow()
            .is_none()
    });
    assert_eq!(nodes.len(), node_count - 1);
}

async fn simulate_seed(seed: u64) -> u64 {
    let mut table = TestTable::create_in(World::start(seed)).await;
    let world = table.world.clone();
    let first_path = table.append_files(1, 0..KEY_COUNT).await.remove(0);
    let mut nodes = start_slow_nodes(&table).await;
    let paths = table.append_files(200, 0..2).await;
    table
        .delete_positions(&paths[world.sample_index(paths.len())], &[0])
        .await;
    table.delete_positions(&first_path, &[1]).await;
    let has_build = async || !table.list_index_objects("/build").await.is_empty();
    wait_until("the step is stored", has_build).await;
    sleep(world.sample_duration(1..3_000)).await;
    kill_leader(&mut nodes);
    table.delete_equal(0, 1).await;
    for node in &nodes {
        node.check_snapshot(&table.model).await;
    }
    assert_eq!(world.auditor.lock().violations.first(), None);
    world.trace.lock().finish()
}

#[test]
fn answers_are_exact_after_a_change_of_leader_among_slow_workers() {
    simulate_seeds(0..6, simulate_seed);
}

/// Checks the answers for all keys. Returns whether all are of the current snapshot of `table`.
async fn audit_lookups(node: &TestNode, auditor: &Mutex<Auditor>, table: &TestTable) -> bool {
    let (sent, mut current_count) = (auditor.lock().floor, 0);
    let lookups = (0..KEY_COUNT).map(|key| node.look_up(key));
    for (key, answer) in (0..).zip(futures::future::join_all(lookups).await) {
        if let Ok((snapshot, rows)) = answer {
            auditor.lock().check_answer(sent, key, snapshot, &rows);
            current_count += i64::from(snapshot.1 == table.model.snapshot_id);
        }
    }
    current_count == KEY_COUNT
}

/// Commits come faster than steps end, so most files are scanned during the preceding step.
async fn simulate_overlapping_steps(seed: u64) -> u64 {
    let mut table = TestTable::create_in(World::start(seed)).await;
    if seed % 2 == 1 {
        let index = &mut table.config.indexes[0];
        (index.included_columns, index.max_included_percent) = (vec!["time".into()], 1_000.0);
    }
    table.config.min_overlapping_cost_bytes = Some(0);
    let (world, auditor) = (table.world.clone(), Mutex::<Auditor>::default());
    table.append_files(1, 0..KEY_COUNT).await;
    auditor.lock().commits.push(table.model.clone());
    let mut nodes = start_slow_nodes(&table).await;
    let failover_round = 5 + world.sample_index(20);
    for round in 0..40 {
        let key = world.sample_index(KEY_COUNT as usize) as i64;
        let paths = Vec::from_iter(table.model.rows.keys().cloned());
        let path = world.sample_item(&paths).clone();
        match world.sample_index(7) {
            0 => table.delete_positions(&path, &[0]).await,
            1 => table.delete_equal(0, key).await,
            2 => drop(table.replace_files(&[path], 1, key / 2..key + 1).await),
            3 if paths.len() > 2 => table.compact_files(&paths[..2]).await,
            _ => drop(table.append_files(1, key..key + 1).await),
        }
        auditor.lock().commits.push(table.model.clone());
        sleep(world.sample_duration(1..4_000)).await;
        if round == failover_round {
            kill_leader(&mut nodes);
        }
        audit_lookups(world.sample_item(&nodes), &auditor, &table).await;
    }
    for node in &nodes {
        let is_served = async || audit_lookups(node, &auditor, &table).await;
        wait_until("the last commit is served", is_served).await;
    }
    assert_eq!(world.auditor.lock().violations.first(), None);
    world.trace.lock().finish()
}

#[test]
fn answers_are_exact_while_steps_overlap_and_the_leader_changes() {
    simulate_seeds(0..6, simulate_overlapping_steps);
}

//! One node stays partly broken, and the others must keep serving new commits.

use std::hash::Hasher;
use std::time::Duration;

use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::FaultEffect::{Error, LateReply, LostRequest};
use lakeseek_test_support::world::Operation::{Read, Write};
use lakeseek_test_support::world::{PartialFault, World};
use tokio::time::{Instant, sleep};

use super::node::TestNode;
use super::replay::simulate_seeds;
use super::table::{KEY_COUNT, TestTable};

/// Half of the time for which a publication awaits a stalled replica.
const MAX_COMMIT_DURATION: Duration = Duration::from_secs(15);

async fn start_nodes(table: &mut TestTable, roles: &[&str]) -> Vec<TestNode> {
    table.append_files(1, 0..KEY_COUNT).await;
    let mut nodes = Vec::new();
    for (index, roles) in roles.iter().enumerate() {
        nodes.push(TestNode::start(table, index, roles).await);
        nodes[0].check_snapshot(&table.model).await;
    }
    // The members exchange their statuses, and load their shards.
    sleep(Duration::from_secs(10)).await;
    nodes
}

fn find_leader(nodes: &[TestNode]) -> Option<usize> {
    let is_leader = |node: &TestNode| {
        node.context
            .cluster
            .subscribe_leadership()
            .borrow()
            .is_some()
    };
    nodes.iter().position(is_leader)
}

fn list_faults() -> Vec<PartialFault> {
    let mut faults = Vec::new();
    for (operation, path_part, min_bytes) in [
        (Read, "", 0),
        (Read, "indexes/", 0),
        (Read, "ledgers/", 0),
        (Read, "/versions/", 0),
        (Read, "/source", 0),
        (Read, "/deltas/", 0),
        (Write, "/versions/", 0),
        (Write, "/deltas/", 0),
        (Write, "/checkpoints/", 0),
        (Write, "", 0),
        (Write, "", 1_000),
        (Write, "indexes/", 0),
        (Write, "ledgers/", 0),
    ] {
        let effects = [Error, LostRequest, LateReply(Duration::from_secs(100))];
        faults.extend(effects.map(|effect| PartialFault {
            operation,
            path_part,
            min_bytes,
            effect,
        }));
    }
    faults
}

/// Each wait for a snapshot fails after 3 minutes.
async fn simulate_faulty_leader(seed: u64) -> u64 {
    let mut table = TestTable::create_in(World::start(seed)).await;
    let (world, faults) = (table.world.clone(), list_faults());
    let nodes = start_nodes(&mut table, &["serve,index"; 3]).await;
    let (faulty_index, fault) = (
        find_leader(&nodes).unwrap(),
        faults[seed as usize % faults.len()],
    );
    world
        .conditions
        .lock()
        .partial_faults
        .insert(faulty_index, fault);
    for key in 0..3 {
        let started_at = Instant::now();
        table.append_files(2, 0..KEY_COUNT).await;
        table.delete_equal(0, key).await;
        for node in nodes
            .iter()
            .filter(|node| node.process.node != faulty_index)
        {
            node.check_snapshot(&table.model).await;
        }
        eprintln!("{fault:?}: commit {key} took {:?}", started_at.elapsed());
    }
    assert_eq!(world.auditor.lock().violations.first(), None);
    world.trace.lock().finish()
}

#[test]
fn commits_are_served_while_the_first_leader_stays_partly_broken() {
    simulate_seeds(0..list_faults().len() as u64, simulate_faulty_leader);
}

#[tokio::test(start_paused = true)]
async fn a_fault_of_all_nodes_moves_leadership_at_growing_intervals() {
    let mut table = TestTable::create_in(World::start(0)).await;
    let nodes = start_nodes(&mut table, &["serve,index"; 3]).await;
    let get_epoch = || nodes[0].context.cluster.get_leader().unwrap().epoch;
    let first_epoch = get_epoch();
    table.world.conditions.lock().failing_prefixes = vec!["s3://index/indexes/".into()];
    table.delete_equal(0, 1).await;
    sleep(Duration::from_mins(10)).await;
    // A transfer raises the epoch twice.
    assert!((3..=6).contains(&((get_epoch() - first_epoch) / 2)));
    table.world.conditions.lock().failing_prefixes.clear();
    nodes[0].check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_fault_of_the_table_moves_no_leadership() {
    let mut table = TestTable::create_in(World::start(0)).await;
    let nodes = start_nodes(&mut table, &["serve,index"; 2]).await;
    let first_leader = nodes[0].context.cluster.get_leader();
    table.world.conditions.lock().failing_prefixes = vec!["s3://lake".into()];
    table.delete_equal(0, 1).await;
    sleep(Duration::from_mins(2)).await;
    assert_eq!(nodes[0].context.cluster.get_leader(), first_leader);
}

#[tokio::test(start_paused = true)]
async fn the_only_replica_delays_one_commit_after_it_has_lost_the_store() {
    let mut table = TestTable::create_in(World::start(0)).await;
    // A replica without the store discards its shards before this deadline.
    table.config.purge_deadline = Some(Duration::from_hours(1));
    let nodes = start_nodes(&mut table, &["index", "serve"]).await;
    nodes[1].check_snapshot(&table.model).await;
    let fault = PartialFault {
        operation: Read,
        path_part: "",
        min_bytes: 0,
        effect: LostRequest,
    };
    table
        .world
        .conditions
        .lock()
        .partial_faults
        .insert(1, fault);
    for commit_index in 0..3 {
        let (started_at, version) = (Instant::now(), nodes[0].head.get_latest().unwrap().active);
        table.append_files(1, 0..KEY_COUNT).await;
        let is_published = async || nodes[0].head.get_latest().unwrap().active > version;
        wait_until("the commit is published", is_published).await;
        assert!(commit_index == 0 || started_at.elapsed() < MAX_COMMIT_DURATION);
    }
}

//! Nodes join, leave and split shards, and every range stays on nodes that have loaded it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use lakeseek_cluster::rpc::methods::PRELOAD_METHOD;
use lakeseek_metadata::{ShardManifest, read_object, write_object};
use lakeseek_test_support::wait_until;
use lakeseek_types::{NodeId, Shard};
use tokio::time::sleep;

use super::harness::{
    Change, INDEX_NAME, REREPLICATION_DELAY, TestLeader, TestNode, build_attempt, create_key,
};
use crate::remote::probe_replicas;
use crate::timings::Timings;

/// Has keys of every shard.
const ADD_FILE: Change = Change::AddFile { key_count: 400 };

/// Starts a merged index on nodes with the ids below `node_count`, in three zones.
async fn start_cluster(shard_bits: u8, node_count: u64) -> (TestLeader, Vec<TestNode>) {
    let (mut leader, mut nodes) = (TestLeader::start(shard_bits).await, Vec::new());
    for id in 0..node_count {
        nodes.push(start_node(&leader, id).await);
    }
    leader.publish_changes(&[ADD_FILE]).await;
    leader.wait_until_merged().await;
    wait_until_settled(&leader, &nodes).await;
    (leader, nodes)
}

async fn start_node(leader: &TestLeader, id: NodeId) -> TestNode {
    leader
        .start_zone_replica(id, &format!("zone-{}", id % 3))
        .await
}

/// Starts nodes that download no segment until `allow_downloads`.
async fn start_blocked_nodes(leader: &TestLeader, ids: Range<NodeId>) -> Vec<TestNode> {
    let mut nodes = Vec::new();
    for id in ids {
        let node = start_node(leader, id).await;
        block_downloads(&node);
        nodes.push(node);
    }
    nodes
}

fn block_downloads(node: &TestNode) {
    node.prober
        .resources
        .downloader
        .part_permits
        .forget_permits(usize::MAX);
}

fn allow_downloads(node: &TestNode) {
    node.prober.resources.downloader.part_permits.add_permits(1);
}

/// Returns the nodes to which `node` routes each shard with `shard_bits`.
fn list_routes(node: &TestNode, shard_bits: u8) -> Vec<BTreeSet<NodeId>> {
    let placement = node.prober.placement.load();
    let list_ids = |shard| {
        let replicas = placement.list_replicas(shard).into_iter();
        replicas.map(|index| placement.members[index].id).collect()
    };
    Shard::list_all(shard_bits).map(list_ids).collect()
}

fn count_local_shards(nodes: &[TestNode]) -> u64 {
    let statuses = nodes.iter().map(|node| node.prober.get_segment_status());
    statuses.map(|status| status.local_shard_count).sum()
}

/// Waits until each shard has three copies, all nodes get traffic, and no other node does.
async fn wait_until_settled(leader: &TestLeader, nodes: &[TestNode]) {
    let shard_bits = leader.model.shard_bits;
    let node_ids = BTreeSet::from_iter(nodes.iter().map(|it| it.context.cluster.node().id));
    wait_until("the placement has settled", async || {
        let routes = list_routes(&nodes[0], shard_bits);
        routes.iter().all(|route| route.len() == 3)
            && BTreeSet::from_iter(routes.into_iter().flatten()) == node_ids
            && count_local_shards(nodes) == 3 << shard_bits
    })
    .await;
}

/// Checks that every node to which a key is routed answers it from its own copy.
async fn check_routes(leader: &TestLeader, nodes: &[&TestNode]) {
    let routes = list_routes(&leader.node, leader.model.shard_bits);
    for key in (0..100).map(create_key) {
        let route = &routes[Shard::from_key(&key, leader.model.shard_bits).index as usize];
        assert!(route.len() >= 3, "{route:?}");
        for node in nodes
            .iter()
            .filter(|it| route.contains(&it.context.cluster.node().id))
        {
            let state = node.load_state(&leader.model).await;
            assert!(
                node.prober
                    .probe_local(build_attempt(&state, &key))
                    .await
                    .is_some()
            );
        }
        let state = leader.node.load_state(&leader.model).await;
        assert!(
            probe_replicas(&leader.node.prober, build_attempt(&state, &key))
                .await
                .is_some()
        );
    }
    leader.node.check_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn ranges_stay_on_their_nodes_until_the_successors_have_loaded_them() {
    // As many nodes again, with and without the split that they cause.
    for new_shard_bits in [4, 5] {
        let (mut leader, mut nodes) = start_cluster(4, 3).await;
        let new_nodes = start_blocked_nodes(&leader, 3..6).await;
        leader.model.shard_bits = new_shard_bits;
        leader.publish_changes(&[ADD_FILE]).await;
        sleep(2 * Timings::new(leader.node.context.purge_deadline).release_delay).await;
        check_routes(&leader, &Vec::from_iter(nodes.iter().chain(&new_nodes))).await;
        assert!(new_nodes.iter().all(|node| node.prober.is_loading()));
        assert!(nodes[0].prober.get_segment_status().retained_shard_count > 0);

        new_nodes.iter().for_each(allow_downloads);
        nodes.extend(new_nodes);
        wait_until_settled(&leader, &nodes).await;
        check_routes(&leader, &Vec::from_iter(&nodes)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn retained_range_is_purged_while_its_successors_cannot_load() {
    let (mut leader, nodes) = start_cluster(4, 3).await;
    let new_nodes = start_blocked_nodes(&leader, 3..9).await;
    leader
        .publish_changes(&[Change::DeleteKey { key_index: 7 }])
        .await;
    leader.wait_until_merged().await;
    check_routes(&leader, &Vec::from_iter(nodes.iter().chain(&new_nodes))).await;
}

#[tokio::test(start_paused = true)]
async fn retained_parent_loads_versions_for_the_children_that_have_moved() {
    let (mut leader, nodes) = start_cluster(4, 3).await;
    let _new_nodes = start_blocked_nodes(&leader, 3..9).await;
    leader.model.shard_bits = 6;
    leader.publish_changes(&[ADD_FILE]).await;
    leader.write_version(ADD_FILE).await;
    let cluster = &leader.node.context.cluster;
    let request = (
        INDEX_NAME,
        leader.model.version.unwrap(),
        Duration::from_secs(5),
    );
    let mut loaded_shards = BTreeSet::new();
    for node in &nodes {
        let address = &node.context.cluster.node().rpc_address;
        let call = cluster
            .rpc()
            .call_typed(address, PRELOAD_METHOD, &request, request.2);
        let (_, shards): (usize, Vec<u32>) = call.await.unwrap();
        loaded_shards.extend(shards);
    }
    assert_eq!(loaded_shards, (0..64).collect());
}

#[tokio::test(start_paused = true)]
async fn shard_that_does_not_fit_the_disk_stays_on_its_other_replicas() {
    let (leader, nodes) = start_cluster(4, 3).await;
    // Every node that adopts these manifests waits in its download, and so keeps its copy.
    nodes.iter().for_each(block_downloads);
    for shard in Shard::list_all(4) {
        let url = leader.paths.shard_manifest_url(shard);
        let mut manifest: ShardManifest = read_object(&leader.storage, &url).await.unwrap();
        manifest.segments[0].name += ".large";
        manifest.segments[0].info.size_bytes = 1 << 60;
        write_object(&leader.storage, &url, &manifest)
            .await
            .unwrap();
    }
    // A download would wait for ever, so the node stops loading only if it starts none.
    let new_nodes = start_blocked_nodes(&leader, 3..4).await;
    wait_until("the node has declined its shards", async || {
        !new_nodes[0].prober.is_loading()
    })
    .await;
    assert!(new_nodes[0].prober.get_segment_status().lagging_shard_count > 0);
    check_routes(&leader, &Vec::from_iter(nodes.iter().chain(&new_nodes))).await;
}

#[tokio::test(start_paused = true)]
async fn split_stays_on_the_nodes_of_the_parents() {
    let (mut leader, nodes) = start_cluster(5, 6).await;
    let expected = list_routes(&nodes[0], 7);
    leader.model.shard_bits = 7;
    leader.publish_changes(&[ADD_FILE]).await;
    check_routes(&leader, &Vec::from_iter(&nodes)).await;
    wait_until_settled(&leader, &nodes).await;
    assert_eq!(list_routes(&nodes[0], 7), expected);
}

#[tokio::test(start_paused = true)]
async fn lost_node_is_replaced_after_the_delay_and_a_lost_zone_is_not() {
    let (leader, mut nodes) = start_cluster(5, 6).await;
    let routes = list_routes(&nodes[0], 5);
    nodes.retain(|node| node.context.cluster.node().zone != "zone-2");
    sleep(3 * REREPLICATION_DELAY).await;
    assert_eq!(count_local_shards(&nodes), 2 << 5);
    // The zone returns with other ids and empty disks, and no other node's ranges change.
    for id in [8, 11] {
        nodes.push(start_node(&leader, id).await);
    }
    wait_until_settled(&leader, &nodes).await;
    for (old, new) in routes.iter().zip(list_routes(&nodes[0], 5)) {
        assert_eq!(old.intersection(&new).count(), 2);
    }

    nodes.pop();
    let shard_count = count_local_shards(&nodes);
    sleep(REREPLICATION_DELAY).await;
    assert_eq!(count_local_shards(&nodes), shard_count);
    wait_until_settled(&leader, &nodes).await;
    check_routes(&leader, &Vec::from_iter(&nodes)).await;
}

#[tokio::test(start_paused = true)]
async fn range_without_a_running_owner_gets_a_substitute_at_once() {
    let (leader, mut nodes) = start_cluster(5, 6).await;
    let lost_ids = list_routes(&nodes[0], 5).swap_remove(0);
    nodes.retain(|node| !lost_ids.contains(&node.context.cluster.node().id));
    sleep(REREPLICATION_DELAY / 2).await;
    let state = leader.node.load_state(&leader.model).await;
    for key in (0..100).map(create_key) {
        assert!(
            probe_replicas(&leader.node.prober, build_attempt(&state, &key))
                .await
                .is_some()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn placement_outlasts_the_coordinator_and_a_restart_of_all_nodes() {
    let (leader, mut nodes) = start_cluster(5, 6).await;
    let expected = list_routes(&nodes[0], 5);
    leader.node.context.cluster.leave().await;
    nodes.clear();
    for id in (0..6).rev() {
        nodes.push(start_node(&leader, id).await);
        sleep(Duration::from_secs(2)).await;
    }
    wait_until_settled(&leader, &nodes).await;
    assert_eq!(list_routes(&nodes[0], 5), expected);
}

#[tokio::test(start_paused = true)]
async fn replica_that_lacks_the_active_version_loses_its_traffic() {
    let (mut leader, nodes) = start_cluster(4, 3).await;
    let permits = &nodes[0].prober.resources.slice_permits;
    let held_permits = permits
        .acquire_many(permits.available_permits() as u32)
        .await;
    leader
        .publish_changes(&[Change::AddFile { key_count: 160_000 }])
        .await;
    block_downloads(&nodes[0]);
    wait_until("no range is routed to the node", async || {
        list_routes(&nodes[1], 4)
            .iter()
            .all(|route| *route == [1, 2].into())
    })
    .await;
    drop(held_permits);
    allow_downloads(&nodes[0]);
    wait_until_settled(&leader, &nodes).await;
}

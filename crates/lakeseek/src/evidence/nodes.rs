//! Counts the copies of keys on every node that has ever joined the cluster.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::rpc::Rpc;
use lakeseek_cluster::rpc::methods::{
    COUNT_COLUMN_COPIES_METHOD, COUNT_COPIES_METHOD, LIST_KNOWN_NODES_METHOD,
};
use lakeseek_index::included::{ColumnSearch, KeyCounts};
use lakeseek_metadata::{
    CountRequest, NodeCopies, NodeRecord, forget_node, list_forgotten_nodes, list_nodes,
};
use lakeseek_storage::Storage;
use lakeseek_types::{Key, NodeId, NodeInfo};

use crate::progress::Progress;

const CALLS_PER_NODE: usize = 2;
/// Every search waits this long if a forgotten node's address is silent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The node reads all of its segments of one index.
const COLUMN_SEARCH_TIMEOUT: Duration = Duration::from_mins(60);
const CONCURRENCY: usize = 64;

/// A node with its copies of each key, or the reason that they are unknown.
pub type NodeCounts = (NodeRecord, Result<Vec<NodeCopies>, String>);

/// `index_names` have `keys` in their key column. Each of `column_searches` names an index by another key.
pub async fn count_node_copies(
    storage: &Storage,
    index_store: &str,
    index_names: &[&str],
    column_searches: &[(&str, Arc<ColumnSearch>)],
    keys: &[Key],
) -> anyhow::Result<Vec<NodeCounts>> {
    let rpc = &Rpc::connect(storage.clone(), index_store).await?;
    let nodes = list_reported_nodes(rpc, storage, index_store).await?;
    let progress = &Progress::start(nodes.len() * keys.len(), "keys counted on nodes");
    let call_node = |node: NodeRecord| async move {
        let count_copies = async |key: &Key| {
            let mut total = NodeCopies::default();
            for &index_name in index_names {
                let request = CountRequest {
                    node_id: node.id,
                    index_name: index_name.into(),
                    target: key,
                };
                let call = rpc.call_typed(
                    &node.rpc_address,
                    COUNT_COPIES_METHOD,
                    &request,
                    CALL_TIMEOUT,
                );
                let copies: NodeCopies = call.await?;
                total.record_count += copies.record_count;
                total.cached_result_count += copies.cached_result_count;
            }
            progress.add_count(1);
            anyhow::Ok(total)
        };
        let count_all_copies = async {
            let calls = stream::iter(keys).map(count_copies);
            let mut totals: Vec<_> = calls.buffered(CALLS_PER_NODE).try_collect().await?;
            for (index_name, search) in column_searches {
                let request = CountRequest {
                    node_id: node.id,
                    index_name: index_name.to_string(),
                    target: &**search,
                };
                let call = rpc.call_typed(
                    &node.rpc_address,
                    COUNT_COLUMN_COPIES_METHOD,
                    &request,
                    COLUMN_SEARCH_TIMEOUT,
                );
                let counts: KeyCounts = call.await?;
                for (key, total) in keys.iter().zip(&mut totals) {
                    total.record_count += counts.get(key).unwrap_or(&0);
                }
            }
            anyhow::Ok(totals)
        };
        let counts = count_all_copies.await;
        (node, counts.map_err(|error| error.to_string()))
    };
    Ok(stream::iter(nodes)
        .map(call_node)
        .buffered(CONCURRENCY)
        .collect()
        .await)
}

/// Declares that the disks of `node_ids` no longer exist. Fails, and forgets none, if one is running.
pub async fn forget_stopped_nodes(
    storage: &Storage,
    index_store: &str,
    node_ids: &[NodeId],
) -> anyhow::Result<()> {
    if node_ids.is_empty() {
        return Ok(());
    }
    let rpc = &Rpc::connect(storage.clone(), index_store).await?;
    for node in list_reported_nodes(rpc, storage, index_store).await? {
        ensure!(
            !(node_ids.contains(&node.id) && is_node_running(rpc, &node).await),
            "--forget-node {}: that node is running at {}, so its disk exists",
            node.id,
            node.url
        );
    }
    for node_id in node_ids {
        forget_node(storage, index_store, *node_id).await?;
    }
    Ok(())
}

/// Returns the recorded nodes, and those that they remember. A forgotten one counts while it runs.
async fn list_reported_nodes(
    rpc: &Rpc,
    storage: &Storage,
    index_store: &str,
) -> anyhow::Result<Vec<NodeRecord>> {
    let mut nodes = list_nodes(storage, index_store).await?;
    let forgotten_ids = &list_forgotten_nodes(storage, index_store).await?;
    let mut known_ids = HashSet::from_iter(nodes.iter().map(|record| record.id));
    // A node without a record can be the only one that remembers another.
    let mut asked_count = 0;
    while asked_count < nodes.len() {
        let found = find_unrecorded_nodes(rpc, &nodes[asked_count..], &mut known_ids).await;
        asked_count = nodes.len();
        let select_node = async |node: NodeRecord| {
            let is_reported =
                !forgotten_ids.contains(&node.id) || is_node_running(rpc, &node).await;
            is_reported.then_some(node)
        };
        let selections = stream::iter(found).map(select_node).buffered(CONCURRENCY);
        nodes.extend(selections.collect::<Vec<_>>().await.into_iter().flatten());
    }
    Ok(nodes)
}

/// A node refuses a count that names another node's id, and has no copies in an unknown index.
async fn is_node_running(rpc: &Rpc, node: &NodeRecord) -> bool {
    let request = CountRequest {
        node_id: node.id,
        index_name: String::new(),
        target: &Key::from_bytes(&[]),
    };
    let address = &node.rpc_address;
    let call = rpc.call_typed(address, COUNT_COPIES_METHOD, &request, PROBE_TIMEOUT);
    let result: Result<NodeCopies, _> = call.await;
    result.is_ok()
}

/// Returns the nodes that those of `records` remember, except `excluded_ids`, and adds their ids to it.
async fn find_unrecorded_nodes(
    rpc: &Rpc,
    records: &[NodeRecord],
    excluded_ids: &mut HashSet<NodeId>,
) -> Vec<NodeRecord> {
    let calls = stream::iter(records).map(|record| {
        rpc.call_typed(
            &record.rpc_address,
            LIST_KNOWN_NODES_METHOD,
            &(),
            CALL_TIMEOUT,
        )
    });
    let replies: Vec<Result<Vec<NodeInfo>, _>> = calls.buffered(CONCURRENCY).collect().await;
    // A node that does not answer makes the result unknown when its copies are counted.
    let nodes = replies
        .into_iter()
        .flatten()
        .flatten()
        .filter(|node| excluded_ids.insert(node.id));
    let build_record = |node: NodeInfo| NodeRecord {
        id: node.id,
        host: node.url.clone(),
        url: node.url,
        rpc_address: node.rpc_address,
        ..NodeRecord::default()
    };
    nodes.map(build_record).collect()
}

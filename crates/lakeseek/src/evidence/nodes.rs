//! Counts the copies of keys on every node that has ever joined the cluster.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::rpc::Rpc;
use lakeseek_cluster::rpc::methods::COUNT_COPIES_METHOD;
use lakeseek_metadata::{CountRequest, NodeCopies, NodeRecord, list_nodes};
use lakeseek_storage::Storage;
use lakeseek_types::Key;

use crate::progress::Progress;

const CALLS_PER_NODE: usize = 2;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENCY: usize = 64;

/// A node with its copies of each key, or the reason that they are unknown.
pub type NodeCounts = (NodeRecord, Result<Vec<NodeCopies>, String>);

pub async fn count_node_copies(
    storage: &Storage,
    index_store: &str,
    index_names: &[&str],
    keys: &[Key],
) -> anyhow::Result<Vec<NodeCounts>> {
    let rpc = &Rpc::connect(storage.clone(), index_store).await?;
    let nodes = list_nodes(storage, index_store).await?;
    let progress = &Progress::start(nodes.len() * keys.len(), "keys counted on nodes");
    let call_node = |node: NodeRecord| async move {
        let count_copies = async |key: &Key| {
            let mut total = NodeCopies::default();
            for &index_name in index_names {
                let request = CountRequest {
                    node_id: node.id,
                    index_name: index_name.into(),
                    key: key.clone(),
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
        let counts = stream::iter(keys)
            .map(count_copies)
            .buffered(CALLS_PER_NODE)
            .try_collect()
            .await;
        (node, counts.map_err(|error| error.to_string()))
    };
    Ok(stream::iter(nodes)
        .map(call_node)
        .buffered(CONCURRENCY)
        .collect()
        .await)
}

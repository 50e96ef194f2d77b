//! Passes leadership to another indexer if the leader keeps failing at the index store, or if that
//! indexer can load tables that the leader cannot.
//!
//! In the second case the successor must load a strict superset of the leader's tables, so leadership
//! stays in place during an outage of the catalog, and cannot move in a cycle. A node counts as unable
//! to load a table if it is configured with another source than the index's, or cannot read its files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lakeseek_cluster::rpc::methods::LIST_LOADABLE_METHOD;
use lakeseek_cluster::{Cluster, FormatLevel};
use lakeseek_source::LoadFailure;
use lakeseek_types::NodeInfo;
use lakeseek_types::wire::ACCESS_REVOKED;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::error::{ACCESS_DENIED, CATALOG_UNAVAILABLE, CONFIGURATION_MISMATCH};
use crate::leader::term_failures::TermFailures;
use crate::node::StartedIndexes;
use crate::{IndexHandle, IndexerContext};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
const FAILURE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// A leader that loads its tables within this time does not ask another node.
const FIRST_LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A catalog request that hangs shows only as lag beyond the index's `poll_interval`. So does the
/// publication of a version, for a few seconds.
const MAX_UNCHECKED_LAG: Duration = Duration::from_secs(10);

/// A successor would get the same `Retry-After`, so the leader waits for the longest one to end.
const MAX_THROTTLED_LAG: Duration = Duration::from_secs(130);

pub(crate) fn register_handler(context: &Arc<IndexerContext>, indexes: StartedIndexes) {
    let (rpc, context) = (context.cluster.rpc(), context.clone());
    rpc.register_typed(LIST_LOADABLE_METHOD, move |()| {
        let task = context
            .background
            .spawn(list_loadable_indexes(indexes.clone(), LOAD_TIMEOUT));
        async { task.await.map_err(|error| error.to_string()) }
    });
}

pub(crate) async fn monitor_table_access(context: Arc<IndexerContext>, indexes: StartedIndexes) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_leader = context.cluster.subscribe_leadership().borrow().is_some();
        if is_leader
            && has_stalled_index(&indexes)
            && let Some(successor) = find_successor(&context, &indexes).await
        {
            tracing::warn!(
                node_id = successor.id,
                "transferring leadership to a node that can load more tables"
            );
            context.cluster.transfer_leadership(successor);
        }
    }
}

/// Runs during one term of the index `index_name`, and never returns.
pub(crate) async fn monitor_failures(cluster: &Cluster, index_name: &str, failures: &TermFailures) {
    loop {
        sleep(FAILURE_CHECK_INTERVAL).await;
        if let Some(error) = failures.find_lasting_failure()
            && let Some(successor) = choose_candidate(cluster)
        {
            tracing::warn!(
                index = index_name,
                node_id = successor.id,
                error,
                "transferring leadership, because indexing keeps failing on this node"
            );
            cluster.transfer_leadership(successor);
        }
    }
}

/// Returns a random other indexer.
fn choose_candidate(cluster: &Cluster) -> Option<NodeInfo> {
    let members = cluster.subscribe_members().borrow().clone();
    let candidate = members
        .iter()
        .filter(|node| node.roles.index && node.id != cluster.node().id)
        // Earlier releases follow commits for which this one holds.
        .filter(|node| cluster.get_member_level(node.id) >= FormatLevel::CURRENT)
        .choose(&mut lakeseek_runtime::Random);
    if candidate.is_none() {
        tracing::debug!("no other indexer has the format level of this one");
    }
    candidate.cloned()
}

fn has_stalled_index(indexes: &StartedIndexes) -> bool {
    indexes
        .lock()
        .values()
        .any(|(context, IndexHandle { config: index, .. })| {
            let head = context.cluster.open_head(&index.name);
            head.get_observed_lag().saturating_sub(index.poll_interval) > MAX_UNCHECKED_LAG
                || matches!(
                    head.get_freshness(u64::MAX).stale_reason.as_deref(),
                    Some(
                        ACCESS_DENIED
                            | ACCESS_REVOKED
                            | CATALOG_UNAVAILABLE
                            | CONFIGURATION_MISMATCH
                    )
                )
        })
}

/// Tries one random indexer. The leader's second load follows the candidate's and gets more time, so
/// that neither a slow catalog nor the end of an outage moves leadership.
async fn find_successor(
    context: &Arc<IndexerContext>,
    indexes: &StartedIndexes,
) -> Option<NodeInfo> {
    let cluster = &context.cluster;
    let candidate = choose_candidate(cluster)?;
    let list_own = |load_timeout| list_loadable_indexes(indexes.clone(), load_timeout);
    let mut own_indexes = list_own(FIRST_LOAD_TIMEOUT).await;
    if own_indexes.len() == indexes.lock().len() {
        return None;
    }
    let call = cluster.rpc().call_typed(
        &candidate.rpc_address,
        LIST_LOADABLE_METHOD,
        &(),
        2 * LOAD_TIMEOUT,
    );
    let candidate_indexes: BTreeSet<String> = call.await.ok()?;
    own_indexes.extend(list_own(2 * LOAD_TIMEOUT).await);
    tracing::debug!(?own_indexes, ?candidate_indexes, "compared table access");
    (candidate_indexes.len() > own_indexes.len() && candidate_indexes.is_superset(&own_indexes))
        .then_some(candidate)
}

async fn list_loadable_indexes(
    indexes: StartedIndexes,
    load_timeout: Duration,
) -> BTreeSet<String> {
    let (indexes, mut loads) = (indexes.lock().clone(), Vec::new());
    for (context, handle) in indexes.values() {
        loads.push(timeout(load_timeout, async move {
            handle.source.check_own_address().ok()?;
            let index = &handle.config;
            match handle.source.table_source.load().await {
                Ok(table) => {
                    handle.source.check_loaded_table().ok()?;
                    let storage = context.storage.with_verified_reads();
                    table.check_file_access(&storage).await.ok()?;
                }
                Err(error)
                    if error.get_load_failure() == Some(LoadFailure::Throttled)
                        && may_wait_for_catalog(context, handle) => {}
                Err(_) => return None,
            }
            Some(index.name.clone())
        }));
    }
    join_all(loads)
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}

fn may_wait_for_catalog(context: &IndexerContext, index: &IndexHandle) -> bool {
    let head = context.cluster.open_head(&index.config.name);
    context.cluster.subscribe_leadership().borrow().is_some()
        && head.get_observed_lag() < index.config.poll_interval + MAX_THROTTLED_LAG
}

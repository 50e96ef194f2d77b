//! Keeps a leader from publishing the commits of a copy of the catalog.
//!
//! Before a leader indexes a snapshot, the other indexers with its address vote on whether their
//! table has it. Votes end once they have seen a commit that followed the leader's first poll, which
//! shows that they read one catalog. A voter on an idle original looks like one on a lagging replica,
//! so a rejection counts until a vote is won, even if the voter has stopped.

use std::time::Duration;

use futures::future::join_all;
use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::methods::FIND_SNAPSHOT_METHOD;
use lakeseek_metadata::VersionManifest;
use lakeseek_source::TableState;
use lakeseek_types::NodeInfo;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use crate::IndexHandle;
use crate::error::{IndexingError, Result};
use crate::leader::source_comparison::ComparisonRequest;

const MAX_VOTER_COUNT: usize = 4;
/// A commit waits this long for an indexer that cannot load the table.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a replica of the catalog may lag before the leader reports a conflict.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A node's vote. Release 0.3.2 appends a field to it, which both releases can do without.
pub(crate) fn has_snapshot(snapshot_id: &i64, table: &TableState) -> bool {
    table.has_ancestor(*snapshot_id)
        || table
            .snapshot_log
            .iter()
            .any(|entry| entry.snapshot_id == *snapshot_id)
}

/// The votes of one session.
#[derive(Default)]
pub(crate) struct SnapshotVotes {
    /// The metadata file of the first poll.
    first_location: Option<String>,
    approved_id: Option<i64>,
    is_catalog_shared: bool,
    /// A node that rejected the last decided vote. Its silence or departure does not disprove that.
    rejecting_node: Option<NodeInfo>,
    /// A rejected snapshot that followed the first poll. A lagging replica never has the newest.
    rejected_id: Option<i64>,
}

impl SnapshotVotes {
    /// Fails if at least half of the voters, which include the leader, lack the snapshot of `table`.
    pub async fn check_table(
        &mut self,
        cluster: &Cluster,
        index: &IndexHandle,
        served: Option<&VersionManifest>,
        table: &TableState,
    ) -> Result<()> {
        let location = &table.metadata_location;
        let is_first = self.first_location.get_or_insert_with(|| location.clone()) == location;
        let Some((served, snapshot)) = served.zip(table.snapshot.as_ref()) else {
            return Ok(());
        };
        let (id, served_id) = (snapshot.snapshot_id, served.snapshot.map(|it| it.id));
        let is_decided =
            self.rejecting_node.is_none() && [served_id, self.approved_id].contains(&Some(id));
        if self.is_catalog_shared || is_decided {
            return Ok(());
        }
        let started_at = Instant::now();
        let rejected_id = self.rejected_id.filter(|id| has_snapshot(id, table));
        let mut voted_id = rejected_id.unwrap_or(id);
        loop {
            let (approval_count, mut rejections) = collect_votes(cluster, index, voted_id).await;
            if rejections.len() > approval_count {
                if std::mem::replace(&mut self.rejecting_node, rejections.pop()).is_none() {
                    let index = &index.config.name;
                    tracing::info!(
                        index,
                        snapshot_id = voted_id,
                        "another indexer lacks the snapshot"
                    );
                }
            } else if approval_count > 0 {
                (self.rejecting_node, self.is_catalog_shared) = (None, !is_first);
            }
            let Some(node) = &self.rejecting_node else {
                self.approved_id = Some(id);
                return Ok(());
            };
            if started_at.elapsed() >= REPLICATION_TIMEOUT {
                self.rejected_id = (!is_first).then_some(voted_id);
                return Err(IndexingError::SourceConflict {
                    leader_url: cluster.node().url.clone(),
                    node_url: node.url.clone(),
                });
            }
            sleep(RETRY_INTERVAL).await;
            // The snapshot may have expired before the voters loaded the table.
            let current = index.source.table_source.load().await?;
            if !has_snapshot(&voted_id, &current) {
                voted_id = current.snapshot.as_ref().map_or(id, |it| it.snapshot_id);
            }
        }
    }
}

/// Returns how many other indexers have `snapshot_id`, and those that lack it.
async fn collect_votes(
    cluster: &Cluster,
    index: &IndexHandle,
    snapshot_id: i64,
) -> (usize, Vec<NodeInfo>) {
    let members = cluster.subscribe_members().borrow().clone();
    let voters = members
        .iter()
        .filter(|node| node.roles.index && node.id != cluster.node().id)
        .choose_multiple(&mut lakeseek_runtime::Random, MAX_VOTER_COUNT);
    let (rpc, request) = (cluster.rpc(), ComparisonRequest::new(index, snapshot_id));
    let calls = voters.iter().map(|node| {
        rpc.call_typed(
            &node.rpc_address,
            FIND_SNAPSHOT_METHOD,
            &request,
            CALL_TIMEOUT,
        )
    });
    let (mut approval_count, mut rejections) = (0, Vec::new());
    for (vote, node) in join_all(calls).await.into_iter().zip(&voters) {
        match vote {
            Ok(Some(true)) => approval_count += 1,
            Ok(Some(false)) => rejections.push(NodeInfo::clone(node)),
            Ok(None) | Err(_) => {}
        }
    }
    (approval_count, rejections)
}

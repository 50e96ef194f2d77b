//! Detects that one catalog address leads to different catalogs on different nodes.
//!
//! A copy of a catalog gives the original's replies until one of them gets a commit. So while the
//! leader's table does not change, it asks the other nodes in turn whether theirs is newer. Nothing
//! shows which catalog is the original, so leadership stays in place, and answers become stale.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use lakeseek_cluster::rpc::methods::{COMPARE_TABLE_METHOD, FIND_SNAPSHOT_METHOD};
use lakeseek_cluster::{BootTime, Cluster};
use lakeseek_metadata::SourceAddress;
use lakeseek_source::TableState;
use lakeseek_types::NodeInfo;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{IndexingError, Result};
use crate::leader::snapshot_vote::has_snapshot;
use crate::leader::table_poll::TablePoll;
use crate::node::StartedIndexes;
use crate::{IndexHandle, IndexerContext};

/// Each comparison costs one load of the table, whatever the size of the cluster.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Identifies one state of a table, and orders it among the others.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct TablePosition {
    table_uuid: String,
    metadata_location: String,
    /// The current snapshot's sequence number and time.
    commit: Option<(i64, i64)>,
    /// The latest time of that snapshot and its ancestors, which the message of 0.3.2 has too.
    max_timestamp_ms: Option<i64>,
    /// The ancestors with a later time than that snapshot, because their writers' clocks differ.
    later_ancestor_ids: Vec<i64>,
}

impl TablePosition {
    fn new(table: &TableState) -> Self {
        let timestamp_ms = table.snapshot.as_ref().map(|it| it.timestamp_ms);
        Self {
            table_uuid: table.table_uuid.clone(),
            metadata_location: table.metadata_location.clone(),
            commit: table
                .snapshot
                .as_ref()
                .map(|it| (it.sequence_number, it.timestamp_ms)),
            max_timestamp_ms: table.iter_history().map(|it| it.timestamp_ms).max(),
            later_ancestor_ids: table
                .iter_history()
                .filter(|it| Some(it.timestamp_ms) > timestamp_ms)
                .map(|it| it.snapshot_id)
                .collect(),
        }
    }

    fn is_older_than(&self, table: &TableState) -> bool {
        let other = Self::new(table);
        let get_time = |(_, timestamp_ms)| timestamp_ms;
        let is_earlier = self.commit.map(get_time) < other.commit.map(get_time);
        if self.table_uuid != other.table_uuid {
            return is_earlier;
        }
        let is_ancestor = table
            .snapshot
            .as_ref()
            .is_some_and(|it| self.later_ancestor_ids.contains(&it.snapshot_id));
        // A copy with commits of its own can have the higher sequence number.
        is_earlier && !is_ancestor
            || self.commit < other.commit
            || self.metadata_location != other.metadata_location
                && table
                    .previous_metadata_locations
                    .contains(&self.metadata_location)
    }
}

/// Asks a node to compare its table with `subject`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ComparisonRequest<T> {
    index_name: String,
    address: SourceAddress,
    subject: T,
}

impl<T> ComparisonRequest<T> {
    pub fn new(index: &IndexHandle, subject: T) -> Self {
        Self {
            index_name: index.config.name.clone(),
            address: (&index.definition).into(),
            subject,
        }
    }
}

pub(crate) fn register_handler(context: &IndexerContext, indexes: StartedIndexes) {
    let (rpc, background) = (context.cluster.rpc(), context.background.clone());
    let (vote_background, vote_indexes) = (background.clone(), indexes.clone());
    rpc.register_typed(FIND_SNAPSHOT_METHOD, move |request| {
        compare_own_table(&vote_background, &vote_indexes, request, has_snapshot)
    });
    rpc.register_typed(COMPARE_TABLE_METHOD, move |request| {
        compare_own_table(&background, &indexes, request, TablePosition::is_older_than)
            .map_ok(Option::unwrap_or_default)
    });
}

/// Returns `None` if this node has another address. Whether that is the index's source is up to the
/// source record.
fn compare_own_table<T: Send + 'static, R: Send + 'static>(
    background: &Handle,
    indexes: &StartedIndexes,
    request: ComparisonRequest<T>,
    compare: fn(&T, &TableState) -> R,
) -> impl Future<Output = Result<Option<R>, String>> + use<T, R> {
    let index = indexes
        .lock()
        .get(&request.index_name)
        .map(|(_, index)| index.clone());
    let task = background.spawn(timeout(LOAD_TIMEOUT, async move {
        let index = index?;
        if SourceAddress::from(&index.definition) != request.address {
            return Some(None);
        }
        let table = index.source.table_source.load().await.ok()?;
        Some(
            index
                .source
                .check_loaded_table()
                .is_ok()
                .then(|| compare(&request.subject, &table)),
        )
    }));
    task.map(|result| match result {
        Ok(Ok(Some(outcome))) => Ok(outcome),
        _ => Err("cannot load the table".to_owned()),
    })
}

/// The comparisons of one state of the leader's table.
struct ComparedState {
    position: TablePosition,
    next_call_at: Instant,
    call: Option<AbortOnDropHandle<Option<(NodeInfo, bool)>>>,
    /// A node whose table is newer. Its silence or departure does not disprove that.
    newer_node: Option<NodeInfo>,
    /// When `newer_node` was set. An earlier poll may have preceded a commit that the node has loaded.
    disputed_at: BootTime,
    /// The members when it replied. One that joins later can be that node with a new id.
    earlier_members: Arc<Vec<NodeInfo>>,
}

#[derive(Default)]
pub(crate) struct SourceComparison {
    state: Option<ComparedState>,
    call_count: usize,
}

impl SourceComparison {
    /// Returns false if another node has reported a newer state than that of `poll`, and fails if
    /// `poll` started after that report. It starts a comparison if one is due, and never waits for it.
    pub fn check_table(
        &mut self,
        cluster: &Cluster,
        index: &IndexHandle,
        poll: &TablePoll,
    ) -> Result<bool> {
        let position = TablePosition::new(&poll.table);
        let outdated = self.state.take_if(|state| state.position != position);
        let state = self.state.get_or_insert_with(|| ComparedState {
            position,
            next_call_at: Instant::now() + outdated.map_or(Duration::ZERO, |_| COMPARISON_INTERVAL),
            call: None,
            newer_node: None,
            disputed_at: BootTime::default(),
            earlier_members: Arc::default(),
        });
        let members = cluster.subscribe_members().borrow().clone();
        if let Some(result) = state.call.as_mut().and_then(FutureExt::now_or_never) {
            state.call = None;
            match result? {
                Some((node, true)) => {
                    if state.newer_node.is_none() {
                        state.disputed_at = BootTime::now();
                    }
                    (state.newer_node, state.earlier_members) = (Some(node), members.clone())
                }
                Some((node, false)) if state.can_end_conflict(&node, &members) => {
                    state.newer_node = None
                }
                _ => {}
            }
        }
        if state.call.is_none() && state.next_call_at <= Instant::now() {
            let peers = Vec::from_iter(members.iter().filter(|it| it.id != cluster.node().id));
            let peer = peers
                .iter()
                .find(|node| state.can_end_conflict(node, &members))
                .or_else(|| peers.get(self.call_count.checked_rem(peers.len())?));
            if let Some(&peer) = peer {
                self.call_count += 1;
                state.start_call(cluster.clone(), index, peer.clone());
            }
        }
        match &state.newer_node {
            Some(_) if poll.started_at <= state.disputed_at => Ok(false),
            Some(node) => Err(IndexingError::SourceConflict {
                leader_url: cluster.node().url.clone(),
                node_url: node.url.clone(),
            }),
            None => Ok(true),
        }
    }
}

impl ComparedState {
    /// Returns whether `node` is the one with the newer table, or has replaced it.
    fn can_end_conflict(&self, node: &NodeInfo, members: &[NodeInfo]) -> bool {
        let lacks = |nodes: &[NodeInfo], id| nodes.iter().all(|other| other.id != id);
        self.newer_node.as_ref().is_some_and(|newer| {
            node.id == newer.id || lacks(members, newer.id) && lacks(&self.earlier_members, node.id)
        })
    }

    fn start_call(&mut self, cluster: Cluster, index: &IndexHandle, peer: NodeInfo) {
        let request = ComparisonRequest::new(index, self.position.clone());
        self.next_call_at = Instant::now() + COMPARISON_INTERVAL;
        self.call = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let (rpc, address) = (cluster.rpc(), &peer.rpc_address);
            let call = rpc.call_typed(address, COMPARE_TABLE_METHOD, &request, LOAD_TIMEOUT);
            let is_newer = call.await.ok()?;
            Some((peer, is_newer))
        })));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_table(timestamps_ms: &[i64]) -> TableState {
        let snapshots = timestamps_ms.iter().zip(1..).map(|(timestamp_ms, id)| {
            let parent_id = timestamps_ms[..id - 1].last();
            json!({"snapshot-id": timestamp_ms, "parent-snapshot-id": parent_id, "sequence-number": id,
                   "timestamp-ms": timestamp_ms, "manifest-list": "list"})
        });
        let metadata = json!({
            "format-version": 2, "table-uuid": "table", "location": "/table",
            "schemas": [{"type": "struct", "schema-id": 0, "fields": []}], "current-schema-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}], "default-spec-id": 0,
            "snapshots": Vec::from_iter(snapshots), "current-snapshot-id": timestamps_ms.last(),
        });
        let location = format!("{timestamps_ms:?}");
        lakeseek_iceberg::parse_table_state(&location, metadata.to_string().as_bytes(), None)
            .unwrap()
    }

    #[test]
    fn an_ancestor_with_a_later_time_is_no_conflict() {
        let position = TablePosition::new(&build_table(&[20, 10]));
        assert!(!position.is_older_than(&build_table(&[20])));
        assert!(position.is_older_than(&build_table(&[30])));
    }
}

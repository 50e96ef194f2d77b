//! Detects that one catalog address leads to different catalogs on different nodes.
//!
//! A copy of a catalog gives the original's replies until one of them gets a commit. So while the
//! leader's table does not change, it asks the other nodes in turn whether theirs is newer. Nothing
//! shows which catalog is the original, so leadership stays in place, and answers become stale.

use std::time::Duration;

use futures::FutureExt;
use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::methods::COMPARE_TABLE_METHOD;
use lakeseek_metadata::SourceAddress;
use lakeseek_table::TableState;
use lakeseek_types::NodeInfo;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{IndexingError, Result};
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
}

impl TablePosition {
    fn new(table: &TableState) -> Self {
        Self {
            table_uuid: table.table_uuid.clone(),
            metadata_location: table.metadata_location.clone(),
            commit: (table.snapshot.as_ref()).map(|it| (it.sequence_number, it.timestamp_ms)),
        }
    }

    fn is_older_than(&self, table: &TableState) -> bool {
        let other = Self::new(table);
        if self.table_uuid != other.table_uuid {
            let get_time = |(_, timestamp_ms)| timestamp_ms;
            return self.commit.map(get_time) < other.commit.map(get_time);
        }
        self.commit < other.commit
            || self.metadata_location != other.metadata_location
                && (table.previous_metadata_locations).contains(&self.metadata_location)
    }
}

#[derive(Serialize, Deserialize)]
struct ComparisonRequest {
    index_name: String,
    address: SourceAddress,
    position: TablePosition,
}

pub(crate) fn register_handler(context: &IndexerContext, indexes: StartedIndexes) {
    let background = context.background.clone();
    let handler = move |request: ComparisonRequest| {
        let index = (indexes.lock().get(&request.index_name)).map(|(_, index)| index.clone());
        let task = background.spawn(timeout(LOAD_TIMEOUT, has_newer_table(index, request)));
        task.map(|result| match result {
            Ok(Ok(Some(is_newer))) => Ok(is_newer),
            _ => Err("cannot load the table".to_owned()),
        })
    };
    (context.cluster.rpc()).register_typed(COMPARE_TABLE_METHOD, handler);
}

/// Returns `None` if that is unknown. Whether another address is the index's source is up to the
/// source record.
async fn has_newer_table(index: Option<IndexHandle>, request: ComparisonRequest) -> Option<bool> {
    let index = index?;
    if SourceAddress::from(&index.definition) != request.address {
        return Some(false);
    }
    let table = index.source.table_source.load().await.ok()?;
    Some(index.source.check_loaded_table().is_ok() && request.position.is_older_than(&table))
}

/// The comparisons of one state of the leader's table.
struct ComparedState {
    position: TablePosition,
    next_call_at: Instant,
    call: Option<AbortOnDropHandle<Option<(NodeInfo, bool)>>>,
    /// A node whose table is newer. Its silence or departure does not disprove that.
    newer_node: Option<NodeInfo>,
}

#[derive(Default)]
pub(crate) struct SourceComparison {
    state: Option<ComparedState>,
    call_count: usize,
}

impl SourceComparison {
    /// Fails if another node has reported a newer state than `table`, which the leader has just
    /// loaded. It starts a comparison if one is due, and never waits for it.
    pub fn check_table(
        &mut self,
        cluster: &Cluster,
        index: &IndexHandle,
        table: &TableState,
    ) -> Result<()> {
        let position = TablePosition::new(table);
        let outdated = self.state.take_if(|state| state.position != position);
        let state = self.state.get_or_insert_with(|| ComparedState {
            position,
            next_call_at: Instant::now() + outdated.map_or(Duration::ZERO, |_| COMPARISON_INTERVAL),
            call: None,
            newer_node: None,
        });
        if let Some(result) = state.call.as_mut().and_then(FutureExt::now_or_never) {
            state.call = None;
            match result? {
                Some((node, true)) => state.newer_node = Some(node),
                Some((node, false)) => drop(state.newer_node.take_if(|it| it.id == node.id)),
                None => {}
            }
        }
        if state.call.is_none() && state.next_call_at <= Instant::now() {
            let members = cluster.subscribe_members().borrow().clone();
            let peers = Vec::from_iter(members.iter().filter(|it| it.id != cluster.node().id));
            let newer_id = state.newer_node.as_ref().map(|node| node.id);
            let peer = (peers.iter().find(|node| Some(node.id) == newer_id))
                .or_else(|| peers.get(self.call_count.checked_rem(peers.len())?));
            if let Some(&peer) = peer {
                self.call_count += 1;
                state.start_call(cluster.clone(), index, peer.clone());
            }
        }
        match &state.newer_node {
            Some(node) => Err(IndexingError::SourceConflict {
                leader_url: cluster.node().url.clone(),
                node_url: node.url.clone(),
            }),
            None => Ok(()),
        }
    }
}

impl ComparedState {
    fn start_call(&mut self, cluster: Cluster, index: &IndexHandle, peer: NodeInfo) {
        let request = ComparisonRequest {
            index_name: index.config.name.clone(),
            address: (&index.definition).into(),
            position: self.position.clone(),
        };
        self.next_call_at = Instant::now() + COMPARISON_INTERVAL;
        self.call = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let (rpc, address) = (cluster.rpc(), &peer.rpc_address);
            let call = rpc.call_typed(address, COMPARE_TABLE_METHOD, &request, LOAD_TIMEOUT);
            let is_newer = call.await.ok()?;
            Some((peer, is_newer))
        })));
    }
}

//! Tells a shard's other replicas of a commit, so that they need not poll its manifest often, and
//! abandon their own merges of it.
//!
//! A replica that misses an announcement stays exact. It adopts the manifest at its next poll.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_cluster::FormatLevel;
use lakeseek_cluster::rpc::methods::ANNOUNCE_COMMIT_METHOD;
use lakeseek_types::Shard;

use crate::local_shard::LocalShard;
use crate::service::ReplicaService;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

impl LocalShard {
    /// Does not wait for the replicas.
    pub fn announce_commit(&self) {
        let cluster = &self.resources.context.cluster;
        if cluster.get_format_level() < FormatLevel::V0_4 {
            return;
        }
        for address in self.assignment.borrow().peer_addresses.clone() {
            let (rpc, request) = (cluster.rpc().clone(), (self.index_name.clone(), self.shard));
            tokio::spawn(async move {
                let call = rpc.call_typed(&address, ANNOUNCE_COMMIT_METHOD, &request, CALL_TIMEOUT);
                call.await.unwrap_or(());
            });
        }
    }
}

pub(crate) async fn handle_commit_announcement(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Bytes> {
    let (index_name, shard): (&str, Shard) = postcard::from_bytes(&request)?;
    let placement = service.get_prober(index_name)?.placement.load_full();
    // Only shards of the active generation commit.
    if let Some(active) = placement.active.as_deref()
        && let Some(local) = placement.local_shards.get(&(active.into(), shard))
    {
        local.signals.is_superseded.send_replace(true);
        local.signals.refresh_requested.notify_one();
    }
    Ok(Bytes::new())
}

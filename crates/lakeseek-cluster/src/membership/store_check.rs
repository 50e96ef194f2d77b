//! Tells an index store from a copy of it, which lists the same nodes.
//!
//! Every write of the leader object has a random nonce, and only the store's own nodes write it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use lakeseek_storage::Storage;
use lakeseek_types::NodeInfo;
use tokio::time::{Instant, sleep};

use super::{LEADER_PATH, LeaderRecord, MEMBERS_PATH, MembersRecord, Membership};
use crate::rpc::{LEADER_NONCE_METHOD, Rpc};
use crate::store::IndexStore;
use crate::{ClusterError, Store};

const PEER_COUNT: usize = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds an election among nodes without the index role.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(20);

async fn read_leader_record(store: &Arc<dyn Store>) -> Result<Option<LeaderRecord>, ClusterError> {
    Ok(store.read_verified_record(LEADER_PATH).await?.0)
}

async fn read_nonce(store: &Arc<dyn Store>) -> Result<Option<u64>, ClusterError> {
    Ok(read_leader_record(store).await?.map(|record| record.nonce))
}

/// Returns the holder of `leader`, followed by the other stored members.
async fn read_nodes(
    store: &Arc<dyn Store>,
    leader: Option<LeaderRecord>,
) -> Result<Vec<NodeInfo>, ClusterError> {
    let members: Option<MembersRecord> = store.read_verified_record(MEMBERS_PATH).await?.0;
    let mut nodes = members.unwrap_or_default().nodes;
    if let Some(LeaderRecord { holder, .. }) = leader {
        nodes.retain(|node| node.id != holder.node.id);
        nodes.insert(0, holder.node);
    }
    Ok(nodes)
}

/// Returns whether a node that `store` lists has this node's key, but uses another store.
pub(crate) async fn is_copied_store(
    store: &Arc<dyn Store>,
    rpc: &Rpc,
    own_address: &str,
) -> Result<bool, ClusterError> {
    let leader = read_leader_record(store).await?;
    let nonce = leader.as_ref().map(|record| record.nonce);
    let nodes = read_nodes(store, leader).await?;
    let addresses = (nodes.iter().map(|node| &node.rpc_address))
        .filter(|address| *address != own_address)
        .take(PEER_COUNT);
    let calls = Vec::from_iter(addresses.map(|address| {
        Box::pin(rpc.call_typed::<_, Option<u64>>(address, LEADER_NONCE_METHOD, &(), CALL_TIMEOUT))
    }));
    // A read of the same store between two equal reads returns the same object.
    Ok(!calls.is_empty()
        && (select_ok(calls).await).is_ok_and(|(peer_nonce, _)| peer_nonce != nonce)
        && read_nonce(store).await? == nonce)
}

/// Returns the members of the cluster of `index_store_url`, once one has written to that store.
/// The result is empty if none does within `RENEWAL_TIMEOUT`.
pub async fn find_running_nodes(
    storage: &Storage,
    index_store_url: &str,
) -> Result<Vec<NodeInfo>, ClusterError> {
    let store: Arc<dyn Store> = Arc::new(IndexStore {
        storage: storage.clone(),
        root_url: index_store_url.to_owned(),
    });
    let (first_nonce, started_at) = (read_nonce(&store).await?, Instant::now());
    while started_at.elapsed() < RENEWAL_TIMEOUT {
        sleep(POLL_INTERVAL).await;
        if let Ok(Some(record)) = read_leader_record(&store).await
            && Some(record.nonce) != first_nonce
        {
            return read_nodes(&store, Some(record)).await;
        }
    }
    Ok(Vec::new())
}

impl Membership {
    pub(super) fn register_nonce_handler(&self) {
        let store = self.context.store.clone();
        (self.context.rpc).register_typed(LEADER_NONCE_METHOD, move |()| {
            let store = store.clone();
            async move { read_nonce(&store).await.map_err(|error| error.to_string()) }
        });
    }
}

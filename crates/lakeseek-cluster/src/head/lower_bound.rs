//! Carries knowledge of the head across restarts, so that a restored index store is detected.
//!
//! Only a node that knows a newer head can tell that the stored one is from a backup. So every node
//! keeps a copy of the head on its disk, and a starting node accepts no head that does not descend
//! from the highest of that copy and of the heads that a few peers know.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::protocol::Head;
use super::relay::Condition;
use super::watcher::HeadTracker;
use crate::{ClusterError, Store};

const PEER_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Peers that are running but unreachable poll the head four times meanwhile, and replace it.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

impl HeadTracker {
    /// Returns the highest head that this node knows to have been stored.
    pub fn get_highest_head(&self) -> Option<Head> {
        self.get_head().or(**self.lower_bound.load())
    }

    /// Must complete before the first observation is recorded.
    pub async fn load_lower_bound(&self) {
        if let Some(disk) = &self.context.disk {
            match disk.read_record(&self.path).await {
                Ok(copy) => self.lower_bound.store(Arc::new(copy.into_parts().0)),
                Err(error) => tracing::warn!(%error, "cannot read the local copy of the head"),
            }
        }
        let peer_heads = timeout(PEER_TIMEOUT, self.fetch_peer_heads()).await;
        let heads = peer_heads
            .into_iter()
            .flatten()
            .chain(self.get_highest_head());
        self.lower_bound
            .store(Arc::new(heads.max_by_key(|head| head.sequence)));
        self.lower_bound_loaded.cancel();
    }

    /// Asks the members that follow this node by id, until one of them knows a head.
    async fn fetch_peer_heads(&self) -> Vec<Head> {
        loop {
            let members = self.context.members.borrow().clone();
            let peer_count = PEER_COUNT.min(members.len().saturating_sub(1));
            let peers = members
                .iter()
                .cycle()
                .skip(self.context.get_rank(|_| true) + 1);
            let calls = peers
                .take(peer_count)
                .map(|peer| self.call_peer(&peer.rpc_address, Condition::Cached, CALL_TIMEOUT));
            let replies = join_all(calls).await.into_iter().flatten();
            let heads: Vec<_> = replies.map(|observation| observation.head).collect();
            if peer_count == 0 || !heads.is_empty() {
                return heads;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Replaces the copy on `disk` whenever the listed versions change.
    pub async fn run_local_copies(self: Arc<Self>, disk: Arc<dyn Store>) {
        let mut states = self.state.subscribe();
        let mut is_failing = false;
        loop {
            let result = self.write_local_copy(&disk).await;
            if let (Err(error), false) = (&result, is_failing) {
                tracing::warn!(%error, "cannot write the local copy of the head");
            }
            is_failing = result.is_err();
            let _ = states.changed().await;
        }
    }

    async fn write_local_copy(&self, disk: &Arc<dyn Store>) -> Result<(), ClusterError> {
        if let Some(head) = self.get_head() {
            let (_, etag) = disk.read_record::<Head>(&self.path).await?.into_parts();
            disk.write_record(&self.path, &head, etag).await?;
        }
        Ok(())
    }
}

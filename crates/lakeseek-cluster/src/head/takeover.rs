//! The calls and records behind [`super::succession`].
//!
//! The first few indexers keep a grant from the publisher, so that a failover has no delay. The
//! publisher revokes all grants when a standby stops answering, because its proof needs them all.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lakeseek_types::StoredFormat;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::protocol::Head;
use super::publisher::Publisher;
use super::start_check::Evidence;
use super::succession::Grant;
use super::watcher::{HeadTracker, HeadWatcher};
use crate::rpc::{CHECK_GRANT_METHOD, REQUEST_GRANT_METHOD, RETURN_GRANTS_METHOD, RpcError};
use crate::store::{Record, Stored};
use crate::{BootTime, ClusterError, FormatLevel};

/// The indexers with the lowest ids are the first candidates of an election. One of them may lead.
const STANDBY_COUNT: usize = 4;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a start check in which a stopped peer does not reply, and the next one.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(2500);

/// The content of `indexes/NAME/publisher` on a node's disk.
#[derive(Serialize, Deserialize)]
struct PublisherRecord {
    /// See [`crate::Environment::lock_id`].
    lock_id: u64,
    publisher_id: u64,
}

impl StoredFormat for PublisherRecord {
    const MAGIC: [u8; 4] = *b"LSPB";
    const FORMAT_VERSION: u8 = 1;
}

impl Record for PublisherRecord {
    type Json = Self;
}

impl HeadWatcher {
    /// Refuses a publisher that the known head does not name, because its grant would be forgotten,
    /// and a standby that this node cannot call, because its grant would be revoked every second.
    pub(crate) async fn issue_grant(&self, grant: Grant, address: String) -> bool {
        if self
            .0
            .check_grant(grant, &address, CALL_TIMEOUT / 2)
            .await
            .is_err()
        {
            return false;
        }
        let (mut succession, now) = (self.0.succession.lock(), self.0.context.now());
        self.0
            .get_head()
            .is_some_and(|head| head.publisher_id == grant.publisher_id)
            && succession.issue_grant(grant, address, now)
    }

    pub(crate) fn has_unused_grant(&self, grant: Grant) -> bool {
        self.0.succession.lock().has_unused_grant(grant)
    }

    /// Lets the publishers prove a gap after this process has stopped. During an outage of the store,
    /// they cannot revoke its grants.
    pub(crate) async fn return_grants(&self) {
        let Some((nonce, addresses)) = self.0.succession.lock().discard_grants() else {
            return;
        };
        let (rpc, request) = (&self.0.context.rpc, (&self.0.index, nonce));
        let calls = addresses.iter().map(|address| {
            rpc.call_typed::<_, ()>(address, RETURN_GRANTS_METHOD, &request, CALL_TIMEOUT)
        });
        join_all(calls).await;
    }

    pub(crate) fn remove_issued_grants(&self, nonce: u64) {
        self.0.succession.lock().remove_issued_grants(nonce);
    }
}

impl HeadTracker {
    /// Returns evidence that no version was published during the current gap, if this process has it.
    pub async fn prove_gap(&self, call_timeout: Duration) -> Option<Evidence> {
        let build_evidence = || {
            let checked = self.get_checked_view()?;
            self.succession.lock().build_evidence(&checked)
        };
        // An indexer of release 0.3.2 takes over without a delay.
        build_evidence().filter(|_| self.context.get_format_level() >= FormatLevel::V0_4)?;
        self.are_grants_unused(call_timeout).await.then_some(())?;
        build_evidence()
    }

    async fn are_grants_unused(&self, call_timeout: Duration) -> bool {
        let grants = {
            let mut succession = self.succession.lock();
            let checked = self.get_checked_view();
            checked.map(|checked| succession.list_issued_grants(&checked))
        };
        let calls = grants
            .iter()
            .flatten()
            .map(|(grant, address)| self.check_grant(*grant, address, call_timeout));
        join_all(calls)
            .await
            .iter()
            .all(|reply| matches!(reply, Ok(true)))
    }

    /// Returns whether the process at `address` has `grant`, and has not used it.
    async fn check_grant(
        &self,
        grant: Grant,
        address: &str,
        call_timeout: Duration,
    ) -> Result<bool, RpcError> {
        let (rpc, request) = (&self.context.rpc, (&self.index, grant));
        rpc.call_typed(address, CHECK_GRANT_METHOD, &request, call_timeout)
            .await
    }

    /// Asks the last other coordinator, which usually is the publisher of `head`, for a grant.
    pub async fn request_grant(&self, head: &Head) {
        let context = &self.context;
        let address = context.last_other_coordinator.lock().clone();
        let Some(address) = address.filter(|_| self.succession.lock().needs_grant(head)) else {
            return;
        };
        let random = context.tasks.runtime.generate_random();
        let grant = (self.succession.lock()).prepare_request(head.publisher_id, &address, random);
        let request = (&self.index, grant, &context.node.rpc_address);
        let rpc = &context.rpc;
        let call = rpc.call_typed(&address, REQUEST_GRANT_METHOD, &request, CALL_TIMEOUT);
        if call.await.unwrap_or(false) {
            self.succession.lock().receive_grant(grant);
        }
    }

    /// A node that has just started has a grant for `head` shortly before a peer ends its hold.
    pub async fn wait_until_grant_is_usable(self: &Arc<Self>, head: &Head) {
        if self.succession.lock().has_grant(head) && self.get_blocking_hold().is_some() {
            let mut holds = HeadWatcher(self.clone()).subscribe_hold();
            let _ = timeout(RELEASE_TIMEOUT, holds.wait_for(|is_held| !is_held)).await;
        }
    }

    pub async fn maintain_succession(self: Arc<Self>) {
        let mut heads = self.stored_head.subscribe();
        loop {
            let head = *heads.borrow_and_update();
            if let Some(head) = head
                && let Err(error) = self.update_succession(head).await
            {
                tracing::debug!(%error, "cannot update the publisher of the head");
            }
            let get_publisher_id = |head: &Option<Head>| head.map(|head| head.publisher_id);
            let change = heads.wait_for(|new| get_publisher_id(new) != get_publisher_id(&head));
            let _ = timeout(MAINTENANCE_INTERVAL, change).await;
        }
    }

    async fn update_succession(self: &Arc<Self>, head: Head) -> Result<(), ClusterError> {
        let context = &self.context;
        let coordinator = context.coordinator.borrow().clone();
        let own_term = coordinator.filter(|holder| holder.node.id == context.node.id);
        if self.succession.lock().is_own_publisher(head.publisher_id) {
            if !self.are_grants_unused(CALL_TIMEOUT).await {
                self.revoke_grants(head.publisher_id).await?;
            }
        } else if let Some(term) = own_term {
            // Without indexers, this node takes their place, so that some process can prove a gap.
            let watcher = HeadWatcher(self.clone());
            if !watcher.has_indexer() && head.active.is_some() {
                Publisher::open(watcher, term.epoch).await?;
            }
        } else if context.node.roles.index && context.get_rank(|it| it.roles.index) < STANDBY_COUNT
        {
            self.request_grant(&head).await;
        }
        Ok(())
    }

    /// A write that kept a pending version would start a lease, which no activating read awaits. After
    /// a gap, the grants stay listed until the hold ends, so each write would only add more.
    async fn revoke_grants(&self, publisher_id: u64) -> Result<(), ClusterError> {
        let (head, etag) = self.load_for_write().await?;
        if head.publisher_id == publisher_id && head.pending.is_none() && !self.has_gap() {
            self.write_head(head.revoke_grants().into(), Some(etag))
                .await?;
        }
        Ok(())
    }

    fn build_publisher_path(&self) -> String {
        format!("indexes/{}/publisher", self.index)
    }

    /// An unreadable record costs a delay.
    pub async fn load_stopped_publisher(&self) {
        if let Some(disk) = &self.context.disk
            && let Ok(Stored::Valid(record, _)) =
                disk.read_record(&self.build_publisher_path()).await
            && let PublisherRecord {
                lock_id,
                publisher_id,
            } = record
            && lock_id == self.context.lock_id
        {
            self.succession.lock().stopped_publisher_id = Some(publisher_id);
        }
    }

    /// Lets the next process in this data directory replace `publisher_id` without a delay.
    pub async fn store_publisher(self: Arc<Self>, publisher_id: u64, delay_end: BootTime) {
        self.sleep_until(delay_end).await;
        let is_named = self
            .get_head()
            .is_some_and(|head| Head::is_same_publisher(head.publisher_id, publisher_id));
        let Some(disk) = self.context.disk.as_ref().filter(|_| is_named) else {
            return;
        };
        let path = self.build_publisher_path();
        let record = PublisherRecord {
            lock_id: self.context.lock_id,
            publisher_id,
        };
        let write = async {
            let stored = disk.read_record::<PublisherRecord>(&path).await?;
            disk.write_record(&path, &record, stored.into_parts().1)
                .await
        };
        if let Err(error) = write.await {
            tracing::warn!(%error, "cannot record the publisher; a restart will delay the next commit");
        }
    }

    pub async fn sleep_until(&self, time: BootTime) {
        while self.context.now() < time {
            sleep(time.duration_since(self.context.now())).await;
        }
    }
}

//! The state that one node's membership task shares with its head watchers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use lakeseek_types::NodeInfo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::head::ProgressHistory;
use crate::rpc::Rpc;
use crate::runtime::TaskGroup;
use crate::{BootTime, Store, topology};

/// Exceeds the time until a stopped node leaves the member list, also during a failover.
const RELAY_AVOIDANCE_PERIOD: Duration = Duration::from_secs(15);

/// One node's term as the holder of the leader object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub epoch: u64,
    pub node: NodeInfo,
}

pub(crate) struct Context {
    pub node: NodeInfo,
    pub tasks: TaskGroup,
    pub store: Arc<dyn Store>,
    pub disk: Option<Arc<dyn Store>>,
    /// See [`crate::Environment::lock_id`].
    pub lock_id: u64,
    /// See [`crate::Cluster::trust_clocks`].
    pub trusts_clocks: AtomicBool,
    pub rpc: Rpc,
    /// Sorted by id, and always including `node`.
    pub members: watch::Sender<Arc<Vec<NodeInfo>>>,
    /// The last known holder of the leader object, with or without the index role.
    pub coordinator: watch::Sender<Option<Leader>>,
    /// The RPC address of the last holder other than this node.
    pub last_other_coordinator: Mutex<Option<String>>,
    /// The highest epoch known from a head or a leader object. A term below it ends.
    pub minimum_epoch: AtomicU64,
    pub progress_histories: Mutex<BTreeMap<String, Arc<ProgressHistory>>>,
    /// The highest format level that a coordinator has reported.
    pub format_level: AtomicU64,
    /// By RPC address, until when a relay is avoided.
    pub relay_failures: Mutex<BTreeMap<String, BootTime>>,
    /// Whether this node leads, but a node of release 0.3.2 may not know that yet.
    pub is_unannounced: watch::Sender<bool>,
    /// For each open index, whether this node is configured with another source.
    pub is_foreign: Mutex<BTreeMap<String, bool>>,
}

impl Context {
    pub fn now(&self) -> BootTime {
        self.tasks.runtime.now()
    }

    pub fn trusts_clocks(&self) -> bool {
        self.trusts_clocks.load(Ordering::Relaxed)
    }

    pub fn get_progress_history(&self, index: &str) -> Arc<ProgressHistory> {
        let mut histories = self.progress_histories.lock();
        histories.entry(index.into()).or_default().clone()
    }

    /// Returns this node as it stands for election: without the index role if it may lead no index.
    pub fn get_candidate(&self) -> NodeInfo {
        let (mut node, is_foreign) = (self.node.clone(), self.is_foreign.lock());
        node.roles.index &= is_foreign.is_empty() || is_foreign.values().any(|it| !it);
        node
    }

    /// See [`topology::select_relay`].
    pub fn select_relay(&self, attempt: u64) -> Option<String> {
        self.select_among_relays(topology::FAN_OUT, attempt)
    }

    /// Like [`Self::select_relay`], among the first `relay_count` members.
    pub fn select_among_relays(&self, relay_count: usize, attempt: u64) -> Option<String> {
        let (failures, now) = (self.relay_failures.lock(), self.now());
        let has_failed = |address: &str| failures.get(address).is_some_and(|until| now < *until);
        topology::select_relay(
            &self.members.borrow(),
            relay_count,
            self.node.id,
            attempt,
            has_failed,
        )
        .map(Into::into)
    }

    /// Makes [`Self::select_relay`] avoid `address` for a while.
    pub fn record_relay_failure(&self, address: &str) {
        let (mut failures, now) = (self.relay_failures.lock(), self.now());
        failures.retain(|_, until| now < *until);
        failures.insert(address.into(), now + RELAY_AVOIDANCE_PERIOD);
    }

    /// Returns how many members with a lower id satisfy `filter`.
    pub fn get_rank(&self, filter: impl Fn(&NodeInfo) -> bool) -> usize {
        let members = self.members.borrow();
        members
            .iter()
            .filter(|member| member.id < self.node.id && filter(member))
            .count()
    }
}

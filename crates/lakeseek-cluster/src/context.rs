//! The state that one node's membership task shares with its head watchers.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use lakeseek_types::NodeInfo;
use tokio::sync::watch;

use crate::rpc::Rpc;
use crate::runtime::TaskGroup;
use crate::{BootTime, Leader, Store};

pub(crate) struct Context {
    pub node: NodeInfo,
    pub tasks: TaskGroup,
    pub store: Arc<dyn Store>,
    pub disk: Option<Arc<dyn Store>>,
    pub rpc: Rpc,
    /// Sorted by id, and always including `node`.
    pub members: watch::Sender<Arc<Vec<NodeInfo>>>,
    /// The last known holder of the leader object, with or without the index role.
    pub coordinator: watch::Sender<Option<Leader>>,
    /// The highest epoch known from a head or a leader object. A term below it ends.
    pub minimum_epoch: AtomicU64,
}

impl Context {
    pub fn now(&self) -> BootTime {
        self.tasks.runtime.now()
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

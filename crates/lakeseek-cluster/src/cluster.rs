//! The entry point: one node's handle on the cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::{Location, Storage, join_url};
use lakeseek_types::{NodeId, NodeInfo};
use parking_lot::RwLock;
use tokio::net::TcpListener;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::Context;
use crate::head::{HeadRequest, VoteRequest};
use crate::membership::{Membership, may_be_copied_store};
use crate::node_id::read_lock_id;
use crate::rpc::{
    CHECK_GRANT_METHOD, CONFIRM_HEAD_METHOD, HEAD_METHOD, Identity, LAST_SEEN_METHOD, LEASE_METHOD,
    REQUEST_GRANT_METHOD, RETURN_GRANTS_METHOD, Router, Rpc, SYNC_AGES_METHOD, TcpTransport,
    Transport, VOTE_METHOD, accept_connections,
};
use crate::runtime::{SystemRuntime, TaskGroup};
use crate::store::IndexStore;
use crate::{
    ClusterError, FormatLevel, HeadWatcher, IndexProgress, Leader, LostMember, Publisher, Runtime,
    Store,
};

const FORWARDING_DELAY_PER_INDEX: Duration = Duration::from_micros(500);

/// Everything outside the process that the cluster code depends on.
pub struct Environment {
    pub runtime: Arc<dyn Runtime>,
    pub store: Arc<dyn Store>,
    /// Holds this node's last-seen records across restarts.
    pub disk: Option<Arc<dyn Store>>,
    /// Identifies a lock that this process holds. No two running processes have the same value.
    pub lock_id: u64,
    pub transport: Arc<dyn Transport>,
    /// Receives this node's handlers. The transport delivers incoming calls to it.
    pub router: Arc<Router>,
}

/// One node's handle on the cluster. Cheap to clone.
#[derive(Clone)]
pub struct Cluster {
    context: Arc<Context>,
    membership: Arc<Membership>,
    heads: Arc<RwLock<BTreeMap<String, HeadWatcher>>>,
}

impl Cluster {
    /// Joins the cluster of `index_store_url`. All tasks run on the calling runtime. Other nodes
    /// must be able to reach `rpc_listener` at `node.rpc_address`. Last-seen records are kept in
    /// `data_directory`, which the caller must have locked until the process ends.
    pub async fn start(
        node: NodeInfo,
        rpc_listener: TcpListener,
        storage: Storage,
        index_store_url: &str,
        data_directory: Option<&Path>,
    ) -> Result<Self, ClusterError> {
        let runtime = Arc::new(SystemRuntime(tokio::runtime::Handle::current()));
        let tasks = TaskGroup::new(runtime.clone());
        let disk = data_directory.map(|directory| {
            // A copy from another cluster must not make this cluster's head count as restored.
            let store_hash = xxh3_64(index_store_url.trim_end_matches('/').as_bytes());
            Arc::new(IndexStore {
                storage: storage.clone(),
                root_url: format!("{}/heads/{store_hash:016x}", directory.display()),
            }) as Arc<dyn Store>
        });
        let location = describe_location(&storage, index_store_url);
        let store: Arc<dyn Store> = Arc::new(IndexStore {
            storage,
            root_url: index_store_url.to_owned(),
        });
        let identity = Identity::start(store.clone(), Some(&location), &tasks).await?;
        // One location can name different stores on different machines.
        let rpc = Rpc::from_identity(identity.clone(), tasks.clone());
        let check_store = || may_be_copied_store(&store, &rpc, &node.rpc_address);
        if RetryPolicy::TRANSIENT.run(check_store, |_| true).await?
            && let Err(error) = identity.replace_key().await
        {
            tracing::warn!(%error, "the index store may be a copy, but its TLS key cannot be replaced");
        }
        let router = Arc::<Router>::default();
        let environment = Environment {
            runtime,
            store,
            disk,
            lock_id: data_directory
                .and_then(read_lock_id)
                .unwrap_or_else(lakeseek_runtime::random),
            transport: Arc::new(TcpTransport::new(identity.clone(), tasks.clone())),
            router: router.clone(),
        };
        let cluster = Self::start_tasks(node, environment, tasks.clone()).await;
        tasks.spawn(accept_connections(
            rpc_listener,
            identity,
            router,
            tasks.clone(),
        ));
        Ok(cluster)
    }

    /// Like [`Self::start`], with injected clocks, store and network.
    #[cfg(feature = "testing")]
    pub async fn start_in(node: NodeInfo, environment: Environment) -> Self {
        let tasks = TaskGroup::new(environment.runtime.clone());
        Self::start_tasks(node, environment, tasks).await
    }

    async fn start_tasks(node: NodeInfo, environment: Environment, tasks: TaskGroup) -> Self {
        let Environment {
            store,
            disk,
            lock_id,
            transport,
            router,
            ..
        } = environment;
        let context = Arc::new(Context {
            rpc: Rpc {
                local_address: node.rpc_address.as_str().into(),
                router,
                transport,
            },
            node,
            tasks,
            store,
            disk,
            lock_id,
            trusts_clocks: false.into(),
            last_other_coordinator: Default::default(),
            members: watch::Sender::default(),
            coordinator: watch::Sender::default(),
            minimum_epoch: 0.into(),
            progress_histories: Default::default(),
            format_level: 0.into(),
            relay_failures: Default::default(),
            is_unannounced: Default::default(),
            is_foreign: Default::default(),
        });
        let cluster = Self {
            membership: Membership::start(context.clone()).await,
            context,
            heads: Arc::default(),
        };
        cluster.register_head_handlers();
        cluster
            .context
            .tasks
            .spawn(cluster.clone().forward_progress());
        cluster
    }

    fn register_head_handlers(&self) {
        let heads = self.heads.clone();
        let find_head = move |index: &str| {
            let head = heads.read().get(index).cloned();
            head.ok_or_else(|| format!("index {index} is not open"))
        };
        let (rpc, find_checked_head) = (self.rpc(), find_head.clone());
        let find_granting_head = find_head.clone();
        rpc.register_typed(
            REQUEST_GRANT_METHOD,
            move |(index, grant, address): (String, _, _)| {
                let head = find_granting_head(&index);
                async move { Ok(head?.issue_grant(grant, address).await) }
            },
        );
        let find_standby_head = find_head.clone();
        rpc.register_typed(CHECK_GRANT_METHOD, move |(index, grant): (String, _)| {
            std::future::ready(find_standby_head(&index).map(|head| head.has_unused_grant(grant)))
        });
        let find_issuing_head = find_head.clone();
        rpc.register_typed(RETURN_GRANTS_METHOD, move |(index, nonce): (String, _)| {
            let head = find_issuing_head(&index);
            std::future::ready(head.map(|head| head.remove_issued_grants(nonce)))
        });
        let find_leased_head = find_head.clone();
        rpc.register_typed(LEASE_METHOD, move |request: HeadRequest| {
            let head = find_leased_head(&request.index);
            async move {
                let lease = head?.answer_peer(request).await?.to_lease();
                lease.ok_or_else(|| "the activation of the version is not stored yet".into())
            }
        });
        rpc.register_typed(HEAD_METHOD, move |request: HeadRequest| {
            let head = find_head(&request.index);
            async move { head?.answer_peer(request).await }
        });
        let find_voting_head = find_checked_head.clone();
        rpc.register_typed(VOTE_METHOD, move |request: VoteRequest| {
            let head = find_voting_head(&request.index);
            async move { head?.answer_vote_request(request).await }
        });
        let context = self.context.clone();
        rpc.register_typed(SYNC_AGES_METHOD, move |index: String| {
            let history = context.get_progress_history(&index);
            std::future::ready(Ok(history.list_ages(context.now())))
        });
        let find_confirmed_head = find_checked_head.clone();
        rpc.register_typed(CONFIRM_HEAD_METHOD, move |index: String| {
            let head = find_confirmed_head(&index);
            async move { Ok(head?.report_confirmed_head().await) }
        });
        rpc.register_typed(LAST_SEEN_METHOD, move |index: String| {
            let head = find_checked_head(&index);
            async move { Ok(head?.report_last_seen().await) }
        });
    }

    async fn forward_progress(self) {
        let mut receiver = self.membership.progress.subscribe();
        loop {
            let heads = self.heads.read().clone();
            for (index, report) in receiver.borrow_and_update().iter() {
                if let Some(head) = heads.get(index) {
                    head.record_progress(report);
                }
            }
            // The leader changes one report at a time, and each pass visits all of them.
            tokio::time::sleep(FORWARDING_DELAY_PER_INDEX * heads.len() as u32).await;
            let _ = receiver.changed().await;
        }
    }

    /// Declares that the clocks of all nodes count pauses, so that a lease suffices for an answer.
    pub fn trust_clocks(&self) {
        self.context.trusts_clocks.store(true, Ordering::Relaxed);
    }

    pub fn node(&self) -> &NodeInfo {
        &self.context.node
    }

    pub fn rpc(&self) -> &Rpc {
        &self.context.rpc
    }

    /// The list is sorted by id and always includes this node.
    pub fn subscribe_members(&self) -> watch::Receiver<Arc<Vec<NodeInfo>>> {
        self.context.members.subscribe()
    }

    /// Returns the leader as far as this node knows; `None` while no indexer leads.
    pub fn get_leader(&self) -> Option<Leader> {
        self.context
            .coordinator
            .borrow()
            .clone()
            .filter(|holder| holder.node.roles.index)
    }

    /// The value is the last known holder of the leader object, with or without the index role.
    pub fn subscribe_coordinator(&self) -> watch::Receiver<Option<Leader>> {
        self.context.coordinator.subscribe()
    }

    /// The value is `Some(epoch)` while this node is the leader. Two nodes can briefly both believe
    /// so; only [`Publisher`]s are exclusive.
    pub fn subscribe_leadership(&self) -> watch::Receiver<Option<u64>> {
        self.membership.leadership.subscribe()
    }

    /// Returns whether the coordinator has dropped this node, which cannot reach it, and has kept most
    /// other members.
    pub fn is_isolated(&self) -> bool {
        self.membership.is_isolated.load(Ordering::Relaxed)
    }

    /// Returns the level that all members can read. Write a format, or call a method, of a level
    /// only once this has reached it. It never falls, and the leader is the first to see it rise.
    pub fn get_format_level(&self) -> FormatLevel {
        self.context.get_format_level()
    }

    /// On the leader, returns the level that member `id` has announced.
    pub fn get_member_level(&self, id: NodeId) -> FormatLevel {
        self.membership.get_member_level(id)
    }

    /// Returns the members that stopped without leaving, and have not returned or been replaced.
    pub async fn list_lost_members(&self) -> Vec<LostMember> {
        self.membership.list_lost_members().await
    }

    /// Sets a small value that heartbeats carry to the leader. A change is sent at once.
    pub fn set_status(&self, key: &str, value: Bytes) {
        let status = &self.membership.status;
        status
            .send_if_modified(|status| status.insert(key.to_owned(), value.clone()) != Some(value));
    }

    pub fn remove_status(&self, key: &str) {
        let status = &self.membership.status;
        status.send_if_modified(|status| status.remove(key).is_some());
    }

    /// On the leader, returns each member's last value for `key`.
    pub fn get_statuses(&self, key: &str) -> Vec<(NodeId, Bytes)> {
        self.membership.get_statuses(key)
    }

    /// On the leader, lists the other members that have a status whose key starts with `prefix`.
    pub fn list_peers_with_status(&self, prefix: &str) -> Vec<NodeId> {
        self.membership.list_peers_with_status(prefix)
    }

    /// On the leader, sends `progress` to all nodes within about a second. Ignored elsewhere.
    pub fn report_progress(&self, index: &str, progress: IndexProgress) {
        if self.membership.leadership.borrow().is_some() {
            self.membership.report_progress(index, progress);
        }
    }

    /// On the leader, ends the term in favour of `successor`, and makes this node the last candidate
    /// of the next elections. Ignored elsewhere.
    pub fn transfer_leadership(&self, successor: NodeInfo) {
        self.membership.transfer_leadership(successor);
    }

    /// Returns the watcher of `indexes/INDEX/head`. All calls for one index share it.
    pub fn open_head(&self, index: &str) -> HeadWatcher {
        if let Some(head) = self.heads.read().get(index) {
            return head.clone();
        }
        let was_reported = self.membership.progress.borrow().contains_key(index);
        let start_watcher = || HeadWatcher::start(self.context.clone(), index, was_reported);
        let head = self
            .heads
            .write()
            .entry(index.to_owned())
            .or_insert_with(start_watcher)
            .clone();
        // Makes `forward_progress` deliver the current report to the new watcher.
        self.membership.progress.send_modify(|_| ());
        head
    }

    /// Fences all earlier publishers of `index`, and activates a version that they left pending.
    /// It fails if the head has been written in an epoch above `epoch`.
    pub async fn open_publisher(&self, index: &str, epoch: u64) -> Result<Publisher, ClusterError> {
        Publisher::open(self.open_head(index), epoch).await
    }

    /// Hands over leadership and leaves the member list. RPC and head watchers keep working, so
    /// that the node can drain its requests.
    pub async fn leave(&self) {
        let heads = self.heads.read().clone();
        let returns = join_all(heads.values().map(HeadWatcher::return_grants));
        futures::join!(self.membership.leave(), returns);
    }

    /// Stops all tasks and closes all connections.
    pub fn stop(&self) {
        self.context.tasks.shutdown.cancel();
        self.membership.leadership.send_replace(None);
        self.rpc().clear_handlers();
    }
}

fn describe_location(storage: &Storage, index_store_url: &str) -> String {
    let url = join_url(index_store_url, "cluster");
    let location = Location::from_url(storage.config(), &url);
    format!("{location:?} at {:?}", storage.describe_endpoint(&url))
}

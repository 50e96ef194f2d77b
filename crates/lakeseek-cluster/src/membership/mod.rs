//! Leader election and membership. Neither affects an answer: publishers are fenced by the head.
//!
//! The coordinator is the node that holds and renews the leader object. It is the leader if it has
//! the index role. A node without that role coordinates only while no indexer does, so that nodes
//! can join and leave with all indexers down. Every other node sends it one heartbeat a second,
//! whose reply carries member changes and catalog progress, and reads the store only when
//! heartbeats fail.

mod batching;
mod coordinator;
mod earlier_members;
mod follower;
mod format_level;
mod list;
mod lost_members;
mod reachability;
mod store_check;
mod sync_times;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use lakeseek_storage::ETag;
use lakeseek_types::{BodyError, NodeId, NodeInfo, StoredFormat, decode_named_fields};
use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use self::batching::QueuedHeartbeat;
pub use self::format_level::FormatLevel;
use self::format_level::MemberLevels;
use self::list::{ListUpdate, MemberList};
pub use self::lost_members::LostMember;
pub use self::store_check::find_running_nodes;
pub(crate) use self::store_check::may_be_copied_store;
use self::sync_times::LeaderReads;
use crate::BootTime;
use crate::context::{Context, Leader};
use crate::head::IndexProgress;
use crate::store::{Record, Stored};

const LEADER_PATH: &str = "cluster/leader";
const MEMBERS_PATH: &str = "cluster/members";
/// The interval between heartbeats, and between renewals of the leader object.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A leader object that is unchanged for this long may be taken over.
const LEADER_TIMEOUT: Duration = Duration::from_secs(4);

static MEMBER_COUNT: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("lakeseek_cluster_members", "Members that this node knows")
        .expect("the metric name is unique")
});

pub(crate) type ProgressByIndex = BTreeMap<String, IndexProgress>;
type Status = BTreeMap<String, Bytes>;

/// The content of `cluster/leader`.
#[derive(Serialize, Deserialize)]
struct LeaderRecord {
    holder: Leader,
    /// Random, so that every renewal changes the ETag.
    nonce: u64,
    /// Set by a holder that has left, so that a successor need not wait.
    is_released: bool,
    progress: ProgressByIndex,
    /// The reading of the clock to which the times in `progress` refer.
    #[serde(default)]
    sender_time: Duration,
    /// The `nonce` of this term's previous write.
    #[serde(default)]
    previous_nonce: Option<u64>,
}

impl StoredFormat for LeaderRecord {
    const MAGIC: [u8; 4] = *b"LSLD";
    const FORMAT_VERSION: u8 = 4;

    /// All versions have one body. Each keeps the releases below its level from being elected.
    fn choose_format_version(&self) -> u8 {
        match FormatLevel::from_reports(&self.progress) {
            level if level >= FormatLevel::V0_5 => 4,
            level if level >= FormatLevel::V0_4 => 3,
            _ => 2,
        }
    }

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Result<Self, BodyError>> {
        matches!(version, 2 | 3).then(|| decode_named_fields(body))
    }
}

impl Record for LeaderRecord {
    type Json = Self;
}

/// The content of `cluster/members`.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct MembersRecord {
    nodes: Vec<NodeInfo>,
    /// Oldest first.
    #[serde(default)]
    lost: Vec<LostMember>,
    /// The number of members and lost members at the last loss.
    #[serde(default)]
    expected_count: usize,
    /// The recently expired members, for which a new leader waits beside release 0.3.2.
    #[serde(default)]
    expired: Vec<NodeInfo>,
}

impl From<Vec<NodeInfo>> for MembersRecord {
    fn from(nodes: Vec<NodeInfo>) -> Self {
        Self {
            nodes,
            ..Self::default()
        }
    }
}

impl StoredFormat for MembersRecord {
    const MAGIC: [u8; 4] = *b"LSMB";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for MembersRecord {
    type Json = Vec<NodeInfo>;
}

struct Term {
    holder: Leader,
    etag: Option<ETag>,
    nonce: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Heartbeat {
    node: NodeInfo,
    /// The addressee. A restarted node at the same address is a different one.
    coordinator: Leader,
    list_digest: u64,
    status: Status,
    is_leaving: bool,
}

#[derive(Serialize, Deserialize)]
struct HeartbeatReply {
    update: ListUpdate,
    leader_time: Duration,
    progress: ProgressByIndex,
}

/// What the coordinator knows about a member.
#[derive(Default)]
struct MemberHealth {
    /// Counted in renewals, not time, so that a paused coordinator does not expire everyone.
    renewals_since_heartbeat: u32,
    status: Status,
}

#[derive(Default)]
struct MemberTable {
    list: MemberList,
    health: BTreeMap<NodeId, MemberHealth>,
    levels: MemberLevels,
    level_error_logged_at: Option<BootTime>,
    /// The losses that are not stored yet.
    newly_lost: Vec<LostMember>,
    expired: BTreeMap<NodeId, (NodeInfo, BootTime)>,
    /// The nodes that have called this node during its term, and the leader that it succeeded if
    /// that has left.
    informed_addresses: BTreeSet<String>,
    /// The last renewal, while this node is the coordinator.
    renewed_at: Option<BootTime>,
}

pub(crate) struct Membership {
    context: Arc<Context>,
    table: Mutex<MemberTable>,
    list_changed: Notify,
    pub leadership: watch::Sender<Option<u64>>,
    pub status: watch::Sender<Status>,
    pub progress: watch::Sender<ProgressByIndex>,
    leader_reads: Mutex<LeaderReads>,
    last_read_losses: Mutex<Vec<LostMember>>,
    /// Reports that change a stale reason. They enter `progress` once the leader object has them,
    /// because nodes fall back to that object when the leader fails.
    unstored_progress: Mutex<ProgressByIndex>,
    /// The node to which the next renewal passes the leader object.
    successor: Mutex<Option<NodeInfo>>,
    /// When this node last passed its term on, or was named the holder without getting the reply.
    failed_at: Mutex<Option<BootTime>>,
    /// What this node last tried to write into the leader object, unless it was elected.
    unconfirmed_holder: Mutex<Option<Leader>>,
    renewal_requested: Notify,
    queued_heartbeats: Mutex<Vec<QueuedHeartbeat>>,
    pub is_isolated: AtomicBool,
    leave_requested: CancellationToken,
    left: CancellationToken,
}

impl Membership {
    /// Starts from the stored member list and progress, so that a new node never believes that it
    /// is alone, and its first answers have the stale reason.
    pub async fn start(context: Arc<Context>) -> Arc<Self> {
        let mut table = MemberTable::default();
        let (members, leader) = futures::join!(
            context.store.read_record::<MembersRecord>(MEMBERS_PATH),
            context.store.read_record::<LeaderRecord>(LEADER_PATH),
        );
        if let Ok(Stored::Valid(MembersRecord { nodes, .. }, _)) = members {
            nodes.into_iter().for_each(|node| table.list.insert(node));
        }
        let membership = Arc::new(Self {
            table: Mutex::new(table),
            list_changed: Notify::new(),
            leadership: watch::Sender::default(),
            status: watch::Sender::new(FormatLevel::CURRENT.to_status()),
            progress: watch::Sender::default(),
            leader_reads: Mutex::default(),
            last_read_losses: Mutex::default(),
            unstored_progress: Mutex::default(),
            successor: Mutex::default(),
            failed_at: Mutex::default(),
            unconfirmed_holder: Mutex::default(),
            renewal_requested: Notify::new(),
            queued_heartbeats: Mutex::default(),
            is_isolated: false.into(),
            leave_requested: CancellationToken::new(),
            left: context.tasks.shutdown.child_token(),
            context: context.clone(),
        });
        if let Ok(Stored::Valid(record, _)) = leader {
            membership.record_progress(record.progress);
        }
        membership.publish_members();
        membership.register_challenge_handler();
        membership.register_heartbeat_handlers();
        membership.register_reachability_handler();
        context.tasks.spawn(membership.clone().run());
        membership
    }

    async fn run(self: Arc<Self>) {
        let mut is_first_election = true;
        while let Some(term) = self.follow_until_elected(is_first_election).await {
            is_first_election = false;
            self.is_isolated.store(false, Ordering::Relaxed);
            self.run_term(term).await;
            if !self.leave_requested.is_cancelled() && self.are_members_silent().await {
                self.check_isolation().await;
            }
        }
        self.left.cancel();
    }

    pub async fn leave(&self) {
        self.leave_requested.cancel();
        self.left.cancelled().await;
    }

    pub fn list_peers_with_status(&self, prefix: &str) -> Vec<NodeId> {
        self.table
            .lock()
            .health
            .iter()
            .filter(|(_, health)| health.status.keys().any(|key| key.starts_with(prefix)))
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn get_statuses(&self, key: &str) -> Vec<(NodeId, Bytes)> {
        let own_id = self.context.node.id;
        let own_value = self
            .status
            .borrow()
            .get(key)
            .map(|value| (own_id, value.clone()));
        let table = self.table.lock();
        let values = table
            .health
            .iter()
            .filter_map(|(id, health)| Some((*id, health.status.get(key)?.clone())));
        values.chain(own_value).collect()
    }

    fn publish_members(&self) {
        let mut nodes = self.table.lock().list.nodes().clone();
        nodes.insert(self.context.node.id, self.context.node.clone());
        MEMBER_COUNT.set(nodes.len() as i64);
        let nodes = Vec::from_iter(nodes.into_values());
        send_if_different(&self.context.members, Arc::new(nodes));
    }
}

fn send_if_different<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| {
        let is_different = *current != value;
        if is_different {
            *current = value;
        }
        is_different
    });
}

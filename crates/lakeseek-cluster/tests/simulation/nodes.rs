//! Simulated nodes: the real `Cluster`, a publisher while it leads, and a stream of lookups.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lakeseek_cluster::protocol::Head;
use lakeseek_cluster::{Cluster, ClusterError, HeadWatcher, IndexProgress, Runtime, VersionChoice};
use lakeseek_runtime::Source;
use lakeseek_types::{NodeId, NodeInfo, Roles, Version};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::executor::{Executor, ProcessId, ProcessState};
use crate::world::{Disk, NodeIndex, Objects, Process, World};

pub const INDEX: &str = "history";
pub const SERVE_ONLY: Roles = Roles {
    serve: true,
    index: false,
};
/// A slower data read stands for one whose hedge arrives now.
const HEDGED_READ_TIME: Duration = Duration::from_millis(45);
/// From converged membership until a publication of the leader that remains.
const PUBLICATION_TIMEOUT_S: u64 = 30;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Workload {
    pub commit_interval: Duration,
    /// Each node receives `lookups_per_batch` lookups at this mean interval.
    pub batch_interval_ms: u64,
    pub lookups_per_batch: u32,
    /// The share of lookups that read data. The others are cached.
    pub reading_share: f64,
    pub trusts_clocks: bool,
    /// A node's zone is its index modulo this.
    pub zone_count: usize,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            commit_interval: Duration::from_secs(5),
            batch_interval_ms: 20,
            lookups_per_batch: 1,
            reading_share: 0.0,
            trusts_clocks: false,
            zone_count: 1,
        }
    }
}

impl Workload {
    /// Alternates between leases alone, reads of the head, and mostly the `Date` of data reads.
    pub fn choose_witnesses(&mut self, seed: u64) {
        (self.trusts_clocks, self.reading_share) =
            [(true, 0.0), (false, 0.0), (false, 0.8)][seed as usize % 3];
    }
}

pub struct Node {
    pub info: NodeInfo,
    pub process: ProcessId,
    cluster: Arc<OnceLock<Cluster>>,
}

/// The index store and all disks at one instant.
pub struct Backup {
    store: Objects,
    disks: BTreeMap<NodeId, Objects>,
}

pub struct Simulation {
    pub world: Arc<World>,
    pub workload: Workload,
    pub nodes: BTreeMap<NodeIndex, Node>,
}

impl Simulation {
    /// Runs `scenario` in simulated time, and panics if the auditor then holds a violation.
    pub fn run<T>(seed: u64, scenario: impl AsyncFnOnce(&mut Self) -> T) -> T {
        let executor = Arc::<Executor>::default();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(executor.clone().run(seed, async {
            let world = Arc::new(World::new(executor.clone(), seed));
            // Retry jitter has its own random stream, so that it changes no fault or latency.
            let jitter_world = Arc::new(World::new(Arc::default(), seed));
            let source = Process::with_exact_clock(jitter_world, NodeIndex::MAX);
            lakeseek_runtime::install_source(Arc::new(source));
            let mut simulation = Self {
                world,
                workload: Workload::default(),
                nodes: BTreeMap::new(),
            };
            let result = scenario(&mut simulation).await;
            assert_eq!(simulation.world.auditor.lock().violations.first(), None);
            simulation
                .nodes
                .keys()
                .for_each(|index| simulation.kill_node(*index));
            result
        }))
    }

    pub fn add_nodes(&mut self, count: usize, roles: Roles) {
        for _ in 0..count {
            self.start_node(self.nodes.len(), self.generate_node_id(), roles);
        }
    }

    pub fn generate_node_id(&self) -> NodeId {
        self.world.sample_index(1 << 53) as NodeId
    }

    pub fn start_node(&mut self, index: NodeIndex, id: NodeId, roles: Roles) {
        let process = Process::new(self.world.clone(), index);
        let mut info = process.describe_node(id, roles);
        if self.workload.zone_count > 1 {
            info.zone = (index % self.workload.zone_count).to_string();
        }
        let start = process.join_cluster(info.clone());
        let (slot, workload) = (Arc::<OnceLock<Cluster>>::default(), self.workload);
        self.nodes.insert(
            index,
            Node {
                info,
                process: process.id,
                cluster: slot.clone(),
            },
        );
        self.world.executor.spawn(Some(process.id), async move {
            let cluster = start.await;
            if workload.trusts_clocks {
                cluster.trust_clocks();
            }
            let cluster = slot.get_or_init(|| cluster);
            futures::join!(
                send_lookups(&process, cluster.open_head(INDEX), workload),
                publish_while_leading(&process, cluster, workload),
            );
        });
    }

    pub fn restart_node(&mut self, index: NodeIndex) {
        self.kill_node(index);
        let NodeInfo { id, roles, .. } = self.nodes[&index].info;
        self.start_node(index, id, roles);
    }

    pub fn kill_node(&self, index: NodeIndex) {
        self.set_node_state(index, ProcessState::Killed);
        // The process never runs again; this only releases its memory.
        self.nodes[&index].cluster.get().map(Cluster::stop);
    }

    pub fn get_disk(&self, index: NodeIndex) -> Arc<Disk> {
        self.world.get_disk(self.nodes[&index].info.id)
    }

    pub fn take_backup(&self) -> Backup {
        let disks = self.world.disks.lock();
        Backup {
            store: self.world.objects.lock().clone(),
            disks: disks
                .iter()
                .map(|(id, disk)| (*id, disk.files.lock().clone()))
                .collect(),
        }
    }

    /// No node may be running.
    pub async fn restore_store(&self, backup: &Backup) {
        self.world.restore_store(&backup.store).await;
    }

    /// The disk is empty if the node was added after the backup.
    pub fn restore_disk(&self, index: NodeIndex, backup: &Backup) {
        let files = backup.disks.get(&self.nodes[&index].info.id);
        *self.get_disk(index).files.lock() = files.cloned().unwrap_or_default();
    }

    pub fn set_node_state(&self, index: NodeIndex, state: ProcessState) {
        self.world
            .executor
            .set_state(self.nodes[&index].process, state);
    }

    pub fn get_cluster(&self, index: NodeIndex) -> &Cluster {
        self.nodes[&index]
            .cluster
            .get()
            .expect("the node has started")
    }

    pub fn list_nodes(&self, state: ProcessState) -> Vec<NodeIndex> {
        let has_state =
            |index: &NodeIndex| self.world.executor.get_state(self.nodes[index].process) == state;
        self.nodes.keys().copied().filter(has_state).collect()
    }

    pub fn list_leaders(&self) -> Vec<NodeIndex> {
        let mut indexes = self.list_nodes(ProcessState::Running);
        indexes.retain(|index| {
            self.nodes[index]
                .cluster
                .get()
                .is_some_and(|cluster| cluster.subscribe_leadership().borrow().is_some())
        });
        indexes
    }

    pub fn get_active_version(&self) -> Option<Version> {
        self.world.auditor.lock().active_version
    }

    /// Returns whether every running node lists exactly the running nodes.
    pub fn has_converged_membership(&self) -> bool {
        let running = self.list_nodes(ProcessState::Running);
        let mut expected: Vec<_> = running
            .iter()
            .map(|index| self.nodes[index].info.clone())
            .collect();
        expected.sort_by_key(|info| info.id);
        running.iter().all(|index| {
            self.nodes[index]
                .cluster
                .get()
                .is_some_and(|cluster| **cluster.subscribe_members().borrow() == expected)
        })
    }

    /// Returns the simulated time until `condition` held.
    pub async fn wait_until(
        &self,
        description: &str,
        timeout_s: u64,
        condition: impl Fn(&Self) -> bool,
    ) -> Duration {
        let started_at = Instant::now();
        while !condition(self) {
            assert!(
                started_at.elapsed().as_secs() < timeout_s,
                "no {description} within {timeout_s} simulated seconds"
            );
            sleep(Duration::from_millis(100)).await;
        }
        started_at.elapsed()
    }

    /// Returns the simulated time until a call to `publish` next returned.
    pub async fn wait_for_publication(&self, timeout_s: u64) -> Duration {
        let count_publications =
            |simulation: &Self| simulation.world.auditor.lock().publication_count;
        let initial_count = count_publications(self);
        self.wait_until("publication", timeout_s, |simulation| {
            count_publications(simulation) > initial_count
        })
        .await
    }

    /// Returns whether the head's publisher has proposed no version yet.
    fn has_new_publisher(&self) -> bool {
        let auditor = self.world.auditor.lock();
        !Head::is_same_publisher(auditor.publisher_id, auditor.proposer_id)
    }

    /// Waits for a working cluster, then resets the statistics.
    pub async fn wait_until_stable(&self) {
        self.wait_until("converged membership", 30, Self::has_converged_membership)
            .await;
        let converged_at = Instant::now();
        self.wait_for_publication(PUBLICATION_TIMEOUT_S).await;
        self.wait_until("single leader", 15, |simulation| {
            simulation.list_leaders().len() == 1
        })
        .await;
        let version = self.get_active_version();
        for index in self.list_nodes(ProcessState::Running) {
            let head = self.get_cluster(index).open_head(INDEX);
            // If the publication was a deposed publisher's, a hold ends only with its successor's.
            let awaits_successor = || head.is_held() && self.has_new_publisher();
            let is_settled = |_: &Self| head.get_lease() >= version || awaits_successor();
            self.wait_until("lease", 10, is_settled).await;
            if awaits_successor() {
                let elapsed_s = converged_at.elapsed().as_secs();
                let remaining_s = PUBLICATION_TIMEOUT_S.saturating_sub(elapsed_s);
                self.wait_for_publication(remaining_s.min(15)).await;
                self.wait_until("lease", 10, |_| head.get_lease() >= version)
                    .await;
            }
        }
        self.world.auditor.lock().lookups = Default::default();
        *self.world.traffic.lock() = Default::default();
    }
}

async fn publish_while_leading(process: &Process, cluster: &Cluster, workload: Workload) {
    let mut leadership = cluster.subscribe_leadership();
    loop {
        let epoch = leadership.wait_for(Option::is_some).await.unwrap().unwrap();
        // The term is not watched from here on, so only the head can stop a deposed publisher.
        let _ = publish_versions(process, cluster, epoch, workload).await;
        sleep(Duration::from_millis(500)).await;
    }
}

async fn publish_versions(
    process: &Process,
    cluster: &Cluster,
    epoch: u64,
    workload: Workload,
) -> Result<(), ClusterError> {
    let auditor = &process.world.auditor;
    let mut publisher = cluster.open_publisher(INDEX, epoch).await?;
    publisher.allocate(0).await?;
    loop {
        while process.world.conditions.lock().is_catalog_down {
            sleep(Duration::from_secs(1)).await;
        }
        let catalog_read_at = process.now();
        // The jitter keeps commits out of phase with the polls.
        let next_commit =
            Instant::now() + workload.commit_interval + process.world.sample_duration(0..100);
        let synced_at_unix_ms = process.get_unix_time().as_millis() as u64;
        let (version, file_ids) = publisher
            .allocate(process.world.sample_index(4) as u64)
            .await?;
        auditor
            .lock()
            .record_allocation(publisher.get_state().incarnation, version, file_ids);
        cluster
            .open_head(INDEX)
            .record_catalog_read(version, catalog_read_at);
        publisher.publish(version, synced_at_unix_ms).await?;
        auditor.lock().record_answer(None, version);
        // The reply to the activation can arrive after a restore has undone that write.
        let is_stored = auditor.lock().stored_version >= Some(version);
        auditor.lock().publication_count += u64::from(is_stored);
        cluster.report_progress(INDEX, IndexProgress::default());
        sleep_until(next_commit).await;
    }
}

async fn send_lookups(process: &Process, head: HeadWatcher, workload: Workload) {
    loop {
        sleep(
            process
                .world
                .sample_duration(1..2 * workload.batch_interval_ms),
        )
        .await;
        for _ in 0..workload.lookups_per_batch {
            let share = workload.reading_share;
            start_lookup(
                process,
                &head,
                share > 0.0 && process.world.sample_bool(share),
            );
        }
    }
}

fn start_lookup(process: &Process, head: &HeadWatcher, reads_data: bool) {
    let mut auditor = process.world.auditor.lock();
    let active_at_arrival = auditor.active_version;
    let choice = head.choose_version();
    if let VersionChoice::Leased(version) = choice {
        auditor.lookups.leased_count += 1;
        return auditor.record_answer(active_at_arrival, version);
    }
    let (head, world, reader) = (head.clone(), process.world.clone(), process.clone());
    let (arrival, started_at, node) = (process.now(), Instant::now(), process.node);
    process.spawn(Box::pin(async move {
        let read = async {
            if reads_data {
                let (sender, reply) = oneshot::channel();
                reader.clone().spawn(Box::pin(async move {
                    reader.read_data().await;
                    sender.send(()).unwrap_or_default();
                }));
                let _ = timeout(HEDGED_READ_TIME, reply).await;
            }
            started_at.elapsed()
        };
        let confirm = async {
            let result = timeout(LOOKUP_TIMEOUT, head.confirm_version(arrival)).await;
            (result, started_at.elapsed())
        };
        let (read_time, (result, latency)) = match choice {
            VersionChoice::ConfirmAfter(_) => (read.await, confirm.await),
            _ => futures::join!(read, confirm),
        };
        let mut auditor = world.auditor.lock();
        if let Ok(Ok(version)) = result {
            if !auditor.unmeasured_nodes.contains(&node) {
                let added_wait = reads_data.then(|| latency.saturating_sub(read_time));
                auditor.lookups.confirmation_latencies.push(latency);
                auditor.lookups.added_waits.extend(added_wait);
            }
            auditor.record_answer(active_at_arrival, version);
        } else {
            auditor.lookups.refusal_count += 1;
        }
    }));
}

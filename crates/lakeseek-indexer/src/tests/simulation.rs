//! Indexers, replicas and lookups under random overlapping faults. Every answer must be right, and
//! every node must serve a new commit once the faults end.

use std::cell::Cell;
use std::fs;
use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::Runtime;
use lakeseek_test_support::executor::ProcessState::{Killed, Paused, Running};
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::{NodeIndex, Objects, Process, World};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::auditor::Auditor;
use super::node::TestNode;
use super::replay::{run_seed, simulate_seeds};
use super::table::{CATALOG_URL, KEY_COUNT, SnapshotModel, TestTable};
use crate::LedgerPresence;

const DEFAULT_SEEDS: std::ops::Range<u64> = 0..15;
const STEPS_PER_SEED: usize = 30;
const ROLES: [&str; 5] = ["serve,index", "serve,index", "serve", "index", "serve"];

struct Node {
    process: Process,
    /// Is set once the node has joined the cluster.
    services: Arc<Mutex<Option<Arc<TestNode>>>>,
    _client: AbortOnDropHandle<()>,
}

/// The last-seen records and the data directory of one node.
type DiskImage = (Objects, Vec<(PathBuf, Vec<u8>)>);

struct Simulation {
    world: Arc<World>,
    table: TestTable,
    auditor: Arc<Mutex<Auditor>>,
    /// `None` while the node is killed.
    nodes: Vec<Option<Node>>,
    /// The index store and all disks.
    backups: Vec<(Objects, Vec<DiskImage>)>,
    /// The snapshots that have not expired.
    rollback_targets: Vec<SnapshotModel>,
    /// Whether a change of the table can explain a hold.
    may_hold: bool,
    /// Allows rollbacks, files that are added again, and dropped deletes.
    may_restore_rows: bool,
    /// An expiry leaves a gap if no leader runs, or if a backup is restored.
    may_expire: bool,
}

fn read_files(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let Ok(entries) = fs::read_dir(path) else {
        return Vec::from_iter(fs::read(path).map(|bytes| (path.into(), bytes)));
    };
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths.iter().flat_map(|path| read_files(path)).collect()
}

async fn look_up(node: &TestNode, auditor: &Mutex<Auditor>, key: i64) -> Option<Option<i64>> {
    let sent = auditor.lock().floor;
    let (snapshot, rows) = node.look_up(key).await.ok()?;
    node.process.world.record_event((snapshot, &rows));
    auditor.lock().check_answer(sent, key, snapshot, &rows);
    Some(snapshot.1)
}

impl Simulation {
    fn start_node(&mut self, index: NodeIndex) {
        let process = Process::with_exact_clock(self.world.clone(), index);
        let start = TestNode::start_process(&self.table, process.clone(), ROLES[index]);
        let (services, auditor) = (Arc::<Mutex<_>>::default(), self.auditor.clone());
        let slot = services.clone();
        let client = tokio::spawn(async move {
            let node = Arc::new(start.await);
            *slot.lock() = Some(node.clone());
            let process = &node.process;
            while ROLES[index].contains("serve") {
                sleep(process.world.sample_duration(1..400)).await;
                let (node, auditor) = (node.clone(), auditor.clone());
                let key = process.world.sample_index(KEY_COUNT as usize) as i64;
                process.spawn(Box::pin(async move {
                    look_up(&node, &auditor, key).await;
                }));
            }
        });
        self.nodes[index] = Some(Node {
            process,
            services,
            _client: AbortOnDropHandle::new(client),
        });
    }

    async fn kill_node(&mut self, index: NodeIndex) {
        if let Some(node) = self.nodes[index].take() {
            node.process.set_state(Killed);
            node.services.lock().iter().for_each(|node| node.stop());
        }
        // Its tasks end before anything else uses its disk.
        sleep(Duration::from_millis(1)).await;
    }

    fn read_disk(&self, index: NodeIndex) -> DiskImage {
        let records = self.world.get_disk(index as u64).files.lock().clone();
        (records, read_files(&self.table.get_data_directory(index)))
    }

    fn write_disk(&self, index: NodeIndex, (records, files): DiskImage) {
        *self.world.get_disk(index as u64).files.lock() = records;
        let _ = fs::remove_dir_all(self.table.get_data_directory(index));
        for (path, bytes) in files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    /// Makes the disk of a killed node empty, old or corrupt.
    fn damage_disk(&self, index: NodeIndex) {
        let mut image = match self.world.sample_index(3) {
            0 => DiskImage::default(),
            1 => self.world.sample_item(&self.backups).1[index].clone(),
            _ => self.read_disk(index),
        };
        for (_, bytes) in &mut image.1 {
            if !bytes.is_empty() && self.world.sample_bool(0.2) {
                let position = self.world.sample_index(bytes.len());
                bytes[position] ^= 1;
            }
        }
        self.write_disk(index, image);
    }

    async fn restore_stopped_cluster(&mut self) {
        for index in 0..self.nodes.len() {
            self.kill_node(index).await;
        }
        let backup = &self.world.sample_item(&self.backups).0;
        self.world.restore_store(backup).await;
        for index in 0..self.nodes.len() {
            if self.world.sample_bool(0.7) {
                self.damage_disk(index);
            }
            if self.world.sample_bool(0.7) {
                self.start_node(index);
            }
        }
    }

    /// Loses or corrupts some or all objects, or restores a backup under the running cluster.
    async fn damage_store(&mut self) {
        let world = self.world.clone();
        let Some(rate) = *world.sample_item(&[Some(0.02), Some(0.2), Some(1.0), None]) else {
            // The guarantees exclude a node that is briefly away during a restore.
            self.remove_faults();
            sleep(Duration::from_secs(5)).await;
            return world
                .restore_store(&world.sample_item(&self.backups).0)
                .await;
        };
        world.objects.lock().retain(|_, bytes| {
            if world.sample_bool(rate / 2.0) {
                *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
            }
            !world.sample_bool(rate)
        });
    }

    async fn inject_fault(&mut self) {
        let world = self.world.clone();
        let index = world.sample_index(self.nodes.len());
        let fault = world.sample_index(20);
        tracing::info!(fault, node = index, "injecting");
        match fault {
            0 => self.kill_node(index).await,
            1..=3 => {
                self.kill_node(index).await;
                if fault > 1 {
                    self.damage_disk(index);
                }
                self.start_node(index);
            }
            4 | 5 => self.nodes[index]
                .iter()
                .for_each(|node| node.process.set_state(Paused)),
            6 => world.partition_node(index, self.nodes.len()),
            7 => drop(world.conditions.lock().nodes_without_store.insert(index)),
            8 | 9 => world.conditions.lock().store_fault_rate = [0.02, 0.2][fault - 8],
            10 => world.conditions.lock().network_fault_rate = 0.2,
            11 => {
                let prefix = world.sample_item(&[CATALOG_URL, "s3://lake"]).to_string();
                world.conditions.lock().failing_prefixes.push(prefix);
            }
            12 => self.restore_stopped_cluster().await,
            13 => self.damage_store().await,
            // Longer than a lease, a member's expiry, the purge deadline and the start check's limit.
            14 => sleep(Duration::from_secs(35)).await,
            _ => self.remove_faults(),
        }
    }

    fn remove_faults(&mut self) {
        *self.world.conditions.lock() = Default::default();
        for index in 0..self.nodes.len() {
            match &self.nodes[index] {
                Some(node) => node.process.set_state(Running),
                None => self.start_node(index),
            }
        }
    }

    async fn change_table(&mut self, change: usize) {
        let (world, table) = (&self.world, &mut self.table);
        let key = world.sample_index(KEY_COUNT as usize) as i64;
        let paths = Vec::from_iter(table.model.rows.keys().cloned());
        let path = (!paths.is_empty()).then(|| world.sample_item(&paths).clone());
        match (change, path) {
            (1, Some(path)) => table.delete_positions(&path, &[0]).await,
            (2, Some(_)) => table.delete_equal(0, key).await,
            (3, Some(path)) => drop(table.replace_files(&[path], 1, 0..key + 1).await),
            (4, Some(_)) => table.compact_files(&paths[..paths.len().min(3)]).await,
            (5, Some(_)) if self.may_expire && world.sample_bool(0.3) => {
                table.expire_snapshots().await;
                self.rollback_targets.clear();
                self.may_hold = true;
            }
            (6, Some(_)) if self.may_restore_rows && world.sample_bool(0.7) => {
                let removed_paths = table.list_removed_files().await;
                match world.sample_index(3) {
                    0 if !removed_paths.is_empty() => {
                        let path = world.sample_item(&removed_paths);
                        table.add_file_again(path).await
                    }
                    1 if table.drop_last_delete().await => {}
                    _ => {
                        let target = world.sample_item(&self.rollback_targets);
                        table.roll_back(target).await
                    }
                }
                self.may_hold = true;
            }
            _ => {
                let file_count = *world.sample_item(&[1, 1, 2, 12]);
                table.append_files(file_count, key / 2..key + 1).await;
            }
        }
        let (model, commits) = (&table.model, &mut self.auditor.lock().commits);
        if commits
            .iter()
            .all(|old| old.snapshot_id != model.snapshot_id)
        {
            commits.push(model.clone());
        }
        tracing::info!(change, commit = commits.len() - 1, ?model.snapshot_id, "changed the table");
        self.rollback_targets.push(model.clone());
    }

    /// Ends the faults. Only a lost ledger, restored rows or a gap may need the operator.
    async fn check_convergence(&mut self) {
        self.remove_faults();
        self.change_table(0).await;
        let has_waived = Cell::new(false);
        let expected = Some(self.table.model.snapshot_id);
        for (index, node) in self.nodes.iter().flatten().enumerate() {
            let get_services = || node.services.lock().clone();
            wait_until("the node has started", async || get_services().is_some()).await;
            let node = get_services().unwrap();
            let serves_commit = async || {
                if self.run_operator_command(&node).await {
                    has_waived.set(true);
                }
                let lookups = (0..KEY_COUNT).map(|key| look_up(&node, &self.auditor, key));
                let snapshots = futures::future::join_all(lookups).await;
                sleep(Duration::from_millis(500)).await;
                snapshots.iter().all(|snapshot| *snapshot == expected)
            };
            if ROLES[index].contains("serve") {
                wait_until(&format!("node {index} serves the commit"), serves_commit).await;
            }
        }
        if has_waived.get() {
            // The guarantees exclude a backup from before an acceptance.
            self.backups.clear();
            self.may_hold = false;
        }
    }

    /// Runs the command that the status of `node` names, if any. Returns whether it did.
    async fn run_operator_command(&self, node: &TestNode) -> bool {
        let presence = self.table.open_ledger().find_presence().await;
        // An error means that the head is corrupt too.
        if !matches!(presence, Ok(LedgerPresence::Present)) {
            let is_reported = node.is_blocked_by("unformatted");
            if is_reported {
                self.auditor.lock().record_acceptance();
                self.table.format_store().await;
            }
            return is_reported;
        }
        if self.may_hold
            && node.is_blocked_by("rollback")
            && let Some(rollback) = self.table.find_rollback().await
        {
            self.auditor.lock().record_acceptance();
            rollback.accept().await.unwrap();
            return true;
        }
        false
    }
}

/// Returns a digest of the time and content of every request and answer.
async fn simulate_seed(seed: u64) -> u64 {
    let mut table = TestTable::create_in(World::start(seed)).await;
    if seed % 2 == 1 {
        let index = &mut table.config.indexes[0];
        (index.included_columns, index.max_included_percent) = (vec!["time".into()], 1_000.0);
    }
    // All steps of these seeds overlap with the next one.
    table.config.min_overlapping_cost_bytes = (seed / 12 % 2 == 1).then_some(0);
    let world = table.world.clone();
    let mut simulation = Simulation {
        world: world.clone(),
        table,
        auditor: Arc::default(),
        nodes: Vec::from_iter((0..2 + world.sample_index(4)).map(|_| None)),
        backups: Vec::new(),
        rollback_targets: Vec::new(),
        may_hold: false,
        may_restore_rows: !seed.is_multiple_of(3),
        may_expire: seed % 4 >= 2,
    };
    simulation.auditor.lock().commits.push(Default::default());
    simulation.check_convergence().await;
    for step in 1..=STEPS_PER_SEED {
        let disks = (0..simulation.nodes.len()).map(|index| simulation.read_disk(index));
        let backup = (world.objects.lock().clone(), disks.collect());
        simulation.backups.push(backup);
        simulation.change_table(world.sample_index(8)).await;
        sleep(world.sample_duration(1..4000)).await;
        simulation.inject_fault().await;
        sleep(world.sample_duration(1..4000)).await;
        if step % 15 == 0 {
            simulation.check_convergence().await;
        }
    }
    assert_eq!(world.auditor.lock().violations.first(), None);
    let answer_count = simulation.auditor.lock().get_answer_count();
    println!("{answer_count} answers in {:?}", world.started_at.elapsed());
    world.trace.lock().finish()
}

#[test]
fn answers_are_exact_under_faults_and_the_cluster_recovers() {
    simulate_seeds(DEFAULT_SEEDS, simulate_seed);
}

#[test]
#[cfg(target_os = "linux")]
fn equal_seeds_give_equal_traces() {
    let test_name = "answers_are_exact_under_faults";
    let digests = [0, 1, 0, 1].map(|seed| std::thread::spawn(move || run_seed(test_name, seed)));
    let digests = digests.map(|thread| thread.join().unwrap());
    assert_eq!(digests[..2], digests[2..]);
    assert_ne!(digests[0], digests[1]);
}

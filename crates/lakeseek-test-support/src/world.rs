//! The simulated clocks, store and network that each process's `Environment` is made of.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::future::BoxFuture;
use lakeseek_cluster::rpc::{Reply, Router, Transport};
use lakeseek_cluster::{BootTime, Cluster, Environment, Runtime, Store};
use lakeseek_runtime::Source;
use lakeseek_storage::{ETag, JumpDetector, MissedTime, StoreActivity, StoreClock};
use lakeseek_types::{NodeId, NodeInfo, Roles};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::auditor::Auditor;
use crate::determinism::install_source;
use crate::executor::{Executor, ProcessId, ProcessState};

pub const INDEX_STORE: &str = "s3://index";
pub const HEAD_PATH: &str = "indexes/history/head";
const CONNECTION_REFUSED: &str = "connection refused";
const THROTTLED: &str = "status 503: SlowDown";
/// The storage client's retries of a throttled read.
const READ_RETRY_DELAYS_MS: [u64; 5] = [100, 150, 200, 250, 300];
const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
/// No write to the store takes effect later than this after its start.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(6);

pub type NodeIndex = usize;
pub type Objects = BTreeMap<String, Bytes>;

/// A fault of some requests of one node to the index store.
#[derive(Clone, Copy, Debug)]
pub struct PartialFault {
    pub operation: Operation,
    /// It affects the objects whose path in the index store contains this.
    pub path_part: &'static str,
    /// It spares writes of fewer bytes. A read counts as none.
    pub min_bytes: usize,
    pub effect: FaultEffect,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug)]
pub enum FaultEffect {
    Error,
    LostRequest,
    /// The request takes effect, and its reply takes this much longer.
    LateReply(Duration),
}

/// The faults in effect.
#[derive(Default)]
pub struct Conditions {
    /// The probability of each of: a failed request, a lost reply, a flipped bit, a false conflict.
    pub store_fault_rate: f64,
    /// The probability that a message is lost, and that it is delayed by up to 3 s.
    pub network_fault_rate: f64,
    /// Each message from or to one of these nodes takes up to that much longer.
    pub max_message_delays_ms: BTreeMap<NodeIndex, u64>,
    pub is_catalog_down: bool,
    /// Whether the conditional writes of the cluster's objects fail.
    pub refuses_writes: bool,
    pub refuses_head_writes: bool,
    /// Is added to the latency of each request to the store.
    pub store_delay: Duration,
    /// What the store asks of its clients. It is not enforced.
    pub min_read_interval: Duration,
    /// A read of the head is throttled if the store admitted another one this recently.
    pub head_admission_interval: Duration,
    /// Requests fail for the URLs that start with one of these.
    pub failing_prefixes: Vec<String>,
    /// Requests for the URLs that start with one of these take that much longer.
    pub slow_prefixes: Vec<(String, Duration)>,
    /// Requests of these nodes for Parquet files take that much longer.
    pub data_file_delays: BTreeMap<NodeIndex, Duration>,
    pub nodes_without_store: BTreeSet<NodeIndex>,
    pub partial_faults: BTreeMap<NodeIndex, PartialFault>,
    /// Whether the reads of those nodes fail even if the store returns before the reply.
    pub loses_read_requests: bool,
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(NodeIndex, NodeIndex)>,
    pub wall_clock_errors_s: BTreeMap<NodeIndex, f64>,
    /// Time that a process's monotonic clock did not count.
    pub uncounted_time: BTreeMap<ProcessId, Duration>,
    /// How far the `Date` of the index store is ahead.
    pub store_clock_error: Duration,
}

#[derive(Default)]
pub struct Traffic {
    pub read_counts: BTreeMap<String, u64>,
    pub write_count: u64,
    pub head_reads_by_second: BTreeMap<u64, u64>,
    pub calls_by_receiver: BTreeMap<NodeIndex, u64>,
    pub reply_bytes: u64,
    pub connections: BTreeSet<(NodeIndex, NodeIndex)>,
}

pub struct World {
    pub executor: Arc<Executor>,
    pub started_at: Instant,
    pub random: Mutex<StdRng>,
    /// The index store.
    pub objects: Mutex<Objects>,
    next_head_admission: Mutex<Instant>,
    pub(crate) table_objects: Mutex<Objects>,
    pub(crate) write_times: Mutex<BTreeMap<String, DateTime<Utc>>>,
    pub disks: Mutex<BTreeMap<NodeId, Arc<Disk>>>,
    pub endpoints: Mutex<BTreeMap<NodeIndex, (ProcessId, Arc<Router>)>>,
    pub conditions: Mutex<Conditions>,
    pub traffic: Mutex<Traffic>,
    pub auditor: Mutex<Auditor>,
    /// A digest of the time and content of every write and call.
    pub trace: Mutex<DefaultHasher>,
}

impl World {
    pub fn new(executor: Arc<Executor>, seed: u64) -> Self {
        Self {
            executor,
            started_at: Instant::now(),
            random: Mutex::new(StdRng::seed_from_u64(seed)),
            objects: Mutex::default(),
            next_head_admission: Mutex::new(Instant::now()),
            table_objects: Mutex::default(),
            write_times: Mutex::default(),
            disks: Mutex::default(),
            endpoints: Mutex::default(),
            conditions: Mutex::default(),
            traffic: Mutex::default(),
            auditor: Mutex::default(),
            trace: Mutex::default(),
        }
    }

    /// Starts the only world of the current runtime, whose clock must be paused, and makes it the
    /// thread's source of time and randomness.
    pub fn start(seed: u64) -> Arc<Self> {
        let world = Arc::new(Self::new(Arc::default(), seed));
        install_source(Process::with_exact_clock(world.clone(), NodeIndex::MAX));
        tokio::spawn(
            world
                .executor
                .clone()
                .run(seed, std::future::pending::<()>()),
        );
        world
    }

    /// Returns whether a read of the head that arrives now is within the rate limit.
    fn admit_head_read(&self) -> bool {
        let (now, mut next_admission) = (Instant::now(), self.next_head_admission.lock());
        let is_admitted = now >= *next_admission;
        if is_admitted {
            *next_admission = now + self.conditions.lock().head_admission_interval;
        }
        is_admitted
    }

    pub fn get_disk(&self, id: NodeId) -> Arc<Disk> {
        self.disks.lock().entry(id).or_default().clone()
    }

    /// First waits for the writes of killed nodes.
    pub async fn restore_store(&self, backup: &Objects) {
        sleep(MAX_WRITE_DELAY).await;
        *self.objects.lock() = backup.clone();
        self.auditor.lock().record_restore();
    }

    /// Blocks a node's outgoing messages, its incoming ones, or both.
    pub fn partition_node(&self, node: NodeIndex, node_count: usize) {
        let directions = self.sample_item(&[0..1, 1..2, 0..2]).clone();
        let links = &mut self.conditions.lock().blocked_links;
        for peer in 0..node_count {
            links.extend(&[(node, peer), (peer, node)][directions.clone()]);
        }
    }

    pub fn sample_bool(&self, probability: f64) -> bool {
        self.random.lock().random_bool(probability)
    }

    pub fn sample_index(&self, count: usize) -> usize {
        self.random.lock().random_range(0..count)
    }

    pub fn sample_item<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.sample_index(items.len())]
    }

    pub fn sample_duration(&self, range_ms: Range<u64>) -> Duration {
        Duration::from_millis(self.random.lock().random_range(range_ms))
    }

    /// Returns the delays before and after a request takes effect: 15-40 ms in total, or
    /// 200-1,000 ms for 1% of requests. A faulty request can outlast its caller's timeout.
    fn sample_store_delays(&self) -> (Duration, Duration) {
        let range_ms = match (self.sample_store_fault(), self.sample_bool(0.01)) {
            (true, _) => 15..6000,
            (false, true) => 200..1001,
            (false, false) => 15..41,
        };
        let total = self.sample_duration(range_ms) + self.conditions.lock().store_delay;
        let before = self.sample_duration(1..total.as_millis() as u64);
        (before, total - before)
    }

    fn sample_store_fault(&self) -> bool {
        self.sample_bool(self.conditions.lock().store_fault_rate)
    }

    /// Waits for a message's transit. Returns false if it is lost.
    async fn transmit_message(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        let fault_rate = self.conditions.lock().network_fault_rate;
        let limit_ms = if self.sample_bool(fault_rate) {
            3000
        } else {
            let delays_ms = &self.conditions.lock().max_message_delays_ms;
            let delay_ms = delays_ms.get(&sender).max(delays_ms.get(&receiver));
            2 + delay_ms.unwrap_or(&0)
        };
        sleep(self.sample_duration(1..limit_ms)).await;
        !self.sample_bool(fault_rate)
            && !self
                .conditions
                .lock()
                .blocked_links
                .contains(&(sender, receiver))
    }

    pub fn record_event(&self, event: impl Hash) {
        (self.started_at.elapsed(), event).hash(&mut *self.trace.lock());
    }
}

/// Like S3's, the ETag depends only on the content, so a restored object has its old one.
pub(crate) fn compute_etag(bytes: &Bytes) -> ETag {
    ETag(xxhash_rust::xxh3::xxh3_64(bytes).to_string())
}

/// A node's local disk, which has one writer.
#[derive(Default)]
pub struct Disk {
    pub files: Mutex<Objects>,
    pub is_full: Mutex<bool>,
}

#[async_trait]
impl Store for Disk {
    async fn read(&self, path: &str) -> Result<Option<(Bytes, ETag)>, String> {
        let files = self.files.lock();
        Ok(files
            .get(path)
            .map(|bytes| (bytes.clone(), compute_etag(bytes))))
    }

    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        _: Option<ETag>,
    ) -> Result<Option<ETag>, String> {
        if *self.is_full.lock() {
            return Err("the disk is full".into());
        }
        let etag = compute_etag(&bytes);
        self.files.lock().insert(path.into(), bytes);
        Ok(Some(etag))
    }
}

/// One run of one node.
#[derive(Clone)]
pub struct Process {
    pub world: Arc<World>,
    pub id: ProcessId,
    pub node: NodeIndex,
    clock_rate: f64,
    clock_offset: Duration,
    data_store: Arc<Mutex<(StoreClock, Option<StoreActivity>)>>,
    index_store_clock: Arc<(MissedTime, Mutex<JumpDetector>)>,
}

impl Process {
    pub fn new(world: Arc<World>, node: NodeIndex) -> Self {
        Self {
            id: world.executor.add_process(),
            node,
            // Just inside the 1% that the protocol allows between two nodes.
            clock_rate: [0.9955, 1.0, 1.0045][world.sample_index(3)],
            clock_offset: world.sample_duration(60_000..1_000_000_000),
            data_store: Arc::default(),
            index_store_clock: Arc::default(),
            world,
        }
    }

    /// Its clocks agree with those that code outside `lakeseek-cluster` reads from the thread.
    pub fn with_exact_clock(world: Arc<World>, node: NodeIndex) -> Self {
        Self {
            clock_rate: 1.0,
            clock_offset: Duration::from_secs(3600),
            ..Self::new(world, node)
        }
    }

    pub fn describe_node(&self, id: NodeId, roles: Roles) -> NodeInfo {
        NodeInfo {
            id,
            url: format!("http://node-{}.example:7070", self.node),
            rpc_address: self.node.to_string(),
            zone: String::new(),
            roles,
        }
    }

    /// The process receives calls from now on.
    pub fn join_cluster(&self, info: NodeInfo) -> impl Future<Output = Cluster> + use<> {
        let (process, router) = (Arc::new(self.clone()), Arc::<Router>::default());
        let endpoint = (self.id, router.clone());
        self.world.endpoints.lock().insert(self.node, endpoint);
        let environment = Environment {
            runtime: process.clone(),
            store: process.clone(),
            disk: Some(self.world.get_disk(info.id)),
            lock_id: info.id,
            transport: process,
            router,
        };
        Cluster::start_in(info, environment)
    }

    /// Makes a range read, of which only the `Date` matters.
    pub async fn read_data(&self) {
        let (sent_at, (before, after)) = (self.now(), self.world.sample_store_delays());
        if let Some(activity) = &mut self.data_store.lock().1 {
            activity.last_request_at = sent_at;
        }
        let date = Duration::from_secs((self.world.started_at.elapsed() + before).as_secs());
        sleep(before + after).await;
        let (clock, activity) = &mut *self.data_store.lock();
        if let Some(reading) = clock.record_reply(date, sent_at, self.now()) {
            StoreActivity::add_reading(activity, reading);
        }
    }

    pub fn set_state(&self, state: ProcessState) {
        self.world.executor.set_state(self.id, state);
    }

    pub fn is_running(&self) -> bool {
        self.world.executor.get_state(self.id) == ProcessState::Running
    }

    /// The executor cannot stop the tasks that Tokio runs, so their requests stop here.
    async fn wait_until_running(&self) {
        if !self.is_running() {
            let (sender, resumed) = oneshot::channel();
            self.spawn(Box::pin(async { sender.send(()).unwrap_or_default() }));
            if resumed.await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// `apply` runs at the store, even if the caller has timed out or been killed by then.
    pub(crate) async fn send_store_request<T: Send + 'static>(
        &self,
        apply: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, String> {
        self.wait_until_running().await;
        let (process, (sender, reply)) = (self.clone(), oneshot::channel());
        self.world.executor.spawn(None, async move {
            let (before, after) = process.world.sample_store_delays();
            sleep(before).await;
            let result = process.check_store_connection().map(|()| apply(&process));
            sleep(after).await;
            let _ = sender.send(process.check_store_connection().and(result));
        });
        let result = reply.await.unwrap();
        self.wait_until_running().await;
        result
    }

    /// Runs `request`, an `operation` of `byte_count` bytes on `path` in the index store, unless this
    /// node's partial fault prevents it.
    pub(crate) async fn apply_partial_fault<T>(
        &self,
        (operation, path, byte_count): (Operation, &str, usize),
        request: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        let fault = (self.world.conditions.lock().partial_faults.get(&self.node)).copied();
        let fault = fault.filter(|fault| {
            fault.operation == operation
                && path.contains(fault.path_part)
                && byte_count >= fault.min_bytes
        });
        match fault.map(|fault| fault.effect) {
            None => request.await,
            Some(FaultEffect::Error) => {
                sleep(self.world.sample_store_delays().0).await;
                Err("injected error of this node".into())
            }
            Some(FaultEffect::LostRequest) => std::future::pending().await,
            Some(FaultEffect::LateReply(delay)) => {
                let result = request.await;
                sleep(delay).await;
                result
            }
        }
    }

    fn check_store_connection(&self) -> Result<(), String> {
        let is_cut_off = self
            .world
            .conditions
            .lock()
            .nodes_without_store
            .contains(&self.node);
        if is_cut_off || self.world.sample_store_fault() {
            return Err("injected store error".into());
        }
        Ok(())
    }

    fn apply_write(&self, path: String, bytes: Bytes, expected: Option<ETag>) -> Option<ETag> {
        let mut objects = self.world.objects.lock();
        if objects.get(&path).map(compute_etag) != expected || self.world.sample_store_fault() {
            return None;
        }
        self.world.record_event(&bytes);
        if path == HEAD_PATH {
            self.world.auditor.lock().record_head_write(&bytes);
        }
        let etag = compute_etag(&bytes);
        objects.insert(path, bytes);
        Some(etag)
    }

    /// Returns `None` if the request or the reply is lost.
    async fn deliver_call(
        &self,
        receiver: NodeIndex,
        method: u8,
        request: Bytes,
    ) -> Option<Result<Reply, String>> {
        let world = &self.world;
        world
            .transmit_message(self.node, receiver)
            .await
            .then_some(())?;
        let endpoint = world.endpoints.lock().get(&receiver).cloned();
        let Some((process, router)) =
            endpoint.filter(|(id, _)| world.executor.get_state(*id) != ProcessState::Killed)
        else {
            return Some(Err(CONNECTION_REFUSED.into()));
        };
        world.record_event((self.node, receiver, &request));
        let (sender, reply) = oneshot::channel();
        world.executor.spawn(Some(process), async move {
            drop(sender.send(router.dispatch(method, request).await))
        });
        let reply: Reply = reply.await.ok()?;
        {
            let mut traffic = world.traffic.lock();
            *traffic.calls_by_receiver.entry(receiver).or_default() += 1;
            traffic.reply_bytes += reply.as_ref().map_or(0, Bytes::len) as u64;
            traffic.connections.insert((self.node, receiver));
        }
        world
            .transmit_message(receiver, self.node)
            .await
            .then_some(Ok(reply))
    }
}

impl Source for Process {
    fn now(&self) -> BootTime {
        let uncounted = self
            .world
            .conditions
            .lock()
            .uncounted_time
            .get(&self.id)
            .copied();
        let elapsed = self.world.started_at.elapsed() - uncounted.unwrap_or_default();
        BootTime::default() + self.clock_offset + elapsed.mul_f64(self.clock_rate)
    }

    fn get_unix_time(&self) -> Duration {
        let error_s = self
            .world
            .conditions
            .lock()
            .wall_clock_errors_s
            .get(&self.node)
            .copied();
        let exact = START_UNIX_TIME + self.world.started_at.elapsed();
        error_s.map_or(exact, |error_s| {
            Duration::from_secs_f64(exact.as_secs_f64() + error_s)
        })
    }

    fn generate_random(&self) -> u64 {
        self.world.random.lock().random()
    }
}

impl Runtime for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.executor.spawn(Some(self.id), task);
    }
}

#[async_trait]
impl Store for Process {
    fn get_activity(&self) -> Option<StoreActivity> {
        self.data_store.lock().1
    }

    fn get_missed_time(&self) -> Duration {
        self.index_store_clock.0.get_total()
    }

    fn get_min_read_interval(&self) -> Duration {
        self.world.conditions.lock().min_read_interval
    }

    async fn read(&self, path: &str) -> Result<Option<(Bytes, ETag)>, String> {
        for delay_ms in READ_RETRY_DELAYS_MS {
            match self.read_without_retries(path).await {
                Err(error) if error == THROTTLED => sleep(Duration::from_millis(delay_ms)).await,
                result => return result,
            }
        }
        self.read_without_retries(path).await
    }

    async fn read_without_retries(&self, path: &str) -> Result<Option<(Bytes, ETag)>, String> {
        let world = &self.world;
        *world
            .traffic
            .lock()
            .read_counts
            .entry(path.into())
            .or_default() += 1;
        if path == HEAD_PATH {
            let second = world.started_at.elapsed().as_secs();
            *world
                .traffic
                .lock()
                .head_reads_by_second
                .entry(second)
                .or_default() += 1;
        }
        let (sent_at, (before, after)) = (self.now(), world.sample_store_delays());
        sleep(before).await;
        if path == HEAD_PATH && !world.admit_head_read() {
            sleep(after).await;
            return Err(THROTTLED.into());
        }
        let is_request_lost = {
            let conditions = world.conditions.lock();
            conditions.loses_read_requests && conditions.nodes_without_store.contains(&self.node)
        };
        if is_request_lost {
            sleep(after).await;
            return Err("the store is unreachable".into());
        }
        let object = world.objects.lock().get(path).cloned();
        if let Some(head) = object.as_ref().filter(|_| path == HEAD_PATH) {
            world.auditor.lock().record_head_read(head);
        }
        let date = world.started_at.elapsed() + world.conditions.lock().store_clock_error;
        sleep(after).await;
        let connection = async { self.check_store_connection() };
        self.apply_partial_fault((Operation::Read, path, 0), connection)
            .await?;
        let (date, (missed_time, detector)) = (date.as_secs(), &*self.index_store_clock);
        let date = Duration::from_secs(date);
        (detector.lock()).record_reply(missed_time, date, sent_at, self.now());
        Ok(object.map(|stored| {
            let mut bytes = stored.to_vec();
            if world.sample_store_fault() {
                bytes[world.sample_index(stored.len())] ^= 1;
            }
            (bytes.into(), compute_etag(&stored))
        }))
    }

    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        expected: Option<ETag>,
    ) -> Result<Option<ETag>, String> {
        self.world.traffic.lock().write_count += 1;
        let is_refused = {
            let conditions = self.world.conditions.lock();
            conditions.refuses_writes || conditions.refuses_head_writes && path == HEAD_PATH
        };
        if is_refused {
            sleep(self.world.sample_store_delays().0).await;
            return Err("the store refuses writes".into());
        }
        let (description, path) = ((Operation::Write, path, bytes.len()), path.to_owned());
        let request = self.send_store_request(|process| process.apply_write(path, bytes, expected));
        self.apply_partial_fault(description, request).await
    }
}

impl Transport for Process {
    fn send(
        &self,
        address: &str,
        method: u8,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Reply, String>> {
        let (process, receiver) = (self.clone(), address.parse().unwrap());
        let (sender, reply) = oneshot::channel();
        let was_running = self.is_running();
        self.world.executor.spawn(None, async move {
            if !was_running {
                process.wait_until_running().await;
            }
            let _ = sender.send(process.deliver_call(receiver, method, request).await);
        });
        Box::pin(async {
            match reply.await {
                Ok(Some(result)) => result,
                _ => std::future::pending().await,
            }
        })
    }
}

//! Reads and decodes the rows of entries, in bounded memory.
//!
//! All ranges are read in one round, unless they need much of the memory budget; such a
//! lookup takes several rounds. A small lookup is woken once, after its last read, and then decodes
//! everything. In a larger one, each [`DecodeTask`] runs as soon as its own bytes have arrived: in
//! short turns on a serving thread, or in the background if it would delay other lookups. A lookup
//! that cannot meet the latency target also reads there, over connections of its own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakeseek_runtime::box_future;
use lakeseek_storage::{LookupClass, PendingReads, RangeReader, ReadPlan};
use lakeseek_types::ProbeHit;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::admission::Admission;
use crate::background_queue::BackgroundQueue;
use crate::cost::{Cost, MAX_INLINE_TIME, Priority};
use crate::decode_queue::DecodeQueue;
use crate::decode_rate::{DecodeRate, run_timed_task};
use crate::decode_schedule::TurnRequest;
use crate::decode_task::{DecodeTask, DecodedRun, plan_tasks};
use crate::error::{ErrorCode, Result};
use crate::memory::{RoundMemory, RoundSize};
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;
use crate::{Operation, Query, QueryLimits, QuerySettings};

/// The connections that short lookups can always spare. A batch of more reads would make them wait for
/// handshakes, so it counts as long, and uses the connections and threads of long lookups.
const MAX_SHORT_BATCH_READ_COUNT: usize = 32;
/// A turn on a serving thread starts no task after this time. I/O and timers wait for the turn.
const TIME_SLICE: Duration = Duration::from_micros(300);
/// A longer task would delay the hedges of other lookups too much, and runs in the background. There
/// it gets a tenth of a busy core, so its lookup is often late.
const MAX_INLINE_TASK_TIME: Duration = Duration::from_millis(6);
/// A background thread can wait for seconds beside serving threads that are merely busy, and a
/// postponed lookup for long.
const MAX_COUNTED_WAIT: Duration = Duration::from_millis(50);
/// The reads of a long lookup wake it this often, because each time takes two context switches.
const LONG_ROUND_WAKEUP_COUNT: usize = 16;

/// Shared by all indexes of a node.
pub(crate) struct Fetcher {
    pub(crate) reader: RangeReader,
    /// Runs on `background`.
    long_reader: RangeReader,
    background: Handle,
    pub(crate) admission: Arc<Admission>,
    decode_queue: Arc<DecodeQueue>,
    background_queue: BackgroundQueue,
    decode_rate: Arc<Mutex<DecodeRate>>,
    pub limits: QueryLimits,
}

/// Names an entry of a prepared lookup.
#[derive(Clone, Copy)]
pub(crate) struct HitIndex {
    pub history: usize,
    pub hit: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct FetchReport {
    pub entry_count: usize,
    /// When the last read arrived.
    pub read_end: Instant,
    /// For sorting and encoding the decoded rows.
    pub priority: Priority,
    pub class: LookupClass,
}

/// The tasks of one round, before its reads start.
struct PlannedRound {
    tasks: Vec<DecodeTask>,
    plan: ReadPlan,
    request_targets: RequestTargets,
}

/// For each request, the indexes of its task and of its range in that task.
type RequestTargets = SmallVec<[(usize, usize); 4]>;

/// The tasks of one round, from the start of its reads.
struct Round {
    reads: PendingReads,
    request_targets: RequestTargets,
    /// With whether each runs in the background. `None` once a task is ready.
    waiting_tasks: Vec<Option<(DecodeTask, bool)>>,
    /// The ready tasks that run on a serving thread, and those that run in the background.
    short_tasks: VecDeque<DecodeTask>,
    long_tasks: Vec<DecodeTask>,
    /// Of the tasks that have yet to run on a serving thread.
    remaining_work_bytes: u64,
    decode_rate: DecodeRate,
    decode_time: Duration,
    /// Whether all tasks run in the background, where they also use idle cores.
    has_long_decoding: bool,
}

/// Passes decoded runs on in their order.
struct OrderedOutput<F> {
    consume: F,
    next_position: usize,
    /// Those after `next_position`.
    held_runs: VecDeque<Option<DecodedRun>>,
    byte_count: usize,
}

impl Fetcher {
    pub fn new(
        [reader, long_reader]: [RangeReader; 2],
        decode_queue: Arc<DecodeQueue>,
        admission: Arc<Admission>,
        background: Handle,
        settings: &QuerySettings,
    ) -> Self {
        Self {
            reader,
            long_reader,
            admission,
            decode_queue,
            background_queue: BackgroundQueue::new(background.clone()),
            background,
            decode_rate: Arc::new(Mutex::new(DecodeRate::INITIAL)),
            limits: settings.limits.clone(),
        }
    }

    /// Passes the matching rows of `hits` to `consume`, in order, with the history's index.
    pub(crate) async fn fetch_rows(
        &self,
        reader: IndexReader<'_>,
        lookup: &Arc<PreparedLookup>,
        hits: Vec<HitIndex>,
        consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        let (query, decode_rate) = (reader.query, *self.decode_rate.lock());
        let tasks = plan_tasks(
            lookup,
            &query.memory,
            &hits,
            decode_rate.estimate_bytes(MAX_INLINE_TIME),
        )?;
        let max_read_bytes = self.limits.max_read_memory.as_u64() / 2;
        let rounds = split_into_rounds(tasks, max_read_bytes, query.memory.get_max_round_bytes());
        let rounds = Vec::from_iter(rounds.into_iter().map(|tasks| self.plan_reads(tasks)));
        reader.charge_reads(rounds.iter().map(|round| round.plan.count_reads()).sum())?;
        let _memory = self.admit_rounds(query, &rounds, decode_rate).await?;
        let mut output = OrderedOutput {
            consume,
            next_position: 0,
            held_runs: VecDeque::new(),
            byte_count: 0,
        };
        let (mut read_end, mut class) = (lookup.probe_end, LookupClass::default());
        for round in rounds {
            let reads = self
                .fetch_round(query, round, decode_rate, &mut output)
                .await?;
            read_end = reads.get_last_arrival();
            class = class.max(reads.class);
        }
        Ok(FetchReport {
            entry_count: hits.len(),
            read_end,
            class,
            priority: Priority::choose(0, output.byte_count as u64),
        })
    }

    /// Starts the reads of an admitted round. They count against `limits.max_read_memory` until the
    /// permit is dropped.
    pub(crate) async fn start_reads(
        &self,
        query: &Query,
        plan: ReadPlan,
        decode_time: Duration,
    ) -> Result<(PendingReads, OwnedSemaphorePermit)> {
        if !query.has_started_reads.load(Relaxed) {
            self.select_reader(query).admit_lookup(&plan)?;
            query.has_started_reads.store(true, Relaxed);
        }
        let reservation = self.limits.reserve_read_memory(plan.byte_count());
        let activity = "waiting for limits.max_read_memory";
        let permit = query
            .limit_to_deadline(ErrorCode::Overloaded, activity, async {
                Ok(reservation.await)
            })
            .await?;
        let options = query.build_read_options();
        let _runtime = query.is_long().then(|| self.background.enter());
        let reader = self.select_reader(query);
        let reads = reader.start_reads(plan, &options, decode_time)?;
        Ok((reads, permit))
    }

    /// Returns the round's reads, which have all arrived.
    async fn fetch_round(
        &self,
        query: &Query,
        round: PlannedRound,
        decode_rate: DecodeRate,
        output: &mut OrderedOutput<impl FnMut(usize, RecordBatch) -> Result<()>>,
    ) -> Result<PendingReads> {
        let PlannedRound {
            tasks,
            plan,
            request_targets,
        } = round;
        let decode_time = decode_rate.estimate_time(tasks.iter().map(|task| task.work_bytes).sum());
        let (reads, _memory) = self.start_reads(query, plan, decode_time).await?;
        let started_at = reads.get_last_arrival();
        let mut round = Round {
            reads,
            request_targets,
            waiting_tasks: Vec::with_capacity(tasks.len()),
            short_tasks: VecDeque::new(),
            long_tasks: Vec::new(),
            remaining_work_bytes: 0,
            decode_rate,
            decode_time,
            has_long_decoding: !self.admission.is_short(Cost {
                read_count: 0,
                decode_time,
            }),
        };
        tasks.into_iter().for_each(|task| round.add_task(task));
        match timeout_at(query.deadline, self.run_round(query, &mut round, output)).await {
            Ok(result) => result.map(|()| round.reads),
            Err(_) => Err(match round.reads.build_timeout_error() {
                Some(error) if !query.is_long() || !query.is_late_start(started_at) => error.into(),
                Some(_) => query.build_timeout_error(ErrorCode::Timeout, "reading many row groups"),
                None => query.build_timeout_error(ErrorCode::Timeout, "decoding"),
            }),
        }
    }

    /// Charges the estimated CPU time and memory of `rounds`, or refuses the lookup.
    async fn admit_rounds(
        &self,
        query: &Query,
        rounds: &[PlannedRound],
        decode_rate: DecodeRate,
    ) -> Result<RoundMemory> {
        let (mut max_size, mut row_bytes, mut work_bytes) = (RoundSize::default(), 0_u64, 0);
        for round in rounds {
            let mut size = estimate_size(&round.tasks);
            size.read_bytes = round.plan.byte_count();
            max_size.include_size(size);
            row_bytes = row_bytes.saturating_add(size.row_bytes);
            work_bytes += round.tasks.iter().map(|task| task.work_bytes).sum::<u64>();
        }
        query.memory.limit_row_estimate(&mut max_size);
        let kept_bytes = match query.operation {
            Operation::Rows | Operation::Batch => {
                row_bytes.min(self.limits.max_response_size.as_u64())
            }
            Operation::Aggregate | Operation::Summary => 0,
        };
        let cost = Cost {
            read_count: rounds.iter().map(|round| round.plan.count_reads()).sum(),
            decode_time: decode_rate.estimate_time(work_bytes),
        };
        self.admit_work(query, cost, max_size, kept_bytes).await
    }

    /// Admits work of `cost` in rounds of `size`, after which `kept_bytes` of rows remain.
    pub(crate) async fn admit_work(
        &self,
        query: &Query,
        cost: Cost,
        size: RoundSize,
        kept_bytes: u64,
    ) -> Result<RoundMemory> {
        let is_short = self.admission.is_short(cost)
            && (query.operation != Operation::Batch
                || cost.read_count <= MAX_SHORT_BATCH_READ_COUNT);
        query.charge_large_slot(cost.estimate_cpu_time(), is_short)?;
        if let Some(permit) = query.permit.get() {
            permit.charge_work(query.deadline, cost, is_short)?;
        }
        let max_wait = self.admission.get_max_wait(query.deadline, is_short);
        query.memory.reserve_round(size, kept_bytes, max_wait).await
    }

    /// Reports that the answer of a lookup with reads is ready, which hedging learns from.
    pub(crate) fn record_answer(&self, query: &Query, report: FetchReport) {
        let reader = self.select_reader(query);
        reader.record_answer(&query.build_read_options(), report.read_end, report.class);
    }

    fn select_reader(&self, query: &Query) -> &RangeReader {
        match query.is_long() {
            true => &self.long_reader,
            false => &self.reader,
        }
    }

    /// An optional task gets its ranges only if the other tasks' reads span them.
    fn plan_reads(&self, mut tasks: Vec<DecodeTask>) -> PlannedRound {
        let (mut targets, mut requests) = (RequestTargets::new(), SmallVec::<[_; 4]>::new());
        for (index, task) in tasks.iter().enumerate() {
            if !task.is_optional() {
                targets.extend((0..task.list_requests().len()).map(|range| (index, range)));
                requests.extend(task.list_requests());
            }
        }
        let mut plan = self.reader.plan_reads(&requests);
        for (index, task) in tasks.iter_mut().enumerate() {
            if !task.is_optional() {
                continue;
            }
            let requests = Vec::from_iter(task.list_requests());
            if plan.add_if_spanned(&requests) {
                targets.extend((0..requests.len()).map(|range| (index, range)));
            } else {
                task.omit_ranges();
            }
        }
        PlannedRound {
            tasks,
            plan,
            request_targets: targets,
        }
    }

    async fn run_round(
        &self,
        query: &Query,
        round: &mut Round,
        output: &mut OrderedOutput<impl FnMut(usize, RecordBatch) -> Result<()>>,
    ) -> Result<()> {
        let (queue, mut background_tasks) = (&self.decode_queue, None);
        let min_request_count = match query.is_long() {
            true => round
                .request_targets
                .len()
                .div_ceil(LONG_ROUND_WAKEUP_COUNT),
            false => 1,
        };
        // For turns, after the last read.
        let mut final_wait = None::<Duration>;
        let mut has_turn = round.decode_time <= MAX_INLINE_TIME;
        if has_turn {
            let request = TurnRequest::for_single_turn(query.arrival, round.decode_time);
            let all_reads = round.reads.wait_for_requests(usize::MAX);
            queue.acquire_slot_after(request, all_reads).await;
            round.take_buffers()?;
            query.end_reads(round.reads.get_last_arrival(), Instant::now());
        }
        loop {
            round.take_buffers()?;
            for task in std::mem::take(&mut round.long_tasks) {
                let result = self.submit_task(query, task, round.decode_time);
                background_tasks
                    .get_or_insert_with(FuturesUnordered::new)
                    .push(result);
            }
            if let Some(request) = round.build_turn_request(query) {
                if !std::mem::take(&mut has_turn) {
                    let enqueued_at = Instant::now();
                    queue.acquire_decode_slot(request).await;
                    round.take_buffers()?;
                    if round.reads.is_complete() {
                        let wait = enqueued_at.max(round.reads.get_last_arrival()).elapsed();
                        *final_wait.get_or_insert_default() += wait;
                    }
                }
                self.run_turn(round, output)?;
                continue;
            }
            let next_result = async { background_tasks.as_mut()?.next().await };
            tokio::select! {
                biased;
                () = round.reads.wait_for_requests(min_request_count), if !round.reads.is_complete() => {}
                Some(result) = next_result => output.add_run(result?)?,
                else => break,
            }
        }
        let read_end = round.reads.get_last_arrival();
        query.end_reads(read_end, read_end + final_wait.unwrap_or_default());
        if let Some(wait) = final_wait {
            queue.record_final_wait(query.arrival, wait.min(MAX_COUNTED_WAIT));
        }
        Ok(())
    }

    fn run_turn(
        &self,
        round: &mut Round,
        output: &mut OrderedOutput<impl FnMut(usize, RecordBatch) -> Result<()>>,
    ) -> Result<()> {
        let turn_end = Instant::now() + TIME_SLICE;
        while let Some(task) = round.short_tasks.pop_front() {
            round.remaining_work_bytes -= task.work_bytes;
            output.add_run(run_timed_task(task, &self.decode_rate, false)?)?;
            if !round.short_tasks.is_empty() && Instant::now() >= turn_end {
                break;
            }
        }
        Ok(())
    }

    /// Runs `task`, of a round that takes `round_time` to decode, in the background.
    fn submit_task(
        &self,
        query: &Query,
        task: DecodeTask,
        round_time: Duration,
    ) -> impl Future<Output = Result<Option<DecodedRun>>> + use<> {
        let (decode_rate, memory) = (self.decode_rate.clone(), query.memory.clone());
        let queue = (!query.is_long()).then(|| self.decode_queue.clone());
        let enqueued_at = Instant::now();
        // Shorter lookups overtake a long one, until it has waited for as long as it computes.
        let due = query.arrival + 2 * round_time;
        self.background_queue.submit_work(due, move || {
            let _memory = memory;
            // The wait for tasks of the same lookup is no sign of load.
            let wait = enqueued_at.elapsed().saturating_sub(round_time);
            queue.inspect(|queue| queue.record_wait(wait.min(MAX_COUNTED_WAIT)));
            run_timed_task(task, &decode_rate, true)
        })
    }

    /// Runs one step of a lookup, other than a [`DecodeTask`].
    pub(crate) async fn run_at_priority<T: Send + 'static>(
        &self,
        query: &Query,
        priority: Priority,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if priority == Priority::Serving {
            return work();
        }
        let memory = query.memory.clone();
        let result = self.background_queue.submit_work(query.arrival, move || {
            let _memory = memory;
            work()
        });
        box_future(|| query.limit_to_deadline(ErrorCode::Timeout, "decoding", result)).await
    }
}

impl Round {
    fn add_task(&mut self, task: DecodeTask) {
        let is_long = self.has_long_decoding
            || self.decode_rate.estimate_time(task.work_bytes) > MAX_INLINE_TASK_TIME;
        self.remaining_work_bytes += task.work_bytes * u64::from(!is_long);
        match (task.is_ready(), is_long) {
            (false, _) => return self.waiting_tasks.push(Some((task, is_long))),
            (true, false) => self.short_tasks.push_back(task),
            (true, true) => self.long_tasks.push(task),
        }
        self.waiting_tasks.push(None);
    }

    /// Returns `None` if no task is ready for a serving thread.
    fn build_turn_request(&self, query: &Query) -> Option<TurnRequest> {
        let (slice_bytes, mut turn_bytes) = (self.decode_rate.estimate_bytes(TIME_SLICE), 0);
        self.short_tasks.front()?;
        for task in &self.short_tasks {
            turn_bytes += task.work_bytes;
            if turn_bytes >= slice_bytes {
                break;
            }
        }
        Some(TurnRequest {
            arrival: query.arrival,
            turn_time: self.decode_rate.estimate_time(turn_bytes),
            remaining_time: self.decode_rate.estimate_time(self.remaining_work_bytes),
            is_single_turn: false,
        })
    }

    fn take_buffers(&mut self) -> Result<()> {
        Ok(self.reads.take_buffers(|request, bytes| {
            let (task_index, range_index) = self.request_targets[request];
            let ready_task = self.waiting_tasks[task_index].take_if(|(task, _)| {
                task.set_buffer(range_index, bytes);
                task.is_ready()
            });
            match ready_task {
                Some((task, false)) => self.short_tasks.push_back(task),
                Some((task, true)) => self.long_tasks.push(task),
                None => {}
            }
        })?)
    }
}

impl<F: FnMut(usize, RecordBatch) -> Result<()>> OrderedOutput<F> {
    fn add_run(&mut self, mut run: Option<DecodedRun>) -> Result<()> {
        let Some(DecodedRun {
            position,
            byte_count,
            ..
        }) = &run
        else {
            return Ok(());
        };
        self.byte_count += byte_count;
        if let Some(index) = position.checked_sub(self.next_position + 1) {
            let length = self.held_runs.len().max(index + 1);
            self.held_runs.resize_with(length, || None);
            self.held_runs[index] = run.take();
        }
        while let Some(DecodedRun {
            history,
            batch,
            memory,
            ..
        }) = run
        {
            drop(memory);
            (self.consume)(history, batch)?;
            self.next_position += 1;
            run = self.held_runs.pop_front().flatten();
        }
        Ok(())
    }
}

impl FetchReport {
    pub fn without_reads(read_end: Instant) -> Self {
        Self {
            entry_count: 0,
            read_end,
            priority: Priority::Serving,
            class: LookupClass::default(),
        }
    }
}

impl HitIndex {
    pub fn get_hit(self, lookup: &PreparedLookup) -> &ProbeHit {
        &lookup.histories[self.history].hits[self.hit]
    }
}

fn estimate_size(tasks: &[DecodeTask]) -> RoundSize {
    let mut size = RoundSize::default();
    tasks.iter().for_each(|task| size.add_size(task.size));
    size
}

/// Keeps the tasks of a run in one round.
fn split_into_rounds(
    mut tasks: Vec<DecodeTask>,
    max_read_bytes: u64,
    max_total_bytes: u64,
) -> Vec<Vec<DecodeTask>> {
    let (mut round_starts, mut task_count, mut size) = (Vec::new(), 0, RoundSize::default());
    let is_same_run =
        |left: &DecodeTask, right: &DecodeTask| left.get_run_position() == right.get_run_position();
    for run_tasks in tasks.chunk_by(is_same_run) {
        let run_size = estimate_size(run_tasks);
        size.add_size(run_size);
        let is_full =
            size.read_bytes > max_read_bytes || size.count_total_bytes() > max_total_bytes;
        if task_count > 0 && is_full {
            round_starts.push(task_count);
            size = run_size;
        }
        task_count += run_tasks.len();
    }
    let starts = round_starts.into_iter().rev();
    let mut rounds: Vec<_> = starts.map(|start| tasks.split_off(start)).collect();
    rounds.extend((!tasks.is_empty()).then_some(tasks));
    rounds.reverse();
    rounds
}

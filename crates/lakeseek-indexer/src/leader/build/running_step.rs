//! The task of a step, and how a purge ends it early.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use lakeseek_source::FileTracker;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::leader::purging::{compute_delete_timeout, compute_max_request_duration};
use crate::step::{StepCounters, StepOutput, StepPlan, run_step};
use crate::tasks::schedule::Urgency;

pub(super) struct RunningStep {
    pub task: AbortOnDropHandle<Result<StepOutput>>,
    pub counters: Arc<StepCounters>,
    pub started_at: Instant,
    /// The value of `counters.indexed_bytes` at the last `take_progress`.
    recorded_bytes: u64,
    interrupted_at: Option<Instant>,
    tail_seen_at: Option<Instant>,
}

impl RunningStep {
    /// `state` and `tracker` are those before `plan`. The table keeps replaced files for `retention`.
    pub fn start(
        writer: &IndexWriter,
        retention: Duration,
        state: &BuildState,
        tracker: impl Future<Output = Option<FileTracker>> + Send + 'static,
        plan: &Arc<StepPlan>,
    ) -> Self {
        let (context, counters) = (&writer.context, Arc::<StepCounters>::default());
        // The publication of a resumed plan lowers no lag, because another node's clock timed its poll.
        let head = context.cluster.open_head(&writer.index.config.name);
        let active_age = head.estimate_active_age().unwrap_or(Duration::MAX);
        let urgency = match state.parent.is_none() || state.bucket_view.is_some() {
            true => Urgency::Backfill {
                max_request_duration: compute_max_request_duration(context.purge_deadline),
            },
            false => Urgency::Commit {
                lag: writer.get_lag().min(active_age),
                retention,
            },
        };
        let (copies, reader) = (writer.position_copies.clone(), writer.table_reader.clone());
        let (change, has_retries) = (plan.tracker_change.clone(), !plan.retried_tasks.is_empty());
        let copy = async move {
            if let Some(tracker) = tracker.await {
                (copies.copy_deletes(reader, tracker, change, has_retries)).await;
            }
        };
        let step = run_step(
            plan.clone(),
            writer.dispatcher.clone(),
            writer.storage.clone(),
            counters.clone(),
            context.thresholds,
            urgency,
        );
        Self {
            task: AbortOnDropHandle::new(tokio::spawn(join(copy, step).map(|((), output)| output))),
            counters,
            started_at: Instant::now(),
            recorded_bytes: 0,
            interrupted_at: None,
            tail_seen_at: None,
        }
    }

    /// Returns the time since the first call that has found the step in its tail.
    pub fn measure_tail(&mut self) -> Option<Duration> {
        let is_in_tail = self.counters.is_in_tail.load(Ordering::Relaxed);
        is_in_tail.then(|| self.tail_seen_at.get_or_insert_with(Instant::now).elapsed())
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted_at.is_some()
    }

    /// Makes the step end once only new files remain.
    pub fn interrupt(&mut self) {
        self.counters.is_interrupted.store(true, Ordering::Relaxed);
        self.interrupted_at = Some(Instant::now());
    }

    /// Makes an interrupted step end without its deletes, once a purge cannot wait for them.
    pub fn check_delete_timeout(&self, purge_deadline: Duration) {
        let timeout = compute_delete_timeout(purge_deadline);
        if self
            .interrupted_at
            .is_some_and(|time| time.elapsed() >= timeout)
        {
            self.counters.is_overdue.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether the step has indexed a file since the previous call.
    pub fn take_progress(&mut self) -> bool {
        let indexed_bytes = self.counters.indexed_bytes.load(Ordering::Relaxed);
        std::mem::replace(&mut self.recorded_bytes, indexed_bytes) < indexed_bytes
    }
}

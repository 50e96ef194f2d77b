//! Checks answers after their latency has been recorded.
//!
//! Low-priority threads digest the values. An answer outside the digested share has only its
//! snapshot and row count checked, which takes less time than waking such a thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::model::CommitNumber;
use crate::oracle::{Mismatch, Oracle, Query, ResponseFormat};

const QUEUE_CAPACITY: usize = 4_096;
const LOGGED_MISMATCH_LIMIT: u64 = 20;
const THREAD_NICENESS: i32 = 10;

/// An answer that has not been checked yet.
pub struct UncheckedAnswer {
    pub query: Query,
    pub snapshot_id: Option<i64>,
    /// The newest commit that any answer had stated when the request was sent.
    pub minimum_commit: CommitNumber,
    pub body: Bytes,
}

/// The answers that a generator has checked since it started.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct CheckCounts {
    pub checked: u64,
    /// The part of `checked` whose values were not compared.
    #[serde(default)]
    pub counted_only: u64,
    pub wrong: u64,
}

struct CheckerState {
    oracle: Oracle,
    format: ResponseFormat,
    checked_count: AtomicU64,
    counted_only_count: AtomicU64,
    wrong_count: AtomicU64,
}

/// A queue of answers and the threads that check them. The threads end when it is dropped.
pub struct Checker {
    sender: async_channel::Sender<(UncheckedAnswer, TaskTrackerToken)>,
    state: Arc<CheckerState>,
    digested_percent: u32,
}

impl Checker {
    pub fn start(
        oracle: Oracle,
        format: ResponseFormat,
        digested_percent: u32,
    ) -> std::io::Result<Self> {
        let (sender, receiver) = async_channel::bounded(QUEUE_CAPACITY);
        let state = Arc::new(CheckerState {
            oracle,
            format,
            checked_count: 0.into(),
            counted_only_count: 0.into(),
            wrong_count: 0.into(),
        });
        for _ in 0..std::thread::available_parallelism()?.get() {
            let (receiver, state) = (receiver.clone(), state.clone());
            std::thread::Builder::new()
                .name("oracle".into())
                .spawn(move || {
                    crate::process::lower_thread_priority(THREAD_NICENESS);
                    while let Ok((answer, _token)) = receiver.recv_blocking() {
                        state.record_check(&answer, true);
                    }
                })?;
        }
        Ok(Self {
            sender,
            state,
            digested_percent,
        })
    }

    /// Checks or queues `answer`. `token` is dropped once it has been checked.
    pub async fn submit_answer(&self, answer: UncheckedAnswer, token: TaskTrackerToken) {
        if !rand::random_ratio(self.digested_percent, 100) {
            self.state.record_check(&answer, false);
        } else if self.sender.send((answer, token)).await.is_err() {
            // Every checking thread has panicked. An unchecked answer must not count as correct.
            self.state.wrong_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn get_counts(&self) -> CheckCounts {
        CheckCounts {
            checked: self.state.checked_count.load(Ordering::Relaxed),
            counted_only: self.state.counted_only_count.load(Ordering::Relaxed),
            wrong: self.state.wrong_count.load(Ordering::Relaxed),
        }
    }
}

impl CheckerState {
    fn record_check(&self, answer: &UncheckedAnswer, is_digested: bool) {
        if let Err(mismatch) = self.check_answer(answer, is_digested)
            && self.wrong_count.fetch_add(1, Ordering::Relaxed) < LOGGED_MISMATCH_LIMIT
        {
            let Query { key, range, .. } = answer.query;
            tracing::error!(?key, ?range, answer.snapshot_id, "Wrong answer: {mismatch}");
        }
        self.checked_count.fetch_add(1, Ordering::Relaxed);
        (self.counted_only_count).fetch_add((!is_digested).into(), Ordering::Relaxed);
    }

    fn check_answer(&self, answer: &UncheckedAnswer, is_digested: bool) -> Result<(), Mismatch> {
        let commit = self
            .oracle
            .check_snapshot(answer.snapshot_id, answer.minimum_commit)?;
        let (query, body) = (&answer.query, &answer.body);
        match is_digested {
            true => self.oracle.check_rows(query, commit, self.format, body),
            false => (self.oracle).check_row_count(query, commit, self.format, body),
        }
    }
}

//! Records when each commit first appeared in an answer.

use std::sync::atomic::{AtomicU64, Ordering};

use chrono::Utc;
use parking_lot::Mutex;

use crate::model::{CommitNumber, CommitTimes};

#[derive(Debug, Default)]
pub struct CommitObserver {
    newest_commit: AtomicU64,
    first_seen_times: Mutex<CommitTimes>,
}

impl CommitObserver {
    pub fn get_newest_commit(&self) -> CommitNumber {
        self.newest_commit.load(Ordering::SeqCst)
    }

    pub fn observe_commit(&self, commit: CommitNumber) {
        if commit > self.get_newest_commit() {
            self.first_seen_times
                .lock()
                .entry(commit)
                .or_insert(Utc::now().timestamp_millis());
            self.newest_commit.fetch_max(commit, Ordering::SeqCst);
        }
    }

    pub fn list_first_seen_times(&self) -> CommitTimes {
        self.first_seen_times.lock().clone()
    }

    /// Returns the time of the first answer that included `commit`, or the current time if no
    /// answer has yet, in milliseconds since the Unix epoch.
    pub fn find_readable_time_ms(&self, commit: CommitNumber) -> i64 {
        let seen_time_ms = self
            .first_seen_times
            .lock()
            .range(commit..)
            .map(|(_, &time)| time)
            .min();
        seen_time_ms.unwrap_or(Utc::now().timestamp_millis())
    }
}

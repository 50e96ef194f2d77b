//! The snapshots that an optimizer commits between the scheduled ones.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::CommitNumber;

/// Bounds the wait if nothing reads the catalog any more.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(60);

/// Maps each `replace` snapshot to the scheduled commit whose rows it must have.
#[derive(Debug, Default)]
pub struct ReplaceSnapshots {
    state: Mutex<State>,
    updated: Condvar,
}

#[derive(Debug, Default)]
struct State {
    commits: HashMap<i64, CommitNumber>,
    update_count: u64,
}

impl ReplaceSnapshots {
    /// Records the result of one read of the catalog.
    pub fn record_snapshots(&self, commits: Vec<(i64, CommitNumber)>) {
        let mut state = self.state.lock();
        state.commits.extend(commits);
        state.update_count += 1;
        self.updated.notify_all();
    }

    pub fn find_commit(&self, snapshot_id: i64) -> Option<CommitNumber> {
        self.state.lock().commits.get(&snapshot_id).copied()
    }

    /// Blocks until the snapshot is known, or a catalog read that began after this call lacks it.
    pub fn wait_for_commit(&self, snapshot_id: i64) -> Option<CommitNumber> {
        let mut state = self.state.lock();
        let final_update_count = state.update_count + 2;
        let is_undecided = |state: &mut State| {
            !state.commits.contains_key(&snapshot_id) && state.update_count < final_update_count
        };
        self.updated
            .wait_while_for(&mut state, is_undecided, UPDATE_TIMEOUT);
        state.commits.get(&snapshot_id).copied()
    }
}

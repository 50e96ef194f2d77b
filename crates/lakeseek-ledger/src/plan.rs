//! Orders the commits since the cursor.
//!
//! The ancestors of the current snapshot are not enough. A ledger may have been restored from a
//! backup, so any state that the ref has had since the cursor may have been published. Each is
//! replayed, in the order of the ref's log. For a ref without a log, the metadata files take its place.

use std::collections::{HashMap, HashSet};

use lakeseek_source::{SnapshotPosition, TableError};

use crate::Hold;
use crate::history::{Head, History, LogEntry, Parent, SnapshotInfo, TableHistory};
use crate::ledger::{Header, Ledger};

/// What a commit was built on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Base {
    /// The commit before it in the plan, or else the cursor.
    Previous,
    /// Nothing that needs a check: an empty table, or a gap that the policy skips.
    Unchecked,
    /// The target of a rollback.
    Snapshot(i64),
    /// A state that the metadata does not name. Its files are derived from the commit's own groups.
    Derived,
}

pub(crate) struct PlannedCommit {
    pub snapshot: SnapshotInfo,
    pub base: Base,
    /// The entry of the log that names `snapshot`.
    pub log_entry: Option<LogEntry>,
}

pub(crate) struct Plan {
    pub commits: Vec<PlannedCommit>,
    /// What follows `commits`, if they do not reach the head.
    pub hold: Option<Hold>,
    /// Whether older evidence could change the plan.
    pub needs_evidence: bool,
}

impl Ledger {
    /// Lists the snapshots that a replay up to the head of `table` passes, or on which those build.
    /// Each id has its timestamp, if that is known.
    pub async fn list_upcoming_snapshots(
        &self,
        table: &dyn TableHistory,
    ) -> Result<HashMap<i64, Option<i64>>, TableError> {
        let head = table.get_head();
        let history = load_history_since(table, &self.header, &head).await?;
        let mut times_ms = HashMap::new();
        for commit in plan_commits(&self.header, &head, &history, true).commits {
            let position = commit.snapshot.position;
            let time_ms = Some(position.timestamp_ms).filter(|time_ms| *time_ms != 0);
            times_ms.insert(position.snapshot_id, time_ms);
            if let Parent::Id(id) = commit.snapshot.parent {
                times_ms.entry(id).or_default();
            }
        }
        Ok(times_ms)
    }
}

/// Loads as much history as the plan from the cursor of `header` to `head` needs.
pub(crate) async fn load_history_since(
    table: &dyn TableHistory,
    header: &Header,
    head: &Head,
) -> Result<History, TableError> {
    let cursor_number = header.cursor.snapshot.map_or(0, |it| it.sequence_number);
    let is_sufficient = |history: &History| {
        let has_read_files = history.earlier_state_count > 0;
        has_read_files && history.complete_after < cursor_number
            || !(has_read_files && needs_earlier_files(header, head, history)
                || plan_commits(header, head, history, false).needs_evidence)
    };
    table.load_history(&is_sufficient).await
}

/// With `skips_gaps`, the plan omits what `history` lacks.
pub(crate) fn plan_commits(
    header: &Header,
    head: &Head,
    history: &History,
    skips_gaps: bool,
) -> Plan {
    let mut planner = Planner {
        history,
        skips_gaps,
        last: header.cursor.snapshot,
        max_timestamp_ms: header.max_timestamp_ms,
        commits: Vec::new(),
        has_rollback: false,
        is_rolled_back: false,
        needs_evidence: false,
    };
    let start = find_log_start(header, history);
    let (mut states, mut entries) = (Vec::new(), &history.log[start.unwrap_or(0)..]);
    let mut has_detached_commits = false;
    if history.log.is_empty() {
        let is_unreplayed = |entry: &&LogEntry| Some(**entry) != header.log_entry;
        let count = history
            .ref_states
            .iter()
            .rev()
            .take_while(is_unreplayed)
            .count();
        entries = &history.ref_states[history.ref_states.len() - count..];
        if !skips_gaps && !has_checked_file(header, head, history) {
            let ids = list_detached_commits(header, head, history);
            has_detached_commits = !ids.is_empty();
            states.extend(ids.into_iter().map(|id| (id, None)));
        }
    }
    if history.log.is_empty() && history.ref_states.is_empty() {
        let ids = list_unlinked_commits(header, head, history);
        states.extend(ids.into_iter().map(|id| (id, None)));
    }
    states.extend(entries.iter().map(|it| (it.snapshot_id, Some(*it))));
    let head_id = head.snapshot.map(|snapshot| snapshot.snapshot_id);
    if states.last().map(|(id, _)| *id) != head_id {
        states.extend(head_id.map(|id| (id, None)));
    }
    let mut is_complete = states
        .into_iter()
        .all(|(id, entry)| planner.plan_state(id, entry));
    if !history.log.is_empty() && !planner.has_every_state(header, head, start.is_some()) {
        planner.needs_evidence = true;
        if !skips_gaps && head.last_sequence_number > 0 {
            planner.commits.clear();
            is_complete = false;
        }
    }
    // A detached commit accounts for its sequence number, but may never have been on the ref.
    planner.needs_evidence |= needs_earlier_files(header, head, history)
        && (has_detached_commits || !planner.has_every_commit(header, head));
    let hold = match (planner.last, head_id) {
        (_, Some(snapshot_id)) if !is_complete => Some(Hold::Gap {
            snapshot_id,
            reason: match &history.denied_path {
                Some(path) => format!("access to {path} is denied"),
                None => "they have expired, and no metadata file proves their order".into(),
            },
        }),
        (Some(last), _) if Some(last) != head.snapshot => Some(Hold::RolledBack {
            cursor_id: last.snapshot_id,
        }),
        _ => None,
    };
    Plan {
        commits: planner.commits,
        hold,
        needs_evidence: planner.needs_evidence,
    }
}

/// Returns whether an unread metadata file may have a state of the ref that `history` lacks. Only
/// sequence numbers can show that a log has no hole.
fn needs_earlier_files(header: &Header, head: &Head, history: &History) -> bool {
    let has_provable_log = !history.log.is_empty() && head.last_sequence_number > 0;
    history.has_earlier_files
        && !has_provable_log
        && !history.ref_states.is_empty()
        && !has_checked_file(header, head, history)
}

/// Returns whether `history` reaches back to the metadata file that the ledger last checked.
fn has_checked_file(header: &Header, head: &Head, history: &History) -> bool {
    let mut states = history.ref_states.iter();
    let cursor_ms = header.cursor.snapshot.map(|cursor| cursor.timestamp_ms);
    let checked_ms = header.log_entry.map(|it| it.timestamp_ms).or(cursor_ms);
    states.clone().any(|state| Some(*state) == header.log_entry)
        || match head.last_sequence_number {
            0 => states
                .next()
                .is_some_and(|it| Some(it.timestamp_ms) < checked_ms),
            _ => history.complete_after < header.last_sequence_number,
        }
}

/// Lists the commits, oldest first, that fork from the ref since the cursor and are on no ref. They
/// were staged or reset, and the metadata files that would show which have not been read.
fn list_detached_commits(header: &Header, head: &Head, history: &History) -> Vec<i64> {
    let (unreferenced, cursor) = (&history.unreferenced_ids, header.cursor.snapshot);
    let Some(tip) = head.snapshot.filter(|_| !unreferenced.is_empty()) else {
        return Vec::new();
    };
    let cursor_number = cursor.map_or(0, |it| it.sequence_number);
    let ancestors = history
        .iter_ancestors(tip.snapshot_id)
        .map(|it| it.position);
    let ancestors = ancestors.take_while(|it| it.sequence_number >= cursor_number);
    let mut base_ids = HashSet::<_>::from_iter(ancestors.chain(cursor).map(|it| it.snapshot_id));
    let numbers = header.last_sequence_number + 1..=history.complete_after;
    let mut commits = Vec::from_iter(unreferenced.iter().map(|id| &history.snapshots[id]));
    commits.sort_by_key(|commit| commit.position.sequence_number);
    commits.retain(|commit| {
        numbers.contains(&commit.position.sequence_number)
            && matches!(commit.parent, Parent::Id(id) if base_ids.contains(&id))
            && base_ids.insert(commit.position.snapshot_id)
    });
    Vec::from_iter(commits.iter().map(|commit| commit.position.snapshot_id))
}

/// Lists the commits without a parent id, oldest first, between the cursor and the known ancestors of
/// the head. In a table without a log, such as Paimon's, each may have been a state of the ref.
fn list_unlinked_commits(header: &Header, head: &Head, history: &History) -> Vec<i64> {
    let tip = head.snapshot.iter();
    let oldest = tip
        .flat_map(|it| history.iter_ancestors(it.snapshot_id))
        .last();
    let Some(oldest) = oldest.filter(|it| !matches!(it.parent, Parent::Id(_))) else {
        return Vec::new();
    };
    let cursor_number = header.cursor.snapshot.map_or(0, |it| it.sequence_number);
    let numbers = cursor_number + 1..oldest.position.sequence_number;
    let unlinked = (history.snapshots.values()).filter(|it| !matches!(it.parent, Parent::Id(_)));
    let mut positions = Vec::from_iter(unlinked.map(|it| it.position));
    positions.retain(|it| numbers.contains(&it.sequence_number));
    positions.sort_by_key(|it| (it.sequence_number, it.snapshot_id));
    Vec::from_iter(positions.iter().map(|it| it.snapshot_id))
}

/// Returns whether `snapshots` have every sequence number in `start + 1..=end`.
fn has_all_numbers<'a>(
    start: i64,
    end: i64,
    snapshots: impl Iterator<Item = &'a SnapshotInfo>,
) -> bool {
    let numbers = snapshots.map(|snapshot| snapshot.position.sequence_number);
    let numbers = HashSet::<_>::from_iter(numbers.filter(|number| *number > start));
    (start + 1..=end).all(|number| numbers.contains(&number))
}

/// Returns the index of the first entry that the ledger has not replayed, unless expiry may have
/// removed that entry.
fn find_log_start(header: &Header, history: &History) -> Option<usize> {
    let log = &history.log;
    match (header.log_entry, header.cursor.snapshot) {
        (Some(replayed), _) => Some(log.iter().position(|entry| *entry == replayed)? + 1),
        (None, None) => history.has_first_log_entry.then_some(0),
        (None, Some(cursor)) => {
            let is_cursor = |entry: &LogEntry| entry.snapshot_id == cursor.snapshot_id;
            Some(log.iter().rposition(is_cursor)? + 1)
        }
    }
}

struct Planner<'a> {
    history: &'a History,
    skips_gaps: bool,
    /// The cursor after `commits`.
    last: Option<SnapshotPosition>,
    max_timestamp_ms: i64,
    commits: Vec<PlannedCommit>,
    /// Whether a state was not a descendant of the one before it.
    has_rollback: bool,
    /// Whether the last planned state precedes `last`.
    is_rolled_back: bool,
    needs_evidence: bool,
}

impl Planner<'_> {
    /// Plans the commits that lead to `snapshot_id`. Returns false at a gap that is not skipped.
    fn plan_state(&mut self, snapshot_id: i64, log_entry: Option<LogEntry>) -> bool {
        let history = self.history;
        let last_id = self.last.map(|last| last.snapshot_id);
        let last_number = self.last.map_or(0, |last| last.sequence_number);
        if !history.snapshots.contains_key(&snapshot_id) && Some(snapshot_id) != last_id {
            self.needs_evidence = true;
            return self.skips_gaps;
        }
        let mut chain = Vec::from_iter(history.iter_ancestors(snapshot_id).take_while(|it| {
            Some(it.position.snapshot_id) != last_id
                && (last_number == 0 || it.position.sequence_number > last_number)
        }));
        // A metadata file that is written again can give the cursor's id to another snapshot.
        let is_last = |id: i64| {
            let listed = history.snapshots.get(&id);
            Some(id) == last_id
                && listed.is_none_or(|it| {
                    Some(it.position) == self.last || it.position.timestamp_ms == 0
                })
        };
        let find_base = |chain: &[&SnapshotInfo]| match chain.last()?.parent {
            Parent::Id(id) if is_last(id) => Some(Base::Previous),
            Parent::Id(id) if history.snapshots.contains_key(&id) => Some(Base::Snapshot(id)),
            Parent::Root if last_id.is_none() => Some(Base::Previous),
            Parent::Root => Some(Base::Unchecked),
            Parent::Id(_) | Parent::Unknown => None,
        };
        let mut base = find_base(&chain);
        if let (None, Some(first)) = (base, chain.last()) {
            let is_derivable = !self.skips_gaps && self.has_no_gap_before(first);
            base = is_derivable.then_some(Base::Derived);
            // No expiry can have cleared the id of `last`, so other files need not be searched for it.
            let has_no_parent_ids = first.parent == Parent::Unknown
                && first.position.sequence_number == last_number + 1
                && last_id
                    .is_some_and(|id| history.snapshots.get(&id).is_some_and(|it| !it.is_expired));
            self.needs_evidence |= !(is_derivable && has_no_parent_ids);
        }
        if base != Some(Base::Previous) && last_id.is_some() {
            self.has_rollback |= log_entry.is_some() || !is_last(snapshot_id);
            if last_number == 0 {
                // Without sequence numbers, only a later time shows that a commit was never served.
                let is_new = |it: &&&SnapshotInfo| it.position.timestamp_ms > self.max_timestamp_ms;
                chain.truncate(chain.iter().take_while(is_new).count());
                base = find_base(&chain);
            }
        }
        if base.is_none() && !chain.is_empty() && !self.skips_gaps {
            return false;
        }
        let mut base = base.unwrap_or(Base::Unchecked);
        for snapshot in chain.into_iter().rev() {
            let position = snapshot.position;
            self.last = Some(position);
            self.max_timestamp_ms = self.max_timestamp_ms.max(position.timestamp_ms);
            self.commits.push(PlannedCommit {
                snapshot: snapshot.clone(),
                base: std::mem::replace(&mut base, Base::Previous),
                log_entry: log_entry.filter(|entry| entry.snapshot_id == position.snapshot_id),
            });
        }
        self.is_rolled_back = self.last.is_some_and(|it| it.snapshot_id != snapshot_id);
        true
    }

    /// Returns whether the ref can have had no unplanned commit between `last` and `commit`, whose
    /// parent `history` lacks.
    fn has_no_gap_before(&self, commit: &SnapshotInfo) -> bool {
        let last_number = self.last.map_or(0, |last| last.sequence_number);
        let number = commit.position.sequence_number;
        // A writer may omit the records of removals, and a parent id that is not `last` suggests a fork.
        let is_append = (commit.stated_counts).is_some_and(|it| it.removed_file_count == 0);
        // The log shows which of the commits in between were on the ref.
        let has_log = !self.history.log.is_empty();
        number > last_number
            && !self.is_rolled_back
            && (commit.parent == Parent::Unknown || is_append)
            && (number == last_number + 1
                || has_log
                    && has_all_numbers(last_number, number - 1, self.history.snapshots.values()))
    }

    /// Returns whether the plan has every commit since the cursor, on any ref.
    fn has_every_commit(&self, header: &Header, head: &Head) -> bool {
        let cursor_number = header.cursor.snapshot.map_or(0, |it| it.sequence_number);
        let planned = self.commits.iter().map(|it| &it.snapshot);
        head.last_sequence_number > 0
            && has_all_numbers(cursor_number, head.last_sequence_number, planned)
    }

    /// Returns whether the ref can have had no unplanned state since the cursor.
    fn has_every_state(&self, header: &Header, head: &Head, has_log_start: bool) -> bool {
        let history = self.history;
        if head.last_sequence_number == 0 {
            return has_log_start;
        }
        let cursor_number = header.cursor.snapshot.map_or(0, |it| it.sequence_number);
        if self.has_every_commit(header, head) {
            return true;
        }
        // The other commits are staged or of other refs only if the log has no hole in their place.
        let start = match self.has_rollback {
            true => cursor_number,
            false => header.last_sequence_number,
        };
        has_log_start
            && (history.complete_after <= start
                || has_all_numbers(start, head.last_sequence_number, history.snapshots.values()))
    }
}

//! Advances a ledger to the current snapshot of its table.

use futures::StreamExt;
use lakeseek_source::{SnapshotPosition, TableError};
use lakeseek_storage::StorageError;

use crate::catalog_commits::{CatalogHistory, find_appended_copies};
use crate::check::{Restoration, check, check_recorded_removals, find_restorations};
use crate::commit::{AddedFile, Commit, FileChange, ParentFiles};
use crate::copied_rows::{CopyEvidence, Span, find_copied_rows};
use crate::history::{Head, SnapshotFiles, TableHistory, catch_unreadable};
use crate::ledger::Header;
use crate::missing_files::{Deferral, TentativeReplay, confirm_retention};
use crate::plan::{Base, PlannedCommit, load_history_since, plan_commits};
use crate::prefetch::open_snapshots;
use crate::{Cursor, Hold, Ledger, Policy};

const TIGHTENED_POLICY_REASON: &str =
    "earlier commits were followed with weaker checks, and may have restored removed rows";

/// Why the replay of a commit ended without it becoming the cursor.
enum Failure {
    Hold(Hold),
    Read(TableError),
    Pause,
}

/// How [`Ledger::advance_until`] ended.
pub enum ReplayEnd {
    /// With the result of [`Ledger::advance`].
    Complete(Option<Hold>),
    /// At least one commit has passed, and others remain.
    Paused,
}

type PausePredicate<'a> = &'a (dyn Fn() -> bool + Sync);

impl From<TableError> for Failure {
    fn from(error: TableError) -> Self {
        Self::Read(error)
    }
}

impl Ledger {
    /// Checks the commits since the cursor in order, and moves the cursor over those that pass.
    /// Returns `None` if the cursor then is the head of `table`.
    ///
    /// The passed commits remain after a hold, an error or a cancellation. Load `table` after the
    /// ledger, because an outdated head looks like a rollback.
    pub async fn advance(
        &mut self,
        table: &dyn TableHistory,
        policy: Policy,
    ) -> Result<Option<Hold>, TableError> {
        match self.advance_until(table, policy, &|| false).await? {
            ReplayEnd::Complete(hold) => Ok(hold),
            ReplayEnd::Paused => unreachable!("the predicate is never true"),
        }
    }

    /// As [`Self::advance`], but asks `should_pause` between commits, so that progress can be stored.
    pub async fn advance_until(
        &mut self,
        table: &dyn TableHistory,
        policy: Policy,
        should_pause: PausePredicate<'_>,
    ) -> Result<ReplayEnd, TableError> {
        let head = table.get_head();
        if policy < self.header.policy {
            self.require_acceptance(TIGHTENED_POLICY_REASON.into());
        }
        self.update_header(|header| header.policy = header.policy.max(policy));
        if policy == Policy::Follow {
            self.update_header(|header| header.cursor = head.to_cursor());
            return Ok(ReplayEnd::Complete(None));
        }
        if let Some(reason) = self.header.required_acceptance.clone() {
            return Ok(ReplayEnd::Complete(Some(Hold::AcceptanceRequired {
                reason,
            })));
        }
        self.complete_known_paths(table).await?;
        let max_timestamp_ms = head.max_timestamp_ms;
        let hold = match self.replay_to_head(table, head, should_pause).await {
            Ok(hold) => hold,
            Err(Failure::Hold(hold)) => Some(hold),
            Err(Failure::Read(error)) => return Err(error),
            Err(Failure::Pause) => return Ok(ReplayEnd::Paused),
        };
        match &hold {
            // The evidence is in files that expire, and that must not end the hold.
            Some(hold @ Hold::CopiedRows { .. }) => self.require_acceptance(hold.to_string()),
            Some(_) => {}
            None => {
                self.apply_creation_watermark();
                self.include_timestamp(max_timestamp_ms);
            }
        }
        self.update_header(|header| header.is_held = hold.is_some());
        Ok(ReplayEnd::Complete(hold))
    }

    /// A snapshot that exists beside the cursor may be the older one, whatever its writer's clock says.
    fn include_timestamp(&mut self, timestamp_ms: i64) {
        let cursor = self.header.cursor.snapshot;
        if cursor.is_some_and(|cursor| cursor.sequence_number == 0) {
            self.update_header(|it| it.max_timestamp_ms = it.max_timestamp_ms.max(timestamp_ms));
        }
    }

    async fn replay_to_head(
        &mut self,
        table: &dyn TableHistory,
        head: Head,
        should_pause: PausePredicate<'_>,
    ) -> Result<Option<Hold>, Failure> {
        if head.table_id != self.header.cursor.table_id {
            if self.is_retired(&head.table_id) {
                let table_id = head.table_id;
                return Ok(Some(Hold::ReplacedTable { table_id }));
            }
            if !self.has_cursor(table, &head).await? {
                self.start_table(head.table_id.clone());
            }
        }
        self.load_creation_watermark(table).await?;
        let header = &self.header;
        if (header.cursor.snapshot, header.log_entry) == (head.snapshot, head.log_entry)
            && header.cursor.table_id == head.table_id
            && header.last_sequence_number == head.last_sequence_number
        {
            if let Some(hold) = self
                .follow_relocation(table, head.list_path.as_ref())
                .await?
            {
                return Ok(Some(hold));
            }
            return Ok(self.compare_cursor(table, false).await?);
        }
        let history = load_history_since(table, header, &head).await?;
        let is_cursor_listed =
            |cursor: SnapshotPosition| cursor.sequence_number <= head.last_sequence_number;
        if header.cursor.snapshot.is_some_and(is_cursor_listed)
            && let Some(hold) = self.compare_cursor(table, !header.skips_gaps()).await?
        {
            return Ok(Some(hold));
        }
        let cursor = header.cursor.snapshot;
        let listed = cursor.and_then(|cursor| history.snapshots.get(&cursor.snapshot_id));
        // Its files were derived from a later checkpoint, and a cleanup must not end a hold.
        if let Some(cursor) = cursor.filter(|it| is_cursor_listed(*it))
            && table.reuses_snapshot_ids()
            && header.is_held
            && listed.is_none_or(|it| it.is_expired)
        {
            return Ok(Some(Hold::Gap {
                snapshot_id: cursor.snapshot_id,
                reason: "the last checked one has expired during a hold".into(),
            }));
        }
        let listed = listed.filter(|it| Some(it.position) == cursor);
        let list_path = listed.and_then(|it| it.list_path.as_ref());
        if let Some(hold) = self.follow_relocation(table, list_path).await? {
            return Ok(Some(hold));
        }
        let header = &self.header;
        let plan = plan_commits(header, &head, &history, header.skips_gaps());
        let replay = TentativeReplay(self);
        (replay.0.replay_commits(table, &plan.commits, should_pause)).await?;
        if let Some(hold) = replay.0.find_deferred_hold(table).await? {
            return Ok(Some(hold));
        }
        drop(replay);
        if plan.hold.is_none() {
            if !plan.commits.is_empty() {
                self.cursor_list_path = head.list_path;
            }
            self.update_header(|header| {
                header.cursor.table_id = head.table_id;
                header.log_entry = head.log_entry;
                header.last_sequence_number = head.last_sequence_number;
            });
        }
        Ok(plan.hold)
    }

    /// Returns whether `table`, which has another id than the cursor, continues the cursor's history.
    /// A commit of a Delta Lake log can change the id.
    async fn has_cursor(&self, table: &dyn TableHistory, head: &Head) -> Result<bool, TableError> {
        let cursor = self.header.cursor.snapshot;
        let Some(cursor) = cursor.filter(|_| table.reuses_snapshot_ids()) else {
            return Ok(false);
        };
        let history = load_history_since(table, &self.header, head).await?;
        let listed = history.snapshots.get(&cursor.snapshot_id);
        Ok(listed.is_some_and(|it| it.position == cursor)
            && self.compare_cursor(table, true).await?.is_none())
    }

    /// Returns a hold if `table` has given the cursor's id to a snapshot with other files. Later
    /// commits could have copied the rows that such a snapshot restores. With `requires_files`, also returns
    /// one if that snapshot has expired.
    pub(crate) async fn compare_cursor(
        &self,
        table: &dyn TableHistory,
        requires_files: bool,
    ) -> Result<Option<Hold>, TableError> {
        let cursor = self.header.cursor.snapshot;
        let Some(cursor) = cursor.filter(|_| table.reuses_snapshot_ids()) else {
            return Ok(None);
        };
        let cursor_id = cursor.snapshot_id;
        let load = async {
            let files = table.open_snapshot(cursor_id).await?;
            FileChange::load(&self.files, &*files, table.get_file_reader()).await
        };
        let result = match load.await {
            // An invalid head has not expired, and release 0.4.0 may have passed it with other files.
            Err(error) if table.get_head().snapshot == Some(cursor) && !error.is_deleted() => {
                return Err(error);
            }
            result => result,
        };
        Ok(match catch_unreadable(result)? {
            Ok(change) => (change.count_additions() + change.count_removals() > 0)
                .then_some(Hold::ReusedSnapshotId { cursor_id }),
            // The expiry of the evidence must not end a hold.
            Err(reason) => (requires_files || self.header.is_held).then_some(Hold::Gap {
                snapshot_id: cursor_id,
                reason,
            }),
        })
    }

    /// Moves the cursor to a table that has no commit. The known paths remain.
    pub(crate) fn start_table(&mut self, table_id: String) {
        let header = Header {
            cursor: Cursor {
                table_id,
                snapshot: None,
            },
            log_entry: None,
            last_sequence_number: 0,
            max_timestamp_ms: 0,
            ..self.header.clone()
        };
        let removed_paths = Vec::from_iter(self.files.iter_files().map(|file| file.path_hash));
        let change = self.record_step(header, self.files.build_removal(), removed_paths.clone());
        change.removed_paths.extend(removed_paths);
        self.creation_watermark_ms = None;
    }

    /// Fails if the head is unreadable. Other unreadable commits wait for the next readable one.
    async fn replay_commits(
        &mut self,
        table: &dyn TableHistory,
        commits: &[PlannedCommit],
        should_pause: PausePredicate<'_>,
    ) -> Result<(), Failure> {
        let positions = commits.iter().map(|it| it.snapshot.position);
        let ids = Vec::from_iter(positions.map(|it| (it.snapshot_id, it.sequence_number)));
        let mut snapshots =
            open_snapshots(table, ids, self.header.watermark_ms.is_some()).enumerate();
        let head = table.get_head().snapshot;
        let history = &CatalogHistory::new();
        // The unreadable commits start at this index.
        let (mut gap_start, mut read_error, mut is_gap_deleted) = (0, None, true);
        while let Some((index, snapshot)) = snapshots.next().await {
            let mut result = match snapshot {
                Ok(files) => {
                    let (commits, gap_count) = (&commits[gap_start..], index - gap_start);
                    self.replay_commit(table, commits, gap_count, &*files, is_gap_deleted, history)
                        .await
                }
                Err(error) => Err(error.into()),
            };
            let position = commits[index].snapshot.position;
            // Its files may have expired after its groups were read.
            if matches!(result, Err(Failure::Hold(Hold::UnreadableEvidence { .. })))
                && self.header.skips_gaps()
                && !table.deletes_files_before_expiry()
                && !confirm_retention(table, &[position.snapshot_id]).await?
            {
                let url = format!("snapshot {}", position.snapshot_id);
                let path = table.get_head().metadata_path;
                result = Err(TableError::storage(&path, StorageError::NotFound { url }).into());
            }
            match result {
                // A cursor at the head could hide the commits that a rollback to it has undone.
                Ok(())
                    if index + 1 < commits.len()
                        && self.header.cursor.snapshot != head
                        && self.deferred_checks.is_none()
                        && should_pause() =>
                {
                    return Err(Failure::Pause);
                }
                Ok(()) => (gap_start, read_error, is_gap_deleted) = (index + 1, None, true),
                Err(Failure::Read(error)) if error.get_unreadable_file().is_some() => {
                    if Some(position) == head {
                        return Err(error.into());
                    }
                    is_gap_deleted &= error.is_deleted();
                    read_error = read_error.or(Some(error));
                    // The state of a gap's end may have become the cursor before the failure.
                    let cursor = self.header.cursor.snapshot;
                    let is_cursor = |it: &PlannedCommit| Some(it.snapshot.position) == cursor;
                    let passed_count = commits[gap_start..index].iter().position(is_cursor);
                    gap_start += passed_count.map_or(0, |count| count + 1);
                }
                Err(Failure::Hold(Hold::Gap {
                    snapshot_id,
                    reason,
                })) => {
                    let reason = match read_error.filter(|error| !error.is_deleted()) {
                        Some(error) => error.to_string(),
                        None => reason,
                    };
                    return Err(Failure::Hold(Hold::Gap {
                        snapshot_id,
                        reason,
                    }));
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }

    /// The first `gap_count` of `remaining` are unreadable, and `is_gap_deleted` is whether a missing
    /// file is the cause for each. Replays them and the next one, which has `files`.
    async fn replay_commit(
        &mut self,
        table: &dyn TableHistory,
        remaining: &[PlannedCommit],
        gap_count: usize,
        files: &dyn SnapshotFiles,
        is_gap_deleted: bool,
        history: &CatalogHistory,
    ) -> Result<(), Failure> {
        let commits = &remaining[..=gap_count];
        let (last, gap) = commits.split_last().expect("there is a readable commit");
        let snapshot_id = last.snapshot.position.snapshot_id;
        let parent_files = ParentFiles {
            child: files,
            child_id: snapshot_id,
        };
        let mut is_gap_skipped = false;
        let listed = gap.iter().filter(|commit| !commit.snapshot.is_expired);
        let listed_ids = Vec::from_iter(listed.map(|it| it.snapshot.position.snapshot_id));
        if self.header.skips_gaps()
            && (listed_ids.is_empty()
                || is_gap_deleted && !confirm_retention(table, &listed_ids).await?)
        {
            is_gap_skipped = !gap.is_empty() || last.base == Base::Unchecked;
            if is_gap_skipped {
                // The last commit of a gap is evidence, although the others are skipped.
                let change = FileChange::load_with_evidence(self, table, &parent_files).await?;
                let mut holds = find_restorations(self, &change, snapshot_id)
                    .into_iter()
                    .map(|it| it.hold);
                let hold = holds.find(|hold| !matches!(hold, Hold::UnreadableEvidence { .. }));
                hold.map_or(Ok(()), |hold| Err(Failure::Hold(hold)))?;
            }
        } else if let Some(parent) = gap.last() {
            let build_hold = |reason: &str| Hold::Gap {
                snapshot_id,
                reason: reason.into(),
            };
            if commits.iter().any(|commit| commit.base != Base::Previous) {
                let hold =
                    build_hold("they have expired, and the table was rolled back or replaced");
                return Err(Failure::Hold(hold));
            }
            let commit = Commit {
                snapshot: parent.snapshot.position,
                change: FileChange::load_with_evidence(self, table, &parent_files).await?,
                base_change: None,
                gap: gap.iter().map(|commit| commit.snapshot.clone()).collect(),
            };
            check(self, &commit).map_err(|hold| match hold {
                Hold::Gap { reason, .. } => Failure::Hold(build_hold(&reason)),
                hold => Failure::Hold(hold),
            })?;
            self.check_copies(table, &parent_files, &commit, remaining, gap_count, history)
                .await?;
            self.pass_commit(commit, gap, Vec::new());
        }
        let mut change = FileChange::load_with_evidence(self, table, files).await?;
        if gap.is_empty()
            && last.base == Base::Previous
            && self.may_hide_relocation(&change, snapshot_id)
        {
            if let Some(hold) = self
                .follow_relocation_of_parent(table, &parent_files)
                .await?
            {
                return Err(Failure::Hold(hold));
            }
            change = FileChange::load_with_evidence(self, table, files).await?;
        }
        let base_change = match last.base {
            Base::Derived => {
                Some(FileChange::load_with_evidence(self, table, &parent_files).await?)
            }
            _ => self.load_base_change(table, commits).await?,
        };
        let commit = Commit {
            snapshot: last.snapshot.position,
            change,
            base_change,
            gap: Vec::new(),
        };
        let deferred = check(self, &commit).map_err(Failure::Hold)?;
        if last.base == Base::Derived {
            check_recorded_removals(&commit, &last.snapshot).map_err(Failure::Hold)?;
        }
        // An expired file was readable, so any later commit can have copied its rows.
        let has_unknown_age = |it: &&Restoration| matches!(it.deferral, Some(Deferral::Age));
        if let Some(restoration) = deferred.iter().find(has_unknown_age)
            && !confirm_retention(table, &[snapshot_id]).await?
        {
            return Err(Failure::Hold(restoration.hold.clone()));
        }
        // Within a skipped gap, a deleted row may have been inserted again.
        if !is_gap_skipped {
            let planned = &remaining[gap_count..];
            self.check_copies(table, files, &commit, planned, 1, history)
                .await?;
        }
        self.pass_commit(commit, commits, deferred);
        Ok(())
    }

    /// `commit` has `files`, and spans the first `count` of `planned`.
    async fn check_copies(
        &self,
        table: &dyn TableHistory,
        files: &dyn SnapshotFiles,
        commit: &Commit,
        planned: &[PlannedCommit],
        count: usize,
        history: &CatalogHistory,
    ) -> Result<(), Failure> {
        let span = match (count, planned[0].base) {
            (1, Base::Previous) => Span::Child,
            _ => Span::Unknown,
        };
        let (change, snapshot_id) = (&commit.change, commit.snapshot.snapshot_id);
        let build_hold = |reason| Hold::UnreadableEvidence {
            snapshot_id,
            reason,
        };
        let check_evidence = |evidence| match evidence {
            CopyEvidence::Absent => Ok(()),
            CopyEvidence::Found => Err(Failure::Hold(Hold::CopiedRows { snapshot_id })),
            // The expiry of the evidence must not end a hold.
            CopyEvidence::Expired(_) if !self.header.is_held => Ok(()),
            CopyEvidence::Expired(reason) | CopyEvidence::Unreadable(reason) => {
                Err(Failure::Hold(build_hold(reason)))
            }
        };
        check_evidence(find_copied_rows(self, table, files, change, commit.snapshot, span).await?)?;
        let appended =
            find_appended_copies(self, table, change, &planned[count - 1..], history).await?;
        appended.map_or(Ok(()), |(evidence, _)| check_evidence(evidence))
    }

    /// Compares the cursor with the target of the last rollback among `commits`.
    async fn load_base_change(
        &self,
        table: &dyn TableHistory,
        commits: &[PlannedCommit],
    ) -> Result<Option<FileChange>, Failure> {
        let fork = commits.iter().rfind(|commit| commit.base != Base::Previous);
        let Some((Base::Snapshot(base_id), first)) = fork.map(|it| (it.base, &it.snapshot)) else {
            return Ok(None);
        };
        let load = async {
            let files = table.open_snapshot(base_id).await?;
            FileChange::load_with_evidence(self, table, &*files).await
        };
        let change = catch_unreadable(load.await)?.map_err(|reason| {
            Failure::Hold(Hold::UnreadableEvidence {
                snapshot_id: first.position.snapshot_id,
                reason: format!("the table was rolled back to snapshot {base_id}, and {reason}"),
            })
        });
        change.map(Some)
    }

    /// Makes `commit`, which has passed all checks but `deferred`, the cursor. It is the last of `planned`.
    fn pass_commit(
        &mut self,
        commit: Commit,
        planned: &[PlannedCommit],
        deferred: Vec<Restoration>,
    ) {
        self.update_deferred_checks(&commit, deferred);
        let mut header = self.header.clone();
        for PlannedCommit {
            snapshot,
            log_entry,
            ..
        } in planned
        {
            header.move_cursor(snapshot.position);
            header.log_entry = log_entry.or(header.log_entry);
        }
        self.record_commit(header, commit.change);
    }

    pub(crate) fn record_commit(&mut self, header: Header, change: FileChange) {
        let added_files = change.added_files.iter();
        let mut new_paths = Vec::from_iter(added_files.flat_map(AddedFile::list_hashes));
        new_paths.dedup();
        let removed_paths = change.removed_files.iter().map(|file| file.path_hash);
        new_paths.extend(removed_paths.clone());
        let recorded = self.record_step(header, change.update, new_paths);
        recorded.removed_paths.extend(removed_paths);
        self.apply_creation_watermark();
    }
}

impl Head {
    pub(crate) fn to_cursor(&self) -> Cursor {
        Cursor {
            table_id: self.table_id.clone(),
            snapshot: self.snapshot,
        }
    }
}

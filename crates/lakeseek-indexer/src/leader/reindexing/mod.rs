//! Chooses the live files that a step indexes again, beside the table's own changes.
//!
//! They are the files that a change of the schema reads differently, those that an earlier release
//! indexed wrongly, and those whose records a shard has lost. Of the last two kinds, each step takes
//! only a few seconds of work, so commits and deletes continue.

mod guessed_values;
mod inspection;
mod local_audit;
mod overwritten_files;
mod stored_audit;

use std::ops::Range;

use lakeseek_index::PositionRange;
use lakeseek_metadata::{Audit, MissingWork, RepairPass, UnreadableFile};
use lakeseek_source::{DataFile, FileTracker, InspectedFile, InspectionCause, Retries, TableState};
use lakeseek_types::FileId;
use rand::seq::IteratorRandom;

pub(crate) use self::guessed_values::has_earlier_indexer;
use self::inspection::{FileInspector, MAX_INSPECTED_FILE_COUNT, build_inspection, list_first_ids};
pub(crate) use self::local_audit::run_local_audit;
use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::status::get_unix_time_ms;
use crate::step::ReindexingProgress;
use crate::tasks::batch::{TASK_OVERHEAD_BYTES, estimate_scan_cost_bytes};

/// Bounds the reads by which one step finds out which unchecked files are readable.
const MAX_RETRIED_FILE_COUNT: usize = 2_000;

impl ReindexingProgress {
    pub fn apply_to(&self, state: &mut BuildState) {
        match self {
            Self::None => {}
            Self::Audit(audit) => state.reindexing.audit = audit.clone(),
            Self::Repair {
                next_file_id,
                unreadable_files,
                audit,
            } => {
                match audit {
                    Some(audit) => state.reindexing.audit = audit.clone(),
                    None => state.reindexing.advance_pass(*next_file_id),
                }
                state.unreadable_files.extend_from_slice(unreadable_files);
            }
        }
    }
}

impl BuildState {
    /// Returns whether a step would advance [`BuildState::reindexing`].
    pub fn can_advance_reindexing(&self, writer: &IndexWriter) -> bool {
        let remaining_ids = self.reindexing.audit.get_remaining_ids();
        remaining_ids.is_none_or(|ids| !ids.is_empty() && has_audit_findings(writer))
            || self.reindexing.find_running_pass().is_some()
    }
}

/// Returns whether this node's own audit has inspected all the work of earlier releases.
fn has_audit_findings(writer: &IndexWriter) -> bool {
    let findings = writer.index.versions.audit_findings.borrow();
    writer.served.as_ref().is_some_and(|served| {
        served.reindexing.audit.get_remaining_ids().is_some()
            && findings.has_inspected_version(served.version)
    })
}

/// Makes `inspected` refuse the keys of `ranges` that are within its extent.
fn build_lost_records(inspected: InspectedFile, ranges: &[PositionRange]) -> UnreadableFile {
    UnreadableFile {
        path: inspected.file.path,
        message: inspected.read_error.unwrap_or_default(),
        missing_work: MissingWork::LostRecords {
            file_id: inspected.file_id,
            extent: inspected.suspect_extent.unwrap_or_default(),
            ranges: ranges.to_vec(),
        },
        first_failure_unix_ms: get_unix_time_ms(),
        is_confirmed: true,
        data_extent: None,
    }
}

/// A file id, with its file unless the tracked snapshot has expired.
type Candidate = (FileId, Option<DataFile>);

pub(crate) struct ReindexingPlanner<'a> {
    pub writer: &'a IndexWriter,
    pub tracker: &'a FileTracker,
    pub table: &'a TableState,
    pub state: &'a BuildState,
    /// Whether the step tries the files again that the audit could not read.
    pub retries_unchecked_files: bool,
}

impl ReindexingPlanner<'_> {
    /// Adds the files that the table's schema affects, and the next part of the work of
    /// [`BuildState::reindexing`], to `retries`.
    pub async fn plan_work(&self, retries: &mut Retries) -> Result<ReindexingProgress> {
        let (reindexing, previous) = (&self.state.reindexing, &self.state.schema);
        let is_new_schema = *previous != self.table.schema;
        if is_new_schema && self.table.changes_partition_types(previous) {
            let search = self
                .tracker
                .find_outdated_manifests(&self.writer.table_reader, self.table);
            retries.outdated_manifest_ids = search.await?;
        }
        if is_new_schema {
            self.select_remapped_files(retries).await?;
        }
        // Neither the version nor the stored tracker has the bounds that are to be trusted again.
        if self.writer.index.config.trust_recorded_bounds && !reindexing.trusts_bounds {
            let paths = retries.key_deletes.iter().map(|file| file.path.clone());
            retries.mistargeted_deletes.extend(paths);
        }
        let lost_ids = retries.lost_files.drain().collect();
        self.select_readable_files(lost_ids, retries).await?;
        if let Some(audit) = self.restart_value_search() {
            return Ok(ReindexingProgress::Audit(audit));
        }
        // More work would keep the version from being published.
        if !self.state.pending_files.0.is_empty() {
            return Ok(ReindexingProgress::None);
        }
        if self.retries_unchecked_files {
            self.select_unchecked_files(retries).await?;
        }
        if let Some(audit) = self.select_misread_files(retries) {
            return Ok(ReindexingProgress::Audit(audit));
        }
        match reindexing.find_running_pass() {
            Some(pass) => self.select_lost_files(pass, retries).await,
            None => Box::pin(self.select_guessed_files(retries)).await,
        }
    }

    fn build_inspector<'a>(&'a self, cause: InspectionCause<'a>) -> FileInspector<'a> {
        let BuildState {
            definition,
            covering,
            schema,
            ..
        } = self.state;
        FileInspector {
            tracker: self.tracker,
            reader: &self.writer.table_reader,
            table: self.table,
            stored_version: self
                .state
                .parent
                .filter(|_| !matches!(cause, InspectionCause::Repair))
                .map(|version| (&self.writer.storage, &self.writer.index.versions, version)),
            inspection: build_inspection(cause, definition, covering, schema),
        }
    }

    /// No version may have the new schema with the old records, so one step takes all such files.
    async fn select_remapped_files(&self, retries: &mut Retries) -> Result<()> {
        let previous = &self.state.schema;
        let inspector = self.build_inspector(InspectionCause::MappingChange(previous));
        let field_ids = &inspector.inspection.stored_field_ids;
        if !(self.tracker).may_remap_files(&self.table.schema, previous, field_ids) {
            return Ok(());
        }
        let mut file_ids = 0..FileId::MAX;
        while !file_ids.is_empty() {
            let files = inspector
                .inspect_next_files(&mut file_ids, MAX_INSPECTED_FILE_COUNT)
                .await?;
            let suspects = files.iter().filter(|file| file.suspect_extent.is_some());
            retries
                .unindexed_files
                .extend(suspects.map(|file| file.file_id));
        }
        Ok(())
    }

    /// Returns the audit after the step, or `None` if the step does not advance it.
    fn select_misread_files(&self, retries: &mut Retries) -> Option<Audit> {
        let audit = &self.state.reindexing.audit;
        let Some(file_ids) = audit.get_remaining_ids() else {
            // Only deletes can have been skipped.
            let has_deletes = self.tracker.get_totals().delete_file_count > 0;
            let file_ids = 0..self.writer.get_next_file_id() * u64::from(has_deletes);
            return Some(audit.with_progress(file_ids, []));
        };
        if file_ids.is_empty() || !has_audit_findings(self.writer) {
            return None;
        }
        let findings = self.writer.index.versions.audit_findings.borrow();
        (retries.mistargeted_deletes).extend(findings.mistargeted_deletes.iter().cloned());
        let suspects = findings.suspect_files.range(file_ids.clone());
        let (selected_ids, next_file_id) =
            self.select_within_budget(suspects.map(|it| (*it.0, None)));
        retries.unindexed_files.extend(selected_ids);
        let mut unchecked_ids = Vec::new();
        if !findings.unchecked_files.0.is_empty() {
            unchecked_ids = self.tracker.list_file_ids(file_ids, usize::MAX);
            unchecked_ids.retain(|id| findings.unchecked_files.0.contains(*id));
        }
        let remaining_ids = next_file_id.unwrap_or(file_ids.end)..file_ids.end;
        Some(audit.with_progress(remaining_ids, unchecked_ids))
    }

    /// Takes a random sample, so that files that stay archived hide no other.
    async fn select_unchecked_files(&self, retries: &mut Retries) -> Result<()> {
        let sample = (self.state.reindexing.audit.iter_unchecked_ids())
            .choose_multiple(&mut lakeseek_runtime::Random, MAX_RETRIED_FILE_COUNT);
        let mut readable = Retries::default();
        self.select_readable_files(sample, &mut readable).await?;
        let mut file_ids = Vec::from_iter(readable.unindexed_files);
        file_ids.sort_unstable();
        let (file_ids, _) = self.select_within_budget(file_ids.into_iter().map(|id| (id, None)));
        retries.unindexed_files.extend(file_ids);
        Ok(())
    }

    async fn select_lost_files(
        &self,
        pass: &RepairPass,
        retries: &mut Retries,
    ) -> Result<ReindexingProgress> {
        let max_count = self.writer.context.thresholds.max_step_file_count;
        let (candidates, end) = self.list_candidates(&pass.file_ids, max_count).await?;
        let shards = Vec::from_iter(pass.ranges.iter().map(|range| range.find_enclosing_shard()));
        let key = self.state.definition.key;
        let affected = candidates.into_iter().filter(|(file_id, file)| {
            let is_checked = self.state.reindexing.checked_files.0.contains(*file_id);
            let find_bucket = |file| self.table.find_proven_bucket(file, key, is_checked);
            file.as_ref()
                .and_then(find_bucket)
                .is_none_or(|bucket| shards.iter().any(|shard| bucket.overlaps_shard(*shard)))
        });
        let (file_ids, next_file_id) = self.select_within_budget(affected);
        let unreadable = self.select_readable_files(file_ids, retries).await?;
        let unreadable_files =
            (unreadable.into_iter()).map(|file| build_lost_records(file, &pass.ranges));
        Ok(ReindexingProgress::Repair {
            next_file_id: next_file_id.unwrap_or(end),
            unreadable_files: unreadable_files.collect(),
            audit: None,
        })
    }

    /// Adds those of `file_ids` to `retries` that are readable, and returns the others. Indexing one
    /// of those again would only remove its records from the intact shards.
    async fn select_readable_files(
        &self,
        mut file_ids: Vec<FileId>,
        retries: &mut Retries,
    ) -> Result<Vec<InspectedFile>> {
        let mut unreadable = Vec::new();
        if !file_ids.is_empty() {
            file_ids.sort_unstable();
            let inspector = self.build_inspector(InspectionCause::Repair);
            unreadable = inspector.inspect_files(&file_ids).await?;
            unreadable.retain(|file| file.read_error.is_some());
        }
        file_ids.retain(|id| {
            unreadable
                .binary_search_by_key(id, |file| file.file_id)
                .is_err()
        });
        retries.unindexed_files.extend(file_ids);
        Ok(unreadable)
    }

    /// Returns the first files of `range`, ascending, and the end of the part that they fill.
    async fn list_candidates(
        &self,
        range: &Range<FileId>,
        max_count: usize,
    ) -> Result<(Vec<Candidate>, FileId)> {
        let (file_ids, end) = list_first_ids(self.tracker, range, max_count);
        let reader = &self.writer.table_reader;
        let mut candidates: Vec<_> = match self
            .tracker
            .find_files(reader, self.table, &file_ids)
            .await?
        {
            Some(files) => files
                .into_iter()
                .map(|(file_id, file)| (file_id, Some(file)))
                .collect(),
            None => file_ids
                .into_iter()
                .map(|file_id| (file_id, None))
                .collect(),
        };
        candidates.sort_unstable_by_key(|(file_id, _)| *file_id);
        Ok((candidates, end))
    }

    /// Returns the ids of the first `candidates`, and the id of the first one that is left.
    fn select_within_budget(
        &self,
        candidates: impl Iterator<Item = Candidate>,
    ) -> (Vec<FileId>, Option<FileId>) {
        let mut file_ids = Vec::new();
        let totals = self.tracker.get_totals();
        let file_count = totals.data_file_count.max(1);
        let mean = (
            totals.size_bytes / file_count,
            totals.record_count / file_count,
        );
        let mut budget_bytes = self.writer.context.thresholds.reindexed_bytes_per_slot
            * self.writer.dispatcher.count_slots().max(1) as u64;
        for (file_id, file) in candidates {
            if budget_bytes == 0 {
                return (file_ids, Some(file_id));
            }
            let (size_bytes, row_count) =
                file.map_or(mean, |file| (file.size_bytes, file.record_count));
            let cost_bytes = estimate_scan_cost_bytes(size_bytes, row_count);
            budget_bytes =
                budget_bytes.saturating_sub(cost_bytes.saturating_add(TASK_OVERHEAD_BYTES));
            file_ids.push(file_id);
        }
        (file_ids, None)
    }
}

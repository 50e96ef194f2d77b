//! The stored part of a build, from which a later leader resumes it.

use std::collections::HashMap;
use std::sync::Arc;

use lakeseek_cluster::FormatLevel;
use lakeseek_index::SegmentRef;
use lakeseek_metadata::{
    ConfiguredDefinition, CoveringUsage, FileIdSet, IndexDefinition, IndexTotals, MissingWork,
    Reindexing, SnapshotRef, StoredFormat, TrackerLog, UnclusteredFiles, UnreadableFile,
    VersionManifest, VersionNonce, v1, write_object,
};
use lakeseek_source::{BucketView, FileTask, FileTracker, TableSchema, TableState};
use lakeseek_types::{BodyError, FormatError, Version, decode_named_fields};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::IndexConfig;
use crate::error::Result;
use crate::leader::publication::IndexWriter;
use crate::status::get_unix_time_ms;
use crate::step::{StepOutput, StepPlan};
use crate::tasks::batch::sum_added_bytes;
use crate::tasks::covering::compute_budget_bytes;
use crate::tasks::failure::TaskFailure;

/// The changes since the parent version.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BuildState {
    pub generation: Version,
    /// `None` while the generation has no published version.
    pub parent: Option<Version>,
    #[serde(default)]
    pub parent_nonce: VersionNonce,
    pub table_uuid: String,
    /// That of the last completed step.
    pub schema: Arc<TableSchema>,
    pub definition: IndexDefinition,
    pub deltas: Vec<SegmentRef>,
    pub added_files: FileIdSet,
    pub removed_files: FileIdSet,
    pub tracker_log: TrackerLog,
    pub totals: IndexTotals,
    pub covering: CoveringUsage,
    #[serde(default)]
    pub unclustered_files: UnclusteredFiles,
    /// The versions that name the objects of the completed steps.
    pub step_versions: Vec<Version>,
    /// Includes those of the parent.
    #[serde(default)]
    pub unreadable_files: Vec<UnreadableFile>,
    #[serde(default)]
    pub reindexing: Reindexing,
    /// The tracked files that a step has deferred, or did not index before an interruption.
    #[serde(default)]
    pub pending_files: FileIdSet,
    /// The indexed files that lack new deletes, because they may have changed or a purge could not
    /// wait. The next step indexes them again.
    #[serde(default)]
    pub unverified_files: FileIdSet,
    /// Whether the objects of the completed steps can hold removed values, or those of a file that is
    /// not indexed.
    #[serde(default)]
    pub needs_purge: bool,
    /// The part of the table that the steps index. It changes only while there is no step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket_view: Option<BucketView>,
    pub plan: Option<Arc<StepPlan>>,
}

impl StoredFormat for BuildState {
    const MAGIC: [u8; 4] = *b"LSBS";
    const FORMAT_VERSION: u8 = 3;

    /// A reader of version 2 would ignore `bucket_view`, and publish the planned step as complete. It
    /// knows only keys of one top-level column.
    fn choose_format_version(&self) -> u8 {
        2 + u8::from(self.bucket_view.is_some() || !self.schema.is_plain_key(self.definition.key))
    }

    fn upgrade_body(version: u8, body: &[u8]) -> Option<std::result::Result<Self, BodyError>> {
        if version == 2 {
            return Some(decode_named_fields(body));
        }
        let state = v1::upgrade_body::<v1::BuildState, Self>(version, body)?;
        Some(state.and_then(|mut state| {
            let failures = TaskFailure::from_deferred_tasks::<v1::BuildState>(version, body)?;
            state.add_failures(failures, &HashMap::new(), &[], get_unix_time_ms());
            Ok(state)
        }))
    }
}

/// Returns the snapshot of the next step in the stored build `bytes`, or `None` if it has no such step.
pub fn decode_planned_snapshot(
    url: &str,
    bytes: &[u8],
) -> std::result::Result<Option<SnapshotRef>, FormatError> {
    Ok((BuildState::decode(url, bytes)?.plan).and_then(|plan| plan.snapshot))
}

impl BuildState {
    pub fn new(
        generation: Version,
        table_uuid: &str,
        schema: &Arc<TableSchema>,
        definition: &IndexDefinition,
    ) -> Self {
        let mut covering = CoveringUsage::default();
        covering.included.has_exact_variants = true;
        Self {
            reindexing: Reindexing::for_new_generation(),
            generation,
            parent: None,
            parent_nonce: None,
            table_uuid: table_uuid.into(),
            schema: schema.clone(),
            definition: definition.clone(),
            deltas: Vec::new(),
            added_files: FileIdSet::default(),
            removed_files: FileIdSet::default(),
            tracker_log: TrackerLog::default(),
            totals: IndexTotals::default(),
            covering,
            unclustered_files: UnclusteredFiles::default(),
            step_versions: Vec::new(),
            unreadable_files: Vec::new(),
            pending_files: FileIdSet::default(),
            unverified_files: FileIdSet::default(),
            needs_purge: false,
            bucket_view: None,
            plan: None,
        }
    }

    pub fn from_parent(parent: &VersionManifest) -> Self {
        Self {
            parent: Some(parent.version),
            parent_nonce: parent.nonce,
            tracker_log: parent.tracker_log.clone(),
            totals: parent.totals,
            covering: parent.covering.clone(),
            unclustered_files: parent.unclustered_files.clone(),
            unreadable_files: parent.unreadable_files.to_vec(),
            reindexing: parent.reindexing.clone(),
            bucket_view: parent.bucket_view,
            ..Self::new(
                parent.generation,
                &parent.table_uuid,
                &parent.schema,
                &parent.definition,
            )
        }
    }

    /// Prepares for the next snapshot of `table`, which was loaded with `configured`. Returns the
    /// order, sum and included columns that the records must do without from now on.
    pub fn follow_table(
        &mut self,
        configured: &ConfiguredDefinition,
        table: &TableState,
        format_level: FormatLevel,
    ) -> Vec<String> {
        let is_valid = |field_id| {
            table.schema.preserves_values(&self.schema, field_id)
                && self
                    .covering
                    .included
                    .has_exact_values(&self.schema, field_id)
        };
        // Release 0.3.2 ignores `retyped_columns`, and would answer as if they were dropped.
        let is_retyped = |field_id| {
            table.schema.find_by_id(field_id).is_some()
                && !table.schema.preserves_values(&self.schema, field_id)
        };
        if self.table_uuid != table.table_uuid
            || !self
                .definition
                .key
                .field_ids()
                .iter()
                .copied()
                .all(is_valid)
            || format_level < FormatLevel::V0_4
                && self.definition.list_field_ids().into_iter().any(is_retyped)
        {
            return Vec::new();
        }
        // A planned step is published under the source that it was planned from.
        if self.plan.is_none() {
            self.definition.configured.copy_source(configured);
        }
        self.definition.retain_columns(&table.schema, is_valid)
    }

    /// Takes the settings of `definition`, which has the same fields, unless a step is planned.
    pub fn adopt_names(&mut self, definition: IndexDefinition) {
        if self.plan.is_none() {
            self.definition.adopt_names(definition);
        }
    }

    /// Returns whether any step is planned or completed.
    pub fn has_steps(&self) -> bool {
        self.iter_step_versions().next().is_some()
    }

    /// Returns false if an object at `get_url` is that of an earlier build.
    pub fn may_be_stored(&self) -> bool {
        !self.step_versions.is_empty() || self.plan.as_ref().is_some_and(|plan| plan.is_durable)
    }

    /// Returns whether the build has outlived a restore of the head. Its file ids and versions would
    /// then be issued again.
    pub fn is_from_lost_history(&self, writer: &IndexWriter) -> bool {
        let planned_ids = self.plan.iter().map(|plan| plan.added_file_ids.clone());
        let last_ids = [&self.added_files, &self.removed_files].map(|ids| ids.0.max());
        let served_nonce = writer.served.as_ref().and_then(|served| served.nonce);
        planned_ids
            .map(Iterator::max)
            .chain(last_ids)
            .any(|file_id| file_id >= Some(writer.get_next_file_id()))
            || self
                .iter_step_versions()
                .any(|version| version >= writer.get_last_version())
            || self
                .parent_nonce
                .zip(served_nonce)
                .is_some_and(|(own, served)| own != served)
    }

    pub fn iter_step_versions(&self) -> impl Iterator<Item = Version> {
        self.step_versions
            .iter()
            .copied()
            .chain(self.plan.as_ref().map(|plan| plan.context.version))
    }

    pub fn get_url(&self, writer: &IndexWriter) -> String {
        match self.parent {
            Some(_) => writer.paths.generation(self.generation).build_url(),
            None => writer.paths.build_url(),
        }
    }

    pub async fn save(&self, writer: &IndexWriter) -> Result<()> {
        Ok(write_object(&writer.storage, &self.get_url(writer), self).await?)
    }

    /// Returns `file_ids` without those of unreadable and pending files, which were never live.
    pub fn select_indexed_files(&self, mut file_ids: RoaringTreemap) -> RoaringTreemap {
        file_ids -= &self.pending_files.0;
        for file in &self.unreadable_files {
            if let MissingWork::Rows { file_id, .. } = file.missing_work {
                file_ids.remove(file_id);
            }
        }
        file_ids
    }

    /// Makes every object of the earlier steps garbage. `tracker_log` must be a checkpoint of `plan`.
    pub fn record_purge(&mut self, plan: &StepPlan, output: StepOutput) {
        (self.deltas, self.step_versions) = (output.deltas, vec![plan.context.version]);
        (self.needs_purge, self.plan) = (false, None);
    }

    pub fn record_step(
        &mut self,
        plan: &StepPlan,
        output: StepOutput,
        tracker: &FileTracker,
        config: &IndexConfig,
    ) {
        let totals = tracker.get_totals();
        let retained_bytes = totals
            .size_bytes
            .saturating_sub(sum_added_bytes(&plan.tasks));
        let retained_share =
            (retained_bytes as f64 / self.totals.table_bytes.max(1) as f64).min(1.0);
        let delta_bytes: u64 = output
            .deltas
            .iter()
            .map(|delta| delta.info.size_bytes)
            .sum();
        self.totals = IndexTotals {
            file_count: totals.data_file_count,
            table_bytes: totals.size_bytes,
            estimated_index_bytes: (self.totals.estimated_index_bytes as f64 * retained_share)
                as u64
                + delta_bytes,
        };
        self.covering.record_change(
            &output.covered_files,
            &plan.removed_file_ids.0,
            compute_budget_bytes(config, totals.size_bytes),
        );
        self.covering
            .record_schema(&output.covered_files, &plan.context.schema);
        let removed_count = self
            .select_indexed_files(plan.removed_file_ids.0.clone())
            .len();
        let included = &mut self.covering.included;
        included.max_inline_bytes = compute_budget_bytes(config, totals.size_bytes);
        let found = output.included;
        if removed_count > 0 {
            included.last_removal_version = plan.context.version;
        }
        let mut retained_bytes = included.estimated_bytes.saturating_sub(found.removed_bytes);
        if removed_count > found.scanned_file_count {
            included.last_unscanned_removal_version = plan.context.version;
            retained_bytes = (included.estimated_bytes as f64 * retained_share) as u64;
        }
        included.estimated_bytes = retained_bytes.saturating_add(found.added_bytes);
        for task in &plan.tasks {
            if let FileTask::IndexFile { file_id, scan, .. } = task
                && output.unclustered_files.0.contains(*file_id)
            {
                self.unclustered_files
                    .add_file(*file_id, &scan.file.path, scan.file.size_bytes);
            }
        }
        self.unclustered_files.finish_step(&plan.removed_file_ids.0);
        self.pending_files.0 -= &plan.removed_file_ids.0;
        // The diff has left these for a later step.
        let planned_count = plan.tasks.iter().filter(|task| task.is_new_file()).count();
        let first_deferred_id = plan.added_file_ids.start + planned_count as u64;
        self.pending_files
            .0
            .insert_range(first_deferred_id..plan.added_file_ids.end);
        // An interrupted or failed task may have stored records, which no later delete removes.
        let failed_tasks = output.failures.iter().map(|failure| &failure.task);
        let has_unfinished_file = plan
            .iter_remaining_tasks(&output)
            .chain(failed_tasks)
            .any(FileTask::is_new_file);
        self.needs_purge |= plan.removes_values || has_unfinished_file;
        let mut overdue_ids = RoaringTreemap::new();
        for task in plan.iter_remaining_tasks(&output) {
            match task {
                FileTask::IndexFile { file_id, .. } => _ = self.pending_files.0.insert(*file_id),
                FileTask::ResolveDeletes { file_id, .. } => _ = overdue_ids.insert(*file_id),
                // Only a build without a parent is interrupted, so these are all indexed files.
                FileTask::LoadKeyDeletes { .. } => {
                    overdue_ids |= &self.added_files.0 - &self.removed_files.0
                }
                FileTask::ScanRemovedFile { .. } => {}
            }
        }
        self.removed_files.0 |= &self.pending_files.0 | &overdue_ids;
        self.unverified_files.0 |= output.unverified_files.0 | overdue_ids;
        self.unverified_files.0 -= &plan.removed_file_ids.0;
        self.deltas.extend(output.deltas);
        self.added_files.0.insert_range(plan.added_file_ids.clone());
        self.removed_files.0 |= &plan.removed_file_ids.0;
        plan.reindexing.apply_to(self);
        self.reindexing.has_wrong_bounds |= output.has_wrong_bounds;
        self.reindexing
            .audit
            .remove_unchecked_files(&plan.removed_file_ids);
        self.record_failures(plan, output.failures, tracker, config.trust_recorded_bounds);
        let checked_files = &mut self.reindexing.checked_files.0;
        *checked_files |= output.checked_files.0 | &plan.removed_file_ids.0;
        checked_files.optimize();
        self.schema = plan.context.schema.clone();
        self.step_versions.push(plan.context.version);
        self.plan = None;
    }
}

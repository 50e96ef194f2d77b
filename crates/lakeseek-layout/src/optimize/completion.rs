//! Ensures that a run with `rewrites_all` leaves no deleted value in a live file.

use std::collections::HashSet;

use iceberg::spec::{DataContentType, ManifestContentType};
use lakeseek_source::{AppliedDeletes, BoundColumns, LiveFile};

use super::division::Divisions;
use super::window::RunClassifier;
use super::{MAX_CONFLICTING_PASSES, Optimizer};
use crate::clustering::parse_run_id;
use crate::commit::{CommitError, SnapshotChange};
use crate::error::{LayoutError, Result};
use crate::job::{RunningJob, build_summary_properties};

pub(super) struct FullRewrite {
    /// Later files need no rewrite, because there may always be one.
    start_sequence_number: i64,
    remaining_file_count: u64,
}

impl FullRewrite {
    pub fn new(start_sequence_number: i64) -> Self {
        Self {
            start_sequence_number,
            remaining_file_count: u64::MAX,
        }
    }
}

impl Optimizer {
    pub(super) fn awaits_full_rewrite(&self, path: &str) -> bool {
        self.options.rewrites_all
            && parse_run_id(path).is_none_or(|id| !self.rewritten_run_ids.contains(id))
    }

    /// Returns whether another round is needed. A round can skip files, because each of its passes
    /// divides a partition anew and continues at the index of a key range.
    pub(super) async fn has_skipped_files(&mut self, rewrite: &mut FullRewrite) -> Result<bool> {
        if !self.options.rewrites_all {
            return Ok(false);
        }
        self.table.refresh().await?;
        let (state, divisions) = (self.table.parse_state()?, Divisions::default());
        let spec = self.table.metadata().default_partition_spec();
        let classifier = RunClassifier::new(spec, self.columns.key, &self.options, &divisions);
        let (mut file_count, mut path_with_deletes) = (0, None);
        let count_file = |_: &str, file: LiveFile| {
            if file.scan.file.sequence_number <= rewrite.start_sequence_number
                && self.awaits_full_rewrite(&file.scan.file.path)
                && classifier.compute_key(&file).is_some()
            {
                file_count += 1;
                if file.scan.count_deletes() > 0 {
                    path_with_deletes = Some(file.scan.file.path);
                }
            }
        };
        lakeseek_source::visit_files(&self.reader, &state, BoundColumns::default(), count_file)
            .await?;
        let has_progress =
            file_count < std::mem::replace(&mut rewrite.remaining_file_count, file_count);
        match path_with_deletes {
            Some(path) if !has_progress => Err(LayoutError::FileNotRewritten(path.to_string())),
            _ => Ok(has_progress && file_count > 0),
        }
    }

    /// Removes the delete files that apply to no data file, and returns the number of
    /// commits. A rewrite removes only those that can match its inputs, and others can hold a key.
    pub(super) async fn drop_dangling_deletes(&mut self) -> Result<u64> {
        for _ in 0..MAX_CONFLICTING_PASSES {
            self.table.refresh().await?;
            let change = self.plan_delete_removal().await?;
            if change.removed_paths.is_empty() {
                return Ok(0);
            }
            let running =
                RunningJob::start(&self.table, self.options.clustering.lease_duration).await?;
            let result = async {
                running.job.commit(&mut self.table, &change).await?;
                super::repair::drop_empty_manifests(&mut self.table, &running.job).await
            };
            let result = result.await;
            running.finish(&mut self.table).await;
            match result {
                Err(LayoutError::Commit(
                    CommitError::FileNotLive(_) | CommitError::RolledBack { .. },
                )) => {}
                result => return result.map(|()| 1),
            }
        }
        Err(CommitError::TooManyConflicts(self.table.name().to_owned()).into())
    }

    async fn plan_delete_removal(&self) -> Result<SnapshotChange> {
        let (state, mut oldest_number) = (self.table.parse_state()?, i64::MAX);
        let mut applied = AppliedDeletes::default();
        let add_file = |_: &str, file: LiveFile| {
            oldest_number = oldest_number.min(file.scan.file.sequence_number);
            applied.add_scan(&file.scan);
        };
        let data_manifests =
            lakeseek_source::visit_files(&self.reader, &state, BoundColumns::default(), add_file)
                .await?;
        // A commit removes every entry of a path, and deletion vectors share theirs.
        let mut used_paths = HashSet::from_iter(applied.iter_deletes().map(|it| it.path.clone()));
        let mut dangling_paths = HashSet::new();
        let visit = self
            .table
            .visit_live_files(&[ManifestContentType::Deletes], |_, entry| {
                let is_dangling = entry.content_type() != DataContentType::EqualityDeletes
                    || entry
                        .sequence_number
                        .is_some_and(|number| number <= oldest_number);
                let paths = if is_dangling {
                    &mut dangling_paths
                } else {
                    &mut used_paths
                };
                paths.insert(entry.file_path().into());
            });
        visit.await?;
        Ok(SnapshotChange {
            is_rewrite: true,
            removed_paths: dangling_paths
                .difference(&used_paths)
                .map(ToString::to_string)
                .collect(),
            read_sequence_number: state
                .snapshot
                .as_ref()
                .map(|snapshot| snapshot.sequence_number),
            read_snapshot_id: state.snapshot.as_ref().map(|snapshot| snapshot.snapshot_id),
            unaffected_manifests: data_manifests,
            summary_properties: build_summary_properties(),
            ..SnapshotChange::default()
        })
    }
}

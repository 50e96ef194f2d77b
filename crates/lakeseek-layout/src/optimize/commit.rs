//! Commits finished rewrites as one `replace` snapshot, despite concurrent commits.
//!
//! | Committed during the rewrite | Effect |
//! |---|---|
//! | An append | None |
//! | A delete file for an input | Its rows are found in the new files, and deleted there by position |
//! | The removal of an input, even if its path is added again, or a rollback of one of its deletes | The rewrite is discarded |
//! | Another schema, name mapping, partition spec or format version | All rewrites are discarded |
//!
//! The table writer validates the result against commits that are later still.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_source::TableReader;
use roaring::RoaringTreemap;

use super::OptimizeReport;
use super::rewrite::{InputFile, Rewrite};
use super::view::{InputView, InputViewLoader};
use crate::clustering::OutputFile;
use crate::commit::{
    CommitError, DefinitionVersion, EncodedFile, NewFile, SnapshotChange, TableWriter,
};
use crate::error::{LayoutError, Result};
use crate::job::Job;

const MAX_ATTEMPTS: u32 = 30;
const CONCURRENT_FILES: usize = 16;
const DELETION_VECTOR_FORMAT_VERSION: u8 = 3;

/// Commits those of `rewrites` that are still valid, and counts the others as discarded.
/// `definition` is that with which they were planned.
pub(super) async fn commit_rewrites(
    table: &mut TableWriter,
    reader: &TableReader,
    job: &Job,
    rewrites: Vec<Rewrite>,
    definition: &DefinitionVersion,
) -> Result<OptimizeReport> {
    let inputs = rewrites.iter().flat_map(|rewrite| &rewrite.inputs);
    let mut loader = InputViewLoader::new(inputs.map(|input| &input.file.scan.file));
    for _ in 0..MAX_ATTEMPTS {
        table.refresh().await?;
        definition.check_current(table.metadata())?;
        let view = loader.load_view(table, reader).await?;
        let (mut change, mut report) = ChangeBuilder {
            view: &view,
            reader,
            job,
        }
        .build_change(&rewrites)
        .await?;
        if change.removed_paths.is_empty() {
            return Ok(report);
        }
        change.read_definition = Some(definition.clone());
        match job.commit(table, &change).await {
            Ok(snapshot) => {
                tracing::info!(
                    snapshot_id = snapshot.snapshot_id,
                    removed_files = report.removed_file_count,
                    added_files = report.added_file_count,
                    "committed a rewrite"
                );
                report.commit_count = 1;
                return Ok(report);
            }
            Err(LayoutError::Commit(
                CommitError::FileNotLive(_)
                | CommitError::ConcurrentDelete { .. }
                | CommitError::RolledBack { .. }
                | CommitError::RowIdsAssigned(_),
            )) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(OptimizeReport {
        discarded_group_count: rewrites.len() as u64,
        ..OptimizeReport::default()
    })
}

struct ChangeBuilder<'a> {
    view: &'a InputView,
    reader: &'a TableReader,
    job: &'a Job,
}

impl ChangeBuilder<'_> {
    /// Returns a change after which the table has exactly the rows of the view.
    async fn build_change(&self, rewrites: &[Rewrite]) -> Result<(SnapshotChange, OptimizeReport)> {
        let mut report = OptimizeReport::default();
        let mut change = SnapshotChange {
            is_rewrite: true,
            lacks_row_ids: self
                .view
                .files
                .values()
                .all(|file| file.first_row_id.is_none()),
            read_sequence_number: Some(self.view.get_sequence_number()),
            read_snapshot_id: self
                .view
                .state
                .snapshot
                .as_ref()
                .map(|snapshot| snapshot.snapshot_id),
            unaffected_manifests: self.view.unaffected_manifests.clone(),
            summary_properties: crate::job::build_summary_properties(),
            ..SnapshotChange::default()
        };
        for rewrite in rewrites {
            let Some(deleted_origins) = self.find_deleted_origins(rewrite).await? else {
                report.discarded_group_count += 1;
                continue;
            };
            report.carried_delete_count += deleted_origins.len();
            change
                .added_files
                .extend(self.write_deletes(rewrite, deleted_origins).await?);
            for file in rewrite.inputs.iter().map(|input| &input.file.scan.file) {
                change.removed_paths.push(file.path.to_string());
                report.removed_file_count += 1;
                report.removed_bytes += file.size_bytes;
            }
            for output in &rewrite.outputs {
                change.added_files.push(output.file.clone());
                report.added_file_count += 1;
                report.added_bytes += output.file.summary.size_bytes;
            }
        }
        let obsolete_paths = (self
            .view
            .list_obsolete_deletes(self.reader, &change.removed_paths))
        .await;
        change.removed_paths.extend(obsolete_paths);
        Ok((change, report))
    }

    /// Returns the rows that were deleted after `rewrite` read them, or `None` if it is invalid.
    async fn find_deleted_origins(&self, rewrite: &Rewrite) -> Result<Option<RoaringTreemap>> {
        let searches =
            (0..rewrite.inputs.len()).map(|index| self.find_deleted_rows(&rewrite.inputs[index]));
        let mut searches = stream::iter(searches).buffer_unordered(CONCURRENT_FILES);
        let mut origins = RoaringTreemap::new();
        while let Some(file_origins) = searches.try_next().await? {
            let Some(file_origins) = file_origins else {
                return Ok(None);
            };
            origins |= file_origins;
        }
        Ok(Some(origins))
    }

    async fn find_deleted_rows(&self, input: &InputFile) -> Result<Option<RoaringTreemap>> {
        let original = &input.file;
        let current = self
            .view
            .files
            .get(&original.scan.file.path)
            .filter(|current| {
                current.scan.file == original.scan.file
                    && current.snapshot_id == original.snapshot_id
                    && current.first_row_id == original.first_row_id
            });
        let (Some(current), Some(omitted)) = (current, input.omitted_positions.get()) else {
            return Ok(None);
        };
        let added = current.scan.subtract_deletes(&original.scan);
        let only_adds_deletes = added.is_some();
        let schema = &self.view.state.schema;
        let scan = match added {
            Some(scan) => scan,
            None => self.reader.prepare_scan(schema, &current.scan).await?,
        };
        let deleted = Box::pin(self.reader.load_deleted_positions(schema, &scan)).await?;
        if !only_adds_deletes && !omitted.is_subset(&deleted) {
            return Ok(None);
        }
        let positions = (deleted - omitted)
            .into_iter()
            .take_while(|position| *position < input.row_count);
        Ok(Some(
            positions
                .map(|position| input.first_origin + position)
                .collect(),
        ))
    }

    /// Uploads one delete file for each output file that holds one of `origins`.
    async fn write_deletes(
        &self,
        rewrite: &Rewrite,
        origins: RoaringTreemap,
    ) -> Result<Vec<NewFile>> {
        if origins.is_empty() {
            return Ok(Vec::new());
        }
        let origins = Arc::new(origins);
        let writes = Vec::from_iter(
            rewrite
                .outputs
                .iter()
                .map(|output| self.write_delete_file(output, origins.clone())),
        );
        let files: Vec<_> = stream::iter(writes)
            .buffer_unordered(CONCURRENT_FILES)
            .try_collect()
            .await?;
        let files: Vec<NewFile> = files.into_iter().flatten().collect();
        let written_count = files.iter().map(|file| file.summary.record_count).sum();
        if written_count != origins.len() {
            return Err(LayoutError::RowCountMismatch {
                written_count,
                expected_count: origins.len(),
            });
        }
        Ok(files)
    }

    async fn write_delete_file(
        &self,
        output: &Arc<OutputFile>,
        origins: Arc<RoaringTreemap>,
    ) -> Result<Option<NewFile>> {
        let searched = output.clone();
        let positions =
            tokio::task::spawn_blocking(move || searched.find_positions(&origins)).await??;
        if positions.is_empty() {
            return Ok(None);
        }
        let data_file = &output.file;
        let encoded = if self.view.state.format_version >= DELETION_VECTOR_FORMAT_VERSION {
            EncodedFile::from_deletion_vector(&data_file.path, &positions)
        } else {
            EncodedFile::from_position_deletes(
                positions
                    .iter()
                    .map(|position| (data_file.path.as_str(), position)),
            )?
        };
        let stem = data_file.path.trim_end_matches(".parquet");
        let path = format!(
            "{stem}-deletes-{:016x}.{}",
            rand::random::<u64>(),
            encoded.content.get_format()
        );
        Ok(Some(NewFile {
            partition: data_file.partition.clone(),
            partition_spec_id: data_file.partition_spec_id,
            ..self.job.upload_encoded_file(path, encoded).await?
        }))
    }
}

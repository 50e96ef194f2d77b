//! Turns each scheduled change into one Iceberg snapshot.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_layout::commit::{CommitError, FileContent, NewFile, SnapshotChange, TableWriter};
use lakeseek_source::TableReader;
use roaring::RoaringTreemap;
use tokio_util::task::AbortOnDropHandle;

use super::contents::FileContents;
use super::create::create_table;
use super::encode::FileLayout;
use super::inventory::Inventory;
use super::search::search_rows;
use super::upload::Uploader;
use super::{DeltaChange, DeltaLogWriter, TABLE_DIRECTORY, TableEndpoints};
use crate::model::{
    Change, ChangeSchedule, CommitNumber, DeleteKind, Deletion, History, PlannedFile,
};
use crate::scenario::Workload;

const APPEND_CONCURRENCY: usize = 16;
const REWRITE_CONCURRENCY: usize = 4;
const VERSIONS_PER_CHECKPOINT: u64 = 100;

type UploadedData = (NewFile, FileContents);

/// The only writer of the table's rows. After an error, discard it.
pub struct ChangeWriter {
    schedule: ChangeSchedule,
    layout: FileLayout,
    history: History,
    inventory: Inventory,
    table: TableWriter,
    /// Set if an optimizer rewrites the files, so that `inventory` has only the base files.
    reader: Option<TableReader>,
    delta_log: Option<DeltaLogWriter>,
    /// What the commit in progress deletes from the files that stay live.
    deleted_positions: Vec<(String, RoaringTreemap)>,
    uploader: Uploader,
    bulk_url: Option<String>,
    /// A bulk file takes many seconds to encode, so it is prepared while other commits continue.
    next_bulk_upload: Option<AbortOnDropHandle<Result<UploadedData>>>,
}

impl ChangeWriter {
    /// Creates the table and commits its base files, which must already be in the store.
    pub async fn create(workload: Workload, endpoints: TableEndpoints) -> Result<Self> {
        let inventory = Inventory::new(&workload.schedule.population, workload.layout);
        let (table, base_files) = create_table(&workload, &inventory, &endpoints).await?;
        let location = format!("s3://{TABLE_DIRECTORY}");
        let delta_log =
            DeltaLogWriter::new(table.storage(), &location, &workload.layout.get_schema())?;
        let mut writer = Self {
            delta_log: workload.schedule.has_delta_log.then_some(delta_log),
            deleted_positions: Vec::new(),
            history: History::new(workload.schedule.clone()),
            reader: workload
                .optimize_interval
                .map(|_| TableReader::new(table.storage().clone())),
            inventory,
            uploader: Uploader {
                storage: table.storage().clone(),
                partitioning: workload.schedule.population.partitioning,
            },
            schedule: workload.schedule,
            layout: workload.layout,
            table,
            bulk_url: None,
            next_bulk_upload: None,
        };
        writer
            .extend_delta_log(SnapshotChange::from_added_files(base_files), 0)
            .await?;
        if writer.schedule.spec.bulk_listener_count > 0 {
            writer.prepare_bulk_file(0);
        }
        Ok(writer)
    }

    /// Returns false if `commit` is unused. Call it for every commit number, in order.
    pub async fn apply_commit(&mut self, commit: CommitNumber) -> Result<bool> {
        let Some(change) = self.schedule.plan_change(commit) else {
            return Ok(false);
        };
        self.commit_change(change, commit).await.map(|()| true)
    }

    /// Rewrites every base file, in place of the scheduled rewrite `commit`.
    pub async fn compact_table(&mut self, commit: CommitNumber) -> Result<()> {
        let files = self.schedule.population.list_base_files().collect();
        self.commit_change(Change::Rewrite(files), commit).await
    }

    async fn commit_change(&mut self, change: Change, commit: CommitNumber) -> Result<()> {
        self.history.advance_to(commit);
        loop {
            let snapshot = self.write_files(change.clone(), commit).await?;
            match self.table.commit(&snapshot).await {
                Err(CommitError::FileNotLive(_)) if self.reader.is_some() => {}
                result => {
                    result.with_context(|| format!("commit {commit} failed"))?;
                    return self.extend_delta_log(snapshot, commit).await;
                }
            }
        }
    }

    /// Repeats `snapshot` as version `commit`, after an empty version for each unused number.
    async fn extend_delta_log(
        &mut self,
        mut snapshot: SnapshotChange,
        commit: CommitNumber,
    ) -> Result<()> {
        let deleted_positions = std::mem::take(&mut self.deleted_positions);
        let Some(log) = &mut self.delta_log else {
            return Ok(());
        };
        let first_version = log.get_next_version();
        for _ in first_version..commit {
            log.commit_change(DeltaChange::default()).await?;
        }
        snapshot
            .added_files
            .retain(|file| file.content == FileContent::Data);
        let change = DeltaChange {
            added_files: snapshot.added_files,
            removed_urls: snapshot.removed_paths,
            deleted_positions,
        };
        log.commit_change(change).await?;
        if first_version.next_multiple_of(VERSIONS_PER_CHECKPOINT) <= commit {
            log.write_checkpoint().await?;
        }
        Ok(())
    }

    async fn write_files(
        &mut self,
        mut change: Change,
        commit: CommitNumber,
    ) -> Result<SnapshotChange> {
        if self.reader.is_some() && !matches!(change, Change::Rows { .. }) {
            self.skip_optimized_files(&mut change).await?;
        }
        let mut snapshot = SnapshotChange {
            snapshot_id: Some(self.schedule.get_snapshot_id(commit)),
            ..SnapshotChange::default()
        };
        match change {
            Change::Rows { deletions, files } => {
                let (by_equality, by_position): (Vec<_>, Vec<_>) = deletions
                    .iter()
                    .partition(|deletion| deletion.kind == DeleteKind::Equality);
                self.delete_by_equality(&by_equality, &mut snapshot).await?;
                self.delete_by_position(&by_position, commit, &mut snapshot)
                    .await?;
                self.append_files(files, commit, &mut snapshot).await?;
            }
            Change::Rewrite(files) => self.rewrite_files(files, commit, &mut snapshot).await?,
            Change::Bulk(ordinal) => self.replace_bulk_file(ordinal, &mut snapshot).await?,
        }
        Ok(snapshot)
    }

    /// A base or bulk file that the optimizer has merged into another is not replaced.
    async fn skip_optimized_files(&mut self, change: &mut Change) -> Result<()> {
        let files = self.table.list_live_files().await?;
        let live_urls: HashSet<&str> = files.iter().map(|(_, entry)| entry.file_path()).collect();
        self.bulk_url
            .take_if(|url| !live_urls.contains(url.as_str()));
        if let Change::Rewrite(files) = change {
            files.retain(|file| live_urls.contains(self.inventory.base_files[file].0.as_str()));
        }
        Ok(())
    }

    /// Expires snapshots older than `retention`, and returns how many files it deleted.
    pub async fn expire_snapshots(&mut self, retention: Duration) -> Result<usize> {
        Ok(self
            .table
            .expire_snapshots(retention)
            .await?
            .deleted_paths
            .len())
    }

    pub fn get_metadata_location(&self) -> &str {
        self.table.metadata_location()
    }

    async fn append_files(
        &mut self,
        files: Vec<PlannedFile>,
        commit: CommitNumber,
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        let contents = files
            .into_iter()
            .map(|file| FileContents::from_planned_file(file, self.layout, commit))
            .collect();
        for (file, contents) in self.upload_data_files(contents, APPEND_CONCURRENCY).await? {
            if self.reader.is_none() {
                self.inventory
                    .appended_files
                    .insert(file.path.clone(), contents);
            }
            snapshot.added_files.push(file);
        }
        Ok(())
    }

    async fn delete_by_equality(
        &self,
        deletions: &[Deletion],
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        let population = &self.schedule.population;
        let uploads = deletions.iter().map(|&Deletion { listener, .. }| {
            self.uploader.upload_equality_delete(
                population.get_bucket(listener) as i32,
                population.get_listener_id(listener),
            )
        });
        snapshot.added_files.extend(try_join_all(uploads).await?);
        Ok(())
    }

    async fn delete_by_position(
        &mut self,
        deletions: &[Deletion],
        commit: CommitNumber,
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        let mut rows_by_url = self
            .inventory
            .locate_rows(deletions, &self.history, commit - 1);
        if let Some(reader) = self.reader.as_ref().filter(|_| !deletions.is_empty()) {
            search_rows(
                &self.table,
                reader,
                &self.inventory,
                deletions,
                &mut rows_by_url,
            )
            .await?;
        }
        let (emptied_files, other_files): (Vec<_>, Vec<_>) = rows_by_url
            .into_iter()
            .partition(|(_, rows)| rows.covers_file());
        for (url, _) in emptied_files {
            self.inventory.appended_files.remove(&url);
            snapshot.removed_paths.push(url);
        }
        let positions = other_files
            .iter()
            .map(|(url, rows)| (url.clone(), rows.positions.iter().collect()));
        self.deleted_positions = positions.collect();
        let uploads = other_files.iter().map(|(url, rows)| {
            self.uploader
                .upload_position_deletes(rows.partition, url, rows.positions.clone())
        });
        snapshot.added_files.extend(try_join_all(uploads).await?);
        Ok(())
    }

    async fn rewrite_files(
        &mut self,
        files: Vec<(u32, usize)>,
        commit: CommitNumber,
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        snapshot.is_rewrite = true;
        let contents = files
            .iter()
            .map(|file| self.inventory.base_files[file].1.clone())
            .map(|contents| contents.apply_deletes(&self.history, commit))
            .collect();
        let uploads = self
            .upload_data_files(contents, REWRITE_CONCURRENCY)
            .await?;
        for (base_file, (file, contents)) in files.into_iter().zip(uploads) {
            let replaced = self
                .inventory
                .base_files
                .insert(base_file, (file.path.clone(), contents));
            snapshot.removed_paths.extend(replaced.map(|(url, _)| url));
            snapshot.added_files.push(file);
        }
        Ok(())
    }

    async fn replace_bulk_file(
        &mut self,
        ordinal: u64,
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        let (file, _) = self
            .next_bulk_upload
            .take()
            .context("no bulk file was prepared")?
            .await??;
        snapshot
            .removed_paths
            .extend(self.bulk_url.replace(file.path.clone()));
        snapshot.added_files.push(file);
        self.prepare_bulk_file(ordinal + 1);
        Ok(())
    }

    fn prepare_bulk_file(&mut self, ordinal: u64) {
        let (schedule, uploader, layout) =
            (self.schedule.clone(), self.uploader.clone(), self.layout);
        let upload = tokio::spawn(async move {
            let file =
                tokio::task::spawn_blocking(move || schedule.plan_bulk_file(ordinal)).await?;
            uploader
                .upload_data(FileContents::from_planned_file(file, layout, 0))
                .await
        });
        self.next_bulk_upload = Some(AbortOnDropHandle::new(upload));
    }

    async fn upload_data_files(
        &self,
        contents: Vec<FileContents>,
        concurrency: usize,
    ) -> Result<Vec<UploadedData>> {
        let uploads =
            stream::iter(contents).map(|contents| self.uploader.clone().upload_data(contents));
        uploads.buffered(concurrency).try_collect().await
    }
}

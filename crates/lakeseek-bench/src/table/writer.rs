//! Turns each scheduled change into one Iceberg snapshot.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_table::commit::{NewFile, SnapshotChange, TableWriter};
use tokio_util::task::AbortOnDropHandle;

use super::TableEndpoints;
use super::contents::FileContents;
use super::create::create_table;
use super::inventory::Inventory;
use super::upload::Uploader;
use crate::model::{
    Change, ChangeSchedule, CommitNumber, DeleteKind, Deletion, History, PlannedFile,
};
use crate::scenario::Workload;

const APPEND_CONCURRENCY: usize = 16;
const REWRITE_CONCURRENCY: usize = 4;

type UploadedData = (NewFile, FileContents);

/// The only writer of the table. After an error, discard it.
pub struct ChangeWriter {
    schedule: ChangeSchedule,
    history: History,
    inventory: Inventory,
    table: TableWriter,
    uploader: Uploader,
    /// Position delete files by the URL of their data file, with which they are removed.
    delete_urls: HashMap<String, Vec<String>>,
    bulk_url: Option<String>,
    /// A bulk file takes many seconds to encode, so it is prepared while other commits continue.
    next_bulk_upload: Option<AbortOnDropHandle<Result<UploadedData>>>,
}

impl ChangeWriter {
    /// Creates the table and commits its base files, which must already be in the store.
    pub async fn create(workload: Workload, endpoints: TableEndpoints) -> Result<Self> {
        let inventory = Inventory::new(&workload.schedule.population);
        let table = create_table(&workload, &inventory, &endpoints).await?;
        let mut writer = Self {
            history: History::new(workload.schedule.clone()),
            schedule: workload.schedule,
            inventory,
            uploader: Uploader {
                storage: table.storage().clone(),
                layout: workload.layout,
            },
            table,
            delete_urls: HashMap::new(),
            bulk_url: None,
            next_bulk_upload: None,
        };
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
        self.history.advance_to(commit);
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
        self.table
            .commit(&snapshot)
            .await
            .with_context(|| format!("commit {commit} failed"))?;
        Ok(true)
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
            .map(|file| FileContents::from_planned_file(file, commit))
            .collect();
        for (file, contents) in self.upload_data_files(contents, APPEND_CONCURRENCY).await? {
            self.inventory.add_file(file.path.clone(), contents);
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
                population.get_bucket(listener),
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
        let rows_by_url = self
            .inventory
            .locate_rows(deletions, &self.history, commit - 1);
        let (emptied_files, other_files): (Vec<_>, Vec<_>) = rows_by_url
            .into_iter()
            .partition(|(_, rows)| rows.covers_file());
        for (url, rows) in emptied_files {
            self.inventory.remove_file(rows.bucket, &url);
            self.remove_data_file(url, snapshot);
        }
        let uploads = other_files.iter().map(|(url, rows)| {
            self.uploader
                .upload_position_deletes(rows.bucket, url, rows.positions.clone())
        });
        for (file, (data_url, _)) in try_join_all(uploads).await?.into_iter().zip(other_files) {
            self.delete_urls
                .entry(data_url)
                .or_default()
                .push(file.path.clone());
            snapshot.added_files.push(file);
        }
        Ok(())
    }

    async fn rewrite_files(
        &mut self,
        files: Vec<(u32, usize)>,
        commit: CommitNumber,
        snapshot: &mut SnapshotChange,
    ) -> Result<()> {
        snapshot.is_rewrite = true;
        let contents = (files.iter())
            .map(|&(bucket, tier_index)| self.inventory.describe_base_file(bucket, tier_index))
            .map(|contents| contents.apply_deletes(&self.history, commit))
            .collect();
        let uploads = self
            .upload_data_files(contents, REWRITE_CONCURRENCY)
            .await?;
        for ((bucket, tier_index), (file, _)) in files.into_iter().zip(uploads) {
            let replaced_url =
                self.inventory
                    .replace_base_file(bucket, tier_index, file.path.clone(), commit);
            self.remove_data_file(replaced_url, snapshot);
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
        let (schedule, uploader) = (self.schedule.clone(), self.uploader.clone());
        let upload = tokio::spawn(async move {
            let file =
                tokio::task::spawn_blocking(move || schedule.plan_bulk_file(ordinal)).await?;
            uploader
                .upload_data(FileContents::from_planned_file(file, 0))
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

    fn remove_data_file(&mut self, url: String, snapshot: &mut SnapshotChange) {
        snapshot
            .removed_paths
            .extend(self.delete_urls.remove(&url).into_iter().flatten());
        snapshot.removed_paths.push(url);
    }
}

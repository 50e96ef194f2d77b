//! Commits the virtual table and its changes, as an ordinary Iceberg writer would.
//!
//! Data files need no upload, because the emulator computes them. Delete files, manifests and
//! metadata files are stored objects. The writer's memory and its work per commit do not grow with
//! the archive's files, apart from one path per manifest.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chrono::Utc;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{ManifestFile, ManifestList, Snapshot};
use lakeseek_layout::commit::{
    CommittedSnapshot, FileContent, FileKind, Literal, NewFile, SnapshotChange, TableUpdate,
    TableWriter,
};
use serde::{Deserialize, Serialize};

use super::archive_manifests::ArchiveManifests;
use super::create::define_table;
use super::upload::Uploader;
use super::{TABLE_NAME, TableEndpoints};
use crate::model::{ChangeSchedule, CommitKind, CommitNumber, VirtualTable};
use crate::scenario::Workload;
use crate::virtual_files::{FileShape, VirtualFile};

/// The delete file of a whole history takes 100 MB to encode.
const DELETE_CONCURRENCY: usize = 12;

/// A recent file in the current snapshot.
struct LiveFile {
    file: VirtualFile,
    delete_urls: Vec<String>,
}

struct RetainedSnapshot {
    snapshot: CommittedSnapshot,
    /// Its manifest list, and the files that it uses and its child does not.
    exclusive_paths: Vec<String>,
}

/// What a writer needs beside the model, to continue a table that has had no change.
#[derive(Serialize, Deserialize)]
pub struct BaseFiles {
    written_unix_ms: u64,
    archive_manifest_paths: Vec<String>,
}

/// The only writer of the table. After an error, discard it.
pub struct VirtualWriter {
    model: Arc<VirtualTable>,
    schedule: ChangeSchedule,
    table: TableWriter,
    uploader: Uploader,
    archive: Arc<ArchiveManifests>,
    /// In the order of [`ArchiveManifests::find_manifest`].
    archive_manifest_paths: Vec<String>,
    /// By bucket: the file of the newest days, then the appended file if there is one.
    recent_files: Vec<Vec<LiveFile>>,
    sizes_by_shape: HashMap<FileShape, u64>,
    /// Oldest first.
    snapshots: VecDeque<RetainedSnapshot>,
    /// Of the current snapshot.
    manifest_paths: HashSet<String>,
}

impl VirtualWriter {
    /// Creates the table in the steady state of its model. The emulator must compute its files.
    pub async fn create(workload: Workload, endpoints: TableEndpoints) -> Result<Self> {
        let catalog = endpoints.connect_catalog().await?;
        let table = TableWriter::create(&catalog, TABLE_NAME, define_table(&workload)).await?;
        let base_files = BaseFiles {
            written_unix_ms: Utc::now().timestamp_millis() as u64,
            archive_manifest_paths: Vec::new(),
        };
        let mut writer = Self::new(workload, table, base_files)?;
        writer.commit_archive().await?;
        let change = writer.add_initial_recent_files().await?;
        writer.commit_change(&change, Vec::new()).await?;
        Ok(writer)
    }

    /// Continues the table of the writer that returned `base_files`.
    pub async fn open(
        workload: Workload,
        endpoints: TableEndpoints,
        base_files: BaseFiles,
    ) -> Result<Self> {
        let table = TableWriter::open(&endpoints.connect_catalog().await?, TABLE_NAME).await?;
        let mut writer = Self::new(workload, table, base_files)?;
        writer.add_initial_recent_files().await?;
        writer.record_snapshot(Vec::new()).await?;
        Ok(writer)
    }

    /// Leaves only the current snapshot. Call it before any change.
    pub async fn into_base_files(mut self) -> Result<BaseFiles> {
        self.expire_snapshots(Duration::ZERO).await?;
        Ok(BaseFiles {
            written_unix_ms: self.archive.written_unix_ms,
            archive_manifest_paths: self.archive_manifest_paths,
        })
    }

    fn new(workload: Workload, table: TableWriter, base_files: BaseFiles) -> Result<Self> {
        let model = (workload.schedule.virtual_table.clone()).context("the table is stored")?;
        Ok(Self {
            uploader: Uploader {
                storage: table.storage().clone(),
                partitioning: model.partitioning,
            },
            schedule: workload.schedule,
            table,
            archive: Arc::new(ArchiveManifests {
                model: model.clone(),
                written_unix_ms: base_files.written_unix_ms,
                first_number: model.archive_parts.len() as u64,
            }),
            archive_manifest_paths: base_files.archive_manifest_paths,
            recent_files: (0..model.bucket_count).map(|_| Vec::new()).collect(),
            sizes_by_shape: HashMap::new(),
            snapshots: VecDeque::new(),
            manifest_paths: HashSet::new(),
            model,
        })
    }

    /// Returns the last change of the base table.
    async fn add_initial_recent_files(&mut self) -> Result<SnapshotChange> {
        let mut change = self.start_change(0);
        for bucket in 0..self.model.bucket_count {
            self.add_recent_file(bucket, 0..self.model.initial_hour_count, 0, &mut change)
                .await?;
        }
        let appends = 0..self.model.count_changes(CommitKind::Append, 0);
        self.append_hours(appends, 0, &mut change).await?;
        Ok(change)
    }

    /// Commits one file of each shape in the usual way, and then all others at once.
    async fn commit_archive(&mut self) -> Result<()> {
        let mut change = SnapshotChange::default();
        for number in 0..self.archive.first_number {
            let file = self.archive.get_file(number);
            change.added_files.push(self.describe_file(&file).await?);
        }
        self.commit_change(&change, Vec::new()).await?;
        if self.archive.first_number == self.model.count_archive_files() {
            return Ok(());
        }
        let template = self.read_manifests().await?.pop().context("no manifest")?;
        let commit = (self.archive).commit_files(&mut self.table, template, &self.sizes_by_shape);
        self.archive_manifest_paths = commit.await?;
        self.record_snapshot(Vec::new()).await
    }

    /// Returns false if `commit` is unused. Call it for every commit number, in order.
    pub async fn apply_commit(&mut self, commit: CommitNumber) -> Result<bool> {
        let numbers = self.model.list_changes(commit);
        let (mut change, mut dropped_deletes) = (self.start_change(commit), Vec::new());
        match CommitKind::from_commit(commit) {
            _ if numbers.is_empty() => return Ok(false),
            Some(CommitKind::Append) => self.append_hours(numbers, commit, &mut change).await?,
            Some(CommitKind::Erasure) => self.erase_listeners(numbers, &mut change).await?,
            _ => dropped_deletes = self.merge_hours(numbers, commit, &mut change).await?,
        }
        self.commit_change(&change, dropped_deletes)
            .await
            .with_context(|| format!("commit {commit} failed"))?;
        Ok(true)
    }

    /// Rewrites the recent files of every bucket, in place of the scheduled rewrite `commit`.
    pub async fn compact_table(&mut self, commit: CommitNumber) -> Result<()> {
        let (numbers, mut change) = (0..self.model.bucket_count.into(), self.start_change(commit));
        let dropped_deletes = self.merge_hours(numbers, commit, &mut change).await?;
        self.commit_change(&change, dropped_deletes).await
    }

    /// Removes the snapshots that are at least `retention` old, and deletes their files.
    pub async fn expire_snapshots(&mut self, retention: Duration) -> Result<usize> {
        let cutoff_ms = Utc::now().timestamp_millis() - retention.as_millis() as i64;
        let expired_count = self
            .snapshots
            .partition_point(|retained| retained.snapshot.timestamp_ms <= cutoff_ms)
            .min(self.snapshots.len() - 1);
        if expired_count == 0 {
            return Ok(0);
        }
        let (snapshot_ids, paths): (_, Vec<_>) = self
            .snapshots
            .drain(..expired_count)
            .map(|retained| (retained.snapshot.snapshot_id, retained.exclusive_paths))
            .unzip();
        let updates = vec![TableUpdate::RemoveSnapshots { snapshot_ids }];
        let is_applied = self.table.try_update_metadata(Vec::new(), updates).await?;
        ensure!(is_applied, "another writer has changed {TABLE_NAME}");
        // No path is ever added again, so the data files need no search in the manifests.
        let deletion = self
            .table
            .delete_unreachable_files(paths.concat(), FileKind::Manifest);
        Ok(deletion.await?.len())
    }

    fn start_change(&self, commit: CommitNumber) -> SnapshotChange {
        SnapshotChange {
            snapshot_id: Some(self.schedule.get_snapshot_id(commit)),
            unaffected_manifests: self.archive_manifest_paths.iter().cloned().collect(),
            ..SnapshotChange::default()
        }
    }

    async fn append_hours(
        &mut self,
        numbers: Range<u64>,
        commit: CommitNumber,
        change: &mut SnapshotChange,
    ) -> Result<()> {
        for number in numbers {
            let (bucket, earlier_count) = self.model.locate_change(number);
            let hour = self.model.initial_hour_count + earlier_count;
            self.add_recent_file(bucket, hour..hour + 1, commit, change)
                .await?;
        }
        Ok(())
    }

    /// Returns the delete files that the commit drops with their data files.
    async fn merge_hours(
        &mut self,
        numbers: Range<u64>,
        commit: CommitNumber,
        change: &mut SnapshotChange,
    ) -> Result<Vec<String>> {
        let parent = self.snapshots.back().map(|retained| retained.snapshot);
        change.is_rewrite = true;
        change.read_snapshot_id = parent.map(|snapshot| snapshot.snapshot_id);
        change.read_sequence_number = parent.map(|snapshot| snapshot.sequence_number);
        let mut dropped_deletes = Vec::new();
        for number in numbers {
            let (bucket, _) = self.model.locate_change(number);
            for live in std::mem::take(&mut self.recent_files[bucket as usize]) {
                change.removed_paths.push(live.file.format_url(&self.model));
                dropped_deletes.extend(live.delete_urls);
            }
            let hours = 0..self.model.count_hours(bucket, commit);
            self.add_recent_file(bucket, hours, commit, change).await?;
        }
        Ok(dropped_deletes)
    }

    /// Writes one position delete file for each data file that has rows of an erased listener.
    async fn erase_listeners(
        &mut self,
        numbers: Range<u64>,
        change: &mut SnapshotChange,
    ) -> Result<()> {
        let model = self.model.clone();
        let mut deletes = Vec::new();
        for listener in numbers.map(|number| model.get_erased_listener(number)) {
            let mut archive_files = Vec::new();
            for number in model.iter_archive_numbers(listener) {
                if let Some(index) = self.archive.find_manifest(number) {
                    (change.unaffected_manifests).remove(&self.archive_manifest_paths[index]);
                }
                archive_files.push(self.archive.get_file(number));
            }
            let live_files = self.recent_files[listener.bucket as usize].iter();
            for file in live_files.map(|live| &live.file).chain(&archive_files) {
                deletes.push((
                    file.clone(),
                    file.format_url(&self.model),
                    file.locate_rows(&model, listener),
                ));
            }
        }
        deletes.retain(|(_, _, positions)| !positions.is_empty());
        let uploads = stream::iter(deletes).map(|(file, url, positions)| {
            let (uploader, partition) = (self.uploader.clone(), file.get_partition(&model));
            async move {
                let upload = uploader.upload_position_deletes(partition, &url, positions);
                anyhow::Ok((file, upload.await?))
            }
        });
        let uploads: Vec<_> = uploads.buffered(DELETE_CONCURRENCY).try_collect().await?;
        for (file, delete_file) in uploads {
            let mut live_files = self.recent_files[file.bucket as usize].iter_mut();
            if let Some(live) = live_files.find(|live| live.file == file) {
                live.delete_urls.push(delete_file.path.clone());
            }
            change.added_files.push(delete_file);
        }
        Ok(())
    }

    async fn add_recent_file(
        &mut self,
        bucket: u32,
        hours: Range<u32>,
        commit: CommitNumber,
        change: &mut SnapshotChange,
    ) -> Result<()> {
        let erased_count = self.model.count_erased_cohorts(bucket, commit);
        let file = VirtualFile {
            bucket,
            first_cohort: 0,
            shape: FileShape::Recent {
                hours,
                erased_count,
            },
            written_unix_ms: match commit {
                0 => self.archive.written_unix_ms,
                _ => Utc::now().timestamp_millis() as u64,
            },
        };
        let last_time = file.get_period(&self.model).end - 1;
        ensure!(
            self.model.partitioning.get_partition(bucket, last_time)
                == file.get_partition(&self.model),
            "the appends have filled the newest month; use a larger --table-size or a shorter run"
        );
        change.added_files.push(self.describe_file(&file).await?);
        self.recent_files[bucket as usize].push(LiveFile {
            file,
            delete_urls: Vec::new(),
        });
        Ok(())
    }

    /// Asks the emulator for the size of the first file of each shape.
    async fn describe_file(&mut self, file: &VirtualFile) -> Result<NewFile> {
        let url = file.format_url(&self.model);
        if !self.sizes_by_shape.contains_key(&file.shape) {
            let size = self.table.storage().get_size(&url).await;
            let size =
                size.context("the emulator needs --virtual-table, with this table's options")?;
            self.sizes_by_shape.insert(file.shape.clone(), size);
        }
        let summary = file.summarize_rows(&self.model, self.sizes_by_shape[&file.shape]);
        Ok(NewFile::new(url, FileContent::Data, summary)
            .with_partition([Literal::int(file.get_partition(&self.model))]))
    }

    async fn commit_change(
        &mut self,
        change: &SnapshotChange,
        dropped_deletes: Vec<String>,
    ) -> Result<()> {
        self.table.commit(change).await?;
        (self.record_snapshot([change.removed_paths.clone(), dropped_deletes].concat())).await
    }

    /// `removed_paths` are the files that the current snapshot has removed.
    async fn record_snapshot(&mut self, removed_paths: Vec<String>) -> Result<()> {
        let manifests = self.read_manifests().await?.into_iter();
        let manifest_paths = HashSet::from_iter(manifests.map(|it| it.manifest_path));
        if let Some(parent) = self.snapshots.back_mut() {
            let paths = &mut parent.exclusive_paths;
            paths.extend(self.manifest_paths.difference(&manifest_paths).cloned());
            paths.extend(removed_paths);
        }
        self.manifest_paths = manifest_paths;
        let snapshot = self.get_current_snapshot()?;
        self.snapshots.push_back(RetainedSnapshot {
            snapshot: snapshot.into(),
            exclusive_paths: vec![snapshot.manifest_list().to_owned()],
        });
        Ok(())
    }

    fn get_current_snapshot(&self) -> Result<&Snapshot> {
        let snapshot = self.table.metadata().current_snapshot();
        Ok(snapshot.context("the table has no snapshot")?)
    }

    async fn read_manifests(&self) -> Result<Vec<ManifestFile>> {
        let list_path = self.get_current_snapshot()?.manifest_list();
        let bytes = self.table.storage().get(list_path).await?;
        let list =
            ManifestList::parse_with_version(&bytes, self.table.metadata().format_version())?;
        Ok(list.consume_entries().into_iter().collect())
    }
}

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
use iceberg::spec::ManifestList;
use lakeseek_layout::commit::{
    CommittedSnapshot, FileContent, FileKind, Literal, NewFile, SnapshotChange, TableUpdate,
    TableWriter,
};

use super::create::define_table;
use super::upload::Uploader;
use super::{TABLE_NAME, TableEndpoints};
use crate::model::{
    ChangeSchedule, CommitKind, CommitNumber, INITIAL_HOUR_COUNT, Partitioning, VirtualTable,
};
use crate::scenario::Workload;
use crate::virtual_files::{FileShape, VirtualFile};

/// Bounds the manifest entries that the creation of the table holds in memory.
const ARCHIVE_FILES_PER_COMMIT: u32 = 50_000;
/// A listener has up to three delete files. That of its archive file takes 100 MB to encode.
const DELETE_CONCURRENCY: usize = 12;

/// A recent file in the current snapshot.
struct LiveFile {
    file: VirtualFile,
    delete_urls: Vec<String>,
}

/// The archive files of `cohorts` in all buckets, which one commit added.
struct ArchiveCommit {
    cohorts: Range<u32>,
    manifest_paths: HashSet<String>,
}

struct RetainedSnapshot {
    snapshot: CommittedSnapshot,
    /// Its manifest list, and the files that it uses and its child does not.
    exclusive_paths: Vec<String>,
}

/// The only writer of the table. After an error, discard it.
pub struct VirtualWriter {
    model: Arc<VirtualTable>,
    schedule: ChangeSchedule,
    table: TableWriter,
    uploader: Uploader,
    created_unix_ms: u64,
    archive_commits: Vec<ArchiveCommit>,
    /// By bucket: the file of the newest days, then the appended file if there is one.
    recent_files: Vec<Vec<LiveFile>>,
    sizes_by_shape: HashMap<FileShape, u64>,
    /// Oldest first.
    snapshots: VecDeque<RetainedSnapshot>,
    /// Of the current snapshot.
    manifest_paths: HashSet<String>,
}

impl VirtualWriter {
    /// Creates the table in the steady state of `model`. The emulator must compute its files.
    pub async fn create(
        workload: Workload,
        model: Arc<VirtualTable>,
        endpoints: TableEndpoints,
    ) -> Result<Self> {
        let catalog = endpoints.connect_catalog().await?;
        let table = TableWriter::create(&catalog, TABLE_NAME, define_table(&workload)).await?;
        let mut writer = Self {
            uploader: Uploader {
                storage: table.storage().clone(),
                partitioning: Partitioning::Bucket,
            },
            schedule: workload.schedule,
            table,
            created_unix_ms: Utc::now().timestamp_millis() as u64,
            archive_commits: Vec::new(),
            recent_files: (0..model.bucket_count).map(|_| Vec::new()).collect(),
            sizes_by_shape: HashMap::new(),
            snapshots: VecDeque::new(),
            manifest_paths: HashSet::new(),
            model,
        };
        writer.commit_archive().await?;
        let mut change = writer.start_change(0);
        for bucket in 0..writer.model.bucket_count {
            writer
                .add_recent_file(bucket, 0..INITIAL_HOUR_COUNT, 0, &mut change)
                .await?;
        }
        let appends = 0..writer.model.count_changes(CommitKind::Append, 0);
        writer.append_hours(appends, 0, &mut change).await?;
        writer.commit_change(&change, Vec::new()).await?;
        Ok(writer)
    }

    async fn commit_archive(&mut self) -> Result<()> {
        let model = self.model.clone();
        let part_count = model.archive_parts.len();
        let step = ARCHIVE_FILES_PER_COMMIT.div_ceil(model.bucket_count * part_count as u32);
        for start in (0..model.cohorts_per_bucket).step_by(step as usize) {
            let cohorts = start..model.cohorts_per_bucket.min(start + step);
            let mut change = SnapshotChange::default();
            for cohort in cohorts.clone() {
                for bucket in 0..model.bucket_count {
                    for part in 0..part_count {
                        let file = self.get_archive_file(bucket, cohort, part);
                        change.added_files.push(self.describe_file(&file).await?);
                    }
                }
            }
            let earlier_paths = self.manifest_paths.clone();
            self.commit_change(&change, Vec::new()).await?;
            // A manifest that merges earlier ones has existing files, and stays unattributed.
            let manifest_paths = self.read_manifest_paths(true).await?;
            self.archive_commits.push(ArchiveCommit {
                cohorts,
                manifest_paths: &manifest_paths - &earlier_paths,
            });
        }
        Ok(())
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
        let archive_paths = self
            .archive_commits
            .iter()
            .flat_map(|archive| &archive.manifest_paths);
        SnapshotChange {
            snapshot_id: Some(self.schedule.get_snapshot_id(commit)),
            unaffected_manifests: archive_paths.cloned().collect(),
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
            let hour = INITIAL_HOUR_COUNT + earlier_count;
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
        let part = model.find_archive_part(model.erasable_slot);
        let mut deletes = Vec::new();
        for listener in numbers.map(|number| model.get_erased_listener(number)) {
            for archive in &self.archive_commits {
                if archive.cohorts.contains(&listener.cohort) {
                    change
                        .unaffected_manifests
                        .retain(|path| !archive.manifest_paths.contains(path));
                }
            }
            let archive_file = self.get_archive_file(listener.bucket, listener.cohort, part);
            let live_files = self.recent_files[listener.bucket as usize].iter();
            for file in live_files.map(|live| &live.file).chain([&archive_file]) {
                deletes.push((
                    file.clone(),
                    file.format_url(&self.model),
                    file.locate_rows(&model, listener),
                ));
            }
        }
        deletes.retain(|(_, _, positions)| !positions.is_empty());
        let uploads = stream::iter(deletes).map(|(file, url, positions)| {
            let uploader = self.uploader.clone();
            async move {
                let upload = uploader.upload_position_deletes(file.bucket as i32, &url, positions);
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
            written_unix_ms: Utc::now().timestamp_millis() as u64,
        };
        change.added_files.push(self.describe_file(&file).await?);
        self.recent_files[bucket as usize].push(LiveFile {
            file,
            delete_urls: Vec::new(),
        });
        Ok(())
    }

    fn get_archive_file(&self, bucket: u32, cohort: u32, part: usize) -> VirtualFile {
        VirtualFile {
            bucket,
            first_cohort: cohort,
            shape: FileShape::Archive { part },
            written_unix_ms: self.created_unix_ms,
        }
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
            .with_partition([Literal::int(file.bucket as i32)]))
    }

    async fn commit_change(
        &mut self,
        change: &SnapshotChange,
        dropped_deletes: Vec<String>,
    ) -> Result<()> {
        let snapshot = self.table.commit(change).await?;
        let manifest_paths = self.read_manifest_paths(false).await?;
        if let Some(parent) = self.snapshots.back_mut() {
            let paths = &mut parent.exclusive_paths;
            paths.extend(self.manifest_paths.difference(&manifest_paths).cloned());
            paths.extend(change.removed_paths.iter().cloned().chain(dropped_deletes));
        }
        self.manifest_paths = manifest_paths;
        self.snapshots.push_back(RetainedSnapshot {
            snapshot,
            exclusive_paths: vec![self.get_manifest_list_path()?.to_owned()],
        });
        Ok(())
    }

    fn get_manifest_list_path(&self) -> Result<&str> {
        let snapshot = self.table.metadata().current_snapshot();
        Ok(snapshot
            .context("the table has no snapshot")?
            .manifest_list())
    }

    async fn read_manifest_paths(&self, skips_merged: bool) -> Result<HashSet<String>> {
        let bytes = self
            .table
            .storage()
            .get(self.get_manifest_list_path()?)
            .await?;
        let list =
            ManifestList::parse_with_version(&bytes, self.table.metadata().format_version())?;
        let manifests = list.entries().iter();
        Ok(manifests
            .filter(|manifest| !(skips_merged && manifest.has_existing_files()))
            .map(|manifest| manifest.manifest_path.clone())
            .collect())
    }
}

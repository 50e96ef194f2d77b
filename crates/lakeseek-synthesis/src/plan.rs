//! What every worker needs to know: the files of the base snapshot, and the version to write.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use lakeseek_bench::model::{ARCHIVE_PART_COUNT, VirtualTable};
use lakeseek_bench::virtual_files::{FileShape, VirtualFile};
use lakeseek_emulator::Partitioning;
use lakeseek_metadata::{GenerationPaths, VersionNonce};
use lakeseek_source::DataFile;
use lakeseek_types::{FileId, Shard, Version};
use serde::{Deserialize, Serialize};

/// Archive files whose numbers and ids are both consecutive, as those of one manifest are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ArchiveRange {
    /// See [`VirtualTable::iter_archive_numbers`].
    pub first_number: u64,
    pub first_file_id: FileId,
    pub file_count: u64,
    pub sequence_number: i64,
}

/// A file as the table's manifest and the file tracker have it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrackedFile {
    pub file_id: FileId,
    pub file: VirtualFile,
    pub size_bytes: u64,
    pub sequence_number: i64,
    pub partition_values: Bytes,
}

/// All files of the base snapshot. Their ids start at 0.
#[derive(Default, Serialize, Deserialize)]
pub struct FileList {
    pub file_count: u64,
    /// By ascending id, like `recent_files`.
    pub archive_ranges: Vec<ArchiveRange>,
    pub archive_written_unix_ms: u64,
    archive_sizes: [u64; ARCHIVE_PART_COUNT],
    pub recent_files: Vec<TrackedFile>,
    /// By bucket.
    partition_values: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub paths: GenerationPaths,
    pub version: Version,
    pub nonce: VersionNonce,
    pub shard_bits: u8,
    /// `None` if the store is one emulator.
    pub partitioning: Option<Partitioning>,
    pub files: FileList,
}

impl Plan {
    /// Returns the index of the emulator to which the segment of `shard` is sent. It is the owner if
    /// the store is partitioned by directory.
    pub fn find_peer(&self, shard: Shard) -> usize {
        let url = self.paths.shard_manifest_url(shard);
        (self.partitioning.as_ref()).map_or(0, |it| it.find_owner(url.trim_start_matches("s3://")))
    }
}

impl TrackedFile {
    pub fn to_data_file(&self, table: &VirtualTable) -> DataFile {
        DataFile {
            path: self.file.format_url(table).into(),
            size_bytes: self.size_bytes,
            record_count: 0,
            sequence_number: self.sequence_number,
            partition_values: self.partition_values.clone(),
        }
    }
}

impl FileList {
    /// Gives `listed` the next id.
    pub fn add_file(&mut self, table: &VirtualTable, listed: DataFile) -> Result<()> {
        let url = &listed.path;
        let file = VirtualFile::parse_path(table, url.trim_start_matches("s3://"));
        let file = file.with_context(|| {
            format!("{url} is not a file of this table; use the writer's --table-size and --seed")
        })?;
        (self.partition_values).resize(table.bucket_count as usize, Bytes::new());
        self.partition_values[file.bucket as usize] = listed.partition_values.clone();
        if let FileShape::Archive { part } = file.shape {
            self.archive_sizes[part] = listed.size_bytes;
            self.archive_written_unix_ms = file.written_unix_ms;
            let listener = file.get_listener(0, table.archive_parts[part].slots.start);
            let number =
                (table.iter_archive_numbers(listener).next()).context("the part is empty")?;
            self.add_archive_files(number, 1, listed.sequence_number);
            return Ok(());
        }
        self.recent_files.push(TrackedFile {
            file_id: self.file_count,
            file,
            size_bytes: listed.size_bytes,
            sequence_number: listed.sequence_number,
            partition_values: listed.partition_values,
        });
        self.file_count += 1;
        Ok(())
    }

    /// Gives the next ids to the archive files from `first_number` on.
    pub fn add_archive_files(&mut self, first_number: u64, file_count: u64, sequence_number: i64) {
        self.archive_ranges.push(ArchiveRange {
            first_number,
            first_file_id: self.file_count,
            file_count,
            sequence_number,
        });
        self.file_count += file_count;
    }

    pub fn find_file(&self, table: &VirtualTable, file_id: FileId) -> Option<TrackedFile> {
        let ranges = &self.archive_ranges;
        let range = ranges[..ranges.partition_point(|it| it.first_file_id <= file_id)].last();
        let Some(range) = range.filter(|it| file_id < it.first_file_id + it.file_count) else {
            let index = (self.recent_files).binary_search_by_key(&file_id, |it| it.file_id);
            return Some(self.recent_files[index.ok()?].clone());
        };
        let number = range.first_number + file_id - range.first_file_id;
        let file = VirtualFile::from_archive_number(table, number, self.archive_written_unix_ms);
        Some(TrackedFile {
            file_id,
            size_bytes: self.archive_sizes[number as usize % ARCHIVE_PART_COUNT],
            sequence_number: range.sequence_number,
            partition_values: self.partition_values[file.bucket as usize].clone(),
            file,
        })
    }

    pub fn sum_bytes(&self, table: &VirtualTable) -> u64 {
        let recent_bytes: u64 = self.recent_files.iter().map(|it| it.size_bytes).sum();
        recent_bytes + table.count_cohorts() * self.archive_sizes.iter().sum::<u64>()
    }

    /// Returns the first file of each shape, and then a random `fraction` of all files.
    pub fn sample_files(&self, table: &VirtualTable, fraction: f64) -> Vec<TrackedFile> {
        let ranges = self.archive_ranges.iter();
        let archive_ids = ranges.flat_map(|it| it.first_file_id..it.first_file_id + it.file_count);
        let first_files = archive_ids.take(ARCHIVE_PART_COUNT);
        let first_files = first_files.filter_map(|id| self.find_file(table, id));
        let mut shapes = HashSet::new();
        let first_files = first_files.chain(self.recent_files.iter().cloned());
        let mut files =
            Vec::from_iter(first_files.filter(|it| shapes.insert(it.file.shape.clone())));
        let first_ids = BTreeSet::from_iter(files.iter().map(|it| it.file_id));
        let sample_size = (self.file_count as f64 * fraction).ceil() as usize;
        let ids = rand::seq::index::sample(&mut rand::rng(), self.file_count as usize, sample_size);
        let ids = ids.iter().map(|id| id as FileId);
        let ids = ids.filter(|id| !first_ids.contains(id));
        files.extend(ids.filter_map(|id| self.find_file(table, id)));
        files
    }
}

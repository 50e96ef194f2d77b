//! The files of the base snapshot, and the division of the work between the parts.

use bytes::Bytes;
use lakeseek_bench::model::VirtualTable;
use lakeseek_bench::virtual_files::VirtualFile;
use lakeseek_metadata::{GenerationPaths, VersionNonce};
use lakeseek_source::{DataFile, FileFingerprint};
use lakeseek_types::{FileId, Version};
use serde::{Deserialize, Serialize};

/// Archive files whose numbers and ids are both consecutive, as those of one manifest are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ArchiveRange {
    /// See [`VirtualTable::find_archive_number`].
    pub first_number: u64,
    pub first_file_id: FileId,
    pub file_count: u64,
    pub sequence_number: i64,
    pub written_unix_ms: u64,
}

/// A file as the table's manifest and the file tracker have it.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrackedFile {
    pub file_id: FileId,
    pub file: VirtualFile,
    pub size_bytes: u64,
    pub sequence_number: i64,
    pub partition_values: Bytes,
    pub fingerprint: FileFingerprint,
}

/// The ids of all files of the base snapshot.
#[derive(Default, Serialize, Deserialize)]
pub struct FileList {
    pub archive_ranges: Vec<ArchiveRange>,
    pub recent_files: Vec<TrackedFile>,
    /// The files that the real indexer scans.
    pub sampled_files: Vec<TrackedFile>,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub paths: GenerationPaths,
    pub version: Version,
    pub nonce: VersionNonce,
    pub shard_bits: u8,
    /// By part.
    pub thread_counts: Vec<usize>,
    pub files: FileList,
}

impl Plan {
    /// Returns the share of `items` that the part `part_index` has: one of each round for each thread.
    pub fn select_items<T>(&self, part_index: usize, items: impl Iterator<Item = T>) -> Vec<T> {
        let max_count = self.thread_counts.iter().copied().max().unwrap_or(0);
        let owners = (0..max_count).flat_map(|thread_index| {
            let parts = self.thread_counts.iter().enumerate();
            parts.filter_map(move |(index, count)| (thread_index < *count).then_some(index))
        });
        let assignments = owners.cycle().zip(items);
        (assignments.filter_map(|(owner, item)| (owner == part_index).then_some(item))).collect()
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
    pub fn add_archive_range(&mut self, range: ArchiveRange) {
        match self.archive_ranges.last_mut() {
            Some(last)
                if last.first_number + last.file_count == range.first_number
                    && last.first_file_id + last.file_count == range.first_file_id
                    && last.sequence_number == range.sequence_number
                    && last.written_unix_ms == range.written_unix_ms =>
            {
                last.file_count += range.file_count
            }
            _ => self.archive_ranges.push(range),
        }
    }

    pub fn append(&mut self, other: Self) {
        self.archive_ranges.extend(other.archive_ranges);
        self.recent_files.extend(other.recent_files);
        self.sampled_files.extend(other.sampled_files);
    }
}

//! Identifies files and partitions by hashes.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::files::hash_path;
use crate::{DataFile, DeleteFile, DeleteKind};

/// The low half of the hash of a data file's path.
pub type PathHash = u64;

/// The `hash_delete` and the sequence number of a delete.
pub type DeleteId = (PathHash, i64);

/// The default stands for unknown bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileFingerprint {
    /// Covers the footer and all pages.
    #[serde(with = "postcard::fixint::le")]
    pub content_checksum: u32,
    /// Zero if no ETag was read.
    #[serde(with = "postcard::fixint::le")]
    pub etag_checksum: u32,
}

impl DeleteFile {
    pub fn to_id(&self) -> DeleteId {
        (hash_delete(self), self.sequence_number)
    }

    pub fn hash_partition(&self) -> u32 {
        hash_partition(&self.partition_values)
    }

    pub fn is_in_partition(&self, partition_values: &[u8]) -> bool {
        self.partition_values == partition_values
    }
}

/// Distinguishes the deletion vectors of one file.
pub fn hash_delete(file: &DeleteFile) -> PathHash {
    let seed = match &file.kind {
        DeleteKind::Vector { offset, .. } => *offset,
        DeleteKind::InlineVector { bitmap } => xxh3_64(bitmap),
        _ => 0,
    };
    xxh3_64_with_seed(file.path.as_bytes(), seed)
}

/// A collision only makes a diff read one more manifest.
pub fn hash_partition(partition_values: &[u8]) -> u32 {
    xxh3_64(partition_values) as u32
}

/// One addition of a data file or a delete. Equal entries are subject to the same deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileEntry {
    #[serde(with = "postcard::fixint::le")]
    pub path_hash: PathHash,
    pub sequence_number: i64,
    /// Seeded with a hash of the path that is not stored, so that it confirms no guess of a value.
    #[serde(with = "postcard::fixint::le")]
    pub partition_hash: u32,
}

impl FileEntry {
    pub fn from_data(file: &DataFile) -> Self {
        let hash = hash_path(&file.path);
        Self {
            path_hash: hash as PathHash,
            sequence_number: file.sequence_number,
            partition_hash: xxh3_64_with_seed(&file.partition_values, (hash >> 64) as u64) as u32,
        }
    }

    pub fn from_delete(file: &DeleteFile) -> Self {
        let has_partition_scope = file.equality_field_ids().is_some() && !file.is_global;
        let seed = (hash_path(&file.path) >> 64) as u64;
        Self {
            path_hash: hash_delete(file),
            sequence_number: file.sequence_number,
            partition_hash: match has_partition_scope {
                true => xxh3_64_with_seed(&file.partition_values, seed) as u32,
                false => 0,
            },
        }
    }

    /// Omits the partition, whose encoding changes if the type of its source is promoted.
    pub fn to_delete_id(self) -> DeleteId {
        (self.path_hash, self.sequence_number)
    }
}

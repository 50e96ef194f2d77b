//! A copy of a data file's shared page directories that belongs to no shard.
//!
//! It lets the keys of an intact shard be read however many other shards are lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use lakeseek_index::{decode_directory, encode_pages};
use lakeseek_types::{FileRecord, Location, PagedRowGroup};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{GenerationPaths, StoredFormat, VersionError, VersionLog, read_intact_object};

#[derive(Serialize, Deserialize)]
pub struct PageDirectories {
    /// An abandoned step or a restored index store can give a file id to another file. The path
    /// itself can hold an erased key, and this object is not purged.
    path_hash: u64,
    /// By the first row of their row group.
    directories: BTreeMap<u64, Bytes>,
}

impl StoredFormat for PageDirectories {
    const MAGIC: [u8; 4] = *b"LSPD";
    const FORMAT_VERSION: u8 = 1;
}

impl PageDirectories {
    pub fn new(file: &FileRecord) -> Self {
        Self {
            path_hash: xxh3_64(file.path.as_bytes()),
            directories: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn add_row_group(&mut self, group: &PagedRowGroup) {
        self.directories
            .insert(group.first_row, encode_pages(group));
    }

    pub fn find_location(&self, first_row: u64) -> Option<Location> {
        decode_directory(self.directories.get(&first_row)?, first_row).ok()
    }
}

impl VersionLog {
    /// Returns `None` if the object is lost, or if a release before 0.3.1 indexed `file`.
    pub async fn read_page_directories(
        &self,
        paths: &GenerationPaths,
        file: &FileRecord,
    ) -> Result<Option<PageDirectories>, VersionError> {
        let url = paths.page_directories_url(file.file_id);
        let stored = read_intact_object::<PageDirectories>(&self.storage, &url).await?;
        Ok(stored.filter(|stored| stored.path_hash == xxh3_64(file.path.as_bytes())))
    }
}

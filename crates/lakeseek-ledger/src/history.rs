//! What a ledger reads of a table, whatever its format.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use lakeseek_source::files::hash_path;
use lakeseek_source::reader::VECTOR_PATH_HASH;
pub use lakeseek_source::table::{History, LogEntry, Parent, SnapshotInfo, StatedCounts};
use lakeseek_source::{
    DataFile, DeleteFile, FileScan, PathHash, PositionsByFile, SnapshotPosition, TableError,
    TableReader, TableSchema,
};
use lakeseek_storage::Location;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::row_search::{RowComparison, SearchResult, search_deleted_rows};

/// One loaded state of a table's ref, with access to its past.
#[async_trait]
pub trait TableHistory: Send + Sync {
    fn get_head(&self) -> Head;

    /// Reads ever older evidence, until `is_sufficient` returns true or none is left.
    async fn load_history(
        &self,
        is_sufficient: &(dyn for<'a> Fn(&'a History) -> bool + Sync),
    ) -> Result<History, TableError>;

    /// See `lakeseek_source::TableFormat::reuses_snapshot_ids`.
    fn reuses_snapshot_ids(&self) -> bool {
        false
    }

    /// `snapshot_id` is that of the head, or one that `load_history` has returned.
    async fn open_snapshot(&self, snapshot_id: i64) -> Result<Box<dyn SnapshotFiles>, TableError>;

    /// See `lakeseek_source::TableFormat::is_rewrite`. `open_snapshot` has opened `snapshot_id`.
    async fn is_rewrite(&self, snapshot_id: i64) -> Result<bool, TableError>;

    /// See `lakeseek_source::TableFormat::read_stated_growth`.
    async fn read_stated_growth(&self, _snapshot_id: i64) -> Result<Option<i64>, TableError> {
        Ok(None)
    }

    /// Returns whether the table's maintenance keeps every file of `snapshot_id`.
    fn retains_files(&self, snapshot_id: i64) -> bool;

    /// See `lakeseek_source::TableFormat::deletes_files_before_expiry`.
    fn deletes_files_before_expiry(&self) -> bool {
        false
    }

    /// Loads the table again. Returns `None` unless the result is known to continue this state.
    async fn reload_table(&self) -> Result<Option<Box<dyn TableHistory + '_>>, TableError> {
        Ok(None)
    }

    fn get_file_reader(&self) -> &dyn FileReader;
}

/// The current state of a ref.
#[derive(Clone, Debug)]
pub struct Head {
    /// Changes when the table is dropped and created again.
    pub table_id: String,
    pub snapshot: Option<SnapshotPosition>,
    /// The last entry of `History::log`.
    pub log_entry: Option<LogEntry>,
    /// The highest sequence number on any ref. Zero if the table has none.
    pub last_sequence_number: i64,
    /// An object that was written after every committed file.
    pub metadata_path: String,
    /// The `SnapshotInfo::list_path` of `snapshot`, if it is a list of groups.
    pub list_path: Option<String>,
    /// The oldest earlier version of that object which it names, or else `metadata_path`.
    pub oldest_metadata_path: String,
    /// The latest time of an unexpired snapshot on any ref, or zero.
    pub max_timestamp_ms: i64,
}

/// Equal ids imply equal live files.
pub type GroupId = u128;

/// An immutable list of files that snapshots share, such as an Iceberg manifest.
#[derive(Clone, Copy, Debug)]
pub struct GroupRef {
    pub id: GroupId,
    /// Whether it lists deletes, live or removed.
    pub has_deletes: bool,
    /// Whether the commit of the snapshot wrote the group.
    pub is_new: bool,
    /// Of live and removed files, if the snapshot states it.
    pub entry_count: Option<u64>,
}

pub trait SnapshotFiles: Send + Sync {
    fn list_groups(&self) -> Vec<GroupRef>;

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>>;

    fn get_prefetched_evidence(&self) -> Option<&crate::PrefetchedEvidence> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct ListedFile {
    pub kind: ListedKind,
    pub origin: Origin,
    /// Whether the entry only records that the writer of its group removed the file.
    pub is_removed: bool,
    /// See `ManifestEntry::recorded_time_ms`.
    pub recorded_time_ms: Option<i64>,
}

#[derive(Clone, Debug)]
pub enum ListedKind {
    Data(DataFile),
    Delete {
        file: Arc<DeleteFile>,
        /// The only data file whose positions `file` deletes. A deletion vector must have one.
        target_path: Option<String>,
    },
}

/// The commit that added a file, as far as it is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    SnapshotId(i64),
    SequenceNumber(i64),
    Unknown,
}

impl Origin {
    /// Lists the values that the files of `commit` can have.
    pub(crate) fn list_for(commit: SnapshotPosition) -> [Self; 2] {
        [
            Self::SnapshotId(commit.snapshot_id),
            Self::SequenceNumber(commit.sequence_number),
        ]
    }
}

/// Reads data files and delete files.
#[async_trait]
pub trait FileReader: Sync {
    /// Returns the hashes of the paths that can name the file at `path`, including `path` itself.
    /// The first one is equal for all of those paths.
    fn hash_spellings(&self, path: &str) -> Vec<PathHash>;

    /// Returns the time by the store's clock.
    async fn get_modified_time_ms(&self, path: &str) -> Result<i64, TableError>;

    /// Reads a position delete file, or the deletion vector of the file with `target_hash`.
    async fn load_positions(
        &self,
        delete: &DeleteFile,
        target_hash: Option<PathHash>,
    ) -> Result<Vec<(PathHash, RoaringTreemap)>, TableError>;

    /// Returns the positions that the equality deletes of `scan` remove.
    async fn match_equality_deletes(&self, scan: &FileScan) -> Result<RoaringTreemap, TableError>;

    /// Returns the count in the footer of `file`.
    async fn read_row_count(&self, file: &DataFile) -> Result<u64, TableError>;

    async fn search_deleted_rows(&self, rows: &RowComparison) -> Result<SearchResult, TableError>;
}

/// Reads the files of a table from storage.
pub struct TableFiles {
    pub reader: TableReader,
    pub schema: Arc<TableSchema>,
    /// The local directories that have been resolved since the table was loaded.
    pub(crate) directories: Mutex<HashMap<PathBuf, Location>>,
}

#[async_trait]
impl FileReader for TableFiles {
    fn hash_spellings(&self, path: &str) -> Vec<PathHash> {
        self.reader
            .hash_spellings(path, &mut self.directories.lock())
    }

    async fn get_modified_time_ms(&self, path: &str) -> Result<i64, TableError> {
        let time = self.reader.storage.get_modified_time(path).await;
        let time = time.map_err(|error| TableError::storage(path, error))?;
        Ok(time.timestamp_millis())
    }

    async fn load_positions(
        &self,
        delete: &DeleteFile,
        target_hash: Option<PathHash>,
    ) -> Result<Vec<(PathHash, RoaringTreemap)>, TableError> {
        let all: Arc<PositionsByFile> = self.reader.load_positions_or_copy(delete).await?;
        let targets = all.iter().filter_map(|(hash, positions)| match *hash {
            VECTOR_PATH_HASH => Some((target_hash?, positions.clone())),
            hash => Some((hash as PathHash, positions.clone())),
        });
        Ok(targets.collect())
    }

    async fn match_equality_deletes(&self, scan: &FileScan) -> Result<RoaringTreemap, TableError> {
        self.reader.load_deleted_positions(&self.schema, scan).await
    }

    async fn read_row_count(&self, file: &DataFile) -> Result<u64, TableError> {
        self.reader.read_row_count(file).await
    }

    async fn search_deleted_rows(&self, rows: &RowComparison) -> Result<SearchResult, TableError> {
        search_deleted_rows(self, rows).await
    }
}

pub(crate) fn hash_literal_path(path: &str) -> PathHash {
    hash_path(path) as PathHash
}

/// Converts the failure of a missing, denied or invalid file to its message. Others remain errors.
pub(crate) fn catch_unreadable<T>(
    result: Result<T, TableError>,
) -> Result<Result<T, String>, TableError> {
    match result {
        Err(error) if error.get_unreadable_file().is_some() => Ok(Err(error.to_string())),
        result => result.map(Ok),
    }
}

/// As [`catch_unreadable`], but adds the failure to `errors`.
pub(crate) fn collect_unreadable<T>(
    result: Result<T, TableError>,
    errors: &mut Vec<TableError>,
) -> Result<Option<T>, TableError> {
    match result {
        Err(error) if error.get_unreadable_file().is_some() => {
            errors.push(error);
            Ok(None)
        }
        result => result.map(Some),
    }
}

//! Data files, delete files and the indexing tasks that carry them between nodes.

use std::sync::Arc;

use bytes::Bytes;
use lakeseek_types::{FileId, FileRecord, KeyDelete, KeySpec, RowSet, Version};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::{DeleteGroup, TableError};

/// A live data file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataFile {
    /// As recorded in the table, before path mappings.
    pub path: Arc<str>,
    /// As recorded in the manifest. Zero if the writer recorded none.
    pub size_bytes: u64,
    /// As recorded in the manifest, which some writers get wrong.
    pub record_count: u64,
    /// The data sequence number.
    pub sequence_number: i64,
    /// An encoded `Partition`.
    pub partition_values: Bytes,
}

impl DataFile {
    /// Fails if `stored_bytes` shows that the stored file is not the one that was committed.
    pub fn check_size(&self, stored_bytes: u64) -> Result<(), TableError> {
        if self.size_bytes == 0 || self.size_bytes == stored_bytes {
            return Ok(());
        }
        let reason = format!(
            "it has {stored_bytes} bytes, but its manifest entry records {}; restore the committed file, or replace it in a commit",
            self.size_bytes
        );
        Err(TableError::corrupt(&self.path, reason))
    }

    pub fn to_file_record(&self, file_id: FileId, physical_schema: Bytes) -> FileRecord {
        FileRecord {
            file_id,
            path: self.path.clone(),
            sequence_number: self.sequence_number,
            partition_values: self.partition_values.clone(),
            physical_schema,
        }
    }
}

/// A live delete file or deletion vector.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeleteFile {
    pub path: Arc<str>,
    pub record_count: u64,
    /// The data sequence number.
    pub sequence_number: i64,
    /// An encoded `Partition`.
    pub partition_values: Bytes,
    /// Whether this is an equality delete with an unpartitioned spec, which applies to every partition.
    pub is_global: bool,
    pub kind: DeleteKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeleteKind {
    Position,
    /// A blob in a Puffin file, or in a deletion vector file of Delta Lake.
    Vector {
        offset: u64,
        length: u64,
    },
    Equality {
        field_ids: Vec<i32>,
    },
    /// A deletion vector in the table's log. Its `DeleteFile` has the path of the data file.
    InlineVector {
        /// In the portable 64-bit Roaring encoding.
        bitmap: Bytes,
    },
}

impl DeleteKind {
    pub fn from_positions(positions: &RoaringTreemap) -> Self {
        let mut bitmap = Vec::with_capacity(positions.serialized_size());
        let result = positions.serialize_into(&mut bitmap);
        result.expect("writing to a Vec cannot fail");
        Self::InlineVector {
            bitmap: bitmap.into(),
        }
    }
}

/// Represents a recorded path wherever deletes are matched to data files.
pub fn hash_path(path: &str) -> u128 {
    xxhash_rust::xxh3::xxh3_128(path.as_bytes())
}

impl DeleteFile {
    /// Returns whether this is an equality delete on exactly the parts of `key`. One on some of them
    /// removes rows of many keys, and is resolved in each data file.
    pub fn is_key_delete(&self, key: KeySpec) -> bool {
        self.equality_field_ids()
            .is_some_and(|ids| key.has_same_columns(ids))
    }

    /// Returns the ascending equality field ids, or `None` for deletes by position.
    pub fn equality_field_ids(&self) -> Option<&[i32]> {
        match &self.kind {
            DeleteKind::Equality { field_ids } => Some(field_ids),
            _ => None,
        }
    }

    /// Builds the index record for each key of a `FileTask::LoadKeyDeletes`.
    pub fn to_key_delete(&self, version: Version, file_id_limit: FileId) -> KeyDelete {
        KeyDelete {
            version,
            sequence_number: self.sequence_number,
            file_id_limit,
            partition_values: (!self.is_global).then(|| self.partition_values.clone()),
        }
    }
}

/// A data file with deletes that apply to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileScan {
    pub file: DataFile,
    pub deletes: Vec<Arc<DeleteFile>>,
}

/// One unit of indexing work. Tasks are independent of each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileTask {
    /// Index a new file, without the rows of `TableReader::load_deleted_positions`.
    IndexFile {
        file_id: FileId,
        scan: FileScan,
        /// Further deletes, for `TableReader::match_delete_groups`. See `Retries::groups_deletes`.
        #[serde(skip)]
        delete_groups: Vec<Arc<DeleteGroup>>,
    },
    /// Record `TableReader::resolve_row_deletes` for an indexed file.
    ResolveDeletes {
        file_id: FileId,
        deletes: NewDeletes,
    },
    /// Record `DeleteFile::to_key_delete` for each key of `TableReader::load_key_deletes`.
    LoadKeyDeletes {
        file: Arc<DeleteFile>,
        file_id_limit: FileId,
    },
    /// Record the rows of a file that has left the table. A diff does not plan this by itself.
    ScanRemovedFile { file_id: FileId, file: DataFile },
}

/// Identifies a task among those of one diff.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TaskId {
    DataFile(FileId),
    KeyDeletes(Arc<DeleteFile>),
}

/// Deletes that were committed after their data file was indexed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDeletes {
    pub scan: FileScan,
    /// The deletes by position that these replace, and that the index has applied. Without them,
    /// it only records those positions again.
    #[serde(skip)]
    pub replaced_deletes: Vec<Arc<DeleteFile>>,
    /// Their positions, which a leader of release 0.2.0 sends instead.
    pub known_positions: RowSet,
}

impl From<FileScan> for NewDeletes {
    fn from(scan: FileScan) -> Self {
        Self {
            scan,
            replaced_deletes: Vec::new(),
            known_positions: RowSet::default(),
        }
    }
}

impl FileTask {
    pub fn get_id(&self) -> TaskId {
        match self {
            Self::IndexFile { file_id, .. }
            | Self::ResolveDeletes { file_id, .. }
            | Self::ScanRemovedFile { file_id, .. } => TaskId::DataFile(*file_id),
            Self::LoadKeyDeletes { file, .. } => TaskId::KeyDeletes(file.clone()),
        }
    }

    /// Returns `None` for a task without a data file.
    pub fn get_file_id(&self) -> Option<FileId> {
        match self.get_id() {
            TaskId::DataFile(file_id) => Some(file_id),
            TaskId::KeyDeletes(_) => None,
        }
    }

    pub fn is_new_file(&self) -> bool {
        matches!(self, Self::IndexFile { .. })
    }

    pub fn get_delete_groups(&self) -> &[Arc<DeleteGroup>] {
        match self {
            Self::IndexFile { delete_groups, .. } => delete_groups,
            _ => &[],
        }
    }

    /// Returns the deletes that the task applies to its data file, apart from those of its groups.
    pub fn get_deletes(&self) -> &[Arc<DeleteFile>] {
        match self {
            Self::IndexFile { scan, .. } => &scan.deletes,
            Self::ResolveDeletes { deletes, .. } => &deletes.scan.deletes,
            _ => &[],
        }
    }

    /// Returns those, and the deletes that they replace.
    pub fn get_delete_lists_mut(&mut self) -> Vec<&mut Vec<Arc<DeleteFile>>> {
        match self {
            Self::IndexFile { scan, .. } => vec![&mut scan.deletes],
            Self::ResolveDeletes { deletes, .. } => {
                vec![&mut deletes.scan.deletes, &mut deletes.replaced_deletes]
            }
            _ => Vec::new(),
        }
    }

    /// The data file, or the delete file of `LoadKeyDeletes`.
    pub fn path(&self) -> &Arc<str> {
        match self {
            Self::IndexFile { scan, .. }
            | Self::ResolveDeletes {
                deletes: NewDeletes { scan, .. },
                ..
            } => &scan.file.path,
            Self::LoadKeyDeletes { file, .. } => &file.path,
            Self::ScanRemovedFile { file, .. } => &file.path,
        }
    }
}

impl DataFile {
    pub fn is_written_by_lakeseek(&self) -> bool {
        crate::parse_file_name(&self.path).is_some()
    }
}

//! Divides the live files of a version into manifests that depend on nothing but those files.
//!
//! The files are sorted by their time in the log, and a manifest ends after each file whose path
//! hash is a multiple of `MEAN_FILE_COUNT`. So every node derives the same manifests, from any
//! checkpoint. An append changes only the last ones, and a removal one or two.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::Engine;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use lakeseek_source::files::hash_path;
use lakeseek_source::manifest::{ManifestEntry, ManifestFile};
use lakeseek_source::{DataFile, DeleteKind, TableError};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::actions::{Commit, FileAction};
use crate::definition::TableDefinition;
use crate::engine::{LogEngine, LogError};
use crate::log::KERNEL_ROOT;
use crate::partition::encode_partition;

const MEAN_FILE_COUNT: u128 = 256;
/// A checkpoint does not say which commit added a file, so all data files have this number.
const DATA_SEQUENCE_NUMBER: i64 = 1;
/// A stored deletion vector starts with its length, and ends with a checksum.
const VECTOR_FRAME_BYTES: u64 = 8;
/// Follows the version byte of the vector's file.
const DEFAULT_VECTOR_OFFSET: i32 = 1;

/// The time in the log, and the hash of the path.
type SortKey = (i64, u128);

pub(crate) struct LiveFile {
    sort_key: SortKey,
    /// See `hash_identity`.
    identity: u64,
    pub data: DataFile,
    vector: Option<Box<Vector>>,
}

struct Vector {
    path: Arc<str>,
    cardinality: u64,
    kind: DeleteKind,
}

/// A `remove` applies to the `add` with the same URI and the same deletion vector.
fn hash_identity(action: &FileAction) -> u64 {
    let vector = action.vector.as_ref();
    let vector_id = vector.map(|it| {
        (
            it.storage_type.to_string(),
            &it.path_or_inline_dv,
            it.offset,
        )
    });
    xxh3_64(format!("{:?}", (&action.uri, vector_id)).as_bytes())
}

impl LiveFile {
    fn ends_manifest(&self) -> bool {
        self.sort_key.1.is_multiple_of(MEAN_FILE_COUNT)
    }

    fn build_data_entry(&self) -> ManifestEntry {
        ManifestEntry::new(self.data.clone())
    }

    fn build_vector_entry(&self) -> Option<ManifestEntry> {
        let vector = self.vector.as_ref()?;
        let file = DataFile {
            path: vector.path.clone(),
            size_bytes: 0,
            record_count: vector.cardinality,
            // A delete is identified by its bytes and this number, which must not be below that of
            // its data file. Two data files may have one stored vector, so it is a hash of the file.
            sequence_number: DATA_SEQUENCE_NUMBER + (self.sort_key.1 >> 66) as i64,
            partition_values: lakeseek_source::Partition::default().encode(),
        };
        Some(ManifestEntry {
            delete_kind: Some(vector.kind.clone()),
            referenced_path: Some(self.data.path.to_string()),
            ..ManifestEntry::new(file)
        })
    }
}

/// Adjacent files. It stands for their manifest, and for that of their deletion vectors.
pub(crate) struct FileGroup {
    /// Sorted, and not empty.
    files: Vec<Arc<LiveFile>>,
    data_id: u128,
    /// `None` if no file has a deletion vector.
    vector_id: Option<u128>,
}

impl FileGroup {
    fn new(files: Vec<Arc<LiveFile>>) -> Arc<Self> {
        let (mut data_hasher, mut vector_hasher) = (Xxh3::new(), None);
        for file in &files {
            let (path_hash, data) = (file.sort_key.1.to_le_bytes(), &file.data);
            let numbers = [
                data.size_bytes,
                data.record_count,
                xxh3_64(&data.partition_values),
            ];
            data_hasher.update(&path_hash);
            data_hasher.update(numbers.map(u64::to_le_bytes).as_flattened());
            if let Some(vector) = &file.vector {
                let hasher = vector_hasher.get_or_insert_with(|| Xxh3::with_seed(1));
                hasher.update(&path_hash);
                hasher.update(
                    [file.identity, vector.cardinality]
                        .map(u64::to_le_bytes)
                        .as_flattened(),
                );
            }
        }
        Arc::new(Self {
            files,
            data_id: data_hasher.digest128(),
            vector_id: vector_hasher.map(|hasher| hasher.digest128()),
        })
    }

    pub fn iter_manifests(self: &Arc<Self>) -> impl Iterator<Item = ManifestFile> {
        let ids = [(Some(self.data_id), false), (self.vector_id, true)];
        ids.into_iter().filter_map(|(id, holds_deletes)| {
            Some(ManifestFile {
                id: id?,
                holds_deletes,
                content: Some(self.clone()),
                ..ManifestFile::default()
            })
        })
    }

    pub fn list_entries(&self, holds_deletes: bool) -> Vec<ManifestEntry> {
        let files = self.files.iter();
        match holds_deletes {
            true => files.filter_map(|file| file.build_vector_entry()).collect(),
            false => files.map(|file| file.build_data_entry()).collect(),
        }
    }
}

pub(crate) type FileGroups = Arc<[Arc<FileGroup>]>;

/// The files of one version, which commits advance.
pub(crate) struct LiveFiles {
    pub definition: TableDefinition,
    pub groups: FileGroups,
    by_path_hash: HashMap<u128, Arc<LiveFile>>,
    /// What `groups` lacks of `by_path_hash`. `None` stands for a removal.
    edits: BTreeMap<SortKey, Option<Arc<LiveFile>>>,
    /// Lets the files of one partition share its encoding.
    partitions: HashSet<Bytes>,
}

impl LiveFiles {
    pub fn new(definition: TableDefinition) -> Self {
        Self {
            definition,
            groups: FileGroups::default(),
            by_path_hash: HashMap::new(),
            edits: BTreeMap::new(),
            partitions: HashSet::new(),
        }
    }

    /// Returns false, and leaves `self` unusable, if only the kernel's replay of the whole log can
    /// tell the result.
    pub fn apply_commit(&mut self, engine: &LogEngine, commit: Commit) -> Result<bool, LogError> {
        let log = engine.get_log();
        let removed = HashSet::<_>::from_iter(commit.removed_files.iter().map(hash_identity));
        let mut identities = removed.clone();
        let has_conflict =
            !(commit.added_files.iter()).all(|it| identities.insert(hash_identity(it)));
        if has_conflict || commit.changes_protocol {
            return Ok(false);
        }
        if let Some(metadata) = commit.metadata {
            let next = self
                .definition
                .with_metadata(&log.location, metadata, commit.version)?;
            if next.partition_columns != self.definition.partition_columns {
                return Ok(false);
            }
            self.definition = next;
        }
        for action in &commit.removed_files {
            let path_hash = hash_path(&log.resolve_path(&action.uri));
            let file = self.by_path_hash.get(&path_hash);
            if let Some(file) = file.filter(|file| removed.contains(&file.identity)) {
                self.edits.insert(file.sort_key, None);
                self.by_path_hash.remove(&path_hash);
            }
        }
        for action in commit.added_files {
            self.add_file(engine, action)?;
        }
        self.regroup_files();
        Ok(true)
    }

    /// Replaces a file with the same identity. Call `regroup_files` afterwards.
    pub fn add_file(&mut self, engine: &LogEngine, action: FileAction) -> Result<(), LogError> {
        let path: Arc<str> = engine.get_log().resolve_path(&action.uri).into();
        let encoded =
            encode_partition(&self.definition.partition_columns, &action.partition_values)
                .map_err(|reason| TableError::corrupt(&path, reason))?;
        let partition_values = self.partitions.get(&encoded).cloned().unwrap_or(encoded);
        self.partitions.insert(partition_values.clone());
        let convert = |descriptor| convert_vector(engine, descriptor, &path).map(Box::new);
        let file = Arc::new(LiveFile {
            sort_key: (action.modification_time_ms, hash_path(&path)),
            identity: hash_identity(&action),
            vector: action.vector.as_ref().map(convert).transpose()?,
            data: DataFile {
                path,
                size_bytes: action.size_bytes,
                record_count: action.record_count,
                sequence_number: DATA_SEQUENCE_NUMBER,
                partition_values,
            },
        });
        if let Some(previous) = self.by_path_hash.insert(file.sort_key.1, file.clone()) {
            if previous.identity != file.identity {
                let reason = "the log lists it twice, with different deletion vectors or URIs";
                return Err(TableError::corrupt(&file.data.path, reason).into());
            }
            self.edits.insert(previous.sort_key, None);
        }
        self.edits.insert(file.sort_key, Some(file));
        Ok(())
    }

    /// Applies `edits` to `groups`, and keeps each group that they leave unchanged.
    pub fn regroup_files(&mut self) {
        let mut edits = std::mem::take(&mut self.edits).into_iter().peekable();
        let (mut groups, mut open_files) = (Vec::with_capacity(self.groups.len()), Vec::new());
        for group in self.groups.iter().map(Some).chain([None]) {
            let files = group.map_or(&[][..], |group| &group.files);
            let last = files.last().filter(|last| last.ends_manifest());
            let is_in_group =
                |(key, _): &(SortKey, _)| last.is_none_or(|last| *key <= last.sort_key);
            if open_files.is_empty() && !edits.peek().is_some_and(is_in_group) {
                groups.extend(group.cloned());
                continue;
            }
            let files = files.iter().map(|file| (file.sort_key, Some(file.clone())));
            let mut merged = BTreeMap::from_iter(files);
            merged.extend(std::iter::from_fn(|| edits.next_if(is_in_group)));
            for file in merged.into_values().flatten() {
                open_files.push(file.clone());
                if file.ends_manifest() {
                    groups.push(FileGroup::new(std::mem::take(&mut open_files)));
                }
            }
        }
        groups.extend((!open_files.is_empty()).then(|| FileGroup::new(open_files)));
        self.groups = groups.into();
    }
}

fn convert_vector(
    engine: &LogEngine,
    descriptor: &DeletionVectorDescriptor,
    data_path: &Arc<str>,
) -> Result<Vector, LogError> {
    let convert_number = |number: i64| {
        u64::try_from(number).map_err(|_| {
            TableError::corrupt(data_path, "its deletion vector has a negative number")
        })
    };
    let cardinality = convert_number(descriptor.cardinality)?;
    let (path, kind) = match descriptor.absolute_path(&KERNEL_ROOT)? {
        Some(url) => {
            let kind = DeleteKind::Vector {
                offset: convert_number(descriptor.offset.unwrap_or(DEFAULT_VECTOR_OFFSET).into())?,
                length: convert_number(descriptor.size_in_bytes.into())? + VECTOR_FRAME_BYTES,
            };
            (engine.get_log().resolve_path(url.as_str()).into(), kind)
        }
        None => {
            let positions = descriptor.read(engine.storage_handler(), &KERNEL_ROOT)?;
            (data_path.clone(), DeleteKind::from_positions(&positions))
        }
    };
    Ok(Vector {
        path,
        cardinality,
        kind,
    })
}

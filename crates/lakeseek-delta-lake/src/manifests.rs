//! Divides the live files of a version into manifests that depend on nothing but those files.
//!
//! The files are sorted by their time in the log, and a manifest ends after each file whose path
//! hash is a multiple of `MEAN_FILE_COUNT`. So every node derives the same manifests, from any
//! checkpoint. An append changes only the last ones, and a removal one or two.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::{Engine, Version};
use lakeseek_source::files::hash_path;
use lakeseek_source::manifest::{ManifestEntry, ManifestFile};
use lakeseek_source::{DataFile, DeleteKind, TableError};

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::actions::{FileAction, FileChanges, PartitionTexts};
use crate::engine::{LogEngine, LogError};
use crate::log::KERNEL_ROOT;
use crate::partition::{PartitionColumn, encode_partition};

const MEAN_FILE_COUNT: u128 = 256;
/// A checkpoint does not say which commit added a file, so all data files have this number.
const DATA_SEQUENCE_NUMBER: i64 = 1;
/// A stored deletion vector starts with its length, and ends with a checksum.
const VECTOR_FRAME_BYTES: u64 = 8;
/// Follows the version byte of the vector's file.
const DEFAULT_VECTOR_OFFSET: i32 = 1;

/// The time in the log, and the hash of the path.
type SortKey = (i64, u128);

#[derive(Clone)]
pub(crate) struct LiveFile {
    sort_key: SortKey,
    /// See [`FileAction::hash_identity`].
    identity: u64,
    content_hash: u64,
    pub data: DataFile,
    partition_texts: Arc<PartitionTexts>,
    vector: Option<Box<Vector>>,
}

#[derive(Clone)]
struct Vector {
    path: Arc<str>,
    cardinality: u64,
    kind: DeleteKind,
}

/// Why a version is unreadable. It ends when a commit removes the file or replaces the definition.
#[derive(Clone)]
pub(crate) struct Defect {
    path: String,
    reason: String,
    /// The commit about whose result readers disagree. A checkpoint from it on ends the defect too.
    pub conflict_version: Option<Version>,
}

impl From<TableError> for Defect {
    fn from(error: TableError) -> Self {
        let (path, reason) = match error {
            TableError::Corrupt { path, reason } => (path, reason),
            error => (
                error.blocking_file().unwrap_or_default().into(),
                error.to_string(),
            ),
        };
        Self {
            path,
            reason,
            conflict_version: None,
        }
    }
}

impl From<Defect> for TableError {
    fn from(Defect { path, reason, .. }: Defect) -> Self {
        Self::Corrupt { path, reason }
    }
}

impl LiveFile {
    fn ends_manifest(&self) -> bool {
        self.sort_key.1.is_multiple_of(MEAN_FILE_COUNT)
    }

    fn build_data_entry(&self) -> ManifestEntry {
        ManifestEntry {
            recorded_time_ms: Some(self.sort_key.0),
            ..ManifestEntry::new(self.data.clone())
        }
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
#[derive(Default)]
pub(crate) struct LiveFiles {
    /// See [`FileAction::hash_content`].
    pub digest: u64,
    groups: FileGroups,
    by_path_hash: HashMap<u128, Arc<LiveFile>>,
    /// By path hash, the further files that have that path and another identity.
    duplicates: BTreeMap<u128, Vec<Arc<LiveFile>>>,
    /// What `groups` lacks of `by_path_hash`. `None` stands for a removal.
    edits: BTreeMap<SortKey, Option<Arc<LiveFile>>>,
    partition_columns: Vec<PartitionColumn>,
    /// Lets the files of one partition share its texts and its encoding.
    partitions: HashMap<Arc<PartitionTexts>, Bytes>,
    /// By the identity of a live file.
    partition_defects: BTreeMap<u64, Defect>,
    vector_defects: BTreeMap<u64, Defect>,
    /// By the identity of a file that only some readers have, or that they read differently.
    conflicts: BTreeMap<u64, Defect>,
}

impl LiveFiles {
    /// Records a conflict for each file about which readers disagree after the commit `version`:
    /// some apply the actions in order, and some match a `remove` by its path alone. A later action
    /// with that file's identity ends the conflict.
    pub fn apply_changes(&mut self, engine: &LogEngine, version: Version, changes: FileChanges) {
        let mut conflicts = Vec::new();
        let removals = changes.removed_files.iter();
        let removals = removals.map(|it| (hash_path(&it.path), it.hash_identity()));
        let removals = Vec::from_iter(removals);
        let removed = HashSet::<_>::from_iter(removals.iter().map(|(_, identity)| *identity));
        for (action, (path_hash, _)) in changes.removed_files.iter().zip(&removals) {
            let identities = || self.iter_files(*path_hash).map(|file| file.identity);
            if !identities().any(|identity| removed.contains(&identity)) {
                conflicts.extend(identities().map(|identity| {
                    let path = &action.path;
                    (
                        identity,
                        format!(
                            "it removes {path} with another deletion vector than that file has"
                        ),
                    )
                }));
            }
        }
        let mut added = HashMap::new();
        for action in &changes.added_files {
            let (identity, content_hash) = (action.hash_identity(), action.hash_content());
            let is_ambiguous = *added.entry(identity).or_insert(content_hash) != content_hash;
            if is_ambiguous || removed.contains(&identity) {
                conflicts.push((
                    identity,
                    format!("it has contradictory actions for {}", action.path),
                ));
            }
        }
        for (path_hash, identity) in removals {
            self.remove_file(path_hash, identity);
        }
        for action in changes.added_files {
            self.add_file(engine, action);
        }
        for (identity, reason) in conflicts {
            self.conflicts.entry(identity).or_insert(Defect {
                path: engine.get_log().build_commit_url(version),
                reason: format!("{reason}; readers disagree about its result until the table has a later checkpoint"),
                conflict_version: Some(version),
            });
        }
    }

    /// Reverses a commit that has added `added_files` and removed `removed_files`. Returns false, and
    /// changes nothing, unless these files can be its result.
    pub fn undo_changes(
        &mut self,
        engine: &LogEngine,
        added_files: &[FileAction],
        removed_files: Vec<FileAction>,
    ) -> bool {
        let is_live = |action: &FileAction| {
            let mut files = self.iter_files(hash_path(&action.path));
            files.any(|file| file.identity == action.hash_identity())
        };
        if !added_files.iter().all(is_live) || removed_files.iter().any(is_live) {
            return false;
        }
        for action in added_files {
            self.remove_file(hash_path(&action.path), action.hash_identity());
        }
        for action in removed_files {
            self.add_file(engine, action);
        }
        true
    }

    /// Replaces a file with the same identity.
    pub fn add_file(&mut self, engine: &LogEngine, action: FileAction) {
        let log = engine.get_log();
        let path: Arc<str> = action.path.as_str().into();
        let (path_hash, identity) = (hash_path(&path), action.hash_identity());
        self.remove_file(path_hash, identity);
        let vector = action.vector.as_ref().and_then(|descriptor| {
            let vector = convert_vector(engine, descriptor, &path).map_err(|error| {
                let defect = log.convert_error(&path, error).into();
                self.vector_defects.insert(identity, defect);
            });
            vector.ok().map(Box::new)
        });
        self.insert_file(LiveFile {
            sort_key: (action.modification_time_ms, path_hash),
            identity,
            content_hash: action.hash_content(),
            vector,
            partition_texts: action.partition_values.into(),
            data: DataFile {
                path,
                size_bytes: action.size_bytes,
                record_count: action.record_count,
                sequence_number: DATA_SEQUENCE_NUMBER,
                partition_values: Bytes::new(),
            },
        });
    }

    /// Encodes the partitions of all files again, if `columns` are other ones than before.
    pub fn set_partition_columns(&mut self, columns: &[PartitionColumn]) {
        if self.partition_columns == columns {
            return;
        }
        let previous = std::mem::take(self);
        (self.partition_columns, self.vector_defects) = (columns.into(), previous.vector_defects);
        self.conflicts = previous.conflicts;
        let duplicates = previous.duplicates.into_values().flatten();
        for file in previous.by_path_hash.into_values().chain(duplicates) {
            self.insert_file(Arc::unwrap_or_clone(file));
        }
    }

    pub fn build_groups(&mut self) -> Result<FileGroups, Defect> {
        if let Some(defect) = self.conflicts.values().min_by_key(|it| it.conflict_version) {
            return Err(defect.clone());
        }
        if let Some(file) = self.duplicates.values().flatten().next() {
            let reason = "the log lists it twice, with different deletion vectors";
            return Err(TableError::corrupt(&file.data.path, reason).into());
        }
        let mut defects = (self.partition_defects.values()).chain(self.vector_defects.values());
        if let Some(defect) = defects.next() {
            return Err(defect.clone());
        }
        if !self.edits.is_empty() {
            self.regroup_files();
        }
        Ok(self.groups.clone())
    }

    fn iter_files(&self, path_hash: u128) -> impl Iterator<Item = &Arc<LiveFile>> {
        let duplicates = self.duplicates.get(&path_hash).into_iter().flatten();
        duplicates.chain(self.by_path_hash.get(&path_hash))
    }

    /// Sets the `partition_values` of `file`, whose identity must not be live.
    fn insert_file(&mut self, mut file: LiveFile) {
        if let Some((texts, encoded)) = self.partitions.get_key_value(&file.partition_texts) {
            (file.partition_texts, file.data.partition_values) = (texts.clone(), encoded.clone());
        } else {
            match encode_partition(&self.partition_columns, &file.partition_texts) {
                Ok(encoded) => {
                    file.data.partition_values = encoded.clone();
                    self.partitions
                        .insert(file.partition_texts.clone(), encoded);
                }
                Err(reason) => {
                    let defect = TableError::corrupt(&file.data.path, reason).into();
                    self.partition_defects.insert(file.identity, defect);
                }
            }
        }
        self.digest = self.digest.wrapping_add(file.content_hash);
        self.index_file(file.into());
    }

    fn index_file(&mut self, file: Arc<LiveFile>) {
        let path_hash = file.sort_key.1;
        match self.by_path_hash.entry(path_hash) {
            Entry::Occupied(_) => self.duplicates.entry(path_hash).or_default().push(file),
            Entry::Vacant(entry) => {
                self.edits.insert(file.sort_key, Some(file.clone()));
                entry.insert(file);
            }
        }
    }

    /// Does nothing unless that file is live.
    fn remove_file(&mut self, path_hash: u128, identity: u64) {
        let Some(first) = self.by_path_hash.remove(&path_hash) else {
            return;
        };
        self.edits.insert(first.sort_key, None);
        let duplicates = self.duplicates.remove(&path_hash).into_iter().flatten();
        for file in std::iter::once(first).chain(duplicates) {
            match file.identity == identity {
                true => self.digest = self.digest.wrapping_sub(file.content_hash),
                false => self.index_file(file),
            }
        }
        self.partition_defects.remove(&identity);
        self.vector_defects.remove(&identity);
        self.conflicts.remove(&identity);
    }

    /// Applies `edits` to `groups`, and keeps each group that they leave unchanged.
    fn regroup_files(&mut self) {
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

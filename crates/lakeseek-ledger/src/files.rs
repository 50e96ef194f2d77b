//! The files and deletes of one snapshot, as hashes and positions. They hold no value of the table.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

pub use lakeseek_source::file_identity::FileEntry;
use lakeseek_source::{DeleteFile, DeleteKind, PathHash, TableError};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::history::{FileReader, GroupId, ListedFile, ListedKind, collect_unreadable};

impl ListedFile {
    pub(crate) fn to_entry(&self) -> FileEntry {
        match &self.kind {
            ListedKind::Data(file) => FileEntry::from_data(file),
            ListedKind::Delete { file, .. } => FileEntry::from_delete(file),
        }
    }
}

/// The live files of a `GroupRef`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Group {
    /// Sorted.
    pub files: Box<[FileEntry]>,
    pub deletes: Box<[FileEntry]>,
    /// Of `files`.
    pub min_sequence_number: i64,
}

impl Group {
    pub fn new(mut files: Vec<FileEntry>, deletes: Vec<FileEntry>) -> Self {
        files.sort_unstable();
        let numbers = files.iter().map(|file| file.sequence_number);
        Self {
            min_sequence_number: numbers.fold(i64::MAX, i64::min),
            files: files.into(),
            deletes: deletes.into(),
        }
    }

    pub fn from_listed(listed: &[ListedFile]) -> Self {
        let (mut files, mut deletes) = (Vec::new(), Vec::new());
        for file in listed.iter().filter(|file| !file.is_removed) {
            match file.kind {
                ListedKind::Data(_) => files.push(file.to_entry()),
                ListedKind::Delete { .. } => deletes.push(file.to_entry()),
            }
        }
        Self::new(files, deletes)
    }
}

/// Deleted positions in the portable Roaring encoding, which is far smaller than a decoded set.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Positions(Box<[u8]>);

impl Positions {
    fn encode(mut positions: RoaringTreemap) -> Self {
        positions.optimize();
        let mut bytes = Vec::with_capacity(positions.serialized_size());
        let result = positions.serialize_into(&mut bytes);
        result.expect("writing to a Vec cannot fail");
        Self(bytes.into())
    }

    fn decode(&self) -> Option<RoaringTreemap> {
        RoaringTreemap::deserialize_from(&self.0[..]).ok()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DeleteType {
    Position,
    /// Disables the position delete files of its data file.
    Vector,
    Equality,
}

/// A delete with a copy of its positions, because expiry can remove the file before its replacement
/// is checked.
#[derive(Serialize, Deserialize)]
pub(crate) struct Delete {
    pub entry: FileEntry,
    pub delete_type: DeleteType,
    /// Sorted by the path hash of the data file. `None` stands for unknown positions.
    pub targets: Box<[(PathHash, Option<Positions>)]>,
    /// Whether it is an unreadable position delete file, which may name any data file.
    pub has_unknown_targets: bool,
    #[serde(skip)]
    pub missing_vector: Option<Box<MissingVector>>,
}

/// What the table's metadata records of a deletion vector whose file did not exist.
pub(crate) struct MissingVector {
    pub path: String,
    pub cardinality: u64,
}

impl Delete {
    /// Also returns why the positions are unknown, if they are.
    pub async fn load(
        reader: &dyn FileReader,
        file: &DeleteFile,
        target_hash: Option<PathHash>,
    ) -> Result<(Self, Option<TableError>), TableError> {
        let delete_type = match file.kind {
            DeleteKind::Position => DeleteType::Position,
            DeleteKind::Vector { .. } | DeleteKind::InlineVector { .. } => DeleteType::Vector,
            DeleteKind::Equality { .. } => DeleteType::Equality,
        };
        let mut errors = Vec::new();
        let loaded = match delete_type {
            DeleteType::Equality => Some(Vec::new()),
            _ => collect_unreadable(reader.load_positions(file, target_hash).await, &mut errors)?,
        };
        let read_error = errors.pop();
        let mut targets: Vec<_> = match loaded {
            Some(targets) => targets
                .into_iter()
                .filter(|(hash, _)| target_hash.is_none_or(|target| target == *hash))
                .map(|(hash, positions)| (hash, Some(Positions::encode(positions))))
                .collect(),
            None => Vec::from_iter(target_hash.map(|hash| (hash, None))),
        };
        targets.sort_by_key(|(hash, _)| *hash);
        let is_missing = read_error.as_ref().is_some_and(TableError::is_deleted);
        let delete = Self {
            missing_vector: (is_missing && delete_type == DeleteType::Vector).then(|| {
                Box::new(MissingVector {
                    path: file.path.to_string(),
                    cardinality: file.record_count,
                })
            }),
            entry: FileEntry::from_delete(file),
            delete_type,
            targets: targets.into(),
            has_unknown_targets: read_error.is_some() && target_hash.is_none(),
        };
        Ok((delete, read_error))
    }

    /// Returns `None` if the positions are unknown.
    pub fn find_positions(&self, path_hash: PathHash) -> Option<RoaringTreemap> {
        match self.targets.binary_search_by_key(&path_hash, |it| it.0) {
            Ok(index) => self.targets[index].1.as_ref()?.decode(),
            Err(_) => (!self.has_unknown_targets).then(RoaringTreemap::new),
        }
    }

    /// Returns the number of deleted positions, as stated if this is a missing vector.
    pub fn find_cardinality(&self, path_hash: PathHash) -> Option<u64> {
        let stated = self.missing_vector.as_ref().map(|it| it.cardinality);
        stated.or_else(|| Some(self.find_positions(path_hash)?.len()))
    }

    pub fn has_unknown_positions(&self) -> bool {
        self.has_unknown_targets || self.targets.iter().any(|(_, known)| known.is_none())
    }

    pub fn iter_target_hashes(&self) -> impl Iterator<Item = PathHash> {
        self.targets.iter().map(|(hash, _)| *hash)
    }

    /// Iterates over the keys of this delete in `DeleteSet::by_target`.
    fn iter_index_keys(&self) -> impl Iterator<Item = (Option<PathHash>, FileEntry)> {
        let hashes = self.iter_target_hashes().map(Some);
        let hashes = hashes.chain(self.has_unknown_targets.then_some(None));
        hashes.map(|hash| (hash, self.entry))
    }

    fn estimate_size_bytes(&self) -> u64 {
        let sizes = self.targets.iter();
        let sizes = sizes.map(|(_, known)| 12 + known.as_ref().map_or(0, |it| it.0.len() as u64));
        sizes.sum::<u64>() + 40
    }
}

#[derive(Clone, Default)]
pub(crate) struct DeleteSet {
    by_entry: BTreeMap<FileEntry, Arc<Delete>>,
    /// The deletes by position, under `None` if their targets are unknown.
    by_target: BTreeSet<(Option<PathHash>, FileEntry)>,
    size_bytes: u64,
}

impl DeleteSet {
    pub fn insert(&mut self, delete: Arc<Delete>) {
        self.remove(&delete.entry);
        self.by_target.extend(delete.iter_index_keys());
        self.size_bytes += delete.estimate_size_bytes();
        self.by_entry.insert(delete.entry, delete);
    }

    fn remove(&mut self, entry: &FileEntry) {
        if let Some(delete) = self.by_entry.remove(entry) {
            self.size_bytes -= delete.estimate_size_bytes();
            for key in delete.iter_index_keys() {
                self.by_target.remove(&key);
            }
        }
    }

    pub fn get(&self, entry: &FileEntry) -> Option<&Arc<Delete>> {
        self.by_entry.get(entry)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Delete>> {
        self.by_entry.values()
    }

    /// Iterates over the deletes by position that name `file`, or may do so, and are not older.
    pub fn iter_candidates(&self, file: FileEntry) -> impl Iterator<Item = &Arc<Delete>> {
        let first = FileEntry {
            path_hash: 0,
            sequence_number: i64::MIN,
            partition_hash: 0,
        };
        let iter_keys = move |target| {
            let keys = self.by_target.range((target, first)..);
            keys.take_while(move |(other, _)| *other == target)
        };
        iter_keys(None)
            .chain(iter_keys(Some(file.path_hash)))
            .filter(move |(_, entry)| entry.sequence_number >= file.sequence_number)
            .map(|(_, entry)| &self.by_entry[entry])
    }
}

/// Selects those of a file's `candidates` that apply.
pub(crate) fn select_applied<'a>(
    candidates: impl Iterator<Item = &'a Arc<Delete>>,
) -> Vec<&'a Arc<Delete>> {
    let mut deletes = Vec::from_iter(candidates);
    let is_vector = |delete: &&Arc<Delete>| delete.delete_type == DeleteType::Vector;
    if deletes.iter().any(is_vector) {
        deletes.retain(is_vector);
    }
    deletes
}

/// The difference between two `FileSet`s. Its size is that of the changed groups.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileUpdate {
    pub removed_group_ids: Vec<GroupId>,
    pub added_groups: Vec<(GroupId, Arc<Group>)>,
    pub dropped_deletes: BTreeSet<FileEntry>,
    pub added_deletes: Vec<Arc<Delete>>,
}

impl FileUpdate {
    pub fn estimate_size_bytes(&self) -> u64 {
        let groups = self
            .added_groups
            .iter()
            .map(|(_, it)| 2 + it.files.len() + it.deletes.len());
        let entry_count =
            groups.sum::<usize>() + self.removed_group_ids.len() + self.dropped_deletes.len();
        let delete_sizes = self.added_deletes.iter().map(|it| it.estimate_size_bytes());
        16 * entry_count as u64 + delete_sizes.sum::<u64>()
    }
}

#[derive(Clone, Default)]
pub(crate) struct FileSet {
    pub groups: BTreeMap<GroupId, Arc<Group>>,
    pub deletes: DeleteSet,
}

impl FileSet {
    pub fn apply(&mut self, update: &FileUpdate) {
        for id in &update.removed_group_ids {
            self.groups.remove(id);
        }
        self.groups.extend(update.added_groups.iter().cloned());
        for entry in &update.dropped_deletes {
            self.deletes.remove(entry);
        }
        for delete in &update.added_deletes {
            self.deletes.insert(delete.clone());
        }
    }

    /// Returns the update that removes everything.
    pub fn build_removal(&self) -> FileUpdate {
        FileUpdate {
            removed_group_ids: self.groups.keys().copied().collect(),
            dropped_deletes: self.deletes.iter().map(|delete| delete.entry).collect(),
            ..FileUpdate::default()
        }
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &FileEntry> {
        self.groups.values().flat_map(|group| &group.files)
    }

    /// Counts data files and deletes.
    pub fn count_files(&self) -> u64 {
        let groups = self.groups.values();
        let counts = groups.map(|group| group.files.len() + group.deletes.len());
        counts.sum::<usize>() as u64
    }

    pub fn estimate_size_bytes(&self) -> u64 {
        16 * self.count_files() + self.deletes.size_bytes
    }

    /// Finds the data files with `path_hashes`. A file can be listed several times.
    pub fn find_files(
        &self,
        path_hashes: &BTreeSet<PathHash>,
    ) -> HashMap<PathHash, Vec<FileEntry>> {
        let mut found = HashMap::<_, Vec<_>>::new();
        let mut add_file = |file: &FileEntry| found.entry(file.path_hash).or_default().push(*file);
        for files in self.groups.values().map(|group| &group.files) {
            if path_hashes.len() >= files.len() {
                let matches = files
                    .iter()
                    .filter(|it| path_hashes.contains(&it.path_hash));
                matches.for_each(&mut add_file);
                continue;
            }
            for hash in path_hashes {
                let later = &files[files.partition_point(|file| file.path_hash < *hash)..];
                let matches = later.iter().take_while(|file| file.path_hash == *hash);
                matches.for_each(&mut add_file);
            }
        }
        found
    }
}

/// A multiset from which entries are taken.
pub(crate) struct EntryPool {
    entries: Vec<FileEntry>,
    is_taken: Vec<bool>,
}

impl EntryPool {
    pub fn new(entries: impl Iterator<Item = FileEntry>) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable();
        Self {
            is_taken: vec![false; entries.len()],
            entries,
        }
    }

    /// Returns false if no `entry` is left.
    pub fn take_entry(&mut self, entry: FileEntry) -> bool {
        let start = self.entries.partition_point(|other| *other < entry);
        let index = (start..self.entries.len())
            .take_while(|index| self.entries[*index] == entry)
            .find(|index| !self.is_taken[*index]);
        index.map(|index| self.is_taken[index] = true).is_some()
    }

    pub fn into_remaining(self) -> Vec<FileEntry> {
        let entries = self.entries.into_iter().zip(self.is_taken);
        Vec::from_iter(entries.filter_map(|(entry, is_taken)| (!is_taken).then_some(entry)))
    }
}

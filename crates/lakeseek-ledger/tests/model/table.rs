//! A table with Iceberg's structure, whose rows keep their ids when they are rewritten.

use std::collections::BTreeSet;
use std::sync::Arc;

use lakeseek_ledger::{ListedFile, ListedKind, LogEntry, Origin, StatedCounts};
use lakeseek_source::{DataFile, DeleteFile, DeleteKind, SnapshotPosition};

pub type RowId = u64;

/// What equality deletes compare.
pub fn get_value(row: RowId) -> u64 {
    row % 3
}

#[derive(Clone, Debug)]
pub enum Content {
    Rows(Vec<RowId>),
    /// Pairs of a file's index and a position.
    Positions(BTreeSet<(usize, u64)>),
    Vector(usize, BTreeSet<u64>),
    Equality(u64),
}

#[derive(Clone)]
pub struct File {
    pub content: Content,
    /// `None` makes an equality delete global.
    pub partition: Option<u8>,
    pub time_ms: i64,
    pub exists: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub file: usize,
    pub sequence_number: i64,
    pub added_by: usize,
}

#[derive(Clone)]
pub struct Manifest {
    pub written_by: usize,
    pub live: Vec<Entry>,
    pub removed: Vec<Entry>,
}

/// Its index is its id, and its order among the commits.
#[derive(Clone)]
pub struct Snapshot {
    pub position: SnapshotPosition,
    pub parent: Option<usize>,
    pub manifests: Vec<usize>,
    pub counts: StatedCounts,
    pub list_time_ms: i64,
    pub has_list: bool,
    pub is_rewrite: bool,
}

#[derive(Clone, Default)]
pub struct Metadata {
    pub table_id: usize,
    pub current: Option<usize>,
    pub snapshots: BTreeSet<usize>,
    pub log: Vec<LogEntry>,
    pub last_sequence_number: i64,
    pub time_ms: i64,
    /// The index of the previous metadata file, unless that is deleted.
    pub previous: Option<usize>,
}

#[derive(Default)]
pub struct Change {
    pub added: Vec<usize>,
    pub removed: Vec<Entry>,
    /// Replaces the commit's own number as that of the added files.
    pub sequence_number: Option<i64>,
    pub merges_manifests: bool,
    /// Whether the commit claims to change no row.
    pub is_rewrite: bool,
}

/// Which snapshots name their parents.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum ParentIds {
    #[default]
    All,
    /// An expiry clears the id of the expired parent, as PyIceberg's does.
    Unexpired,
    /// No snapshot has one, as in Paimon's tables.
    None,
}

#[derive(Clone, Default)]
pub struct Table {
    pub parent_ids: ParentIds,
    pub lacks_log: bool,
    pub is_version_1: bool,
    /// Whether expiry deletes no file, and only the expired entries of the log, as PyIceberg's does.
    pub has_shallow_expiry: bool,
    /// Whether it has Delta Lake's `VACUUM`, and records the time of each file.
    pub has_vacuum: bool,
    pub clock_ms: i64,
    /// Of the current writer.
    pub clock_skew_ms: i64,
    pub files: Vec<File>,
    pub manifests: Vec<Manifest>,
    pub snapshots: Vec<Snapshot>,
    /// The last one is current.
    pub metadata_files: Vec<Metadata>,
}

impl Table {
    pub fn get_metadata(&self) -> &Metadata {
        self.metadata_files.last().unwrap()
    }

    pub fn write_metadata(&mut self, update: impl FnOnce(&mut Metadata)) {
        let mut metadata = self.metadata_files.last().cloned().unwrap_or_default();
        self.clock_ms += 1;
        metadata.time_ms = self.clock_ms;
        metadata.previous = self.metadata_files.len().checked_sub(1);
        update(&mut metadata);
        self.metadata_files.push(metadata);
    }

    pub fn write_file(&mut self, content: Content, partition: Option<u8>) -> usize {
        self.clock_ms += 1;
        self.files.push(File {
            content,
            partition,
            time_ms: self.clock_ms,
            exists: true,
        });
        self.files.len() - 1
    }

    pub fn is_data(&self, file: usize) -> bool {
        matches!(self.files[file].content, Content::Rows(_))
    }

    /// A delete has none.
    pub fn get_rows(&self, file: usize) -> &[RowId] {
        match &self.files[file].content {
            Content::Rows(rows) => rows,
            _ => &[],
        }
    }

    pub fn list_entries(&self, snapshot: Option<usize>) -> Vec<Entry> {
        let manifests = snapshot
            .iter()
            .flat_map(|id| &self.snapshots[*id].manifests);
        Vec::from_iter(manifests.flat_map(|id| self.manifests[*id].live.clone()))
    }

    /// Returns the positions of the data file `data` that `delete` removes, if no vector disables it.
    pub fn match_delete(&self, data: Entry, delete: Entry) -> BTreeSet<u64> {
        let (data_file, file) = (&self.files[data.file], &self.files[delete.file]);
        let Content::Rows(rows) = &data_file.content else {
            return BTreeSet::new();
        };
        let is_deleted = |position: &u64| match &file.content {
            _ if delete.sequence_number < data.sequence_number => false,
            Content::Rows(_) => false,
            Content::Positions(pairs) => pairs.contains(&(data.file, *position)),
            Content::Vector(target, positions) => {
                *target == data.file && positions.contains(position)
            }
            Content::Equality(value) => {
                delete.sequence_number > data.sequence_number
                    && (file.partition.is_none() || file.partition == data_file.partition)
                    && get_value(rows[*position as usize]) == *value
            }
        };
        (0..rows.len() as u64).filter(is_deleted).collect()
    }

    /// Returns the live rows of `data` with their positions.
    pub fn list_live_rows(&self, data: Entry, entries: &[Entry]) -> Vec<(u64, RowId)> {
        let Content::Rows(rows) = &self.files[data.file].content else {
            return Vec::new();
        };
        let get_content = |entry: &Entry| &self.files[entry.file].content;
        let has_vector = entries.iter().any(|entry| {
            matches!(get_content(entry), Content::Vector(target, _) if *target == data.file)
                && entry.sequence_number >= data.sequence_number
        });
        let deletes = entries.iter();
        let deletes =
            deletes.filter(|it| !has_vector || !matches!(get_content(it), Content::Positions(_)));
        let deleted = BTreeSet::from_iter(deletes.flat_map(|it| self.match_delete(data, *it)));
        Vec::from_iter(
            (0..)
                .zip(rows.clone())
                .filter(|(position, _)| !deleted.contains(position)),
        )
    }

    pub fn list_rows(&self, snapshot: Option<usize>) -> BTreeSet<RowId> {
        let entries = self.list_entries(snapshot);
        let rows = entries
            .iter()
            .flat_map(|entry| self.list_live_rows(*entry, &entries));
        rows.map(|(_, row)| row).collect()
    }

    /// Returns the id of the new snapshot, which becomes current unless `is_staged`.
    pub fn commit(&mut self, parent: Option<usize>, change: Change, is_staged: bool) -> usize {
        let id = self.snapshots.len();
        let sequence_number = match self.is_version_1 {
            true => 0,
            false => self.get_metadata().last_sequence_number + 1,
        };
        let added = change.added.iter().map(|file| Entry {
            file: *file,
            sequence_number: change.sequence_number.unwrap_or(sequence_number),
            added_by: id,
        });
        // Each added file gets its own manifest, so that a later commit can remove all traces of it.
        let mut written = Vec::from_iter(added.map(|entry| (vec![entry], Vec::new())));
        let (mut manifests, mut unremoved) = (Vec::new(), change.removed.clone());
        for index in parent.map_or_else(Vec::new, |id| self.snapshots[id].manifests.clone()) {
            let (removed, live): (Vec<_>, Vec<_>) =
                self.manifests[index].live.iter().partition(|entry| {
                    let index = unremoved.iter().position(|other| other == *entry);
                    index.map(|index| unremoved.remove(index)).is_some()
                });
            if !removed.is_empty() || change.merges_manifests {
                written.push((live, removed));
            } else if !live.is_empty() {
                manifests.push(index);
            }
        }
        if change.merges_manifests {
            let (live, removed): (Vec<_>, Vec<_>) = written.into_iter().unzip();
            let select = |lists: &[Vec<Entry>], is_data| {
                Vec::from_iter(
                    lists
                        .concat()
                        .into_iter()
                        .filter(|it| self.is_data(it.file) == is_data),
                )
            };
            written = Vec::from([true, false].map(|it| (select(&live, it), select(&removed, it))));
        }
        for (live, removed) in written {
            manifests.push(self.manifests.len());
            self.manifests.push(Manifest {
                written_by: id,
                live,
                removed,
            });
        }
        self.clock_ms += 1;
        let file_counts = manifests
            .iter()
            .map(|id| self.manifests[*id].live.len() as u64);
        self.snapshots.push(Snapshot {
            position: SnapshotPosition {
                snapshot_id: id as i64,
                sequence_number,
                timestamp_ms: self.clock_ms + self.clock_skew_ms,
            },
            parent,
            counts: StatedCounts {
                added_file_count: change.added.len() as u64,
                removed_file_count: change.removed.len() as u64,
                total_file_count: file_counts.sum(),
            },
            manifests,
            list_time_ms: self.clock_ms,
            has_list: true,
            is_rewrite: change.is_rewrite,
        });
        let entry = self.build_log_entry(id);
        self.write_metadata(|metadata| {
            metadata.snapshots.insert(id);
            metadata.last_sequence_number = sequence_number;
            if !is_staged {
                metadata.current = Some(id);
                metadata.log.extend(entry);
            }
        });
        id
    }

    fn build_log_entry(&self, id: usize) -> Option<LogEntry> {
        (!self.lacks_log).then_some(LogEntry {
            snapshot_id: id as i64,
            timestamp_ms: self.clock_ms + self.clock_skew_ms,
        })
    }

    pub fn set_current(&mut self, id: usize) {
        self.clock_ms += 1;
        let entry = self.build_log_entry(id);
        self.write_metadata(|metadata| {
            metadata.current = Some(id);
            metadata.log.extend(entry);
        });
    }

    /// With `deletes_files`, it deletes the data and delete files that no remaining snapshot has.
    pub fn expire_snapshots(&mut self, ids: &BTreeSet<usize>, deletes_files: bool) {
        let is_shallow = self.has_shallow_expiry;
        self.write_metadata(|metadata| {
            metadata.snapshots.retain(|id| !ids.contains(id));
            let is_expired = |entry: &LogEntry| ids.contains(&(entry.snapshot_id as usize));
            if let Some(index) = metadata
                .log
                .iter()
                .rposition(is_expired)
                .filter(|_| !is_shallow)
            {
                metadata.log.drain(..index);
            }
            metadata.log.retain(|entry| !is_expired(entry));
        });
        let list_files = |ids: &BTreeSet<usize>| {
            BTreeSet::from_iter(
                ids.iter()
                    .flat_map(|id| self.list_entries(Some(*id)))
                    .map(|it| it.file),
            )
        };
        let unused = &list_files(ids) - &list_files(&self.get_metadata().snapshots);
        for id in ids {
            self.snapshots[*id].has_list = is_shallow;
        }
        for file in unused.into_iter().filter(|_| deletes_files && !is_shallow) {
            self.files[file].exists = false;
        }
    }

    pub fn to_listed(&self, entry: Entry, is_removed: bool) -> ListedFile {
        let file = &self.files[entry.file];
        let path: Arc<str> = format!("file/{}", entry.file).into();
        let partition_values = Vec::from_iter(file.partition).into();
        let (kind, target) = match file.content {
            Content::Rows(_) => (None, None),
            Content::Positions(_) => (Some(DeleteKind::Position), None),
            Content::Vector(target, _) => (
                Some(DeleteKind::Vector {
                    offset: 0,
                    length: 0,
                }),
                Some(target),
            ),
            Content::Equality(_) => (Some(DeleteKind::Equality { field_ids: vec![1] }), None),
        };
        let sequence_number = entry.sequence_number;
        let kind = match kind {
            None => ListedKind::Data(DataFile {
                path,
                size_bytes: 0,
                record_count: self.get_rows(entry.file).len() as u64,
                sequence_number,
                partition_values,
            }),
            Some(kind) => ListedKind::Delete {
                file: Arc::new(DeleteFile {
                    path,
                    record_count: match &file.content {
                        Content::Vector(_, positions) => positions.len() as u64,
                        _ => 0,
                    },
                    sequence_number,
                    partition_values,
                    is_global: file.partition.is_none(),
                    kind,
                }),
                target_path: target.map(|target| format!("file/{target}")),
            },
        };
        let adder = self.snapshots[entry.added_by].position;
        let origin = match is_removed {
            false => Origin::SnapshotId(adder.snapshot_id),
            true if self.is_version_1 => Origin::Unknown,
            true => Origin::SequenceNumber(adder.sequence_number),
        };
        ListedFile {
            kind,
            origin,
            is_removed,
            recorded_time_ms: self.has_vacuum.then_some(file.time_ms),
        }
    }
}

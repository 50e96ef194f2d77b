//! Random commits and maintenance of the model's table.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::table::{Change, Content, Entry, Metadata, RowId, Table};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Write {
    Append,
    CopyOnWriteDelete,
    PositionDelete,
    VectorDelete,
    EqualityDelete,
    /// Deletes a row by position, and copies it to a new file.
    Update,
    /// Rewrites some data files, and drops the deletes that no longer remove a row.
    Compact,
    /// Appends a copy of a live row, as `INSERT ... SELECT` does.
    AppendCopy,
    MergePositionDeletes,
    RewriteManifests,
    Stage,
    /// Fast-forwards to a staged commit, or cherry-picks it.
    PublishStaged,
    CommitToOtherBranch,
    ExpireOne,
    ExpireAll,
    Readd,
    /// A compaction or a copy-on-write delete that overlooks one delete file.
    RewriteIgnoringDelete,
    /// A compaction of a retained snapshot's files that keeps its sequence number, and may overlook a
    /// delete of it. It removes those files that are still live, and may drop any delete.
    CompactOutdatedFiles,
    /// Removes files in one snapshot, and appends their rows in the next, with one metadata file.
    Overwrite,
    OverwriteIgnoringDelete,
    DropDelete,
    /// Adds a vector that lacks the positions of the delete files that it disables.
    AddIncompleteVector,
    RollBack,
    /// Starts a history without a parent.
    Replace,
    DeleteMetadataFiles,
    Recreate,
    ReturnToEarlierTable,
    /// Deletes the files that the current snapshot lacks, and expires nothing.
    Vacuum,
    /// Commits the files of an earlier snapshot, as Delta Lake's `RESTORE` does.
    RestoreFiles,
    /// Deletes a file of the current snapshot from the store.
    LoseFile,
    /// Puts the last lost file back.
    RecoverFile,
    AppendLostFile,
    /// Removes the newest data file.
    DropFile,
}

pub struct Writer {
    pub table: Table,
    pub random: StdRng,
    /// The snapshot ids of the rewrites that ignore a delete, each with the deleted rows that it copies.
    pub faulty_rewrites: Vec<(usize, Vec<RowId>)>,
    next_row: RowId,
    staged_ids: Vec<usize>,
    lost_files: Vec<usize>,
    /// Whether every commit may also append a file, and expiry may leave data files.
    is_adversarial: bool,
}

impl Writer {
    pub fn new(mut random: StdRng, is_adversarial: bool) -> Self {
        let mut table = Table {
            is_version_1: random.random_bool(0.2),
            has_shallow_expiry: random.random_bool(0.2),
            clock_ms: 1000,
            ..Table::default()
        };
        table.write_metadata(|_| {});
        Self {
            table,
            random,
            faulty_rewrites: Vec::new(),
            next_row: 0,
            staged_ids: Vec::new(),
            lost_files: Vec::new(),
            is_adversarial,
        }
    }

    /// Returns a description, or `None` if `write` is impossible in this state.
    pub fn apply(&mut self, write: Write) -> Option<String> {
        self.table.clock_skew_ms = self.random.random_range(-10..=10);
        let metadata = self.table.get_metadata().clone();
        let (current, retained) = (
            metadata.current,
            Vec::from_iter(metadata.snapshots.iter().copied()),
        );
        let mut others = retained.clone();
        others.retain(|id| Some(*id) != current);
        let ids = match write {
            Write::Stage | Write::CommitToOtherBranch => {
                let parent = match write {
                    Write::Stage => current,
                    _ => retained.choose(&mut self.random).copied(),
                };
                let change = self.build_change(Write::Append, &[])?;
                let id = self.table.commit(parent, change, true);
                self.staged_ids
                    .extend((write == Write::Stage).then_some(id));
                vec![id]
            }
            Write::PublishStaged => {
                let id = self.staged_ids.pop().filter(|id| retained.contains(id))?;
                if self.table.snapshots[id].parent == current {
                    self.table.set_current(id);
                } else {
                    let entries = self.table.list_entries(Some(id)).into_iter();
                    let added = entries
                        .filter(|it| it.added_by == id)
                        .map(|it| it.file)
                        .collect();
                    self.table.commit(
                        current,
                        Change {
                            added,
                            ..Change::default()
                        },
                        false,
                    );
                }
                vec![id]
            }
            Write::ExpireOne | Write::ExpireAll => {
                if write == Write::ExpireOne {
                    others = vec![*others.choose(&mut self.random)?];
                }
                let deletes_files = !self.is_adversarial || self.random.random_bool(0.3);
                self.table
                    .expire_snapshots(&others.iter().copied().collect(), deletes_files);
                others
            }
            Write::RollBack => {
                let id = *others.choose(&mut self.random)?;
                self.table.set_current(id);
                vec![id]
            }
            Write::Vacuum => {
                let entries = self.table.list_entries(current);
                for (index, file) in self.table.files.iter_mut().enumerate() {
                    file.exists &= entries.iter().any(|it| it.file == index);
                }
                Vec::new()
            }
            Write::LoseFile => {
                let file = self
                    .table
                    .list_entries(current)
                    .choose(&mut self.random)?
                    .file;
                self.table.files[file].exists = false;
                self.lost_files.push(file);
                vec![file]
            }
            Write::RecoverFile => {
                let file = self.lost_files.pop()?;
                self.table.files[file].exists = true;
                vec![file]
            }
            Write::DeleteMetadataFiles => {
                self.table.metadata_files.last_mut()?.previous = None;
                Vec::new()
            }
            Write::Recreate => {
                let table_id = self.table.metadata_files.len();
                self.table.write_metadata(|it| {
                    *it = Metadata {
                        table_id,
                        time_ms: it.time_ms,
                        ..Metadata::default()
                    }
                });
                Vec::new()
            }
            Write::ReturnToEarlierTable => {
                let mut files = self.table.metadata_files.iter();
                let earlier = files.rfind(|it| it.table_id != metadata.table_id)?.clone();
                self.table.metadata_files.push(earlier);
                Vec::new()
            }
            Write::Overwrite | Write::OverwriteIgnoringDelete => {
                return self.commit_overwrite(write, current);
            }
            _ => return self.commit_change(write, current),
        };
        Some(format!("{write:?}{ids:?}"))
    }

    fn commit_change(&mut self, write: Write, current: Option<usize>) -> Option<String> {
        let parent = current.filter(|_| write != Write::Replace);
        let mut change = self.build_change(write, &self.table.list_entries(parent))?;
        if self.is_adversarial && self.random.random_bool(0.2) {
            change.added.push(self.write_new_rows());
        }
        change.merges_manifests |= self.random.random_bool(0.2);
        let describe = |file: usize| format!("{file}={:?}", self.table.files[file].content);
        let added = Vec::from_iter(change.added.iter().copied().map(describe)).join(" ");
        let removed = Vec::from_iter(change.removed.iter().map(|entry| entry.file));
        let id = self.table.commit(parent, change, false);
        Some(format!("{write:?} {id}: +[{added}] -{removed:?}"))
    }

    fn commit_overwrite(&mut self, write: Write, current: Option<usize>) -> Option<String> {
        let entries = self.table.list_entries(current);
        let (mut removed, deletes): (Vec<Entry>, Vec<Entry>) =
            entries.iter().partition(|it| self.table.is_data(it.file));
        removed = removed
            .choose_multiple(&mut self.random, 2)
            .copied()
            .collect();
        let ignored = deletes.choose(&mut self.random);
        let ignored = ignored.filter(|_| write == Write::OverwriteIgnoringDelete);
        let rows = self.read_rows(&removed, &entries, ignored);
        let live_rows = self.read_rows(&removed, &entries, None);
        // An append without a live row counts as an insert.
        rows.iter().find(|row| live_rows.contains(row))?;
        let description = format!("{rows:?} from {removed:?}");
        let (metadata_count, mut id) = (self.table.metadata_files.len(), current);
        let mut changes = Vec::from_iter(removed.into_iter().map(|entry| Change {
            removed: vec![entry],
            ..Change::default()
        }));
        changes.extend(rows.chunks(3).map(|rows| Change {
            added: vec![(self.table).write_file(Content::Rows(rows.to_vec()), Some(0))],
            ..Change::default()
        }));
        for change in changes {
            self.record_copies(&rows, &live_rows);
            id = Some(self.table.commit(id, change, false));
        }
        let mut metadata = (self.table.metadata_files.drain(metadata_count..)).next_back()?;
        metadata.previous = Some(metadata_count - 1);
        self.table.metadata_files.push(metadata);
        Some(format!("{write:?} {id:?}: {description}"))
    }

    fn build_outdated_compaction(&mut self, entries: &[Entry]) -> Option<Change> {
        let ids = Vec::from_iter(self.table.get_metadata().snapshots.iter().copied());
        let read_id = *ids.choose(&mut self.random)?;
        let read = self.table.list_entries(Some(read_id));
        let (data, deletes): (Vec<Entry>, Vec<Entry>) =
            read.iter().partition(|it| self.table.is_data(it.file));
        let mut removed = Vec::from_iter(data.choose_multiple(&mut self.random, 2).copied());
        let partition = self.table.files[removed.first()?.file].partition;
        removed.retain(|it| self.table.files[it.file].partition == partition);
        let ignored = deletes.choose(&mut self.random);
        let ignored = ignored.filter(|_| self.random.random_bool(0.5));
        let rows = self.read_rows(&removed, &read, ignored);
        removed.retain(|it| entries.contains(it));
        let live_rows = self.read_rows(&removed, entries, None);
        // The documented assumption about a compaction that also loses rows.
        let keeps_rows = live_rows.iter().all(|row| rows.contains(row));
        (keeps_rows && !rows.is_empty()).then_some(())?;
        self.record_copies(&rows, &live_rows);
        let deletes = entries.iter().filter(|it| !self.table.is_data(it.file));
        removed.extend(deletes.filter(|_| self.random.random_bool(0.5)));
        Some(Change {
            added: vec![self.table.write_file(Content::Rows(rows), partition)],
            removed,
            sequence_number: Some(self.table.snapshots[read_id].position.sequence_number),
            merges_manifests: false,
            is_rewrite: true,
        })
    }

    /// Returns the rows of `files` that no delete of `entries` removes, except for `ignored`.
    fn read_rows(&self, files: &[Entry], entries: &[Entry], ignored: Option<&Entry>) -> Vec<RowId> {
        let seen = Vec::from_iter(entries.iter().filter(|it| Some(*it) != ignored).copied());
        let rows = files
            .iter()
            .flat_map(|it| self.table.list_live_rows(*it, &seen));
        Vec::from_iter(rows.map(|(_, row)| row))
    }

    /// The next snapshot writes `rows` in place of `live_rows`.
    fn record_copies(&mut self, rows: &[RowId], live_rows: &[RowId]) {
        let copied = rows.iter().filter(|row| !live_rows.contains(row));
        let id = self.table.snapshots.len();
        self.faulty_rewrites.push((id, copied.copied().collect()));
    }

    fn write_new_rows(&mut self) -> usize {
        // A file must be able to have several vectors in turn.
        let first_row = self.next_row;
        self.next_row += if self.table.has_vacuum { 5 } else { 2 };
        let rows = Content::Rows((first_row..self.next_row).collect());
        self.table
            .write_file(rows, Some(self.random.random_range(0..2)))
    }

    fn build_change(&mut self, write: Write, entries: &[Entry]) -> Option<Change> {
        let (data, deletes): (Vec<Entry>, Vec<Entry>) =
            entries.iter().partition(|it| self.table.is_data(it.file));
        let mut change = Change::default();
        match write {
            Write::Append | Write::Replace => change.added.push(self.write_new_rows()),
            Write::RewriteManifests => change.merges_manifests = true,
            Write::Readd => {
                let files = &self.table.files;
                let is_readdable =
                    |index: &usize| self.table.is_data(*index) && files[*index].exists;
                let candidates = Vec::from_iter((0..files.len()).filter(is_readdable));
                let file = *candidates.choose(&mut self.random)?;
                change.added.push(file);
                if self.random.random_bool(0.5) {
                    change
                        .removed
                        .extend(data.iter().find(|it| it.file == file));
                }
            }
            Write::AppendLostFile => {
                let file = self.write_new_rows();
                self.table.files[file].exists = false;
                change.added.push(file);
            }
            Write::DropFile => change.removed.push(*data.iter().max_by_key(|it| it.file)?),
            Write::RestoreFiles => {
                let ids = Vec::from_iter(self.table.get_metadata().snapshots.iter().copied());
                let restored = self
                    .table
                    .list_entries(Some(*ids.choose(&mut self.random)?));
                let lacks_file = |entries: &[Entry], file| entries.iter().all(|it| it.file != file);
                let added = restored.iter().filter(|it| lacks_file(entries, it.file));
                change.added.extend(added.map(|it| it.file));
                let removed = entries.iter().filter(|it| lacks_file(&restored, it.file));
                change.removed.extend(removed);
                let mut files = change.added.iter();
                files
                    .all(|file| self.table.files[*file].exists)
                    .then_some(())?;
            }
            Write::CompactOutdatedFiles => return self.build_outdated_compaction(entries),
            Write::DropDelete => change.removed.push(*deletes.choose(&mut self.random)?),
            Write::AppendCopy => {
                let file = *data.choose(&mut self.random)?;
                let rows = self.table.list_live_rows(file, entries);
                let copy = Content::Rows(vec![rows.choose(&mut self.random)?.1]);
                change.added.push(self.table.write_file(copy, Some(0)));
            }
            Write::CopyOnWriteDelete | Write::Compact | Write::RewriteIgnoringDelete => {
                change.removed = data.choose_multiple(&mut self.random, 2).copied().collect();
                let partition = self.table.files[change.removed.first()?.file].partition;
                let mut rows = self.read_rows(&change.removed, entries, None);
                change.is_rewrite = write == Write::Compact;
                if write == Write::RewriteIgnoringDelete {
                    let ignored = deletes.choose(&mut self.random)?;
                    let read = self.read_rows(&change.removed, entries, Some(ignored));
                    let live_rows = std::mem::replace(&mut rows, read);
                    self.record_copies(&rows, &live_rows);
                    let keeps_rows = live_rows.iter().all(|row| rows.contains(row));
                    change.is_rewrite = keeps_rows && self.random.random_bool(0.5);
                } else if change.is_rewrite && self.random.random_bool(0.5) {
                    // The number of the snapshot that the compaction has read.
                    let current = self.table.get_metadata().current?;
                    let position = self.table.snapshots[current].position;
                    change.sequence_number = Some(position.sequence_number);
                }
                if !change.is_rewrite {
                    rows.pop()?;
                }
                if !rows.is_empty() {
                    change
                        .added
                        .push(self.table.write_file(Content::Rows(rows), partition));
                }
                let remaining =
                    Vec::from_iter(data.iter().filter(|it| !change.removed.contains(it)));
                let is_dangling = |delete: &&Entry| {
                    remaining
                        .iter()
                        .all(|it| self.table.match_delete(**it, **delete).is_empty())
                };
                if self.random.random_bool(0.7) {
                    change.removed.extend(deletes.iter().filter(is_dangling));
                }
            }
            _ if self.table.is_version_1 => return None,
            Write::EqualityDelete => {
                let partition = *[None, Some(0), Some(1)].choose(&mut self.random)?;
                let content = Content::Equality(self.random.random_range(0..3));
                change.added.push(self.table.write_file(content, partition));
            }
            Write::MergePositionDeletes => {
                let mut pairs = BTreeSet::new();
                for delete in deletes {
                    if let Content::Positions(_) = self.table.files[delete.file].content {
                        for file in &data {
                            let positions = self.table.match_delete(*file, delete).into_iter();
                            pairs.extend(positions.map(|position| (file.file, position)));
                        }
                        change.removed.push(delete);
                    }
                }
                change.sequence_number =
                    Some(change.removed.iter().map(|it| it.sequence_number).max()?);
                change
                    .added
                    .push(self.table.write_file(Content::Positions(pairs), None));
            }
            _ => {
                let target = *data.choose(&mut self.random)?;
                return self.build_row_delete(write, target, entries);
            }
        }
        Some(change)
    }

    fn build_row_delete(
        &mut self,
        write: Write,
        target: Entry,
        entries: &[Entry],
    ) -> Option<Change> {
        let (position, row) = *self
            .table
            .list_live_rows(target, entries)
            .choose(&mut self.random)?;
        let (mut change, mut positions) = (Change::default(), BTreeSet::from([position]));
        for delete in entries {
            match self.table.files[delete.file].content {
                Content::Vector(file, _) if file == target.file => change.removed.push(*delete),
                Content::Positions(_) => {}
                _ => continue,
            }
            if write != Write::AddIncompleteVector {
                positions.extend(self.table.match_delete(target, *delete));
            }
        }
        let content = match write {
            Write::PositionDelete | Write::Update if change.removed.is_empty() => {
                Content::Positions([(target.file, position)].into())
            }
            _ => Content::Vector(target.file, positions),
        };
        let partition = self.table.files[target.file].partition;
        change.added.push(self.table.write_file(content, partition));
        if write == Write::Update {
            change
                .added
                .push(self.table.write_file(Content::Rows(vec![row]), partition));
        }
        Some(change)
    }
}

//! Finds the keys whose rows may return if the head of a table is accepted.
//!
//! Those are the rows that fail the check against the cursor, and those of new files, which may be
//! copies of restored rows unless a commit appended them. A restored file also has rows that a
//! rewrite had only moved. They are cancelled against the rows of the files that it replaces.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures::TryStreamExt;
use lakeseek_source::{FieldIds, FileScan, TableError, TableReader, TableSchema};
use lakeseek_types::{Key, KeyColumns, KeySpec, RowDigest};
use roaring::RoaringTreemap;

use crate::check::find_restorations;
use crate::commit::{FileChange, read_deletes};
use crate::equality::has_equality_scope;
use crate::files::{FileEntry, FileSet, select_applied};
use crate::history::{ListedKind, SnapshotFiles, TableHistory, catch_unreadable};
use crate::plan::{Base, load_history_since, plan_commits};
use crate::{Head, Ledger};

/// The rows that may return with an acceptance.
#[derive(Default)]
pub struct RestoredRows {
    /// Each has the positions of those rows, unless any of its live rows may be one.
    pub files: Vec<(FileScan, Option<RoaringTreemap>)>,
    /// The files of the cursor that the head lacks, if the cursor's snapshot is readable.
    replaced_files: Vec<FileScan>,
}

impl Ledger {
    /// Call it after [`Self::advance`], which passes the commits that restore nothing.
    pub async fn find_restored_rows(
        &self,
        table: &dyn TableHistory,
    ) -> Result<RestoredRows, TableError> {
        let head = table.get_head();
        let Some(position) = head.snapshot else {
            return Ok(RestoredRows::default());
        };
        let mut ledger = self.clone();
        if head.table_id != ledger.header.cursor.table_id {
            ledger.start_table(head.table_id.clone());
        }
        let appended_files = ledger.list_appended_files(table, &head).await?;
        let snapshot = table.open_snapshot(position.snapshot_id).await?;
        let change = FileChange::load_with_evidence(&ledger, table, &*snapshot).await?;
        let copies = change
            .added_files
            .iter()
            .filter(|file| file.live_entries.is_empty() && !appended_files.contains(&file.entry));
        let mut restored = HashMap::<_, _>::from_iter(copies.map(|file| (file.entry, None)));
        for found in find_restorations(&ledger, &change, position.snapshot_id) {
            let positions = restored
                .entry(found.file)
                .or_insert(Some(RoaringTreemap::new()));
            *positions = positions
                .take()
                .zip(found.positions)
                .map(|(own, more)| own | more);
        }

        let mut rows = RestoredRows::default();
        if let Some(cursor) = ledger.header.cursor.snapshot {
            let readded = change.added_files.iter().flat_map(|it| &it.live_entries);
            let removed = HashSet::<_>::from_iter(change.removed_files.iter().copied());
            let replaced = &removed - &readded.copied().collect();
            let list = async {
                let snapshot = table.open_snapshot(cursor.snapshot_id).await?;
                list_scans(&*snapshot, &ledger.files, &replaced).await
            };
            rows.replaced_files = catch_unreadable(list.await)?.unwrap_or_default();
        }
        ledger.files.apply(&change.update);
        let entries = restored.keys().copied().collect();
        for scan in list_scans(&*snapshot, &ledger.files, &entries).await? {
            let positions = restored[&FileEntry::from_data(&scan.file)].clone();
            rows.files.push((scan, positions));
        }
        Ok(rows)
    }

    /// Lists the files of the readable commits since the cursor that cannot have copied rows.
    async fn list_appended_files(
        &self,
        table: &dyn TableHistory,
        head: &Head,
    ) -> Result<HashSet<FileEntry>, TableError> {
        let header = &self.header;
        let history = load_history_since(table, header, head).await?;
        let (mut files, mut appended_files) = (self.files.clone(), HashSet::new());
        let mut added_hashes = HashSet::new();
        // Whether the next commit is the only one since `files`, and follows no removal.
        let mut may_be_append = true;
        for commit in plan_commits(header, head, &history, true).commits {
            if let Base::Snapshot(base_id) = commit.base {
                may_be_append = move_files(&mut files, table, base_id).await?.is_some();
            }
            let snapshot_id = commit.snapshot.position.snapshot_id;
            let Some(change) = move_files(&mut files, table, snapshot_id).await? else {
                may_be_append = false;
                continue;
            };
            let removes_rows =
                !change.removed_files.is_empty() || !change.update.added_deletes.is_empty();
            let is_append = may_be_append && !removes_rows && commit.base != Base::Unchecked;
            for file in &change.added_files {
                if added_hashes.insert(file.spellings[0]) && is_append {
                    appended_files.insert(file.entry);
                }
            }
            // PyIceberg commits an overwrite as a removal and an append.
            may_be_append = change.removed_files.is_empty();
        }
        Ok(appended_files)
    }
}

/// Makes `files` those of `snapshot_id`. Returns `None` if that snapshot is unreadable.
async fn move_files(
    files: &mut FileSet,
    table: &dyn TableHistory,
    snapshot_id: i64,
) -> Result<Option<FileChange>, TableError> {
    let load = async {
        let snapshot = table.open_snapshot(snapshot_id).await?;
        FileChange::load(files, &*snapshot, table.get_file_reader()).await
    };
    let change = catch_unreadable(load.await)?.ok();
    change.iter().for_each(|change| files.apply(&change.update));
    Ok(change)
}

/// Returns the data files with `entries`, each with its deletes. `files` are those of `snapshot`.
async fn list_scans(
    snapshot: &dyn SnapshotFiles,
    files: &FileSet,
    entries: &HashSet<FileEntry>,
) -> Result<Vec<FileScan>, TableError> {
    let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
    ids.retain(|id| {
        let group = files.groups.get(id);
        group.is_some_and(|group| group.files.iter().any(|file| entries.contains(file)))
    });
    let deletes = read_deletes(snapshot).await?.into_iter();
    let deletes =
        HashMap::<_, _>::from_iter(deletes.map(|(it, _)| (FileEntry::from_delete(&it), it)));
    let (mut groups, mut scans) = (snapshot.read_groups(ids), Vec::new());
    while let Some((_, listed)) = groups.try_next().await? {
        for listed in listed.into_iter().filter(|file| !file.is_removed) {
            let entry = listed.to_entry();
            if let (ListedKind::Data(file), true) = (listed.kind, entries.contains(&entry)) {
                let by_position = select_applied(files.deletes.iter_candidates(entry));
                let by_position = by_position.iter().filter_map(|it| deletes.get(&it.entry));
                let by_value = deletes.values().filter(|it| has_equality_scope(it, &file));
                let deletes = by_position.chain(by_value).cloned().collect();
                scans.push(FileScan { file, deletes });
            }
        }
    }
    Ok(scans)
}

impl RestoredRows {
    /// Lists too many keys if deletes or replaced files are unreadable.
    pub async fn list_keys(
        &self,
        reader: &TableReader,
        schema: &TableSchema,
        key: KeySpec,
    ) -> Result<BTreeSet<Key>, TableError> {
        let mut field_ids = schema.list_readable_field_ids();
        field_ids.retain(|id| key.find_part(*id).is_none());
        field_ids.splice(..0, key.field_ids().iter().copied());
        let mut counts = RowCounts {
            reader,
            schema,
            field_ids,
            part_count: key.part_count(),
            counts: HashMap::new(),
        };
        let mut keys = BTreeSet::new();
        for (scan, positions) in &self.files {
            if let Some(positions) = positions.clone() {
                let rows = reader.group_rows_by_key(schema, key, &scan.file, positions);
                let mut batches = rows.await?;
                while let Some(rows_by_key) = batches.try_next().await? {
                    keys.extend(rows_by_key.into_keys());
                }
            } else if catch_unreadable(counts.add_rows(scan, 1).await)?.is_err() {
                let file = scan.file.clone();
                let deletes = Vec::new();
                counts.add_rows(&FileScan { file, deletes }, 1).await?;
            }
        }
        if !counts.counts.is_empty() {
            for scan in &self.replaced_files {
                catch_unreadable(counts.add_rows(scan, -1).await)?.ok();
            }
        }
        let restored = counts.counts.into_iter().filter(|(_, count)| *count > 0);
        keys.extend(restored.map(|((key, _), _)| key));
        Ok(keys)
    }
}

struct RowCounts<'a> {
    reader: &'a TableReader,
    schema: &'a TableSchema,
    /// The parts of the key come first.
    field_ids: Vec<i32>,
    part_count: usize,
    counts: HashMap<(Key, RowDigest), i64>,
}

impl RowCounts<'_> {
    /// Adds `increment` to the count of each live row. A negative one adds no new row.
    async fn add_rows(&mut self, scan: &FileScan, increment: i64) -> Result<(), TableError> {
        let reader = self.reader;
        let batches = reader.scan_file(self.schema, scan, &self.field_ids, FieldIds::Omit);
        let mut batches = batches.await?;
        while let Some(batch) = batches.try_next().await? {
            let keys = KeyColumns::new(&batch.columns()[..self.part_count])
                .map_err(|error| TableError::corrupt(&scan.file.path, error))?;
            for index in 0..batch.num_rows() {
                let Some(key) = keys.get(index) else { continue };
                let row = (key, RowDigest::from_row(&batch, index));
                if increment > 0 || self.counts.contains_key(&row) {
                    *self.counts.entry(row).or_default() += increment;
                }
            }
        }
        Ok(())
    }
}

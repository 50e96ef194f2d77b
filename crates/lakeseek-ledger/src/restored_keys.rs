//! Lists the keys of restored rows, and follows those rows to other keys.
//!
//! Nothing records which new row an update has made of an old one. If one commit removes a row of a
//! listed key, each row that it adds may be that row. In any other commit, a row may be one that has
//! disappeared if it keeps its values: see [`LostValues`].

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::ControlFlow;

use arrow::array::{Array, RecordBatch};
use lakeseek_source::{TableError, TableReader, TableSchema};
use lakeseek_types::{Key, KeySpec, RowDigest};
use roaring::RoaringTreemap;

use crate::history::catch_unreadable;
use crate::restored_rows::{ChangedFiles, RestoredRows, RowDifference};
use crate::row_comparison::{FileRows, KeyedBatch, Operand, RowComparer};

/// If the rows that have disappeared have more values, every new row may be one of them.
const MAX_LOST_VALUE_COUNT: usize = 2_000_000;

impl RestoredRows {
    /// Lists too many keys if deletes, replaced files or restored files are unreadable.
    pub async fn list_keys(
        &self,
        reader: &TableReader,
        schema: &TableSchema,
        key: KeySpec,
    ) -> Result<BTreeSet<Key>, TableError> {
        let comparer = RowComparer {
            reader,
            schema,
            key,
        };
        if let Some(restorations) = &self.restorations
            && let Ok(Some(keys)) =
                catch_unreadable(Box::pin(self.follow_rows(&comparer, restorations)).await)?
        {
            return Ok(keys);
        }
        comparer.list_difference_keys(&self.new_rows).await
    }

    /// Returns `None` if too many restored rows have disappeared.
    async fn follow_rows(
        &self,
        comparer: &RowComparer<'_>,
        restorations: &[RowDifference],
    ) -> Result<Option<BTreeSet<Key>>, TableError> {
        let mut restored_keys = BTreeSet::new();
        for rows in restorations {
            restored_keys.extend(comparer.list_difference_keys(rows).await?);
        }
        let files = Vec::from_iter(restorations.iter().flat_map(|it| &it.files).cloned());
        let new_files = &self.new_rows.files;
        let (kept_rows, kept_keys) = comparer.select_rows(new_files, &restored_keys).await?;
        let (restored_rows, _) = comparer.select_rows(&files, &restored_keys).await?;
        let max_lost_count = MAX_LOST_VALUE_COUNT / comparer.schema.fields.len();
        let mut lost_rows = HashSet::new();
        let add_row = |_, digest| {
            if lost_rows.len() <= max_lost_count {
                lost_rows.insert(digest);
            }
        };
        (comparer.visit_surplus_rows(&restored_rows, &kept_rows, None, add_row)).await?;
        if lost_rows.is_empty() {
            return Ok(Some(kept_keys));
        } else if lost_rows.len() > max_lost_count {
            return Ok(None);
        }
        for update in &self.updates {
            restored_keys.extend(comparer.list_receiving_keys(update, &restored_keys).await?);
        }
        let (_, mut keys) = comparer.select_rows(new_files, &restored_keys).await?;
        let values = LostValues::read(comparer, files, &lost_rows).await?;
        let filter = |batch: &RecordBatch| values.match_rows(batch);
        let replaced = &self.new_rows.replaced_files;
        keys.extend((comparer.list_surplus_keys(new_files, replaced, Some(&filter))).await?);
        Ok(Some(keys))
    }
}

impl RowComparer<'_> {
    /// Lists the keys of the rows of `difference` that its replaced files do not cancel.
    async fn list_difference_keys(
        &self,
        difference: &RowDifference,
    ) -> Result<BTreeSet<Key>, TableError> {
        let replaced = &difference.replaced_files;
        let (certain, compared): (Vec<_>, Vec<_>) = (difference.files.iter().cloned())
            .partition(|(_, positions)| positions.is_some() || replaced.is_empty());
        let mut keys = self.list_surplus_keys(&compared, replaced, None).await?;
        (self.visit_keys(&certain, |key, _, _| _ = keys.insert(key))).await?;
        Ok(keys)
    }

    /// Returns the rows of `files` that have one of `keys`, and their keys.
    async fn select_rows(
        &self,
        files: &[FileRows],
        keys: &BTreeSet<Key>,
    ) -> Result<(Vec<FileRows>, BTreeSet<Key>), TableError> {
        let (mut by_file, mut found) = (BTreeMap::<_, RoaringTreemap>::new(), BTreeSet::new());
        let visit = |key, file_index, position| {
            if keys.contains(&key) {
                by_file.entry(file_index).or_default().insert(position);
                found.insert(key);
            }
        };
        if !keys.is_empty() {
            self.visit_keys(files, visit).await?;
        }
        let rows = by_file.into_iter();
        let rows = rows.map(|(index, positions)| (files[index].0.clone(), Some(positions)));
        Ok((rows.collect(), found))
    }

    /// Lists the keys that gain a row in `update`, if one of `restored_keys` loses a row in it.
    async fn list_receiving_keys(
        &self,
        update: &ChangedFiles,
        restored_keys: &BTreeSet<Key>,
    ) -> Result<BTreeSet<Key>, TableError> {
        let mut removed = update.removed.clone();
        for scan in &update.new_deletes {
            let positions = self
                .reader
                .load_deleted_positions(self.schema, scan)
                .await?;
            removed.extend(
                (!positions.is_empty()).then(|| (scan.file.clone().into(), Some(positions))),
            );
        }
        let (candidates, _) = self.select_rows(&removed, restored_keys).await?;
        if (self
            .list_surplus_keys(&candidates, &update.added, None)
            .await?)
            .is_empty()
        {
            return Ok(BTreeSet::new());
        }
        // `new_deletes` can also match rows that were deleted before, which cancel nothing.
        (self.list_surplus_keys(&update.added, &update.removed, None)).await
    }
}

/// The non-null values outside the key of the restored rows that the head lacks. Another row keeps
/// them if at least half of its values are among them, or one that no other row of their files has.
struct LostValues {
    key_part_count: usize,
    /// By a column's index and a value's digest, whether only such rows have the value.
    is_distinctive: HashMap<(usize, RowDigest), bool>,
}

impl LostValues {
    /// `lost_rows` are rows of `files`.
    async fn read(
        comparer: &RowComparer<'_>,
        files: Vec<FileRows>,
        lost_rows: &HashSet<RowDigest>,
    ) -> Result<Self, TableError> {
        let files = Vec::from_iter(files.into_iter().map(|(scan, _)| (scan, None)));
        let (key_part_count, mut is_distinctive) = (comparer.key.part_count(), HashMap::new());
        for reads_lost_rows in [true, false] {
            let visit = |KeyedBatch { batch, .. }: KeyedBatch| {
                let columns = split_columns(batch, key_part_count);
                for row in 0..batch.num_rows() {
                    if lost_rows.contains(&RowDigest::from_row(batch, row)) != reads_lost_rows {
                        continue;
                    }
                    for value in iter_values(&columns, row) {
                        match reads_lost_rows {
                            true => _ = is_distinctive.insert(value, true),
                            false => _ = is_distinctive.entry(value).and_modify(|it| *it = false),
                        }
                    }
                }
                ControlFlow::Continue(())
            };
            (comparer.visit_batches(&files, Operand::Minuend, true, visit)).await?;
        }
        Ok(Self {
            key_part_count,
            is_distinctive,
        })
    }

    fn match_rows(&self, batch: &RecordBatch) -> Vec<bool> {
        let columns = split_columns(batch, self.key_part_count);
        let match_row = |row| {
            let (mut value_count, mut kept_count, mut has_distinctive) = (0, 0, false);
            for value in iter_values(&columns, row) {
                let is_distinctive = self.is_distinctive.get(&value);
                value_count += 1;
                kept_count += usize::from(is_distinctive.is_some());
                has_distinctive |= is_distinctive == Some(&true);
            }
            has_distinctive || 2 * kept_count >= value_count
        };
        (0..batch.num_rows()).map(match_row).collect()
    }
}

/// Returns a batch for each column from `start` on.
fn split_columns(batch: &RecordBatch, start: usize) -> Vec<RecordBatch> {
    let columns = (start..batch.num_columns()).map(|index| batch.project(&[index]));
    Vec::from_iter(columns.map(|column| column.expect("the batch has that column")))
}

fn iter_values(columns: &[RecordBatch], row: usize) -> impl Iterator<Item = (usize, RowDigest)> {
    let columns = columns.iter().enumerate();
    let columns = columns.filter(move |(_, column)| column.column(0).is_valid(row));
    columns.map(move |(index, column)| (index, RowDigest::from_row(column, row)))
}

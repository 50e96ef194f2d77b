//! Tells an update that sets a row back to its deleted values from a copy of that deleted row.
//!
//! The commit of such an update replaces a later version of the row. That version is in a newer file,
//! and shares an *identity* with the row: values of some columns that no other replaced or added row has.
//!
//! A delete of the later version that copies the earlier one leaves the same rows. It rewrites the old
//! file only to delete another row from it, so a commit with a net loss of rows reverts no update.

use std::hash::BuildHasher;

use arrow::array::RecordBatch;
use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use lakeseek_source::reader::RowSelection;
use lakeseek_source::{DataFile, TableError};
use roaring::RoaringTreemap;

use crate::history::TableFiles;
use crate::row_search::{RowComparison, hash_rows, split_rows};

/// Their counts take about 25 MB.
const MAX_IDENTITIES_PER_PASS: usize = 400_000;
const MAX_UNIQUE_SET_COUNT: usize = 32;
/// Bounds the search for pairs of columns that identify rows.
const MAX_PAIRED_COLUMN_COUNT: usize = 16;

pub(crate) struct UpdateCheck<'a> {
    files: &'a TableFiles,
    field_ids: &'a [i32],
    comparison: &'a RowComparison,
    hasher: RandomState,
    /// The indexes of single columns, and of pairs, whose sampled values are nearly unique. The other
    /// identities are those of all columns but one.
    unique_sets: Vec<Vec<usize>>,
    /// Whether sequence numbers order the data files, which they do only in Iceberg.
    are_files_ordered: bool,
}

/// The rows with one identity.
struct IdentityCounts<'a> {
    deleted_file: &'a DataFile,
    /// Whether the last replaced row is newer than `deleted_file`.
    has_later_version: bool,
    added_count: u32,
    replaced_count: u32,
}

impl IdentityCounts<'_> {
    fn shows_update(&self) -> bool {
        self.has_later_version && self.replaced_count == 1 && self.added_count <= 1
    }
}

impl<'a> UpdateCheck<'a> {
    pub fn new(
        files: &'a TableFiles,
        field_ids: &'a [i32],
        sample: &RecordBatch,
        comparison: &'a RowComparison,
    ) -> Self {
        let moved = comparison.added.iter().chain(&comparison.replaced);
        let numbers = HashSet::from_iter(moved.map(|(file, _)| file.sequence_number));
        let hasher = RandomState::default();
        Self {
            files,
            field_ids,
            comparison,
            unique_sets: find_unique_sets(&hash_columns(&hasher, sample)),
            hasher,
            are_files_ordered: numbers.len() > 1,
        }
    }

    /// Returns whether an update explains each of the deleted `rows` that the commit adds again.
    pub async fn are_all_reverted(
        &self,
        rows: &[(DataFile, RoaringTreemap)],
    ) -> Result<bool, TableError> {
        let max_row_count = MAX_IDENTITIES_PER_PASS.div_ceil(self.count_identities());
        for part in split_rows(rows, max_row_count as u64) {
            if !self.is_part_reverted(&part).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn is_part_reverted(
        &self,
        part: &[(&DataFile, RoaringTreemap)],
    ) -> Result<bool, TableError> {
        let has_later_rows = |file: &DataFile| part.iter().any(|it| self.is_newer(file, it.0));
        let (later, others): (Vec<_>, Vec<_>) = self
            .comparison
            .replaced
            .iter()
            .partition(|it| has_later_rows(&it.0));
        if later.is_empty() {
            return Ok(false);
        }
        let (mut counts, mut deleted_rows) = (HashMap::default(), Vec::new());
        for (deleted_file, positions) in part {
            let insert = |identities: &[Option<u64>]| {
                for identity in identities.iter().flatten() {
                    let empty = IdentityCounts {
                        deleted_file,
                        has_later_version: false,
                        added_count: 0,
                        replaced_count: 0,
                    };
                    counts.insert(*identity, empty);
                }
                deleted_rows.push(identities.to_vec());
            };
            self.visit_rows(deleted_file, RowSelection::Only(positions.clone()), insert)
                .await?;
        }
        let mut growth = 0_i64;
        // The newer files are usually small, and decide most faulty commits.
        for (files, is_added) in [
            (later, false),
            (others, false),
            (self.comparison.added.iter().collect(), true),
        ] {
            for (file, selection) in files {
                let count = |identities: &[Option<u64>]| {
                    growth += if is_added { 1 } else { -1 };
                    for identity in identities.iter().flatten() {
                        let Some(counts) = counts.get_mut(identity) else {
                            continue;
                        };
                        if is_added {
                            counts.added_count = counts.added_count.saturating_add(1);
                        } else {
                            counts.replaced_count = counts.replaced_count.saturating_add(1);
                            counts.has_later_version = self.is_newer(file, counts.deleted_file);
                        }
                    }
                };
                self.visit_rows(file, selection.clone(), count).await?;
            }
            let is_reverted = |identities: &Vec<Option<u64>>| {
                let mut identities = identities.iter().flatten();
                identities.any(|identity| counts[identity].shows_update())
            };
            if !deleted_rows.iter().all(is_reverted) {
                return Ok(false);
            }
        }
        Ok(growth >= 0)
    }

    fn is_newer(&self, file: &DataFile, other: &DataFile) -> bool {
        match self.are_files_ordered {
            true => file.sequence_number > other.sequence_number,
            false => file.path != other.path,
        }
    }

    fn count_identities(&self) -> usize {
        self.unique_sets.len() + self.field_ids.len()
    }

    /// Passes `visit` the hashes of each row's identities. One that consists of nulls is `None`.
    async fn visit_rows(
        &self,
        file: &DataFile,
        selection: RowSelection,
        mut visit: impl FnMut(&[Option<u64>]),
    ) -> Result<(), TableError> {
        let read = self
            .files
            .reader
            .read_rows(&self.files.schema, file, self.field_ids, selection);
        let (mut batches, mut identities) = (read.await?, Vec::new());
        while let Some((_, batch)) = batches.try_next().await? {
            let columns = hash_columns(&self.hasher, &batch);
            for row in 0..batch.num_rows() {
                let values = columns.iter().map(|column| column[row].unwrap_or(0));
                let all = values.clone().fold(0, |all, value| all ^ value);
                let remainders = values.map(|value| Some(all ^ value).filter(|hash| *hash != 0));
                let hashes = self
                    .unique_sets
                    .iter()
                    .map(|set| hash_set(&columns, set, row));
                let hashes = hashes.chain(remainders).enumerate();
                identities.clear();
                identities
                    .extend(hashes.map(|(index, hash)| Some(self.hasher.hash_one((index, hash?)))));
                visit(&identities);
            }
        }
        Ok(())
    }
}

/// Hashes each value with the index of its column. A null is `None`.
fn hash_columns(hasher: &RandomState, batch: &RecordBatch) -> Vec<Vec<Option<u64>>> {
    Vec::from_iter((0..batch.num_columns()).map(|index| {
        let column = batch.project(&[index]).expect("each field is a column");
        let nulls = column.column(0).logical_nulls();
        let hashes = hash_rows(hasher, &column).into_iter().enumerate();
        Vec::from_iter(hashes.map(|(row, hash)| {
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            is_valid.then(|| hasher.hash_one((index, hash)))
        }))
    }))
}

/// Returns `None` if `row` is null in one of the columns `set`.
fn hash_set(columns: &[Vec<Option<u64>>], set: &[usize], row: usize) -> Option<u64> {
    set.iter()
        .try_fold(0, |all, index| Some(all ^ columns[*index][row]?))
}

/// A few equal values are allowed, because times can coincide.
fn find_unique_sets(columns: &[Vec<Option<u64>>]) -> Vec<Vec<usize>> {
    let row_count = columns.first().map_or(0, Vec::len).min(4096);
    let count_values = |set: &[usize]| {
        HashSet::from_iter((0..row_count).map(|row| hash_set(columns, set, row))).len()
    };
    let is_unique = |value_count: usize| row_count > 1 && 10 * value_count >= 9 * row_count;
    let mut by_count =
        Vec::from_iter((0..columns.len()).map(|index| (count_values(&[index]), index)));
    by_count.sort_unstable_by(|left, right| right.cmp(left));
    let (unique, others) = by_count.split_at(by_count.partition_point(|it| is_unique(it.0)));
    let others = &others[..others.len().min(MAX_PAIRED_COLUMN_COUNT)];
    let pairs = (0..others.len()).flat_map(|end| {
        others[..end]
            .iter()
            .map(move |it| vec![it.1, others[end].1])
    });
    let pairs = pairs.filter(|pair| is_unique(count_values(pair)));
    let sets = unique.iter().map(|it| vec![it.1]).chain(pairs);
    sets.take(MAX_UNIQUE_SET_COUNT).collect()
}

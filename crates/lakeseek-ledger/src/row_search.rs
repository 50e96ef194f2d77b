//! Searches the added files of a commit for the deleted rows of its removed files.
//!
//! Memory does not depend on the files: each pass searches for a bounded number of rows. A pass
//! reads one *probe column* of each file, and the others only in the row groups where that matches.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use arrow::array::RecordBatch;
use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_source::reader::RowSelection;
use lakeseek_source::{DataFile, TableError};
use lakeseek_types::RowDigest;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::history::{TableFiles, collect_unreadable};

/// Their hashes take about 55 MB.
const MAX_ROWS_PER_PASS: u64 = 1_800_000;
const READ_CONCURRENCY: usize = 4;
/// All columns of larger files are read one file at a time.
const MAX_SHARED_FILE_BYTES: u64 = 4 << 20;

/// The rows that a commit has moved.
#[derive(Default)]
pub struct RowComparison {
    /// The positions of the removed files that were deleted before the commit.
    pub deleted: Vec<(DataFile, RoaringTreemap)>,
    /// The rows that are live only after the commit.
    pub added: Vec<(DataFile, RowSelection)>,
    /// The rows that are live only before it.
    pub replaced: Vec<(DataFile, RowSelection)>,
}

impl RowComparison {
    fn find_file(&self, path: &str) -> Option<&DataFile> {
        let moved = self.added.iter().chain(&self.replaced).map(|it| &it.0);
        let mut files = self.deleted.iter().map(|it| &it.0).chain(moved);
        files.find(|file| *file.path == *path)
    }
}

/// Whether one of the deleted rows is more often among the added rows than among the replaced ones.
#[derive(Debug)]
pub enum SearchResult {
    Absent,
    /// None was found, but files were unreadable.
    Unknown(Vec<TableError>),
    Found,
}

/// An overwrite can change the type of a column, so rows are compared in the columns that all files
/// have with the current type.
pub(crate) async fn search_deleted_rows(
    files: &TableFiles,
    comparison: &RowComparison,
) -> Result<SearchResult, TableError> {
    let mut field_ids = files.schema.list_readable_field_ids();
    loop {
        let result = search_columns(files, &field_ids, comparison).await?;
        let SearchResult::Unknown(errors) = &result else {
            return Ok(result);
        };
        let mut paths = errors.iter().filter_map(|error| match error {
            TableError::Schema { path, .. } => Some(path),
            _ => None,
        });
        let Some(file) = paths.find_map(|path| comparison.find_file(path)) else {
            return Ok(result);
        };
        let typed_ids = select_typed_fields(files, file, &field_ids).await?;
        if typed_ids == field_ids {
            return Ok(result);
        }
        field_ids = typed_ids;
    }
}

/// Omits those of `field_ids` that `file` has with another type.
async fn select_typed_fields(
    files: &TableFiles,
    file: &DataFile,
    field_ids: &[i32],
) -> Result<Vec<i32>, TableError> {
    let mut typed_ids = Vec::new();
    for field_id in field_ids {
        let read = async {
            let (ids, first) = ([*field_id], RowSelection::Only([0].into()));
            let rows = files.reader.read_rows(&files.schema, file, &ids, first);
            rows.await?.try_next().await
        };
        match read.await {
            Err(TableError::Schema { .. }) => {}
            Err(error) if error.get_unreadable_file().is_none() => return Err(error),
            _ => typed_ids.push(*field_id),
        }
    }
    Ok(typed_ids)
}

async fn search_columns(
    files: &TableFiles,
    field_ids: &[i32],
    comparison: &RowComparison,
) -> Result<SearchResult, TableError> {
    let mut errors = Vec::new();
    if let Some(sample) = read_sample(files, field_ids, &comparison.deleted, &mut errors).await? {
        let probe_index = choose_probe(&sample);
        drop(sample);
        for deleted in split_rows(&comparison.deleted, MAX_ROWS_PER_PASS) {
            let pass = SearchPass::new(files, field_ids, probe_index);
            if pass.has_copies(&deleted, comparison, &mut errors).await? {
                return Ok(SearchResult::Found);
            }
        }
    }
    Ok(match errors.is_empty() {
        true => SearchResult::Absent,
        false => SearchResult::Unknown(errors),
    })
}

/// Returns the index of a small column among the most selective ones.
fn choose_probe(sample: &RecordBatch) -> usize {
    let columns = Vec::from_iter((0..sample.num_columns()).map(|index| {
        let column = sample.project(&[index]).expect("each field is a column");
        let digests = (0..column.num_rows()).map(|row| RowDigest::from_row(&column, row));
        (
            index,
            HashSet::from_iter(digests).len(),
            column.get_array_memory_size(),
        )
    }));
    let max_value_count = columns.iter().map(|it| it.1).max().unwrap_or(0);
    let selective = columns.into_iter().filter(|it| 2 * it.1 >= max_value_count);
    let probe = selective.min_by_key(|(_, value_count, size_bytes)| {
        (size_bytes.checked_ilog2(), Reverse(*value_count))
    });
    probe.map_or(0, |it| it.0)
}

/// Reads the first rows, deleted or not, of the largest readable file of `deleted`.
async fn read_sample(
    files: &TableFiles,
    field_ids: &[i32],
    deleted: &[(DataFile, RoaringTreemap)],
    errors: &mut Vec<TableError>,
) -> Result<Option<RecordBatch>, TableError> {
    let mut candidates = Vec::from_iter(deleted.iter().map(|(file, _)| file));
    candidates.sort_by_key(|file| Reverse(file.size_bytes));
    for file in candidates.into_iter().filter(|_| !field_ids.is_empty()) {
        let read = async {
            let all = RowSelection::Except(RoaringTreemap::new());
            let rows = files.reader.read_rows(&files.schema, file, field_ids, all);
            rows.await?.try_next().await
        };
        if let Some(Some((_, batch))) = collect_unreadable(read.await, errors)? {
            return Ok(Some(batch));
        }
    }
    Ok(None)
}

/// Splits `rows` into parts of at most `max_row_count` rows.
fn split_rows<File>(
    rows: &[(File, RoaringTreemap)],
    max_row_count: u64,
) -> Vec<Vec<(&File, RoaringTreemap)>> {
    let (mut parts, mut free_count) = (Vec::new(), 0);
    for (file, positions) in rows {
        let mut remaining = positions.clone();
        while !remaining.is_empty() {
            if free_count == 0 {
                parts.push(Vec::new());
                free_count = max_row_count;
            }
            let mut taken = remaining.clone();
            if let Some(end) = remaining.select(free_count) {
                taken.remove_range(end..);
            }
            remaining -= &taken;
            free_count -= taken.len();
            let part: &mut Vec<_> = parts.last_mut().expect("a part has room");
            part.push((file, taken));
        }
    }
    parts
}

/// Adds the failures of unreadable files to `errors`.
async fn run_reads(
    reads: Vec<impl Future<Output = Result<(), TableError>> + Send>,
    errors: &mut Vec<TableError>,
) -> Result<(), TableError> {
    let mut results = stream::iter(reads).buffer_unordered(READ_CONCURRENCY);
    while let Some(result) = results.next().await {
        collect_unreadable(result, errors)?;
    }
    Ok(())
}

#[derive(Default)]
struct SearchedRows {
    probe_hashes: HashSet<u64>,
    /// By the hash of a deleted row, its additions minus its replacements.
    counts: HashMap<u64, i64>,
}

struct SearchPass<'a> {
    files: &'a TableFiles,
    field_ids: &'a [i32],
    probe_index: usize,
    hasher: RandomState,
    rows: Mutex<SearchedRows>,
    large_file_lock: futures::lock::Mutex<()>,
}

impl<'a> SearchPass<'a> {
    /// Rows are equal if their `field_ids` are. `probe_index` is that of the probe column among them.
    fn new(files: &'a TableFiles, field_ids: &'a [i32], probe_index: usize) -> Self {
        Self {
            files,
            field_ids,
            probe_index,
            hasher: RandomState::default(),
            rows: Mutex::default(),
            large_file_lock: Default::default(),
        }
    }

    /// Returns whether a row of `deleted`, a part of `comparison.deleted`, is added more often than it
    /// is replaced. If an unreadable file leaves that in doubt, returns false and adds to `errors`.
    async fn has_copies(
        self,
        deleted: &[(&DataFile, RoaringTreemap)],
        comparison: &RowComparison,
        errors: &mut Vec<TableError>,
    ) -> Result<bool, TableError> {
        let inserts = deleted
            .iter()
            .map(|it| self.insert_rows(it.0, it.1.clone()));
        run_reads(inserts.collect(), errors).await?;
        self.count_files(&comparison.added, 1, errors).await?;
        let error_count = errors.len();
        if self.has_excess_rows() {
            self.count_files(&comparison.replaced, -1, errors).await?;
        }
        // An unreadable replaced file may have had equal rows.
        Ok(errors.len() == error_count && self.has_excess_rows())
    }

    /// Passes `visit` all columns of the rows at `positions`.
    async fn visit_batches(
        &self,
        file: &DataFile,
        positions: RoaringTreemap,
        mut visit: impl FnMut(&RecordBatch),
    ) -> Result<(), TableError> {
        let _guard = match file.size_bytes > MAX_SHARED_FILE_BYTES {
            true => Some(self.large_file_lock.lock().await),
            false => None,
        };
        let (reader, schema) = (&self.files.reader, &self.files.schema);
        let read = reader.read_rows(schema, file, self.field_ids, RowSelection::Only(positions));
        let mut batches = read.await?;
        while let Some((_, batch)) = batches.try_next().await? {
            visit(&batch);
        }
        Ok(())
    }

    async fn insert_rows(
        &self,
        file: &DataFile,
        positions: RoaringTreemap,
    ) -> Result<(), TableError> {
        let insert = |batch: &RecordBatch| {
            let probe = batch.project(&[self.probe_index]);
            let probe_hashes = hash_rows(&self.hasher, &probe.expect("each field is a column"));
            let (row_hashes, mut rows) = (hash_rows(&self.hasher, batch), self.rows.lock());
            rows.probe_hashes.extend(probe_hashes);
            rows.counts.extend(row_hashes.into_iter().map(|it| (it, 0)));
        };
        self.visit_batches(file, positions, insert).await
    }

    /// Adds `increment` for each searched row in `files`.
    async fn count_files(
        &self,
        files: &[(DataFile, RowSelection)],
        increment: i64,
        errors: &mut Vec<TableError>,
    ) -> Result<(), TableError> {
        if self.rows.lock().counts.is_empty() {
            return Ok(());
        }
        let reads = files.iter().map(|it| self.count_rows(it, increment));
        run_reads(reads.collect(), errors).await
    }

    async fn count_rows(
        &self,
        (file, selection): &(DataFile, RowSelection),
        increment: i64,
    ) -> Result<(), TableError> {
        let (reader, schema) = (&self.files.reader, &self.files.schema);
        let probe_ids = [self.field_ids[self.probe_index]];
        let read = reader.read_rows(schema, file, &probe_ids, selection.clone());
        let (mut batches, mut candidates) = (read.await?, RoaringTreemap::new());
        while let Some((positions, batch)) = batches.try_next().await? {
            let rows = self.rows.lock();
            for (hash, position) in hash_rows(&self.hasher, &batch).into_iter().zip(positions) {
                candidates.extend(rows.probe_hashes.contains(&hash).then_some(position));
            }
        }
        drop(batches);
        if candidates.is_empty() {
            return Ok(());
        }
        let count = |batch: &RecordBatch| {
            let mut rows = self.rows.lock();
            for hash in hash_rows(&self.hasher, batch) {
                rows.counts.entry(hash).and_modify(|it| *it += increment);
            }
        };
        self.visit_batches(file, candidates, count).await
    }

    fn has_excess_rows(&self) -> bool {
        self.rows.lock().counts.values().any(|count| *count > 0)
    }
}

fn hash_rows(hasher: &RandomState, batch: &RecordBatch) -> Vec<u64> {
    let rows = 0..batch.num_rows();
    // Most probe columns have a fixed width, and every added row has one.
    if let [column] = batch.columns()
        && let Some(width) = column.data_type().primitive_width()
    {
        let data = column.to_data();
        let values = data.buffers()[0][data.offset() * width..].chunks(width);
        let values = rows.zip(values);
        let values = values.map(|(row, bytes)| data.is_valid(row).then_some(bytes));
        return values.map(|value| hasher.hash_one(value)).collect();
    }
    let digests = rows.map(|row| RowDigest::from_row(batch, row));
    digests.map(|it| hasher.hash_one(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_is_in_one_part_of_bounded_size() {
        let rows = [(0, 0..7), (1, 5..5), (2, 10..12)];
        let rows = rows.map(|(file, range)| (file, RoaringTreemap::from_iter(range)));
        let parts = split_rows(&rows, 4).into_iter().map(|part| {
            let part = part.into_iter();
            Vec::from_iter(part.map(|(file, positions)| (*file, Vec::from_iter(positions))))
        });
        let expected = [
            vec![(0, vec![0, 1, 2, 3])],
            vec![(0, vec![4, 5, 6]), (2, vec![10])],
            vec![(2, vec![11])],
        ];
        assert_eq!(Vec::from_iter(parts), expected);
    }
}

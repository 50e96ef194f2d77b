//! Subtracts the rows of some files from those of others, in bounded memory.
//!
//! Up to `MAX_COUNTED_ROWS` distinct rows are counted one by one. For more, a first pass sums the
//! rows' digests in a fixed number of buckets. A compaction leaves equal sums, so later passes count
//! only the rows of the few buckets that differ.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use arrow::array::RecordBatch;
use foldhash::quality::FixedState;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_source::reader::RowSelection;
use lakeseek_source::{ListedScan, TableError, TableReader, TableSchema};
use lakeseek_types::{Key, KeyColumns, KeySpec, RowDigest};
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::history::catch_unreadable;

/// They take about 200 MiB with short keys.
const MAX_COUNTED_ROWS: usize = 1_500_000;
/// They take 64 MiB.
const BUCKET_COUNT: usize = 1 << 21;
const CONCURRENT_FILE_COUNT: usize = 4;

/// A file with the positions of some of its rows, or `None` for all. Only live rows count.
pub type FileRows = (ListedScan, Option<RoaringTreemap>);

/// Gives for each row of a batch whether it takes part in a comparison, by its values alone.
pub(crate) type RowFilter<'a> = &'a (dyn Fn(&RecordBatch) -> Vec<bool> + Sync);

/// What an unreadable file or delete means. Either choice can only enlarge a difference.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Operand {
    /// An unreadable delete removes no row, and an unreadable file is an error.
    Minuend,
    /// The rest of such a file is skipped.
    Subtrahend,
}

/// Rows of one file. The key's columns come first.
pub(crate) struct KeyedBatch<'a> {
    pub file_index: usize,
    pub positions: &'a [u64],
    pub batch: &'a RecordBatch,
    pub keys: KeyColumns<'a>,
}

pub(crate) struct RowComparer<'a> {
    pub reader: &'a TableReader,
    pub schema: &'a TableSchema,
    pub key: KeySpec,
}

impl RowComparer<'_> {
    /// Passes each distinct row that `files` have more often than `subtracted` to `visit`, with its
    /// key. Rows without a key are omitted.
    pub async fn visit_surplus_rows(
        &self,
        files: &[FileRows],
        subtracted: &[FileRows],
        filter: Option<RowFilter<'_>>,
        mut visit: impl FnMut(Key, RowDigest) + Send,
    ) -> Result<(), TableError> {
        let comparison = Comparison {
            comparer: self,
            files,
            subtracted,
            filter,
        };
        if (comparison.count_rows(|_| true, MAX_COUNTED_ROWS, &mut visit)).await? {
            return Ok(());
        }
        let sums = comparison.sum_buckets().await?;
        for range in divide_buckets(&sums, MAX_COUNTED_ROWS as u64) {
            let is_selected = |digest: RowDigest| {
                let bucket = find_bucket(digest);
                range.contains(&bucket) && sums[bucket][0] != sums[bucket][1]
            };
            (comparison.count_rows(is_selected, usize::MAX, &mut visit)).await?;
        }
        Ok(())
    }

    pub async fn list_surplus_keys(
        &self,
        files: &[FileRows],
        subtracted: &[FileRows],
        filter: Option<RowFilter<'_>>,
    ) -> Result<BTreeSet<Key>, TableError> {
        let mut keys = BTreeSet::new();
        let visit = |key, _| _ = keys.insert(key);
        (self.visit_surplus_rows(files, subtracted, filter, visit)).await?;
        Ok(keys)
    }

    /// Passes the key of each row of `files` that has one to `visit`, with the index of its file and
    /// its position. Reads only the key's columns.
    pub async fn visit_keys(
        &self,
        files: &[FileRows],
        mut visit: impl FnMut(Key, usize, u64) + Send,
    ) -> Result<(), TableError> {
        let visit = |rows: KeyedBatch| {
            for (index, position) in rows.positions.iter().enumerate() {
                if let Some(key) = rows.keys.get(index) {
                    visit(key, rows.file_index, *position);
                }
            }
            ControlFlow::Continue(())
        };
        (self.visit_batches(files, Operand::Minuend, false, visit)).await
    }

    /// Passes the rows of `files` to `visit` in any order, until that breaks.
    pub async fn visit_batches(
        &self,
        files: &[FileRows],
        operand: Operand,
        reads_all_columns: bool,
        visit: impl FnMut(KeyedBatch) -> ControlFlow<()> + Send,
    ) -> Result<(), TableError> {
        let mut field_ids = self.key.field_ids().to_vec();
        let value_ids = self.schema.list_readable_field_ids().into_iter();
        field_ids
            .extend(value_ids.filter(|id| reads_all_columns && self.key.find_part(*id).is_none()));
        let (field_ids, visit) = (&field_ids, &Mutex::new(visit));
        let read_file = |file_index: usize| async move {
            let (scan, positions) = &files[file_index];
            let deleted = self.reader.load_listed_positions(self.schema, scan).await;
            let deleted = match operand {
                Operand::Minuend => catch_unreadable(deleted)?.unwrap_or_default(),
                Operand::Subtrahend => deleted?,
            };
            let selection = match positions {
                Some(positions) => RowSelection::Only(positions - deleted),
                None => RowSelection::Except(deleted),
            };
            let read = (self.reader).read_rows(self.schema, &scan.file, field_ids, selection);
            let mut batches = read.await?;
            while let Some((positions, batch)) = batches.try_next().await? {
                let keys = KeyColumns::new(&batch.columns()[..self.key.part_count()]);
                let rows = KeyedBatch {
                    file_index,
                    positions: &positions,
                    batch: &batch,
                    keys: keys.map_err(|error| TableError::corrupt(&scan.file.path, error))?,
                };
                if visit.lock()(rows).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok::<_, TableError>(ControlFlow::Continue(()))
        };
        let reads = stream::iter(0..files.len()).map(read_file);
        let mut results = reads.buffer_unordered(CONCURRENT_FILE_COUNT);
        while let Some(result) = results.next().await {
            let flow = match operand {
                Operand::Minuend => result?,
                Operand::Subtrahend => {
                    catch_unreadable(result)?.unwrap_or(ControlFlow::Continue(()))
                }
            };
            if flow.is_break() {
                break;
            }
        }
        Ok(())
    }
}

struct Comparison<'a> {
    comparer: &'a RowComparer<'a>,
    files: &'a [FileRows],
    subtracted: &'a [FileRows],
    filter: Option<RowFilter<'a>>,
}

impl Comparison<'_> {
    /// Passes the surplus among the rows that satisfy `is_selected` to `visit`. Returns false, and
    /// passes nothing, if `files` have more than `max_count` distinct such rows.
    async fn count_rows(
        &self,
        is_selected: impl Fn(RowDigest) -> bool + Sync,
        max_count: usize,
        visit: &mut impl FnMut(Key, RowDigest),
    ) -> Result<bool, TableError> {
        let mut counts = HashMap::<RowDigest, (Key, i64)>::new();
        let add_row = |rows: &KeyedBatch, index, digest| {
            if let Some(key) = is_selected(digest).then(|| rows.keys.get(index)).flatten() {
                counts.entry(digest).or_insert((key, 0)).1 += 1;
            }
            counts.len() <= max_count
        };
        self.visit_digests(Operand::Minuend, add_row).await?;
        if counts.len() > max_count {
            return Ok(false);
        }
        if !counts.is_empty() {
            let subtract_row = |_: &KeyedBatch, _, digest| {
                if let Some((_, count)) = is_selected(digest)
                    .then(|| counts.get_mut(&digest))
                    .flatten()
                {
                    *count -= 1;
                }
                true
            };
            (self.visit_digests(Operand::Subtrahend, subtract_row)).await?;
        }
        let surplus = counts.into_iter().filter(|(_, (_, count))| *count > 0);
        surplus.for_each(|(digest, (key, _))| visit(key, digest));
        Ok(true)
    }

    /// Returns for each bucket the digest of its rows in `files`, and in `subtracted`.
    async fn sum_buckets(&self) -> Result<Vec<[RowDigest; 2]>, TableError> {
        let mut sums = vec![[RowDigest::default(); 2]; BUCKET_COUNT];
        for (side, operand) in [Operand::Minuend, Operand::Subtrahend]
            .into_iter()
            .enumerate()
        {
            let add_row = |_: &KeyedBatch, _, digest| {
                sums[find_bucket(digest)][side] += digest;
                true
            };
            self.visit_digests(operand, add_row).await?;
        }
        Ok(sums)
    }

    /// Passes the index and the digest of each row of `operand` to `visit`, while that returns true.
    async fn visit_digests(
        &self,
        operand: Operand,
        mut visit: impl FnMut(&KeyedBatch, usize, RowDigest) -> bool + Send,
    ) -> Result<(), TableError> {
        let files = match operand {
            Operand::Minuend => self.files,
            Operand::Subtrahend => self.subtracted,
        };
        let visit_batch = |rows: KeyedBatch| {
            let flags = self.filter.map(|filter| filter(rows.batch));
            let mut indexes = (0..rows.batch.num_rows())
                .filter(|index| flags.as_ref().is_none_or(|flags| flags[*index]));
            match indexes.all(|index| visit(&rows, index, RowDigest::from_row(rows.batch, index))) {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        (self
            .comparer
            .visit_batches(files, operand, true, visit_batch))
        .await
    }
}

fn find_bucket(digest: RowDigest) -> usize {
    FixedState::default().hash_one(digest) as usize % BUCKET_COUNT
}

/// Returns ranges that cover the buckets which can have a surplus. Those of one range have at most
/// `max_row_count` rows in the minuend, unless there is only one.
fn divide_buckets(sums: &[[RowDigest; 2]], max_row_count: u64) -> Vec<std::ops::Range<usize>> {
    let (mut ranges, mut row_count) = (Vec::<std::ops::Range<usize>>::new(), 0);
    for (bucket, [own, subtracted]) in sums.iter().enumerate() {
        if own == subtracted || own.row_count == 0 {
            continue;
        }
        row_count += own.row_count;
        match ranges.last_mut() {
            Some(range) if row_count <= max_row_count => range.end = bucket + 1,
            _ => {
                ranges.push(bucket..bucket + 1);
                row_count = own.row_count;
            }
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_cover_only_the_buckets_that_differ_within_the_limit() {
        let build_digest = |row_count| {
            let mut digest = RowDigest::default();
            digest.row_count = row_count;
            digest
        };
        let counts = [[9, 9], [2, 1], [9, 9], [2, 3], [0, 4], [7, 0], [1, 0]];
        let sums = counts.map(|pair| pair.map(build_digest));
        assert_eq!(divide_buckets(&sums, 4), [1..4, 5..6, 6..7]);
    }
}

//! The records of the index.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::varint::{read_varint, write_varint};
use crate::{Location, OrderBounds, RowSet};

/// The first byte of covering rows that hold the included columns. Those that hold every column
/// start with another.
const INCLUDED_ROWS_FORMAT: u8 = 3;
/// An entry that was indexed with this many included rows stays in its segment.
const MIN_LISTED_ROW_COUNT: usize = 8;

/// Names one table snapshot and schema. Only increases, and is never reused.
pub type Version = u64;

/// Names one indexing of one data file. Never reused within an incarnation.
pub type FileId = u64;

/// What a lookup needs to know about a data file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRecord {
    pub file_id: FileId,
    /// As recorded in the table, before path mappings.
    pub path: Arc<str>,
    /// The Iceberg data sequence number.
    pub sequence_number: i64,
    /// Partition spec id and partition tuple, encoded canonically by `lakeseek-table`: two files
    /// are in the same partition exactly when these bytes are equal.
    pub partition_values: Bytes,
    /// Parquet schema and codecs, encoded by `lakeseek-parquet`. Equal for most files of a table.
    pub physical_schema: Bytes,
}

impl FileRecord {
    /// Omits `physical_schema`, which files share.
    pub fn count_memory_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.path.len() + self.partition_values.len()
    }
}

/// Some rows of one key in one row group, or in the adjacent ones that its location spans. A key's entries never share a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub file_id: FileId,
    /// Not empty.
    pub rows: RowSet,
    pub location: Location,
    pub order_bounds: OrderBounds,
    /// False in most runs, and once rows were removed: `order_bounds` then contains the rows but
    /// may be wider.
    pub has_exact_bounds: bool,
    /// Sums of the index's `sum_columns` over exactly `rows`, encoded by the server; or empty.
    pub sums: Bytes,
    /// The values of exactly `rows`, or empty. They are of the included columns if the index has
    /// any, and otherwise of every column.
    pub covering_rows: Bytes,
}

impl Entry {
    /// Returns an entry to which the caller adds rows.
    pub fn new(file_id: FileId, location: Location) -> Self {
        Self {
            file_id,
            rows: RowSet::default(),
            location,
            order_bounds: OrderBounds::EMPTY,
            has_exact_bounds: true,
            sums: Bytes::new(),
            covering_rows: Bytes::new(),
        }
    }

    /// Returns the size of the allocations that only this entry refers to.
    #[inline]
    pub fn count_heap_bytes(&self) -> usize {
        size_of_val(self.rows.runs()) + self.sums.len() + self.covering_rows.len()
    }

    pub fn has_included_values(&self) -> bool {
        self.covering_rows.first() == Some(&INCLUDED_ROWS_FORMAT)
    }

    /// Returns whether the entry stays in its segment when its included values move to blocks.
    /// Deletes do not change that, so probes and merges of different versions agree.
    pub fn is_listed(&self) -> bool {
        !self.has_included_values()
            || iter_included_rows(&self.covering_rows)
                .nth(MIN_LISTED_ROW_COUNT - 1)
                .is_some()
    }

    /// Drops `covering_rows` if the file's id is below `first_covered_file_id`.
    pub fn evict_covering_rows(&mut self, first_covered_file_id: FileId) {
        if self.file_id < first_covered_file_id {
            self.covering_rows = Bytes::new();
        }
    }

    /// Removes `deleted` and their included values, and the entry's other covering values and exact
    /// bounds. The caller drops an entry that has no rows left.
    pub fn remove_rows(&mut self, deleted: &RowSet) {
        let rows = self.rows.difference(deleted);
        if rows != self.rows {
            let padding_count = match self.is_listed() {
                true => MIN_LISTED_ROW_COUNT.saturating_sub(rows.row_count() as usize),
                false => 0,
            };
            self.covering_rows = match self.has_included_values() {
                true => encode_included_rows(
                    std::iter::zip(self.rows.iter(), iter_included_rows(&self.covering_rows))
                        .filter_map(|(position, row)| rows.contains(position).then_some(row))
                        .chain(std::iter::repeat_n(&[][..], padding_count)),
                ),
                false => Bytes::new(),
            };
            self.rows = rows;
            (self.order_bounds, self.has_exact_bounds) = (self.order_bounds.widen(), false);
            self.sums = Bytes::new();
        }
    }
}

/// Returns the `covering_rows` of an entry, given the encoded included values of each row.
pub fn encode_included_rows<'a>(rows: impl Iterator<Item = &'a [u8]>) -> Bytes {
    let mut output = Vec::with_capacity(128);
    output.push(INCLUDED_ROWS_FORMAT);
    for row in rows {
        write_varint(&mut output, row.len() as u64);
        output.extend_from_slice(row);
    }
    output.into()
}

/// The inverse of [`encode_included_rows`]. It ends at a truncated row.
pub fn iter_included_rows(covering_rows: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut input = covering_rows.get(1..).unwrap_or_default();
    std::iter::from_fn(move || {
        let length = read_varint(&mut input)?;
        input.split_off(..length as usize)
    })
}

/// Rows of one key that are deleted from `version` on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowDelete {
    pub version: Version,
    pub file_id: FileId,
    pub rows: RowSet,
}

/// An equality delete on the key column alone, in force from `version` on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyDelete {
    pub version: Version,
    /// The delete file's data sequence number.
    pub sequence_number: i64,
    /// Files with this id or a higher one were indexed with their deletes already subtracted.
    pub file_id_limit: FileId,
    /// As `FileRecord::partition_values`; `None` applies to every partition.
    pub partition_values: Option<Bytes>,
}

impl KeyDelete {
    /// Returns whether the key's rows in `file` are deleted.
    pub fn applies_to(&self, file: &FileRecord) -> bool {
        file.file_id < self.file_id_limit
            && file.sequence_number < self.sequence_number
            && self
                .partition_values
                .as_ref()
                .is_none_or(|values| *values == file.partition_values)
    }
}

/// An entry of a live file, with the probed version's deletes applied.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeHit {
    pub file: Arc<FileRecord>,
    pub entry: Entry,
}

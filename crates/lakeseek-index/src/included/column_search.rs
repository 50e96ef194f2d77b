//! Finds keys in the objects of an index by another key, whether live or not.
//!
//! Each part of a searched key is a part of the records' own keys, or a value of one column.

use std::collections::{BTreeMap, BTreeSet};

use lakeseek_types::{Entry, Key, OrderBounds, PerKeyPart, Sum, Sums};
use serde::{Deserialize, Deserializer, Serialize};

use super::covering::{CoveringHeader, read_covering_column, split_covering_columns};
use super::rewrite::read_records;
use super::rows::{Cell, RowBuffer, Value};
use crate::codec::Decoder;
use crate::error::{Result, ensure_valid};
use crate::merge::KeyCursor;
use crate::position::Position;
use crate::segment::Segment;
use crate::shared_directory::is_directory_entry;

/// The number of copies of each key that has any.
pub type KeyCounts = BTreeMap<Key, usize>;

/// The searched values, and where the records of one generation store their column.
#[derive(Clone, Serialize, Deserialize)]
pub struct ColumnSearch {
    pub keys: BTreeSet<Key>,
    pub is_decimal: bool,
    pub is_order_column: bool,
    /// Into the included columns.
    pub included_indexes: Vec<usize>,
    /// Pairs of an entry's number of sums and the column's index among them.
    pub sum_indexes: Vec<(usize, usize)>,
    /// By layout id. All columns of covering rows with another layout are searched.
    pub covering_indexes: BTreeMap<u64, Option<usize>>,
    /// `None` if the keys are just values of the column.
    #[serde(deserialize_with = "deserialize_key_parts")]
    pub key_parts: Option<PartSources>,
}

/// How a record's own key and a value of the column form a searched key.
#[derive(Clone, Serialize, Deserialize)]
pub struct PartSources {
    pub own_part_count: usize,
    /// For each part of a searched key, its index in the record's key, or `None` for the column.
    pub own_indexes: Vec<Option<usize>>,
}

/// The request of release 0.3.2 ends before this field.
fn deserialize_key_parts<'de, D: Deserializer<'de>>(
    input: D,
) -> std::result::Result<Option<PartSources>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or_default())
}

/// Counts the copies in the records of `own_key`.
struct CopyCounter<'a> {
    own_key: Key,
    counts: &'a mut KeyCounts,
}

impl ColumnSearch {
    /// Searches inline rows, covering rows, order bounds, and the sums of single rows.
    pub fn search_segment(&self, segment: &Segment, counts: &mut KeyCounts) -> Result<()> {
        let mut cursor = KeyCursor::new(segment.clone(), 0..=Position::MAX);
        let mut buffer = self.create_buffer();
        while cursor.read_next_key()?.is_some() {
            let counts = &mut self.start_key(&cursor.get_key(), counts);
            let records = read_records(&cursor)?;
            for (_, address) in &records.blocks {
                self.search_bounds(address.order_bounds, counts);
            }
            for (_, run) in &records.runs {
                let decoded = run.decode()?;
                for mut entry in decoded.ranges.iter().map(|it| decoded.build_entry(it)) {
                    if !entry.has_exact_bounds {
                        entry.order_bounds = OrderBounds::EMPTY;
                    }
                    self.search_entry(&entry, &mut buffer, counts)?;
                }
            }
            for (_, stored) in &records.entries {
                if !is_directory_entry(&stored.entry) {
                    buffer.clear();
                    self.search_entry(&stored.entry, &mut buffer, counts)?;
                }
            }
        }
        Ok(())
    }

    pub fn search_value_object(&self, object: &[u8], counts: &mut KeyCounts) -> Result<()> {
        let (mut input, mut buffer) = (Decoder(object), self.create_buffer());
        while !input.is_empty() {
            let block = input.0;
            let (key, _body) = (input.read_bytes()?, input.read_bytes()?);
            let counts = &mut self.start_key(key, counts);
            buffer.clear();
            buffer.add_block(key, block)?;
            self.search_rows(&buffer, counts);
        }
        Ok(())
    }

    /// Counts `own_key` itself if it has all parts of a searched key.
    fn start_key<'a>(&self, own_key: &[u8], counts: &'a mut KeyCounts) -> CopyCounter<'a> {
        let own_key = Key::from_bytes(own_key);
        let mut counter = CopyCounter { own_key, counts };
        if (self.key_parts.as_ref()).is_some_and(|parts| !parts.own_indexes.contains(&None)) {
            self.count_key(Key::from_bytes(&[]), &mut counter);
        }
        counter
    }

    fn create_buffer(&self) -> RowBuffer {
        RowBuffer::with_columns(self.included_indexes.iter().copied())
    }

    fn search_entry(
        &self,
        entry: &Entry,
        buffer: &mut RowBuffer,
        counts: &mut CopyCounter,
    ) -> Result<()> {
        let bounds = entry.order_bounds;
        // A rounded bound equals a value only by chance.
        if entry.has_exact_bounds || bounds.min == bounds.max || bounds != bounds.widen() {
            self.search_bounds(bounds, counts);
        }
        for &(sum_count, index) in &self.sum_indexes {
            if entry.rows.row_count() == 1
                && let Some(sums) = Sums::decode(&entry.sums)
                && sums.column_count() == sum_count
                && let Sum::Exact(sum) = sums.get(index)
            {
                match self.is_decimal {
                    true => self.count_key(Key::from_decimal(sum), counts),
                    false => self.count_key(Key::from_i64(sum as i64), counts),
                }
            }
        }
        if entry.has_included_values() {
            buffer.add_entry(entry, None)?;
            self.search_rows(buffer, counts);
        } else if let Some(header) = CoveringHeader::from_entry(entry) {
            let known_index = self.covering_indexes.get(&header.layout_id);
            for (index, column) in split_covering_columns(&entry.covering_rows).enumerate() {
                let column = column?;
                // The column of a dropped field is empty.
                if known_index.is_none_or(|known| *known == Some(index)) && !column.is_empty() {
                    let cells = read_covering_column(entry, column, buffer)?;
                    self.search_cells(buffer, &cells, counts);
                }
            }
        } else {
            let problem = "covering rows of release 0.1.0 cannot be searched until they are merged";
            ensure_valid(entry.covering_rows.is_empty(), problem)?;
        }
        Ok(())
    }

    fn search_rows(&self, buffer: &RowBuffer, counts: &mut CopyCounter) {
        let first_index = usize::from(!self.is_order_column);
        for cells in buffer.columns.iter().skip(first_index) {
            self.search_cells(buffer, cells, counts);
        }
    }

    fn search_cells(&self, buffer: &RowBuffer, cells: &[Cell], counts: &mut CopyCounter) {
        for cell in cells {
            match buffer.get_value(*cell) {
                Value::Null => {}
                Value::Integer(value) => self.count_key(Key::from_i64(value), counts),
                Value::Bytes(bytes) => self.count_key(Key::from_bytes(bytes), counts),
            }
        }
    }

    fn search_bounds(&self, bounds: OrderBounds, counts: &mut CopyCounter) {
        if self.is_order_column && bounds.has_values() {
            self.count_key(Key::from_i64(bounds.min), counts);
            if bounds.max != bounds.min {
                self.count_key(Key::from_i64(bounds.max), counts);
            }
        }
    }

    /// Counts the searched key, if any, that has `value` in the column.
    fn count_key(&self, value: Key, counter: &mut CopyCounter) {
        let key = match &self.key_parts {
            None => Some(value),
            Some(sources) => sources.build_key(&counter.own_key, &value),
        };
        if let Some(key) = key.filter(|key| self.keys.contains(key)) {
            *counter.counts.entry(key).or_default() += 1;
        }
    }
}

impl PartSources {
    fn build_key(&self, own_key: &Key, value: &Key) -> Option<Key> {
        let own_parts = own_key.split_parts(self.own_part_count)?;
        let get_part = |index: &Option<usize>| match index {
            Some(index) => own_parts.get(*index).copied(),
            None => Some(value.as_bytes()),
        };
        let parts: Option<PerKeyPart<_>> = self.own_indexes.iter().map(get_part).collect();
        Some(Key::from_parts(&parts?))
    }
}

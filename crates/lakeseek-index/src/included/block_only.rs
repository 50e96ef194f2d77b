//! Rows that have no entry, and how a lookup of columns that are not included finds them.
//!
//! An entry of a few rows would take about as much of a node's disk as its values take of the index
//! store. So a rewrite drops it, and its rows become *block-only*: they carry their location instead.

use bytes::Bytes;
use lakeseek_types::{Entry, FileId, Location, OrderRange, SmallRowGroup, iter_included_rows};
use serde::{Deserialize, Serialize};

use super::rows::{Cell, RowBuffer, Value};
use crate::codec::{Decoder, Encoder};
use crate::entry_codec::{StoredEntry, read_range_content, write_range_content};
use crate::error::Result;

/// A row that was found among the included values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundRow {
    pub file_id: FileId,
    pub position: u64,
    pub order_value: Option<i64>,
    /// `None` if an entry or the file table has the location.
    pub row_group: Option<SmallRowGroup>,
}

impl FoundRow {
    /// Returns a row for which a probe finds only the record of its file.
    pub fn from_file_id(file_id: FileId) -> Self {
        Self {
            file_id,
            position: 0,
            order_value: None,
            row_group: Some(SmallRowGroup::default()),
        }
    }
}

impl StoredEntry {
    /// Leaves the entry that a probe of `range` finds after a rewrite, so that the rewrite ends no
    /// cursor.
    pub fn drop_included_values(&mut self, range: OrderRange) -> Result<()> {
        let is_listed = self.entry.is_listed();
        let values = std::mem::take(&mut self.entry.covering_rows);
        if is_listed {
            return Ok(());
        }
        let mut entry = Entry::new(self.entry.file_id, self.entry.location.clone());
        for (position, row) in self.entry.rows.iter().zip(iter_included_rows(&values)) {
            let order_value = Value::read(&mut Decoder(row))?.to_integer();
            if range.contains(order_value) {
                entry.rows.push_run(position..position + 1);
                entry.order_bounds.insert(order_value);
            }
        }
        self.entry = entry;
        Ok(())
    }
}

impl RowBuffer {
    /// Returns whether `row` has no entry. Locations must be decoded.
    pub fn is_block_only(&self, row: usize) -> bool {
        !matches!(self.locations[row], Cell::Null)
    }

    /// Locations must be decoded.
    pub fn to_found_row(&self, row: usize) -> Result<FoundRow> {
        Ok(FoundRow {
            file_id: self.file_ids[row],
            position: self.positions[row],
            order_value: self.get_order_value(row),
            row_group: match self.get_value(self.locations[row]) {
                Value::Bytes(bytes) if !bytes.is_empty() => Some(read_location(bytes)?),
                _ => None,
            },
        })
    }

    /// Adds the inline rows of `stored`.
    pub(super) fn add_stored_entry(&mut self, stored: &StoredEntry) -> Result<()> {
        let location = (!stored.is_paged).then_some(&stored.entry.location);
        self.add_entry(
            &stored.entry,
            (!stored.entry.is_listed()).then_some(location),
        )
    }
}

/// Writes nothing for a row group whose location is in the file table.
pub(super) fn write_location(location: Option<&Location>, output: &mut Vec<u8>) {
    if let Some(Location::RowGroup(group)) = location {
        output.write_varint(group.first_row);
        output.write_varint(group.row_count);
        output.write_varint(group.range.offset);
        write_range_content(output, &group.range);
        output.extend_from_slice(&group.chunk_ranges);
    }
}

fn read_location(bytes: &[u8]) -> Result<SmallRowGroup> {
    let mut input = Decoder(bytes);
    let (first_row, row_count) = (input.read_varint()?, input.read_varint()?);
    let offset = input.read_varint()?;
    Ok(SmallRowGroup {
        first_row,
        row_count,
        range: read_range_content(&mut input, offset)?,
        chunk_ranges: Bytes::copy_from_slice(input.0),
    })
}

//! Page directories that only two shards store.
//!
//! A row group with keys of every shard would have its directory in every shard. Its *shared
//! directory* is instead an entry under two synthetic keys, so it is placed, merged, repaired and
//! dropped with its file as any entry is. The file tables hold only a *stub*: a directory without
//! columns.

use std::sync::Arc;

use lakeseek_types::{Entry, FileId, Key, Location, OrderBounds, PagedRowGroup, SmallRowGroup};

use crate::builder::SegmentBuilder;
use crate::error::Result;
use crate::file_table::{decode_directory, encode_pages};

const KEY_PREFIX: [u8; 8] = *b"\xffLSDIR\xff\0";
/// No file has this row, which tells the entry from those of a table's key with the same bytes.
const MARKER_ROW: u64 = 1 << 62;

/// Returns the key under which the row group at `first_row` of a file has its shared directory.
pub fn build_directory_key(file_id: FileId, first_row: u64) -> Key {
    Key::from_bytes([KEY_PREFIX, file_id.to_le_bytes(), first_row.to_le_bytes()].as_flattened())
}

/// Returns the key of the second copy of the directory under `key`. The lowest bit of its hash
/// differs, so the two never share one of several shards. Release 0.2.0 wrote no second copy.
pub fn build_backup_key(key: &Key) -> Key {
    (0..=u32::MAX)
        .map(|suffix| Key::from_bytes(&[key.as_bytes(), &suffix.to_le_bytes()].concat()))
        .find(|backup| backup.bucket_hash() % 2 != key.bucket_hash() % 2)
        .expect("the hash is a bijection of the last four bytes")
}

pub(crate) fn is_directory_key(key: &Key) -> bool {
    key.as_bytes().starts_with(&KEY_PREFIX)
}

pub(crate) fn is_directory_entry(entry: &Entry) -> bool {
    entry.rows.contains(MARKER_ROW)
}

/// Decodes the shared directory in `entry`, which takes the place of its sums.
pub(crate) fn read_shared_directory(entry: &Entry) -> Result<Location> {
    decode_directory(&entry.sums, entry.order_bounds.min as u64)
}

impl SegmentBuilder {
    /// Adds the shared directory of `group`, and returns the stub for the entries of its rows.
    pub fn add_shared_directory(&mut self, file_id: FileId, group: &PagedRowGroup) -> Location {
        let mut order_bounds = OrderBounds::EMPTY;
        order_bounds.insert(Some(group.first_row as i64));
        let location = Location::RowGroup(SmallRowGroup {
            first_row: MARKER_ROW,
            ..SmallRowGroup::default()
        });
        let entry = Entry {
            rows: (MARKER_ROW..MARKER_ROW + 1).into(),
            order_bounds,
            sums: encode_pages(group),
            ..Entry::new(file_id, location)
        };
        let key = build_directory_key(file_id, group.first_row);
        self.add_entry(build_backup_key(&key), &entry);
        self.add_entry(key, &entry);
        Location::Pages(Arc::new(PagedRowGroup {
            columns: Vec::new(),
            ..*group
        }))
    }
}

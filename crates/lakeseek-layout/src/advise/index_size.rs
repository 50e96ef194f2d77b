//! Estimates the size of an index from measured ones. See `journal/measurements/index-size.md`.

const BYTES_PER_KEY: f64 = 42.0;
/// An entry is the rows of one key in one row group.
const BYTES_PER_ENTRY: f64 = 22.0;
/// With `row_groups_per_range = 1`.
const BYTES_PER_RUN_ROW_GROUP: f64 = 7.1;
/// A key's row groups in a file form a run if they are at least this many.
const MIN_RUN_LENGTH: f64 = 6.0;

/// Returns the bytes of one copy of the index, without included columns.
pub(super) fn estimate_index_bytes(key_count: f64, files_per_key: f64, row_group_count: f64) -> u64 {
    let (span_count, key_bytes) = (key_count * files_per_key, key_count * BYTES_PER_KEY);
    let bytes_per_row_group = match row_group_count >= MIN_RUN_LENGTH * span_count {
        true => BYTES_PER_RUN_ROW_GROUP,
        false => BYTES_PER_ENTRY,
    };
    (key_bytes + span_count * BYTES_PER_ENTRY + row_group_count * bytes_per_row_group) as u64
}

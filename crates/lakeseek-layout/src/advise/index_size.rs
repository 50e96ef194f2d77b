//! Estimates the size of an index. The constants are fitted in `journal/measurements/index-size.md`.

const BYTES_PER_KEY: f64 = 26.0;
const BYTES_PER_KEY_AND_FILE: f64 = 21.0;
const BYTES_PER_ROW_GROUP: f64 = 60.0;
/// A larger row group is indexed by page.
const MAX_SMALL_ROW_GROUP_BYTES: f64 = 64e3;
const BYTES_PER_PAGED_ROW_GROUP: f64 = 110.0;
/// A key's small row groups in a file form a run if they are at least this many.
const MIN_RUN_LENGTH: f64 = 6.0;
/// With `row_groups_per_range = 1`.
const BYTES_PER_RUN_ROW_GROUP: f64 = 7.1;

/// The means of one key.
pub(super) struct KeyShape {
    pub file_count: f64,
    pub row_group_count: f64,
    pub table_bytes: f64,
}

impl KeyShape {
    /// Returns the key's bytes in one copy of the index, without included columns.
    pub fn estimate_index_bytes(&self) -> f64 {
        let is_paged = self.table_bytes > MAX_SMALL_ROW_GROUP_BYTES * self.row_group_count;
        let bytes_per_row_group = if is_paged {
            BYTES_PER_PAGED_ROW_GROUP
        } else if self.row_group_count >= MIN_RUN_LENGTH * self.file_count {
            BYTES_PER_RUN_ROW_GROUP
        } else {
            BYTES_PER_ROW_GROUP
        };
        BYTES_PER_KEY
            + self.file_count * BYTES_PER_KEY_AND_FILE
            + self.row_group_count * bytes_per_row_group
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_are_within_a_tenth_of_the_benchmarks_indexes() {
        for (scenario, file_count, table_bytes, row_group_bytes, measured_percent) in [
            ("ravel", 2.5, 21e6, 25e3, 0.028),
            ("ravel --month-partitions", 97.5, 20.1e6, 98e3, 0.124),
            ("ravel --rows-per-listener 300", 2.5, 9.3e3, 28e3, 1.07),
            ("main", 3.0, 9.7e3, 28e3, 1.1),
            ("fanout-30", 30.0, 9.7e3, 28e3, 6.6),
        ] {
            let key = KeyShape {
                file_count,
                row_group_count: table_bytes / row_group_bytes,
                table_bytes,
            };
            let ratio = 100.0 * key.estimate_index_bytes() / table_bytes / measured_percent;
            assert!((0.9..1.1).contains(&ratio), "{scenario}: {ratio}");
        }
    }
}

//! Chooses where row groups end.

use std::ops::Range;

/// Row group limits, converted from bytes to rows.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowLimits {
    /// At least 1.
    pub target_rows: usize,
    /// A key with more rows is split. At least `target_rows`.
    pub max_key_rows: usize,
}

impl RowLimits {
    /// How many rows must follow the start of a row group before later input cannot change its end.
    pub fn lookahead_rows(self) -> usize {
        self.max_key_rows.saturating_mul(2).saturating_add(1)
    }
}

/// Cuts a stream of rows into row groups. The row groups of a split key hold no other key.
#[derive(Default)]
pub(super) struct BoundaryPlanner {
    is_inside_split_key: bool,
}

impl BoundaryPlanner {
    /// Returns the end of the row group that begins at row `start`, where the previous one ended.
    /// `key_runs` are the consecutive row ranges of the buffered keys, one of which holds `start`.
    pub fn find_end(
        &mut self,
        key_runs: &[Range<usize>],
        start: usize,
        limits: RowLimits,
    ) -> usize {
        let key_runs = &key_runs[key_runs.partition_point(|run| run.end <= start)..];
        let mut end = key_runs[0].end;
        let key_rows = end - start;
        if self.is_inside_split_key || key_rows > limits.max_key_rows {
            // A remainder under half the target joins the key's last row group.
            self.is_inside_split_key =
                key_rows.saturating_sub(limits.target_rows) > limits.target_rows / 2;
            return if self.is_inside_split_key {
                start + limits.target_rows
            } else {
                end
            };
        }
        let target_end = start.saturating_add(limits.target_rows);
        for run in &key_runs[1..] {
            if run.len() > limits.max_key_rows
                || run.end.abs_diff(target_end) >= end.abs_diff(target_end)
            {
                break;
            }
            end = run.end;
        }
        end
    }
}

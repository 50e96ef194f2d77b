//! Removes from an entry the values of the columns that its table has lost.

use bytes::Bytes;
use lakeseek_types::{Entry, OrderBounds, Sums};
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::included::{CoveringHeader, clear_covering_columns};
use crate::run::Run;

/// Which stored values a version can still use.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct LiveColumns {
    pub lacks_order_column: bool,
    /// For each earlier number of sums, the positions of those that remain.
    pub sum_positions: Vec<(usize, Vec<usize>)>,
    /// Covering rows of any other layout are dropped.
    pub covering_layouts: Option<Vec<LiveLayout>>,
}

/// A layout of covering rows.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct LiveLayout {
    pub id: u64,
    /// The indexes of the columns that the table has lost.
    pub lost_columns: Vec<usize>,
    /// The id of its rows once those columns are empty. It equals `id` if there are none.
    pub cleared_id: u64,
}

impl LiveColumns {
    pub const ALL: &Self = &Self {
        lacks_order_column: false,
        sum_positions: Vec::new(),
        covering_layouts: None,
    };

    #[inline(always)]
    pub(crate) fn keeps_bounds(&self, bounds: &OrderBounds, is_exact: bool) -> bool {
        (is_exact && !self.lacks_order_column) || *bounds == self.clear_bounds(*bounds, is_exact)
    }

    pub(crate) fn keeps_values(&self, sums: &[u8], covering_rows: &[u8]) -> bool {
        self.select_sums(sums).is_none() && self.keeps_covering_rows(covering_rows)
    }

    pub(crate) fn keeps_run(&self, run: &Run) -> Result<bool> {
        if self.lacks_order_column && run.order_bounds.has_values() {
            return Ok(false);
        }
        if self.sum_positions.is_empty() {
            return Ok(true);
        }
        let decoded = run.decode()?;
        let mut ranges = decoded.ranges.iter();
        Ok(ranges.all(|range| self.select_sums(range.sums).is_none()))
    }

    /// Clears an entry of a run, whose bounds are inexact although it has lost no row.
    pub(crate) fn clear_run_entry(&self, entry: &mut Entry) {
        entry.order_bounds = self.clear_bounds(entry.order_bounds, true);
        self.clear_sums(entry);
    }

    fn clear_sums(&self, entry: &mut Entry) {
        if let Some(sums) = self.select_sums(&entry.sums) {
            entry.sums = sums.encode();
        }
    }

    pub(crate) fn clear_entry(&self, entry: &mut Entry) -> Result<()> {
        entry.order_bounds = self.clear_bounds(entry.order_bounds, entry.has_exact_bounds);
        self.clear_sums(entry);
        if !self.keeps_covering_rows(&entry.covering_rows) {
            let layout_id = CoveringHeader::from_entry(entry).map(|header| header.layout_id);
            let mut layouts = self.covering_layouts.iter().flatten();
            entry.covering_rows = match layouts.find(|layout| Some(layout.id) == layout_id) {
                Some(layout) => clear_covering_columns(&entry.covering_rows, layout)?,
                None => Bytes::new(),
            };
        }
        Ok(())
    }

    /// Release 0.1.0 left the bounds of an entry as they were when it lost rows.
    fn clear_bounds(&self, bounds: OrderBounds, is_exact: bool) -> OrderBounds {
        match (self.lacks_order_column, is_exact) {
            (true, _) => OrderBounds::ALL_NULL,
            (false, true) => bounds,
            (false, false) => bounds.widen(),
        }
    }

    /// Returns `None` if no sum is lost.
    fn select_sums(&self, encoded: &[u8]) -> Option<Sums> {
        if self.sum_positions.is_empty() {
            return None;
        }
        let sums = Sums::decode(encoded)?;
        let mut lists = self.sum_positions.iter();
        let (_, positions) = lists.find(|(count, _)| *count == sums.column_count())?;
        Some(sums.select_columns(positions))
    }

    fn keeps_covering_rows(&self, covering_rows: &[u8]) -> bool {
        let Some(layouts) = &self.covering_layouts else {
            return true;
        };
        covering_rows.is_empty()
            || CoveringHeader::parse(covering_rows).is_some_and(|header| {
                layouts
                    .iter()
                    .any(|layout| layout.cleared_id == header.layout_id)
            })
    }
}

//! Narrows the rows to decode by the values of one column.

use std::borrow::Cow;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::error::ArrowError;
use lakeseek_types::RowSet;
use smallvec::SmallVec;

use super::{ParsedRowGroup, RowDecoder};
use crate::error::Result;

/// Selects rows of the parts of [`RowDecoder::decode_parts`], one row group at a time.
pub trait RowFilter {
    /// Returns an index among the decoder's columns.
    fn get_column(&self) -> usize;

    /// Returns where the kept rows of a part with several row groups probably are, from 0 to 1. The
    /// row group there is decoded first. It affects only speed.
    fn estimate_position(&self, part_index: usize) -> f64;

    /// `values` are that column's in the selected rows of one row group. There is at least one.
    fn keep_rows(&self, part_index: usize, values: &ArrayRef) -> Result<KeptRows, ArrowError>;
}

pub struct KeptRows {
    /// A bit for each value.
    pub mask: BooleanBuffer,
    /// If false, the part's earlier row groups are omitted without being decompressed.
    pub needs_earlier_groups: bool,
    pub needs_later_groups: bool,
}

impl RowDecoder {
    /// Leaves the rows that `filter` keeps in `groups`, which are those of one part.
    pub(super) fn narrow_rows(
        &self,
        filter: &dyn RowFilter,
        part_index: usize,
        groups: &mut [ParsedRowGroup],
    ) -> Result<()> {
        let first_index = match groups.len() {
            1 => 0,
            count => {
                ((filter.estimate_position(part_index) * count as f64) as usize).min(count - 1)
            }
        };
        let mut needed_indexes = 0..groups.len();
        for index in (first_index..groups.len()).chain((0..first_index).rev()) {
            let group = &mut groups[index];
            if group.rows.is_empty() || !needed_indexes.contains(&index) {
                group.rows = Cow::default();
                continue;
            }
            let values = self.read_inputs(&[group.to_input()], |source, row_count| {
                self.assemble_column(source, filter.get_column(), row_count)
            })?;
            let kept = filter.keep_rows(part_index, &values)?;
            if !kept.needs_earlier_groups {
                needed_indexes.start = needed_indexes.start.max(index);
            }
            if !kept.needs_later_groups {
                needed_indexes.end = needed_indexes.end.min(index + 1);
            }
            group.rows = Cow::Owned(list_kept_rows(&group.rows, &kept.mask));
            group.filter_values = Some(filter_column(&values, kept.mask)?);
        }
        Ok(())
    }
}

/// Returns the values of the filter's column in all `groups`, if they were narrowed.
pub(super) fn concatenate_filter_values(groups: &[ParsedRowGroup]) -> Result<Option<ArrayRef>> {
    let arrays = groups.iter().flat_map(|group| &group.filter_values);
    Ok(match &SmallVec::<[_; 8]>::from_iter(arrays)[..] {
        [] => None,
        &[array] => Some(array.clone()),
        arrays => {
            let arrays = SmallVec::<[_; 8]>::from_iter(arrays.iter().map(|array| array.as_ref()));
            Some(arrow::compute::concat(&arrays)?)
        }
    })
}

/// Returns those of `rows` whose bits are set.
fn list_kept_rows(rows: &RowSet, mask: &BooleanBuffer) -> RowSet {
    let (mut kept_rows, mut offset) = (RowSet::default(), 0);
    for run in rows.runs() {
        let length = (run.end - run.start) as usize;
        for (start, end) in mask.slice(offset, length).set_slices() {
            kept_rows.push_run(run.start + start as u64..run.start + end as u64);
        }
        offset += length;
    }
    kept_rows
}

fn filter_column(array: &ArrayRef, mask: BooleanBuffer) -> Result<ArrayRef> {
    let mut runs = mask.set_slices();
    if let ((start, end), None) = (runs.next().unwrap_or_default(), runs.next()) {
        return Ok(array.slice(start, end - start));
    }
    Ok(arrow::compute::filter(array, &BooleanArray::from(mask))?)
}

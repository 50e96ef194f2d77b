//! Materializes the row lineage that rows inherit from their file.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;

/// Fills the nulls of `_row_id` and `_last_updated_sequence_number`, which are the last two of
/// `columns`. Consumes one of `inherited_row_ids` for each row.
pub(crate) fn inherit_lineage(
    columns: &mut [ArrayRef],
    inherited_row_ids: impl Iterator<Item = i64>,
    sequence_number: i64,
) {
    if let [.., row_ids, sequence_numbers] = columns {
        *row_ids = fill_nulls(row_ids, inherited_row_ids);
        *sequence_numbers = fill_nulls(sequence_numbers, std::iter::repeat(sequence_number));
    }
}

fn fill_nulls(stored: &ArrayRef, inherited: impl Iterator<Item = i64>) -> ArrayRef {
    let values = stored.as_primitive::<Int64Type>().iter().zip(inherited);
    Arc::new(Int64Array::from_iter_values(
        values.map(|(stored, inherited)| stored.unwrap_or(inherited)),
    ))
}

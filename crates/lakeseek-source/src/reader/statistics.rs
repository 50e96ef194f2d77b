//! Reads the values that a file's statistics describe, to find out whether those are right.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use lakeseek_parquet::ExcessPolicy::Wait;

use super::TableReader;
use super::delete_file::extract_leaves;
use super::parquet_file::ParquetFile;
use super::row_group_filter::{RowGroupFilter, visit_row_groups};
use crate::schema::get_leaf;
use crate::{DataFile, DeleteFile, Field, FieldIds, Scalar, TableError, TableSchema, ValueRange};

/// The values of some columns of a data file.
pub struct MeasuredColumns {
    pub ranges: Vec<ValueRange>,
    /// Whether the statistics of a row group exclude one of its values.
    pub has_wrong_row_groups: bool,
}

impl TableReader {
    /// Returns the range of each of `paths` in an equality delete file.
    pub async fn measure_delete_columns(
        &self,
        schema: &TableSchema,
        file: &DeleteFile,
        paths: &[Field],
    ) -> Result<Vec<ValueRange>, TableError> {
        let mut ranges = vec![ValueRange::default(); paths.len()];
        let page_budget = self.get_page_budget(Wait);
        let mut batches = self
            .read_delete_columns(schema, file, paths, page_budget)
            .await?;
        while let Some(leaves) = batches.try_next().await? {
            let columns = ranges.iter_mut().zip(&leaves);
            columns.for_each(|(range, leaf)| range.add_values(leaf));
        }
        Ok(ranges)
    }

    /// Reads the primitive fields at the ends of `paths`, in all rows of `file`.
    pub async fn measure_data_columns(
        &self,
        schema: &TableSchema,
        file: &DataFile,
        paths: &[Field],
    ) -> Result<MeasuredColumns, TableError> {
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let scanner = parquet_file.scanner.clone();
        let leaf_indexes = parquet_file.find_stored_leaves(schema, paths)?;
        let mut ranges = vec![ValueRange::default(); paths.len()];
        let first_positions = scanner.row_groups().iter().map(|group| group.rows.start);
        let mut groups = BTreeMap::from_iter(first_positions.map(|start| (start, ranges.clone())));
        let batches = parquet_file.read_fields(schema, paths, FieldIds::Omit, |_| true)?;
        let mut batches = batches.with_page_budget(self.get_page_budget(Wait));
        while let Some((position, batch)) = batches.next_batch().await? {
            let leaves = extract_leaves(&batch);
            let leaves = leaves.map_err(|error| TableError::schema(&file.path, error))?;
            let group = groups.range_mut(..=position).next_back();
            let (_, group_ranges) = group.expect("the first row group starts at position 0");
            let columns = group_ranges.iter_mut().zip(&leaves);
            columns.for_each(|(range, leaf)| range.add_values(leaf));
        }
        for group_ranges in groups.values() {
            let columns = ranges.iter_mut().zip(group_ranges);
            columns.for_each(|(range, group_range)| range.add_range(group_range));
        }
        let mut has_wrong_row_groups = false;
        visit_row_groups(&scanner, |position, group| {
            let group_ranges = groups.get(&position).into_iter().flatten();
            for ((range, path), leaf_index) in group_ranges.zip(paths).zip(&leaf_indexes) {
                has_wrong_row_groups |= list_extreme_filters(get_leaf(path), range)
                    .any(|filter| !filter.may_match(group, *leaf_index));
            }
        })
        .await?;
        Ok(MeasuredColumns {
            ranges,
            has_wrong_row_groups,
        })
    }
}

/// Lists a filter for each of the minimum, the maximum and null that `range` has. Statistics that
/// allow those allow all of its values.
fn list_extreme_filters(field: &Field, range: &ValueRange) -> impl Iterator<Item = RowGroupFilter> {
    let bounds = range.bounds.iter().flat_map(|(min, max)| [min, max]);
    let values = bounds.chain(range.has_nulls.then_some(&Scalar::Null));
    values.map(|value| RowGroupFilter::from_scalars(field, Some(&BTreeSet::from([value.clone()]))))
}

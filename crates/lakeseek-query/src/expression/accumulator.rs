//! The state of one aggregate function, for every group.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, Decimal128Array, Float64Array, Int64Array, RecordBatch, new_null_array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use arrow::row::{OwnedRow, RowConverter};
use foldhash::HashSet;
use lakeseek_types::Sum;

use super::aggregate::{Aggregate, Function};
use super::column_path::create_converter;
use crate::error::{ErrorCode, Result};

/// An estimate of what the allocator adds to each distinct value.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

/// A group's index in four bytes, and a value in the row format.
type DistinctValue = Box<[u8]>;

#[derive(Clone, Default)]
struct GroupState {
    value_count: i64,
    sum: Sum,
    extreme: Option<OwnedRow>,
}

pub(super) struct Accumulator {
    /// For the functions that compare their operands.
    converter: Option<RowConverter>,
    groups: Vec<GroupState>,
    extreme_bytes: usize,
    distinct_values: HashSet<DistinctValue>,
    distinct_bytes: usize,
}

impl Accumulator {
    pub fn new(aggregate: &Aggregate) -> Self {
        let is_arithmetic = matches!(
            aggregate.function,
            Function::Count | Function::Sum | Function::Avg
        );
        let types = aggregate
            .operands
            .iter()
            .map(|operand| operand.field.data_type());
        Self {
            converter: (aggregate.is_distinct || !is_arithmetic).then(|| create_converter(types)),
            groups: Vec::new(),
            extreme_bytes: 0,
            distinct_values: HashSet::default(),
            distinct_bytes: 0,
        }
    }

    /// Adds each row of `batch` to the group that `group_indexes` has for it.
    pub fn add_rows(
        &mut self,
        aggregate: &Aggregate,
        batch: &RecordBatch,
        group_indexes: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize(group_count, GroupState::default());
        let columns: Vec<_> = aggregate
            .operands
            .iter()
            .map(|operand| operand.read_comparable_values(batch))
            .collect::<Result<_>>()?;
        let nulls = columns.iter().fold(None, |nulls, column| {
            NullBuffer::union(nulls.as_ref(), column.logical_nulls().as_ref())
        });
        let converter = self.converter.as_ref();
        let rows = converter
            .map(|converter| converter.convert_columns(&columns))
            .transpose()?;
        let preferred = if matches!(aggregate.function, Function::Min | Function::MinBy) {
            Ordering::Less
        } else {
            Ordering::Greater
        };
        let mut distinct_value = Vec::new();
        for (row, &group_index) in group_indexes.iter().enumerate() {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                continue;
            }
            let group = &mut self.groups[group_index];
            let value = rows.as_ref().map(|rows| rows.row(row));
            if let Some(value) = value.filter(|_| aggregate.is_distinct) {
                distinct_value.clear();
                distinct_value.extend_from_slice(&(group_index as u32).to_le_bytes());
                distinct_value.extend_from_slice(value.data());
                if !self.distinct_values.contains(&distinct_value[..]) {
                    self.distinct_values.insert(distinct_value[..].into());
                    group.value_count += 1;
                    self.distinct_bytes += distinct_value.len() + ALLOCATION_OVERHEAD_BYTES;
                }
                continue;
            }
            group.value_count += 1;
            // The value follows the rank in the row format, so it decides between equal ranks.
            if let Some(value) = value {
                if group
                    .extreme
                    .as_ref()
                    .is_none_or(|extreme| value.cmp(&extreme.row()) == preferred)
                {
                    let previous = group.extreme.replace(value.owned());
                    self.extreme_bytes += value.data().len();
                    self.extreme_bytes -= previous.map_or(0, |row| row.as_ref().len());
                }
            } else if let (Function::Sum | Function::Avg, Some(values)) =
                (aggregate.function, columns.last())
            {
                let value = Sum::from_rows(values.as_ref(), row..row + 1)
                    .map_err(|error| ErrorCode::UnsupportedColumn.with_message(error))?;
                group.sum = group.sum.combine(value);
            }
        }
        Ok(())
    }

    /// Returns the bytes of the values that the extremes of the groups hold.
    pub fn count_held_bytes(&self) -> usize {
        self.extreme_bytes
    }

    /// Returns the bytes of the state that is no part of the answer.
    pub fn count_state_bytes(&self) -> usize {
        self.groups.len() * size_of::<GroupState>()
            + self.distinct_values.capacity() * size_of::<DistinctValue>()
            + self.distinct_bytes
    }

    pub fn finish(mut self, aggregate: &Aggregate, group_count: usize) -> Result<ArrayRef> {
        self.groups.resize(group_count, GroupState::default());
        let (groups, output_type) = (self.groups.iter(), aggregate.field.data_type());
        if aggregate.function == Function::Count {
            return Ok(Arc::new(Int64Array::from_iter_values(
                groups.map(|group| group.value_count),
            )));
        }
        if let Some(converter) = &self.converter {
            let operands = aggregate.operands.iter();
            let nulls = Vec::from_iter(
                operands.map(|operand| new_null_array(operand.field.data_type(), 1)),
            );
            let null = converter.convert_columns(&nulls)?;
            let rows =
                groups.map(|group| group.extreme.as_ref().map_or(null.row(0), OwnedRow::row));
            return Ok(converter.convert_rows(rows)?.remove(nulls.len() - 1));
        }
        let overflow = || {
            let name = aggregate.field.name();
            ErrorCode::SumOverflow
                .with_message(format_args!("{name} exceeds the range of {output_type}"))
        };
        let scale = match aggregate
            .operands
            .last()
            .map(|operand| operand.field.data_type())
        {
            Some(DataType::Decimal128(_, scale)) => *scale,
            _ => 0,
        };
        if *output_type == DataType::Float64 {
            let results = groups.map(|group| {
                let divisor = if aggregate.function == Function::Avg {
                    group.value_count as f64
                } else {
                    1.0
                };
                match group.sum {
                    Sum::Null => Ok(None),
                    Sum::Float(sum) => Ok(Some(sum / divisor)),
                    Sum::Exact(sum) => Ok(Some(sum as f64 / 10_f64.powi(scale.into()) / divisor)),
                    Sum::Overflow => Err(overflow()),
                }
            });
            return Ok(Arc::new(results.collect::<Result<Float64Array>>()?));
        }
        let sums = groups.map(|group| match group.sum {
            Sum::Null => Ok(None),
            Sum::Exact(sum) => Ok(Some(sum)),
            Sum::Float(_) | Sum::Overflow => Err(overflow()),
        });
        let sums = sums
            .collect::<Result<Decimal128Array>>()?
            .with_precision_and_scale(DECIMAL128_MAX_PRECISION, scale)?;
        let options = CastOptions {
            safe: false,
            ..CastOptions::default()
        };
        let sums = sums
            .validate_decimal_precision(DECIMAL128_MAX_PRECISION)
            .and_then(|()| cast_with_options(&sums, output_type, &options));
        sums.map_err(|_| overflow())
    }
}

//! Keeps the scan of a file within the memory budget, by leaving out its largest columns.
//!
//! In the sampled rows, such a column has random values of its mean stored size. Trial encodings
//! then assume that no layout compresses it better than the present one.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, RecordBatch};
use arrow::compute::cast;
use lakeseek_parquet::FileScanner;
use lakeseek_source::{FieldType, TableSchema};
use lakeseek_types::KeySpec;
use rand::prelude::*;

use crate::clustering::{MemoryPool, estimate_read_bytes};
use crate::error::{LayoutError, Result};

/// Writers check the size of a page after about this many rows.
const PAGE_ROW_COUNT: u64 = 1_024;
/// A page is decompressed, decoded and copied.
const PAGE_COPY_COUNT: u64 = 8;

pub(super) struct ScanPlan {
    /// The columns to decode, in the order of the schema.
    pub field_ids: Vec<i32>,
    pub memory_bytes: u64,
    /// The index in the schema, and the stored bytes per row, of each other column.
    omitted_columns: Vec<(usize, u64)>,
}

impl ScanPlan {
    pub fn new(
        scanner: &FileScanner,
        schema: &TableSchema,
        key: KeySpec,
        memory: &MemoryPool,
    ) -> Result<Self> {
        let (file_schema, leaf_ranges) = (
            scanner.arrow_schema(),
            scanner.file_schema().list_leaf_ranges(),
        );
        let largest_group = scanner.row_groups().iter().max_by_key(|group| {
            group
                .chunks
                .iter()
                .map(|chunk| chunk.end - chunk.start)
                .sum::<u64>()
        });
        let mut plan = Self {
            field_ids: schema.field_ids(),
            memory_bytes: estimate_read_bytes(scanner.size_bytes(), 0),
            omitted_columns: Vec::new(),
        };
        let Some(group) = largest_group else {
            return Ok(plan);
        };
        let (row_count, mut omissible) = ((group.rows.end - group.rows.start).max(1), Vec::new());
        for (index, field) in schema.fields.iter().enumerate() {
            let projection = schema.plan_projection(&file_schema, &[field.id])?;
            let leaves = projection
                .source_columns()
                .iter()
                .flat_map(|&column| leaf_ranges[column].clone());
            let stored_bytes: u64 = leaves
                .map(|leaf| group.chunks[leaf].end - group.chunks[leaf].start)
                .sum();
            let page_bytes = stored_bytes.min(stored_bytes / row_count * PAGE_ROW_COUNT);
            let memory_bytes = stored_bytes + PAGE_COPY_COUNT * page_bytes;
            plan.memory_bytes += memory_bytes;
            if key.find_part(field.id).is_none()
                && matches!(field.field_type, FieldType::String | FieldType::Binary)
            {
                omissible.push((memory_bytes, index, stored_bytes / row_count));
            }
        }
        omissible.sort_unstable();
        while plan.memory_bytes > memory.get_capacity_bytes() {
            let Some((memory_bytes, index, value_bytes)) = omissible.pop() else {
                return Err(LayoutError::InvalidOptions(format!(
                    "a row group of {} is too large to sample within --memory",
                    scanner.path()
                )));
            };
            plan.memory_bytes -= memory_bytes;
            plan.field_ids.retain(|&id| id != schema.fields[index].id);
            plan.omitted_columns.push((index, value_bytes));
        }
        plan.omitted_columns.sort_unstable();
        Ok(plan)
    }

    pub fn is_complete(&self) -> bool {
        self.omitted_columns.is_empty()
    }

    /// Adds the omitted columns to `rows`, which have `field_ids`.
    pub fn complete_rows(&self, schema: &TableSchema, rows: RecordBatch) -> Result<RecordBatch> {
        if self.is_complete() {
            return Ok(rows);
        }
        let full_schema = schema.build_arrow_schema(&schema.field_ids())?;
        let (mut columns, mut random) = (rows.columns().to_vec(), rand::rng());
        for &(index, value_bytes) in &self.omitted_columns {
            // ASCII is valid text, and takes 7 bits a character when compressed.
            let mut generate_value = |_| {
                let mut value = vec![0; (value_bytes * 8 / 7) as usize];
                random.fill_bytes(&mut value);
                value.iter_mut().for_each(|byte| *byte &= 0x7f);
                value
            };
            let values: ArrayRef = Arc::new(BinaryArray::from_iter_values(
                (0..rows.num_rows()).map(&mut generate_value),
            ));
            columns.insert(index, cast(&values, full_schema.field(index).data_type())?);
        }
        Ok(RecordBatch::try_new(full_schema, columns)?)
    }
}

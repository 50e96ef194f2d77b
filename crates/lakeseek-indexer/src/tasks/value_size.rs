//! The estimate of included values, on which the leader's samples and the workers' reports agree.

use lakeseek_metadata::IndexDefinition;
use lakeseek_parquet::FileScanner;
use lakeseek_source::{SchemaError, TableSchema};

/// What a row's file id and position take in a block.
const ROW_OVERHEAD_BYTES: u64 = 4;

/// Estimates the size of a file's rows in value objects from its footer.
pub(crate) fn estimate_value_bytes(
    scanner: &FileScanner,
    schema: &TableSchema,
    definition: &IndexDefinition,
) -> Result<u64, SchemaError> {
    let field_ids = definition
        .order_field_id
        .into_iter()
        .chain(definition.iter_included_ids());
    let projection = schema.plan_projection(&scanner.arrow_schema(), &Vec::from_iter(field_ids))?;
    let leaf_ranges = scanner.file_schema().list_leaf_ranges();
    let mut size_bytes = 0_u64;
    for group in scanner.row_groups() {
        let columns = projection.source_columns().iter();
        let chunks = columns.flat_map(|column| &group.chunks[leaf_ranges[*column].clone()]);
        let overhead_bytes = (group.rows.end - group.rows.start).saturating_mul(ROW_OVERHEAD_BYTES);
        size_bytes = chunks.map(|chunk| chunk.end - chunk.start).fold(
            size_bytes.saturating_add(overhead_bytes),
            u64::saturating_add,
        );
    }
    Ok(size_bytes)
}

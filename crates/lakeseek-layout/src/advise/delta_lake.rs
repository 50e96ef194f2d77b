//! The settings with which other engines write the shared layout in a Delta Lake table.

use lakeseek_source::TableState;
use serde::Serialize;

use super::AdviseOptions;
use super::recipes::quote_python_string;
use crate::configuration::TableConfiguration;
use crate::writer::MAX_PAGED_DICTIONARY_BYTES;

#[derive(Clone, Debug, Serialize)]
pub struct DeltaLakeRecipes {
    /// Rewrites the table with the Python package `deltalake`.
    pub deltalake_script: String,
    /// For writers that are based on parquet-java, such as Spark.
    pub parquet_options: Vec<(&'static str, String)>,
}

impl DeltaLakeRecipes {
    pub(super) fn new(
        options: &AdviseOptions,
        table: &TableState,
        location: &str,
        configuration: &TableConfiguration,
    ) -> Self {
        let (row_group, file_bytes) = (configuration.row_group, configuration.compute_file_bytes());
        let row_count = row_group.row_count;
        let page_rows = row_group.compute_page_rows().unwrap_or(row_count);
        // deltalake refuses to order by a partition column.
        let partition_fields = table
            .partition_specs
            .get(&table.default_spec_id)
            .into_iter()
            .flatten();
        let partition_ids = Vec::from_iter(partition_fields.filter_map(|field| field.source_id));
        let is_ordered = |name: &&str| {
            table
                .schema
                .find_by_name(name)
                .is_none_or(|field| !partition_ids.contains(&field.id))
        };
        let mut names = Vec::from_iter(options.writer.list_sort_columns().filter(is_ordered));
        if names.len() > 1 && options.writer.order_column.as_deref() == names.last().copied() {
            names.pop();
        }
        let columns = Vec::from_iter(names.into_iter().map(quote_python_string)).join(", ");
        let location = quote_python_string(location);
        let numbers = [
            ("parquet.block.row.count.limit", row_count),
            ("parquet.page.row.count.limit", page_rows),
            ("parquet.dictionary.page.size", MAX_PAGED_DICTIONARY_BYTES),
        ];
        let numbers = numbers
            .into_iter()
            .map(|(name, value)| (name, value.to_string()));
        Self {
            // The Z-order of one column is its sort order. That of several keeps a key's rows together.
            deltalake_script: format!(
                r#"from deltalake import DeltaTable, WriterProperties

properties = WriterProperties(
    compression="ZSTD", max_row_group_size={row_count}, data_page_row_count_limit={page_rows},
    write_batch_size={page_rows}, dictionary_page_size_limit={MAX_PAGED_DICTIONARY_BYTES})
DeltaTable({location}).optimize.z_order(
    [{columns}], target_size={file_bytes}, writer_properties=properties)"#
            ),
            parquet_options: numbers.chain([("compression", "zstd".into())]).collect(),
        }
    }
}

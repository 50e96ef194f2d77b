//! The settings with which other engines write the shared layout in a Delta Lake table.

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
        location: &str,
        configuration: &TableConfiguration,
    ) -> Self {
        let (row_group, file_bytes) = (configuration.row_group, configuration.compute_file_bytes());
        let row_count = row_group.row_count;
        let page_rows = row_group.compute_page_rows().unwrap_or(row_count);
        let [location, key_column] =
            [location, &options.writer.key_column].map(quote_python_string);
        let numbers = [
            ("parquet.block.row.count.limit", row_count),
            ("parquet.page.row.count.limit", page_rows),
            ("parquet.dictionary.page.size", MAX_PAGED_DICTIONARY_BYTES),
        ];
        let numbers = numbers
            .into_iter()
            .map(|(name, value)| (name, value.to_string()));
        Self {
            // The Z-order of one column is its sort order.
            deltalake_script: format!(
                r#"from deltalake import DeltaTable, WriterProperties

properties = WriterProperties(
    compression="ZSTD", max_row_group_size={row_count}, data_page_row_count_limit={page_rows},
    write_batch_size={page_rows}, dictionary_page_size_limit={MAX_PAGED_DICTIONARY_BYTES})
DeltaTable({location}).optimize.z_order(
    [{key_column}], target_size={file_bytes}, writer_properties=properties)"#
            ),
            parquet_options: numbers.chain([("compression", "zstd".into())]).collect(),
        }
    }
}

//! Validates and describes an `[[indexes]]` section.

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use lakeseek_indexer::{IndexConfig, MAX_SHARD_COUNT};
use lakeseek_metadata::ConfiguredDefinition;

use super::Config;
use super::location::check_url_spelling;
use super::ranges::check_duration;

const MAX_NAME_LENGTH: usize = 128;
/// An indexer holds such a file in memory.
const MAX_COVERED_FILE_SIZE: ByteSize = ByteSize::mib(64);

impl Config {
    pub fn build_configured_definition(&self, index: &IndexConfig) -> ConfiguredDefinition {
        ConfiguredDefinition {
            catalog: index
                .catalog
                .as_ref()
                .and_then(|name| self.describe_catalog(name)),
            table: index.describe_table().unwrap_or_default(),
            reference: index.get_reference().into(),
            key_columns: index.key_columns.clone(),
            order_column: index.order_column.clone(),
            sum_columns: index.sum_columns.clone(),
            included_columns: index.included_columns.clone(),
        }
    }

    pub(super) fn validate_index(&self, index: &IndexConfig) -> anyhow::Result<()> {
        ensure!(
            (1..=MAX_NAME_LENGTH).contains(&index.name.len())
                && !index.name.starts_with('.')
                && index
                    .name
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte)),
            "name must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '_', '-' or '.', and not start with '.'"
        );
        match (
            &index.catalog,
            &index.table,
            &index.metadata_location,
            &index.delta_location,
        ) {
            (Some(catalog), Some(_), None, None) => {
                ensure!(
                    self.catalogs.contains_key(catalog),
                    "there is no [catalogs.{catalog}] section"
                );
            }
            (None, None, Some(location), None) => {
                check_url_spelling("metadata_location", location)?
            }
            (None, None, None, Some(location)) => {
                check_url_spelling("delta_location", location)?;
                ensure!(
                    index.get_reference() == "main",
                    "ref is {:?}, but a Delta Lake table has no branches or tags",
                    index.get_reference()
                );
            }
            _ => bail!("set either catalog and table, or metadata_location, or delta_location"),
        }
        ensure!(
            (0.0..=100.0).contains(&index.covering_rows_percent),
            "covering_rows_percent is {}; expected 0 to 100",
            index.covering_rows_percent
        );
        ensure!(
            index.covering_max_file_size <= MAX_COVERED_FILE_SIZE,
            "covering_max_file_size is {}; expected at most {MAX_COVERED_FILE_SIZE}",
            index.covering_max_file_size
        );
        if let Some(count) = index.min_shard_count {
            ensure!(
                count.is_power_of_two() && count <= MAX_SHARD_COUNT,
                "min_shard_count is {count}; expected a power of two up to {MAX_SHARD_COUNT}"
            );
        }
        ensure!(
            index.max_included_percent > 0.0,
            "max_included_percent is {}; expected a positive number",
            index.max_included_percent
        );
        for (setting, columns) in [
            ("sum_columns", &index.sum_columns),
            ("included_columns", &index.included_columns),
        ] {
            for (position, column) in columns.iter().enumerate() {
                ensure!(
                    !columns[..position].contains(column),
                    "{setting} lists {column:?} twice"
                );
            }
        }
        check_duration("poll_interval", index.poll_interval, "1ms", "24h")
    }
}

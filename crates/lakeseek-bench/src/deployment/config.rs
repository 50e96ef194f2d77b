//! The nodes' configuration file.

use anyhow::Result;
use lakeseek_storage::StorageConfig;
use toml::{Table, Value};

use super::{INDEX_NAME, INDEX_STORE_URL, OTHER_INDEX_NAME};
use crate::table::{CATALOG_NAME, TABLE_NAME, TableEndpoints};

/// Renders the configuration. Each of `settings` overrides it, and their `index` table applies to
/// the index definition.
pub fn render_config(
    endpoints: &TableEndpoints,
    cache_bytes: u64,
    settings: &[Table],
) -> Result<String> {
    let cache_size = format!("{}KiB", cache_bytes / 1024);
    let catalog_uri = endpoints.catalog_uri.as_str();
    let mut config = toml::toml! {
        index_store = INDEX_STORE_URL
        cache_size = cache_size

        [catalogs.lake]
        type = "sql"
        uri = catalog_uri

        [index]
        name = INDEX_NAME
        catalog = CATALOG_NAME
        table = TABLE_NAME
        key_column = "listener_id"
        order_column = "played_at"
    };
    let storage = StorageConfig::with_placeholder_keys(&endpoints.storage_endpoint);
    config.insert("storage".into(), Value::try_from(storage)?);
    for setting in settings {
        merge_tables(&mut config, setting);
    }
    let mut indexes = Vec::from_iter(config.remove("index"));
    // An empty list is the default, and builds that lack the setting reject its key.
    for index in indexes.iter_mut().filter_map(Value::as_table_mut) {
        if index.contains_key("delta_location") {
            index.retain(|key, _| key != "catalog" && key != "table");
        }
        index.retain(|_, value| !value.as_array().is_some_and(Vec::is_empty));
    }
    config.insert("indexes".into(), indexes.into());
    Ok(toml::to_string(&config)?)
}

/// Returns the section of a second index of the table.
pub fn build_other_index(key_column: &str) -> Table {
    toml::toml! {
        [[indexes]]
        name = OTHER_INDEX_NAME
        catalog = CATALOG_NAME
        table = TABLE_NAME
        key_column = key_column
        order_column = "played_at"
    }
}

fn merge_tables(target: &mut Table, source: &Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(Value::Table(target)), Value::Table(source)) => merge_tables(target, source),
            _ => drop(target.insert(key.clone(), value.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_override_the_node_and_the_index() {
        let endpoints = TableEndpoints {
            storage_endpoint: "http://127.0.0.1:1".into(),
            catalog_uri: "sqlite:///catalog.db".into(),
        };
        let settings = ["cache_size = '1MiB'", "index.order_column = 'ms_played'"]
            .map(|text| text.parse().unwrap());
        let config: Table = render_config(&endpoints, 4096, &settings)
            .unwrap()
            .parse()
            .unwrap();
        assert_eq!(config["cache_size"].as_str(), Some("1MiB"));
        assert_eq!(
            config["indexes"][0]["order_column"].as_str(),
            Some("ms_played")
        );
        assert_eq!(
            config["indexes"][0]["key_column"].as_str(),
            Some("listener_id")
        );
    }
}

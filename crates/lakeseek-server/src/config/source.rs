//! Chooses the implementation that reads the table of an index. No other part of a node knows the
//! table's format.

use std::sync::Arc;

use anyhow::bail;
use lakeseek_delta_lake::DeltaSource;
use lakeseek_iceberg::IcebergSource;
use lakeseek_iceberg::catalog::Catalog;
use lakeseek_indexer::IndexConfig;
use lakeseek_source::TableSource;
use lakeseek_storage::Storage;

use super::Config;

impl Config {
    /// Returns the source of the table of `index`, without contacting its catalog or store.
    pub async fn open_table_source(
        &self,
        index: &IndexConfig,
        storage: &Storage,
    ) -> anyhow::Result<Arc<dyn TableSource>> {
        let (storage, reference) = (storage.with_verified_reads(), index.reference.clone());
        if let Some(location) = &index.delta_location {
            return Ok(Arc::new(DeltaSource::new(&storage, location)));
        }
        if let Some(location) = &index.metadata_location {
            let source = IcebergSource::from_metadata_file(storage, location, reference);
            return Ok(Arc::new(source));
        }
        let catalog = index.catalog.as_ref();
        let catalog = catalog.and_then(|name| self.catalogs.get_key_value(name));
        let Some(((name, catalog), table)) = catalog.zip(index.table.as_ref()) else {
            bail!("index {:?} names no table", index.name);
        };
        let catalog = Catalog::connect(name, catalog, storage).await?;
        Ok(Arc::new(IcebergSource::from_catalog(
            catalog, table, reference,
        )))
    }
}

//! Loads the current state of one table.

use std::sync::Arc;

use lakeseek_storage::Storage;
use parking_lot::Mutex;

use crate::catalog::{Catalog, LoadedTable, read_metadata_file};
use crate::{TableError, TableState};

/// A branch or tag of a table. Clones share the last loaded state.
#[derive(Clone)]
pub struct TableSource {
    locator: Locator,
    /// The table's name in the catalog, or the location of its metadata file.
    name: String,
    reference: Option<String>,
    last_loaded: Arc<Mutex<Option<ParsedTable>>>,
}

#[derive(Clone)]
enum Locator {
    Catalog(Catalog),
    MetadataFile(Storage),
}

struct ParsedTable {
    table: LoadedTable,
    state: Arc<TableState>,
}

impl TableSource {
    /// `table` is `NAMESPACE.TABLE`. `reference` is a branch or tag; the default is `main`.
    pub fn from_catalog(
        catalog: Catalog,
        table: impl Into<String>,
        reference: Option<String>,
    ) -> Self {
        Self {
            locator: Locator::Catalog(catalog),
            name: table.into(),
            reference,
            last_loaded: Arc::default(),
        }
    }

    /// The file is read at every `load`, so overwriting it is a way to commit.
    pub fn from_metadata_file(
        storage: Storage,
        location: impl Into<String>,
        reference: Option<String>,
    ) -> Self {
        Self {
            locator: Locator::MetadataFile(storage),
            name: location.into(),
            reference,
            last_loaded: Arc::default(),
        }
    }

    /// Returns the current state: the same `Arc` as before if the metadata has not changed.
    pub async fn load(&self) -> Result<Arc<TableState>, TableError> {
        let table = match &self.locator {
            Locator::Catalog(catalog) => catalog.load_table(&self.name).await,
            Locator::MetadataFile(storage) => read_metadata_file(storage, &self.name).await,
        };
        let table = table.map_err(|error| TableError::Catalog {
            table: self.name.clone(),
            source: error.into(),
        })?;
        if let Some(last) = &*self.last_loaded.lock()
            && last.table.metadata_location == table.metadata_location
            && last.table.metadata == table.metadata
        {
            return Ok(last.state.clone());
        }
        let state = Arc::new(TableState::parse(
            &table.metadata_location,
            &table.metadata,
            self.reference.as_deref(),
        )?);
        *self.last_loaded.lock() = Some(ParsedTable {
            table,
            state: state.clone(),
        });
        Ok(state)
    }
}

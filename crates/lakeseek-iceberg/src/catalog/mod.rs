//! Iceberg catalogs: they resolve a table name to its current metadata and swap it atomically.
//!
//! Connections are opened on first use, so a catalog outage does not prevent start-up. Loading a
//! table never writes to the catalog. No operation is retried here, except once with a new token
//! after an authentication failure. Over a transport without integrity checks, a reply is used only
//! once a second one equals it.

mod config;
mod error;
mod glue;
mod http;
mod loaded_table;
mod metadata_files;
mod metadata_json;
mod other_metadata_files;
mod path_table;
mod postgres_uri;
mod reply_check;
mod rest;
mod sql;
mod sql_pool;
mod sql_uri;
mod unsupported;
mod verification;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

pub use config::{CatalogConfig, GlueCatalogConfig, RestCatalogConfig, SqlCatalogConfig};
pub use error::CatalogError;
use glue::GlueCatalog;
use iceberg::spec::TableMetadata;
use iceberg::{TableRequirement, TableUpdate};
use lakeseek_storage::Storage;
pub use loaded_table::LoadedTable;
use metadata_files::MetadataHeader;
pub use metadata_files::{parse_metadata_version, read_metadata_file};
use parking_lot::Mutex;
pub(crate) use path_table::PathTable;
use reply_check::ReplyChecks;
use rest::RestCatalog;
use sql::SqlCatalog;
pub use unsupported::{OtherFormat, describe_unsupported_catalog};

pub const DELETE_AFTER_COMMIT_PROPERTY: &str = "write.metadata.delete-after-commit.enabled";

/// A conditional change to a table's metadata.
#[derive(serde::Serialize)]
pub struct MetadataCommit<'a> {
    #[serde(skip)]
    pub base_location: &'a str,
    /// Its schema fields may be packed.
    #[serde(skip)]
    pub base: &'a TableMetadata,
    #[serde(skip)]
    pub base_json: &'a [u8],
    /// What a REST catalog checks. A SQL catalog requires that `base_location` is still current.
    pub requirements: Vec<TableRequirement>,
    pub updates: Vec<TableUpdate>,
}

/// What is known about a [`MetadataCommit`]. After an error, nothing is.
pub enum CommitOutcome {
    Applied {
        /// The new metadata or a later version.
        table: LoadedTable,
        /// The metadata files that left the log, if the table's properties ask to delete them.
        expired_locations: Vec<String>,
    },
    /// Another commit replaced the base, so this one was not applied and cannot be.
    Superseded {
        /// The metadata file that was written for it, if any.
        unused_location: Option<String>,
    },
    /// The catalog reported a conflict, as it also does for the repetition of an applied request.
    ReportedConflict,
}

/// A handle to one catalog. Clones share connections and cached metadata.
#[derive(Clone)]
pub struct Catalog {
    backend: Arc<Backend>,
    storage: Storage,
    last_loaded: Arc<Mutex<HashMap<String, LoadedTable>>>,
    reply_checks: Arc<ReplyChecks>,
}

enum Backend {
    Sql(SqlCatalog),
    Glue(Box<GlueCatalog>),
    Rest(Arc<RestCatalog>),
}

impl Catalog {
    /// Validates `config` without contacting the catalog. `storage` reads and writes the metadata
    /// files of SQL and Glue catalogs, and receives the credentials that a REST catalog vends.
    pub async fn connect(
        name: &str,
        config: &CatalogConfig,
        storage: Storage,
    ) -> Result<Self, CatalogError> {
        let storage = storage.with_verified_reads();
        let backend = match config {
            CatalogConfig::Sql(config) => {
                Backend::Sql(SqlCatalog::new(name, config, storage.clone())?)
            }
            CatalogConfig::Glue(config) => {
                Backend::Glue(Box::new(GlueCatalog::new(name, config, storage.clone())?))
            }
            CatalogConfig::Rest(config) => {
                Backend::Rest(Arc::new(RestCatalog::new(name, config, &storage)?))
            }
        };
        Ok(Self {
            backend: Arc::new(backend),
            storage,
            last_loaded: Arc::default(),
            reply_checks: Arc::default(),
        })
    }

    /// Returns whether a commit needs only its requirements, and not its base, to be current.
    pub fn accepts_outdated_base(&self) -> bool {
        self.is_rest()
    }

    pub(crate) fn is_rest(&self) -> bool {
        matches!(*self.backend, Backend::Rest(_))
    }

    /// Returns a handle with verified reads.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Returns the current metadata of `table` (`NAMESPACE.TABLE`), for polling. The catalog is
    /// always asked, but unchanged metadata is rarely transferred again. The metadata file replaces a
    /// REST reply that has other field ids.
    pub async fn load_table(&self, table: &str) -> Result<LoadedTable, CatalogError> {
        let cached = self.last_loaded.lock().get(table).cloned();
        let loaded = self.load_changed_table(table, cached).await?;
        let file = self.find_differing_file(table, &loaded).await?;
        Ok(file.unwrap_or(loaded))
    }

    /// As [`Self::load_table`], but relies on no ETag. Commits and deletions build on this. It fails
    /// for a reply with other field ids, because the server would store those in a commit.
    pub async fn reload_table(&self, table: &str) -> Result<LoadedTable, CatalogError> {
        let mut cached = self.last_loaded.lock().get(table).cloned();
        cached.iter_mut().for_each(LoadedTable::clear_validators);
        let loaded = self.load_changed_table(table, cached).await?;
        match self.find_differing_file(table, &loaded).await? {
            Some(file) => Err(CatalogError::RenumberedFields {
                table: table.to_owned(),
                location: file.metadata_location,
            }),
            None => Ok(loaded),
        }
    }

    async fn find_differing_file(
        &self,
        table: &str,
        loaded: &LoadedTable,
    ) -> Result<Option<LoadedTable>, CatalogError> {
        if !self.is_rest() {
            return Ok(None);
        }
        let checks = &self.reply_checks;
        Box::pin(checks.find_differing_file(&self.storage, table, loaded)).await
    }

    /// Neither caches the table nor requests credentials for it.
    pub(crate) async fn fetch_table(
        &self,
        table: &str,
        cached: Option<LoadedTable>,
    ) -> Result<LoadedTable, CatalogError> {
        let name = TableName::parse(table)?;
        match &*self.backend {
            Backend::Sql(catalog) => catalog.load_table(name, cached).await,
            Backend::Glue(catalog) => catalog.load_table(name, cached).await,
            Backend::Rest(catalog) => catalog.load_table(name, cached).await,
        }
    }

    async fn load_changed_table(
        &self,
        table: &str,
        cached: Option<LoadedTable>,
    ) -> Result<LoadedTable, CatalogError> {
        let name = TableName::parse(table)?;
        let result = self.fetch_table(table, cached.clone()).await;
        if let Err(CatalogError::ReadRestricted { .. }) = result {
            self.last_loaded.lock().remove(table);
        }
        let loaded = result?;
        let has_changed = cached.is_none_or(|cached| !cached.has_same_bytes(&loaded));
        match &*self.backend {
            Backend::Rest(catalog) => {
                catalog
                    .check_vended_credentials(name, &loaded, has_changed)
                    .await?;
            }
            // A SQL catalog keeps views among its tables.
            _ if has_changed && MetadataHeader::parse(&loaded).view_uuid.is_some() => {
                return Err(CatalogError::IsView(table.to_owned()));
            }
            _ => {}
        }
        self.cache_table(table, &loaded);
        Ok(loaded)
    }

    /// Identifies the directories of `table` for which this handle has vended credentials.
    pub(crate) fn get_vended_hash(&self, table: &str) -> Option<u64> {
        match &*self.backend {
            Backend::Rest(catalog) => catalog.get_vended_hash(table),
            _ => None,
        }
    }

    /// A renewal that fails or is cancelled is repeated in the background.
    pub(crate) async fn renew_vended_credentials(&self, table: &str) {
        if let (Backend::Rest(catalog), Ok(name)) = (&*self.backend, TableName::parse(table))
            && catalog.request_refresh(name)
        {
            let _ = catalog.refresh_credentials(name).await;
        }
    }

    pub(crate) fn stop_vending(&self) {
        if let Backend::Rest(catalog) = &*self.backend {
            catalog.stop_vending();
        }
    }

    /// Creates `namespace` unless it exists. For a SQL catalog, also creates the SQLite file and
    /// the catalog's own tables.
    pub async fn create_namespace(&self, namespace: &str) -> Result<(), CatalogError> {
        match &*self.backend {
            Backend::Sql(catalog) => catalog.create_namespace(namespace).await,
            Backend::Glue(catalog) => catalog.create_namespace(namespace).await,
            Backend::Rest(catalog) => catalog.create_namespace(namespace).await,
        }
    }

    /// Adds an existing table to the catalog, creating its namespace if necessary.
    pub async fn register_table(
        &self,
        table: &str,
        metadata_location: &str,
    ) -> Result<(), CatalogError> {
        let name = TableName::parse(table)?;
        self.add_to_namespace(name, self.register_in_namespace(name, metadata_location))
            .await
    }

    /// Runs `addition` even if the namespace cannot be created, because that is a separate
    /// privilege, which many catalogs check before they look for the namespace.
    async fn add_to_namespace(
        &self,
        name: TableName<'_>,
        addition: impl Future<Output = Result<(), CatalogError>>,
    ) -> Result<(), CatalogError> {
        let creation = self.create_namespace(name.namespace).await;
        match (addition.await, creation) {
            (Err(error), Err(cause)) if error.may_mean_missing_namespace() => Err(cause),
            (result, _) => result,
        }
    }

    /// The namespace of `name` must exist.
    async fn register_in_namespace(
        &self,
        name: TableName<'_>,
        metadata_location: &str,
    ) -> Result<(), CatalogError> {
        match &*self.backend {
            Backend::Sql(catalog) => catalog.register_table(name, metadata_location).await,
            Backend::Glue(catalog) => catalog.register_table(name, metadata_location).await,
            Backend::Rest(catalog) => catalog.register_table(name, metadata_location).await,
        }
    }

    /// Removes `table` from the catalog and leaves its files.
    pub async fn drop_table(&self, table: &str) -> Result<(), CatalogError> {
        let name = TableName::parse(table)?;
        match &*self.backend {
            Backend::Sql(catalog) => catalog.drop_table(name).await,
            Backend::Glue(catalog) => catalog.drop_table(name).await,
            Backend::Rest(catalog) => catalog.drop_table(name).await,
        }
    }

    /// Creates an empty table, and its namespace if necessary.
    pub async fn create_table(
        &self,
        table: &str,
        metadata: &TableMetadata,
    ) -> Result<(), CatalogError> {
        let name = TableName::parse(table)?;
        let creation = async {
            if let Backend::Rest(catalog) = &*self.backend {
                return catalog.create_table(name, metadata).await;
            }
            let written =
                metadata_files::write_metadata_file(&self.storage, metadata, None, 0).await?;
            self.register_in_namespace(name, &written.metadata_location)
                .await
        };
        self.add_to_namespace(name, creation).await
    }

    pub async fn commit_table(
        &self,
        table: &str,
        commit: MetadataCommit<'_>,
    ) -> Result<CommitOutcome, CatalogError> {
        let name = TableName::parse(table)?;
        let outcome = match &*self.backend {
            Backend::Sql(catalog) => catalog.commit_table(name, commit).await?,
            Backend::Glue(catalog) => catalog.commit_table(name, commit).await?,
            Backend::Rest(catalog) => catalog.commit_table(name, commit).await?,
        };
        if let CommitOutcome::Applied { table: loaded, .. } = &outcome {
            self.cache_table(table, loaded);
        }
        Ok(outcome)
    }

    fn cache_table(&self, table: &str, loaded: &LoadedTable) {
        self.last_loaded
            .lock()
            .insert(table.to_owned(), loaded.clone());
    }
}

/// A table name split at its last dot. The levels of `namespace` are separated by dots.
#[derive(Clone, Copy)]
struct TableName<'a> {
    namespace: &'a str,
    table: &'a str,
}

impl<'a> TableName<'a> {
    fn parse(name: &'a str) -> Result<Self, CatalogError> {
        match name.rsplit_once('.') {
            Some((namespace, table)) if !name.split('.').any(str::is_empty) => {
                Ok(Self { namespace, table })
            }
            _ => Err(CatalogError::InvalidTableName(name.to_owned())),
        }
    }

    fn to_restriction_error(self, restriction: String) -> CatalogError {
        CatalogError::ReadRestricted {
            table: self.to_string(),
            restriction,
        }
    }

    fn to_not_found_error(self, catalog: &str) -> CatalogError {
        CatalogError::TableNotFound {
            catalog: catalog.to_owned(),
            table: self.to_string(),
        }
    }
}

impl fmt::Display for TableName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.namespace, self.table)
    }
}

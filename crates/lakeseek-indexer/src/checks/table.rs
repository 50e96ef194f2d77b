//! Checks that an index's table loads, has the configured columns and readable files, and is the
//! one that the index store has under the index's name.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{anyhow, bail};
use lakeseek_metadata::{ConfiguredDefinition, IndexDefinition, SourceRecord, VersionManifest};
use lakeseek_source::{LoadFailure, TableError, TableReader, TableSource, TableState};
use lakeseek_storage::{Location, RejectionKind, Storage, StorageError};

use super::{CheckError, retry_check};
use crate::config::IndexConfig;
use crate::definition::{check_index_location, describe_overlap, resolve_definition};
use crate::error::IndexingError;
use crate::leader::included::{check_budget, exclude_oversized_columns, list_sample_tasks};
use crate::sort_columns::StoredColumns;

pub struct TableCheck {
    pub index: IndexConfig,
    pub definition: ConfiguredDefinition,
    pub source: Arc<dyn TableSource>,
    pub storage: Storage,
    pub index_store: String,
    pub data_directory: Option<PathBuf>,
    /// Whether it also fails for columns that the index can do without.
    pub is_strict: bool,
    /// Whether the stored index may have another key column or order column.
    pub allows_column_change: bool,
}

impl TableCheck {
    /// Returns the table's current state. A column that was renamed after the index was built passes.
    pub async fn run(&self) -> Result<Arc<TableState>, CheckError> {
        retry_check(|| self.run_once()).await
    }

    async fn run_once(&self) -> Result<Arc<TableState>, CheckError> {
        let (storage, source) = (&self.storage, &self.source);
        let table = source.load().await.map_err(classify_error)?;
        self.check_locations(&table)
            .map_err(CheckError::Overlapping)?;
        let configured = &self.definition;
        let (index_store, name) = (&self.index_store, &self.index.name);
        let stored = StoredColumns::read(storage, index_store, name).await;
        let latest = &stored.latest;
        if let Ok(Some(record)) =
            SourceRecord::read(storage, index_store, name, latest.as_ref()).await
        {
            let resolved = source.get_resolved_address(index_store);
            record
                .check_configuration(configured, resolved.as_deref(), &table.table_uuid)
                .map_err(|error| CheckError::OtherSource(error.into()))?;
        }
        let resolver = stored.build_resolver(&self.index, &table);
        let established = (!self.is_strict).then_some(&[][..]);
        let definition = match resolve_definition(configured, &resolver, established) {
            // The leader decides, because a node's disk may have the field id.
            Err(IndexingError::AmbiguousColumn(_)) if !self.is_strict => None,
            result => Some(result.map_err(|error| CheckError::Misconfigured(error.into()))?),
        };
        if let Some(manifest) = latest.as_ref().filter(|_| !self.allows_column_change) {
            manifest
                .definition
                .check_settings(configured, &table.schema)
                .map_err(|error| CheckError::Misconfigured(error.into()))?;
        }
        table
            .check_file_access(storage)
            .await
            .map_err(classify_error)?;
        if let Some(definition) = definition.filter(|_| self.is_strict) {
            self.check_included_budget(&table, &definition, latest.as_ref())
                .await?;
        }
        Ok(table)
    }

    /// Fails if the index would omit included columns because of their size.
    async fn check_included_budget(
        &self,
        table: &TableState,
        definition: &IndexDefinition,
        latest: Option<&VersionManifest>,
    ) -> Result<(), CheckError> {
        let convert_error = |error: IndexingError| CheckError::Misconfigured(error.into());
        let latest = latest.filter(|latest| latest.table_uuid == table.table_uuid);
        let (mut limited, earlier) = (definition.clone(), latest.map(|latest| &latest.definition));
        exclude_oversized_columns(&mut limited, latest, earlier.into_iter(), &self.index);
        if let Some(percent) = limited.excluded_percent {
            let max_percent = self.index.max_included_percent;
            return Err(convert_error(IndexingError::IncludedBudget {
                percent,
                max_percent,
            }));
        }
        if definition.included_columns.is_none()
            || earlier.is_some_and(|built| built.has_same_fields(definition))
        {
            return Ok(());
        }
        let reader = TableReader::new(self.storage.clone());
        let tasks = list_sample_tasks(&reader, table, definition)
            .await
            .map_err(classify_error)?;
        let check = check_budget(
            &self.storage,
            &self.index,
            &table.schema,
            definition,
            &tasks,
        );
        check.await.map_err(convert_error)
    }

    /// The table, the index store and the data directory each have a cleanup that deletes unknown files.
    fn check_locations(&self, table: &TableState) -> anyhow::Result<()> {
        check_index_location(&self.storage, &self.index_store, table)?;
        let location = self.data_directory.as_deref().map(Location::from_path);
        match location.and_then(|location| describe_overlap(&self.storage, &location, table)) {
            Some(overlap) => bail!("--data-dir {overlap}; choose another directory"),
            None => Ok(()),
        }
    }
}

fn classify_error(error: TableError) -> CheckError {
    let storage_error = match &error {
        TableError::Storage { source, .. } => &**source,
        TableError::Catalog { source, kind, .. } => match (source.downcast_ref(), kind) {
            (Some(source), _) => source,
            (_, LoadFailure::Transient | LoadFailure::Throttled) => {
                return CheckError::Unreachable(error.into());
            }
            _ => return CheckError::Misconfigured(error.into()),
        },
        TableError::UnknownReference { .. } => return CheckError::Misconfigured(error.into()),
        _ => return CheckError::UnreadableSnapshot(error.into()),
    };
    match storage_error {
        StorageError::Rejected {
            kind: RejectionKind::Denied | RejectionKind::Archived,
            ..
        } => {
            CheckError::Misconfigured(anyhow!(error).context(
                "the store refuses the credentials, or they may not read the table's files",
            ))
        }
        StorageError::NotFound { .. }
        | StorageError::Rejected {
            kind: RejectionKind::MissingBucket,
            ..
        } if error.get_unreadable_file().is_some() => CheckError::UnreadableSnapshot(
            anyhow!(error)
                .context("a file is missing; if the table was moved, set storage.path_mappings"),
        ),
        StorageError::NotFound { .. }
        | StorageError::Rejected {
            kind: RejectionKind::MissingBucket,
            ..
        }
        | StorageError::InvalidUrl { .. }
        | StorageError::InvalidConfig { .. } => CheckError::Misconfigured(error.into()),
        _ => CheckError::Unreachable(error.into()),
    }
}

//! The operator's side of a hold: lists the keys whose rows may return, and records an acceptance.

use std::collections::BTreeMap;

use lakeseek_table::catalog::CatalogConfig;
use std::sync::Arc;

use lakeseek_cluster::read_head;
use lakeseek_metadata::{
    Approval, ConfiguredDefinition, IndexPaths, ServedRecord, ServedRecords, SnapshotRef,
    SourceError, SourceRecord,
};
use lakeseek_storage::Storage;
use lakeseek_table::{Ancestry, Descent, TableState};

use super::check::RollbackCheck;
use super::restored_keys::RestoredKeyScan;
use crate::definition::open_table_source;
use crate::error::{IndexingError, Result};
use crate::{IndexConfig, RollbackPolicy};

/// A state of a table that its index does not follow without an acceptance.
pub struct PendingRollback {
    check: RollbackCheck,
    record: ServedRecord,
    table: Arc<TableState>,
    ancestry: Ancestry,
}

impl PendingRollback {
    /// Compares the table with what was last served. It needs the stores, but no running node.
    pub async fn find(
        index_store: &str,
        configured: &ConfiguredDefinition,
        catalogs: &BTreeMap<String, CatalogConfig>,
        index: &IndexConfig,
        storage: &Storage,
    ) -> Result<Option<Self>> {
        if index.rollback_policy == RollbackPolicy::Follow {
            return Ok(None);
        }
        let head = read_head(storage, index_store, &index.name).await?;
        let storage = storage.with_verified_reads();
        let source = open_table_source(catalogs, index, storage.clone()).await?;
        let table = source.load().await?;
        if let Some(record) = SourceRecord::read(&storage, index_store, &index.name, None).await? {
            let resolved = source.get_resolved_address(index_store);
            (record.check_configuration(configured, resolved.as_deref(), &table.table_uuid))
                .map_err(SourceError::from)?;
        }
        let incarnation = head.map_or(0, |head| head.incarnation);
        let paths = IndexPaths::new(index_store, &index.name, incarnation);
        let mut check = RollbackCheck::new(index, &storage, paths, std::env::temp_dir());
        let head_version = head.and_then(|head| head.get_newest_version());
        let (mut records, served_version) = check
            .load_records(ServedRecords::default(), head_version)
            .await?;
        let table_ref = check.build_table_ref(&table);
        records.record_lost_version(&table_ref, served_version);
        let Some(record) = records.find(&table_ref).cloned() else {
            return Ok(None);
        };
        if check.compare_with_approval(&table, record.approval).await? == Descent::Descends {
            return Ok(None);
        }
        let ancestry = check.find_hold(&table, &record).await?;
        Ok(ancestry.map(|ancestry| Self {
            check,
            record,
            table,
            ancestry,
        }))
    }

    pub fn served_snapshot_id(&self) -> Option<i64> {
        Some(
            self.record
                .snapshot
                .filter(|_| !self.record.is_incomplete)?
                .id,
        )
    }

    pub fn table_snapshot_id(&self) -> Option<i64> {
        Some(self.table.snapshot.as_ref()?.snapshot_id)
    }

    /// Lists the keys whose rows may return, as requests spell them. Returns `None` if the objects
    /// of the served version no longer exist.
    pub async fn list_restored_keys(&mut self) -> Result<Option<Vec<String>>> {
        let (reader, table) = (self.check.reader.clone(), &self.table);
        let restoration =
            self.check
                .find_restoration(table, self.record.version, &self.ancestry, true, true);
        let Some((served, restoration)) = restoration.await? else {
            return Ok(None);
        };
        let scan = RestoredKeyScan {
            reader: &reader,
            schema: &table.schema,
            key_field_id: served.definition.key_field_id,
        };
        let replaced_files = restoration.list_replaced_files(&reader, table).await?;
        let keys = scan.list_keys(&restoration.files, &replaced_files).await?;
        let key_type = served
            .schema
            .find_by_id(scan.key_field_id)
            .and_then(|field| field.key_type());
        let mut texts: Vec<_> = keys
            .iter()
            .filter_map(|key| key_type?.format_key(key))
            .collect();
        texts.sort_unstable();
        Ok(Some(texts))
    }

    /// Lets the index follow the reviewed snapshot and its descendants, but no later rollback.
    pub async fn accept(&self) -> Result<()> {
        let snapshot = self.table.snapshot.as_ref().map(SnapshotRef::from);
        let url = self.check.paths.served_records_url();
        let accept = |records: &mut ServedRecords| {
            records.insert(self.record.clone());
            let stored = records.find_mut(&self.record.table)?;
            (stored.version == self.record.version)
                .then(|| stored.approval = Some(Approval { snapshot }))
        };
        let (_, accepted) = ServedRecords::update_stored(&self.check.storage, &url, accept).await?;
        accepted.ok_or(IndexingError::ServedRecordChanged)
    }
}

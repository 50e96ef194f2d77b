//! Keeps the field ids of the key and order columns on every node's disk.
//!
//! After a loss of the index store, only the table's schemas show that a configured name has passed
//! to another column, and a cleanup deletes those. The disks then make that name ambiguous, also
//! if a leader has built the index from the other column before it heard of them. A node that finds
//! such an index shares its record with all members, so that they refuse it too. A member that has
//! followed the index away from that column replies with its own record, which ends the conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::methods::SHARE_COLUMNS_METHOD;
use lakeseek_metadata::{
    ColumnCheck, IndexDefinition, StoredFormat, VersionManifest, read_intact_object, write_object,
};
use lakeseek_source::TableState;
use serde::{Deserialize, Serialize};

use super::load_column_names;
use crate::error::{IndexingError, Result};
use crate::node::StartedIndexes;
use crate::{IndexConfig, IndexHandle, IndexerContext};

const SHARING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ServedColumns {
    table_id: String,
    /// By configured name.
    field_ids: BTreeMap<String, i32>,
    /// The columns that earlier records had, and that the index has left without a conflict.
    #[serde(default)]
    former_ids: BTreeSet<i32>,
}

impl StoredFormat for ServedColumns {
    const MAGIC: [u8; 4] = *b"LSCN";
    const FORMAT_VERSION: u8 = 1;
}

impl ServedColumns {
    fn new(manifest: &VersionManifest) -> Self {
        let definition = &manifest.definition;
        let columns = definition.iter_key_columns();
        Self {
            table_id: manifest.table_uuid.clone(),
            field_ids: columns.chain(definition.get_order_column()).collect(),
            former_ids: BTreeSet::new(),
        }
    }

    /// Adds the columns of `earlier` that this record lacks to its `former_ids`.
    fn add_former_ids(&mut self, earlier: Self) {
        if earlier.table_id == self.table_id {
            let ids = earlier.field_ids.into_values().chain(earlier.former_ids);
            let ids = ids.filter(|id| self.field_ids.values().all(|own| own != id));
            self.former_ids.extend(ids);
        }
    }

    /// Returns whether the node with this record had the columns of `other` before its own. If each
    /// has had the other's, their order is unknown.
    fn supersedes(&self, other: &Self) -> bool {
        let has_left = |later: &Self, earlier: &Self| {
            earlier.field_ids.iter().all(|(name, id)| {
                later.former_ids.contains(id) || later.field_ids.get(name).is_none_or(|it| it == id)
            })
        };
        self.table_id == other.table_id && has_left(self, other) && !has_left(other, self)
    }

    /// Returns the record in the gate, which a full disk can lack, with the disk's `former_ids`.
    async fn load_current(context: &IndexerContext, index: &IndexHandle) -> Option<Self> {
        let mut record = Self::from_gate(index)?;
        let stored = Self::read(context, index).await;
        if let Some(stored) = stored.filter(|it| it.has_same_columns(&record)) {
            record = stored;
        }
        Some(record)
    }

    fn from_gate(index: &IndexHandle) -> Option<Self> {
        index.versions.gate.get_column_check().map(|check| Self {
            table_id: check.table_id,
            field_ids: check.served_ids,
            former_ids: BTreeSet::new(),
        })
    }

    fn has_same_columns(&self, other: &Self) -> bool {
        (&self.table_id, &self.field_ids) == (&other.table_id, &other.field_ids)
    }

    fn to_check(&self, config: &IndexConfig) -> ColumnCheck {
        ColumnCheck {
            index_name: config.name.clone(),
            table_id: self.table_id.clone(),
            served_ids: self.field_ids.clone(),
            selected_ids: config.field_ids.clone(),
        }
    }

    async fn read(context: &IndexerContext, index: &IndexHandle) -> Option<Self> {
        let url = build_url(context, index);
        let result = read_intact_object(&context.storage, &url).await;
        result.unwrap_or_else(|error| {
            tracing::warn!(url, %error, "cannot read the field ids of the served columns");
            None
        })
    }
}

fn build_url(context: &IndexerContext, index: &IndexHandle) -> String {
    let directory = context.data_directory.display();
    format!("{directory}/columns/{}", index.config.name)
}

fn build_status_key(index: &IndexHandle) -> String {
    format!("columns/{}", index.config.name)
}

async fn store_record(
    context: &IndexerContext,
    index: &IndexHandle,
    record: &ServedColumns,
) -> bool {
    let url = build_url(context, index);
    let result = write_object(&context.storage, &url, record).await;
    if let Err(error) = &result {
        tracing::warn!(url, %error, "cannot store the field ids of the served columns");
    }
    result.is_ok()
}

/// Takes a peer's `record` if it shows a conflict with the active version, or ends one. Returns this
/// node's record instead if that supersedes it.
async fn merge_record(
    context: &IndexerContext,
    index: &IndexHandle,
    record: &ServedColumns,
) -> Option<ServedColumns> {
    let own = ServedColumns::load_current(context, index).await;
    if own.as_ref().is_some_and(|own| own.supersedes(record)) {
        return own;
    }
    let (gate, check) = (&index.versions.gate, record.to_check(&index.config));
    let active = index.versions.get_last_active()?;
    let is_taken = match check.find_manifest_conflict(&active) {
        Some(_) => gate.find_column_conflict(&active).is_none(),
        None => own.is_some_and(|own| record.supersedes(&own)),
    };
    if is_taken {
        gate.set_column_check(check);
        store_record(context, index, record).await;
    }
    None
}

pub(crate) fn register_handler(cluster: &Cluster, indexes: StartedIndexes) {
    let handle_request = move |(index_name, record): (String, ServedColumns)| {
        let started = indexes.lock().get(&index_name).cloned();
        async move {
            Ok(match started {
                Some((context, index)) => merge_record(&context, &index, &record).await,
                None => None,
            })
        }
    };
    (cluster.rpc()).register_typed(SHARE_COLUMNS_METHOD, handle_request);
}

/// Runs on every node, and keeps its record on the disk, in the gate and in its status.
pub(crate) struct ColumnRecorder {
    context: Arc<IndexerContext>,
    index: IndexHandle,
}

impl ColumnRecorder {
    pub async fn open(context: Arc<IndexerContext>, index: IndexHandle) -> Self {
        if let Some(record) = ServedColumns::read(&context, &index).await {
            (index.versions.gate).set_column_check(record.to_check(&index.config));
        }
        Self { context, index }
    }

    /// Announces the record to the leader until the index has a version that agrees with it.
    pub async fn record_versions(self) {
        let Self { context, index } = &self;
        let (cluster, status_key) = (&context.cluster, build_status_key(index));
        let (gate, mut listed) = (&index.versions.gate, index.versions.subscribe());
        loop {
            let active = listed.borrow_and_update().active.clone();
            let stored = ServedColumns::from_gate(index);
            let served = (active.as_ref())
                .filter(|state| gate.find_column_conflict(&state.manifest).is_none())
                .map(|state| ServedColumns::new(&state.manifest));
            match stored.as_ref().filter(|_| served.is_none()) {
                Some(stored) => cluster.set_status(&status_key, stored.encode()),
                None => cluster.remove_status(&status_key),
            }
            let has_conflict = active.is_some() && served.is_none();
            if has_conflict && let Some(own) = ServedColumns::load_current(context, index).await {
                // The members include this node, and others may just have taken its record.
                if let Some(successor) = self.share_record(&own).await {
                    self.share_record(&successor).await;
                }
            }
            let is_new = |served: &_| {
                stored
                    .as_ref()
                    .is_none_or(|it| !it.has_same_columns(served))
            };
            if let Some(mut served) = served.filter(is_new) {
                if let Some(earlier) = ServedColumns::load_current(context, index).await {
                    served.add_former_ids(earlier);
                }
                if store_record(context, index, &served).await {
                    gate.set_column_check(served.to_check(&index.config));
                }
            }
            tokio::select! {
                biased;
                result = listed.changed() => if result.is_err() { return },
                () = tokio::time::sleep(SHARING_INTERVAL), if has_conflict => {}
            }
        }
    }

    /// Returns a member's record that supersedes `record`.
    async fn share_record(&self, record: &ServedColumns) -> Option<ServedColumns> {
        let (cluster, request) = (&self.context.cluster, (&self.index.config.name, record));
        let members = cluster.subscribe_members().borrow().clone();
        let calls = members.iter().map(|member| async {
            let address = &member.rpc_address;
            let call = (cluster.rpc()).call_typed(
                address,
                SHARE_COLUMNS_METHOD,
                &request,
                SHARING_INTERVAL,
            );
            call.await.unwrap_or(None)
        });
        join_all(calls).await.into_iter().flatten().next()
    }
}

fn list_announced_records(context: &IndexerContext, index: &IndexHandle) -> Vec<ServedColumns> {
    let statuses = context.cluster.get_statuses(&build_status_key(index));
    Vec::from_iter(
        (statuses.iter()).flat_map(|(_, bytes)| ServedColumns::decode("a status", bytes)),
    )
}

/// On the leader, fails if a member has served a name of `definition` as another column.
pub(crate) fn check_served_columns(
    context: &IndexerContext,
    index: &IndexHandle,
    table: &TableState,
    definition: &IndexDefinition,
) -> Result<()> {
    let conflict = list_announced_records(context, index)
        .iter()
        .find_map(|record| {
            record.to_check(&index.config).find_conflict(
                &table.table_uuid,
                &table.schema,
                definition,
            )
        });
    conflict.map_or(Ok(()), |message| {
        Err(IndexingError::AmbiguousColumn(message))
    })
}

/// On the leader, returns `table` with the names that its schemas or a node's disk give its columns.
pub(crate) async fn load_served_names(
    context: &IndexerContext,
    index: &IndexHandle,
    table: &TableState,
) -> Result<TableState> {
    let mut table = load_column_names(table).await?;
    let own = ServedColumns::read(context, index).await;
    for record in list_announced_records(context, index)
        .into_iter()
        .chain(own)
    {
        if record.table_id != table.table_uuid || !table.schema.allows_renames() {
            continue;
        }
        let ids_by_name = Arc::make_mut(&mut table.field_ids_by_name);
        for (name, field_id) in record.field_ids {
            let ids = ids_by_name.entry(name).or_default();
            if !ids.contains(&field_id) {
                ids.insert(0, field_id);
            }
        }
    }
    Ok(table)
}

//! Refuses the versions that were built for another source or key column than this node's,
//! and those that may undo a served delete. Another order column is read from the data files.

use std::sync::Arc;

use anyhow::{Context, ensure};
use lakeseek_metadata::{ConfiguredDefinition, SourceWatcher, VersionLog, VersionManifest};
use lakeseek_runtime::box_future;
use lakeseek_source::table::CredentialCheck;
use lakeseek_types::OrderType;
use tokio::sync::OnceCell;

use crate::error::{ErrorCode, Result};
use crate::min_snapshot::SnapshotWaiter;

/// How a node's `order_column` relates to that of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OrderSetting {
    Indexed,
    /// The node has another column, or none, so the stored order values are of no use to it.
    Other {
        field_id: Option<i32>,
    },
}

/// One node's settings for one index.
pub struct IndexBinding {
    pub(crate) configured: ConfiguredDefinition,
    source: Arc<SourceWatcher>,
    credentials: Arc<CredentialCheck>,
    pub(crate) snapshot_waiter: SnapshotWaiter,
    /// The columns that have had the name `configured.order_column`. Loaded only after a mismatch.
    order_candidate_ids: OnceCell<Vec<i32>>,
}

impl IndexBinding {
    pub fn new(configured: ConfiguredDefinition, source: Arc<SourceWatcher>) -> Self {
        Self {
            configured,
            credentials: CredentialCheck::new(source.table_source.clone()),
            snapshot_waiter: SnapshotWaiter::new(source.table_source.clone()),
            source,
            order_candidate_ids: OnceCell::new(),
        }
    }

    pub(crate) async fn check_version(
        &self,
        versions: &VersionLog,
        manifest: &VersionManifest,
    ) -> Result<OrderSetting> {
        versions
            .gate
            .check_manifest(manifest)
            .await
            .map_err(|error| ErrorCode::NotReady.with_message(error))?;
        self.check_settings(manifest).await
    }

    /// In another column than the index's first, a token's key would select other people's rows.
    pub(crate) async fn check_first_key_column(&self, manifest: &VersionManifest) -> Result<()> {
        match self.source.find_replaced_key_column(manifest).await {
            None => Ok(()),
            Some(first) => Err(ErrorCode::Forbidden.with_message(format_args!(
                "the token's key refers to the index's first key column, {first:?}, which has been \
                 replaced. If key_column {:?} holds the values of key_claim too, list it in \
                 key_columns of [[auth.jwt]]",
                self.configured.key_columns
            ))),
        }
    }

    /// Consults the record of the index's source only if `manifest` is of another address.
    pub(crate) async fn check_settings(&self, manifest: &VersionManifest) -> Result<OrderSetting> {
        self.credentials
            .wait_for_directories(manifest.vended_hash)
            .await;
        let definition = &manifest.definition;
        if !definition.configured.has_same_source(&self.configured)
            || self.source.has_other_resolution()
        {
            box_future(|| self.source.check_version(manifest))
                .await
                .map_err(|error| ErrorCode::NotReady.with_message(error))?;
        }
        let mismatch = match definition.check_settings(&self.configured, &manifest.schema) {
            Ok(()) => return Ok(OrderSetting::Indexed),
            Err(mismatch) if mismatch.is_order_column() => mismatch,
            Err(mismatch) => return Err(ErrorCode::NotReady.with_message(mismatch)),
        };
        let Some(name) = &self.configured.order_column else {
            return Ok(OrderSetting::Other { field_id: None });
        };
        match box_future(|| self.resolve_order_column(name, manifest)).await {
            Ok(field_id) => Ok(OrderSetting::Other {
                field_id: Some(field_id),
            }),
            Err(cause) => {
                Err(ErrorCode::NotReady.with_message(format_args!("{mismatch}: {cause}")))
            }
        }
    }

    /// Fails unless `name` is certain to mean the column that the leader will index.
    async fn resolve_order_column(
        &self,
        name: &str,
        manifest: &VersionManifest,
    ) -> anyhow::Result<i32> {
        let field = manifest.schema.find_by_name(name);
        let field = field.with_context(|| format!("the served schema has no column {name:?}"))?;
        let selected = manifest.schema.build_arrow_schema(&[field.id])?;
        OrderType::try_from(selected.field(0).data_type())?;
        let load_ids = async || {
            let table = self.source.table_source.load().await?;
            anyhow::Ok(
                table
                    .field_ids_by_name
                    .get(name)
                    .cloned()
                    .unwrap_or_default(),
            )
        };
        let candidate_ids = self.order_candidate_ids.get_or_try_init(load_ids).await?;
        ensure!(
            candidate_ids.iter().all(|id| *id == field.id),
            "several columns have had the name {name:?}"
        );
        Ok(field.id)
    }
}

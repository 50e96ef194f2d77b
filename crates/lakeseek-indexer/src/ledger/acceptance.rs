//! The operator's side of a hold: lists the keys whose rows may return, and stores an acceptance.

use std::sync::Arc;

use lakeseek_ledger::Ledger;
use lakeseek_metadata::{
    ConfiguredDefinition, SourceError, SourceRecord, read_intact_object, write_object,
};
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::{TableSource, TableState};
use lakeseek_storage::Storage;
use lakeseek_types::{KeyCodec, KeySpec};

use super::IndexLedger;
use super::store::{LedgerState, Review};
use crate::IndexConfig;
use crate::error::{IndexingError, Result};
use crate::sort_columns::StoredColumns;

/// A state of a table that its index does not follow without an acceptance.
pub struct PendingRollback {
    ledger: IndexLedger,
    /// Its cursor is the last commit that passes.
    reviewed: LedgerState,
    table: Arc<TableState>,
    /// `None` if `key_column` names no single column.
    key: Option<KeySpec>,
}

impl PendingRollback {
    /// Replays the table as the leader does. It needs the stores, but no running node.
    pub async fn find(
        index_store: &str,
        configured: &ConfiguredDefinition,
        source: &dyn TableSource,
        index: &IndexConfig,
        storage: &Storage,
    ) -> Result<Option<Self>> {
        let mut ledger = IndexLedger::new(storage, index_store, configured, index);
        ledger.resolve_id().await?;
        if ledger.id.is_none() {
            return Ok(None);
        }
        let (mut reviewed, table) = ledger.load_ledger_and_table(source).await?;
        let storage = &ledger.storage;
        if let Some(record) = SourceRecord::read(storage, index_store, &index.name, None).await? {
            let resolved = source.get_resolved_address(index_store);
            record
                .check_configuration(configured, resolved.as_deref(), &table.table_uuid)
                .map_err(SourceError::from)?;
        }
        ledger.simulate_poll(&mut reviewed, &table).await?;
        if reviewed.root.hold.is_none() {
            return Ok(None);
        }
        let columns = StoredColumns::read(storage, index_store, &index.name).await;
        let key = columns.build_resolver(index, &table).find_key();
        Ok(Some(Self {
            ledger,
            reviewed,
            table,
            key: key.unwrap_or_default(),
        }))
    }

    pub fn served_snapshot_id(&self) -> Option<i64> {
        Some(self.reviewed.root.get_snapshot()?.id)
    }

    pub fn table_snapshot_id(&self) -> Option<i64> {
        Some(self.table.snapshot.as_ref()?.snapshot_id)
    }

    pub fn find_key_codec(&self) -> Option<KeyCodec> {
        self.table.schema.find_key_codec(self.key?)
    }

    /// Records that a dry run has listed the keys.
    pub async fn store_review(&self) -> Result<()> {
        let review = Review {
            epoch: self.reviewed.root.epoch,
            served_snapshot_id: self.served_snapshot_id(),
            table_snapshot_id: self.table_snapshot_id(),
        };
        Ok(write_object(&self.ledger.storage, &self.build_review_url()?, &review).await?)
    }

    fn build_review_url(&self) -> Result<String> {
        let store = self.ledger.open_store(self.ledger.get_required_id()?);
        Ok(store.build_review_url())
    }

    /// Returns whether rows may return that the last dry run has not covered. That run may be for any
    /// index of the ledger. Without one since the last acceptance, nothing is outdated.
    pub async fn is_review_outdated(&self) -> Result<bool> {
        let review: Option<Review> =
            read_intact_object(&self.ledger.storage, &self.build_review_url()?).await?;
        let Some(review) = review.filter(|it| it.epoch == self.reviewed.root.epoch) else {
            return Ok(false);
        };
        if review.served_snapshot_id != self.served_snapshot_id() {
            return Ok(true);
        }
        let Some(reviewed_id) = review.table_snapshot_id else {
            return Ok(self.table.snapshot.is_some());
        };
        let history = self.ledger.open_history(&self.table);
        let ledger = get_ledger(&self.reviewed)?;
        Ok(!ledger.is_review_current(&history, reviewed_id).await?)
    }

    /// Lists the keys whose rows may return, with their parts as requests spell them.
    pub async fn list_restored_keys(&self) -> Result<Vec<Vec<String>>> {
        let (key, codec) = self.key.zip(self.find_key_codec()).ok_or_else(|| {
            IndexingError::InvalidDefinition(
                "key_column names no single column; see `lakeseek check`".into(),
            )
        })?;
        let history = self.ledger.open_history(&self.table);
        let rows = get_ledger(&self.reviewed)?
            .find_restored_rows(&history)
            .await?;
        let keys = rows.list_keys(&self.ledger.reader, &self.table.schema, key);
        let keys = keys.await?;
        let mut texts = Vec::from_iter(keys.iter().filter_map(|key| codec.format_key(key)));
        texts.sort_unstable();
        Ok(texts)
    }

    /// Moves the cursor to the reviewed snapshot. Fails with `LedgerChanged` if the leader has since
    /// passed a commit that the reviewed table lacks.
    pub async fn accept(&self) -> Result<()> {
        let is_conflict = |error: &_| matches!(error, IndexingError::LedgerChanged);
        let is_stored = RetryPolicy::CONFLICT
            .run(|| Box::pin(self.store_acceptance()), is_conflict)
            .await?;
        is_stored.then_some(()).ok_or(IndexingError::LedgerChanged)
    }

    /// Returns false if the cursor is at a commit that the review did not cover.
    async fn store_acceptance(&self) -> Result<bool> {
        let (mut ledger, reviewed) = (self.ledger.with_resolved_id().await?, &self.reviewed);
        let link = ledger.read_link().await?;
        let mut state = ledger.load_state(ledger.get_required_id()?).await?;
        ledger.switch_ledger(&mut state, &self.table).await?;
        ledger.simulate_poll(&mut state, &self.table).await?;
        // The acceptance for another index of the ledger leaves no hold.
        if state.root.hold.is_some() {
            // A replay ends at another commit if some have expired since the review.
            let root = &state.root;
            let mut known_roots = reviewed.stored.root.iter().chain([&reviewed.root]);
            let is_reviewed = known_roots.any(|known| known.cursor == root.cursor)
                || root.has_table(&self.table)
                    && (root.get_snapshot()).is_some_and(|it| self.table.has_ancestor(it.id));
            if !is_reviewed {
                return Ok(false);
            }
            let history = ledger.open_history(&self.table);
            let accepted = get_ledger(&state)?.accept(&history, ledger.get_policy());
            let accepted = accepted.await?;
            state.replace_ledger(accepted);
            state.root.start_epoch();
            state.root.checked_history = Some((&*self.table).into());
        }
        let store = ledger.open_store(ledger.get_required_id()?);
        store.save_state(&mut state).await?;
        // Otherwise the leader would keep the previous ledger, or hold again for a tightened setting.
        if let Some(link) = &link {
            let changed = ledger.label_link(link.clone());
            changed
                .write(&ledger.storage, &ledger.paths, Some(link))
                .await?;
        }
        if let Err(error) = ledger.update_hold_fences(&state.root).await {
            tracing::warn!(%error, "a leader of release 0.3.2 stays blocked until an upgraded one has led");
        }
        Ok(true)
    }
}

fn get_ledger(state: &LedgerState) -> Result<&Ledger> {
    state.ledger.as_ref().ok_or(IndexingError::MissingLedger)
}

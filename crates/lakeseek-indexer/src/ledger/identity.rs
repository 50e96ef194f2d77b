//! Keeps one ledger for all accepted addresses of an index's table.
//!
//! A ledger's id is derived from the address that created it, and leaders at the other accepted
//! addresses use that id too. A ledger that an index has left is deleted, because it would act as an
//! old backup if the current one were lost.

use std::collections::BTreeSet;

use lakeseek_metadata::{LedgerId, SourceRecord, read_intact_object};
use lakeseek_source::TableState;

use super::IndexLedger;
use super::store::build_ledgers_url;
use crate::error::Result;

impl IndexLedger {
    /// Sets `self.id` to the ledger of an accepted address: the one that the link names, or else
    /// one that is stored. If there is neither, it is that of this node's address.
    pub(super) async fn resolve_id(&mut self) -> Result<()> {
        self.id = self.get_address_id();
        let accepted_ids = self.list_accepted_ids().await?;
        if accepted_ids.len() < 2 {
            return Ok(());
        }
        let link = self.read_link().await?;
        let linked_id = link.and_then(|link| link.ledger_id);
        if let Some(id) = linked_id.filter(|id| accepted_ids.contains(id)) {
            self.id = Some(id);
            if self.open_store(id).read_root().await?.root.is_some() {
                return Ok(());
            }
        }
        let mut candidates = Vec::new();
        for id in self.list_stored_ids().await?.intersection(&accepted_ids) {
            if let Some(root) = self.open_store(*id).read_root().await?.root {
                let lists_index = root.min_revisions.contains_key(&self.config.name);
                candidates.push((lists_index, root.get_progress(), *id));
            }
        }
        if let Some((.., id)) = candidates.into_iter().max() {
            self.id = Some(id);
        }
        Ok(())
    }

    pub(super) async fn with_resolved_id(&self) -> Result<Self> {
        let mut ledger = self.clone();
        ledger.resolve_id().await?;
        Ok(ledger)
    }

    /// Deletes the other ledgers of `table` that this index has used and that no index uses.
    pub(super) async fn delete_abandoned_ledgers(&self, table: &TableState) -> Result<()> {
        let stored_ids = self.list_stored_ids().await?;
        for id in stored_ids.into_iter().filter(|id| Some(*id) != self.id) {
            let store = self.open_store(id);
            if let Some(root) = store.read_root().await?.root
                && root.min_revisions.contains_key(&self.config.name)
                && (root.cursor.is_none() || root.has_table(table))
                && !self.has_other_index(id, &root).await?
            {
                store.delete_ledger().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn list_stored_ids(&self) -> Result<BTreeSet<LedgerId>> {
        let ledgers_url = build_ledgers_url(&self.index_store);
        let names = self.storage.list_subdirectories(&ledgers_url).await?;
        Ok(names.iter().flat_map(|name| name.parse()).collect())
    }

    /// Returns no id unless the index needs a ledger, and accepts this node's address.
    async fn list_accepted_ids(&self) -> Result<BTreeSet<LedgerId>> {
        if self.get_address_id().is_none() {
            return Ok(BTreeSet::new());
        }
        let url = self.paths.source_url();
        let record = read_intact_object::<SourceRecord>(&self.storage, &url).await?;
        let record = record.filter(|record| record.addresses.contains(&self.address));
        let addresses = record.iter().flat_map(|record| &record.addresses);
        let is_strict = self.config.require_proof_of_descent;
        Ok(addresses.map(|it| LedgerId::new(it, is_strict)).collect())
    }
}

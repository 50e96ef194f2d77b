//! Decides which ledger an index has.
//!
//! The index's link alone names its ledger, and no move, rename or setting changes that id. An index
//! leaves its ledger only for a copy, if another index needs the original for another table, source
//! or setting, or when `accept-source --replace` gives it another table. Without a link, it finds a
//! ledger by the addresses in the roots. See `journal/design/ledger-identity.md`.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::{IndexPaths, LedgerId, SourceAddress, SourceRecord};
use lakeseek_source::TableState;

use super::root::LedgerRoot;
use super::store::{LedgerState, build_ledgers_url};
use super::{IndexLedger, LedgerLink};
use crate::error::Result;

pub(super) const READ_CONCURRENCY: usize = 64;

/// The intact roots of an index store.
pub(super) type LedgerRoots = BTreeMap<LedgerId, LedgerRoot>;

/// The ledger that an index needs for one state of its table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Selection {
    Stored(LedgerId),
    /// A copy of this ledger, under an unused id.
    Copy(LedgerId),
    /// An unused id. Its ledger continues a related one, if there is any.
    New,
}

impl IndexLedger {
    /// Sets `self.id` without the table: to the id in the link, or else to that of a ledger with
    /// this setting and an accepted address, or else to the hash of this address and setting.
    pub(super) async fn resolve_id(&mut self) -> Result<()> {
        let Some(mut id) = self.get_address_id() else {
            return Ok(());
        };
        if let Some(linked_id) = self.read_link().await?.and_then(|link| link.ledger_id) {
            self.id = Some(linked_id);
            return Ok(());
        }
        let root = self.open_store(id).read_root().await?.root;
        if root.is_none_or(|root| !self.has_setting(&root)) {
            let (roots, own) = (self.list_roots().await?, self.list_own_addresses().await?);
            let matches = roots
                .iter()
                .filter(|it| self.matches_root(*it.0, it.1, &own));
            let newest = matches.max_by_key(|(_, root)| root.get_progress());
            id = newest.map_or(id, |(id, _)| *id);
        }
        self.id = Some(id);
        Ok(())
    }

    pub(super) async fn with_resolved_id(&self) -> Result<Self> {
        let mut ledger = self.clone();
        ledger.resolve_id().await?;
        Ok(ledger)
    }

    /// Returns the ledger for `table`, or `None` if that is `self.id`, which has `state`.
    pub(super) async fn select_other_ledger(
        &self,
        state: &LedgerState,
        link: Option<&LedgerLink>,
        table: &TableState,
    ) -> Result<Option<Selection>> {
        let Some(id) = self.id else {
            return Ok(None);
        };
        let selection = match link.and_then(|link| link.ledger_id) {
            Some(linked_id) => {
                let root = match linked_id == id {
                    true => Some(state.root.clone()),
                    false => self.open_store(linked_id).read_root().await?.root,
                };
                match root.filter(|root| root.cursor.is_some()) {
                    Some(root) => self.select_by_link(linked_id, &root, table).await?,
                    // It is lost, or `format` has reserved it again.
                    None => Selection::Stored(linked_id),
                }
            }
            // Only an operator, a witness or a conversion may give the index its first ledger.
            None if state.root.cursor.is_none() => return Ok(None),
            None => {
                let mut roots = self.list_roots().await?;
                roots.insert(id, state.root.clone());
                self.select_by_table(&roots, table).await?
            }
        };
        Ok((selection != Selection::Stored(id)).then_some(selection))
    }

    /// Returns this index with the ledger of `selection`, and its state, which is not stored yet if
    /// the id is new.
    pub(super) async fn open_selection(&self, selection: Selection) -> Result<(Self, LedgerState)> {
        let (mut ledger, mut state) = (self.clone(), LedgerState::default());
        // An id without a root may be that of a lost ledger, which a link or a veto still names.
        ledger.id = Some(LedgerId::generate());
        match selection {
            Selection::Stored(id) => (ledger.id, state) = (Some(id), self.load_state(id).await?),
            Selection::Copy(id) => state.copy_from(id, self.load_state(id).await?),
            Selection::New => state.is_new = true,
        }
        Ok((ledger, state))
    }

    async fn select_by_link(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
        table: &TableState,
    ) -> Result<Selection> {
        let has_reference = root.reference == table.reference;
        if root.has_table(table)
            || has_reference && root.retired_table_ids.contains(&table.table_uuid)
        {
            return self.select_continuation(id, root, table).await;
        }
        let addresses = self.list_own_addresses().await?;
        if has_reference && addresses.iter().any(|it| root.has_address(id, it)) {
            // The table was replaced at its address, and the new one may have removed files.
            return self.select_continuation(id, root, table).await;
        }
        let mut roots = self.list_roots().await?;
        roots.remove(&id);
        self.select_by_table(&roots, table).await
    }

    /// Selects among `roots` for an index that has no ledger of `table`.
    async fn select_by_table(&self, roots: &LedgerRoots, table: &TableState) -> Result<Selection> {
        let addresses = self.list_own_addresses().await?;
        match self.find_related_root(roots, table).await? {
            Some((id, root)) if self.matches_root(id, root, &addresses) => {
                self.select_continuation(id, root, table).await
            }
            _ => Ok(Selection::New),
        }
    }

    /// Selects the ledger `id`, which has `root`, or else a copy of it.
    async fn select_continuation(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
        table: &TableState,
    ) -> Result<Selection> {
        // An added index cannot tell a recreated table from one that took the name of a renamed one.
        let is_added_with_other_table =
            !root.has_table(table) && !root.min_revisions.contains_key(&self.config.name);
        let has_conflict = match is_added_with_other_table {
            true => !self.list_other_sources(id, root).await?.is_empty(),
            false => self.has_conflict(id, root, table).await?,
        };
        if !has_conflict && root.has_table(table) && self.has_setting(root) {
            return Ok(Selection::Stored(id));
        }
        // Indexes that change together share one copy, unless the original knows more by now.
        for (copy_id, copy) in self.list_roots().await? {
            let is_current = match root.has_table(table) {
                true => copy.has_table(table) && copy.get_progress() >= root.get_progress(),
                false => copy.has_table(table) || copy.cursor == root.cursor,
            };
            if copy.original_id == Some(id)
                && is_current
                && (root.hold.is_none() || copy.hold == root.hold)
                && self.matches_root(copy_id, &copy, std::slice::from_ref(&self.address))
                && !self.has_conflict(copy_id, &copy, table).await?
            {
                return Ok(Selection::Stored(copy_id));
            }
        }
        Ok(match has_conflict {
            true => Selection::Copy(id),
            false => Selection::Stored(id),
        })
    }

    /// Returns whether another index of the ledger `id` has another setting or source. If the ledger
    /// would change its table, all of its indexes must have only this address.
    async fn has_conflict(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
        table: &TableState,
    ) -> Result<bool> {
        let others = self.list_other_sources(id, root).await?;
        if others.is_empty() || !self.has_setting(root) {
            return Ok(!others.is_empty());
        }
        if !root.has_table(table) {
            return Ok(others.iter().any(|it| *it != [self.address.clone()]));
        }
        let own = self.list_own_addresses().await?;
        let is_own = |address| own.contains(address);
        Ok((others.iter()).any(|it| !it.is_empty() && !it.iter().any(is_own)))
    }

    /// Returns the accepted addresses of each other index of the ledger `id`, which has `root`. An
    /// index that no leader has polled has none. Omits removed indexes whose objects are deleted.
    pub(super) async fn list_other_sources(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
    ) -> Result<Vec<Vec<SourceAddress>>> {
        let mut sources = Vec::new();
        for (name, has_link) in self.list_other_names(id, root).await? {
            let addresses = self.read_addresses(&name).await?;
            sources.extend((!has_link || !addresses.is_empty()).then_some(addresses));
        }
        Ok(sources)
    }

    /// Lists the other indexes in `root` that have not left the ledger `id`, each with whether it
    /// has a link.
    async fn list_other_names(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
    ) -> Result<Vec<(String, bool)>> {
        let (mut others, mut names) = (Vec::new(), root.min_revisions.clone());
        names.remove(&self.config.name);
        for name in names.into_keys() {
            let paths = IndexPaths::new(&self.index_store, &name, 0);
            let link = LedgerLink::read(&self.storage, &paths).await?;
            if link.as_ref().is_none_or(|link| link.ledger_id == Some(id)) {
                others.push((name, link.is_some()));
            }
        }
        Ok(others)
    }

    /// Returns the accepted addresses of this index if `self.address` is one, and else only that.
    async fn list_own_addresses(&self) -> Result<Vec<SourceAddress>> {
        let addresses = self.read_addresses(&self.config.name).await?;
        Ok(match addresses.contains(&self.address) {
            true => addresses,
            false => vec![self.address.clone()],
        })
    }

    async fn read_addresses(&self, index_name: &str) -> Result<Vec<SourceAddress>> {
        let record = SourceRecord::read(&self.storage, &self.index_store, index_name, None).await?;
        Ok(record.map(|record| record.addresses).unwrap_or_default())
    }

    /// Returns the one of `roots` that knows most about `table`, or else about this address.
    pub(super) async fn find_related_root<'a>(
        &self,
        roots: &'a LedgerRoots,
        table: &TableState,
    ) -> Result<Option<(LedgerId, &'a LedgerRoot)>> {
        let mut related = Vec::new();
        for (id, root) in roots {
            if root.has_table(table)
                || root.cursor.is_some()
                    && root.has_address(*id, &self.address)
                    && !self.is_renamed(*id, root).await?
            {
                related.push((*id, root));
            }
        }
        Ok(related.into_iter().max_by_key(|(id, root)| {
            let lists_index = root.min_revisions.contains_key(&self.config.name);
            (
                root.has_table(table),
                self.has_setting(root),
                // The original of a copy still lists the indexes that have left it.
                lists_index.then_some(root.original_id.is_some()),
                root.hold.is_some(),
                root.has_address(*id, &self.address),
                root.get_progress(),
            )
        }))
    }

    /// Returns whether the indexes of the ledger `id` now know its table by another name.
    async fn is_renamed(&self, id: LedgerId, root: &LedgerRoot) -> Result<bool> {
        let (own, others) = (&self.address, self.list_other_sources(id, root).await?);
        let is_new_name = |it: &SourceAddress| it.catalog.is_some() && it.table != own.table;
        Ok(!others.is_empty() && others.iter().all(|it| it.last().is_some_and(is_new_name)))
    }

    fn matches_root(&self, id: LedgerId, root: &LedgerRoot, addresses: &[SourceAddress]) -> bool {
        self.has_setting(root) && addresses.iter().any(|it| root.has_address(id, it))
    }

    fn has_setting(&self, root: &LedgerRoot) -> bool {
        root.requires_proof_of_descent == self.config.require_proof_of_descent
    }

    /// Deletes the other ledgers of `table` that this index has used and that no index uses. They
    /// would act as old backups if the current one were lost.
    pub(super) async fn delete_abandoned_ledgers(&self, table: &TableState) -> Result<()> {
        for (id, root) in self.list_roots().await? {
            if Some(id) != self.id
                && root.min_revisions.contains_key(&self.config.name)
                && (root.cursor.is_none() || root.has_table(table))
                && self.list_other_names(id, &root).await?.is_empty()
            {
                self.open_store(id).delete_ledger().await?;
            }
        }
        Ok(())
    }

    pub(super) async fn list_roots(&self) -> Result<LedgerRoots> {
        let ledgers_url = build_ledgers_url(&self.index_store);
        let names = self.storage.list_subdirectories(&ledgers_url).await?;
        let ids = names.iter().flat_map(|name| name.parse());
        let stores = Vec::from_iter(ids.map(|id| self.open_store(id)));
        stream::iter(stores)
            .map(|store| async move { Ok(store.read_root().await?.root.map(|it| (store.id, it))) })
            .buffered(READ_CONCURRENCY)
            .try_filter_map(|entry| std::future::ready(Ok(entry)))
            .try_collect()
            .await
    }
}

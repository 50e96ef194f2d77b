//! Finds or starts the ledger of an index, in memory. A new ledger continues any other one of its
//! table and ref, so that neither another address nor another setting evades a hold.

use std::sync::Arc;

use lakeseek_ledger::{Cursor, Ledger, Policy, ServedState};
use lakeseek_metadata::{IndexPaths, LedgerId};
use lakeseek_source::{Snapshot, TableState};

use super::root::{HoldCause, LedgerHold, LedgerRoot};
use super::store::LedgerState;
use super::{IndexLedger, LedgerLink};
use crate::error::{IndexingError, Result};

impl IndexLedger {
    /// Makes `state` the ledger that this index continues, and lists the index in it. `link` names
    /// the ledger that the index used last.
    pub(super) async fn attach_index(
        &self,
        state: &mut LedgerState,
        link: Option<&LedgerLink>,
        table: &Arc<TableState>,
    ) -> Result<()> {
        let (mut may_create, mut is_tightened) = (state.is_reserved(), false);
        // A ledger that other indexes use takes neither the commits nor the holds of another one.
        if let Some(link) = link.filter(|link| link.ledger_id != self.id)
            && let Some(own_id) = self.id
            && !self.has_other_index(own_id, &state.root).await?
        {
            is_tightened = link.ledger_id.is_none()
                || self.config.require_proof_of_descent && !link.requires_proof_of_descent;
            may_create |= match link.ledger_id {
                Some(id) => self.copy_previous_ledger(state, id, table).await?,
                None => true,
            };
        }
        if may_create && state.root.cursor.is_none() {
            Box::pin(self.copy_related_ledger(state, table)).await?;
        }
        self.label_root(&mut state.root);
        if link.is_none_or(|link| !link.has_retired_records) {
            let may_start = may_create || link.is_none();
            Box::pin(self.convert_records(state, table, may_start)).await?;
        }
        if state.ledger.is_none() {
            let ledger = match state.root.cursor.clone() {
                Some(cursor) => self.rebuild_ledger(&mut state.root, cursor, table).await?,
                None if may_create => self.create_ledger(table).await?,
                None => return Err(IndexingError::MissingLedger),
            };
            state.replace_ledger(ledger);
        }
        let root = &mut state.root;
        if is_tightened {
            root.require_acceptance(HoldCause::for_stricter_setting());
        }
        root.min_revisions
            .entry(self.config.name.clone())
            .or_default();
        Ok(())
    }

    pub(super) fn label_root(&self, root: &mut LedgerRoot) {
        root.reference.clone_from(&self.address.reference);
        root.requires_proof_of_descent = self.config.require_proof_of_descent;
    }

    /// Returns whether the link of another index names the ledger `id`, which has `root`.
    pub(super) async fn has_other_index(&self, id: LedgerId, root: &LedgerRoot) -> Result<bool> {
        for name in root
            .min_revisions
            .keys()
            .filter(|it| **it != self.config.name)
        {
            let paths = IndexPaths::new(&self.index_store, name, 0);
            let link = LedgerLink::read(&self.storage, &paths).await?;
            if link.is_none_or(|link| link.ledger_id == Some(id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Replaces `state` by the ledger `id`, if that has passed more of `table`. Returns whether that
    /// ledger exists.
    async fn copy_previous_ledger(
        &self,
        state: &mut LedgerState,
        id: LedgerId,
        table: &TableState,
    ) -> Result<bool> {
        let store = self.open_store(id);
        let stored = store.read_root().await?;
        let Some(root) = &stored.root else {
            return Ok(false);
        };
        if self.is_related(id, root, table)
            && (state.root.cursor.is_none() || root.get_progress() > state.root.get_progress())
        {
            state.copy_from(store.load_state(stored).await?);
        } else if state.root.min_revisions.contains_key(&self.config.name)
            && root
                .cursor
                .as_ref()
                .is_some_and(|it| it.table_id != table.table_uuid)
        {
            let message = "the index returns to a table that another one had replaced as its \
                           source, so removed rows may return";
            let cause = HoldCause::new("replaced_table", message);
            state.root.require_acceptance(cause);
        }
        Ok(true)
    }

    /// Replaces `state`, which has no cursor, by the most advanced ledger of `table`, if there is one.
    async fn copy_related_ledger(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
    ) -> Result<()> {
        let (mut related, is_strict) = (Vec::new(), self.config.require_proof_of_descent);
        for id in self.list_stored_ids().await? {
            let store = self.open_store(id);
            let stored = store.read_root().await?;
            if let Some(root) = stored
                .root
                .as_ref()
                .filter(|it| self.is_related(id, it, table))
            {
                let rank = (
                    root.requires_proof_of_descent == is_strict,
                    root.get_progress(),
                );
                related.push((rank, store, stored));
            }
        }
        let Some((_, store, stored)) = related.into_iter().max_by_key(|(rank, ..)| *rank) else {
            return Ok(());
        };
        let other = store.load_state(stored).await?;
        // A copy of a weaker ledger starts with a hold, which this index needs only if that one holds.
        if is_strict
            && !other.root.requires_proof_of_descent
            && other.root.hold.is_none()
            && let Some(mut ledger) = other.ledger.clone()
            && (ledger
                .advance(&self.open_history(table), Policy::SkipGaps)
                .await?)
                .is_none()
        {
            return Ok(());
        }
        state.copy_from(other);
        Ok(())
    }

    /// Returns whether the ledger `id`, which has `root`, is of `table` or of this index's address.
    fn is_related(&self, id: LedgerId, root: &LedgerRoot, table: &TableState) -> bool {
        let is_strict = self.config.require_proof_of_descent;
        root.has_table(table)
            || root.cursor.is_some() && id == LedgerId::new(&self.address, !is_strict)
    }

    /// Returns a ledger whose cursor is the current snapshot of `table`.
    pub(super) async fn create_ledger(&self, table: &Arc<TableState>) -> Result<Ledger> {
        let history = self.open_history(table);
        Ok(Box::pin(Ledger::create(&history, self.get_policy())).await?)
    }

    /// Replaces the damaged objects of `root`, which has `cursor`.
    async fn rebuild_ledger(
        &self,
        root: &mut LedgerRoot,
        cursor: Cursor,
        table: &Arc<TableState>,
    ) -> Result<Ledger> {
        let checked = root.checked_history.as_ref();
        let checked_ms = checked.and_then(|history| history.last_log_timestamp_ms);
        let is_checked = |_: &Snapshot, logged_ms| Some(logged_ms) <= checked_ms;
        if let Some(cause) = find_return_to_cursor(table, &cursor, is_checked) {
            root.require_acceptance(cause);
        }
        let served = ServedState {
            cursor,
            removed_paths: Vec::new(),
            checked_snapshots: Vec::new(),
            // The history of `table` shows its own removals, but not those of earlier tables.
            evicted_until_ms: root.retired_at_unix_ms,
            retired_table_ids: root.retired_table_ids.clone(),
        };
        // The lost objects may have been the only evidence for the hold.
        if let Some(LedgerHold::Replay(cause)) = root.hold.clone() {
            root.require_acceptance(cause);
        }
        let history = self.open_history(table);
        Ok(Box::pin(history.convert_ledger(self.get_policy(), served, None)).await?)
    }
}

/// A ledger that starts at `cursor` replays the snapshot log from the last entry of `cursor`. Returns
/// a hold if an earlier entry has a later commit, which may have been served. `is_checked` takes such
/// a commit and the time of its entry.
pub(super) fn find_return_to_cursor(
    table: &TableState,
    cursor: &Cursor,
    is_checked: impl Fn(&Snapshot, i64) -> bool,
) -> Option<HoldCause> {
    let cursor = cursor
        .snapshot
        .filter(|_| cursor.table_id == table.table_uuid)?;
    let log = &table.snapshot_log;
    let index = log
        .iter()
        .rposition(|entry| entry.snapshot_id == cursor.snapshot_id)?;
    let undone = log[..index].iter().find_map(|entry| {
        let mut commits = table.other_snapshots.iter();
        let commit = commits.find(|commit| commit.snapshot_id == entry.snapshot_id)?;
        let is_later = (commit.sequence_number, commit.timestamp_ms)
            > (cursor.sequence_number, cursor.timestamp_ms);
        (is_later && !is_checked(commit, entry.timestamp_ms)).then_some(commit.snapshot_id)
    })?;
    let message = format!(
        "the table was rolled back from snapshot {undone}, which may have been served before a \
         restore of the index store"
    );
    Some(HoldCause::new("rolled_back", message))
}

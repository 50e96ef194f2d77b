//! Prepares the selected ledger of an index, in memory. A new ledger continues any other one of its
//! table and ref, so that neither another address nor another setting evades a hold.

use std::sync::Arc;

use lakeseek_ledger::{Cursor, Ledger, Policy, ServedState, TableHistory};
use lakeseek_metadata::{LedgerId, SnapshotRef};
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
        let id = self.get_required_id()?;
        // The end of `rollback_policy = "follow"` needs no `format`, but an acceptance.
        let may_create = state.is_reserved()
            || state.is_new
            || link.is_some_and(|link| link.ledger_id.is_none());
        if may_create && state.root.cursor.is_none() {
            Box::pin(self.copy_related_ledger(state, table)).await?;
        }
        let mut cause = None;
        if let Some(link) = link {
            cause = self.find_change_hold(id, &state.root, link, table).await?;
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
        if state.needs_audit {
            Box::pin(self.audit_ledger(id, state, table)).await?;
            state.needs_audit = false;
        }
        if cause.is_none() && (link.is_none() || !state.root.has_table(table)) {
            cause = self.find_related_hold(id, state, table).await?;
        }
        let root = &mut state.root;
        if !root.has_table(table) {
            root.record_departure();
        }
        root.record_address(&self.address);
        if let Some(cause) = cause {
            root.require_acceptance(cause);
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

    pub(super) fn label_link(&self, link: LedgerLink) -> LedgerLink {
        LedgerLink {
            ledger_id: self.id,
            requires_proof_of_descent: self.config.require_proof_of_descent,
            ..link
        }
    }

    /// Returns the hold that the index needs for what has changed since `link` was written. If other
    /// indexes use the ledger `id`, it has checked every commit for them, and needs none.
    async fn find_change_hold(
        &self,
        id: LedgerId,
        root: &LedgerRoot,
        link: &LedgerLink,
        table: &TableState,
    ) -> Result<Option<HoldCause>> {
        let cause = if link.ledger_id.is_none()
            || self.config.require_proof_of_descent && !link.requires_proof_of_descent
        {
            HoldCause::for_stricter_setting()
        } else if let Some(previous_id) = link.ledger_id.filter(|it| *it != id)
            && root.original_id != Some(previous_id)
            && root.min_revisions.contains_key(&self.config.name)
            && let Some(previous) = self.open_store(previous_id).read_root().await?.root
            && (previous.cursor).is_some_and(|cursor| cursor.table_id != table.table_uuid)
        {
            HoldCause::for_replaced_source()
        } else {
            return Ok(None);
        };
        Ok((self.list_other_sources(id, root).await?.is_empty()).then_some(cause))
    }

    /// Returns a hold if another ledger knows that `table` may have removed rows. The ledger `id`
    /// has `state`, and is new to this index or to `table`.
    async fn find_related_hold(
        &self,
        id: LedgerId,
        state: &LedgerState,
        table: &TableState,
    ) -> Result<Option<HoldCause>> {
        let (root, changes_table) = (&state.root, !state.root.has_table(table));
        let is_accepted = !changes_table && state.ledger.iter().any(Ledger::has_acceptance);
        let is_lost = |passed: SnapshotRef| {
            let order = (passed.sequence_number, passed.timestamp_ms);
            let is_waived = is_accepted && root.epoch.cast_signed() > passed.timestamp_ms;
            !is_waived
                && !table.has_ancestor(passed.id)
                && (table.iter_history()).any(|it| (it.sequence_number, it.timestamp_ms) <= order)
        };
        let previous_id = root.cursor.as_ref().map(|cursor| &cursor.table_id);
        let is_first_index = root.min_revisions.keys().all(|it| *it == self.config.name);
        let has_evidence = |other: &LedgerRoot| match other.departures.get(&table.table_uuid) {
            // A ledger that passes, or has seen the same replacement, may be ahead of `table`.
            _ if other.has_table(table) => {
                let is_replaced =
                    previous_id.is_some_and(|it| other.retired_table_ids.contains(it));
                (other.hold.is_some() || changes_table && !is_replaced)
                    && other.get_snapshot().is_some_and(is_lost)
            }
            Some(departure) if is_first_index && !is_accepted => {
                departure.was_held || departure.snapshot.is_some_and(is_lost)
            }
            _ => false,
        };
        let mut others = self.list_roots().await?;
        others.retain(|other_id, other| *other_id != id && other.reference == table.reference);
        let message = "another ledger of the table was held, or has passed a commit that the table \
                       lacks, so removed rows may return";
        Ok((others.values().any(has_evidence)).then(|| HoldCause::new("rolled_back", message)))
    }

    /// Replaces `state`, which has no cursor, by the ledger that knows most about `table`, if any.
    pub(super) async fn copy_related_ledger(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
    ) -> Result<()> {
        let roots = self.list_roots().await?;
        let Some((id, _)) = self.find_related_root(&roots, table).await? else {
            return Ok(());
        };
        let other = self.load_state(id).await?;
        // A copy of a weaker ledger starts with a hold, which this index needs only if that one holds.
        if self.config.require_proof_of_descent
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
        // The copy of a Delta Lake table in another directory has only its id in common with the
        // original. Every replay would hold, whatever its rows are.
        if self.open_history(table).reuses_snapshot_ids()
            && other.root.hold.is_none()
            && !other.root.has_address(id, &self.address)
            && !other.root.min_revisions.contains_key(&self.config.name)
            && let Some(ledger) = &other.ledger
            && !ledger.knows_any_file_of(&self.create_ledger(table).await?)
        {
            return Ok(());
        }
        state.copy_from(id, other);
        Ok(())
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
        // The writers' clocks cover a leader whose clock was behind at the replacement.
        let departures = root.departures.values().filter_map(|it| it.snapshot);
        let commit_times_ms = departures.map(|it| it.timestamp_ms.max(0).cast_unsigned());
        let retired_at_ms = root.retired_at_unix_ms;
        let served = ServedState {
            cursor,
            removed_paths: Vec::new(),
            checked_snapshots: Vec::new(),
            // The history of `table` shows its own removals, but not those of earlier tables.
            evicted_until_ms: commit_times_ms
                .filter(|_| retired_at_ms > 0)
                .fold(retired_at_ms, u64::max),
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

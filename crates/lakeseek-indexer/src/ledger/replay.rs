//! Checks a table against a ledger in memory. Nothing here writes to the index store.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lakeseek_ledger::{ReplayEnd, StateHistory};
use lakeseek_metadata::LedgerPosition;
use lakeseek_source::{TableSource, TableState};
use tokio::time::Instant;

use super::IndexLedger;
use super::root::{HistoryEnd, HoldCause, LedgerHold, has_other_time};
use super::store::LedgerState;
use crate::error::{IndexingError, Result};

const REPLAY_SLICE_DURATION: Duration = Duration::from_secs(10);

impl IndexLedger {
    /// Advances `state` through the commits of `table`, and sets its hold. `served` are positions
    /// that nodes served before `table` was loaded. Returns false if commits remain after
    /// `REPLAY_SLICE_DURATION`, so that the caller can store the progress. `is_head_proven` is whether
    /// the start check has ruled out a restore of the index's head.
    pub(super) async fn replay_commits(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
        served: &[LedgerPosition],
        is_head_proven: bool,
    ) -> Result<bool> {
        Box::pin(self.hold_for_lost_vetoes(state, table, served)).await?;
        let (Some(id), Some(ledger)) = (self.id, &mut state.ledger) else {
            return Err(IndexingError::MissingLedger);
        };
        let root = &mut state.root;
        if let Some(cursor) = root.get_snapshot()
            && (!table.has_ancestor(cursor.id) || has_other_time(table, cursor))
        {
            root.detached_snapshot = Some(cursor);
        }
        if !root.has_permanent_hold() {
            let (mut history, position) = (self.open_history(table), root.to_position(id));
            if is_head_proven && !served.iter().any(|veto| position.is_behind(veto)) {
                history.omit_detached_commits();
            }
            // The slice starts after the search of the history, which each slice repeats.
            let started_at = OnceLock::new();
            let should_pause =
                || started_at.get_or_init(Instant::now).elapsed() >= REPLAY_SLICE_DURATION;
            let replay = ledger.advance_until(&history, self.get_policy(), &should_pause);
            let ReplayEnd::Complete(hold) = Box::pin(replay).await? else {
                state.record_progress();
                return Ok(false);
            };
            root.hold = hold.map(|hold| LedgerHold::Replay(HoldCause::new(hold.get_code(), &hold)));
        }
        state.record_progress();
        let root = &mut state.root;
        if root.hold.is_none() {
            root.checked_history = Some(HistoryEnd::from(&**table));
            for position in served {
                if !root.covers_position(id, position, table) {
                    root.require_acceptance(HoldCause::new("veto", describe_veto(position)));
                } else if root.to_position(id).is_behind(position) {
                    // The next version shows the node that its veto has been checked.
                    root.revision = root.revision.max(position.revision + 1);
                }
            }
        }
        if root.hold.is_some() {
            let epochs = served.iter().map(|position| position.epoch);
            root.vetoed_epoch = epochs.fold(root.vetoed_epoch, Ord::max);
        }
        Ok(true)
    }

    /// Loads the ledger that the leader would select, and then a later state of its table.
    pub(super) async fn load_ledger_and_table(
        &mut self,
        source: &dyn TableSource,
    ) -> Result<(LedgerState, Arc<TableState>)> {
        // A table that is older than the ledger looks rolled back.
        let mut state = self.load_state(self.get_required_id()?).await?;
        let table = source.load().await?;
        match self.switch_ledger(&mut state, &table).await? {
            true => Ok((state, source.load().await?)),
            false => Ok((state, table)),
        }
    }

    /// Changes `self.id` and its `state` to the ledger for `table`. Returns whether that is another.
    pub(super) async fn switch_ledger(
        &mut self,
        state: &mut LedgerState,
        table: &TableState,
    ) -> Result<bool> {
        let link = self.read_link().await?;
        let selection = Box::pin(self.select_other_ledger(state, link.as_ref(), table)).await?;
        if let Some(selection) = selection {
            (*self, *state) = self.open_selection(selection).await?;
        }
        Ok(selection.is_some())
    }

    /// Changes `state` as the leader's first poll would. `table` was loaded after `state`.
    pub(super) async fn simulate_poll(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
    ) -> Result<()> {
        let link = self.read_link().await?;
        self.attach_index(state, link.as_ref(), table).await?;
        while !self.replay_commits(state, table, &[], false).await? {}
        Ok(())
    }

    /// Returns whether `table`, or a later state of `source`, passes the ledger.
    pub(crate) async fn is_table_passed(
        &self,
        table: &TableState,
        source: &dyn TableSource,
    ) -> Result<bool> {
        let mut ledger = self.with_resolved_id().await?;
        let Some(store) = ledger.open_own_store() else {
            return Ok(true);
        };
        let root = store.read_root().await?.root.unwrap_or_default();
        let link = ledger.read_link().await?;
        let is_attached = root.has_table(table)
            && link.is_some_and(|link| ledger.label_link(link.clone()) == link);
        if is_attached && root.has_permanent_hold() {
            return Ok(false);
        }
        let is_passed =
            |table: &TableState| root.hold.is_none() && root.checked_history == Some(table.into());
        // A leader may have advanced the cursor since `table` was loaded.
        if is_attached
            && !root.needs_audit()
            && (is_passed(table) || is_passed(&*source.load().await?))
        {
            return Ok(true);
        }
        let (mut state, table) = ledger.load_ledger_and_table(source).await?;
        ledger.simulate_poll(&mut state, &table).await?;
        Ok(state.root.hold.is_none())
    }

    pub(super) fn open_history(&self, table: &Arc<TableState>) -> StateHistory {
        StateHistory::new(self.reader.clone(), table.clone()).with_source(self.source.clone())
    }
}

pub(super) fn describe_veto(served: &LedgerPosition) -> String {
    let snapshot = served
        .snapshot
        .map_or("an empty table".into(), |it| format!("snapshot {}", it.id));
    format!(
        "a node has served {snapshot}, or a metadata file shows that one may have. The ledger has \
         not passed it, so the index store was restored and removed rows may return"
    )
}

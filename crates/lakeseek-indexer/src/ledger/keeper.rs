//! The leader's copy of each ledger, which the polls of all of its indexes advance.
//!
//! A poll locks the copy before it loads the table, so the ledger sees the table's states in order.
//! It returns a position only once the index store has it. A poll can be cancelled at any await point.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lakeseek_cluster::FormatLevel;
use lakeseek_metadata::{LedgerId, LedgerPosition, VersionManifest};
use lakeseek_source::TableState;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::identity::Selection;
use super::root::LedgerHold;
use super::store::{LedgerState, LedgerStore};
use super::veto::list_vetoes;
use super::{IndexLedger, LedgerLink};
use crate::error::{IndexingError, Result};
use crate::node::StartedIndexes;
use crate::{IndexHandle, IndexerContext};

/// How often the leader looks for a lost or restored root. During a hold, every poll does.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
/// During a hold, replays take at most about the inverse of this as their share of the time.
const HOLD_REPLAY_DELAY_RATIO: u32 = 10;

/// One ledger in memory. It outlasts the sessions of its indexes.
#[derive(Default)]
pub(crate) struct LedgerKeeper {
    state: LedgerState,
    /// Increases whenever `state` is replaced, after which each index attaches itself again.
    load_count: u64,
    /// `None` if the stored root may differ from `state.stored`.
    refreshed_at: Option<Instant>,
    maintained_at: Option<Instant>,
    /// The last replay of `state`, if that ended in a hold, may be repeated from then on.
    next_replay_at: Option<Instant>,
    /// Whether the indexes have hold fences. `None` if that is unknown.
    is_fenced: Option<bool>,
}

/// The ledgers that this node's indexes use while it leads.
#[derive(Clone, Default)]
pub(crate) struct LedgerKeepers(
    Arc<parking_lot::Mutex<BTreeMap<LedgerId, Weak<Mutex<LedgerKeeper>>>>>,
);

impl LedgerKeepers {
    /// The ledger stays in memory while the result or a clone of it exists.
    pub fn open_session(
        &self,
        context: &Arc<IndexerContext>,
        index: &IndexHandle,
        indexes: &StartedIndexes,
    ) -> LedgerSession {
        LedgerSession {
            context: context.clone(),
            index: index.clone(),
            indexes: indexes.clone(),
            ledger: IndexLedger::for_node(context, index),
            keepers: self.clone(),
            keeper: Arc::default(),
            is_resolved: false,
            attached_load_count: None,
            last_selection: None,
            link: None,
            link_read_at: None,
            next_deletion_at: Some(Instant::now()),
        }
    }

    fn get_or_insert_keeper(&self, id: Option<LedgerId>) -> Arc<Mutex<LedgerKeeper>> {
        let mut keepers = self.0.lock();
        keepers.retain(|_, keeper| keeper.strong_count() > 0);
        let known = id.and_then(|id| keepers.get(&id)?.upgrade());
        let keeper = known.unwrap_or_default();
        keepers.extend(id.map(|id| (id, Arc::downgrade(&keeper))));
        keeper
    }
}

/// What a poll of the ledger allows an index to do.
#[derive(Clone)]
pub(crate) struct Passage {
    /// The cursor. `None` with `rollback_policy = "follow"`.
    pub position: Option<LedgerPosition>,
    /// `None` if the cursor is at the polled snapshot.
    pub hold: Option<LedgerHold>,
    /// Starting nodes refuse a version with a lower revision.
    min_revision: u64,
    /// The nodes refuse a version that is behind one of these.
    vetoes: Vec<LedgerPosition>,
    pub link: LedgerLink,
}

impl Passage {
    /// Returns the passage of the snapshot that passed at `position`.
    pub fn at_position(&self, position: Option<LedgerPosition>) -> Self {
        Self {
            position,
            min_revision: 0,
            vetoes: Vec::new(),
            ..self.clone()
        }
    }

    /// Returns whether a snapshot that passed at `earlier` may still be published or served.
    pub fn continues_position(&self, earlier: Option<LedgerPosition>) -> bool {
        match (self.position, earlier) {
            (Some(own), Some(earlier)) => {
                (own.ledger_id, own.epoch) == (earlier.ledger_id, earlier.epoch)
                    && earlier.revision >= self.min_revision
                    && !self.vetoes.iter().any(|veto| earlier.is_behind(veto))
            }
            (own, earlier) => own == earlier,
        }
    }
}

/// One index's use of its ledger. Each of the index's sessions takes a clone of an unused one, so
/// that it reads the stored ledger after it has fenced the earlier leaders.
#[derive(Clone)]
pub(crate) struct LedgerSession {
    context: Arc<IndexerContext>,
    index: IndexHandle,
    indexes: StartedIndexes,
    ledger: IndexLedger,
    keepers: LedgerKeepers,
    /// The keeper of `ledger.id`. The clones share this slot, so the keeper outlasts each session.
    keeper: Arc<parking_lot::Mutex<Arc<Mutex<LedgerKeeper>>>>,
    /// Whether `ledger.id` has led to a ledger. Until then, `format` may create one with another id.
    is_resolved: bool,
    attached_load_count: Option<u64>,
    /// The table's UUID for which `ledger.id` was last confirmed, and when.
    last_selection: Option<(String, Instant)>,
    /// As the index store had it at `link_read_at`, or as this session has written it since.
    link: Option<LedgerLink>,
    link_read_at: Option<Instant>,
    /// When to look for ledgers that the index has left. `None` once they are deleted.
    next_deletion_at: Option<Instant>,
}

impl LedgerSession {
    /// Runs `load_table`, and advances the stored ledger through the commits of its result.
    pub async fn poll_table(
        &mut self,
        load_table: impl Future<Output = Result<Arc<TableState>>>,
    ) -> Result<(Arc<TableState>, Passage)> {
        if !self.is_resolved {
            self.ledger.resolve_id().await?;
            self.open_keeper();
        }
        let shared = self.keeper.lock().clone();
        let keeper = &mut *shared.lock().await;
        if self.link_read_at.is_none() {
            self.link = self.ledger.read_link().await?;
            (self.link_read_at, keeper.refreshed_at) = (Some(Instant::now()), None);
            self.last_selection = None;
        }
        let store = self.ledger.open_own_store();
        let vetoes = list_vetoes(&self.context.cluster, &self.index, &self.ledger).await?;
        let table = match &store {
            Some(store) => {
                let table = self
                    .advance_ledger(store, keeper, &vetoes, load_table)
                    .await;
                self.is_resolved =
                    keeper.state.ledger.is_some() || self.ledger.id != Some(store.id);
                table?
            }
            None => {
                self.is_resolved = true;
                load_table.await?
            }
        };
        let root = &keeper.state.root;
        let passage = Passage {
            position: store.map(|store| root.to_position(store.id)),
            hold: root.hold.clone(),
            min_revision: root
                .min_revisions
                .get(&self.index.config.name)
                .copied()
                .unwrap_or(0),
            vetoes,
            link: self.update_link(&table).await?,
        };
        self.delete_abandoned_ledgers(&table).await;
        Ok((table, passage))
    }

    fn open_keeper(&mut self) {
        *self.keeper.lock() = self.keepers.get_or_insert_keeper(self.ledger.id);
        (self.attached_load_count, self.link_read_at) = (None, None);
    }

    /// Fails with `LedgerChanged` after changing to another ledger, which may be ahead of `table`.
    async fn confirm_ledger(
        &mut self,
        store: &LedgerStore,
        keeper: &mut LedgerKeeper,
        table: &Arc<TableState>,
    ) -> Result<()> {
        // During a hold, `accept-rollback` may link the index to a copy.
        let is_confirmed = self.last_selection.as_ref().is_some_and(|(uuid, time)| {
            *uuid == table.table_uuid
                && (keeper.state.root.hold.is_none() || time.elapsed() < REFRESH_INTERVAL)
        });
        if is_confirmed && self.attached_load_count == Some(keeper.load_count) {
            return Ok(());
        }
        self.link = self.ledger.read_link().await?;
        let (state, link) = (&mut keeper.state, self.link.as_ref());
        let Some(selection) = self.ledger.select_other_ledger(state, link, table).await? else {
            if !state.root.has_table(table) {
                self.attached_load_count = None;
            }
            self.last_selection = Some((table.table_uuid.clone(), Instant::now()));
            return Ok(());
        };
        if let Selection::Stored(id) = selection {
            self.ledger.id = Some(id);
        } else {
            // The copy is read from the store.
            let saved = store.save_state(state).await;
            saved.inspect_err(|_| keeper.refreshed_at = None)?;
            let (ledger, mut state) = self.ledger.open_selection(selection).await?;
            ledger.attach_index(&mut state, link, table).await?;
            let new_store = ledger.open_store(ledger.get_required_id()?);
            new_store.save_state(&mut state).await?;
            self.link = Some(self.store_link(&ledger, table).await?);
            self.ledger = ledger;
        }
        self.open_keeper();
        Err(IndexingError::LedgerChanged)
    }

    /// Waits for an active version of this ledger, because starting nodes read that version's root.
    async fn delete_abandoned_ledgers(&mut self, table: &TableState) {
        let active = self.index.versions.get_last_active();
        let position = active.and_then(|manifest| manifest.ledger);
        if position.is_none_or(|position| Some(position.ledger_id) != self.ledger.id)
            || self.next_deletion_at.is_none_or(|it| it > Instant::now())
        {
            return;
        }
        self.next_deletion_at = match self.ledger.delete_abandoned_ledgers(table).await {
            Ok(()) => None,
            // A store that denies deletes must not stop commits.
            Err(error) => {
                tracing::warn!(index = self.index.config.name, %error, "cannot delete an abandoned ledger; it will be retried");
                Some(Instant::now() + MAINTENANCE_INTERVAL)
            }
        };
    }

    async fn advance_ledger(
        &mut self,
        store: &LedgerStore,
        keeper: &mut LedgerKeeper,
        vetoes: &[LedgerPosition],
        load_table: impl Future<Output = Result<Arc<TableState>>>,
    ) -> Result<Arc<TableState>> {
        let root = &keeper.state.root;
        if keeper.refreshed_at.is_none() || vetoes.iter().any(|veto| veto.epoch > root.epoch) {
            self.refresh_state(store, keeper).await?;
        } else if (root.hold.is_some() || has_elapsed(keeper.refreshed_at, REFRESH_INTERVAL))
            && let Err(error) = self.refresh_state(store, keeper).await
        {
            // The commits must be checked before they expire, even if they cannot be stored yet.
            tracing::debug!(%error, "cannot read the root of the ledger");
        }
        let table = load_table.await?;
        Box::pin(self.confirm_ledger(store, keeper, &table)).await?;
        if self.attached_load_count != Some(keeper.load_count) {
            let attach = self
                .ledger
                .attach_index(&mut keeper.state, self.link.as_ref(), &table);
            attach.await.inspect_err(|_| keeper.refreshed_at = None)?;
            (self.attached_load_count, keeper.next_replay_at) = (Some(keeper.load_count), None);
            keeper.is_fenced = None;
        }
        while !self.replay_and_store(store, keeper, vetoes, &table).await? {
            let snapshot_id = keeper.state.root.get_snapshot().map(|it| it.id);
            tracing::info!(ledger_id = %store.id, snapshot_id, "checking missed commits");
        }
        Ok(table)
    }

    /// Returns false if commits of `table` remain to be checked.
    async fn replay_and_store(
        &self,
        store: &LedgerStore,
        keeper: &mut LedgerKeeper,
        vetoes: &[LedgerPosition],
        table: &Arc<TableState>,
    ) -> Result<bool> {
        let (state, started_at) = (&mut keeper.state, Instant::now());
        let mut replayed = Ok(true);
        if keeper.next_replay_at.is_none_or(|time| time <= started_at) {
            let head = self.context.cluster.open_head(&self.index.config.name);
            let replay = self
                .ledger
                .replay_commits(state, table, vetoes, !head.is_held());
            replayed = replay.await;
            let delay = started_at.elapsed() * HOLD_REPLAY_DELAY_RATIO;
            let is_held = state.root.hold.is_some() && !matches!(replayed, Ok(false));
            keeper.next_replay_at = is_held.then(|| started_at + delay);
        }
        state.record_progress();
        if state.has_unsaved_cursor() {
            self.mark_unconfigured_indexes(state);
        }
        let is_held = state.root.hold.is_some();
        let needs_fences = !self.has_only_ledger_leaders() && keeper.is_fenced != Some(is_held);
        if !state.unsaved_removals.is_empty() && !self.has_only_ledger_leaders() {
            self.ledger.share_removed_paths(state).await?;
        }
        if needs_fences && is_held {
            self.ledger.update_hold_fences(&state.root).await?;
            keeper.is_fenced = Some(true);
        }
        let saved = store.save_state(state).await;
        if matches!(saved, Err(IndexingError::LedgerChanged)) {
            keeper.refreshed_at = None;
        }
        let is_complete = replayed?;
        saved?;
        if needs_fences && !is_held {
            // A store that denies deletes must not stop commits.
            let result = self.ledger.update_hold_fences(&state.root).await;
            keeper.is_fenced = result.is_ok().then_some(false);
        }
        Ok(is_complete)
    }

    /// Loads the stored ledger if another process has changed it.
    async fn refresh_state(&self, store: &LedgerStore, keeper: &mut LedgerKeeper) -> Result<()> {
        let (stored, state) = (store.read_root().await?, &mut keeper.state);
        if stored != state.stored {
            let own_order = (state.root.epoch, state.root.revision);
            let is_regression = state.stored.root.is_some()
                && match &stored.root {
                    Some(root) => (root.epoch, root.revision) < own_order,
                    // After the loss of the whole store, only an operator creates ledgers.
                    None => self.ledger.read_link().await?.is_some(),
                };
            if is_regression {
                tracing::warn!(ledger_id = %store.id, "the root of the ledger was lost or restored; writing it again");
                (state.stored, state.needs_checkpoint) = (stored, true);
            } else {
                *state = store.load_state(stored).await?;
                keeper.load_count += 1;
            }
        }
        keeper.refreshed_at = Some(Instant::now());
        Ok(())
    }

    /// Returns whether no indexer of release 0.3.2 can be elected any more.
    fn has_only_ledger_leaders(&self) -> bool {
        self.context.cluster.get_format_level() >= FormatLevel::V0_4
    }

    fn mark_unconfigured_indexes(&self, state: &mut LedgerState) {
        let (indexes, root) = (self.indexes.lock(), &mut state.root);
        for (name, min_revision) in &mut root.min_revisions {
            if !indexes.contains_key(name) {
                *min_revision = root.revision + 1;
            }
        }
    }

    async fn update_link(&mut self, table: &TableState) -> Result<LedgerLink> {
        let link = self.store_link(&self.ledger, table).await;
        let link = link.inspect_err(|_| self.link_read_at = None)?;
        Ok(self.link.insert(link).clone())
    }

    /// Stores the link to `ledger` if it differs from `self.link`, and returns it.
    async fn store_link(&self, ledger: &IndexLedger, table: &TableState) -> Result<LedgerLink> {
        let mut link = ledger.label_link(match &self.link {
            Some(link) => link.clone(),
            None => ledger.convert_link(table).await?,
        });
        if let Some(VersionManifest {
            table_uuid,
            definition,
            ..
        }) = self.index.versions.get_last_active().as_deref()
        {
            link.table_id.clone_from(table_uuid);
            link.field_ids = definition
                .iter_key_columns()
                .chain(definition.get_order_column())
                .collect();
        }
        if !link.has_retired_records && self.has_only_ledger_leaders() {
            self.ledger.retire_records().await?;
            link.has_retired_records = true;
        }
        if self.link.as_ref() != Some(&link) {
            link.write(&ledger.storage, &ledger.paths, self.link.as_ref())
                .await?;
        }
        Ok(link)
    }

    /// Collects the ledger's garbage, and makes the next poll replace its damaged objects.
    pub async fn run_due_maintenance(&mut self) -> Result<()> {
        if self.link.is_some() && has_elapsed(self.link_read_at, MAINTENANCE_INTERVAL) {
            self.link_read_at = Some(Instant::now());
            if self.ledger.read_link().await? != self.link {
                // The next poll reads the root before it writes the link again.
                self.link_read_at = None;
            }
        }
        let Some(store) = self.ledger.open_own_store().filter(|_| self.is_resolved) else {
            return Ok(());
        };
        let shared = self.keeper.lock().clone();
        let keeper = &mut *shared.lock().await;
        if !has_elapsed(keeper.maintained_at, MAINTENANCE_INTERVAL) {
            return Ok(());
        }
        keeper.maintained_at = Some(Instant::now());
        self.refresh_state(&store, keeper).await?;
        let state = &mut keeper.state;
        let Some(root) = state
            .stored
            .root
            .as_ref()
            .filter(|_| state.ledger.is_some())
        else {
            return Ok(());
        };
        let is_intact = match store.verify_object(root).await {
            Err(error) if error.is_index_damage() => false,
            _ => store.collect_garbage(root).await?,
        };
        if !is_intact && !std::mem::replace(&mut state.needs_checkpoint, true) {
            tracing::warn!(ledger_id = %store.id, "a checkpoint replaces a damaged object of the ledger");
        }
        Ok(())
    }
}

fn has_elapsed(start: Option<Instant>, interval: Duration) -> bool {
    start.is_none_or(|start| start.elapsed() >= interval)
}

//! Every node's part: keeps the veto on its disk, and sets the gate of its lookups.
//!
//! The veto matters only if the ledger was restored from a backup, and the table hides what
//! followed. The node then refuses the new version, and the leader holds once it learns the veto.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::{Cluster, HeadWatcher};
use lakeseek_metadata::{
    GateState, LedgerId, LedgerPosition, SnapshotRef, StoredFormat, VersionManifest, Veto,
};
use lakeseek_source::table::{LostCommit, ManifestSource};
use lakeseek_source::{TableSource, TableState};
use lakeseek_types::Version;
use tokio::time::sleep;

use super::IndexLedger;
use super::replay::describe_veto;
use super::root::{HoldCause, is_history_later};
use super::store::LedgerState;
use crate::error::Result;
use crate::{IndexHandle, IndexerContext};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Covers an election, and several polls of the table.
const INITIAL_VETO_DURATION: Duration = Duration::from_secs(120);

fn build_status_key(index: &IndexHandle) -> String {
    format!("veto/{}", index.config.name)
}

fn build_initial_status_key(index: &IndexHandle) -> String {
    format!("initial-veto/{}", index.config.name)
}

/// Shows the leader the veto with which this node has started. A restored ledger that has advanced far
/// enough looks like its successor, so only the table's history tells whether it has passed `veto`.
async fn announce_initial_veto(cluster: &Cluster, index: &IndexHandle, veto: Option<Veto>) {
    let Some(veto) = veto else { return };
    let status_key = build_initial_status_key(index);
    cluster.set_status(&status_key, veto.position.encode());
    while cluster.get_leader().is_none() {
        sleep(RETRY_INTERVAL).await;
    }
    sleep(INITIAL_VETO_DURATION).await;
    cluster.remove_status(&status_key);
}

/// A disk of release 0.3.2 has served records instead, which give no veto.
async fn load_veto(head: &HeadWatcher) -> Option<Veto> {
    let (version, bytes) = head.get_served().await?;
    let position = LedgerPosition::decode("the veto", &bytes).ok()?;
    Some(Veto { version, position })
}

/// Includes the vetoes that this node had under another `index_store`, which may have been a copy, and
/// those of other indexes, of which this one may be a new name.
async fn load_vetoes_of_all_stores(context: &IndexerContext, head: &HeadWatcher) -> Vec<Veto> {
    let read = head.read_served_of_all_stores(&context.storage, &context.data_directory);
    let records = read.await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the vetoes of other index stores");
        Vec::new()
    });
    let positions = (records.iter()).flat_map(|bytes| LedgerPosition::decode("a veto", bytes));
    // The start check of this store knows none of another one's versions.
    let version = 0;
    Vec::from_iter(positions.map(|position| Veto { version, position }))
}

fn find_strictest_veto(mut veto: Option<Veto>, others: &[Veto], id: LedgerId) -> Option<Veto> {
    for other in others.iter().filter(|other| other.position.ledger_id == id) {
        if veto.is_none_or(|veto| veto.position.is_behind(&other.position)) {
            veto = Some(*other);
        }
    }
    veto
}

/// On the leader, lists its own veto, those of its start check and those that the members announce.
pub(super) async fn list_vetoes(
    cluster: &Cluster,
    index: &IndexHandle,
    ledger: &IndexLedger,
) -> Result<Vec<LedgerPosition>> {
    let head = cluster.open_head(&index.config.name);
    let mut vetoes = Box::pin(index.collect_vetoes(&head, ledger)).await?;
    vetoes.extend(load_veto(&head).await.map(|veto| veto.position));
    let keys = [build_status_key(index), build_initial_status_key(index)];
    let statuses = keys.iter().flat_map(|key| cluster.get_statuses(key));
    let announced = statuses.filter_map(|(_, bytes)| LedgerPosition::decode("a veto", &bytes).ok());
    Ok(announced.chain(vetoes).collect())
}

impl IndexLedger {
    /// Holds `state` if one of `vetoes` is later than its cursor, and the replay of `table` will not pass
    /// it. That must precede the replay: afterwards, the cursor is later than a veto of another history.
    pub(super) async fn hold_for_lost_vetoes(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
        vetoes: &[LedgerPosition],
    ) -> Result<()> {
        let (root, Some(ledger)) = (&mut state.root, &state.ledger) else {
            return Ok(());
        };
        if root.has_permanent_hold() || !root.has_table(table) {
            return Ok(());
        }
        let find_snapshot = |veto| Some((veto, root.find_upcoming_snapshot(veto)?));
        let vetoes = Vec::from_iter(vetoes.iter().filter_map(find_snapshot));
        if vetoes.is_empty() {
            return Ok(());
        }
        let history = self.open_history(table);
        let upcoming = ledger.list_upcoming_snapshots(&history).await?;
        // The replay of a numbered log stops at a cleanup, with a hold that names that cause.
        let is_numbered =
            (table.iter_history()).any(|it| matches!(it.manifests, ManifestSource::Derived));
        let trusts_gaps = is_numbered || !root.requires_proof_of_descent;
        let is_passed = |snapshot: SnapshotRef| match upcoming.get(&snapshot.id) {
            // A restored log gives the id to another commit.
            Some(time_ms) => time_ms.is_none_or(|time_ms| time_ms == snapshot.timestamp_ms),
            None => {
                table.has_ancestor(snapshot.id) || trusts_gaps && is_history_later(table, snapshot)
            }
        };
        if let Some((veto, _)) = vetoes.iter().find(|(_, snapshot)| !is_passed(*snapshot)) {
            root.require_acceptance(HoldCause::new("veto", describe_veto(veto)));
        }
        Ok(())
    }

    /// Searches for a commit after the stored cursor that `source` has lost and no operator has
    /// waived. Also returns the veto of a node that has served it.
    pub(crate) async fn find_lost_commit(
        &self,
        source: &dyn TableSource,
    ) -> Result<Option<(LostCommit, LedgerPosition)>> {
        let Some(store) = self.with_resolved_id().await?.open_own_store() else {
            return Ok(None);
        };
        let root = store.read_root().await?.root.unwrap_or_default();
        let Some(cursor) = root.cursor.as_ref().filter(|_| !root.has_permanent_hold()) else {
            return Ok(None);
        };
        let table = source.load().await?;
        if !root.has_table(&table) {
            return Ok(None);
        }
        // An epoch is the time of an acceptance.
        let waived_at_ms = root.epoch.cast_signed();
        let search = source.find_lost_commit(&self.storage, &table, cursor.snapshot, waived_at_ms);
        Ok(search.await?.map(|commit| {
            let veto = LedgerPosition {
                snapshot: Some(commit.snapshot.into()),
                ..root.to_position(store.id)
            };
            (commit, veto)
        }))
    }
}

/// Runs on every node, whatever its roles.
pub(crate) async fn maintain_veto(context: Arc<IndexerContext>, index: IndexHandle) {
    let (cluster, mut ledger) = (&context.cluster, IndexLedger::for_node(&context, &index));
    let (gate, status_key) = (&index.versions.gate, build_status_key(&index));
    let head = cluster.open_head(&index.config.name);
    let vetoes = load_vetoes_of_all_stores(&context, &head).await;
    // Forwarded lookups need these, and must not wait for the index store.
    gate.set_vetoes(vetoes.iter().copied().chain(load_veto(&head).await));
    while let Err(error) = ledger.resolve_id().await {
        tracing::debug!(index = index.config.name, %error, "cannot find the ledger; retrying");
        sleep(RETRY_INTERVAL).await;
    }
    let Some(id) = ledger.id else {
        cluster.remove_status(&status_key);
        cluster.remove_status(&build_initial_status_key(&index));
        return gate.set_state(GateState::default());
    };
    let veto = find_strictest_veto(load_veto(&head).await, &vetoes, id);
    tokio::join!(
        announce_initial_veto(cluster, &index, veto),
        follow_versions(cluster, &index, &ledger, veto)
    );
}

/// Advances `veto` with each version, and announces it while the newest version has another position.
async fn follow_versions(
    cluster: &Cluster,
    index: &IndexHandle,
    ledger: &IndexLedger,
    veto: Option<Veto>,
) {
    let (gate, status_key) = (&index.versions.gate, build_status_key(index));
    let head = cluster.open_head(&index.config.name);
    let mut state = GateState {
        veto,
        min_version: 0,
    };
    let (mut listed, mut is_caught_up) = (index.versions.subscribe(), false);
    loop {
        let versions = listed.borrow_and_update().clone();
        let [active, pending] = [versions.active, versions.pending]
            .map(|state| state.map(|state| state.manifest.clone()));
        // A pending version counts, so that the disk has it before any answer does.
        let (newest, oldest) = (pending.clone().or(active.clone()), active.or(pending));
        if let Some(veto) = newest.as_ref().and_then(|it| advance_veto(state.veto, it)) {
            head.record_served(veto.version, veto.position.encode());
            state.veto = Some(veto);
        }
        let position = state.veto.map(|veto| veto.position);
        match position.filter(|_| newest.and_then(|manifest| manifest.ledger) != position) {
            Some(position) => cluster.set_status(&status_key, position.encode()),
            None => cluster.remove_status(&status_key),
        }
        if is_caught_up {
            gate.set_state(state);
        } else if let Some(oldest) = oldest {
            match is_outdated(ledger, &oldest).await {
                Ok(is_outdated) => {
                    is_caught_up = !is_outdated;
                    state.min_version = match is_outdated {
                        true => Version::MAX,
                        false => state.min_version.min(oldest.version),
                    };
                    gate.set_state(state);
                }
                Err(error) => {
                    tracing::debug!(index = index.config.name, %error, "cannot read the ledger; retrying");
                }
            }
        }
        tokio::select! {
            biased;
            _ = listed.changed() => {}
            () = sleep(RETRY_INTERVAL), if !is_caught_up => {}
        }
    }
}

/// Returns the veto that `manifest` leads to, if that is another one than `veto`.
fn advance_veto(veto: Option<Veto>, manifest: &VersionManifest) -> Option<Veto> {
    let is_later =
        veto.is_none_or(|veto| manifest.version > veto.version && !veto.rejects_manifest(manifest));
    Some(Veto {
        version: manifest.version,
        position: manifest.ledger.filter(|_| is_later)?,
    })
}

/// Returns whether other indexes may have served later commits while this one was not configured.
async fn is_outdated(ledger: &IndexLedger, manifest: &VersionManifest) -> Result<bool> {
    let Some(position) = manifest.ledger else {
        return ledger.is_refused_by_records(manifest.version).await;
    };
    Ok(position.revision < ledger.read_min_revision(position.ledger_id).await?)
}

//! Derives a ledger from the index store of a release up to 0.3.2.
//!
//! The cursor starts at the last served snapshot, so the replay checks every later commit, also if
//! the store is a backup. Until the cluster's format level rises, a leader of 0.3.2 can publish
//! again, and the next conversion then moves the cursor forward. After that, the records are retired.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::read_head;
use lakeseek_ledger::{Cursor, ServedState, StateHistory};
use lakeseek_metadata::{
    IndexPaths, SourceRecord, VersionManifest, build_indexes_url, read_intact_object, write_object,
};
use lakeseek_replica::delete_objects;
use lakeseek_source::{FileTracker, Snapshot, SnapshotPosition, TableState};
use lakeseek_types::Version;

use super::attachment::find_return_to_cursor;
use super::identity::READ_CONCURRENCY;
use super::root::{HoldCause, LedgerRoot, get_commit_order};
use super::served_records::{
    HoldFence, RemovedPathRun, ServedRecord, ServedRecords, TableRef, delete_served_files,
};
use super::store::LedgerState;
use super::{IndexLedger, LedgerLink};
use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::tracker_store::TrackerStore;
use crate::position_copies::PositionCopies;
use crate::status::get_unix_time_ms;

/// The versions of release 0.3.2 count microseconds, and are behind the clock by up to this.
const MAX_VERSION_DELAY_MS: i64 = 1_132;

/// Returns the latest time at which release 0.3.2 may have started to publish `version`.
pub(super) fn get_publication_time_ms(version: Version) -> i64 {
    (version / 1000).cast_signed() + MAX_VERSION_DELAY_MS
}

/// An index whose newest version, if it has one, is of a release up to 0.3.2.
struct EarlierIndex {
    name: String,
    paths: IndexPaths,
    /// Has at least one record.
    records: ServedRecords,
}

impl EarlierIndex {
    fn get_last_record(&self) -> &ServedRecord {
        &self.records.records[0]
    }

    fn to_cursor(&self) -> Cursor {
        let last = self.get_last_record();
        Cursor {
            table_id: last.table.table_uuid.clone(),
            snapshot: last.snapshot.map(Into::into),
        }
    }

    fn is_ahead_of(&self, cursor: &Cursor) -> bool {
        let mut retired = self.records.records.iter().skip(1);
        let own = self.to_cursor();
        own.table_id == cursor.table_id && get_commit_order(&own) > get_commit_order(cursor)
            || retired.any(|record| record.table.table_uuid == cursor.table_id)
    }

    /// Returns whether `commit` is within the bound of those that rollbacks have undone.
    fn has_abandoned(&self, commit: &SnapshotPosition) -> bool {
        self.get_last_record().abandoned.is_some_and(|bound| {
            commit.sequence_number <= bound.sequence_number
                && commit.timestamp_ms <= bound.timestamp_ms
        })
    }

    /// Returns the cause of the index's hold. Only an acceptance ends it, because the replay may start
    /// at the later record of another index, and so miss the cause.
    fn find_hold_cause(&self) -> Option<HoldCause> {
        if self.records.follows_rollbacks == Some(true) {
            return Some(HoldCause::for_stricter_setting());
        }
        let records = &self.records;
        let message = records
            .records
            .iter()
            .find_map(|it| it.hold_message.as_ref());
        let cause = match message {
            // The rest of the message says how the hold ends.
            Some(message) => message.split("; ").next()?,
            None if records.unchecked.is_empty() => return None,
            None => "a node has served a snapshot whose record the index store had lost",
        };
        Some(HoldCause::new(
            "earlier_hold",
            format!("before the upgrade, {cause}"),
        ))
    }
}

impl IndexLedger {
    pub(super) async fn is_convertible(&self) -> Result<bool> {
        Ok(self.read_earlier_index(&self.config.name).await?.is_some()
            || !self.list_other_indexes().await?.is_empty())
    }

    /// Takes into `state` what an earlier release has served, unless a conversion has done so. A
    /// ledger without a cursor gets one only with `may_start`.
    pub(super) async fn convert_records(
        &self,
        state: &mut LedgerState,
        table: &Arc<TableState>,
        may_start: bool,
    ) -> Result<()> {
        let (name, root) = (&self.config.name, &state.root);
        if root.cursor.is_none() && !may_start {
            return Ok(());
        }
        let converted_version = root.converted_versions.get(name).copied();
        let own = self.read_earlier_index(name).await?;
        let own = own.filter(|own| Some(own.get_last_record().version) > converted_version);
        // An acceptance or a `format` waives only what was served before it.
        let is_waived = root.epoch > 0
            && converted_version.is_none()
            && own.iter().all(|own| {
                get_publication_time_ms(own.get_last_record().version) < root.epoch.cast_signed()
            });
        let moves_cursor = match (&root.cursor, &own) {
            (Some(cursor), Some(own)) => {
                let is_undone = cursor.snapshot.is_some_and(|it| own.has_abandoned(&it));
                !is_waived && (own.is_ahead_of(cursor) || is_undone && converted_version.is_some())
            }
            (Some(_), None) => false,
            // An added or renamed index continues another one.
            (None, _) => true,
        };
        let others = match moves_cursor {
            true => self.list_other_indexes().await?,
            false => Vec::new(),
        };
        // Another index may have served later commits while this one was not configured.
        let is_later = |other: &&EarlierIndex| {
            own.as_ref().is_none_or(|own| {
                other.is_ahead_of(&own.to_cursor())
                    && other.get_last_record().version > own.get_last_record().version
            })
        };
        let later_others = others.iter().filter(is_later);
        let newest_other = later_others.max_by_key(|other| other.get_last_record().version);
        let Some(source) = newest_other.or(own.as_ref()) else {
            return Ok(());
        };
        let last = source.get_last_record();
        let has_other_source = last.table.table_uuid != table.table_uuid
            && (source.records.address.as_ref()).is_some_and(|it| *it != self.address);
        if state.root.cursor.is_none() && (has_other_source || last.version == 0) {
            state.replace_ledger(self.create_ledger(table).await?);
        } else if moves_cursor {
            self.start_at_served_snapshot(state, source, &others, table)
                .await?;
        }
        let root = &mut state.root;
        let mut indexes = own.iter().chain([source]);
        if let Some(cause) = indexes.find_map(EarlierIndex::find_hold_cause)
            && !is_waived
        {
            root.require_acceptance(cause);
        }
        if let Some(own) = &own {
            let version = own.get_last_record().version;
            root.converted_versions.insert(name.clone(), version);
            if own.records.refuses_version(version) {
                // Every position has a revision of at least 1.
                root.min_revisions.insert(name.clone(), 1);
            }
        }
        Ok(())
    }

    async fn start_at_served_snapshot(
        &self,
        state: &mut LedgerState,
        source: &EarlierIndex,
        others: &[EarlierIndex],
        table: &Arc<TableState>,
    ) -> Result<()> {
        let retired = source.records.records.iter().skip(1).rev();
        let retired = retired.filter(|record| record.version > 0);
        let mut served = ServedState {
            cursor: source.to_cursor(),
            retired_table_ids: retired.map(|it| it.table.table_uuid.clone()).collect(),
            ..ServedState::default()
        };
        served.checked_snapshots = self.read_removed_paths(source, &mut served).await?;
        (served.checked_snapshots).retain(|it| !source.has_abandoned(it));
        for other in others.iter().filter(|other| other.name != source.name) {
            self.read_removed_paths(other, &mut served).await?;
        }
        served.removed_paths.sort_unstable();
        served.removed_paths.dedup();
        let tracker = self.load_served_files(source).await?;
        let copies = Arc::new(PositionCopies::new(&self.storage, &source.paths));
        let reader = self.reader.clone().with_position_copies(copies);
        let retired_table_ids = served.retired_table_ids.clone();
        let history = StateHistory::new(reader, table.clone());
        let ledger = history.convert_ledger(self.get_policy(), served, tracker.as_ref());
        let ledger = ledger.await?;
        if !retired_table_ids.is_empty() {
            state.root.retired_at_unix_ms = get_unix_time_ms();
            state.root.retired_table_ids.extend(retired_table_ids);
        }
        state.root.detached_snapshot = state.root.get_snapshot();
        state.replace_ledger(ledger);
        let is_checked = |commit: &Snapshot, _| source.has_abandoned(&commit.to_position());
        if let Some(cause) = find_return_to_cursor(table, &source.to_cursor(), is_checked) {
            state.root.require_acceptance(cause);
        }
        tracing::info!(
            index = source.name,
            "converted the served records to a ledger"
        );
        Ok(())
    }

    /// Returns `None` unless a release up to 0.3.2 was the last to publish or build the index `name`.
    async fn read_earlier_index(&self, name: &str) -> Result<Option<EarlierIndex>> {
        let (storage, reference) = (&self.storage, &self.address.reference);
        let build_paths = |incarnation| IndexPaths::new(&self.index_store, name, incarnation);
        let mut records = ServedRecords::read(storage, &build_paths(0), reference).await?;
        if records.is_retired {
            return Ok(None);
        }
        let head = read_head(storage, &self.index_store, name).await?;
        let paths = build_paths(head.map_or(0, |head| head.incarnation));
        let build_record = |table_uuid, version, snapshot| ServedRecord {
            table: TableRef {
                table_uuid,
                reference: reference.clone(),
            },
            version,
            snapshot,
            ..ServedRecord::default()
        };
        let recorded_version = records.records.first().map(|last| last.version);
        if let Some(version) = head.and_then(|head| head.get_newest_version()) {
            let url = paths.manifest_url(version);
            match read_intact_object::<VersionManifest>(storage, &url).await? {
                Some(manifest) if manifest.ledger.is_some() => return Ok(None),
                Some(manifest) if recorded_version < Some(version) => {
                    let record = build_record(manifest.table_uuid, version, manifest.snapshot);
                    let is_other =
                        |it: &ServedRecord| it.table.table_uuid != record.table.table_uuid;
                    records.records.retain(is_other);
                    records.records.insert(0, record);
                }
                _ => {}
            }
        } else if recorded_version.is_none()
            && let Some(build) =
                read_intact_object::<BuildState>(storage, &paths.build_url()).await?
            && build.plan.as_ref().is_none_or(|plan| plan.ledger.is_none())
        {
            // If the store is a backup, the build may have been published since.
            let snapshot = build.plan.and_then(|plan| plan.snapshot);
            let record = build_record(build.table_uuid, build.generation, snapshot);
            records.records.push(record);
        }
        Ok((!records.records.is_empty()).then(|| EarlierIndex {
            name: name.into(),
            paths,
            records,
        }))
    }

    /// Lists the earlier indexes of this one's address that hold for rollbacks, configured or not.
    async fn list_other_indexes(&self) -> Result<Vec<EarlierIndex>> {
        let indexes_url = build_indexes_url(&self.index_store);
        let mut names = self.storage.list_subdirectories(&indexes_url).await?;
        names.retain(|name| *name != self.config.name);
        stream::iter(names)
            .map(|name| self.read_other_index(name))
            .buffered(READ_CONCURRENCY)
            .try_filter_map(|index| std::future::ready(Ok(index)))
            .try_collect()
            .await
    }

    async fn read_other_index(&self, name: String) -> Result<Option<EarlierIndex>> {
        let source = SourceRecord::read(&self.storage, &self.index_store, &name, None).await?;
        if (source.as_ref()).is_some_and(|source| !source.has_had_address(&self.address)) {
            return Ok(None);
        }
        let is_accepted = source.is_some_and(|source| source.check_address(&self.address).is_ok());
        Ok(self.read_earlier_index(&name).await?.filter(|other| {
            other.records.follows_rollbacks != Some(true)
                && (is_accepted || other.records.address.as_ref() == Some(&self.address))
        }))
    }

    /// Returns the snapshots up to which `index` has checked the commits.
    async fn read_removed_paths(
        &self,
        index: &EarlierIndex,
        served: &mut ServedState,
    ) -> Result<Vec<SnapshotPosition>> {
        let mut checked_snapshots = Vec::new();
        let mut objects = self.storage.list(&index.paths.removed_paths_url()).await?;
        objects.retain(|object| object.url != HoldFence::build_url(&index.paths));
        for object in objects {
            let run = read_intact_object::<RemovedPathRun>(&self.storage, &object.url).await?;
            let evicted_until_ms = match &run {
                Some(run) => run.evicted_until_unix_ms,
                // The table's history shows its own removals, but not those of earlier tables.
                None if served.retired_table_ids.is_empty() => 0,
                None => object.last_modified.timestamp_millis().cast_unsigned(),
            };
            served.evicted_until_ms = served.evicted_until_ms.max(evicted_until_ms);
            let run = run.unwrap_or_default();
            served.removed_paths.extend(run.paths);
            checked_snapshots.extend(run.checked_snapshots);
        }
        Ok(checked_snapshots)
    }

    /// Returns `None` if the objects of the last served version are lost.
    async fn load_served_files(&self, index: &EarlierIndex) -> Result<Option<FileTracker>> {
        let last = index.get_last_record();
        let url = index.paths.manifest_url(last.version);
        let manifest = read_intact_object::<VersionManifest>(&self.storage, &url).await?;
        let Some(manifest) = manifest.filter(|manifest| manifest.snapshot == last.snapshot) else {
            return Ok(None);
        };
        let store = TrackerStore {
            storage: &self.storage,
            temporary_directory: &self.temporary_directory,

            paths: index.paths.generation(manifest.generation),
        };
        match store.load_tracker(&manifest.tracker_log).await {
            Err(error) if error.is_index_damage() => Ok(None),
            result => result.map(|tracker| (!tracker.is_reconstructed()).then_some(tracker)),
        }
    }

    /// Returns the first link of this index, with the field ids of its served record.
    pub(super) async fn convert_link(&self, table: &TableState) -> Result<LedgerLink> {
        let records = ServedRecords::read(&self.storage, &self.paths, &self.address.reference);
        let mut records = records.await?.records.into_iter();
        let record = records.find(|record| record.table.table_uuid == table.table_uuid);
        Ok(LedgerLink {
            table_id: table.table_uuid.clone(),
            field_ids: record.unwrap_or_default().field_ids,
            ..LedgerLink::default()
        })
    }

    /// Returns whether the records forbid lookups at `version`, which has no position, or did so
    /// before they were retired.
    pub(super) async fn is_refused_by_records(&self, version: Version) -> Result<bool> {
        let records = ServedRecords::read(&self.storage, &self.paths, &self.address.reference);
        let records = records.await?;
        if records.is_retired
            && let Some(id) = self.with_resolved_id().await?.id
        {
            return Ok(self.read_min_revision(id).await? > 0);
        }
        Ok(records.refuses_version(version))
    }

    /// Stores the paths that `state` has seen removed, for a leader of release 0.3.2. The manifests
    /// that show their removal may have expired by the time that one is elected.
    pub(super) async fn share_removed_paths(&self, state: &LedgerState) -> Result<()> {
        let mut run = RemovedPathRun {
            paths: state.unsaved_removals.clone(),
            checked_snapshots: Vec::from_iter(state.root.get_snapshot().map(Into::into)),
            stored_at_unix_ms: get_unix_time_ms(),
            evicted_until_unix_ms: 0,
        };
        run.paths.sort_unstable();
        // That release orders runs by version numbers, which count microseconds.
        let (version, suffix) = (
            run.stored_at_unix_ms * 1000,
            lakeseek_runtime::random::<u64>(),
        );
        for name in state.root.min_revisions.keys() {
            let directory_url = IndexPaths::new(&self.index_store, name, 0).removed_paths_url();
            let url = format!("{directory_url}/{version:020}-{suffix:016x}");
            write_object(&self.storage, &url, &run).await?;
        }
        Ok(())
    }

    /// Keeps a leader of release 0.3.2 from publishing the indexes of `root` exactly while it holds.
    /// The evidence for the hold may have expired by the time that one is elected.
    pub(super) async fn update_hold_fences(&self, root: &LedgerRoot) -> Result<()> {
        for name in root.min_revisions.keys() {
            let url = HoldFence::build_url(&IndexPaths::new(&self.index_store, name, 0));
            match root.hold {
                Some(_) => write_object(&self.storage, &url, &HoldFence {}).await?,
                None => self.storage.delete(&url).await?,
            }
        }
        Ok(())
    }

    /// Replaces the served records by an object that stops every node of release 0.3.2.
    pub(super) async fn retire_records(&self) -> Result<()> {
        let (storage, paths) = (&self.storage, &self.paths);
        let records = ServedRecords {
            is_retired: true,
            ..ServedRecords::default()
        };
        write_object(storage, &paths.served_records_url(), &records).await?;
        delete_served_files(storage, &paths.served_files_url()).await?;
        let runs = storage.list(&paths.removed_paths_url()).await?.into_iter();
        Ok(delete_objects(storage, runs.map(|object| object.url).collect()).await?)
    }
}

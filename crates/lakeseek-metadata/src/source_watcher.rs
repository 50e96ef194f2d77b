//! One node's copy of an index's [`SourceRecord`], and every change to the stored one.
//!
//! The first leader records its own address. An operator adds others. A node adds its own only
//! where no copy of the table can be meant; see [`SourceWatcher::verify_own_address`]. Every node
//! keeps a copy on its disk, and writes it back if the stored record is lost or older.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeseek_cluster::Cluster;
use lakeseek_runtime::exit_on_panic;
use lakeseek_source::{TableError, TableSource, TableState};
use lakeseek_types::{KeyNames, Version};
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::update_object;
use crate::source_record::KeyColumn;
use crate::{
    ConfiguredDefinition, IndexPaths, SourceAddress, SourceMismatch, SourceRecord, VersionError,
    VersionLog, VersionManifest, read_intact_object, write_object,
};

/// For a node that waits for a record, or for an operator to accept its address.
const URGENT_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A leader must notice that its address was removed, and any node its first resolved address.
const LEADER_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A catalog may report a table that this node may not see as missing. So a rename counts only once
/// no leader has loaded the table for this long.
const MIN_LAG_AFTER_RENAME: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    #[error(transparent)]
    Mismatch(#[from] SourceMismatch),
    #[error("cannot access the record of the index's source: {0}")]
    Store(#[from] VersionError),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error("cannot verify the index's source: the index store or the catalog does not answer")]
    Timeout,
}

#[derive(Default)]
struct KnownSource {
    record: Option<SourceRecord>,
    /// The newest version that was listed when the last refresh began.
    checked_version: Option<Version>,
}

pub struct SourceWatcher {
    own: SourceAddress,
    /// All of the node's loads use it, and so share its connections, tokens and `Retry-After`.
    pub table_source: Arc<dyn TableSource>,
    versions: Arc<VersionLog>,
    cluster: Cluster,
    copy_path: String,
    known: watch::Sender<KnownSource>,
    /// Keeps a slow read from replacing a newer record in `known`.
    update_lock: Mutex<()>,
    /// Whether the last refresh found that `own` resolves to an address that is not accepted.
    has_other_resolution: AtomicBool,
    /// Whether `own` has a former name of the table, and the catalog has a table of that name.
    is_old_name_reused: AtomicBool,
}

impl SourceWatcher {
    /// `table_source` is that of `own`.
    pub fn start(
        own: &ConfiguredDefinition,
        table_source: Arc<dyn TableSource>,
        versions: Arc<VersionLog>,
        cluster: Cluster,
        data_directory: &Path,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        let store_hash = xxh3_64(versions.index_store_url.trim_end_matches('/').as_bytes());
        let directory = format!("{}/heads/{store_hash:016x}", data_directory.display());
        let watcher = Arc::new(Self {
            copy_path: IndexPaths::new(&directory, &versions.index_name, 0).source_url(),
            own: own.into(),
            table_source,
            versions,
            cluster,
            known: watch::Sender::default(),
            update_lock: Mutex::default(),
            has_other_resolution: false.into(),
            is_old_name_reused: false.into(),
        });
        tokio::spawn(exit_on_panic(
            shutdown.run_until_cancelled_owned(watcher.clone().follow_record()),
        ));
        watcher
    }

    /// Fails if the last known record lacks this node's address.
    pub fn check_own_address(&self) -> Result<(), SourceMismatch> {
        let known = self.known.borrow();
        known.record.iter().try_for_each(|record| {
            record.check_address(&self.own)?;
            self.check_resolved(record)
        })
    }

    /// Like [`Self::check_own_address`], for a node that has just loaded its table.
    pub fn check_loaded_table(&self) -> Result<(), SourceMismatch> {
        self.check_own_address()?;
        self.known
            .borrow()
            .record
            .iter()
            .try_for_each(|it| it.check_current_name(&self.own))
    }

    fn check_resolved(&self, record: &SourceRecord) -> Result<(), SourceMismatch> {
        if self.is_old_name_reused.load(Ordering::Relaxed) {
            record.check_current_name(&self.own)?;
        }
        record.check_resolved(&self.own, self.get_resolved_address().as_deref())
    }

    fn get_resolved_address(&self) -> Option<String> {
        self.table_source
            .get_resolved_address(&self.versions.index_store_url)
    }

    /// Returns whether even a version with this node's settings is of another source.
    pub fn has_other_resolution(&self) -> bool {
        self.has_other_resolution.load(Ordering::Relaxed)
    }

    /// Loads the table once, so that a node learns its resolved address before it could lead.
    pub async fn resolve_own_address(&self) {
        while self.get_resolved_address().is_none() && self.load_table().await.is_err() {
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
        if self.check_own_address().is_err() {
            let _ = self.refresh_record().await;
        }
    }

    /// Returns whether a version with the settings `built` is known to be of this node's source.
    pub fn includes_version(&self, built: &ConfiguredDefinition) -> bool {
        self.known.borrow().includes_version(&self.own, built)
    }

    /// Fails unless `manifest` is of this node's source. It waits for the record if that may have
    /// changed since it was read.
    pub async fn check_version(&self, manifest: &VersionManifest) -> Result<(), SourceError> {
        let built = &manifest.definition.configured;
        let mut updates = self.known.subscribe();
        let is_decided = |known: &KnownSource| {
            known.includes_manifest(&self.own, manifest)
                || known.checked_version >= Some(manifest.version)
        };
        let wait = async { updates.wait_for(is_decided).await.map(drop) };
        let _ = timeout(LOAD_TIMEOUT, wait)
            .await
            .map_err(|_| SourceError::Timeout)?;
        let is_included = self.includes_version(built);
        if !is_included || self.has_other_resolution() {
            self.check_own_address()?;
        }
        if is_included {
            return Ok(());
        }
        let built = SourceAddress::from(built).to_string();
        Err(SourceMismatch::OutdatedVersion { built }.into())
    }

    /// Returns the name of the index's first key column, if `manifest` has another one. It waits
    /// until that column is recorded.
    pub async fn find_replaced_key_column(&self, manifest: &VersionManifest) -> Option<KeyNames> {
        let mut updates = self.known.subscribe();
        loop {
            if let Some(first) = updates.borrow_and_update().get_first_key_column() {
                return (!first.is_key_of(manifest)).then(|| first.name.clone());
            }
            updates.changed().await.expect("`self` owns the sender");
        }
    }

    /// Fails unless this node may index `table`, which it has loaded. If the index has neither a
    /// record nor a `served` version, this node's source becomes the index's.
    pub async fn claim_source(
        &self,
        table: &TableState,
        served: Option<&VersionManifest>,
    ) -> Result<(), SourceError> {
        // A table that lacks the served snapshot may be a copy.
        let needs_resolution = |record: &SourceRecord| {
            let snapshot = served.and_then(|served| served.snapshot);
            !record.has_resolved(&self.own) && snapshot.is_none_or(|it| table.has_ancestor(it.id))
        };
        let is_current = |record: &SourceRecord| {
            record.table_uuid == table.table_uuid
                && !needs_resolution(record)
                && (served.is_none() || record.first_key_column.is_some())
        };
        if !self.known.borrow().record.as_ref().is_some_and(is_current) {
            self.update_record(served, |record| {
                let record = record
                    .get_or_insert_with(|| SourceRecord::new(self.own.clone(), &table.table_uuid));
                record.check_address(&self.own)?;
                record.check_current_name(&self.own)?;
                self.check_resolved(record)?;
                if needs_resolution(record) {
                    record.add_resolved(&self.own, self.get_resolved_address().as_deref());
                }
                record.table_uuid.clone_from(&table.table_uuid);
                Ok(())
            })
            .await?;
        }
        Ok(self.check_loaded_table()?)
    }

    /// Like [`Self::accept_address`], for this node's address.
    pub async fn accept_own_address(&self, replaces: bool) -> Result<SourceRecord, SourceError> {
        let table = self.load_table().await?;
        let resolved = self.get_resolved_address();
        self.accept_address(&self.own, resolved.as_deref(), &table.table_uuid, replaces)
            .await
    }

    /// Adds `address`, whose table has `table_uuid`, on an operator's authority. With `replaces`,
    /// it becomes the only address, whatever its table. Returns the new record.
    pub async fn accept_address(
        &self,
        address: &SourceAddress,
        resolved: Option<&str>,
        table_uuid: &str,
        replaces: bool,
    ) -> Result<SourceRecord, SourceError> {
        let new_record = SourceRecord::new(address.clone(), table_uuid);
        let served = self.versions.get_last_active();
        let update = self.update_record(served.as_deref(), |record| {
            let record = record.get_or_insert_with(|| new_record.clone());
            match replaces {
                true => record.replace_addresses(address, resolved, table_uuid),
                false => record.add_address(address, table_uuid)?,
            }
            record.add_resolved(address, resolved);
            Ok(())
        });
        Ok(update.await?.unwrap_or(new_record))
    }

    /// Reads the stored record, repairs it, and adds the addresses that need no operator.
    pub async fn refresh_record(&self) -> Result<(), SourceError> {
        let listed = self.list_manifests();
        let served = self.versions.get_last_active();
        let served = listed.first().or(served.as_ref()).map(Arc::as_ref);
        let end_upgrade = |record: &mut Option<SourceRecord>| {
            record.iter_mut().for_each(|it| it.is_upgrading = false);
            Ok(())
        };
        let record = self.update_record(served, end_upgrade).await?;
        let mut result = Ok(());
        if let Some(record) = &record {
            let has_old_name = record.check_current_name(&self.own).is_err();
            if has_old_name && let Ok(exists) = self.has_table(&self.own.table).await {
                self.is_old_name_reused.store(exists, Ordering::Relaxed);
            }
            self.is_old_name_reused
                .fetch_and(has_old_name, Ordering::Relaxed);
            if record.check_address(&self.own).is_err()
                || self.is_old_name_reused.load(Ordering::Relaxed)
            {
                result = self.add_own_address(record, served).await;
            }
        }
        let has_other_resolution = self
            .known
            .borrow()
            .record
            .iter()
            .any(|it| self.check_resolved(it).is_err());
        self.has_other_resolution
            .store(has_other_resolution, Ordering::Relaxed);
        let is_foreign = self.check_own_address().is_err();
        self.versions.head.set_foreign(is_foreign);
        let newest_version = listed.iter().map(|manifest| manifest.version).max();
        self.known
            .send_modify(|known| known.checked_version = known.checked_version.max(newest_version));
        result
    }

    async fn add_own_address(
        &self,
        record: &SourceRecord,
        served: Option<&VersionManifest>,
    ) -> Result<(), SourceError> {
        let Some(table) = self.verify_own_address(record).await? else {
            return Ok(());
        };
        let add_address = |record: &mut Option<SourceRecord>| match record {
            Some(record) => record.add_address(&self.own, &table.table_uuid),
            None => Ok(()),
        };
        self.update_record(served, add_address).await.map(drop)
    }

    /// Returns this node's table if its address needs no operator:
    ///
    /// - [`SourceRecord::implies_address`] holds;
    /// - or the table was renamed in an accepted catalog, which therefore lacks the recorded names.
    async fn verify_own_address(
        &self,
        record: &SourceRecord,
    ) -> Result<Option<Arc<TableState>>, SourceError> {
        let (own, addresses) = (&self.own, || record.addresses.iter());
        if record.implies_address(own) {
            return self.load_table().await.map(Some);
        }
        let earlier: Vec<_> = addresses()
            .filter(|address| own.catalog.is_some() && address.catalog == own.catalog)
            .filter(|address| *address != own)
            .collect();
        if earlier.is_empty() || self.versions.head.get_observed_lag() < MIN_LAG_AFTER_RENAME {
            return Ok(None);
        }
        for address in earlier {
            if self.has_table(&address.table).await? {
                return Ok(None);
            }
        }
        self.load_table().await.map(Some)
    }

    pub async fn has_table(&self, name: &str) -> Result<bool, SourceError> {
        let check = timeout(LOAD_TIMEOUT, self.table_source.has_table(name));
        Ok(check.await.map_err(|_| SourceError::Timeout)??)
    }

    async fn load_table(&self) -> Result<Arc<TableState>, SourceError> {
        let load = timeout(LOAD_TIMEOUT, self.table_source.load());
        Ok(load.await.map_err(|_| SourceError::Timeout)??)
    }

    /// Applies `change` to the newest of the stored record, this node's copy and the one that
    /// `served` implies, and stores the result.
    async fn update_record(
        &self,
        served: Option<&VersionManifest>,
        change: impl Fn(&mut Option<SourceRecord>) -> Result<(), SourceMismatch>,
    ) -> Result<Option<SourceRecord>, SourceError> {
        let _guard = self.update_lock.lock().await;
        let known = self.known.borrow().record.clone();
        let mut copy = known.clone();
        if copy.is_none() {
            // A copy without this node's address is from before a change of its settings.
            let read = read_intact_object::<SourceRecord>(&self.versions.storage, &self.copy_path);
            copy = read
                .await
                .ok()
                .flatten()
                .filter(|it| it.addresses.contains(&self.own));
        }
        if let (None, Some(served)) = (&copy, served) {
            copy = Some(served.into());
        }
        let get_revision = |record: &Option<SourceRecord>| record.as_ref().map(|it| it.revision);
        let VersionLog {
            storage,
            index_store_url,
            index_name,
            ..
        } = &*self.versions;
        let url = IndexPaths::new(index_store_url, index_name, 0).source_url();
        let (record, result) = update_object::<SourceRecord, _>(storage, &url, |record| {
            // A record that shares no address with the copy is of a later index with this name.
            let is_related = |copy: &SourceRecord| record.iter().all(|it| copy.is_related(it));
            let first_key_column = record
                .iter()
                .chain(copy.iter().filter(|it| is_related(it)))
                .filter_map(|it| it.first_key_column.clone())
                .chain(served.map(Into::into))
                .min();
            if get_revision(&copy) > get_revision(record) && copy.iter().all(is_related) {
                record.clone_from(&copy);
            }
            if let Some(record) = record {
                record.first_key_column = first_key_column;
                if let Some((first, served)) = record.first_key_column.as_mut().zip(served) {
                    first.follow_rename(served.into());
                }
            }
            let previous = record.clone();
            let result = change(record);
            if *record != previous
                && let Some(record) = record
            {
                record.revision = get_revision(&previous).unwrap_or(0) + 1;
            }
            result
        })
        .await?;
        self.known
            .send_modify(|known| known.record.clone_from(&record));
        if let Some(record) = record.as_ref().filter(|_| record != known)
            && let Err(error) = write_object(storage, &self.copy_path, record).await
        {
            tracing::warn!(%error, "cannot keep a copy of the index's source");
        }
        Ok(result.map(|()| record)?)
    }

    /// Returns the active version's manifest first.
    fn list_manifests(&self) -> Vec<Arc<VersionManifest>> {
        let listed = self.versions.subscribe().borrow().clone();
        let states = [listed.active, listed.inherited, listed.pending];
        Vec::from_iter(states.into_iter().flatten().map(|it| it.manifest.clone()))
    }

    async fn follow_record(self: Arc<Self>) {
        let mut listed = self.versions.subscribe();
        let get_first_sequence = || self.versions.head.get_latest().map(|it| it.first_sequence);
        loop {
            listed.mark_unchanged();
            let first_sequence = get_first_sequence();
            let result = self.refresh_record().await;
            if let Err(error) = &result {
                tracing::debug!(%error, "cannot refresh the index's source; retrying");
            }
            let mut leadership = self.cluster.subscribe_leadership();
            let is_urgent = result.is_err()
                || self.known.borrow().record.is_none()
                || self.check_own_address().is_err();
            let is_resolved = self
                .known
                .borrow()
                .record
                .iter()
                .any(|it| it.has_resolved(&self.own));
            // A lost or restored index store gets a new head.
            let wait_for_reason =
                async {
                    while listed.changed().await.is_ok()
                        && get_first_sequence() == first_sequence
                        && self.known.borrow().get_first_key_column().is_some()
                        && self.list_manifests().iter().all(|manifest| {
                            self.known.borrow().includes_manifest(&self.own, manifest)
                        })
                    {}
                };
            let interval = match is_urgent {
                true => URGENT_REFRESH_INTERVAL,
                false if leadership.borrow().is_some() || !is_resolved => LEADER_REFRESH_INTERVAL,
                false => REFRESH_INTERVAL,
            };
            tokio::select! {
                biased;
                _ = timeout(interval, wait_for_reason) => {}
                Ok(()) = leadership.changed() => {}
            }
        }
    }
}

impl KnownSource {
    fn get_first_key_column(&self) -> Option<&KeyColumn> {
        self.record.as_ref()?.first_key_column.as_ref()
    }

    /// Another UUID shows that the record may have changed.
    fn includes_manifest(&self, own: &SourceAddress, manifest: &VersionManifest) -> bool {
        self.includes_version(own, &manifest.definition.configured)
            && self
                .record
                .iter()
                .all(|record| record.table_uuid == manifest.table_uuid)
    }

    fn includes_version(&self, own: &SourceAddress, built: &ConfiguredDefinition) -> bool {
        self.record
            .as_ref()
            .is_some_and(|record| record.addresses.contains(own) && record.includes_version(built))
    }
}

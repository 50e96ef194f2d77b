//! One node's copy of an index's [`SourceRecord`], and every change to the stored one.
//!
//! The first leader records its own address. An operator adds others. A node adds its own only
//! where no copy of the table can be meant; see [`SourceWatcher::verify_own_address`]. Every node
//! keeps a copy on its disk, and writes it back if the stored record is lost or older.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeseek_cluster::{Cluster, FormatLevel};
use lakeseek_runtime::exit_on_panic;
use lakeseek_table::{TableError, TableSource, TableState};
use lakeseek_types::Version;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::update_object;
use crate::{
    ConfiguredDefinition, IndexPaths, SourceAddress, SourceMismatch, SourceRecord, VersionError,
    VersionLog, VersionManifest, read_intact_object, write_object,
};

/// For a node that waits for a record, or for an operator to accept its address.
const URGENT_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A leader must notice that its address was removed.
const LEADER_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A catalog may report a table that this node may not see as missing. So a rename counts only once
/// no leader has loaded the table for this long.
const MIN_LAG_AFTER_RENAME_MS: u64 = 5_000;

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
    table_source: TableSource,
    versions: Arc<VersionLog>,
    cluster: Cluster,
    copy_path: String,
    known: watch::Sender<KnownSource>,
    /// Keeps a slow read from replacing a newer record in `known`.
    update_lock: Mutex<()>,
    /// Whether this node's last process was of release 0.1.0.
    is_upgraded_member: AtomicBool,
}

impl SourceWatcher {
    /// `table_source` is that of `own`.
    pub fn start(
        own: &ConfiguredDefinition,
        table_source: TableSource,
        versions: Arc<VersionLog>,
        cluster: Cluster,
        data_directory: &Path,
        is_upgraded_member: bool,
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
            is_upgraded_member: is_upgraded_member.into(),
        });
        tokio::spawn(exit_on_panic(
            shutdown.run_until_cancelled_owned(watcher.clone().follow_record()),
        ));
        watcher
    }

    /// Fails if the last known record lacks this node's address.
    pub fn check_own_address(&self) -> Result<(), SourceMismatch> {
        let known = self.known.borrow();
        (known.record.as_ref()).map_or(Ok(()), |record| record.check_address(&self.own))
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
            known.includes_version(&self.own, built)
                || known.checked_version >= Some(manifest.version)
        };
        let wait = async { updates.wait_for(is_decided).await.map(drop) };
        let _ = (timeout(LOAD_TIMEOUT, wait).await).map_err(|_| SourceError::Timeout)?;
        if self.includes_version(built) {
            return Ok(());
        }
        self.check_own_address()?;
        let built = SourceAddress::from(built).to_string();
        Err(SourceMismatch::OutdatedVersion { built }.into())
    }

    /// Fails unless this node may index `table`, which it has loaded. If the index has neither a
    /// record nor a `served` version, this node's source becomes the index's.
    pub async fn claim_source(
        &self,
        table: &TableState,
        served: Option<&VersionManifest>,
    ) -> Result<(), SourceError> {
        let has_uuid = |record: &SourceRecord| record.table_uuid == table.table_uuid;
        if !self.known.borrow().record.as_ref().is_some_and(has_uuid) {
            self.update_record(served, |record| {
                let record = record
                    .get_or_insert_with(|| SourceRecord::new(self.own.clone(), &table.table_uuid));
                record.check_address(&self.own)?;
                record.table_uuid.clone_from(&table.table_uuid);
                Ok(())
            })
            .await?;
        }
        Ok(self.check_own_address()?)
    }

    /// Like [`Self::accept_address`], for this node's address.
    pub async fn accept_own_address(&self, replaces: bool) -> Result<SourceRecord, SourceError> {
        let table = self.load_table().await?;
        self.accept_address(&self.own, &table.table_uuid, replaces)
            .await
    }

    /// Adds `address`, whose table has `table_uuid`, on an operator's authority. With `replaces`,
    /// it becomes the only address, whatever its table. Returns the new record.
    pub async fn accept_address(
        &self,
        address: &SourceAddress,
        table_uuid: &str,
        replaces: bool,
    ) -> Result<SourceRecord, SourceError> {
        let new_record = SourceRecord::new(address.clone(), table_uuid);
        let served = self.versions.get_last_active();
        let update = self.update_record(served.as_deref(), |record| match record {
            Some(record) if !replaces => record.add_address(address, table_uuid),
            _ => {
                *record = Some(new_record.clone());
                Ok(())
            }
        });
        Ok(update.await?.unwrap_or(new_record))
    }

    /// Reads the stored record, repairs it, and adds the addresses that need no operator.
    pub async fn refresh_record(&self) -> Result<(), SourceError> {
        let listed = self.list_manifests();
        let served = self.versions.get_last_active();
        let served = listed.first().or(served.as_ref()).map(Arc::as_ref);
        let is_mixed = self.cluster.get_format_level() < FormatLevel::V0_2;
        // A leader of release 0.1.0 publishes its own address.
        let add_published = |record: &mut Option<SourceRecord>| {
            if let Some(record) = record.as_mut().filter(|it| it.is_upgrading && is_mixed) {
                for manifest in &listed {
                    let address = (&manifest.definition.configured).into();
                    let _ = record.add_address(&address, &manifest.table_uuid);
                }
            }
            Ok(())
        };
        let record = self.update_record(served, add_published).await?;
        let mut result = Ok(());
        if let Some(record) = record.filter(|record| record.check_address(&self.own).is_err()) {
            result = self.add_own_address(&record, served, is_mixed).await;
        }
        let is_foreign = self.check_own_address().is_err();
        if !is_foreign && self.known.borrow().record.is_some() {
            self.is_upgraded_member.store(false, Ordering::Relaxed);
        }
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
        is_mixed: bool,
    ) -> Result<(), SourceError> {
        let Some(table) = self.verify_own_address(record, served, is_mixed).await? else {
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
    /// - the node was a member before the source was recorded, and its table has the served snapshot;
    /// - [`SourceRecord::implies_address`] holds;
    /// - or the table was renamed in an accepted catalog, which therefore lacks the recorded names.
    async fn verify_own_address(
        &self,
        record: &SourceRecord,
        served: Option<&VersionManifest>,
        is_mixed: bool,
    ) -> Result<Option<Arc<TableState>>, SourceError> {
        let (own, addresses) = (&self.own, || record.addresses.iter());
        if record.implies_address(own) {
            return self.load_table().await.map(Some);
        }
        if addresses().any(|address| address.has_same_names(own)) {
            if !(self.is_upgraded_member.load(Ordering::Relaxed) || record.is_upgrading && is_mixed)
            {
                return Ok(None);
            }
            let table = self.load_table().await?;
            let snapshot = served.and_then(|served| served.snapshot);
            let has_snapshot = snapshot.is_none_or(|snapshot| table.has_ancestor(snapshot.id));
            return Ok(has_snapshot.then_some(table));
        }
        let earlier: Vec<_> = addresses()
            .filter(|address| own.catalog.is_some() && address.catalog == own.catalog)
            .collect();
        let lag_ms = self.versions.head.get_freshness(Version::MAX).lag_ms;
        if earlier.is_empty() || lag_ms < MIN_LAG_AFTER_RENAME_MS {
            return Ok(None);
        }
        for address in earlier {
            let check = timeout(LOAD_TIMEOUT, self.table_source.has_table(&address.table));
            if check.await.map_err(|_| SourceError::Timeout)?? {
                return Ok(None);
            }
        }
        self.load_table().await.map(Some)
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
            copy = (read.await.ok().flatten()).filter(|it| it.addresses.contains(&self.own));
        }
        if let (None, Some(served)) = (&copy, served) {
            copy = Some(SourceRecord {
                is_upgrading: self.cluster.has_member_of_release_0_1().await,
                ..served.into()
            });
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
            let is_related = |copy: &SourceRecord| {
                (record.iter()).all(|it| it.addresses.iter().any(|it| copy.addresses.contains(it)))
            };
            if get_revision(&copy) > get_revision(record) && copy.iter().all(is_related) {
                record.clone_from(&copy);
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
            // A lost or restored index store gets a new head.
            let wait_for_reason = async {
                while listed.changed().await.is_ok()
                    && get_first_sequence() == first_sequence
                    && (self.list_manifests().iter())
                        .all(|manifest| self.includes_version(&manifest.definition.configured))
                {
                }
            };
            let interval = match is_urgent {
                true => URGENT_REFRESH_INTERVAL,
                false if leadership.borrow().is_some() => LEADER_REFRESH_INTERVAL,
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
    fn includes_version(&self, own: &SourceAddress, built: &ConfiguredDefinition) -> bool {
        (self.record.as_ref())
            .is_some_and(|record| record.addresses.contains(own) && record.includes_version(built))
    }
}

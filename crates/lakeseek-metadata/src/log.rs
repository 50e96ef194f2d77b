//! Loads and caches the versions of one index on one node.
//!
//! Loads run on the runtime that started the log, whoever asks for them, so a lookup never waits
//! for a low-priority thread. Concurrent loads of one object share a request.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use futures::future::try_join_all;
use lakeseek_cluster::{HeadState, HeadWatcher};
use lakeseek_index::{FileCache, SegmentRef};
use lakeseek_runtime::{RetryPolicy, exit_on_panic};
use lakeseek_storage::Storage;
use lakeseek_types::{Shard, Version};
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::VersionGate;
use crate::nonces::KnownNonces;
use crate::reindexing::AuditFindings;
use crate::{
    DamageReport, FileIdSet, GenerationPaths, IndexPaths, LiveFiles, ShardManifest, StoredFormat,
    VersionError, VersionManifest, VersionNonce, read_intact_object, read_object, write_object,
};

const CACHED_STATE_COUNT: usize = 8;
const CACHED_MANIFEST_COUNT: usize = 256;
const CACHED_CHECKPOINT_COUNT: usize = 4;
/// How long the log waits for a load before it sends the requests again.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(10);

/// A loaded version.
#[derive(Debug)]
pub struct VersionState {
    pub incarnation: u64,
    pub manifest: Arc<VersionManifest>,
    pub live_files: LiveFiles,
    pub paths: GenerationPaths,
    /// Equal for versions with equal schemas and definitions.
    pub schema_fingerprint: u64,
    pub lineage: Arc<Lineage>,
    /// If false, all lookups are refused until the generation is rebuilt. See [`crate::Origin`].
    pub is_trusted: bool,
    pub(crate) audit_findings: watch::Receiver<AuditFindings>,
    /// The [`HeadWatcher::get_discontinuity_count`] at which the manifest was last read.
    discontinuity_count: AtomicU64,
}

/// What a version shares with the ancestors that this node has loaded.
///
/// A restored index store can issue file ids again, so only these versions are known to agree on
/// which file an id names.
pub struct Lineage {
    pub id: u64,
    pub file_cache: FileCache,
}

impl std::fmt::Debug for Lineage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Lineage").field(&self.id).finish()
    }
}

/// The newest loaded versions that `head` listed. This is no lease: lookups must not answer from it.
#[derive(Clone, Debug, Default)]
pub struct ListedVersions {
    pub active: Option<Arc<VersionState>>,
    pub pending: Option<Arc<VersionState>>,
    /// See [`VersionLog::get_inherited_version`].
    pub inherited: Option<Arc<VersionState>>,
}

/// The versions of one index.
pub struct VersionLog {
    pub storage: Storage,
    pub index_store_url: String,
    pub(crate) index_name: String,
    pub(crate) head: HeadWatcher,
    runtime: Handle,
    /// Each lineage gets a namespace of it.
    file_cache: FileCache,
    /// Newest first.
    states: ArcSwap<Vec<Arc<VersionState>>>,
    /// This cache and the next are keyed by [`HeadWatcher::get_discontinuity_count`] and URL.
    manifests: Cache<(u64, String), Arc<VersionManifest>>,
    checkpoints: Cache<(u64, String), Arc<FileIdSet>>,
    nonces: Mutex<KnownNonces>,
    listed: watch::Sender<ListedVersions>,
    last_active: ArcSwapOption<VersionManifest>,
    format_error: ArcSwapOption<VersionError>,
    /// Tells the leader's session that a replica has written a [`DamageReport`].
    pub damage_announced: Notify,
    /// Tells the task that calls the leader of a [`Self::request_poll`] on this node.
    pub poll_needed: Notify,
    /// Tells the leader's session of such a call.
    pub poll_requested: Notify,
    pub gate: VersionGate,
    pub audit_findings: watch::Sender<AuditFindings>,
}

impl VersionLog {
    /// Starts loading every version that `head` lists. Call it on the serving runtime.
    pub fn start(
        storage: Storage,
        index_store: &str,
        index_name: &str,
        head: HeadWatcher,
        file_cache: &FileCache,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        let log = Arc::new(Self {
            storage,
            index_store_url: index_store.into(),
            index_name: index_name.into(),
            head,
            runtime: Handle::current(),
            file_cache: file_cache.create_namespace(),
            states: ArcSwap::default(),
            manifests: Cache::new(CACHED_MANIFEST_COUNT),
            checkpoints: Cache::new(CACHED_CHECKPOINT_COUNT),
            nonces: Mutex::default(),
            listed: watch::Sender::default(),
            last_active: ArcSwapOption::empty(),
            format_error: ArcSwapOption::empty(),
            damage_announced: Notify::new(),
            poll_needed: Notify::new(),
            poll_requested: Notify::new(),
            gate: VersionGate::default(),
            audit_findings: watch::Sender::default(),
        });
        tokio::spawn(exit_on_panic(
            shutdown.run_until_cancelled_owned(log.clone().follow_head()),
        ));
        log
    }

    /// Makes the leader, on any node, start a poll of the catalog soon, whatever the `poll_interval`.
    pub fn request_poll(&self) {
        self.poll_needed.notify_one();
    }

    pub fn subscribe(&self) -> watch::Receiver<ListedVersions> {
        self.listed.subscribe()
    }

    /// Returns the last version that this node saw active, even if the index store has lost it.
    pub fn get_last_active(&self) -> Option<Arc<VersionManifest>> {
        self.last_active.load_full()
    }

    /// Returns the error of a listed version whose format this release cannot read.
    pub fn get_format_error(&self) -> Option<Arc<VersionError>> {
        self.format_error.load_full()
    }

    /// Returns the stored head at some instant after this call, or `None` if it is unreadable.
    /// Concurrent callers share their reads.
    pub async fn confirm_head(&self) -> Option<HeadState> {
        let confirmation = tokio::time::timeout(FOLLOW_TIMEOUT, self.head.confirm_head());
        confirmation.await.ok()
    }

    /// Returns whether the stored head's version is `version`, or descends from it. A node that was
    /// paused through a restore of the index store knows versions that do not.
    pub async fn is_in_stored_history(
        self: &Arc<Self>,
        version: Version,
    ) -> Result<bool, VersionError> {
        let Some(head) = self.confirm_head().await else {
            return Ok(false);
        };
        let Some(newest) = head.active.or_else(|| self.get_inherited_version(&head)) else {
            return Ok(false);
        };
        match self
            .list_manifests(&*self.load(newest).await?, version)
            .await
        {
            Err(VersionError::NotAncestor { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the version of a lost head that the first version of `head` continues.
    pub fn get_inherited_version(&self, head: &HeadState) -> Option<Version> {
        // This node may have seen more of the lost head than the one that replaced it.
        let last_active = self
            .get_last_active()
            .and_then(|last| self.find_state(last.version));
        let own = last_active.filter(|state| state.incarnation == head.incarnation);
        let own_version = own.map_or(0, |state| state.manifest.version);
        head.inherited.map(|version| version.max(own_version))
    }

    /// Returns `version` if it is loaded, and no restore can have replaced it since. Lock-free.
    pub fn get_cached(&self, version: Version) -> Option<Arc<VersionState>> {
        let count = self.head.get_discontinuity_count();
        self.find_state(version)
            .filter(|state| state.discontinuity_count.load(Ordering::Relaxed) >= count)
    }

    /// Returns `version` if it is loaded with `nonce`. Unlike [`Self::get_cached`], it needs no new
    /// read of the manifest after a possible restore, because that read only compares nonces.
    pub fn get_by_nonce(&self, version: Version, nonce: VersionNonce) -> Option<Arc<VersionState>> {
        self.find_state(version)
            .filter(|state| state.manifest.nonce == nonce)
    }

    fn find_state(&self, version: Version) -> Option<Arc<VersionState>> {
        self.states
            .load()
            .iter()
            .find(|state| state.manifest.version == version)
            .cloned()
    }

    /// Lists earlier versions of `state`'s generation, newest first: the loaded ones, and those that
    /// this node would have loaded if it had followed every version.
    pub fn list_recent_predecessors(&self, state: &VersionState) -> Vec<Version> {
        let states = self.states.load();
        let loaded = states
            .iter()
            .filter(|other| other.paths == state.paths)
            .map(|other| other.manifest.version)
            .filter(|version| *version < state.manifest.version);
        let ancestors = state.manifest.iter_ancestors().take(CACHED_STATE_COUNT - 1);
        let mut versions = Vec::from_iter(loaded.chain(ancestors));
        versions.sort_by_key(|version| Reverse(*version));
        versions.dedup();
        versions
    }

    /// Returns `version` of the current incarnation. Waits until a `head` has been read.
    pub async fn load(
        self: &Arc<Self>,
        version: Version,
    ) -> Result<Arc<VersionState>, VersionError> {
        match self.get_cached(version) {
            Some(state) => Ok(state),
            None => self.run_on_runtime(self.clone().fetch_state(version)).await,
        }
    }

    /// Returns the chain of manifests after version `after`, up to and including `state`, oldest
    /// first. `after` is `state`'s version, one of its ancestors, or 0 for the whole generation.
    pub async fn list_manifests(
        self: &Arc<Self>,
        state: &VersionState,
        after: Version,
    ) -> Result<Vec<Arc<VersionManifest>>, VersionError> {
        if after == state.manifest.version {
            return Ok(Vec::new());
        }
        self.run_on_runtime(self.clone().fetch_chain(
            state.incarnation,
            state.manifest.clone(),
            after,
        ))
        .await
    }

    /// Returns the deltas of [`Self::list_manifests`] that can hold keys of `shard`.
    pub async fn list_deltas(
        self: &Arc<Self>,
        state: &VersionState,
        after: Version,
        shard: Shard,
    ) -> Result<Vec<SegmentRef>, VersionError> {
        let manifests = self.list_manifests(state, after).await?;
        Ok(manifests
            .iter()
            .flat_map(|manifest| &manifest.deltas)
            .filter(|delta| delta.info.overlaps(shard))
            .cloned()
            .collect())
    }

    /// Returns the deltas that `state` adds to the segments of `manifest`.
    pub async fn list_tail_deltas(
        self: &Arc<Self>,
        state: &VersionState,
        manifest: &ShardManifest,
        shard: Shard,
    ) -> Result<Vec<SegmentRef>, VersionError> {
        let deltas = self.list_deltas(state, manifest.floor, shard).await?;
        self.check_nonce(state.incarnation, manifest.floor, manifest.floor_nonce)?;
        Ok(deltas)
    }

    /// Fails if this node knows `version` with another nonce. The index is then rebuilt, as after
    /// any restore that a node notices.
    fn check_nonce(
        &self,
        incarnation: u64,
        version: Version,
        nonce: VersionNonce,
    ) -> Result<(), VersionError> {
        let mut nonces = self.nonces.lock().expect("no holder of the lock panics");
        if nonce.is_none_or(|nonce| nonces.record_nonce(incarnation, version, nonce)) {
            return Ok(());
        }
        self.head.reject_incarnation(incarnation);
        Err(VersionError::RepeatedVersion { version })
    }

    /// Writes the manifest and the live set of `version` again if they are lost or corrupt. Returns
    /// false if [`Self::get_cached`] lacks it.
    pub async fn restore_version(&self, version: Version) -> Result<bool, VersionError> {
        // A node that has just resumed learns of its gap only from the next head.
        let head = tokio::time::timeout(FOLLOW_TIMEOUT, self.head.confirm_head()).await;
        let Some(state) = head.ok().and_then(|_| self.get_cached(version)) else {
            return Ok(false);
        };
        if let Some(checkpoint) = state.manifest.live_file_changes.checkpoint {
            let url = state.paths.live_files_url(checkpoint);
            self.restore_object(&url, &*state.live_files.checkpoint)
                .await?;
        }
        let url = self.build_paths(state.incarnation).manifest_url(version);
        self.restore_object(&url, &*state.manifest).await?;
        Ok(true)
    }

    async fn restore_object<T: StoredFormat>(
        &self,
        url: &str,
        copy: &T,
    ) -> Result<(), VersionError> {
        if read_intact_object::<T>(&self.storage, url).await?.is_none() {
            write_object(&self.storage, url, copy).await?;
            tracing::warn!(
                index = self.index_name,
                url,
                "an index object was lost or corrupt; restored it from this node's copy"
            );
        }
        Ok(())
    }

    /// Asks the leader to close the gaps of the generation's shards, or to rebuild it.
    pub async fn report_damage(&self, paths: &GenerationPaths, report: &DamageReport) {
        if let Err(error) = write_object(&self.storage, &paths.damage_report_url(), report).await {
            tracing::warn!(index = self.index_name, %error, "cannot write the damage report");
        }
    }

    async fn run_on_runtime<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T, VersionError>> + Send + 'static,
    ) -> Result<T, VersionError> {
        let task = AbortOnDropHandle::new(self.runtime.spawn(future));
        task.await.unwrap_or(Err(VersionError::ShuttingDown))
    }

    pub fn build_paths(&self, incarnation: u64) -> IndexPaths {
        IndexPaths::new(&self.index_store_url, &self.index_name, incarnation)
    }

    async fn fetch_manifest(
        &self,
        incarnation: u64,
        version: Version,
    ) -> Result<Arc<VersionManifest>, VersionError> {
        let url = self.build_paths(incarnation).manifest_url(version);
        let read = async {
            let manifest: VersionManifest = match read_object(&self.storage, &url).await {
                Err(error) if error.get_damaged_url().is_some() => {
                    let copy = self.get_cached(version).map(|state| state.manifest.clone());
                    return copy.ok_or(error);
                }
                result => result?,
            };
            if manifest.version != version {
                let (url, reason) = (
                    url.clone(),
                    format!("it holds version {}", manifest.version),
                );
                return Err(VersionError::Corrupt { url, reason });
            }
            for (version, nonce) in manifest.iter_nonces() {
                self.check_nonce(incarnation, version, nonce)?;
            }
            Ok(Arc::new(manifest))
        };
        let key = (self.head.get_discontinuity_count(), url.clone());
        self.manifests.get_or_insert_async(&key, read).await
    }

    async fn fetch_state(
        self: Arc<Self>,
        version: Version,
    ) -> Result<Arc<VersionState>, VersionError> {
        let head = self
            .head
            .subscribe()
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|head| *head);
        let incarnation = head.ok_or(VersionError::ShuttingDown)?.incarnation;
        let discontinuity_count = self.head.get_discontinuity_count();
        let manifest = self.fetch_manifest(incarnation, version).await?;
        if let Some(state) = self.get_by_nonce(version, manifest.nonce)
            && state.incarnation == incarnation
        {
            state
                .discontinuity_count
                .fetch_max(discontinuity_count, Ordering::Relaxed);
            return Ok(state);
        }
        let paths = self
            .build_paths(incarnation)
            .generation(manifest.generation);
        let checkpoint = match manifest.live_file_changes.checkpoint {
            Some(checkpoint_version) => {
                let url = paths.live_files_url(checkpoint_version);
                let read = async { read_object(&self.storage, &url).await.map(Arc::new) };
                let key = (discontinuity_count, url.clone());
                self.checkpoints.get_or_insert_async(&key, read).await?
            }
            None => Arc::default(),
        };
        let origin = manifest.reindexing.get_origin();
        let is_trusted = origin.check_trust(&self.storage, &paths).await?
            && !self.is_from_unsupported_leader(&manifest);
        if let Some(state) = self.get_cached(version) {
            return Ok(state);
        }
        let schema_bytes = postcard::to_stdvec(&(&manifest.schema, &manifest.definition))
            .expect("writing to a Vec cannot fail");
        let state = Arc::new(VersionState {
            incarnation,
            live_files: manifest.live_file_changes.apply_to(checkpoint),
            lineage: self.find_or_create_lineage(&paths, &manifest),
            paths,
            schema_fingerprint: xxh3_64(&schema_bytes),
            is_trusted,
            audit_findings: self.audit_findings.subscribe(),
            discontinuity_count: discontinuity_count.into(),
            manifest,
        });
        self.cache_state(&state);
        Ok(state)
    }

    /// Returns whether a release before 0.3.1 has published `manifest` while this node ran. Such a
    /// leader follows commits that restore deleted rows.
    fn is_from_unsupported_leader(&self, manifest: &VersionManifest) -> bool {
        let states = self.states.load();
        let mut versions = states.iter().map(|state| state.manifest.version);
        manifest.nonce.is_none() && versions.any(|version| version < manifest.version)
    }

    fn find_or_create_lineage(
        &self,
        paths: &GenerationPaths,
        manifest: &VersionManifest,
    ) -> Arc<Lineage> {
        match self
            .states
            .load()
            .iter()
            .find(|state| state.paths == *paths)
        {
            Some(newest)
                if manifest.is_or_names_ancestor(newest.manifest.version)
                    || newest.manifest.is_or_names_ancestor(manifest.version) =>
            {
                newest.lineage.clone()
            }
            _ => Arc::new(Lineage {
                id: lakeseek_runtime::random(),
                file_cache: self.file_cache.create_namespace(),
            }),
        }
    }

    /// Keeps the newest states and the active one, which abandoned versions must not evict.
    fn cache_state(&self, state: &Arc<VersionState>) {
        let active = self.head.get_latest().and_then(|head| head.active);
        self.states.rcu(|cached| {
            let mut states = Vec::clone(cached);
            states.retain(|other| {
                other.incarnation == state.incarnation
                    && other.manifest.version != state.manifest.version
            });
            states.push(state.clone());
            states.sort_by_key(|state| Reverse(state.manifest.version));
            let evicted = states.split_off(CACHED_STATE_COUNT.min(states.len()));
            states.extend(
                evicted
                    .into_iter()
                    .find(|state| Some(state.manifest.version) == active),
            );
            states
        });
    }

    async fn fetch_chain(
        self: Arc<Self>,
        incarnation: u64,
        newest: Arc<VersionManifest>,
        after: Version,
    ) -> Result<Vec<Arc<VersionManifest>>, VersionError> {
        let version = newest.version;
        let mut chain = vec![newest];
        loop {
            let oldest = &chain[chain.len() - 1];
            if oldest.parent.unwrap_or(0) == after {
                chain.reverse();
                return Ok(chain);
            }
            let fetches: Vec<_> = oldest
                .iter_ancestors()
                .take_while(|ancestor| after < *ancestor && *ancestor < oldest.version)
                .map(|ancestor| self.fetch_manifest(incarnation, ancestor))
                .collect();
            if fetches.is_empty() {
                return Err(VersionError::NotAncestor {
                    ancestor: after,
                    version,
                });
            }
            chain.extend(try_join_all(fetches).await?);
        }
    }

    async fn follow_head(self: Arc<Self>) {
        let mut heads = self.head.subscribe();
        let mut failure_count = 0;
        loop {
            let head = *heads.borrow_and_update();
            match tokio::time::timeout(FOLLOW_TIMEOUT, self.load_listed(head)).await {
                Ok(Ok(listed)) => {
                    failure_count = 0;
                    self.format_error.store(None);
                    self.listed.send_replace(listed);
                    if heads.changed().await.is_err() {
                        return;
                    }
                }
                Ok(Err(error)) => {
                    if let VersionError::UnsupportedFormat(_) = error {
                        self.format_error.store(Some(Arc::new(error.clone())));
                    }
                    failure_count += 1;
                    if failure_count == 1 {
                        tracing::warn!(index = self.index_name, %error, "cannot load a published version; retrying");
                    }
                    tokio::time::sleep(RetryPolicy::URGENT.get_delay(failure_count)).await;
                }
                Err(_) => tracing::warn!(
                    index = self.index_name,
                    "loading a published version timed out; retrying"
                ),
            }
        }
    }

    async fn load_listed(
        self: &Arc<Self>,
        head: Option<HeadState>,
    ) -> Result<ListedVersions, VersionError> {
        let mut listed = ListedVersions::default();
        if let Some(version) = head.and_then(|head| head.pending) {
            listed.pending = Some(self.load(version).await?);
        }
        if let Some(version) = head.and_then(|head| head.active) {
            let state = self.load(version).await?;
            self.last_active.store(Some(state.manifest.clone()));
            listed.active = Some(state);
        }
        if let Some(version) = head.and_then(|head| self.get_inherited_version(&head)) {
            listed.inherited = match self.load(version).await {
                Err(error) if error.get_damaged_url().is_some() => None,
                result => Some(result?),
            };
        }
        Ok(listed)
    }
}

//! Finds the files that an earlier release indexed wrongly. The node refuses their keys, and indexes
//! them again if it leads.
//!
//! A leader of an earlier release runs no such audit, and goes on skipping deletes. So the node
//! inspects each version before it answers from it. It begins while the version is pending, and
//! inspects only what has changed since an inspected ancestor, and what no other node has checked.

use std::sync::Arc;

use lakeseek_metadata::{TrackerLog, VersionManifest, VersionState};
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::{AuditedVersion, FileTracker, StatisticsAudit, TableReader};
use lakeseek_types::FileId;
use tokio::time::timeout;

use super::stored_audit::AuditStore;
use crate::leader::tracker_store::TrackerStore;
use crate::{IndexHandle, IndexerContext};

struct LocalAudit<'a> {
    context: &'a IndexerContext,
    index: &'a IndexHandle,
    /// The last version whose inspection has begun.
    manifest: Option<Arc<VersionManifest>>,
    /// Whether that inspection has failed.
    has_failed: bool,
    /// Of that version or of an ancestor, if its files were read.
    baseline: Option<Baseline>,
}

/// What an inspection has read.
#[derive(Default)]
struct Baseline {
    tracker_log: TrackerLog,
    tracker: FileTracker,
    statistics: StatisticsAudit,
    /// Whether a check of `statistics` has ended, after which new versions need few reads.
    is_complete: bool,
}

/// Lookups wait for it, so it must not run at low priority.
pub(crate) async fn run_local_audit(context: Arc<IndexerContext>, index: IndexHandle) {
    let mut audit = LocalAudit {
        context: &context,
        index: &index,
        manifest: None,
        has_failed: false,
        baseline: None,
    };
    let findings = &index.versions.audit_findings;
    let (mut updates, mut failure_count) = (index.versions.subscribe(), 0);
    loop {
        let listed = updates.borrow_and_update().clone();
        let mut states = [listed.active, listed.pending].into_iter().flatten();
        let Some(state) =
            states.find(|state| !(findings.borrow()).has_inspected_version(state.manifest.version))
        else {
            match updates.changed().await {
                Ok(()) => continue,
                Err(_) => return,
            }
        };
        if let Err(error) = audit.inspect_version(&state).await {
            if failure_count == 0 {
                tracing::warn!(index = index.config.name, %error, "cannot check the files that an earlier release indexed");
            }
            let has_table = index.source.has_table(&index.definition.table).await;
            findings.send_modify(|it| it.is_table_missing = matches!(has_table, Ok(false)));
            failure_count += 1;
            let delay = RetryPolicy::BACKGROUND.get_delay(failure_count);
            let _ = timeout(delay, updates.changed()).await;
            continue;
        }
        failure_count = 0;
        findings.send_modify(|findings| findings.add_inspected_version(state.manifest.version));
    }
}

impl LocalAudit<'_> {
    async fn inspect_version(&mut self, state: &VersionState) -> anyhow::Result<()> {
        let manifest = &state.manifest;
        if !state.needs_inspection() || manifest.totals.file_count == 0 {
            if self.baseline.take().is_some_and(|it| it.is_complete) {
                let (storage, url) = (
                    self.context.storage.clone(),
                    state.paths.audit_progress_url(),
                );
                // An object that remains is deleted with its generation.
                tokio::spawn(async move { storage.delete(&url).await });
            }
            (self.manifest, self.has_failed) = (Some(manifest.clone()), false);
            return Ok(());
        }
        let mut chain = None;
        if let Some(previous) = self.manifest.as_ref().filter(|_| self.baseline.is_some()) {
            let manifests = self.index.versions.list_manifests(state, previous.version);
            chain = manifests.await.ok();
            chain.iter_mut().for_each(|it| it.push(previous.clone()));
        }
        // A leader of this release adds no errors, but its first version can complete the build of
        // an earlier one.
        let has_current_leader = |manifest: &Arc<VersionManifest>| {
            manifest.reindexing.audit.get_remaining_ids().is_some()
        };
        self.manifest = Some(manifest.clone());
        if self.has_failed
            || !(chain.as_ref()).is_some_and(|chain| chain.iter().all(has_current_leader))
        {
            if !chain.is_some_and(|chain| chain.iter().all(|it| it.schema == manifest.schema)) {
                self.baseline = None;
            }
            self.has_failed = true;
            Box::pin(self.inspect_files(state)).await?;
            self.has_failed = false;
        }
        Ok(())
    }

    /// Adds to the findings. Needs the catalog only if the table has deletes or a REST catalog.
    async fn inspect_files(&mut self, state: &VersionState) -> anyhow::Result<()> {
        let (manifest, source) = (&state.manifest, &self.index.source.table_source);
        let storage = self.context.storage.with_hedged_reads();
        let storage = storage.with_verified_reads();
        let store = TrackerStore {
            storage: &storage,
            paths: state.paths.clone(),
            temporary_directory: &self.context.data_directory.join("merges"),
        };
        let baseline = self.baseline.get_or_insert_default();
        let (log, previous_log) = (&manifest.tracker_log, &baseline.tracker_log);
        baseline.tracker = match log.changes.strip_prefix(&previous_log.changes[..]) {
            Some(changes) if log.checkpoint == previous_log.checkpoint => {
                (store.apply_changes(baseline.tracker.clone(), changes)).await?
            }
            _ => store.load_tracker(log).await?,
        };
        baseline.tracker_log = log.clone();
        let (tracker, statistics) = (&baseline.tracker, &mut baseline.statistics);
        if tracker.get_totals().delete_file_count > 0 {
            let current_table = source.load().await?;
            let served_table = tracker.select_tracked_snapshot(&current_table);
            let mut table = served_table.unwrap_or_else(|| Arc::unwrap_or_clone(current_table));
            table.schema = manifest.schema.clone();
            let remaining_ids = manifest.reindexing.audit.get_remaining_ids();
            let version = AuditedVersion {
                tracker,
                reader: &self
                    .context
                    .limit_page_memory(TableReader::new(storage.clone())),
                table: &table,
                key_field_id: manifest.definition.key.get_leading_id(),
                file_ids: remaining_ids.cloned().unwrap_or(0..FileId::MAX),
            };
            let store = AuditStore {
                storage: &storage,
                state,
                tracker,
                progress: &statistics.progress.clone(),
            };
            if !baseline.is_complete {
                store.exchange_progress().await;
            }
            let result = tokio::select! {
                result = statistics.check_version(&version) => result,
                never = store.exchange_periodically() => match never {},
            };
            if !baseline.is_complete {
                store.exchange_progress().await;
            }
            result?;
            baseline.is_complete = true;
        }
        // An earlier release took the schema from the reply.
        let has_wrong_schema = manifest.reindexing.audit.get_remaining_ids().is_none()
            && source.has_renumbered_reply().await?;
        self.index.versions.audit_findings.send_modify(|findings| {
            findings.affects_all_keys |= has_wrong_schema;
            findings
                .suspect_files
                .extend(statistics.suspect_files.clone());
            findings.unchecked_files.0 |= &statistics.unchecked_files;
            (findings.mistargeted_deletes).extend(statistics.mistargeted_deletes.clone());
        });
        Ok(())
    }
}

//! Finds the lookups that a node must refuse until the leader's audit is complete.
//!
//! A leader of an earlier release runs no such audit, and goes on misreading files. So the node
//! inspects each version itself, and its findings only grow. An inspection of all files can take
//! long, so a second task inspects only the new ones.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use lakeseek_metadata::{VersionManifest, VersionState};
use lakeseek_runtime::RetryPolicy;
use lakeseek_table::{InspectionCause, TableReader};
use lakeseek_types::{FileId, Version};
use tokio::time::{Instant, sleep, timeout};

use super::MAX_FOOTER_COUNT;
use super::inspection::{
    FileInspector, MAX_INSPECTED_FILE_COUNT, build_inspection, is_skipped_without_proof,
};
use crate::tracker_store::TrackerStore;
use crate::{IndexHandle, IndexerContext};

/// Lookups stop waiting for the inspections of a task once one takes longer, or fails.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a slow inspection of all files, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 4;

/// An index into `AuditFindings::last_versions`.
#[derive(Clone, Copy, PartialEq)]
enum AuditScope {
    AllFiles,
    NewFiles,
}

struct LocalAudit<'a> {
    context: &'a IndexerContext,
    index: &'a IndexHandle,
    scope: AuditScope,
    /// The last inspected version, and the id above those of its files.
    inspected: Option<(Arc<VersionManifest>, FileId)>,
}

/// Lookups wait for it, so it must not run at low priority.
pub(crate) async fn run_local_audit(context: Arc<IndexerContext>, index: IndexHandle) {
    let [all_files, new_files] =
        [AuditScope::AllFiles, AuditScope::NewFiles].map(|scope| LocalAudit {
            context: &context,
            index: &index,
            scope,
            inspected: None,
        });
    tokio::join!(all_files.follow_versions(), new_files.follow_versions());
}

impl LocalAudit<'_> {
    async fn follow_versions(mut self) {
        let (versions, scope) = (&self.index.versions, self.scope);
        let (mut listed, mut failure_count) = (versions.subscribe(), 0);
        let set_last_version = |version| {
            (versions.audit_findings)
                .send_modify(|findings| findings.last_versions[scope as usize] = version)
        };
        loop {
            let active = listed.borrow_and_update().active.clone();
            if let Some(state) = active {
                let started_at = Instant::now();
                let result = {
                    let mut inspection = pin!(self.inspect_version(&state));
                    match timeout(INSPECTION_TIMEOUT, &mut inspection).await {
                        Ok(result) => result,
                        Err(_) => {
                            set_last_version(Version::MAX);
                            inspection.await
                        }
                    }
                };
                if let Err(error) = result {
                    if failure_count == 0 {
                        tracing::warn!(index = self.index.config.name, %error, "cannot check the files that an earlier release indexed");
                    }
                    set_last_version(Version::MAX);
                    failure_count += 1;
                    sleep(RetryPolicy::BACKGROUND.get_delay(failure_count)).await;
                    continue;
                }
                failure_count = 0;
                let is_exhaustive = scope == AuditScope::AllFiles;
                (versions.audit_findings)
                    .send_modify(|findings| findings.has_inspected_all_files |= is_exhaustive);
                if started_at.elapsed() < INSPECTION_TIMEOUT {
                    set_last_version(state.manifest.version);
                } else if is_exhaustive {
                    set_last_version(Version::MAX);
                    sleep(started_at.elapsed() * PAUSE_FACTOR).await;
                }
            }
            if listed.changed().await.is_err() {
                return;
            }
        }
    }

    async fn inspect_version(&mut self, state: &VersionState) -> anyhow::Result<()> {
        let (manifest, file_id_limit) = (&state.manifest, state.live_files.get_id_limit());
        let has_current_leader =
            |manifest: &VersionManifest| manifest.reindexing.audit.get_remaining_ids().is_some();
        let needs_inspection = match &self.inspected {
            None => self.scope == AuditScope::AllFiles,
            // A leader of this release adds no errors.
            Some((previous, previous_limit)) => {
                previous.version != manifest.version
                    && !(has_current_leader(previous) && has_current_leader(manifest))
                    && (self.scope == AuditScope::AllFiles || *previous_limit < file_id_limit)
            }
        };
        if needs_inspection
            && !manifest.reindexing.audit.is_complete()
            && manifest.totals.file_count > 0
        {
            Box::pin(self.inspect_files(state)).await?;
        }
        self.inspected = Some((manifest.clone(), file_id_limit));
        Ok(())
    }

    async fn inspect_files(&self, state: &VersionState) -> anyhow::Result<()> {
        let (manifest, findings) = (&state.manifest, &self.index.versions.audit_findings);
        let storage = (self.context.storage.with_hedged_reads()).with_verified_reads();
        let store = TrackerStore {
            storage: &storage,
            paths: state.paths.clone(),
            temporary_directory: &self.context.data_directory.join("merges"),
        };
        let (table, tracker) = tokio::join!(
            self.index.source.table_source.load(),
            store.load_tracker(&manifest.tracker_log)
        );
        let (current_table, tracker) = (table?, tracker?);
        let served_table = tracker.select_tracked_snapshot(&current_table);
        let is_expired = served_table.is_none();
        let mut table = served_table.unwrap_or_else(|| Arc::unwrap_or_clone(current_table));
        table.schema = manifest.schema.clone();
        let (reader, totals) = (TableReader::new(storage.clone()), tracker.get_totals());
        if self.scope == AuditScope::AllFiles
            && !(tracker.find_outdated_manifests(&reader, &table).await?).is_empty()
        {
            findings.send_modify(|findings| findings.affects_all_keys = true);
        }

        let audit = &manifest.reindexing.audit;
        let cause = InspectionCause::Upgrade {
            includes_first_builds: audit.includes_first_builds(),
            // Reading all footers of a large table is left to the leader.
            finds_corruption: self.inspected.is_none()
                && totals.data_file_count + totals.delete_file_count <= MAX_FOOTER_COUNT as u64,
        };
        let mut inspection = build_inspection(
            cause,
            &manifest.definition,
            &manifest.covering,
            &table.schema,
        );
        let mut file_ids = audit.get_remaining_ids().cloned().unwrap_or(0..FileId::MAX);
        match &self.inspected {
            Some((_, file_id_limit)) if self.scope == AuditScope::NewFiles => {
                file_ids.start = *file_id_limit
            }
            Some((previous, file_id_limit))
                if (previous.generation, &previous.schema)
                    == (manifest.generation, &manifest.schema) =>
            {
                inspection.first_footer_id = *file_id_limit
            }
            _ => {}
        }
        let inspector = FileInspector {
            tracker: &tracker,
            reader: &reader,
            table: &table,
            inspection,
            stored_version: Some((&storage, &self.index.versions, manifest.version)),
        };
        // Nearly every known error takes one of these.
        let needs_all_files = table.schema.has_name_mapping() || totals.delete_file_count > 0;
        while !file_ids.is_empty() && !findings.borrow().affects_all_keys {
            let file_count = tracker
                .list_file_ids(&file_ids, MAX_INSPECTED_FILE_COUNT)
                .len();
            let files = inspector
                .inspect_next_files(&mut file_ids, MAX_INSPECTED_FILE_COUNT)
                .await?;
            ensure!(
                files.len() == file_count || !(is_expired && needs_all_files),
                "the served snapshot has expired, and the current one lacks some of its files"
            );
            findings.send_modify(|findings| {
                for file in files {
                    findings.affects_repaired_keys |=
                        is_skipped_without_proof(&manifest.reindexing, &file);
                    if let Some(extent) = file.suspect_extent {
                        findings.add_suspect_file(file.file_id, extent);
                    }
                }
            });
        }
        Ok(())
    }
}

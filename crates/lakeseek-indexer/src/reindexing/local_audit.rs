//! Finds the lookups that a node must refuse until the leader's audit is complete.
//!
//! A leader of an earlier release runs no such audit, and goes on misreading files. So the node
//! inspects each version itself, and its findings only grow.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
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

/// If a repeated inspection takes longer, lookups go on with the earlier findings. Otherwise frequent
/// commits would stop a large, intact index for the whole upgrade.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after such an inspection, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 4;

struct LocalAudit {
    context: Arc<IndexerContext>,
    index: IndexHandle,
    /// The last inspected version, and the id above those of its files.
    inspected: Option<(Arc<VersionManifest>, FileId)>,
}

pub(crate) async fn run_local_audit(context: Arc<IndexerContext>, index: IndexHandle) {
    let (versions, name) = (index.versions.clone(), index.config.name.clone());
    let (mut listed, mut failure_count) = (versions.subscribe(), 0);
    let mut audit = LocalAudit {
        context,
        index,

        inspected: None,
    };
    let set_last_version = |version| {
        (versions.audit_findings)
            .send_modify(|findings| findings.get_or_insert_default().last_version = version)
    };
    loop {
        let current = listed.borrow_and_update().clone();
        if let Some(state) = current.active {
            let is_repeated = versions.audit_findings.borrow().is_some();
            let started_at = Instant::now();
            let mut inspection = pin!(audit.inspect_version(&state));
            let early_result = timeout(INSPECTION_TIMEOUT, &mut inspection).await;
            let is_late = is_repeated && !matches!(early_result, Ok(Ok(())));
            if is_late {
                set_last_version(Version::MAX);
            }
            let result = match early_result {
                Ok(result) => result,
                Err(_) => inspection.await,
            };
            if let Err(error) = result {
                if failure_count == 0 {
                    tracing::warn!(index = name, %error, "cannot check the files that an earlier release indexed");
                }
                failure_count += 1;
                sleep(RetryPolicy::BACKGROUND.get_delay(failure_count)).await;
                continue;
            }
            failure_count = 0;
            match is_late {
                true => sleep(started_at.elapsed() * PAUSE_FACTOR).await,
                false => set_last_version(state.manifest.version),
            }
        }
        if listed.changed().await.is_err() {
            return;
        }
    }
}

impl LocalAudit {
    async fn inspect_version(&mut self, state: &VersionState) -> anyhow::Result<()> {
        let (context, manifest) = (&self.context, &state.manifest);
        let (audit, previous) = (&manifest.reindexing.audit, self.inspected.as_ref());
        // A leader of this release adds no errors.
        let is_unchanged = |(previous, _): &(Arc<VersionManifest>, _)| {
            previous.version == manifest.version
                || audit.get_remaining_ids().is_some()
                    && previous.reindexing.audit.get_remaining_ids().is_some()
        };
        if audit.is_complete()
            || manifest.totals.file_count == 0
            || previous.is_some_and(is_unchanged)
        {
            return Ok(());
        }
        let storage = context.storage.with_verified_reads();
        let current_table = self.index.source.table_source.load().await?;
        let store = TrackerStore {
            storage: &storage,
            paths: state.paths.clone(),
            temporary_directory: &context.data_directory.join("merges"),
        };
        let tracker = store.load_tracker(&manifest.tracker_log).await?;
        let mut table = (tracker.select_tracked_snapshot(&current_table))
            .context("the table no longer lists the served snapshot")?;
        table.schema = manifest.schema.clone();
        let reader = TableReader::new(storage.clone());
        let published = &self.index.versions.audit_findings;
        let mut findings = published.borrow().clone().unwrap_or_default();
        findings.affects_all_keys |=
            !(tracker.find_outdated_manifests(&reader, &table).await?).is_empty();

        // Reading all footers of a large table is left to the leader.
        let totals = tracker.get_totals();
        let cause = InspectionCause::Upgrade {
            includes_first_builds: audit.includes_first_builds(),
            finds_corruption: previous.is_none()
                && totals.data_file_count + totals.delete_file_count <= MAX_FOOTER_COUNT as u64,
        };
        let mut inspection = build_inspection(
            cause,
            &manifest.definition,
            &manifest.covering,
            &table.schema,
        );
        if let Some((previous, file_id_limit)) = previous
            && (previous.generation, &previous.schema) == (manifest.generation, &manifest.schema)
        {
            inspection.first_footer_id = *file_id_limit;
        }
        let inspector = FileInspector {
            tracker: &tracker,
            reader: &reader,
            table: &table,
            inspection,
        };
        let mut file_ids = audit.get_remaining_ids().cloned().unwrap_or(0..FileId::MAX);
        let mut file_id_limit = 0;
        while !file_ids.is_empty() && !findings.affects_all_keys {
            for file in inspector
                .inspect_next_files(&mut file_ids, MAX_INSPECTED_FILE_COUNT)
                .await?
            {
                file_id_limit = file.file_id + 1;
                findings.affects_repaired_keys |=
                    is_skipped_without_proof(&manifest.reindexing, &file);
                if let Some(extent) = file.suspect_extent {
                    findings.add_suspect_file(file.file_id, extent);
                }
            }
        }
        published.send_replace(Some(findings));
        self.inspected = Some((manifest.clone(), file_id_limit));
        Ok(())
    }
}

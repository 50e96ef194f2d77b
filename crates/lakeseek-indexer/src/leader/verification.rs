//! The leader's checks of a published version, and its response to replicas' reports of damage.

use std::ops::ControlFlow;
use std::time::Duration;

use lakeseek_metadata::{
    DamageReport, FileIdSet, MissingWork, StoredFormat, VersionError, VersionManifest, read_object,
};
use lakeseek_replica::{read_gaps, request_version_restore, visit_file_records};
use lakeseek_source::{FileTracker, IndexedFiles, TableState};
use lakeseek_types::Version;
use tokio::time::{Instant, sleep};

use crate::checkpoints::sample_object;
use crate::error::{IndexingError, Result, TaskError};
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;

/// Covers a replica's next check of its stored segments, and their repair.
const SHARD_REPAIR_TIMEOUT: Duration = Duration::from_secs(45);
const SHARD_REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Reads the manifest of `version` and checks its live set. If either is damaged, a node that has
/// loaded the version writes it again.
pub(crate) async fn load_or_restore_version(
    writer: &IndexWriter,
    version: Version,
) -> Result<VersionManifest> {
    match read_version(writer, version, false).await {
        Err(error) if error.is_index_damage() => {}
        result => return result,
    }
    let (cluster, index) = (&writer.context.cluster, &writer.index);
    let is_restored = index.versions.restore_version(version).await?
        || request_version_restore(cluster, &index.config.name, version).await;
    match read_version(writer, version, true).await {
        // A rebuild would stop commits for as long as it takes, and could not be read either.
        Err(IndexingError::Version(VersionError::Corrupt { url, .. })) if is_restored => {
            let message = format!("{url} was verified or restored, but this node reads it corrupt");
            Err(TaskError::transient(message).into())
        }
        result => result,
    }
}

async fn read_version(
    writer: &IndexWriter,
    version: Version,
    is_exhaustive: bool,
) -> Result<VersionManifest> {
    let (storage, paths) = (&writer.context.storage, &writer.paths);
    let manifest: VersionManifest = read_object(storage, &paths.manifest_url(version)).await?;
    if let Some(checkpoint) = manifest.live_file_changes.checkpoint {
        let url = paths
            .generation(manifest.generation)
            .live_files_url(checkpoint);
        if is_exhaustive || sample_object(storage, &url).await? {
            read_object::<FileIdSet>(storage, &url).await?;
        }
    }
    Ok(manifest)
}

/// Replaces the lost tracker of `served`, without reading a data file. Returns `None` if `table` no
/// longer shows which deletes the version has applied.
pub(crate) async fn reconstruct_tracker(
    writer: &IndexWriter,
    served: &VersionManifest,
    table: &TableState,
) -> Result<Option<FileTracker>> {
    let is_comparable =
        served.table_uuid == table.table_uuid && served.reindexing.audit.is_complete();
    let Some(snapshot) = served.snapshot.filter(|_| is_comparable) else {
        return Ok(None);
    };
    let state = writer.index.versions.load(served.version).await?;
    let mut files = IndexedFiles::new(state.live_files.to_treemap());
    let deadline = Instant::now() + SHARD_REPAIR_TIMEOUT.min(writer.context.purge_deadline / 4);
    loop {
        let log = &writer.index.versions;
        let visit = visit_file_records(&writer.context.storage, log, &state, |file| {
            files.add_record(file);
            match files.is_complete() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        });
        let has_damage = visit.await.map_err(TaskError::transient)?;
        // A file without a record is read again. Replicas repair only an active version.
        let expects_repair = has_damage && writer.get_active_version().is_some();
        if files.is_complete() || !expects_repair || Instant::now() >= deadline {
            break;
        }
        sleep(SHARD_REPAIR_POLL_INTERVAL).await;
    }
    files.add_unknown_ids(served.unreadable_files.iter().filter_map(
        |file| match file.missing_work {
            MissingWork::Rows { file_id, .. } => Some(file_id),
            _ => None,
        },
    ));
    match FileTracker::reconstruct(&writer.table_reader, table, snapshot.id, files).await {
        Err(error) if error.blocking_file().is_some() => Ok(None),
        tracker => Ok(tracker?),
    }
}

/// Schedules in `build`, which continues `served`, the repair of the gaps that replicas have
/// reported. Returns the URL of a damaged object that only a new generation can replace.
pub(crate) async fn handle_damage_report(
    writer: &IndexWriter,
    served: &VersionManifest,
    build: &mut BuildState,
) -> Result<Option<String>> {
    let (storage, paths) = (
        &writer.context.storage,
        writer.paths.generation(served.generation),
    );
    let report_url = paths.damage_report_url();
    let Some((bytes, _)) = storage.get_tagged(&report_url).await? else {
        return Ok(None);
    };
    if let Ok(DamageReport { url, is_gap: false }) = DamageReport::decode(&report_url, &bytes) {
        return Ok(Some(url));
    }
    // Replicas repeat a report until a version acts on it. One that stays is handled again.
    if let Err(error) = storage.delete(&report_url).await {
        tracing::debug!(%error, "cannot delete the damage report");
    }
    let gaps = read_gaps(storage, &paths, served.shard_bits).await?;
    let gap_count = build.reindexing.schedule_gaps(gaps);
    if gap_count > 0 {
        tracing::warn!(
            index = writer.index.config.name,
            gap_count,
            "shards have lost records; indexing their data files again"
        );
    }
    Ok(None)
}

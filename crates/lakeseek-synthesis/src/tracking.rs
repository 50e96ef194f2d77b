//! Gives the files of the base snapshot their ids.
//!
//! The leader's own file tracker reads every manifest, which takes over a minute at 9 PB. So the
//! workers start from a prediction of its ids, and the tracker confirms each one meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use lakeseek_bench::model::{ARCHIVE_PART_COUNT, Column, VirtualTable};
use lakeseek_source::manifest::ManifestFile;
use lakeseek_source::{
    DataFile, DiffOptions, FileTask, FileTracker, TableChange, TableReader, TableState,
    TrackerChange,
};
use lakeseek_storage::Storage;
use lakeseek_types::KeySpec;
use tokio::task::spawn_blocking;

use crate::plan::{FileList, Plan};
use crate::synthesizer::Synthesizer;

/// Each diff reads the manifest list again, and its tasks take about 500 bytes for each file.
const FILES_PER_DIFF: usize = 200_000;

/// Returns the files of `state`, with the ids that an empty tracker gives them.
pub async fn predict_files(
    storage: &Storage,
    state: &TableState,
    table: &VirtualTable,
) -> Result<FileList> {
    let mut manifests = (state.list_manifests(storage, state.snapshot.as_ref())).await?;
    manifests.sort_by_key(|manifest| manifest.existing_file_count == Some(0));
    // The writer commits one archive file of each shape, then all others in order, then the rest.
    let last_number = state.snapshot.as_ref().map_or(0, |it| it.sequence_number);
    let is_computed = |it: &ManifestFile| (2..last_number).contains(&it.sequence_number);
    let others = manifests.iter().filter(|it| !is_computed(it)).cloned();
    let mut loads = state.stream_manifests(storage, others.collect(), Vec::new());
    let (mut files, mut next_number) = (FileList::default(), ARCHIVE_PART_COUNT as u64);
    for manifest in &manifests {
        if is_computed(manifest) {
            let file_count = manifest.count_live_entries() as u64;
            files.add_archive_files(next_number, file_count, manifest.sequence_number);
            next_number += file_count;
        } else if let Some((_, entries)) = loads.try_next().await? {
            (entries.into_iter()).try_for_each(|entry| files.add_file(table, entry.file))?;
        }
    }
    Ok(files)
}

/// Returns the tracker of `state`, with the fingerprint of every file. Fails unless it has exactly the
/// files and ids of `plan`.
pub async fn track_files(
    storage: &Storage,
    state: &TableState,
    plan: &Arc<Plan>,
    synthesizer: &Arc<Synthesizer>,
) -> Result<FileTracker> {
    let reader = TableReader::new(storage.clone());
    let (mut tracker, mut tasks) = (FileTracker::default(), Vec::new());
    let mut is_complete = false;
    while !is_complete {
        let options = DiffOptions {
            key: KeySpec::from_field_id(Column::ListenerId.get_field_id()),
            next_file_id: tracker.get_totals().data_file_count,
            max_new_file_count: FILES_PER_DIFF,
        };
        let change = tracker.diff(&reader, state, options).await?;
        tracker.apply(&change.tracker_change)?;
        is_complete = change.is_complete;
        let (plan, synthesizer) = (plan.clone(), synthesizer.clone());
        tasks.push(spawn_blocking(move || {
            add_fingerprints(change, &plan.files, &synthesizer)
        }));
    }
    let mut tracker = FileTracker::default();
    for change in try_join_all(tasks).await? {
        tracker.apply(&change?)?;
    }
    let (totals, files) = (tracker.get_totals(), &plan.files);
    let expected = (files.file_count, files.sum_bytes(&synthesizer.table));
    ensure!(
        (totals.data_file_count, totals.size_bytes) == expected,
        "the base snapshot has {totals:?}, but the predicted files and bytes are {expected:?}"
    );
    Ok(tracker)
}

fn add_fingerprints(
    change: TableChange,
    files: &FileList,
    synthesizer: &Synthesizer,
) -> Result<TrackerChange> {
    let (table, mut fingerprints) = (&synthesizer.table, BTreeMap::new());
    for task in change.tasks {
        let FileTask::IndexFile { file_id, scan, .. } = task else {
            bail!("the base snapshot needs {task:?}");
        };
        let listed = DataFile {
            record_count: 0,
            ..scan.file
        };
        match files.find_file(table, file_id) {
            Some(predicted) if predicted.to_data_file(table) == listed => {
                let fingerprint = synthesizer.compute_fingerprint(&predicted.file, &listed.path);
                fingerprints.insert(file_id, fingerprint);
            }
            other => bail!("file {file_id} is {listed:?}, but the prediction is {other:?}"),
        }
    }
    let mut change = change.tracker_change;
    change.set_fingerprints(&fingerprints);
    Ok(change)
}

//! Gives the files of the base snapshot their ids, with the leader's own file tracker.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use lakeseek_bench::model::{Column, VirtualTable};
use lakeseek_bench::virtual_files::{FileShape, VirtualFile};
use lakeseek_source::{
    DiffOptions, FileTask, FileTracker, TableChange, TableReader, TableState, TrackerChange,
};
use lakeseek_types::KeySpec;
use tokio::task::spawn_blocking;

use crate::plan::{ArchiveRange, FileList, TrackedFile};
use crate::scanner::Templates;

/// Each diff reads the manifest list again, and its tasks take about 500 bytes for each file.
const FILES_PER_DIFF: usize = 200_000;

/// Returns the tracker of `state`, with the fingerprint of every file. The ids start at 0. The
/// sample has each file with `sample_probability`, and at least one of each shape.
pub async fn track_files(
    reader: &TableReader,
    state: &TableState,
    table: &Arc<VirtualTable>,
    templates: &Arc<Templates>,
    sample_probability: f64,
) -> Result<(FileTracker, FileList)> {
    let (mut tracker, mut tasks) = (FileTracker::default(), Vec::new());
    let mut is_complete = false;
    while !is_complete {
        let options = DiffOptions {
            key: KeySpec::from_field_id(Column::ListenerId.get_field_id()),
            next_file_id: tracker.get_totals().data_file_count,
            max_new_file_count: FILES_PER_DIFF,
        };
        let change = tracker.diff(reader, state, options).await?;
        tracker.apply(&change.tracker_change)?;
        is_complete = change.is_complete;
        let (table, templates) = (table.clone(), templates.clone());
        let describe = move || describe_files(&table, &templates, change, sample_probability);
        tasks.push(spawn_blocking(describe));
    }
    let (mut tracker, mut files) = (FileTracker::default(), FileList::default());
    let (mut sampled_shapes, mut samples) = (HashSet::new(), Vec::new());
    for result in try_join_all(tasks).await? {
        let description = result?;
        tracker.apply(&description.change)?;
        files.append(description.files);
        let first_files = description.first_files.into_iter();
        samples.extend(first_files.filter(|(shape, _)| sampled_shapes.insert(shape.clone())));
    }
    for (_, file) in samples {
        if !(files.sampled_files.iter()).any(|other| other.file_id == file.file_id) {
            files.sampled_files.push(file);
        }
    }
    Ok((tracker, files))
}

struct Description {
    /// Has the fingerprints.
    change: TrackerChange,
    files: FileList,
    first_files: Vec<(FileShape, TrackedFile)>,
}

fn describe_files(
    table: &VirtualTable,
    templates: &Templates,
    change: TableChange,
    sample_probability: f64,
) -> Result<Description> {
    let (mut files, mut fingerprints) = (FileList::default(), BTreeMap::new());
    let mut first_files = Vec::new();
    for task in change.tasks {
        let FileTask::IndexFile { file_id, scan } = task else {
            bail!("the base snapshot needs {task:?}");
        };
        let url = &scan.file.path;
        let file =
            VirtualFile::parse_path(table, url.trim_start_matches("s3://")).with_context(|| {
                format!(
                    "{url} is not a file of this table; use the writer's --table-size and --seed"
                )
            })?;
        let template = (templates.get(&file.shape))
            .with_context(|| format!("the base snapshot has a file of {:?}", file.shape))?;
        let tracked = TrackedFile {
            file_id,
            fingerprint: template.compute_fingerprint(table, &file, url),
            file: file.clone(),
            size_bytes: scan.file.size_bytes,
            sequence_number: scan.file.sequence_number,
            partition_values: scan.file.partition_values,
        };
        fingerprints.insert(file_id, tracked.fingerprint);
        if rand::random_bool(sample_probability) {
            files.sampled_files.push(tracked.clone());
        }
        if !first_files.iter().any(|(shape, _)| *shape == file.shape) {
            first_files.push((file.shape.clone(), tracked.clone()));
        }
        match file.shape {
            FileShape::Archive { part } => files.add_archive_range(ArchiveRange {
                first_number: table
                    .find_archive_number(file.get_listener(0, table.archive_parts[part].start)),
                first_file_id: file_id,
                file_count: 1,
                sequence_number: tracked.sequence_number,
                written_unix_ms: file.written_unix_ms,
            }),
            FileShape::Recent { .. } => files.recent_files.push(tracked),
        }
    }
    let mut change = change.tracker_change;
    change.set_fingerprints(&fingerprints);
    Ok(Description {
        change,
        files,
        first_files,
    })
}

//! Reconciles a manifest list with the summary of its snapshot.
//!
//! An Avro file that is truncated between two blocks is well-formed, and nothing records the length
//! of a list. A list that has exactly the totals of its summary is complete. Totals are running sums,
//! so one writer's mistake stays in all later ones. Any other list is therefore compared with that of
//! its parent, or else of a child: the two must differ by no more than their commit accounts for.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_source::avro::AvroFile;
use lakeseek_source::avro::container::DecodeError;
use lakeseek_source::manifest::ManifestFile;
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::table::{ManifestSource, Parent};
use lakeseek_source::{Snapshot, TableError};
use lakeseek_storage::Storage;

use super::list::{parse_list_header, read_unchecked_list};
use crate::catalog::{CatalogError, read_metadata_file};
use crate::metadata::parse_snapshots;

/// Indexed by `ManifestFile::holds_deletes`.
const KIND_NAMES: [&str; 2] = ["data", "delete"];
const DELETED_STATUS: i64 = 2;
/// Avro libraries start another block once one has this size, or a larger one: 64,000 bytes in Java.
const MIN_FULL_BLOCK_BYTES: usize = 16_000;

/// The manifests of a snapshot, and what its summary states of data files and of delete files.
#[derive(Debug)]
pub(crate) struct ListSummary {
    pub manifests: ManifestSource,
    pub total_counts: [Option<u64>; 2],
    pub added_counts: [Option<u64>; 2],
    pub removed_counts: [Option<u64>; 2],
}

/// The `Snapshot::format_data` of a snapshot that a metadata file lists.
#[derive(Debug)]
pub(crate) struct ListEvidence {
    pub format_version: u8,
    pub summary: Arc<ListSummary>,
    pub parent: Option<Arc<ListSummary>>,
    pub child: Option<Arc<ListSummary>>,
    /// The latest earlier metadata files, newest first. They can list an expired parent.
    pub earlier_paths: Arc<[String]>,
    pub stated_parent: Parent,
    /// Whether the log of the metadata file shows that this file has added all of its snapshots.
    pub is_in_first_file: bool,
}

impl ListEvidence {
    pub fn find(snapshot: &Snapshot) -> Option<&Self> {
        snapshot.format_data.as_ref()?.downcast_ref()
    }
}

/// The entries of some manifests, for data files and for delete files.
#[derive(Clone, Copy, Default)]
struct EntryCounts {
    live: [i128; 2],
    removed: [i128; 2],
}

/// Where the counts of a manifest are taken from. Writers also get those of a list wrong.
#[derive(Clone, Copy, PartialEq)]
enum CountSource {
    List,
    Entries,
}

/// Which list of a commit is checked.
#[derive(Clone, Copy)]
enum Suspect {
    Parent,
    Child,
}

impl ListSummary {
    fn has_change_counts(&self) -> bool {
        let mut counts = self.added_counts.iter().chain(&self.removed_counts);
        counts.any(Option::is_some)
    }

    /// Returns how many files of `kind` the commit states to have added, and to have removed.
    fn get_stated_change(&self, parent: Option<&Self>, kind: usize) -> (i128, i128) {
        if self.has_change_counts() {
            let get_count = |counts: [Option<u64>; 2]| counts[kind].unwrap_or(0).into();
            return (get_count(self.added_counts), get_count(self.removed_counts));
        }
        let previous = parent.map_or(Some(0), |parent| parent.total_counts[kind]);
        let totals = self.total_counts[kind].zip(previous);
        let growth = totals.map_or(0, |(total, previous)| {
            i128::from(total) - i128::from(previous)
        });
        (growth.max(0), (-growth).max(0))
    }
}

/// Fails unless `manifests`, which were decoded from `bytes`, are all manifests of `snapshot`.
pub(super) async fn reconcile_list(
    storage: &Storage,
    snapshot: &Snapshot,
    manifests: &[ManifestFile],
    bytes: &[u8],
) -> Result<(), TableError> {
    let Some(evidence) = ListEvidence::find(snapshot) else {
        return Ok(());
    };
    let (summary, manifests) = (&*evidence.summary, Vec::from_iter(manifests));
    let listed = count_entries(storage, &manifests, CountSource::List).await?;
    let get_total = |kind: usize| summary.total_counts[kind].map(i128::from);
    let find_shortfall = |counts: EntryCounts| {
        (0..KIND_NAMES.len()).find(|kind| Some(counts.live[*kind]) < get_total(*kind))
    };
    // Format version 1 has no delete files, and so may have no total of them.
    let is_exact =
        get_total(0) == Some(listed.live[0]) && get_total(1).unwrap_or(0) == listed.live[1];
    if is_exact || find_shortfall(listed).is_none() && !summary.has_change_counts() {
        return Ok(());
    }
    let build_error = |reason| TableError::TruncatedList {
        path: (snapshot.get_list_path().map(String::from))
            .unwrap_or_else(|| format!("a manifest of snapshot {}", snapshot.snapshot_id)),
        manifest_count: manifests.len(),
        reason,
    };
    if let Some((parent, parent_manifests)) =
        load_parent(storage, snapshot, evidence, bytes).await?
    {
        let commit = Commit::new(
            parent.as_deref(),
            &parent_manifests,
            summary,
            manifests.clone(),
        );
        return match commit.find_missing_files(storage, Suspect::Child).await? {
            Some(files) => Err(build_error(format!(
                "it lacks {files} that its commit added or kept"
            ))),
            None => Ok(()),
        };
    }
    // DuckDB does not subtract the deletion vectors that it replaces, so that total is often too high.
    let has_overstated_vectors = |kind: usize| {
        kind == 1
            && evidence.format_version >= 3
            && listed.live[kind] >= summary.added_counts[kind].unwrap_or(0).into()
            && has_final_block(bytes, manifests.len())
    };
    if find_shortfall(listed).is_none_or(has_overstated_vectors) {
        return Ok(());
    }
    if let Some(child) = &evidence.child
        && let Some(child_manifests) = load_neighbor(storage, child).await?
    {
        let commit = Commit::new(
            Some(summary),
            manifests.iter().copied(),
            child,
            &child_manifests,
        );
        return match commit.find_missing_files(storage, Suspect::Parent).await? {
            Some(files) => Err(build_error(format!(
                "it lacks {files} that the next commit kept or removed"
            ))),
            None => Ok(()),
        };
    }
    let counted = count_entries(storage, &manifests, CountSource::Entries).await?;
    find_shortfall(counted).map_or(Ok(()), |kind| {
        Err(build_error(format!(
            "it has {} {} files, the snapshot's summary states {}, and the parent's list is gone; if that summary is wrong, make another commit",
            counted.live[kind],
            KIND_NAMES[kind],
            get_total(kind).unwrap_or(0),
        )))
    })
}

/// Returns whether the writer of `list` would not have started another block after the last one.
fn has_final_block(list: &[u8], record_count: usize) -> bool {
    let Ok(file) = AvroFile::parse(list) else {
        return false;
    };
    file.measure_blocks()
        .is_ok_and(|(block_count, last_block_bytes)| {
            // DuckDB writes one block of any size, and no header of Iceberg's.
            let is_unlimited = block_count == 1 && file.get_header("snapshot-id").is_none();
            block_count < record_count && (last_block_bytes < MIN_FULL_BLOCK_BYTES || is_unlimited)
        })
}

/// The manifests by which the lists of a parent and its child differ.
struct Commit<'a> {
    parent: Option<&'a ListSummary>,
    child: &'a ListSummary,
    dropped_manifests: Vec<&'a ManifestFile>,
    new_manifests: Vec<&'a ManifestFile>,
}

impl<'a> Commit<'a> {
    fn new(
        parent: Option<&'a ListSummary>,
        parent_manifests: impl IntoIterator<Item = &'a ManifestFile>,
        child: &'a ListSummary,
        child_manifests: impl IntoIterator<Item = &'a ManifestFile>,
    ) -> Self {
        let mut dropped_manifests = Vec::from_iter(parent_manifests);
        let mut new_manifests = Vec::from_iter(child_manifests);
        let [parent_paths, child_paths] = [&dropped_manifests, &new_manifests]
            .map(|manifests| HashSet::<_>::from_iter(manifests.iter().map(|it| &it.path)));
        dropped_manifests.retain(|manifest| !child_paths.contains(&manifest.path));
        new_manifests.retain(|manifest| !parent_paths.contains(&manifest.path));
        Self {
            parent,
            child,
            dropped_manifests,
            new_manifests,
        }
    }

    /// Describes the files that the list of `suspect` lacks, given the other list and the commit.
    async fn find_missing_files(
        &self,
        storage: &Storage,
        suspect: Suspect,
    ) -> Result<Option<String>, TableError> {
        let manifests = self.dropped_manifests.iter().chain(&self.new_manifests);
        let has_counts = manifests.into_iter().all(|manifest| {
            manifest.added_file_count.is_some() && manifest.existing_file_count.is_some()
        });
        let mut description = None;
        let sources = [CountSource::List, CountSource::Entries];
        for source in sources.into_iter().skip((!has_counts).into()) {
            let dropped = count_entries(storage, &self.dropped_manifests, source).await?;
            let new = count_entries(storage, &self.new_manifests, source).await?;
            description = KIND_NAMES.iter().enumerate().find_map(|(kind, name)| {
                let (added_count, removed_count) = self.child.get_stated_change(self.parent, kind);
                let growth = new.live[kind] - dropped.live[kind];
                let count = match suspect {
                    Suspect::Child => (added_count - removed_count.max(new.removed[kind]) - growth)
                        .max(added_count - new.live[kind]),
                    // DuckDB copies the entries of earlier removals into a rewritten manifest.
                    Suspect::Parent => {
                        let recorded_count = new.removed[kind] - dropped.removed[kind];
                        growth - added_count + removed_count.max(recorded_count)
                    }
                };
                (count > 0).then(|| format!("{count} {name} files"))
            });
            if description.is_none() {
                break;
            }
        }
        Ok(description)
    }
}

/// Returns the summary and the manifests of the parent, or `None` if they are gone. The first commit
/// of a table follows an empty list without a summary.
async fn load_parent(
    storage: &Storage,
    snapshot: &Snapshot,
    evidence: &ListEvidence,
    bytes: &[u8],
) -> Result<Option<(Option<Arc<ListSummary>>, Vec<ManifestFile>)>, TableError> {
    // PyIceberg clears the id of an expired parent, but the header of the list keeps it.
    let parent = match evidence.stated_parent {
        Parent::Unknown => parse_list_header(bytes).map_or(Parent::Unknown, |it| it.parent),
        parent => parent,
    };
    if parent == Parent::Root || parent == Parent::Unknown && snapshot.sequence_number == 1 {
        return Ok(Some((None, Vec::new())));
    }
    let mut summary = evidence.parent.clone();
    if let (None, Parent::Id(parent_id)) = (&summary, parent) {
        summary = find_expired_summary(storage, &evidence.earlier_paths, parent_id).await?;
    }
    let Some(summary) = summary else {
        return Ok(None);
    };
    let manifests = load_neighbor(storage, &summary).await?;
    Ok(manifests.map(|manifests| (Some(summary), manifests)))
}

async fn find_expired_summary(
    storage: &Storage,
    metadata_paths: &[String],
    snapshot_id: i64,
) -> Result<Option<Arc<ListSummary>>, TableError> {
    for path in metadata_paths {
        let file = match read_metadata_file(storage, path).await {
            Err(CatalogError::Storage(error)) => {
                skip_unreadable(Err(TableError::storage(path, error)))?
            }
            file => file.ok(),
        };
        let snapshots = file.and_then(|file| parse_snapshots(path, &file.metadata).ok());
        let snapshot = snapshots.and_then(|mut it: HashMap<_, _>| it.remove(&snapshot_id));
        if let Some(data) = snapshot.and_then(|snapshot| snapshot.format_data) {
            return Ok((data.downcast_ref()).map(|it: &ListEvidence| it.summary.clone()));
        }
    }
    Ok(None)
}

async fn load_neighbor(
    storage: &Storage,
    summary: &ListSummary,
) -> Result<Option<Vec<ManifestFile>>, TableError> {
    let list = skip_unreadable(read_unchecked_list(storage, &summary.manifests).await)?;
    Ok(list.map(|(manifests, _)| manifests))
}

fn skip_unreadable<T>(result: Result<T, TableError>) -> Result<Option<T>, TableError> {
    match result {
        Err(error) if error.get_unreadable_file().is_some() => Ok(None),
        result => result.map(Some),
    }
}

/// An unreadable manifest has the counts of its list.
async fn count_entries(
    storage: &Storage,
    manifests: &[&ManifestFile],
    source: CountSource,
) -> Result<EntryCounts, TableError> {
    let mut counts = Vec::from_iter(manifests.iter().map(|manifest| {
        let removed_count = manifest.deleted_file_count.unwrap_or(0);
        [manifest.count_live_entries().max(0), removed_count.max(0)]
    }));
    if source == CountSource::Entries {
        let reads = Vec::from_iter(
            manifests
                .iter()
                .map(|it| read_entry_counts(storage, &it.path)),
        );
        let results: Vec<_> = run_concurrently(reads.into_iter()).try_collect().await?;
        for (listed, counted) in counts.iter_mut().zip(results) {
            *listed = counted.unwrap_or(*listed);
        }
    }
    let mut sums = EntryCounts::default();
    for (manifest, [live_count, removed_count]) in manifests.iter().zip(counts) {
        sums.live[usize::from(manifest.holds_deletes)] += i128::from(live_count);
        sums.removed[usize::from(manifest.holds_deletes)] += i128::from(removed_count);
    }
    Ok(sums)
}

/// Returns the numbers of live and of removed entries, or `None` if the manifest is unreadable.
async fn read_entry_counts(storage: &Storage, path: &str) -> Result<Option<[i64; 2]>, TableError> {
    let read = storage.get(path).await;
    let bytes = skip_unreadable(read.map_err(|error| TableError::storage(path, error)))?;
    Ok(bytes.and_then(|bytes| parse_entry_counts(&bytes).ok()))
}

fn parse_entry_counts(manifest: &[u8]) -> Result<[i64; 2], DecodeError> {
    let mut counts = [0; 2];
    AvroFile::parse(manifest)?.read_records(|decoder, record_type| {
        for field in decoder.read_fields(record_type)? {
            if field.name == "status" {
                let status = decoder.read_long(&field.avro_type)?;
                counts[usize::from(status == Some(DELETED_STATUS))] += 1;
            } else {
                decoder.skip_value(&field.avro_type)?;
            }
        }
        Ok(())
    })?;
    Ok(counts)
}

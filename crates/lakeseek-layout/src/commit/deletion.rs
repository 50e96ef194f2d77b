//! The only code that deletes a table's files.
//!
//! A caller only proposes files, and must know that no commit in flight can come to use them. Each
//! file is kept unless a new, verified read of the catalog shows that nothing refers to it. So a
//! wrong belief about an earlier commit, or a corrupt record, leaves an orphan and loses no data.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{ManifestFile, SnapshotRef, TableMetadata};

use super::{CommitError, TableWriter};

const CONCURRENT_DELETES: usize = 32;
const CONCURRENT_LIST_READS: usize = 8;

/// What proposed files can be, and so how far below the table's metadata they are searched for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileKind {
    /// `metadata.json` files.
    Metadata,
    /// Also manifest lists and manifests.
    Manifest,
    /// Also data files and delete files.
    Any,
}

/// Proposed paths by their [`strip_scheme`].
struct Candidates(HashMap<String, String>);

impl Candidates {
    fn keep_file(&mut self, path: &str) {
        self.0.remove(strip_scheme(path));
    }
}

impl TableWriter {
    /// Loads the table again, into a writer that shares no metadata and no cache with this one.
    pub async fn reopen(&self) -> Result<Self, CommitError> {
        let reopened = Self::open(&self.catalog, &self.name).await?;
        if reopened.metadata.uuid() != self.metadata.uuid() {
            return Err(CommitError::InvalidChange(format!(
                "table {} was dropped and created again",
                self.name
            )));
        }
        Ok(Self {
            branch: self.branch.clone(),
            address_check: self.address_check.clone(),
            ..reopened
        })
    }

    /// Deletes those of `paths` that neither the table's metadata nor any of its snapshots, on any
    /// branch, refers to. Returns the deleted paths. Deletes nothing if a read fails.
    pub async fn delete_unreachable_files(
        &self,
        paths: Vec<String>,
        kind: FileKind,
    ) -> Result<Vec<String>, CommitError> {
        if paths.is_empty() {
            return Ok(paths);
        }
        let current = self.reopen().await?;
        if is_older(&current.metadata, &self.metadata) {
            return Err(CommitError::InvalidChange(format!(
                "the catalog returned {}, which is older than {}; no file was deleted",
                current.metadata_location(),
                self.metadata_location()
            )));
        }
        let keyed_paths = paths
            .into_iter()
            .map(|path| (strip_scheme(&path).to_owned(), path));
        let mut candidates = Candidates(keyed_paths.collect());
        current.keep_metadata_files(&mut candidates);
        if kind >= FileKind::Manifest {
            let snapshots = current.metadata.snapshots().cloned().collect();
            let manifests = self.collect_manifests(&current, snapshots).await?;
            manifests.keys().for_each(|path| candidates.keep_file(path));
            if kind == FileKind::Any && !candidates.0.is_empty() {
                self.visit_live_paths(manifests, |path| candidates.keep_file(path))
                    .await?;
            }
        }

        let paths = Vec::from_iter(candidates.0.into_values());
        let deletions = stream::iter(paths.clone()).map(|path| async move {
            self.manifests.evict_file(&path);
            self.storage().delete(&path).await
        });
        let results: Vec<_> = deletions
            .buffer_unordered(CONCURRENT_DELETES)
            .collect()
            .await;
        results.into_iter().collect::<Result<(), _>>()?;
        Ok(paths)
    }

    /// Keeps the files that the table's metadata names.
    fn keep_metadata_files(&self, candidates: &mut Candidates) {
        let metadata = &self.metadata;
        let paths = [self.metadata_location()]
            .into_iter()
            .chain(
                metadata
                    .metadata_log()
                    .iter()
                    .map(|entry| &*entry.metadata_file),
            )
            .chain(
                metadata
                    .statistics_iter()
                    .map(|file| &*file.statistics_path),
            )
            .chain(
                metadata
                    .partition_statistics_iter()
                    .map(|file| &*file.statistics_path),
            )
            .chain(
                metadata
                    .snapshots()
                    .map(|snapshot| snapshot.manifest_list()),
            );
        paths.for_each(|path| candidates.keep_file(path));
    }

    /// Returns the distinct manifests of `snapshots` by path. `table` has their summaries.
    pub(super) async fn collect_manifests(
        &self,
        table: &Self,
        snapshots: Vec<SnapshotRef>,
    ) -> Result<HashMap<String, ManifestFile>, CommitError> {
        let mut lists = stream::iter(snapshots)
            .map(|snapshot| async move {
                let find_summarized = || table.find_summarized_snapshot(&snapshot);
                self.manifests.read_list(&snapshot, find_summarized).await
            })
            .buffer_unordered(CONCURRENT_LIST_READS)
            .boxed();
        let mut manifests = HashMap::new();
        while let Some(list) = lists.try_next().await? {
            for manifest in list.iter() {
                if !manifests.contains_key(&manifest.manifest_path) {
                    manifests.insert(manifest.manifest_path.clone(), manifest.clone());
                }
            }
        }
        Ok(manifests)
    }

    pub(super) async fn visit_live_paths(
        &self,
        manifests: HashMap<String, ManifestFile>,
        mut visit: impl FnMut(&str),
    ) -> Result<(), CommitError> {
        let mut reads = self
            .manifests
            .read_live_paths(manifests.into_values().collect());
        while let Some(paths) = reads.try_next().await? {
            paths.iter().for_each(|path| visit(path));
        }
        Ok(())
    }
}

/// Detects the reply of a lagging replica or a cache, which may lack a committed snapshot.
fn is_older(metadata: &TableMetadata, known: &TableMetadata) -> bool {
    let snapshot_ids: HashSet<_> = metadata
        .snapshots()
        .map(|item| item.snapshot_id())
        .collect();
    let lacks_snapshot = known
        .snapshots()
        .any(|item| !snapshot_ids.contains(&item.snapshot_id()));
    metadata.last_sequence_number() < known.last_sequence_number()
        || lacks_snapshot && metadata.last_updated_ms() < known.last_updated_ms()
}

/// Writers name one object as `s3://` or `s3a://`, and one file as `/`, `file:/` or `file:///`.
fn strip_scheme(path: &str) -> &str {
    let path = match path.split_once(":/") {
        Some((scheme, rest)) if !scheme.contains('/') => rest,
        _ => path,
    };
    path.trim_start_matches('/')
}

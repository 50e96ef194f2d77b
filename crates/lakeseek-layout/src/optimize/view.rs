//! The current state of the files that a commit replaces.
//!
//! A delete of an input between the load of a view and its commit is a conflict. So only the first
//! load reads the whole table, and later ones read the manifests that are new or list an input.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_source::files::hash_path;
use lakeseek_source::{
    AppliedDeletes, BoundColumns, DataFile, DeleteFile, DeleteKind, FileLister, ListedScan,
    LiveFile, TableReader, TableState,
};

use crate::commit::TableWriter;
use crate::error::{LayoutError, Result};

pub(super) struct InputView {
    pub state: TableState,
    /// The inputs that are still live, by path.
    pub files: HashMap<Arc<str>, LiveFile>,
    /// The data manifests that list no input.
    pub unaffected_manifests: HashSet<String>,
    /// Includes the files that have left the table since the first view.
    other_files: DeleteUsage,
    /// All delete entries of the snapshot.
    deletes: HashSet<Arc<DeleteFile>>,
    /// Those of `deletes` that were compared with all of `other_files`.
    compared_deletes: HashSet<Arc<DeleteFile>>,
}

/// Which delete files a set of data files may need.
#[derive(Clone, Default)]
struct DeleteUsage {
    applied: AppliedDeletes,
    /// For the partitions of the inputs, and for the whole table under `None`.
    oldest_sequence_numbers: HashMap<Option<Bytes>, i64>,
}

impl DeleteUsage {
    fn add_file(&mut self, scan: &ListedScan) {
        self.applied.add_scan(scan);
        for scope in [None, Some(scan.file.partition_values.clone())] {
            if let Some(oldest) = self.oldest_sequence_numbers.get_mut(&scope) {
                *oldest = scan.file.sequence_number.min(*oldest);
            }
        }
    }
}

/// Loads the views of one commit's attempts.
#[derive(Default)]
pub(super) struct InputViewLoader {
    input_paths: HashSet<Arc<str>>,
    lister: FileLister,
    /// The data manifests that list no input, and whose files `other_files` has.
    read_manifest_ids: HashSet<u128>,
    other_files: DeleteUsage,
    /// The delete entries that every view has had. `None` before the first.
    compared_deletes: Option<HashSet<Arc<DeleteFile>>>,
}

impl InputViewLoader {
    pub fn new<'a>(inputs: impl Iterator<Item = &'a DataFile>) -> Self {
        let mut loader = Self::default();
        let oldest_numbers = &mut loader.other_files.oldest_sequence_numbers;
        oldest_numbers.insert(None, i64::MAX);
        for input in inputs {
            oldest_numbers.insert(Some(input.partition_values.clone()), i64::MAX);
            loader.input_paths.insert(input.path.clone());
        }
        loader
    }

    /// Scans the branch as of the table's last refresh.
    pub async fn load_view(
        &mut self,
        table: &TableWriter,
        reader: &TableReader,
    ) -> Result<InputView> {
        let state = table.parse_state()?;
        let (mut files, mut affected_manifests) = (HashMap::new(), HashSet::new());
        let (mut duplicate, mut visited_manifests) = (None, HashMap::new());
        let visit = |manifest_path: &str, file: LiveFile| {
            (visited_manifests.entry(file.manifest.id)).or_insert_with(|| file.manifest.clone());
            if !self.input_paths.contains(&file.scan.file.path) {
                return self.other_files.add_file(&file.scan);
            }
            affected_manifests.insert(manifest_path.to_owned());
            if let Some(previous) = files.insert(file.scan.file.path.clone(), file) {
                duplicate = Some(previous.scan.file.path);
            }
        };
        let manifests = self.lister.visit_files(
            reader,
            &state,
            BoundColumns::default(),
            |manifest| !self.read_manifest_ids.contains(&manifest.id),
            visit,
        );
        let manifests = manifests.await?;
        // A commit removes every entry of a path.
        if let Some(path) = duplicate {
            let feature = format!("a second manifest entry of data file {path}");
            return Err(LayoutError::from_unsupported_feature(table.name(), feature));
        }
        visited_manifests.retain(|_, manifest| !affected_manifests.contains(&manifest.path));
        self.read_manifest_ids.extend(visited_manifests.into_keys());
        let deletes = HashSet::from_iter(self.lister.iter_deletes().cloned());
        let compared_deletes = self.compared_deletes.get_or_insert_with(|| deletes.clone());
        compared_deletes.retain(|delete| deletes.contains(delete));
        Ok(InputView {
            state,
            files,
            unaffected_manifests: &manifests - &affected_manifests,
            other_files: self.other_files.clone(),
            deletes,
            compared_deletes: compared_deletes.clone(),
        })
    }
}

impl InputView {
    pub fn get_sequence_number(&self) -> i64 {
        self.state
            .snapshot
            .as_ref()
            .map_or(0, |snapshot| snapshot.sequence_number)
    }

    /// Lists the delete files of `removed_paths` that can apply to no remaining data file. The table
    /// writer removes deletion vectors, several of which may share a path.
    pub async fn list_obsolete_deletes(
        &self,
        reader: &TableReader,
        removed_paths: &[String],
    ) -> Vec<String> {
        let removed_hashes: HashSet<_> = removed_paths.iter().map(|it| hash_path(it)).collect();
        let (mut remaining, mut removed) = (self.other_files.clone(), AppliedDeletes::default());
        for LiveFile { scan, .. } in self.files.values() {
            match removed_hashes.contains(&hash_path(&scan.file.path)) {
                true => removed.add_scan(scan),
                false => remaining.add_file(scan),
            }
        }
        let mut obsolete_paths: HashSet<_> = removed.iter_deletes().map(|it| &it.path).collect();
        for delete in remaining.applied.iter_deletes() {
            obsolete_paths.remove(&delete.path);
        }
        // A commit removes every entry of a path, such as one for each partition.
        for delete in &self.deletes {
            let is_obsolete = match delete.kind {
                _ if !obsolete_paths.contains(&delete.path) => continue,
                DeleteKind::Vector { .. } | DeleteKind::InlineVector { .. } => false,
                _ if self.compared_deletes.contains(delete) => true,
                DeleteKind::Position => (reader.load_position_file(delete).await)
                    .is_ok_and(|targets| targets.keys().all(|it| removed_hashes.contains(it))),
                DeleteKind::Equality { .. } => {
                    let scope = (!delete.is_global).then(|| delete.partition_values.clone());
                    remaining
                        .oldest_sequence_numbers
                        .get(&scope)
                        .is_some_and(|oldest| *oldest >= delete.sequence_number)
                }
            };
            if !is_obsolete {
                obsolete_paths.remove(&delete.path);
            }
        }
        Vec::from_iter(obsolete_paths.into_iter().map(ToString::to_string))
    }
}

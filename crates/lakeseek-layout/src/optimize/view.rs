//! The current state of the files that a commit replaces.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_source::{BoundColumns, DeleteKind, FileScan, LiveFile, TableReader, TableState};

use crate::commit::TableWriter;
use crate::error::{LayoutError, Result};

pub(super) struct InputView {
    pub state: TableState,
    /// The inputs that are still live, by path.
    pub files: HashMap<Arc<str>, LiveFile>,
    /// The data manifests that list no input.
    pub unaffected_manifests: HashSet<String>,
    other_files: DeleteUsage,
}

/// Which delete files a set of data files may need.
#[derive(Clone, Default)]
struct DeleteUsage {
    applied_paths: HashSet<Arc<str>>,
    /// For the partitions of the inputs, and for the whole table under `None`.
    oldest_sequence_numbers: HashMap<Option<Bytes>, i64>,
}

impl DeleteUsage {
    fn add_file(&mut self, FileScan { file, deletes }: &FileScan) {
        self.applied_paths
            .extend(deletes.iter().map(|delete| delete.path.clone()));
        for scope in [None, Some(file.partition_values.clone())] {
            if let Some(oldest) = self.oldest_sequence_numbers.get_mut(&scope) {
                *oldest = file.sequence_number.min(*oldest);
            }
        }
    }
}

impl InputView {
    /// Scans the branch as of the table's last refresh.
    pub async fn load(
        table: &TableWriter,
        reader: &TableReader,
        inputs: &[&FileScan],
    ) -> Result<Self> {
        let state = table.parse_state()?;
        let input_paths: HashSet<_> = inputs.iter().map(|input| &input.file.path).collect();
        let mut other_files = DeleteUsage::default();
        other_files.oldest_sequence_numbers.insert(None, i64::MAX);
        for input in inputs {
            let scope = Some(input.file.partition_values.clone());
            other_files.oldest_sequence_numbers.insert(scope, i64::MAX);
        }
        let (mut files, mut affected_manifests) = (HashMap::new(), HashSet::new());
        let mut duplicate = None;
        let visit = |manifest_path: &str, file: LiveFile| {
            if !input_paths.contains(&file.scan.file.path) {
                return other_files.add_file(&file.scan);
            }
            affected_manifests.insert(manifest_path.to_owned());
            if let Some(previous) = files.insert(file.scan.file.path.clone(), file) {
                duplicate = Some(previous.scan.file.path);
            }
        };
        let manifests =
            lakeseek_source::visit_files(reader, &state, BoundColumns::default(), visit).await?;
        // A commit removes every entry of a path.
        if let Some(path) = duplicate {
            let feature = format!("a second manifest entry of data file {path}");
            return Err(LayoutError::from_unsupported_feature(table.name(), feature));
        }
        Ok(Self {
            state,
            files,
            unaffected_manifests: &manifests - &affected_manifests,
            other_files,
        })
    }

    pub fn get_sequence_number(&self) -> i64 {
        self.state
            .snapshot
            .as_ref()
            .map_or(0, |snapshot| snapshot.sequence_number)
    }

    /// Lists the delete files of `removed_paths` that can apply to no remaining data file. The table
    /// writer removes deletion vectors, several of which may share a path.
    pub fn list_obsolete_deletes(&self, removed_paths: &[String]) -> Vec<String> {
        let removed_paths: HashSet<&str> = removed_paths.iter().map(String::as_str).collect();
        let (mut remaining, mut deletes) = (self.other_files.clone(), HashMap::new());
        for LiveFile { scan, .. } in self.files.values() {
            if removed_paths.contains(&*scan.file.path) {
                deletes.extend(scan.deletes.iter().map(|delete| (&delete.path, delete)));
            } else {
                remaining.add_file(scan);
            }
        }
        let obsolete = deletes.into_values().filter(|delete| match delete.kind {
            _ if remaining.applied_paths.contains(&delete.path) => false,
            DeleteKind::Position => true,
            DeleteKind::Vector { .. } | DeleteKind::InlineVector { .. } => false,
            DeleteKind::Equality { .. } => {
                let scope = (!delete.is_global).then(|| delete.partition_values.clone());
                remaining
                    .oldest_sequence_numbers
                    .get(&scope)
                    .is_some_and(|oldest| *oldest >= delete.sequence_number)
            }
        });
        obsolete.map(|delete| delete.path.to_string()).collect()
    }
}

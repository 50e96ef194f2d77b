//! The live and the deleted rows of the data files that a commit removes, or of those that it adds.

use std::sync::Arc;

use futures::StreamExt;
use lakeseek_source::reader::{RowSelection, run_concurrently};
use lakeseek_source::{DataFile, DeleteFile, FileScan, TableError};
use roaring::RoaringTreemap;

use crate::Ledger;
use crate::equality::EqualityScopes;
use crate::files::{Delete, DeleteSet, FileEntry};
use crate::history::{FileReader, collect_unreadable};

/// Data files, each with its deleted positions.
#[derive(Default)]
pub(crate) struct FileRows {
    files: Vec<(DataFile, RoaringTreemap)>,
    pub has_unknown_deletes: bool,
    /// The further rows that vacuumed vectors delete, according to their cardinalities.
    unlisted_delete_count: i128,
}

impl FileRows {
    pub fn insert_file(
        &mut self,
        file: DataFile,
        deletes: Vec<&Arc<Delete>>,
        reloaded: &DeleteSet,
    ) {
        let path_hash = FileEntry::from_data(&file).path_hash;
        let mut deleted = RoaringTreemap::new();
        for delete in deletes {
            let delete = reloaded.get(&delete.entry).unwrap_or(delete);
            match delete.find_positions(path_hash) {
                Some(positions) => deleted |= positions,
                None => self.has_unknown_deletes = true,
            }
        }
        self.files.push((file, deleted));
    }

    /// Adds what is known of `vector`, which is that of the last file, if it was vacuumed.
    pub fn add_vacuumed_vector(&mut self, ledger: &Ledger, vector: &Delete) {
        let (file, deleted) = self.files.last_mut().expect("a file was inserted");
        if let Some(positions) = ledger.find_deferred_positions(&vector.entry) {
            *deleted |= positions;
        }
        if let Some(missing) = &vector.missing_vector {
            let cardinality = missing.cardinality.min(file.record_count);
            self.unlisted_delete_count += i128::from(cardinality.saturating_sub(deleted.len()));
        }
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &DataFile> {
        self.files.iter().map(|(file, _)| file)
    }

    /// Zero can stand for a count that the writer has not recorded.
    pub fn has_counts(&self) -> bool {
        self.iter_files().all(|file| file.record_count > 0)
    }

    /// Replaces the recorded counts by those of the footers. Returns whether all were readable.
    pub async fn load_counts(
        &mut self,
        reader: &dyn FileReader,
        errors: &mut Vec<TableError>,
    ) -> Result<bool, TableError> {
        let error_count = errors.len();
        let loads = self.files.iter_mut().map(|(file, _)| async move {
            file.record_count = reader.read_row_count(file).await?;
            Ok(())
        });
        let mut results = run_concurrently(Vec::from_iter(loads).into_iter());
        while let Some(result) = results.next().await {
            collect_unreadable(result, errors)?;
        }
        Ok(errors.len() == error_count)
    }

    pub fn count_live_rows(&self) -> i128 {
        let counts = self.files.iter().map(|(file, deleted)| {
            let last_position = file.record_count.checked_sub(1);
            file.record_count - last_position.map_or(0, |position| deleted.rank(position))
        });
        counts.map(i128::from).sum::<i128>() - self.unlisted_delete_count
    }

    pub async fn add_equality_deletes(
        &mut self,
        reader: &dyn FileReader,
        deletes: &[Arc<DeleteFile>],
        errors: &mut Vec<TableError>,
    ) -> Result<(), TableError> {
        let scopes = &EqualityScopes::new(deletes);
        let matches = self.files.iter_mut().map(|(file, deleted)| async move {
            let scan = FileScan {
                deletes: scopes.list_applied(file),
                file: file.clone(),
            };
            if !scan.deletes.is_empty() {
                *deleted |= reader.match_equality_deletes(&scan).await?;
            }
            Ok(())
        });
        let mut results = run_concurrently(Vec::from_iter(matches).into_iter());
        while let Some(result) = results.next().await {
            self.has_unknown_deletes |= collect_unreadable(result, errors)?.is_none();
        }
        Ok(())
    }

    pub fn delete_all_rows(&mut self) {
        self.files = self.list_positions(|_, all| all);
    }

    pub fn list_live_rows(&self) -> Vec<(DataFile, RowSelection)> {
        let files = self.files.iter().cloned();
        Vec::from_iter(files.map(|(file, deleted)| (file, RowSelection::Except(deleted))))
    }

    pub fn list_deleted_rows(&self) -> Vec<(DataFile, RoaringTreemap)> {
        Vec::from_iter(self.files.iter().filter(|it| !it.1.is_empty()).cloned())
    }

    /// Lists each file with the positions that `select` returns for its deleted ones and all its ones.
    pub fn list_positions(
        &self,
        select: fn(&RoaringTreemap, RoaringTreemap) -> RoaringTreemap,
    ) -> Vec<(DataFile, RoaringTreemap)> {
        Vec::from_iter(self.files.iter().map(|(file, deleted)| {
            let mut all = RoaringTreemap::new();
            all.insert_range(0..file.record_count);
            (file.clone(), select(deleted, all))
        }))
    }
}

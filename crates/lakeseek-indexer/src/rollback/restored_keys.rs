//! Finds the keys whose rows a rollback would bring back.
//!
//! A restored file also holds the rows that a copy-on-write delete or a compaction had only moved.
//! Those are cancelled against the rows of the served files that the rollback removes.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use futures::TryStreamExt;
use lakeseek_table::{
    FieldIds, FileScan, Restoration, RestoredFile, TableReader, TableSchema, TableState,
};
use lakeseek_types::{Key, KeyColumn, RowDigest};

use crate::error::{IndexingError, Result, TaskError};

/// Bound the reads of [`RestoredKeyScan::has_only_moved_rows`], and its memory at 8 bytes per row.
const MAX_COMPARED_BYTES: u64 = 2 << 30;
const MAX_COMPARED_ROW_COUNT: u64 = 8_000_000;

/// Compares the rows of rewritten files, and caches the result for the polls of a hold.
#[derive(Default)]
pub(super) struct RewriteCheck {
    /// The new files, the replaced ones, and the result.
    last_comparison: Option<([Vec<FileScan>; 2], bool)>,
}

impl RewriteCheck {
    /// Returns whether the files of `restoration` are rewrites without the rows of its dropped deletes.
    pub async fn omits_restored_rows(
        &mut self,
        reader: &TableReader,
        table: &TableState,
        restoration: &Restoration,
    ) -> Result<bool> {
        let files = &restoration.files;
        if !restoration.has_only_dropped_deletes
            || files.is_empty()
            || files.iter().any(|file| !file.dropped_deletes.is_empty())
        {
            return Ok(false);
        }
        let scans = [
            files.iter().map(|file| file.scan.clone()).collect(),
            restoration.list_replaced_files(reader, table).await?,
        ];
        if let Some((_, result)) = (self.last_comparison.as_ref()).filter(|last| last.0 == scans) {
            return Ok(*result);
        }
        let scan = RestoredKeyScan {
            reader,
            schema: &table.schema,
            key_field_id: restoration.key_field_id,
        };
        match scan.has_only_moved_rows(&scans[0], &scans[1]).await {
            Err(IndexingError::Table(error)) if error.get_unreadable_file().is_some() => Ok(false),
            result => Ok(self.last_comparison.insert((scans, result?)).1),
        }
    }
}

pub(super) struct RestoredKeyScan<'a> {
    pub reader: &'a TableReader,
    pub schema: &'a TableSchema,
    pub key_field_id: i32,
}

impl RestoredKeyScan<'_> {
    /// Lists too many keys if `replaced_files` is incomplete, or some of them no longer exist.
    pub async fn list_keys(
        &self,
        restored_files: &[RestoredFile],
        replaced_files: &[FileScan],
    ) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        let mut row_counts = HashMap::<Key, HashMap<RowDigest, i64>>::new();
        for file in restored_files {
            if file.dropped_deletes.is_empty() {
                let add_row = |key, digest| {
                    *row_counts
                        .entry(key)
                        .or_default()
                        .entry(digest)
                        .or_default() += 1
                };
                self.visit_rows(&file.scan, add_row).await?;
            } else {
                keys.extend(
                    self.reader
                        .list_restored_keys(self.schema, self.key_field_id, file)
                        .await?,
                );
            }
        }
        if row_counts.is_empty() {
            return Ok(keys);
        }
        for scan in replaced_files {
            let subtract_row = |key, digest| {
                if let Some(count) = row_counts
                    .get_mut(&key)
                    .and_then(|rows| rows.get_mut(&digest))
                {
                    *count -= 1;
                }
            };
            match self.visit_rows(scan, subtract_row).await {
                Err(IndexingError::Table(error)) if error.get_unreadable_file().is_some() => {}
                result => result?,
            }
        }
        row_counts.retain(|_, rows| rows.values().any(|count| *count > 0));
        keys.extend(row_counts.into_keys());
        Ok(keys)
    }

    /// Returns whether each row of `new_files` is a distinct row of `replaced_files`. Returns false
    /// if they are too large to compare.
    async fn has_only_moved_rows(
        &self,
        new_files: &[FileScan],
        replaced_files: &[FileScan],
    ) -> Result<bool> {
        let (mut size_bytes, mut row_count) = (0_u64, 0_u64);
        for FileScan { file, .. } in new_files.iter().chain(replaced_files) {
            size_bytes = size_bytes.saturating_add(file.size_bytes);
            row_count = row_count.saturating_add(file.record_count);
        }
        if size_bytes > MAX_COMPARED_BYTES || row_count > MAX_COMPARED_ROW_COUNT {
            return Ok(false);
        }
        let (hasher, mut lists) = (RandomState::new(), [Vec::new(), Vec::new()]);
        for (scans, hashes) in [new_files, replaced_files].into_iter().zip(&mut lists) {
            for scan in scans {
                let add_row = |_, digest| hashes.push(hasher.hash_one(digest));
                self.visit_rows(scan, add_row).await?;
            }
        }
        let compare_lists = move || {
            lists.iter_mut().for_each(|hashes| hashes.sort_unstable());
            let [mut new_hashes, mut replaced_hashes] = lists.map(Vec::into_iter);
            new_hashes.all(|hash| replaced_hashes.any(|other| other == hash))
        };
        Ok(tokio::task::spawn_blocking(compare_lists).await?)
    }

    async fn visit_rows(
        &self,
        scan: &FileScan,
        mut visit_row: impl FnMut(Key, RowDigest),
    ) -> Result<()> {
        let mut field_ids = self.schema.list_readable_field_ids();
        field_ids.retain(|id| *id != self.key_field_id);
        field_ids.insert(0, self.key_field_id);
        let mut batches = self
            .reader
            .scan_file(self.schema, scan, &field_ids, FieldIds::Omit)
            .await?;
        while let Some(batch) = batches.try_next().await? {
            let keys = KeyColumn::new(batch.column(0))
                .map_err(|error| TaskError::in_file(&scan.file.path, error))?;
            for row in 0..batch.num_rows() {
                if let Some(key) = keys.get(row) {
                    visit_row(key, RowDigest::from_row(&batch, row));
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}

//! Finds the rows that equality deletes remove at the cursor, and not after a change.
//!
//! The ledger has no values, so this reads the deletes and the data files. It reads nothing if the
//! dropped deletes are not newer than any remaining file, as after a full compaction.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::{DataFile, DeleteFile, FileScan, TableError};
use roaring::RoaringTreemap;

use crate::Ledger;
use crate::commit::{FileChange, read_deletes};
use crate::files::{Delete, DeleteType, FileEntry};
use crate::history::{FileReader, ListedKind, SnapshotFiles, TableHistory, catch_unreadable};

/// For data files of the new snapshot, those positions, or the reason why they are unknown.
pub(crate) type EqualityLosses = HashMap<FileEntry, Result<RoaringTreemap, String>>;

const EXPIRED_DELETE_REASON: &str = "a dropped equality delete has expired";

pub(crate) fn is_equality(delete: &Delete) -> bool {
    delete.delete_type == DeleteType::Equality
}

/// Returns whether the equality delete `delete` applies to `file`.
pub(crate) fn has_equality_scope(delete: &DeleteFile, file: &DataFile) -> bool {
    delete.equality_field_ids().is_some()
        && delete.sequence_number > file.sequence_number
        && (delete.is_global || delete.is_in_partition(&file.partition_values))
}

/// Finds the equality deletes of a data file without visiting any other.
pub(crate) struct EqualityScopes<'a> {
    /// By partition, or under `None` if they are global. Newest first.
    by_partition: HashMap<Option<&'a [u8]>, Vec<&'a Arc<DeleteFile>>>,
}

impl<'a> EqualityScopes<'a> {
    pub fn new(deletes: &'a [Arc<DeleteFile>]) -> Self {
        let mut by_partition = HashMap::<_, Vec<_>>::new();
        for delete in deletes {
            let partition = (!delete.is_global).then_some(&delete.partition_values[..]);
            by_partition.entry(partition).or_default().push(delete);
        }
        for deletes in by_partition.values_mut() {
            deletes.sort_by_key(|delete| Reverse(delete.sequence_number));
        }
        Self { by_partition }
    }

    pub fn list_applied(&self, file: &DataFile) -> Vec<Arc<DeleteFile>> {
        let partitions = [None, Some(&file.partition_values[..])];
        let scopes = partitions.iter().filter_map(|it| self.by_partition.get(it));
        let applied = scopes.flat_map(|deletes| {
            (deletes.iter()).take_while(|delete| has_equality_scope(delete, file))
        });
        applied.map(|delete| Arc::clone(delete)).collect()
    }
}

pub(crate) async fn find_equality_losses(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
) -> Result<EqualityLosses, TableError> {
    let dropped = change.iter_dropped_deletes(&ledger.files);
    let dropped = Vec::from_iter(dropped.filter(|it| is_equality(it)).map(|it| it.entry));
    let max_dropped_number = dropped.iter().map(|it| it.sequence_number).max();
    let mut added_files = change.added_files.iter();
    let readds_files = added_files.any(|file| !file.live_entries.is_empty())
        && ledger.files.deletes.iter().any(|it| is_equality(it));
    if max_dropped_number.is_none() && !readds_files {
        return Ok(EqualityLosses::new());
    }
    let new_groups = change.update.added_groups.iter().cloned();
    let new_groups = HashMap::<_, _>::from_iter(new_groups);
    let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
    ids.retain(|id| {
        let group = new_groups.get(id).or(ledger.files.groups.get(id));
        readds_files && new_groups.contains_key(id)
            || group.is_some_and(|group| Some(group.min_sequence_number) < max_dropped_number)
    });
    if ids.is_empty() {
        return Ok(EqualityLosses::new());
    }

    let dropped_files = change
        .find_dropped_files(ledger, table, is_equality)
        .await?;
    let dropped_files = Vec::from_iter(dropped_files.into_iter().map(|(file, _)| file));
    let found_ids = HashSet::<_>::from_iter(dropped_files.iter().map(|file| file.to_id()));
    let expired = dropped
        .iter()
        .filter(|it| !found_ids.contains(&it.to_delete_id()));
    let mut after = Vec::from_iter(read_deletes(snapshot).await?.into_iter().map(|it| it.0));
    after.retain(|file| file.equality_field_ids().is_some());
    let mut kept = after.clone();
    kept.retain(|file| {
        change
            .added_deletes
            .get(&FileEntry::from_delete(file))
            .is_none()
    });
    let comparison = Comparison {
        reader: table.get_file_reader(),
        max_expired_number: expired.map(|entry| entry.sequence_number).max(),
        dropped: &dropped_files,
        dropped_scopes: EqualityScopes::new(&dropped_files),
        kept,
        after: EqualityScopes::new(&after),
    };
    let added_files = change.added_files.iter();
    let live_entries =
        HashMap::<_, _>::from_iter(added_files.map(|it| (it.entry, &it.live_entries)));
    let (mut groups, mut losses) = (snapshot.read_groups(ids), EqualityLosses::new());
    while let Some((_, listed)) = groups.try_next().await? {
        let mut comparisons = Vec::new();
        for file in listed.into_iter().filter(|file| !file.is_removed) {
            let entry = file.to_entry();
            if let ListedKind::Data(file) = file.kind {
                let earlier = live_entries
                    .get(&entry)
                    .map_or(vec![entry], |it| it.to_vec());
                comparisons.push(comparison.compare_file(file, earlier));
            }
        }
        let mut results = run_concurrently(comparisons.into_iter());
        while let Some((entry, loss)) = results.try_next().await? {
            if !loss.as_ref().is_ok_and(RoaringTreemap::is_empty) {
                losses.insert(entry, loss);
            }
        }
    }
    Ok(losses)
}

/// Has only equality deletes.
struct Comparison<'a> {
    reader: &'a dyn FileReader,
    /// Of the dropped deletes that `dropped` lacks.
    max_expired_number: Option<i64>,
    dropped: &'a [Arc<DeleteFile>],
    dropped_scopes: EqualityScopes<'a>,
    /// Those of `after` that the cursor has too.
    kept: Vec<Arc<DeleteFile>>,
    after: EqualityScopes<'a>,
}

impl Comparison<'_> {
    /// `earlier_entries` are the additions of `file` at the cursor.
    async fn compare_file(
        &self,
        file: DataFile,
        earlier_entries: Vec<FileEntry>,
    ) -> Result<(FileEntry, Result<RoaringTreemap, String>), TableError> {
        let entry = FileEntry::from_data(&file);
        let mut numbers = earlier_entries.iter().map(|it| Some(it.sequence_number));
        if numbers.any(|number| number < self.max_expired_number) {
            return Ok((entry, Err(EXPIRED_DELETE_REASON.into())));
        }
        let applied_before = |delete: &&Arc<DeleteFile>| {
            earlier_entries.iter().any(|earlier| {
                // If the partition has changed, the earlier one is unknown.
                delete.sequence_number > earlier.sequence_number
                    && (delete.is_global
                        || earlier.partition_hash != entry.partition_hash
                        || delete.is_in_partition(&file.partition_values))
            })
        };
        let deletes = match earlier_entries == [entry] {
            true => self.dropped_scopes.list_applied(&file),
            false => {
                let unscoped = self.kept.iter().filter(|it| !has_equality_scope(it, &file));
                let lost = unscoped.chain(self.dropped).filter(applied_before);
                lost.cloned().collect()
            }
        };
        let mut scan = FileScan { deletes, file };
        let match_rows = async {
            if scan.deletes.is_empty() {
                return Ok(RoaringTreemap::new());
            }
            let positions = self.reader.match_equality_deletes(&scan).await?;
            if positions.is_empty() {
                return Ok(positions);
            }
            scan.deletes = self.after.list_applied(&scan.file);
            Ok(positions - self.reader.match_equality_deletes(&scan).await?)
        };
        Ok((entry, catch_unreadable(match_rows.await)?))
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_source::DeleteKind;

    use super::*;

    #[test]
    fn the_scopes_have_exactly_the_deletes_that_apply() {
        let deletes = Vec::from_iter((0..30_u8).map(|index| {
            Arc::new(DeleteFile {
                path: format!("{index:02}").into(),
                record_count: 1,
                sequence_number: (index * 3 % 7).into(),
                partition_values: vec![index % 3].into(),
                is_global: index % 5 == 0,
                kind: DeleteKind::Equality { field_ids: vec![1] },
            })
        }));
        let scopes = EqualityScopes::new(&deletes);
        for index in 0..28_u8 {
            let file = DataFile {
                path: "data".into(),
                size_bytes: 0,
                record_count: 1,
                sequence_number: (index % 7).into(),
                partition_values: vec![index % 4].into(),
            };
            let (mut actual, mut expected) = (scopes.list_applied(&file), deletes.clone());
            actual.sort_by_key(|delete| delete.path.clone());
            expected.retain(|delete| has_equality_scope(delete, &file));
            assert_eq!(actual, expected);
        }
    }
}

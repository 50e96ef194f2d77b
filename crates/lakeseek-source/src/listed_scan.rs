//! The deletes of a snapshot's data files, in memory that grows with the sum of their numbers.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use roaring::RoaringTreemap;

use crate::{
    DataFile, DeleteFile, DeleteGroup, DeleteKind, FileScan, TableError, TableReader, TableSchema,
};

/// A data file with the deletes that apply to it. [`TableReader::prepare_scan`] makes it readable.
#[derive(Clone, Debug)]
pub struct ListedScan {
    pub file: DataFile,
    /// The deletes by position, and the equality deletes that are in no group.
    pub ungrouped_deletes: Vec<Arc<DeleteFile>>,
    /// Shared with other files. The newest deletes of each apply.
    pub delete_groups: Vec<Arc<DeleteGroup>>,
}

impl ListedScan {
    pub fn has_equality_deletes(&self) -> bool {
        let mut deletes = self.ungrouped_deletes.iter();
        !self.delete_groups.is_empty() || deletes.any(|it| it.equality_field_ids().is_some())
    }

    pub fn count_deletes(&self) -> usize {
        self.ungrouped_deletes.len() + self.iter_grouped_deletes().map(<[_]>::len).sum::<usize>()
    }

    /// Returns the sum of the delete files' record counts.
    pub fn count_delete_records(&self) -> u64 {
        let grouped = (self.delete_groups.iter()).map(|group| group.count_records(&self.file));
        let ungrouped = self.ungrouped_deletes.iter().map(|it| it.record_count);
        ungrouped.chain(grouped).fold(0, u64::saturating_add)
    }

    /// Copies every delete.
    pub fn to_file_scan(&self) -> FileScan {
        let grouped = self.iter_grouped_deletes().flatten();
        FileScan {
            file: self.file.clone(),
            deletes: Vec::from_iter(self.ungrouped_deletes.iter().chain(grouped).cloned()),
        }
    }

    /// Returns a scan with only the deletes that `earlier`, a scan of the same file, lacks. Returns
    /// `None` if a delete of `earlier` is gone, and may do so if a group has changed otherwise than by
    /// newer deletes.
    pub fn subtract_deletes(&self, earlier: &Self) -> Option<FileScan> {
        let [applied, live] =
            [earlier, self].map(|scan| HashSet::<_>::from_iter(&scan.ungrouped_deletes));
        let mut deletes = Vec::from_iter(live.difference(&applied).copied().cloned());
        let mut unmatched = Vec::from_iter(&earlier.delete_groups);
        for group in &self.delete_groups {
            let added = (0..unmatched.len()).find_map(|index| {
                let added = group.subtract_group(unmatched[index], &self.file)?;
                unmatched.swap_remove(index);
                Some(added)
            });
            deletes.extend_from_slice(added.unwrap_or_else(|| group.select_deletes(&self.file)));
        }
        let file = self.file.clone();
        (unmatched.is_empty() && applied.is_subset(&live)).then_some(FileScan { file, deletes })
    }

    fn iter_grouped_deletes(&self) -> impl Iterator<Item = &[Arc<DeleteFile>]> {
        (self.delete_groups.iter()).map(|group| group.select_deletes(&self.file))
    }
}

impl From<DataFile> for ListedScan {
    fn from(file: DataFile) -> Self {
        Self {
            file,
            ungrouped_deletes: Vec::new(),
            delete_groups: Vec::new(),
        }
    }
}

impl TableReader {
    /// Returns a scan with the same live rows as `listed`, and with its groups replaced by the
    /// positions that they remove.
    pub async fn prepare_scan(
        &self,
        schema: &TableSchema,
        listed: &ListedScan,
    ) -> Result<FileScan, TableError> {
        let mut scan = FileScan {
            file: listed.file.clone(),
            deletes: listed.ungrouped_deletes.clone(),
        };
        let search = self.match_delete_groups(schema, &mut scan, &listed.delete_groups);
        let positions = Box::pin(search).await?;
        if !positions.is_empty() {
            scan.deletes.push(Arc::new(DeleteFile {
                path: scan.file.path.clone(),
                record_count: positions.len(),
                sequence_number: scan.file.sequence_number,
                partition_values: scan.file.partition_values.clone(),
                is_global: false,
                kind: DeleteKind::from_positions(&positions),
            }));
        }
        Ok(scan)
    }

    /// Returns the file positions that the deletes of `listed` remove.
    pub async fn load_listed_positions(
        &self,
        schema: &TableSchema,
        listed: &ListedScan,
    ) -> Result<RoaringTreemap, TableError> {
        let scan = self.prepare_scan(schema, listed).await?;
        Box::pin(self.load_deleted_positions(schema, &scan)).await
    }
}

/// The deletes that apply to any of some data files.
#[derive(Clone, Default)]
pub struct AppliedDeletes {
    ungrouped: HashSet<Arc<DeleteFile>>,
    /// By id, each group with the number of its first deletes that apply.
    groups: HashMap<u128, (Arc<DeleteGroup>, usize)>,
}

impl AppliedDeletes {
    pub fn add_scan(&mut self, scan: &ListedScan) {
        (self.ungrouped).extend(scan.ungrouped_deletes.iter().cloned());
        for group in &scan.delete_groups {
            let (_, count) = (self.groups.entry(group.id)).or_insert_with(|| (group.clone(), 0));
            *count = group.select_deletes(&scan.file).len().max(*count);
        }
    }

    /// An equality delete can be repeated if the files are of several snapshots.
    pub fn iter_deletes(&self) -> impl Iterator<Item = &Arc<DeleteFile>> {
        let groups = self.groups.values();
        let grouped = groups.flat_map(|(group, count)| &group.get_files()[..*count]);
        self.ungrouped.iter().chain(grouped)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// `delete_numbers` are the descending sequence numbers of a group. The file has number 3.
    fn build_scan(delete_numbers: &[i64]) -> ListedScan {
        let build_delete = |&sequence_number: &i64| {
            Arc::new(DeleteFile {
                path: sequence_number.to_string().into(),
                record_count: 10,
                sequence_number,
                partition_values: Bytes::new(),
                is_global: true,
                kind: DeleteKind::Equality { field_ids: vec![1] },
            })
        };
        let group = DeleteGroup::new(delete_numbers.iter().map(build_delete).collect());
        let mut scan = ListedScan::from(DataFile {
            path: "data".into(),
            size_bytes: 1,
            record_count: 1,
            sequence_number: 3,
            partition_values: Bytes::new(),
        });
        scan.delete_groups.push(group.unwrap().into());
        scan
    }

    fn list_numbers(scan: FileScan) -> Vec<i64> {
        scan.deletes.iter().map(|it| it.sequence_number).collect()
    }

    #[test]
    fn a_file_has_only_the_newer_deletes() {
        let scan = build_scan(&[5, 4, 3, 2]);
        assert_eq!(list_numbers(scan.to_file_scan()), [5, 4]);
        assert_eq!((scan.count_deletes(), scan.count_delete_records()), (2, 20));
    }

    #[test]
    fn a_subtraction_fails_unless_newer_deletes_were_added() {
        let earlier = build_scan(&[6, 4, 2]);
        let subtract = |numbers| build_scan(numbers).subtract_deletes(&earlier);
        assert_eq!(list_numbers(subtract(&[8, 7, 6, 4]).unwrap()), [8, 7]);
        assert_eq!(subtract(&[6, 4]).unwrap().deletes, []);
        for numbers in [&[6][..], &[7, 6], &[8, 7, 4], &[6, 5, 4]] {
            assert_eq!(subtract(numbers), None, "{numbers:?}");
        }
    }
}

//! Lists of equality deletes that the tasks of a step share.
//!
//! An equality delete applies to all older files of its partition. A list for each data file would
//! take time and memory in proportion to the product of their numbers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{DataFile, DeleteFile};

/// A smaller group is not worth an index on each worker, unless it has `MIN_RECORD_COUNT` records.
const MIN_FILE_COUNT: usize = 32;
const MIN_RECORD_COUNT: u64 = 200_000;
/// Bounds the size of a request, which has each group of its tasks in full.
const MAX_TOTAL_FILE_COUNT: usize = 1 << 19;

/// Equality deletes with the same columns and partition, from the newest to the oldest.
#[derive(Debug, PartialEq, Eq)]
pub struct DeleteGroup {
    /// Hashes the files.
    pub(crate) id: u128,
    files: Vec<Arc<DeleteFile>>,
    /// For each number of first files, the sum of their record counts, and the wrapping sum of their
    /// hashes.
    totals: Vec<(u64, u128)>,
}

impl DeleteGroup {
    /// Returns `None` unless `files` are such deletes, in that order.
    pub fn new(files: Vec<Arc<DeleteFile>>) -> Option<Self> {
        let first_key = get_group_key(files.first()?)?;
        let (mut hasher, mut totals) = (Xxh3Default::new(), vec![(0_u64, 0_u128)]);
        for (index, file) in files.iter().enumerate() {
            get_group_key(file).filter(|key| *key == first_key)?;
            let mut file_hasher = Xxh3Default::new();
            std::hash::Hash::hash(file, &mut file_hasher);
            let (hash, (record_count, hash_sum)) = (file_hasher.digest128(), totals[index]);
            hasher.update(&hash.to_le_bytes());
            totals.push((
                record_count.saturating_add(file.record_count),
                hash_sum.wrapping_add(hash),
            ));
        }
        (files.is_sorted_by_key(|file| Reverse(file.sequence_number))).then(|| Self {
            id: hasher.digest128(),
            totals,
            files: files.clone(),
        })
    }

    pub fn get_files(&self) -> &[Arc<DeleteFile>] {
        &self.files
    }

    pub fn get_record_count(&self) -> u64 {
        self.totals[self.files.len()].0
    }

    /// Returns the deletes that apply to `file`, which must be in the group's partition.
    pub fn select_deletes(&self, file: &DataFile) -> &[Arc<DeleteFile>] {
        let is_newer = |delete: &Arc<DeleteFile>| delete.sequence_number > file.sequence_number;
        &self.files[..self.files.partition_point(is_newer)]
    }

    /// Returns the sum of the record counts of [`Self::select_deletes`].
    pub(crate) fn count_records(&self, file: &DataFile) -> u64 {
        self.totals[self.select_deletes(file).len()].0
    }

    /// Returns the deletes of `file` that `earlier` lacks, if those of `earlier` are its oldest ones.
    pub(crate) fn subtract_group(
        &self,
        earlier: &Self,
        file: &DataFile,
    ) -> Option<&[Arc<DeleteFile>]> {
        let [count, earlier_count] = [self, earlier].map(|group| group.select_deletes(file).len());
        let added_count = count.checked_sub(earlier_count)?;
        let hash_sum = (self.totals[count].1).wrapping_sub(self.totals[added_count].1);
        (hash_sum == earlier.totals[earlier_count].1).then(|| &self.files[..added_count])
    }
}

/// Returns the partition of an equality delete, or `None` for a global one, and its columns.
fn get_group_key(file: &DeleteFile) -> Option<(Option<&Bytes>, &[i32])> {
    let partition = (!file.is_global).then_some(&file.partition_values);
    Some((partition, file.equality_field_ids()?))
}

/// The groups of a table, by partition.
#[derive(Default)]
pub struct DeleteGroups(HashMap<Option<Bytes>, Vec<Arc<DeleteGroup>>>);

impl DeleteGroups {
    /// Moves the equality deletes that form large groups out of `deletes`.
    pub fn extract_groups<T>(deletes: &mut Vec<T>, get_file: fn(&T) -> &Arc<DeleteFile>) -> Self {
        let mut files_by_key = BTreeMap::<_, Vec<_>>::new();
        for file in deletes.iter().map(get_file) {
            if let Some(key) = get_group_key(file) {
                files_by_key.entry(key).or_default().push(file.clone());
            }
        }
        let (mut groups, mut total_count) = (Self::default(), 0);
        for ((partition, _), mut files) in files_by_key {
            files.sort_by_key(|file| Reverse(file.sequence_number));
            let group = DeleteGroup::new(files).expect("the files are sorted and have one key");
            let file_count = group.files.len();
            if (file_count >= MIN_FILE_COUNT || group.get_record_count() > MIN_RECORD_COUNT)
                && total_count + file_count <= MAX_TOTAL_FILE_COUNT
            {
                total_count += file_count;
                let groups = groups.0.entry(partition.cloned()).or_default();
                groups.push(group.into());
            }
        }
        deletes.retain(|delete| !groups.has_group_of(get_file(delete)));
        groups
    }

    fn has_group_of(&self, file: &DeleteFile) -> bool {
        let Some(key) = get_group_key(file) else {
            return false;
        };
        let mut groups = self.0.get(&key.0.cloned()).into_iter().flatten();
        groups.any(|group| get_group_key(&group.files[0]) == Some(key))
    }

    /// Returns the groups with a delete that applies to `file`.
    pub fn find_groups(&self, file: &DataFile) -> Vec<Arc<DeleteGroup>> {
        let partitions = [None, Some(file.partition_values.clone())];
        let groups = partitions.iter().filter_map(|it| self.0.get(it)).flatten();
        let groups = groups.filter(|group| !group.select_deletes(file).is_empty());
        groups.cloned().collect()
    }
}

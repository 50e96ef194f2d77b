//! Accounts for the covering rows of a version, and evicts the oldest to stay within the budget.
//!
//! File ids increase with time, so eviction only raises `first_file_id`. Lookups ignore the covering
//! rows of lower ids at once, and merges drop them. Every node reads the usage with each version,
//! so it groups files into file groups and keeps an upper bound of each file group's size.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeseek_index::LiveLayout;
use lakeseek_source::TableSchema;
use lakeseek_types::{FileId, KeySpec, Version};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::FileIdSet;

const MAX_FILE_GROUP_COUNT: usize = 64;
/// Lookups ignore the covering rows of older schemas.
const MAX_SCHEMA_COUNT: usize = 4;
/// Reached only if covered and other files alternate about 16,000 times.
const MAX_ID_BYTES: usize = 64 << 10;

/// The bytes of covering rows that were written for each file.
pub type CoveredFiles = BTreeMap<FileId, u64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoveringUsage {
    /// The covering rows of files with a lower id are evicted.
    pub first_file_id: FileId,
    /// From the oldest to the newest. None is empty.
    file_groups: Vec<FileGroup>,
    #[serde(default)]
    pub included: IncludedUsage,
    /// The schemas in which covering rows were written, each with its last file, oldest first.
    #[serde(default)]
    schemas: Vec<(FileId, Arc<TableSchema>)>,
}

/// The columns of the covering rows that are written in one schema.
pub struct CoveringLayout {
    pub id: u64,
    pub field_ids: Vec<i32>,
}

impl CoveringLayout {
    pub fn new(schema: &TableSchema, key: KeySpec) -> Self {
        let mut field_ids = schema.list_readable_field_ids();
        field_ids.retain(|id| key.find_part(*id).is_none());
        let encoded = postcard::to_stdvec(&(schema, &field_ids)).expect("a schema is serializable");
        let id = xxh3_64(&encoded);
        Self { id, field_ids }
    }

    /// Finds the columns that `current` has lost. `written` is the layout's own schema.
    pub fn compare_schemas(&self, written: &TableSchema, current: &TableSchema) -> LiveLayout {
        let is_lost =
            |index: &usize| !current.preserves_covering_values(written, self.field_ids[*index]);
        let lost_columns = Vec::from_iter((0..self.field_ids.len()).filter(is_lost));
        let add_column = |id, index: &usize| xxh3_64_with_seed(&(*index as u64).to_le_bytes(), id);
        LiveLayout {
            id: self.id,
            cleared_id: lost_columns.iter().fold(self.id, add_column),
            lost_columns,
        }
    }
}

/// What replicas and lookups must know about the included values of a version.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct IncludedUsage {
    /// The budget for the newest rows on the nodes, for one copy of all shards.
    pub max_inline_bytes: u64,
    /// An estimate of the size of the live rows in value objects.
    pub estimated_bytes: u64,
    /// The last step that removed a file, which can hide rows of any block.
    pub last_removal_version: Version,
    /// The last step that removed a file without recording its rows, after which any block can
    /// hold erased values.
    pub last_unscanned_removal_version: Version,
    /// False in a generation of release 0.1.0, whose JSON text of a variant can have a wrong time.
    #[serde(default)]
    pub has_exact_variants: bool,
}

/// Live files that have covering rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FileGroup {
    file_ids: FileIdSet,
    /// An upper bound, which is exact until a file is removed.
    size_bytes: u64,
    min_file_bytes: u64,
    max_file_bytes: u64,
}

impl CoveringUsage {
    /// Returns an upper bound of the bytes of covering rows that lookups can use.
    pub fn sum_bytes(&self) -> u64 {
        self.file_groups
            .iter()
            .map(|file_group| file_group.size_bytes)
            .sum()
    }

    /// Iterates over the schemas whose covering rows are usable, starting with the `current` one.
    pub fn iter_schemas<'a>(
        &'a self,
        current: &'a Arc<TableSchema>,
    ) -> impl Iterator<Item = &'a Arc<TableSchema>> {
        let schemas = self.schemas.iter().map(|(_, schema)| schema);
        std::iter::once(current).chain(schemas.filter(move |schema| *schema != current))
    }

    /// Records that the `added` files of the last change were covered in `schema`.
    pub fn record_schema(&mut self, added: &CoveredFiles, schema: &Arc<TableSchema>) {
        if let Some((&last_file_id, _)) = added.last_key_value() {
            self.schemas.retain(|(_, other)| other != schema);
            self.schemas.push((last_file_id, schema.clone()));
        }
        let first_group = self.file_groups.first();
        let oldest_id = first_group.and_then(|group| group.file_ids.0.min());
        self.schemas
            .retain(|(last_id, _)| oldest_id.is_some_and(|id| id <= *last_id));
        self.schemas
            .drain(..self.schemas.len().saturating_sub(MAX_SCHEMA_COUNT));
    }

    /// Records one indexing step. The ids in `added` exceed all that were added before.
    pub fn record_change(
        &mut self,
        added: &CoveredFiles,
        removed: &RoaringTreemap,
        budget_bytes: u64,
    ) {
        self.file_groups.extend(FileGroup::from_files(added));
        self.file_groups.retain_mut(|file_group| {
            file_group.remove_files(removed);
            !file_group.file_ids.0.is_empty()
        });
        while self.sum_bytes() > budget_bytes || self.sum_id_bytes() > MAX_ID_BYTES {
            let last_file_id = self.file_groups.remove(0).file_ids.0.max();
            self.first_file_id = last_file_id.map_or(self.first_file_id, |file_id| file_id + 1);
        }
        if self.file_groups.len() > MAX_FILE_GROUP_COUNT {
            self.merge_smallest_pair();
        }
    }

    fn sum_id_bytes(&self) -> usize {
        let file_groups = self.file_groups.iter();
        file_groups
            .map(|file_group| file_group.file_ids.0.serialized_size())
            .sum()
    }

    fn merge_smallest_pair(&mut self) {
        let sum_pair = |&index: &usize| {
            self.file_groups[index - 1].size_bytes + self.file_groups[index].size_bytes
        };
        let Some(index) = (1..self.file_groups.len()).min_by_key(sum_pair) else {
            return;
        };
        let newer = self.file_groups.remove(index);
        let older = &mut self.file_groups[index - 1];
        older.file_ids.0 |= newer.file_ids.0;
        older.file_ids.0.optimize();
        older.size_bytes += newer.size_bytes;
        older.min_file_bytes = older.min_file_bytes.min(newer.min_file_bytes);
        older.max_file_bytes = older.max_file_bytes.max(newer.max_file_bytes);
    }
}

impl FileGroup {
    fn from_files(files: &CoveredFiles) -> Option<Self> {
        Some(Self {
            file_ids: FileIdSet(files.keys().copied().collect()),
            size_bytes: files.values().sum(),
            min_file_bytes: *files.values().min()?,
            max_file_bytes: *files.values().max()?,
        })
    }

    fn remove_files(&mut self, removed: &RoaringTreemap) {
        let removed_count = self.file_ids.0.intersection_len(removed);
        self.file_ids.0 -= removed;
        self.file_ids.0.optimize();
        self.size_bytes = (self.size_bytes - removed_count * self.min_file_bytes)
            .min(self.file_ids.0.len() * self.max_file_bytes);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn removal_frees_budget_and_eviction_takes_the_oldest_files() {
        let mut usage = CoveringUsage::default();
        for file_id in 0..3 {
            usage.record_change(&[(file_id, 100)].into(), &RoaringTreemap::new(), 300);
        }
        usage.record_change(&[(3, 100)].into(), &RoaringTreemap::from_iter([1]), 300);
        assert_eq!((usage.first_file_id, usage.sum_bytes()), (0, 300));
        usage.record_change(&[(4, 150)].into(), &RoaringTreemap::new(), 300);
        assert_eq!((usage.first_file_id, usage.sum_bytes()), (3, 250));
    }

    proptest! {
        #[test]
        fn usable_bytes_never_exceed_the_budget(
            steps in vec((vec(1..100_u64, 0..5), vec(0..600_u64, 0..4), 5_000..30_000_u64), 1..300),
            min_budget_bytes in 0..30_000_u64,
        ) {
            let (mut usage, mut live_files) = (CoveringUsage::default(), CoveredFiles::new());
            let mut file_ids = 0..;
            for (sizes, removed, budget_bytes) in steps {
                let budget_bytes = budget_bytes.max(min_budget_bytes);
                let added = sizes.into_iter().zip(&mut file_ids).map(|(size, id)| (id, size)).collect();
                let removed = RoaringTreemap::from_iter(removed);
                usage.record_change(&added, &removed, budget_bytes);
                live_files.extend(added);
                live_files.retain(|&file_id, _| !removed.contains(file_id));
                let usable_bytes: u64 = live_files.range(usage.first_file_id..).map(|(_, size)| size).sum();
                prop_assert!(usable_bytes <= usage.sum_bytes() && usage.sum_bytes() <= budget_bytes);
                prop_assert!(usage.file_groups.len() <= MAX_FILE_GROUP_COUNT);
            }
        }
    }
}

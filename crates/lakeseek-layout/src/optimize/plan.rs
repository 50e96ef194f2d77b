//! Divides the files that need a rewrite into groups, each of which is committed atomically.

use std::collections::{BTreeMap, HashMap};

use iceberg::spec::{Literal, PartitionSpec, PrimitiveLiteral};
use lakeseek_table::{DeleteFile, DeleteKind};
use xxhash_rust::xxh3::xxh3_64;

use super::OptimizeOptions;
use super::inspection::Inspector;
use super::repartition::{SortColumns, find_bucket_field};
use super::tiers::{Run, plan_merges, split_into_tiers};
use super::view::{LiveFile, TableView};
use crate::clustering::parse_run_id;

pub(crate) const DEFAULT_TIER_COUNT: usize = 3;
/// A clustered file is rewritten once deletes by position remove this share of its rows.
const MAX_DELETED_PERCENT: u64 = 20;
/// The same, by the number of delete files that readers of the file must load.
const MAX_DELETE_FILE_COUNT: usize = 100;

/// Files that are replaced by one run in each partition that they have rows of.
pub(super) struct FileGroup {
    pub files: Vec<LiveFile>,
    /// Whether the files belong to an earlier partition spec.
    pub changes_spec: bool,
}

impl FileGroup {
    pub fn sum_bytes(&self) -> u64 {
        self.files
            .iter()
            .map(|file| file.scan.file.size_bytes)
            .sum()
    }

    pub fn count_rows(&self) -> u64 {
        count_rows(&self.files)
    }
}

fn count_rows<'a>(files: impl IntoIterator<Item = &'a LiveFile>) -> u64 {
    files
        .into_iter()
        .map(|file| file.scan.file.record_count)
        .sum()
}

pub(super) struct Planner<'a> {
    pub options: &'a OptimizeOptions,
    pub view: &'a TableView,
    pub spec: &'a PartitionSpec,
    pub columns: SortColumns,
    pub max_group_bytes: u64,
}

impl<'a> Planner<'a> {
    /// Returns this shard's files of the target spec, and those of earlier specs.
    pub fn select_files(&self) -> (Vec<&'a LiveFile>, Vec<&'a LiveFile>) {
        let shard = self.options.shard;
        let files = self.view.files.values();
        files
            .filter(|file| {
                self.compute_shard_key(file) % u64::from(shard.count) == u64::from(shard.index)
            })
            .partition(|file| self.has_target_partition(file))
    }

    /// Depends only on the file, so processes that plan at different times do not overlap.
    fn compute_shard_key(&self, file: &LiveFile) -> u64 {
        if !self.has_target_partition(file) {
            return xxh3_64(file.scan.file.path.as_bytes());
        }
        self.get_bucket(file).map_or_else(
            || xxh3_64(&file.scan.file.partition_values),
            |(bucket, _)| bucket.into(),
        )
    }

    /// When PyIceberg retries a commit across a change of spec, it records the old spec's values
    /// under the new one. A file with an impossible bucket is rewritten, which repairs that.
    fn has_target_partition(&self, file: &LiveFile) -> bool {
        file.spec_id == self.spec.spec_id()
            && self
                .get_bucket(file)
                .is_none_or(|(bucket, count)| bucket < count)
    }

    /// Returns the bucket of a file of the target spec, and the bucket count.
    fn get_bucket(&self, file: &LiveFile) -> Option<(u32, u32)> {
        let (index, count) = find_bucket_field(self.spec, self.columns.key_field_id)?;
        match file.entry.data_file.partition().iter().nth(index)?? {
            Literal::Primitive(PrimitiveLiteral::Int(bucket)) => {
                Some((bucket.cast_unsigned(), count))
            }
            _ => None,
        }
    }

    /// `inspector` must have seen the first result of [`Self::select_files`].
    pub fn plan_groups(&self, inspector: &Inspector) -> Vec<FileGroup> {
        let (current_files, earlier_files) = self.select_files();
        let mut groups = self.plan_spec_change(earlier_files);
        let mut target_counts = HashMap::<&DeleteFile, u64>::new();
        for delete in current_files.iter().flat_map(|file| &file.scan.deletes) {
            *target_counts.entry(delete).or_default() += 1;
        }
        let mut partitions = BTreeMap::<_, BTreeMap<&str, Run<_>>>::new();
        for file in current_files {
            let run = self.build_run(
                file,
                !inspector.is_clustered(file) || has_many_deletes(file, &target_counts),
            );
            let runs = partitions
                .entry(&file.scan.file.partition_values[..])
                .or_default();
            let run_id = parse_run_id(&file.scan.file.path).unwrap_or(&file.scan.file.path);
            match runs.get_mut(run_id) {
                Some(existing) => existing.add_run(run),
                None => _ = runs.insert(run_id, run),
            }
        }
        for runs in partitions.into_values() {
            let runs = runs.into_values().collect();
            let merges = plan_merges(
                runs,
                self.get_tier_count(),
                self.options.max_write_amplification,
            );
            groups.extend(merges.into_iter().map(|merge| {
                FileGroup {
                    files: merge
                        .into_iter()
                        .flat_map(|run| run.files)
                        .cloned()
                        .collect(),
                    changes_spec: false,
                }
            }));
        }
        groups
    }

    fn plan_spec_change(&self, files: Vec<&'a LiveFile>) -> Vec<FileGroup> {
        // The files of a writer that still uses an earlier spec are appends, not tiers.
        let table_row_count = count_rows(self.view.files.values());
        let is_append = count_rows(files.iter().copied()) * u64::from(self.options.shard.count)
            < table_row_count / 2;
        let runs = files
            .into_iter()
            .map(|file| self.build_run(file, true))
            .collect();
        let mut groups = Vec::new();
        for tier in split_into_tiers(runs, if is_append { 1 } else { self.get_tier_count() }) {
            let files = tier.into_iter().flat_map(|run| run.files).cloned();
            let chunks = split_by_size(files, self.max_group_bytes, |file| {
                file.scan.file.size_bytes
            });
            groups.extend(chunks.into_iter().map(|files| FileGroup {
                files,
                changes_spec: true,
            }));
        }
        groups
    }

    fn build_run(&self, file: &'a LiveFile, needs_rewrite: bool) -> Run<&'a LiveFile> {
        Run {
            files: vec![file],
            row_count: file.scan.file.record_count,
            order_bounds: self
                .columns
                .order_field_id
                .and_then(|field_id| file.get_order_bounds(field_id)),
            needs_rewrite,
        }
    }

    /// A spec that divides the table by time needs no further tiers.
    pub fn get_tier_count(&self) -> usize {
        let divides_by_time = self.spec.fields().iter().any(|field| {
            Some(field.source_id) == self.columns.order_field_id
                && field.transform.preserves_order()
        });
        match self.options.tier_count {
            Some(tier_count) => tier_count.get(),
            None if divides_by_time || self.columns.order_field_id.is_none() => 1,
            None => DEFAULT_TIER_COUNT,
        }
    }
}

/// Assumes that a position delete file removes equally many rows from each file that it names.
fn has_many_deletes(file: &LiveFile, target_counts: &HashMap<&DeleteFile, u64>) -> bool {
    let by_position = file
        .scan
        .deletes
        .iter()
        .filter(|delete| !matches!(delete.kind, DeleteKind::Equality { .. }));
    let deleted_count: u64 = by_position
        .map(|delete| delete.record_count / target_counts[delete.as_ref()])
        .sum();
    file.scan.deletes.len() >= MAX_DELETE_FILE_COUNT
        || deleted_count.saturating_mul(100)
            >= file
                .scan
                .file
                .record_count
                .saturating_mul(MAX_DELETED_PERCENT)
}

/// Splits `items` into consecutive chunks of at most `max_bytes`, or of one larger item.
pub(super) fn split_by_size<T>(
    items: impl IntoIterator<Item = T>,
    max_bytes: u64,
    get_bytes: impl Fn(&T) -> u64,
) -> Vec<Vec<T>> {
    let (mut chunks, mut chunk_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        chunk_bytes += get_bytes(&item);
        match chunks.last_mut() {
            Some(chunk) if chunk_bytes <= max_bytes => chunk.push(item),
            _ => {
                chunk_bytes = get_bytes(&item);
                chunks.push(vec![item]);
            }
        }
    }
    chunks
}

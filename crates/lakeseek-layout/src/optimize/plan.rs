//! Divides the files that need a rewrite into groups, each of which is committed atomically.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::PartitionSpec;
use lakeseek_source::{BoundColumns, LiveFile, TableReader, TableState};
use xxhash_rust::xxh3::xxh3_64;

use super::OptimizeOptions;
use super::division::{DividedPartition, Divisions, Survey, get_split_sequence_number};
use super::key_ranges::combine_disjoint_runs;
use super::repartition::SortColumns;
use super::schedule::RewriteSchedule;
use super::tiers::{MergePolicy, Run, count_rows, plan_merges, split_into_tiers};
use super::window::{Part, RunClassifier, RunFiles, RunKey, Scope, TableTotals, Window};
use crate::Layout;
use crate::clustering::{KeyDivision, KeyOrder};
use crate::error::Result;

pub(crate) const DEFAULT_TIER_COUNT: usize = 3;
/// For the serving layout, and for partitions whose period has ended: there a read saved lasts.
const DEFAULT_MAX_WRITE_AMPLIFICATION: u64 = 20;
/// A group of wider files is split at fewer boundaries, and its parts are split again.
const MAX_SPLIT_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GroupKind {
    /// Files of an earlier partition spec, which become one run in each partition.
    SpecChange,
    /// Files that span key ranges, which become one run in each range.
    Split,
    /// Runs of one key range, which become one.
    Merge,
}

/// Files that are replaced together.
pub(super) struct FileGroup {
    pub files: Vec<LiveFile>,
    pub kind: GroupKind,
    /// Set in a divided partition.
    pub division: Option<Arc<KeyDivision>>,
}

impl FileGroup {
    pub fn sum_bytes(&self) -> u64 {
        self.files
            .iter()
            .map(|file| file.scan.file.size_bytes)
            .sum()
    }

    pub fn count_rows(&self) -> u64 {
        self.files
            .iter()
            .map(|file| file.scan.file.record_count)
            .sum()
    }
}

/// The window's runs that become one run.
type Merge<'a> = Vec<&'a RunFiles>;

/// The work of one pass.
pub(super) struct Plan {
    pub groups: Vec<FileGroup>,
    /// Whether a merge was left for a later pass, because a file that spans its range awaits a split.
    pub has_deferred_merge: bool,
    /// The start of the next window, or `None` after the last.
    pub next_start: Option<RunKey>,
}

pub(super) struct Planner<'a> {
    pub options: &'a OptimizeOptions,
    pub reader: &'a TableReader,
    pub state: &'a TableState,
    pub spec: &'a PartitionSpec,
    pub columns: SortColumns,
    pub layout: Layout,
    /// At most that of `options`.
    pub max_group_bytes: u64,
    /// Merges wait for the splitting of files up to this sequence number, if it is set.
    pub awaited_sequence_number: Option<i64>,
    /// Set while the one-read mode limits rewrites.
    pub schedule: Option<&'a RewriteSchedule>,
    /// The files that are being rewritten.
    pub claimed_paths: &'a HashSet<Arc<str>>,
    /// Set by [`Self::load_window`].
    pub divisions: Divisions,
}

impl Planner<'_> {
    /// `large_partitions` has the hashes of the partitions that need a division. It is updated, and
    /// saves a scan of the manifests if it is current.
    pub async fn load_window(
        &mut self,
        start: &RunKey,
        large_partitions: &mut HashSet<u64>,
    ) -> Result<Window> {
        loop {
            self.divisions = self.divide_partitions(start, large_partitions).await?;
            let end = self.divisions.end.clone().map(RunKey::from_partition);
            let mut window = Window::new(start.clone(), end, self.options.get_max_planned_files());
            self.visit_files(|key, file| window.add_file(key, file))
                .await?;
            let totals = &window.totals;
            let surveyed = std::mem::replace(
                large_partitions,
                totals.list_larger_partitions(self.options.get_max_range_bytes()),
            );
            if large_partitions.is_subset(&surveyed) {
                return Ok(window);
            }
        }
    }

    async fn divide_partitions(&self, start: &RunKey, hashes: &HashSet<u64>) -> Result<Divisions> {
        let memory_bytes = self.options.clustering.memory_bytes;
        let mut survey = Survey::new(memory_bytes);
        let classifier = self.build_classifier();
        let add_file = |_: &str, file: LiveFile| {
            let values = &file.scan.file.partition_values;
            if hashes.contains(&xxh3_64(values))
                && !matches!(&start.scope, Scope::Partition(first, _) if first > values)
                && classifier.compute_shard_key(values).is_some()
            {
                survey.add_file(&file);
            }
        };
        if !hashes.is_empty() {
            let columns = self.get_bound_columns();
            lakeseek_source::visit_files(self.reader, self.state, columns, add_file).await?;
        }
        Ok(survey.divide_partitions(self.options.get_max_range_bytes(), self.options.shard.count))
    }

    fn build_classifier(&self) -> RunClassifier<'_> {
        RunClassifier::new(self.spec, self.columns.key, self.options, &self.divisions)
    }

    fn get_bound_columns(&self) -> BoundColumns {
        BoundColumns {
            key_field_id: Some(self.columns.key.get_leading_id()),
            order_field_id: self.columns.order_field_id,
        }
    }

    async fn visit_files(&self, mut visit: impl FnMut(Option<RunKey>, LiveFile)) -> Result<()> {
        let classifier = self.build_classifier();
        let visit = |_: &str, file: LiveFile| {
            let is_claimed = self.claimed_paths.contains(&file.scan.file.path);
            visit(classifier.compute_key(&file).filter(|_| !is_claimed), file)
        };
        let columns = self.get_bound_columns();
        lakeseek_source::visit_files(self.reader, self.state, columns, visit).await?;
        Ok(())
    }

    pub async fn plan_groups(&self, window: &Window) -> Result<Plan> {
        let runs = Vec::from_iter(&window.runs);
        let (earlier, current) = runs
            .split_at(runs.partition_point(|(key, _)| matches!(key.scope, Scope::EarlierSpec(_))));
        let earlier_runs = earlier.iter().map(|(_, run)| Run::as_ref(run)).collect();
        let mut plan = Plan {
            groups: self.plan_spec_change(earlier_runs, &window.totals),
            has_deferred_merge: false,
            next_start: window.end.clone(),
        };
        let closed_partitions = window.totals.list_closed_partitions();
        let (mut merges, mut file_count) = (Vec::new(), earlier.len());
        for scope_runs in current.chunk_by(|(left, _), (right, _)| left.scope == right.scope) {
            let scope = &scope_runs[0].0.scope;
            let Scope::Partition(values, part) = scope else {
                continue;
            };
            let runs = Vec::from_iter(scope_runs.iter().map(|(_, run)| Run::as_ref(run)));
            let divided = self.divisions.partitions.get(values);
            match (*part, divided) {
                (Part::Spanning, Some(divided)) => {
                    file_count += runs.len();
                    plan.groups.extend(self.plan_splits(values, divided, runs));
                }
                (Part::Range(index), Some(divided))
                    if self.awaits_split(values, divided, index) => {}
                _ => {
                    let is_closed = closed_partitions.contains(&xxh3_64(values));
                    let range_merges = self.plan_range(values, runs, is_closed);
                    let runs = range_merges.iter().flatten();
                    let added_count: usize = runs.map(|run| run.file_count).sum();
                    let max_count = self.options.get_max_planned_files();
                    if file_count > 0 && file_count + added_count > max_count {
                        plan.next_start = Some(RunKey::from_scope(scope.clone()));
                        break;
                    }
                    file_count += added_count;
                    merges.extend(range_merges);
                }
            }
        }
        plan.has_deferred_merge = self.divisions.partitions.iter().any(|(values, divided)| {
            (0..divided.shard_offsets.len()).any(|index| self.awaits_split(values, divided, index))
        });
        plan.groups.extend(self.list_merged_files(merges).await?);
        Ok(plan)
    }

    /// Returns the sequence number below which the files of a partition may be rewritten.
    fn find_due_sequence_number(&self, partition_values: &Bytes) -> i64 {
        self.schedule.map_or(i64::MAX, |schedule| {
            let phase = self.build_classifier().compute_phase(partition_values);
            schedule.find_slot_sequence_number(phase)
        })
    }

    fn awaits_split(&self, values: &Bytes, divided: &DividedPartition, index: usize) -> bool {
        self.awaited_sequence_number.is_some_and(|number| {
            let oldest = divided.oldest_spanning_numbers[index];
            oldest <= number && oldest < self.find_due_sequence_number(values)
        })
    }

    fn plan_splits(
        &self,
        partition_values: &Bytes,
        divided: &DividedPartition,
        runs: Vec<Run<&RunFiles>>,
    ) -> Vec<FileGroup> {
        let due_number = self.find_due_sequence_number(partition_values);
        let needs_split = |run: &&Run<&RunFiles>| {
            let file = &run.files.sample;
            let is_due = get_split_sequence_number(file) < due_number;
            run.files.is_urgent || is_due && (run.needs_rewrite || !divided.is_isolated(file))
        };
        let files = runs.iter().filter(needs_split).map(|run| &run.files.sample);
        let mut files = Vec::from_iter(files.map(|file| (divided.find_ranges(file), file)));
        files.sort_by_key(|(ranges, _)| (*ranges.start(), *ranges.end()));
        let (mut chunks, mut chunk_bytes) = (Vec::<(RangeInclusive<usize>, Vec<_>)>::new(), 0);
        for (ranges, file) in files {
            chunk_bytes += file.scan.file.size_bytes;
            let max_range_count = ranges.clone().count().max(MAX_SPLIT_RANGE_COUNT);
            match chunks.last_mut() {
                Some((extent, chunk))
                    if chunk_bytes <= self.max_group_bytes
                        && ranges.end().max(extent.end()) - extent.start() < max_range_count =>
                {
                    *extent = *extent.start()..=*ranges.end().max(extent.end());
                    chunk.push(file.clone());
                }
                _ => {
                    chunk_bytes = file.scan.file.size_bytes;
                    chunks.push((ranges, vec![file.clone()]));
                }
            }
        }
        let build_group = |(extent, files): (RangeInclusive<usize>, _)| {
            let stride = extent.count().div_ceil(MAX_SPLIT_RANGE_COUNT);
            FileGroup {
                files,
                kind: GroupKind::Split,
                division: Some(coarsen_division(&divided.division, stride)),
            }
        };
        chunks.into_iter().map(build_group).collect()
    }

    fn plan_range<'a>(
        &self,
        partition_values: &Bytes,
        runs: Vec<Run<&'a RunFiles>>,
        is_closed: bool,
    ) -> Vec<Merge<'a>> {
        let due_number = self.find_due_sequence_number(partition_values);
        let sum_bytes = |is_due: bool| -> u64 {
            let files = runs.iter().map(|run| run.files);
            let files =
                files.filter(|run| (run.sample.scan.file.sequence_number < due_number) == is_due);
            files.map(|run| run.size_bytes).sum()
        };
        if sum_bytes(true) < sum_bytes(false) {
            let urgent_runs = runs.iter().filter(|run| run.files.is_urgent);
            return urgent_runs.map(|run| vec![run.files]).collect();
        }
        // In the serving layout, only a division leaves runs that could be combined.
        let combines_runs = match self.divisions.partitions.get(partition_values) {
            Some(divided) => divided.division.order == KeyOrder::Value,
            None => self.layout == Layout::Shared,
        };
        let runs = match combines_runs {
            true => combine_disjoint_runs(runs, |files| &files.key_ranges),
            false => Vec::from_iter(
                runs.into_iter()
                    .map(|run| run.map_files(|files| vec![files])),
            ),
        };
        let merges = plan_merges(runs, self.get_tier_count(), self.choose_policy(is_closed));
        merges
            .into_iter()
            .flat_map(|merge| self.limit_merge(merge))
            .collect()
    }

    fn choose_policy(&self, is_closed: bool) -> MergePolicy {
        match self.options.max_write_amplification {
            _ if self.options.daily_rewrite_percent.is_some() => {
                MergePolicy::Amplification(u64::MAX)
            }
            Some(limit) => MergePolicy::Amplification(limit),
            None if self.layout == Layout::Shared && !is_closed => MergePolicy::BySize,
            None => MergePolicy::Amplification(DEFAULT_MAX_WRITE_AMPLIFICATION),
        }
    }

    /// Divides a merge that exceeds the limit on a group, as that of one huge key can.
    fn limit_merge<'a>(&self, mut runs: Vec<Run<Vec<&'a RunFiles>>>) -> Vec<Merge<'a>> {
        let sum_bytes =
            |run: &Run<Vec<&RunFiles>>| run.files.iter().map(|run| run.size_bytes).sum();
        runs.sort_by_key(sum_bytes);
        let chunks = split_by_size(runs, self.options.max_group_bytes, sum_bytes).into_iter();
        chunks
            .filter(|chunk| chunk.len() > 1 || chunk[0].needs_rewrite)
            .map(|chunk| chunk.into_iter().flat_map(|run| run.files).collect())
            .collect()
    }

    /// Scans the manifests again if a run has several files, because its window holds only one.
    async fn list_merged_files(&self, merges: Vec<Merge<'_>>) -> Result<Vec<FileGroup>> {
        let classifier = self.build_classifier();
        let (mut groups, mut group_indexes) = (Vec::new(), HashMap::new());
        for merge in merges {
            let partition_values = &merge[0].sample.scan.file.partition_values;
            let divided = self.divisions.partitions.get(partition_values);
            let mut files = Vec::new();
            for RunFiles {
                sample, file_count, ..
            } in merge
            {
                match file_count {
                    1 => files.push(sample.clone()),
                    _ => _ = group_indexes.insert(classifier.compute_key(sample), groups.len()),
                }
            }
            groups.push(FileGroup {
                files,
                kind: GroupKind::Merge,
                division: divided.map(|divided| divided.division.clone()),
            });
        }
        if !group_indexes.is_empty() {
            let add_file = |key, file| {
                if let Some(&index) = group_indexes.get(&key) {
                    groups[index].files.push(file);
                }
            };
            self.visit_files(add_file).await?;
        }
        Ok(groups)
    }

    fn plan_spec_change(&self, runs: Vec<Run<&RunFiles>>, totals: &TableTotals) -> Vec<FileGroup> {
        // The files of a writer that still uses an earlier spec are appends, not tiers.
        let is_append = totals.earlier_spec_row_count * u64::from(self.options.shard.count)
            < totals.row_count / 2;
        // A window of only some of the files covers one period. Later merges form the tiers.
        let is_partial = count_rows(&runs) < totals.earlier_spec_row_count;
        let tier_count = if is_append || is_partial {
            1
        } else {
            self.get_tier_count()
        };
        let mut groups = Vec::new();
        for tier in split_into_tiers(runs, tier_count) {
            let files = tier.into_iter().map(|run| run.files.sample.clone());
            let chunks = split_by_size(files, self.max_group_bytes, |file| {
                file.scan.file.size_bytes
            });
            groups.extend(chunks.into_iter().map(|files| FileGroup {
                files,
                kind: GroupKind::SpecChange,
                division: None,
            }));
        }
        groups
    }

    /// A spec that divides the table by time needs no further tiers.
    pub fn get_tier_count(&self) -> usize {
        let divides_by_time = self.spec.fields().iter().any(|field| {
            Some(field.source_id) == self.columns.order_field_id
                && field.transform.preserves_order()
        });
        match self.options.tier_count {
            _ if self.options.daily_rewrite_percent.is_some() => 1,
            Some(tier_count) => tier_count.get(),
            None if divides_by_time || self.columns.order_field_id.is_none() => 1,
            None => DEFAULT_TIER_COUNT,
        }
    }
}

/// Keeps one of about `stride` boundaries.
fn coarsen_division(division: &Arc<KeyDivision>, stride: usize) -> Arc<KeyDivision> {
    let stride = stride.next_power_of_two();
    if stride == 1 {
        return division.clone();
    }
    let boundaries = division.boundaries.iter().skip(stride - 1).step_by(stride);
    Arc::new(KeyDivision {
        order: division.order,
        boundaries: boundaries.copied().collect(),
    })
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

//! What the optimizer did, and what it would do.

use std::ops::AddAssign;

use iceberg::spec::TableMetadata;
use serde::Serialize;

use super::ChangeReview;
use super::plan::{FileGroup, GroupKind, Planner};
use super::repartition::{describe_spec, find_bucket_field};
use super::window::TableTotals;
use crate::Layout;
use crate::configuration::ShortPartitions;

/// Measured at 1.9 on the table in `journal/design/optimizer.md`, as was the CPU rate below.
pub(super) const TEMPORARY_BYTES_PER_INPUT_BYTE: u64 = 3;
const INPUT_BYTES_PER_CORE_SECOND: f64 = 7e6;
const BYTES_PER_GET: u64 = 4 << 20;
const BYTES_PER_PUT: u64 = 16 << 20;
pub(crate) const DOLLARS_PER_GET: f64 = 0.4e-6;
const DOLLARS_PER_PUT: f64 = 5e-6;
pub(crate) const DOLLARS_PER_CORE_SECOND: f64 = 0.04 / 3_600.0;

/// Returns the price of the CPU time and the requests of rewriting `input_bytes` in large files.
pub(crate) fn estimate_rewrite_dollars(input_bytes: f64) -> f64 {
    input_bytes
        * (DOLLARS_PER_CORE_SECOND / INPUT_BYTES_PER_CORE_SECOND
            + 3.0 * DOLLARS_PER_GET / BYTES_PER_GET as f64
            + DOLLARS_PER_PUT / BYTES_PER_PUT as f64)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OptimizeReport {
    pub commit_count: u64,
    pub removed_file_count: u64,
    pub removed_bytes: u64,
    pub added_file_count: u64,
    pub added_bytes: u64,
    /// Rows that were deleted during their rewrite, and so again in the new files.
    pub carried_delete_count: u64,
    /// Rewrites that were not committed because another writer replaced one of their files.
    pub discarded_group_count: u64,
}

impl AddAssign for OptimizeReport {
    fn add_assign(&mut self, other: Self) {
        self.commit_count += other.commit_count;
        self.removed_file_count += other.removed_file_count;
        self.removed_bytes += other.removed_bytes;
        self.added_file_count += other.added_file_count;
        self.added_bytes += other.added_bytes;
        self.carried_delete_count += other.carried_delete_count;
        self.discarded_group_count += other.discarded_group_count;
    }
}

/// The work of one or more passes.
#[derive(Clone, Debug, Serialize)]
pub struct PlanSummary {
    pub layout: Layout,
    /// Set if the table keeps partitions of a day or an hour.
    pub short_partitions: Option<ShortPartitions>,
    pub partition_spec: String,
    /// Set if the default partition spec changes.
    pub new_partition_spec: Option<String>,
    /// Of the spec that the new files use.
    pub bucket_count: Option<u32>,
    pub tier_count: usize,
    pub has_equality_deletes: bool,
    /// What the owner must confirm.
    pub change: Option<ChangeReview>,
    /// The table's settings that the new files do not follow.
    pub ignored_settings: Vec<String>,
    pub table_file_count: u64,
    pub table_bytes: u64,
    pub group_count: u64,
    /// The groups that are only split by key range. Their merges follow, and are not counted.
    pub split_group_count: u64,
    pub input_file_count: u64,
    pub input_bytes: u64,
    pub input_row_count: u64,
    pub estimated_temporary_bytes: u64,
    pub estimated_core_seconds: f64,
    pub estimated_get_count: u64,
    pub estimated_put_count: u64,
    /// For requests and CPU time, at S3 Standard and typical on-demand prices.
    pub estimated_dollars: f64,
}

impl AddAssign for PlanSummary {
    fn add_assign(&mut self, other: Self) {
        self.change = self.change.take().or(other.change);
        self.group_count += other.group_count;
        self.split_group_count += other.split_group_count;
        self.input_file_count += other.input_file_count;
        self.input_bytes += other.input_bytes;
        self.input_row_count += other.input_row_count;
        self.estimated_temporary_bytes = self
            .estimated_temporary_bytes
            .max(other.estimated_temporary_bytes);
        self.estimated_core_seconds += other.estimated_core_seconds;
        self.estimated_get_count += other.estimated_get_count;
        self.estimated_put_count += other.estimated_put_count;
        self.estimated_dollars += other.estimated_dollars;
    }
}

impl PlanSummary {
    /// `target` is `current` after any change to the partition spec.
    pub(super) fn new(
        planner: &Planner<'_>,
        totals: &TableTotals,
        groups: &[FileGroup],
        current: &TableMetadata,
        target: &TableMetadata,
    ) -> Self {
        let inputs = || {
            groups
                .iter()
                .flat_map(|group| &group.files)
                .map(|file| &file.scan.file)
        };
        let bucket_count =
            find_bucket_field(planner.spec, planner.columns.key).map(|(_, count)| count);
        let input_bytes: u64 = inputs().map(|file| file.size_bytes).sum();
        let largest_group_bytes = groups.iter().map(FileGroup::sum_bytes).max().unwrap_or(0);
        let concurrent_bytes = input_bytes
            .min(planner.max_group_bytes)
            .max(largest_group_bytes);
        let count_runs = |group: &FileGroup| match (group.kind, &group.division) {
            (GroupKind::SpecChange, _) => bucket_count.map_or(1, u64::from),
            (GroupKind::Split, Some(division)) => division.boundaries.len() as u64 + 1,
            _ => 1,
        };

        let core_seconds = input_bytes as f64 / INPUT_BYTES_PER_CORE_SECOND;
        let run_count: u64 = groups.iter().map(count_runs).sum();
        // Verification reads the inputs again, and the outputs. Each file takes a HEAD and its footer.
        let file_count = inputs().count() as u64;
        let get_count = 4 * file_count + 3 * run_count + 3 * input_bytes / BYTES_PER_GET;
        // Each file also has an intent.
        let put_count = input_bytes / BYTES_PER_PUT + 2 * run_count;
        Self {
            layout: planner.layout,
            short_partitions: ShortPartitions::find(planner.state)
                .filter(|_| planner.spec.spec_id() == planner.state.default_spec_id),
            partition_spec: describe_spec(current),
            new_partition_spec: (current.default_partition_spec_id()
                != target.default_partition_spec_id())
            .then(|| describe_spec(target)),
            bucket_count,
            tier_count: planner.get_tier_count(),
            has_equality_deletes: totals.has_equality_deletes,
            change: None,
            ignored_settings: Vec::new(),
            table_file_count: totals.file_count,
            table_bytes: totals.size_bytes,
            group_count: groups.len() as u64,
            split_group_count: groups
                .iter()
                .filter(|group| group.kind == GroupKind::Split)
                .count() as u64,
            input_file_count: file_count,
            input_bytes,
            input_row_count: groups.iter().map(FileGroup::count_rows).sum(),
            estimated_temporary_bytes: concurrent_bytes * TEMPORARY_BYTES_PER_INPUT_BYTE,
            estimated_core_seconds: core_seconds,
            estimated_get_count: get_count,
            estimated_put_count: put_count,
            estimated_dollars: core_seconds * DOLLARS_PER_CORE_SECOND
                + get_count as f64 * DOLLARS_PER_GET
                + put_count as f64 * DOLLARS_PER_PUT,
        }
    }
}

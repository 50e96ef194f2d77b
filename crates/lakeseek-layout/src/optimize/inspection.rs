//! Decides whether a data file is already clustered, and in the right bucket.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::concat_batches;
use arrow::datatypes::Int32Type;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::Transform;
use iceberg::transform::create_transform_function;
use lakeseek_parquet::{FileScanner, ScanError, StorageSource};
use lakeseek_source::{LiveFile, Partition, Scalar, TableSchema};
use lakeseek_storage::Storage;
use lakeseek_types::KeySpec;

use super::window::{Scope, Window};
use crate::clustering::{encode_sort_keys, parse_run_id};
use crate::error::{LayoutError, Result};
use crate::{ClusteringOptions, Layout};

/// One read of this size is cheap, so a file that is no larger needs no particular layout.
const MAX_SMALL_READ_BYTES: u64 = 128 << 10;
/// The upper end of the shared layout's row group sizes, unless the owner has chosen a size.
const MAX_SHARED_ROW_GROUP_BYTES: u64 = 512 << 10;
const CONCURRENT_INSPECTIONS: usize = 16;
/// How many row groups are checked for ascending keys.
const SAMPLED_ROW_GROUPS: usize = 4;

pub(super) struct InspectionRules<'a> {
    pub storage: &'a Storage,
    pub schema: &'a TableSchema,
    pub key: KeySpec,
    /// From [`compute_max_row_group_bytes`].
    pub max_row_group_bytes: u64,
    /// The bucketed part of the key, the index of its partition field and the bucket count, if another
    /// writer may have recorded wrong buckets.
    /// PyIceberg does in an append that spans a change of spec, and DuckDB for a `uuid` key.
    pub doubtful_bucket_field: Option<(usize, usize, u32)>,
}

/// Returns the largest mean row group size with which another writer's file has the layout.
/// `options` include the table's settings.
pub(super) fn compute_max_row_group_bytes(options: &ClusteringOptions) -> u64 {
    match (options.row_group_bytes, options.layout) {
        (Some(size_bytes), _) => MAX_SMALL_READ_BYTES.max(2 * size_bytes as u64),
        (None, Some(Layout::Shared)) => MAX_SHARED_ROW_GROUP_BYTES,
        (None, _) => MAX_SMALL_READ_BYTES,
    }
}

/// Remembers the results for the last window, so that its files are opened once.
#[derive(Default)]
pub(super) struct Inspector {
    is_clustered_by_path: HashMap<Arc<str>, bool>,
}

impl Inspector {
    /// Sets `needs_rewrite` on the window's unclustered runs of the target spec.
    pub async fn mark_unclustered_runs(
        &mut self,
        rules: &InspectionRules<'_>,
        window: &mut Window,
    ) -> Result<()> {
        let mut undecided = Vec::new();
        for (key, run) in &mut window.runs {
            if matches!(key.scope, Scope::Partition(..)) && !run.needs_rewrite {
                match classify_entry(rules, &run.files.sample) {
                    Some(is_clustered) => run.needs_rewrite = !is_clustered,
                    None => undecided.push(run),
                }
            }
        }
        let inspections = (0..undecided.len()).map(|index| {
            let file = &undecided[index].files.sample;
            let known = self.is_clustered_by_path.get(&file.scan.file.path).copied();
            async move {
                let is_clustered = match known {
                    Some(is_clustered) => is_clustered,
                    None => match Box::pin(inspect_contents(rules, file)).await {
                        // Its rewrite reports the defect, and does not stop those of other files.
                        Err(LayoutError::Scan(ScanError::Decode { .. })) => false,
                        Err(LayoutError::Scan(error)) if error.is_not_found() => false,
                        result => result?,
                    },
                };
                Result::<_>::Ok((file.scan.file.path.clone(), is_clustered))
            }
        });
        self.is_clustered_by_path = stream::iter(inspections)
            .buffer_unordered(CONCURRENT_INSPECTIONS)
            .try_collect()
            .await?;
        for run in undecided {
            run.needs_rewrite = !self.is_clustered_by_path[&run.files.sample.scan.file.path];
        }
        Ok(())
    }
}

/// Returns `None` if the manifest entry does not decide the question.
fn classify_entry(rules: &InspectionRules<'_>, file: &LiveFile) -> Option<bool> {
    let size_bytes = file.scan.file.size_bytes;
    if parse_run_id(&file.scan.file.path).is_some() {
        return Some(true);
    }
    if size_bytes <= MAX_SMALL_READ_BYTES {
        return rules.doubtful_bucket_field.is_none().then_some(true);
    }
    let row_group_count = u64::from(file.row_group_count);
    (size_bytes.checked_div(row_group_count)? > rules.max_row_group_bytes).then_some(false)
}

async fn inspect_contents(rules: &InspectionRules<'_>, file: &LiveFile) -> Result<bool> {
    let (storage, schema) = (rules.storage, rules.schema);
    let file = &file.scan.file;
    let scanner = FileScanner::open(
        StorageSource::new(storage, &file.path),
        Some(file.size_bytes),
    )
    .await?
    .with_raw_values();
    let row_groups = scanner.row_groups();
    if scanner.size_bytes() > row_groups.len() as u64 * rules.max_row_group_bytes {
        return Ok(false);
    }
    let sample_end = row_groups
        .iter()
        .take(SAMPLED_ROW_GROUPS)
        .next_back()
        .map_or(0, |group| group.rows.end);
    let projection = schema.plan_projection(&scanner.arrow_schema(), rules.key.field_ids())?;
    let mut reader = scanner.read(projection.source_columns(), |rows| rows.start < sample_end)?;
    let mut batches = Vec::new();
    while let Some((_, batch)) = reader.next_batch().await? {
        batches.push(projection.apply(&batch, &file.partition_values)?);
    }
    let sample = concat_batches(projection.output_schema(), &batches)?;
    if let Some((part_index, index, count)) = rules.doubtful_bucket_field
        && !is_in_bucket(
            sample.column(part_index),
            &file.partition_values,
            index,
            count,
        )?
    {
        return Ok(false);
    }
    if file.size_bytes <= MAX_SMALL_READ_BYTES {
        return Ok(true);
    }
    Ok(encode_sort_keys(sample.columns())?.iter().is_sorted())
}

/// Returns whether partition field `index` of `partition_values` is the bucket of all `keys`.
fn is_in_bucket(
    keys: &ArrayRef,
    partition_values: &[u8],
    index: usize,
    count: u32,
) -> Result<bool> {
    let partition = Partition::decode(partition_values).unwrap_or_default();
    let recorded = match partition.values.get(index).map(|item| &item.value) {
        Some(Scalar::Long(bucket)) => Some(*bucket),
        _ => None,
    };
    let buckets = create_transform_function(&Transform::Bucket(count))?.transform(keys.clone())?;
    let mut buckets = buckets.as_primitive::<Int32Type>().iter();
    Ok(buckets.all(|bucket| bucket.map(i64::from) == recorded))
}

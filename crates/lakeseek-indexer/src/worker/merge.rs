//! Merges one shard's slices of several deltas into a new delta.

use std::fs::File;
use std::io::{BufWriter, Seek};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use lakeseek_index::included::RewriteOptions;
use lakeseek_index::{MergeOptions, Segment, SegmentRef, merge_segments};
use lakeseek_metadata::GenerationPaths;
use lakeseek_replica::{
    IndexingPriority, OwnedFloor, SegmentFetcher, ValueStore, WRITE_BUFFER_BYTES,
    create_unlinked_file,
};
use lakeseek_storage::Storage;
use lakeseek_types::Shard;
use prometheus::{IntCounter, register_int_counter};
use tokio::task::spawn_blocking;

use crate::tasks::merge::{MergeRequest, PurgeFloor};

/// A merge runs one read of up to 4 MiB for each such part of its reservation.
const RESERVED_BYTES_PER_READ: u64 = 12 << 20;
/// The largest key blocks of a merge's inputs may total its reservation divided by this. A key's
/// inline rows exist up to six times, beside the slices.
const KEY_SHARE_DIVISOR: u64 = 24;

static PARTITIONED_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_partitioned_bytes_total",
        "Bytes of deltas that this node wrote while partitioning large commits by shard"
    )
    .expect("the metric is registered once")
});

/// With `purge`, the inputs must be all deltas of the shard.
pub(super) async fn merge_deltas(
    storage: &Storage,
    temporary_directory: &Path,
    request: MergeRequest,
    purge: Option<PurgeFloor>,
    reserved_bytes: u64,
) -> anyhow::Result<Option<SegmentRef>> {
    let MergeRequest {
        paths,
        version,
        inputs,
        shard,
        writes_values,
    } = request;
    let read_count = reserved_bytes.div_ceil(RESERVED_BYTES_PER_READ).max(1) as usize;
    let storage = &storage.with_read_limit(read_count);
    // Slices beyond their budget go to unlinked files.
    let slices = SegmentFetcher::new(storage.clone(), reserved_bytes / 8)
        .with_slice_budget(reserved_bytes / 2)
        .fetch_slices(&paths, &inputs, shard, None, temporary_directory)
        .await?;
    let cleared_columns = purge.as_ref().map(|purge| purge.cleared_columns.clone());
    let floor = purge.map(|purge| {
        Arc::new(OwnedFloor {
            version,
            live_files: Box::new(purge.live_files.0),
            first_covered_file_id: purge.first_covered_file_id,
            live_columns: purge.live_columns,
        })
    });
    let merger = DeltaMerger {
        storage,
        paths: &paths,
        temporary_directory,
        shard,
        object_bytes: ValueStore::choose_object_bytes(reserved_bytes),
    };
    let groups = spawn_blocking(move || group_slices(slices, reserved_bytes / KEY_SHARE_DIVISOR));
    let mut groups = groups.await??;
    let (has_large_key, mut temporary_objects) = (groups.len() > 1, Vec::new());
    for group in groups.iter_mut().filter(|_| has_large_key) {
        // Unlike inline rows, the blocks of one key are merged in parts.
        let name = GenerationPaths::generate_delta_name(version);
        let (merged, _) = merger.merge_inputs(std::mem::take(group), None).await?;
        let (segment, _) = merger.write_values(merged, &name, Vec::new(), None).await?;
        temporary_objects.extend_from_slice(segment.value_objects());
        group.push(segment);
    }
    let inputs = groups.into_iter().flatten().collect();
    let (mut segment, mut file) = merger.merge_inputs(inputs, floor.clone()).await?;
    let name = GenerationPaths::generate_spread_delta_name(version, segment.info());
    if (writes_values || has_large_key) && !segment.info().is_empty() {
        let cleared_columns = cleared_columns.unwrap_or_default();
        (segment, file) = merger
            .write_values(segment, &name, cleared_columns, floor)
            .await?;
    }
    // After a failure, they are collected like the objects of any unreferenced delta.
    for object in temporary_objects {
        storage.delete(&paths.object_url(&object.name)).await?;
    }
    let info = *segment.info();
    if info.is_empty() {
        return Ok(None);
    }
    let mut file = file.try_clone()?;
    file.rewind()?;
    storage
        .upload_open_file(&paths.object_url(&name), file.into())
        .await?;
    PARTITIONED_BYTES.inc_by(info.size_bytes);
    Ok(Some(SegmentRef { name, info }))
}

/// Divides `slices` into groups whose largest key blocks total at most `max_key_bytes`. Slices
/// without included values stay one group, because value objects would not shrink them.
fn group_slices(slices: Vec<Segment>, max_key_bytes: u64) -> anyhow::Result<Vec<Vec<Segment>>> {
    let total_bytes: u64 = slices.iter().map(Segment::measure_largest_key_block).sum();
    let largest = slices
        .iter()
        .max_by_key(|slice| slice.measure_largest_key_block());
    if total_bytes <= max_key_bytes
        || !largest.map_or(Ok(false), Segment::has_values_in_largest_key_block)?
    {
        return Ok(vec![slices]);
    }
    let (mut groups, mut group, mut group_bytes) = (Vec::new(), Vec::new(), 0);
    for slice in slices {
        let key_bytes = slice.measure_largest_key_block();
        if group_bytes > 0 && group_bytes + key_bytes > max_key_bytes {
            groups.push(std::mem::take(&mut group));
            group_bytes = 0;
        }
        group_bytes += key_bytes;
        group.push(slice);
    }
    groups.push(group);
    Ok(groups)
}

/// Writes segments of one shard to unlinked files.
struct DeltaMerger<'a> {
    storage: &'a Storage,
    paths: &'a GenerationPaths,
    temporary_directory: &'a Path,
    shard: Shard,
    object_bytes: usize,
}

impl DeltaMerger<'_> {
    fn create_output(&self) -> std::io::Result<(BufWriter<Arc<File>>, Arc<File>)> {
        let file = Arc::new(create_unlinked_file(self.temporary_directory)?);
        Ok((
            BufWriter::with_capacity(WRITE_BUFFER_BYTES, file.clone()),
            file,
        ))
    }

    async fn merge_inputs(
        &self,
        inputs: Vec<Segment>,
        floor: Option<Arc<OwnedFloor>>,
    ) -> anyhow::Result<(Segment, Arc<File>)> {
        let ((output, file), shard) = (self.create_output()?, self.shard);
        let merge = move || {
            let options = MergeOptions {
                shard: Some(shard),
                floor: floor.as_deref().map(|floor| floor.as_floor(true)),
                has_filter: false,
                runs: None,
            };
            merge_segments(&inputs, options, output)
        };
        let info = spawn_blocking(merge).await??;
        Ok((Segment::open(file.clone(), &info)?, file))
    }

    /// Moves the included values of `input` to objects that are named after `segment_name`.
    async fn write_values(
        &self,
        input: Segment,
        segment_name: &str,
        cleared_columns: Vec<usize>,
        floor: Option<Arc<OwnedFloor>>,
    ) -> anyhow::Result<(Segment, Arc<File>)> {
        let options = RewriteOptions {
            segment_name: segment_name.into(),
            cleared_columns,
            object_bytes: self.object_bytes,
            ..RewriteOptions::default()
        };
        let values = ValueStore {
            storage: self.storage,
            paths: self.paths,
            local_directory: self.temporary_directory,
            peers: None,
            // This merge is itself part of indexing.
            indexing_priority: &IndexingPriority::default(),
        };
        let (output, file) = self.create_output()?;
        let (info, _) = values.rewrite_values(input, options, floor, output).await?;
        Ok((Segment::open(file.clone(), &info)?, file))
    }
}

//! Merges one shard's slices of several deltas into a new delta.

use std::io::{BufWriter, Seek};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use lakeseek_index::included::RewriteOptions;
use lakeseek_index::{MergeOptions, Segment, SegmentRef, merge_segments};
use lakeseek_metadata::GenerationPaths;
use lakeseek_replica::{
    IndexingPriority, OwnedFloor, SegmentFetcher, VALUE_OBJECT_BYTES, ValueStore,
    WRITE_BUFFER_BYTES, create_unlinked_file,
};
use lakeseek_storage::Storage;
use prometheus::{IntCounter, register_int_counter};
use tokio::task::spawn_blocking;

use crate::partitioning::MergeRequest;
use crate::purging::PurgeFloor;

/// A merge runs one read of up to 4 MiB for each such part of its reservation.
const RESERVED_BYTES_PER_READ: u64 = 12 << 20;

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
    // Slices beyond their budget go to unlinked files.
    let slices = SegmentFetcher::new(storage.with_read_limit(read_count), reserved_bytes / 8)
        .with_slice_budget(reserved_bytes / 2)
        .fetch_slices(&paths, &inputs, shard, temporary_directory)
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
    let create_output = || -> std::io::Result<_> {
        let file = Arc::new(create_unlinked_file(temporary_directory)?);
        Ok((
            BufWriter::with_capacity(WRITE_BUFFER_BYTES, file.clone()),
            file,
        ))
    };
    let (output, mut file) = create_output()?;
    let merge_floor = floor.clone();
    let merge = move || {
        let options = MergeOptions {
            shard: Some(shard),
            floor: merge_floor.as_deref().map(|floor| floor.as_floor(true)),
            has_filter: false,
        };
        merge_segments(&slices, options, output)
    };
    let mut info = spawn_blocking(merge).await??;
    if info.is_empty() {
        return Ok(None);
    }
    let name = GenerationPaths::generate_delta_name(version);
    if writes_values {
        let options = RewriteOptions {
            segment_name: name.clone(),
            cleared_columns: cleared_columns.unwrap_or_default(),
            object_bytes: VALUE_OBJECT_BYTES,
            ..RewriteOptions::default()
        };
        let values = ValueStore {
            storage,
            paths: &paths,
            local_directory: temporary_directory,
            peers: None,
            // This merge is itself part of indexing.
            indexing_priority: &IndexingPriority::default(),
        };
        let output;
        let input = Segment::open(file, &info)?;
        (output, file) = create_output()?;
        (info, _) = values.rewrite_values(input, options, floor, output).await?;
        if info.is_empty() {
            return Ok(None);
        }
    }
    let mut file = file.try_clone()?;
    file.rewind()?;
    storage
        .upload_open_file(&paths.object_url(&name), file.into())
        .await?;
    PARTITIONED_BYTES.inc_by(info.size_bytes);
    Ok(Some(SegmentRef { name, info }))
}

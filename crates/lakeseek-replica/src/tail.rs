//! Keeps a shard's tail up to date: fetches its slices of new deltas and merges them locally.
//!
//! Tail merges drop nothing, so the tail may run ahead of the active version. It is rebuilt from
//! the deltas when the base changes. If its version turns out to be abandoned, the previous tail is
//! extended instead.

use std::sync::Arc;

use lakeseek_index::{MergeOptions, Segment, SegmentRef, merge_in_memory, select_merge_start};
use lakeseek_metadata::{VersionError, VersionState};
use lakeseek_types::Version;
use tokio::task::spawn_blocking;

use crate::damage::Failures;
use crate::error::Result;
use crate::local_shard::{Base, LocalShard, ShardState, list_sizes};
use crate::{MAX_BASE_SEGMENTS, MAX_TAIL_BYTES, MAX_TAIL_SEGMENTS, TIER_SIZE_RATIO};

/// A larger tail segment goes to an unlinked file.
const MAX_IN_MEMORY_BYTES: u64 = 256 << 10;
/// A larger tail is committed at once, so its filter would be short-lived. After a backfill, such
/// filters would take memory for every key of the table.
const MAX_FILTERED_BYTES: u64 = MAX_TAIL_BYTES;
/// Bounds the memory and the open files of one merge.
const MAX_MERGED_SLICE_COUNT: usize = 64;

pub(crate) async fn follow_versions(shard: &LocalShard) {
    let (mut assignments, mut bases) = (shard.assignment.subscribe(), shard.base.subscribe());
    let mut failures = Failures::default();
    loop {
        let target = assignments.borrow_and_update().target.clone();
        let base = bases.borrow_and_update().clone();
        if let Some((base, target)) = base.zip(target)
            && let Err(error) = load_version(shard, &base, target.clone()).await
        {
            // Deltas after the new base's floor may be lost. The previous copy can replace them, but
            // only if it keeps up with the active version.
            let previous_base = shard.state.load_full().map(|state| state.base.clone());
            if let Some(previous_base) = previous_base.filter(|other| !Arc::ptr_eq(other, &base))
                && error.get_damaged_url().is_some()
            {
                let _ = load_version(shard, &previous_base, target).await;
            }
            shard
                .handle_failure(error, Some(&base.resolved), &mut failures)
                .await;
            continue;
        }
        failures = Failures::default();
        tokio::select! {
            _ = assignments.changed() => {}
            _ = bases.changed() => {}
        }
    }
}

async fn load_version(
    shard: &LocalShard,
    base: &Arc<Base>,
    target: Arc<VersionState>,
) -> Result<()> {
    let manifest = &base.resolved.manifest;
    if target.manifest.version < manifest.floor {
        return check_floor_is_published(shard, manifest.floor).await;
    }
    let mut extension = None;
    if let Some(state) = shard
        .state
        .load_full()
        .filter(|state| Arc::ptr_eq(&state.base, base))
    {
        if state.version.manifest.version == target.manifest.version {
            return Ok(());
        }
        let current_tail = (state.version.manifest.version, state.tail().to_vec());
        for (version, tail) in std::iter::once(current_tail).chain(state.previous_tail.clone()) {
            match shard.log.list_deltas(&target, version, shard.shard).await {
                Err(VersionError::NotAncestor { .. }) => {}
                deltas => {
                    extension = Some(((version, tail), deltas?));
                    break;
                }
            }
        }
    }
    let previous_tail = extension.as_ref().map(|(previous, _)| previous.clone());
    let (tail, deltas) = match extension {
        Some(((_, tail), deltas)) => (tail, deltas),
        None => match shard
            .log
            .list_tail_deltas(&target, manifest, shard.shard)
            .await
        {
            // A merge that began before a restore of the index store can commit after it.
            Err(error @ VersionError::NotAncestor { .. }) => {
                let (url, reason) = (shard.store().manifest_url(), error.to_string());
                return Err(VersionError::Corrupt { url, reason }.into());
            }
            deltas => (Vec::new(), deltas?),
        },
    };
    let spare_segment_count =
        (MAX_BASE_SEGMENTS + manifest.count_extra_parts()).saturating_sub(base.segments.len());
    let tail = extend_tail(shard, tail, deltas, spare_segment_count).await?;
    let mut state = ShardState::new(base.clone(), target, &tail);
    state.previous_tail = previous_tail;
    shard.state.store(Some(Arc::new(state)));
    shard.signals.state_changed.notify_waiters();
    Ok(())
}

/// Succeeds if this node's view of `head` is merely behind the merger's. The shard manifests of a
/// backup can be newer than its head.
async fn check_floor_is_published(shard: &LocalShard, floor: Version) -> Result<()> {
    let head = shard.resources.context.cluster.open_head(&shard.index_name);
    match head.confirm_head().await.active {
        Some(active) if active < floor => {
            shard.signals.repair_order.lock().unpublished_floor = floor;
            let url = shard.store().manifest_url();
            let reason = format!("its floor {floor} exceeds the active version {active}");
            Err(VersionError::Corrupt { url, reason }.into())
        }
        _ => Ok(()),
    }
}

/// The tail may start with `spare_segment_count` large segments that are left unmerged, because the
/// merger is about to replace them.
async fn extend_tail(
    shard: &LocalShard,
    mut tail: Vec<Segment>,
    deltas: Vec<SegmentRef>,
    spare_segment_count: usize,
) -> Result<Vec<Segment>> {
    let slice_sizes = deltas
        .iter()
        .map(|delta| delta.info.estimate_slice_bytes(shard.shard));
    // Large loads run a few shards at a time, which bounds their memory and temporary files.
    let _permit = match slice_sizes.sum() {
        0..=MAX_IN_MEMORY_BYTES => None,
        _ => Some(shard.resources.slice_permits.acquire().await),
    };
    let positions = shard.assignment.borrow().adjacent_positions;
    for deltas in deltas.chunks(MAX_MERGED_SLICE_COUNT) {
        let slices = shard
            .resources
            .background_fetcher
            .fetch_slices(
                &shard.paths,
                deltas,
                shard.shard,
                positions,
                &shard.directory.path,
            )
            .await?;
        let are_slices_large = deltas
            .iter()
            .all(|delta| delta.info.estimate_slice_bytes(shard.shard) > MAX_FILTERED_BYTES);
        // A merge of one slice would only copy it.
        let max_unmerged_count = spare_segment_count.saturating_sub(tail.len()).max(1);
        if are_slices_large && slices.len() <= max_unmerged_count {
            tail.extend(slices);
        } else {
            tail.extend(merge_tail_segments(shard, slices).await?);
        }
    }
    let start = select_tail_merge_start(&list_sizes(&tail), spare_segment_count);
    if start + 1 < tail.len() {
        let inputs = tail.split_off(start);
        tail.extend(merge_tail_segments(shard, inputs).await?);
    }
    Ok(tail)
}

/// Returns the index from which to merge a tail with segments of `sizes`.
fn select_tail_merge_start(sizes: &[u64], spare_segment_count: usize) -> usize {
    let unmerged_count = sizes
        .iter()
        .take(spare_segment_count)
        .take_while(|size| **size > MAX_FILTERED_BYTES)
        .count();
    unmerged_count
        + select_merge_start(&sizes[unmerged_count..], MAX_TAIL_SEGMENTS, TIER_SIZE_RATIO)
}

/// Returns `None` if `inputs` hold no key of the shard.
async fn merge_tail_segments(shard: &LocalShard, inputs: Vec<Segment>) -> Result<Option<Segment>> {
    let size_bytes: u64 = inputs
        .iter()
        .map(|input| input.info().estimate_slice_bytes(shard.shard))
        .sum();
    let options = MergeOptions {
        shard: Some(shard.shard),
        floor: None,
        has_filter: size_bytes <= MAX_FILTERED_BYTES,
        runs: None,
    };
    let directory = shard.directory.clone();
    let merge = move || match size_bytes {
        0..=MAX_IN_MEMORY_BYTES => {
            merge_in_memory(&inputs, options).map_err(|cause| directory.convert_error(cause))
        }
        _ => directory
            .merge_to_file(&inputs, options)
            .map(|merged| merged.segment),
    };
    let merged = spawn_blocking(merge).await??;
    Ok((!merged.info().is_empty()).then_some(merged))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_tail_segments_stay_unmerged_only_within_the_spare_count() {
        let large = 2 * MAX_FILTERED_BYTES;
        assert_eq!(select_tail_merge_start(&[large; 4], 5), 4);
        assert_eq!(select_tail_merge_start(&[large; 4], 1), 1);
        assert_eq!(select_tail_merge_start(&[large; 4], 0), 0);
        assert_eq!(select_tail_merge_start(&[large, large, 9, 9], 5), 2);
        assert_eq!(select_tail_merge_start(&[9, large, large], 5), 0);
    }
}

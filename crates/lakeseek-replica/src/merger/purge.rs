//! Purges a shard by rewriting only the segments that hold something deleted.
//!
//! No segment takes entries from another. So the entries of short-lived files never enter the oldest
//! segment, whose parts are rewritten only for an erasure or for the removal of an old file.

use std::sync::Arc;

use lakeseek_index::{MergeOptions, PartMerge, PendingDeletes, RunOptions, Segment, SegmentRef};
use lakeseek_metadata::ShardManifest;
use lakeseek_types::Shard;
use tokio::task::spawn_blocking;

use super::{Merger, has_retired_values};
use crate::disk::{MergedFile, ShardDirectory};
use crate::error::Result;
use crate::local_shard::ShardState;
use crate::values::OwnedFloor;

/// More deletes take too much memory, and affect every segment anyway.
const MAX_DELETE_COUNT: u64 = 100_000;

enum PurgedSegment {
    /// An index in the base.
    Kept(usize),
    Written(MergedFile),
}

impl Merger<'_> {
    /// Returns whether only deletes and removed files have made records of `state` obsolete.
    pub(super) fn can_purge_selectively(&self, state: &ShardState) -> bool {
        let delete_counts = state.segments.iter().map(|it| it.info().delete_count);
        self.select_run_options(state).is_some()
            && !has_retired_values(state)
            && state.base.resolved.manifest.kept_values_hash == Some(hash_kept_values(state))
            && delete_counts.sum::<u64>() <= MAX_DELETE_COUNT
    }

    /// Purges each segment before `start`, and merges the others. Sets the segments of `manifest`,
    /// and returns the new ones.
    pub(super) async fn purge_segments(
        &self,
        state: &Arc<ShardState>,
        start: usize,
        manifest: &mut ShardManifest,
    ) -> Result<Vec<(SegmentRef, Segment)>> {
        let purger = Purger {
            state: state.clone(),
            shard: self.shard.shard,
            directory: self.shard.directory.clone(),
            runs: self.select_run_options(state),
        };
        let permit = self.acquire_merge_permit().await?;
        let (segments, part_count) = spawn_blocking(move || purger.purge(start)).await??;
        let files = (segments.iter()).filter(|it| matches!(it, PurgedSegment::Written(_)));
        let _descriptors = self.reserve_uploads(files.count(), permit).await;
        (manifest.segments, manifest.part_count) = (Vec::new(), part_count);
        let mut written = Vec::new();
        for segment in segments {
            manifest.segments.push(match segment {
                PurgedSegment::Kept(index) => state.base.resolved.manifest.segments[index].clone(),
                PurgedSegment::Written(file) => {
                    let name = self.shard.store().generate_segment_name(manifest.sequence);
                    let (reference, segment) = self.upload_segment(file, name).await?;
                    written.push((reference.clone(), segment));
                    reference
                }
            });
        }
        Ok(written)
    }
}

/// Returns the `kept_values_hash` of a full merge of `state`.
pub(super) fn hash_kept_values(state: &ShardState) -> u64 {
    let floor = OwnedFloor::from_state(&state.version);
    floor.as_floor(true).hash_kept_values()
}

struct Purger {
    state: Arc<ShardState>,
    shard: Shard,
    directory: ShardDirectory,
    runs: Option<RunOptions>,
}

impl Purger {
    /// Returns the shard's segments and its part count.
    fn purge(&self, start: usize) -> Result<(Vec<PurgedSegment>, usize)> {
        let (state, directory) = (&self.state, &self.directory);
        let convert_error = |cause| directory.convert_error(cause);
        let deletes =
            PendingDeletes::collect(&state.segments, self.shard).map_err(convert_error)?;
        let floor = OwnedFloor::from_state(&state.version);
        let earlier_part_count = state.base.resolved.manifest.count_extra_parts() + 1;
        let merge = |inputs: &[Segment], is_part: bool| {
            let options = MergeOptions {
                shard: Some(self.shard),
                floor: Some(floor.as_floor(true)),
                has_filter: !is_part,
                runs: self.runs,
            };
            let inputs = [inputs, std::slice::from_ref(&deletes.segment)].concat();
            let mut files = match is_part && earlier_part_count == 1 {
                true => directory.merge_into_parts(&inputs, options)?,
                false => vec![
                    directory
                        .select_kind(is_part)
                        .merge_to_file(&inputs, options)?,
                ],
            };
            files.retain(|file| !file.segment.info().is_empty());
            Result::<_>::Ok(files.into_iter().map(PurgedSegment::Written))
        };
        let (mut segments, mut part_count) = (Vec::new(), 0);
        for (index, segment) in state.segments[..start].iter().enumerate() {
            let is_part = index < earlier_part_count;
            let needs_purge = deletes.needs_purge(segment, &*floor.live_files);
            if !needs_purge.map_err(convert_error)? {
                segments.push(PurgedSegment::Kept(index));
            } else {
                segments.extend(merge(std::slice::from_ref(segment), is_part)?);
            }
            if is_part {
                part_count = segments.len();
            }
        }
        segments.extend(merge(&state.segments[start..], false)?);
        Ok((segments, part_count))
    }
}

impl ShardDirectory {
    /// Merges `inputs` into the parts of a shard's oldest segment, in temporary files.
    pub(super) fn merge_into_parts(
        &self,
        inputs: &[Segment],
        options: MergeOptions,
    ) -> Result<Vec<MergedFile>> {
        let (directory, mut files) = (self.select_kind(true), Vec::new());
        let convert_error = |cause| self.convert_error(cause);
        let mut merge = PartMerge::new(inputs, options);
        while let Some(part_index) = merge.get_next_index() {
            files.truncate(part_index);
            let output = directory.create_output()?;
            let info = merge.write_next_part(directory.create_writer(&output));
            let file = directory.open_output(output, &info.map_err(convert_error)?)?;
            merge
                .add_part(file.segment.clone())
                .map_err(convert_error)?;
            files.push(file);
        }
        Ok(files)
    }
}

//! Admits the first load of a shard: a few at a time, and only if the disk has room.

use std::time::Duration;

use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::Merger;
use crate::error::Result;
use crate::manifest::ResolvedManifest;

/// After a longer wait for its turn, merges may have deleted segments that the manifest lists.
const MAX_MANIFEST_AGE: Duration = Duration::from_secs(1);
/// The free disk space that a first load needs, in multiples of its download. It covers the other
/// first loads in progress, and two merges.
const FREE_SPACE_FACTOR: u64 = 6;

impl<'a> Merger<'a> {
    /// Returns the manifest to adopt. For a first load it also returns a permit, which makes ranges
    /// complete one after another. Later loads do not wait for those.
    pub(super) async fn poll_manifest(
        &self,
    ) -> Result<(ResolvedManifest, Option<SemaphorePermit<'a>>)> {
        let (shard, store) = (self.shard, self.shard.store());
        let mut resolved = store.poll_manifest(&shard.stored_counts).await?;
        if shard.base.borrow().is_some() || resolved.manifest.segments.is_empty() {
            return Ok((resolved, None));
        }
        let read_at = Instant::now();
        let permit = shard.resources.first_load_permits.acquire().await.ok();
        if read_at.elapsed() > MAX_MANIFEST_AGE {
            resolved = store.poll_manifest(&shard.stored_counts).await?;
        }
        // A full disk would stop this node's other shards, while another node can answer for this
        // one. The child of a split links its parent's files.
        if shard.assignment.borrow().is_loaded_elsewhere && !resolved.is_inherited() {
            let segments = &resolved.manifest.segments;
            shard.directory.retain_segments(segments);
            let required_bytes = shard
                .directory
                .count_missing_bytes(segments)
                .saturating_mul(FREE_SPACE_FACTOR);
            shard.directory.check_free_space(required_bytes)?;
        }
        Ok((resolved, permit))
    }
}

//! The step that merges all deltas of an unpublished generation, and drops their dead records.

use std::collections::BTreeSet;

use lakeseek_index::SegmentRef;
use lakeseek_types::Shard;
use serde::{Deserialize, Serialize};

use crate::config::MAX_SHARD_COUNT;
use crate::step::partitioning::MAX_OUTPUT_BYTES;
use crate::tasks::batch::TaskContext;
use crate::tasks::merge::{MergeRequest, PurgeFloor, PurgeRequest};

/// Replaces `inputs` by one delta for each shard with `shard_bits`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PurgePlan {
    pub inputs: Vec<SegmentRef>,
    shard_bits: u8,
    floor: PurgeFloor,
}

impl PurgePlan {
    pub fn new(inputs: Vec<SegmentRef>, floor: PurgeFloor) -> Self {
        let sizes = inputs
            .iter()
            .map(|delta| delta.info.size_bytes + delta.info.value_bytes);
        let shard_count = sizes.sum::<u64>().div_ceil(MAX_OUTPUT_BYTES);
        Self {
            inputs,
            shard_bits: shard_count
                .min(MAX_SHARD_COUNT.into())
                .next_power_of_two()
                .ilog2() as u8,
            floor,
        }
    }

    /// Lists the shards whose numbers are not in `completed`, each with its number.
    pub fn list_shards(&self, completed: &BTreeSet<usize>) -> Vec<(usize, Shard)> {
        let shards = Shard::list_all(self.shard_bits).enumerate();
        Vec::from_iter(shards.filter(|(number, _)| !completed.contains(number)))
    }

    pub fn build_request(&self, context: &TaskContext, shard: Shard) -> PurgeRequest {
        let inputs = self
            .inputs
            .iter()
            .filter(|delta| delta.info.overlaps(shard));
        PurgeRequest {
            merge: MergeRequest {
                paths: context.paths.clone(),
                version: context.version,
                inputs: inputs.cloned().collect(),
                shard,
                writes_values: context.definition.included_columns.is_some(),
            },
            floor: self.floor.clone(),
        }
    }
}

//! Plans the merges that partition a large step's deltas by shard.
//!
//! Each delta of an unbucketed table has keys of every shard, so replicas would make deltas times
//! shards requests. Indexers instead merge groups of deltas into one delta per range of shards, in
//! rounds, as an external sort does. A delta then costs a bounded number of requests per round.
//!
//! The last round moves included values to value objects, so that they never reach replicas' disks.

use std::collections::BTreeMap;

use lakeseek_index::SegmentRef;
use lakeseek_metadata::SMALL_SEGMENT_BYTES;
use lakeseek_types::Shard;

use crate::config::MAX_SHARD_COUNT;

/// Up to this many deltas of one range of shards are left for the replicas to merge.
const MAX_UNMERGED_DELTA_COUNT: usize = 8;
/// Bounds a merge's temporary files, and the work that is repeated when its worker fails.
pub(crate) const MAX_OUTPUT_BYTES: u64 = 256 << 20;
/// A smaller slice costs more in requests than in bytes.
const MIN_SLICE_BYTES: u64 = 256 << 10;
/// Bounds the memory and the open files of one merge.
const MAX_INPUT_COUNT: usize = 256;
const MAX_OUTPUT_COUNT: u64 = 256;

/// Deltas to replace by one for each of `shards`, which are disjoint and hold all their keys.
pub(crate) struct MergeGroup {
    pub inputs: Vec<SegmentRef>,
    pub shards: Vec<Shard>,
    pub writes_values: bool,
}

/// Returns the groups of the next round, with a merge for each of `slot_count` worker slots if the
/// deltas are large enough. There are none once `deltas` are partitioned.
pub(crate) fn plan_merge_round(
    deltas: &[SegmentRef],
    slot_count: usize,
    writes_values: bool,
) -> Vec<MergeGroup> {
    let mut deltas_by_shard = BTreeMap::<_, Vec<_>>::new();
    // Value objects are deleted with the delta that they are named after, so it is never replaced.
    // A node reads a small delta once for all of its shards.
    let is_input = |delta: &&SegmentRef| {
        delta.info.value_bytes == 0
            && match writes_values {
                true => delta.info.entry_count > 0,
                false => delta.info.size_bytes > SMALL_SEGMENT_BYTES,
            }
    };
    for delta in deltas.iter().filter(is_input) {
        let shard = delta
            .info
            .find_enclosing_shard(MAX_SHARD_COUNT.ilog2() as u8);
        deltas_by_shard
            .entry(shard)
            .or_default()
            .push(delta.clone());
    }
    deltas_by_shard.retain(|_, deltas| writes_values || deltas.len() > MAX_UNMERGED_DELTA_COUNT);
    let mut groups = Vec::new();
    for (shard, deltas) in &deltas_by_shard {
        let group_count = deltas.len().div_ceil(MAX_INPUT_COUNT);
        let chunks = deltas.chunks(deltas.len().div_ceil(group_count));
        let is_last_round = group_count == 1;
        groups.extend(chunks.map(|inputs| (*shard, inputs, is_last_round)));
    }
    let group_slot_count = slot_count.div_ceil(groups.len().max(1));
    let plan_group = |(shard, inputs, is_last_round): (Shard, &[SegmentRef], bool)| MergeGroup {
        writes_values: writes_values && is_last_round,
        shards: split_shard(shard, inputs, group_slot_count as u64),
        inputs: inputs.to_vec(),
    };
    groups.into_iter().map(plan_group).collect()
}

/// Chooses the descendants of `shard` that the outputs of merging `inputs` hold.
fn split_shard(shard: Shard, inputs: &[SegmentRef], slot_count: u64) -> Vec<Shard> {
    let key_bytes: u64 = inputs
        .iter()
        .map(|input| input.info.file_table_offset)
        .sum();
    let max_count = (key_bytes / inputs.len() as u64 / MIN_SLICE_BYTES)
        .min(u64::from(MAX_SHARD_COUNT >> shard.bits))
        .clamp(1, MAX_OUTPUT_COUNT);
    let count = key_bytes.div_ceil(MAX_OUTPUT_BYTES).max(slot_count);
    let added_bits = count.next_power_of_two().min(max_count).ilog2() as u8;
    let append_bits = |suffix: Shard| Shard {
        bits: shard.bits + added_bits,
        index: suffix.index << shard.bits | shard.index,
    };
    Shard::list_all(added_bits).map(append_bits).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use lakeseek_index::SegmentInfo;
    use lakeseek_metadata::GenerationPaths;

    use super::*;

    fn create_delta(shard: Shard, size_bytes: u64) -> SegmentRef {
        SegmentRef {
            name: GenerationPaths::generate_delta_name(1),
            info: SegmentInfo {
                size_bytes,
                file_table_offset: size_bytes,
                first_position: shard.index.reverse_bits(),
                last_position: shard.index.reverse_bits() | u32::MAX >> shard.bits,
                ..SegmentInfo::default()
            },
        }
    }

    /// Partitions deltas of an unbucketed table. Returns the result and the count of slices read.
    fn simulate_rounds(delta_count: usize, slot_count: usize) -> (Vec<SegmentRef>, usize) {
        let create_input = |_| create_delta(Shard::from_hash(0, 0), 32 << 20);
        let (mut deltas, mut slice_count) = (Vec::from_iter((0..delta_count).map(create_input)), 0);
        loop {
            let mut merged_names = HashSet::new();
            for MergeGroup { inputs, shards, .. } in plan_merge_round(&deltas, slot_count, false) {
                let input_bytes: u64 = inputs.iter().map(|input| input.info.size_bytes).sum();
                let output_bytes = input_bytes / shards.len() as u64;
                slice_count += inputs.len() * shards.len();
                deltas.extend(
                    shards
                        .iter()
                        .map(|shard| create_delta(*shard, output_bytes)),
                );
                merged_names.extend(inputs.into_iter().map(|input| input.name));
            }
            if merged_names.is_empty() {
                return (deltas, slice_count);
            }
            deltas.retain(|delta| !merged_names.contains(&delta.name));
        }
    }

    #[test]
    fn requests_grow_with_deltas_plus_shards() {
        for (delta_count, slot_count) in [(8, 2), (9, 2), (300, 4), (300, 2000), (32_768, 2000)] {
            let (deltas, slice_count) = simulate_rounds(delta_count, slot_count);
            let shard = Shard::from_hash(0x5a5a, 12);
            let slices = deltas.iter().filter(|delta| delta.info.overlaps(shard));
            let sizes = Vec::from_iter(slices.map(|delta| delta.info.estimate_slice_bytes(shard)));
            assert!(sizes.len() <= MAX_UNMERGED_DELTA_COUNT);
            assert_eq!(sizes.iter().sum::<u64>(), delta_count as u64 * (32 << 8));
            assert!(slice_count <= 300 * delta_count, "{slice_count}");
            assert!(deltas.len() <= (delta_count / 4).max(2 * slot_count).max(8));
        }
    }
}

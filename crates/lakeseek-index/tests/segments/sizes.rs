//! Size and amplification limits.

use lakeseek_index::{IndexError, Segment, SegmentBuilder, select_merge_start};
use lakeseek_types::Shard;
use rand::prelude::*;

use crate::workloads::*;

#[test]
fn small_row_group_entry_takes_under_45_bytes() {
    let (_, info) = build_clustered_index(20_000, 3).finish().unwrap();
    assert_eq!(info.entry_count, 60_000);
    assert!(info.size_bytes < 45 * info.entry_count, "{info:?}");
}

#[test]
fn unsorted_table_takes_at_most_12_bytes_per_row() {
    let (_, info) = build_unsorted_index(5_000, 300, 20_000).finish().unwrap();
    assert!(info.size_bytes <= 12 * 5_000 * 300, "{info:?}");
}

#[test]
fn shard_range_is_proportional_to_the_shard() {
    let (bytes, info) = build_clustered_index(20_000, 3).finish().unwrap();
    let segment = Segment::from_bytes(bytes).unwrap();
    for shard in Shard::list_all(4) {
        let range = segment.get_shard_range(shard);
        assert!((info.size_bytes / 20..info.size_bytes / 13).contains(&(range.end - range.start)));
    }
}

#[test]
fn builder_rejects_an_entry_without_a_file_record() {
    let mut builder = SegmentBuilder::default();
    let location = create_small_location(&mut SmallRng::seed_from_u64(0), 0, 1);
    builder.add_entry(
        &create_key(1),
        &create_entry(7, (0..1).into(), location, 0, 0),
    );
    assert!(matches!(builder.finish(), Err(IndexError::MissingFile(7))));
}

#[test]
fn merge_policy_bounds_segment_count_and_write_amplification() {
    const FLUSH_COUNT: u64 = 1_000;
    let (mut sizes, mut written_bytes) = (vec![10_000], 0);
    for _ in 0..FLUSH_COUNT {
        sizes.push(1);
        let merged_size = sizes.drain(select_merge_start(&sizes, 5, 3)..).sum();
        sizes.push(merged_size);
        written_bytes += merged_size;
        assert!(sizes.len() <= 5);
    }
    assert!(written_bytes < 20 * FLUSH_COUNT, "{written_bytes}");
}

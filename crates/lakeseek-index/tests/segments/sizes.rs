//! Size and amplification limits.

use std::sync::Arc;

use lakeseek_index::{
    FileCache, Floor, IndexError, MergeOptions, ProbeQuery, ProbeTarget, Segment, SegmentBuilder,
    merge_in_memory, merge_segments, probe_segments, select_merge_start,
};
use lakeseek_types::{Location, OrderRange, Shard, SmallRowGroup};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::workloads::*;

#[test]
fn small_row_group_entry_takes_under_45_bytes() {
    let (_, info) = build_clustered_index(20_000, 3).finish().unwrap();
    assert_eq!(info.entry_count, 60_000);
    assert!(info.size_bytes < 45 * info.entry_count, "{info:?}");
}

#[test]
fn entries_share_the_range_of_a_row_group_with_many_keys() {
    const GROUP_COUNT: u64 = 1000;
    const KEYS_PER_GROUP: u64 = 300;
    let (mut builder, mut entries) = (SegmentBuilder::default(), Vec::new());
    builder.add_file(create_file(1).into());
    for group_index in 0..GROUP_COUNT {
        let first_row = group_index * KEYS_PER_GROUP * 12;
        let rng = &mut SmallRng::seed_from_u64(group_index);
        let location = create_small_location(rng, first_row, KEYS_PER_GROUP * 12);
        for row in (first_row..first_row + KEYS_PER_GROUP * 12).step_by(12) {
            let entry = create_entry(1, (row..row + 12).into(), location.clone(), 0, 0);
            builder.add_entry(create_key(row), &entry);
            entries.push((create_key(row), entry));
        }
    }
    let (bytes, info) = builder.finish().unwrap();
    assert!(info.size_bytes < 22 * info.entry_count, "{info:?}");

    // One of 4,096 shards has about 70 keys, and keeps only their row groups.
    let shard = Shard::from_key(&entries[100].0, 12);
    let options = MergeOptions {
        shard: Some(shard),
        ..MergeOptions::default()
    };
    let merged = merge_in_memory(&[Segment::from_bytes(bytes).unwrap()], options).unwrap();
    assert!(
        merged.info().size_bytes < 55 * merged.info().entry_count,
        "{:?}",
        merged.info()
    );
    let (cache, live_files) = (FileCache::new(1 << 20), RoaringTreemap::from([1]));
    for (key, entry) in entries
        .iter()
        .filter(|(key, _)| Shard::from_key(key, 12) == shard)
    {
        let query = ProbeQuery {
            limits: lakeseek_index::ProbeLimits::NONE,
            target: ProbeTarget::ENTRIES,
            key,
            range: OrderRange::ALL,
            version: 1,
            live_files: &live_files,
        };
        let hits = probe_segments(std::slice::from_ref(&merged), &cache, query)
            .unwrap()
            .hits;
        assert_eq!(Vec::from_iter(hits.iter().map(|hit| &hit.entry)), [entry]);
    }
}

#[test]
fn column_boundaries_are_kept_while_their_copies_fit_the_budget() {
    let mut plain = SmallRowGroup {
        row_count: 1000,
        chunk_ranges: vec![0, 9].into(),
        ..SmallRowGroup::default()
    };
    plain.range.length = 100_000;
    let mut divided = plain.clone();
    divided.set_boundaries(&[7; 45]);
    for (key_count, shard_bits, expected_group, expected_format) in [
        (20, 10, &divided, 3),
        (21, 0, &plain, 2),
        (300, 4, &divided, 3),
        (300, 5, &plain, 3),
    ] {
        let mut builder = SegmentBuilder::default();
        builder.add_file(create_file(1).into());
        let mut entry = create_entry(1, (0..1).into(), Location::RowGroup(divided.clone()), 0, 0);
        builder.start_row_group(&mut entry, key_count);
        for row in 0..key_count as u64 {
            entry.rows = (row..row + 1).into();
            builder.add_entry(create_key(row), &entry);
        }
        let (delta, key) = (builder.finish().unwrap().0, &create_key(0));
        let shard = Some(Shard::from_key(key, shard_bits));
        let options = MergeOptions {
            shard,
            ..MergeOptions::default()
        };
        let merged = merge_in_memory(&[Segment::from_bytes(delta).unwrap()], options).unwrap();
        assert_eq!(merged.info().format_version, expected_format);
        let query = ProbeQuery {
            key,
            live_files: &RoaringTreemap::from([1]),
            limits: lakeseek_index::ProbeLimits::NONE,
            target: ProbeTarget::ENTRIES,
            range: OrderRange::ALL,
            version: 1,
        };
        let output = probe_segments(&[merged], &FileCache::new(1 << 20), query).unwrap();
        assert_eq!(
            output.hits[0].entry.location,
            Location::RowGroup(expected_group.clone())
        );
    }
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
fn merge_drops_only_evicted_covering_rows() {
    let merge_entries = |covered_file_ids: std::ops::Range<u64>, first_covered_file_id| {
        let mut builder = SegmentBuilder::default();
        for file_id in 0..4 {
            let location = create_small_location(&mut SmallRng::seed_from_u64(0), 0, 1);
            let mut entry = create_entry(file_id, (0..1).into(), location, 0, 0);
            entry.sums = vec![1; 3].into();
            entry.covering_rows =
                vec![2; 200 * usize::from(covered_file_ids.contains(&file_id))].into();
            builder.add_file(create_file(file_id).into());
            builder.add_entry(create_key(1), &entry);
        }
        let floor = Some(Floor {
            version: 1,
            live_files: &RoaringTreemap::from_iter(0..4),
            first_covered_file_id,
            live_columns: lakeseek_index::LiveColumns::ALL,
            is_full_merge: true,
        });
        let (input, mut output) = (
            Segment::from_bytes(builder.finish().unwrap().0).unwrap(),
            Vec::new(),
        );
        merge_segments(
            &[input],
            MergeOptions {
                floor,
                ..MergeOptions::default()
            },
            &mut output,
        )
        .unwrap();
        output
    };
    assert_eq!(merge_entries(0..4, 2), merge_entries(2..4, 0));
    assert_ne!(merge_entries(0..4, 2), merge_entries(3..4, 0));
}

#[test]
fn builder_rejects_an_entry_without_a_file_record() {
    let mut builder = SegmentBuilder::default();
    let location = create_small_location(&mut SmallRng::seed_from_u64(0), 0, 1);
    builder.add_entry(
        create_key(1),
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

/// Returns the parts, and how many were written, including the discarded ones.
fn merge_into_parts(input: &Segment) -> (Vec<lakeseek_index::SegmentInfo>, usize) {
    let (mut parts, mut written_count) = (Vec::new(), 0);
    let mut merge = lakeseek_index::PartMerge::new(std::slice::from_ref(input), Default::default());
    while let Some(part_index) = merge.get_next_index() {
        let mut output = Vec::new();
        parts.truncate(part_index);
        parts.push(merge.write_next_part(&mut output).unwrap());
        merge
            .add_part(Segment::from_bytes(output.into()).unwrap())
            .unwrap();
        written_count += 1;
    }
    (parts, written_count)
}

#[test]
fn a_segment_is_split_into_parts_unless_those_would_repeat_its_directories() {
    let (bytes, info) = build_clustered_index(30_000, 3).finish().unwrap();
    let segment = Segment::from_bytes(bytes).unwrap();
    let (parts, written_count) = merge_into_parts(&segment);
    assert_eq!((parts.len(), written_count), (16, 16));
    assert!(parts.is_sorted_by(|left, right| left.last_position < right.first_position));
    let entry_counts = parts.iter().map(|part| part.entry_count);
    assert_eq!(entry_counts.sum::<u64>(), info.entry_count);

    let (mut builder, mut rng) = (SegmentBuilder::default(), SmallRng::seed_from_u64(0));
    for file_id in 0..100 {
        builder.add_file(Arc::new(create_file(file_id)));
        let location = create_paged_location(&mut rng, 0, 1 << 20);
        for row in 0..1_000 {
            let entry = create_entry(file_id, (row..row + 1).into(), location.clone(), 0, 0);
            builder.add_entry(create_key(row), &entry);
        }
    }
    let segment = Segment::from_bytes(builder.finish().unwrap().0).unwrap();
    assert!(segment.info().size_bytes > 512 << 10);
    assert_eq!(merge_into_parts(&segment).0, [*segment.info()]);
}

//! Reads of a segment that is not in the page cache.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lakeseek_index::{
    FileCache, IndexError, ProbeLimits, ProbeQuery, ProbeTarget, Result, Segment, SegmentBuilder,
    SegmentSource, probe_segments,
};
use lakeseek_types::OrderRange;
use rand::prelude::*;

use crate::workloads::*;

const FILE_COUNT: u64 = 2_000;

/// Has all key blocks, and of the file table only the ranges that were requested before.
struct ColdSource {
    bytes: Bytes,
    cached_ranges: Mutex<Vec<Range<u64>>>,
}

impl SegmentSource for ColdSource {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let mut cached_ranges = self.cached_ranges.lock().unwrap();
        let has_range =
            |cached: &Range<u64>| cached.start <= range.start && range.end <= cached.end;
        if cached_ranges.iter().any(has_range) {
            return self.bytes.read_range(range);
        }
        cached_ranges.push(range);
        Err(IndexError::NotFetched)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        assert!(range.end <= self.bytes.len() as u64);
        self.cached_ranges.lock().unwrap().push(range);
    }
}

/// Returns how many probes of one key in each file wait for a file block.
fn count_misses(keys_per_file: u64) -> usize {
    let (mut builder, mut rng) = (SegmentBuilder::default(), SmallRng::seed_from_u64(1));
    for key_index in 0..FILE_COUNT * keys_per_file {
        let (file_id, location) = (
            key_index % FILE_COUNT,
            create_small_location(&mut rng, 0, 9),
        );
        if key_index < FILE_COUNT {
            builder.add_file(create_file(file_id).into());
        }
        let entry = create_entry(file_id, (0..9).into(), location, 1, 2);
        builder.add_entry(create_key(key_index), &entry);
    }
    let (bytes, info) = builder.finish().unwrap();
    let cached_ranges = Mutex::new(Vec::from_iter(Some(0..info.file_table_offset)));
    let segment = Segment::from_bytes(bytes.clone()).unwrap();
    let segments = [segment.with_source(Arc::new(ColdSource {
        bytes,
        cached_ranges,
    }))];
    let live_files = &roaring::RoaringTreemap::from_iter(0..FILE_COUNT);
    let cache = FileCache::new(1 << 20);
    let is_miss = |key_index: &u64| {
        let query = ProbeQuery {
            limits: ProbeLimits::NONE,
            target: ProbeTarget::ENTRIES,
            key: &create_key(*key_index),
            range: OrderRange::ALL,
            version: 1,
            live_files,
        };
        matches!(
            probe_segments(&segments, &cache, query),
            Err(IndexError::NotFetched)
        )
    };
    (0..FILE_COUNT).filter(is_miss).count()
}

#[test]
fn a_file_table_is_read_ahead_only_if_it_is_a_small_part_of_its_segment() {
    let (small_table_count, large_table_count) = (count_misses(50), count_misses(1));
    assert!((1..=3).contains(&small_table_count), "{small_table_count}");
    assert!(large_table_count > 20, "{large_table_count}");
}

//! Prints the size and the build, merge and probe cost of segments on one core.
//!
//! Run with `cargo run --release -p lakeseek-index --example measure_segments`.

#![expect(clippy::disallowed_methods, reason = "this measures real time")]

#[expect(dead_code, reason = "long histories have an example of their own")]
#[path = "../tests/segments/workloads.rs"]
mod workloads;

use std::io::BufWriter;
use std::sync::Arc;
use std::time::Instant;

use lakeseek_index::{
    FileCache, MergeOptions, ProbeQuery, Result, Segment, SegmentBuilder, merge_segments,
    probe_segments,
};
use lakeseek_types::OrderRange;
use roaring::RoaringTreemap;
use workloads::*;

const PROBE_COUNT: usize = 5_000;

fn main() -> Result<()> {
    measure_workload("clustered, 3 entries per key", 1_000_000, |key_count| {
        build_clustered_index(key_count, 3)
    })?;
    measure_workload("clustered, 30 entries per key", 100_000, |key_count| {
        build_clustered_index(key_count, 30)
    })?;
    measure_workload("clustered, 3,000 entries per key", 1_000, |key_count| {
        build_clustered_index(key_count, 3_000)
    })?;
    measure_workload("unsorted, 300 rows per key", 20_000, |key_count| {
        build_unsorted_index(key_count, 300, 100_000)
    })
}

fn measure_workload(
    name: &str,
    key_count: u64,
    build_index: impl Fn(u64) -> SegmentBuilder,
) -> Result<()> {
    let build_start = Instant::now();
    let (bytes, _) = build_index(key_count).finish()?;
    let merge_start = Instant::now();
    let file = tempfile::tempfile()?;
    let info = merge_segments(
        &[Segment::from_bytes(bytes)?],
        MergeOptions::default(),
        BufWriter::with_capacity(1 << 20, &file),
    )?;
    println!(
        "{name}: per entry {:.1} bytes, build {:?}, merge {:?}",
        info.size_bytes as f64 / info.entry_count as f64,
        (merge_start - build_start) / info.entry_count as u32,
        merge_start.elapsed() / info.entry_count as u32
    );

    let segments = [Segment::open(Arc::new(file), &info)?];
    let cache = FileCache::new(64 << 20);
    let live_files = RoaringTreemap::from_iter(0..100_000);
    let season = OrderRange {
        from: Some(FIRST_TIMESTAMP + 60 * DAY_MICROSECONDS),
        to: Some(FIRST_TIMESTAMP + 152 * DAY_MICROSECONDS),
    };
    for (range_name, range) in [("all rows", OrderRange::ALL), ("92 days", season)] {
        let mut durations = Vec::new();
        for _ in 0..PROBE_COUNT {
            let key = create_key(rand::random_range(0..key_count));
            let start = Instant::now();
            std::hint::black_box(probe_segments(
                &segments,
                &cache,
                ProbeQuery {
                    limits: lakeseek_index::ProbeLimits::NONE,
                    target: lakeseek_index::ProbeTarget::ENTRIES,
                    key: &key,
                    range,
                    version: 1,
                    live_files: &live_files,
                },
            )?);
            durations.push(start.elapsed());
        }
        durations.sort();
        println!(
            "  probe, {range_name}: p50 {:?}, p99 {:?}",
            durations[PROBE_COUNT / 2],
            durations[PROBE_COUNT * 99 / 100]
        );
    }
    Ok(())
}

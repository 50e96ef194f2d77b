//! Prints the size and the probe cost of one shard of long histories, and what its merges write
//! while every key's newest file is rewritten each hour.
//!
//! Run with `cargo run --release -p lakeseek-index --example measure_long_histories`.

#![expect(clippy::disallowed_methods, reason = "this measures real time")]

#[expect(dead_code, reason = "the other workloads are for the tests")]
#[path = "../tests/segments/workloads.rs"]
mod workloads;

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakeseek_index::{
    FileCache, Floor, LiveColumns, MergeOptions, PageLimit, ProbeLimits, ProbeQuery, ProbeTarget,
    Result, RunOptions, Segment, SegmentBuilder, merge_in_memory, probe_segments,
    select_merge_start,
};
use lakeseek_types::{FileId, OrderRange};
use rand::prelude::*;
use roaring::RoaringTreemap;
use workloads::*;

const KEY_COUNT: u64 = 4_000;
const GROUP_COUNT: u64 = 850;
const PROBE_COUNT: usize = 20_000;
const FLUSHES_PER_HOUR: u64 = 30;
const HOUR_COUNT: u64 = 6;

fn main() -> Result<()> {
    for row_groups_per_range in [None, Some(1), Some(2), Some(3)] {
        println!("row_groups_per_range {row_groups_per_range:?}:");
        let runs = row_groups_per_range.map(|row_groups_per_range| RunOptions {
            row_groups_per_range,
        });
        let (mut builder, mut rng) = (SegmentBuilder::new(runs), SmallRng::seed_from_u64(0));
        for index in 0..KEY_COUNT {
            add_long_history(&mut builder, &mut rng, index, index, GROUP_COUNT, |_| {});
        }
        let (bytes, info) = builder.finish()?;
        let mut file = tempfile::tempfile()?;
        file.write_all(&bytes)?;
        let segment = Segment::open(Arc::new(file), &info)?;
        let start = Instant::now();
        merge_in_memory(std::slice::from_ref(&segment), MergeOptions::default())?;
        println!(
            "  per key {} bytes, merge {:?}",
            info.size_bytes / KEY_COUNT,
            start.elapsed() / KEY_COUNT as u32
        );
        measure_probes(&segment)?;
        measure_rewrites(segment, runs)?;
    }
    Ok(())
}

fn measure_probes(segment: &Segment) -> Result<()> {
    let (cache, live_files) = (
        FileCache::new(64 << 20),
        RoaringTreemap::from_iter(0..KEY_COUNT),
    );
    let newest_rows = ProbeTarget::Page(PageLimit {
        row_count: 300,
        is_descending: true,
        after: None,
    });
    let entries = ProbeTarget::ENTRIES;
    for (name, target, has_window) in [
        ("a window of 300 rows", entries, true),
        ("the newest 300 rows", &newest_rows, false),
        ("all rows", entries, false),
    ] {
        let (mut durations, mut hit_count) = (Vec::new(), 0);
        for _ in 0..PROBE_COUNT {
            let from = FIRST_TIMESTAMP + rand::random_range(0..2_900 * DAY_MICROSECONDS);
            let query = ProbeQuery {
                target,
                key: &create_key(rand::random_range(0..KEY_COUNT)),
                range: OrderRange {
                    from: has_window.then_some(from),
                    to: has_window.then_some(from + DAY_MICROSECONDS * 5 / 4),
                },
                version: 1,
                live_files: &live_files,
                limits: ProbeLimits::NONE,
            };
            let start = Instant::now();
            let output = probe_segments(std::slice::from_ref(segment), &cache, query)?;
            hit_count += std::hint::black_box((output.digest_rows(), output))
                .1
                .hits
                .len();
            durations.push(start.elapsed());
        }
        durations.sort();
        let mean_count = hit_count as f64 / PROBE_COUNT as f64;
        println!(
            "  {name}: p50 {:?}, {mean_count:.3} hits",
            durations[PROBE_COUNT / 2]
        );
    }
    Ok(())
}

/// Each flush replaces one file, which has two row groups of each of its keys.
fn measure_rewrites(base: Segment, runs: Option<RunOptions>) -> Result<()> {
    let base_bytes = base.info().size_bytes;
    let (mut segments, mut rng) = (vec![base], SmallRng::seed_from_u64(1));
    let mut live_files = RoaringTreemap::from_iter(0..KEY_COUNT);
    let (mut delta_bytes, mut written_bytes, mut duration) = (0, 0, Duration::ZERO);
    for flush in 0..HOUR_COUNT * FLUSHES_PER_HOUR {
        let file_id: FileId = KEY_COUNT + flush;
        live_files.insert(file_id);
        if flush >= FLUSHES_PER_HOUR {
            live_files.remove(file_id - FLUSHES_PER_HOUR);
        }
        let mut builder = SegmentBuilder::new(runs);
        for index in (flush % FLUSHES_PER_HOUR..KEY_COUNT).step_by(FLUSHES_PER_HOUR as usize) {
            add_long_history(&mut builder, &mut rng, index, file_id, 2, |_| {});
        }
        let (bytes, info) = builder.finish()?;
        delta_bytes += info.size_bytes;
        segments.push(Segment::from_bytes(bytes)?);
        let sizes = Vec::from_iter(segments.iter().map(|segment| segment.info().size_bytes));
        // A replica's limit and ratio.
        let inputs = segments.split_off(select_merge_start(&sizes, 5, 3));
        let options = MergeOptions {
            floor: Some(Floor {
                version: flush,
                live_files: &live_files,
                first_covered_file_id: 0,
                live_columns: LiveColumns::ALL,
                is_full_merge: segments.is_empty(),
            }),
            has_filter: true,
            ..MergeOptions::default()
        };
        let start = Instant::now();
        let merged = merge_in_memory(&inputs, options)?;
        duration += start.elapsed();
        written_bytes += merged.info().size_bytes;
        segments.push(merged);
    }
    println!(
        "  rewrites: merges write {:.1} times the deltas; each hour {:.3} times the shard, and {:?} per key",
        written_bytes as f64 / delta_bytes as f64,
        (written_bytes / HOUR_COUNT) as f64 / base_bytes as f64,
        duration / (HOUR_COUNT * KEY_COUNT) as u32
    );
    Ok(())
}

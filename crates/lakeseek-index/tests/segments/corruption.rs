//! Mutation fuzzing: bad bytes give an error, never a panic or an unbounded allocation.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_index::{
    FileCache, Floor, IndexError, MergeOptions, PageLimit, ProbeQuery, ProbeTarget, Result,
    Segment, merge_segments, probe_segments,
};
use lakeseek_types::OrderRange;
use rand::prelude::*;

use crate::model::Model;
use crate::runs::build_random_runs;

/// Returns every checksummed range with the offset of its checksum, the metadata last.
fn locate_checksums(bytes: &Bytes) -> Vec<(Range<usize>, usize)> {
    let info = *Segment::from_bytes(bytes.clone()).unwrap().info();
    let metadata_offset = info.metadata_offset as usize;
    let words = bytes[metadata_offset..]
        .array_windows()
        .map(|word| u32::from_le_bytes(*word));
    let offsets: HashMap<_, _> = words.zip(metadata_offset..).collect();
    let (mut checksums, mut start, mut hasher) = (Vec::new(), 0, crc32fast::Hasher::new());
    for end in 1..=metadata_offset {
        hasher.update(&bytes[end - 1..end]);
        if let Some(offset) = offsets.get(&hasher.clone().finalize()) {
            checksums.push((start..end, *offset));
            (start, hasher) = (end, crc32fast::Hasher::new());
        }
    }
    assert_eq!(start, metadata_offset);
    checksums.push((metadata_offset..bytes.len() - 16, offsets[&info.checksum]));
    checksums
}

fn mutate_bytes(rng: &mut SmallRng, bytes: &mut [u8]) {
    let start = rng.random_range(0..bytes.len());
    let end = bytes.len().min(start + rng.random_range(1..12));
    match rng.random_range(0..4) {
        0 => bytes[start] ^= 1 << rng.random_range(0..8),
        1 => bytes[start..end].fill(0xff),
        2 => bytes[start..end].fill(0),
        _ => rng.fill(&mut bytes[start..end]),
    }
}

/// Runs every parser on `bytes`.
fn read_everything(bytes: Vec<u8>, model: &Model) -> Result<()> {
    let segments = [Segment::from_bytes(bytes.into())?];
    segments[0].verify_checksums(0..u64::MAX)?;
    let (version, live_files) = (model.version, &model.snapshot.live_files);
    let cache = FileCache::new(1 << 20);
    let probe_result = model.keys.iter().try_for_each(|key| {
        let page = ProbeTarget::Page(PageLimit {
            row_count: 20,
            is_descending: true,
            after: None,
        });
        [&page, ProbeTarget::ENTRIES]
            .into_iter()
            .try_for_each(|target| {
                let query = ProbeQuery {
                    limits: lakeseek_index::ProbeLimits::NONE,
                    target,
                    key,
                    range: OrderRange::ALL,
                    version,
                    live_files,
                };
                probe_segments(&segments, &cache, query).map(drop)
            })
    });
    let floor = Some(Floor {
        version,
        live_files,
        first_covered_file_id: 0,
        live_columns: lakeseek_index::LiveColumns::ALL,
        is_full_merge: false,
    });
    merge_segments(
        &segments,
        MergeOptions {
            shard: None,
            floor,
            has_filter: true,
            runs: None,
        },
        std::io::sink(),
    )
    .and(probe_result)
}

#[test]
fn checksums_detect_every_mutation_and_truncation() {
    let (mut model, mut rng) = (Model::new(1), SmallRng::seed_from_u64(1));
    let (bytes, _) = model.commit_version(20).finish().unwrap();
    read_everything(bytes.to_vec(), &model).unwrap();
    for _ in 0..3000 {
        let mut mutated = bytes.to_vec();
        let start = if rng.random() { 0 } else { bytes.len() - 200 };
        mutate_bytes(&mut rng, &mut mutated[start..]);
        assert!(mutated == bytes || read_everything(mutated, &model).is_err());
        assert!(
            read_everything(bytes[..rng.random_range(0..bytes.len())].to_vec(), &model).is_err()
        );
    }
}

#[test]
fn parsers_survive_mutations_with_valid_checksums() {
    let mut error_count = 0;
    for seed in 0..30 {
        let (mut model, mut rng) = (Model::new(seed), SmallRng::seed_from_u64(seed));
        let (mut bytes, _) = model.commit_version(10).finish().unwrap();
        if seed >= 20 {
            (bytes, model.snapshot.live_files) = build_random_runs(seed);
            model.keys = vec![crate::workloads::create_key(0)];
        }
        let checksums = locate_checksums(&bytes);
        for _ in 0..500 {
            let mut mutated = bytes.to_vec();
            let (range, _) = checksums.choose(&mut rng).unwrap();
            mutate_bytes(&mut rng, &mut mutated[range.clone()]);
            for (range, offset) in &checksums {
                let checksum = crc32fast::hash(&mutated[range.clone()]);
                mutated[*offset..offset + 4].copy_from_slice(&checksum.to_le_bytes());
            }
            let allocations = allocation_counter::measure(|| {
                error_count += usize::from(read_everything(mutated, &model).is_err());
            });
            assert!(allocations.bytes_max < 100 * bytes.len() as u64 + (1 << 20));
        }
    }
    assert!((1500..15_000).contains(&error_count), "{error_count}");
}

#[test]
fn open_rejects_another_segment_and_an_unknown_format_version() {
    let (bytes, mut info) = Model::new(1).commit_version(5).finish().unwrap();
    info.checksum ^= 1;
    assert!(matches!(
        Segment::open(Arc::new(bytes.clone()), &info),
        Err(IndexError::Corrupt(_))
    ));
    let mut newer = bytes.to_vec();
    newer[bytes.len() - 8] = 5;
    assert!(matches!(
        Segment::from_bytes(newer.into()),
        Err(IndexError::UnsupportedFormat(5))
    ));
}

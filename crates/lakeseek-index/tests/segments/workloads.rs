//! Synthetic index contents for the table layouts that the format is designed for.

use std::sync::Arc;

use bytes::Bytes;
use lakeseek_index::SegmentBuilder;
use lakeseek_types::{
    ByteRange, ColumnPages, Entry, FileId, FileRecord, Key, Location, OrderBounds, PageRun,
    PagedRowGroup, RowSet, SmallRowGroup,
};
use rand::prelude::*;

pub const DAY_MICROSECONDS: i64 = 86_400_000_000;
pub const FIRST_TIMESTAMP: i64 = 17_900 * DAY_MICROSECONDS;
pub const GROUP_ROW_COUNT: u64 = 830;
const DAY_COUNT: u64 = 2920;

pub fn create_key(key_index: u64) -> Key {
    Key::from_i64(key_index.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64)
}

pub fn create_file(file_id: FileId) -> FileRecord {
    let name: u128 = SmallRng::seed_from_u64(file_id).random();
    FileRecord {
        file_id,
        path: format!("s3://warehouse/ravel/history/data/période={file_id}/{name:032x}.parquet")
            .into(),
        sequence_number: 1,
        partition_values: vec![0, (file_id % 2) as u8].into(),
        physical_schema: vec![(file_id % 3) as u8; 40].into(),
    }
}

pub fn create_entry(
    file_id: FileId,
    rows: RowSet,
    location: Location,
    min: i64,
    max: i64,
) -> Entry {
    Entry {
        file_id,
        rows,
        location,
        order_bounds: OrderBounds {
            min,
            max,
            has_nulls: false,
        },
        has_exact_bounds: true,
        sums: Bytes::new(),
        covering_rows: Bytes::new(),
    }
}

pub fn create_small_location(rng: &mut SmallRng, first_row: u64, row_count: u64) -> Location {
    let range = ByteRange {
        offset: first_row * 32,
        length: rng.random_range(12_000..24_000),
        checksum: rng.random(),
    };
    Location::RowGroup(SmallRowGroup {
        first_row,
        row_count,
        range,
        chunk_ranges: Bytes::new(),
    })
}

/// Returns 12 columns with pages of up to 20,000 rows, 10 of them with a dictionary.
pub fn create_paged_location(rng: &mut SmallRng, first_row: u64, row_count: u64) -> Location {
    let mut offset = first_row * 32;
    let mut create_range = || {
        let range = ByteRange {
            offset,
            length: rng.random_range(1000..150_000),
            checksum: rng.random(),
        };
        offset = range.end();
        range
    };
    let create_column = |column_index| ColumnPages {
        dictionary: (column_index < 10).then(&mut create_range),
        fallback_run_count: u64::from(column_index < 3),
        decoded_bytes: 8 * row_count,
        buffer_bytes: 160_000,
        checkpoints: vec![7; column_index as usize].into(),
        pages: (0..row_count)
            .step_by(20_000)
            .map(|row| PageRun {
                range: create_range(),
                row_count: (row_count - row).min(20_000),
            })
            .collect(),
    };
    Location::Pages(Arc::new(PagedRowGroup {
        first_row,
        row_count,
        columns: (0..12).map(create_column).collect(),
    }))
}

/// A clustered table: 16 buckets, and one small-row-group entry per key in each time partition.
pub fn build_clustered_index(key_count: u64, partition_count: u64) -> SegmentBuilder {
    let (mut builder, mut rng) = (SegmentBuilder::default(), SmallRng::seed_from_u64(1));
    for file_id in 0..16 * partition_count {
        builder.add_file(create_file(file_id).into());
    }
    let span = DAY_COUNT as i64 * DAY_MICROSECONDS / partition_count as i64;
    for key in (0..key_count).map(create_key) {
        for partition in 0..partition_count {
            let first_row = rng.random_range(0..4_000_000);
            let start = first_row + rng.random_range(0..400);
            let rows = RowSet::from(start..start + rng.random_range(1..200));
            let min = FIRST_TIMESTAMP + partition as i64 * span + rng.random_range(0..span / 10);
            let file_id = partition * 16 + u64::from(key.bucket_hash() % 16);
            let location = create_small_location(&mut rng, first_row, 600);
            builder.add_entry(
                &key,
                &create_entry(file_id, rows, location, min, min + span / 10 * 9),
            );
        }
    }
    builder
}

/// An unsorted table with one file per day, in which every entry is a single row.
pub fn build_unsorted_index(
    key_count: u64,
    rows_per_key: u64,
    rows_per_file: u64,
) -> SegmentBuilder {
    let (mut builder, mut rng) = (SegmentBuilder::default(), SmallRng::seed_from_u64(2));
    let locations: Vec<_> = (0..DAY_COUNT)
        .map(|_| create_paged_location(&mut rng, 0, rows_per_file))
        .collect();
    for day in 0..DAY_COUNT {
        builder.add_file(create_file(day).into());
    }
    for key in (0..key_count).map(create_key) {
        for _ in 0..rows_per_key {
            let (day, row) = (
                rng.random_range(0..DAY_COUNT),
                rng.random_range(0..rows_per_file),
            );
            let timestamp = FIRST_TIMESTAMP
                + day as i64 * DAY_MICROSECONDS
                + rng.random_range(0..DAY_MICROSECONDS);
            let location = locations[day as usize].clone();
            builder.add_entry(
                &key,
                &create_entry(day, (row..row + 1).into(), location, timestamp, timestamp),
            );
        }
    }
    builder
}

/// Adds one key's consecutive row groups of the serving layout. 850 of them span eight years.
pub fn add_long_history(
    builder: &mut SegmentBuilder,
    rng: &mut SmallRng,
    key_index: u64,
    file_id: FileId,
    group_count: u64,
    edit_entry: impl Fn(&mut Entry),
) {
    builder.add_file(create_file(file_id).into());
    let (mut offset, mut time) = (4, FIRST_TIMESTAMP);
    for first_row in (0..group_count).map(|index| index * GROUP_ROW_COUNT) {
        let mut group = SmallRowGroup {
            first_row,
            row_count: GROUP_ROW_COUNT,
            range: ByteRange {
                offset,
                length: rng.random_range(24_500..25_000),
                checksum: rng.random(),
            },
            ..SmallRowGroup::default()
        };
        group.set_boundaries(&[1; 21]);
        offset = group.range.end();
        let min = time + rng.random_range(1..DAY_MICROSECONDS / 200);
        time = min + rng.random_range(3 * DAY_MICROSECONDS..4 * DAY_MICROSECONDS);
        let rows = RowSet::from(first_row..first_row + GROUP_ROW_COUNT);
        let mut entry = create_entry(file_id, rows, Location::RowGroup(group), min, time);
        edit_entry(&mut entry);
        builder.add_entry(create_key(key_index), &entry);
    }
}

//! Virtual files hold the model's rows, for a reader that shares no code with them.

use std::sync::LazyLock;

use arrow::array::AsArray;
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;
use crate::model::{Play, Random, Stream};
use crate::table::{SCHEMA, build_batch};

/// The default layout, short histories, and month partitions.
static VARIANTS: LazyLock<[VirtualFiles; 3]> = LazyLock::new(|| {
    [(110, 5_000, false), (7, 300, false), (180, 8_000, true)].map(
        |(megabytes, row_count, has_months)| {
            let table = VirtualTable::new(
                megabytes * 1_000_000,
                Some(row_count),
                Some(3),
                1,
                has_months,
            );
            VirtualFiles::new(table.unwrap()).unwrap()
        },
    )
});

fn iter_samples() -> impl Iterator<Item = (&'static VirtualFiles, VirtualFile)> {
    (VARIANTS.iter()).flat_map(|files| list_sample_files(&files.table).map(|file| (files, file)))
}

fn list_sample_files(table: &VirtualTable) -> [VirtualFile; 4] {
    let build_recent_file = |hours, erased_count| VirtualFile {
        bucket: 2,
        first_cohort: 0,
        shape: FileShape::Recent {
            hours,
            erased_count,
        },
        written_unix_ms: 1_800_000_000_000,
    };
    let end_hour = table.initial_hour_count;
    [
        VirtualFile::from_archive_number(table, table.count_archive_files() - 1, 1_800_000_000_000),
        build_recent_file(0..end_hour.min(30), 0),
        build_recent_file(0..end_hour.min(30), 2),
        build_recent_file(end_hour - 1..end_hour, 3),
    ]
}

fn read_file(files: &VirtualFiles, file: &VirtualFile) -> (Arc<dyn VirtualObject>, Bytes) {
    let object = files.open_object(&file.format_path(&files.table)).unwrap();
    let mut bytes = vec![0; object.get_size() as usize];
    object.read_bytes(0, &mut bytes);
    (object, bytes.into())
}

/// Also checks that `locate_rows` has the positions of each listener.
fn list_expected_plays(table: &VirtualTable, file: &VirtualFile) -> Vec<Play> {
    let (cohort_count, slots, erased_count) = match &file.shape {
        FileShape::Archive { part } => (
            table.cohorts_per_file,
            table.archive_parts[*part].slots.clone(),
            0,
        ),
        FileShape::Recent { erased_count, .. } => {
            (table.cohorts_per_bucket, 0..SLOT_COUNT, *erased_count)
        }
    };
    let period = file.get_period(table);
    let mut plays = Vec::new();
    for cohort in 0..cohort_count {
        for slot in slots.clone() {
            let (listener, start) = (file.get_listener(cohort, slot), plays.len() as u64);
            if slot != table.erasable_slot || cohort >= erased_count {
                plays.extend(
                    table
                        .list_plays(listener, period, usize::MAX, 0)
                        .into_iter()
                        .rev(),
                );
            }
            assert_eq!(file.locate_rows(table, listener), start..plays.len() as u64);
        }
    }
    plays
}

#[test]
fn files_have_the_rows_and_the_statistics_of_the_model() {
    for (files, file) in iter_samples() {
        assert_eq!(files.table.cohorts_per_bucket, 3);
        let (object, bytes) = read_file(files, &file);
        let builder = ParquetRecordBatchReaderBuilder::try_new(bytes).unwrap();
        let metadata = builder.metadata().clone();
        let batches: Vec<_> = builder.build().unwrap().map(Result::unwrap).collect();
        let rows = concat_batches(&batches[0].schema(), &batches).unwrap();
        let expected = build_batch(&list_expected_plays(&files.table, &file)).unwrap();
        for (index, field) in SCHEMA.fields().iter().enumerate() {
            let column = arrow::compute::cast(rows.column(index), field.data_type()).unwrap();
            assert!(
                &column == expected.column(index),
                "{} in {file:?}",
                field.name()
            );
        }
        let summary = file.summarize_rows(&files.table, object.get_size());
        assert_eq!(summary.record_count, rows.num_rows() as u64);
        assert_eq!(metadata.file_metadata().num_rows(), rows.num_rows() as i64);

        let mut ids: &[i64] = rows.column(0).as_primitive::<Int64Type>().values();
        assert!(ids.is_sorted());
        for row_group in metadata.row_groups() {
            let group_ids = ids.split_off(..row_group.num_rows() as usize).unwrap();
            let statistics = row_group.column(0).statistics().unwrap();
            assert_eq!(
                statistics.min_bytes_opt().unwrap(),
                group_ids[0].to_le_bytes()
            );
            assert_eq!(
                statistics.max_bytes_opt().unwrap(),
                group_ids.last().unwrap().to_le_bytes()
            );
        }
    }
}

#[test]
fn every_range_equals_its_part_of_the_whole_file() {
    let mut random = Random::new(1, Stream::Traffic, 0);
    for (files, file) in iter_samples() {
        let (object, bytes) = read_file(files, &file);
        let mut offset = 0;
        while offset < bytes.len() {
            let length = (1 + random.sample_below(40) as usize).min(bytes.len() - offset);
            let mut output = vec![0; length];
            object.read_bytes(offset as u64, &mut output);
            assert_eq!(
                output,
                bytes[offset..][..length],
                "offset {offset} of {file:?}"
            );
            offset += length;
        }
    }
}

#[test]
fn only_paths_with_the_hash_of_this_table_are_files() {
    for (files, file) in iter_samples() {
        let mut other_table = (*files.table).clone();
        other_table.seed += 1;
        let path = file.format_path(&files.table);
        assert_eq!(
            VirtualFile::parse_path(&files.table, &path),
            Some(file.clone())
        );
        let other_path = path
            .replace("bucket=2", "bucket=1")
            .replace("month=2", "month=1");
        assert!(!files.contains_path(&other_path));
        assert!(!files.contains_path(&path.replace(".parquet", "0.parquet")));
        assert!(!files.contains_path(&file.format_path(&other_table)));
    }
}

//! The virtual table has the stated shape at every size.

use lakeseek_types::Key;

use super::*;
use crate::model::{ChangeSchedule, CommitKind};

const NINE_PETABYTES: u64 = 9_000_000_000_000_000;

fn create_table(table_bytes: u64) -> VirtualTable {
    VirtualTable::new(table_bytes, None, None, 1, false).unwrap()
}

fn find_last_commit(tick_count: u64) -> CommitNumber {
    ChangeSchedule::list_commits(tick_count).start - 1
}

#[test]
fn nine_petabytes_have_the_stated_keys_files_and_write_rates() {
    let table = create_table(NINE_PETABYTES);
    assert!((415_000_000..435_000_000).contains(&table.count_listeners()));
    assert!((39_500..40_500).contains(&table.bucket_count));
    for part in &table.archive_parts {
        let row_counts = part
            .slots
            .clone()
            .map(|slot| table.get_archive_series(slot).row_count);
        assert!((430e6..460e6).contains(&(row_counts.sum::<u64>() as f64 * BYTES_PER_ROW)));
    }
    let last_commit = find_last_commit(ChangeSchedule::TICKS_PER_HOUR);
    for kind in [CommitKind::Append, CommitKind::Rewrite] {
        let hourly_count = table.count_changes(kind, last_commit) - table.count_changes(kind, 0);
        assert_eq!(hourly_count, u64::from(table.bucket_count));
    }
    assert_eq!(
        table.count_changes(CommitKind::Erasure, last_commit),
        60 * 40
    );
}

#[test]
fn month_files_have_about_450_megabytes_and_adjacent_ranges_of_ids() {
    let table = VirtualTable::new(10_000_000_000_000, None, None, 1, true).unwrap();
    assert_eq!(table.archive_parts.len(), 96);
    let row_count = table.archive_parts[50].count_rows_before(table.cohorts_per_file, 0);
    assert!((400e6..500e6).contains(&(row_count as f64 * BYTES_PER_ROW)));
    let get_id = |bucket, cohort, slot| {
        table.get_listener_id(VirtualListener {
            bucket,
            cohort,
            slot,
        })
    };
    let get_bounds = |bucket| {
        let last_id = get_id(bucket, table.cohorts_per_bucket - 1, SLOT_COUNT);
        [get_id(bucket, 0, 0), last_id]
    };
    let bounds = (0..table.bucket_count).flat_map(get_bounds);
    assert!(bounds.is_sorted_by(|left, right| left < right));
}

#[test]
fn short_histories_reach_420_million_keys() {
    let table = VirtualTable::new(3_750_000_000_000, Some(300), None, 1, false).unwrap();
    assert!((415_000_000..425_000_000).contains(&table.count_listeners()));
    assert!((295..310).contains(&(table.count_rows() / table.count_listeners())));
    assert_eq!(table.count_archive_files(), u64::from(table.bucket_count));
}

#[test]
fn each_rewrite_follows_its_append_and_precedes_the_next() {
    for bucket_count in [1, 2, 3, 9, 719, 721, 5_000] {
        let table_bytes = u64::from(bucket_count) * 2_000_000_000;
        let table = VirtualTable::new(table_bytes, None, Some(bucket_count), 1, false).unwrap();
        for commit in 0..find_last_commit(1_500) {
            let [append_count, rewrite_count] = [CommitKind::Append, CommitKind::Rewrite]
                .map(|kind| table.count_changes(kind, commit));
            assert!(
                (rewrite_count..=rewrite_count + u64::from(bucket_count)).contains(&append_count)
            );
            if CommitKind::from_commit(commit) == Some(CommitKind::Append) {
                assert!(!table.list_changes(commit).is_empty());
            }
        }
    }
}

#[test]
fn ids_ascend_within_their_iceberg_bucket() {
    for table in [2_000_000_000, 2_000_000_000_000, NINE_PETABYTES].map(create_table) {
        for bucket in [0, table.bucket_count - 1] {
            let ids: Vec<i64> = (0..table.cohorts_per_bucket)
                .flat_map(|cohort| (0..=SLOT_COUNT).map(move |slot| (cohort, slot)))
                .map(|(cohort, slot)| {
                    table.get_listener_id(VirtualListener {
                        bucket,
                        cohort,
                        slot,
                    })
                })
                .collect();
            assert!(ids.is_sorted_by(|left, right| left < right));
            for id in ids {
                assert_eq!(Key::from_i64(id).bucket_hash() % table.bucket_count, bucket);
            }
        }
    }
}

#[test]
fn listeners_of_one_slot_differ_in_every_row_until_they_are_erased() {
    let table = create_table(2_000_000_000_000);
    let list_plays = |erasure_number, commit| {
        table.list_plays(
            table.get_erased_listener(erasure_number),
            TimeRange::ALL,
            300,
            commit,
        )
    };
    let (first, other) = (list_plays(0, 0), list_plays(900, 0));
    assert_eq!((first.len(), other.len()), (300, 300));
    assert!(
        first
            .iter()
            .zip(&other)
            .all(|(left, right)| left.ms_played != right.ms_played)
    );

    let commit = find_last_commit(2);
    assert_eq!(
        (list_plays(0, commit).len(), list_plays(900, commit).len()),
        (0, 300)
    );
}

#[test]
fn sizes_outside_the_limits_are_refused() {
    for (table_bytes, row_count, bucket_count) in [
        (1_000, None, None),
        (u64::MAX, None, None),
        (NINE_PETABYTES, None, Some(1)),
        (NINE_PETABYTES, Some(300), None),
    ] {
        assert!(VirtualTable::new(table_bytes, row_count, bucket_count, 1, false).is_err());
    }
}

//! A resident table that follows random deltas, compared with a list of rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, Int32Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use lakeseek_index::resident::{Matches, ResidentTable, RowBatch, RowInventory};
use lakeseek_index::{Segment, SegmentBuilder};
use lakeseek_types::{FileId, Key, KeyDelete, RowDelete, RowSet, Version};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::workloads::{create_entry, create_file, create_small_location};

const KEY_COUNT: i64 = 40_000;
const GROUP_ROW_COUNT: u64 = 700;

#[derive(Clone, Copy)]
struct ModelRow {
    key: i64,
    file_id: FileId,
    position: u64,
}

/// Version `n` adds file `n`.
#[derive(Default)]
struct Model {
    file_keys: Vec<Vec<i64>>,
    live_files: RoaringTreemap,
    rows: Vec<ModelRow>,
    deltas: Vec<Segment>,
}

fn format_value(file_id: FileId, position: u64) -> String {
    format!("{file_id}:{position}")
}

fn build_row_set(positions: impl IntoIterator<Item = u64>) -> RowSet {
    let mut rows = RowSet::default();
    (positions.into_iter()).for_each(|position| rows.push_run(position..position + 1));
    rows
}

impl Model {
    fn commit_change(&mut self, rng: &mut SmallRng, row_count: u64) {
        let (version, mut builder) = (self.deltas.len() as Version, SegmentBuilder::new(None));
        for _ in 0..self.rows.len() / 50 {
            let row = self.rows.swap_remove(rng.random_range(0..self.rows.len()));
            let (key, file_id) = (Key::from_i64(row.key), row.file_id);
            if rng.random() {
                let rows = build_row_set([row.position]);
                builder.add_row_delete(
                    &key,
                    RowDelete {
                        version,
                        file_id,
                        rows,
                    },
                );
                continue;
            }
            let delete = KeyDelete {
                version,
                sequence_number: i64::MAX,
                file_id_limit: version,
                partition_values: None,
            };
            builder.add_key_delete(&key, delete);
            self.rows.retain(|other| other.key != row.key);
        }
        if version % 3 == 2 {
            let removed_id = rng.random_range(0..version);
            self.live_files.remove(removed_id);
            self.rows.retain(|row| row.file_id != removed_id);
        }
        let keys = Vec::from_iter((0..row_count).map(|_| rng.random_range(0..KEY_COUNT)));
        builder.add_file(create_file(version).into());
        for (position, &key) in (0..).zip(&keys) {
            let first_row = position - position % GROUP_ROW_COUNT;
            let location = create_small_location(rng, first_row, GROUP_ROW_COUNT);
            let entry = create_entry(version, build_row_set([position]), location, 0, 0);
            builder.add_entry(Key::from_i64(key), &entry);
            self.rows.push(ModelRow {
                key,
                file_id: version,
                position,
            });
        }
        self.file_keys.push(keys);
        self.live_files.insert(version);
        (self.deltas).push(Segment::from_bytes(builder.finish().unwrap().0).unwrap());
    }

    /// Applies the deltas from `first_version` on.
    fn update_table(&self, mut table: ResidentTable, first_version: usize) -> ResidentTable {
        let mut inventory =
            RowInventory::new(self.deltas.len() as u64 - 1, DataType::Int64, u64::MAX);
        for delta in &self.deltas[first_version..] {
            for (blocks, _) in delta.split_key_blocks(10_000) {
                (inventory.add_blocks(delta, blocks, &self.live_files, |_| true)).unwrap();
            }
        }
        let (groups, deleted) = inventory.finish();
        table.remove_rows(&deleted, &self.live_files).unwrap();
        (table.reserve_rows(groups.iter().map(|it| it.positions.len()).sum())).unwrap();
        for group in groups {
            let (file_id, positions) = (group.file.file_id, &group.positions);
            assert!(positions.iter().all(|it| group.location.contains_row(it)));
            let keys = positions
                .iter()
                .map(|it| self.file_keys[file_id as usize][it as usize]);
            let values = positions.iter().map(|it| format_value(file_id, it));
            let columns = RecordBatch::try_from_iter([
                (
                    "key",
                    Arc::new(Int64Array::from_iter_values(keys)) as ArrayRef,
                ),
                ("value", Arc::new(StringArray::from_iter_values(values))),
            ]);
            let mut batch = RowBatch::new(group.file.clone());
            (batch.add_rows(&columns.unwrap(), &build_row_set(positions), &deleted)).unwrap();
            table.insert_rows(&[batch.finish()]).unwrap();
        }
        table
    }

    /// Returns the values of each key.
    fn list_values(&self) -> Vec<Vec<String>> {
        let mut values = vec![Vec::new(); KEY_COUNT as usize];
        for row in &self.rows {
            values[row.key as usize].push(format_value(row.file_id, row.position));
        }
        values
    }
}

/// Also looks up a null key, and with a narrower type than the table's.
fn find_key(table: &ResidentTable, key: usize) -> Matches {
    let keys: ArrayRef = Arc::new(Int32Array::from(vec![Some(key as i32), None]));
    table.find_rows(&keys).unwrap()
}

fn check_table(table: &ResidentTable, expected: &[Vec<String>]) {
    assert_eq!(
        table.get_row_count(),
        expected.iter().flatten().count() as u64
    );
    for (key, values) in expected.iter().enumerate().step_by(7) {
        let matches = find_key(table, key);
        assert_eq!(matches.has_duplicate, values.len() > 1);
        let column = table.build_column(&matches, 1, &DataType::Utf8, |_| Ok::<_, ArrowError>(()));
        let column = column.unwrap();
        let actual = Vec::from_iter(column.as_string::<i32>());
        if !matches.has_duplicate {
            assert_eq!(actual, [values.first().map(String::as_str), None]);
        }
        let key = Key::from_i64(key as i64);
        assert_eq!(
            table.count_key_rows(key.as_bytes(), &DataType::Int64),
            values.len()
        );
    }
}

#[test]
fn each_version_has_its_own_rows_and_equals_a_first_load() {
    let (mut rng, mut model) = (SmallRng::seed_from_u64(1), Model::default());
    let allocated_bytes = Arc::new(AtomicU64::new(0));
    let mut previous = (
        ResidentTable::new(allocated_bytes.clone()),
        model.list_values(),
    );
    // The table outgrows its buckets several times, and then its first page.
    for (version, row_count) in [10, 300, 1, 2_000, 50, 45_000, 5, 900, 1]
        .into_iter()
        .enumerate()
    {
        model.commit_change(&mut rng, row_count);
        let (table, values) = (
            model.update_table(previous.0.clone(), version),
            model.list_values(),
        );
        check_table(&table, &values);
        check_table(&previous.0, &previous.1);
        let loaded = model.update_table(ResidentTable::new(Arc::default()), 0);
        assert_eq!(loaded.get_digest(), table.get_digest());
        assert_ne!(previous.0.get_digest(), table.get_digest());
        let mut unchanged_count = 0;
        for key in (0..KEY_COUNT as usize).step_by(7) {
            if previous
                .0
                .has_same_matches(&table, &find_key(&previous.0, key))
            {
                assert_eq!(previous.1[key].len(), values[key].len());
                assert!(values[key].iter().all(|it| previous.1[key].contains(it)));
                unchanged_count += 1;
            }
        }
        assert!(unchanged_count > 0);
        previous = (table, values);
    }
    drop(previous);
    assert_eq!(allocated_bytes.load(Relaxed), 0);
}

#[test]
fn a_small_change_copies_few_bytes() {
    let (mut rng, mut model) = (SmallRng::seed_from_u64(2), Model::default());
    let allocated_bytes = Arc::new(AtomicU64::new(0));
    model.commit_change(&mut rng, 30_000);
    let table = model.update_table(ResidentTable::new(allocated_bytes.clone()), 0);
    let table_bytes = allocated_bytes.load(Relaxed);
    assert!(table_bytes <= table.count_bytes());
    // Without rows, the next commit deletes none.
    model.rows.clear();
    model.commit_change(&mut rng, 3);
    let _updated = model.update_table(table.clone(), 1);
    assert!(allocated_bytes.load(Relaxed) - table_bytes < table_bytes / 100);
}

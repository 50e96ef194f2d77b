//! Each public function is one test.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use lakeseek_ledger::{Hold, Ledger, Policy, StateHistory};
use lakeseek_source::{
    DiffOptions, FileTask, FileTracker, TableReader, TableSource, TableState, plan_scan,
};
use lakeseek_storage::Storage;
use lakeseek_types::KeySpec;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::{Change, FILE_RECORD_COUNT, FILE_SIZE_BYTES, LOCATION, TestTable};

/// The deleted positions of each live file.
type Files = BTreeMap<String, RoaringTreemap>;

/// Returns a Parquet file of `FILE_SIZE_BYTES` whose rows no file with another `number` has.
fn encode_file(number: i64) -> Vec<u8> {
    let metadata = [(PARQUET_FIELD_ID_META_KEY.to_owned(), "1".to_owned())];
    let field = Field::new("id", DataType::Int64, true).with_metadata(metadata.into());
    let row_count = FILE_RECORD_COUNT.cast_signed();
    let ids = Int64Array::from_iter_values(number * row_count..(number + 1) * row_count);
    let batch = RecordBatch::try_new(Schema::new(vec![field]).into(), vec![Arc::new(ids)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let mut bytes = writer.into_inner().unwrap();
    // No offset refers to the bytes before the footer.
    let footer_bytes = u32::from_le_bytes(bytes[bytes.len() - 8..][..4].try_into().unwrap());
    let footer = bytes.split_off(bytes.len() - 8 - footer_bytes as usize);
    assert!(bytes.len() + footer.len() <= FILE_SIZE_BYTES as usize);
    bytes.resize(FILE_SIZE_BYTES as usize - footer.len(), 0);
    [bytes, footer].concat()
}

/// A table, a model of its files, and the source that follows it.
struct Scenario<T> {
    table: T,
    reader: TableReader,
    source: Arc<dyn TableSource>,
    files: Files,
    written_count: usize,
}

impl<T: TestTable> Scenario<T> {
    async fn start(file_count: usize) -> Self {
        let storage = Storage::in_memory();
        let table = T::create(&storage).await;
        let mut scenario = Self {
            source: table.open_source(),
            table,
            reader: TableReader::new(storage),
            files: Files::new(),
            written_count: 0,
        };
        scenario.replace_files(Vec::new(), file_count).await;
        scenario
    }

    async fn write_files(&mut self, file_count: usize) -> Vec<String> {
        let numbers = self.written_count..self.written_count + file_count;
        self.written_count = numbers.end;
        let paths = Vec::from_iter(
            numbers
                .clone()
                .map(|number| format!("{LOCATION}/{number}.parquet")),
        );
        for (number, path) in numbers.zip(&paths) {
            let bytes = encode_file(number as i64);
            self.reader.storage.put(path, bytes.into()).await.unwrap();
        }
        paths
    }

    async fn replace_files(&mut self, removed_paths: Vec<String>, file_count: usize) {
        let added_paths = self.write_files(file_count).await;
        self.commit_change(Change {
            added_paths,
            removed_paths,
            ..Change::default()
        })
        .await;
    }

    async fn commit_change(&mut self, change: Change) {
        for path in &change.removed_paths {
            self.files.remove(path).unwrap();
        }
        for (path, positions) in &change.deleted_positions {
            *self.files.get_mut(path).unwrap() |= positions;
        }
        let added = change.added_paths.iter().cloned();
        self.files
            .extend(added.map(|path| (path, RoaringTreemap::new())));
        self.table.commit_change(change).await;
    }

    async fn commit_random_change(&mut self, random: &mut StdRng) {
        let changed_count = *[0, 1, 4, self.files.len() / 3].choose(random).unwrap();
        let mut change = Change {
            added_paths: self.write_files(*[0, 1, 150].choose(random).unwrap()).await,
            ..Change::default()
        };
        for path in self
            .files
            .keys()
            .cloned()
            .choose_multiple(random, changed_count)
        {
            if change.deleted_positions.len() < 3 && random.random() {
                let position = random.random_range(0..FILE_RECORD_COUNT);
                change.deleted_positions.push((path, [position].into()));
            } else {
                change.removed_paths.push(path);
            }
        }
        change.added_paths.extend(self.write_files(1).await);
        self.commit_change(change).await;
    }

    async fn load_state(&self) -> Arc<TableState> {
        self.source.load().await.unwrap()
    }

    async fn open_history(&self) -> StateHistory {
        StateHistory::new(self.reader.clone(), self.load_state().await)
    }

    async fn create_ledger(&self) -> Ledger {
        Ledger::create(&self.open_history().await, Policy::Strict)
            .await
            .unwrap()
    }

    async fn advance_ledger(&self, ledger: &mut Ledger) -> Option<Hold> {
        ledger
            .advance(&self.open_history().await, Policy::Strict)
            .await
            .unwrap()
    }

    async fn list_files(&self, state: &TableState) -> Files {
        let mut files = Files::new();
        for scan in plan_scan(&self.reader, state).await.unwrap() {
            let file = &scan.file;
            assert_eq!(
                (file.size_bytes, file.record_count),
                (FILE_SIZE_BYTES, FILE_RECORD_COUNT)
            );
            let positions = self.reader.load_deleted_positions(&state.schema, &scan);
            assert!(
                files
                    .insert(file.path.to_string(), positions.await.unwrap())
                    .is_none()
            );
        }
        files
    }

    async fn list_manifest_ids(&self, state: &TableState) -> BTreeSet<u128> {
        let manifests = state.list_manifests(&self.reader.storage, state.snapshot.as_ref());
        manifests.await.unwrap().iter().map(|it| it.id).collect()
    }
}

/// The files and positions that the tasks of successive diffs give an index.
#[derive(Default)]
struct IndexModel {
    tracker: FileTracker,
    next_file_id: u64,
    files: BTreeMap<u64, (String, RoaringTreemap)>,
    indexed_paths: BTreeSet<Arc<str>>,
}

impl IndexModel {
    async fn index_state(&mut self, reader: &TableReader, state: &TableState) -> Files {
        let options = DiffOptions {
            key: KeySpec::from_field_id(state.schema.find_by_name("id").unwrap().id),
            next_file_id: self.next_file_id,
            max_new_file_count: usize::MAX,
        };
        let change = self.tracker.diff(reader, state, options).await.unwrap();
        for file_id in &change.removed_file_ids {
            self.files.remove(file_id).unwrap();
        }
        for task in change.tasks {
            match task {
                FileTask::IndexFile { file_id, scan, .. } => {
                    let path = &scan.file.path;
                    assert!(
                        self.indexed_paths.insert(path.clone()),
                        "{path} is indexed again"
                    );
                    let positions = reader.load_deleted_positions(&state.schema, &scan).await;
                    self.files
                        .insert(file_id, (path.to_string(), positions.unwrap()));
                }
                FileTask::ResolveDeletes { file_id, deletes } => {
                    let positions = reader.load_new_positions(&state.schema, &deletes).await;
                    self.files.get_mut(&file_id).unwrap().1 |= positions.unwrap();
                }
                task => panic!("no commit needs {task:?}"),
            }
        }
        self.next_file_id = change.added_file_ids.end;
        self.tracker.apply(&change.tracker_change).unwrap();
        self.files.values().cloned().collect()
    }
}

pub async fn a_load_returns_the_same_state_until_a_commit<T: TestTable>() {
    let mut scenario = Scenario::<T>::start(2).await;
    assert_eq!(scenario.source.get_resolved_address("s3://index"), None);
    let first = scenario.load_state().await;
    assert!(scenario.source.get_resolved_address("s3://index").is_some());
    assert!(Arc::ptr_eq(&first, &scenario.load_state().await));
    first
        .check_file_access(&scenario.reader.storage)
        .await
        .unwrap();

    scenario.replace_files(Vec::new(), 1).await;
    let second = scenario.load_state().await;
    assert_eq!(
        (&first.table_uuid, &first.schema),
        (&second.table_uuid, &second.schema)
    );
    let [parent, child] = [&first, &second].map(|state| state.snapshot.as_ref().unwrap());
    assert_eq!(child.parent_snapshot_id, Some(parent.snapshot_id));
    assert_eq!(child.sequence_number, parent.sequence_number + 1);
    assert_eq!(second.ancestors[0].to_position(), parent.to_position());
}

/// Every source, whenever it was opened, must give a snapshot the same position and manifests.
pub async fn an_index_follows_random_commits_without_a_hold<T: TestTable>() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut scenario = Scenario::<T>::start(700).await;
    let (mut ledger, mut index) = (scenario.create_ledger().await, IndexModel::default());
    for round in 0..20 {
        for _ in 0..random.random_range(1..4) {
            scenario.commit_random_change(random).await;
        }
        assert_eq!(scenario.advance_ledger(&mut ledger).await, None);
        let state = scenario.load_state().await;
        assert!(index.index_state(&scenario.reader, &state).await == scenario.files);
        if round % 7 == 3 {
            scenario.table.expire_snapshots().await;
        }
        let other_source = scenario.table.open_source();
        let other = other_source.load().await.unwrap();
        let [position, other_position] =
            [&state, &other].map(|it| it.snapshot.as_ref().unwrap().to_position());
        assert_eq!(position, other_position);
        assert_eq!(
            scenario.list_manifest_ids(&state).await,
            scenario.list_manifest_ids(&other).await
        );
        assert!(scenario.list_files(&other).await == scenario.files);
        if round % 5 == 4 {
            scenario.source = other_source;
        }
    }
}

pub async fn an_append_changes_few_manifests<T: TestTable>() {
    let mut scenario = Scenario::<T>::start(1000).await;
    for _ in 0..5 {
        scenario.replace_files(Vec::new(), 1000).await;
    }
    let before = scenario
        .list_manifest_ids(&*scenario.load_state().await)
        .await;
    scenario.replace_files(Vec::new(), 1).await;
    let after = scenario
        .list_manifest_ids(&*scenario.load_state().await)
        .await;
    assert!(before.len() >= 6 && (&before - &after).len() <= 1 && (&after - &before).len() <= 2);
}

pub async fn an_earlier_snapshot_keeps_its_files<T: TestTable>() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut scenario = Scenario::<T>::start(5).await;
    let mut expected_files = vec![scenario.files.clone()];
    for _ in 0..45 {
        let paths = Vec::from_iter(scenario.files.keys().cloned().choose(random));
        scenario.replace_files(paths, 1).await;
        expected_files.push(scenario.files.clone());
    }
    let state = scenario.load_state().await;
    assert_eq!(state.iter_history().count(), expected_files.len());
    for (snapshot, expected) in state.iter_history().zip(expected_files.iter().rev()) {
        assert_eq!(
            scenario.list_files(&state.at_snapshot(snapshot)).await,
            *expected
        );
    }
}

/// The second ledger is created after the removal, so only the history shows it that file.
pub async fn a_removed_file_holds_if_it_is_added_again<T: TestTable>() {
    let mut scenario = Scenario::<T>::start(1).await;
    let (earlier_ledger, paths) = (
        scenario.create_ledger().await,
        Vec::from_iter(scenario.files.keys().cloned()),
    );
    scenario.replace_files(paths.clone(), 1).await;
    scenario.replace_files(Vec::new(), 1).await;
    let later_ledger = scenario.create_ledger().await;
    scenario
        .commit_change(Change {
            added_paths: paths.clone(),
            ..Change::default()
        })
        .await;
    scenario.replace_files(paths, 1).await;
    for mut ledger in [earlier_ledger, later_ledger] {
        let hold = scenario.advance_ledger(&mut ledger).await;
        assert!(matches!(hold, Some(Hold::ReaddedFile { .. })), "{hold:?}");
        ledger = ledger
            .accept(&scenario.open_history().await, Policy::Strict)
            .await
            .unwrap();
        assert_eq!(scenario.advance_ledger(&mut ledger).await, None);
    }
}

pub async fn an_expiry_holds_only_if_it_hides_commits<T: TestTable>() {
    let mut scenario = Scenario::<T>::start(1).await;
    let mut ledger = scenario.create_ledger().await;
    for (commit_count, expected_code) in [(0, None), (1, None), (4, Some("gap"))] {
        for _ in 0..commit_count {
            scenario
                .replace_files(scenario.files.keys().cloned().collect(), 1)
                .await;
        }
        scenario.table.expire_snapshots().await;
        let hold = scenario.advance_ledger(&mut ledger).await;
        assert_eq!(hold.map(|hold| hold.get_code()), expected_code);
    }
}

pub async fn a_table_that_is_created_again_has_another_id<T: TestTable>() {
    let mut scenario = Scenario::<T>::start(1).await;
    let (mut ledger, first) = (scenario.create_ledger().await, scenario.load_state().await);
    scenario.table.recreate().await;
    scenario.files.clear();
    scenario.replace_files(Vec::new(), 2).await;
    let second = scenario.load_state().await;
    assert_ne!(first.table_uuid, second.table_uuid);
    assert_eq!(scenario.list_files(&second).await, scenario.files);
    assert_eq!(scenario.advance_ledger(&mut ledger).await, None);
}

//! A minimal index that runs `FileTask`s and answers from their records alone, as the server does.

use std::collections::{BTreeMap, HashMap, HashSet};

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use lakeseek_source::{
    DiffOptions, FieldIds, FileScan, FileTask, FileTracker, TableChange, TableError, TableReader,
    TableState, TrackerChange,
};
use lakeseek_storage::Storage;
use lakeseek_types::{FileId, Key, KeyColumn, KeyDelete, KeySpec};
use roaring::RoaringTreemap;

pub struct IndexModel {
    storage: Storage,
    pub tracker: FileTracker,
    pub options: DiffOptions,
    /// Each file, with the positions that were already deleted when it was indexed.
    files: BTreeMap<FileId, (FileScan, RoaringTreemap)>,
    pub row_deletes: HashSet<(Key, FileId, u64)>,
    key_deletes: HashMap<Key, Vec<KeyDelete>>,
}

impl IndexModel {
    pub fn new(storage: &Storage, key_field_id: i32) -> Self {
        Self {
            storage: storage.clone(),
            tracker: FileTracker::default(),
            options: DiffOptions {
                key: KeySpec::from_field_id(key_field_id),
                next_file_id: 1,
                max_new_file_count: usize::MAX,
            },
            files: BTreeMap::new(),
            row_deletes: HashSet::new(),
            key_deletes: HashMap::new(),
        }
    }

    /// A new reader has no cached delete files that could hide an expired one.
    pub fn create_reader(&self) -> TableReader {
        TableReader::new(self.storage.clone())
    }

    pub async fn plan_change(&self, state: &TableState) -> Result<TableChange, TableError> {
        self.tracker
            .diff(&self.create_reader(), state, self.options)
            .await
    }

    /// Runs one diff and its tasks.
    pub async fn index_change(&mut self, state: &TableState) -> TableChange {
        let change = self.plan_change(state).await.unwrap();
        for file_id in &change.removed_file_ids {
            assert!(self.files.remove(file_id).is_some());
        }
        for task in &change.tasks {
            // Requests carry the delete lists beside the task.
            let mut decoded: FileTask =
                postcard::from_bytes(&postcard::to_stdvec(task).unwrap()).unwrap();
            for (list, sent) in decoded
                .get_delete_lists_mut()
                .into_iter()
                .zip(task.clone().get_delete_lists_mut())
            {
                std::mem::swap(list, sent);
            }
            self.run_task(state, decoded).await.unwrap();
        }
        assert!(
            self.files
                .range(self.options.next_file_id..)
                .map(|(id, _)| *id)
                .eq(change.added_file_ids.clone())
        );
        self.options.next_file_id = change.added_file_ids.end;

        let mut replayed = self.tracker.clone();
        replayed
            .apply(&TrackerChange::decode(&change.tracker_change.encode()).unwrap())
            .unwrap();
        self.tracker.apply(&change.tracker_change).unwrap();
        assert_eq!(
            encode_checkpoint(&replayed),
            encode_checkpoint(&self.tracker)
        );
        assert_eq!(
            self.tracker.get_totals().data_file_count,
            self.files.len() as u64
        );
        change
    }

    pub fn restart_from_checkpoint(&mut self) {
        self.tracker = FileTracker::read_checkpoint(&encode_checkpoint(&self.tracker)[..]).unwrap();
    }

    async fn run_task(&mut self, state: &TableState, task: FileTask) -> Result<(), TableError> {
        let (reader, schema, spec) = (self.create_reader(), &state.schema, self.options.key);
        match task {
            FileTask::IndexFile {
                file_id, mut scan, ..
            } => {
                let deleted = reader.load_deleted_positions(schema, &scan).await?;
                scan.deletes.clear();
                assert!(self.files.insert(file_id, (scan, deleted)).is_none());
            }
            FileTask::ResolveDeletes { file_id, deletes } => {
                assert_eq!(self.files[&file_id].0.file, deletes.scan.file);
                let batches = reader.resolve_row_deletes(schema, spec, &deletes).await?;
                for (key, rows) in batches.try_collect::<Vec<_>>().await?.into_iter().flatten() {
                    self.row_deletes
                        .extend(rows.iter().map(|position| (key.clone(), file_id, position)));
                }
            }
            FileTask::ScanRemovedFile { .. } => unreachable!("a diff plans no such task"),
            FileTask::LoadKeyDeletes {
                file,
                file_id_limit,
            } => {
                let batches = reader.load_key_deletes(schema, spec, &file).await?;
                for key in batches.try_concat().await? {
                    self.key_deletes
                        .entry(key)
                        .or_default()
                        .push(file.to_key_delete(0, file_id_limit));
                }
            }
        }
        Ok(())
    }

    /// Returns the rows of all keys.
    pub async fn read_rows(&self, state: &TableState) -> Vec<RecordBatch> {
        let key_index = state
            .schema
            .field_ids()
            .iter()
            .position(|id| *id == self.options.key.get_leading_id())
            .unwrap();
        let mut batches = Vec::new();
        for (&file_id, (scan, deleted)) in &self.files {
            let record = scan.file.to_file_record(file_id, Default::default());
            let is_live = |key: Key, position| {
                !deleted.contains(position)
                    && !self
                        .key_deletes
                        .get(&key)
                        .into_iter()
                        .flatten()
                        .any(|delete| delete.applies_to(&record))
                    && !self.row_deletes.contains(&(key, file_id, position))
            };
            let mut positions = 0..;
            for batch in scan_files(&self.create_reader(), state, std::slice::from_ref(scan))
                .await
                .unwrap()
            {
                let keys = KeyColumn::new(batch.column(key_index)).unwrap();
                let rows = (0..batch.num_rows()).zip(&mut positions);
                let filter = rows
                    .map(|(row, position)| keys.get(row).map(|key| is_live(key, position)))
                    .collect();
                batches.push(arrow::compute::filter_record_batch(&batch, &filter).unwrap());
            }
        }
        batches
    }
}

pub fn encode_checkpoint(tracker: &FileTracker) -> Vec<u8> {
    let mut bytes = Vec::new();
    tracker.write_checkpoint(&mut bytes).unwrap();
    bytes
}

/// Scans all columns of a snapshot, without an index.
pub async fn scan_table(
    storage: &Storage,
    state: &TableState,
) -> Result<Vec<RecordBatch>, TableError> {
    let reader = TableReader::new(storage.clone());
    scan_files(
        &reader,
        state,
        &lakeseek_source::plan_scan(&reader, state).await?,
    )
    .await
}

async fn scan_files(
    reader: &TableReader,
    state: &TableState,
    scans: &[FileScan],
) -> Result<Vec<RecordBatch>, TableError> {
    let mut batches = Vec::new();
    for scan in scans {
        let stream = reader
            .scan_file(
                &state.schema,
                scan,
                &state.schema.field_ids(),
                FieldIds::Omit,
            )
            .await?;
        batches.extend(stream.try_collect::<Vec<_>>().await?);
    }
    Ok(batches)
}

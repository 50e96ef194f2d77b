//! An Iceberg table in a simulated world, with a model of its rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use lakeseek_iceberg::IcebergSource;
use lakeseek_iceberg::catalog::{Catalog, CatalogConfig};
use lakeseek_layout::commit::{
    EncodedFile, NewFile, SnapshotChange, TableDefinition, TableWriter, Transform,
};
use lakeseek_layout::writer::WriterOptions;
use lakeseek_metadata::ConfiguredDefinition;
use lakeseek_source::TableSource;
use lakeseek_storage::Storage;
use lakeseek_test_support::determinism::run_outside_simulation;
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::{INDEX_STORE, World};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{IndexConfig, IndexLedger, PendingRollback};

pub const INDEX_NAME: &str = "history";
pub const KEY_COUNT: i64 = 40;
/// Nodes read the table's metadata here. Only the writer uses the SQLite catalog, whose threads
/// do not follow simulated time.
pub const CATALOG_URL: &str = "s3://lake/current.metadata.json";
const TABLE_NAME: &str = "ravel.history";
const ROWS_PER_KEY: usize = 3;

/// A key and a time. No two rows have the same time.
pub type Row = (i64, i64);

#[derive(Clone, Default)]
pub struct SnapshotModel {
    pub snapshot_id: Option<i64>,
    /// By data file and position. A deleted row is `None`.
    pub rows: BTreeMap<String, Vec<Option<Row>>>,
    /// The rows of its ancestors that it does not have.
    pub removed_rows: Vec<Row>,
    last_delete: Option<DeleteModel>,
}

/// A delete file, and the rows that no earlier one had removed.
#[derive(Clone)]
struct DeleteModel {
    path: String,
    /// Each row with its data file and position.
    rows: Vec<(String, usize, Row)>,
}

impl SnapshotModel {
    pub fn get_last_delete_path(&self) -> &str {
        &self.last_delete.as_ref().unwrap().path
    }

    pub fn list_rows(&self, key: i64) -> Vec<Row> {
        let rows = self.rows.values().flatten().flatten().copied();
        let mut rows = Vec::from_iter(rows.filter(|row| row.0 == key));
        rows.sort_unstable();
        rows
    }
}

#[derive(Clone, Deserialize)]
pub struct TestConfig {
    pub index_store: String,
    pub catalogs: BTreeMap<String, CatalogConfig>,
    pub indexes: Vec<IndexConfig>,
    pub reindexed_bytes_per_slot: Option<u64>,
    pub purge_deadline: Option<Duration>,
    pub min_overlapping_cost_bytes: Option<u64>,
}

impl TestConfig {
    pub fn build_definition(&self) -> ConfiguredDefinition {
        let index = &self.indexes[0];
        ConfiguredDefinition {
            catalog: None,
            table: index.metadata_location.clone().unwrap(),
            reference: index.get_reference().into(),
            key_columns: index.key_columns.clone(),
            order_column: index.order_column.clone(),
            sum_columns: index.sum_columns.clone(),
            included_columns: index.included_columns.clone(),
        }
    }
}

pub fn open_source(storage: &Storage) -> Arc<dyn TableSource> {
    Arc::new(IcebergSource::from_metadata_file(
        storage.clone(),
        CATALOG_URL,
        None,
    ))
}

pub struct TestTable {
    pub world: Arc<World>,
    directory: TempDir,
    pub storage: Storage,
    pub config: TestConfig,
    writer: TableWriter,
    pub model: SnapshotModel,
    /// Every data file that was written, with its rows.
    data_files: BTreeMap<String, (NewFile, Vec<Row>)>,
    catalog: Catalog,
    next_time: i64,
}

impl TestTable {
    pub async fn create() -> Self {
        Self::create_in(World::start(0)).await
    }

    pub async fn create_in(world: Arc<World>) -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path().display();
        let config: TestConfig = toml::from_str(&format!(
            r#"index_store = "{INDEX_STORE}"
               catalogs.lake = {{ type = "sql", uri = "sqlite:///{root}/catalog.db" }}
               [[indexes]]
               name = "{INDEX_NAME}"
               metadata_location = "{CATALOG_URL}"
               key_column = "id"
               order_column = "time""#
        ))
        .unwrap();
        let storage = world.open_storage();
        let catalog = Catalog::connect("lake", &config.catalogs["lake"], storage.clone());
        let catalog = run_outside_simulation(catalog).unwrap();
        let writer = run_outside_simulation(create_table(&catalog, "s3://lake/table".into(), None));
        let table = Self {
            world,
            directory,
            storage,
            config,
            writer,
            model: SnapshotModel::default(),
            data_files: BTreeMap::new(),
            catalog,
            next_time: 0,
        };
        table.publish_metadata().await;
        table.open_ledger().reserve().await.unwrap();
        table
    }

    pub fn open_ledger(&self) -> IndexLedger {
        let (config, definition) = (&self.config, self.config.build_definition());
        IndexLedger::new(
            &self.storage,
            &config.index_store,
            &definition,
            &config.indexes[0],
        )
    }

    /// Does what `lakeseek format` does. That fails until a node has replaced a corrupt head.
    pub async fn format_store(&self) {
        let ledger = self.open_ledger();
        wait_until("the store is formatted", async || {
            ledger.create(&*open_source(&self.storage)).await.is_ok()
        })
        .await;
    }

    /// Sets the delay of the nodes' requests for the URLs that start with `prefix`.
    pub fn delay_reads(&self, prefix: &str, delay: Duration) {
        let slow_prefixes = &mut self.world.conditions.lock().slow_prefixes;
        slow_prefixes.retain(|(other, _)| other != prefix);
        slow_prefixes.push((prefix.into(), delay));
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.directory.path().join(node.to_string())
    }

    pub async fn recreate(&mut self) {
        self.recreate_with_buckets(None).await;
    }

    pub async fn recreate_with_buckets(&mut self, bucket_count: Option<u32>) {
        run_outside_simulation(self.catalog.drop_table(TABLE_NAME)).unwrap();
        let location = format!("{}-recreated", self.writer.metadata().location());
        self.writer = run_outside_simulation(create_table(&self.catalog, location, bucket_count));
        self.model = SnapshotModel::default();
        self.publish_metadata().await;
    }

    /// Commits `file_count` files that each hold rows of all `keys`, and returns their paths.
    pub async fn append_files(&mut self, file_count: usize, keys: Range<i64>) -> Vec<String> {
        self.replace_files(&[], file_count, keys).await
    }

    pub async fn replace_files(
        &mut self,
        removed_paths: &[String],
        file_count: usize,
        keys: Range<i64>,
    ) -> Vec<String> {
        let mut files = Vec::new();
        for _ in 0..file_count {
            let keys = keys.clone().flat_map(|key| [key; ROWS_PER_KEY]);
            let rows = Vec::from_iter(keys.zip(self.next_time..));
            self.next_time += rows.len() as i64;
            files.push(self.write_data_file(rows).await);
        }
        let rows = self.take_rows(removed_paths);
        self.model.removed_rows.extend(rows);
        self.commit_files(removed_paths, files).await
    }

    /// Rewrites the live rows of `paths` into one file.
    pub async fn compact_files(&mut self, paths: &[String]) {
        let mut files = Vec::new();
        let mut rows = self.take_rows(paths);
        rows.sort_unstable();
        if !rows.is_empty() {
            files.push(self.write_data_file(rows).await);
        }
        self.commit_files(paths, files).await;
    }

    fn take_rows(&mut self, paths: &[String]) -> Vec<Row> {
        let files = paths.iter().filter_map(|path| self.model.rows.remove(path));
        files.flatten().flatten().collect()
    }

    pub async fn commit_files(
        &mut self,
        removed_paths: &[String],
        files: Vec<NewFile>,
    ) -> Vec<String> {
        let change = SnapshotChange {
            removed_paths: removed_paths.to_vec(),
            ..SnapshotChange::from_added_files(files)
        };
        self.commit_change(&change).await;
        change
            .added_files
            .into_iter()
            .map(|file| file.path)
            .collect()
    }

    pub async fn delete_positions(&mut self, path: &str, positions: &[u64]) {
        let file =
            EncodedFile::from_position_deletes(positions.iter().map(|position| (path, *position)));
        self.commit_delete_file(file.unwrap(), |row_path, position, _| {
            row_path == path && positions.contains(&(position as u64))
        })
        .await;
    }

    /// Commits an equality delete on the key (column 0) or the time (column 1).
    pub async fn delete_equal(&mut self, column: usize, value: i64) {
        let rows = self
            .build_batch(&[(value, value)])
            .project(&[column])
            .unwrap();
        let file = EncodedFile::from_equality_deletes(&rows).unwrap();
        self.commit_delete_file(file, |_, _, (key, time)| [key, time][column] == value)
            .await;
    }

    /// Removes the newest delete file, if that restores a row. Returns whether it did.
    pub async fn drop_last_delete(&mut self) -> bool {
        let Some(DeleteModel { path, mut rows }) = self.model.last_delete.take() else {
            return false;
        };
        rows.retain(|(path, ..)| self.model.rows.contains_key(path));
        for (path, position, row) in &rows {
            self.model.rows.get_mut(path).unwrap()[*position] = Some(*row);
            self.model.removed_rows.retain(|removed| removed != row);
        }
        if !rows.is_empty() {
            self.commit_files(&[path], Vec::new()).await;
        }
        !rows.is_empty()
    }

    /// Lists the data files that still exist, and of which the table has no row.
    pub async fn list_removed_files(&self) -> Vec<String> {
        let live_rows = Vec::from_iter(self.model.rows.values().flatten().flatten());
        let objects = self.storage.list("s3://lake/table").await.unwrap();
        let mut paths = Vec::from_iter(objects.into_iter().map(|object| object.url));
        paths.retain(|path| {
            let file = self.data_files.get(path);
            !self.model.rows.contains_key(path)
                && file.is_some_and(|(_, rows)| rows.iter().all(|row| !live_rows.contains(&row)))
        });
        paths
    }

    pub async fn add_file_again(&mut self, path: &str) {
        let (file, rows) = self.data_files[path].clone();
        self.model.removed_rows.retain(|row| !rows.contains(row));
        self.model.last_delete = None;
        let rows = rows.into_iter().map(Some).collect();
        self.model.rows.insert(path.into(), rows);
        self.commit_files(&[], vec![file]).await;
    }

    pub async fn roll_back(&mut self, target: &SnapshotModel) {
        self.update_metadata(json!([{"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": target.snapshot_id}])).await;
        self.model = target.clone();
    }

    pub async fn find_rollback(&self) -> Option<PendingRollback> {
        let config = &self.config;
        PendingRollback::find(
            &config.index_store,
            &config.build_definition(),
            &*open_source(&self.storage),
            &config.indexes[0],
            &self.storage,
        )
        .await
        .unwrap()
    }

    pub async fn rename_key_column(&mut self, name: &str) {
        self.update_columns(|columns| columns[0]["name"] = name.into())
            .await;
    }

    pub async fn update_columns(&mut self, update: impl FnOnce(&mut Vec<Value>)) {
        let mut schema = serde_json::to_value(self.writer.metadata().current_schema()).unwrap();
        update(schema["fields"].as_array_mut().unwrap());
        self.update_metadata(json!([{"action": "add-schema", "schema": schema}, {"action": "set-current-schema", "schema-id": -1}])).await;
    }

    /// Lists the URLs of the index objects that contain `pattern`.
    pub async fn list_index_objects(&self, pattern: &str) -> Vec<String> {
        let objects = self.storage.list(&format!("{INDEX_STORE}/indexes")).await;
        let urls = objects.unwrap().into_iter().map(|object| object.url);
        urls.filter(|url| url.contains(pattern)).collect()
    }

    /// Expires all snapshots but the current one.
    pub async fn expire_snapshots(&mut self) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        run_outside_simulation(self.writer.expire_snapshots(Duration::ZERO)).unwrap();
        self.publish_metadata().await;
    }

    pub async fn delete_old_metadata_files(&self) {
        for entry in self.writer.metadata().metadata_log() {
            self.storage.delete(&entry.metadata_file).await.unwrap();
        }
    }

    async fn update_metadata(&mut self, updates: Value) {
        let updates = serde_json::from_value(updates).unwrap();
        let update = self.writer.try_update_metadata(Vec::new(), updates);
        assert!(run_outside_simulation(update).unwrap());
        self.publish_metadata().await;
    }

    async fn publish_metadata(&self) {
        let metadata = self.storage.get(self.writer.metadata_location()).await;
        self.storage
            .put(CATALOG_URL, metadata.unwrap())
            .await
            .unwrap();
    }

    fn build_batch(&self, rows: &[(i64, i64)]) -> RecordBatch {
        let (keys, times): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
        let columns = [keys, times].map(|values| Arc::new(Int64Array::from(values)) as ArrayRef);
        RecordBatch::try_new(self.writer.arrow_schema().unwrap(), columns.into()).unwrap()
    }

    pub async fn write_data_file(&mut self, rows: Vec<Row>) -> NewFile {
        self.write_named_file(rows, None).await
    }

    /// Without a `name`, the file does not look like one that lakeseek wrote.
    pub async fn write_named_file(&mut self, rows: Vec<Row>, name: Option<String>) -> NewFile {
        let encoded = EncodedFile::from_rows(
            &self.build_batch(&rows),
            &WriterOptions::new("id", Some("time")),
        );
        let file = match name {
            Some(name) => {
                let path = format!("{}/{name}", self.writer.get_data_directory());
                encoded.unwrap().upload(&self.storage, path).await.unwrap()
            }
            None => self.writer.upload_file(encoded.unwrap()).await.unwrap(),
        };
        self.data_files
            .insert(file.path.clone(), (file.clone(), rows.clone()));
        self.model
            .rows
            .insert(file.path.clone(), rows.into_iter().map(Some).collect());
        file
    }

    /// `is_deleted` takes a row's data file, position and values.
    async fn commit_delete_file(
        &mut self,
        file: EncodedFile,
        is_deleted: impl Fn(&str, usize, Row) -> bool,
    ) {
        let file = self.writer.upload_file(file).await.unwrap();
        let mut rows = Vec::new();
        for (path, slots) in &mut self.model.rows {
            for (position, slot) in slots.iter_mut().enumerate() {
                let row = slot.take_if(|row| is_deleted(path, position, *row));
                rows.extend(row.map(|row| (path.clone(), position, row)));
            }
        }
        let (model, path) = (&mut self.model, file.path.clone());
        model.removed_rows.extend(rows.iter().map(|(.., row)| row));
        model.last_delete = Some(DeleteModel { path, rows });
        self.commit_change(&SnapshotChange::from_added_files(vec![file]))
            .await;
    }

    async fn commit_change(&mut self, change: &SnapshotChange) {
        let snapshot = run_outside_simulation(self.writer.commit(change));
        self.model.snapshot_id = Some(snapshot.unwrap().snapshot_id);
        self.publish_metadata().await;
    }
}

async fn create_table(
    catalog: &Catalog,
    location: String,
    bucket_count: Option<u32>,
) -> TableWriter {
    let schema = Schema::new(Vec::from(
        ["id", "time"].map(|name| Field::new(name, DataType::Int64, false)),
    ));
    let mut definition = TableDefinition::new(location, schema.into());
    let field = bucket_count.map(|count| ("id".into(), Transform::Bucket(count)));
    definition.partition_fields.extend(field);
    let table = TableWriter::create(catalog, TABLE_NAME, definition);
    table.await.unwrap()
}

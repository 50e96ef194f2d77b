//! A table whose metadata is in memory. It is the least that a format has to implement.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use lakeseek_source::inventory::{MetadataContent, MetadataSearcher, ObjectKind};
use lakeseek_source::manifest::{ManifestEntry, ManifestFile, probe_file_access};
use lakeseek_source::table::{History, HistoryPredicate, ManifestSource, ManifestStream};
use lakeseek_source::{
    DataFile, DeleteKind, Field, FieldType, Partition, Snapshot, TableError, TableFormat,
    TableSchema, TableSource, TableState,
};
use lakeseek_storage::{Storage, StorageError};
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::{Change, FILE_RECORD_COUNT, FILE_SIZE_BYTES, LOCATION, TestTable};

/// The files of one commit that are still live, with their deleted positions.
#[derive(Clone, Debug)]
struct FileGroup {
    /// That of the data files' manifest. The manifest of the deletes has its complement.
    id: u128,
    files: BTreeMap<String, RoaringTreemap>,
}

/// The groups of each retained snapshot. Its id is its sequence number.
#[derive(Clone, Debug, Default)]
struct MemoryFormat(BTreeMap<i64, Vec<Arc<FileGroup>>>);

pub struct MemoryTable {
    table_id: u128,
    format: MemoryFormat,
    state: Arc<Mutex<Arc<TableState>>>,
}

struct MemorySource {
    state: Arc<Mutex<Arc<TableState>>>,
    is_loaded: AtomicBool,
}

#[async_trait]
impl TableSource for MemorySource {
    async fn load(&self) -> Result<Arc<TableState>, TableError> {
        self.is_loaded.store(true, Ordering::Relaxed);
        Ok(self.state.lock().clone())
    }

    fn get_resolved_address(&self, _: &str) -> Option<String> {
        self.is_loaded
            .load(Ordering::Relaxed)
            .then(|| LOCATION.into())
    }
}

#[async_trait]
impl TestTable for MemoryTable {
    async fn create(_: &Storage) -> Self {
        let format = MemoryFormat::default();
        Self {
            table_id: 0,
            state: Arc::new(format.build_state(0).into()),
            format,
        }
    }

    async fn recreate(&mut self) {
        (self.table_id, self.format) = (self.table_id + 1, MemoryFormat::default());
        *self.state.lock() = self.format.build_state(self.table_id);
    }

    fn open_source(&self) -> Arc<dyn TableSource> {
        Arc::new(MemorySource {
            state: self.state.clone(),
            is_loaded: false.into(),
        })
    }

    async fn commit_change(&mut self, change: Change) {
        let parent = self.format.0.last_key_value();
        let (snapshot_id, mut groups) =
            parent.map_or((1, Vec::new()), |(id, groups)| (id + 1, groups.clone()));
        let added = change.added_paths.into_iter();
        let files = added.map(|path| (path, RoaringTreemap::new())).collect();
        groups.push(FileGroup { id: 0, files }.into());
        for (index, group) in groups.iter_mut().enumerate() {
            let mut files = group.files.clone();
            files.retain(|path, _| !change.removed_paths.contains(path));
            for (path, positions) in &change.deleted_positions {
                files
                    .entry(path.clone())
                    .and_modify(|deleted| *deleted |= positions);
            }
            if group.id == 0 || files != group.files {
                let id = self.table_id << 96 | (snapshot_id as u128) << 32 | index as u128;
                *group = FileGroup { id, files }.into();
            }
        }
        self.format.0.insert(snapshot_id, groups);
        *self.state.lock() = self.format.build_state(self.table_id);
    }

    async fn expire_snapshots(&mut self) {
        self.format.0 = self.format.0.pop_last().into_iter().collect();
        *self.state.lock() = self.format.build_state(self.table_id);
    }
}

impl MemoryFormat {
    fn build_state(&self, table_id: u128) -> Arc<TableState> {
        let mut snapshots = self.0.keys().rev().map(|id| Snapshot {
            snapshot_id: *id,
            parent_snapshot_id: (*id > 1).then_some(id - 1),
            sequence_number: *id,
            timestamp_ms: *id,
            manifests: ManifestSource::Derived,
            ..Snapshot::default()
        });
        Arc::new(TableState {
            format: Arc::new(self.clone()),
            metadata_location: format!("{LOCATION}/metadata"),
            table_uuid: table_id.to_string(),
            locations: vec![LOCATION.into()],
            layout_properties: HashMap::new(),
            reference: "main".into(),
            format_version: 1,
            schema: TableSchema::new(0, vec![Field::optional(1, "id", FieldType::Long)]).into(),
            column_comments: Default::default(),
            field_ids_by_name: Arc::new([("id".into(), vec![1])].into()),
            changed_types: Arc::default(),
            snapshot: snapshots.next(),
            ancestors: snapshots.collect(),
            other_snapshots: Vec::new(),
            snapshot_log: Vec::new(),
            last_sequence_number: None,
            previous_metadata_locations: Vec::new(),
            snapshot_retention: Duration::MAX,
            partition_specs: Arc::new([(0, Vec::new())].into()),
            default_spec_id: 0,
            location: Some(LOCATION.into()),
            references: BTreeMap::new(),
            bucket_view: None,
        })
    }
}

impl FileGroup {
    fn list_entries(&self, holds_deletes: bool) -> Vec<ManifestEntry> {
        let build_entry = |(path, positions): (&String, &RoaringTreemap)| {
            let mut entry = ManifestEntry::new(DataFile {
                path: path.as_str().into(),
                size_bytes: FILE_SIZE_BYTES,
                record_count: FILE_RECORD_COUNT,
                sequence_number: 1,
                partition_values: Partition::default().encode(),
            });
            if holds_deletes {
                entry.file.record_count = positions.len();
                entry.delete_kind = Some(DeleteKind::from_positions(positions));
                entry.referenced_path = Some(path.clone());
            }
            (entry.file.record_count > 0).then_some(entry)
        };
        self.files.iter().filter_map(build_entry).collect()
    }
}

#[async_trait]
impl TableFormat for MemoryFormat {
    fn get_name(&self) -> &'static str {
        "Memory"
    }

    async fn list_manifests(
        &self,
        _: &Storage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>, TableError> {
        let groups = self.0.get(&snapshot.snapshot_id).ok_or_else(|| {
            let url = format!("snapshot {}", snapshot.snapshot_id);
            TableError::storage(LOCATION, StorageError::NotFound { url })
        })?;
        let mut manifests = Vec::new();
        for group in groups {
            let has_deletes = group.files.values().any(|positions| !positions.is_empty());
            let kinds = [
                Some((group.id, false)),
                has_deletes.then_some((!group.id, true)),
            ];
            manifests.extend(
                kinds
                    .into_iter()
                    .flatten()
                    .map(|(id, holds_deletes)| ManifestFile {
                        id,
                        holds_deletes,
                        content: Some(group.clone()),
                        ..ManifestFile::default()
                    }),
            );
        }
        Ok(manifests)
    }

    fn stream_manifests(
        &self,
        _: &Storage,
        _: &TableState,
        manifests: Vec<ManifestFile>,
        _: Vec<i32>,
    ) -> ManifestStream {
        let read_manifest = |manifest: ManifestFile| {
            let entries = manifest
                .get_content::<FileGroup>()
                .list_entries(manifest.holds_deletes);
            Ok((manifest, entries))
        };
        stream::iter(manifests).map(read_manifest).boxed()
    }

    async fn load_history(
        &self,
        _: &Storage,
        state: &TableState,
        _: HistoryPredicate<'_>,
    ) -> Result<(History, HashMap<i64, Snapshot>), TableError> {
        let mut history = History::default();
        for snapshot in state.iter_history() {
            history.add_parent(snapshot, &state.metadata_location);
        }
        Ok((history, HashMap::new()))
    }

    async fn check_file_access(&self, storage: &Storage, _: &TableState) -> Result<(), TableError> {
        let groups = self.0.values().next_back().into_iter().flatten();
        let paths = groups.flat_map(|group| group.files.keys());
        let (paths, mut first_error) = (paths.map(|path| path.as_str().into()).collect(), None);
        match probe_file_access(storage, paths, &mut first_error).await? {
            true => Ok(()),
            false => first_error.map_or(Ok(()), Err),
        }
    }

    fn classify_object(&self, _: &str) -> Option<ObjectKind> {
        None
    }

    async fn search_metadata_file(
        &self,
        _: &MetadataSearcher,
        url: &str,
    ) -> Result<MetadataContent, TableError> {
        Err(TableError::corrupt(url, "the table stores no metadata"))
    }
}

//! Finds the indexed files whose records can differ from those of a new index, from the table's
//! manifests and footers.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_parquet::{
    DecodeError, FileScanner, FileSchema, OtherFormat, ScanError, StorageSource,
};
use lakeseek_storage::Storage;
use lakeseek_types::{FileId, KeySpec};

use super::FileTracker;
use super::delete_index::DeleteIndex;
use super::guessed_values::GuessedFields;
use super::state::{DeleteManifest, FileIdentity, TrackedDelete, TrackedManifest};
use crate::manifest::{ManifestEntry, ManifestFile};
use crate::schema::get_leaf;
use crate::{
    DataFile, DeleteFile, Field, FileExtent, TableError, TableReader, TableSchema, TableState,
};

const FOOTER_CONCURRENCY: usize = 128;

type ListedEntry = (FileId, ManifestEntry, Arc<ManifestFile>);

/// What an index has stored of each file, and why that may be wrong.
pub struct Inspection<'a> {
    pub cause: InspectionCause<'a>,
    pub key: KeySpec,
    pub order_field_id: Option<i32>,
    /// All columns and members whose values are in the index.
    pub stored_field_ids: Vec<i32>,
}

#[derive(Clone, Copy)]
pub enum InspectionCause<'a> {
    /// The files were indexed under the name mapping of this schema.
    MappingChange(&'a TableSchema),
    /// Release 0.4.0, or an earlier one, may have indexed the files, and guessed a column's values.
    GuessedValues,
    /// The files are to be indexed again. Only the unreadable ones are suspect.
    Repair,
}

pub struct InspectedFile {
    pub file_id: FileId,
    pub file: DataFile,
    /// Set if the file's records may be wrong.
    pub suspect_extent: Option<FileExtent>,
    /// Why its footer is unreadable.
    pub read_error: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Footer<'a> {
    Data(&'a DataFile),
    Deletes(&'a DeleteFile),
}

struct Inspector<'a> {
    tracker: &'a FileTracker,
    reader: &'a TableReader,
    table: &'a TableState,
    inspection: &'a Inspection<'a>,
    stored_schemas: &'a HashMap<Arc<str>, Vec<u8>>,
    manifests: Vec<ManifestFile>,
    /// The paths of the fields that tracked equality deletes compare.
    equality_paths: Vec<Field>,
    /// The stored columns and `equality_paths`.
    fields: Vec<Field>,
}

impl FileTracker {
    /// Returns false if the change from `previous` to `schema` needs no inspection.
    pub fn may_remap_files(
        &self,
        schema: &TableSchema,
        previous: &TableSchema,
        stored_field_ids: &[i32],
    ) -> bool {
        schema.may_remap_fields(previous, &self.list_used_fields(schema, stored_field_ids))
    }

    /// Returns `table` at the tracked snapshot, or `None` if that has expired.
    pub fn select_tracked_snapshot(&self, table: &TableState) -> Option<TableState> {
        let snapshot = table.find_snapshot(self.header.snapshot?.snapshot_id)?;
        Some(table.at_snapshot(snapshot))
    }

    /// Inspects those of the ascending `file_ids` that a diff against `table` would keep, and returns
    /// them in that order. `stored_schemas` are physical schemas by path, for files that the store
    /// no longer returns.
    pub async fn inspect_files(
        &self,
        reader: &TableReader,
        table: &TableState,
        inspection: &Inspection<'_>,
        file_ids: &[FileId],
        stored_schemas: &HashMap<Arc<str>, Vec<u8>>,
    ) -> Result<Vec<InspectedFile>, TableError> {
        let inspector = Inspector {
            tracker: self,
            reader,
            table,
            inspection,
            stored_schemas,
            manifests: table
                .list_manifests(&reader.storage, table.snapshot.as_ref())
                .await?,
            equality_paths: self.list_used_fields(&table.schema, &[]),
            fields: self.list_used_fields(&table.schema, &inspection.stored_field_ids),
        };
        inspector.inspect_files(file_ids).await
    }

    /// Returns the entries of those of the ascending `file_ids` that `table` has, in that order,
    /// each with its manifest and the bounds of `field_ids`.
    pub async fn find_entries(
        &self,
        reader: &TableReader,
        table: &TableState,
        file_ids: &[FileId],
        field_ids: &[i32],
    ) -> Result<Vec<ListedEntry>, TableError> {
        let storage = &reader.storage;
        let manifests = table
            .list_manifests(storage, table.snapshot.as_ref())
            .await?;
        self.load_listed_entries(storage, table, &manifests, file_ids, field_ids)
            .await
    }

    /// Returns the entries of the ascending `file_ids`, with the bounds of `field_ids`. Also searches
    /// the untracked ones of `manifests`, to which a rewrite may have moved the files.
    pub(super) async fn load_entries(
        &self,
        storage: &Storage,
        table: &TableState,
        manifests: &[ManifestFile],
        file_ids: &[FileId],
        field_ids: &[i32],
    ) -> Result<Vec<(FileId, ManifestEntry)>, TableError> {
        let load = self.load_listed_entries(storage, table, manifests, file_ids, field_ids);
        let entries = load.await?.into_iter();
        Ok(entries
            .map(|(file_id, entry, _)| (file_id, entry))
            .collect())
    }

    async fn load_listed_entries(
        &self,
        storage: &Storage,
        table: &TableState,
        manifests: &[ManifestFile],
        file_ids: &[FileId],
        field_ids: &[i32],
    ) -> Result<Vec<ListedEntry>, TableError> {
        let (mut ids_by_identity, mut manifest_ids) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for (manifest_id, manifest) in &self.manifests {
            let files = manifest
                .as_data()
                .into_iter()
                .flat_map(|manifest| &manifest.files);
            for file in files.filter(|file| file_ids.binary_search(&file.id).is_ok()) {
                ids_by_identity
                    .entry(file.identity)
                    .or_default()
                    .push(file.id);
                manifest_ids.insert(manifest_id);
            }
        }
        let mut manifests = manifests.to_vec();
        let is_tracked = |manifest: &ManifestFile| self.manifests.contains_key(&manifest.id);
        manifests.retain(|manifest| {
            !manifest.holds_deletes
                && (manifest_ids.contains(&manifest.id) || !is_tracked(manifest))
        });
        manifests.sort_by_key(|manifest| !is_tracked(manifest));
        let mut loads = table.stream_manifests(storage, manifests, field_ids.to_vec());
        let mut selected = Vec::new();
        while selected.len() < file_ids.len()
            && let Some((manifest, entries)) = loads.try_next().await?
        {
            let manifest = Arc::new(manifest);
            selected.extend(entries.into_iter().filter_map(|entry| {
                let file_ids = ids_by_identity.get_mut(&FileIdentity::from_entry(&entry))?;
                Some((file_ids.pop()?, entry, manifest.clone()))
            }));
        }
        selected.sort_unstable_by_key(|(file_id, ..)| *file_id);
        Ok(selected)
    }

    fn iter_delete_manifests(&self) -> impl Iterator<Item = &Arc<DeleteManifest>> {
        self.manifests
            .values()
            .filter_map(TrackedManifest::as_deletes)
    }

    /// Lists the columns `stored_field_ids`, and the paths that tracked equality deletes compare.
    fn list_used_fields(&self, schema: &TableSchema, stored_field_ids: &[i32]) -> Vec<Field> {
        let samples = self
            .iter_delete_manifests()
            .flat_map(|manifest| &manifest.equality_samples);
        let field_ids = samples.flat_map(|file| file.equality_field_ids().unwrap_or_default());
        let paths = BTreeSet::from_iter(field_ids)
            .into_iter()
            .filter_map(|id| schema.find_leaf_path(*id).ok());
        let columns = stored_field_ids.iter().filter_map(|id| {
            schema
                .find_by_id(*id)
                .cloned()
                .or_else(|| schema.find_member_path(*id))
        });
        columns.chain(paths).collect()
    }
}

impl Inspector<'_> {
    async fn inspect_files(&self, file_ids: &[FileId]) -> Result<Vec<InspectedFile>, TableError> {
        let Inspection {
            key,
            order_field_id,
            ..
        } = *self.inspection;
        let (tracker, storage) = (self.tracker, &self.reader.storage);
        let field_ids = Vec::from_iter(order_field_id.into_iter().chain([key.get_leading_id()]));
        let load = tracker.load_entries(storage, self.table, &self.manifests, file_ids, &field_ids);
        let entries = load.await?;
        let is_repair = matches!(self.inspection.cause, InspectionCause::Repair);
        let deletes = DeleteIndex::new(tracker.iter_deletes().filter(|_| !is_repair));
        let mut footers = HashMap::new();
        for (_, ManifestEntry { file, .. }) in &entries {
            let deletes = deletes.find_deletes(file);
            if matches!(self.inspection.cause, InspectionCause::GuessedValues) {
                let fields = GuessedFields::find(&self.table.schema, &self.fields, file, &deletes);
                footers.extend(fields.map(|fields| (Footer::Data(file), Some(fields))));
                continue;
            }
            footers.insert(Footer::Data(file), None);
            let files = deletes.into_iter().map(|it| &*it.file);
            footers.extend(
                files
                    .filter(|file| file.equality_field_ids().is_some())
                    .map(|file| (Footer::Deletes(file), None)),
            );
        }
        let checks = footers.iter();
        let checks = Vec::from_iter(checks.map(|it| self.check_footer(*it.0, it.1.as_ref())));
        let checks = stream::iter(checks).buffer_unordered(FOOTER_CONCURRENCY);
        let paths: Vec<_> = checks.try_collect().await?;
        let suspect_paths: HashMap<_, _> = paths.into_iter().flatten().collect();
        let is_suspect = |ManifestEntry { file, .. }: &ManifestEntry| {
            let is_misread =
                |delete: &&TrackedDelete| suspect_paths.contains_key(&delete.file.path);
            suspect_paths.contains_key(&file.path)
                || deletes.find_deletes(file).iter().any(is_misread)
        };
        let files = entries.into_iter().map(|(file_id, entry)| InspectedFile {
            file_id,
            suspect_extent: is_suspect(&entry).then(|| {
                let partition = &entry.file.partition_values;
                self.table
                    .build_extent(key, order_field_id, &entry.bounds, partition)
            }),
            read_error: suspect_paths.get(&entry.file.path).cloned().flatten(),
            file: entry.file,
        });
        Ok(files.collect())
    }

    /// Returns the file's path if it may have been misread, or with the error if it is unreadable.
    async fn check_footer(
        &self,
        footer: Footer<'_>,
        guessed_fields: Option<&GuessedFields>,
    ) -> Result<Option<(Arc<str>, Option<String>)>, TableError> {
        let (path, size_bytes) = match footer {
            Footer::Data(file) => (&file.path, Some(file.size_bytes)),
            Footer::Deletes(file) => (&file.path, None),
        };
        let source = StorageSource::new(&self.reader.storage, path);
        let get_schema = |scanner: FileScanner| scanner.file_schema().clone();
        let file_schema = match FileScanner::inspect_footer(source, size_bytes, get_schema).await {
            // No name mapping applies to these.
            Err(ScanError::Decode {
                cause: DecodeError::NotParquet(OtherFormat::Avro),
                ..
            }) => return Ok(None),
            result => match result.map_err(TableError::from) {
                Err(error) if error.get_unreadable_file().is_some() => {
                    let is_corrupt = error.get_storage_error().is_none();
                    let stored = self.stored_schemas.get(path).filter(|_| !is_corrupt);
                    let Some(Ok(file_schema)) = stored.map(|bytes| FileSchema::parse(bytes)) else {
                        return Ok(Some((path.clone(), Some(error.to_string()))));
                    };
                    file_schema
                }
                result => result?,
            },
        };
        let (schema, file_schema) = (
            &self.table.schema,
            file_schema.with_raw_values().arrow_schema(),
        );
        if let (Footer::Data(file), Some(fields)) = (footer, guessed_fields) {
            let comparison = fields.may_differ(self.reader, schema, file, &file_schema);
            return Ok(Box::pin(comparison).await?.then(|| (path.clone(), None)));
        }
        let InspectionCause::MappingChange(previous) = self.inspection.cause else {
            return Ok(None);
        };
        let fields = match footer {
            Footer::Data(_) => self.fields.clone(),
            Footer::Deletes(file) => {
                let field_ids = file.equality_field_ids().unwrap_or_default();
                let mut paths = self.equality_paths.clone();
                paths.retain(|path| field_ids.contains(&get_leaf(path).id));
                paths
            }
        };
        let is_suspect = schema.remaps_file(previous, &fields, &file_schema);
        Ok(is_suspect.then(|| (path.clone(), None)))
    }
}

//! Reads, through the kernel, the actions of single commits and the live files of a version.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::actions::{Metadata, get_commit_schema};
use delta_kernel::arrow::array::{Array, AsArray, RecordBatch, StructArray};
use delta_kernel::arrow::datatypes::{Int32Type, Int64Type};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::scan::state::Stats;
use delta_kernel::{
    EngineData, FileDataReadResultIterator, KernelError, KernelResult, Snapshot, Version,
};
use lakeseek_source::TableError;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::definition::TableDefinition;
use crate::engine::{LogEngine, LogError};
use crate::log::{DeltaLog, KERNEL_ROOT};

/// The members of `operationMetrics` that count at most the `remove` actions, in Spark, Sail and
/// delta-rs. They omit the files that only get another deletion vector.
const REMOVAL_METRICS: [&str; 5] = [
    "numRemovedFiles",
    "numTargetFilesRemoved",
    "num_removed_files",
    "num_target_files_removed",
    "numFilesRemoved",
];

/// Those that count at most the `add` and `cdc` actions. Spark's `numFiles` can exceed them.
const ADDITION_METRICS: [&str; 5] = [
    "numAddedFiles",
    "numTargetFilesAdded",
    "num_added_files",
    "num_target_files_added",
    "numFilesAdded",
];

/// The physical name and the value of each partition column.
pub(crate) type PartitionTexts = Vec<(String, Option<String>)>;

/// The fields of an `add` action that lakeseek needs. A `remove` has only `path` and `vector`.
#[derive(Default)]
pub(crate) struct FileAction {
    /// Decoded and absolute, because writers escape one path in different ways.
    pub path: String,
    pub vector: Option<DeletionVectorDescriptor>,
    pub size_bytes: u64,
    /// By the writer's clock.
    pub modification_time_ms: i64,
    /// Zero if the writer has recorded none.
    pub record_count: u64,
    /// Sorted.
    pub partition_values: PartitionTexts,
}

impl FileAction {
    /// A `remove` applies to the `add` with the same path and the same deletion vector.
    pub fn hash_identity(&self) -> u64 {
        let path_hash = xxh3_64(self.path.as_bytes());
        self.vector.as_ref().map_or(path_hash, |it| {
            let id = format!(
                "{}{}@{:?}",
                it.storage_type, it.path_or_inline_dv, it.offset
            );
            xxh3_64_with_seed(id.as_bytes(), path_hash)
        })
    }

    /// Covers what decides the rows of an `add`. The wrapping sum over a version's files is the
    /// digest of that version. It is never stored.
    pub fn hash_content(&self) -> u64 {
        let cardinality = self.vector.as_ref().map(|it| it.cardinality);
        let content = (self.size_bytes, cardinality, &self.partition_values);
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.hash_identity(), content))
    }
}

/// The content of one commit file. Its actions are decoded on demand, so that an invalid definition
/// does not hide the files of later versions.
pub(crate) struct Commit {
    pub version: Version,
    pub url: String,
    pub protocol: Option<Value>,
    has_metadata: bool,
    /// The `operationMetrics` of its `commitInfo`, or null.
    metrics: Value,
    change_file_count: usize,
    bytes: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ActionHeader {
    protocol: Option<Value>,
    meta_data: Option<IgnoredAny>,
    commit_info: Option<Value>,
    cdc: Option<IgnoredAny>,
}

#[derive(Default)]
pub(crate) struct FileChanges {
    pub added_files: Vec<FileAction>,
    pub removed_files: Vec<FileAction>,
}

impl Commit {
    pub fn parse(engine: &LogEngine, version: Version, bytes: Bytes) -> Result<Self, TableError> {
        let mut commit = Self {
            version,
            url: engine.get_log().build_commit_url(version),
            protocol: None,
            has_metadata: false,
            metrics: Value::Null,
            change_file_count: 0,
            bytes: bytes.clone(),
        };
        for action in Deserializer::from_slice(&bytes).into_iter() {
            // The parser's message can quote a value.
            let action: ActionHeader = action.map_err(|error| {
                let reason = format!("line {} is truncated, or no JSON object", error.line());
                TableError::corrupt(&commit.url, reason)
            })?;
            commit.protocol = commit.protocol.or(action.protocol);
            commit.has_metadata |= action.meta_data.is_some();
            commit.change_file_count += usize::from(action.cdc.is_some());
            if let Some(commit_info) = action.commit_info {
                commit.metrics = commit_info["operationMetrics"].clone();
            }
        }
        Ok(commit)
    }

    pub fn read_metadata(&self, engine: &LogEngine) -> Result<Option<Metadata>, LogError> {
        if self.has_metadata {
            for data in self.decode_actions(engine, &["metaData"])? {
                if let Some(metadata) = Metadata::try_new_from_data(&*data?)? {
                    return Ok(Some(metadata));
                }
            }
        }
        Ok(None)
    }

    /// Fails if the commit shows that it lacks actions.
    pub fn read_file_changes(&self, engine: &LogEngine) -> Result<FileChanges, LogError> {
        let (log, mut changes) = (engine.get_log(), FileChanges::default());
        for data in self.decode_actions(engine, &["add", "remove"])? {
            let rows = convert_data(data?)?;
            let (added, removed) = (get_struct(&rows, "add")?, get_struct(&rows, "remove")?);
            for row in 0..rows.len() {
                if added.is_valid(row) {
                    (changes.added_files).push(read_added_file(log, added, added, row)?);
                }
                if removed.is_valid(row) {
                    (changes.removed_files).push(read_file_identity(log, removed, row)?);
                }
            }
        }
        if self.bytes.trim_ascii().is_empty() {
            return Err(TableError::corrupt(&self.url, "it is empty").into());
        }
        self.check_action_count(&REMOVAL_METRICS, "remove", changes.removed_files.len())?;
        let added_count = changes.added_files.len() + self.change_file_count;
        self.check_action_count(&ADDITION_METRICS, "add and cdc", added_count)?;
        Ok(changes)
    }

    /// Reads the files of the `remove` actions. Returns `None` if one lacks its size or its partition.
    pub fn read_removed_files(
        &self,
        engine: &LogEngine,
    ) -> Result<Option<Vec<FileAction>>, LogError> {
        let mut files = Vec::new();
        for data in self.decode_actions(engine, &["remove"])? {
            let rows = convert_data(data?)?;
            let removed = get_struct(&rows, "remove")?;
            for row in (0..rows.len()).filter(|row| removed.is_valid(*row)) {
                if ["size", "partitionValues"]
                    .iter()
                    .any(|name| get_column(removed, name).is_ok_and(|column| column.is_null(row)))
                {
                    return Ok(None);
                }
                files.push(read_file(engine.get_log(), removed, removed, row)?);
            }
        }
        Ok(Some(files))
    }

    /// Fails if one of `metric_names` exceeds `action_count`.
    fn check_action_count(
        &self,
        metric_names: &[&str],
        action_kind: &str,
        action_count: usize,
    ) -> Result<(), TableError> {
        for name in metric_names {
            // Spark writes a metric as a string, and delta-rs as a number.
            let metric = &self.metrics[name];
            let file_count = metric.as_u64().or_else(|| metric.as_str()?.parse().ok());
            if let Some(file_count) = file_count.filter(|count| *count > action_count as u64) {
                let reason = format!(
                    "it is truncated: its commitInfo has {name} = {file_count}, but it has {action_count} {action_kind} actions"
                );
                return Err(TableError::corrupt(&self.url, reason));
            }
        }
        Ok(())
    }

    fn decode_actions(
        &self,
        engine: &LogEngine,
        names: &[&str],
    ) -> KernelResult<FileDataReadResultIterator> {
        let schema = get_commit_schema().project(names)?;
        engine.decode_json_file(self.bytes.clone(), KERNEL_ROOT.clone(), &schema)
    }
}

/// Reads the protocol and the metadata of `version`, from the newest checkpoint and later commits.
pub(crate) fn read_definition(
    engine: &LogEngine,
    version: Version,
) -> Result<(Arc<Snapshot>, TableDefinition), LogError> {
    let builder = Snapshot::builder_for(KERNEL_ROOT.as_str());
    let snapshot = builder.at_version(version).build(engine)?;
    let configuration = snapshot.table_configuration().clone();
    Ok((
        snapshot,
        TableDefinition::new(&engine.get_log().location, configuration)?,
    ))
}

/// Passes the live files of `snapshot` to `visit`, until that breaks.
pub(crate) fn visit_live_files(
    engine: &LogEngine,
    snapshot: Arc<Snapshot>,
    mut visit: impl FnMut(FileAction) -> Result<ControlFlow<()>, LogError>,
) -> Result<(), LogError> {
    let scan = snapshot.scan_builder().without_row_transforms().build()?;
    for batch in scan.scan_metadata(engine)? {
        let rows = convert_data(batch?.scan_files.apply_selection_vector()?)?;
        let (paths, constants) = (
            get_column(&rows, "path")?,
            get_struct(&rows, "fileConstantValues")?,
        );
        for row in (0..rows.len()).filter(|row| paths.is_valid(*row)) {
            if visit(read_added_file(engine.get_log(), &rows, constants, row)?)?.is_break() {
                return Ok(());
            }
        }
    }
    Ok(())
}

fn convert_data(data: Box<dyn EngineData>) -> KernelResult<StructArray> {
    Ok(RecordBatch::from(*ArrowEngineData::try_from_engine_data(data)?).into())
}

fn read_file_identity(log: &DeltaLog, files: &StructArray, row: usize) -> KernelResult<FileAction> {
    let vectors = get_struct(files, "deletionVector")?;
    let read_vector = || -> KernelResult<_> {
        Ok(DeletionVectorDescriptor {
            storage_type: require_value(vectors, "storageType", row, read_string)?.parse()?,
            path_or_inline_dv: require_value(vectors, "pathOrInlineDv", row, read_string)?,
            offset: read_value(vectors, "offset", row, read_int)?,
            size_in_bytes: require_value(vectors, "sizeInBytes", row, read_int)?,
            cardinality: require_value(vectors, "cardinality", row, read_long)?,
        })
    };
    Ok(FileAction {
        path: log.resolve_path(&require_value(files, "path", row, read_string)?),
        vector: vectors.is_valid(row).then(read_vector).transpose()?,
        ..FileAction::default()
    })
}

/// `constants` has the column `partitionValues`.
fn read_added_file(
    log: &DeltaLog,
    files: &StructArray,
    constants: &StructArray,
    row: usize,
) -> KernelResult<FileAction> {
    Ok(FileAction {
        modification_time_ms: require_value(files, "modificationTime", row, read_long)?,
        ..read_file(log, files, constants, row)?
    })
}

/// Reads all that an `add` and an extended `remove` have in common.
fn read_file(
    log: &DeltaLog,
    files: &StructArray,
    constants: &StructArray,
    row: usize,
) -> KernelResult<FileAction> {
    let statistics = read_value(files, "stats", row, read_string)?;
    let statistics = statistics.and_then(|json| serde_json::from_str::<Stats>(&json).ok());
    let read_size = |array: &dyn Array, row| read_long(array, row)?.try_into().ok();
    let mut partition_values = require_value(constants, "partitionValues", row, read_map)?;
    partition_values.sort_unstable();
    Ok(FileAction {
        size_bytes: require_value(files, "size", row, read_size)?,
        record_count: statistics.map_or(0, |statistics| statistics.num_records),
        partition_values,
        ..read_file_identity(log, files, row)?
    })
}

fn get_column<'a>(parent: &'a StructArray, name: &str) -> KernelResult<&'a dyn Array> {
    let column = parent.column_by_name(name).map(AsRef::as_ref);
    column.ok_or_else(|| KernelError::missing_column(name))
}

fn get_struct<'a>(parent: &'a StructArray, name: &str) -> KernelResult<&'a StructArray> {
    let column = get_column(parent, name)?.as_struct_opt();
    column.ok_or_else(|| KernelError::unexpected_column_type(name))
}

/// Returns `None` for a null. `read` returns `None` for a value of another type.
fn read_value<T>(
    parent: &StructArray,
    name: &str,
    row: usize,
    read: impl Fn(&dyn Array, usize) -> Option<T>,
) -> KernelResult<Option<T>> {
    let column = get_column(parent, name)?;
    let read_valid = || read(column, row).ok_or_else(|| KernelError::unexpected_column_type(name));
    column.is_valid(row).then(read_valid).transpose()
}

fn require_value<T>(
    parent: &StructArray,
    name: &str,
    row: usize,
    read: impl Fn(&dyn Array, usize) -> Option<T>,
) -> KernelResult<T> {
    read_value(parent, name, row, read)?.ok_or_else(|| KernelError::missing_data(name))
}

fn read_string(array: &dyn Array, row: usize) -> Option<String> {
    Some(array.as_string_opt::<i32>()?.value(row).into())
}

fn read_int(array: &dyn Array, row: usize) -> Option<i32> {
    Some(array.as_primitive_opt::<Int32Type>()?.value(row))
}

fn read_long(array: &dyn Array, row: usize) -> Option<i64> {
    Some(array.as_primitive_opt::<Int64Type>()?.value(row))
}

fn read_map(array: &dyn Array, row: usize) -> Option<PartitionTexts> {
    let entries = array.as_map_opt()?.value(row);
    let [keys, values] = [0, 1].map(|index| entries.column(index).as_string_opt::<i32>());
    let pairs = keys?.iter().zip(values?);
    pairs
        .map(|(key, value)| Some((key?.into(), value.map(Into::into))))
        .collect()
}

//! Reads, through the kernel, the actions of single commits and the live files of a version.

use std::collections::HashMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::actions::Metadata;
use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::arrow::array::{Array, AsArray, RecordBatch, StructArray};
use delta_kernel::arrow::datatypes::{Int32Type, Int64Type};
use delta_kernel::commit_range::{CommitRange, DeltaAction};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::scan::state::Stats;
use delta_kernel::{EngineData, KernelError, KernelResult, Snapshot, Version};
use futures::future::try_join_all;
use lakeseek_source::TableError;

use crate::definition::TableDefinition;
use crate::engine::{LogEngine, LogError};
use crate::log::{DeltaLog, KERNEL_ROOT, LogListing};

/// The fields of an `add` action that lakeseek needs. A `remove` has only `uri` and `vector`.
#[derive(Default)]
pub(crate) struct FileAction {
    pub uri: String,
    pub vector: Option<DeletionVectorDescriptor>,
    pub size_bytes: u64,
    /// By the writer's clock.
    pub modification_time_ms: i64,
    /// Zero if the writer has recorded none.
    pub record_count: u64,
    pub partition_values: Vec<(String, Option<String>)>,
}

#[derive(Default)]
pub(crate) struct Commit {
    pub version: Version,
    pub added_files: Vec<FileAction>,
    pub removed_files: Vec<FileAction>,
    pub metadata: Option<Metadata>,
    pub changes_protocol: bool,
}

impl DeltaLog {
    /// Reads the commit files of `versions` in parallel.
    pub async fn fetch_commits(
        &self,
        versions: RangeInclusive<Version>,
    ) -> Result<HashMap<String, Bytes>, TableError> {
        let reads = versions.map(|version| async move {
            let url = self.build_commit_url(version);
            match self.storage.get(&url).await {
                Ok(bytes) => Ok((url, bytes)),
                Err(error) => Err(TableError::storage(&url, error)),
            }
        });
        Ok(try_join_all(reads).await?.into_iter().collect())
    }
}

/// Returns a listing that has only the commits of `versions`.
pub(crate) fn list_commits(versions: RangeInclusive<Version>) -> LogListing {
    LogListing {
        commits: versions.map(|version| (version, 0)).collect(),
        checkpoints: Vec::new(),
    }
}

pub(crate) fn read_commit(engine: &LogEngine, version: Version) -> Result<Commit, LogError> {
    use DeltaAction::{Add, Protocol, Remove};
    let range = CommitRange::builder_for(KERNEL_ROOT.as_str(), version).with_end_version(version);
    let kinds = [Add, Remove, DeltaAction::Metadata, Protocol];
    let mut commit = Commit {
        version,
        ..Commit::default()
    };
    for actions in range
        .build(engine)?
        .commits(Arc::new(engine.clone()), None, &kinds)?
    {
        for data in actions?.get_actions(engine)? {
            let data = data?;
            commit.metadata = commit.metadata.or(Metadata::try_new_from_data(&*data)?);
            let rows = convert_data(data)?;
            let (added, removed) = (get_struct(&rows, "add")?, get_struct(&rows, "remove")?);
            commit.changes_protocol |= get_column(&rows, "protocol")?.null_count() < rows.len();
            for row in 0..rows.len() {
                if added.is_valid(row) {
                    commit.added_files.push(read_added_file(added, added, row)?);
                }
                if removed.is_valid(row) {
                    commit.removed_files.push(read_file_identity(removed, row)?);
                }
            }
        }
    }
    Ok(commit)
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
            if visit(read_added_file(&rows, constants, row)?)?.is_break() {
                return Ok(());
            }
        }
    }
    Ok(())
}

fn convert_data(data: Box<dyn EngineData>) -> KernelResult<StructArray> {
    Ok(RecordBatch::from(*ArrowEngineData::try_from_engine_data(data)?).into())
}

fn read_file_identity(files: &StructArray, row: usize) -> KernelResult<FileAction> {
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
        uri: require_value(files, "path", row, read_string)?,
        vector: vectors.is_valid(row).then(read_vector).transpose()?,
        ..FileAction::default()
    })
}

/// `constants` has the column `partitionValues`.
fn read_added_file(
    files: &StructArray,
    constants: &StructArray,
    row: usize,
) -> KernelResult<FileAction> {
    let statistics = read_value(files, "stats", row, read_string)?;
    let statistics = statistics.and_then(|json| serde_json::from_str::<Stats>(&json).ok());
    let read_size = |array: &dyn Array, row| read_long(array, row)?.try_into().ok();
    Ok(FileAction {
        size_bytes: require_value(files, "size", row, read_size)?,
        modification_time_ms: require_value(files, "modificationTime", row, read_long)?,
        record_count: statistics.map_or(0, |statistics| statistics.num_records),
        partition_values: require_value(constants, "partitionValues", row, read_map)?,
        ..read_file_identity(files, row)?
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

fn read_map(array: &dyn Array, row: usize) -> Option<Vec<(String, Option<String>)>> {
    let entries = array.as_map_opt()?.value(row);
    let [keys, values] = [0, 1].map(|index| entries.column(index).as_string_opt::<i32>());
    let pairs = keys?.iter().zip(values?);
    pairs
        .map(|(key, value)| Some((key?.into(), value.map(Into::into))))
        .collect()
}

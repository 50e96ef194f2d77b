//! Descriptions of a new table and of one snapshot's changes.

mod metrics;

use std::collections::{HashMap, HashSet};

use arrow::datatypes::SchemaRef;
use iceberg::arrow::arrow_schema_to_schema_auto_assign_ids;
use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH;
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, FormatVersion, Literal,
    NullOrder, Operation, PartitionSpec, SortDirection, SortField, SortOrder, TableMetadata,
    TableMetadataBuilder, Transform,
};

use super::{CommitError, DefinitionVersion};
use crate::writer::FileSummary;

/// A table to create.
#[derive(Clone, Debug)]
pub struct TableDefinition {
    /// The URL of the table's directory.
    pub location: String,
    pub format_version: FormatVersion,
    /// Field ids are assigned from 1 in column order; ids in this schema are ignored.
    pub schema: SchemaRef,
    /// Source column names with their transforms.
    pub partition_fields: Vec<(String, Transform)>,
    /// The declared sort order, ascending.
    pub sort_columns: Vec<String>,
    pub properties: HashMap<String, String>,
}

impl TableDefinition {
    /// An unpartitioned, unsorted version 2 table that keeps only its 100 latest metadata files.
    pub fn new(location: impl Into<String>, schema: SchemaRef) -> Self {
        Self {
            location: location.into(),
            format_version: FormatVersion::V2,
            schema,
            partition_fields: Vec::new(),
            sort_columns: Vec::new(),
            properties: HashMap::from([(
                lakeseek_iceberg::catalog::DELETE_AFTER_COMMIT_PROPERTY.to_owned(),
                "true".to_owned(),
            )]),
        }
    }

    pub(super) fn into_metadata(self) -> Result<TableMetadata, CommitError> {
        let schema = arrow_schema_to_schema_auto_assign_ids(&self.schema)?;
        let mut spec = PartitionSpec::builder(schema.clone());
        for (column, transform) in self.partition_fields {
            let name = match transform {
                Transform::Identity => column.clone(),
                Transform::Bucket(_) => format!("{column}_bucket"),
                Transform::Truncate(_) => format!("{column}_trunc"),
                _ => format!("{column}_{transform}"),
            };
            // Manifests need a valid Avro name, which that of a member is not.
            let is_member = schema.as_struct().field_by_name(&column).is_none();
            let name = if is_member {
                name.replace('.', "_")
            } else {
                name
            };
            spec = spec.add_partition_field(column, name, transform)?;
        }
        let mut sort_order = SortOrder::builder();
        for column in &self.sort_columns {
            let source_id = schema.field_id_by_name(column).ok_or_else(|| {
                CommitError::InvalidChange(format!("sort column {column:?} is not in the schema"))
            })?;
            sort_order.with_sort_field(SortField {
                source_id,
                transform: Transform::Identity,
                direction: SortDirection::Ascending,
                null_order: NullOrder::First,
            });
        }
        let sort_order = sort_order.build_unbound()?;
        let builder = TableMetadataBuilder::new(
            schema,
            spec.build()?,
            sort_order,
            self.location,
            self.format_version,
            self.properties,
        )?;
        Ok(builder.build()?.metadata)
    }
}

/// What a file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileContent {
    Data,
    /// The commit fails unless all of `data_paths` are live.
    PositionDeletes {
        data_paths: Vec<String>,
    },
    EqualityDeletes {
        field_ids: Vec<i32>,
    },
    /// A Puffin blob with all deleted positions of the live file `data_path`. It replaces the
    /// file's earlier deletion vector, and must include the positions of that and of any position
    /// delete files as of [`SnapshotChange::read_sequence_number`].
    DeletionVector {
        data_path: String,
        offset: u64,
        length: u64,
    },
}

impl FileContent {
    /// The format is displayed as the file name extension.
    pub fn get_format(&self) -> DataFileFormat {
        match self {
            Self::DeletionVector { .. } => DataFileFormat::Puffin,
            _ => DataFileFormat::Parquet,
        }
    }

    pub(super) fn check_format_version(&self, version: FormatVersion) -> Result<(), CommitError> {
        let name = match self {
            Self::PositionDeletes { .. } if version != FormatVersion::V2 => "position delete files",
            Self::EqualityDeletes { .. } if version == FormatVersion::V1 => "equality delete files",
            Self::DeletionVector { .. } if version != FormatVersion::V3 => "deletion vectors",
            _ => return Ok(()),
        };
        Err(CommitError::InvalidChange(format!(
            "format {version} does not allow new {name}"
        )))
    }
}

/// A file that is already in storage and is to be added to the table.
#[derive(Clone, Debug)]
pub struct NewFile {
    pub path: String,
    pub content: FileContent,
    /// One value per partition field, such as `Literal::int(bucket)`. A delete file applies only
    /// to its own partition, unless it holds equality deletes and its spec is unpartitioned.
    pub partition: Vec<Option<Literal>>,
    /// Defaults to the table's default spec.
    pub partition_spec_id: Option<i32>,
    /// The table's sort order that the rows follow, if any.
    pub sort_order_id: Option<i32>,
    pub summary: FileSummary,
}

impl NewFile {
    /// A file without partition values.
    pub fn new(path: impl Into<String>, content: FileContent, summary: FileSummary) -> Self {
        Self {
            path: path.into(),
            content,
            partition: Vec::new(),
            partition_spec_id: None,
            sort_order_id: None,
            summary,
        }
    }

    #[must_use]
    pub fn with_partition(mut self, values: impl IntoIterator<Item = Literal>) -> Self {
        self.partition = values.into_iter().map(Some).collect();
        self
    }

    /// Returns the id of the file's partition spec, which the partition values must fit.
    pub(super) fn resolve_spec_id(&self, metadata: &TableMetadata) -> Result<i32, CommitError> {
        let spec_id = self
            .partition_spec_id
            .unwrap_or(metadata.default_partition_spec_id());
        let field_count = metadata
            .partition_spec_by_id(spec_id)
            .map(|spec| spec.fields().len());
        let is_primitive = self
            .partition
            .iter()
            .flatten()
            .all(|value| matches!(value, Literal::Primitive(_)));
        if field_count != Some(self.partition.len()) || !is_primitive {
            return Err(CommitError::InvalidChange(format!(
                "the {} partition values of {} do not match partition spec {spec_id}",
                self.partition.len(),
                self.path
            )));
        }
        Ok(spec_id)
    }

    pub(super) fn to_data_file(&self, metadata: &TableMetadata) -> Result<DataFile, CommitError> {
        let mut builder = DataFileBuilder::default();
        let mut bounds = metrics::set_metrics(&mut builder, &self.summary, metadata);
        if let Some(sort_order_id) = self.sort_order_id {
            builder.sort_order_id(sort_order_id);
        }
        match &self.content {
            FileContent::Data => builder.content(DataContentType::Data),
            FileContent::EqualityDeletes { field_ids } => builder
                .content(DataContentType::EqualityDeletes)
                .equality_ids(Some(field_ids.clone())),
            FileContent::DeletionVector {
                data_path,
                offset,
                length,
            } => builder
                .content(DataContentType::PositionDeletes)
                .referenced_data_file(Some(data_path.clone()))
                .content_offset(Some(*offset as i64))
                .content_size_in_bytes(Some(*length as i64)),
            FileContent::PositionDeletes { data_paths } => {
                // Readers match delete files by these bounds, so they must not be truncated.
                if let Some((first, last)) = data_paths.iter().min().zip(data_paths.iter().max()) {
                    bounds.insert(
                        RESERVED_FIELD_ID_DELETE_FILE_PATH,
                        (Datum::string(first), Datum::string(last)),
                    );
                    builder.referenced_data_file((first == last).then(|| first.clone()));
                }
                builder.content(DataContentType::PositionDeletes)
            }
        };
        let (lower_bounds, upper_bounds) = bounds
            .into_iter()
            .map(|(id, (lower, upper))| ((id, lower), (id, upper)))
            .unzip();
        builder
            .file_path(self.path.clone())
            .file_format(self.content.get_format())
            .partition_spec_id(self.resolve_spec_id(metadata)?)
            .partition(self.partition.iter().cloned().collect())
            .record_count(self.summary.record_count)
            .file_size_in_bytes(self.summary.size_bytes)
            .lower_bounds(lower_bounds)
            .upper_bounds(upper_bounds)
            .build()
            .map_err(|error| CommitError::InvalidChange(error.to_string()))
    }
}

/// The changes of one snapshot.
///
/// | Commit | Fields |
/// |---|---|
/// | Append | `added_files` with data files |
/// | Overwrite | `added_files` and `removed_paths` |
/// | Row delta | `added_files` with delete files, and optionally data files |
/// | Compaction | `added_files`, `removed_paths`, `is_rewrite` and `read_sequence_number` |
#[derive(Clone, Debug, Default)]
pub struct SnapshotChange {
    pub added_files: Vec<NewFile>,
    /// Data and delete files to remove. The commit fails unless all of them are live. Deletion
    /// vectors and position delete files that refer to one data file are removed with it.
    pub removed_paths: Vec<String>,
    /// The table's rows do not change, so the snapshot's operation is `replace`.
    pub is_rewrite: bool,
    /// The removed files had no row ids when a rewrite read them. The commit fails if the first
    /// commit after an upgrade to format version 3 has assigned some since.
    pub lacks_row_ids: bool,
    /// The sequence number of the snapshot from which the removed files were read. If it is set,
    /// the commit fails instead of restoring a row that a later snapshot deleted. A rewrite gives
    /// this sequence number to its data files, so later equality deletes still apply to them.
    pub read_sequence_number: Option<i64>,
    /// The id of that snapshot. If it is set, the commit fails unless the branch descends from it.
    pub read_snapshot_id: Option<i64>,
    /// If it is set, the commit fails unless the table still has this definition.
    pub read_definition: Option<DefinitionVersion>,
    /// Data manifests that are known to list no file that the change removes or refers to. The
    /// commit does not read them.
    pub unaffected_manifests: HashSet<String>,
    /// Defaults to a random id.
    pub snapshot_id: Option<i64>,
    /// Identifies the change in a table property. The commit fails if the table has a change with
    /// the same name, unless `allows_repetition`.
    pub idempotency_key: Option<super::IdempotencyKey>,
    pub allows_repetition: bool,
    /// Extra entries of the snapshot summary.
    pub summary_properties: HashMap<String, String>,
}

impl SnapshotChange {
    /// An append or a row delta.
    pub fn from_added_files(added_files: Vec<NewFile>) -> Self {
        Self {
            added_files,
            ..Self::default()
        }
    }

    pub(super) fn classify_operation(&self) -> Operation {
        let is_data = |file: &NewFile| file.content == FileContent::Data;
        if self.is_rewrite {
            Operation::Replace
        } else if self.removed_paths.is_empty() && self.added_files.iter().all(is_data) {
            Operation::Append
        } else if self.added_files.iter().any(is_data) {
            Operation::Overwrite
        } else {
            Operation::Delete
        }
    }
}

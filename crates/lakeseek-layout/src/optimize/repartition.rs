//! Evolves a table's partition spec to buckets of the key.
//!
//! Iceberg has no transform for periods of unequal length, so time tiers are not partitions. They
//! are separate files within a bucket, which engines prune by their column bounds.

use iceberg::TableRequirement;
use iceberg::spec::{
    FormatVersion, PartitionSpec, TableMetadata, TableMetadataBuildResult, Transform,
    UnboundPartitionField, UnboundPartitionSpec,
};
use lakeseek_source::{TableSchema, TableState};
use lakeseek_types::{KeySpec, KeyType};

use crate::error::{LayoutError, Result};
use crate::writer::WriterOptions;

const FIRST_PARTITION_FIELD_ID: i32 = 1_000;
const TARGET_BUCKET_BYTES: u64 = 256 << 20;
const MIN_DEFAULT_BUCKET_COUNT: u64 = 4;
const MAX_DEFAULT_BUCKET_COUNT: u64 = 4_096;

/// The field ids of the key columns and the order column.
#[derive(Clone, Copy)]
pub(crate) struct SortColumns {
    pub key: KeySpec,
    pub order_field_id: Option<i32>,
}

impl SortColumns {
    pub fn find(schema: &TableSchema, options: &WriterOptions) -> Result<Self> {
        let find_id = |name: &String| {
            let field = schema.find_column_by_name(name);
            field
                .map(|field| field.id)
                .ok_or_else(|| LayoutError::from_missing_column(name))
        };
        let key_ids: Vec<_> = options
            .key_columns
            .iter()
            .map(find_id)
            .collect::<Result<_>>()?;
        Ok(Self {
            key: KeySpec::new(&key_ids)
                .map_err(|error| LayoutError::InvalidOptions(error.to_string()))?,
            order_field_id: options.order_column.as_ref().map(find_id).transpose()?,
        })
    }
}

/// Returns the part of `key` that `table` is bucketed by, or else the last one. Iceberg buckets one
/// column, and any part puts a key in one bucket. The last usually has the most values.
pub(crate) fn choose_bucket_source(table: &TableState, key: KeySpec) -> i32 {
    let fields = table
        .partition_specs
        .get(&table.default_spec_id)
        .into_iter()
        .flatten();
    let mut source_ids = fields
        .filter(|it| it.transform.starts_with("bucket"))
        .filter_map(|it| it.source_id);
    let bucketed_id = source_ids.find(|id| key.find_part(*id).is_some());
    bucketed_id.unwrap_or(key.field_ids()[key.part_count() - 1])
}

/// Returns a power of two that gives a table of `table_bytes` buckets of at most 256 MiB, within
/// limits that keep ordinary writers practical.
pub fn choose_bucket_count(table_bytes: u64) -> u32 {
    let count = table_bytes.div_ceil(TARGET_BUCKET_BYTES);
    count
        .clamp(MIN_DEFAULT_BUCKET_COUNT, MAX_DEFAULT_BUCKET_COUNT)
        .next_power_of_two() as u32
}

/// Returns the index and the bucket count of the first field that buckets a part of `key`.
pub(super) fn find_bucket_field(spec: &PartitionSpec, key: KeySpec) -> Option<(usize, u32)> {
    spec.fields()
        .iter()
        .enumerate()
        .find_map(|(index, field)| match field.transform {
            Transform::Bucket(count) if key.find_part(field.source_id).is_some() => {
                Some((index, count))
            }
            _ => None,
        })
}

/// Formats the default spec, such as `bucket[16](listener_id), day(played_at)`.
pub(super) fn describe_spec(metadata: &TableMetadata) -> String {
    let fields = metadata.default_partition_spec().fields().iter();
    let terms: Vec<_> = fields
        .filter(|field| field.transform != Transform::Void)
        .map(|field| {
            let column = metadata.current_schema().name_by_field_id(field.source_id);
            format!("{}({})", field.transform, column.unwrap_or(&field.name))
        })
        .collect();
    if terms.is_empty() {
        "unpartitioned".to_owned()
    } else {
        terms.join(", ")
    }
}

/// Returns `metadata` with a default spec that has only buckets, or `None` if it has that spec.
pub(super) fn plan_spec_change(
    metadata: &TableMetadata,
    key_field_id: i32,
    bucket_count: u32,
) -> Result<Option<TableMetadataBuildResult>> {
    let transform = Transform::Bucket(bucket_count);
    let is_target = |field: &UnboundPartitionField| {
        field.source_id == key_field_id && field.transform == transform
    };
    let mut fields = metadata
        .default_partition_spec()
        .as_ref()
        .clone()
        .into_unbound()
        .fields()
        .to_vec();
    let has_target = fields.iter().any(is_target);
    if has_target
        && fields
            .iter()
            .all(|field| is_target(field) || field.transform == Transform::Void)
    {
        return Ok(None);
    }
    // Version 1 identifies partition fields by position, so it cannot drop them.
    if metadata.format_version() == FormatVersion::V1 {
        for field in &mut fields {
            if !is_target(field) && field.transform != Transform::Void {
                field.transform = Transform::Void;
                // Only an identity field may have the name of a column.
                if metadata
                    .current_schema()
                    .field_by_name(&field.name)
                    .is_some()
                {
                    field.name = format!("{}_{}", field.name, field.field_id.unwrap_or_default());
                }
            }
        }
    } else {
        fields.retain(is_target);
    }
    if !has_target {
        fields.push(build_bucket_field(metadata, key_field_id, bucket_count));
    }
    let spec = UnboundPartitionSpec::builder()
        .add_partition_fields(fields)?
        .build();
    Ok(Some(
        metadata
            .clone()
            .into_builder(None)
            .add_default_partition_spec(spec)?
            .build()?,
    ))
}

/// Some catalogs require the field id, and an earlier field with the same transform must keep its id.
fn build_bucket_field(
    metadata: &TableMetadata,
    key_field_id: i32,
    bucket_count: u32,
) -> UnboundPartitionField {
    let transform = Transform::Bucket(bucket_count);
    let earlier_field = metadata
        .partition_specs_iter()
        .flat_map(|spec| spec.fields())
        .find(|field| field.source_id == key_field_id && field.transform == transform)
        .filter(|_| metadata.format_version() != FormatVersion::V1);
    let key_name = metadata
        .current_schema()
        .name_by_field_id(key_field_id)
        .unwrap_or("key");
    // Old tables do not record the last id.
    let last_field_id = metadata
        .partition_specs_iter()
        .filter_map(|spec| spec.highest_field_id())
        .fold(
            metadata
                .last_partition_id()
                .max(FIRST_PARTITION_FIELD_ID - 1),
            i32::max,
        );
    let mut name = build_bucket_field_name(key_name, bucket_count);
    // In version 1, a dropped field stays in the spec and keeps its name.
    if metadata
        .default_partition_spec()
        .fields()
        .iter()
        .any(|field| field.name == name)
    {
        name = format!("{name}_{}", last_field_id + 1);
    }
    earlier_field.map_or_else(
        || UnboundPartitionField {
            source_id: key_field_id,
            field_id: Some(last_field_id + 1),
            name,
            transform,
        },
        |field| field.clone().into_unbound(),
    )
}

/// Returns whether the result of [`choose_bucket_source`] has the type `uuid`.
pub(crate) fn is_key_uuid(table: &TableState, key: KeySpec) -> bool {
    let field = table.schema.find_column(choose_bucket_source(table, key));
    field.and_then(|field| field.key_type()) == Some(KeyType::Uuid)
}

/// Returns a valid Avro name, which the field needs in manifests.
pub(crate) fn build_bucket_field_name(key_column: &str, bucket_count: u32) -> String {
    let prefix = key_column.replace(|character: char| !character.is_ascii_alphabetic(), "_");
    format!("{prefix}_bucket_{bucket_count}")
}

/// What must still be true of `metadata` when a change of its spec or sort order is committed.
pub(super) fn list_requirements(metadata: &TableMetadata) -> Vec<TableRequirement> {
    vec![
        TableRequirement::CurrentSchemaIdMatch {
            current_schema_id: metadata.current_schema_id(),
        },
        TableRequirement::DefaultSpecIdMatch {
            default_spec_id: metadata.default_partition_spec_id(),
        },
        TableRequirement::DefaultSortOrderIdMatch {
            default_sort_order_id: metadata.default_sort_order_id(),
        },
        TableRequirement::LastAssignedPartitionIdMatch {
            last_assigned_partition_id: metadata.last_partition_id(),
        },
    ]
}

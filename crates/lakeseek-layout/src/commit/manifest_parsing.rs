//! Parses other writers' manifests into entries that the `iceberg` crate can copy.
//!
//! The crate rejects a manifest for one bound or partition value that it cannot decode. It also
//! matches partition fields by name, and ignores their units and scales. So it gets a header in
//! which every column is binary and nothing is partitioned, and those values are decoded here.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use iceberg::metadata_columns::{RESERVED_FIELD_ID_DELETE_FILE_PATH, get_metadata_field};
use iceberg::spec::{
    DataContentType, Datum, Literal, Manifest, ManifestContentType, ManifestEntryRef, ManifestFile,
    ManifestMetadata, PrimitiveLiteral, PrimitiveType, Schema, Struct, StructType, Type,
};
use lakeseek_iceberg::manifest::{self, parse_manifest_with_spec};
use lakeseek_source::avro::AvroFile;
use lakeseek_source::{DataFile, Partition, PartitionField, Scalar};
use serde_json::json;

use super::row_lineage::copy_to_builder;

pub(super) type ParseError = Box<dyn std::error::Error + Send + Sync>;

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Returns the entries of the manifest `listed`. Only the live ones, which are copied, are complete.
pub(super) fn parse_entries(
    bytes: &[u8],
    listed: &ManifestFile,
) -> Result<Vec<ManifestEntryRef>, ParseError> {
    let header = parse_header(bytes)?;
    let (schema, spec) = (header.schema(), header.partition_spec());
    let partition_type = spec.partition_type(schema)?;
    let field_ids = schema.field_id_to_fields().keys().copied();
    let mut entries = parse_untyped_entries(bytes, field_ids)?;
    let mut stored_files = parse_live_files(bytes, listed, spec.fields())?.into_iter();
    for entry in entries.iter_mut().map(Arc::make_mut) {
        entry.snapshot_id.get_or_insert(listed.added_snapshot_id);
        entry
            .file_sequence_number
            .get_or_insert(listed.sequence_number);
        if !entry.is_alive() {
            continue;
        }
        let stored = stored_files
            .next()
            .ok_or("the count of live entries is ambiguous")?;
        entry.sequence_number = Some(stored.sequence_number);
        let file = &entry.data_file;
        let [lower_bounds, upper_bounds] =
            decode_bounds([file.lower_bounds(), file.upper_bounds()], schema);
        entry.data_file = copy_to_builder(file)
            .partition_spec_id(spec.spec_id())
            .partition(convert_partition(
                &stored.partition_values,
                &partition_type,
                file.content_type(),
            )?)
            .lower_bounds(lower_bounds)
            .upper_bounds(upper_bounds)
            .build()?;
    }
    Ok(entries)
}

/// Returns entries without partition values, and with the bounds of `field_ids` as bytes.
fn parse_untyped_entries(
    bytes: &[u8],
    field_ids: impl IntoIterator<Item = i32>,
) -> Result<Vec<ManifestEntryRef>, ParseError> {
    let mut field_ids = BTreeSet::from_iter(field_ids);
    field_ids.insert(RESERVED_FIELD_ID_DELETE_FILE_PATH);
    let fields = field_ids
        .iter()
        .map(|id| json!({"id": id, "name": id.to_string(), "required": false, "type": "binary"}));
    let schema = json!({"type": "struct", "schema-id": 0, "fields": Vec::from_iter(fields)});
    let bytes = parse_avro(bytes)?.encode_with_header("schema", &schema.to_string());
    let bytes = parse_avro(&bytes)?.encode_with_header("partition-spec", "[]");
    Ok(Manifest::parse_avro(&bytes)?.into_parts().0)
}

fn parse_avro(bytes: &[u8]) -> Result<AvroFile<'_>, &'static str> {
    AvroFile::parse(bytes).map_err(|_| "its Avro header is invalid")
}

fn parse_header(bytes: &[u8]) -> Result<ManifestMetadata, ParseError> {
    let file = parse_avro(bytes)?;
    let values = ["schema", "partition-spec", "partition-spec-id"]
        .into_iter()
        .filter_map(|key| Some((key.to_owned(), file.get_header(key)?.into())));
    Ok(ManifestMetadata::parse(&values.collect())?)
}

/// Returns the live files as the table reader sees them, with the values of `partition_fields`.
pub(super) fn parse_live_files(
    bytes: &[u8],
    listed: &ManifestFile,
    partition_fields: &[iceberg::spec::PartitionField],
) -> Result<Vec<DataFile>, ParseError> {
    let manifest = manifest::ManifestFile {
        path: listed.manifest_path.clone(),
        holds_deletes: listed.content == ManifestContentType::Deletes,
        sequence_number: listed.sequence_number,
        size_bytes: listed.manifest_length,
        added_file_count: listed.added_files_count.map(i64::from),
        existing_file_count: listed.existing_files_count.map(i64::from),
        ..Default::default()
    };
    let fields = partition_fields.iter().map(|field| PartitionField {
        source_id: Some(field.source_id),
        field_id: Some(field.field_id),
        transform: field.transform.to_string(),
        name: field.name.clone(),
    });
    let entries = parse_manifest_with_spec(bytes, manifest, fields.collect())
        .map_err(|error| error.to_string())?;
    Ok(entries.into_iter().map(|entry| entry.file).collect())
}

/// Decodes a file's lower and upper bounds. Bounds are optional, so a column loses both if one is
/// invalid, as when DuckDB has cut a text within a character.
fn decode_bounds(bounds: [&HashMap<i32, Datum>; 2], schema: &Schema) -> [HashMap<i32, Datum>; 2] {
    let mut invalid_ids = Vec::new();
    let mut decoded = bounds.map(HashMap::clone);
    for (&id, bound) in decoded.iter_mut().flatten() {
        let field = schema
            .field_by_id(id)
            .or_else(|| get_metadata_field(id).ok());
        // The crate has decoded the bounds of the other metadata columns.
        if let PrimitiveLiteral::Binary(bytes) = bound.literal() {
            match field.and_then(|field| decode_bound(bytes, field.field_type.as_primitive_type()?))
            {
                Some(value) => *bound = value,
                None => invalid_ids.push(id),
            }
        }
    }
    for bounds in &mut decoded {
        bounds.retain(|id, _| !invalid_ids.contains(id));
    }
    decoded
}

fn decode_bound(bytes: &[u8], field_type: &PrimitiveType) -> Option<Datum> {
    // By the specification, 4 bytes are the days of a column that was promoted from `date`.
    let convert_days = |units_per_day: i64| {
        i64::from(i32::from_le_bytes(bytes.try_into().ok()?)).checked_mul(units_per_day)
    };
    match (field_type, bytes.len()) {
        (PrimitiveType::Timestamp, 4) => {
            convert_days(MICROSECONDS_PER_DAY).map(Datum::timestamp_micros)
        }
        (PrimitiveType::TimestampNs, 4) => {
            convert_days(1_000 * MICROSECONDS_PER_DAY).map(Datum::timestamp_nanos)
        }
        _ => Datum::try_from_bytes(bytes, field_type.clone())
            .ok()
            .filter(|bound| bound.to_bytes().is_ok()),
    }
}

fn convert_partition(
    partition_values: &[u8],
    partition_type: &StructType,
    content: DataContentType,
) -> Result<Struct, String> {
    let values = Partition::decode(partition_values)
        .unwrap_or_default()
        .values;
    values
        .into_iter()
        .zip(partition_type.fields())
        .map(|(stored, field)| match stored.value {
            Scalar::Null => Ok(None),
            value => match convert_scalar(value, &field.field_type) {
                // DuckDB can list a position delete under a spec that is not its tuple's.
                None if content != DataContentType::PositionDeletes => Err(format!(
                    "partition field {:?} has a value of another type",
                    field.name
                )),
                literal => Ok(literal),
            },
        })
        .collect()
}

fn convert_scalar(value: Scalar, field_type: &Type) -> Option<Literal> {
    let field_type = field_type.as_primitive_type()?;
    let literal = match (value, field_type) {
        (Scalar::Null, _) => return None,
        (Scalar::Boolean(value), _) => Literal::bool(value),
        (Scalar::Long(value), PrimitiveType::Int | PrimitiveType::Date) => {
            Literal::int(i32::try_from(value).ok()?)
        }
        (Scalar::Long(value), _) => Literal::long(value),
        (Scalar::Double(bits), PrimitiveType::Float) => Literal::float(f64::from_bits(bits) as f32),
        (Scalar::Double(bits), _) => Literal::double(f64::from_bits(bits)),
        (Scalar::Decimal(value), _) => Literal::decimal(value),
        (Scalar::Bytes(bytes), PrimitiveType::String) => {
            Literal::string(String::from_utf8(bytes).ok()?)
        }
        (Scalar::Bytes(bytes), PrimitiveType::Uuid) => {
            Literal::uuid(uuid::Uuid::from_slice(&bytes).ok()?)
        }
        (Scalar::Bytes(bytes), _) => Literal::binary(bytes),
    };
    field_type
        .compatible(&literal.as_primitive_literal()?)
        .then_some(literal)
}

//! Converts a Delta Lake schema to a [`TableSchema`].
//!
//! A field's id is a hash of its physical path. That needs no stored state, and survives a rename and
//! the start of column mapping. A mapping id alone identifies no column, because Spark's
//! `REPLACE TABLE` keeps the table's id and numbers the columns from 1 again.

use std::collections::HashSet;

use delta_kernel::schema::{DataType, PrimitiveType, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use lakeseek_source::schema::{ColumnMatching, MappedField};
use lakeseek_source::{Field, FieldType, TableSchema};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Hashed ids lie above those that writers assign, and below the reserved ones of Parquet files.
const FIRST_HASHED_ID: u64 = 1 << 30;
const HASHED_ID_COUNT: u64 = (1 << 30) - 1024;

struct SchemaConverter {
    mode: ColumnMappingMode,
    used_ids: HashSet<i32>,
    used_mapping_ids: HashSet<i32>,
}

/// Fails with the reason if the field ids of `columns` are invalid.
pub(crate) fn convert_schema(
    columns: &StructType,
    mode: ColumnMappingMode,
    partition_names: &[String],
) -> Result<TableSchema, String> {
    let mut converter = SchemaConverter {
        mode,
        used_ids: HashSet::new(),
        used_mapping_ids: HashSet::new(),
    };
    let (fields, mut mapping) = converter.convert_struct(columns, 0)?;
    // A partition column has its values in the log, even if a data file has that column too.
    mapping.retain(|mapped| {
        let is_mapped = |field: &&Field| Some(field.id) == mapped.field_id;
        fields
            .iter()
            .filter(is_mapped)
            .all(|field| !partition_names.contains(&field.name))
    });
    let matching = match mode {
        ColumnMappingMode::Id => ColumnMatching::DeltaIds,
        ColumnMappingMode::Name => ColumnMatching::DeltaNames,
        ColumnMappingMode::None => ColumnMatching::DeltaUnmapped,
    };
    Ok(TableSchema::with_mapping(fields, mapping, matching))
}

impl SchemaConverter {
    fn convert_struct(
        &mut self,
        columns: &StructType,
        parent_hash: u64,
    ) -> Result<(Vec<Field>, Vec<MappedField>), String> {
        let convert_column = |column: &delta_kernel::schema::StructField| {
            let mapping_id = match self.mode {
                ColumnMappingMode::Id => Some(
                    column
                        .column_mapping_id()
                        .and_then(|id| i32::try_from(id).ok())
                        .filter(|id| *id >= 0 && self.used_mapping_ids.insert(*id))
                        .ok_or_else(|| {
                            format!("column {:?} has no valid mapping id", column.name)
                        })?,
                ),
                _ => None,
            };
            let physical_name = column.physical_name(self.mode);
            let (mut field, mapped) =
                self.convert_field(physical_name, mapping_id, &column.data_type, parent_hash)?;
            field.name.clone_from(&column.name);
            Ok((field, mapped))
        };
        columns.fields().map(convert_column).collect()
    }

    /// Every field is optional, because Delta Lake reads a column that a file lacks as null.
    fn convert_field(
        &mut self,
        physical_name: &str,
        mapping_id: Option<i32>,
        data_type: &DataType,
        parent_hash: u64,
    ) -> Result<(Field, MappedField), String> {
        let mut names = vec![physical_name.to_owned()];
        names.extend(mapping_id.map(|id| id.to_string()));
        let hash = names.iter().fold(parent_hash, |seed, name| {
            xxh3_64_with_seed(name.as_bytes(), seed)
        });
        let id = self.allocate_id(hash);
        let (field_type, children) = match data_type {
            DataType::Primitive(primitive) => (convert_primitive(primitive), Vec::new()),
            DataType::Struct(members) => {
                let (members, mapping) = self.convert_struct(members, hash)?;
                (FieldType::Struct(members), mapping)
            }
            DataType::Array(array) => {
                let (element, mapped) =
                    self.convert_field("element", None, &array.element_type, hash)?;
                (FieldType::List(element.into()), vec![mapped])
            }
            DataType::Map(map) => {
                let (key, mapped_key) = self.convert_field("key", None, &map.key_type, hash)?;
                let (value, mapped_value) =
                    self.convert_field("value", None, &map.value_type, hash)?;
                (
                    FieldType::Map([key, value].into()),
                    vec![mapped_key, mapped_value],
                )
            }
            DataType::Variant(_) => (FieldType::Unsupported("variant".into()), Vec::new()),
            other => (FieldType::Unsupported(other.to_string()), Vec::new()),
        };
        let mapped = MappedField {
            field_id: Some(id),
            names,
            fields: Some(children),
        };
        Ok((Field::optional(id, physical_name, field_type), mapped))
    }

    fn allocate_id(&mut self, hash: u64) -> i32 {
        let offsets = (0..).map(|attempt| hash.wrapping_add(attempt) % HASHED_ID_COUNT);
        let mut ids = offsets.map(|offset| (FIRST_HASHED_ID + offset) as i32);
        ids.find(|id| self.used_ids.insert(*id))
            .expect("a schema has fewer than 2^30 fields")
    }
}

fn convert_primitive(primitive: &PrimitiveType) -> FieldType {
    match primitive {
        PrimitiveType::Void => FieldType::Unknown,
        PrimitiveType::Boolean => FieldType::Boolean,
        PrimitiveType::Byte | PrimitiveType::Short | PrimitiveType::Integer => FieldType::Int,
        PrimitiveType::Long => FieldType::Long,
        PrimitiveType::Float => FieldType::Float,
        PrimitiveType::Double => FieldType::Double,
        PrimitiveType::Decimal(decimal) => FieldType::Decimal {
            precision: decimal.precision(),
            scale: decimal.scale(),
        },
        PrimitiveType::Date => FieldType::Date,
        PrimitiveType::Timestamp | PrimitiveType::TimestampNtz => FieldType::Timestamp {
            has_zone: *primitive == PrimitiveType::Timestamp,
            has_nanoseconds: false,
        },
        PrimitiveType::String => FieldType::String,
        PrimitiveType::Binary => FieldType::Binary,
        other => FieldType::Unsupported(other.to_string()),
    }
}

//! Iceberg column types, and the Arrow types in which lakeseek returns them.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField, Fields, TimeUnit};
use lakeseek_types::KeyType;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::SchemaError;

pub const NANOSECONDS_PER_DAY: i64 = 86_400_000_000_000;

/// An Iceberg type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FieldType {
    Unknown,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Date,
    Time,
    Timestamp {
        has_zone: bool,
        has_nanoseconds: bool,
    },
    String,
    Uuid,
    Fixed {
        length: u16,
    },
    Binary,
    Struct(Vec<Field>),
    List(Box<Field>),
    /// The key and the value.
    Map(Box<[Field; 2]>),
    /// A type that cannot be written, as the table metadata spells it. Of these, `variant` is read
    /// as JSON text, and `geometry` and `geography` as well-known binary.
    Unsupported(String),
}

/// A column, or a field nested in one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub id: i32,
    pub name: String,
    pub is_required: bool,
    pub field_type: FieldType,
    /// The value in files written before the field was added, as JSON text.
    pub initial_default: Option<String>,
}

/// What rows are read for, which decides their Arrow fields and how exact their values must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldIds {
    /// For answers. Fields have no ids. As in Spark, a required field may be null, invalid UTF-8
    /// becomes U+FFFD, and digits beyond a time's unit are dropped.
    Omit,
    /// For rows that are written back to the table. Fields carry `PARQUET:field_id` metadata, and
    /// a value that would change or that violates the schema is an error.
    Include,
}

impl FieldType {
    /// Returns whether the values and bounds of this type are also valid in `other`.
    pub fn is_promotable_to(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) | (Self::Int, Self::Long) | (Self::Float, Self::Double) => true,
            (Self::Date, Self::Timestamp { .. }) => true,
            (Self::Decimal { scale: old, .. }, Self::Decimal { scale: new, .. }) => old == new,
            _ => self == other,
        }
    }

    pub(crate) fn is_variant(&self) -> bool {
        matches!(self, Self::Unsupported(name) if name.eq_ignore_ascii_case("variant"))
    }

    /// Returns the metadata of the GeoArrow extension type, if this is a geometry or a geography.
    fn build_geoarrow_metadata(&self) -> Option<serde_json::Value> {
        let Self::Unsupported(text) = self else {
            return None;
        };
        let (name, parameters) = text.split_once('(').unwrap_or((text, ""));
        let parameters = parameters.strip_suffix(')').unwrap_or(parameters);
        let (crs, edges) = match name.trim().to_lowercase().as_str() {
            "geometry" => (parameters, None),
            "geography" => match parameters.rsplit_once(',') {
                Some((crs, algorithm)) => (crs, Some(algorithm.trim().to_lowercase())),
                None => (parameters, Some("spherical".into())),
            },
            _ => return None,
        };
        let mut metadata = match (crs.trim(), crs.trim().strip_prefix("srid:")) {
            ("", _) => json!({"crs": "OGC:CRS84"}),
            (_, Some(srid)) => json!({"crs": srid, "crs_type": "srid"}),
            (crs, None) => json!({"crs": crs}),
        };
        if let Some(edges) = edges {
            metadata["edges"] = edges.into();
        }
        Some(metadata)
    }

    /// Returns the unit of a date, time or timestamp.
    pub fn get_unit_nanoseconds(&self) -> Option<i64> {
        match self {
            Self::Date => Some(NANOSECONDS_PER_DAY),
            Self::Timestamp {
                has_nanoseconds: true,
                ..
            } => Some(1),
            Self::Time | Self::Timestamp { .. } => Some(1_000),
            _ => None,
        }
    }
}

impl Field {
    pub fn required(id: i32, name: &str, field_type: FieldType) -> Self {
        Self {
            id,
            name: name.into(),
            is_required: true,
            field_type,
            initial_default: None,
        }
    }

    pub fn optional(id: i32, name: &str, field_type: FieldType) -> Self {
        Self {
            is_required: false,
            ..Self::required(id, name, field_type)
        }
    }

    /// Returns whether the values that were read in the type of `old` are those of this field's.
    pub(super) fn preserves_type(&self, old: &Self) -> bool {
        match (&old.field_type, &self.field_type) {
            (FieldType::Int, FieldType::Long) => true,
            // A default such as 0.1 is another number as a double.
            (FieldType::Float, FieldType::Double) => old.initial_default.is_none(),
            (FieldType::Decimal { scale: old, .. }, FieldType::Decimal { scale: new, .. }) => {
                old == new
            }
            (old, new) => old == new,
        }
    }

    /// Returns whether this field or one of its descendants is a variant.
    pub fn has_variant(&self) -> bool {
        self.field_type.is_variant() || self.children().iter().any(Self::has_variant)
    }

    /// Returns `None` if this column's type cannot be a key.
    pub fn key_type(&self) -> Option<KeyType> {
        Some(match self.field_type {
            FieldType::Int => KeyType::Int,
            FieldType::Long => KeyType::Long,
            FieldType::String => KeyType::String,
            FieldType::Binary => KeyType::Binary,
            FieldType::Fixed { length } => KeyType::Fixed {
                length: length.into(),
            },
            FieldType::Uuid => KeyType::Uuid,
            FieldType::Date => KeyType::Date,
            FieldType::Decimal { scale, .. } => KeyType::Decimal { scale },
            _ => return None,
        })
    }

    pub fn children(&self) -> &[Field] {
        match &self.field_type {
            FieldType::Struct(fields) => fields,
            FieldType::List(element) => std::slice::from_ref(element),
            FieldType::Map(entry) => entry.as_slice(),
            _ => &[],
        }
    }

    pub fn to_arrow(&self, field_ids: FieldIds) -> Result<ArrowField, SchemaError> {
        let mut metadata = HashMap::new();
        if self.field_type == FieldType::Uuid {
            metadata.insert("ARROW:extension:name".into(), "arrow.uuid".into());
        }
        if self.field_type.is_variant() {
            metadata.insert("ARROW:extension:name".into(), "arrow.json".into());
        }
        if let Some(geoarrow) = self.field_type.build_geoarrow_metadata() {
            metadata.insert("ARROW:extension:name".into(), "geoarrow.wkb".into());
            metadata.insert("ARROW:extension:metadata".into(), geoarrow.to_string());
        }
        if field_ids == FieldIds::Include {
            metadata.insert(PARQUET_FIELD_ID_META_KEY.into(), self.id.to_string());
        }
        Ok(ArrowField::new(
            &self.name,
            self.to_arrow_type(field_ids)?,
            !self.is_required || field_ids == FieldIds::Omit,
        )
        .with_metadata(metadata))
    }

    pub(crate) fn to_arrow_type(&self, field_ids: FieldIds) -> Result<DataType, SchemaError> {
        let children: Fields = self
            .children()
            .iter()
            .map(|child| child.to_arrow(field_ids))
            .collect::<Result<_, _>>()?;
        Ok(match self.field_type {
            FieldType::Unknown => DataType::Null,
            FieldType::Boolean => DataType::Boolean,
            FieldType::Int => DataType::Int32,
            FieldType::Long => DataType::Int64,
            FieldType::Float => DataType::Float32,
            FieldType::Double => DataType::Float64,
            FieldType::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
            FieldType::Date => DataType::Date32,
            FieldType::Time => DataType::Time64(TimeUnit::Microsecond),
            FieldType::Timestamp {
                has_zone,
                has_nanoseconds,
            } => {
                let unit = if has_nanoseconds {
                    TimeUnit::Nanosecond
                } else {
                    TimeUnit::Microsecond
                };
                DataType::Timestamp(unit, has_zone.then(|| "UTC".into()))
            }
            FieldType::String => DataType::Utf8,
            FieldType::Uuid => DataType::FixedSizeBinary(16),
            FieldType::Fixed { length } => DataType::FixedSizeBinary(length.into()),
            FieldType::Binary => DataType::Binary,
            FieldType::Struct(_) => DataType::Struct(children),
            FieldType::List(_) => DataType::List(children[0].clone()),
            FieldType::Map(_) => {
                let key = children[0].as_ref().clone().with_nullable(false);
                let pair = [Arc::new(key), children[1].clone()];
                DataType::Map(
                    Arc::new(ArrowField::new_struct("key_value", pair, false)),
                    false,
                )
            }
            _ if field_ids == FieldIds::Omit && self.field_type.is_variant() => DataType::Utf8,
            _ if field_ids == FieldIds::Omit
                && self.field_type.build_geoarrow_metadata().is_some() =>
            {
                DataType::Binary
            }
            FieldType::Unsupported(_) => {
                return Err(SchemaError::UnsupportedType {
                    column: self.name.clone(),
                    type_name: self.field_type.to_string(),
                });
            }
        })
    }
}

/// Spells the type as Iceberg does.
impl fmt::Display for FieldType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale } => {
                write!(formatter, "decimal({precision}, {scale})")
            }
            Self::Fixed { length } => write!(formatter, "fixed[{length}]"),
            Self::Timestamp {
                has_zone,
                has_nanoseconds,
            } => {
                let zone = if *has_zone { "tz" } else { "" };
                let unit = if *has_nanoseconds { "_ns" } else { "" };
                write!(formatter, "timestamp{zone}{unit}")
            }
            Self::Struct(fields) => {
                let fields: Vec<_> = fields
                    .iter()
                    .map(|field| format!("{}: {}", field.name, field.field_type))
                    .collect();
                write!(formatter, "struct<{}>", fields.join(", "))
            }
            Self::List(element) => write!(formatter, "list<{}>", element.field_type),
            Self::Map(entry) => write!(
                formatter,
                "map<{}, {}>",
                entry[0].field_type, entry[1].field_type
            ),
            Self::Unsupported(name) => formatter.write_str(name),
            simple => formatter.write_str(&format!("{simple:?}").to_lowercase()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn geospatial_columns_carry_their_coordinate_system() {
        let cases = [
            ("geometry", json!({"crs": "OGC:CRS84"})),
            (
                "geometry(srid:3857)",
                json!({"crs": "3857", "crs_type": "srid"}),
            ),
            (
                "geography",
                json!({"crs": "OGC:CRS84", "edges": "spherical"}),
            ),
            (
                "geography(EPSG:4269, karney)",
                json!({"crs": "EPSG:4269", "edges": "karney"}),
            ),
        ];
        for (text, expected) in cases {
            let field = Field::optional(1, "shape", FieldType::Unsupported(text.into()));
            let field = field.to_arrow(FieldIds::Omit).unwrap();
            assert_eq!(field.extension_type_name(), Some("geoarrow.wkb"));
            assert_eq!(
                field.extension_type_metadata(),
                Some(&*expected.to_string())
            );
        }
    }
}

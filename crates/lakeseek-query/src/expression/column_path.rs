//! A column, or a member of a struct column. A join is a struct of the joined columns.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, make_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Field as ArrowField, Float32Type, Float64Type};
use arrow::row::{RowConverter, SortField};
use lakeseek_source::{Field, FieldIds, FieldType, TableSchema};

use crate::error::{ErrorCode, Result};
use crate::join::BoundJoin;

#[derive(Clone)]
pub(crate) struct ColumnPath {
    /// Named with dots.
    pub field: ArrowField,
    /// The column that must be decoded.
    pub root_field_id: i32,
    root_name: String,
    member_indexes: Vec<usize>,
    join: Option<Arc<BoundJoin>>,
}

/// A column whose own name has dots takes precedence over a member.
pub(super) fn split_name<'a>(schema: &TableSchema, name: &'a str) -> Vec<&'a str> {
    match schema.find_by_name(name) {
        Some(_) => vec![name],
        None => name.split('.').collect(),
    }
}

impl ColumnPath {
    pub fn from_name(schema: &TableSchema, name: &str) -> Result<Self> {
        Self::from_parts(&schema.fields, &split_name(schema, name))
    }

    /// `parts` start with the name of `join`.
    pub fn from_join(join: Arc<BoundJoin>, parts: &[impl AsRef<str>]) -> Result<Self> {
        let mut path = Self::from_parts(std::slice::from_ref(&join.field), parts)?;
        path.join = Some(join);
        Ok(path)
    }

    /// `parts` is not empty.
    pub fn from_parts(columns: &[Field], parts: &[impl AsRef<str>]) -> Result<Self> {
        let parts: Vec<_> = parts.iter().map(AsRef::as_ref).collect();
        let name = parts.join(".");
        let find_index = |fields: &[Field], depth: usize| {
            let index = fields.iter().position(|field| field.name == parts[depth]);
            index.ok_or_else(|| {
                let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
                let parent = match depth {
                    0 => "the table".into(),
                    _ => format!("{:?}", parts[..depth].join(".")),
                };
                ErrorCode::BadRequest.with_message(format_args!(
                    "unknown column {name:?}; {parent} has: {}",
                    if names.is_empty() {
                        "no members".into()
                    } else {
                        names.join(", ")
                    }
                ))
            })
        };
        let root = &columns[find_index(columns, 0)?];
        let (mut field, mut member_indexes) = (root, Vec::new());
        for depth in 1..parts.len() {
            let members = match &field.field_type {
                FieldType::Struct(members) => members.as_slice(),
                _ => &[],
            };
            let index = find_index(members, depth)?;
            member_indexes.push(index);
            field = &members[index];
        }
        Ok(Self {
            field: field.to_arrow(FieldIds::Omit)?.with_name(name),
            root_field_id: root.id,
            root_name: root.name.clone(),
            member_indexes,
            join: None,
        })
    }

    /// Returns whether the values are those of the table's column `field_id`.
    pub fn is_column(&self, field_id: i32) -> bool {
        self.root_field_id == field_id && self.join.is_none()
    }

    /// The path is not of a join.
    pub fn get_root<'a>(&self, batch: &'a RecordBatch) -> Result<&'a ArrayRef> {
        Ok(batch.column(batch.schema_ref().index_of(&self.root_name)?))
    }

    /// A member of a null struct is null.
    pub fn read_values(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let mut member_indexes = self.member_indexes.iter().copied();
        let mut values = match &self.join {
            Some(join) => join.read_values(batch, member_indexes.next())?,
            None => self.get_root(batch)?.clone(),
        };
        for index in member_indexes {
            let member = values.as_struct().column(index).clone();
            values = if values.null_count() == 0 || member.data_type().is_null() {
                member
            } else {
                let nulls = NullBuffer::union(values.nulls(), member.nulls());
                make_array(member.into_data().into_builder().nulls(nulls).build()?)
            };
        }
        Ok(values)
    }
}

/// Leaves one zero and one NaN, so that Arrow's total order is that of SQL.
pub(super) fn normalize_floats(values: ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float32 => Arc::new(
            values
                .as_primitive::<Float32Type>()
                .unary::<_, Float32Type>(|value| {
                    if value.is_nan() {
                        f32::NAN
                    } else {
                        value + 0.0
                    }
                }),
        ),
        DataType::Float64 => Arc::new(
            values
                .as_primitive::<Float64Type>()
                .unary::<_, Float64Type>(|value| {
                    if value.is_nan() {
                        f64::NAN
                    } else {
                        value + 0.0
                    }
                }),
        ),
        _ => values,
    }
}

/// Returns a converter to bytes that compare as the values of the primitive `data_types` do.
pub(super) fn create_converter<'a>(
    data_types: impl IntoIterator<Item = &'a DataType>,
) -> RowConverter {
    let fields = data_types.into_iter().cloned().map(SortField::new);
    RowConverter::new(fields.collect()).expect("every primitive type has a row format")
}

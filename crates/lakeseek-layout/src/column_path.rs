//! Finds a column, or a member of a struct column, in Arrow batches by its name with dots.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Fields, Schema};
use arrow::error::ArrowError;
use lakeseek_types::select_member;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

#[derive(Clone)]
pub(crate) struct ColumnPath {
    /// The index of the top-level column, followed by that of each member.
    indexes: Vec<usize>,
    /// The field at the end of the path.
    pub field: FieldRef,
}

impl ColumnPath {
    /// A column whose own name has dots takes precedence over a member.
    pub fn find(schema: &Schema, name: &str) -> Option<Self> {
        Self::find_in_fields(schema.fields(), name)
    }

    fn find_in_fields(fields: &Fields, name: &str) -> Option<Self> {
        if let Some((index, field)) = fields.find(name) {
            let (indexes, field) = (vec![index], field.clone());
            return Some(Self { indexes, field });
        }
        fields.iter().enumerate().find_map(|(index, parent)| {
            let DataType::Struct(members) = parent.data_type() else {
                return None;
            };
            let member_name = name.strip_prefix(parent.name())?.strip_prefix('.')?;
            let mut path = Self::find_in_fields(members, member_name)?;
            path.indexes.insert(0, index);
            Some(path)
        })
    }

    pub fn get_field_id(&self) -> Option<i32> {
        self.field
            .metadata()
            .get(PARQUET_FIELD_ID_META_KEY)?
            .parse()
            .ok()
    }

    /// A member of a null struct is null.
    pub fn read_values(&self, rows: &RecordBatch) -> Result<ArrayRef, ArrowError> {
        let (root, mut members) = (rows.column(self.indexes[0]), self.indexes[1..].iter());
        members.try_fold(root.clone(), |parent, index| {
            select_member(parent.as_struct(), *index)
        })
    }
}

/// Fails with the first of `names` that `schema` lacks.
pub(crate) fn find_paths<'a>(
    schema: &Schema,
    names: impl IntoIterator<Item = &'a str>,
) -> Result<Vec<ColumnPath>, &'a str> {
    let find_path = |name| ColumnPath::find(schema, name).ok_or(name);
    names.into_iter().map(find_path).collect()
}

pub(crate) fn read_columns(
    paths: &[ColumnPath],
    rows: &RecordBatch,
) -> Result<Vec<ArrayRef>, ArrowError> {
    paths.iter().map(|path| path.read_values(rows)).collect()
}

//! Decides, for a whole file, which of its field ids are those of the table.
//!
//! Writers outside Iceberg store a placeholder in every column, or numbers of their own, such as
//! those of a Protocol Buffers message.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Field as ArrowField, Fields};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::{ColumnMatching, Field, MappedField, TableSchema};

#[derive(Clone, Default)]
pub(super) struct StoredIds {
    pub matching: ColumnMatching,
    /// The ids that identify no column.
    placeholders: HashSet<i32>,
    /// Whether every column has an id that is no placeholder.
    pub is_complete: bool,
    /// Whether the ids are incomplete and contradict the name mapping. Some engines read such a
    /// file by id and others by name.
    pub is_foreign: bool,
}

impl StoredIds {
    pub fn new(schema: &TableSchema, columns: &Fields) -> Self {
        let mut ids = Vec::new();
        collect_ids(columns, &mut ids);
        let mut stored = Self::from_repeated(ids.iter().flatten().copied());
        stored.matching = schema.get_matching();
        let mut fields = schema.fields.iter().chain(&schema.dropped_leaf_paths);
        // Paimon numbers its fields from 0.
        if !fields.any(has_field_zero) {
            stored.placeholders.insert(0);
        }
        stored.is_complete = ids
            .iter()
            .all(|id| id.is_some_and(|id| !stored.is_placeholder(id)));
        stored.is_foreign =
            !stored.is_complete && stored.contradicts_mapping(columns, &schema.name_mapping);
        stored
    }

    /// Takes those of `ids` that occur more than once as the placeholders.
    fn from_repeated(ids: impl Iterator<Item = i32>) -> Self {
        let mut seen_ids = HashSet::new();
        Self {
            placeholders: ids.filter(|id| !seen_ids.insert(*id)).collect(),
            ..Self::default()
        }
    }

    /// Returns the id of `column`, unless it is a placeholder.
    pub fn get_id(&self, column: &ArrowField) -> Option<i32> {
        get_field_id(column).filter(|id| !self.is_placeholder(*id))
    }

    fn is_placeholder(&self, id: i32) -> bool {
        self.placeholders.contains(&id)
    }

    /// Returns whether `mapping` gives a column's name to other fields than that of its id.
    fn contradicts_mapping(&self, columns: &Fields, mapping: &[MappedField]) -> bool {
        columns.iter().any(|column| {
            let has_name = |mapped: &&MappedField| mapped.has_name(column.name());
            let claims = Vec::from_iter(mapping.iter().filter(has_name));
            let id = self.get_id(column);
            let own = mapping
                .iter()
                .find(|mapped| id.is_some() && mapped.field_id == id);
            if id.is_some() && !claims.is_empty() && own.is_none_or(|own| !has_name(&own)) {
                return true;
            }
            own.or(claims.first().copied())
                .is_some_and(|mapped| self.contradicts_children(column.data_type(), mapped))
        })
    }

    fn contradicts_children(&self, data_type: &DataType, mapped: &MappedField) -> bool {
        let children = mapped.fields.as_deref().unwrap_or_default();
        match data_type {
            DataType::Struct(members) => self.contradicts_mapping(members, children),
            // Elements, keys and values are identified by their position.
            _ => get_child_fields(data_type)
                .iter()
                .zip(children)
                .any(|(child, mapped)| self.contradicts_children(child.data_type(), mapped)),
        }
    }
}

/// Adds an item for each column to which Iceberg's writers give an id.
fn collect_ids(columns: &Fields, ids: &mut Vec<Option<i32>>) {
    for column in columns {
        ids.push(get_field_id(column));
        let children = get_child_fields(column.data_type());
        let has_member = |name| children.find(name).is_some();
        let is_variant = has_member("metadata")
            && (has_member("value") || has_member("typed_value"))
            && children.iter().all(|child| get_field_id(child).is_none());
        if !is_variant {
            collect_ids(&children, ids);
        }
    }
}

fn has_field_zero(field: &Field) -> bool {
    field.id == 0 || field.children().iter().any(has_field_zero)
}

pub(super) fn get_field_id(column: &ArrowField) -> Option<i32> {
    let text = column.metadata().get(PARQUET_FIELD_ID_META_KEY)?;
    text.parse().ok().filter(|id| *id >= 0)
}

/// Returns the fields of a struct, the element of a list, or the key and value of a map.
pub(super) fn get_child_fields(data_type: &DataType) -> Fields {
    match data_type {
        DataType::Struct(fields) => fields.clone(),
        DataType::List(element) => [element.clone()].into(),
        DataType::Map(entry, _) => get_child_fields(entry.data_type()),
        _ => Fields::empty(),
    }
}

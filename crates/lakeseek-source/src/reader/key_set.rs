//! The keys that a search looks for, and the row groups that can hold them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use lakeseek_types::{Key, KeySpec};

use super::row_group_filter::RowGroupFilter;
use crate::{Field, FieldType, Scalar, TableSchema};

/// The keys of a search, with the values that they have in each key column.
pub struct SearchedKeys {
    pub spec: KeySpec,
    pub keys: HashSet<Key>,
    pub parts: Vec<(Field, Arc<KeySet>)>,
}

impl SearchedKeys {
    /// Returns `None` if `schema` lacks a part of `spec`, or one of `keys` does.
    pub fn new(schema: &TableSchema, spec: KeySpec, keys: &[Key]) -> Option<Self> {
        let collect_part = |(index, field_id): (usize, &i32)| {
            let field = schema.find_column(*field_id)?.into_owned();
            let get_part =
                |key: &Key| Some(Key::from_bytes(key.split_parts(spec.part_count())?[index]));
            let values: Option<Vec<_>> = keys.iter().map(get_part).collect();
            let values = Arc::new(KeySet::new(&field, values?));
            Some((field, values))
        };
        Some(Self {
            spec,
            keys: keys.iter().cloned().collect(),
            parts: spec
                .field_ids()
                .iter()
                .enumerate()
                .map(collect_part)
                .collect::<Option<_>>()?,
        })
    }
}

/// Values of one column.
pub struct KeySet {
    keys: HashSet<Key>,
    pub row_group_filter: RowGroupFilter,
}

impl KeySet {
    pub fn new(field: &Field, keys: impl IntoIterator<Item = Key>) -> Self {
        let keys = HashSet::from_iter(keys);
        let values: Option<BTreeSet<_>> = keys
            .iter()
            .map(|key| convert_key(key, &field.field_type))
            .collect();
        Self {
            row_group_filter: RowGroupFilter::from_scalars(field, values.as_ref()),
            keys,
        }
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.keys.iter()
    }
}

fn convert_key(key: &Key, field_type: &FieldType) -> Option<Scalar> {
    let bytes = key.as_bytes();
    match field_type {
        FieldType::Int | FieldType::Long | FieldType::Date => {
            Some(Scalar::Long(i64::from_le_bytes(bytes.try_into().ok()?)))
        }
        FieldType::Decimal { .. } => key.to_decimal().map(Scalar::Decimal),
        // U+FFFD may represent any invalid bytes, by which the bounds are ordered.
        FieldType::String
            if String::from_utf8_lossy(bytes).contains(char::REPLACEMENT_CHARACTER) =>
        {
            None
        }
        FieldType::String | FieldType::Binary | FieldType::Fixed { .. } => {
            Some(Scalar::Bytes(bytes.into()))
        }
        _ => None,
    }
}

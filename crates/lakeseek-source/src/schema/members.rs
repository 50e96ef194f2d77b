//! Selects a primitive member of a struct as if it were a top-level column, for keys.
//!
//! Such a column has the member's field id and a name with dots. It is null wherever the member or
//! an enclosing struct is.

use std::borrow::Cow;

use arrow::array::{ArrayRef, AsArray};
use arrow::error::ArrowError;
use lakeseek_types::{KeyCodec, KeyNames, KeySpec, select_member};

use super::{Field, FieldType, TableSchema, get_leaf};

impl TableSchema {
    /// Finds a top-level column, or a primitive member outside lists and maps.
    pub fn find_column(&self, field_id: i32) -> Option<Cow<'_, Field>> {
        let column = self.find_by_id(field_id).map(Cow::Borrowed);
        column.or_else(|| Some(Cow::Owned(flatten_path(&self.find_member_path(field_id)?))))
    }

    /// Like `find_column`. A column whose own name has dots takes precedence over a member.
    pub fn find_column_by_name(&self, name: &str) -> Option<Cow<'_, Field>> {
        let find_member = || {
            list_members(&self.fields)
                .into_iter()
                .find(|it| it.name == name)
        };
        let column = self.find_by_name(name).map(Cow::Borrowed);
        column.or_else(|| find_member().map(Cow::Owned))
    }

    /// Lists the columns of `find_column` that are members.
    pub fn list_members(&self) -> Vec<Field> {
        list_members(&self.fields)
    }

    /// Returns the top-level column that has the primitive member `field_id`, with every struct
    /// reduced to the one child that leads to it.
    pub fn find_member_path(&self, field_id: i32) -> Option<Field> {
        let mut paths = self
            .fields
            .iter()
            .map(|field| reduce_to_member(field, field_id));
        paths.find_map(|path| path)
    }

    /// Returns the top-level column that is `field_id`, or that has it as a member.
    pub fn find_root_id(&self, field_id: i32) -> i32 {
        self.find_member_path(field_id)
            .map_or(field_id, |path| path.id)
    }

    /// Returns `None` if a part of `key` is missing, or has a type that cannot be a key.
    pub fn find_key_codec(&self, key: KeySpec) -> Option<KeyCodec> {
        let field_ids = key.field_ids().iter();
        field_ids
            .map(|id| self.find_column(*id)?.key_type())
            .collect()
    }

    /// Returns the current names of the parts of `key`.
    pub fn find_key_names(&self, key: KeySpec) -> Option<KeyNames> {
        let find_name = |id: &i32| Some(self.find_column(*id)?.name.clone());
        KeyNames::new(
            key.field_ids()
                .iter()
                .map(find_name)
                .collect::<Option<_>>()?,
        )
        .ok()
    }

    /// Returns whether `key` is one top-level column, the only kind that release 0.3.2 reads.
    pub fn is_plain_key(&self, key: KeySpec) -> bool {
        key.get_single_id()
            .is_some_and(|id| self.find_member_path(id).is_none())
    }

    /// Like `preserves_values`, for a member. Changes of its siblings do not matter.
    pub(super) fn preserves_member(&self, previous: &Self, field_id: i32) -> bool {
        let paths = previous
            .find_member_path(field_id)
            .zip(self.find_member_path(field_id));
        paths.is_some_and(|(old, new)| {
            let [old_chain, new_chain] = [&old, &new].map(|path| {
                let name = |field: &Field| (!self.allows_renames()).then(|| field.name.clone());
                let describe =
                    |field: &Field| (field.id, field.initial_default.clone(), name(field));
                Vec::from_iter(iter_path(path).map(describe))
            });
            old_chain == new_chain && get_leaf(&new).preserves_type(get_leaf(&old))
        })
    }
}

/// Returns the member at the end of the path of `array`, null wherever an enclosing struct is.
pub(crate) fn extract_leaf(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match array.as_struct_opt() {
        None => Ok(array.clone()),
        Some(parent) => extract_leaf(&select_member(parent, 0)?),
    }
}

/// Finds a field at any level of nesting.
pub(super) fn find_nested_field(fields: &[Field], field_id: i32) -> Option<&Field> {
    fields.iter().find_map(|field| match field.id == field_id {
        true => Some(field),
        false => find_nested_field(field.children(), field_id),
    })
}

pub(super) fn list_members(fields: &[Field]) -> Vec<Field> {
    let paths = super::list_leaf_paths(fields).into_iter();
    let member_paths = paths.filter(|path| !path.children().is_empty());
    member_paths.map(|path| flatten_path(&path)).collect()
}

fn reduce_to_member(parent: &Field, field_id: i32) -> Option<Field> {
    let FieldType::Struct(members) = &parent.field_type else {
        return None;
    };
    let child = members.iter().find_map(|member| match member.field_type {
        FieldType::Struct(_) => reduce_to_member(member, field_id),
        FieldType::List(_) | FieldType::Map(_) => None,
        _ => (member.id == field_id).then(|| member.clone()),
    })?;
    Some(Field {
        id: parent.id,
        name: parent.name.clone(),
        is_required: parent.is_required,
        field_type: FieldType::Struct(vec![child]),
        initial_default: parent.initial_default.clone(),
    })
}

fn iter_path(path: &Field) -> impl Iterator<Item = &Field> {
    std::iter::successors(Some(path), |field| field.children().first())
}

fn flatten_path(path: &Field) -> Field {
    let names = Vec::from_iter(iter_path(path).map(|field| field.name.as_str()));
    Field {
        name: names.join("."),
        is_required: false,
        ..get_leaf(path).clone()
    }
}

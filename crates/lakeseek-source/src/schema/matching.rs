//! Finds the column of a file that stores a field of the table, at one level of nesting.
//!
//! In an Iceberg table, a column with a field id is matched by that id alone. The others are matched
//! by the name mapping, ignoring case unless a spelling matches exactly. Without a mapping, some
//! engines go by position and others by name, so both must agree. Whatever remains in doubt is an
//! error, never a null. The same holds for id and name in a file whose ids are foreign.

use arrow::datatypes::{Field as ArrowField, Fields};

use super::stored_ids::{StoredIds, get_field_id};
use super::{Field, MappedField};

/// The rules by which the columns of a file are found and converted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ColumnMatching {
    #[default]
    Iceberg = 0,
    /// By physical name, whatever field ids the file has. A field without such a name is absent.
    DeltaNames = -1,
    /// By mapping id, or else by the physical name of a column that has no field id.
    DeltaIds = -2,
    /// Like `DeltaNames`, in a table without column mapping, which cannot rename a column.
    DeltaUnmapped = -3,
}

impl ColumnMatching {
    /// A schema records Delta Lake's rules in the last item of its mapping, under a negative id that
    /// no field has. So the encoding of an Iceberg schema stays as earlier releases have it.
    pub(super) fn to_marker(self) -> Option<MappedField> {
        (self != Self::Iceberg).then(|| MappedField {
            field_id: Some(self as i32),
            names: Vec::new(),
            fields: None,
        })
    }

    pub(super) fn from_marker(last: Option<&MappedField>) -> Self {
        let mut rules = [Self::DeltaNames, Self::DeltaIds, Self::DeltaUnmapped].into_iter();
        rules
            .find(|rule| rule.to_marker().as_ref() == last)
            .unwrap_or_default()
    }
}

pub(super) enum ColumnMatch {
    ById(usize),
    ByName(usize),
    Absent,
    /// Holds the reason.
    Uncertain(String),
}

pub(super) struct ColumnMatcher<'a> {
    stored: &'a Fields,
    /// `None` for each column that is matched by name.
    stored_ids: Vec<Option<i32>>,
    file_ids: &'a StoredIds,
    mapping: &'a [MappedField],
    /// The id that the level's first field got when the table was created.
    first_field_id: i32,
}

impl<'a> ColumnMatcher<'a> {
    pub fn new(
        stored: &'a Fields,
        file_ids: &'a StoredIds,
        mapping: &'a [MappedField],
        first_field_id: i32,
    ) -> Self {
        let ids = stored.iter().map(|column| file_ids.get_id(column));
        Self {
            stored,
            stored_ids: ids.map(|id| id.filter(|_| !file_ids.is_foreign)).collect(),
            file_ids,
            mapping,
            first_field_id,
        }
    }

    pub fn find_column(&self, field: &Field) -> ColumnMatch {
        match self.file_ids.matching {
            ColumnMatching::Iceberg => self.find_iceberg_column(field),
            ColumnMatching::DeltaNames | ColumnMatching::DeltaUnmapped => {
                self.find_delta_column(field, |_| None)
            }
            ColumnMatching::DeltaIds => self.find_delta_column(field, get_field_id),
        }
    }

    /// The match counts as one by id, because no partition value takes precedence over it.
    fn find_delta_column(
        &self,
        field: &Field,
        get_id: fn(&ArrowField) -> Option<i32>,
    ) -> ColumnMatch {
        let ([name, other_names @ ..], _) = MappedField::find(self.mapping, field.id) else {
            return ColumnMatch::Absent;
        };
        let mapping_id = other_names.first().and_then(|text| text.parse().ok());
        let tests: [&dyn Fn(&ArrowField) -> bool; 3] = [
            &|column| mapping_id.is_some() && get_id(column) == mapping_id,
            &|column| get_id(column).is_none() && column.name() == name,
            &|column| get_id(column).is_none() && is_same_name(column.name(), name),
        ];
        for is_match in tests {
            let mut indexes = (0..self.stored.len()).filter(|index| is_match(&self.stored[*index]));
            match (indexes.next(), indexes.next()) {
                (None, _) => {}
                (Some(index), None) => return ColumnMatch::ById(index),
                _ => {
                    return ColumnMatch::Uncertain(
                        "several columns have its physical name or id".into(),
                    );
                }
            }
        }
        ColumnMatch::Absent
    }

    fn find_iceberg_column(&self, field: &Field) -> ColumnMatch {
        if let Some(index) = self.stored_ids.iter().position(|id| *id == Some(field.id)) {
            return ColumnMatch::ById(index);
        }
        let has_id = |index: &usize| get_field_id(&self.stored[*index]) == Some(field.id);
        let holders = Vec::from_iter((0..self.stored.len()).filter(has_id));
        let index = match (self.find_by_name(field), &holders[..]) {
            (_, [_, _, ..]) => {
                let reason = format!("several columns have field id {}", field.id);
                return ColumnMatch::Uncertain(reason);
            }
            (ColumnMatch::ByName(index), &[holder]) if index == holder => {
                return ColumnMatch::ById(index);
            }
            (_, &[holder])
                if self.mapping.is_empty() && *self.stored[holder].name() == field.name =>
            {
                return ColumnMatch::ById(holder);
            }
            (_, &[holder]) => holder,
            (ColumnMatch::ByName(index), [])
                if self.file_ids.get_id(&self.stored[index]).is_some() =>
            {
                index
            }
            (column, []) => return column,
        };
        ColumnMatch::Uncertain(format!(
            "the file's field ids are not the table's: the id and the name of its column {:?} \
             select different fields; write the file again without field ids",
            self.stored[index].name()
        ))
    }

    fn find_by_name(&self, field: &Field) -> ColumnMatch {
        if self.mapping.is_empty() && self.stored_ids.iter().all(Option::is_none) {
            return self.match_without_mapping(field);
        }
        let (names, _) = MappedField::find(self.mapping, field.id);
        let mut candidates = self.list_columns_without_id(|name| names.iter().any(|n| n == name));
        if candidates.is_empty() {
            candidates = self.list_columns_without_id(|name| {
                names.iter().any(|mapped| is_same_name(mapped, name))
                    && self.count_claims(|mapped| mapped == name) == 0
            });
        }
        match candidates[..] {
            [] => self.check_absence(field),
            [index] => {
                let name = self.stored[index].name();
                let claim_count = match self.count_claims(|mapped| mapped == name) {
                    0 => self.count_claims(|mapped| is_same_name(mapped, name)),
                    count => count,
                };
                match claim_count {
                    1 => ColumnMatch::ByName(index),
                    _ => ColumnMatch::Uncertain(format!(
                        "schema.name-mapping.default maps {name:?} to several fields"
                    )),
                }
            }
            _ => ColumnMatch::Uncertain(
                "several columns have its names in schema.name-mapping.default".into(),
            ),
        }
    }

    /// A column with the field's name, which the mapping does not list, suggests an outdated mapping.
    fn check_absence(&self, field: &Field) -> ColumnMatch {
        let namesakes = self.list_columns_without_id(|name| {
            is_same_name(&field.name, name)
                && self.count_claims(|mapped| is_same_name(mapped, name)) == 0
        });
        match namesakes.first() {
            None => ColumnMatch::Absent,
            Some(&index) => ColumnMatch::Uncertain(format!(
                "the file's column {:?} has no field id, and schema.name-mapping.default does not list it",
                self.stored[index].name()
            )),
        }
    }

    fn match_without_mapping(&self, field: &Field) -> ColumnMatch {
        let by_position = usize::try_from(i64::from(field.id) - i64::from(self.first_field_id))
            .ok()
            .filter(|index| *index < self.stored.len());
        let by_name = self.list_columns_without_id(|name| is_same_name(&field.name, name));
        match (by_position, &by_name[..]) {
            (None, []) => ColumnMatch::Absent,
            (Some(index), _) if *self.stored[index].name() == field.name || by_name == [index] => {
                ColumnMatch::ByName(index)
            }
            _ => ColumnMatch::Uncertain(
                "the file has no field ids, and matching by position and by name disagree; \
                 set schema.name-mapping.default"
                    .into(),
            ),
        }
    }

    fn list_columns_without_id(&self, has_name: impl Fn(&str) -> bool) -> Vec<usize> {
        (0..self.stored.len())
            .filter(|&index| {
                self.stored_ids[index].is_none() && has_name(self.stored[index].name())
            })
            .collect()
    }

    /// Counts the items of the mapping with a name that satisfies `has_name`.
    fn count_claims(&self, has_name: impl Fn(&str) -> bool) -> usize {
        self.mapping
            .iter()
            .filter(|mapped| mapped.names.iter().any(|name| has_name(name)))
            .count()
    }
}

pub fn is_same_name(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|name| name.chars().flat_map(char::to_lowercase));
    left.eq(right)
}

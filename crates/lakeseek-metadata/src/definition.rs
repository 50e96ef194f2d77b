//! What an index is built from, and whether a version can answer for a node's settings.
//!
//! Equal names are taken to mean the same column. Different names can mean that too, after a rename,
//! so they are then compared by field id. [`crate::SourceRecord`] says which tables are the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use lakeseek_index::LiveColumns;
use lakeseek_source::{Field, TableSchema};
use lakeseek_types::{KeyNames, KeySpec};
use serde::{Deserialize, Serialize};

use crate::covering_usage::{CoveringLayout, CoveringUsage, IncludedUsage};

/// The settings that determine the content of an index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfiguredDefinition {
    /// The catalog's address, without credentials. `None` for a table that is named by its
    /// location, and in versions of release 0.1.0.
    #[serde(default)]
    pub catalog: Option<String>,
    /// The table's name in its catalog, or its metadata location.
    pub table: String,
    pub reference: String,
    #[serde(rename = "key_column")]
    pub key_columns: KeyNames,
    pub order_column: Option<String>,
    pub sum_columns: Vec<String>,
    #[serde(default)]
    pub included_columns: Vec<String>,
}

impl ConfiguredDefinition {
    /// Returns whether both name the same catalog, table and reference.
    pub fn has_same_source(&self, other: &Self) -> bool {
        (&self.catalog, &self.table, &self.reference)
            == (&other.catalog, &other.table, &other.reference)
    }

    pub fn copy_source(&mut self, other: &Self) {
        self.catalog = other.catalog.clone();
        self.table = other.table.clone();
        self.reference = other.reference.clone();
    }
}

/// The indexed columns, by field id. Within a generation the key is constant, and the other columns
/// can only be removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    #[serde(rename = "key_field_id")]
    pub key: KeySpec,
    /// `None` also if the table has lost the configured column.
    pub order_field_id: Option<i32>,
    pub sum_field_ids: Vec<i32>,
    /// The configured sum columns that the table has lost.
    #[serde(default)]
    pub missing_sum_columns: Vec<String>,
    /// The generation's earlier `sum_field_ids`, which its older entries follow. No two have the
    /// same length, so the number of an entry's sums identifies their columns.
    #[serde(default)]
    pub earlier_sum_field_ids: Vec<Vec<i32>>,
    /// What each row stores after its order value. `None` if the index includes no values.
    #[serde(default)]
    pub included_columns: Option<Vec<IncludedColumn>>,
    /// If some or all configured included columns were given up, the share of the table that they take.
    #[serde(default)]
    pub excluded_percent: Option<u64>,
    /// The settings that the ids were resolved from. Columns may have been renamed since.
    pub configured: ConfiguredDefinition,
    #[serde(default)]
    pub retyped_columns: RetypedColumns,
}

/// The order and sum columns that the table still has, but whose stored values a new type or initial
/// default has invalidated. The records treat them as dropped, and lookups read them from the data
/// files until a rebuild replaces the generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetypedColumns {
    pub order_field_id: Option<i32>,
    /// The configured name and the field id of each.
    pub sum_columns: Vec<(String, i32)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncludedColumn {
    /// As configured.
    pub name: String,
    /// `None` once the stored values are not those of the table's column. Later rows store null.
    pub field_id: Option<i32>,
}

impl IndexDefinition {
    /// Returns the column by which answers are sorted, whether or not the records have its values.
    pub fn get_answer_order_id(&self) -> Option<i32> {
        self.order_field_id.or(self.retyped_columns.order_field_id)
    }

    /// Returns the field id of the sum column that is configured as `name`, even if it is retyped.
    pub fn find_sum_id(&self, name: &str) -> Option<i32> {
        let retyped = self.retyped_columns.sum_columns.iter();
        self.iter_sum_columns()
            .chain(retyped.map(|(name, id)| (name, *id)))
            .find_map(|(known_name, id)| (known_name == name).then_some(id))
    }

    /// Lists the columns that a summary adds up, whether or not the records have their sums.
    pub fn list_answer_sum_ids(&self) -> Vec<i32> {
        let names = self.configured.sum_columns.iter();
        names.filter_map(|name| self.find_sum_id(name)).collect()
    }

    /// Returns whether both definitions give the same records.
    pub fn has_same_fields(&self, other: &Self) -> bool {
        (self.key, self.order_field_id) == (other.key, other.order_field_id)
            && self.list_field_ids() == other.list_field_ids()
            && self.included_columns.is_some() == other.included_columns.is_some()
            && BTreeSet::from_iter(self.iter_included_ids()) == other.iter_included_ids().collect()
    }

    /// Iterates over the ids of the included columns in effect, in the order of their values.
    pub fn iter_included_ids(&self) -> impl Iterator<Item = i32> {
        self.included_columns
            .iter()
            .flatten()
            .filter_map(|column| column.field_id)
    }

    /// Returns the field id of the included column that is configured as `name`.
    pub fn find_included_id(&self, name: &str) -> Option<i32> {
        let mut columns = self.included_columns.iter().flatten();
        columns.find_map(|column| column.field_id.filter(|_| column.name == name))
    }

    /// Says which of the configured included columns the index does not store, and why.
    pub fn describe_omitted_columns(&self, schema: &TableSchema) -> Option<String> {
        let configured = &self.configured;
        let is_stored = |name: &String| {
            let mut columns = self.included_columns.iter().flatten();
            let field_id = schema.find_by_name(name).map(|field| field.id);
            columns.any(|column| column.name == *name && column.field_id.is_some())
                || configured.key_columns.contains(name)
                || Some(name) == configured.order_column.as_ref()
                || field_id.is_some_and(|id| {
                    self.key.find_part(id).is_some() || Some(id) == self.order_field_id
                })
        };
        let names = Vec::from_iter(
            configured
                .included_columns
                .iter()
                .filter(|name| !is_stored(name)),
        );
        match self.excluded_percent {
            Some(percent) => Some(format!(
                "included_columns takes {percent}% of the table's bytes, which exceeds \
                 max_included_percent; {names:?} are read from the data files"
            )),
            None => (!names.is_empty()).then(|| {
                format!("the index does not store {names:?} of included_columns, which the table lacks or has retyped")
            }),
        }
    }

    /// Lists the stored values that are no longer those of a column of the table: 0 is the order
    /// value, and `i + 1` is included column `i`. Within a generation the list only grows.
    pub fn list_retired_columns(&self) -> Vec<usize> {
        let Some(columns) = &self.included_columns else {
            return Vec::new();
        };
        let field_ids = columns.iter().map(|column| column.field_id);
        let field_ids = [self.order_field_id].into_iter().chain(field_ids);
        field_ids
            .zip(0..)
            .filter_map(|(field_id, index)| field_id.is_none().then_some(index))
            .collect()
    }

    /// Says which of their values entries keep in a version with `schema` and `covering`.
    pub fn find_live_columns(
        &self,
        schema: &Arc<TableSchema>,
        covering: &CoveringUsage,
    ) -> LiveColumns {
        let find_positions =
            |ids: &Vec<i32>| Some((ids.len(), self.find_sum_positions(ids.len())?));
        let layouts = covering
            .iter_schemas(schema)
            .map(|written| CoveringLayout::new(written, self.key).compare_schemas(written, schema));
        LiveColumns {
            lacks_order_column: self.order_field_id.is_none(),
            sum_positions: self
                .earlier_sum_field_ids
                .iter()
                .filter_map(find_positions)
                .collect(),
            // Included values take the place of covering rows, and a rewrite clears those.
            covering_layouts: self.included_columns.is_none().then(|| layouts.collect()),
        }
    }

    /// Takes the settings of `other`, which has the same fields.
    pub fn adopt_names(&mut self, other: Self) {
        for column in self.included_columns.iter_mut().flatten() {
            let mut others = other.included_columns.iter().flatten();
            if let Some(other) =
                others.find(|other| other.field_id.is_some() && other.field_id == column.field_id)
            {
                column.name.clone_from(&other.name);
            }
        }
        self.excluded_percent = other.excluded_percent;
        self.configured = other.configured;
        self.missing_sum_columns = other.missing_sum_columns;
        self.retyped_columns = other.retyped_columns;
    }

    /// Lists the key, order and sum field ids, in that order. An id may occur more than once.
    pub fn list_field_ids(&self) -> Vec<i32> {
        [
            self.key.field_ids(),
            self.order_field_id.as_slice(),
            &self.sum_field_ids,
        ]
        .concat()
    }

    /// Iterates over the configured name and the field id of each part of the key.
    pub fn iter_key_columns(&self) -> impl Iterator<Item = (String, i32)> {
        let names = self.configured.key_columns.iter().cloned();
        names.zip(self.key.field_ids().iter().copied())
    }

    /// Returns the configured name and the field id of the column by which answers are sorted.
    pub fn get_order_column(&self) -> Option<(String, i32)> {
        self.configured
            .order_column
            .clone()
            .zip(self.get_answer_order_id())
    }

    /// Iterates over the configured name and the field id of each of `sum_field_ids`.
    fn iter_sum_columns(&self) -> impl Iterator<Item = (&String, i32)> {
        self.configured
            .sum_columns
            .iter()
            .filter(|name| !self.missing_sum_columns.contains(name))
            .zip(self.sum_field_ids.iter().copied())
    }

    /// Returns the position of each of `sum_field_ids` in an entry with `sum_count` sums.
    pub fn find_sum_positions(&self, sum_count: usize) -> Option<Vec<usize>> {
        let stored_ids = self
            .earlier_sum_field_ids
            .iter()
            .find(|ids| ids.len() == sum_count)?;
        self.sum_field_ids
            .iter()
            .map(|id| stored_ids.iter().position(|stored_id| stored_id == id))
            .collect()
    }

    /// Removes the order, sum and included columns that `is_valid` refuses, and returns their names.
    /// Order and sum columns are in `retyped_columns` for as long as `schema` has them.
    pub fn retain_columns(
        &mut self,
        schema: &TableSchema,
        is_valid: impl Fn(i32) -> bool,
    ) -> Vec<String> {
        let invalid_sums: Vec<_> = self
            .iter_sum_columns()
            .filter(|(_, id)| !is_valid(*id))
            .map(|(name, id)| (name.clone(), id))
            .collect();
        let mut names = Vec::from_iter(invalid_sums.iter().map(|(name, _)| name.clone()));
        if !names.is_empty() {
            self.earlier_sum_field_ids.push(self.sum_field_ids.clone());
            self.sum_field_ids.retain(|id| is_valid(*id));
            self.missing_sum_columns.extend_from_slice(&names);
        }
        let retyped = &mut self.retyped_columns;
        if let Some(field_id) = self.order_field_id.take_if(|id| !is_valid(*id)) {
            names.extend(self.configured.order_column.clone());
            retyped.order_field_id = Some(field_id);
        }
        retyped.sum_columns.extend(invalid_sums);
        let is_dropped = |field_id| schema.find_by_id(field_id).is_none();
        retyped.order_field_id.take_if(|id| is_dropped(*id));
        retyped.sum_columns.retain(|(_, id)| !is_dropped(*id));
        for column in self.included_columns.iter_mut().flatten() {
            if column.field_id.take_if(|id| !is_valid(*id)).is_some() {
                names.push(column.name.clone());
            }
        }
        names
    }

    /// Fails unless `own` names these key columns and this order column in `schema`.
    pub fn check_settings(
        &self,
        own: &ConfiguredDefinition,
        schema: &TableSchema,
    ) -> Result<(), DefinitionMismatch> {
        let built = &self.configured;
        let is_current_name = |name: &String, field_id| {
            schema
                .find_column(field_id)
                .is_some_and(|field| field.name == *name)
        };
        let (own_key, built_key) = (&own.key_columns, &built.key_columns);
        let mut parts = own_key
            .iter()
            .zip(built_key.iter())
            .zip(self.key.field_ids());
        if own_key.len() != built_key.len()
            || !parts
                .all(|((name, built_name), id)| name == built_name || is_current_name(name, *id))
        {
            let setting = built_key.get_setting();
            return Err(DefinitionMismatch::new(setting, built_key, own_key));
        }
        if own.order_column == built.order_column {
            return Ok(());
        }
        let order_field = self
            .get_answer_order_id()
            .and_then(|id| schema.find_by_id(id));
        if own.order_column.as_ref() == order_field.map(|field| &field.name) {
            return Ok(());
        }
        let [built_name, own_name] =
            [built, own].map(|it| it.order_column.as_deref().unwrap_or("(none)"));
        Err(DefinitionMismatch::new(
            "order_column",
            built_name,
            own_name,
        ))
    }
}

impl IncludedUsage {
    /// Returns whether stored values of the column `field_id` of `schema` can be used.
    pub fn has_exact_values(&self, schema: &TableSchema, field_id: i32) -> bool {
        self.has_exact_variants || !schema.find_by_id(field_id).is_some_and(Field::has_variant)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the index in index_store was built for {setting} {built}, but this configuration has {own}. \
     If another deployment owns that index, choose another name or index_store. Otherwise it is \
     replaced once every node has this configuration, and these nodes refuse the lookups that they \
     cannot answer until then"
)]
pub struct DefinitionMismatch {
    setting: &'static str,
    built: String,
    own: String,
}

impl DefinitionMismatch {
    /// Returns whether the order column is the only difference.
    pub fn is_order_column(&self) -> bool {
        self.setting == "order_column"
    }

    fn new(setting: &'static str, built: impl ToString, own: impl ToString) -> Self {
        Self {
            setting,
            built: built.to_string(),
            own: own.to_string(),
        }
    }
}

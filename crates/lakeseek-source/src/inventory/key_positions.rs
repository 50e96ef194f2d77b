//! Searches one file of the table's inventory for keys.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_types::Key;
use roaring::RoaringTreemap;

use super::{FileRole, InventoryFile};
use crate::reader::reference_file::{ColumnPlan, ReferenceFile};
use crate::schema::{get_leaf, is_same_name};
use crate::{
    DataFile, SchemaError, SearchedKeys, TableError, TableReader, TableSchema, TableState,
};

/// Returns the positions of all rows of `file` that have one of `keys`, whatever deletes hide
/// them. Reads only the key columns, and skips row groups only if lakeseek wrote their statistics.
/// Fails if the file can hold keys elsewhere. The caller must also search the columns of
/// [`TableState::list_namesake_columns`] and [`TableState::list_retyped_schemas`].
pub async fn find_key_positions(
    reader: &TableReader,
    schema: &TableSchema,
    InventoryFile { file, role, .. }: &InventoryFile,
    keys: Arc<SearchedKeys>,
    table: Arc<TableState>,
) -> Result<HashMap<Key, RoaringTreemap>, TableError> {
    let (schema, data_file, budget) = (
        schema.clone(),
        file.clone(),
        reader.reference_budget.clone(),
    );
    let role = *role;
    let results = reader.run_on_thread(&file.path, move |file, send_result| {
        let names = file.list_column_names();
        let build_error = |reason| Err(TableError::corrupt(&data_file.path, reason));
        match (role, &names[..]) {
            (FileRole::PositionDeletes | FileRole::Orphan, ["file_path", "pos"]) => {
                return Ok(());
            }
            (FileRole::Orphan, ["partition", "spec_id", ..]) => {
                return build_error("it holds partition statistics, which are not searched");
            }
            (FileRole::PositionDeletes, _) => {
                return build_error("it may hold the rows that it deletes");
            }
            _ => {}
        }
        let search = FileSearch {
            file,
            data_file: &data_file,
            role,
            table: &table,
        };
        for field_id in keys.spec.field_ids() {
            if !search.check_column(&schema, *field_id)? {
                return Ok(());
            }
        }
        let plan = search.plan_columns(&schema, keys.spec.field_ids())?;
        let mut groups = file.list_row_groups();
        if data_file.is_written_by_lakeseek() {
            for (index, (_, values)) in keys.parts.iter().enumerate() {
                let leaf_index = file.find_stored_leaf(&plan, index);
                groups.retain(|group| {
                    values
                        .row_group_filter
                        .may_match(group.metadata, leaf_index)
                });
            }
        }
        file.plan_reads(&groups, &plan.mask);
        let mut positions = HashMap::<Key, RoaringTreemap>::new();
        for group in &groups {
            let _memory = budget
                .as_ref()
                .map(|budget| file.reserve_memory(budget, group, &plan.mask));
            let mut position = group.positions.start;
            file.visit_keys(group, &plan, None, |key| {
                if let Some(key) = key.filter(|key| keys.keys.contains(key)) {
                    positions.entry(key).or_default().insert(position);
                }
                position += 1;
            })?;
        }
        let _ = send_result(positions);
        Ok(())
    });
    results.try_concat().await
}

struct FileSearch<'a> {
    file: &'a ReferenceFile,
    data_file: &'a DataFile,
    role: FileRole,
    table: &'a TableState,
}

impl FileSearch<'_> {
    fn plan_columns(
        &self,
        schema: &TableSchema,
        field_ids: &[i32],
    ) -> Result<ColumnPlan, TableError> {
        // A delete file can lack a required column, and has no defaults.
        let relaxed_schema =
            (self.role == FileRole::EqualityDeletes).then(|| schema.remove_requirements());
        let schema = relaxed_schema.as_ref().unwrap_or(schema);
        self.file
            .plan_columns(schema, field_ids, &self.data_file.partition_values)
    }

    fn plan_other_type(&self, schema: &TableSchema, field_id: i32) -> Option<ColumnPlan> {
        let schemas = self.table.list_retyped_schemas(schema, field_id);
        schemas
            .iter()
            .find_map(|schema| self.plan_columns(schema, &[field_id]).ok())
    }

    /// Fails if the file can hold values of the key column `field_id` elsewhere. Returns false if it
    /// has that column in another of its types.
    fn check_column(&self, schema: &TableSchema, field_id: i32) -> Result<bool, TableError> {
        let (table, names) = (self.table, self.file.list_column_names());
        let build_error = |reason| Err(TableError::corrupt(&self.data_file.path, reason));
        let plan = match self.plan_columns(schema, &[field_id]) {
            Err(TableError::Schema {
                source: SchemaError::IncompatibleType { .. },
                ..
            }) if self.plan_other_type(schema, field_id).is_some() => return Ok(false),
            result => result?,
        };
        let columns = plan.list_source_columns();
        if let Some(path) = schema.find_member_path(field_id)
            && !plan.reads_stored_values(0)
            && !columns.is_empty()
            && (self.role != FileRole::EqualityDeletes
                || self
                    .file
                    .iter_leaf_names()
                    .any(|name| is_same_name(name, &get_leaf(&path).name)))
        {
            return build_error("it has the struct of a key column, but not that member");
        }
        let root_id = schema.find_root_id(field_id);
        let root_name = schema.find_by_id(root_id).map_or("", |field| &field.name);
        let namesake = names
            .iter()
            .position(|name| name.eq_ignore_ascii_case(root_name));
        let has_namesake = namesake.is_some_and(|index| columns != [index]);
        // An orphan can be of an earlier table with other field ids, or have had a partition value.
        if self.role == FileRole::Orphan && (columns.is_empty() || has_namesake) {
            return build_error("it is an orphan whose key column cannot be identified");
        }
        if columns.is_empty() && schema.may_be_earlier_column(root_id, &names) {
            return build_error("it lacks the key column, and has a column that was dropped");
        }
        let is_known_namesake = |index: usize| {
            table
                .list_namesake_columns(field_id)
                .iter()
                .any(|(id, schema)| {
                    let plan = self.plan_columns(schema, &[*id]).ok();
                    plan.or_else(|| self.plan_other_type(schema, *id))
                        .is_some_and(|plan| plan.list_source_columns() == [index])
                })
        };
        // Its schema has been removed from the table's metadata.
        let is_forgotten = |(index, name): (usize, &&str)| {
            (*name == root_name || table.has_had_name(root_id, name))
                && columns != [index]
                && !is_known_namesake(index)
        };
        if names.iter().enumerate().any(is_forgotten) {
            return build_error("it has the key column's name for a column that no schema has");
        }
        Ok(true)
    }
}

//! Searches one file of the table's inventory for keys.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_types::Key;
use roaring::RoaringTreemap;

use super::{FileRole, InventoryFile};
use crate::{KeySet, SchemaError, TableError, TableReader, TableSchema, TableState};

/// Returns the positions of all rows of `file` that have one of `keys`, whatever deletes hide
/// them. Reads only the key column, and skips row groups only if lakeseek wrote their statistics.
/// Fails if the file can hold keys elsewhere. The caller must also search the columns of
/// [`TableState::list_namesake_columns`] and [`TableState::list_retyped_schemas`].
pub async fn find_key_positions(
    reader: &TableReader,
    schema: &TableSchema,
    InventoryFile { file, role, .. }: &InventoryFile,
    keys: Arc<KeySet>,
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
        let plan_column = |schema: &TableSchema, field_id| {
            // A delete file can lack a required column, and has no defaults.
            let relaxed_schema = schema
                .find_by_id(field_id)
                .filter(|_| role == FileRole::EqualityDeletes)
                .map(|field| schema.with_optional_column(field_id, &field.field_type));
            let schema = relaxed_schema.as_ref().unwrap_or(schema);
            file.plan_columns(schema, &[field_id], &data_file.partition_values)
        };
        let plan_other_type = |schema: &TableSchema, field_id| {
            table
                .list_retyped_schemas(schema, field_id)
                .iter()
                .find_map(|schema| plan_column(schema, field_id).ok())
        };
        let plan = match plan_column(&schema, keys.field_id) {
            Err(TableError::Schema {
                source: SchemaError::IncompatibleType { .. },
                ..
            }) if plan_other_type(&schema, keys.field_id).is_some() => return Ok(()),
            result => result?,
        };
        let key_name = schema
            .find_by_id(keys.field_id)
            .map_or("", |field| &field.name);
        let namesake = names
            .iter()
            .position(|name| name.eq_ignore_ascii_case(key_name));
        let columns = plan.list_source_columns();
        let has_namesake = namesake.is_some_and(|index| columns != [index]);
        // An orphan can be of an earlier table with other field ids, or have had a partition value.
        if role == FileRole::Orphan && (columns.is_empty() || has_namesake) {
            return build_error("it is an orphan whose key column cannot be identified");
        }
        if columns.is_empty() && schema.may_be_earlier_column(keys.field_id, &names) {
            return build_error("it lacks the key column, and has a column that was dropped");
        }
        let is_known_namesake = |index: usize| {
            table
                .list_namesake_columns(keys.field_id)
                .iter()
                .any(|(id, schema)| {
                    plan_column(schema, *id)
                        .ok()
                        .or_else(|| plan_other_type(schema, *id))
                        .is_some_and(|plan| plan.list_source_columns() == [index])
                })
        };
        // Its schema has been removed from the table's metadata.
        let is_forgotten = |(index, name): (usize, &&str)| {
            (*name == key_name || table.has_had_name(keys.field_id, name))
                && columns != [index]
                && !is_known_namesake(index)
        };
        if names.iter().enumerate().any(is_forgotten) {
            return build_error("it has the key column's name for a column that no schema has");
        }
        let mut groups = file.list_row_groups();
        if data_file.is_written_by_lakeseek() {
            let leaf_index = file.find_key_leaf(&plan);
            groups.retain(|group| keys.row_group_filter.may_match(group.metadata, leaf_index));
        }
        file.plan_reads(&groups, &plan.mask);
        let mut positions = HashMap::<Key, RoaringTreemap>::new();
        for group in &groups {
            let _memory = budget
                .as_ref()
                .map(|budget| file.reserve_memory(budget, group, &plan.mask));
            let mut position = group.positions.start;
            file.visit_keys(group, &plan, None, |key| {
                if let Some(key) = key.filter(|key| keys.contains(key)) {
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

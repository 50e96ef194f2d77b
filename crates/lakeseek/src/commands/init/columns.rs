//! Chooses the key and order columns that a table's layout suggests.

use anyhow::bail;
use lakeseek_source::{Field, FieldType, TableState};

/// Returns the only column that the table is bucketed by. Anything else would be a guess.
pub(super) fn choose_key_column(table: &TableState) -> anyhow::Result<String> {
    let candidates: Vec<_> = table
        .schema
        .fields
        .iter()
        .filter(|field| field.key_type().is_some())
        .collect();
    if let [field] = select_partitioned(table, &candidates, |name| name.starts_with("bucket"))[..] {
        return Ok(field.name.clone());
    }
    let names = candidates
        .iter()
        .map(|field| format!("{} ({})", field.name, field.field_type));
    bail!(
        "pass --key-column with the column to look rows up by; the candidates are {}",
        Vec::from_iter(names).join(", ")
    )
}

/// Returns the only date or timestamp column, or the only one that the table is partitioned by.
pub(super) fn choose_order_column(table: &TableState, key_columns: &[String]) -> Option<String> {
    let candidates: Vec<_> = table
        .schema
        .fields
        .iter()
        .filter(|field| {
            matches!(
                field.field_type,
                FieldType::Date | FieldType::Timestamp { .. }
            )
        })
        .filter(|field| !key_columns.contains(&field.name))
        .collect();
    let is_time_transform = |name: &str| ["year", "month", "day", "hour"].contains(&name);
    match (
        &candidates[..],
        &select_partitioned(table, &candidates, is_time_transform)[..],
    ) {
        ([field], _) | (_, [field]) => Some(field.name.clone()),
        _ => None,
    }
}

fn select_partitioned<'a>(
    table: &TableState,
    fields: &[&'a Field],
    matches_transform: impl Fn(&str) -> bool,
) -> Vec<&'a Field> {
    let spec = table.partition_specs.get(&table.default_spec_id);
    let is_source = |field: &&Field| {
        spec.into_iter().flatten().any(|partition| {
            partition.source_id == Some(field.id) && matches_transform(&partition.transform)
        })
    };
    fields.iter().copied().filter(is_source).collect()
}

//! Plans the change of a table's sort order and properties to a [`TableConfiguration`].

use iceberg::spec::{
    NullOrder, SortDirection, SortField, SortOrder, TableMetadata, TableMetadataBuildResult,
    Transform,
};

use super::writers::WriterSign;
use super::{ChangeReview, SortColumns};
use crate::configuration::{
    DISTRIBUTION_PROPERTY, PropertyChanges, ROW_GROUP_BYTES_PROPERTY, TableConfiguration,
    describe_property_effect,
};
use crate::error::Result;

/// The id that selects the sort order which the same commit adds.
const LAST_ADDED_ORDER_ID: i64 = -1;

const DUCKDB_EFFECT: &str = "DuckDB 1.5 will refuse INSERT and UPDATE, unless its session has \
    unsafe_iceberg_ignore_sort_order=true, ignore_target_file_size_for_partitioned_tables=true, \
    ignore_row_group_size_for_partitioned_tables=true and preserve_insertion_order=false.";
const EFFECTS: [&str; 6] = [
    "Spark will sample, shuffle and sort the rows of each write, and Trino will sort each file. The partitions and the rows stay the same.",
    "Compact with `rewrite_data_files(strategy => 'sort')`. The default strategy keeps the row groups, but leaves a key in each file of a large partition.",
    "Filters on other columns that prune by the present row order, such as an hour within a partition, will read whole partitions.",
    "DuckDB sends a request per row group, and Trino plans a split for each one that Spark writes. `lakeseek advise` estimates the cost, and --row-group-size sets it.",
    DUCKDB_EFFECT,
    "PyIceberg, Flink and other streaming writers do not sort. Their files stay slower to look up until a compaction.",
];

/// Returns `None` if the table has the configuration.
pub(super) fn plan_configuration(
    metadata: &TableMetadata,
    columns: SortColumns,
    configuration: &TableConfiguration,
) -> Result<Option<(TableMetadataBuildResult, ChangeReview)>> {
    let (mut builder, mut effects) = (metadata.clone().into_builder(None), Vec::new());
    let order = build_sort_order(columns)?;
    let current_fields = &metadata.default_sort_order().fields;
    let is_same_field = |(left, right): (&SortField, &SortField)| {
        (left.source_id, left.transform, left.direction)
            == (right.source_id, right.transform, right.direction)
    };
    // Further sort columns do no harm.
    if current_fields.len() < order.fields.len()
        || !current_fields.iter().zip(&order.fields).all(is_same_field)
    {
        effects.push(format!(
            "The sort order changes from {} to {}.",
            describe_order(metadata, current_fields),
            describe_order(metadata, &order.fields)
        ));
        builder = builder
            .add_sort_order(order)?
            .set_default_sort_order(LAST_ADDED_ORDER_ID)?;
    }
    let changes = configuration.plan_properties(metadata.properties());
    effects.extend(changes.updates.iter().map(|(&name, value)| {
        let effect = describe_property_effect(name);
        match metadata.properties().get(name) {
            Some(current) => format!("{name} changes from {current} to {value}. {effect}"),
            None => format!("{name} is set to {value}. {effect}"),
        }
    }));
    effects.extend(changes.removals.iter().map(|&name| {
        let effect = match name {
            DISTRIBUTION_PROPERTY => {
                "Spark then shuffles by range, and Flink still does not shuffle."
            }
            _ => describe_property_effect(name),
        };
        format!("{name} is removed. {effect}")
    }));
    if effects.is_empty() {
        return Ok(None);
    }
    if !configuration.is_measured {
        effects.push("The table has no rows, so their width is a guess. Run this again after the first load.".to_owned());
    }
    effects.extend(EFFECTS.map(str::to_owned));
    let review = ChangeReview {
        action: format!(
            "configure the table for the {} layout",
            configuration.layout
        ),
        effects,
        risks: list_risks(metadata, &changes),
    };
    let updates = changes.updates.into_iter();
    let result = builder
        .set_properties(updates.map(|(name, value)| (name.into(), value)).collect())?
        .remove_properties(&Vec::from_iter(
            changes.removals.into_iter().map(String::from),
        ))?
        .build()?;
    Ok(Some((result, review)))
}

/// Names the writers of the retained snapshots that the change would harm.
fn list_risks(metadata: &TableMetadata, changes: &PropertyChanges) -> Vec<String> {
    let find_effect = |name| {
        let value = changes.updates.get(name)?;
        Some(format!(
            "{name}={value}: {}",
            describe_property_effect(name)
        ))
    };
    let candidates = [
        (
            "DuckDB",
            WriterSign::DuckDbInsert,
            Some(DUCKDB_EFFECT.into()),
        ),
        (
            "Flink",
            WriterSign::Flink,
            find_effect(DISTRIBUTION_PROPERTY),
        ),
        (
            "Trino",
            WriterSign::Trino,
            find_effect(ROW_GROUP_BYTES_PROPERTY),
        ),
    ];
    let describe_risk = |(engine, sign, effect): (&str, WriterSign, Option<String>)| {
        let (effect, snapshot_id) = (effect?, sign.find_snapshot(metadata)?);
        Some(format!(
            "{engine} appears to have written snapshot {snapshot_id}. {effect}"
        ))
    };
    candidates.into_iter().filter_map(describe_risk).collect()
}

fn build_sort_order(columns: SortColumns) -> Result<SortOrder> {
    let field_ids = columns
        .key
        .field_ids()
        .iter()
        .copied()
        .chain(columns.order_field_id);
    let fields = field_ids.map(|source_id| SortField {
        source_id,
        transform: Transform::Identity,
        direction: SortDirection::Ascending,
        null_order: NullOrder::First,
    });
    Ok(SortOrder::builder()
        .with_fields(fields.collect())
        .build_unbound()?)
}

fn describe_order(metadata: &TableMetadata, fields: &[SortField]) -> String {
    let describe_field = |field: &SortField| {
        let column = metadata
            .current_schema()
            .name_by_field_id(field.source_id)
            .unwrap_or("a dropped column");
        let suffix = match field.direction {
            SortDirection::Ascending => "",
            SortDirection::Descending => " DESC",
        };
        match field.transform {
            Transform::Identity => format!("{column}{suffix}"),
            transform => format!("{transform}({column}){suffix}"),
        }
    };
    match fields {
        [] => "none".to_owned(),
        _ => format!(
            "({})",
            Vec::from_iter(fields.iter().map(describe_field)).join(", ")
        ),
    }
}

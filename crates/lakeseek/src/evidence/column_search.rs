//! Locates the key column in the records of an index by another key.

use std::collections::BTreeMap;

use lakeseek_index::included::ColumnSearch;
use lakeseek_metadata::{CoveringLayout, VersionManifest};
use lakeseek_types::{Key, KeyType};

/// `keys` are values of the column `field_id`, and `version` is that of the other index.
pub fn plan_column_search(
    version: &VersionManifest,
    field_id: i32,
    key_type: KeyType,
    keys: &[Key],
) -> ColumnSearch {
    let definition = &version.definition;
    let mut covering_indexes = BTreeMap::new();
    for schema in version.covering.iter_schemas(&version.schema) {
        let layout = CoveringLayout::new(schema, definition.key);
        let index = layout.field_ids.iter().position(|id| *id == field_id);
        let cleared_id = layout.compare_schemas(schema, &version.schema).cleared_id;
        covering_indexes.extend([(layout.id, index), (cleared_id, index)]);
    }
    let mut sum_indexes = Vec::new();
    for ids in definition
        .earlier_sum_field_ids
        .iter()
        .chain([&definition.sum_field_ids])
    {
        let index = ids.iter().position(|id| *id == field_id);
        sum_indexes.extend(index.map(|index| (ids.len(), index)));
    }
    let included_columns = definition.included_columns.iter().flatten().enumerate();
    ColumnSearch {
        keys: keys.iter().cloned().collect(),
        is_decimal: matches!(key_type, KeyType::Decimal { .. }),
        is_order_column: definition.get_answer_order_id() == Some(field_id),
        included_indexes: included_columns
            .filter_map(|(index, column)| (column.field_id == Some(field_id)).then_some(index))
            .collect(),
        sum_indexes,
        covering_indexes,
    }
}

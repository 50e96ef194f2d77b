//! Locates the key columns in the records of an index by another key.

use std::collections::BTreeMap;

use lakeseek_index::included::{ColumnSearch, PartSources};
use lakeseek_metadata::{CoveringLayout, VersionManifest};
use lakeseek_types::{Key, KeyCodec, KeySpec, KeyType};

/// Plans the search for `keys`, which have the parts of `spec`, in `version` of another index. Returns
/// `None` if its own key lacks more than one part, or a part that is a struct member.
pub fn plan_column_search(
    version: &VersionManifest,
    spec: KeySpec,
    codec: &KeyCodec,
    keys: &[Key],
) -> Option<ColumnSearch> {
    let definition = &version.definition;
    let own_indexes = Vec::from_iter(
        spec.field_ids()
            .iter()
            .map(|id| definition.key.find_part(*id)),
    );
    let mut value_parts = (spec.field_ids().iter().zip(codec.part_types()))
        .filter(|(id, _)| definition.key.find_part(**id).is_none());
    let (field_id, key_type) = value_parts.next().map(|(id, it)| (*id, *it)).unzip();
    if value_parts.next().is_some()
        || field_id.is_some_and(|id| version.schema.find_root_id(id) != id)
    {
        return None;
    }
    let mut covering_indexes = BTreeMap::new();
    for schema in version.covering.iter_schemas(&version.schema) {
        let layout = CoveringLayout::new(schema, definition.key);
        let index = layout.field_ids.iter().position(|id| Some(*id) == field_id);
        let cleared_id = layout.compare_schemas(schema, &version.schema).cleared_id;
        covering_indexes.extend([(layout.id, index), (cleared_id, index)]);
    }
    let mut sum_indexes = Vec::new();
    for ids in definition
        .earlier_sum_field_ids
        .iter()
        .chain([&definition.sum_field_ids])
    {
        let index = ids.iter().position(|id| Some(*id) == field_id);
        sum_indexes.extend(index.map(|index| (ids.len(), index)));
    }
    let included_columns = definition.included_columns.iter().flatten().enumerate();
    Some(ColumnSearch {
        keys: keys.iter().cloned().collect(),
        is_decimal: matches!(key_type, Some(KeyType::Decimal { .. })),
        is_order_column: field_id.is_some() && definition.get_answer_order_id() == field_id,
        included_indexes: included_columns
            .filter_map(|(index, column)| {
                (field_id.is_some() && column.field_id == field_id).then_some(index)
            })
            .collect(),
        sum_indexes,
        covering_indexes,
        key_parts: (own_indexes != [None]).then(|| PartSources {
            own_part_count: definition.key.part_count(),
            own_indexes,
        }),
    })
}

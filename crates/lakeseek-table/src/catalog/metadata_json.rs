//! Encodes table metadata for catalogs whose clients write the metadata file.

use iceberg::spec::TableMetadata;

/// The lists that the `iceberg` crate writes in random order, with the field that orders them.
const SORTED_LISTS: [(&str, &str); 4] = [
    ("schemas", "schema-id"),
    ("partition-specs", "spec-id"),
    ("sort-orders", "order-id"),
    ("snapshots", "timestamp-ms"),
];

/// Lists items oldest first, as other writers do. Libraries expose that order to scripts.
pub(super) fn encode_metadata(metadata: &TableMetadata) -> serde_json::Result<Vec<u8>> {
    let mut json = serde_json::to_value(metadata)?;
    for (list_name, field_name) in SORTED_LISTS {
        if let Some(items) = json.get_mut(list_name).and_then(|list| list.as_array_mut()) {
            items.sort_by_key(|item| item[field_name].as_i64());
        }
    }
    serde_json::to_vec(&json)
}

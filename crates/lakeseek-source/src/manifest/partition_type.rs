//! Derives the type of a partition field from its transform.

use crate::{FieldType, PartitionField, TableSchema};

/// Returns the type of the values of `field`, or `None` if its transform or source is unknown.
pub fn find_partition_type(field: &PartitionField, schema: &TableSchema) -> Option<FieldType> {
    match field.transform.split('[').next()? {
        "identity" | "truncate" => {
            let path = schema.find_leaf_path(field.source_id?).ok()?;
            Some(crate::schema::get_leaf(&path).field_type.clone())
        }
        "day" => Some(FieldType::Date),
        "bucket" | "year" | "month" | "hour" => Some(FieldType::Int),
        _ => None,
    }
}

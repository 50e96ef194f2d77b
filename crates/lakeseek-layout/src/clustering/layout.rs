//! The two layouts of clustered files.

use std::fmt;
use std::str::FromStr;

use iceberg::spec::{TableMetadata, Transform};
use serde::Serialize;

/// The default row group size of [`Layout::Shared`]. See `journal/design/shared-layout.md`.
pub(crate) const SHARED_ROW_GROUP_BYTES: usize = 112 << 10;
/// The table property that replaces [`SHARED_ROW_GROUP_BYTES`].
pub(crate) const SHARED_ROW_GROUP_PROPERTY: &str = "lakeseek.shared.row-group-size-bytes";

/// In both layouts, files are sorted by key and order column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    /// Medium row groups, which keep scans cheap and which other engines can write too.
    Shared,
    /// Small row groups, for the least bytes and CPU time per lookup.
    Serving,
}

impl Layout {
    /// Returns `Serving` if the default partition spec has buckets of one of `key_columns`.
    pub(crate) fn choose_default(metadata: &TableMetadata, key_columns: &[String]) -> Self {
        let find_id = |name: &String| find_field_id(metadata, name);
        let key_ids = Vec::from_iter(key_columns.iter().filter_map(find_id));
        let mut fields = metadata.default_partition_spec().fields().iter();
        let is_bucketed = fields.any(|field| {
            key_ids.contains(&field.source_id) && matches!(field.transform, Transform::Bucket(_))
        });
        if is_bucketed {
            Self::Serving
        } else {
            Self::Shared
        }
    }
}

/// A column whose own name has dots takes precedence over a member.
pub(super) fn find_field_id(metadata: &TableMetadata, name: &str) -> Option<i32> {
    let schema = metadata.current_schema();
    let column = schema.as_struct().field_by_name(name);
    column
        .map(|field| field.id)
        .or_else(|| schema.field_id_by_name(name))
}

impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Shared => "shared",
            Self::Serving => "serving",
        })
    }
}

impl FromStr for Layout {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "shared" => Ok(Self::Shared),
            "serving" => Ok(Self::Serving),
            _ => Err("expected shared or serving"),
        }
    }
}

//! Refuses inputs that keep a column's values or unit only in the key-value pairs of their footer.

use arrow::datatypes::Schema;
use arrow::ipc::{Field, Type, root_as_message};
use base64::prelude::{BASE64_STANDARD, Engine};
use lakeseek_parquet::FileScanner;
use serde_json::{Deserializer, Value};

use crate::error::{LayoutError, Result};

/// Without `table_schema`, the table will have all columns of the file.
pub(super) async fn check_footer_columns(
    scanner: &FileScanner,
    table_schema: Option<&Schema>,
) -> Result<()> {
    let [pandas, arrow_schema] = scanner.read_properties(["pandas", "ARROW:schema"]).await?;
    let is_lost = |name: &String| {
        scanner.arrow_schema().column_with_name(name).is_none()
            && table_schema.is_none_or(|schema| schema.column_with_name(name).is_some())
    };
    if let Some(column) = (pandas.as_deref().and_then(find_range_index)).filter(is_lost)
        && scanner.row_count() > 0
    {
        let reason = "is only a RangeIndex in the metadata of pandas, so its values would be \
                      lost; export it with index=True";
        return Err(LayoutError::InvalidInput {
            column,
            reason: reason.into(),
        });
    }
    match arrow_schema.as_deref().and_then(find_column_with_unit) {
        Some(column) => Err(LayoutError::InvalidInput {
            column,
            reason: "holds durations or periods, whose unit Iceberg cannot store; convert them \
                     to integers or dates"
                .into(),
        }),
        None => Ok(()),
    }
}

/// Returns the name of the index. Other members of `metadata` can hold `NaN`, which is not JSON.
fn find_range_index(metadata: &str) -> Option<String> {
    let (_, suffix) = metadata.split_once(r#""index_columns":"#)?;
    let indexes: Vec<Value> = Deserializer::from_str(suffix).into_iter().next()?.ok()?;
    let index = indexes.iter().find(|index| index["kind"] == "range")?;
    index["name"].as_str().map(str::to_owned)
}

/// Reads the flatbuffer, because its conversion to a `Schema` panics on unknown types.
fn find_column_with_unit(encoded_schema: &str) -> Option<String> {
    let bytes = BASE64_STANDARD.decode(encoded_schema).ok()?;
    // An optional continuation marker and a length precede the message.
    let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..)?;
    let fields = root_as_message(message)
        .ok()?
        .header_as_schema()?
        .fields()?;
    let field = fields.iter().find(|field| has_unit(*field))?;
    Some(field.name().unwrap_or_default().to_owned())
}

fn has_unit(field: Field) -> bool {
    let mut metadata = field.custom_metadata().into_iter().flatten();
    field.type_type() == Type::Duration
        || metadata.any(|pair| {
            (pair.key(), pair.value()) == (Some("ARROW:extension:name"), Some("pandas.period"))
        })
        || field.children().into_iter().flatten().any(has_unit)
}

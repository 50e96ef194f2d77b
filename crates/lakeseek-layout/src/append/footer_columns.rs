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
    let (pandas, file_schema) = (pandas.unwrap_or_default(), scanner.arrow_schema());
    let is_lost = |name: &str, index: &Value| {
        index["kind"] == "range"
            && file_schema.column_with_name(name).is_none()
            && table_schema.is_none_or(|schema| schema.column_with_name(name).is_some())
    };
    if let Some(column) = find_pandas_column(&pandas, "index_columns", is_lost)
        && scanner.row_count() > 0
    {
        let reason = "is only a RangeIndex in the metadata of pandas, so its values would be \
                      lost; export it with index=True";
        return Err(LayoutError::InvalidInput {
            column,
            reason: reason.into(),
        });
    }
    // fastparquet stores durations as times of day.
    let is_duration = |name: &str, column: &Value| {
        (column["numpy_type"].as_str()).is_some_and(|it| it.starts_with("timedelta"))
            && (file_schema.field_with_name(name)).is_ok_and(|it| it.data_type().is_temporal())
    };
    let column = arrow_schema.as_deref().and_then(find_column_with_unit);
    match column.or_else(|| find_pandas_column(&pandas, "columns", is_duration)) {
        Some(column) => Err(LayoutError::InvalidInput {
            column,
            reason: "holds durations or periods, whose unit Iceberg cannot store; convert them \
                     to integers or dates"
                .into(),
        }),
        None => Ok(()),
    }
}

/// Parses only the list `member` of `metadata`, because others can hold `NaN`, which is not JSON.
fn find_pandas_column(
    metadata: &str,
    member: &str,
    is_match: impl Fn(&str, &Value) -> bool,
) -> Option<String> {
    let (_, suffix) = metadata.split_once(&format!("{member:?}:"))?;
    let columns: Vec<Value> = Deserializer::from_str(suffix).into_iter().next()?.ok()?;
    columns.iter().find_map(|column| {
        let name = column["name"].as_str()?;
        is_match(name, column).then(|| name.to_owned())
    })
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

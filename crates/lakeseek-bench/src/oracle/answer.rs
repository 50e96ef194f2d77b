//! Reads the cells of an Arrow or JSON answer into a digest.

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::root_as_message;
use serde::de::IgnoredAny;
use serde_json::Value as JsonValue;

use super::ResponseFormat;
use super::digest::Digest;
use crate::model::{Column, Value};

const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];

/// Fails unless the body has exactly `columns`, each with the documented type.
pub fn digest_body(format: ResponseFormat, body: &[u8], columns: &[Column]) -> Result<Digest> {
    match format {
        ResponseFormat::Arrow => digest_arrow(body, columns),
        ResponseFormat::Json => digest_json(body, columns),
    }
}

/// Returns the number of rows in `body`, without decoding their values.
pub fn count_rows(format: ResponseFormat, body: &[u8]) -> Result<usize> {
    #[derive(serde::Deserialize)]
    struct JsonRows {
        rows: Vec<IgnoredAny>,
    }
    match format {
        ResponseFormat::Arrow => count_arrow_rows(body).context("invalid Arrow stream"),
        ResponseFormat::Json => Ok(serde_json::from_slice::<JsonRows>(body)?.rows.len()),
    }
}

/// Reads only the header of each message, up to the end-of-stream marker.
fn count_arrow_rows(mut stream: &[u8]) -> Option<usize> {
    let mut row_count = 0;
    loop {
        let (length, remainder) = stream
            .strip_prefix(&CONTINUATION_MARKER)?
            .split_first_chunk()?;
        let (header, remainder) =
            remainder.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        if header.is_empty() {
            return remainder.is_empty().then_some(row_count);
        }
        let message = root_as_message(header).ok()?;
        row_count += (message.header_as_record_batch()).map_or(0, |batch| batch.length() as usize);
        stream = remainder.get(message.bodyLength() as usize..)?;
    }
}

fn digest_arrow(body: &[u8], columns: &[Column]) -> Result<Digest> {
    let reader = StreamReader::try_new(body, None)?;
    let schema = reader.schema();
    let names = schema.fields().iter().map(|field| field.name().as_str());
    ensure!(
        names.eq(columns.iter().map(|column| column.get_name())),
        "schema is {schema}, expected columns {columns:?}"
    );
    let batches = reader.collect::<Result<Vec<_>, _>>()?;
    let mut digest = Digest::new(batches.iter().map(|batch| batch.num_rows()).sum());
    for (column_index, &column) in columns.iter().enumerate() {
        let mut row_index = 0;
        for batch in &batches {
            visit_values(batch.column(column_index), |value| {
                digest.add_value(column, row_index, value.unwrap_or(Value::Null));
                row_index += 1;
            })?;
        }
    }
    Ok(digest)
}

fn visit_values<'a>(array: &'a dyn Array, mut visit: impl FnMut(Option<Value<'a>>)) -> Result<()> {
    let wrap_text = |text: &'a str| Value::Text(text.as_bytes());
    match array.data_type() {
        DataType::Boolean => array
            .as_boolean()
            .iter()
            .for_each(|cell| visit(cell.map(Value::Boolean))),
        DataType::Int32 => array
            .as_primitive::<Int32Type>()
            .iter()
            .for_each(|cell| visit(cell.map(|integer| Value::Integer(integer.into())))),
        DataType::Int64 => array
            .as_primitive::<Int64Type>()
            .iter()
            .for_each(|cell| visit(cell.map(Value::Integer))),
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => {
            array
                .as_primitive::<TimestampMicrosecondType>()
                .iter()
                .for_each(|cell| visit(cell.map(Value::Integer)));
        }
        DataType::Utf8 => array
            .as_string::<i32>()
            .iter()
            .for_each(|cell| visit(cell.map(wrap_text))),
        DataType::LargeUtf8 => array
            .as_string::<i64>()
            .iter()
            .for_each(|cell| visit(cell.map(wrap_text))),
        DataType::Utf8View => array
            .as_string_view()
            .iter()
            .for_each(|cell| visit(cell.map(wrap_text))),
        data_type => bail!("unexpected column type {data_type}"),
    }
    Ok(())
}

#[derive(serde::Deserialize)]
struct JsonAnswer {
    row_count: usize,
    rows: Vec<serde_json::Map<String, JsonValue>>,
}

fn digest_json(body: &[u8], columns: &[Column]) -> Result<Digest> {
    let JsonAnswer { row_count, rows } = serde_json::from_slice(body)?;
    ensure!(
        row_count == rows.len(),
        "row_count is {row_count}, but there are {} rows",
        rows.len()
    );
    ensure!(
        rows.iter().all(|row| row.len() == columns.len()),
        "a row does not have {} columns",
        columns.len()
    );
    let mut digest = Digest::new(row_count);
    for &column in columns {
        let name = column.get_name();
        for (row_index, row) in rows.iter().enumerate() {
            let value = row
                .get(name)
                .and_then(|cell| parse_json_value(column, cell));
            let value =
                value.with_context(|| format!("{name} is missing or has the wrong type"))?;
            digest.add_value(column, row_index, value);
        }
    }
    Ok(digest)
}

fn parse_json_value(column: Column, cell: &JsonValue) -> Option<Value<'_>> {
    Some(match (column, cell) {
        (_, JsonValue::Null) => Value::Null,
        (_, JsonValue::Bool(boolean)) => Value::Boolean(*boolean),
        (Column::MsPlayed, JsonValue::Number(number)) => Value::Integer(number.as_i64()?),
        (Column::PlayedAt, JsonValue::String(text)) => Value::Integer(
            chrono::DateTime::parse_from_rfc3339(text)
                .ok()?
                .timestamp_micros(),
        ),
        (Column::ListenerId | Column::ArtistId | Column::AlbumId, JsonValue::String(text)) => {
            Value::Integer(text.parse().ok()?)
        }
        (_, JsonValue::String(text)) => Value::Text(text.as_bytes()),
        _ => return None,
    })
}

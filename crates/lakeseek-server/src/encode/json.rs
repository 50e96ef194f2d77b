//! Rows as JSON.
//!
//! Longs and decimals are strings, because JavaScript rounds large numbers silently. Binary values
//! are base64. A map is an object if its keys are strings, and otherwise a list of `key` and
//! `value` objects. Floats that JSON lacks are `"NaN"`, `"Infinity"` and `"-Infinity"`.

use std::ops::Range;

use arrow::array::{Array, ArrayAccessor, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, DecimalType, Field, Fields, Float32Type, Float64Type,
    Int32Type, Int64Type, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
    TimestampNanosecondType,
};
use arrow::error::ArrowError;
use base64::prelude::{BASE64_STANDARD, Engine};
use lakeseek_query::LookupError;
use serde::Serialize;
use serde_json::Value;
use uuid::Uuid;

use super::temporal::{
    MICROSECONDS_PER_SECOND, NANOSECONDS_PER_SECOND, write_date, write_time, write_timestamp,
};

/// A member's name of up to this length, with its punctuation, is copied without a call or a loop.
const SHORT_PREFIX_BYTES: usize = 32;

/// Appends the JSON value of a row of one array.
type Encoder<'a> = Box<dyn Fn(usize, &mut Vec<u8>) + 'a>;

/// Appends `batch` as a list of objects. `check_size` gets the length of `output` before each row.
pub(super) fn write_rows(
    batch: &RecordBatch,
    output: &mut Vec<u8>,
    check_size: &mut impl FnMut(usize) -> Result<(), LookupError>,
) -> Result<(), LookupError> {
    let encoder = build_object_encoder(batch.schema_ref().fields(), batch.columns())?;
    output.push(b'[');
    for row in 0..batch.num_rows() {
        check_size(output.len())?;
        if row > 0 {
            output.push(b',');
        }
        encoder(row, output);
    }
    output.push(b']');
    Ok(())
}

pub(super) fn write_serialized(value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("writing a scalar to memory cannot fail");
}

pub(super) fn build_json_value(
    field: &Field,
    array: &dyn Array,
    row: usize,
) -> Result<Value, ArrowError> {
    let mut text = Vec::new();
    build_encoder(field, array)?(row, &mut text);
    serde_json::from_slice(&text).map_err(|error| ArrowError::JsonError(error.to_string()))
}

pub(super) fn build_json_float(value: f64) -> Value {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

fn build_encoder<'a>(field: &Field, array: &'a dyn Array) -> Result<Encoder<'a>, ArrowError> {
    let encoder = build_value_encoder(field, array)?;
    let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) else {
        return Ok(encoder);
    };
    Ok(Box::new(move |row, output| {
        if nulls.is_null(row) {
            output.extend(b"null")
        } else {
            encoder(row, output)
        }
    }))
}

fn build_value_encoder<'a>(field: &Field, array: &'a dyn Array) -> Result<Encoder<'a>, ArrowError> {
    Ok(match array.data_type() {
        DataType::Null => Box::new(|_, output| output.extend(b"null")),
        DataType::Boolean => encode_with(array.as_boolean(), |value, output| {
            write_serialized(&value, output)
        }),
        DataType::Int32 => encode_with(array.as_primitive::<Int32Type>(), |value, output| {
            write_serialized(&value, output)
        }),
        DataType::Int64 => encode_quoted(array.as_primitive::<Int64Type>(), |value, output| {
            write_serialized(&value, output)
        }),
        DataType::Float32 => encode_with(array.as_primitive::<Float32Type>(), write_float),
        DataType::Float64 => encode_with(array.as_primitive::<Float64Type>(), write_float),
        &DataType::Decimal128(_, scale) => encode_quoted(
            array.as_primitive::<Decimal128Type>(),
            move |value, output| {
                output.extend(
                    Decimal128Type::format_decimal(value, Decimal128Type::MAX_PRECISION, scale)
                        .as_bytes(),
                );
            },
        ),
        DataType::Date32 => encode_quoted(array.as_primitive::<Date32Type>(), |days, output| {
            write_date(days.into(), output)
        }),
        DataType::Time64(TimeUnit::Microsecond) => encode_quoted(
            array.as_primitive::<Time64MicrosecondType>(),
            write_time::<MICROSECONDS_PER_SECOND>,
        ),
        DataType::Timestamp(TimeUnit::Microsecond, zone) => encode_quoted(
            array.as_primitive::<TimestampMicrosecondType>(),
            |value, output| {
                write_timestamp::<MICROSECONDS_PER_SECOND>(value, zone.is_some(), output);
            },
        ),
        DataType::Timestamp(TimeUnit::Nanosecond, zone) => encode_quoted(
            array.as_primitive::<TimestampNanosecondType>(),
            |value, output| {
                write_timestamp::<NANOSECONDS_PER_SECOND>(value, zone.is_some(), output);
            },
        ),
        DataType::Utf8 => build_string_encoder(array),
        DataType::FixedSizeBinary(16) if field.extension_type_name() == Some("arrow.uuid") => {
            encode_with(array.as_fixed_size_binary(), |bytes, output| {
                write_serialized(&Uuid::from_slice(bytes).ok(), output)
            })
        }
        DataType::FixedSizeBinary(_) => encode_quoted(array.as_fixed_size_binary(), write_base64),
        DataType::Binary => encode_quoted(array.as_binary::<i32>(), write_base64),
        DataType::Struct(fields) => build_object_encoder(fields, array.as_struct().columns())?,
        DataType::List(element) => {
            let list = array.as_list::<i32>();
            build_sequence_encoder(
                list.offsets(),
                *b"[]",
                build_encoder(element, list.values())?,
            )
        }
        DataType::Map(..) => build_map_encoder(array)?,
        other => {
            return Err(ArrowError::JsonError(format!(
                "column {:?} has type {other}, which has no JSON form",
                field.name()
            )));
        }
    })
}

fn encode_with<'a, A: ArrayAccessor + 'a>(
    array: A,
    write: impl Fn(A::Item, &mut Vec<u8>) + 'a,
) -> Encoder<'a> {
    Box::new(move |row, output| write(array.value(row), output))
}

/// As `encode_with`, for text that needs no escaping.
fn encode_quoted<'a, A: ArrayAccessor + 'a>(
    array: A,
    write: impl Fn(A::Item, &mut Vec<u8>) + 'a,
) -> Encoder<'a> {
    encode_with(array, move |value, output| {
        output.push(b'"');
        write(value, output);
        output.push(b'"');
    })
}

fn build_string_encoder(array: &dyn Array) -> Encoder<'_> {
    let strings = array.as_string::<i32>();
    // One vectorized pass over the column is cheaper than testing each byte while copying it.
    let needs_escaping = strings.value_data().iter().fold(false, |found, byte| {
        found | (*byte < 0x20) | (*byte == b'"') | (*byte == b'\\')
    });
    if needs_escaping {
        return encode_with(strings, write_serialized);
    }
    encode_quoted(strings, |text, output| {
        output.extend_from_slice(text.as_bytes())
    })
}

fn build_object_encoder<'a>(
    fields: &Fields,
    columns: &'a [ArrayRef],
) -> Result<Encoder<'a>, ArrowError> {
    let mut members = Vec::with_capacity(columns.len());
    for (field, column) in fields.iter().zip(columns) {
        let mut prefix = Vec::from_iter((!members.is_empty()).then_some(b','));
        write_serialized(field.name(), &mut prefix);
        prefix.push(b':');
        let length = prefix.len();
        prefix.resize(length.max(SHORT_PREFIX_BYTES), 0);
        members.push((prefix, length, build_encoder(field, column)?));
    }
    Ok(Box::new(move |row, output| {
        output.push(b'{');
        for (prefix, length, encoder) in &members {
            let end = output.len() + length;
            match <&[u8; SHORT_PREFIX_BYTES]>::try_from(&prefix[..]) {
                Ok(block) => output.extend_from_slice(block),
                Err(_) => output.extend_from_slice(prefix),
            }
            output.truncate(end);
            encoder(row, output);
        }
        output.push(b'}');
    }))
}

fn build_map_encoder(array: &dyn Array) -> Result<Encoder<'_>, ArrowError> {
    let map = array.as_map();
    let fields = map.entries().fields();
    if *map.key_type() != DataType::Utf8 {
        return Ok(build_sequence_encoder(
            map.offsets(),
            *b"[]",
            build_object_encoder(fields, map.entries().columns())?,
        ));
    }
    let (key_encoder, value_encoder) = (
        build_encoder(&fields[0], map.keys())?,
        build_encoder(&fields[1], map.values())?,
    );
    let member_encoder: Encoder<'_> = Box::new(move |row, output| {
        key_encoder(row, output);
        output.push(b':');
        value_encoder(row, output);
    });
    Ok(build_sequence_encoder(
        map.offsets(),
        *b"{}",
        member_encoder,
    ))
}

fn build_sequence_encoder<'a>(
    offsets: &'a OffsetBuffer<i32>,
    brackets: [u8; 2],
    item_encoder: Encoder<'a>,
) -> Encoder<'a> {
    Box::new(move |row, output| {
        write_sequence(
            offsets[row] as usize..offsets[row + 1] as usize,
            brackets,
            &item_encoder,
            output,
        )
    })
}

fn write_sequence(
    rows: Range<usize>,
    [open, close]: [u8; 2],
    encoder: &Encoder<'_>,
    output: &mut Vec<u8>,
) {
    output.push(open);
    for row in rows.clone() {
        output.extend((row > rows.start).then_some(b','));
        encoder(row, output);
    }
    output.push(close);
}

fn write_float<T: Copy + Into<f64> + Serialize>(value: T, output: &mut Vec<u8>) {
    if value.into().is_finite() {
        write_serialized(&value, output)
    } else {
        write_serialized(&build_json_float(value.into()), output)
    }
}

fn write_base64(bytes: &[u8], output: &mut Vec<u8>) {
    output.extend(BASE64_STANDARD.encode(bytes).as_bytes());
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        BinaryArray, Decimal128Array, Float32Array, Int32Builder, Int64Array, ListArray,
        MapBuilder, StringArray, StringBuilder,
    };
    use serde_json::json;

    use super::*;

    #[test]
    fn values_keep_their_precision_and_text_stays_text() {
        let mut map = MapBuilder::new(None, Int32Builder::new(), StringBuilder::new());
        map.keys().append_value(7);
        map.values().append_value("x");
        map.append(true).unwrap();
        map.append(false).unwrap();
        let columns: [(&str, ArrayRef); 7] = [
            (
                "long",
                Arc::new(Int64Array::from(vec![Some(i64::MAX), None])),
            ),
            ("a\"b", Arc::new(StringArray::from(vec!["\"}\n\\", "é"]))),
            (
                "float",
                Arc::new(Float32Array::from(vec![0.1, f32::NEG_INFINITY])),
            ),
            (
                "decimal",
                Arc::new(
                    Decimal128Array::from(vec![-5, 1420])
                        .with_precision_and_scale(9, 2)
                        .unwrap(),
                ),
            ),
            (
                "binary",
                Arc::new(BinaryArray::from_vec(vec![b"\xff", b""])),
            ),
            (
                "list",
                Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>([
                    Some(vec![Some(1), None]),
                    Some(vec![]),
                ])),
            ),
            ("map", Arc::new(map.finish())),
        ];
        let mut text = Vec::new();
        write_rows(
            &RecordBatch::try_from_iter(columns).unwrap(),
            &mut text,
            &mut |_| Ok(()),
        )
        .unwrap();
        let expected = json!([
            {"long": "9223372036854775807", "a\"b": "\"}\n\\", "float": 0.1, "decimal": "-0.05", "binary": "/w==",
             "list": ["1", null], "map": [{"keys": 7, "values": "x"}]},
            {"long": null, "a\"b": "é", "float": "-Infinity", "decimal": "14.20", "binary": "", "list": [], "map": null},
        ]);
        assert_eq!(serde_json::from_slice::<Value>(&text).unwrap(), expected);
    }

    #[test]
    fn rows_are_complete_or_refused_under_every_limit() {
        let column: ArrayRef = Arc::new(BinaryArray::from_vec(vec![b"value"; 20]));
        let batch = RecordBatch::try_from_iter([("column", column)]).unwrap();
        for max_bytes in 0..1_000 {
            let mut text = Vec::new();
            let mut check_size = |size| lakeseek_query::check_response_size(size, max_bytes);
            match write_rows(&batch, &mut text, &mut check_size) {
                Ok(()) => assert_eq!(
                    serde_json::from_slice::<Vec<Value>>(&text).unwrap().len(),
                    20
                ),
                Err(error) => {
                    assert!(max_bytes < 500 && error.to_string().contains("max_response_size"))
                }
            }
        }
    }
}

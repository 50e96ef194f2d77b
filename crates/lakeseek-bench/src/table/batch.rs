//! The table's Arrow schema, and the conversion of plays to record batches.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BinaryBuilder, BooleanBuilder, Int64Builder, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use crate::model::{Column, Play, TextBuffer, Value};

/// The 12 columns, with their Iceberg field ids.
pub static SCHEMA: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(Column::ALL.map(build_field).to_vec())));

fn build_field(column: Column) -> Field {
    use Column::*;
    let data_type = match column {
        ListenerId | ArtistId | AlbumId => DataType::Int64,
        PlayedAt => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
        MsPlayed => DataType::Int32,
        TrackId | Country | Platform | Context | EndReason => DataType::Utf8,
        Shuffle | Skipped => DataType::Boolean,
    };
    let field_id = (
        PARQUET_FIELD_ID_META_KEY.to_owned(),
        column.get_field_id().to_string(),
    );
    Field::new(
        column.get_name(),
        data_type,
        !matches!(column, ListenerId | PlayedAt),
    )
    .with_metadata(HashMap::from([field_id]))
}

/// Converts `plays` to a batch with [`SCHEMA`].
pub fn build_batch(plays: &[Play]) -> Result<RecordBatch, ArrowError> {
    let arrays = Column::ALL.iter().map(|&column| build_array(plays, column));
    RecordBatch::try_new(SCHEMA.clone(), arrays.collect::<Result<_, _>>()?)
}

fn build_array(plays: &[Play], column: Column) -> Result<ArrayRef, ArrowError> {
    let mut buffer = TextBuffer::default();
    let mut booleans = BooleanBuilder::with_capacity(0);
    let mut integers = Int64Builder::with_capacity(0);
    let mut texts = BinaryBuilder::with_capacity(0, 0);
    for play in plays {
        match play.get_value(column, &mut buffer) {
            Value::Boolean(boolean) => booleans.append_value(boolean),
            Value::Integer(integer) => integers.append_value(integer),
            Value::Text(text) => texts.append_value(text),
            Value::Null => {
                booleans.append_null();
                integers.append_null();
                texts.append_null();
            }
        }
    }
    match SCHEMA.field(column as usize).data_type() {
        DataType::Boolean => Ok(Arc::new(booleans.finish())),
        DataType::Utf8 => cast(&texts.finish(), &DataType::Utf8),
        data_type => cast(&integers.finish(), data_type),
    }
}

//! Encodes plays as one Parquet file.

use std::io::Write;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use bytes::Bytes;
use lakeseek_layout::writer::{
    ClusteredWriter, Compression, FileSummary, MAX_PAGED_DICTIONARY_BYTES, WriterOptions,
    ZstdLevel, count_pages,
};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};

use super::batch::{PAYLOAD_COLUMN, SCHEMA, WIDE_SCHEMA, build_batch, build_wide_batch};
use crate::model::{Column, Play};

pub const SHARED_ROW_GROUP_BYTES: usize = 111 << 10;
const BATCH_ROW_COUNT: usize = 8_192;
/// Spark's row groups are set by row count. These are the measured sizes of a row in `monthly`.
const UNPAGED_BYTES_PER_ROW: usize = 35;
const PAGED_BYTES_PER_ROW: usize = 33;

/// The physical layout of a data file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileLayout {
    /// Small row groups that end at key boundaries. `None` selects the writer's default size.
    Clustered { row_group_bytes: Option<usize> },
    /// The defaults of Iceberg's Java writer.
    Stock,
    /// What that writer makes of table properties for row groups of `row_group_bytes`.
    Shared { row_group_bytes: usize },
    /// [`Self::Stock`] in order of time, with a payload column.
    Unsorted,
}

impl FileLayout {
    pub fn get_schema(self) -> SchemaRef {
        match self {
            Self::Unsorted => WIDE_SCHEMA.clone(),
            _ => SCHEMA.clone(),
        }
    }
}

/// For [`FileLayout::Clustered`], `plays` must be sorted by listener id and time.
pub fn encode_file(
    plays: impl Iterator<Item = Play>,
    layout: FileLayout,
    output: impl Write + Send,
) -> Result<FileSummary> {
    match layout {
        FileLayout::Clustered { row_group_bytes } => {
            let mut options = build_clustered_options();
            options.row_group_bytes = row_group_bytes.unwrap_or(options.row_group_bytes);
            encode_clustered_file(plays, &options, output)
        }
        FileLayout::Stock | FileLayout::Shared { .. } | FileLayout::Unsorted => {
            encode_java_file(plays, layout, build_java_properties(layout)?, output)
        }
    }
}

/// Returns a file of the default shared layout, in which the values of `listener_id` and `ms_played`
/// can be replaced.
pub fn encode_shared_template(plays: impl Iterator<Item = Play>) -> Result<Bytes> {
    let layout = FileLayout::Shared {
        row_group_bytes: SHARED_ROW_GROUP_BYTES,
    };
    let [key, duration] = [Column::ListenerId, Column::MsPlayed].map(Column::get_name);
    let properties = build_java_properties(layout)?
        .set_column_compression(key.into(), Compression::UNCOMPRESSED)
        .set_column_compression(duration.into(), Compression::UNCOMPRESSED)
        .set_column_statistics_enabled(duration.into(), EnabledStatistics::None);
    let mut file = Vec::new();
    encode_java_file(plays, layout, properties, &mut file)?;
    Ok(file.into())
}

fn encode_java_file(
    plays: impl Iterator<Item = Play>,
    layout: FileLayout,
    properties: WriterPropertiesBuilder,
    output: impl Write + Send,
) -> Result<FileSummary> {
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(output, layout.get_schema(), options)?;
    for batch in build_batches(plays, layout == FileLayout::Unsorted) {
        writer.write(&batch?)?;
    }
    Ok(FileSummary::from_metadata(
        &writer.finish()?,
        writer.bytes_written() as u64,
    ))
}

pub fn encode_clustered_file(
    plays: impl Iterator<Item = Play>,
    options: &WriterOptions,
    output: impl Write + Send,
) -> Result<FileSummary> {
    let mut writer = ClusteredWriter::new(output, SCHEMA.clone(), options)?;
    for batch in build_batches(plays, false) {
        writer.write(&batch?)?;
    }
    Ok(writer.finish()?)
}

fn build_batches(
    mut plays: impl Iterator<Item = Play>,
    has_payload: bool,
) -> impl Iterator<Item = Result<RecordBatch, ArrowError>> {
    std::iter::from_fn(move || {
        let chunk: Vec<Play> = plays.by_ref().take(BATCH_ROW_COUNT).collect();
        (!chunk.is_empty()).then(|| {
            if has_payload {
                build_wide_batch(&chunk)
            } else {
                build_batch(&chunk)
            }
        })
    })
}

pub fn build_clustered_options() -> WriterOptions {
    WriterOptions::new(
        Column::ListenerId.get_name(),
        Some(Column::PlayedAt.get_name()),
    )
}

/// Sets the `parquet` crate up as Iceberg's Java writer is for `layout`.
fn build_java_properties(layout: FileLayout) -> Result<WriterPropertiesBuilder> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(3)?))
        .set_max_row_group_row_count(None)
        .set_max_row_group_bytes(Some(128 << 20))
        .set_data_page_size_limit(1 << 20)
        .set_data_page_row_count_limit(20_000)
        .set_dictionary_page_size_limit(2 << 20);
    // The Java writer abandons a dictionary that overflows in, or does not shrink, the first page.
    let mut plain_columns = vec![Column::PlayedAt.get_name(), Column::MsPlayed.get_name()];
    match layout {
        FileLayout::Shared { row_group_bytes } if count_pages(row_group_bytes) > 1 => {
            let page_count = count_pages(row_group_bytes);
            let page_rows = row_group_bytes / PAGED_BYTES_PER_ROW / page_count;
            plain_columns.push(Column::TrackId.get_name());
            properties = properties
                .set_max_row_group_row_count(Some(page_rows * page_count))
                .set_write_batch_size(page_rows)
                .set_data_page_row_count_limit(page_rows);
            // This crate checks the limit after a page, and the Java writer within it.
            properties = properties.set_dictionary_page_size_limit(MAX_PAGED_DICTIONARY_BYTES / 2);
        }
        FileLayout::Shared { row_group_bytes } => {
            let row_count = (row_group_bytes / UNPAGED_BYTES_PER_ROW).max(1);
            properties = properties.set_max_row_group_row_count(Some(row_count));
        }
        FileLayout::Unsorted => {
            plain_columns.extend([Column::ListenerId.get_name(), PAYLOAD_COLUMN])
        }
        FileLayout::Stock | FileLayout::Clustered { .. } => {}
    }
    for column in plain_columns {
        properties = properties.set_column_dictionary_enabled(column.into(), false);
    }
    Ok(properties)
}

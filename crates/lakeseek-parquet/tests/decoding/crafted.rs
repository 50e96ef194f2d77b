//! Legal files that the `parquet` crate's writer does not produce, built page by page.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use bytes::Bytes;
use lakeseek_types::Location;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use rand::prelude::*;

use crate::support::{assert_decodes_exactly, sample_size};

/// One level of the column `repeated int64 numbers`. An empty list has no value.
#[derive(Clone, Copy)]
struct Level {
    continues_row: bool,
    value: Option<i64>,
}

#[derive(Clone, Copy)]
struct PageFormat {
    is_version_2: bool,
    codec: Compression,
}

fn encode_bits(bits: impl Iterator<Item = bool>) -> Vec<u8> {
    bits.flat_map(|bit| [2, u8::from(bit)]).collect()
}

/// Compresses every 1000 bytes as a separate zstd frame.
fn compress_frames(bytes: &[u8], codec: Compression) -> Vec<u8> {
    match codec {
        Compression::UNCOMPRESSED => bytes.to_vec(),
        _ => bytes
            .chunks(1000)
            .flat_map(|chunk| zstd::bulk::compress(chunk, 1).unwrap())
            .collect(),
    }
}

fn build_page(levels: &[Level], format: PageFormat) -> CompressedPage {
    let repetition = encode_bits(levels.iter().map(|level| level.continues_row));
    let definition = encode_bits(levels.iter().map(|level| level.value.is_some()));
    let values: Vec<u8> = levels
        .iter()
        .filter_map(|level| level.value)
        .flat_map(i64::to_le_bytes)
        .collect();
    if format.is_version_2 {
        let page = Page::DataPageV2 {
            buf: [
                &repetition[..],
                &definition,
                &compress_frames(&values, format.codec),
            ]
            .concat()
            .into(),
            num_values: levels.len() as u32,
            encoding: Encoding::PLAIN,
            num_nulls: (levels.len() - values.len() / 8) as u32,
            num_rows: levels.iter().filter(|level| !level.continues_row).count() as u32,
            def_levels_byte_len: definition.len() as u32,
            rep_levels_byte_len: repetition.len() as u32,
            is_compressed: true,
            statistics: None,
        };
        return CompressedPage::new(page, repetition.len() + definition.len() + values.len());
    }
    let length = (repetition.len() as u32).to_le_bytes();
    let body = [&length[..], &repetition, &length, &definition, &values].concat();
    let page = Page::DataPage {
        buf: compress_frames(&body, format.codec).into(),
        num_values: levels.len() as u32,
        encoding: Encoding::PLAIN,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    CompressedPage::new(page, body.len())
}

/// Cuts pages without regard to row boundaries. Some pages are empty.
fn build_chunk(random: &mut StdRng, rows: &[Vec<i64>], format: PageFormat) -> Bytes {
    let levels: Vec<_> = rows
        .iter()
        .flat_map(|row| {
            (0..row.len().max(1)).map(|index| Level {
                continues_row: index > 0,
                value: row.get(index).copied(),
            })
        })
        .collect();
    let mut output = TrackedWrite::new(Vec::new());
    let mut writer = SerializedPageWriter::new(&mut output);
    let mut remaining = &levels[..];
    while !remaining.is_empty() {
        let level_count = (sample_size(random, 20_000) as usize - 1).min(remaining.len());
        writer
            .write_page(build_page(
                remaining.split_off(..level_count).unwrap(),
                format,
            ))
            .unwrap();
    }
    output.into_inner().unwrap().into()
}

/// Writes `rows` once per format, as one row group each.
fn build_file(random: &mut StdRng, rows: &[Vec<i64>], formats: &[PageFormat]) -> Bytes {
    let schema = Arc::new(parse_message_type("message table { repeated int64 numbers; }").unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    for &format in formats {
        let chunk = build_chunk(random, rows, format);
        let metadata = ColumnChunkMetaData::builder(writer.schema_descr().column(0))
            .set_compression(format.codec)
            .set_total_compressed_size(chunk.len() as i64);
        let column = ColumnCloseResult {
            bytes_written: chunk.len() as u64,
            rows_written: rows.len() as u64,
            metadata: metadata.build().unwrap(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        let mut row_group = writer.next_row_group().unwrap();
        row_group.append_column(&chunk, column).unwrap();
        row_group.close().unwrap();
    }
    writer.into_inner().unwrap().into()
}

fn build_expected_batch(rows: &[Vec<i64>]) -> RecordBatch {
    let field = Arc::new(Field::new("numbers", DataType::Int64, false));
    let offsets = OffsetBuffer::from_lengths(rows.iter().map(Vec::len));
    let lists = ListArray::new(
        field,
        offsets,
        Arc::new(Int64Array::from(rows.concat())),
        None,
    );
    RecordBatch::try_from_iter([("numbers", Arc::new(lists) as ArrayRef)]).unwrap()
}

#[test]
fn rows_span_multi_frame_pages_and_codecs_vary_by_row_group() {
    let codecs = [
        Compression::ZSTD(Default::default()),
        Compression::UNCOMPRESSED,
    ];
    let formats = [false, true]
        .map(|is_version_2| {
            codecs.map(|codec| PageFormat {
                is_version_2,
                codec,
            })
        })
        .concat();
    let mut max_run_count = 0;
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (row_count, max_length) = [(50, 100), (30, 30_000), (20_000, 8)][seed as usize % 3];
        let rows: Vec<Vec<i64>> = (0..row_count)
            .map(|_| {
                (1..sample_size(random, max_length))
                    .map(|_| random.random())
                    .collect()
            })
            .collect();
        let file = build_file(random, &rows, &formats);
        let expected = build_expected_batch(&vec![rows; formats.len()].concat());
        for location in assert_decodes_exactly(&file, &expected, 40, random).locations {
            if let Location::Pages(group) = location {
                max_run_count = max_run_count.max(group.columns[0].pages.len());
            }
        }
    }
    assert!(max_run_count > 3, "pages that start a row must start a run");
}

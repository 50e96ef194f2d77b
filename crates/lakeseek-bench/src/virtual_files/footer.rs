//! Encodes the parts of a Parquet footer, in Thrift's compact protocol.
//!
//! The `parquet` crate writes only whole footers, with varints whose length depends on the offsets.
//! The field ids are those of `parquet.thrift`.

use std::ops::Range;

use anyhow::{Context, Result};
use lakeseek_parquet::format::thrift::{BINARY, I32, I64, LIST, STRUCT};
use lakeseek_types::varint::{encode_zigzag, write_varint};
use parquet::basic::Compression;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};

use super::block::encode_template;
use super::fragment::{Fragment, Patch};
use crate::model::{Column, Partitioning};

pub const MAGIC: &[u8] = b"PAR1";
/// `FileMetaData.num_rows` of 0, and the header of the field `row_groups`.
const EMPTY_FILE_FIELDS: [u8; 3] = [1 << 4 | I64, 0, 1 << 4 | LIST];
const ZSTD_CODEC: i64 = 6;

/// Where a column chunk is in its block.
pub struct ChunkLocation {
    pub range: Range<usize>,
    pub data_page_start: usize,
}

/// Writes the fields of one struct, whose ids must ascend in steps of at most 15.
struct StructWriter<'a> {
    output: &'a mut Fragment,
    last_field_id: u8,
}

impl StructWriter<'_> {
    fn write_header(&mut self, field_id: u8, field_type: u8) -> &mut Fragment {
        let difference = field_id - std::mem::replace(&mut self.last_field_id, field_id);
        self.output.bytes.push(difference << 4 | field_type);
        self.output
    }

    fn write_integer(&mut self, field_id: u8, field_type: u8, value: i64) {
        write_varint(
            &mut self.write_header(field_id, field_type).bytes,
            encode_zigzag(value),
        );
    }

    fn write_offset(&mut self, field_id: u8, block_offset: usize) {
        let block_offset = block_offset as u32;
        self.write_header(field_id, I64)
            .push_patch(Patch::FileOffset { block_offset });
    }

    fn start_list(&mut self, field_id: u8, element_type: u8, length: usize) -> &mut Fragment {
        let output = self.write_header(field_id, LIST);
        write_list_header(&mut output.bytes, element_type, length as u64);
        output
    }
}

fn write_struct(output: &mut Fragment, write_fields: impl FnOnce(&mut StructWriter)) {
    write_fields(&mut StructWriter {
        output,
        last_field_id: 0,
    });
    output.bytes.push(0);
}

fn write_list_header(output: &mut Vec<u8>, element_type: u8, length: u64) {
    output.push((length.min(15) as u8) << 4 | element_type);
    if length >= 15 {
        write_varint(output, length);
    }
}

fn write_binary(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Appends a `RowGroup`. `slots` has the slot of each row.
pub fn write_row_group(
    output: &mut Fragment,
    row_group: &RowGroupMetaData,
    locations: &[ChunkLocation],
    slots: &[u8],
) {
    let range = locations[0].range.start..locations[locations.len() - 1].range.end;
    let removed_bytes = row_group.compressed_size() - range.len() as i64;
    write_struct(output, |fields| {
        let output = fields.start_list(1, STRUCT, locations.len());
        for (chunk, location) in row_group.columns().iter().zip(locations) {
            write_struct(output, |fields| {
                // `ColumnChunk.file_offset` is required, and deprecated.
                fields.write_integer(2, I64, 0);
                write_chunk_metadata(fields.write_header(3, STRUCT), chunk, location, slots);
            });
        }
        fields.write_integer(2, I64, row_group.total_byte_size() - removed_bytes);
        fields.write_integer(3, I64, row_group.num_rows());
        fields.write_offset(5, range.start);
        fields.write_integer(6, I64, range.len() as i64);
    });
}

/// Appends a `ColumnMetaData`.
fn write_chunk_metadata(
    output: &mut Fragment,
    chunk: &ColumnChunkMetaData,
    location: &ChunkLocation,
    slots: &[u8],
) {
    let size = location.range.len() as i64;
    let is_compressed = matches!(chunk.compression(), Compression::ZSTD(_));
    write_struct(output, |fields| {
        fields.write_integer(1, I32, chunk.column_type() as i64);
        let output = fields.start_list(2, I32, chunk.encodings().count());
        for encoding in chunk.encodings() {
            write_varint(&mut output.bytes, encode_zigzag(encoding as i64));
        }
        let name = chunk.column_descr().name();
        write_binary(&mut fields.start_list(3, BINARY, 1).bytes, name.as_bytes());
        fields.write_integer(4, I32, if is_compressed { ZSTD_CODEC } else { 0 });
        fields.write_integer(5, I64, chunk.num_values());
        fields.write_integer(
            6,
            I64,
            chunk.uncompressed_size() - (chunk.compressed_size() - size),
        );
        fields.write_integer(7, I64, size);
        fields.write_offset(9, location.data_page_start);
        if location.data_page_start > location.range.start {
            fields.write_offset(11, location.range.start);
        }
        let Some(statistics) = chunk.statistics() else {
            return;
        };
        write_struct(fields.write_header(12, STRUCT), |fields| {
            fields.write_integer(3, I64, statistics.null_count_opt().unwrap_or(0) as i64);
            for (field_id, bound, slot) in [
                (5, statistics.max_bytes_opt(), slots[slots.len() - 1]),
                (6, statistics.min_bytes_opt(), slots[0]),
            ] {
                if name == Column::ListenerId.get_name() {
                    let output = fields.write_header(field_id, BINARY);
                    write_varint(&mut output.bytes, size_of::<i64>() as u64);
                    output.push_patch(Patch::ListenerId { slot });
                } else if let Some(bound) = bound {
                    write_binary(&mut fields.write_header(field_id, BINARY).bytes, bound);
                }
            }
        });
    });
}

/// Returns the bytes of a file between its data and its first `RowGroup`, and those after its last
/// one. The `RowGroup`s take `row_group_bytes`.
pub fn encode_envelope(
    partitioning: Partitioning,
    row_count: u64,
    row_group_count: u64,
    row_group_bytes: u64,
) -> Result<(Vec<u8>, Vec<u8>)> {
    // The schema and the fields after the row groups are those of a file without rows.
    let empty_file = encode_template(std::iter::empty(), partitioning)?;
    let metadata = &empty_file[MAGIC.len()..empty_file.len() - size_of::<u32>() - MAGIC.len()];
    let position = metadata
        .windows(EMPTY_FILE_FIELDS.len())
        .position(|bytes| bytes == EMPTY_FILE_FIELDS)
        .context("the footer of an empty file has no row count")?;
    let mut head = metadata[..=position].to_vec();
    write_varint(&mut head, encode_zigzag(row_count as i64));
    head.push(1 << 4 | LIST);
    write_list_header(&mut head, STRUCT, row_group_count);
    let mut tail = metadata[position + EMPTY_FILE_FIELDS.len() + 1..].to_vec();
    let footer_bytes = u32::try_from((head.len() + tail.len()) as u64 + row_group_bytes)?;
    tail.extend(footer_bytes.to_le_bytes());
    tail.extend(MAGIC);
    Ok((head, tail))
}

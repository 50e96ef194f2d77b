//! Turns the clustered writer's encoding of one cohort into row groups that fit every cohort.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lakeseek_layout::writer::{ColumnEncoding, ColumnOptions, Compression};
use lakeseek_types::varint::read_varint;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaDataReader};

use super::footer::{ChunkLocation, write_row_group};
use super::fragment::{Fragment, Patch};
use crate::model::{Column, Play};
use crate::table::{build_clustered_options, encode_clustered_file};

/// The header of a Thrift `i32` field whose id follows that of the previous field.
const NEXT_INTEGER_FIELD: u8 = 0x15;

/// Consecutive row groups, and their entries in a footer.
#[derive(Default)]
pub struct Block {
    pub data: Fragment,
    pub footer: Fragment,
    /// The ranges of `data`.
    pub row_groups: Vec<Range<u64>>,
    pub row_count: u64,
}

impl std::fmt::Debug for Block {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Block({} rows)", self.row_count)
    }
}

impl Block {
    /// `plays` are in order, and have their slot as `listener_id`.
    pub fn encode(plays: impl Iterator<Item = Play>) -> Result<Self> {
        let mut slots = Vec::new();
        let file = encode_template(plays.inspect(|play| slots.push(play.listener_id as u8)))?;
        let metadata = ParquetMetaDataReader::new().parse_and_finish(&file)?;
        let mut block = Self::default();
        block.data.bytes.reserve_exact(file.len());
        for row_group in metadata.row_groups() {
            let slots = &slots[block.row_count as usize..][..row_group.num_rows() as usize];
            let chunks = row_group.columns().iter().zip(Column::ALL);
            let locations = chunks
                .map(|(chunk, column)| block.copy_chunk(&file, chunk, column, slots))
                .collect::<Result<Vec<_>>>()?;
            write_row_group(&mut block.footer, row_group, &locations, slots);
            let start = locations[0].range.start as u64;
            block.row_groups.push(start..block.data.bytes.len() as u64);
            block.row_count += slots.len() as u64;
        }
        Ok(block)
    }

    /// `slots` has the slot of each row of `chunk`.
    fn copy_chunk(
        &mut self,
        file: &[u8],
        chunk: &ColumnChunkMetaData,
        column: Column,
        slots: &[u8],
    ) -> Result<ChunkLocation> {
        let (offset, length) = chunk.byte_range();
        let (dictionary_page, data_pages) = file[offset as usize..][..length as usize]
            .split_at(chunk.data_page_offset() as usize - offset as usize);
        let data = &mut self.data;
        let start = data.bytes.len();
        let runs = slots.chunk_by(u8::eq);
        if column == Column::ListenerId {
            // A dictionary has its values in the order of their first rows.
            copy_page_without_checksum(dictionary_page, &mut data.bytes)?;
            let value_bytes = size_of::<i64>() * runs.clone().count();
            data.bytes.truncate(data.bytes.len() - value_bytes);
            runs.clone()
                .for_each(|run| data.push_patch(Patch::ListenerId { slot: run[0] }));
        } else {
            data.bytes.extend_from_slice(dictionary_page);
        }
        let data_page_start = data.bytes.len();
        if column == Column::MsPlayed {
            // The column has no nulls, so a plain page ends with one value for each row.
            copy_page_without_checksum(data_pages, &mut data.bytes)?;
            let mut offset = data.bytes.len() - size_of::<u32>() * slots.len();
            for run in runs {
                let (slot, value_count) = (run[0], run.len() as u32);
                data.add_patch(offset, Patch::Durations { slot, value_count });
                offset += size_of::<u32>() * run.len();
            }
        } else {
            data.bytes.extend_from_slice(data_pages);
        }
        Ok(ChunkLocation {
            range: start..data.bytes.len(),
            data_page_start,
        })
    }
}

/// Returns a file of the default layout, except that the patched columns are not compressed.
pub fn encode_template(plays: impl Iterator<Item = Play>) -> Result<Bytes> {
    let mut options = build_clustered_options();
    for (column, encoding) in [
        (Column::ListenerId, ColumnEncoding::Dictionary),
        (Column::MsPlayed, ColumnEncoding::Plain),
    ] {
        let overrides = ColumnOptions {
            encoding: Some(encoding),
            compression: Some(Compression::UNCOMPRESSED),
            statistics: None,
        };
        options
            .columns
            .insert(column.get_name().to_owned(), overrides);
    }
    let mut file = Vec::new();
    encode_clustered_file(plays, &options, &mut file)?;
    Ok(file.into())
}

/// Appends `page` without its optional CRC, whose encoded length would depend on the patches.
fn copy_page_without_checksum(page: &[u8], output: &mut Vec<u8>) -> Result<()> {
    let mut remainder = page;
    let mut read_field = || {
        remainder = remainder.strip_prefix(&[NEXT_INTEGER_FIELD])?;
        let value = read_varint(&mut remainder)? / 2;
        Some((value as usize, page.len() - remainder.len()))
    };
    let fields = [read_field(), read_field(), read_field(), read_field()];
    let [
        _kind,
        _uncompressed_size,
        Some((body_bytes, checksum_start)),
        Some((_, checksum_end)),
    ] = fields
    else {
        anyhow::bail!("a page header does not start with its kind, two sizes and a checksum");
    };
    let (next_field, remainder) = page[checksum_end..]
        .split_first()
        .context("truncated page")?;
    // The rest of the header has at most four integer fields.
    ensure!(
        (body_bytes..body_bytes + 16).contains(&remainder.len()),
        "a patched chunk of {} bytes has more than its page of {body_bytes} bytes",
        page.len()
    );
    output.extend_from_slice(&page[..checksum_start]);
    // The high four bits are the difference from the previous field's id.
    output.push(next_field + (1 << 4));
    output.extend_from_slice(remainder);
    Ok(())
}

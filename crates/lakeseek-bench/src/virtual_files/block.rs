//! Turns a real writer's encoding of one cohort into row groups that fit every cohort.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lakeseek_layout::writer::{ColumnEncoding, ColumnOptions, Compression};
use lakeseek_types::varint::read_varint;
use parquet::file::metadata::{ColumnChunkMetaData, PageIndexPolicy, ParquetMetaDataReader};
use parquet::file::page_index::offset_index::PageLocation;

use super::footer::{ChunkLocation, write_row_group};
use super::fragment::{Fragment, Patch};
use crate::model::{Column, Partitioning, Play};
use crate::table::{build_clustered_options, encode_clustered_file, encode_shared_template};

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
    pub fn encode(plays: impl Iterator<Item = Play>, partitioning: Partitioning) -> Result<Self> {
        let mut slots = Vec::new();
        let plays = plays.inspect(|play| slots.push(play.listener_id as u8));
        let file = encode_template(plays, partitioning)?;
        let reader =
            ParquetMetaDataReader::new().with_offset_index_policy(PageIndexPolicy::Optional);
        let metadata = reader.parse_and_finish(&file)?;
        let mut block = Self::default();
        block.data.bytes.reserve_exact(file.len());
        for (group_index, row_group) in metadata.row_groups().iter().enumerate() {
            let slots = &slots[block.row_count as usize..][..row_group.num_rows() as usize];
            let offset_indexes = metadata.offset_index().and_then(|it| it.get(group_index));
            let duration_index = offset_indexes.and_then(|it| it.get(Column::MsPlayed as usize));
            let duration_pages = duration_index.map_or(&[][..], |it| it.page_locations());
            let chunks = row_group.columns().iter().zip(Column::ALL);
            let locations = chunks
                .map(|(chunk, column)| {
                    block.copy_chunk(&file, chunk, column, slots, duration_pages)
                })
                .collect::<Result<Vec<_>>>()?;
            write_row_group(&mut block.footer, row_group, &locations, slots);
            let start = locations[0].range.start as u64;
            block.row_groups.push(start..block.data.bytes.len() as u64);
            block.row_count += slots.len() as u64;
        }
        Ok(block)
    }

    /// `slots` has the slot of each row of `chunk`. `duration_pages` is empty if `ms_played` has one
    /// page and no offset index.
    fn copy_chunk(
        &mut self,
        file: &[u8],
        chunk: &ColumnChunkMetaData,
        column: Column,
        slots: &[u8],
        duration_pages: &[PageLocation],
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
            let (mut pages, mut slots, mut first_row) = (data_pages, slots, 0);
            for (page, next) in duration_pages.iter().zip(duration_pages.iter().skip(1)) {
                let row_count = (next.first_row_index - first_row) as usize;
                let page = pages.split_off(..page.compressed_page_size as usize);
                let (page, slots) = (page.zip(slots.split_off(..row_count)))
                    .context("a page is outside its chunk")?;
                copy_durations(page, slots, data)?;
                first_row = next.first_row_index;
            }
            copy_durations(pages, slots, data)?;
        } else {
            data.bytes.extend_from_slice(data_pages);
        }
        Ok(ChunkLocation {
            range: start..data.bytes.len(),
            data_page_start,
        })
    }
}

/// `ms_played` has no nulls, so its plain `page` ends with one value for each of `slots`.
fn copy_durations(page: &[u8], slots: &[u8], output: &mut Fragment) -> Result<()> {
    copy_page_without_checksum(page, &mut output.bytes)?;
    let mut offset = output.bytes.len() - size_of::<u32>() * slots.len();
    for run in slots.chunk_by(u8::eq) {
        let (slot, value_count) = (run[0], run.len() as u32);
        output.add_patch(offset, Patch::Durations { slot, value_count });
        offset += size_of::<u32>() * run.len();
    }
    Ok(())
}

/// Returns a file of the serving layout, or with time partitions of the shared layout, except that
/// the patched columns are not compressed.
pub fn encode_template(
    plays: impl Iterator<Item = Play>,
    partitioning: Partitioning,
) -> Result<Bytes> {
    if partitioning != Partitioning::Bucket {
        return encode_shared_template(plays);
    }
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
        checksum,
    ] = fields
    else {
        anyhow::bail!("a page header does not start with its kind and two sizes");
    };
    let checksum_end = checksum.map_or(checksum_start, |(_, end)| end);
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
    output.push(next_field + (u8::from(checksum.is_some()) << 4));
    output.extend_from_slice(remainder);
    Ok(())
}

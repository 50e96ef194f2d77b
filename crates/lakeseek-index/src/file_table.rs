//! Blocks of the file table: file records and directories, sorted by file id.
//!
//! A directory locates one row group: by its pages, or as one range that many entries share.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_types::{
    ByteRange, ColumnPages, FileId, FileRecord, Location, PageRun, PagedRowGroup, SmallRowGroup,
};

use crate::codec::{Decoder, Encoder};
use crate::entry_codec::{read_range_content, write_range_content};
use crate::error::{IndexError, Result, ensure_valid};

const HAS_DICTIONARY: u8 = 1;
/// The column has sizes and checkpoints, which segments of format version 1 lack.
const HAS_DETAILS: u8 = 1 << 1;
/// All copies of a row group's column boundaries may take this percentage of its size.
const MAX_BOUNDARY_PERCENT: u64 = 1;

/// The sort key of the file table. A file's record precedes its page directories.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ItemKey {
    pub file_id: FileId,
    /// The first row of a page directory's row group; `None` for the file record.
    pub first_row: Option<u64>,
}

impl ItemKey {
    pub fn write(self, output: &mut Vec<u8>, previous_file_id: FileId) {
        output.write_flagged(
            self.file_id.wrapping_sub(previous_file_id),
            self.first_row.is_some(),
        );
        if let Some(first_row) = self.first_row {
            output.write_varint(first_row);
        }
    }

    pub fn read(input: &mut Decoder, previous_file_id: FileId) -> Result<Self> {
        let (difference, is_directory) = input.read_flagged()?;
        Ok(Self {
            file_id: previous_file_id.wrapping_add(difference),
            first_row: is_directory.then(|| input.read_varint()).transpose()?,
        })
    }
}

#[derive(Clone)]
pub(crate) enum Item {
    File(Arc<FileRecord>),
    /// The output of `encode_directory`, which merges copy without decoding.
    Directory(Bytes),
}

/// Encodes items, interning physical schemas across blocks.
#[derive(Default)]
pub(crate) struct ItemWriter {
    previous_file_id: FileId,
    previous_path: Arc<str>,
    schema_indexes: HashMap<Bytes, usize>,
    pub physical_schemas: Vec<Bytes>,
}

impl ItemWriter {
    pub fn write_item(&mut self, block: &mut Vec<u8>, key: ItemKey, item: &Item) {
        if block.is_empty() {
            (self.previous_file_id, self.previous_path) = Default::default();
        }
        key.write(block, self.previous_file_id);
        self.previous_file_id = key.file_id;
        match item {
            Item::Directory(bytes) => block.write_bytes(bytes),
            Item::File(file) => {
                let prefix_length = file
                    .path
                    .bytes()
                    .zip(self.previous_path.bytes())
                    .take_while(|(left, right)| left == right)
                    .count();
                block.write_varint(prefix_length as u64);
                block.write_bytes(&file.path.as_bytes()[prefix_length..]);
                block.write_varint(file.sequence_number as u64);
                block.write_varint(self.intern_schema(&file.physical_schema) as u64);
                block.write_bytes(&file.partition_values);
                self.previous_path = file.path.clone();
            }
        }
    }

    fn intern_schema(&mut self, schema: &Bytes) -> usize {
        // Comparing is much cheaper than hashing, and most files have the newest schema.
        if self.physical_schemas.last() == Some(schema) {
            return self.physical_schemas.len() - 1;
        }
        *self
            .schema_indexes
            .entry(schema.clone())
            .or_insert_with(|| {
                self.physical_schemas.push(schema.clone());
                self.physical_schemas.len() - 1
            })
    }
}

/// Returns the items of `block` up to `last_file_id` whose keys satisfy `is_selected`.
pub(crate) fn read_items(
    block: &Bytes,
    physical_schemas: &[Bytes],
    last_file_id: FileId,
    is_selected: impl Fn(ItemKey) -> bool,
) -> Result<Vec<(ItemKey, Item)>> {
    let mut input = Decoder(block);
    let (mut items, mut path, mut file_id) = (Vec::new(), Vec::new(), 0);
    while !input.is_empty() {
        let key = ItemKey::read(&mut input, file_id)?;
        file_id = key.file_id;
        if file_id > last_file_id {
            break;
        }
        if key.first_row.is_some() {
            let directory = input.read_bytes()?;
            if is_selected(key) {
                items.push((key, Item::Directory(block.slice_ref(directory))));
            }
            continue;
        }
        let prefix_length = input.read_varint()?;
        ensure_valid(
            prefix_length <= path.len() as u64,
            "path prefix exceeds the previous path",
        )?;
        path.truncate(prefix_length as usize);
        path.extend_from_slice(input.read_bytes()?);
        let (sequence_number, schema_index) = (input.read_varint()? as i64, input.read_varint()?);
        let partition_values = input.read_bytes()?;
        if is_selected(key) {
            let schema = physical_schemas.get(schema_index as usize);
            let file = FileRecord {
                file_id,
                path: str::from_utf8(&path)
                    .map_err(|_| IndexError::Corrupt("path is not UTF-8"))?
                    .into(),
                sequence_number,
                partition_values: Bytes::copy_from_slice(partition_values),
                physical_schema: schema
                    .ok_or(IndexError::Corrupt("physical schema index out of range"))?
                    .clone(),
            };
            items.push((key, Item::File(Arc::new(file))));
        }
    }
    Ok(items)
}

pub(crate) fn encode_directory(location: &Location) -> Bytes {
    let group = match location {
        Location::Pages(group) => return encode_pages(group),
        Location::RowGroup(group) => group,
    };
    let mut output = Vec::new();
    output.write_varint(group.row_count);
    // An empty list of columns.
    output.write_varint(0);
    output.write_varint(group.range.offset);
    write_range_content(&mut output, &group.range);
    output.write_bytes(&group.chunk_ranges);
    output.into()
}

/// Returns the row count of a directory that holds one range.
pub(crate) fn get_small_row_count(directory: &[u8]) -> Option<u64> {
    let mut input = Decoder(directory);
    let row_count = input.read_varint().ok()?;
    (input.read_varint().ok()? == 0).then_some(row_count)
}

/// Drops the column boundaries if `copy_count` copies exceed their budget. Returns whether it did.
pub(crate) fn limit_boundaries(group: &mut SmallRowGroup, copy_count: u64) -> bool {
    let budget_bytes = u64::from(group.range.length) * MAX_BOUNDARY_PERCENT / 100;
    let exceeds_budget = group.count_boundary_bytes() * copy_count > budget_bytes;
    if exceeds_budget {
        group.set_boundaries(&[]);
    }
    exceeds_budget
}

/// Applies [`limit_boundaries`] to an item of which each shard may have a copy.
pub(crate) fn limit_directory(item: Item, shard_count: u64) -> Item {
    if let Item::Directory(directory) = &item
        && get_small_row_count(directory).is_some()
        && let Ok(Location::RowGroup(mut group)) = decode_directory(directory, 0)
        && limit_boundaries(&mut group, shard_count)
    {
        return Item::Directory(encode_directory(&Location::RowGroup(group)));
    }
    item
}

/// Encodes a page directory. Each offset is relative to the end of the previous range.
pub fn encode_pages(group: &PagedRowGroup) -> Bytes {
    let mut previous_end = 0;
    let mut write_range = |output: &mut Vec<u8>, range: &ByteRange| {
        output.write_difference(range.offset, previous_end);
        write_range_content(output, range);
        previous_end = range.end();
    };
    let mut output = Vec::new();
    output.write_varint(group.row_count);
    output.write_varint(group.columns.len() as u64);
    for column in &group.columns {
        output.push(HAS_DETAILS | (HAS_DICTIONARY * u8::from(column.dictionary.is_some())));
        output.write_varint(column.decoded_bytes);
        output.write_varint(column.buffer_bytes);
        output.write_bytes(&column.checkpoints);
        if let Some(range) = &column.dictionary {
            write_range(&mut output, range);
        }
        output.write_varint(column.fallback_run_count);
        output.write_varint(column.pages.len() as u64);
        let mut previous_row_count = group.row_count;
        for page in &column.pages {
            output.write_difference(page.row_count, previous_row_count);
            write_range(&mut output, &page.range);
            previous_row_count = page.row_count;
        }
    }
    output.into()
}

pub fn decode_directory(bytes: &[u8], first_row: u64) -> Result<Location> {
    let mut previous_end = 0;
    let mut read_range = |input: &mut Decoder| -> Result<ByteRange> {
        let offset = input.read_difference(previous_end)?;
        let range = read_range_content(input, offset)?;
        previous_end = range.end();
        Ok(range)
    };
    let mut input = Decoder(bytes);
    let row_count = input.read_varint()?;
    let columns = input.read_list(|input| {
        let (flags, mut details) = (input.read_u8()?, ColumnPages::default());
        if flags & HAS_DETAILS != 0 {
            details.decoded_bytes = input.read_varint()?;
            details.buffer_bytes = input.read_varint()?;
            details.checkpoints = input.read_owned_bytes()?;
        }
        let dictionary = (flags & HAS_DICTIONARY != 0)
            .then(|| read_range(input))
            .transpose()?;
        let fallback_run_count = input.read_varint()?;
        let mut page_row_count = row_count;
        let pages = input.read_list(|input| {
            page_row_count = input.read_difference(page_row_count)?;
            Ok(PageRun {
                range: read_range(input)?,
                row_count: page_row_count,
            })
        })?;
        Ok(ColumnPages {
            dictionary,
            fallback_run_count,
            pages,
            ..details
        })
    })?;
    if input.is_empty() {
        return Ok(Location::Pages(Arc::new(PagedRowGroup {
            first_row,
            row_count,
            columns,
        })));
    }
    let offset = input.read_varint()?;
    Ok(Location::RowGroup(SmallRowGroup {
        first_row,
        row_count,
        range: read_range_content(&mut input, offset)?,
        chunk_ranges: input.read_owned_bytes()?,
    }))
}

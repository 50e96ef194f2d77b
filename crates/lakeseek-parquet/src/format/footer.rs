//! The file footer, reduced to the schema, codecs and column chunk ranges.
//!
//! A file of 16 KB row groups has a footer of megabytes. This parser keeps 16 bytes per column
//! chunk and allocates nothing for statistics, paths or encodings.

use std::ops::Range;

use lakeseek_types::varint::write_varint;

use super::reader::ByteReader;
use super::thrift::{BINARY, I32, I64, LIST, STRUCT};
use crate::compression::Codec;
use crate::error::{DecodeError, Result, decode_error, ensure_valid};

/// The footer's length and the magic number.
pub const TRAILER_BYTES: usize = 8;

/// A non-empty row group of a file.
#[derive(Clone, Debug)]
pub struct RowGroupInfo {
    /// The file positions of its rows.
    pub rows: Range<u64>,
    /// The bytes of each leaf column's chunk.
    pub chunks: Vec<Range<u64>>,
}

/// The codec of each leaf column, from `first_row` until the next span.
#[derive(Debug)]
pub struct CodecSpan {
    pub first_row: u64,
    pub codecs: Vec<Codec>,
}

#[derive(Default)]
pub struct Footer {
    /// The Thrift list of schema elements.
    pub schema: Vec<u8>,
    pub codec_spans: Vec<CodecSpan>,
    pub row_groups: Vec<RowGroupInfo>,
    /// The keys of [`FooterParser::with_properties`], with their values if the footer has them.
    pub properties: Vec<(&'static str, Option<String>)>,
}

fn make_encryption_error() -> DecodeError {
    decode_error!(Unsupported, "encryption")
}

/// Returns the size of the footer and trailer, given the last bytes of a file.
pub fn parse_trailer(tail: &[u8]) -> Result<usize> {
    match tail {
        &[.., a, b, c, d, b'P', b'A', b'R', b'1'] => {
            Ok(u32::from_le_bytes([a, b, c, d]) as usize + TRAILER_BYTES)
        }
        [.., b'P', b'A', b'R', b'E'] => Err(make_encryption_error()),
        _ => Err(decode_error!(
            Corrupt,
            "the file does not end with the magic number PAR1"
        )),
    }
}

/// Parses a footer from consecutive parts of its bytes, so that they need not all be in memory.
#[derive(Default)]
pub struct FooterParser {
    footer_offset: u64,
    footer: Footer,
    row_count: Option<i64>,
    has_row_groups: bool,
    /// The last field of `FileMetaData` that was started, and the elements that remain of it.
    field_id: i16,
    pending_group_count: usize,
    pending_pair_count: usize,
    /// The last field of the current key-value pair, and the index of its key in `properties`.
    pair_field_id: i16,
    property_index: Option<usize>,
    /// The start of an element that the next part continues.
    unparsed_bytes: Vec<u8>,
    /// Where the next element starts in `unparsed_bytes`. A skipped value puts it past their end.
    next_offset: usize,
    is_complete: bool,
    /// The count and the Thrift bytes of the row groups since the last `take_section`.
    section: Option<(u64, Vec<u8>)>,
}

impl FooterParser {
    /// The footer starts at file offset `footer_offset`.
    pub fn new(footer_offset: u64) -> Self {
        Self {
            footer_offset,
            ..Self::default()
        }
    }

    /// Keeps the bytes of row groups for [`Self::take_section`].
    pub fn with_sections(self) -> Self {
        Self {
            section: Some(Default::default()),
            ..self
        }
    }

    /// Keeps the values of the key-value pairs with `keys`.
    pub fn with_properties(mut self, keys: &[&'static str]) -> Self {
        self.footer.properties = keys.iter().map(|key| (*key, None)).collect();
        self
    }

    /// Returns a Thrift `FileMetaData` with the row groups that were parsed since the last call.
    pub fn take_section(&mut self) -> Option<Vec<u8>> {
        const NEXT_FIELD: u8 = 1 << 4;
        const LONG_LIST: u8 = 0xf0;
        let section = self.section.as_mut().filter(|(count, _)| *count > 0)?;
        let (group_count, groups) = std::mem::take(section);
        // The fields are version, schema, num_rows and row_groups. Both numbers are zero.
        let mut output = vec![NEXT_FIELD | I32, 0, NEXT_FIELD | LIST];
        output.extend(&self.footer.schema);
        output.extend([NEXT_FIELD | I64, 0, NEXT_FIELD | LIST, LONG_LIST | STRUCT]);
        write_varint(&mut output, group_count);
        output.extend(groups);
        output.push(0);
        Some(output)
    }

    pub fn add_part(&mut self, part: &[u8]) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.unparsed_bytes);
        bytes.extend_from_slice(part);
        while !self.is_complete && self.next_offset < bytes.len() {
            let mut reader = ByteReader::new(&bytes[self.next_offset..]);
            let skipped_bytes = match self.parse_element(&mut reader) {
                Err(DecodeError::Truncated) => break,
                result => result?,
            };
            self.next_offset = bytes.len() - reader.remaining.len() + skipped_bytes;
        }
        if !self.is_complete {
            self.next_offset -= bytes.drain(..self.next_offset.min(bytes.len())).len();
            bytes.shrink_to_fit();
            self.unparsed_bytes = bytes;
        }
        Ok(())
    }

    /// Parses a row group, a field of a key-value pair, or a top-level field, and returns how many
    /// further bytes to skip. Changes nothing if it fails.
    fn parse_element(&mut self, reader: &mut ByteReader) -> Result<usize> {
        if self.pending_group_count > 0 {
            let start = reader.remaining;
            self.footer.parse_row_group(reader, self.footer_offset)?;
            if let Some((group_count, groups)) = &mut self.section {
                *group_count += 1;
                groups.extend(&start[..start.len() - reader.remaining.len()]);
            }
            self.pending_group_count -= 1;
        } else if self.pending_pair_count > 0 {
            return self.parse_pair_field(reader);
        } else {
            self.parse_field(reader)?;
        }
        Ok(0)
    }

    fn parse_pair_field(&mut self, reader: &mut ByteReader) -> Result<usize> {
        let (mut field_id, mut skipped_bytes) = (self.pair_field_id, 0);
        let field_type = reader.read_field_header(&mut field_id)?;
        let properties = &mut self.footer.properties;
        match (field_id, field_type, self.property_index) {
            (1, Some(BINARY), _) if !properties.is_empty() => {
                let key = reader.read_binary()?;
                self.property_index = properties.iter().position(|it| it.0.as_bytes() == key);
                if let Some(index) = self.property_index {
                    properties[index].1 = Some(String::new());
                }
            }
            (2, Some(BINARY), Some(index)) => {
                properties[index].1 = Some(String::from_utf8_lossy(reader.read_binary()?).into());
            }
            (_, Some(BINARY), _) => skipped_bytes = reader.read_count()?,
            (_, Some(field_type), _) => reader.skip_field(field_type)?,
            (_, None, _) => {
                (field_id, self.property_index) = (0, None);
                self.pending_pair_count -= 1;
            }
        }
        self.pair_field_id = field_id;
        Ok(skipped_bytes)
    }

    fn parse_field(&mut self, reader: &mut ByteReader) -> Result<()> {
        let mut field_id = self.field_id;
        let Some(field_type) = reader.read_field_header(&mut field_id)? else {
            self.is_complete = true;
            return Ok(());
        };
        match (field_id, field_type) {
            (2, LIST) => {
                let start = reader.remaining;
                reader.skip_field(LIST)?;
                self.footer.schema = start[..start.len() - reader.remaining.len()].to_vec();
            }
            (3, I64) => self.row_count = Some(reader.read_zigzag()?),
            (4, LIST) => {
                self.pending_group_count = reader.read_struct_count()?;
                self.has_row_groups = true;
            }
            (5, LIST) => self.pending_pair_count = reader.read_struct_count()?,
            (8, STRUCT) => return Err(make_encryption_error()),
            _ => reader.skip_field(field_type)?,
        }
        self.field_id = field_id;
        Ok(())
    }

    pub fn finish(self) -> Result<Footer> {
        if !self.is_complete {
            return Err(DecodeError::Truncated);
        }
        // Damage can end the Thrift struct early. Some writers record too few rows, but none too many.
        let end = self
            .footer
            .row_groups
            .last()
            .map_or(0, |group| group.rows.end);
        ensure_valid!(
            self.has_row_groups && self.row_count.is_some_and(|count| count <= end as i64),
            "the footer lacks num_rows, or the row groups for that many rows"
        );
        Ok(self.footer)
    }
}

impl Footer {
    /// Parses a footer that starts at file offset `footer_offset`.
    pub fn parse(bytes: &[u8], footer_offset: u64) -> Result<Self> {
        let mut parser = FooterParser::new(footer_offset);
        parser.add_part(bytes)?;
        parser.finish()
    }

    fn parse_row_group(&mut self, reader: &mut ByteReader, footer_offset: u64) -> Result<()> {
        let previous = self.row_groups.last();
        let first_row = previous.map_or(0, |group| group.rows.end);
        let leaf_count = previous.map_or(0, |group| group.chunks.len());
        let mut chunks = Vec::with_capacity(leaf_count);
        let mut codecs = Vec::with_capacity(leaf_count);
        let mut row_count = None::<u32>;
        reader.read_struct(
            |reader, field_id, field_type| match (field_id, field_type) {
                (1, LIST) => reader.read_struct_list(|reader| {
                    let (chunk, codec) = parse_column_chunk(reader)?;
                    chunks.push(chunk);
                    codecs.push(codec);
                    Ok(())
                }),
                (3, I64) => reader.read_integer().map(|count| row_count = Some(count)),
                _ => reader.skip_field(field_type),
            },
        )?;
        let row_count =
            row_count.ok_or_else(|| decode_error!(Corrupt, "a row group has no num_rows"))?;
        if row_count == 0 {
            return Ok(());
        }
        ensure_valid!(
            !chunks.is_empty()
                && chunks
                    .iter()
                    .all(|chunk| !chunk.is_empty() && chunk.end <= footer_offset),
            "a column chunk of the row group at row {first_row} is missing or outside the file"
        );
        if self
            .codec_spans
            .last()
            .is_none_or(|span| span.codecs != codecs)
        {
            self.codec_spans.push(CodecSpan { first_row, codecs });
        }
        let rows = first_row..first_row + u64::from(row_count);
        self.row_groups.push(RowGroupInfo { rows, chunks });
        Ok(())
    }
}

fn parse_column_chunk(reader: &mut ByteReader) -> Result<(Range<u64>, Codec)> {
    let mut chunk = None;
    reader.read_struct(
        |reader, field_id, field_type| match (field_id, field_type) {
            (1, BINARY) => match reader.read_binary()? {
                [] => Ok(()),
                _ => Err(decode_error!(Unsupported, "column chunks in another file")),
            },
            (3, STRUCT) => parse_column_metadata(reader).map(|parsed| chunk = Some(parsed)),
            (8, STRUCT) => Err(make_encryption_error()),
            _ => reader.skip_field(field_type),
        },
    )?;
    chunk.ok_or_else(|| decode_error!(Corrupt, "a column chunk has no metadata"))
}

fn parse_column_metadata(reader: &mut ByteReader) -> Result<(Range<u64>, Codec)> {
    let (mut codec_id, mut length) = (u8::MAX, 0_u64);
    let (mut data_offset, mut dictionary_offset) = (0_u64, 0_i64);
    reader.read_struct(|reader, field_id, field_type| {
        match (field_id, field_type) {
            (4, I32) => codec_id = reader.read_integer()?,
            (7, I64) => length = reader.read_integer()?,
            (9, I64) => data_offset = reader.read_integer()?,
            (11, I64) => dictionary_offset = reader.read_zigzag()?,
            _ => reader.skip_field(field_type)?,
        }
        Ok(())
    })?;
    // Some writers store 0 or -1 as the offset of an absent dictionary.
    let offset = match dictionary_offset {
        ..=0 => data_offset,
        _ => data_offset.min(dictionary_offset as u64),
    };
    Ok((offset..offset + length, Codec::from_id(codec_id)?))
}

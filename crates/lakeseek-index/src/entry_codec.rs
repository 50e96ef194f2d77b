//! The encoding of one entry, relative to the previous entry of its key.

use std::ops::Range;

use bytes::Bytes;
use lakeseek_types::{ByteRange, Entry, FileId, Location, OrderBounds, RowSet, SmallRowGroup};

use crate::codec::{Decoder, Encoder, decode_difference, encode_difference, find_subslice_range};
use crate::error::{IndexError, Result, ensure_valid};

const IS_PAGED: u8 = 1;
const HAS_ONE_ROW: u8 = 1 << 1;
const HAS_ONE_RUN: u8 = 1 << 2;
const HAS_ORDER_MIN: u8 = 1 << 3;
const HAS_ORDER_SPAN: u8 = 1 << 4;
const HAS_NULLS: u8 = 1 << 5;
const HAS_EXACT_BOUNDS: u8 = 1 << 6;
const HAS_BYTE_FIELDS: u8 = 1 << 7;

/// An entry as a key block stores it.
pub(crate) struct StoredEntry {
    pub entry: Entry,
    /// If true, `entry.location` is a placeholder for a directory in the file table.
    pub is_paged: bool,
}

impl From<Entry> for StoredEntry {
    /// `entry` must hold its location.
    fn from(entry: Entry) -> Self {
        let is_paged = false;
        Self { entry, is_paged }
    }
}

/// An entry of which only the fields that a merge needs are decoded.
pub(crate) struct EncodedEntry {
    pub file_id: FileId,
    pub order_bounds: OrderBounds,
    /// Whether the entry holds its location, and has the first row of that row group.
    pub starts_row_group: bool,
    first_row: u64,
    flags: u8,
    /// Where the row set is in the buffer that the entry was read from.
    rows: Range<usize>,
    /// Where the fields after the order bounds are.
    remainder: Range<usize>,
    /// Where the last field starts, if it holds covering rows.
    covering_start: Option<usize>,
    /// Whether `remainder` lacks that field, which is then written as empty.
    is_evicted: bool,
}

impl EncodedEntry {
    /// Returns the first row, if the entry's location is in the file table.
    #[inline]
    pub fn get_directory_row(&self) -> Option<u64> {
        (self.flags & IS_PAGED != 0).then_some(self.first_row)
    }

    #[inline]
    pub fn has_exact_bounds(&self) -> bool {
        self.flags & HAS_EXACT_BOUNDS != 0
    }

    /// Drops the covering rows, and returns whether there were any.
    pub fn evict_covering_rows(&mut self) -> bool {
        if let Some(start) = self.covering_start {
            (self.remainder.end, self.is_evicted) = (start, true);
        }
        self.is_evicted
    }

    /// Equals the `get_sort_key` of the decoded entry.
    #[inline]
    pub fn get_sort_key(&self) -> (i64, FileId, u64) {
        (self.order_bounds.min, self.file_id, self.first_row)
    }
}

pub(crate) fn get_first_row(entry: &Entry) -> u64 {
    entry.rows.runs().first().map_or(0, |run| run.start)
}

/// The order of a key's entries, in segments and in probe results.
pub(crate) fn get_sort_key(entry: &Entry) -> (i64, FileId, u64) {
    (entry.order_bounds.min, entry.file_id, get_first_row(entry))
}

/// The fields of the previous entry that the next one is encoded against.
pub(crate) struct EntryCodec {
    file_id: FileId,
    order_min: u64,
    flags: u8,
}

impl Default for EntryCodec {
    /// Starts with the flags of a typical entry of a clustered table.
    #[inline(always)]
    fn default() -> Self {
        Self {
            file_id: 0,
            order_min: 0,
            flags: HAS_ONE_RUN | HAS_ORDER_MIN | HAS_ORDER_SPAN | HAS_EXACT_BOUNDS,
        }
    }
}

impl EntryCodec {
    #[inline(always)]
    fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn write_entry(&mut self, output: &mut Vec<u8>, entry: &Entry, is_paged: bool) {
        let row_group = match &entry.location {
            Location::RowGroup(group) if !is_paged => Some(group),
            _ => None,
        };
        let chunk_ranges = row_group.map_or(&[][..], |group| &group.chunk_ranges);
        let has_byte_fields =
            !(chunk_ranges.is_empty() && entry.sums.is_empty() && entry.covering_rows.is_empty());
        let flags = combine_flags([
            (IS_PAGED, row_group.is_none()),
            (HAS_EXACT_BOUNDS, entry.has_exact_bounds),
            (HAS_BYTE_FIELDS, has_byte_fields),
        ]);
        self.write_common_fields(
            output,
            flags,
            entry.file_id,
            entry.rows.runs(),
            &entry.order_bounds,
        );
        if let Some(group) = row_group {
            output.write_varint(get_first_row(entry).wrapping_sub(group.first_row));
            output.write_varint(group.row_count);
            output.write_varint(group.range.offset);
            write_range_content(output, &group.range);
        }
        if self.has_flag(HAS_BYTE_FIELDS) {
            output.write_bytes(chunk_ranges);
            output.write_bytes(&entry.sums);
            output.write_bytes(&entry.covering_rows);
        }
    }

    /// Writes an entry that is read by page, with exact bounds and no covering values.
    #[inline(always)]
    pub fn write_paged_entry(
        &mut self,
        output: &mut Vec<u8>,
        file_id: FileId,
        runs: &[Range<u64>],
        bounds: &OrderBounds,
    ) {
        self.write_common_fields(output, IS_PAGED | HAS_EXACT_BOUNDS, file_id, runs, bounds);
    }

    /// `other_flags` are those that `runs` and `bounds` do not determine.
    #[inline(always)]
    fn write_common_fields(
        &mut self,
        output: &mut Vec<u8>,
        other_flags: u8,
        file_id: FileId,
        runs: &[Range<u64>],
        bounds: &OrderBounds,
    ) {
        let flags = combine_flags([
            (
                HAS_ONE_ROW,
                matches!(runs, [run] if run.end - run.start == 1),
            ),
            (HAS_ONE_RUN, runs.len() == 1),
            (HAS_ORDER_MIN, bounds.has_values()),
            (HAS_ORDER_SPAN, bounds.min < bounds.max),
            (HAS_NULLS, bounds.has_nulls),
        ]);
        self.write_header(output, file_id, flags | other_flags);
        if let [run] = runs {
            output.write_varint(run.start);
            if !self.has_flag(HAS_ONE_ROW) {
                output.write_varint(run.end - run.start);
            }
        } else {
            write_row_set(output, runs);
        }
        self.write_order_bounds(output, bounds);
    }

    /// Writes `entry`, which was read from `buffer`.
    #[inline(always)]
    pub fn write_encoded_entry(
        &mut self,
        output: &mut Vec<u8>,
        entry: &EncodedEntry,
        buffer: &[u8],
    ) {
        self.write_header(output, entry.file_id, entry.flags);
        output.copy_range(buffer, entry.rows.clone());
        self.write_order_bounds(output, &entry.order_bounds);
        if !entry.remainder.is_empty() {
            output.copy_range(buffer, entry.remainder.clone());
        }
        if entry.is_evicted {
            output.write_bytes(&[]);
        }
    }

    #[inline(always)]
    fn write_header(&mut self, output: &mut Vec<u8>, file_id: FileId, flags: u8) {
        output.write_flagged(
            encode_difference(file_id, self.file_id),
            flags != self.flags,
        );
        // A branch would often be mispredicted.
        let end = output.len() + usize::from(flags != self.flags);
        output.push(flags);
        output.truncate(end);
        (self.file_id, self.flags) = (file_id, flags);
    }

    #[inline(always)]
    fn write_order_bounds(&mut self, output: &mut Vec<u8>, bounds: &OrderBounds) {
        if self.has_flag(HAS_ORDER_MIN) {
            output.write_difference(bounds.min as u64, self.order_min);
            self.order_min = bounds.min as u64;
        }
        if self.has_flag(HAS_ORDER_SPAN) {
            output.write_varint(bounds.max.abs_diff(bounds.min));
        }
    }

    #[inline(always)]
    fn read_header(&mut self, input: &mut Decoder) -> Result<()> {
        let (file_id_difference, has_new_flags) = input.read_flagged()?;
        self.file_id = decode_difference(file_id_difference, self.file_id);
        if has_new_flags {
            self.flags = input.read_u8()?;
        }
        Ok(())
    }

    /// Consumes the same bytes as `read_entry`. `input` must be a part of `buffer`. Passes the sums
    /// and the covering rows to `inspect_values`, unless both are absent.
    #[inline(always)]
    pub fn read_encoded_entry(
        &mut self,
        input: &mut Decoder,
        buffer: &[u8],
        inspect_values: impl FnOnce(&[u8], &[u8]),
    ) -> Result<EncodedEntry> {
        let get_offset = |input: &Decoder| find_subslice_range(buffer, input.0).start;
        self.read_header(input)?;
        let rows_start = get_offset(input);
        let first_row = self.skip_rows(input)?;
        let rows = rows_start..get_offset(input);
        let order_bounds = self.read_order_bounds(input)?;
        let remainder_start = get_offset(input);
        let mut starts_row_group = false;
        if !self.has_flag(IS_PAGED) {
            starts_row_group = input.read_varint()? == 0;
            for _ in 0..2 {
                input.read_varint()?;
            }
            read_range_content(input, 0)?;
        }
        let mut covering_start = None;
        if self.has_flag(HAS_BYTE_FIELDS) {
            let (_chunk_ranges, sums) = (input.read_bytes()?, input.read_bytes()?);
            let (offset, covering_rows) = (get_offset(input), input.read_bytes()?);
            covering_start = (!covering_rows.is_empty()).then_some(offset);
            inspect_values(sums, covering_rows);
        }
        Ok(EncodedEntry {
            file_id: self.file_id,
            order_bounds,
            starts_row_group,
            first_row,
            flags: self.flags,
            rows,
            remainder: remainder_start..get_offset(input),
            covering_start,
            is_evicted: false,
        })
    }

    /// Returns the first row.
    #[inline(always)]
    fn skip_rows(&self, input: &mut Decoder) -> Result<u64> {
        if self.has_flag(HAS_ONE_RUN) {
            return Ok(self.read_single_run(input)?.start);
        }
        let mut first_row = u64::MAX;
        for_each_run(input, |run| first_row = first_row.min(run.start))?;
        Ok(first_row)
    }

    #[inline(always)]
    fn read_single_run(&self, input: &mut Decoder) -> Result<Range<u64>> {
        let start = input.read_varint()?;
        let row_count = if self.has_flag(HAS_ONE_ROW) {
            1
        } else {
            input.read_varint()?
        };
        Ok(start..add_rows(start, row_count)?)
    }

    #[inline(always)]
    pub fn read_entry(&mut self, input: &mut Decoder) -> Result<StoredEntry> {
        self.read_header(input)?;
        let rows = self.read_rows(input)?;
        let order_bounds = self.read_order_bounds(input)?;
        let mut group = SmallRowGroup {
            first_row: 0,
            row_count: 0,
            range: ByteRange {
                offset: 0,
                length: 0,
                checksum: 0,
            },
            chunk_ranges: Bytes::new(),
        };
        if !self.has_flag(IS_PAGED) {
            group.first_row = rows.runs()[0].start.wrapping_sub(input.read_varint()?);
            group.row_count = input.read_varint()?;
            let offset = input.read_varint()?;
            group.range = read_range_content(input, offset)?;
        }
        let (mut sums, mut covering_rows) = (Bytes::new(), Bytes::new());
        if self.has_flag(HAS_BYTE_FIELDS) {
            group.chunk_ranges = input.read_owned_bytes()?;
            sums = input.read_owned_bytes()?;
            covering_rows = input.read_owned_bytes()?;
        }
        let entry = Entry {
            file_id: self.file_id,
            rows,
            location: Location::RowGroup(group),
            order_bounds,
            has_exact_bounds: self.has_flag(HAS_EXACT_BOUNDS),
            sums,
            covering_rows,
        };
        Ok(StoredEntry {
            entry,
            is_paged: self.has_flag(IS_PAGED),
        })
    }

    #[inline(always)]
    fn read_rows(&self, input: &mut Decoder) -> Result<RowSet> {
        let rows = if self.has_flag(HAS_ONE_RUN) {
            RowSet::from(self.read_single_run(input)?)
        } else {
            read_row_set(input)?
        };
        ensure_valid(!rows.is_empty(), "entry without rows")?;
        Ok(rows)
    }

    #[inline(always)]
    fn read_order_bounds(&mut self, input: &mut Decoder) -> Result<OrderBounds> {
        let mut bounds = OrderBounds {
            has_nulls: self.has_flag(HAS_NULLS),
            ..OrderBounds::EMPTY
        };
        if self.has_flag(HAS_ORDER_MIN) {
            self.order_min = input.read_difference(self.order_min)?;
            bounds.insert(Some(self.order_min as i64));
        }
        if self.has_flag(HAS_ORDER_SPAN) {
            bounds.max = bounds.min.wrapping_add_unsigned(input.read_varint()?);
        }
        Ok(bounds)
    }
}

#[inline(always)]
fn combine_flags<const N: usize>(flags: [(u8, bool); N]) -> u8 {
    flags
        .iter()
        .map(|(flag, is_set)| flag * u8::from(*is_set))
        .sum()
}

#[inline(always)]
fn add_rows(row: u64, row_count: u64) -> Result<u64> {
    match row.checked_add(row_count) {
        Some(sum) => Ok(sum),
        None => Err(IndexError::Corrupt("row position exceeds 64 bits")),
    }
}

/// Writes the length and checksum of `range`.
pub(crate) fn write_range_content(output: &mut Vec<u8>, range: &ByteRange) {
    output.write_varint(range.length.into());
    output.write_u32(range.checksum);
}

#[inline(always)]
pub(crate) fn read_range_content(input: &mut Decoder, offset: u64) -> Result<ByteRange> {
    Ok(ByteRange {
        offset,
        length: input.read_varint_u32()?,
        checksum: input.read_u32()?,
    })
}

#[inline(always)]
pub(crate) fn write_row_set(output: &mut Vec<u8>, runs: &[Range<u64>]) {
    output.write_varint(runs.len() as u64);
    let mut previous_end = 0;
    for run in runs {
        let row_count = run.end - run.start;
        output.write_flagged(run.start - previous_end, row_count > 1);
        if row_count > 1 {
            output.write_varint(row_count);
        }
        previous_end = run.end;
    }
}

pub(crate) fn read_row_set(input: &mut Decoder) -> Result<RowSet> {
    let mut rows = RowSet::default();
    for_each_run(input, |run| rows.push_run(run))?;
    Ok(rows)
}

#[inline(always)]
fn for_each_run(input: &mut Decoder, mut visit_run: impl FnMut(Range<u64>)) -> Result<()> {
    let mut end = 0;
    for _ in 0..input.read_length()? {
        let (gap, has_row_count) = input.read_flagged()?;
        let start = add_rows(end, gap)?;
        end = add_rows(
            start,
            if has_row_count {
                input.read_varint()?
            } else {
                1
            },
        )?;
        visit_run(start..end);
    }
    Ok(())
}

//! Extracts the levels and values of selected rows from one leaf column's pages.

use std::ops::Range;

use lakeseek_types::RowSet;
use parquet::basic::Type as PhysicalType;

use crate::compression::{Codec, Demand, Extent, PageBuffer, PageData};
use crate::encoding::levels::DataPage;
use crate::encoding::values::{Values, read_indices};
use crate::encoding::{EntryTable, IndexRanges, clip_ranges, push_range};
use crate::error::{Result, decode_error, ensure_valid};
use crate::format::page::{Encoding, Page, PageKind};
use crate::growth::charge_bytes;
use crate::schema::Leaf;

/// The most values for which memory is reserved before they are found.
const MAX_INITIAL_CAPACITY: usize = 1 << 16;
/// A read is sparse if it takes at most one in this many values. Tracing more through their matches
/// takes longer than decompressing the page's prefix.
const SPARSE_READ_RATIO: usize = 128;

/// The rows to decode.
#[derive(Clone, Copy)]
pub struct Selection<'a> {
    /// Ascending disjoint file positions.
    pub runs: &'a [Range<u64>],
    pub row_count: usize,
}

impl<'a> From<&'a Range<u64>> for Selection<'a> {
    fn from(rows: &'a Range<u64>) -> Self {
        Self {
            runs: std::slice::from_ref(rows),
            row_count: (rows.end - rows.start) as usize,
        }
    }
}

impl<'a> From<&'a RowSet> for Selection<'a> {
    fn from(rows: &'a RowSet) -> Self {
        Self {
            runs: rows.runs(),
            row_count: rows.row_count() as usize,
        }
    }
}

impl Selection<'_> {
    /// Returns the selected parts of `rows`.
    #[inline]
    pub fn intersect(&self, rows: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.runs[self.runs.partition_point(|run| run.end <= rows.start)..]
            .iter()
            .take_while(move |run| run.start < rows.end)
            .map(move |run| run.start.max(rows.start)..run.end.min(rows.end))
    }
}

/// The selected rows of a leaf column. A level slice is empty if the maximum level is zero.
pub struct LeafData<'a> {
    pub repetition_levels: &'a [u8],
    pub definition_levels: &'a [u8],
    pub values: Values,
}

/// Holds one data page and one dictionary at a time, which bounds the memory of decoding.
/// Repeated reads of one column chunk resume their decompression.
#[derive(Default)]
pub struct LeafReader {
    data_buffer: PageBuffer,
    dictionary_buffer: PageBuffer,
    dictionary_entries: EntryTable,
    /// Those of the pages read since the last `gather_entries`.
    dictionary_indices: Vec<u32>,
    /// Set by `read_rows`, whose caller reads every row, so that partial decoding cannot pay.
    is_scanning: bool,
    repetition_levels: Vec<u8>,
    definition_levels: Vec<u8>,
}

/// The progress of one [`LeafReader::read_rows`] call.
struct Cursor<'a> {
    leaf: &'a Leaf,
    codec: Codec,
    selection: Selection<'a>,
    dictionary: Option<&'a Page<'a>>,
    /// The file position of the next row to start.
    next_row: u64,
    /// Whether the row that the previous page may have left unfinished is selected.
    is_open_row_selected: bool,
    found_row_count: usize,
    values: &'a mut Values,
}

impl LeafReader {
    /// Prepares for another column chunk.
    #[inline]
    pub fn reset(&mut self) {
        self.data_buffer.reset();
        self.dictionary_buffer.reset();
        self.dictionary_entries.clear();
    }

    pub fn capacity_bytes(&self) -> usize {
        self.data_buffer.capacity_bytes()
            + self.dictionary_buffer.capacity_bytes()
            + self.dictionary_entries.capacity_bytes()
            + self.dictionary_indices.capacity() * size_of::<u32>()
            + self.repetition_levels.capacity()
            + self.definition_levels.capacity()
    }

    /// Fails unless `pages` contain every selected row.
    pub fn read_rows(
        &mut self,
        leaf: &Leaf,
        codec: Codec,
        pages: &[Page],
        selection: Selection,
    ) -> Result<LeafData<'_>> {
        self.is_scanning = true;
        let mut values = self.start_leaf(leaf, selection.row_count);
        self.append_rows(leaf, codec, pages, selection, &mut values)?;
        Ok(self.finish_leaf(leaf, values))
    }

    /// Begins a leaf whose `row_count` rows come from one or more calls of `append_rows`.
    pub fn start_leaf(&mut self, leaf: &Leaf, row_count: usize) -> Values {
        self.repetition_levels.clear();
        self.definition_levels.clear();
        Values::with_capacity(leaf, row_count.min(MAX_INITIAL_CAPACITY))
    }

    pub fn append_rows(
        &mut self,
        leaf: &Leaf,
        codec: Codec,
        pages: &[Page],
        selection: Selection,
        values: &mut Values,
    ) -> Result<()> {
        let mut cursor = Cursor {
            leaf,
            codec,
            selection,
            dictionary: None,
            next_row: 0,
            is_open_row_selected: false,
            found_row_count: 0,
            values,
        };
        self.dictionary_indices.clear();
        for page in pages {
            if let Some(first_row) = page.first_row {
                (cursor.next_row, cursor.is_open_row_selected) = (first_row, false);
            }
            if page.header.kind == PageKind::Dictionary {
                ensure_valid!(
                    cursor.dictionary.is_none(),
                    "a column chunk has two dictionary pages"
                );
                cursor.dictionary = Some(page);
            } else if page.header.has_data() {
                self.read_page(page, &mut cursor)?;
            }
        }
        self.gather_entries(&mut cursor)?;
        if leaf.max_repetition_level > 0 {
            // `count_element_bytes` gives their memory to the assembler's page.
            self.dictionary_indices.shrink_to(MAX_INITIAL_CAPACITY);
        }
        let found_row_count = cursor.found_row_count;
        ensure_valid!(
            found_row_count == selection.row_count,
            "the pages hold {found_row_count} of the {} selected rows",
            selection.row_count
        );
        Ok(())
    }

    pub fn finish_leaf(&self, leaf: &Leaf, mut values: Values) -> LeafData<'_> {
        if leaf.physical_type == PhysicalType::INT96 && !leaf.is_raw {
            values.convert_int96();
        }
        LeafData {
            repetition_levels: &self.repetition_levels,
            definition_levels: &self.definition_levels,
            values,
        }
    }

    /// Maps selected rows to levels and levels to values, then decodes those values.
    fn read_page(&mut self, page: &Page, cursor: &mut Cursor) -> Result<()> {
        let uses_dictionary = page.header.uses_dictionary();
        if !uses_dictionary {
            self.gather_entries(cursor)?;
        }
        let mut data_page = DataPage::open(page, cursor.codec, &mut self.data_buffer)?;
        let mut ranges = match cursor.leaf.max_repetition_level {
            0 => {
                let ranges = cursor.select_flat_levels(page.header.value_count);
                let Some(last_range) = ranges.last() else {
                    return Ok(());
                };
                let count = ranges.iter().map(Range::len).sum();
                if !self.is_scanning {
                    data_page.data.prepare_for(estimate_demand(
                        page,
                        cursor.leaf,
                        count,
                        last_range.end,
                    ));
                }
                ranges
            }
            max_level => {
                let (mut ranges, mut end) = (IndexRanges::new(), 0);
                let levels = data_page.visit_repetition_runs(max_level, |level, count| {
                    end += count;
                    cursor.select_repeated_levels(level, end - count..end, &mut ranges);
                })?;
                let element_count: usize = ranges.iter().map(Range::len).sum();
                charge_bytes(element_count * count_element_bytes(cursor.leaf))?;
                levels.read_ranges(&ranges, &mut self.repetition_levels)?;
                ranges
            }
        };
        let max_level = cursor.leaf.max_definition_level;
        if max_level > 0 && page.extent == Extent::Fragment {
            let levels = &mut self.definition_levels;
            levels.resize(
                levels.len() + ranges.iter().map(Range::len).sum::<usize>(),
                max_level,
            );
        } else if max_level > 0 && !ranges.is_empty() {
            ranges = data_page.read_definition_levels(
                max_level,
                &ranges,
                &mut self.definition_levels,
            )?;
        }
        let (values, indices) = (&mut *cursor.values, &mut self.dictionary_indices);
        let read_values = |data: &mut PageData, bit_width: Option<u8>, ranges: &[Range<usize>]| {
            if !uses_dictionary {
                return values.read_encoded(page.header.encoding, data, ranges);
            }
            let bit_width = match bit_width {
                Some(bit_width) => bit_width,
                None => data.take_prefix(1)?[0],
            };
            read_indices(data, bit_width, ranges, indices)
        };
        visit_values(page, cursor.codec, data_page.data, &ranges, read_values)
    }

    /// Appends the dictionary entries of the pending indices.
    #[inline]
    fn gather_entries(&mut self, cursor: &mut Cursor) -> Result<()> {
        let indices = &mut self.dictionary_indices;
        if indices.is_empty() {
            return Ok(());
        }
        let Some(page) = cursor.dictionary else {
            return Err(decode_error!(
                Corrupt,
                "a dictionary-encoded page has no dictionary"
            ));
        };
        let used_count = indices.iter().copied().fold(0, u32::max) as usize + 1;
        let entry_count = page.header.value_count as usize;
        ensure_valid!(
            used_count <= entry_count,
            "an index exceeds the dictionary's {entry_count} entries"
        );
        let mut entries = DataPage::open(page, cursor.codec, &mut self.dictionary_buffer)?.data;
        if !self.is_scanning {
            entries.prepare_for(estimate_demand(
                page,
                cursor.leaf,
                indices.len(),
                used_count,
            ));
        }
        if page.restart_points.is_empty() {
            cursor.values.gather_entries(
                &mut entries,
                &mut self.dictionary_entries,
                used_count,
                indices,
            )?;
        } else {
            gather_from_restart_points(page, entries, indices, cursor)?;
        }
        indices.clear();
        Ok(())
    }
}

/// Returns the peak memory of one element of a repeated `leaf`, null or not, without the contents of
/// a byte array and the assembler's buffers.
fn count_element_bytes(leaf: &Leaf) -> usize {
    const LEVEL_BYTES: usize = 2 * size_of::<u8>();
    // A value is a dictionary index, decoded, in the assembler's page, in an assembled part, and in
    // the concatenation. Each form is freed once the next one is complete.
    const COPY_COUNT: usize = 2;
    let value_bytes = match leaf.physical_type {
        PhysicalType::BOOLEAN => size_of::<u8>(),
        _ => leaf.get_value_width().unwrap_or(0).max(size_of::<u32>()),
    };
    LEVEL_BYTES + COPY_COUNT * value_bytes
}

/// Describes a read of `count` of the first `end` values of `page`.
#[inline]
fn estimate_demand(page: &Page, leaf: &Leaf, count: usize, end: usize) -> Demand {
    let (header, total_count) = (&page.header, page.header.value_count as usize);
    let is_plain = header.kind == PageKind::Dictionary || header.encoding == Encoding::PLAIN;
    let is_addressable =
        is_plain && leaf.physical_type != PhysicalType::BOOLEAN && leaf.get_value_width().is_some();
    if is_addressable && count * SPARSE_READ_RATIO <= total_count {
        return Demand::Sparse;
    }
    // The other encodings are decoded from the whole page.
    let is_sequential = is_plain || header.uses_dictionary();
    Demand::Prefix {
        count: if is_sequential { end } else { total_count },
        total_count,
    }
}

/// Passes `read_values` each part of `page` that holds values at `ranges`: its data, its bit width
/// if that is not the data's first byte, and the indexes of those values in it. `data` is the body.
#[inline(always)]
fn visit_values(
    page: &Page,
    codec: Codec,
    mut data: PageData,
    ranges: &[Range<usize>],
    mut read_values: impl FnMut(&mut PageData, Option<u8>, &[Range<usize>]) -> Result<()>,
) -> Result<()> {
    let Some(first_point) = page.restart_points.first() else {
        return if ranges.is_empty() {
            Ok(())
        } else {
            read_values(&mut data, None, ranges)
        };
    };
    let body_ranges = clip_ranges(ranges, 0..first_point.first_value);
    if !body_ranges.is_empty() {
        read_values(&mut data, None, &body_ranges)?;
    }
    let codec = if page.header.is_uncompressed {
        Codec::Uncompressed
    } else {
        codec
    };
    let buffer = data.into_buffer();
    for (index, point) in page.restart_points.iter().enumerate() {
        let next_point = page.restart_points.get(index + 1);
        let value_end = next_point.map_or(usize::MAX, |point| point.first_value);
        let ranges = clip_ranges(ranges, point.first_value..value_end);
        if !ranges.is_empty() {
            buffer.reset();
            let mut data = buffer.open(codec, point.bytes, point.output_length, Extent::Fragment);
            data.skip(point.first_value_offset)?;
            read_values(&mut data, Some(point.bit_width), &ranges)?;
        }
    }
    Ok(())
}

/// Decodes the distinct entries at `indices` into a smaller dictionary, which decompresses only
/// the slices that hold them, and gathers from that one.
#[inline(never)]
fn gather_from_restart_points(
    page: &Page,
    data: PageData,
    indices: &mut [u32],
    cursor: &mut Cursor,
) -> Result<()> {
    let mut distinct_indices = indices.to_vec();
    distinct_indices.sort_unstable();
    distinct_indices.dedup();
    let mut ranges = IndexRanges::new();
    for &index in &distinct_indices {
        push_range(&mut ranges, index as usize..index as usize + 1);
    }
    let mut entries = Values::with_capacity(cursor.leaf, distinct_indices.len());
    visit_values(page, cursor.codec, data, &ranges, |data, _, ranges| {
        entries.read_encoded(Encoding::PLAIN, data, ranges)
    })?;
    for index in &mut *indices {
        *index = distinct_indices.partition_point(|other| other < index) as u32;
    }
    let (mut bytes, mut buffer) = (Vec::new(), PageBuffer::default());
    entries.encode_plain(&mut bytes);
    let mut data = buffer.open(Codec::Uncompressed, &bytes, bytes.len(), Extent::Whole);
    cursor.values.gather_entries(
        &mut data,
        &mut EntryTable::default(),
        distinct_indices.len(),
        indices,
    )
}

impl Cursor<'_> {
    /// Advances over a page that has one level per row.
    #[inline]
    fn select_flat_levels(&mut self, row_count: u32) -> IndexRanges {
        let first_row = self.next_row;
        self.next_row = first_row.saturating_add(row_count.into());
        let mut ranges = IndexRanges::new();
        for rows in self.selection.intersect(first_row..self.next_row) {
            let range = (rows.start - first_row) as usize..(rows.end - first_row) as usize;
            self.found_row_count += range.len();
            ranges.push(range);
        }
        ranges
    }

    /// Advances over the levels at `indexes`, which all equal `level`, and adds the selected ones to
    /// `ranges`. Each level of zero starts a row.
    #[inline]
    fn select_repeated_levels(
        &mut self,
        level: u8,
        indexes: Range<usize>,
        ranges: &mut IndexRanges,
    ) {
        if level > 0 {
            if self.is_open_row_selected {
                push_range(ranges, indexes);
            }
            return;
        }
        let first_row = self.next_row;
        self.next_row = first_row.saturating_add(indexes.len() as u64);
        self.is_open_row_selected = false;
        for rows in self.selection.intersect(first_row..self.next_row) {
            let get_index = |row| indexes.start + (row - first_row) as usize;
            self.found_row_count += (rows.end - rows.start) as usize;
            self.is_open_row_selected = rows.end == self.next_row;
            push_range(ranges, get_index(rows.start)..get_index(rows.end));
        }
    }
}

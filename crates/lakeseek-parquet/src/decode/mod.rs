//! Decodes selected rows from byte ranges, without the file's footer.
//!
//! Every leaf column goes through [`LeafReader`], which materializes only the selected rows.
//! Primitive columns then become Arrow arrays directly, and the library assembles the others.

mod assembly;
mod filter;
mod flat;
mod leaf;
mod reads;
mod shared_range;
mod size;
mod sources;

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use lakeseek_types::{ByteRange, Location, PagedRowGroup, RowSet, SmallRowGroup};
use smallvec::SmallVec;

use self::assembly::Assembler;
pub(crate) use self::assembly::catch_library_panic;
pub use self::filter::{KeptRows, RowFilter};
pub(crate) use self::leaf::{LeafData, LeafReader, Selection};
use self::reads::plan_reads;
pub use self::size::DecodedSize;
use self::sources::LeafSource;
use self::sources::{ConcatenatedLeaves, ResumedLeaves, RowGroupInput};
use crate::column_span::ColumnSpan;
use crate::compression::Codec;
use crate::error::{Result, decode_error};
use crate::leaf_pages::LeafPages;
use crate::schema::FileSchema;

/// A thread frees its buffers after a call that leaves them larger than this.
const MAX_RETAINED_BYTES: usize = 24 << 20;

thread_local! {
    static SHARED_READER: RefCell<LeafReader> = RefCell::default();
}

/// A selected top-level column.
#[derive(Debug)]
struct Column {
    leaves: Range<usize>,
    /// `None` if the array is built directly.
    assembler: Option<Box<Assembler>>,
}

/// Decodes chosen columns of files that share a physical schema. Cheap to clone; cache it.
#[derive(Clone, Debug)]
pub struct RowDecoder {
    file_schema: FileSchema,
    output_schema: SchemaRef,
    columns: Arc<[Column]>,
    /// Whether each leaf is selected, up to the last one that is.
    leaf_mask: Arc<[bool]>,
}

/// Rows of one location, with what [`RowDecoder::decode`] needs for them.
#[derive(Clone, Copy)]
pub struct RowPart<'a> {
    /// That of the row group's file.
    pub decoder: &'a RowDecoder,
    pub location: &'a Location,
    pub rows: &'a RowSet,
    pub buffers: &'a [Bytes],
}

/// The rows of a [`RowPart`] in one row group.
struct ParsedRowGroup<'a> {
    codecs: &'a [Codec],
    pages: LeafPages<'a>,
    rows: Cow<'a, RowSet>,
    /// Those of `rows` in the column of a [`RowFilter`].
    filter_values: Option<ArrayRef>,
}

impl<'a> ParsedRowGroup<'a> {
    fn new(
        part: &RowPart<'a>,
        first_row: u64,
        pages: LeafPages<'a>,
        rows: Cow<'a, RowSet>,
    ) -> Result<Self> {
        Ok(Self {
            codecs: part.decoder.file_schema.get_codecs(first_row)?,
            pages,
            rows,
            filter_values: None,
        })
    }

    fn to_input(&self) -> RowGroupInput<'_> {
        RowGroupInput {
            codecs: self.codecs,
            pages: &self.pages,
            selection: (&*self.rows).into(),
        }
    }
}

impl RowDecoder {
    pub(crate) fn new(file_schema: FileSchema, column_indexes: &[usize]) -> Result<Self> {
        let output_schema = file_schema
            .arrow_schema()
            .project(column_indexes)
            .map_err(|error| decode_error!(InvalidRequest, "{error}"))?;
        let leaf_ranges = file_schema.list_leaf_ranges();
        let (mut columns, mut leaf_mask) = (Vec::new(), Vec::new());
        for (&index, field) in column_indexes.iter().zip(output_schema.fields()) {
            let leaves = leaf_ranges[index].clone();
            leaf_mask.resize(leaf_mask.len().max(leaves.end), false);
            leaf_mask[leaves.clone()].fill(true);
            let assembler = match flat::is_supported(field.data_type()) {
                true => None,
                false => Some(Box::new(Assembler::new(
                    &file_schema.root.get_fields()[index],
                )?)),
            };
            columns.push(Column { leaves, assembler });
        }
        Ok(Self {
            file_schema,
            output_schema: Arc::new(output_schema),
            columns: columns.into(),
            leaf_mask: leaf_mask.into(),
        })
    }

    /// The schema of decoded batches.
    pub fn arrow_schema(&self) -> SchemaRef {
        self.output_schema.clone()
    }

    /// Returns the ranges that [`Self::decode`] needs for `rows`, which are file positions.
    /// The ranges of different rows may overlap.
    pub fn list_ranges(&self, location: &Location, rows: &RowSet) -> Vec<ByteRange> {
        let mut ranges = Vec::new();
        self.append_ranges(location, rows, &mut ranges);
        ranges
    }

    /// Appends the result of [`Self::list_ranges`] to `ranges`.
    pub fn append_ranges(
        &self,
        location: &Location,
        rows: &RowSet,
        ranges: &mut impl Extend<ByteRange>,
    ) {
        match location {
            _ if rows.is_empty() || self.columns.is_empty() => {}
            Location::RowGroup(group) => ranges.extend([self.find_span(group).range]),
            Location::Pages(group) => ranges.extend(
                std::iter::zip(&group.columns, self.leaf_mask.iter())
                    .filter(|&(_, &is_selected)| is_selected)
                    .flat_map(|(column, _)| plan_reads(column, group.first_row, rows))
                    .flat_map(|read| read.list_ranges()),
            ),
        }
    }

    #[inline]
    fn find_span(&self, group: &SmallRowGroup) -> ColumnSpan {
        let first_leaf = self.leaf_mask.iter().position(|&is_selected| is_selected);
        ColumnSpan::find(group, first_leaf.unwrap_or(0)..self.leaf_mask.len())
    }

    /// Decodes exactly `rows`, in file order.
    ///
    /// `buffers` holds the bytes of each range of [`Self::list_ranges`], in that order. The caller
    /// verifies their checksums. Corrupt bytes give an error or wrong values, never a panic.
    pub fn decode(
        &self,
        location: &Location,
        rows: &RowSet,
        buffers: &[Bytes],
    ) -> Result<RecordBatch> {
        self.decode_parts(
            &[RowPart {
                decoder: self,
                location,
                rows,
                buffers,
            }],
            None,
        )
    }

    /// Returns whether both decode the same columns of files that differ in their codecs at most.
    pub fn is_compatible(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
            || self.leaf_mask == other.leaf_mask
                && self.file_schema.has_same_columns(&other.file_schema)
    }

    /// Returns the concatenation of [`Self::decode`] of each part, without building each batch. The
    /// parts' decoders are compatible with this one.
    ///
    /// With a `filter`, its column is decoded first, and the others only for the rows that it keeps.
    pub fn decode_parts(
        &self,
        parts: &[RowPart],
        filter: Option<&dyn RowFilter>,
    ) -> Result<RecordBatch> {
        let mut groups = Vec::with_capacity(2 * parts.len());
        for (index, part) in parts.iter().enumerate() {
            if part.rows.is_empty() {
                continue;
            }
            let first_group = groups.len();
            self.parse_part(part, &mut groups)?;
            if let Some(filter) = filter {
                self.narrow_rows(filter, index, &mut groups[first_group..])?;
            }
        }
        groups.retain(|group| !group.rows.is_empty());
        if groups.is_empty() {
            return Ok(RecordBatch::new_empty(self.arrow_schema()));
        }
        let filter_column = filter.map(RowFilter::get_column);
        let known_column = filter_column.zip(filter::concatenate_filter_values(&groups)?);
        let inputs = SmallVec::<[_; 4]>::from_iter(groups.iter().map(ParsedRowGroup::to_input));
        self.read_inputs(&inputs, |source, row_count| {
            self.assemble_batch(source, row_count, known_column)
        })
    }

    /// Appends at least one row group.
    fn parse_part<'a>(
        &self,
        part: &RowPart<'a>,
        groups: &mut Vec<ParsedRowGroup<'a>>,
    ) -> Result<()> {
        validate_rows(part.location, part.rows)?;
        let pages = match (part.location, part.buffers) {
            _ if self.columns.is_empty() => LeafPages::with_capacity(0),
            (Location::RowGroup(group), [bytes]) => {
                load_cache_lines(bytes);
                if let Some(row_counts) = group.list_row_groups() {
                    return self.parse_shared_range(part, row_counts, bytes, groups);
                }
                LeafPages::parse(group, &self.find_span(group), bytes)?
            }
            (Location::RowGroup(_), buffers) => {
                return Err(decode_error!(
                    InvalidRequest,
                    "expected 1 buffer, got {}",
                    buffers.len()
                ));
            }
            (Location::Pages(group), buffers) => self.parse_page_runs(group, part.rows, buffers)?,
        };
        let (first_row, rows) = (part.location.first_row(), Cow::Borrowed(part.rows));
        groups.push(ParsedRowGroup::new(part, first_row, pages, rows)?);
        Ok(())
    }

    fn parse_page_runs<'a>(
        &self,
        group: &PagedRowGroup,
        rows: &RowSet,
        mut buffers: &'a [Bytes],
    ) -> Result<LeafPages<'a>> {
        let mut parsed = LeafPages::with_capacity(self.columns.len());
        for (leaf_index, &is_selected) in self.leaf_mask.iter().enumerate() {
            let Some(column) = group.columns.get(leaf_index) else {
                return Err(decode_error!(
                    InvalidRequest,
                    "the location has no leaf column {leaf_index}"
                ));
            };
            if is_selected {
                for read in plan_reads(column, group.first_row, rows) {
                    read.parse(&mut buffers, &mut parsed.pages)?;
                }
            }
            parsed.finish_leaf();
        }
        match buffers.len() {
            0 => Ok(parsed),
            extra_count => Err(decode_error!(
                InvalidRequest,
                "{extra_count} buffers match no range"
            )),
        }
    }

    pub(crate) fn is_leaf_selected(&self, leaf_index: usize) -> bool {
        self.leaf_mask.get(leaf_index) == Some(&true)
    }

    /// Decodes pages of the row group at `first_row` with this thread's buffers.
    pub(crate) fn decode_pages(
        &self,
        first_row: u64,
        pages: &LeafPages,
        selection: Selection,
    ) -> Result<RecordBatch> {
        let input = self.build_input(first_row, pages, selection)?;
        self.read_inputs(&[input], |source, row_count| {
            self.assemble_batch(source, row_count, None)
        })
    }

    /// Passes `read` the leaves of `inputs`, and their row count.
    fn read_inputs<T>(
        &self,
        inputs: &[RowGroupInput],
        read: impl FnOnce(&mut ConcatenatedLeaves, usize) -> Result<T>,
    ) -> Result<T> {
        let row_count = inputs.iter().map(|input| input.selection.row_count).sum();
        SHARED_READER.with_borrow_mut(|reader| {
            let mut source = ConcatenatedLeaves {
                leaves: &self.file_schema.leaves,
                inputs,
                row_count,
                reader,
            };
            let result = read(&mut source, row_count);
            if reader.capacity_bytes() > MAX_RETAINED_BYTES {
                *reader = LeafReader::default();
            }
            result
        })
    }

    /// Decodes one of several batches of a row group. `readers` has one reader per leaf, used
    /// for no other row group.
    pub(crate) fn decode_next_batch(
        &self,
        first_row: u64,
        pages: &LeafPages,
        selection: Selection,
        readers: &mut [LeafReader],
    ) -> Result<RecordBatch> {
        let mut source = ResumedLeaves {
            leaves: &self.file_schema.leaves,
            input: self.build_input(first_row, pages, selection)?,
            readers,
        };
        self.assemble_batch(&mut source, selection.row_count, None)
    }

    fn build_input<'a>(
        &'a self,
        first_row: u64,
        pages: &'a LeafPages,
        selection: Selection<'a>,
    ) -> Result<RowGroupInput<'a>> {
        Ok(RowGroupInput {
            codecs: self.file_schema.get_codecs(first_row)?,
            pages,
            selection,
        })
    }

    fn assemble_column(
        &self,
        input: &mut impl LeafSource,
        index: usize,
        row_count: usize,
    ) -> Result<ArrayRef> {
        let column = &self.columns[index];
        let Some(assembler) = &column.assembler else {
            let data_type = self.output_schema.field(index).data_type();
            return flat::build_array(data_type, input.read_leaf(column.leaves.start)?);
        };
        let encode_leaf =
            |leaf_index| assembly::encode_page(input.read_leaf(leaf_index)?, row_count);
        let pages = column.leaves.clone().map(encode_leaf);
        assembler.assemble(pages.collect::<Result<_>>()?, row_count)
    }

    /// `known_column` is one that has been decoded already, with its index.
    fn assemble_batch(
        &self,
        input: &mut impl LeafSource,
        row_count: usize,
        mut known_column: Option<(usize, ArrayRef)>,
    ) -> Result<RecordBatch> {
        let mut arrays = Vec::with_capacity(self.columns.len());
        for index in 0..self.columns.len() {
            arrays.push(
                match known_column.take_if(|(known_index, _)| *known_index == index) {
                    Some((_, array)) => array,
                    None => self.assemble_column(input, index, row_count)?,
                },
            );
        }
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(
            self.arrow_schema(),
            arrays,
            &options,
        )?)
    }
}

/// Loads `bytes` into the CPU cache, with the misses overlapping. A buffer is evicted while it waits
/// for its lookup's slowest read, and page headers would otherwise miss one after another.
fn load_cache_lines(bytes: &[u8]) {
    const CACHE_LINE_BYTES: usize = 64;
    // Most bytes of a larger row group are in pages of which a lookup decodes only a part.
    const MAX_LOADED_BYTES: usize = 64 << 10;
    if bytes.len() > MAX_LOADED_BYTES {
        return;
    }
    let first_bytes = bytes.iter().step_by(CACHE_LINE_BYTES);
    std::hint::black_box(first_bytes.fold(0, |bits, byte| bits | byte));
}

/// Checks that the runs of `rows`, which may have been deserialized, ascend within the row group.
fn validate_rows(location: &Location, rows: &RowSet) -> Result<()> {
    let group_rows =
        location.first_row()..location.first_row().saturating_add(location.row_count());
    let mut previous_end = group_rows.start;
    for run in rows.runs() {
        if run.is_empty() || run.start < previous_end || run.end > group_rows.end {
            return Err(decode_error!(
                InvalidRequest,
                "rows {run:?} are out of order or outside the row group {group_rows:?}"
            ));
        }
        previous_end = run.end;
    }
    Ok(())
}

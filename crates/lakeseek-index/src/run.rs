//! The encoding of runs: consecutive row groups of one file whose rows all belong to one key.
//!
//! A run is a list of *ranges*, each of which becomes one entry. Its ranges are sorted by the order
//! column, also against the key's entries whose rows directly precede and follow the run. If its
//! order bounds are rounded, no two of those share an order value. The README has the layout.

use std::ops::Range;

use bytes::Bytes;
use lakeseek_types::{ByteRange, Entry, FileId, Location, OrderBounds, SmallRowGroup};

use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};
use crate::packing::{Packing, read_packed};

/// A probe decodes each run that it needs in full, and the header of a run takes about 50 bytes.
pub(crate) const MAX_RANGE_COUNT: usize = 128;

/// The packed columns, each with a value for every range. The row counts follow them.
const PADDING_COLUMN: usize = 0;
const LENGTH_COLUMN: usize = 1;
const GAP_COLUMN: usize = 2;
const SPAN_COLUMN: usize = 3;
const LAYOUT_COLUMN: usize = 4;
const SUMS_COLUMN: usize = 5;
const COLUMN_COUNT: usize = 6;

/// What merges and probes need to copy or skip a run.
pub(crate) struct Run {
    pub file_id: FileId,
    pub rows: Range<u64>,
    /// The union of those of the ranges. Either all order values are null, or none is.
    pub order_bounds: OrderBounds,
    pub range_count: usize,
    pub payload: Bytes,
}

pub(crate) struct DecodedRun<'a> {
    file_id: FileId,
    /// Order bounds are rounded outwards to multiples of `2^cell_bits`.
    pub cell_bits: u8,
    pub ranges: Vec<RunRange<'a>>,
    /// Where the payload has the checksums of the ranges.
    pub checksum_offset: usize,
    row_groups_per_range: usize,
    /// The columns, then the row count of each row group.
    columns: Vec<i64>,
}

pub(crate) struct RunRange<'a> {
    pub rows: Range<u64>,
    pub order_bounds: OrderBounds,
    pub sums: &'a [u8],
    index: usize,
    bytes: ByteRange,
    chunk_ranges: &'a [u8],
}

/// Returns the location of an entry that is or may become part of a run.
pub(crate) fn get_row_group(entry: &Entry) -> &SmallRowGroup {
    match &entry.location {
        Location::RowGroup(group) => group,
        Location::Pages(_) => unreachable!("a run has no row group that is read by page"),
    }
}

impl Run {
    /// `entries` are 1 to [`MAX_RANGE_COUNT`] consecutive ranges with equally many row groups.
    pub fn encode(entries: &[Entry], cell_bits: u8) -> Self {
        let first_group = get_row_group(&entries[0]);
        let bounds = entries.iter().map(|entry| entry.order_bounds);
        let mut order_bounds = bounds.fold(OrderBounds::EMPTY, OrderBounds::union);
        let mut cell = order_bounds.min >> cell_bits;
        if order_bounds.has_values() {
            order_bounds = convert_cells(cell, order_bounds.max >> cell_bits, cell_bits);
        }
        let mut columns = [(); COLUMN_COUNT].map(|()| Vec::with_capacity(entries.len()));
        let (mut row_counts, mut checksums, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let mut offset = first_group.range.offset;
        for entry in entries {
            let group = get_row_group(entry);
            let chunk_ranges = match group.list_row_groups() {
                Some(counts) => {
                    row_counts.extend(counts.map(|count| count as i64));
                    &[][..]
                }
                None => {
                    row_counts.push(group.row_count as i64);
                    &group.chunk_ranges
                }
            };
            let OrderBounds { min, max, .. } = entry.order_bounds;
            let (first_cell, last_cell) = match order_bounds.has_values() {
                true => (min >> cell_bits, max >> cell_bits),
                false => (cell, cell),
            };
            columns[PADDING_COLUMN].push(group.range.offset.wrapping_sub(offset) as i64);
            columns[LENGTH_COLUMN].push(group.range.length.into());
            columns[GAP_COLUMN].push(first_cell.wrapping_sub(cell));
            columns[SPAN_COLUMN].push(last_cell.wrapping_sub(first_cell));
            columns[LAYOUT_COLUMN].push(chunk_ranges.len() as i64);
            columns[SUMS_COLUMN].push(entry.sums.len() as i64);
            checksums.write_u32(group.range.checksum);
            values.extend_from_slice(chunk_ranges);
            values.extend_from_slice(&entry.sums);
            (offset, cell) = (group.range.end(), last_cell);
        }
        let mut payload = vec![cell_bits, (row_counts.len() / entries.len()) as u8];
        payload.write_varint(first_group.range.offset);
        for column in columns.iter().chain([&row_counts]) {
            Packing::plan(column).write(column, &mut payload);
        }
        payload.extend_from_slice(&checksums);
        payload.extend_from_slice(&values);
        let last_group = get_row_group(&entries[entries.len() - 1]);
        Self {
            file_id: entries[0].file_id,
            rows: first_group.first_row..last_group.first_row + last_group.row_count,
            order_bounds,
            range_count: entries.len(),
            payload: payload.into(),
        }
    }

    pub fn is_rounded(&self) -> bool {
        self.payload.first().is_some_and(|cell_bits| *cell_bits > 0)
    }

    pub fn decode(&self) -> Result<DecodedRun<'_>> {
        const TRUNCATED: IndexError = IndexError::Corrupt("truncated run");
        let (mut input, count) = (Decoder(&self.payload), self.range_count);
        let (cell_bits, row_groups_per_range) = (input.read_u8()?, usize::from(input.read_u8()?));
        ensure_valid(cell_bits < 63 && row_groups_per_range > 0, "invalid run")?;
        let mut offset = input.read_varint()?;
        let mut columns = Vec::with_capacity((COLUMN_COUNT + row_groups_per_range) * count);
        for _ in 0..COLUMN_COUNT {
            read_packed(&mut input, count, &mut columns)?;
        }
        read_packed(&mut input, row_groups_per_range * count, &mut columns)?;
        let checksum_offset = self.payload.len() - input.0.len();
        let checksums = input.0.split_off(..4 * count).ok_or(TRUNCATED)?;
        let row_counts = columns[COLUMN_COUNT * count..].chunks_exact(row_groups_per_range);
        let (mut row, mut cell) = (self.rows.start, self.order_bounds.min >> cell_bits);
        let mut ranges = Vec::with_capacity(count);
        for (index, (checksum, row_counts)) in
            std::iter::zip(checksums.as_chunks().0, row_counts).enumerate()
        {
            let get_value = |column: usize| columns[column * count + index];
            let mut take_bytes = |column| input.0.split_off(..get_value(column) as usize);
            let bytes = ByteRange {
                offset: offset.wrapping_add_signed(get_value(PADDING_COLUMN)),
                length: get_value(LENGTH_COLUMN) as u32,
                checksum: u32::from_le_bytes(*checksum),
            };
            let add_rows = |row: u64, count: &i64| row.wrapping_add_signed(*count);
            let rows = row..row_counts.iter().fold(row, add_rows);
            ensure_valid(!rows.is_empty(), "range without rows")?;
            let first_cell = cell.wrapping_add(get_value(GAP_COLUMN));
            cell = first_cell.wrapping_add(get_value(SPAN_COLUMN));
            (offset, row) = (bytes.end(), rows.end);
            ranges.push(RunRange {
                rows,
                order_bounds: match self.order_bounds.has_nulls {
                    true => OrderBounds::ALL_NULL,
                    false => convert_cells(first_cell, cell, cell_bits),
                },
                index,
                bytes,
                chunk_ranges: take_bytes(LAYOUT_COLUMN).ok_or(TRUNCATED)?,
                sums: take_bytes(SUMS_COLUMN).ok_or(TRUNCATED)?,
            });
        }
        ensure_valid(row == self.rows.end, "row counts do not match their run")?;
        Ok(DecodedRun {
            file_id: self.file_id,
            cell_bits,
            ranges,
            checksum_offset,
            row_groups_per_range,
            columns,
        })
    }
}

fn convert_cells(first_cell: i64, last_cell: i64, cell_bits: u8) -> OrderBounds {
    OrderBounds {
        min: first_cell << cell_bits,
        max: last_cell << cell_bits | ((1 << cell_bits) - 1),
        has_nulls: false,
    }
}

impl DecodedRun<'_> {
    pub fn build_entry(&self, range: &RunRange) -> Entry {
        let mut group = SmallRowGroup {
            first_row: range.rows.start,
            row_count: range.rows.end - range.rows.start,
            range: range.bytes,
            chunk_ranges: Bytes::copy_from_slice(range.chunk_ranges),
        };
        if self.row_groups_per_range > 1 {
            let start = COLUMN_COUNT * self.ranges.len() + range.index * self.row_groups_per_range;
            let row_counts = &self.columns[start..start + self.row_groups_per_range];
            group.set_row_groups(row_counts.iter().map(|count| *count as u64));
        }
        Entry {
            file_id: self.file_id,
            rows: range.rows.clone().into(),
            location: Location::RowGroup(group),
            order_bounds: range.order_bounds,
            has_exact_bounds: self.cell_bits == 0,
            sums: Bytes::copy_from_slice(range.sums),
            covering_rows: Bytes::new(),
        }
    }
}

/// The fields of the previous run that the next header is encoded against.
#[derive(Default)]
struct PreviousRun {
    file_id: FileId,
    end_row: u64,
    order_max: u64,
}

pub(crate) fn write_runs<'a>(output: &mut Vec<u8>, runs: impl Iterator<Item = &'a Run>) {
    let mut previous = PreviousRun::default();
    for run in runs {
        let bounds = run.order_bounds;
        output.write_flagged(run.range_count as u64, bounds.has_values());
        output.write_difference(run.file_id, previous.file_id);
        output.write_difference(run.rows.start, previous.end_row);
        output.write_varint(run.rows.end - run.rows.start);
        (previous.file_id, previous.end_row) = (run.file_id, run.rows.end);
        if bounds.has_values() {
            output.write_difference(bounds.min as u64, previous.order_max);
            output.write_varint(bounds.max.abs_diff(bounds.min));
            previous.order_max = bounds.max as u64;
        }
        output.write_bytes(&run.payload);
    }
}

/// Passes each run to `consume` with an empty payload, followed by its stored one.
pub(crate) fn read_runs(
    input: &mut Decoder,
    run_count: u64,
    mut consume: impl FnMut(Run, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut previous = PreviousRun::default();
    for _ in 0..run_count {
        let (range_count, has_values) = input.read_flagged()?;
        previous.file_id = input.read_difference(previous.file_id)?;
        let first_row = input.read_difference(previous.end_row)?;
        previous.end_row = first_row.wrapping_add(input.read_varint()?);
        ensure_valid(
            (1..=MAX_RANGE_COUNT as u64).contains(&range_count) && first_row < previous.end_row,
            "invalid run header",
        )?;
        let mut order_bounds = OrderBounds::ALL_NULL;
        if has_values {
            let min = input.read_difference(previous.order_max)?;
            previous.order_max = min.wrapping_add(input.read_varint()?);
            order_bounds = convert_cells(min as i64, previous.order_max as i64, 0);
        }
        let run = Run {
            file_id: previous.file_id,
            rows: first_row..previous.end_row,
            order_bounds,
            range_count: range_count as usize,
            payload: Bytes::new(),
        };
        consume(run, input.read_bytes()?)?;
    }
    Ok(())
}

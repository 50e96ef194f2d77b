//! Decides which entries become runs, and how coarse those are.
//!
//! The first and the last of a key's consecutive row groups stay entries. So the bounds of a whole
//! history are exact, and a run has only whole row groups. `journal/design/run-encoding.md` has the
//! measurements.

use crc32fast::Hasher;
use lakeseek_types::{Entry, Location, OrderBounds, Sums};

use crate::entry_codec::{StoredEntry, get_first_row};
use crate::error::Result;
use crate::key_records::{Deletes, KeyRecords};
use crate::merge::Floor;
use crate::run::{MAX_RANGE_COUNT, Run, get_row_group};

pub const MAX_ROW_GROUPS_PER_RANGE: u8 = 8;
/// A shorter run would save less than its header takes.
pub(crate) const MIN_RUN_ROW_GROUP_COUNT: usize = 4;
/// A range spans at least this many cells, so rounding adds a range to about 1% of time windows.
const MIN_CELLS_PER_RANGE: u64 = 64;
/// Column boundaries take four times the bytes of the rest of a range. They stay in row groups that
/// are larger than those of the serving layout, or have wide rows.
const MAX_UNDIVIDED_BYTES: u64 = 32 << 10;
const MAX_UNDIVIDED_ROW_BYTES: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunOptions {
    /// How many row groups share a checksum and order bounds, and so are read together. From 1 to
    /// [`MAX_ROW_GROUPS_PER_RANGE`].
    pub row_groups_per_range: u8,
}

impl Default for RunOptions {
    fn default() -> Self {
        Self {
            row_groups_per_range: 1,
        }
    }
}

/// Replaces entries of the segments that satisfy `is_converted` by runs.
pub(crate) fn form_runs(
    records: &mut KeyRecords,
    options: RunOptions,
    is_converted: impl Fn(usize) -> bool,
) {
    let is_candidate = |(index, StoredEntry { entry, is_paged }): &mut (usize, StoredEntry)| {
        is_converted(*index)
            && !*is_paged
            && entry.has_exact_bounds
            && entry.covering_rows.is_empty()
            && entry.rows.runs().len() == 1
    };
    let candidates = records.entries.extract_if(.., is_candidate);
    let mut candidates = Vec::from_iter(candidates.map(|(index, stored)| (index, stored.entry)));
    candidates.sort_by_cached_key(|(_, entry)| (entry.file_id, get_first_row(entry)));
    let mut candidates = candidates.into_iter().peekable();
    while let Some((segment_index, first)) = candidates.next() {
        // Every segment with entries of a file has its record.
        let mut sequence = vec![first];
        while let Some((_, entry)) =
            candidates.next_if(|(_, next)| are_consecutive(&sequence[sequence.len() - 1], next))
        {
            sequence.push(entry);
        }
        let runs = extract_runs(&mut sequence, options).into_iter();
        records.runs.extend(runs.map(|run| (segment_index, run)));
        let entries = sequence.into_iter().map(StoredEntry::from);
        records
            .entries
            .extend(entries.map(|stored| (segment_index, stored)));
    }
}

/// Returns whether `left` ends one row group, `right` starts the next one, and they are sorted.
fn are_consecutive(left: &Entry, right: &Entry) -> bool {
    let (left_group, right_group) = (get_row_group(left), get_row_group(right));
    let (left_bounds, right_bounds) = (left.order_bounds, right.order_bounds);
    let is_sorted = match left_bounds.has_nulls || right_bounds.has_nulls {
        true => [left_bounds, right_bounds] == [OrderBounds::ALL_NULL; 2],
        false => {
            left_bounds.has_values()
                && right_bounds.has_values()
                && left_bounds.max <= right_bounds.min
        }
    };
    let boundary = right_group.first_row;
    left.file_id == right.file_id
        && left_group.first_row.checked_add(left_group.row_count) == Some(boundary)
        && left.rows.runs()[0].end == boundary
        && right.rows.runs()[0].start == boundary
        && is_sorted
}

/// Moves the inner entries of a consecutive `sequence` into runs.
fn extract_runs(sequence: &mut Vec<Entry>, options: RunOptions) -> Vec<Run> {
    let inner_count = sequence.len().saturating_sub(2);
    if inner_count < MIN_RUN_ROW_GROUP_COUNT {
        return Vec::new();
    }
    let inner_entries = &mut sequence[1..=inner_count];
    inner_entries.iter_mut().for_each(drop_minor_boundaries);
    let group_count = match can_share_ranges(inner_entries) {
        true => usize::from(options.row_groups_per_range).clamp(1, inner_count),
        false => 1,
    };
    let mut ranges = Vec::from_iter(sequence.drain(1..=inner_count / group_count * group_count));
    if group_count > 1 {
        ranges = Vec::from_iter(ranges.chunks(group_count).map(combine_row_groups));
    }
    let neighbors = [&sequence[0]]
        .into_iter()
        .chain(&ranges)
        .chain([&sequence[1]]);
    let bounds = Vec::from_iter(neighbors.map(|entry| entry.order_bounds));
    let run_length = ranges
        .len()
        .div_ceil(ranges.len().div_ceil(MAX_RANGE_COUNT));
    let encode_run = |(run_index, entries): (usize, &[Entry])| {
        let bounds = &bounds[run_index * run_length..][..entries.len() + 2];
        Run::encode(entries, choose_cell_bits(bounds))
    };
    Vec::from_iter(ranges.chunks(run_length).enumerate().map(encode_run))
}

fn drop_minor_boundaries(entry: &mut Entry) {
    if let Location::RowGroup(group) = &mut entry.location
        && group.count_boundary_bytes() > 0
        && u64::from(group.range.length)
            <= MAX_UNDIVIDED_BYTES.min(MAX_UNDIVIDED_ROW_BYTES.saturating_mul(group.row_count))
    {
        group.set_boundaries(&[]);
    }
}

/// Returns whether a decoder can find the row groups of `entries` from their row counts alone.
fn can_share_ranges(entries: &[Entry]) -> bool {
    let mut offset = get_row_group(&entries[0]).range.offset;
    entries.iter().map(get_row_group).all(|group| {
        std::mem::replace(&mut offset, group.range.end()) == group.range.offset
            && group.chunk_ranges.is_empty()
            && group.range.length <= u32::MAX / u32::from(MAX_ROW_GROUPS_PER_RANGE)
    })
}

fn combine_row_groups(entries: &[Entry]) -> Entry {
    let mut group = get_row_group(&entries[0]).clone();
    let mut hasher = Hasher::new_with_initial(group.range.checksum);
    for other in entries[1..].iter().map(get_row_group) {
        let length = other.range.length;
        hasher.combine(&Hasher::new_with_initial_len(
            other.range.checksum,
            length.into(),
        ));
        group.range.length += length;
        group.row_count += other.row_count;
    }
    group.range.checksum = hasher.finalize();
    group.set_row_groups(entries.iter().map(|entry| entry.location.row_count()));
    let rows = group.first_row..group.first_row + group.row_count;
    let bounds = entries.iter().map(|entry| entry.order_bounds);
    Entry {
        rows: rows.into(),
        order_bounds: bounds.fold(OrderBounds::EMPTY, OrderBounds::union),
        sums: add_sums(entries).unwrap_or_default().encode(),
        ..Entry::new(entries[0].file_id, Location::RowGroup(group))
    }
}

/// Returns `None` unless all `entries` have sums of the same columns.
fn add_sums(entries: &[Entry]) -> Option<Sums> {
    let mut total = Sums::decode(&entries[0].sums)?;
    for entry in &entries[1..] {
        let sums = Sums::decode(&entry.sums)?;
        (sums.column_count() == total.column_count()).then(|| total.add_sums(&sums))?;
    }
    Some(total)
}

/// `bounds` are those of a run's ranges, between those of its two neighbors.
fn choose_cell_bits(bounds: &[OrderBounds]) -> u8 {
    // With rounded bounds, a page could not tell whether the next range has its last value too.
    if !bounds[0].has_values() || bounds.windows(2).any(|pair| pair[0].max == pair[1].min) {
        return 0;
    }
    // A low quantile, so that long pauses do not coarsen the bounds of the other ranges.
    let distances = bounds[1..].windows(2);
    let mut distances = Vec::from_iter(distances.map(|pair| pair[1].min.abs_diff(pair[0].min)));
    let rank = distances.len() / 8;
    let distance = *distances.select_nth_unstable(rank).1;
    (distance / MIN_CELLS_PER_RANGE)
        .checked_ilog2()
        .unwrap_or(0) as u8
}

/// Applies `deletes` and the live columns of `floor` to `run`. Returns the runs of the ranges that
/// keep all their rows, and the entries of those that keep some. No remaining bound changes.
pub(crate) fn rewrite_run(
    run: &Run,
    deletes: &Deletes,
    floor: Floor,
) -> Result<(Vec<Run>, Vec<Entry>)> {
    let decoded = run.decode()?;
    let cell_bits = decoded.cell_bits * u8::from(!floor.live_columns.lacks_order_column);
    let (mut runs, mut whole_entries, mut partial_entries) = (Vec::new(), Vec::new(), Vec::new());
    let mut finish_run = |entries: &mut Vec<Entry>| {
        runs.extend((!entries.is_empty()).then(|| Run::encode(entries, cell_bits)));
        entries.clear();
    };
    for range in &decoded.ranges {
        let mut entry = decoded.build_entry(range);
        floor.live_columns.clear_run_entry(&mut entry);
        deletes.remove_deleted_rows(&mut entry, floor.version);
        if entry.rows.runs() == std::slice::from_ref(&range.rows) {
            whole_entries.push(entry);
        } else {
            finish_run(&mut whole_entries);
            partial_entries.extend((!entry.rows.is_empty()).then_some(entry));
        }
    }
    finish_run(&mut whole_entries);
    Ok((runs, partial_entries))
}

//! Divides the decoding of a lookup into tasks, each of which can run once its own bytes are there.
//!
//! Row groups that are read whole form runs. A run is one task, which decodes each column of all its
//! entries into one array. A row group that is read by page is a task per column, and the task that
//! ends last assembles the batch. Row positions identify a key's rows, so the key column's task may
//! be omitted; whenever it runs, the key is checked. So may the order column's, if the entry's bounds
//! are one value.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use arrow::array::{
    ArrayRef, BinaryArray, Date32Array, Decimal128Array, FixedSizeBinaryArray, Int32Array,
    Int64Array, RecordBatch, RecordBatchOptions, StringArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use lakeseek_parquet::{
    DecodeError, GrowthBudget, RowDecoder, RowFilter, RowPart, decode_with_budget,
};
use lakeseek_source::SchemaError;
use lakeseek_storage::ReadRequest;
use lakeseek_types::{ByteRange, Entry, Key, Location, ProbeHit};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::error::{ErrorCode, LookupError, Result};
use crate::fetch::HitIndex;
use crate::memory::{LookupMemory, RoundSize, TransientMemory};
use crate::page_filter::PageFilter;
use crate::plan::FilePlan;
use crate::prepare::PreparedLookup;

/// Decoding a value takes about as long as decompressing this many bytes.
const WORK_BYTES_PER_VALUE: u64 = 8;
/// The decoded size of a small row group is only estimated, and is checked after each run.
const MAX_RUN_LENGTH: usize = 8;

pub(crate) struct DecodeTask {
    run: Arc<EntryRun>,
    /// An index in `FilePlan::column_decoders`, or `None` for all columns.
    column: Option<usize>,
    /// One for each entry if the task has all columns.
    ranges: SmallVec<[ByteRange; 4]>,
    /// The bytes of each range, once it has arrived.
    buffers: SmallVec<[Bytes; 4]>,
    missing_buffer_count: usize,
    pub size: RoundSize,
    /// A number of bytes to which the task's CPU time is about proportional.
    pub work_bytes: u64,
}

/// Consecutive entries of one key that become one batch.
struct EntryRun {
    lookup: Arc<PreparedLookup>,
    history: usize,
    /// The index of each hit, and the plan of its file.
    entries: SmallVec<[(usize, Arc<FilePlan>); 4]>,
    /// Among the runs of one fetch.
    position: usize,
    /// That of the first entry.
    file_plan: Arc<FilePlan>,
    columns: Mutex<DecodedColumns>,
    memory: Arc<RunMemory>,
}

/// What the tasks of one run have allocated.
pub(crate) struct RunMemory {
    charge: TransientMemory,
    refusal: OnceLock<LookupError>,
}

impl GrowthBudget for RunMemory {
    fn try_add_bytes(&self, byte_count: usize) -> bool {
        let result = self.charge.add_bytes(byte_count);
        result.map_err(|error| self.refusal.set(error)).is_ok()
    }
}

struct DecodedColumns {
    arrays: Vec<Option<ArrayRef>>,
    pending_count: usize,
}

/// The rows of a run that the lookup asks for.
pub(crate) struct DecodedRun {
    pub position: usize,
    pub history: usize,
    pub batch: RecordBatch,
    pub byte_count: usize,
    /// Covers `batch` until its consumer does.
    pub memory: Arc<RunMemory>,
}

/// Returns the tasks of `hits`. A lookup whose whole row groups have at most `max_deferred_bytes` gets
/// the longest runs. A larger one gets shorter runs, which it decodes while it waits for the others.
pub(crate) fn plan_tasks(
    lookup: &Arc<PreparedLookup>,
    memory: &LookupMemory,
    mut hits: &[HitIndex],
    max_deferred_bytes: u64,
) -> Result<Vec<DecodeTask>> {
    let get_length = |index: &HitIndex| get_whole_length(&index.get_hit(lookup).entry);
    let total_bytes: u64 = hits.iter().filter_map(get_length).sum();
    let max_run_bytes = max_deferred_bytes.saturating_pow(2) / total_bytes.max(1);
    let (mut tasks, mut position) = (Vec::with_capacity(1), 0);
    while let Some(first) = hits.first() {
        let ProbeHit { file, entry } = first.get_hit(lookup);
        let file_plan = lookup.plan.plan_file(file)?;
        let mut entries = SmallVec::<[_; 4]>::new();
        entries.push((first.hit, file_plan.clone()));
        let mut run_bytes = get_length(first);
        for index in hits[1..].iter().take(MAX_RUN_LENGTH - 1) {
            let other = &index.get_hit(lookup).file;
            run_bytes = run_bytes
                .zip(get_length(index))
                .map(|(sum, added)| sum + added);
            if run_bytes.is_none_or(|byte_count| byte_count > max_run_bytes)
                || index.history != first.history
                || file_plan.uses_partition && other.partition_values != file.partition_values
            {
                break;
            }
            let other_plan = match other.physical_schema == file.physical_schema {
                true => file_plan.clone(),
                false => lookup.plan.plan_file(other)?,
            };
            if !file_plan.decoder.is_compatible(&other_plan.decoder) {
                break;
            }
            entries.push((index.hit, other_plan));
        }
        (hits, position) = (&hits[entries.len()..], position + 1);
        let is_paged = get_whole_length(entry).is_none();
        let column_count = usize::from(is_paged) * file_plan.column_decoders.len();
        let run = Arc::new(EntryRun {
            lookup: lookup.clone(),
            history: first.history,
            entries,
            position: position - 1,
            file_plan,
            columns: Mutex::new(DecodedColumns {
                arrays: vec![None; column_count],
                pending_count: column_count,
            }),
            memory: Arc::new(RunMemory {
                charge: memory.create_transient(),
                refusal: OnceLock::new(),
            }),
        });
        match column_count {
            0 => tasks.push(DecodeTask::new(run, None)),
            _ => tasks
                .extend((0..column_count).map(|index| DecodeTask::new(run.clone(), Some(index)))),
        }
    }
    Ok(tasks)
}

/// Returns the length of the entry's row group, if that is read whole.
fn get_whole_length(entry: &Entry) -> Option<u64> {
    match &entry.location {
        Location::RowGroup(group) => Some(group.range.length.into()),
        Location::Pages(_) => None,
    }
}

impl DecodeTask {
    fn new(run: Arc<EntryRun>, column: Option<usize>) -> Self {
        let (mut ranges, mut size) = (SmallVec::<[ByteRange; 4]>::new(), RoundSize::default());
        let decoder = run.get_decoder(column);
        for ProbeHit { entry, .. } in run.list_hits() {
            let decoded_size = decoder.estimate_decoded_size(&entry.location, &entry.rows);
            size.row_bytes = size.row_bytes.saturating_add(decoded_size.batch_bytes);
            size.buffer_bytes = size.buffer_bytes.max(decoded_size.buffer_bytes);
            decoder.append_ranges(&entry.location, &entry.rows, &mut ranges);
        }
        size.read_bytes = ranges.iter().map(|range| u64::from(range.length)).sum();
        let column_count = column.map_or(run.file_plan.column_decoders.len(), |_| 1);
        let value_count = run.count_rows() * column_count as u64;
        // Long values that compress well are bound by copying.
        let value_bytes = (size.row_bytes / 4).max(value_count * WORK_BYTES_PER_VALUE);
        Self {
            run,
            column,
            buffers: smallvec::smallvec![Bytes::new(); ranges.len()],
            missing_buffer_count: ranges.len(),
            ranges,
            size,
            work_bytes: size.read_bytes + value_bytes,
        }
    }

    pub fn list_requests(&self) -> impl ExactSizeIterator<Item = ReadRequest> {
        self.ranges.iter().enumerate().map(|(index, &range)| {
            let hit = self.run.get_hit(self.column.map_or(index, |_| 0));
            let url = hit.file.path.clone();
            ReadRequest { url, range }
        })
    }

    pub fn get_run_position(&self) -> usize {
        self.run.position
    }

    /// Returns whether the task only checks values that the index implies.
    pub fn is_optional(&self) -> bool {
        let Some(stored_index) = self.column.filter(|_| !self.run.is_joint()) else {
            return false;
        };
        let bounds = &self.run.get_hit(0).entry.order_bounds;
        let has_one_order_value = bounds.min == bounds.max && !bounds.has_nulls;
        self.run.file_plan.implied_columns.iter().any(|column| {
            column.stored_index == stored_index
                && (self.run.lookup.plan.is_key_column(column.decoded_index) || has_one_order_value)
        })
    }

    /// Makes an optional task, for which nothing has arrived, do without its ranges.
    pub fn omit_ranges(&mut self) {
        self.ranges.clear();
        self.buffers.clear();
        self.missing_buffer_count = 0;
        self.work_bytes -= std::mem::take(&mut self.size.read_bytes);
    }

    pub fn set_buffer(&mut self, range_index: usize, bytes: Bytes) {
        self.buffers[range_index] = bytes;
        self.missing_buffer_count -= 1;
    }

    pub fn is_ready(&self) -> bool {
        self.missing_buffer_count == 0
    }

    /// Decodes the buffers and frees them. Returns the run if this was its last task.
    pub fn run(self) -> Result<Option<DecodedRun>> {
        let memory = &self.run.memory;
        let batch = decode_with_budget(memory.clone(), || {
            self.decode_verified().map_err(|error| {
                if let Some(refusal) = memory.refusal.get() {
                    return refusal.clone();
                }
                // The bytes have the checksum that they had when they were indexed, so a retry cannot help.
                let code = match error.is::<DecodeError>() || error.is::<SchemaError>() {
                    true => ErrorCode::UnreadableFile,
                    false => ErrorCode::DataMismatch,
                };
                code.with_message(format_args!("{}: {error}", self.find_failed_path()))
            })
        })?;
        let Some(batch) = batch else { return Ok(None) };
        let batch = match self.run.is_within_page() || self.get_filter_column().is_some() {
            true => batch,
            false => self.run.lookup.keep_page_rows(batch)?,
        };
        let byte_count = batch.get_array_memory_size();
        memory.charge.resize(byte_count)?;
        Ok(Some(DecodedRun {
            position: self.run.position,
            history: self.run.history,
            batch,
            byte_count,
            memory: memory.clone(),
        }))
    }

    /// Decodes the entries one by one, up to the first that fails.
    #[cold]
    fn find_failed_path(&self) -> &str {
        let last_index = self.run.entries.len() - 1;
        let index = (0..last_index).find(|&index| self.decode_entries(index..index + 1).is_err());
        &self.run.get_hit(index.unwrap_or(last_index)).file.path
    }

    /// Returns the stored order column, if the decoder can select the page's rows by it.
    fn get_filter_column(&self) -> Option<usize> {
        let column = self.run.file_plan.stored_order_index;
        let may_drop_rows = || !self.run.is_within_page() || self.run.exceeds_limit();
        column.filter(|_| self.column.is_none() && may_drop_rows())
    }

    /// Decodes all columns of the run's entries at `indexes`.
    fn decode_entries(&self, indexes: Range<usize>) -> anyhow::Result<RecordBatch> {
        let (run, decoder) = (&*self.run, &self.run.file_plan.decoder);
        let parts: SmallVec<[_; MAX_RUN_LENGTH]> = indexes
            .clone()
            .map(|index| {
                let entry = &run.get_hit(index).entry;
                RowPart {
                    decoder: &run.entries[index].1.decoder,
                    location: &entry.location,
                    rows: &entry.rows,
                    buffers: self.buffers.get(index..=index).unwrap_or_default(),
                }
            })
            .collect();
        let bounds: SmallVec<[_; MAX_RUN_LENGTH]> = indexes
            .map(|index| run.get_hit(index).entry.order_bounds)
            .collect();
        let filter = self.get_filter_column().map(|column| PageFilter {
            page: run.lookup.page,
            column,
            bounds: &bounds,
        });
        let filter = filter.as_ref().map(|filter| filter as &dyn RowFilter);
        run.project_with_key(&decoder.decode_parts(&parts, filter)?)
    }

    fn decode_verified(&self) -> anyhow::Result<Option<RecordBatch>> {
        let run = &*self.run;
        let Some(column) = self.column else {
            return self.decode_entries(0..run.entries.len()).map(Some);
        };
        let (decoder, entry) = (run.get_decoder(self.column), &run.get_hit(0).entry);
        let decode_buffers = || decoder.decode(&entry.location, &entry.rows, &self.buffers);
        let array = match self.is_optional() && self.ranges.is_empty() {
            true => None,
            false => Some(decode_buffers()?.remove_column(0)),
        };
        let mut columns = run.columns.lock();
        columns.arrays[column] = array;
        columns.pending_count -= 1;
        if columns.pending_count > 0 {
            return Ok(None);
        }
        let arrays = std::mem::take(&mut columns.arrays);
        run.assemble_columns(arrays).map(Some)
    }
}

impl EntryRun {
    fn get_hit(&self, index: usize) -> &ProbeHit {
        &self.lookup.histories[self.history].hits[self.entries[index].0]
    }

    fn list_hits(&self) -> impl Iterator<Item = &ProbeHit> {
        (0..self.entries.len()).map(|index| self.get_hit(index))
    }

    fn count_rows(&self) -> u64 {
        let counts = self.list_hits().map(|hit| hit.entry.rows.row_count());
        counts.sum()
    }

    fn get_key(&self) -> &Key {
        &self.lookup.histories[self.history].key
    }

    fn get_decoder(&self, column: Option<usize>) -> &RowDecoder {
        column.map_or(&self.file_plan.decoder, |column| {
            &self.file_plan.column_decoders[column]
        })
    }

    /// `arrays` has each stored column, or `None` for an implied one that was not read.
    fn assemble_columns(&self, arrays: Vec<Option<ArrayRef>>) -> anyhow::Result<RecordBatch> {
        let (ProbeHit { file, entry }, plan) = (self.get_hit(0), &self.lookup.plan);
        let row_count = entry.rows.row_count() as usize;
        let build_batch = |schema: SchemaRef, arrays| {
            let options = RecordBatchOptions::new().with_row_count(Some(row_count));
            RecordBatch::try_new_with_options(schema, arrays, &options)
        };
        let implied_columns = self.file_plan.implied_columns.iter().enumerate();
        let omitted: SmallVec<[_; 2]> = implied_columns
            .filter(|(_, column)| arrays[column.stored_index].is_none())
            .collect();
        let mask: usize = omitted.iter().map(|(bit, _)| 1 << bit).sum();
        let arrays = arrays.into_iter().flatten().collect();
        let Some(partial) = mask
            .checked_sub(1)
            .map(|index| &self.file_plan.partial_plans[index])
        else {
            let stored = build_batch(self.file_plan.decoder.arrow_schema(), arrays)?;
            return self.project_with_key(&stored);
        };
        let stored = build_batch(partial.stored_schema.clone(), arrays)?;
        let (_, mut columns, _) = partial
            .projection
            .apply(&stored, &file.partition_values)?
            .into_parts();
        for (_, column) in omitted {
            let data_type = plan.decoded_schema.field(column.decoded_index).data_type();
            let array = match plan.find_key_part(self.get_key(), column.decoded_index) {
                Some(part) => repeat_key(&part, data_type, row_count)
                    .with_context(|| format!("the key is not a value of type {data_type}"))?,
                None => repeat_order_value(entry.order_bounds.min, data_type, row_count)?,
            };
            columns.insert(column.decoded_index, array);
        }
        self.check_key(build_batch(plan.decoded_schema.clone(), columns)?)
    }

    fn project_with_key(&self, stored: &RecordBatch) -> anyhow::Result<RecordBatch> {
        let partition_values = &self.get_hit(0).file.partition_values;
        self.check_key(self.file_plan.projection.apply(stored, partition_values)?)
    }

    /// The decoder has checked that it found every row that the index lists.
    fn check_key(&self, batch: RecordBatch) -> anyhow::Result<RecordBatch> {
        ensure!(
            self.is_joint() || self.lookup.plan.has_only_key(&batch, self.get_key())?,
            "a row that the index lists has another key"
        );
        Ok(batch)
    }

    fn is_joint(&self) -> bool {
        self.history < self.lookup.joint_history_count
    }

    /// Returns whether one entry has more rows than the page.
    fn exceeds_limit(&self) -> bool {
        let limit = self.lookup.page.get_countable_limit();
        let has_more_rows = |limit| {
            self.list_hits()
                .any(|hit| hit.entry.rows.row_count() > limit)
        };
        !self.is_joint() && limit.is_some_and(has_more_rows)
    }

    fn is_within_page(&self) -> bool {
        self.is_joint()
            || self
                .list_hits()
                .all(|hit| self.lookup.page.covers(&hit.entry.order_bounds))
    }
}

/// `value` is in the unit of `data_type`.
fn repeat_order_value(
    value: i64,
    data_type: &DataType,
    row_count: usize,
) -> anyhow::Result<ArrayRef> {
    Ok(cast(&Int64Array::from_value(value, row_count), data_type)?)
}

/// Returns `row_count` copies of `key`, or `None` if it is not a value of `data_type`.
pub(crate) fn repeat_key(key: &Key, data_type: &DataType, row_count: usize) -> Option<ArrayRef> {
    let bytes = key.as_bytes();
    let integer = bytes.try_into().ok().map(i64::from_le_bytes);
    let short_integer = integer.and_then(|value| i32::try_from(value).ok());
    let values = std::iter::repeat_n(bytes, row_count);
    // Offsets have 32 bits.
    i32::try_from(bytes.len().checked_mul(row_count)?).ok()?;
    Some(match *data_type {
        DataType::Int32 => Arc::new(Int32Array::from_value(short_integer?, row_count)),
        DataType::Date32 => Arc::new(Date32Array::from_value(short_integer?, row_count)),
        DataType::Int64 => Arc::new(Int64Array::from_value(integer?, row_count)),
        DataType::Binary => Arc::new(BinaryArray::from_iter_values(values)),
        DataType::Utf8 => {
            Arc::new(StringArray::try_from_binary(BinaryArray::from_iter_values(values)).ok()?)
        }
        DataType::FixedSizeBinary(length) if length as usize == bytes.len() => {
            Arc::new(FixedSizeBinaryArray::try_from_iter(values).ok()?)
        }
        DataType::Decimal128(..) => {
            let array = Decimal128Array::from_value(key.to_decimal()?, row_count);
            Arc::new(array.with_data_type(data_type.clone()))
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::Array;
    use arrow::datatypes::TimeUnit;
    use lakeseek_types::{KeyColumns, read_order_values};

    use super::*;

    #[test]
    fn a_repeated_key_is_the_key_in_every_key_type() {
        let cases = [
            (DataType::Int32, Key::from_i64(-7)),
            (DataType::Date32, Key::from_i64(17_000)),
            (DataType::Int64, Key::from_i64(i64::MIN)),
            (DataType::Binary, Key::from_bytes(b"\xff")),
            (DataType::Utf8, Key::from_bytes(b"")),
            (DataType::FixedSizeBinary(2), Key::from_bytes(b"ab")),
            (DataType::Decimal128(20, 2), Key::from_decimal(-129)),
        ];
        for (data_type, key) in cases {
            let array = repeat_key(&key, &data_type, 3).unwrap();
            assert_eq!((array.data_type(), array.len()), (&data_type, 3));
            assert!(KeyColumns::new([&array]).unwrap().contains_only(&key));
        }
        assert!(repeat_key(&Key::from_i64(1 << 40), &DataType::Int32, 1).is_none());
    }

    #[test]
    fn a_repeated_order_value_is_the_value_in_every_order_type() {
        for data_type in [
            DataType::Int32,
            DataType::Date32,
            DataType::Int64,
            DataType::Time64(TimeUnit::Microsecond),
            DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            DataType::Timestamp(TimeUnit::Nanosecond, None),
        ] {
            let array = repeat_order_value(17_001, &data_type, 2).unwrap();
            assert_eq!(array.data_type(), &data_type);
            assert_eq!(read_order_values(&array).unwrap().values(), &[17_001; 2]);
        }
    }
}

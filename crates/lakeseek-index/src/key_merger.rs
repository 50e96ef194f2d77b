//! Combines the encoded records of the keys at one position, for the builder and for merges.
//!
//! Entries are copied without being decoded, unless their key has other records too. Runs are
//! copied unless they lose rows or values.

use std::ops::Range;

use lakeseek_types::FileId;

use crate::codec::{Decoder, Encoder, find_subslice_range};
use crate::entry_codec::{EncodedEntry, EntryCodec, get_first_row};
use crate::error::{Result, ensure_valid};
use crate::key_records::{KeyRecords, for_each_group, write_groups};
use crate::merge::Floor;
use crate::metadata::FORMAT_VERSION;
use crate::position::Position;
use crate::run::Run;
use crate::run_formation::{MIN_RUN_ROW_GROUP_COUNT, RunOptions, form_runs, rewrite_run};
use crate::segment::Segment;
use crate::shared_directory::is_directory_entry;
use crate::writer::SegmentWriter;

/// Lets the decoder and `copy_range` read whole words at the end of the last record.
const PADDING_BYTES: usize = 64;

/// The ranges are within `KeyMerger::bytes`. Successive records with equal keys share one copy.
struct InputRecord {
    input_index: usize,
    key: Range<usize>,
    body: Range<usize>,
}

#[derive(Default)]
pub(crate) struct KeyMerger<'a> {
    bytes: Vec<u8>,
    records: Vec<InputRecord>,
    bodies: BodyMerger<'a>,
}

impl<'a> KeyMerger<'a> {
    /// Records are numbered by their index in `inputs`.
    pub fn new(inputs: &'a [Segment], floor: Option<Floor<'a>>, runs: Option<RunOptions>) -> Self {
        let advance = |count: &mut usize, input: &Segment| {
            Some(std::mem::replace(
                count,
                *count + input.value_objects().len(),
            ))
        };
        Self {
            bodies: BodyMerger {
                inputs,
                first_object_indexes: inputs.iter().scan(0, advance).collect(),
                floor,
                runs,
                ..BodyMerger::default()
            },
            ..Self::default()
        }
    }

    /// `key` and `body` are ranges of `buffer`.
    #[inline(always)]
    pub fn add_record(
        &mut self,
        input_index: usize,
        buffer: &[u8],
        key: Range<usize>,
        body: Range<usize>,
    ) {
        let key = match self.records.last() {
            Some(last) if are_keys_equal(&self.bytes[last.key.clone()], &buffer[key.clone()]) => {
                last.key.clone()
            }
            _ => {
                let key_start = self.bytes.len();
                self.bytes.copy_range(buffer, key);
                key_start..self.bytes.len()
            }
        };
        let body_start = self.bytes.len();
        self.bytes.copy_range(buffer, body);
        self.records.push(InputRecord {
            input_index,
            key,
            body: body_start..self.bytes.len(),
        });
    }

    /// Writes and clears the added records, whose keys are all at `position`. Calls
    /// `record_reference` with the input index, the file id and the result of `get_directory_row` of
    /// each entry that it writes.
    pub fn write_keys(
        &mut self,
        writer: &mut SegmentWriter<impl std::io::Write>,
        position: Position,
        mut record_reference: impl FnMut(usize, FileId, Option<u64>),
    ) -> Result<()> {
        self.bytes.extend_from_slice(&[0; PADDING_BYTES]);
        let get_key = |record: &InputRecord| &self.bytes[record.key.clone()];
        let has_one_key = self
            .records
            .last()
            .is_none_or(|last| last.key == self.records[0].key);
        if !has_one_key {
            self.records.sort_by_key(get_key);
        }
        for records in self
            .records
            .chunk_by(|left, right| has_one_key || get_key(left) == get_key(right))
        {
            if let Some(body) =
                self.bodies
                    .merge_bodies(&self.bytes, records, &mut record_reference)?
            {
                writer.write_key(position, get_key(&records[0]), body)?;
            }
        }
        self.bytes.clear();
        self.records.clear();
        Ok(())
    }
}

/// Compares integer keys without a call of `memcmp`.
#[inline]
pub(crate) fn are_keys_equal(left: &[u8], right: &[u8]) -> bool {
    match (left.as_array::<8>(), right.as_array::<8>()) {
        (Some(left), Some(right)) => left == right,
        _ => left == right,
    }
}

/// The encoded records of one key.
pub(crate) struct Body<'a> {
    pub bytes: &'a [u8],
    /// Includes block addresses.
    pub entry_count: usize,
    pub delete_count: usize,
}

impl<'a> Body<'a> {
    /// `bytes` is the encoding of `records`.
    pub fn new(bytes: &'a [u8], records: &KeyRecords) -> Self {
        Self {
            bytes,
            entry_count: records.count_entries(),
            delete_count: records.count_deletes(),
        }
    }
}

/// Merges the bodies of one key at a time, in reused buffers.
#[derive(Default)]
struct BodyMerger<'a> {
    inputs: &'a [Segment],
    /// For each input, the index that its first value object has in the output.
    first_object_indexes: Vec<usize>,
    floor: Option<Floor<'a>>,
    runs: Option<RunOptions>,
    entries: Vec<EncodedEntry>,
    output: Vec<u8>,
}

impl BodyMerger<'_> {
    /// Returns whether the entries of an input may become runs. That rounds their bounds, which can
    /// end a cursor, so it happens only once.
    fn is_converted(&self, input_index: usize) -> bool {
        let input = self.inputs.get(input_index);
        self.runs.is_some()
            && input.is_none_or(|input| input.metadata.format_version < FORMAT_VERSION)
    }

    /// Returns `None` if no record remains.
    fn merge_bodies<'a>(
        &'a mut self,
        bytes: &'a [u8],
        records: &[InputRecord],
        record_reference: &mut impl FnMut(usize, FileId, Option<u64>),
    ) -> Result<Option<Body<'a>>> {
        self.entries.clear();
        self.output.clear();
        let has_only_entries =
            |record: &InputRecord| KeyRecords::has_only_entries(&bytes[record.body.clone()]);
        let is_unchanged = match records.iter().all(has_only_entries) {
            true => self.read_encoded(bytes, records, record_reference)?,
            false => None,
        };
        let body = match is_unchanged {
            Some(true) => self.build_body(&bytes[records[0].body.clone()]),
            Some(false) => self.write_encoded(bytes),
            None => self.merge_decoded(bytes, records, record_reference)?,
        };
        Ok((body.entry_count + body.delete_count > 0).then_some(body))
    }

    /// Collects the live entries. Returns whether they are those of one unchanged record, or `None`
    /// if one of them has values to clear or they may form a run.
    fn read_encoded(
        &mut self,
        bytes: &[u8],
        records: &[InputRecord],
        record_reference: &mut impl FnMut(usize, FileId, Option<u64>),
    ) -> Result<Option<bool>> {
        let first_covered_file_id = self.floor.map_or(0, |floor| floor.first_covered_file_id);
        let columns = self.floor.map(|floor| floor.live_columns);
        let (mut is_unchanged, mut keeps_values) = (records.len() == 1, true);
        let mut converted_group_count = 0;
        for record in records {
            let is_converted = self.is_converted(record.input_index);
            let mut input = Decoder(&bytes[record.body.clone()]);
            let (entry_count, _) = input.read_flagged()?;
            for_each_group(
                input,
                entry_count,
                |_| true,
                #[inline(always)]
                |group| {
                    // With the bytes after the group, its last varints are read as words too.
                    let range = find_subslice_range(bytes, group.0);
                    let (mut input, trailing_length) =
                        (Decoder(&bytes[range.start..]), bytes.len() - range.end);
                    let mut codec = EntryCodec::default();
                    while input.0.len() > trailing_length {
                        let mut entry = codec.read_encoded_entry(
                            &mut input,
                            bytes,
                            |sums, covering_rows| {
                                keeps_values &= columns.is_none_or(|columns| {
                                    columns.keeps_values(sums, covering_rows)
                                });
                            },
                        )?;
                        keeps_values &= columns.is_none_or(|columns| {
                            columns.keeps_bounds(&entry.order_bounds, entry.has_exact_bounds())
                        });
                        if entry.file_id < first_covered_file_id && entry.evict_covering_rows() {
                            is_unchanged = false;
                        }
                        if self
                            .floor
                            .is_none_or(|floor| floor.live_files.contains(entry.file_id))
                        {
                            record_reference(
                                record.input_index,
                                entry.file_id,
                                entry.get_directory_row(),
                            );
                            converted_group_count +=
                                usize::from(is_converted && entry.starts_row_group);
                            self.entries.push(entry);
                        } else {
                            is_unchanged = false;
                        }
                    }
                    ensure_valid(input.0.len() == trailing_length, "truncated entry")
                },
            )?;
        }
        Ok(
            (keeps_values && converted_group_count <= MIN_RUN_ROW_GROUP_COUNT)
                .then_some(is_unchanged),
        )
    }

    fn write_encoded(&mut self, bytes: &[u8]) -> Body<'_> {
        sort_entries(&mut self.entries);
        self.output.write_flagged(self.entries.len() as u64, false);
        write_groups(
            &mut self.output,
            &self.entries,
            |entry| entry.order_bounds,
            #[inline(always)]
            |codec, output, entry| codec.write_encoded_entry(output, entry, bytes),
        );
        self.build_body(&self.output)
    }

    /// `bytes` is the encoding of `entries`.
    fn build_body<'a>(&self, bytes: &'a [u8]) -> Body<'a> {
        Body {
            bytes,
            entry_count: self.entries.len(),
            delete_count: 0,
        }
    }

    fn merge_decoded(
        &mut self,
        bytes: &[u8],
        records: &[InputRecord],
        record_reference: &mut impl FnMut(usize, FileId, Option<u64>),
    ) -> Result<Body<'_>> {
        let mut decoded = KeyRecords::default();
        for record in records {
            decoded.read_body(&bytes[record.body.clone()], record.input_index)?;
        }
        if let Some(floor) = self.floor {
            apply_floor(&mut decoded, self.inputs, floor)?;
        }
        if let Some(options) = self.runs {
            form_runs(&mut decoded, options, |index| self.is_converted(index));
        }
        for (input_index, run) in &decoded.runs {
            record_reference(*input_index, run.file_id, None);
        }
        for (input_index, stored) in &decoded.entries {
            record_reference(
                *input_index,
                stored.entry.file_id,
                stored.is_paged.then(|| get_first_row(&stored.entry)),
            );
        }
        for (input_index, address) in &mut decoded.blocks {
            address.object_index += self.first_object_indexes[*input_index];
        }
        decoded.write_body(&mut self.output);
        Ok(Body::new(&self.output, &decoded))
    }
}

/// Sorts by insertion while that moves few entries, which is several times faster than a full sort.
fn sort_entries(entries: &mut [EncodedEntry]) {
    let mut swap_count = 0;
    for mut index in 1..entries.len() {
        while index > 0 && entries[index].get_sort_key() < entries[index - 1].get_sort_key() {
            entries.swap(index - 1, index);
            (index, swap_count) = (index - 1, swap_count + 1);
        }
        if swap_count > entries.len() {
            return entries.sort_by_key(EncodedEntry::get_sort_key);
        }
    }
}

fn apply_floor(records: &mut KeyRecords, inputs: &[Segment], floor: Floor) -> Result<()> {
    // The rows of a block stay in it until a `ValueRewriter` drops them.
    let drops_deletes = floor.is_full_merge && records.blocks.is_empty();
    if drops_deletes {
        records.removed_row_hashes.clear();
    }
    apply_floor_to_runs(records, inputs, floor)?;
    let KeyRecords {
        entries, deletes, ..
    } = records;
    entries.retain(|(_, stored)| floor.live_files.contains(stored.entry.file_id));
    for (_, stored) in entries.iter_mut() {
        let entry = &mut stored.entry;
        entry.evict_covering_rows(floor.first_covered_file_id);
        if !is_directory_entry(entry) {
            floor.live_columns.clear_entry(entry)?;
        }
    }
    if deletes.is_empty() {
        return Ok(());
    }
    for (input_index, stored) in entries.iter_mut() {
        let entry = &mut stored.entry;
        deletes.remove_deleted_rows(entry, floor.version);
        if !deletes.keys.is_empty()
            && deletes.is_key_deleted(
                &*inputs[*input_index].read_file(entry.file_id)?,
                floor.version,
            )
        {
            entry.rows = Default::default();
        }
    }
    entries.retain(|(_, stored)| !stored.entry.rows.is_empty());
    if drops_deletes {
        *deletes = Default::default();
    }
    deletes
        .rows
        .retain(|delete| floor.live_files.contains(delete.file_id));
    Ok(())
}

/// Moves the ranges that lose some of their rows to `records.entries`.
fn apply_floor_to_runs(records: &mut KeyRecords, inputs: &[Segment], floor: Floor) -> Result<()> {
    let deletes = &records.deletes;
    let is_live = |input_index: usize, run: &Run| {
        Result::<_>::Ok(
            floor.live_files.contains(run.file_id)
                && (deletes.keys.is_empty()
                    || !deletes.is_key_deleted(
                        &*inputs[input_index].read_file(run.file_id)?,
                        floor.version,
                    )),
        )
    };
    for (input_index, run) in std::mem::take(&mut records.runs) {
        if !is_live(input_index, &run)? {
            continue;
        }
        if !deletes.has_rows_of_run(&run) && floor.live_columns.keeps_run(&run)? {
            records.runs.push((input_index, run));
            continue;
        }
        let (runs, entries) = rewrite_run(&run, deletes, floor)?;
        records
            .runs
            .extend(runs.into_iter().map(|run| (input_index, run)));
        records
            .entries
            .extend(entries.into_iter().map(|entry| (input_index, entry.into())));
    }
    Ok(())
}

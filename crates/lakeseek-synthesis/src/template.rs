//! The real indexer's entries of one file, from which those of every file of its shape follow.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use lakeseek_bench::model::{SLOT_COUNT, VirtualListener, VirtualTable};
use lakeseek_bench::virtual_files::{FileShape, Layout, VirtualFile};
use lakeseek_emulator::format_virtual_etag;
use lakeseek_index::{
    FileCache, LiveFileSet, ProbeLimits, ProbeQuery, ProbeTarget, Segment, SegmentBuilder,
    StoredRun, probe_segments,
};
use lakeseek_source::FileFingerprint;
use lakeseek_types::varint::read_varint;
use lakeseek_types::{
    ByteRange, Entry, FileId, Key, Location, OrderRange, ProbeHit, SmallRowGroup,
};

use crate::checksums::{
    ContentChecksum, ListenerInputs, ListenerNumber, RangeChecksum, RunChecksums,
};

/// A row group that has entries outside runs.
struct RowGroupTemplate {
    checksum: RangeChecksum,
    /// The checksum of each column boundary, after its offset in `SmallRowGroup::chunk_ranges`.
    boundaries: Vec<(usize, RangeChecksum)>,
    entry_count: usize,
}

#[derive(Default)]
struct ListenerTemplate {
    runs: Vec<StoredRun>,
    /// Of each range of `runs`.
    run_checksums: RunChecksums,
    /// The other entries, each after its index in `FileTemplate::row_groups`.
    entries: Vec<(usize, Entry)>,
}

pub struct FileTemplate {
    pub physical_schema: Bytes,
    row_groups: Vec<RowGroupTemplate>,
    /// By [`ListenerNumber`].
    listeners: Vec<ListenerTemplate>,
    content_checksum: ContentChecksum,
    /// The indexer reads no ETag of a small file.
    has_etag: bool,
}

/// The one file that a probe returns entries of.
struct SingleFile(FileId);

impl LiveFileSet for SingleFile {
    fn contains(&self, file_id: FileId) -> bool {
        file_id == self.0
    }
}

/// Returns the entries that `segments` have of `listener_id` in the file `file_id`.
pub fn probe_file(
    segments: &[Segment],
    listener_id: i64,
    file_id: FileId,
) -> Result<Vec<ProbeHit>> {
    let query = ProbeQuery {
        target: ProbeTarget::ENTRIES,
        key: &Key::from_i64(listener_id),
        range: OrderRange::ALL,
        version: 0,
        live_files: &SingleFile(file_id),
        limits: ProbeLimits::NONE,
    };
    Ok(probe_segments(segments, &FileCache::new(1 << 16), query)?.hits)
}

/// Returns the numbers of the listeners that a file of `shape` can have rows of.
pub fn list_listener_numbers(table: &VirtualTable, shape: &FileShape) -> Range<ListenerNumber> {
    match shape {
        FileShape::Archive { part } => {
            let slots = &table.archive_parts[*part].slots;
            slots.start as u32..slots.end as u32
        }
        FileShape::Recent { .. } => 0..table.cohorts_per_bucket * SLOT_COUNT as u32,
    }
}

pub fn get_listener(file: &VirtualFile, number: ListenerNumber) -> VirtualListener {
    file.get_listener(number / SLOT_COUNT as u32, number as usize % SLOT_COUNT)
}

fn compute_inputs(table: &VirtualTable, file: &VirtualFile, number: u32) -> ListenerInputs {
    ListenerInputs::new(table.get_listener_id(get_listener(file, number)))
}

fn get_row_group(entry: &Entry) -> Result<&SmallRowGroup> {
    match &entry.location {
        Location::RowGroup(group) => Ok(group),
        Location::Pages(_) => bail!("a row group of the virtual table is read by page"),
    }
}

impl FileTemplate {
    /// `segments` and `fingerprint` are the indexer's results for `file` under the id 0.
    pub fn new(
        table: &VirtualTable,
        file: &VirtualFile,
        layout: &Layout,
        segments: &[Segment],
        fingerprint: FileFingerprint,
    ) -> Result<Self> {
        let get_inputs = |number| compute_inputs(table, file, number);
        let derive_checksum = |offset: u64, length: u32, checksum| {
            RangeChecksum::new(
                layout,
                offset..offset + u64::from(length),
                checksum,
                get_inputs,
            )
        };
        let mut template = Self {
            physical_schema: Bytes::new(),
            row_groups: Vec::new(),
            listeners: Vec::new(),
            content_checksum: ContentChecksum::new(
                layout,
                fingerprint.content_checksum,
                get_inputs,
            ),
            has_etag: fingerprint.etag_checksum != 0,
        };
        let mut indexes_by_row = HashMap::new();
        for number in 0..list_listener_numbers(table, &file.shape).end {
            let listener_id = table.get_listener_id(get_listener(file, number));
            let (mut listener, mut run_rows) = (ListenerTemplate::default(), HashSet::new());
            for segment in segments {
                (listener.runs).extend(segment.list_runs(&Key::from_i64(listener_id))?);
            }
            for run in &listener.runs {
                for entry in run.list_entries()? {
                    let group = get_row_group(&entry)?;
                    ensure!(
                        group.count_boundary_bytes() == 0,
                        "a run has column boundaries"
                    );
                    let ByteRange {
                        offset,
                        length,
                        checksum,
                    } = group.range;
                    (listener.run_checksums).push(derive_checksum(offset, length, checksum));
                    run_rows.insert(group.first_row);
                }
            }
            for ProbeHit { file, entry } in probe_file(segments, listener_id, 0)? {
                template.physical_schema = file.physical_schema.clone();
                let group = get_row_group(&entry)?;
                if run_rows.contains(&group.first_row) {
                    continue;
                }
                let row_groups = &mut template.row_groups;
                let index = *indexes_by_row
                    .entry(group.first_row)
                    .or_insert(row_groups.len());
                if index == row_groups.len() {
                    let ByteRange {
                        offset,
                        length,
                        checksum,
                    } = group.range;
                    let boundaries = list_boundaries(group).context("invalid column boundaries")?;
                    row_groups.push(RowGroupTemplate {
                        checksum: derive_checksum(offset, length, checksum),
                        boundaries: (boundaries.into_iter())
                            .map(|it| {
                                (
                                    it.checksum_offset,
                                    derive_checksum(offset, it.length, it.checksum),
                                )
                            })
                            .collect(),
                        entry_count: 0,
                    });
                }
                row_groups[index].entry_count += 1;
                listener.entries.push((index, entry));
            }
            template.listeners.push(listener);
        }
        Ok(template)
    }

    /// `url` is that of `file`, whose shape is this template's.
    pub fn compute_fingerprint(
        &self,
        table: &VirtualTable,
        file: &VirtualFile,
        url: &str,
    ) -> FileFingerprint {
        let etag = format_virtual_etag(url.trim_start_matches("s3://"));
        FileFingerprint {
            content_checksum: (self.content_checksum)
                .evaluate(|it| compute_inputs(table, file, it)),
            etag_checksum: crc32fast::hash(etag.as_bytes()) * u32::from(self.has_etag),
        }
    }

    /// Adds the entries that `listener` has in `file`, whose id is `file_id`.
    pub fn add_entries(
        &self,
        table: &VirtualTable,
        (file_id, file): (FileId, &VirtualFile),
        listener: VirtualListener,
        builder: &mut SegmentBuilder,
    ) {
        let own_number =
            (listener.cohort - file.first_cohort) * SLOT_COUNT as u32 + listener.slot as u32;
        let listener_id = table.get_listener_id(listener);
        let (key, own_inputs) = (Key::from_i64(listener_id), ListenerInputs::new(listener_id));
        let get_inputs = |number| match number == own_number {
            true => own_inputs,
            false => compute_inputs(table, file, number),
        };
        let own = &self.listeners[own_number as usize];
        let checksums = own.run_checksums.evaluate(own_inputs).into_iter();
        builder.add_run_copies(&key, file_id, &own.runs, checksums);
        for (index, entry) in &own.entries {
            let (template, mut entry) = (&self.row_groups[*index], entry.clone());
            entry.file_id = file_id;
            if let Location::RowGroup(group) = &mut entry.location {
                group.range.checksum = template.checksum.evaluate(get_inputs);
                if !template.boundaries.is_empty() {
                    let mut bytes = group.chunk_ranges.to_vec();
                    for (offset, checksum) in &template.boundaries {
                        let checksum = checksum.evaluate(get_inputs).to_le_bytes();
                        bytes[*offset..][..checksum.len()].copy_from_slice(&checksum);
                    }
                    group.chunk_ranges = bytes.into();
                }
            }
            builder.start_row_group(&mut entry, template.entry_count);
            builder.add_entry(&key, &entry);
        }
    }
}

/// A prefix of a row group.
struct Boundary {
    length: u32,
    checksum: u32,
    /// Where `SmallRowGroup::chunk_ranges` holds `checksum`.
    checksum_offset: usize,
}

fn list_boundaries(group: &SmallRowGroup) -> Option<Vec<Boundary>> {
    let (mut input, chunk_ranges) = group.split_layout();
    let end_offset = group.chunk_ranges.len() - chunk_ranges.len();
    let (mut boundaries, mut length) = (Vec::new(), 0);
    while !input.is_empty() {
        let _leaf_count = read_varint(&mut input)?;
        length += read_varint(&mut input)? as u32;
        boundaries.push(Boundary {
            length,
            checksum_offset: end_offset - input.len(),
            checksum: u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?),
        });
    }
    Some(boundaries)
}

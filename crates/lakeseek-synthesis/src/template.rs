//! The real indexer's entries of one file, from which those of every file of its shape follow.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use lakeseek_bench::model::{SLOT_COUNT, VirtualListener, VirtualTable};
use lakeseek_bench::virtual_files::{FileShape, Layout, VirtualFile};
use lakeseek_emulator::format_virtual_etag;
use lakeseek_index::{
    FileCache, LiveFileSet, ProbeLimits, ProbeQuery, ProbeTarget, Segment, SegmentBuilder,
    probe_segments,
};
use lakeseek_source::FileFingerprint;
use lakeseek_types::varint::read_varint;
use lakeseek_types::{Entry, FileId, Key, Location, OrderRange, ProbeHit, SmallRowGroup};

use crate::checksums::{ContentChecksum, ListenerInputs, ListenerNumber, RangeChecksum};

struct RowGroupTemplate {
    checksum: RangeChecksum,
    /// The checksum of each column boundary, after its offset in `SmallRowGroup::chunk_ranges`.
    boundaries: Vec<(usize, RangeChecksum)>,
    entry_count: usize,
}

pub struct FileTemplate {
    pub physical_schema: Bytes,
    row_groups: Vec<RowGroupTemplate>,
    /// By [`ListenerNumber`], the entries in file order, each after its index in `row_groups`.
    entries: Vec<Vec<(usize, Entry)>>,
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
            table.archive_parts[*part].start as u32..table.archive_parts[*part].end as u32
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

impl FileTemplate {
    /// `segments` and `fingerprint` are the indexer's results for `file` under the id 0, with one
    /// entry for each key and row group.
    pub fn new(
        table: &VirtualTable,
        file: &VirtualFile,
        layout: &Layout,
        segments: &[Segment],
        fingerprint: FileFingerprint,
    ) -> Result<Self> {
        let get_inputs = |number| compute_inputs(table, file, number);
        let (mut physical_schema, mut groups) = (None, BTreeMap::new());
        let mut entries = Vec::new();
        for number in 0..list_listener_numbers(table, &file.shape).end {
            let listener_id = table.get_listener_id(get_listener(file, number));
            let mut hits = probe_file(segments, listener_id, 0)?;
            hits.sort_by_key(|hit| hit.entry.location.first_row());
            for hit in &hits {
                let Location::RowGroup(group) = &hit.entry.location else {
                    bail!("a row group of {file:?} is read by page");
                };
                physical_schema.get_or_insert_with(|| hit.file.physical_schema.clone());
                let (_, entry_count) = groups.entry(group.first_row).or_insert((group.clone(), 0));
                *entry_count += 1;
            }
            entries.push(hits);
        }
        let build_row_group = |(group, entry_count): &(SmallRowGroup, usize)| {
            let start = group.range.offset;
            let derive =
                |end, checksum| RangeChecksum::new(layout, start..end, checksum, get_inputs);
            let boundaries = list_boundaries(group).context("invalid column boundaries")?;
            Ok(RowGroupTemplate {
                checksum: derive(group.range.end(), group.range.checksum),
                boundaries: (boundaries.into_iter())
                    .map(|it| (it.checksum_offset, derive(start + it.length, it.checksum)))
                    .collect(),
                entry_count: *entry_count,
            })
        };
        let row_groups: Vec<_> = groups
            .values()
            .map(build_row_group)
            .collect::<Result<_>>()?;
        let first_rows = Vec::from_iter(groups.into_keys());
        let number_entry = |ProbeHit { entry, .. }| {
            let index = first_rows.partition_point(|row| *row < entry.location.first_row());
            (index, entry)
        };
        Ok(Self {
            physical_schema: physical_schema.with_context(|| format!("{file:?} has no entry"))?,
            entries: (entries.into_iter())
                .map(|hits| hits.into_iter().map(number_entry).collect())
                .collect(),
            content_checksum: ContentChecksum::new(
                layout,
                row_groups.iter().map(|group| &group.checksum),
                fingerprint.content_checksum,
                get_inputs,
            ),
            row_groups,
            has_etag: fingerprint.etag_checksum != 0,
        })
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
        for (index, entry) in &self.entries[own_number as usize] {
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
    length: u64,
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
        length += read_varint(&mut input)?;
        boundaries.push(Boundary {
            length,
            checksum_offset: end_offset - input.len(),
            checksum: u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?),
        });
    }
    Some(boundaries)
}

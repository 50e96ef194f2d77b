//! Computes the entries of any set of listeners, and passes them to the real segment writer.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use lakeseek_bench::model::{SLOT_COUNT, VirtualListener, VirtualTable};
use lakeseek_bench::virtual_files::VirtualFile;
use lakeseek_index::{
    MergeOptions, RunOptions, Segment, SegmentBuilder, SegmentInfo, merge_segments,
};
use lakeseek_source::FileFingerprint;
use lakeseek_types::{FileRecord, Shard};

use crate::plan::{ArchiveRange, FileList};
use crate::scanner::Templates;

/// A small builder stays in the processor's caches.
const MAX_BUILDER_BYTES: usize = 4 << 20;

pub struct Synthesizer {
    pub table: Arc<VirtualTable>,
    templates: Arc<Templates>,
    runs: RunOptions,
    /// Ascending.
    archive_ranges: Vec<ArchiveRange>,
    archive_written_unix_ms: u64,
    /// By bucket.
    recent_files: Vec<Vec<(VirtualFile, Arc<FileRecord>)>>,
}

impl Synthesizer {
    pub fn new(
        table: Arc<VirtualTable>,
        templates: Arc<Templates>,
        runs: RunOptions,
        files: &FileList,
    ) -> Result<Self> {
        let mut recent_files = vec![Vec::new(); table.bucket_count as usize];
        for tracked in &files.recent_files {
            let file = tracked.file.clone();
            let template = (templates.get(&file.shape))
                .with_context(|| format!("the base snapshot has a file of {:?}", file.shape))?;
            let schema = template.physical_schema.clone();
            let record = tracked
                .to_data_file(&table)
                .to_file_record(tracked.file_id, schema);
            recent_files[file.bucket as usize].push((file, Arc::new(record)));
        }
        let mut archive_ranges = files.archive_ranges.clone();
        archive_ranges.sort_unstable_by_key(|range| range.first_number);
        Ok(Self {
            table,
            templates,
            runs,
            archive_ranges,
            archive_written_unix_ms: files.archive_written_unix_ms,
            recent_files,
        })
    }

    /// `url` is that of `file`.
    pub fn compute_fingerprint(&self, file: &VirtualFile, url: &str) -> FileFingerprint {
        self.templates[&file.shape].compute_fingerprint(&self.table, file, url)
    }

    /// Writes the segment that has all entries of `shard`.
    pub fn write_shard(&self, shard: Shard, output: impl Write) -> Result<SegmentInfo> {
        let options = MergeOptions {
            shard: Some(shard),
            runs: Some(self.runs),
            ..MergeOptions::default()
        };
        let segments = self.build_segments(self.iter_listeners(shard))?;
        Ok(merge_segments(&segments, options, output)?)
    }

    /// Returns deltas that have the entries of `listeners` in all files.
    pub fn build_segments(
        &self,
        listeners: impl Iterator<Item = VirtualListener>,
    ) -> Result<Vec<Segment>> {
        let (mut builder, mut segments) = (SegmentBuilder::new(Some(self.runs)), Vec::new());
        let mut listeners = listeners.peekable();
        while let Some(listener) = listeners.next() {
            let archive_file = self.find_archive_file(listener)?;
            let recent_files = &self.recent_files[listener.bucket as usize];
            for (file, record) in [&archive_file].into_iter().chain(recent_files) {
                builder.add_file(record.clone());
                let template = &self.templates[&file.shape];
                template.add_entries(&self.table, (record.file_id, file), listener, &mut builder);
            }
            if builder.memory_bytes() >= MAX_BUILDER_BYTES || listeners.peek().is_none() {
                segments.push(Segment::from_bytes(builder.finish()?.0)?);
            }
        }
        Ok(segments)
    }

    fn iter_listeners(&self, shard: Shard) -> impl Iterator<Item = VirtualListener> {
        let table = &*self.table;
        // A bucket is a hash modulo `bucket_count`, so it fixes these low bits of the hash.
        let fixed_bits = shard.bits.min(table.bucket_count.trailing_zeros() as u8);
        let first_bucket = Shard::from_hash(shard.index, fixed_bits).index;
        let buckets = (first_bucket..table.bucket_count).step_by(1 << fixed_bits);
        let listeners = buckets.flat_map(move |bucket| {
            (0..table.cohorts_per_bucket).flat_map(move |cohort| {
                (0..SLOT_COUNT).map(move |slot| VirtualListener {
                    bucket,
                    cohort,
                    slot,
                })
            })
        });
        listeners
            .filter(move |it| Shard::from_hash(table.get_bucket_hash(*it), shard.bits) == shard)
    }

    fn find_archive_file(
        &self,
        listener: VirtualListener,
    ) -> Result<(VirtualFile, Arc<FileRecord>)> {
        let (table, ranges) = (&*self.table, &self.archive_ranges);
        let number = (table.iter_archive_numbers(listener).next()).context("the slot is absent")?;
        let range = ranges[..ranges.partition_point(|range| range.first_number <= number)]
            .last()
            .filter(|range| number < range.first_number + range.file_count);
        let (range, (_, recent)) = range
            .zip(self.recent_files[listener.bucket as usize].first())
            .with_context(|| format!("the table lacks a file of {listener:?}"))?;
        let file = VirtualFile::from_archive_number(table, number, self.archive_written_unix_ms);
        let record = FileRecord {
            file_id: range.first_file_id + number - range.first_number,
            path: file.format_url(table).into(),
            sequence_number: range.sequence_number,
            partition_values: recent.partition_values.clone(),
            physical_schema: self.templates[&file.shape].physical_schema.clone(),
        };
        Ok((file, Arc::new(record)))
    }
}

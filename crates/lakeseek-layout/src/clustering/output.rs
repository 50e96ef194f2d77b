//! Encodes the merged rows of one partition as clustered files that end at key boundaries.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::partition;
use arrow::datatypes::UInt64Type;
use roaring::RoaringTreemap;

use super::Clusterer;
use super::merge::Merger;
use super::spill::{Segment, SpillFile, convert_io_error, create_temporary_file};
use crate::commit::NewFile;
use crate::error::Result;
use crate::writer::{ClusteredWriter, FileSummary, TARGET_FOOTER_BYTES};

const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// An uploaded data file, and the origin of each of its rows.
pub(crate) struct OutputFile {
    pub file: NewFile,
    pub(super) origins: Segment,
}

impl OutputFile {
    /// Returns the file positions of the rows with `origins`. Reads from the local disk.
    pub fn find_positions(&self, origins: &RoaringTreemap) -> Result<RoaringTreemap> {
        let (mut segment, mut first_position) = (self.origins.clone(), 0);
        let mut positions = RoaringTreemap::new();
        while let Some(batch) = segment.pop_batch()? {
            let rows =
                (first_position..).zip(batch.column(0).as_primitive::<UInt64Type>().values());
            positions.extend(
                rows.filter(|(_, origin)| origins.contains(**origin))
                    .map(|(position, _)| position),
            );
            first_position += batch.num_rows() as u64;
        }
        Ok(positions)
    }
}

pub(super) struct LocalFile {
    pub file: File,
    pub summary: FileSummary,
    pub origins: Segment,
}

pub(super) struct RunEncoder {
    clusterer: Arc<Clusterer>,
    merger: Merger,
    next_batch: Option<RecordBatch>,
    origins_file: Arc<SpillFile>,
}

impl RunEncoder {
    pub fn new(
        clusterer: Arc<Clusterer>,
        segments: Vec<Segment>,
        origins_file: Arc<SpillFile>,
    ) -> Result<Self> {
        let mut merger = Merger::open(&clusterer, segments)?;
        Ok(Self {
            next_batch: merger.next_batch()?,
            clusterer,
            merger,
            origins_file,
        })
    }

    pub fn is_finished(&self) -> bool {
        self.next_batch.is_none()
    }

    pub fn encode_next_file(&mut self) -> Result<LocalFile> {
        let Clusterer {
            options,
            file_schema,
            progress,
            ..
        } = &*self.clusterer;
        let mut file = create_temporary_file(&options.temporary_directory)?;
        let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file);
        let mut writer = ClusteredWriter::new(output, file_schema.clone(), &options.writer)?;
        let mut origins = Segment::new(&self.origins_file);
        while let Some(batch) = self.next_batch.take() {
            let file_end = self.find_file_end(&batch, &writer)?;
            let mut rows = batch.slice(0, file_end.unwrap_or(batch.num_rows()));
            let (origin_index, row_count) = (rows.num_columns() - 1, rows.num_rows());
            origins.push_batch(&rows.project(&[origin_index])?)?;
            rows.remove_column(origin_index);
            writer.write(&rows)?;
            progress
                .written_row_count
                .fetch_add(row_count as u64, Ordering::Relaxed);
            self.next_batch = match batch.num_rows() - row_count {
                0 => self.merger.next_batch()?,
                remaining_count => Some(batch.slice(row_count, remaining_count)),
            };
            if file_end.is_some() {
                break;
            }
        }
        let summary = writer.finish()?;
        file.rewind()
            .map_err(|error| convert_io_error(&options.temporary_directory, error))?;
        Ok(LocalFile {
            file,
            summary,
            origins,
        })
    }

    /// Returns how many rows of `batch` complete the file of `writer`, if it ends there. A key is
    /// split only at twice the target size, or at 1.5 times the target size of the footer.
    fn find_file_end(
        &self,
        batch: &RecordBatch,
        writer: &ClusteredWriter<impl Write + Send>,
    ) -> Result<Option<usize>> {
        let target_bytes = self.clusterer.options.get_target_file_bytes();
        let file_ratio = writer.bytes_written() as f64 / target_bytes as f64;
        let footer_ratio = writer.footer_bytes() as f64 / TARGET_FOOTER_BYTES as f64;
        if file_ratio.max(footer_ratio) < 1.0 {
            return Ok(None);
        }
        let key_ranges = partition(&self.clusterer.select_key_columns(batch)?)?.ranges();
        let splits_key = file_ratio >= 2.0 || footer_ratio >= 1.5;
        Ok((key_ranges.len() > 1 || splits_key).then(|| key_ranges[0].end))
    }
}

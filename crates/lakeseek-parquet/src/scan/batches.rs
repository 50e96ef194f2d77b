//! Decodes the chosen columns of a scanned row group, one batch at a time.

use std::ops::Range;

use arrow::array::RecordBatch;

use super::FileScanner;
use super::chunk::RetainedChunk;
use super::memory::PageReservation;
use crate::decode::{LeafReader, RowDecoder, Selection};
use crate::error::{DecodeError, Result, ScanError, WithPath};
use crate::format::page::{Page, parse_pages};
use crate::growth::decode_within_limit;
use crate::leaf_pages::LeafPages;

pub const MAX_BATCH_ROWS: u64 = 32 << 10;
/// Batches of wide rows are cut at about this many bytes.
const TARGET_BATCH_BYTES: u64 = 4 << 20;
/// A batch of several rows is halved if decoding it takes more memory.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

/// All rows of a row group, in order. The iteration ends after an error.
pub struct Batches {
    state: State,
    /// Covers the pages in `state`.
    reservation: Option<PageReservation>,
}

enum State {
    Decoded(Option<RecordBatch>),
    Stored(Box<StoredRowGroup>),
}

struct StoredRowGroup {
    file: FileScanner,
    decoder: RowDecoder,
    /// Indexed by leaf, and empty for leaves that are not selected.
    chunks: Vec<RetainedChunk>,
    /// Empty until the first of several batches.
    readers: Vec<LeafReader>,
    remaining_rows: Range<u64>,
    batch_row_count: u64,
    /// The `batch_row_count` that suits rows of the average size.
    max_batch_row_count: u64,
    max_row_bytes: usize,
}

impl Batches {
    pub(super) fn from_batch(batch: RecordBatch) -> Self {
        Self {
            state: State::Decoded(Some(batch)),
            reservation: None,
        }
    }

    pub(super) fn hold_reservation(&mut self, reservation: PageReservation) {
        self.reservation = Some(reservation);
    }

    pub(super) fn get_reserved_bytes(&self) -> u64 {
        let reservation = self.reservation.as_ref();
        reservation.map_or(0, |reservation| reservation.retained_bytes)
    }

    /// `decoded_bytes` estimates the size of all rows.
    pub(super) fn from_chunks(
        file: &FileScanner,
        decoder: &RowDecoder,
        rows: Range<u64>,
        chunks: Vec<RetainedChunk>,
        decoded_bytes: u64,
        max_row_bytes: usize,
    ) -> Self {
        let runs = chunks.iter().flat_map(|chunk| &chunk.runs);
        let stored_bytes: u64 = runs
            .flat_map(|(_, parts)| parts)
            .map(|bytes| bytes.len() as u64)
            .sum();
        let row_bytes = (stored_bytes.max(decoded_bytes) / (rows.end - rows.start)).max(1);
        let batch_row_count = (TARGET_BATCH_BYTES / row_bytes).clamp(1, MAX_BATCH_ROWS);
        let state = State::Stored(Box::new(StoredRowGroup {
            file: file.clone(),
            decoder: decoder.clone(),
            readers: Vec::new(),
            chunks,
            remaining_rows: rows,
            batch_row_count,
            max_batch_row_count: batch_row_count,
            max_row_bytes: max_row_bytes.max(MAX_BATCH_BYTES),
        }));
        Self {
            state,
            reservation: None,
        }
    }
}

impl Iterator for Batches {
    type Item = Result<RecordBatch, ScanError>;

    fn next(&mut self) -> Option<Self::Item> {
        match &mut self.state {
            State::Decoded(batch) => batch.take().map(Ok),
            State::Stored(group) => {
                let result = group.decode_batch().with_path(group.file.path());
                if result.is_err() || group.remaining_rows.is_empty() {
                    (self.state, self.reservation) = (State::Decoded(None), None);
                }
                Some(result)
            }
        }
    }
}

impl StoredRowGroup {
    fn decode_batch(&mut self) -> Result<RecordBatch> {
        let Range { start, end } = self.remaining_rows;
        loop {
            let row_count = self.batch_row_count.min(end - start);
            let max_bytes = match row_count {
                1 => self.max_row_bytes,
                _ => MAX_BATCH_BYTES,
            };
            match decode_within_limit(max_bytes, || self.decode_rows(start..start + row_count)) {
                Ok((batch, used_bytes)) => {
                    if used_bytes <= MAX_BATCH_BYTES / 3 {
                        self.batch_row_count = self.max_batch_row_count.min(2 * row_count);
                    }
                    self.remaining_rows.start += row_count;
                    return Ok(batch);
                }
                Err(DecodeError::OverBudget) if row_count > 1 => {
                    self.batch_row_count = row_count / 2
                }
                Err(DecodeError::OverBudget) => {
                    return Err(DecodeError::RowTooLarge {
                        position: start,
                        max_bytes,
                    });
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn decode_rows(&mut self, rows: Range<u64>) -> Result<RecordBatch> {
        let first_row = rows.start;
        let is_only_batch = self.readers.is_empty() && rows.end == self.remaining_rows.end;
        let mut parsed = LeafPages::with_capacity(self.chunks.len());
        for chunk in &self.chunks {
            parse_chunk(chunk, &rows, &mut parsed.pages)?;
            parsed.finish_leaf();
        }
        // This thread's reader needs no new buffers or zstd context.
        if is_only_batch {
            return self
                .decoder
                .decode_pages(first_row, &parsed, Selection::from(&rows));
        }
        self.readers
            .resize_with(self.chunks.len(), LeafReader::default);
        self.decoder.decode_next_batch(
            first_row,
            &parsed,
            Selection::from(&rows),
            &mut self.readers,
        )
    }
}

/// Appends the dictionary and the pages of the runs that overlap `rows`.
fn parse_chunk<'a>(
    chunk: &'a RetainedChunk,
    rows: &Range<u64>,
    pages: &mut Vec<Page<'a>>,
) -> Result<()> {
    if let Some(bytes) = &chunk.dictionary {
        parse_pages(bytes, None, pages)?;
    }
    let start = chunk
        .runs
        .partition_point(|(first_row, _)| *first_row <= rows.start)
        .saturating_sub(1);
    let end = chunk
        .runs
        .partition_point(|(first_row, _)| *first_row < rows.end);
    for (first_row, parts) in &chunk.runs[start..end] {
        let mut first_row = Some(*first_row);
        for bytes in parts {
            parse_pages(bytes, first_row.take(), pages)?;
        }
    }
    Ok(())
}

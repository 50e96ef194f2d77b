//! Reads a file's row groups in order.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use lakeseek_types::{ByteRange, Location, PagedRowGroup, SmallRowGroup};

use super::FileScanner;
use super::batches::{Batches, MAX_BATCH_BYTES, MAX_BATCH_ROWS};
use super::chunk::{ChunkScanner, RetainedChunk};
use super::location_cost::{
    MAX_COMPARED_BYTES, MAX_SMALL_ROW_GROUP_BYTES, MAX_UNRECORDED_DECODED_BYTES,
    estimate_group_bytes, needs_directory,
};
use super::memory::{MAX_UNCOUNTED_BYTES, PageBudget, PageReservation};
use super::prefetch::PrefetchReader;
use super::slicing::PageSlicer;
use crate::column_span::{ColumnSpan, encode_boundaries};
use crate::decode::{RowDecoder, Selection};
use crate::error::{DecodeError, Result, ScanError, WithPath};
use crate::format::footer::RowGroupInfo;
use crate::growth::decode_within_limit;
use crate::leaf_pages::{LeafPages, encode_chunk_ranges};

/// One row group of a [`RowGroupScan`].
pub struct ScannedRowGroup {
    pub location: Location,
    /// The chosen columns of all its rows, starting at `location.first_row()`.
    pub batches: Batches,
}

/// See [`FileScanner::scan`]. After an error or a cancelled call, discard the scan.
pub struct RowGroupScan {
    file: FileScanner,
    decoder: RowDecoder,
    /// If false, a large row group's location lists only the selected leaves.
    reads_all_leaves: bool,
    finds_boundaries: bool,
    defers_decoding: bool,
    max_row_bytes: usize,
    page_budget: Option<PageBudget>,
    group_indexes: std::vec::IntoIter<usize>,
    reader: PrefetchReader,
    slicer: PageSlicer,
}

impl RowGroupScan {
    pub(super) fn new(
        file: &FileScanner,
        decoder: RowDecoder,
        group_indexes: Vec<usize>,
        reads_all_leaves: bool,
    ) -> Self {
        let list_ranges = |&group_index: &usize| {
            let group = &file.row_groups()[group_index];
            let small_range = get_whole_range(group, reads_all_leaves);
            let (is_large, decoder) = (small_range.is_none(), &decoder);
            let chunks = group
                .chunks
                .iter()
                .enumerate()
                .filter(move |&(leaf_index, _)| {
                    is_large && (reads_all_leaves || decoder.is_leaf_selected(leaf_index))
                });
            chunks.map(|(_, chunk)| chunk.clone()).chain(small_range)
        };
        let reader = file.start_reading(group_indexes.iter().flat_map(list_ranges));
        Self {
            file: file.clone(),
            decoder,
            reads_all_leaves,
            finds_boundaries: false,
            defers_decoding: false,
            max_row_bytes: usize::MAX,
            page_budget: None,
            group_indexes: group_indexes.into_iter(),
            reader,
            slicer: PageSlicer::default(),
        }
    }

    /// Sets whether small row groups get column boundaries, so that a lookup can read a part.
    pub fn with_boundaries(self, finds_boundaries: bool) -> Self {
        Self {
            finds_boundaries,
            ..self
        }
    }

    /// Sets whether even small row groups are decoded only when their [`Batches`] are iterated, so
    /// that a caller holds no decoded values while it waits.
    pub fn with_deferred_decoding(self, defers_decoding: bool) -> Self {
        Self {
            defers_decoding,
            ..self
        }
    }

    /// Makes a row fail the scan if decoding it takes more than `max_row_bytes`, or than a batch's
    /// 16 MiB if that is more.
    pub fn with_max_row_bytes(self, max_row_bytes: usize) -> Self {
        Self {
            max_row_bytes,
            ..self
        }
    }

    /// Makes a row group wait for `page_budget`, and fail the scan if its pages can never fit. Its
    /// [`Batches`] must end or be dropped before the next row group is read.
    pub fn with_page_budget(self, page_budget: Option<PageBudget>) -> Self {
        Self {
            page_budget,
            ..self
        }
    }

    /// Returns the next non-empty row group, or `None` at the end of the file.
    pub async fn next_row_group(&mut self) -> Result<Option<ScannedRowGroup>, ScanError> {
        // Buffered row groups never wait, which would starve other tasks of this thread.
        tokio::task::coop::consume_budget().await;
        let Some(group_index) = self.group_indexes.next() else {
            return Ok(None);
        };
        let file = self.file.clone();
        let group = &file.row_groups()[group_index];
        if let Some(range) = get_whole_range(group, self.reads_all_leaves) {
            let bytes = self.reader.read(range.clone()).await?;
            let scanned = self.scan_small_group(group, range.start, &bytes);
            if let Some(scanned) = scanned.with_path(file.path())? {
                return Ok(Some(scanned));
            }
        }
        self.scan_large_group(group).await.map(Some)
    }

    /// Returns `None` if the row group should have a page directory instead.
    fn scan_small_group(
        &self,
        group: &RowGroupInfo,
        offset: u64,
        bytes: &Bytes,
    ) -> Result<Option<ScannedRowGroup>> {
        let leaves = &self.file.file_schema().leaves;
        let mut location = SmallRowGroup {
            first_row: group.rows.start,
            row_count: group.rows.end - group.rows.start,
            range: ByteRange::from_bytes(offset, bytes).ok_or(DecodeError::Truncated)?,
            chunk_ranges: encode_chunk_ranges(&group.chunks, offset),
        };
        let span = ColumnSpan::find(&location, 0..leaves.len());
        let pages = LeafPages::parse(&location, &span, bytes)?;
        // Only the pages of a large row group are counted.
        let is_counted = || {
            let sizes = pages
                .pages
                .iter()
                .map(|page| u64::from(page.header.uncompressed_bytes));
            self.page_budget.is_some() && sizes.sum::<u64>() > MAX_UNCOUNTED_BYTES
        };
        if are_chunks_ordered(group)
            && match self.reads_all_leaves {
                true => needs_directory(&pages, leaves, bytes.len() as u64),
                false => is_counted(),
            }
        {
            return Ok(None);
        }
        pages.verify(leaves, location.row_count)?;
        if pages.are_chunk_ranges_implicit(leaves, &group.chunks) {
            location.chunk_ranges = Bytes::new();
        }
        if self.finds_boundaries && are_chunks_ordered(group) {
            location.set_boundaries(&encode_boundaries(&group.chunks, offset, bytes));
        }
        let decoded_bytes = estimate_group_bytes(&pages, leaves);
        let decodes_now = !self.defers_decoding
            && location.row_count <= MAX_BATCH_ROWS
            && decoded_bytes <= MAX_UNRECORDED_DECODED_BYTES;
        let selection = Selection::from(&group.rows);
        let decode = || {
            self.decoder
                .decode_pages(location.first_row, &pages, selection)
        };
        let decoded = decodes_now
            .then(|| decode_within_limit(MAX_BATCH_BYTES, decode))
            .filter(|result| !matches!(result, Err(DecodeError::OverBudget)));
        let batches = if let Some(result) = decoded {
            Batches::from_batch(result?.0)
        } else {
            let retain_chunk = |chunk: &Range<u64>| {
                let chunk =
                    bytes.slice((chunk.start - offset) as usize..(chunk.end - offset) as usize);
                RetainedChunk {
                    dictionary: None,
                    runs: vec![(group.rows.start, vec![chunk])],
                }
            };
            let chunks = group.chunks.iter().map(retain_chunk).collect();
            Batches::from_chunks(
                &self.file,
                &self.decoder,
                group.rows.clone(),
                chunks,
                decoded_bytes,
                self.max_row_bytes,
            )
        };
        Ok(Some(ScannedRowGroup {
            location: Location::RowGroup(location),
            batches,
        }))
    }

    async fn scan_large_group(
        &mut self,
        group: &RowGroupInfo,
    ) -> Result<ScannedRowGroup, ScanError> {
        let schema = self.file.file_schema();
        let codecs = schema
            .get_codecs(group.rows.start)
            .with_path(self.file.path())?;
        let (mut columns, mut chunks, mut decoded_bytes) = (Vec::new(), Vec::new(), 0_u64);
        let mut reservation = PageReservation::new(self.page_budget);
        if !self.reads_all_leaves {
            // A row group that waits before its first read holds no prefetched blocks.
            let selected = group
                .chunks
                .iter()
                .enumerate()
                .filter(|(index, _)| self.decoder.is_leaf_selected(*index));
            let stored_bytes = selected.map(|(_, chunk)| chunk.end - chunk.start).sum();
            reservation
                .reserve_bytes(stored_bytes)
                .await
                .with_path(self.file.path())?;
        }
        for (leaf_index, chunk) in group.chunks.iter().enumerate() {
            let is_selected = self.decoder.is_leaf_selected(leaf_index);
            let mut retained = RetainedChunk::default();
            if is_selected || self.reads_all_leaves {
                let scanner = ChunkScanner {
                    leaf: &schema.leaves[leaf_index],
                    codec: codecs[leaf_index],
                    rows: group.rows.clone(),
                    retained: is_selected.then_some(&mut retained),
                    slicer: &mut self.slicer,
                    reservation: &mut reservation,
                    max_buffer_bytes: 0,
                    finds_checkpoints: self.reads_all_leaves,
                };
                let column = scanner.scan(&mut self.reader, chunk.clone()).await?;
                if is_selected {
                    decoded_bytes = decoded_bytes.saturating_add(column.decoded_bytes);
                }
                columns.push(column);
            }
            chunks.push(retained);
        }
        let row_count = group.rows.end - group.rows.start;
        let mut scanned = ScannedRowGroup {
            location: Location::Pages(Arc::new(PagedRowGroup {
                first_row: group.rows.start,
                row_count,
                columns,
            })),
            batches: Batches::from_chunks(
                &self.file,
                &self.decoder,
                group.rows.clone(),
                chunks,
                decoded_bytes,
                self.max_row_bytes,
            ),
        };
        scanned.batches.hold_reservation(reservation);
        Ok(scanned)
    }
}

/// Only then can the reader return the chunks one by one after it has returned them together.
fn are_chunks_ordered(group: &RowGroupInfo) -> bool {
    group
        .chunks
        .is_sorted_by(|left, right| left.end <= right.start)
}

/// Returns the range that spans all of the group's chunks, if it is read at once.
fn get_whole_range(group: &RowGroupInfo, reads_all_leaves: bool) -> Option<Range<u64>> {
    let max_bytes = match reads_all_leaves && are_chunks_ordered(group) {
        true => MAX_COMPARED_BYTES,
        false => MAX_SMALL_ROW_GROUP_BYTES,
    };
    let start = group.chunks.iter().map(|chunk| chunk.start).min()?;
    let end = group.chunks.iter().map(|chunk| chunk.end).max()?;
    (end - start <= max_bytes).then_some(start..end)
}

/// See [`FileScanner::read`]. After an error or a cancelled call, discard the reader.
pub struct BatchReader {
    scan: RowGroupScan,
    batches: Option<Batches>,
    next_row: u64,
}

impl BatchReader {
    pub(super) fn new(scan: RowGroupScan) -> Self {
        Self {
            scan,
            batches: None,
            next_row: 0,
        }
    }

    /// See [`RowGroupScan::with_page_budget`].
    pub fn with_page_budget(mut self, page_budget: Option<PageBudget>) -> Self {
        self.scan.page_budget = page_budget;
        self
    }

    /// Returns the bytes of the current row group that count against the page budget.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.batches.as_ref().map_or(0, Batches::get_reserved_bytes)
    }

    /// Returns the file position of the next batch's first row, and the batch.
    pub async fn next_batch(&mut self) -> Result<Option<(u64, RecordBatch)>, ScanError> {
        loop {
            if let Some(batch) = self.batches.as_mut().and_then(Iterator::next).transpose()? {
                let first_row = self.next_row;
                self.next_row += batch.num_rows() as u64;
                return Ok(Some((first_row, batch)));
            }
            let Some(group) = self.scan.next_row_group().await? else {
                return Ok(None);
            };
            (self.next_row, self.batches) = (group.location.first_row(), Some(group.batches));
        }
    }
}

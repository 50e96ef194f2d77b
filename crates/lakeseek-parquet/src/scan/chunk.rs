//! Walks the pages of a large row group's column chunk and groups them into row-aligned runs.

use std::ops::Range;

use bytes::Bytes;
use lakeseek_types::{ByteRange, ColumnPages, PageRun};

use super::location_cost::estimate_decoded_bytes;
use super::memory::{MAX_UNCOUNTED_BYTES, PageReservation};
use super::prefetch::PrefetchReader;
use super::slicing::PageSlicer;
use crate::checkpoints::{PageCheckpoints, unite_entries};
use crate::compression::{Codec, Extent};
use crate::encoding::levels::DataPage;
use crate::error::{DecodeError, Result, ScanError, WithPath, decode_error, ensure_valid};
use crate::format::page::{Page, PageHeader, PageKind};
use crate::format::reader::ByteReader;
use crate::leaf_pages::check_row_count;
use crate::schema::Leaf;

/// A page joins the previous run if both fit in this size, which bounds the directory's size.
pub const MERGED_RUN_BYTES: usize = 4 << 10;
/// Covers page headers without long statistics.
const INITIAL_HEADER_BYTES: u64 = 256;
const MAX_HEADER_BYTES: u64 = 64 << 20;
/// A larger page that need not be decoded is only hashed, in parts, and gets no checkpoints.
const MAX_LOADED_PAGE_BYTES: u32 = 32 << 20;
const HASHED_PART_BYTES: u64 = 1 << 20;
/// The prefixes of such a page, stored and decompressed, in which its repetition levels are sought.
const LEVEL_PREFIX_BYTES: [u32; 3] = [1 << 20, 6 << 20, MAX_LOADED_PAGE_BYTES];
/// A larger decompression buffer is freed after its page, because no reservation covers it then.
const MAX_REUSED_BUFFER_BYTES: usize = 16 << 20;

/// The header and body of a page.
enum StoredPage {
    Loaded(Bytes),
    /// Its own checksum has been verified.
    Hashed {
        header: PageHeader,
        length: usize,
        hasher: crc32fast::Hasher,
        /// The result of `count_rows`.
        rows: (bool, u64),
    },
}

/// The stored pages of a column chunk.
#[derive(Default)]
pub struct RetainedChunk {
    pub dictionary: Option<Bytes>,
    /// Each run's first row and its pages.
    pub runs: Vec<(u64, Vec<Bytes>)>,
}

pub struct ChunkScanner<'a> {
    pub leaf: &'a Leaf,
    pub codec: Codec,
    /// The file positions of the row group's rows.
    pub rows: Range<u64>,
    /// Receives the pages, if the column will be decoded.
    pub retained: Option<&'a mut RetainedChunk>,
    pub slicer: &'a mut PageSlicer,
    pub finds_checkpoints: bool,
    pub reservation: &'a mut PageReservation,
    /// The decompression buffer of the largest data page so far.
    pub max_buffer_bytes: u64,
}

/// The page directory so far.
#[derive(Default)]
struct Directory {
    column: ColumnPages,
    dictionary_header: PageHeader,
    dictionary_checkpoints: Option<PageCheckpoints>,
    /// One item per run.
    run_checkpoints: Vec<Option<PageCheckpoints>>,
}

impl Directory {
    fn add_sizes(&mut self, header: &PageHeader, leaf: &Leaf) {
        let dictionary = &self.dictionary_header;
        let decoded_bytes = estimate_decoded_bytes(header, dictionary, leaf);
        self.column.decoded_bytes = self.column.decoded_bytes.saturating_add(decoded_bytes);
        let buffer_bytes =
            u64::from(dictionary.uncompressed_bytes) + u64::from(header.uncompressed_bytes);
        self.column.buffer_bytes = self.column.buffer_bytes.max(buffer_bytes);
    }

    /// Notes that the last run gained a page, so that it is read whole.
    fn extend_run(&mut self, page_entries: Option<Range<u32>>) {
        let Some(checkpoints) = self.run_checkpoints.last_mut() else {
            return;
        };
        let run_entries = checkpoints
            .take()
            .map(|checkpoints| checkpoints.unite_all_entries());
        *checkpoints = run_entries
            .zip(page_entries)
            .map(|(left, right)| PageCheckpoints::from_entries(unite_entries(left, right)));
    }

    fn finish(mut self) -> ColumnPages {
        let mut records = Vec::new();
        let encoded_run_count = match &self.dictionary_checkpoints {
            Some(checkpoints) => {
                checkpoints.write(0, &mut records);
                self.column.pages.len() - self.column.fallback_run_count as usize
            }
            None => 0,
        };
        for (run_index, checkpoints) in self.run_checkpoints.iter().enumerate() {
            if let Some(checkpoints) = checkpoints
                && (checkpoints.slices.len() > 1 || run_index < encoded_run_count)
            {
                checkpoints.write(run_index + 1, &mut records);
            }
        }
        self.column.checkpoints = records.into();
        self.column
    }
}

impl ChunkScanner<'_> {
    /// Reads `chunk` one page at a time and returns its page directory.
    pub async fn scan(
        mut self,
        reader: &mut PrefetchReader,
        mut chunk: Range<u64>,
    ) -> Result<ColumnPages, ScanError> {
        let mut directory = Directory::default();
        let mut next_row = self.rows.start;
        while !chunk.is_empty() {
            let (header, header_bytes) = read_header(reader, chunk.clone()).await?;
            let length = header_bytes.len() as u64 + u64::from(header.compressed_bytes);
            if length > chunk.end - chunk.start {
                return Err(DecodeError::Truncated).with_path(reader.path());
            }
            let range = chunk.start..chunk.start + length;
            let stored = match self.count_unloaded_rows(reader, &range, header).await? {
                Some(rows) => hash_page(reader, range, header, &header_bytes, rows).await?,
                None => {
                    self.reserve_page(&header).await.with_path(reader.path())?;
                    let is_counted = self.retained.is_some() || length > MAX_UNCOUNTED_BYTES;
                    StoredPage::Loaded(match is_counted {
                        true => reader.take(range).await?,
                        false => reader.read(range).await?,
                    })
                }
            };
            next_row += self
                .add_page(&mut directory, chunk.start, &stored, next_row)
                .with_path(reader.path())?;
            chunk.start += length;
            if self.slicer.buffer.capacity_bytes() > MAX_REUSED_BUFFER_BYTES {
                *self.slicer = PageSlicer::default();
            }
        }
        check_row_count(next_row - self.rows.start, self.rows.end - self.rows.start)
            .with_path(reader.path())?;
        Ok(directory.finish())
    }

    /// Returns `count_rows` for the page at `range`, or `None` if the page has to be loaded.
    async fn count_unloaded_rows(
        &mut self,
        reader: &mut PrefetchReader,
        range: &Range<u64>,
        header: PageHeader,
    ) -> Result<Option<(bool, u64)>, ScanError> {
        if !self.reads_only_levels(&header) {
            return Ok(None);
        }
        if self.leaf.max_repetition_level == 0 || !header.has_data() {
            return Ok(self
                .count_rows(&Page::new(header, &[], Extent::Prefix))
                .ok());
        }
        for prefix_bytes in LEVEL_PREFIX_BYTES {
            let end = range.end.min(range.start + u64::from(prefix_bytes));
            let temporary_bytes = 2 * (end - range.start) + u64::from(prefix_bytes);
            self.reservation
                .reserve_bytes(temporary_bytes)
                .await
                .with_path(reader.path())?;
            let prefix = reader.read(range.start..end).await?;
            // A prefix that is too short gives an error, never other levels.
            let page = Page::parse_prefix(&prefix, prefix_bytes);
            if let Ok(rows) = page.and_then(|page| self.count_rows(&page)) {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// Reserves the memory for loading a page, and for decoding it if the column is retained. In any
    /// other column, only a large page whose levels are in no prefix can make the file unreadable.
    async fn reserve_page(&mut self, header: &PageHeader) -> Result<()> {
        let stored_bytes = u64::from(header.compressed_bytes);
        let buffer_bytes = match self.codec {
            Codec::Uncompressed => 0,
            Codec::Zstd | Codec::Gzip if self.reads_only_levels(header) => 0,
            _ => header.uncompressed_bytes.into(),
        };
        if self.retained.is_none() {
            let temporary_bytes = stored_bytes + buffer_bytes;
            if is_large_page(header) {
                self.reservation.check_process_size(temporary_bytes)?;
            }
            return self.reservation.reserve_bytes(temporary_bytes).await;
        }
        let mut added_bytes = buffer_bytes;
        if header.kind != PageKind::Dictionary {
            added_bytes = buffer_bytes.saturating_sub(self.max_buffer_bytes);
            self.max_buffer_bytes += added_bytes;
        }
        self.reservation.retained_bytes += stored_bytes + added_bytes;
        self.reservation.check_row_group_size()?;
        self.reservation.check_process_size(0)?;
        self.reservation.reserve_bytes(0).await
    }

    fn reads_only_levels(&self, header: &PageHeader) -> bool {
        self.retained.is_none() && is_large_page(header)
    }

    /// Returns the number of rows that start in the page.
    fn add_page(
        &mut self,
        directory: &mut Directory,
        offset: u64,
        stored: &StoredPage,
        next_row: u64,
    ) -> Result<u64> {
        let lists_entries = directory.dictionary_checkpoints.is_some();
        let (page, checkpoints, bytes) = match stored {
            StoredPage::Loaded(bytes) => {
                let page = Page::parse(&mut ByteReader::new(bytes))?;
                page.verify_checksum()?;
                let checkpoints = self.find_checkpoints(&page, bytes, lists_entries);
                (page, checkpoints, Some(bytes))
            }
            StoredPage::Hashed { header, .. } => {
                (Page::new(*header, &[], Extent::Prefix), None, None)
            }
        };
        let column = &mut directory.column;
        let empty_range = ByteRange {
            offset,
            length: 0,
            checksum: 0,
        };
        if page.header.kind == PageKind::Dictionary {
            ensure_valid!(
                column.dictionary.is_none() && column.pages.is_empty(),
                "the dictionary page at offset {offset} is not the first page of its column chunk"
            );
            extend_range(column.dictionary.insert(empty_range), stored)?;
            directory.dictionary_header = page.header;
            directory.dictionary_checkpoints =
                checkpoints.filter(|checkpoints| checkpoints.slices.len() > 1);
            if let Some(retained) = &mut self.retained {
                retained.dictionary = bytes.cloned();
            }
            return Ok(0);
        }
        let (starts_row, row_count) = match stored {
            StoredPage::Loaded(_) => self.count_rows(&page)?,
            StoredPage::Hashed { rows, .. } => *rows,
        };
        let starts_run = column.pages.last().is_none_or(|run| {
            starts_row
                && run.row_count > 0
                && run.range.length as usize + stored.get_length() > MERGED_RUN_BYTES
        });
        ensure_valid!(
            starts_row || next_row > self.rows.start || !page.header.has_data(),
            "the column chunk's first page, at offset {offset}, starts inside a row"
        );
        if starts_run {
            column.fallback_run_count += u64::from(column.dictionary.is_some());
            column.pages.push(PageRun {
                range: empty_range,
                row_count: 0,
            });
        }
        if page.header.uses_dictionary() {
            column.fallback_run_count = 0;
        }
        let run_index = column.pages.len() - 1;
        column.pages[run_index].row_count += row_count;
        extend_range(&mut column.pages[run_index].range, stored)?;
        directory.add_sizes(&page.header, self.leaf);
        let checkpoints = match checkpoints {
            None if lists_entries && !page.header.uses_dictionary() => {
                Some(PageCheckpoints::from_entries(0..0))
            }
            checkpoints => checkpoints,
        };
        if starts_run {
            directory.run_checkpoints.push(checkpoints);
        } else {
            directory.extend_run(checkpoints.map(|checkpoints| checkpoints.unite_all_entries()));
        }
        if let Some(retained) = &mut self.retained {
            retained.runs.resize(run_index + 1, (next_row, Vec::new()));
            retained.runs[run_index].1.extend(bytes.cloned());
        }
        Ok(row_count)
    }

    /// A page that cannot be decoded gets no checkpoints, and fails only the lookups that need it.
    fn find_checkpoints(
        &mut self,
        page: &Page,
        bytes: &[u8],
        lists_entries: bool,
    ) -> Option<PageCheckpoints> {
        let has_values = page.header.has_data() || page.header.kind == PageKind::Dictionary;
        if !self.finds_checkpoints || !has_values || self.reads_only_levels(&page.header) {
            return None;
        }
        self.slicer
            .slice_page(page, bytes, self.leaf, self.codec, lists_entries)
            .ok()?
    }

    /// Returns whether the page's first value starts a row, and how many rows start in the page.
    fn count_rows(&mut self, page: &Page) -> Result<(bool, u64)> {
        match self.leaf.max_repetition_level {
            _ if !page.header.has_data() => Ok((false, 0)),
            0 => Ok((true, page.header.value_count.into())),
            // Version 2 headers state a row count, but some writers split rows over such pages too.
            max_level => {
                self.slicer.buffer.reset();
                let (mut first_level, mut row_count) = (None, 0);
                DataPage::open(page, self.codec, &mut self.slicer.buffer)?.visit_repetition_runs(
                    max_level,
                    |level, count| {
                        first_level.get_or_insert(level);
                        row_count += u64::from(level == 0) * count as u64;
                    },
                )?;
                Ok((first_level == Some(0), row_count))
            }
        }
    }
}

impl StoredPage {
    fn get_length(&self) -> usize {
        match self {
            Self::Loaded(bytes) => bytes.len(),
            Self::Hashed { length, .. } => *length,
        }
    }
}

fn extend_range(range: &mut ByteRange, stored: &StoredPage) -> Result<()> {
    range.length = u32::try_from(range.length as usize + stored.get_length())
        .map_err(|_| decode_error!(Unsupported, "4 GiB of pages without a row boundary"))?;
    let mut hasher = crc32fast::Hasher::new_with_initial(range.checksum);
    match stored {
        StoredPage::Loaded(bytes) => hasher.update(bytes),
        StoredPage::Hashed {
            hasher: page_hasher,
            ..
        } => hasher.combine(page_hasher),
    }
    range.checksum = hasher.finalize();
    Ok(())
}

fn is_large_page(header: &PageHeader) -> bool {
    header.compressed_bytes.max(header.uncompressed_bytes) > MAX_LOADED_PAGE_BYTES
}

/// Returns the header of the first page in `remaining`, and the header's bytes.
async fn read_header(
    reader: &mut PrefetchReader,
    remaining: Range<u64>,
) -> Result<(PageHeader, Bytes), ScanError> {
    let available_bytes = remaining.end - remaining.start;
    let mut header_limit = INITIAL_HEADER_BYTES;
    loop {
        let end = remaining.start + header_limit.min(available_bytes);
        let prefix = reader.read(remaining.start..end).await?;
        let mut header_reader = ByteReader::new(&prefix);
        match PageHeader::parse(&mut header_reader) {
            Err(DecodeError::Truncated) if header_limit < available_bytes.min(MAX_HEADER_BYTES) => {
                header_limit *= 8
            }
            result => {
                let header_length = prefix.len() - header_reader.remaining.len();
                return Ok((
                    result.with_path(reader.path())?,
                    prefix.slice(..header_length),
                ));
            }
        }
    }
}

/// `range` starts with `header_bytes`.
async fn hash_page(
    reader: &mut PrefetchReader,
    range: Range<u64>,
    header: PageHeader,
    header_bytes: &[u8],
    rows: (bool, u64),
) -> Result<StoredPage, ScanError> {
    let body_hasher =
        hash_range(reader, range.start + header_bytes.len() as u64..range.end).await?;
    header
        .verify_checksum(|| body_hasher.clone().finalize())
        .with_path(reader.path())?;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(header_bytes);
    hasher.combine(&body_hasher);
    Ok(StoredPage::Hashed {
        header,
        length: (range.end - range.start) as usize,
        hasher,
        rows,
    })
}

async fn hash_range(
    reader: &mut PrefetchReader,
    range: Range<u64>,
) -> Result<crc32fast::Hasher, ScanError> {
    let mut hasher = crc32fast::Hasher::new();
    for start in range.clone().step_by(HASHED_PART_BYTES as usize) {
        let end = range.end.min(start + HASHED_PART_BYTES);
        hasher.update(&reader.read(start..end).await?);
    }
    Ok(hasher)
}

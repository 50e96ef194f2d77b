//! Stores record batches in an unnamed temporary file, as zstd-compressed Arrow IPC blocks.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use zstd::bulk::{Compressor, Decompressor};

use crate::error::{LayoutError, Result};

const COMPRESSION_LEVEL: i32 = 1;

/// A file to which several threads append. Its space is freed with its last segment.
pub(super) struct SpillFile {
    file: File,
    length: AtomicU64,
    directory: PathBuf,
}

impl SpillFile {
    pub fn create(directory: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            file: create_temporary_file(directory)?,
            length: 0.into(),
            directory: directory.to_owned(),
        }))
    }

    fn append_block(&self, bytes: &[u8]) -> io::Result<Block> {
        let mut compressor = Compressor::new(COMPRESSION_LEVEL)?;
        // These rows replace the table's own, so disk errors must not pass unnoticed.
        compressor.include_checksum(true)?;
        let stored = compressor.compress(bytes)?;
        let offset = self
            .length
            .fetch_add(stored.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(&stored, offset)?;
        Ok(Block {
            offset,
            stored_length: stored.len(),
            length: bytes.len(),
        })
    }

    fn read_block(&self, block: Block) -> io::Result<Vec<u8>> {
        let mut stored = vec![0; block.stored_length];
        self.file.read_exact_at(&mut stored, block.offset)?;
        Decompressor::new()?.decompress(&stored, block.length)
    }
}

pub(super) fn create_temporary_file(directory: &Path) -> Result<File> {
    tempfile::tempfile_in(directory).map_err(|error| convert_io_error(directory, error))
}

pub(super) fn convert_io_error(directory: &Path, source: io::Error) -> LayoutError {
    LayoutError::TemporaryFile {
        directory: directory.to_owned(),
        source,
    }
}

#[derive(Clone, Copy)]
struct Block {
    offset: u64,
    stored_length: usize,
    length: usize,
}

/// A queue of record batches in a spill file.
#[derive(Clone)]
pub(super) struct Segment {
    file: Arc<SpillFile>,
    blocks: VecDeque<Block>,
}

impl Segment {
    pub fn new(file: &Arc<SpillFile>) -> Self {
        Self {
            file: file.clone(),
            blocks: VecDeque::new(),
        }
    }

    pub fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
        writer.write(batch)?;
        let block = self.file.append_block(&writer.into_inner()?);
        self.blocks
            .push_back(block.map_err(|error| convert_io_error(&self.file.directory, error))?);
        Ok(())
    }

    pub fn pop_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(block) = self.blocks.pop_front() else {
            return Ok(None);
        };
        let bytes = self
            .file
            .read_block(block)
            .map_err(|error| convert_io_error(&self.file.directory, error))?;
        Ok(StreamReader::try_new(&bytes[..], None)?
            .next()
            .transpose()?)
    }
}

//! Encodes record batches as row groups, with one zstd context for the whole file.
//!
//! The `parquet` crate creates two zstd contexts per column chunk, which costs more than
//! compressing a small chunk. So it encodes each row group into a scratch buffer without zstd, and
//! this module compresses the pages while copying them to the file.

use std::io::Write;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_writer::{ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, PageType, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaDataPtr};
use parquet::file::properties::WriterPropertiesPtr;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::TypePtr;

use super::{WriteError, WriterOptions};

/// A row group that is ready to be appended to a file.
pub(super) struct EncodedRowGroup {
    row_count: usize,
    /// For each leaf column, a buffer and the metadata whose offsets refer to it.
    chunks: Vec<(Bytes, ColumnChunkMetaData)>,
}

impl EncodedRowGroup {
    pub fn size_bytes(&self) -> i64 {
        self.chunks
            .iter()
            .map(|(_, metadata)| metadata.compressed_size())
            .sum()
    }

    pub fn append_to<W: Write + Send>(self, file: &mut SerializedFileWriter<W>) -> Result<()> {
        let mut row_group = file.next_row_group()?;
        for (buffer, metadata) in self.chunks {
            let chunk = ColumnCloseResult {
                bytes_written: metadata.compressed_size() as u64,
                rows_written: self.row_count as u64,
                metadata,
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            row_group.append_column(&buffer, chunk)?;
        }
        row_group.close().map(drop)
    }
}

pub(super) struct RowGroupEncoder {
    root_type: TypePtr,
    properties: WriterPropertiesPtr,
    column_writer_factory: ArrowRowGroupWriterFactory,
    leaf_compressions: Vec<Compression>,
    compressor: zstd::bulk::Compressor<'static>,
}

impl RowGroupEncoder {
    /// Starts a Parquet file on `output`, and returns it with the encoder of its row groups.
    pub fn start_file<W: Write + Send>(
        output: W,
        schema: SchemaRef,
        options: &WriterOptions,
    ) -> Result<(Self, SerializedFileWriter<W>), WriteError> {
        let descriptor = ArrowSchemaConverter::new().convert(&schema)?;
        let properties = Arc::new(options.build_properties(&descriptor)?);
        let root_type = descriptor.root_schema_ptr();
        let file = SerializedFileWriter::new(output, root_type.clone(), properties.clone())?;
        let encoder = Self {
            root_type,
            properties,
            column_writer_factory: ArrowRowGroupWriterFactory::new(&file, schema),
            leaf_compressions: descriptor
                .columns()
                .iter()
                .map(|leaf| options.get_compression(leaf))
                .collect(),
            compressor: zstd::bulk::Compressor::default(),
        };
        Ok((encoder, file))
    }

    pub fn encode(&mut self, batch: &RecordBatch) -> Result<EncodedRowGroup> {
        let (scratch, row_group) = self.encode_without_zstd(batch)?;
        let row_count = batch.num_rows();
        let mut chunks = Vec::with_capacity(row_group.num_columns());
        for (index, chunk) in row_group.columns().iter().enumerate() {
            chunks.push(match self.leaf_compressions[index] {
                Compression::ZSTD(level) => {
                    let pages = SerializedPageReader::new(
                        Arc::new(scratch.clone()),
                        chunk,
                        row_count,
                        None,
                    )?;
                    self.compress_chunk(pages, chunk, level)?
                }
                _ => (scratch.clone(), chunk.clone()),
            });
        }
        Ok(EncodedRowGroup { row_count, chunks })
    }

    fn encode_without_zstd(&self, batch: &RecordBatch) -> Result<(Bytes, RowGroupMetaDataPtr)> {
        let mut scratch =
            SerializedFileWriter::new(Vec::new(), self.root_type.clone(), self.properties.clone())?;
        let mut row_group = scratch.next_row_group()?;
        let mut writers = self
            .column_writer_factory
            .create_column_writers(0)?
            .into_iter();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            for (leaf, mut writer) in compute_leaves(field, column)?.iter().zip(&mut writers) {
                writer.write(leaf)?;
                writer.close()?.append_to_row_group(&mut row_group)?;
            }
        }
        let metadata = row_group.close()?;
        scratch.flush()?;
        Ok((std::mem::take(scratch.inner_mut()).into(), metadata))
    }

    fn compress_chunk(
        &mut self,
        pages: SerializedPageReader<Bytes>,
        chunk: &ColumnChunkMetaData,
        level: ZstdLevel,
    ) -> Result<(Bytes, ColumnChunkMetaData)> {
        self.compressor
            .set_compression_level(level.compression_level())?;
        let mut output = TrackedWrite::new(Vec::new());
        let mut page_writer = SerializedPageWriter::new(&mut output);
        let mut uncompressed_bytes = 0;
        let mut data_page_offset = 0;
        for page in pages {
            let mut page = page?;
            let page_bytes = page.buffer().len();
            match &mut page {
                Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => {
                    *buf = self.compressor.compress(buf)?.into()
                }
                Page::DataPageV2 { .. } => {
                    unreachable!("the writer properties select version 1 data pages")
                }
            }
            let written = page_writer.write_page(CompressedPage::new(page, page_bytes))?;
            uncompressed_bytes += written.uncompressed_size;
            if written.page_type == PageType::DICTIONARY_PAGE {
                data_page_offset = written.bytes_written as i64;
            }
        }
        let buffer = Bytes::from(output.into_inner()?);
        let metadata = chunk
            .clone()
            .into_builder()
            .set_compression(Compression::ZSTD(level))
            .set_dictionary_page_offset((data_page_offset > 0).then_some(0))
            .set_data_page_offset(data_page_offset)
            .set_total_compressed_size(buffer.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes as i64)
            .build()?;
        Ok((buffer, metadata))
    }
}

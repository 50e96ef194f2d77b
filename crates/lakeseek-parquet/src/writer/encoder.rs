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
use parquet::arrow::arrow_writer::{ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, PageType, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, ColumnChunkMetaDataBuilder, RowGroupMetaDataPtr,
};
use parquet::file::properties::WriterPropertiesPtr;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};

use super::schema::convert_schema;
use super::{ColumnEncoding, DecompressionCharge, WriteError, WriterOptions};

/// How one leaf column is stored.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeafFormat {
    pub encoding: ColumnEncoding,
    pub compression: Compression,
}

pub(super) struct EncodedChunk {
    buffer: Bytes,
    /// Its offsets refer to `buffer`.
    pub metadata: ColumnChunkMetaData,
    /// The size in bytes, plus the [`DecompressionCharge`] of its zstd pages.
    pub cost: f64,
}

/// A row group that is ready to be appended to a file.
pub(super) struct EncodedRowGroup {
    row_count: usize,
    /// One per leaf column.
    pub chunks: Vec<EncodedChunk>,
}

impl EncodedRowGroup {
    pub fn size_bytes(&self) -> i64 {
        self.chunks
            .iter()
            .map(|chunk| chunk.metadata.compressed_size())
            .sum()
    }

    pub fn append_to<W: Write + Send>(self, file: &mut SerializedFileWriter<W>) -> Result<()> {
        let mut row_group = file.next_row_group()?;
        for chunk in self.chunks {
            let result = ColumnCloseResult {
                bytes_written: chunk.metadata.compressed_size() as u64,
                rows_written: self.row_count as u64,
                metadata: chunk.metadata,
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            row_group.append_column(&chunk.buffer, result)?;
        }
        row_group.close().map(drop)
    }
}

pub(super) struct RowGroupEncoder {
    descriptor: SchemaDescriptor,
    formats: Vec<LeafFormat>,
    properties: WriterPropertiesPtr,
    charge: DecompressionCharge,
    compressor: zstd::bulk::Compressor<'static>,
}

impl RowGroupEncoder {
    /// Starts a Parquet file on `output`, and returns it with the encoder of its row groups.
    pub fn start_file<W: Write + Send>(
        output: W,
        schema: &SchemaRef,
        options: &WriterOptions,
    ) -> Result<(Self, SerializedFileWriter<W>), WriteError> {
        let descriptor = convert_schema(schema)?;
        let leaves = descriptor.columns().iter();
        let formats: Vec<_> = leaves.map(|leaf| options.list_formats(leaf)[0]).collect();
        let properties = Arc::new(options.build_properties(&descriptor, &formats)?);
        let file =
            SerializedFileWriter::new(output, descriptor.root_schema_ptr(), properties.clone())?;
        let encoder = Self {
            descriptor,
            formats,
            properties,
            charge: options.decompression_charge,
            compressor: zstd::bulk::Compressor::default(),
        };
        Ok((encoder, file))
    }

    pub fn get_leaves(&self) -> &[ColumnDescPtr] {
        self.descriptor.columns()
    }

    pub fn get_formats(&self) -> &[LeafFormat] {
        &self.formats
    }

    /// Sets the format of each leaf in later row groups.
    pub fn set_formats(
        &mut self,
        options: &WriterOptions,
        formats: Vec<LeafFormat>,
    ) -> Result<(), WriteError> {
        self.properties = Arc::new(options.build_properties(&self.descriptor, &formats)?);
        self.formats = formats;
        Ok(())
    }

    pub fn encode(&mut self, batch: &RecordBatch) -> Result<EncodedRowGroup> {
        let (scratch, row_group) = self.encode_without_zstd(batch)?;
        let row_count = batch.num_rows();
        let mut chunks = Vec::with_capacity(row_group.num_columns());
        for (index, chunk) in row_group.columns().iter().enumerate() {
            chunks.push(match self.formats[index].compression {
                Compression::ZSTD(level) => {
                    let pages = SerializedPageReader::new(
                        Arc::new(scratch.clone()),
                        chunk,
                        row_count,
                        None,
                    )?;
                    self.compress_chunk(pages, chunk, level)?
                }
                _ => EncodedChunk {
                    buffer: scratch.clone(),
                    metadata: copy_required_metadata(chunk).build()?,
                    cost: chunk.compressed_size() as f64,
                },
            });
        }
        Ok(EncodedRowGroup { row_count, chunks })
    }

    fn encode_without_zstd(&self, batch: &RecordBatch) -> Result<(Bytes, RowGroupMetaDataPtr)> {
        let mut scratch = SerializedFileWriter::new(
            Vec::new(),
            self.descriptor.root_schema_ptr(),
            self.properties.clone(),
        )?;
        let mut writers = ArrowRowGroupWriterFactory::new(&scratch, batch.schema())
            .create_column_writers(0)?
            .into_iter();
        let mut row_group = scratch.next_row_group()?;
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
    ) -> Result<EncodedChunk> {
        let mut output = TrackedWrite::new(Vec::new());
        let mut page_writer = SerializedPageWriter::new(&mut output);
        let mut uncompressed_bytes = 0;
        let mut data_page_offset = 0;
        let mut total_charge = 0.0;
        for page in pages {
            let mut page = page?;
            let page_bytes = page.buffer().len();
            let (Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. }) = &mut page else {
                unreachable!("the writer properties select version 1 data pages")
            };
            let (frame, charge) = self.compress_page(buf, level)?;
            *buf = frame.into();
            total_charge += charge;
            let written = page_writer.write_page(CompressedPage::new(page, page_bytes))?;
            uncompressed_bytes += written.uncompressed_size;
            if written.page_type == PageType::DICTIONARY_PAGE {
                data_page_offset = written.bytes_written as i64;
            }
        }
        let buffer = Bytes::from(output.into_inner()?);
        let metadata = copy_required_metadata(chunk)
            .set_compression(Compression::ZSTD(level))
            .set_dictionary_page_offset((data_page_offset > 0).then_some(0))
            .set_data_page_offset(data_page_offset)
            .set_total_compressed_size(buffer.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes as i64)
            .build()?;
        Ok(EncodedChunk {
            cost: buffer.len() as f64 + total_charge,
            buffer,
            metadata,
        })
    }

    /// Returns a zstd frame and its charge. If compression saves less than the charge, the frame
    /// uses the lowest level, which has no entropy tables and decodes at the speed of a copy.
    fn compress_page(&mut self, page: &[u8], level: ZstdLevel) -> Result<(Vec<u8>, f64)> {
        let charge = self.charge.compute_bytes(page.len());
        if page.len() as f64 > charge {
            self.compressor
                .set_compression_level(level.compression_level())?;
            let frame = self.compressor.compress(page)?;
            if frame.len() >= page.len() {
                return Ok((frame, 0.0));
            }
            if frame.len() as f64 + charge <= page.len() as f64 {
                return Ok((frame, charge));
            }
        }
        self.compressor
            .set_compression_level(zstd::zstd_safe::min_c_level())?;
        Ok((self.compressor.compress(page)?, 0.0))
    }
}

/// Copies the required fields and the statistics. Level histograms, page encoding counts and the
/// deprecated copy of the bounds are omitted: every scan parses them once per column chunk.
fn copy_required_metadata(chunk: &ColumnChunkMetaData) -> ColumnChunkMetaDataBuilder {
    let builder = ColumnChunkMetaData::builder(chunk.column_descr_ptr())
        .set_encodings_mask(*chunk.encodings_mask())
        .set_compression(chunk.compression())
        .set_num_values(chunk.num_values())
        .set_dictionary_page_offset(chunk.dictionary_page_offset())
        .set_data_page_offset(chunk.data_page_offset())
        .set_total_compressed_size(chunk.compressed_size())
        .set_total_uncompressed_size(chunk.uncompressed_size());
    let Some(statistics) = chunk.statistics().cloned() else {
        return builder;
    };
    builder.set_statistics(match statistics {
        Statistics::Int32(values) => values.with_backwards_compatible_min_max(false).into(),
        Statistics::Int64(values) => values.with_backwards_compatible_min_max(false).into(),
        other => other,
    })
}

//! Rewrites the live rows of one file group as clustered files.

use std::sync::{Arc, OnceLock};

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::metadata_columns::{last_updated_sequence_number_field, row_id_field};
use lakeseek_source::overwrites::OverwriteCheck;
use lakeseek_source::{
    DataFile, Field, FieldIds, FieldType, FileScan, LiveFile, TableReader, TableSchema, TableState,
};
use lakeseek_storage::Storage;
use roaring::RoaringTreemap;

use super::plan::{FileGroup, split_by_size};
use crate::clustering::{
    Clusterer, OutputFile, RowSource, SortInput, estimate_read_bytes, select_stored_fields,
};
use crate::error::{LayoutError, Result};
use crate::job::Job;
use crate::lineage::inherit_lineage;
use crate::live_files::{estimate_row_group_bytes, read_row_count};
use crate::verification::{DigestInput, Verifier};

/// How many files a worker opens ahead of the one that it reads.
const PREFETCHED_FILES: usize = 16;
/// A generous estimate of the size of decoded rows relative to Parquet.
const MAX_DECODED_SIZE_RATIO: u64 = 16;
const ROW_LINEAGE_FORMAT_VERSION: u8 = 3;

/// Returns the columns of rewritten files. With row lineage, the last two are `_row_id` and
/// `_last_updated_sequence_number`.
pub(super) fn build_output_schema(state: &TableState) -> TableSchema {
    let mut schema = select_stored_fields(&state.schema);
    if state.format_version >= ROW_LINEAGE_FORMAT_VERSION {
        let fields = [row_id_field(), last_updated_sequence_number_field()];
        schema
            .fields
            .extend(fields.map(|field| Field::optional(field.id, &field.name, FieldType::Long)));
    }
    schema
}

/// A file that a rewrite replaces. The row at position P has the origin `first_origin + P`.
pub(super) struct InputFile {
    pub file: LiveFile,
    pub first_origin: u64,
    /// From the footer, if the manifest does not record it.
    pub row_count: u64,
    /// The deleted positions that the rewrite left out. Set when the file is opened.
    pub omitted_positions: OnceLock<RoaringTreemap>,
}

/// Uploaded files that hold the live rows of `inputs`.
pub(super) struct Rewrite {
    pub inputs: Vec<Arc<InputFile>>,
    pub outputs: Vec<Arc<OutputFile>>,
}

pub(super) struct Rewriter {
    pub storage: Storage,
    pub reader: TableReader,
    /// From [`build_output_schema`].
    pub schema: TableSchema,
    pub clusterer: Arc<Clusterer>,
    /// The stored size of the files that one worker reads in turn.
    pub source_bytes: u64,
    /// Set if it is enforced.
    pub memory_limit_bytes: Option<u64>,
}

impl Rewriter {
    pub async fn rewrite_group(
        self: &Arc<Self>,
        job: &Arc<Job>,
        verifier: &Arc<Verifier>,
        overwrite_check: &OverwriteCheck,
        group: FileGroup,
    ) -> Result<Rewrite> {
        let (mut inputs, mut row_count) = (Vec::new(), 0);
        for file in group.files {
            let row_group_bytes = file
                .scan
                .file
                .size_bytes
                .checked_div(file.row_group_count.into());
            if let Some((row_group_bytes, max_bytes)) = row_group_bytes.zip(self.memory_limit_bytes)
                && row_group_bytes > max_bytes / 2
            {
                let path = file.scan.file.path.to_string();
                return Err(LayoutError::RowGroupTooLarge {
                    path,
                    row_group_bytes,
                });
            }
            let first_origin = row_count;
            row_count += read_row_count(&self.storage, &file).await?;
            inputs.push(Arc::new(InputFile {
                row_count: row_count - first_origin,
                file,
                first_origin,
                omitted_positions: OnceLock::new(),
            }));
        }
        let chunks = split_by_size(inputs.clone(), self.source_bytes, |input| {
            input.file.scan.file.size_bytes
        });
        let sources = chunks
            .into_iter()
            .map(|chunk| self.clone().read_files(chunk))
            .collect();
        let outputs = self
            .clusterer
            .write_run(job, sources, group.division)
            .await?;
        // A file that changes between the two reads of its rows fails the comparison of the digests.
        let files = Vec::from_iter(inputs.iter().map(|input| &input.file));
        Box::pin(overwrite_check.check_files(&files)).await?;

        let scans = inputs.iter().map(|input| DigestInput {
            scan: input.file.scan.clone(),
            row_group_bytes: estimate_row_group_bytes(&input.file),
            first_row_id: input.file.first_row_id,
        });
        let expected = verifier.digest_files(scans.collect()).await?;
        let files = Vec::from_iter(outputs.iter().map(|output| &output.file));
        verifier.check_files(&files, expected).await?;
        Ok(Rewrite {
            inputs,
            outputs: outputs.into_iter().map(Arc::new).collect(),
        })
    }

    fn read_files(self: Arc<Self>, inputs: Vec<Arc<InputFile>>) -> SortInput {
        let files = || inputs.iter().map(|input| &input.file);
        let size_bytes: u64 = files().map(|file| file.scan.file.size_bytes).sum();
        let row_group_bytes = files().map(estimate_row_group_bytes).max().unwrap_or(0);
        let opened = stream::iter(inputs).map(move |input| self.clone().open_file(input));
        SortInput {
            rows: opened
                .buffer_unordered(PREFETCHED_FILES)
                .try_flatten()
                .boxed(),
            decoded_bytes: size_bytes.saturating_mul(MAX_DECODED_SIZE_RATIO),
            read_bytes: estimate_read_bytes(size_bytes, row_group_bytes),
        }
    }

    /// Applies deletes after the scan, because origins and row ids depend on file positions.
    async fn open_file(self: Arc<Self>, input: Arc<InputFile>) -> Result<RowSource> {
        let scan = &input.file.scan;
        let all_rows = FileScan {
            file: DataFile {
                record_count: input.row_count,
                ..scan.file.clone()
            },
            deletes: Vec::new(),
        };
        let field_ids = self.schema.field_ids();
        let (batches, mut deleted) = futures::try_join!(
            self.reader
                .scan_file(&self.schema, &all_rows, &field_ids, FieldIds::Include),
            self.reader.load_listed_positions(&self.schema, scan),
        )?;
        deleted.remove_range(input.row_count..);
        input.omitted_positions.get_or_init(|| deleted);
        let mut next_position = 0;
        let batches = batches.map(move |batch| {
            let (batch, first_position) = (batch?, next_position);
            next_position += batch.num_rows() as u64;
            self.convert_batch(&input, &batch, first_position)
        });
        Ok(batches.boxed())
    }

    fn convert_batch(
        &self,
        input: &InputFile,
        batch: &RecordBatch,
        first_position: u64,
    ) -> Result<RecordBatch> {
        let mut columns = batch.columns().to_vec();
        if self.schema.find_by_id(row_id_field().id).is_some()
            && let Some(first_row_id) = input.file.first_row_id
        {
            let row_ids = first_row_id + first_position as i64..;
            inherit_lineage(&mut columns, row_ids, input.file.scan.file.sequence_number);
        }
        let batch = self
            .clusterer
            .attach_origins(columns, input.first_origin + first_position)?;
        let Some(deleted) = input
            .omitted_positions
            .get()
            .filter(|deleted| !deleted.is_empty())
        else {
            return Ok(batch);
        };
        let is_live = BooleanBuffer::collect_bool(batch.num_rows(), |row| {
            !deleted.contains(first_position + row as u64)
        });
        Ok(filter_record_batch(&batch, &BooleanArray::from(is_live))?)
    }
}

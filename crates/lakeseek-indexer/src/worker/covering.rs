//! Encodes the covering rows of one file.

use bytes::Bytes;
use lakeseek_index::included::{CoveringEncoder, CoveringHeader, EncodedRows};
use lakeseek_metadata::CoveringLayout;
use lakeseek_parquet::{FileScanner, PageBudget};
use lakeseek_source::TableSchema;
use lakeseek_types::{FileRecord, KeySpec, RowSet};

use crate::tasks::batch::TaskContext;

/// Every entry saves one read whatever its size, so larger ones are a poor use of the budget.
const MAX_ENTRY_BYTES: u64 = 4 << 10;
/// A file whose rows take more memory is not covered.
const MAX_DECODED_FILE_BYTES: usize = 32 << 20;
const FIELD_ID_KEY: &str = "PARQUET:field_id";

/// Encodes the entries of one file until its quota is spent.
pub struct CoveringWriter {
    encoder: Option<CoveringEncoder>,
    quota_bytes: u64,
    pub written_bytes: u64,
}

impl CoveringWriter {
    /// `scanner` has opened `file`, whose manifest entry states `size_bytes`.
    pub(crate) async fn open(
        context: &TaskContext,
        file: &FileRecord,
        size_bytes: u64,
        scanner: &FileScanner,
        page_budget: Option<PageBudget>,
    ) -> Self {
        let plan = &context.covering;
        let quota_bytes = size_bytes.saturating_mul(plan.quota_ratio);
        let mut encoder = None;
        // The size in the manifest can be wrong.
        if plan.file_ids.0.contains(file.file_id) && scanner.size_bytes() <= quota_bytes {
            // A lookup of a file that is not covered reads it, and reports what is wrong with it.
            encoder = read_all_rows(
                &context.schema,
                context.definition.key,
                file,
                scanner,
                page_budget,
            )
            .await
            .inspect_err(|error| tracing::debug!(path = %file.path, %error, "not covered"))
            .ok();
        }
        Self {
            encoder,
            quota_bytes,
            written_bytes: 0,
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.encoder.is_some()
    }

    /// Returns the `covering_rows` of the entry of `rows`, which are empty if it is not covered.
    pub fn encode_rows(&mut self, rows: &RowSet) -> Bytes {
        let max_bytes = MAX_ENTRY_BYTES.min(self.quota_bytes - self.written_bytes);
        let encoded = self
            .encoder
            .as_mut()
            .and_then(|encoder| encoder.encode_rows(rows))
            .filter(|encoded| encoded.len() as u64 <= max_bytes)
            .unwrap_or_default();
        self.written_bytes += encoded.len() as u64;
        encoded
    }
}

async fn read_all_rows(
    schema: &TableSchema,
    key: KeySpec,
    file: &FileRecord,
    scanner: &FileScanner,
    page_budget: Option<PageBudget>,
) -> anyhow::Result<CoveringEncoder> {
    let (layout, file_schema) = (CoveringLayout::new(schema, key), scanner.arrow_schema());
    let projection = schema.plan_projection(&file_schema, &layout.field_ids)?;
    let reader = scanner.read(projection.source_columns(), |_| true)?;
    let mut reader = reader.with_page_budget(page_budget);
    let mut rows = EncodedRows::default();
    while let Some((_, batch)) = reader.next_batch().await? {
        let batch = projection.apply(&batch, &file.partition_values)?;
        rows.add_rows(
            &Vec::from_iter(batch.columns().iter().map(Some)),
            batch.num_rows(),
        )?;
        anyhow::ensure!(
            rows.memory_bytes() <= MAX_DECODED_FILE_BYTES,
            "its rows exceed {MAX_DECODED_FILE_BYTES} bytes"
        );
    }
    anyhow::ensure!(
        rows.end_position() == scanner.row_count(),
        "rows are missing"
    );
    let is_whole_file_schema = file_schema.fields().iter().all(|field| {
        let field_id = field
            .metadata()
            .get(FIELD_ID_KEY)
            .and_then(|id| id.parse().ok());
        field_id.is_some_and(|id| schema.find_by_id(id).is_some())
    });
    let header = CoveringHeader {
        layout_id: layout.id,
        is_whole_file_schema,
    };
    Ok(CoveringEncoder::new(header, rows))
}

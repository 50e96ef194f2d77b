//! Indexes one data file outside a cluster, for tools that compare or build segments.

use std::sync::Arc;

use lakeseek_index::{RunOptions, Segment};
use lakeseek_metadata::{GenerationPaths, IndexDefinition};
use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_source::{DataFile, FileFingerprint, TableSchema};
use lakeseek_storage::Storage;
use lakeseek_types::FileId;
use roaring::RoaringTreemap;

use super::file::write_entries;
use super::fingerprint::read_etag_checksum;
use super::sink::RecordSink;
use crate::Thresholds;
use crate::tasks::batch::TaskContext;

/// Scans files as a worker does. It applies no deletes.
#[derive(Clone)]
pub struct SingleFileIndexer {
    pub storage: Storage,
    /// A directory of `storage` that holds large segments during a call.
    pub temporary_url: String,
    pub schema: Arc<TableSchema>,
    pub definition: IndexDefinition,
    pub runs: Option<RunOptions>,
}

impl SingleFileIndexer {
    /// Returns the deltas of `file`, in memory, and its fingerprint.
    pub async fn index_file(
        &self,
        file_id: FileId,
        file: &DataFile,
    ) -> anyhow::Result<(Vec<Segment>, FileFingerprint)> {
        let storage = &self.storage;
        let context = TaskContext {
            paths: GenerationPaths::from_directory(&self.temporary_url, 0),
            version: 0,
            schema: self.schema.clone(),
            definition: self.definition.clone(),
            covering: Default::default(),
        };
        let sink = RecordSink::new(storage, &context, Thresholds::default(), self.runs);
        let source = StorageSource::new(storage, &file.path);
        let scanner = FileScanner::open(source, Some(file.size_bytes)).await?;
        let (scanner, deleted) = (scanner.with_raw_values(), RoaringTreemap::new());
        let fingerprint = FileFingerprint {
            content_checksum: write_entries(&scanner, file_id, file, &deleted, &sink).await?,
            etag_checksum: read_etag_checksum(storage, file).await,
        };
        let output = sink.finish().await?;
        let mut deltas = Vec::from_iter(output.inline_segment);
        for delta in output.deltas {
            let url = context.paths.object_url(&delta.name);
            deltas.push(storage.get(&url).await?);
            storage.delete(&url).await?;
        }
        let segments = deltas.into_iter().map(Segment::from_bytes);
        Ok((segments.collect::<Result<_, _>>()?, fingerprint))
    }
}

//! Runs the real indexer on virtual files, which an emulator in this process serves.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use lakeseek_bench::model::VirtualTable;
use lakeseek_bench::table::TABLE_BUCKET;
use lakeseek_bench::virtual_files::{FileShape, VirtualFile, VirtualFiles};
use lakeseek_emulator::{Emulator, EmulatorConfig};
use lakeseek_index::RunOptions;
use lakeseek_indexer::SingleFileIndexer;
use lakeseek_metadata::IndexDefinition;
use lakeseek_source::{DataFile, TableSchema};
use lakeseek_storage::{Storage, StorageConfig};
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::template::FileTemplate;

pub type Templates = HashMap<FileShape, FileTemplate>;

pub struct Scanner {
    pub indexer: SingleFileIndexer,
    files: Arc<VirtualFiles>,
    _emulator: Emulator,
    _directory: TempDir,
}

impl Scanner {
    pub fn start(
        files: VirtualFiles,
        schema: Arc<TableSchema>,
        definition: IndexDefinition,
        runs: RunOptions,
        thread_count: usize,
    ) -> Result<Self> {
        let (files, directory) = (Arc::new(files), TempDir::new()?);
        let emulator = Emulator::start(EmulatorConfig {
            thread_count,
            virtual_objects: Some(files.clone()),
            ..EmulatorConfig::new(directory.path()).with_bucket(TABLE_BUCKET)
        })?;
        Ok(Self {
            indexer: SingleFileIndexer {
                storage: Storage::new(StorageConfig::with_placeholder_keys(emulator.endpoint()))?,
                temporary_url: format!("s3://{TABLE_BUCKET}/segments"),
                schema,
                definition,
                runs: Some(runs),
            },
            files,
            _emulator: emulator,
            _directory: directory,
        })
    }

    /// Scans one file of each shape that the base snapshot of `table` can have.
    pub async fn build_templates(&self, table: &Arc<VirtualTable>) -> Result<Templates> {
        let archive_shapes = (0..table.archive_parts.len()).map(|part| FileShape::Archive { part });
        let hour_count = table.initial_hour_count;
        let recent_shapes =
            [0..hour_count, hour_count..hour_count + 1].map(|hours| FileShape::Recent {
                hours,
                erased_count: 0,
            });
        let tasks = archive_shapes.chain(recent_shapes).map(|shape| {
            let (table, files) = (table.clone(), self.files.clone());
            tokio::spawn(build_template(self.indexer.clone(), files, table, shape))
        });
        try_join_all(tasks).await?.into_iter().collect()
    }
}

async fn build_template(
    indexer: SingleFileIndexer,
    files: Arc<VirtualFiles>,
    table: Arc<VirtualTable>,
    shape: FileShape,
) -> Result<(FileShape, FileTemplate)> {
    let layout = files.get_layout(&shape)?;
    let file = VirtualFile {
        bucket: 0,
        first_cohort: 0,
        shape,
        written_unix_ms: 0,
    };
    let data_file = DataFile {
        path: file.format_url(&table).into(),
        size_bytes: layout.size,
        record_count: 0,
        sequence_number: 0,
        partition_values: Default::default(),
    };
    let (segments, fingerprint) = indexer.index_file(0, &data_file).await?;
    let build = move || {
        let template = FileTemplate::new(&table, &file, &layout, &segments, fingerprint)?;
        Ok((file.shape, template))
    };
    spawn_blocking(build).await?
}

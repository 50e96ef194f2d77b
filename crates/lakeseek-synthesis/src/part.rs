//! The work of one part: writes its shards, and checks its share of the sampled files.

use std::io::{BufWriter, Seek};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_emulator::find_partition_owner;
use lakeseek_index::SegmentRef;
use lakeseek_indexer::SingleFileIndexer;
use lakeseek_metadata::{GenerationPaths, ShardManifest, write_object};
use lakeseek_storage::Storage;
use lakeseek_types::Shard;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::plan::{Plan, TrackedFile};
use crate::synthesizer::Synthesizer;
use crate::template::{get_listener, list_listener_numbers, probe_file};

const WRITE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct PartResult {
    pub index_bytes: u64,
    pub scanned_bytes: u64,
}

pub struct Part {
    pub index: usize,
    /// A client of each emulator that has a partition of the index store.
    pub peers: Vec<Storage>,
    pub indexer: SingleFileIndexer,
    pub synthesizer: Arc<Synthesizer>,
    pub plan: Arc<Plan>,
}

impl Part {
    /// Checks first, so that a wrong template fails early.
    pub async fn run(self: Arc<Self>) -> Result<PartResult> {
        let files = self
            .plan
            .select_items(self.index, self.plan.files.sampled_files.iter().cloned());
        let scanned_bytes = (self.sum_results(files, Self::check_file)).await?;
        tracing::info!("The real indexer confirms the entries of {scanned_bytes} bytes of files");
        let shards = self
            .plan
            .select_items(self.index, Shard::list_all(self.plan.shard_bits));
        let index_bytes = self.sum_results(shards, Self::store_shard).await?;
        tracing::info!("Stored {index_bytes} bytes of segments");
        Ok(PartResult {
            index_bytes,
            scanned_bytes,
        })
    }

    /// Runs more tasks than there are threads, because each spends some time in uploads or reads.
    async fn sum_results<T, F>(
        self: &Arc<Self>,
        items: Vec<T>,
        run_task: impl Fn(Arc<Self>, T) -> F,
    ) -> Result<u64>
    where
        F: Future<Output = Result<u64>> + Send + 'static,
    {
        let thread_count = self.plan.thread_counts[self.index];
        stream::iter(items)
            .map(|item| tokio::spawn(run_task(self.clone(), item)))
            .buffer_unordered(thread_count + thread_count.div_ceil(2))
            .map(|joined| joined?)
            .try_fold(0, |sum, byte_count| {
                std::future::ready(Ok(sum + byte_count))
            })
            .await
    }

    /// Fails unless the real indexer finds the synthesized records and fingerprint. Returns the
    /// file's size.
    async fn check_file(self: Arc<Self>, tracked: TrackedFile) -> Result<u64> {
        let data_file = tracked.to_data_file(&self.synthesizer.table);
        let (file_id, path) = (tracked.file_id, data_file.path.clone());
        let (expected, fingerprint) = self.indexer.index_file(file_id, &data_file).await?;
        ensure!(
            fingerprint == tracked.fingerprint,
            "the indexer finds {fingerprint:?} for {path}, not the synthesized {:?}",
            tracked.fingerprint
        );
        let compare = move || {
            let table = &self.synthesizer.table;
            let file = tracked.file;
            for number in list_listener_numbers(table, &file.shape) {
                let listener = get_listener(&file, number);
                let synthesized = self.synthesizer.build_segments([listener].into_iter())?;
                let listener_id = table.get_listener_id(listener);
                ensure!(
                    probe_file(&synthesized, listener_id, file_id)?
                        == probe_file(&expected, listener_id, file_id)?,
                    "the synthesized entries of listener {listener_id} in {path} differ from the indexer's"
                );
            }
            Ok(tracked.size_bytes)
        };
        spawn_blocking(compare).await?
    }

    /// Stores `shard` as a full merge leaves it, and returns the size of its segment.
    async fn store_shard(self: Arc<Self>, shard: Shard) -> Result<u64> {
        let synthesizer = self.synthesizer.clone();
        let write_file = move || {
            let mut file = tempfile::tempfile().context("cannot create a temporary file")?;
            let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file);
            let info = synthesizer.write_shard(shard, output)?;
            file.rewind()?;
            anyhow::Ok((file, info))
        };
        let (file, info) = spawn_blocking(write_file).await??;
        let (paths, version) = (&self.plan.paths, self.plan.version);
        // Random names would give the fullest of 80 peers a third more than its share. The first
        // peer has the table's manifests, and gets segments only if there is no other.
        let last_index = self.peers.len() - 1;
        let peer_index = last_index - shard.index as usize % last_index.max(1);
        let (name, url) = loop {
            let name = GenerationPaths::generate_segment_name(shard, version);
            let url = paths.object_url(&name);
            if find_partition_owner(url.trim_start_matches("s3://"), self.peers.len()) == peer_index
            {
                break (name, url);
            }
        };
        let storage = &self.peers[peer_index];
        storage.upload_open_file(&url, file.into()).await?;
        let unix_ms = chrono::Utc::now().timestamp_millis();
        let manifest = ShardManifest {
            sequence: version,
            floor: version,
            floor_nonce: self.plan.nonce,
            segments: vec![SegmentRef { name, info }],
            committed_at_unix_ms: unix_ms,
            purged_version: version,
            purged_at_unix_ms: unix_ms,
            ..ShardManifest::default()
        };
        write_object(storage, &paths.shard_manifest_url(shard), &manifest).await?;
        Ok(info.size_bytes)
    }
}

//! Runs the coordinator's tasks: writes shards, and compares sampled files with the real indexer.

use std::io::{BufWriter, Seek};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::select_all;
use lakeseek_bench::process::read_own_usage;
use lakeseek_index::SegmentRef;
use lakeseek_indexer::SingleFileIndexer;
use lakeseek_metadata::GenerationPaths;
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::{Storage, StorageConfig};
use lakeseek_types::Shard;
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;

use crate::plan::{Plan, TrackedFile};
use crate::protocol::{Connection, Outcome, Request, Task};
use crate::synthesizer::Synthesizer;
use crate::template::{get_listener, list_listener_numbers, probe_file};

const WRITE_BUFFER_BYTES: usize = 1 << 20;

pub struct Worker {
    id: u64,
    /// A client of each emulator that has a partition of the index store.
    peers: Vec<Storage>,
    indexer: SingleFileIndexer,
    synthesizer: Arc<Synthesizer>,
    plan: Arc<Plan>,
}

impl Worker {
    pub fn new(
        storage: &Storage,
        indexer: SingleFileIndexer,
        synthesizer: Arc<Synthesizer>,
        plan: Arc<Plan>,
    ) -> Result<Arc<Self>> {
        let connect_peer = |url: &String| {
            Storage::new(StorageConfig {
                endpoint: Some(url.clone()),
                ..storage.config().clone()
            })
        };
        Ok(Arc::new(Self {
            id: rand::random(),
            peers: match &plan.partitioning {
                Some(it) => (it.peer_urls.iter().map(connect_peer)).collect::<Result<_, _>>()?,
                None => vec![storage.clone()],
            },
            indexer,
            synthesizer,
            plan,
        }))
    }

    /// Returns once the coordinator at `address` has no more tasks, and abandons those that other
    /// workers have completed. `start_cpu_time` is what this process had used before the synthesis.
    pub async fn run(self: &Arc<Self>, address: &str, start_cpu_time: Duration) -> Result<()> {
        // Each task spends some time in uploads or reads.
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        let loops = (0..thread_count + thread_count.div_ceil(2))
            .map(|_| Box::pin(self.run_tasks(address, start_cpu_time)));
        let result = select_all(loops).await.0;
        result.with_context(|| format!("lost the coordinator at {address}"))
    }

    async fn run_tasks(self: &Arc<Self>, address: &str, start_cpu_time: Duration) -> Result<()> {
        let mut connection = Connection::new(TcpStream::connect(address).await?)?;
        let mut failure_count = 0;
        loop {
            let request = Request::GetTask {
                worker_id: self.id,
                cpu_time: read_own_usage()?.cpu_time - start_cpu_time,
            };
            connection.send_message(&request).await?;
            let attempt = match connection.receive_message().await? {
                Some(Task::StoreShard(shard)) => tokio::spawn(self.clone().store_shard(shard)),
                Some(Task::CompareFile(file)) => tokio::spawn(self.clone().compare_file(file)),
                None => return Ok(()),
            };
            let result = attempt.await.unwrap_or_else(|panic| Err(panic.into()));
            failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
            let outcome = result.unwrap_or_else(|error| Outcome::Failed(format!("{error:#}")));
            connection.send_message(&outcome).await?;
            // A host that fails every task must leave them to the others.
            if failure_count > 0 {
                tokio::time::sleep(RetryPolicy::BACKGROUND.get_delay(failure_count + 2)).await;
            }
        }
    }

    /// Compares the synthesized records and fingerprint of `tracked` with the real indexer's.
    async fn compare_file(self: Arc<Self>, tracked: TrackedFile) -> Result<Outcome> {
        let data_file = tracked.to_data_file(&self.synthesizer.table);
        let (file_id, path) = (tracked.file_id, data_file.path.clone());
        let (expected, expected_fingerprint) = self.indexer.index_file(file_id, &data_file).await?;
        let fingerprint = self.synthesizer.compute_fingerprint(&tracked.file, &path);
        if fingerprint != expected_fingerprint {
            return Ok(Outcome::Mismatched(format!(
                "the indexer finds {expected_fingerprint:?} for {path}, not the synthesized {fingerprint:?}"
            )));
        }
        let compare = move || {
            let (table, file) = (&self.synthesizer.table, tracked.file);
            for number in list_listener_numbers(table, &file.shape) {
                let listener = get_listener(&file, number);
                let synthesized = self.synthesizer.build_segments([listener].into_iter())?;
                let listener_id = table.get_listener_id(listener);
                if probe_file(&synthesized, listener_id, file_id)?
                    != probe_file(&expected, listener_id, file_id)?
                {
                    return Ok(Outcome::Mismatched(format!(
                        "the synthesized entries of listener {listener_id} in {path} differ from the indexer's"
                    )));
                }
            }
            Ok(Outcome::Confirmed)
        };
        spawn_blocking(compare).await?
    }

    /// Uploads the segment that a full merge of `shard` would write.
    async fn store_shard(self: Arc<Self>, shard: Shard) -> Result<Outcome> {
        let worker = self.clone();
        let write_file = move || {
            let mut file = tempfile::tempfile().context("cannot create a temporary file")?;
            let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file);
            let info = worker.synthesizer.write_shard(shard, output)?;
            file.rewind()?;
            anyhow::Ok((file, info))
        };
        let (file, info) = spawn_blocking(write_file).await??;
        let name = GenerationPaths::generate_segment_name(shard, self.plan.version);
        let url = self.plan.paths.object_url(&name);
        let storage = &self.peers[self.plan.find_peer(shard)];
        if let Err(error) = storage.upload_open_file(&url, file.into()).await {
            // The upload may have taken effect. If this fails too, the nodes collect the segment.
            let _ = storage.delete(&url).await;
            return Err(error.into());
        }
        Ok(Outcome::Stored(SegmentRef { name, info }))
    }
}

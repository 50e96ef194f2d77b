//! Computes the index of the benchmark's virtual table, for sizes that take too long to scan.
//!
//! The real indexer scans one file of each shape. Other files differ from those [`template`]s only
//! in their keys and [`checksums`], so the [`synthesizer`] derives their entries, and the real segment
//! writer stores them. The coordinator makes the [`plan`], and [`dispatch`]es shards and comparisons
//! with the real indexer to any number of [`worker`]s. Once all have succeeded, it does the
//! [`publication`]. Nodes then start as on any existing index.
//!
//! Workers may join, fail and stall at any time. A new coordinator keeps the stored shards.
//!
//! `journal/design/synthesized-index.md` has the alternatives and the costs.

#![forbid(unsafe_code)]

mod checksums;
mod dispatch;
mod plan;
mod polynomial;
mod protocol;
mod publication;
mod queue;
mod scanner;
mod synthesizer;
mod template;
mod tracking;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lakeseek_bench::harness::{SynthesisReport, SynthesisSpec};
use lakeseek_bench::model::{Column, SLOT_COUNT, VirtualListener};
use lakeseek_bench::process::read_own_usage;
use lakeseek_bench::virtual_files::VirtualFiles;
use lakeseek_emulator::Partitioning;
use lakeseek_indexer::compute_shard_bits;
use lakeseek_metadata::{IndexDefinition, IndexTotals};
use lakeseek_server::Config;
use lakeseek_server::cluster_record::format_store;
use lakeseek_source::TableState;
use lakeseek_storage::Storage;
use lakeseek_types::KeySpec;
use tokio::net::{TcpListener, TcpStream};

use dispatch::Dispatcher;
use plan::{FileList, Plan};
use protocol::{Connection, Request};
use publication::Leader;
use scanner::{Scanner, Templates};
use synthesizer::Synthesizer;
use worker::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the coordinator or a worker on all available CPUs. Only the coordinator returns a report.
pub fn synthesize_index(spec: &SynthesisSpec) -> Result<Option<SynthesisReport>> {
    let (start, start_cpu_time) = (Instant::now(), read_own_usage()?.cpu_time);
    let mut config = Config::load(&spec.config_path)?;
    config.storage.endpoint = spec.endpoint.clone().or(config.storage.endpoint);
    let index = config.indexes.first();
    ensure!(
        index.is_some_and(
            |index| *index.key_columns == [Column::ListenerId.get_name()]
                && index.order_column.as_deref() == Some(Column::PlayedAt.get_name())
                && index.sum_columns.is_empty()
                && index.included_columns.is_empty()
                && index.covering_rows_percent == 0.0
        ),
        "the first index of {} must have the key listener_id, the order played_at and no stored values",
        spec.config_path.display()
    );
    let files = VirtualFiles::new((*spec.table).clone())?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let storage = Storage::new(config.storage.clone())?;
        let state =
            retry_until_timeout(spec.timeout, "the table", || load_table(&config, &storage))
                .await?;
        let definition = IndexDefinition {
            key: KeySpec::from_field_id(Column::ListenerId.get_field_id()),
            order_field_id: Some(Column::PlayedAt.get_field_id()),
            configured: config.build_configured_definition(&config.indexes[0]),
            ..IndexDefinition::default()
        };
        let thread_count = runtime.metrics().num_workers();
        let scanner = Scanner::start(
            files,
            state.schema.clone(),
            definition,
            config.get_run_options(),
            thread_count,
        )?;
        let run = Run {
            spec,
            templates: scanner.build_templates(&spec.table).await?.into(),
            config,
            storage,
            scanner,
            start,
            start_cpu_time,
        };
        run.log_step("Built the templates");
        match &spec.coordinator_address {
            None => run.coordinate_workers().await.map(Some),
            Some(address) => run.join_coordinator(address).await.map(|()| None),
        }
    });
    // Abandoned tasks may still be computing.
    runtime.shutdown_background();
    result
}

struct Run<'a> {
    spec: &'a SynthesisSpec,
    config: Config,
    storage: Storage,
    scanner: Scanner,
    templates: Arc<Templates>,
    start: Instant,
    start_cpu_time: Duration,
}

impl Run<'_> {
    async fn coordinate_workers(&self) -> Result<SynthesisReport> {
        let (spec, storage) = (self.spec, &self.storage);
        let listener = TcpListener::bind(spec.listen_address).await;
        let listener =
            listener.with_context(|| format!("cannot listen on {}", spec.listen_address))?;
        let own_address = listener.local_addr()?.to_string();
        let state = retry_until_timeout(spec.timeout, "the base snapshot", || {
            self.load_base_snapshot()
        })
        .await??;
        let polled_at_unix_ms = chrono::Utc::now().timestamp_millis() as u64;
        let (config, ledger_storage) = (self.config.clone(), storage.clone());
        let formatting = tokio::spawn(async move { format_store(&config, &ledger_storage).await });
        let (files, mut leader) = tokio::try_join!(
            tracking::predict_files(storage, &state, &spec.table),
            Leader::start(&self.config, storage)
        )?;
        let synthesizer = self.create_synthesizer(&files)?;
        let earlier_manifest = leader.load_version(&state.table_uuid).await?;
        let is_resumed = earlier_manifest.is_some();
        let manifest = match earlier_manifest {
            Some(manifest) => manifest,
            None => {
                let (estimated_index_bytes, shard_bits) = self.choose_size(&synthesizer)?;
                let totals = IndexTotals {
                    file_count: files.file_count,
                    table_bytes: files.sum_bytes(&spec.table),
                    estimated_index_bytes,
                };
                let definition = self.scanner.indexer.definition.clone();
                (leader.plan_version(&state, definition, totals, shard_bits)).await?
            }
        };
        let sampled_files = files.sample_files(&spec.table, spec.compared_percent / 100.0);
        let plan = Arc::new(Plan {
            paths: leader.paths.generation(manifest.generation),
            version: manifest.version,
            nonce: manifest.nonce,
            shard_bits: manifest.shard_bits,
            partitioning: self.fetch_partitioning().await?,
            files,
        });
        let dispatcher = Dispatcher::new(storage.clone(), plan.clone(), &sampled_files, is_resumed);
        let dispatcher = dispatcher.await?;
        let (shard_count, file_count) = (1 << plan.shard_bits, plan.files.file_count);
        self.log_step(&format!(
            "Planned {shard_count} shards of {file_count} files"
        ));

        let run_tasks = async {
            let progress = dispatcher.run(listener, spec.timeout).await?;
            self.log_step("Completed all shards and comparisons");
            Ok(progress)
        };
        // Nothing else can do these steps, so this process runs tasks only after them.
        let store_metadata = async {
            let store_version = async {
                let tracker = tracking::track_files(storage, &state, &plan, &synthesizer).await?;
                leader.store_version(&manifest, tracker).await
            };
            tokio::try_join!(store_version, async { formatting.await? })?;
            self.log_step("Stored the file tracker and the ledger");
            let worker = self.create_worker(synthesizer.clone(), plan.clone())?;
            let cpu_time = read_own_usage()?.cpu_time;
            worker.run(&own_address, cpu_time).await?;
            anyhow::Ok(cpu_time - self.start_cpu_time)
        };
        let (progress, own_cpu_time): (dispatch::Progress, _) =
            tokio::try_join!(run_tasks, store_metadata)?;
        leader.publish_version(&manifest, polled_at_unix_ms).await?;
        let worker_cpu_time: Duration = progress.cpu_times_by_worker.values().sum();
        Ok(SynthesisReport {
            synthesized_table_bytes: manifest.totals.table_bytes,
            synthesized_files: file_count,
            synthesized_index_bytes: progress.index_bytes,
            compared_files: sampled_files.len() as u64,
            compared_table_bytes: sampled_files.iter().map(|it| it.size_bytes).sum(),
            synthesis_seconds: self.start.elapsed().as_secs_f64(),
            synthesis_cpu_seconds: (own_cpu_time + worker_cpu_time).as_secs_f64(),
            synthesis_kept_shards: progress.kept_shard_count,
            synthesis_failed_attempts: progress.failed_attempt_count,
            synthesis_repeated_stragglers: dispatcher.count_repetitions(),
        })
    }

    fn log_step(&self, description: &str) {
        tracing::info!("{description} after {:.1?}", self.start.elapsed());
    }

    async fn fetch_partitioning(&self) -> Result<Option<Partitioning>> {
        let endpoint = self.config.storage.endpoint.as_deref();
        let endpoint = endpoint.context("the configuration has no storage.endpoint")?;
        let client = reqwest::Client::builder().no_proxy().build()?;
        let url = format!("{}/_control/partitioning", endpoint.trim_end_matches('/'));
        let response = client.get(url).send().await?.error_for_status()?;
        Ok(response.json().await?)
    }

    /// Returns the estimated bytes of the index, and the shard bits that the nodes' leader will keep.
    fn choose_size(&self, synthesizer: &Synthesizer) -> Result<(u64, u8)> {
        let table = &self.spec.table;
        let listeners = (0..SLOT_COUNT).map(|slot| VirtualListener {
            bucket: 0,
            cohort: 0,
            slot,
        });
        let segments = synthesizer.build_segments(listeners)?;
        let cohort_bytes: u64 = segments.iter().map(|it| it.info().size_bytes).sum();
        let index_bytes = cohort_bytes * table.count_cohorts();
        let min_shard_count = self.config.indexes[0].min_shard_count.unwrap_or(1);
        let node_count = self.spec.node_count as u64;
        let shard_bits = compute_shard_bits(index_bytes, node_count, min_shard_count.into());
        Ok((index_bytes, shard_bits))
    }

    async fn join_coordinator(&self, address: &str) -> Result<()> {
        let fetch_plan = || async {
            let mut connection = Connection::new(TcpStream::connect(address).await?)?;
            connection.send_message(&Request::GetPlan).await?;
            connection.receive_message().await
        };
        let name = format!("the coordinator at {address}");
        let plan: Plan = retry_until_timeout(self.spec.timeout, &name, fetch_plan).await?;
        self.log_step("Received the plan");
        let worker = self.create_worker(self.create_synthesizer(&plan.files)?, plan.into())?;
        worker.run(address, self.start_cpu_time).await
    }

    fn create_synthesizer(&self, files: &FileList) -> Result<Arc<Synthesizer>> {
        let (table, runs) = (self.spec.table.clone(), self.config.get_run_options());
        Synthesizer::new(table, self.templates.clone(), runs, files).map(Arc::new)
    }

    fn create_worker(&self, synthesizer: Arc<Synthesizer>, plan: Arc<Plan>) -> Result<Arc<Worker>> {
        Worker::new(
            &self.storage,
            self.scanner.indexer.clone(),
            synthesizer,
            plan,
        )
    }

    /// The outer result is an error until the writer has committed the base snapshot, and the inner
    /// one once it has committed another.
    async fn load_base_snapshot(&self) -> Result<Result<Arc<TableState>>> {
        let state = load_table(&self.config, &self.storage).await?;
        let snapshot = state.snapshot.as_ref().context("the table is empty")?;
        match self.spec.schedule.find_commit(snapshot.snapshot_id) {
            Some(0) => Ok(Ok(state)),
            Some(commit) => Ok(Err(anyhow::anyhow!(
                "the writer has made commit {commit}; its changes must begin after the synthesis"
            ))),
            None => bail!(
                "the writer is at sequence number {}",
                snapshot.sequence_number
            ),
        }
    }
}

/// `name` says what `attempt` needs in order to succeed.
async fn retry_until_timeout<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    name: &str,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(_) if start.elapsed() < timeout => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("waited {timeout:?} for {name}")),
        }
    }
}

async fn load_table(config: &Config, storage: &Storage) -> Result<Arc<TableState>> {
    let source = config
        .open_table_source(&config.indexes[0], storage)
        .await?;
    Ok(source.load().await?)
}

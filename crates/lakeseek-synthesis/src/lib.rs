//! Computes the index of the benchmark's virtual table, for sizes that take too long to scan.
//!
//! The real indexer scans one file of each shape. Other files differ from those [`template`]s only
//! in their keys and [`checksums`], so the [`synthesizer`] derives their entries, and the real segment
//! writer stores them. Each [`part`] of the work writes some shards, and compares a sample of files
//! with the real indexer. Part 0 also coordinates: it makes the [`plan`], and once every part has
//! succeeded it does the [`publication`]. Nodes then start as on any existing index.
//!
//! `journal/design/synthesized-index.md` has the alternatives and the costs.

#![forbid(unsafe_code)]

mod checksums;
mod exchange;
mod part;
mod plan;
mod polynomial;
mod publication;
mod scanner;
mod synthesizer;
mod template;
mod tracking;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lakeseek_bench::harness::{SynthesisReport, SynthesisSpec};
use lakeseek_bench::model::{Column, SLOT_COUNT, VirtualListener};
use lakeseek_bench::process::read_own_usage;
use lakeseek_bench::virtual_files::VirtualFiles;
use lakeseek_indexer::compute_shard_bits;
use lakeseek_metadata::IndexDefinition;
use lakeseek_server::Config;
use lakeseek_server::cluster_record::format_store;
use lakeseek_source::{TableReader, TableState};
use lakeseek_storage::{Storage, StorageConfig};
use lakeseek_types::KeySpec;

use exchange::{Exchange, retry_until_timeout};
use part::{Part, PartResult};
use plan::{FileList, Plan};
use publication::Leader;
use scanner::{Scanner, Templates};
use synthesizer::Synthesizer;

const PLAN_MESSAGE: &str = "plan";

/// What a part sends last, with the CPU time that it has used.
type PartOutcome = (Result<PartResult, String>, Duration);

/// Runs one part on all available CPUs. Part 0 returns the report of all parts.
pub fn synthesize_index(spec: &SynthesisSpec) -> Result<Option<SynthesisReport>> {
    let (start, start_cpu_time) = (Instant::now(), read_own_usage()?.cpu_time);
    let mut config = Config::load(&spec.config_path)?;
    if let Some(url) = spec.peer_urls.iter().cycle().nth(spec.part_index) {
        config.storage.endpoint = Some(url.clone());
    }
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
    runtime.block_on(async {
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
            exchange: Exchange::new(
                &storage,
                &config.index_store,
                &state.table_uuid,
                spec.timeout,
            ),
            config,
            storage,
            scanner,
            thread_count,
            start,
            start_cpu_time,
        };
        tracing::info!("Built the templates after {:.1?}", start.elapsed());
        match spec.part_index {
            0 => run.coordinate_parts().await.map(Some),
            _ => run.follow_plan().await.map(|()| None),
        }
    })
}

struct Run<'a> {
    spec: &'a SynthesisSpec,
    config: Config,
    storage: Storage,
    scanner: Scanner,
    templates: Arc<Templates>,
    exchange: Exchange,
    thread_count: usize,
    start: Instant,
    start_cpu_time: Duration,
}

impl Run<'_> {
    async fn coordinate_parts(&self) -> Result<SynthesisReport> {
        let (spec, storage) = (self.spec, &self.storage);
        let state = retry_until_timeout(spec.timeout, "the base snapshot", || {
            self.load_base_snapshot()
        })
        .await??;
        let polled_at_unix_ms = chrono::Utc::now().timestamp_millis() as u64;
        let (config, ledger_storage) = (self.config.clone(), storage.clone());
        let formatting = tokio::spawn(async move { format_store(&config, &ledger_storage).await });
        let (reader, probability) = (
            TableReader::new(storage.clone()),
            spec.compared_percent / 100.0,
        );
        let ((tracker, files), mut leader) = tokio::try_join!(
            tracking::track_files(&reader, &state, &spec.table, &self.templates, probability),
            Leader::start(&self.config, storage)
        )?;
        let synthesizer = self.create_synthesizer(&files);
        let definition = self.scanner.indexer.definition.clone();
        let size = self.choose_size(&synthesizer)?;
        let manifest = (leader.plan_version(&state, definition, &tracker, size)).await?;
        let names = Vec::from_iter((1..spec.part_count).map(format_start_message));
        let starts = try_join_all(names.iter().map(|it| self.exchange.receive_message(it)));
        let thread_counts = [vec![self.thread_count], starts.await?].concat();
        let plan = Arc::new(Plan {
            paths: leader.paths.generation(manifest.generation),
            version: manifest.version,
            nonce: manifest.nonce,
            shard_bits: manifest.shard_bits,
            thread_counts,
            files,
        });
        self.exchange.send_message(PLAN_MESSAGE, &*plan).await?;
        let (file_count, elapsed) = (manifest.totals.file_count, self.start.elapsed());
        tracing::info!(
            "Planned {} shards of {file_count} files after {elapsed:.1?}",
            1 << plan.shard_bits
        );

        let other_results = (1..spec.part_count).map(|index| self.wait_for_result(index));
        let (own_result, other_results, (), _) = tokio::try_join!(
            self.run_part(synthesizer, plan.clone()),
            try_join_all(other_results),
            leader.store_version(&manifest, tracker),
            async { formatting.await? },
        )?;
        leader.publish_version(&manifest, polled_at_unix_ms).await?;
        self.exchange.delete_messages().await?;
        let other_cpu_time: Duration = other_results.iter().map(|(_, time)| *time).sum();
        let results = || other_results.iter().map(|it| &it.0).chain([&own_result]);
        Ok(SynthesisReport {
            synthesized_table_bytes: manifest.totals.table_bytes,
            synthesized_files: file_count,
            synthesized_index_bytes: results().map(|it| it.index_bytes).sum(),
            compared_files: plan.files.sampled_files.len() as u64,
            compared_table_bytes: results().map(|it| it.scanned_bytes).sum(),
            synthesis_seconds: self.start.elapsed().as_secs_f64(),
            synthesis_cpu_seconds: (other_cpu_time + self.measure_cpu_time()?).as_secs_f64(),
        })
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

    async fn follow_plan(&self) -> Result<()> {
        let (spec, exchange) = (self.spec, &self.exchange);
        (exchange.send_message(&format_start_message(spec.part_index), &self.thread_count)).await?;
        let plan: Plan = exchange.receive_message(PLAN_MESSAGE).await?;
        let part_count = plan.thread_counts.len();
        ensure!(
            spec.part_index < part_count,
            "part 0 has --part-count {part_count}"
        );
        let synthesizer = self.create_synthesizer(&plan.files);
        let result = self.run_part(synthesizer, plan.into()).await;
        let outcome: PartOutcome = (
            result.map_err(|it| format!("{it:#}")),
            self.measure_cpu_time()?,
        );
        (exchange.send_message(&format_result_message(spec.part_index), &outcome)).await?;
        outcome.0.map(drop).map_err(anyhow::Error::msg)
    }

    fn create_synthesizer(&self, files: &FileList) -> Synthesizer {
        let (table, runs) = (self.spec.table.clone(), self.config.get_run_options());
        Synthesizer::new(table, self.templates.clone(), runs, files)
    }

    async fn run_part(&self, synthesizer: Synthesizer, plan: Arc<Plan>) -> Result<PartResult> {
        let connect_peer = |url: &String| {
            Storage::new(StorageConfig {
                endpoint: Some(url.clone()),
                ..self.config.storage.clone()
            })
        };
        let part = Part {
            index: self.spec.part_index,
            peers: match &self.spec.peer_urls[..] {
                [] => vec![self.storage.clone()],
                urls => urls.iter().map(connect_peer).collect::<Result<_, _>>()?,
            },
            indexer: self.scanner.indexer.clone(),
            synthesizer: synthesizer.into(),
            plan,
        };
        Arc::new(part).run().await
    }

    async fn wait_for_result(&self, part_index: usize) -> Result<(PartResult, Duration)> {
        let name = format_result_message(part_index);
        let outcome: PartOutcome = self.exchange.receive_message(&name).await?;
        match outcome {
            (Ok(result), cpu_time) => Ok((result, cpu_time)),
            (Err(error), _) => bail!("part {part_index} failed: {error}"),
        }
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

    fn measure_cpu_time(&self) -> Result<Duration> {
        Ok(read_own_usage()?.cpu_time - self.start_cpu_time)
    }
}

fn format_start_message(part_index: usize) -> String {
    format!("start-of-part-{part_index}")
}

fn format_result_message(part_index: usize) -> String {
    format!("result-of-part-{part_index}")
}

async fn load_table(config: &Config, storage: &Storage) -> Result<Arc<TableState>> {
    let source = config
        .open_table_source(&config.indexes[0], storage)
        .await?;
    Ok(source.load().await?)
}

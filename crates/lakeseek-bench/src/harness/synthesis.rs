//! The options and the report of a synthesized base index. `lakeseek-synthesis` does the work. It
//! is a crate of its own, so that the oracle's crate depends on no code of the index or the server.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::BenchOptions;
use crate::model::{ChangeSchedule, VirtualTable};
use crate::scenario::Workload;

/// Blocks until the synthesis has ended. Only the coordinator returns a report.
pub type IndexSynthesizer = fn(&SynthesisSpec) -> Result<Option<SynthesisReport>>;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Synthesized index")]
pub struct SynthesisOptions {
    /// Compute the base index of ravel from a few scanned files, instead of scanning the table
    #[arg(long, conflicts_with_all = ["part", "server_binary"])]
    pub synthesize_index: bool,
    /// The share of the files whose synthesized entries are compared with the real indexer's
    #[arg(long, value_name = "PERCENT", default_value_t = 0.1)]
    pub compared_percent: f64,
    /// The nodes' configuration, for `--part synthesize`
    #[arg(long = "config", requires = "part", value_name = "FILE")]
    pub config_path: Option<PathBuf>,
    /// Makes `--part synthesize` a worker of the coordinator at this address. Any number can join
    #[arg(long = "coordinator", requires = "part", value_name = "HOST:PORT")]
    pub coordinator_address: Option<String>,
    /// Where `--part synthesize` without --coordinator accepts workers, with no authentication
    #[arg(
        long = "listen",
        requires = "part",
        conflicts_with = "coordinator_address",
        value_name = "ADDRESS",
        default_value = "127.0.0.1:0"
    )]
    pub listen_address: SocketAddr,
}

pub struct SynthesisSpec {
    pub table: Arc<VirtualTable>,
    pub schedule: ChangeSchedule,
    pub config_path: PathBuf,
    /// Replaces the endpoint of the configuration.
    pub endpoint: Option<String>,
    /// The serving nodes, on which the shard count depends.
    pub node_count: usize,
    /// `None` in the coordinator.
    pub coordinator_address: Option<String>,
    pub listen_address: SocketAddr,
    pub compared_percent: f64,
    /// Limits each wait for the writer, the coordinator or the next completed task.
    pub timeout: Duration,
}

/// Sums over the coordinator and its workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SynthesisReport {
    pub synthesized_table_bytes: u64,
    pub synthesized_files: u64,
    pub synthesized_index_bytes: u64,
    /// The files for which the real indexer has found the same entries, and their size.
    pub compared_files: u64,
    pub compared_table_bytes: u64,
    /// Includes the wait for the table's creation.
    pub synthesis_seconds: f64,
    pub synthesis_cpu_seconds: f64,
    /// The shards that an earlier synthesis had stored.
    pub synthesis_kept_shards: u64,
    pub synthesis_failed_attempts: u64,
    pub synthesis_repeated_stragglers: u64,
}

impl SynthesisSpec {
    pub(super) fn new(
        options: &BenchOptions,
        workload: &Workload,
        config_path: &Path,
        node_count: usize,
    ) -> Result<Self> {
        let compared_percent = options.synthesis.compared_percent;
        ensure!(
            (0.0..=100.0).contains(&compared_percent),
            "--compared-percent is {compared_percent}, which is not from 0 to 100"
        );
        let table = workload.schedule.virtual_table.clone();
        let table = table.context("only the index of ravel can be synthesized")?;
        ensure!(
            table.has_files_by_slot(),
            "an index cannot be synthesized with --month-partitions, or for under 2000 --rows-per-listener"
        );
        Ok(Self {
            table,
            schedule: workload.schedule.clone(),
            config_path: config_path.to_owned(),
            endpoint: options.parts.endpoint.clone(),
            node_count,
            coordinator_address: options.synthesis.coordinator_address.clone(),
            listen_address: options.synthesis.listen_address,
            compared_percent,
            timeout: options.cluster.startup_timeout,
        })
    }

    /// Uses a detached thread, so that a signal still ends the process.
    pub(super) async fn run(
        self,
        synthesizer: IndexSynthesizer,
    ) -> Result<Option<SynthesisReport>> {
        let (sender, receiver) = oneshot::channel();
        std::thread::spawn(move || sender.send(synthesizer(&self)));
        let result = receiver.await.context("the synthesis has panicked")?;
        result.context("cannot synthesize the index")
    }
}

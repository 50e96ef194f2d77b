//! The options and the report of a synthesized base index. `lakeseek-synthesis` does the work. It
//! is a crate of its own, so that the oracle's crate depends on no code of the index or the server.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::BenchOptions;
use crate::model::{ChangeSchedule, VirtualTable};
use crate::scenario::Workload;

/// Blocks until one part is done. Only part 0 returns a report.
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
    /// The emulators' --peers, for `--part synthesize`. All but the first then get equal
    /// shares of the segments, directly [default: the endpoint of --config]
    #[arg(
        long = "peers",
        requires = "part",
        value_name = "URL",
        value_delimiter = ','
    )]
    pub peer_urls: Vec<String>,
    /// Which of the `--part synthesize` processes this is. Number 0 coordinates, and ends last
    #[arg(long, requires = "part", value_name = "INDEX", default_value_t = 0)]
    pub part_index: usize,
    /// The number of `--part synthesize` processes
    #[arg(long, requires = "part", value_name = "COUNT", default_value_t = 1)]
    pub part_count: usize,
}

pub struct SynthesisSpec {
    pub table: Arc<VirtualTable>,
    pub schedule: ChangeSchedule,
    pub config_path: PathBuf,
    /// If there are any, they replace the endpoint of the configuration.
    pub peer_urls: Vec<String>,
    /// The serving nodes, on which the shard count depends.
    pub node_count: usize,
    pub part_index: usize,
    pub part_count: usize,
    pub compared_percent: f64,
    /// Limits each wait for the writer or for another part.
    pub timeout: Duration,
}

/// Sums over all parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
}

impl SynthesisSpec {
    pub(super) fn new(
        options: &BenchOptions,
        workload: &Workload,
        config_path: &Path,
        node_count: usize,
    ) -> Result<Self> {
        let SynthesisOptions {
            compared_percent,
            part_index,
            part_count,
            ..
        } = options.synthesis;
        ensure!(
            part_index < part_count,
            "--part-index is {part_index}, but --part-count is {part_count}"
        );
        ensure!(
            (0.0..=100.0).contains(&compared_percent),
            "--compared-percent is {compared_percent}, which is not from 0 to 100"
        );
        let table = workload.schedule.virtual_table.clone();
        Ok(Self {
            table: table.context("only the index of ravel can be synthesized")?,
            schedule: workload.schedule.clone(),
            config_path: config_path.to_owned(),
            peer_urls: options.synthesis.peer_urls.clone(),
            node_count,
            part_index,
            part_count,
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

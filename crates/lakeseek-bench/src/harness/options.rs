//! The options of `lakeseek bench`, and their scenario-dependent defaults.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use humantime::parse_duration;
use lakeseek_client::ClientConfig;

use super::cpu_plan::CpuList;
use super::fault_plans::FaultPlan;
use super::faults::Fault;
use super::parts::PartOptions;
use super::saved_index::SavedIndexOptions;
use super::synthesis::SynthesisOptions;
use crate::load::{ClientKind, TransportSpec};
use crate::oracle::ResponseFormat;
use crate::scenario::{LATENCY_TARGET, Scenario, WorkloadOptions};

/// Stands for "keeps up with the load" where the store cannot meet the target.
const RELAXED_P99_LIMIT: Duration = Duration::from_secs(2);
const STOCK_P99_LIMIT: Duration = Duration::from_millis(120);

#[derive(Clone, Debug, clap::Args)]
pub struct BenchOptions {
    /// Length of the measured run [default: 300s; 1h for ingest and hourly; 5s for backfill]
    #[arg(long, value_parser = parse_run_duration)]
    pub duration: Option<Duration>,
    /// Lookups per second [default: search for the highest rate that holds the p99; 100 per core for hourly; 500 per node for ravel]
    #[arg(long, value_parser = parse_rate)]
    pub rate: Option<f64>,
    /// After the measured run, offer 2, 3 and 10 times its rate, each for --duration
    #[arg(long, conflicts_with = "part")]
    pub overload: bool,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub json: bool,
    /// Response format
    #[arg(long, value_enum, default_value = "arrow")]
    pub format: ResponseFormat,
    /// The client that sends the lookups
    #[arg(long, value_enum, default_value = "rust")]
    pub client: ClientKind,
    /// The timeout_ms of each lookup [default: none, so the service's 5s]
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u64).range(1..=60_000))]
    pub timeout_ms: Option<u64>,
    /// The p99 that a rate must hold [default: 60ms; 120ms for stock; 2s with the cold-s3 profile]
    #[arg(long, value_parser = parse_duration)]
    pub p99_limit: Option<Duration>,
    /// Unmeasured load before the first measurement
    #[arg(long, value_parser = parse_duration, default_value = "5s")]
    pub warmup: Duration,
    /// Length of each trial of the rate search, at most --duration
    #[arg(long, value_parser = parse_run_duration, default_value = "10s")]
    pub trial_duration: Duration,
    /// Keeps generated base files for later runs, and holds this run's temporary files
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
    /// Keep this run's logs, table and index
    #[arg(long)]
    pub keep_files: bool,
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub parts: PartOptions,
    #[command(flatten)]
    pub synthesis: SynthesisOptions,
    #[command(flatten)]
    pub saved_index: SavedIndexOptions,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Node processes [default: 3, or half the CPUs if that is fewer; 12 for hot-key; 1 for cold-index; 2 per zone; 4 with a fault plan]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1_000))]
    pub nodes: Option<usize>,
    /// Spread the nodes and the clients evenly over this many zones
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..=9))]
    pub zones: usize,
    /// Emulator processes, between which the index store is partitioned
    #[arg(long, default_value_t = 1, conflicts_with = "part", value_parser = RangedU64ValueParser::<usize>::new().range(1..=64))]
    pub emulators: usize,
    /// CPUs of each node. Nodes share CPUs if they would take more than half of --cpus
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1_024))]
    pub cores_per_node: usize,
    /// The CPUs for all processes, such as 0-7,16 [default: all available]
    #[arg(long)]
    pub cpus: Option<CpuList>,
    /// The emulator's storage profile
    #[arg(long, default_value = "brief", value_name = "NAME_OR_FILE")]
    pub profile: String,
    /// Use HTTPS between the nodes and the store, and TLS and a JWT between clients and nodes
    #[arg(long, conflicts_with = "part")]
    pub tls: bool,
    /// Send a JWT for each listener instead of one for all. Needs --client round-robin
    #[arg(long, requires = "tls")]
    pub token_per_listener: bool,
    /// Memory of the node of cold-index, page cache included
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub node_memory: bytesize::ByteSize,
    /// Disk reads per second of the node of cold-index
    #[arg(long, default_value_t = 3_000, value_parser = clap::value_parser!(u64).range(10..))]
    pub node_iops: u64,
    /// A directory on the disk of the node of cold-index, so that --data-dir can be elsewhere
    #[arg(long = "node-dir", value_name = "DIRECTORY")]
    pub node_directory: Option<PathBuf>,
    /// More arguments for `lakeseek optimize`, separated by spaces [default: --one-read and its budget for one-read]
    #[arg(
        long,
        value_name = "ARGUMENTS",
        allow_hyphen_values = true,
        value_delimiter = ' '
    )]
    pub optimize_arguments: Vec<String>,
    /// The executable for the nodes, to compare builds [default: this one]
    #[arg(long, value_name = "FILE")]
    pub server_binary: Option<PathBuf>,
    /// Overrides a node setting, such as 'latency_target="80ms"'; `index.KEY=VALUE` sets a key of the index
    #[arg(long = "set", value_name = "TOML", value_parser = str::parse::<toml::Table>)]
    pub settings: Vec<toml::Table>,
    /// A fault in the measured run, such as restart:leader@60s+10s. ACTION is kill, restart,
    /// replace (empty disk), drain (graceful restart) or pause; NODE is an index or `leader`
    #[arg(long = "fault", value_name = "ACTION:NODE@TIME[+OUTAGE]")]
    pub faults: Vec<Fault>,
    /// A sequence of faults in the measured run, scaled to --duration. The run lasts until it ends
    #[arg(long, value_enum, conflicts_with_all = ["part", "faults"])]
    pub fault_plan: Option<FaultPlan>,
    /// Time allowed for indexing the base table, and for each recovery in a fault plan
    #[arg(long, value_parser = parse_duration, default_value = "30m")]
    pub startup_timeout: Duration,
}

impl BenchOptions {
    pub fn get_duration(&self) -> Duration {
        self.duration
            .unwrap_or(Duration::from_secs(match self.workload.scenario {
                Scenario::Ingest | Scenario::Hourly => 3_600,
                Scenario::Backfill => 5,
                _ => 300,
            }))
    }

    pub fn get_p99_limit(&self) -> Duration {
        self.p99_limit.unwrap_or(match self.workload.scenario {
            _ if self.cluster.profile == "cold-s3" => RELAXED_P99_LIMIT,
            Scenario::Stock => STOCK_P99_LIMIT,
            _ => LATENCY_TARGET,
        })
    }

    pub fn get_node_count(&self, cpu_count: usize) -> usize {
        self.cluster.nodes.unwrap_or(match self.workload.scenario {
            Scenario::HotKey => 12,
            Scenario::ColdIndex => 1,
            _ if self.cluster.zones > 1 => 2 * self.cluster.zones,
            _ if self.cluster.fault_plan.is_some() => 4,
            _ if !self.cluster.faults.is_empty() => 3,
            _ => (cpu_count / 2).clamp(1, 3),
        })
    }

    /// Fails if the options of the cluster and the client contradict each other.
    pub fn validate_cluster(&self, node_count: usize) -> anyhow::Result<()> {
        let ClusterOptions {
            zones, emulators, ..
        } = self.cluster;
        for (option, count) in [("--zones", zones), ("--emulators", emulators)] {
            anyhow::ensure!(
                count <= node_count,
                "{option} is {count}, but --nodes is {node_count}"
            );
        }
        anyhow::ensure!(
            !self.cluster.token_per_listener || self.client == ClientKind::RoundRobin,
            "--token-per-listener needs --client round-robin, because a Rust client has one token"
        );
        Ok(())
    }

    pub fn build_transport_spec(&self, config: ClientConfig) -> TransportSpec {
        TransportSpec {
            config,
            kind: self.client,
            format: self.format,
            zone_count: self.cluster.zones,
            listener_tokens: None,
            timeout_ms: self.timeout_ms,
        }
    }

    /// The rate per core of the first trial: about a third of the scenario's target.
    pub fn get_initial_rate_per_core(&self) -> f64 {
        match self.workload.scenario {
            Scenario::Stock | Scenario::SecondKey => 5.0,
            Scenario::StockWindow => 40.0,
            Scenario::Fanout30 | Scenario::Monthly => 70.0,
            Scenario::Hourly => 100.0,
            Scenario::Yearly | Scenario::ColdIndex | Scenario::Backfill => 250.0,
            _ => 800.0,
        }
    }
}

fn parse_rate(text: &str) -> Result<f64, String> {
    let rate = text.parse().ok().filter(|rate| (1.0..=1e7).contains(rate));
    rate.ok_or_else(|| "expected a number from 1 to 10000000".to_owned())
}

fn parse_run_duration(text: &str) -> Result<Duration, String> {
    let duration = text
        .parse()
        .map(Duration::from_secs)
        .or_else(|_| parse_duration(text));
    let duration = duration.ok().filter(|duration| duration.as_secs() >= 1);
    duration.ok_or_else(|| "expected a duration of at least 1s, such as 30s or 5m".to_owned())
}

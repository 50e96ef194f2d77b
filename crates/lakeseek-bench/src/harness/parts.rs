//! Runs one part of a benchmark by itself, for runs that span machines.
//!
//! The parts need no channel between them: given the same workload options, they derive the same
//! table, changes and snapshot ids.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use chrono::Utc;
use lakeseek_client::ClientConfig;
use tokio::time::{Instant, sleep, timeout_at};

use super::BenchOptions;
use super::merge::{LoadRecord, PartRecord, merge_records};
use super::report::{LoadReport, Report};
use super::synthesis::{IndexSynthesizer, SynthesisSpec};
use crate::deployment::{INDEX_BUCKET, STORE_DIRECTORY, TlsCredentials};
use crate::load::LoadGenerator;
use crate::model::ChangeSchedule;
use crate::run_context::RunContext;
use crate::scenario::Workload;
use crate::table::{LiveTable, TableEndpoints, generate_base_files};

const START_FILE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Part {
    /// Write the base files to DATA_DIR/store, which an emulator can then serve
    Generate,
    /// Write a certificate for the hosts of --url, its key, a JWT and its key set to --credentials-dir
    Credentials,
    /// Create the table from the base files in the store, then commit changes for --duration
    Write,
    /// Compute ravel's base index, after `write` has created the table and before the nodes start
    Synthesize,
    /// Send --rate lookups per second to a running cluster, and check the answers
    Load,
    /// Combine the --output files of a writer and of simultaneous load generators into one report
    Merge,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Separate machines")]
pub struct PartOptions {
    /// Run only this part, and start no other process
    #[arg(long, value_enum, requires_ifs = [
        ("generate", "data_directory"),
        ("credentials", "credentials_directory"),
        ("credentials", "urls"),
        ("write", "endpoint"),
        ("write", "catalog_uri"),
        ("synthesize", "config_path"),
        ("synthesize", "nodes"),
        ("load", "urls"),
        ("load", "rate"),
        ("merge", "input_paths"),
    ])]
    pub part: Option<Part>,
    /// The emulator's URL, for `write`; for `synthesize`, in place of that of --config
    #[arg(long, requires = "part", value_name = "URL")]
    pub endpoint: Option<String>,
    /// A SQL or REST catalog, for `write`
    #[arg(long, requires = "part", value_name = "URI")]
    pub catalog_uri: Option<String>,
    /// Node URLs, for `load`; also those of the emulators, for `credentials`
    #[arg(
        long = "url",
        requires = "part",
        value_delimiter = ',',
        value_name = "URL"
    )]
    pub urls: Vec<String>,
    /// Where `credentials` writes its files. With it, `load` uses their certificate and JWT
    #[arg(long = "credentials-dir", requires = "part", value_name = "DIRECTORY")]
    pub credentials_directory: Option<PathBuf>,
    /// The random share of answers whose values `load` checks. It checks every row count and snapshot
    #[arg(long, requires = "part", value_name = "PERCENT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub digested_percent: u32,
    /// When the changes of `write` or the measured period of `load` begin, such as 2030-01-31T12:00:00Z
    #[arg(long = "start-at", requires = "part", value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    pub start_time: Option<SystemTime>,
    /// The changes of `write` also wait until this file exists
    #[arg(long = "start-file", requires = "part", value_name = "FILE")]
    pub start_path: Option<PathBuf>,
    /// Where `write`, `synthesize` or `load` saves its measurements for `merge`
    #[arg(long = "output", requires = "part", value_name = "FILE")]
    pub output_path: Option<PathBuf>,
    /// The files to combine, for `merge`
    #[arg(long = "input", requires = "part", value_name = "FILE", num_args = 1..)]
    pub input_paths: Vec<PathBuf>,
}

/// Returns a report for [`Part::Load`] and [`Part::Merge`] only.
pub async fn run_part(
    context: &RunContext,
    options: &BenchOptions,
    workload: &Workload,
    part: Part,
    synthesizer: IndexSynthesizer,
) -> Result<Option<Report>> {
    match part {
        Part::Generate => generate_store(options, workload).await.map(|()| None),
        Part::Credentials => write_credentials(&options.parts).map(|()| None),
        Part::Write => write_table(context, options, workload).await.map(|()| None),
        Part::Synthesize => synthesize_part(options, workload, synthesizer)
            .await
            .map(|()| None),
        Part::Load => send_load(options, workload).await.map(Some),
        Part::Merge => merge_records(options, workload).map(Some),
    }
}

async fn generate_store(options: &BenchOptions, workload: &Workload) -> Result<()> {
    let data_directory = options
        .data_directory
        .as_deref()
        .context("--data-dir is required")?;
    let store_directory = data_directory.join(STORE_DIRECTORY);
    fs_err::create_dir(&store_directory)
        .context("the store of an earlier run must be removed first")?;
    fs_err::create_dir(store_directory.join(INDEX_BUCKET))?;
    generate_base_files(workload, data_directory, &store_directory).await?;
    tracing::info!(
        "Serve it with: lakeseek emulator --data-dir {} {}",
        store_directory.display(),
        options.workload.list_emulator_arguments().join(" ")
    );
    Ok(())
}

fn write_credentials(options: &PartOptions) -> Result<()> {
    let directory = options.credentials_directory.as_deref();
    let directory = directory.context("--credentials-dir is required")?;
    let parse_host = |text: &String| {
        let host = reqwest::Url::parse(text).ok();
        host.and_then(|url| url.host_str().map(str::to_owned))
            .with_context(|| format!("--url {text} is not a URL with a host"))
    };
    let host_names: Result<Vec<_>> = options.urls.iter().map(parse_host).collect();
    fs_err::create_dir_all(directory)?;
    TlsCredentials::generate(directory, &host_names?).map(drop)
}

async fn write_table(
    context: &RunContext,
    options: &BenchOptions,
    workload: &Workload,
) -> Result<()> {
    let endpoints = TableEndpoints {
        storage_endpoint: options
            .parts
            .endpoint
            .clone()
            .context("--endpoint is required")?,
        catalog_uri: options
            .parts
            .catalog_uri
            .clone()
            .context("--catalog-uri is required")?,
    };
    let table = LiveTable::create(&context.writer_runtime, workload, &endpoints).await?;
    tracing::info!("Created the table");
    if workload.has_live_changes {
        sleep_until_time(options.parts.start_time, Duration::ZERO).await;
        while (options.parts.start_path.as_ref()).is_some_and(|path| !path.exists()) {
            sleep(START_FILE_POLL_INTERVAL).await;
        }
        table.start_changes();
    }
    let deadline = Instant::now() + options.get_duration();
    while workload.has_live_changes && Instant::now() < deadline {
        let next_save_time = deadline.min(Instant::now() + ChangeSchedule::TICK);
        if let Ok(error) = timeout_at(next_save_time, table.wait_for_failure()).await {
            return Err(error);
        }
        if let Some(path) = &options.parts.output_path {
            PartRecord::Commits(table.list_commit_times()).save(path)?;
        }
    }
    Ok(())
}

async fn synthesize_part(
    options: &BenchOptions,
    workload: &Workload,
    synthesizer: IndexSynthesizer,
) -> Result<()> {
    let config_path = options.synthesis.config_path.as_deref();
    let (config_path, node_count) =
        (config_path.zip(options.cluster.nodes)).context("--config and --nodes are required")?;
    let spec = SynthesisSpec::new(options, workload, config_path, node_count)?;
    if let Some(report) = spec.run(synthesizer).await? {
        tracing::info!("Published the index: {}", serde_json::to_string(&report)?);
        if let Some(path) = &options.parts.output_path {
            PartRecord::Synthesis(report).save(path)?;
        }
    }
    Ok(())
}

async fn send_load(options: &BenchOptions, workload: &Workload) -> Result<Report> {
    let rate = options.rate.context("--rate is required")?;
    let mut config = ClientConfig::new(&options.parts.urls);
    if let Some(directory) = &options.parts.credentials_directory {
        config = TlsCredentials::load_client_credentials(directory, config)?;
    }
    let spec = options.build_transport_spec(config);
    let generator = LoadGenerator::connect(spec, workload, options.parts.digested_percent).await?;
    let start_time = options
        .parts
        .start_time
        .unwrap_or_else(|| SystemTime::now() + options.warmup);
    sleep_until_time(Some(start_time), options.warmup).await;
    let warmup = start_time
        .duration_since(SystemTime::now())
        .unwrap_or_default();
    let duration = options.get_duration();
    // The measured period starts on time even if lookups of the warm-up are still in flight.
    let measure = async {
        sleep(warmup).await;
        let start_unix_ms = Utc::now().timestamp_millis();
        Ok((start_unix_ms, generator.run_load(rate, duration).await?))
    };
    let (_, (start_unix_ms, statistics)) =
        tokio::try_join!(generator.run_load(rate, warmup), measure)?;
    let load = LoadReport::new(&statistics, rate, duration, options.get_p99_limit());
    let answers = generator.checker.get_counts();
    if let Some(path) = &options.parts.output_path {
        let first_seen_times = generator.observer.list_first_seen_times();
        PartRecord::Load(Box::new(LoadRecord {
            rate,
            start_unix_ms,
            duration,
            answers,
            first_seen_times,
            statistics,
        }))
        .save(path)?;
    }
    Ok(Report::new(options, workload, answers, load))
}

/// Sleeps until `lead_time` before `time`, if that is in the future.
async fn sleep_until_time(time: Option<SystemTime>, lead_time: Duration) {
    let delay = time.and_then(|time| time.duration_since(SystemTime::now()).ok());
    sleep(delay.unwrap_or_default().saturating_sub(lead_time)).await;
}

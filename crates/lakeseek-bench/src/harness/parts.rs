//! Runs one part of a benchmark by itself, for runs that span machines.
//!
//! The parts need no channel between them: given the same workload options, they derive the same
//! table, changes and snapshot ids.

use anyhow::{Context, Result};

use super::BenchOptions;
use super::report::{LoadReport, Report};
use crate::deployment::{INDEX_BUCKET, STORE_DIRECTORY};
use crate::load::LoadGenerator;
use crate::run_context::RunContext;
use crate::scenario::Workload;
use crate::table::{LiveTable, TableEndpoints, generate_base_files};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Part {
    /// Write the base files to DATA_DIR/store, which an emulator can then serve
    Generate,
    /// Create the table from the base files in the store, then commit changes for --duration
    Write,
    /// Send --rate lookups per second to a running cluster, and check the answers
    Load,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Separate machines")]
pub struct PartOptions {
    /// Run only this part, and start no other process
    #[arg(long, value_enum, requires_ifs = [
        ("generate", "data_directory"),
        ("write", "endpoint"),
        ("write", "catalog_uri"),
        ("load", "urls"),
        ("load", "rate"),
    ])]
    pub part: Option<Part>,
    /// The emulator's URL, for `write`
    #[arg(long, requires = "part", value_name = "URL")]
    pub endpoint: Option<String>,
    /// A SQL or REST catalog, for `write`
    #[arg(long, requires = "part", value_name = "URI")]
    pub catalog_uri: Option<String>,
    /// Node URLs, for `load`
    #[arg(
        long = "url",
        requires = "part",
        value_delimiter = ',',
        value_name = "URL"
    )]
    pub urls: Vec<String>,
}

/// Returns a report for [`Part::Load`] only.
pub async fn run_part(
    context: &RunContext,
    options: &BenchOptions,
    part: Part,
) -> Result<Option<Report>> {
    let workload = options.workload.build_workload();
    match part {
        Part::Generate => generate_store(options, &workload).await.map(|()| None),
        Part::Write => write_table(context, options, &workload)
            .await
            .map(|()| None),
        Part::Load => send_load(options, &workload).await.map(Some),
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
    generate_base_files(
        &workload.schedule.population,
        workload.layout,
        data_directory,
        &store_directory,
    )
    .await?;
    tracing::info!(
        "Serve it with: lakeseek emulator --data-dir {}",
        store_directory.display()
    );
    Ok(())
}

/// Prints each commit's time, which with `first_seen_unix_ms` of a load report gives the freshness.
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
        table.start_changes();
        if let Ok(error) =
            tokio::time::timeout(options.get_duration(), table.wait_for_failure()).await
        {
            return Err(error);
        }
    }
    println!(
        "{}",
        serde_json::json!({ "committed_unix_ms": table.list_commit_times() })
    );
    Ok(())
}

async fn send_load(options: &BenchOptions, workload: &Workload) -> Result<Report> {
    let rate = options.rate.context("--rate is required")?;
    let generator = LoadGenerator::connect(&options.parts.urls, workload, options.format).await?;
    generator.run_load(rate, options.warmup).await?;
    let duration = options.get_duration();
    let statistics = generator.run_load(rate, duration).await?;
    let load = LoadReport::new(&statistics, rate, duration, options.get_p99_limit());
    let first_seen_unix_ms = Some(generator.observer.list_first_seen_times());
    Ok(Report {
        first_seen_unix_ms,
        ..Report::new(options, workload, &generator, load)
    })
}

//! `lakeseek demo`: a small live table with its tracks, three nodes and one lookup.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lakeseek_types::wire::{IndexStatus, RowsResponse};

use crate::deployment::{Deployment, DeploymentSpec, INDEX_NAME, Node, STORE_DIRECTORY};
use crate::model::Listener;
use crate::run_context::{RunContext, run_until_signal};
use crate::scenario::{Scenario, WorkloadOptions};
use crate::table::{
    CATALOG_NAME, LiveTable, TRACKS_TABLE_NAME, create_tracks_table, generate_base_files,
};

const NODE_COUNT: usize = 3;
/// Over eight years, this gives Rashida about 300 plays in a season.
const RASHIDA_ROW_COUNT: u64 = 9_600;
const SPRING_PARAMETERS: &str =
    "from=2019-03-01&to=2019-06-01&columns=played_at,track.title,track.artist";
const PRINTED_ROW_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, clap::Args)]
pub struct DemoOptions {
    /// Listeners in the generated table; each takes about 10 kB of temporary disk space
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(100..1 << 40))]
    pub listeners: u64,
    /// The first node's port, if it is free; 0 for any
    #[arg(long, default_value_t = 7480)]
    pub port: u16,
    /// Stop this long after the lookup, instead of waiting for Ctrl-C
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
}

/// Runs the demo until Ctrl-C, then stops its processes and removes its files.
pub fn run_demo(options: &DemoOptions) -> Result<()> {
    run_until_signal(&std::env::temp_dir(), false, 1, async |context| {
        start_demo(context, options).await
    })?;
    println!("\nStopped all processes and removed the demo's files.");
    Ok(())
}

async fn start_demo(context: &RunContext, options: &DemoOptions) -> Result<()> {
    // Each listener gets about one small file an hour, as in the full-size table.
    let files_per_hour = Some((options.listeners / 25).max(720));
    let mut workload = WorkloadOptions {
        files_per_hour,
        ..WorkloadOptions::new(Scenario::Main, options.listeners)
    }
    .build_workload()?;
    workload.schedule.population.featured_row_count = Some(RASHIDA_ROW_COUNT);
    let population = &workload.schedule.population;
    let directory = &context.directory;
    generate_base_files(&workload, directory, &directory.join(STORE_DIRECTORY)).await?;

    tracing::info!("Starting an S3 emulator (15-40 ms per request) and {NODE_COUNT} nodes");
    let spec = DeploymentSpec {
        preferred_port: Some(options.port).filter(|port| *port != 0),
        server_binary: std::env::current_exe()?,
        profile: "brief".into(),
        emulator_count: 1,
        node_cpus: vec![Vec::new(); NODE_COUNT],
        cache_bytes_per_node: 16 << 20,
        settings: vec![toml::toml! {
            [[index.joins]]
            name = "track"
            column = "track_id"
            index = "tracks"
        }],
        ..DeploymentSpec::default()
    };
    let deployment = Deployment::start(directory, &spec).await?;
    let table =
        LiveTable::create(&context.writer_runtime, &workload, &deployment.endpoints).await?;
    create_tracks_table(population, &deployment.endpoints).await?;
    deployment.add_index(&toml::toml! {
        [[indexes]]
        name = "tracks"
        catalog = CATALOG_NAME
        table = TRACKS_TABLE_NAME
        key_column = "track_id"
        max_resident_size = "16MiB"
    })?;
    table.start_changes();
    deployment.start_nodes(STARTUP_TIMEOUT).await?;
    tokio::time::timeout(STARTUP_TIMEOUT, wait_for_joins(&deployment))
        .await
        .context("the tracks were not indexed in time")??;
    print_lookup(&deployment, population.get_listener_id(Listener::FEATURED)).await?;
    let report_exit = |node: &Node, error: &anyhow::Error| {
        println!(
            "\nThe node at {} has ended; any others keep serving: {error}",
            node.get_url()
        );
    };
    tokio::select! {
        () = tokio::time::sleep(options.duration.unwrap_or(Duration::MAX)) => Ok(()),
        error = table.wait_for_failure() => Err(error),
        error = deployment.supervise_nodes(report_exit) => Err(error),
    }
}

/// A node is ready once any of its indexes is.
async fn wait_for_joins(deployment: &Deployment) -> Result<()> {
    let path = format!("/v1/indexes/{INDEX_NAME}");
    for node in &deployment.nodes {
        loop {
            let status: IndexStatus = deployment.fetch_path(node, &path).await?.json().await?;
            if status.ready && status.joins.iter().all(|join| join.error.is_none()) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn print_lookup(deployment: &Deployment, listener_id: i64) -> Result<()> {
    let urls = deployment.list_urls();
    let path = format!("/v1/indexes/{INDEX_NAME}/rows?key={listener_id}&{SPRING_PARAMETERS}");
    println!("\nRashida (listener {listener_id}) asks: \"What was I playing in spring 2019?\"\n");
    let mut rows = Vec::new();
    for (node, url) in deployment.nodes.iter().zip(&urls) {
        let start = Instant::now();
        let answer: RowsResponse = deployment.fetch_path(node, &path).await?.json().await?;
        let snapshot_id = answer
            .snapshot
            .snapshot_id
            .context("the answer has no snapshot_id")?;
        println!(
            "  {url}: {} rows from snapshot {snapshot_id} in {:.0?}",
            answer.row_count,
            start.elapsed()
        );
        rows = answer.rows;
    }
    println!();
    for row in rows.iter().take(PRINTED_ROW_COUNT) {
        println!("  {}", serde_json::to_string(row)?);
    }
    println!(
        "  ... and {} more",
        rows.len().saturating_sub(PRINTED_ROW_COUNT)
    );
    println!(
        "\nA writer commits to the table every 5 s. Repeat the lookup to see newer snapshots:\n"
    );
    println!("  curl '{}{path}'\n", urls[0]);
    println!("Status page:   {}/", urls[0]);
    println!("Configuration: {}", deployment.config_path.display());
    println!("Press Ctrl-C to stop.");
    Ok(())
}

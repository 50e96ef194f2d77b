//! `lakeseek bench`: starts a pinned deployment, loads it and reports.

mod cpu_plan;
mod driver;
mod fault_plans;
mod faults;
mod gates;
mod merge;
mod optimizer;
mod options;
mod parts;
mod rate_search;
mod report;
mod saved_index;
mod synthesis;
mod timeliness;
mod usage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use crate::deployment::{Deployment, DeploymentSpec, STORE_DIRECTORY, StoreTraffic};
use crate::load::{LoadGenerator, TransportSpec};
use crate::process::{Cgroup, ResourceLimits, list_available_cpus, pin_current_process};
use crate::run_context::{RunContext, run_until_signal};
use crate::scenario::{Scenario, Workload};
use crate::table::{LiveTable, generate_base_files};
use cpu_plan::CpuPlan;
use driver::Driver;
use fault_plans::FaultPlan;
use gates::GateReport;
pub use options::BenchOptions;
use parts::Part;
pub use report::Report;
use report::{ClusterReport, ScanReport, divide_counts};
use saved_index::SavedIndex;
pub use synthesis::{IndexSynthesizer, SynthesisReport, SynthesisSpec};
use usage::UsageSample;

/// The caches of all nodes together hold this share of the table.
const CACHE_PERCENT: u64 = 2;
const MIN_CACHE_BYTES_PER_NODE: u64 = 2 << 20;
/// The defaults of `cache_size` and, for each core, of `limits.max_memory`.
const DEFAULT_CACHE_BYTES: u64 = 256 << 20;
const DEFAULT_MEMORY_BYTES_PER_CORE: u64 = 3 << 30;
/// 6 GiB on a node of 1 GiB, less 5%.
const MIN_COLD_INDEX_RATIO: f64 = 5.7;
/// This rate keeps a generator's thread about half busy. More threads would wake each other, which
/// costs a fifth of the CPU time.
const LOOKUPS_PER_THREAD: f64 = 2_500.0;
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const HOLD_POLL_INTERVAL: Duration = Duration::from_secs(2);
const DOLLARS_PER_STORED_GB_MONTH: f64 = 0.023;
const DOLLARS_PER_SSD_GB_MONTH: f64 = 0.08;
const WRITTEN_VALUES_METRIC: &str = "lakeseek_written_value_bytes_total";
const PROBED_SEGMENTS_METRIC: &str = "lakeseek_probe_segments_max";

/// Runs a benchmark. The current executable must be `lakeseek`, and the calling thread its main
/// thread. Returns no report if it sends no lookups.
pub fn run_benchmark(
    options: &BenchOptions,
    synthesizer: IndexSynthesizer,
) -> Result<Option<Report>> {
    let workload = options.workload.build_workload()?;
    let has_optimizer = workload.optimize_interval.is_some();
    if !has_optimizer && !options.cluster.optimize_arguments.is_empty() {
        bail!("--optimize-arguments needs --optimize-interval");
    }
    if has_optimizer && options.parts.part.is_some() {
        bail!("hourly runs optimizers, so it cannot be divided with --part");
    }
    let available_cpus = list_available_cpus()?;
    let cpus = options
        .cluster
        .cpus
        .as_ref()
        .map_or(&available_cpus, |list| &list.0);
    if let Some(cpu) = cpus.iter().find(|cpu| !available_cpus.contains(cpu)) {
        bail!("--cpus includes CPU {cpu}, but this process may only use {available_cpus:?}");
    }
    pin_current_process(cpus)?;
    let node_count = options.get_node_count(cpus.len());
    if options.workload.scenario == Scenario::ColdIndex && node_count > 1 {
        bail!("cold-index limits one node, but --nodes is {node_count}");
    }
    for fault in &options.cluster.faults {
        fault.validate(node_count, options.get_duration())?;
    }
    options.validate_cluster(node_count)?;
    if let Some(plan) = options.cluster.fault_plan {
        plan.validate(options, &workload, node_count)?;
        if plan.drops_packets() {
            crate::process::enter_private_network()?;
        }
    }
    let cpu_plan = CpuPlan::new(cpus, node_count, options.cluster.cores_per_node);
    let worker_count = match options.parts.part.zip(options.rate) {
        Some((Part::Load, rate)) => cpus.len().min((rate / LOOKUPS_PER_THREAD).ceil() as usize),
        _ if options.parts.part.is_some() => cpus.len(),
        _ => cpu_plan.load.len(),
    };
    let parent_directory = options
        .data_directory
        .clone()
        .unwrap_or_else(std::env::temp_dir);
    let save_directory = &options.saved_index.save_index;
    let run = async |context: &RunContext| match (options.parts.part, save_directory) {
        (Some(part), _) => parts::run_part(context, options, &workload, part, synthesizer).await,
        (None, Some(directory)) => {
            let cpu_plan = CpuPlan::share_all(cpus, node_count);
            SavedIndex::create(context, options, &workload, &cpu_plan, directory).await?;
            Ok(None)
        }
        (None, None) => run_all_parts(context, options, &workload, &cpu_plan, synthesizer)
            .await
            .map(Some),
    };
    run_until_signal(&parent_directory, options.keep_files, worker_count, run)?
        .context("interrupted by a signal")
}

async fn run_all_parts(
    context: &RunContext,
    options: &BenchOptions,
    workload: &Workload,
    cpu_plan: &CpuPlan,
    synthesizer: IndexSynthesizer,
) -> Result<Report> {
    let is_virtual = workload.schedule.virtual_table.is_some();
    let limits = ResourceLimits {
        memory_bytes: options.cluster.node_memory.as_u64(),
        read_iops: options.cluster.node_iops,
        write_iops: options.cluster.node_iops,
    };
    let node_directory = options.cluster.node_directory.as_ref();
    let node_directory = node_directory
        .map(tempfile::tempdir_in)
        .transpose()
        .context("cannot create a directory in --node-dir")?;
    let disk_path = node_directory
        .as_ref()
        .map_or(&*context.directory, |it| it.path());
    if node_directory.is_some() {
        let link_path = context.directory.join("node-0");
        fs_err::os::unix::fs::symlink(fs_err::canonicalize(disk_path)?, link_path)?;
    }
    let cgroup = (options.workload.scenario == Scenario::ColdIndex)
        .then(|| Cgroup::create(limits, disk_path))
        .transpose()?;
    let cache_directory = options
        .data_directory
        .as_ref()
        .unwrap_or(&context.directory);
    let store_directory = context.directory.join(STORE_DIRECTORY);
    let table_bytes = generate_base_files(workload, cache_directory, &store_directory).await?;
    let saved_index = (options.saved_index.load_index.as_ref())
        .map(|directory| SavedIndex::load(directory, workload, &context.directory))
        .transpose()?;
    let (saved_index, _catalog_lock) = saved_index.unzip();
    let (base_files, saved_scan) = saved_index.map(|it| (it.base_files, it.scan)).unzip();

    tracing::info!(
        "CPUs: nodes {:?}, emulator {:?}, load {:?}",
        cpu_plan.nodes,
        cpu_plan.emulator,
        cpu_plan.load
    );
    pin_current_process(&cpu_plan.load)?;
    let deployment = Deployment::start(
        &context.directory,
        &build_deployment_spec(options, workload, cpu_plan, table_bytes)?,
    )
    .await?;
    let (runtime, endpoints) = (&context.writer_runtime, &deployment.endpoints);
    let table = match base_files {
        Some(base_files) => LiveTable::open(runtime, workload, endpoints, base_files).await?,
        None => LiveTable::create(runtime, workload, endpoints).await?,
    };
    let mut synthesis = None;
    if options.synthesis.synthesize_index {
        let (config_path, node_count) = (&deployment.config_path, cpu_plan.nodes.len());
        let spec = SynthesisSpec {
            endpoint: deployment.emulator.endpoints.first().cloned(),
            ..SynthesisSpec::new(options, workload, config_path, node_count)?
        };
        pin_current_process(
            &[
                &cpu_plan.nodes.concat()[..],
                &cpu_plan.emulator,
                &cpu_plan.load,
            ]
            .concat(),
        )?;
        synthesis = spec.run(synthesizer).await?;
        pin_current_process(&cpu_plan.load)?;
    }
    let mut cluster = measure_backfill(options, cpu_plan, &deployment, synthesis.as_ref()).await?;
    cluster.scan = saved_scan.unwrap_or(cluster.scan);
    if is_virtual {
        wait_for_merges(&deployment, options).await?;
    }
    if let Some(cgroup) = cgroup {
        wait_for_merges(&deployment, options).await?;
        deployment.nodes[0].stop_for_cgroup(cgroup, &cpu_plan.nodes[0])?;
        deployment
            .start_nodes(options.cluster.startup_timeout)
            .await?;
    }
    if workload.has_live_changes {
        table.start_changes();
    }

    let transport_spec = TransportSpec {
        listener_tokens: deployment
            .create_listener_tokens()
            .filter(|_| options.cluster.token_per_listener),
        ..options.build_transport_spec(deployment.build_client_config())
    };
    let generator = LoadGenerator::connect(transport_spec, workload, 100).await?;
    let driver = Driver {
        options,
        cpu_plan,
        deployment: &deployment,
        table: &table,
        generator: &generator,
    };
    let optimizer_report = Cell::default();
    let optimizer =
        optimizer::run_optimizer(&driver, workload, &context.directory, &optimizer_report);
    let holds = RefCell::default();
    let measurement = tokio::select! {
        measurement = driver.run_phases(&mut cluster) => measurement?,
        Err(error) = optimizer => return Err(error),
        never = record_holds(&deployment, &holds) => match never {},
        error = table.wait_for_failure() => return Err(error),
        error = deployment.wait_for_failure() => return Err(error),
    };
    cluster.holds = holds.into_inner();
    cluster.optimizer = workload.optimize_interval.map(|_| optimizer_report.get());
    inspect_index(&deployment, workload, &mut cluster).await?;
    let is_index_too_small = options.workload.scenario == Scenario::ColdIndex
        && (cluster.index_bytes as f64) < MIN_COLD_INDEX_RATIO * limits.memory_bytes as f64;
    let mut report = Report {
        cost: Some(measurement.cost),
        cluster: Some(cluster),
        synthesis,
        ..Report::new(
            options,
            workload,
            generator.checker.get_counts(),
            measurement.load,
        )
    };
    if is_virtual && let (Some(cost), Some(cluster)) = (&report.cost, &report.cluster) {
        let memory_limit_bytes = find_memory_limit(options, cpu_plan);
        report.gates = Some(GateReport::new(&report, cost, cluster, memory_limit_bytes));
    }
    if is_index_too_small {
        report.void_reason.get_or_insert(format!(
            "index_bytes is below {MIN_COLD_INDEX_RATIO} times --node-memory; use more --padding-keys"
        ));
    }
    Ok(report)
}

/// Returns a node's `limits.max_memory`.
fn find_memory_limit(options: &BenchOptions, cpu_plan: &CpuPlan) -> u64 {
    let configured = options.cluster.settings.iter().rev().find_map(|setting| {
        setting
            .get("limits")?
            .get("max_memory")?
            .as_str()?
            .parse()
            .ok()
    });
    let default_bytes = DEFAULT_MEMORY_BYTES_PER_CORE * cpu_plan.nodes[0].len() as u64;
    configured.map_or(default_bytes, |size: bytesize::ByteSize| size.as_u64())
}

/// Asks the nodes in rotation why the index is held or blocked. A hold applies to every node.
async fn record_holds(
    deployment: &Deployment,
    holds: &RefCell<BTreeMap<String, String>>,
) -> std::convert::Infallible {
    loop {
        for node in &deployment.nodes {
            tokio::time::sleep(HOLD_POLL_INTERVAL).await;
            let Ok(status) = deployment.fetch_index_status(node).await else {
                continue;
            };
            let blocked = status
                .blocked
                .map(|blocked| (blocked.reason, blocked.message));
            let held = status.held.map(|message| ("held".to_owned(), message));
            for (reason, message) in blocked.into_iter().chain(held) {
                holds.borrow_mut().entry(reason).or_insert_with(|| {
                    tracing::warn!("The index is held: {message}");
                    message
                });
            }
        }
    }
}

fn build_deployment_spec(
    options: &BenchOptions,
    workload: &Workload,
    cpu_plan: &CpuPlan,
    table_bytes: u64,
) -> Result<DeploymentSpec> {
    let cluster = &options.cluster;
    let (table_bytes, max_cache_bytes) = match &workload.schedule.virtual_table {
        Some(table) => (table.estimate_bytes(), DEFAULT_CACHE_BYTES),
        None => (table_bytes, u64::MAX),
    };
    let queried_bytes = (table_bytes as f64 * workload.queried_fraction) as u64;
    let cache_bytes = queried_bytes * CACHE_PERCENT / 100 / cpu_plan.nodes.len() as u64;
    Ok(DeploymentSpec {
        preferred_port: None,
        server_binary: options
            .cluster
            .server_binary
            .clone()
            .map_or_else(std::env::current_exe, Ok)?,
        catalog_directory: options.saved_index.get_directory().cloned(),
        profile: options.cluster.profile.clone(),
        emulator_count: cluster.emulators,
        emulator_arguments: options.workload.list_emulator_arguments(),
        emulator_cpus: cpu_plan.emulator.clone(),
        node_cpus: match options.workload.scenario {
            // One core would take many minutes to index the padding.
            Scenario::ColdIndex => {
                vec![[&cpu_plan.nodes[0][..], &cpu_plan.emulator, &cpu_plan.load].concat()]
            }
            _ => cpu_plan.nodes.clone(),
        },
        spare_node_count: cluster
            .fault_plan
            .map_or(0, |plan| plan.count_spare_nodes(cpu_plan.nodes.len())),
        uses_tls: options.cluster.tls,
        cache_bytes_per_node: cache_bytes.clamp(MIN_CACHE_BYTES_PER_NODE, max_cache_bytes),
        uses_listener_tokens: cluster.token_per_listener,
        zone_count: (cluster.zones > 1).then_some(cluster.zones),
        has_node_configs: cluster.fault_plan.is_some() || cluster.emulators > 1,
        has_other_index: cluster.fault_plan == Some(FaultPlan::OtherIndexBatches),
        settings: [
            std::slice::from_ref(&workload.settings),
            &options.cluster.settings,
        ]
        .concat(),
    })
}

/// Starts the nodes and times the indexing of the base table, or the loading of a synthesized index.
async fn measure_backfill(
    options: &BenchOptions,
    cpu_plan: &CpuPlan,
    deployment: &Deployment,
    synthesis: Option<&SynthesisReport>,
) -> Result<ClusterReport> {
    let count_table_bytes = |traffic: StoreTraffic| traffic.get_bytes - traffic.index_get_bytes;
    let start_traffic = deployment.emulator.fetch_traffic().await?;
    let start = Instant::now();
    deployment
        .start_nodes(options.cluster.startup_timeout)
        .await?;
    let backfill_seconds = start.elapsed().as_secs_f64();
    let usage = UsageSample::read(deployment).await?;
    let cpu_seconds = usage.sum_node_cpu_time().as_secs_f64();
    let table_bytes = deployment
        .fetch_index_status(&deployment.nodes[0])
        .await?
        .table_bytes;
    tracing::info!(
        "The nodes are ready after {backfill_seconds:.1} s, with {cpu_seconds:.1} s of CPU; status page: {}/",
        deployment.nodes[0].get_url()
    );
    let backfill_read_bytes = count_table_bytes(usage.traffic) - count_table_bytes(start_traffic);
    let megabytes = synthesis.map_or(table_bytes as f64 / 1e6, |_| 0.0);
    Ok(ClusterReport {
        profile: options.cluster.profile.clone(),
        nodes: cpu_plan.nodes.len(),
        serving_cores: cpu_plan.serving_core_count,
        zones: options.cluster.zones,
        table_bytes,
        scan: ScanReport {
            backfill_read_bytes,
            scanned_table_bytes: synthesis.map_or(backfill_read_bytes.min(table_bytes), |it| {
                it.compared_table_bytes
            }),
            backfill_seconds,
            backfill_megabytes_per_second_per_core: megabytes
                / backfill_seconds
                / cpu_plan.serving_core_count as f64,
            backfill_megabytes_per_cpu_second: megabytes / cpu_seconds.max(0.01),
        },
        ..ClusterReport::default()
    })
}

/// Waits until the nodes are nearly idle, so that the merges of a backfill are not measured.
async fn wait_for_merges(deployment: &Deployment, options: &BenchOptions) -> Result<()> {
    let (start, mut cpu_time) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < options.cluster.startup_timeout {
        let usage = UsageSample::read(deployment).await?;
        let previous_cpu_time = std::mem::replace(&mut cpu_time, usage.sum_node_cpu_time());
        if cpu_time - previous_cpu_time < IDLE_PERIOD / 5 * deployment.nodes.len() as u32 {
            return Ok(());
        }
        tokio::time::sleep(IDLE_PERIOD).await;
    }
    bail!(
        "the nodes are still busy {:?} after the backfill",
        start.elapsed()
    )
}

async fn inspect_index(
    deployment: &Deployment,
    workload: &Workload,
    report: &mut ClusterReport,
) -> Result<()> {
    let statuses = deployment.list_index_statuses().await;
    // The report of a run that ends in a hold or an overload must still be printed.
    let Some(status) = statuses.iter().find(|status| status.ready) else {
        let reason = statuses
            .iter()
            .find_map(|status| status.not_ready_reason.clone());
        report.holds.insert(
            "not_ready".into(),
            reason.unwrap_or("no node answers".into()),
        );
        return Ok(());
    };
    let replica_count: u64 = statuses
        .iter()
        .map(|status| status.segments.local_shard_count)
        .sum();
    let replica_bytes: u64 = statuses
        .iter()
        .map(|status| status.segments.segment_bytes)
        .sum();
    report.index_bytes = replica_bytes * status.shard_count / replica_count.max(1);
    report.index_store_bytes = deployment.emulator.sum_index_store_bytes().await?;
    report.table_bytes = status.table_bytes;
    report.covering_bytes = status.covering_bytes;
    let value_sizes = statuses.iter().map(|status| status.segments.value_bytes);
    report.value_bytes = value_sizes.sum::<u64>() * status.shard_count / replica_count.max(1);
    let written_sizes = deployment.list_metric_values(WRITTEN_VALUES_METRIC).await;
    report.written_value_bytes = written_sizes.iter().sum::<f64>() as u64;
    let row_count = workload.count_rows();
    report.index_percent_of_table = 100.0 * divide_counts(report.index_bytes, report.table_bytes);
    report.index_bytes_per_row = divide_counts(report.index_bytes, row_count);
    report.index_store_bytes_per_row = divide_counts(report.index_store_bytes, row_count);
    report.index_dollars_per_month = (report.index_store_bytes as f64
        * DOLLARS_PER_STORED_GB_MONTH
        + replica_bytes as f64 * DOLLARS_PER_SSD_GB_MONTH)
        / 1e9;
    let segment_counts = deployment.list_metric_values(PROBED_SEGMENTS_METRIC).await;
    let max_segment_count = segment_counts.into_iter().map(|count| count as u64).max();
    report.max_probed_segments =
        max_segment_count.with_context(|| format!("no node reports {PROBED_SEGMENTS_METRIC}"))?;
    Ok(())
}

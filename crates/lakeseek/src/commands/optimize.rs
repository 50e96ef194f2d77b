//! `lakeseek optimize`.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use lakeseek_layout::Layout;
use lakeseek_layout::advise::measure_configuration;
use lakeseek_layout::optimize::{
    ChangeReview, DEFAULT_DAILY_REWRITE_PERCENT, OptimizeOptions, OptimizeReport, Optimizer,
    PlanSummary, WorkShard, describe_conflicting_writer, review_commits,
};

use super::confirmation::ConfirmationArguments;
use super::optimize_service::OptimizeService;
use super::table_writing::{
    WritingArguments, cancel_on_signal, format_size, print_result, show_progress,
};
use crate::memory::read_resident_bytes;

#[derive(clap::Args)]
pub struct Arguments {
    /// The index whose table, key and order column to use. Optional if there is only one.
    index: Option<String>,
    /// Change nothing, and print the cost and the effect on other jobs.
    #[arg(long)]
    dry_run: bool,
    /// Keep running, and start a run this often, such as 10m.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, conflicts_with = "dry_run")]
    interval: Option<Duration>,
    /// Serve /health, /ready and /metrics at this address, without TLS or tokens.
    #[arg(long, value_name = "ADDRESS", requires = "interval", value_parser = lakeseek_server::resolve_address)]
    listen: Option<SocketAddr>,
    /// First set the sort order and properties with which other engines write the layout. Asks for confirmation.
    #[arg(long)]
    configure_table: bool,
    /// Stop after --configure-table, and leave the existing files to another engine.
    #[arg(long, requires = "configure_table", conflicts_with_all = ["repartition", "interval", "rewrite_all", "dry_run"])]
    no_rewrite: bool,
    /// First change the table's partition spec to buckets of the key. Implies --layout serving. Asks for confirmation.
    #[arg(long)]
    repartition: bool,
    /// Buckets for --repartition [default: the current count, or one per 256MiB]
    #[arg(long, value_name = "COUNT", requires = "repartition", value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    buckets: Option<u32>,
    /// Time tiers per partition; each costs a read [default: 3, or 1 if partitions divide time]
    #[arg(long, value_name = "COUNT")]
    tiers: Option<NonZeroUsize>,
    /// Rewrite a clustered run only with new rows that make up 1/RATIO of the result [default: 20; the shared layout's open partitions merge by size, into at most 5 runs]
    #[arg(long, value_name = "RATIO", value_parser = clap::value_parser!(u64).range(2..))]
    max_write_amplification: Option<u64>,
    /// Keep each bucket in one run, and leave appends to the index's covering rows until the bucket's turn. Implies --tiers 1.
    #[arg(long, conflicts_with_all = ["tiers", "max_write_amplification"])]
    one_read: bool,
    /// The share of the table that --one-read rewrites a day.
    #[arg(
        long,
        value_name = "PERCENT",
        default_value_t = DEFAULT_DAILY_REWRITE_PERCENT,
        requires = "one_read"
    )]
    daily_rewrite_percent: f64,
    /// Input that is sorted at one time; needs four times as much disk, or four times the largest file if that is more. A partition above a quarter of it is merged by key range. Give all shards the same [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    max_group_size: Option<ByteSize>,
    /// Also rewrite the files that are already clustered, which drops all deleted rows.
    #[arg(long)]
    rewrite_all: bool,
    /// Handle one share of the partitions and key ranges, such as 0/4, while other machines handle the rest.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: WorkShard,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
    #[command(flatten)]
    pub writing: WritingArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(
        arguments.interval != Some(Duration::ZERO),
        "--interval must be greater than 0"
    );
    ensure!(
        !(arguments.repartition && arguments.writing.layout == Some(Layout::Shared)),
        "--layout shared keeps the table's partitions, so it cannot be used with --repartition"
    );
    ensure!(
        arguments.daily_rewrite_percent.is_finite() && arguments.daily_rewrite_percent > 0.0,
        "--daily-rewrite-percent must be greater than 0"
    );
    ensure!(
        arguments
            .max_group_size
            .is_none_or(|size| size >= ByteSize::kib(64)),
        "--max-group-size must be at least 64KiB"
    );
    let mut target = arguments
        .writing
        .find_table(arguments.index.as_deref())
        .await?;
    ensure!(
        !arguments.one_read || target.has_covering_rows,
        "--one-read leaves appended rows to the index, so it needs covering_rows_percent above 0"
    );
    if arguments.repartition {
        target.options.layout = Some(Layout::Serving);
    }
    let service = match arguments.interval {
        Some(period) => Some(OptimizeService::start(&target.name, period, arguments.listen).await?),
        None => None,
    };
    let table = target.open().await?;
    target.resolve_columns(&table).await?;
    let commit_review = review_commits(&target.catalog_config, &table)?;
    if !arguments.dry_run
        && let Some(review) = &commit_review
    {
        review.check_risks(arguments.confirmation.force)?;
    }
    if let Some(warning) = describe_conflicting_writer(table.metadata()) {
        tracing::warn!("{warning}");
    }
    let configuration = match arguments.configure_table {
        true => Some(measure_configuration(&table, &target.options).await?),
        false => None,
    };
    let defaults = OptimizeOptions::new(target.options.clone());
    let options = OptimizeOptions {
        repartitions: arguments.repartition,
        bucket_count: arguments.buckets.and_then(NonZeroU32::new),
        configuration,
        accepts_risks: arguments.confirmation.force,
        tier_count: arguments.tiers,
        max_write_amplification: arguments.max_write_amplification,
        daily_rewrite_percent: arguments
            .one_read
            .then_some(arguments.daily_rewrite_percent),
        interval: arguments.interval,
        read_resident_bytes: Some(read_resident_bytes),
        max_group_bytes: arguments
            .max_group_size
            .map_or(defaults.max_group_bytes, |size| size.as_u64()),
        rewrites_all: arguments.rewrite_all,
        shard: arguments.shard,
        ..defaults
    };
    let mut optimizer = Optimizer::new(table, options)?;
    let is_json = arguments.writing.json;
    if arguments.dry_run {
        let mut plan = show_progress(optimizer.progress(), optimizer.plan()).await?;
        let reviews = plan.change.into_iter().chain(commit_review);
        plan.change = reviews.reduce(ChangeReview::combine);
        let text = if is_json {
            serde_json::to_string(&plan)?
        } else {
            describe_plan(&target.name, &plan)
        };
        return Ok(writeln!(io::stdout(), "{text}")?);
    }
    if let Some(review) = show_progress(optimizer.progress(), optimizer.review_change()).await? {
        arguments
            .confirmation
            .confirm_change(&target.name, &review)?;
    }
    if arguments.no_rewrite {
        optimizer.change_settings().await?;
        let text = match is_json {
            true => serde_json::to_string(&OptimizeReport::default())?,
            false => format!("{}: configured; no file was rewritten", target.name),
        };
        return Ok(writeln!(io::stdout(), "{text}")?);
    }

    let (cancellation, progress) = (cancel_on_signal()?, optimizer.progress());
    let print_report = |report: &OptimizeReport| print_report(&target.name, report, is_json);
    match service {
        Some(service) => {
            service
                .repeat_runs(optimizer, &cancellation, print_report)
                .await
        }
        None => print_report(&show_progress(progress, optimizer.run(&cancellation)).await?),
    }
}

fn print_report(table: &str, report: &OptimizeReport, is_json: bool) -> anyhow::Result<()> {
    let text = match report.commit_count {
        _ if is_json => serde_json::to_string(report)?,
        0 => format!("{table}: nothing to rewrite"),
        _ => format!(
            "{table}: replaced {} files ({}) with {} files ({})",
            report.removed_file_count,
            format_size(report.removed_bytes),
            report.added_file_count,
            format_size(report.added_bytes),
        ),
    };
    print_result(&text);
    Ok(())
}

fn describe_plan(table: &str, plan: &PlanSummary) -> String {
    let input_size = format_size(plan.input_bytes);
    let mut lines = vec![
        format!(
            "Table:           {table}, {} files, {}",
            plan.table_file_count,
            format_size(plan.table_bytes)
        ),
        format!(
            "Partition spec:  {} -> {}",
            plan.partition_spec,
            plan.new_partition_spec.as_deref().unwrap_or("unchanged")
        ),
        format!("Layout:          {}", plan.layout),
        format!("Time tiers:      {} per partition", plan.tier_count),
        format!(
            "To rewrite:      {} files, {input_size}, {} rows, in {} groups",
            plan.input_file_count, plan.input_row_count, plan.group_count
        ),
        format!(
            "Estimated cost:  {:.0} core-seconds, {} GETs, {} PUTs, ${:.2}",
            plan.estimated_core_seconds,
            plan.estimated_get_count,
            plan.estimated_put_count,
            plan.estimated_dollars
        ),
        format!(
            "Temporary disk:  up to about {}",
            format_size(plan.estimated_temporary_bytes)
        ),
        format!("Extra storage:   {input_size}, until the current snapshots expire"),
    ];
    if plan.split_group_count > 0 {
        lines.push(format!(
            "Key ranges:      {} of the groups are split by key range, and their rows then merged at a further cost",
            plan.split_group_count
        ));
    }
    if plan.input_file_count > 0 {
        lines.push("\nEffect on other jobs:".to_owned());
        lines.extend(REWRITE_EFFECTS.map(|effect| format!("- {effect}")));
        lines.extend(
            plan.ignored_settings
                .iter()
                .map(|setting| format!("- {setting}")),
        );
    }
    let months = plan
        .short_partitions
        .as_ref()
        .map(|partitions| partitions.compare_with_months());
    let review = plan.change.as_ref();
    let is_new = |text: &String| review.is_none_or(|review| !review.effects.contains(text));
    lines.extend(months.filter(is_new).map(|text| format!("\n{text}")));
    lines.extend(review.map(|review| format!("\n{review}")));
    lines.join("\n")
}

const REWRITE_EFFECTS: [&str; 4] = [
    "The schema and the rows stay the same. An append succeeds if its engine retries the commit, as Spark and PyIceberg do. An INSERT of DuckDB 1.5 that runs during a commit fails, and must be repeated.",
    "A delete, update or compaction that runs while its files are replaced fails its commit and must be retried.",
    "Small row groups make full scans slower; `lakeseek advise` estimates by how much.",
    "Another engine's compaction undoes the layout, unless --configure-table has set the table up for it.",
];

//! `lakeseek advise`.

mod delta_lake;
mod text;

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use lakeseek_iceberg::catalog::CatalogConfig;
use lakeseek_indexer::{IndexConfig, resolve_column_names};
use lakeseek_layout::advise::{Advice, AdviseOptions, advise_table};
use lakeseek_layout::optimize::describe_upsert_risk;
use lakeseek_layout::writer::WriterOptions;
use lakeseek_server::config::Config;
use lakeseek_storage::{ReadPurpose, ReadUsage, Storage};

use self::text::Report;
use super::config_file::ConfigFile;
use super::table_writing::{find_index, format_size};
use crate::memory::enforce_command_limit;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// The index whose table, key and order column to use. Optional if there is only one.
    index: Option<String>,
    #[command(flatten)]
    config: ConfigFile,
    /// The columns that lookups select. They are also priced as included columns [default: the index's included_columns, or all]
    #[arg(
        long,
        alias = "included-columns",
        value_name = "COLUMN,...",
        value_delimiter = ','
    )]
    columns: Vec<String>,
    /// The row group size of the shared layout [default: the largest of 32, 64 and 112KiB that meets latency_target on this network]
    #[arg(long, value_name = "SIZE")]
    row_group_size: Option<ByteSize>,
    /// About this much of the table is read, and at least 8 files.
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    sample_size: ByteSize,
    /// The limit on memory. A text or binary column too large for it is modelled by its stored size.
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory: ByteSize,
    /// Cold reads to time. More reads give a more accurate p99.
    #[arg(long, value_name = "COUNT", default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    timed_reads: u32,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (config_path, row_group_size) = (&arguments.config.path, arguments.row_group_size);
    ensure!(
        row_group_size.is_none_or(|size| (ByteSize::kib(1)..=ByteSize::gib(1)).contains(&size)),
        "--row-group-size must be between 1KiB and 1GiB"
    );
    ensure!(
        arguments.memory >= ByteSize::mib(256),
        "--memory must be at least 256MiB"
    );
    enforce_command_limit(arguments.memory.as_u64(), "raise it or lower --sample-size")?;
    let config = Config::load(config_path)?;
    let index = find_index(&config, config_path, arguments.index.as_deref())?;
    let mut options = build_options(&config, index, arguments.sample_size, arguments.timed_reads);
    options.shared_row_group_bytes = row_group_size.map(|size| size.as_u64() as usize);
    options.memory_bytes = arguments.memory.as_u64();
    options.columns = arguments.columns;
    let advice = load_advice(&config, index, &mut options).await?;
    let output = &mut io::stdout().lock();
    if arguments.json {
        return Ok(writeln!(output, "{}", serde_json::to_string(&advice)?)?);
    }
    let report = Report {
        advice: &advice,
        options: &options,
        index,
        config_path,
    };
    Ok(report.write_all(output)?)
}

/// Says what a lookup in the first index of `config` costs, from a small sample, or why it cannot.
pub async fn summarize_lookup_cost(config: &Config, config_path: &Path) -> String {
    const TIMEOUT: Duration = Duration::from_secs(30);
    const TIMED_READ_COUNT: u32 = 300;
    let index = &config.indexes[0];
    let mut options = build_options(config, index, ByteSize::mib(128), TIMED_READ_COUNT);
    let reason = match tokio::time::timeout(TIMEOUT, load_advice(config, index, &mut options)).await
    {
        Ok(Ok(advice)) => {
            return Report {
                advice: &advice,
                options: &options,
                index,
                config_path,
            }
            .summarize();
        }
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("sampling the table takes more than {TIMEOUT:?}"),
    };
    format!(
        "The cost of a lookup is unknown: {reason}.\n`lakeseek advise --config {}` predicts it.",
        config_path.display()
    )
}

fn build_options(
    config: &Config,
    index: &IndexConfig,
    sample_size: ByteSize,
    timed_read_count: u32,
) -> AdviseOptions {
    AdviseOptions {
        catalog_name: get_catalog_name(config, index).to_owned(),
        table_name: (index.table.as_deref().or(index.delta_location.as_deref()))
            .unwrap_or("NAMESPACE.TABLE")
            .to_owned(),
        delta_location: index.delta_location.clone(),
        writer: WriterOptions::new(index.key_columns.clone(), index.order_column.as_deref()),
        shared_row_group_bytes: None,
        columns: Vec::new(),
        reader: config.get_reader_config(),
        sample_bytes: sample_size.as_u64(),
        timed_read_count: timed_read_count as usize,
        memory_bytes: 2 << 30,
        upsert_risk: None,
    }
}

/// Also gives `options` the current names of the columns of `index`.
async fn load_advice(
    config: &Config,
    index: &IndexConfig,
    options: &mut AdviseOptions,
) -> anyhow::Result<Advice> {
    let usage = ReadUsage::new(&index.name, ReadPurpose::Indexing);
    let storage = Storage::new(config.storage.clone())?.with_usage(usage.clone());
    let _progress = Progress::start_polling(move |_| match usage.get_byte_count() {
        // Reads of local files are not counted.
        0 => "sampling the table".to_owned(),
        byte_count => format!("sampling the table: read {}", format_size(byte_count)),
    });
    let source = config.open_table_source(index, &storage).await?;
    let table = source.load().await?;
    let index = resolve_column_names(&storage, &config.index_store, index, &table).await?;
    (options.writer.key_columns, options.writer.order_column) =
        (index.key_columns, index.order_column);
    if options.columns.is_empty() {
        options.columns = index.included_columns;
    }
    options.upsert_risk = source
        .get_loaded_metadata()
        .and_then(|json| describe_upsert_risk(&json));
    Ok(advise_table(&storage, &table, options).await?)
}

/// Returns the name under which other engines open the catalog. A SQL catalog stores its name with
/// each table, so they find no table under another one.
fn get_catalog_name<'a>(config: &'a Config, index: &'a IndexConfig) -> &'a str {
    let Some(section_name) = index.catalog.as_deref() else {
        return "CATALOG";
    };
    match config.catalogs.get(section_name) {
        Some(CatalogConfig::Sql(sql)) => sql.name.as_deref().unwrap_or(section_name),
        _ => section_name,
    }
}

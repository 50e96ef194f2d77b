//! `lakeseek emulator`, which can also compute the files of the virtual table.

use std::sync::Arc;

use anyhow::Result;
use bytesize::ByteSize;
use lakeseek_emulator::VirtualObjectSource;

use crate::model::VirtualTable;
use crate::virtual_files::VirtualFiles;

#[derive(Clone, Debug, clap::Args)]
pub struct EmulatorOptions {
    #[command(flatten)]
    pub emulator: lakeseek_emulator::Arguments,
    /// Compute the data files of `lakeseek bench ravel --table-size SIZE`. They take 2 GB of memory.
    #[arg(long = "virtual-table", value_name = "SIZE", conflicts_with_all = ["primary_url", "replicated_prefix"])]
    pub table_size: Option<ByteSize>,
    /// The benchmark's --rows-per-listener, if it has one.
    #[arg(long, value_name = "COUNT", requires = "table_size")]
    pub rows_per_listener: Option<u64>,
    /// The benchmark's --buckets, if it has one.
    #[arg(long = "table-buckets", value_name = "COUNT", requires = "table_size")]
    pub table_bucket_count: Option<u32>,
    /// The benchmark's --month-partitions.
    #[arg(long = "month-partitions", requires = "table_size")]
    pub has_month_partitions: bool,
    /// The benchmark's --seed.
    #[arg(long, default_value_t = 1, requires = "table_size")]
    pub seed: u64,
}

/// Serves until SIGINT or SIGTERM.
pub async fn run_emulator(options: EmulatorOptions) -> Result<()> {
    let create_files = |size: ByteSize| {
        let (row_count, bucket_count) = (options.rows_per_listener, options.table_bucket_count);
        let table = VirtualTable::new(
            size.as_u64(),
            row_count,
            bucket_count,
            options.seed,
            options.has_month_partitions,
        )?;
        anyhow::Ok(Arc::new(VirtualFiles::new(table)?) as Arc<dyn VirtualObjectSource>)
    };
    let virtual_objects = options.table_size.map(create_files).transpose()?;
    Ok(lakeseek_emulator::run(options.emulator, virtual_objects).await?)
}

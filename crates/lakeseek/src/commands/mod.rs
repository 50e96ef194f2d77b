//! The subcommands. Each module has an `Arguments` struct and a `run` function.

mod accept_head;
mod accept_rollback;
mod accept_source;
mod advise;
#[cfg(feature = "development-tools")]
mod bench;
mod check;
mod config_file;
mod confirmation;
mod connection;
mod format;
mod get;
mod init;
#[cfg(feature = "development-tools")]
mod local_cluster;
mod mcp;
mod mcp_transport;
mod optimize;
mod optimize_service;
mod serve;
mod status;
mod table_writing;
mod verify;
mod write;

use anyhow::Context;
use lakeseek_indexer::IndexConfig;
use lakeseek_server::config::Config;
use tokio::runtime::Runtime;
pub use write::AlreadyWritten;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start an emulator, a live table and three nodes, and perform one lookup.
    #[cfg(feature = "development-tools")]
    Demo(lakeseek_bench::demo::DemoOptions),
    /// Inspect a table, write a configuration file for it, and format its index store.
    Init(Box<init::Arguments>),
    /// Prepare a new or lost index store, which refuses lookups until then.
    Format(format::Arguments),
    /// Check a configuration file against the catalog, the tables and the index store.
    Check(check::Arguments),
    /// Run one node. Nodes with the same index_store form a cluster.
    Serve(serve::Arguments),
    /// Run several nodes on this machine, with --format-if-empty.
    #[cfg(feature = "development-tools")]
    LocalCluster(local_cluster::Arguments),
    /// Look up the rows of one key.
    Get(Box<get::Arguments>),
    /// Serve lookups to an assistant, as Model Context Protocol tools on standard input and output.
    Mcp(mcp::Arguments),
    /// Measure a scenario on a generated table, and check every answer.
    #[cfg(feature = "development-tools")]
    Bench(Box<bench::Arguments>),
    /// Rewrite a table into the clustered layout, once or continuously.
    Optimize(Box<optimize::Arguments>),
    /// Append Parquet files or the rows of another table to a table, in the clustered layout.
    Write(Box<write::Arguments>),
    /// Run an S3 emulator with latency profiles and fault injection.
    #[cfg(feature = "development-tools")]
    Emulator(Box<lakeseek_bench::emulator_command::EmulatorOptions>),
    /// Show the nodes and indexes of a cluster.
    Status(status::Arguments),
    /// Predict the latency and cost of lookups in a table, and recommend a layout.
    Advise(advise::Arguments),
    /// Compare an index with a scan of its table, or report the copies of an erased key.
    Verify(Box<verify::Arguments>),
    /// Let a cluster answer from a held index, which it cannot show to be current, for one start.
    AcceptHead(accept_head::Arguments),
    /// Let an index follow a rollback of its table, which can bring deleted rows back.
    AcceptRollback(accept_rollback::Arguments),
    /// Let nodes index a table from another catalog address, which must not be that of a copy.
    AcceptSource(accept_source::Arguments),
}

impl Command {
    /// Returns whether it writes a table's files, which other engines must be able to read.
    pub fn writes_tables(&self) -> bool {
        match self {
            #[cfg(feature = "development-tools")]
            Self::Emulator(_) => true,
            command => matches!(command, Self::Optimize(_) | Self::Write(_)),
        }
    }

    pub fn run(self) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "development-tools")]
            Self::Demo(options) => lakeseek_bench::demo::run_demo(&options),
            Self::Init(arguments) => block_on(init::run(*arguments)),
            Self::Format(arguments) => block_on(format::run(arguments)),
            Self::Check(arguments) => block_on(check::run(arguments)),
            Self::Serve(arguments) => serve::run(arguments),
            #[cfg(feature = "development-tools")]
            Self::LocalCluster(arguments) => block_on(local_cluster::run(arguments)),
            Self::Get(arguments) => block_on(get::run(*arguments)),
            Self::Mcp(arguments) => block_on(mcp::run(arguments)),
            #[cfg(feature = "development-tools")]
            Self::Bench(arguments) => bench::run(&arguments),
            Self::Optimize(arguments) => run_to_completion(
                arguments.writing.build_runtime()?,
                optimize::run(*arguments),
            ),
            Self::Write(arguments) => {
                run_to_completion(arguments.writing.build_runtime()?, write::run(*arguments))
            }
            #[cfg(feature = "development-tools")]
            Self::Emulator(arguments) => {
                crate::memory::delay_memory_release();
                block_on(lakeseek_bench::emulator_command::run_emulator(*arguments))
            }
            Self::AcceptHead(arguments) => block_on(accept_head::run(arguments)),
            Self::AcceptRollback(arguments) => block_on(accept_rollback::run(arguments)),
            Self::AcceptSource(arguments) => block_on(accept_source::run(arguments)),
            Self::Advise(arguments) => {
                crate::memory::minimize_retained_memory();
                block_on(advise::run(arguments))
            }
            Self::Verify(arguments) => {
                crate::memory::minimize_retained_memory();
                block_on(verify::run(*arguments))
            }
            Self::Status(arguments) => block_on(status::run(arguments)),
        }
    }
}

/// Returns the index `name`, or else all indexes.
fn select_indexes<'a>(config: &'a Config, name: Option<&str>) -> anyhow::Result<&'a [IndexConfig]> {
    let Some(name) = name else {
        return Ok(&config.indexes);
    };
    config
        .indexes
        .iter()
        .find(|index| index.name == name)
        .map(std::slice::from_ref)
        .with_context(|| format!("the configuration has no index named {name:?}"))
}

/// Runs `future` on a new runtime with one worker thread per available core.
fn block_on(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    run_to_completion(runtime, future)
}

fn run_to_completion(
    runtime: Runtime,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(std::time::Duration::from_secs(2));
    result
}

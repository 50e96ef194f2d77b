//! The subcommands. Each module has an `Arguments` struct and a `run` function.

mod status;

use anyhow::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run an S3 emulator with latency profiles and fault injection.
    Emulator(lakeseek_emulator::Arguments),
    /// Show the nodes and indexes of a cluster.
    Status(status::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Emulator(arguments) => {
                block_on(async { Ok(lakeseek_emulator::run(arguments).await?) })
            }
            Self::Status(arguments) => block_on(status::run(arguments)),
        }
    }
}

/// Runs `future` on a new runtime with one worker thread per available core.
fn block_on(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(std::time::Duration::from_secs(2));
    result
}

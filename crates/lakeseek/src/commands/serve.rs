//! `lakeseek serve`: runs one node.

use std::path::PathBuf;

use lakeseek_server::{Config, NodeOptions, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's configuration file.
    #[arg(long, env = "LAKESEEK_CONFIG", value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    node: NodeOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    run_node(Config::load(&arguments.config)?, arguments.node)
}

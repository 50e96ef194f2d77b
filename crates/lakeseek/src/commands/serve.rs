//! `lakeseek serve`: runs one node.

use lakeseek_server::{Config, NodeOptions, run_node};

use super::config_file::ConfigFile;
use crate::memory::{retain_memory_while_busy, set_node_limit};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    node: NodeOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config.path)?;
    retain_memory_while_busy(config.resolve_memory_limit())?;
    run_node(
        config,
        &arguments.config.path,
        arguments.node,
        set_node_limit,
    )
}

//! Measures one axis of index size at a time, on real node processes that read local files.
//! `docs/operating/index-scale.md` describes the scenarios.

mod avro;
mod cluster;
mod files;
mod keys;
mod lookups;
mod page_cache;
mod table;
mod unsorted;

use anyhow::Result;
use clap::Parser;

use crate::cluster::{Cluster, ClusterOptions};

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// Index a narrow table of many keys, then probe it with an empty page cache
    Keys(keys::Options),
    /// Index many daily files, then time long histories, small commits and a restart
    Files(files::Options),
    /// Index files of the `main` rows in order of time instead of key
    Unsorted(unsorted::Options),
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut cluster = Cluster::new(arguments.cluster)?;
    match arguments.scenario {
        Scenario::Keys(options) => keys::run_scenario(&mut cluster, options).await,
        Scenario::Files(options) => files::run_scenario(&mut cluster, options).await,
        Scenario::Unsorted(options) => unsorted::run_scenario(&mut cluster, options).await,
    }
}

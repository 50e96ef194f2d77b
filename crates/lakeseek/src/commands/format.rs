//! `lakeseek format`: creates the cluster record and the missing ledgers.

use anstream::println;
use anyhow::{Context, ensure};
use lakeseek_indexer::checks::check_index_store;
use lakeseek_server::Config;
use lakeseek_server::cluster_record::format_store;
use lakeseek_storage::Storage;

use super::config_file::ConfigFile;

#[derive(clap::Args)]
#[command(
    after_help = "It changes no record or ledger that exists. A new ledger trusts its table as it is now, so after a loss of the index store, rows that a rollback has brought back are served. Never run it from a start script."
)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigFile,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config.path)?;
    let storage = Storage::new(config.storage.clone())?;
    (check_index_store(&storage, &config.index_store).await)
        .context("cannot use the index store")?;
    format_and_report(&config).await
}

/// The index store of `config` must have passed `check_index_store`.
pub(super) async fn format_and_report(config: &Config) -> anyhow::Result<()> {
    let report = format_store(config, &Storage::new(config.storage.clone())?).await?;
    for name in &report.index_names {
        println!("Created the ledger of index {name}.");
    }
    let (cluster_id, index_store) = (report.cluster_id, &config.index_store);
    match report.has_created_record {
        true => println!("Created cluster {cluster_id:016x} in {index_store}."),
        false => println!("Cluster {cluster_id:016x} exists in {index_store}."),
    }
    let errors = Vec::from_iter(report.errors.iter().map(crate::format_error));
    ensure!(errors.is_empty(), "{}", errors.join("; "));
    Ok(())
}

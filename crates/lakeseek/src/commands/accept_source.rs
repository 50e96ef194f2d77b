//! `lakeseek accept-source`.

use std::path::PathBuf;

use anyhow::Context;
use lakeseek_metadata::SourceRecord;
use lakeseek_server::Config;
use lakeseek_storage::Storage;
use lakeseek_types::wire::{AcceptSourceRequest, LoadedSource};

use super::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The index. If the address has a copy of its table, deleted rows can be served as fresh.
    index: String,
    /// Accept the address in this configuration file, and find the nodes through it unless --url is
    /// given. By default, the address of each node in --url is accepted.
    #[arg(long, value_name = "FILE", env = "LAKESEEK_CONFIG")]
    config: Option<PathBuf>,
    /// Make it the only address. If it has another table or ref, the index changes to that one.
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let name = &arguments.index;
    let (source, connections) = match &arguments.config {
        Some(path) => {
            let config = Config::load(path)?;
            let connection = arguments.connection.with_verified_nodes(&config).await?;
            (Some(load_source(&config, name).await?), vec![connection])
        }
        None => (None, arguments.connection.split_by_url()),
    };
    let mut request = AcceptSourceRequest {
        source,
        replace: arguments.replace,
    };
    let mut addresses = Vec::new();
    for connection in connections {
        let client = connection.create_client()?;
        addresses = client.accept_source(name, &request).await?.addresses;
        request.replace = false;
    }
    eprintln!("{name}: the source is {}", addresses.join(", or "));
    Ok(())
}

async fn load_source(config: &Config, index_name: &str) -> anyhow::Result<LoadedSource> {
    let index = &super::select_indexes(config, Some(index_name))?[0];
    let storage = Storage::new(config.storage.clone())?.with_verified_reads();
    let source = config.open_table_source(index, &storage).await?;
    let table = source
        .load()
        .await
        .with_context(|| format!("cannot load the table of index {index_name}"))?;
    let configured = config.build_configured_definition(index);
    // A node of release 0.2.0 refuses `resolved`, so it is sent only if the record has such a value.
    let record = SourceRecord::read(&storage, &config.index_store, index_name, None).await;
    let has_resolved = record
        .iter()
        .flatten()
        .any(|it| it.has_resolved(&(&configured).into()));
    Ok(LoadedSource {
        resolved: source
            .get_resolved_address(&config.index_store)
            .filter(|_| has_resolved),
        catalog: configured.catalog,
        table: configured.table,
        reference: configured.reference,
        table_uuid: table.table_uuid.clone(),
    })
}

//! `lakeseek check`: runs a node's start-up checks without starting it.

use std::collections::HashMap;

use anstream::println;
use anyhow::ensure;
use bytesize::ByteSize;
use lakeseek_indexer::checks::check_index_store;
use lakeseek_indexer::{IndexConfig, resolve_column_names};
use lakeseek_server::Config;
use lakeseek_server::checks::{build_table_check, check_access_control, check_join, check_memory};
use lakeseek_server::cluster_record::StoreState;
use lakeseek_source::TableState;
use lakeseek_storage::Storage;

use super::config_file::ConfigFile;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigFile,
    /// Accept an index store without a cluster record, as `serve` does with this option.
    #[arg(long, env = "LAKESEEK_FORMAT_IF_EMPTY", value_parser = clap::builder::BoolishValueParser::new())]
    format_if_empty: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    run_checks(
        &Config::load(&arguments.config.path)?,
        arguments.format_if_empty,
    )
    .await
}

/// Prints one line for each check, and fails if any check does. With `may_be_empty`, an index
/// store without a cluster record passes.
pub(super) async fn run_checks(config: &Config, may_be_empty: bool) -> anyhow::Result<()> {
    let storage = Storage::new(config.storage.clone())?;
    let mut failure_count = 0;
    let mut print_result = |subject: &str, result: anyhow::Result<String>| match result {
        Ok(description) => println!("ok      {subject}: {description}"),
        Err(error) => {
            failure_count += 1;
            println!("FAILED  {subject}: {}", crate::format_error(&error));
        }
    };
    let result = check_access_control(config).await;
    print_result("access", result.map(|()| describe_access(config)));
    let result = check_memory(config).map(|bytes| format!("at most {}", ByteSize(bytes)));
    print_result("memory", result);
    let result = check_index_store(&storage, &config.index_store).await;
    let is_store_usable = result.is_ok();
    let description = format!("{} enforces conditional writes", config.index_store);
    print_result(
        "index store",
        result.map(|()| description).map_err(Into::into),
    );
    if is_store_usable {
        let state = StoreState::read(config, &storage).await;
        print_result(
            "cluster record",
            state.and_then(|it| describe_record(&it, may_be_empty)),
        );
    }
    let mut schemas = HashMap::new();
    for index in &config.indexes {
        let describe_index = async {
            let mut check = build_table_check(config, index, &storage, None).await?;
            check.is_strict = true;
            let table = check.run().await?;
            let index = resolve_column_names(&storage, &config.index_store, index, &table).await?;
            schemas.insert(
                index.name.clone(),
                (table.schema.clone(), index.key_columns.to_string()),
            );
            Ok(describe_table(&index, &table))
        };
        print_result(&format!("index {}", index.name), describe_index.await);
    }
    for index in &config.indexes {
        for join in &index.joins {
            if let Some(((schema, _), (joined_schema, key_name))) =
                schemas.get(&index.name).zip(schemas.get(&join.index))
            {
                let result = check_join(join, schema, (joined_schema, key_name));
                let description = format!("{} matches {key_name} of {}", join.column, join.index);
                print_result(
                    &format!("join {} of index {}", join.name, index.name),
                    result.map(|()| description).map_err(Into::into),
                );
            }
        }
    }
    ensure!(failure_count == 0, "{failure_count} of the checks failed");
    Ok(())
}

fn describe_record(state: &StoreState, may_be_empty: bool) -> anyhow::Result<String> {
    let mut description = match state.get_cluster_id() {
        Some(cluster_id) => format!("cluster {cluster_id:016x}"),
        None if state.is_convertible() => "the first upgraded node creates it".into(),
        None if may_be_empty => return Ok("it will be created".into()),
        None => "no index needs it".into(),
    };
    for (name, object) in state.list_missing_objects() {
        // A configuration that adds a table is checked before the running nodes get it.
        ensure!(!state.has_lost_object(name), "index {name}: {object}");
        description += &format!(
            "; index {name} gets its ledger when it is added to running nodes, or from `lakeseek format`"
        );
    }
    Ok(description)
}

fn describe_access(config: &Config) -> String {
    let transport = if config.tls.is_some() {
        "TLS"
    } else {
        "no TLS"
    };
    match config.auth.is_enabled() {
        true => format!("{transport}; lookups need a token"),
        false => format!("{transport}; no authentication, so nodes listen on loopback only"),
    }
}

fn describe_table(index: &IndexConfig, table: &TableState) -> String {
    let snapshot = table.snapshot.as_ref();
    let parts = [
        Some(format!("key {}", index.key_columns)),
        index
            .order_column
            .as_ref()
            .map(|name| format!("order {name}")),
        Some(format!(
            "{} v{}",
            table.format.get_name(),
            table.format_version
        )),
        Some(snapshot.map_or("no snapshot yet".into(), |snapshot| {
            format!("snapshot {}", snapshot.snapshot_id)
        })),
        snapshot
            .and_then(|snapshot| snapshot.total_record_count)
            .map(|count| format!("{count} rows")),
        snapshot
            .and_then(|snapshot| snapshot.total_size_bytes)
            .map(|bytes| ByteSize(bytes).to_string()),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}

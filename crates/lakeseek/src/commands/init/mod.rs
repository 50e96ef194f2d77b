//! `lakeseek init`: inspects a table, and writes or extends a configuration file that has passed the
//! checks.

mod addition;
mod columns;

use std::fs::Metadata;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anstream::println;
use anyhow::{Context, bail};
use columns::{choose_key_column, choose_order_column};
use lakeseek_delta_lake::DeltaSource;
use lakeseek_iceberg::IcebergSource;
use lakeseek_iceberg::catalog::{Catalog, CatalogConfig, CatalogError};
use lakeseek_server::config::{Config, check_url_spelling};
use lakeseek_source::{TableSource, TableState};
use lakeseek_storage::{PathMapping, Storage, StorageConfig};
use lakeseek_types::KeyNames;
use serde::Serialize;

const CATALOG_NAME: &str = "lake";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lakeseek init --catalog sqlite:////data/catalog.db --table ravel.history --key-column listener_id
  lakeseek init --catalog glue --table ravel.history --index-store s3://ravel-index/prod
  lakeseek init --metadata-location s3://lake/history/metadata/v7.metadata.json
  lakeseek init --delta-location s3://lake/plays --key-column listener_id")]
pub struct Arguments {
    /// A REST catalog's URL, a SQLite or PostgreSQL URI, the word glue, or the name of a catalog in the output file.
    #[arg(
        long,
        value_name = "URI",
        requires = "table",
        required_unless_present_any = ["metadata_location", "delta_location"]
    )]
    catalog: Option<String>,
    /// The table's name in the catalog.
    #[arg(long, value_name = "NAMESPACE.TABLE", requires = "catalog")]
    table: Option<String>,
    /// The table's metadata file, instead of a catalog.
    #[arg(long, value_name = "URL", conflicts_with = "catalog")]
    metadata_location: Option<String>,
    /// The directory of a Delta Lake table, instead of a catalog.
    #[arg(long, value_name = "URL", conflicts_with_all = ["catalog", "metadata_location"])]
    delta_location: Option<String>,
    /// The column to look rows up by, with dots for a struct member. Repeat it for a key of up to four columns [default: the column that the table is bucketed by]
    #[arg(long, aliases = ["key", "key-columns"], value_name = "COLUMN")]
    key_column: Vec<String>,
    /// The column for time ranges and paging [default: the table's time column, if unambiguous]
    #[arg(long, alias = "order", value_name = "COLUMN")]
    order_column: Option<String>,
    /// The index's name [default: the table's]
    #[arg(long)]
    name: Option<String>,
    /// Where to keep the index [default: the directory lakeseek-index beside the output file]
    #[arg(long, value_name = "URL")]
    index_store: Option<String>,
    /// A further catalog setting, such as warehouse=lake or vended_credentials=true. Can be repeated.
    #[arg(long = "catalog-option", value_name = "KEY=VALUE", requires = "catalog", value_parser = parse_pair)]
    catalog_options: Vec<(String, String)>,
    /// The URL of an S3-compatible store [default: AWS]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The store's region [default: $AWS_REGION]
    #[arg(long)]
    region: Option<String>,
    /// Replaces a URL prefix of a table that was moved. Can be repeated.
    #[arg(long = "path-mapping", value_name = "FROM=TO", value_parser = parse_pair)]
    path_mappings: Vec<(String, String)>,
    /// The file to write. If it exists, the index is added to it.
    #[arg(long, short, value_name = "FILE", default_value = super::config_file::DEFAULT_CONFIG_PATH)]
    output: PathBuf,
    /// Replace the output file if it exists, instead of adding to it.
    #[arg(long)]
    force: bool,
}

#[derive(Serialize)]
struct ConfigFile {
    index_store: String,
    #[serde(skip_serializing_if = "is_default")]
    storage: StorageConfig,
    catalogs: Option<Catalogs>,
    indexes: [IndexSection; 1],
}

#[derive(Serialize)]
struct Catalogs {
    lake: CatalogConfig,
}

#[derive(Serialize)]
struct IndexSection {
    name: String,
    catalog: Option<String>,
    table: Option<String>,
    metadata_location: Option<String>,
    delta_location: Option<String>,
    key_column: Option<String>,
    key_columns: Option<KeyNames>,
    order_column: Option<String>,
}

fn is_default(config: &StorageConfig) -> bool {
    *config == StorageConfig::default()
}

fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    let (left, right) = text.split_once('=').ok_or("expected an equals sign")?;
    Ok((left.into(), right.into()))
}

pub async fn run(mut arguments: Arguments) -> anyhow::Result<()> {
    let output = arguments.output.clone();
    let path = output.display();
    let is_addition = !arguments.force && output.exists();
    let config = match is_addition {
        true => addition::add_index(&mut arguments).await?,
        false => create_file(&mut arguments).await?,
    };
    let index = &config.indexes[0];
    if index.order_column.is_none() {
        println!("It has no order_column, which time ranges and paging need.");
    }
    if arguments.index_store.is_none() && !is_addition {
        println!("Its index_store is local; nodes on several machines need an s3:// URL there.");
    }
    println!(
        "\n{}",
        super::advise::summarize_lookup_cost(&config, &output).await
    );
    match is_addition {
        true => println!("\nRunning nodes reload the file. Then:"),
        false => println!("\nNext:\n  lakeseek serve --config {path}"),
    }
    let placeholders = " KEY".repeat(index.key_columns.len());
    println!("  lakeseek get {}{placeholders}", index.name);
    Ok(())
}

async fn create_file(arguments: &mut Arguments) -> anyhow::Result<Config> {
    let storage = build_storage_config(arguments)?;
    let (index, catalog) = inspect_table(arguments, &storage, None).await?;
    let default_store = arguments.output.with_file_name("lakeseek-index");
    let default_store = default_store.to_string_lossy();
    let text = toml::to_string(&ConfigFile {
        index_store: resolve_url(arguments.index_store.as_deref().unwrap_or(&default_store))?,
        storage,
        catalogs: catalog.map(|lake| Catalogs { lake }),
        indexes: [index],
    })?;
    let (config, path) = (Config::parse(&text)?, arguments.output.display());
    super::check::run_checks(&config, true).await?;
    super::format::format_and_report(&config).await?;
    write_file(&arguments.output, &text, None).with_context(|| format!("cannot write {path}"))?;
    println!("\nWrote {path}.");
    Ok(config)
}

fn build_storage_config(arguments: &Arguments) -> anyhow::Result<StorageConfig> {
    Ok(StorageConfig {
        endpoint: arguments.endpoint.clone(),
        region: arguments.region.clone(),
        path_mappings: arguments
            .path_mappings
            .iter()
            .map(|(from, to)| {
                Ok(PathMapping {
                    from: from.clone(),
                    to: resolve_url(to)?,
                })
            })
            .collect::<anyhow::Result<_>>()?,
        ..StorageConfig::default()
    })
}

/// `named_catalog` is the section of an existing file that `--catalog` names, if it does.
async fn inspect_table(
    arguments: &mut Arguments,
    storage: &StorageConfig,
    named_catalog: Option<(&String, &CatalogConfig)>,
) -> anyhow::Result<(IndexSection, Option<CatalogConfig>)> {
    let catalog_name = named_catalog.map_or(CATALOG_NAME, |(name, _)| name);
    let mut catalog = match (named_catalog, &arguments.catalog) {
        (Some((_, catalog)), _) => Some(catalog.clone()),
        (None, Some(uri)) => Some(build_catalog_config(uri, &arguments.catalog_options)?),
        (None, None) => None,
    };
    let storage = Storage::new(storage.clone())?;
    let table = load_table(arguments, catalog_name, catalog.as_mut(), storage).await?;
    let key_columns = KeyNames::new(match &arguments.key_column[..] {
        [] => vec![choose_key_column(&table)?],
        [list] if table.schema.find_column_by_name(list).is_none() => {
            list.split(',').map(|name| name.trim().into()).collect()
        }
        names => names.into(),
    })?;
    let index = IndexSection {
        name: arguments
            .name
            .clone()
            .unwrap_or_else(|| derive_index_name(arguments, &table)),
        catalog: catalog.as_ref().map(|_| catalog_name.into()),
        table: arguments.table.clone(),
        metadata_location: arguments
            .metadata_location
            .as_deref()
            .filter(|_| catalog.is_none())
            .map(resolve_url)
            .transpose()?,
        delta_location: arguments
            .delta_location
            .as_deref()
            .map(resolve_url)
            .transpose()?,
        order_column: arguments
            .order_column
            .clone()
            .or_else(|| choose_order_column(&table, &key_columns)),
        key_column: (key_columns.len() == 1).then(|| key_columns[0].clone()),
        key_columns: (key_columns.len() > 1).then_some(key_columns),
    };
    Ok((index, catalog))
}

/// Removes the catalog's name from `arguments.table`, where SQL engines put it first.
async fn load_table(
    arguments: &mut Arguments,
    catalog_name: &str,
    catalog: Option<&mut CatalogConfig>,
    storage: Storage,
) -> anyhow::Result<Arc<TableState>> {
    if let Some(location) = &arguments.delta_location {
        return Ok(DeltaSource::new(&storage, &resolve_url(location)?)
            .load()
            .await?);
    }
    let source = match (
        catalog.zip(arguments.table.as_mut()),
        &arguments.metadata_location,
    ) {
        (Some((config, table)), _) => {
            let mut result = connect_catalog(catalog_name, config, table, &storage).await;
            if let Err(CatalogError::TableNotFound { .. }) = result
                && let Some((_, short_name)) = table.split_once('.')
                && short_name.contains('.')
                && let Ok(catalog) =
                    connect_catalog(catalog_name, config, short_name, &storage).await
            {
                println!("Using table {short_name}; the catalog has none named {table}.");
                (*table, result) = (short_name.into(), Ok(catalog));
            }
            let catalog = result.with_context(|| format!("cannot load table {table}"))?;
            IcebergSource::from_catalog(catalog, &*table, None)
        }
        (None, Some(location)) => {
            IcebergSource::from_metadata_file(storage, resolve_url(location)?, None)
        }
        (None, None) => {
            bail!("pass --catalog and --table, or --metadata-location, or --delta-location")
        }
    };
    Ok(source.load().await?)
}

/// Fails unless the catalog has `table`. Sets a SQL catalog's `name` to the one that the table is
/// registered under, unless it is set.
async fn connect_catalog(
    name: &str,
    config: &mut CatalogConfig,
    table: &str,
    storage: &Storage,
) -> Result<Catalog, CatalogError> {
    let catalog = Catalog::connect(name, config, storage.clone()).await?;
    match (catalog.load_table(table).await, &mut *config) {
        (Err(CatalogError::CatalogNameMismatch { actual, .. }), CatalogConfig::Sql(sql))
            if sql.name.is_none() =>
        {
            sql.name = Some(actual);
            Catalog::connect(name, config, storage.clone()).await
        }
        (result, _) => result.map(|_| catalog),
    }
}

fn build_catalog_config(uri: &str, options: &[(String, String)]) -> anyhow::Result<CatalogConfig> {
    let mut section = serde_json::to_value(match uri {
        "glue" => CatalogConfig::Glue(Default::default()),
        _ if Path::new(uri).is_file() => {
            CatalogConfig::from_uri(format!("sqlite:///{}", std::path::absolute(uri)?.display()))
        }
        _ => CatalogConfig::from_uri(uri),
    })?;
    for (key, value) in options {
        section[key] = value
            .parse::<bool>()
            .map_or_else(|_| value.as_str().into(), Into::into);
    }
    serde_json::from_value(section).context("invalid --catalog-option")
}

/// Returns the table's name, or else that of the directory above its metadata.
fn derive_index_name(arguments: &Arguments, table: &TableState) -> String {
    let name = match &arguments.table {
        Some(name) => name.rsplit('.').next(),
        None => table.metadata_location.rsplit('/').nth(2),
    };
    name.filter(|name| !name.is_empty())
        .unwrap_or("table")
        .replace(
            |character: char| !character.is_ascii_alphanumeric() && character != '-',
            "_",
        )
}

/// Turns a local path into an absolute URL, so that the file works from any directory.
fn resolve_url(text: &str) -> anyhow::Result<String> {
    check_url_spelling("the location", text)?;
    if text.contains("://") || text.starts_with("file:") {
        return Ok(text.into());
    }
    Ok(format!("file://{}", std::path::absolute(text)?.display()))
}

/// The file gets the owner and permissions of `replaced`. Otherwise only its owner may read it, because a
/// catalog's settings can include a password.
fn write_file(path: &Path, text: &str, replaced: Option<Metadata>) -> anyhow::Result<()> {
    let path = std::path::absolute(path)?;
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    file.write_all(text.as_bytes())?;
    if let Some(replaced) = replaced {
        fchown(file.as_file(), Some(replaced.uid()), Some(replaced.gid()))?;
        file.as_file().set_permissions(replaced.permissions())?;
    }
    file.persist(path)?;
    Ok(())
}

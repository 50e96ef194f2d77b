//! `lakeseek write`.

use std::collections::HashSet;
use std::io::{self, Write};

use anyhow::{Context, bail, ensure};
use lakeseek_layout::append::{ClusteredAppend, define_table};
use lakeseek_layout::commit::{CommitError, TableWriter};
use lakeseek_layout::optimize::review_commits;
use lakeseek_storage::Storage;
use lakeseek_table::catalog::CatalogError;

use super::table_writing::{WritingArguments, cancel_on_signal, format_size, show_progress};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// The index whose table, key and order column to use.
    index: String,
    /// Parquet files with rows in any order, as paths or URLs. A directory, or a URL that ends with
    /// a slash, represents all *.parquet files below it.
    #[arg(required = true, value_name = "INPUT")]
    inputs: Vec<String>,
    /// If the table does not exist, create it at this URL with the first input's columns.
    #[arg(long, value_name = "LOCATION")]
    create: Option<String>,
    /// Buckets of a table that --create makes.
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    buckets: u32,
    /// Confirm that no writer of a Glue table uses a lock manager.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    pub writing: WritingArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut target = arguments.writing.find_table(Some(&arguments.index)).await?;
    let storage = target.catalog.storage();
    let mut urls = Vec::new();
    for input in &arguments.inputs {
        urls.extend(list_input_files(storage, input).await?);
    }
    let mut distinct_urls = HashSet::new();
    if let Some(url) = urls.iter().find(|url| !distinct_urls.insert(*url)) {
        bail!("the inputs name {url} twice, which would append its rows twice");
    }
    let mut table = match (target.open().await, &arguments.create) {
        (Err(CommitError::Catalog(CatalogError::TableNotFound { .. })), Some(location)) => {
            ensure!(
                target
                    .branch
                    .as_deref()
                    .is_none_or(|branch| branch == "main"),
                "--create makes only the branch \"main\""
            );
            let definition = define_table(
                storage,
                &urls[0],
                location,
                &target.options,
                arguments.buckets,
            )
            .await?;
            TableWriter::create(&target.catalog, &target.name, definition).await?
        }
        (result, _) => {
            let table = result?;
            review_commits(&target.catalog_config, table.metadata())
                .check_risks(arguments.force)?;
            table
        }
    };
    target.resolve_columns(&table).await?;
    let mut append = ClusteredAppend::new(&mut table, &target.options)?;
    let progress = Progress::start(urls.len(), "input files checked");
    for url in &urls {
        append
            .add_parquet_file(url)
            .await
            .with_context(|| format!("cannot append {url}"))?;
        progress.add_count(1);
    }
    drop(progress);
    let report = show_progress(append.progress(), append.commit(&cancel_on_signal()?)).await?;
    let text = match report.snapshot_id {
        _ if arguments.writing.json => serde_json::to_string(&report)?,
        None => format!("{}: the inputs have no rows", target.name),
        Some(snapshot_id) => format!(
            "{}: appended {} rows in {} files ({}) as snapshot {snapshot_id}",
            target.name,
            report.row_count,
            report.added_file_count,
            format_size(report.added_bytes),
        ),
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

async fn list_input_files(storage: &Storage, input: &str) -> anyhow::Result<Vec<String>> {
    let (url, is_directory) = if input.contains("://") {
        (input.to_owned(), input.ends_with('/'))
    } else {
        let path = std::fs::canonicalize(input).with_context(|| format!("cannot open {input}"))?;
        (path.to_string_lossy().into_owned(), path.is_dir())
    };
    if !is_directory {
        return Ok(vec![url]);
    }
    let urls = storage
        .list_verified(&url)
        .await?
        .into_iter()
        .map(|object| object.url);
    let prefix_length = url.trim_end_matches('/').len();
    let urls: Vec<_> = urls
        .filter(|file_url| is_data_file(&file_url[prefix_length..]))
        .collect();
    ensure!(!urls.is_empty(), "{input} holds no *.parquet file");
    Ok(urls)
}

/// Engines keep logs and the output of failed tasks under names that start with `_` or `.`, such as
/// `_temporary`. A partition directory may also start with `_`.
fn is_data_file(relative_path: &str) -> bool {
    let is_hidden =
        |name: &str| name.starts_with('.') || name.starts_with('_') && !name.contains('=');
    relative_path.ends_with(".parquet") && !relative_path.split('/').any(is_hidden)
}

#[cfg(test)]
mod tests {
    #[test]
    fn staging_files_are_not_inputs() {
        for (path, expected) in [
            ("/_day=1/part-0.parquet", true),
            ("/_temporary/0/attempt_1/part-0.parquet", false),
            ("/.spark-staging-1/day=1/part-0.parquet", false),
            ("/part-0.csv", false),
        ] {
            assert_eq!(super::is_data_file(path), expected, "{path}");
        }
    }
}

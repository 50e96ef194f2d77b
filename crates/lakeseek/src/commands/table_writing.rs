//! What `lakeseek optimize` and `lakeseek write` share: options, the table, progress and signals.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use lakeseek_iceberg::catalog::{Catalog, CatalogConfig};
use lakeseek_indexer::{IndexConfig, StoredIndexes, resolve_column_names};
use lakeseek_layout::commit::{AddressCheck, CommitError, TableWriter};
use lakeseek_layout::{ClusteringOptions, Layout};
use lakeseek_metadata::{SourceAddress, SourceRecord};
use lakeseek_server::Config;
use lakeseek_storage::Storage;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::config_file::ConfigFile;
use crate::memory::{enforce_command_limit, minimize_retained_memory};
use crate::progress::Progress;

const SOURCE_RECORD_TIMEOUT: Duration = Duration::from_secs(10);
/// A read delays a commit, which then loses against other writers. So after a failed read, none
/// follows for this multiple of its duration.
const FAILED_READ_PAUSE_FACTOR: u32 = 6;

#[derive(clap::Args)]
pub struct WritingArguments {
    #[command(flatten)]
    config: ConfigFile,
    /// shared: medium row groups, for a table that others scan. serving: small ones, for the cheapest lookups [default: serving if the table is bucketed by the key, otherwise shared]
    #[arg(long, value_name = "shared|serving")]
    pub layout: Option<Layout>,
    /// Compressed size of a row group [default: for shared, the configured size or 112KiB; for serving, 24KiB, or down to a third in files of small keys]
    #[arg(long, value_name = "SIZE")]
    row_group_size: Option<ByteSize>,
    /// Allow DELTA_BINARY_PACKED: smaller files, which Spark cannot read with Iceberg 1.9 or earlier.
    #[arg(long)]
    delta_encoding: bool,
    /// The default, accepted for existing scripts.
    #[arg(long, hide = true, conflicts_with = "delta_encoding")]
    no_delta_encoding: bool,
    /// A file ends at the first key boundary after this size [default: the table's write.target-file-size-bytes, or 128MiB]
    #[arg(long, value_name = "SIZE")]
    file_size: Option<ByteSize>,
    /// Memory for planning and sorting; larger inputs are sorted on disk. The command fails rather than exceed it, or 256MiB if that is more [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Sorting threads, at most one per 128MiB of --memory [default: one per core]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Directory for temporary files [default: $TMPDIR]
    #[arg(long = "temp-dir", value_name = "DIRECTORY")]
    temporary_directory: Option<PathBuf>,
    /// If this process stops for so long, it fails, and a later run deletes its uncommitted files [default: 2m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lease_duration: Option<Duration>,
    /// Print the result as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

/// The table of an index, and how to write it.
pub struct TargetTable {
    pub catalog: Catalog,
    pub catalog_config: CatalogConfig,
    pub name: String,
    pub branch: Option<String>,
    pub has_covering_rows: bool,
    pub options: ClusteringOptions,
    index: IndexConfig,
    config: Config,
}

impl WritingArguments {
    /// Builds a runtime with few threads, because each thread that sorts keeps an allocator heap.
    pub fn build_runtime(&self) -> anyhow::Result<Runtime> {
        /// For file access and leases while all workers are busy.
        const SPARE_THREAD_COUNT: usize = 2;
        minimize_retained_memory();
        let options = self.apply_overrides(ClusteringOptions::new("", None))?;
        enforce_command_limit(
            options.memory_bytes,
            "raise it or lower --threads. A commit in progress may have been applied, and the next \
             run deletes uncommitted files",
        )?;
        let thread_count = options.get_worker_count() + SPARE_THREAD_COUNT;
        Builder::new_multi_thread()
            .worker_threads(thread_count)
            .max_blocking_threads(thread_count)
            .enable_all()
            .build()
            .context("cannot start the async runtime")
    }

    /// `index_name` may be omitted if the configuration has one index.
    pub async fn find_table(&self, index_name: Option<&str>) -> anyhow::Result<TargetTable> {
        let config = Config::load(&self.config.path)?;
        let index = find_index(&config, &self.config.path, index_name)?;
        ensure!(
            index.delta_location.is_none(),
            "index {} is of a Delta Lake table, which lakeseek only reads; write it with another engine, in the layout that `lakeseek advise` prints",
            index.name
        );
        let (Some(catalog_name), Some(name)) = (&index.catalog, &index.table) else {
            bail!(
                "index {} uses metadata_location; a commit needs a catalog",
                index.name
            );
        };
        let storage = Storage::new(config.storage.clone())?.with_verified_reads();
        let catalog_config = config.catalogs[catalog_name].clone();
        let columns = index.key_columns.clone();
        let mut options = self.apply_overrides(ClusteringOptions::new(
            columns,
            index.order_column.as_deref(),
        ))?;
        let indexes = config.indexes.iter();
        let iceberg_indexes = indexes.filter(|index| index.delta_location.is_none());
        options.index_records = Some(Arc::new(StoredIndexes {
            storage: storage.clone(),
            index_store: config.index_store.clone(),
            index_names: iceberg_indexes.map(|index| index.name.clone()).collect(),
            temporary_directory: options.temporary_directory.clone(),
        }));
        Ok(TargetTable {
            catalog: Catalog::connect(catalog_name, &catalog_config, storage).await?,
            catalog_config,
            name: name.clone(),
            branch: index.reference.clone(),
            has_covering_rows: index.covering_rows_percent > 0.0,
            options,
            index: index.clone(),
            config,
        })
    }

    fn apply_overrides(&self, mut options: ClusteringOptions) -> anyhow::Result<ClusteringOptions> {
        let sizes = [
            ("--row-group-size", self.row_group_size),
            ("--file-size", self.file_size),
            ("--memory", self.memory),
        ];
        for (name, size) in sizes {
            ensure!(
                size.is_none_or(|size| size >= ByteSize::kib(1)),
                "{name} must be at least 1KiB"
            );
        }
        let lease_duration = self.lease_duration.unwrap_or(options.lease_duration);
        ensure!(
            (Duration::from_secs(1)..=Duration::from_hours(24)).contains(&lease_duration),
            "--lease-duration is {lease_duration:?}; expected 1s to 24h"
        );
        options.writer.allows_delta_encoding = self.delta_encoding;
        Ok(ClusteringOptions {
            layout: self.layout,
            row_group_bytes: self.row_group_size.map(|size| size.as_u64() as usize),
            target_file_bytes: self.file_size.map(|size| size.as_u64()),
            memory_bytes: self
                .memory
                .map_or(options.memory_bytes, |size| size.as_u64()),
            thread_count: self.threads.map_or(options.thread_count, usize::from),
            temporary_directory: self
                .temporary_directory
                .clone()
                .unwrap_or(options.temporary_directory),
            lease_duration,
            index_records: None,
            writer: options.writer,
        })
    }
}

/// `config` was loaded from `path`. `index_name` may be omitted if it has one index.
pub fn find_index<'a>(
    config: &'a Config,
    path: &Path,
    index_name: Option<&str>,
) -> anyhow::Result<&'a IndexConfig> {
    let path = path.display();
    let index = match (index_name, &config.indexes[..]) {
        (Some(name), indexes) => indexes
            .iter()
            .find(|index| index.name == name)
            .with_context(|| format!("{path} has no index named {name:?}"))?,
        (None, [index]) => index,
        (None, _) => {
            bail!("{path} has several indexes; name the one whose key should order the table")
        }
    };
    Ok(index)
}

impl TargetTable {
    /// Gives `options` the names that the columns of the index now have in `table`. Fails if the
    /// index has left its address.
    pub async fn resolve_columns(&mut self, table: &TableWriter) -> anyhow::Result<()> {
        let (storage, state) = (self.catalog.storage(), table.parse_state()?);
        let (address_check, index) = tokio::join!(
            table.check_address(),
            resolve_column_names(storage, &self.config.index_store, &self.index, &state)
        );
        address_check?;
        let index = index?;
        self.options.writer.key_columns = index.key_columns;
        self.options.writer.order_column = index.order_column;
        Ok(())
    }

    /// The check fails if the index has left the address at which this job finds its table. It passes
    /// without a readable source record, because a job needs no access to the index store.
    fn build_address_check(&self) -> AddressCheck {
        let own = SourceAddress::from(&self.config.build_configured_definition(&self.index));
        let (index_store, name) = (self.config.index_store.clone(), self.index.name.clone());
        let context = Arc::new((self.catalog.storage().clone(), index_store, name, own));
        let next_read_at = Arc::new(Mutex::new(Instant::now()));
        Arc::new(move |table_uuid, resolved| {
            let (context, next_read_at) = (context.clone(), next_read_at.clone());
            Box::pin(async move {
                let (storage, index_store, name, own) = &*context;
                let (mut next_read_at, started_at) = (next_read_at.lock().await, Instant::now());
                if started_at < *next_read_at {
                    return Ok(());
                }
                let read = SourceRecord::read(storage, index_store, name, None);
                match timeout(SOURCE_RECORD_TIMEOUT, read).await {
                    Ok(Ok(Some(record))) => {
                        record.check_not_retired(own, &resolved, &table_uuid)?
                    }
                    Ok(Ok(None)) => {}
                    _ => {
                        *next_read_at =
                            Instant::now() + FAILED_READ_PAUSE_FACTOR * started_at.elapsed()
                    }
                }
                Ok(())
            })
        })
    }

    /// Connects to the configuration's catalog `name`, which shares the storage of this table's.
    pub async fn connect_catalog(&self, name: &str) -> anyhow::Result<Catalog> {
        let config = self.config.catalogs.get(name);
        let config =
            config.with_context(|| format!("the configuration has no catalog named {name:?}"))?;
        Ok(Catalog::connect(name, config, self.catalog.storage().clone()).await?)
    }

    pub async fn open(&self) -> Result<TableWriter, CommitError> {
        let table = TableWriter::open(&self.catalog, &self.name).await?;
        let table = table.with_address_check(self.build_address_check());
        match &self.branch {
            Some(branch) => table.with_branch(branch),
            None => Ok(table),
        }
    }
}

/// Returns a token that SIGINT or SIGTERM cancels. A second signal ends the process.
pub fn cancel_on_signal() -> anyhow::Result<CancellationToken> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let token = CancellationToken::new();
    let cancellation = token.clone();
    tokio::spawn(async move {
        loop {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            if cancellation.is_cancelled() {
                std::process::exit(1);
            }
            cancellation.cancel();
        }
    });
    Ok(token)
}

/// Shows `counters` on standard error until `work` completes.
pub async fn show_progress<T>(
    counters: Arc<lakeseek_layout::Progress>,
    work: impl Future<Output = T>,
) -> T {
    let _progress = Progress::start_polling(move |bar| {
        let counters = [
            &counters.planned_row_count,
            &counters.read_row_count,
            &counters.written_row_count,
        ];
        let [planned, read, written] = counters.map(|counter| counter.load(Ordering::Relaxed));
        bar.set_length(2 * planned);
        bar.set_position(read + written);
        match planned {
            0 => "planning".to_owned(),
            _ => format!("read {read} and wrote {written} of {planned} rows"),
        }
    });
    work.await
}

/// Reports committed work. An error would end `--interval`, or make a scheduler repeat an append.
pub fn print_result(text: &str) {
    if let Err(error) = writeln!(io::stdout(), "{text}") {
        tracing::warn!(%error, "cannot print the result: {text}");
    }
}

pub fn format_size(size_bytes: u64) -> impl std::fmt::Display {
    ByteSize(size_bytes).display().si()
}

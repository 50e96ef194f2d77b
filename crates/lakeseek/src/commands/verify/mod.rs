//! `lakeseek verify`.

mod comparison;
mod erasure;
pub(super) mod keys_file;
mod lookups;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use lakeseek_client::{Client, LookupRequest};
use lakeseek_indexer::IndexConfig;
use lakeseek_metadata::VersionManifest;
use lakeseek_runtime::{MemoryBudget, MemoryShares};
use lakeseek_server::Config;
use lakeseek_server::config::has_same_key;
use lakeseek_source::{TableReader, TableSource};
use lakeseek_storage::Storage;
use lakeseek_types::wire::{Columns, KeyText};
use lakeseek_types::{Key, KeyCodec, NodeId};

use self::erasure::{ErasureRequest, RequestedKey};
use self::keys_file::read_keys_file;
use super::config_file::ConfigFile;
use super::connection::ConnectionArguments;
use crate::evidence::{StoredIndex, forget_stopped_nodes};
use crate::memory::enforce_command_limit;

const MIN_MEMORY: ByteSize = ByteSize::mib(128);

#[derive(clap::Args)]
pub struct Arguments {
    /// The index to verify. By default, every index; with keys, only if all have the same key columns.
    index: Option<String>,
    #[command(flatten)]
    config: ConfigFile,
    /// Report every copy of this key, and fail unless there is none. For a key of several columns, repeat it for each part.
    #[arg(long, allow_hyphen_values = true, group = "erasure")]
    key: Vec<String>,
    /// Like --key, for one key per line, in one pass over the files that can hold them. A key of several columns is a JSON array.
    #[arg(long, value_name = "FILE", group = "erasure")]
    keys_file: Option<PathBuf>,
    /// With keys: the erasure request that the report is for [default: a random id].
    #[arg(long, value_name = "ID", requires = "erasure")]
    request_id: Option<String>,
    /// With keys: search only lakeseek's copies, not the table's.
    #[arg(long, requires = "erasure")]
    skip_scan: bool,
    /// With keys: succeed although a bucket keeps deleted objects, which cannot be searched. The
    /// report still names the bucket.
    #[arg(long, requires = "erasure")]
    ignore_deleted_objects: bool,
    /// Compare 1 of every N keys; a power of two. By default, the lowest N that fits --memory.
    #[arg(long, value_name = "N", conflicts_with = "erasure")]
    sample: Option<u32>,
    /// Stop reporting this node, because its disk was destroyed or wiped.
    #[arg(long, value_name = "ID", requires = "erasure")]
    forget_node: Vec<NodeId>,
    /// The command fails rather than exceed this much memory, or 256MiB if that is more. A Parquet page needs its compressed and its uncompressed size.
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    memory: ByteSize,
    /// The timeout of each lookup, and with keys of the wait for a commit that is being indexed.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print one JSON object for each index, and with keys for each key.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(divisor) = arguments.sample {
        ensure!(
            divisor.is_power_of_two(),
            "--sample is {divisor}; expected a power of two"
        );
    }
    ensure!(
        arguments.memory >= MIN_MEMORY,
        "--memory must be at least {MIN_MEMORY}"
    );
    enforce_command_limit(
        arguments.memory.as_u64(),
        "raise it above 1 KiB for each file of the table, and above the compressed plus the \
         uncompressed size of the largest Parquet page, or compare fewer keys",
    )?;
    let keys = match arguments.key.is_empty() {
        false => Some(vec![RequestedKey {
            texts: arguments.key,
            line: None,
        }]),
        true => arguments
            .keys_file
            .as_deref()
            .map(read_keys_file)
            .transpose()?,
    };
    let config = Config::load(&arguments.config.path)?;
    let indexes = super::select_indexes(&config, arguments.index.as_deref())?;
    if keys.is_some()
        && let Some(other) = indexes.iter().find(|it| !has_same_key(it, &indexes[0]))
    {
        bail!(
            "a key may identify different things in the indexes {:?} and {:?}; name the index to \
             which it belongs, as in `lakeseek verify INDEX --key KEY`",
            indexes[0].name,
            other.name
        );
    }
    let storage = Storage::new(config.storage.clone())?;
    forget_stopped_nodes(&storage, &config.index_store, &arguments.forget_node).await?;
    let connection = arguments.connection.with_recorded_nodes(&config).await?;
    let client = connection.create_client()?;
    let erasure = keys.map(|keys| ErasureRequest {
        keys,
        request_id: arguments
            .request_id
            .unwrap_or_else(|| hex::encode(rand::random::<[u8; 8]>())),
        skips_scan: arguments.skip_scan,
        ignores_deleted_objects: arguments.ignore_deleted_objects,
    });
    let mut failed_names = Vec::new();
    for index in indexes {
        let verify_index = async {
            let verifier = Verifier::open(
                &config,
                index,
                &storage,
                &client,
                arguments.timeout,
                arguments.memory.as_u64(),
            );
            let verifier = verifier.await?;
            match &erasure {
                Some(request) => verifier.check_erasure(request, arguments.json).await,
                None => {
                    verifier
                        .compare_with_table(arguments.sample, arguments.json)
                        .await
                }
            }
        };
        let name = &index.name;
        if !verify_index
            .await
            .with_context(|| format!("cannot verify index {name}"))?
        {
            failed_names.push(name.as_str());
        }
    }
    ensure!(
        failed_names.is_empty(),
        "verification failed for {}",
        failed_names.join(", ")
    );
    Ok(())
}

/// One index, as its table, its objects and the running cluster show it.
struct Verifier<'a> {
    config: &'a Config,
    index: &'a IndexConfig,
    storage: &'a Storage,
    client: &'a Client,
    reader: TableReader,
    memory_bytes: u64,
    timeout: Duration,
    stored: StoredIndex,
    /// The version that was served at the start.
    first_version: Arc<VersionManifest>,
    key_codec: KeyCodec,
    /// The parameters that all lookups share.
    request: LookupRequest,
}

impl<'a> Verifier<'a> {
    async fn open(
        config: &'a Config,
        index: &'a IndexConfig,
        storage: &'a Storage,
        client: &'a Client,
        timeout: Duration,
        memory_bytes: u64,
    ) -> anyhow::Result<Self> {
        let stored = StoredIndex::open(storage, &config.index_store, &index.name).await?;
        let status = client.get_index_status(&index.name).await?;
        let served = status.snapshot.context("the index is not ready")?;
        let first_version = stored.load_manifest(served.version).await?;
        let schema = &first_version.schema;
        let key_codec = first_version
            .find_key_codec()
            .context("the served schema has no valid key column")?;
        let names = schema
            .list_readable_field_ids()
            .into_iter()
            .filter_map(|field_id| Some(schema.find_by_id(field_id)?.name.clone()));
        let request = LookupRequest {
            columns: Some(Columns::List(names.collect())),
            timeout_ms: Some(timeout.as_millis() as u64),
            ..LookupRequest::default()
        };
        // The other half is for keys and digests.
        let budget = MemoryBudget::new(MemoryShares {
            limit_bytes: memory_bytes,
            total_bytes: memory_bytes / 2,
            max_lookup_bytes: memory_bytes / 2,
            max_indexing_bytes: 0,
        });
        Ok(Self {
            reader: TableReader::new(storage.clone()).with_reference_budget(budget),
            memory_bytes,
            timeout,
            config,
            index,
            storage,
            client,
            stored,
            first_version,
            key_codec,
            request,
        })
    }

    async fn open_source(&self) -> anyhow::Result<Arc<dyn TableSource>> {
        self.config
            .open_table_source(self.index, self.storage)
            .await
    }

    fn format_key(&self, key: &Key) -> anyhow::Result<KeyText> {
        let text = self
            .key_codec
            .format_key(key)
            .map(|parts| KeyText(parts.into()));
        text.context("the index holds a key that does not have the key column's type")
    }
}

fn format_snapshot_id(version: &VersionManifest) -> Option<String> {
    version.snapshot.map(|snapshot| snapshot.id.to_string())
}

//! Obtains vended storage credentials on every node.
//!
//! Only the leader polls a table, but every node reads its files. Loading a table installs
//! credentials that refresh themselves, so later loads only discover new table locations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeseek_indexer::{IndexConfig, IndexHandle, open_table_source};
use lakeseek_metadata::ListedVersions;
use lakeseek_runtime::{RetryPolicy, exit_on_panic};
use lakeseek_storage::Storage;
use lakeseek_table::TableSource;
use tokio_util::sync::CancellationToken;

use crate::Config;
use crate::context::NodeContext;
use crate::reload::record_reload;

const RELOAD_INTERVAL: Duration = Duration::from_mins(1);

/// Returns `None` unless the catalog of `index` vends credentials.
pub async fn open_vending_source(
    config: &Config,
    index: &IndexConfig,
    storage: &Storage,
) -> anyhow::Result<Option<TableSource>> {
    let catalog = index
        .catalog
        .as_ref()
        .and_then(|name| config.catalogs.get(name));
    if !catalog.is_some_and(|catalog| catalog.vends_credentials()) {
        return Ok(None);
    }
    Ok(Some(
        open_table_source(&config.catalogs, index, storage.clone()).await?,
    ))
}

/// Returns a flag that becomes true once this node has credentials for the table of `index`.
pub fn start_vending(
    context: &NodeContext,
    index: &IndexHandle,
    source: Option<TableSource>,
    shutdown: CancellationToken,
) -> Arc<AtomicBool> {
    let has_credentials = Arc::new(AtomicBool::new(source.is_none()));
    let Some(source) = source else {
        return has_credentials;
    };
    let (flag, mut versions) = (has_credentials.clone(), index.versions.subscribe());
    let source_name = format!("table:{}", index.config.name);
    context
        .background
        .spawn(exit_on_panic(shutdown.run_until_cancelled_owned(
            async move {
                let mut failure_count = 0;
                loop {
                    let get_generation = |listed: &ListedVersions| {
                        let newest = listed.pending.as_ref().or(listed.active.as_ref());
                        newest.map(|state| state.manifest.generation)
                    };
                    let generation = get_generation(&versions.borrow());
                    let result = source.load().await.map_err(Into::into);
                    record_reload(&source_name, &result);
                    flag.fetch_or(result.is_ok(), Ordering::Relaxed);
                    failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
                    let delay = match failure_count {
                        0 => RELOAD_INTERVAL,
                        _ => RetryPolicy::BACKGROUND.get_delay(failure_count),
                    };
                    // A new generation can mean that the table was created again at another location.
                    let change = versions.wait_for(|listed| get_generation(listed) != generation);
                    if let Ok(Err(_)) = tokio::time::timeout(delay, change).await {
                        return;
                    }
                }
            },
        )));
    has_credentials
}

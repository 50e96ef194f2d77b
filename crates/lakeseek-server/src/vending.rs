//! Obtains vended storage credentials on every node.
//!
//! Only the leader polls a table, but every node reads its files. Loading a table installs
//! credentials that refresh themselves, so later loads only discover new table locations.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lakeseek_indexer::IndexHandle;
use lakeseek_metadata::ListedVersions;
use lakeseek_runtime::{RetryPolicy, exit_on_panic};
use lakeseek_source::TableSource;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::context::NodeContext;
use crate::reload::record_reload;

const RELOAD_INTERVAL: Duration = Duration::from_mins(1);

/// The vended credentials of one index under one configuration. They end when it is dropped.
pub struct VendedAccess {
    source: Arc<dyn TableSource>,
    /// That of the configuration before a reload, which lasts until this one has credentials.
    previous: Mutex<Option<Arc<Self>>>,
    pub has_credentials: Arc<AtomicBool>,
}

impl Drop for VendedAccess {
    fn drop(&mut self) {
        self.source.stop_vending();
    }
}

pub fn start_vending(
    context: &NodeContext,
    index: &IndexHandle,
    previous: Option<Arc<VendedAccess>>,
    shutdown: CancellationToken,
) -> Arc<VendedAccess> {
    let vended_access = Arc::new(VendedAccess {
        source: index.source.table_source.clone(),
        previous: previous.into(),
        has_credentials: Arc::default(),
    });
    let (access, mut versions) = (vended_access.clone(), index.versions.subscribe());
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
                    let result = access.source.load().await.map_err(Into::into);
                    record_reload(&source_name, &result);
                    if result.is_ok() {
                        access.has_credentials.store(true, Ordering::Relaxed);
                        access.previous.lock().take();
                    }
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
    vended_access
}

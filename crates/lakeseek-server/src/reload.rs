//! Reloads secrets from files while a node runs.
//!
//! Files are polled by content, which also detects the symbolic link swaps of Kubernetes volumes.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lakeseek_runtime::exit_on_panic;
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use tokio::task::JoinHandle;

pub const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

static FAILING: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    register_int_gauge_vec!(
        "lakeseek_reload_failing",
        "1 while the last reload of a certificate, token file, key set, credential or the configuration failed",
        &["source"]
    )
    .expect("the metric name is unique")
});

/// Exports whether reloading `source` fails, and logs each change of that.
pub fn record_reload<T>(source: &str, result: &anyhow::Result<T>) {
    let gauge = FAILING.with_label_values(&[source]);
    match (result, gauge.get() == 1) {
        (Err(error), false) => {
            tracing::warn!(source, error = format!("{error:#}"), "cannot reload")
        }
        (Ok(_), true) => tracing::info!(source, "reloading works again"),
        _ => {}
    }
    gauge.set(result.is_err().into());
}

pub fn set_reload_failing(source: &str, is_failing: bool) {
    FAILING.with_label_values(&[source]).set(is_failing.into());
}

/// Forgets the sources that a new configuration lacks. The others report again at their next reload.
pub fn clear_reload_failures() {
    FAILING.reset();
}

/// Calls the blocking function `reload` periodically, until the task is aborted.
pub fn spawn_reloads(
    source: String,
    reload: impl Fn() -> anyhow::Result<()> + Send + Sync + 'static,
) -> JoinHandle<()> {
    let reload = Arc::new(reload);
    record_reload(&source, &Ok(()));
    tokio::spawn(exit_on_panic(async move {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let reload = reload.clone();
            if let Ok(result) = tokio::task::spawn_blocking(move || reload()).await {
                record_reload(&source, &result);
            }
        }
    }))
}

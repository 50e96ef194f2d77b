//! Tells the pacer of the indexer's scans how late this node's lookups are.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_query::QueryEngine;
use lakeseek_storage::ReadPacer;
use prometheus::register_gauge;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_PER_ADJUSTMENT: u32 = 10;
/// A node with two cores scans a file of 450 MB in 9 s at this rate, so commits stay fresh.
const MIN_BYTES_PER_SECOND_PER_CORE: f64 = 25e6;

/// Call it on the serving runtime.
pub(crate) async fn pace_scans(engine: Arc<QueryEngine>, pacer: Arc<ReadPacer>) {
    let limit_gauge = register_gauge!(
        "lakeseek_scan_limit_bytes_per_second",
        "The rate to which late lookups have limited this node's indexing, or 0"
    )
    .expect("the metric is registered once");
    let core_count = Handle::current().metrics().num_workers();
    let min_rate = MIN_BYTES_PER_SECOND_PER_CORE * core_count as f64;
    let mut previous_share = 0.0;
    loop {
        let (started_at, mut late_share) = (Instant::now(), 0.0);
        for _ in 0..SAMPLES_PER_ADJUSTMENT {
            sleep(SAMPLE_INTERVAL).await;
            let share = engine.get_late_share();
            // The average keeps its value while no lookup ends.
            if std::mem::replace(&mut previous_share, share) != share {
                late_share += share / f64::from(SAMPLES_PER_ADJUSTMENT);
            }
        }
        let limit = pacer.adjust_rate(started_at.elapsed(), late_share, min_rate);
        limit_gauge.set(limit.unwrap_or(0.0));
    }
}

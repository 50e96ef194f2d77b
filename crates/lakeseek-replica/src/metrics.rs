//! Metrics of replicas and probes.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use prometheus::{
    Histogram, IntCounter, IntGauge, IntGaugeVec, register_histogram, register_int_counter,
    register_int_counter_vec, register_int_gauge, register_int_gauge_vec,
};

const PROBE_BUCKETS_MICROSECONDS: [u32; 20] = [
    16, 32, 64, 125, 190, 250, 320, 400, 500, 640, 800, 1_000, 1_250, 1_600, 2_000, 4_000, 8_000,
    16_000, 32_000, 64_000,
];

pub(crate) static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| Metrics::register().expect("metric names are valid and unique"));

pub(crate) struct Metrics {
    pub local_probes: IntCounter,
    pub replica_probes: IntCounter,
    pub store_probes: IntCounter,
    pub disk_probes: IntCounter,
    pub local_probe_seconds: Histogram,
    pub probe_hedges: IntCounter,
    pub merges: IntCounter,
    pub repairs: IntCounter,
    pub merged_bytes: IntCounter,
    pub written_value_bytes: IntCounter,
    pub maintenance_errors: IntCounter,
    pub failed_deletions: IntCounter,
    pub cache_corruptions: IntCounter,
    pub segment_bytes: IntGaugeVec,
    pub lagging_shards: IntGaugeVec,
    pub overdue_shards: IntGaugeVec,
    pub retained_shards: IntGaugeVec,
    pub placement_changes: IntCounter,
    max_probed_segments_gauge: IntGauge,
    max_probed_segments: AtomicUsize,
}

impl Metrics {
    fn register() -> prometheus::Result<Self> {
        let probes = register_int_counter_vec!(
            "lakeseek_probes_total",
            "Answered probes, by where the index was read.",
            &["source"]
        )?;
        Ok(Self {
            local_probes: probes.with_label_values(&["local"]),
            replica_probes: probes.with_label_values(&["replica"]),
            store_probes: probes.with_label_values(&["store"]),
            disk_probes: register_int_counter!(
                "lakeseek_probe_disk_waits_total",
                "Local probes that missed the page cache."
            )?,
            local_probe_seconds: register_histogram!(
                "lakeseek_local_probe_duration_seconds",
                "Duration of local probes, including disk reads.",
                PROBE_BUCKETS_MICROSECONDS
                    .map(|bound| f64::from(bound) / 1e6)
                    .into()
            )?,
            probe_hedges: register_int_counter!(
                "lakeseek_probe_hedges_total",
                "Probe requests that a replica did not answer within the hedge delay."
            )?,
            repairs: register_int_counter!(
                "lakeseek_shard_repairs_total",
                "Shards with a lost or corrupt object that this node wrote anew from its copy."
            )?,
            failed_deletions: register_int_counter!(
                "lakeseek_failed_deletions_total",
                "Failures to find or delete unreferenced index objects."
            )?,
            merges: register_int_counter!(
                "lakeseek_merges_total",
                "Shard manifests that this node committed."
            )?,
            merged_bytes: register_int_counter!(
                "lakeseek_merged_bytes_total",
                "Bytes of merged segments that this node uploaded."
            )?,
            written_value_bytes: register_int_counter!(
                "lakeseek_written_value_bytes_total",
                "Bytes of value objects that this node has written"
            )?,
            maintenance_errors: register_int_counter!(
                "lakeseek_shard_errors_total",
                "Failed attempts to load, merge or collect a shard."
            )?,
            cache_corruptions: register_int_counter!(
                "lakeseek_segment_cache_corruptions_total",
                "Shards downloaded again because a local copy was unreadable."
            )?,
            segment_bytes: register_int_gauge_vec!(
                "lakeseek_segment_bytes",
                "Bytes of the segments that this node holds.",
                &["index"]
            )?,
            lagging_shards: register_int_gauge_vec!(
                "lakeseek_lagging_shards",
                "Shards placed on this node that lack the active version.",
                &["index"]
            )?,
            overdue_shards: register_int_gauge_vec!(
                "lakeseek_purge_overdue_shards",
                "Shards on this node that are not purged up to a version after 75% of purge_deadline.",
                &["index"]
            )?,
            retained_shards: register_int_gauge_vec!(
                "lakeseek_retained_shards",
                "Shards that this node holds only until their new replicas have loaded them.",
                &["index"]
            )?,
            placement_changes: register_int_counter!(
                "lakeseek_placement_changes_total",
                "Changes of the range table that this node made as the coordinator."
            )?,
            max_probed_segments_gauge: register_int_gauge!(
                "lakeseek_probe_segments_max",
                "The most segments that any one probe has touched."
            )?,
            max_probed_segments: AtomicUsize::new(0),
        })
    }

    pub fn record_probed_segments(&self, segment_count: usize) {
        if segment_count > self.max_probed_segments.load(Ordering::Relaxed) {
            let previous = self
                .max_probed_segments
                .fetch_max(segment_count, Ordering::Relaxed);
            self.max_probed_segments_gauge
                .add(segment_count.saturating_sub(previous) as i64);
        }
    }
}

/// Returns how many probes this process has answered from its own segments.
pub fn count_local_probes() -> u64 {
    METRICS.local_probes.get()
}

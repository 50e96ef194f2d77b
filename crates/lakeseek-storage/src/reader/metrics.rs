//! Prometheus metrics of the read path.

use std::sync::LazyLock;

use prometheus::{
    Gauge, Histogram, IntCounter, IntCounterVec, register_gauge, register_histogram,
    register_int_counter, register_int_counter_vec,
};

pub(super) static METRICS: LazyLock<Metrics> =
    LazyLock::new(|| Metrics::register().expect("the metric names are unique"));

pub(super) struct Metrics {
    pub primary_requests: IntCounter,
    pub hedge_requests: IntCounter,
    pub retry_requests: IntCounter,
    pub shared_reads: IntCounter,
    pub throttled_lookups: IntCounter,
    pub received_bytes: IntCounter,
    pub failures: IntCounterVec,
    pub first_byte_seconds: Histogram,
    pub miss_price: Gauge,
}

impl Metrics {
    fn register() -> prometheus::Result<Self> {
        let requests = register_int_counter_vec!(
            "lakeseek_storage_requests_total",
            "GET requests of the lookup path",
            &["kind"]
        )?;
        Ok(Self {
            primary_requests: requests.with_label_values(&["primary"]),
            hedge_requests: requests.with_label_values(&["hedge"]),
            retry_requests: requests.with_label_values(&["retry"]),
            shared_reads: register_int_counter!(
                "lakeseek_storage_shared_reads_total",
                "Reads that joined a concurrent identical read"
            )?,
            throttled_lookups: register_int_counter!(
                "lakeseek_storage_throttled_lookups_total",
                "Lookups that were refused before their reads, because the store throttles"
            )?,
            received_bytes: register_int_counter!(
                "lakeseek_storage_received_bytes_total",
                "Body bytes that the lookup path received, hedges included"
            )?,
            failures: register_int_counter_vec!(
                "lakeseek_storage_failures_total",
                "Failed GET requests of the lookup path",
                &["reason"]
            )?,
            miss_price: register_gauge!(
                "lakeseek_storage_miss_price_requests",
                "The most hedges that the node sends to prevent one late lookup"
            )?,
            first_byte_seconds: register_histogram!(
                "lakeseek_storage_first_byte_seconds",
                "Time from a range request to the first byte of its response",
                vec![
                    0.001, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.06, 0.1, 0.2, 0.5, 1.0, 2.0
                ]
            )?,
        })
    }
}

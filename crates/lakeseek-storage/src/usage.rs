//! Counts the reads of remote stores by index and by caller, so that their cost can be attributed.

use std::sync::{Arc, LazyLock};

use prometheus::{IntCounter, IntCounterVec, register_int_counter_vec};

static COUNTERS: LazyLock<[IntCounterVec; 2]> = LazyLock::new(|| {
    [
        (
            "lakeseek_index_storage_gets_total",
            "GET and HEAD requests to object stores",
        ),
        (
            "lakeseek_index_storage_read_bytes_total",
            "Body bytes from object stores",
        ),
    ]
    .map(|(name, help)| {
        register_int_counter_vec!(name, help, &["index", "purpose"])
            .expect("the metric is registered once")
    })
});

static CALLER_COUNTERS: LazyLock<[IntCounterVec; 2]> = LazyLock::new(|| {
    [
        (
            "lakeseek_caller_storage_gets_total",
            "GET requests for lookups, by token name or JWT issuer",
        ),
        (
            "lakeseek_caller_storage_read_bytes_total",
            "Body bytes from object stores for lookups, by token name or JWT issuer",
        ),
    ]
    .map(|(name, help)| {
        register_int_counter_vec!(name, help, &["caller"]).expect("the metric is registered once")
    })
});

#[derive(Clone, Copy, Debug)]
pub enum ReadPurpose {
    Lookup,
    Indexing,
    /// Of index segments, by replicas and merges.
    Segments,
}

/// The counters of one index and purpose. They include hedges and retries.
#[derive(Clone, Debug)]
pub struct ReadUsage {
    requests: IntCounter,
    bytes: IntCounter,
    caller: Option<CallerUsage>,
}

/// The counters of one caller's requests and bytes.
#[derive(Clone, Debug)]
pub struct CallerUsage(Arc<[IntCounter; 2]>);

impl CallerUsage {
    pub fn new(caller_name: &str) -> Self {
        let counters = CALLER_COUNTERS.each_ref();
        Self(
            counters
                .map(|counters| counters.with_label_values(&[caller_name]))
                .into(),
        )
    }
}

impl ReadUsage {
    pub fn new(index_name: &str, purpose: ReadPurpose) -> Self {
        let purpose = match purpose {
            ReadPurpose::Lookup => "lookup",
            ReadPurpose::Indexing => "indexing",
            ReadPurpose::Segments => "segments",
        };
        let [requests, bytes] = COUNTERS
            .each_ref()
            .map(|counters| counters.with_label_values(&[index_name, purpose]));
        Self {
            requests,
            bytes,
            caller: None,
        }
    }

    /// Returns counters that also count for `caller`.
    pub fn with_caller(&self, caller: Option<CallerUsage>) -> Self {
        Self {
            caller,
            ..self.clone()
        }
    }

    pub(crate) fn record_request(&self) {
        self.requests.inc();
        self.caller.iter().for_each(|caller| caller.0[0].inc());
    }

    pub(crate) fn record_bytes(&self, byte_count: u64) {
        self.bytes.inc_by(byte_count);
        self.caller
            .iter()
            .for_each(|caller| caller.0[1].inc_by(byte_count));
    }

    pub fn get_byte_count(&self) -> u64 {
        self.bytes.get()
    }
}

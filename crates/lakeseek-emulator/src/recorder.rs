//! Request counters and the request log.
//!
//! Both are updated before a reply is sent, unlike the delays, so a client that has its reply sees them updated.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use http::Method;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::request::Request;

const MAX_LOGGED_REQUESTS: usize = 1_000_000;
/// Counters are striped by connection so that threads rarely contend.
const COUNTER_STRIPES: usize = 32;

/// Counts of S3 requests, failed ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// GETs of objects.
    pub gets: u64,
    pub heads: u64,
    /// GETs of buckets.
    pub lists: u64,
    /// PUTs, copies and each request of a multipart upload.
    pub puts: u64,
    /// A batch deletion counts once.
    pub deletes: u64,
    /// Response body bytes of `gets`.
    pub get_bytes: u64,
    /// Request body bytes of `puts`.
    pub put_bytes: u64,
    /// Requests that the profile's rate limit refused.
    pub throttled: u64,
    /// Requests to which a fault rule applied.
    pub faults: u64,
}

impl RequestCounts {
    pub(crate) fn from_request(request: &Request, response_bytes: u64) -> Self {
        let mut counts = Self::default();
        match request.method {
            Method::GET if request.split_path().1.is_empty() => counts.lists = 1,
            Method::GET => (counts.gets, counts.get_bytes) = (1, response_bytes),
            Method::HEAD => counts.heads = 1,
            Method::DELETE => counts.deletes = 1,
            Method::POST if request.get_parameter("delete").is_some() => counts.deletes = 1,
            _ => (counts.puts, counts.put_bytes) = (1, request.body.len() as u64),
        }
        counts
    }
}

impl AddAssign for RequestCounts {
    fn add_assign(&mut self, other: Self) {
        self.gets += other.gets;
        self.heads += other.heads;
        self.lists += other.lists;
        self.puts += other.puts;
        self.deletes += other.deletes;
        self.get_bytes += other.get_bytes;
        self.put_bytes += other.put_bytes;
        self.throttled += other.throttled;
        self.faults += other.faults;
    }
}

/// The counts since the start or the last reset. This is the body of `GET /_control/counters`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub total: RequestCounts,
    pub buckets: BTreeMap<String, RequestCounts>,
}

/// How much later than the profile says this emulator has begun its replies to reads. It is the
/// emulator's own delay, from a busy or descheduled thread. Its timers are precise to 1 ms.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct ReplyDelays {
    pub replies: u64,
    pub total_us: u64,
    pub over_5_ms: u64,
    pub over_20_ms: u64,
}

/// One S3 or catalog request. Times are microseconds since the emulator started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub method: String,
    /// `BUCKET/KEY`, decoded.
    pub path: String,
    /// The bytes of the object that a successful range request returned, with an exclusive end.
    pub range: Option<Range<u64>>,
    pub connection_id: u64,
    /// Absent until the request has been executed, and if the connection is closed instead.
    pub status: Option<u16>,
    pub arrival_us: u64,
    /// When the first byte of the reply is due. Absent while the reply is held.
    pub reply_us: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Recorder {
    counter_stripes: [Mutex<BTreeMap<String, RequestCounts>>; COUNTER_STRIPES],
    /// By bucket.
    delays: Mutex<BTreeMap<String, ReplyDelays>>,
    is_logging: AtomicBool,
    log: Mutex<Vec<Arc<Mutex<RequestRecord>>>>,
}

impl Recorder {
    pub fn add_counts(&self, bucket: &str, connection_id: u64, counts: RequestCounts) {
        let mut buckets = self.counter_stripes[connection_id as usize % COUNTER_STRIPES].lock();
        match buckets.get_mut(bucket) {
            Some(total) => *total += counts,
            None => _ = buckets.insert(bucket.to_owned(), counts),
        }
    }

    pub fn get_counters(&self) -> Counters {
        let mut counters = Counters::default();
        for (bucket, counts) in self
            .counter_stripes
            .iter()
            .flat_map(|stripe| stripe.lock().clone())
        {
            counters.total += counts;
            *counters.buckets.entry(bucket).or_default() += counts;
        }
        counters
    }

    pub fn add_delay(&self, bucket: &str, delay: Duration) {
        let mut buckets = self.delays.lock();
        let delays = match buckets.get_mut(bucket) {
            Some(delays) => delays,
            None => buckets.entry(bucket.to_owned()).or_default(),
        };
        delays.replies += 1;
        delays.total_us += delay.as_micros() as u64;
        delays.over_5_ms += u64::from(delay > Duration::from_millis(5));
        delays.over_20_ms += u64::from(delay > Duration::from_millis(20));
    }

    pub fn get_delays(&self) -> BTreeMap<String, ReplyDelays> {
        self.delays.lock().clone()
    }

    pub fn reset_counters(&self) {
        self.counter_stripes
            .iter()
            .for_each(|stripe| stripe.lock().clear());
    }

    pub fn start_log(&self) {
        self.log.lock().clear();
        self.is_logging.store(true, Ordering::SeqCst);
    }

    pub fn stop_log(&self) {
        self.is_logging.store(false, Ordering::SeqCst);
    }

    pub fn list_requests(&self) -> Vec<RequestRecord> {
        self.log
            .lock()
            .iter()
            .map(|record| record.lock().clone())
            .collect()
    }

    /// Returns the new record, for the caller to complete, unless the log is stopped or full.
    pub fn log_arrival(
        &self,
        request: &Request,
        connection_id: u64,
        uptime: Duration,
    ) -> Option<Arc<Mutex<RequestRecord>>> {
        if !self.is_logging.load(Ordering::SeqCst) {
            return None;
        }
        let record = Arc::new(Mutex::new(RequestRecord {
            method: request.method.to_string(),
            path: request.path.clone(),
            range: None,
            connection_id,
            status: None,
            arrival_us: uptime.as_micros() as u64,
            reply_us: None,
        }));
        let mut log = self.log.lock();
        if log.len() == MAX_LOGGED_REQUESTS {
            return None;
        }
        log.push(record.clone());
        Some(record)
    }
}

//! The connections of one `object_store` client.
//!
//! When a firewall or a load balancer loses its state, all open connections go silent at once. So
//! after one request has stalled, every pool of the same `[storage]` section is replaced.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http::header::{AGE, DATE, RANGE};
use lakeseek_runtime::BootTime;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::http::parse_date;
use crate::{DescriptorUse, JumpDetector, MISSED_TIME};

/// A request has stalled if it ends without a response after this long.
const MIN_STALL_DURATION: Duration = Duration::from_millis(3500);
/// Polls keep a connection from ever becoming idle. After a failover, the old server may still answer
/// on it, from the objects that it had then.
const MAX_POOL_AGE: Duration = Duration::from_mins(1);

/// Increases with every stall of a connection that was opened after the last increase.
pub(super) type PoolGeneration = Arc<AtomicU64>;

#[derive(Debug)]
pub(super) struct Connections {
    options: ClientOptions,
    generation: PoolGeneration,
    pool: tokio::sync::Mutex<Pool>,
    request_permits: Semaphore,
    jump_detector: Mutex<JumpDetector>,
}

#[derive(Clone, Debug)]
struct Pool {
    client: HttpClient,
    generation: u64,
    created_at: Instant,
}

impl Pool {
    fn new(options: &ClientOptions, generation: u64) -> object_store::Result<Self> {
        Ok(Self {
            client: ReqwestConnector::default().connect(options)?,
            generation,
            created_at: Instant::now(),
        })
    }
}

/// Detects the stall of a request that fails or is cancelled.
struct StallGuard<'a> {
    connections: &'a Connections,
    generation: u64,
    waiting_since: Option<Instant>,
}

impl Drop for StallGuard<'_> {
    fn drop(&mut self) {
        if self
            .waiting_since
            .is_some_and(|time| time.elapsed() >= MIN_STALL_DURATION)
        {
            self.connections
                .generation
                .fetch_max(self.generation + 1, Relaxed);
        }
    }
}

impl Connections {
    pub fn new(options: &ClientOptions, generation: PoolGeneration) -> object_store::Result<Self> {
        let options = options
            .clone()
            .with_pool_max_idle_per_host(DescriptorUse::IdleTransferConnections.get_share());
        Ok(Self {
            pool: Pool::new(&options, generation.load(Relaxed))?.into(),
            options,
            generation,
            request_permits: Semaphore::new(DescriptorUse::TransferRequests.get_share()),
            jump_detector: Mutex::default(),
        })
    }

    pub async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let _permit = self.request_permits.acquire().await;
        let pool = self
            .get_pool()
            .await
            .map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        let mut guard = StallGuard {
            connections: self,
            generation: pool.generation,
            waiting_since: Some(Instant::now()),
        };
        // The range reads of lookups are no witness on this client, so their `Date` is not needed.
        let sent_at = (!request.headers().contains_key(RANGE)).then(BootTime::now);
        let response = pool.client.execute(request).await?;
        guard.waiting_since.take();
        let headers = response.headers();
        if let Some(sent_at) = sent_at.filter(|_| !headers.contains_key(AGE))
            && let Some(date) = headers.get(DATE).and_then(|it| parse_date(it.as_bytes()))
        {
            let mut detector = self.jump_detector.lock();
            detector.record_reply(&MISSED_TIME, date, sent_at, BootTime::now());
        }
        Ok(response)
    }

    async fn get_pool(&self) -> object_store::Result<Pool> {
        let (mut pool, generation) = (self.pool.lock().await, self.generation.load(Relaxed));
        if pool.generation != generation || pool.created_at.elapsed() >= MAX_POOL_AGE {
            // A new client reads the system's certificates, which would stall this thread's lookups.
            let options = self.options.clone();
            *pool = spawn_blocking(move || Pool::new(&options, generation)).await??;
        }
        Ok(pool.clone())
    }
}

//! A pool of open connections to one host.
//!
//! A TLS handshake takes as long as a read, so a hedge is useful only on an open connection. The
//! pool therefore keeps a reserve, which covers the backlog after a stall: under traffic by giving
//! each spare connection an occasional request, and without traffic by reopening connections, which
//! the store does not bill. S3 closes a connection after 100 requests, so one that closes is
//! replaced at once, in the background.
//!
//! Handshakes cost the CPU and the network that an overloaded node lacks. So the pool grows at a pace
//! that follows the event loop's, and slow connections are replaced only while they are few. See
//! `journal/design/connection-pool.md`.
//!
//! A hedge or retry prefers another of the host's addresses than its read has used.
//!
//! All pools of a process share a quarter of its open-file limit. A handshake stands in for the
//! connection of a waiting request, or else takes the permit of an idle one.
//!
//! Dropping a request closes its connection.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use lakeseek_runtime::{box_future, exit_on_panic};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use super::address_health::AddressHealth;
use super::connector::{Connector, Stream, delay_acknowledgements};
use super::response::{BodyTarget, Response, read_response};
use crate::DescriptorUse;

const MAX_ACTIVE_CONNECTIONS: usize = 8192;
/// Further requests wait for a connection that opens or is released.
const MAX_CONCURRENT_HANDSHAKES: usize = 64;
/// The turns of the event loop between two handshakes of a thread. A turn takes microseconds on an idle
/// thread, and over a millisecond on a saturated one, where handshakes then get about 5% of the time.
const TURNS_PER_HANDSHAKE: usize = 4;
/// A longer handshake no longer counts as in progress, so that an address that does not answer holds
/// up no handshake with the others.
const MAX_COUNTED_HANDSHAKE_TIME: Duration = Duration::from_millis(200);
/// Without a spare descriptor, a handshake counts for up to this long, and then gives way to another.
const MAX_SCARCE_HANDSHAKE_TIME: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The slow connections that are replaced in one maintenance interval, per request in flight.
const MAX_REPLACED_SHARE: f64 = 0.02;
/// The idle connections among which a request looks for an unused address.
const MAX_SEARCHED_CONNECTIONS: usize = 8;
const MIN_RESERVE_CONNECTIONS: usize = 32;
/// The reserve has a connection for each request that a stall of this length delays.
const COVERED_STALL_TIME: Duration = Duration::from_millis(60);
/// This many connections beyond the target are kept alive too, once they are open.
const MAX_SURPLUS_CONNECTIONS: usize = 96;
/// The weight of one maintenance interval in the average demand.
const DEMAND_SAMPLE_WEIGHT: f64 = 0.2;
/// S3 has been observed to close connections after about 6 s without a request.
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);
/// A reserve connection that has been idle for this long gets the next request.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Linux sends a delayed acknowledgement after 40 ms, less a tick.
const MIN_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(35);
/// Connections are replaced within this range of ages, so that they follow DNS changes.
const LIFETIME_SECONDS: std::ops::Range<u64> = 300..600;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
const DNS_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// The reserve is kept for this long after the last range read.
const WARM_PERIOD: Duration = Duration::from_secs(600);
/// Covers a load balancer that adds a node after three health checks, 10 s apart.
const STANDBY_PERIOD: Duration = Duration::from_secs(40);

/// Bounds the requests in flight of all pools.
static REQUEST_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(DescriptorUse::LookupRequests.get_share()));
/// Bounds the idle connections and the uncounted handshakes of all pools.
static IDLE_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(DescriptorUse::SpareLookupConnections.get_share()));

struct Connection {
    stream: Stream,
    address: Arc<AddressHealth>,
    idle_permit: Option<SemaphorePermit<'static>>,
    idle_since: Instant,
    expires_at: Instant,
    /// Whether the server may have closed it unnoticed.
    may_be_stale: bool,
    was_last_response_slow: bool,
}

pub(super) struct ConnectionPool {
    pub connector: Arc<Connector>,
    state: Mutex<PoolState>,
    /// Wakes `run_opener`.
    demand_changed: Arc<Notify>,
    permits: Semaphore,
    permit_count: usize,
    /// The slow connections that may still be replaced in this maintenance interval.
    replacement_count: AtomicUsize,
}

#[derive(Default)]
struct PoolState {
    /// The least recently used connection is at the front.
    idle_connections: VecDeque<Connection>,
    /// The requests without a connection, oldest first. Each failed handshake fails one.
    waiters: VecDeque<oneshot::Sender<io::Result<Connection>>>,
    handshake_count: usize,
    /// The connections that the pool should have, in use or idle.
    target_count: usize,
    /// The least `target_count`, and when that ends.
    standby: Option<(usize, Instant)>,
    /// Since the last maintenance.
    request_count: usize,
    /// Whether a handshake has failed since the last maintenance, which suspends those for the reserve.
    has_failed: bool,
}

impl ConnectionPool {
    /// Creates a pool, with background tasks that end when the pool is dropped.
    pub fn start(connector: Connector) -> Arc<Self> {
        // A store that stalls leaves some of `REQUEST_PERMITS` to the others.
        let shared_count = DescriptorUse::LookupRequests.get_share();
        let permit_count = (shared_count - shared_count / 4).min(MAX_ACTIVE_CONNECTIONS);
        let pool = Arc::new(Self {
            connector: Arc::new(connector),
            state: Mutex::default(),
            demand_changed: Arc::default(),
            permits: Semaphore::new(permit_count),
            permit_count,
            replacement_count: AtomicUsize::new(1),
        });
        tokio::spawn(exit_on_panic(maintain_pool(Arc::downgrade(&pool))));
        let opener = run_opener(Arc::downgrade(&pool), pool.demand_changed.clone());
        tokio::spawn(exit_on_panic(opener));
        pool
    }

    pub async fn send_request(
        self: &Arc<Self>,
        request: &[u8],
        target: BodyTarget<'_>,
        slow_threshold: Duration,
        mut on_first_byte: impl FnMut(),
    ) -> io::Result<Response> {
        let permit = self.permits.acquire().await.map_err(io::Error::other)?;
        let _shared_permit = REQUEST_PERMITS.acquire().await;
        let (started_at, used_addresses) = (Instant::now(), &target.download.used_addresses);
        let mut connection = match self.take_connection(started_at, used_addresses.load(Relaxed)) {
            Ok(connection) => connection,
            Err(receiver) => receiver.await.map_err(io::Error::other)??,
        };
        connection.idle_permit = None;
        used_addresses.fetch_or(connection.address.mask, Relaxed);
        // The wait for a connection says nothing about its address.
        let sent_at = Instant::now();
        if sent_at - connection.idle_since > MIN_ACKNOWLEDGEMENT_DELAY {
            delay_acknowledgements(&connection.stream);
        }
        loop {
            let mut may_be_stale = connection.may_be_stale;
            let exchange = async {
                connection.stream.write_all(request).await?;
                connection.stream.flush().await?;
                read_response(&mut connection.stream, target, || {
                    may_be_stale = false;
                    on_first_byte();
                })
                .await
            };
            let response = match exchange.await {
                // The server closed the connection while it was idle.
                Err(_) if may_be_stale => {
                    drop(connection);
                    connection = box_future(|| open_connection(&self.connector)).await?;
                    continue;
                }
                result => result?,
            };
            drop(permit);
            let now = Instant::now();
            let is_slow = now - sent_at > slow_threshold;
            let is_ejected = connection.address.record_response(now, is_slow);
            let is_degraded = (is_ejected || is_slow && connection.was_last_response_slow)
                && self.admit_replacement();
            if response.is_connection_reusable && !is_degraded && now < connection.expires_at {
                connection.was_last_response_slow = is_slow;
                connection.may_be_stale = true;
                self.add_connection(connection, now);
            } else {
                let state = &mut *self.state.lock();
                if !state.waiters.is_empty() || self.is_below_target(state) {
                    self.start_handshake(state);
                }
            }
            return Ok(response);
        }
    }

    /// Keeps at least `connection_count` connections for `STANDBY_PERIOD`, whatever the demand.
    pub fn reserve_connections(&self, connection_count: usize) {
        self.state.lock().standby = Some((connection_count, Instant::now() + STANDBY_PERIOD));
    }

    fn admit_replacement(&self) -> bool {
        let decrement = |count: usize| count.checked_sub(1);
        let update = self
            .replacement_count
            .fetch_update(Relaxed, Relaxed, decrement);
        update.is_ok()
    }

    /// Prefers the most recently used connection, whose socket state is still in the CPU cache.
    /// If none is idle, returns the receiver of the next that opens or is released.
    fn take_connection(
        &self,
        now: Instant,
        used_addresses: u64,
    ) -> Result<Connection, oneshot::Receiver<io::Result<Connection>>> {
        let state = &mut *self.state.lock();
        state.request_count += 1;
        let connections = &mut state.idle_connections;
        let surplus_count = (connections.len() + self.count_active_requests())
            .saturating_sub(state.target_count + MAX_SURPLUS_CONNECTIONS);
        let needs_request = connections.get(surplus_count).is_some_and(|connection| {
            (KEEP_ALIVE_INTERVAL..MAX_IDLE_TIME).contains(&(now - connection.idle_since))
        });
        let last_index = connections.len().saturating_sub(1);
        let newest_indexes = (0..connections.len()).rev().take(MAX_SEARCHED_CONNECTIONS);
        let mut indexes = needs_request
            .then_some(surplus_count)
            .into_iter()
            .chain(newest_indexes);
        let index = indexes.find(|index| connections[*index].address.mask & used_addresses == 0);
        let connection = connections.remove(index.unwrap_or(last_index));
        connection.ok_or_else(|| {
            let (sender, receiver) = oneshot::channel();
            state.waiters.push_back(sender);
            self.demand_changed.notify_one();
            receiver
        })
    }

    fn add_connection(&self, connection: Connection, now: Instant) {
        let mut state = self.state.lock();
        if let Some(Ok(mut connection)) = state.send_to_waiter(Ok(connection))
            && let Ok(permit) = IDLE_PERMITS.try_acquire()
        {
            connection.idle_permit = Some(permit);
            connection.idle_since = now;
            connection.may_be_stale = true;
            state.idle_connections.push_back(connection);
        }
    }

    fn count_active_requests(&self) -> usize {
        self.permit_count - self.permits.available_permits()
    }

    fn is_below_target(&self, state: &PoolState) -> bool {
        let count =
            state.idle_connections.len() + state.handshake_count + self.count_active_requests();
        count < state.target_count && IDLE_PERMITS.available_permits() / 2 > state.handshake_count
    }

    /// Starts up to one handshake for each of `thread_count` threads. Returns whether it started any.
    fn start_needed_handshakes(self: &Arc<Self>, thread_count: usize) -> bool {
        let state = &mut *self.state.lock();
        while state.waiters.pop_front_if(|it| it.is_closed()).is_some() {}
        for started_count in 0..thread_count {
            let is_awaited =
                state.handshake_count < state.waiters.len().min(MAX_CONCURRENT_HANDSHAKES);
            // One after the other, so that the reserve delays no lookup by more than one handshake.
            let is_for_reserve = state.handshake_count < thread_count
                && !state.has_failed
                && self.is_below_target(state);
            if !is_awaited && !is_for_reserve {
                return started_count > 0;
            }
            self.start_handshake(state);
        }
        true
    }

    fn start_handshake(self: &Arc<Self>, state: &mut PoolState) {
        state.handshake_count += 1;
        tokio::spawn(self.clone().run_handshake());
    }

    async fn run_handshake(self: Arc<Self>) {
        let (mut opening, started_at) = (pin!(open_connection(&self.connector)), Instant::now());
        let spare_permit = loop {
            if let Ok(result) = timeout(MAX_COUNTED_HANDSHAKE_TIME, &mut opening).await {
                self.deliver_handshake(result);
                break None;
            }
            // Half of the permits stay for the idle connections to other stores.
            let share = DescriptorUse::SpareLookupConnections.get_share();
            if IDLE_PERMITS.available_permits() > share / 2
                && let Ok(permit) = IDLE_PERMITS.try_acquire()
            {
                break Some(permit);
            }
            let state = self.state.lock();
            if state.handshake_count > state.waiters.len()
                || started_at.elapsed() >= MAX_SCARCE_HANDSHAKE_TIME
            {
                break None;
            }
        };
        self.state.lock().handshake_count -= 1;
        self.demand_changed.notify_one();
        if let Some(permit) = spare_permit {
            let result = opening.await;
            drop(permit);
            self.deliver_handshake(result);
        }
    }

    fn deliver_handshake(&self, result: io::Result<Connection>) {
        match result {
            Ok(connection) => self.add_connection(connection, Instant::now()),
            Err(error) => {
                let mut state = self.state.lock();
                state.has_failed = true;
                state.send_to_waiter(Err(error));
            }
        }
    }

    /// Closes a bounded number, so that the thread is not blocked after a burst.
    fn close_idle_connections(&self, now: Instant) {
        let mut state = self.state.lock();
        let connections = &mut state.idle_connections;
        let is_expired = |connection: &&Connection| now - connection.idle_since >= MAX_IDLE_TIME;
        let expired_count = connections.iter().take(128).take_while(is_expired).count();
        let expired_connections: Vec<_> = connections.drain(..expired_count).collect();
        drop(state);
        drop(expired_connections);
    }
}

impl Drop for ConnectionPool {
    fn drop(&mut self) {
        self.demand_changed.notify_one();
    }
}

impl PoolState {
    /// Returns `result` if no request waits.
    fn send_to_waiter(
        &mut self,
        mut result: io::Result<Connection>,
    ) -> Option<io::Result<Connection>> {
        while let Some(waiter) = self.waiters.pop_front() {
            result = waiter.send(result).err()?;
        }
        Some(result)
    }
}

async fn open_connection(connector: &Connector) -> io::Result<Connection> {
    let (stream, address) = timeout(HANDSHAKE_TIMEOUT, connector.open_stream()).await??;
    let now = Instant::now();
    let lifetime = Duration::from_secs(lakeseek_runtime::random_range(LIFETIME_SECONDS));
    Ok(Connection {
        stream,
        address,
        idle_permit: None,
        idle_since: now,
        expires_at: now + lifetime,
        may_be_stale: false,
        was_last_response_slow: false,
    })
}

/// Opens connections for the requests that wait, and for the reserve.
async fn run_opener(pool: Weak<ConnectionPool>, demand_changed: Arc<Notify>) {
    let thread_count = Handle::current().metrics().num_workers();
    while let Some(has_started) = pool
        .upgrade()
        .map(|pool| pool.start_needed_handshakes(thread_count))
    {
        if !has_started {
            demand_changed.notified().await;
            continue;
        }
        for _ in 0..TURNS_PER_HANDSHAKE {
            yield_now().await;
        }
    }
}

/// Returns the connections, beyond `MIN_RESERVE_CONNECTIONS`, for `active_count` requests in flight
/// and `request_count` in one maintenance interval. They cover a stall, or a load that jumps by half.
fn compute_demand(active_count: usize, request_count: usize) -> f64 {
    let delayed_count =
        request_count as f64 * COVERED_STALL_TIME.div_duration_f64(MAINTENANCE_INTERVAL);
    // A store that answers within a millisecond works off a backlog on few connections.
    let active_count = active_count as f64;
    active_count + delayed_count.clamp(active_count / 2.0, 2.0 * active_count)
}

async fn maintain_pool(pool: Weak<ConnectionPool>) {
    let (mut resolved_at, mut warm_until) = (Instant::now(), Instant::now());
    let mut mean_demand = 0.0;
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        let (now, active_count) = (Instant::now(), pool.count_active_requests());
        pool.close_idle_connections(now);
        pool.connector.eject_slow_address(now);
        let replacement_count = MAX_REPLACED_SHARE * active_count as f64;
        pool.replacement_count
            .store(1 + replacement_count as usize, Relaxed);
        {
            let mut state = pool.state.lock();
            let request_count = std::mem::take(&mut state.request_count);
            if request_count > 0 {
                warm_until = now + WARM_PERIOD;
            }
            mean_demand +=
                DEMAND_SAMPLE_WEIGHT * (compute_demand(active_count, request_count) - mean_demand);
            let standby = state.standby.filter(|(_, end)| now < *end);
            let demand = (mean_demand as usize).max(standby.map_or(0, |(count, _)| count));
            state.target_count = match now < warm_until {
                true => MIN_RESERVE_CONNECTIONS + demand,
                false => 0,
            };
            state.has_failed = false;
        }
        pool.demand_changed.notify_one();
        if now - resolved_at >= DNS_REFRESH_INTERVAL {
            resolved_at = now;
            if let Err(error) = pool.connector.refresh_addresses().await {
                tracing::warn!(%error, "cannot resolve the storage endpoint");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpStream};
    use tokio_util::either::Either;

    use super::*;
    use crate::http::Download;

    /// No timer of the pool fires, because a runtime that is never idle keeps its clock paused.
    async fn start_pool(scheme: &str) -> (Arc<ConnectionPool>, TcpListener) {
        tokio::spawn(async {
            loop {
                yield_now().await;
            }
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let connector = Connector::new(&url.parse().unwrap()).unwrap();
        (ConnectionPool::start(connector), listener)
    }

    async fn add_plain_connection(pool: &ConnectionPool, listener: &TcpListener, number: usize) {
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        let now = Instant::now();
        let connection = Connection {
            stream: Either::Left(socket.unwrap()),
            address: AddressHealth::new(number).into(),
            idle_permit: None,
            idle_since: now,
            expires_at: now,
            may_be_stale: false,
            was_last_response_slow: false,
        };
        pool.add_connection(connection, now);
    }

    async fn send_one_byte(pool: &Arc<ConnectionPool>) -> Response {
        let download = &Download::new(1, Duration::MAX / 2, 0.0);
        let target = BodyTarget {
            download,
            offset: 0,
        };
        let response = pool.send_request(b"?", target, Duration::MAX, || ());
        response.await.unwrap()
    }

    async fn answer_request(socket: &mut TcpStream, connection_header: &str) {
        socket.read_u8().await.unwrap();
        let text = format!(
            "HTTP/1.1 206 OK\r\nconnection: {connection_header}\r\ncontent-length: 1\r\n\r\nx"
        );
        socket.write_all(text.as_bytes()).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_closed_connection_is_replaced_before_the_next_request() {
        let (pool, listener) = start_pool("http").await;
        pool.state.lock().target_count = 1;
        let serve =
            async { answer_request(&mut listener.accept().await.unwrap().0, "close").await };
        let (response, ()) = tokio::join!(send_one_byte(&pool), serve);
        assert!(!response.is_connection_reusable);

        let (mut replacement, _) = listener.accept().await.unwrap();
        while pool.state.lock().idle_connections.is_empty() {
            yield_now().await;
        }
        let serve = answer_request(&mut replacement, "keep-alive");
        let (response, ()) = tokio::join!(send_one_byte(&pool), serve);
        assert_eq!(response.status, 206);
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_event_loop_starts_one_handshake_in_several_turns() {
        let (pool, _listener) = start_pool("https").await;
        let _waiters = Vec::from_iter((0..100).map(|_| pool.take_connection(Instant::now(), 0)));
        let count_handshakes = || Arc::strong_count(&pool) - 1;
        for _ in 0..3 * TURNS_PER_HANDSHAKE {
            yield_now().await;
        }
        assert!((1..=4).contains(&count_handshakes()));
        while count_handshakes() < MAX_CONCURRENT_HANDSHAKES {
            yield_now().await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_takes_the_newest_connection_to_an_unused_address_or_else_any() {
        let (pool, listener) = start_pool("http").await;
        let start = Instant::now();
        for number in [0, 1, 2, 2] {
            add_plain_connection(&pool, &listener, number).await;
        }
        let masks = [0b100, 0b110, 0b111].map(|used_addresses| {
            let connection = pool.take_connection(start, used_addresses).ok();
            connection.unwrap().address.mask
        });
        assert_eq!(masks, [0b010, 0b001, 0b100]);
    }

    #[test]
    fn the_demand_covers_a_stall_or_half_the_load_again() {
        // 5,000 requests a second, which take 40 ms, 400 ms and 1 ms.
        let demands = [200, 2_000, 5].map(|active_count| compute_demand(active_count, 1_250));
        assert_eq!(demands.map(f64::round), [500.0, 3_000.0, 15.0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_takes_a_released_connection_during_its_handshake() {
        let (pool, listener) = start_pool("https").await;
        let serve = async {
            let _stalled_handshake = listener.accept().await.unwrap();
            add_plain_connection(&pool, &listener, 0).await;
            answer_request(&mut listener.accept().await.unwrap().0, "keep-alive").await;
        };
        let (response, ()) = tokio::join!(send_one_byte(&pool), serve);
        assert_eq!(response.status, 206);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_take_at_most_half_of_the_spare_descriptors() {
        const WAITER_COUNT: usize = 10;
        const SPARE_COUNT: usize = 4;
        let share = DescriptorUse::SpareLookupConnections.get_share();
        let _taken = IDLE_PERMITS
            .try_acquire_many((share - share / 2 - SPARE_COUNT) as u32)
            .unwrap();
        let (pool, _listener) = start_pool("https").await;
        let waiters =
            Vec::from_iter((0..WAITER_COUNT).map(|_| pool.take_connection(Instant::now(), 0)));
        let count_handshakes = || Arc::strong_count(&pool) - 1;
        let run_for = async |duration: Duration| {
            for _ in 0..duration.as_millis() / 5 {
                tokio::time::advance(Duration::from_millis(5)).await;
                // The tasks of the pool briefly hold it too.
                assert!(count_handshakes() <= WAITER_COUNT + SPARE_COUNT + 1);
            }
        };
        run_for(3 * MAX_SCARCE_HANDSHAKE_TIME).await;
        assert!(count_handshakes() >= WAITER_COUNT);
        drop(waiters);
        run_for(4 * MAX_COUNTED_HANDSHAKE_TIME).await;
        assert!(count_handshakes() <= SPARE_COUNT + 1);
    }
}

//! The connections to one node.
//!
//! A handshake costs both sides as much as a lookup. A client that answers slowness by opening and
//! abandoning connections therefore makes itself and the nodes slower, and never recovers. So few
//! handshakes run at a time, each in a task of its own that outlives the request, and a request takes
//! the first connection that is opened or freed.
//!
//! The pool of `hyper_util` has no limit, and a limit on requests does not give it one: a request
//! that finds no idle connection opens another, even if it then takes one that has become idle.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::BoxError;

/// Shorter than that of common load balancers, so that a request does not race with their close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
const MAX_HANDSHAKE_COUNT: usize = 4;
/// When a node slows down, each of hundreds of clients has a few waiting requests, most of which get a
/// freed connection. A handshake for each would slow the node further.
const WAITERS_PER_HANDSHAKE: usize = 4;
/// A handshake that takes longer may have lost a packet, and no longer delays the others.
const HANDSHAKE_STALL_TIMEOUT: Duration = Duration::from_millis(250);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

type Connector<C> = Box<dyn Fn() -> BoxFuture<'static, Result<C, BoxError>> + Send + Sync>;

pub(super) struct ConnectionPool<C> {
    open_connection: Connector<C>,
    state: Mutex<PoolState<C>>,
}

struct PoolState<C> {
    /// Each with the time of its last use, oldest first.
    idle_connections: VecDeque<(C, Instant)>,
    waiters: VecDeque<oneshot::Sender<Result<(C, bool), BoxError>>>,
    handshake_count: usize,
    /// Those of `handshake_count` that have passed `HANDSHAKE_STALL_TIMEOUT`.
    stalled_count: usize,
}

impl<C: Send + 'static> ConnectionPool<C> {
    pub fn new(open_connection: Connector<C>) -> Arc<Self> {
        Arc::new(Self {
            open_connection,
            state: Mutex::new(PoolState {
                idle_connections: VecDeque::new(),
                waiters: VecDeque::new(),
                handshake_count: 0,
                stalled_count: 0,
            }),
        })
    }

    /// Returns a connection, and whether it has been used. An urgent request goes before the waiting ones.
    pub async fn acquire_connection(
        self: &Arc<Self>,
        is_urgent: bool,
    ) -> Result<(C, bool), BoxError> {
        let receiver = {
            let state = &mut *self.state.lock();
            let idle = &mut state.idle_connections;
            while (idle.front()).is_some_and(|(_, time)| time.elapsed() > IDLE_TIMEOUT) {
                idle.pop_front();
            }
            if let Some((connection, _)) = idle.pop_back() {
                return Ok((connection, true));
            }
            let (sender, receiver) = oneshot::channel();
            match is_urgent {
                true => state.waiters.push_front(sender),
                false => state.waiters.push_back(sender),
            }
            self.start_handshakes(state);
            receiver
        };
        receiver.await?
    }

    pub fn release_connection(&self, connection: C) {
        self.state.lock().deliver_result(Ok((connection, true)));
    }

    /// A firewall that has dropped one connection has probably dropped the others too.
    pub fn close_idle_connections(&self) {
        self.state.lock().idle_connections.clear();
    }

    fn start_handshakes(self: &Arc<Self>, state: &mut PoolState<C>) {
        state.waiters.retain(|waiter| !waiter.is_closed());
        let max_count =
            (state.waiters.len().div_ceil(WAITERS_PER_HANDSHAKE)).min(MAX_HANDSHAKE_COUNT);
        while state.handshake_count < state.waiters.len()
            && state.handshake_count - state.stalled_count < max_count
        {
            state.handshake_count += 1;
            tokio::spawn(self.clone().run_handshake());
        }
    }

    async fn run_handshake(self: Arc<Self>) {
        let mut handshake = pin!(timeout(HANDSHAKE_TIMEOUT, (self.open_connection)()));
        let (result, has_stalled) = match timeout(HANDSHAKE_STALL_TIMEOUT, &mut handshake).await {
            Ok(result) => (result, false),
            Err(_) => {
                {
                    let state = &mut *self.state.lock();
                    state.stalled_count += 1;
                    self.start_handshakes(state);
                }
                (handshake.await, true)
            }
        };
        let state = &mut *self.state.lock();
        state.handshake_count -= 1;
        state.stalled_count -= usize::from(has_stalled);
        // A request has its own timeout, and may have arrived long after this handshake began.
        if let Ok(result) = result {
            state.deliver_result(result.map(|connection| (connection, false)));
        }
        self.start_handshakes(state);
    }
}

impl<C> PoolState<C> {
    /// Gives `result` to the first request that still waits.
    fn deliver_result(&mut self, mut result: Result<(C, bool), BoxError>) {
        while let Some(waiter) = self.waiters.pop_front() {
            match waiter.send(result) {
                Ok(()) => return,
                Err(unsent) => result = unsent,
            }
        }
        let connection = result
            .ok()
            .map(|(connection, _)| (connection, Instant::now()));
        self.idle_connections.extend(connection);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Returns a pool whose connections are numbered from 0, and the number of its handshakes.
    fn create_pool(handshake_ms: u64) -> (Arc<ConnectionPool<u32>>, Arc<AtomicU32>) {
        let count = Arc::<AtomicU32>::default();
        let shared_count = count.clone();
        let open_connection = move || {
            let number = shared_count.fetch_add(1, Relaxed);
            let handshake = sleep(Duration::from_millis(handshake_ms));
            handshake.map(move |()| Ok(number)).boxed()
        };
        (ConnectionPool::new(Box::new(open_connection)), count)
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_shares_few_connections_if_handshakes_are_slow() {
        let (pool, handshake_count) = create_pool(100);
        let send_request = async |_| {
            let (connection, _) = pool.acquire_connection(false).await.unwrap();
            sleep(Duration::from_millis(1)).await;
            pool.release_connection(connection);
        };
        join_all((0..200).map(send_request)).await;
        assert_eq!(handshake_count.load(Relaxed), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_outlives_its_request() {
        let (pool, handshake_count) = create_pool(100);
        for _ in 0..3 {
            let request = timeout(Duration::from_millis(30), pool.acquire_connection(false));
            assert!(request.await.is_err());
        }
        sleep(Duration::from_millis(30)).await;
        assert_eq!(pool.acquire_connection(false).await.unwrap(), (0, true));
        assert_eq!(handshake_count.load(Relaxed), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_make_room_but_do_not_outnumber_the_requests() {
        let (pool, handshake_count) = create_pool(60_000);
        let requests = join_all((0..6).map(|_| pool.acquire_connection(false)));
        assert!(timeout(Duration::from_secs(4), requests).await.is_err());
        assert_eq!(handshake_count.load(Relaxed), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_waiting_requests_share_one_handshake() {
        let (pool, handshake_count) = create_pool(200);
        pool.release_connection(u32::MAX);
        let send_request = async |_| {
            let (connection, _) = pool.acquire_connection(false).await.unwrap();
            sleep(Duration::from_millis(30)).await;
            pool.release_connection(connection);
        };
        join_all((0..=WAITERS_PER_HANDSHAKE).map(send_request)).await;
        assert_eq!(handshake_count.load(Relaxed), 1);
    }
}

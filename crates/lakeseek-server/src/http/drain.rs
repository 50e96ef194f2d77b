//! Lets a node's lookups move away before it closes its listener.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// A younger connection stays open for further lookups. Its load balancer has not noticed the drain,
/// and would open another for each, with a TLS handshake.
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_millis(400);
/// Callers have moved away once no lookup has arrived for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(100);
/// Covers a load balancer that needs two failed checks, a second apart.
const MAX_TRAFFIC_WAIT: Duration = Duration::from_millis(2_500);

#[derive(Default)]
pub struct Drain {
    has_started: AtomicBool,
    is_ending: AtomicBool,
    lookup_answered: Notify,
}

impl Drain {
    /// The node still answers, but is no longer ready.
    pub fn start(&self) {
        self.has_started.store(true, Relaxed);
    }

    pub fn has_started(&self) -> bool {
        self.has_started.load(Relaxed)
    }

    /// Returns whether the response should close its connection, which was opened at `open_time`. A
    /// connection that is closed while idle can race with the client's next request.
    pub(super) fn record_response(&self, is_lookup: bool, open_time: Instant) -> bool {
        if !self.has_started() {
            return false;
        }
        if is_lookup {
            self.lookup_answered.notify_waiters();
        }
        !is_lookup || self.is_ending.load(Relaxed) || open_time.elapsed() >= MIN_CONNECTION_LIFETIME
    }

    /// Waits for `delay`, and then for a limited time while lookups still arrive.
    pub async fn wait_for_callers(&self, delay: Duration) {
        sleep(delay.saturating_sub(QUIET_PERIOD)).await;
        let wait_for_quiet = async {
            while timeout(QUIET_PERIOD, self.lookup_answered.notified())
                .await
                .is_ok()
            {}
        };
        if timeout(MAX_TRAFFIC_WAIT, wait_for_quiet).await.is_err() {
            self.is_ending.store(true, Relaxed);
            sleep(MIN_CONNECTION_LIFETIME).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the length of the drain, and whether each lookup, on a new connection, closed it.
    async fn run_drain(lookup_count: usize) -> (Duration, Vec<bool>) {
        let (drain, start, mut closings) = (Drain::default(), Instant::now(), Vec::new());
        assert!(!drain.record_response(false, start));
        drain.start();
        let send_lookups = async {
            for _ in 0..lookup_count {
                sleep(Duration::from_millis(70)).await;
                closings.push(drain.record_response(true, Instant::now()));
            }
            std::future::pending::<()>().await
        };
        tokio::select! {
            () = drain.wait_for_callers(Duration::from_millis(500)) => {}
            () = send_lookups => {}
        }
        assert!(drain.record_response(true, start));
        (start.elapsed(), closings)
    }

    #[tokio::test(start_paused = true)]
    async fn a_drain_lasts_while_lookups_arrive_but_not_forever() {
        assert_eq!(run_drain(0).await.0.as_millis(), 500);
        let expected = (Duration::from_millis(1_500), vec![false; 20]);
        assert_eq!(run_drain(20).await, expected);
        let (duration, closings) = run_drain(1_000).await;
        assert_eq!(
            (duration.as_millis(), closings.last()),
            (3_300, Some(&true))
        );
    }
}

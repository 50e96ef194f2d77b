//! Estimates this node's own packet loss from the retransmissions on its connections to other nodes.
//!
//! The node's clients would be the wrong evidence: one with a bad network could eject it.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::time::Duration;

use lakeseek_runtime::read_retransmission_count;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The least time between two system calls for one connection.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// The estimate covers about this many calls, and at most about this much time.
const WINDOW_CALL_COUNT: f64 = 300.0;
const WINDOW_DURATION: Duration = Duration::from_secs(10);
/// Few calls are weak evidence, so this many retransmissions do not count.
const IGNORED_LOSS_COUNT: f64 = 2.0;

#[derive(Default)]
pub(super) struct LossMeter(Mutex<LossWindow>);

#[derive(Default)]
struct LossWindow {
    /// Moving sums, by the peer's address.
    counts: HashMap<String, CallCounts>,
    last_decay_time: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct CallCounts {
    call_count: f64,
    loss_count: f64,
}

impl LossMeter {
    fn record_calls(&self, address: &str, call_count: u32, loss_count: u32) {
        let mut window = self.0.lock();
        let counts = window.counts.entry(address.into()).or_default();
        counts.call_count += f64::from(call_count);
        counts.loss_count += f64::from(loss_count.min(call_count));
    }

    /// Returns the share of recent calls that needed a retransmission. It omits the peer with the most,
    /// which may be the one that loses packets.
    pub fn estimate_loss_share(&self) -> f64 {
        let (now, window) = (Instant::now(), &mut *self.0.lock());
        let elapsed = now - window.last_decay_time.replace(now).unwrap_or(now);
        let call_count: f64 = window.counts.values().map(|it| it.call_count).sum();
        let factor = (-elapsed.div_duration_f64(WINDOW_DURATION)).exp();
        let factor = factor.min(WINDOW_CALL_COUNT / call_count);
        let (mut total, mut worst) = (CallCounts::default(), CallCounts::default());
        window.counts.retain(|_, counts| {
            counts.call_count *= factor;
            counts.loss_count *= factor;
            total.call_count += counts.call_count;
            total.loss_count += counts.loss_count;
            if counts.loss_count > worst.loss_count {
                worst = *counts;
            }
            counts.call_count > 0.01
        });
        let loss_count = total.loss_count - worst.loss_count - IGNORED_LOSS_COUNT;
        loss_count.max(0.0) / (total.call_count - worst.call_count).max(1.0)
    }
}

/// Samples one connection when it delivers a reply. So one to a dead peer counts for nothing.
pub(super) struct LossSampler<'a> {
    meter: &'a LossMeter,
    address: &'a str,
    socket: RawFd,
    reply_count: u32,
    retransmission_count: u32,
    next_sample_time: Instant,
}

impl<'a> LossSampler<'a> {
    pub fn new(meter: &'a LossMeter, address: &'a str, socket: RawFd) -> Self {
        Self {
            meter,
            address,
            socket,
            reply_count: 0,
            retransmission_count: read_retransmission_count(&socket),
            next_sample_time: Instant::now(),
        }
    }

    pub fn record_reply(&mut self) {
        self.reply_count += 1;
        let now = Instant::now();
        if now >= self.next_sample_time {
            let count = read_retransmission_count(&self.socket);
            let loss_count = count.wrapping_sub(self.retransmission_count);
            (self.meter).record_calls(self.address, self.reply_count, loss_count);
            (self.reply_count, self.retransmission_count) = (0, count);
            self.next_sample_time = now + SAMPLE_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each peer 20 calls in each of `interval_count` intervals, and returns the last estimate.
    async fn run_intervals(meter: &LossMeter, interval_count: u32, loss_counts: [u32; 3]) -> f64 {
        let mut share = 0.0;
        for _ in 0..interval_count {
            for (address, loss_count) in ["a", "b", "c"].into_iter().zip(loss_counts) {
                meter.record_calls(address, 20, loss_count);
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
            share = meter.estimate_loss_share();
        }
        share
    }

    #[tokio::test(start_paused = true)]
    async fn only_loss_toward_several_peers_counts_and_it_is_forgotten() {
        let meter = LossMeter::default();
        assert_eq!(meter.estimate_loss_share(), 0.0);
        assert_eq!(run_intervals(&meter, 50, [0, 10, 0]).await, 0.0);
        let share = run_intervals(&meter, 50, [1, 1, 1]).await;
        assert!((0.035..0.05).contains(&share), "{share}");
        assert_eq!(run_intervals(&meter, 20, [0, 0, 0]).await, 0.0);
    }
}

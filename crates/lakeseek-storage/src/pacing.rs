//! Spreads a serving node's bulk transfers over time.
//!
//! A low thread priority covers neither the kernel's work for a download nor the packets that queue
//! in front of a lookup's. So while a node serves lookups, each [`TransferFlow`] moves its bytes in
//! small, evenly spaced requests. Its rate is its share of what the spare CPU allows, or the minimum
//! that its deadline needs if that is more. See `journal/design/background-transfers.md`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::{Result, Storage};

/// Transfers exceed their minimum rates only while the machine's foreground share is below this.
const TARGET_FOREGROUND_SHARE: f64 = 0.35;
/// Converts spare CPU time into bytes. It is the highest measured cost of a byte, so on other machines
/// the rate only takes more samples to rise.
const CPU_SECONDS_PER_BYTE: f64 = 8e-9;
/// A sample counts towards the base load if its transfers took less than this share of the CPU.
const MAX_QUIET_SHARE: f64 = 0.01;
/// The weight of one sample in the base load.
const BASE_LOAD_WEIGHT: f64 = 0.1;
/// Subscribers see only larger changes of the base load.
const MIN_BASE_LOAD_CHANGE_PERCENT: u8 = 8;
/// A request transfers what the rate allows in this time.
const PART_DURATION: Duration = Duration::from_millis(8);
const MIN_PART_BYTES: u64 = 256 << 10;
/// A flow that has fallen behind its rate catches up by at most this much.
const MAX_CATCH_UP: Duration = Duration::from_millis(15);
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// After its expected duration, a flow's minimum rate doubles this often in each further one.
const DOUBLINGS_PER_DURATION: f64 = 3.0;

/// A measurement of a node that serves lookups.
#[derive(Clone, Copy, Debug)]
pub struct ServingLoad {
    pub duration: Duration,
    pub core_count: f64,
    /// The share of the cores' time that was neither idle nor used by low-priority threads.
    pub foreground_share: f64,
}

/// One node's limit on bulk transfers. There is none until [`Self::record_load`] sets it.
#[derive(Default)]
pub struct TransferPacer {
    state: Mutex<PacerState>,
    /// Since the last sample.
    transferred_bytes: AtomicU64,
    waiting_flow_count: AtomicUsize,
    suspension_count: AtomicUsize,
    base_load_percent: watch::Sender<Option<u8>>,
}

#[derive(Default)]
struct PacerState {
    spare_bytes_per_second: Option<f64>,
    /// The mean foreground share of the samples without transfers.
    base_share: Option<f64>,
}

impl TransferPacer {
    /// Takes the load since the previous call, or `None` if the node serves no lookups. Returns the
    /// bytes per second that flows may share beyond their minimum rates, if they have a limit.
    pub fn record_load(&self, load: Option<ServingLoad>) -> Option<f64> {
        let transferred_bytes = self.transferred_bytes.swap(0, Relaxed);
        let state = &mut *self.state.lock();
        match load {
            Some(load) => state.record_load(load, transferred_bytes),
            None => *state = PacerState::default(),
        }
        let percent = state.base_share.map(|share| (100.0 * share) as u8);
        self.base_load_percent.send_if_modified(|announced| {
            let is_changed = match (*announced, percent) {
                (Some(old), Some(new)) => old.abs_diff(new) >= MIN_BASE_LOAD_CHANGE_PERCENT,
                (old, new) => old != new,
            };
            if is_changed {
                *announced = percent;
            }
            is_changed
        });
        state.spare_bytes_per_second
    }

    /// Removes the limit until the result is dropped, for a lookup that waits for the transfers.
    pub fn suspend_pacing(&self) -> impl Send + use<'_> {
        self.suspension_count.fetch_add(1, Relaxed);
        CountGuard(&self.suspension_count)
    }

    /// The value is the machine's foreground load without transfers, or `None` while they have no limit.
    pub fn subscribe_base_load_percent(&self) -> watch::Receiver<Option<u8>> {
        self.base_load_percent.subscribe()
    }

    /// Returns a flow whose minimum rate is set by [`TransferFlow::set_min_rate`].
    pub fn create_flow(self: &Arc<Self>) -> Arc<TransferFlow> {
        self.build_flow(0, None)
    }

    /// Returns a flow that transfers `byte_count` bytes within `duration` from now. If that takes
    /// longer, as when `byte_count` is too low, its minimum rate rises exponentially.
    pub fn start_timed_flow(
        self: &Arc<Self>,
        byte_count: u64,
        duration: Duration,
    ) -> Arc<TransferFlow> {
        let duration = duration.max(PART_DURATION);
        let min_rate = byte_count as f64 / duration.as_secs_f64();
        self.build_flow(min_rate as u64, Some(duration))
    }

    fn build_flow(
        self: &Arc<Self>,
        min_rate: u64,
        duration: Option<Duration>,
    ) -> Arc<TransferFlow> {
        let started_at = Instant::now();
        Arc::new(TransferFlow {
            pacer: self.clone(),
            min_bytes_per_second: min_rate.into(),
            started_at,
            duration,
            next_turn: tokio::sync::Mutex::new(started_at),
        })
    }
}

impl PacerState {
    fn record_load(&mut self, load: ServingLoad, transferred_bytes: u64) {
        let max_rate = load.core_count / CPU_SECONDS_PER_BYTE;
        let used_rate = transferred_bytes as f64 / load.duration.as_secs_f64();
        // It starts from the used rate, so a limit that no transfer reaches does not keep growing.
        let rate = used_rate + (TARGET_FOREGROUND_SHARE - load.foreground_share) * max_rate;
        self.spare_bytes_per_second = Some(rate.max(0.0));
        let base_share = self.base_share.get_or_insert(load.foreground_share);
        if used_rate < MAX_QUIET_SHARE * max_rate || load.foreground_share < *base_share {
            *base_share += BASE_LOAD_WEIGHT * (load.foreground_share - *base_share);
        }
    }
}

/// Transfers that share a minimum rate. They start in the order of their arrival.
pub struct TransferFlow {
    pacer: Arc<TransferPacer>,
    min_bytes_per_second: AtomicU64,
    started_at: Instant,
    duration: Option<Duration>,
    /// Locked by the transfer that starts next.
    next_turn: tokio::sync::Mutex<Instant>,
}

/// Decrements a count when it is dropped.
struct CountGuard<'a>(&'a AtomicUsize);

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl TransferFlow {
    pub fn set_min_rate(&self, bytes_per_second: u64) {
        self.min_bytes_per_second.store(bytes_per_second, Relaxed);
    }

    /// Returns the bytes per second, or `None` without a limit.
    pub(crate) fn compute_rate(&self) -> Option<f64> {
        (self.pacer.suspension_count.load(Relaxed) == 0).then_some(())?;
        let spare_rate = self.pacer.state.lock().spare_bytes_per_second?;
        let flow_count = self.pacer.waiting_flow_count.load(Relaxed).max(1);
        let overrun = self.duration.map_or(0.0, |duration| {
            (self.started_at.elapsed().div_duration_f64(duration) - 1.0).max(0.0)
        });
        let min_rate = (self.min_bytes_per_second.load(Relaxed) as f64).max(MIN_BYTES_PER_SECOND)
            * (DOUBLINGS_PER_DURATION * overrun).exp2();
        Some(min_rate.max(spare_rate / flow_count as f64))
    }

    /// Divides `range` into parts of equal size, one for each request.
    fn split_range(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let length = range.end.saturating_sub(range.start);
        let part_count = self.compute_rate().map_or(1, |rate| {
            length / MIN_PART_BYTES.max((rate * PART_DURATION.as_secs_f64()) as u64)
        });
        if part_count <= 1 {
            return vec![range];
        }
        let part_bytes = length.div_ceil(part_count);
        let starts = range.clone().step_by(part_bytes as usize);
        Vec::from_iter(starts.map(|start| start..range.end.min(start + part_bytes)))
    }

    /// Waits until a transfer of `byte_count` bytes may start.
    pub(crate) async fn wait_for_turn(&self, byte_count: u64) {
        if self.compute_rate().is_some() {
            let mut next_turn = self.next_turn.lock().await;
            self.pacer.waiting_flow_count.fetch_add(1, Relaxed);
            let _waiting = CountGuard(&self.pacer.waiting_flow_count);
            if *next_turn > Instant::now() {
                sleep_until(*next_turn).await;
            }
            let delay = Instant::now() - *next_turn;
            let seconds = self.compute_rate().map(|rate| byte_count as f64 / rate);
            *next_turn += delay.saturating_sub(MAX_CATCH_UP)
                + Duration::from_secs_f64(seconds.unwrap_or(0.0));
        }
        self.pacer.transferred_bytes.fetch_add(byte_count, Relaxed);
    }
}

impl Storage {
    pub(crate) fn get_paced_range<'a>(
        &self,
        flow: &'a TransferFlow,
        url: &'a str,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<Bytes>> {
        let mut storage = self.clone();
        storage.flow = None;
        Box::pin(async move {
            let storage = &storage;
            let read_part = |part: Range<u64>| async move {
                flow.wait_for_turn(part.end.saturating_sub(part.start))
                    .await;
                storage.get_range(url, part).await
            };
            let parts = try_join_all(flow.split_range(range).into_iter().map(read_part)).await?;
            Ok(match &parts[..] {
                [bytes] => bytes.clone(),
                _ => parts.concat().into(),
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

    fn build_load(foreground_share: f64) -> Option<ServingLoad> {
        Some(ServingLoad {
            duration: SAMPLE_INTERVAL,
            core_count: 2.0,
            foreground_share,
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_running_flow_has_no_limit_while_pacing_is_suspended() {
        let pacer = Arc::<TransferPacer>::default();
        pacer.record_load(build_load(0.9));
        let (flow, suspension) = (pacer.create_flow(), pacer.suspend_pacing());
        assert!(measure_seconds(&flow, 10_000_000).await < 0.001);
        drop(suspension);
        assert!(measure_seconds(&flow, 10_000_000).await > 4.0);
    }

    /// Returns the seconds that `flow` takes for `byte_count` bytes.
    async fn measure_seconds(flow: &TransferFlow, byte_count: u64) -> f64 {
        let started_at = Instant::now();
        for _ in 0..byte_count / 250_000 {
            flow.wait_for_turn(250_000).await;
        }
        started_at.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flow_meets_its_deadline_without_spare_cpu_and_waits_only_beside_lookups() {
        let (pacer, duration) = (Arc::<TransferPacer>::default(), Duration::from_secs(10));
        let start_flow = || pacer.start_timed_flow(400_000_000, duration);
        assert_eq!(measure_seconds(&start_flow(), 400_000_000).await, 0.0);
        pacer.record_load(None);
        pacer.record_load(build_load(1.0));
        let seconds = measure_seconds(&start_flow(), 400_000_000).await;
        assert!((9.9..10.1).contains(&seconds), "{seconds}");
        let seconds = measure_seconds(&start_flow(), 4_000_000_000).await;
        assert!((20.0..25.0).contains(&seconds), "{seconds}");
        pacer.record_load(None);
        assert_eq!(measure_seconds(&start_flow(), 400_000_000).await, 0.0);
    }

    #[tokio::test(start_paused = true)]
    async fn flows_share_the_rate_of_the_spare_cpu() {
        let pacer = Arc::<TransferPacer>::default();
        let rate = pacer.record_load(build_load(TARGET_FOREGROUND_SHARE - 0.25));
        assert_eq!(rate.map(f64::round), Some(62.5e6));
        let flows = Vec::from_iter((0..4).map(|_| pacer.create_flow()));
        let transfers = flows.iter().map(|flow| measure_seconds(flow, 125_000_000));
        for seconds in join_all(transfers).await {
            assert!((7.5..8.5).contains(&seconds), "{seconds}");
        }
    }

    #[test]
    fn the_spare_rate_converges_to_the_target_load_at_any_cost_of_a_byte() {
        for seconds_per_byte in [0.5e-9, 3.5e-9, 12e-9] {
            let (pacer, mut rate, mut share) = (TransferPacer::default(), 0.0, 0.0);
            for _ in 0..100 {
                share = 0.2 + rate * seconds_per_byte / 2.0;
                let byte_count = rate * SAMPLE_INTERVAL.as_secs_f64();
                pacer.transferred_bytes.store(byte_count as u64, Relaxed);
                rate = pacer.record_load(build_load(share)).unwrap();
            }
            assert!((share - TARGET_FOREGROUND_SHARE).abs() < 0.01, "{share}");
            assert_eq!(*pacer.subscribe_base_load_percent().borrow(), Some(20));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_paced_read_returns_the_same_bytes_in_small_requests() {
        let (storage, url) = (Storage::in_memory(), "s3://bucket/object");
        let content = Bytes::from_iter((0..5_000_003).map(|offset| (offset % 251) as u8));
        storage.put(url, content.clone()).await.unwrap();
        storage.get_pacer().record_load(build_load(1.0));
        let (flow, read_count) = (storage.get_pacer().create_flow(), Arc::default());
        let storage = (storage.with_pacing(flow)).with_range_read_counter(Arc::clone(&read_count));
        let bytes = storage.get_range(url, 7..5_000_003).await.unwrap();
        assert!(bytes == content.slice(7..));
        assert_eq!(read_count.load(Relaxed), 5_000_000 / MIN_PART_BYTES);
        assert!(storage.get_range(url, 0..6_000_000).await.is_err());
    }
}

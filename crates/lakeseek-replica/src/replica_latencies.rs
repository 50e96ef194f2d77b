//! Remembers how fast each replica answers probes, so that slow and silent ones are asked last.
//!
//! Clients send a lookup to a node without its shard mostly because the shard's nearest replica is busy
//! or stalls. That replica is then the worst one to probe.

use std::collections::HashMap;
use std::time::Duration;

use lakeseek_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A replica is silent once it has answered no probe for this long after one was sent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(20);
/// After this long, it gets its usual turn again. The probe's hedge hides that.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_WEIGHT: f64 = 0.2;
/// An estimate fades with this time constant, so that a slow replica is tried again.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(20);
/// A replica in another zone is asked first only if it is faster by this much.
const CROSS_ZONE_PENALTY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct ReplicaLatencies(Mutex<HashMap<NodeId, ReplicaHistory>>);

struct ReplicaHistory {
    /// When the oldest unanswered probe was sent.
    call_time: Option<Instant>,
    estimate: Duration,
    estimate_time: Instant,
}

/// One probe in progress. If it loses to a hedge, its time so far still counts.
pub(crate) struct TimedCall<'a> {
    latencies: &'a ReplicaLatencies,
    id: NodeId,
    start: Instant,
    pub is_answered: bool,
}

impl ReplicaHistory {
    fn get_estimate(&self) -> Duration {
        let age = self.estimate_time.elapsed();
        (self.estimate).mul_f64((-age.div_duration_f64(ESTIMATE_LIFETIME)).exp())
    }
}

impl ReplicaLatencies {
    /// Replicas with a lower rank are asked first. Similar ones have the same rank.
    pub fn compute_rank(&self, id: NodeId, is_in_other_zone: bool) -> (bool, u128) {
        let penalty = CROSS_ZONE_PENALTY * u32::from(is_in_other_zone);
        let histories = self.0.lock();
        let history = histories.get(&id);
        let silence = history.and_then(|history| Some(history.call_time?.elapsed()));
        let is_silent = silence.is_some_and(|it| (SILENCE_TIMEOUT..RETRY_INTERVAL).contains(&it));
        let estimate = history.map_or(Duration::ZERO, ReplicaHistory::get_estimate);
        (is_silent, (estimate + penalty).as_millis())
    }

    pub fn start_call(&self, id: NodeId) -> TimedCall<'_> {
        let (start, mut histories) = (Instant::now(), self.0.lock());
        if !histories.contains_key(&id) {
            histories.retain(|_, it| start - it.estimate_time < 5 * ESTIMATE_LIFETIME);
        }
        let history = histories.entry(id).or_insert(ReplicaHistory {
            call_time: None,
            estimate: Duration::ZERO,
            estimate_time: start,
        });
        (history.call_time).take_if(|time| start - *time >= RETRY_INTERVAL);
        history.call_time.get_or_insert(start);
        TimedCall {
            latencies: self,
            id,
            start,
            is_answered: false,
        }
    }
}

impl Drop for TimedCall<'_> {
    fn drop(&mut self) {
        let mut histories = self.latencies.0.lock();
        let Some(history) = histories.get_mut(&self.id) else {
            return;
        };
        let (estimate, mut sample) = (history.get_estimate(), self.start.elapsed());
        if self.is_answered {
            history.call_time = None;
        } else {
            sample = sample.max(estimate);
        }
        let sample = sample.min(SILENCE_TIMEOUT);
        history.estimate = estimate.mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
        history.estimate_time = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_replica_is_silent_until_it_answers_or_is_due_for_a_retry() {
        let latencies = ReplicaLatencies::default();
        let list_silent = || [1, 2].map(|id| latencies.compute_rank(id, false).0);
        for _ in 0..2 {
            assert_eq!(list_silent(), [false, false]);
            drop(latencies.start_call(1));
            let mut call = latencies.start_call(2);
            sleep(SILENCE_TIMEOUT).await;
            drop(latencies.start_call(1));
            assert_eq!(list_silent(), [true, true]);
            call.is_answered = true;
            drop(call);
            assert_eq!(list_silent(), [true, false]);
            sleep(RETRY_INTERVAL - SILENCE_TIMEOUT).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_in_the_zone_is_asked_first_unless_it_is_slow() {
        for (local_ms, expected_range) in [(2, 95..=100), (10, 1..=10)] {
            let (latencies, mut local_count) = (ReplicaLatencies::default(), 0);
            for _ in 0..100 {
                let is_local = latencies.compute_rank(1, false) <= latencies.compute_rank(2, true);
                let mut call = latencies.start_call(if is_local { 1 } else { 2 });
                sleep(Duration::from_millis(if is_local { local_ms } else { 3 })).await;
                call.is_answered = true;
                drop(call);
                local_count += u32::from(is_local);
                sleep(Duration::from_millis(200)).await;
            }
            assert!(expected_range.contains(&local_count), "{local_count}");
        }
    }
}

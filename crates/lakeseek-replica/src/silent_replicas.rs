//! Remembers the replicas that have left a probe unanswered, so that others are asked first.

use std::collections::HashMap;
use std::time::Duration;

use lakeseek_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A replica is silent once it has answered no probe for this long after one was sent.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(20);
/// After this long, it gets its usual turn again. The probe's hedge hides that.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// For each replica, when the oldest unanswered probe was sent.
#[derive(Default)]
pub(crate) struct SilentReplicas(Mutex<HashMap<NodeId, Instant>>);

impl SilentReplicas {
    pub fn is_silent(&self, id: NodeId) -> bool {
        let silence = self.0.lock().get(&id).map(Instant::elapsed);
        silence.is_some_and(|silence| (SILENCE_TIMEOUT..RETRY_INTERVAL).contains(&silence))
    }

    pub fn record_call(&self, id: NodeId) {
        let (now, mut call_times) = (Instant::now(), self.0.lock());
        if call_times
            .get(&id)
            .is_none_or(|time| now - *time >= RETRY_INTERVAL)
        {
            call_times.retain(|_, time| now - *time < RETRY_INTERVAL);
            call_times.insert(id, now);
        }
    }

    pub fn record_answer(&self, id: NodeId) {
        self.0.lock().remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_replica_is_silent_until_it_answers_or_is_due_for_a_retry() {
        let replicas = SilentReplicas::default();
        let list_silent = || [1, 2].map(|id| replicas.is_silent(id));
        for _ in 0..2 {
            assert_eq!(list_silent(), [false, false]);
            replicas.record_call(1);
            replicas.record_call(2);
            sleep(SILENCE_TIMEOUT).await;
            replicas.record_call(1);
            assert_eq!(list_silent(), [true, true]);
            replicas.record_answer(2);
            assert_eq!(list_silent(), [true, false]);
            sleep(RETRY_INTERVAL - SILENCE_TIMEOUT).await;
        }
    }
}

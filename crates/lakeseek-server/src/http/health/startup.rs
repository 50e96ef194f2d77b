//! The phases between the start of a node and its readiness, while its peers have traffic.
//!
//! A process without store connections and read statistics would answer its first lookups late. And
//! whoever restarts nodes in turn stops the next one as soon as this one is ready, so by then this one
//! must carry its share. In an idle cluster, neither matters.

use std::time::Duration;

use lakeseek_types::outliers::OutcomeCounts;
use tokio::time::Instant;

/// With fewer lookups in an interval, the peers together count as idle.
const MIN_PEER_LOOKUP_COUNT: u64 = 20;
const WARMUP_DURATION: Duration = Duration::from_millis(1_000);
/// Covers the clients' slow start, and the time in which they notice that it can begin.
const RETURN_DURATION: Duration = Duration::from_millis(2_200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::http) enum StartupPhase {
    /// The peers have not reported yet.
    #[default]
    Unknown,
    Loading,
    /// The node runs copies of its peers' lookups.
    Warming,
    /// The project's clients use the node, but `/ready` still fails.
    Returning,
    Finished,
}

impl StartupPhase {
    /// Returns the phase that follows this one, which began at `start`.
    pub(super) fn compute_next(
        self,
        start: Instant,
        is_loaded: bool,
        peer_counts: OutcomeCounts,
    ) -> Self {
        let is_idle = peer_counts.lookup_count < MIN_PEER_LOOKUP_COUNT;
        match self {
            Self::Unknown if is_idle => Self::Finished,
            Self::Loading if is_loaded && is_idle => Self::Finished,
            Self::Loading if is_loaded => Self::Warming,
            Self::Unknown => Self::Loading,
            Self::Warming if start.elapsed() >= WARMUP_DURATION => Self::Returning,
            Self::Returning if start.elapsed() >= RETURN_DURATION => Self::Finished,
            phase => phase,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::StartupPhase::*;
    use super::*;

    /// Returns the phases, and the interval in which each begins. The node loads for 3 intervals.
    async fn list_phases(count_lookups: impl Fn(u32) -> u64) -> Vec<(StartupPhase, u32)> {
        let (mut phases, mut phase, mut start) = (Vec::new(), Unknown, Instant::now());
        for interval in 0..100 {
            let counts = OutcomeCounts {
                lookup_count: count_lookups(interval),
                miss_count: 0,
            };
            let next = phase.compute_next(start, interval >= 3, counts);
            if next != phase {
                (phase, start) = (next, Instant::now());
                phases.push((phase, interval));
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        phases
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_warms_up_only_while_its_peers_have_traffic() {
        let expected = [(Loading, 0), (Warming, 3), (Returning, 8), (Finished, 19)];
        assert_eq!(list_phases(|_| 100).await, expected);
        assert_eq!(list_phases(|_| 5).await, [(Finished, 0)]);
        let until_loaded = |interval| 100 * u64::from(interval < 2);
        assert_eq!(
            list_phases(until_loaded).await,
            [(Loading, 0), (Finished, 3)]
        );
    }
}

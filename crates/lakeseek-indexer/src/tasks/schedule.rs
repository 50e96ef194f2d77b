//! How long the requests of a step may take on nodes that serve lookups, and when one is a straggler.
//!
//! The slowest request ends a step, so a faster one gains nothing and only delays lookups. All get the
//! same deadline. See `journal/design/background-transfers.md`.

use std::time::Duration;

use parking_lot::Mutex;

use crate::tasks::workers::Capacity;

/// A node transfers `REFERENCE_BYTES` in `REFERENCE_DURATION`. A commit waits for one and a half steps
/// on average, so commits of such files become readable within 30 s.
const REFERENCE_BYTES: f64 = 450e6;
const REFERENCE_DURATION: Duration = Duration::from_secs(11);
/// Below 1, a backlog raises the rate, so steps keep up with any rate of commits.
const DURATION_EXPONENT: f64 = 0.75;
/// A commit can wait for two steps, and must still be served within 3 minutes.
const MAX_DURATION: Duration = Duration::from_secs(60);
/// After an outage or a change of leader, scans end at this lag, which leaves time to publish.
const MAX_LAG: Duration = Duration::from_secs(160);
/// Faster scans would make most lookups late, and could no longer keep the commits fresh.
const OVERDUE_DURATION: Duration = Duration::from_secs(20);
/// Scans end this long before the served snapshot may expire, because lookups of its deleted files
/// wait for the step. It covers the publication, and the interval between two expiries.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);
/// Between these base loads of the cluster, as when a zone is lost, durations grow by `MAX_STRETCH`.
const BUSY_SHARES: [f64; 2] = [0.68, 0.83];
const MAX_STRETCH: f64 = 4.0;
/// A straggler has run for this multiple of its expected duration, plus the margin.
const STRAGGLER_FACTOR: f64 = 1.25;
const STRAGGLER_MARGIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    /// Freshness depends on the step. Its oldest commit has waited for at most `lag`, and the table
    /// keeps replaced files for `retention`.
    Commit { lag: Duration, retention: Duration },
    /// No commit waits for the step, so only spare CPU time raises its rate above the reference.
    /// A request must still end between two purges.
    Backfill { max_request_duration: Duration },
}

/// The bytes that some requests transfer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Workload {
    pub total_bytes: u64,
    pub max_request_bytes: u64,
}

impl FromIterator<u64> for Workload {
    fn from_iter<I: IntoIterator<Item = u64>>(sizes: I) -> Self {
        sizes.into_iter().fold(Self::default(), |sum, size| Self {
            total_bytes: sum.total_bytes.saturating_add(size),
            max_request_bytes: sum.max_request_bytes.max(size),
        })
    }
}

/// Shared by the requests of one step, or of one round of its merges.
pub(crate) struct Schedule {
    duration: Duration,
    /// What each slot transfers within `duration`.
    slot_bytes: f64,
    urgency: Urgency,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    started_cost_bytes: u64,
    completed_cost_bytes: u64,
    /// Each is the maximum among the completed requests.
    max_cost_bytes: u64,
    max_duration: Duration,
}

impl Schedule {
    pub fn new(workload: Workload, capacity: Capacity, urgency: Urgency) -> Self {
        let total_bytes = workload.total_bytes as f64;
        let node_bytes = total_bytes / capacity.worker_count as f64;
        let size_ratio = node_bytes.max(workload.max_request_bytes as f64) / REFERENCE_BYTES;
        let [low_share, high_share] = BUSY_SHARES;
        let excess = (capacity.base_load_share - low_share) / (high_share - low_share);
        let unit = REFERENCE_DURATION.mul_f64(MAX_STRETCH.powf(excess.clamp(0.0, 1.0)));
        let duration = unit.mul_f64(size_ratio.powf(DURATION_EXPONENT));
        Self {
            duration: match urgency {
                Urgency::Commit { lag, retention } => duration
                    .min((MAX_LAG.saturating_sub(lag)).clamp(OVERDUE_DURATION, MAX_DURATION))
                    .min(retention.saturating_sub(lag).saturating_sub(EXPIRY_MARGIN)),
                Urgency::Backfill { .. } => duration.max(unit.mul_f64(size_ratio)),
            },
            slot_bytes: (total_bytes / capacity.slot_count as f64).max(1.0),
            urgency,
            progress: Mutex::default(),
        }
    }

    /// Returns the time for a request that transfers `byte_count` bytes.
    pub fn compute_duration(&self, byte_count: u64) -> Duration {
        let slot_share = (byte_count as f64 / self.slot_bytes).min(1.0);
        let duration = self.duration.mul_f64(slot_share);
        match self.urgency {
            Urgency::Commit { .. } => duration,
            Urgency::Backfill {
                max_request_duration,
            } => duration.min(max_request_duration),
        }
    }

    pub fn record_start(&self, cost_bytes: u64) {
        let progress = &mut *self.progress.lock();
        progress.started_cost_bytes = progress.started_cost_bytes.saturating_add(cost_bytes);
    }

    pub fn record_completion(&self, cost_bytes: u64, duration: Duration) {
        let progress = &mut *self.progress.lock();
        progress.completed_cost_bytes = progress.completed_cost_bytes.saturating_add(cost_bytes);
        progress.max_cost_bytes = progress.max_cost_bytes.max(cost_bytes);
        progress.max_duration = progress.max_duration.max(duration);
    }

    /// Returns whether an attempt that cannot be faster than `min_duration` is slow after `elapsed`.
    /// None is until half of the work is done, so that a slow cluster does not repeat all of it.
    pub fn is_straggler(&self, cost_bytes: u64, min_duration: Duration, elapsed: Duration) -> bool {
        let progress = self.progress.lock();
        let cost_ratio = cost_bytes as f64 / progress.max_cost_bytes.max(1) as f64;
        let expected_seconds = (progress.max_duration.as_secs_f64() * cost_ratio.max(1.0))
            .max(min_duration.as_secs_f64());
        progress.completed_cost_bytes >= progress.started_cost_bytes.div_ceil(2)
            && elapsed.saturating_sub(STRAGGLER_MARGIN).as_secs_f64()
                > STRAGGLER_FACTOR * expected_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE_BYTES: u64 = 450_000_000;
    const COMMIT: Urgency = build_commit(0);
    const BACKFILL: Urgency = Urgency::Backfill {
        max_request_duration: Duration::from_secs(20),
    };

    const fn build_commit(lag_seconds: u64) -> Urgency {
        build_expiring_commit(lag_seconds, u64::MAX)
    }

    const fn build_expiring_commit(lag_seconds: u64, retention_seconds: u64) -> Urgency {
        Urgency::Commit {
            lag: Duration::from_secs(lag_seconds),
            retention: Duration::from_secs(retention_seconds),
        }
    }

    fn build_schedule(node_bytes: u64, base_load_share: f64, urgency: Urgency) -> Schedule {
        let workload = Workload {
            total_bytes: 24 * node_bytes,
            max_request_bytes: node_bytes.min(FILE_BYTES),
        };
        let capacity = Capacity {
            worker_count: 24,
            slot_count: 120,
            base_load_share,
        };
        Schedule::new(workload, capacity, urgency)
    }

    #[test]
    fn durations_follow_the_backlog_and_the_load() {
        for (node_bytes, base_load_share, urgency, expected_seconds) in [
            (3_000_000, 0.5, COMMIT, 0.3),
            (FILE_BYTES, 0.5, COMMIT, 11.0),
            (FILE_BYTES, 0.9, COMMIT, 44.0),
            (100 * FILE_BYTES, 0.9, COMMIT, 60.0),
            (100 * FILE_BYTES, 0.9, build_commit(130), 30.0),
            (100 * FILE_BYTES, 0.9, build_commit(1_000), 20.0),
            (100 * FILE_BYTES, 0.5, BACKFILL, 1_100.0),
        ] {
            let duration = build_schedule(node_bytes, base_load_share, urgency).duration;
            assert!((duration.as_secs_f64() - expected_seconds).abs() < 0.1);
        }
        // Each slot runs 20 files in turn.
        let schedule = build_schedule(100 * FILE_BYTES, 0.5, COMMIT);
        assert_eq!(schedule.compute_duration(FILE_BYTES).as_secs(), 3);
        let schedule = build_schedule(100 * FILE_BYTES, 0.5, BACKFILL);
        assert_eq!(schedule.compute_duration(FILE_BYTES).as_secs(), 20);
    }

    #[test]
    fn scans_end_before_the_served_snapshot_expires() {
        for (lag_seconds, retention_seconds, expected_seconds) in
            [(5, 10, 0), (5, 30, 5), (5, 120, 44), (70, 120, 30)]
        {
            let urgency = build_expiring_commit(lag_seconds, retention_seconds);
            let duration = build_schedule(FILE_BYTES, 0.9, urgency).compute_duration(FILE_BYTES);
            assert_eq!(duration.as_secs(), expected_seconds);
        }
    }

    #[test]
    fn steps_converge_at_any_rate_of_commits() {
        for (node_bytes_per_second, max_step_seconds) in [(21e6, 16.0), (32e6, 19.0), (4e8, 64.0)] {
            let mut step_seconds = 150.0;
            for _ in 0..8 {
                let node_bytes = FILE_BYTES.max((node_bytes_per_second * step_seconds) as u64);
                let schedule = build_schedule(node_bytes, 0.5, COMMIT);
                step_seconds = 4.0 + schedule.duration.as_secs_f64();
            }
            assert!(step_seconds <= max_step_seconds, "{step_seconds}");
        }
    }

    #[test]
    fn a_straggler_is_slower_than_its_peers_and_its_own_pace() {
        let schedule = build_schedule(FILE_BYTES, 0.5, COMMIT);
        let is_straggler = |cost_bytes, min_seconds, seconds| {
            let [min_duration, elapsed] = [min_seconds, seconds].map(Duration::from_secs);
            schedule.is_straggler(cost_bytes, min_duration, elapsed)
        };
        (0..4).for_each(|_| schedule.record_start(100));
        schedule.record_completion(100, Duration::from_secs(4));
        assert!(!is_straggler(100, 0, 1_000));
        schedule.record_completion(100, Duration::from_secs(3));
        assert!(is_straggler(100, 0, 8));
        assert!(!is_straggler(100, 0, 6) && !is_straggler(200, 0, 8) && !is_straggler(100, 11, 8));
    }
}

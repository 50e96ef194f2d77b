//! How long the requests of a step may take on nodes that serve lookups, and when each must start.
//!
//! The step has one duration, which sets the rate of every node. A node runs its requests in turn, so
//! that it takes as many as its speed allows. See `journal/design/step-scheduling.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::tasks::progress::Progress;
use crate::tasks::workers::Capacity;

/// A node transfers `REFERENCE_BYTES` in `REFERENCE_DURATION`. A commit waits for one and a half steps
/// on average, so commits of such files become readable within 30 s.
const REFERENCE_BYTES: f64 = 450e6;
const REFERENCE_DURATION: Duration = Duration::from_secs(11);
/// Below 1, a backlog raises the rate, so steps keep up with any rate of commits.
const DURATION_EXPONENT: f64 = 0.75;
/// A commit can wait for two steps, and must still be served within 3 minutes.
const MAX_DURATION: Duration = Duration::from_secs(60);
/// A busy cluster stretches a commit's step to at most this. Steps overlap, so under steady commits a
/// longer one has more files, and no lower rate.
const MAX_STRETCHED_DURATION: Duration = Duration::from_secs(45);
/// After an outage or a change of leader, scans end at this lag. That leaves 20 s to publish within
/// 2 minutes, and another minute for nodes that grant a lower rate.
const MAX_LAG: Duration = Duration::from_secs(100);
/// A lag removes the stretch of a busy cluster, and raises the rate by at most this factor beyond that.
/// Each node's budget decides how much of that rate it grants.
const MAX_SPEEDUP: f64 = 1.5;
/// Scans end this long before the served snapshot may expire, because lookups of its deleted files
/// wait for the step. It covers the publication, and the interval between two expiries.
const EXPIRY_MARGIN: Duration = Duration::from_secs(20);
/// Between these base loads of the cluster, as when a zone is lost, durations grow by `MAX_STRETCH`.
const BUSY_SHARES: [f64; 2] = [0.68, 0.83];
const MAX_STRETCH: f64 = 4.0;
/// A request waits this share of its duration longer for an idle worker, because the preceding
/// requests also have first and last reads.
const START_SLACK_SHARE: f64 = 0.25;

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
    total_bytes: f64,
    /// What the requests that run in turn transfer within `duration`.
    slot_bytes: f64,
    slot_count: f64,
    urgency: Urgency,
    pub started_at: Instant,
    pub progress: Mutex<Progress>,
    /// Locked by the request that gets the next idle worker.
    pub queue: tokio::sync::Mutex<()>,
    pub worker_released: Notify,
}

impl Schedule {
    pub fn new(workload: Workload, capacity: Capacity, urgency: Urgency) -> Self {
        let total_bytes = workload.total_bytes as f64;
        let node_bytes = total_bytes / capacity.worker_count as f64;
        let size_ratio = node_bytes.max(workload.max_request_bytes as f64) / REFERENCE_BYTES;
        let [low_share, high_share] = BUSY_SHARES;
        let excess = (capacity.base_load_share - low_share) / (high_share - low_share);
        let unit = REFERENCE_DURATION.mul_f64(MAX_STRETCH.powf(excess.clamp(0.0, 1.0)));
        let scale = size_ratio.powf(DURATION_EXPONENT);
        let duration = unit.mul_f64(scale);
        let (duration, slot_count) = match urgency {
            Urgency::Commit { lag, retention } => {
                let max_lag = MAX_LAG.min(retention.saturating_sub(EXPIRY_MARGIN));
                let min_duration = REFERENCE_DURATION.mul_f64(scale).min(MAX_DURATION);
                let duration = (max_lag.saturating_sub(lag))
                    .min(duration.min(MAX_STRETCHED_DURATION.max(min_duration)))
                    .max(min_duration.div_f64(MAX_SPEEDUP));
                (duration, capacity.commit_slot_count)
            }
            Urgency::Backfill { .. } => {
                (duration.max(unit.mul_f64(size_ratio)), capacity.slot_count)
            }
        };
        Self {
            duration,
            total_bytes,
            slot_bytes: (total_bytes / slot_count as f64).max(1.0),
            slot_count: slot_count as f64,
            urgency,
            started_at: Instant::now(),
            progress: Mutex::default(),
            queue: tokio::sync::Mutex::default(),
            worker_released: Notify::new(),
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

    /// Returns when a request of `byte_count` bytes stops waiting for an idle worker, and runs beside
    /// another. `started_bytes` precede it. The requests of a backfill do not wait, because nothing
    /// limits their rate on an idle machine, and a purge must not wait for a slow file.
    pub fn compute_latest_start(&self, started_bytes: u64, byte_count: u64) -> Option<Instant> {
        let request_duration = self.compute_duration(byte_count);
        let started_share = (started_bytes as f64 / self.total_bytes.max(1.0)).min(1.0);
        let start_time = (self.duration.mul_f64(started_share))
            .min(self.duration.saturating_sub(request_duration));
        let slack = request_duration.mul_f64(START_SLACK_SHARE);
        matches!(self.urgency, Urgency::Commit { .. }).then(|| self.started_at + start_time + slack)
    }

    /// Returns how many times longer than usual such a request may take without ending last.
    pub fn compute_max_slowdown(&self, started_bytes: u64, byte_count: u64) -> f64 {
        let queued_bytes = (self.total_bytes - started_bytes as f64).max(0.0);
        1.0 + queued_bytes / self.slot_count / byte_count.max(1) as f64
    }

    /// Returns whether all requests have started, and only late ones run, on at most half of the slots.
    /// The requests of another step then delay few of them.
    pub fn is_in_tail(&self) -> bool {
        let progress = self.progress.lock();
        let running_count: usize = progress.running_counts.values().sum();
        let is_late = self.started_at.elapsed() >= self.duration;
        progress.started_transfer_bytes as f64 >= self.total_bytes
            && (running_count == 0
                || is_late && running_count as f64 <= (self.slot_count / 2.0).ceil())
    }

    pub fn describe_progress(&self) -> String {
        format!(
            "planned for {:.1?}, {}",
            self.duration,
            self.progress.lock()
        )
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
            commit_slot_count: 24,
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
            (4 * FILE_BYTES, 0.9, COMMIT, 45.0),
            (100 * FILE_BYTES, 0.9, COMMIT, 60.0),
            (100 * FILE_BYTES, 0.9, build_commit(50), 50.0),
            (100 * FILE_BYTES, 0.9, build_commit(1_000), 40.0),
            (100 * FILE_BYTES, 0.5, BACKFILL, 1_100.0),
        ] {
            let duration = build_schedule(node_bytes, base_load_share, urgency).duration;
            assert!((duration.as_secs_f64() - expected_seconds).abs() < 0.1);
        }
        // Each node runs 100 files in turn, or 20 in each slot of a backfill.
        let schedule = build_schedule(100 * FILE_BYTES, 0.5, COMMIT);
        assert_eq!(schedule.compute_duration(FILE_BYTES).as_millis(), 600);
        let schedule = build_schedule(100 * FILE_BYTES, 0.5, BACKFILL);
        assert_eq!(schedule.compute_duration(FILE_BYTES).as_secs(), 20);
    }

    #[test]
    fn an_expiry_shortens_scans_without_a_burst() {
        for (lag_seconds, retention_seconds, expected_seconds) in
            [(5, 10, 7), (110, 120, 7), (5, 120, 44), (25, 70, 25)]
        {
            let urgency = build_expiring_commit(lag_seconds, retention_seconds);
            let duration = build_schedule(FILE_BYTES, 0.9, urgency).compute_duration(FILE_BYTES);
            assert_eq!(duration.as_secs(), expected_seconds);
        }
    }

    /// A commit can just miss one step, and then waits for the next, its tail and its publication.
    #[test]
    fn overlapping_steps_of_a_busy_cluster_serve_commits_within_two_minutes() {
        let (node_bytes_per_second, tail_seconds, mut step_seconds) = (31e6, 20.0, 11.0);
        for _ in 0..20 {
            let node_bytes = (node_bytes_per_second * step_seconds) as u64;
            let schedule = build_schedule(node_bytes, 0.9, build_commit(step_seconds as u64));
            step_seconds = schedule.duration.as_secs_f64();
            assert!(2.0 * step_seconds + tail_seconds <= 120.0, "{step_seconds}");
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
}

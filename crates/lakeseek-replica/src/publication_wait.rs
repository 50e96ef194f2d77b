//! Decides how long the leader waits for replicas before it publishes a version.
//!
//! A version that no replica of a shard has loaded turns that shard's lookups into probes of the
//! index store, which then compete with the loading. So the leader waits for as long as a replica
//! that has the active version is advancing, and an overload makes answers stale. It does not wait
//! for a replica that is dead, reloading or stuck, because erasures would wait too.

use std::time::Duration;

use lakeseek_types::Shard;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Exceeds the longest delay between the retries of a throttled read.
const BASE_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A low estimate of the rate at which a node merges deltas, during which it completes no read.
const LOADED_BYTES_PER_SECOND: u64 = 5 << 20;
/// Reads can succeed in a load that fails every time. The wait therefore also ends after this many
/// stall timeouts without a newly loaded shard.
const MAX_STALL_COUNT: u32 = 10;
/// A node that has not reported for this long counts as dead.
const REPORT_LIFETIME: Duration = Duration::from_secs(6);
/// The least time that other replicas get after every shard is loaded somewhere.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);

/// The version to load, as far as it determines the wait.
#[derive(Clone, Copy)]
pub struct VersionSize {
    pub shard_bits: u8,
    pub delta_bytes: u64,
}

impl VersionSize {
    pub(crate) fn estimate_load_time(self) -> Duration {
        Duration::from_secs(self.delta_bytes / LOADED_BYTES_PER_SECOND)
    }
}

/// One node's progress with the new version.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LoadReport {
    /// The indexes of the new version's shards that the node has loaded.
    pub loaded_shards: Vec<u32>,
    /// The shards that the node serves at the active version, and is still loading.
    pub loading_shards: Vec<Shard>,
    /// Counts the node's successful reads of deltas.
    pub read_count: u64,
    /// Whether `loaded_shards` are all of the node's shards.
    pub is_complete: bool,
}

impl LoadReport {
    pub fn from_completion(loaded_shards: Vec<u32>) -> Self {
        Self {
            loaded_shards,
            is_complete: true,
            ..Self::default()
        }
    }
}

enum NodeLoad {
    Unreported,
    Loading {
        report: LoadReport,
        reported_at: Instant,
        advanced_at: Instant,
    },
    Loaded,
    /// Its request has failed. A later report can still show progress.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Publish,
    /// Decide again at this time, or after the next event.
    WaitUntil(Instant),
}

pub(crate) struct PublicationWait {
    size: VersionSize,
    started_at: Instant,
    min_deadline: Instant,
    nodes: Vec<NodeLoad>,
    /// By shard index, whether any node has loaded the shard.
    is_shard_loaded: Vec<bool>,
    unloaded_count: usize,
    /// When `unloaded_count` last decreased.
    last_loaded_at: Instant,
}

impl PublicationWait {
    /// A node that neither fails nor completes is awaited for `min_timeout`, whatever its progress.
    pub fn new(size: VersionSize, node_count: usize, min_timeout: Duration, now: Instant) -> Self {
        Self {
            size,
            started_at: now,
            min_deadline: now + min_timeout,
            nodes: (0..node_count).map(|_| NodeLoad::Unreported).collect(),
            is_shard_loaded: vec![false; 1 << size.shard_bits],
            unloaded_count: 1 << size.shard_bits,
            last_loaded_at: now,
        }
    }

    pub fn count_unloaded_shards(&self) -> usize {
        self.unloaded_count
    }

    pub fn is_node_loaded(&self, node_index: usize) -> bool {
        matches!(self.nodes[node_index], NodeLoad::Loaded)
    }

    pub fn record_failure(&mut self, node_index: usize) {
        if let node @ NodeLoad::Unreported = &mut self.nodes[node_index] {
            *node = NodeLoad::Failed;
        }
    }

    pub fn record_report(&mut self, node_index: usize, report: LoadReport, now: Instant) {
        self.mark_loaded(&report.loaded_shards, now);
        if report.is_complete {
            self.nodes[node_index] = NodeLoad::Loaded;
        }
        let get_progress = |it: &LoadReport| (it.read_count, it.loaded_shards.len());
        let advanced_at = match &self.nodes[node_index] {
            NodeLoad::Loaded => return,
            NodeLoad::Loading {
                report: previous,
                advanced_at,
                ..
            } if get_progress(previous) == get_progress(&report) => *advanced_at,
            _ => now,
        };
        self.nodes[node_index] = NodeLoad::Loading {
            report,
            reported_at: now,
            advanced_at,
        };
    }

    fn mark_loaded(&mut self, shards: &[u32], now: Instant) {
        for index in shards {
            if let Some(is_loaded @ false) = self.is_shard_loaded.get_mut(*index as usize) {
                *is_loaded = true;
                (self.unloaded_count, self.last_loaded_at) = (self.unloaded_count - 1, now);
            }
        }
    }

    /// Once every shard is loaded somewhere, the other replicas get as long again as that took. One
    /// that needs longer lacks the active version from then on, so it delays no later version.
    pub fn decide(&self, now: Instant) -> Decision {
        let stall_timeout = BASE_STALL_TIMEOUT + self.size.estimate_load_time();
        let last_deadline = self.last_loaded_at
            + match self.unloaded_count {
                0 => (self.last_loaded_at - self.started_at).max(MIN_STRAGGLER_TIMEOUT),
                _ => stall_timeout * MAX_STALL_COUNT,
            };
        let find_deadline = |node: &NodeLoad| match node {
            NodeLoad::Loading {
                report,
                reported_at,
                advanced_at,
            } if report.loading_shards.iter().any(|it| self.is_awaited(*it)) => {
                let deadline = (*advanced_at + stall_timeout).min(*reported_at + REPORT_LIFETIME);
                Some(deadline.max(self.min_deadline))
            }
            NodeLoad::Unreported | NodeLoad::Loading { .. } => Some(self.min_deadline),
            NodeLoad::Loaded | NodeLoad::Failed => None,
        };
        let deadline = self.nodes.iter().filter_map(find_deadline).max();
        match deadline.map(|deadline| deadline.min(last_deadline)) {
            Some(deadline) if deadline > now => Decision::WaitUntil(deadline),
            _ => Decision::Publish,
        }
    }

    /// Returns whether a part of `shard` has no loaded replica, or only stragglers remain.
    fn is_awaited(&self, shard: Shard) -> bool {
        let bits = shard.bits.min(self.size.shard_bits);
        let first_index = Shard::from_hash(shard.index, bits).index as usize;
        let mut parts = self.is_shard_loaded[first_index..]
            .iter()
            .step_by(1 << bits);
        self.unloaded_count == 0 || parts.any(|is_loaded| !is_loaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: VersionSize = VersionSize {
        shard_bits: 1,
        delta_bytes: 0,
    };

    fn create_report(loaded: &[u32], loading: &[u32], read_count: u64) -> LoadReport {
        let create_shard = |index: &u32| Shard::from_hash(*index, SIZE.shard_bits);
        LoadReport {
            loaded_shards: loaded.into(),
            loading_shards: loading.iter().map(create_shard).collect(),
            read_count,
            is_complete: false,
        }
    }

    /// Returns the second of the publication. `get_report` takes a node's index and the second.
    fn simulate_wait(get_report: impl Fn(usize, u64) -> Option<LoadReport>) -> u64 {
        let started_at = Instant::now();
        let mut wait = PublicationWait::new(SIZE, 2, Duration::from_secs(3), started_at);
        let is_published = |second: &u64| {
            let now = started_at + Duration::from_secs(*second);
            for node_index in 0..2 {
                if let Some(report) = get_report(node_index, *second) {
                    wait.record_report(node_index, report, now);
                }
            }
            wait.decide(now) == Decision::Publish
        };
        (1..).find(is_published).unwrap()
    }

    #[test]
    fn the_fastest_replica_of_each_shard_sets_the_wait() {
        let second = simulate_wait(|node_index, second| match (node_index, second) {
            (0, 200..) => Some(create_report(&[0, 1], &[], 200)),
            (0, _) => Some(create_report(&[0], &[1], second)),
            _ => Some(create_report(&[], &[], second)),
        });
        assert_eq!(second, 200);
    }

    #[test]
    fn an_advancing_straggler_gets_as_long_again() {
        let second = simulate_wait(|node_index, second| match (node_index, second) {
            (0, 20..) => Some(create_report(&[0, 1], &[], 20)),
            _ => Some(create_report(&[], &[0, 1], second)),
        });
        assert_eq!(second, 40);
    }

    #[test]
    fn a_shard_without_an_advancing_replica_does_not_block_the_version() {
        let simulate_second_node = |get_report: fn(u64) -> Option<LoadReport>| {
            simulate_wait(|node_index, second| match node_index {
                0 => Some(create_report(&[0], &[], 1)),
                _ => get_report(second),
            })
        };
        let dead = simulate_second_node(|_| None);
        let reloading = simulate_second_node(|second| Some(create_report(&[], &[], second)));
        let other_shard = simulate_second_node(|second| Some(create_report(&[], &[0], second)));
        let dying = simulate_second_node(|it| (it <= 10).then(|| create_report(&[], &[1], it)));
        let stalled = simulate_second_node(|_| Some(create_report(&[], &[1], 7)));
        let looping = simulate_second_node(|second| Some(create_report(&[], &[1], second)));
        assert_eq!(
            [dead, reloading, other_shard, dying, stalled, looping],
            [3, 3, 3, 16, 31, 301]
        );
    }

    #[test]
    fn a_replica_of_a_parent_is_awaited_for_each_child() {
        let second = simulate_wait(|node_index, second| match (node_index, second) {
            (0, 50..) => Some(create_report(&[0, 1], &[], 1)),
            (0, _) => Some(create_report(&[0], &[], 1)),
            (_, 50..) => None,
            _ => Some(LoadReport {
                loading_shards: vec![Shard::from_hash(0, 0)],
                ..create_report(&[], &[], second)
            }),
        });
        assert_eq!(second, 49 + REPORT_LIFETIME.as_secs());
    }
}

//! When a node ejects itself, and when it returns. It does no I/O.
//!
//! Clients balance load by utilization, so an ejection is only for misses that less load does not end.
//! It moves the node's lookups to its peers, and must not make those miss more than it saves.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::outliers::{
    INTERVAL, OutcomeCounts, OutlierDetector, compute_ejection_duration, compute_max_ejected_count,
    has_room_for_ejection, is_busier_than_peers,
};

/// The interval at which a node samples its load.
pub const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Averages over about 1 s. Clients would oscillate on less.
const LOAD_SAMPLE_WEIGHT: f64 = 0.1;
/// Averages over about 2 s, in which one pause counts for little.
const DELAY_SAMPLE_WEIGHT: f64 = 0.05;
const MAX_DELAY_SAMPLE_SHARE: f64 = 0.5;
const USUAL_STOLEN_SHARE: f64 = 0.08;
const STEAL_PENALTY_PERCENT: f64 = 120.0;
/// Less busy time says little about the stolen share.
const MIN_BUSY_PERCENT: f64 = 20.0;
/// A node returns only if its `delay_share` is at most this much above its peers'.
const TOLERATED_DELAY_SHARE: f64 = 0.03;
/// Packet loss counts beyond this share plus this multiple of the peers'.
const TOLERATED_LOSS_SHARE: f64 = 0.005;
const TOLERATED_LOSS_MULTIPLE: f64 = 3.0;
/// A lookup is late if its request or its answer is lost, and the node sees neither. Of the actual
/// loss, `loss_share` has about two thirds.
const MISSES_PER_LOSS: f64 = 3.0;
/// A score is forgotten after this long without lookups to compare, as in an idle cluster.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(5);
/// An ejection that follows the end of another within this time lasts longer.
const PROBATION_PERIOD: Duration = Duration::from_mins(1);
/// The time that clients get to relieve a busy outlier. A load balancer does not.
const BALANCING_PERIOD: Duration = Duration::from_secs(3);
/// With a higher share of misses, an outlier's lookups are better off even on busy peers.
const SEVERE_MISS_SHARE: f64 = 0.5;
/// The peers have room only while most of them miss at most this share themselves.
const HEALTHY_MISS_SHARE: f64 = 0.05;
/// A busy node with less than this multiple of its peers' cost for a lookup has too many lookups. They
/// would overload the peers in turn.
const SLOW_COST_RATIO: f64 = 1.3;
/// A node with few lookups reaches the score with 4 misses, which one slow file or key can cause.
const MIN_EJECTION_MISS_COUNT: u64 = 16;
/// The peers need an ejected node at once if most of them miss over this share. It exceeds
/// `HEALTHY_MISS_SHARE`, so that the state that starts an ejection cannot end it.
const OVERLOAD_MISS_SHARE: f64 = 0.1;
/// Such intervals must outnumber the others by this, because a brief delay of the store causes some.
const OVERLOAD_INTERVAL_COUNT: u32 = 8;
/// If the peers are busier, a node returns after its least time even if it still stalls.
const OVERLOAD_UTILIZATION: f64 = 88.0;

/// Moving averages of how busy a node is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    pub utilization_percent: f64,
    /// The part of that which a hypervisor has taken.
    pub stolen_percent: f64,
    /// How late its timers fire, as a share of the latency target. Unlike the utilization, it shows
    /// stalls while the node is idle.
    pub delay_share: f64,
    /// Of its calls to other nodes, those that lose a packet.
    pub loss_share: f64,
}

impl NodeLoad {
    /// Call it after each [`LOAD_SAMPLE_INTERVAL`].
    pub fn record_sample(&mut self, busy_share: f64, stolen_share: f64, delay_share: f64) {
        let percent = 100.0 * busy_share.min(1.0);
        self.utilization_percent += LOAD_SAMPLE_WEIGHT * (percent - self.utilization_percent);
        self.stolen_percent += DELAY_SAMPLE_WEIGHT * (100.0 * stolen_share - self.stolen_percent);
        let delay_share = delay_share.min(MAX_DELAY_SAMPLE_SHARE);
        self.delay_share += DELAY_SAMPLE_WEIGHT * (delay_share - self.delay_share);
    }

    /// Returns what clients balance. A node that stalls misses more at the same utilization, so stolen
    /// time counts again, as a share of the busy time.
    pub fn compute_reported_percent(&self) -> u16 {
        let stolen_share = self.stolen_percent / self.utilization_percent.max(MIN_BUSY_PERCENT);
        let penalty = STEAL_PENALTY_PERCENT * (stolen_share - USUAL_STOLEN_SHARE).max(0.0);
        (self.utilization_percent + penalty).min(100.0).round() as u16
    }
}

/// What the compared peers have reported.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerSummary {
    /// The serving members of the cluster, this node included.
    pub node_count: usize,
    /// Includes those that have not replied.
    pub peer_count: usize,
    pub ejected_count: usize,
    /// The ejected peers with a lower id, which take precedence if too many are ejected at once.
    pub preceding_ejected_count: usize,
    /// The sums over `report_count` peers that are not ejected.
    pub counts: OutcomeCounts,
    load: NodeLoad,
    report_count: usize,
    healthy_count: usize,
    overloaded_count: usize,
}

impl PeerSummary {
    /// Adds a peer that is not ejected.
    pub fn add_report(&mut self, counts: OutcomeCounts, load: NodeLoad) {
        self.counts = self.counts + counts;
        self.load.utilization_percent += load.utilization_percent;
        self.load.delay_share += load.delay_share;
        self.load.loss_share += load.loss_share;
        self.report_count += 1;
        self.healthy_count += usize::from(counts.get_miss_share() <= HEALTHY_MISS_SHARE);
        self.overloaded_count += usize::from(counts.get_miss_share() > OVERLOAD_MISS_SHARE);
    }

    fn compute_mean(&self, sum: f64) -> f64 {
        sum / self.report_count.max(1) as f64
    }

    /// Returns the mean for one peer.
    pub fn get_lookups_per_second(&self) -> f64 {
        self.compute_mean(self.counts.lookup_count as f64) / INTERVAL.as_secs_f64()
    }

    pub fn get_utilization(&self) -> f64 {
        self.compute_mean(self.load.utilization_percent)
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Serving { probation_end: Option<Duration> },
    Ejected { earliest_end: Duration },
}

impl Default for Phase {
    fn default() -> Self {
        Self::Serving {
            probation_end: None,
        }
    }
}

/// Times are since the start of the node.
#[derive(Default)]
pub struct NodeEjection {
    phase: Phase,
    detector: OutlierDetector,
    /// The ejections that have followed each other.
    ejection_count: u32,
    last_evidence_time: Duration,
    /// When the score was last 0.
    last_healthy_time: Duration,
    /// Moving sums over the intervals since then.
    recent_counts: OutcomeCounts,
    recent_peer_counts: OutcomeCounts,
    /// All misses since then.
    miss_count: u64,
    /// The intervals of this ejection in which most peers were overloaded, less the others.
    overload_count: u32,
}

impl NodeEjection {
    pub fn is_ejected(&self) -> bool {
        matches!(self.phase, Phase::Ejected { .. })
    }

    pub fn get_score(&self) -> f64 {
        self.detector.get_score()
    }

    /// Returns whether the interval with `own_counts` needs the peers' counts. A healthy node's
    /// intervals need none.
    pub fn needs_peers(&self, own_counts: OutcomeCounts, own_load: NodeLoad) -> bool {
        own_counts.has_many_misses()
            || own_load.loss_share > TOLERATED_LOSS_SHARE
            || self.get_score() > 0.0
            || self.is_ejected()
    }

    pub fn record_interval(
        &mut self,
        own_counts: OutcomeCounts,
        own_load: NodeLoad,
        peers: &PeerSummary,
        now: Duration,
    ) {
        let own_counts = add_lost_lookups(own_counts, own_load, peers);
        let has_evidence = own_counts.lookup_count > 0 && peers.counts.lookup_count > 0;
        let is_idle = !has_evidence && now > self.last_evidence_time + EVIDENCE_LIFETIME;
        if has_evidence {
            self.last_evidence_time = now;
        } else if is_idle {
            self.detector = OutlierDetector::default();
        }
        self.detector.record_interval(own_counts, peers.counts);
        self.recent_counts = self.recent_counts.reduce_weight() + own_counts;
        self.recent_peer_counts = self.recent_peer_counts.reduce_weight() + peers.counts;
        self.miss_count += own_counts.miss_count;
        if self.get_score() == 0.0 {
            self.miss_count = 0;
            self.last_healthy_time = now;
            (self.recent_counts, self.recent_peer_counts) = Default::default();
        }
        let max_count = compute_max_ejected_count(peers.peer_count + 1);
        match self.phase {
            Phase::Serving { probation_end }
                if self.detector.is_outlier()
                    && self.miss_count >= MIN_EJECTION_MISS_COUNT
                    && peers.ejected_count < max_count
                    && self.would_ejection_help(own_load, peers, now) =>
            {
                let is_repeated = probation_end.is_some_and(|end| now < end);
                self.ejection_count = if is_repeated {
                    self.ejection_count + 1
                } else {
                    0
                };
                self.overload_count = 0;
                self.phase = Phase::Ejected {
                    earliest_end: now + compute_ejection_duration(self.ejection_count),
                };
            }
            Phase::Ejected { earliest_end } => {
                self.overload_count = match 2 * peers.overloaded_count > peers.report_count {
                    true => (self.overload_count + 1).min(OVERLOAD_INTERVAL_COUNT),
                    false => self.overload_count.saturating_sub(1),
                };
                let is_due = now >= earliest_end
                    && (is_idle
                        || has_spare_cpu(own_load, peers)
                        || peers.get_utilization() > OVERLOAD_UTILIZATION);
                let is_needed = self.overload_count == OVERLOAD_INTERVAL_COUNT;
                if (is_due || is_needed) && self.get_score() == 0.0
                    || peers.preceding_ejected_count >= max_count
                {
                    self.phase = Phase::Serving {
                        probation_end: Some(now + PROBATION_PERIOD),
                    };
                }
            }
            Phase::Serving { .. } => {}
        }
    }

    fn would_ejection_help(&self, own_load: NodeLoad, peers: &PeerSummary, now: Duration) -> bool {
        let (own_percent, peer_percent) = (own_load.utilization_percent, peers.get_utilization());
        let peer_lookup_count = peers.compute_mean(self.recent_peer_counts.lookup_count as f64);
        // A peer's utilization with this node's lookups. It shows a surge before `own_percent` does.
        let expected_percent =
            peer_percent * self.recent_counts.lookup_count as f64 / peer_lookup_count.max(1.0);
        let is_busy = is_busier_than_peers(own_percent.max(expected_percent), peer_percent);
        let is_slow = own_percent > SLOW_COST_RATIO * expected_percent;
        if 2 * peers.healthy_count <= peers.report_count || is_busy && !is_slow {
            return false;
        }
        let has_waited = !is_busy || now >= self.last_healthy_time + BALANCING_PERIOD;
        self.recent_counts.get_miss_share() > SEVERE_MISS_SHARE
            || has_waited && has_room_for_ejection(own_percent, peer_percent, peers.node_count)
    }
}

fn add_lost_lookups(
    counts: OutcomeCounts,
    own_load: NodeLoad,
    peers: &PeerSummary,
) -> OutcomeCounts {
    let peer_share = peers.compute_mean(peers.load.loss_share);
    let tolerated_share = TOLERATED_LOSS_SHARE + TOLERATED_LOSS_MULTIPLE * peer_share;
    let lost_share = MISSES_PER_LOSS * (own_load.loss_share - tolerated_share).max(0.0);
    let lost_count = (lost_share * counts.lookup_count as f64).ceil() as u64;
    OutcomeCounts {
        miss_count: (counts.miss_count + lost_count).min(counts.lookup_count),
        ..counts
    }
}

/// Timely samples do not show whether an ejected node could take its share of the lookups.
fn has_spare_cpu(own_load: NodeLoad, peers: &PeerSummary) -> bool {
    own_load.delay_share <= peers.compute_mean(peers.load.delay_share) + TOLERATED_DELAY_SHARE
        && !is_busier_than_peers(own_load.utilization_percent, peers.get_utilization())
}

#[cfg(test)]
mod tests;

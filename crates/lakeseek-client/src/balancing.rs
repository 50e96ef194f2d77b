//! Moves lookups from a key's first node to one with more spare capacity.
//!
//! The share that moves is continuous in both utilizations, so no threshold makes load oscillate. The
//! nearer the nodes are to saturation, the smaller the difference that moves lookups.
//!
//! `clients/balancing-vectors.json` holds the cases that all three clients must pass, and
//! `journal/design/load-balancing.md` explains the constants.

use std::sync::Arc;

use crate::node::Node;
use crate::random::draw_fraction;

/// What a node's spare capacity is worth: in full on a replica in the zone, less on a substitute, which
/// needs a remote probe, and least in another zone.
pub(crate) const REPLICA_WEIGHT: f64 = 1.0;
pub(crate) const SUBSTITUTE_WEIGHT: f64 = 0.95;
pub(crate) const CROSS_ZONE_WEIGHT: f64 = 0.8;
/// A node of a lower weight counts as at least this busy, because spare capacity beyond that saves no
/// time. So lookups go to substitutes only from 55%, and to other zones from 65%.
pub(crate) const IDLE_UTILIZATION: f64 = 45.0;
/// Spare capacity is the distance to this. At 100, noise would move all lookups of saturated nodes.
const FULL_UTILIZATION: f64 = 115.0;
/// A node keeps all its keys down to this share of another's spare capacity.
const TOLERATED_SPARE_RATIO: f64 = 0.9;
const DIVERSION_GAIN: f64 = 1.5;
/// The remaining lookups keep the node's reported utilization current.
const MAX_DIVERTED_SHARE: f64 = 0.8;

/// A node, and its weight.
pub(crate) type Candidate<'a> = (&'a Arc<Node>, f64);

/// Returns the share of its lookups that a node at `own_percent` gives to one at `other_percent`, whose
/// weight is `weight_ratio` times its own. Callers limit it to `MAX_DIVERTED_SHARE`.
pub(crate) fn compute_diverted_share(
    own_percent: f64,
    other_percent: f64,
    weight_ratio: f64,
) -> f64 {
    let other_spare = match weight_ratio < 1.0 {
        true => weight_ratio * (FULL_UTILIZATION - other_percent.max(IDLE_UTILIZATION)),
        false => FULL_UTILIZATION - other_percent,
    };
    let spare_ratio = (FULL_UTILIZATION - own_percent) / other_spare;
    (DIVERSION_GAIN * (TOLERATED_SPARE_RATIO - spare_ratio)).max(0.0)
}

/// Returns the first of `candidates`, or for a share of the calls the one to which it gives most.
pub(crate) fn select_candidate<'a>(candidates: &[Candidate<'a>]) -> Option<&'a Arc<Node>> {
    let (&(first_node, first_weight), others) = candidates.split_first()?;
    let (mut best_node, mut best_share) = (first_node, 0.0_f64);
    for &(node, weight) in others {
        let (own_percent, other_percent) = (first_node.get_utilization(), node.get_utilization());
        let share = compute_diverted_share(own_percent, other_percent, weight / first_weight);
        if share > best_share {
            (best_node, best_share) = (node, share);
        }
    }
    Some(match draw_fraction() < best_share.min(MAX_DIVERTED_SHARE) {
        true => best_node,
        false => first_node,
    })
}

/// Returns whether a lookup that any node can answer should look for another than `node`.
pub(crate) fn should_skip_node(node: &Node) -> bool {
    let share = compute_diverted_share(node.get_utilization(), 0.0, CROSS_ZONE_WEIGHT);
    draw_fraction() < share.min(MAX_DIVERTED_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(serde::Deserialize)]
    struct Vectors {
        diverted_shares: Vec<(f64, f64, f64, f64)>,
    }

    #[test]
    fn the_diverted_shares_match_the_shared_vectors() {
        let text = include_str!("../../../clients/balancing-vectors.json");
        let vectors: Vectors = serde_json::from_str(text).unwrap();
        for case @ (own_percent, other_percent, weight_ratio, expected) in vectors.diverted_shares {
            let share = compute_diverted_share(own_percent, other_percent, weight_ratio);
            assert!((share - expected).abs() < 1e-3, "{case:?}: {share}");
        }
    }
}

"""Moves lookups from a key's first node to one with more spare capacity."""

import random
from collections.abc import Sequence

from ._node import Node

# crates/lakeseek-client/src/balancing.rs explains these constants.
REPLICA_WEIGHT = 1.0
SUBSTITUTE_WEIGHT = 0.95
CROSS_ZONE_WEIGHT = 0.8
IDLE_UTILIZATION = 45
FULL_UTILIZATION = 115
TOLERATED_SPARE_RATIO = 0.9
DIVERSION_GAIN = 1.5
MAX_DIVERTED_SHARE = 0.8


def compute_diverted_share(own_percent: float, other_percent: float, weight_ratio: float) -> float:
    """Return the share of its lookups that a node gives to one of `weight_ratio` its weight."""
    other_spare = FULL_UTILIZATION - other_percent
    if weight_ratio < 1:
        other_spare = weight_ratio * (FULL_UTILIZATION - max(other_percent, IDLE_UTILIZATION))
    spare_ratio = (FULL_UTILIZATION - own_percent) / other_spare
    return max(DIVERSION_GAIN * (TOLERATED_SPARE_RATIO - spare_ratio), 0)


def select_candidate(candidates: Sequence[tuple[Node, float]]) -> Node:
    """Return the first node, or for a share of the calls the one to which it gives most."""
    (first_node, first_weight), *others = candidates
    best_node, best_share = first_node, 0.0
    for node, weight in others:
        percents = first_node.utilization_percent, node.utilization_percent
        if (share := compute_diverted_share(*percents, weight / first_weight)) > best_share:
            best_node, best_share = node, share
    return best_node if random.random() < min(best_share, MAX_DIVERTED_SHARE) else first_node


def should_skip_node(node: Node) -> bool:
    """Return whether a lookup that any node can answer should look for another than `node`."""
    share = compute_diverted_share(node.utilization_percent, 0, CROSS_ZONE_WEIGHT)
    return random.random() < min(share, MAX_DIVERTED_SHARE)

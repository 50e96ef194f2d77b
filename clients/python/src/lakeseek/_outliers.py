"""Finds a node whose share of late and failed lookups stays far above its peers', and ejects it."""

import math
import random
import time
from dataclasses import dataclass
from typing import Self

# crates/lakeseek-types/src/outliers.rs explains these constants.
INTERVAL_SECONDS = 0.2
EJECTION_SCORE = 4.0
TOLERATED_SHARE = 0.02
TOLERATED_PEER_MULTIPLE = 3.0
MIN_PEER_LOOKUP_COUNT = 10
HISTORY_WEIGHT = 0.95
FIRST_EJECTION_SECONDS = 4
MAX_DOUBLING_COUNT = 3
BUSY_UTILIZATION = 65
BUSY_UTILIZATION_GAP = 5
MAX_PEER_UTILIZATION = 80
MARGINAL_COST_RATIO = 0.65
# crates/lakeseek-client/src/ejection.rs explains these.
LATE_DELAY_RATIO = 1.2
PEER_SAMPLE_SHARE = 0.25


@dataclass(frozen=True, slots=True)
class OutcomeCounts:
    """A miss is a lookup that was late or failed."""

    lookup_count: int = 0
    miss_count: int = 0

    def __add__(self, other: Self) -> "OutcomeCounts":
        return OutcomeCounts(
            self.lookup_count + other.lookup_count, self.miss_count + other.miss_count
        )

    def __sub__(self, other: Self) -> "OutcomeCounts":
        return OutcomeCounts(
            self.lookup_count - other.lookup_count, self.miss_count - other.miss_count
        )


class OutlierDetector:
    """Sums one node's misses beyond the tolerated ones."""

    def __init__(self) -> None:
        self.score = 0.0
        # The counts of an interval that continues.
        self._own_counts = self._peer_counts = OutcomeCounts()
        # Moving sums of the peers' counts.
        self._lookup_sum = self._miss_sum = 0.0

    def record_interval(self, own_counts: OutcomeCounts, peer_counts: OutcomeCounts) -> None:
        own, peers = self._own_counts + own_counts, self._peer_counts + peer_counts
        has_many_misses = own.miss_count > TOLERATED_SHARE * own.lookup_count
        if has_many_misses and peers.lookup_count < MIN_PEER_LOOKUP_COUNT:
            self._own_counts, self._peer_counts = own, peers
            return
        self._lookup_sum = HISTORY_WEIGHT * self._lookup_sum + peers.lookup_count
        self._miss_sum = HISTORY_WEIGHT * self._miss_sum + peers.miss_count
        interval_share = peers.miss_count / max(peers.lookup_count, 1)
        cautious_share = (peers.miss_count + 1) / (peers.lookup_count + 1)
        lasting_share = (self._miss_sum + 1) / (self._lookup_sum + 1)
        peer_share = max(min(lasting_share, cautious_share), interval_share)
        tolerated_share = TOLERATED_SHARE + TOLERATED_PEER_MULTIPLE * peer_share
        excess_count = own.miss_count - tolerated_share * own.lookup_count
        self.score = min(max(self.score + min(max(excess_count, -1), 1), 0), EJECTION_SCORE)
        self._own_counts = self._peer_counts = OutcomeCounts()

    def is_outlier(self) -> bool:
        return self.score >= EJECTION_SCORE

    def needs_peer_lookups(self) -> bool:
        """Return whether several misses wait for a comparison with the peers."""
        return self._own_counts.miss_count > 1


def is_busier_than_peers(own_percent: float, peer_percent: float) -> bool:
    return own_percent > max(BUSY_UTILIZATION, peer_percent + BUSY_UTILIZATION_GAP)


def has_room_for_ejection(own_percent: float, peer_percent: float, node_count: int) -> bool:
    moved_percent = MARGINAL_COST_RATIO * min(own_percent, peer_percent)
    return moved_percent <= (MAX_PEER_UTILIZATION - peer_percent) * (node_count - 1)


def compute_max_ejected_count(node_count: int) -> int:
    return (node_count + 1) // 3


def compute_ejection_seconds(earlier_count: int) -> int:
    return FIRST_EJECTION_SECONDS << min(earlier_count, MAX_DOUBLING_COUNT)


class EjectionState:
    """An ejected node keeps its score, so that its first miss ejects it again, for longer."""

    def __init__(self) -> None:
        self._detector = OutlierDetector()
        self._interval_start = time.monotonic()
        # The second has the client's counts for all nodes at `_interval_start`.
        self._interval_counts = self._start_totals = OutcomeCounts()
        # The ejections since the score was last 0.
        self._ejection_count = 0
        self._ejection_end = -math.inf

    def should_sample_peer(self) -> bool:
        return self._detector.needs_peer_lookups() and random.random() < PEER_SAMPLE_SHARE

    def is_ejected(self) -> bool:
        return time.monotonic() < self._ejection_end

    def add_outcome(self, outcome: OutcomeCounts, totals: OutcomeCounts) -> bool:
        """Return whether `outcome` ends an interval after which the node is an outlier.

        `totals` includes `outcome`.
        """
        self._interval_counts += outcome
        if (now := time.monotonic()) < self._interval_start + INTERVAL_SECONDS:
            return False
        peer_counts = totals - self._start_totals - self._interval_counts
        self._detector.record_interval(self._interval_counts, peer_counts)
        self._interval_start, self._start_totals = now, totals
        self._interval_counts = OutcomeCounts()
        if self._detector.score == 0:
            self._ejection_count = 0
        return self._detector.is_outlier()

    def begin_ejection(self) -> int:
        """Return the duration of the ejection, in seconds."""
        duration_seconds = compute_ejection_seconds(self._ejection_count)
        self._ejection_count += 1
        self._ejection_end = time.monotonic() + duration_seconds
        return duration_seconds

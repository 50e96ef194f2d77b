"""Limits the requests in flight to a node that is shedding load."""

import math
import time

# crates/lakeseek-client/src/window.rs explains these constants.
LIFETIME_SECONDS = 1.0
MIN_SIZE = 2.0
GROWTH_PER_ANSWER = 0.1
MAX_SIZE_PER_REQUEST_IN_FLIGHT = 1.25


class SendWindow:
    def __init__(self) -> None:
        self._size = math.inf
        self._expiry_time = -math.inf
        # A load balancer's URL leads to several nodes.
        self._shedding_node_ids: set[str | None] = set()

    def get_size(self) -> float:
        """Return infinity if there is no limit."""
        return self._size if time.monotonic() < self._expiry_time else math.inf

    def record_refusal(self, node_id: str | None, in_flight_count: int) -> None:
        if self.get_size() == math.inf:
            self._shedding_node_ids.clear()
        self._shedding_node_ids.add(node_id)
        max_size = MIN_SIZE + MAX_SIZE_PER_REQUEST_IN_FLIGHT * in_flight_count
        self._size = max(min(self.get_size() - 1, max_size), MIN_SIZE)
        self._expiry_time = time.monotonic() + LIFETIME_SECONDS

    def record_answer(self, node_id: str | None) -> None:
        """An answer from a node that has shed nothing lifts the window."""
        if node_id not in self._shedding_node_ids:
            self._expiry_time = -math.inf
        self._size += GROWTH_PER_ANSWER

"""One URL, its connection limit, and what the client has observed about it."""

import asyncio
import math
import random
import time
from contextlib import suppress
from typing import Any

from ._errors import UnavailableError
from ._options import mask_credentials
from ._outliers import EjectionState
from ._transport import Request, Response, Transport
from ._window import SendWindow
from ._zone import Zone

# The timeout of a health check, and the least interval after one that failed.
HEALTH_CHECK_SECONDS = 1.0
# A node that joins or returns has to load the versions that it missed, and to open its connections.
SLOW_START_SECONDS = 2.0
# The least interval between the health checks that wait for the end of a lakeseek-node-state.
STATE_CHECK_SECONDS = 0.25
# Above this utilization, the duplicate of a slow lookup would make others slow.
MAX_HEDGE_UTILIZATION = 75
# A connection that has been idle for this long gets a health check, before it would be closed.
KEEPALIVE_SECONDS = 30.0
# After this long without a response, another process may have a discovered node's address.
IDENTITY_LIFETIME_SECONDS = 5.0


def _build_health_request() -> Request:
    return Request("/health", HEALTH_CHECK_SECONDS, needs_token=False)


class Node:
    """`expected_id` is None for a configured URL, which may be a load balancer."""

    def __init__(self, url: str, expected_id: int | None, transport: Transport) -> None:
        self.url = mask_credentials(url)
        self._request_url = url
        self.expected_id = expected_id
        # None unless the serving nodes are in several zones.
        self.zone: Zone | None = None
        self.ejection = EjectionState()
        # A discovered address may belong to another cluster.
        self._is_responsive = expected_id is None
        # Whether the last response had lakeseek-node-state.
        self.is_withdrawn = False
        self.in_flight_count = 0
        self._response_count = 0
        self.utilization_percent = 0
        # Health checks take no permit, so that they do not wait behind slow requests.
        self.connection_permits = asyncio.Semaphore(transport.settings.max_connections_per_node)
        self._next_check_time = 0.0
        self._last_response_time = -math.inf
        self._slow_start_time = -math.inf
        self._transport = transport
        self._window = SendWindow()

    async def send_request(self, request: Request) -> Response:
        """Return a complete response of any status."""
        is_idle = time.monotonic() - self._last_response_time > IDENTITY_LIFETIME_SECONDS
        try:
            if is_idle and self.expected_id is not None and request.needs_token:
                await self._send_to_expected_node(_build_health_request())
            response = await self._send_to_expected_node(request)
        except UnavailableError:
            self._is_responsive = False
            raise
        self._response_count += 1
        if self.zone:
            self.zone.response_count += 1
            self.zone.is_silent = False
        if self.is_withdrawn:
            self.begin_slow_start()
        self.is_withdrawn = "lakeseek-node-state" in response.headers
        node_id = response.headers.get("lakeseek-node-id")
        if response.status == 200:
            self._is_responsive = True
            self._window.record_answer(node_id)
        elif response.headers.get("lakeseek-shedding", "store") != "store":
            self._window.record_refusal(node_id, self.in_flight_count)
        with suppress(KeyError, ValueError):
            self.utilization_percent = min(int(response.headers["lakeseek-utilization"]), 100)
        return response

    async def _send_to_expected_node(self, request: Request) -> Response:
        """Fail if another node answers. Nodes of release 0.2 name themselves only in /health."""
        response = await self._transport.send_request(self._request_url, request)
        node_id = response.headers.get("lakeseek-node-id")
        needs_id = node_id is not None or not request.needs_token
        if self.expected_id is not None and needs_id and node_id != str(self.expected_id):
            raise UnavailableError(f"{self.url} does not lead to node {self.expected_id}")
        self._last_response_time = time.monotonic()
        return response

    def is_shedding(self) -> bool:
        """Return whether the node has shed a request of this client in the last second."""
        return self._window.get_size() < math.inf

    def is_window_full(self) -> bool:
        return self.in_flight_count >= self._window.get_size()

    def close_idle_connections(self) -> None:
        self._transport.close_idle_connections(self._request_url)

    def begin_slow_start(self, delay_seconds: float = 0) -> None:
        """The node gets no lookups for `delay_seconds`, and then its share gradually."""
        self._slow_start_time = max(self._slow_start_time, time.monotonic() + delay_seconds)

    def needs_keepalive(self) -> bool:
        return self.is_available and time.monotonic() - self._last_response_time > KEEPALIVE_SECONDS

    def has_room(self) -> bool:
        """Return whether a duplicate of a slow lookup would find spare capacity."""
        return self.utilization_percent <= MAX_HEDGE_UTILIZATION

    def should_be_avoided(self) -> bool:
        """Return whether a lookup should go elsewhere.

        In a slow start, the share of lookups for which this is false grows with the time.
        """
        if self.is_withdrawn:
            self.start_health_check()
            return True
        share = (time.monotonic() - self._slow_start_time) / SLOW_START_SECONDS
        return (
            random.random() > share or self.is_window_full() or self.ejection.should_sample_peer()
        )

    @property
    def is_local(self) -> bool:
        """Whether the node is in the client's zone."""
        return self.zone is not None and self.zone.is_local

    @property
    def is_zone_responsive(self) -> bool:
        return not (self.zone and self.zone.is_silent)

    @property
    def is_available(self) -> bool:
        return self._is_responsive and self.is_zone_responsive

    def count_responses(self) -> tuple[int, int | None]:
        """Return the responses so far from the node, and from its zone."""
        return self._response_count, self.zone.response_count if self.zone else None

    def detect_silence(self, earlier_counts: tuple[int, int | None]) -> None:
        """Make the node unavailable if it has sent nothing since then, and likewise its zone."""
        if self._response_count == earlier_counts[0]:
            self._is_responsive = False
            if self.zone and self.zone.response_count == earlier_counts[1]:
                self.zone.is_silent = True

    def track_task(self, task: asyncio.Task[Any]) -> None:
        """Count `task` as a request in flight until it ends."""

        def decrement_count(_: object) -> None:
            self.in_flight_count -= 1

        self.in_flight_count += 1
        task.add_done_callback(decrement_count)

    def check_availability(self) -> bool:
        """Return `is_available`, and start a health check if that is false."""
        if not self.is_available:
            self.start_health_check()
        return self.is_available

    def start_health_check(self) -> None:
        """Do nothing while a check is in progress, or soon after a failed one."""
        if time.monotonic() >= self._next_check_time:
            self._next_check_time = time.monotonic() + HEALTH_CHECK_SECONDS
            self._transport.start_task(self._check_health())

    async def _check_health(self) -> None:
        response_count = self._response_count
        try:
            async with asyncio.timeout(HEALTH_CHECK_SECONDS):
                is_healthy = (await self.send_request(_build_health_request())).status < 500
        except UnavailableError:
            is_healthy = False
        except TimeoutError:
            # A node that has answered others meanwhile is only slow, or this process is.
            is_healthy = self._response_count != response_count
        if is_healthy:
            self._is_responsive = True
            self._next_check_time = time.monotonic() + STATE_CHECK_SECONDS * self.is_withdrawn
            return
        self._is_responsive = False
        self.close_idle_connections()
        self.begin_slow_start()

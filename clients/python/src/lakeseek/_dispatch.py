"""Failover, hedging and retries.

A request moves to another node after a connection failure, a 5xx status, or when its node answers
neither a health check nor anything else. A slow request on a responsive node is hedged on
`TIMER_SCHEDULE`. No URL gets the request again before its `Retry-After`.

Further attempts draw on a budget. Those that load can cause never go to a shedding node, and hedges
not to a busy one.
"""

import asyncio
import math
import random
import time
from collections.abc import Sequence
from contextlib import suppress

from ._budget import AttemptKind, RetryBudget
from ._errors import LakeseekError, RefusedError, UnavailableError
from ._node import Node
from ._options import Settings
from ._outliers import (
    LATE_DELAY_RATIO,
    OutcomeCounts,
    compute_max_ejected_count,
    has_room_for_ejection,
    is_busier_than_peers,
)
from ._progress import MIN_TRACKED_BODY_BYTES
from ._results import convert_decoding_errors, decode_json
from ._routing import Router, Topology
from ._transport import TIMEOUT_MARGIN_MS, Request, Response, Transport, parse_refusal

# crates/lakeseek-client/src/attempts.rs and dispatch.rs explain these constants.
TOPOLOGY_REFRESH_SECONDS = 3.0
RESTART_PERIOD_SECONDS = 10.0
RESTART_REFRESH_SECONDS = 0.3
ANSWERS_PER_KEEPALIVE = 50
TIMER_SCHEDULE = [1.0, 1.3, 2.0, 6.0, 18.0, 54.0, math.inf]
HEALTH_CHECK_STAGE, UNRESPONSIVE_STAGE, BUDGETED_HEDGE_STAGE = range(3)
THROTTLED_HEDGE_STAGE = 4
OUTLIER_LATENCY_RATIO = 1.5
TIMER_TOLERANCE_SECONDS = 0.002
LAG_MULTIPLE = 4
MAX_POSTPONEMENT_SECONDS = 0.5
MAX_PENDING_PER_LOAD_BALANCER = 3
IMMEDIATE_ATTEMPT_COUNT = 4
DEFAULT_RETRY_AFTER_SECONDS = 1.0


class Dispatcher:
    """The state that all requests of one client share."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.transport = Transport(settings)
        self.router = Router(self.transport)
        self._next_refresh_time = self._restart_period_end = 0.0
        self._topology_tag: str | None = None
        self._inherited_topology: Topology | None = None
        self.mean_latency_ms = 0.0
        # Since the last refresh.
        self._answer_count = 0
        self.budget = RetryBudget()
        # Of the routed lookups to all nodes.
        self._outcome_counts = OutcomeCounts()

    def inherit_topology(self, parent: "Dispatcher") -> None:
        """Make the first request start from the last topology of `parent`."""
        self._inherited_topology = parent.router.topology or self._inherited_topology

    async def send_request(
        self, request: Request, preferred_nodes: Sequence[Node] = ()
    ) -> Response:
        """Return the first successful response from any node."""
        if self._inherited_topology:
            self.router.apply_topology(self._inherited_topology)
            self._inherited_topology = None
        if self.settings.routing and time.monotonic() >= self._next_refresh_time:
            is_restarting = time.monotonic() < self._restart_period_end
            delay_seconds = RESTART_REFRESH_SECONDS if is_restarting else TOPOLOGY_REFRESH_SECONDS
            self._next_refresh_time = time.monotonic() + delay_seconds
            self.transport.start_task(self._refresh_topology())
        return await AttemptGroup(self, request, preferred_nodes).wait_for_response()

    async def run_attempt(
        self, node: Node, request: Request, send_time: float, is_comparable: bool
    ) -> Response | UnavailableError:
        """Return a complete response of any status, or the connection failure."""
        if (delay_seconds := send_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        late_time = time.monotonic() + LATE_DELAY_RATIO * self.settings.min_hedge_delay_ms / 1000
        timeout_time = time.monotonic() + request.timeout_seconds - TIMEOUT_MARGIN_MS / 1000
        try:
            async with node.connection_permits:
                response = await node.send_request(request)
        except UnavailableError as error:
            if is_comparable:
                self._record_outcome(node, is_miss=True)
            return error
        except asyncio.CancelledError:
            if is_comparable and time.monotonic() > late_time:
                self._record_outcome(node, is_miss=True)
            raise
        has_early_timeout = timeout_time <= time.monotonic() < late_time
        if is_comparable and not _is_excluded(response, has_early_timeout):
            self._record_outcome(node, response.status != 200 or time.monotonic() > late_time)
        if response.status != 200:
            return response
        latency_ms = (time.monotonic() - send_time) * 1000
        self.mean_latency_ms += (latency_ms - self.mean_latency_ms) / 16
        self._answer_count += 1
        self.budget.record_answer()
        return response

    def _record_outcome(self, node: Node, is_miss: bool) -> None:
        """Count a lookup, and eject `node` if it is an outlier then."""
        if node.ejection.is_ejected():
            return
        outcome = OutcomeCounts(1, int(is_miss))
        self._outcome_counts += outcome
        is_outlier = node.ejection.add_outcome(outcome, self._outcome_counts)
        if is_outlier and _would_ejection_help(node, self.router.serving_nodes):
            node.begin_slow_start(node.ejection.begin_ejection())

    def get_hedge_delay_seconds(self) -> float:
        adaptive_delay_ms = min(1.5 * self.mean_latency_ms, self.settings.timeout_ms / 10)
        return max(adaptive_delay_ms, self.settings.min_hedge_delay_ms) / 1000

    async def close(self) -> None:
        await self.transport.close()

    async def _refresh_topology(self) -> None:
        idle_nodes = [node for node in self.router.serving_nodes if node.needs_keepalive()]
        for node in idle_nodes[: 1 + self._answer_count // ANSWERS_PER_KEEPALIVE]:
            node.start_health_check()
        self._answer_count = 0
        # After a failure, the previous topology stays in use.
        with suppress(LakeseekError):
            request = Request(
                "/v1/topology", TOPOLOGY_REFRESH_SECONDS, known_tag=self._topology_tag
            )
            # The configured URLs define the cluster.
            response = await self.send_request(request, self.router.list_seed_nodes())
            if response.status == 200:
                node_count = len(self.router.serving_nodes)
                with convert_decoding_errors(response):
                    self.router.apply_topology(decode_json(response))
                self._topology_tag = response.headers.get("etag")
                if len(self.router.serving_nodes) < node_count:
                    self._restart_period_end = time.monotonic() + RESTART_PERIOD_SECONDS
                    self._next_refresh_time = time.monotonic() + RESTART_REFRESH_SECONDS


def _would_ejection_help(node: Node, nodes: Sequence[Node]) -> bool:
    """Misses that come from load would only move with the lookups."""
    used_nodes = [it for it in nodes if not it.ejection.is_ejected() and not it.is_withdrawn]
    peers = [it for it in used_nodes if it.is_local == node.is_local and it is not node]
    peer_percent = sum(peer.utilization_percent for peer in peers) / max(len(peers), 1)
    return (
        len(nodes) - len(used_nodes) < compute_max_ejected_count(len(nodes))
        and not is_busier_than_peers(node.utilization_percent, peer_percent)
        and has_room_for_ejection(node.utilization_percent, peer_percent, len(used_nodes))
    )


def _is_excluded(response: Response, has_early_timeout: bool) -> bool:
    """A cached or large answer, or the caller's error or timeout, says little about the node."""
    return (
        400 <= response.status < 500
        or (has_early_timeout and response.status >= 500)
        or response.headers.get("lakeseek-cache") == "hit"
        or len(response.body) >= MIN_TRACKED_BODY_BYTES
    )


class AttemptGroup:
    """The attempts of one request."""

    def __init__(
        self, dispatcher: Dispatcher, request: Request, preferred_nodes: Sequence[Node]
    ) -> None:
        self._dispatcher = dispatcher
        self._request = request
        self._preferred_nodes = preferred_nodes
        self._schedule_start = time.monotonic()
        self._deadline = self._schedule_start + request.timeout_seconds
        self._pending: dict[asyncio.Task[Response | UnavailableError], Node] = {}
        self._tried_nodes: list[Node] = []
        self._retry_times: dict[Node, float] = {}
        self._stage = 0
        self._is_postponed = False
        # Those of the last tried node at HEALTH_CHECK_STAGE.
        self._response_counts: tuple[int, int | None] = 0, None

    async def wait_for_response(self) -> Response:
        hedge_delay_seconds = self._dispatcher.get_hedge_delay_seconds()
        last_error: LakeseekError | None = None
        node = self._select_node()
        if self._request.body is not None and node.is_window_full():
            message = f"{node.url} is shedding load, so the request was not sent"
            raise RefusedError(503, "overloaded", message, DEFAULT_RETRY_AFTER_SECONDS)
        self._fail_over(node)
        try:
            while self._pending:
                timer = self._schedule_start + TIMER_SCHEDULE[self._stage] * hedge_delay_seconds
                completed, _ = await asyncio.wait(
                    self._pending,
                    timeout=min(timer, self._deadline) - time.monotonic(),
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if not completed:
                    if timer >= self._deadline:
                        break
                    if not self._postpone_stage(timer):
                        self._run_stage()
                for task in completed:
                    error: RefusedError | UnavailableError
                    if isinstance(result := task.result(), UnavailableError):
                        error = result
                    elif result.status == 200 or (result.status == 304 and self._request.known_tag):
                        return result
                    else:
                        error = parse_refusal(result)
                        # No other node would answer.
                        if result.headers.get("lakeseek-shedding") == "store":
                            self._dispatcher.budget.record_throttling()
                            raise error
                    self._retry_request(self._pending.pop(task), error)
                    # A refusal says more than a connection failure.
                    if isinstance(error, RefusedError) or not isinstance(last_error, RefusedError):
                        last_error = error
        finally:
            self._request.progress.is_abandoned = True
            for task in self._pending:
                self._dispatcher.transport.abandon_task(task)
        timeout_seconds = self._request.timeout_seconds
        raise last_error or UnavailableError(f"no node answered within {timeout_seconds} s")

    def _postpone_stage(self, timer: float) -> bool:
        """Give the node more time, once for each stage, if the stage's `timer` has fired late."""
        lag_seconds = time.monotonic() - timer - TIMER_TOLERANCE_SECONDS
        self._is_postponed = not self._is_postponed and lag_seconds > 0
        if self._is_postponed:
            extra_seconds = min(LAG_MULTIPLE * lag_seconds, MAX_POSTPONEMENT_SECONDS)
            self._schedule_start += extra_seconds + lag_seconds
        return self._is_postponed

    def _run_stage(self) -> None:
        if (stall_time := self._request.progress.stall_time) > time.monotonic():
            self._stage, self._schedule_start = 0, stall_time
            return
        stage, node = self._stage, self._tried_nodes[-1]
        self._stage += 1
        if stage >= BUDGETED_HEDGE_STAGE:
            is_throttling = self._dispatcher.budget.is_store_throttling()
            if is_throttling and stage < THROTTLED_HEDGE_STAGE and node.is_available:
                return
            elapsed_ms = (time.monotonic() - self._schedule_start) * 1000
            is_usual = elapsed_ms < OUTLIER_LATENCY_RATIO * self._dispatcher.mean_latency_ms
            is_optional = (stage == BUDGETED_HEDGE_STAGE or is_usual) and node.is_available
            if (other_node := self._select_node()).has_room() or not is_optional:
                self._start_attempt(other_node, "optional" if is_optional else "failover")
            return
        if stage == HEALTH_CHECK_STAGE:
            self._response_counts = node.count_responses()
            node.start_health_check()
        elif stage == UNRESPONSIVE_STAGE:
            node.detect_silence(self._response_counts)
        if node.is_available:
            return
        if (other_node := self._select_node()).is_available and other_node.has_room():
            self._fail_over(other_node, "optional")

    def _retry_request(self, node: Node, error: RefusedError | UnavailableError) -> None:
        """Start another attempt if the limits allow one. Raise `error` if it is permanent."""
        if isinstance(error, UnavailableError):
            self._fail_over(self._select_node())
            return
        # A new index or token reaches the nodes one by one, and the configured URLs decide.
        is_unconfigured = error.code in ("unknown_index", "unauthenticated", "forbidden")
        if node.expected_id is not None and is_unconfigured:
            router, self._retry_times[node] = self._dispatcher.router, self._deadline
            self._fail_over(router.select_node(router.list_seed_nodes(), self._tried_nodes))
            return
        is_rate_limit = error.status == 429 or error.code == "rate_limited"
        exceeds_limit = error.code == "rate_limited" and error.retry_after_seconds is None
        if exceeds_limit or (error.status < 500 and not is_rate_limit):
            raise error
        if (delay_seconds := error.retry_after_seconds) is None:
            delay_seconds = DEFAULT_RETRY_AFTER_SECONDS if is_rate_limit else 0
        retry_time = time.monotonic() + delay_seconds
        self._retry_times[node] = max(retry_time, self._retry_times.get(node, 0))
        # A rate limit applies on each node, so a move to another node would multiply it.
        if is_rate_limit:
            self._fail_over(node)
        else:
            is_optional = error.code in ("overloaded", "lag_exceeded")
            self._fail_over(self._select_node(), "optional" if is_optional else "failover")

    def _select_node(self) -> Node:
        return self._dispatcher.router.select_node(self._preferred_nodes, self._tried_nodes)

    def _fail_over(self, node: Node, kind: AttemptKind = "free") -> None:
        if (send_time := self._start_attempt(node, kind)) is not None:
            self._stage, self._schedule_start = 0, send_time

    def _start_attempt(self, node: Node, kind: AttemptKind) -> float | None:
        """Return when the attempt will be sent, or None if a limit forbids it."""
        dispatcher, send_time = self._dispatcher, time.monotonic()
        if (exponent := len(self._tried_nodes) - IMMEDIATE_ATTEMPT_COUNT) >= 0:
            send_time += random.uniform(0.025, 0.05) * 2 ** min(exponent, 5)
        send_time = max(send_time, self._retry_times.get(node, 0))
        pending_count = list(self._pending.values()).count(node)
        if (
            # Only a URL outside the topology, such as a load balancer, can lead to another node.
            (pending_count > 0 and node in dispatcher.router.serving_nodes)
            or pending_count >= MAX_PENDING_PER_LOAD_BALANCER
            or send_time >= self._deadline
            or len(self._tried_nodes) >= dispatcher.settings.max_attempts
            or (kind == "optional" and node.is_shedding())
            or not dispatcher.budget.admit_attempt(kind)
        ):
            return None
        # Only lookups of one key take about as long on one node as on another.
        is_comparable = self._request.body is not None and bool(self._preferred_nodes)
        attempt = dispatcher.run_attempt(node, self._request, send_time, is_comparable)
        task = asyncio.create_task(attempt)
        node.track_task(task)
        self._pending[task] = node
        self._tried_nodes.append(node)
        return send_time

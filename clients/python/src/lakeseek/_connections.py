"""Keeps a slow client from opening and abandoning connections, which would make it slower still."""

import asyncio
import math
from collections import deque
from typing import Any
from weakref import WeakSet

import aiohttp
from aiohttp.connector import Connection

# crates/lakeseek-client/src/transport.rs and transport/pool.rs explain these constants.
MAX_HANDSHAKE_COUNT = 4
WAITERS_PER_HANDSHAKE = 4
HANDSHAKE_STALL_SECONDS = 0.25
DRAIN_SECONDS = 1.0

# The tasks whose cancellation would close a connection.
CONNECTED_TASKS: WeakSet[asyncio.Task[Any]] = WeakSet()


class PacedConnector(aiohttp.TCPConnector):
    """Admits the requests that find an idle connection, and a few that will open one."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._queue: deque[asyncio.Future[None]] = deque()
        # The admitted requests that have no connection yet, unless their handshake has stalled.
        self._connecting: set[asyncio.Future[None]] = set()

    async def connect(
        self, req: aiohttp.ClientRequest, *arguments: Any, **options: Any
    ) -> Connection:
        loop = asyncio.get_running_loop()
        admission: asyncio.Future[None] = loop.create_future()
        stall_timer = None
        try:
            # A health check that waited behind lookups would make the node seem unresponsive.
            if not req.url.path.endswith("/health"):
                self._queue.append(admission)
                self._admit_waiters()
                await admission
            if task := asyncio.current_task():
                CONNECTED_TASKS.add(task)
            stall_timer = loop.call_later(HANDSHAKE_STALL_SECONDS, self._end_admission, admission)
            connection = await super().connect(req, *arguments, **options)
        finally:
            if stall_timer:
                stall_timer.cancel()
            self._end_admission(admission)
        connection.add_callback(self._schedule_admission)
        return connection

    def _schedule_admission(self) -> None:
        """A connection calls this just before it becomes idle."""
        if self._queue:
            self._loop.call_soon(self._admit_waiters)

    def _end_admission(self, admission: asyncio.Future[None]) -> None:
        self._connecting.discard(admission)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._queue:
            if self._queue[0].cancelled():
                self._queue.popleft()
                continue
            idle_count = sum(map(len, self._conns.values()))
            request_count = len(self._queue) + len(self._connecting)
            handshake_count = math.ceil(request_count / WAITERS_PER_HANDSHAKE)
            if len(self._connecting) >= idle_count + min(handshake_count, MAX_HANDSHAKE_COUNT):
                return
            admission = self._queue.popleft()
            self._connecting.add(admission)
            admission.set_result(None)

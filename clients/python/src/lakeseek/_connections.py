"""Keeps a slow client from opening and abandoning connections, which would make it slower still."""

import asyncio
from contextlib import suppress
from typing import Any
from weakref import WeakSet

import aiohttp
from aiohttp.connector import Connection

# crates/lakeseek-client/src/transport.rs and transport/pool.rs explain these constants.
MAX_HANDSHAKE_COUNT = 4
HANDSHAKE_STALL_SECONDS = 0.25
DRAIN_SECONDS = 1.0

# The tasks whose cancellation would close a connection.
CONNECTED_TASKS: WeakSet[asyncio.Task[Any]] = WeakSet()


class PacedConnector(aiohttp.TCPConnector):
    """Runs few handshakes at a time. A request that has waited can take a freed connection."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._handshake_permits = asyncio.Semaphore(MAX_HANDSHAKE_COUNT)

    async def connect(
        self, req: aiohttp.ClientRequest, *arguments: Any, **options: Any
    ) -> Connection:
        # A health check that waited behind lookups would make the node seem unresponsive.
        permits = [] if req.url.path.endswith("/health") else [self._handshake_permits]
        if permits:
            await self._handshake_permits.acquire()

        def release_permit() -> None:
            with suppress(IndexError):
                permits.pop().release()

        if task := asyncio.current_task():
            CONNECTED_TASKS.add(task)
        stall_timer = asyncio.get_running_loop().call_later(HANDSHAKE_STALL_SECONDS, release_permit)
        try:
            return await super().connect(req, *arguments, **options)
        finally:
            stall_timer.cancel()
            release_permit()

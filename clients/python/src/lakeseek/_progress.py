"""Keeps the attempts of one request from downloading a large answer at the same time."""

import asyncio
import math
import time

import aiohttp

# crates/lakeseek-client/src/transport/progress.rs explains these constants.
MIN_TRACKED_BODY_BYTES = 256 << 10
STALL_TIMEOUT_SECONDS = 0.25


class BodyProgress:
    def __init__(self) -> None:
        # Until this time, a body counts as arriving.
        self.stall_time = -math.inf
        # Once the request has ended, a large body is not worth its connection.
        self.is_abandoned = False

    async def read_body(self, response: aiohttp.ClientResponse) -> bytes:
        """Read a large answer only while no other is arriving."""
        if response.status != 200 or (response.content_length or math.inf) < MIN_TRACKED_BODY_BYTES:
            return await response.read()
        while (delay_seconds := self.stall_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        chunks: list[bytes] = []
        while not chunks or chunks[-1]:
            if self.is_abandoned:
                raise asyncio.CancelledError
            self.stall_time = time.monotonic() + STALL_TIMEOUT_SECONDS
            chunks.append(await response.content.readany())
        return b"".join(chunks)

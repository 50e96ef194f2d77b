"""A TCP proxy that delays traffic without limit, as a network partition does."""

import asyncio
import contextlib
import re
import threading
from collections.abc import Coroutine
from typing import Any

CHUNK_BYTES = 1 << 16


class Proxy:
    """Forwards connections to `target_port`. Blocked bytes are delivered when unblocked."""

    def __init__(
        self, target_port: int, listen_host: str = "127.0.0.1", listen_port: int = 0
    ) -> None:
        self.target_port = target_port
        self.gates = {"requests": asyncio.Event(), "replies": asyncio.Event()}
        # The first request that matches `trigger` blocks all requests, itself included.
        self.trigger: re.Pattern[bytes] | None = None
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()
        self.unblock_traffic()
        self.server = self.run_coroutine(
            asyncio.start_server(self.forward_connection, listen_host, listen_port)
        )
        self.url = f"http://{listen_host}:{self.server.sockets[0].getsockname()[1]}"

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def block_traffic(self, *directions: str) -> None:
        for direction in directions or self.gates:
            self.loop.call_soon_threadsafe(self.gates[direction].clear)

    def unblock_traffic(self) -> None:
        self.trigger = None
        for gate in self.gates.values():
            self.loop.call_soon_threadsafe(gate.set)

    def is_blocked(self) -> bool:
        return not self.gates["requests"].is_set()

    async def forward_bytes(
        self, direction: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                if direction == "requests" and self.trigger and self.trigger.match(chunk):
                    self.gates[direction].clear()
                await self.gates[direction].wait()
                writer.write(chunk)
                await writer.drain()

    async def forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(
                "127.0.0.1", self.target_port
            )
            await asyncio.gather(
                self.forward_bytes("requests", reader, target_writer),
                self.forward_bytes("replies", target_reader, writer),
            )

    async def close_connections(self) -> None:
        self.server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def close(self) -> None:
        self.run_coroutine(self.close_connections())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()

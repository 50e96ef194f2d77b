"""The blocking client: an `AsyncClient` on a background thread.

Hedging and health checks need concurrency, which the event loop provides for all calling threads.
"""

import asyncio
import functools
import os
import selectors
import threading
import weakref
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from ._async_client import AsyncClient
from ._options import ClientOptions, build_settings

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class EventLoopThread:
    def __init__(self, client: AsyncClient) -> None:
        self.client = client
        self._process_id = os.getpid()
        self._stop_event = asyncio.Event()
        # A forked child shares an epoll instance, and would unregister its parent's sockets.
        selector_type = getattr(selectors, "PollSelector", selectors.SelectSelector)
        self.loop = asyncio.SelectorEventLoop(selector_type())
        self._thread = threading.Thread(target=self._run_loop, name="lakeseek", daemon=True)
        self._thread.start()

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return
        self.loop.call_soon_threadsafe(self._stop_event.set)
        # The garbage collector can call this method on the loop's own thread.
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._stop_event.wait())
            runner.run(self.client.close())


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    def call_method(
        self: "Client", /, *arguments: Parameters.args, **options: Parameters.kwargs
    ) -> Result:
        thread = self._get_thread()
        coroutine = method(thread.client, *arguments, **options)
        future = asyncio.run_coroutine_threadsafe(coroutine, thread.loop)
        try:
            return future.result()
        finally:
            # Ends the request after a KeyboardInterrupt.
            future.cancel()

    functools.update_wrapper(call_method, method)
    return call_method


class Client:
    """A blocking client for one cluster. Threads and forked processes may share it.

    `urls` are the base URLs of some nodes, or of a load balancer.
    """

    def __init__(self, urls: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._urls = build_settings(urls, **options).urls
        self._options = options
        # By process id, because threads and held locks do not survive a fork.
        self._threads: dict[int, EventLoopThread] = {}
        self._locks: dict[int, threading.Lock] = {}
        self._finalizer = weakref.finalize(self, _close_threads, self._threads)

    get_rows = _make_blocking(AsyncClient.get_rows)
    get_page = _make_blocking(AsyncClient.get_page)
    get_batch = _make_blocking(AsyncClient.get_batch)
    get_summary = _make_blocking(AsyncClient.get_summary)
    get_index_status = _make_blocking(AsyncClient.get_index_status)
    get_status = _make_blocking(AsyncClient.get_status)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections and stop the background thread."""
        self._finalizer()

    def _get_thread(self) -> EventLoopThread:
        process_id = os.getpid()
        with self._locks.setdefault(process_id, threading.Lock()):
            if not self._finalizer.alive:
                raise RuntimeError("the client is closed")
            if process_id not in self._threads:
                self._threads[process_id] = EventLoopThread(
                    AsyncClient(self._urls, **self._options)
                )
            return self._threads[process_id]


def _close_threads(threads: dict[int, EventLoopThread]) -> None:
    for thread in threads.values():
        thread.close()

"""Runs the coroutines of blocking callers on one event loop.

Whichever thread holds the lock runs the loop. A caller that finds the loop idle runs it itself,
which saves two thread switches. A background thread runs whatever else remains: the requests of
concurrent callers, topology refreshes and health checks.
"""

import asyncio
import os
import selectors
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


class SharedEventLoop:
    def __init__(self, release_resources: Callable[[], Awaitable[None]]) -> None:
        self._release_resources = release_resources
        self._process_id = os.getpid()
        # A forked child shares an epoll instance, and would unregister its parent's sockets.
        selector_type = getattr(selectors, "PollSelector", selectors.SelectSelector)
        self._loop = asyncio.SelectorEventLoop(selector_type())
        self._lock = threading.Lock()
        self._has_work = threading.Event()
        self._is_closing = False
        self._thread = threading.Thread(target=self._run_background, name="lakeseek", daemon=True)
        self._thread.start()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        # Event loops cannot nest, and a notebook's thread already runs one.
        if _get_running_loop() is None and self._lock.acquire(blocking=False):
            try:
                return self._run_in_current_thread(coroutine)
            finally:
                self._lock.release()
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        self._has_work.set()
        try:
            return future.result()
        finally:
            future.cancel()

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return
        self._is_closing = True
        self._has_work.set()
        # The garbage collector can call this method from within the loop.
        if threading.current_thread() is not self._thread and _get_running_loop() is not self._loop:
            self._thread.join()

    def _run_in_current_thread(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        task = self._loop.create_task(coroutine)
        try:
            return self._loop.run_until_complete(task)
        finally:
            # Ends the request after a KeyboardInterrupt.
            task.cancel()
            if asyncio.all_tasks(self._loop):
                self._has_work.set()

    def _run_background(self) -> None:
        while not self._is_closing:
            self._has_work.wait()
            with self._lock:
                self._has_work.clear()
                self._loop.run_until_complete(_wait_for_other_tasks())
        with self._lock:
            self._loop.run_until_complete(self._release_resources())
            self._loop.run_until_complete(_wait_for_other_tasks())
            self._loop.close()


async def _wait_for_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks)


def _get_running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None

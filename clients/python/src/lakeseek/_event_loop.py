"""Runs the coroutines of blocking callers on one event loop, in a background thread.

A signal handler can raise an exception between any two bytecodes of the main thread. So a caller
never runs the loop, and shares only objects that are implemented in C with it.
"""

import asyncio
import concurrent.futures
import os
import queue
import selectors
import threading
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar, TypeVarTuple

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class DaemonThreadLoop(asyncio.SelectorEventLoop):
    """Resolves host names without the default executor, which ends with the main thread."""

    def run_in_executor(
        self, executor: Any, func: Callable[[*Arguments], Result], *args: *Arguments
    ) -> asyncio.Future[Result]:
        future: concurrent.futures.Future[Result] = concurrent.futures.Future()
        future.set_running_or_notify_cancel()

        def call_function() -> None:
            try:
                future.set_result(func(*args))
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=call_function, name="lakeseek-resolver", daemon=True).start()
        return asyncio.wrap_future(future, loop=self)


class SharedEventLoop:
    def __init__(self, release_resources: Callable[[], Awaitable[None]]) -> None:
        self._release_resources = release_resources
        self._process_id = os.getpid()
        # A forked child shares an epoll instance, and would unregister its parent's sockets.
        selector_type = getattr(selectors, "PollSelector", selectors.SelectSelector)
        self._loop = DaemonThreadLoop(selector_type())
        # Orders each submission before or after the request to stop.
        self._lock = threading.RLock()
        self._is_closing = False
        self._thread = threading.Thread(target=self._run_background, name="lakeseek", daemon=True)
        self._thread.start()

    def run_coroutine(self, create_coroutine: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        """The coroutine runs in a copy of the caller's context."""
        tasks: list[asyncio.Task[Result]] = []
        completed_tasks: queue.SimpleQueue[asyncio.Task[Result]] = queue.SimpleQueue()

        def start_task() -> None:
            tasks.append(self._loop.create_task(create_coroutine()))
            tasks[0].add_done_callback(completed_tasks.put)

        try:
            with self._lock:
                if self._is_closing:
                    raise RuntimeError("the client is closed")
                self._loop.call_soon_threadsafe(start_task)
            task = completed_tasks.get()
        except BaseException:
            # Ends the request after a KeyboardInterrupt, unless the loop is closed.
            with suppress(RuntimeError):
                self._loop.call_soon_threadsafe(lambda: tasks and tasks[0].cancel())
            raise
        return task.result()

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return
        with self._lock:
            self._is_closing = True
            self._loop.call_soon_threadsafe(self._loop.stop)
        # The garbage collector can call this method from within the loop.
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _run_background(self) -> None:
        self._loop.run_forever()
        self._loop.run_until_complete(_wait_for_other_tasks())
        self._loop.run_until_complete(self._release_resources())
        self._loop.run_until_complete(_wait_for_other_tasks())
        self._loop.close()


async def _wait_for_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks)

"""One HTTP request to one node."""

import asyncio
import json
import ssl
import time
from collections import Counter
from collections.abc import Coroutine, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from email.utils import parsedate_to_datetime
from typing import Any

import aiohttp

from ._connections import CONNECTED_TASKS, DRAIN_SECONDS, PacedConnector
from ._errors import RefusedError, UnavailableError
from ._options import Settings, mask_credentials
from ._progress import BodyProgress

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
JSON_CONTENT_TYPE = "application/json"
# Added to `timeout_ms`, so that the service's refusal arrives before the client gives up.
TIMEOUT_MARGIN_MS = 250


@dataclass(frozen=True, slots=True)
class Request:
    path: str
    timeout_seconds: float
    body: bytes | None = None
    accept: str = JSON_CONTENT_TYPE
    needs_token: bool = True
    key_encoding: str | None = None
    # The ETag of the answer that the client has. Status 304 confirms it.
    known_tag: str | None = None
    progress: BodyProgress = field(default_factory=BodyProgress)


@dataclass(frozen=True, slots=True)
class Response:
    node_url: str
    status: int
    headers: Mapping[str, str]
    body: bytes


class Transport:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self._token = settings.token
        self._tls = (
            ssl.create_default_context(cafile=settings.ca_file) if settings.ca_file else True
        )
        self._sessions: dict[str, aiohttp.ClientSession] = {}
        # Has every open session, also those that have been replaced.
        self._request_counts: Counter[aiohttp.ClientSession] = Counter()
        self._background_tasks: set[asyncio.Task[Any]] = set()
        self._is_closed = False

    async def send_request(self, node_url: str, request: Request) -> Response:
        """Return a complete response of any status. The caller enforces the timeout."""
        headers = {"Accept": request.accept, "Content-Type": JSON_CONTENT_TYPE}
        if self._token and request.needs_token:
            token = self._token() if callable(self._token) else self._token
            headers["Authorization"] = f"Bearer {token.strip()}"
        if request.known_tag:
            headers["If-None-Match"] = request.known_tag
        if request.key_encoding:
            headers["lakeseek-key-encoding"] = request.key_encoding
        try:
            with self._use_session(node_url) as session:
                async with session.request(
                    "POST" if request.body else "GET",
                    node_url + request.path,
                    data=request.body,
                    headers=headers,
                    allow_redirects=False,
                ) as response:
                    body = await request.progress.read_body(response)
        except (aiohttp.ClientError, OSError) as error:
            self.close_idle_connections(node_url)
            reason = mask_credentials(str(error))
            message = f"cannot reach {mask_credentials(node_url)}: {reason}"
            raise UnavailableError(message) from (error if reason == str(error) else None)
        return Response(mask_credentials(node_url), response.status, response.headers, body)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` in the background, until it ends or the transport is closed."""
        if self._is_closed:
            coroutine.close()
            return
        self._adopt_task(asyncio.create_task(coroutine))

    def abandon_task(self, task: asyncio.Task[Any]) -> None:
        """Cancel `task`, but first let it finish with its connection, if it has one."""
        if task.done() or task not in CONNECTED_TASKS or self._is_closed:
            task.cancel()
            return
        timer = task.get_loop().call_later(DRAIN_SECONDS, task.cancel)
        task.add_done_callback(lambda _: timer.cancel())
        self._adopt_task(task)

    def _adopt_task(self, task: asyncio.Task[Any]) -> None:
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def close(self) -> None:
        self._is_closed = True
        for task in self._background_tasks:
            task.cancel()
        await asyncio.gather(*self._background_tasks, return_exceptions=True)
        await asyncio.gather(*(session.close() for session in self._request_counts))

    def close_idle_connections(self, node_url: str) -> None:
        """Use new connections from now on, and close the others after their requests."""
        if session := self._sessions.pop(node_url, None):
            self._close_if_unused(session)

    @contextmanager
    def _use_session(self, node_url: str) -> Iterator[aiohttp.ClientSession]:
        """A session needs a running event loop, which a constructor may not have."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if (session := self._sessions.get(node_url)) is None:
            session = self._sessions[node_url] = aiohttp.ClientSession(
                # Each `Node` has its own limit, which health checks may exceed.
                connector=PacedConnector(ssl=self._tls, limit=0, keepalive_timeout=50),
                cookie_jar=aiohttp.DummyCookieJar(),
                timeout=aiohttp.ClientTimeout(),
            )
        self._request_counts[session] += 1
        try:
            yield session
        finally:
            self._request_counts[session] -= 1
            if session is not self._sessions.get(node_url):
                self._close_if_unused(session)

    def _close_if_unused(self, session: aiohttp.ClientSession) -> None:
        async def close_session() -> None:
            await session.close()
            del self._request_counts[session]

        if self._request_counts[session] == 0:
            self.start_task(close_session())


def parse_refusal(response: Response) -> RefusedError:
    try:
        error = json.loads(response.body)["error"]
        code, message = error["code"], error["message"]
    except (ValueError, KeyError, TypeError):
        # A proxy's error page.
        code, message = "http_error", f"{response.node_url} answered {response.status}"
    retry_after_seconds = _parse_retry_after(response.headers.get("retry-after", ""))
    return RefusedError(response.status, code, message, retry_after_seconds)


def _parse_retry_after(text: str) -> float | None:
    """Accept seconds or a date."""
    if text.isdecimal():
        return float(text)
    try:
        return max(parsedate_to_datetime(text).timestamp() - time.time(), 0)
    except ValueError:
        return None

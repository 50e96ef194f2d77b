"""One HTTP request to one node."""

import asyncio
import json
import ssl
import time
from collections.abc import Coroutine, Mapping
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from typing import Any

import aiohttp

from ._errors import RefusedError, UnavailableError
from ._options import Settings, mask_credentials

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
JSON_CONTENT_TYPE = "application/json"


@dataclass(frozen=True, slots=True)
class Request:
    path: str
    timeout_seconds: float
    body: bytes | None = None
    accept: str = JSON_CONTENT_TYPE
    needs_token: bool = True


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
        self._session: aiohttp.ClientSession | None = None
        self._background_tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    async def send_request(self, node_url: str, request: Request) -> Response:
        """Return a complete response of any status. The caller enforces the timeout."""
        headers = {"Accept": request.accept, "Content-Type": JSON_CONTENT_TYPE}
        if self._token and request.needs_token:
            token = self._token() if callable(self._token) else self._token
            headers["Authorization"] = f"Bearer {token.strip()}"
        try:
            async with self._get_session().request(
                "POST" if request.body else "GET",
                node_url + request.path,
                data=request.body,
                headers=headers,
                allow_redirects=False,
            ) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            reason = mask_credentials(str(error))
            message = f"cannot reach {mask_credentials(node_url)}: {reason}"
            raise UnavailableError(message) from (error if reason == str(error) else None)
        return Response(mask_credentials(node_url), response.status, response.headers, body)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` in the background, until it ends or the transport is closed."""
        if self._is_closed:
            coroutine.close()
            return
        task = asyncio.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def close(self) -> None:
        self._is_closed = True
        for task in self._background_tasks:
            task.cancel()
        await asyncio.gather(*self._background_tasks, return_exceptions=True)
        if self._session:
            await self._session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        """A session needs a running event loop, which a constructor may not have."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if self._session is None:
            self._session = aiohttp.ClientSession(
                # Each `Node` has its own limit, so that a paused one cannot block the others.
                connector=aiohttp.TCPConnector(ssl=self._tls, limit=0, keepalive_timeout=50),
                cookie_jar=aiohttp.DummyCookieJar(),
                timeout=aiohttp.ClientTimeout(),
            )
        return self._session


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

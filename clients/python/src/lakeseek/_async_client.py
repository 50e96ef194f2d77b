"""The operations of the HTTP API."""

import json
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, Self, Unpack, cast

import pyarrow as pa

from ._dispatch import Dispatcher
from ._errors import RefusedError
from ._keys import Key, find_key_encoding
from ._options import (
    AggregateOptions,
    ClientOptions,
    LookupOptions,
    RowOptions,
    build_parameters,
    build_settings,
)
from ._results import (
    ClusterStatus,
    IndexStatus,
    Rows,
    Summary,
    decode_batch,
    decode_json,
    decode_page,
    decode_summary,
)
from ._transport import ARROW_CONTENT_TYPE, JSON_CONTENT_TYPE, TIMEOUT_MARGIN_MS, Request, Response

# The page size after `response_too_large`. Each further refusal divides it by 8.
FALLBACK_PAGE_SIZE = 32_768
MAX_PAGING_RESTARTS = 5


class AsyncClient:
    """A client for one cluster, for the tasks of one asyncio event loop.

    `urls` are the base URLs of some nodes, or of a load balancer.
    """

    def __init__(self, urls: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._dispatcher = Dispatcher(build_settings(urls, **options))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections."""
        await self._dispatcher.close()

    async def get_rows(
        self, index: str, key: Key, *, page_size: int | None = None, **options: Unpack[RowOptions]
    ) -> Rows:
        """Return all rows of `key` in one snapshot, in as many requests as they need."""
        for _ in range(MAX_PAGING_RESTARTS):
            try:
                return await self._get_all_pages(index, key, page_size, options)
            except RefusedError as error:
                if error.code != "history_changed":
                    raise
        return await self._get_all_pages(index, key, page_size, options)

    async def get_page(
        self,
        index: str,
        key: Key,
        *,
        limit: int | None,
        cursor: str | None = None,
        **options: Unpack[RowOptions],
    ) -> Rows:
        """Return `limit` rows of `key`, plus ties. `cursor` is the previous `next_cursor`."""
        parameters = {**options, "key": key, "limit": limit, "cursor": cursor}
        return decode_page(await self._post_lookup(index, "rows", parameters))

    async def get_batch(
        self, index: str, keys: Iterable[Key], **options: Unpack[RowOptions]
    ) -> list[Rows]:
        """Return the rows of each of `keys`, in their order, all from one snapshot."""
        if isinstance(keys, str | bytes):
            raise TypeError(f"keys must be a collection of keys, not {type(keys).__name__}")
        if "limit" in options:
            raise TypeError("get_batch takes no limit, because it returns no cursors; use get_page")
        key_list = list(keys)
        response = await self._post_lookup(index, "rows:batch", {**options, "keys": key_list})
        return decode_batch(response, len(key_list))

    async def get_aggregate(
        self, index: str, key: Key, **options: Unpack[AggregateOptions]
    ) -> Rows:
        """Return one row for each group of the rows of `key`."""
        return decode_page(await self._post_lookup(index, "aggregate", {**options, "key": key}))

    async def get_summary(self, index: str, key: Key, **options: Unpack[LookupOptions]) -> Summary:
        """Return the row count, order bounds and configured sums of `key`."""
        return decode_summary(await self._post_lookup(index, "summary", {**options, "key": key}))

    async def get_index_status(self, index: str) -> IndexStatus:
        """Return the schema, snapshot and lag of `index`."""
        return cast(IndexStatus, await self._get_json(_build_index_path(index)))

    async def get_status(self) -> ClusterStatus:
        """Return the nodes and indexes of the cluster."""
        return cast(ClusterStatus, await self._get_json("/v1/status"))

    async def _get_all_pages(
        self, index: str, key: Key, limit: int | None, options: RowOptions
    ) -> Rows:
        tables: list[pa.Table] = []
        cursor = None
        size_error: RefusedError | None = None
        while True:
            try:
                page = await self.get_page(index, key, limit=limit, cursor=cursor, **options)
            except RefusedError as error:
                # An index without an order column cannot be paged.
                if size_error and error.code == "bad_request" and cursor is None:
                    raise size_error from None
                if error.code != "response_too_large" or limit == 1:
                    raise
                size_error = error
                limit = max(limit // 8, 1) if limit else FALLBACK_PAGE_SIZE
                continue
            if (cursor := page.next_cursor) is None:
                break
            tables.append(page.table)
        # The service accepts a cursor only while the earlier pages are exact for its snapshot.
        return replace(page, table=pa.concat_tables([*tables, page.table])) if tables else page

    async def _get_json(self, path: str) -> Any:
        request = Request(path, self._dispatcher.settings.timeout_ms / 1000)
        return decode_json(await self._dispatcher.send_request(request))

    async def _post_lookup(
        self, index: str, operation: str, options: Mapping[str, Any]
    ) -> Response:
        parameters = build_parameters(options)
        timeout_ms = parameters.setdefault("timeout_ms", self._dispatcher.settings.timeout_ms)
        request = Request(
            path=f"{_build_index_path(index)}/{operation}",
            timeout_seconds=(timeout_ms + TIMEOUT_MARGIN_MS) / 1000,
            body=json.dumps(parameters).encode(),
            accept=JSON_CONTENT_TYPE if operation == "summary" else ARROW_CONTENT_TYPE,
            key_encoding=find_key_encoding(options.get("keys", [options.get("key")])),
        )
        key = parameters.get("key")
        nodes = [] if key is None else self._dispatcher.router.list_preferred_nodes(index, key)
        return await self._dispatcher.send_request(request, nodes)


def _build_index_path(index: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9_.-]+", index):
        raise ValueError(f"{index!r} is not an index name")
    return f"/v1/indexes/{index}"

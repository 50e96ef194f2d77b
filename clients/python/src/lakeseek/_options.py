"""Keyword arguments of the clients and their methods."""

import os
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, TypedDict, Unpack
from urllib.parse import urlsplit

from ._keys import Bound, format_key, format_value


class ClientOptions(TypedDict, total=False):
    token: str | Callable[[], str] | None
    """The bearer token, or a non-blocking function that returns the current one."""
    ca_file: str | os.PathLike[str] | None
    """PEM certificates to trust instead of the system's roots."""
    timeout_ms: int
    """Bounds one page, retries included."""
    min_hedge_delay_ms: int
    """The least time before a request is also sent to another node."""
    max_attempts: int
    """The most requests for one page. 1 disables failover and hedging."""
    max_connections_per_node: int
    """The most connections to one URL, besides one for health checks. Further requests wait."""
    routing: bool
    """Whether to discover the nodes and send each key to its replica."""
    zone: str | None
    """The `--zone` of the nearest nodes. They get the lookups while healthy and not busy."""


class LookupOptions(TypedDict, total=False):
    from_: Bound | None
    """The inclusive lower bound on the order column."""
    to: Bound | None
    """The exclusive upper bound on the order column."""
    time_zone: str | None
    """An IANA name, for `date_trunc`, `extract` and times without an offset. The default is UTC."""
    min_version: int | None
    """Wait until the index has reached this version."""
    min_snapshot_id: int | str | None
    """Wait until the index serves this Iceberg snapshot or Delta Lake version, or a later one."""
    max_lag_ms: int | None
    """Refuse an answer with more lag."""
    timeout_ms: int | None
    """Overrides the client's timeout."""


class FilterOptions(LookupOptions, total=False):
    filter: str | None
    """A SQL predicate, such as `ms_played >= 30000 AND NOT skipped`."""


class AggregateOptions(FilterOptions, total=False):
    group_by: Sequence[str] | None
    """Such as `artist_id` and `date_trunc('month', played_at) AS month`."""
    aggregates: Sequence[str] | None
    """Such as `count` (the default), `sum(ms_played)` and `count(distinct artist_id)`."""
    order_by: Sequence[str] | None
    """Output columns, each with an optional `asc` or `desc`."""
    limit: int | None
    """The number of groups to return."""


class RowOptions(FilterOptions, total=False):
    columns: Sequence[str] | None
    order: Literal["asc", "desc"] | None


@dataclass(frozen=True)
class Settings:
    urls: list[str]
    token: str | Callable[[], str] | None = field(default=None, repr=False)
    ca_file: str | os.PathLike[str] | None = None
    timeout_ms: int = 5_000
    min_hedge_delay_ms: int = 50
    max_attempts: int = 8
    max_connections_per_node: int = 256
    routing: bool = True
    zone: str | None = None


def build_settings(urls: str | Sequence[str], **options: Unpack[ClientOptions]) -> Settings:
    url_list = urls.split(",") if isinstance(urls, str) else urls
    settings = Settings([_normalize_url(url) for url in url_list], **options)
    if not settings.urls:
        raise ValueError("urls must not be empty")
    for name in ("timeout_ms", "min_hedge_delay_ms", "max_attempts", "max_connections_per_node"):
        if (value := getattr(settings, name)) < 1:
            raise ValueError(f"{name} is {value}; expected at least 1")
    return settings


def _normalize_url(url: str) -> str:
    """Return `url` with its scheme in lower case, and without a final slash."""
    parts = urlsplit(url.strip().rstrip("/"))
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"{mask_credentials(url)!r} is not an http:// or https:// URL")
    return parts.geturl()


def mask_credentials(text: str) -> str:
    return re.sub(r"(://(?:[^/:@]*:)?).*@", r"\1***@", text)


def build_parameters(options: Mapping[str, Any]) -> dict[str, Any]:
    """Convert keyword arguments to a request body. The service refuses unknown names."""
    parameters = {name.rstrip("_"): value for name, value in options.items() if value is not None}
    for name in parameters.keys() & {"from", "to"}:
        parameters[name] = format_value(parameters[name])
    if "key" in parameters:
        parameters["key"] = format_key(parameters["key"])
    if "keys" in parameters:
        parameters["keys"] = list(map(format_key, parameters["keys"]))
    return parameters

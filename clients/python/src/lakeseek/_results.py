"""Answers, and their decoding from responses."""

import json
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, NotRequired, TypedDict

import pyarrow as pa

from ._errors import InvalidResponseError
from ._transport import Response
from ._values import convert_column


@dataclass(frozen=True, slots=True)
class Snapshot:
    """The table snapshot that an answer is exact for, and its freshness."""

    snapshot_id: int | None
    timestamp: datetime | None
    version: int
    stale: bool
    stale_reason: str | None
    lag_ms: int
    # The schema in which the snapshot was read. None from a node that does not report it.
    schema_id: int | None = None
    # By the name of each join that the lookup has used. `stale` and `lag_ms` cover these too.
    joined: Mapping[str, "Snapshot"] = field(default_factory=dict, hash=False)


@dataclass(frozen=True, slots=True)
class Rows:
    """Rows of one key. `next_cursor` is set only if `limit` left rows out."""

    snapshot: Snapshot
    table: pa.Table = field(repr=False)
    node_url: str
    next_cursor: str | None = None

    def __len__(self) -> int:
        return self.table.num_rows

    def to_dicts(self) -> list[dict[str, Any]]:
        """Return the rows with Python values, such as int, datetime and Decimal."""
        names = self.table.column_names
        columns = map(convert_column, self.table.columns)
        return [dict(zip(names, row, strict=True)) for row in zip(*columns, strict=True)]


@dataclass(frozen=True, slots=True)
class Summary:
    """`min` and `max` bound the order column. Values are spelled as in JSON rows."""

    snapshot: Snapshot
    row_count: int
    min: str | int | None
    max: str | int | None
    sums: dict[str, str | float | None]


class ColumnInfo(TypedDict):
    id: int
    name: str
    type: str
    required: bool
    comment: NotRequired[str]


class JoinStatus(TypedDict):
    name: str
    column: str
    index: str
    schema: list[ColumnInfo]
    row_count: int
    resident_bytes: int
    error: str | None


class IndexStatus(TypedDict):
    name: str
    ready: bool
    snapshot_id: NotRequired[str | None]
    snapshot_timestamp: NotRequired[str | None]
    schema_id: NotRequired[int]
    version: NotRequired[int]
    stale: NotRequired[bool]
    stale_reason: NotRequired[str | None]
    lag_ms: NotRequired[int]
    key_column: str
    key_columns: list[str]
    order_column: str | None
    schema: list[ColumnInfo]
    joins: NotRequired[list[JoinStatus]]
    file_count: int
    table_bytes: int
    unclustered_file_count: int
    unclustered_bytes: int
    newest_unclustered_file: str | None
    layout: dict[str, float] | None
    covering_bytes: int
    included_columns: list[str]
    included_bytes: int
    included_error: str | None
    shard_count: int
    segments: dict[str, int]
    progress: dict[str, int | None] | None
    blocked: dict[str, str | None] | None
    unreadable_file_count: int
    unreadable_files: list[dict[str, str]]


class NodeInfo(TypedDict):
    id: int
    url: str
    rpc_address: str
    zone: str
    roles: dict[str, bool]


class LostNode(TypedDict):
    id: int
    url: str
    lost_at: str


class ClusterStatus(TypedDict):
    node_id: int
    leader_id: int | None
    nodes: list[NodeInfo]
    lost_nodes: list[LostNode]
    ejected_node_ids: list[int]
    starting_node_ids: list[int]
    indexes: list[IndexStatus]


@contextmanager
def convert_decoding_errors(response: Response) -> Iterator[None]:
    try:
        yield
    except (LookupError, ValueError, TypeError, OSError, pa.ArrowException) as error:
        raise InvalidResponseError(
            f"invalid response from {response.node_url}: {type(error).__name__}: {error}"
        ) from error


def decode_json(response: Response) -> Any:
    with convert_decoding_errors(response):
        return json.loads(response.body)


def decode_page(response: Response) -> Rows:
    with convert_decoding_errors(response):
        table = pa.ipc.open_stream(response.body).read_all()
        _check_row_count(response, table.num_rows)
        next_cursor = response.headers.get("lakeseek-next-cursor")
        return Rows(_parse_snapshot(response.headers), table, response.node_url, next_cursor)


def decode_batch(response: Response, key_count: int) -> list[Rows]:
    with convert_decoding_errors(response):
        batches = list(pa.ipc.open_stream(response.body))
        if len(batches) != key_count:
            raise ValueError(f"expected {key_count} record batches, found {len(batches)}")
        _check_row_count(response, sum(batch.num_rows for batch in batches))
        snapshot = _parse_snapshot(response.headers)
    return [Rows(snapshot, pa.Table.from_batches([batch]), response.node_url) for batch in batches]


def decode_summary(response: Response) -> Summary:
    with convert_decoding_errors(response):
        body = json.loads(response.body)
        snapshot = _parse_snapshot(response.headers)
        return Summary(snapshot, body["row_count"], body["min"], body["max"], body["sums"])


def _check_row_count(response: Response, row_count: int) -> None:
    """An Arrow stream that is cut between two messages still parses."""
    expected = int(response.headers["lakeseek-row-count"])
    if row_count != expected:
        raise ValueError(f"expected {expected} rows, found {row_count}")


def _parse_snapshot(headers: Mapping[str, str]) -> Snapshot:
    snapshot_id = headers.get("lakeseek-snapshot-id")
    timestamp_ms = headers.get("lakeseek-snapshot-timestamp-ms")
    schema_id = headers.get("lakeseek-schema-id")
    joined_snapshots = json.loads(headers.get("lakeseek-joined-snapshots", "[]"))
    return Snapshot(
        snapshot_id=int(snapshot_id) if snapshot_id else None,
        timestamp=datetime.fromtimestamp(int(timestamp_ms) / 1000, UTC) if timestamp_ms else None,
        version=int(headers["lakeseek-version"]),
        stale=headers["lakeseek-stale"] == "true",
        stale_reason=headers.get("lakeseek-stale-reason"),
        lag_ms=int(headers["lakeseek-lag-ms"]),
        schema_id=int(schema_id) if schema_id else None,
        joined={joined["name"]: _parse_joined_snapshot(joined) for joined in joined_snapshots},
    )


def _parse_joined_snapshot(joined: Mapping[str, Any]) -> Snapshot:
    snapshot_id, timestamp = joined["snapshot_id"], joined["snapshot_timestamp"]
    return Snapshot(
        snapshot_id=int(snapshot_id) if snapshot_id else None,
        timestamp=datetime.fromisoformat(timestamp) if timestamp else None,
        version=joined["version"],
        stale=joined["stale"],
        stale_reason=joined["stale_reason"],
        lag_ms=joined["lag_ms"],
        schema_id=joined["schema_id"],
    )

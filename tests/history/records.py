"""The recorded history: the table's commit log and the clients' operations, as JSON lines.

All times are seconds on the monotonic clock of the one machine that commits, sends requests and
injects faults.
"""

import json
import threading
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

KEY_COUNT = 48
TENANT_COUNT = 12
ORDER_LIMIT = 1_000
COMMITS_FILE = "commits.jsonl"
EXPIRY_PAUSE_FILE = "pause-expiry"
# Unless this file exists, a snapshot expires only after a node has answered at a later one.
SERVED_EXPIRY_FILE = "expire-served"
FAULTS_FILE = "faults.jsonl"
OPERATIONS_FILE = "operations.jsonl"
SCANS_FILE = "scans.jsonl"

# listener_id, played_at, row_id, track_id
Row = tuple[int, int, int, str]


def generate_row(row_id: int) -> Row:
    """Every value follows from `row_id`, so the logs hold only ids and digests."""
    checksum = zlib.crc32(str(row_id).encode())
    return row_id % KEY_COUNT, checksum % ORDER_LIMIT, row_id, f"track-{checksum:08x}"


def split_key(listener_id: int) -> tuple[str, str]:
    """Return the key of `listener_id` in the table format `tenants`."""
    return f"tenant-{listener_id % TENANT_COUNT}", str(listener_id // TENANT_COUNT)


def spell_key(listener_id: int, table_format: str) -> Any:
    return list(split_key(listener_id)) if table_format == "tenants" else str(listener_id)


def generate_note(row_id: int) -> str:
    """Return the row's value in the column that the writer drops."""
    return generate_row(row_id)[3].replace("track", "note")


def compute_digest(rows: list[Row]) -> int:
    return zlib.crc32(repr(sorted(rows)).encode())


@dataclass
class Commit:
    """A snapshot that became current between `start_time` and `end_time`."""

    snapshot_id: str
    kind: str
    start_time: float
    end_time: float
    # An id that occurs twice stands for two identical rows.
    added_row_ids: list[int]
    removed_row_ids: list[int]
    # The keys that have rows in a removed data file.
    rewritten_keys: list[int] = field(default_factory=list)
    has_notes: bool = True


@dataclass
class FaultPeriod:
    """From the injection of a fault until every node has recovered."""

    name: str
    start_time: float
    end_time: float
    # None if the fault may make all nodes refuse lookups.
    max_unavailable_nodes: int | None = None
    damages_index: bool = False
    # Whether it keeps every node from purging, or brings old objects back.
    delays_purge: bool = False
    # Whether other faults kept restarting nodes meanwhile.
    is_overlapped: bool = False
    # The start and end times of the parts in which indexing must continue.
    indexing_times: list[tuple[float, float]] = field(default_factory=list)
    # How long a commit may wait for an answer that shows it, within one of those parts.
    max_lag_seconds: float = 0.0


@dataclass
class StoreScan:
    """The `track_id` and `note` values in the bytes of the index store, from `start_time` on."""

    start_time: float
    values: list[str]


@dataclass
class KeyResult:
    """One key's part of an answer. A summary has no `row_ids`, and its digest is their sum."""

    key: int
    row_count: int
    digest: int
    row_ids: list[int] | None


@dataclass
class Operation:
    """One request, or all pages of one paged lookup."""

    node: str
    kind: str
    keys: list[int]
    order_range: list[int] | None
    # For a paged lookup, these are the times of its last request.
    start_time: float = 0.0
    end_time: float = 0.0
    # None if no complete HTTP response arrived.
    status: int | None = None
    error_code: str | None = None
    malformed: str | None = None
    snapshot_id: str | None = None
    version: int | None = None
    stale: bool = False
    lag_ms: int = 0
    results: list[KeyResult] = field(default_factory=list)
    # The page that issued the cursor of the last request.
    cursor_snapshot_id: str | None = None


class RecordLog:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def append_record(self, record: Commit | FaultPeriod | Operation | StoreScan) -> None:
        line = json.dumps(record, default=vars, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")


def read_records(path: Path) -> list[dict[str, Any]]:
    """Return the complete lines of a log that may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_commits(directory: Path) -> list[Commit]:
    return [Commit(**record) for record in read_records(directory / COMMITS_FILE)]


def read_fault_periods(directory: Path) -> list[FaultPeriod]:
    path = directory / FAULTS_FILE
    return [FaultPeriod(**record) for record in read_records(path)] if path.exists() else []


def read_scans(directory: Path) -> list[StoreScan]:
    path = directory / SCANS_FILE
    return [StoreScan(**record) for record in read_records(path)] if path.exists() else []


def read_operations(directory: Path) -> list[Operation]:
    return [
        Operation(**record | {"results": [KeyResult(**result) for result in record["results"]]})
        for record in read_records(directory / OPERATIONS_FILE)
    ]

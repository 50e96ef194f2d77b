"""A table whose keys have many consecutive row groups, and checks of their answers."""

from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pyarrow as pa
from pyiceberg.table import Table

from harness.answers import list_paged_values
from harness.cluster import Node
from harness.lake import HISTORY_SCHEMA
from harness.table_files import add_field_ids, commit_files, write_file

GROUP_ROW_COUNT = 20
# Keys start within a row group, and each has more than one run.
KEY_ROW_COUNT = 3_010
START_TIME = datetime(2019, 1, 1, tzinfo=UTC)
SUMMARY_PATH = "/v1/indexes/history/summary"

# The `ms_played` and time of each row of a key, sorted by both.
History = list[tuple[int, datetime]]


def append_long_histories(table: Table) -> tuple[str, list[History]]:
    """Return the file's path, and the histories of keys 0 and 1. `ms_played` is the row position.

    Some rows of key 1 have equal times.
    """
    random = np.random.default_rng(0)
    histories = []
    for key, min_step in enumerate([1, 0]):
        hours = np.cumsum(random.integers(min_step, 5, KEY_ROW_COUNT))
        times = (START_TIME + timedelta(hours=int(hour)) for hour in hours)
        histories.append(list(enumerate(times, key * KEY_ROW_COUNT)))
    rows = [
        {"listener_id": key, "played_at": time, "track_id": "track", "ms_played": position}
        for key, history in enumerate(histories)
        for position, time in history
    ]
    file = write_file(
        table,
        add_field_ids(table, pa.Table.from_pylist(rows, HISTORY_SCHEMA)),
        writer_options={"row_group_size": GROUP_ROW_COUNT},
    )
    commit_files(table, [file])
    return file.file_path, histories


def format_time(time: datetime) -> str:
    return f"{time:%Y-%m-%dT%H:%M:%SZ}"


def assert_history_is_served(node: Node, key: int, history: History) -> None:
    """Check pages in both orders and the summary, of the whole history and of some windows."""
    times = [time for _, time in history]
    windows = [(times[0], times[-1] + timedelta(hours=1))]
    windows += [(times[start], times[start + length]) for start, length in [(95, 9), (390, 1_700)]]
    for index, (start, end) in enumerate(windows):
        bounds: dict[str, Any] = (
            {"from": format_time(start), "to": format_time(end)} if index else {}
        )
        rows = [(position, time) for position, time in history if start <= time < end]
        positions = [position for position, _ in rows]
        for order in ["asc", "desc"]:
            actual = list_paged_values(node, key, "ms_played", limit=400, order=order, **bounds)
            assert sorted(actual) == positions
            row_times = dict(rows)
            actual_times = [row_times[position] for position in actual]
            assert actual_times == sorted(actual_times, reverse=order == "desc")
        summary = node.get_json(SUMMARY_PATH, key=key, **bounds)
        assert summary["row_count"] == len(rows)
        assert (summary["min"], summary["max"]) == (
            format_time(rows[0][1]),
            format_time(rows[-1][1]),
        )
        assert summary["sums"] == {"ms_played": str(sum(positions))}

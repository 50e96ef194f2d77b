"""A multi-tenant table, and the comparison of answers for keys of several columns."""

import random
from collections import defaultdict
from collections.abc import Sequence
from datetime import UTC, date, datetime, timedelta
from functools import reduce
from itertools import product
from typing import Any

import pyarrow as pa

from harness.answers import BATCH_KEY_COUNT, Row, encode_value, sort_rows
from harness.cluster import Node

Key = tuple[str, ...]
KEY_COLUMNS = ["tenant_id", "user.id"]
# Tenant "a" with region "bc", and "ab" with "c", have the same concatenation.
TENANTS = ["a", "ab", "", "acme & co/ü" + "x" * 130]
REGIONS = ["bc", "c", ""]
USER_COUNT = 6
TENANT_SCHEMA = pa.schema(
    [
        ("tenant_id", pa.string()),
        ("user", pa.struct([("region", pa.string()), ("id", pa.int32())])),
        ("signup_day", pa.date32()),
        ("played_at", pa.timestamp("us", "UTC")),
        ("track_id", pa.string()),
        ("ms_played", pa.int32()),
    ]
)


def generate_plays(seed: int, row_count: int = 600, tenants: Sequence[Any] = ()) -> pa.Table:
    """Return unsorted rows, some with a null tenant, a null user or a null member."""
    rng = random.Random(seed)

    def generate_row() -> Row:
        user = {"region": rng.choice(REGIONS), "id": rng.choice([None, *range(USER_COUNT)])}
        return {
            "tenant_id": rng.choice(tenants or [None, *TENANTS]),
            "user": user if rng.random() < 0.9 else None,
            "signup_day": date(2018, 1, rng.choice([1, 2])),
            "played_at": datetime(2019, 1, 1, tzinfo=UTC) + timedelta(hours=rng.randrange(8_760)),
            "track_id": f"track-{rng.getrandbits(64):x}",
            "ms_played": rng.randrange(300_000),
        }

    return pa.Table.from_pylist([generate_row() for _ in range(row_count)], TENANT_SCHEMA)


def get_member(row: Row, name: str) -> Any:
    return reduce(lambda value, part: value and value[part], name.split("."), row)


def encode_rows(rows: pa.Table) -> list[Row]:
    return [encode_value(row, pa.struct(rows.schema)) for row in rows.to_pylist()]


def group_by_key(rows: pa.Table, key_columns: Sequence[str]) -> dict[Key, list[Row]]:
    """Return JSON rows for each combination of the parts' values, whether or not a row has it."""
    groups, values = defaultdict(list), [set[str]() for _ in key_columns]
    for row in encode_rows(rows):
        parts = [get_member(row, name) for name in key_columns]
        for part, known_values in zip(parts, values, strict=True):
            known_values.update([] if part is None else [str(part)])
        if None not in parts:
            groups[tuple(map(str, parts))].append(row)
    return {key: groups[key] for key in product(*map(sorted, values))}


def assert_keys_are_served(
    node: Node,
    rows: pa.Table,
    key_columns: Sequence[str] = KEY_COLUMNS,
    index: str = "history",
    columns: Sequence[str] = (),
) -> None:
    """Compare batches of all keys, and single lookups of some, with `rows`."""
    groups = group_by_key(rows, key_columns)
    keys, selection = list(groups), {"columns": ",".join(columns)} if columns else {}
    assert any(groups.values())

    def assert_same_rows(key: Key, actual: list[Row]) -> None:
        expected = [{name: get_member(row, name) for name in columns or row} for row in groups[key]]
        assert sort_rows(actual) == sort_rows(expected), f"{index}, key {key}"

    for start in range(0, len(keys), BATCH_KEY_COUNT):
        body = {"keys": keys[start : start + BATCH_KEY_COUNT], "timeout_ms": 60_000, **selection}
        response = node.send_request("POST", f"/v1/indexes/{index}/rows:batch", json=body)
        assert response.status_code == 200, response.text
        for key, result in zip(keys[start:], response.json()["results"], strict=False):
            assert tuple(result["key"]) == key
            assert_same_rows(key, result["rows"])
    for key in keys[:: len(keys) // 8 + 1]:
        assert_same_rows(key, node.get_rows(key, index, timeout_ms=60_000, **selection)["rows"])


def build_config(lake: Any, **indexes: dict[str, Any]) -> dict[str, Any]:
    """Return the configuration of a `Lake` or a `DeltaLake`. `history` is the default index."""
    config = lake.build_config()
    [base] = config["indexes"]
    del base["key_column"]
    base |= {"key_columns": KEY_COLUMNS, "poll_interval": "100ms"}
    settings = (indexes or {"history": {}}).items()
    return dict(config, indexes=[base | {"name": name} | own for name, own in settings])

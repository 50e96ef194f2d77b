"""Partition values, which the log stores as text."""

from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from harness.answers import assert_rows_are_served
from harness.cluster import StartCluster
from harness.delta_lake import DeltaLake

TIMES = [datetime(1969, 12, 31, 23, 59, 59, 999_999), datetime(2019, 3, 1), None]
PARTITION_COLUMNS = {
    "text": pa.array(["a=b/c %2F:é", "null", None]),
    "flag": pa.array([True, False, None]),
    "tiny": pa.array([-128, 127, None], pa.int8()),
    "large": pa.array([-(2**63), 2**63 - 1, None]),
    "ratio": pa.array([0.1, float("-inf"), None]),
    "price": pa.array([Decimal("1.50"), Decimal("0.01"), None], pa.decimal128(20, 2)),
    "day": pa.array([date(1, 1, 1), date(9999, 12, 31), None]),
    "local_time": pa.array(TIMES, pa.timestamp("us")),
    "played_at": pa.array(TIMES, pa.timestamp("us", UTC)),
}


def test_partition_values_of_every_type_are_served(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    lake, rows = DeltaLake(tmp_path), pa.table({"listener_id": [1, 2, 3]} | PARTITION_COLUMNS)
    lake.write_rows(rows, partition_by=list(PARTITION_COLUMNS))
    lake.clean_log()
    [node] = start_cluster(lake.build_config()).nodes
    assert_rows_are_served(node, "history", "listener_id", rows.to_pylist(), [1, 2, 3])

"""Runs `lakeseek advise`, and compares its predictions with what a node reads."""

import functools
import json
import re
import shlex
import statistics
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.table import Table
from pyiceberg.transforms import BucketTransform

from harness.cluster import Cluster
from harness.lake import HISTORY_SCHEMA, Lake
from harness.processes import run_command

MEASURED_LISTENER_COUNT = 200
TOLERANCE = 0.25


def create_monthly_table(
    lake: Lake,
    bucket_count: int | None = None,
    listener_count: int = 3_000,
    transform: str = "month",
    day_count: int = 730,
) -> Table:
    """Return unsorted rows in default files, with lognormal history lengths."""
    rng = np.random.default_rng(0)
    listeners = np.repeat(
        range(listener_count), 1 + rng.lognormal(3, 1, listener_count).astype(int)
    )
    tracks = pa.array([rng.bytes(16).hex() for _ in range(20_000)])
    start_micros = int(datetime(2019, 1, 1, tzinfo=UTC).timestamp() * 10**6)
    columns = [
        listeners,
        start_micros + rng.integers(0, day_count * 86_400 * 10**6, len(listeners)),
        tracks.take(rng.integers(0, len(tracks), len(listeners))),
        rng.integers(0, 300_000, len(listeners)),
    ]
    table = lake.create_table()
    with table.update_spec() as update:
        update.add_field("played_at", transform)
        if bucket_count:
            update.add_field("listener_id", BucketTransform(bucket_count))
    table.append(pa.table(columns, schema=HISTORY_SCHEMA).sort_by("played_at"))
    return table


def get_advice(config_path: Path, *arguments: str) -> Any:
    command = ["advise", "--config", config_path, "--json", "--timed-reads", 100, *arguments]
    return json.loads(run_command(*command).stdout)


def get_report(config_path: Path, *arguments: str) -> str:
    return run_command("advise", "--config", config_path, "--timed-reads", 100, *arguments).stdout


def run_printed_command(report: str, option: str) -> None:
    """Run the one `lakeseek optimize` command in `report` that has `option`."""
    lines = (line.strip() for line in report.splitlines() if option in line)
    [command] = (line for line in lines if line.startswith("lakeseek optimize"))
    run_command(*shlex.split(command)[1:], "--yes", "--threads", 2)


def rewrite_with_pyiceberg(lake: Lake, advice: Any) -> None:
    """Write the shared layout as an ordinary writer, with the properties of the Spark script."""
    properties = dict(re.findall(r"'(.*)' = '(.*)'", advice["recipes"]["spark_sql"]))
    java_only_pattern = "row-group-size-bytes|row-group-check-|distribution-mode"
    table = lake.catalog.load_table("ravel.history")
    rows = (
        table.scan().to_arrow().sort_by([("listener_id", "ascending"), ("played_at", "ascending")])
    )
    writer = functools.partial(pq.ParquetWriter, data_page_version="1.0")
    with mock.patch.object(pq, "ParquetWriter", writer), table.transaction() as transaction:
        transaction.set_properties(
            {
                name: value
                for name, value in properties.items()
                if not re.search(java_only_pattern, name)
            }
        )
        transaction.overwrite(rows)


def assert_predictions(
    cluster: Cluster, table: Table, *predictions: dict[str, float], **parameters: str
) -> None:
    cluster.wait_for_snapshot(table)
    [node] = cluster.nodes
    read_counts, byte_counts = [], []
    for listener_id in range(MEASURED_LISTENER_COUNT):
        attempts = node.get_rows(listener_id, explain="true", **parameters)["explain"]["reads"]
        lengths = {(read["path"], read["offset"]): read["length"] for read in attempts}
        read_counts.append(len(lengths))
        byte_counts.append(sum(lengths.values()))
    measured = {
        "reads_per_lookup": statistics.mean(read_counts),
        "bytes_per_lookup": statistics.mean(byte_counts),
        "table_bytes": node.get_index_status()["table_bytes"],
    }
    for prediction in predictions:
        predicted = {name: prediction[name] for name in measured}
        print(f"predicted {predicted}, measured {measured}")
        assert predicted == pytest.approx(measured, rel=TOLERANCE)

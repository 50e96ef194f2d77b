"""Measures the bytes that a cluster writes to the index store in one `purge_deadline`.

Usage: python tests/measure_purge_cost.py [--deadline SECONDS] [--row-groups N] [--server BINARY]

The table has long histories. It gets a small append every 5 s, and ten erasures by position. The
result is one line of JSON. Needs a release build in LAKESEEK_BINARY.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from harness.cluster import Cluster
from harness.emulator import Emulator
from harness.lake import HISTORY_SCHEMA, Lake
from harness.processes import BINARY, set_test_environment
from harness.table_files import add_field_ids, commit_files, write_file, write_position_deletes
from pyiceberg.manifest import DataFile
from pyiceberg.table import Table

APPEND_INTERVAL_SECONDS = 5
ERASURE_COUNT = 10
SHARD_COUNT = 32
FILE_KEY_COUNT = 20
KEY_GROUP_COUNT = 400
GROUP_ROW_COUNT = 8
KEY_ROW_COUNT = KEY_GROUP_COUNT * GROUP_ROW_COUNT


def write_histories(table: Table, first_key: int, key_count: int, key_row_count: int) -> DataFile:
    keys = np.repeat(np.arange(first_key, first_key + key_count), key_row_count)
    times = np.cumsum(np.random.default_rng(first_key).integers(1, 10**9, len(keys)))
    rows = pa.table([keys, times, pa.nulls(len(keys), pa.string()), keys], schema=HISTORY_SCHEMA)
    options = {"row_group_size": GROUP_ROW_COUNT, "write_statistics": False, "compression": "none"}
    return write_file(table, add_field_ids(table, rows), writer_options=options)


def measure_deadline(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    with ExitStack() as stack:
        emulator = Emulator(directory)
        stack.callback(emulator.stop)
        lake = Lake(directory, emulator.url)
        table, key_count = lake.create_table(), options.row_groups // KEY_GROUP_COUNT
        first_keys = range(0, key_count, FILE_KEY_COUNT)
        files = [write_histories(table, key, FILE_KEY_COUNT, KEY_ROW_COUNT) for key in first_keys]
        commit_files(table, files)
        config = lake.build_config(min_shard_count=SHARD_COUNT)
        cluster = Cluster(directory, config | {"purge_deadline": f"{options.deadline}s"})
        stack.callback(cluster.stop)
        for _ in range(3):
            cluster.add_node(program=[options.server])
        cluster.wait_until_ready()
        time.sleep(options.deadline / 4)
        index_bytes = cluster.nodes[0].get_index_status()["segments"]["segment_bytes"]
        emulator.send_control("DELETE", "counters")
        start = time.monotonic()
        for number in range(options.deadline // APPEND_INTERVAL_SECONDS):
            added = [write_histories(table, key_count - 1, 1, 1)]
            if number < ERASURE_COUNT:
                positions = [(files[number].file_path, row) for row in range(KEY_ROW_COUNT)]
                added.append(write_position_deletes(table, positions))
            commit_files(table, added)
            time.sleep(max(0, start + (number + 1) * APPEND_INTERVAL_SECONDS - time.monotonic()))
        counts = emulator.send_control("GET", "counters")["buckets"]["index"]
    return {
        "index_bytes": index_bytes,
        "uploaded_bytes": counts["put_bytes"],
        "uploaded_ratio": round(counts["put_bytes"] / index_bytes, 3),
        "downloaded_ratio": round(counts["get_bytes"] / index_bytes, 3),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deadline", type=int, default=120)
    parser.add_argument("--row-groups", type=int, default=3_200_000)
    parser.add_argument("--server", type=Path, default=BINARY)
    set_test_environment()
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(measure_deadline(Path(name), parser.parse_args())))

"""Indexing stays within max_memory, whatever the decoded size of files and footers."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from harness.processes import get_startup_error
from harness.table_files import add_field_ids, commit_files, write_file

pytestmark = pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="needs /proc")

MAX_MEMORY_MIB = 256
LIMITS = {"limits": {"max_memory": f"{MAX_MEMORY_MIB}MiB"}}
LATENCY_PROFILE = {"latency": {"type": "uniform", "min_ms": 50, "max_ms": 51}}


@pytest.mark.long
@pytest.mark.parametrize(("file_count", "row_count"), [(18, 10_000), (64, 2_000)])
def test_indexing_of_included_values_stays_within_max_memory(
    lake, emulator, start_cluster, file_count, row_count
):
    numbers = np.arange(row_count)
    text = pa.repeat("x" * 2_400, row_count)
    rows = pa.table({"listener_id": numbers, "played_at": numbers, "text": text})
    table = lake.create_table(schema=rows.schema)
    commit_files(table, [write_file(table, add_field_ids(table, rows)) for _ in range(file_count)])
    emulator.send_control("PUT", "profile", LATENCY_PROFILE)
    config = lake.build_config(included_columns=["text"], max_included_percent=1_000)
    [node] = start_cluster(config | LIMITS).nodes
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_a_large_footer_stays_within_max_memory(local_lake, start_cluster):
    rows = pa.table({"listener_id": [1], "played_at": [1]})
    table = local_lake.create_table(schema=rows.schema)
    rows = add_field_ids(table, rows).replace_schema_metadata({"note": "x" * 80_000_000})
    commit_files(table, [write_file(table, rows)])
    [node] = start_cluster(local_lake.build_config() | LIMITS).nodes
    assert node.get_rows(1)["row_count"] == 1
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_shards_that_exceed_max_memory_are_refused(local_lake, start_cluster, tmp_path):
    local_lake.create_table()
    error = get_startup_error(tmp_path, local_lake.build_config(min_shard_count=8_192) | LIMITS)
    assert "max_memory" in error and "min_shard_count" in error
    [node] = start_cluster(local_lake.build_config(min_shard_count=256) | LIMITS).nodes
    assert node.get_rows(1)["row_count"] == 0

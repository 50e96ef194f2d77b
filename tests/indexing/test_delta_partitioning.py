"""A backfill survives a crash while its deltas are being partitioned by shard."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from harness.cluster import Node, StartCluster
from harness.optimizer import OptimizedLake
from harness.processes import run_command, wait_until
from harness.table_files import commit_files, write_file
from pyiceberg.manifest import DataFile

# Enough files for a step whose plan is stored, and enough keys for 12 deltas above 1 MiB.
FILE_COUNT = 4_096
ROWS_PER_FILE = 250


def get_partitioned_bytes(node: Node) -> float:
    match = re.search(r"\nlakeseek_partitioned_bytes_total (\S+)", node.send_get("/metrics").text)
    return float(match[1]) if match else 0


@pytest.mark.parametrize("killed_index", [0, 1], ids=["leader", "worker"])
def test_a_crash_during_partitioning_neither_loses_nor_duplicates_rows(
    killed_index: int, optimized_lake: OptimizedLake, start_cluster: StartCluster
) -> None:
    lake, emulator = optimized_lake, optimized_lake.emulator
    table = lake.create_table()
    schema = table.schema().select("listener_id", "played_at").as_arrow()
    keys = np.random.default_rng(1).integers(2**57, size=(FILE_COUNT, ROWS_PER_FILE))

    def write_rows(file_index: int) -> DataFile:
        return write_file(table, pa.table([keys[file_index]] * 2, schema=schema))

    with ThreadPoolExecutor(4) as executor:
        commit_files(table, list(executor.map(write_rows, range(FILE_COUNT))))

    # The backfill is planned once all nodes have joined. Only merges read deltas during a step.
    emulator.add_fault(
        {"type": "error", "status": 500}, method="PUT", prefix="index/store/indexes/"
    )
    config = lake.build_config() | {"limits": {"max_indexing_memory": "768MiB"}}
    cluster = start_cluster(config, node_count=3, wait=False)
    nodes = list(cluster.nodes)
    wait_until(lambda: len(nodes[0].get_json("/v1/status")["nodes"]) == 3, "all members")
    status = nodes[0].get_json("/v1/status")
    assert status["leader_id"] == status["node_id"]
    emulator.clear_faults()
    emulator.add_fault({"type": "hold_reply"}, method="GET", suffix=".seg")
    wait_until(lambda: emulator.send_control("GET", "held")["count"], "a merge")
    assert not any(map(get_partitioned_bytes, nodes))
    nodes.pop(killed_index).stop()
    lake.release_replies()

    cluster.wait_for_snapshot(table, node=nodes[0])
    assert any(map(get_partitioned_bytes, nodes))
    for index, key in enumerate(keys[::16, 0]):
        assert nodes[index % 2].get_rows(key)["row_count"] == 1
    run_command("verify", "--config", cluster.config_path, "--sample", 256)

"""Every release opens the indexes that earlier releases wrote, without rebuilding them.

Each archive in `data/` is an emulator's data directory, with a table and its index. After a change
of format, keep the archives and add one: `PYTHONPATH=tests python -m test_stored_formats NAME`.
"""

import os
import signal
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.duckdb_client import connect_duckdb
from harness.emulator import Emulator
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.processes import wait_until

DATA_DIRECTORY = Path(__file__).parent / "data"
INDEX_SETTINGS = {"sum_columns": ["ms_played"], "covering_rows_percent": 10}


def open_lake(directory, emulator):
    return Lake(directory, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})


@pytest.mark.parametrize("name", sorted(os.listdir(DATA_DIRECTORY)))
def test_stored_index_is_served_and_extended(name, tmp_path, request, start_cluster):
    with tarfile.open(DATA_DIRECTORY / name) as archive:
        archive.extractall(tmp_path, filter="data")
    emulator = Emulator(tmp_path)
    request.addfinalizer(emulator.stop)
    lake = open_lake(tmp_path, emulator)
    table = lake.catalog.load_table("ravel.history")
    indexed_paths = {task.file.file_path for task in table.scan().plan_files()}

    # Without an indexer, answers can come only from the stored index.
    cluster = start_cluster(lake.build_config(**INDEX_SETTINGS), node_count=0)
    node = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    assert_table_is_served([node], table)
    expected_sum = sum(table.scan("listener_id = 1").to_arrow()["ms_played"].to_pylist())
    assert node.get_json("/v1/indexes/history/summary", key=1)["sums"] == {
        "ms_played": str(expected_sum)
    }

    table.append(generate_history(9))
    emulator.send_control("PUT", "requests")
    cluster.add_node()
    cluster.wait_for_snapshot(table)
    assert not emulator.list_scanned_urls() & indexed_paths
    assert len(list(tmp_path.glob("s3/index/**/deltas"))) == 1, "a new generation was built"
    assert_table_is_served(cluster.nodes, table)


def write_index(directory):
    """Index paged and small row groups, covering rows and deletes, in segments and deltas."""
    with ExitStack() as stack:
        emulator = Emulator(directory)
        stack.callback(emulator.stop, signal.SIGTERM)
        lake = open_lake(directory, emulator)
        table = lake.create_table()
        table.append(generate_history(0, 16_000))
        cluster = Cluster(directory, lake.build_config(**INDEX_SETTINGS))
        stack.callback(cluster.add_node().stop, signal.SIGTERM)
        cluster.wait_for_snapshot(table)
        wait_until(lambda: list(directory.glob("s3/**/shards/*/manifest")), "a merge")
        table.append(generate_history(1, 60))
        cluster.wait_for_snapshot(table)
        connection = connect_duckdb(
            emulator.url, lake.catalog_config["uri"], "DISABLE_MULTI_TABLE_COMMIT true"
        )
        connection.execute(
            "DELETE FROM lake.ravel.history WHERE listener_id = 3 AND ms_played < 150000"
        )
        cluster.wait_for_snapshot(table)


if __name__ == "__main__":
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_EC2_METADATA_DISABLED="true"
    )
    with tempfile.TemporaryDirectory() as root:
        write_index(Path(root))
        # The nodes' private key, which the first node creates again.
        Path(root, "s3/index/store/cluster/tls-identity").unlink()
        with tarfile.open(DATA_DIRECTORY / f"{sys.argv[1]}.tar.xz", "x:xz") as output:
            output.add(Path(root, "s3"), "s3")

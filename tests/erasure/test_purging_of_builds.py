"""An unpublished build purges its objects too, and purges do not keep it from ending."""

import shutil
import signal
import time
from pathlib import Path

import pyarrow as pa
import pytest
from harness.cluster import StartCluster
from harness.emulator import Emulator
from harness.erasure import list_holders, verify_key
from harness.lake import Lake
from harness.processes import wait_until
from harness.purging import (
    KEY_COUNT,
    build_config,
    build_rows,
    create_table_from_rows,
    find_file_of_key,
    wait_for_purge,
)
from harness.table_files import (
    commit_files,
    write_equality_deletes,
)
from pyiceberg.table import Table


def create_table_of_two_batches(lake: Lake) -> tuple[Table, str]:
    """The first file fills a batch. Also return the name of the file that is indexed last."""
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "last"))
    last_name = find_file_of_key(table, 7).rsplit("/")[-1]
    filler_rows = build_rows(range(100, 600_000), "filler")
    table.append(pa.concat_tables([build_rows(range(KEY_COUNT), "first"), filler_rows]))
    return table, last_name


@pytest.mark.parametrize("column", ["key", "other"])
def test_a_delete_during_a_build_does_not_store_an_erased_key(
    column, lake, emulator, start_cluster
):
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "first"))
    [task] = table.scan().plan_files()
    # The start check reads a file of the smallest manifest.
    table.append(build_rows(range(1), "a"))
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    columns = {"key_column": "key", "order_column": "number"}
    cluster = start_cluster(lake.build_config(**columns))
    [node] = cluster.nodes
    # A node is ready before it logs the publication.
    wait_until(lambda: "first version of a generation" in node.read_log(), "the first build")
    node.stop(signal.SIGTERM)
    cluster.write_config(lake.build_config(**columns, sum_columns=["other"]))
    emulator.add_fault({"type": "hold_reply"}, suffix=task.file.file_path.rsplit("/")[-1])
    node.start()
    wait_until(lambda: node.read_log().count("building the index") == 2, "the rebuild")
    commit_files(table, [write_equality_deletes(table, [{column: 6}, {column: 7}])])
    if column == "key":  # The other delete needs the file whose reply is held.
        cluster.wait_for_snapshot(table)
    emulator.clear_faults()
    wait_until(lambda: node.read_log().count("first version of a generation") == 2, "its end")
    cluster.wait_for_snapshot(table)
    assert not verify_key(cluster, "7", "--skip-scan")["objects"]
    assert [node.get_rows(key)["row_count"] for key in (5, 6, 7)] == [1, 0, 0]


@pytest.mark.parametrize("is_blocked", [False, True])
def test_an_unpublished_rebuild_is_purged_or_discarded(
    is_blocked: bool, tmp_path: Path, lake: Lake, emulator: Emulator, start_cluster: StartCluster
) -> None:
    """The rebuild completes its first batch, and cannot read the last file."""
    (table, last_name), store = create_table_of_two_batches(lake), tmp_path / "s3/index"
    config = lake.build_config(key_column="key", order_column="number") | {"purge_deadline": "8s"}
    cluster = start_cluster(config)
    [node] = cluster.nodes
    wait_until(lambda: "first version of a generation" in node.read_log(), "the first build")
    node.stop()
    cluster.write_config(build_config(lake))
    emulator.add_fault({"type": "hold_reply"}, suffix=last_name)
    node.start()
    wait_until(lambda: list_holders(b"first-of-7.", store), "the rebuild's first delta")
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    cluster.wait_for_snapshot(table)
    if is_blocked:
        *_, previous_id, current_id = (snapshot.snapshot_id for snapshot in table.snapshots())
        table.manage_snapshots().set_current_snapshot(previous_id).commit()
        wait_for_purge(lambda: list_holders(b"first-of-", store))
        table.manage_snapshots().set_current_snapshot(current_id).commit()
    else:
        wait_for_purge(lambda: list_holders(b"first-of-7.", store))
        assert list_holders(b"first-of-8.", store)
    assert node.read_log().count("first version of a generation") == 1

    emulator.clear_faults()
    wait_until(lambda: node.get_index_status()["included_columns"], "the new generation")
    assert node.read_log().count("building the index") == 2 + is_blocked
    for key in range(KEY_COUNT):
        notes = [row["note"] for row in node.get_rows(key, columns="note")["rows"]]
        assert sorted(notes) == ([] if key == 7 else [f"first-of-{key}.", f"last-of-{key}."])
        assert node.get_rows(key)["row_count"] == len(notes)


def stop_stored_build(lake, emulator, start_cluster, store):
    """Stop a build that waits for its last file. A purge makes even a small one store its plan."""
    table, last_name = create_table_of_two_batches(lake)
    cluster = start_cluster(build_config(lake), node_count=0)
    # The start check reads a file of the smallest manifest.
    table.append(build_rows(range(1), "a"))
    emulator.add_fault({"type": "hold_reply"}, suffix=last_name)
    cluster.add_node()
    wait_until(lambda: list_holders(b"first-of-7.", store), "the build's first delta")
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    [node], [build_path] = cluster.nodes, store.glob("store/indexes/history/*/build")
    wait_until(lambda: b"s3://index/store/" in build_path.read_bytes(), "a stored plan")
    node.stop(signal.SIGTERM)
    emulator.clear_faults()
    return table, cluster


def test_a_resumed_build_writes_nothing_to_the_store_that_it_was_copied_from(
    tmp_path, lake, emulator, start_cluster
):
    store = tmp_path / "s3/index"
    table, cluster = stop_stored_build(lake, emulator, start_cluster, store)
    [node] = cluster.nodes
    shutil.copytree(store / "store", tmp_path / "moved")
    cluster.write_config(
        cluster.config | {"index_store": str(tmp_path / "moved"), "purge_deadline": "1h"}
    )
    paths = set(store.rglob("*"))
    node.start()
    cluster.wait_for_snapshot(table)
    assert set(store.rglob("*")) == paths
    assert node.get_rows(8)["row_count"] == 2


@pytest.mark.long
def test_a_build_with_a_slow_file_ends_despite_continuous_deletes(lake, emulator, start_cluster):
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "first"))
    slow_name = find_file_of_key(table, 7).rsplit("/")[-1]
    # The start check reads a file of the smallest manifest.
    table.append(build_rows(range(1), "a"))
    emulator.add_fault({"type": "delay_reply", "delay_ms": 12_000}, suffix=slow_name)
    node = start_cluster(build_config(lake), node_count=0).add_node()

    def is_ready_after_delete():
        commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
        time.sleep(0.5)
        return node.is_ready()

    wait_until(is_ready_after_delete, "the end of the build", 200)

"""An unpublished build purges its objects too, and purges do not keep it from ending."""

import shutil
import signal
import time
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pytest
from harness.cluster import StartCluster
from harness.emulator import Emulator
from harness.erasure import backdate_files, list_holders, verify_key
from harness.lake import Lake
from harness.processes import wait_until
from harness.purging import (
    KEY_COUNT,
    build_config,
    build_rows,
    create_table_from_rows,
    undo_last_commit,
    wait_for_purge,
)
from harness.table_files import (
    commit_files,
    write_equality_deletes,
)
from pyiceberg.table.snapshots import Summary


def build_filler_rows() -> pa.Table:
    return build_rows(range(100, 600_000), "filler")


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
    """The first file fills a batch. The rebuild cannot read the last one."""
    last_rows = build_rows(range(KEY_COUNT), "last")
    table, store = create_table_from_rows(lake, last_rows), tmp_path / "s3/index"
    [last_task] = table.scan().plan_files()
    table.append(pa.concat_tables([build_rows(range(KEY_COUNT), "first"), build_filler_rows()]))
    config = lake.build_config(key_column="key", order_column="number") | {"purge_deadline": "8s"}
    cluster = start_cluster(config)
    [node] = cluster.nodes
    wait_until(lambda: "first version of a generation" in node.read_log(), "the first build")
    node.stop()
    cluster.write_config(build_config(lake))
    emulator.add_fault({"type": "hold_reply"}, suffix=last_task.file.file_path.rsplit("/")[-1])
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


def test_the_time_of_a_failing_rebuild_counts_across_restarts(
    tmp_path, lake, emulator, start_cluster
):
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "last"))
    [last_task], store = table.scan().plan_files(), tmp_path / "store"
    table.append(pa.concat_tables([build_rows(range(KEY_COUNT), "first"), build_filler_rows()]))
    settings = {"index_store": str(store)}
    cluster = start_cluster(lake.build_config(key_column="key", order_column="number") | settings)
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    cluster.write_config(build_config(lake) | settings)
    emulator.add_fault({"type": "hold_reply"}, suffix=last_task.file.file_path.rsplit("/")[-1])
    node.start()
    wait_until(lambda: list_holders(b"first-of-7.", store), "the rebuild's first delta")
    # Its purge makes the rebuild store its state.
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    node.stop(signal.SIGTERM)
    assert list_holders(b"first-of-8.", store)
    undo_last_commit(table)
    backdate_files(*store.rglob("deltas/*"))
    cluster.write_config(cluster.config | {"purge_deadline": "10m"})
    node.start()
    wait_until(lambda: "discarded a rebuild" in node.read_log(), "the end of the rebuild")
    assert not list(store.glob("indexes/history/*/build"))


def start_hanging_build(lake, emulator, start_cluster, store):
    """Return a table, and a cluster that has indexed one file and waits for the other."""
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "last"))
    [last_task] = table.scan().plan_files()
    table.append(pa.concat_tables([build_rows(range(KEY_COUNT), "first"), build_filler_rows()]))
    cluster = start_cluster(build_config(lake), node_count=0)
    # The start check reads a file of the smallest manifest.
    table.append(build_rows(range(1), "a"))
    emulator.add_fault({"type": "hold_reply"}, suffix=last_task.file.file_path.rsplit("/")[-1])
    cluster.add_node()
    wait_until(lambda: list_holders(b"first-of-7.", store), "the build's first delta")
    return table, cluster


def test_a_hanging_rebuild_is_purged_after_each_delete(tmp_path, lake, emulator, start_cluster):
    """The second delete has the operation `append`, and no counts."""
    store = tmp_path / "s3/index"
    table, _ = start_hanging_build(lake, emulator, start_cluster, store)
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    wait_until(lambda: list_holders(b"first-of-8.", store), "the purged delta")
    with mock.patch("harness.table_files.Summary", lambda _: Summary("append")):
        commit_files(table, [write_equality_deletes(table, [{"key": 8}])])
    wait_for_purge(lambda: list_holders(b"first-of-8.", store))


@pytest.mark.parametrize("column", ["key", "other"])
def test_a_hanging_delete_does_not_postpone_the_purge_of_a_build(
    tmp_path, lake, emulator, start_cluster, column
):
    store = tmp_path / "s3/index"
    table, cluster = start_hanging_build(lake, emulator, start_cluster, store)
    delete_file = write_equality_deletes(table, [{column: 7}])
    emulator.add_fault({"type": "hold_reply"}, suffix=delete_file.file_path.rsplit("/")[-1])
    commit_files(table, [delete_file])
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    emulator.clear_faults()
    cluster.wait_until_ready()
    cluster.wait_for_snapshot(table)
    assert [cluster.nodes[0].get_rows(key)["row_count"] for key in (7, 8)] == [0, 2]


def stop_stored_build(lake, emulator, start_cluster, store):
    """A purge makes even a small build store its plan."""
    table, cluster = start_hanging_build(lake, emulator, start_cluster, store)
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


def start_slow_build(lake, emulator, start_cluster, delay_ms):
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "first"))
    [task] = table.scan().plan_files()
    # The start check reads a file of the smallest manifest.
    table.append(build_rows(range(1), "a"))
    suffix = task.file.file_path.rsplit("/")[-1]
    emulator.add_fault({"type": "delay_reply", "delay_ms": delay_ms}, suffix=suffix)
    return table, start_cluster(build_config(lake), node_count=0).add_node()


def test_appends_do_not_interrupt_a_batch_that_outlasts_the_purge_deadline(
    lake, emulator, start_cluster
):
    table, node = start_slow_build(lake, emulator, start_cluster, delay_ms=7_000)

    def is_ready_after_append():
        table.append(build_rows(range(1), "a"))
        time.sleep(0.5)
        return node.is_ready()

    wait_until(is_ready_after_append, "the end of the build")


def test_a_build_with_a_slow_file_ends_despite_continuous_deletes(lake, emulator, start_cluster):
    table, node = start_slow_build(lake, emulator, start_cluster, delay_ms=12_000)

    def is_ready_after_delete():
        commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
        time.sleep(0.5)
        return node.is_ready()

    wait_until(is_ready_after_delete, "the end of the build", 200)


def test_a_resumed_build_ends_although_commits_arrive_faster_than_its_batches(
    tmp_path, lake, emulator, start_cluster
):
    """The commits have the operation `overwrite`, and remove nothing."""
    table, cluster = stop_stored_build(lake, emulator, start_cluster, tmp_path / "s3/index")
    emulator.add_fault({"type": "delay_reply", "delay_ms": 3_000}, prefix="lake/history/data/")
    [node] = cluster.nodes
    cluster.write_config(cluster.config | {"purge_deadline": "1h"})
    node.start()

    def is_ready_after_commit():
        with mock.patch("harness.table_files.Summary", lambda _: Summary("overwrite")):
            commit_files(table)
        time.sleep(0.3)
        return node.is_ready()

    wait_until(is_ready_after_commit, "the end of the build")

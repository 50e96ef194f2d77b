"""After `purge_deadline`, no stored object holds a value that the table has removed."""

import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import pyarrow as pa
import pyarrow.compute as pc
import pytest
import requests
from harness.answers import assert_rows_are_served
from harness.cluster import Cluster, Node, StartCluster, wait_until_blocked
from harness.emulator import Emulator
from harness.erasure import backdate_files, find_copies, list_holders, verify_key
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import Lake
from harness.processes import run_command, wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    expire_old_snapshots,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from history.checker import check_history
from history.deployment import INCLUDED_COLUMNS, Deployment
from history.faults import PURGING_FAULTS, Fault, run_fault
from history.faults.processes import kill_leader
from history.purging import (
    PURGE_DEADLINE_SECONDS,
    SCAN_INTERVAL_SECONDS,
    check_scans,
    find_removal_times,
)
from history.records import (
    Commit,
    FaultPeriod,
    Operation,
    StoreScan,
    generate_note,
    generate_row,
    read_commits,
)
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Summary

KEY_COUNT = 40
LOSS_ERROR = "missing or corrupt"


def build_rows(keys: range, note: str, first_number: int = 0) -> pa.Table:
    numbers = range(first_number, first_number + len(keys))
    notes = [f"{note}-of-{key}." for key in keys]
    return pa.table({"key": keys, "number": numbers, "note": notes, "other": numbers})


def build_filler_rows() -> pa.Table:
    return build_rows(range(100, 600_000), "filler")


def create_table_from_rows(lake: Lake, rows: pa.Table) -> Table:
    table: Table = lake.create_table(schema=rows.schema)
    table.append(rows)
    return table


def create_table(lake: Lake) -> Table:
    """The second file keeps a rewrite of the first below the share that purges every object."""
    table = create_table_from_rows(lake, build_rows(range(KEY_COUNT), "first"))
    table.append(build_rows(range(100, 3_000), "filler"))
    return table


def build_config(lake: Lake) -> dict[str, Any]:
    settings = {"included_columns": ["note"], "max_included_percent": 1_000}
    config = lake.build_config(key_column="key", order_column="number", **settings)
    return config | {"purge_deadline": "8s"}


def wait_for_purge(list_copies: Callable[[], Any]) -> None:
    """Allow the 8 s deadline, and 24 s for indexing the commit on a loaded machine."""
    wait_until(lambda: not list_copies(), "the purge", timeout_seconds=32)


def wait_for_value_object(text: bytes, store: Path) -> Path:
    def find_only_holder() -> Path | None:
        paths = list(list_holders(text, store))
        return paths[0] if len(paths) == 1 and paths[0].match("shards/*/*.values") else None

    path: Path = wait_until(find_only_holder, f"{text!r} to be in one value object")
    return path


def delete_object(emulator: Emulator, store: Path, path: Path) -> None:
    requests.delete(
        f"{emulator.url}/index/{path.relative_to(store)}", timeout=30
    ).raise_for_status()


def start_indexer_and_server(start_cluster: StartCluster, lake: Lake, roles: str) -> Cluster:
    cluster = start_cluster(build_config(lake), node_count=0)
    cluster.expect_error(LOSS_ERROR)
    cluster.add_node("--roles", roles)
    cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    return cluster


def check_rows_return(node: Node, second_rows: pa.Table) -> None:
    """Wait until `node` serves all keys, and compare their rows. Key 7 is erased."""

    def can_answer() -> bool:
        body = {"keys": list(range(KEY_COUNT))}
        path = "/v1/indexes/history/rows:batch"
        bodies = (body, body | {"columns": "note"})
        return all(node.send_request("POST", path, json=item).ok for item in bodies)

    wait_until(can_answer, "the lost records to be indexed again")
    rows = build_rows(range(KEY_COUNT), "first").to_pylist() + second_rows.to_pylist()
    rows = [row for row in rows if row["key"] != 7]
    assert_rows_are_served(node, "history", "key", rows, range(KEY_COUNT))


def test_the_values_of_a_dropped_column_leave_without_another_commit(
    tmp_path: Path, lake: Lake, start_cluster: StartCluster
) -> None:
    table, store = create_table(lake), tmp_path / "s3/index"
    [node] = start_cluster(build_config(lake)).nodes
    wait_for_value_object(b"first-of-7.", store)
    table.update_schema().delete_column("note").commit()
    wait_for_purge(lambda: list_holders(b"first-of-", store))
    wait_for_purge(lambda: list_holders(b"filler-of-", store))
    rows = table.scan().to_arrow().to_pylist()
    assert_rows_are_served(node, "history", "key", rows, range(KEY_COUNT))
    assert node.read_log().count("building the index") == 1


@pytest.mark.parametrize("commit", ["compaction", "key", "other", "position"])
def test_a_later_commit_does_not_store_an_erased_key(local_lake, start_cluster, commit):
    table = create_table(local_lake)
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    commit_files(table, [write_equality_deletes(table, [{"number": 7}])])
    cluster = start_cluster(build_config(local_lake) | {"purge_deadline": "1h"})
    rows = build_rows(range(KEY_COUNT), "first").filter(~pc.field("key").isin([6, 7]))
    if commit == "compaction":
        commit_files(table, [write_file(table, add_field_ids(table, rows))], [path])
    elif commit == "position":
        commit_files(table, [write_position_deletes(table, [(path, 6), (path, 7)])])
    else:
        commit_files(table, [write_equality_deletes(table, [{commit: 6}, {commit: 7}])])
    cluster.wait_for_snapshot(table)
    assert_rows_are_served(cluster.nodes[0], "history", "key", rows.to_pylist(), range(KEY_COUNT))
    assert not verify_key(cluster, "7", "--skip-scan")["objects"]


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


def encode_integer(value: int) -> bytes:
    """Return the zigzag varint of a positive `value`, as in an entry's sums and first bound."""
    groups = [2 * value >> shift & 0x7F for shift in range(0, value.bit_length() + 1, 7)]
    return bytes([*(group | 0x80 for group in groups[:-1]), groups[-1]])


def test_a_live_entry_keeps_nothing_of_a_deleted_row_or_a_dropped_column(
    tmp_path: Path, lake: Lake, start_cluster: StartCluster
) -> None:
    deleted_time, other_time, amount = (10**15 + 7**power for power in (15, 16, 17))
    columns = {
        "key": [1, 1, 2],
        "number": [deleted_time, deleted_time + 10**9, other_time],
        "amount": [1, 2, amount],
        "note": ["deleted-note", "first-note", "second-note"],
        "other": [4, 5, 6],
    }
    table = create_table_from_rows(lake, pa.table(columns))
    [task] = table.scan().plan_files()
    # The budget of covering rows is a share of the table.
    table.append(pa.table(dict.fromkeys(columns, range(3, 9_000))).cast(pa.table(columns).schema))
    settings = {"sum_columns": ["amount", "other"], "covering_rows_percent": 50}
    config = lake.build_config(key_column="key", order_column="number", **settings)
    cluster = start_cluster(config | {"purge_deadline": "8s"})
    [node], store = cluster.nodes, tmp_path / "s3/index"

    def check_removal(remove_values: Callable[[], Any], *values: bytes) -> None:
        assert all(find_copies(value, cluster, store) for value in values)
        remove_values()
        wait_for_purge(lambda: any(find_copies(v, cluster, store) for v in values))
        rows = table.refresh().scan("key < 3").to_arrow().to_pylist()
        assert_rows_are_served(node, "history", "key", rows, range(3))

    delete_file = write_position_deletes(table, [(task.file.file_path, 0)])
    check_removal(
        lambda: commit_files(table, [delete_file]), encode_integer(deleted_time), b"deleted-"
    )
    for start, row_count in ((deleted_time, 0), (deleted_time + 10**9, 1)):
        assert node.get_rows(1, **{"from": start, "to": start + 1})["row_count"] == row_count
    update = table.update_schema().delete_column("amount").delete_column("note")
    check_removal(update.commit, encode_integer(amount), b"second-note")
    check_removal(table.update_schema().delete_column("number").commit, encode_integer(other_time))
    assert node.get_json("/v1/indexes/history/summary", key=2)["sums"] == {"other": "6"}
    assert node.read_log().count("building the index") == 1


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
    previous_id = table.current_snapshot().parent_snapshot_id
    table.manage_snapshots().set_current_snapshot(previous_id).commit()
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


@pytest.mark.parametrize("kind", ["key", "other_column", "position", "data_file"])
def test_the_values_of_an_unreadable_delete_are_purged(tmp_path, lake, start_cluster, kind):
    table, store = create_table(lake), tmp_path / "s3/index"
    cluster = start_cluster(build_config(lake))
    [node], [task] = cluster.nodes, table.scan("key = 7").plan_files()
    if kind in ("position", "data_file"):
        delete_file = write_position_deletes(table, [(task.file.file_path, 7)])
    else:
        keys = [{"key": 7}, {"key": -1}] if kind == "key" else [{"other": 7}]
        delete_file = write_equality_deletes(table, keys)
    path = (task.file if kind == "data_file" else delete_file).file_path
    content = read_object(table, path)
    write_object(table, path, bytes(len(content)))
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: find_copies(b"first-of-7.", cluster, store))

    def get_status(key):
        return node.send_get("/v1/indexes/history/rows", key=key).status_code

    node.stop()
    node.start()
    cluster.wait_until_ready()
    expected = {6: 422, 7: 422, 8: 200 if kind == "key" else 422, 3_000: 200}
    assert {key: get_status(key) for key in expected} == expected
    assert 'lakeseek_unreadable_files{index="history"} 1' in node.send_get("/metrics").text
    rows = [row for row in build_rows(range(KEY_COUNT), "first").to_pylist() if row["key"] != 7]
    if kind == "key":
        assert_rows_are_served(node, "history", "key", rows[7:], range(8, KEY_COUNT))
    write_object(table, path, content)
    wait_until(lambda: get_status(6) == 200, "the file to be indexed again")
    assert_rows_are_served(node, "history", "key", rows, range(KEY_COUNT))


def test_the_deleted_values_of_an_overwritten_file_are_purged(tmp_path, lake, start_cluster):
    table, store = create_table(lake), tmp_path / "s3/index"
    cluster = start_cluster(build_config(lake))
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    other_file = write_file(table, add_field_ids(table, build_rows(range(1, KEY_COUNT), "other")))
    write_object(table, path, read_object(table, other_file.file_path))
    commit_files(table, [write_position_deletes(table, [(path, 7)])])
    cluster.wait_for_snapshot(table)
    assert cluster.nodes[0].send_get("/v1/indexes/history/rows", key=7).status_code == 422
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    assert get_lookup_status(cluster, 8) == 422


def get_lookup_status(cluster, key):
    return cluster.nodes[0].send_get("/v1/indexes/history/rows", key=key).status_code


def commit_unreadable_deletes(table, cluster, *row_lists):
    files = [write_equality_deletes(table, rows) for rows in row_lists]
    for file in files:
        write_object(table, file.file_path, bytes(file.file_size_in_bytes))
    commit_files(table, files)
    cluster.wait_for_snapshot(table)


def test_a_purge_does_not_index_the_changed_bytes_of_a_file(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    paths = [task.file.file_path for task in table.scan().plan_files()]
    content = read_object(table, path)
    other_file = write_file(table, add_field_ids(table, build_rows(range(KEY_COUNT), "other")))
    write_object(table, path, read_object(table, other_file.file_path))
    commit_unreadable_deletes(table, cluster, [{"key": 7}])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    assert get_lookup_status(cluster, 20) == 422
    write_object(table, path, content)
    wait_until(lambda: get_lookup_status(cluster, 20) == 200, "the restored file")
    commit_files(table, [other_file], paths)
    wait_until(lambda: get_lookup_status(cluster, 7) == 200, "the file that replaces both")


def test_further_unreadable_deletes_do_not_postpone_a_purge(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake) | {"purge_deadline": "32s"})

    def is_purged_after_commit():
        commit_unreadable_deletes(table, cluster, [{"other": 7}])
        return not list_holders(b"first-of-7.", tmp_path / "s3/index")

    wait_until(is_purged_after_commit, "the purge")


def test_many_unreadable_deletes_refuse_no_other_key(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    commit_unreadable_deletes(table, cluster, *40 * [[{"key": 7}]])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    assert [get_lookup_status(cluster, key) for key in (7, 20)] == [422, 200]


@pytest.mark.parametrize("column", ["key", "other"])
def test_a_purge_refuses_only_the_keys_of_live_affected_files(
    tmp_path, lake, start_cluster, column
):
    """Key 50 is between the two data files."""
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    commit_unreadable_deletes(table, cluster, [{column: 7}, {column: 107}])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    assert [get_lookup_status(cluster, key) for key in (7, 50, 107)] == [422, 200, 422]
    rows = build_rows(range(KEY_COUNT), "second")
    commit_files(table, [write_file(table, add_field_ids(table, rows))], [path])
    cluster.wait_for_snapshot(table)
    assert_rows_are_served(cluster.nodes[0], "history", "key", rows.to_pylist(), range(KEY_COUNT))
    assert get_lookup_status(cluster, 107) == 422


@pytest.mark.parametrize("kind", ["key", "position"])
def test_an_unreadable_delete_is_purged_without_an_indexer(tmp_path, lake, start_cluster, kind):
    """The indexer's long deadline keeps it from purging before it stops."""
    table, store = create_table(lake), tmp_path / "s3/index"
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    cluster = start_cluster(build_config(lake) | {"purge_deadline": "1h"}, node_count=0)
    indexer = cluster.add_node("--roles", "index")
    wait_until(lambda: list_holders(b"first-of-7.", store), "the first delta")
    cluster.config_path = cluster.config_path.with_name("server.toml")
    cluster.write_config(cluster.config | {"purge_deadline": "8s"})
    server = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    if kind == "key":
        delete_file = write_equality_deletes(table, [{"key": 7}])
    else:
        delete_file = write_position_deletes(table, [(path, 7)])
    content = read_object(table, delete_file.file_path)
    write_object(table, delete_file.file_path, bytes(len(content)))
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table, node=server)
    indexer.stop()
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))

    def get_status(key):
        return server.send_get("/v1/indexes/history/rows", key=key).status_code

    assert [get_status(key) for key in (7, 8 if kind == "key" else 3_000)] == [503, 200]
    write_object(table, delete_file.file_path, content)
    indexer.start()
    check_rows_return(server, build_rows(range(0), ""))


def test_an_overwritten_delete_file_does_not_cancel_a_later_delete(local_lake, start_cluster):
    table = create_table(local_lake)
    earlier, later = (write_equality_deletes(table, [{"other": value}]) for value in (7, 6))
    commit_files(table, [earlier])
    cluster = start_cluster(build_config(local_lake))
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    write_object(table, earlier.file_path, read_object(table, later.file_path))
    commit_files(table, [later])
    node.start()
    cluster.wait_until_ready()
    cluster.wait_for_snapshot(table)
    assert node.get_rows(6)["rows"] == []


def test_withheld_rows_return_after_a_loss_of_the_tracker(tmp_path, lake, emulator, start_cluster):
    table, store = create_table(lake), tmp_path / "s3/index"
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    cluster = start_cluster(build_config(lake))
    cluster.expect_error("tracker")
    delete_file = write_equality_deletes(table, [{"key": 0}, {"key": 35}])
    content = read_object(table, delete_file.file_path)
    write_object(table, delete_file.file_path, bytes(len(content)))
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    cluster.nodes[0].stop()
    for change_path in list(store.rglob("*.change")):
        delete_object(emulator, store, change_path)
    commit_files(table, [write_position_deletes(table, [(path, 20)])])
    write_object(table, delete_file.file_path, content)
    cluster.nodes[0].start()
    cluster.wait_for_snapshot(table)
    wait_until(lambda: get_lookup_status(cluster, 7) == 200, "the withheld rows")
    rows = build_rows(range(KEY_COUNT), "first").filter(~pc.field("key").isin([0, 20, 35]))
    assert_rows_are_served(cluster.nodes[0], "history", "key", rows.to_pylist(), range(KEY_COUNT))


def test_files_without_a_fingerprint_are_purged(tmp_path, lake, emulator, start_cluster):
    """Release 0.2.0 and a reconstructed tracker have none. The second file is overwritten."""
    table, store = create_table(lake), tmp_path / "s3/index"
    file, changed_file = (
        write_file(table, add_field_ids(table, build_rows(range(39, 60), note)))
        for note in ("later", "other")
    )
    commit_files(table, [file])
    cluster = start_cluster(build_config(lake))
    cluster.expect_error("tracker")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    for change_path in list(store.rglob("*.change")):
        delete_object(emulator, store, change_path)
    write_object(table, file.file_path, read_object(table, changed_file.file_path))
    node.start()
    wait_until(lambda: "reconstructed the file tracker" in node.read_log(), "the new tracker")
    commit_unreadable_deletes(table, cluster, [{"key": 39}])
    wait_for_purge(lambda: list_holders(b"-of-39.", store))
    rows = build_rows(range(39), "first").to_pylist()
    assert_rows_are_served(node, "history", "key", rows, range(39))
    assert "changed since it was indexed" in node.send_get("/v1/indexes/history/rows", key=50).text


def test_an_applied_unreadable_delete_does_not_make_a_file_look_changed(
    tmp_path, lake, emulator, start_cluster
):
    table, store = create_table(lake), tmp_path / "s3/index"
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    earlier = write_position_deletes(table, [(path, row) for row in range(35)])
    later = write_equality_deletes(table, [{"key": 39}])
    commit_files(table, [earlier])
    cluster = start_cluster(build_config(lake))
    cluster.expect_error("tracker")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    for change_path in list(store.rglob("*.change")):
        delete_object(emulator, store, change_path)
    contents = {file.file_path: read_object(table, file.file_path) for file in (earlier, later)}
    for url, content in contents.items():
        write_object(table, url, bytes(len(content)))
    node.start()
    wait_until(lambda: "reconstructed the file tracker" in node.read_log(), "the new tracker")
    commit_files(table, [later])
    wait_until(lambda: not list_holders(b"first-of-39.", store), "the purge")
    for url, content in contents.items():
        write_object(table, url, content)
    wait_until(lambda: all(get_lookup_status(cluster, key) == 200 for key in (36, 39)), "the rows")
    rows = build_rows(range(KEY_COUNT), "first").to_pylist()[35:39]
    assert_rows_are_served(node, "history", "key", rows, range(KEY_COUNT))


def send_lookup_after_unreadable_deletes(store, lake, emulator, start_cluster, case):
    """The second row group gets other keys, is sparse, or has no live row."""
    is_overwritten, row_count = case == "overwritten", 20_000 if case == "sparse" else KEY_COUNT

    def write_keys(keys):
        options = {"compression": "none", "use_dictionary": False, "row_group_size": row_count // 2}
        file_rows = rows.set_column(0, "key", pa.array(keys)).cast(table.schema().as_arrow())
        return write_file(table, file_rows, writer_options=options)

    def send_lookup():
        return node.send_get("/v1/indexes/history/rows", key=30)

    rows = build_rows(range(row_count), "first")
    table = create_table_from_rows(lake, build_rows(range(100, 3_000), "filler"))
    commit_files(table, [data_file := write_keys(range(row_count))])
    path = data_file.file_path
    positions = [0] if is_overwritten else set(range(row_count // 2, row_count)) - {10_001}
    earlier = write_position_deletes(table, [(path, row) for row in positions])
    later = write_equality_deletes(table, [{"key": 7}])
    commit_files(table, [earlier])
    cluster = start_cluster(build_config(lake))
    cluster.expect_error("tracker")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    for change_path in list(store.rglob("*.change")):
        delete_object(emulator, store, change_path)
    contents = {file.file_path: read_object(table, file.file_path) for file in (earlier, later)}
    for url, content in contents.items():
        write_object(table, url, bytes(len(content)))
    if case == "no_copy":
        for copy_path in list(store.glob("**/positions/*")):
            delete_object(emulator, store, copy_path)
    elif is_overwritten:
        replacement = write_keys([*range(20), *range(60, 80)])
        write_object(table, path, read_object(table, replacement.file_path))
    node.start()
    wait_until(lambda: "reconstructed the file tracker" in node.read_log(), "the new tracker")
    commit_files(table, [later])
    wait_until(lambda: not list_holders(b"first-of-7.", store), "the purge")
    for url, content in contents.items():
        write_object(table, url, content)
    wait_until(lambda: send_lookup().ok or "changed since" in send_lookup().text, "the retry")
    return send_lookup()


def test_a_partly_overwritten_file_is_refused_after_unreadable_deletes(
    tmp_path, lake, emulator, start_cluster
):
    response = send_lookup_after_unreadable_deletes(
        tmp_path / "s3/index", lake, emulator, start_cluster, "overwritten"
    )
    assert response.status_code == 422, response.text


@pytest.mark.parametrize(
    "case",
    [
        "deleted",
        "sparse",
        pytest.param("no_copy", marks=mark_known_issue("deleted keys look like overwritten ones")),
    ],
)
def test_a_file_with_a_deleted_row_group_is_served_after_unreadable_deletes(
    case, tmp_path, lake, emulator, start_cluster
):
    response = send_lookup_after_unreadable_deletes(
        tmp_path / "s3/index", lake, emulator, start_cluster, case
    )
    with expect_known_issue():
        assert response.status_code == 200, response.text


def test_a_held_index_does_not_keep_erased_values(tmp_path, lake, start_cluster):
    table, store = create_table(lake), tmp_path / "s3/index"
    delete_file = write_equality_deletes(table, [{"key": 7}])
    commit_files(table, [delete_file])
    cluster = start_cluster(build_config(lake))
    commit_files(table, [], [delete_file.file_path])
    wait_until_blocked(cluster.nodes[0], "rollback")
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))


def test_a_held_index_purges_behind_an_unreadable_delete(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake) | {"purge_deadline": "1h"})
    [node] = cluster.nodes
    commit_unreadable_deletes(table, cluster, [{"key": 7}])
    node.stop(signal.SIGTERM)
    previous_id = table.current_snapshot().parent_snapshot_id
    table.manage_snapshots().set_current_snapshot(previous_id).commit()
    cluster.write_config(cluster.config | {"purge_deadline": "8s"})
    node.start()
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    wait_until_blocked(node, "rollback")
    # A node that restarts during a rollback hold cannot verify its head, and answers 503.
    run_command("accept-head", "history", "--url", node.url)
    wait_until(lambda: get_lookup_status(cluster, 8) == 200, "the accepted head")
    assert get_lookup_status(cluster, 7) == 422


def test_replicas_purge_a_held_index_whose_snapshot_expired(tmp_path, lake, start_cluster):
    """The leader cannot index an expired snapshot again, so the replicas take over after 30 s."""
    table = create_table(lake)
    cluster = start_cluster(build_config(lake) | {"purge_deadline": "24s"})
    [node] = cluster.nodes
    commit_unreadable_deletes(table, cluster, [{"key": 7}])
    previous_id = table.current_snapshot().parent_snapshot_id
    table.manage_snapshots().set_current_snapshot(previous_id).commit()
    expire_old_snapshots(table)
    wait_until(lambda: not list_holders(b"first-of-7.", tmp_path / "s3/index"), "the purge")
    wait_until_blocked(node, "rollback")
    assert get_lookup_status(cluster, 8) == 200
    assert get_lookup_status(cluster, 7) in (422, 503)


def test_a_held_first_build_does_not_keep_erased_values(tmp_path, local_lake, start_cluster):
    table, store = create_table(local_lake), tmp_path / "index"
    delete_file = write_equality_deletes(table, [{"key": 7}])
    commit_files(table, [delete_file])
    cluster = start_cluster(build_config(local_lake))
    cluster.expect_error("head")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    shutil.rmtree(store / "store/indexes")
    commit_files(table, [], [delete_file.file_path])
    node.start()
    wait_until_blocked(node, "rollback")
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))


def test_a_merge_of_readable_position_deletes_causes_no_hold(local_lake, start_cluster):
    table = create_table(local_lake)
    [path] = [task.file.file_path for task in table.scan("key = 7").plan_files()]
    earlier, other = (write_position_deletes(table, [(path, row)]) for row in (7, 20))
    write_object(table, other.file_path, bytes(other.file_size_in_bytes))
    cluster = start_cluster(build_config(local_lake) | {"purge_deadline": "1h"})
    commit_files(table, [earlier, other])
    cluster.wait_for_snapshot(table)
    merged = write_position_deletes(table, [(path, 7), (path, 8)])
    commit_files(table, [merged], [earlier.file_path])

    def get_final_status():
        status = cluster.nodes[0].get_index_status()
        is_current = status["snapshot_id"] == str(table.current_snapshot().snapshot_id)
        return (is_current or status["stale_reason"] == "rollback") and status

    status = wait_until(get_final_status, "the new snapshot or a hold")
    assert status["stale_reason"] != "rollback"


def test_a_lost_value_object_stops_neither_purges_nor_other_keys(
    tmp_path: Path, lake: Lake, emulator: Emulator, start_cluster: StartCluster
) -> None:
    table, store = create_table(lake), tmp_path / "s3/index"
    cluster = start_indexer_and_server(start_cluster, lake, "index")
    indexer, server = cluster.nodes
    base_path = wait_for_value_object(b"first-of-7.", store)
    second_rows = build_rows(range(KEY_COUNT), "second", 1_000)
    table.append(second_rows)
    lost_path = wait_for_value_object(b"second-of-7.", store)
    assert lost_path != base_path
    # The purge must not replace the object before it is lost.
    emulator.add_fault({"type": "error", "status": 500}, method="GET", suffix=".values")
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    cluster.wait_for_snapshot(table, node=server)
    indexer.stop()
    lost_keys = {
        key for key in range(KEY_COUNT) if f"-of-{key}.".encode() in lost_path.read_bytes()
    }
    delete_object(emulator, store, lost_path)
    emulator.clear_faults()

    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    for key in set(range(KEY_COUNT)) - {7}:
        response = server.send_get("/v1/indexes/history/rows", key=key, columns="note")
        assert response.status_code == (503 if key in lost_keys else 200), response.text
    indexer.start()
    check_rows_return(server, second_rows)
    assert indexer.read_log().count("building the index") == 1


def test_a_paused_node_does_not_repair_purged_values_back_into_the_store(
    tmp_path: Path, lake: Lake, emulator: Emulator, start_cluster: StartCluster
) -> None:
    table, store = create_table(lake), tmp_path / "s3/index"
    cluster = start_indexer_and_server(start_cluster, lake, "serve,index")
    indexer, server = cluster.nodes
    wait_for_value_object(b"first-of-7.", store)
    second_rows = build_rows(range(7, 8), "second", 1_000)
    table.append(second_rows)
    cluster.wait_for_snapshot(table, node=server)
    server.pause()
    commit_files(table, [write_equality_deletes(table, [{"key": 7}])])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: list_holders(b"-of-7.", store))
    indexer.stop()
    manifests = list(store.glob("**/shards/*-of-8/manifest"))
    for path in [*store.glob("**/shards/*/manifest"), *store.glob("**/shards/*/*.seg")]:
        delete_object(emulator, store, path)
    server.process.send_signal(signal.SIGCONT)
    assert len(manifests) == 8
    wait_until(lambda: all(path.exists() for path in manifests), "new shard manifests")
    assert LOSS_ERROR in server.read_log()
    # A merge that the pause interrupted can still upload its objects, but never commits them.
    wait_for_purge(lambda: list_holders(b"-of-7.", store))
    indexer.start()
    check_rows_return(server, second_rows)


def run_purging_faults(deployment: Deployment, faults: list[Fault]) -> None:
    """Return one deadline after the writer has dropped its column."""
    directory = deployment.directory
    wait_until(lambda: not read_commits(directory)[-1].has_notes, "the column to be dropped")
    deployment.wait_for_new_commit()
    end_time = time.monotonic() + PURGE_DEADLINE_SECONDS + 2 * SCAN_INTERVAL_SECONDS
    for fault in faults:
        run_fault(deployment, fault)
    time.sleep(max(0, end_time - time.monotonic()))


@pytest.mark.long
def test_removed_values_leave_in_time_during_repairs(tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=3, rate=10) as deployment:
        deployment.index_settings = INCLUDED_COLUMNS
        deployment.start_processes()
        store = deployment.index_store
        wait_until(lambda: len(list(store.glob("**/*-of-16/*.values"))) >= 16, "value objects")
        run_purging_faults(deployment, PURGING_FAULTS)
    report = check_history(tmp_path)
    assert not report["first_violations"], report
    # The notes of the first commit alone are 1,000 values.
    assert report["stored_value_count"] > 2_000 and report["due_value_count"] > 1_000, report
    assert any(LOSS_ERROR in path.read_text() for path in tmp_path.glob("node-*.log"))


@pytest.mark.long
def test_removed_values_leave_covering_rows_in_time(tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=3, rate=10) as deployment:
        deployment.index_settings = {"covering_rows_percent": 100}
        deployment.start_processes()
        run_purging_faults(deployment, [kill_leader])
    report = check_history(tmp_path)
    assert not report["first_violations"], report
    # Only an entry of one row stores its values with their common prefix.
    assert report["stored_value_count"] > 100 and report["due_value_count"] > 1_000, report


@pytest.mark.parametrize(
    ("value", "scan_time", "period", "is_violation"),
    [
        (generate_row(1)[3], 500, None, False),
        (generate_row(2)[3], 71, None, False),
        (generate_row(2)[3], 73, None, True),
        (generate_note(1), 81, None, False),
        (generate_note(1), 83, None, True),
        (generate_note(1), 83, FaultPeriod("repair", 30, 40, 1, damages_index=True), True),
        (generate_note(1), 91, FaultPeriod("kill_cluster", 30, 40), False),
        (generate_note(1), 93, FaultPeriod("kill_cluster", 30, 40), True),
        (generate_note(1), 83, FaultPeriod("outage", 30, 40, delays_purge=True), False),
        (generate_note(1), 101, FaultPeriod("outage", 30, 40, delays_purge=True), True),
    ],
)
def test_checker_finds_overdue_values(
    value: str, scan_time: float, period: FaultPeriod | None, is_violation: bool
) -> None:
    commits = [
        Commit("first", "append", 0, 1, [1, 1, 2], []),
        Commit("second", "delete", 10, 11, [], [1, 2]),
        Commit("third", "append", 20, 21, [3], [], has_notes=False),
    ]
    operations = [
        Operation("a", "status", [], None, 0, commit.end_time + 1, snapshot_id=commit.snapshot_id)
        for commit in commits
    ]
    removal_times = find_removal_times(commits, operations)
    _, messages = check_scans(
        [StoreScan(scan_time, [value])], removal_times, [period] if period else []
    )
    assert bool(messages) == is_violation

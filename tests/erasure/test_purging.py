"""After `purge_deadline`, no stored object holds a value that the table has removed."""

import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness.answers import assert_rows_are_served
from harness.cluster import Cluster, StartCluster
from harness.emulator import Emulator
from harness.erasure import find_copies, list_holders, verify_key
from harness.lake import Lake
from harness.processes import wait_until
from harness.purging import (
    KEY_COUNT,
    LOSS_ERROR,
    build_config,
    build_rows,
    check_rows_return,
    create_table,
    create_table_from_rows,
    delete_object,
    find_file_of_key,
    wait_for_purge,
)
from harness.table_files import (
    add_field_ids,
    commit_files,
    write_equality_deletes,
    write_file,
    write_position_deletes,
)


def wait_for_value_object(text: bytes, store: Path) -> Path:
    def find_only_holder() -> Path | None:
        paths = list(list_holders(text, store))
        return paths[0] if len(paths) == 1 and paths[0].match("shards/*/*.values") else None

    path: Path = wait_until(find_only_holder, f"{text!r} to be in one value object")
    return path


def start_indexer_and_server(start_cluster: StartCluster, lake: Lake, roles: str) -> Cluster:
    cluster = start_cluster(build_config(lake), node_count=0)
    cluster.expect_error(LOSS_ERROR)
    cluster.add_node("--roles", roles)
    cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    return cluster


def test_the_values_of_a_dropped_column_are_purged_without_another_commit(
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
    path = find_file_of_key(table, 7)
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

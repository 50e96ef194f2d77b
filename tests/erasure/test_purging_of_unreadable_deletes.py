"""The values that an unreadable delete may remove are purged, and their keys are refused."""

import signal

import pytest
from harness.answers import assert_rows_are_served
from harness.erasure import find_copies, list_holders
from harness.processes import wait_until
from harness.purging import (
    KEY_COUNT,
    build_config,
    build_rows,
    check_rows_return,
    commit_unreadable_deletes,
    corrupt_files,
    create_table,
    find_file_of_key,
    get_lookup_status,
    wait_for_purge,
    wait_for_statuses,
)
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)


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
    restore_files = corrupt_files(table, task.file if kind == "data_file" else delete_file)
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: find_copies(b"first-of-7.", cluster, store))
    node.stop()
    node.start()
    cluster.wait_until_ready()
    wait_for_statuses(node, {6: 422, 7: 422, 8: 200 if kind == "key" else 422, 3_000: 200})
    assert 'lakeseek_unreadable_files{index="history"} 1' in node.send_get("/metrics").text
    rows = [row for row in build_rows(range(KEY_COUNT), "first").to_pylist() if row["key"] != 7]
    if kind == "key":
        assert_rows_are_served(node, "history", "key", rows[7:], range(8, KEY_COUNT))
    restore_files()
    wait_until(lambda: get_lookup_status(node, 6) == 200, "the file to be indexed again")
    assert_rows_are_served(node, "history", "key", rows, range(KEY_COUNT))


def test_a_key_outside_the_bounds_of_an_unreadable_delete_is_purged(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake, trusts_bounds=False))
    [node], delete_file = cluster.nodes, write_equality_deletes(table, [{"key": 2}, {"key": 7}])
    delete_file.upper_bounds.update(delete_file.lower_bounds)
    restore_files = corrupt_files(table, delete_file)
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    restore_files()
    wait_until(lambda: get_lookup_status(node, 6) == 200, "the file to be indexed again")
    assert [len(node.get_rows(key)["rows"]) for key in (2, 6, 7)] == [0, 1, 0]


def test_the_deleted_values_of_an_overwritten_file_are_purged(tmp_path, lake, start_cluster):
    table, store = create_table(lake), tmp_path / "s3/index"
    cluster = start_cluster(build_config(lake))
    path = find_file_of_key(table, 7)
    other_file = write_file(table, add_field_ids(table, build_rows(range(1, KEY_COUNT), "other")))
    write_object(table, path, read_object(table, other_file.file_path))
    commit_files(table, [write_position_deletes(table, [(path, 7)])])
    cluster.wait_for_snapshot(table)
    assert cluster.nodes[0].send_get("/v1/indexes/history/rows", key=7).status_code == 422
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    wait_for_statuses(cluster.nodes[0], {8: 422})


def test_a_purge_does_not_index_the_changed_bytes_of_a_file(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    path = find_file_of_key(table, 7)
    paths = [task.file.file_path for task in table.scan().plan_files()]
    content = read_object(table, path)
    other_file = write_file(table, add_field_ids(table, build_rows(range(KEY_COUNT), "other")))
    write_object(table, path, read_object(table, other_file.file_path))
    commit_unreadable_deletes(table, cluster, [{"key": 7}])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    wait_for_statuses(cluster.nodes[0], {20: 422})
    write_object(table, path, content)
    wait_until(lambda: get_lookup_status(cluster.nodes[0], 20) == 200, "the restored file")
    commit_files(table, [other_file], paths)
    wait_until(lambda: get_lookup_status(cluster.nodes[0], 7) == 200, "the file that replaces both")


def test_many_unreadable_deletes_refuse_no_other_key(tmp_path, lake, start_cluster):
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    commit_unreadable_deletes(table, cluster, *40 * [[{"key": 7}]])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    wait_for_statuses(cluster.nodes[0], {7: 422, 20: 200})


@pytest.mark.parametrize("column", ["key", "other"])
def test_a_purge_refuses_only_the_keys_of_live_affected_files(
    tmp_path, lake, start_cluster, column
):
    """Key 50 is between the two data files."""
    table = create_table(lake)
    cluster = start_cluster(build_config(lake))
    path = find_file_of_key(table, 7)
    commit_unreadable_deletes(table, cluster, [{column: 7}, {column: 107}])
    wait_for_purge(lambda: list_holders(b"first-of-7.", tmp_path / "s3/index"))
    wait_for_statuses(cluster.nodes[0], {7: 422, 50: 200, 107: 422})
    rows = build_rows(range(KEY_COUNT), "second")
    commit_files(table, [write_file(table, add_field_ids(table, rows))], [path])
    cluster.wait_for_snapshot(table)
    assert_rows_are_served(cluster.nodes[0], "history", "key", rows.to_pylist(), range(KEY_COUNT))
    assert get_lookup_status(cluster.nodes[0], 107) == 422


@pytest.mark.parametrize("kind", ["key", "position"])
def test_an_unreadable_delete_is_purged_without_an_indexer(tmp_path, lake, start_cluster, kind):
    """The indexer's long deadline keeps it from purging before it stops."""
    table, store = create_table(lake), tmp_path / "s3/index"
    path = find_file_of_key(table, 7)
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
    restore_files = corrupt_files(table, delete_file)
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table, node=server)
    indexer.stop()
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    assert [get_lookup_status(server, key) for key in (7, 8 if kind == "key" else 3_000)] == [
        503,
        200,
    ]
    restore_files()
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

"""Purges and withheld rows after the file tracker was lost and reconstructed."""

import signal
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness.answers import assert_rows_are_served
from harness.cluster import Cluster, Node
from harness.emulator import Emulator
from harness.erasure import list_holders
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.processes import wait_until
from harness.purging import (
    KEY_COUNT,
    build_config,
    build_rows,
    commit_unreadable_deletes,
    corrupt_files,
    create_table,
    create_table_from_rows,
    delete_object,
    find_file_of_key,
    get_lookup_status,
    wait_for_purge,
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


def delete_tracker(cluster: Cluster, emulator: Emulator, store: Path) -> None:
    cluster.expect_error("tracker")
    for path in list(store.rglob("*.change")):
        delete_object(emulator, store, path)


def start_without_tracker(node: Node) -> None:
    node.start()
    wait_until(lambda: "reconstructed the file tracker" in node.read_log(), "the new tracker")


def test_withheld_rows_return_after_a_loss_of_the_tracker(tmp_path, lake, emulator, start_cluster):
    table, store = create_table(lake), tmp_path / "s3/index"
    path = find_file_of_key(table, 7)
    cluster = start_cluster(build_config(lake))
    delete_file = write_equality_deletes(table, [{"key": 0}, {"key": 35}])
    restore_files = corrupt_files(table, delete_file)
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    wait_for_purge(lambda: list_holders(b"first-of-7.", store))
    cluster.nodes[0].stop()
    delete_tracker(cluster, emulator, store)
    commit_files(table, [write_position_deletes(table, [(path, 20)])])
    restore_files()
    cluster.nodes[0].start()
    cluster.wait_for_snapshot(table)
    wait_until(lambda: get_lookup_status(cluster.nodes[0], 7) == 200, "the withheld rows")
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
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    delete_tracker(cluster, emulator, store)
    write_object(table, file.file_path, read_object(table, changed_file.file_path))
    start_without_tracker(node)
    commit_unreadable_deletes(table, cluster, [{"key": 39}])
    wait_for_purge(lambda: list_holders(b"-of-39.", store))
    rows = build_rows(range(39), "first").to_pylist()
    assert_rows_are_served(node, "history", "key", rows, range(39))
    assert "changed since it was indexed" in node.send_get("/v1/indexes/history/rows", key=50).text


def test_an_applied_unreadable_delete_does_not_make_a_file_look_changed(
    tmp_path, lake, emulator, start_cluster
):
    table, store = create_table(lake), tmp_path / "s3/index"
    path = find_file_of_key(table, 7)
    earlier = write_position_deletes(table, [(path, row) for row in range(35)])
    later = write_equality_deletes(table, [{"key": 39}])
    commit_files(table, [earlier])
    cluster = start_cluster(build_config(lake))
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    delete_tracker(cluster, emulator, store)
    restore_files = corrupt_files(table, earlier, later)
    start_without_tracker(node)
    commit_files(table, [later])
    wait_until(lambda: not list_holders(b"first-of-39.", store), "the purge")
    restore_files()
    wait_until(
        lambda: all(get_lookup_status(cluster.nodes[0], key) == 200 for key in (36, 39)), "the rows"
    )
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
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    delete_tracker(cluster, emulator, store)
    restore_files = corrupt_files(table, earlier, later)
    if case == "no_copy":
        for copy_path in list(store.glob("**/positions/*")):
            delete_object(emulator, store, copy_path)
    elif is_overwritten:
        replacement = write_keys([*range(20), *range(60, 80)])
        write_object(table, path, read_object(table, replacement.file_path))
    start_without_tracker(node)
    commit_files(table, [later])
    wait_until(lambda: not list_holders(b"first-of-7.", store), "the purge")
    restore_files()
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

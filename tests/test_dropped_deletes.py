"""A commit that drops a delete file holds the index if, and only if, a removed row may return."""

import signal

import pyarrow.compute as pc
import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import assert_table_is_served, generate_history
from harness.processes import wait_until
from harness.rollbacks import (
    ERASED_KEY,
    assert_acceptance_is_required,
    assert_key_is_not_returned,
    erase_key,
    lose_index_store,
    run_accept_rollback,
    wait_for_decision,
    wait_for_recorded_snapshot,
)
from harness.table_files import (
    commit_files,
    compact_table,
    expire_old_snapshots,
    write_equality_deletes,
    write_object,
    write_position_deletes,
)


def list_positions(table, key):
    [task] = table.scan().plan_files()
    positions = pc.indices_nonzero(pc.equal(table.scan().to_arrow()["listener_id"], key))
    return [(task.file.file_path, position) for position in positions.to_pylist()]


@pytest.mark.parametrize("case", ["appended", "partial", "compacted", "expired", "lost_store"])
def test_a_dropped_delete_file_is_held(case, tmp_path, local_lake, local_table, start_cluster):
    table, positions = local_table, list_positions(local_table, ERASED_KEY)
    delete_file, replacements = write_equality_deletes(table, [{"listener_id": ERASED_KEY}]), []
    if case in ("partial", "expired"):
        delete_file = write_position_deletes(table, positions)
        replacements = [write_position_deletes(table, positions[1:])]
    commit_files(table, [delete_file])
    cluster = start_cluster(local_lake.build_config())
    [node] = cluster.nodes
    wait_for_recorded_snapshot(cluster, table)
    node.stop(signal.SIGTERM)
    commit_files(table, replacements, [delete_file.file_path])
    if case == "appended":
        table.append(generate_history(2))
    elif case == "compacted":
        compact_table(table)
    elif case == "expired":
        expire_old_snapshots(table)
    elif case == "lost_store":
        lose_index_store(cluster, tmp_path)
    node.start()
    wait_until(lambda: "delete files" in node.read_log(), "the hold")
    keys = run_accept_rollback(cluster, "--dry-run").split()
    assert keys == [str(ERASED_KEY)] or (case == "expired" and str(ERASED_KEY) in keys)
    assert_acceptance_is_required(cluster, node, table)


def test_a_repeated_delete_ends_the_hold(local_lake, local_table, start_cluster):
    delete_file = write_equality_deletes(local_table, [{"listener_id": ERASED_KEY}])
    commit_files(local_table, [delete_file])
    cluster = start_cluster(local_lake.build_config())
    [node] = cluster.nodes
    commit_files(local_table, removed_paths=[delete_file.file_path])
    assert wait_for_decision(node, local_table)
    erase_key(local_table)
    cluster.wait_for_snapshot(local_table)
    assert node.get_rows(ERASED_KEY)["rows"] == []


def test_maintenance_of_delete_files_is_followed(local_lake, local_table, start_cluster):
    table, positions = local_table, list_positions(local_table, ERASED_KEY)
    files = [
        write_position_deletes(table, positions[:1]),
        write_position_deletes(table, positions[1:]),
        write_equality_deletes(table, [{"listener_id": ERASED_KEY}]),
        write_equality_deletes(table, [{"listener_id": 1_000}]),
    ]
    commit_files(table, files)
    cluster = start_cluster(local_lake.build_config())
    [node], merged = cluster.nodes, write_position_deletes(table, positions)
    for added, removed in [([merged], files[:2]), ([], files[2:3]), ([], files[3:])]:
        commit_files(table, added, [file.file_path for file in removed])
        assert not wait_for_decision(node, table)
        assert_key_is_not_returned(node)
    node.stop(signal.SIGTERM)
    compact_table(table)
    commit_files(table, removed_paths=[merged.file_path])
    node.start()
    assert not wait_for_decision(node, table)
    cluster.wait_for_snapshot(table)
    assert_table_is_served([node], table)


@pytest.mark.parametrize(
    "requires_proof",
    [False, pytest.param(True, marks=mark_known_issue("an expired delete file is not comparable"))],
)
def test_merged_position_deletes_are_followed_after_an_expiry(
    requires_proof, local_lake, local_table, start_cluster
):
    table, positions = local_table, list_positions(local_table, ERASED_KEY)
    replaced = write_position_deletes(table, positions[:1])
    commit_files(table, [replaced])
    [node] = start_cluster(local_lake.build_config(require_proof_of_descent=requires_proof)).nodes
    node.stop(signal.SIGTERM)
    commit_files(table, [write_position_deletes(table, positions)], [replaced.file_path])
    expire_old_snapshots(table)
    node.start()
    is_held = wait_for_decision(node, table)
    with expect_known_issue():
        assert not is_held


@mark_known_issue("an unreadable delete file does not show that it replaces another")
def test_an_unreadable_replacement_causes_no_hold(local_lake, local_table, start_cluster):
    table, positions = local_table, list_positions(local_table, ERASED_KEY)
    replaced, merged = (write_position_deletes(table, part) for part in (positions[:1], positions))
    commit_files(table, [replaced])
    [node] = start_cluster(local_lake.build_config()).nodes
    write_object(table, merged.file_path, bytes(merged.file_size_in_bytes))
    commit_files(table, [merged], [replaced.file_path])
    is_held = wait_for_decision(node, table)
    with expect_known_issue():
        assert not is_held

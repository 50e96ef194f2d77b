"""An index that is added to the configuration holds if and only if the others of its table do."""

import re
import signal

import pytest
from harness.cluster import wait_until_blocked
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import HISTORY_INDEX, generate_history
from harness.processes import wait_until
from harness.rollbacks import (
    ERASED_KEY,
    delete_old_metadata_files,
    drop_served_delete,
    erase_history,
    erase_key,
    has_copied_files,
    lose_index_store,
    roll_back_table,
    run_accept_rollback,
    serve_erasure,
    write_input,
)
from harness.table_files import (
    commit_files,
    compact_table,
    expire_old_snapshots,
    get_snapshot_id,
    write_equality_deletes,
)


@pytest.fixture
def input_url(tmp_path):
    return write_input(tmp_path, 1)


@pytest.fixture
def table(local_lake, input_url):
    table = local_lake.create_table()
    table.add_files([input_url])
    return table


@pytest.fixture
def cluster(local_lake, table, start_cluster):
    return start_cluster(local_lake.build_config())


def restart_with_indexes(cluster, *names):
    cluster.nodes[0].stop(signal.SIGTERM)
    indexes = [HISTORY_INDEX | {"name": name} for name in names]
    cluster.write_config(cluster.config | {"indexes": indexes})
    cluster.nodes[0].start()


def get_decision(cluster, table, index):
    status = cluster.nodes[0].get_index_status(index)
    if (status["blocked"] or {}).get("reason") == "rollback":
        return "hold"
    return "follow" if status.get("snapshot_id") == str(get_snapshot_id(table)) else None


def wait_for_index_decision(cluster, table, index):
    return wait_until(lambda: get_decision(cluster, table, index), f"the decision of {index}")


def test_a_new_index_holds_for_a_recreated_table(local_lake, table, cluster, input_url):
    serve_erasure(cluster, table)
    local_lake.catalog.drop_table("ravel.history")
    table = local_lake.create_table()
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "history", "next")
    assert wait_for_index_decision(cluster, table, "next") == "hold"


def test_a_new_index_holds_for_a_dropped_and_expired_delete(table, cluster):
    delete_file = write_equality_deletes(table, [{"listener_id": ERASED_KEY}])
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    cluster.nodes[0].stop(signal.SIGTERM)
    commit_files(table, [], [delete_file.file_path])
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "history", "next")
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    assert wait_for_index_decision(cluster, table, "next") == "hold"


@pytest.mark.parametrize(
    ("expected", "is_store_lost"), [("hold", False), ("hold", True), ("follow", False)]
)
def test_an_index_with_a_reused_name_decides_as_the_other_index(
    expected, is_store_lost, tmp_path, table, cluster
):
    table.delete("listener_id = 1")
    cluster.wait_for_snapshot(table)
    first_id = get_snapshot_id(table)
    restart_with_indexes(cluster, "next")
    table.delete(f"listener_id = {ERASED_KEY}")
    cluster.wait_for_snapshot(table, "next")
    erasure_id = get_snapshot_id(table)
    if expected == "hold":
        roll_back_table(table, first_id)
        expire_old_snapshots(table)
    else:
        table.append(generate_history(2))
        cluster.wait_for_snapshot(table, "next")
        expire_old_snapshots(table)
        delete_old_metadata_files(table)
    assert wait_for_index_decision(cluster, table, "next") == expected
    if is_store_lost:
        wait_until(lambda: has_copied_files(cluster, erasure_id, "next"), "the copy")
        cluster.nodes[0].stop(signal.SIGTERM)
        lose_index_store(cluster, tmp_path)
    restart_with_indexes(cluster, "next", "history")
    if expected == "hold":
        wait_until_blocked(cluster.nodes[0], "rollback")
    else:
        assert wait_for_index_decision(cluster, table, "history") == "follow"


def test_a_repeated_removal_ends_the_hold_of_a_new_index(table, cluster, input_url):
    serve_erasure(cluster, table)
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "history", "next")
    assert wait_for_index_decision(cluster, table, "next") == "hold"
    commit_files(table, [], [input_url])
    cluster.wait_for_snapshot(table)
    cluster.wait_for_snapshot(table, "next")


def test_a_new_index_follows_an_accepted_file_after_an_expiry(table, cluster, input_url):
    serve_erasure(cluster, table)
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    run_accept_rollback(cluster)
    cluster.wait_for_snapshot(table)
    cluster.nodes[0].stop(signal.SIGTERM)
    table.append(generate_history(2))
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "history", "next")
    cluster.wait_for_snapshot(table)
    assert wait_for_index_decision(cluster, table, "next") == "follow"


def test_a_new_index_inherits_the_newest_record_despite_an_earlier_hold(table, cluster):
    first_id = get_snapshot_id(table)
    table.append(generate_history(2))
    cluster.wait_for_snapshot(table)
    second_id = get_snapshot_id(table)
    roll_back_table(table, first_id)
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    cluster.nodes[0].stop(signal.SIGTERM)
    table.manage_snapshots().set_current_snapshot(second_id).commit()
    table.append(generate_history(3))
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "next")
    third_id = erase_key(table)
    cluster.wait_for_snapshot(table, "next")
    cluster.nodes[0].stop(signal.SIGTERM)
    roll_back_table(table, third_id)
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "next", "third")
    assert wait_for_index_decision(cluster, table, "next") == "hold"
    assert wait_for_index_decision(cluster, table, "third") == "hold"


def test_a_new_index_does_not_inherit_an_accepted_hold(table, cluster, input_url):
    serve_erasure(cluster, table)
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "next")
    assert wait_for_index_decision(cluster, table, "next") == "hold"
    run_accept_rollback(cluster, "next")
    cluster.wait_for_snapshot(table, "next")
    restart_with_indexes(cluster, "next", "third")
    assert wait_for_index_decision(cluster, table, "third") == "follow"


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_two_indexes_that_replace_another_hold(is_store_lost, tmp_path, table, cluster):
    drop_served_delete(cluster, table)
    if is_store_lost:
        lose_index_store(cluster, tmp_path)
    restart_with_indexes(cluster, "next", "third")
    for name in ("next", "third"):
        assert wait_for_index_decision(cluster, table, name) == "hold"
    assert str(ERASED_KEY) in run_accept_rollback(cluster, "next", "--dry-run").split()
    run_accept_rollback(cluster, "next")
    for name in ("next", "third"):
        cluster.wait_for_snapshot(table, name)


def test_an_index_that_has_served_needs_its_own_acceptance(table, cluster):
    restart_with_indexes(cluster, "history", "next")
    first_id = erase_key(table)
    for name in ("history", "next"):
        cluster.wait_for_snapshot(table, name)
    roll_back_table(table, first_id)
    run_accept_rollback(cluster, "history")
    table.append(generate_history(2))
    cluster.wait_for_snapshot(table)
    restart_with_indexes(cluster, "history", "next", "third")
    for name in ("third", "next"):
        assert wait_for_index_decision(cluster, table, name) == "hold"
    run_accept_rollback(cluster, "next")
    for name in ("next", "third"):
        cluster.wait_for_snapshot(table, name)


def test_a_hold_that_starts_during_the_first_build_stops_it(lake, emulator, start_cluster):
    table = lake.create_table()
    table.append(generate_history(1))
    cluster, [task] = start_cluster(lake.build_config()), table.scan().plan_files()
    cluster.nodes[0].stop(signal.SIGTERM)
    emulator.add_fault({"type": "error", "status": 500}, suffix=task.file.file_path[-40:])
    restart_with_indexes(cluster, "history", "next")
    log = cluster.nodes[0].read_log
    wait_until(lambda: re.search("building the index.*next", log()), "the build")
    first_id = erase_key(table)
    cluster.wait_for_snapshot(table)
    roll_back_table(table, first_id)
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    emulator.clear_faults()
    assert wait_for_index_decision(cluster, table, "next") == "hold"


def test_frequent_removals_do_not_restart_a_new_index(table, cluster):
    serve_erasure(cluster, table)
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "history", "next")
    [node] = cluster.nodes

    def is_ready_after_compaction():
        compact_table(table, generate_history(5, 50))
        return node.get_index_status("next")["ready"]

    wait_until(is_ready_after_compaction, "the first version")
    assert "restarting indexing" not in node.read_log()
    cluster.wait_for_snapshot(table, "next")


@mark_known_issue("a deleted history looks the same with and without a rollback")
def test_the_record_of_a_removed_index_causes_no_hold_without_a_rollback(
    local_lake, table, cluster
):
    serve_erasure(cluster, table)
    local_lake.create_table("other").append(generate_history(1))
    cluster.nodes[0].stop(signal.SIGTERM)
    cluster.write_config(local_lake.build_config(name="other", table="ravel.other"))
    cluster.nodes[0].start()
    erase_history(table)
    restart_with_indexes(cluster, "next")
    decision = wait_for_index_decision(cluster, table, "next")
    with expect_known_issue():
        assert decision == "follow"

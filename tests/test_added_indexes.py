"""An index that is added to the configuration holds if and only if the others of its table do."""

import signal

import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import HISTORY_INDEX, generate_history
from harness.processes import wait_until
from harness.rollbacks import (
    ERASED_KEY,
    delete_old_metadata_files,
    erase_key,
    roll_back_table,
    run_accept_rollback,
    serve_erasure,
    write_input,
)
from harness.table_files import (
    commit_files,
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


def is_fresh(cluster, index):
    response = cluster.nodes[0].send_get(f"/v1/indexes/{index}/rows", key=0, timeout_ms=500)
    return response.ok and not response.json()["stale"]


def wait_for_index_decision(cluster, table, index):
    return wait_until(lambda: get_decision(cluster, table, index), f"the decision of {index}")


@mark_known_issue("removals are not inherited without a served snapshot of the same table UUID")
def test_a_new_index_holds_for_a_recreated_table(local_lake, table, cluster, input_url):
    serve_erasure(cluster, table)
    local_lake.catalog.drop_table("ravel.history")
    table = local_lake.create_table()
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "history", "next")
    decision = wait_for_index_decision(cluster, table, "next")
    with expect_known_issue():
        assert decision == "hold"


@mark_known_issue("a new index does not inherit the tracked deletes")
def test_a_new_index_holds_for_a_dropped_and_expired_delete(table, cluster):
    delete_file = write_equality_deletes(table, [{"listener_id": ERASED_KEY}])
    commit_files(table, [delete_file])
    cluster.wait_for_snapshot(table)
    cluster.nodes[0].stop(signal.SIGTERM)
    commit_files(table, [], [delete_file.file_path])
    expire_old_snapshots(table)
    restart_with_indexes(cluster, "history", "next")
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    decision = wait_for_index_decision(cluster, table, "next")
    with expect_known_issue():
        assert decision == "hold"


@mark_known_issue("an index with the name of a removed one uses only that outdated record")
@pytest.mark.parametrize("expected", ["hold", "follow"])
def test_an_index_with_a_reused_name_decides_as_the_other_index(expected, table, cluster):
    table.delete("listener_id = 1")
    cluster.wait_for_snapshot(table)
    first_id = get_snapshot_id(table)
    restart_with_indexes(cluster, "next")
    table.delete(f"listener_id = {ERASED_KEY}")
    cluster.wait_for_snapshot(table, "next")
    if expected == "hold":
        roll_back_table(table, first_id)
        expire_old_snapshots(table)
    else:
        table.append(generate_history(2))
        cluster.wait_for_snapshot(table, "next")
        expire_old_snapshots(table)
        delete_old_metadata_files(table)
    assert wait_for_index_decision(cluster, table, "next") == expected
    restart_with_indexes(cluster, "next", "history")
    wait_until(
        lambda: get_decision(cluster, table, "history") == "hold" or is_fresh(cluster, "history"),
        "a hold or a fresh answer",
    )
    with expect_known_issue():
        assert get_decision(cluster, table, "history") == expected


@mark_known_issue("an inherited record has no file tracker with which to compare the table")
def test_a_repeated_removal_ends_the_hold_of_a_new_index(table, cluster, input_url):
    serve_erasure(cluster, table)
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "history", "next")
    assert wait_for_index_decision(cluster, table, "next") == "hold"
    commit_files(table, [], [input_url])
    cluster.wait_for_snapshot(table)
    with expect_known_issue():
        wait_until(lambda: get_decision(cluster, table, "next") == "follow", "the snapshot", 30)


@mark_known_issue("a new index inherits the removals of accepted files, but no file tracker")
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
    decision = wait_for_index_decision(cluster, table, "next")
    with expect_known_issue():
        assert decision == "follow"


@mark_known_issue("was_held ranks the record of a removed index above a newer one")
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
    decision = wait_for_index_decision(cluster, table, "third")
    with expect_known_issue():
        assert decision == "hold"


@mark_known_issue("was_held ranks the record of a removed index above a newer one")
def test_a_new_index_does_not_inherit_an_accepted_hold(table, cluster, input_url):
    serve_erasure(cluster, table)
    table.add_files([input_url])
    assert wait_for_index_decision(cluster, table, "history") == "hold"
    restart_with_indexes(cluster, "next")
    assert wait_for_index_decision(cluster, table, "next") == "hold"
    run_accept_rollback(cluster, "next")
    cluster.wait_for_snapshot(table, "next")
    restart_with_indexes(cluster, "next", "third")
    decision = wait_for_index_decision(cluster, table, "third")
    with expect_known_issue():
        assert decision == "follow"

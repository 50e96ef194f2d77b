"""Erased rows stay erased when a table returns to an earlier state, whatever follows."""

import json

import pytest
from harness.cluster import wait_until_blocked
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import (
    ERASED_KEY,
    delete_old_metadata_files,
    erase_history,
    erase_key,
    roll_back_table,
    wait_for_decision,
)
from harness.scenario import is_held
from harness.table_files import compact_table, expire_old_snapshots, get_snapshot_id, read_object
from pyiceberg.table.update.snapshot import ExpireSnapshots


def test_a_rolled_back_append_resumes_at_the_next_commit(scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    table.append(generate_history(2))
    leader = scenario.start()
    before = leader.get_rows(3)
    roll_back_table(table, first_id)
    wait_until_blocked(leader, "rollback")
    successor = scenario.cluster.add_node()
    scenario.cluster.wait_until_ready()
    leader.stop()
    scenario.cluster.nodes.reverse()
    wait_until(lambda: "accept-rollback" in successor.read_log(), "the new leader's decision")
    after = successor.get_rows(3)
    assert (after["snapshot_id"], after["rows"]) == (before["snapshot_id"], before["rows"])
    assert (after["stale"], after["stale_reason"]) == (True, "rollback")

    table.append(generate_history(3))
    leader.start()
    scenario.wait_until_served()
    scenario.assert_rows_match()


def compact_and_expire(table):
    compact_table(table)
    table.append(generate_history(2))
    expire_old_snapshots(table)


def append_and_delete_history(table):
    for seed in (2, 3):
        table.append(generate_history(seed))
    expire_old_snapshots(table)
    delete_old_metadata_files(table)


def overwrite_table(table):
    """PyIceberg commits a `delete` snapshot and an `append` snapshot."""
    table.overwrite(table.scan().to_arrow())


def overwrite_and_expire_parent(table):
    """No metadata file names the parent of the delete."""
    parent_id = get_snapshot_id(table)
    with table.transaction() as transaction:
        transaction.overwrite(table.scan().to_arrow())
        ExpireSnapshots(transaction).by_id(parent_id).commit()


def overwrite_and_delete_history(table):
    overwrite_table(table)
    expire_old_snapshots(table)
    delete_old_metadata_files(table)


@pytest.mark.parametrize(
    ("hide_rollback", "requires_proof", "is_rebuilt"),
    [
        (compact_and_expire, True, False),
        (compact_and_expire, False, False),
        (compact_and_expire, False, True),
        (erase_history, True, False),
        (append_and_delete_history, False, True),
        (overwrite_table, False, False),
        (overwrite_and_expire_parent, False, False),
        (overwrite_and_delete_history, True, False),
    ],
)
def test_later_commits_do_not_hide_a_rollback(hide_rollback, requires_proof, is_rebuilt, scenario):
    """Only the cases that leave no evidence depend on `require_proof_of_descent`."""
    first_id, settings = erase_key(scenario.table), {"require_proof_of_descent": requires_proof}
    scenario.start(**settings)
    with scenario.stop_nodes():
        roll_back_table(scenario.table, first_id)
        hide_rollback(scenario.table)
        if is_rebuilt:
            scenario.configure_indexes(history=settings | {"sum_columns": ["ms_played"]})
    scenario.assert_held()


def test_a_hold_outlasts_its_evidence(scenario):
    first_id = erase_key(scenario.table)
    scenario.start(require_proof_of_descent=False)
    roll_back_table(scenario.table, first_id)
    scenario.wait_for_hold()
    assert scenario.list_restored_keys() == [ERASED_KEY]
    with scenario.stop_nodes():
        erase_history(scenario.table)
    # The first dry run's snapshot has expired, so the acceptance needs another.
    scenario.assert_held(keys=[])


def test_a_hold_ends_when_the_table_returns_to_the_served_snapshot(scenario):
    first_id = scenario.erase_by_rewrite()
    erasure_id, node = get_snapshot_id(scenario.table), scenario.start()
    roll_back_table(scenario.table, first_id)
    scenario.wait_for_hold()
    scenario.table.manage_snapshots().set_current_snapshot(erasure_id).commit()
    wait_until(lambda: not is_held(node), "the end of the hold")
    scenario.table.append(generate_history(2, listener_count=ERASED_KEY))
    scenario.assert_followed()


def test_clock_skew_does_not_hide_a_rollback_in_version_1(scenario):
    """Format version 1 has no sequence numbers."""
    table = scenario.use_format_version(1)
    first_id = scenario.erase_by_rewrite()
    with scenario.edit_metadata() as metadata:
        first, erasure = metadata["snapshots"]
        first["timestamp-ms"] = erasure["timestamp-ms"] + 1
    scenario.start()
    with scenario.stop_nodes():
        roll_back_table(table, first_id)
    scenario.assert_held(keys=[ERASED_KEY])


@pytest.mark.parametrize("merges_manifests", [False, True])
def test_an_ancestor_with_a_later_time_is_held_in_version_1(merges_manifests, scenario):
    table = scenario.use_format_version(1)
    with scenario.edit_metadata() as metadata:
        metadata["snapshots"][0]["timestamp-ms"] += 600_000
    first_location = table.metadata_location
    if merges_manifests:
        properties = {
            "commit.manifest-merge.enabled": "true",
            "commit.manifest.min-count-to-merge": "2",
        }
        table.transaction().set_properties(properties).commit_transaction()
    table.append(generate_history(2))
    assert wait_for_decision(scenario.start(), scenario.restore_catalog(first_location))


def test_a_restored_catalog_is_held_in_version_1_after_its_history_is_deleted(scenario):
    table = scenario.use_format_version(1)
    first_location = table.metadata_location
    table.maintenance.expire_snapshots().by_id(scenario.erase_by_rewrite()).commit()
    scenario.start(require_proof_of_descent=False)
    with scenario.stop_nodes():
        append_and_delete_history(scenario.restore_catalog(first_location))
    scenario.assert_held()


@pytest.mark.parametrize("counts", [{}, {"added-delete-files": "1"}])
def test_a_rollback_over_a_delete_that_is_labelled_append_is_held(counts, scenario):
    scenario.start()
    with scenario.stop_nodes():
        first_id = erase_key(scenario.table)
        with scenario.edit_metadata() as metadata:
            metadata["snapshots"][-1]["summary"] = {"operation": "append"} | counts
    scenario.wait_until_served()
    with scenario.stop_nodes():
        roll_back_table(scenario.table, first_id)
        erase_history(scenario.table)
    scenario.assert_held()


def test_a_replaced_table_is_held_when_the_catalog_names_it_again(scenario):
    first_location = scenario.table.metadata_location
    erase_key(scenario.table)
    node, second_table = scenario.start(), scenario.recreate_table()
    second_table.append(generate_history(2, listener_count=ERASED_KEY))
    scenario.assert_followed()
    scenario.restore_catalog(first_location)
    scenario.wait_for_hold()
    scenario.restore_catalog(second_table.metadata_location)
    wait_until(lambda: not node.get_index_status()["blocked"], "the end of the hold")
    with scenario.stop_nodes():
        scenario.restore_catalog(first_location)
    scenario.assert_held(keys=[ERASED_KEY])


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_catalog_that_lists_one_snapshot_shows_descent_by_manifest_lists(
    is_rolled_back, tmp_path, scenario
):
    table, first_id = scenario.table, scenario.erase_by_rewrite()
    metadata_path = tmp_path / "current.metadata.json"

    def publish_current_snapshot():
        metadata = json.loads(read_object(table, table.metadata_location))
        snapshot = metadata["snapshots"][-1]
        del snapshot["parent-snapshot-id"]
        metadata |= {"snapshots": [snapshot], "snapshot-log": [], "metadata-log": []}
        metadata_path.write_text(json.dumps(metadata))

    publish_current_snapshot()
    [index] = scenario.lake.build_config(metadata_location=str(metadata_path))["indexes"]
    del index["catalog"], index["table"]
    scenario.start({"indexes": [index]})
    with scenario.stop_nodes():
        if is_rolled_back:
            roll_back_table(table, first_id)
        for seed in (2, 3):
            compact_table(table)
            table.append(generate_history(seed, listener_count=1))
        publish_current_snapshot()
    if is_rolled_back:
        scenario.assert_held()
    else:
        scenario.assert_followed()


def test_a_hold_keeps_its_reason_under_a_new_leader_that_cannot_load_the_table(scenario):
    first_id = erase_key(scenario.table)
    leader, server = scenario.start(), scenario.cluster.add_node("--roles", "serve")
    scenario.cluster.wait_until_ready()
    roll_back_table(scenario.table, first_id)
    scenario.wait_for_hold()
    leader.stop()
    scenario.lake.catalog.drop_table("ravel.history")
    successor = scenario.cluster.add_node(environment={"RUST_LOG": "lakeseek_indexer=debug"})

    def has_failed_repeatedly():
        answer = server.get_rows(ERASED_KEY)
        assert (answer["rows"], answer["stale_reason"]) == ([], "rollback")
        return successor.read_log().count("indexing failed; retrying") > 4

    wait_until(has_failed_repeatedly, "the new leader's polls")
    assert is_held(successor)


def test_a_hold_is_named_when_the_served_files_have_expired(scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    table.overwrite(generate_history(2, listener_count=ERASED_KEY))
    node = scenario.start()
    roll_back_table(table, first_id)
    table.delete("listener_id = 7")
    assert "including deletes, are not indexed" in scenario.wait_for_hold()
    expire_old_snapshots(table)
    response = node.send_get("/v1/indexes/history/rows", key=1)
    assert response.status_code == 503
    assert "stale (rollback)" in response.json()["error"]["message"]
    scenario.accept_hold()


def test_the_follow_policy_serves_a_rollback_until_it_is_tightened(scenario):
    first_id = erase_key(scenario.table)
    node = scenario.start(rollback_policy="follow")
    roll_back_table(scenario.table, first_id)
    scenario.assert_followed()
    assert node.get_rows(ERASED_KEY)["rows"]
    with scenario.stop_nodes():
        scenario.erase_by_rewrite()
        scenario.configure_indexes("history")
    wait_until_blocked(node, "rollback")
    scenario.accept_hold()

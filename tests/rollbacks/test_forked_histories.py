"""Commits to a restored catalog do not outweigh the evidence of the commits that it has lost."""

import os
import signal
from pathlib import Path

import pytest
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import roll_back_table
from harness.scenario import is_held
from harness.table_files import get_snapshot_id


def append_commits(table, commit_count):
    for seed in range(commit_count):
        table.append(generate_history(seed, listener_count=3))


def serve_erasure_after_backup(scenario, append_count):
    """Return the metadata location of the backup."""
    location = scenario.table.metadata_location
    scenario.start()
    with scenario.stop_nodes():
        scenario.back_up_store()
    scenario.erase_by_rewrite()
    append_commits(scenario.table, append_count)
    scenario.wait_until_served()
    return location


def restore_backup(scenario, location):
    scenario.restore_store()
    return scenario.restore_catalog(location)


@pytest.mark.parametrize("change", ["expiry", "rollback", "index_name"])
def test_a_veto_on_a_disk_outlasts_later_changes(change, scenario):
    location, index = serve_erasure_after_backup(scenario, 0), "history"
    with scenario.stop_nodes():
        table = restore_backup(scenario, location)
        append_commits(table, 4)
        if change == "expiry":
            old_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-2]]
            table.maintenance.expire_snapshots().by_ids(old_ids).commit()
        elif change == "rollback":
            roll_back_table(table, table.current_snapshot().parent_snapshot_id)
        else:
            index = "renamed"
            scenario.configure_indexes(index)
    assert "a node has served" in scenario.wait_for_hold(index)


def test_lost_commits_outlast_an_unreadable_manifest_list(scenario):
    location = serve_erasure_after_backup(scenario, 1)
    with scenario.stop_nodes():
        table = restore_backup(scenario, location)
        scenario.delete_disks()
        append_commits(table, 4)
        path = Path(table.current_snapshot().manifest_list.removeprefix("file://"))
        content = path.read_bytes()
        path.unlink()
    wait_until(lambda: is_held(scenario.node), "the hold")
    path.write_bytes(content)
    scenario.assert_held("a metadata file shows")


def test_lost_commits_hold_after_a_copy_has_reset_their_times(scenario):
    location = serve_erasure_after_backup(scenario, 1)
    with scenario.stop_nodes():
        table = restore_backup(scenario, location)
        scenario.delete_disks()
        append_commits(table, 4)
        for path in Path(location.removeprefix("file://")).parent.iterdir():
            os.utime(path)
    scenario.assert_held("a metadata file shows")


def test_a_lost_rollback_holds_behind_many_lost_appends(scenario):
    first_id = get_snapshot_id(scenario.table)
    location = serve_erasure_after_backup(scenario, 0)
    with scenario.stop_nodes():
        roll_back_table(scenario.table, first_id)
        append_commits(scenario.table, 40)
        restore_backup(scenario, location)
        scenario.delete_disks()
    scenario.assert_held("a metadata file shows")


def test_a_veto_holds_a_ledger_that_has_advanced_beyond_it(scenario):
    location = serve_erasure_after_backup(scenario, 0)
    old_node, lost_location = scenario.node, scenario.table.metadata_location
    old_node.stop(signal.SIGTERM)
    table = restore_backup(scenario, location)
    os.unlink(lost_location.removeprefix("file://"))
    new_node = scenario.cluster.add_node()
    for _ in range(5):
        append_commits(table, 1)
        scenario.cluster.wait_for_snapshot(table, node=new_node)
    old_node.start()
    wait_until(lambda: is_held(new_node), "the hold")

"""After a start of all nodes, a held index answers only if no later commit can have been served."""

import shutil

import pytest
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import delete_old_metadata_files, erase_history, roll_back_table
from harness.scenario import is_held, look_up_erased_key
from harness.table_files import compact_table, get_snapshot_id

REFUSAL_COUNT = 15


def assert_stale_answers(scenario, snapshot_id):
    scenario.cluster.wait_until_ready()
    answer = scenario.node.get_rows(7)
    assert (answer["snapshot_id"], answer["stale"]) == (str(snapshot_id), True)
    assert answer["rows"]
    assert look_up_erased_key(scenario.node)["rows"] == []


def assert_refusals(scenario):
    """Each lookup waits for the start check, so together they span several of its attempts."""
    scenario.wait_for_hold()
    for _ in range(REFUSAL_COUNT):
        assert look_up_erased_key(scenario.node)["error"]["code"] == "not_ready"


def cause_gap(scenario):
    """Commit through another name, so that the running node sees only the last metadata file."""
    copy = scenario.lake.catalog.register_table("ravel.copy", scenario.table.metadata_location)
    compact_table(copy)
    copy.append(generate_history(2))
    copy.append(generate_history(3))
    # The data files remain, so that the served snapshot is readable.
    for snapshot in copy.snapshots()[:-1]:
        copy.maintenance.expire_snapshots().by_id(snapshot.snapshot_id).commit()
        copy.io.delete(snapshot.manifest_list)
    delete_old_metadata_files(copy)
    scenario.restore_catalog(copy.metadata_location)


@pytest.mark.parametrize("cause", ["rollback", "readded_file", "gap"])
def test_an_index_that_was_held_answers_after_a_restart(cause, scenario):
    table = scenario.table
    scenario.start()
    first_id = scenario.erase_by_rewrite()
    served_id = get_snapshot_id(table)
    scenario.wait_until_served()
    if cause == "rollback":
        roll_back_table(table, first_id)
    elif cause == "readded_file":
        scenario.add_input_again()
    else:
        cause_gap(scenario)
    scenario.wait_for_hold()
    with scenario.stop_nodes():
        pass
    assert_stale_answers(scenario, served_id)
    scenario.accept_hold()


def test_a_node_answers_if_the_first_commit_during_its_restart_is_rejected(scenario):
    scenario.start()
    scenario.erase_by_rewrite()
    served_id = get_snapshot_id(scenario.table)
    scenario.wait_until_served()
    with scenario.stop_nodes():
        scenario.add_input_again()
        scenario.table.append(generate_history(2))
    assert_stale_answers(scenario, served_id)


@pytest.mark.parametrize("cause", ["rollback", "readded_file", "gap"])
def test_a_backup_of_the_store_and_disks_from_before_an_erasure_is_refused(cause, scenario):
    scenario.start()
    disk, copy = scenario.cluster.directory / "node-0", scenario.directory / "disk"
    with scenario.stop_nodes():
        scenario.back_up_store()
        shutil.copytree(disk, copy)
    first_id = scenario.erase_by_rewrite()
    scenario.wait_until_served()
    with scenario.stop_nodes():
        if cause == "rollback":
            roll_back_table(scenario.table, first_id)
        elif cause == "readded_file":
            scenario.add_input_again()
        else:
            erase_history(scenario.table)
        scenario.restore_store()
        scenario.delete_disks()
        copy.rename(disk)
    assert_refusals(scenario)


@pytest.mark.parametrize("keeps_disk", [True, False])
def test_a_backup_from_before_an_acceptance_is_refused(keeps_disk, scenario):
    scenario.start()
    cause_gap(scenario)
    wait_until(lambda: is_held(scenario.node), "the hold")
    with scenario.stop_nodes():
        scenario.back_up_store()
    scenario.accept_hold()
    scenario.erase_by_rewrite()
    scenario.wait_until_served()
    with scenario.stop_nodes():
        scenario.restore_store()
        if not keeps_disk:
            scenario.delete_disks()
    assert_refusals(scenario)

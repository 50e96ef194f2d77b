"""The index store of the previous release needs no command, and forgets nothing that it knew."""

import signal
from unittest import mock

import pytest
from harness.lake import generate_history
from harness.processes import BINARY, run_command, wait_until
from harness.rollbacks import ERASED_KEY, delete_old_metadata_files, erase_history, roll_back_table
from harness.scenario import look_up_erased_key
from harness.table_files import compact_table, expire_old_snapshots
from history.previous_release import PREVIOUS_BINARY, needs_previous_release


def start_previous_release(scenario):
    """The next start of the node runs this release."""
    scenario.cluster = scenario.start_cluster(scenario.lake.build_config(), node_count=0)
    scenario.cluster.add_node(program=[PREVIOUS_BINARY]).program = [BINARY]
    scenario.wait_until_served()


@needs_previous_release
@pytest.mark.parametrize("runs_format", [False, True])
def test_a_removal_whose_history_is_deleted_is_remembered(runs_format, scenario):
    start_previous_release(scenario)
    scenario.erase_by_rewrite()
    scenario.table.overwrite(scenario.table.scan().to_arrow())
    scenario.wait_until_served()
    with scenario.stop_nodes():
        expire_old_snapshots(scenario.table)
        delete_old_metadata_files(scenario.table)
        scenario.delete_disks()
        run_command("check", "--config", scenario.cluster.config_path)
        if runs_format:
            assert "Created the ledger" not in scenario.cluster.format_store()
    scenario.table.append(generate_history(2, listener_count=ERASED_KEY))
    scenario.assert_followed()
    scenario.add_input_again()
    scenario.assert_held("again", keys=[ERASED_KEY])


@needs_previous_release
@pytest.mark.parametrize("is_observed", [False, True])
def test_a_dropped_and_expired_delete_is_held(is_observed, scenario):
    delete_file = scenario.erase_by_delete_file()
    start_previous_release(scenario)
    if is_observed:
        scenario.drop_files(delete_file)
        scenario.wait_for_hold()
    with scenario.stop_nodes():
        if is_observed:
            erase_history(scenario.table)
        else:
            scenario.drop_files(delete_file)
            expire_old_snapshots(scenario.table)
    scenario.assert_held()


@needs_previous_release
def test_an_accepted_rollback_is_not_held_again(scenario):
    first_id = scenario.erase_by_rewrite()
    start_previous_release(scenario)
    roll_back_table(scenario.table, first_id)
    with mock.patch("harness.processes.BINARY", PREVIOUS_BINARY):
        scenario.assert_held()
    with scenario.stop_nodes():
        scenario.table.append(generate_history(2))
    scenario.assert_followed()


@needs_previous_release
def test_a_backup_from_before_the_upgrade_is_held_if_the_table_was_rolled_back_to_it(scenario):
    start_previous_release(scenario)
    with scenario.stop_nodes():
        scenario.back_up_store()
    first_id = scenario.erase_by_rewrite()
    scenario.wait_until_served()
    with scenario.stop_nodes():
        roll_back_table(scenario.table, first_id)
        scenario.restore_store()
        scenario.delete_disks()
    scenario.assert_held()


@needs_previous_release
def test_a_disk_of_the_previous_release_prevents_an_automatic_format(scenario):
    scenario.erase_by_rewrite()
    start_previous_release(scenario)
    heads = scenario.cluster.directory / "node-0/heads"
    wait_until(lambda: any(heads.glob("*/indexes/history/head")), "the head on the disk")
    with scenario.stop_nodes(signal.SIGKILL):
        scenario.lose_store()
        scenario.node.arguments.append("--format-if-empty")
    scenario.wait_for_format_refusal()


@needs_previous_release
@pytest.mark.parametrize("change", ["added_file", "dropped_delete"])
def test_a_leader_of_the_previous_release_does_not_end_a_hold(change, scenario):
    start_previous_release(scenario)
    cluster, previous = scenario.cluster, scenario.node
    previous.program = [PREVIOUS_BINARY]
    # A running member of the previous release keeps the format level from rising.
    cluster.add_node("--roles", "serve", program=[PREVIOUS_BINARY])
    upgraded = cluster.add_node()
    cluster.wait_until_ready()
    previous.stop(signal.SIGTERM)
    wait_until(lambda: "converted the served records" in upgraded.read_log(), "the conversion")
    previous.start()
    if change == "dropped_delete":
        delete_file = scenario.erase_by_delete_file()
        scenario.wait_until_served()
        scenario.drop_files(delete_file)
    else:
        scenario.erase_by_rewrite()
        scenario.wait_until_served()
        scenario.add_input_again()
    scenario.wait_for_hold()
    compact_table(scenario.table)
    expire_old_snapshots(scenario.table)
    upgraded.stop(signal.SIGTERM)

    def is_fenced():
        look_up_erased_key(previous)
        blocked = previous.get_index_status()["blocked"] or {}
        return "removed/ledger-hold" in blocked.get("message", "")

    wait_until(is_fenced, "the refusal to publish")
    run_command("accept-rollback", "--config", cluster.config_path)
    cluster.wait_for_snapshot(scenario.table, node=previous)


@needs_previous_release
@pytest.mark.parametrize("names", [["history"], ["history", "next"], ["renamed"]])
def test_an_index_that_starts_at_the_upgrade_holds_for_the_erasure_of_another(names, scenario):
    start_previous_release(scenario)
    scenario.node.program = [PREVIOUS_BINARY]
    scenario.restart_with_indexes("next")
    first_id = scenario.erase_by_rewrite()
    scenario.wait_until_served("next")
    with scenario.stop_nodes():
        roll_back_table(scenario.table, first_id)
        expire_old_snapshots(scenario.table)
        scenario.configure_indexes(*names)
        scenario.node.program = [BINARY]
    scenario.assert_held(index=names[0])

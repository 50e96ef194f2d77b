"""A lost index store refuses lookups until it is formatted. A restored one replays the table."""

import shutil
import signal

import pytest
from harness.lake import generate_history
from harness.processes import run_command, wait_until
from harness.rollbacks import (
    ERASED_KEY,
    delete_old_metadata_files,
    erase_history,
    roll_back_table,
    wait_for_decision,
)
from harness.scenario import look_up_erased_key
from harness.table_files import compact_table, expire_old_snapshots, get_snapshot_id


def serve_erasure(scenario, change):
    """Return a function that brings the key back by `change`, and leaves little evidence."""
    table = scenario.table
    first_id, first_location = get_snapshot_id(table), table.metadata_location
    if change == "dropped_delete":
        delete_file = scenario.erase_by_delete_file()
    else:
        scenario.erase_by_rewrite()
    scenario.wait_until_served()

    def restore_key():
        if change == "rollback":
            roll_back_table(table, first_id)
        elif change == "restored_catalog":
            scenario.restore_catalog(first_location)
        elif change == "dropped_delete":
            scenario.drop_files(delete_file)
            expire_old_snapshots(table)
        elif change == "hidden_rollback":
            roll_back_table(table, first_id)
            erase_history(table)
        else:
            table.overwrite(table.scan().to_arrow())
            expire_old_snapshots(table)
            delete_old_metadata_files(table)
            if change == "recreated_table":
                scenario.recreate_table()
            scenario.add_input_again()

    return restore_key


def recover_by_format(scenario):
    """The documented recovery. A disk that has served a later commit also needs an acceptance."""
    assert "Created the ledger of index history" in scenario.cluster.format_store()
    run_command("accept-rollback", "--config", scenario.cluster.config_path)
    scenario.wait_until_served()
    scenario.assert_rows_match()


@pytest.mark.parametrize(
    ("change", "keeps_disks"),
    [
        ("rollback", False),
        ("rollback", True),
        ("restored_catalog", False),
        ("hidden_rollback", False),
        ("dropped_delete", False),
        ("dropped_delete", True),
        ("added_file", False),
        ("recreated_table", True),
    ],
)
def test_a_lost_store_refuses_lookups_until_it_is_formatted(change, keeps_disks, scenario):
    node = scenario.start()
    restore_key = serve_erasure(scenario, change)
    with scenario.stop_nodes(signal.SIGKILL):
        restore_key()
        scenario.lose_store()
        if not keeps_disks:
            scenario.delete_disks()
    assert "no cluster record" in scenario.wait_for_format_refusal()
    wait_until(lambda: "unformatted" in node.read_log(), "the leader's decision")
    assert not node.send_get("/ready").ok
    assert list(scenario.store.glob("indexes/*/*/versions/*")) == []
    recover_by_format(scenario)


@pytest.mark.parametrize("absence", ["stopped", "paused", "running"])
def test_a_node_that_saw_the_erasure_refuses_beside_a_new_leader(absence, scenario):
    leader, server = scenario.start(), scenario.cluster.add_node("--roles", "serve")
    restore_key = serve_erasure(scenario, "restored_catalog")
    leader.stop()
    if absence == "stopped":
        server.stop()
    elif absence == "paused":
        server.pause()
    scenario.lose_store()
    shutil.rmtree(scenario.cluster.directory / "node-0")
    restore_key()
    leader.start()
    scenario.wait_for_format_refusal(leader)
    if absence == "stopped":
        server.start()
    server.process.send_signal(signal.SIGCONT)
    scenario.wait_for_format_refusal()
    recover_by_format(scenario)


def test_a_running_cluster_refuses_after_the_loss_of_its_store(scenario):
    scenario.erase_by_rewrite()
    scenario.start()
    scenario.lose_store()
    scenario.wait_for_format_refusal()
    scenario.table.append(generate_history(2))
    scenario.cluster.format_store()
    scenario.wait_until_served()
    scenario.assert_rows_match()


def test_an_old_disk_causes_no_hold_after_a_format(scenario):
    scenario.start()
    late_node = scenario.cluster.add_node()
    scenario.erase_by_delete_file("position")
    scenario.wait_until_served()
    late_node.stop(signal.SIGTERM)
    scenario.cluster.nodes.remove(late_node)
    with scenario.stop_nodes():
        compact_table(scenario.table)
        expire_old_snapshots(scenario.table)
        scenario.lose_store()
        shutil.rmtree(scenario.cluster.directory / "node-0")
        scenario.cluster.format_store()
    scenario.assert_followed()
    scenario.cluster.nodes.append(late_node)
    late_node.start()
    scenario.table.append(generate_history(2))
    scenario.assert_followed()


def test_a_store_at_a_new_url_is_refused_despite_format_if_empty(monkeypatch, scenario):
    scenario.start()
    restore_key = serve_erasure(scenario, "restored_catalog")
    with scenario.stop_nodes():
        restore_key()
        index_store = f"{scenario.lake.root}/replacement"
        scenario.cluster.write_config(scenario.cluster.config | {"index_store": index_store})
        monkeypatch.setenv("LAKESEEK_FORMAT_IF_EMPTY", "true")
    scenario.wait_for_format_refusal()
    recover_by_format(scenario)


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_a_lost_ledger_refuses_only_the_indexes_of_its_table(damage, scenario):
    scenario.lake.create_table("other").append(generate_history(1))
    node = scenario.start()
    restore_key = serve_erasure(scenario, "hidden_rollback")
    with scenario.stop_nodes():
        restore_key()
        [root] = scenario.store.glob("ledgers/*/root")
        scenario.configure_indexes("history", other={"table": "ravel.other"})
        scenario.cluster.format_store()
        if damage == "deleted":
            shutil.rmtree(root.parent)
        else:
            root.write_bytes(root.read_bytes()[:-1])
        scenario.delete_disks()
    assert "no ledger" in scenario.wait_for_format_refusal()
    wait_until(lambda: node.send_get("/ready").ok, "readiness for the other index")
    result = run_command("check", "--config", scenario.cluster.config_path, check=False)
    assert (
        result.returncode == 1 and "index history: the index store has no ledger" in result.stdout
    )
    recover_by_format(scenario)


def test_a_format_after_the_loss_of_only_the_record_accepts_nothing(scenario):
    scenario.start()
    restore_key = serve_erasure(scenario, "dropped_delete")
    (scenario.store / "cluster/record").unlink()
    scenario.wait_for_format_refusal()
    restore_key()
    assert "Created the ledger" not in scenario.cluster.format_store()
    scenario.assert_held(keys=[ERASED_KEY])


@pytest.mark.parametrize("loss", ["head", "checkpoints", "index"])
def test_lost_index_objects_need_no_format_and_hide_no_rollback(loss, scenario):
    scenario.start()
    restore_key = serve_erasure(scenario, "dropped_delete")
    scenario.cluster.expect_error("the head was lost|the index is damaged")
    with scenario.stop_nodes():
        restore_key()
        directory = scenario.store / "indexes/history"
        if loss == "head":
            (directory / "head").unlink()
        else:
            shutil.rmtree(directory if loss == "index" else next(directory.rglob(loss)))
        scenario.delete_disks()
    scenario.assert_held()


def start_with_backup(scenario, **settings):
    scenario.start(**settings)
    with scenario.stop_nodes():
        scenario.back_up_store()


@pytest.mark.parametrize(
    ("change", "keeps_disks"),
    [
        ("rollback", False),
        ("hidden_rollback", False),
        ("dropped_delete", False),
        ("added_file", False),
        # The table is as the backup knows it, so only the disk shows the later commit.
        ("restored_catalog", True),
    ],
)
def test_a_backup_from_before_the_erasure_is_held(change, keeps_disks, scenario):
    start_with_backup(scenario)
    restore_key = serve_erasure(scenario, change)
    with scenario.stop_nodes():
        restore_key()
        scenario.restore_store()
        if not keeps_disks:
            scenario.delete_disks()
    scenario.assert_held()


def test_a_backup_from_before_the_first_start_is_held(scenario):
    scenario.cluster = scenario.start_cluster(scenario.lake.build_config(), node_count=0)
    scenario.cluster.format_store()
    scenario.back_up_store()
    scenario.cluster.add_node()
    restore_key = serve_erasure(scenario, "added_file")
    with scenario.stop_nodes():
        restore_key()
        scenario.restore_store()
        scenario.delete_disks()
    scenario.assert_held()


@pytest.mark.parametrize("is_running", [False, True])
def test_a_restore_does_not_end_a_hold(is_running, scenario):
    delete_file = scenario.erase_by_delete_file()
    start_with_backup(scenario)
    scenario.drop_files(delete_file)
    scenario.wait_for_hold()
    erase_history(scenario.table)
    if is_running:
        scenario.node.pause()
        scenario.restore_store()
        scenario.node.process.send_signal(signal.SIGCONT)
    else:
        with scenario.stop_nodes():
            scenario.restore_store()
            scenario.configure_indexes("next")
    scenario.assert_held(index="history" if is_running else "next")


def test_a_backup_catches_up_without_a_command(scenario):
    start_with_backup(scenario)
    serve_erasure(scenario, "rollback")
    with scenario.stop_nodes():
        scenario.restore_store()
    wait_until(lambda: "rows" in look_up_erased_key(scenario.node), "an answer")
    scenario.assert_followed()


def test_a_moved_store_needs_no_command_and_a_return_to_the_old_one_is_held(tmp_path, scenario):
    scenario.start()
    config = scenario.cluster.config
    with scenario.stop_nodes():
        shutil.copytree(scenario.store, tmp_path / "moved")
        scenario.cluster.write_config(config | {"index_store": f"{scenario.lake.root}/moved"})
    restore_key = serve_erasure(scenario, "restored_catalog")
    with scenario.stop_nodes():
        restore_key()
        scenario.cluster.write_config(config)
    scenario.assert_held()


def test_the_disk_of_an_unrelated_cluster_causes_no_hold(start_cluster, scenario):
    scenario.start()
    other_table = scenario.lake.create_table("staging")
    for seed in (2, 3):
        other_table.append(generate_history(seed))
    config = scenario.lake.build_config(table="ravel.staging")
    staging = start_cluster(config | {"index_store": f"{scenario.lake.root}/staging"}, node_count=0)
    node = staging.add_node("--format-if-empty")
    staging.wait_until_ready()
    node.stop(signal.SIGTERM)
    staging.write_config(scenario.cluster.config)
    node.start()
    assert not wait_for_decision(node, scenario.table)
    scenario.assert_followed()

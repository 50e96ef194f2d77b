"""After a restore, the metadata files and the stopped nodes show what the catalog does not."""

import os
import signal

import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import ERASED_KEY, delete_old_metadata_files, run_accept_rollback
from harness.scenario import is_held, look_up_erased_key
from harness.table_files import get_snapshot_id

REF = "served"


def set_ref(table, kind, snapshot_id):
    manager = table.manage_snapshots()
    (manager.create_tag if kind == "tag" else manager.create_branch)(snapshot_id, REF).commit()


def wait_for_ref(scenario):
    expected_id = str(scenario.table.refresh().refs()[REF].snapshot_id)
    node = scenario.node
    wait_until(lambda: node.get_index_status().get("snapshot_id") == expected_id, "the ref")


@pytest.mark.parametrize(
    ("kind", "evidence"),
    [
        ("branch", "metadata_files"),
        ("branch", "snapshot"),
        ("tag", "metadata_files"),
        ("tag", "earlier_commit"),
    ],
)
def test_the_reset_of_a_ref_holds_after_a_restore_on_new_disks(kind, evidence, scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    set_ref(table, kind, first_id)
    if evidence == "earlier_commit":
        # The backup's ledger has seen every sequence number.
        scenario.erase_by_rewrite()
    scenario.start(ref=REF)
    with scenario.stop_nodes():
        scenario.back_up_store()
    if kind == "branch":
        table.delete(f"listener_id = {ERASED_KEY}", branch=REF)
    else:
        if evidence != "earlier_commit":
            scenario.erase_by_rewrite()
        set_ref(table, kind, get_snapshot_id(table))
    wait_for_ref(scenario)
    erasing_id = table.refs()[REF].snapshot_id
    with scenario.stop_nodes():
        set_ref(table, kind, first_id)
        if kind == "branch":
            table.append(generate_history(2, listener_count=3), branch=REF)
        if evidence == "snapshot":
            delete_old_metadata_files(table)
        elif kind == "branch":
            table.maintenance.expire_snapshots().by_id(erasing_id).commit()
        scenario.restore_store()
        scenario.delete_disks()
    scenario.wait_for_hold()
    run_accept_rollback(scenario.cluster)
    wait_for_ref(scenario)
    # The accepted reset is not replayed again.
    table.append(generate_history(3))
    set_ref(table, kind, table.refs()[REF].snapshot_id)
    with scenario.stop_nodes():
        pass
    wait_for_ref(scenario)
    assert not is_held(scenario.node)


def test_an_expired_rollback_of_format_version_1_holds_after_a_restore(scenario):
    table = scenario.use_format_version(1)
    scenario.start()
    with scenario.stop_nodes():
        scenario.back_up_store()
    first_id = scenario.erase_by_rewrite()
    erasing_id = get_snapshot_id(table)
    scenario.wait_until_served()
    with scenario.stop_nodes():
        table.manage_snapshots().rollback_to_snapshot(first_id).commit()
        table.maintenance.expire_snapshots().by_id(erasing_id).commit()
        scenario.restore_store()
        scenario.delete_disks()
    scenario.assert_held()


@pytest.mark.parametrize("keeps_metadata_files", [True, False])
@pytest.mark.parametrize("kind", ["branch", "tag"])
def test_unseen_commits_of_other_refs_cause_no_hold(kind, keeps_metadata_files, scenario):
    table = scenario.table
    set_ref(table, kind, get_snapshot_id(table))
    scenario.start(ref=REF)
    with scenario.stop_nodes():
        for seed in range(2, 12):
            table.append(generate_history(seed, listener_count=5))
        scenario.erase_by_rewrite()
        if kind == "tag":
            set_ref(table, kind, get_snapshot_id(table))
        else:
            table.append(generate_history(12), branch=REF)
        table.append(generate_history(13), branch=None)
        table.append(generate_history(14))
        if not keeps_metadata_files:
            delete_old_metadata_files(table)
    wait_for_ref(scenario)


@pytest.mark.parametrize("kind", ["branch", "tag"])
@pytest.mark.parametrize("origin", ["staged", "dropped_branch", "rollback"])
def test_a_delete_that_was_never_on_the_ref_causes_no_hold(origin, kind, scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    set_ref(table, kind, first_id)
    node = scenario.start(ref=REF)
    with scenario.stop_nodes():
        branch = {"staged": None, "dropped_branch": "trial", "rollback": "main"}[origin]
        if origin == "dropped_branch":
            table.manage_snapshots().create_branch(first_id, branch).commit()
        table.delete(f"listener_id = {ERASED_KEY}", branch=branch)
        if origin == "dropped_branch":
            table.manage_snapshots().remove_branch(branch).commit()
        elif origin == "rollback":
            table.manage_snapshots().rollback_to_snapshot(first_id).commit()
    wait_until(lambda: node.is_ready() or is_held(node), "the start check")
    assert not is_held(node)
    assert node.get_rows(ERASED_KEY)["rows"]


def drop_audit_branch(table):
    """Leave a delete on no ref, and no metadata file that shows on which one it was."""
    table.manage_snapshots().create_branch(table.refs()[REF].snapshot_id, "audit").commit()
    table.delete("listener_id = 7", branch="audit")
    table.manage_snapshots().remove_branch("audit").commit()
    delete_old_metadata_files(table)


@pytest.mark.parametrize("kind", ["branch", "tag"])
def test_a_dropped_audit_branch_causes_no_hold_on_a_running_node(kind, scenario):
    table = scenario.table
    set_ref(table, kind, get_snapshot_id(table))
    scenario.start(ref=REF)
    # The node sees none of these metadata files but the last.
    copy = scenario.lake.catalog.register_table("ravel.copy", table.metadata_location)
    drop_audit_branch(copy)
    copy.delete(f"listener_id = {ERASED_KEY}")
    set_ref(copy, kind, get_snapshot_id(copy))
    scenario.restore_catalog(copy.metadata_location)
    wait_for_ref(scenario)
    assert scenario.node.get_rows(7)["rows"]
    assert scenario.node.get_rows(ERASED_KEY)["rows"] == []


@mark_known_issue("after a start of all nodes, a delete on no ref may have been served")
def test_a_dropped_audit_branch_causes_no_hold_after_a_restart(scenario):
    table = scenario.table
    set_ref(table, "branch", get_snapshot_id(table))
    node = scenario.start(ref=REF)
    with scenario.stop_nodes():
        drop_audit_branch(table)
    wait_until(lambda: node.is_ready() or is_held(node), "the start check")
    with expect_known_issue():
        assert not is_held(node)


def restore_catalog_and_store(scenario, lost_append_count):
    """Return the stopped node that has served the erasure, and one that was down meanwhile."""
    location, witness = scenario.table.metadata_location, scenario.start()
    other = scenario.cluster.add_node()
    scenario.cluster.wait_until_ready()
    for node in (other, witness):
        node.stop(signal.SIGTERM)
    scenario.back_up_store()
    witness.start()
    scenario.erase_by_rewrite()
    for _ in range(lost_append_count):
        scenario.table.append(generate_history(2, listener_count=3))
    scenario.cluster.wait_for_snapshot(scenario.table, node=witness)
    witness.stop(signal.SIGTERM)
    scenario.restore_catalog(location)
    scenario.restore_store()
    return witness, other


def wait_for_absent_nodes(node):
    def is_waiting():
        look_up_erased_key(node)
        return "stopped nodes" in (node.get_index_status()["blocked"] or {}).get("message", "")

    wait_until(is_waiting, "the wait for the stopped node")


@pytest.mark.parametrize("has_new_commit", [False, True])
def test_a_restore_of_catalog_and_store_waits_for_the_stopped_node(has_new_commit, scenario):
    witness, other = restore_catalog_and_store(scenario, 0)
    if has_new_commit:
        scenario.table.append(generate_history(3, listener_count=3))
    other.start()
    wait_for_absent_nodes(other)
    witness.start()
    scenario.assert_held("a node has served")


def test_two_lost_commits_hold_without_any_disk(scenario):
    nodes = restore_catalog_and_store(scenario, 1)
    scenario.delete_disks()
    for node in nodes:
        node.start()
    scenario.assert_held("a metadata file shows")
    with scenario.stop_nodes():
        pass
    scenario.wait_until_served()


@pytest.mark.parametrize("history", ["property_first", "append_first", "long_log", "cleanup"])
def test_any_two_lost_commits_with_an_erasure_hold_on_new_disks(history, scenario):
    properties = {
        "write.metadata.previous-versions-max": "3",
        "write.metadata.delete-after-commit.enabled": str(history == "cleanup").lower(),
    }
    table = scenario.recreate_table(properties=properties)
    table.append(generate_history(1))
    location = table.metadata_location
    scenario.start()
    with scenario.stop_nodes():
        scenario.back_up_store()
    has_later_commits = history in ("long_log", "cleanup")
    if history == "property_first":
        table.transaction().set_properties(owner="team").commit_transaction()
    elif history == "append_first":
        table.append(generate_history(2, listener_count=3))
    scenario.erase_by_rewrite()
    if has_later_commits:
        table.append(generate_history(2, listener_count=3))
    scenario.wait_until_served()
    with scenario.stop_nodes():
        table = scenario.restore_catalog(location)
        scenario.restore_store()
        scenario.delete_disks()
        for seed in range(6 if has_later_commits else 0):
            table.append(generate_history(seed, listener_count=3))
            # Below the log, the newest file of a number counts as the committed one.
            path = table.metadata_location.removeprefix("file://")
            os.utime(path, (os.path.getmtime(path) + 3,) * 2)
    scenario.assert_held("a metadata file shows")


@pytest.mark.parametrize("history", ["late_erasure", "rollback", "later_rollback", "expiry"])
def test_lost_commits_that_hide_their_removal_hold_on_new_disks(history, scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    table.append(generate_history(2))
    location = table.metadata_location
    scenario.start()
    with scenario.stop_nodes():
        scenario.back_up_store()
        if history == "later_rollback":
            first_id = get_snapshot_id(table)
            table.append(generate_history(3))
            location = table.metadata_location
        if history.endswith("rollback"):
            table.manage_snapshots().rollback_to_snapshot(first_id).commit()
        elif history == "expiry":
            table.delete(f"listener_id = {ERASED_KEY}")
            table.append(generate_history(3, listener_count=3))
            earlier_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
            table.maintenance.expire_snapshots().by_ids(earlier_ids).commit()
        for seed in range(2 if history.endswith("rollback") else 40):
            table.append(generate_history(seed, listener_count=3))
        if history == "late_erasure":
            table.delete(f"listener_id = {ERASED_KEY}")
        table = scenario.restore_catalog(location)
        if history == "expiry":
            table.append(generate_history(4, listener_count=3))
        scenario.restore_store()
        scenario.delete_disks()
    scenario.assert_held("a metadata file shows")


DELETE_OF_A_CLONE = pytest.param(
    True, marks=mark_known_issue("it looks like a restore that includes disks")
)


@pytest.mark.parametrize("has_delete", [False, DELETE_OF_A_CLONE])
def test_commits_to_a_second_registration_cause_no_hold(has_delete, scenario):
    node = scenario.start()
    clone = scenario.lake.catalog.register_table("ravel.clone", scenario.table.metadata_location)
    with scenario.stop_nodes():
        for seed in (2, 3):
            clone.append(generate_history(seed))
        if has_delete:
            clone.delete(f"listener_id = {ERASED_KEY}")
    wait_until(lambda: node.is_ready() or is_held(node), "the start check")
    with expect_known_issue():
        assert not is_held(node)
    scenario.assert_rows_match()


@pytest.mark.parametrize("is_node_gone", [False, pytest.param(True, marks=pytest.mark.long)])
def test_a_failed_commit_only_delays_a_cold_start(is_node_gone, scenario):
    location, node = scenario.table.metadata_location, scenario.start()
    other = scenario.cluster.add_node()
    scenario.cluster.wait_until_ready()
    for stopped in (other, node):
        stopped.stop(signal.SIGTERM)
    scenario.table.append(generate_history(2))
    scenario.restore_catalog(location)
    node.start()
    wait_until(lambda: "stopped nodes" in node.read_log(), "the wait for the stopped node")
    if not is_node_gone:
        other.start()
    scenario.cluster.wait_for_snapshot(scenario.table, node=node)


@pytest.mark.parametrize("roles", ["serve,index", "serve"])
def test_no_version_is_lower_than_one_that_a_stopped_node_has_served(roles, scenario):
    witness, cluster = scenario.start(), scenario.cluster
    others = [cluster.add_node("--roles", it) for it in (roles, "index")]
    cluster.wait_until_ready()
    first_version = witness.get_rows(7)["version"]
    for node in (*others, witness):
        node.stop(signal.SIGTERM)
    scenario.back_up_store()
    scenario.configure_indexes(history={"min_shard_count": 64})
    witness.start()
    wait_until(lambda: witness.get_index_status().get("version", 0) > first_version, "a version")
    served_version = witness.get_rows(7)["version"]
    witness.stop(signal.SIGTERM)
    scenario.configure_indexes("history")
    scenario.restore_store()
    for node in reversed(others):
        node.start()
    path = "/v1/indexes/history/rows"
    response = wait_until(lambda: others[0].send_get(path, key=7), "an answer")
    assert response.json()["version"] > served_version

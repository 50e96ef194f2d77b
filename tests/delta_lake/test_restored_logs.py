"""A log that is restored gives the versions of its lost commits to other ones."""

import os
import shutil
import signal

import pytest
from harness.delta_lake import DeltaLake, wait_for_hold_or_head
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import wait_until
from harness.scenario import is_held, look_up_erased_key


def serve_erasure_after_backup(directory, start_cluster):
    """Return the table and the stopped cluster."""
    lake = DeltaLake(directory)
    lake.write_rows(generate_history(1))
    cluster = start_cluster(lake.build_config())
    cluster.expect_error("the head was lost|the index is damaged")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    for name in ("lake", "index"):
        shutil.copytree(directory / name, directory / "backup" / name)
    lake.open_table().delete("listener_id = 3")
    node.start()
    lake.wait_until_served(node)
    node.stop(signal.SIGTERM)
    return lake, cluster


def restore_backup(directory, *names):
    for name in names:
        shutil.rmtree(directory / name)
        (directory / "backup" / name).rename(directory / name)


def append_commits(lake, commit_count):
    for seed in range(commit_count):
        lake.write_rows(generate_history(seed, listener_count=2))


@pytest.mark.parametrize("commit_count", [1, 3])
def test_new_commits_do_not_replace_a_served_one(commit_count, tmp_path, start_cluster):
    lake, cluster = serve_erasure_after_backup(tmp_path, start_cluster)
    [node] = cluster.nodes
    restore_backup(tmp_path, "lake", "index")
    append_commits(lake, commit_count)
    node.start()
    assert wait_for_hold_or_head(node, lake)
    assert "a node has served" in node.get_index_status()["blocked"]["message"]
    look_up_erased_key(node)


def test_a_node_that_joins_later_notices_a_replaced_commit(tmp_path, start_cluster):
    lake, cluster = serve_erasure_after_backup(tmp_path, start_cluster)
    [old_node] = cluster.nodes
    # Each served commit takes the node's veto to a later revision of the ledger.
    old_node.start()
    for _ in range(4):
        append_commits(lake, 1)
        lake.wait_until_served(old_node)
    old_node.stop(signal.SIGTERM)
    restore_backup(tmp_path, "lake", "index")
    append_commits(lake, 6)
    new_node = cluster.add_node()
    lake.wait_until_served(new_node)
    old_node.start()
    wait_until(lambda: is_held(new_node), "the hold")
    look_up_erased_key(old_node)


@pytest.mark.parametrize("change", ["restored_store", "copied_log"])
def test_a_served_commit_that_the_log_has_causes_no_hold(change, tmp_path, start_cluster):
    lake, cluster = serve_erasure_after_backup(tmp_path, start_cluster)
    [node] = cluster.nodes
    if change == "restored_store":
        restore_backup(tmp_path, "index")
    else:
        for path in lake.directory.glob("_delta_log/*.json"):
            os.utime(path)
    append_commits(lake, 2)
    node.start()
    assert not wait_for_hold_or_head(node, lake)
    lake.wait_until_served(node)


@mark_known_issue("a node drops its veto once the restored ledger has a later revision")
def test_a_node_that_joins_after_many_commits_holds_the_index(tmp_path, start_cluster):
    lake, cluster = serve_erasure_after_backup(tmp_path, start_cluster)
    [old_node] = cluster.nodes
    restore_backup(tmp_path, "lake", "index")
    new_node = cluster.add_node()
    for _ in range(5):
        append_commits(lake, 1)
        lake.wait_until_served(new_node)
    old_node.start()
    wait_until(lambda: old_node.is_ready() or is_held(new_node), "the start of the node")
    append_commits(lake, 1)
    has_held = wait_for_hold_or_head(new_node, lake)
    with expect_known_issue():
        assert has_held

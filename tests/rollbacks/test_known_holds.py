"""Holds of commits that restore no row. docs/known-issues.md describes each."""

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.rollbacks import wait_for_decision, write_input
from harness.table_files import compact_table, expire_old_snapshots, get_snapshot_id


@mark_known_issue("a starting node answers nothing while expired commits hold its index")
def test_a_node_answers_after_harmless_commits_expired_during_its_restart(scenario):
    node, table = scenario.start(), scenario.table
    with scenario.stop_nodes():
        table.append(generate_history(2))
        compact_table(table)
        table.append(generate_history(3))
        expire_old_snapshots(table)
    wait_for_decision(node, table)
    response = node.send_get("/v1/indexes/history/rows", key=7, timeout_ms=3_000)
    with expect_known_issue():
        assert response.ok, response.text


@mark_known_issue("an old file may be one that an expired commit had removed")
def test_an_old_export_may_be_imported(scenario):
    table, export_url = scenario.table, write_input(scenario.directory, 2)
    compact_table(table)
    table.append(generate_history(3))
    expire_old_snapshots(table)
    node = scenario.start()
    table.add_files([export_url])
    has_held = wait_for_decision(node, table)
    with expect_known_issue():
        assert not has_held


@mark_known_issue("the ledger of a tag checks commits only when the tag moves")
def test_a_tag_may_move_over_expired_commits(scenario):
    table, served_id = scenario.table, get_snapshot_id(scenario.table)
    table.manage_snapshots().create_tag(served_id, "served").commit()
    node = scenario.start(ref="served")
    for seed in (2, 3):
        table.append(generate_history(seed))
        compact_table(table)
    for snapshot in table.snapshots()[1:-1]:
        table.maintenance.expire_snapshots().by_id(snapshot.snapshot_id).commit()
        table.io.delete(snapshot.manifest_list)
    table.manage_snapshots().create_tag(get_snapshot_id(table), "served").commit()
    has_held = wait_for_decision(node, table)
    with expect_known_issue():
        assert not has_held

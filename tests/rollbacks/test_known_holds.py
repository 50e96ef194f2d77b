"""Holds of commits that restore no row. docs/known-issues.md describes each."""

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.rollbacks import wait_for_decision
from harness.table_files import compact_table, expire_old_snapshots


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

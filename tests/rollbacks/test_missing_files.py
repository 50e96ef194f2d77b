"""A file that is lost, or that expires while its commit is checked."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import ERASED_KEY, erase_history, run_accept_rollback, wait_for_decision
from harness.table_files import (
    add_field_ids,
    commit_files,
    compact_table,
    expire_old_snapshots,
    list_snapshot_paths,
    write_file,
)


def start_with_watermark(scenario):
    scenario.erase_by_rewrite()
    compact_table(scenario.table)
    expire_old_snapshots(scenario.table)
    scenario.start()


def add_lost_file(table):
    file = write_file(table, add_field_ids(table, generate_history(3)))
    Path(file.file_path.removeprefix("file://")).unlink()
    commit_files(table, [file])
    return file


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_lost_file_passes_once_it_is_removed_without_a_rewrite(is_rewritten, scenario):
    start_with_watermark(scenario)
    table = scenario.table
    with scenario.stop_nodes():
        file = add_lost_file(table)
        table.append(generate_history(4))
        copies = [write_file(table, add_field_ids(table, generate_history(3)))] * is_rewritten
        commit_files(table, copies, [file.file_path])
        table.delete(f"listener_id = {ERASED_KEY}")
    assert wait_for_decision(scenario.node, table) == is_rewritten
    if not is_rewritten:
        scenario.assert_followed()


@mark_known_issue("the age of a lost file is unknown, and the file could reappear")
def test_a_lost_file_that_stays_in_the_table_is_followed(scenario):
    start_with_watermark(scenario)
    add_lost_file(scenario.table)
    has_held = wait_for_decision(scenario.node, scenario.table)
    with expect_known_issue():
        assert not has_held


def test_an_expiry_during_the_replay_is_skipped_without_proof_of_descent(emulator, s3_scenario):
    scenario, table = s3_scenario, s3_scenario.table
    node = scenario.start(require_proof_of_descent=False)
    cursor_list_path = table.current_snapshot().manifest_list.removeprefix("s3://")
    with scenario.stop_nodes():
        for seed in (2, 3, 4):
            table.append(generate_history(seed))
            compact_table(table)
        # The ledger reads the cursor's list first, and this expiry reads no list.
        paths = list_snapshot_paths(table, table.snapshots()[:-1])
        paths -= list_snapshot_paths(table, table.snapshots()[-1:])
        emulator.add_fault({"type": "hold_reply"}, method="GET", prefix=cursor_list_path)
    wait_until(lambda: emulator.send_control("GET", "held")["count"], "a read of a manifest list")
    table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    for path in paths:
        table.io.delete(path)
    emulator.clear_faults()
    emulator.send_control("DELETE", "held")
    assert not wait_for_decision(node, table)
    scenario.assert_followed()


def test_an_acceptance_loads_the_table_again_after_an_expiry(emulator, s3_scenario):
    scenario, table = s3_scenario, s3_scenario.table
    scenario.start()
    with scenario.stop_nodes(), ThreadPoolExecutor() as executor:
        scenario.erase_by_rewrite()
        erase_history(table)
        # The command reads that record just after the table.
        emulator.add_fault({"type": "hold_reply"}, method="GET", suffix="/source")
        acceptance = executor.submit(run_accept_rollback, scenario.cluster)
        wait_until(lambda: emulator.send_control("GET", "held")["count"], "the load of the table")
        compact_table(table)
        expire_old_snapshots(table)
        emulator.clear_faults()
        emulator.send_control("DELETE", "held")
        acceptance.result()
    scenario.wait_until_served()


def test_commits_are_followed_after_the_ledger_of_a_recreated_table_is_rebuilt(scenario):
    node = scenario.start()
    table = scenario.recreate_table()
    for seed in (2, 3):
        table.append(generate_history(seed))
        scenario.wait_until_served()
    with scenario.stop_nodes():
        changes = scenario.store.glob("ledgers/**/*.change")
        max(changes, key=lambda path: int(path.name.split("-")[0])).unlink()
        table.delete("listener_id = 3")
    assert not wait_for_decision(node, table)
    table.delete("listener_id = 4")
    scenario.assert_followed()

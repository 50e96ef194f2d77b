"""The history checker searches the index store for overdue values while faults interrupt purges."""

import time
from pathlib import Path

import pytest
from harness.processes import wait_until
from harness.purging import (
    LOSS_ERROR,
)
from history.checker import check_history
from history.deployment import INCLUDED_COLUMNS, Deployment
from history.faults import PURGING_FAULTS, Fault, run_fault
from history.faults.processes import kill_leader
from history.purging import (
    PURGE_DEADLINE_SECONDS,
    SCAN_INTERVAL_SECONDS,
    check_scans,
    find_removal_times,
)
from history.records import (
    Commit,
    FaultPeriod,
    Operation,
    StoreScan,
    generate_note,
    generate_row,
    read_commits,
)


def run_purging_faults(deployment: Deployment, faults: list[Fault]) -> None:
    """Return one deadline after the writer has dropped its column."""
    directory = deployment.directory
    wait_until(lambda: not read_commits(directory)[-1].has_notes, "the column to be dropped")
    deployment.wait_for_new_commit()
    end_time = time.monotonic() + PURGE_DEADLINE_SECONDS + 2 * SCAN_INTERVAL_SECONDS
    for fault in faults:
        run_fault(deployment, fault)
    time.sleep(max(0, end_time - time.monotonic()))


@pytest.mark.long
def test_removed_values_are_purged_before_the_deadline_during_repairs(tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=3, rate=10) as deployment:
        deployment.index_settings = INCLUDED_COLUMNS
        deployment.start_processes()
        store = deployment.index_store
        wait_until(lambda: len(list(store.glob("**/*-of-16/*.values"))) >= 16, "value objects")
        run_purging_faults(deployment, PURGING_FAULTS)
    report = check_history(tmp_path)
    assert not report["first_violations"], report
    # The notes of the first commit alone are 1,000 values.
    assert report["stored_value_count"] > 2_000 and report["due_value_count"] > 1_000, report
    assert any(LOSS_ERROR in path.read_text() for path in tmp_path.glob("node-*.log"))


@pytest.mark.long
def test_removed_values_are_purged_from_covering_rows_before_the_deadline(tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=3, rate=10) as deployment:
        deployment.index_settings = {"covering_rows_percent": 100}
        deployment.start_processes()
        run_purging_faults(deployment, [kill_leader])
    report = check_history(tmp_path)
    assert not report["first_violations"], report
    # Only an entry of one row stores its values with their common prefix.
    assert report["stored_value_count"] > 100 and report["due_value_count"] > 1_000, report


@pytest.mark.parametrize(
    ("value", "scan_time", "period", "is_violation"),
    [
        (generate_row(1)[3], 500, None, False),
        (generate_row(2)[3], 71, None, False),
        (generate_row(2)[3], 73, None, True),
        (generate_note(1), 81, None, False),
        (generate_note(1), 83, None, True),
        (generate_note(1), 83, FaultPeriod("repair", 30, 40, 1, damages_index=True), True),
        (generate_note(1), 91, FaultPeriod("kill_cluster", 30, 40), False),
        (generate_note(1), 93, FaultPeriod("kill_cluster", 30, 40), True),
        (generate_note(1), 83, FaultPeriod("outage", 30, 40, delays_purge=True), False),
        (generate_note(1), 101, FaultPeriod("outage", 30, 40, delays_purge=True), True),
    ],
)
def test_checker_finds_overdue_values(
    value: str, scan_time: float, period: FaultPeriod | None, is_violation: bool
) -> None:
    commits = [
        Commit("first", "append", 0, 1, [1, 1, 2], []),
        Commit("second", "delete", 10, 11, [], [1, 2]),
        Commit("third", "append", 20, 21, [3], [], has_notes=False),
    ]
    operations = [
        Operation("a", "status", [], None, 0, commit.end_time + 1, snapshot_id=commit.snapshot_id)
        for commit in commits
    ]
    removal_times = find_removal_times(commits, operations)
    _, messages = check_scans(
        [StoreScan(scan_time, [value])], removal_times, [period] if period else []
    )
    assert bool(messages) == is_violation

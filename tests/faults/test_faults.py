"""The short form of `python -m history`: every fault once, some with a second one, and
tests of the checker itself."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from harness.cluster import Cluster
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.processes import BINARY, wait_until
from history.availability import NO_FAULT
from history.checker import check_history, find_violations
from history.client import KIND_WEIGHTS
from history.deployment import INCLUDED_COLUMNS, Deployment
from history.faults import FAULT_GROUPS, disks, index_store, network, processes, run_fault, storage
from history.faults.index_store import delete_all_objects
from history.faults.network import partition_server
from history.faults.processes import kill_leader
from history.records import (
    EXPIRY_PAUSE_FILE,
    KEY_COUNT,
    Commit,
    FaultPeriod,
    KeyResult,
    Operation,
    compute_digest,
    generate_row,
    read_commits,
)

DEFECTIVE_NODE = BINARY.parent / "examples/defective_node"
OPERATIONS_PER_SECOND = 30


@pytest.mark.long
@pytest.mark.parametrize("group", FAULT_GROUPS)
def test_promises_hold_under_faults(group: str, tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=1, rate=OPERATIONS_PER_SECOND) as deployment:
        deployment.start_processes()
        for fault in FAULT_GROUPS[group]:
            run_fault(deployment, fault)
    report = check_history(tmp_path)
    print(*report["lags"], sep="\n")
    assert not report["first_violations"], report
    assert set(report["answers"]) == set(KIND_WEIGHTS)
    assert report["served_snapshot_count"] >= len(FAULT_GROUPS[group])
    # Without an expiry, each commit would leave a manifest and a manifest list.
    assert len(list(tmp_path.glob("s3/lake/**/*.avro"))) < 2 * len(read_commits(tmp_path))


@pytest.mark.long
@pytest.mark.parametrize("table_format", ["delta", "tenants"])
def test_promises_hold_for_delta_lake_and_composite_keys(tmp_path: Path, table_format: str) -> None:
    with Deployment(tmp_path, seed=1, rate=OPERATIONS_PER_SECOND) as deployment:
        deployment.table_format = table_format
        deployment.start_processes()
        for fault in (kill_leader, storage.flip_bits):
            run_fault(deployment, fault, overlap=True)
    report = check_history(tmp_path)
    assert not report["first_violations"], report
    assert set(report["answers"]) == set(KIND_WEIGHTS)


@pytest.mark.long
def test_promises_hold_while_steps_overlap_and_the_leader_changes(tmp_path: Path) -> None:
    with Deployment(tmp_path, seed=1, rate=OPERATIONS_PER_SECOND) as deployment:
        deployment.start_processes()
        run_fault(deployment, processes.kill_leader_among_slow_workers)
    report = check_history(tmp_path)
    print(*report["lags"], sep="\n")
    assert not report["first_violations"], report


OVERLAPPED_FAULTS = {
    "nodes": [
        processes.kill_leader,
        network.pause_during_head_write,
        network.kill_during_merge,
        processes.kill_cluster,
    ],
    "state": [
        disks.restart_with_old_disks,
        index_store.restore_backup_under_stopped_cluster,
        index_store.damage_segments_and_lose_disks,
    ],
}


@pytest.mark.long
def test_format_takes_another_address_than_the_leaders(tmp_path: Path) -> None:
    """Each node reaches the catalog through its own proxy, and `format` uses the first server's."""
    with Deployment(tmp_path, seed=1, rate=OPERATIONS_PER_SECOND) as deployment:
        deployment.start_processes()
        if deployment.find_leader() is deployment.servers[0]:
            run_fault(deployment, kill_leader)
        assert deployment.find_leader() is not deployment.servers[0]
        run_fault(deployment, delete_all_objects)
    assert not check_history(tmp_path)["first_violations"]


@pytest.mark.long
@pytest.mark.parametrize("index_settings", [{}, INCLUDED_COLUMNS], ids=["files", "included"])
@pytest.mark.parametrize("group", OVERLAPPED_FAULTS)
def test_promises_hold_under_overlapping_faults(
    group: str, index_settings: dict[str, Any], tmp_path: Path
) -> None:
    with Deployment(tmp_path, seed=2, rate=OPERATIONS_PER_SECOND) as deployment:
        deployment.index_settings = index_settings
        deployment.start_processes()
        for fault in OVERLAPPED_FAULTS[group]:
            run_fault(deployment, fault, overlap=True)
    report = check_history(tmp_path)
    print(*report["lags"], sep="\n")
    assert not report["first_violations"], report
    assert report["served_snapshot_count"] >= len(OVERLAPPED_FAULTS[group])


def test_lookups_continue_and_become_stale_without_indexers(
    lake: Lake, start_cluster: Callable[..., Cluster]
) -> None:
    table = lake.create_table()
    table.append(generate_history(1))
    cluster = start_cluster(lake.build_config() | {"stale_after": "10s"})
    server = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    wait_until(lambda: not server.get_rows(1)["stale"], "a fresh answer")
    cluster.nodes[0].stop()
    wait_until(lambda: server.get_rows(1)["lag_ms"] > 12_000, "growing lag")
    assert server.get_rows(1)["stale"]
    assert_table_is_served([server], table)


@pytest.mark.defective_node
@pytest.mark.skipif(not DEFECTIVE_NODE.exists(), reason=f"{DEFECTIVE_NODE} is not built")
@pytest.mark.parametrize(
    ("defect", "expected_promises"),
    [
        ("no_lease_check", {"P2"}),
        ("no_live_file_filter", {"P1", "P4"}),
        ("dropped_read", {"P1", "P5"}),
    ],
)
def test_checker_detects_defective_nodes(
    defect: str, expected_promises: set[str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("LAKESEEK_DEFECT", defect)
    # A node that reads removed files would refuse every lookup after their expiry.
    (tmp_path / EXPIRY_PAUSE_FILE).touch()
    with Deployment(tmp_path, 1, OPERATIONS_PER_SECOND, [DEFECTIVE_NODE]) as deployment:
        deployment.start_processes()
        if defect == "no_lease_check":
            run_fault(deployment, partition_server)

        def has_expected_violations() -> bool:
            deployment.wait_for_new_commit()
            return expected_promises <= set(check_history(tmp_path)["violations"])

        wait_until(has_expected_violations, f"violations of {expected_promises}")


def build_results(*row_ids: int) -> list[KeyResult]:
    rows = sorted(map(generate_row, row_ids))
    return [KeyResult(0, len(rows), compute_digest(rows), [row[2] for row in rows])]


KEPT, REMOVED = 0, KEY_COUNT
COMMITS = [
    Commit("first", "append", 0, 1, [KEPT, KEPT, REMOVED, 1], []),
    Commit("second", "delete", 10, 11, [], [REMOVED]),
    Commit("third", "compact", 20, 21, [], []),
]
EARLIER_ANSWER = Operation("a", "status", [], None, 12, 13, 200, snapshot_id="second", version=2)
CORRECT_ANSWER = replace(
    EARLIER_ANSWER,
    kind="rows",
    keys=[0],
    start_time=14,
    end_time=15,
    results=build_results(KEPT, KEPT),
)
FIRST_SNAPSHOT = {
    "snapshot_id": "first",
    "version": 1,
    "lag_ms": 5_000,
    "results": build_results(KEPT, KEPT, REMOVED),
}
LATE = {"start_time": 60, "end_time": 61}


@pytest.mark.parametrize(
    ("changes", "expected_promises"),
    [
        ({}, set()),
        (FIRST_SNAPSHOT | {"start_time": 12.5}, set()),
        (FIRST_SNAPSHOT, {"P2", "P4"}),
        ({"version": 1}, {"P2"}),
        ({"snapshot_id": "unknown"}, {"P1"}),
        ({"snapshot_id": "third", "version": 3}, {"P1"}),
        ({"results": build_results(KEPT, KEPT, KEPT)}, {"P1"}),
        ({"results": build_results(KEPT, KEPT, 1)}, {"P1"}),
        ({"results": [replace(CORRECT_ANSWER.results[0], digest=0)]}, {"P1"}),
        ({"results": build_results(KEPT, KEPT, REMOVED)}, {"P1", "P4"}),
        ({"results": build_results(KEPT)}, {"P1", "P5"}),
        ({"status": 404, "version": None}, {"P5"}),
        (LATE | {"lag_ms": 39_000, "stale": True}, set()),
        (LATE | {"lag_ms": 39_000}, {"P3"}),
        (LATE | {"lag_ms": 38_000, "stale": True}, {"P3"}),
    ],
)
def test_checker_names_the_broken_promises(
    changes: dict[str, Any], expected_promises: set[str]
) -> None:
    violations = find_violations(COMMITS, [EARLIER_ANSWER, replace(CORRECT_ANSWER, **changes)], [])
    assert {violation.promise for violation in violations} == expected_promises


CONFLICT = Operation("a", "pages", [0], None, 14, 15, 409, cursor_snapshot_id="second")
REMOVED_ORDER = generate_row(REMOVED)[1]
OUTSIDE_RANGE = {"cursor_snapshot_id": "first", "order_range": [0, REMOVED_ORDER]}


@pytest.mark.parametrize(
    ("changes", "period", "has_cause"),
    [
        ({}, None, False),
        ({"cursor_snapshot_id": None}, None, False),
        ({"cursor_snapshot_id": "first"}, None, True),
        ({"cursor_snapshot_id": "first", "keys": [1]}, None, False),
        (OUTSIDE_RANGE, None, False),
        (OUTSIDE_RANGE, FaultPeriod("outage", 13, 16), True),
        (LATE, None, True),
        (LATE | {"keys": [2]}, None, False),
        ({}, FaultPeriod("outage", 13, 16), False),
        ({}, FaultPeriod("loss", 11, 12, damages_index=True), True),
        ({}, FaultPeriod("loss", -200, -199, damages_index=True), False),
        ({}, FaultPeriod("loss", 16, 17, damages_index=True), False),
    ],
)
def test_checker_requires_a_cause_for_each_conflict(
    changes: dict[str, Any], period: FaultPeriod | None, has_cause: bool
) -> None:
    commits = [*COMMITS[:2], replace(COMMITS[2], rewritten_keys=[0, 1])]
    violations = find_violations(
        commits, [replace(CONFLICT, **changes)], [period] if period else []
    )
    assert [violation.promise for violation in violations] == ([] if has_cause else ["P5"])


@pytest.mark.parametrize("failed_status", [503, None])
@pytest.mark.parametrize(
    ("period", "failures_by_node", "is_bounded"),
    [
        (FaultPeriod(NO_FAULT, 0, 1), [10, 10], True),
        (FaultPeriod(NO_FAULT, 0, 1), [13, 13], False),
        (FaultPeriod(NO_FAULT, 1, 2), [100, 100], True),
        (FaultPeriod("kill", 0, 1, 1), [100, 30], True),
        (FaultPeriod("kill", 0, 1, 1), [100, 31], False),
        (FaultPeriod("outage", 0, 1), [100, 100], True),
    ],
)
def test_checker_bounds_refusals(
    period: FaultPeriod, failures_by_node: list[int], is_bounded: bool, failed_status: int | None
) -> None:
    operations = [
        Operation(str(node), "status", [], None, 0.5, 0.6, failed_status if index < count else 200)
        for node, count in enumerate(failures_by_node)
        for index in range(100)
    ]
    promises = [violation.promise for violation in find_violations([], operations, [period])]
    assert promises == ([] if is_bounded else ["availability"])


@pytest.mark.parametrize(
    ("shown_time", "indexing_times", "is_bounded"),
    [
        (26, [(0, 100)], True),
        (27, [(0, 100)], False),
        (None, [(0, 100)], False),
        (None, [(0, 26)], True),
        (60, [(0, 12), (45, 100)], True),
        (61, [(0, 12), (45, 100)], False),
    ],
)
def test_checker_bounds_the_indexing_lag(
    shown_time: float | None, indexing_times: list[tuple[float, float]], is_bounded: bool
) -> None:
    """The second commit ends at time 11."""
    operations = [replace(EARLIER_ANSWER, start_time=2, end_time=3, snapshot_id="first", version=1)]
    if shown_time:
        operations.append(replace(EARLIER_ANSWER, start_time=shown_time, end_time=shown_time))
    period = FaultPeriod("stall", 0, 100, indexing_times=indexing_times, max_lag_seconds=15)
    violations = find_violations(COMMITS[:2], operations, [period])
    assert [violation.promise for violation in violations] == ([] if is_bounded else ["lag"])

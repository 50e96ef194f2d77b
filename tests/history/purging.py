"""After `purge_deadline`, no stored object holds a value that the table has removed."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.erasure import expand_frames, read_files

from history.availability import NO_FAULT
from history.records import (
    SCANS_FILE,
    Commit,
    FaultPeriod,
    Operation,
    RecordLog,
    StoreScan,
    generate_note,
    generate_row,
)

# The nodes' `purge_deadline`. Merges and garbage collection then run every few seconds.
PURGE_DEADLINE_SECONDS = 60
SCAN_INTERVAL_SECONDS = 3
VALUE_PATTERN = re.compile(rb"(?:track|note)-[0-9a-f]{8}")


def scan_store(index_store: Path) -> StoreScan:
    start_time = time.monotonic()
    contents = map(expand_frames, read_files(index_store).values())
    values = {value.decode() for content in contents for value in VALUE_PATTERN.findall(content)}
    return StoreScan(start_time, sorted(values))


@contextmanager
def record_scans(index_store: Path, directory: Path) -> Iterator[None]:
    log, stop = RecordLog(directory / SCANS_FILE), threading.Event()

    def scan_periodically() -> None:
        while not stop.wait(SCAN_INTERVAL_SECONDS):
            log.append_record(scan_store(index_store))

    thread = threading.Thread(target=scan_periodically)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        log.append_record(scan_store(index_store))


def find_removal_times(commits: list[Commit], operations: list[Operation]) -> dict[str, float]:
    """Return, for each removed value, when an answer first showed a snapshot without it."""
    shown_times: dict[str | None, float] = {}
    for operation in sorted(operations, key=lambda operation: operation.end_time):
        shown_times.setdefault(operation.snapshot_id, operation.end_time)
    removal_times: dict[str, float] = {}
    row_counts: Counter[int] = Counter()
    unshown_values: set[str] = set()
    has_notes = True
    for commit in commits:
        row_counts.update(commit.added_row_ids)
        row_counts.subtract(commit.removed_row_ids)
        for row_id in commit.removed_row_ids:
            if row_counts[row_id] == 0:
                unshown_values |= {generate_row(row_id)[3], generate_note(row_id)}
        if has_notes and not commit.has_notes:
            unshown_values |= set(map(generate_note, row_counts))
            has_notes = False
        if commit.snapshot_id in shown_times:
            for value in unshown_values:
                removal_times.setdefault(value, shown_times[commit.snapshot_id])
            unshown_values.clear()
    return removal_times


def find_cutoff_time(scan_time: float, periods: list[FaultPeriod]) -> float:
    """Go back by one deadline, without counting the faults that may stop every node."""
    cutoff_time = scan_time - PURGE_DEADLINE_SECONDS
    for period in sorted(periods, key=lambda period: -period.start_time):
        stops_all_nodes = period.name not in (NO_FAULT, "damage_value_objects") and (
            period.max_unavailable_nodes is None or period.is_overlapped
        )
        if stops_all_nodes and period.start_time < scan_time and period.end_time > cutoff_time:
            cutoff_time -= min(period.end_time, scan_time) - period.start_time
    return cutoff_time


def check_scans(
    scans: list[StoreScan], removal_times: dict[str, float], periods: list[FaultPeriod]
) -> tuple[int, list[str]]:
    """Return how many values had to be absent from some scan, and a message for each violation."""
    due_values: set[str] = set()
    messages = []
    for scan in scans:
        cutoff_time = find_cutoff_time(scan.start_time, periods)
        if any(
            period.delays_purge
            and period.start_time < scan.start_time + SCAN_INTERVAL_SECONDS
            and period.end_time > cutoff_time
            for period in periods
        ):
            continue
        due_values |= {value for value, removed in removal_times.items() if removed <= cutoff_time}
        if overdue := sorted(due_values.intersection(scan.values)):
            messages.append(f"at {scan.start_time:.1f}, the index store holds {overdue[:5]}")
    return len(due_values), messages

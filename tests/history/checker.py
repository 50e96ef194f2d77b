"""Checks a recorded history against the promises of docs/using/guarantees.md and the commit log."""

import argparse
import json
import sys
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from typing import Any

from history.availability import NO_FAULT, find_excess_refusals
from history.lag import iter_lags
from history.purging import PURGE_DEADLINE_SECONDS, check_scans, find_removal_times
from history.records import (
    KEY_COUNT,
    ORDER_LIMIT,
    Commit,
    FaultPeriod,
    KeyResult,
    Operation,
    Row,
    compute_digest,
    generate_row,
    read_commits,
    read_fault_periods,
    read_operations,
    read_scans,
)

# The nodes' `stale_after` setting. It is below the default so that short faults exceed it.
STALE_AFTER_SECONDS = 8
# `lag_ms` is a difference of timestamps that are rounded to milliseconds.
LAG_ROUNDING_MS = 2

# A promise and the way in which it was broken.
Finding = tuple[str, str]


@dataclass
class Violation:
    promise: str
    message: str
    operation: Operation | None


class Checker:
    def __init__(
        self, commits: list[Commit], operations: list[Operation], periods: list[FaultPeriod]
    ) -> None:
        self.commits = commits
        self.faults = [period for period in periods if period.name != NO_FAULT]
        # Snapshot number N is the table after N commits.
        self.snapshot_numbers: dict[str | None, int] = {None: 0}
        self.rows_by_snapshot: list[list[list[Row]]] = [[[] for _ in range(KEY_COUNT + 1)]]
        self.removal_numbers: dict[int, int] = {}
        for commit in commits:
            self.apply_commit(commit)
        answers = sorted(
            (
                operation.end_time,
                self.snapshot_numbers.get(operation.snapshot_id, 0),
                operation.version,
            )
            for operation in operations
            if operation.version is not None
        )
        self.end_times = [answer[0] for answer in answers]
        self.highest_numbers = list(accumulate((answer[1] for answer in answers), max, initial=0))
        self.highest_versions = list(accumulate((answer[2] for answer in answers), max, initial=0))
        self.numbers_by_version: dict[int, int] = {}

    def apply_commit(self, commit: Commit) -> None:
        number = self.snapshot_numbers[commit.snapshot_id] = len(self.rows_by_snapshot)
        rows_by_key = [list(rows) for rows in self.rows_by_snapshot[-1]]
        for row in map(generate_row, commit.added_row_ids):
            rows_by_key[row[0]].append(row)
        for row in map(generate_row, commit.removed_row_ids):
            rows_by_key[row[0]].remove(row)
            if row not in rows_by_key[row[0]]:
                self.removal_numbers[row[2]] = number
        self.rows_by_snapshot.append(rows_by_key)

    def check_operation(self, operation: Operation) -> Iterator[Finding]:
        if operation.malformed:
            yield "P5", f"the response is malformed: {operation.malformed}"
            return
        if operation.status == 409:
            if not self.has_conflict_cause(operation):
                yield "P5", "the status is 409, but the key's history has not changed"
        elif operation.status not in (None, 200, 503):
            yield "P5", f"a valid request was refused with status {operation.status}, not 503"
        if operation.version is None:
            return
        number = self.snapshot_numbers.get(operation.snapshot_id)
        if number is None or (number and self.commits[number - 1].start_time > operation.end_time):
            yield "P1", f"snapshot {operation.snapshot_id} was not committed"
            return
        if self.numbers_by_version.setdefault(operation.version, number) != number:
            yield "P1", f"version {operation.version} names two snapshots"
        if [result.key for result in operation.results] != operation.keys:
            yield "P5", "the answer's keys differ from the request's"
        for result in operation.results:
            yield from self.check_rows(operation, result, number)
        yield from self.check_order(operation, operation.version, number)
        yield from self.check_lag(operation, number)

    def has_conflict_cause(self, operation: Operation) -> bool:
        """Return whether the key's rows changed, moved or were indexed again after the cursor."""
        cursor_number = self.snapshot_numbers.get(operation.cursor_snapshot_id)
        if not cursor_number:
            return False
        faults = [fault for fault in self.faults if fault.start_time < operation.end_time]
        # Damage causes a repair or rebuild by the next purge, which reads every object.
        earliest_time = operation.start_time - PURGE_DEADLINE_SECONDS
        if any(fault.damages_index and fault.end_time > earliest_time for fault in faults):
            return True
        lower, upper = operation.order_range or (0, ORDER_LIMIT)
        if any(fault.end_time > operation.start_time for fault in faults):
            # A node may be unable to read the rows that show a change to be outside the range.
            lower, upper = 0, ORDER_LIMIT
        [key] = operation.keys
        return any(
            key in commit.rewritten_keys
            or any(
                row[0] == key and lower <= row[1] < upper
                for row in map(generate_row, commit.added_row_ids + commit.removed_row_ids)
            )
            for commit in self.commits[cursor_number:]
            if commit.start_time < operation.end_time
        )

    def check_rows(self, operation: Operation, result: KeyResult, number: int) -> Iterator[Finding]:
        lower, upper = operation.order_range or (0, ORDER_LIMIT)
        rows = [row for row in self.rows_by_snapshot[number][result.key] if lower <= row[1] < upper]
        expected = Counter(row[2] for row in rows)
        if result.row_count != len(rows):
            yield "P1", f"key {result.key} has row_count {result.row_count}, expected {len(rows)}"
        if result.row_ids is None:
            if result.digest != sum(expected.elements()):
                yield "P1", f"the summary of key {result.key} has the wrong sum {result.digest}"
            return
        if result.digest != compute_digest(rows):
            yield (
                "P1",
                f"the rows of key {result.key} differ from those of snapshot number {number}",
            )
        if missing := expected - Counter(result.row_ids):
            yield "P5", f"the answer for key {result.key} lacks the rows {sorted(missing)}"
        order_values = [generate_row(row_id)[1] for row_id in result.row_ids]
        if order_values != sorted(order_values):
            yield "P1", f"the rows of key {result.key} are not in ascending order"

    def check_order(self, operation: Operation, version: int, number: int) -> Iterator[Finding]:
        """Compare with all answers that any client had received when `operation` was sent."""
        earlier_count = bisect_left(self.end_times, operation.start_time)
        shown_number = self.highest_numbers[earlier_count]
        if number < shown_number:
            yield "P2", f"snapshot number {number} follows number {shown_number}"
        elif version < self.highest_versions[earlier_count]:
            yield "P2", f"version {version} follows version {self.highest_versions[earlier_count]}"
        removed_row_ids = [
            row_id
            for result in operation.results
            for row_id in result.row_ids or []
            if self.removal_numbers.get(row_id, sys.maxsize) <= max(number, shown_number)
        ]
        if removed_row_ids:
            yield "P4", f"the rows {removed_row_ids} were returned after their removal was indexed"

    def check_lag(self, operation: Operation, number: int) -> Iterator[Finding]:
        if number == len(self.commits):
            return
        age_ms = (operation.start_time - self.commits[number].end_time) * 1000 - LAG_ROUNDING_MS
        if operation.lag_ms < age_ms:
            yield "P3", f"lag_ms is {operation.lag_ms}, but a commit {age_ms:.0f} ms old is missing"
        if age_ms > STALE_AFTER_SECONDS * 1000 and not operation.stale:
            yield "P3", f"stale is false, but a commit {age_ms:.0f} ms old is missing"

    def measure_lag(self, period: FaultPeriod) -> float:
        return max([0, *iter_lags(period, self.commits, self.end_times, self.highest_numbers)])


def find_violations(
    commits: list[Commit], operations: list[Operation], periods: list[FaultPeriod]
) -> list[Violation]:
    checker = Checker(commits, operations, periods)
    violations = [
        Violation(promise, message, operation)
        for operation in operations
        for promise, message in checker.check_operation(operation)
    ]
    for period in periods:
        if (lag_seconds := checker.measure_lag(period)) > period.max_lag_seconds:
            message = f"a commit was not served for {lag_seconds:.1f} s during {period}"
            violations.append(Violation("lag", message, None))
    excesses = find_excess_refusals(periods, operations)
    return violations + [Violation("availability", *excess) for excess in excesses]


def check_history(directory: Path) -> dict[str, Any]:
    """Return the totals of the history in `directory`, and each promise's first violation."""
    commits, operations = read_commits(directory), read_operations(directory)
    periods, scans = read_fault_periods(directory), read_scans(directory)
    violations = find_violations(commits, operations, periods)
    removal_times = find_removal_times(commits, operations)
    due_value_count, messages = check_scans(scans, removal_times, periods)
    violations += [Violation("purging", message, None) for message in messages]
    answers = [operation for operation in operations if operation.version is not None]
    checker = Checker(commits, operations, periods)
    return {
        "lags": [
            f"{fault.name}: {checker.measure_lag(fault):.1f} of {fault.max_lag_seconds:.1f} s"
            for fault in checker.faults
        ],
        "commits": Counter(commit.kind for commit in commits),
        "answers": Counter(answer.kind for answer in answers),
        "stale_answer_count": sum(answer.stale for answer in answers),
        "served_snapshot_count": len({answer.snapshot_id for answer in answers}),
        "stored_value_count": len({value for scan in scans for value in scan.values}),
        "due_value_count": due_value_count,
        "errors": Counter(filter(None, (operation.error_code for operation in operations))),
        "violations": Counter(violation.promise for violation in violations),
        "first_violations": {violation.promise: repr(violation) for violation in violations[::-1]},
    }


def exit_with_report(report: dict[str, Any]) -> None:
    print(json.dumps(report, indent=1))
    sys.exit(1 if report["violations"] or not report["answers"] else 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    exit_with_report(check_history(parser.parse_args().directory))

"""Commits random changes to the table, and logs the rows that each one adds and removes."""

import random
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.schema import Schema

from history.iceberg import POSITION_DELETE_SCHEMA, SCHEMA_WITH_NOTES, TABLE_SCHEMA, IcebergTable
from history.records import (
    EXPIRY_PAUSE_FILE,
    SERVED_EXPIRY_FILE,
    Commit,
    RecordLog,
    Row,
    generate_note,
    generate_row,
)

INITIAL_ROW_COUNT = 1_000
MAX_FILE_COUNT = 24
# By then the first rows are in value objects.
COMMITS_WITH_NOTES = 16

# The added files and the URLs of the removed ones.
FileChange = tuple[list[DataFile], list[str]]


class TableWriter:
    table_type: Any = IcebergTable

    def __init__(self, endpoint: str, log: RecordLog, rng: random.Random, directory: Path) -> None:
        self.directory = directory
        self.served_snapshot_ids: set[str | None] = set()
        self.table = self.table_type(endpoint)
        self.log = log
        self.rng = rng
        self.next_row_id = 0
        # For each data file, its rows that no delete applies to, by position.
        self.live_rows: dict[str, dict[int, Row]] = {}
        self.keys_by_file: dict[str, set[int]] = {}
        self.commit_change(self.append_rows)

    def list_rows(self) -> list[Row]:
        return [row for rows in self.live_rows.values() for row in rows.values()]

    def commit_change(self, make_change: Callable[[], FileChange]) -> None:
        before = Counter(row[2] for row in self.list_rows())
        change = make_change()
        after = Counter(row[2] for row in self.list_rows())
        start_time = time.monotonic()
        snapshot_id = self.table.commit_files(*change)
        self.log.append_record(
            Commit(
                str(snapshot_id),
                make_change.__name__,
                start_time,
                time.monotonic(),
                list((after - before).elements()),
                list((before - after).elements()),
                sorted({key for url in change[1] for key in self.keys_by_file.pop(url, ())}),
                self.table.has_notes,
            )
        )
        if not (self.directory / EXPIRY_PAUSE_FILE).exists():
            expires_served = (self.directory / SERVED_EXPIRY_FILE).exists()
            self.table.expire_snapshots(None if expires_served else self.served_snapshot_ids)

    def commit_random_change(self) -> None:
        if self.table.sequence_number == COMMITS_WITH_NOTES:
            self.table.drop_notes()
        changes = [self.append_rows, self.delete_positions, self.delete_values, self.rewrite_files]
        if len(self.table.entries) >= MAX_FILE_COUNT:
            changes = [self.compact_table]
        self.commit_change(self.rng.choice(changes))

    def write_data_files(self, rows: list[Row]) -> list[DataFile]:
        if not rows:
            return []
        if len(rows) > 200 or self.rng.random() < 0.5:
            rows.sort()
        if self.table.has_notes:
            noted_rows = [(*row, generate_note(row[2])) for row in rows]
            file = self.table.write_file(DataFileContent.DATA, SCHEMA_WITH_NOTES, noted_rows)
        else:
            file = self.table.write_file(DataFileContent.DATA, TABLE_SCHEMA, rows)
        self.live_rows[file.file_path] = dict(enumerate(rows))
        self.keys_by_file[file.file_path] = {row[0] for row in rows}
        return [file]

    def write_deletes(
        self, content: DataFileContent, schema: Schema, rows: list[Any]
    ) -> list[DataFile]:
        return [self.table.write_file(content, schema, rows)]

    def append_rows(self) -> FileChange:
        first_row_id = self.next_row_id
        self.next_row_id += self.rng.randrange(20, 150) if first_row_id else INITIAL_ROW_COUNT
        rows = [generate_row(row_id) for row_id in range(first_row_id, self.next_row_id)]
        return self.write_data_files(rows + self.rng.sample(rows, 3)), []

    def delete_positions(self) -> FileChange:
        positions = [(url, position) for url, rows in self.live_rows.items() for position in rows]
        deleted = sorted(self.rng.sample(positions, 1 + len(positions) // 30))
        for url, position in deleted:
            del self.live_rows[url][position]
        content = DataFileContent.POSITION_DELETES
        return self.write_deletes(content, POSITION_DELETE_SCHEMA, deleted), []

    def remove_rows(self, is_deleted: Callable[[Row], bool]) -> None:
        self.live_rows = {
            url: {position: row for position, row in rows.items() if not is_deleted(row)}
            for url, rows in self.live_rows.items()
        }

    def delete_values(self) -> FileChange:
        """Write an equality delete on the key column or on `row_id`."""
        column_index, value_count = self.rng.choice([(0, 1), (2, 20)])
        values = {row[column_index] for row in self.rng.choices(self.list_rows(), k=value_count)}
        self.remove_rows(lambda row: row[column_index] in values)
        schema = TABLE_SCHEMA.select(TABLE_SCHEMA.fields[column_index].name)
        content = DataFileContent.EQUALITY_DELETES
        return self.write_deletes(content, schema, [(value,) for value in values]), []

    def rewrite_files(self) -> FileChange:
        """Replace up to two data files, without some of their rows."""
        urls = self.rng.sample(list(self.live_rows), min(2, len(self.live_rows)))
        rows = [row for url in urls for row in self.live_rows.pop(url).values()]
        return self.write_data_files([row for row in rows if self.rng.random() > 0.03]), urls

    def compact_table(self) -> FileChange:
        rows = self.list_rows()
        self.live_rows.clear()
        files = self.write_data_files(rows[::2]) + self.write_data_files(rows[1::2])
        return files, list(self.table.entries)

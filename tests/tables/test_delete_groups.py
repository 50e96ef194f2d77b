"""A build reads each of many equality deletes once, and matches data files against their index."""

import random

import pyarrow as pa
import pytest
from harness.misleading_tables import build_keyed_config
from harness.processes import wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
)

SCHEMA = pa.schema({"id": pa.int64(), "tag": pa.string(), "month": pa.int64()})
ROWS_PATH = "/v1/indexes/history/rows"
KEYS = range(12)
# The smallest number of deletes that tasks share.
GROUP_SIZE = 32


def write_rows(table, rows, *partition):
    return write_file(table, add_field_ids(table, pa.Table.from_pylist(rows, SCHEMA)), *partition)


def format_rows(rows):
    return sorted([str(row[name]) for name in SCHEMA.names] for row in rows)


def test_each_delete_applies_to_the_older_rows_of_its_partition(local_lake, start_cluster):
    table, generator = local_lake.create_table(schema=SCHEMA), random.Random(1)
    table.update_spec().add_identity("month").commit()
    live_rows = []
    for commit in range(4):
        files, new_rows = [], []
        for month in (1, 2):
            tags = [None, f"{commit}", *"abcdef"]
            rows = [{"id": key, "tag": tag, "month": month} for key in KEYS for tag in tags]
            files.append(write_rows(table, rows, (1, (month,))))
            new_rows += rows
        for month, columns in [(1, ["id"]), (2, ["id", "tag"]), (None, ["tag"])]:
            candidates = [row for row in new_rows if row["tag"]]
            for row in generator.choices(generator.sample(candidates, 2), k=GROUP_SIZE // 2):
                values = {name: row[name] for name in columns}
                partition = [(1, (month,))] if month else []
                files.append(write_equality_deletes(table, [values], *partition))
                values |= {"month": month} if month else {}
                live_rows = [row for row in live_rows if not values.items() <= row.items()]
        commit_files(table, files)
        live_rows += new_rows
    [node] = start_cluster(build_keyed_config(local_lake, "history")).nodes
    served_rows = [row for key in KEYS for row in node.get_rows(key)["rows"]]
    assert len(live_rows) < 4 * len(new_rows)
    assert format_rows(served_rows) == format_rows(live_rows)


@pytest.mark.parametrize("defect", ["truncated", "wrong_record_count"])
def test_a_defective_delete_of_a_group_affects_no_other(defect, local_lake, start_cluster):
    table = local_lake.create_table(schema=SCHEMA)
    rows = [{"id": key} for key in range(4)]
    commit_files(table, [write_rows(table, rows) for _ in range(2)])
    delete = write_equality_deletes(table, [{"id": 1}, {"id": 2}])
    content = read_object(table, delete.file_path)
    if defect == "truncated":
        write_object(table, delete.file_path, content[:-1])
    else:
        keys = add_field_ids(table, pa.table({"id": [1, 2]}))
        fields = {"content": delete.content, "equality_ids": [1], "record_count": 1}
        delete = write_file(table, keys, **fields)
    others = [write_equality_deletes(table, [{"id": 3 + index}]) for index in range(GROUP_SIZE)]
    commit_files(table, [delete, *others])
    [node] = start_cluster(build_keyed_config(local_lake, "history")).nodes
    assert node.get_rows(3)["rows"] == []
    if defect == "truncated":
        assert node.send_get(ROWS_PATH, key=1).status_code == 422
        write_object(table, delete.file_path, content)
        wait_until(lambda: node.send_get(ROWS_PATH, key=1), "the retry")
    assert [node.get_rows(key)["row_count"] for key in range(4)] == [2, 0, 0, 0]


def test_a_build_reads_large_deletes_once_for_all_data_files(lake, emulator, start_cluster):
    table, file_count = lake.create_table(schema=SCHEMA), 30
    commit_files(table, [write_rows(table, [{"id": key}]) for key in range(file_count)])
    keys = add_field_ids(table, pa.table({"id": range(1, 250_000)}))
    content = write_equality_deletes(table, [{"id": 1}]).content
    delete = write_file(table, keys, content=content, equality_ids=[1])
    commit_files(table, [delete])
    emulator.send_control("PUT", "requests")
    [node] = start_cluster(build_keyed_config(lake, "history")).nodes
    assert [node.get_rows(key)["row_count"] for key in (0, 1, file_count - 1)] == [1, 0, 0]
    paths = [f"s3://{request['path']}" for request in emulator.send_control("GET", "requests")]
    assert 0 < paths.count(delete.file_path) < file_count / 2

"""The work of indexing stays bounded when many deletes apply to many data files."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.misleading_tables import TAGGED_ROWS, build_keyed_config
from harness.processes import wait_until
from harness.table_files import (
    POSITION_DELETE_SCHEMA,
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from pyiceberg.manifest import DataFileContent

ROWS_PATH = "/v1/indexes/history/rows"


@pytest.mark.parametrize("kind", ["equality", "position"])
def test_copies_of_the_deletes_for_each_file_would_exceed_the_rpc_limit(
    kind, local_lake, start_cluster
):
    """Position deletes form no group, so their 2.25 million pairs with a data file also exceed the
    limit of one step."""
    table, file_count = local_lake.create_table(schema=TAGGED_ROWS.schema), 1_500
    file = write_file(table, add_field_ids(table, TAGGED_ROWS))
    commit_files(table, [file] * file_count)
    rows, buffer = add_field_ids(table, pa.table({"id": [1]})), io.BytesIO()
    fields = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    if kind == "position":
        rows = pa.table([[file.file_path], [1]], POSITION_DELETE_SCHEMA)
        fields = {"content": DataFileContent.POSITION_DELETES}
    pq.write_table(rows, buffer)
    path = "/".join([table.location(), *["d" * 200] * 4, "deletes.parquet"])
    write_object(table, path, buffer.getvalue())
    commit_files(table, [write_file(table, rows, file_path=path, **fields)] * file_count)
    config = build_keyed_config(local_lake, "history") | {"limits": {"max_memory": "512MiB"}}
    [node] = start_cluster(config).nodes
    summaries = [node.get_json("/v1/indexes/history/summary", key=key) for key in range(3)]
    assert [summary["row_count"] for summary in summaries] == [file_count, 0, file_count]
    assert node.read_peak_memory_mib() < 512


def test_deletes_on_another_column_are_matched_against_all_files_in_bounded_memory(
    local_lake, start_cluster
):
    """No bounds exclude any of the million pairs of an indexed file and a new delete."""
    table, file_count = local_lake.create_table(schema=TAGGED_ROWS.schema), 1_000
    commit_files(table, [write_file(table, add_field_ids(table, TAGGED_ROWS))] * file_count)
    config = build_keyed_config(local_lake, "history") | {"limits": {"max_memory": "512MiB"}}
    cluster = start_cluster(config)
    tags = ["b", *(f"other-{index}" for index in range(1, file_count))]
    commit_files(table, [write_equality_deletes(table, [{"tag": tag}]) for tag in tags])
    cluster.wait_for_snapshot(table)
    [node] = cluster.nodes
    summaries = [node.get_json("/v1/indexes/history/summary", key=key) for key in range(3)]
    assert [summary["row_count"] for summary in summaries] == [file_count, 0, file_count]
    assert node.read_peak_memory_mib() < 512


@pytest.mark.parametrize("is_backfill", [False, True])
def test_one_unreadable_delete_of_many_files_blocks_nothing(is_backfill, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    files = [write_file(table, add_field_ids(table, TAGGED_ROWS.slice(key, 1))) for key in range(3)]
    commit_files(table, [files[0]] * 10_001 + [files[1]])
    cluster = start_cluster(build_keyed_config(local_lake, "history"), int(not is_backfill))
    deletes = write_position_deletes(table, [(files[1].file_path, 0)])
    content = read_object(table, deletes.file_path)
    write_object(table, deletes.file_path, content[:-1])
    commit_files(table, [deletes])
    commit_files(table, [files[2]])
    node = cluster.add_node() if is_backfill else cluster.nodes[0]
    cluster.wait_for_snapshot(table)
    assert node.get_rows(2)["row_count"] == 1
    assert node.send_get(ROWS_PATH, key=1).status_code == 422

    write_object(table, deletes.file_path, content)
    assert wait_until(lambda: node.send_get(ROWS_PATH, key=1), "the retry").json()["rows"] == []


@pytest.mark.parametrize("included_columns", [[], ["tag"]], ids=["plain", "included"])
def test_unreadable_key_delete_of_a_backfill_refuses_only_its_keys(
    included_columns, local_lake, start_cluster
):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    commit_files(table, [write_file(table, add_field_ids(table, TAGGED_ROWS)) for _ in range(3)])
    deletes = write_equality_deletes(table, [{"id": 1}])
    content = read_object(table, deletes.file_path)
    write_object(table, deletes.file_path, content[:-1])
    commit_files(table, [deletes])
    config = build_keyed_config(local_lake, "history")
    config["indexes"][0] |= {"included_columns": included_columns, "max_included_percent": 1_000}
    config["indexes"][0]["trust_recorded_bounds"] = True
    [node] = start_cluster(config).nodes
    assert [node.send_get(ROWS_PATH, key=key).status_code for key in range(3)] == [200, 422, 200]

    write_object(table, deletes.file_path, content)
    assert wait_until(lambda: node.send_get(ROWS_PATH, key=1), "the retry").json()["rows"] == []

"""Damaged table files that still decode, and files that change after they were indexed."""

import io

import fastavro
import pytest
from harness.cluster import wait_until_blocked
from harness.misleading_tables import TAGGED_ROWS, build_keyed_config
from harness.processes import run_command
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
)

SUMMARY_PATH = "/v1/indexes/history/summary"


@pytest.mark.parametrize("is_delete", [False, True], ids=["data", "deletes"])
def test_footer_that_ends_early_is_unreadable(is_delete, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    table.append(TAGGED_ROWS)
    file = write_file(table, add_field_ids(table, TAGGED_ROWS))
    if is_delete:
        file = write_equality_deletes(table, [{"id": 1}])
    content = read_object(table, file.file_path)
    # The `encoding_stats` of the last column chunk. Each zero ends a Thrift struct.
    offset = content.rindex(b"\x19\x2c\x15\x04")
    write_object(table, file.file_path, content[:offset] + bytes(32) + content[offset + 32 :])
    commit_files(table, [file])
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    assert cluster.nodes[0].send_get(SUMMARY_PATH, key=1).status_code == 422
    command = ["optimize", "--config", cluster.config_path, "--rewrite-all", "--force"]
    assert "num_rows" in run_command(*command, check=False).stderr


def test_manifest_list_without_its_last_block_blocks_indexing(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    table.append(TAGGED_ROWS)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node] = cluster.nodes
    node.stop()
    table.append(TAGGED_ROWS)
    path = table.current_snapshot().manifest_list
    content, buffer = read_object(table, path), io.BytesIO()
    records = fastavro.reader(io.BytesIO(content))
    fastavro.writer(buffer, records.writer_schema, list(records)[:-1])
    write_object(table, path, buffer.getvalue())
    node.start()
    wait_until_blocked(node, "unindexable_snapshot", path)
    write_object(table, path, content)
    cluster.wait_for_snapshot(table)
    assert node.get_rows(1)["row_count"] == 2

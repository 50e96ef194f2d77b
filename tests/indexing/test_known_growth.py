"""Work that is repeated for each file, index or node. docs/known-issues.md describes it."""

import signal

import pyarrow as pa
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.table_files import (
    add_field_ids,
    commit_files,
    write_equality_deletes,
    write_file,
)

SCHEMA = pa.schema({"listener_id": pa.int64(), "played_at": pa.int64(), "month": pa.int64()})


def create_monthly_table(lake):
    table = lake.create_table(schema=SCHEMA)
    table.update_spec().add_identity("month").commit()
    return table


def write_month(table, month, keys):
    rows = pa.table([keys, keys, [month] * len(keys)], SCHEMA)
    return write_file(table, add_field_ids(table, rows), (1, (month,)))


def list_manifest_urls(table):
    return {manifest.manifest_path for manifest in table.current_snapshot().manifests(table.io)}


@mark_known_issue("the ledger selects manifests by sequence number, and not by partition")
def test_dropping_equality_deletes_reads_no_manifest_of_another_partition(
    lake, emulator, start_cluster
):
    table = create_monthly_table(lake)
    for key in range(8):
        commit_files(table, [write_month(table, 1, [key])])
    other_manifest_urls = list_manifest_urls(table)
    data_file = write_month(table, 2, [10, 11])
    delete_file = write_equality_deletes(table, [{"listener_id": 10}], (1, (2,)))
    commit_files(table, [data_file])
    commit_files(table, [delete_file])
    cluster = start_cluster(lake.build_config())
    [node] = cluster.nodes

    # The writer reads every manifest too, so the log starts after its commit.
    node.stop(signal.SIGTERM)
    commit_files(table, [write_month(table, 2, [11])], [data_file.file_path, delete_file.file_path])
    emulator.send_control("PUT", "requests")
    node.start()
    cluster.wait_for_snapshot(table)
    assert [node.get_rows(key, timeout_ms=60_000)["row_count"] for key in (10, 11)] == [0, 1]
    read_count = len(emulator.list_requested_urls(".avro") & other_manifest_urls)
    with expect_known_issue():
        assert read_count < len(other_manifest_urls)

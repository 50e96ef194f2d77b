"""The work of `optimize` and `verify` grows with the sum of files and deletes."""

import json

import pyarrow as pa
import pytest
from harness.erasure import verify_key
from harness.optimizer import is_commit
from harness.processes import run_command
from harness.table_files import (
    add_field_ids,
    commit_files,
    write_equality_deletes,
    write_file,
    write_position_deletes,
)
from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.typedef import Record

SCHEMA = pa.schema({"listener_id": pa.int64(), "played_at": pa.int64(), "month": pa.int64()})
KEYS = list(range(100))
# From this number on, data files share the list and the index of their equality deletes.
GROUP_SIZE = 32


def create_monthly_table(lake):
    table = lake.create_table(schema=SCHEMA)
    table.update_spec().add_identity("month").commit()
    return table


def write_month(table, month, keys=KEYS):
    rows = pa.table([keys, keys, [month] * len(keys)], SCHEMA)
    return write_file(table, add_field_ids(table, rows), (1, (month,)))


def commit_key_deletes(table, month, keys):
    deletes = [write_equality_deletes(table, [{"listener_id": it}], (1, (month,))) for it in keys]
    commit_files(table, deletes)


def list_live_files(table, content):
    manifests = table.refresh().current_snapshot().manifests(table.io)
    entries = [entry for it in manifests for entry in it.fetch_manifest_entry(table.io)]
    return [entry.data_file for entry in entries if entry.data_file.content == content]


def optimize_beside_commit(lake, commit_deletes):
    """Calls `commit_deletes` before the first commit. Returns the URLs that each attempt reads."""
    urls_by_attempt = [set()]

    def commit_before_first_commit(request):
        urls_by_attempt[-1].add(f"s3:/{request.path}")
        if is_commit(request):
            urls_by_attempt.append(set())
            if len(urls_by_attempt) == 2:
                commit_deletes()

    with lake.intercept_requests(commit_before_first_commit):
        assert lake.run_json("optimize", "history")["commit_count"] == 1
    assert len(urls_by_attempt) >= 3
    return urls_by_attempt


def test_a_retry_of_optimize_reads_no_unchanged_manifest_of_another_partition(optimized_lake):
    lake = optimized_lake
    table = create_monthly_table(lake)
    commit_files(table, [write_month(table, 1) for _ in range(8)])
    assert lake.run_json("optimize", "history")["commit_count"] == 1
    other_manifest_urls = {
        manifest.manifest_path
        for manifest in table.refresh().current_snapshot().manifests(table.io)
        if manifest.has_added_files()
    }
    [other_file] = list_live_files(table, DataFileContent.DATA)
    input_files = [write_month(table, 2) for _ in range(8)]
    commit_files(table, input_files)
    position_lists = [
        [(input_files[0].file_path, 0)],
        [(input_files[1].file_path, 0), (other_file.file_path, 0)],
    ]
    deletes = [write_position_deletes(table, it, (1, (2,))) for it in position_lists]
    urls_by_attempt = optimize_beside_commit(lake, lambda: commit_files(table, deletes))
    assert table.refresh().scan("month = 2").to_arrow().num_rows == 8 * len(KEYS) - 2
    assert other_manifest_urls & urls_by_attempt[0]
    assert not other_manifest_urls & urls_by_attempt[1]
    # The second delete also names a file of a manifest that the retry has not read.
    paths = {file.file_path for file in list_live_files(table, DataFileContent.POSITION_DELETES)}
    assert [delete.file_path in paths for delete in deletes] == [False, True]


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_optimize_keeps_a_delete_file_that_another_partition_lists(is_concurrent, optimized_lake):
    lake = optimized_lake
    table = create_monthly_table(lake)
    commit_files(table, [write_month(table, 1) for _ in range(8)])
    assert lake.run_json("optimize", "history")["commit_count"] == 1
    input_files = [write_month(table, 2) for _ in range(8)]
    commit_files(table.refresh(), input_files)
    delete = write_equality_deletes(table, [{"listener_id": 7}], (1, (2,)))
    names = "content", "file_path", "file_format", "record_count", "file_size_in_bytes"
    fields = {name: getattr(delete, name) for name in names}
    second_entry = DataFile.from_args(**fields, equality_ids=[1], partition=Record(1))
    second_entry.spec_id = delete.spec_id
    files = [write_position_deletes(table, [(input_files[0].file_path, 0)], (1, (2,)))]
    if is_concurrent:
        files += [delete, second_entry]
    else:
        commit_files(table, [delete, second_entry])
    optimize_beside_commit(lake, lambda: commit_files(table, files))
    deletes = list_live_files(table, DataFileContent.EQUALITY_DELETES)
    assert 1 in [file.partition[0] for file in deletes]


def test_optimize_applies_a_group_of_deletes_that_grows_meanwhile(optimized_lake):
    lake = optimized_lake
    table = create_monthly_table(lake)
    commit_files(table, [write_month(table, 1) for _ in range(4)])
    commit_key_deletes(table, 1, range(GROUP_SIZE))
    later_files = [write_month(table, 1) for _ in range(4)]
    commit_files(table, later_files)

    def commit_deletes():
        commit_key_deletes(table, 1, [0, 99])
        # An equality delete alone causes no retry.
        positions = [(later_files[0].file_path, 0)]
        commit_files(table, [write_position_deletes(table, positions, (1, (1,)))])

    optimize_beside_commit(lake, commit_deletes)
    assert list_live_files(table, DataFileContent.EQUALITY_DELETES) == []
    expected_keys = 4 * KEYS[GROUP_SIZE:-1] + 4 * KEYS[1:-1]
    assert sorted(table.scan().to_arrow()["listener_id"].to_pylist()) == sorted(expected_keys)


def test_verify_applies_a_group_of_deletes(local_lake, start_cluster):
    table = create_monthly_table(local_lake)
    commit_files(table, [write_month(table, 1), write_month(table, 2)])
    commit_key_deletes(table, 1, range(GROUP_SIZE))
    commit_files(table, [write_month(table, 1, [0])])
    cluster = start_cluster(local_lake.build_config())
    row_counts = [verify_key(cluster, str(key))["table_row_count"] for key in (0, 1, 99)]
    assert row_counts == [2, 1, 2]
    options = ["--config", cluster.config_path, "--url", cluster.nodes[0].url, "--json"]
    report = json.loads(run_command("verify", *options).stdout)
    assert (report["row_count"], report["failures"]) == (2 * len(KEYS) - GROUP_SIZE + 1, [])

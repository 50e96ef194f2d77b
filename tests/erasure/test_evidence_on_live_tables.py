"""`verify --key` ends with a result on a large table, beside commits and expiry."""

import threading

import pyarrow as pa
import pytest
from harness.erasure import verify_key
from harness.gateways import forward_request
from harness.mock_server import MockServer
from harness.processes import run_command, wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    compact_table,
    expire_old_snapshots,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from pyiceberg.types import StringType

# It gives a commit the estimated cost of more than 1 GiB, so its plan is stored.
LARGE_RECORD_COUNT = 70_000_000


def build_rows(keys):
    return pa.table({"listener_id": keys, "played_at": range(len(keys))})


def write_keys(table, keys, **options):
    return write_file(table, add_field_ids(table, build_rows(keys)), **options)


def start_with_table(lake, start_cluster, *key_lists):
    """Each of `key_lists` becomes one data file. Returns the table and the cluster."""
    table = lake.create_table(schema=build_rows(key_lists[0]).schema)
    commit_files(table, [write_keys(table, keys) for keys in key_lists])
    cluster = start_cluster(lake.build_config())
    wait_until(lambda: verify_key(cluster, "7777777")["result"] == "erased", "the evidence")
    return table, cluster


def verify_beside_change(cluster, emulator, key, url, change_table, earlier_url=None):
    """Returns the report of a search that calls `change_table` before it first reads `url`, not
    counting reads that precede that of `earlier_url`."""
    lock, calls, read_urls = threading.Lock(), [], {None}

    def change_before_read(request):
        # The lock delays a repeated request too.
        with lock:
            if url == f"s3:/{request.path}" and earlier_url in read_urls and not calls:
                calls.append(change_table())
            read_urls.add(f"s3:/{request.path}")
        return forward_request(request, emulator.url)

    with MockServer(change_before_read) as proxy:
        cluster.write_config(cluster.config | {"storage": {"endpoint": proxy.url}})
        report = verify_key(cluster, key)
    assert calls
    return report


def verify_beside_expiry(lake, emulator, start_cluster, key):
    table, cluster = start_with_table(lake, start_cluster, ["first"], ["second"])
    [url] = [task.file.file_path for task in table.scan().plan_files()][:1]
    key = key or table.scan().to_arrow()["listener_id"][0].as_py()

    def compact_and_expire():
        compact_table(table)
        cluster.wait_for_snapshot(table)
        expire_old_snapshots(table)
        assert not table.io.new_input(url).exists()

    return verify_beside_change(cluster, emulator, key, url, compact_and_expire)


def test_a_key_is_erased_although_a_file_expires_during_the_search(lake, emulator, start_cluster):
    report = verify_beside_expiry(lake, emulator, start_cluster, "absent")
    assert report["result"] == "erased", report["table_copies"]


def test_live_rows_are_counted_although_their_file_expires(lake, emulator, start_cluster):
    report = verify_beside_expiry(lake, emulator, start_cluster, None)
    assert (report["table_result"], report["table_row_count"]) == ("present", 1)


def test_a_lost_file_of_the_current_snapshot_is_not_searched(lake, start_cluster):
    table, cluster = start_with_table(lake, start_cluster, ["first"], ["second"])
    url = table.scan().plan_files()[0].file.file_path
    table.io.delete(url)
    report = verify_key(cluster, "absent")
    assert report["result"] == "unknown"
    [error] = report["table_copies"]["errors"]
    assert url in error


def test_a_lost_manifest_of_the_current_snapshot_is_not_searched(lake, start_cluster):
    """Only that manifest names the directory of an imported file."""
    table, cluster = start_with_table(lake, start_cluster, ["first"])
    url = "s3://lake/imports/rows.parquet"
    file = write_keys(table, ["a", "hidden", "z"], file_stem="rows", file_path=url)
    written_url = f"{table.location()}/data/rows.parquet"
    write_object(table, url, read_object(table, written_url))
    table.io.delete(written_url)
    commit_files(table, [file])
    manifest_url = table.current_snapshot().manifests(table.io)[-1].manifest_path
    commit_files(table, [write_position_deletes(table, [(url, 1)])])
    cluster.wait_for_snapshot(table)
    assert verify_key(cluster, "hidden")["table_result"] == "in_table_files"
    table.io.delete(manifest_url)
    report = verify_key(cluster, "hidden")
    assert report["table_result"] == "unknown"
    [error] = report["table_copies"]["errors"]
    assert manifest_url in error


def test_rows_are_found_after_they_move_from_a_former_key_column(lake, emulator, start_cluster):
    keys = ["a", "moved", "z"]
    table = lake.create_table(schema=build_rows(keys).schema)
    file = write_keys(table, keys)
    commit_files(table, [file])
    table.update_schema().rename_column("listener_id", "former_id").commit()
    table.update_schema().add_column("listener_id", StringType()).commit()
    cluster = start_cluster(lake.build_config(field_ids={"listener_id": 3}))

    def backfill_and_expire():
        compact_table(table, build_rows(keys))
        expire_old_snapshots(table)

    # The search of the former column follows that of the file's key column.
    url, change = table.current_snapshot().manifest_list, backfill_and_expire
    report = verify_beside_change(cluster, emulator, "moved", url, change, file.file_path)
    assert report["table_result"] == "present"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_delete_file_that_is_committed_during_the_search_is_no_orphan(
    is_removed, lake, emulator, start_cluster
):
    table, cluster = start_with_table(lake, start_cluster, ["first"])
    file = write_equality_deletes(table, [{"played_at": 5}])
    assert verify_key(cluster, "absent")["table_result"] == "unknown"

    def commit_delete():
        commit_files(table, [file])
        if is_removed:
            commit_files(table, [], [file.file_path])

    report = verify_beside_change(cluster, emulator, "absent", file.file_path, commit_delete)
    assert report["table_result"] == "erased", report["table_copies"]


def hold_large_commit(table, emulator, keys):
    file = write_keys(table, keys, record_count=LARGE_RECORD_COUNT)
    emulator.add_fault({"type": "hold_reply"}, method="GET", suffix=file.file_path[-50:])
    commit_files(table, [file])
    wait_until(lambda: emulator.send_control("GET", "held")["count"], "the scan")


def test_a_key_is_purged_while_a_large_commit_is_indexed(lake, emulator, start_cluster):
    table, cluster = start_with_table(lake, start_cluster, ["first"])
    hold_large_commit(table, emulator, ["second"])
    report = verify_key(cluster, "absent", "--skip-scan")
    assert report["result"] == "purged", report["errors"]
    # The plan has the bounds of its file.
    [plan] = verify_key(cluster, "second", "--skip-scan")["objects"]
    assert plan["url"].endswith("/build")


def test_a_key_is_not_purged_while_a_commit_before_its_delete_is_indexed(
    lake, emulator, start_cluster
):
    table, cluster = start_with_table(lake, start_cluster, ["first"])
    hold_large_commit(table, emulator, ["a", "erased", "z"])
    commit_files(table, [write_equality_deletes(table, [{"listener_id": "erased"}])])
    report = verify_key(cluster, "erased", "--skip-scan", "--timeout", "2s")
    assert report["result"] == "unknown"
    assert "is not the table's newest" in report["errors"][0]


def test_a_keys_file_reads_a_segment_once_for_many_keys(lake, emulator, start_cluster, tmp_path):
    key_count = 2_000
    _, cluster = start_with_table(lake, start_cluster, list(range(0, 50 * key_count, 2)))
    keys_path = tmp_path / "keys"
    keys_path.write_text("".join(f"{key}\n" for key in range(key_count)))
    segment_paths = []

    def record_segment_read(request):
        segment_paths.extend([request.path] * request.path.endswith(".seg"))
        return forward_request(request, emulator.url)

    with MockServer(record_segment_read) as proxy:
        cluster.write_config(cluster.config | {"storage": {"endpoint": proxy.url}})
        options = ["--config", cluster.config_path, "--url", cluster.nodes[0].url, "--json"]
        result = run_command(
            "verify", "--keys-file", keys_path, "--skip-scan", *options, check=False
        )
    reports = result.stdout.splitlines()
    has_objects = ['"objects":[]' not in report for report in reports]
    assert has_objects == [key % 2 == 0 for key in range(key_count)], result.stderr
    assert 0 < len(segment_paths) <= 10 * len(set(segment_paths))

"""The audit of an index of release 0.3.2 reads each data file once for the whole cluster."""

import signal

import pyarrow as pa
import pytest
from harness.misleading_tables import TAGGED_ROWS, build_keyed_config
from harness.processes import wait_until
from harness.table_files import add_field_ids, commit_files, write_equality_deletes, write_file
from harness.wrong_statistics import encode_long
from history.previous_release import RELEASE_0_3_2_BINARY, needs_release_0_3_2

DELETED_KEY, SKIPPED_KEY = 7, 100


def write_keys(table, keys):
    return write_file(table, add_field_ids(table, pa.table({"id": keys, "tag": ["a"] * len(keys)})))


def start_earlier_leader(lake, start_cluster, has_wrong_file=False):
    """Return the cluster, its table, and the paths of the files with right statistics."""
    table = lake.create_table(schema=TAGGED_ROWS.schema)
    files = [write_keys(table, [key]) for key in range(40)]
    commit_files(table, files)
    if has_wrong_file:
        file = write_keys(table, [SKIPPED_KEY - 1, SKIPPED_KEY])
        file.upper_bounds[1] = encode_long(SKIPPED_KEY - 1)
        commit_files(table, [file])
    keys = (DELETED_KEY, SKIPPED_KEY)
    commit_files(table, [write_equality_deletes(table, [{"id": key}]) for key in keys])
    cluster = start_cluster(build_keyed_config(lake, "history"), node_count=0)
    cluster.add_node(program=[RELEASE_0_3_2_BINARY])
    cluster.wait_until_ready()
    return cluster, table, {file.file_path for file in files}


@pytest.mark.parametrize("has_wrong_file", [False, True])
@needs_release_0_3_2
def test_a_second_upgraded_node_does_not_repeat_the_audit(
    has_wrong_file, lake, emulator, start_cluster
):
    cluster, _, paths = start_earlier_leader(lake, start_cluster, has_wrong_file)
    cluster.nodes[0].stop(signal.SIGTERM)
    for expected_paths in (paths, set()):
        emulator.send_control("PUT", "requests")
        # It can neither index nor forward.
        node = cluster.add_node("--roles", "serve")
        wait_until(node.is_ready, "readiness")
        assert node.get_rows(DELETED_KEY, timeout_ms=60_000)["rows"] == []
        response = node.send_get("/v1/indexes/history/rows", key=SKIPPED_KEY)
        assert response.status_code == (503 if has_wrong_file else 200)
        node.stop(signal.SIGTERM)
        assert emulator.list_scanned_urls() & paths == expected_paths


@needs_release_0_3_2
def test_an_audit_keeps_its_progress_after_an_error(lake, emulator, start_cluster):
    cluster, _, paths = start_earlier_leader(lake, start_cluster)
    cluster.nodes[0].stop(signal.SIGTERM)
    failing_path = min(paths)
    emulator.add_fault({"type": "error", "status": 500}, prefix=failing_path.removeprefix("s3://"))
    node = cluster.add_node("--roles", "serve")
    wait_until(lambda: "cannot check the files" in node.read_log(), "the failure of the audit")
    emulator.send_control("PUT", "requests")
    emulator.clear_faults()
    wait_until(node.is_ready, "readiness")
    assert emulator.list_scanned_urls() & paths == {failing_path}


@needs_release_0_3_2
def test_a_further_delete_needs_no_data_manifest(lake, emulator, start_cluster):
    cluster, table, paths = start_earlier_leader(lake, start_cluster)
    [manifest] = [it for it in table.current_snapshot().manifests(table.io) if it.content == 0]
    node = cluster.add_node("--roles", "serve")
    wait_until(node.is_ready, "readiness")
    commit_files(table, [write_equality_deletes(table, [{"id": 8}])])
    emulator.send_control("PUT", "requests")
    cluster.wait_for_snapshot(table)
    assert node.get_rows(8, timeout_ms=60_000)["rows"] == []
    assert not emulator.list_scanned_urls() & {manifest.manifest_path, *paths}

"""Promises that break at a limit of time or resources. docs/known-issues.md describes each."""

import contextlib
import re
from pathlib import Path

import pyarrow as pa
from harness.erasure import list_holders
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.processes import BINARY, wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    write_equality_deletes,
    write_file,
)


def build_rows(keys):
    return pa.table({"listener_id": keys, "played_at": range(len(keys))})


def create_table(lake, *key_lists):
    """Each of `key_lists` becomes one data file."""
    table = lake.create_table(schema=build_rows(key_lists[0]).schema)
    files = [write_file(table, add_field_ids(table, build_rows(keys))) for keys in key_lists]
    commit_files(table, files)
    return table


def get_merge_count(node):
    return int(re.findall(r"\nlakeseek_merges_total (\d+)", node.send_get("/metrics").text)[0])


@mark_known_issue("a batch of under 1,000 reads counts as a short lookup")
def test_a_batch_of_hundreds_of_reads_shares_no_connection_with_single_lookups(
    lake, emulator, start_cluster
):
    keys = list(range(400))
    create_table(lake, *([key] for key in keys))
    [node] = start_cluster(lake.build_config() | {"cache_size": "0B"}).nodes

    def list_connections(path, **body):
        emulator.send_control("PUT", "requests")
        body["timeout_ms"] = 60_000
        wait_until(lambda: node.send_request("POST", path, json=body).ok, "an answer")
        log = emulator.send_control("GET", "requests")
        reads = [item for item in log if item["range"] != {"start": 0, "end": 1}]
        return {item["connection_id"] for item in reads if item["path"].endswith(".parquet")}

    single_connections, batch_connections = set(), set()
    # A pool closes idle connections, so one round could miss the sharing.
    for key in range(5):
        batch_connections |= list_connections("/v1/indexes/history/rows:batch", keys=keys)
        single_connections |= list_connections("/v1/indexes/history/rows", key=key)
    assert single_connections and batch_connections
    with expect_known_issue():
        assert not single_connections & batch_connections


@mark_known_issue("each cached segment keeps a descriptor, outside any budget")
def test_segments_take_at_most_a_third_of_the_open_file_limit(local_lake, start_cluster):
    """Clients and stores may take the other two thirds."""
    shard_count, open_file_limit = 256, 600
    create_table(local_lake, range(10_000))
    config = local_lake.build_config(min_shard_count=shard_count)
    cluster = start_cluster(config, node_count=0)
    node = cluster.add_node(program=("prlimit", f"--nofile={open_file_limit}", BINARY))
    wait_until(lambda: get_merge_count(node) >= shard_count, "the merges")
    descriptor_count = 0
    for descriptor in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            descriptor_count += descriptor.readlink().is_relative_to(cluster.directory)
    with expect_known_issue():
        assert descriptor_count <= open_file_limit / 3


@mark_known_issue("a delete is stored unless a probe shows within 5 s that its key has no rows")
def test_a_repeated_delete_stores_no_erased_key_if_probes_are_slow(
    lake, emulator, start_cluster, tmp_path
):
    key, store = "erased listener", tmp_path / "s3/index"
    table = create_table(lake, ["a", key, "z"])
    commit_files(table, [write_equality_deletes(table, [{"listener_id": key}])])
    # Without a serving node, every probe reads the store, and no merge removes the key.
    cluster = start_cluster(lake.build_config(), node_count=0)
    cluster.add_node("--roles", "index")
    cluster.wait_for_snapshot(table)
    assert not list_holders(key.encode(), store)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 20_000}, method="GET", suffix=".seg")
    commit_files(table, [write_equality_deletes(table, [{"listener_id": key}])])
    cluster.wait_for_snapshot(table)
    with expect_known_issue():
        assert not list(list_holders(key.encode(), store))

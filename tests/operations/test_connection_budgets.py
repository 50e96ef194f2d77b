"""No use of a node's descriptors or store connections takes those of another."""

import contextlib
import re
from pathlib import Path

import pyarrow as pa
from harness.processes import BINARY, wait_until
from harness.table_files import add_field_ids, commit_files, write_file

ROWS_PATH = "/v1/indexes/history/rows"
OPEN_FILE_LIMIT = 400
LIMITED_PROGRAM = ("prlimit", f"--nofile={OPEN_FILE_LIMIT}", BINARY)


def create_table(lake, *key_lists):
    """Each of `key_lists` becomes one data file."""
    parts = [pa.table({"listener_id": keys, "played_at": range(len(keys))}) for keys in key_lists]
    table = lake.create_table(schema=parts[0].schema)
    commit_files(table, [write_file(table, add_field_ids(table, rows)) for rows in parts])
    return table


def list_descriptors(node):
    targets = []
    for descriptor in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(descriptor.readlink())
    return targets


def get_merge_count(node):
    return int(re.findall(r"\nlakeseek_merges_total (\d+)", node.send_get("/metrics").text)[0])


def test_segments_beyond_their_share_of_descriptors_are_served(local_lake, start_cluster):
    shard_count, keys = 512, list(range(10_000))
    create_table(local_lake, keys)
    cluster = start_cluster(local_lake.build_config(min_shard_count=shard_count), node_count=0)
    node = cluster.add_node(program=LIMITED_PROGRAM)
    wait_until(lambda: get_merge_count(node) >= shard_count, "the merges")
    for is_restarted in False, True:
        if is_restarted:
            node.stop()
            node.start()
        cluster.wait_until_ready()
        files = [path for path in list_descriptors(node) if path.is_relative_to(cluster.directory)]
        assert len(files) <= OPEN_FILE_LIMIT / 4
        assert all(node.get_rows(key)["row_count"] == 1 for key in keys[::50])
        assert "Too many open files" not in node.read_log()


def test_segments_that_await_their_upload_keep_few_descriptors(lake, emulator, start_cluster):
    shard_count = 256
    create_table(lake, list(range(10_000)))
    emulator.add_fault({"type": "delay_reply", "delay_ms": 1_500}, method="PUT", suffix=".seg")
    cluster = start_cluster(lake.build_config(min_shard_count=shard_count), node_count=0)
    node = cluster.add_node(program=LIMITED_PROGRAM)

    def has_merged(merge_count):
        files = [path for path in list_descriptors(node) if path.is_relative_to(cluster.directory)]
        assert len(files) <= OPEN_FILE_LIMIT / 4
        return get_merge_count(node) >= merge_count

    wait_until(lambda: has_merged(1), "a merge")
    emulator.clear_faults()
    wait_until(lambda: has_merged(shard_count), "all merges")
    assert "Too many open files" not in node.read_log()


def test_a_batch_of_a_hundred_reads_shares_no_connection_with_single_lookups(
    lake, emulator, start_cluster
):
    batch_keys, single_key = list(range(100)), 100
    create_table(lake, *([key] for key in [*batch_keys, single_key]))
    config = lake.build_config() | {"cache_size": "0B", "latency_target": "1s"}
    [node] = start_cluster(config).nodes
    single_url = node.get_rows(single_key, explain="true")["explain"]["reads"][0]["path"]
    emulator.send_control("PUT", "requests")
    # A pool closes idle connections, so one round could miss the sharing.
    for _ in range(5):
        body = {"keys": batch_keys, "timeout_ms": 60_000}
        assert node.send_request("POST", f"{ROWS_PATH}:batch", json=body).ok
        node.get_rows(single_key)

    single_connections, batch_connections = set(), set()
    for read in emulator.send_control("GET", "requests"):
        if read["path"].endswith(".parquet") and read["range"] != {"start": 0, "end": 1}:
            is_single = single_url.endswith(read["path"])
            (single_connections if is_single else batch_connections).add(read["connection_id"])
    assert single_connections and batch_connections
    assert not single_connections & batch_connections

"""A cluster grows without an outage, and a backfill survives a crash."""

import io
import itertools
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness.cluster import Node, StartCluster
from harness.lake import (
    Lake,
    assert_same_rows,
    assert_table_is_served,
    generate_history,
    group_json_rows,
)
from harness.processes import wait_until
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table import Table
from pyiceberg.typedef import Record


def check_lookups_until(stopped, nodes, expected):
    """Fail at the first refusal or wrong answer. Return the number of lookups."""
    for lookup_count in itertools.count():
        if stopped.wait(0.01):
            return lookup_count
        listener_id = lookup_count % len(expected)
        answer = nodes[lookup_count % len(nodes)].get_rows(listener_id)
        assert_same_rows(answer["rows"], expected[listener_id])


def list_replica_urls(node):
    topology = node.get_json("/v1/topology")
    replicas = topology["indexes"]["history"]["replicas"]
    return [{topology["nodes"][index]["url"] for index in indexes} for indexes in replicas]


def test_shards_split_online_as_nodes_join(tmp_path, lake, start_cluster):
    table, rows = lake.create_table(), generate_history(1, listener_count=101)
    table.append(rows)
    cluster = start_cluster(lake.build_config() | {"purge_deadline": "32s"})
    first = cluster.nodes[0]
    assert first.get_index_status()["shard_count"] == 4

    def list_stored_shards():
        return {path.parent.name for path in tmp_path.glob("s3/index/**/shards/*/manifest")}

    wait_until(lambda: len(list_stored_shards()) == 4, "the first merges")
    ready_nodes, stopped = [first], threading.Event()
    with ThreadPoolExecutor() as executor:
        lookups = executor.submit(check_lookups_until, stopped, ready_nodes, group_json_rows(rows))
        try:
            for _ in range(4):
                node = cluster.add_node()
                table.overwrite(rows)
                cluster.wait_until_ready()
                ready_nodes.append(node)
            expected_shards = {f"{index}-of-32" for index in range(32)}
            wait_until(lambda: list_stored_shards() == expected_shards, "the removal of parents")
        finally:
            stopped.set()
        assert lookups.result() > 0
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table, listener_count=101)

    wait_until(lambda: min(map(len, list_replica_urls(first))) == 3, "the advertised replicas")
    replica_urls = list_replica_urls(first)
    assert [len(urls) for urls in replica_urls] == [3] * 32
    for node in cluster.nodes:
        assert 0 < sum(node.url in urls for urls in replica_urls) <= 22, "the mean is 19.2"


def test_topology_follows_the_replica_settings_and_has_an_etag(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    settings = {"replica_count": 2, "rereplication_delay": "0s"}
    cluster = start_cluster(lake.build_config() | settings, node_count=3)
    first, second, third = cluster.nodes

    def is_placed_on(*nodes: Node) -> bool:
        replica_urls = list_replica_urls(first)
        urls = set().union(*replica_urls)
        return set(map(len, replica_urls)) == {2} and urls == {node.url for node in nodes}

    def get_unchanged_tag() -> str | None:
        tag = first.send_get("/v1/topology").headers["ETag"]
        response = first.send_get("/v1/topology", {"If-None-Match": f'"other", W/{tag}'})
        return tag if (response.status_code, response.content) == (304, b"") else None

    wait_until(lambda: is_placed_on(first, second, third), "two replicas")
    tag = wait_until(get_unchanged_tag, "an unchanged topology")
    third.stop(signal.SIGTERM)
    wait_until(lambda: is_placed_on(first, second), "the re-replication")
    assert first.send_get("/v1/topology", {"If-None-Match": tag}).status_code == 200
    assert_table_is_served([first, second], history_table)


def append_copies(table, emulator, rows, names):
    """Commit one data file of `rows` under each of `names`."""
    output = io.BytesIO()
    pq.write_table(rows.cast(schema_to_pyarrow(table.schema())), output)
    with (
        requests.Session() as session,
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as snapshot,
    ):
        for name in names:
            path = f"lake/history/data/{name}.parquet"
            session.put(f"{emulator.url}/{path}", output.getvalue(), timeout=60).raise_for_status()
            data_file = DataFile.from_args(
                content=DataFileContent.DATA,
                file_path=f"s3://{path}",
                file_format=FileFormat.PARQUET,
                partition=Record(),
                record_count=len(rows),
                file_size_in_bytes=output.tell(),
            )
            data_file.spec_id = 0
            snapshot.append_data_file(data_file)


def test_backfill_shows_progress_and_resumes_after_a_crash(tmp_path, lake, emulator, start_cluster):
    # The progress of fewer than 4,096 small files is not stored.
    file_count = 4_200
    table, rows = lake.create_table(), generate_history(1, row_count=1)
    held_rows = rows.set_column(0, "listener_id", pa.array([-1]))
    append_copies(table, emulator, rows, range(file_count))
    append_copies(table, emulator, held_rows, ["held"])
    emulator.add_fault({"type": "hold_reply"}, suffix="held.parquet")
    cluster = start_cluster(lake.build_config(), wait=False)
    [node] = cluster.nodes

    def get_progress_past_half():
        progress = node.get_index_status()["progress"]
        return progress and 2 * progress["completed_bytes"] > progress["total_bytes"] and progress

    progress = wait_until(get_progress_past_half, "half of the backfill", timeout_seconds=300)
    assert progress["completed_bytes"] < progress["total_bytes"]
    assert progress["estimated_remaining_seconds"] > 0
    assert not node.send_get("/ready").ok
    wait_until(lambda: any(tmp_path.glob("s3/index/**/*.step")), "stored progress")

    node.stop()
    emulator.send_control("DELETE", "held")
    emulator.send_control("PUT", "requests")
    node.start()
    cluster.wait_for_snapshot(table)
    paths = {request["path"] for request in emulator.send_control("GET", "requests")}
    assert 0 < sum(path.endswith(".parquet") for path in paths) < 0.9 * file_count

    summary = node.get_json("/v1/indexes/history/summary", key=rows["listener_id"][0].as_py())
    assert summary["row_count"] == file_count
    assert node.get_rows(-1)["rows"] == group_json_rows(held_rows)[-1]


def test_requests_of_a_large_commit_do_not_grow_with_deltas_times_shards(
    lake, emulator, start_cluster
):
    file_count, key_count, shard_count = 24, 200_000, 256
    table = lake.create_table()
    config = lake.build_config(min_shard_count=shard_count)
    cluster = start_cluster(config | {"limits": {"max_indexing_memory": "1GiB"}})
    for _ in range(2):
        cluster.add_node("--roles", "index")
    node = cluster.nodes[0]
    wait_until(lambda: len(node.get_json("/v1/status")["nodes"]) == 3, "all indexers")
    rows = generate_history(1, row_count=1_000)
    rows = pa.concat_tables([rows] * (key_count // len(rows)))
    rows = rows.set_column(0, "listener_id", pa.array(range(key_count)))
    emulator.send_control("PUT", "requests")
    append_copies(table, emulator, rows, range(file_count))
    cluster.wait_for_snapshot(table)

    for key in range(0, key_count, 997):
        expected = group_json_rows(rows.slice(key, 1))[key] * file_count
        assert node.get_rows(key)["rows"] == expected
    logged = emulator.send_control("GET", "requests")
    methods = Counter(request["method"] for request in logged if "/deltas/" in request["path"])
    assert methods["PUT"] > 8
    assert methods["GET"] < 7 * shard_count, methods

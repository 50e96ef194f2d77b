"""A node without peers passes its start check with a read of the catalog."""

import signal
import threading
import time

from harness.gateways import forward_request
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.mock_server import MockServer
from harness.processes import wait_until
from harness.rollbacks import assert_acceptance_is_required, erase_key, roll_back_table
from harness.table_files import get_snapshot_id


def test_a_node_starts_without_an_indexer_after_an_accepted_rollback(
    local_lake, local_table, start_cluster
):
    cluster = start_cluster(local_lake.build_config())
    [indexer] = cluster.nodes
    snapshot_id = erase_key(local_table)
    cluster.wait_for_snapshot(local_table)
    roll_back_table(local_table, snapshot_id)
    assert_acceptance_is_required(cluster, indexer, local_table)
    indexer.stop()
    server = cluster.add_node("--roles", "serve")
    wait_until(server.is_ready, "the start check")
    assert_table_is_served([server], local_table)


def test_a_node_starts_while_the_leader_skips_most_snapshots(tmp_path, emulator, start_cluster):
    lake = Lake(tmp_path, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})
    table, lock = lake.create_table(), threading.Lock()

    reply, reply_count, expiry_time = None, 2, 0

    def commit_around_read(request):
        """The leader sees no snapshot that the other node reads. A load needs two equal replies."""
        nonlocal reply, reply_count, expiry_time
        with lock:
            if not request.headers["x-starting-node"] or "/tables/" not in request.path:
                return forward_request(request, emulator.url)
            if reply_count >= 2 and time.monotonic() > expiry_time:
                table.append(generate_history(1, row_count=1))
                reply = forward_request(request, emulator.url, ["if-none-match"])
                table.append(generate_history(2, row_count=1))
                reply_count, expiry_time = 0, time.monotonic() + 1
            reply_count += 1
            return reply

    with MockServer(commit_around_read) as proxy:
        catalog = {"type": "rest", "uri": f"{proxy.url}/_catalog"}
        cluster = start_cluster(lake.build_config() | {"catalogs": {"lake": catalog}}, node_count=0)
        # Nothing listens at this address.
        leader = cluster.add_node("--advertise-host", "127.0.0.2")
        leader.url = leader.url.replace("127.0.0.2", "127.0.0.1")
        cluster.wait_until_ready()
        catalog["headers"] = {"x-starting-node": "true"}
        cluster.write_config(cluster.config)
        wait_until(cluster.add_node("--roles", "serve").is_ready, "the start check")


def test_a_resumed_node_answers_before_its_next_regular_poll(
    local_lake, local_table, start_cluster
):
    [node] = start_cluster(local_lake.build_config(poll_interval="24h")).nodes
    time.sleep(2)  # No poll of the start may be pending.
    node.pause()
    local_table.append(generate_history(2))
    time.sleep(11)  # A pause of over 10 s causes a start hold.
    node.process.send_signal(signal.SIGCONT)

    def is_commit_served():
        body = node.send_get("/v1/indexes/history/rows", key=7, timeout_ms=500).json()
        return body.get("snapshot_id") == str(get_snapshot_id(local_table))

    wait_until(is_commit_served, "an answer after the pause")

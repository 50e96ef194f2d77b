"""A node that stays alive but cannot answer has its peers answer, and leaves the load balancer."""

import itertools
import re
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomli_w
from harness.cluster import ARROW_CONTENT_TYPE, Cluster, Node, StartCluster
from harness.emulator import Emulator
from harness.lake import Lake, assert_table_is_served
from harness.processes import wait_until
from pyiceberg.table import Table

ROWS_PATH = "/v1/indexes/history/rows"
FAULTY_KEY_ID = "faulty-node"
FORBIDDEN = {"type": "error", "status": 403}


@pytest.fixture
def cluster(start_cluster: StartCluster, lake: Lake, history_table: Table) -> Cluster:
    """Has two nodes. Further ones sign their requests with `FAULTY_KEY_ID`."""
    # On a loaded machine too, only the injected faults make a lookup late.
    config = lake.build_config() | {"cache_size": "0B", "latency_target": "1s"}
    cluster = start_cluster(config, node_count=2)
    storage = config["storage"] | {"access_key_id": FAULTY_KEY_ID, "secret_access_key": "dummy"}
    cluster.config_path = cluster.directory / "faulty.toml"
    cluster.config_path.write_text(tomli_w.dumps(config | {"storage": storage}))
    return cluster


def count_forwarded_lookups(node: Node, cause: str) -> int:
    pattern = rf'^lakeseek_forwarded_lookups_total{{answered="true",cause="{cause}"}} (\d+)'
    return sum(map(int, re.findall(pattern, node.send_get("/metrics").text, re.MULTILINE)))


def load_until(nodes: Sequence[Node], condition: Callable[[], object], description: str) -> None:
    """Send lookups to all of `nodes`, none of which may be refused."""

    def send_lookups() -> object:
        with ThreadPoolExecutor(6) as executor:
            lookups = itertools.product(range(10), nodes)
            list(executor.map(lambda lookup: lookup[1].get_rows(lookup[0]), lookups))
        return condition()

    wait_until(send_lookups, description)


def test_node_whose_reads_fail_forwards_and_is_ejected_until_it_recovers(
    cluster: Cluster, emulator: Emulator, history_table: Table
) -> None:
    peers, node = cluster.nodes[:], cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    node_id = node.get_json("/v1/status")["node_id"]
    emulator.add_fault(FORBIDDEN, suffix=".parquet", access_key_id=FAULTY_KEY_ID)
    wait_until(lambda: node.send_get(ROWS_PATH, key=1).ok, "a forwarded lookup")
    assert count_forwarded_lookups(node, "failed") > 0
    load_until(cluster.nodes, lambda: not node.send_get("/ready").ok, "the ejection")
    assert "ejected" in node.send_get("/ready").text
    assert all(peer.send_get("/ready").ok for peer in peers)

    def is_ejection_listed() -> bool:
        return bool(peers[0].get_json("/v1/status")["ejected_node_ids"] == [node_id])

    load_until(peers, is_ejection_listed, "the ejection in the status")
    history_table.delete("listener_id = 3")

    def is_delete_served() -> bool:
        return bool(peers[0].get_rows(3)["row_count"] == 0)

    load_until(peers, is_delete_served, "the delete")
    # An ejection ends after 5 s without lookups, and a commit can take that long under load.
    load_until(cluster.nodes, lambda: count_forwarded_lookups(node, "ejected"), "the forwarding")
    assert_table_is_served([node], history_table)
    requests = [
        ("rows", {"key": 1, "limit": 5, "order": "desc", "filter": "ms_played > 9"}),
        ("rows:batch", {"keys": [2, 1, 2], "columns": ["track_id"]}),
        ("aggregate", {"key": 1, "group_by": ["track_id"], "order_by": ["track_id"]}),
        ("rows", {"key": 1, "columns": ["unknown"]}),
    ]
    for action, body in requests:
        path, headers = f"/v1/indexes/history/{action}", {"accept": ARROW_CONTENT_TYPE}
        actual, expected = (
            it.send_request("POST", path, headers=headers, json=body) for it in (node, peers[0])
        )
        assert actual.status_code == expected.status_code
        assert not expected.ok or actual.content == expected.content
        name = "lakeseek-next-cursor"
        assert actual.headers.get(name) == expected.headers.get(name)

    # The node gets no lookups of its own, as behind a load balancer.
    emulator.clear_faults()
    load_until(peers, lambda: node.send_get("/ready").ok, "the node's return")
    assert "lakeseek-node-state" not in node.send_get(ROWS_PATH, key=1).headers


def test_starting_node_forwards_instead_of_waiting_for_the_head(
    cluster: Cluster, emulator: Emulator, history_table: Table
) -> None:
    emulator.add_fault(FORBIDDEN, prefix="index/store/indexes/", access_key_id=FAULTY_KEY_ID)
    node = cluster.add_node("--roles", "serve")
    wait_until(lambda: node.send_get(ROWS_PATH, key=1).ok, "a forwarded lookup")
    assert_table_is_served([node], history_table)
    assert count_forwarded_lookups(node, "starting") > 0
    assert not node.send_get("/ready").ok


def test_short_timeouts_eject_a_slow_node_but_no_healthy_one(
    cluster: Cluster, emulator: Emulator
) -> None:
    node = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()

    def is_ejected_after_lookups(timeout_ms: int, peer_timeout_ms: int) -> bool:
        def send_lookup(key: int) -> None:
            target = cluster.nodes[key % len(cluster.nodes)]
            timeout = timeout_ms if target is node else peer_timeout_ms
            target.send_get(ROWS_PATH, key=key, timeout_ms=timeout)

        with ThreadPoolExecutor(9) as executor:
            list(executor.map(send_lookup, range(18)))
        return "ejected" in node.send_get("/ready").text

    emulator.add_fault({"type": "delay_reply", "delay_ms": 50}, suffix=".parquet")
    for _ in range(40):
        assert not is_ejected_after_lookups(10, 30_000)

    emulator.clear_faults()
    fault = {"type": "delay_reply", "delay_ms": 1_500}
    emulator.add_fault(fault, suffix=".parquet", access_key_id=FAULTY_KEY_ID)
    wait_until(lambda: is_ejected_after_lookups(300, 300), "the ejection")

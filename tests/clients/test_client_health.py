"""Zones and outliers, which the three clients treat alike, against scripted nodes."""

import contextlib
import itertools
import json
import time
from types import SimpleNamespace

import lakeseek
import pytest
from harness.clients import NO_HEDGING, PythonDriver, TypeScriptDriver
from harness.processes import REPOSITORY, wait_until
from harness.scripted_cluster import ScriptedCluster, build_refusal
from lakeseek import _balancing, _dispatch, _node, _outliers

VECTORS = json.loads((REPOSITORY / "clients/outlier-vectors.json").read_text())
VECTORS |= json.loads((REPOSITORY / "clients/balancing-vectors.json").read_text())
# Node N is in zone N % 3, and each of the 8 shards has its own three nodes.
NODE_COUNT = 24
ZONES = [f"zone-{node_index % 3}" for node_index in range(NODE_COUNT)]
REPLICAS = [list(range(first, first + 3)) for first in range(0, NODE_COUNT, 3)]
LOCAL_NODES = set(range(1, NODE_COUNT, 3))
COLD_KEYS = itertools.count()


@pytest.fixture
def cluster():
    with ScriptedCluster(NODE_COUNT, REPLICAS, zones=ZONES) as cluster:
        yield cluster


def send_lookups(cluster, client, keys=None):
    """Look up `keys`, or cold ones, in turn. Return the node of each one's first attempt."""
    keys = keys or list(itertools.islice(COLD_KEYS, 60))
    cluster.lookups.clear()
    for key in keys:
        client.call_method("get_rows", "history", key)
    return [cluster.list_tried_nodes(key)[0] for key in keys]


def wait_for_nodes(cluster, client, expected_nodes):
    def uses_expected_nodes():
        return set(send_lookups(cluster, client)) == expected_nodes

    wait_until(uses_expected_nodes, f"lookups for exactly the nodes {expected_nodes}")


def connect_client(cluster, create_client, **options):
    client = create_client(cluster.urls[0], zone="zone-1", **options)
    wait_for_nodes(cluster, client, LOCAL_NODES)
    return client


def apply_python_rule(cases, node_counts, earlier_counts):
    def iterate_scores(intervals):
        detector = _outliers.OutlierDetector()
        for interval in intervals:
            counts = _outliers.OutcomeCounts(*interval[:2]), _outliers.OutcomeCounts(*interval[2:4])
            detector.record_interval(*counts)
            yield detector.score, detector.is_outlier()

    return {
        "scores": [list(iterate_scores(case["intervals"])) for case in cases],
        "maxEjectedCounts": list(map(_outliers.compute_max_ejected_count, node_counts)),
        "ejectionSeconds": list(map(_outliers.compute_ejection_seconds, earlier_counts)),
    }


def apply_typescript_rule(cases, node_counts, earlier_counts):
    inputs = {"cases": cases, "nodeCounts": node_counts, "earlierCounts": earlier_counts}
    with contextlib.closing(TypeScriptDriver("http://127.0.0.1:1")) as driver:
        return driver.send_call(["applyOutlierRule", inputs])


@pytest.mark.parametrize("apply_rule", [apply_python_rule, apply_typescript_rule])
def test_the_outlier_rule_matches_the_shared_vectors(apply_rule):
    limits, durations = VECTORS["max_ejected_count_by_node_count"], VECTORS["ejection_seconds"]
    result = apply_rule(VECTORS["cases"], list(map(int, limits)), list(range(len(durations))))
    assert result["maxEjectedCounts"] == list(limits.values())
    assert result["ejectionSeconds"] == durations
    for case, scores in zip(VECTORS["cases"], result["scores"], strict=True):
        for (*_, expected), (score, is_outlier) in zip(case["intervals"], scores, strict=True):
            assert (score, is_outlier) == (pytest.approx(expected), expected == 4), case["name"]


@pytest.mark.parametrize(
    ("function", "typescript_name", "cases"),
    [
        (
            _balancing.compute_diverted_share,
            "computeDivertedShare",
            VECTORS["diverted_shares"],
        ),
        (_outliers.is_busier_than_peers, "isBusierThanPeers", VECTORS["is_busier_than_peers"]),
        (_outliers.has_room_for_ejection, "hasRoomForEjection", VECTORS["has_room_for_ejection"]),
    ],
)
def test_the_load_rules_match_the_shared_vectors(function, typescript_name, cases):
    with contextlib.closing(TypeScriptDriver("http://127.0.0.1:1")) as driver:
        for *arguments, expected in cases:
            results = [function(*arguments), driver.send_call([typescript_name, *arguments])]
            assert results == pytest.approx([expected] * 2, abs=1e-3), arguments


def test_lookups_leave_the_zone_only_after_a_failure_or_if_the_zone_is_busy(cluster, create_client):
    client = connect_client(cluster, create_client, **NO_HEDGING)
    cluster.nodes[4].headers = {"lakeseek-utilization": "95"}
    assert set(send_lookups(cluster, client)) <= LOCAL_NODES
    for _ in range(150):
        client.call_method("get_rows", "history", -1)
    hot_key_nodes = set(cluster.list_tried_nodes(-1))
    assert len(hot_key_nodes) > 1
    assert hot_key_nodes <= LOCAL_NODES

    # The outlier rule ignores cached responses. Some first attempts go to a substitute of node 4.
    refusal = build_refusal(503, "storage_unavailable", {"lakeseek-cache": "hit"})
    cluster.answer_lookup = lambda lookup: refusal if lookup is cluster.lookups[0] else None
    for key in itertools.islice(COLD_KEYS, 40):
        cluster.lookups.clear()
        client.call_method("get_rows", "history", key)
        assert cluster.lookups[1].node_index not in LOCAL_NODES
    cluster.answer_lookup = lambda _: None

    for node_index in LOCAL_NODES:
        cluster.nodes[node_index].headers = {"lakeseek-utilization": "95"}
    wait_until(lambda: {3, 5} <= set(send_lookups(cluster, client)), "lookups in the other zones")


def test_one_late_lookup_moves_all_others_out_of_a_frozen_zone(cluster, create_client):
    client = connect_client(cluster, create_client, min_hedge_delay_ms=500)
    for node_index in LOCAL_NODES:
        cluster.nodes[node_index].is_running.clear()
    assert sum(node_index in LOCAL_NODES for node_index in send_lookups(cluster, client)) <= 1

    # A frozen node does not keep the rest of its zone out of use.
    for node_index in LOCAL_NODES - {4}:
        cluster.nodes[node_index].is_running.set()
    wait_for_nodes(cluster, client, LOCAL_NODES - {4})


def test_a_node_that_reports_its_ejection_is_avoided_until_it_stops(cluster, create_client):
    client = connect_client(cluster, create_client, **NO_HEDGING)
    first_nodes = send_lookups(cluster, client, range(400))
    own_keys = [key for key, node_index in enumerate(first_nodes) if node_index == 4]
    cluster.nodes[4].headers = {"lakeseek-node-state": "ejected"}
    # The first answer has the state. The other keys then go to all other nodes of the zone.
    assert set(send_lookups(cluster, client, own_keys)[1:]) == LOCAL_NODES - {4}
    cluster.nodes[4].headers = {}
    wait_until(lambda: 4 in send_lookups(cluster, client), "a lookup for the recovered node")


# The Rust client's keepalives are tested in its simulation.
@pytest.mark.parametrize("create_client", [PythonDriver, TypeScriptDriver], indirect=True)
def test_unused_nodes_get_keepalives_at_a_limited_rate(cluster, create_client, monkeypatch):
    client = connect_client(cluster, create_client, **NO_HEDGING)
    # Node 0 gets the requests for the topology.
    unused_nodes = [cluster.nodes[index] for index in set(range(1, NODE_COUNT)) - LOCAL_NODES]
    wait_until(lambda: all(it.health_check_count for it in unused_nodes), "the first checks")

    def advance_clock(seconds, lookup_count):
        if isinstance(client, TypeScriptDriver):
            client.send_call(["advanceClock", 1_000 * seconds])
        else:
            read_clock = _node.time.monotonic
            for module in _dispatch, _node:
                clock = SimpleNamespace(monotonic=lambda: read_clock() + seconds)
                monkeypatch.setattr(module, "time", clock)
        send_lookups(cluster, client, list(itertools.islice(COLD_KEYS, lookup_count)))

    # The refresh spends the keepalives that the earlier answers have earned.
    advance_clock(_dispatch.TOPOLOGY_REFRESH_SECONDS, 1)
    for node in unused_nodes:
        node.health_check_count = 0
    advance_clock(_node.KEEPALIVE_SECONDS, 1)
    checked_counts = []

    def has_checked_all_nodes():
        advance_clock(_dispatch.TOPOLOGY_REFRESH_SECONDS, 2 * _dispatch.ANSWERS_PER_KEEPALIVE)
        checked_counts.append(sum(node.health_check_count > 0 for node in unused_nodes))
        return checked_counts[-1] == len(unused_nodes)

    wait_until(has_checked_all_nodes, "a keepalive for each unused node")
    assert len(checked_counts) >= 3, checked_counts


def test_the_only_node_of_the_zone_is_ejected_if_its_lookups_fail(create_client):
    with ScriptedCluster(3, REPLICAS[:1], zones=ZONES) as cluster:
        client = create_client(cluster.urls[0], zone="zone-1", **NO_HEDGING)
        wait_for_nodes(cluster, client, {1})
        refusal = build_refusal(503, "storage_unavailable")
        cluster.answer_lookup = lambda lookup: refusal if lookup.node_index == 1 else None
        wait_for_nodes(cluster, client, {0, 2})


def test_a_failing_node_that_other_clients_have_left_is_ejected_beside_busy_peers(create_client):
    with ScriptedCluster(3, REPLICAS[:1]) as cluster:
        client = create_client(cluster.urls[0], **NO_HEDGING)
        wait_for_nodes(cluster, client, {0, 1, 2})
        for node, percent in zip(cluster.nodes, ["70", "20", "70"], strict=True):
            node.headers = {"lakeseek-utilization": percent}
        send_lookups(cluster, client)
        refusal = build_refusal(503, "storage_unavailable")
        cluster.answer_lookup = lambda lookup: refusal if lookup.node_index == 1 else None
        wait_for_nodes(cluster, client, {0, 2})


def test_a_late_node_is_ejected_but_none_if_all_are_late(create_client):
    with ScriptedCluster(3, REPLICAS[:1], zones=ZONES) as cluster:
        # A lookup is late after 240 ms, and hedged after 400 ms.
        client = create_client(cluster.urls[0], min_hedge_delay_ms=200)
        wait_for_nodes(cluster, client, {0, 1, 2})

        def list_answering_nodes():
            keys = list(itertools.islice(COLD_KEYS, 24))
            answers = client.call_method("get_rows_concurrently", "history", keys)
            return {cluster.urls.index(answer.node_url) for answer in answers}

        cluster.answer_lookup = lambda _: time.sleep(0.25)
        for _ in range(8):
            list_answering_nodes()
        assert set().union(*(list_answering_nodes() for _ in range(4))) == {0, 1, 2}

        def is_late_node_avoided():
            cluster.lookups.clear()
            list_answering_nodes()
            return all(lookup.node_index != 1 for lookup in cluster.lookups)

        cluster.answer_lookup = lambda lookup: time.sleep(0.25 * (lookup.node_index == 1))
        wait_until(is_late_node_avoided, "no lookup for the late node")


def test_refusals_at_a_short_timeout_eject_no_node(create_client):
    def refuse_at_timeout(lookup):
        if lookup.node_index == 1:
            time.sleep(0.02)
            return build_refusal(503, "storage_unavailable")

    with ScriptedCluster(3, REPLICAS[:1], zones=ZONES) as cluster:
        client = create_client(cluster.urls[0], zone="zone-1", **NO_HEDGING)
        wait_for_nodes(cluster, client, {1})
        cluster.answer_lookup = refuse_at_timeout
        for key in itertools.islice(COLD_KEYS, 80):
            with contextlib.suppress(lakeseek.LakeseekError):
                client.call_method("get_rows", "history", key, timeout_ms=10)
            assert cluster.list_tried_nodes(key)[:1] in ([1], [])

"""Routing, failover and limits, which the three clients share, against scripted nodes."""

import contextlib
import itertools
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import lakeseek
import pytest
from harness.clients import NO_HEDGING, TIMEOUT_MS
from harness.processes import REPOSITORY, reserve_port, wait_until
from harness.scripted_cluster import ScriptedCluster, build_empty_answer, build_refusal
from lakeseek._connections import (
    HANDSHAKE_STALL_SECONDS,
    MAX_HANDSHAKE_COUNT,
    WAITERS_PER_HANDSHAKE,
)
from lakeseek._node import IDENTITY_LIFETIME_SECONDS

VECTORS = json.loads((REPOSITORY / "clients/routing-vectors.json").read_text())
KEY_TYPES = {case["key_type"]["type"]: case["key_type"] for case in VECTORS["keys"]}
KEY_TYPES |= {case["index"]: case["key_types"] for case in VECTORS["composite_keys"]}
LONG_CASES = [case for case in VECTORS["keys"] if case["key_type"]["type"] == "long"]
SERVING_NODES = set(range(VECTORS["node_count"])) - set(VECTORS["index_only_nodes"])
UNAVAILABLE = build_refusal(503, "storage_unavailable")
SHEDDING = build_refusal(503, "overloaded", {"lakeseek-shedding": "true", "retry-after": "1"})
COLD_KEYS = itertools.count(1_000)


@pytest.fixture
def cluster():
    arguments = VECTORS["node_count"], VECTORS["replicas"], KEY_TYPES, VECTORS["index_only_nodes"]
    with ScriptedCluster(*arguments) as cluster:
        yield cluster


def look_up_key(client, key, **options):
    return client.call_method("get_rows", "long", key, **options).node_url


def hold_lookups(lookup_count):
    """Return an `answer_lookup` that answers only when `lookup_count` lookups are waiting."""
    barrier = threading.Barrier(lookup_count)

    def wait_for_others(_):
        barrier.wait(timeout=60)

    return wait_for_others


def discover_nodes(cluster, client):
    """Look up cold keys until the client has used every serving node."""

    def has_used_every_node():
        for key in itertools.islice(COLD_KEYS, 20):
            look_up_key(client, key)
        return {lookup.node_index for lookup in cluster.lookups} == SERVING_NODES

    wait_until(has_used_every_node, "discovery")
    cluster.lookups.clear()
    return client


def test_keys_try_their_replicas_and_then_one_fallback_node(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], max_attempts=4, **NO_HEDGING))
    # The outlier rule ignores cached responses. It reorders the nodes if counted failures are slow.
    refusal = build_refusal(503, "storage_unavailable", {"lakeseek-cache": "hit"})
    cluster.answer_lookup = lambda _: refusal
    for case in VECTORS["keys"] + VECTORS["composite_keys"]:
        cluster.lookups.clear()
        with pytest.raises(lakeseek.RefusedError, match="503 storage_unavailable"):
            index = case.get("index") or case["key_type"]["type"]
            client.call_method("get_rows", index, case["key"])
        assert cluster.list_tried_nodes(case["key"]) == case["sequence"][:4], case


def test_a_hot_key_spreads_and_fails_over_within_a_prefix_of_its_sequence(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], max_attempts=3, **NO_HEDGING))
    key, sequence = LONG_CASES[0]["key"], LONG_CASES[0]["sequence"]
    # A third of the lookups needs 2 * 7 / 3 nodes, rounded up.
    for _ in range(400):
        for next_key in next(COLD_KEYS), next(COLD_KEYS), key:
            look_up_key(client, next_key)
    assert set(cluster.list_tried_nodes(key)) == set(sequence[:5])

    cluster.lookups.clear()
    cluster.answer_lookup = lambda _: UNAVAILABLE
    for _ in range(20):
        with pytest.raises(lakeseek.RefusedError):
            look_up_key(client, key)
    assert set(cluster.list_tried_nodes(key)) == set(sequence[:5])


def test_a_replica_with_a_backlog_shares_a_key_with_the_others(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    key, sequence = LONG_CASES[0]["key"], LONG_CASES[0]["sequence"]
    cluster.answer_lookup = hold_lookups(9)
    client.call_method("get_rows_concurrently", "long", [key] * 9)
    assert set(cluster.list_tried_nodes(key)) == set(sequence[:3])


def test_a_paused_node_is_avoided_until_it_resumes(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0]))
    key, (node_index, *_) = LONG_CASES[0]["key"], LONG_CASES[0]["sequence"]
    node = cluster.nodes[node_index]
    node.is_running.clear()
    answers = client.call_method("get_rows_concurrently", "long", [key] * 8)
    assert node.url not in {answer.node_url for answer in answers}

    def is_node_avoided():
        cluster.lookups.clear()
        for cold_key in itertools.islice(COLD_KEYS, 100):
            assert look_up_key(client, cold_key) != node.url
        return all(lookup.node_index != node_index for lookup in cluster.lookups)

    wait_until(is_node_avoided, "no lookup for the paused node")
    node.is_running.set()
    wait_until(lambda: look_up_key(client, next(COLD_KEYS)) == node.url, "the node's return")


def test_a_slow_lookup_does_not_make_a_responsive_node_unavailable(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], min_hedge_delay_ms=2_000))
    key, (node_index, *_) = LONG_CASES[0]["key"], LONG_CASES[0]["sequence"]
    node, is_released = cluster.nodes[node_index], threading.Event()
    health_check_count = node.health_check_count

    def delay_first_lookup(lookup):
        if lookup is cluster.lookups[0]:
            is_released.wait()

    cluster.answer_lookup = delay_first_lookup
    assert look_up_key(client, key) != node.url
    assert node.health_check_count == health_check_count + 1
    assert look_up_key(client, key) == node.url
    is_released.set()


def test_hedges_pass_through_a_load_balancer_after_the_budget_is_spent(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False)
    keys, is_released = list(range(40)), threading.Event()

    def delay_first_attempt(lookup):
        if lookup is next(first for first in cluster.lookups if first.key == lookup.key):
            is_released.wait()

    cluster.answer_lookup = delay_first_attempt
    client.call_method("get_rows_concurrently", "long", keys)
    is_released.set()
    assert {len(cluster.list_tried_nodes(key)) > 1 for key in keys} == {True}


def test_an_attempt_that_loses_to_a_hedge_keeps_its_connection(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, max_attempts=2)

    def is_connection_reused():
        is_released = threading.Event()

        def delay_first_lookup(lookup):
            if lookup is cluster.lookups[0]:
                is_released.wait()

        cluster.lookups.clear()
        cluster.answer_lookup = delay_first_lookup
        look_up_key(client, 1)
        is_released.set()
        # A pool prefers the connection that was freed last, so the reply must precede the lookups.
        time.sleep(0.2)
        cluster.answer_lookup = lambda _: time.sleep(0.02)
        client.call_method("get_rows_concurrently", "long", list(range(8)))
        first, *others = cluster.lookups
        return first.client_port in {lookup.client_port for lookup in others}

    # Under load, the reply can come too late.
    wait_until(is_connection_reused, "a lookup on the first attempt's connection")


@pytest.mark.parametrize(
    ("lookup_count", "handshake_count"), [(WAITERS_PER_HANDSHAKE, 1), (100, MAX_HANDSHAKE_COUNT)]
)
def test_handshakes_are_limited_but_stalled_ones_admit_others(
    create_client, lookup_count, handshake_count
):
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0), backlog=256))
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        client = create_client(url, routing=False, max_attempts=1, **NO_HEDGING)
        start_time, keys = time.monotonic(), list(range(lookup_count))
        lookups = executor.submit(client.call_method, "get_rows_concurrently", "long", keys)
        connections = []
        listener.setblocking(False)

        def has_third_round_started():
            with contextlib.suppress(BlockingIOError):
                while True:
                    connections.append(sockets.enter_context(listener.accept()[0]))
            round_count = 2 + (time.monotonic() - start_time) // HANDSHAKE_STALL_SECONDS
            assert len(connections) <= handshake_count * round_count
            return len(connections) > 2 * handshake_count

        wait_until(has_third_round_started, "handshakes beside the stalled ones")
    assert isinstance(lookups.exception(), lakeseek.UnavailableError)


def test_connections_to_a_node_are_limited(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, max_connections_per_node=3, **NO_HEDGING)
    cluster.answer_lookup = hold_lookups(3)
    client.call_method("get_rows_concurrently", "long", list(range(60)))
    assert len(cluster.lookups) == 60
    assert len({lookup.client_port for lookup in cluster.lookups}) == 3


@pytest.mark.parametrize(
    ("status", "code", "retry_after"),
    [
        (429, "rate_limited", "2"),
        (429, "rate_limited", "date"),
        (422, "rate_limited", "1"),
        (429, "http_error", "malformed"),
    ],
)
def test_a_rate_limit_is_retried_on_the_same_node_after_its_delay(
    cluster, create_client, status, code, retry_after
):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))

    def refuse_first_lookup(lookup):
        if lookup is cluster.lookups[0]:
            # A date has whole seconds.
            text = (
                formatdate(time.time() + 3, usegmt=True) if retry_after == "date" else retry_after
            )
            return build_refusal(status, code, {"retry-after": text})

    cluster.answer_lookup = refuse_first_lookup
    look_up_key(client, 1)
    first, second = cluster.lookups
    assert first.node_index == second.node_index
    least_delay_seconds = 2 if retry_after in ("2", "date") else 1
    assert second.arrival_time - first.arrival_time > least_delay_seconds - 0.01


def test_a_request_that_can_never_pass_the_rate_limit_is_not_retried(cluster, create_client):
    client = create_client(cluster.urls[:3], routing=False, **NO_HEDGING)
    cluster.answer_lookup = lambda _: build_refusal(429, "rate_limited", {})
    with pytest.raises(lakeseek.RefusedError, match="429"):
        look_up_key(client, 1)
    assert len(cluster.lookups) == 1


@pytest.mark.parametrize(("status", "attempt_count"), [(429, 1), (503, 3)])
def test_no_url_is_retried_if_its_retry_after_exceeds_the_timeout(
    cluster, create_client, status, attempt_count
):
    client = create_client(cluster.urls[:3], routing=False, **NO_HEDGING)
    for retry_after in "3600", "9" * 19:
        cluster.lookups.clear()
        refusal = build_refusal(status, "refused", {"retry-after": retry_after})
        cluster.answer_lookup = lambda _, refusal=refusal: refusal
        with pytest.raises(lakeseek.RefusedError, match=str(status)):
            look_up_key(client, 1)
        tried_nodes = cluster.list_tried_nodes(1)
        assert len(tried_nodes) == len(set(tried_nodes)) == attempt_count


def test_a_shed_lookup_moves_only_to_nodes_that_have_shed_none(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    key, sequence = LONG_CASES[0]["key"], LONG_CASES[0]["sequence"]
    cluster.answer_lookup = lambda lookup: SHEDDING if lookup.node_index == sequence[0] else None
    assert look_up_key(client, key) == cluster.urls[sequence[1]]

    client = create_client(cluster.urls[0], routing=False, **NO_HEDGING)
    cluster.lookups.clear()
    cluster.answer_lookup = lambda _: SHEDDING
    for _ in range(30):
        with pytest.raises(lakeseek.RefusedError, match="503 overloaded"):
            look_up_key(client, key)
    assert len(cluster.lookups) == 30


def test_a_lookup_that_the_store_limits_is_sent_to_no_other_node(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    refusal = build_refusal(503, "storage_unavailable", {"lakeseek-shedding": "store"})
    cluster.answer_lookup = lambda _: refusal
    with pytest.raises(lakeseek.RefusedError, match="503 storage_unavailable"):
        look_up_key(client, 1)
    assert len(cluster.lookups) == 1


def test_slow_lookups_are_not_hedged_early_while_the_store_limits_others(cluster, create_client):
    refusal = build_refusal(503, "storage_unavailable", {"lakeseek-shedding": "store"})

    def is_slow_lookup_sent_once():
        cluster.answer_lookup = lambda _: None
        client = discover_nodes(cluster, create_client(cluster.urls[0], min_hedge_delay_ms=200))
        cluster.answer_lookup = lambda _: refusal
        with pytest.raises(lakeseek.RefusedError, match="503 storage_unavailable"):
            look_up_key(client, 1)
        cluster.lookups.clear()
        cluster.answer_lookup = lambda _: time.sleep(1.5)
        look_up_key(client, 1)
        return len(cluster.lookups) == 1

    # Under load, a health check can be late, which moves the lookup.
    wait_until(is_slow_lookup_sent_once, "a slow lookup without a hedge")


def test_a_client_withholds_lookups_from_a_shedding_node_until_it_recovers(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, **NO_HEDGING)
    keys = list(range(20))

    def shed_slowly(_):
        time.sleep(0.2)
        return SHEDDING

    def is_burst_withheld():
        cluster.answer_lookup = lambda _: SHEDDING
        with pytest.raises(lakeseek.RefusedError, match="503 overloaded"):
            look_up_key(client, 1)
        cluster.lookups.clear()
        cluster.answer_lookup = shed_slowly
        with pytest.raises(lakeseek.RefusedError, match="503 overloaded"):
            client.call_method("get_rows_concurrently", "long", keys)
        time.sleep(0.4)
        return len(cluster.lookups) <= 4

    wait_until(is_burst_withheld, "a window of four requests")
    time.sleep(1.5)
    cluster.answer_lookup = hold_lookups(len(keys))
    assert len(client.call_method("get_rows_concurrently", "long", keys)) == len(keys)


def test_an_answer_from_another_node_at_a_discovered_address_is_discarded(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    for node in cluster.nodes[1:]:
        node.node_id += 100
    assert {look_up_key(client, key) for key in range(100)} == {cluster.urls[0]}


def test_an_idle_client_sends_no_lookup_to_another_node_at_a_discovered_address(
    cluster, create_client
):
    cluster.names_nodes = False
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    time.sleep(IDENTITY_LIFETIME_SECONDS + 1)  # Idleness is the trigger.
    for node in cluster.nodes[1:]:
        node.node_id += 100
    client.call_method("get_rows_concurrently", "long", list(range(40)))
    assert {lookup.node_index for lookup in cluster.lookups} == {0}


def test_lag_refusals_leave_the_budget_for_failover(cluster, create_client):
    client = create_client(cluster.urls[:4], routing=False, max_attempts=4, **NO_HEDGING)
    cluster.answer_lookup = lambda _: build_refusal(503, "lag_exceeded")
    for key in range(500):
        with pytest.raises(lakeseek.RefusedError, match="lag_exceeded"):
            look_up_key(client, key)
    cluster.answer_lookup = lambda lookup: UNAVAILABLE if lookup.node_index < 3 else None
    assert {look_up_key(client, key) for key in range(50)} == {cluster.urls[3]}


def send_rounds(cluster, client, round_count):
    """Return the attempts beyond the first, after a round that sets the mean latency."""
    keys = list(range(40))
    for round_index in range(1 + round_count):
        if round_index == 1:
            cluster.lookups.clear()
        client.call_method("get_rows_concurrently", "long", keys, timeout_ms=30_000)
    return len(cluster.lookups) - round_count * len(keys)


def iterate_slow_clients(create_client, urls):
    """Their timeout caps the hedge delay at 400 ms. Under load, a mock can miss a health check, and
    then rightly gets failovers, so a test may need another client."""
    return (create_client(urls, routing=False, timeout_ms=4_000) for _ in range(8))


def test_hedges_stay_within_the_budget_if_all_lookups_are_slow(cluster, create_client):
    cluster.answer_lookup = lambda _: time.sleep(4)
    clients = iterate_slow_clients(create_client, cluster.urls[:4])
    # The initial budget allows 20, and the answers 16.
    assert any(send_rounds(cluster, client, 3) <= 36 for client in clients)


def test_a_hung_node_of_a_slow_cluster_costs_no_answer(cluster, create_client):
    def delay_lookup(lookup):
        cluster.has_ended.wait(1.2 if lookup.node_index else None)

    def gets_all_answers(client):
        with contextlib.suppress(lakeseek.UnavailableError):
            return send_rounds(cluster, client, 5) > 0

    cluster.answer_lookup = delay_lookup
    assert any(map(gets_all_answers, iterate_slow_clients(create_client, cluster.urls[:4])))


def test_paging_does_not_depend_on_a_status(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, **NO_HEDGING)
    cluster.topology["order_column"] = None  # The status of a node that is not ready.
    too_large = build_refusal(422, "response_too_large")
    cluster.answer_lookup = lambda lookup: too_large if lookup is cluster.lookups[0] else None
    assert look_up_key(client, 1) == cluster.urls[0]


def test_errors_omit_the_password_of_a_url(cluster, create_client):
    cluster.answer_lookup = lambda _: (502, b"Bad Gateway", {})
    with reserve_port() as closed_port:
        for port in (closed_port, cluster.nodes[0].server_port):
            client = create_client(
                f"http://user:secret@127.0.0.1:{port}", routing=False, max_attempts=1
            )
            with pytest.raises(lakeseek.LakeseekError, match=f"@127.0.0.1:{port}") as error:
                look_up_key(client, 1)
            assert "secret" not in str(error.value)


def test_a_large_answer_that_is_arriving_is_not_hedged(cluster, create_client):
    client = create_client(cluster.urls[:3], routing=False, timeout_ms=500)
    status, _, headers = build_empty_answer()
    part_count, part = 100, bytes(8_192)

    def iterate_parts():
        for _ in range(part_count):
            yield part
            time.sleep(0.01)

    def is_sent_once():
        cluster.lookups.clear()
        with contextlib.suppress(lakeseek.InvalidResponseError):  # The body is only padding.
            look_up_key(client, 1, timeout_ms=TIMEOUT_MS)
        return len(cluster.lookups) == 1

    headers = headers | {"content-length": part_count * len(part)}
    cluster.answer_lookup = lambda _: (status, iterate_parts(), headers)
    # Under load, a body can really stall. The budget allows the hedges of this many lookups.
    assert any(is_sent_once() for _ in range(9))


def test_nodes_that_left_the_topology_are_a_last_resort(cluster, create_client):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    wait_until(lambda: look_up_key(client, 1) and cluster.unchanged_topology_count, "status 304")
    cluster.topology = {"nodes": cluster.topology["nodes"][:1], "indexes": {}}
    wait_until(
        lambda: {look_up_key(client, key) for key in range(30)} == {cluster.urls[0]}, "the topology"
    )
    cluster.answer_lookup = lambda lookup: None if lookup.node_index else UNAVAILABLE
    assert look_up_key(client, 1) != cluster.urls[0]


@pytest.mark.parametrize(
    ("status", "code"), [(404, "unknown_index"), (401, "unauthenticated"), (403, "forbidden")]
)
def test_a_configured_url_decides_on_a_new_index_or_token(cluster, create_client, status, code):
    client = discover_nodes(cluster, create_client(cluster.urls[0], **NO_HEDGING))
    refusal = build_refusal(status, code)
    cluster.answer_lookup = lambda lookup: refusal if lookup.node_index else None
    assert {look_up_key(client, key) for key in range(30)} == {cluster.urls[0]}
    cluster.answer_lookup = lambda _: refusal
    with pytest.raises(lakeseek.RefusedError, match=code):
        look_up_key(client, 31)
    assert len(cluster.list_tried_nodes(31)) <= 2


def test_silently_dropped_connections_are_replaced_together(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, max_attempts=1)
    cluster.answer_lookup = hold_lookups(60)
    client.call_method("get_rows_concurrently", "long", list(range(60)))
    cluster.answer_lookup = lambda _: None
    cluster.dropped_ports = {lookup.client_port for lookup in cluster.lookups}

    def is_answered():
        with contextlib.suppress(lakeseek.UnavailableError):
            return look_up_key(client, 1, timeout_ms=1_500)

    assert any(is_answered() for _ in range(10))


def test_one_shedding_node_does_not_limit_a_load_balancer(cluster, create_client):
    client = create_client(cluster.urls[0], routing=False, **NO_HEDGING)
    cluster.answer_lookup = lambda _: SHEDDING
    with pytest.raises(lakeseek.RefusedError, match="overloaded"):
        look_up_key(client, 1)
    cluster.answer_lookup, cluster.nodes[0].node_id = lambda _: None, 1
    look_up_key(client, 1)
    cluster.answer_lookup = hold_lookups(20)
    assert len(client.call_method("get_rows_concurrently", "long", list(range(20)))) == 20


def test_the_timeout_reaches_the_node(cluster, create_client):
    look_up_key(create_client(cluster.urls[0], **NO_HEDGING), 1)
    assert cluster.lookups[0].timeout_ms == pytest.approx(TIMEOUT_MS, abs=250)

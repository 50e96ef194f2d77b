"""The Python, TypeScript and Rust clients, against real clusters."""

import asyncio
import json
import multiprocessing
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import lakeseek
import pyarrow as pa
import pytest
import trustme
from harness.clients import (
    NO_HEDGING,
    TIMEOUT_MS,
    PythonDriver,
    RustDriver,
    TypeScriptDriver,
    TypeScriptJsonDriver,
    list_plays,
)
from harness.cluster import Cluster
from harness.lake import HISTORY_INDEX, HISTORY_SCHEMA, Lake
from harness.load_balancer import LoadBalancer
from harness.processes import wait_until
from lakeseek._keys import format_value
from pyiceberg import types
from pyiceberg.transforms import BucketTransform

# Neighbouring ids above 2^53, which a double cannot tell apart.
KEYS = [2**62 + offset for offset in range(24)]
KEY = KEYS[1]
ROW_COUNT = 300
START = datetime(2019, 1, 1, tzinfo=UTC)

all_formats = pytest.mark.parametrize(
    "create_client",
    [PythonDriver, TypeScriptDriver, TypeScriptJsonDriver, RustDriver],
    indirect=True,
)
# Rust checks these cases at compile time, or has them in its own crates' tests.
dynamic_languages = pytest.mark.parametrize(
    "create_client", [PythonDriver, TypeScriptDriver], indirect=True
)


def list_expected(key, days=range(ROW_COUNT)):
    return [(key, day) for day in days]


def build_rows(plays):
    rows = [(key, START + timedelta(days=day), f"track-{day}", day) for key, day in plays]
    return pa.table(list(zip(*rows, strict=True)), schema=HISTORY_SCHEMA)


def create_table(directory):
    lake = Lake(directory)
    table = lake.create_table()
    table.append(build_rows(play for key in KEYS for play in list_expected(key)))
    return table, lake.build_config(sum_columns=["ms_played"], min_shard_count=16)


def look_up_keys(client, keys=KEYS):
    """Check the answer for each key, and return the URLs that answered."""
    answers = [client.call_method("get_rows", "history", key) for key in keys]
    assert [answer.plays for answer in answers] == [list_expected(key) for key in keys]
    return [answer.node_url for answer in answers]


def wait_for_members(cluster):
    def count_members(node):
        return len(node.get_json("/v1/topology")["nodes"])

    wait_until(lambda: min(map(count_members, cluster.nodes)) == len(cluster.nodes), "membership")

    def count_replicas(node):
        return min(map(len, node.get_json("/v1/topology")["indexes"]["history"]["replicas"]))

    replica_count = min(len(cluster.nodes), 3)
    wait_until(lambda: min(map(count_replicas, cluster.nodes)) == replica_count, "all replicas")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clients")
    table, config = create_table(directory)
    cluster = Cluster(directory, config)
    cluster.snapshot_id = table.current_snapshot().snapshot_id
    try:
        for _ in range(5):
            cluster.url = cluster.add_node().url
        cluster.wait_until_ready()
        wait_for_members(cluster)
        yield cluster
    finally:
        cluster.stop()


@all_formats
def test_rows_pages_batch_and_summary(cluster, create_client):
    call_method = create_client(cluster.url).call_method
    assert call_method("get_rows", "history", KEY, page_size=70).plays == list_expected(KEY)
    unknown = call_method("get_rows", "history", -5)
    assert (unknown.plays, unknown.snapshot_id) == ([], cluster.snapshot_id)
    assert (
        call_method("get_rows", "history", -5, min_snapshot_id=str(cluster.snapshot_id)).plays == []
    )
    with pytest.raises(lakeseek.RefusedError, match="min_snapshot_id is 5"):
        call_method("get_rows", "history", KEY, min_snapshot_id=5)

    february = {"from_": "2019-02-01", "to": "2019-03-01T00:00:00Z"}
    options = february | {"order": "desc", "columns": ["ms_played", "listener_id"], "limit": 20}
    first = call_method("get_page", "history", str(KEY), **options)
    last = call_method("get_page", "history", KEY, cursor=first.next_cursor, **options)
    assert (len(first.plays), last.next_cursor) == (20, None)
    assert first.plays + last.plays == list_expected(KEY, range(58, 30, -1))

    keys = [7, KEYS[2], 8, KEY, KEY, 9]
    answers = call_method("get_batch", "history", keys)
    assert [answer.plays for answer in answers] == [
        list_expected(key) if key in KEYS else [] for key in keys
    ]
    assert call_method("get_batch", "history", []) == []
    assert call_method("get_batch", "history", [7])[0].plays == []

    summary = call_method("get_summary", "history", KEY, **february)
    sums = {"ms_played": str(sum(range(31, 59)))}
    assert summary == (28, "2019-02-01T00:00:00Z", "2019-02-28T00:00:00Z", sums)
    assert call_method("get_index_status", "history")["key_column"] == "listener_id"
    assert call_method("get_status")["indexes"][0]["name"] == "history"


@all_formats
def test_filter_aggregate_and_schema_id(cluster, create_client):
    call_method = create_client(cluster.url).call_method
    expected = list_expected(KEY, [3, 70, 200])
    options = {"filter": "ms_played IN (3, 70, 200)"}
    answer = call_method("get_rows", "history", KEY, page_size=2, **options)
    assert (answer.plays, answer.schema_id) == (expected, 0)
    assert call_method("get_batch", "history", [KEY], **options)[0].plays == expected

    options |= {"group_by": ["listener_id", "ms_played"], "aggregates": ["max(track_id)"]}
    options |= {"order_by": ["max(track_id) desc"], "limit": 2}
    assert call_method("get_aggregate", "history", KEY, **options).plays == [(KEY, 70), (KEY, 3)]

    with pytest.raises(lakeseek.RefusedError, match="time_zone is"):
        call_method("get_aggregate", "history", KEY, time_zone="Stockholm", **options)


def test_invalid_requests_are_not_retried(cluster, create_client):
    with LoadBalancer(cluster.nodes) as balancer:
        call_method = create_client(balancer.url, routing=False, **NO_HEDGING).call_method
        with pytest.raises(lakeseek.RefusedError, match="404 unknown_index"):
            call_method("get_rows", "missing", KEY)
        with pytest.raises(lakeseek.RefusedError, match="400 bad_request"):
            call_method("get_rows", "history", "not a number")
        assert balancer.lookup_count == 2


@dynamic_languages
def test_invalid_arguments_are_errors(cluster, create_client):
    with LoadBalancer(cluster.nodes) as balancer:
        call_method = create_client(balancer.url, routing=False, **NO_HEDGING).call_method
        with pytest.raises(lakeseek.RefusedError, match="unknown field"):
            call_method("get_rows", "history", KEY, until="2019-03-01")
        with pytest.raises(TypeError, match="a key or bound must be"):
            call_method("get_rows", "history", float(KEY))
        assert balancer.lookup_count == 1


@dynamic_languages
def test_options_that_cannot_be_applied_are_errors(cluster, create_client):
    client = create_client(cluster.url)
    with pytest.raises(TypeError, match="limit"):
        client.call_method("get_batch", "history", KEYS, limit=2)
    with pytest.raises(TypeError, match="limit"):
        client.call_method("get_rows", "history", KEY, limit=2)
    if isinstance(client, TypeScriptDriver):
        for name in ("group_by", "order_by", "min_version", "max_lag_ms", "timeout_ms"):
            with pytest.raises(TypeError, match=name):
                client.send_call(["getAggregate", "history", "1", {name: 1}])
        for name, value in (("filter", "Boolean"), ("maxLagMs", "NaN")):
            with pytest.raises(TypeError, match=name):
                client.send_call(["getRows", "history", "1", {name: {"global": value}}])
        for options in ({"inherited": {"unknown": 1}}, {"getter": ["unknown", 1]}):
            for method, keys in (("getRows", "1"), ("getBatch", ["1"])):
                with pytest.raises(lakeseek.RefusedError, match="unknown"):
                    client.send_call([method, "history", keys, options])
        with pytest.raises(lakeseek.RefusedError, match="no time"):
            client.send_call(["getSummary", "history", "1", {"proxied": {"from": "no time"}}])


@pytest.mark.parametrize("create_client", [TypeScriptDriver], indirect=True)
def test_an_option_that_a_proxy_does_not_list_is_applied(cluster, create_client):
    client = create_client(cluster.url)
    for method in ("getRows", "getJsonPage", "getAggregate"):
        for name in ("from", "filter", "timeZone"):
            with pytest.raises(lakeseek.RefusedError, match="nowhere"):
                client.send_call([method, "history", "1", {"proxied": {name: "nowhere"}}])


@all_formats
def test_a_batch_without_its_last_keys_is_an_error(cluster, create_client):
    def remove_last_key(_, status, body, headers):
        if "json" in headers["content-type"]:
            answer = json.loads(body)
            return status, answer | {"results": answer["results"][:-1]}, headers
        messages = list(pa.ipc.MessageReader.open_stream(body))
        return status, b"".join(message.serialize() for message in messages[:-1]), headers

    with LoadBalancer(cluster.nodes, remove_last_key) as balancer:
        client = create_client(balancer.url, routing=False)
        with pytest.raises(lakeseek.InvalidResponseError, match="expected 2 "):
            client.call_method("get_batch", "history", [KEY, 1])


@dynamic_languages
def test_key_hashes_match_pyiceberg(create_client):
    client = create_client("http://unused.invalid")
    decimals = ["0.00", "1.27", "1.28", "-1.28", "-1.29", "-0.50", "9" * 26 + ".01"]
    cases = [
        ({"type": "int"}, types.IntegerType(), [0, -1, 34]),
        ({"type": "long"}, types.LongType(), [KEY, -(2**63), 2**63 - 1]),
        ({"type": "string"}, types.StringType(), ["", "a", "iceberg", "Rashīda 🎧"]),
        ({"type": "binary"}, types.BinaryType(), [b"\xff" * length for length in range(9)]),
        ({"type": "uuid"}, types.UUIDType(), [UUID("f79c3e09-677c-4bbd-a479-3f349cb785e7")]),
        ({"type": "date"}, types.DateType(), [date(2017, 11, 16), date(1969, 12, 31)]),
        ({"type": "decimal", "scale": 2}, types.DecimalType(38, 2), map(Decimal, decimals)),
    ]
    for key_type, iceberg_type, values in cases:
        compute_bucket = BucketTransform(2**31).transform(iceberg_type)
        for value in values:
            assert client.hash_key([key_type], format_value(value)) == compute_bucket(value), value
    assert client.hash_key([{"type": "long"}], str(2**63)) is None


def test_cold_keys_go_to_replicas_and_a_hot_key_spreads(cluster, create_client):
    def is_routed_to_replicas(client):
        topology = cluster.nodes[0].get_json("/v1/topology")
        replicas = topology["indexes"]["history"]["replicas"]
        get_shard = BucketTransform(len(replicas)).transform(types.LongType())
        return all(
            url in [topology["nodes"][position]["url"] for position in replicas[get_shard(key)]]
            for key, url in zip(KEYS, look_up_keys(client), strict=True)
        )

    def create_routing_client():
        """A client avoids a node for seconds if a health check times out under load."""
        client = create_client([node.url for node in cluster.nodes], **NO_HEDGING)
        # After 16 rounds, these keys count as hot.
        return any(is_routed_to_replicas(client) for _ in range(16)) and client

    client = create_routing_client() or create_routing_client() or create_routing_client()
    assert client
    assert len(set(look_up_keys(client, [KEY] * 120))) > 3


def test_a_busy_replica_gets_fewer_lookups(cluster, create_client):
    def report_utilization(percent):
        def alter_response(request, status, body, headers):
            if request.path != "/v1/topology":
                return status, body, headers | {"lakeseek-utilization": percent}
            topology = json.loads(body)
            first, second, *_ = topology["nodes"]
            topology["nodes"] = [first | {"url": busy.url}, second | {"url": idle.url}]
            topology["indexes"]["history"] |= {"shard_bits": 0, "replicas": [[0, 1]]}
            return status, topology, headers

        return alter_response

    with (
        LoadBalancer(cluster.nodes, report_utilization("90")) as busy,
        LoadBalancer(cluster.nodes, report_utilization("10")) as idle,
    ):
        client = create_client([busy.url, idle.url], **NO_HEDGING)
        urls = [client.call_method("get_rows", "history", key).node_url for key in range(500)]
        assert 0 < urls[200:].count(busy.url) < 90, "an even split is 150"


@pytest.mark.parametrize("is_joining", [False, True])
def test_a_replica_that_joins_or_returns_gets_lookups_gradually(cluster, create_client, is_joining):
    """It is missing from the first topology, or fails its first health check."""
    start_times = []

    def list_two_replicas(request, status, body, headers):
        if request.path != "/v1/topology":
            return status, body, headers
        topology = json.loads(body)
        first, second, *_ = topology["nodes"]
        topology["nodes"] = [first | {"url": steady.url}, second | {"id": 7, "url": returning.url}]
        topology["indexes"]["history"] |= {"shard_bits": 0, "replicas": [[0, 1]]}
        if is_joining and len(start_times) < 2:
            if not start_times:
                topology["nodes"].pop()
                topology["indexes"]["history"]["replicas"] = [[0]]
            start_times.append(time.monotonic())
        return status, topology, headers

    def fail_first_check(request, status, body, headers):
        status, body, headers = list_two_replicas(request, status, body, headers)
        if start_times or request.path != "/health":
            return status, body, headers | {"lakeseek-node-id": "7"}
        start_times.append(time.monotonic())
        return status, body, headers | {"lakeseek-node-id": "8"}

    with (
        LoadBalancer(cluster.nodes[:1], list_two_replicas) as steady,
        LoadBalancer(cluster.nodes[:1], fail_first_check) as returning,
    ):
        client = create_client([steady.url], **NO_HEDGING)
        key, answer_count, max_expected_count = 0, 0, 0
        while answer_count < 30:
            key += 1
            answer_count += client.call_method("get_rows", "history", key).node_url == returning.url
            # The slow start began after the last of `start_times`, so this holds at any speed.
            if len(start_times) > is_joining:
                max_expected_count += min((time.monotonic() - start_times[-1]) / 2, 1)
            assert answer_count <= max_expected_count + 8
            assert key < 100_000


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failover_from_the_only_configured_node(
    tmp_path, start_cluster, create_client, signal_number
):
    cluster = start_cluster(create_table(tmp_path)[1], 3)
    wait_for_members(cluster)
    node = cluster.nodes[2]
    client = create_client(node.url)
    wait_until(lambda: len(set(look_up_keys(client))) == 3, "discovery")

    node.process.send_signal(signal_number)
    assert node.url not in look_up_keys(client)[1:]
    if signal_number == signal.SIGKILL:
        node.stop()
        node.start()
    else:
        node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: node.url in look_up_keys(client), "the node's return")


def test_unusable_advertised_addresses_get_no_lookups(cluster, create_client):
    health_check_tokens = []

    def record_health_check(request, *_):
        health_check_tokens.append(request.headers["Authorization"])
        return 200, b"ok\n", {"lakeseek-node-id": "1"}

    def replace_addresses(request, status, body, headers):
        if request.path == "/v1/topology":
            topology = json.loads(body)
            for position, node in enumerate(topology["nodes"]):
                node["url"] = urls[position % len(urls)]
            return status, topology, headers

    with (
        socket.create_server(("127.0.0.1", 0)) as silent,
        socket.socket() as refusing,
        LoadBalancer(cluster.nodes, record_health_check) as other_cluster,
        LoadBalancer(cluster.nodes, replace_addresses) as balancer,
    ):
        refusing.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{server.getsockname()[1]}" for server in (silent, refusing)]
        urls.append(other_cluster.url)
        # With one attempt, a single lookup that is sent elsewhere fails the test.
        client = create_client(balancer.url, max_attempts=1, token="secret")
        assert set(look_up_keys(client)) == {balancer.url}
        wait_until(lambda: look_up_keys(client) and health_check_tokens, "a health check")
        assert set(look_up_keys(client)) == {balancer.url}
        assert set(health_check_tokens) == {None}


def test_paused_node_behind_a_load_balancer(tmp_path, start_cluster, create_client):
    cluster = start_cluster(create_table(tmp_path)[1], 3)
    with LoadBalancer(cluster.nodes) as balancer:
        cluster.nodes[2].process.send_signal(signal.SIGSTOP)
        look_up_keys(create_client(balancer.url, routing=False), KEYS[:8])
        cluster.nodes[2].process.send_signal(signal.SIGCONT)
        assert balancer.lookup_count > 8


def test_retries_are_bounded(cluster, create_client):
    overloaded = 503, {"error": {"code": "overloaded", "message": "too many lookups"}}, {}
    with LoadBalancer(cluster.nodes, lambda *_: overloaded) as balancer:
        client = create_client(balancer.url, routing=False, max_attempts=4, **NO_HEDGING)
        for _ in range(50):
            with pytest.raises(lakeseek.RefusedError, match="503 overloaded"):
                look_up_keys(client, [KEY])
        assert balancer.lookup_count == 50 + 20

        balancer.alter_response = lambda *_: (502, b"<html>Bad Gateway</html>", {})
        with pytest.raises(lakeseek.RefusedError, match="502 http_error"):
            look_up_keys(client, [KEY])
        assert balancer.lookup_count == 70 + 4


def test_timeout_and_connection_failure(create_client):
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        client = create_client(f"http://127.0.0.1:{server.getsockname()[1]}")
        with pytest.raises(lakeseek.UnavailableError, match="cannot reach http"):
            client.call_method("get_rows", "history", KEY)
        server.listen()
        with pytest.raises(lakeseek.UnavailableError, match="no node answered"):
            client.call_method("get_rows", "history", KEY, timeout_ms=100)
        if isinstance(client, TypeScriptDriver):
            with pytest.raises(TimeoutError, match="aborted"):
                client.call_method("get_rows", "history", KEY, signal=50)


@all_formats
def test_truncated_answer_is_an_error(cluster, create_client):
    def keep_arrow_schema(_, status, body, headers):
        schema_length = 8 + int.from_bytes(body[4:8], "little")
        return status, body[: min(schema_length, len(body) // 2)], headers

    def keep_first_half(_, status, body, headers):
        return status, body[: len(body) // 2], headers

    for truncate_body in keep_arrow_schema, keep_first_half:
        with LoadBalancer(cluster.nodes, truncate_body) as balancer:
            client = create_client(balancer.url, routing=False)
            with pytest.raises(lakeseek.InvalidResponseError):
                client.call_method("get_rows", "history", KEY)
            with pytest.raises(lakeseek.InvalidResponseError):
                client.call_method("get_batch", "history", KEYS)


@all_formats
def test_oversized_history_is_paged_and_restarts_after_a_commit(
    tmp_path, start_cluster, create_client
):
    table, config = create_table(tmp_path)
    unordered_index = HISTORY_INDEX | {"name": "unordered"}
    del unordered_index["order_column"]
    config["indexes"].append(unordered_index)
    cluster = start_cluster(config | {"limits": {"max_response_size": "4KiB"}})
    statuses = []

    def commit_after_first_page(request, status, *_):
        if request.command == "POST":
            if status == 200 and 200 not in statuses:
                table.append(build_rows([(KEY, -1)]))
                cluster.wait_for_snapshot(table)
            statuses.append(status)

    with LoadBalancer(cluster.nodes, commit_after_first_page) as balancer:
        client = create_client(balancer.url, routing=False, **NO_HEDGING)
        answer = client.call_method("get_rows", "history", KEY)
        assert answer.plays == list_expected(KEY, range(-1, ROW_COUNT))
        assert answer.snapshot_id == table.current_snapshot().snapshot_id
        assert {409, 422} <= set(statuses)
        with pytest.raises(lakeseek.RefusedError, match="response_too_large"):
            client.call_method("get_rows", "unordered", KEY)


def test_tls_and_tokens(tmp_path, start_cluster, create_client):
    authority, ca_file, token = trustme.CA(), tmp_path / "ca.pem", "history-0123456789abcdef"
    authority.cert_pem.write_to_path(ca_file)
    node_file = str(tmp_path / "node.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(node_file)
    config = create_table(tmp_path)[1] | {
        "tls": {"certificate_file": node_file, "private_key_file": node_file},
        "auth": {"tokens": [{"name": "application", "token": token, "indexes": ["history"]}]},
    }
    cluster = start_cluster(config, 2, wait=False)
    for node in cluster.nodes:
        node.token, node.ca_file = token, str(ca_file)
    cluster.wait_until_ready()
    wait_for_members(cluster)

    client = create_client(node.url, token=token, ca_file=ca_file)
    wait_until(lambda: len(set(look_up_keys(client))) == 2, "routing over TLS")
    with pytest.raises(lakeseek.RefusedError, match="401 unauthenticated"):
        look_up_keys(create_client(node.url, token="incorrect", ca_file=ca_file))
    with pytest.raises(lakeseek.UnavailableError, match="certificate"):
        look_up_keys(create_client(node.url, token=token))


def test_plaintext_nodes_behind_a_tls_proxy_get_no_lookups(tmp_path, cluster, create_client):
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").configure_cert(context)
    with LoadBalancer(cluster.nodes, ssl_context=context) as balancer:
        client = create_client(balancer.url, ca_file=tmp_path / "ca.pem")
        assert set(look_up_keys(client, KEYS * 2)) == {balancer.url}
        if isinstance(client, PythonDriver):  # The others refuse this spelling.
            client = create_client(balancer.url.upper(), ca_file=tmp_path / "ca.pem")
            assert set(look_up_keys(client, KEYS * 2)) == {balancer.url}


def test_async_client_with_python_values_and_a_token_function(cluster):
    tokens = (f"token-{number}" for number in range(10_000))
    seen_tokens = set()

    async def look_up_concurrently(url):
        options = {"timeout_ms": TIMEOUT_MS, "routing": False, "token": lambda: next(tokens)}
        bounds = {"from_": date(2019, 1, 2), "to": datetime(2019, 1, 2, 0, 0, 1)}
        async with lakeseek.AsyncClient(url, **options) as client:
            return await asyncio.gather(
                *(client.get_rows("history", key, **bounds) for key in KEYS)
            )

    with LoadBalancer(
        cluster.nodes, lambda request, *_: seen_tokens.add(request.headers["Authorization"])
    ) as balancer:
        answers = asyncio.run(look_up_concurrently(balancer.url))
    assert [rows.to_dicts() for rows in answers] == [
        build_rows([(key, 1)]).to_pylist() for key in KEYS
    ]
    assert len(seen_tokens) >= len(KEYS)


def test_blocking_client_works_in_event_loops_threads_and_forked_processes(cluster):
    def check_key(key):
        assert list_plays(client.get_rows("history", key).to_dicts()) == list_expected(key)

    async def check_key_in_event_loop():
        check_key(KEY)

    with lakeseek.Client(cluster.url, timeout_ms=TIMEOUT_MS) as client:
        check_key(KEY)
        asyncio.run(check_key_in_event_loop())
        child = multiprocessing.get_context("fork").Process(target=check_key, args=[KEY])
        child.start()
        child.join()
        assert child.exitcode == 0
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(check_key, KEYS))
    with pytest.raises(RuntimeError, match="closed"):
        check_key(KEY)


@dynamic_languages
def test_a_key_of_another_type_selects_no_other_key(local_lake, start_cluster, create_client):
    rows = pa.table(
        {
            "listener_id": [1],
            "played_at": [1],
            "ms_played": pa.array([1], pa.int32()),
            "name": ["Ym9i"],
            "hash": [b"\xd7m\xf8"],
        }
    )
    local_lake.create_table(schema=rows.schema).append(rows)
    indexes = [HISTORY_INDEX | {"name": name, "key_column": name} for name in ("name", "hash")]
    client = create_client(
        start_cluster(local_lake.build_config() | {"indexes": indexes}).nodes[0].url
    )
    for index, key in [("name", "Ym9i"), ("hash", b"\xd7m\xf8"), ("hash", "1234")]:
        assert client.call_method("get_rows", index, key).plays == [(1, 1)]
    for index, key in [("name", b"bob"), ("hash", 1234)]:
        for method, argument in [("get_rows", key), ("get_batch", [key])]:
            with pytest.raises(lakeseek.RefusedError, match="binary.*400"):
                client.call_method(method, index, argument)


def test_a_get_request_with_a_body_is_refused(cluster):
    path = f"/v1/indexes/history/rows?key={KEY}"
    response = cluster.nodes[0].send_request("GET", path, json={"filter": "ms_played = 1"})
    assert response.status_code == 400 and "not in a body" in response.text
    assert cluster.nodes[0].send_request("GET", path, data=iter([b"{}"])).status_code == 400
    assert cluster.nodes[0].send_request("GET", path, data=iter([])).status_code == 200


def test_a_node_that_is_not_ready_closes_the_connection(tmp_path, start_cluster):
    node = start_cluster(create_table(tmp_path)[1], node_count=0).add_node("--roles", "serve")
    response = node.send_get("/v1/indexes/history/rows", key=KEY, timeout_ms=1_000)
    assert (response.json()["error"]["code"], response.headers["connection"]) == (
        "not_ready",
        "close",
    )

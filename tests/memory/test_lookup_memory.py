"""Lookups count the bytes that they hold, and estimates refuse none that fits."""

import contextlib
import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from harness.cluster import ARROW_CONTENT_TYPE
from harness.processes import wait_until
from harness.table_files import add_field_ids, commit_files, write_file

pytestmark = pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="needs /proc")

MAX_MEMORY_MIB = 512
INDEX_PATH = "/v1/indexes/history"
MEMORY_CODES = ("response_too_large", "overloaded")


def build_rows(keys, **columns):
    return pa.table({"listener_id": keys, "played_at": np.arange(len(keys)), **columns})


def repeat_value(value, count):
    return pa.array([value]).take(np.zeros(count, np.int64))


@pytest.fixture
def serve_files(local_lake, start_cluster):
    def start_node(batches, writer_options=None, **limits):
        table = local_lake.create_table(schema=batches[0].schema)
        commit_files(
            table,
            [
                write_file(table, add_field_ids(table, rows), writer_options=writer_options)
                for rows in batches
            ],
        )
        limits = {"max_memory": f"{MAX_MEMORY_MIB}MiB"} | limits
        return start_cluster(local_lake.build_config() | {"limits": limits}).nodes[0]

    return start_node


def post_lookup(node, operation="rows", **parameters):
    body = {"timeout_ms": 60_000} | parameters
    return node.send_request("POST", f"{INDEX_PATH}/{operation}", json=body).json()


def assert_answered_or_refused_for_memory(node, answers):
    for answer in answers:
        assert "error" not in answer or answer["error"]["code"] in MEMORY_CODES
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def get_reserved_bytes(node):
    pattern = r'lakeseek_reserved_memory_bytes\{consumer="lookups"\} (\S+)'
    return float(re.search(pattern, node.send_get("/metrics").text)[1])


def test_a_batch_keeps_only_its_pages(serve_files):
    text = repeat_value("x" * 1_000, 10_000)
    node = serve_files([build_rows([key] * len(text), text=text) for key in range(70)])
    answer = post_lookup(node, "rows:batch", keys=list(range(70)), limit=1)
    assert answer["row_count"] == 70
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_an_aggregate_keeps_few_large_values(serve_files):
    rows = build_rows([1] * 25, text=repeat_value("x" * 400_000, 25))
    node = serve_files([rows] * 60)
    assert post_lookup(node, "aggregate", key=1, aggregates="count(text)")["rows"] == [
        {"count(text)": "1500"}
    ]
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_the_groups_of_aggregates_are_reserved(serve_files):
    numbers = np.arange(99_000)
    node = serve_files([build_rows(np.ones_like(numbers), **dict.fromkeys("abcd", numbers))])
    aggregates = [f"{name}({column})" for name in ("sum", "avg", "min", "max") for column in "abcd"]

    def get_groups(limit):
        return post_lookup(
            node, "aggregate", key=1, group_by="played_at", aggregates=aggregates, limit=limit
        )

    with ThreadPoolExecutor(16) as executor:
        assert_answered_or_refused_for_memory(node, list(executor.map(get_groups, range(1, 17))))
    assert "max_memory" in get_groups(1)["error"]["message"]
    assert post_lookup(node, "aggregate", key=1, group_by="played_at")["row_count"] == 99_000


def test_shared_prefixes_are_counted_while_they_are_decoded(serve_files):
    chunk = repeat_value("x" * 50_000, 1_000)
    rows = build_rows([1] * 12_000, text=pa.chunked_array([chunk] * 12))
    options = {"use_dictionary": False, "column_encoding": {"text": "DELTA_BYTE_ARRAY"}}
    node = serve_files([rows], options)
    # With a filter, the limit does not reduce the rows that are decoded.
    error = post_lookup(node, key=1, limit=1, filter="text IS NOT NULL")["error"]
    assert error["code"] == "response_too_large" and "max_memory" in error["message"]
    assert post_lookup(node, key=1, limit=1)["row_count"] == 1
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


@pytest.mark.parametrize("value", [0, ""])
def test_long_lists_are_counted_while_they_are_decoded(serve_files, value):
    keys, list_length = [0] * 200 + list(range(1, 100_000)), 200_000
    offsets = np.minimum(np.arange(len(keys) + 1, dtype=np.int32), 200) * list_length
    lists = pa.ListArray.from_arrays(offsets, pa.repeat(value, offsets[-1]))
    node = serve_files([build_rows(keys, samples=lists)])
    error = post_lookup(node, key=0, limit=1)["error"]
    assert error["code"] == "response_too_large" and "max_memory" in error["message"]
    assert post_lookup(node, key=1, columns="samples")["rows"] == [{"samples": []}]
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


@pytest.mark.parametrize("distinct_count", [100, 1_000_000])
def test_a_small_answer_of_lists_fits_the_smallest_node(serve_files, distinct_count):
    row_count, list_length = 1_500, 768
    values = np.random.default_rng(1).integers(distinct_count, size=row_count * list_length)
    offsets = np.arange(row_count + 1, dtype=np.int32) * list_length
    lists = pa.ListArray.from_arrays(offsets, values.astype(np.float32))
    node = serve_files([build_rows([1] * row_count, samples=lists)], max_memory="256MiB")
    headers = {"Accept": ARROW_CONTENT_TYPE}
    response = node.send_get(
        f"{INDEX_PATH}/rows", headers=headers, key=1, order="asc", timeout_ms=60_000
    )
    assert response.ok, response.text
    samples = pa.ipc.open_stream(response.content).read_all()["samples"].combine_chunks()
    assert (samples.offsets, samples.values) == (lists.offsets, lists.values)
    assert node.read_peak_memory_mib() < 256


def test_rows_that_wait_for_a_slow_read_are_counted(lake, emulator, start_cluster):
    rows = build_rows([1] * 3_000, text=repeat_value("x" * 960, 3_000))
    table = lake.create_table(schema=rows.schema)
    commit_files(table, [write_file(table, add_field_ids(table, rows)) for _ in range(250)])
    limits = {"max_memory": f"{MAX_MEMORY_MIB}MiB"}
    [node] = start_cluster(lake.build_config() | {"limits": limits}).nodes
    profile = {"latency": {"type": "uniform", "min_ms": 0, "max_ms": 3_000}}
    emulator.send_control("PUT", "profile", profile)
    answer = post_lookup(node, "aggregate", key=1, aggregates="count(text)")
    assert_answered_or_refused_for_memory(node, [answer])


def test_json_is_reserved_while_it_is_encoded(serve_files):
    flags = {f"{index:0400}": np.zeros(20_000, bool) for index in range(100)}
    node = serve_files([build_rows([1] * 20_000, **flags)], max_response_size="1GiB")
    assert "max_memory" in post_lookup(node, key=1)["error"]["message"]
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_only_the_output_counts_against_the_response_size(serve_files):
    numbers = np.arange(3_000)
    embeddings = pa.array([[0.5] * 256] * len(numbers))
    track = pa.StructArray.from_arrays([pa.array(numbers), embeddings], ["genre_id", "embedding"])
    node = serve_files(
        [build_rows([1] * len(numbers), embedding=embeddings, track=track)],
        max_response_size="1MiB",
    )
    for parameters, expected in [
        ({"columns": "embedding", "limit": 1}, 1),
        ({"columns": "track.genre_id"}, len(numbers)),
        ({"columns": "played_at", "filter": "track.genre_id >= 1"}, len(numbers) - 1),
    ]:
        assert len(post_lookup(node, key=1, **parameters)["rows"]) == expected


def test_long_strings_of_one_key_refuse_no_other_key(serve_files):
    text = [letter * 500_000 for letter in "abc"] + [None] * 2_000
    node = serve_files([build_rows([0] * 3 + [1] * 2_000, text=text)])
    assert len(post_lookup(node, key=1)["rows"]) == 2_000


def test_a_lookup_that_exceeds_the_memory_alone_is_not_retryable(serve_files):
    rng = np.random.default_rng(0)
    rows = build_rows([1] * 1_000, payload=[rng.bytes(5_000) for _ in range(1_000)])
    assert post_lookup(serve_files([rows] * 20), key=1)["error"]["code"] == "response_too_large"


def test_a_repeated_key_is_read_once(serve_files):
    node = serve_files([build_rows([1, 1, 2])])
    for _ in range(3):  # The later answers come from the result cache.
        for keys in (["1", "2"], ["1", "2", "1"], ["1", "1", "02", "2"]):
            results = post_lookup(node, "rows:batch", keys=keys)["results"]
            assert [(item["key"], len(item["rows"])) for item in results] == [
                (key, 3 - int(key)) for key in keys
            ]
    answer = post_lookup(node, "rows:batch", keys=[1] * 1_000, explain=True)
    assert (answer["row_count"], answer["explain"]["entry_count"]) == (2_000, 1)


def test_waiting_requests_hold_memory_and_idle_connections_do_not(serve_files):
    node = serve_files([build_rows([1])])
    keys = list(range(10**18, 10**18 + 1_000))
    with contextlib.ExitStack() as stack:
        batch_connection, long_head_connection, waiting_connection = (
            stack.enter_context(contextlib.closing(http.client.HTTPConnection(*node.get_address())))
            for _ in range(3)
        )
        for _ in range(6):
            batch_connection.request("POST", f"{INDEX_PATH}/rows:batch", json.dumps({"keys": keys}))
            assert json.load(batch_connection.getresponse())["row_count"] == 0
        long_head_connection.request("GET", "/health", headers={"padding": "x" * 100_000})
        assert long_head_connection.getresponse().read() == b"ok\n"
        wait_until(lambda: get_reserved_bytes(node) == 0, "the release of all memory", 60)

        body = json.dumps({"keys": keys, "min_version": 2**62, "timeout_ms": 60_000})
        waiting_connection.request("POST", f"{INDEX_PATH}/rows:batch", body)
        wait_until(lambda: get_reserved_bytes(node) >= len(body), "the request's reservation", 50)


def test_the_plans_of_many_selections_are_bounded(serve_files):
    node = serve_files([build_rows([1], **{f"column{index}": [1] for index in range(1_500)})])
    for index in range(700):
        assert post_lookup(node, key=1, columns=f"column{index}")["row_count"] == 1
    assert node.read_peak_memory_mib() < MAX_MEMORY_MIB


def test_an_idle_node_refuses_no_included_page_as_overloaded(local_lake, start_cluster):
    rows = build_rows([7] * 300_000, amount=np.arange(300_000) % 50_000)
    table = local_lake.create_table(schema=rows.schema)
    files = [write_file(table, add_field_ids(table, rows)) for _ in range(4)]
    commit_files(table, files)
    config = local_lake.build_config(included_columns=["amount"], max_included_percent=1_000)
    cluster = start_cluster(config | {"limits": {"max_memory": "256MiB"}})
    [node], parameters = cluster.nodes, {"timeout_ms": 60_000}

    def is_merged():
        reads = node.get_rows(7, limit=1, explain="true", **parameters)["explain"]["reads"]
        return all("/shards/" in read["path"] for read in reads)

    wait_until(is_merged, "the merge")
    response = node.send_get(f"{INDEX_PATH}/rows", key=7, limit=1_000_000, **parameters)
    assert response.json()["error"]["code"] == "response_too_large"
    parameters |= {"limit": 4, "filter": "amount = 9"}
    for order, expected in {"asc": [9, 50_009], "desc": [250_009, 200_009]}.items():
        cursor = None
        for played_at in expected:
            page = node.get_rows(7, order=order, cursor=cursor, **parameters)
            assert [int(row["played_at"]) for row in page["rows"]] == [played_at] * 4
            cursor = page["next_cursor"]
        # A removed file makes the node digest the earlier pages again.
        table.append(build_rows([8], amount=[0]))
        table.delete("listener_id = 8")
        cluster.wait_for_snapshot(table)
        assert node.get_rows(7, order=order, cursor=cursor, **parameters)["row_count"] == 4

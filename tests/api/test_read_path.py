"""A lookup is one round of range reads on data files, verified or refused."""

import re
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import requests
from harness.lake import assert_same_rows, generate_history, group_json_rows
from harness.processes import wait_until

FILE_COUNT = 3
LISTENER_ID = 7


def write_small_row_groups(table, rows, _path):
    with table.transaction() as transaction:
        transaction.set_properties({"write.parquet.row-group-limit": "500"})
    table.append(rows.sort_by([("listener_id", "ascending"), ("played_at", "ascending")]))


def write_pyiceberg_defaults(table, rows, _path):
    table.append(rows)


def write_duckdb_defaults(table, rows, path):
    duckdb.from_arrow(rows).write_parquet(str(path))
    url = f"{table.location()}/data/{path.name}"
    with table.io.new_output(url).create() as output:
        output.write(path.read_bytes())
    table.add_files([url])


def find_footer_offset(emulator, path):
    content = requests.get(f"{emulator.url}/{path}", timeout=30).content
    return len(content) - 8 - struct.unpack("<I", content[-8:-4])[0]


def is_periodic_poll(path):
    suffixes = ("/head", "/manifest", "/source", "/ledger", "/root")
    return "/cluster/" in path or (path.startswith("index/") and path.endswith(suffixes))


@pytest.mark.parametrize(
    "write_file", [write_small_row_groups, write_pyiceberg_defaults, write_duckdb_defaults]
)
def test_lookup_is_one_round_of_data_reads(write_file, tmp_path, lake, emulator, start_cluster):
    table = lake.create_table()
    for seed in range(FILE_COUNT):
        write_file(table, generate_history(seed, 130_000, 2_000), tmp_path / f"{seed}.parquet")
    expected = group_json_rows(table.scan(f"listener_id = {LISTENER_ID}").to_arrow())
    cluster = start_cluster(lake.build_config())
    node = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    # A leader reads the source record and the table's metadata file every 5 s.
    cluster.nodes[0].stop(signal.SIGTERM)

    # No data reply is sent until all reads have arrived, so none of them can depend on another.
    reads = node.get_rows(LISTENER_ID, explain="true")["explain"]["reads"]
    read_count = len({(read["path"], read["offset"]) for read in reads})
    emulator.add_fault({"type": "hold_reply"}, suffix=".parquet")
    emulator.send_control("PUT", "requests")

    def list_reads():
        log = emulator.send_control("GET", "requests")
        reads = [item for item in log if item["method"] in ("GET", "HEAD") and "/" in item["path"]]
        return {
            (item["path"], item["range"] and item["range"]["end"])
            for item in reads
            if item["status"] and not is_periodic_poll(item["path"])
        }

    with ThreadPoolExecutor() as executor:
        lookup = executor.submit(node.get_rows, LISTENER_ID)
        wait_until(lambda: len(list_reads()) >= read_count, "all reads to be held")
        held_reads = list_reads()
        assert not lookup.done()
        emulator.clear_faults()
        assert_same_rows(lookup.result()["rows"], expected[LISTENER_ID])

    assert list_reads() == held_reads
    for path, end_offset in held_reads:
        assert path.endswith(".parquet")
        assert end_offset <= find_footer_offset(emulator, path)
    if write_file is write_small_row_groups:
        assert len(held_reads) == FILE_COUNT


@pytest.mark.parametrize("listener_count", [8, 400], ids=["inline", "shared"])
def test_lookup_reads_only_the_span_of_its_columns(listener_count, tmp_path, lake, start_cluster):
    table = lake.create_table()
    rows = generate_history(0, 4_000, listener_count).sort_by("listener_id")
    write_duckdb_defaults(table, rows, tmp_path / "data.parquet")
    row_group = pq.read_metadata(tmp_path / "data.parquet").row_group(0)
    sizes = [row_group.column(index).total_compressed_size for index in range(4)]
    history = group_json_rows(rows)[LISTENER_ID]
    cluster = start_cluster(lake.build_config())
    cluster.add_node()
    cluster.wait_until_ready()
    for node in cluster.nodes:
        for count in (2, 3, 4):
            names = rows.column_names[:count]
            answer = node.get_rows(LISTENER_ID, columns=",".join(names), explain="true")
            expected = [{name: row[name] for name in names} for row in history]
            assert_same_rows(answer["rows"], expected)
            reads = [read for read in answer["explain"]["reads"] if read["kind"] == "primary"]
            assert [read["length"] for read in reads] == [sum(sizes[:count])]


def test_columns_that_the_index_implies_get_no_request(tmp_path, lake, start_cluster):
    table = lake.create_table()
    rows = generate_history(0, 120_000, 60_000)
    write_duckdb_defaults(table, rows, tmp_path / "data.parquet")
    row_group = pq.read_metadata(tmp_path / "data.parquet").row_group(0)
    chunks = [row_group.column(index) for index in range(3)]
    assert [chunk.path_in_schema for chunk in chunks] == ["listener_id", "played_at", "track_id"]
    offsets = [chunk.dictionary_page_offset or chunk.data_page_offset for chunk in chunks]
    histories = group_json_rows(rows)
    [node] = start_cluster(lake.build_config()).nodes

    # The bounds of a single row are its order value.
    for row_count, first_column in [(1, 2), (5, 1)]:
        key = next(key for key, history in histories.items() if len(history) == row_count)
        answer = node.get_rows(key, explain="true")
        assert_same_rows(answer["rows"], histories[key])
        first_offset = min(read["offset"] for read in answer["explain"]["reads"])
        assert first_offset >= offsets[first_column]


@pytest.mark.parametrize(
    "fault",
    [
        {"type": "flip_bit"},
        {"type": "truncate"},
        {"type": "short_body"},
        {"type": "error", "status": 500},
    ],
    ids=lambda fault: fault["type"],
)
def test_bad_reads_are_retried_and_then_refused(fault, lake, emulator, start_cluster):
    table = lake.create_table()
    table.append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes

    emulator.add_fault(fault, suffix=".parquet", max_count=1)
    assert_same_rows(node.get_rows(1)["rows"], group_json_rows(generate_history(1))[1])

    emulator.add_fault(fault, suffix=".parquet")
    response = node.send_get("/v1/indexes/history/rows", key=2)
    assert response.status_code == 503
    assert list(response.json()) == ["error"]
    assert response.json()["error"]["code"] == "storage_unavailable"


def get_unleased_seconds(node):
    metrics = node.send_get("/metrics").text
    return float(re.search(r"unleased_seconds_total\{.*\} (.*)", metrics)[1])


def start_with_pending_version(lake, emulator, start_cluster):
    """Return a node that cannot write the head, its first rows, and its earlier unleased time."""
    table, rows = lake.create_table(), generate_history(1)
    table.append(rows)
    cluster = start_cluster(lake.build_config(), node_count=0, wait=False)
    # A node without shards probes the index store, where both versions need the first delta.
    node = cluster.add_node("--roles", "index")
    cluster.wait_for_snapshot(table)
    emulator.send_control("PUT", "requests")
    [head_url] = wait_until(lambda: emulator.list_requested_urls("/head"), "a head poll")

    def is_version_pending():
        head = requests.get(head_url.replace("s3:/", emulator.url), timeout=30).content
        # In MessagePack, 0x82 starts a map of two fields, and 0xC0 is null.
        assert b"pending\x82" in head or b"pending\xc0" in head
        return b"pending\x82" in head

    def append_until_pending():
        if is_version_pending():
            emulator.add_fault({"type": "disconnect"}, suffix="/head", method="PUT")
            if is_version_pending():
                return True
            emulator.clear_faults()
        table.append(rows.filter(pc.field("listener_id") != LISTENER_ID))

    unleased_seconds = get_unleased_seconds(node)
    wait_until(append_until_pending, "a pending version")
    return node, rows, unleased_seconds


def test_a_pending_version_is_not_served_before_its_activation(lake, emulator, start_cluster):
    """Without reads and writes of the head, nothing activates it, and the last lease ends."""
    node, *_ = start_with_pending_version(lake, emulator, start_cluster)
    emulator.add_fault({"type": "disconnect"}, suffix="/head", method="GET")

    def is_unconfirmed():
        response = node.send_get("/v1/indexes/history/rows", key=LISTENER_ID, timeout_ms=1_000)
        return response.json().get("error", {}).get("code") in ("version_unavailable", "not_ready")

    wait_until(is_unconfirmed, "a refusal for lack of a confirmed version")


def test_confirmed_version_does_not_wait_for_an_abandoned_speculation(
    lake, emulator, start_cluster
):
    node, rows, unleased_seconds = start_with_pending_version(lake, emulator, start_cluster)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 800}, suffix="/head", method="GET")
    wait_until(lambda: get_unleased_seconds(node) > unleased_seconds, "the end of the lease")
    # The earlier version starts the delta's download, during which the pending one is confirmed.
    for delay_ms in (1, 300):
        fault = {"type": "delay_reply", "delay_ms": delay_ms}
        emulator.add_fault(fault, suffix="/manifest", max_count=1)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 4_000}, suffix=".seg")
    answer = node.get_rows(LISTENER_ID, timeout_ms=25_000)
    assert_same_rows(answer["rows"], group_json_rows(rows)[LISTENER_ID])

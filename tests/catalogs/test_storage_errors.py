"""Rejected requests, silent connections, the open-file limit, and what a store may be sent."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import tomli_w
from harness.cluster import Node
from harness.erasure import verify_key
from harness.gateways import forward_request
from harness.lake import assert_table_is_served, generate_history
from harness.mock_server import MockServer
from harness.processes import BINARY, list_unexpected_errors, run_command, wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    compact_table,
    write_equality_deletes,
    write_file,
)

ROWS_PATH = "/v1/indexes/history/rows"
INCLUDED_COLUMNS = {"included_columns": ["track_id", "ms_played"], "max_included_percent": 1_000}


def wait_for_value_object(node, key):
    """Return the URL of the shard's object that has the included values of `key`."""

    def list_urls():
        reads = node.get_rows(key, explain="true")["explain"]["reads"]
        return [read["path"] for read in reads if "/shards/" in read["path"]]

    return wait_until(list_urls, "a value object")[0]


def write_files(table, file_count):
    """Each has one row of listener 0."""
    rows = add_field_ids(table, generate_history(1, row_count=1, listener_count=1))
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(lambda _: write_file(table, rows), range(file_count)))


def build_proxied_config(lake, store):
    return lake.build_config() | {"storage": lake.storage_config | {"endpoint": store.url}}


@pytest.mark.long
def test_rejected_file_neither_stops_indexing_nor_shows_the_response(
    emulator, lake, history_table, start_cluster, tmp_path
):
    [file] = write_files(history_table, 1)
    body = b"<Error><Code>KMS.DisabledException</Code><Token-0>session-token</Token-0></Error>"

    def reject_file(request):
        if f"s3:/{request.path}" == file.file_path:
            return 400, body, {}
        return forward_request(request, emulator.url)

    with MockServer(reject_file) as store:
        config = build_proxied_config(lake, store)
        config["indexes"][0]["trust_recorded_bounds"] = True
        cluster = start_cluster(config)
        [node] = cluster.nodes
        commit_files(history_table, [file])
        commit_files(history_table, [write_equality_deletes(history_table, [{"listener_id": 7}])])
        cluster.wait_for_snapshot(history_table)
        assert node.get_rows(7)["rows"] == []
        refusal = node.send_get("/v1/indexes/history/rows", key=0)
        assert (refusal.status_code, "status 400" in refusal.text) == (422, True)
        status = node.send_get("/v1/status").text
        node.stop()
    assert "session-token" not in refusal.text + status + node.read_log()
    manifests = list((tmp_path / "s3/index").rglob("versions/*"))
    assert manifests and not any(b"session-token" in path.read_bytes() for path in manifests)


def test_no_connection_is_used_after_another_has_stalled(emulator, lake, start_cluster):
    table, has_ended = lake.create_table(), threading.Event()
    connections, silent_connections, stalled_paths = set(), set(), []

    def forward_unless_silent(request):
        if request.path.startswith("/lake/"):
            connections.add(request)
        if request in silent_connections:
            stalled_paths.append(request.path)
            has_ended.wait()
        return forward_request(request, emulator.url)

    commit_files(table, write_files(table, 40))
    emulator.add_fault({"type": "delay_reply", "delay_ms": 300}, suffix=".parquet")
    with MockServer(forward_unless_silent) as store:
        cluster = start_cluster(build_proxied_config(lake, store))
        emulator.clear_faults()
        try:
            silent_connections.update(connections)
            wait_until(lambda: stalled_paths, "a stalled request")
            commit_files(table, write_files(table, 40))
            cluster.wait_for_snapshot(table)
        finally:
            has_ended.set()
    assert not [path for path in stalled_paths if path.endswith(".parquet")]


def test_connections_stay_within_the_open_file_limit(emulator, lake, start_cluster):
    table = lake.create_table()
    commit_files(table, write_files(table, 600))
    cluster = start_cluster(lake.build_config() | {"latency_target": "1s"}, node_count=0)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 50}, suffix=".parquet")
    arguments = ["serve", "--config", cluster.config_path, "--data-dir", cluster.directory / "node"]
    program = ("prlimit", "--nofile=384:384", BINARY)
    cluster.nodes.append(Node(arguments, cluster.directory / "node.log", program=program))
    [node] = cluster.nodes
    cluster.wait_until_ready()
    wait_until(lambda: node.send_get("/v1/indexes/history/rows", key=0).ok, "an answer")
    assert len(os.listdir(f"/proc/{node.process.pid}/fd")) < 256
    assert "Too many open files" not in node.read_log()


def test_only_staged_files_of_nodes_are_deleted(local_lake, start_cluster, tmp_path):
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster = start_cluster(local_lake.build_config() | {"purge_deadline": "8s"})
    directory = tmp_path / "index/store/indexes"
    user_paths = [directory / name for name in ("report#1", "history/report#1", "a/b/head#1")]
    for staged_name in ("history/head#1", "history/head.commit#2", "history/.tmpAb12cD#0"):
        staged_path = directory / staged_name
        for path in [*user_paths, staged_path]:
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("w") as file:
                os.utime(file.fileno(), (0, 0))
        wait_until(lambda path=staged_path: not path.exists(), f"the deletion of {staged_name}")
        assert all(path.exists() for path in user_paths)
    assert_table_is_served(cluster.nodes, table)


@pytest.mark.parametrize(
    ("index_store", "variable"),
    [
        ("abfss://index@account.dfs.core.windows.net/store", "AZURE_CLIENT_ID"),
        ("s3://index/store", "AWS_WEB_IDENTITY_TOKEN_FILE"),
    ],
)
def test_machine_identity_is_not_requested_for_another_endpoint(
    local_lake, tmp_path, monkeypatch, index_store, variable
):
    local_lake.create_table()
    identity_requests, authorizations = [], []

    def record_authorization(request):
        authorizations.append(request.headers["Authorization"])
        return 403, b"", {}

    with (
        MockServer(lambda request: identity_requests.append(request) or (403, b"", {})) as identity,
        MockServer(record_authorization) as store,
    ):
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.delenv(name)
        for name in ("IDENTITY_ENDPOINT", "AZURE_MSI_ENDPOINT", "AWS_METADATA_ENDPOINT"):
            monkeypatch.setenv(name, identity.url)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "absent"))
        monkeypatch.setenv(variable, "dummy")
        storage = {"endpoint": store.url, "azure": {"endpoint": store.url}}
        config = local_lake.build_config() | {"index_store": index_store, "storage": storage}
        (tmp_path / "lakeseek.toml").write_text(tomli_w.dumps(config))
        run_command("check", "--config", tmp_path / "lakeseek.toml", check=False)
    assert (identity_requests, set(authorizations)) == ([], {None})


def test_file_that_one_indexer_may_not_read_is_indexed_by_another(
    emulator, lake, history_table, start_cluster
):
    denied_paths = []

    def deny_data_files(request):
        if request.path.endswith(".parquet"):
            denied_paths.append(request.path)
            return 403, b"", {}
        return forward_request(request, emulator.url)

    def has_denied_a_new_file():
        [file] = write_files(history_table, 1)
        commit_files(history_table, [file])
        cluster.wait_for_snapshot(history_table)
        assert cluster.nodes[0].get_index_status()["unreadable_files"] == []
        return file.file_path.removeprefix("s3:/") in denied_paths

    cluster = start_cluster(lake.build_config())
    with MockServer(deny_data_files) as store:
        cluster.write_config(build_proxied_config(lake, store))
        cluster.add_node("--roles", "index")
        wait_until(has_denied_a_new_file, "a batch on the denied indexer")


def test_gap_is_repaired_although_deletions_are_denied(
    emulator, lake, history_table, start_cluster, tmp_path
):
    cluster = start_cluster(lake.build_config(**INCLUDED_COLUMNS))
    cluster.expect_error("an index object is missing or corrupt")
    [node] = cluster.nodes
    url = wait_for_value_object(node, key=1)
    requests.delete(url.replace("s3:/", emulator.url), timeout=120).raise_for_status()
    emulator.add_fault({"type": "error", "status": 403}, method="DELETE", suffix="/damaged")

    def is_reported():
        node.send_get("/v1/indexes/history/rows", key=1, explain="true")
        return list((tmp_path / "s3/index").rglob("damaged"))

    wait_until(is_reported, "the damage report")
    node.stop()
    node.start()
    history_table.append(generate_history(2))
    cluster.wait_for_snapshot(history_table)
    wait_until(lambda: node.send_get("/v1/indexes/history/rows", key=1).ok, "the repair")


def test_values_that_one_node_receives_corrupted_are_kept(emulator, lake, start_cluster):
    table = lake.create_table()
    # With so few rows of a key, only its value block locates them.
    table.append(generate_history(1, row_count=1_500, listener_count=500))
    keys = sorted(set(table.scan().to_arrow()["listener_id"].to_pylist()))[:20]
    is_corrupting, rewritten_paths = threading.Event(), []

    def corrupt_values(request):
        status, body, headers = forward_request(request, emulator.url)
        if is_corrupting.is_set() and status == 206 and request.path.endswith(".values"):
            body = bytes(len(body))
        if (
            is_corrupting.is_set()
            and request.command == "PUT"
            and request.path.endswith("/manifest")
        ):
            rewritten_paths.append(request.path)
        return status, body, headers

    def has_replaced_a_shard():
        for key in keys:
            faulty_node.send_get("/v1/indexes/history/rows", key=key, explain="true")
        errors = "".join(list_unexpected_errors(faulty_node.read_log(), []))
        return any(path.removesuffix("manifest") in errors for path in rewritten_paths)

    config = lake.build_config(**INCLUDED_COLUMNS)
    cluster = start_cluster(config, node_count=0)
    cluster.expect_error("an index object is missing or corrupt")
    healthy_node = cluster.add_node("--roles", "serve")
    with MockServer(corrupt_values) as store:
        cluster.write_config(config | {"storage": {"endpoint": store.url}})
        faulty_node = cluster.add_node("--roles", "serve")
        indexer = cluster.add_node("--roles", "index")
        cluster.wait_until_ready()
        for node in (healthy_node, faulty_node):
            for key in keys:
                wait_for_value_object(node, key)
        indexer.stop()
        is_corrupting.set()
        wait_until(has_replaced_a_shard, "the faulty node's repair")
        faulty_node.stop()
    healthy_node.stop()
    # A new process has no earlier state of the shards.
    cluster.write_config(config)
    new_node = cluster.add_node("--roles", "serve")
    wait_until(new_node.is_ready, "readiness")
    assert_table_is_served([new_node], table, listener_count=500)


def test_missing_bucket_is_no_proof_that_a_file_is_deleted(emulator, lake, start_cluster):
    table = lake.create_table()
    table.append(generate_history(1))
    [old_path] = [task.file.file_path for task in table.scan().plan_files()]
    table.delete("listener_id = 7")

    def hide_bucket(request):
        if f"s3:/{request.path}" == old_path:
            return 404, b"<Error><Code>NoSuchBucket</Code></Error>", {"connection": "close"}
        return forward_request(request, emulator.url)

    with MockServer(hide_bucket) as store:
        report = verify_key(start_cluster(build_proxied_config(lake, store)), "7")
    assert report["table_result"] == "unknown" and "NoSuchBucket" in str(report)


def test_manifest_that_the_leader_receives_corrupted_causes_no_rebuild(
    emulator, lake, history_table, start_cluster
):
    is_corrupting, corrupted_paths = threading.Event(), []

    def corrupt_manifests(request):
        status, body, headers = forward_request(request, emulator.url)
        is_manifest = "/versions/" in request.path.partition("?")[0] and request.command != "PUT"
        if is_corrupting.is_set() and is_manifest and body and status == 200:
            corrupted_paths.append(request.path)
            body = body[:-1] + bytes([body[-1] ^ 1])
        return status, body, headers

    with MockServer(corrupt_manifests) as store:
        cluster = start_cluster(build_proxied_config(lake, store) | {"purge_deadline": "8s"})
        [node] = cluster.nodes
        is_corrupting.set()
        # A verification reads a manifest that looks corrupt five times.
        wait_until(
            lambda: len(corrupted_paths) > 15 or "rebuilding" in node.read_log(), "verifications"
        )
        is_corrupting.clear()
        history_table.append(generate_history(2))
        cluster.wait_for_snapshot(history_table)
        assert node.read_log().count("building the index") == 1


def create_moved_table(emulator, lake):
    """Only its earlier snapshots have files in the bucket `old`."""
    requests.put(f"{emulator.url}/old", timeout=120).raise_for_status()
    properties = {"write.data.path": "s3://old/data", "write.metadata.path": "s3://old/metadata"}
    table = lake.create_table(properties=properties)
    table.append(generate_history(1))
    table.delete("listener_id = 3")
    table.append(generate_history(2))
    table.transaction().remove_properties(*properties).commit_transaction()
    compact_table(table)
    return table


def test_history_in_a_deleted_bucket_does_not_block_indexing(emulator, lake, start_cluster):
    table = create_moved_table(emulator, lake)

    def hide_bucket(request):
        if request.path.startswith("/old/"):
            return 404, b"<Error><Code>NoSuchBucket</Code></Error>", {"connection": "close"}
        return forward_request(request, emulator.url)

    with MockServer(hide_bucket) as store:
        cluster = start_cluster(build_proxied_config(lake, store))
        table.delete("listener_id = 7")
        cluster.wait_for_snapshot(table)
        assert cluster.nodes[0].get_rows(7)["rows"] == []


def test_denied_history_does_not_block_indexing(emulator, lake, start_cluster):
    table = create_moved_table(emulator, lake)
    emulator.add_fault({"type": "error", "status": 403}, prefix="old/")
    cluster = start_cluster(lake.build_config(), node_count=0)
    node = cluster.add_node()
    wait_until(node.is_ready, "the end of the retries")
    table.delete("listener_id = 7")
    cluster.wait_for_snapshot(table)
    assert node.get_rows(7)["rows"] == []


def test_lookups_follow_a_temporary_redirect(emulator, lake, history_table, start_cluster):
    def redirect_reads(request):
        if request.command == "GET" and request.path.endswith(".parquet"):
            return 307, b"", {"location": emulator.url + request.path}
        return forward_request(request, emulator.url)

    with MockServer(redirect_reads) as gateway:
        config = lake.build_config() | {"storage": lake.storage_config | {"endpoint": gateway.url}}
        assert_table_is_served(start_cluster(config).nodes, history_table)


def test_lookups_resume_soon_after_a_503_with_retry_after(
    lake, history_table, emulator, start_cluster
):
    is_failing, has_failed = threading.Event(), threading.Event()

    def fail_data_reads(request):
        if is_failing.is_set() and request.path.endswith(".parquet"):
            has_failed.set()
            return 503, b"<Error><Code>SlowDown</Code></Error>", {"retry-after": "60"}
        return forward_request(request, emulator.url)

    with MockServer(fail_data_reads) as proxy:
        [node] = start_cluster(build_proxied_config(lake, proxy) | {"cache_size": "0B"}).nodes
        node.get_rows(7, timeout_ms=30_000)
        is_failing.set()
        while not has_failed.is_set():
            assert not node.send_get(ROWS_PATH, key=7, timeout_ms=3_000).ok
        is_failing.clear()
        response = node.send_get(ROWS_PATH, key=7, timeout_ms=8_000)
    assert response.ok, response.text

"""Catalog authentication, vended credentials, Glue, and S3 over TLS with temporary credentials."""

import gzip
import json
import os
import random
import signal
import ssl
import time
import tomllib
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w
import trustme
from harness.cluster import wait_until_blocked
from harness.gateways import (
    TEMPORARY_KEYS,
    CatalogGateway,
    FaultProxy,
    StoreGateway,
    forward_request,
    swap_member_ids,
)
from harness.lake import HISTORY_SCHEMA, Lake, assert_table_is_served, generate_history
from harness.misleading_tables import build_keyed_config
from harness.mock_server import MockServer
from harness.processes import FAKETIME_LIBRARY, get_startup_error, run_command, wait_until


@pytest.fixture
def rest_lake(tmp_path, emulator):
    return Lake(tmp_path, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})


@pytest.fixture
def gateway(emulator):
    with CatalogGateway(emulator) as server:
        yield server


def assert_commit_is_served(cluster, table, seed):
    table.append(generate_history(seed, row_count=200, listener_count=4))
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table, listener_count=4)


def wait_for_key_use(nodes, store, key_id):
    """Wait until each node's lookups use `key_id`. No lookup may fail in the meantime."""
    for node in nodes:
        store.last_data_key_id = None
        wait_until(
            lambda node=node: node.get_rows(1, explain="true") and store.last_data_key_id == key_id,
            f"a read with {key_id}",
        )


@pytest.mark.parametrize("requires_signature", [False, True])
def test_rest_catalog_authentication(start_cluster, rest_lake, gateway, requires_signature):
    table = rest_lake.create_table("play history")
    gateway.requires_signature = requires_signature
    signing = (
        {"signing_name": "s3tables", "signing_region": "eu-north-1"} if requires_signature else {}
    )
    catalog = gateway.build_config(warehouse="arn:aws:s3tables:eu-north-1:1:bucket/a b", **signing)
    config = rest_lake.build_config(table="ravel.play history") | {"catalogs": {"lake": catalog}}
    cluster = start_cluster(config)
    gateway.access_token = "access-token-1"
    assert_commit_is_served(cluster, table, seed=1)


def test_catalog_requests_are_signed_with_the_time_of_the_catalog(
    start_cluster, rest_lake, gateway
):
    def check_signing_time(request):
        if request.path.endswith("/oauth/tokens"):
            return gateway.authorize_request(request)
        now = datetime.now(UTC) + offset
        skew = datetime.fromisoformat(request.headers["X-Amz-Date"]) - now
        if abs(skew) < timedelta(minutes=5):
            return gateway.authorize_request(request)
        message = "Signature expired" if skew < timedelta() else "Signature not yet current"
        return 403, {"message": message}, {"date": format_datetime(now, usegmt=True)}

    table, offset = rest_lake.create_table("play history"), timedelta(minutes=7)
    gateway.requires_signature, gateway.handle_mock_request = True, check_signing_time
    catalog = gateway.build_config(
        warehouse="bucket/a b", signing_name="s3tables", signing_region="eu-north-1"
    )
    config = rest_lake.build_config(table="ravel.play history") | {"catalogs": {"lake": catalog}}
    cluster = start_cluster(config)
    offset = -offset
    assert_commit_is_served(cluster, table, seed=1)


def test_query_of_an_unreachable_token_endpoint_is_not_shown(tmp_path, rest_lake, gateway):
    # The gateway does not speak TLS.
    url = gateway.url.replace("http:", "https:") + "/token"
    catalog = gateway.build_config(oauth2_server_uri=f"{url}?code=hidden&auth=hidden")
    config = rest_lake.build_config() | {"catalogs": {"lake": catalog}}
    (tmp_path / "lakeseek.toml").write_text(tomli_w.dumps(config))
    result = run_command("check", "--config", tmp_path / "lakeseek.toml", check=False)
    assert url in result.stdout and "hidden" not in result.stdout + result.stderr


def test_rest_catalog_misconfiguration_is_named(tmp_path, rest_lake, gateway):
    rest_lake.create_table()
    cases = [
        ({"credential": "lakeseek:wrong-secret"}, "OAuth2 endpoint returned status 401"),
        ({"vended_credentials": True}, "vended no credentials"),
        ({"credential_env": "HOME"}, "either credential or credential_env"),
    ]
    for settings, expected in cases:
        config = rest_lake.build_config() | {"catalogs": {"lake": gateway.build_config(**settings)}}
        error = get_startup_error(tmp_path, config)
        assert expected in error and "secret" not in error


@pytest.mark.parametrize("vending_field", ["config", "storage-credentials"])
def test_every_node_refreshes_vended_credentials(
    start_cluster, emulator, rest_lake, gateway, vending_field
):
    table = rest_lake.create_table()
    with StoreGateway(emulator, "/lake/history/") as store:
        gateway.vending_field, gateway.vended_endpoint = vending_field, store.url
        config = rest_lake.build_config() | {
            "index_store": "s3://lake/history-index",
            "catalogs": {"lake": gateway.build_config(vended_credentials=True)},
        }
        if vending_field == "storage-credentials":
            config["storage"] = {"endpoint": store.url}
        cluster = start_cluster(config, node_count=2, wait=False)
        server = cluster.add_node("--roles", "serve", environment={"RUST_LOG": "debug"})
        cluster.wait_until_ready()
        assert_commit_is_served(cluster, table, seed=1)

        gateway.vended_key_id = "TEMPORARY1"
        wait_for_key_use(cluster.nodes, store, "TEMPORARY1")
        store.valid_key_ids = {"TEMPORARY1"}
        assert_commit_is_served(cluster, table, seed=2)

        gateway.is_available = False
        failing = 'lakeseek_vended_credentials_failing{table="ravel.history"} 1'
        wait_until(lambda: failing in server.send_get("/metrics").text, "a failed refresh")
        assert server.get_rows(1, explain="true")["rows"]
        server.stop()
        server.start()
        assert "vend credentials" in server.send_get("/ready").text
        gateway.is_available = True
        cluster.wait_until_ready()
        wait_for_key_use([server], store, "TEMPORARY1")
        for secret in ("temporary-secret", "session-TEMPORARY", "client-secret", "access-token"):
            assert secret not in server.read_log()


@pytest.fixture
def vending(emulator, rest_lake, gateway):
    """The store requires vended keys for its bucket `lake`, and `proxy` is the catalog."""
    with StoreGateway(emulator, "/lake/") as store, FaultProxy(gateway.url) as proxy:
        gateway.vending_field, gateway.vended_endpoint = "config", store.url
        catalog = gateway.build_config(uri=f"{proxy.url}/_catalog", vended_credentials=True)
        config = rest_lake.build_config() | {"catalogs": {"lake": catalog}}
        config["storage"] = {"endpoint": store.url}
        yield SimpleNamespace(store=store, proxy=proxy, config=config)


def test_denied_vending_is_a_denial(start_cluster, rest_lake, vending):
    table = rest_lake.create_table()
    cluster = start_cluster(vending.config)
    vending.proxy.intercept_request = lambda request: (
        request.headers["X-Iceberg-Access-Delegation"] and (403, {}, {})
    )
    wait_until_blocked(cluster.nodes[0], "access_denied")
    vending.proxy.intercept_request = lambda _: None
    assert_commit_is_served(cluster, table, seed=1)


def test_vended_credentials_follow_a_reload(start_cluster, rest_lake, gateway, vending):
    table = rest_lake.create_table()
    cluster = start_cluster(vending.config)
    assert_commit_is_served(cluster, table, seed=1)
    [node], catalog = cluster.nodes, vending.config["catalogs"]["lake"]

    def reload_config(reload_count):
        cluster.write_config(vending.config)
        node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: node.read_log().count("reloaded the conf") == reload_count, "a reload")

    catalog["credential"] = gateway.CREDENTIAL = "lakeseek:rotated"
    reload_config(1)
    gateway.access_token, gateway.vended_key_id = "access-token-1", "TEMPORARY1"
    wait_for_key_use([node], vending.store, "TEMPORARY1")

    catalog["vended_credentials"], vending.store.protected_prefix = False, "/none/"
    reload_config(2)
    wait_until(lambda: node.send_get("/v1/indexes/history/rows", key=2).ok, "the node's own keys")


@pytest.mark.parametrize("origin", ["write.data.path", "storage-credentials"])
def test_new_directory_is_read_with_vended_credentials_at_once(
    start_cluster, rest_lake, gateway, vending, origin
):
    table, gateway.vended_lifetime_ms = rest_lake.create_table(), 3_600_000
    cluster = start_cluster(vending.config)
    server = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    if origin == "write.data.path":
        table.transaction().set_properties({origin: "s3://lake/imports"}).commit_transaction()
    else:
        add_reply_members(
            vending.proxy, "metadata", {origin: [{"prefix": "s3://lake/imports", "config": {}}]}
        )
        # Only this writer sees the property.
        table.metadata.properties["write.data.path"] = "s3://lake/imports"
    table.append(generate_history(1, row_count=200, listener_count=4))
    assert all("/imports/" in task.file.file_path for task in table.scan().plan_files())
    cluster.wait_for_snapshot(table)
    assert_table_is_served([server], table, listener_count=4)


def test_vended_keys_go_to_the_endpoint_of_the_catalog_configuration(
    start_cluster, emulator, rest_lake, gateway, vending
):
    table, gateway.vended_endpoint = rest_lake.create_table(), None
    add_reply_members(vending.proxy, "overrides", {"overrides": {"s3.endpoint": vending.store.url}})
    cluster = start_cluster(vending.config | {"storage": {"endpoint": emulator.url}})
    assert_commit_is_served(cluster, table, seed=1)
    wait_for_key_use(cluster.nodes, vending.store, "TEMPORARY0")


def test_cross_region_access_signs_for_the_region_of_the_bucket(
    start_cluster, rest_lake, gateway, vending
):
    def redirect_other_regions(request):
        signature = request.headers.get("Authorization", "")
        if request.path.startswith("/lake") and "/eu-north-1/" not in signature:
            return 301, b"", {"x-amz-bucket-region": "eu-north-1"}
        return vending.store.authorize_request(request)

    table, gateway.vended_endpoint = rest_lake.create_table(), None
    setting = {"s3.cross-region-access-enabled": "true"}
    add_reply_members(vending.proxy, "overrides", {"overrides": setting})
    with MockServer(redirect_other_regions) as store:
        cluster = start_cluster(vending.config | {"storage": {"endpoint": store.url}})
        assert_commit_is_served(cluster, table, seed=1)


def test_vended_entry_without_s3_keys_hides_no_other(start_cluster, rest_lake, gateway, vending):
    def add_hadoop_entry(reply):
        entry = {"prefix": table.location(), "config": {"fs.s3a.access.key": "other"}}
        reply.get("storage-credentials", []).append(entry)

    table, gateway.vending_field = rest_lake.create_table(), "storage-credentials"
    vending.proxy.edit_reply = add_hadoop_entry
    assert_commit_is_served(start_cluster(vending.config), table, seed=1)


def test_vending_needs_no_snapshots_parameter(start_cluster, rest_lake, vending):
    table = rest_lake.create_table()
    vending.proxy.intercept_request = lambda request: "snapshots=" in request.path and (400, {}, {})
    assert_commit_is_served(start_cluster(vending.config), table, seed=1)


def test_store_over_tls_with_rotating_credentials(
    start_cluster, emulator, lake, tmp_path, monkeypatch
):
    table = lake.create_table()
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    (tmp_path / "identity").write_text("web-identity")
    key_id = "TEMPORARY0"

    def assume_role(_request):
        # Credentials are replaced five minutes before they expire.
        expiry = datetime.now(UTC) + timedelta(minutes=5, seconds=2)
        fields = {
            "AccessKeyId": key_id,
            "SecretAccessKey": TEMPORARY_KEYS[key_id],
            "SessionToken": f"session-{key_id}",
            "Expiration": expiry.isoformat(),
        }
        body = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
        for tag in (
            "Credentials",
            "AssumeRoleWithWebIdentityResult",
            "AssumeRoleWithWebIdentityResponse",
        ):
            body = f"<{tag}>{body}</{tag}>"
        return 200, body.encode(), {}

    with StoreGateway(emulator, "/", context) as store, MockServer(assume_role, context) as sts:
        monkeypatch.delenv("AWS_ACCESS_KEY_ID")
        monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
        monkeypatch.setenv("AWS_ENDPOINT_URL_STS", sts.url)
        monkeypatch.setenv("AWS_ROLE_ARN", "arn:aws:iam::123456789012:role/lakeseek")
        monkeypatch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", str(tmp_path / "identity"))
        cluster = start_cluster(lake.build_config() | {"storage": {"endpoint": store.url}}, 0)
        cluster.add_node(environment={"SSL_CERT_FILE": str(tmp_path / "ca.pem")})
        assert_commit_is_served(cluster, table, seed=1)
        key_id = "TEMPORARY1"
        wait_for_key_use(cluster.nodes, store, key_id)
        store.valid_key_ids = {key_id}
        assert_commit_is_served(cluster, table, seed=2)


def test_glue_table_is_served_and_committed_to(start_cluster, lake, glue, tmp_path):
    glue.catalog.create_namespace("ravel")
    properties = {"Description": "Plays"}
    table = glue.catalog.create_table(
        "ravel.history", HISTORY_SCHEMA, "s3://lake/history", properties=properties
    )
    cluster = start_cluster(glue.build_config(lake))
    assert_commit_is_served(cluster, table, seed=1)

    pq.write_table(generate_history(2, row_count=30), tmp_path / "input.parquet")
    glue.before_update.append(lambda: table.refresh().append(generate_history(3, row_count=4)))
    options = ["--config", cluster.config_path, "--force"]
    run_command("write", "history", tmp_path / "input.parquet", *options)
    assert glue.conflict_count == 1
    assert table.refresh().scan().to_arrow().num_rows == 234
    assert glue.get_table()["Description"] == "Plays"
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)


def test_glue_table_is_created_and_errors_are_named(start_cluster, lake, glue, tmp_path):
    assert "ravel.history does not exist" in get_startup_error(tmp_path, glue.build_config(lake))
    config_path = start_cluster(glue.build_config(lake), node_count=0).config_path
    pq.write_table(generate_history(1, row_count=30), tmp_path / "input.parquet")
    options = ["--config", config_path, "--create", "s3://lake/history"]
    run_command("write", "history", tmp_path / "input.parquet", *options)
    assert glue.catalog.load_table("ravel.history").scan().to_arrow().num_rows == 30
    columns = glue.get_table()["StorageDescriptor"]["Columns"]
    assert [column["Type"] for column in columns] == ["bigint", "timestamp", "string", "int"]

    glue.client.create_table(DatabaseName="ravel", TableInput={"Name": "hive"})
    error = get_startup_error(tmp_path, glue.build_config(lake, table="ravel.hive"))
    assert "not an Iceberg table" in error


@pytest.fixture
def proxy(emulator):
    with FaultProxy(emulator.url) as server:
        yield server


def build_proxied_config(lake, proxy):
    return lake.build_config() | {
        "catalogs": {"lake": {"type": "rest", "uri": f"{proxy.url}/_catalog"}}
    }


def add_reply_members(proxy, required_member, members):
    """Add `members` to the replies that have `required_member`."""
    proxy.edit_reply = lambda reply: reply.update(members) if required_member in reply else None


def test_metadata_file_replaces_a_reply_with_other_field_ids(start_cluster, rest_lake, proxy):
    rows = pa.table({"id": [1], "device": [{"kind": "phone", "name": "work"}]})
    table = rest_lake.create_table(schema=rows.schema)
    table.append(rows)
    proxy.edit_reply = swap_member_ids
    indexes = build_keyed_config(rest_lake, "history")["indexes"]
    cluster = start_cluster(build_proxied_config(rest_lake, proxy) | {"indexes": indexes})
    table.append(rows)
    cluster.wait_for_snapshot(table)
    devices = [row["device"] for row in cluster.nodes[0].get_rows(1)["rows"]]
    assert devices == 2 * rows["device"].to_pylist()

    location = table.metadata_location
    command = ["optimize", "--config", cluster.config_path, "--rewrite-all", "--force"]
    assert "has other field ids" in run_command(*command, check=False).stderr
    assert table.refresh().metadata_location == location


def test_commit_uses_and_renews_the_token_of_its_table(tmp_path, rest_lake, proxy):
    table = rest_lake.create_table()
    add_reply_members(proxy, "metadata", {"config": {"token": "expired"}})
    commit_tokens, load_tokens = [], set()

    def check_token(request):
        if request.command == "GET":
            return load_tokens.update(request.headers.get_all("Authorization"))
        commit_tokens.extend(request.headers.get_all("Authorization"))
        add_reply_members(proxy, "metadata", {"config": {"token": "renewed"}})
        return None if commit_tokens[-1] == "Bearer renewed" else (419, {}, {})

    proxy.intercept_request = check_token
    config = build_proxied_config(rest_lake, proxy)
    config["catalogs"]["lake"]["token"] = "catalog-token"
    config_path = tmp_path / "lakeseek.toml"
    config_path.write_text(tomli_w.dumps(config))
    pq.write_table(generate_history(1, row_count=30), tmp_path / "input.parquet")
    run_command("write", "history", tmp_path / "input.parquet", "--config", config_path)
    assert commit_tokens == ["Bearer expired", "Bearer renewed"]
    assert load_tokens == {"Bearer catalog-token"}
    assert table.refresh().scan().to_arrow().num_rows == 30


def assert_lookups_are_forbidden(node):
    for operation in ("rows", "summary"):
        response = node.send_get(f"/v1/indexes/history/{operation}", key=1)
        assert (response.status_code, "restricts reads" in response.text) == (403, True)


ROW_FILTER = {"required-row-filter": {"type": "eq", "term": "listener_id", "value": 2}}
COLUMN_MASK = {"required-column-projections": [{"field-id": 3, "action": "show-last-4"}]}
SERVER_PLANNING = {"scan-planning-mode": "server"}


@pytest.mark.parametrize(
    ("required_member", "members"),
    [
        ("metadata", {"read-restrictions": ROW_FILTER}),
        ("metadata", {"read-restrictions": COLUMN_MASK}),
        ("metadata", {"read-restrictions": {"required-future-feature": [1]}}),
        ("metadata", {"config": SERVER_PLANNING}),
        ("defaults", {"defaults": SERVER_PLANNING}),
        ("overrides", {"overrides": SERVER_PLANNING}),
    ],
)
def test_restricted_table_is_refused(tmp_path, rest_lake, proxy, required_member, members):
    rest_lake.create_table()
    add_reply_members(proxy, required_member, members)
    assert "restricts reads" in get_startup_error(tmp_path, build_proxied_config(rest_lake, proxy))


def test_restriction_that_appears_refuses_lookups_until_it_ends(start_cluster, rest_lake, proxy):
    table = rest_lake.create_table()
    no_restriction = {"required-row-filter": True, "required-column-projections": []}
    add_reply_members(proxy, "metadata", {"read-restrictions": no_restriction})
    cluster = start_cluster(build_proxied_config(rest_lake, proxy), node_count=2)
    assert_commit_is_served(cluster, table, seed=1)

    # The table and its ETag do not change.
    add_reply_members(proxy, "metadata", {"read-restrictions": COLUMN_MASK})
    for node in cluster.nodes:
        wait_until_blocked(node, "read_restricted")
        assert_lookups_are_forbidden(node)

    failed_requests = []
    proxy.intercept_request = lambda request: failed_requests.append(request) or (503, b"", {})
    leader_id = cluster.nodes[0].get_json("/v1/status")["leader_id"]
    leader, follower = sorted(
        cluster.nodes, key=lambda node: node.get_json("/v1/status")["node_id"] != leader_id
    )
    leader.stop(signal.SIGTERM)
    failed_requests.clear()
    wait_until(lambda: len(failed_requests) >= 10, "failed polls of the new leader")
    assert_lookups_are_forbidden(follower)

    proxy.intercept_request, proxy.edit_reply = lambda _: None, lambda _: None
    wait_until(lambda: follower.get_index_status()["blocked"] is None, "the restriction's end")
    assert_table_is_served([follower], table, listener_count=4)


def test_denied_identity_is_stale_at_once_and_refused_after_an_hour(
    start_cluster, rest_lake, proxy, tmp_path
):
    if not FAKETIME_LIBRARY:
        pytest.skip("libfaketime is not installed")
    clock_path = tmp_path / "clock"
    clock_path.write_text("+0")
    environment = {"LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME_TIMESTAMP_FILE": str(clock_path)}
    environment |= {"DONT_FAKE_MONOTONIC": "1", "FAKETIME_CACHE_DURATION": "1"}
    table = rest_lake.create_table()
    cluster = start_cluster(build_proxied_config(rest_lake, proxy), node_count=0)
    leader = cluster.add_node(environment=environment)
    assert_commit_is_served(cluster, table, seed=1)

    proxy.intercept_request = lambda _: (403, b"", {})
    wait_until_blocked(leader, "access_denied")
    clock_path.write_text("+50m")
    successor = cluster.add_node(environment=environment)
    cluster.wait_until_ready()
    leader.stop(signal.SIGTERM)
    wait_until(lambda: "indexing is blocked" in successor.read_log(), "the new leader's denial")
    assert successor.get_rows(1)["stale_reason"] == "access_denied"
    clock_path.write_text("+61m")
    wait_until_blocked(successor, "access_revoked")
    response = successor.send_get("/v1/indexes/history/rows", key=1)
    assert (response.status_code, "for over an hour" in response.text) == (403, True)

    proxy.intercept_request = lambda _: None
    wait_until(lambda: successor.get_index_status()["blocked"] is None, "the denial's end")
    assert_table_is_served([successor], table, listener_count=4)


def test_lake_formation_table_needs_an_explicit_setting(start_cluster, lake, glue, tmp_path):
    glue.catalog.create_namespace("ravel")
    table = glue.catalog.create_table("ravel.history", HISTORY_SCHEMA, "s3://lake/history")
    with FaultProxy(glue.url) as proxy:
        proxy.edit_reply = lambda reply: reply["Table"].update(IsRegisteredWithLakeFormation=True)
        config = glue.build_config(lake)
        config["catalogs"]["lake"]["endpoint"] = proxy.url
        assert "bypass_lake_formation" in get_startup_error(tmp_path, config)
        config["catalogs"]["lake"]["bypass_lake_formation"] = True
        assert_commit_is_served(start_cluster(config), table, seed=1)


def test_compressed_replies_in_varying_order_are_served(start_cluster, rest_lake, proxy):
    table = rest_lake.create_table()
    for seed in range(6):
        table.append(generate_history(seed, row_count=5, listener_count=4))

    def shuffle_and_compress(request):
        assert request.headers["Accept-Encoding"] == "gzip"
        status, body, _ = forward_request(request, proxy.upstream_url, ["if-none-match"])
        reply = json.loads(body)
        random.shuffle(reply.get("metadata", {}).get("snapshots", []))
        return status, gzip.compress(json.dumps(reply).encode()), {"content-encoding": "gzip"}

    proxy.intercept_request = shuffle_and_compress
    assert_commit_is_served(start_cluster(build_proxied_config(rest_lake, proxy)), table, seed=9)


def test_no_request_follows_a_retry_after(start_cluster, rest_lake, proxy):
    rest_lake.create_table()
    node = start_cluster(build_proxied_config(rest_lake, proxy)).nodes[0]
    paths = []
    proxy.intercept_request = lambda request: (
        paths.append(request.path) or (429, b"", {"retry-after": "120"})
    )
    # The index is reported as blocked after three failed polls.
    wait_until_blocked(node, "catalog_unavailable")
    assert "Retry-After" in node.get_index_status()["blocked"]["message"]
    assert len(paths) <= 2, "one request, or the two reads of the server's configuration"


def test_leadership_checks_honor_a_retry_after(start_cluster, rest_lake, proxy):
    rest_lake.create_table()
    node = start_cluster(build_proxied_config(rest_lake, proxy), node_count=2).nodes[0]
    paths = []
    proxy.intercept_request = lambda request: (
        paths.append(request.path) or (429, b"", {"retry-after": "120"})
    )
    wait_until(lambda: node.get_rows(1)["lag_ms"] > 15_000, "several leadership checks")
    assert len(paths) <= 4, "for each node, at most the two reads of the server's configuration"


def test_table_is_created_without_the_right_to_create_namespaces(
    start_cluster, rest_lake, proxy, tmp_path
):
    proxy.intercept_request = lambda request: (
        (403, {"error": {"message": "no CREATE_NAMESPACE"}}, {})
        if request.path.endswith("/namespaces")
        else None
    )
    pq.write_table(generate_history(1, row_count=30), tmp_path / "input.parquet")
    config = build_proxied_config(rest_lake, proxy)
    cluster = start_cluster(config, node_count=0)
    arguments = ["history", tmp_path / "input.parquet", "--config", cluster.config_path]
    run_command("write", *arguments, "--create", "s3://lake/history")
    assert rest_lake.catalog.load_table("ravel.history").scan().to_arrow().num_rows == 30

    config["indexes"][0]["table"] = "absent.history"
    cluster.write_config(config)
    result = run_command("write", *arguments, "--create", "s3://lake/other", check=False)
    assert "no CREATE_NAMESPACE" in result.stderr


def copy_metadata_file(table, location):
    with table.io.new_input(table.refresh().metadata_location).open() as source:
        content = source.read()
    with table.io.new_output(location).create(overwrite=True) as destination:
        destination.write(content)


@pytest.mark.parametrize("kind", ["sql", "rest", "glue"])
def test_rewritten_metadata_file_is_followed(start_cluster, lake, rest_lake, glue, kind):
    table = lake.create_table()
    table.append(generate_history(1))
    location = "s3://lake/history/metadata/v2.metadata.json"
    copy_metadata_file(table, location)
    catalog = {"sql": lake, "rest": rest_lake, "glue": glue}[kind].catalog
    catalog.create_namespace_if_not_exists("ravel")
    catalog.register_table("ravel.copy", location)
    config = (rest_lake if kind == "rest" else lake).build_config(table="ravel.copy")
    cluster = start_cluster(
        glue.build_config(lake, table="ravel.copy") if kind == "glue" else config
    )

    table.delete("listener_id = 3")
    copy_metadata_file(table, location)
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)


def test_hadoop_table_is_followed_beyond_its_hint(start_cluster, local_lake, tmp_path):
    table = local_lake.create_table()
    table.append(generate_history(1))
    copy_metadata_file(table, f"{table.location()}/metadata/v1.metadata.json")
    (tmp_path / "lake/history/metadata/version-hint.text").write_text("1")
    config_path = tmp_path / "hadoop.toml"
    run_command(
        *("init", "--metadata-location", table.location(), "--key-column", "listener_id"),
        *("--index-store", tmp_path / "index", "--output", config_path),
    )
    cluster = start_cluster(tomllib.loads(config_path.read_text()))

    table.append(generate_history(2))
    copy_metadata_file(table, f"{table.location()}/metadata/v2.metadata.json")
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)


def test_hadoop_version_after_a_gap_is_in_every_fresher_answer(start_cluster, lake, history_table):
    copy_metadata_file(history_table, "s3://lake/history/metadata/v9.metadata.json")
    index = {
        "name": "history",
        "key_column": "listener_id",
        "metadata_location": "s3://lake/history",
    }
    [node] = start_cluster(lake.build_config() | {"indexes": [index]}).nodes
    history_table.delete("listener_id = 3")
    copy_metadata_file(history_table, "s3://lake/history/metadata/v11.metadata.json")
    commit_time = time.monotonic()

    def get_fresh_answer():
        age_ms = (time.monotonic() - commit_time) * 1000
        return (answer := node.get_rows(3))["lag_ms"] < age_ms - 100 and answer

    assert wait_until(get_fresh_answer, "an answer that is fresher than the commit")["rows"] == []


def test_catalog_connections_do_not_use_http_2(start_cluster, rest_lake, emulator, tmp_path):
    """The timeout of an HTTP/2 request would leave its connection in use."""
    table = rest_lake.create_table()
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_alpn_protocols(["h2", "http/1.1"])
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    with MockServer(lambda request: forward_request(request, emulator.url), context) as server:
        cluster = start_cluster(build_proxied_config(rest_lake, server), node_count=0)
        cluster.add_node(environment={"SSL_CERT_FILE": str(tmp_path / "ca.pem")})
        assert_commit_is_served(cluster, table, seed=1)


@pytest.mark.parametrize("is_other_server", [False, True])
def test_token_request_has_the_headers_only_on_the_server_of_the_catalog(
    start_cluster, rest_lake, gateway, is_other_server
):
    rest_lake.create_table()
    realms = set()
    with FaultProxy(gateway.url) as proxy:
        proxy.intercept_request = lambda request: (
            request.path.endswith("/tokens") and realms.add(request.headers["Polaris-Realm"])
        )
        catalog = gateway.build_config(headers={"Polaris-Realm": "ravel"})
        if is_other_server:
            catalog["oauth2_server_uri"] = f"{proxy.url}/oauth/tokens"
        else:
            catalog["uri"] = f"{proxy.url}/_catalog"
        cluster = start_cluster(rest_lake.build_config() | {"catalogs": {"lake": catalog}}, 0)
        run_command("check", "--config", cluster.config_path)
    assert realms == {None if is_other_server else "ravel"}


def test_indexes_share_their_sqlite_connections(local_lake, start_cluster, tmp_path):
    local_lake.create_table().append(generate_history(1, row_count=10))
    config = local_lake.build_config()
    config["indexes"] = [config["indexes"][0] | {"name": f"index-{n}"} for n in range(20)]
    descriptors = Path(f"/proc/{start_cluster(config).nodes[0].process.pid}/fd")

    def count_connections():
        paths = (os.path.realpath(descriptor) for descriptor in descriptors.iterdir())
        return sum(path == str(tmp_path / "catalog.db") for path in paths)

    wait_until(lambda: 1 <= count_connections() <= 16, "one pool of connections")

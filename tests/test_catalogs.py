"""Catalog authentication, vended credentials, Glue, and S3 over TLS with temporary credentials."""

import json
import ssl
import threading
from datetime import UTC, datetime, timedelta

import boto3
import pyarrow.parquet as pq
import pytest
import trustme
from harness.gateways import (
    TEMPORARY_KEYS,
    CatalogGateway,
    StoreGateway,
    forward_request,
    has_valid_signature,
)
from harness.lake import HISTORY_SCHEMA, Lake, assert_table_is_served, generate_history
from harness.mock_server import MockServer
from harness.processes import get_startup_error, run_command, wait_until
from moto.glue.models import glue_backends
from moto.server import ThreadedMotoServer
from pyiceberg.catalog import load_catalog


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


def test_rest_catalog_misconfiguration_is_named(tmp_path, rest_lake, gateway):
    rest_lake.create_table()
    cases = [
        ({"credential": "lakeseek:wrong-secret"}, "OAuth2 endpoint returned status 401"),
        ({"vended_credentials": True}, "vended no S3 credentials"),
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


class Glue(MockServer):
    """moto's Glue, behind the signature and `VersionId` checks that moto omits."""

    def __init__(self, moto_url, store_url):
        self.moto_url = moto_url
        self.client = boto3.client("glue", "us-east-1", endpoint_url=moto_url)
        properties = {
            "glue.endpoint": moto_url,
            "s3.endpoint": store_url,
            "client.region": "us-east-1",
        }
        self.catalog = load_catalog("glue", type="glue", **properties)
        self.before_update = []
        self.conflict_count = 0
        self.lock = threading.Lock()
        super().__init__(self.check_request)

    def check_request(self, request):
        if not has_valid_signature(request, "glue", "us-east-1"):
            return 400, {"__type": "InvalidSignatureException", "message": "no match"}, {}
        with self.lock:
            if request.headers["X-Amz-Target"] == "AWSGlue.UpdateTable":
                while self.before_update:
                    self.before_update.pop()()
                if json.loads(request.body)["VersionId"] != self.get_table()["VersionId"]:
                    self.conflict_count += 1
                    return 400, {"__type": "ConcurrentModificationException"}, {}
            return forward_request(request, self.moto_url)

    def get_table(self):
        return self.client.get_table(DatabaseName="ravel", Name="history")["Table"]

    def build_config(self, lake, **index_settings):
        catalogs = {"lake": {"type": "glue", "endpoint": self.url}}
        return lake.build_config(**index_settings) | {"catalogs": catalogs}


@pytest.fixture
def glue(emulator):
    moto = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    moto.start()
    with Glue(f"http://127.0.0.1:{moto.get_host_and_port()[1]}", emulator.url) as server:
        yield server
    moto.stop()
    glue_backends.reset()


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
    run_command("write", "history", tmp_path / "input.parquet", "--config", cluster.config_path)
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

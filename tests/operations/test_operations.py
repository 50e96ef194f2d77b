"""Metrics, alert rules, the dashboard, logs and graceful drain."""

import json
import re
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import trustme
import yaml
from harness.gateways import CatalogGateway
from harness.lake import Lake, generate_history
from harness.processes import REPOSITORY, wait_until

MONITORING_DIRECTORY = REPOSITORY / "deploy/monitoring"
RULES = yaml.safe_load((MONITORING_DIRECTORY / "alerts.yaml").read_text())["groups"][0]["rules"]
DASHBOARD = (MONITORING_DIRECTORY / "dashboard.json").read_text()
RUNBOOK_PATH = "docs/operating/runbook.md"
RUNBOOK = (REPOSITORY / RUNBOOK_PATH).read_text()
MANUAL = RUNBOOK + (REPOSITORY / "docs/operating/operations.md").read_text()


def get_samples(node):
    lines = node.send_get("/metrics").text.splitlines()
    pairs = [line.rsplit(" ", 1) for line in lines if not line.startswith("#")]
    return {series: float(value) for series, value in pairs}


def test_every_metric_in_rules_dashboard_and_manual_exists(start_cluster, emulator, tmp_path):
    lake = Lake(tmp_path, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})
    table = lake.create_table(properties={"history.expire.max-snapshot-age-ms": "7200000"})
    table.append(generate_history(1))
    authority, pem_path = trustme.CA(), str(tmp_path / "node.pem")
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
    with CatalogGateway(emulator) as gateway:
        gateway.vending_field = "config"
        join = {"name": "own", "column": "listener_id", "index": "history"}
        config = lake.build_config(joins=[join]) | {
            "catalogs": {"lake": gateway.build_config(vended_credentials=True)},
            "tls": {"certificate_file": pem_path, "private_key_file": pem_path},
        }
        cluster = start_cluster(config, wait=False)
        [node] = cluster.nodes
        node.ca_file = str(tmp_path / "ca.pem")
        cluster.wait_until_ready()
        emulator.add_fault({"type": "error", "status": 500}, suffix=".parquet", max_count=1)
        assert node.get_rows(7)["rows"]
        assert node.send_get("/missing").status_code == 404

        expected = set(re.findall(r"\b(?:lakeseek|process)_\w+", f"{RULES}{DASHBOARD}{MANUAL}"))
        expected = {name for name in expected if not name.startswith("lakeseek_optimize_")}
        assert len(expected) > 25
        retention = 'lakeseek_snapshot_retention_seconds{index="history"}'
        wait_until(lambda: get_samples(node).get(retention) == 7200, "the leader's report")
        for name in expected:
            wait_until(
                lambda name=name: name in {series.split("{")[0] for series in get_samples(node)},
                name,
            )

        blocked = 'lakeseek_index_blocked{index="history",reason="catalog_unavailable"}'
        stale = 'lakeseek_index_stale{index="history"}'
        gateway.is_available = False
        wait_until(lambda: get_samples(node).get(blocked) == 1, "a blocked index")
        assert get_samples(node)[stale] == 1
        gateway.is_available = True
        wait_until(lambda: get_samples(node)[stale] == 0, "a fresh index")
        assert blocked not in get_samples(node)


def test_every_alert_has_a_runbook_entry():
    assert [rule["alert"] for rule in RULES] == re.findall(r"^## (Lakeseek\w+)$", RUNBOOK, re.M)
    for rule in RULES:
        assert rule["annotations"]["runbook"] == f"{RUNBOOK_PATH}#{rule['alert'].lower()}"


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_prometheus_accepts_the_rules_and_dashboard_queries(tmp_path):
    panels = json.loads(DASHBOARD.replace("$__rate_interval", "5m"))["panels"]
    targets = [target for panel in panels for target in panel.get("targets", [])]
    rules = [
        {"record": f"query_{number}", "expr": target["expr"]}
        for number, target in enumerate(targets)
    ]
    (tmp_path / "queries.yaml").write_text(yaml.dump({"groups": [{"name": "a", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "queries.yaml"], check=True)
    subprocess.run(
        ["promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yaml"], check=True
    )


def test_refusal_is_logged_without_the_key_in_its_file_path(start_cluster, emulator, lake):
    table = lake.create_table()
    with table.update_spec() as update:
        update.add_identity("listener_id")
    table.append(generate_history(1))
    cluster = start_cluster(lake.build_config(), node_count=0)
    node = cluster.add_node("--log-format", "json")
    cluster.wait_until_ready()
    emulator.add_fault({"type": "error", "status": 403}, suffix=".parquet")
    response = node.send_get("/v1/indexes/history/rows", key=17, timeout_ms=60_000)
    events = [json.loads(line) for line in node.read_log().split("\n")[:-1]]
    [event] = [event for event in events if event["message"] == "refused a lookup"]
    assert (event["level"], event["index"], event["code"]) == (
        "WARN",
        "history",
        "storage_unavailable",
    )
    for text in (event["error"], response.text):
        assert "/listener_id=***/" in text and "=17" not in text


def test_drain_finishes_the_lookups_in_progress(start_cluster, emulator, lake):
    lake.create_table().append(generate_history(1))
    node, peer = start_cluster(lake.build_config() | {"drain_timeout": "2m"}, node_count=2).nodes
    expected = peer.get_rows(7)["rows"]
    wait_until(lambda: len(peer.get_json("/v1/status")["nodes"]) == 2, "both members")
    address = node.get_address()

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(address) == 0

    emulator.add_fault({"type": "hold_reply"}, suffix=".parquet")
    with ThreadPoolExecutor() as executor, socket.create_connection(address):
        lookup = executor.submit(node.get_rows, 7)
        wait_until(lambda: emulator.send_control("GET", "held")["count"], "a read in progress")
        node.process.send_signal(signal.SIGTERM)
        wait_until(lambda: not is_listening(), "the listener to close")
        assert node.process.poll() is None
        emulator.send_control("DELETE", "held")
        assert lookup.result()["rows"] == expected
        assert node.process.wait(timeout=100) == 0
    wait_until(lambda: len(peer.get_json("/v1/status")["nodes"]) == 1, "the departure")


def test_draining_node_is_not_ready_but_still_answers(start_cluster, lake):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config() | {"drain_delay": "10m"}).nodes
    node.process.send_signal(signal.SIGTERM)
    wait_until(lambda: "shutting down" in node.send_get("/ready").text, "the drain")
    assert node.get_rows(7)["rows"]
    assert node.send_get("/health").headers["Connection"] == "close"


def test_request_id_is_in_responses_refusals_and_the_log(start_cluster, emulator, lake):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    path, trace_id = "/v1/indexes/history/rows", "0af7651916cd43dd8448eb211c80319c"
    invalid_parents = ["", f"00-{'0' * 32}-b7ad6b7169203331-01", "00-<script>-b7ad6b7169203331-01"]
    responses = [node.send_get(path, {"traceparent": parent}, key=7) for parent in invalid_parents]
    ids = {response.headers["lakeseek-request-id"] for response in responses}
    assert len(ids) == 3 and all(len(text) == 32 and int(text, 16) for text in ids)
    emulator.add_fault({"type": "error", "status": 500}, suffix=".parquet")
    headers = {"traceparent": f"00-{trace_id}-b7ad6b7169203331-01"}
    response = node.send_get(path, headers, key=8, timeout_ms=500)
    assert response.status_code == 503
    assert response.json()["error"]["request_id"] == trace_id
    assert response.headers["lakeseek-request-id"] == trace_id
    assert f"request_id={trace_id}" in node.read_log()

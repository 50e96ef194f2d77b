"""An emulator, nodes behind proxies, and the recording workload, all on this machine."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import requests
import tomli_w
from harness.cluster import Node
from harness.emulator import Emulator
from harness.lake import HISTORY_INDEX
from harness.processes import (
    BINARY,
    REPOSITORY,
    list_unexpected_errors,
    reserve_port,
    run_command,
    wait_until,
)

from history.checker import STALE_AFTER_SECONDS
from history.client import INDEX_PATH
from history.iceberg import TABLE_LOCATION
from history.previous_release import PREVIOUS_BINARY
from history.proxy import Proxy
from history.purging import PURGE_DEADLINE_SECONDS, record_scans
from history.records import FAULTS_FILE, KEY_COUNT, RecordLog, read_commits, spell_key
from history.tenants import KEY_COLUMNS

# P3's bound.
RECOVERY_TIMEOUT_SECONDS = 180
# Other nodes reach a node through a proxy on this loopback address.
ADVERTISED_HOST = "127.0.0.2"
# With 4 serving nodes and 3 replicas, some probes are remote. The last node only indexes.
NODE_ROLES = ["serve,index", "serve,index", "serve", "serve", "index"]
DAMAGE_ERRORS = ["the head was lost", "no node has a copy", "the index is damaged"]
INCLUDED_COLUMNS = {
    "included_columns": ["row_id", "track_id", "note"],
    "max_included_percent": 1_000,
}


def build_config(
    endpoint: str,
    catalog_endpoint: str,
    index_settings: dict[str, Any],
    table_format: str = "iceberg",
) -> dict[str, Any]:
    index = HISTORY_INDEX | {"sum_columns": ["row_id"]} | index_settings
    if table_format == "delta":
        del index["catalog"], index["table"]
        index["delta_location"] = TABLE_LOCATION
    if table_format == "tenants":
        del index["key_column"]
        index["key_columns"] = KEY_COLUMNS
    return {
        "index_store": "s3://index/store",
        "stale_after": f"{STALE_AFTER_SECONDS}s",
        "purge_deadline": f"{PURGE_DEADLINE_SECONDS}s",
        "storage": {"endpoint": endpoint, "region": "us-east-1"},
        "catalogs": {"lake": {"type": "rest", "uri": f"{catalog_endpoint}/_catalog"}},
        "indexes": [index],
    }


class ProxiedNode(Node):
    """A node with proxies towards the store and the catalog, and one in front of its RPC port."""

    def __init__(self, deployment: "Deployment", roles: str, uses_proxies: bool) -> None:
        self.roles = roles
        self.keys = [spell_key(key, deployment.table_format) for key in range(KEY_COUNT)]
        self.data_directory = deployment.directory / f"node-{deployment.started_node_count}"
        http_port, rpc_port = (deployment.enter_context(reserve_port()) for _ in range(2))
        self.storage_proxy = Proxy(int(deployment.emulator.url.rsplit(":")[-1]))
        self.catalog_proxy = Proxy(self.storage_proxy.target_port)
        self.rpc_proxy = Proxy(rpc_port, ADVERTISED_HOST, rpc_port)
        for proxy in (self.storage_proxy, self.catalog_proxy, self.rpc_proxy):
            deployment.callback(proxy.close)
        self.config_path = self.data_directory.with_suffix(".toml")
        endpoint = self.storage_proxy.url if uses_proxies else deployment.emulator.url
        host = ADVERTISED_HOST if uses_proxies else "127.0.0.1"
        catalog_url = self.catalog_proxy.url
        config = build_config(
            endpoint, catalog_url, deployment.index_settings, deployment.table_format
        )
        # Some faults are shorter, and some longer.
        config["rereplication_delay"] = "3s"
        self.config_path.write_text(tomli_w.dumps(config))
        arguments = [
            "serve",
            *("--config", self.config_path, "--data-dir", self.data_directory, "--roles", roles),
            *("--rpc-port", rpc_port, "--advertise-host", host),
        ]
        log_path = self.data_directory.with_suffix(".log")
        # A node with an empty disk would otherwise format a lost index store.
        environment = {"LAKESEEK_FORMAT_IF_EMPTY": "false"}
        # Lets a fault of the emulator select this node.
        environment["AWS_ACCESS_KEY_ID"] = self.data_directory.name
        super().__init__(arguments, log_path, environment, deployment.node_program, http_port)
        deployment.callback(self.stop)

    def start(self) -> None:
        super().start()
        self.url = self.url.replace(ADVERTISED_HOST, "127.0.0.1")

    def fetch_all_keys(self) -> dict[str, Any] | None:
        """Return an answer that needs every shard and data file, or None if it is refused."""
        body = {"keys": self.keys, "columns": "row_id"}
        response = requests.post(f"{self.url}{INDEX_PATH}/rows:batch", json=body, timeout=120)
        return response.json() if response.ok else None


class Deployment(contextlib.ExitStack):
    def __init__(
        self, directory: Path, seed: int, rate: float, node_program: list[Any] | None = None
    ) -> None:
        super().__init__()
        self.directory = directory
        self.seed = seed
        self.rate = rate
        self.rng = random.Random(seed)
        self.node_program = node_program or [BINARY]
        self.index_store = directory / "s3/index/store"
        self.started_node_count = 0
        self.fault_log = RecordLog(directory / FAULTS_FILE)
        self.is_index_damaged = False
        self.index_settings: dict[str, Any] = {}
        self.table_format = "iceberg"
        # The start and end time of each `wait_for_new_commit`.
        self.wait_times: list[tuple[float, float]] = []

    def start_processes(self, node_count: int = len(NODE_ROLES)) -> None:
        """The nodes beyond `NODE_ROLES` only serve, and bypass the proxies to save sockets."""
        self.emulator = Emulator(self.directory, profile="brief")
        self.callback(self.emulator.stop)
        options = {
            "directory": self.directory,
            "endpoint": self.emulator.url,
            "rate": self.rate,
            "seed": self.seed,
            "format": self.table_format,
        }
        command = [sys.executable, "-m", "history.workload"]
        command += [f"--{name}={value}" for name, value in options.items()]
        environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
        self.workload = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )
        self.callback(self.stop_workload)
        assert self.workload.stdout and self.workload.stdout.readline(), "the workload failed"
        self.nodes = [self.start_node(roles) for roles in NODE_ROLES]
        while len(self.nodes) < node_count:
            self.nodes.insert(0, self.start_node("serve", uses_proxies=False))
        self.servers = [node for node in self.nodes if "serve" in node.roles]
        self.indexers = [node for node in self.nodes if "index" in node.roles]
        self.enter_context(record_scans(self.index_store, self.directory))
        print(*(node.url for node in self.servers), file=self.workload.stdin, flush=True)
        self.wait_for_new_commit()

    def stop_workload(self) -> None:
        self.workload.send_signal(signal.SIGTERM)
        self.workload.communicate(timeout=120)
        assert self.workload.returncode == 0, "the workload failed"
        for path in self.directory.glob("*.log"):
            patterns = DAMAGE_ERRORS if self.is_index_damaged else []
            is_node = path.name.startswith("node-")
            errors = list_unexpected_errors(path.read_text(), patterns if is_node else [""])
            assert not errors, f"{path}: {errors}"

    def start_node(self, roles: str, uses_proxies: bool = True) -> ProxiedNode:
        node = ProxiedNode(self, roles, uses_proxies)
        if self.started_node_count == 0:
            binary = PREVIOUS_BINARY if self.node_program == [PREVIOUS_BINARY] else None
            run_command("format", "--config", node.config_path, binary=binary)
        self.started_node_count += 1
        # Each node reaches the catalog through its own proxy.
        path = f"{INDEX_PATH}/accept-source"
        wait_until(lambda: node.send_request("POST", path, json={}).status_code < 500, path)
        return node

    def find_leader(self) -> ProxiedNode:
        def is_leader(node: ProxiedNode) -> bool:
            if node.process.returncode is not None:
                return False
            status = node.get_json("/v1/status")
            return status["leader_id"] == status["node_id"]

        return wait_until(lambda: next(filter(is_leader, self.indexers), None), "a leader")

    def wait_for_new_commit(
        self,
        excluded_nodes: Iterable[ProxiedNode] = (),
        is_blocked: Callable[[], bool] = lambda: False,
    ) -> bool:
        """Wait until all other serving nodes answer at a snapshot committed after this call.

        Return False if `is_blocked` ends the wait before that.
        """
        start_time = time.monotonic()
        remaining = [node for node in self.servers if node not in excluded_nodes]

        def is_behind(node: ProxiedNode) -> bool:
            answer = node.fetch_all_keys()
            return not answer or not any(
                commit.snapshot_id == answer["snapshot_id"] and commit.start_time > start_time
                for commit in read_commits(self.directory)
            )

        def poll_nodes() -> bool:
            assert self.workload.poll() is None, "the workload failed"
            time.sleep(0.2)
            while remaining and not is_behind(remaining[-1]):
                remaining.pop()
            return not remaining or is_blocked()

        wait_until(poll_nodes, f"a new commit; see {self.directory}", RECOVERY_TIMEOUT_SECONDS)
        self.wait_times.append((start_time, time.monotonic()))
        return not remaining

    def wait_until_stale(self, nodes: Iterable[ProxiedNode]) -> None:
        """Wait until `nodes` report that they are stale."""
        wait_until(lambda: all(node.get_index_status().get("stale") for node in nodes), "staleness")

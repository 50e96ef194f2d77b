"""Mock nodes with a fixed topology, whose answers a test scripts."""

import json
import sys
import threading
import time
import zlib
from dataclasses import dataclass

import pyarrow as pa

from harness.mock_server import MockServer

SNAPSHOT_HEADERS = {
    "lakeseek-snapshot-id": "1",
    "lakeseek-snapshot-timestamp-ms": "0",
    "lakeseek-version": "1",
    "lakeseek-stale": "false",
    "lakeseek-lag-ms": "0",
    "lakeseek-row-count": "0",
}


def build_empty_answer():
    sink = pa.BufferOutputStream()
    pa.ipc.new_stream(sink, pa.schema({"listener_id": pa.int64(), "ms_played": pa.int32()})).close()
    return 200, sink.getvalue().to_pybytes(), SNAPSHOT_HEADERS


def build_refusal(status, code, headers=None):
    return status, {"error": {"code": code, "message": "refused"}}, headers or {}


@dataclass
class Lookup:
    node_index: int
    key: str
    client_port: int
    arrival_time: float
    timeout_ms: int | None


class ScriptedNode(MockServer):
    def __init__(self, cluster, node_index):
        self.cluster, self.node_index = cluster, node_index
        # While it is clear, the node accepts requests and answers none.
        self.is_running = threading.Event()
        self.is_running.set()
        self.health_check_count = 0
        # Another id than `node_index` simulates another cluster's node at this address.
        self.node_id = node_index
        # Added to every response.
        self.headers = {}
        super().__init__(self.answer_request)

    def handle_error(self, request, client_address):
        # A client closes the connection of an attempt that lost to a hedge.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)

    def answer_request(self, request):
        status, body, headers = self.build_response(request)
        if self.cluster.names_nodes or request.path == "/health":
            headers = headers | {"lakeseek-node-id": str(self.node_id)}
        return status, body, headers | self.headers

    def build_response(self, request):
        if request.client_address[1] in self.cluster.dropped_ports:
            self.cluster.has_ended.wait()
        if request.command == "POST":
            body, port = json.loads(request.body), request.client_address[1]
            lookup = Lookup(
                self.node_index, body["key"], port, time.monotonic(), body.get("timeout_ms")
            )
            self.cluster.lookups.append(lookup)
            self.is_running.wait()
            return self.cluster.answer_lookup(lookup) or build_empty_answer()
        self.is_running.wait()
        if request.path == "/health":
            self.health_check_count += 1
            return 200, b"ok\n", {}
        topology = self.cluster.topology
        headers = {"etag": f'"{zlib.crc32(json.dumps(topology).encode())}"'}
        if request.headers.get("if-none-match") == headers["etag"]:
            self.cluster.unchanged_topology_count += 1
            return 304, b"", headers
        return 200, topology, headers


def describe_key(key_type):
    """`key_type` is a list for a key of several columns."""
    if isinstance(key_type, list):
        return {"key_type": key_type[0], "key_types": key_type}
    return {"key_type": key_type}


class ScriptedCluster:
    """`answer_lookup` maps a `Lookup` to a status, a body and headers, or None for no rows."""

    def __init__(self, node_count, replicas, key_types=None, index_only_nodes=(), zones=None):
        self.lookups = []
        self.unchanged_topology_count = 0
        # The connections from these client ports get no more responses.
        self.dropped_ports, self.has_ended = set(), threading.Event()
        # Nodes of release 0.2 send their id only with /health.
        self.names_nodes = True
        self.answer_lookup = lambda _: None
        self.nodes = [ScriptedNode(self, node_index) for node_index in range(node_count)]
        self.urls = [node.url for node in self.nodes]
        routing = {"shard_bits": len(replicas).bit_length() - 1, "replicas": replicas}
        key_types = key_types or {"history": {"type": "long"}}
        self.topology = {
            "nodes": [
                {
                    "id": node_index,
                    "url": url,
                    "rpc_address": "",
                    "zone": zones[node_index] if zones else "",
                    "roles": {"serve": node_index not in index_only_nodes, "index": True},
                }
                for node_index, url in enumerate(self.urls)
            ],
            "indexes": {name: routing | describe_key(value) for name, value in key_types.items()},
        }

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.has_ended.set()
        for node in self.nodes:
            node.is_running.set()
            node.__exit__()

    def list_tried_nodes(self, key):
        return [lookup.node_index for lookup in self.lookups if lookup.key in (key, str(key))]

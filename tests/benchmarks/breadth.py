"""Times other interfaces and table shapes than those of `lakeseek bench`, on one serving core.

PyIceberg writes each table with one row group per key, the cache is off, and four connections send
lookups of random keys in a closed loop. Row counts are checked.
"""

import argparse
import json
import os
import random
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import requests
import trustme
from harness.cluster import ARROW_CONTENT_TYPE, Cluster, Node
from harness.duckdb_client import connect_duckdb
from harness.emulator import Emulator
from harness.lake import Lake


@dataclass
class Case:
    build_key: Callable[[int], object] = int
    key_count: int = 1_000
    rows_per_key: int = 300
    build_extra_column: Callable[[int], pa.Array] | None = None
    deletes_half: bool = False
    accept: str = ARROW_CONTENT_TYPE
    uses_tls: bool = False
    batch_size: int = 1
    limit: int | None = None


def build_payloads(row_count: int) -> pa.Array:
    return pa.array(random.randbytes(500).hex() for _ in range(row_count))


def build_nested_events(row_count: int) -> pa.Array:
    return pa.array(
        [
            {"kind": random.choice(["seek", "pause"]), "at": random.randrange(300_000)}
            for _ in range(row % 5)
        ]
        for row in range(row_count)
    )


CASES = {
    "arrow": Case(),
    "json": Case(accept="application/json"),
    "tls": Case(uses_tls=True),
    "batch-of-20": Case(batch_size=20),
    "three-pages": Case(limit=100),
    "string-keys": Case(build_key="listener-{:08}@example.com".format),
    "uuid-keys": Case(build_key=lambda number: uuid.UUID(int=number * 3**70)),
    "1kb-rows": Case(key_count=200, build_extra_column=build_payloads),
    "nested": Case(build_extra_column=build_nested_events),
    "100000-rows": Case(key_count=20, rows_per_key=100_000),
    "half-deleted": Case(rows_per_key=600, deletes_half=True),
}


def generate_rows(case: Case) -> pa.Table:
    row_count = case.key_count * case.rows_per_key
    rng, positions = np.random.default_rng(1), np.arange(row_count)
    keys = pa.array([case.build_key(number) for number in range(case.key_count)])
    tracks = pa.array(f"ravel:track:{random.randbytes(11).hex()}" for _ in range(100_000))
    columns = {
        "listener_id": keys.take(positions // case.rows_per_key),
        "played_at": pa.array(
            rng.integers(1, 10**9, row_count).cumsum(), pa.timestamp("us", "UTC")
        ),
        "track_id": tracks.take(rng.zipf(1.2, row_count) % len(tracks)),
        "ms_played": rng.integers(300_000, size=row_count, dtype=np.int32),
        "skipped": positions % 2 == 0,
    }
    if case.build_extra_column:
        columns["extra"] = case.build_extra_column(row_count)
    return pa.table(columns)


def start_node(case: Case, directory: Path, stack: ExitStack) -> Node:
    emulator = Emulator(directory)
    stack.callback(emulator.stop)
    lake = Lake(directory, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})
    rows = generate_rows(case)
    properties = {"write.parquet.row-group-limit": min(case.rows_per_key, 2_000)}
    lake.create_table(schema=rows.schema, properties=properties).append(rows)
    if case.deletes_half:
        connection = connect_duckdb(
            emulator.url, lake.catalog_config["uri"], "DISABLE_MULTI_TABLE_COMMIT true"
        )
        connection.execute("DELETE FROM lake.ravel.history WHERE skipped")
    config = lake.build_config() | {"cache_size": 0}
    authority = trustme.CA()
    authority.cert_pem.write_to_path(directory / "ca.pem")
    if case.uses_tls:
        path = str(directory / "node.pem")
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
        config["tls"] = {"certificate_file": path, "private_key_file": path}
    cluster = Cluster(directory, config)
    node_cpu, *other_cpus = cpus = sorted(os.sched_getaffinity(0))
    stack.callback(os.sched_setaffinity, 0, cpus)
    os.sched_setaffinity(0, [node_cpu])
    node = cluster.add_node()
    stack.callback(node.stop)
    os.sched_setaffinity(0, other_cpus)
    node.ca_file = str(directory / "ca.pem")
    cluster.wait_until_ready()
    emulator.send_control("PUT", "profile", "brief")
    return node


def time_lookup(case: Case, node: Node, session: requests.Session) -> float:
    keys = [
        str(case.build_key(number))
        for number in random.sample(range(case.key_count), case.batch_size)
    ]
    path, body = (
        ("rows:batch", {"keys": keys})
        if case.batch_size > 1
        else ("rows", {"key": keys[0], "limit": case.limit})
    )
    start, row_count = time.perf_counter(), 0
    while body.get("cursor", True):
        response = session.post(
            f"{node.url}/v1/indexes/history/{path}",
            json=body,
            headers={"accept": case.accept},
            verify=node.ca_file,
        )
        assert response.ok, response.text
        row_count += int(response.headers["lakeseek-row-count"])
        body["cursor"] = response.headers.get("lakeseek-next-cursor")
    assert row_count == case.batch_size * case.rows_per_key // (1 + case.deletes_half)
    return time.perf_counter() - start


def measure_case(case: Case, node: Node, seconds: int) -> dict[str, float]:
    deadline = time.monotonic() + seconds

    def send_lookups(_: int) -> list[float]:
        durations = []
        with requests.Session() as session:
            while time.monotonic() < deadline:
                durations.append(time_lookup(case, node, session))
        return durations

    process = psutil.Process(node.process.pid)
    cpu_seconds = -sum(process.cpu_times()[:2])
    with ThreadPoolExecutor(4) as executor:
        durations = np.concatenate(list(executor.map(send_lookups, range(4))))
    cpu_seconds += sum(process.cpu_times()[:2])
    p50_ms, p99_ms = np.percentile(durations * 1_000, [50, 99]).round(1)
    return {
        "lookups": len(durations),
        "p50_ms": p50_ms,
        "p99_ms": p99_ms,
        "cpu_microseconds": round(cpu_seconds * 1e6 / len(durations)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seconds", type=int, default=30)
    arguments = parser.parse_args()
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_EC2_METADATA_DISABLED="true"
    )
    for name in arguments.cases:
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            node = start_node(CASES[name], Path(directory), stack)
            print(
                json.dumps({"case": name} | measure_case(CASES[name], node, arguments.seconds)),
                flush=True,
            )


if __name__ == "__main__":
    main()

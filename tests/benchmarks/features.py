"""Times each feature through each interface, for a short and a long history, on one serving core.

The store has no latency and the cache is off, so the times are those of the node and the caller.
Row counts are checked. It also times `write`, the backfill, `verify` and `optimize`.
"""

import argparse
import asyncio
import contextlib
import http.client
import itertools
import json
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import Any

import lakeseek
import mcp
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness.cluster import ARROW_CONTENT_TYPE, Cluster, Node
from harness.emulator import Emulator
from harness.issuer import KEY_GENERATORS, Issuer
from harness.lake import HISTORY_INDEX, Lake
from harness.processes import BINARY, REPOSITORY, run_command, set_test_environment

# The number of keys with each number of rows.
KEY_COUNTS = {300: 3_000, 100_000: 10}
TRACK_COUNT = 200_000
COUNTRIES = pa.array(["SE", "BR", "Côte d'Ivoire", "JP"])
TENANT = "ravel"
TOKEN = "a-fixed-token-of-the-benchmark-0123456789"
NEW_TOKEN_COUNT = 300
WARMUP_SECONDS = 6


@dataclass
class Feature:
    parameters: dict[str, Any] = field(default_factory=dict)
    endpoint: str = "rows"
    index: str = "history"
    # Of the answer, given that of the key.
    count_rows: Callable[[int], int] = lambda row_count: row_count
    batch_size: int = 0
    follows_cursor: bool = False


MONTH = "date_trunc('month', played_at) AS month"
FEATURES = {
    "all rows": Feature(),
    "2 columns": Feature({"columns": ["played_at", "ms_played"]}),
    "descending": Feature({"order": "desc"}),
    "newest 10": Feature({"order": "desc", "limit": 10}, count_rows=lambda _: 10),
    "filter": Feature({"filter": "NOT skipped"}, count_rows=lambda count: count // 2),
    "filter, first 10": Feature({"filter": "NOT skipped", "limit": 10}, count_rows=lambda _: 10),
    "filter on local time": Feature(
        {"filter": "extract(hour FROM played_at) < 24", "time_zone": "Europe/Stockholm"}
    ),
    "pages of 1,000": Feature({"limit": 1_000}, follows_cursor=True),
    "batch of 2": Feature(endpoint="rows:batch", batch_size=2),
    "batch of 200, newest 10": Feature(
        {"order": "desc", "limit": 10}, "rows:batch", count_rows=lambda _: 10, batch_size=200
    ),
    "summary": Feature(endpoint="summary"),
    "top tracks": Feature(
        {"group_by": ["track_id"], "order_by": ["count desc"], "limit": 5},
        "aggregate",
        count_rows=lambda _: 5,
    ),
    "distinct by month": Feature(
        {
            "group_by": [MONTH],
            "aggregates": ["count(distinct track_id)", "avg(ms_played)"],
            "time_zone": "Europe/Stockholm",
            "limit": 1,
        },
        "aggregate",
        count_rows=lambda _: 1,
    ),
    "key of two columns": Feature(index="by_tenant"),
    "unsorted files": Feature(index="unsorted"),
    "join": Feature({"columns": ["played_at", "track.title"]}),
    "top artists by join": Feature(
        {"group_by": ["track.artist"], "order_by": ["count desc"], "limit": 5},
        "aggregate",
        count_rows=lambda _: 5,
    ),
}


def generate_tables() -> tuple[pa.Table, pa.Table]:
    """Return the plays, by time, and the tracks. A key is its row count plus an index."""
    rng = np.random.default_rng(1)
    track_ids = pa.array(f"ravel:track:{rng.bytes(11).hex()}" for _ in range(TRACK_COUNT))
    tracks = {
        "track_id": track_ids,
        "title": [f'Song "{number}"' for number in range(TRACK_COUNT)],
        "artist": [f"Artist {number % 20_000}" for number in range(TRACK_COUNT)],
    }
    keys = [np.repeat(np.arange(count) + rows, rows) for rows, count in KEY_COUNTS.items()]
    row_count = sum(map(len, keys))
    times = 1_500_000_000 * 10**6 + rng.permutation(row_count) * 10**8
    plays = {
        "listener_id": np.concatenate(keys),
        "played_at": pa.array(times + rng.integers(10**8, size=row_count), "timestamp[us]").cast(
            pa.timestamp("us", "UTC")
        ),
        "track_id": track_ids.take(rng.zipf(1.2, row_count) % TRACK_COUNT),
        "ms_played": rng.integers(300_000, size=row_count, dtype=np.int32),
        "country": COUNTRIES.take(rng.integers(len(COUNTRIES), size=row_count)),
        "tenant": pa.repeat(TENANT, row_count),
        "volume": rng.random(row_count),
        "skipped": np.arange(row_count) % 2 == 0,
    }
    return pa.table(plays).sort_by("played_at"), pa.table(tracks)


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


@contextlib.contextmanager
def time_command(name: str) -> Iterator[None]:
    start, usage = time.perf_counter(), resource.getrusage(resource.RUSAGE_CHILDREN)
    yield
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(usage[:2])
    print_row(name, f"{time.perf_counter() - start:.1f} s", f"{cpu_seconds:.1f} CPU-s")


def read_cpu_seconds(node: Node) -> float:
    """Read the CPU clock of the process, whose id is that of `clock_getcpuclockid` on Linux."""
    return time.clock_gettime(~node.process.pid << 3 | 2)


@dataclass
class Timer:
    node: Node
    seconds: float
    min_call_count: int = 5

    def build_body(self, feature: Feature, row_count: int, call: int) -> dict[str, Any]:
        key_count = KEY_COUNTS[row_count]
        keys = [row_count + (call + index) % key_count for index in range(feature.batch_size)]
        selection = {"keys": keys} if keys else {"key": row_count + call % key_count}
        if feature.index == "by_tenant":
            selection["key"] = [TENANT, selection["key"]]
        return selection | feature.parameters

    def time_calls(self, feature: Feature, row_count: int, send: Callable[[dict], int]) -> str:
        """Return the median time of a call, and the node's CPU time for one, in milliseconds."""
        expected_count = feature.count_rows(row_count) * max(feature.batch_size, 1)
        send(self.build_body(feature, row_count, 0))
        durations: list[float] = []
        start_seconds = read_cpu_seconds(self.node)
        while len(durations) < self.min_call_count or sum(durations) < self.seconds:
            body, start = self.build_body(feature, row_count, len(durations)), time.perf_counter()
            assert (actual_count := send(body)) == expected_count, (actual_count, body)
            durations.append(time.perf_counter() - start)
        cpu_seconds = (read_cpu_seconds(self.node) - start_seconds) / len(durations)
        return f"{median(durations) * 1e3:.2f}; {cpu_seconds * 1e3:.2f}"

    def time_http(
        self, feature: Feature, row_count: int, accept: str, tokens: Iterator[str] | None = None
    ) -> str:
        def send(body: dict) -> int:
            total_count = 0
            while True:
                headers = {"accept": accept, "authorization": f"Bearer {next(bearer_tokens)}"}
                path = f"/v1/indexes/{feature.index}/{feature.endpoint}"
                connection.request("POST", path, json.dumps(body).encode(), headers)
                response = connection.getresponse()
                content = response.read()
                assert response.status == 200, content
                total_count += int(response.headers["lakeseek-row-count"])
                body = body | {"cursor": response.headers["lakeseek-next-cursor"]}
                if not feature.follows_cursor or not body["cursor"]:
                    return total_count

        bearer_tokens = tokens or itertools.repeat(TOKEN)
        with contextlib.closing(http.client.HTTPConnection(*self.node.get_address())) as connection:
            return self.time_calls(feature, row_count, send)

    def time_python(self, row_count: int, as_dicts: bool) -> str:
        def send(body: dict) -> int:
            rows = client.get_rows("history", body["key"])
            return len(rows.to_dicts() if as_dicts else rows)

        with lakeseek.Client(self.node.url, token=TOKEN) as client:
            return self.time_calls(Feature(), row_count, send)

    def time_typescript(self, row_count: int, row_format: str) -> str:
        job = {
            "url": self.node.url,
            "options": {"token": TOKEN},
            "request": {"key": row_count},
            "format": row_format,
            "row_count": row_count,
            "lookup_count": max(300_000 // row_count, 2 * self.min_call_count),
        }
        command = ["node", REPOSITORY / "clients/typescript/scripts/time-lookups.js"]
        durations_ms = json.loads(subprocess.check_output(command, input=json.dumps(job).encode()))
        return f"{median(durations_ms[len(durations_ms) // 2 :]):.2f}"

    def time_command_line(self, row_count: int, row_format: str) -> str:
        def send(body: dict) -> int:
            options = ["--url", self.node.url, "--token", TOKEN, "--format", row_format]
            lines = run_command("get", "history", body["key"], *options).stdout.splitlines()
            return len(lines) - (row_format == "csv")

        return self.time_calls(Feature(), row_count, send)

    async def time_mcp(self, row_count: int) -> str:
        """Times the first 300 rows."""
        arguments = ["mcp", "--url", self.node.url, "--index", "history", "--max-rows", "300"]
        parameters = mcp.StdioServerParameters(
            command=str(BINARY), args=arguments, env={"LAKESEEK_TOKEN": TOKEN}
        )
        durations: list[float] = []
        async with mcp.Client(parameters) as client:
            while len(durations) < self.min_call_count or sum(durations) < self.seconds:
                start = time.perf_counter()
                result = await client.call_tool("get_rows", {"key": str(row_count), "limit": 300})
                durations.append(time.perf_counter() - start)
                assert len(result.structured_content["rows"]) == 300
        return f"{median(durations) * 1e3:.2f}"


def time_lookups(timer: Timer, issuer: Issuer, names: list[str]) -> None:
    cases = list(itertools.product(KEY_COUNTS, [ARROW_CONTENT_TYPE, "application/json"]))
    print_row("Median; node's CPU, ms", *(f"{rows}, {it.rpartition('/')[2]}" for rows, it in cases))
    for name in names:
        print_row(name, *(timer.time_http(FEATURES[name], *case) for case in cases))
    if names != list(FEATURES):
        return
    for algorithm in KEY_GENERATORS:
        tokens = [issuer.create_token(algorithm, jti=str(n)) for n in range(NEW_TOKEN_COUNT + 1)]
        token_timer = Timer(timer.node, seconds=0, min_call_count=NEW_TOKEN_COUNT)
        cell = token_timer.time_http(FEATURES["newest 10"], *cases[0], iter(tokens))
        print_row(f"newest 10, a new {algorithm} token", cell)
    clients: dict[str, Callable[[int], str]] = {
        "Python, Arrow": lambda rows: timer.time_python(rows, as_dicts=False),
        "Python, dicts": lambda rows: timer.time_python(rows, as_dicts=True),
        "TypeScript, Arrow": lambda rows: timer.time_typescript(rows, "arrow"),
        "TypeScript, JSON": lambda rows: timer.time_typescript(rows, "json"),
        "MCP, 300 rows": lambda rows: asyncio.run(timer.time_mcp(rows)),
        "get, CSV": lambda rows: timer.time_command_line(rows, "csv"),
    }
    for name, time_client in clients.items():
        print_row(name, *map(time_client, KEY_COUNTS))


def run_benchmark(
    arguments: argparse.Namespace, directory: Path, stack: contextlib.ExitStack
) -> None:
    emulator, issuer = Emulator(directory), stack.enter_context(Issuer())
    stack.callback(emulator.stop)
    lake = Lake(directory, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})
    plays, tracks = generate_tables()
    pq.write_table(plays, directory / "plays.parquet")
    lake.create_table(schema=plays.schema)
    lake.create_table("tracks", tracks.schema).append(tracks)
    lake.create_table("unsorted", plays.schema).append(plays)
    join = {"name": "track", "column": "track_id", "index": "tracks"}
    config = lake.build_config(sum_columns=["ms_played"], joins=[join]) | {"cache_size": 0}
    config["indexes"] += [
        {"name": "tracks", "catalog": "lake", "table": "ravel.tracks", "key_column": "track_id"},
        HISTORY_INDEX | {"name": "unsorted", "table": "ravel.unsorted"},
    ]
    config["indexes"].append(
        HISTORY_INDEX | {"name": "by_tenant", "key_columns": ["tenant", "listener_id"]}
    )
    del config["indexes"][-1]["key_column"]
    config["auth"] = {
        "tokens": [{"name": "benchmark", "token": TOKEN, "indexes": ["*"], "monitor": True}],
        "jwt": [issuer.build_config(all_keys=True)],
    }
    cluster = Cluster(directory, config)
    config_option = ["--config", cluster.config_path]
    with time_command(f"write, {plays.num_rows} rows"):
        run_command("write", "history", directory / "plays.parquet", *config_option)
    node_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [node_cpu])
    start, node = time.perf_counter(), cluster.add_node()
    stack.callback(node.stop)
    os.sched_setaffinity(0, other_cpus)
    node.token = TOKEN
    cluster.wait_until_ready()
    cpu_seconds = read_cpu_seconds(node)
    print_row("backfills", f"{time.perf_counter() - start:.1f} s", f"{cpu_seconds:.1f} CPU-s")
    # A new node is slower until it has merged its first segments.
    Timer(node, WARMUP_SECONDS).time_http(Feature(), min(KEY_COUNTS), ARROW_CONTENT_TYPE)
    time_lookups(Timer(node, arguments.seconds), issuer, arguments.features)
    if arguments.features == list(FEATURES):
        os.environ["LAKESEEK_TOKEN"] = TOKEN
        for command in ("verify history", "verify unsorted", "optimize unsorted"):
            with time_command(command):
                run_command(*command.split(), *config_option)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features", nargs="+", choices=FEATURES, default=list(FEATURES))
    parser.add_argument("--seconds", type=float, default=0.5, help="for each cell")
    set_test_environment()
    del os.environ["TOKIO_WORKER_THREADS"]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        run_benchmark(parser.parse_args(), Path(directory), stack)


if __name__ == "__main__":
    main()

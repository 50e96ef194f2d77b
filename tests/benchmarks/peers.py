"""Compares lakeseek with Lance, DuckDB and arrow-rs on the same rows, emulator and traffic.

Each engine runs on one core, and `lakeseek bench --part load` checks every answer. The table does
not change, because the peers do not follow commits. A short run finds the CPU time per lookup, and
the measured run then loads the core by half.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psutil
import requests
import tomli_w
from harness.lake import HISTORY_INDEX
from harness.processes import BINARY, run_command, wait_until

from benchmarks.peer_engines import write_lance_copy

# Lookups per second of the first run, for one small read per lookup.
INITIAL_RATES = {
    "lakeseek": 2_000,
    "arrow-rs": 500,
    "arrow-rs-hedged": 500,
    "lance": 100,
    "duckdb": 6,
}
# The approximate cost of a lookup, in such reads.
LOOKUP_COSTS = {
    "main": 3,
    "yearly": 8,
    "fanout-30": 30,
    "monthly": 20,
    "stock": 250,
    "stock-window": 40,
}
PROFILE_WITHOUT_SLOW_RESPONSES = {
    "latency": {"type": "uniform", "min_ms": 15, "max_ms": 40},
    "bytes_per_second": 80_000_000,
}
UTILIZATION = 0.5
# The lowest rate that the load generator takes.
MIN_RATE = 1


@contextlib.contextmanager
def start_server(command: list, cpus: list[int]) -> Iterator[tuple[str, psutil.Process]]:
    """Yield the URL that the command prints, and its process."""
    command = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
    with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().split()[-1], process
        finally:
            process.kill()


def get_snapshot_id(endpoint: str) -> int | None:
    url = f"{endpoint}/_catalog/v1/namespaces/ravel/tables/history"
    snapshots = requests.get(url, timeout=60).json().get("metadata", {}).get("snapshots")
    return snapshots[-1]["snapshot-id"] if snapshots else None


def commit_base_table(bench: list, endpoint: str) -> None:
    """Run the live writer until its first commit; its changes never start."""
    options = ["--part", "write", "--endpoint", endpoint, "--catalog-uri", f"{endpoint}/_catalog"]
    command = [BINARY, *map(str, bench), *options, "--start-at", "2100-01-01T00:00:00Z"]
    with subprocess.Popen(command) as writer:
        try:
            wait_until(lambda: get_snapshot_id(endpoint), "the base snapshot", 600)
        finally:
            writer.terminate()


def write_node_config(directory: Path, endpoint: str) -> Path:
    table_bytes = sum(path.stat().st_size for path in directory.glob("store/**/*.parquet"))
    config = {
        "index_store": "s3://ravel-index/prod",
        "cache_size": table_bytes // 50,
        "storage": {"endpoint": endpoint, "access_key_id": "dummy", "secret_access_key": "dummy"},
        "catalogs": {"lake": {"type": "rest", "uri": f"{endpoint}/_catalog"}},
        "indexes": [HISTORY_INDEX],
    }
    path = directory / "lakeseek.toml"
    path.write_text(tomli_w.dumps(config))
    return path


def build_engine_command(engine: str, directory: Path, endpoint: str) -> list:
    if engine == "lakeseek":
        config_path = write_node_config(directory, endpoint)
        return [
            BINARY,
            "serve",
            "--config",
            config_path,
            "--listen",
            "127.0.0.1:0",
            "--data-dir",
            directory / "node",
            "--format-if-empty",
        ]
    arguments = [directory / "store", endpoint, get_snapshot_id(endpoint)]
    if engine.startswith("arrow-rs"):
        mode = "hedged" if engine.endswith("-hedged") else "unhedged"
        return [BINARY.parent / "examples/arrow_peer", mode, *arguments]
    return [sys.executable, "-m", "benchmarks.peer_engines", engine, *arguments]


def measure_load(
    bench: list, url: str, process: psutil.Process, endpoint: str, rate: float, seconds: int
) -> dict:
    requests.delete(f"{endpoint}/_control/counters", timeout=60)
    cpu_seconds = -sum(process.cpu_times()[:2])
    options = [
        "--url",
        url,
        "--rate",
        rate,
        "--duration",
        f"{seconds}s",
        "--warmup",
        "0s",
        "--json",
    ]
    report = json.loads(run_command(*bench, "--part", "load", *options).stdout.splitlines()[-1])
    cpu_seconds += sum(process.cpu_times()[:2])
    counters = requests.get(f"{endpoint}/_control/counters", timeout=60).json()["total"]
    answer_count = max(report["checked_answers"], 1)
    names = ("offered_rate", "checked_answers", "wrong_answers", "refusals", "p50_ms", "p99_ms")
    return {name: report[name] for name in names} | {
        "lookups_per_cpu_second": round(answer_count / cpu_seconds, 2),
        "gets_per_lookup": round(counters["gets"] / answer_count, 2),
        "bytes_per_lookup": counters["get_bytes"] // answer_count,
        "rss_bytes": process.memory_info().rss,
    }


def compare_engines(arguments: argparse.Namespace, directory: Path) -> None:
    scenario = arguments.scenario
    bench = ["bench", scenario, "--listeners", arguments.listeners]
    run_command(*bench, "--part", "generate", "--data-dir", directory)
    if "lance" in arguments.engines:
        write_lance_copy(directory / "store")
    engine_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    emulator = [BINARY, "emulator", "--listen", "127.0.0.1:0", "--data-dir", directory / "store"]
    if arguments.without_slow_responses:
        (directory / "profile.toml").write_text(tomli_w.dumps(PROFILE_WITHOUT_SLOW_RESPONSES))
        emulator += ["--profile", directory / "profile.toml"]
    with start_server(emulator, other_cpus) as (endpoint, _):
        commit_base_table(bench, endpoint)
        for engine in arguments.engines:
            with start_server(build_engine_command(engine, directory, endpoint), [engine_cpu]) as (
                url,
                process,
            ):
                wait_until(lambda: requests.get(f"{url}/ready", timeout=60).ok, engine, 1_800)
                rate = INITIAL_RATES[engine] / LOOKUP_COSTS[scenario]
                for seconds in (10, arguments.seconds):
                    result = measure_load(
                        bench, url, process, endpoint, max(rate, MIN_RATE), seconds
                    )
                    rate = UTILIZATION * result["lookups_per_cpu_second"]
            print(json.dumps({"scenario": scenario, "engine": engine} | result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=LOOKUP_COSTS)
    parser.add_argument("--engines", nargs="+", choices=INITIAL_RATES, default=list(INITIAL_RATES))
    parser.add_argument("--listeners", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--without-slow-responses", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        compare_engines(arguments, Path(directory))


if __name__ == "__main__":
    main()

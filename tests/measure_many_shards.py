"""Measures the index store requests, freshness and refusals of a cluster with many shards.

Every 5 s it commits 56 files, which is 40,000 an hour. Each has the index bytes of a 450 MB file,
but one row for each key, so that indexing costs little. The data files are local. The index store
has the `brief` latency, and 16 prefixes, each with these nodes' share of 5,500 reads/s among 240.
"""

import argparse
import itertools
import json
import os
import random
import re
import statistics
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness.cluster import Cluster, Node
from harness.emulator import Emulator
from harness.lake import HISTORY_SCHEMA, Lake
from harness.processes import BINARY, set_test_environment, wait_until
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table import Table
from pyiceberg.typedef import Record

FILES_PER_COMMIT = 56
COMMIT_INTERVAL_SECONDS = 5
TEMPLATE_COUNT = 4 * FILES_PER_COMMIT
LOOKUP_INTERVAL_SECONDS = 0.02
OBJECT_KINDS = {
    "shard manifest": r"/shards/.*/manifest$",
    "segment": "/shards/",
    "delta": "/deltas/",
    "version": "/versions/",
    "head": "/head$",
    "listing": "^index/?$",
    "other": "",
}


class TableWriter:
    """Commits hard links to a few templates. Each key is in one template, with one row."""

    def __init__(self, table: Table, directory: Path, keys_per_file: int) -> None:
        self.table, self.directory, self.keys_per_file = table, directory, keys_per_file
        self.file_count = 0
        # By snapshot id, the time of the commit and the number of files after it.
        self.commits: dict[str, tuple[float, int]] = {}
        for index in range(TEMPLATE_COUNT):
            keys = pa.array(range(index * keys_per_file, (index + 1) * keys_per_file))
            nulls = [pa.nulls(keys_per_file, field.type) for field in HISTORY_SCHEMA][2:]
            rows = pa.table([keys, keys.cast(HISTORY_SCHEMA[1].type), *nulls], HISTORY_SCHEMA.names)
            rows = rows.cast(schema_to_pyarrow(table.schema()))
            pq.write_table(rows, directory / f"template-{index}", use_dictionary=False)

    def commit_files(self, file_count: int) -> None:
        with self.table.transaction() as transaction:
            with transaction.update_snapshot().fast_append() as snapshot:
                for number in range(self.file_count, self.file_count + file_count):
                    path = self.directory / f"{number}.parquet"
                    os.link(self.directory / f"template-{number % TEMPLATE_COUNT}", path)
                    data_file = DataFile.from_args(
                        content=DataFileContent.DATA,
                        file_path=f"file://{path}",
                        file_format=FileFormat.PARQUET,
                        partition=Record(),
                        record_count=self.keys_per_file,
                        file_size_in_bytes=path.stat().st_size,
                    )
                    data_file.spec_id = 0
                    snapshot.append_data_file(data_file)
            self.file_count += file_count
            self.commits[str(snapshot.snapshot_id)] = (time.monotonic(), self.file_count)

    def count_rows(self, snapshot_id: str, key: int) -> int:
        return len(range(key // self.keys_per_file, self.commits[snapshot_id][1], TEMPLATE_COUNT))


def generate_ticks(interval_seconds: float, stopped: threading.Event) -> Iterator[int]:
    start = time.monotonic()
    for tick in itertools.count():
        if stopped.wait(start + tick * interval_seconds - time.monotonic()):
            return
        yield tick


def check_lookup(node: Node, writer: TableWriter) -> tuple[float, int] | None:
    """Return the time of the answer and the file count of its snapshot, or None for a refusal."""
    key = random.randrange(TEMPLATE_COUNT * writer.keys_per_file)
    response = node.send_get("/v1/indexes/history/rows", key=key, columns="listener_id")
    if not response.ok:
        return None
    answer = response.json()
    expected = [{"listener_id": str(key)}] * writer.count_rows(answer["snapshot_id"], key)
    assert answer["rows"] == expected, answer
    return time.monotonic(), writer.commits[answer["snapshot_id"]][1]


def sum_metric(nodes: list[Node], name: str) -> float:
    pages = "".join(node.send_get("/metrics").text for node in nodes)
    return sum(map(float, re.findall(rf"^{re.escape(name)}(?:{{.*}})? (\S+)$", pages, re.M)))


def summarize_requests(emulator: Emulator, divisor: float) -> dict[str, object]:
    request_counts: Counter[str] = Counter()
    delta_bytes = throttled_count = 0
    for request in emulator.send_control("GET", "requests"):
        kind = next(name for name, path in OBJECT_KINDS.items() if re.search(path, request["path"]))
        request_counts[f"{request['method']} {kind}"] += 1
        throttled_count += request["status"] == 503
        if kind == "delta" and request["range"]:
            delta_bytes += request["range"]["end"] - request["range"]["start"]
    return {
        "requests": round(request_counts.total() / divisor, 2),
        "throttled": round(throttled_count / divisor, 2),
        "delta_megabytes": round(delta_bytes / divisor / 1e6, 2),
        **{name: round(count / divisor, 2) for name, count in request_counts.most_common(8)},
    }


def measure_period(
    nodes: list[Node], emulator: Emulator, writer: TableWriter, options: argparse.Namespace
) -> dict[str, object]:
    counters = ["process_cpu_seconds_total", 'lakeseek_probes_total{source="store"}']
    start_counts = [sum_metric(nodes, name) for name in counters]
    emulator.send_control("PUT", "requests")
    start, stopped = time.monotonic(), threading.Event()
    threading.Timer(options.seconds, stopped.set).start()
    with ThreadPoolExecutor(64) as executor:
        ticks = generate_ticks(1 if options.idle else LOOKUP_INTERVAL_SECONDS, stopped)
        lookups = [executor.submit(check_lookup, random.choice(nodes), writer) for _ in ticks]
    end = time.monotonic()
    node_seconds = (end - start) * len(nodes)
    requests = summarize_requests(emulator, node_seconds)
    cpu_seconds, store_probe_count = (
        sum_metric(nodes, name) - count for name, count in zip(counters, start_counts, strict=True)
    )
    answers = list(filter(None, (lookup.result() for lookup in lookups)))
    # A commit that no answer has shown counts as delayed until the end.
    delays = [
        min((at for at, shown_count in answers if shown_count >= file_count), default=end) - time_
        for time_, file_count in list(writer.commits.values())
        if start < time_ < end
    ] or [0]
    return {
        "refused_percent": round(100 - 100 * len(answers) / len(lookups), 2),
        "store_probes": store_probe_count,
        "freshness_median_seconds": round(statistics.median(delays), 1),
        "freshness_max_seconds": round(max(delays), 1),
        "node_cpu_percent": round(100 * cpu_seconds / node_seconds, 1),
        "node_peak_memory_mib": max(node.read_peak_memory_mib() for node in nodes),
        "per_node_and_second": requests,
    }


def run_benchmark(directory: Path, stack: ExitStack, options: argparse.Namespace) -> None:
    emulator = Emulator(directory, "brief")
    stack.callback(emulator.stop)
    lake = Lake(directory)
    writer = TableWriter(lake.create_table(), directory / "lake", options.keys_per_file)
    writer.commit_files(1)
    config = lake.build_config(min_shard_count=options.shards) | {
        "index_store": "s3://index/store",
        "storage": {"endpoint": emulator.url, "region": "us-east-1"},
        "cache_size": "1MiB",
        "limits": {"max_memory": options.max_memory},
    }
    cluster, start = Cluster(directory, config), time.monotonic()
    for index, role in enumerate(["index"] * 2 + ["serve"] * options.nodes):
        arguments = ("--roles", role, "--zone", f"zone-{index % 3}")
        stack.callback(cluster.add_node(*arguments, program=(options.server_binary,)).stop)
    nodes = cluster.nodes[2:]
    for node in nodes:
        wait_until(node.is_ready, "readiness", 600)
    ready_seconds = round(time.monotonic() - start)
    pattern = f"s3/index/store/indexes/*/*/*/shards/*-of-{options.shards}/manifest"
    wait_until(lambda: len(list(directory.glob(pattern))) == options.shards, "the merges", 600)
    rate = options.reads_per_second or 5_500 * options.nodes // 240
    limit = {"prefix": "index/", "gets_per_second": rate, "partition_count": 16}
    emulator.send_control("PUT", "limits", [limit])

    def commit_periodically() -> None:
        for _ in generate_ticks(COMMIT_INTERVAL_SECONDS, stopped):
            writer.commit_files(FILES_PER_COMMIT)

    stopped = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        commits = executor.submit(bool if options.idle else commit_periodically)
        try:
            time.sleep(options.warmup_seconds)
            report = measure_period(nodes, emulator, writer, options)
        finally:
            stopped.set()
        commits.result()
    print(json.dumps({"ready_seconds": ready_seconds} | report))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=20, help="serving nodes")
    parser.add_argument("--shards", type=int, default=4096, help="at least 4 for each node")
    parser.add_argument("--idle", action="store_true", help="make no commits")
    parser.add_argument("--keys-per-file", type=int, default=25_000)
    parser.add_argument("--reads-per-second", type=int, help="the limit of each prefix")
    parser.add_argument("--max-memory", default="6GiB", help="of each node")
    parser.add_argument("--warmup-seconds", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--server-binary", default=BINARY, help="the executable for the nodes")
    options = parser.parse_args()
    set_test_environment()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run_benchmark(Path(directory), stack, options)


if __name__ == "__main__":
    main()

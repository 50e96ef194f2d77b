"""Measures a spring of plays with the names of 10 million tracks, and commits to those tracks.

Usage: python tests/measure_join.py [--tracks N] [--rate N] [--seconds N] [--directory PATH]

One node without a result cache reads from the emulator's 15-40 ms profile. Every answer is checked.
Each phase prints one line of JSON; the first is a warm-up.
Needs a release build in LAKESEEK_BINARY.
"""

import argparse
import gc
import json
import os
import random
import re
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from harness.cluster import Cluster, Node
from harness.emulator import Emulator
from harness.joins import TRACK_INDEX, TRACK_JOIN
from harness.lake import HISTORY_SCHEMA, Lake
from harness.open_loop import Answer, send_lookups
from harness.processes import set_test_environment
from harness.table_files import add_field_ids, commit_files, write_equality_deletes, write_file
from pyiceberg.manifest import DataFile
from pyiceberg.table import Table

LISTENER_COUNT = 2_000
LISTENER_ROW_COUNT = 1_200
YEAR_START_US, YEAR_US = 1_546_300_800 * 10**6, 365 * 86_400 * 10**6
FILE_TRACK_COUNT = 1_000_000
UPDATED_TRACK_COUNT = 1_000
# Barely enough for the default --tracks.
MAX_RESIDENT_SIZE, LIMITS = "810MiB", {"max_memory": "3GiB"}
ID_PREFIX = "ravel:track:"
SPRING = {"from": "2019-03-01", "to": "2019-06-01"}
COLUMNS = {"ids": "played_at,track_id", "names": "played_at,track_id,track.title,track.artist"}


def format_text(prefix: str, numbers: np.ndarray, width: int) -> pa.Array:
    digits = pc.utf8_lpad(pa.array(numbers).cast(pa.string()), width, "0")
    return pc.binary_join_element_wise(prefix, digits, "")


def build_tracks(numbers: np.ndarray) -> pa.Table:
    """An id has 34 bytes, a title 20 and an artist 14."""
    return pa.table(
        {
            "track_id": format_text(ID_PREFIX, numbers, 22),
            "title": format_text("Title ", numbers, 14),
            "artist": format_text("Artist ", numbers % 400_009, 7),
        }
    )


def write_tracks(table: Table, numbers: np.ndarray) -> list[DataFile]:
    parts = np.array_split(numbers, -(-len(numbers) // FILE_TRACK_COUNT))
    return [write_file(table, add_field_ids(table, build_tracks(part))) for part in parts]


def write_history(table: Table, track_count: int) -> DataFile:
    """Tracks are uniform, so that hardly any is in the CPU's cache."""
    rng, row_count = np.random.default_rng(1), LISTENER_COUNT * LISTENER_ROW_COUNT
    keys, offsets = np.divmod(np.arange(row_count), LISTENER_ROW_COUNT)
    times = YEAR_START_US + offsets * (YEAR_US // LISTENER_ROW_COUNT)
    track_ids = format_text(ID_PREFIX, rng.integers(track_count, size=row_count), 22)
    rows = pa.table([keys, times, track_ids, offsets], schema=HISTORY_SCHEMA)
    options = {"row_group_size": LISTENER_ROW_COUNT // 2, "write_statistics": False}
    return write_file(table, add_field_ids(table, rows), writer_options=options)


def check_answer(body: bytes) -> None:
    rows = pa.ipc.open_stream(body).read_all()
    assert rows.num_rows == 303
    if "track.title" in rows.column_names:
        numbers = pc.utf8_slice_codeunits(rows["track_id"], len(ID_PREFIX)).cast(pa.int64())
        expected = build_tracks(numbers.to_numpy())
        assert rows["track.title"] == expected["title"]
        assert rows["track.artist"] == expected["artist"]


def read_counters(node: Node) -> list[float]:
    """Return the node's CPU seconds, its lookups' reads without hedges, and its late lookups."""
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    metrics = node.send_get("/metrics").text
    series = ['storage_requests_total{kind="primary"}', 'staged_lookups_total{late="true"}']
    samples = [re.findall(rf"^lakeseek_{name} (\S+)", metrics, re.MULTILINE) for name in series]
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return [cpu_seconds, *(sum(map(float, values)) for values in samples)]


def describe_latencies(answers: list[Answer]) -> dict[str, float]:
    latencies = np.array([answer.latency_ms for answer in answers])
    return {
        "count": len(answers),
        "p50_ms": round(np.percentile(latencies, 50), 1),
        "p99_ms": round(np.percentile(latencies, 99), 1),
        "late_percent": round(100 * np.mean(latencies > 60), 2),
    }


def measure_phase(
    name: str, node: Node, kinds: list[str], rate: float, act: Callable[[], None]
) -> None:
    """Send a mix of lookups while `act` runs, so that all `kinds` meet the same noise."""

    def choose_query() -> dict[str, object]:
        columns = COLUMNS[random.choice(kinds)]
        return {"key": random.randrange(LISTENER_COUNT), "columns": columns, **SPRING}

    before, start = read_counters(node), time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        action = executor.submit(act)
        answers = send_lookups(node.url, choose_query, rate, lambda _: action.done())
        action.result()
    seconds = time.monotonic() - start
    cpu_seconds, read_count, late_count = np.subtract(read_counters(node), before)
    for answer in answers:
        if answer.snapshot_id is not None:
            check_answer(answer.body)
    result = {
        "phase": name,
        "seconds": round(seconds, 1),
        **{
            kind: describe_latencies([it for it in answers if it.query["columns"] == COLUMNS[kind]])
            for kind in kinds
        },
        "refusal_count": sum(answer.snapshot_id is None for answer in answers),
        "node_late_percent": round(100 * late_count / len(answers), 2),
        "reads_per_lookup": round(read_count / len(answers), 3),
        "cpu_us_per_lookup": round(1e6 * cpu_seconds / len(answers)),
        "resident_mib": node.get_index_status()["joins"][0]["resident_bytes"] >> 20,
        "process_mib": node.read_memory_mib("VmRSS"),
        "peak_mib": node.read_peak_memory_mib(),
    }
    print(json.dumps(result), flush=True)


def measure_join(directory: Path, options: argparse.Namespace) -> None:
    with ExitStack() as stack:
        emulator = Emulator(directory, "brief")
        stack.callback(emulator.stop)
        lake, rng = Lake(directory, emulator.url), np.random.default_rng(2)
        history = lake.create_table()
        commit_files(history, [write_history(history, options.tracks)])
        tracks = lake.create_table("tracks", build_tracks(np.arange(1)).schema)
        commit_files(tracks, first_files := write_tracks(tracks, np.arange(options.tracks)))
        second_files = write_tracks(tracks, rng.permutation(options.tracks))
        config = lake.build_config(joins=[TRACK_JOIN])
        source = {"catalog": "lake", "table": "ravel.tracks"}
        config["indexes"].append(TRACK_INDEX | source | {"max_resident_size": MAX_RESIDENT_SIZE})
        cluster = Cluster(directory, config | {"cache_size": "0B", "limits": LIMITS})
        node = cluster.add_node(environment={"RUST_LOG": "info,lakeseek_query::join=debug"})
        stack.callback(node.stop)
        cluster.wait_until_ready()
        node.get_rows(0, columns=COLUMNS["names"], timeout_ms=100_000)

        def update_tracks() -> None:
            deadline = time.monotonic() + 2 * options.seconds
            while time.monotonic() < deadline:
                numbers = rng.choice(options.tracks, UPDATED_TRACK_COUNT, replace=False)
                keys = build_tracks(numbers).select(["track_id"]).to_pylist()
                files = [write_equality_deletes(tracks, keys), *write_tracks(tracks, numbers)]
                commit_files(tracks, files)
                first_files.extend(files)
                cluster.wait_for_snapshot(tracks, "tracks")

        def rewrite_tracks() -> None:
            commit_files(tracks, second_files, {file.file_path for file in first_files})
            cluster.wait_for_snapshot(tracks, "tracks")
            time.sleep(2)

        for kinds in [["names"], ["ids"], ["names"], *[list(COLUMNS)] * 3]:
            measure_phase(
                "no commits", node, kinds, options.rate, lambda: time.sleep(options.seconds)
            )
        measure_phase("upserts", node, list(COLUMNS), options.rate, update_tracks)
        measure_phase("rewrite", node, list(COLUMNS), options.rate, rewrite_tracks)
        print(*re.findall(r"\w+ a joined index.*", node.read_log()), sep="\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tracks", type=int, default=10_000_000)
    parser.add_argument("--rate", type=float, default=200)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--directory")
    options = parser.parse_args()
    set_test_environment()
    gc.disable()  # A collection would make lookups late.
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        measure_join(Path(directory), options)

#!/usr/bin/env python3
"""Run the one-core scenarios of docs/operating/performance.md side by side, at fixed rates.

Each scenario takes four of the process's CPUs. To compare two builds, alternate between them:

    scripts/measure_one_core.py --server-binary lakeseek-0.3.2 --skip ravel-2 delta
"""

import argparse
import json
import os
import queue
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CPUS_PER_SCENARIO = 4
TABLE = "--listeners 100000 --files-per-hour 4000"
RAVEL = "ravel --table-size 2GB --retention 2s"
PAUSE_SECONDS = (3, 7, 11, 15)
PAUSES = " ".join(f"--fault pause:0@{second}s+50ms" for second in PAUSE_SECONDS)
# The arguments of `lakeseek bench`, and the rates.
SCENARIOS = {
    "main": (f"main {TABLE}", [1_400, 2_000, 2_400, 6_000]),
    "paused": (f"main {TABLE} {PAUSES}", [2_000]),
    "long-history": ("long-history --listeners 40", [2_000, 2_600]),
    "one-read": (f"one-read {TABLE}", [2_500, 3_200]),
    "monthly": (f"monthly --row-group-size 32KiB {TABLE}", [250, 350]),
    "stock-window": ("stock-window --listeners 100000", [70, 100]),
    "delta": ("stock-window --delta-lake --listeners 100000", [70, 100]),
    "yearly": ("yearly --listeners 100000", [500]),
    "fanout-30": ("fanout-30 --listeners 100000", [150]),
    "stock": ("stock --listeners 100000", [10]),
    "unsorted": (f"unsorted {TABLE}", [1_400]),
    "cold-s3": (f"main --profile cold-s3 {TABLE}", [1_400]),
    "ravel": (RAVEL, [1_500]),
    "ravel-2": (f"{RAVEL} --set row_groups_per_range=2", [1_500]),
}


def run_scenario(arguments: argparse.Namespace, name: str, rate: int, cpus: list[int]) -> str:
    cpu_list = ",".join(map(str, cpus))
    command = ["taskset", "-c", cpu_list, arguments.binary, "bench", *SCENARIOS[name][0].split()]
    command += f"--tls --nodes 1 --rate {rate} --cpus {cpu_list} --json".split()
    command += ["--duration", f"{arguments.seconds}s"]
    command += ["--server-binary", arguments.server_binary or arguments.binary]
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run([*command, "--data-dir", directory], capture_output=True, text=True)
    if result.returncode != 0:
        return f"{name} {rate} failed: {result.stderr.strip()[-100:]}"
    report = json.loads(result.stdout.splitlines()[-1])
    cells = [
        f"{name} {rate} {report['lookups_per_second']:.0f}",
        f"{report['p99_ms']:g} {100 - report['worst_minute_timely_percent']:.2f}",
        f"{report['cpu_microseconds_per_lookup']:.0f} {report['gets_per_lookup']:.2f}",
        f"{report['index_percent_of_table']:.2f}",
    ]
    if report["faults"]:
        late_counts = [second["misses"] for second in report["seconds"]]
        cells.append(str([sum(late_counts[start - 1 : start + 2]) for start in PAUSE_SECONDS]))
    return " ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/lakeseek")
    parser.add_argument("--server-binary", type=Path, help="for the node (default: --binary)")
    parser.add_argument("--seconds", type=int, default=300, help="of each run; at least 17")
    parser.add_argument("--skip", nargs="+", choices=SCENARIOS, default=[])
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    free_cpus: queue.Queue[list[int]] = queue.Queue()
    for end in range(CPUS_PER_SCENARIO, len(cpus) + 1, CPUS_PER_SCENARIO):
        free_cpus.put(cpus[end - CPUS_PER_SCENARIO : end])
    if free_cpus.empty():
        parser.error(f"a scenario needs {CPUS_PER_SCENARIO} CPUs, but {len(cpus)} are available")

    def run_on_free_cpus(run: tuple[str, int]) -> str:
        own_cpus = free_cpus.get()
        try:
            return run_scenario(arguments, *run, own_cpus)
        finally:
            free_cpus.put(own_cpus)

    names = [name for name in SCENARIOS if name not in arguments.skip]
    runs = [(name, rate) for name in names for rate in SCENARIOS[name][1]]
    print("scenario offered answered p99_ms late_% cpu_us gets index_% [late per pause]")
    with ThreadPoolExecutor(free_cpus.qsize()) as executor:
        for line in executor.map(run_on_free_cpus, runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()

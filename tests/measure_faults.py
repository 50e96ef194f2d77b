"""Run the fault plans of `lakeseek bench main --tls` side by side, and print one line for each.

A line has the percentages within 60 ms from 2 s after the fault began, in the worst second and in
the worst minute, and the percentage refused. It needs root, and 8 CPUs for each concurrent run.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NODE_PLANS = [
    "rolling-restart",
    "slow-cpu",
    "packet-loss",
    "one-way-cut",
    "slow-store-path",
    "failing-data-reads",
    "slow-disk",
]
SERVICE_PLANS = [
    "other-index-batches",
    "other-index-backfill",
    "store-throttling",
    "index-store-outage",
    "compaction-with-expiry",
]
DEFAULT_JOBS = [f"{plan}:{client}" for plan in NODE_PLANS for client in ("rust", "round-robin")]
DEFAULT_JOBS += [f"{plan}:rust" for plan in SERVICE_PLANS]


def run_job(job, cpus, arguments):
    plan, client = job.split(":")
    command = [arguments.binary, "bench", "main", "--tls", "--listeners", "200000", "--json"]
    command += ["--fault-plan", plan, "--client", client, "--rate", str(arguments.rate)]
    command += ["--duration", arguments.duration, "--data-dir", arguments.data_dir]
    command += ["--zones", "3"] if plan == "zone-outage" else []
    if client == "rust" and plan in NODE_PLANS:
        command.remove("--json")
        command[:0] = [sys.executable, Path(__file__).with_name("measure_python_client.py")]
    cpu_list = ",".join(map(str, cpus))
    result = subprocess.run(["taskset", "-c", cpu_list, *command], capture_output=True, text=True)
    if not result.stdout:
        return f"{job} failed: {result.stderr[-200:]}"
    report = json.loads(result.stdout)
    worst_second = min(step["worst_second_timely_percent"] for step in report["fault_steps"])
    figures = {
        "": report["fault_timely_percent"],
        "python ": report.get("python_timely_percent"),
        "s ": worst_second,
        "min ": report["worst_minute_timely_percent"],
        "refused ": report["fault_refused_percent"] or None,
        "removal_s ": report["removal_seconds"],
        "wrong ": report["wrong_answers"] or None,
        "cpu ": 100 * report["serving_utilization"],
    }
    line = " ".join(f"{name}{value:.2f}" for name, value in figures.items() if value is not None)
    if arguments.seconds:
        shares = (it["misses"] / max(it["lookups"], 1) for it in report["seconds"])
        late = (f"{index}:{100 * it:.0f}" for index, it in enumerate(shares) if it > 0.015)
        line += f" late [{' '.join(late)}]"
    return f"{job} {line}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("jobs", nargs="*", default=DEFAULT_JOBS, metavar="PLAN:CLIENT")
    parser.add_argument("--data-dir", required=True, help="has the base files of an earlier run")
    parser.add_argument("--rate", type=int, default=4_000)
    parser.add_argument("--duration", default="60s")
    parser.add_argument("--cpus-per-run", type=int, default=8, help="zone-outage needs 12")
    parser.add_argument("--seconds", action="store_true", help="list those over 1.5%% late")
    arguments = parser.parse_intermixed_args()
    cpus, size, groups = sorted(os.sched_getaffinity(0)), arguments.cpus_per_run, queue.Queue()
    for start in range(0, len(cpus) - size + 1, size):
        groups.put(cpus[start : start + size])

    def run_on_free_cpus(job):
        group = groups.get()
        try:
            return run_job(job, group, arguments)
        finally:
            groups.put(group)

    with ThreadPoolExecutor(groups.qsize()) as executor:
        for line in executor.map(run_on_free_cpus, arguments.jobs):
            print(line, flush=True)


if __name__ == "__main__":
    main()

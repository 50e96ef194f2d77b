"""Run the fault plans of `lakeseek bench main --tls` side by side, and print one line for each.

A line has the percentages within 60 ms from 2 s after the fault began, in the worst second and in
the worst minute, and the percentage refused. `before` is the percentage before the fault, and
`removed` that after the round-robin client has removed the node. It needs root, and 8 CPUs for each
concurrent run.
"""

import argparse
import json
import math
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


def compute_timely_percent(seconds):
    return 100 - 100 * sum(it["misses"] for it in seconds) / sum(it["lookups"] for it in seconds)


def run_job(job, cpus, arguments):
    plan, client, *overrides = job.split(":")
    options = {"fault-plan": plan, "client": client, "rate": arguments.rate, "listeners": 200_000}
    options |= {"duration": arguments.duration, "data-dir": arguments.data_dir}
    options |= {"zones": 3} if plan == "zone-outage" else {}
    options |= dict(override.split("=") for override in overrides)
    command = [arguments.binary, "bench", "main", "--tls", "--json"]
    command += [text for name, value in options.items() for text in (f"--{name}", str(value))]
    if client == "rust" and plan in NODE_PLANS:
        command.remove("--json")
        command[:0] = [sys.executable, Path(__file__).with_name("measure_python_client.py")]
    cpu_list = ",".join(map(str, cpus))
    result = subprocess.run(["taskset", "-c", cpu_list, *command], capture_output=True, text=True)
    if not result.stdout:
        return f"{job} failed: {result.stderr[-200:]}"
    report = json.loads(result.stdout)
    worst_second = min(step["worst_second_timely_percent"] for step in report["fault_steps"])
    step, removal_seconds = report["fault_steps"][0], report["removal_seconds"]
    start_seconds, end_index = step["start_seconds"], math.ceil(step["end_seconds"])
    removal_index = math.ceil(start_seconds + (removal_seconds or step["end_seconds"]))
    remainder = report["seconds"][removal_index:end_index]
    figures = {
        "": report["fault_timely_percent"],
        "before ": compute_timely_percent(report["seconds"][: int(start_seconds)]),
        "removed ": compute_timely_percent(remainder) if remainder else None,
        "s ": worst_second,
        "min ": report["worst_minute_timely_percent"],
        "refused ": report["fault_refused_percent"] or None,
        "removal_s ": removal_seconds,
        "step_s ": step["end_seconds"] - start_seconds,
        "wrong ": report["wrong_answers"] or None,
        "cpu ": 100 * report["serving_utilization"],
    }
    line = " ".join(f"{name}{value:.2f}" for name, value in figures.items() if value is not None)
    line += "".join(f" {code} {count}" for code, count in report["refusals_by_code"].items())
    for name in ("python", "python_before_fault"):
        if name in report:
            line += f" {name} " + "/".join(f"{it:.2f}" for it in report[name].values())
    if arguments.seconds:
        shares = (it["misses"] / max(it["lookups"], 1) for it in report["seconds"])
        late = (f"{index}:{100 * it:.0f}" for index, it in enumerate(shares) if it > 0.015)
        line += f" late [{' '.join(late)}]"
    return f"{job} {line}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("jobs", nargs="*", default=DEFAULT_JOBS, metavar="PLAN:CLIENT[:NAME=VALUE]")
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

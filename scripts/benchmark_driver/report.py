"""Merges the results of all hosts into one report."""

import gzip
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from .plan import Plan
from .time_breakdown import build_time_breakdown


def sum_store_counters(plan: Plan) -> tuple[Counter[str], Counter[str]]:
    """Return the requests of the measured period: to all buckets, and to the index store."""
    totals: Counter[str] = Counter()
    index_totals: Counter[str] = Counter()
    for host in plan.fleet.stores:
        for name, sign in (("start", -1), ("end", 1)):
            path = plan.options.results / host.name / f"counters-{name}.json"
            counters = json.loads(path.read_text())
            totals.update({key: sign * count for key, count in counters["total"].items()})
            index_counts = counters["buckets"].get("ravel-index", {})
            index_totals.update({key: sign * count for key, count in index_counts.items()})
    return totals, index_totals


def summarize_fault_steps(plan: Plan, seconds: list[dict[str, int]]) -> dict[str, Any]:
    starts = {"no_fault": 0, **plan.faults.steps}
    ends = [*plan.faults.steps.values(), len(seconds)]
    steps = {}
    for (name, start), end in zip(starts.items(), ends, strict=True):
        if busy_seconds := [second for second in seconds[start:end] if second["lookups"]]:
            lookup_count = sum(second["lookups"] for second in busy_seconds)
            worst_share = max(second["misses"] / second["lookups"] for second in busy_seconds)
            steps[name] = {
                "start_second": start,
                "timely_percent": 100 - 100 * sum(s["misses"] for s in busy_seconds) / lookup_count,
                "worst_second_timely_percent": 100 - 100 * worst_share,
                "refusals": sum(second["refusals"] for second in busy_seconds),
            }
    return steps


def print_report(plan: Plan) -> None:
    options, fleet = plan.options, plan.fleet
    with tempfile.TemporaryDirectory() as directory:
        paths = list(options.results.glob(f"{fleet.primary.name}/commits.json"))
        paths += options.results.glob(f"{fleet.primary.name}/synthesis.json")
        for host in fleet.by_role["load"]:
            paths.append(Path(directory, host.name + ".json"))
            content = (options.results / host.name / "load.json.gz").read_bytes()
            paths[-1].write_bytes(gzip.decompress(content))
        command = [options.local_binary or options.binary, "bench", *options.workload]
        command += ["--part", "merge", "--json", "--input", *paths]
        merge = subprocess.run(command, stdout=subprocess.PIPE)
        if not merge.stdout:
            sys.exit(merge.returncode)
    report: dict[str, Any] = json.loads(merge.stdout.splitlines()[-1])
    totals, index_totals = sum_store_counters(plan)
    answer_count = max(report["lookups_per_second"] * report["duration_seconds"], 1)
    index_get_count = index_totals["gets"] + index_totals["heads"]
    report["serving_nodes"] = len(fleet.by_role["serve"])
    report["gets_per_lookup"] = (totals["gets"] + totals["heads"]) / answer_count
    report["index_store_gets_per_lookup"] = index_get_count / answer_count
    report["bytes_per_lookup"] = totals["get_bytes"] / answer_count
    report["throttled_gets"] = totals["throttled"]
    if plan.faults.steps:
        report["fault_steps"] = summarize_fault_steps(plan, report["seconds"])
    report["time_breakdown"] = build_time_breakdown(plan, report.pop("by_generator"))
    print(json.dumps(report))
    sys.exit(merge.returncode)

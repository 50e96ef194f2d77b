"""Where the time went: by phase, by machine and by lookup, from each host's samples.

Machines and lookups are measured until the first fault, because a restart resets a node's counters.
"""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .hosts import ROLES
from .plan import Plan
from .samples import CPU_STATES, Sample, parse_samples

TICKS_PER_SECOND = 100
PAGE_BYTES = 4_096
LISTED_NODE_COUNT = 5


def summarize_values(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    quantiles = {"p50": 0.5, "p90": 0.9, "max": 1}
    return {name: ordered[math.ceil(q * len(ordered)) - 1] for name, q in quantiles.items()}


def summarize_phases(results: Path) -> dict[str, dict[str, float]]:
    """Return the seconds after which half, 90% and all of the hosts had finished each phase."""
    durations = defaultdict(list)
    for path in results.glob("*/phases"):
        # Only the last run of a repeated phase counts.
        lines = {line.split()[0]: line.split() for line in path.read_text().splitlines()}
        for name, start, end in lines.values():
            durations[name].append(float(end) - float(start))
    return {name: summarize_values(values) for name, values in durations.items()}


def sum_matches(change: Sample, pattern: str) -> float:
    return sum(value for name, value in change.items() if re.match(pattern, name))


def describe_machine(change: Sample) -> dict[str, float]:
    """The kernel, tunnels and other processes are the busy time outside the host's own job."""
    total_ticks = max(1, sum(change[state] for state in CPU_STATES))
    ticks = {
        "process_percent": change["process"],
        "idle_percent": change["idle"],
        "disk_wait_percent": change["iowait"],
        "stolen_percent": change["steal"],
    }
    ticks["outside_process_percent"] = total_ticks - sum(ticks.values())
    description = {name: 100 * count / total_ticks for name, count in ticks.items()}
    # A tunnel's traffic is counted on several interfaces, so only the busiest one is reported.
    names = [name.partition(":")[2] for name in change if name.startswith("packets:")]
    interface = max(names, key=lambda it: (it != "lo", change[f"packets:{it}"]))
    for direction in ("received", "sent"):
        byte_count = change[f"{direction}:{interface}"]
        description[f"{direction}_megabytes_per_second"] = byte_count / 1e6 / change["time"]
    return description | {"packets_per_second": change[f"packets:{interface}"] / change["time"]}


def describe_reply_delays(directory: Path, bucket: str) -> dict[str, float]:
    """Return an emulator's own delay of the reads of `bucket`, in the whole measured period."""
    start, end = (
        Counter(json.loads((directory / f"delays-{name}.json").read_text()).get(bucket))
        for name in ("start", "end")
    )
    change = end - start
    reply_count = max(1, change["replies"])
    return {
        "mean_delay_ms": change["total_us"] / 1e3 / reply_count,
        "over_5_ms_percent": 100 * change["over_5_ms"] / reply_count,
        "over_20_ms_percent": 100 * change["over_20_ms"] / reply_count,
    }


def describe_emulator(directory: Path) -> dict[str, float]:
    """The delay of an index store read includes that of the object's owner."""
    index_delays = describe_reply_delays(directory, "ravel-index")
    index_columns = {f"index_store_{name}": value for name, value in index_delays.items()}
    return describe_reply_delays(directory, "ravel-lake") | index_columns


def describe_node(change: Sample) -> dict[str, float]:
    lookup_count = max(1, sum_matches(change, "lakeseek_lookup_duration_seconds_count"))
    timely_count = sum_matches(change, r'lakeseek_lookup_duration_seconds_bucket.*le="0\.06"')
    return {
        "lookups_per_second": lookup_count / change["time"],
        "late_percent": 100 - 100 * timely_count / lookup_count,
        "cpu_microseconds_per_lookup": change["process"] * 1e6 / TICKS_PER_SECOND / lookup_count,
        **describe_machine(change),
    }


def summarize_columns(rows: list[dict[str, float]]) -> dict[str, dict[str, float]]:
    return {name: summarize_values(row[name] for row in rows) for name in rows[0]}


def build_time_breakdown(plan: Plan, generators: list[dict[str, float]]) -> dict[str, Any]:
    """`generators` has the merged report's row of each load host."""
    options, fleet = plan.options, plan.fleet
    # A sample at the time of the first fault could already be affected by it.
    has_fault = plan.faults.first_fault_time < options.seconds
    last_index = (plan.faults.first_fault_time - 1) // options.sample_seconds if has_fault else -1
    samples = {h: parse_samples(options.results / h.name / "samples.gz") for h in fleet.hosts}
    breakdown: dict[str, Any] = {"phase_seconds": summarize_phases(options.results)}
    breakdown["peak_rss_bytes"] = PAGE_BYTES * max(
        sample["resident_pages"] for host in fleet.by_role["serve"] for sample in samples[host]
    )
    if last_index == 0:
        return breakdown
    changes = {}
    for host, host_samples in samples.items():
        # A generator has ended at the last sample.
        is_last_load_sample = host.role == "load" and not has_fault and len(host_samples) > 2
        last_sample = host_samples[-2 if is_last_load_sample else last_index]
        changes[host] = defaultdict(
            float, {name: value - host_samples[0][name] for name, value in last_sample.items()}
        )
    rows = {
        host: (describe_node if host.role == "serve" else describe_machine)(change)
        for host, change in changes.items()
    }
    for host in fleet.stores:
        rows[host] = describe_emulator(options.results / host.name) | rows[host]
    for host, generator in zip(fleet.by_role["load"], generators, strict=True):
        rows[host] = generator | rows[host]
    for role in ROLES:
        if fleet.by_role[role]:
            breakdown[role] = summarize_columns([rows[host] for host in fleet.by_role[role]])
    breakdown["emulators"] = {host.name: rows[host] for host in fleet.stores}
    breakdown["generators"] = {host.name: rows[host] for host in fleet.by_role["load"]}
    nodes = {host.name: rows[host] for host in fleet.by_role["serve"]}
    latest_names = sorted(nodes, key=lambda name: -nodes[name]["late_percent"])
    breakdown["latest_nodes"] = {name: nodes[name] for name in latest_names[:LISTED_NODE_COUNT]}
    totals: Sample = defaultdict(float)
    for host in fleet.by_role["serve"]:
        for name, value in changes[host].items():
            totals[name] += value
    lookup_count = max(1, sum_matches(totals, "lakeseek_lookup_duration_seconds_count"))
    breakdown["counters_per_lookup"] = {
        name: value / lookup_count
        for name, value in sorted(totals.items())
        if value and re.match(r"lakeseek_\w+_(total|sum|count)\b", name)
    }
    return breakdown

"""Measure the Python client during a fault plan of `lakeseek bench main`, beside its own load.

The arguments are the benchmark's command, which must have --tls, --listeners and --fault-plan.
The output is the benchmark's JSON report, with `python_timely_percent` and `python_refused_percent`
for the first fault, from 2 s after its start.
"""

import asyncio
import ctypes
import json
import os
import random
import re
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

import lakeseek

LOOKUPS_PER_SECOND = 150
LATENCY_TARGET_SECONDS = 0.06
REACTION_SECONDS = 2
# Those of crates/lakeseek-bench/src/model/random.rs.
INCREMENT = 0x9E37_79B9_7F4A_7C15
MASK = (1 << 64) - 1


def mix_bits(value):
    value = (value ^ value >> 30) * 0xBF58_476D_1CE4_E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D0_49BB_1331_11EB & MASK
    return value ^ value >> 31


def compute_listener_id(ordinal):
    """For --seed 1."""
    bits = mix_bits(mix_bits(mix_bits(1 + INCREMENT) ^ ordinal) + INCREMENT & MASK)
    return bits - (bits >> 63 << 64)


def find_nodes(process):
    """Return the URL of each node that `process` has started, by its process id."""
    urls = {}
    for path in Path(f"/proc/{process.pid}/task").glob("*/children"):
        for process_id in path.read_text().split():
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            if "serve" in arguments:
                urls[process_id] = f"https://{arguments[arguments.index('--listen') + 1]}"
    return urls


def read_credentials(process_id):
    """Return the client's options, from the files that the benchmark has written for its nodes."""
    arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
    config = tomllib.loads(Path(arguments[arguments.index("--config") + 1]).read_text())
    certificate = next(it for it in config["tls"].values() if it.endswith(".crt"))
    return {"ca_file": certificate, "token": Path(certificate).with_name("token").read_text()}


def join_network(process_id):
    """A plan that drops packets has a network namespace of its own."""
    path = f"/proc/{process_id}/ns/net"
    if os.readlink(path) != os.readlink("/proc/self/ns/net"):
        with open(path) as file:
            assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0, f"cannot join {path}"


async def send_lookups(process, urls, options, listener_count):
    """Return each lookup's scheduled time and latency, which is None after a refusal."""
    outcomes, send_time = [], time.monotonic()

    async def send_lookup(client, send_time):
        key = compute_listener_id(random.randrange(listener_count))
        try:
            rows = await client.get_rows("history", key)
        except lakeseek.LakeseekError:
            outcomes.append((send_time, None))
            return
        outcomes.append((send_time, time.monotonic() - send_time))
        assert set(rows.table["listener_id"].unique().to_pylist()) <= {key}

    async with lakeseek.AsyncClient(urls, **options) as client, asyncio.TaskGroup() as tasks:
        while process.poll() is None:
            send_time += random.expovariate(LOOKUPS_PER_SECOND)
            await asyncio.sleep(send_time - time.monotonic())
            tasks.create_task(send_lookup(client, send_time))
    return outcomes


def main():
    command, fault_times, is_loaded = [*sys.argv[1:], "--json"], [], threading.Event()
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    report_lines = []

    def follow_log():
        for line in process.stderr:
            sys.stderr.write(line)
            if re.search(r"Measuring", line):
                is_loaded.set()
            if re.search(r"Fault at", line):
                fault_times.append(time.monotonic())
        is_loaded.set()

    threading.Thread(target=follow_log).start()
    reader = threading.Thread(target=lambda: report_lines.extend(process.stdout))
    reader.start()
    is_loaded.wait()
    urls = find_nodes(process)
    join_network(next(iter(urls)))
    options = read_credentials(next(iter(urls)))
    # The last CPU is one of the load generator's.
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    listener_count = int(command[command.index("--listeners") + 1])
    outcomes = asyncio.run(send_lookups(process, list(urls.values()), options, listener_count))
    reader.join()
    report = json.loads(report_lines[-1])
    step = report["fault_steps"][0]
    start, end = fault_times[0], fault_times[0] + step["end_seconds"] - step["start_seconds"]
    latencies = [latency for time_, latency in outcomes if start + REACTION_SECONDS <= time_ < end]
    timely_count = sum(it is not None and it <= LATENCY_TARGET_SECONDS for it in latencies)
    report["python_timely_percent"] = 100 * timely_count / len(latencies)
    report["python_refused_percent"] = 100 * latencies.count(None) / len(latencies)
    print(json.dumps(report))


if __name__ == "__main__":
    main()

"""Measure the Python client during a fault plan of `lakeseek bench main`, beside its own load.

The arguments are the benchmark's command, which must have --tls, --listeners and --fault-plan.
The output is the benchmark's JSON report, with `python` for the first fault, from 2 s after its
start, and `python_before_fault`. Latency runs from the scheduled time. `timely_percent_from_call`
omits the wait for the event loop before the call, which may be this script's or the client's.
"""

import asyncio
import ctypes
import json
import math
import os
import random
import re
import statistics
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path
from typing import NamedTuple

import lakeseek
import pyarrow.compute

LOOKUPS_PER_SECOND = 150
LATENCY_TARGET_SECONDS = 0.06
REACTION_SECONDS = 2
# Those of crates/lakeseek-bench/src/model/random.rs.
INCREMENT = 0x9E37_79B9_7F4A_7C15
MASK = (1 << 64) - 1


class Outcome(NamedTuple):
    send_time: float
    delay_seconds: float
    # Infinite after a refusal.
    latency_seconds: float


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
    """Return an `Outcome` for each lookup."""
    outcomes, loop = [], asyncio.get_running_loop()

    async def send_lookup(client, key, send_time):
        delay_seconds = time.monotonic() - send_time
        try:
            rows = await client.get_rows("history", key)
        except lakeseek.LakeseekError:
            outcomes.append(Outcome(send_time, delay_seconds, math.inf))
            return
        outcomes.append(Outcome(send_time, delay_seconds, time.monotonic() - send_time))
        assert set(pyarrow.compute.unique(rows.table["listener_id"]).to_pylist()) <= {key}

    def schedule_lookups(client, tasks):
        """The event loop's own timer would add up to a millisecond to each lookup."""
        send_time = time.monotonic()
        while process.poll() is None:
            send_time += random.expovariate(LOOKUPS_PER_SECOND)
            lookup = send_lookup(
                client, compute_listener_id(random.randrange(listener_count)), send_time
            )
            time.sleep(max(send_time - time.monotonic(), 0))
            loop.call_soon_threadsafe(tasks.create_task, lookup)

    async with lakeseek.AsyncClient(urls, **options) as client, asyncio.TaskGroup() as tasks:
        await asyncio.to_thread(schedule_lookups, client, tasks)
    return outcomes


def summarize_outcomes(outcomes, start_time, end_time):
    outcomes = [it for it in outcomes if start_time + REACTION_SECONDS <= it.send_time < end_time]

    def compute_percent(latencies):
        return 100 * sum(it <= LATENCY_TARGET_SECONDS for it in latencies) / len(outcomes)

    delays = [it.delay_seconds for it in outcomes]
    return {
        "timely_percent": compute_percent(it.latency_seconds for it in outcomes),
        "timely_percent_from_call": compute_percent(
            it.latency_seconds - it.delay_seconds for it in outcomes
        ),
        "refused_percent": 100 * statistics.mean(it.latency_seconds == math.inf for it in outcomes),
        "send_delay_p99_ms": 1e3 * statistics.quantiles(delays, n=100)[-1],
    }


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
    # The last CPU is one of the load generator's, whose time slices must not count as latency.
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    listener_count = int(command[command.index("--listeners") + 1])
    outcomes = asyncio.run(send_lookups(process, list(urls.values()), options, listener_count))
    reader.join()
    report = json.loads(report_lines[-1])
    step = report["fault_steps"][0]
    start, end = fault_times[0], fault_times[0] + step["end_seconds"] - step["start_seconds"]
    report["python"] = summarize_outcomes(outcomes, start, end)
    report["python_before_fault"] = summarize_outcomes(outcomes, outcomes[0].send_time, start)
    print(json.dumps(report))


if __name__ == "__main__":
    main()

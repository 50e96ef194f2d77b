"""Runs the table writer and the clients until SIGTERM.

It creates the table first, then reads one line with the nodes' URLs from standard input.
"""

import argparse
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history.client import choose_operation, execute_operation
from history.delta_lake import DeltaLakeWriter
from history.records import COMMITS_FILE, OPERATIONS_FILE, Operation, RecordLog
from history.tenants import TenantTableWriter
from history.writer import TableWriter

WRITERS = {"iceberg": TableWriter, "delta": DeltaLakeWriter, "tenants": TenantTableWriter}
# Requests to an unresponsive node must not use up the threads that the other nodes need.
MAX_REQUESTS_PER_NODE = 32


def run_writer(writer: TableWriter, stop: threading.Event) -> None:
    """Commit in bursts, so that nodes serve both with and without a pending version."""
    try:
        while not stop.wait(writer.rng.choice([0.1, 0.1, 0.3, 0.3, 0.6, 1, 3])):
            writer.commit_random_change()
    finally:
        stop.set()


def run_clients(
    options: argparse.Namespace, served_snapshot_ids: set[str | None], stop: threading.Event
) -> None:
    log = RecordLog(options.directory / OPERATIONS_FILE)
    rng = random.Random(options.seed)
    slots = {url: threading.Semaphore(MAX_REQUESTS_PER_NODE) for url in options.urls}

    def record_operation(operation: Operation) -> None:
        log.append_record(execute_operation(operation, options.format))
        served_snapshot_ids.add(operation.snapshot_id)
        slots[operation.node].release()

    with ThreadPoolExecutor(MAX_REQUESTS_PER_NODE * len(slots)) as executor:
        while not stop.wait(rng.expovariate(options.rate)):
            operation = choose_operation(rng, options.urls)
            if slots[operation.node].acquire(blocking=False):
                executor.submit(record_operation, operation)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="receives the history")
    parser.add_argument("--endpoint", required=True, help="an emulator with the bucket `lake`")
    parser.add_argument("--rate", type=float, default=200, help="operations per second")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--format", choices=WRITERS, default="iceberg")
    options = parser.parse_args()

    stop = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stop.set())
    commit_log = RecordLog(options.directory / COMMITS_FILE)
    writer = WRITERS[options.format](
        options.endpoint, commit_log, random.Random(options.seed), options.directory
    )
    print("table created", flush=True)
    options.urls = input().split()
    with ThreadPoolExecutor() as executor:
        clients = executor.submit(run_clients, options, writer.served_snapshot_ids, stop)
        clients.add_done_callback(lambda _: stop.set())
        executor.submit(run_writer, writer, stop).result()
        clients.result()


if __name__ == "__main__":
    main()

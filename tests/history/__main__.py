"""Injects faults in random order under load, then checks the recorded history."""

import argparse
import tempfile
import time
from pathlib import Path

from harness.processes import set_test_environment

from history.checker import check_history, exit_with_report
from history.deployment import INCLUDED_COLUMNS, NODE_ROLES, Deployment
from history.faults import (
    FAULT_GROUPS,
    PURGING_FAULTS,
    Fault,
    large_cluster,
    long_outages,
    run_fault,
)


def main() -> None:
    groups = FAULT_GROUPS | {
        "large_cluster": large_cluster.FAULTS,
        "long_outages": long_outages.FAULTS,
        "purging": PURGING_FAULTS,
    }
    faults_by_name = groups | {
        fault.__name__: [fault] for group in groups.values() for fault in group
    }
    parser = argparse.ArgumentParser(prog="python -m history", description=__doc__)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--nodes", type=int, default=len(NODE_ROLES))
    parser.add_argument("--rate", type=float, default=300, help="operations per second")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--faults", nargs="+", choices=faults_by_name, default=list(FAULT_GROUPS))
    parser.add_argument(
        "--overlap", action="store_true", help="add storage faults and an absent node"
    )
    parser.add_argument("--included-columns", action="store_true", help="serve from the index")
    parser.add_argument("--format", choices=["iceberg", "delta", "tenants"], default="iceberg")
    options = parser.parse_args()
    faults = [fault for name in options.faults for fault in faults_by_name[name]]

    set_test_environment()
    directory = Path(tempfile.mkdtemp(prefix="lakeseek-history-"))
    print(f"seed {options.seed}; the history and logs are in {directory}")
    with Deployment(directory, options.seed, options.rate) as deployment:
        deployment.table_format = options.format
        if options.included_columns:
            deployment.index_settings = INCLUDED_COLUMNS
        deployment.start_processes(options.nodes)
        end_time = time.monotonic() + 60 * options.minutes
        remaining: list[Fault] = []
        while time.monotonic() < end_time:
            remaining = remaining or deployment.rng.sample(faults, len(faults))
            run_fault(deployment, remaining.pop(), options.overlap)
    exit_with_report(check_history(directory))


main()

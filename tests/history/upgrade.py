"""Upgrades a cluster from an earlier binary, one node at a time, under load and commits.

Besides the promises, it requires that no lookup is refused and that the index is not rebuilt.
"""

import argparse
import signal
import tempfile
import time
from pathlib import Path

from harness.processes import BINARY, set_test_environment, wait_until

from history.checker import check_history, exit_with_report
from history.deployment import NODE_ROLES, Deployment, ProxiedNode
from history.faults.processes import stop_nodes
from history.records import read_operations


def list_generations(deployment: Deployment) -> set[Path]:
    return {path.parent for path in deployment.index_store.glob("indexes/**/deltas")}


def has_format_level(node: ProxiedNode, level: int) -> bool:
    return f"lakeseek_cluster_format_level {level}\n" in node.send_get("/metrics").text


def restart_node(deployment: Deployment, node: ProxiedNode, program: Path) -> None:
    with stop_nodes([node], signal.SIGTERM):
        node.program = [program]
    wait_until(node.is_ready, "the restarted node")
    deployment.wait_for_new_commit()


def upgrade_cluster(deployment: Deployment) -> None:
    """In the mixed cluster, nodes of each release lead, index, hold replicas and serve."""
    start_time, generations = time.monotonic(), list_generations(deployment)
    assert len(generations) == 1
    first_leader = deployment.find_leader()
    last_indexer = next(node for node in deployment.indexers if node is not first_leader)
    others = [node for node in deployment.nodes if node not in (first_leader, last_indexer)]
    deployment.rng.shuffle(others)
    for node in [*others, first_leader]:
        restart_node(deployment, node, BINARY)
    if deployment.find_leader() is last_indexer:
        with stop_nodes([last_indexer], signal.SIGTERM):
            deployment.wait_for_new_commit([last_indexer])
    deployment.wait_for_new_commit()
    assert has_format_level(first_leader, 1)
    restart_node(deployment, last_indexer, BINARY)
    nodes = deployment.nodes
    wait_until(lambda: all(has_format_level(node, 4) for node in nodes), "the level", 240)
    for _ in range(2):
        deployment.wait_for_new_commit()
    assert list_generations(deployment) == generations, "the index was rebuilt"
    for operation in read_operations(deployment.directory):
        assert operation.start_time < start_time or operation.status != 503, operation


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m history.upgrade", description=__doc__)
    parser.add_argument("earlier_binary", type=Path)
    parser.add_argument("--nodes", type=int, default=len(NODE_ROLES))
    parser.add_argument("--rate", type=float, default=300, help="operations per second")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()

    set_test_environment()
    directory = Path(tempfile.mkdtemp(prefix="lakeseek-upgrade-"))
    print(f"seed {options.seed}; the history and logs are in {directory}")
    with Deployment(directory, options.seed, options.rate, [options.earlier_binary]) as deployment:
        deployment.start_processes(options.nodes)
        upgrade_cluster(deployment)
    exit_with_report(check_history(directory))


if __name__ == "__main__":
    main()

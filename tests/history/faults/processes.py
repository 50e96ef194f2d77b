"""Killed, paused, added and removed processes."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from harness.processes import wait_until

from history.deployment import Deployment, ProxiedNode


@contextmanager
def stop_nodes(nodes: list[ProxiedNode], signal_number: int = signal.SIGKILL) -> Iterator[None]:
    for node in nodes:
        node.stop(signal_number)
    yield
    for node in nodes:
        node.start()


@contextmanager
def pause_nodes(nodes: list[ProxiedNode]) -> Iterator[None]:
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
        os.waitpid(node.process.pid, os.WUNTRACED)
    try:
        yield
    finally:
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)


def kill_leader(deployment: Deployment) -> None:
    nodes = [deployment.find_leader()]
    with stop_nodes(nodes):
        deployment.wait_for_new_commit(nodes)


def delay_reads_of_workers(deployment: Deployment) -> None:
    """The leader's reads are exempt, because its check of each commit also reads data files."""
    leader = deployment.find_leader()
    deployment.emulator.clear_faults()
    for node in set(deployment.indexers) - {leader}:
        conditions = {"suffix": ".parquet", "access_key_id": node.data_directory.name}
        fault = {"type": "delay_reply", "delay_ms": 1_000}
        deployment.emulator.add_fault(fault, method="GET", **conditions)


def kill_leader_among_slow_workers(deployment: Deployment) -> None:
    """Steps outlast the interval between commits, which are scanned during their tails."""
    delay_reads_of_workers(deployment)
    deployment.wait_for_new_commit()
    with stop_nodes(nodes := [deployment.find_leader()]):
        delay_reads_of_workers(deployment)
        deployment.wait_for_new_commit(nodes)
    deployment.emulator.clear_faults()


def pause_leader_and_server(deployment: Deployment) -> None:
    nodes = [deployment.find_leader(), deployment.servers[-1]]
    with pause_nodes(nodes):
        deployment.wait_for_new_commit(nodes)


def kill_all_replicas_of_shard(deployment: Deployment) -> None:
    topology = deployment.find_leader().get_json("/v1/topology")
    replicas = deployment.rng.choice(topology["indexes"]["history"]["replicas"])
    node_ids = {topology["nodes"][index]["id"] for index in replicas}
    nodes = [
        node for node in deployment.servers if node.get_json("/v1/status")["node_id"] in node_ids
    ]
    with stop_nodes(nodes):
        deployment.wait_for_new_commit(nodes)


def kill_all_indexers(deployment: Deployment) -> None:
    with stop_nodes(deployment.indexers):
        deployment.wait_until_stale(set(deployment.servers) - set(deployment.indexers))


def kill_cluster(deployment: Deployment) -> None:
    with stop_nodes(deployment.nodes):
        time.sleep(deployment.rng.uniform(0, 3))


def pause_cluster(deployment: Deployment) -> None:
    with pause_nodes(deployment.nodes):
        time.sleep(deployment.rng.uniform(2, 10))


def restart_nodes_in_turn(deployment: Deployment) -> None:
    for node in deployment.nodes:
        with stop_nodes([node], signal.SIGTERM):
            time.sleep(deployment.rng.uniform(0, 1))


def add_and_remove_node(deployment: Deployment) -> None:
    """The first added node also doubles the shard count."""
    node = deployment.start_node("serve,index")
    deployment.wait_for_new_commit()
    node.stop()


def kill_server_while_ranges_move(deployment: Deployment) -> None:
    """Two nodes join, and get no segment until a node that retains their ranges has been killed."""
    shards = wait_until(lambda: list(deployment.index_store.glob("**/shards")), "a merge")
    for number in range(deployment.started_node_count, deployment.started_node_count + 2):
        for directory in shards:
            prefix = f"index/store/{directory.relative_to(deployment.index_store)}/"
            conditions = {"prefix": prefix, "suffix": ".seg", "access_key_id": f"node-{number}"}
            deployment.emulator.add_fault({"type": "hold_reply"}, **conditions)
    added_nodes = [deployment.start_node("serve") for _ in range(2)]
    deployment.wait_for_new_commit()
    with stop_nodes(nodes := [deployment.servers[-1]]):
        deployment.emulator.send_control("DELETE", "held")
        deployment.wait_for_new_commit(nodes)
    for node in added_nodes:
        node.stop()


FAULTS = [
    kill_leader,
    pause_leader_and_server,
    kill_all_replicas_of_shard,
    kill_all_indexers,
    kill_server_while_ranges_move,
    add_and_remove_node,
    kill_cluster,
    pause_cluster,
    restart_nodes_in_turn,
]

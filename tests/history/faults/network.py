"""Partitions, and writes that reach the store long after their sender was replaced."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

from harness.processes import wait_until

from history.deployment import Deployment, ProxiedNode
from history.faults.processes import pause_nodes, stop_nodes
from history.proxy import Proxy


@contextmanager
def block_proxies(proxies: list[Proxy], *directions: str) -> Iterator[None]:
    for proxy in proxies:
        proxy.block_traffic(*directions)
    yield
    for proxy in proxies:
        proxy.unblock_traffic()


@contextmanager
def intercept_write(deployment: Deployment, path_pattern: bytes) -> Iterator[list[ProxiedNode]]:
    """Delay the next PUT to a matching path and its sender's later requests. Yield the sender."""
    for node in deployment.nodes:
        node.storage_proxy.trigger = re.compile(rb"PUT \S*" + path_pattern + b" ")
    sender = wait_until(
        lambda: next((node for node in deployment.nodes if node.storage_proxy.is_blocked()), None),
        f"a write to {path_pattern!r}",
    )
    for node in set(deployment.nodes) - {sender}:
        node.storage_proxy.unblock_traffic()
    yield [sender]
    sender.storage_proxy.unblock_traffic()


def partition_server(deployment: Deployment) -> None:
    """Clients still reach the node. It reaches neither the store nor another node."""
    node = deployment.servers[-1]
    with block_proxies([node.storage_proxy, *(other.rpc_proxy for other in deployment.nodes)]):
        for _ in range(2):
            deployment.wait_for_new_commit([node])


def partition_leader_from_store(deployment: Deployment) -> None:
    leader = deployment.find_leader()
    with block_proxies([leader.storage_proxy]):
        deployment.wait_for_new_commit([leader])


def block_store_replies_to_leader(deployment: Deployment) -> None:
    leader = deployment.find_leader()
    with block_proxies([leader.storage_proxy], "replies"):
        deployment.wait_for_new_commit([leader])


def block_calls_to_leader(deployment: Deployment) -> None:
    with block_proxies([deployment.find_leader().rpc_proxy]):
        deployment.wait_for_new_commit()


def block_replies_from_followers(deployment: Deployment) -> None:
    """Their heartbeats arrive, so they stay members, but they answer no probe or task."""
    followers = set(deployment.nodes) - {deployment.find_leader()}
    with block_proxies([node.rpc_proxy for node in followers], "replies"):
        deployment.wait_for_new_commit()


def pause_during_head_write(deployment: Deployment) -> None:
    with intercept_write(deployment, rb"/head") as nodes, pause_nodes(nodes):
        deployment.wait_for_new_commit(nodes)


def pause_during_merge_commit(deployment: Deployment) -> None:
    with intercept_write(deployment, rb"/shards/\S*/manifest") as nodes, pause_nodes(nodes):
        for _ in range(2):
            deployment.wait_for_new_commit(nodes)


def kill_during_merge(deployment: Deployment) -> None:
    with intercept_write(deployment, rb"/shards/\S*\.seg") as nodes:
        nodes[0].stop()
        deployment.wait_for_new_commit(nodes)
    nodes[0].start()


def kill_during_indexing(deployment: Deployment) -> None:
    with intercept_write(deployment, rb"/deltas/\S*") as nodes:
        nodes[0].stop()
    with stop_nodes(nodes):
        deployment.wait_for_new_commit(nodes)


FAULTS = [
    partition_server,
    partition_leader_from_store,
    block_store_replies_to_leader,
    block_calls_to_leader,
    block_replies_from_followers,
    pause_during_head_write,
    pause_during_merge_commit,
    kill_during_merge,
    kill_during_indexing,
]

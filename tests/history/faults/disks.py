"""Restarts with an empty, old, corrupt or full local disk."""

import random
import shutil
import subprocess
import tempfile
import warnings
from pathlib import Path

from history.deployment import Deployment, ProxiedNode
from history.faults.processes import pause_nodes, stop_nodes

# Runs a command with a private, full file system at $0. $1 is the number of bytes to leave free.
FULL_DISK_WRAPPER = [
    *("unshare", "--map-root-user", "--mount", "sh", "-ec"),
    """cd "$0"; mount -t tmpfs -o size=16m tmpfs "$0"; cp -r . "$0"; cd /
    cat /dev/zero > "$0/filler" 2> /dev/null || truncate -s "-$1" "$0/filler"; shift; exec "$@" """,
]


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def corrupt_content(content: bytes, rng: random.Random) -> bytes:
    """Return `content` truncated, zeroed or with one bit inverted."""
    if not content:
        return b"\xff"
    offset = rng.randrange(len(content))
    flipped = bytearray(content)
    flipped[offset] ^= 1 << rng.randrange(8)
    return rng.choice([content[:offset], bytes(len(content)), bytes(flipped), bytes(flipped)])


def corrupt_files(nodes: list[ProxiedNode], rng: random.Random) -> None:
    for node in nodes:
        for path in list_files(node.data_directory):
            path.write_bytes(corrupt_content(path.read_bytes(), rng))


def choose_nodes(deployment: Deployment) -> list[ProxiedNode]:
    return [deployment.find_leader(), deployment.servers[-1]]


def restart_with_empty_disks(deployment: Deployment) -> None:
    with stop_nodes(deployment.nodes):
        for node in deployment.nodes:
            shutil.rmtree(node.data_directory)


def restart_with_old_disks(deployment: Deployment) -> None:
    nodes = choose_nodes(deployment)
    with tempfile.TemporaryDirectory() as backup_directory:
        backups = {node: Path(backup_directory, node.data_directory.name) for node in nodes}
        with stop_nodes(nodes):
            for node, backup in backups.items():
                shutil.copytree(node.data_directory, backup)
        deployment.wait_for_new_commit()
        with stop_nodes(nodes):
            for node, backup in backups.items():
                shutil.rmtree(node.data_directory)
                shutil.copytree(backup, node.data_directory)


def restart_with_corrupt_disks(deployment: Deployment) -> None:
    with stop_nodes(deployment.nodes):
        corrupt_files(deployment.nodes, deployment.rng)


def corrupt_disks_of_running_nodes(deployment: Deployment) -> None:
    with pause_nodes(deployment.nodes):
        corrupt_files(deployment.nodes, deployment.rng)


def restart_with_full_disks(deployment: Deployment) -> None:
    if subprocess.run(
        [*FULL_DISK_WRAPPER, deployment.nodes[-1].data_directory, "0", "true"]
    ).returncode:
        warnings.warn("full disks are not tested: mount namespaces are unavailable", stacklevel=1)
        return
    nodes = choose_nodes(deployment)
    with stop_nodes(nodes):
        # The second node has no room even for a new node id.
        shutil.rmtree(nodes[1].data_directory)
        nodes[1].data_directory.mkdir()
        for node, free_bytes in zip(nodes, ("20000", "0"), strict=True):
            node.program = [*FULL_DISK_WRAPPER, node.data_directory, free_bytes, *node.program]
    for _ in range(2):
        deployment.wait_for_new_commit()
    with stop_nodes(nodes):
        for node in nodes:
            node.program = deployment.node_program


FAULTS = [
    restart_with_old_disks,
    restart_with_corrupt_disks,
    corrupt_disks_of_running_nodes,
    restart_with_full_disks,
    restart_with_empty_disks,
]

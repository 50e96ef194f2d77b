"""Lost, corrupt and restored objects in the index store."""

import contextlib
import os
import shutil
import tempfile
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import urllib3
from harness.processes import wait_until

from history.deployment import Deployment
from history.faults.disks import corrupt_content, restart_with_empty_disks
from history.faults.operator import (
    accept_possible_gap,
    format_if_required,
    format_lost_store,
)
from history.faults.processes import kill_leader, stop_nodes
from history.faults.storage import suspend_faults

WRITER_COUNT = 32


def read_objects(deployment: Deployment) -> dict[str, bytes]:
    objects = {}
    for directory, _, names in os.walk(deployment.index_store):
        for path in (Path(directory, name) for name in sorted(names)):
            with contextlib.suppress(FileNotFoundError):
                objects[str(path.relative_to(deployment.index_store))] = path.read_bytes()
    return objects


def write_objects(deployment: Deployment, objects: Mapping[str, bytes | None]) -> None:
    """Store each object, or delete it if its content is None."""
    pool = urllib3.PoolManager(
        maxsize=WRITER_COUNT, retries=urllib3.Retry(10, status_forcelist=[500])
    )

    def write_object(key: str, content: bytes | None) -> None:
        url = f"{deployment.emulator.url}/index/store/{key}"
        method = "DELETE" if content is None else "PUT"
        response = pool.request(method, url, body=content, timeout=120)
        assert response.status < 300, response.data

    with pool, ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(write_object, objects, objects.values()))


def restore_backup(deployment: Deployment, backup: dict[str, bytes]) -> None:
    write_objects(deployment, dict.fromkeys(read_objects(deployment)) | backup)


def damage_objects(deployment: Deployment, suffix: str, probability: float) -> list[str]:
    """Return the keys of the damaged objects."""
    rng = deployment.rng
    damaged = {
        key: rng.choice([None, corrupt_content(content, rng)])
        for key, content in read_objects(deployment).items()
        if key.endswith(suffix) and rng.random() < probability
    }
    write_objects(deployment, damaged)
    return list(damaged)


def damage_some_objects(deployment: Deployment) -> None:
    format_if_required(deployment, damage_objects(deployment, "", 0.3))


def damage_value_objects(deployment: Deployment) -> None:
    damage_objects(deployment, ".values", 0.4)


def damage_shard_objects(deployment: Deployment) -> None:
    for suffix in (".seg", "/manifest"):
        damage_objects(deployment, suffix, 0.3)


def damage_cluster_objects(deployment: Deployment) -> None:
    for name in ("leader", "members", "tls-identity"):
        damage_objects(deployment, f"cluster/{name}", 1)


def damage_file_tracker(deployment: Deployment) -> None:
    """Only a new leader reads the tracker."""
    for suffix in (".tracker", ".change"):
        damage_objects(deployment, suffix, 1)
    kill_leader(deployment)


def damage_segments_and_lose_disks(deployment: Deployment) -> None:
    damage_objects(deployment, ".seg", 0.5)
    restart_with_empty_disks(deployment)


def damage_metadata_of_stopped_cluster(deployment: Deployment) -> None:
    with stop_nodes(deployment.nodes):
        assert len(list(deployment.index_store.glob("ledgers/*/root"))) == 1
        suffix = deployment.rng.choice(["manifest", ".live", ""])
        damaged_keys = damage_objects(deployment, suffix, 0.7)
    format_if_required(deployment, damaged_keys)


def corrupt_all_objects(deployment: Deployment) -> None:
    objects = read_objects(deployment).items()
    write_objects(
        deployment, {key: corrupt_content(content, deployment.rng) for key, content in objects}
    )
    format_lost_store(deployment, deployment.servers)


def delete_all_objects(deployment: Deployment) -> None:
    restore_backup(deployment, {})
    format_lost_store(deployment, deployment.servers)


def restore_backup_under_running_cluster(deployment: Deployment) -> None:
    """One node restarts with an empty disk, so only its peers know of the newer versions."""
    backup_time, backup = time.monotonic(), read_objects(deployment)
    deployment.wait_for_new_commit()
    node = deployment.servers[-1]
    with stop_nodes([node]):
        shutil.rmtree(node.data_directory)
        restore_backup(deployment, backup)
    accept_possible_gap(deployment, backup_time)


def restore_backup_under_stopped_cluster(deployment: Deployment) -> None:
    with stop_nodes(deployment.nodes):
        backup_time, backup = time.monotonic(), read_objects(deployment)
    deployment.wait_for_new_commit()
    with stop_nodes(deployment.nodes), suspend_faults(deployment):
        restore_backup(deployment, backup)
    accept_possible_gap(deployment, backup_time)


def restore_backup_with_old_disks(deployment: Deployment) -> None:
    """Every disk is as old as the backup. The serving nodes start first, and hold the index."""
    servers = [node for node in deployment.nodes if node not in deployment.indexers]
    with tempfile.TemporaryDirectory() as backup_directory:
        disks = {
            node.data_directory: Path(backup_directory, node.data_directory.name)
            for node in deployment.nodes
        }
        with stop_nodes(deployment.nodes):
            backup, backup_time = read_objects(deployment), time.monotonic()
            for directory, disk_backup in disks.items():
                shutil.copytree(directory, disk_backup)
        deployment.wait_for_new_commit()
        with stop_nodes(deployment.indexers):
            with stop_nodes(servers):
                restore_backup(deployment, backup)
                for directory, disk_backup in disks.items():
                    shutil.rmtree(directory)
                    shutil.copytree(disk_backup, directory)
            wait_until(lambda: all(node.get_index_status()["held"] for node in servers), "the hold")
            assert not any(node.fetch_all_keys() for node in servers)
    accept_possible_gap(deployment, backup_time)


FAULTS = [
    damage_shard_objects,
    damage_cluster_objects,
    damage_some_objects,
    damage_segments_and_lose_disks,
    damage_metadata_of_stopped_cluster,
    corrupt_all_objects,
    delete_all_objects,
    restore_backup_under_running_cluster,
    restore_backup_under_stopped_cluster,
    restore_backup_with_old_disks,
    damage_file_tracker,
]

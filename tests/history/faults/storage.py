"""Outages and damaged responses of the object store and the catalog."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from history.deployment import Deployment
from history.records import EXPIRY_PAUSE_FILE

FAULT_SECONDS = 6
MAX_WRITE_DELAY_SECONDS = 7
SERVER_ERROR: dict[str, Any] = {"type": "error", "status": 500}
WRITE_FAULTS: list[dict[str, Any]] = [
    {"type": "lose_reply"},
    {"type": "replace_reply", "status": 500},
    {"type": "delay_request", "delay_ms": MAX_WRITE_DELAY_SECONDS * 1_000},
    {"type": "delay_reply", "delay_ms": 3_000},
]


@contextmanager
def inject_faults(
    deployment: Deployment, faults: list[dict[str, Any]], **conditions: Any
) -> Iterator[None]:
    for fault in faults:
        deployment.emulator.add_fault(fault, **conditions)
    yield
    deployment.emulator.clear_faults()


@contextmanager
def suspend_faults(deployment: Deployment) -> Iterator[None]:
    """Exempt the test's own requests from the faults. Use it only while no node indexes."""
    rules = deployment.emulator.send_control("GET", "faults")
    deployment.emulator.clear_faults()
    yield
    for rule in rules:
        deployment.emulator.add_fault(**rule)


def add_background_faults(deployment: Deployment) -> None:
    """Damage about 5% of the nodes' requests, until the next storage fault has ended."""
    deployment.emulator.clear_faults()
    for fault in [
        SERVER_ERROR,
        *({"type": name} for name in ("truncate", "short_body", "flip_bit")),
    ]:
        deployment.emulator.add_fault(fault, method="GET", probability=0.012)
    for fault in WRITE_FAULTS:
        deployment.emulator.add_fault(fault, prefix="index/", probability=0.012, method="PUT")


def fail_catalog(deployment: Deployment) -> None:
    prefix = "lake/history/_delta_log/" if deployment.table_format == "delta" else "_catalog/"
    with inject_faults(deployment, [SERVER_ERROR], prefix=prefix, method="GET"):
        deployment.wait_until_stale(deployment.servers)


def fail_table_reads(deployment: Deployment) -> None:
    with inject_faults(deployment, [SERVER_ERROR], prefix="lake/", method="GET"):
        time.sleep(FAULT_SECONDS)


def hide_some_data_files(deployment: Deployment) -> None:
    not_found = {"type": "error", "status": 404}
    with inject_faults(deployment, [not_found], suffix=".parquet", method="GET", probability=0.3):
        time.sleep(FAULT_SECONDS)


def fail_index_store(deployment: Deployment) -> None:
    with inject_faults(deployment, [SERVER_ERROR], prefix="index/"):
        time.sleep(FAULT_SECONDS)


def throttle_reads(deployment: Deployment) -> None:
    with inject_faults(
        deployment, [{"type": "error", "status": 503}], method="GET", probability=0.5
    ):
        time.sleep(FAULT_SECONDS)


def truncate_bodies(deployment: Deployment) -> None:
    faults = [{"type": name} for name in ("truncate", "short_body", "disconnect")]
    with inject_faults(deployment, faults, method="GET", probability=0.05):
        time.sleep(2 * FAULT_SECONDS)


def flip_bits(deployment: Deployment) -> None:
    """Indexers are hit too, and neither the data files nor the manifests have checksums."""
    with inject_faults(deployment, [{"type": "flip_bit"}], method="GET", probability=0.15):
        time.sleep(2 * FAULT_SECONDS)


def lose_and_delay_writes(deployment: Deployment) -> None:
    """These delays can add up to more than `RETENTION_SECONDS`. No node can answer from expired
    files, so expiry pauses until indexing has caught up, and every refusal counts."""
    pause_path = deployment.directory / EXPIRY_PAUSE_FILE
    pause_path.touch()
    with inject_faults(deployment, WRITE_FAULTS, prefix="index/", method="PUT", probability=0.08):
        time.sleep(2 * FAULT_SECONDS)
    deployment.wait_for_new_commit()
    pause_path.unlink()


def hang_indexing_requests(deployment: Deployment) -> None:
    """One read and one write of the leader never get a reply, as on a dead connection."""
    directories = (deployment.index_store / "indexes/history").glob("*/versions")
    newest_directory = max(directories, key=lambda directory: directory.stat().st_mtime)
    versions = f"index/store/{newest_directory.relative_to(deployment.index_store)}"
    hang = [{"type": "hold_reply"}]
    with (
        inject_faults(deployment, hang, suffix=".avro", method="GET", max_count=1),
        inject_faults(deployment, hang, prefix=versions, method="PUT", max_count=1),
    ):
        deployment.wait_for_new_commit()
    deployment.emulator.send_control("DELETE", "held")


def delay_head_replies(deployment: Deployment) -> None:
    """A reply that is older than a lease must not grant one."""
    fault = {"type": "delay_reply", "delay_ms": 3_000}
    with inject_faults(deployment, [fault], suffix="/head", method="GET", probability=0.7):
        time.sleep(FAULT_SECONDS)


FAULTS = [
    fail_catalog,
    fail_table_reads,
    hide_some_data_files,
    fail_index_store,
    throttle_reads,
    truncate_bodies,
    flip_bits,
    lose_and_delay_writes,
    hang_indexing_requests,
    delay_head_replies,
]

"""The hold of an index whose last served snapshot is older than the table's history."""

import time
from typing import Any

from harness.processes import run_command, wait_until

from history.deployment import RECOVERY_TIMEOUT_SECONDS, Deployment
from history.faults.storage import suspend_faults
from history.iceberg import RETENTION_SECONDS
from history.records import read_commits

# A leader stores the snapshot that it has checked this often.
APPROVAL_SAVE_SECONDS = 5


def is_held(status: dict[str, Any]) -> bool:
    return bool(status.get("blocked")) and status["blocked"]["reason"] == "rollback"


def accept_expected_hold(deployment: Deployment) -> None:
    """The table no longer shows that it descends from the served snapshot."""

    def has_expected_hold() -> bool:
        status = deployment.find_leader().get_index_status()
        return is_held(status) and "is deleted" in status["blocked"]["message"]

    wait_until(has_expected_hold, "the hold", RECOVERY_TIMEOUT_SECONDS)
    config_path = deployment.find_leader().data_directory.with_suffix(".toml")
    with suspend_faults(deployment):
        assert "accepted" in run_command("accept-rollback", "--config", config_path).stderr
    wait_until(lambda: not has_expected_hold(), "the end of the hold", RECOVERY_TIMEOUT_SECONDS)


def accept_hold_of_expired_backup(deployment: Deployment, backup_time: float) -> None:
    """Call this after a restore that left no newer record than that of the backup."""

    def get_outcome() -> str | None:
        """Other reasons are transient: a leader that cannot match the index passes leadership."""
        status = deployment.find_leader().get_index_status()
        if is_held(status):
            return "held"
        return "ready" if status.get("ready") else None

    if wait_until(get_outcome, "the leader's check", RECOVERY_TIMEOUT_SECONDS) == "held":
        # The backup's snapshot had been replaced some seconds before `backup_time`.
        assert time.monotonic() - backup_time > RETENTION_SECONDS / 2
        accept_expected_hold(deployment)


def accept_hold_after_long_outage(deployment: Deployment, start_time: float) -> None:
    """Delayed writes can prolong the election after a restart of all indexers until the checked
    snapshot has expired. Only then is a hold correct."""
    stop_times = [node.stop_time for node in deployment.indexers]
    if min(stop_times) < start_time:
        return

    def get_outcome() -> str | None:
        status = deployment.find_leader().get_index_status()
        if is_held(status):
            return "held"
        is_current = any(
            commit.snapshot_id == status.get("snapshot_id") and commit.start_time > max(stop_times)
            for commit in read_commits(deployment.directory)
        )
        return "current" if is_current else None

    if wait_until(get_outcome, "the leader's check", 60) == "held":
        assert time.monotonic() - max(stop_times) > RETENTION_SECONDS - APPROVAL_SAVE_SECONDS
        accept_expected_hold(deployment)

"""The hold of an index whose last served snapshot is older than the table's history."""

import re
import time
from datetime import datetime

from harness.processes import run_command, wait_until

from history.deployment import RECOVERY_TIMEOUT_SECONDS, Deployment
from history.faults.storage import suspend_faults
from history.iceberg import RETENTION_SECONDS

# A leader stores the snapshot that it has checked this often.
APPROVAL_SAVE_SECONDS = 5
TERM_START_PATTERN = re.compile(r"^(\S+) .* term as coordinator started .*is_indexer=true", re.M)


def accept_expected_hold(deployment: Deployment) -> None:
    """The table no longer shows that it descends from the served snapshot."""

    def is_held() -> bool:
        blocked = deployment.find_leader().get_index_status().get("blocked") or {}
        return blocked.get("reason") == "rollback" and "is deleted" in blocked["message"]

    wait_until(is_held, "the hold", RECOVERY_TIMEOUT_SECONDS)
    config_path = deployment.find_leader().data_directory.with_suffix(".toml")
    with suspend_faults(deployment):
        assert "accepted" in run_command("accept-rollback", "--config", config_path).stderr


def accept_hold_of_expired_backup(deployment: Deployment, backup_time: float) -> None:
    """Call this after a restore that left no newer record than that of the backup."""

    def get_outcome() -> str | None:
        """Other reasons are transient: a leader that cannot match the index passes leadership."""
        status = deployment.find_leader().get_index_status()
        if (status.get("blocked") or {}).get("reason") == "rollback":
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

    def find_term_start() -> float | None:
        log = "".join(node.read_log() for node in deployment.indexers)
        offset = time.monotonic() - time.time()
        texts = TERM_START_PATTERN.findall(log)
        times = (datetime.fromisoformat(text).timestamp() + offset for text in texts)
        return min((value for value in times if value > max(stop_times)), default=None)

    outage_seconds = wait_until(find_term_start, "a new term", 60) - max(stop_times)
    if outage_seconds > RETENTION_SECONDS - APPROVAL_SAVE_SECONDS:
        accept_hold_of_expired_backup(deployment, max(stop_times))

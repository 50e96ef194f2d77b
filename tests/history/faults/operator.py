"""The commands that an operator runs after a lost index store, or a gap in the table's history."""

import time
from collections.abc import Sequence

from harness.processes import run_command, wait_until

from history.client import INDEX_PATH
from history.deployment import RECOVERY_TIMEOUT_SECONDS, Deployment, ProxiedNode
from history.faults.storage import suspend_faults
from history.iceberg import RETENTION_SECONDS


def requires_format(node: ProxiedNode) -> bool:
    response = node.send_get(f"{INDEX_PATH}/rows", key=node.keys[0])
    return response.status_code == 503 and "lakeseek format" in response.text


def format_lost_store(deployment: Deployment, running_nodes: Sequence[ProxiedNode]) -> None:
    """Require the refusals of `running_nodes`, and run the command that they name."""
    wait_until(lambda: all(map(requires_format, running_nodes)), "the refusals of a lost store")
    with suspend_faults(deployment):
        run_command("format", "--config", running_nodes[0].config_path)


def format_if_required(deployment: Deployment, damaged_keys: list[str]) -> None:
    """Only the cluster record and a ledger's root may need the command."""
    if "cluster/record" in damaged_keys:
        format_lost_store(deployment, deployment.servers)
    elif any(key.startswith("ledgers/") and key.endswith("/root") for key in damaged_keys):
        # A leader that has kept the head writes the root again.
        def find_refusing_node() -> ProxiedNode | None:
            return next(filter(requires_format, deployment.servers), None)

        is_served = deployment.wait_for_new_commit(is_blocked=lambda: bool(find_refusing_node()))
        if not is_served and (node := find_refusing_node()):
            run_command("format", "--config", node.config_path)


def get_hold_message(deployment: Deployment) -> str | None:
    blocked = deployment.find_leader().get_index_status().get("blocked")
    return blocked["message"] if blocked and blocked["reason"] == "rollback" else None


def accept_gap(deployment: Deployment) -> None:
    """Require the hold for commits that have expired unchecked, and end it."""
    message = wait_until(lambda: get_hold_message(deployment), "the hold", RECOVERY_TIMEOUT_SECONDS)
    assert "were not checked" in message
    config_path = deployment.find_leader().config_path
    with suspend_faults(deployment):
        assert "accepted" in run_command("accept-rollback", "--config", config_path).stderr
    wait_until(lambda: not get_hold_message(deployment), "the end of the hold")


def accept_possible_gap(
    deployment: Deployment, checked_time: float, absent_nodes: Sequence[ProxiedNode] = ()
) -> None:
    """The ledger checks the commits since `checked_time`, and holds if they have expired."""
    if not deployment.wait_for_new_commit(absent_nodes, lambda: bool(get_hold_message(deployment))):
        # The first unchecked commit can be some seconds older than `checked_time`.
        assert time.monotonic() - checked_time > RETENTION_SECONDS / 2
        accept_gap(deployment)

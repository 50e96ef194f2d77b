"""The faults. Each function injects one, waits, and removes it; none repairs any damage."""

import time
from collections.abc import Callable

from history.deployment import Deployment
from history.faults import clocks, disks, index_store, network, processes, storage

Fault = Callable[[Deployment], None]

FAULT_GROUPS: dict[str, list[Fault]] = {
    "processes": processes.FAULTS,
    "network": network.FAULTS,
    "machines": [*disks.FAULTS, clocks.jump_wall_clocks],
    "storage": storage.FAULTS,
    "index_store": index_store.FAULTS,
}


def run_fault(deployment: Deployment, inject_fault: Fault) -> None:
    """Inject a fault, then require every node to serve a new commit."""
    print(f"{time.strftime('%T', time.gmtime())} {inject_fault.__name__}", end=": ", flush=True)
    start_time = time.monotonic()
    inject_fault(deployment)
    end_time = time.monotonic()
    deployment.wait_for_new_commit()
    print(
        f"{end_time - start_time:.1f} s, recovery {time.monotonic() - end_time:.1f} s", flush=True
    )
    exited = [node.log_path for node in deployment.nodes if node.process.poll() is not None]
    assert not exited, f"nodes exited: {exited}"

"""The faults. Each function injects one, waits, and removes it; none repairs any damage."""

import time
from collections.abc import Callable
from contextlib import nullcontext

from history import lag
from history.availability import NO_FAULT
from history.deployment import Deployment
from history.faults import (
    clocks,
    disks,
    index_store,
    large_cluster,
    long_outages,
    network,
    processes,
    storage,
)
from history.faults.overlap import add_overlapping_faults
from history.records import SERVED_EXPIRY_FILE, FaultPeriod

Fault = Callable[[Deployment], None]

FAULT_GROUPS: dict[str, list[Fault]] = {
    "processes": processes.FAULTS,
    "network": network.FAULTS,
    "machines": [*disks.FAULTS, clocks.jump_wall_clocks],
    "storage": storage.FAULTS,
    "index_store": index_store.FAULTS,
}

# How many of the serving nodes a fault may make unavailable. Any other fault may affect all.
MAX_UNAVAILABLE_NODES: dict[Fault, int] = {
    processes.kill_leader: 1,
    processes.pause_leader_and_server: 2,
    processes.kill_all_replicas_of_shard: 3,
    processes.kill_all_indexers: 2,
    processes.add_and_remove_node: 0,
    processes.kill_server_while_ranges_move: 1,
    **dict.fromkeys(network.FAULTS, 1),
    network.block_calls_to_leader: 0,
    network.block_replies_from_followers: 0,
    disks.restart_with_old_disks: 2,
    disks.restart_with_full_disks: 2,
    disks.corrupt_disks_of_running_nodes: 0,
    index_store.damage_shard_objects: 0,
    index_store.damage_cluster_objects: 0,
    index_store.damage_file_tracker: 1,
    storage.fail_catalog: 0,
    storage.truncate_bodies: 0,
    storage.flip_bits: 0,
    storage.lose_and_delay_writes: 0,
    storage.hang_indexing_requests: 0,
}
# These stop indexing, which must continue only while they wait for a commit, and afterwards.
OUTAGES: set[Fault] = {
    processes.kill_all_indexers,
    processes.kill_cluster,
    processes.pause_cluster,
    processes.restart_nodes_in_turn,
    clocks.jump_wall_clocks,
    storage.fail_catalog,
    storage.fail_table_reads,
    storage.hide_some_data_files,
    storage.fail_index_store,
    storage.throttle_reads,
    storage.lose_and_delay_writes,
    storage.delay_head_replies,
    *disks.FAULTS,
    *index_store.FAULTS,
    *long_outages.FAULTS,
}
FAILOVER_SECONDS = lag.ELECTION_SECONDS + lag.UNREACHABLE_NODE_SECONDS
RESTART_SECONDS = lag.ELECTION_SECONDS + lag.TAKEOVER_SECONDS
# By how many seconds a fault may exceed `lag.MAX_LAG_SECONDS`.
EXTRA_LAG_SECONDS: dict[Fault, float] = {
    **dict.fromkeys([*processes.FAULTS, *network.FAULTS, *large_cluster.FAULTS], FAILOVER_SECONDS),
    **dict.fromkeys(storage.FAULTS, 2 * lag.RETRY_SECONDS),
    **dict.fromkeys([*disks.FAULTS, clocks.jump_wall_clocks], RESTART_SECONDS),
    **dict.fromkeys(
        [*index_store.FAULTS, index_store.damage_value_objects, *long_outages.FAULTS],
        RESTART_SECONDS + lag.REPAIR_SECONDS,
    ),
    # Two steps each have up to four dependent reads of a data file, each delayed by 1 s.
    processes.kill_leader_among_slow_workers: FAILOVER_SECONDS + 2 * 4,
    processes.add_and_remove_node: lag.UNREACHABLE_NODE_SECONDS,
    network.partition_server: lag.UNREACHABLE_NODE_SECONDS,
    storage.fail_index_store: lag.RETRY_SECONDS + lag.ELECTION_SECONDS,
    storage.hang_indexing_requests: 2 * (lag.STALLED_REQUEST_SECONDS + lag.RETRY_SECONDS),
    # The last delayed write can end the leader's term.
    storage.lose_and_delay_writes: (
        storage.MAX_WRITE_DELAY_SECONDS + lag.RETRY_SECONDS + lag.ELECTION_SECONDS
    ),
}
# Each of the two publications can meet a delayed write, and then fail.
OVERLAP_LAG_SECONDS = 2 * (storage.MAX_WRITE_DELAY_SECONDS + lag.RETRY_SECONDS)
INDEX_DAMAGING_MODULES = {"history.faults.index_store", "history.faults.long_outages"}
# These interrupt merges and repairs, on which purging depends.
PURGING_FAULTS: list[Fault] = [
    index_store.damage_value_objects,
    index_store.damage_shard_objects,
    processes.kill_leader,
    processes.add_and_remove_node,
]
NO_FAULT_SECONDS = 1
# Lets the requests of a period without faults finish before the next fault.
DRAIN_SECONDS = 0.5


def run_fault(deployment: Deployment, inject_fault: Fault, overlap: bool = False) -> None:
    """Inject a fault, require every node to serve a new commit, then leave them undisturbed."""
    name, start_time = inject_fault.__name__, time.monotonic()
    print(f"{time.strftime('%T', time.gmtime())} {name}", end=": ", flush=True)
    deployment.wait_times.clear()
    damages_index = inject_fault.__module__ in INDEX_DAMAGING_MODULES
    deployment.is_index_damaged |= damages_index
    # Other faults outlast `RETENTION_SECONDS` only by chance, and must not end in a hold then.
    expiry_path = deployment.directory / SERVED_EXPIRY_FILE
    if inject_fault in long_outages.FAULTS:
        expiry_path.touch()
    with add_overlapping_faults(deployment) if overlap else nullcontext():
        inject_fault(deployment)
        end_time = time.monotonic()
        deployment.wait_for_new_commit()
    if overlap:
        deployment.wait_for_new_commit()
    expiry_path.unlink(missing_ok=True)
    recovery_time = time.monotonic()
    print(f"{end_time - start_time:.1f} s, recovery {recovery_time - end_time:.1f} s", flush=True)
    limit = MAX_UNAVAILABLE_NODES.get(inject_fault)
    limit = None if limit is None else limit + overlap
    # A backup brings purged values back, so their deadline starts again.
    delays_purge = name.startswith("restore_backup")
    period = FaultPeriod(
        name, start_time, recovery_time, limit, damages_index, delays_purge, overlap
    )
    is_outage = inject_fault in OUTAGES
    period.indexing_times = deployment.wait_times if is_outage else [(start_time, recovery_time)]
    extra_lag_seconds = EXTRA_LAG_SECONDS[inject_fault] + overlap * OVERLAP_LAG_SECONDS
    period.max_lag_seconds = lag.MAX_LAG_SECONDS + extra_lag_seconds
    deployment.fault_log.append_record(period)
    quiet_period = FaultPeriod(NO_FAULT, recovery_time, recovery_time + NO_FAULT_SECONDS)
    deployment.fault_log.append_record(quiet_period)
    time.sleep(NO_FAULT_SECONDS + DRAIN_SECONDS)
    exited = [node.log_path for node in deployment.nodes if node.process.poll() is not None]
    assert not exited, f"nodes exited: {exited}"

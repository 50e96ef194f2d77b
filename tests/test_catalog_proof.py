"""A node without peers passes its start check with a read of the catalog."""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness.lake import assert_table_is_served, generate_history
from harness.processes import wait_until
from harness.rollbacks import assert_acceptance_is_required, erase_key, roll_back_table


def test_a_node_starts_without_an_indexer_after_an_accepted_rollback(
    local_lake, local_table, start_cluster
):
    cluster = start_cluster(local_lake.build_config())
    [indexer] = cluster.nodes
    snapshot_id = erase_key(local_table)
    cluster.wait_for_snapshot(local_table)
    roll_back_table(local_table, snapshot_id)
    assert_acceptance_is_required(cluster, indexer, local_table)
    indexer.stop()
    server = cluster.add_node("--roles", "serve")
    wait_until(server.is_ready, "the start check")
    assert_table_is_served([server], local_table)


def test_a_node_starts_while_the_leader_skips_most_snapshots(
    local_lake, local_table, start_cluster
):
    cluster = start_cluster(local_lake.build_config(), node_count=0)
    # Nothing listens at this address.
    leader = cluster.add_node("--advertise-host", "127.0.0.2")
    leader.url = leader.url.replace("127.0.0.2", "127.0.0.1")
    cluster.wait_until_ready()
    is_stopped = threading.Event()

    def append_rows():
        while not is_stopped.wait(0.1):
            local_table.append(generate_history(2, row_count=1))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(append_rows)
        try:
            wait_until(cluster.add_node("--roles", "serve").is_ready, "the start check")
        finally:
            is_stopped.set()
        writer.result()

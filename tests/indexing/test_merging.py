"""Shards are merged and purged however slow the store is, or else an alert says so."""

import re

from harness.lake import generate_history
from harness.processes import wait_until

MERGES = "lakeseek_merges_total"
OVERDUE_SHARDS = 'lakeseek_purge_overdue_shards{index="history"}'


def read_metric(node, name):
    return int(re.findall(rf"\n{re.escape(name)} (\d+)", node.send_get("/metrics").text)[0])


def test_new_shards_merge_although_their_manifest_reads_queue(lake, emulator, start_cluster):
    """The delay gives 64 shards the queue that 5,000 have at a latency of 28 ms."""
    shard_count = 64
    lake.create_table().append(generate_history(1))
    reads = {"method": "GET", "suffix": f"-of-{shard_count}/manifest"}
    emulator.add_fault({"type": "delay_reply", "delay_ms": 1}, max_count=shard_count, **reads)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 2_200}, **reads)
    emulator.send_control("PUT", "requests")
    [node] = start_cluster(lake.build_config(min_shard_count=shard_count)).nodes

    def count_manifest_reads():
        log = emulator.send_control("GET", "requests")
        return sum(item["path"].endswith(reads["suffix"]) for item in log)

    # A shard reads its manifest once to load it, and once before each attempt to merge.
    wait_until(
        lambda: read_metric(node, MERGES) or count_manifest_reads() > 2.5 * shard_count, "reads"
    )
    assert read_metric(node, MERGES) > 0


def test_shards_that_cannot_be_purged_are_reported(lake, history_table, emulator, start_cluster):
    emulator.add_fault({"type": "error", "status": 500}, method="PUT", suffix="/manifest")
    cluster = start_cluster(lake.build_config() | {"purge_deadline": "8s"})
    [node] = cluster.nodes
    history_table.delete("listener_id = 7")
    wait_until(lambda: read_metric(node, OVERDUE_SHARDS), "an overdue shard")
    emulator.clear_faults()
    wait_until(lambda: read_metric(node, OVERDUE_SHARDS) == 0, "the purge")

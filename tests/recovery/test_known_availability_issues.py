"""Faults whose effect lasts or spreads too far. docs/known-issues.md describes each."""

import shutil

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.processes import wait_until


@mark_known_issue("a new node id becomes a further owner while the old id is a member")
def test_all_ranges_have_their_replicas_after_a_quick_replacement(
    local_lake, local_table, start_cluster
):
    cluster = start_cluster(local_lake.build_config(min_shard_count=64))
    leader = cluster.nodes[0]
    _, replaced = (cluster.add_node("--roles", "serve") for _ in range(2))

    def has_all_replicas():
        routes = leader.get_json("/v1/topology")["indexes"].get("history", {}).get("replicas")
        return routes and all(len(replicas) == 3 for replicas in routes)

    def list_member_ids():
        return {member["id"] for member in leader.get_json("/v1/status")["nodes"]}

    def replace_before_expiry():
        """Return whether both ids were members at once, which a slow start prevents."""
        cluster.wait_until_ready()
        wait_until(has_all_replicas, "the replicas")
        old_id = replaced.get_json("/v1/status")["node_id"]
        replaced.stop()
        shutil.rmtree(cluster.directory / "node-2")
        replaced.start()
        new_id = replaced.get_json("/v1/status")["node_id"]
        member_ids = wait_until(lambda: new_id in (ids := list_member_ids()) and ids, "the new id")
        wait_until(lambda: old_id not in list_member_ids(), "the expiry of the old id")
        return old_id in member_ids

    wait_until(replace_before_expiry, "a quick replacement")
    cluster.wait_until_ready()
    with expect_known_issue():
        wait_until(has_all_replicas, "the replicas after the replacement", 5)

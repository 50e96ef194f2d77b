"""Faults whose effect lasts or spreads too far. docs/known-issues.md describes each."""

import shutil
import signal

from harness.gateways import forward_request
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.mock_server import MockServer
from harness.processes import run_command, wait_until


def build_proxied_config(lake, proxy):
    return lake.build_config() | {"storage": lake.storage_config | {"endpoint": proxy.url}}


@mark_known_issue("a leader keeps its term for as long as it can renew it")
def test_a_leader_that_cannot_write_segments_steps_down(
    lake, history_table, emulator, start_cluster
):
    cluster = start_cluster(lake.build_config(), node_count=0)
    leader = cluster.add_node(environment={"AWS_ACCESS_KEY_ID": "leader"})
    cluster.wait_until_ready()
    follower = cluster.add_node()
    cluster.wait_until_ready()
    fault = {"type": "error", "status": 500}
    emulator.add_fault(fault, method="PUT", suffix=".seg", access_key_id="leader")
    history_table.append(generate_history(2))
    with expect_known_issue():
        # A term that expires on a loaded machine also changes the leader, but without this line.
        wait_until(lambda: "transferring leadership" in leader.read_log(), "the transfer", 20)
    cluster.wait_for_snapshot(history_table, node=follower)


@mark_known_issue("a corrupted reply is taken for a damaged object")
def test_format_keeps_a_cluster_record_that_is_corrupted_in_transit(
    tmp_path, lake, history_table, emulator, start_cluster
):
    cluster = start_cluster(lake.build_config())
    cluster.nodes[0].stop(signal.SIGTERM)
    record_path = tmp_path / "s3/index/store/cluster/record"
    record = record_path.read_bytes()

    def corrupt_record(request):
        status, body, headers = forward_request(request, emulator.url)
        if request.command == "GET" and request.path.endswith("/cluster/record"):
            body = body[:-1] + bytes([body[-1] ^ 1])
        return status, body, headers

    with MockServer(corrupt_record) as proxy:
        cluster.write_config(build_proxied_config(lake, proxy))
        run_command("format", "--config", cluster.config_path, check=False)
    with expect_known_issue():
        assert record_path.read_bytes() == record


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

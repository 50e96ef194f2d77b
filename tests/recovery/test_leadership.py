"""Leadership follows access to the catalog and to the index store."""

import shutil
import threading
from pathlib import Path

from harness.cluster import StartCluster, wait_until_blocked
from harness.gateways import forward_request
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.mock_server import MockServer, RequestHandler
from harness.optimizer import OptimizedLake
from harness.processes import run_command, wait_until

DEBUG_LOG = {"RUST_LOG": "info,lakeseek_indexer::leader::leadership_transfer=debug"}


def test_the_leader_steps_down_only_for_a_node_that_can_load_the_table(
    tmp_path: Path, local_lake: Lake, start_cluster: StartCluster
) -> None:
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster = start_cluster({}, node_count=0)
    location = "file:///catalog/metadata.json"
    index = {"name": "history", "metadata_location": location, "key_column": "listener_id"}
    # Each node has its own copy of the catalog, so that the test can remove one.
    copies = [tmp_path / name / "metadata.json" for name in ("first", "second")]
    for copy in copies:
        copy.parent.mkdir()
        shutil.copy(table.metadata_location.removeprefix("file://"), copy)
        mappings = [{"from": "file:///catalog", "to": f"file://{copy.parent}"}]
        cluster.write_config(
            local_lake.build_config()
            | {
                "storage": {"path_mappings": mappings},
                "indexes": [index | {"order_column": "played_at"}],
            }
        )
        node = cluster.add_node(environment=DEBUG_LOG)
        run_command("accept-source", "history", "--url", node.url)
        cluster.wait_until_ready()
    first, second = cluster.nodes

    for copy in reversed(copies):
        copy.unlink()
    wait_until_blocked(second, "catalog_unavailable")
    wait_until(lambda: first.read_log().count("compared table access") >= 2, "two comparisons")
    assert "transferring leadership" not in first.read_log() + second.read_log()

    table.append(generate_history(2))
    shutil.copy(table.metadata_location.removeprefix("file://"), copies[1])
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)
    assert "transferring leadership" not in second.read_log()


def test_a_leader_whose_catalog_requests_hang_steps_down(
    optimized_lake: OptimizedLake, start_cluster: StartCluster
) -> None:
    lake, is_responsive = optimized_lake, threading.Event()
    table = lake.create_table()

    def forward_if_responsive(request: RequestHandler) -> object:
        if "x-first-node" in request.headers:
            is_responsive.wait()
        return forward_request(request, lake.emulator.url)

    with MockServer(forward_if_responsive) as proxy:
        is_responsive.set()
        catalog = {"type": "rest", "uri": f"{proxy.url}/_catalog"}
        marked_catalog = catalog | {"headers": {"x-first-node": "true"}}
        cluster = start_cluster(lake.build_config() | {"catalogs": {"lake": marked_catalog}})
        cluster.write_config(lake.build_config() | {"catalogs": {"lake": catalog}})
        cluster.add_node()
        cluster.wait_until_ready()
        is_responsive.clear()
        wait_until(lambda: "transferring leadership" in cluster.nodes[0].read_log(), "a transfer")
        table.append(generate_history(1))
        cluster.wait_for_snapshot(table)
        assert_table_is_served(cluster.nodes, table)


def test_a_leader_that_alone_cannot_read_the_files_steps_down(optimized_lake, start_cluster):
    lake, is_denied = optimized_lake, threading.Event()
    table = lake.create_table()

    def forward_unless_denied(request):
        if is_denied.is_set() and request.path.startswith("/lake/"):
            return 403, b"", {}
        return forward_request(request, lake.emulator.url)

    with MockServer(forward_unless_denied) as store:
        cluster = start_cluster(lake.build_config() | {"storage": {"endpoint": store.url}})
        cluster.write_config(lake.build_config())
        healthy_node = cluster.add_node()
        cluster.wait_until_ready()
        is_denied.set()
        table.append(generate_history(1))
        wait_until(lambda: "transferring leadership" in cluster.nodes[0].read_log(), "a transfer")
        cluster.wait_for_snapshot(table, node=healthy_node)


def test_a_leader_that_cannot_write_the_head_reports_a_block(
    emulator, lake, history_table, start_cluster
):
    cluster = start_cluster(lake.build_config())
    [node] = cluster.nodes
    emulator.add_fault(
        {"type": "error", "status": 403}, method="PUT", prefix="index/store/indexes/"
    )
    history_table.delete("listener_id = 3")
    wait_until_blocked(node, "indexing_failed")
    emulator.clear_faults()
    cluster.wait_for_snapshot(history_table)
    wait_until(lambda: not node.get_index_status()["blocked"], "the end of the block")


def test_a_leader_that_cannot_write_segments_steps_down(
    lake, history_table, emulator, start_cluster
):
    check_transfer_after_failed_writes(lake, history_table, emulator, start_cluster, 500, ".seg")


def test_a_leader_that_alone_gets_status_503_steps_down(
    lake, history_table, emulator, start_cluster
):
    check_transfer_after_failed_writes(lake, history_table, emulator, start_cluster, 503, "/root")


def check_transfer_after_failed_writes(
    lake, history_table, emulator, start_cluster, status: int, suffix: str
) -> None:
    cluster = start_cluster(lake.build_config(), node_count=0)
    leader = cluster.add_node(environment={"AWS_ACCESS_KEY_ID": "leader"})
    cluster.wait_until_ready()
    follower = cluster.add_node()
    cluster.wait_until_ready()
    fault = {"type": "error", "status": status}
    emulator.add_fault(fault, method="PUT", suffix=suffix, access_key_id="leader")
    history_table.append(generate_history(2))
    # A term that expires on a loaded machine also changes the leader, but without this line.
    wait_until(lambda: "transferring leadership" in leader.read_log(), "the transfer", 20)
    cluster.wait_for_snapshot(history_table, node=follower)

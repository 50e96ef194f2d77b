"""Adding or starting an index does not wait for each of the others in turn."""

import signal
import socket

import pytest
from harness.lake import HISTORY_INDEX, generate_history
from harness.processes import wait_until


def test_an_added_table_reads_no_records_of_other_indexes(lake, emulator, start_cluster):
    indexes = []
    for name in [*(f"other{number}" for number in range(6)), "added"]:
        lake.create_table(name).append(generate_history(1))
        indexes.append(HISTORY_INDEX | {"name": name, "table": f"ravel.{name}"})
    cluster = start_cluster(lake.build_config() | {"indexes": indexes[:-1]}, node_count=0)
    cluster.format_store()
    node = cluster.add_node()
    cluster.wait_until_ready()
    emulator.send_control("PUT", "requests")
    cluster.write_config(cluster.config | {"indexes": indexes})
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.send_get("/v1/indexes/added/rows", key=1).ok, "the added index")
    read_urls = {url for url in emulator.list_requested_urls("/served") if "/other" in url}
    assert len(read_urls) < len(indexes[:-1])


@pytest.mark.timeout(120)
def test_a_node_listens_although_the_checks_of_many_new_indexes_hang(lake, start_cluster):
    """In groups of eight, their timeouts would add up to more than the liveness probe allows."""
    indexes = [HISTORY_INDEX | {"name": f"index{number}"} for number in range(96)]
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as silent_catalog:
        catalog = {"type": "rest", "uri": f"http://127.0.0.1:{silent_catalog.getsockname()[1]}"}
        config = lake.build_config() | {"indexes": indexes, "catalogs": {"lake": catalog}}
        node = start_cluster(config, node_count=0).add_node()
        assert node.send_get("/health").ok

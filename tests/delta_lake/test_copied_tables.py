"""The copy of a table in another directory is a new table, unless the original is held."""

import shutil
import signal

import pytest
from harness.delta_lake import DeltaLake, wait_for_version
from harness.lake import generate_history
from harness.processes import wait_until
from harness.scenario import is_held


@pytest.mark.parametrize("history", ["same", "earlier", "held"])
def test_an_index_on_a_copy_holds_only_with_its_original(history, tmp_path, start_cluster):
    lake, copy = DeltaLake(tmp_path), tmp_path / "copy"
    lake.write_rows(generate_history(1))
    if history == "earlier":
        shutil.copytree(lake.directory, copy)
    lake.open_table().delete("listener_id = 5")
    cluster = start_cluster(lake.build_config())
    [node] = cluster.nodes
    lake.wait_until_served(node)
    if history == "held":
        lake.open_table().restore(0)
        wait_until(lambda: is_held(node), "the hold")
    if history != "earlier":
        shutil.copytree(lake.directory, copy)
    [index] = cluster.config["indexes"]
    added = index | {"name": "copy", "delta_location": str(copy)}
    cluster.write_config(cluster.config | {"indexes": [index, added]})
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.send_get("/v1/indexes/copy").ok, "the added index")
    if history == "held":
        wait_until(lambda: is_held(node, "copy"), "the hold of the copy")
    else:
        wait_for_version(node, int(history == "same"), "copy")


def test_an_index_keeps_a_restored_ledger_when_it_moves_to_a_copy(tmp_path, start_cluster):
    lake, copy, store = DeltaLake(tmp_path), tmp_path / "copy", tmp_path / "index/store"
    lake.write_rows(generate_history(1))
    shutil.copytree(lake.directory, copy)
    lake.open_table().delete("listener_id = 5")
    cluster = start_cluster(lake.build_config())
    [node] = cluster.nodes
    lake.wait_until_served(node)
    node.stop(signal.SIGTERM)
    shutil.rmtree(store / "indexes")
    cluster.expect_error("the head was lost")
    cluster.write_config(lake.build_config(delta_location=str(copy)))
    cluster.format_store()
    node.start()
    wait_until(lambda: is_held(node), "the hold")

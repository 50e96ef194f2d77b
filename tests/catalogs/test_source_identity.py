"""Equal settings can name different catalogs, and different settings the same one."""

import re
import shutil
import signal
import sqlite3
from contextlib import closing

import pytest
from harness.cluster import wait_until_blocked
from harness.gateways import FaultProxy
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.processes import run_command, wait_until
from harness.rollbacks import ERASED_KEY, assert_acceptance_is_required
from harness.table_files import commit_snapshot
from pyiceberg.catalog.sql import SqlCatalog

# As on two machines, this path leads to another file in each process.
CATALOG_BY_DIRECTORY = {"type": "sql", "uri": "sqlite:////proc/self/cwd/catalog.db"}
ROWS_PATH = "/v1/indexes/history/rows"
REJECTION_MESSAGE = "another indexer lacks the snapshot"


def wait_for_source_refusal(node):
    wait_until(lambda: "accept-source" in node.send_get(ROWS_PATH, key=7).text, "a refusal")


@pytest.mark.parametrize("source", ["sqlite", "metadata_location"])
def test_copy_in_another_working_directory_neither_leads_nor_answers(
    source, local_lake, start_cluster, tmp_path, monkeypatch
):
    table = local_lake.create_table()
    table.append(generate_history(1))
    config = local_lake.build_config()
    config["catalogs"] = {"lake": {"type": "sql", "uri": "sqlite:///catalog.db"}}
    if source == "metadata_location":
        [index] = config["indexes"]
        del index["catalog"], index["table"]
        index["metadata_location"] = "./metadata.json"

    def copy_metadata(directory):
        shutil.copy(table.metadata_location.removeprefix("file://"), directory / "metadata.json")

    (tmp_path / "copy").mkdir()
    shutil.copy(tmp_path / "catalog.db", tmp_path / "copy")
    copy_metadata(tmp_path / "copy")
    copy_metadata(tmp_path)
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(config)
    [indexer], server = cluster.nodes[:1], cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    monkeypatch.chdir(tmp_path / "copy")
    wait_for_source_refusal(cluster.add_node())
    result = run_command("check", "--config", cluster.config_path, check=False)
    assert result.returncode == 1 and f"{tmp_path}/copy" in result.stdout

    indexer.stop(signal.SIGTERM)
    table.delete("listener_id = 7")
    copy_metadata(tmp_path)
    wait_until(lambda: server.get_rows(7)["lag_ms"] > 8_000, "growing lag")
    monkeypatch.chdir(tmp_path)
    indexer.start()
    cluster.wait_for_snapshot(table, node=server)
    assert_table_is_served([server], table)


@pytest.mark.parametrize("selector", ["glue_account", "postgres_schema", "rest_realm"])
def test_other_catalog_with_the_same_address_needs_acceptance(
    selector, request, emulator, start_cluster, tmp_path, monkeypatch
):
    with FaultProxy(emulator.url) as proxy:
        if selector == "glue_account":
            glue, lake = request.getfixturevalue("glue"), Lake(tmp_path, emulator.url)
            proxy.upstream_url, lake.catalog = glue.url, glue.catalog
            lake.catalog.create_namespace("ravel")
            lake.catalog_config = {"type": "glue", "endpoint": proxy.url}
        elif selector == "postgres_schema":
            lake = Lake(tmp_path, emulator.url, request.getfixturevalue("postgres_catalog"))
        else:
            lake = Lake(tmp_path, emulator.url, {"type": "rest", "uri": f"{proxy.url}/_catalog"})
        table = lake.create_table()
        table.append(generate_history(1))
        cluster = start_cluster(lake.build_config())
        [node] = cluster.nodes
        node.stop(signal.SIGTERM)
        if selector == "glue_account":
            proxy.edit_reply = lambda reply: reply["Table"].update(CatalogId="210987654321")
        elif selector == "postgres_schema":
            with lake.catalog.engine.begin() as connection:
                connection.exec_driver_sql(
                    "CREATE SCHEMA copy; CREATE TABLE copy.iceberg_tables AS TABLE iceberg_tables"
                )
            monkeypatch.setenv("PGOPTIONS", "-c search_path=copy")
        else:
            lake.catalog_config["headers"] = {"Polaris-Realm": "staging"}
            cluster.write_config(lake.build_config())
        node.start()
        wait_until(lambda: "accept-source" in node.send_get("/ready").text, "a refusal")
        assert node.send_get(ROWS_PATH, key=7).status_code == 503
        run_command("accept-source", "history", "--config", cluster.config_path)
        cluster.wait_until_ready()
        assert_table_is_served([node], table)


def move_catalog(cluster, lake, directory):
    """Follow the manual, with a reload for each restart."""
    (directory / "moved.db").symlink_to("catalog.db")
    catalog = {"type": "sql", "uri": f"sqlite:///{directory}/moved.db"}
    cluster.write_config(lake.build_config() | {"catalogs": {"lake": catalog}})
    run_command("accept-source", "history", "--config", cluster.config_path)
    [node] = cluster.nodes
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded the configuration" in node.read_log(), "the reload")
    run_command("accept-source", "history", "--config", cluster.config_path, "--replace")


def test_held_index_answers_after_a_catalog_move(local_lake, start_cluster, tmp_path):
    table = local_lake.create_table()
    table.append(generate_history(1))
    first_snapshot_id = table.current_snapshot().snapshot_id
    table.delete("listener_id = 7")
    cluster = start_cluster(local_lake.build_config())
    table.manage_snapshots().rollback_to_snapshot(first_snapshot_id).commit()
    wait_until_blocked(cluster.nodes[0], "rollback")
    move_catalog(cluster, local_lake, tmp_path)
    assert cluster.nodes[0].get_rows(7)["rows"] == []


def test_backup_from_before_a_catalog_move_is_caught_up(local_lake, start_cluster, tmp_path):
    table, store = local_lake.create_table(), tmp_path / "index/store"
    table.append(generate_history(1))
    cluster = start_cluster(local_lake.build_config())
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    shutil.copytree(store, tmp_path / "backup")
    node.start()
    cluster.wait_until_ready()
    move_catalog(cluster, local_lake, tmp_path)
    table.delete("listener_id = 7")
    cluster.wait_for_snapshot(table)

    node.stop(signal.SIGTERM)
    shutil.rmtree(store)
    (tmp_path / "backup").rename(store)
    cluster.expect_error("head")
    node.start()
    table.delete("listener_id = 8")
    cluster.wait_for_snapshot(table)
    cluster.wait_until_ready()
    assert_table_is_served([node], table)


def test_old_name_answers_after_a_rename_until_a_copy_takes_it(lake, history_table, start_cluster):
    first = start_cluster(lake.build_config())
    table = lake.catalog.rename_table("ravel.history", "ravel.plays")
    second = start_cluster(lake.build_config(table="ravel.plays"))
    [old_node], [new_node] = first.nodes, second.nodes
    table.delete("listener_id = 6")
    first.wait_for_snapshot(table)
    assert_table_is_served([old_node, new_node], table)

    old_node.stop(signal.SIGTERM)
    new_node.stop(signal.SIGTERM)
    lake.catalog.register_table("ravel.history", table.metadata_location)
    table.delete("listener_id = 7")
    old_node.start()

    def is_refused_for_its_source():
        assert old_node.send_get(ROWS_PATH, key=7).status_code == 503
        return "accept-source" in old_node.send_get("/ready").text

    wait_until(is_refused_for_its_source, "a refusal")

    lake.catalog.drop_table("ravel.history")
    table = lake.catalog.rename_table("ravel.plays", "ravel.history")
    first.wait_until_ready()
    assert_table_is_served([old_node], table)


def test_an_index_follows_a_renamed_table(local_lake, local_table, start_cluster):
    cluster = start_cluster(local_lake.build_config(), node_count=0)
    cluster.expect_error("accept-source")
    node = cluster.add_node(environment={"LAKESEEK_WATCH_CONFIG": "true"})
    cluster.wait_until_ready()
    table = local_lake.catalog.rename_table("ravel.history", "ravel.plays")
    table.delete(f"listener_id = {ERASED_KEY}")
    cluster.write_config(local_lake.build_config(table="ravel.plays"))
    pattern = "`lakeseek (accept-source[^`]*)`"
    command = wait_until(lambda: re.search(pattern, node.read_log()), "the logged command")
    values = {"INDEX": "history", "FILE": cluster.config_path}
    run_command(*[values.get(word, word) for word in command[1].split()], "--url", node.url)
    cluster.wait_for_snapshot(table)
    assert_table_is_served([node], table)


@pytest.mark.parametrize("change", ["delete", "drop_column"])
def test_leader_on_a_copy_at_the_same_absolute_path_is_not_fresh(
    change, local_lake, start_cluster, tmp_path, monkeypatch
):
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster, _ = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    leader, server = cluster.nodes[0], cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    if change == "delete":
        table.delete("listener_id = 7")
    else:
        table.update_schema().delete_column("track_id").commit()
    for node in cluster.nodes:
        wait_until_blocked(node, "source_conflict")
    assert server.url in leader.get_index_status()["blocked"]["message"]
    wait_until(lambda: leader.get_rows(7)["lag_ms"] > 4_000, "growing lag")
    assert server.get_rows(7)["stale"]

    leader.stop(signal.SIGTERM)
    leader.start()
    cluster.wait_until_ready()
    column_names = set(table.schema().column_names)
    wait_until(lambda: set(server.get_rows(8)["rows"][0]) == column_names, "the current schema")
    cluster.wait_for_snapshot(table, node=server)
    wait_until(lambda: not server.get_rows(7)["stale"], "a fresh answer")


def start_on_copy(lake, start_cluster, tmp_path, monkeypatch):
    """Start a leader on a copy of the catalog. Return its cluster and the copy's table."""
    (tmp_path / "copy").mkdir()
    path = shutil.copy(tmp_path / "catalog.db", tmp_path / "copy")
    monkeypatch.chdir(tmp_path / "copy")
    cluster = start_cluster(lake.build_config() | {"catalogs": {"lake": CATALOG_BY_DIRECTORY}})
    monkeypatch.chdir(tmp_path)
    properties = lake.catalog.properties | {"uri": f"sqlite:///{path}"}
    return cluster, SqlCatalog(lake.catalog.name, **properties).load_table("ravel.history")


def test_commit_of_a_copy_is_not_published_beside_an_indexer_on_the_original(
    local_lake, start_cluster, tmp_path, monkeypatch
):
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster, copy = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    leader, indexer = cluster.nodes[0], cluster.add_node()
    cluster.wait_until_ready()
    copy.append(generate_history(2))
    wait_until_blocked(indexer, "source_conflict")
    assert_table_is_served(cluster.nodes, table)

    leader.stop(signal.SIGTERM)
    table.delete("listener_id = 7")
    cluster.wait_for_snapshot(table, node=indexer)


@pytest.mark.parametrize("change", ["delete", "drop_column"])
def test_leader_on_a_busy_copy_is_not_fresh(
    change, local_lake, local_table, start_cluster, tmp_path, monkeypatch
):
    cluster, copy = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    leader, server = cluster.nodes[0], cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    copy.append(generate_history(2, 1))
    if change == "delete":
        local_table.delete("listener_id = 7")
    else:
        local_table.update_schema().delete_column("track_id").commit()

    def commit_and_check_lag():
        copy.append(generate_history(3, 1))
        response = server.send_get(ROWS_PATH, key=7)
        return response.ok and response.json()["stale"] and response.json()["lag_ms"] > 4_000

    wait_until(commit_and_check_lag, "growing lag", 60)
    wait_until_blocked(leader, "source_conflict")


def wait_for_voter(cluster, voter):
    cluster.wait_until_ready()
    leader = cluster.nodes[0]
    wait_until(lambda: voter.url in leader.send_get("/v1/status").text, "the voter's membership")


@pytest.mark.parametrize("is_original_idle", [False, True])
def test_a_rejected_snapshot_is_not_published_after_the_voter_has_stopped(
    local_lake, start_cluster, tmp_path, monkeypatch, is_original_idle
):
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster, copy = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    leader, voter = cluster.nodes[0], cluster.add_node()
    wait_for_voter(cluster, voter)
    if not is_original_idle:
        local_lake.catalog.load_table("ravel.history").delete("listener_id = 7")
    copy.append(generate_history(2))
    wait_until(lambda: REJECTION_MESSAGE in leader.read_log(), "the first vote")
    voter.stop(signal.SIGKILL)
    wait_until_blocked(leader, "source_conflict")
    assert_table_is_served([leader], table)

    monkeypatch.chdir(tmp_path / "copy")
    voter.start()
    cluster.wait_for_snapshot(copy)


def replicate_commit(tmp_path, metadata_location):
    with closing(sqlite3.connect(tmp_path / "catalog.db", timeout=60)) as replica, replica:
        replica.execute("UPDATE iceberg_tables SET metadata_location = ?", [metadata_location])


def test_an_indexer_on_a_lagging_replica_does_not_block_a_changing_table(
    local_lake, start_cluster, tmp_path, monkeypatch
):
    local_lake.create_table().append(generate_history(1))
    cluster, primary = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    cluster.add_node()
    cluster.wait_until_ready()
    primary.delete("listener_id = 7")
    replicated_location = primary.metadata_location
    wait_until_blocked(cluster.nodes[0], "source_conflict")
    primary.append(generate_history(2))
    replicate_commit(tmp_path, replicated_location)
    cluster.wait_for_snapshot(primary)


@pytest.mark.parametrize("has_future_ancestor", [False, True])
def test_copy_with_more_commits_than_the_original_is_not_fresh(
    local_lake, start_cluster, tmp_path, monkeypatch, has_future_ancestor
):
    table = local_lake.create_table()
    table.append(generate_history(1))
    if has_future_ancestor:
        parent = table.current_snapshot()
        fields = {
            "snapshot_id": 1,
            "parent_snapshot_id": parent.snapshot_id,
            "sequence_number": parent.sequence_number + 1,
            "timestamp_ms": parent.timestamp_ms + 3_600_000,
            "manifest_list": f"{table.location()}/metadata/snap-1.avro",
        }
        commit_snapshot(table, parent.model_copy(update=fields), parent.manifests(table.io))
    cluster, copy = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    for seed in (2, 3):
        copy.append(generate_history(seed))
    cluster.wait_for_snapshot(copy)
    table.delete("listener_id = 7")
    server = cluster.add_node("--roles", "serve")
    wait_until_blocked(cluster.nodes[0], "source_conflict")

    # The operator chooses the leader's catalog, and the corrected node has a new id.
    server.stop(signal.SIGTERM)
    monkeypatch.chdir(tmp_path / "copy")
    cluster.add_node("--roles", "serve")
    wait_until(lambda: not cluster.nodes[0].get_index_status()["blocked"], "the conflict's end")


def test_copy_at_the_same_address_never_undoes_an_indexed_delete(
    local_lake, local_table, start_cluster, tmp_path, monkeypatch
):
    """Until they differ, nothing shows which of two catalogs is the original."""
    cluster, first_table = start_on_copy(local_lake, start_cluster, tmp_path, monkeypatch)
    run_command("check", "--config", cluster.config_path)
    first_table.delete(f"listener_id = {ERASED_KEY}")
    cluster.wait_for_snapshot(first_table)
    cluster.nodes[0].stop(signal.SIGTERM)
    for seed in (2, 3):
        local_table.append(generate_history(seed))
    assert_acceptance_is_required(cluster, cluster.add_node(), local_table)

"""Nodes and commands agree on the key column after it is renamed and its name is reused."""

import json
import shutil
import signal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.cluster import wait_until_blocked
from harness.erasure import list_holders, verify_key
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import run_command, wait_until
from harness.table_files import add_field_ids, commit_files, write_file
from pyiceberg.types import LongType, StringType

OTHER_ID = 900


def create_table(lake):
    table = lake.create_table()
    table.append(generate_history(1))
    return table


def reuse_key_name(table):
    table.update_schema().rename_column("listener_id", "legacy_id").commit()
    table.update_schema().add_column("listener_id", LongType()).commit()
    rows = generate_history(2).rename_columns({"listener_id": "legacy_id"})
    table.append(rows.append_column("listener_id", pa.array([OTHER_ID] * len(rows))))


def test_commands_follow_a_renamed_key_and_a_dropped_order_column(
    tmp_path, local_lake, start_cluster
):
    table = create_table(local_lake)
    config = ["--config", start_cluster(local_lake.build_config(), node_count=0).config_path]
    table.update_schema().rename_column("listener_id", "user").delete_column("played_at").commit()
    rows = generate_history(2).rename_columns({"listener_id": "user"}).drop_columns("played_at")
    pq.write_table(rows, tmp_path / "input.parquet")
    run_command("write", "history", tmp_path / "input.parquet", *config)
    run_command("optimize", "--rewrite-all", *config)
    run_command("advise", "--timed-reads", 100, *config)
    assert len(table.refresh().scan().to_arrow()) == 4_000
    for task in table.scan().plan_files():
        keys = pq.read_table(task.file.file_path)["user"].to_pylist()
        assert keys == sorted(keys)


def test_a_reused_name_keeps_its_column_in_commands_and_after_a_lost_store(
    tmp_path, local_lake, start_cluster
):
    table = create_table(local_lake)
    cluster = start_cluster(local_lake.build_config())
    [node], config = cluster.nodes, ["--config", cluster.config_path]
    reuse_key_name(table)
    cluster.wait_for_snapshot(table)
    assert "key legacy_id" in run_command("check", *config).stdout
    report = run_command("verify", "--key", OTHER_ID, "--json", *config, check=False).stdout
    assert json.loads(report)["key_column"] == "legacy_id"
    run_command("optimize", "--repartition", "--buckets", 2, "--yes", *config)
    assert [field.source_id for field in table.refresh().spec().fields] == [1]

    cluster.wait_for_snapshot(table)
    expected = node.get_rows(3)["rows"]
    node.stop(signal.SIGTERM)
    cluster.expect_error("the head was lost")
    shutil.rmtree(tmp_path / "index")
    cluster.format_store()
    node.start()
    wait_until_blocked(node, "invalid_definition")
    assert "field_ids" in node.get_index_status()["blocked"]["message"]
    node.stop(signal.SIGTERM)
    cluster.write_config(local_lake.build_config(field_ids={"listener_id": 1}))
    node.start()
    cluster.wait_until_ready()
    assert expected
    assert node.get_rows(3)["rows"] == expected


@pytest.mark.parametrize("name", ["listener_id", "played_at", "ms_played"])
def test_a_reused_mapped_name_needs_no_rebuild(tmp_path, local_lake, start_cluster, name):
    """The imported file has no field ids, so its column now belongs to the new field."""
    rows = pa.table({"listener_id": [1, 1], "played_at": [5, 4], "ms_played": [10, 20]})
    table = local_lake.create_table(schema=rows.schema)
    pq.write_table(rows, tmp_path / "imported.parquet")
    table.add_files([f"file://{tmp_path}/imported.parquet"])
    table.append(rows)
    cluster = start_cluster(local_lake.build_config(sum_columns=["ms_played"]))
    [node] = cluster.nodes
    table.update_schema().rename_column(name, "old").commit()
    table.update_schema().add_column(name, LongType()).commit()
    schema_id = table.schema().schema_id
    wait_until(lambda: node.get_index_status().get("schema_id") == schema_id, "the new schema")
    assert node.read_log().count("building the index") == 1
    values = [row["old"] for row in node.get_rows(1)["rows"]]
    assert sorted(int(value) for value in values if value) == sorted(rows[name].to_pylist())
    assert len(values) == (2 if name == "listener_id" else 4)
    summary = node.get_json("/v1/indexes/history/summary", key=1)
    assert list(summary["sums"].values()) == ["60" if name == "played_at" else "30"]
    assert (summary["min"], summary["max"]) == ("4", "5")


@pytest.mark.parametrize(
    ("change", "expected_sum"),
    [("rename_back", "5"), ("first_mapping", "1"), ("edited_mapping", "31")],
)
def test_changed_mapped_names_need_no_rebuild(
    tmp_path, local_lake, start_cluster, change, expected_sum
):
    """A rebuild for a sum column would stop the served index, and with it deletes and purges."""
    rows = pa.table({"listener_id": [1], "played_at": [5], "ms_played": [1], "other": [30]})
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    table.append(rows.set_column(0, "listener_id", [[2]]))
    commit_files(table, [write_file(table, rows.set_column(2, "ms_played", [[4]]))])

    def set_mapping(transaction, sum_name):
        names = enumerate(["listener_id", "played_at", sum_name], 1)
        mapping = json.dumps([{"field-id": field_id, "names": [name]} for field_id, name in names])
        return transaction.set_properties({"schema.name-mapping.default": mapping})

    if change != "first_mapping":
        set_mapping(table.transaction(), "ms_played").commit_transaction()
    [node] = start_cluster(local_lake.build_config(sum_columns=["ms_played"])).nodes
    with table.transaction() as transaction:
        if change == "edited_mapping":
            set_mapping(transaction, "other")
        else:
            transaction.update_schema().rename_column("ms_played", "renamed").commit()
        if change == "rename_back":
            transaction.update_schema().rename_column("renamed", "ms_played").commit()
        if change == "first_mapping":
            set_mapping(transaction, "renamed")
    table.delete("listener_id = 2")
    snapshot_id = str(table.metadata.current_snapshot_id)
    wait_until(lambda: node.get_index_status().get("snapshot_id") == snapshot_id, "the delete")
    assert node.read_log().count("building the index") == 1
    assert node.get_rows(2)["rows"] == []
    summary = node.get_json("/v1/indexes/history/summary", key=1)
    assert list(summary["sums"].values()) == [expected_sum]


def test_a_reused_name_without_a_record_needs_a_field_id(local_lake, start_cluster):
    table = create_table(local_lake)
    reuse_key_name(table)
    cluster = start_cluster(local_lake.build_config(), wait=False)
    [node], config = cluster.nodes, ["--config", cluster.config_path]
    for command in ("check", "optimize", "advise"):
        result = run_command(command, *config, check=False)
        assert result.returncode == 1
        assert 'field 1, now "legacy_id", or field 5' in result.stdout + result.stderr
    wait_until_blocked(node, "invalid_definition")

    cluster.write_config(local_lake.build_config(field_ids={"listener_id": 5}))
    node.stop(signal.SIGTERM)
    node.start()
    cluster.wait_until_ready()
    assert node.get_rows(OTHER_ID)["row_count"] == 2_000
    cluster.write_config(local_lake.build_config(field_ids={"listener_id": 1}))
    assert "of this index is field 5" in run_command("check", *config, check=False).stdout


def test_a_node_that_missed_a_change_of_the_key_takes_the_new_column(local_lake, start_cluster):
    rows = pa.table({"listener_id": [1], "played_at": [1], "new_id": [OTHER_ID]})
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    cluster = start_cluster(local_lake.build_config(), node_count=2)
    node, absent_node = cluster.nodes
    wait_until((cluster.directory / "node-1/columns/history").exists, "the record of the columns")
    absent_node.stop(signal.SIGTERM)

    def has_new_key(node):
        return node.send_get("/v1/indexes/history/rows", key=OTHER_ID).json().get("row_count") == 1

    def restart_with_key(key_column):
        node.stop(signal.SIGTERM)
        cluster.write_config(local_lake.build_config(key_column=key_column))
        node.start()
        wait_until(lambda: has_new_key(node), f"the key {key_column}")

    restart_with_key("new_id")
    table.update_schema().rename_column("listener_id", "legacy_id").commit()
    table.update_schema().rename_column("new_id", "listener_id").commit()
    restart_with_key("listener_id")
    # This one has never served the earlier column.
    new_node = cluster.add_node()
    wait_until(lambda: has_new_key(new_node), "the new node")
    absent_node.start()
    wait_until(lambda: all(map(has_new_key, reversed(cluster.nodes))), "answers of all nodes")
    wait_until(lambda: not node.get_index_status()["blocked"], "the end of the ambiguity")


def test_a_dropped_column_is_not_replaced_by_an_earlier_one_of_its_name(local_lake, start_cluster):
    table = create_table(local_lake)
    table.update_schema().rename_column("ms_played", "legacy").commit()
    table.update_schema().add_column("ms_played", LongType()).commit()
    cluster = start_cluster(
        local_lake.build_config(order_column="ms_played", field_ids={"ms_played": 5})
    )
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    cluster.write_config(local_lake.build_config(order_column="ms_played"))
    table.update_schema().delete_column("ms_played").commit()
    table.delete("listener_id = 3")
    node.start()
    cluster.wait_for_snapshot(table)
    assert node.get_index_status()["order_column"] is None
    assert node.read_log().count("building the index") == 1


def test_the_old_keys_of_a_remapped_file_are_purged(tmp_path, local_lake, start_cluster):
    def build_rows(keys, value):
        return pa.table({"key": keys, "order": range(len(keys)), "value": [value] * len(keys)})

    def set_mapping(key_name):
        names = enumerate([key_name, "order", "value"], 1)
        mapping = json.dumps([{"field-id": field_id, "names": [name]} for field_id, name in names])
        properties = {"schema.name-mapping.default": mapping}
        table.transaction().set_properties(properties).commit_transaction()

    rows = build_rows(["erased-key"] * 40, "erased-value")
    table = local_lake.create_table(schema=rows.schema)
    set_mapping("key")
    rows = rows.append_column("other", [["new-key"] * 40])
    imported = write_file(table, rows, lower_bounds={}, upper_bounds={})
    # Only a removed file that is a small part of the table is scanned for its keys.
    other_rows = build_rows([f"key-{index // 20}" for index in range(4_000)], "kept")
    commit_files(table, [imported, write_file(table, add_field_ids(table, other_rows))])
    settings = {"included_columns": ["value"], "max_included_percent": 1_000}
    config = local_lake.build_config(key_column="key", order_column="order", **settings)
    cluster = start_cluster(config | {"purge_deadline": "8s"})
    store = tmp_path / "index"
    wait_until(lambda: list(store.glob("**/*.values")), "a merge")
    assert list_holders(b"erased-key", store)
    set_mapping("other")
    commit_files(table, removed_paths=[imported.file_path])
    cluster.wait_for_snapshot(table)
    wait_until(lambda: not list_holders(b"erased-key", store), "the purge")


@mark_known_issue("a string column with a former name of the key may hold another spelling of it")
def test_a_key_is_erased_beside_a_string_column_with_its_former_name(local_lake, start_cluster):
    table = create_table(local_lake)
    table.update_schema().rename_column("listener_id", "user_id").commit()
    table.update_schema().add_column("listener_id", StringType()).commit()
    cluster = start_cluster(local_lake.build_config(key_column="user_id"))
    result = verify_key(cluster, str(OTHER_ID))["table_result"]
    with expect_known_issue():
        assert result == "erased"

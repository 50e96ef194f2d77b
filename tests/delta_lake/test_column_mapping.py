"""Changes of the schema that neither delta-rs nor Sail can write."""

import contextlib
import json
import re
import shutil
import signal
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
import requests
from harness.cluster import StartCluster
from harness.delta_lake import get_block_message, wait_for_version
from harness.delta_log import KEY, LogWriter
from harness.erasure import verify_key
from harness.processes import wait_until


@pytest.mark.parametrize(
    "settings", [{}, {"included_columns": ["a", "b"]}, {"covering_rows_percent": 100}], ids=str
)
def test_physical_names_select_the_columns_whatever_their_field_ids(
    settings: dict[str, Any], tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "none", [])
    log.add_file({"B": (2, "b"), "a": (1, "a"), "key": (3, 1), "c": (4, "c")})
    first, second = ("a", "string", 2, "a"), ("b", "string", 3, "b")
    log.commit_schema(KEY, first, second)
    node = log.start_node(start_cluster, **settings)
    log.assert_served(node, {"key": 1, "a": "a", "b": "b"})

    # The file has had this column all along.
    log.commit_schema(KEY, first, second, ("c", "string", 4, "c"))
    log.assert_served(node, {"key": 1, "a": "a", "b": "b", "c": "c"})
    log.mode = "name"
    log.commit_schema(("id", *KEY[1:]), ("b", *first[1:]), ("a", *second[1:]))
    log.assert_served(node, {"id": 1, "b": "a", "a": "b"})
    log.add_file({"key": (1, 2), "col-5": (5, "new")})
    log.commit_schema(("id", *KEY[1:]), ("a", "string", 5, "col-5"))
    log.assert_served(node, {"id": 1, "a": None}, {"id": 2, "a": "new"})


def test_field_ids_select_the_columns_whatever_their_names(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "id", [])
    log.add_file({"a": (1, 1), "key": (2, 2), "b": (9, 3)})
    log.commit_schema(KEY, ("a", "long", 2, "a"), ("b", "long", 3, "b"))
    log.assert_served(log.start_node(start_cluster), {"key": 1, "a": 2, "b": None})


@pytest.mark.parametrize(
    ("modes", "key_names", "other_names"),
    [
        pytest.param(("id", "id"), ("col-a", "col-c"), ("col-b", "col-d"), id="replaced-table"),
        pytest.param(("name", "none"), ("other", "key"), ("col-b", "other"), id="dropped-mapping"),
    ],
)
def test_the_index_does_not_follow_a_reused_id_or_physical_name(
    modes: tuple[str, str],
    key_names: tuple[str, str],
    other_names: tuple[str, str],
    tmp_path: Path,
    start_cluster: StartCluster,
) -> None:
    """The second commit gives the key's mapping id or physical name to the column `other`."""
    log = LogWriter(tmp_path, modes[0], [])
    log.add_file({key_names[0]: (1, 1), other_names[0]: (2, 2)})
    addition = log.actions[-1]["add"]
    log.commit_schema(("key", "long", 1, key_names[0]), ("other", "long", 2, other_names[0]))
    node = log.start_node(start_cluster)
    log.assert_served(node, {"key": 1, "other": 2})

    log.mode, log.actions = modes[1], [{"remove": addition}]
    log.add_file({key_names[1]: (2, 1), other_names[1]: (1, 2)})
    log.commit_schema(("key", "long", 2, key_names[1]), ("other", "long", 1, other_names[1]))
    log.assert_served(node, {"key": 1, "other": 2})


@pytest.mark.parametrize("evidence", ["log", "disk"])
def test_a_reused_key_name_is_ambiguous_after_a_loss_of_the_index_store(
    evidence: str, tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "name", [])
    log.add_file({"a": (1, 1), "b": (2, 2)})
    log.commit_schema(("key", "long", 1, "a"), ("other", "long", 2, "b"))
    cluster = log.start_cluster(start_cluster)
    [node] = cluster.nodes
    log.commit_schema(("legacy", "long", 1, "a"), ("key", "long", 2, "b"))
    log.assert_served(node, {"legacy": 1, "key": 2})
    node.stop(signal.SIGTERM)
    shutil.rmtree(tmp_path / "index")
    if evidence == "log":
        shutil.rmtree(cluster.directory / "node-0")
    else:
        log.lake.clean_log()
    cluster.format_store()
    cluster.expect_error("ambiguous|the head was lost")
    node.start()
    message = wait_until(lambda: get_block_message(node, "ambiguous"), "an ambiguous name")
    assert node.send_get("/v1/indexes/history/rows", key=1).status_code == 503

    field_id = int(re.search(r'field (\d+), now "legacy"', message)[1])
    node.stop(signal.SIGTERM)
    cluster.write_config(log.build_config(field_ids={"key": field_id}))
    node.start()
    log.assert_served(node, {"legacy": 1, "key": 2})


def rebuild_from_other_column(tmp_path: Path, start_cluster: StartCluster):
    """Return the log and a cluster whose second node has built the index without the first."""
    log = LogWriter(tmp_path, "name", [])
    log.add_file({"a": (1, 1), "b": (2, 2)})
    log.commit_schema(("key", "long", 1, "a"), ("other", "long", 2, "b"))
    cluster = log.start_cluster(start_cluster)
    [old_node] = cluster.nodes
    log.commit_schema(("legacy", "long", 1, "a"), ("key", "long", 2, "b"))
    log.assert_served(old_node, {"legacy": 1, "key": 2})
    old_node.stop(signal.SIGTERM)
    shutil.rmtree(tmp_path / "index")
    log.lake.clean_log()
    cluster.format_store()
    cluster.expect_error("ambiguous|the head was lost")
    new_node = cluster.add_node()
    wait_until(new_node.is_ready, "readiness")
    wait_for_version(new_node, log.version)
    old_node.start()
    return log, cluster


def test_a_node_refuses_an_index_that_was_rebuilt_from_another_key_column(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, cluster = rebuild_from_other_column(tmp_path, start_cluster)
    old_node, new_node = cluster.nodes

    def is_refused() -> bool:
        with contextlib.suppress(requests.ConnectionError):
            response = old_node.send_get("/v1/indexes/history/rows", key=2)
            assert response.status_code == 503
            return "ambiguous" in response.text
        return False

    wait_until(is_refused, "a refusal")
    message = wait_until(lambda: get_block_message(new_node, "ambiguous"), "an ambiguous name")
    old_node.stop(signal.SIGTERM)
    old_node.start()
    wait_until(is_refused, "a refusal after a restart")

    field_id = int(re.search(r"now takes it for field (\d+)", message)[1])
    old_node.stop(signal.SIGTERM)
    cluster.write_config(log.build_config(field_ids={"key": field_id}))
    old_node.start()
    wait_until(old_node.is_ready, "readiness")
    wait_for_version(old_node, log.version)
    assert old_node.get_rows(2)["row_count"] == 1


def test_every_node_refuses_an_index_that_was_rebuilt_from_another_key_column(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    _, cluster = rebuild_from_other_column(tmp_path, start_cluster)
    old_node, new_node = cluster.nodes

    def is_refused() -> bool:
        with contextlib.suppress(requests.ConnectionError):
            return "ambiguous" in new_node.send_get("/v1/indexes/history/rows", key=2).text
        return False

    wait_until(is_refused, "a refusal")
    wait_until(lambda: get_block_message(new_node, "ambiguous"), "an ambiguous name")
    for node in (old_node, new_node):
        node.stop(signal.SIGTERM)
    new_node.start()
    wait_until(is_refused, "a refusal without the first node")


def test_partition_values_come_from_the_log_and_can_be_widened(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "name", ["key", "day", "price"])
    partition = {"key": "1", "day": "2019-03-01", "price": "1.5"}
    log.add_file({"key": (1, 2), "count": (4, pa.scalar(7, pa.int32()))}, partition)

    def commit_types(*type_names: str) -> None:
        names = enumerate(["key", "day", "price", "count"])
        log.commit_schema(*((name, type_names[index], index + 1, name) for index, name in names))

    commit_types("integer", "date", "decimal(3,1)", "integer")
    node = log.start_node(start_cluster, included_columns=["day", "price", "count"])
    day = datetime(2019, 3, 1)
    log.assert_served(node, {"key": 1, "day": day.date(), "price": Decimal("1.5"), "count": 7})
    commit_types("long", "timestamp_ntz", "decimal(6,3)", "double")
    log.assert_served(node, {"key": 1, "day": day, "price": Decimal("1.5"), "count": 7.0})


def test_verify_does_not_overlook_a_dropped_key_column(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "name", [])
    log.add_file({"col-1": (1, 1)})
    log.commit_schema(("key", "long", 1, "col-1"))
    log.commit_schema(("key", "long", 2, "col-2"))
    report = verify_key(log.start_cluster(start_cluster), "1")
    assert report["result"] != "erased"
    assert "a column that was dropped" in str(report["table_copies"]["errors"])


@pytest.mark.parametrize(
    ("key", "next_physical_name"), [(42, "col-2"), (123456789012345678901234567, "col-1")]
)
def test_verify_finds_statistics_with_an_earlier_physical_name_or_many_digits(
    key: int, next_physical_name: str, tmp_path: Path, start_cluster: StartCluster
) -> None:
    log = LogWriter(tmp_path, "name", [])
    log.add_file({"col-1": (1, Decimal(key))})
    action = log.actions[-1]["add"]
    action["stats"] = json.dumps({"numRecords": 1, "minValues": {"col-1": key}})
    log.commit_schema(("key", "decimal(38,0)", 1, "col-1"))
    log.remove_file(action["path"])
    log.commit_schema(("key", "decimal(38,0)", 2, next_physical_name))
    (log.lake.directory / action["path"]).unlink()
    cluster = log.start_cluster(start_cluster)
    assert verify_key(cluster, str(key))["result"] == "in_table_files"
    assert verify_key(cluster, "7")["result"] == "erased"


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_an_absolute_path_is_removed_with_or_without_its_scheme(
    has_checkpoint: bool, tmp_path: Path, start_cluster: StartCluster
) -> None:
    """The first file is removed in the replay of the log, and the second in a later commit."""
    log, paths = LogWriter(tmp_path, "none", []), []
    for key, scheme in [(1, "file:"), (2, ""), (3, "file://")]:
        log.add_file({"key": (1, key)})
        action = log.actions[-1]["add"]
        paths.append(str(log.lake.directory / action["path"]))
        action["path"] = scheme + paths[-1]
    log.commit_schema(KEY)
    if has_checkpoint:
        log.lake.open_table().create_checkpoint()
    log.remove_file(paths[0])
    log.commit_schema(KEY)
    node = log.start_node(start_cluster)
    log.assert_served(node, {"key": 2}, {"key": 3})
    log.remove_file(f"file://{paths[1]}")
    log.commit_schema(KEY)
    log.assert_served(node, {"key": 3})


def test_a_date_that_differs_in_the_legacy_calendar_is_refused(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, footer = LogWriter(tmp_path, "none", []), {"org.apache.spark.legacyDateTime": ""}
    columns = KEY, ("day", "date", 2, "day")
    log.add_file({"key": (1, 1), "day": (2, date(1582, 10, 15))}, footer=footer)
    log.add_file({"key": (1, 2), "day": (2, date(1000, 1, 1))})
    log.commit_schema(*columns)
    node = log.start_node(start_cluster)
    rows = {"key": 1, "day": date(1582, 10, 15)}, {"key": 2, "day": date(1000, 1, 1)}
    log.assert_served(node, *rows)

    log.add_file({"key": (1, 3), "day": (2, date(1000, 1, 1))}, footer=footer)
    log.commit_schema(*columns)
    wait_for_version(node, log.version)
    assert node.send_get("/v1/indexes/history/rows", key=3).status_code == 422
    assert "legacy calendar" in str(node.get_index_status()["unreadable_files"])


@pytest.mark.parametrize("mode", ["id", "name"])
def test_list_elements_and_map_entries_may_have_any_names_and_field_ids(
    mode: str, tmp_path: Path, start_cluster: StartCluster
) -> None:
    def build_field(name: str, field_id: int, is_nullable: bool = True) -> pa.Field:
        return pa.field(name, pa.int64(), is_nullable, {"PARQUET:field_id": str(field_id)})

    log = LogWriter(tmp_path, mode, [])
    tags = pa.scalar([7], pa.list_(build_field("item", 4)))
    counts = pa.scalar([(8, 9)], pa.map_(build_field("a", 5, False), build_field("b", 6)))
    log.add_file({"key": (1, 1), "tags": (2, tags), "counts": (3, counts)})
    list_type = {"type": "array", "elementType": "long", "containsNull": True}
    map_type = {"type": "map", "keyType": "long", "valueType": "long", "valueContainsNull": True}
    log.commit_schema(KEY, ("tags", list_type, 2, "tags"), ("counts", map_type, 3, "counts"))
    log.assert_served(log.start_node(start_cluster), {"key": 1, "tags": [7], "counts": [(8, 9)]})

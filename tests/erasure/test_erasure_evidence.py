"""`verify --key` reports `erased` only if it has searched everything that can hold the key."""

import contextlib
import json
import os
import re
import shutil
import signal
from datetime import date
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from harness.erasure import list_holders, read_files, verify_key
from harness.mock_server import MockServer
from harness.processes import run_command, wait_until
from harness.table_files import (
    POSITION_DELETE_SCHEMA,
    add_field_ids,
    commit_files,
    expire_old_snapshots,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
)
from pyiceberg.avro.file import AvroFile
from pyiceberg.manifest import DataFileContent
from pyiceberg.types import DecimalType, LongType, StringType

KEY = "erased key"
RETAINED_ROWS = pa.table({"name": ["retained"], "note": ["text"], "number": [1]})
ERASED_ROWS = pa.table({"name": [KEY], "note": ["text"], "number": [2]})
INCLUDED_KEY = {"included_columns": ["name"], "max_included_percent": 1000}


def build_config(lake, **index_settings):
    return lake.build_config(**{"key_column": "name", "order_column": "number"} | index_settings)


def wait_for_result(cluster, expected, *arguments):
    wait_until(lambda: verify_key(cluster, KEY, *arguments)["result"] == expected, expected)


@pytest.fixture
def table(local_lake):
    table = local_lake.create_table(schema=RETAINED_ROWS.schema)
    table.append(RETAINED_ROWS)
    return table


def test_every_orphan_is_searched_or_named(local_lake, table, start_cluster, tmp_path):
    table.transaction().set_properties(
        {"write.data.path": f"file://{tmp_path}/other"}
    ).commit_transaction()
    cluster = start_cluster(build_config(local_lake))
    wait_for_result(cluster, "erased")
    rows, root = add_field_ids(table, ERASED_ROWS), tmp_path / "lake/history"
    name_field, note_field, _ = rows.schema
    earlier_schema = pa.schema([name_field.with_name("note"), note_field.with_name("name")])
    cases = [
        (root / "data/000000_0", rows, "in_table_files"),
        (root / f"name={KEY}/0.parquet", rows, "in_table_files"),
        (tmp_path / "other/0.parquet", rows, "in_table_files"),
        (root / f"data/name={KEY}/0.parquet", rows.drop(["name"]), "in_table_files"),
        (root / "data/0.parquet", rows.drop(["name"]), "unknown"),
        (root / "data/name=erased+key/.0.parquet.crc", None, "in_table_files"),
        (root / "metadata/0.avro", None, "unknown"),
        (root / "metadata/export.csv", None, "unknown"),
        (
            root / "data/earlier.parquet",
            pa.table([["text"], [KEY]], schema=earlier_schema),
            "unknown",
        ),
        (root / "data/0.orc", None, "unknown"),
        (root / "data/0.parquet#1", None, "unknown"),
    ]
    for path, content, expected in cases:
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"ORC {KEY}") if content is None else pq.write_table(content, path)
        report = verify_key(cluster, KEY)
        assert report["table_result"] == expected, path
        assert path.name in json.dumps(report) and "erased k" not in json.dumps(report)
        path.unlink()
    for name in ("_SUCCESS", ".0.parquet.crc"):
        (root / "data" / name).write_text("1")
    assert verify_key(cluster, KEY)["table_result"] == "erased"


@pytest.mark.parametrize("transform", [None, "identity", "truncate[12]"])
def test_metadata_that_holds_the_key_is_listed(local_lake, start_cluster, tmp_path, transform):
    properties = {"write.summary.partition-limit": "10", "write.metadata.metrics.default": "none"}
    table = local_lake.create_table(
        schema=RETAINED_ROWS.schema, properties=properties if transform else {}
    )
    if transform:
        table.update_spec().add_field("name", transform, "owner").commit()
    table.append(pa.concat_tables([ERASED_ROWS, RETAINED_ROWS]))
    cluster = start_cluster(build_config(local_lake))
    table.delete(f"name = '{KEY}'")
    cluster.wait_for_snapshot(table)
    expire_old_snapshots(table)

    def list_metadata_copies():
        report, expected = verify_key(cluster, KEY), set()
        for path, content in read_files(tmp_path / "lake").items():
            if path.suffix == ".avro":
                with AvroFile(table.io.new_input(str(path))) as records:
                    content = str(list(records)).encode()
            if re.search(b"erased[ +]key", content):
                expected.add(f"file://{path}")
        assert report["table_result"] == ("in_table_files" if expected else "erased")
        assert set(report["table_copies"]["metadata_files"]) == expected
        return expected

    # The entry that records the file's removal has its bounds and partition values.
    manifests = table.current_snapshot().manifests(table.io)
    assert list_metadata_copies() & {manifest.manifest_path for manifest in manifests}
    table.append(RETAINED_ROWS)
    cluster.wait_for_snapshot(table)
    expire_old_snapshots(table)
    for path in list_metadata_copies():
        table.io.delete(path)
    assert not list_metadata_copies()
    assert len(table.refresh().scan().to_arrow()) == 2


@pytest.mark.parametrize("change", ["dropped", "renamed", "forgotten"])
def test_a_replaced_key_column_is_searched(local_lake, start_cluster, change):
    rows = RETAINED_ROWS.set_column(0, "name", [[107]])
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    [task] = table.scan().plan_files()
    table.delete()
    with table.update_schema() as update:
        update.rename_column("name", "old") if change == "renamed" else update.delete_column("name")
    table.update_schema().add_column("name", StringType()).commit()
    table.append(RETAINED_ROWS)
    if change == "forgotten":
        metadata = json.loads(read_object(table, table.metadata_location))
        del metadata["schemas"][0]
        write_object(table, table.metadata_location, json.dumps(metadata).encode())
    cluster = start_cluster(build_config(local_lake, field_ids={"name": 4}))
    report = verify_key(cluster, "107")
    copies = report["table_copies"]
    if change == "forgotten":
        assert report["table_result"] == "unknown" and task.file.file_path in str(copies["errors"])
        return
    assert report["table_result"] == "in_table_files" and copies["metadata_files"]
    assert [file["path"] for file in copies["files"]] == [task.file.file_path]
    for key in ("108", "absent"):
        assert verify_key(cluster, key)["table_result"] == "erased"


def test_a_replaced_key_column_is_searched_under_another_case(local_lake, start_cluster):
    rows = ERASED_ROWS.rename_columns({"name": "NAME"})
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    table.update_schema().delete_column("NAME").commit()
    table.update_schema().add_column("name", StringType()).commit()
    cluster = start_cluster(build_config(local_lake))
    assert verify_key(cluster, KEY)["table_result"] == "in_table_files"
    assert verify_key(cluster, "absent")["table_result"] == "erased"


def replace_key_column(table, key_type):
    table.update_schema().delete_column("name").commit()
    table.update_schema().add_column("name", key_type).commit()


def test_a_forgotten_key_column_is_named_beside_a_known_one(local_lake, table, start_cluster):
    table.append(ERASED_ROWS)
    table.delete()
    for _ in range(2):
        replace_key_column(table, StringType())
    metadata = json.loads(read_object(table, table.metadata_location))
    del metadata["schemas"][0]
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    cluster = start_cluster(build_config(local_lake, field_ids={"name": 5}))
    assert verify_key(cluster, KEY)["table_result"] == "unknown"


@pytest.mark.parametrize(
    ("value", "key_type", "key", "expected"),
    [
        (KEY.encode(), StringType(), KEY, "unknown"),
        (date(2020, 1, 2), LongType(), "20200102", "unknown"),
        (107, DecimalType(9, 2), "107.00", "in_table_files"),
        ("107", DecimalType(9, 2), "107.00", "in_table_files"),
        ("107", LongType(), "+107", "in_table_files"),
        ("00107", LongType(), "107", "unknown"),
    ],
)
def test_a_key_is_converted_to_the_type_of_a_replaced_column(
    local_lake, start_cluster, value, key_type, key, expected
):
    rows = RETAINED_ROWS.set_column(0, "name", [[value]])
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    table.delete()
    replace_key_column(table, key_type)
    cluster = start_cluster(build_config(local_lake, field_ids={"name": 4}))
    assert verify_key(cluster, key)["table_result"] == expected


@pytest.mark.parametrize(
    "settings",
    [{"key_column": "old"}, INCLUDED_KEY | {"key_column": "note", "included_columns": ["old"]}],
    ids=["key", "included"],
)
def test_a_replaced_key_column_is_searched_in_other_indexes(local_lake, start_cluster, settings):
    rows = ERASED_ROWS.set_column(0, "name", [[107]])
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    table.update_schema().rename_column("name", "old").commit()
    table.update_schema().add_column("name", StringType()).commit()
    config = build_config(local_lake, field_ids={"name": 4})
    config["indexes"] += build_config(local_lake, name="other", **settings)["indexes"]
    cluster = start_cluster(config | {"purge_deadline": "8s"})
    for arguments in ([], ["--skip-scan"]):
        report = verify_key(cluster, "107", "history", *arguments)
        assert report["lakeseek_result"] == "purge_pending"
        assert any("/indexes/other/" in item["url"] for item in report["objects"])
    missing_catalog = {"lake": local_lake.catalog_config | {"uri": "sqlite:////missing/catalog.db"}}
    original_config = cluster.config
    cluster.write_config(original_config | {"catalogs": missing_catalog})
    report = verify_key(cluster, "107", "history", "--skip-scan")
    assert report["result"] == "unknown" and "key column's name" in str(report["errors"])
    cluster.write_config(original_config)
    table.delete()
    wait_until(
        lambda: verify_key(cluster, "107", "history")["lakeseek_result"] == "purged", "the purge"
    )


def test_a_truncated_bound_of_another_key_is_no_copy(local_lake, start_cluster):
    properties = {"write.metadata.metrics.default": f"truncate({len(KEY)})"}
    table = local_lake.create_table(schema=RETAINED_ROWS.schema, properties=properties)
    table.append(ERASED_ROWS.set_column(0, "name", [[KEY + "board"]]))
    assert verify_key(start_cluster(build_config(local_lake)), KEY)["table_result"] == "erased"


def test_a_rewrite_leaves_no_bound_of_an_erased_key(local_lake, table, start_cluster):
    table.append(ERASED_ROWS)
    commit_files(table, [write_equality_deletes(table, [{"name": KEY}])])
    cluster = start_cluster(build_config(local_lake))
    run_command("optimize", "--rewrite-all", "--config", cluster.config_path)
    cluster.wait_for_snapshot(table.refresh())
    expire_old_snapshots(table)
    for manifest in table.current_snapshot().manifests(table.io):
        assert KEY not in str(manifest.fetch_manifest_entry(table.io, discard_deleted=False))
    assert verify_key(cluster, KEY)["table_result"] == "erased"


@pytest.mark.parametrize(
    "origin", ["earlier_data_path", "earlier_metadata_path", "import", "import_from_hive"]
)
def test_orphans_in_other_directories_are_found(local_lake, table, start_cluster, tmp_path, origin):
    directory = tmp_path / "other"
    if origin.startswith("import"):
        directory.mkdir()
        suffix = ".parquet" if origin == "import" else "_0"
        for index, rows in enumerate([ERASED_ROWS, RETAINED_ROWS]):
            pq.write_table(rows, directory / f"{index}{suffix}")
            table.add_files([f"file://{directory}/{index}{suffix}"])
    else:
        properties = {"write.data.path": f"file://{directory}"}
        if origin == "earlier_metadata_path":
            properties["write.metadata.path"] = f"file://{tmp_path}/manifests"
        table.transaction().set_properties(properties).commit_transaction()
        table.append(ERASED_ROWS)
        table.transaction().remove_properties(*properties).commit_transaction()
    [task] = table.scan(f"name = '{KEY}'").plan_files()
    path = task.file.file_path
    content = read_object(table, path)
    commit_files(table, removed_paths=[path])
    expire_old_snapshots(table)
    write_object(table, path, content)
    cluster = start_cluster(build_config(local_lake))
    files = verify_key(cluster, KEY)["table_copies"]["files"]
    assert [(file["path"], file["kind"]) for file in files] == [(path, "orphan")]
    table.io.delete(path)
    assert verify_key(cluster, KEY)["table_result"] == "erased"


def test_partition_statistics_are_named(local_lake, table, start_cluster, tmp_path):
    """Their third field has the id and the type of the key column."""
    rows = pa.table({"partition": [{"number": 2}], "spec_id": [0], "data_record_count": [1]})
    fields = [
        field.with_metadata({"PARQUET:field_id": str(field_id)})
        for field_id, field in enumerate(rows.schema, 1)
    ]
    path = tmp_path / "lake/history/metadata/partition-stats-1.parquet"
    pq.write_table(rows.cast(pa.schema(fields)), path)
    cluster = start_cluster(build_config(local_lake, key_column="number"))
    report = verify_key(cluster, "2")
    assert report["table_result"] == "unknown" and "partition statistics" in str(report)


def test_position_deletes_with_rows_are_named(local_lake, table, start_cluster):
    row_field = pa.field(
        "row", pa.struct(table.schema().as_arrow()), False, {"PARQUET:field_id": "2147483544"}
    )
    deletes = pa.table(
        [["removed.parquet"], [0], ERASED_ROWS.to_pylist()],
        schema=POSITION_DELETE_SCHEMA.append(row_field),
    )
    cluster = start_cluster(build_config(local_lake))
    for rows, expected in [(deletes.drop(["row"]), "erased"), (deletes, "unknown")]:
        commit_files(table, [write_file(table, rows, content=DataFileContent.POSITION_DELETES)])
        cluster.wait_for_snapshot(table)
        assert verify_key(cluster, KEY)["table_result"] == expected


def test_unsearchable_index_objects_are_named(local_lake, table, start_cluster, tmp_path):
    cluster = start_cluster(build_config(local_lake))
    wait_for_result(cluster, "erased")
    directory = next((tmp_path / "index").rglob("deltas"))
    for name in (f"{2**60}-0.seg#1", f"{2**60}-0.seg"):
        (directory / name).write_text(KEY * 20)
        report = verify_key(cluster, KEY)
        assert report["lakeseek_result"] == "unknown" and name in str(report["errors"])
        run_command("verify", "--config", cluster.config_path)
        (directory / name).unlink()
    wait_for_result(cluster, "erased")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"ref": "archive"}, "purge_pending"),
        ({"key_column": "note", "ref": "archive"} | INCLUDED_KEY, "purge_pending"),
        ({"key_column": "note"} | INCLUDED_KEY, "purged"),
        ({"key_column": "note", "covering_rows_percent": 100}, "purged"),
        ({"key_column": "note"}, "purged"),
    ],
)
def test_other_indexes_of_the_table_are_searched(
    local_lake, table, start_cluster, settings, expected
):
    table.append(ERASED_ROWS)
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "archive").commit()
    table.delete(f"name = '{KEY}'")
    config = build_config(local_lake)
    config["indexes"] += build_config(local_lake, name="other", **settings)["indexes"]
    cluster = start_cluster(config)
    wait_until(lambda: verify_key(cluster, KEY, "history")["nodes"], "the node record")
    wait_for_result(cluster, expected, "history", "--skip-scan")
    assert "index other" not in str(verify_key(cluster, KEY, "history")["errors"])


def start_with_index_by_note(lake, table, start_cluster, **settings):
    table.append(ERASED_ROWS)
    config = build_config(lake)
    config["indexes"] += build_config(lake, name="other", key_column="note", **settings)["indexes"]
    return start_cluster(config)


def test_a_removed_index_by_another_key_is_searched(local_lake, table, start_cluster):
    cluster = start_with_index_by_note(local_lake, table, start_cluster, **INCLUDED_KEY)
    cluster.write_config(build_config(local_lake))
    cluster.nodes[0].stop(signal.SIGTERM)
    cluster.nodes[0].start()
    cluster.wait_until_ready()
    assert any("/indexes/other/" in item["url"] for item in verify_key(cluster, KEY)["objects"])
    wait_until(lambda: verify_key(cluster, "absent")["result"] == "erased", "a complete search")


def test_a_removed_index_of_a_recreated_table_is_named(local_lake, table, start_cluster):
    cluster = start_with_index_by_note(local_lake, table, start_cluster, **INCLUDED_KEY)
    cluster.write_config(build_config(local_lake))
    cluster.nodes[0].stop(signal.SIGTERM)
    local_lake.catalog.drop_table("ravel.history")
    table = local_lake.create_table(schema=RETAINED_ROWS.schema)
    table.append(RETAINED_ROWS)
    cluster.nodes[0].start()
    cluster.wait_for_snapshot(table)
    cluster.wait_until_ready()
    assert "index other: its objects are of an earlier" in str(verify_key(cluster, KEY)["errors"])


def test_a_delete_file_can_lack_a_required_key_column(local_lake, start_cluster):
    schema = RETAINED_ROWS.schema.set(0, pa.field("name", pa.string(), nullable=False))
    table = local_lake.create_table(schema=schema)
    table.append(RETAINED_ROWS.cast(schema))
    commit_files(table, [write_equality_deletes(table, [{"number": 2}])])
    assert verify_key(start_cluster(build_config(local_lake)), KEY)["table_result"] == "erased"


def test_the_hash_of_an_erased_partition_leaves_the_file_tracker(
    local_lake, start_cluster, tmp_path
):
    """The tracker's log would keep it in the change that added the partition."""
    table = local_lake.create_table(schema=RETAINED_ROWS.schema)
    table.update_spec().add_identity("name").commit()
    table.append(pa.concat_tables([ERASED_ROWS, RETAINED_ROWS]))
    cluster = start_cluster(build_config(local_lake) | {"purge_deadline": "8s"})
    contents = read_files(tmp_path / "index", cluster.directory)
    paths = [path for path, content in contents.items() if content.startswith(b"LSFT")]
    assert paths
    table.delete(f"name = '{KEY}'")
    wait_until(lambda: not any(path.exists() for path in paths), "the deletion of the earlier log")


@pytest.mark.parametrize(
    "keys",
    [
        ["erased", "kept", "absent"],
        [-7, 8, 9],
        [Decimal("-1.50"), Decimal("2.25"), Decimal("3.00")],
        [date(2020, 1, day) for day in (1, 2, 3)],
    ],
    ids=lambda keys: type(keys[0]).__name__,
)
def test_an_index_by_another_key_is_searched(local_lake, start_cluster, keys):
    """The column `copy` has the absent key, which is no copy of the key column."""
    erased_key, retained_key, absent_key = keys
    columns = {"name": [erased_key, retained_key], "note": ["a", "b"], "number": [1, 2]}
    rows = pa.table(columns | {"copy": 2 * [absent_key]})
    table = local_lake.create_table(schema=rows.schema)
    # The budget of covering rows is a share of the table.
    table.append(rows.take(5_000 * [1]).set_column(2, "number", pa.array(range(5_000))))
    table.append(rows)
    settings = {
        "included": INCLUDED_KEY | {"included_columns": ["copy", "name"]},
        "covering": {"covering_rows_percent": 100},
    }
    if isinstance(erased_key, int | date):
        settings["ordered"] = {"order_column": "name"}
    if isinstance(erased_key, int | Decimal):
        settings["summed"] = {"sum_columns": ["copy", "name"]}
    config = build_config(local_lake) | {"purge_deadline": "8s"}
    for name, items in settings.items():
        config["indexes"] += build_config(local_lake, name=name, key_column="note", **items)[
            "indexes"
        ]
    cluster = start_cluster(config)

    def build_report(key):
        return verify_key(cluster, str(key), "history", "--skip-scan")

    def lists_all_copies():
        urls = [item["url"] for item in build_report(erased_key)["objects"]]
        names = {url.split("/indexes/")[1].split("/")[0] for url in urls}
        return names == {"history", *settings} and any(url.endswith(".values") for url in urls)

    wait_until(lists_all_copies, "the copies of every index")
    wait_until(lambda: build_report(absent_key)["result"] == "purged", "the absent key's result")
    wait_until(
        lambda: verify_key(cluster, str(absent_key), "history")["result"] == "erased",
        "the result of a full scan",
    )
    commit_files(table, [write_equality_deletes(table, [{"note": "a"}])])
    wait_until(lambda: build_report(erased_key)["result"] == "purged", "the purge")


def test_a_node_searches_its_segments_of_an_index_by_another_key(local_lake, table, start_cluster):
    table.append(ERASED_ROWS)
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "archive").commit()
    table.delete(f"name = '{KEY}'")
    settings = {"name": "other", "key_column": "note", "ref": "archive"} | INCLUDED_KEY
    config = build_config(local_lake)
    config["indexes"] += build_config(local_lake, **settings)["indexes"]
    cluster = start_cluster(config)

    def count_node_records():
        nodes = verify_key(cluster, KEY, "history", "--skip-scan")["nodes"]
        return sum(node["copies"]["record_count"] for node in nodes)

    wait_until(count_node_records, "the node's copy")


def test_cached_rows_of_an_index_by_another_key_are_removed(local_lake, table, start_cluster):
    cluster = start_with_index_by_note(local_lake, table, start_cluster)

    def count_cached_results():
        nodes = verify_key(cluster, "text", "other", "--skip-scan")["nodes"]
        return sum(node["copies"]["cached_result_count"] for node in nodes)

    for columns in 2 * ["name", "name,number", "name,note"]:
        cluster.nodes[0].get_json("/v1/indexes/other/rows", key="text", columns=columns)
    wait_until(lambda: count_cached_results() >= 3, "the cached results")
    verify_key(cluster, KEY, "history", "--skip-scan")
    # The lookup of `verify` itself can be cached.
    assert count_cached_results() <= 1


def test_cached_rows_with_a_replaced_key_column_are_removed(local_lake, table, start_cluster):
    table.update_schema().rename_column("name", "old").commit()
    table.update_schema().add_column("name", StringType()).commit()
    table.append(ERASED_ROWS.rename_columns({"name": "old"}).append_column("name", [["other"]]))
    cluster = start_cluster(build_config(local_lake, field_ids={"name": 4}))

    def count_cached_results():
        nodes = verify_key(cluster, "other", "--skip-scan")["nodes"]
        return sum(node["copies"]["cached_result_count"] for node in nodes)

    for columns in 2 * ["old", "old,number", "old,note"]:
        cluster.nodes[0].get_rows("other", columns=columns)
    wait_until(lambda: count_cached_results() >= 3, "the cached results")
    verify_key(cluster, KEY)
    assert count_cached_results() <= 1


@pytest.mark.parametrize(
    ("name", "generation"),
    [("other", "0"), ("other", str(2**60)), ("other", "../0123456789abcdef/1"), ("history", "0")],
)
def test_other_generations_of_an_index_by_another_key_are_named(
    local_lake, table, start_cluster, tmp_path, name, generation
):
    config = build_config(local_lake)
    config["indexes"] += build_config(local_lake, name="other", key_column="note")["indexes"]
    cluster = start_cluster(config)
    wait_for_result(cluster, "erased", "history")
    directory = next((tmp_path / "index").rglob(f"{name}/*/versions")).parent
    path = (directory / generation / f"deltas/{2**60}-0.seg").resolve()

    def verify_before_collection():
        with contextlib.suppress(FileNotFoundError):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(KEY)
        report = verify_key(cluster, KEY, "history")
        return path.exists() and report

    report = wait_until(verify_before_collection, "a report while the segment exists")
    assert report["result"] == "unknown" and f"index {name}" in str(report["errors"])
    path.unlink(missing_ok=True)
    wait_for_result(cluster, "erased", "history")


def forward_to_emulator(request, emulator):
    response = requests.request(
        request.command, emulator.url + request.path, headers=dict(request.headers), timeout=60
    )
    return response.status_code, response.content, dict(response.headers.lower_items())


def test_rows_that_move_during_the_search_are_found(lake, emulator, start_cluster, tmp_path):
    table = lake.create_table(schema=RETAINED_ROWS.schema)
    table.append(RETAINED_ROWS)
    cluster = start_cluster(build_config(lake))
    path, names = tmp_path / "rows.parquet", ["first", "second", "third"]
    pq.write_table(add_field_ids(table, ERASED_ROWS), path)

    def send_request(method, name):
        url = f"{emulator.url}/lake/history/data/{name}.parquet"
        requests.request(method, url, data=path.read_bytes(), timeout=60).raise_for_status()

    send_request("PUT", names[0])

    def move_rows(request):
        if len(names) > 1 and request.path.endswith(f"/{names[0]}.parquet"):
            send_request("DELETE", names.pop(0))
            send_request("PUT", names[0])
        return forward_to_emulator(request, emulator)

    with MockServer(move_rows) as proxy:
        cluster.write_config(cluster.config | {"storage": {"endpoint": proxy.url}})
        copies = verify_key(cluster, KEY)["table_copies"]
    assert [file["path"].rsplit("/", 1)[1] for file in copies["files"]] == ["third.parquet"], copies


def test_a_key_in_the_dictionary_of_a_rewritten_file_is_found(local_lake, table, start_cluster):
    rows = pa.table({"name": ["a", KEY, "z"], "note": ["text"] * 3, "number": [1, 2, 3]})
    table.append(rows.set_column(0, "name", rows["name"].dictionary_encode()))
    table.delete(f"name = '{KEY}'")
    expire_old_snapshots(table)
    report = verify_key(start_cluster(build_config(local_lake)), KEY)
    assert [file["row_count"] for file in report["table_copies"]["files"]] == [0]
    assert report["result"] == "in_table_files"


@pytest.mark.parametrize("next_name", ["x" * len(KEY), "x"])
def test_the_bound_of_an_overwritten_file_is_a_copy(local_lake, table, start_cluster, next_name):
    table.append(ERASED_ROWS)
    [task] = table.scan(f"name = '{KEY}'").plan_files()
    table.delete(f"name = '{KEY}'")
    path = Path(task.file.file_path.removeprefix("file://"))
    if len(next_name) == len(KEY):
        path.write_bytes(path.read_bytes().replace(KEY.encode(), next_name.encode()))
    else:
        pq.write_table(add_field_ids(table, RETAINED_ROWS), path)
        os.utime(path, (0, 0))
    report = verify_key(start_cluster(build_config(local_lake)), KEY)
    assert (report["result"], report["table_copies"]["files"]) == ("in_table_files", [])


def test_the_bound_of_an_unreadable_file_in_a_version_manifest_is_a_copy(
    local_lake, table, start_cluster, tmp_path
):
    cluster = start_cluster(build_config(local_lake, trust_recorded_bounds=True))
    [node] = cluster.nodes
    node.pause()
    table.append(ERASED_ROWS)
    [task] = table.scan(f"name = '{KEY}'").plan_files()
    Path(task.file.file_path.removeprefix("file://")).write_bytes(bytes(100))
    node.process.send_signal(signal.SIGCONT)
    cluster.wait_for_snapshot(table)
    table.delete(f"name = '{KEY}'")
    cluster.wait_for_snapshot(table)
    holders = {f"file://{path}" for path in list_holders(KEY.encode(), tmp_path / "index")}
    report = verify_key(cluster, KEY, "--skip-scan")
    assert holders and {item["url"] for item in report["objects"]} == holders


@pytest.mark.parametrize(("setting", "expected"), [("", "erased"), ("Enabled", "unknown")])
def test_an_emptied_bucket_of_earlier_data_files_is_checked(
    lake, emulator, start_cluster, setting, expected
):
    requests.put(f"{emulator.url}/earlier", timeout=60).raise_for_status()
    properties = {"write.data.path": "s3://earlier/data"}
    table = lake.create_table(schema=RETAINED_ROWS.schema, properties=properties)
    table.transaction().remove_properties("write.data.path").commit_transaction()
    table.append(RETAINED_ROWS)
    cluster = start_cluster(build_config(lake))

    def forward_request(request):
        if setting and request.path.startswith("/earlier?versioning"):
            reply = f"<VersioningConfiguration><Status>{setting}</Status></VersioningConfiguration>"
            return 200, reply.encode(), {}
        return forward_to_emulator(request, emulator)

    with MockServer(forward_request) as proxy:
        cluster.write_config(cluster.config | {"storage": {"endpoint": proxy.url}})
        report = verify_key(cluster, KEY)
    assert (report["table_result"], report["table_copies"]["errors"]) == (expected, [])


def test_a_bucket_that_has_had_versioning_is_named(lake, emulator, start_cluster):
    lake.create_table(schema=RETAINED_ROWS.schema).append(RETAINED_ROWS)
    cluster = start_cluster(build_config(lake))
    wait_for_result(cluster, "erased")

    def forward_request(request):
        if request.path.startswith("/index?versioning"):
            return status, reply.encode(), {}
        return forward_to_emulator(request, emulator)

    with MockServer(forward_request) as proxy:
        cluster.write_config(cluster.config | {"storage": {"endpoint": proxy.url}})
        for status, reply, reason in [  # noqa: B007
            (
                200,
                "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>",
                "Suspended",
            ),
            (403, "<Error><Code>AccessDenied</Code></Error>", "AccessDenied"),
        ]:
            report = verify_key(cluster, KEY)
            assert report["result"] == "unknown" and reason in report["retention"]["reason"]


def test_open_segments_count_after_their_files_are_deleted(local_lake, table, start_cluster):
    table.append(ERASED_ROWS)
    cluster = start_cluster(build_config(local_lake))
    directory = cluster.directory / "node-0/segments"
    wait_until(lambda: list_holders(KEY.encode(), directory), "a merged segment")
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    cluster.wait_until_ready()
    shutil.rmtree(directory, ignore_errors=True)
    [node] = verify_key(cluster, KEY)["nodes"]
    assert node["copies"]["record_count"] > 0


def test_the_intent_of_a_killed_job_is_searched(local_lake, table, start_cluster):
    directory = f"{table.location()}/data"
    upload_url = f"{directory}/name=erased+key/a-deletes.parquet"
    intent_url = f"{directory}/_lakeseek-jobs/job/{1:032x}"
    # As in MessagePack, the path lies between other bytes.
    write_object(
        table, intent_url, b"LSJI\x02\x81\xa5paths\x91\xd9\xff" + upload_url.encode() + b"\xfe"
    )
    cluster = start_cluster(build_config(local_lake))
    wait_for_result(cluster, "in_table_files")
    table.io.delete(intent_url)
    wait_for_result(cluster, "erased")


def test_a_node_without_a_record_is_asked_for_stopped_nodes(
    local_lake, table, start_cluster, tmp_path
):
    cluster = start_cluster(build_config(local_lake), node_count=2)
    node, stopped_node = cluster.nodes
    paths = [
        tmp_path / f"index/store/cluster/nodes/{item.get_json('/v1/status')['node_id']}"
        for item in cluster.nodes
    ]

    def has_seen(index, path):
        known_nodes = cluster.directory / f"node-{index}/known-nodes"
        return path.exists() and known_nodes.exists() and path.name in known_nodes.read_text()

    wait_until(lambda: has_seen(0, paths[1]), "the second member")
    stopped_node.stop(signal.SIGTERM)
    cluster.add_node()
    wait_until(lambda: has_seen(2, paths[0]), "the third member")
    wait_until(lambda: len(list(paths[0].parent.iterdir())) == 3, "its record")
    for path in paths:
        path.unlink()
    report = verify_key(cluster, KEY, "--skip-scan")
    assert (report["result"], len(report["nodes"])) == ("unknown", 3)


def test_a_node_whose_record_was_lost_is_listed_until_it_is_forgotten(
    local_lake, table, start_cluster, tmp_path
):
    cluster = start_cluster(build_config(local_lake), node_count=2)
    node, stopped_node = cluster.nodes
    node_id = stopped_node.get_json("/v1/status")["node_id"]
    known_nodes = cluster.directory / "node-0/known-nodes"
    wait_until(
        lambda: known_nodes.exists() and str(node_id) in known_nodes.read_text(), "the member"
    )
    stopped_node.stop()
    node.stop()
    shutil.rmtree(tmp_path / "index/store/cluster/nodes")
    node.start()
    wait_until(node.is_ready, "the restart")
    wait_until(lambda: len(verify_key(cluster, KEY)["nodes"]) == 2, "both nodes")
    assert verify_key(cluster, KEY)["result"] == "unknown"
    for arguments in (["--forget-node", node_id], []):
        assert [item["url"] for item in verify_key(cluster, KEY, *arguments)["nodes"]] == [node.url]


def test_a_running_node_cannot_be_forgotten(local_lake, local_table, start_cluster, tmp_path):
    cluster = start_cluster(local_lake.build_config(), node_count=2)
    node_id = cluster.nodes[1].get_json("/v1/status")["node_id"]

    def is_node_reported():
        return node_id in [node["id"] for node in verify_key(cluster, "99")["nodes"]]

    wait_until(is_node_reported, "a report with both nodes")
    options = ["--config", cluster.config_path, "--url", cluster.nodes[0].url, "--json"]
    result = run_command("verify", "--key", 99, "--forget-node", node_id, *options, check=False)
    assert result.returncode != 0 and str(node_id) in result.stderr, result.stdout
    assert is_node_reported()
    # It was forgotten by release 0.4.0, or while it was paused.
    [record_path] = tmp_path.glob(f"**/cluster/nodes/{node_id}")
    marker_path = record_path.parent.with_name("forgotten-nodes") / str(node_id)
    marker_path.parent.mkdir(exist_ok=True)
    marker_path.touch()
    record_path.unlink()
    assert is_node_reported()

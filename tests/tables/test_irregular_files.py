"""Files that bend the specification, and that other engines read all the same."""

import io
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fastavro
import pyarrow as pa
import pytest
from harness.cluster import ARROW_CONTENT_TYPE, Cluster, StartCluster
from harness.lake import Lake
from harness.processes import run_command
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.table.name_mapping import create_mapping_from_schema
from pyiceberg.types import LongType, NestedField, StringType, StructType, TimestampType

ServeTable = Callable[..., Cluster]
KEY_FIELD = NestedField(1, "id", LongType())


@pytest.fixture
def serve_table(local_lake: Lake, start_cluster: StartCluster) -> ServeTable:
    def start_serving(table: Table, **settings: Any) -> Cluster:
        index = {"name": "history", "metadata_location": table.metadata_location}
        indexes = [index | {"key_column": "id"} | settings]
        return start_cluster(local_lake.build_config() | {"indexes": indexes})

    return start_serving


def create_mapped_table(lake: Lake, *fields: NestedField) -> Table:
    table = lake.create_table(schema=Schema(*fields))
    mapping = create_mapping_from_schema(table.schema()).model_dump_json()
    table.transaction().set_properties(
        {"schema.name-mapping.default": mapping}
    ).commit_transaction()
    return table


def read_rows(cluster: Cluster, key: int | str) -> pa.Table:
    headers = {"Accept": ARROW_CONTENT_TYPE}
    response = cluster.nodes[0].send_get("/v1/indexes/history/rows", headers, key=key)
    assert response.ok, response.text
    return pa.ipc.open_stream(response.content).read_all()


def write_avro(table: Table, path: str, schema: Any, records: Any, **options: Any) -> None:
    buffer = io.BytesIO()
    fastavro.writer(buffer, schema, records, **options)
    write_object(table, path, buffer.getvalue())


def write_avro_deletes(
    table: Table, fields: list[Any], records: list[Any], **manifest_fields: Any
) -> DataFile:
    placeholder = pa.table({"placeholder": range(len(records))})
    file = write_file(table, placeholder, file_format=FileFormat.AVRO, **manifest_fields)
    schema = {"type": "record", "name": "deletes", "fields": fields}
    write_avro(table, file.file_path, schema, records, codec="deflate")
    return file


def test_names_in_another_case_and_invalid_values_are_served(
    local_lake: Lake, serve_table: ServeTable
) -> None:
    details = StructType(NestedField(4, "city", StringType(), required=True))
    table = create_mapped_table(
        local_lake,
        NestedField(1, "id", StringType(), required=True),
        NestedField(2, "username", StringType(), required=True),
        NestedField(3, "details", details),
    )
    texts = pa.array([b"a", b"b\xc1", None]).view(pa.string())
    nested = pa.StructArray.from_arrays([texts], ["City"])
    rows = pa.table({"ID": texts, "userName": [None, "b", "c"], "Details": nested})
    commit_files(table, [write_file(table, rows, record_count=9)])
    cluster = serve_table(table)
    for key, name in (("a", None), ("b\ufffd", "b")):
        expected = {"id": key, "username": name, "details": {"city": key}}
        assert read_rows(cluster, key).to_pylist() == [expected]
    run_command("verify", "--config", cluster.config_path)


@pytest.mark.parametrize("covering_rows_percent", [0, 100])
def test_int96_keeps_its_precision_and_its_range(
    local_lake: Lake, serve_table: ServeTable, covering_rows_percent: int
) -> None:
    times = [NestedField(2, "precise", TimestampType()), NestedField(3, "late", TimestampType())]
    table = create_mapped_table(local_lake, KEY_FIELD, *times)
    precise = pa.array([-1, 1_700_000_000_123_456_789], pa.timestamp("ns"))
    late = pa.array([253_402_300_799_999_999, None], pa.timestamp("us"))
    rows = pa.table({"id": [1, 1], "precise": precise, "late": late})
    options = {"use_deprecated_int96_timestamps": True}
    commit_files(table, [write_file(table, rows, writer_options=options)])
    metadata = json.loads(read_object(table, table.metadata_location)) | {"format-version": 3}
    metadata["schemas"][0]["fields"][1]["type"] = "timestamp_ns"
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    cluster = serve_table(
        table, order_column="precise", covering_rows_percent=covering_rows_percent
    )
    assert read_rows(cluster, 1) == rows
    run_command("verify", "--config", cluster.config_path)


def test_bounds_beyond_the_range_of_nanoseconds_are_exact(
    local_lake: Lake, serve_table: ServeTable
) -> None:
    table = create_mapped_table(local_lake, KEY_FIELD, NestedField(2, "precise", TimestampType()))
    precise = pa.array([-(2**63), 0, 2**63 - 1, None], pa.timestamp("ns"))
    commit_files(table, [write_file(table, pa.table({"id": [1] * 4, "precise": precise}))])
    metadata = json.loads(read_object(table, table.metadata_location)) | {"format-version": 3}
    metadata["schemas"][0]["fields"][1]["type"] = "timestamp_ns"
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    [node] = serve_table(table, order_column="precise").nodes
    early, late = "0001-01-01", "9999-12-31"
    expected_counts = {
        (None, late): 3,
        (early, None): 3,
        ("2000-01-01", late): 1,
        (late, None): 0,
        (late, late): 0,
        (None, early): 0,
    }
    for (start, end), expected in expected_counts.items():
        for operation in ("rows", "summary"):
            answer = node.get_json(
                f"/v1/indexes/history/{operation}", key=1, to=end, **{"from": start}
            )
            assert answer["row_count"] == expected, (operation, start, end)


def test_deletes_apply_in_avro_and_past_a_wrong_record_count(
    local_lake: Lake, serve_table: ServeTable
) -> None:
    details = StructType(NestedField(3, "city", StringType()))
    table = local_lake.create_table(schema=Schema(KEY_FIELD, NestedField(2, "details", details)))
    rows = [{"id": key, "details": {"city": f"city-{key}"}} for key in range(5)]
    source = pa.Table.from_pylist([*rows, {"id": 5, "details": None}])
    data_file = write_file(table, add_field_ids(table, source), record_count=1)
    commit_files(table, [data_file])
    position_fields = [
        {"name": "file_path", "type": "string", "field-id": 2147483546},
        {"name": "pos", "type": "long", "field-id": 2147483545},
    ]
    city_field = {"name": "renamed", "type": "string", "field-id": 3}
    details_type = {"type": "record", "name": "details", "fields": [city_field]}
    deletes = [
        write_position_deletes(table, [(data_file.file_path, 4)]),
        write_avro_deletes(
            table,
            position_fields,
            [{"file_path": data_file.file_path, "pos": 1}],
            content=DataFileContent.POSITION_DELETES,
        ),
        write_avro_deletes(
            table,
            [{"name": "id", "type": ["null", "int"], "field-id": 1}],
            [{"id": 2}],
            content=DataFileContent.EQUALITY_DELETES,
            equality_ids=[1],
        ),
        write_avro_deletes(
            table,
            [{"name": "details", "type": ["null", details_type], "field-id": 2}],
            [{"details": {"renamed": "city-3"}}, {"details": None}],
            content=DataFileContent.EQUALITY_DELETES,
            equality_ids=[3],
        ),
    ]
    commit_files(table, deletes)
    cluster = serve_table(table)
    assert [row for key in range(6) for row in read_rows(cluster, key).to_pylist()] == rows[:1]


@pytest.mark.parametrize("codec", ["bzip2", "xz"])
def test_a_delete_matches_a_partition_that_avro_stores_in_milliseconds(
    local_lake: Lake, serve_table: ServeTable, codec: str
) -> None:
    table = local_lake.create_table(
        schema=Schema(KEY_FIELD, NestedField(2, "created", TimestampType()))
    )
    table.update_spec().add_identity("created").commit()
    partition = (table.spec().spec_id, (1_700_000_000_123_000,))
    rows = add_field_ids(table, pa.table({"id": [1, 2]}))
    commit_files(table, [write_file(table, rows, partition)])
    path = table.snapshots()[0].manifests(table.io)[0].manifest_path
    commit_files(table, [write_equality_deletes(table, [{"id": 1}], partition)])

    manifest = fastavro.reader(io.BytesIO(read_object(table, path)))
    schema = manifest.metadata["avro.schema"].replace("timestamp-micros", "timestamp-millis")
    write_avro(table, path, json.loads(schema), list(manifest), codec=codec)
    cluster = serve_table(table)
    assert read_rows(cluster, 1).num_rows == 0
    assert read_rows(cluster, 2)["created"].cast(pa.int64()).to_pylist() == list(partition[1])


def test_wide_avro_deletes_apply(local_lake, serve_table):
    table = local_lake.create_table(schema=Schema(KEY_FIELD))
    table.append(pa.table({"id": [1, 2]}))
    fields = [
        {"name": f"c{field_id}", "type": ["null", "long"], "field-id": field_id}
        for field_id in range(1, 1_000)
    ]
    kind = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    commit_files(table, [write_avro_deletes(table, fields, [{"c1": 1}], **kind)])
    cluster = serve_table(table)
    assert [read_rows(cluster, key).num_rows for key in (1, 2)] == [0, 1]


@pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="needs /proc")
def test_large_avro_deletes_stay_within_max_memory(local_lake, start_cluster):
    rows = pa.table({"listener_id": [1], "played_at": [1], "text": ["a"]})
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    fields = [{"name": "text", "type": "string", "field-id": 3}]
    kind = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [3]}
    records = 2_500 * [{"text": "x" * 100_000}] + [{"text": "a"}]
    commit_files(table, [write_avro_deletes(table, fields, records, **kind)])
    [node] = start_cluster(local_lake.build_config() | {"limits": {"max_memory": "256MiB"}}).nodes
    assert node.get_rows(1)["rows"] == []
    assert node.read_peak_memory_mib() < 256


def test_a_delete_applies_after_the_last_schema_with_its_column_is_removed(local_lake, serve_table):
    table = local_lake.create_table(schema=Schema(KEY_FIELD, NestedField(2, "tag", StringType())))
    table.append(pa.table({"id": [1, 2], "tag": ["a", "b"]}))
    commit_files(table, [write_equality_deletes(table, [{"tag": "a"}])])
    metadata = json.loads(read_object(table, table.metadata_location))
    metadata["schemas"][0]["fields"].pop()
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    cluster = serve_table(table)
    assert [read_rows(cluster, key).num_rows for key in (1, 2)] == [0, 1]


def test_a_member_of_an_unknown_type_can_be_omitted(local_lake, serve_table):
    rows = pa.table({"id": [1], "device": [{"kind": "phone", "model": 1}]})
    table = local_lake.create_table(schema=rows.schema)
    table.append(rows)
    metadata = json.loads(read_object(table, table.metadata_location))
    metadata["schemas"][0]["fields"][1]["type"]["fields"][1]["type"] = "vector(4)"
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    [node] = serve_table(table).nodes
    assert node.get_rows(1, columns="device.kind")["rows"] == [{"device.kind": "phone"}]
    for parameters in ({"columns": "device.kind,device"}, {"columns": "device.model"}, {}):
        response = node.send_get("/v1/indexes/history/rows", key=1, **parameters)
        assert response.json()["error"]["code"] == "unsupported_column"


def test_entries_without_a_record_count_or_a_sequence_column_are_read(local_lake, serve_table):
    table = local_lake.create_table(schema=Schema(KEY_FIELD))
    rows = add_field_ids(table, pa.table({"id": [1]}))
    commit_files(table, [write_file(table, rows, record_count=-1)])
    path = table.current_snapshot().manifests(table.io)[0].manifest_path
    manifest = fastavro.reader(io.BytesIO(read_object(table, path)))
    schema = json.loads(manifest.metadata["avro.schema"])
    schema["fields"] = [field for field in schema["fields"] if "sequence" not in field["name"]]
    write_avro(table, path, schema, [entry | {"status": 0} for entry in manifest])
    assert read_rows(serve_table(table), 1).num_rows == 1

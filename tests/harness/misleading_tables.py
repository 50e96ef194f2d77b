"""Tables whose field ids, name mapping, bounds or partitions mislead a reader about key 1.

Each function in `TABLE_CASES` yields its table whenever an index is to catch up with it.
"""

import json
import shutil
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.table import Table
from pyiceberg.transforms import BucketTransform

from harness.cluster import Cluster, Node
from harness.lake import Lake
from harness.processes import wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)

CreateTable = Callable[[pa.Schema], Table]
TAGGED_ROWS = pa.table({"id": [0, 1, 2], "tag": ["a", "b", "c"]})
BUCKETED_KEYS = range(40)


def set_field_id(column: pa.Field, field_id: int) -> pa.Field:
    """Give `field_id` to a primitive or a list, or to each member of a struct."""
    if pa.types.is_struct(column.type):
        return column.with_type(pa.struct(set_field_id(member, field_id) for member in column.type))
    return column.with_metadata({"PARQUET:field_id": str(field_id)})


def import_rows(table: Table, rows: pa.Table, field_ids: list[int] | None = None) -> None:
    if field_ids:
        schema = pa.schema(map(set_field_id, rows.schema, field_ids))
        rows = pa.Table.from_pylist(rows.to_pylist(), schema)
    options = {"store_schema": False, "row_group_size": 1}
    table.add_files([write_file(table, rows, writer_options=options).file_path])


def write_inverted_bounds(table: Table, rows: pa.Table, **manifest_fields: Any) -> DataFile:
    file = write_file(table, rows)
    bounds = {"lower_bounds": file.upper_bounds, "upper_bounds": file.lower_bounds}
    return write_file(table, add_field_ids(table, rows), **bounds, **manifest_fields)


def write_lone_key(create_table: CreateTable) -> Iterator[Table]:
    rows = pa.table({"id": [1], "play": [{"track": "a", "artist": "b"}]})
    import_rows(table := create_table(rows.schema), rows, [0, 0])
    yield table


def write_lone_member(create_table: CreateTable) -> Iterator[Table]:
    rows = pa.table({"id": [1], "tag": ["a"], "device": [{"kind": "phone"}]})
    import_rows(table := create_table(rows.schema), rows, [0, 0, 0])
    yield table


def repeat_key_field_id(create_table: CreateTable) -> Iterator[Table]:
    """The file's first leaf has the id of the key, and statistics that exclude the deleted key."""
    rows = pa.table({"id": [1, 2], "play": [{"ms_played": 1000}] * 2})
    import_rows(table := create_table(rows.schema), rows.select(["play", "id"]), [1, 1])
    commit_files(table, [write_equality_deletes(table, [{"id": 1}])])
    yield table


def rename_key(create_table: CreateTable) -> Iterator[Table]:
    rows = pa.table({"id": [5], "user_id": [1], "tag": ["a"]})
    import_rows(table := create_table(rows.schema), rows.drop_columns("id"))
    yield table
    table.update_schema().delete_column("user_id").commit()
    table.update_schema().rename_column("id", "user_id").commit()
    yield table


def rename_value_column(create_table: CreateTable, has_delete: bool = False) -> Iterator[Table]:
    """The new name is that of a stored column which the table has never declared."""
    table = create_table(TAGGED_ROWS.schema)
    import_rows(table, TAGGED_ROWS.slice(2))
    commit_files(table, [write_file(table, pa.table({"id": [1], "label": ["b"]}))])
    if has_delete:
        commit_files(table, [write_equality_deletes(table, [{"tag": "b"}])])
    yield table
    table.update_schema().rename_column("tag", "label").commit()
    yield table


def correct_mapping(create_table: CreateTable) -> Iterator[Table]:
    table = create_table(TAGGED_ROWS.schema)
    import_rows(table, TAGGED_ROWS.slice(2))
    commit_files(table, [write_file(table, pa.table({"id": [1], "label": ["b"]}))])
    commit_files(table, [write_equality_deletes(table, [{"tag": "b"}])])
    yield table
    name = "schema.name-mapping.default"
    properties = {name: table.properties[name].replace('"tag"', '"label","tag"')}
    table.transaction().set_properties(properties).commit_transaction()
    table.append(TAGGED_ROWS.slice(2))
    yield table


def invert_data_bounds(create_table: CreateTable) -> Iterator[Table]:
    table = create_table(TAGGED_ROWS.schema)
    commit_files(table, [write_inverted_bounds(table, TAGGED_ROWS)])
    yield table
    commit_files(table, [write_equality_deletes(table, [{"tag": "b"}])])
    yield table


def invert_delete_bounds(create_table: CreateTable) -> Iterator[Table]:
    table = create_table(TAGGED_ROWS.schema)
    table.append(TAGGED_ROWS.slice(1, 1))
    fields = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}
    commit_files(table, [write_inverted_bounds(table, TAGGED_ROWS, **fields)])
    yield table


def truncate_position_deletes(create_table: CreateTable) -> Iterator[Table]:
    """The delete is recorded in another partition, and is unreadable when it is committed."""
    table = create_table(TAGGED_ROWS.schema)
    table.update_spec().add_identity("tag").commit()
    rows, spec_id = add_field_ids(table, TAGGED_ROWS.slice(1, 1)), table.spec().spec_id
    commit_files(table, [file := write_file(table, rows, (spec_id, ("b",)))])
    deletes = write_position_deletes(table, [(file.file_path, 0)], (spec_id, (None,)))
    content = read_object(table, deletes.file_path)
    write_object(table, deletes.file_path, content[:-1])
    commit_files(table, [deletes])
    yield table
    write_object(table, deletes.file_path, content)
    yield table


def promote_partition_column(create_table: CreateTable) -> Iterator[Table]:
    table = create_table(pa.schema({"id": pa.int64(), "day": pa.date32()}))
    table.update_spec().add_identity("day").commit()
    rows, spec_id = add_field_ids(table, pa.table({"id": [1, 2]})), table.spec().spec_id
    commit_files(table, [write_file(table, rows, (spec_id, (19_000,)))])
    yield table
    # PyIceberg lacks this promotion.
    metadata = json.loads(read_object(table, table.metadata_location))
    metadata["schemas"][0]["fields"][1]["type"] = "timestamp"
    write_object(table, table.metadata_location, json.dumps(metadata).encode())
    partition = (spec_id, (19_000 * 86_400_000_000,))
    commit_files(table.refresh(), [write_equality_deletes(table, [{"id": 1}], partition)])
    yield table


def omit_partitioned_struct(create_table: CreateTable) -> Iterator[Table]:
    origin = pa.struct({"country": pa.string(), "city": pa.string()})
    table = create_table(TAGGED_ROWS.schema.append(pa.field("origin", origin)))
    table.update_spec().add_identity("origin.country").commit()
    partition = (table.spec().spec_id, ("SE",))
    commit_files(table, [write_file(table, add_field_ids(table, TAGGED_ROWS), partition)])
    yield table


@dataclass
class TableCase:
    write_table: Callable[[CreateTable], Iterator[Table]]
    column: str
    # The values of `column` in the rows of key 1, after the last step.
    expected_values: list[Any]
    included_columns: list[str] = field(default_factory=list)


TABLE_CASES = {
    "lone_key": TableCase(write_lone_key, "id", ["1"]),
    "lone_member": TableCase(write_lone_member, "device", [{"kind": "phone"}], ["device"]),
    "repeated_id": TableCase(repeat_key_field_id, "id", []),
    "renamed_key": TableCase(rename_key, "tag", ["a"]),
    "renamed_value": TableCase(rename_value_column, "label", ["b"], ["tag"]),
    "renamed_equality": TableCase(lambda create: rename_value_column(create, True), "id", []),
    "corrected_mapping": TableCase(correct_mapping, "id", []),
    "inverted_data": TableCase(invert_data_bounds, "id", []),
    "inverted_delete": TableCase(invert_delete_bounds, "id", []),
    "unknown_targets": TableCase(truncate_position_deletes, "id", []),
    "promoted_partition": TableCase(promote_partition_column, "id", []),
    "absent_struct": TableCase(
        omit_partitioned_struct, "origin", [{"country": "SE", "city": None}], ["origin"]
    ),
}


def build_keyed_config(lake: Lake, *names: str) -> dict[str, Any]:
    indexes = []
    for name in names:
        index = {"name": name, "catalog": "lake", "table": f"ravel.{name}", "key_column": "id"}
        if name in TABLE_CASES and (columns := TABLE_CASES[name].included_columns):
            index |= {"included_columns": columns, "max_included_percent": 1_000}
        indexes.append(index)
    return lake.build_config() | {"indexes": indexes}


def start_table_case(lake: Lake, name: str) -> Iterator[Table]:
    """Run the first step of a case, and return the others."""
    steps = TABLE_CASES[name].write_table(lambda schema: lake.create_table(name, schema))
    next(steps)
    return steps


def wait_for_table(node: Node, table: Table) -> None:
    expected = str(table.metadata.current_snapshot_id), table.schema().schema_id

    def is_served() -> bool:
        status = node.get_index_status(table.name()[-1])
        return (status.get("snapshot_id"), status.get("schema_id")) == expected

    wait_until(is_served, f"the snapshot and schema of {table.name()}")


def read_case_values(node: Node, name: str) -> list[Any] | None:
    """Return `None` if the lookup is refused."""
    column = TABLE_CASES[name].column
    response = node.send_get(f"/v1/indexes/{name}/rows", key=1, columns=column)
    assert response.status_code in (200, 422, 503), response.text
    return [row[column] for row in response.json()["rows"]] if response.ok else None


def assert_first_answer_is_exact(node: Node, name: str) -> None:
    def is_answered() -> bool:
        values = read_case_values(node, name)
        assert values in (None, TABLE_CASES[name].expected_values), name
        return values is not None

    wait_until(is_answered, f"an answer of {name}")


def create_wrong_bucket(lake: Lake) -> tuple[Table, DataFile]:
    """Return a table of two buckets, and an uncommitted file in bucket 1 with keys of both."""
    table = lake.create_table("history", TAGGED_ROWS.schema)
    table.update_spec().add_field("id", BucketTransform(2), "bucket").commit()
    rows = add_field_ids(table, pa.table({"id": BUCKETED_KEYS}))
    return table, write_file(table, rows, (table.spec().spec_id, (1,)))


def count_bucketed_rows(node: Node) -> list[int] | None:
    """Return `None` if a lookup is refused."""
    responses = [node.send_get("/v1/indexes/history/rows", key=key) for key in BUCKETED_KEYS]
    return [response.json()["row_count"] for response in responses] if all(responses) else None


def delete_first_shard(lake: Lake, cluster: Cluster) -> None:
    """Delete every copy of the shard of key 1, which is in bucket 0."""
    [node], store = cluster.nodes, Path(lake.root.removeprefix("file://"), "index")
    [manifest] = wait_until(lambda: list(store.glob("**/shards/0-of-*/manifest")), "a merge")
    node.stop()
    for path in manifest.parent.glob("*.seg"):
        path.unlink()
    shutil.rmtree(cluster.directory / "node-0/segments")
    cluster.expect_error("no node has a copy")
    node.start()


def repair_first_shard(lake: Lake, cluster: Cluster) -> list[int]:
    """Return the row counts after the loss and the repair of that shard."""
    delete_first_shard(lake, cluster)
    return wait_until(lambda: count_bucketed_rows(cluster.nodes[0]), "the repair")

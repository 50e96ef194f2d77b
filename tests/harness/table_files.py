"""Commits what PyIceberg's table API cannot: delete files, and data files with chosen settings."""

import io
import random
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Any
from uuid import uuid4

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyiceberg.conversions import to_bytes
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, IntegerType, LongType, StringType

BOUNDED_TYPES = (IntegerType, LongType, DecimalType, StringType)
POSITION_DELETE_SCHEMA = pa.schema(
    [
        pa.field("file_path", pa.string(), False, {"PARQUET:field_id": "2147483546"}),
        pa.field("pos", pa.int64(), False, {"PARQUET:field_id": "2147483545"}),
    ]
)
# A partition spec id with the values of its fields.
Partition = tuple[int, tuple[Any, ...]]
UNPARTITIONED: Partition = (0, ())


class DeleteManifestWriter(ManifestWriterV2):
    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return super()._meta | {"content": "deletes"}


def write_object(table: Table, path: str, content: bytes) -> None:
    with table.io.new_output(path).create(overwrite=True) as output:
        output.write(content)


def read_object(table: Table, path: str) -> bytes:
    with table.io.new_input(path).open() as source:
        return source.read()


def compute_statistics(table: Table, rows: pa.Table) -> dict[str, dict[int, Any]]:
    """Return the bounds and null counts of a manifest entry."""
    lower_bounds, upper_bounds, null_counts = {}, {}, {}
    for field in table.schema().fields:
        if field.name in rows.column_names and isinstance(field.field_type, BOUNDED_TYPES):
            null_counts[field.field_id] = rows[field.name].null_count
            low, high = pc.min_max(rows[field.name]).as_py().values()
            if low is not None:
                lower_bounds[field.field_id] = to_bytes(field.field_type, low)
                upper_bounds[field.field_id] = to_bytes(field.field_type, high)
    return {
        "lower_bounds": lower_bounds,
        "upper_bounds": upper_bounds,
        "null_value_counts": null_counts,
    }


def write_file(
    table: Table,
    rows: pa.Table,
    partition: Partition = UNPARTITIONED,
    writer_options: dict[str, Any] | None = None,
    file_stem: str | None = None,
    **manifest_fields: Any,
) -> DataFile:
    path = f"{table.location()}/data/{file_stem or uuid4()}.parquet"
    buffer = io.BytesIO()
    pq.write_table(rows, buffer, **(writer_options or {}))
    write_object(table, path, buffer.getvalue())
    default_fields = {
        "content": DataFileContent.DATA,
        "file_path": path,
        "file_format": FileFormat.PARQUET,
        "partition": Record(*partition[1]),
        "record_count": rows.num_rows,
        "file_size_in_bytes": buffer.tell(),
        **compute_statistics(table, rows),
    }
    file = DataFile.from_args(**(default_fields | manifest_fields))
    file.spec_id = partition[0]
    return file


def replace_content(table: Table, file: DataFile, content: bytes) -> DataFile:
    """Overwrite the uncommitted `file`, and return an entry with its new size."""
    write_object(table, file.file_path, content)
    names = "content", "file_path", "file_format", "partition", "record_count"
    fields = {name: getattr(file, name) for name in names}
    replacement = DataFile.from_args(**fields, file_size_in_bytes=len(content))
    replacement.spec_id = file.spec_id
    return replacement


def add_field_ids(table: Table, rows: pa.Table) -> pa.Table:
    schema = table.schema().as_arrow()
    return rows.cast(pa.schema(schema.field(name) for name in rows.column_names))


def write_equality_deletes(
    table: Table, rows: list[dict[str, Any]], partition: Partition = UNPARTITIONED
) -> DataFile:
    return write_file(
        table,
        add_field_ids(table, pa.Table.from_pylist(rows)),
        partition,
        content=DataFileContent.EQUALITY_DELETES,
        equality_ids=[table.schema().find_field(name).field_id for name in rows[0]],
    )


def write_position_deletes(
    table: Table, positions: list[tuple[str, int]], partition: Partition = UNPARTITIONED
) -> DataFile:
    rows = pa.table(list(zip(*sorted(positions), strict=True)), POSITION_DELETE_SCHEMA)
    return write_file(table, rows, partition, content=DataFileContent.POSITION_DELETES)


def write_manifests(
    table: Table, snapshot_id: int, entries: list[ManifestEntry]
) -> list[ManifestFile]:
    groups = defaultdict(list)
    for entry in entries:
        is_data = entry.data_file.content == DataFileContent.DATA
        writer_class = ManifestWriterV2 if is_data else DeleteManifestWriter
        groups[entry.data_file.spec_id, writer_class].append(entry)
    manifests = []
    for (spec_id, writer_class), group in groups.items():
        output = table.io.new_output(f"{table.location()}/metadata/{uuid4()}.avro")
        spec = table.specs()[spec_id]
        with writer_class(spec, table.schema(), output, snapshot_id, "deflate") as writer:
            for entry in group:
                if entry.status == ManifestEntryStatus.DELETED:
                    writer.delete(entry)
                else:
                    (writer.add if entry.snapshot_id == snapshot_id else writer.existing)(entry)
        manifests.append(writer.to_manifest_file())
    return manifests


def commit_files(
    table: Table,
    added: Sequence[DataFile] = (),
    removed_paths: Collection[str] = (),
    lists_removals: bool = False,
    sequence_number: int | None = None,
) -> None:
    """Commit one snapshot to the main branch of a version 2 table.

    With `lists_removals`, its manifests have the optional entries of the removed files.
    `sequence_number` replaces the snapshot's own as that of the `added` files.
    """
    parent = table.current_snapshot()
    snapshot_id = random.SystemRandom().getrandbits(63)
    manifests = []
    entries = [
        ManifestEntry.from_args(
            status=ManifestEntryStatus.ADDED,
            snapshot_id=snapshot_id,
            sequence_number=sequence_number,
            data_file=file,
        )
        for file in added
    ]
    for manifest in parent.manifests(table.io) if parent else []:
        live = manifest.fetch_manifest_entry(table.io) if removed_paths else []
        retained = [entry for entry in live if entry.data_file.file_path not in removed_paths]
        if len(retained) == len(live):
            manifests.append(manifest)
            continue
        for entry in live:
            if entry.data_file.file_path in removed_paths:
                entry.status = ManifestEntryStatus.DELETED
        entries += live if lists_removals else retained
    is_append = not removed_paths and all(file.content == DataFileContent.DATA for file in added)
    snapshot = Snapshot(
        snapshot_id=snapshot_id,
        parent_snapshot_id=parent.snapshot_id if parent else None,
        sequence_number=table.metadata.next_sequence_number(),
        manifest_list=f"{table.location()}/metadata/snap-{snapshot_id}.avro",
        summary=Summary(Operation.APPEND if is_append else Operation.OVERWRITE),
        schema_id=table.schema().schema_id,
    )
    commit_snapshot(table, snapshot, manifests + write_manifests(table, snapshot_id, entries))


def commit_snapshot(table: Table, snapshot: Snapshot, manifests: list[ManifestFile]) -> None:
    output = table.io.new_output(snapshot.manifest_list)
    identifiers = snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number
    with write_manifest_list(2, output, *identifiers, "deflate") as writer:
        writer.add_manifests(manifests)
    updates = (
        AddSnapshotUpdate(snapshot=snapshot),
        SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot.snapshot_id),
    )
    table.catalog.commit_table(table, (), updates)
    table.refresh()


def list_snapshot_paths(table: Table, snapshots: list[Snapshot]) -> set[str]:
    manifests = {
        manifest.manifest_path: manifest
        for snapshot in snapshots
        for manifest in snapshot.manifests(table.io)
    }
    paths = {snapshot.manifest_list for snapshot in snapshots} | set(manifests)
    for manifest in manifests.values():
        paths |= {entry.data_file.file_path for entry in manifest.fetch_manifest_entry(table.io)}
    return paths


def expire_old_snapshots(table: Table) -> None:
    """Expire all snapshots but the current one, and delete the files that only they use."""
    current = table.current_snapshot()
    assert current
    expired = [snapshot for snapshot in table.snapshots() if snapshot != current]
    if not expired:
        return
    paths = list_snapshot_paths(table, expired) - list_snapshot_paths(table, [current])
    table.maintenance.expire_snapshots().by_ids([item.snapshot_id for item in expired]).commit()
    for path in paths:
        table.io.delete(path)


def get_snapshot_id(table: Table) -> int:
    assert table.metadata.current_snapshot_id
    return table.metadata.current_snapshot_id


def compact_table(table: Table, rows: pa.Table | None = None) -> None:
    """Replace all data files by one that has `rows`, or else the table's live rows."""
    paths = [task.file.file_path for task in table.scan().plan_files()]
    rows = table.scan().to_arrow() if rows is None else rows
    commit_files(table, [write_file(table, add_field_ids(table, rows))], paths)

"""A minimal Iceberg v2 writer for the emulator's store and REST catalog.

It sends no GET request, so read faults on the table and the catalog affect only the nodes.
"""

import tempfile
import time
import uuid
from collections import deque
from collections.abc import Container
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness.table_files import DeleteManifestWriter
from pyiceberg import manifest
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.manifest import DataFileContent, ManifestEntryStatus
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.schema import Schema
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, LongType, NestedField, StringType

TABLE_LOCATION = "s3://lake/history"
TABLE_SCHEMA = Schema(
    NestedField(1, "listener_id", IntegerType()),
    NestedField(2, "played_at", IntegerType()),
    NestedField(3, "row_id", IntegerType()),
    NestedField(4, "track_id", StringType()),
)
SCHEMA_WITH_NOTES = Schema(*TABLE_SCHEMA.fields, NestedField(5, "note", StringType()))
POSITION_DELETE_SCHEMA = Schema(
    NestedField(2147483546, "file_path", StringType(), required=True),
    NestedField(2147483545, "pos", LongType(), required=True),
)
# Shorter than some faults, so that nodes also meet expired snapshots and deleted files.
RETENTION_SECONDS = 15
# A ledger that is derived at the served snapshot holds for a file that is not newer than the oldest
# retained manifest list, and the store reports both times in whole seconds.
WATERMARK_MARGIN_SECONDS = 1
TABLE_PROPERTIES = {
    "write.metadata.delete-after-commit.enabled": "true",
    "write.metadata.previous-versions-max": "2",
}
ROW_GROUP_ROW_COUNT = 64


@dataclass
class RetainedSnapshot:
    snapshot_id: int
    commit_time: float
    urls: set[str]


class StoredTable:
    """The files and snapshots of a table in any format."""

    def __init__(self, endpoint: str) -> None:
        self.endpoint = endpoint
        self.session = requests.Session()
        self.entries: dict[str, Any] = {}
        self.snapshots: deque[RetainedSnapshot] = deque()
        self.sequence_number = 0
        self.has_notes = True

    def send_request(self, method: str, path: str, **options: Any) -> None:
        url = f"{self.endpoint}/{path.removeprefix('s3://')}"
        response = self.session.request(method, url, timeout=120, **options)
        assert response.ok, f"{method} {url}: {response.text}"

    def upload_object(self, extension: str, content: bytes) -> str:
        url = f"{TABLE_LOCATION}/{uuid.uuid4()}.{extension}"
        self.send_request("PUT", url, data=content)
        return url

    def write_file(
        self, content: DataFileContent, schema: Schema, rows: list[Any]
    ) -> manifest.DataFile:
        buffer = pa.BufferOutputStream()
        table = pa.table(list(map(list, zip(*rows, strict=True))), schema=schema.as_arrow())
        pq.write_table(table, buffer, row_group_size=ROW_GROUP_ROW_COUNT, compression="none")
        encoded = buffer.getvalue().to_pybytes()
        is_equality = content == DataFileContent.EQUALITY_DELETES
        leaf_ids = [id for id in sorted(schema.field_ids) if schema.find_type(id).is_primitive]
        return manifest.DataFile.from_args(
            content=content,
            file_path=self.upload_object("parquet", encoded),
            file_format=manifest.FileFormat.PARQUET,
            partition=Record(),
            record_count=len(rows),
            file_size_in_bytes=len(encoded),
            equality_ids=leaf_ids if is_equality else None,
        )

    def expire_snapshots(self, served_ids: Container[str | None] | None) -> None:
        """Remove the snapshots that were replaced `RETENTION_SECONDS` ago, and their files.

        With `served_ids`, keep the newest snapshot that it contains, all later ones, and one that
        is `WATERMARK_MARGIN_SECONDS` older.
        """
        cutoff_time = time.monotonic() - RETENTION_SECONDS
        while len(self.snapshots) > 1 and self.snapshots[1].commit_time < cutoff_time:
            min_time = self.snapshots[1].commit_time + WATERMARK_MARGIN_SECONDS
            later_ids = (str(it.snapshot_id) for it in self.snapshots if it.commit_time > min_time)
            if served_ids is not None and not any(later_id in served_ids for later_id in later_ids):
                break
            self.remove_snapshot(self.snapshots.popleft())

    def remove_snapshot(self, expired: RetainedSnapshot) -> None:
        for url in expired.urls - self.snapshots[0].urls:
            self.send_request("DELETE", url)


class IcebergTable(StoredTable):
    added_fields: tuple[NestedField, ...] = ()

    def __init__(self, endpoint: str) -> None:
        super().__init__(endpoint)
        self.post_to_catalog("", {"namespace": ["ravel"]})
        schema = self.extend_schema(SCHEMA_WITH_NOTES).model_dump(mode="json")
        self.post_to_catalog(
            "/ravel/tables",
            {
                "name": "history",
                "location": TABLE_LOCATION,
                "schema": schema,
                "properties": TABLE_PROPERTIES,
            },
        )

    def extend_schema(self, schema: Schema) -> Schema:
        return Schema(*schema.fields, *self.added_fields)

    def post_to_catalog(self, path: str, body: dict[str, Any]) -> None:
        self.send_request("POST", f"_catalog/v1/namespaces{path}", json=body)

    def write_manifest_list(self, snapshot_id: int, parent_id: int | None) -> list[str]:
        """Return the URLs of a new manifest list and of its manifests."""
        manifests = []
        with tempfile.NamedTemporaryFile() as local_file:
            output, local_path = PyArrowFileIO().new_output(local_file.name), Path(local_file.name)
            for is_data, writer_type in (
                (True, manifest.ManifestWriterV2),
                (False, DeleteManifestWriter),
            ):
                entries = [
                    entry
                    for entry in self.entries.values()
                    if (entry.data_file.content == DataFileContent.DATA) == is_data
                ]
                if not entries:
                    continue
                with writer_type(
                    UNPARTITIONED_PARTITION_SPEC, TABLE_SCHEMA, output, snapshot_id, "null"
                ) as writer:
                    for entry in entries:
                        (writer.add if entry.snapshot_id == snapshot_id else writer.existing)(entry)
                manifests.append(writer.to_manifest_file())
                manifests[-1][0] = self.upload_object("avro", local_path.read_bytes())
            with manifest.write_manifest_list(
                2, output, snapshot_id, parent_id, self.sequence_number, "null"
            ) as list_writer:
                list_writer.add_manifests(manifests)
            list_url = self.upload_object("avro", local_path.read_bytes())
        return [list_url, *(file.manifest_path for file in manifests)]

    def commit_files(self, added_files: list[manifest.DataFile], removed_urls: list[str]) -> int:
        """Commit one snapshot and return its id."""
        snapshot_id = uuid.uuid4().int >> 65
        parent_id = self.snapshots[-1].snapshot_id if self.snapshots else None
        self.sequence_number += 1
        for url in removed_urls:
            del self.entries[url]
        for file in added_files:
            self.entries[file.file_path] = manifest.ManifestEntry.from_args(
                status=ManifestEntryStatus.ADDED,
                snapshot_id=snapshot_id,
                sequence_number=self.sequence_number,
                file_sequence_number=self.sequence_number,
                data_file=file,
            )
        metadata_urls = self.write_manifest_list(snapshot_id, parent_id)
        snapshot = {
            "snapshot-id": snapshot_id,
            "parent-snapshot-id": parent_id,
            "sequence-number": self.sequence_number,
            "timestamp-ms": time.time_ns() // 1_000_000,
            "manifest-list": metadata_urls[0],
            "summary": {"operation": "overwrite"},
            "schema-id": 0 if self.has_notes else 1,
        }
        reference = {"ref-name": "main", "type": "branch", "snapshot-id": snapshot_id}
        self.update_table(
            {"action": "add-snapshot", "snapshot": snapshot},
            {"action": "set-snapshot-ref", **reference},
        )
        urls = {*metadata_urls, *self.entries}
        self.snapshots.append(RetainedSnapshot(snapshot_id, time.monotonic(), urls))
        return snapshot_id

    def drop_notes(self) -> None:
        schema = self.extend_schema(TABLE_SCHEMA).model_dump(mode="json") | {"schema-id": 1}
        self.update_table(
            {"action": "add-schema", "schema": schema},
            {"action": "set-current-schema", "schema-id": -1},
        )
        self.has_notes = False

    def update_table(self, *updates: dict[str, Any]) -> None:
        self.post_to_catalog("/ravel/tables/history", {"requirements": [], "updates": updates})

    def remove_snapshot(self, expired: RetainedSnapshot) -> None:
        self.update_table({"action": "remove-snapshots", "snapshot-ids": [expired.snapshot_id]})
        super().remove_snapshot(expired)

"""A minimal Delta Lake writer with deletion vectors, checkpoints and a cleanup of its log.

Like the Iceberg writer, it sends no GET request.
"""

import itertools
import json
import struct
import time
import uuid
import zlib
from collections.abc import Iterable
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.schema import Schema

from history.iceberg import (
    SCHEMA_WITH_NOTES,
    TABLE_LOCATION,
    TABLE_SCHEMA,
    RetainedSnapshot,
    StoredTable,
)
from history.writer import TableWriter

LOG_LOCATION = f"{TABLE_LOCATION}/_delta_log"
COMMITS_PER_CHECKPOINT = 5
FEATURES = ["columnMapping", "deletionVectors"]
PROTOCOL = {"minReaderVersion": 3, "minWriterVersion": 7}
PROTOCOL_ACTION = {"protocol": PROTOCOL | {"readerFeatures": FEATURES, "writerFeatures": FEATURES}}
VECTOR_MAGIC = 1681511377
ROARING_COOKIE = 12346
MAX_ARRAY_CONTAINER_COUNT = 4096

TEXT, INT, LONG = pa.string(), pa.int32(), pa.int64()
TEXTS, TEXT_MAP = pa.list_(TEXT), pa.map_(TEXT, TEXT)
VECTOR_FIELDS = {"storageType": TEXT, "pathOrInlineDv": TEXT, "offset": INT, "sizeInBytes": INT}
ACTION_FIELDS: dict[str, dict[str, Any]] = {
    "protocol": dict.fromkeys(PROTOCOL, INT) | {"readerFeatures": TEXTS, "writerFeatures": TEXTS},
    "metaData": {
        "id": TEXT,
        "format": pa.struct({"provider": TEXT, "options": TEXT_MAP}),
        "schemaString": TEXT,
        "partitionColumns": TEXTS,
        "configuration": TEXT_MAP,
    },
    "add": {
        "path": TEXT,
        "partitionValues": TEXT_MAP,
        "size": LONG,
        "modificationTime": LONG,
        "dataChange": pa.bool_(),
        "stats": TEXT,
        "deletionVector": pa.struct(VECTOR_FIELDS | {"cardinality": LONG}),
    },
}
CHECKPOINT_SCHEMA = pa.schema({name: pa.struct(fields) for name, fields in ACTION_FIELDS.items()})


def encode_vector(positions: Iterable[int]) -> bytes:
    """Encode positions below 2^16 as the magic number and a 64-bit Roaring bitmap."""
    values = sorted(positions)
    header = struct.pack("<IQIII", VECTOR_MAGIC, 1, 0, ROARING_COOKIE, 1)
    header += struct.pack("<HHI", 0, len(values) - 1, 16)
    if len(values) > MAX_ARRAY_CONTAINER_COUNT:
        return header + sum(1 << value for value in values).to_bytes(8192, "little")
    return header + struct.pack(f"<{len(values)}H", *values)


class DeltaLakeTable(StoredTable):
    def __init__(self, endpoint: str) -> None:
        super().__init__(endpoint)
        self.table_id = str(uuid.uuid4())
        self.record_counts: dict[str, int] = {}
        self.pending_actions = [PROTOCOL_ACTION, self.build_metadata_action()]
        # The objects of the expired snapshots that a later one needs until the next checkpoint.
        self.expired_log_urls: list[str] = []

    def build_metadata_action(self) -> dict[str, Any]:
        fields = [
            {
                "name": field.name,
                "type": {"int": "integer", "string": "string"}[str(field.field_type)],
                "nullable": True,
                "metadata": {
                    "delta.columnMapping.id": field.field_id,
                    "delta.columnMapping.physicalName": field.name,
                },
            }
            for field in (SCHEMA_WITH_NOTES if self.has_notes else TABLE_SCHEMA).fields
        ]
        metadata = {
            "id": self.table_id,
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": [],
            "configuration": {"delta.columnMapping.mode": "name"},
        }
        return {"metaData": metadata}

    def drop_notes(self) -> None:
        self.has_notes = False
        self.pending_actions.append(self.build_metadata_action())

    def update_vectors(self, live_positions: dict[str, Iterable[int]]) -> None:
        """Make the next commit delete all other positions. The new vectors share one file."""
        content, vectors = b"\x01", {}
        for url, positions in live_positions.items():
            deleted = set(range(self.record_counts[url])).difference(positions)
            if len(deleted) > self.entries[url].get("deletionVector", {}).get("cardinality", 0):
                vector = encode_vector(deleted)
                vectors[url] = {"offset": len(content), "sizeInBytes": len(vector)}
                vectors[url]["cardinality"] = len(deleted)
                content += struct.pack(
                    f">I{len(vector)}sI", len(vector), vector, zlib.crc32(vector)
                )
        location = {"storageType": "p", "pathOrInlineDv": self.upload_object("bin", content)}
        for url, descriptor in vectors.items():
            self.pending_actions.append({"remove": self.entries[url]})
            self.entries[url] = self.entries[url] | {"deletionVector": location | descriptor}
            self.pending_actions.append({"add": self.entries[url]})

    def commit_files(self, added_files: list[DataFile], removed_urls: list[str]) -> int:
        """Commit one version and return it."""
        version, actions, self.pending_actions = self.sequence_number, self.pending_actions, []
        self.sequence_number += 1
        actions += [{"remove": self.entries.pop(url)} for url in removed_urls]
        for file in added_files:
            self.record_counts[file.file_path] = file.record_count
            self.entries[file.file_path] = {
                "path": file.file_path.removeprefix(f"{TABLE_LOCATION}/"),
                "partitionValues": {},
                "size": file.file_size_in_bytes,
                "modificationTime": time.time_ns() // 1_000_000,
                "dataChange": True,
                "stats": json.dumps({"numRecords": file.record_count}),
            }
            actions.append({"add": self.entries[file.file_path]})
        actions.append({"commitInfo": {"timestamp": time.time_ns() // 1_000_000}})
        content = "\n".join(map(json.dumps, actions))
        self.send_request("PUT", f"{LOG_LOCATION}/{version:020}.json", data=content)
        if version % COMMITS_PER_CHECKPOINT == 0:
            self.write_checkpoint(version)
        vectors = (entry.get("deletionVector") for entry in self.entries.values())
        urls = {*self.entries, *(vector["pathOrInlineDv"] for vector in vectors if vector)}
        self.snapshots.append(RetainedSnapshot(version, time.monotonic(), urls))
        return version

    def write_checkpoint(self, version: int) -> None:
        files = ({"add": entry} for entry in self.entries.values())
        actions = itertools.chain([PROTOCOL_ACTION, self.build_metadata_action()], files)
        buffer = pa.BufferOutputStream()
        pq.write_table(pa.Table.from_pylist(list(actions), CHECKPOINT_SCHEMA), buffer)
        url = f"{LOG_LOCATION}/{version:020}.checkpoint.parquet"
        self.send_request("PUT", url, data=buffer.getvalue().to_pybytes())
        self.send_request("PUT", f"{LOG_LOCATION}/_last_checkpoint", json={"version": version})

    def remove_snapshot(self, expired: RetainedSnapshot) -> None:
        super().remove_snapshot(expired)
        version = expired.snapshot_id
        self.expired_log_urls.append(f"{LOG_LOCATION}/{version:020}.json")
        if version % COMMITS_PER_CHECKPOINT == 0:
            self.expired_log_urls.append(f"{LOG_LOCATION}/{version:020}.checkpoint.parquet")
        while (version + 1) % COMMITS_PER_CHECKPOINT == 0 and self.expired_log_urls:
            self.send_request("DELETE", self.expired_log_urls.pop(0))


class DeltaLakeWriter(TableWriter):
    table_type = DeltaLakeTable

    def write_deletes(
        self, content: DataFileContent, schema: Schema, rows: list[Any]
    ) -> list[DataFile]:
        """`live_rows` already lacks the deleted rows."""
        self.table.update_vectors(self.live_rows)
        return []

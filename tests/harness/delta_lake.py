"""Delta Lake tables that delta-rs and Sail write, and the configuration that serves them."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import requests
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyarrow import flight

from harness.answers import assert_rows_are_served
from harness.cluster import Node
from harness.processes import reserve_port, wait_until

STATEMENT_TYPE_URL = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"


class DeltaLake:
    """One table: on the S3 server at `endpoint`, or else in `directory`."""

    def __init__(self, directory: Path, endpoint: str | None = None) -> None:
        self.root = "s3:/" if endpoint else f"file://{directory}"
        self.location = f"{self.root}/lake/history"
        self.directory = directory / ("s3/lake/history" if endpoint else "lake/history")
        self.storage_config = {"endpoint": endpoint, "region": "us-east-1"} if endpoint else {}
        credentials = {"access_key_id": "dummy", "secret_access_key": "dummy", "allow_http": "true"}
        self.options = self.storage_config | credentials if endpoint else None

    def open_table(self) -> DeltaTable:
        return DeltaTable(self.location, storage_options=self.options)

    def write_rows(self, rows: pa.Table, mode: Any = "append", **options: Any) -> None:
        write_deltalake(self.location, rows, mode=mode, storage_options=self.options, **options)

    def read_rows(self) -> list[dict[str, Any]]:
        query = QueryBuilder().register("history", self.open_table())
        return pa.table(query.execute("SELECT * FROM history").read_all()).to_pylist()

    def clean_log(self) -> None:
        """Leave only a checkpoint and the commit of the newest version."""
        table = self.open_table()
        table.create_checkpoint()
        for path in sorted(self.directory.glob("_delta_log/0*")):
            if int(path.name[:20]) < table.version():
                path.unlink()

    def build_config(self, **index_settings: Any) -> dict[str, Any]:
        index = {"name": "history", "delta_location": self.location, "poll_interval": "200ms"}
        index |= {"key_column": "listener_id", "order_column": "played_at"}
        return {
            "index_store": f"{self.root}/index/store",
            "storage": self.storage_config,
            "indexes": [index | index_settings],
        }

    def wait_until_served(self, node: Node, key_column: str = "listener_id") -> None:
        """Wait for the newest version, and compare its rows with those that delta-rs reads."""
        wait_for_version(node, self.open_table().version())
        assert_rows_are_served(node, "history", key_column, self.read_rows(), range(21))


def wait_for_version(node: Node, version: int, index: str = "history") -> None:
    def is_served() -> bool:
        status = node.get_index_status(index)
        return status.get("snapshot_id") == str(version) and not status["blocked"]

    wait_until(is_served, f"version {version} of {index}")


def wait_for_hold_or_head(node: Node, lake: DeltaLake) -> bool:
    """Return whether the index holds."""

    def get_decision() -> str | bool:
        status = node.get_index_status()
        if (status["blocked"] or {}).get("reason") == "rollback":
            return "hold"
        return bool(status.get("snapshot_id") == str(lake.open_table().version()))

    return bool(wait_until(get_decision, "a hold or the table's version") == "hold")


def get_block_message(node: Node, text: str) -> str | None:
    """Return why the index is blocked, if that message has `text`."""
    with contextlib.suppress(requests.ConnectionError):
        message = (node.get_index_status()["blocked"] or {}).get("message", "")
        return message if text in message else None
    return None


def encode_field(number: int, value: bytes) -> bytes:
    """Encode a Protocol Buffers field of fewer than 2^14 bytes."""
    return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value


class Sail:
    """A Flight SQL client of Sail, which writes deletion vectors and column mapping."""

    def __init__(self, port: int) -> None:
        self.client = flight.connect(f"grpc://127.0.0.1:{port}")

    def run_statement(self, statement: str) -> pa.Table:
        query = encode_field(1, statement.encode())
        command = encode_field(1, STATEMENT_TYPE_URL) + encode_field(2, query)
        info = self.client.get_flight_info(flight.FlightDescriptor.for_command(command))
        return self.client.do_get(info.endpoints[0].ticket).read_all()

    def is_ready(self) -> bool:
        with contextlib.suppress(flight.FlightUnavailableError):
            return self.run_statement("SELECT 1").num_rows == 1
        return False


@contextlib.contextmanager
def start_sail(directory: Path) -> Iterator[Sail]:
    with reserve_port() as port, (directory / "sail.log").open("w") as log:
        command = [Path(sys.executable).with_name("sail"), "flight", "server", "--port", str(port)]
        with subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process:
            try:
                wait_until(lambda: Sail(port).is_ready(), "Sail")
                yield Sail(port)
            finally:
                process.kill()

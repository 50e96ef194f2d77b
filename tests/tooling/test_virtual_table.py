"""Other engines read the virtual table that the emulator computes."""

import collections
import io
import subprocess

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import requests
from harness.duckdb_client import connect_duckdb
from harness.emulator import Emulator
from harness.processes import BINARY, run_command, wait_until
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.conversions import from_bytes
from pyiceberg.exceptions import NoSuchNamespaceError, NoSuchTableError
from pyiceberg.transforms import BucketTransform
from pyiceberg.types import LongType

TABLE_SIZE = "20MB"
SHAPE = ["--rows-per-listener", "2000"]
COHORT_COUNT = 4
LISTENER_COUNT = COHORT_COUNT * 84


@pytest.fixture
def emulator(tmp_path):
    options = ["--virtual-table", TABLE_SIZE, *SHAPE, "--table-buckets", 2]
    process = Emulator(tmp_path, options=[*options, "--bucket", "ravel-lake"])
    yield process
    process.stop()


def list_writer_arguments(emulator, table_size=TABLE_SIZE, shape=SHAPE):
    arguments = ["bench", "ravel", "--table-size", table_size, *shape, "--buckets", "2"]
    endpoints = ["--endpoint", emulator.url, "--catalog-uri", f"{emulator.url}/_catalog"]
    return [*arguments, "--part", "write", *endpoints]


def write_table(emulator, is_complete, *options, **workload):
    """Commit changes until `is_complete(table)`, and return the table."""
    properties = {
        "s3.endpoint": emulator.url,
        "s3.region": "us-east-1",
        "s3.access-key-id": "test",
        "s3.secret-access-key": "test",
    }
    catalog = RestCatalog("lake", uri=f"{emulator.url}/_catalog", **properties)
    writer = subprocess.Popen([BINARY, *list_writer_arguments(emulator, **workload), *options])

    def load_complete_table():
        assert writer.poll() is None
        try:
            table = catalog.load_table("ravel.history")
        except (NoSuchNamespaceError, NoSuchTableError):
            return None
        return table if is_complete(table) else None

    try:
        return wait_until(load_complete_table, "the writer's commits")
    finally:
        writer.terminate()
        writer.wait()


def list_operations(table):
    snapshots = sorted(table.snapshots(), key=lambda snapshot: snapshot.sequence_number)
    return [(snapshot.summary.operation.value, snapshot.snapshot_id) for snapshot in snapshots]


def has_rewrites_after_erasure(table):
    operations = [operation for operation, _ in list_operations(table)]
    return "delete" in operations and operations[operations.index("delete") :].count("replace") > 1


def fetch_object(emulator, url):
    return requests.get(f"{emulator.url}/{url.removeprefix('s3://')}", timeout=60)


def read_sorted_rows(table, snapshot_id):
    rows = table.scan(snapshot_id=snapshot_id).to_arrow()
    return rows.sort_by([("listener_id", "ascending"), ("played_at", "ascending")])


def read_checked_file(emulator, file):
    """Compare a manifest entry with what PyArrow reads, and return the rows."""
    content = fetch_object(emulator, file.file_path).content
    rows = pq.read_table(io.BytesIO(content), page_checksum_verification=True)
    assert (len(content), rows.num_rows) == (file.file_size_in_bytes, file.record_count)
    assert rows.equals(rows.sort_by([("listener_id", "ascending"), ("played_at", "ascending")]))
    for field_id, name in [(1, "listener_id"), (2, "played_at")]:
        bounds = pc.min_max(rows[name].cast("int64")).as_py()
        assert from_bytes(LongType(), file.lower_bounds[field_id]) <= bounds["min"]
        assert from_bytes(LongType(), file.upper_bounds[field_id]) >= bounds["max"]
    return rows


def test_engines_read_consistent_rows_through_every_kind_of_commit(emulator):
    table = write_table(emulator, has_rewrites_after_erasure, "--retention", "1h")
    find_bucket = BucketTransform(2).transform(LongType())
    for task in table.scan().plan_files():
        keys = read_checked_file(emulator, task.file)["listener_id"].unique().to_pylist()
        assert {find_bucket(key) for key in keys} == {task.file.partition[0]}

    # The first two snapshots have only parts of the base table.
    (_, base_id), *changes = list_operations(table)[2:]
    rows = read_sorted_rows(table, base_id)
    assert len(rows["listener_id"].unique()) == LISTENER_COUNT
    # Listeners that share a template still have different rows.
    assert rows.group_by(["played_at", "ms_played"]).aggregate([]).num_rows == rows.num_rows
    counts = collections.Counter()
    for operation, snapshot_id in changes:
        previous, rows = rows, read_sorted_rows(table, snapshot_id)
        counts[operation] += 1
        if operation == "replace":
            assert rows.equals(previous)
        elif operation == "append":
            assert rows.num_rows > previous.num_rows
        else:
            keys = rows["listener_id"].unique()
            assert len(keys) == LISTENER_COUNT - counts["delete"]
            assert rows.equals(previous.filter(pc.field("listener_id").isin(keys)))
    assert counts.keys() == {"append", "delete", "replace"}

    source = f"lake.ravel.history AT (VERSION => {changes[-1][1]})"
    connection = connect_duckdb(emulator.url, f"{emulator.url}/_catalog")
    totals = connection.sql(f"SELECT count(*), sum(ms_played) FROM {source}").fetchone()
    assert totals == (rows.num_rows, pc.sum(rows["ms_played"]).as_py())


def test_month_files_have_their_partition_and_lose_the_erased_listeners(tmp_path):
    shape = ["--rows-per-listener", "10000", "--month-partitions"]
    options = ["--virtual-table", "50MB", *shape, "--table-buckets", 2, "--bucket", "ravel-lake"]
    emulator = Emulator(tmp_path, options=options)
    try:
        table = write_table(emulator, has_rewrites_after_erasure, table_size="50MB", shape=shape)
        files = [task.file for task in table.scan().plan_files()]
        for file in files:
            rows = read_checked_file(emulator, file)
            times = rows["played_at"]
            months = pc.add(pc.multiply(pc.subtract(pc.year(times), 1970), 12), pc.month(times))
            assert months.unique().to_pylist() == [file.partition[0] + 1]
        assert len({file.partition[0] for file in files}) == 3
        erasure_count = [operation for operation, _ in list_operations(table)].count("delete")
        keys = table.scan().to_arrow()["listener_id"].unique()
        assert len(keys) == 2 * 84 - erasure_count
    finally:
        emulator.stop()


def test_expiry_deletes_replaced_files_and_keeps_metadata_files(emulator):
    emulator.send_control("PUT", "requests")

    def has_deleted_data(_table):
        log = emulator.send_control("GET", "requests")
        paths = {request["path"] for request in log if request["path"].endswith(".parquet")}
        heads = (requests.head(f"{emulator.url}/{path}", timeout=60) for path in paths)
        return any(head.status_code == 404 for head in heads)

    table = write_table(emulator, has_deleted_data, "--retention", "0s").refresh()
    keys = table.scan().to_arrow()["listener_id"].unique()
    # At most one listener of each cohort is erased.
    assert len(keys) >= LISTENER_COUNT - COHORT_COUNT
    assert all(fetch_object(emulator, log.metadata_file).ok for log in table.metadata.metadata_log)

    url = next(iter(table.scan().plan_files())).file.file_path.replace("s3:/", emulator.url)
    assert requests.put(url, data=b"other", timeout=60).status_code == 501


def test_writer_of_another_table_names_the_emulator_option(emulator):
    result = run_command(*list_writer_arguments(emulator, "40MB"), check=False)
    assert result.returncode == 1
    assert "--virtual-table" in result.stderr

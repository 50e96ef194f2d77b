"""`verify --key` finds a key in a commit's own metadata, and nothing where no copy is."""

import pyarrow as pa
import pytest
from deltalake import CommitProperties
from harness.delta_lake import DeltaLake
from harness.erasure import verify_key

COMPOSITE_KEY = {"key_columns": ["tenant_id", "listener_id"], "order_column": "played_at"}


def start_with_composite_key(lake, start_cluster):
    config = lake.build_config()
    del config["indexes"][0]["key_column"]
    config["indexes"][0] |= COMPOSITE_KEY
    return start_cluster(config)


@pytest.mark.parametrize("value", ["4211337", 4211337, "erase_4211337"])
def test_a_key_in_custom_metadata_is_a_copy(value, tmp_path, start_cluster):
    lake, properties = DeltaLake(tmp_path), CommitProperties(custom_metadata={"request": value})
    rows = pa.table({"listener_id": [1], "played_at": [1], "stats": ["not JSON"]})
    lake.write_rows(rows, commit_properties=properties)
    cluster = start_cluster(lake.build_config())
    assert verify_key(cluster, "4211337")["result"] == "in_table_files"
    assert verify_key(cluster, "421133")["result"] == "erased"


def test_a_row_with_a_null_part_is_no_copy_of_another_key(tmp_path, start_cluster):
    lake = DeltaLake(tmp_path)
    columns = {"tenant_id": ["acme"] + ["globex"] * 3, "listener_id": [None, 1, 5, 9]}
    lake.write_rows(pa.table(columns | {"played_at": range(4)}))
    cluster = start_with_composite_key(lake, start_cluster)
    assert verify_key(cluster, "acme", "--key", 5)["result"] == "erased"


def test_a_change_data_file_is_searched_after_a_log_cleanup(tmp_path, start_cluster):
    lake = DeltaLake(tmp_path)
    rows = pa.table({"tenant_id": ["acme"] * 2, "listener_id": [1, 5], "played_at": [1, 2]})
    settings = {"delta.enableChangeDataFeed": "true"}
    lake.write_rows(rows, partition_by="tenant_id", configuration=settings)
    lake.open_table().update(predicate="listener_id = 5", updates={"played_at": "9"})
    lake.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    lake.write_rows(rows)
    lake.clean_log()
    cluster = start_with_composite_key(lake, start_cluster)
    for parts in [("other", 123456), ("other", 5), ("acme", 123456)]:
        assert verify_key(cluster, parts[0], "--key", parts[1])["table_result"] == "erased"
    files = verify_key(cluster, "acme", "--key", 5)["table_copies"]["files"]
    assert any("/_change_data/" in file["path"] for file in files)

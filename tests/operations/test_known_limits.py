"""Promises that break at a limit of time or resources. docs/known-issues.md describes each."""

import pyarrow as pa
from harness.erasure import list_holders
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.table_files import (
    add_field_ids,
    commit_files,
    write_equality_deletes,
    write_file,
)


def build_rows(keys):
    return pa.table({"listener_id": keys, "played_at": range(len(keys))})


def create_table(lake, *key_lists):
    """Each of `key_lists` becomes one data file."""
    table = lake.create_table(schema=build_rows(key_lists[0]).schema)
    files = [write_file(table, add_field_ids(table, build_rows(keys))) for keys in key_lists]
    commit_files(table, files)
    return table


@mark_known_issue("a delete is stored unless a probe shows within 5 s that its key has no rows")
def test_a_repeated_delete_stores_no_erased_key_if_probes_are_slow(
    lake, emulator, start_cluster, tmp_path
):
    key, store = "erased listener", tmp_path / "s3/index"
    table = create_table(lake, ["a", key, "z"])
    commit_files(table, [write_equality_deletes(table, [{"listener_id": key}])])
    # Without a serving node, every probe reads the store, and no merge removes the key.
    cluster = start_cluster(lake.build_config(), node_count=0)
    cluster.add_node("--roles", "index")
    cluster.wait_for_snapshot(table)
    assert not list_holders(key.encode(), store)
    emulator.add_fault({"type": "delay_reply", "delay_ms": 20_000}, method="GET", suffix=".seg")
    commit_files(table, [write_equality_deletes(table, [{"listener_id": key}])])
    cluster.wait_for_snapshot(table)
    with expect_known_issue():
        assert not list(list_holders(key.encode(), store))

"""Branches, expiry, recreated tables, and files that cannot be read."""

import time

from harness.answers import assert_rows_are_served
from harness.cluster import StartCluster, wait_until_blocked
from harness.emulator import Emulator
from harness.lake import (
    HISTORY_INDEX,
    Lake,
    assert_same_rows,
    assert_table_is_served,
    generate_history,
)
from harness.processes import wait_until
from harness.rollbacks import run_accept_rollback
from harness.table_files import (
    add_field_ids,
    commit_files,
    compact_table,
    expire_old_snapshots,
    get_snapshot_id,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from pyiceberg.table import Table
from pyiceberg.types import LongType


def test_branches_and_tags(lake: Lake, history_table: Table, start_cluster: StartCluster) -> None:
    table, first_id = history_table, get_snapshot_id(history_table)
    table.manage_snapshots().create_branch(first_id, "audit").create_tag(first_id, "v1").commit()
    indexes = [HISTORY_INDEX | {"name": name, "ref": name} for name in ("main", "audit", "v1")]
    node = start_cluster(lake.build_config() | {"indexes": indexes}).nodes[0]
    first_rows = node.get_rows(3, "main")["rows"]

    table.update_schema().rename_column("track_id", "track").commit()
    table.append(generate_history(1).rename_columns({"track_id": "track"}), branch="audit")
    table.delete("listener_id = 3")
    expected = {name: str(reference.snapshot_id) for name, reference in table.refs().items()}
    wait_until(
        lambda: expected == {name: node.get_rows(3, name)["snapshot_id"] for name in expected},
        "the snapshots of all references",
    )
    assert node.get_rows(3, "main")["rows"] == []
    assert node.get_rows(3, "audit", columns="track")["row_count"] == 2 * len(first_rows)
    assert node.get_rows(3, "v1")["rows"] == first_rows


def test_a_version_1_table_is_upgraded_emptied_and_given_a_new_key_column(
    lake: Lake, start_cluster: StartCluster
) -> None:
    table = lake.create_table(properties={"format-version": "1"})
    table.append(generate_history(1))
    cluster = start_cluster(lake.build_config())

    def check_answers() -> None:
        cluster.wait_for_snapshot(table)
        assert_table_is_served(cluster.nodes, table)

    table.delete("listener_id = 3")
    expire_old_snapshots(table)
    check_answers()
    table.transaction().upgrade_table_version(2).commit_transaction()
    [task] = table.scan().plan_files()
    commit_files(table, [write_position_deletes(table, [(task.file.file_path, 0)])])
    check_answers()
    table.delete()
    check_answers()

    table.append(generate_history(2))
    table.update_schema().delete_column("listener_id").commit()
    wait_until_blocked(cluster.nodes[0], "invalid_definition")
    table.update_schema().add_column("listener_id", LongType()).commit()
    table.append(generate_history(3))
    cluster.wait_for_snapshot(table)
    rows = generate_history(3).select([1, 2, 3, 0]).to_pylist()  # Older rows have null keys now.
    assert_rows_are_served(cluster.nodes[0], "history", "listener_id", rows, range(21))


def test_catching_up_after_expiry_reads_only_new_files(
    lake: Lake, history_table: Table, emulator: Emulator, start_cluster: StartCluster
) -> None:
    table = history_table
    [retained] = table.scan().plan_files()
    removed = write_file(table, add_field_ids(table, generate_history(2)))
    commit_files(table, [removed])
    cluster = start_cluster(lake.build_config(require_proof_of_descent=False))
    cluster.nodes[0].stop()
    commit_files(table, removed_paths=[removed.file_path])
    properties = {
        "commit.manifest-merge.enabled": "true",
        "commit.manifest.min-count-to-merge": "1",
    }
    table.transaction().set_properties(properties).commit_transaction()
    table.append(generate_history(3))
    expire_old_snapshots(table)
    emulator.send_control("PUT", "requests")
    cluster.nodes[0].start()
    cluster.wait_for_snapshot(table)
    paths = emulator.list_requested_urls(".parquet")
    assert len(paths) == 1 and retained.file.file_path not in paths
    assert_table_is_served(cluster.nodes, table)


def test_a_cursor_outlives_a_compaction_but_not_an_update(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    table = history_table
    table.append(generate_history(2))
    cluster = start_cluster(lake.build_config(), node_count=2)
    node = cluster.nodes[0]
    cursors = {key: node.get_rows(key, limit=10)["next_cursor"] for key in (3, 4)}
    expected = node.get_rows(3, cursor=cursors[3])["rows"]
    rows = (
        table.scan().to_arrow().sort_by([("listener_id", "ascending"), ("played_at", "descending")])
    )
    values = rows.to_pylist()
    # The updated row is on the last page, and the key's row count and time bounds stay equal.
    next(row for row in values if row["listener_id"] == 4)["ms_played"] += 1
    compact_table(table, rows.from_pylist(values, rows.schema))
    cluster.wait_for_snapshot(table)
    assert_same_rows(cluster.nodes[1].get_rows(3, cursor=cursors[3])["rows"], expected)
    assert node.send_get("/v1/indexes/history/rows", key=4, cursor=cursors[4]).status_code == 409


def test_a_file_is_removed_and_added_again(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    table = history_table
    [task] = table.scan().plan_files()
    cluster = start_cluster(lake.build_config())
    node = cluster.nodes[0]
    expected = [node.get_rows(key)["rows"] for key in (3, 4)]
    commit_files(table, [write_equality_deletes(table, [{"listener_id": 3}])])
    cluster.wait_for_snapshot(table)
    commit_files(table, removed_paths=[task.file.file_path])
    cluster.wait_for_snapshot(table)
    assert [node.get_rows(key)["rows"] for key in (3, 4)] == [[], []]
    # The new sequence number is above that of the delete.
    commit_files(table, [task.file])
    wait_until_blocked(node, "rollback")
    assert [node.get_rows(key)["rows"] for key in (3, 4)] == [[], []]
    run_accept_rollback(cluster)
    cluster.wait_for_snapshot(table)
    assert [node.get_rows(key)["rows"] for key in (3, 4)] == expected


def test_a_table_is_dropped_and_created_again(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(lake.build_config(), node_count=2)
    before = cluster.nodes[0].get_rows(3)
    lake.catalog.drop_table(history_table.name())
    wait_until_blocked(cluster.nodes[0], "catalog_unavailable")
    assert cluster.nodes[0].get_rows(3)["rows"] == before["rows"]

    rows = generate_history(2).select([3, 2, 1, 0])  # The same names get other field ids.
    table = lake.create_table(schema=rows.schema)
    table.append(rows)
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)
    assert cluster.nodes[1].get_rows(3)["version"] > before["version"]


def test_an_overwritten_or_deleted_file_is_refused(lake: Lake, start_cluster: StartCluster) -> None:
    table = lake.create_table()
    rows = add_field_ids(table, generate_history(1))
    file = write_file(table, rows, writer_options={"compression": "none"})
    commit_files(table, [file])
    node = start_cluster(lake.build_config()).nodes[0]
    path, original = file.file_path, read_object(table, file.file_path)
    # The first replacement is a valid file with the same size, layout and keys.
    for content in (original.replace(b"track-", b"other-"), original[:100], None):
        table.io.delete(path)
        if content:
            write_object(table, path, content)
        response = node.send_get("/v1/indexes/history/rows", key=3)
        assert (response.status_code, list(response.json())) == (503, ["error"])
    write_object(table, path, original)
    assert_table_is_served([node], table)


def test_a_lookup_whose_file_has_expired_waits_for_the_next_version(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    table = history_table
    node = start_cluster(lake.build_config()).nodes[0]
    expired_paths = [task.file.file_path for task in table.scan().plan_files()]
    table.delete("listener_id = 4")
    for path in expired_paths:
        table.io.delete(path)
    answer = node.get_rows(3, timeout_ms=60_000)
    assert answer["snapshot_id"] == str(table.metadata.current_snapshot_id) and answer["rows"]


def test_an_expired_file_is_replaced_without_waiting_for_the_poll_interval(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    table = history_table
    node = start_cluster(lake.build_config(poll_interval="24h")).nodes[0]
    expired_paths = [task.file.file_path for task in table.scan().plan_files()]
    table.delete("listener_id = 4")
    for path in expired_paths:
        table.io.delete(path)
    wait_until(lambda: node.send_get("/v1/indexes/history/rows", key=3).ok, "an answer")
    assert_table_is_served([node], table)


def test_a_lookup_of_an_expired_file_on_another_node_is_answered(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    config = lake.build_config(poll_interval="170s") | {"stale_after": "180s", "cache_size": "0B"}
    cluster = start_cluster(config)
    server = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    # A new term after a stall begins with a poll, which can hide a lost request in one round.
    for _ in range(3):
        compact_table(history_table)
        expire_old_snapshots(history_table)
        response = server.send_get("/v1/indexes/history/rows", key=1, timeout_ms=10_000)
        assert response.status_code == 200, response.text


def test_an_unreadable_manifest_leaves_the_last_snapshot_served(
    lake: Lake, history_table: Table, start_cluster: StartCluster
) -> None:
    table = history_table
    cluster = start_cluster(lake.build_config(), node_count=2)
    before = cluster.nodes[0].get_rows(3)
    table.manage_snapshots().create_branch(get_snapshot_id(table), "staged").commit()
    table.append(generate_history(2), branch="staged")
    staged = table.snapshots()[-1]
    path = staged.manifests(table.io)[0].manifest_path
    original = read_object(table, path)
    write_object(table, path, original[:-1])
    table.manage_snapshots().set_current_snapshot(staged.snapshot_id).commit()
    for node in cluster.nodes:
        wait_until_blocked(node, "unindexable_snapshot", path)
        after = node.get_rows(3)
        assert (after["snapshot_id"], after["rows"]) == (before["snapshot_id"], before["rows"])
        assert after["stale_reason"] == "unindexable_snapshot"
    write_object(table, path, original)
    cluster.wait_for_snapshot(table)
    assert_table_is_served(cluster.nodes, table)
    wait_until(lambda: not cluster.nodes[0].get_rows(3)["stale"], "a fresh answer")


def test_a_shard_split_ends_no_cursor_early(local_lake, start_cluster, tmp_path):
    table = local_lake.create_table()
    table.append(generate_history(1))
    cluster = start_cluster(local_lake.build_config())

    def get_shard_count():
        return cluster.nodes[0].get_index_status()["shard_count"]

    initial_shard_count = get_shard_count()
    earlier_cursor = cluster.nodes[0].get_rows(7, limit=5)["next_cursor"]
    compaction_start = time.monotonic()
    compact_table(table)
    cluster.wait_for_snapshot(table)
    later_cursor = cluster.nodes[0].get_rows(7, limit=5)["next_cursor"]
    expected = cluster.nodes[0].get_rows(7)["rows"][5:]
    node = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()

    def check_cursors():
        """Return whether every new shard had committed its merge before."""
        count = get_shard_count()
        manifests = list((tmp_path / "index").glob(f"**/*-of-{count}/manifest"))
        assert node.get_rows(7, cursor=later_cursor, timeout_ms=60_000)["rows"] == expected
        response = node.send_get(
            "/v1/indexes/history/rows", key=7, cursor=earlier_cursor, timeout_ms=60_000
        )
        # A cursor outlives a compaction for at least 5 s.
        if response.status_code != 409 or time.monotonic() - compaction_start < 5:
            assert response.json().get("rows") == expected, response.text
        return initial_shard_count < count == len(manifests)

    wait_until(check_cursors, "the split")


def test_a_new_node_continues_a_cursor_after_a_compaction(local_lake, start_cluster):
    table = local_lake.create_table()
    table.append(generate_history(1))
    # With fewer shards, the new node would cause a split, whose merges retire the cursor's version.
    cluster = start_cluster(local_lake.build_config(min_shard_count=16))
    cursor = cluster.nodes[0].get_rows(7, limit=5)["next_cursor"]
    compact_table(table)
    cluster.wait_for_snapshot(table)
    node = cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    response = node.send_get("/v1/indexes/history/rows", key=7, cursor=cursor, timeout_ms=60_000)
    assert response.ok
    assert response.json()["rows"] == node.get_rows(7)["rows"][5:]

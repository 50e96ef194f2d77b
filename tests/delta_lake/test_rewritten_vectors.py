"""Commits that rewrite a data file which has a deletion vector."""

import json
import shutil

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness.cluster import wait_until_blocked
from harness.delta_lake import DeltaLake, start_sail, wait_for_hold_or_head, wait_for_version
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.rollbacks import run_accept_rollback

ERASED_KEY = 7


def commit_rewrite(lake, omitted_keys, changes_data):
    """Replace the files to which the last commit gave a vector, without applying those vectors."""
    version = lake.open_table().version()
    last_path = lake.directory / f"_delta_log/{version:020}.json"
    actions = map(json.loads, last_path.read_text().splitlines())
    files = [action["add"] | {"dataChange": changes_data} for action in actions if "add" in action]
    rows = pa.concat_tables(pq.read_table(lake.directory / file["path"]) for file in files)
    rows = rows.filter(~pc.field("listener_id").isin(omitted_keys))
    path = lake.directory / f"rewritten-{version}.parquet"
    pq.write_table(rows, path)
    added = {"path": path.name, "size": path.stat().st_size, "deletionVector": None}
    added["stats"] = json.dumps({"numRecords": len(rows)})
    actions = [{"remove": file} for file in files] + [{"add": files[0] | added}]
    (lake.directory / "commit").write_text("\n".join(map(json.dumps, actions)))
    (lake.directory / "commit").rename(last_path.with_name(f"{version + 1:020}.json"))
    return version + 1


@pytest.mark.parametrize("changes_data", [False, True])
def test_a_rewrite_holds_only_if_it_ignores_a_vector(changes_data, tmp_path, start_cluster):
    lake = DeltaLake(tmp_path)
    with start_sail(tmp_path) as sail:
        sail.run_statement(
            f"""CREATE TABLE history (listener_id BIGINT, played_at BIGINT) USING delta
            LOCATION '{lake.directory}' TBLPROPERTIES ('delta.enableDeletionVectors' = 'true')"""
        )
        sail.run_statement("INSERT INTO history SELECT id % 20, id FROM range(0, 2000)")
        cluster = start_cluster(lake.build_config())
        [node] = cluster.nodes
        sail.run_statement("DELETE FROM history WHERE listener_id = 1")
        wait_for_version(node, commit_rewrite(lake, [1, 2] if changes_data else [1], changes_data))
        sail.run_statement(f"DELETE FROM history WHERE listener_id = {ERASED_KEY}")
    wait_for_version(node, lake.open_table().version())
    commit_rewrite(lake, [3] if changes_data else [-1], changes_data)
    wait_until_blocked(node, "rollback")
    assert "has copied rows" in node.get_index_status()["blocked"]["message"]
    assert node.get_rows(ERASED_KEY)["rows"] == []
    assert run_accept_rollback(cluster, "--dry-run").split() == [str(ERASED_KEY)]


SELECT_ROWS = "SELECT id % 20, id DIV 20, 0 is_liked, 0 rating FROM range(0, 2000, 1, 1)"


@pytest.fixture
def sail(tmp_path):
    with start_sail(tmp_path) as sail:
        yield sail


@pytest.fixture
def liked_lake(tmp_path, sail):
    """Only `listener_id` and `played_at` together identify a row."""
    lake = DeltaLake(tmp_path)
    sail.run_statement(
        f"""CREATE TABLE history (listener_id BIGINT, played_at BIGINT, is_liked BIGINT,
        rating BIGINT) USING delta LOCATION '{lake.directory}'
        TBLPROPERTIES ('delta.enableDeletionVectors' = 'true')"""
    )
    sail.run_statement(f"INSERT INTO history {SELECT_ROWS}")
    return lake


@pytest.mark.parametrize("columns", [["is_liked"], ["is_liked", "rating"]], ids=len)
def test_an_update_may_revert_an_earlier_one(columns, liked_lake, sail, start_cluster):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement(
        f"""MERGE INTO history t USING (SELECT 7 l, 5 p) s
        ON t.listener_id = s.l AND t.played_at = s.p
        WHEN MATCHED THEN UPDATE SET {", ".join(f"{name} = 1" for name in columns)}"""
    )
    liked_lake.open_table().update(dict.fromkeys(columns, "0"), predicate="listener_id = 7")
    assert not wait_for_hold_or_head(node, liked_lake)


def test_an_update_may_revert_equal_rows(liked_lake, sail, start_cluster):
    sail.run_statement(f"INSERT INTO history {SELECT_ROWS}")
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement("UPDATE history SET is_liked = 1 WHERE listener_id = 7")
    liked_lake.open_table().update({"is_liked": "0"})
    assert not wait_for_hold_or_head(node, liked_lake)


def test_a_compaction_holds_if_it_only_adds_rows(liked_lake, start_cluster):
    """A concurrent delete has removed its input."""
    [node] = start_cluster(liked_lake.build_config()).nodes
    table, log = liked_lake.open_table(), liked_lake.directory / "_delta_log"
    lines = (log / f"{table.version():020}.json").read_text().splitlines()
    file = next(action["add"] for action in map(json.loads, lines) if "add" in action)
    table.delete()
    wait_for_version(node, table.version())
    shutil.copy(liked_lake.directory / file["path"], liked_lake.directory / "compacted.parquet")
    action = {"add": file | {"path": "compacted.parquet", "dataChange": False}}
    (liked_lake.directory / "commit").write_text(json.dumps(action))
    (liked_lake.directory / "commit").rename(log / f"{table.version() + 1:020}.json")
    assert wait_for_hold_or_head(node, liked_lake)
    assert "has copied rows" in node.get_index_status()["blocked"]["message"]


@pytest.mark.parametrize("stated_count", [1, 2])
def test_a_merge_may_insert_as_many_rows_as_it_states(
    stated_count, liked_lake, sail, start_cluster
):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement("DELETE FROM history WHERE played_at = 5")
    wait_for_version(node, liked_lake.open_table().version())
    node.stop()
    rows = {
        "listener_id": [7, 9, 8],
        "played_at": [5, 5, 6],
        "is_liked": [0, 0, 1],
        "rating": [0] * 3,
    }
    table, condition = (
        liked_lake.open_table(),
        "t.listener_id = s.listener_id AND t.played_at = s.played_at",
    )
    merge = table.merge(pa.table(rows), condition, "s", "t")
    merge.when_matched_update_all().when_not_matched_insert_all().execute()
    # A writer that copies a deleted row does not count it as inserted.
    path = liked_lake.directory / f"_delta_log/{table.version():020}.json"
    text, metric = path.read_text(), '"num_target_rows_inserted":{}'
    assert metric.format(2) in text
    path.write_text(text.replace(metric.format(2), metric.format(stated_count)))
    node.start()
    assert wait_for_hold_or_head(node, liked_lake) == (stated_count == 1)


@mark_known_issue("an overwrite that loads deleted rows again looks like a faulty rewrite")
def test_an_overwrite_may_load_deleted_rows_again(liked_lake, sail, start_cluster):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement("DELETE FROM history WHERE played_at = 5")
    sail.run_statement(f"INSERT OVERWRITE history {SELECT_ROWS}")
    is_held = wait_for_hold_or_head(node, liked_lake)
    with expect_known_issue():
        assert not is_held


@pytest.mark.parametrize("played_at", [500, 5], ids=["new_row", "deleted_row"])
def test_an_overwrite_may_change_a_column_type(played_at, liked_lake, sail, start_cluster):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement("DELETE FROM history WHERE played_at = 5")
    wait_for_version(node, liked_lake.open_table().version())
    rows = {"listener_id": [7], "played_at": [played_at], "is_liked": [0], "rating": ["high"]}
    write_deltalake(liked_lake.directory, pa.table(rows), mode="overwrite", schema_mode="overwrite")
    assert wait_for_hold_or_head(node, liked_lake) == (played_at == 5)


def test_a_merge_may_revert_an_update_and_delete_a_row(liked_lake, sail, start_cluster):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement(
        """MERGE INTO history t USING (SELECT 7 l, 5 p) s
        ON t.listener_id = s.l AND t.played_at = s.p
        WHEN MATCHED THEN UPDATE SET is_liked = 1, rating = 5"""
    )
    wait_for_version(node, liked_lake.open_table().version())
    condition = "t.listener_id = s.l AND t.played_at = 5"
    merge = liked_lake.open_table().merge(pa.table({"l": [7, 8]}), condition, "s", "t")
    merge = merge.when_matched_delete("s.l = 8")
    merge.when_matched_update({"is_liked": "0", "rating": "0"}).execute()
    assert not wait_for_hold_or_head(node, liked_lake)


def test_a_vacuum_may_precede_the_check_of_a_rewrite(liked_lake, sail, start_cluster):
    [node] = start_cluster(liked_lake.build_config()).nodes
    sail.run_statement("DELETE FROM history WHERE played_at = 5")
    wait_for_version(node, liked_lake.open_table().version())
    node.stop()
    table = liked_lake.open_table()
    table.update({"is_liked": "1"}, predicate="listener_id = 7")
    table.update({"is_liked": "1"}, predicate="listener_id = 8")
    assert table.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)
    node.start()
    assert not wait_for_hold_or_head(node, liked_lake)

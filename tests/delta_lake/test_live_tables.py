"""Delta Lake tables that change while they are served."""

import json
import os
import shutil
import signal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import DeltaTable
from harness.answers import assert_rows_are_served
from harness.cluster import Cluster, StartCluster, wait_until_blocked
from harness.delta_lake import DeltaLake, start_sail, wait_for_version
from harness.emulator import Emulator
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import run_accept_rollback

ERASED_KEY = 7


def generate_partitioned_history(seed: int) -> pa.Table:
    rows = generate_history(seed, row_count=300)
    countries = [[None, "se", "a/b=c%20 d+é"][index % 3] for index in range(len(rows))]
    return rows.append_column("country", pa.array(countries))


def assert_held(cluster: Cluster, cause: str) -> None:
    [node] = cluster.nodes
    wait_until_blocked(node, "rollback")
    assert cause in node.get_index_status()["blocked"]["message"]
    answer = node.get_rows(ERASED_KEY)
    assert (answer["rows"], answer["stale"]) == ([], True)


@pytest.fixture
def erased_lake(tmp_path: Path) -> DeltaLake:
    """Version 1 has erased `ERASED_KEY`."""
    lake = DeltaLake(tmp_path)
    lake.write_rows(generate_history(1))
    lake.open_table().delete(f"listener_id = {ERASED_KEY}")
    return lake


@pytest.mark.parametrize("settings", [{}, {"included_columns": ["country", "ms_played"]}], ids=str)
def test_ordinary_use_is_followed_without_a_hold(
    settings: dict[str, Any], tmp_path: Path, emulator: Emulator, start_cluster: StartCluster
) -> None:
    lake = DeltaLake(tmp_path, emulator.url)
    lake.write_rows(generate_partitioned_history(1), partition_by=["country"])
    config = lake.build_config(max_included_percent=1000, **settings)
    [node] = start_cluster(config).nodes

    def assert_followed() -> None:
        lake.wait_until_served(node)
        rows = [row for row in lake.read_rows() if row["listener_id"] == 1]
        served = node.get_rows(1, columns="country,ms_played")["rows"]
        pairs = [
            sorted((str(it["country"]), it["ms_played"]) for it in side) for side in (rows, served)
        ]
        assert pairs[0] == pairs[1]

    lake.write_rows(generate_partitioned_history(2))
    lake.open_table().delete(f"listener_id = {ERASED_KEY}")
    lake.open_table().update(predicate="listener_id = 3", updates={"ms_played": "0"})
    assert_followed()
    source = generate_partitioned_history(3).slice(0, 10)
    merge = lake.open_table().merge(source, "t.played_at = s.played_at", "s", "t")
    merge.when_matched_update_all().when_not_matched_insert_all().execute()
    lake.open_table().optimize.z_order(["listener_id"])
    assert_followed()
    lake.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    rows = generate_partitioned_history(4)
    lake.write_rows(rows.append_column("note", rows["track_id"]), schema_mode="merge")
    assert_followed()


def test_deletion_vectors_are_followed_until_one_loses_a_position(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    lake = DeltaLake(tmp_path)
    with start_sail(tmp_path) as sail:
        sail.run_statement(
            f"""CREATE TABLE history (listener_id BIGINT, played_at BIGINT, track STRUCT<id: INT>)
            USING delta LOCATION '{lake.directory}' TBLPROPERTIES (
                'delta.enableDeletionVectors' = 'true', 'delta.columnMapping.mode' = 'name')"""
        )
        insert = "INSERT INTO history SELECT id % 20, id, named_struct('id', int(id)) FROM range"
        sail.run_statement(f"{insert}(0, 2000)")
        cluster = start_cluster(lake.build_config())
        [node] = cluster.nodes

        def run_and_compare(*statements: str) -> None:
            for statement in statements:
                sail.run_statement(statement)
            wait_for_version(node, lake.open_table().version())
            rows = sail.run_statement("SELECT * FROM history").to_pylist()
            assert_rows_are_served(node, "history", "listener_id", rows, range(21))

        run_and_compare("DELETE FROM history WHERE played_at % 3 = 0")
        earlier_version = lake.open_table().version()
        run_and_compare(f"DELETE FROM history WHERE listener_id = {ERASED_KEY}")
        assert len(list(lake.directory.rglob("deletion_vector_*.bin"))) >= 2

        # The commit of a RESTORE: each file gets its earlier vector back.
        commit_path = lake.directory / f"_delta_log/{earlier_version + 1:020}.json"
        actions = [json.loads(line) for line in commit_path.read_text().splitlines()]
        defaults = {"modificationTime": 0, "partitionValues": {}, "stats": '{"numRecords": 2000}'}
        undone = [{"remove": action["add"]} for action in actions if "add" in action]
        undone += [{"add": action["remove"] | defaults} for action in actions if "remove" in action]
        (tmp_path / "commit").write_text("\n".join(map(json.dumps, undone)))
        (tmp_path / "commit").rename(commit_path.with_name(f"{earlier_version + 2:020}.json"))
        assert_held(cluster, "drops a delete")
        assert run_accept_rollback(cluster, "--dry-run").split() == [str(ERASED_KEY)]
        run_accept_rollback(cluster)
        run_and_compare(
            f"{insert}(2000, 2100)",
            """MERGE INTO history USING (SELECT id FROM range(1900, 2200, 7)) ON played_at = id
            WHEN MATCHED THEN DELETE""",
        )


def test_a_restore_holds_until_it_is_accepted(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(erased_lake.build_config())
    erased_lake.write_rows(generate_history(2).filter(pc.field("listener_id") != ERASED_KEY))
    erased_lake.open_table().restore(1)
    erased_lake.wait_until_served(cluster.nodes[0])
    erased_lake.open_table().restore(0)
    assert_held(cluster, "adds a data file again")
    assert run_accept_rollback(cluster, "--dry-run").split() == [str(ERASED_KEY)]
    run_accept_rollback(cluster)
    erased_lake.wait_until_served(cluster.nodes[0])


def test_a_restore_of_a_file_from_a_cleaned_log_holds(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    first_commit = erased_lake.directory / f"_delta_log/{0:020}.json"
    [addition] = [line for line in first_commit.read_text().splitlines() if '{"add"' in line]
    erased_lake.clean_log()
    cluster = start_cluster(erased_lake.build_config())
    (erased_lake.directory / "commit").write_text(addition)
    (erased_lake.directory / "commit").rename(first_commit.with_name(f"{2:020}.json"))
    assert_held(cluster, "last modified before")


def replace_table(lake: DeltaLake, seed: int) -> None:
    """Continues the log with another table id, and rows without `ERASED_KEY`."""
    rows = generate_history(seed).filter(pc.field("listener_id") != ERASED_KEY)
    DeltaTable.create(lake.location, rows.schema, mode="overwrite")
    lake.write_rows(rows)


def repeat_action(lake: DeltaLake, version: int, action_name: str) -> None:
    """Commits the one action `action_name` of `version` again."""
    log = lake.directory / "_delta_log"
    lines = (log / f"{version:020}.json").read_text().splitlines()
    [action] = [line for line in lines if action_name in json.loads(line)]
    (lake.directory / "commit").write_text(action)
    (lake.directory / "commit").rename(log / f"{lake.open_table().version() + 1:020}.json")


def test_a_restore_of_a_table_that_was_replaced_before_the_first_index_holds(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    replace_table(erased_lake, 2)
    cluster = start_cluster(erased_lake.build_config())
    erased_lake.wait_until_served(cluster.nodes[0])
    erased_lake.open_table().restore(0)
    assert_held(cluster, "adds a data file again")


@pytest.mark.parametrize("is_indexed_earlier", [False, True])
@pytest.mark.parametrize("returns_to_first_id", [False, True])
def test_a_file_of_an_intermediate_table_id_is_not_restored(
    is_indexed_earlier: bool,
    returns_to_first_id: bool,
    erased_lake: DeltaLake,
    start_cluster: StartCluster,
) -> None:
    """No node sees the table id under which the file is added and erased."""
    cluster = start_cluster(erased_lake.build_config()) if is_indexed_earlier else None
    if cluster:
        cluster.nodes[0].pause()
    replace_table(erased_lake, 2)
    erased_lake.write_rows(generate_history(3))
    version_with_key = erased_lake.open_table().version()
    erased_lake.open_table().delete(f"listener_id = {ERASED_KEY}")
    if returns_to_first_id:
        erased_lake.open_table().delete()
        repeat_action(erased_lake, 0, "metaData")
    else:
        replace_table(erased_lake, 4)
    if cluster:
        cluster.nodes[0].process.send_signal(signal.SIGCONT)
    cluster = cluster or start_cluster(erased_lake.build_config())
    erased_lake.wait_until_served(cluster.nodes[0])
    repeat_action(erased_lake, version_with_key, "add")
    assert_held(cluster, "adds a data file again")


def test_a_log_that_reuses_versions_holds(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    """The new commit 1 keeps the erased rows, and commit 2 copies them to a new file."""
    cluster = start_cluster(erased_lake.build_config())
    [node] = cluster.nodes
    node.pause()
    (erased_lake.directory / f"_delta_log/{1:020}.json").unlink()
    erased_lake.write_rows(generate_history(2))
    erased_lake.open_table().optimize.compact()
    node.process.send_signal(signal.SIGCONT)
    assert_held(cluster, "restored or rewritten")
    run_accept_rollback(cluster)
    erased_lake.wait_until_served(node)


def test_the_follow_policy_notices_a_replaced_commit_with_the_same_time(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    """An object store reports the times of commits in seconds."""
    [node] = start_cluster(erased_lake.build_config(rollback_policy="follow")).nodes
    assert node.get_rows(1)["rows"]
    node.pause()
    commit_path = erased_lake.directory / f"_delta_log/{1:020}.json"
    time_ns = commit_path.stat().st_mtime_ns
    commit_path.unlink()
    erased_lake.open_table().delete("listener_id = 1")
    os.utime(commit_path, ns=(time_ns, time_ns))
    node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not node.get_rows(1)["rows"], "the new commit 1")
    erased_lake.wait_until_served(node)


def test_a_cleanup_holds_only_if_it_removes_an_unchecked_commit(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(erased_lake.build_config())
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    erased_lake.clean_log()
    erased_lake.open_table().delete("listener_id = 1")
    node.start()
    erased_lake.wait_until_served(node)
    node.stop(signal.SIGTERM)
    erased_lake.open_table().delete("listener_id = 2")
    erased_lake.open_table().delete("listener_id = 4")
    erased_lake.clean_log()
    node.start()
    wait_until_blocked(node, "rollback")
    assert "were not checked" in node.get_index_status()["blocked"]["message"]
    run_accept_rollback(cluster)
    erased_lake.wait_until_served(node)


def test_a_table_that_is_created_again_is_followed_unless_it_has_removed_files(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(erased_lake.build_config())
    [node] = cluster.nodes
    replace_table(erased_lake, 2)
    erased_lake.wait_until_served(node)

    log = erased_lake.directory / "_delta_log"
    [addition] = [it for it in (log / f"{0:020}.json").read_text().splitlines() if '{"add"' in it]
    shutil.rmtree(log.rename(log.with_name("_dropped")))
    erased_lake.write_rows(generate_history(3).filter(pc.field("listener_id") != ERASED_KEY))
    erased_lake.wait_until_served(node)
    (log / "commit").write_text(addition)
    (log / "commit").rename(log / f"{1:020}.json")
    assert_held(cluster, "adds a data file again")


def test_an_unknown_reader_feature_blocks_the_index(
    erased_lake: DeltaLake, start_cluster: StartCluster
) -> None:
    [node] = start_cluster(erased_lake.build_config()).nodes
    features = {"readerFeatures": ["futureFeature"], "writerFeatures": ["futureFeature"]}
    commit = erased_lake.directory / "commit"
    commit.write_text(
        json.dumps({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features})
    )
    commit.rename(erased_lake.directory / f"_delta_log/{2:020}.json")
    blocked = wait_until(lambda: node.get_index_status()["blocked"], "the blocked index")
    assert "futureFeature" in blocked["message"]
    assert node.get_rows(1)["snapshot_id"] == "1"

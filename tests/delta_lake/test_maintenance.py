"""`VACUUM` and log cleanups between two polls hold the index only if a row may have returned."""

import json
import signal

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness.delta_lake import DeltaLake, start_sail, wait_for_hold_or_head
from harness.lake import generate_history


def run_vacuum(lake):
    """The full mode also deletes replaced vectors."""
    lake.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)


def read_actions(lake, version, name):
    lines = (lake.directory / f"_delta_log/{version:020}.json").read_text().splitlines()
    return [action[name] for action in map(json.loads, lines) if name in action]


def commit_actions(lake, added, removed):
    actions = [{"remove": file} for file in removed] + [{"add": file} for file in added]
    path = lake.directory / f"_delta_log/{lake.open_table().version() + 1:020}.json"
    path.write_text("\n".join(map(json.dumps, actions)))


def start_and_stop_node(lake, start_cluster):
    [node] = start_cluster(lake.build_config()).nodes
    lake.wait_until_served(node)
    node.stop()
    return node


@pytest.mark.parametrize("restores_file", [False, True])
def test_a_vacuumed_file_has_the_age_that_its_commit_records(
    restores_file, tmp_path, start_cluster
):
    lake = DeltaLake(tmp_path)
    lake.write_rows(generate_history(1))
    erased_files = read_actions(lake, 0, "add")
    lake.open_table().delete("listener_id = 5")
    lake.write_rows(generate_history(2))
    lake.clean_log()
    node = start_and_stop_node(lake, start_cluster)
    if restores_file:
        commit_actions(lake, erased_files, [])
    lake.open_table().delete("listener_id = 3")
    lake.open_table().optimize.z_order(["listener_id"])
    run_vacuum(lake)
    node.start()
    assert wait_for_hold_or_head(node, lake) == restores_file
    if not restores_file:
        lake.wait_until_served(node)


@pytest.mark.parametrize(
    "ending", ["delete", "compaction", "cleanup", "restore", "faulty_compaction"]
)
def test_a_vacuumed_vector_is_compared_by_its_cardinality(ending, tmp_path, start_cluster):
    lake = DeltaLake(tmp_path)
    with start_sail(tmp_path) as sail:
        sail.run_statement(
            f"""CREATE TABLE history (listener_id BIGINT, played_at BIGINT) USING delta
            LOCATION '{lake.directory}' TBLPROPERTIES ('delta.enableDeletionVectors' = 'true')"""
        )
        sail.run_statement("INSERT INTO history SELECT id % 20, id FROM range(0, 200, 1, 1)")
        sail.run_statement("DELETE FROM history WHERE listener_id = 1")
        node = start_and_stop_node(lake, start_cluster)
        sail.run_statement("DELETE FROM history WHERE listener_id = 2")
        sail.run_statement("DELETE FROM history WHERE listener_id = 3")
        version = lake.open_table().version()
        if ending == "restore":
            added, removed = (read_actions(lake, it, "add") for it in (version - 1, version))
            commit_actions(lake, added, removed)
        sail.run_statement("DELETE FROM history WHERE listener_id = 4")
    if ending == "compaction":
        lake.open_table().optimize.z_order(["listener_id"])
    elif ending == "faulty_compaction":
        [file] = read_actions(lake, lake.open_table().version(), "add")
        file["dataChange"] = False
        rows = pq.read_table(lake.directory / file["path"])
        rows = rows.filter(~pc.field("listener_id").isin([1, 2, 3]))
        path = lake.directory / "compacted.parquet"
        pq.write_table(rows, path)
        added = {"path": path.name, "size": path.stat().st_size, "deletionVector": None}
        added["stats"] = json.dumps({"numRecords": len(rows)})
        commit_actions(lake, [file | added], [file])
    run_vacuum(lake)
    if ending == "cleanup":
        lake.open_table().create_checkpoint()
        for cleaned_version in range(version - 1):
            (lake.directory / f"_delta_log/{cleaned_version:020}.json").unlink()
    assert len(list(lake.directory.rglob("deletion_vector_*.bin"))) <= 1
    node.start()
    is_faulty = ending in ("restore", "faulty_compaction")
    assert wait_for_hold_or_head(node, lake) == is_faulty
    if not is_faulty:
        lake.wait_until_served(node)


def test_a_writer_may_clean_up_the_last_checked_commit(tmp_path, start_cluster):
    lake = DeltaLake(tmp_path)
    settings = {"delta.logRetentionDuration": "interval 0 seconds", "delta.checkpointInterval": "1"}
    lake.write_rows(generate_history(1), partition_by=["listener_id"], configuration=settings)
    [node] = start_cluster(lake.build_config()).nodes
    for key in range(3):
        lake.wait_until_served(node)
        node.pause()
        lake.open_table().delete(f"listener_id = {key}")
        lake.clean_log()
        node.process.send_signal(signal.SIGCONT)
    lake.wait_until_served(node)


@pytest.mark.parametrize("case", ["complete", "lost_commit", "restored_log"])
def test_the_remaining_commits_must_lead_from_the_last_checked_version(
    case, tmp_path, start_cluster
):
    lake = DeltaLake(tmp_path)
    lake.write_rows(generate_history(1))
    lake.open_table().delete("listener_id = 3")
    node = start_and_stop_node(lake, start_cluster)
    if case == "restored_log":
        (lake.directory / f"_delta_log/{1:020}.json").unlink()
        lake.open_table().delete("listener_id = 4")
    # This commit removes the only file that could show the restore.
    lake.open_table().optimize.z_order(["listener_id"])
    lake.write_rows(generate_history(2))
    lake.open_table().delete("listener_id = 5")
    lake.open_table().create_checkpoint()
    for version in range(3 if case == "lost_commit" else 2):
        (lake.directory / f"_delta_log/{version:020}.json").unlink()
    node.start()
    assert wait_for_hold_or_head(node, lake) == (case != "complete")
    if case == "complete":
        lake.wait_until_served(node)

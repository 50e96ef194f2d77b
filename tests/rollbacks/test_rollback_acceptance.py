"""What `accept-rollback` prints, and what an acceptance covers."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pytest
from harness.cluster import wait_until_blocked
from harness.lake import generate_history
from harness.processes import run_command, wait_until
from harness.rollbacks import (
    ERASED_KEY,
    erase_key,
    roll_back_table,
    run_accept_rollback,
    write_input,
)
from harness.scenario import look_up_erased_key
from harness.table_files import (
    add_field_ids,
    commit_files,
    compact_table,
    expire_old_snapshots,
    get_snapshot_id,
    write_equality_deletes,
    write_file,
    write_position_deletes,
)


def test_the_dry_run_prints_a_keys_file(tmp_path, scenario):
    keys = ['"q"', "x\ny", "", " a\\n", "e\u0301\U0001f600", "plain"]
    rows = pa.table({"listener_id": ["kept", *keys], "played_at": range(len(keys) + 1)})
    table = scenario.recreate_table(schema=rows.schema)
    table.append(rows)
    first_id = get_snapshot_id(table)
    table.delete("played_at > 0")
    scenario.start()
    roll_back_table(table, first_id)
    output = run_accept_rollback(scenario.cluster, "--dry-run")
    lines = output.splitlines()
    assert [line if line == "plain" else json.loads(line) for line in lines] == sorted(keys)
    (tmp_path / "keys.txt").write_text(output)
    run_accept_rollback(scenario.cluster)
    scenario.wait_until_served()
    arguments = "--config", scenario.cluster.config_path, "--keys-file", tmp_path / "keys.txt"
    result = run_command("verify", *arguments, "--json", check=False)
    reports = map(json.loads, result.stdout.splitlines())
    assert [report["served_row_count"] for report in reports] == [1] * len(keys), result.stderr


def test_a_dry_run_lists_the_keys_of_one_index_and_names_their_column(scenario):
    first_id = scenario.erase_by_rewrite()
    scenario.start()
    scenario.restart_with_indexes("history", by_track={"key_column": "track_id"})
    scenario.wait_until_served("by_track")
    roll_back_table(scenario.table, first_id)
    arguments = "accept-rollback", "--dry-run", "--config", scenario.cluster.config_path
    result = run_command(*arguments, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "history, by_track" in result.stderr
    result = run_command(*arguments, "history")
    assert result.stdout == f"{ERASED_KEY}\n"
    assert "values of listener_id" in result.stderr
    assert "do not delete every listed key" in result.stderr


def test_a_dry_run_omits_the_keys_that_a_rewrite_had_only_moved(scenario):
    table, first_id = scenario.table, get_snapshot_id(scenario.table)
    table.delete("listener_id = 3 or (listener_id = 5 and ms_played < 100000)")
    table.append(generate_history(2))
    compact_table(table)
    scenario.start()
    roll_back_table(table, first_id)
    assert scenario.list_restored_keys() == [3, 5]
    compact_table(table)
    assert scenario.list_restored_keys() == [3, 5]
    table.append(generate_history(3, listener_count=1))
    table.append(generate_history(4))
    assert scenario.list_restored_keys() == [3, 5]


def test_a_dry_run_compares_more_rows_than_it_counts_at_a_time(scenario):
    table, rows = scenario.table, generate_history(2, 1).drop_columns("ms_played")
    row_count = 1_600_000
    rows = rows.take([0] * row_count).append_column("ms_played", pa.array(range(row_count)))
    rows = rows.set_column(0, "listener_id", pa.repeat(40, row_count))
    commit_files(table, [write_file(table, add_field_ids(table, rows))])
    first_id = get_snapshot_id(table)
    compact_table(table, table.scan(f"listener_id != {ERASED_KEY}").to_arrow())
    scenario.start()
    roll_back_table(table, first_id)
    assert scenario.list_restored_keys() == [ERASED_KEY]


def restore_erased_rows(scenario):
    """Returns the rows of the table, and the positions of the restored ones."""
    positions, first_id = scenario.list_positions(), scenario.erase_by_rewrite()
    scenario.start()
    roll_back_table(scenario.table, first_id)
    return generate_history(1), positions


def update_rows(rows, changes_by_key):
    updated = [row | changes_by_key.get(row["listener_id"], {}) for row in rows.to_pylist()]
    return pa.Table.from_pylist(updated, rows.schema)


@pytest.mark.parametrize(
    "mode", ["merge_on_read", "copy_on_write", "equality", "delete_first", "append_first"]
)
def test_a_dry_run_follows_restored_rows_to_another_key(mode, scenario):
    table, (rows, positions) = scenario.table, restore_erased_rows(scenario)
    changes = {"listener_id": 30, "ms_played": 0}
    if not mode.endswith("_first"):
        # One commit is followed although it keeps no value.
        changes |= {"played_at": datetime(2018, 1, 1, tzinfo=UTC), "track_id": "other"}
    updated = update_rows(rows, {ERASED_KEY: changes})
    if mode == "copy_on_write":
        compact_table(table, updated)
    else:
        file = write_file(table, add_field_ids(table, updated.take([it for _, it in positions])))
        delete_file = write_position_deletes(table, positions)
        if mode == "equality":
            delete_file = write_equality_deletes(table, [{"listener_id": ERASED_KEY}])
        commits = {"delete_first": [[delete_file], [file]], "append_first": [[file], [delete_file]]}
        for files in commits.get(mode, [[delete_file, file]]):
            commit_files(table, files)
    assert scenario.list_restored_keys() == [30]


@pytest.mark.parametrize("last_key", [ERASED_KEY, 30], ids=["swap", "chain"])
def test_a_dry_run_follows_restored_rows_to_a_key_that_loses_as_many(last_key, scenario):
    rows, positions = restore_erased_rows(scenario)
    other_indexes = [it for it, key in enumerate(rows["listener_id"].to_pylist()) if key == 5]
    updated = rows.to_pylist()
    updated[positions[0][1]]["listener_id"] = 5
    updated[other_indexes[0]]["listener_id"] = last_key
    compact_table(scenario.table, pa.Table.from_pylist(updated, rows.schema))
    assert set(scenario.list_restored_keys()) == {ERASED_KEY, 5, last_key}


def test_a_dry_run_lists_no_unrelated_row_after_a_repeated_delete(scenario):
    rows, positions = restore_erased_rows(scenario)
    commit_files(scenario.table, [write_position_deletes(scenario.table, positions)])
    changes = {"played_at": datetime(2018, 1, 1, tzinfo=UTC), "track_id": "other", "ms_played": -1}
    scenario.table.append(update_rows(rows, dict.fromkeys(range(20), changes | {"listener_id": 5})))
    assert scenario.list_restored_keys() == []


@pytest.mark.parametrize("order", ["delete_first", "append_first"])
def test_a_dry_run_lists_a_key_that_an_append_has_copied(order, scenario):
    table, positions = scenario.table, scenario.list_positions()
    rows = table.scan(f"listener_id = {ERASED_KEY}").to_arrow()
    first_id = scenario.erase_by_rewrite()
    scenario.start()
    roll_back_table(table, first_id)
    if order == "append_first":
        table.append(rows)
    commit_files(table, [write_position_deletes(table, positions)])
    assert scenario.list_restored_keys() == [ERASED_KEY] * (order == "append_first")
    if order == "delete_first":
        table.append(rows)
    assert scenario.list_restored_keys() == [ERASED_KEY]


@pytest.mark.parametrize("kind", ["rewrite", "equality"])
def test_a_delete_that_is_repeated_before_the_acceptance_keeps_its_rows_hidden(kind, scenario):
    table, delete_file = scenario.table, scenario.erase_by_delete_file("position")
    node = scenario.start()
    scenario.drop_files(delete_file)
    scenario.wait_for_hold()
    updated = table.scan("listener_id = 5").to_arrow().slice(0, 1)
    updated = updated.set_column(0, updated.field(0), pa.array([6], updated.field(0).type))
    table.overwrite(updated, f"ms_played = {updated['ms_played'][0]}")
    assert scenario.list_restored_keys() == [ERASED_KEY]
    scenario.erase_by_rewrite() if kind == "rewrite" else erase_key(table)
    assert scenario.list_restored_keys() == []
    run_accept_rollback(scenario.cluster)
    snapshot_id = str(get_snapshot_id(table))
    wait_until(lambda: look_up_erased_key(node).get("snapshot_id") == snapshot_id, "the snapshot")


def test_a_dry_run_lists_a_restored_duplicate(scenario):
    table, rows = scenario.table, generate_history(1)
    table.append(rows.slice(0, 1))
    second_id, key = get_snapshot_id(table), rows["listener_id"][0].as_py()
    paths = {task.file.file_path for task in table.scan().plan_files()}
    commit_files(table, removed_paths=paths - {scenario.input_url})
    scenario.start()
    roll_back_table(table, second_id)
    other = next(row for row in rows.to_pylist() if row["listener_id"] != key)
    commit_files(table, [write_equality_deletes(table, [{"ms_played": other["ms_played"]}])])
    assert scenario.list_restored_keys() == [key]


def test_a_dry_run_lists_a_delete_that_was_dropped_without_an_indexer(scenario):
    delete_file = scenario.erase_by_delete_file()
    scenario.start()
    with scenario.stop_nodes():
        assert scenario.list_restored_keys() == []
        scenario.drop_files(delete_file)
        assert scenario.list_restored_keys() == [ERASED_KEY]
    scenario.assert_held()


def test_an_acceptance_does_not_cover_the_commits_that_it_abandons(scenario):
    table = scenario.recreate_table()
    table.append(generate_history(1, listener_count=ERASED_KEY))
    first_id = get_snapshot_id(table)
    table.append(generate_history(2, listener_count=ERASED_KEY + 1))
    second_id = erase_key(table)
    scenario.start()
    roll_back_table(table, first_id)
    assert scenario.list_restored_keys() == []
    scenario.assert_held()
    with scenario.stop_nodes():
        table.manage_snapshots().set_current_snapshot(snapshot_id=second_id).commit()
    scenario.assert_held(keys=[ERASED_KEY])


def test_an_acceptance_covers_no_later_file(tmp_path, scenario):
    table, other_url = scenario.table, write_input(tmp_path, 2)
    table.add_files([other_url])
    scenario.erase_by_rewrite()
    scenario.start()
    scenario.add_input_again()
    scenario.wait_for_hold()
    with scenario.stop_nodes():
        run_accept_rollback(scenario.cluster)
        table.add_files([write_input(tmp_path, 2)])
    wait_until_blocked(scenario.node, "rollback")
    assert scenario.node.get_index_status().get("snapshot_id") != str(get_snapshot_id(table))
    scenario.accept_hold()


def test_an_acceptance_outlasts_an_expiry(scenario):
    scenario.erase_by_rewrite()
    scenario.start()
    scenario.add_input_again()
    scenario.assert_held(keys=[ERASED_KEY])
    with scenario.stop_nodes():
        scenario.table.append(generate_history(2))
        expire_old_snapshots(scenario.table)
        scenario.configure_indexes("history", "next")
    scenario.assert_followed()
    scenario.assert_followed("next")


@pytest.mark.parametrize("rollback", ["logged", "restored_catalog"])
def test_an_acceptance_does_not_cover_a_drop_after_the_delete_was_served_again(rollback, scenario):
    delete_file = scenario.erase_by_delete_file("position")
    served_id, served_location = get_snapshot_id(scenario.table), scenario.table.metadata_location
    node = scenario.start()
    scenario.drop_files(delete_file)
    scenario.wait_for_hold()
    with scenario.stop_nodes():
        run_accept_rollback(scenario.cluster)
        if rollback == "restored_catalog":
            scenario.restore_catalog(served_location)
        else:
            roll_back_table(scenario.table, served_id)
    assert "rolled back" in scenario.wait_for_hold()
    run_accept_rollback(scenario.cluster)
    wait_until(lambda: node.is_ready() and not node.get_rows(1)["stale"], "the end of the hold")
    with scenario.stop_nodes():
        scenario.drop_files(delete_file)
    scenario.assert_held("drops a delete", keys=[ERASED_KEY])

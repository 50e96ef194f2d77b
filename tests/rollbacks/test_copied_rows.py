"""A commit that rewrites a data file holds the index exactly if it copies deleted rows of it."""

import random
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import ERASED_KEY, is_snapshot_checked, wait_for_decision
from harness.table_files import (
    add_field_ids,
    commit_files,
    expire_old_snapshots,
    write_equality_deletes,
    write_file,
    write_position_deletes,
)

CAUSE = "has copied rows"
UNKNOWN_CAUSE = "it is unknown whether"


def omit_keys(rows, *keys):
    return rows.filter(~pc.field("listener_id").isin(keys))


def build_distinct_keys():
    """Return one row for each key, whose position is that key."""
    rows = generate_history(1, row_count=20, listener_count=1)
    return rows.set_column(0, rows.field(0), pa.array(range(20), rows.field(0).type))


def write_rows(table, rows, **options):
    return write_file(table, add_field_ids(table, rows), **options)


def rewrite_input(scenario, rows, operation, lists_removals=True, **options):
    """Replace the imported file by one with `rows`. No node may run."""
    file = write_rows(scenario.table, rows, writer_options={"row_group_size": 100}, **options)
    commit_files(scenario.table, [file], [scenario.input_url], lists_removals)
    set_operation(scenario, operation)


def set_operation(scenario, operation):
    with scenario.edit_metadata() as metadata:
        metadata["snapshots"][-1]["summary"]["operation"] = operation


@pytest.mark.parametrize("kind", ["position", "equality"])
@pytest.mark.parametrize("operation", ["replace", "overwrite"])
@pytest.mark.parametrize("ignores_delete", [False, True])
def test_a_rewrite_holds_only_if_it_ignores_a_delete(kind, operation, ignores_delete, scenario):
    rows = generate_history(1)
    erased_count = len(rows) - len(omit_keys(rows, ERASED_KEY))
    if operation == "overwrite":
        # It deletes as many rows as it may restore.
        rows = rows.sort_by([("listener_id", "descending")]).slice(erased_count)
    scenario.erase_by_delete_file(kind)
    node = scenario.start()
    with scenario.stop_nodes():
        rows = rows if ignores_delete else omit_keys(rows, ERASED_KEY)
        rewrite_input(scenario, rows, operation, lists_removals=kind == "position")
    if not ignores_delete:
        return scenario.assert_followed()
    assert CAUSE in scenario.wait_for_hold()
    assert scenario.list_restored_keys() == [ERASED_KEY]
    metric = 'lakeseek_rollback_hold{cause="copied_rows",index="history"} 1'
    assert metric in node.send_get("/metrics").text
    # The hold outlasts its evidence.
    with scenario.stop_nodes():
        expire_old_snapshots(scenario.table)
    assert CAUSE in scenario.wait_for_hold()
    assert ERASED_KEY in scenario.list_restored_keys()
    scenario.accept_hold()


def test_a_delete_of_pyiceberg_holds_if_it_ignores_an_equality_delete(scenario):
    scenario.erase_by_delete_file("equality")
    scenario.start()
    scenario.table.delete("listener_id = 7")
    assert CAUSE in scenario.wait_for_hold()
    assert scenario.list_restored_keys() == [ERASED_KEY]


@pytest.mark.parametrize("operation", ["replace", "overwrite"])
@pytest.mark.parametrize("ignores_delete", [False, True])
def test_only_counts_decide_once_the_old_file_has_expired(operation, ignores_delete, scenario):
    scenario.erase_by_delete_file("position")
    scenario.start()
    with scenario.stop_nodes():
        rows = omit_keys(generate_history(1), -1 if ignores_delete else ERASED_KEY)
        rewrite_input(scenario, rows, operation)
        expire_old_snapshots(scenario.table)
    if ignores_delete and operation == "replace":
        scenario.assert_held(CAUSE, keys=[ERASED_KEY])
    else:
        scenario.assert_followed()


@pytest.mark.parametrize("removes_file", [False, True])
def test_a_compaction_holds_if_it_misses_a_copy_on_write_delete(removes_file, scenario):
    table, rows = scenario.table, generate_history(1)
    table.delete(f"listener_id = {ERASED_KEY}")
    scenario.start()
    with scenario.stop_nodes():
        paths = [task.file.file_path for task in table.scan().plan_files() if removes_file]
        commit_files(table, [write_rows(table, rows)], paths)
        set_operation(scenario, "replace")
    assert CAUSE in scenario.wait_for_hold()
    assert ERASED_KEY in scenario.list_restored_keys()


@pytest.mark.parametrize("fault", [None, "dropped", "ignored"])
def test_a_compaction_must_keep_or_apply_each_equality_delete(fault, scenario):
    """It keeps the sequence number that it has read, and has applied the delete of key 7."""
    table, removed = scenario.table, [scenario.input_url]
    commit_files(table, [write_equality_deletes(table, [{"listener_id": 7}])])
    sequence_number = table.last_sequence_number + (fault == "ignored")
    delete_file = scenario.erase_by_delete_file("equality")
    removed += [delete_file.file_path] * (fault == "dropped")
    scenario.start()
    with scenario.stop_nodes():
        file = write_rows(table, omit_keys(generate_history(1), 7))
        commit_files(table, [file], removed, sequence_number=sequence_number)
        set_operation(scenario, "replace")
    if fault:
        scenario.assert_held(CAUSE, keys=[ERASED_KEY])
    else:
        scenario.assert_followed()


@pytest.mark.parametrize("row_filter", ["true", "listener_id <= 7"])
@pytest.mark.parametrize("ignores_delete", [False, True])
def test_an_overwrite_of_several_snapshots_is_one_commit(row_filter, ignores_delete, scenario):
    scenario.erase_by_delete_file("position")
    scenario.start()
    rows = omit_keys(generate_history(1), -1 if ignores_delete else ERASED_KEY)
    if row_filter != "true":
        rows = rows.filter(pc.field("listener_id") <= 7)
    scenario.table.overwrite(rows, row_filter)
    if ignores_delete:
        scenario.assert_held(CAUSE, keys=[ERASED_KEY])
    else:
        scenario.assert_followed()


@pytest.mark.parametrize("writes", ["upsert", "separate_commits"])
def test_an_append_may_insert_deleted_rows_again(writes, scenario):
    table, rows = scenario.recreate_table(), build_distinct_keys()
    table.append(rows)
    [task] = table.scan().plan_files()
    commit_files(table, [write_position_deletes(table, [(task.file.file_path, ERASED_KEY)])])
    node = scenario.start()
    with scenario.stop_nodes():
        if writes == "upsert":
            changed = rows.to_pylist()
            changed[7]["ms_played"] += 1
            result = table.upsert(pa.Table.from_pylist(changed, rows.schema), ["listener_id"])
            assert (result.rows_updated, result.rows_inserted) == (1, 1)
        else:
            table.delete()
            table.append(rows)
    assert not wait_for_decision(node, table)


@pytest.mark.parametrize("has_delete", [False, True])
def test_a_wrong_count_holds_no_correct_compaction(has_delete, scenario):
    if has_delete:
        scenario.erase_by_delete_file("position")
    scenario.start()
    with scenario.stop_nodes():
        rows = omit_keys(generate_history(1), ERASED_KEY if has_delete else -1)
        rewrite_input(scenario, rows, "replace", record_count=len(rows) + 1)
    scenario.wait_until_served()


def test_a_correct_compaction_is_checked_without_reading_its_input(emulator, s3_scenario):
    scenario, table = s3_scenario, s3_scenario.recreate_table()
    file = write_rows(table, generate_history(1), file_stem="old")
    commit_files(table, [file])
    scenario.input_url = file.file_path
    scenario.erase_by_delete_file("position")
    scenario.start()
    with scenario.stop_nodes():
        rewrite_input(scenario, omit_keys(generate_history(1), ERASED_KEY), "replace")
        prefix = file.file_path.removeprefix("s3://")
        emulator.add_fault({"type": "hold_reply"}, method="GET", prefix=prefix)
        assert scenario.list_restored_keys() == []
        assert emulator.send_control("GET", "held")["count"] == 0
        emulator.clear_faults()
    scenario.assert_followed()


def test_a_denied_read_does_not_pass_a_rewrite(emulator, s3_scenario):
    scenario, table = s3_scenario, s3_scenario.recreate_table()
    file = write_rows(table, generate_history(1))
    commit_files(table, [file])
    scenario.erase_by_delete_file("position")
    scenario.start()
    prefix = file.file_path.removeprefix("s3://")
    emulator.add_fault({"type": "error", "status": 403}, method="GET", prefix=prefix)
    commit_files(table, [write_rows(table, omit_keys(generate_history(1), 7))], [file.file_path])
    assert "it is unknown whether" in scenario.wait_for_hold()
    emulator.clear_faults()
    wait_until(lambda: CAUSE in scenario.wait_for_hold(), "the check of the rows")


@pytest.mark.parametrize("update", ["unchanged", "upserted", "moved_again"])
def test_an_updated_row_may_equal_its_deleted_version(update, scenario):
    table, rows = scenario.table, generate_history(1)
    updated = rows.filter(pc.field("listener_id") == ERASED_KEY)
    delete_file = write_position_deletes(table, scenario.list_positions())
    if update == "upserted":
        delete_file = write_equality_deletes(table, [{"listener_id": ERASED_KEY}])
    updated_file = write_rows(table, updated)
    commit_files(table, [delete_file, updated_file])
    scenario.start()
    rows = omit_keys(rows, 7)
    added, removed = [write_rows(table, rows)], [scenario.input_url]
    if update == "moved_again":
        positions = [(updated_file.file_path, index) for index in range(len(updated))]
        added.append(write_position_deletes(table, positions))
    else:
        removed.append(updated_file.file_path)
    commit_files(table, added, removed)
    scenario.assert_followed()


@mark_known_issue("an Iceberg commit that reverts an update looks like a faulty rewrite")
def test_an_overwrite_may_revert_an_update(scenario):
    table, rows = scenario.table, generate_history(1)
    updated = rows.filter(pc.field("listener_id") == ERASED_KEY).to_pylist()
    updated = pa.Table.from_pylist([row | {"ms_played": 0} for row in updated], rows.schema)
    updated_file = write_rows(table, updated)
    commit_files(table, [write_position_deletes(table, scenario.list_positions()), updated_file])
    node = scenario.start()
    commit_files(table, [write_rows(table, rows)], [scenario.input_url, updated_file.file_path])
    is_held = wait_for_decision(node, table)
    with expect_known_issue():
        assert not is_held


def test_the_erasure_of_an_upserted_key_restores_no_similar_row(scenario):
    """The faulty commit has the files of an update that is reverted."""
    rows = pa.table({"listener_id": [ERASED_KEY, 7, 8], "played_at": [0, 1, 2]})
    table = scenario.recreate_table(schema=rows.schema)
    table.append(rows)
    [task] = table.scan().plan_files()
    upserted = write_rows(table, pa.table({"listener_id": [7], "played_at": [0]}))
    deletes = write_equality_deletes(table, [{"listener_id": ERASED_KEY}, {"listener_id": 7}])
    commit_files(table, [deletes, upserted])
    scenario.start()
    removed = [task.file.file_path, upserted.file_path]
    commit_files(table, [write_rows(table, omit_keys(rows, 7))], removed)
    scenario.assert_held(CAUSE, keys=[ERASED_KEY])


@pytest.mark.parametrize("fault", ["missing_output", "missing_input", "corrupt_input", "delete"])
@pytest.mark.parametrize("ignores_delete", [False, True])
def test_a_rewrite_holds_while_its_evidence_is_unreadable(fault, ignores_delete, scenario):
    url = scenario.input_url
    scenario.start()
    with scenario.stop_nodes():
        delete_file = scenario.erase_by_delete_file("position")
        rows = omit_keys(generate_history(1), 7, -1 if ignores_delete else ERASED_KEY)
        rewrite_input(scenario, rows, "overwrite")
        if fault == "missing_output":
            [url] = (task.file.file_path for task in scenario.table.scan().plan_files())
        path = Path((delete_file.file_path if fault == "delete" else url).removeprefix("file://"))
        content = path.read_bytes()
        path.write_bytes(bytes(len(content))) if fault == "corrupt_input" else path.unlink()

    def get_message():
        return (scenario.node.get_index_status()["blocked"] or {}).get("message", "")

    wait_until(lambda: UNKNOWN_CAUSE in get_message(), "the hold for the unreadable file")
    assert path.name in get_message()
    path.with_name("restored").write_bytes(content)
    path.with_name("restored").rename(path)
    if ignores_delete:
        wait_until(lambda: CAUSE in get_message(), "the hold for the copied rows")
    else:
        scenario.wait_until_served()


def test_a_denied_read_holds_a_rewrite_even_after_an_expiry(emulator, s3_scenario):
    scenario = s3_scenario
    scenario.erase_by_delete_file("position")
    scenario.start()
    with scenario.stop_nodes():
        rewrite_input(scenario, omit_keys(generate_history(1), 7), "overwrite")
        emulator.add_fault({"type": "error", "status": 403}, method="GET", suffix=".parquet")
    assert UNKNOWN_CAUSE in scenario.wait_for_hold()
    with scenario.stop_nodes():
        emulator.clear_faults()
        expire_old_snapshots(scenario.table)
    assert ERASED_KEY in scenario.list_restored_keys()
    scenario.assert_held(UNKNOWN_CAUSE)


def test_a_missing_file_holds_a_rewrite_even_after_an_expiry(scenario):
    scenario.erase_by_delete_file("position")
    scenario.start()
    with scenario.stop_nodes():
        rewrite_input(scenario, omit_keys(generate_history(1), 7), "overwrite")
        path = Path(scenario.input_url.removeprefix("file://"))
        path.unlink()
    assert UNKNOWN_CAUSE in scenario.wait_for_hold()
    with scenario.stop_nodes():
        path.touch()  # The expiry deletes it.
        expire_old_snapshots(scenario.table)
        assert ERASED_KEY in scenario.list_restored_keys()
    scenario.assert_held(UNKNOWN_CAUSE)


def test_the_erasure_of_a_moved_row_restores_no_earlier_version(scenario):
    table = scenario.recreate_table()
    rows = build_distinct_keys()
    table.append(rows)
    scenario.start()
    [moved] = rows.filter(pc.field("listener_id") == ERASED_KEY).to_pylist()
    new_rows = [moved | {"listener_id": 7}, *generate_history(2, 1, 1).to_pylist()]
    new_file = write_rows(table, pa.Table.from_pylist(new_rows, rows.schema))
    commit_files(table, [write_equality_deletes(table, [{"listener_id": ERASED_KEY}]), new_file])
    scenario.wait_until_served()
    table.delete("listener_id = 7")
    scenario.assert_held(CAUSE, keys=[ERASED_KEY])


@pytest.mark.parametrize("shared_value", ["time", "null"])
@pytest.mark.parametrize("is_appended", [False, True])
def test_a_value_shared_with_a_removed_row_excuses_no_copy(shared_value, is_appended, scenario):
    rows = generate_history(1, row_count=200, listener_count=ERASED_KEY)
    first, second, *others = (
        row | {"track_id": f"track-{index}"} for index, row in enumerate(rows.to_pylist())
    )
    shared = {"played_at": first["played_at"]} if shared_value == "time" else {"track_id": None}
    erased, removed = (
        first | shared | {"listener_id": ERASED_KEY},
        second | shared | {"listener_id": 7},
    )
    table = scenario.recreate_table()
    kept = others[0] | {"listener_id": 7} if is_appended else removed
    table.append(pa.Table.from_pylist([erased, kept, *others[1:]], rows.schema))
    scenario.erase_by_delete_file("equality")
    if is_appended:
        table.append(pa.Table.from_pylist([removed], rows.schema))
    scenario.start()
    table.delete("listener_id = 7")
    scenario.assert_held(CAUSE, keys=[ERASED_KEY])


@pytest.mark.parametrize("ignores_delete", [False, True])
def test_the_search_holds_only_a_part_of_a_large_row_group(ignores_delete, scenario):
    """The deleted rows are in the middle of a row group of 200 MB."""
    row_count, rng = 20_000, random.Random(1)
    keys = [ERASED_KEY if index // 10 == 1_111 else 10 + index // 10 for index in range(row_count)]
    payloads = [rng.randbytes(10_000) for _ in keys]
    rows = pa.table({"listener_id": keys, "played_at": range(row_count), "payload": payloads})
    table = scenario.recreate_table(schema=rows.schema)
    options = {"writer_options": {"write_batch_size": 50, "compression": "none"}}
    old_file = write_rows(table, rows, **options)
    commit_files(table, [old_file])
    commit_files(
        table,
        [write_position_deletes(table, [(old_file.file_path, 11_110 + it) for it in range(10)])],
    )
    node = scenario.start({"limits": {"max_memory": "256MiB"}})
    rows = omit_keys(rows, 10, -1 if ignores_delete else ERASED_KEY)
    commit_files(table, [write_rows(table, rows, **options)], [old_file.file_path])
    if ignores_delete:
        assert CAUSE in scenario.wait_for_hold()
    else:
        wait_until(lambda: is_snapshot_checked(scenario.store, table), "the ledger's check")
    assert node.read_peak_memory_mib() < 256

"""Histories as ClickHouse, Paimon and Sail write them: parent ids are -1, missing or dangling."""

import pyarrow.compute as pc
import pytest
from harness.lake import generate_history
from harness.rollbacks import ERASED_KEY, delete_old_metadata_files, roll_back_table
from harness.table_files import (
    add_field_ids,
    commit_files,
    commit_snapshot,
    expire_old_snapshots,
    get_snapshot_id,
    read_object,
    write_file,
    write_manifests,
    write_object,
)
from pyiceberg.manifest import ManifestEntry, ManifestEntryStatus


def write_data_file(table, rows):
    return write_file(table, add_field_ids(table, rows))


def remove_list_parents(table):
    """Rename the header field from which a cleared parent id can be recovered."""
    for snapshot in table.snapshots():
        content = read_object(table, snapshot.manifest_list)
        content = content.replace(b"parent-snapshot-id", b"unused-header-name")
        write_object(table, snapshot.manifest_list, content)


def remove_parents_and_logs(scenario):
    remove_list_parents(scenario.table)
    with scenario.edit_metadata() as metadata:
        metadata["snapshot-log"], metadata["metadata-log"] = [], []
        for snapshot in metadata["snapshots"]:
            snapshot.pop("parent-snapshot-id", None)


@pytest.mark.parametrize("format_version", [1, 2])
def test_a_first_snapshot_with_the_parent_id_minus_one_is_followed(format_version, scenario):
    table = scenario.recreate_table(properties={"format-version": str(format_version)})
    scenario.start()
    with scenario.stop_nodes():
        table.append(generate_history(1))
        with scenario.edit_metadata() as metadata:
            metadata["snapshots"][0]["parent-snapshot-id"] = -1
    scenario.assert_followed()


def test_a_metadata_file_in_its_own_log_hides_no_earlier_file(scenario):
    table = scenario.table
    scenario.start()
    with scenario.stop_nodes():
        for seed in (2, 3, 4):
            table.append(generate_history(seed))
        expire_old_snapshots(table)
        with scenario.edit_metadata() as metadata:
            path = table.metadata_location.removeprefix("file://")
            entry = {"metadata-file": path, "timestamp-ms": metadata["last-updated-ms"]}
            metadata["metadata-log"].append(entry)
    scenario.assert_followed()


def test_commits_without_parent_ids_are_each_checked(scenario):
    table = scenario.table
    remove_parents_and_logs(scenario)
    scenario.start()
    with scenario.stop_nodes():
        table.append(generate_history(2))
        table.delete("listener_id = 7")
        table.append(generate_history(3))
        remove_parents_and_logs(scenario)
    scenario.assert_followed()
    with scenario.stop_nodes():
        scenario.erase_by_rewrite()
        remove_parents_and_logs(scenario)
    scenario.assert_followed()
    with scenario.stop_nodes():
        scenario.add_input_again()
        table.overwrite(table.scan().to_arrow())
        remove_parents_and_logs(scenario)
    scenario.assert_held("adds a data file again")


@pytest.mark.parametrize("lists_removals", [True, False])
def test_a_compaction_after_a_rollback_holds_without_parent_ids(lists_removals, scenario):
    table = scenario.table
    scenario.start()
    first_id = scenario.erase_by_rewrite()
    scenario.wait_until_served()
    with scenario.stop_nodes():
        roll_back_table(table, first_id)
        [task] = table.scan().plan_files()
        output = write_data_file(table, table.scan().to_arrow())
        commit_files(table, [output], [task.file.file_path], lists_removals)
        remove_parents_and_logs(scenario)
    scenario.assert_held("was rolled back" if lists_removals else "names no parent", [ERASED_KEY])


def test_a_replacement_without_a_parent_id_is_followed(scenario):
    """Sail's CREATE OR REPLACE TABLE keeps the table's UUID and its earlier snapshots."""
    table = scenario.table
    scenario.start()
    with scenario.stop_nodes():
        with scenario.edit_metadata() as metadata:
            metadata["refs"] = {}
            del metadata["current-snapshot-id"]
        table.append(generate_history(2))
        remove_list_parents(table)
        delete_old_metadata_files(table)
    scenario.assert_followed()


def rewrite_history(scenario, rows_by_snapshot):
    """Replace the table as ClickHouse's OPTIMIZE does.

    The new one has another UUID. Its snapshots keep the ids, parent ids and timestamps of the
    appends, but have new files, all of which are older than its first manifest list.
    """
    table = scenario.recreate_table()
    files = [write_data_file(table, rows) for _, rows in rows_by_snapshot]
    manifests = []
    for number, ((original, _), file) in enumerate(zip(rows_by_snapshot, files, strict=True), 1):
        snapshot_id = original.snapshot_id
        entry = ManifestEntry.from_args(
            status=ManifestEntryStatus.ADDED, snapshot_id=snapshot_id, data_file=file
        )
        manifests += write_manifests(table, snapshot_id, [entry])
        path = f"{table.location()}/metadata/rewritten-{number}.avro"
        snapshot = original.model_copy(update={"sequence_number": number, "manifest_list": path})
        commit_snapshot(table, snapshot, manifests)
        manifests = list(table.current_snapshot().manifests(table.io))
    remove_list_parents(table)
    delete_old_metadata_files(table)
    with scenario.edit_metadata() as metadata:
        metadata["snapshot-log"], metadata["metadata-log"] = [], []
        for snapshot in metadata["snapshots"]:
            time = {"timestamp-ms": snapshot["timestamp-ms"]}
            snapshot.setdefault("parent-snapshot-id", -1)
            metadata["snapshot-log"].append({"snapshot-id": snapshot["snapshot-id"]} | time)
            metadata["metadata-log"].append({"metadata-file": table.metadata_location} | time)


@pytest.mark.parametrize("append_count", [1, 3])
def test_a_rewritten_history_that_reuses_snapshot_ids_is_served_exactly(append_count, scenario):
    """With one append, the served snapshot and the new head differ only in the table's UUID."""
    table, rows = scenario.table, generate_history(1)
    node = scenario.start()
    rows_by_snapshot = [
        (table.current_snapshot(), rows.filter(pc.field("listener_id") != ERASED_KEY))
    ]
    with scenario.stop_nodes():
        scenario.erase_by_rewrite()
        erasing_id = get_snapshot_id(table)
        for seed in range(2, append_count + 1):
            rows = generate_history(seed, listener_count=ERASED_KEY)
            table.append(rows)
            rows_by_snapshot.append((table.current_snapshot(), rows))
        rewrite_history(scenario, rows_by_snapshot)
    scenario.cluster.wait_until_ready()
    assert node.get_rows(ERASED_KEY)["rows"] == []
    scenario.assert_followed()
    response = node.send_get("/v1/indexes/history/rows", key=ERASED_KEY, min_snapshot_id=erasing_id)
    assert response.status_code == 400 or response.json()["rows"] == []
    # The files of the replaced table remain known.
    scenario.table.add_files([scenario.input_url])
    scenario.assert_held("adds a data file again")


@pytest.mark.parametrize("operation", ["replace", "overwrite"])
def test_a_rewrite_without_counts_or_records_hides_no_rollback(operation, scenario):
    table, rows = scenario.recreate_table(), generate_history(1)
    erased_rows = rows.filter(pc.field("listener_id") == ERASED_KEY)
    table.append(erased_rows)
    [task] = table.scan().plan_files()
    table.append(rows.filter(pc.field("listener_id") != ERASED_KEY))
    scenario.start()
    first_id = get_snapshot_id(table)
    scenario.drop_files(task.file)
    scenario.wait_until_served()
    with scenario.stop_nodes():
        roll_back_table(table, first_id)
        commit_files(table, [write_data_file(table, erased_rows)], [task.file.file_path], False)
        remove_parents_and_logs(scenario)
        with scenario.edit_metadata() as metadata:
            metadata["snapshots"][-1]["summary"] = {"operation": operation}
    assert "does not record which files it removes" in scenario.wait_for_hold()

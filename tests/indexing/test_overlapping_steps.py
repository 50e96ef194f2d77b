"""Scans do not wait for the end of the preceding step."""

from harness.lake import assert_table_is_served, generate_history
from harness.processes import wait_until
from harness.table_files import add_field_ids, commit_files, write_file


def test_later_commits_are_scanned_while_a_step_waits_for_its_last_file(
    lake, history_table, emulator, start_cluster
):
    cluster = start_cluster(lake.build_config())
    [node], table = cluster.nodes, history_table
    slow_file, later_file = (
        write_file(table, add_field_ids(table, generate_history(seed))) for seed in (2, 3)
    )

    def has_scanned_files(file_count):
        return f"\nlakeseek_indexed_files_total {file_count}\n" in node.send_get("/metrics").text

    emulator.add_fault({"type": "hold_reply"}, suffix=slow_file.file_path[-50:])
    commit_files(table, [slow_file])
    wait_until(lambda: emulator.send_control("GET", "held")["count"], "the scan")
    assert has_scanned_files(1)
    commit_files(table, [later_file])
    wait_until(lambda: has_scanned_files(2), "the scan of the later file")
    # A second scan of it would never end.
    emulator.clear_faults()
    emulator.add_fault({"type": "hold_reply"}, suffix=later_file.file_path[-50:])
    emulator.send_control("DELETE", "held")
    cluster.wait_for_snapshot(table)
    emulator.clear_faults()
    assert_table_is_served([node], table)

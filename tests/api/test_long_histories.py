"""Histories that the index stores as runs give exact answers, and read only what they need."""

from typing import Any

import pytest
from harness.cluster import Node, StartCluster
from harness.lake import Lake
from harness.long_histories import (
    GROUP_ROW_COUNT,
    SUMMARY_PATH,
    append_long_histories,
    assert_history_is_served,
)
from harness.processes import run_command, wait_until
from harness.table_files import commit_files, compact_table, write_position_deletes
from history.upgrade import FORMAT_LEVEL, get_format_level


def count_read_bytes(answer: Any) -> int:
    return sum(read["length"] for read in answer["explain"]["reads"] if read["used"])


def count_entries(node: Node) -> int:
    return int(node.get_rows(0, limit=1, explain="true")["explain"]["entry_count"])


@pytest.mark.parametrize(("row_groups_per_range", "entry_count"), [(1, 151), (3, 53)])
def test_runs_serve_pages_windows_and_summaries_through_deletes(
    row_groups_per_range: int, entry_count: int, local_lake: Lake, start_cluster: StartCluster
) -> None:
    table = local_lake.create_table()
    config = local_lake.build_config(sum_columns=["ms_played"])
    cluster = start_cluster(config | {"row_groups_per_range": row_groups_per_range}, node_count=4)
    node = cluster.nodes[0]
    wait_until(
        lambda: {*map(get_format_level, cluster.nodes)} == {FORMAT_LEVEL}, "the format level"
    )
    _, histories = append_long_histories(table)
    cluster.wait_for_snapshot(table)
    # One of the nodes probes a replica.
    for other in cluster.nodes:
        assert count_entries(other) == entry_count
        assert (
            other.get_rows(0, limit=30)["next_cursor"] == node.get_rows(0, limit=30)["next_cursor"]
        )
    for key, history in enumerate(histories):
        assert_history_is_served(node, key, history)
        assert count_read_bytes(node.get_json(SUMMARY_PATH, key=key, explain="true")) == 0
    one_group, full_page, longer_page = (
        count_read_bytes(node.get_rows(0, limit=limit, explain="true"))
        for limit in (1, GROUP_ROW_COUNT, GROUP_ROW_COUNT + 1)
    )
    assert full_page == one_group
    assert round(longer_page / one_group) == 1 + row_groups_per_range

    first_page = node.get_rows(0, limit=1_000)
    compact_table(table)
    cluster.wait_for_snapshot(table)
    second_page = node.get_rows(0, limit=5, cursor=first_page["next_cursor"])
    assert [row["ms_played"] for row in second_page["rows"]] == list(range(1_000, 1_005))

    table.delete()
    path, histories = append_long_histories(table)
    deleted = {*range(25), 100, *range(410, 900), *range(6_000, 6_020)}
    commit_files(table, [write_position_deletes(table, [(path, row) for row in deleted])])
    cluster.wait_for_snapshot(table)
    for key, history in enumerate(histories):
        assert_history_is_served(node, key, [row for row in history if row[0] not in deleted])
    run_command("verify", "--config", cluster.config_path)

"""Histories that the index stores as runs give exact answers, and read only what they need."""

from typing import Any

import numpy as np
import pyarrow as pa
import pytest
from harness.answers import list_paged_values
from harness.cluster import Node, StartCluster
from harness.lake import HISTORY_SCHEMA, Lake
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


def test_a_page_with_a_filter_reads_rounds_until_it_is_full(
    local_lake: Lake, start_cluster: StartCluster
) -> None:
    table = local_lake.create_table(properties={"write.parquet.row-group-limit": 1_000})
    row_count, random = 60_000, np.random.default_rng(0)
    # Adjacent row groups overlap, some rows tie, and the last ones have no time.
    hours = np.arange(row_count) // 3 + random.integers(0, 500, row_count)
    is_null = np.arange(row_count) >= row_count - 1_500
    columns = [
        np.zeros(row_count, np.int64),
        pa.array(hours * 3_600_000_000, HISTORY_SCHEMA.types[1], mask=is_null),
        random.choice(["common", "rare"], row_count, p=[0.999, 0.001]),
        np.arange(row_count, dtype=np.int32),
    ]
    table.append(pa.table(columns, schema=HISTORY_SCHEMA))
    [node] = start_cluster(local_lake.build_config()).nodes
    for order, sign in [("asc", 1), ("desc", -1)]:
        ranks = np.where(is_null, row_count, sign * hours)
        for condition, limit, is_match in [
            ("track_id = 'rare'", 7, np.asarray(columns[2]) == "rare"),
            ("ms_played BETWEEN 30000 AND 30020", 20, abs(np.arange(row_count) - 30_010) <= 10),
            ("track_id = 'absent'", 1, np.zeros(row_count, bool)),
        ]:
            options = {"filter": condition, "limit": limit, "order": order}
            actual = list_paged_values(node, 0, "ms_played", **options)
            assert sorted(actual) == list(np.flatnonzero(is_match))
            assert list(ranks[actual]) == sorted(ranks[actual])
        common, absent = (
            node.get_rows(0, filter=f"track_id = '{track}'", limit=5, order=order, explain="true")
            for track in ("common", "absent")
        )
        assert common["next_cursor"]
        assert count_read_bytes(common) < count_read_bytes(absent) / 5

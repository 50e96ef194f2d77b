"""An upgraded node serves no entry that release 0.2.0 left wrong, and its leader corrects them."""

import signal

import pyarrow as pa
import pytest
from harness.cluster import Cluster, Node
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.misleading_tables import (
    BUCKETED_KEYS,
    TABLE_CASES,
    TAGGED_ROWS,
    assert_first_answer_is_exact,
    build_keyed_config,
    count_bucketed_rows,
    create_wrong_bucket,
    import_rows,
    read_case_values,
    repair_first_shard,
    start_table_case,
    wait_for_table,
)
from harness.processes import wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    read_object,
    write_equality_deletes,
    write_file,
    write_object,
    write_position_deletes,
)
from history.previous_release import RELEASE_BINARIES

PREVIOUS_BINARY = RELEASE_BINARIES["0.2.0"]

pytestmark = [
    pytest.mark.other_build,
    pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason=f"{PREVIOUS_BINARY} is not built"),
]


def add_previous_node(cluster: Cluster) -> Node:
    directory = cluster.directory / f"node-{len(cluster.nodes)}"
    arguments = ["serve", "--config", cluster.config_path, "--data-dir", directory]
    cluster.nodes.append(Node(arguments, directory.with_suffix(".log"), program=[PREVIOUS_BINARY]))
    cluster.wait_until_ready()
    return cluster.nodes[-1]


def test_wrong_entries_are_refused_and_then_corrected(local_lake, start_cluster):
    steps = [start_table_case(local_lake, name) for name in TABLE_CASES]
    intact = local_lake.create_table(schema=TAGGED_ROWS.schema)
    import_rows(intact, pa.table({"id": [0, 2]}))
    [archived] = intact.scan().plan_files()
    import_rows(intact, TAGGED_ROWS)
    commit_files(intact, [write_equality_deletes(intact, [{"id": 0}])])
    intact.update_schema().rename_column("tag", "label").commit()
    cluster = start_cluster(build_keyed_config(local_lake, "history", *TABLE_CASES), node_count=0)
    leader = add_previous_node(cluster)
    for table in [table for case_steps in steps for table in case_steps]:
        wait_for_table(leader, table)
    for name, case in TABLE_CASES.items():
        assert read_case_values(leader, name) not in (None, case.expected_values), name

    intact.io.delete(archived.file.file_path)
    node = cluster.add_node()
    for name in TABLE_CASES:

        def is_refused(name=name):
            response = node.send_get(f"/v1/indexes/{name}/rows", key=1)
            assert response.status_code == 503, name
            return "an earlier release may have" in response.text

        wait_until(is_refused, f"the findings of {name}")
    # These are outside the bounds of every suspect file.
    for name, key in [
        ("history", 1),
        ("lone_key", 9),
        ("inverted_delete", 9),
        ("renamed_value", 2),
    ]:
        path = f"/v1/indexes/{name}/rows"
        wait_until(lambda path=path, key=key: node.send_get(path, key=key), f"an answer of {name}")

    leader.stop(signal.SIGTERM)
    for name in TABLE_CASES:
        assert_first_answer_is_exact(node, name)
    assert node.get_rows(1)["row_count"] == 1
    assert "building the index" not in node.read_log()


def test_rows_that_a_repair_dropped_are_refused_and_then_restored(local_lake, start_cluster):
    table, file = create_wrong_bucket(local_lake)
    table.append(pa.table({"id": BUCKETED_KEYS}))
    commit_files(table, [file])
    cluster = start_cluster(build_keyed_config(local_lake, "history"), node_count=0)
    leader = add_previous_node(cluster)
    row_counts = repair_first_shard(local_lake, cluster)
    assert set(row_counts) == {1, 2}

    node = cluster.add_node()
    path = "/v1/indexes/history/rows"
    wait_until(lambda: node.send_get(path, key=row_counts.index(2)), "an answer of another shard")
    assert "an earlier release may have" in node.send_get(path, key=row_counts.index(1)).text
    leader.stop(signal.SIGTERM)
    assert set(wait_until(lambda: count_bucketed_rows(node), "the audit")) == {2}


@mark_known_issue("lookups wait only 1 s for the inspection of an earlier leader's new version")
def test_error_of_an_earlier_leader_is_refused_during_a_slow_inspection(
    lake, emulator, start_cluster
):
    steps = start_table_case(lake, "renamed_key")
    cluster = start_cluster(build_keyed_config(lake, "renamed_key"), node_count=0)
    add_previous_node(cluster)
    node = cluster.add_node()
    cluster.wait_until_ready()
    emulator.add_fault({"type": "error", "status": 503}, suffix=".parquet")
    wait_for_table(node, next(steps))
    values = read_case_values(node, "renamed_key")
    with expect_known_issue():
        assert values is None


@mark_known_issue("release 0.2.0 recorded no fingerprint of the files that it indexed")
def test_change_of_a_file_that_an_earlier_release_indexed_is_noticed(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    file, other = (write_file(table, add_field_ids(table, TAGGED_ROWS[key:])) for key in (1, 2))
    commit_files(table, [file])
    cluster = start_cluster(build_keyed_config(local_lake, "history"), node_count=0)
    add_previous_node(cluster).stop(signal.SIGTERM)
    write_object(table, file.file_path, read_object(table, other.file_path))
    commit_files(table, [write_position_deletes(table, [(file.file_path, 0)])])
    wait_for_table(node := cluster.add_node(), table)
    response = node.send_get("/v1/indexes/history/summary", key=1)
    with expect_known_issue():
        assert not response.ok or response.json()["row_count"] == 0

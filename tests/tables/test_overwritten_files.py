"""A data file that was overwritten before an index first read it, or before a job copies it."""

import os
import shutil
import signal
import time
from pathlib import Path

import pyarrow as pa
import pytest
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.misleading_tables import TAGGED_ROWS, build_keyed_config
from harness.processes import BINARY, run_command, wait_until
from harness.table_files import (
    add_field_ids,
    commit_files,
    expire_old_snapshots,
    read_object,
    write_file,
    write_object,
)
from harness.wrong_statistics import encode_long
from history.previous_release import PREVIOUS_BINARY, needs_previous_release


def write_keys(table, keys):
    return write_file(table, add_field_ids(table, pa.table({"id": keys, "tag": ["a", "b"]})))


def set_time(url, offset_seconds):
    os.utime(url.removeprefix("file://"), (time.time() + offset_seconds,) * 2)


def set_later_time(file):
    set_time(file.file_path, 60)


def commit_overwritten_file(table, is_expired=False):
    """Return the path and the committed bytes of a file whose keys 1 and 2 are now 2 and 3."""
    file, other = write_keys(table, [1, 2]), write_keys(table, [2, 3])
    commit_files(table, [file])
    manifest = table.current_snapshot().manifests(table.io)[-1]
    commit_files(table, [write_keys(table, [8, 9])])
    content = read_object(table, file.file_path)
    write_object(table, file.file_path, read_object(table, other.file_path))
    set_later_time(file)
    if is_expired:
        expire_old_snapshots(table)
        set_time(manifest.manifest_path, -120)
        set_time(file.file_path, -60)
    return file.file_path, content


def copy_rows(command, cluster):
    """Run `optimize` on the table `history`, or append that table to the table `copy`."""
    arguments = ["optimize", "history", "--rewrite-all"]
    if command == "write":
        arguments = ["write", "copy", "--from-table", "ravel.history"]
        index = cluster.config["indexes"][0]
        added = index | {"name": "copy", "table": "ravel.copy"}
        cluster.write_config(cluster.config | {"indexes": [index, added]})
    return run_command(*arguments, "--config", cluster.config_path, check=False)


def list_rows(table):
    return sorted((row["id"], row["tag"]) for row in table.refresh().scan().to_arrow().to_pylist())


def get_tags(node, key, index="history"):
    """Return the error's text if the lookup is refused."""
    response = node.send_get(f"/v1/indexes/{index}/rows", key=key)
    return [row["tag"] for row in response.json()["rows"]] if response.ok else response.text


@pytest.mark.parametrize("is_expired", [False, True])
def test_a_later_file_that_contradicts_its_bounds_is_refused(is_expired, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, content = commit_overwritten_file(table, is_expired)
    [node] = start_cluster(build_keyed_config(local_lake, "history")).nodes
    assert all("changed since its commit" in get_tags(node, key) for key in (1, 2, 3))

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, 1) == ["a"], "the retry")
    assert [get_tags(node, key) for key in (2, 3)] == [["b"], []]


@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("sign", ["wrong_bounds", "later_time"])
def test_one_sign_of_an_overwrite_refuses_nothing(sign, is_expired, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    file = write_keys(table, [1, 2])
    if sign == "wrong_bounds":
        file.upper_bounds[1] = encode_long(1)
    else:
        set_later_time(file)
    commit_files(table, [file])
    if is_expired:
        commit_files(table)
        expire_old_snapshots(table)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node] = cluster.nodes
    assert get_tags(node, 2) == ["b"]

    node.stop()
    target = local_lake.create_table("copy", TAGGED_ROWS.schema)
    for command, output in [("write", target), ("optimize", table)]:
        result = copy_rows(command, cluster)
        assert result.returncode == 0, result.stderr
        assert list_rows(output) == [(1, "a"), (2, "b")]
    assert [task.file.file_path for task in table.scan().plan_files()] != [file.file_path]


def test_an_added_index_refuses_a_file_that_differs_from_another_index(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    file, swapped = write_keys(table, [1, 2]), write_keys(table, [2, 1])
    commit_files(table, [file])
    config = build_keyed_config(local_lake, "history")
    cluster = start_cluster(config)
    [node], content = cluster.nodes, read_object(table, file.file_path)
    node.stop()
    write_object(table, file.file_path, read_object(table, swapped.file_path))
    [index] = config["indexes"]
    cluster.write_config(config | {"indexes": [index | {"name": "added"}, index]})
    node.start()
    cluster.wait_for_snapshot(table, "added")
    cluster.wait_until_ready()
    assert "changed since it was indexed" in get_tags(node, 1, "added")

    write_object(table, file.file_path, content)
    wait_until(lambda: get_tags(node, 1, "added") == ["a"], "the retry")


@pytest.mark.parametrize("command", ["optimize", "write"])
@pytest.mark.parametrize("evidence", ["commit", "manifest", "fingerprint", "other_index"])
def test_no_job_copies_an_overwritten_file(evidence, command, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    target = local_lake.create_table("copy", TAGGED_ROWS.schema)
    config = build_keyed_config(local_lake, "history")
    if evidence == "fingerprint":
        file, swapped = write_keys(table, [1, 2]), write_keys(table, [2, 1])
        commit_files(table, [file, write_keys(table, [8, 9])])
        cluster = start_cluster(config)
        cluster.nodes[0].stop()
        path, content = file.file_path, read_object(table, file.file_path)
        write_object(table, path, read_object(table, swapped.file_path))
    else:
        path, content = commit_overwritten_file(table, is_expired=evidence == "manifest")
        cluster = start_cluster(config, node_count=int(evidence == "other_index"))
    if evidence == "other_index":
        # The job's own key is within its bounds.
        cluster.nodes[0].stop()
        cluster.write_config(config | {"indexes": [config["indexes"][0] | {"key_column": "tag"}]})
    result = copy_rows(command, cluster)
    assert result.returncode == 1 and "has changed since" in result.stderr, result.stderr
    assert path in result.stderr

    write_object(table, path, content)
    result = copy_rows(command, cluster)
    assert result.returncode == 0, result.stderr
    expected_rows = [(1, "a"), (2, "b"), (8, "a"), (9, "b")]
    assert list_rows(target if command == "write" else table) == expected_rows


@pytest.mark.parametrize("event", ["manifest_rewrite", "wrong_bounds"])
def test_a_refusal_outlasts_its_evidence(event, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, content = commit_overwritten_file(table, is_expired=True)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node] = cluster.nodes
    file = write_keys(table, [20, 21])
    if event == "wrong_bounds":
        file.upper_bounds[1] = encode_long(20)
    else:
        for manifest in table.current_snapshot().manifests(table.io):
            set_time(manifest.manifest_path, -30)
    commit_files(table, [file])
    cluster.wait_for_snapshot(table)
    # A new leader retries the file in its first step.
    node.stop()
    commit_files(table, [write_keys(table, [30, 31])])
    node.start()
    cluster.wait_for_snapshot(table)
    assert "changed since its commit" in get_tags(node, 3)
    assert "changed since its commit" in copy_rows("optimize", cluster).stderr

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, 1) == ["a"], "the retry")


def start_upgraded_cluster(local_lake, start_cluster, table, change_files=lambda: None):
    """Release 0.4.0 indexes `table`, and `change_files` runs before the upgrade."""
    cluster = start_cluster(build_keyed_config(local_lake, "history"), node_count=0)
    node = cluster.add_node(program=[PREVIOUS_BINARY])
    cluster.wait_until_ready()
    assert get_tags(node, 3) == ["b"]
    node.stop(signal.SIGTERM)
    change_files()
    node.program = [BINARY]
    node.start()
    commit_files(table, [write_keys(table, [10, 11])])
    cluster.wait_for_snapshot(table)
    return cluster


@needs_previous_release
def test_an_overwrite_that_the_previous_release_indexed_is_refused(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, content = commit_overwritten_file(table)
    [node] = start_upgraded_cluster(local_lake, start_cluster, table).nodes
    assert "changed since its commit" in get_tags(node, 3)

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, 1) == ["a"], "the retry")
    assert get_tags(node, 3) == []


@needs_previous_release
def test_an_upgrade_indexes_no_file_with_one_sign_again(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    copied, narrow = write_keys(table, [2, 3]), write_keys(table, [20, 21])
    narrow.upper_bounds[1] = encode_long(20)
    commit_files(table, [copied, narrow])
    cluster = start_upgraded_cluster(
        local_lake, start_cluster, table, lambda: set_later_time(copied)
    )
    [node] = cluster.nodes
    assert [get_tags(node, key) for key in (3, 21)] == [["b"], ["b"]]
    assert "lakeseek_indexed_files_total 1\n" in node.send_get("/metrics").text


@mark_known_issue("no retained file has the time of the commit")
def test_an_overwrite_before_a_rewrite_of_its_manifest_is_refused(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    commit_overwritten_file(table, is_expired=True)
    for manifest in table.current_snapshot().manifests(table.io):
        set_time(manifest.manifest_path, -30)
    [node] = start_cluster(build_keyed_config(local_lake, "history")).nodes
    with expect_known_issue():
        assert "changed since its commit" in get_tags(node, 3)


def test_an_overwrite_after_a_file_with_wrong_bounds_is_refused(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    file = write_keys(table, [20, 21])
    file.upper_bounds[1] = encode_long(20)
    commit_files(table, [file])
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node] = cluster.nodes
    node.stop()
    commit_overwritten_file(table)
    node.start()
    cluster.wait_for_snapshot(table)
    assert "changed since its commit" in get_tags(node, 3)


def wait_for_generations(node, generation_count):
    """A lookup can be answered before the leader logs its version."""
    text = "first version of a generation"
    wait_until(lambda: node.read_log().count(text) == generation_count, "the build")


def start_with_refusal_as_only_evidence(local_lake, start_cluster):
    """Return a cluster with a stopped node, its table, and the refused file's path and bytes."""
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, content = commit_overwritten_file(table, is_expired=True)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    assert "changed since its commit" in get_tags(cluster.nodes[0], 3)
    wait_for_generations(cluster.nodes[0], 1)
    cluster.nodes[0].stop()
    for manifest in table.current_snapshot().manifests(table.io):
        set_time(manifest.manifest_path, -30)
    return cluster, table, path, content


@pytest.mark.parametrize("name", ["history", "added"], ids=["rebuild", "added_index"])
def test_a_new_build_inherits_a_refusal(name, local_lake, start_cluster):
    cluster, table, path, content = start_with_refusal_as_only_evidence(local_lake, start_cluster)
    [node], [index] = cluster.nodes, cluster.config["indexes"]
    indexes = {"history": index} | {name: index | {"name": name, "sum_columns": ["id"]}}
    cluster.write_config(cluster.config | {"indexes": list(indexes.values())})
    node.start()
    wait_for_generations(node, 2)
    cluster.wait_for_snapshot(table, name)
    cluster.wait_until_ready()
    assert "changed since its commit" in get_tags(node, 3, name)

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, 1, name) == ["a"], "the retry")


def test_a_refusal_outlasts_another_error(local_lake, start_cluster):
    cluster, table, path, content = start_with_refusal_as_only_evidence(local_lake, start_cluster)
    [node], local_path = cluster.nodes, path.removeprefix("file://")
    # A new leader retries the file in its first step.
    for key, paths in [
        (20, (local_path, f"{local_path}.moved")),
        (30, (f"{local_path}.moved", local_path)),
    ]:
        node.stop()
        os.rename(*paths)
        commit_files(table, [write_keys(table, [key, key + 1])])
        node.start()
        cluster.wait_for_snapshot(table)
    cluster.wait_until_ready()
    assert "changed since its commit" in get_tags(node, 3)

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, 1) == ["a"], "the retry")


@pytest.mark.parametrize("reader", ["optimize", "rebuild", "added_index"])
def test_an_indexed_file_with_wrong_bounds_may_be_copied(reader, local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    file = write_keys(table, [1, 2])
    file.upper_bounds[1] = encode_long(1)
    commit_files(table, [file])
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node], [index] = cluster.nodes, cluster.config["indexes"]
    set_later_time(file)
    assert get_tags(node, 2) == ["b"]
    wait_for_generations(node, 1)
    node.stop()
    if reader == "optimize":
        result = copy_rows("optimize", cluster)
        assert result.returncode == 0, result.stderr
        return
    name = "history" if reader == "rebuild" else "added"
    indexes = {"history": index} | {name: index | {"name": name, "sum_columns": ["id"]}}
    cluster.write_config(cluster.config | {"indexes": list(indexes.values())})
    node.start()
    wait_for_generations(node, 2)
    cluster.wait_for_snapshot(table, name)
    cluster.wait_until_ready()
    assert get_tags(node, 2, name) == ["b"]


@pytest.mark.parametrize("is_served_first", [False, True])
def test_an_index_of_another_key_inherits_a_refusal(is_served_first, local_lake, start_cluster):
    if is_served_first:
        table = local_lake.create_table(schema=TAGGED_ROWS.schema)
        path, content = commit_overwritten_file(table)
        cluster = start_cluster(build_keyed_config(local_lake, "history"), node_count=0)
    else:
        cluster, table, path, content = start_with_refusal_as_only_evidence(
            local_lake, start_cluster
        )
    [index] = cluster.config["indexes"]
    added = index | {"name": "added", "key_column": "tag"}
    if is_served_first:
        cluster.write_config(cluster.config | {"indexes": [added]})
        cluster.add_node()
        cluster.wait_until_ready()
        assert get_tags(cluster.nodes[0], "a", "added") == ["a", "a"]
        cluster.nodes[0].stop()
    [node] = cluster.nodes
    cluster.write_config(cluster.config | {"indexes": [index, added]})
    node.start()
    cluster.wait_for_snapshot(table, "added")
    cluster.wait_until_ready()

    def is_refused():
        return "changed since its commit" in get_tags(node, "a", "added")

    assert wait_until(is_refused, "the refusal") if is_served_first else is_refused()

    write_object(table, path, content)
    wait_until(lambda: get_tags(node, "a", "added") == ["a", "a"], "the retry")
    rows = node.get_json("/v1/indexes/added/rows", key="a")["rows"]
    assert sorted(row["id"] for row in rows) == ["1", "8"]


def test_a_job_refuses_bytes_that_a_removed_index_has_refused(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, content = commit_overwritten_file(table)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    assert "changed since its commit" in get_tags(cluster.nodes[0], 1)
    cluster.nodes[0].stop()
    [index] = cluster.config["indexes"]
    added = index | {"name": "added", "key_column": "tag"}
    cluster.write_config(cluster.config | {"indexes": [added]})
    arguments = "optimize", "added", "--rewrite-all", "--config", cluster.config_path
    assert "changed since its commit" in run_command(*arguments, check=False).stderr

    write_object(table, path, content)
    run_command(*arguments)
    assert [key for key, _ in list_rows(table)] == [1, 2, 8, 9]


def delete_indexes(cluster):
    """Leave what a backup of `cluster/record` and `ledgers/` restores."""
    cluster.expected_errors.append("the head was lost")
    shutil.rmtree(Path(cluster.config["index_store"].removeprefix("file://")) / "indexes")


@pytest.mark.parametrize("event", ["loss", "rename"])
def test_a_refusal_outlasts_its_index(event, local_lake, start_cluster):
    cluster, table, _, _ = start_with_refusal_as_only_evidence(local_lake, start_cluster)
    [node], [index] = cluster.nodes, cluster.config["indexes"]
    name = "history" if event == "loss" else "renamed"
    if event == "loss":
        delete_indexes(cluster)
        assert "changed since its commit" in copy_rows("optimize", cluster).stderr
    cluster.write_config(cluster.config | {"indexes": [index | {"name": name}]})
    node.start()
    cluster.wait_for_snapshot(table, name)
    cluster.wait_until_ready()
    assert "changed since its commit" in get_tags(node, 3, name)


def test_a_commit_may_add_a_refused_file_again(local_lake, start_cluster):
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    path, _ = commit_overwritten_file(table)
    cluster = start_cluster(build_keyed_config(local_lake, "history"))
    [node] = cluster.nodes
    assert "changed since its commit" in get_tags(node, 3)
    rows = add_field_ids(table, pa.table({"id": [2, 3], "tag": ["a", "b"]}))
    commit_files(table, [write_file(table, rows, file_stem=Path(path).stem)], [path])
    cluster.wait_for_snapshot(table)
    assert get_tags(node, 3) == ["b"]


def start_with_swapped_file(local_lake, start_cluster, *other_indexes):
    """Return a cluster and its table. An indexed file has changed within its bounds."""
    table = local_lake.create_table(schema=TAGGED_ROWS.schema)
    commit_files(table, [write_keys(table, [8, 9])])
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "daily").commit()
    file, swapped = write_keys(table, [1, 2]), write_keys(table, [2, 1])
    commit_files(table, [file])
    config = build_keyed_config(local_lake, "history")
    config["indexes"] += [config["indexes"][0] | other for other in other_indexes]
    cluster = start_cluster(config)
    write_object(table, file.file_path, read_object(table, swapped.file_path))
    return cluster, table


def test_a_renamed_index_compares_files_with_the_earlier_one(local_lake, start_cluster):
    cluster, table = start_with_swapped_file(local_lake, start_cluster)
    [node], [index] = cluster.nodes, cluster.config["indexes"]
    node.stop()
    cluster.write_config(cluster.config | {"indexes": [index | {"name": "renamed"}]})
    node.start()
    cluster.wait_for_snapshot(table, "renamed")
    cluster.wait_until_ready()
    assert "changed since it was indexed" in get_tags(node, 1, "renamed")


def test_an_index_of_a_tag_compares_files_with_that_of_the_branch(local_lake, start_cluster):
    cluster, table = start_with_swapped_file(
        local_lake, start_cluster, {"name": "tagged", "ref": "daily"}
    )
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "daily").commit()
    cluster.wait_for_snapshot(table, "tagged")
    assert "changed since it was indexed" in get_tags(cluster.nodes[0], 1, "tagged")


@mark_known_issue("the fingerprints of accepted files are lost with their index")
def test_a_lost_index_compares_files_with_their_fingerprints(local_lake, start_cluster):
    cluster, table = start_with_swapped_file(local_lake, start_cluster)
    [node] = cluster.nodes
    node.stop()
    delete_indexes(cluster)
    node.start()
    cluster.wait_for_snapshot(table)
    cluster.wait_until_ready()
    with expect_known_issue():
        assert "changed since it was indexed" in get_tags(node, 1)

"""Commits that are incomplete, or that readers and checkpoints interpret differently."""

import json
import os
import signal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from harness.cluster import Node, StartCluster, wait_until_blocked
from harness.delta_lake import DeltaLake, get_block_message, wait_for_version
from harness.delta_log import KEY, LogWriter
from harness.emulator import Emulator
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.processes import wait_until
from harness.rollbacks import run_accept_rollback


def get_commit_path(log: LogWriter) -> Path:
    return log.lake.directory / f"_delta_log/{log.version:020}.json"


def write_checkpoint_without(log: LogWriter, uri: str) -> None:
    """Write a checkpoint of the last version that lacks the file `uri`."""
    paths = sorted(log.lake.directory.glob("_delta_log/*.json"))
    actions = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    kept = [it for it in actions if "add" in it and it["add"]["path"] != uri]
    definition = [actions[0], actions[-1]]
    staged = log.lake.directory / "checkpoint.parquet"
    write_checkpoint(staged, definition + kept)
    staged.rename(log.lake.directory / f"_delta_log/{log.version:020}.checkpoint.parquet")


def write_checkpoint(path: Path, actions: list[Any]) -> None:
    text_map, texts = pa.map_(pa.string(), pa.string()), pa.list_(pa.string())
    members = {
        "protocol": {"minReaderVersion": pa.int32(), "minWriterVersion": pa.int32()}
        | {"readerFeatures": texts, "writerFeatures": texts},
        "metaData": {"id": pa.string(), "schemaString": pa.string(), "partitionColumns": texts}
        | {"format": pa.struct({"provider": pa.string(), "options": text_map})}
        | {"configuration": text_map},
        "add": {"path": pa.string(), "size": pa.int64(), "modificationTime": pa.int64()}
        | {"partitionValues": text_map, "dataChange": pa.bool_()},
    }
    schema = pa.schema({name: pa.struct(fields) for name, fields in members.items()})
    pq.write_table(pa.Table.from_pylist(actions, schema), path)


def build_mismatched_removal(uri: str) -> Any:
    vector = {"storageType": "p", "pathOrInlineDv": "file:/v", "sizeInBytes": 1, "cardinality": 1}
    return {"remove": {"path": uri, "deletionVector": vector, "dataChange": True}}


def assert_not_fresh(node: Node) -> None:
    response = node.send_get("/v1/indexes/history/rows", key=2)
    assert response.status_code == 503 or response.json()["stale"]


def create_log(directory: Path) -> tuple[LogWriter, str]:
    """Return a log with the keys 1 and 2, and the URI of the file with key 2."""
    log = LogWriter(directory, "none", [])
    for key in (1, 2):
        log.add_file({"key": (1, key)})
    uri = log.actions[-1]["add"]["path"]
    log.commit_schema(KEY)
    return log, uri


def test_a_mismatched_removal_blocks_the_index_until_its_checkpoint(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, uri = create_log(tmp_path)
    cluster = log.start_cluster(start_cluster)
    cluster.expect_error("another deletion vector")
    [node] = cluster.nodes
    log.actions.append(build_mismatched_removal(uri))
    log.commit_schema(KEY)
    wait_until(lambda: get_block_message(node, "another deletion vector"), "a block")
    answer = node.get_rows(2)
    assert (answer["snapshot_id"], answer["stale"]) == ("0", True)
    write_checkpoint_without(log, uri)
    log.assert_served(node, {"key": 1})


@mark_known_issue("a start hold ends only at the table's newest version")
def test_an_index_that_is_blocked_at_an_invalid_commit_answers_after_a_restart(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, uri = create_log(tmp_path)
    cluster = log.start_cluster(start_cluster)
    cluster.expect_error("another deletion vector")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    log.actions.append(build_mismatched_removal(uri))
    log.commit_schema(KEY)
    node.start()
    wait_until(lambda: get_block_message(node, "another deletion vector"), "a block")
    response = node.send_get("/v1/indexes/history/rows", key=1)
    with expect_known_issue():
        assert response.status_code == 200


def test_a_mismatched_removal_that_a_later_commit_repeats_correctly_needs_no_checkpoint(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, uri = create_log(tmp_path)
    cluster = log.start_cluster(start_cluster)
    cluster.expect_error("another deletion vector")
    [node] = cluster.nodes
    log.actions.append(build_mismatched_removal(uri))
    log.commit_schema(KEY)
    wait_until(lambda: get_block_message(node, "another deletion vector"), "a block")
    log.remove_file(uri)
    log.commit_schema(KEY)
    wait_until(lambda: get_block_message(node, "some commits were not checked"), "a hold")
    run_accept_rollback(cluster)
    log.assert_served(node, {"key": 1})


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_an_index_that_has_ignored_a_mismatched_removal_does_not_continue(
    has_checkpoint: bool, tmp_path: Path, start_cluster: StartCluster
) -> None:
    """The index and its ledger get the state that release 0.4.0 stored for such a commit."""
    log, uri = create_log(tmp_path)
    log.commit_schema(KEY)
    cluster = log.start_cluster(start_cluster)
    cluster.expect_error("another deletion vector")
    [node] = cluster.nodes
    node.stop(signal.SIGTERM)
    path = get_commit_path(log)
    time_ns = path.stat().st_mtime_ns
    path.write_text(json.dumps(build_mismatched_removal(uri)) + "\n" + path.read_text())
    os.utime(path, ns=(time_ns, time_ns))
    if has_checkpoint:
        write_checkpoint_without(log, uri)
    node.start()
    if not has_checkpoint:
        wait_until(lambda: get_block_message(node, "another deletion vector"), "a block")
        assert_not_fresh(node)
        write_checkpoint_without(log, uri)
    wait_until(lambda: get_block_message(node, "restored or rewritten"), "a hold")
    assert_not_fresh(node)
    run_accept_rollback(cluster)
    wait_until(node.is_ready, "the end of the hold")
    wait_until(lambda: not node.get_rows(2)["rows"], "the files of the checkpoint")
    log.assert_served(node, {"key": 1})


def test_a_checkpoint_that_drops_a_file_holds_a_running_index(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    log, uri = create_log(tmp_path)
    cluster = log.start_cluster(start_cluster)
    [node] = cluster.nodes
    write_checkpoint_without(log, uri)
    wait_until_blocked(node, "rollback")
    run_accept_rollback(cluster)
    wait_until(lambda: not node.get_rows(2)["rows"], "the files of the checkpoint")
    log.assert_served(node, {"key": 1})


def test_a_shortened_reply_is_not_taken_for_the_commit(
    tmp_path: Path, emulator: Emulator, start_cluster: StartCluster
) -> None:
    lake = DeltaLake(tmp_path, emulator.url)
    lake.write_rows(generate_history(1))
    cluster = start_cluster(lake.build_config())
    cluster.expect_error("bytes, but it has")
    [node] = cluster.nodes
    [path] = lake.directory.glob("*.parquet")
    # The fault keeps the first half of the file.
    actions = [{"commitInfo": {}}, {"remove": {"path": path.name, "dataChange": True}}]
    text = "".join(json.dumps(action).ljust(200) + "\n" for action in actions)
    emulator.add_fault({"type": "short_body"}, method="GET", suffix=f"{1:020}.json")
    url = f"{emulator.url}/lake/history/_delta_log/{1:020}.json"
    requests.put(url, data=text, timeout=60).raise_for_status()
    wait_until(lambda: get_block_message(node, "201 bytes, but it has 402"), "a failed read")
    assert node.get_rows(1)["snapshot_id"] == "0"
    emulator.clear_faults()
    wait_for_version(node, 1)
    assert node.get_rows(1)["rows"] == []

"""Type widening can change the bytes of every key without rewriting a data file."""

import json
from pathlib import Path
from typing import Any

import pyarrow as pa
from harness.cluster import StartCluster
from harness.delta_lake import DeltaLake, wait_for_version
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.processes import wait_until
from pyarrow import fs

# A served generation pauses for 5 s at the start of a rebuild's step.
MAX_LAG_MS = 10_000


def read_action(lake: DeltaLake, version: int, name: str) -> Any:
    lines = (lake.directory / f"_delta_log/{version:020}.json").read_text().splitlines()
    return next(action[name] for action in map(json.loads, lines) if name in action)


def commit_actions(lake: DeltaLake, version: int, *actions: Any) -> None:
    endpoint = lake.storage_config["endpoint"]
    store = fs.S3FileSystem(
        endpoint_override=endpoint, access_key="dummy", secret_key="dummy", region="us-east-1"
    )
    with store.open_output_stream(f"lake/history/_delta_log/{version:020}.json") as stream:
        stream.write("\n".join(map(json.dumps, actions)).encode())


def widen_key(lake: DeltaLake, version: int) -> None:
    metadata = read_action(lake, 0, "metaData")
    schema_text = metadata["schemaString"].replace('"long"', '"decimal(22,2)"', 1)
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ["typeWidening"])
    widened = metadata | {"schemaString": schema_text}
    commit_actions(lake, version, {"protocol": protocol | features}, {"metaData": widened})


@mark_known_issue("the served generation has its keys in the earlier type")
def test_a_delete_is_served_during_the_rebuild_for_a_widened_key(
    tmp_path: Path, emulator: Any, start_cluster: StartCluster
) -> None:
    lake = DeltaLake(tmp_path, emulator.url)
    for key in [1, 2]:
        lake.write_rows(pa.table({"listener_id": [key], "played_at": [key]}))
    kept_path, deleted_path = (read_action(lake, version, "add")["path"] for version in [0, 1])
    [node] = start_cluster(lake.build_config()).nodes
    emulator.add_fault({"type": "hold_reply"}, suffix=kept_path)
    widen_key(lake, 2)
    commit_actions(lake, 3, {"remove": {"path": deleted_path, "dataChange": True}})

    def find_current_or_lagging_answer() -> Any:
        answer = node.get_rows(2, timeout_ms=60_000)
        return (answer["snapshot_id"] == "3" or answer["lag_ms"] > MAX_LAG_MS) and answer

    answer = wait_until(find_current_or_lagging_answer, "the delete, or a lag")
    assert answer["row_count"] == (answer["snapshot_id"] != "3")
    emulator.clear_faults()
    emulator.send_control("DELETE", "held")
    wait_for_version(node, 3)
    assert node.get_rows(1)["rows"] == [{"listener_id": "1.00", "played_at": "1"}]
    assert node.get_rows(2)["rows"] == []
    with expect_known_issue():
        assert answer["snapshot_id"] == "3"

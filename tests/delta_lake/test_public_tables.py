"""Every key of the Delta Lake tables that other engines wrote, over HTTP."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
import pytest
from harness.answers import assert_rows_are_served
from harness.cluster import Node, StartCluster
from harness.delta_lake import wait_for_version
from harness.processes import DELTA_FIXTURES, run_command

if not DELTA_FIXTURES.is_dir():
    pytest.skip(
        f"{DELTA_FIXTURES} is missing; see scripts/unpack-fixtures", allow_module_level=True
    )

CASES = {
    path.parent.name: json.loads(path.read_text())
    for path in sorted(DELTA_FIXTURES.glob("*/case.json"))
}
READABLE_NAMES = [name for name, case in CASES.items() if not case.get("refused")]


def build_index(name: str, case_name: str, location: Path, **settings: Any) -> dict[str, Any]:
    key_column = CASES[case_name]["key_column"]
    return {"name": name, "delta_location": str(location), "key_column": key_column} | settings


def copy_version(case_name: str, version: int, destination: Path) -> Path:
    """Copy a table without the log files that follow `version`."""

    def list_later_files(directory: str, names: list[str]) -> list[str]:
        is_later = lambda name: any(int(it) > version for it in re.findall(r"\d{20}", name))  # noqa: E731
        return list(filter(is_later, names)) if directory.endswith("_delta_log") else []

    source = DELTA_FIXTURES / case_name / "table"
    shutil.copytree(source, destination, ignore=list_later_files, dirs_exist_ok=True)
    return destination


def assert_case_is_served(node: Node, index: str, case_name: str, file_name: str) -> None:
    directory, key_column = DELTA_FIXTURES / case_name, CASES[case_name]["key_column"]
    rows = pq.read_table(directory / file_name).to_pylist()
    keys = {row[key_column] for row in rows}
    # The keys of deleted rows must have no rows.
    for path in directory.glob("table/**/part-*.parquet"):
        if key_column in pq.read_schema(path).names and case_name != "type_widening":
            keys |= set(pq.ParquetFile(path).read([key_column])[key_column].to_pylist())
    assert_rows_are_served(node, index, key_column, rows, keys - {None})


def test_every_readable_table_is_served_exactly(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    names = [name for name in READABLE_NAMES if name != "variant_shredded"]
    earlier = [(name, it) for name in names for it in CASES[name].get("earlier_versions", [])]
    indexes = [build_index(name, name, DELTA_FIXTURES / name / "table") for name in READABLE_NAMES]
    for name, version in earlier:
        location = copy_version(name, version, tmp_path / f"{name}-{version}")
        indexes.append(build_index(location.name, name, location))
    [node] = start_cluster({"index_store": str(tmp_path / "index"), "indexes": indexes}).nodes

    for name in names:
        wait_for_version(node, CASES[name]["version"], name)
        assert_case_is_served(node, name, name, "expected.parquet")
    for name, version in earlier:
        assert_case_is_served(node, f"{name}-{version}", name, f"expected-{version}.parquet")
    for row in pq.read_table(DELTA_FIXTURES / "variant_shredded/expected.parquet").to_pylist():
        [served] = node.get_rows(row["i"], "variant_shredded")["rows"]
        assert parse_variants(served) == parse_variants(row)


def test_more_local_tables_than_blocking_threads_are_served(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    case_name, names = "log_compaction", [f"copy-{number}" for number in range(60)]
    version = CASES[case_name]["version"]
    indexes = [
        build_index(name, case_name, copy_version(case_name, version, tmp_path / name))
        for name in names
    ]
    [node] = start_cluster({"index_store": str(tmp_path / "index"), "indexes": indexes}).nodes

    for name in names:
        wait_for_version(node, version, name)
    assert_case_is_served(node, names[-1], case_name, "expected.parquet")


def parse_variants(value: Any) -> Any:
    """Replace JSON text by its value, at any depth."""
    if isinstance(value, dict):
        return {name: parse_variants(member) for name, member in value.items()}
    try:
        return parse_variants(json.loads(value)) if isinstance(value, str) else value
    except json.JSONDecodeError:
        return value


def test_tables_are_followed_from_their_first_version(
    tmp_path: Path, start_cluster: StartCluster
) -> None:
    """The ledger and the index get each commit singly, not from a checkpoint."""
    names = ["dv_partitioned_checkpoint", "dv_multiple_row_groups", "column_mapping_rename"]
    names += ["checkpoint_v2_json_sidecars", "type_widening", "partition_binary_escaped"]
    indexes = [build_index(name, name, tmp_path / name, poll_interval="100ms") for name in names]
    indexes[2]["key_column"] = "int"
    for name in names:
        copy_version(name, int(name == "checkpoint_v2_json_sidecars"), tmp_path / name)
    [node] = start_cluster({"index_store": str(tmp_path / "index"), "indexes": indexes}).nodes

    for name in names:
        complete = copy_version(name, CASES[name]["version"], tmp_path / "complete" / name)
        paths = [path for path in complete.rglob("*") if path.is_file()]
        for path in sorted(paths, key=lambda path: ("_delta_log" in path.parts[-2], path)):
            destination = tmp_path / name / path.relative_to(complete)
            if not destination.exists():
                destination.parent.mkdir(parents=True, exist_ok=True)
                path.rename(destination)
    for name in names:
        wait_for_version(node, CASES[name]["version"], name)
        assert_case_is_served(node, name, name, "expected.parquet")


@pytest.mark.parametrize("name", sorted(set(CASES) - set(READABLE_NAMES)))
def test_an_unsupported_table_is_refused_by_name(name: str, tmp_path: Path) -> None:
    arguments = ["--delta-location", DELTA_FIXTURES / name / "table", "--output", tmp_path / "c"]
    result = run_command("init", *arguments, "--key", CASES[name]["key_column"], check=False)
    assert result.returncode == 1
    assert re.search(CASES[name]["refusal_pattern"], result.stderr, re.IGNORECASE), result.stderr

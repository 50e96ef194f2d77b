"""`lakeseek advise` predicts what a node then reads, before and after each recommendation."""

import io
import json
import re
import subprocess
import tomllib
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w
from harness.advisor import (
    assert_predictions,
    create_monthly_table,
    get_advice,
    get_report,
    rewrite_with_pyiceberg,
    run_printed_command,
)
from harness.cluster import Cluster, StartCluster
from harness.emulator import Emulator
from harness.lake import HISTORY_SCHEMA, Lake, generate_history
from harness.optimizer import measure_peak_resident_bytes, read_report
from harness.processes import BINARY, run_command
from harness.table_files import read_object


def write_config(lake: Lake, directory: Path, **settings: Any) -> Path:
    path = directory / "lakeseek.toml"
    path.write_text(tomli_w.dumps(lake.build_config() | settings))
    return path


def start_timed_cluster(lake: Lake, emulator: Emulator, start_cluster: StartCluster) -> Cluster:
    """Start a node at the default target of 60 ms, on a store with the latency and the bandwidth
    that `advise` plans reads for. The node measures about a fifth more, since a body's first part
    arrives with its head."""
    profile = {"latency": {"type": "uniform", "min_ms": 40, "max_ms": 41}}
    emulator.send_control("PUT", "profile", profile | {"bytes_per_second": 80_000_000})
    return start_cluster(lake.build_config())


@pytest.mark.parametrize(("listener_count", "is_one_row_group"), [(1_000, True), (30_000, False)])
def test_an_ordinary_writer_gives_the_predicted_reads(
    lake: Lake,
    emulator: Emulator,
    start_cluster: StartCluster,
    listener_count: int,
    is_one_row_group: bool,
) -> None:
    table = create_monthly_table(lake, listener_count=listener_count)
    spec = table.spec()
    expected_rows = table.scan().to_arrow().sort_by("played_at")
    cluster = start_timed_cluster(lake, emulator, start_cluster)
    options = ["--row-group-size", "112KiB"]
    advice = get_advice(cluster.config_path, *options)
    partial_advice = get_advice(cluster.config_path, *options, "--sample-size", "1KiB")
    assert advice["table"]["sampled_history_share"] == 1
    assert partial_advice["table"]["sampled_history_share"] < 0.5
    assert_predictions(cluster, table, advice["current"], partial_advice["current"])
    index_bytes = cluster.nodes[0].get_index_status()["segments"]["segment_bytes"]
    assert index_bytes / 2 < advice["current"]["index_bytes"] < 2 * index_bytes

    rewrite_with_pyiceberg(lake, advice)
    assert table.refresh().scan().to_arrow().sort_by("played_at") == expected_rows
    new_advice = get_advice(cluster.config_path)
    assert_predictions(
        cluster,
        table,
        advice["ordinary_writer"],
        partial_advice["ordinary_writer"],
        new_advice["current"],
    )
    old_bytes, new_bytes = (item["current"]["bytes_per_lookup"] for item in (advice, new_advice))
    if is_one_row_group:  # A lookup reads each file whole, before and after.
        assert new_bytes == pytest.approx(old_bytes, rel=0.02)
    else:
        assert 4 * new_bytes < old_bytes
    assert table.spec() == spec and advice["table"]["partition_count"] == 24
    assert table.properties["read.split.open-file-cost"] == "0"


def test_recipe_bounds_the_footers_of_a_wide_table(lake: Lake, tmp_path: Path) -> None:
    rng = np.random.default_rng(0)
    columns = {f"{index:0200}": rng.integers(0, 2**63, 4_000) for index in range(100)}
    rows = pa.table(
        dict(zip(HISTORY_SCHEMA.names, generate_history(1, 4_000).columns, strict=True)) | columns
    )
    table = lake.create_table(schema=rows.schema)
    table.append(rows)
    rewrite_with_pyiceberg(lake, get_advice(write_config(lake, tmp_path)))
    [file] = (task.file for task in table.refresh().scan().plan_files())
    footer = pq.read_metadata(io.BytesIO(read_object(table, file.file_path)))
    footer_share = footer.serialized_size / file.file_size_in_bytes
    assert footer.num_row_groups > 5 and footer_share < 0.2
    assert footer_share * int(table.properties["write.target-file-size-bytes"]) < 8 << 20


def test_optimize_gives_the_reads_predicted_from_one_bucket(
    lake: Lake, start_cluster: StartCluster
) -> None:
    table = create_monthly_table(lake, bucket_count=4)
    cluster = start_cluster(lake.build_config())
    table_bytes = cluster.nodes[0].get_index_status()["table_bytes"]
    advice = get_advice(cluster.config_path, "--sample-size", f"{table_bytes // 3}B")
    assert advice["table"]["sampled_file_count"] == 24
    assert advice["table"]["sampled_history_share"] == 1
    assert_predictions(cluster, table, advice["current"])

    report = get_report(cluster.config_path)
    assert "replaces 24 partitions" in report
    assert 5 < advice["optimized"]["period_bytes_ratio"] < 24
    run_printed_command(report, "--repartition")
    assert_predictions(cluster, table, advice["optimized"])


@pytest.mark.parametrize("options", [["--row-group-size", f"{kib}KiB"] for kib in (112, 48)])
def test_the_shared_command_gives_the_predicted_reads_and_row_groups(
    lake: Lake, start_cluster: StartCluster, options: list[str]
) -> None:
    table = create_monthly_table(lake, listener_count=30_000)
    cluster = start_cluster(lake.build_config())
    advice, report = (
        get_advice(cluster.config_path, *options),
        get_report(cluster.config_path, *options),
    )
    titles = ["1. Change nothing", "2. Shared:", "3. Serving:", "4. Included columns:"]
    assert sorted(titles, key=report.index) == titles
    assert advice["recommendation"] != "keep" and advice["current"]["row_groups_per_period"] == 1
    curve = advice["row_group_sizes"]
    assert curve[0]["row_groups_per_period"] > 4 * curve[-1]["row_groups_per_period"]
    assert 4 * curve[0]["bytes_per_lookup"] < curve[-1]["bytes_per_lookup"]

    run_printed_command(report, "--configure-table")
    shared, actual = advice["ordinary_writer"], get_advice(cluster.config_path)["current"]
    assert_predictions(cluster, table, shared)
    assert shared["row_groups_per_period"] == pytest.approx(
        actual["row_groups_per_period"], rel=0.25
    )
    window = {"from": "2019-06-15", "to": "2019-09-15", "explain": "true"}
    answers = [cluster.nodes[0].get_rows(key, **window) for key in range(200)]
    read_count = sum(
        len({read["path"] for read in answer["explain"]["reads"]}) for answer in answers
    )
    assert shared["window"]["reads_per_lookup"] == pytest.approx(read_count / 200, rel=0.25)


def test_months_give_the_reads_predicted_from_days(lake: Lake, start_cluster: StartCluster) -> None:
    table = create_monthly_table(lake, transform="day", day_count=120)
    cluster = start_cluster(lake.build_config())
    advice, report = get_advice(cluster.config_path), get_report(cluster.config_path)
    assert advice["monthly"]["period_bytes_ratio"] > 15 and "By month" in report
    table.update_spec().remove_field("played_at_day").commit()
    table.update_spec().add_field("played_at", "month").commit()
    run_printed_command(report, "--configure-table")
    assert_predictions(cluster, table, advice["monthly"])


@pytest.mark.parametrize("payload_bytes", [0, 200])
def test_included_columns_are_priced_and_their_settings_work(
    lake: Lake, tmp_path: Path, start_cluster: StartCluster, payload_bytes: int
) -> None:
    rng, rows = np.random.default_rng(0), generate_history(1, 30_000, listener_count=200)
    rows = rows.append_column("payload", [[rng.bytes(payload_bytes) for _ in range(len(rows))]])
    lake.create_table(schema=rows.schema).append(rows)
    config_path = write_config(lake, tmp_path)
    assert get_advice(config_path)["included"] is None
    options = ["--columns", "track_id,played_at"]
    included, report = (
        get_advice(config_path, *options)["included"],
        get_report(config_path, *options),
    )
    is_narrow = payload_bytes == 0
    assert ("most of the table" in report) == is_narrow
    assert "Try a sort order first" in report or not is_narrow
    settings = tomllib.loads(report.split("section of the configuration")[1])
    assert settings["included_columns"] == ["track_id"]
    assert ("max_included_percent" in settings) == is_narrow
    assert included["percent_of_table"] < settings.get("max_included_percent", 25)

    [node] = start_cluster(lake.build_config(**settings)).nodes
    explanation = node.get_rows(1, columns="track_id", explain="true")["explain"]
    assert explanation["source"] == "included_columns"


@pytest.mark.parametrize("column", ["played_at", "ms_played"])
def test_named_columns_give_the_predicted_reads(
    lake: Lake, emulator: Emulator, start_cluster: StartCluster, column: str
) -> None:
    table = create_monthly_table(lake, listener_count=30_000)
    cluster = start_timed_cluster(lake, emulator, start_cluster)
    advice = get_advice(cluster.config_path, "--columns", column)
    assert_predictions(cluster, table, advice["current"], columns=column)


@pytest.mark.parametrize(("bytes_per_second", "expected_kib"), [(None, 112), (300_000, 32)])
def test_the_row_group_size_follows_the_measured_bandwidth(
    lake: Lake, emulator: Emulator, tmp_path: Path, bytes_per_second: int | None, expected_kib: int
) -> None:
    """The latency takes 60% of the target. At the low rate, each 32 KiB take another 27%."""
    lake.create_table().append(generate_wide_rows(3_000, 200))
    profile = {"latency": {"type": "uniform", "min_ms": 240, "max_ms": 241}}
    emulator.send_control("PUT", "profile", profile | {"bytes_per_second": bytes_per_second})
    advice = get_advice(write_config(lake, tmp_path, latency_target="400ms"))
    assert advice["row_group_bytes"] == expected_kib << 10
    assert (
        f"shared.row-group-size-bytes' = '{expected_kib << 10}'" in advice["recipes"]["spark_sql"]
    )
    if bytes_per_second:
        assert advice["store"]["request_megabytes_per_second"] == pytest.approx(0.3, rel=0.25)
        p99_curve = [size["p99_ms"] for size in advice["row_group_sizes"]]
        assert p99_curve == sorted(set(p99_curve))


def generate_wide_rows(row_count: int, value_bytes: int) -> pa.Table:
    rng, rows = np.random.default_rng(0), generate_history(1, row_count, row_count // 3)
    values = pa.array(
        [rng.bytes(value_bytes).hex() for _ in range(row_count)], rows["track_id"].type
    )
    return rows.set_column(2, "track_id", values)


def test_unmerged_appends_are_priced_and_a_merge_is_advised(
    lake: Lake, start_cluster: StartCluster
) -> None:
    table = create_monthly_table(lake, listener_count=200)
    cluster = start_cluster(lake.build_config())
    assert get_advice(cluster.config_path)["table"]["unmerged_files_per_key"] == 0
    with table.transaction() as transaction:
        for day in range(1, 13):
            times = [datetime(2021, 1, day, tzinfo=UTC)] * 200
            transaction.append(
                pa.table([range(200), times, ["a"] * 200, [0] * 200], HISTORY_SCHEMA)
            )
    advice, report = get_advice(cluster.config_path), get_report(cluster.config_path)
    assert advice["table"]["unmerged_files_per_key"] == 11
    cluster.wait_for_snapshot(table)
    window = {"from": "2020-10-12", "explain": "true"}
    answers = [cluster.nodes[0].get_rows(key, **window) for key in range(200)]
    read_count = sum(len({read["path"] for read in item["explain"]["reads"]}) for item in answers)
    current = advice["current"]
    assert current["newest_window"]["reads_per_lookup"] == pytest.approx(read_count / 200, rel=0.05)
    assert current["window"]["reads_per_lookup"] < read_count / 200 / 2
    assert advice["recommendation"] == "merge" and "compact now" in report

    assert advice["one_read"]["lookups"]["reads_per_lookup"] == pytest.approx(1, rel=0.05)
    cluster.config_path.write_text(tomli_w.dumps(lake.build_config(covering_rows_percent=2)))
    arguments = ["--repartition", "--one-read", "--yes", "--config", cluster.config_path]
    run_command("optimize", *arguments)
    assert_predictions(cluster, table, advice["one_read"]["lookups"])


def test_values_too_large_for_the_memory_are_modelled_by_their_size(
    lake: Lake, tmp_path: Path
) -> None:
    lake.create_table().append(generate_wide_rows(120, 500_000))
    options = ["--config", write_config(lake, tmp_path), "--timed-reads=100", "--json"]
    command = [BINARY, "advise", *options, "--memory", "256MiB"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert measure_peak_resident_bytes(process) <= 256 << 20
        advice = read_report(process)
    assert advice["table"]["sampled_key_count"] > 30
    assert advice["ordinary_writer"]["scan_bytes_ratio"] == pytest.approx(1, rel=0.1)


def test_an_unknown_column_is_named(lake: Lake, tmp_path: Path) -> None:
    lake.create_table().append(generate_history(1))
    arguments = ["--config", write_config(lake, tmp_path), "--columns", "track"]
    assert 'unknown column "track"' in run_command("advise", *arguments, check=False).stderr


def test_init_states_the_cost_of_a_lookup_and_the_remedy(
    lake: Lake, emulator: Emulator, tmp_path: Path
) -> None:
    def run_init() -> str:
        return run_command(
            *["init", "--catalog", lake.catalog_config["uri"], "--table", "ravel.history"],
            *["--key-column", "listener_id", "--endpoint", emulator.url, "--force"],
            *["--output", tmp_path / "a name with spaces.toml"],
        ).stdout

    lake.create_table()
    assert "The cost of a lookup is unknown: table ravel.history has no row" in run_init()
    lake.catalog.drop_table("ravel.history")
    create_monthly_table(lake, listener_count=30_000)
    output = run_init()
    assert re.search(
        r"history will take about \d+ ms at p99, with [\d.]+ reads of [\d.]+ MB", output
    )
    assert "Recommendation: the s" in output
    run_printed_command(output, "--dry-run")


@pytest.mark.parametrize(
    ("latency_target", "verdict"),
    [
        ("60ms", "No layout can meet latency_target"),
        ("60s", "This store can meet latency_target (60000 ms), even with 64 small reads"),
    ],
)
def test_report_starts_with_whether_the_store_can_meet_the_target(
    latency_target: str, verdict: str, lake: Lake, emulator: Emulator, tmp_path: Path
) -> None:
    lake.create_table().append(generate_history(1))
    emulator.send_control(
        "PUT", "profile", {"latency": {"type": "uniform", "min_ms": 80, "max_ms": 100}}
    )
    config_path = write_config(lake, tmp_path, latency_target=latency_target)
    report = get_report(config_path)
    assert report.startswith(verdict)
    assert "rewrite_data_files" in report and "write.parquet.row-group-limit" in report


def test_empty_table_is_reported(lake: Lake, tmp_path: Path) -> None:
    lake.create_table()
    result = run_command("advise", "--config", write_config(lake, tmp_path), check=False)
    assert result.returncode == 1
    assert "ravel.history has no row" in result.stderr


def test_recipes_use_the_stored_catalog_name_from_the_default_config_file(
    lake: Lake, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    lake.create_table().append(generate_history(1))
    write_config(
        lake,
        tmp_path,
        catalogs={"section": lake.catalog_config | {"name": "lake"}},
        indexes=lake.build_config(catalog="section")["indexes"],
    )
    monkeypatch.chdir(tmp_path)
    recipes = json.loads(run_command("advise", "--json", "--timed-reads", 100).stdout)["recipes"]
    assert "ALTER TABLE `lake`.`ravel`.`history`" in recipes["spark_sql"]


def test_recipes_quote_column_names(lake: Lake, tmp_path: Path) -> None:
    rows = generate_history(1).rename_columns({"listener_id": "Listener Id"})
    lake.create_table(schema=rows.schema).append(rows)
    config_path = write_config(lake, tmp_path, **lake.build_config(key_column="Listener Id"))
    advice = get_advice(config_path)
    assert "ORDERED BY `Listener Id`, `played_at`;" in advice["recipes"]["spark_sql"]


def test_no_script_overwrites_the_table_with_the_rows_that_pyiceberg_reads(
    lake: Lake, tmp_path: Path
) -> None:
    """PyIceberg reads null lists of structs as empty, and misses some of DuckDB's deletes."""
    lake.create_table().append(generate_history(1))
    config_path = write_config(lake, tmp_path)
    for output in (get_report(config_path), json.dumps(get_advice(config_path))):
        assert "rewrite_data_files" in output and "overwrite(" not in output


@pytest.mark.parametrize(
    ("transforms", "has_script"),
    [(["month"], True), (["day"], False), (["month", "bucket[1]"], False)],
)
def test_no_script_moves_files_out_of_the_spec_of_an_upsert_writer(
    lake: Lake, tmp_path: Path, transforms: list[str], has_script: bool
) -> None:
    table = lake.create_table(properties={"write.upsert.enabled": "true"})
    for column, transform in zip(["played_at", "listener_id"], transforms, strict=False):
        table.update_spec().add_field(column, transform).commit()
        table.append(generate_history(1, 20))
    assert ("CALL " in get_report(write_config(lake, tmp_path))) == has_script


def test_no_script_rewrites_main_for_an_index_of_a_branch(lake: Lake, tmp_path: Path) -> None:
    table = lake.create_table()
    table.append(generate_history(1))
    table.manage_snapshots().create_branch(table.snapshots()[0].snapshot_id, "audit").commit()
    config_path = write_config(lake, tmp_path, **lake.build_config(ref="audit"))
    for output in (get_report(config_path), json.dumps(get_advice(config_path))):
        assert "CALL " not in output and "ALTER TABLE" not in output
        assert "the index follows audit" in output


@pytest.mark.parametrize(
    "command", [["advise", "--timed-reads=100"], ["optimize", "--repartition", "--dry-run"]]
)
def test_buckets_of_a_uuid_key_cause_a_warning(
    lake: Lake, tmp_path: Path, command: list[str]
) -> None:
    rows = generate_history(1, row_count=1)
    rows = rows.append_column("id", pa.array([UUID(int=1).bytes], pa.uuid()))
    lake.create_table(schema=rows.schema).append(rows)
    config_path = write_config(lake, tmp_path, **lake.build_config(key_column="id"))
    result = run_command(*command, "--config", config_path)
    assert "wrong buckets" in result.stdout + result.stderr


def test_the_merge_script_follows_the_advised_months(lake, tmp_path):
    create_monthly_table(lake, listener_count=300, transform="day", day_count=5)
    config_path = tmp_path / "lakeseek.toml"
    config_path.write_text(tomli_w.dumps(lake.build_config()))
    recipes = get_advice(config_path)["recipes"]
    assert "WITH months(" in recipes["spark_monthly_sql"]
    assert "date_trunc('month', newest)" in recipes["pyspark_merge"]

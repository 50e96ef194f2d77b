"""The scripts of `advise` give the predicted lookups, and keep scans cheap."""

import io
import math

import pyarrow.parquet as pq
import pytest
from engines.clients import Spark, Trino
from harness.advisor import (
    assert_predictions,
    create_monthly_table,
    get_advice,
)
from harness.cluster import StartCluster
from harness.optimizer import OptimizedLake

MONTH_QUERY = """SELECT listener_id, ms_played FROM lake.ravel.history
    WHERE played_at >= TIMESTAMP '2019-03-02 00:00:00'
    AND played_at < TIMESTAMP '2019-03-30 00:00:00'"""
SUM_QUERY = "SELECT count(*), sum(listener_id), sum(ms_played) FROM lake.ravel.history"
ZSTD_MAGIC = bytes.fromhex("28b52ffd")


def run_script(spark: Spark, script: str) -> None:
    for statement in script.split(";")[:-1]:
        spark.run_sql(statement)


def test_spark_recipe_gives_the_predicted_reads_and_keeps_the_scan_plan(
    shared_lake: OptimizedLake, spark: Spark, trino: Trino, start_cluster: StartCluster
) -> None:
    lake = shared_lake
    table = create_monthly_table(lake, listener_count=30_000)
    cluster = start_cluster(lake.build_config())
    advice = get_advice(cluster.config_path)
    queries = [MONTH_QUERY, "SELECT * FROM lake.ravel.history"]
    task_counts = [spark.count_scan_tasks(query) for query in queries]
    expected_sums = spark.run_sql(SUM_QUERY)

    run_script(spark, advice["recipes"]["spark_sql"])
    assert_predictions(cluster, table, advice["ordinary_writer"])
    assert spark.run_sql(SUM_QUERY) == trino.run_sql(SUM_QUERY) == expected_sums
    for query, task_count in zip(queries, task_counts, strict=True):
        assert spark.count_scan_tasks(query) <= task_count
    assert lake.run_json("optimize")["commit_count"] == 0, "the optimizer accepts the layout"
    assert lake.run_json("optimize", "--configure-table", "--dry-run")["change"] is None


@pytest.mark.parametrize(("transform", "day_count"), [("day", 120), ("hour", 2)])
def test_spark_moves_short_partitions_to_months(
    shared_lake: OptimizedLake,
    spark: Spark,
    start_cluster: StartCluster,
    transform: str,
    day_count: int,
) -> None:
    lake = shared_lake
    table = create_monthly_table(lake, transform=transform, day_count=day_count)
    cluster = start_cluster(lake.build_config())
    advice = get_advice(cluster.config_path)
    expected_sums = spark.run_sql(SUM_QUERY)
    run_script(spark, advice["recipes"]["spark_monthly_sql"] + advice["recipes"]["spark_sql"])
    assert_predictions(cluster, table, advice["monthly"])
    assert spark.run_sql(SUM_QUERY) == expected_sums


def test_spark_preserves_a_configured_layout_in_partitions_of_many_files(
    shared_lake: OptimizedLake, spark: Spark
) -> None:
    lake = shared_lake
    table = lake.create_table(properties={"write.target-file-size-bytes": "300000"})
    table.update_spec().add_field("played_at", "month").commit()
    append = """INSERT INTO lake.ravel.history SELECT hash(id) % 5000, current_timestamp(),
        md5(string(id)), hash(id, 1) FROM range(60000)"""
    spark.run_sql(append)
    lake.run_json("optimize", "--configure-table", "--no-rewrite", "--yes")
    spark.run_sql(append)
    spark.run_sql(append)
    advice = get_advice(lake.config_path)
    assert advice["table"]["files_per_key"] > 3

    run_script(spark, advice["recipes"]["spark_compaction_sql"])
    spark.run_sql("DELETE FROM lake.ravel.history WHERE listener_id = 7")
    advice = get_advice(lake.config_path)
    assert advice["table"]["file_count"] >= 4 and advice["table"]["files_per_key"] < 1.01
    assert advice["current"]["reads_per_lookup"] < 1.05
    assert advice["current"]["bytes_per_lookup"] < 150_000
    assert lake.run_json("optimize")["commit_count"] == 0


def test_spark_writes_three_pages_per_column(shared_lake: OptimizedLake, spark: Spark) -> None:
    lake = shared_lake
    table = lake.create_table()
    query = """SELECT hash(id) % 5000, timestamp_seconds(id), md5(string(id)), hash(id, 1)
        FROM range(60000)"""
    spark.run_sql(f"INSERT INTO lake.ravel.history {query}")
    lake.run_json("optimize", "--configure-table", "--no-rewrite", "--yes")
    spark.run_sql(f"INSERT OVERWRITE lake.ravel.history {query}")
    with table.io.new_input(lake.list_live_files()[0].file_path).open() as stream:
        content = stream.read()
    row_group = pq.read_metadata(io.BytesIO(content)).row_group(0)
    chunks = [row_group.column(index) for index in range(row_group.num_columns)]
    assert sum(chunk.total_compressed_size for chunk in chunks) == pytest.approx(112 << 10, rel=0.2)
    track_bytes = content[chunks[2].data_page_offset :][: chunks[2].total_compressed_size]
    assert track_bytes.count(ZSTD_MAGIC) == 3 and not chunks[2].has_dictionary_page


def test_the_pyspark_script_merges_by_size(shared_lake: OptimizedLake, spark: Spark) -> None:
    lake, append_count = shared_lake, 24
    lake.create_table().update_spec().add_field("played_at", "month").commit()

    def append_hour(hour: int) -> None:
        spark.run_sql(f"""INSERT INTO lake.ravel.history SELECT id,
            timestamp_seconds({hour} * 3600 + id), md5(string(id + {hour} * 3600)), hash(id, {hour})
            FROM range(3600)""")

    append_hour(0)
    lake.run_json("optimize", "--configure-table", "--no-rewrite", "--yes")
    script, file_counts = get_advice(lake.config_path)["recipes"]["pyspark_merge"], []
    for hour in range(1, append_count):
        append_hour(hour)
        exec(script, {})
        file_counts.append(len(lake.list_live_files()))
    summaries = [snapshot.summary for snapshot in lake.load_table().snapshots()]
    merges = [item for item in summaries if item and item.operation.value == "replace"]
    amplification = sum(int(item["added-records"] or 0) for item in merges) / 3_600 / append_count
    print(f"{amplification:.1f} rows written per appended row; files: {file_counts}")
    assert max(file_counts) <= 5 and 1 < amplification < math.log2(append_count) * 0.75

    for hour in range(744, 745 + append_count // 32):  # February closes January.
        append_hour(hour)
    exec(script, {})
    assert sum(file.partition[0] == 0 for file in lake.list_live_files()) <= 2
    [(row_count,)] = spark.run_sql("SELECT count(DISTINCT track_id) FROM lake.ravel.history")
    assert row_count == 3_600 * (append_count + 1 + append_count // 32)

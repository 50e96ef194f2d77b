"""Known issues of alerts, counters and reports. docs/known-issues.md describes each."""

import re
import shutil
import signal

import pytest
import yaml
from harness.erasure import read_files
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.processes import REPOSITORY, run_tool, wait_until


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
@mark_known_issue("every critical alert needs a metric of a running node")
def test_the_loss_of_all_nodes_fires_a_critical_alert(tmp_path):
    labels = '{job="lakeseek", instance="a"}'
    series = [{"series": f"up{labels}", "values": "1x5 0x55"}] + [
        {"series": name + labels, "values": "1x5 stale"}
        for name in ("lakeseek_build_info", "lakeseek_cluster_is_leader")
    ]

    def write_test(selector):
        expression = f'group(ALERTS{{alertstate="firing"{selector}}})'
        check = {"expr": expression, "eval_time": "30m", "exp_samples": [{"value": 1}]}
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
        rule_files = [str(REPOSITORY / "deploy/monitoring/alerts.yaml")]
        (tmp_path / "test.yaml").write_text(yaml.dump({"rule_files": rule_files, "tests": [test]}))

    write_test("")
    run_tool(tmp_path, "promtool", "test", "rules", "test.yaml")
    write_test(', severity="critical"')
    with expect_known_issue():
        run_tool(tmp_path, "promtool", "test", "rules", "test.yaml")


@mark_known_issue("the downloads of merged segments bypass the counters")
def test_counters_include_the_download_of_shards(
    tmp_path, lake, history_table, emulator, start_cluster
):
    # The short deadline causes a merge. Reads of deltas are counted, so none may remain.
    cluster = start_cluster(lake.build_config() | {"purge_deadline": "6s"})
    [node], store = cluster.nodes, tmp_path / "s3/index"
    history_table.delete("listener_id = 3")
    cluster.wait_for_snapshot(history_table)
    wait_until(lambda: not any("/deltas/" in str(it) for it in read_files(store)), "the merges")
    node.stop(signal.SIGTERM)
    shutil.rmtree(cluster.directory / "node-0/segments")
    cluster.write_config(lake.build_config())
    emulator.send_control("PUT", "requests")
    node.start()
    wait_until(lambda: any(cluster.directory.glob("node-0/segments/**/*.seg")), "a download")
    wait_until(lambda: emulator.list_requested_urls(".seg"), "its request")

    def are_all_reads_counted():
        pattern = r'^lakeseek_index_storage_gets_total{.*purpose="segments"} (\d+)'
        counts = re.findall(pattern, node.send_get("/metrics").text, re.MULTILINE)
        log = emulator.send_control("GET", "requests")
        reads = [it for it in log if it["method"] == "GET" and it["path"].endswith(".seg")]
        return sum(map(int, counts)) >= len(reads)

    with expect_known_issue():
        wait_until(are_all_reads_counted, "the count of all segment reads", 3)

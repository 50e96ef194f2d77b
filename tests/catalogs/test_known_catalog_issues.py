"""Known issues of catalogs and of moved tables. docs/known-issues.md describes each."""

import re

import pyarrow.parquet as pq
import tomli_w
from harness.archives import open_lake
from harness.gateways import FaultProxy
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.optimizer import is_commit
from harness.processes import run_command, wait_until
from harness.table_files import get_snapshot_id


@mark_known_issue("the reload is rejected, and the logged command accepts the old name")
def test_an_index_follows_a_renamed_table(local_lake, local_table, start_cluster):
    cluster = start_cluster(local_lake.build_config(), node_count=0)
    cluster.expect_error("accept-source")
    node = cluster.add_node(environment={"LAKESEEK_WATCH_CONFIG": "true"})
    cluster.wait_until_ready()
    table = local_lake.catalog.rename_table("ravel.history", "ravel.plays")
    table.delete("listener_id = 3")
    cluster.write_config(local_lake.build_config(table="ravel.plays"))

    def is_delete_served():
        return node.get_index_status().get("snapshot_id") == str(get_snapshot_id(table))

    def find_logged_command():
        return re.search("`lakeseek (accept-source[^`]*)`", node.read_log())

    wait_until(lambda: is_delete_served() or find_logged_command(), "the reload")
    if command := find_logged_command():
        values = {"INDEX": "history", "FILE": cluster.config_path}
        arguments = [values.get(word, word) for word in command[1].split()]
        result = run_command(*arguments, "--url", node.url, check=False)
        with expect_known_issue():
            assert result.returncode == 0, result.stderr
    wait_until(is_delete_served, "the delete")


@mark_known_issue("only requests that load the table have X-Iceberg-Access-Delegation")
def test_a_commit_asks_for_vended_credentials(tmp_path, emulator):
    lake = open_lake(tmp_path, emulator)
    lake.create_table()
    input_path, config_path = tmp_path / "input.parquet", tmp_path / "lakeseek.toml"
    pq.write_table(generate_history(1), input_path)
    commit_headers = []

    def record_commit(request):
        if is_commit(request):
            commit_headers.append(request.headers["X-Iceberg-Access-Delegation"])

    def add_credentials(reply):
        if "metadata" in reply:
            reply["config"] = {"s3.access-key-id": "dummy", "s3.secret-access-key": "dummy"}

    with FaultProxy(emulator.url) as proxy:
        proxy.intercept_request, proxy.edit_reply = record_commit, add_credentials
        catalog = {"type": "rest", "uri": f"{proxy.url}/_catalog", "vended_credentials": True}
        config_path.write_text(tomli_w.dumps(lake.build_config() | {"catalogs": {"lake": catalog}}))
        run_command("write", "history", input_path, "--config", config_path)
    assert commit_headers
    with expect_known_issue():
        assert set(commit_headers) == {"vended-credentials"}

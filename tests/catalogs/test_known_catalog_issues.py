"""Known issues of catalogs and of moved tables. docs/known-issues.md describes each."""

import pyarrow.parquet as pq
import tomli_w
from harness.archives import open_lake
from harness.gateways import FaultProxy
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import generate_history
from harness.optimizer import is_commit
from harness.processes import run_command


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

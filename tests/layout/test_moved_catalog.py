"""`write` and `optimize` do not commit to a catalog that the index has left."""

import shutil
import signal
import subprocess
import threading

import pyarrow.parquet as pq
import tomli_w
from harness.lake import generate_history
from harness.processes import BINARY, run_command, wait_until

REFUSAL = "the index has moved from"


def test_jobs_refuse_the_retired_address(local_lake, start_cluster, tmp_path):
    table = local_lake.create_table()
    pq.write_table(generate_history(1), tmp_path / "input.parquet")
    old_config, old_path = local_lake.build_config(), tmp_path / "old.toml"
    old_path.write_text(tomli_w.dumps(old_config))
    write = ["write", "history", tmp_path / "input.parquet", "--allow-duplicates"]
    optimize = ["optimize", "history", "--config", old_path]
    # No index exists yet.
    run_command(*write, "--config", old_path)
    cluster = start_cluster(old_config)
    [node] = cluster.nodes
    command = [BINARY, *optimize, "--interval", "200ms"]
    service = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        while "nothing to rewrite" not in service.stdout.readline():
            assert service.poll() is None
        shutil.copy(tmp_path / "catalog.db", tmp_path / "moved.db")
        catalog = {"type": "sql", "uri": f"sqlite:///{tmp_path}/moved.db"}
        cluster.write_config(old_config | {"catalogs": {"lake": catalog}})
        acceptance = ["accept-source", "history", "--config", cluster.config_path]
        run_command(*acceptance, "--url", node.url)
        # Both addresses are accepted.
        run_command(*optimize)
        node.stop(signal.SIGTERM)
        node.start()
        cluster.wait_until_ready()
        run_command(*acceptance, "--url", node.url, "--replace")
        _, errors = service.communicate(timeout=120)
    finally:
        service.kill()
    assert service.returncode == 1 and REFUSAL in errors

    metadata_location = table.refresh().metadata_location
    for arguments in ([*write, "--config", old_path], [*optimize, "--rewrite-all"]):
        result = run_command(*arguments, check=False)
        assert result.returncode == 1 and REFUSAL in result.stderr
    assert table.refresh().metadata_location == metadata_location
    run_command(*write, "--config", cluster.config_path)

    # The store's path leads through a file, so every read of it fails.
    old_path.write_text(tomli_w.dumps(old_config | {"index_store": f"file://{old_path}/store"}))
    run_command(*write, "--config", old_path)


def test_a_running_write_does_not_commit_to_a_retired_address(
    tmp_path, lake, history_table, emulator, start_cluster
):
    cluster = start_cluster(lake.build_config())
    [node], input_path, old_path = cluster.nodes, tmp_path / "input.parquet", tmp_path / "old.toml"
    pq.write_table(generate_history(2), input_path)
    shutil.copy(cluster.config_path, old_path)
    metadata_location = history_table.metadata_location
    emulator.add_fault({"type": "hold_reply"}, method="PUT", suffix=".parquet")
    with subprocess.Popen([BINARY, "write", "history", input_path, "--config", old_path]) as job:
        try:
            wait_until(lambda: emulator.send_control("GET", "held")["count"], "the upload")
            shutil.copy(tmp_path / "catalog.db", tmp_path / "moved.db")
            catalog = {"type": "sql", "uri": f"sqlite:///{tmp_path}/moved.db"}
            cluster.write_config(cluster.config | {"catalogs": {"lake": catalog}})
            command = ["accept-source", "history", "--config", cluster.config_path]
            run_command(*command, "--url", node.url)
            node.stop(signal.SIGTERM)
            node.start()
            cluster.wait_until_ready()
            run_command(*command, "--url", node.url, "--replace")
            emulator.clear_faults()
            emulator.send_control("DELETE", "held")
            job.wait(timeout=120)
        finally:
            job.kill()
    assert history_table.refresh().metadata_location == metadata_location
    assert job.returncode == 1


def test_a_job_refuses_settings_that_resolve_to_the_old_catalog(
    local_lake, local_table, start_cluster, tmp_path, monkeypatch
):
    pq.write_table(generate_history(2), tmp_path / "input.parquet")
    catalog = {"type": "sql", "uri": "sqlite:///catalog.db"}
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(local_lake.build_config() | {"catalogs": {"lake": catalog}})
    [node], arguments = cluster.nodes, ["--config", cluster.config_path]
    (tmp_path / "moved").mkdir()
    shutil.copy(tmp_path / "catalog.db", tmp_path / "moved")
    monkeypatch.chdir(tmp_path / "moved")
    run_command("accept-source", "history", *arguments, "--url", node.url, "--replace")
    write = ["write", "history", tmp_path / "input.parquet", "--allow-duplicates", *arguments]
    run_command(*write)
    monkeypatch.chdir(tmp_path)
    result = run_command(*write, check=False)
    assert result.returncode == 1 and REFUSAL in result.stderr


def test_a_silent_index_store_does_not_delay_a_commit(optimized_lake):
    """A wait between the load of the table and the commit loses against every other writer."""
    lake, record_reads = optimized_lake, []
    lake.create_table().append(generate_history(1))
    path = lake.write_input(generate_history(2))
    has_upload, has_ended = threading.Event(), threading.Event()

    def delay_record_read(request):
        if request.command == "PUT" and request.path.endswith(".parquet"):
            has_upload.set()
        if request.path == "/index/store/indexes/history/source":
            record_reads.append(has_upload.is_set())
            has_ended.wait(timeout=120)

    with lake.intercept_requests(delay_record_read):
        result = lake.run_write(path)
        has_ended.set()
    assert result.returncode == 0, result.stderr
    assert has_upload.is_set() and set(record_reads) == {False}

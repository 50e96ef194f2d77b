"""A job deletes no file that a commit named, and commits no file that may have been deleted."""

import json
import signal
import threading
import time
from subprocess import PIPE, Popen

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w
from harness.gateways import forward_request
from harness.lake import Lake, generate_history
from harness.mock_server import MockServer
from harness.optimizer import DENIAL, is_commit, is_deletion
from harness.processes import BINARY, run_command, wait_until

ROWS = generate_history(1, 10)


def register_copy(lake, is_gc_enabled="true"):
    location = lake.catalog.load_table("ravel.history").metadata_location
    copy = lake.catalog.register_table("ravel.copy", location)
    copy.transaction().set_properties({"gc.enabled": is_gc_enabled}).commit_transaction()
    return copy


def append_rows(lake, **index_settings):
    """Also recovers the jobs that have ended."""
    lake.expire_leases()
    lake.write_config(**index_settings)
    lake.run_json("write", "history", lake.write_input(ROWS), "--allow-duplicates")
    lake.write_config()


def append_without_cleanup(lake):
    commits = []

    def deny_deletions_after_commit(request):
        commits.extend([request] * is_commit(request))
        return DENIAL if commits and is_deletion(request) else None

    with lake.intercept_requests(deny_deletions_after_commit):
        lake.run_json("write", "history", lake.write_input(ROWS))
    assert lake.list_orphans(), "the intents must remain"


@pytest.mark.parametrize("copy_kind", ["name", "catalog"])
def test_recovery_on_a_copy_keeps_the_files_of_the_original(optimized_lake, copy_kind):
    lake = optimized_lake
    lake.create_table().append(ROWS)
    other_lake = Lake(lake.directory, lake.emulator.url)
    other_lake.catalog.register_table("ravel.history", lake.load_table().metadata_location)
    register_copy(lake)
    append_without_cleanup(lake)
    if copy_kind == "catalog":
        lake.catalog_config = other_lake.catalog_config
    append_rows(lake, table="ravel.copy" if copy_kind == "name" else "ravel.history")
    lake.assert_rows(pa.concat_tables([ROWS, ROWS]))


def test_recovery_keeps_a_rolled_back_commit_that_a_copy_uses(optimized_lake):
    lake, table = optimized_lake, optimized_lake.create_table()
    table.append(ROWS)
    parent_id = table.current_snapshot().snapshot_id
    lake.emulator.add_fault({"type": "hold_reply"}, method="POST", prefix="_catalog/", max_count=1)
    with lake.start_optimizer("--rewrite-all"):
        wait_until(lambda: lake.emulator.send_control("GET", "held")["count"], "the commit")
    lake.release_replies()
    copy = register_copy(lake, "false")
    table.refresh().manage_snapshots().rollback_to_snapshot(parent_id).commit()
    table.maintenance.expire_snapshots().by_id(copy.current_snapshot().snapshot_id).commit()
    append_rows(lake)
    assert len(copy.scan().to_arrow()) == len(ROWS)


def test_a_later_commit_does_not_make_earlier_uploads_look_uncommitted(optimized_lake):
    """A repartitioning commits twice. Deletions fail in between, and then the job is killed."""
    lake, commits, deletions, has_ended = optimized_lake, [], [], threading.Event()
    rows = lake.create_monthly_table(row_count=50)
    register_copy(lake)

    def disturb_cleanup(request):
        if is_commit(request) and b"add-snapshot" in request.body:
            commits.append(request)
        elif is_deletion(request) and len(commits) == 1:
            return DENIAL
        elif is_deletion(request) and len(commits) == 2:
            deletions.append(request)
        elif deletions and request.path.startswith("/_catalog"):
            optimizer.kill()
            has_ended.set()
        return None

    with (
        lake.intercept_requests(disturb_cleanup),
        lake.start_optimizer("--repartition", "--yes") as optimizer,
    ):
        wait_until(has_ended.is_set, "the end of the job")
    append_rows(lake, table="ravel.copy")
    lake.assert_rows(rows)


@pytest.mark.parametrize("deletes_metadata", [False, True])
def test_commits_to_a_copy_keep_the_metadata_file_of_the_original(lake, tmp_path, deletes_metadata):
    config_path, input_path = tmp_path / "write.toml", tmp_path / "rows.parquet"
    pq.write_table(ROWS, input_path)
    arguments = ["write", "history", input_path, "--config", config_path]
    config_path.write_text(tomli_w.dumps(lake.build_config()))
    run_command(*arguments, "--create", "s3://lake/history", "--buckets", 1)
    properties = {"write.metadata.previous-versions-max": "3"}
    if deletes_metadata:
        properties["write.metadata.delete-after-commit.enabled"] = "true"
    copy = register_copy(lake, str(not deletes_metadata))
    copy.transaction().set_properties(properties).commit_transaction()
    config_path.write_text(tomli_w.dumps(lake.build_config(table="ravel.copy")))
    for _ in range(3):
        run_command(*arguments, "--allow-duplicates")
    assert len(lake.catalog.load_table("ravel.history").scan().to_arrow()) == len(ROWS)


def test_a_delayed_commit_of_version_1_can_succeed_after_a_rollback(optimized_lake):
    lake, table = optimized_lake, optimized_lake.create_table(properties={"format-version": "1"})
    table.append(ROWS)
    parent_id, delayed_requests = table.current_snapshot().snapshot_id, []

    def delay_first_commit(request):
        if not is_commit(request) or delayed_requests:
            return None
        optimizer.kill()
        delayed_requests.append(request.body)
        return 504, b"", {}

    with lake.intercept_requests(delay_first_commit):
        with lake.start_optimizer("--rewrite-all") as optimizer:
            wait_until(lambda: delayed_requests, "the commit")
        lake.expire_leases()
        lake.run_json("write", "history", lake.write_input(ROWS))
    table.refresh().manage_snapshots().rollback_to_snapshot(parent_id).commit()
    lake.update_table(*json.loads(delayed_requests[0])["updates"])
    lake.assert_rows(ROWS)


@pytest.mark.parametrize(
    ("suffix", "permits_deletion"),
    [(".parquet", True), ("-m0.avro", False), (".metadata.json", True)],
)
def test_a_job_does_not_commit_after_a_pause_beyond_its_lease(
    lake, emulator, tmp_path, suffix, permits_deletion
):
    """Another engine's orphan removal may delete the uploads, and revokes no lease."""
    lease_seconds, table = 10, lake.create_table()
    config_path, input_path = tmp_path / "write.toml", tmp_path / "rows.parquet"
    pq.write_table(ROWS, input_path)

    def pause_at_upload(request):
        if is_deletion(request) and not permits_deletion:
            return DENIAL
        if request.command == "PUT" and request.path.endswith(suffix) and not has_paused.is_set():
            has_paused.set()
            process.send_signal(signal.SIGSTOP)
            expiry_time = time.time() + lease_seconds + 1
            wait_until(lambda: time.time() > expiry_time, "the end of the lease")
            process.send_signal(signal.SIGCONT)
        return forward_request(request, emulator.url)

    has_paused = threading.Event()
    with MockServer(pause_at_upload) as proxy:
        lake.storage_config["endpoint"] = proxy.url
        config_path.write_text(tomli_w.dumps(lake.build_config()))
        command = [BINARY, "write", "history", input_path, "--config", config_path]
        with Popen(
            [*command, "--lease-duration", f"{lease_seconds}s"], stderr=PIPE, text=True
        ) as process:
            _, error = process.communicate(timeout=600)
    assert process.returncode == 1 and "not renewed within --lease-duration" in error
    assert table.refresh().current_snapshot() is None


def test_one_denied_deletion_does_not_disable_the_records_of_a_job(optimized_lake):
    lake = optimized_lake
    lake.create_table().append(ROWS)
    lake.emulator.add_fault({"type": "error", "status": 403}, method="DELETE", max_count=1)
    with lake.start_held_optimizer("--rewrite-all"):
        assert list(lake.directory.rglob("_lakeseek-jobs/*/lease"))
    lake.release_replies()
    lake.emulator.clear_faults()
    lake.wait_for_cleanup()


def test_a_killed_job_is_recovered_once_its_lease_duration_has_passed(optimized_lake):
    lake = optimized_lake
    lake.create_table().append(ROWS)
    with lake.start_held_optimizer("--rewrite-all", "--lease-duration", "20s"):
        assert lake.list_orphans()
    lake.release_replies()
    lake.emulator.clear_faults()
    wait_until(lambda: lake.run_json("optimize") and not lake.list_orphans(), "the cleanup")
    lake.assert_rows(ROWS)


def test_a_write_outlasts_a_pause_that_the_store_asks_for(optimized_lake):
    """The store refuses more requests than a transfer has attempts."""
    lake, uploads = optimized_lake, []
    lake.create_table()

    def refuse_first_uploads(request):
        if request.command == "PUT" and request.path.endswith(".parquet"):
            uploads.append(request)
            if len(uploads) <= 7:
                return 503, b"<Error><Code>SlowDown</Code></Error>", {"retry-after": "20"}

    with lake.intercept_requests(refuse_first_uploads):
        lake.run_json("write", "history", lake.write_input(ROWS))
    lake.assert_rows(ROWS)

"""The synthesis of `ravel`'s index survives the loss of its processes and the store's errors."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.emulator import Emulator
from harness.processes import BINARY, reserve_port, run_command, wait_until

WORKLOAD = ["bench", "ravel", "--table-size", "200MB", "--rows-per-listener", "4000"]
SHARD_COUNT = 16
INDEX = {"name": "history", "catalog": "lake", "table": "ravel.history"}
INDEX |= {"key_column": "listener_id", "order_column": "played_at"}
SETTINGS = """\
index_store = "s3://index/prod"
storage = {{ region = "us-east-1", access_key_id = "{name}", secret_access_key = "dummy" }}
catalogs.lake = {{ type = "rest", uri = "{url}/_catalog" }}
[[indexes]]
min_shard_count = {shard_count}
"""


@pytest.mark.skipif(sys.platform != "linux", reason="the benchmark needs Linux")
def test_synthesis_resumes_and_repeats_the_shards_of_lost_workers(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    with contextlib.ExitStack() as stack:
        options = ["--bucket", "ravel-lake", "--virtual-table", *WORKLOAD[3:]]
        emulator = Emulator(tmp_path, options=options)
        stack.callback(emulator.stop)
        address = f"127.0.0.1:{stack.enter_context(reserve_port())}"

        def start_part(*arguments: object) -> subprocess.Popen[bytes]:
            command = [BINARY, *WORKLOAD, "--endpoint", emulator.url, "--data-dir", tmp_path]
            command += ["--part", *map(str, arguments)]
            # With one thread, a process runs two tasks at a time.
            process = subprocess.Popen(command, env=os.environ | {"TOKIO_WORKER_THREADS": "1"})
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        def start_synthesis(name: str, *arguments: object) -> subprocess.Popen[bytes]:
            settings = SETTINGS.format(name=name, url=emulator.url, shard_count=SHARD_COUNT)
            path = tmp_path / f"{name}.toml"
            path.write_text(settings + "".join(f'{key} = "{INDEX[key]}"\n' for key in INDEX))
            return start_part("synthesize", "--config", path, "--nodes", 1, *arguments)

        def read_manifests() -> dict[Path, bytes]:
            return {path: path.read_bytes() for path in tmp_path.glob("s3/**/shards/*/manifest")}

        catalog_uri = f"{emulator.url}/_catalog"
        start_part("write", "--catalog-uri", catalog_uri, "--start-file", tmp_path / "absent")

        emulator.add_fault({"type": "hold_reply"}, method="PUT", suffix="/manifest")
        coordinator = start_synthesis("first", "--listen", address)
        wait_until(lambda: len(read_manifests()) == 2, "two shards")
        coordinator.kill()
        coordinator.wait()
        emulator.clear_faults()
        kept_manifests = read_manifests()

        # The second coordinator runs no task until it has stored the file tracker.
        emulator.add_fault({"type": "hold_reply"}, method="PUT", suffix=".tracker")
        for name in ("killed", "stopped"):
            emulator.add_fault({"type": "hold_reply"}, suffix=".seg", access_key_id=name)
        emulator.add_fault(
            {"type": "error", "status": 403}, method="PUT", suffix=".seg", max_count=2
        )
        report_path = tmp_path / "report.json"
        coordinator = start_synthesis("second", "--listen", address, "--output", report_path)
        killed, stopped = (
            start_synthesis(name, "--coordinator", address) for name in ("killed", "stopped")
        )
        wait_until(lambda: emulator.send_control("GET", "held")["count"] == 5, "held uploads")
        killed.kill()
        stopped.send_signal(signal.SIGSTOP)
        emulator.send_control("DELETE", "held")
        assert coordinator.wait(timeout=300) == 0

        report = json.loads(report_path.read_text())["synthesis_v1"]
        assert report["synthesis_kept_shards"] == len(kept_manifests) == 2
        assert report["synthesis_failed_attempts"] == 2 <= report["synthesis_repeated_stragglers"]
        manifests = read_manifests()
        assert len(manifests) == SHARD_COUNT and kept_manifests.items() <= manifests.items()
        stopped.send_signal(signal.SIGCONT)
        stopped.wait(timeout=300)
        assert read_manifests() == manifests

        config = {
            "index_store": "s3://index/prod",
            "storage": {"endpoint": emulator.url},
            "catalogs": {"lake": {"type": "rest", "uri": catalog_uri}},
            "indexes": [INDEX],
        }
        options = ["--url", start_cluster(config).nodes[0].url, "--rate", "200", "--json"]
        load = run_command(*WORKLOAD, "--part", "load", *options, "--warmup", "0s", "--duration", 1)
        report = json.loads(load.stdout)
        assert report["wrong_answers"] == 0 < report["checked_answers"]

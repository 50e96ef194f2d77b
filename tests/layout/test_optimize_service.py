"""`optimize --interval --listen`: its probes and metrics."""

import contextlib
import re
import signal
import time

import requests
import yaml
from harness.lake import generate_history
from harness.optimizer import OptimizedLake
from harness.processes import REPOSITORY, reserve_port, wait_until

SUCCESS_METRIC = "lakeseek_optimize_last_success_timestamp_seconds"


def test_probes_and_metrics_follow_the_runs(optimized_lake: OptimizedLake) -> None:
    table, emulator = optimized_lake.create_table(), optimized_lake.emulator
    table.append(generate_history(1, 100_000))
    emulator.add_fault({"type": "error", "status": 403}, method="PUT", suffix=".parquet")
    resources = yaml.safe_load_all((REPOSITORY / "deploy/kubernetes/optimize.yaml").read_text())
    [container] = [*resources][1]["spec"]["template"]["spec"]["containers"]
    replaced_options = ("optimize", "--config", "--interval", "--listen", "--json")
    arguments = [text for text in container["args"] if not text.startswith(replaced_options)]
    with (
        reserve_port() as port,
        optimized_lake.start_optimizer(
            *arguments, "--interval=200ms", f"--listen=127.0.0.1:{port}"
        ) as process,
    ):

        def send_get(path: str) -> requests.Response:
            return requests.get(f"http://127.0.0.1:{port}{path}", timeout=60)

        def get_sample(name: str, label: str = "") -> float:
            pattern = rf'^{name}{{.*{label}.*table="ravel.history"}} (\S+)'
            with contextlib.suppress(requests.ConnectionError):
                return sum(map(float, re.findall(pattern, send_get("/metrics").text, re.M)))
            return 0

        ready_path, health_path = (
            container[probe]["httpGet"]["path"] for probe in ("readinessProbe", "livenessProbe")
        )
        wait_until(lambda: get_sample("lakeseek_optimize_runs_total", "failed"), "a failed run")
        assert (send_get(ready_path).status_code, send_get(health_path).status_code) == (503, 200)
        assert get_sample(SUCCESS_METRIC) == 0

        cleared_at = time.time()
        emulator.clear_faults()
        wait_until(lambda: send_get(ready_path).ok, "a successful run")
        assert get_sample(SUCCESS_METRIC) >= cleared_at
        assert get_sample("lakeseek_optimize_files_total", "removed") == 1
        paths = [
            "deploy/monitoring/alerts.yaml",
            "docs/using/optimize.md",
            "docs/operating/runbook.md",
        ]
        documented = "".join((REPOSITORY / path).read_text() for path in paths)
        exported = re.findall(r"^\w+", send_get("/metrics").text, re.M)
        assert set(re.findall(r"lakeseek_optimize_\w+", documented)) <= set(exported)
        process.send_signal(signal.SIGTERM)
        assert process.wait(timeout=60) == 0

"""Emulator replicas, and a benchmark whose parts are separate processes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
import pytest
import requests
from harness.cluster import Cluster
from harness.emulator import Emulator
from harness.processes import BINARY, REPOSITORY, reserve_port, run_command, wait_until

StartStore = Callable[[str], list[Emulator]]


@pytest.fixture
def start_store(tmp_path: Path) -> Iterator[StartStore]:
    """Start a primary, a replica, and a replica that copies from the first one."""
    with contextlib.ExitStack() as stack:

        def start_emulator(name: str, *options: str) -> Emulator:
            (tmp_path / name).mkdir(exist_ok=True)
            emulator = Emulator(tmp_path / name, options=options)
            stack.callback(emulator.stop)
            return emulator

        def start_emulators(prefix: str) -> list[Emulator]:
            primary = start_emulator("primary", "--replicate", prefix)
            parent = start_emulator("parent", "--primary", primary.url)
            child = start_emulator("child", "--primary", primary.url, "--copy-from", parent.url)
            return [primary, parent, child]

        yield start_emulators


def read_object(emulator: Emulator, path: str) -> requests.Response:
    return requests.get(f"{emulator.url}/{path}", timeout=120)


def write_object(emulator: Emulator, path: str, content: bytes) -> None:
    requests.put(f"{emulator.url}/{path}", data=content, timeout=120).raise_for_status()


def wait_for_copy(replica: Emulator, path: str) -> None:
    url = f"{replica.url}/_control/replication/copy"
    wait_until(lambda: requests.post(url, data=path, timeout=120).ok, f"a copy of {path}")


def test_replica_serves_copies_with_the_primarys_metadata(
    start_store: StartStore, tmp_path: Path
) -> None:
    primary, parent, child = start_store("lake/data/")
    for size in (10, 1 << 20):
        path, content = f"lake/data/{size}", os.urandom(size)
        write_object(parent, path, content)
        expected = read_object(primary, path).headers
        wait_for_copy(child, path)
        # A forwarded read would now return these bytes.
        (tmp_path / "primary/s3" / path).write_bytes(bytes(size))
        response = read_object(child, path)
        del response.headers["Date"], expected["Date"]
        assert (response.content, response.headers) == (content, expected)


def test_forwarded_requests_keep_their_meaning(start_store: StartStore) -> None:
    primary, _, child = start_store("lake/data/")
    primary.send_control("PUT", "credentials", {"dummy": "dummy"})
    client = boto3.client("s3", endpoint_url=child.url)
    location = {"Bucket": "index", "Key": "a b/ü+%"}
    etag = client.put_object(**location, Body=b"first", IfNoneMatch="*")["ETag"]
    with pytest.raises(client.exceptions.ClientError, match="PreconditionFailed"):
        client.put_object(**location, Body=b"second", IfNoneMatch="*")
    head = client.head_object(**location)
    assert (head["ETag"], head["ContentLength"]) == (etag, 5)
    assert client.get_object(**location, Range="bytes=1-2")["Body"].read() == b"ir"
    assert client.list_objects_v2(Bucket="index")["Contents"][0]["Key"] == location["Key"]
    get_counts = [e.send_control("GET", "counters")["total"]["gets"] for e in (primary, child)]
    assert get_counts == [0, 1]


def test_reads_never_go_back_during_an_overwrite(start_store: StartStore) -> None:
    emulators = start_store("lake/data/")
    for index, writer in enumerate(emulators):
        path = f"lake/data/{index}"
        write_object(writer, path, b"1")
        wait_for_copy(emulators[-1], path)
        contents = []
        with ThreadPoolExecutor() as executor:
            write = executor.submit(write_object, writer, path, b"2")
            while not write.done():
                contents += [read_object(emulator, path).content for emulator in emulators]
            write.result()
        assert contents == sorted(contents)
        assert {read_object(emulator, path).content for emulator in emulators} == {b"2"}


def test_paused_replica_never_serves_a_deleted_object(start_store: StartStore) -> None:
    primary, _, child = start_store("lake/data/")
    write_object(primary, "lake/data/file", b"content")
    wait_for_copy(child, "lake/data/file")
    child.process.send_signal(signal.SIGSTOP)
    requests.delete(f"{primary.url}/lake/data/file", timeout=120).raise_for_status()
    # The replica cannot learn of the deletion, so only the end of its lease protects the reader.
    primary.process.kill()
    primary.process.wait()
    child.process.send_signal(signal.SIGCONT)
    with pytest.raises(requests.ConnectionError):
        read_object(child, "lake/data/file")


def test_benchmark_parts_merge_into_one_report(
    start_store: StartStore, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    part = ["bench", "main", "--listeners", "500", "--files-per-hour", "3600", "--part"]
    run_command(*part, "generate", "--data-dir", tmp_path / "primary")
    (tmp_path / "primary/store").rename(tmp_path / "primary/s3")
    endpoint = start_store("ravel-lake/history/data/")[-1].url
    catalog_uri = f"{endpoint}/_catalog"
    paths = [tmp_path / name for name in ("commits", "first", "second")]
    index = {"name": "history", "catalog": "lake", "table": "ravel.history"}
    config = {
        "index_store": "s3://index/prod",
        "storage": {"endpoint": endpoint},
        "catalogs": {"lake": {"type": "rest", "uri": catalog_uri}},
        "indexes": [index | {"key_column": "listener_id", "order_column": "played_at"}],
    }
    options = ["--endpoint", endpoint, "--catalog-uri", catalog_uri, "--output", str(paths[0])]
    with subprocess.Popen([BINARY, *part, "write", *options]) as writer:
        try:
            wait_until(paths[0].exists, "the first commits")
            url = start_cluster(config).nodes[0].url
            options = ["--url", url, "--rate", "50", "--warmup", "1s", "--duration", "3s"]
            run_command(*part, "load", *options, "--output", paths[1])
        finally:
            writer.terminate()

    # The second generator has as many lookups as the first, and each took 100 s.
    document = json.loads(paths[1].read_text())
    record = document["load_v1"]
    counts = [sum(second.values()) for second in record["statistics"]["latencies_by_second"]]
    record["statistics"]["latencies_by_second"] = [{"100000000": count} for count in counts]
    paths[2].write_text(json.dumps(document))
    report = json.loads(run_command(*part, "merge", "--json", "--input", *paths).stdout)
    assert (report["generators"], report["offered_rate"], report["wrong_answers"]) == (2, 100, 0)
    assert report["checked_answers"] == 2 * record["answers"]["checked"] > 0
    assert [second["lookups"] for second in report["seconds"]] == [2 * count for count in counts]
    assert report["p50_ms"] < report["p99_ms"] == 100_000

    record["start_unix_ms"] += 60_000
    paths[2].write_text(json.dumps(document))
    result = run_command(*part, "merge", "--input", *paths, check=False)
    assert result.returncode != 0 and "--start-at" in result.stderr


def run_driver(
    directory: Path, action: str, *options: object, index_host_count: int = 2
) -> subprocess.CompletedProcess:
    roles = ["primary", *["replica"] * 2, *["index"] * index_host_count, *["serve"] * 3]
    lines = [f"127.0.0.{number} {role}" for number, role in enumerate([*roles, "load", "load"], 1)]
    (directory / "hosts").write_text("\n".join(lines))
    command = [sys.executable, REPOSITORY / "scripts/cluster_benchmark.py", action, "hosts"]
    command += ["--binary", BINARY, *options]
    return subprocess.run(list(map(str, command)), cwd=directory, capture_output=True, text=True)


def has_process_in(directory: Path) -> bool:
    for link in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (link / "cwd").readlink().is_relative_to(directory):
                return True
    return False


@pytest.mark.skipif(sys.platform != "linux", reason="the hosts run Linux")
def test_driver_runs_a_benchmark_with_faults_on_loopback_hosts(tmp_path: Path) -> None:
    with reserve_port() as store_port, reserve_port() as node_port:
        result = run_driver(
            tmp_path,
            "run",
            *("--workload", "monthly --listeners 500 --files-per-hour 3600"),
            *("--rate", 20, "--seconds", 8, "--settle-seconds", 1),
            *("--kill-at", 1, "--pause-at", 4, "--pause-seconds", 1),
            *("--store-port", store_port, "--node-port", node_port, "--remote-command", "sh"),
        )
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert (report["generators"], report["offered_rate"], report["wrong_answers"]) == (2, 20, 0)
    assert report["checked_answers"] > 0 and report["gets_per_lookup"] > 1
    hosts_directory = tmp_path / "lakeseek-benchmark"
    assert not list(hosts_directory.glob("*/*.pid"))
    wait_until(lambda: not has_process_in(hosts_directory), "the end of all jobs")
    killed_hosts = sorted(path.parent.name for path in tmp_path.glob("results/*/killed"))
    assert killed_hosts in (["127.0.0.4", "127.0.0.6"], ["127.0.0.5", "127.0.0.6"])


@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="the hosts run Linux")
def test_driver_runs_ravel_over_tls_through_a_zone_outage(tmp_path: Path) -> None:
    options = ["--workload", "ravel --table-size 20MB --rows-per-listener 2000"]
    options += ["--credentials", tmp_path / "credentials"]
    assert run_driver(tmp_path, "credentials", *options, index_host_count=0).returncode == 0
    with reserve_port() as store_port, reserve_port() as node_port:
        options += ["--rate", 20, "--seconds", 16, "--settle-seconds", 1, "--sample-seconds", 2]
        options += ["--zones", 3, "--zone-outage-at", 3, "--recovery-seconds", 4]
        options += ["--restart-seconds", 1, "--remote-command", "sh"]
        options += ["--store-port", store_port, "--node-port", node_port]
        result = run_driver(tmp_path, "run", *options, index_host_count=0)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["wrong_answers"] == 0 < report["checked_answers"]
    starts = [step["start_second"] for step in report["fault_steps"].values()]
    assert starts == [0, 3, 7, 11, 13]
    breakdown = report["time_breakdown"]
    phases = {"node_ready", "empty_node_ready", "restarted_node_ready"}
    assert phases <= set(breakdown["phase_seconds"])
    assert set(breakdown["latest_nodes"]) == {"127.0.0.4", "127.0.0.5", "127.0.0.6"}
    assert 0 < breakdown["peak_rss_bytes"] < 1 << 34


@pytest.mark.skipif(sys.platform != "linux", reason="the hosts run Linux")
def test_driver_serves_a_synthesized_index_before_and_after_a_restart(tmp_path: Path) -> None:
    workload = "ravel --table-size 400MB --rows-per-listener 8000 --buckets 6 --compared-percent 50"
    options = ["--workload", workload, "--synthesize-index", "--remote-command", "sh"]
    options += ["--rate", 200, "--seconds", 4, "--settle-seconds", 1]
    options += ["--setting", "row_groups_per_range = 2"]

    def run_phases(results: str, phases: str, *more_options: str) -> str:
        arguments = [*options, "--results", results, "--phase", phases, *more_options]
        result = run_driver(tmp_path, "run", *arguments, index_host_count=0)
        assert result.returncode == 0, result.stderr
        return result.stdout

    with reserve_port() as store_port, reserve_port() as node_port, reserve_port() as other_port:
        options += ["--store-port", store_port, "--node-port", node_port]
        options += ["--synthesis-port", other_port]
        try:
            run_phases("first", "configure,generate,primary,replicas,writer,synthesize,index,serve")
            segment_paths = list(tmp_path.glob("lakeseek-benchmark/*/node/segments/**/*.seg"))
            inodes = [path.stat().st_ino for path in segment_paths]
            run_phases("second", "reconfigure,index,serve", "--cache-size", "2MiB")
            assert inodes and inodes == [path.stat().st_ino for path in segment_paths]
            report = json.loads(run_phases("third", "measure,finish"))
        finally:
            run_phases("last", "stop")
    assert "2MiB" in (tmp_path / "lakeseek-benchmark/127.0.0.4/lakeseek.toml").read_text()
    assert report["wrong_answers"] == 0 < report["digested_answers"] < report["checked_answers"]
    assert 0 < report["scanned_table_bytes"] < report["synthesized_table_bytes"]
    breakdown = report["time_breakdown"]
    assert breakdown["emulators"]["127.0.0.2"]["mean_delay_ms"] > 0
    assert breakdown["generators"]["127.0.0.8"]["send_delay_p99_ms"] > 0
    logs = "".join(path.read_text() for path in tmp_path.glob("third/*/*node.log"))
    assert logs and "building the index" not in logs


@pytest.mark.skipif(sys.platform != "linux", reason="the hosts run Linux")
def test_driver_gives_the_fastest_hosts_to_the_emulators_and_generators(tmp_path: Path) -> None:
    options = ["--phase", "probe", "--probe-seconds", 0.05, "--remote-command", "sh"]
    assert run_driver(tmp_path, "run", *options, index_host_count=0).returncode == 0
    for number in range(1, 9):
        path = tmp_path / f"results/127.0.0.{number}/speed"
        _, start, _, end = path.read_text().splitlines()
        path.write_text("\n".join(["8" if number == 1 else "2", start, str(100 * number), end]))
    lines = run_driver(tmp_path, "assign", index_host_count=0).stdout.splitlines()
    expected = ["primary", *["serve"] * 3, *["load"] * 2, *["replica"] * 2]
    assert [line.split()[1] for line in lines] == expected


def test_driver_plan_runs_nothing_and_its_scripts_run_alone(tmp_path: Path) -> None:
    plan = run_driver(tmp_path, "plan", "--kill-at", 140).stdout
    assert [path.name for path in tmp_path.iterdir()] == ["hosts"]
    assert plan.count("--rate 60000.0") == 2
    assert plan.count("--copy-from http://127.0.0.2:9000") == 1

    resolver = tmp_path / "resolver"
    resolver.write_text("127.0.0.1 localhost\n")
    store_lines = "127.0.0.2 lakeseek-store\n127.0.0.3 lakeseek-store\n"
    for phase, expected in (("configure", store_lines), ("configure", store_lines), ("stop", "")):
        options = ("--resolver-file", resolver, "--phase", phase, "--host", "127.0.0.6")
        script = run_driver(tmp_path, "plan", *options).stdout
        subprocess.run("sh", input=script, text=True, cwd=tmp_path, check=True)
        assert resolver.read_text() == "127.0.0.1 localhost\n" + expected

    result = run_driver(tmp_path, "plan", "--kill-at", 1, "--fault-percent", 100)
    assert result.returncode == 1 and "all 3 serve hosts" in result.stderr

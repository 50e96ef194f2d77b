#!/usr/bin/env python3
"""Runs `lakeseek bench` on many machines.

Each line of the hosts file is `HOST ROLE`. The roles are primary (one emulator, and the table's
writer), replica (more emulators), serve, load, and optionally index and spare. Without index
hosts, the serving nodes index too. Every host needs Linux, curl, awk, setsid, GNU coreutils, the
lakeseek binary and a synchronized clock.

`credentials` writes the files of --credentials. `plan` prints each host's script for each phase.
`run` executes the phases in order, each on all its hosts at once, then collects the results and
reports. `report` merges results collected earlier. `assign` reads the results of the phase `probe`,
and prints a hosts file in which the emulators and generators have the fastest hosts.
"""

import argparse
import io
import shlex
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_driver.host_speed import print_assignment
from benchmark_driver.hosts import STORE_NAME, Host
from benchmark_driver.plan import REPLICAS_PER_NODE, WARMUP_SECONDS, Plan
from benchmark_driver.report import print_report
from benchmark_driver.shell import SHELL_FUNCTIONS

MAX_CONCURRENT_HOSTS = 1_024


def write_credentials(plan: Plan) -> None:
    options = plan.options
    if not options.credentials:
        sys.exit("credentials needs --credentials DIRECTORY")
    names = [STORE_NAME, *(host.name for host in plan.fleet.all_hosts)]
    command = [options.local_binary or options.binary, "bench", *options.workload]
    command += ["--part", "credentials", "--credentials-dir", options.credentials]
    subprocess.run([*command, "--url", ",".join(f"https://{name}" for name in names)], check=True)


def print_plan(plan: Plan) -> None:
    options = plan.options
    if options.host and not any(host.name == options.host for host in plan.fleet.all_hosts):
        sys.exit(f"--host {options.host} is not in {options.hosts}")
    steps = plan.list_steps()
    print(SHELL_FUNCTIONS)
    for step in steps:
        for host, script in plan.build_scripts(step, host_name=options.host).items():
            print(f"# Phase {','.join(step)} on {host.name} ({host.role})\n{script}")


def run_scripts(remote_command: str, scripts: dict[Host, str]) -> dict[Host, bytes]:
    """Run each script on its host, all at once, and return their outputs."""

    def run_script(host: Host) -> subprocess.CompletedProcess[bytes]:
        command = [word.replace("{host}", host.name) for word in shlex.split(remote_command)]
        script = SHELL_FUNCTIONS + scripts[host]
        return subprocess.run(command, input=script.encode(), capture_output=True)

    with ThreadPoolExecutor(MAX_CONCURRENT_HOSTS) as executor:
        results = dict(zip(scripts, executor.map(run_script, scripts), strict=True))
    if failures := [(host, result) for host, result in results.items() if result.returncode]:
        host, result = failures[0]
        message = result.stderr.decode(errors="replace")
        sys.exit(f"{len(failures)} hosts failed. {host.name} ({host.role}):\n{message}")
    return {host: result.stdout for host, result in results.items()}


def run_plan(plan: Plan) -> None:
    options, steps = plan.options, plan.list_steps()

    def run_step(step: list[str]) -> None:
        print(f"Phase {','.join(step)}", file=sys.stderr, flush=True)
        start_time = int(time.time()) + options.settle_seconds + WARMUP_SECONDS
        run_scripts(options.remote_command, plan.build_scripts(step, start_time))

    options.results.mkdir(parents=True)
    try:
        for step in steps:
            if step != ["stop"]:
                run_step(step)
    finally:
        if ["stop"] in steps:
            run_step(["stop"])
    hosts = plan.fleet.all_hosts if ["probe"] in steps else plan.fleet.hosts
    # Status 1 means that a running job has appended to its log.
    scripts = {
        host: f"tar -czC {plan.fleet.get_directory(host)}/results . || [ $? = 1 ]" for host in hosts
    }
    for host, content in run_scripts(options.remote_command, scripts).items():
        directory = options.results / host.name
        directory.mkdir()
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            for member in archive:
                if member.isfile() and (file := archive.extractfile(member)):
                    (directory / Path(member.name).name).write_bytes(file.read())
    if ["finish"] in steps:
        print_report(plan)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("action", choices=("credentials", "plan", "run", "report", "assign"))
    add("hosts", type=Path, help="the hosts file")
    add("--workload", type=shlex.split, default="main", help="a scenario and its table's options")
    add("--synthesize-index", action="store_true", help="compute the base index of ravel")
    add("--rate", type=float, default=120_000, help="lookups per second of all load hosts")
    add("--seconds", type=int, default=300, help="length of the measured period")
    add("--settle-seconds", type=int, default=30, help="idle time before the warm-up")
    add("--kill-at", type=int, metavar="SECOND", help="kill the leader and some serving nodes")
    add("--pause-at", type=int, metavar="SECOND", help="pause other serving nodes")
    add("--pause-seconds", type=int, default=22)
    add("--fault-percent", type=float, default=10, help="serving nodes that each fault affects")
    add("--zones", type=int, default=1, help="spread the nodes and clients over this many zones")
    add("--zone-outage-at", type=int, metavar="SECOND", help="start the faults of zone-outage")
    add("--recovery-seconds", type=int, default=60, help="from the zone's return to the next fault")
    add("--restart-seconds", type=int, default=5, help="between the restarts of a zone's nodes")
    add("--credentials", type=Path, metavar="DIRECTORY", help="use TLS and a JWT, with these files")
    add("--digested-percent", type=int, default=10, help="answers whose values are checked")
    add("--load-arguments", default="", help="more options for the load generators")
    add("--sample-seconds", type=int, default=10, help="between samples of CPU time and metrics")
    add("--profile", default="brief", help="the emulators' storage profile")
    add("--cache-size", default="1MiB")
    add("--setting", action="append", default=[], metavar="TOML", help="a top-level node setting")
    add("--index-setting", action="append", metavar="TOML", help="replaces the scenario's")
    add(
        "--resolver-file",
        metavar="PATH",
        help=f"/etc/hosts, to spread each node over {REPLICAS_PER_NODE} replicas instead of one",
    )
    add("--binary", default="lakeseek", help="an absolute path or a command name, on the hosts")
    add("--server-binary", help="for the nodes, to compare builds (default: --binary)")
    add("--local-binary", help="on this machine, for the report (default: --binary)")
    add("--directory", default="lakeseek-benchmark", help="the working directory on the hosts")
    add("--store-port", type=int, default=9_000)
    add("--node-port", type=int, default=7_480)
    add("--synthesis-port", type=int, default=9_001, help="of the coordinator, on the primary")
    add("--probe-seconds", type=float, default=5, help="length of the phase probe")
    add("--timeout", type=int, default=1_800, help="seconds that a server may take to start")
    add("--results", type=Path, default="results", help="has a directory of results per host")
    add("--remote-command", default="ssh {host} sh", help="runs its input as a script on {host}")
    add("--phase", type=lambda text: text.split(","), metavar="NAME,...", help="only these phases")
    add("--host", help="for plan: print only this host's scripts")
    options = parser.parse_args()
    if not options.workload:
        parser.error("--workload needs a scenario")
    if options.action == "run" and options.results.exists():
        parser.error(f"--results {options.results} already exists")
    return options


if __name__ == "__main__":
    arguments = parse_options()
    actions = {"plan": print_plan, "run": run_plan, "report": print_report}
    actions["assign"] = lambda plan: print_assignment(plan.fleet)
    {"credentials": write_credentials, **actions}[arguments.action](Plan(arguments))

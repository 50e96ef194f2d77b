"""Builds each host's shell script for each phase. Nothing here runs a command."""

import argparse
import json
import shlex
import sys
from collections.abc import Callable, Sequence

from .faults import FaultSchedule
from .host_speed import build_probe
from .hosts import ALL_ROLES, NODE_ROLES, ROLES, STORE_NAME, STORE_ROLES, Fleet, Host
from .node_settings import format_node_settings
from .shell import SHELL_FUNCTIONS, format_file
from .startup import Startup

# As many as one DNS answer of S3 has. A node stops using up to half of them if they are slow.
REPLICAS_PER_NODE = 8
WARMUP_SECONDS = 10
CREDENTIAL_FILES = ("tls.crt", "tls.key", "jwks.json", "token")
STARTUP_PHASES = ["configure", "generate", "primary", "replicas", "writer", "synthesize"]
# These run only if --phase names them.
OPTIONAL_PHASES = ("probe", "reconfigure")
# The limits of `ravel`, as in docs/operating/benchmarking.md.
GETS_PER_SECOND_PER_PREFIX = 5_500
INDEX_PREFIX_COUNT = 16
# Those of the prefixes that have the primary's objects.
POOLED_PREFIX_COUNT = 4
FULL_NODE_COUNT = 240


class Plan:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.fleet = Fleet(options)
        self.faults = FaultSchedule(self.fleet)
        startup = Startup(self.fleet)
        self.phases: dict[str, tuple[Sequence[str], Callable[[Host], list[str]]]] = {
            "probe": (ALL_ROLES, lambda _host: build_probe(options.probe_seconds)),
            "configure": (ROLES, self.build_configuration),
            "generate": (STORE_ROLES, startup.build_generation),
            "primary": (("primary",), startup.build_store_start),
            "replicas": (("replica",), startup.build_store_start),
            "writer": (("primary",), startup.build_writer_start),
            "synthesize": (ALL_ROLES, startup.build_synthesis),
            "reconfigure": (NODE_ROLES, self.build_reconfiguration),
            "index": (ALL_ROLES, self.build_leader_start),
            "serve": (NODE_ROLES, self.build_node_start),
            "measure": (ROLES, self.build_measurement),
            "finish": (ROLES, self.build_finish),
            "stop": (ALL_ROLES, self.build_stop),
        }

    def list_steps(self) -> list[list[str]]:
        """Return the phases to run. Within a step, no host waits for the others."""
        names = self.options.phase or [name for name in self.phases if name not in OPTIONAL_PHASES]
        steps: list[list[str]] = []
        for name in names:
            if name not in self.phases:
                sys.exit(f"--phase {name} is not among {', '.join(self.phases)}")
            if self.fleet.is_virtual and steps and {name, *steps[-1]} <= {*STARTUP_PHASES}:
                steps[-1].append(name)
            else:
                steps.append([name])
        return steps

    def build_scripts(
        self, step: list[str], start_time: int | None = None, host_name: str | None = None
    ) -> dict[Host, str]:
        variables = [f"deadline=$(($(date +%s) + {self.options.timeout}))"]
        if "measure" in step:
            variables.append(f"start_time={start_time or '${START_TIME:?}'}")
        scripts = {}
        for host in self.fleet.all_hosts:
            if host_name not in (None, host.name):
                continue
            builders = [
                build for roles, build in map(self.phases.__getitem__, step) if host.role in roles
            ]
            if lines := [line for build_lines in builders for line in build_lines(host)]:
                directory = self.fleet.get_directory(host)
                prologue = ["set -u", f"mkdir -p {directory}/results", f"cd {directory}"]
                scripts[host] = "\n".join(
                    ["set -e", "(", *prologue, *variables, *lines, ") </dev/null", ""]
                )
        return scripts

    def build_configuration(self, host: Host) -> list[str]:
        lines = ["rm -rf node token start-changes", "find results -type f ! -name speed -delete"]
        if directory := self.options.credentials:
            for name in CREDENTIAL_FILES:
                lines += format_file(name, (directory / name).read_text())
        return lines + (self.build_node_configuration(host) if host.role in NODE_ROLES else [])

    def build_node_configuration(self, host: Host) -> list[str]:
        stores = self.fleet.by_role["replica"] or self.fleet.stores
        store_name, lines = stores[host.index % len(stores)].name, []
        if path := self.options.resolver_file:
            store_name = STORE_NAME
            indexes = range(host.index * REPLICAS_PER_NODE, (host.index + 1) * REPLICAS_PER_NODE)
            names = dict.fromkeys(stores[index % len(stores)].name for index in indexes)
            lines = self.build_resolver_cleanup() + [
                f"getent ahostsv4 {name} | awk 'NR == 1 {{print $1, \"{STORE_NAME}\"}}'"
                f" >>{shlex.quote(path)}"
                for name in names
            ]
        endpoint = f"{self.fleet.scheme}://{store_name}:{self.options.store_port}"
        primary_url = self.fleet.get_store_url(self.fleet.primary)
        settings = format_node_settings(self.options, host, endpoint, primary_url)
        return lines + format_file("lakeseek.toml", settings)

    def build_reconfiguration(self, host: Host) -> list[str]:
        """Keeps the node's disk. The phases `index` and `serve` then start it again."""
        return [
            "stop_job node",
            "[ ! -f results/node.log ] || mv results/node.log results/previous-node.log",
            *self.build_node_configuration(host),
        ]

    def build_resolver_cleanup(self) -> list[str]:
        # The file is overwritten in place, because a container's cannot be replaced.
        path = shlex.quote(self.options.resolver_file)
        return [f"sed '/ {STORE_NAME}$/d' {path} >resolver", f"cat resolver >{path}"]

    def build_leader_start(self, host: Host) -> list[str]:
        """One indexer starts early, so that the leader is in the zone that an outage freezes."""
        # A slow worker may not have noticed the end.
        lines = ["stop_job synthesis"] if self.options.synthesize_index else []
        if host == self.fleet.first_leader:
            url = f"{self.fleet.get_node_url(host)}/metrics"
            wait = f"wait_for_text node {url} '^lakeseek_cluster_is_leader 1'"
            lines += [self.fleet.format_node_start(host), wait]
        return lines

    def build_node_start(self, host: Host) -> list[str]:
        start = [] if host == self.fleet.first_leader else [self.fleet.format_node_start(host)]
        url = self.fleet.get_node_url(host)
        if host.role == "index":
            return [*start, f"wait_for_text node {url}/health ''"]
        return [*start, f"time_phase node_ready wait_for_text node {url}/ready ''"]

    def format_rate_limits(self) -> str:
        """The primary limits the reads of the head and its other objects. Otherwise each emulator
        limits only its own clients. All use the index store alike, so they divide its limit. A hot
        key's reads come from few nodes, so each gets the table's whole limit."""
        fleet = self.fleet
        rate = GETS_PER_SECOND_PER_PREFIX * min(1, len(fleet.by_role["serve"]) / FULL_NODE_COUNT)
        pooled_limit = {
            "prefix": "ravel-index/",
            "gets_per_second": round(rate),
            "partition_count": POOLED_PREFIX_COUNT,
            "is_pooled": True,
        }
        divided_limit = {
            "prefix": "ravel-index/",
            "gets_per_second": max(1, round(rate / len(fleet.by_role["replica"] or fleet.stores))),
            "partition_count": INDEX_PREFIX_COUNT - POOLED_PREFIX_COUNT,
        }
        table_limit = {"prefix": "ravel-lake/", "gets_per_second": GETS_PER_SECOND_PER_PREFIX}
        return json.dumps([table_limit, pooled_limit, divided_limit])

    def build_measurement(self, host: Host) -> list[str]:
        options, fleet = self.options, self.fleet
        lines = ["rm -f results/load.json* results/samples*"]
        if host.role == "primary":
            lines += ["touch start-changes"]
        commands = self.faults.list_commands(host)
        if host.role == "load":
            sample_arguments = "load"
            urls = ",".join(map(fleet.get_node_url, fleet.by_role["serve"]))
            lines += [
                f"start_job load {fleet.bench_command} load --url {urls} --output results/load.json"
                f" --rate {options.rate / len(fleet.by_role['load'])} --zones {options.zones}"
                f" --warmup {WARMUP_SECONDS}s --duration {options.seconds}s"
                f" --digested-percent {options.digested_percent}"
                f" {'--credentials-dir .' if options.credentials else ''} {options.load_arguments}"
                ' --start-at "$(date -u -d "@$start_time" +%FT%TZ)"',
            ]
        elif host.role in STORE_ROLES:
            sample_arguments = "store"
            fetch = f"fetch_url {fleet.get_store_url(host)}/_control"
            if fleet.is_virtual:
                lines += [f"{fetch}/limits -X PUT -d '{self.format_rate_limits()}'"]
            for name in ("counters", "delays"):
                commands += [(0, f"{fetch}/{name} >results/{name}-start.json")]
                commands += [(options.seconds, f"{fetch}/{name} >results/{name}-end.json")]
        else:
            sample_arguments = f"node {fleet.get_node_url(host)}/metrics"
        offsets = [*range(0, options.seconds, options.sample_seconds), options.seconds]
        sample = f"print_sample {sample_arguments} >>results/samples"
        return [
            *lines,
            *self.format_timed_job("faults", sorted(commands), "sh -e"),
            *self.format_timed_job("samples", [(offset, sample) for offset in offsets], "nice sh"),
        ]

    @staticmethod
    def format_timed_job(name: str, commands: list[tuple[int, str]], shell: str) -> list[str]:
        steps = [f"sleep_until $(($1 + {offset}))\n{command}" for offset, command in commands]
        script = "\n".join([SHELL_FUNCTIONS, "deadline=$2", *steps, ""])
        start = f'start_job {name} {shell} {name}.sh "$start_time" "$deadline"'
        return [*format_file(f"{name}.sh", script), start]

    def build_finish(self, host: Host) -> list[str]:
        lines = ["wait_for_job faults", "wait_for_job samples", "gzip results/samples"]
        if host.role == "load":
            lines += ["wait_for_job load", "gzip results/load.json || fail_job load"]
        return lines

    def build_stop(self, host: Host) -> list[str]:
        uses_resolver = self.options.resolver_file and host.role in NODE_ROLES
        return [
            'for file in *.pid; do stop_job "${file%.pid}"; done',
            *(self.build_resolver_cleanup() if uses_resolver else []),
        ]

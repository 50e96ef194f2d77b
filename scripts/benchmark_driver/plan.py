"""Builds each host's shell script for each phase. Nothing here runs a command."""

import argparse
import json
import shlex
from collections.abc import Callable, Sequence

from .faults import FaultSchedule
from .hosts import NODE_ROLES, ROLES, STORE_NAME, STORE_ROLES, Fleet, Host, format_listen_address
from .shell import SHELL_FUNCTIONS, format_file

REPLICAS_PER_NODE = 4
# One replica in this many copies from the primary, and the others from it.
REPLICAS_PER_SOURCE = 10
WARMUP_SECONDS = 10
SCENARIO_INDEX_SETTINGS = {
    "one-read": "covering_rows_percent = 2",
    "unsorted": 'included_columns = ["track_id", "artist_id", "ms_played"]',
}
CREDENTIAL_FILES = ("tls.crt", "tls.key", "jwks.json", "token")
TLS_SETTINGS = """\
[tls]
certificate_file = "tls.crt"
private_key_file = "tls.key"
[[auth.jwt]]
issuer = "lakeseek-bench"
audience = "lakeseek"
jwks_file = "jwks.json"
indexes = ["history"]
all_keys = true
monitor = true"""
# The emulator's options for those of the workload that define the virtual table.
VIRTUAL_TABLE_OPTIONS = {
    "table-size": "virtual-table",
    "rows-per-listener": "rows-per-listener",
    "buckets": "table-buckets",
    "seed": "seed",
}
# The limits of `ravel`, as in docs/benchmarking.md.
GETS_PER_SECOND_PER_PREFIX = 5_500
INDEX_PREFIX_COUNT = 16
FULL_NODE_COUNT = 240


def list_virtual_table_arguments(workload: list[str]) -> list[str]:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for name, emulator_name in VIRTUAL_TABLE_OPTIONS.items():
        parser.add_argument(f"--{name}", dest=emulator_name, required=name == "table-size")
    values = vars(parser.parse_known_args(workload)[0])
    return [f"--{name}={value}" for name, value in values.items() if value]


class Plan:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.fleet = Fleet(options)
        self.faults = FaultSchedule(self.fleet)
        self.primary_url = self.fleet.get_store_url(self.fleet.primary)
        self.binary = shlex.quote(options.binary)
        self.bench = f"{self.binary} bench {shlex.join(options.workload)} --part"
        self.phases: dict[str, tuple[Sequence[str], Callable[[Host], list[str]]]] = {
            "configure": (ROLES, self.build_configuration),
            "generate": (STORE_ROLES, self.build_generation),
            "primary": (("primary",), self.build_store_start),
            "replicas": (("replica",), self.build_store_start),
            "writer": (("primary",), self.build_writer_start),
            "synthesize": (ROLES, self.build_synthesis),
            "index": (NODE_ROLES, self.build_leader_start),
            "serve": (("serve",), self.build_node_start),
            "measure": (ROLES, self.build_measurement),
            "finish": (ROLES, self.build_finish),
            "stop": (ROLES, self.build_stop),
        }

    def build_scripts(
        self, phase: str, start_time: int | None = None, host_name: str | None = None
    ) -> dict[Host, str]:
        roles, build_lines = self.phases[phase]
        variables = [f"deadline=$(($(date +%s) + {self.options.timeout}))"]
        if phase == "measure":
            variables.append(f"start_time={start_time or '${START_TIME:?}'}")
        scripts = {}
        for host in self.fleet.hosts:
            if (
                host.role in roles
                and host_name in (None, host.name)
                and (lines := build_lines(host))
            ):
                directory = self.fleet.get_directory(host)
                prologue = ["set -eu", f"mkdir -p {directory}/results", f"cd {directory}"]
                scripts[host] = "\n".join([*prologue, *variables, *lines, ""])
        return scripts

    def build_configuration(self, host: Host) -> list[str]:
        lines = ["rm -rf node results/* token start-changes"]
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
        return lines + format_file("lakeseek.toml", self.format_node_settings(host, endpoint))

    def format_node_settings(self, host: Host, endpoint: str) -> str:
        scenario = self.options.workload[0]
        key_column = "track_id" if scenario == "second-key" else "listener_id"
        config = [
            'index_store = "s3://ravel-index/prod"',
            f'cache_size = "{self.options.cache_size}"',
            *self.options.setting,
            f'[storage]\nendpoint = "{endpoint}"\nregion = "us-east-1"',
            f'access_key_id = "{host.name}"\nsecret_access_key = "placeholder"',
            f'[catalogs.lake]\ntype = "rest"\nuri = "{self.primary_url}/_catalog"',
            '[[indexes]]\nname = "history"\ncatalog = "lake"\ntable = "ravel.history"',
            f'key_column = "{key_column}"\norder_column = "played_at"',
            *(self.options.index_setting or [SCENARIO_INDEX_SETTINGS.get(scenario, "")]),
            TLS_SETTINGS if self.options.credentials else "",
        ]
        return "\n".join(config)

    def build_resolver_cleanup(self) -> list[str]:
        # The file is overwritten in place, because a container's cannot be replaced.
        path = shlex.quote(self.options.resolver_file)
        return [f"sed '/ {STORE_NAME}$/d' {path} >resolver", f"cat resolver >{path}"]

    def build_generation(self, _host: Host) -> list[str]:
        return ["rm -rf data/store", f"time_phase generate {self.bench} generate --data-dir data"]

    def list_store_arguments(self, host: Host) -> list[str]:
        """A virtual table needs no copies, so its emulators partition the index store instead."""
        fleet = self.fleet
        if fleet.is_virtual:
            arguments = list_virtual_table_arguments(self.options.workload)
            arguments += ["--bucket", "ravel-lake", "--partition", "ravel-index/"]
            arguments += ["--peers", ",".join(map(fleet.get_store_url, fleet.stores))]
            return [*arguments, "--peer-index", str(fleet.stores.index(host))]
        if host.role == "primary":
            return ["--replicate", "ravel-lake/history/data/"]
        source = fleet.by_role["replica"][host.index // REPLICAS_PER_SOURCE * REPLICAS_PER_SOURCE]
        copy_arguments = ["--copy-from", fleet.get_store_url(source)] if source != host else []
        return ["--primary", self.primary_url, *copy_arguments]

    def build_store_start(self, host: Host) -> list[str]:
        arguments = [*self.list_store_arguments(host), "--profile", self.options.profile]
        arguments += ["--listen", format_listen_address(host, self.options.store_port)]
        if self.options.credentials:
            arguments += ["--tls-certificate", "tls.crt", "--tls-key", "tls.key"]
        url = f"{self.fleet.get_store_url(host)}/_control/replication"
        return [
            f"start_job store {self.binary} emulator --data-dir data/store {shlex.join(arguments)}",
            f"time_phase store_ready wait_for_text store {url} true",
        ]

    def build_writer_start(self, _host: Host) -> list[str]:
        url = self.primary_url
        table_url = f"{url}/_catalog/v1/namespaces/ravel/tables/history"
        return [
            f"start_job writer {self.bench} write --endpoint {url} --catalog-uri {url}/_catalog"
            " --duration 24h --output results/commits.json"
            + " --start-file start-changes"
            * self.options.synthesize_index,
            # The writer of a table without live changes exits after its first commit.
            f"time_phase table_created wait_for_text store {table_url} manifest-list",
        ]

    def build_synthesis(self, host: Host) -> list[str]:
        """The primary coordinates. The index fills the replicas' disks, so they compute no part."""
        fleet = self.fleet
        if not self.options.synthesize_index or host.role == "replica":
            return []
        hosts = [fleet.primary, *(other for other in fleet.hosts if other not in fleet.stores)]
        part_index = hosts.index(host)
        peers = ",".join(map(fleet.get_store_url, fleet.stores))
        lines = [
            *format_file("synthesis.toml", self.format_node_settings(host, self.primary_url)),
            f"start_job synthesis {self.bench} synthesize --config synthesis.toml --peers {peers}"
            f" --nodes {len(fleet.by_role['serve'])} --startup-timeout {self.options.timeout}s"
            f" --part-index {part_index} --part-count {len(hosts)} --output results/synthesis.json",
            "time_phase synthesize wait_for_job synthesis",
            "grep -q 'Stored .* of segments' results/synthesis.log || fail_job synthesis",
        ]
        if host != fleet.primary:
            return lines
        # The coordinator reads every manifest, a few at a time, while all other hosts wait.
        profile = f"fetch_url {self.primary_url}/_control/profile"
        return [
            f"{profile} >profile.json",
            f"{profile} -X PUT -d none",
            *lines,
            "[ -f results/synthesis.json ] || fail_job synthesis",
            f"{profile} -X PUT -d @profile.json",
        ]

    def build_leader_start(self, host: Host) -> list[str]:
        """Without index hosts, the first serve host starts early, so that it leads."""
        url = self.fleet.get_node_url(host)
        if host.role == "index":
            return [self.fleet.format_node_start(host), f"wait_for_text node {url}/health ''"]
        if not self.is_first_leader(host):
            return []
        wait = f"wait_for_text node {url}/metrics '^lakeseek_cluster_is_leader 1'"
        return [self.fleet.format_node_start(host), wait]

    def is_first_leader(self, host: Host) -> bool:
        return host.index == 0 and not self.fleet.by_role["index"]

    def build_node_start(self, host: Host) -> list[str]:
        start = [] if self.is_first_leader(host) else [self.fleet.format_node_start(host)]
        url = f"{self.fleet.get_node_url(host)}/ready"
        return [*start, f"time_phase node_ready wait_for_text node {url} ''"]

    def format_rate_limits(self) -> str:
        """Each emulator limits only its own clients. All use the index store alike, so they divide
        its limit. A hot key's reads come from few nodes, so each gets the table's whole limit."""
        fleet = self.fleet
        share = min(1, len(fleet.by_role["serve"]) / FULL_NODE_COUNT)
        share /= len(fleet.by_role["replica"] or fleet.stores)
        index_limit = {
            "prefix": "ravel-index/",
            "gets_per_second": max(1, round(GETS_PER_SECOND_PER_PREFIX * share)),
            "partition_count": INDEX_PREFIX_COUNT,
        }
        table_limit = {"prefix": "ravel-lake/", "gets_per_second": GETS_PER_SECOND_PER_PREFIX}
        return json.dumps([table_limit, index_limit])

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
                f"start_job load {self.bench} load --url {urls} --output results/load.json"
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
            commands += [(0, f"{fetch}/counters >results/counters-start.json")]
            commands += [(options.seconds, f"{fetch}/counters >results/counters-end.json")]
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
            "for file in *.pid; do",
            '  [ -f "$file" ] || continue',
            # The id of a job that has ended may belong to another process by now.
            '  [ ! "/proc/$(cat "$file")/cwd" -ef . ] || kill -KILL "$(cat "$file")" || true',
            '  rm "$file"',
            "done",
            *(self.build_resolver_cleanup() if uses_resolver else []),
        ]

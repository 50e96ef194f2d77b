"""The scripts that start the emulators and the writer, and synthesize the index.

For `ravel` they wait for what they need from other hosts, so a host can run them all at once.
"""

import argparse
import shlex

from .hosts import Fleet, Host, format_listen_address
from .node_settings import format_node_settings
from .shell import format_file

# One replica in this many copies from the primary, and the others from it.
REPLICAS_PER_SOURCE = 10
# The emulator's options for those of the workload that define the virtual table.
VIRTUAL_TABLE_OPTIONS = {
    "table-size": "virtual-table",
    "rows-per-listener": "rows-per-listener",
    "buckets": "table-buckets",
    "seed": "seed",
}
# Each directory NAME/INCARNATION/GENERATION/shards/SHARD has one owner. The primary, which serves
# no data reads, has the head and the other small objects.
PARTITION_ARGUMENTS = "--partition ravel-index/prod/indexes/ --partition-depth 5"


def list_virtual_table_arguments(workload: list[str]) -> list[str]:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for name, emulator_name in VIRTUAL_TABLE_OPTIONS.items():
        parser.add_argument(f"--{name}", dest=emulator_name, required=name == "table-size")
    values = vars(parser.parse_known_args(workload)[0])
    flags = [word for word in workload if word == "--month-partitions"]
    return [f"--{name}={value}" for name, value in values.items() if value] + flags


class Startup:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.options = fleet, fleet.options
        self.primary_url = fleet.get_store_url(fleet.primary)

    def build_generation(self, _host: Host) -> list[str]:
        command = f"{self.fleet.bench_command} generate --data-dir data"
        return ["rm -rf data/store", f"time_phase generate {command}"]

    def list_store_arguments(self, host: Host) -> list[str]:
        """A virtual table needs no copies, so its emulators partition the index store instead."""
        fleet = self.fleet
        if fleet.is_virtual:
            arguments = list_virtual_table_arguments(self.options.workload)
            arguments += ["--bucket", "ravel-lake", *PARTITION_ARGUMENTS.split()]
            arguments += ["--peers", ",".join(map(fleet.get_store_url, fleet.stores))]
            arguments += ["--peer-index", str(fleet.stores.index(host))]
            return [*arguments, "--redirect-large-reads"]
        if host.role == "primary":
            return ["--replicate", "ravel-lake/history/data/"]
        source = fleet.by_role["replica"][host.index // REPLICAS_PER_SOURCE * REPLICAS_PER_SOURCE]
        copy_arguments = ["--copy-from", fleet.get_store_url(source)] if source != host else []
        return ["--primary", self.primary_url, *copy_arguments]

    def format_store_wait(self, host: Host) -> str:
        return f"wait_for_text store {self.fleet.get_store_url(host)}/_control/replication true"

    def build_store_start(self, host: Host) -> list[str]:
        arguments = [self.options.binary, "emulator", "--data-dir", "data/store"]
        arguments += [*self.list_store_arguments(host), "--profile", self.options.profile]
        arguments += ["--listen", format_listen_address(host, self.options.store_port)]
        if self.options.credentials:
            arguments += ["--tls-certificate", "tls.crt", "--tls-key", "tls.key"]
        return [
            f"start_job store {shlex.join(arguments)}",
            f"time_phase store_ready {self.format_store_wait(host)}",
        ]

    def build_writer_start(self, _host: Host) -> list[str]:
        url, lines = self.primary_url, []
        command = f"{self.fleet.bench_command} write --endpoint {url} --catalog-uri {url}/_catalog"
        command += " --duration 24h --output results/commits.json"
        if self.options.synthesize_index:
            # Every manifest is written and then read, a few at a time, so they get no latency.
            profile = f"fetch_url {url}/_control/profile"
            lines += [f"{profile} >profile.json", f"{profile} -X PUT -d none"]
            command += " --start-file start-changes"
        table_url = f"{url}/_catalog/v1/namespaces/ravel/tables/history"
        return [
            *lines,
            f"start_job writer {command}",
            # The writer of a table without live changes exits after its first commit.
            f"time_phase table_created wait_for_text store {table_url} manifest-list",
        ]

    def build_synthesis(self, host: Host) -> list[str]:
        """The primary coordinates, and only its script waits. The index fills the replicas' disks,
        so they are no workers. A repetition keeps the stored shards."""
        fleet, options = self.fleet, self.options
        if not options.synthesize_index or host.role == "replica":
            return []
        settings = format_node_settings(options, host, self.primary_url, self.primary_url)
        command = f"{fleet.bench_command} synthesize --config synthesis.toml"
        command += f" --nodes {len(fleet.by_role['serve'])} --startup-timeout {options.timeout}s"
        lines = format_file("synthesis.toml", settings)
        if host != fleet.primary:
            command += f" --coordinator {fleet.primary.name}:{options.synthesis_port}"
            return [*lines, f"has_job synthesis || start_job synthesis {command}"]
        command += f" --listen {format_listen_address(host, options.synthesis_port)}"
        return [
            *lines,
            *map(self.format_store_wait, fleet.by_role["replica"]),
            "[ -f results/synthesis.json ] || has_job synthesis ||",
            f"  start_job synthesis {command} --output results/synthesis.json",
            "time_phase synthesize wait_for_job synthesis",
            "[ -f results/synthesis.json ] || fail_job synthesis",
            f"fetch_url {self.primary_url}/_control/profile -X PUT -d @profile.json",
        ]

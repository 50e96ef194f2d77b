"""The machines of a run, and their addresses."""

import argparse
import ipaddress
import shlex
import sys
from dataclasses import dataclass
from pathlib import Path

ROLES = ("primary", "replica", "index", "serve", "load")
# A spare host only helps with the synthesis, and can take the role of a slower one.
ALL_ROLES = (*ROLES, "spare")
STORE_ROLES = ("primary", "replica")
NODE_ROLES = ("index", "serve")
# With `--resolver-file`, this name resolves to a node's emulators.
STORE_NAME = "lakeseek-store"


@dataclass(frozen=True)
class Host:
    name: str
    role: str
    # The index among the hosts of the role.
    index: int


def read_hosts(path: Path) -> list[Host]:
    hosts: list[Host] = []
    for number, line in enumerate(path.read_text().splitlines(), 1):
        if not (fields := line.partition("#")[0].split()):
            continue
        if len(fields) != 2 or fields[1] not in ALL_ROLES:
            sys.exit(f"{path}:{number}: expected HOST ROLE, with one of {', '.join(ALL_ROLES)}")
        if any(host.name == fields[0] for host in hosts):
            sys.exit(f"{path}:{number}: host {fields[0]} is listed twice")
        hosts.append(Host(fields[0], fields[1], sum(host.role == fields[1] for host in hosts)))
    roles = [host.role for host in hosts]
    if roles.count("primary") != 1 or not {"serve", "load"} <= set(roles):
        sys.exit(f"{path} needs one primary, and at least one serve and load host")
    return hosts


def format_listen_address(host: Host, port: int) -> str:
    """A name can resolve to loopback on its own machine, so only an address is bound."""
    try:
        return f"{ipaddress.IPv4Address(host.name)}:{port}"
    except ValueError:
        return f"0.0.0.0:{port}"


class Fleet:
    """The hosts, with the options of the command line."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.all_hosts = read_hosts(options.hosts)
        self.hosts = [host for host in self.all_hosts if host.role in ROLES]
        self.by_role = {role: [host for host in self.hosts if host.role == role] for role in ROLES}
        self.primary = self.by_role["primary"][0]
        self.stores = self.by_role["primary"] + self.by_role["replica"]
        self.first_leader = (self.by_role["index"] or self.by_role["serve"])[0]
        self.scheme = "https" if options.credentials else "http"
        self.is_virtual = options.workload[0] == "ravel"
        self.bench_command = shlex.join([options.binary, "bench", *options.workload, "--part"])

    def get_store_url(self, host: Host) -> str:
        return f"http://{host.name}:{self.options.store_port}"

    def get_node_url(self, host: Host) -> str:
        return f"{self.scheme}://{host.name}:{self.options.node_port}"

    def get_directory(self, host: Host) -> str:
        return shlex.quote(f"{self.options.directory}/{host.name}")

    def get_zone(self, host: Host) -> int:
        return int(host.index % self.options.zones)

    def format_node_start(self, host: Host) -> str:
        """Return the command that starts the host's node, as the job `node`."""
        arguments = [self.options.server_binary or self.options.binary, "serve"]
        arguments += ["--config", "lakeseek.toml", "--data-dir", "node", "--format-if-empty"]
        arguments += ["--listen", format_listen_address(host, self.options.node_port)]
        arguments += ["--advertise-host", host.name]
        if self.by_role["index"]:
            arguments += ["--roles", host.role]
        if self.options.zones > 1:
            arguments += ["--zone", f"zone-{self.get_zone(host)}"]
        if self.options.credentials:
            return f"start_job node env SSL_CERT_FILE=tls.crt {shlex.join(arguments)}"
        return f"start_job node {shlex.join(arguments)} --allow-unauthenticated"

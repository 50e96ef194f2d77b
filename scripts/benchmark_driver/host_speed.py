"""Measures the speed of the hosts, and gives the fastest ones the roles that are not under test."""

import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .hosts import Fleet, Host
from .samples import CPU_STATES

# The fastest hosts get the first of these roles.
ROLE_PRIORITY = ("primary", "replica", "load", "index", "serve", "spare")
BUSY_LOOP = 'BEGIN { while (1) { for (i = 0; i < 100000; i++); print ""; fflush() } }'


@dataclass(frozen=True)
class HostSpeed:
    core_count: int
    rounds_per_core: float
    stolen_percent: float


def build_probe(seconds: float) -> list[str]:
    """Return the lines that keep every core busy, because an idle one has no time stolen."""
    return [
        "{ nproc; head -n 1 /proc/stat",
        f"for _ in $(seq \"$(nproc)\"); do timeout {seconds} awk '{BUSY_LOOP}' & done | wc -l",
        "head -n 1 /proc/stat; } >results/speed",
    ]


def read_speed(path: Path) -> HostSpeed | None:
    """Return `None` for a host that has not completed the probe."""
    lines = path.read_text().splitlines() if path.exists() else []
    if len(lines) != 4:
        return None
    cores, start, rounds, end = lines
    states = zip(CPU_STATES, start.split()[1:], end.split()[1:], strict=False)
    ticks = {state: int(last) - int(first) for state, first, last in states}
    stolen_percent = 100 * ticks["steal"] / max(1, sum(ticks.values()))
    return HostSpeed(int(cores), int(rounds) / int(cores), stolen_percent)


def print_assignment(fleet: Fleet) -> None:
    """Print a hosts file in which hosts with equally many cores have exchanged their roles."""
    results, speeds = fleet.options.results, {}
    groups: dict[int, list[Host]] = defaultdict(list)
    for host in fleet.all_hosts:
        if speed := read_speed(results / host.name / "speed"):
            speeds[host] = speed
            groups[speed.core_count].append(host)
        elif host.role != "spare":
            sys.exit(f"{results / host.name} has no result of the phase probe")
    roles = {}
    for hosts in groups.values():
        fastest_hosts = sorted(hosts, key=lambda host: -speeds[host].rounds_per_core)
        group_roles = sorted((host.role for host in hosts), key=ROLE_PRIORITY.index)
        roles.update(dict(zip(fastest_hosts, group_roles, strict=True)))
    median = max(1, statistics.median(speed.rounds_per_core for speed in speeds.values()))
    for host, speed in speeds.items():
        print(
            f"{host.name} {roles[host]} # {speed.core_count} cores,"
            f" speed {speed.rounds_per_core / median:.2f}, stolen {speed.stolen_percent:.0f}%"
        )

"""The faults of the measured period, as commands with offsets in seconds."""

import json
import sys

from .hosts import STORE_ROLES, Fleet, Host

KILL = 'kill -KILL "$(cat node.pid)" && mv node.pid results/killed'
PAUSE = 'kill -STOP "$(cat node.pid)"'
SLOW_STORE_FACTOR = 4
TimedCommands = list[tuple[int, str]]


class FaultSchedule:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        options = self.options = fleet.options
        serve_count = len(fleet.by_role["serve"])
        self.victim_count = max(1, round(serve_count * options.fault_percent / 100))
        fault_times = [at for at in (options.kill_at, options.pause_at) if at is not None]
        if any(at >= options.seconds for at in fault_times):
            sys.exit(f"--kill-at and --pause-at must be below --seconds, {options.seconds}")
        if self.victim_count * len(fault_times) >= serve_count:
            sys.exit(f"the faults would affect all {serve_count} serve hosts")
        if options.kill_at is not None and len(fleet.by_role["index"]) < 2:
            sys.exit("--kill-at kills the leader, so it needs two index hosts")
        # The start of each step of `--zone-outage-at`.
        self.steps: dict[str, int] = {}
        if (freeze_time := options.zone_outage_at) is not None:
            if fault_times or options.zones < 3 or serve_count < options.zones:
                sys.exit("--zone-outage-at needs hosts in three zones, and no other fault")
            return_time = freeze_time + options.seconds // 4
            slow_time = return_time + options.recovery_seconds
            restart_time = slow_time + options.seconds // 8
            end_time = restart_time + serve_count // options.zones * options.restart_seconds
            if end_time > options.seconds:
                sys.exit(f"the zone outage ends at {end_time} s, after --seconds")
            self.steps = {
                "frozen_zone": freeze_time,
                "empty_zone": return_time,
                "slow_store_path": slow_time,
                "rolling_restart": restart_time,
            }
        self.first_fault_time: int = min([*fault_times, *self.steps.values(), options.seconds])

    def list_commands(self, host: Host) -> TimedCommands:
        return self.list_zone_outage(host) if self.steps else self.list_single_faults(host)

    def list_single_faults(self, host: Host) -> TimedCommands:
        options, commands = self.options, []
        if host.role == "index" and options.kill_at is not None:
            metrics = f"fetch_url {self.fleet.get_node_url(host)}/metrics"
            is_leader = f"{metrics} | grep -qx 'lakeseek_cluster_is_leader 1'"
            commands += [(options.kill_at, f"if {is_leader}; then {KILL}; fi")]
        if host.role == "serve":
            if options.kill_at is not None and host.index < self.victim_count:
                commands += [(options.kill_at, KILL)]
            last_index = len(self.fleet.by_role["serve"]) - 1
            if options.pause_at is not None and last_index - host.index < self.victim_count:
                end = options.pause_at + options.pause_seconds
                commands += [(options.pause_at, PAUSE), (end, 'kill -CONT "$(cat node.pid)"')]
        return commands

    def list_zone_outage(self, host: Host) -> TimedCommands:
        """Zone 0 has the first leader. A node of zone 1 turns slow, and zone 2 restarts."""
        fleet, steps = self.fleet, self.steps
        if host.role in STORE_ROLES:
            fault = {"type": "slow", "factor": SLOW_STORE_FACTOR}
            rule = json.dumps({"access_key_id": fleet.by_role["serve"][1].name, "fault": fault})
            request = f"fetch_url {fleet.get_store_url(host)}/_control/faults"
            return [
                (steps["slow_store_path"], f"{request} -d '{rule}'"),
                (steps["rolling_restart"], f"{request} -X DELETE"),
            ]
        if host.role == "load":
            return []

        def format_restart(phase: str, signal: str, cleanup: str) -> str:
            stop = f'kill -{signal} "$(cat node.pid)"; wait_for_job node; {cleanup}'
            wait = f"time_phase {phase} wait_for_text node {fleet.get_node_url(host)}/ready ''"
            return f"{stop}\n{fleet.format_node_start(host)}\n{wait}"

        if fleet.get_zone(host) == 0:
            restart = format_restart("empty_node_ready", "KILL", "rm -rf node")
            return [(steps["frozen_zone"], PAUSE), (steps["empty_zone"], restart)]
        if fleet.get_zone(host) == 2:
            delay = host.index // self.options.zones * self.options.restart_seconds
            restart = format_restart("restarted_node_ready", "TERM", ":")
            return [(steps["rolling_restart"] + delay, restart)]
        return []

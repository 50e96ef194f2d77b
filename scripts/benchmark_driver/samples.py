"""Reads the output of the shell function `print_sample`."""

import gzip
from collections import defaultdict
from pathlib import Path

# The columns of the first line of /proc/stat, in hundredths of a second.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
Sample = defaultdict[str, float]


def parse_samples(path: Path) -> list[Sample]:
    samples: list[Sample] = []
    for line in gzip.decompress(path.read_bytes()).decode().splitlines():
        name, *fields = line.split()
        if name == "time":
            samples.append(defaultdict(float, time=float(fields[0])))
        elif name == "cpu":
            samples[-1].update(dict(zip(CPU_STATES, map(int, fields), strict=False)))
        elif name == "network":
            samples[-1][f"received:{fields[0]}"] = int(fields[1])
            samples[-1][f"sent:{fields[0]}"] = int(fields[9])
            samples[-1][f"packets:{fields[0]}"] = int(fields[2]) + int(fields[10])
        elif name == "process":
            samples[-1].update(process=int(fields[0]), resident_pages=int(fields[1]))
        else:
            samples[-1][name] = float(fields[-1])
    return samples

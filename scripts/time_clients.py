"""Time one lookup of about 300 rows and 12 columns through each client and interface.

Pass the URL of a running `lakeseek demo`. The answer comes from the result cache, so storage
latency does not hide the client's cost. The baseline reads the Arrow answer from a plain socket
and decodes nothing. Interfaces take turns, and the median of each round is printed. The first half
of a round is a warm-up, which the JavaScript compiler needs.
"""

import argparse
import asyncio
import functools
import json
import re
import socket
import subprocess
import time
from collections.abc import Awaitable, Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import median
from urllib.parse import urlencode, urlsplit

import lakeseek
import mcp

REPOSITORY = Path(__file__).resolve().parents[1]
REQUEST = {"key": "7982734928498899980", "from": "2019-03-01", "to": "2019-06-01"}
KEY = REQUEST["key"]
RANGE = lakeseek.LookupOptions(from_=REQUEST["from"], to=REQUEST["to"])
BASELINE = "HTTP, Arrow, not decoded"
# Interfaces that take several milliseconds run fewer lookups.
SLOW_INTERFACE_DIVISOR = 10


@dataclass
class Job:
    url: str
    row_count: int
    lookup_count: int


def time_calls(job: Job, count_rows: Callable[[], int], divisor: int = 1) -> list[float]:
    calls = range(job.lookup_count // divisor)
    return [finish_call(job, time.perf_counter(), count_rows()) for _ in calls]


async def time_async_calls(
    job: Job, count_rows: Callable[[], Awaitable[int]], divisor: int = 1
) -> list[float]:
    calls = range(job.lookup_count // divisor)
    return [finish_call(job, time.perf_counter(), await count_rows()) for _ in calls]


def finish_call(job: Job, start_time: float, row_count: int) -> float:
    """Check `row_count`, and return the milliseconds since `start_time`."""
    if row_count != job.row_count:
        raise RuntimeError(f"expected {job.row_count} rows, found {row_count}")
    return (time.perf_counter() - start_time) * 1000


def time_socket(job: Job, content_type: str) -> list[float]:
    address = urlsplit(job.url)
    request = (
        f"GET /v1/indexes/history/rows?{urlencode(REQUEST)} HTTP/1.1\r\n"
        f"Host: {address.netloc}\r\nAccept: {content_type}\r\n\r\n"
    ).encode()

    def count_rows() -> int:
        connection.sendall(request)
        head = b"".join(iter(reader.readline, b"\r\n"))
        numbers = dict(re.findall(rb"(content-length|row-count): (\d+)", head))
        reader.read(int(numbers[b"content-length"]))
        return int(numbers[b"row-count"])

    with (
        socket.create_connection((address.hostname, address.port or 80)) as connection,
        connection.makefile("rb", 1 << 18) as reader,
    ):
        return time_calls(job, count_rows)


def time_program(job: Job, command: list[str | Path], row_format: str) -> list[float]:
    description = json.dumps(asdict(job) | {"request": REQUEST, "format": row_format})
    return list(json.loads(subprocess.check_output(command, input=description, text=True)))


def time_blocking_client(job: Job, as_dicts: bool) -> list[float]:
    def count_rows() -> int:
        rows = client.get_rows("history", KEY, **RANGE)
        return len(rows.to_dicts() if as_dicts else rows)

    with lakeseek.Client(job.url) as client:
        return time_calls(job, count_rows)


async def time_async_client(job: Job) -> list[float]:
    async def count_rows() -> int:
        return len(await client.get_rows("history", KEY, **RANGE))

    async with lakeseek.AsyncClient(job.url) as client:
        return await time_async_calls(job, count_rows)


async def time_mcp(job: Job, binary: Path) -> list[float]:
    async def count_rows() -> int:
        return len((await client.call_tool("get_rows", REQUEST)).structured_content["rows"])

    arguments = ["mcp", "--url", job.url, "--index", "history"]
    async with mcp.Client(mcp.StdioServerParameters(command=str(binary), args=arguments)) as client:
        return await time_async_calls(job, count_rows, SLOW_INTERFACE_DIVISOR)


def time_command_line(job: Job, binary: Path) -> list[float]:
    command = [str(binary), "get", "history", KEY, "--url", job.url, "--format", "csv"]
    command += ["--from", REQUEST["from"], "--to", REQUEST["to"]]

    def count_rows() -> int:
        return subprocess.check_output(command, stderr=subprocess.DEVNULL).count(b"\n") - 1

    return time_calls(job, count_rows, SLOW_INTERFACE_DIVISOR)


def list_interfaces(job: Job, build_directory: Path) -> dict[str, Callable[[], list[float]]]:
    binary = build_directory / "lakeseek"
    time_rust = functools.partial(time_program, job, [build_directory / "examples/time_lookups"])
    script = REPOSITORY / "clients/typescript/scripts/time-lookups.js"
    time_typescript = functools.partial(time_program, job, ["node", script])
    return {
        BASELINE: lambda: time_socket(job, "application/vnd.apache.arrow.stream"),
        "HTTP, JSON, not decoded": lambda: time_socket(job, "application/json"),
        "Rust, Arrow": lambda: time_rust("arrow"),
        "Rust, JSON": lambda: time_rust("json"),
        "Python `AsyncClient`, Arrow": lambda: asyncio.run(time_async_client(job)),
        "Python `Client`, Arrow": lambda: time_blocking_client(job, as_dicts=False),
        "Python `Client`, dicts": lambda: time_blocking_client(job, as_dicts=True),
        "TypeScript, Arrow": lambda: time_typescript("arrow"),
        "TypeScript, JSON": lambda: time_typescript("json"),
        "`lakeseek mcp`, Python MCP client": lambda: asyncio.run(time_mcp(job, binary)),
        "`lakeseek get`, CSV, with process start": lambda: time_command_line(job, binary),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "target/release")
    parser.add_argument("--lookups", type=int, default=6_000)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with lakeseek.Client(arguments.url) as client:
        row_count = client.get_summary("history", KEY, **RANGE).row_count
    job = Job(arguments.url, row_count, arguments.lookups)
    interfaces = list_interfaces(job, arguments.build_directory)
    medians: dict[str, list[float]] = {name: [] for name in interfaces}
    for _ in range(arguments.rounds):
        for name, time_lookups in interfaces.items():
            durations_ms = time_lookups()
            medians[name].append(median(durations_ms[len(durations_ms) // 2 :]))

    print(f"| Interface ({row_count} rows) | Median of each round, ms | Added in the worst, ms |")
    print("|---|---|---|")
    for name, values in medians.items():
        rounds = ", ".join(f"{value:.2f}" for value in values)
        added = "" if name == BASELINE else f"{max(values) - min(medians[BASELINE]):.2f}"
        print(f"| {name} | {rounds} | {added} |")


if __name__ == "__main__":
    main()

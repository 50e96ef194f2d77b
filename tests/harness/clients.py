"""One interface over the Python, TypeScript and Rust clients, so that they pass the same tests."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import lakeseek
import pytest
from lakeseek._keys import hash_key

from harness.processes import BINARY, REPOSITORY

TYPESCRIPT_DIRECTORY = REPOSITORY / "clients/typescript"
# Tolerates a loaded machine.
TIMEOUT_MS = 60_000
NO_HEDGING = {"min_hedge_delay_ms": TIMEOUT_MS}
ERROR_TYPES = {
    "UnavailableError": lakeseek.UnavailableError,
    "InvalidResponseError": lakeseek.InvalidResponseError,
    "TypeError": TypeError,
    "TimeoutError": TimeoutError,
}


@dataclass
class Answer:
    snapshot_id: int
    node_url: str
    next_cursor: str | None
    plays: list[tuple[int, int]]
    schema_id: int | None
    joined_snapshot_ids: dict[str, int]


def list_plays(rows):
    return [(int(row["listener_id"]), row["ms_played"]) for row in rows]


def convert_to_camel_case(name):
    return re.sub("_(.?)", lambda match: match[1].upper(), name)


class PythonDriver:
    def __init__(self, urls, **options):
        self.client = lakeseek.Client(urls, **options)
        self.close = self.client.close
        self.hash_key = hash_key

    def call_method(self, method, *arguments, **options):
        if method == "get_rows_concurrently":
            index, keys = arguments
            with ThreadPoolExecutor(len(keys)) as executor:
                get_rows = partial(self.call_method, "get_rows", index, **options)
                return list(executor.map(get_rows, keys))
        return self.convert_result(getattr(self.client, method)(*arguments, **options))

    def convert_result(self, result):
        match result:
            case list():
                return [self.convert_result(element) for element in result]
            case lakeseek.Rows(snapshot, _, node_url, cursor):
                return Answer(
                    snapshot.snapshot_id,
                    node_url,
                    cursor,
                    list_plays(result.to_dicts()),
                    snapshot.schema_id,
                    {name: joined.snapshot_id for name, joined in snapshot.joined.items()},
                )
            case lakeseek.Summary():
                return result.row_count, result.min, result.max, result.sums
        return result


class ProcessDriver:
    """A program that answers each call, a JSON line on its standard input, with one line."""

    def __init__(self, *command):
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def close(self):
        self.process.communicate(timeout=120)
        assert self.process.returncode == 0

    def send_call(self, call):
        print(json.dumps(call), file=self.process.stdin, flush=True)
        match json.loads(self.process.stdout.readline()):
            case {"error": {"name": "RefusedError"} as error}:
                raise lakeseek.RefusedError(error["status"], error["code"], error["message"])
            case {"error": error}:
                raise ERROR_TYPES.get(error["name"], RuntimeError)(error["message"])
            case reply:
                return self.convert_result(reply["result"])


class RustDriver(ProcessDriver):
    def __init__(self, urls, ca_file=None, **options):
        options |= {"ca": ca_file.read_text()} if ca_file else {}
        program = BINARY.parent / "examples/test_driver"
        if not program.exists():
            pytest.skip("run cargo build --examples")
        super().__init__(
            program, json.dumps({"urls": [urls] if isinstance(urls, str) else urls, **options})
        )

    def call_method(self, method, index="", key=None, **options):
        names = {"from_": "from", "page_size": "limit"}
        request = {names.get(name, name): value for name, value in options.items()}
        request["keys" if method in ("get_batch", "get_rows_concurrently") else "key"] = key
        return self.send_call([method, index, request])

    def convert_result(self, result):
        match result:
            case list():
                return [self.convert_result(element) for element in result]
            case {"rows": rows, "node_url": url, "next_cursor": cursor}:
                return Answer(
                    int(result["snapshot_id"]),
                    url,
                    cursor,
                    list_plays(rows),
                    result["schema_id"],
                    {it["name"]: int(it["snapshot_id"]) for it in result["joined_snapshots"]},
                )
            case {"row_count": row_count}:
                return row_count, result["min"], result["max"], result["sums"]
        return result


class TypeScriptDriver(ProcessDriver):
    renamed_methods = {}

    def __init__(self, urls, ca_file=None, **options):
        options |= {"ca": ca_file.read_text()} if ca_file else {}
        arguments = json.dumps([urls, self.convert_options(options)])
        super().__init__("node", TYPESCRIPT_DIRECTORY / "test/driver.js", arguments)

    def hash_key(self, key_type, text):
        return self.call_method("hash_key", key_type, text)

    def call_method(self, method, *arguments, **options):
        name = convert_to_camel_case(self.renamed_methods.get(method, method))
        call = [name, *self.convert_integers(list(arguments)), self.convert_options(options)]
        return self.send_call(call)

    def convert_options(self, options):
        return {convert_to_camel_case(name): value for name, value in options.items()}

    def convert_integers(self, value):
        if isinstance(value, list):
            return [self.convert_integers(element) for element in value]
        if isinstance(value, bytes):
            return {"bytes": list(value)}
        return {"bigint": str(value)} if isinstance(value, int) else value

    def convert_result(self, result):
        match result:
            case list():
                return [self.convert_result(element) for element in result]
            case {"table": rows} | {"rows": rows}:
                snapshot_id = int(result["snapshot"]["snapshotId"])
                return Answer(
                    snapshot_id,
                    result["nodeUrl"],
                    result["nextCursor"],
                    list_plays(rows),
                    result["snapshot"]["schemaId"],
                    {
                        name: int(it["snapshotId"])
                        for name, it in result["snapshot"].get("joined", {}).items()
                    },
                )
            case {"rowCount": row_count}:
                return row_count, result["min"], result["max"], result["sums"]
        return result


class TypeScriptJsonDriver(TypeScriptDriver):
    renamed_methods = {
        f"get_{noun}": f"get_json_{noun}" for noun in ("rows", "page", "batch", "aggregate")
    }

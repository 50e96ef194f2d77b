"""A stateless HTTP client: one connection per request, no retry and no `min_version`."""

import http.client
import json
import random
import time
from contextlib import closing
from typing import Any
from urllib.parse import urlencode

from history.records import KEY_COUNT, ORDER_LIMIT, KeyResult, Operation, compute_digest, spell_key

INDEX_PATH = "/v1/indexes/history"
KIND_WEIGHTS = {"rows": 12, "batch": 2, "pages": 1, "summary": 2, "index_status": 2, "status": 1}
# Longer than any pause, so that the history has the answers that a resumed node sends.
SOCKET_TIMEOUT_SECONDS = 40


def choose_operation(rng: random.Random, node_urls: list[str]) -> Operation:
    [kind] = rng.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
    # Key 0 is hot, and key KEY_COUNT has no rows.
    keys = [0 if rng.random() < 0.2 else rng.randint(1, KEY_COUNT)]
    if kind == "batch":
        keys = rng.sample(range(KEY_COUNT + 1), 4)
    order_range = sorted(rng.sample(range(ORDER_LIMIT), 2)) if rng.random() < 0.3 else None
    return Operation(rng.choice(node_urls), kind, [] if "status" in kind else keys, order_range)


def send_request(operation: Operation, path: str, body: Any = None) -> dict[str, Any]:
    address = operation.node.removeprefix("http://")
    operation.status = None
    operation.start_time = time.monotonic()
    try:
        with closing(
            http.client.HTTPConnection(address, timeout=SOCKET_TIMEOUT_SECONDS)
        ) as connection:
            if body is None:
                connection.request("GET", path)
            else:
                connection.request(
                    "POST", path, json.dumps(body), {"Content-Type": "application/json"}
                )
            response = connection.getresponse()
            content = response.read()
    finally:
        operation.end_time = time.monotonic()
    operation.status = response.status
    try:
        return json.loads(content)
    except ValueError as error:
        raise ValueError(f"{response.status} {response.getheaders()} {content[:200]!r}") from error


def fetch_pages(operation: Operation, parameters: dict[str, Any]) -> dict[str, Any]:
    """Return the last page with the rows of all pages, or the first refusal."""
    rows, row_count = [], 0
    while True:
        page = send_request(operation, f"{INDEX_PATH}/rows", parameters | {"limit": 10})
        if operation.status != 200:
            return page
        rows += page["rows"]
        row_count += page["row_count"]
        if not page["next_cursor"]:
            return page | {"rows": rows, "row_count": row_count}
        parameters["cursor"] = page["next_cursor"]
        operation.cursor_snapshot_id = page["snapshot_id"]


def fetch_answer(operation: Operation, keys: list[Any]) -> dict[str, Any]:
    if operation.kind == "index_status":
        return send_request(operation, INDEX_PATH)
    if operation.kind == "status":
        answer = send_request(operation, "/v1/status")
        return answer["indexes"][0] if operation.status == 200 else answer
    parameters: dict[str, Any] = dict(
        zip(("from", "to"), operation.order_range or [], strict=False)
    )
    if operation.kind == "batch":
        return send_request(operation, f"{INDEX_PATH}/rows:batch", parameters | {"keys": keys})
    parameters["key"] = keys[0]
    if operation.kind == "pages":
        return fetch_pages(operation, parameters)
    return send_request(
        operation, f"{INDEX_PATH}/{operation.kind}?{urlencode(parameters, doseq=True)}"
    )


def parse_rows(key: int, result: dict[str, Any]) -> KeyResult:
    rows = [
        (row["listener_id"], row["played_at"], row["row_id"], row["track_id"])
        for row in result["rows"]
    ]
    return KeyResult(key, result["row_count"], compute_digest(rows), [row[2] for row in rows])


def record_answer(operation: Operation, keys: list[Any], answer: dict[str, Any]) -> None:
    if operation.status != 200:
        if list(answer) != ["error"]:
            raise ValueError(f"the refusal has the fields {list(answer)}")
        operation.error_code = answer["error"]["code"]
        return
    if not operation.keys and "version" not in answer:
        return
    for name in ("snapshot_id", "version", "stale", "lag_ms"):
        setattr(operation, name, answer[name])
    if operation.kind == "batch":
        operation.results = [
            parse_rows(operation.keys[keys.index(part["key"])], part) for part in answer["results"]
        ]
    elif operation.kind == "summary":
        row_id_sum = int(answer["sums"]["row_id"] or 0)
        operation.results = [KeyResult(operation.keys[0], answer["row_count"], row_id_sum, None)]
    elif operation.keys:
        operation.results = [parse_rows(operation.keys[0], answer)]


def execute_operation(operation: Operation, table_format: str) -> Operation:
    keys = [spell_key(key, table_format) for key in operation.keys]
    try:
        record_answer(operation, keys, fetch_answer(operation, keys))
    except (OSError, http.client.HTTPException) as error:
        operation.error_code = type(error).__name__
    except (ValueError, LookupError, TypeError) as error:
        operation.malformed = repr(error)
    return operation

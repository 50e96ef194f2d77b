"""The storage reads of each caller: their metrics, and `max_reads`."""

import re

from harness.lake import generate_history

ROWS = "/v1/indexes/history/rows"
FILE_COUNT = 3


def build_token(name):
    return f"{name}-0123456789abcdef"


def test_reads_are_counted_and_limited_for_each_caller(lake, start_cluster):
    table = lake.create_table()
    for seed in range(FILE_COUNT):
        table.append(generate_history(seed))
    limits = {"limited": {}, "generous": {"max_reads": 100}}
    tokens = [
        {"name": name, "token": build_token(name), "indexes": ["*"]} | limit
        for name, limit in limits.items()
    ]
    config = lake.build_config() | {
        "auth": {"tokens": tokens, "public_metrics": True},
        "limits": {"max_reads": FILE_COUNT - 1},
    }
    [node] = start_cluster(config).nodes

    def read_counter(name, labels):
        pattern = rf"^lakeseek_{name}_total{{{labels}}} (\d+)$"
        return int(re.search(pattern, node.send_get("/metrics").text, re.MULTILINE)[1])

    refusal = node.send_get(ROWS, token=build_token("limited"), key=7)
    assert (refusal.status_code, refusal.json()["error"]["code"]) == (422, "too_many_reads")
    assert f"max_reads ({FILE_COUNT - 1})" in refusal.json()["error"]["message"]

    assert node.get_rows(7, token=build_token("generous"))["rows"]
    assert read_counter("caller_storage_gets", 'caller="limited"') == 0
    for name, minimum in (("storage_gets", FILE_COUNT), ("storage_read_bytes", 1_000)):
        caller_count = read_counter(f"caller_{name}", 'caller="generous"')
        # The loser of a hedge may arrive between the two readings.
        index_count = read_counter(f"index_{name}", 'index="history",purpose="lookup"')
        assert minimum <= caller_count <= index_count

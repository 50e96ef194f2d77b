"""A shard's loss affects only its own keys."""

import random

import pyarrow as pa
from harness.lake import generate_history
from harness.processes import wait_until
from lakeseek._keys import hash_key


def test_a_lost_shard_refuses_only_its_own_keys(local_lake, start_cluster, tmp_path):
    table = local_lake.create_table()
    table.update_schema().union_by_name(pa.schema({"payload": pa.binary()})).commit()
    for seed in range(12):
        rows = generate_history(seed, listener_count=500)
        table.append(
            rows.append_column("payload", [[random.randbytes(1_000) for _ in range(len(rows))]])
        )
    config = local_lake.build_config(
        min_shard_count=4, included_columns=["track_id", "ms_played"], max_included_percent=1_000
    )
    cluster = start_cluster(config | {"purge_deadline": "8s"})
    store = tmp_path / "index"
    wait_until(
        lambda: len({path.parent for path in store.rglob("shards/*/*.seg")}) == 4, "the merges"
    )
    wait_until(lambda: not list(store.rglob("deltas/*.seg")), "the collection of the deltas")
    cluster.nodes[0].stop()
    # The copies of a page directory are in an even and an odd shard.
    for path in store.rglob("shards/[13]-of-4/*.seg"):
        path.unlink()
    cluster.expect_error("shard|segment")
    node = cluster.add_node("--roles", "serve")
    keys = table.scan(selected_fields=("listener_id",)).to_arrow()["listener_id"].to_pylist()

    def send_lookup(key):
        return node.send_get("/v1/indexes/history/rows", key=key)

    for key in sorted(set(keys))[:12]:
        if hash_key({"type": "long"}, str(key)) % 2 == 0:
            response = wait_until(lambda key=key: send_lookup(key), "an answer of an intact shard")
            assert len(response.json()["rows"]) == keys.count(key)
        else:
            assert send_lookup(key).status_code == 503

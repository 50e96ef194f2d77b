"""A shard's loss affects only its own keys."""

import random

import pyarrow as pa
from harness.lake import generate_history
from harness.processes import wait_until
from lakeseek._keys import hash_key


def create_unsorted_table(local_lake):
    """Return a table whose files have shared page directories, and its configuration."""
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
    return table, config | {"purge_deadline": "8s"}


def lose_shards(local_lake, start_cluster, tmp_path, shard_pattern):
    """Return the key of each row, and a function that looks one up on a node without copies."""
    table, config = create_unsorted_table(local_lake)
    cluster = start_cluster(config, node_count=0)
    cluster.add_node()
    store = tmp_path / "index"
    wait_until(
        lambda: len({path.parent for path in store.rglob("shards/*/*.seg")}) == 4, "the merges"
    )
    wait_until(lambda: not list(store.rglob("deltas/*.seg")), "the collection of the deltas")
    cluster.nodes[0].stop()
    for path in store.rglob(f"shards/{shard_pattern}-of-4/*.seg"):
        path.unlink()
    cluster.expect_error("shard|segment")
    node = cluster.add_node("--roles", "serve")
    keys = table.scan(selected_fields=("listener_id",)).to_arrow()["listener_id"].to_pylist()

    def send_lookup(key, **parameters):
        return node.send_get("/v1/indexes/history/rows", key=key, **parameters)

    return keys, send_lookup


def test_a_lost_shard_refuses_only_its_own_keys(local_lake, start_cluster, tmp_path):
    keys, send_lookup = lose_shards(local_lake, start_cluster, tmp_path, "[13]")
    for key in sorted(set(keys))[:12]:
        if hash_key([{"type": "long"}], str(key)) % 2 == 0:
            response = wait_until(lambda key=key: send_lookup(key), "an answer of an intact shard")
            assert len(response.json()["rows"]) == keys.count(key)
        else:
            assert send_lookup(key).status_code == 503


def test_three_lost_shards_refuse_only_their_own_keys(local_lake, start_cluster, tmp_path):
    keys, send_lookup = lose_shards(local_lake, start_cluster, tmp_path, "[123]")
    for key in set(keys):
        if hash_key([{"type": "long"}], str(key)) % 4 == 0:
            response = wait_until(lambda key=key: send_lookup(key), "an answer of the intact shard")
            assert len(response.json()["rows"]) == keys.count(key)


def test_only_the_directories_of_removed_files_are_collected(local_lake, start_cluster, tmp_path):
    table, config = create_unsorted_table(local_lake)
    start_cluster(config)
    objects = list(tmp_path.glob("index/**/directories/*"))
    assert len(objects) == 12
    # A path can hold an erased key.
    assert not any(b".parquet" in path.read_bytes() for path in objects)
    with table.transaction() as transaction, transaction.update_snapshot().overwrite() as overwrite:
        overwrite.delete_data_file(next(iter(table.scan().plan_files())).file)
    wait_until(lambda: len(list(tmp_path.glob("index/**/directories/*"))) == 11, "the collection")

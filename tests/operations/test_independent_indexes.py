"""One bad index stops no other, a changed file needs no signal, and `init` adds to it."""

import re
import tomllib
from pathlib import Path
from typing import Any

import pytest
from harness.archives import open_lake
from harness.cluster import Node, StartCluster
from harness.emulator import Emulator
from harness.lake import Lake, assert_table_is_served, generate_history
from harness.processes import reserve_port, run_command, wait_until

SERVE_ENVIRONMENT = {"LAKESEEK_WATCH_CONFIG": "true", "LAKESEEK_FORMAT_IF_EMPTY": "false"}


def add_index(config: dict[str, Any], **settings: str) -> dict[str, Any]:
    return config | {"indexes": [*config["indexes"], config["indexes"][0] | settings]}


def wait_for_cause(node: Node, index: str, text: str) -> None:
    wait_until(lambda: text in node.send_get(f"/v1/indexes/{index}").text, f"{text} in {index}")


def wait_for_rows(node: Node, index: str) -> None:
    wait_until(lambda: node.send_get(f"/v1/indexes/{index}/rows", key=7).ok, f"rows of {index}")


def test_bad_indexes_stop_neither_a_start_nor_a_reload(
    local_lake: Lake, start_cluster: StartCluster
) -> None:
    for name in ["history", "other", "third", "last"]:
        local_lake.create_table(name).append(generate_history(1))
    good = local_lake.build_config()
    config = add_index(good, name="other", table="ravel.otehr")
    config = add_index(config, name="column", key_column="listner_id")
    config = add_index(config, name="unusable", catalog="unusable")
    catalog = {"type": "rest", "uri": "http://127.0.0.1:1", "token_env": "LAKESEEK_TEST_UNSET"}
    config["catalogs"] = config["catalogs"] | {"unusable": catalog}
    cluster = start_cluster(good, node_count=0)
    cluster.format_store()
    config = add_index(config, name="last", table="ravel.last")
    cluster.write_config(config)
    result = run_command("format", "--config", cluster.config_path, check=False)
    assert "Created the ledger of index last" in result.stdout
    assert result.returncode == 1 and "ravel.otehr does not exist" in result.stderr
    node = cluster.add_node(environment=SERVE_ENVIRONMENT)
    wait_until(lambda: node.send_get("/ready").ok, "readiness")
    wait_for_rows(node, "history")
    wait_for_cause(node, "other", "ravel.otehr does not exist")
    wait_for_cause(node, "column", "is not a column")
    wait_for_cause(node, "unusable", "token_env names is not set")

    # One table is corrected, one is added, and a built one is misspelled.
    config = add_index(good, name="other", table="ravel.other")
    config = add_index(config, name="third", table="ravel.third")
    config = add_index(config, name="missing", table="ravel.missing")
    misspelled = config["indexes"][0] | {"table": "ravel.histroy"}
    cluster.write_config(config | {"indexes": [misspelled, *config["indexes"][1:]]})
    for index in ["other", "third", "history"]:
        wait_for_rows(node, index)
    wait_for_cause(node, "missing", "ravel.missing does not exist")
    assert "index history keeps its previous settings" in node.read_log()
    assert 'lakeseek_reload_failing{source="config"} 1' in node.send_get("/metrics").text
    assert node.send_get("/ready").ok

    cluster.write_config(config)
    local_lake.create_table("missing").append(generate_history(1))
    wait_for_rows(node, "missing")
    wait_until(lambda: "reloaded the configuration" in node.read_log(), "the reload")


@pytest.mark.parametrize("is_reachable", [True, False])
def test_a_changed_file_is_applied_once_its_source_is_accepted(
    is_reachable: bool, tmp_path: Path, emulator: Emulator, start_cluster: StartCluster
) -> None:
    """Every node applies the file at once, so no rollout would stop at the first one."""
    lake = open_lake(tmp_path, emulator)
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(config := lake.build_config(), node_count=0)
    cluster.format_store()
    node = cluster.add_node(environment=SERVE_ENVIRONMENT)
    wait_for_rows(node, "history")

    def move_catalog(uri: str) -> None:
        cluster.write_config(config | {"catalogs": {"lake": lake.catalog_config | {"uri": uri}}})

    moved_uri = lake.catalog_config["uri"].replace("127.0.0.1", "localhost")
    with reserve_port() as closed_port:
        move_catalog(moved_uri if is_reachable else f"http://127.0.0.1:{closed_port}")
        wait_until(lambda: re.search("reload(ed)? the configuration", node.read_log()), "a reload")
    assert "index history keeps its previous settings" in node.read_log()
    assert node.get_rows(7)["rows"]

    move_catalog(moved_uri)
    run_command("accept-source", "history", "--config", cluster.config_path)
    wait_until(lambda: "reloaded the configuration" in node.read_log(), "the reload")
    wait_for_rows(node, "history")


def test_init_adds_an_index_that_a_running_node_serves(
    tmp_path: Path, local_lake: Lake, start_cluster: StartCluster
) -> None:
    local_lake.create_table().append(generate_history(1))
    (tmp_path / "second").mkdir()
    second_lake = Lake(tmp_path / "second")
    tables = {"named": local_lake, "same": local_lake, "separate": second_lake}
    tables = {name: lake.create_table(name) for name, lake in tables.items()}
    cluster = start_cluster(local_lake.build_config(), node_count=0)
    path = cluster.config_path
    path.write_text(f"# A comment.\n{path.read_text()}")
    path.chmod(0o640)
    cluster.format_store()
    node = cluster.add_node(environment=SERVE_ENVIRONMENT)

    def run_init(catalog: str, name: str, *options: str) -> Any:
        table = ["--table", f"ravel.{name}", "--key-column", "listener_id"]
        return run_command("init", "-o", path, "--catalog", catalog, *table, *options, check=False)

    uris = [lake.catalog_config["uri"] for lake in (local_lake, second_lake)]
    for catalog, (name, table) in zip(["lake", *uris], tables.items(), strict=True):
        table.append(generate_history(len(name)))
        result = run_init(catalog, name)
        assert f"Added index {name}" in result.stdout, result.stderr
    text = path.read_text()
    assert text.startswith("# A comment.\n") and path.stat().st_mode & 0o777 == 0o640
    assert [index["catalog"] for index in tomllib.loads(text)["indexes"]] == ["lake"] * 3 + [
        "lake2"
    ]
    for options, expected in [
        ([], "has an index named"),
        (["--name", "new", "--index-store", "s3://other/store"], "--index-store differs"),
        (["--name", "new", "--order-column", "missing"], "checks failed"),
    ]:
        assert expected in run_init("lake", "same", *options).stderr
        assert path.read_text() == text
    for name, table in tables.items():
        wait_for_rows(node, name)
        assert_table_is_served([node], table, index=name)


def test_a_built_index_that_no_node_can_serve_leaves_the_node_ready(
    local_lake: Lake, start_cluster: StartCluster
) -> None:
    for name in ["history", "other"]:
        local_lake.create_table(name).append(generate_history(1))
    config = local_lake.build_config()
    cluster = start_cluster(add_index(config, name="other", table="ravel.other"))
    [node] = cluster.nodes
    node.stop()
    cluster.write_config(add_index(config, name="other", table="ravel.otehr"))
    node.start()
    wait_until(lambda: node.send_get("/ready").ok, "readiness", timeout_seconds=40)
    assert node.get_rows(7)["rows"]
    assert node.send_get("/v1/indexes/other/rows", key=7, timeout_ms=500).status_code == 503

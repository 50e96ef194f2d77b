"""The manual's Java and Go examples, on clients that are generated from a node's document."""

import re
import shlex
import shutil
from importlib.resources import files
from pathlib import Path

import pyarrow as pa
import pytest
from harness.composite_keys import build_config
from harness.lake import generate_history
from harness.processes import REPOSITORY, run_tool

MANUAL = (REPOSITORY / "docs/using/clients.md").read_text()
# It also holds the Jackson classes that a generated client needs.
GENERATOR_JAR = str(files("openapi_generator_cli") / "openapi-generator.jar")
ANNOTATIONS_JAR = Path("/usr/share/java/geronimo-annotation-1.3-spec.jar")
KEY = "rashida & co/7"


def read_example(language):
    return re.search(rf"^```{language}\n(.*?)^```", MANUAL, re.DOTALL | re.MULTILINE)[1]


def generate_client(directory, language):
    arguments = re.search(rf"^openapi-generator-cli (.* -g {language} .*)", MANUAL, re.MULTILINE)[1]
    run_tool(directory, "java", "-jar", GENERATOR_JAR, *shlex.split(arguments))


@pytest.fixture
def expected_row_count(local_lake, start_cluster, tmp_path, monkeypatch):
    """Serve a table with string keys, and store its node's document in `tmp_path`."""
    rows = generate_history(1)
    keys = [KEY if key == 7 else str(key) for key in rows["listener_id"].to_pylist()]
    rows = rows.set_column(0, "listener_id", pa.array(keys))
    rows = rows.append_column("tenant_id", pa.array(["acme"] * len(keys)))
    local_lake.create_table(schema=rows.schema).append(rows)
    config, tenants = local_lake.build_config(), {"key_columns": ["tenant_id", "listener_id"]}
    config["indexes"] += build_config(local_lake, tenants=tenants)["indexes"]
    [node] = start_cluster(config).nodes
    (tmp_path / "openapi.json").write_text(node.send_get("/openapi.json").text)
    monkeypatch.setenv("LAKESEEK_URL", node.url)
    assert KEY in keys
    return keys.count(KEY)


@pytest.mark.skipif(
    not (shutil.which("javac") and ANNOTATIONS_JAR.exists()),
    reason=f"needs a JDK and {ANNOTATIONS_JAR}",
)
def test_the_java_client_returns_the_rows(tmp_path, expected_row_count):
    generate_client(tmp_path, "java")
    (tmp_path / "Lookup.java").write_text(read_example("java"))
    options = ["-cp", f"classes:{GENERATOR_JAR}:{ANNOTATIONS_JAR}"]
    sources = ["-sourcepath", "client/src/main/java", "Lookup.java"]
    run_tool(tmp_path, "javac", "-proc:none", "-d", "classes", *options, *sources)
    assert (
        run_tool(tmp_path, "java", *options, "Lookup", KEY).split() == [str(expected_row_count)] * 2
    )


@pytest.mark.skipif(not all(map(shutil.which, ["java", "go"])), reason="needs Java and Go")
def test_the_go_client_returns_the_rows(tmp_path, expected_row_count, monkeypatch):
    monkeypatch.setenv("GOPROXY", "off")
    generate_client(tmp_path, "go")
    (tmp_path / "main.go").write_text(read_example("go"))
    run_tool(tmp_path, "go", "mod", "init", "example")
    assert run_tool(tmp_path, "go", "run", ".", KEY).split() == [str(expected_row_count)] * 2

"""The examples in the README and the manual.

Lookups on the default address run against `lakeseek demo`, and the tutorial runs from start to
end. Other `lakeseek` commands need the reader's own table, so only their options are checked.
"""

import contextlib
import doctest
import json
import os
import re
import shlex
import subprocess
import sys
import tomllib

import pytest
from harness.clients import TYPESCRIPT_DIRECTORY
from harness.processes import BINARY, REPOSITORY, ServerProcess, run_command, run_tool, wait_until
from pyiceberg.catalog.sql import SqlCatalog

DEFAULT_URL = "http://127.0.0.1:7480"
TUTORIAL = REPOSITORY / "docs/tutorial.md"
PAGE_PATTERNS = ("*.md", "*/README.md", "docs/**/*.md", "clients/*/README.md", "crates/*/README.md")
PAGES = [path for pattern in PAGE_PATTERNS for path in sorted(REPOSITORY.glob(pattern))]


def list_blocks(languages):
    pattern = re.compile(rf"^```(?:{languages})\n(.*?)^```", re.DOTALL | re.MULTILINE)
    pages = [path for path in PAGES if path != TUTORIAL]
    return [(path, block) for path in pages for block in pattern.findall(path.read_text())]


def list_commands(pattern):
    """In a block with `$ ` prompts, the other lines are output."""
    for path, block in list_blocks("sh|bash|console"):
        lines = block.replace("\\\n", " ").splitlines()
        commands = [line[2:] for line in lines if line.startswith("$ ")] or lines
        yield from ((path, command) for command in commands if re.match(pattern, command))


def parametrize_examples(examples, required_text=""):
    cases = [
        pytest.param(text, id=str(path.relative_to(REPOSITORY)))
        for path, text in examples
        if required_text in text
    ]
    assert cases
    return pytest.mark.parametrize("example", cases)


def run_example(command, demo, directory):
    environment = os.environ | {
        "LAKESEEK_URL": demo.url,
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "clients/python/src"),
    }
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@parametrize_examples(
    list_commands(rf"(curl .*{DEFAULT_URL}|lakeseek (get|status)\b(?!.*--url.(?!{DEFAULT_URL})))")
)
def test_lookup_command(example, demo, tmp_path):
    command = example.replace(DEFAULT_URL, demo.url).replace("curl ", "curl --fail-with-body ")
    output = run_example(["bash", "-o", "pipefail", "-c", command], demo, tmp_path)
    assert output or any(tmp_path.iterdir())
    assert demo.key not in example or not re.match(r'[^\[]*"row_count": ?0', output)


@parametrize_examples(list_commands("lakeseek "))
def test_command_has_only_existing_options(example):
    _, subcommand, *words = shlex.split(re.split(r" [|&>]", example)[0], comments=True)
    known_options = set(re.findall(r"--[\w-]+", run_command(subcommand, "--help").stdout))
    assert {word.split("=")[0] for word in words if word.startswith("--")} <= known_options


@parametrize_examples(list_blocks("python"), DEFAULT_URL)
def test_python_example(example, demo, tmp_path):
    command = [sys.executable, "-W", "error", "-c", example.replace(DEFAULT_URL, demo.url)]
    assert run_example(command, demo, tmp_path)


@parametrize_examples(list_blocks("typescript|ts"), DEFAULT_URL)
def test_typescript_example(example, demo, tmp_path):
    (tmp_path / "node_modules").mkdir()
    (tmp_path / "node_modules/lakeseek").symlink_to(TYPESCRIPT_DIRECTORY)
    (tmp_path / "example.mts").write_text(example.replace(DEFAULT_URL, demo.url))
    compiler = [TYPESCRIPT_DIRECTORY / "node_modules/.bin/tsc", "--strict", "--skipLibCheck"]
    run_example([*compiler, "--module", "nodenext", "example.mts"], demo, tmp_path)
    assert run_example(["node", "example.mjs"], demo, tmp_path)


@parametrize_examples(list_blocks("rust"), DEFAULT_URL)
def test_rust_example(example, demo, tmp_path):
    assert example in (REPOSITORY / "crates/lakeseek-client/examples/lookup.rs").read_text()
    program = BINARY.parent / "examples/lookup"
    if not program.exists():
        pytest.skip("run cargo build --examples")
    assert int(run_example([program], demo, tmp_path).split()[0]) > 200


@parametrize_examples(list_blocks("toml"))
def test_toml_example_parses(example):
    assert tomllib.loads(example)


@parametrize_examples(list_blocks("json"), '"rows"')
def test_printed_answer_has_the_members_of_a_real_one(example, demo):
    output = run_command("get", "history", 1, "--url", demo.url, "--format", "json").stdout
    assert json.loads(example).keys() == json.loads(output).keys()


def wait_for_printed_output(command, printed_output, directory):
    """Repeat `command` until its output matches, apart from ids, times and what `...` omits."""
    expected = re.sub(
        r"(?<=snapshot )\d+|(?<=lag )[\d.]+|(?<=checked at )[^)]+", "...", printed_output
    )

    def has_expected_output():
        arguments = [BINARY, *shlex.split(command)[1:]]
        result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True)
        flags = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE
        return doctest.OutputChecker().check_output(expected, result.stdout + result.stderr, flags)

    wait_until(has_expected_output, f"the tutorial's output of {command}")


@pytest.mark.parametrize("directory_name", ["projects", "My Projects é #1 50%20"])
def test_tutorial(tmp_path, monkeypatch, directory_name):
    tmp_path /= directory_name
    tmp_path.mkdir()
    monkeypatch.chdir(tmp_path)
    config = tmp_path / "lakeseek.toml"
    pattern = re.compile(r"^```(python|toml|console)\n(.*?)^```", re.DOTALL | re.MULTILINE)
    with contextlib.ExitStack() as cleanup:
        for language, block in pattern.findall(TUTORIAL.read_text()):
            if language == "python":
                run_tool(tmp_path, sys.executable, "-c", block)
            elif language == "toml":
                config.write_text(block + config.read_text())
            elif block.startswith("$ lakeseek serve"):
                node = ServerProcess(shlex.split(block.splitlines()[0])[2:], tmp_path / "node.log")
                cleanup.callback(node.stop)
                monkeypatch.setenv("LAKESEEK_URL", node.url)
            else:
                for command, output in re.findall(r"^\$ (.*)\n((?:(?!\$ ).*\n)*)", block, re.M):
                    wait_for_printed_output(command, output, tmp_path)
    assert ": erased" in output
    assert list(tmp_path.parent.iterdir()) == [tmp_path]


def test_tutorial_cleanup_keeps_the_live_files_of_all_tables(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    creation, deletion, cleanup = re.findall(r"```python\n(.*?)```", TUTORIAL.read_text(), re.S)
    run_tool(tmp_path, sys.executable, "-c", creation)
    [init_command] = re.findall(r"^\$ lakeseek (init .*)", TUTORIAL.read_text(), re.MULTILINE)
    run_command(*init_command.split())
    catalog = SqlCatalog("lake", uri="sqlite:///catalog.db", warehouse=f"{tmp_path}/lake")
    table = catalog.load_table("shop.orders")
    catalog.create_namespace("shop.archive")
    copy = catalog.create_table("shop.archive.orders", table.schema())
    copy.add_files([f"file://{task.file.file_path}" for task in table.scan().plan_files()])
    other_table = catalog.create_table("shop.refunds", table.schema())
    other_table.append(table.scan(limit=5).to_arrow())
    run_command("optimize", "--repartition", "--yes")
    [erased_file] = table.refresh().scan("customer_id = 42").plan_files()

    run_tool(tmp_path, sys.executable, "-c", deletion)
    run_tool(tmp_path, sys.executable, "-c", cleanup)
    row_counts = [len(item.refresh().scan().to_arrow()) for item in (table, copy, other_table)]
    assert row_counts == [9_900, 10_000, 5]
    assert not table.io.new_input(erased_file.file.file_path).exists()


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_relative_links_resolve():
    broken_links = []
    for path in [*PAGES, *sorted(REPOSITORY.glob("journal/*/*.md"))]:
        for name, anchor in re.findall(r"\]\(([^\s:#)]*)(?:#([^\s)]+))?\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.relative_to(REPOSITORY)}: {name}#{anchor}")
    assert broken_links == []


def test_cli_reference_is_current(tmp_path):
    script, output = REPOSITORY / "scripts/generate_cli_reference.py", tmp_path / "cli.md"
    subprocess.run([sys.executable, script, "--binary", BINARY, "--output", output], check=True)
    assert (REPOSITORY / "docs/using/cli.md").read_text() == output.read_text(), f"run {script}"

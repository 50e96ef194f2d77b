"""The examples in the README and the manual.

Lookups on the default address run against `lakeseek demo`. Other `lakeseek` commands need the
reader's own table, so only their options are checked.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tomllib

import pytest
from harness.clients import TYPESCRIPT_DIRECTORY
from harness.processes import BINARY, REPOSITORY, run_command

DEFAULT_URL = "http://127.0.0.1:7480"
PAGES = [
    path
    for pattern in ("*.md", "docs/*.md", "clients/*/README.md")
    for path in sorted(REPOSITORY.glob(pattern))
]


def list_blocks(languages):
    pattern = re.compile(rf"^```(?:{languages})\n(.*?)^```", re.DOTALL | re.MULTILINE)
    return [(path, block) for path in PAGES for block in pattern.findall(path.read_text())]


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


def test_relative_links_resolve():
    links = [
        (path, target)
        for path in PAGES
        for target in re.findall(r"\]\(([\w./-]+)(?:#[\w-]*)?\)", path.read_text())
    ]
    assert [(path, target) for path, target in links if not (path.parent / target).exists()] == []


def test_cli_reference_is_current(tmp_path):
    script, output = REPOSITORY / "scripts/generate_cli_reference.py", tmp_path / "cli.md"
    subprocess.run([sys.executable, script, "--binary", BINARY, "--output", output], check=True)
    assert (REPOSITORY / "docs/cli.md").read_text() == output.read_text(), f"run {script}"

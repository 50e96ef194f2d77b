"""Each package, installed outside the checkout, performs a lookup."""

import os
import re
import subprocess
import sys
import tomllib

import pytest
import tomli_w
from harness.demo import run_demo
from harness.processes import REPOSITORY

needs_opt_in = pytest.mark.skipif(
    not os.environ.get("LAKESEEK_TEST_CARGO_INSTALL"),
    reason="compiles the workspace again; run scripts/test-packages",
)


def run_tool(directory, *command):
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def write_readme_example(language, path, demo):
    readme = (REPOSITORY / "clients" / language / "README.md").read_text()
    [example] = re.findall(rf"```{language}\n(.*?)```", readme, re.DOTALL)
    path.write_text(example.replace("http://127.0.0.1:7480", demo.url))


def test_wheel(tmp_path, demo):
    run_tool(tmp_path, sys.executable, "-m", "build", "-o", ".", REPOSITORY / "clients/python")
    run_tool(tmp_path, sys.executable, "-m", "venv", "venv")
    run_tool(tmp_path, "venv/bin/pip", "install", "--no-compile", *tmp_path.glob("*.whl"))
    write_readme_example("python", tmp_path / "example.py", demo)
    assert int(run_tool(tmp_path, "venv/bin/python", "example.py").split()[1]) > 200
    mypy_arguments = ["--strict", "--python-executable", "venv/bin/python", "example.py"]
    run_tool(tmp_path, sys.executable, "-m", "mypy", *mypy_arguments)


def test_npm_package(tmp_path, demo):
    # Without `prepack`, because other tests are reading the compiled files.
    run_tool(tmp_path, "npm", "pack", "--ignore-scripts", REPOSITORY / "clients/typescript")
    (tmp_path / "package.json").write_text('{"type": "module"}')
    run_tool(tmp_path, "npm", "install", "--no-audit", "--prefer-offline", *tmp_path.glob("*.tgz"))
    write_readme_example("typescript", tmp_path / "example.ts", demo)
    compiler = REPOSITORY / "clients/typescript/node_modules/.bin/tsc"
    run_tool(tmp_path, compiler, "--strict", "--skipLibCheck", "--module", "nodenext", "example.ts")
    assert int(run_tool(tmp_path, "node", "example.js").split()[1]) > 200


def install_binary_and_look_up(directory, *source_arguments):
    """The checkout's build directory and `dev` profile let cargo reuse compiled dependencies."""
    options = ["--locked", "--debug", "--root", ".", "--target-dir", "target"]
    options += ["--config", f"build.build-dir='{REPOSITORY}/target'"]
    run_tool(directory, "cargo", "install", *options, *source_arguments)
    binary = directory / "bin/lakeseek"
    with run_demo(binary) as demo:
        arguments = ["get", "history", demo.key, "--url", demo.url, "--format", "csv"]
        assert run_tool(directory, binary, *arguments, "--timeout", "60s").count(demo.key) > 9_000


@needs_opt_in
@pytest.mark.timeout(7200)
def test_cargo_install_from_git(tmp_path):
    install_binary_and_look_up(tmp_path, "--git", REPOSITORY.as_uri(), "lakeseek")


@needs_opt_in
@pytest.mark.timeout(7200)
def test_cargo_install_from_packaged_crates(tmp_path):
    options = ["--locked", "--workspace", "--no-verify", "--allow-dirty", "--target-dir", tmp_path]
    run_tool(REPOSITORY, "cargo", "package", *options)
    patches = {}
    for archive in tmp_path.glob("package/*.crate"):
        run_tool(tmp_path, "tar", "-xf", archive)
        patches[archive.stem.rpartition("-")[0]] = {"path": str(tmp_path / archive.stem)}
    main_directory = patches.pop("lakeseek")["path"]

    # The extracted archives stand in for the published libraries.
    profiles = tomllib.loads((REPOSITORY / "Cargo.toml").read_text())["profile"]
    config_path = tmp_path / "cargo.toml"
    config_path.write_text(tomli_w.dumps({"patch": {"crates-io": patches}, "profile": profiles}))
    run_tool(main_directory, "cargo", "update", "--workspace", "--config", config_path)
    install_binary_and_look_up(tmp_path, "--path", main_directory, "--config", config_path)

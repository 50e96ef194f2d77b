"""Builds the previous release from the git history, for the tests of upgrades.

The binary is cached by commit in the user's cache directory. `LAKESEEK_PREVIOUS_BINARY` names a
ready one instead.
"""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

import pytest
from harness.processes import REPOSITORY

# Release 0.3.2.
PREVIOUS_COMMIT = "55022cdf4aaf543f6a2d7ca06d8bd5407fdde7f5"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "lakeseek"
PREVIOUS_BINARY = Path(
    os.environ.get("LAKESEEK_PREVIOUS_BINARY") or CACHE_DIRECTORY / PREVIOUS_COMMIT / "lakeseek"
)


def needs_previous_release(test: Callable[..., None]) -> Callable[..., None]:
    reason = f"{PREVIOUS_BINARY} is not built"
    marked = pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason=reason)(test)
    return pytest.mark.previous_release(marked)


def build_previous_release() -> None:
    PREVIOUS_BINARY.parent.mkdir(parents=True, exist_ok=True)
    # Below the repository, Cargo would apply `rustflags` twice, and compile all dependencies again.
    with tempfile.TemporaryDirectory() as directory:
        archive = subprocess.check_output(["git", "archive", PREVIOUS_COMMIT], cwd=REPOSITORY)
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
        # An example enables the features of the tests, so their compiled dependencies are reused.
        command = ["cargo", "build", "--locked", "--workspace", "--target-dir", "target"]
        command += ["--bin", "lakeseek", "--example", "rpc_cost"]
        command += ["--config", f"build.build-dir='{REPOSITORY}/target'"]
        command += ["--config", "profile.dev.opt-level=0", "--config", "build.incremental=false"]
        subprocess.run(command, cwd=directory, check=True)
        # An interrupted copy must not be taken for the binary.
        partial_path = PREVIOUS_BINARY.with_suffix(".partial")
        shutil.copy2(Path(directory, "target/debug/lakeseek"), partial_path)
        partial_path.rename(PREVIOUS_BINARY)


if __name__ == "__main__" and not PREVIOUS_BINARY.exists():
    build_previous_release()

"""Searches files for erased values, and runs `verify --key`."""

import contextlib
import json
import os
from pathlib import Path
from typing import Any

import zstandard

from harness.cluster import Cluster
from harness.processes import run_command

ZSTD_MAGIC = bytes.fromhex("28b52ffd")


def expand_frames(content: bytes) -> bytes:
    """Return `content`, followed by what each zstd frame within it decompresses to."""
    parts, offset = [content], content.find(ZSTD_MAGIC)
    while offset >= 0:
        with contextlib.suppress(zstandard.ZstdError):
            decompressor = zstandard.ZstdDecompressor().decompressobj()
            parts.append(decompressor.decompress(memoryview(content)[offset:]))
        offset = content.find(ZSTD_MAGIC, offset + 1)
    return b"\0".join(parts)


def read_files(*directories: Path) -> dict[Path, bytes]:
    contents = {}
    for directory in directories:
        for parent, _, names in os.walk(directory):
            for path in (Path(parent, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    contents[path] = path.read_bytes()
    return contents


def backdate_files(*paths: Path) -> None:
    """Make them older than the default `purge_deadline`."""
    for path in paths:
        os.utime(path, (0, path.stat().st_mtime - 86_400))


def list_holders(text: bytes, directory: Path) -> dict[Path, bytes]:
    contents = read_files(directory).items()
    return {path: content for path, content in contents if text in expand_frames(content)}


def find_copies(text: bytes, cluster: Cluster, index_directory: Path) -> list[Path]:
    """Search the index store, and the nodes' disks, logs and unlinked open files."""
    contents = read_files(index_directory, cluster.directory)
    for node in cluster.nodes:
        for descriptor in Path(f"/proc/{node.process.pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if descriptor.readlink().is_relative_to(cluster.directory):
                    contents[descriptor] = descriptor.read_bytes()
    return [path for path, content in contents.items() if text in expand_frames(content)]


def verify_key(cluster: Cluster, key: str, *arguments: Any) -> Any:
    command = ["verify", "--config", cluster.config_path, "--json", "--key", key, *arguments]
    result = run_command(*command, "--url", cluster.nodes[0].url, check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert (result.returncode == 0) == (report["result"] in ("erased", "purged"))
    return report

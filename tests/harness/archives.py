"""The archives in `data/`, each an emulator's data directory as a release left it."""

import tarfile
from collections.abc import Iterable
from pathlib import Path

from harness.emulator import Emulator
from harness.lake import Lake

DATA_DIRECTORY = Path(__file__).parents[1] / "data"


def open_lake(directory: Path, emulator: Emulator) -> Lake:
    return Lake(directory, emulator.url, {"type": "rest", "uri": f"{emulator.url}/_catalog"})


def list_archives(prefix: str) -> list[str]:
    return sorted(path.name for path in DATA_DIRECTORY.glob(f"{prefix}*"))


def extract_files(name: str, directory: Path) -> None:
    with tarfile.open(DATA_DIRECTORY / name) as archive:
        archive.extractall(directory, filter="data")


def write_archive(stem: str, root: Path, directories: Iterable[Path]) -> None:
    # The nodes' private key, which the first node creates again.
    (root / "s3/index/store/cluster/tls-identity").unlink()
    with tarfile.open(DATA_DIRECTORY / f"{stem}.tar.xz", "x:xz") as output:
        for directory in filter(Path.exists, directories):
            output.add(directory, directory.name)

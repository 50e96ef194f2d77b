#!/usr/bin/env python3
"""Write docs/using/cli.md from the help text of a built lakeseek binary."""

import argparse
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
HEADER = """# Command-line reference

Generated from `--help` by `cargo build && scripts/generate_cli_reference.py`.
"""


def generate_sections(binary: Path, subcommands: list[str]) -> Iterator[str]:
    # The help text shows the values of environment variables.
    text = subprocess.check_output([binary, *subcommands, "--help"], env={}, text=True)
    text = re.sub(r" +\n", "\n", text)
    yield f"## {' '.join(['lakeseek', *subcommands])}\n\n```text\n{text}```\n"
    command_list = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", command_list, re.MULTILINE):
        if name != "help":
            yield from generate_sections(binary, [*subcommands, name])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/debug/lakeseek")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "docs/using/cli.md")
    arguments = parser.parse_args()
    sections = generate_sections(arguments.binary.resolve(), [])
    arguments.output.write_text("\n".join([HEADER, *sections]))


if __name__ == "__main__":
    main()

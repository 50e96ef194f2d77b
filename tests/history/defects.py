"""Builds a node with deliberate defects, which show that the checker detects wrong answers.

The defects are patched into a copy of the source. `LAKESEEK_DEFECT` selects one when the node runs.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness.processes import REPOSITORY

SOURCE_COPY = REPOSITORY / "target/defective-source"
IS_SELECTED = 'std::env::var("LAKESEEK_DEFECT").is_ok_and(|name| name == "{}")'

# A defect's name, a file, the text after which code is inserted, and that code.
PATCHES = [
    (
        "no_lease_check",
        "crates/lakeseek-query/src/service.rs",
        "if self.head.get_phase() != Phase::Serving",
        " && !SELECTED",
    ),
    (
        "no_lease_check",
        "crates/lakeseek-query/src/version_choice.rs",
        ") -> Result<VersionedExecution<T>> {",
        "let choice = match service.head.get_latest().and_then(|head| head.active) {"
        " Some(version) if SELECTED => VersionChoice::Leased(version), _ => choice };",
    ),
    (
        "no_live_file_filter",
        "crates/lakeseek-metadata/src/live_files.rs",
        "fn contains(&self, file_id: FileId) -> bool {",
        "if SELECTED { return true; }",
    ),
    (
        "dropped_read",
        "crates/lakeseek-query/src/fetch.rs",
        ") -> Result<FetchReport> {",
        "let mut hits = hits;"
        "if SELECTED && hits.len() > 1 && lakeseek_runtime::random_range(0..20) == 0"
        " { hits.pop(); }",
    ),
]


def build_defective_node() -> None:
    shutil.rmtree(SOURCE_COPY, ignore_errors=True)
    shutil.copytree(REPOSITORY / "crates", SOURCE_COPY / "crates")
    for path in REPOSITORY.glob("Cargo.*"):
        shutil.copy2(path, SOURCE_COPY)
    examples = SOURCE_COPY / "crates/lakeseek/examples"
    examples.mkdir(exist_ok=True)
    shutil.copy2(Path(__file__).with_name("defective_node.rs"), examples)
    for name, file_name, anchor, defect in PATCHES:
        path = SOURCE_COPY / file_name
        source = path.read_text()
        assert anchor in source, f"update the defect {name}: {file_name} lacks {anchor!r}"
        insertion = defect.replace("SELECTED", IS_SELECTED.format(name))
        path.write_text(source.replace(anchor, anchor + insertion, 1))
    # With a wrapper, Cargo keeps the patched crates apart, and still shares their dependencies.
    environment = {"RUSTC_WORKSPACE_WRAPPER": "env", "CARGO_TARGET_DIR": str(SOURCE_COPY.parent)}
    command = ["cargo", "build", "--locked", "--workspace", "--example", "defective_node"]
    subprocess.run(command, cwd=SOURCE_COPY, env=os.environ | environment, check=True)


if __name__ == "__main__":
    build_defective_node()

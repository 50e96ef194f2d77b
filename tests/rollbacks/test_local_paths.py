"""The cost of finding the other spellings of local files."""

from harness.lake import generate_history
from harness.processes import run_tool
from harness.table_files import add_field_ids, commit_files, write_file

REALPATH_LOGGER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>

char *realpath(const char *path, char *resolved) {
    dprintf(2, "realpath %s\n", path);
    char *(*resolve)(const char *, char *) = dlsym(RTLD_NEXT, "realpath");
    return resolve(path, resolved);
}
"""


def test_a_local_directory_is_not_resolved_for_each_of_its_files(
    local_lake, start_cluster, tmp_path
):
    (tmp_path / "logger.c").write_text(REALPATH_LOGGER_SOURCE)
    run_tool(tmp_path, "cc", "-shared", "-fPIC", "-o", "logger.so", "logger.c", "-ldl")
    table, file_count = local_lake.create_table(), 200
    rows = add_field_ids(table, generate_history(1, 1, 1))
    cluster = start_cluster(local_lake.build_config(), node_count=0)
    cluster.format_store()
    commit_files(table, [write_file(table, rows) for _ in range(file_count)])
    node = cluster.add_node(environment={"LD_PRELOAD": str(tmp_path / "logger.so")})
    cluster.wait_until_ready()
    key = rows["listener_id"][0].as_py()
    assert node.get_rows(key, timeout_ms=60_000)["row_count"] == file_count
    call_count = node.read_log().count(f"realpath {tmp_path.resolve()}/lake/history/data")
    assert 0 < call_count < file_count / 2

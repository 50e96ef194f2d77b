import contextlib
import os
from itertools import islice

import pytest

pytest.register_assert_rewrite("harness")

from harness.clients import TIMEOUT_MS, PythonDriver, RustDriver, TypeScriptDriver  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.demo import run_demo  # noqa: E402
from harness.emulator import Emulator  # noqa: E402
from harness.glue import run_glue  # noqa: E402
from harness.lake import Lake, generate_history  # noqa: E402
from harness.optimizer import OptimizedLake  # noqa: E402
from harness.postgres import run_postgres  # noqa: E402
from harness.processes import set_test_environment  # noqa: E402

set_test_environment()
# With another endpoint than the cloud's own, no client asks a metadata service for credentials.
os.environ.update(GOOGLE_BASE_URL="http://127.0.0.1:1", AZURE_STORAGE_ENDPOINT="http://127.0.0.1:1")

IS_CI = os.environ.get("CI") == "true"


def pytest_configure(config):
    if IS_CI:
        # A fault whose tool is missing warns, so that the other faults of its test still run.
        config.addinivalue_line("filterwarnings", "error:.* not tested")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Put long tests first in the equal, consecutive shares that `worksteal` gives the workers."""
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long_items = [item for item in items if item.get_closest_marker("long")]
    other_items = (item for item in items if not item.get_closest_marker("long"))
    ordered: list[pytest.Item] = []
    for worker_index in range(worker_count):
        share_size = (len(items) - len(ordered)) // (worker_count - worker_index)
        first_items = long_items[worker_index::worker_count]
        ordered += [*first_items, *islice(other_items, max(0, share_size - len(first_items)))]
    items[:] = [*ordered, *other_items]


def is_known_issue(item: pytest.Item) -> bool:
    """Whether `item` must fail with a named exception, which a broken set-up does not raise."""
    markers = list(item.iter_markers("xfail"))
    return bool(markers) and all(
        marker.kwargs.get(name) for marker in markers for name in ("strict", "raises", "reason")
    )


def fail_if_skipped(report):
    if IS_CI and report.skipped:
        vars(report).pop("wasxfail", None)
        report.outcome, report.longrepr = "failed", f"skipped with CI=true: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if call.when == "call" and hasattr(report, "wasxfail") and is_known_issue(item):
        return report
    return fail_if_skipped(report)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return fail_if_skipped((yield))


@pytest.fixture(scope="module")
def demo():
    with run_demo() as running_demo:
        yield running_demo


@pytest.fixture
def emulator(tmp_path):
    process = Emulator(tmp_path)
    yield process
    process.stop()


@pytest.fixture
def lake(tmp_path, emulator):
    return Lake(tmp_path, emulator.url)


@pytest.fixture
def glue(emulator):
    with run_glue(emulator.url) as gateway:
        yield gateway


@pytest.fixture
def postgres_catalog():
    with run_postgres() as catalog_config:
        yield catalog_config


@pytest.fixture
def local_lake(tmp_path):
    return Lake(tmp_path)


@pytest.fixture
def local_table(local_lake):
    table = local_lake.create_table()
    table.append(generate_history(1))
    return table


@pytest.fixture
def history_table(lake):
    table = lake.create_table()
    table.append(generate_history(1))
    return table


@pytest.fixture
def start_cluster(tmp_path_factory, tmp_path):
    """Depends on `tmp_path`, so that the nodes stop before an index store in it is deleted."""
    with contextlib.ExitStack() as stack:

        def start_nodes(config, node_count=1, wait=True):
            cluster = Cluster(tmp_path_factory.mktemp("cluster"), config)
            stack.callback(cluster.stop)
            for _ in range(node_count):
                cluster.add_node()
            if wait:
                cluster.wait_until_ready()
            return cluster

        yield start_nodes


@pytest.fixture
def optimized_lake(tmp_path, emulator, monkeypatch):
    monkeypatch.chdir(tmp_path)  # DuckDB creates an empty `data` directory.
    return OptimizedLake(tmp_path, emulator)


@pytest.fixture(params=[PythonDriver, TypeScriptDriver, RustDriver])
def create_client(request):
    with contextlib.ExitStack() as stack:

        def start_driver(urls, **options):
            driver = request.param(urls, **{"timeout_ms": TIMEOUT_MS} | options)
            return stack.enter_context(contextlib.closing(driver))

        yield start_driver

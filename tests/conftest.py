import contextlib
import os

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.demo import run_demo  # noqa: E402
from harness.emulator import Emulator  # noqa: E402
from harness.lake import Lake  # noqa: E402

os.environ.update(
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
    AWS_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true",
    # Many clusters run at once.
    TOKIO_WORKER_THREADS="2",
)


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
def start_cluster(tmp_path_factory):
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

"""A reply that is corrupted in transit does not show that the stored object is corrupt."""

import itertools
import signal

import pytest
from harness.gateways import forward_request
from harness.mock_server import MockServer
from harness.processes import run_command


@pytest.mark.parametrize("offsets", [[-1], [-1, -2, -3]], ids=["same_offset", "varying_offsets"])
def test_format_keeps_a_cluster_record_that_is_corrupted_in_transit(
    offsets, tmp_path, lake, history_table, emulator, start_cluster
):
    cluster = start_cluster(lake.build_config())
    cluster.nodes[0].stop(signal.SIGTERM)
    record_path = tmp_path / "s3/index/store/cluster/record"
    record, next_offsets = record_path.read_bytes(), itertools.cycle(offsets)

    def corrupt_record(request):
        status, body, headers = forward_request(request, emulator.url)
        if request.command == "GET" and request.path.endswith("/cluster/record"):
            body = bytearray(body)
            body[next(next_offsets)] ^= 1
        return status, bytes(body), headers

    with MockServer(corrupt_record) as proxy:
        storage = lake.storage_config | {"endpoint": proxy.url}
        cluster.write_config(lake.build_config() | {"storage": storage})
        result = run_command("format", "--config", cluster.config_path, check=False)
    assert record_path.read_bytes() == record
    assert "corrupted in transit" in result.stderr

    record_path.write_bytes(record[:-1] + bytes([record[-1] ^ 1]))
    cluster.write_config(lake.build_config())
    assert "Created cluster" in run_command("format", "--config", cluster.config_path).stdout

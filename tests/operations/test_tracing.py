"""OpenTelemetry spans, as a collector receives them."""

import signal

from harness.cluster import StartCluster
from harness.lake import Lake, generate_history
from harness.mock_server import MockServer
from harness.processes import wait_until
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

KEY = 7_301_923_481_002
PARENT_ID = "00f067aa0ba902b7"
ROWS = "/v1/indexes/history/rows"


def test_spans_continue_the_callers_trace_and_hold_no_key(
    lake: Lake, start_cluster: StartCluster
) -> None:
    table = lake.create_table()
    table.update_spec().add_identity("listener_id").commit()
    table.append(generate_history(1, 50).set_column(0, "listener_id", [[KEY] * 50]))
    bodies, statuses = [], [503]

    def receive_spans(request):
        assert (request.path, request.headers["x-tenant"]) == ("/v1/traces", "ravel")
        bodies.extend([request.body] * (statuses[0] == 200))
        return statuses[0], b"", {}

    with MockServer(receive_spans) as collector:
        cluster = start_cluster(lake.build_config(), node_count=0)
        node = cluster.add_node(
            environment={
                "OTEL_EXPORTER_OTLP_ENDPOINT": collector.url,
                "OTEL_EXPORTER_OTLP_HEADERS": "x-tenant=ravel",
                "OTEL_BSP_SCHEDULE_DELAY": "100",
            }
        )
        cluster.wait_until_ready()

        def send_lookup(trace_number: int, flags: str = "01", **parameters: str) -> int:
            headers = {"traceparent": f"00-{trace_number:032x}-{PARENT_ID}-{flags}"}
            response = node.send_get(ROWS, headers, key=KEY, **parameters)
            assert "explain" not in response.json()
            return int(response.status_code)

        assert send_lookup(9, columns="played_at") == 200
        wait_until(lambda: "cannot export spans" in node.read_log(), "the warning")
        statuses[0] = 200
        assert [send_lookup(1), send_lookup(2, "00"), send_lookup(3)] == [200] * 3
        assert send_lookup(4, filter=f"listener_id = {KEY} AND unknown = 1") == 400
        node.stop(signal.SIGTERM)

    traces = {}
    for body in bodies:
        assert str(KEY).encode() not in body
        for batch in ExportTraceServiceRequest.FromString(body).resource_spans:
            assert "lakeseek" in [item.value.string_value for item in batch.resource.attributes]
            for span in (span for scope in batch.scope_spans for span in scope.spans):
                traces.setdefault(int.from_bytes(span.trace_id), []).append(span)
    assert set(traces) - {9} == {1, 3, 4}
    roots = {number: next(it for it in traces[number] if it.name == "rows") for number in (1, 3, 4)}
    attributes = {
        number: {item.key: item.value.ListFields()[0][1] for item in root.attributes}
        for number, root in roots.items()
    }
    assert [attributes[number]["lakeseek.cached"] for number in (1, 3)] == [False, True]
    assert attributes[1]["lakeseek.row_count"] == 50
    assert attributes[4]["error.type"] == "bad_request"
    root, children = roots[1], {span.name: span for span in traces[1] if span is not roots[1]}
    assert root.parent_span_id.hex() == PARENT_ID
    assert {span.parent_span_id for span in children.values()} == {root.span_id}
    starts = [children[name].start_time_unix_nano for name in ["probe", "GET", "decode"]]
    assert root.start_time_unix_nano <= starts[0] < starts[1] < starts[2] < root.end_time_unix_nano

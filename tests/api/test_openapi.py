"""The OpenAPI document is valid, and describes what a node really accepts and answers."""

import json

import pytest
from harness.lake import generate_history
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

PARAMETER_VALUES = {
    "filter": "ms_played > 1000",
    "time_zone": "Europe/Stockholm",
    "group_by": ["track_id"],
    "aggregates": ["count", "max_by(track_id, played_at)"],
    "order_by": ["count desc"],
    "key": "7",
    "keys": ["7", "8", "999"],
    "from": "2019-03-01",
    "to": "2019-06-01",
    "columns": ["played_at", "track_id"],
    "order": "desc",
    "limit": 5,
    "min_version": 1,
    "max_lag_ms": 600_000,
    "timeout_ms": 60_000,
    "explain": True,
}


@pytest.fixture
def node(lake, start_cluster):
    lake.create_table().append(generate_history(1))
    return start_cluster(lake.build_config(sum_columns=["ms_played"])).nodes[0]


def check_value(document, schema, value):
    """Also fails on a top-level member that the schema omits."""
    strict_schema = schema | {"components": document["components"], "unevaluatedProperties": False}
    Draft202012Validator(strict_schema).validate(value)


def call_operation(node, document, path, method, parameters, index="history"):
    """Check the exchange against `document`, and return the status."""
    operation = document["paths"][path][method]
    query = {name: "true" if value is True else value for name, value in parameters.items()}
    query |= {name: ",".join(value) for name, value in query.items() if isinstance(value, list)}
    options = {"params": query} if method == "get" else {"json": parameters}
    response = node.send_request(method, path.format(index=index), **options)
    if response.ok and method == "post":
        schema = operation["requestBody"]["content"]["application/json"]["schema"]
        check_value(document, schema, parameters)

    described = operation["responses"].get(str(response.status_code))
    described = described or operation["responses"]["default"]
    content_type = response.headers["content-type"].split(";")[0]
    body = response.text if content_type == "text/plain" else response.json()
    check_value(document, described["content"][content_type]["schema"], body)
    if headers := described.get("headers"):
        actual_names = {name for name in response.headers if name.startswith("lakeseek-")}
        assert {name for name in headers if headers[name]["required"]} <= actual_names
        for name in actual_names:
            schema, text = headers[name]["schema"], response.headers[name]
            check_value(document, schema, text if schema["type"] == "string" else json.loads(text))
    return response.status_code


def list_parameter_names(operation):
    """A named body is no lookup's, and has no required member."""
    if body := operation.get("requestBody"):
        return set(body["content"]["application/json"]["schema"].get("properties", ()))
    return {parameter["name"] for parameter in operation["parameters"]} - {"index"}


def test_document_matches_real_answers(node):
    document = node.get_json("/openapi.json")
    validate(document)
    page = node.get_rows(7, limit=1)
    values = PARAMETER_VALUES | {
        "cursor": page["next_cursor"],
        "min_snapshot_id": page["snapshot_id"],
    }
    operations = [(path, method) for path, item in document["paths"].items() for method in item]
    assert len(operations) >= 11
    for path, method in operations:
        names = list_parameter_names(document["paths"][path][method])
        assert names <= values.keys()
        call = node, document, path, method
        base = {name: values[name] for name in names & {"key", "keys", "timeout_ms"}}
        assert call_operation(*call, base) == 200, (path, method)
        if "{index}" in path:
            assert call_operation(*call, base, index="missing") == 404
        for name in values if names else ():
            status = call_operation(*call, base | {name: values[name]})
            assert status == (200 if name in names else 400), (path, method, name)


def test_no_parameter_is_a_union(node):
    """Generated clients send the name of a union's type in place of its value."""
    document = node.get_json("/openapi.json")
    schemas = [
        parameter["schema"]
        for item in document["paths"].values()
        for operation in item.values()
        for parameter in operation["parameters"]
    ]
    assert len(schemas) > 30
    for schema in schemas:
        assert schema["type"] in ("string", "integer", "boolean", "array"), schema
        assert schema.get("items", {"type": "string"}) == {"type": "string"}

"""`key_claims` binds the leading parts of a key to the claims of a JWT."""

from collections.abc import Iterator
from typing import Any

import pytest
from harness.composite_keys import TENANT_SCHEMA, build_config, generate_plays
from harness.emulator import Emulator
from harness.issuer import Issuer
from harness.lake import Lake
from harness.processes import run_command, wait_until

INDEX = "/v1/indexes/history"
USER_CLAIMS = {"tenant_id": "org", "user.id": "sub"}


@pytest.fixture
def issuer() -> Iterator[Issuer]:
    with Issuer() as server:
        yield server


def build_section(issuer: Issuer, **settings: Any) -> dict[str, Any]:
    section = issuer.build_config()
    del section["key_claim"]
    return dict(section, **settings)


def test_no_token_reads_another_tenant(
    local_lake: Lake, start_cluster: Any, issuer: Issuer
) -> None:
    local_lake.create_table(schema=TENANT_SCHEMA).append(generate_plays(1))
    sections = [
        build_section(issuer, key_claims=USER_CLAIMS),
        build_section(issuer, key_claims={"tenant_id": "org"}, audience="service"),
    ]
    [node] = start_cluster(build_config(local_lake) | {"auth": {"jwt": sections}}).nodes

    def send_lookups(key: Any, **claims: Any) -> set[int]:
        token = issuer.create_token(**claims)
        # The third lookup of an answer comes from the cache.
        paths = ["rows"] * 3 + ["aggregate", "summary"]
        responses = [node.send_get(f"{INDEX}/{path}", token=token, key=key) for path in paths]
        responses.append(node.send_request("POST", f"{INDEX}/rows", token, json={"key": key}))
        for keys in ([key], [["ab", 1], key]):
            body = {"keys": keys}
            responses.append(node.send_request("POST", f"{INDEX}/rows:batch", token, json=body))
        assert all(response.json()["row_count"] for response in responses if response.ok)
        return {response.status_code for response in responses}

    user, service = {"org": "ab", "sub": 1}, {"org": "ab", "aud": "service"}
    assert send_lookups(["a", 1], org="a", sub="1") == {200, 403}
    assert send_lookups(["ab", "001"], **user) == {200}
    assert send_lookups(["ab", 2], **service) == {200}
    assert send_lookups(["ab", 2], **user) == {403}
    for claims in (user, service):
        for tenant in ("a", "", "ab ", "AB", "abc"):
            assert send_lookups([tenant, 1], **claims) == {403}
        assert send_lookups(["ab"], **claims) == send_lookups(["ab", 1, 1], **claims) == {400}
        for organization in (None, "", ["ab"], "*"):
            assert send_lookups(["ab", 1], **claims | {"org": organization}) == {403}
        status = node.send_get(INDEX, token=issuer.create_token(**claims)).json()
        assert (status["key_columns"], status["file_count"]) == (list(USER_CLAIMS), 0)
    assert send_lookups(["ab", 1], org="ab", sub=None) == {403}


def test_a_forwarded_lookup_keeps_its_claims(
    lake: Lake, emulator: Emulator, start_cluster: Any, issuer: Issuer
) -> None:
    lake.create_table(schema=TENANT_SCHEMA).append(generate_plays(1))
    section = build_section(issuer, key_claims={"tenant_id": "org"})
    config = build_config(lake) | {"auth": {"jwt": [section]}}
    cluster, token = start_cluster(config), issuer.create_token(org="ab")
    # The second node cannot read the index, so it has no answer of its own.
    emulator.add_fault(
        {"type": "error", "status": 403}, prefix="index/store/indexes/", access_key_id="second"
    )
    storage = config["storage"] | {"access_key_id": "second", "secret_access_key": "dummy"}
    cluster.config_path = cluster.directory / "second.toml"
    cluster.write_config(config | {"storage": storage})
    node = cluster.add_node("--roles", "serve")
    wait_until(lambda: node.send_get(f"{INDEX}/rows", token=token, key=["ab", 1]).ok, "an answer")
    expected = cluster.nodes[0].get_rows(["ab", 1], token=token)["rows"]
    assert node.get_rows(["ab", 1], token=token)["rows"] == expected != []
    assert node.send_get(f"{INDEX}/rows", token=token, key=["a", 1]).status_code == 403
    body = {"keys": [["ab", 1], ["a", 1]]}
    assert node.send_request("POST", f"{INDEX}/rows:batch", token, json=body).status_code == 403


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"key_claims": {"user.id": "sub"}}, 'not the earlier key column "tenant_id"'),
        ({"key_claim": "sub"}, "set key_claims"),
        ({"key_claim": "sub", "key_columns": ["user.id"]}, "set key_claims"),
        ({"key_claims": {}}, "must not be empty"),
        ({"key_claims": {"tenant_id": "org", "user_id": "sub"}}, "no key column"),
        ({"key_claims": USER_CLAIMS, "all_keys": True}, "set either"),
        ({"key_claims": USER_CLAIMS, "indexes": ["*"]}, "by name"),
        ({"key_claims": USER_CLAIMS, "indexes": ["history", "users"]}, 'the claim "org"'),
        ({"key_claims": USER_CLAIMS, "indexes": ["history", "tenants"]}, 'the claim "sub"'),
    ],
)
def test_claims_that_leave_a_tenant_open_are_refused(
    local_lake: Lake, start_cluster: Any, issuer: Issuer, settings: dict[str, Any], message: str
) -> None:
    config = build_config(
        local_lake,
        history={},
        users={"key_columns": ["user.id"]},
        tenants={"key_columns": ["tenant_id", "track_id"]},
    )
    config["auth"] = {"jwt": [build_section(issuer, **settings)]}
    result = run_command("check", "--config", start_cluster(config, 0).config_path, check=False)
    assert result.returncode != 0 and message in result.stderr


@pytest.mark.parametrize("wider", [{"all_keys": True}, {"key_claims": {"tenant_id": "org"}}])
def test_a_wider_section_must_not_accept_the_tokens_of_users(
    local_lake: Lake, start_cluster: Any, issuer: Issuer, wider: dict[str, Any]
) -> None:
    sections = [build_section(issuer, key_claims=USER_CLAIMS), build_section(issuer, **wider)]
    config = build_config(local_lake) | {"auth": {"jwt": sections}}
    result = run_command("check", "--config", start_cluster(config, 0).config_path, check=False)
    assert result.returncode != 0 and "its own audience or required_scope" in result.stderr


def test_a_tenant_joins_only_an_index_that_is_declared_as_shared(
    local_lake: Lake, start_cluster: Any, issuer: Issuer
) -> None:
    local_lake.create_table(schema=TENANT_SCHEMA).append(generate_plays(1))
    join = {"name": "track", "column": "track_id", "index": "tracks"}
    config = build_config(
        local_lake, history={"joins": [join]}, tracks={"key_columns": ["track_id"]}
    )

    def run_check(**settings: Any) -> Any:
        section = build_section(issuer, key_claims={"tenant_id": "org"}, **settings)
        path = start_cluster(config | {"auth": {"jwt": [section]}}, 0).config_path
        return run_command("check", "--config", path, check=False)

    for result in (run_check(), run_check(shared_indexes=["history"])):
        assert result.returncode != 0 and 'any row of index "tracks"' in result.stderr
    assert run_check(shared_indexes=["tracks"]).returncode == 0

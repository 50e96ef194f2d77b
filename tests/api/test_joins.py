"""Lookups that join a resident index, compared with DuckDB."""

import json
from collections import Counter
from datetime import datetime

import lakeseek
import mcp
import pyarrow as pa
import pytest
from harness.cluster import Cluster
from harness.issuer import Issuer
from harness.joins import (
    ROWS,
    TITLE_COMMENT,
    TRACK_COUNT,
    TRACK_INDEX,
    TRACK_JOIN,
    create_joined_tables,
    generate_plays,
    generate_tracks,
    run_reference_query,
    wait_for_join_error,
)
from harness.lake import Lake
from harness.processes import BINARY, get_startup_error, run_command

TOKEN = "service-0123456789abcdef"
TRACKS = generate_tracks(range(TRACK_COUNT))
NAMES = ["played_at", "track.title", "track.artist"]
SELECT_NAMES = f"SELECT {', '.join(NAMES)} FROM plays"
SUNDAY_MORNING = "extract(isodow FROM played_at) = 7 AND extract(hour FROM played_at) < 12"
MONTH = "date_trunc('month', played_at)"
# The parameters of one call, and the same question in SQL.
QUESTIONS = {
    "spring_2019": (
        {"from": "2019-03-01", "to": "2019-06-01", "columns": NAMES},
        f"{SELECT_NAMES} WHERE played_at >= '2019-03-01' AND played_at < '2019-06-01' ORDER BY 1",
    ),
    "last_20_plays": (
        {"order": "desc", "limit": 20, "columns": NAMES},
        f"{SELECT_NAMES} ORDER BY 1 DESC LIMIT 20",
    ),
    "top_artists_per_month": (
        {
            "group_by": [f"{MONTH} AS month", "track.artist"],
            "aggregates": ["count"],
            "order_by": ["month", "count desc"],
            "limit": 500,
        },
        f"SELECT {MONTH}, track.artist, count(*) FROM plays GROUP BY ALL ORDER BY 1, 3 DESC, 2",
    ),
    "first_play_of_an_artist": (
        {
            "filter": "track.artist = 'Artist 5'",
            "aggregates": ["min(played_at)", "min_by(track.title, played_at)"],
        },
        """SELECT min(played_at), min_by(track.title, played_at) FROM plays
        WHERE track.artist = 'Artist 5'""",
    ),
    "sunday_mornings_in_stockholm": (
        {"time_zone": "Europe/Stockholm", "filter": SUNDAY_MORNING, "columns": NAMES},
        f"{SELECT_NAMES} WHERE {SUNDAY_MORNING} ORDER BY 1",
    ),
    "distinct_artists": (
        {"aggregates": ["count(distinct track.artist)"]},
        "SELECT count(DISTINCT track.artist) FROM plays",
    ),
}


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture(scope="module")
def issuer():
    with Issuer() as server:
        yield server


@pytest.fixture(scope="module")
def served(tmp_path_factory, issuer):
    """A node, and the snapshot id of the tracks."""
    directory = tmp_path_factory.mktemp("joins")
    tracks, config = create_joined_tables(Lake(directory))
    config["indexes"][0]["joins"] += [
        TRACK_JOIN | {"name": "public", "columns": ["title"]},
        TRACK_JOIN | {"name": "mistyped", "column": "ms_played"},
        TRACK_JOIN | {"name": "misspelled", "column": "track_di"},
        TRACK_JOIN | {"name": "ms_played"},
    ]
    token = {"name": "service", "token": TOKEN, "indexes": ["*"]}
    config["auth"] = {"tokens": [token], "jwt": [issuer.build_config()]}
    cluster = Cluster(directory, config)
    node = cluster.add_node()
    node.token = TOKEN
    cluster.wait_until_ready()
    wait_for_join_error(node, None)
    yield node, tracks.current_snapshot().snapshot_id
    cluster.stop()


def get_reference_rows(question):
    parameters, query = QUESTIONS[question]
    rows = run_reference_query(query, TRACKS, parameters.get("time_zone", "UTC"))
    assert rows
    return rows


@pytest.mark.parametrize("question", QUESTIONS)
def test_question_is_one_call_through_python(served, issuer, question):
    node, snapshot_id = served
    options = {name.replace("from", "from_"): it for name, it in QUESTIONS[question][0].items()}
    with lakeseek.Client(node.url, token=issuer.create_token(sub="1")) as client:
        get_rows = client.get_page if "limit" in options else client.get_rows
        method = client.get_aggregate if "aggregates" in options else get_rows
        answer = method("history", 1, **options)
    assert [tuple(row.values()) for row in answer.to_dicts()] == get_reference_rows(question)
    assert answer.snapshot.joined["track"].snapshot_id == snapshot_id


def convert_json_value(value, expected):
    if isinstance(expected, datetime):
        return datetime.fromisoformat(value)
    return int(value) if isinstance(expected, int) else value


@pytest.mark.anyio
async def test_each_question_is_one_call_through_mcp(served, issuer):
    node, snapshot_id = served
    environment = {"LAKESEEK_URL": node.url, "LAKESEEK_TOKEN": issuer.create_token(sub="1")}
    arguments = ["mcp", "--index", "history", "--key", "1"]
    server = mcp.StdioServerParameters(command=str(BINARY), args=arguments, env=environment)
    async with mcp.Client(server) as client:
        [index] = (await client.call_tool("list_indexes", {})).structured_content["indexes"]
        columns = {column["name"]: column for column in index["joined_columns"]}
        assert columns["track.title"]["type"] == "string"
        assert columns["track.title"]["comment"] == TITLE_COMMENT
        assert "public.title" in columns and "public.artist" not in columns
        for question, (parameters, _) in QUESTIONS.items():
            arguments = dict(parameters)
            if arguments.pop("order", None):
                arguments["descending"] = True
            tool = "get_aggregate" if "aggregates" in arguments else "get_rows"
            result = await client.call_tool(tool, arguments)
            assert not result.is_error, result.content
            answer, expected = result.structured_content, get_reference_rows(question)
            terms = parameters.get("columns") or [
                *parameters.get("group_by", []),
                *parameters["aggregates"],
            ]
            names = [term.split(" AS ")[-1] for term in terms]
            rows = [
                tuple(map(convert_json_value, [row[name] for name in names], expected[0]))
                for row in answer["rows"]
            ]
            assert rows == expected, question
            assert not answer.get("has_more_groups")
            assert answer["joined_snapshots"][0]["snapshot_id"] == str(snapshot_id)


@pytest.mark.parametrize(
    ("columns", "condition"),
    [
        ("track", "true"),
        ("track_id,track.album.name,track.genres", "track.duration_ms > 100000"),
        ("played_at,track.track_id", "track IS NULL"),
        ("track.album", "extract(year FROM track.album.released_on) = 2001 OR ms_played < 9000"),
        (
            "ms_played",
            "NOT track.artist IN ('Artist 1', 'Artist 2') AND track.title LIKE 'Title 1%'",
        ),
    ],
)
def test_rows_equal_duckdb_in_one_answer_and_in_pages(served, columns, condition):
    query = f"SELECT {columns} FROM plays WHERE {condition} ORDER BY played_at"
    with lakeseek.Client(served[0].url, token=TOKEN) as client:
        options = {"columns": columns.split(","), "filter": condition}
        answers = [
            client.get_rows("history", 1, **options),
            client.get_rows("history", 1, page_size=50, **options),
            client.get_batch("history", [0, 1], **options)[1],
        ]
    expected = run_reference_query(query, TRACKS)
    for answer in answers:
        assert expected and [tuple(row.values()) for row in answer.to_dicts()] == expected


def test_a_long_history_is_joined_in_the_background(local_lake, start_cluster):
    _, config = create_joined_tables(local_lake)
    copy_count = 20
    local_lake.catalog.load_table("ravel.history").append(
        pa.concat_tables([generate_plays()] * (copy_count - 1))
    )
    [node] = start_cluster(config).nodes
    wait_for_join_error(node, None)
    query = f"SELECT track.artist, {copy_count} * count(*) FROM plays GROUP BY 1 ORDER BY 1"
    expected = run_reference_query(query, TRACKS)
    with lakeseek.Client(node.url, timeout_ms=60_000) as client:
        groups = client.get_aggregate("history", 1, group_by=["track.artist"]).to_dicts()
        rows = client.get_rows("history", 1, columns=["track.artist"]).table["track.artist"]
    assert [tuple(group.values()) for group in groups] == expected
    assert Counter(rows.to_pylist()) == dict(expected)


def test_each_client_filters_by_a_join_and_names_its_snapshot(served, create_client):
    node, snapshot_id = served
    client, condition = create_client(node.url, token=TOKEN), "track.artist = 'Artist 5'"
    answer = client.call_method("get_rows", "history", 1, filter=condition)
    query = f"SELECT listener_id, ms_played FROM plays WHERE {condition} ORDER BY played_at"
    assert answer.plays == run_reference_query(query, TRACKS)
    assert answer.joined_snapshot_ids == {"track": snapshot_id}


def test_command_line_prints_joined_columns_and_the_size(served, monkeypatch):
    node, snapshot_id = served
    monkeypatch.setenv("LAKESEEK_TOKEN", TOKEN)
    options = ["--columns", "track.title", "--filter", "track.duration_ms > 0", "--limit", "1"]
    result = run_command("get", "history", 1, "--url", node.url, "--format", "csv", *options)
    query = "SELECT track.title FROM plays WHERE track.duration_ms > 0 ORDER BY played_at LIMIT 1"
    assert result.stdout.splitlines() == ["track.title", *run_reference_query(query, TRACKS)[0]]
    assert f"join track: snapshot {snapshot_id}" in result.stderr
    status = run_command("status", "--url", node.url, check=False).stdout
    assert f"join track to tracks: {TRACK_COUNT} rows take" in status


def test_a_join_adds_no_read_and_only_used_joins_are_named(served):
    def explain_lookup(**parameters):
        answer = served[0].get_rows(1, explain="true", **parameters)
        reads = [read for read in answer["explain"]["reads"] if read["kind"] == "primary"]
        names = [joined["name"] for joined in answer.get("joined_snapshots", [])]
        return sorted((read["path"], read["offset"], read["length"]) for read in reads), names

    reads, names = explain_lookup(columns="track_id", filter="track_id != 'track'")
    assert reads and names == []
    assert explain_lookup(columns="track.title,public.title") == (reads, ["public", "track"])
    headers = {"Accept": "application/vnd.apache.arrow.stream"}
    response = served[0].send_get(ROWS, headers, key=99, columns="track.title")
    assert pa.ipc.open_stream(response.content).schema.names == ["track.title"]
    assert json.loads(response.headers["lakeseek-joined-snapshots"])[0]["index"] == "tracks"


def test_a_listener_may_use_the_join_but_not_the_joined_index(served, issuer):
    node, token = served[0], issuer.create_token(sub="1")
    assert node.send_get(ROWS, token=token, key=1, columns="track.title").ok
    for path, key in [(ROWS, 2), ("/v1/indexes/tracks/rows", "track-1"), ("/v1/indexes/tracks", 1)]:
        assert node.send_get(path, token=token, key=key).status_code == 403
    join = node.send_get("/v1/indexes/history", token=token).json()["joins"][0]
    assert (join["name"], len(join["schema"]), join["row_count"]) == ("track", 6, 0)


@pytest.mark.parametrize(
    ("columns", "status", "message"),
    [
        ("track.name", 400, '"track" has: track_id, title, artist'),
        ("public.artist", 400, '"public" has: title'),
        ("mistyped.title", 422, 'column "ms_played" does not have the type of "track_id"'),
        ("misspelled.title", 422, 'join "misspelled": unknown column "track_di"'),
        ("ms_played.title", 400, '"ms_played" has: no members'),
    ],
)
def test_errors_name_the_cause(served, columns, status, message):
    response = served[0].send_get(ROWS, key=1, columns=columns)
    assert response.status_code == status and message in response.json()["error"]["message"]


def test_a_joined_column_can_have_a_dot_in_its_name(local_lake, start_cluster):
    local_lake.create_table().append(generate_plays())
    tracks = TRACKS.select(["track_id", "album"]).append_column("title.sv", TRACKS["title"])
    local_lake.create_table("tracks", tracks.schema).append(tracks)
    config = local_lake.build_config(joins=[TRACK_JOIN])
    config["indexes"].append(TRACK_INDEX | {"catalog": "lake", "table": "ravel.tracks"})
    [node] = start_cluster(config).nodes
    wait_for_join_error(node, None)
    rows = node.get_rows(1, columns="track.title.sv,track.album.name")["rows"]
    query = "SELECT track.title, track.album.name FROM plays ORDER BY played_at"
    expected = run_reference_query(query, TRACKS)
    assert [(row["track.title.sv"], row["track.album.name"]) for row in rows] == expected
    path = "/v1/indexes/history/aggregate"
    condition = 'track."title.sv" IS NULL'
    answer = node.get_json(path, key=1, group_by="track.title.sv", filter=condition)
    null_count = sum(title is None for title, _ in expected)
    assert answer["rows"] == [{"track.title.sv": None, "count": str(null_count)}]


def test_status_and_check_name_the_joins_that_cannot_be_used(served):
    config_path = served[0].log_path.with_name("lakeseek.toml")
    lines = run_command("check", "--config", config_path, check=False).stdout.splitlines()
    results = [line.split()[:3:2] for line in lines if " join " in line]
    failures = [["FAILED", name] for name in ["mistyped", "misspelled", "ms_played"]]
    assert results == [["ok", "track"], ["ok", "public"], *failures]
    errors = {join["name"]: join["error"] for join in served[0].get_index_status()["joins"]}
    assert (errors["track"], errors["public"]) == (None, None)
    assert "does not have the type" in errors["mistyped"]
    assert "has a column of that name" in errors["ms_played"]


@pytest.mark.parametrize(
    ("join", "track_settings", "message"),
    [
        ({"index": "trakcs"}, {}, 'no [[indexes]] section named "trakcs"'),
        ({"name": "my.track"}, {}, "name must be ASCII letters"),
        ({"columns": []}, {}, "columns is empty"),
        ({}, {"key_column": ["track_id", "title"]}, "a key of several columns"),
        ({}, {"included_columns": ["title"]}, "has included_columns"),
        ({}, {"max_resident_size": "1TiB"}, "raise max_memory, or lower max_resident_size"),
    ],
)
def test_an_invalid_join_stops_the_start(local_lake, tmp_path, join, track_settings, message):
    config = local_lake.build_config(joins=[TRACK_JOIN | join])
    config["indexes"].append(TRACK_INDEX | {"catalog": "lake", "table": "a.b"} | track_settings)
    assert message in get_startup_error(tmp_path, config)

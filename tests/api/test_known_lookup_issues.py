"""Known issues of joins, `get` and the status page. docs/known-issues.md describes each."""

import pyarrow as pa
import pytest
from api.test_status_page import CHROMIUM, browser, page, submit_lookup  # noqa: F401
from harness.joins import (
    ROWS,
    create_joined_tables,
    generate_tracks,
    get_joined_snapshot_id,
    get_titles,
    wait_for_join_error,
)
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.lake import HISTORY_SCHEMA
from harness.processes import run_command, wait_until
from harness.rollbacks import roll_back_table
from harness.scenario import is_held
from harness.table_files import get_snapshot_id


@mark_known_issue("joined values count against max_response_size before the filter applies")
def test_a_filter_on_a_joined_column_gives_a_small_answer(local_lake, start_cluster):
    tracks, config = create_joined_tables(local_lake)
    title = "x" * 1_000
    tracks.overwrite(generate_tracks(range(600), title))
    [node] = start_cluster(config | {"limits": {"max_response_size": "256KiB"}}).nodes
    wait_for_join_error(node, None)
    [play] = node.get_rows(1, columns="track_id", filter="track_id < 'track-2'", limit=1)["rows"]
    expected = node.get_rows(1, columns="played_at", filter=f"track_id = '{play['track_id']}'")
    condition = f"track.title = '{title} {play['track_id'].removeprefix('track-')}'"
    response = node.send_get(ROWS, key=1, columns="played_at", filter=condition, timeout_ms=30_000)
    assert response.ok or "response_too_large" in response.text, response.text
    with expect_known_issue():
        assert response.ok, response.text
    assert response.json()["rows"] == expected["rows"]


@mark_known_issue("a join refuses a held index, although that index answers its own lookups")
def test_a_join_to_a_held_index_gives_a_stale_answer(local_lake, start_cluster):
    tracks, config = create_joined_tables(local_lake)
    [node] = start_cluster(config).nodes
    wait_for_join_error(node, None)
    first_snapshot_id = get_snapshot_id(tracks)
    tracks.append(generate_tracks([1_000]))
    expected_id = str(get_snapshot_id(tracks))
    wait_until(lambda: get_joined_snapshot_id(get_titles(node)) == expected_id, "the append")
    roll_back_table(tracks, first_snapshot_id)
    wait_until(lambda: is_held(node, "tracks"), "the hold")
    wait_until(lambda: node.get_rows("track-1", "tracks")["stale"], "a stale answer")
    response = node.send_get(ROWS, key=1, columns="track.title")
    with expect_known_issue():
        assert response.ok, response.text
    assert response.json()["stale"]


@mark_known_issue("`get` prints the column count(*) last")
def test_get_prints_aggregates_in_the_requested_order(local_lake, local_table, start_cluster):
    [node] = start_cluster(local_lake.build_config()).nodes
    options = ["--aggregates", "count(*),sum(ms_played)", "--format", "csv", "--url", node.url]
    output = run_command("get", "history", 7, "--group-by", "listener_id", *options).stdout
    rows = node.get_rows(7)["rows"]
    with expect_known_issue():
        assert output.splitlines()[1] == f"7,{len(rows)},{sum(row['ms_played'] for row in rows)}"


@pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")
@mark_known_issue("the page's style collapses white space in cells")
def test_page_shows_the_spaces_of_a_value(local_lake, start_cluster, page):  # noqa: F811
    row = {"listener_id": 1, "track_id": "three   spaces"}
    local_lake.create_table().append(pa.Table.from_pylist([row], HISTORY_SCHEMA))
    [node] = start_cluster(local_lake.build_config()).nodes
    page.goto(node.url)
    submit_lookup(page, "1")
    text = page.locator("#rows td", has_text="spaces").inner_text()
    with expect_known_issue():
        assert row["track_id"] in text


@mark_known_issue("a join finds its columns by their configured names, not by field id")
def test_a_join_follows_a_renamed_column(local_lake, start_cluster):
    _, config = create_joined_tables(local_lake)
    [node] = start_cluster(config).nodes
    wait_for_join_error(node, None)
    history = local_lake.catalog.load_table("ravel.history")
    history.update_schema().rename_column("track_id", "song_id").commit()
    wait_until(lambda: "song_id" in node.get_rows(1)["rows"][0], "the new name")
    response = node.send_get(ROWS, key=1, columns="track.title")
    with expect_known_issue():
        assert response.ok, response.text

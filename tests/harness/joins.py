"""A history and its tracks, the configuration that joins them, and DuckDB as the reference."""

import random
from datetime import UTC, datetime, timedelta
from typing import Any

import duckdb
import pyarrow as pa
from pyiceberg.table import Table

from harness.cluster import Node
from harness.lake import HISTORY_SCHEMA, Lake
from harness.processes import wait_until

TRACK_COUNT = 600
TITLE_COMMENT = "As the label spells it"
TRACK_SCHEMA = pa.schema(
    [
        ("track_id", pa.string()),
        pa.field("title", pa.string(), metadata={"doc": TITLE_COMMENT, "comment": TITLE_COMMENT}),
        ("artist", pa.string()),
        ("duration_ms", pa.int32()),
        ("album", pa.struct([("name", pa.string()), ("released_on", pa.date32())])),
        ("genres", pa.list_(pa.string())),
    ]
)
TRACK_JOIN = {"name": "track", "column": "track_id", "index": "tracks"}
TRACK_INDEX = {"name": "tracks", "key_column": "track_id", "poll_interval": "100ms"}
ROWS = "/v1/indexes/history/rows"


def generate_tracks(numbers: range | list[int], title: str = "Title") -> pa.Table:
    def build_track(number: int) -> dict[str, Any]:
        released_on = datetime(1990, 1, 1).date() + timedelta(days=17 * number)
        return {
            "track_id": f"track-{number}",
            "title": f"{title} {number}",
            "artist": None if number % 41 == 0 else f"Artist {number % 37}",
            "duration_ms": 1_000 * number,
            "album": {"name": f"Album {number // 9}", "released_on": released_on},
            "genres": ["pop", "jazz"][: number % 3],
        } | ({"album": None} if number % 7 == 0 else {})

    return pa.Table.from_pylist(list(map(build_track, numbers)), TRACK_SCHEMA)


def generate_plays(row_count: int = 3_000) -> pa.Table:
    """Return plays of three listeners at distinct times. Some have no track, or an unknown one."""
    rng = random.Random(1)
    rows = [
        {
            "listener_id": rng.randrange(3),
            "played_at": datetime(2019, 1, 1, tzinfo=UTC) + timedelta(minutes=minute),
            "track_id": None if minute % 23 == 0 else f"track-{rng.randrange(TRACK_COUNT + 30)}",
            "ms_played": rng.randrange(300_000),
        }
        for minute in rng.sample(range(525_600), row_count)
    ]
    return pa.Table.from_pylist(rows, HISTORY_SCHEMA)


def create_joined_tables(lake: Lake, **track_settings: Any) -> tuple[Table, dict[str, Any]]:
    """Return the table of tracks, and a configuration in which the history joins it."""
    lake.create_table().append(generate_plays())
    tracks = lake.create_table("tracks", TRACK_SCHEMA)
    tracks.append(generate_tracks(range(TRACK_COUNT)))
    config = lake.build_config(joins=[TRACK_JOIN])
    source = {"catalog": "lake", "table": "ravel.tracks"}
    config["indexes"].append(TRACK_INDEX | source | track_settings)
    return tracks, config


def run_reference_query(query: str, tracks: pa.Table, time_zone: str = "UTC") -> list[Any]:
    """In `query`, `plays` has listener 1's rows, and `track` is the struct of the joined row."""
    connection = duckdb.connect()
    connection.execute(f"SET TimeZone = '{time_zone}'")
    connection.register("history", generate_plays())
    connection.register("tracks", tracks)
    plays = """SELECT history.*, if(tracks.track_id IS NULL, NULL, tracks) AS track
        FROM history LEFT JOIN tracks USING (track_id) WHERE listener_id = 1"""
    rows = connection.sql(f"WITH plays AS ({plays}) {query}").to_arrow_table()
    return [tuple(row.values()) for row in rows.to_pylist()]


def get_joined_snapshot_id(answer: dict[str, Any]) -> str:
    [joined] = answer["joined_snapshots"]
    return str(joined["snapshot_id"])


def assert_titles(answer: dict[str, Any], titles: dict[str, str]) -> None:
    """`answer` has all of listener 1's `track_id` and `track.title`."""
    plays = generate_plays().sort_by("played_at").to_pylist()
    track_ids = [play["track_id"] for play in plays if play["listener_id"] == 1]
    expected = [{"track_id": id_, "track.title": titles.get(id_)} for id_ in track_ids]
    assert answer["rows"] == expected


def get_titles(node: Node) -> dict[str, Any]:
    return dict(node.get_rows(1, columns="track_id,track.title"))


def map_titles(tracks: pa.Table) -> dict[str, str]:
    return dict(zip(tracks["track_id"].to_pylist(), tracks["title"].to_pylist(), strict=True))


def wait_for_join_error(node: Node, text: str | None) -> None:
    """Wait until the status of the first join has an error with `text`, or for `None` none."""

    def has_error() -> bool:
        joins = node.get_index_status()["joins"]
        return bool(joins) and (
            text in (joins[0]["error"] or "") if text else not joins[0]["error"]
        )

    wait_until(has_error, f"the join's error {text}")

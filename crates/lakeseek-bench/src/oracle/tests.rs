//! The oracle accepts exact answers and rejects each kind of wrong one.

use arrow::ipc::writer::StreamWriter;
use serde_json::json;

use super::*;
use crate::model::{Change, TextBuffer, Value};
use crate::scenario::{Scenario, WorkloadOptions};
use crate::table::{SCHEMA, build_batch};

const FULL_HISTORY: Query = Query {
    key: QueryKey::Listener(Listener::FEATURED),
    range: TimeRange::ALL,
    columns: &Column::ALL,
    newest_row_count: None,
};

fn create_oracle() -> Oracle {
    Oracle::new(
        WorkloadOptions::new(Scenario::HotKey, 100_000)
            .build_workload()
            .unwrap()
            .schedule,
    )
}

fn check_plays(
    oracle: &Oracle,
    query: &Query,
    commit: CommitNumber,
    plays: &[Play],
) -> Result<(), Mismatch> {
    let mut writer = StreamWriter::try_new(Vec::new(), &SCHEMA).unwrap();
    for chunk in plays.chunks(100) {
        writer.write(&build_batch(chunk).unwrap()).unwrap();
    }
    let (body, format) = (writer.into_inner().unwrap().into(), ResponseFormat::Arrow);
    let result = oracle.check_rows(query, commit, format, &body);
    let count_result = oracle.check_row_count(query, commit, format, &body);
    match result {
        Err(Mismatch::RowCount { .. }) => assert_eq!(count_result, result),
        _ => assert_eq!(count_result, Ok(())),
    }
    let truncated = oracle.check_row_count(query, commit, format, &body[..body.len() - 1]);
    assert!(matches!(truncated, Err(Mismatch::MalformedBody(_))));
    result
}

#[test]
fn rejects_missing_duplicated_foreign_and_unordered_rows() {
    let oracle = create_oracle();
    let check_edit = |edit: fn(&mut Vec<Play>)| {
        let mut plays = oracle.list_plays(&FULL_HISTORY, 0);
        edit(&mut plays);
        check_plays(&oracle, &FULL_HISTORY, 0, &plays)
    };
    assert_eq!(check_edit(|_| {}), Ok(()));
    assert_eq!(
        check_edit(|plays| plays.truncate(299)),
        Err(Mismatch::RowCount {
            actual: 299,
            expected: 300
        })
    );
    assert_eq!(
        check_edit(|plays| plays[8] = plays[7]),
        Err(Mismatch::Values)
    );
    assert_eq!(
        check_edit(|plays| plays[7].listener_id += 1),
        Err(Mismatch::Values)
    );
    assert_eq!(
        check_edit(|plays| (plays[1].played_at, plays[2].played_at) =
            (plays[2].played_at, plays[1].played_at)),
        Err(Mismatch::Values)
    );
    assert_eq!(
        check_edit(|plays| plays.swap(99, 100)),
        Err(Mismatch::Unordered)
    );

    let narrow_query = Query {
        columns: &Column::NARROW,
        ..FULL_HISTORY
    };
    let result = check_plays(
        &oracle,
        &narrow_query,
        0,
        &oracle.list_plays(&narrow_query, 0),
    );
    assert!(
        matches!(result, Err(Mismatch::MalformedBody(_))),
        "{result:?}"
    );
}

#[test]
fn rejects_the_rows_of_an_adjacent_snapshot() {
    let oracle = create_oracle();
    let mut checked_count = 0;
    for commit in (0..2).flat_map(ChangeSchedule::list_commits) {
        let Some(Change::Rows { deletions, files }) = oracle.schedule.plan_change(commit) else {
            continue;
        };
        let appended_listener = files.first().map(|file| file.contents[0].0);
        for listener in deletions
            .iter()
            .map(|deletion| deletion.listener)
            .chain(appended_listener)
        {
            let query = Query {
                key: QueryKey::Listener(listener),
                ..FULL_HISTORY
            };
            let [old_plays, new_plays] =
                [commit - 1, commit].map(|commit| oracle.list_plays(&query, commit));
            assert_eq!(check_plays(&oracle, &query, commit, &new_plays), Ok(()));
            assert!(check_plays(&oracle, &query, commit, &old_plays).is_err());
            assert!(check_plays(&oracle, &query, commit - 1, &new_plays).is_err());
            checked_count += 1;
        }
    }
    assert_eq!(checked_count, 14);
}

#[test]
fn rejects_unknown_and_older_snapshots() {
    let oracle = create_oracle();
    let snapshot_id = oracle.schedule.get_snapshot_id(6);
    assert_eq!(oracle.check_snapshot(Some(snapshot_id), 6), Ok(6));
    assert_eq!(
        oracle.check_snapshot(Some(snapshot_id), 7),
        Err(Mismatch::SnapshotRegression {
            actual: 6,
            minimum: 7
        })
    );
    for snapshot_id in [None, Some(snapshot_id + 1), Some(-1)] {
        assert_eq!(
            oracle.check_snapshot(snapshot_id, 0),
            Err(Mismatch::UnknownSnapshot(snapshot_id))
        );
    }
}

#[test]
fn json_longs_must_be_strings() {
    let oracle = create_oracle();
    let play = oracle.list_plays(&FULL_HISTORY, 0)[0];
    let range = TimeRange {
        start: play.played_at,
        end: play.played_at + 1,
    };
    let query = Query {
        range,
        columns: &[Column::ListenerId, Column::PlayedAt, Column::MsPlayed],
        ..FULL_HISTORY
    };
    let Value::Integer(ms_played) = play.get_value(Column::MsPlayed, &mut TextBuffer::default())
    else {
        panic!("ms_played is not an integer");
    };
    let played_at = chrono::DateTime::from_timestamp_micros(play.played_at);
    let check_listener_id = |listener_id| {
        let row =
            json!({"listener_id": listener_id, "played_at": played_at, "ms_played": ms_played});
        let body = json!({"row_count": 1, "rows": [row]}).to_string();
        oracle.check_rows(&query, 0, ResponseFormat::Json, &body.into())
    };
    assert_eq!(
        check_listener_id(json!(play.listener_id.to_string())),
        Ok(())
    );
    assert_eq!(check_listener_id(json!("1")), Err(Mismatch::Values));
    assert!(matches!(
        check_listener_id(json!(play.listener_id)),
        Err(Mismatch::MalformedBody(_))
    ));
}

#[test]
fn plays_of_a_track_equal_a_scan_of_all_listeners() {
    let workload = WorkloadOptions::new(Scenario::SecondKey, 200)
        .build_workload()
        .unwrap();
    let oracle = Oracle::new(workload.schedule);
    let last_commit = ChangeSchedule::list_commits(1).end;
    for commit in [0, last_commit, 1] {
        let list_plays = |key| {
            oracle.list_plays(
                &Query {
                    key,
                    ..FULL_HISTORY
                },
                commit,
            )
        };
        let all_plays = Vec::from_iter(
            (0..200).flat_map(|number| list_plays(QueryKey::Listener(Listener(number)))),
        );
        for track in oracle.schedule.population.get_queried_tracks() {
            let expected =
                Vec::from_iter(all_plays.iter().copied().filter(|play| play.track == track));
            let mut actual = list_plays(QueryKey::Track(track));
            actual.sort_by_key(|play| play.played_at);
            assert!(!expected.is_empty());
            let [actual, expected] =
                [actual, expected].map(|plays| Digest::from_plays(&plays, &Column::ALL));
            assert_eq!(actual.compare(&expected, false), Ok(()));
        }
    }
}

#[test]
fn newest_rows_of_the_virtual_table_must_be_exact_and_descending() {
    let options = WorkloadOptions {
        listeners: None,
        ..WorkloadOptions::new(Scenario::Ravel, 0)
    };
    let oracle = Oracle::new(options.build_workload().unwrap().schedule);
    let table = oracle.schedule.virtual_table.clone().unwrap();
    let build_query = |erasure_number| {
        let listener = table.get_erased_listener(erasure_number);
        Query {
            key: QueryKey::Virtual {
                listener,
                id: table.get_listener_id(listener),
            },
            newest_row_count: Some(300),
            ..FULL_HISTORY
        }
    };
    let (query, erasure_commit) = (build_query(0), ChangeSchedule::list_commits(1).end);
    let mut plays = oracle.list_plays(&query, 0);
    assert_eq!(check_plays(&oracle, &query, 0, &plays), Ok(()));
    let resurrected = Err(Mismatch::RowCount {
        actual: 300,
        expected: 0,
    });
    assert_eq!(
        check_plays(&oracle, &query, erasure_commit, &plays),
        resurrected
    );

    let mut other_plays = oracle.list_plays(&build_query(1), 0);
    other_plays
        .iter_mut()
        .for_each(|play| play.listener_id = plays[0].listener_id);
    assert_eq!(
        check_plays(&oracle, &query, 0, &other_plays),
        Err(Mismatch::Values)
    );
    plays.reverse();
    assert_eq!(
        check_plays(&oracle, &query, 0, &plays),
        Err(Mismatch::Unordered)
    );
}

//! Checks answers against the model.
//!
//! The oracle reads no file and uses no index or Parquet code. It regenerates the listener's rows
//! for the snapshot that the answer states, and compares row counts and digests of all values.

mod answer;
mod digest;
#[cfg(test)]
mod tests;
mod tracks;

use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::{RwLock, RwLockReadGuard};

use crate::model::{
    ChangeSchedule, Column, CommitNumber, History, Listener, Play, Population, TextBuffer,
    TimeRange, VirtualListener,
};
use digest::Digest;
use tracks::TrackPostings;

/// The encoding of an answer's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ResponseFormat {
    Arrow,
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryKey {
    Listener(Listener),
    /// One of [`Population::get_queried_tracks`].
    Track(u32),
    /// A listener of the virtual table, with its id.
    Virtual {
        listener: VirtualListener,
        id: i64,
    },
}

impl QueryKey {
    /// Returns the key as a request states it.
    pub fn format_text(self, population: &Population) -> String {
        match self {
            Self::Listener(listener) => population.get_listener_id(listener).to_string(),
            Self::Virtual { id, .. } => id.to_string(),
            Self::Track(track) => {
                String::from_utf8_lossy(TextBuffer::default().format_track_id(track)).into_owned()
            }
        }
    }
}

/// One lookup, in the model's terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    pub key: QueryKey,
    pub range: TimeRange,
    pub columns: &'static [Column],
    /// Asks for only this many rows of `range`, newest first. Only for the virtual table.
    pub newest_row_count: Option<usize>,
}

/// The way in which an answer is wrong.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("snapshot id {0:?} is not a snapshot of the table")]
    UnknownSnapshot(Option<i64>),
    #[error("commit {actual} was served to a request sent after an answer with commit {minimum}")]
    SnapshotRegression {
        actual: CommitNumber,
        minimum: CommitNumber,
    },
    #[error("malformed body: {0}")]
    MalformedBody(String),
    #[error("rows are not in the requested order of played_at")]
    Unordered,
    #[error("{actual} rows, expected {expected}")]
    RowCount { actual: usize, expected: usize },
    #[error("the row count matches, but the values differ")]
    Values,
}

/// Knows every listener's rows in every snapshot.
#[derive(Debug)]
pub struct Oracle {
    schedule: ChangeSchedule,
    history: RwLock<History>,
    /// Built by the first lookup of a track.
    track_postings: OnceLock<RwLock<TrackPostings>>,
}

impl Oracle {
    pub fn new(schedule: ChangeSchedule) -> Self {
        Self {
            history: RwLock::new(History::new(schedule.clone())),
            schedule,
            track_postings: OnceLock::new(),
        }
    }

    /// Returns the commit that `snapshot_id` names. `minimum_commit` is the newest commit that any
    /// answer had stated when the request was sent.
    pub fn check_snapshot(
        &self,
        snapshot_id: Option<i64>,
        minimum_commit: CommitNumber,
    ) -> Result<CommitNumber, Mismatch> {
        let commit = snapshot_id
            .and_then(|snapshot_id| self.schedule.find_commit(snapshot_id))
            .or_else(|| {
                self.schedule
                    .replace_snapshots
                    .as_ref()?
                    .wait_for_commit(snapshot_id?)
            })
            .ok_or(Mismatch::UnknownSnapshot(snapshot_id))?;
        if commit < minimum_commit {
            return Err(Mismatch::SnapshotRegression {
                actual: commit,
                minimum: minimum_commit,
            });
        }
        Ok(commit)
    }

    /// Checks that `body` holds exactly the rows of `query` at `commit`, in the order of `query`.
    pub fn check_rows(
        &self,
        query: &Query,
        commit: CommitNumber,
        format: ResponseFormat,
        body: &Bytes,
    ) -> Result<(), Mismatch> {
        let actual = answer::digest_body(format, body, query.columns)
            .map_err(|error| Mismatch::MalformedBody(format!("{error:#}")))?;
        let expected = Digest::from_plays(&self.list_plays(query, commit), query.columns);
        actual.compare(&expected, query.newest_row_count.is_some())
    }

    /// Checks only that `body` has as many rows as `query` has at `commit`.
    pub fn check_row_count(
        &self,
        query: &Query,
        commit: CommitNumber,
        format: ResponseFormat,
        body: &[u8],
    ) -> Result<(), Mismatch> {
        let actual = answer::count_rows(format, body)
            .map_err(|error| Mismatch::MalformedBody(format!("{error:#}")))?;
        let expected = match (query.key, &self.schedule.virtual_table) {
            (QueryKey::Virtual { listener, .. }, Some(table)) => {
                let max_row_count = query.newest_row_count.unwrap_or(usize::MAX);
                table.count_plays(listener, query.range, max_row_count, commit)
            }
            (QueryKey::Listener(listener), _) => {
                (self.read_history(commit)).count_plays(listener, query.range, commit)
            }
            _ => self.list_plays(query, commit).len(),
        };
        match actual == expected {
            true => Ok(()),
            false => Err(Mismatch::RowCount { actual, expected }),
        }
    }

    /// Returns the history, advanced to at least `commit`.
    fn read_history(&self, commit: CommitNumber) -> RwLockReadGuard<'_, History> {
        if self.history.read().get_last_commit() < commit {
            self.history.write().advance_to(commit);
        }
        self.history.read()
    }

    /// Returns the rows of `query` at `commit`, in no particular order.
    pub fn list_plays(&self, query: &Query, commit: CommitNumber) -> Vec<Play> {
        let virtual_table = self.schedule.virtual_table.as_ref();
        match query.key {
            QueryKey::Virtual { listener, .. } => virtual_table.map_or_else(Vec::new, |table| {
                let max_row_count = query.newest_row_count.unwrap_or(usize::MAX);
                table.list_plays(listener, query.range, max_row_count, commit)
            }),
            QueryKey::Listener(listener) => {
                self.read_history(commit)
                    .list_plays(listener, query.range, commit)
            }
            QueryKey::Track(track) => self.list_track_plays(track, query.range, commit),
        }
    }

    fn list_track_plays(&self, track: u32, range: TimeRange, commit: CommitNumber) -> Vec<Play> {
        let postings = self
            .track_postings
            .get_or_init(|| TrackPostings::new(&self.schedule).into());
        if postings.read().last_commit < commit {
            postings.write().advance_to(&self.schedule, commit);
        }
        let candidates = postings.read().list_candidates(track);
        let history = self.read_history(commit);
        candidates
            .into_iter()
            .flat_map(|(listener, instant)| history.list_plays(listener, instant, commit))
            .filter(|play| play.track == track && range.contains(play.played_at))
            .collect()
    }
}

//! Any listener's rows at any commit.

use std::collections::HashMap;

use super::{Change, ChangeSchedule, CommitNumber, Listener, Play, Series, TimeRange};

/// The changes up to some commit, grouped by listener.
#[derive(Debug)]
pub struct History {
    schedule: ChangeSchedule,
    last_commit: CommitNumber,
    additions: HashMap<Listener, Vec<(CommitNumber, Series)>>,
    deletions: HashMap<Listener, Vec<(CommitNumber, TimeRange)>>,
}

impl History {
    pub fn new(schedule: ChangeSchedule) -> Self {
        Self {
            schedule,
            last_commit: 0,
            additions: HashMap::new(),
            deletions: HashMap::new(),
        }
    }

    pub fn get_last_commit(&self) -> CommitNumber {
        self.last_commit
    }

    /// Replays the schedule up to and including `commit`.
    pub fn advance_to(&mut self, commit: CommitNumber) {
        for commit in self.last_commit + 1..=commit {
            self.last_commit = commit;
            // These would fill the memory, and are cheap to compute again.
            if self.schedule.is_hourly_append(commit) {
                continue;
            }
            let Some(Change::Rows { deletions, files }) = self.schedule.plan_change(commit) else {
                continue;
            };
            for deletion in deletions {
                self.deletions
                    .entry(deletion.listener)
                    .or_default()
                    .push((commit, deletion.range));
            }
            for (listener, series) in files.into_iter().flat_map(|file| file.contents) {
                self.additions
                    .entry(listener)
                    .or_default()
                    .push((commit, series));
            }
        }
    }

    /// Returns the rows of `listener` in `range` at `commit`, which must have been replayed.
    pub fn list_plays(
        &self,
        listener: Listener,
        range: TimeRange,
        commit: CommitNumber,
    ) -> Vec<Play> {
        let mut plays = Vec::new();
        for (series, deleted) in self.iter_series(listener, commit) {
            plays.extend(series.generate_remaining_plays(range, &deleted));
        }
        plays
    }

    /// Returns the length of [`Self::list_plays`]. It generates only series that have deleted rows.
    pub fn count_plays(&self, listener: Listener, range: TimeRange, commit: CommitNumber) -> usize {
        let count_rows = |(series, deleted): (Series, Vec<_>)| match deleted.is_empty() {
            true => series.find_rows(range).count(),
            false => series.generate_remaining_plays(range, &deleted).count(),
        };
        self.iter_series(listener, commit).map(count_rows).sum()
    }

    /// Iterates over the series of `listener` at `commit`, each with its deleted ranges.
    fn iter_series(
        &self,
        listener: Listener,
        commit: CommitNumber,
    ) -> impl Iterator<Item = (Series, Vec<TimeRange>)> {
        let population = &self.schedule.population;
        let base =
            (listener.0 < population.listener_count).then(|| (0, population.get_series(listener)));
        let additions = self.additions.get(&listener).into_iter().flatten().copied();
        let additions = additions.chain(self.schedule.list_hourly_series(listener, commit));
        (base.into_iter().chain(additions))
            .filter(move |(added_commit, _)| *added_commit <= commit)
            .map(move |(added_commit, series)| {
                (
                    series,
                    self.list_deleted_ranges(listener, added_commit, commit),
                )
            })
    }

    /// Returns [`Self::list_deleted_ranges`] by listener id, for the listeners that have any.
    pub fn map_deleted_ranges(
        &self,
        added_commit: CommitNumber,
        commit: CommitNumber,
    ) -> HashMap<i64, Vec<TimeRange>> {
        let population = &self.schedule.population;
        self.deletions
            .keys()
            .map(|&listener| {
                let ranges = self.list_deleted_ranges(listener, added_commit, commit);
                (population.get_listener_id(listener), ranges)
            })
            .filter(|(_, ranges)| !ranges.is_empty())
            .collect()
    }

    /// Returns the ranges deleted after `added_commit`, up to and including `commit`.
    pub fn list_deleted_ranges(
        &self,
        listener: Listener,
        added_commit: CommitNumber,
        commit: CommitNumber,
    ) -> Vec<TimeRange> {
        assert!(
            commit <= self.last_commit,
            "commit {commit} has not been replayed"
        );
        let deletions = self.deletions.get(&listener).into_iter().flatten();
        deletions
            .filter(|(deleted_commit, _)| (added_commit + 1..=commit).contains(deleted_commit))
            .map(|&(_, range)| range)
            .collect()
    }
}

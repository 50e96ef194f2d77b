//! The rows of one data file, by position. Position deletes and rewrites are computed from this
//! description, so the writer never reads a data file.

use crate::model::{
    CommitNumber, History, Listener, PlannedFile, Play, Population, Series, TimeRange,
};

/// One listener's rows in a file.
#[derive(Clone, Debug)]
struct ListenerRun {
    listener: Listener,
    series: Series,
    /// Ranges that were deleted before the file was written.
    omitted_ranges: Vec<TimeRange>,
}

/// Describes the rows of a data file, which are sorted by listener id and time.
#[derive(Clone, Debug)]
pub struct FileContents {
    pub bucket: u32,
    runs: Vec<ListenerRun>,
    range: TimeRange,
    /// The commit that added the rows to the table. A rewrite does not change it.
    added_commit: CommitNumber,
}

impl FileContents {
    /// Describes the base file of `tier`. `listeners` are those of `bucket`, in order of id.
    pub fn from_base(
        population: &Population,
        bucket: u32,
        listeners: &[Listener],
        tier: TimeRange,
    ) -> Self {
        let contents = listeners
            .iter()
            .map(|&listener| (listener, population.get_series(listener)));
        Self {
            range: tier,
            ..Self::from_planned_file(
                PlannedFile {
                    bucket,
                    contents: contents.collect(),
                },
                0,
            )
        }
    }

    pub fn from_planned_file(file: PlannedFile, added_commit: CommitNumber) -> Self {
        let runs = (file.contents.into_iter())
            .map(|(listener, series)| ListenerRun {
                listener,
                series,
                omitted_ranges: Vec::new(),
            })
            .collect();
        Self {
            bucket: file.bucket,
            runs,
            range: TimeRange::ALL,
            added_commit,
        }
    }

    /// Leaves out the rows that were deleted up to `commit`.
    pub fn apply_deletes(mut self, history: &History, commit: CommitNumber) -> Self {
        for run in &mut self.runs {
            run.omitted_ranges =
                history.list_deleted_ranges(run.listener, self.added_commit, commit);
        }
        self
    }

    pub fn count_rows(&self) -> u64 {
        self.runs.iter().map(|run| self.count_run_rows(run)).sum()
    }

    pub fn generate_plays(&self) -> impl Iterator<Item = Play> {
        self.runs.iter().flat_map(|run| self.generate_run(run))
    }

    /// Returns the positions of the rows of `listener` in `range` that are still live at `commit`.
    pub fn find_live_positions(
        &self,
        listener: Listener,
        range: TimeRange,
        history: &History,
        commit: CommitNumber,
    ) -> Vec<u64> {
        let Some(run_index) = self.runs.iter().position(|run| run.listener == listener) else {
            return Vec::new();
        };
        let first_position: u64 = self.runs[..run_index]
            .iter()
            .map(|run| self.count_run_rows(run))
            .sum();
        let deleted_ranges = history.list_deleted_ranges(listener, self.added_commit, commit);
        (first_position..)
            .zip(self.generate_run(&self.runs[run_index]))
            .filter(|(_, play)| range.contains(play.played_at) && !play.is_in_any(&deleted_ranges))
            .map(|(position, _)| position)
            .collect()
    }

    fn generate_run<'a>(&self, run: &'a ListenerRun) -> impl Iterator<Item = Play> + use<'a> {
        run.series
            .generate_remaining_plays(self.range, &run.omitted_ranges)
    }

    fn count_run_rows(&self, run: &ListenerRun) -> u64 {
        if run.omitted_ranges.is_empty() {
            return run.series.find_rows(self.range).count() as u64;
        }
        self.generate_run(run).count() as u64
    }
}

//! The keys and queries of the virtual table.

use std::sync::Arc;

use super::traffic::{HotRanks, KeyClass, TrafficMix};
use crate::model::{
    Column, MICROS_PER_DAY, Random, SLOT_COUNT, Stream, TimeRange, VirtualListener, VirtualTable,
};
use crate::oracle::{Query, QueryKey};

const HOT_LISTENER_COUNT: u64 = 1_000;
/// The rows of a lookup: on average in a window, and exactly among the newest.
const ANSWER_ROW_COUNT: usize = 300;
/// One hot key in this many is erased, each by another commit, so that lookups test the erasures.
const RANKS_PER_ERASED_KEY: u64 = 20;

#[derive(Debug)]
pub struct VirtualTrafficSampler {
    mix: TrafficMix,
    table: Arc<VirtualTable>,
    hot_ranks: HotRanks,
    /// The cumulative activity of the slots.
    slot_weights: Vec<f64>,
}

impl VirtualTrafficSampler {
    pub fn new(mix: TrafficMix, table: Arc<VirtualTable>) -> Self {
        let slot_weights = (0..SLOT_COUNT).scan(0.0, |total_weight, slot| {
            *total_weight += table.get_hourly_rows(slot);
            Some(*total_weight)
        });
        Self {
            mix,
            hot_ranks: HotRanks::new(HOT_LISTENER_COUNT),
            slot_weights: slot_weights.collect(),
            table,
        }
    }

    pub fn sample_query(&self, random: &mut Random) -> (Query, KeyClass) {
        let key_class = self.mix.sample_key_class(random);
        let mut listener = match key_class {
            KeyClass::Hot => self.get_hot_listener(self.hot_ranks.sample_rank(random)),
            KeyClass::Uniform | KeyClass::Absent => self.sample_by_activity(random),
        };
        let window_hours = ANSWER_ROW_COUNT as f64 / self.table.get_hourly_rows(listener.slot);
        if key_class == KeyClass::Absent {
            listener.slot = VirtualListener::ABSENT_SLOT;
        }
        let key = QueryKey::Virtual {
            listener,
            id: self.table.get_listener_id(listener),
        };
        let query = if random.sample_percent(self.mix.window_percent) {
            let period = TimeRange {
                end: (self
                    .table
                    .get_recent_period(&(0..self.table.initial_hour_count)))
                .end,
                ..self.table.get_archive_period()
            };
            let window_micros = (window_hours * MICROS_PER_DAY as f64 / 24.0) as i64;
            Query {
                key,
                range: period.sample_window(window_micros, random),
                columns: &Column::NARROW,
                newest_row_count: None,
            }
        } else {
            Query {
                key,
                range: TimeRange::ALL,
                columns: &Column::ALL,
                newest_row_count: Some(ANSWER_ROW_COUNT),
            }
        };
        (query, key_class)
    }

    fn get_hot_listener(&self, rank: u64) -> VirtualListener {
        let erasure_number = rank / RANKS_PER_ERASED_KEY * self.table.get_erasures_per_commit();
        if (rank + 1).is_multiple_of(RANKS_PER_ERASED_KEY)
            && erasure_number < self.table.count_cohorts()
        {
            return self.table.get_erased_listener(erasure_number);
        }
        self.sample_by_activity(&mut Random::new(self.table.seed, Stream::Traffic, rank))
    }

    fn sample_by_activity(&self, random: &mut Random) -> VirtualListener {
        let weight = random.sample_fraction() * self.slot_weights[SLOT_COUNT - 1];
        VirtualListener {
            bucket: random.sample_below(self.table.bucket_count.into()) as u32,
            cohort: random.sample_below(self.table.cohorts_per_bucket.into()) as u32,
            slot: self
                .slot_weights
                .partition_point(|&total_weight| total_weight < weight),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Scenario, WorkloadOptions};

    #[test]
    fn queries_have_the_stated_mix_and_about_300_rows() {
        let options = WorkloadOptions {
            listeners: None,
            ..WorkloadOptions::new(Scenario::Ravel, 0)
        };
        let workload = options.build_workload().unwrap();
        let table = workload.schedule.virtual_table.unwrap();
        let sampler = VirtualTrafficSampler::new(workload.traffic, table.clone());
        let mut random = Random::new(1, Stream::Traffic, 0);
        let samples = Vec::from_iter((0..5_000).map(|_| sampler.sample_query(&mut random)));

        let count_class = |class| samples.iter().filter(|sample| sample.1 == class).count();
        assert!((900..1_100).contains(&count_class(KeyClass::Hot)));
        assert!((70..130).contains(&count_class(KeyClass::Absent)));
        let windows = samples
            .iter()
            .filter(|(query, _)| query.newest_row_count.is_none());
        assert!((3_900..4_100).contains(&windows.count()));
        for (query, key_class) in samples {
            let QueryKey::Virtual { listener, .. } = query.key else {
                panic!("{query:?}");
            };
            let limit = query.newest_row_count.unwrap_or(usize::MAX);
            let row_count = table.list_plays(listener, query.range, limit, 0).len();
            assert_eq!(
                table.count_plays(listener, query.range, limit, 0),
                row_count
            );
            let expected = if key_class == KeyClass::Absent {
                0..1
            } else {
                240..360
            };
            assert!(
                expected.contains(&row_count),
                "{row_count} rows for {query:?}"
            );
        }
    }
}

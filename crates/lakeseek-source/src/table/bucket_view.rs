//! Shows a backfill only the files of a table's first buckets, and then ever more of them.
//!
//! The buckets form 16 *levels*. The view gives each data manifest a level, hides its files in the
//! buckets above that level, and makes the level part of its id. So a file tracker takes a wider view
//! for a commit that rewrites some manifests and adds files, and needs no state of its own for it.
//!
//! Every manifest has at least the view's level, so an index that matches the view has all rows of
//! the keys below it. Only a proven bucket hides a file.

use std::num::NonZero;

use futures::{StreamExt, TryStreamExt};
use lakeseek_types::{Key, KeySpec};
use serde::{Deserialize, Serialize};

use super::bucket::find_written_bucket;
use super::{ManifestStream, TableState};
use crate::manifest::ManifestFile;

const LEVEL_COUNT: u32 = 16;
/// The manifests reach the next level in the order of this many bits of their ids.
const RANK_BITS: u32 = 16;
const END_POSITION: u32 = LEVEL_COUNT << RANK_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketView {
    key_field_id: i32,
    /// Files that are bucketed by another count are never hidden.
    bucket_count: NonZero<u32>,
    /// The view's level, followed by the rank below which manifests have the next one.
    position: u32,
    /// Manifests with a higher sequence number have the next level too. Otherwise the rewrite of a
    /// manifest could hide files that are already indexed.
    sequence_number: i64,
}

impl BucketView {
    /// Returns the view of the first level. Returns `None` unless the key buckets the table, and the
    /// table has sequence numbers and is known to exceed `step_bytes`.
    pub fn new(table: &TableState, key: KeySpec, step_bytes: u64) -> Option<Self> {
        let key_field_id = key.get_single_id()?;
        let snapshot = table.snapshot.as_ref()?;
        let fields = table.partition_specs.get(&table.default_spec_id)?;
        let mut key_fields = fields
            .iter()
            .filter(|it| it.source_id == Some(key_field_id));
        let bucket_count = key_fields.find_map(|field| field.parse_bucket_count())?;
        let is_useful = bucket_count.get() > 1
            && snapshot.sequence_number > 0
            && snapshot.total_size_bytes? > step_bytes;
        is_useful.then_some(Self {
            key_field_id,
            bucket_count,
            position: 1 << RANK_BITS,
            sequence_number: snapshot.sequence_number,
        })
    }

    /// Returns a view that adds about `step_bytes` to the `visible_bytes` of this one, or `None` if
    /// that is all of `table`.
    pub fn widen(self, table: &TableState, visible_bytes: u64, step_bytes: u64) -> Option<Self> {
        let snapshot = table.snapshot.as_ref()?;
        let hidden_bytes = snapshot.total_size_bytes?.saturating_sub(visible_bytes);
        let share = (step_bytes as f64 / hidden_bytes.max(1) as f64).min(1.0);
        let distance = (f64::from(END_POSITION.checked_sub(self.position)?) * share).ceil();
        let mut view = Self {
            position: self.position + distance as u32,
            ..self
        };
        if view.get_level() > self.get_level() {
            view.sequence_number = snapshot.sequence_number;
        }
        (view.position < END_POSITION).then_some(view)
    }

    /// Returns whether the view has every file with a row of `key`.
    pub fn has_all_rows(&self, key: &Key) -> bool {
        self.is_below_level(key.bucket_hash() % self.bucket_count, self.get_level())
    }

    /// Returns how many buckets the view has completely, and how many the table has.
    pub fn count_complete_buckets(&self) -> (u64, u64) {
        let bucket_count = u64::from(self.bucket_count.get());
        let scaled_count = bucket_count * u64::from(self.get_level());
        (scaled_count.div_ceil(LEVEL_COUNT.into()), bucket_count)
    }

    fn get_level(&self) -> u32 {
        self.position >> RANK_BITS
    }

    fn is_below_level(&self, bucket_index: u32, level: u32) -> bool {
        u64::from(bucket_index) * u64::from(LEVEL_COUNT)
            < u64::from(level) * u64::from(self.bucket_count.get())
    }

    /// The result is the same before and after `assign_id`.
    fn compute_manifest_level(&self, manifest: &ManifestFile) -> u32 {
        if manifest.holds_deletes {
            return LEVEL_COUNT;
        }
        let rank = (manifest.id >> (u128::BITS - RANK_BITS)) as u32;
        let has_next_level = manifest.sequence_number > self.sequence_number
            || rank < self.position % (1 << RANK_BITS);
        (self.get_level() + u32::from(has_next_level)).min(LEVEL_COUNT)
    }

    /// A manifest of the last level hides no file, and keeps its id. The lowest bits of an id tell
    /// apart the listings of one manifest.
    pub(super) fn assign_id(&self, manifest: &mut ManifestFile) {
        manifest.id ^= u128::from(LEVEL_COUNT - self.compute_manifest_level(manifest)) << 64;
    }

    pub(super) fn hide_files(self, table: &TableState, loads: ManifestStream) -> ManifestStream {
        let specs = table.partition_specs.clone();
        let filtered = loads.map_ok(move |(manifest, mut entries)| {
            let level = self.compute_manifest_level(&manifest);
            entries.retain(|entry| {
                let bucket = find_written_bucket(
                    &specs,
                    &entry.file,
                    KeySpec::from_field_id(self.key_field_id),
                );
                level == LEVEL_COUNT
                    || bucket.is_none_or(|bucket| {
                        bucket.count != self.bucket_count
                            || self.is_below_level(bucket.index, level)
                    })
            });
            (manifest, entries)
        });
        filtered.boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_manifest_shows_the_buckets_of_the_answered_keys() {
        for (bucket_count, level) in [(2, 1), (7, 5), (16, 1), (40_000, 1), (40_000, 15)] {
            let view = BucketView {
                key_field_id: 1,
                bucket_count: NonZero::new(bucket_count).unwrap(),
                position: level << RANK_BITS | 0x8000,
                sequence_number: 5,
            };
            let is_complete = |index: &u32| view.is_below_level(*index, level);
            let complete_count = (0..bucket_count).filter(is_complete).count() as u64;
            assert_eq!(view.count_complete_buckets().0, complete_count);
            let levels = [(u128::MAX, 5), (u128::MAX, 6), (1 << 126, 5)].map(|(id, number)| {
                let mut manifest = ManifestFile {
                    id,
                    sequence_number: number,
                    ..ManifestFile::default()
                };
                view.assign_id(&mut manifest);
                let manifest_level = view.compute_manifest_level(&manifest);
                assert_eq!(manifest.id == id, manifest_level == LEVEL_COUNT);
                manifest_level
            });
            assert_eq!(levels, [level, level + 1, level + 1]);
        }
    }
}

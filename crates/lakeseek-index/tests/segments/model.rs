//! Random histories of commits, merges and shard splits, checked against a plain map per version.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakeseek_index::{
    FileCache, Floor, MergeOptions, PendingDeletes, ProbeQuery, Segment, SegmentBuilder,
    merge_in_memory, probe_segments,
};
use lakeseek_types::{
    FileRecord, Key, KeyDelete, Location, OrderBounds, OrderRange, ProbeHit, RowDelete, RowSet,
    Shard,
};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::workloads::*;

/// The table at one version.
#[derive(Clone, Default)]
pub struct Snapshot {
    hits: BTreeMap<Key, Vec<ProbeHit>>,
    pub live_files: RoaringTreemap,
}

pub struct Model {
    rng: SmallRng,
    pub keys: Vec<Key>,
    pub snapshot: Snapshot,
    pub version: u64,
    next_file_id: u64,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut keys = vec![Key::from_bytes(b""), Key::from_bytes(&[7; 300])];
        keys.extend(COLLIDING_KEYS.iter().cloned());
        keys.extend((0..rng.random_range(0..40)).map(create_key));
        let next_file_id = rng.random::<u64>() >> rng.random_range(1..64);
        Self {
            rng,
            keys,
            snapshot: Snapshot::default(),
            version: 0,
            next_file_id,
        }
    }

    /// Advances to the next version and returns its delta.
    pub fn commit_version(&mut self, operation_count: usize) -> SegmentBuilder {
        let mut builder = SegmentBuilder::default();
        self.version += 1;
        for _ in 0..operation_count {
            match self.rng.random_range(0..8) {
                0..3 => self.add_file(&mut builder),
                3 => self.remove_file(),
                4 => self.delete_key(&mut builder),
                _ => self.delete_rows(&mut builder),
            }
        }
        builder
    }

    fn choose_key(&mut self) -> Key {
        let key_count = if self.rng.random() {
            3
        } else {
            self.keys.len()
        };
        self.keys[self.rng.random_range(0..key_count)].clone()
    }

    fn choose_order_value(&mut self) -> Option<i64> {
        match self.rng.random_range(0..40) {
            0 => Some(i64::MIN),
            1 => Some(i64::MAX),
            2..8 => None,
            _ => Some(self.rng.random_range(-1000..1000)),
        }
    }

    fn add_file(&mut self, builder: &mut SegmentBuilder) {
        let file = Arc::new(FileRecord {
            sequence_number: self.rng.random_range(0..10),
            ..create_file(self.next_file_id)
        });
        self.next_file_id += self.rng.random_range(1..100);
        self.snapshot.live_files.insert(file.file_id);
        builder.add_file(file.clone());
        for first_row in (0..self.rng.random_range(0..6)).map(|group_index| group_index * 700_000) {
            let create_location =
                [create_small_location, create_paged_location][self.rng.random_range(0..2)];
            let mut location = create_location(&mut self.rng, first_row, 700_000);
            if let Location::RowGroup(group) = &mut location {
                group.chunk_ranges = vec![9; self.rng.random_range(0..2)].into();
            }
            for start in (0..self.rng.random_range(0..60))
                .map(|entry_index| first_row + entry_index * 10_000)
            {
                let rows = (start..start + 4)
                    .filter(|row| *row == start || self.rng.random())
                    .collect();
                let mut entry = create_entry(file.file_id, rows, location.clone(), 0, 0);
                entry.order_bounds = OrderBounds::EMPTY;
                for _ in 0..entry.rows.row_count().min(2) {
                    entry.order_bounds.insert(self.choose_order_value());
                }
                entry.has_exact_bounds = self.rng.random_bool(0.9);
                if !entry.has_exact_bounds {
                    entry.order_bounds = entry.order_bounds.widen();
                }
                entry.sums = vec![1; self.rng.random_range(0..2)].into();
                entry.covering_rows = vec![2; self.rng.random_range(0..2) * 50].into();
                let key = self.choose_key();
                builder.add_entry(&key, &entry);
                self.snapshot.hits.entry(key).or_default().push(ProbeHit {
                    file: file.clone(),
                    entry,
                });
            }
        }
    }

    fn remove_file(&mut self) {
        if let Some(file_id) = self
            .snapshot
            .live_files
            .iter()
            .collect_vec()
            .choose(&mut self.rng)
        {
            self.snapshot.live_files.remove(*file_id);
            for hits in self.snapshot.hits.values_mut() {
                hits.retain(|hit| hit.file.file_id != *file_id);
            }
        }
    }

    fn delete_key(&mut self, builder: &mut SegmentBuilder) {
        let key = self.choose_key();
        let delete = KeyDelete {
            version: self.version,
            sequence_number: self.rng.random_range(0..12),
            file_id_limit: self.next_file_id,
            partition_values: self
                .rng
                .random::<bool>()
                .then(|| create_file(0).partition_values),
        };
        self.snapshot
            .hits
            .entry(key.clone())
            .or_default()
            .retain(|hit| !delete.applies_to(&hit.file));
        builder.add_key_delete(&key, delete);
    }

    fn delete_rows(&mut self, builder: &mut SegmentBuilder) {
        let key = self.choose_key();
        let hits = self.snapshot.hits.entry(key.clone()).or_default();
        let Some(hit) = hits.choose_mut(&mut self.rng) else {
            return;
        };
        let rows: RowSet = hit
            .entry
            .rows
            .iter()
            .filter(|_| self.rng.random())
            .collect();
        hit.entry.remove_rows(&rows);
        builder.add_row_delete(
            &key,
            RowDelete {
                version: self.version,
                file_id: hit.file.file_id,
                rows,
            },
        );
        hits.retain(|hit| !hit.entry.rows.is_empty());
    }
}

fn check_probes(
    model: &mut Model,
    segments: &[Segment],
    shard: Shard,
    snapshots: &BTreeMap<u64, Snapshot>,
) {
    let cache = FileCache::new(model.rng.random_range(0..2) << 24);
    for key in model
        .keys
        .clone()
        .iter()
        .filter(|key| Shard::from_key(key, shard.bits) == shard)
    {
        let (version, snapshot) = snapshots.iter().choose(&mut model.rng).unwrap();
        for range in [
            OrderRange::ALL,
            OrderRange {
                from: model.choose_order_value(),
                to: model.choose_order_value(),
            },
        ] {
            let query = ProbeQuery {
                limits: lakeseek_index::ProbeLimits::NONE,
                target: lakeseek_index::ProbeTarget::ENTRIES,
                key,
                range,
                version: *version,
                live_files: &snapshot.live_files,
            };
            let actual = probe_segments(segments, &cache, query).unwrap().hits;
            let expected: HashSet<_> = snapshot
                .hits
                .get(key)
                .into_iter()
                .flatten()
                .filter(|hit| range.overlaps(&hit.entry.order_bounds))
                .collect();
            assert_eq!(actual.len(), expected.len());
            assert_eq!(actual.iter().collect::<HashSet<_>>(), expected);
        }
    }
}

fn copy_slice(bytes: &Bytes, shard: Shard) -> Segment {
    let plan = Segment::from_bytes(bytes.clone())
        .unwrap()
        .plan_slice(shard)
        .unwrap();
    let [keys, files] = plan
        .ranges
        .map(|range| &bytes[range.start as usize..range.end as usize]);
    let slice = Bytes::from([keys, files, &plan.metadata].concat());
    Segment::open(Arc::new(slice), &plan.info).unwrap()
}

/// Rewrites the segments that need it one by one, which must leave only live entries.
fn purge_each_segment(model: &Model, segments: &mut [Segment], shard: Shard) {
    let live_files = &model.snapshot.live_files;
    let deletes = PendingDeletes::collect(segments, shard).unwrap();
    let options = MergeOptions {
        shard: Some(shard),
        floor: Some(Floor {
            version: model.version,
            live_files,
            first_covered_file_id: 0,
            live_columns: lakeseek_index::LiveColumns::ALL,
            is_full_merge: true,
        }),
        ..MergeOptions::default()
    };
    for segment in &mut *segments {
        if deletes.needs_purge(segment, live_files).unwrap() {
            let inputs = [segment.clone(), deletes.segment.clone()];
            *segment = merge_in_memory(&inputs, options).unwrap();
        }
    }
    for (key, hits) in &model.snapshot.hits {
        let counts = segments.iter().map(|it| it.count_records(key).unwrap());
        assert!(Shard::from_key(key, shard.bits) != shard || counts.sum::<usize>() == hits.len());
    }
}

fn run_history(seed: u64) {
    let mut model = Model::new(seed);
    let mut rng = SmallRng::seed_from_u64(!seed);
    let mut shard = Shard { bits: 0, index: 0 };
    let (mut segments, mut snapshots) = (Vec::new(), BTreeMap::new());
    for _ in 0..15 {
        let (bytes, info) = model
            .commit_version(rng.random_range(0..6))
            .finish()
            .unwrap();
        segments.extend(info.overlaps(shard).then(|| match rng.random() {
            true => copy_slice(&bytes, shard),
            false => Segment::from_bytes(bytes).unwrap(),
        }));
        if rng.random_bool(0.1) {
            shard = Shard::from_key(&model.keys[2], shard.bits + 1);
        }
        if rng.random() {
            let start = rng.random_range(0..=segments.len());
            let floor = rng.random_bool(0.4).then_some(Floor {
                version: model.version,
                live_files: &model.snapshot.live_files,
                first_covered_file_id: 0,
                live_columns: lakeseek_index::LiveColumns::ALL,
                is_full_merge: start == 0,
            });
            if floor.is_some() {
                snapshots.clear();
            }
            let merged = merge_in_memory(
                &segments.split_off(start),
                MergeOptions {
                    shard: Some(shard),
                    floor,
                    has_filter: rng.random(),
                    runs: None,
                },
            )
            .unwrap();
            segments.push(merged);
        }
        if rng.random_bool(0.1) {
            snapshots.clear();
            purge_each_segment(&model, &mut segments, shard);
        }
        snapshots.insert(model.version, model.snapshot.clone());
        check_probes(&mut model, &segments, shard, &snapshots);
    }

    // A full merge leaves nothing but the shard's live entries.
    let floor = Floor {
        version: model.version,
        live_files: &model.snapshot.live_files,
        first_covered_file_id: 0,
        live_columns: lakeseek_index::LiveColumns::ALL,
        is_full_merge: true,
    };
    let merged = merge_in_memory(
        &segments,
        MergeOptions {
            shard: Some(shard),
            floor: Some(floor),
            has_filter: false,
            runs: None,
        },
    )
    .unwrap();
    for (key, hits) in &model.snapshot.hits {
        let expected_count = if Shard::from_key(key, shard.bits) == shard {
            hits.len()
        } else {
            0
        };
        assert_eq!(merged.count_records(key).unwrap(), expected_count);
    }
}

/// Two keys with the same bucket hash.
static COLLIDING_KEYS: std::sync::LazyLock<[Key; 2]> = std::sync::LazyLock::new(|| {
    let mut keys_by_hash = BTreeMap::new();
    (1000..)
        .map(create_key)
        .find_map(|key| Some([keys_by_hash.insert(key.bucket_hash(), key.clone())?, key]))
        .unwrap()
});

proptest::proptest! {
    #[test]
    fn probes_match_the_model_through_merges_and_splits(seed: u64) {
        run_history(seed);
    }
}

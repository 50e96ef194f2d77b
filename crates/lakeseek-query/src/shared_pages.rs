//! Decodes a page once for all keys of a batch that need it.
//!
//! The entries of several keys in one row group become one entry with all their rows. Its batch is
//! then divided by row position, and each part is checked against its key.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use lakeseek_types::{ByteRange, Entry, Location, ProbeHit, RowSet};
use smallvec::SmallVec;

use crate::error::{ErrorCode, Result};
use crate::fetch::{FetchReport, HitIndex};
use crate::memory::{ROW_COPY_COUNT, RoundSize};
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;

/// A joint entry always reads the key column, so it must save more than a request costs.
const MIN_SAVED_BYTES: u64 = 256 << 10;

/// One of the hits to fetch.
#[derive(Clone, Copy)]
struct Member {
    /// Among those hits.
    position: usize,
    index: HitIndex,
    size: RoundSize,
}

/// An entry that has the rows of all `members`.
struct JointEntry {
    hit: ProbeHit,
    members: Vec<Member>,
}

impl IndexReader<'_> {
    /// Passes the matching rows of `hits` to `consume`, in order, with the history's index.
    pub async fn fetch_with_shared_pages(
        self,
        lookup: &Arc<PreparedLookup>,
        hits: Vec<HitIndex>,
        mut consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        let (fetcher, joint_entries) = (&self.engine.fetcher, self.join_entries(lookup, &hits)?);
        if joint_entries.is_empty() {
            return fetcher.fetch_rows(self, lookup, hits, consume).await;
        }
        let (joint_lookup, run_starts) = build_joint_lookup(lookup, &hits, &joint_entries);
        let histories = joint_lookup.histories.iter().enumerate();
        let joint_hits = Vec::from_iter(histories.flat_map(|(history, key_history)| {
            (0..key_history.hits.len()).map(move |hit| HitIndex { history, hit })
        }));
        let (mut batches, mut held_bytes) = (Vec::new(), 0);
        let collect = |history, batch: RecordBatch| {
            held_bytes += batch.get_array_memory_size();
            batches.push((history, batch));
            // Allocated bytes overstate the rows, and the parts have no spare capacity.
            self.query.memory.cover_rows(held_bytes / 2)
        };
        let report = fetcher
            .fetch_rows(self, &joint_lookup, joint_hits, collect)
            .await?;

        let lookup = lookup.clone();
        let divide_batches = move || {
            let mut parts = Vec::new();
            for (history, batch) in batches {
                match history.checked_sub(joint_entries.len()) {
                    Some(run) => parts.push((run_starts[run], batch)),
                    None => parts.extend(joint_entries[history].divide_rows(&lookup, &batch)?),
                }
            }
            parts.sort_by_key(|(position, _)| *position);
            Ok(parts)
        };
        for (position, batch) in self
            .run_computation(report.priority, divide_batches)
            .await?
        {
            consume(hits[position].history, batch)?;
        }
        Ok(report)
    }

    fn join_entries(self, lookup: &PreparedLookup, hits: &[HitIndex]) -> Result<Vec<JointEntry>> {
        let mut joint_entries = Vec::new();
        if !may_share_pages(lookup, hits) {
            return Ok(joint_entries);
        }
        let to_member = |(position, &index): (usize, &HitIndex)| {
            let size = estimate_size(lookup, index.get_hit(lookup))?;
            Ok(Member {
                position,
                index,
                size,
            })
        };
        let mut members: Vec<_> = hits
            .iter()
            .enumerate()
            .map(to_member)
            .collect::<Result<_>>()?;
        // All rows are held at once, before a limit or filter can drop any.
        let max_row_bytes = self
            .engine
            .fetcher
            .limits
            .max_response_size
            .as_u64()
            .min(self.query.memory.get_max_round_bytes() / ROW_COPY_COUNT);
        if sum_sizes(&members).row_bytes > max_row_bytes {
            return Ok(joint_entries);
        }
        let get_row_group = |member: &Member| {
            let entry = &member.index.get_hit(lookup).entry;
            (entry.file_id, entry.location.first_row())
        };
        members.retain(|member| is_paged(member.index.get_hit(lookup)));
        members.sort_by_key(get_row_group);
        let groups = members.chunk_by(|left, right| get_row_group(left) == get_row_group(right));
        let mut groups = Vec::from_iter(groups.filter(|group| group.len() > 1));
        while let Some(group) = groups.pop() {
            let hit = unite_hits(lookup, group);
            let size = estimate_size(lookup, &hit)?;
            if size.read_bytes + MIN_SAVED_BYTES > sum_sizes(group).read_bytes {
                continue;
            }
            if self.fits_in_memory(size, group) {
                let members = group.into();
                joint_entries.push(JointEntry { hit, members });
            } else {
                groups.extend(<[_; 2]>::from(group.split_at(group.len() / 2)));
            }
        }
        Ok(joint_entries)
    }

    /// A joint entry may exceed a round only if one of its `members` does so alone.
    fn fits_in_memory(self, size: RoundSize, members: &[Member]) -> bool {
        let memory = &self.query.memory;
        let fits_round = |size: RoundSize| size.count_total_bytes() <= memory.get_max_round_bytes();
        match members.iter().all(|member| fits_round(member.size)) {
            true => fits_round(size),
            false => memory.measure_oversized_round(size).is_ok(),
        }
    }
}

impl JointEntry {
    /// Returns the position and the matching rows of each member. `batch` has all rows of `hit`.
    fn divide_rows(
        &self,
        lookup: &PreparedLookup,
        batch: &RecordBatch,
    ) -> Result<Vec<(usize, RecordBatch)>> {
        let all_rows = Vec::from_iter(self.hit.entry.rows.iter());
        let take_rows = |&Member {
                             position, index, ..
                         }: &Member| {
            let rows = index.get_hit(lookup).entry.rows.iter();
            let offsets = rows.map(|row| all_rows.partition_point(|other| *other < row) as u32);
            let part = take_record_batch(batch, &UInt32Array::from_iter_values(offsets))?;
            if !lookup
                .plan
                .has_only_key(&part, &lookup.histories[index.history].key)?
            {
                return Err(ErrorCode::DataMismatch.with_message(format_args!(
                    "{}: a row that the index lists has another key",
                    self.hit.file.path
                )));
            }
            Ok((position, lookup.keep_page_rows(part)?))
        };
        self.members.iter().map(take_rows).collect()
    }
}

pub(crate) fn may_share_pages(lookup: &PreparedLookup, hits: &[HitIndex]) -> bool {
    lookup.histories.len() > 1 && hits.iter().any(|index| is_paged(index.get_hit(lookup)))
}

fn is_paged(hit: &ProbeHit) -> bool {
    matches!(hit.entry.location, Location::Pages(_))
}

fn estimate_size(
    lookup: &PreparedLookup,
    ProbeHit { file, entry }: &ProbeHit,
) -> Result<RoundSize> {
    let decoder = &lookup.plan.plan_file(file)?.decoder;
    let decoded_size = decoder.estimate_decoded_size(&entry.location, &entry.rows);
    let mut ranges = SmallVec::<[ByteRange; 4]>::new();
    decoder.append_ranges(&entry.location, &entry.rows, &mut ranges);
    Ok(RoundSize {
        read_bytes: ranges.iter().map(|range| u64::from(range.length)).sum(),
        buffer_bytes: decoded_size.buffer_bytes,
        row_bytes: decoded_size.batch_bytes,
    })
}

fn sum_sizes(members: &[Member]) -> RoundSize {
    let mut size = RoundSize::default();
    members.iter().for_each(|member| size.add_size(member.size));
    size
}

/// `members` are in one row group. Their rows overlap if the batch repeats a key.
fn unite_hits(lookup: &PreparedLookup, members: &[Member]) -> ProbeHit {
    let list_runs = |member: &Member| member.index.get_hit(lookup).entry.rows.runs();
    let mut runs = Vec::from_iter(members.iter().flat_map(list_runs));
    runs.sort_by_key(|run| run.start);
    let mut rows = RowSet::default();
    for run in runs {
        let united_end = rows.runs().last().map_or(0, |last| last.end);
        rows.push_run(run.start.max(united_end)..run.end);
    }
    let ProbeHit { file, entry } = members[0].index.get_hit(lookup);
    ProbeHit {
        file: file.clone(),
        entry: Entry {
            rows,
            ..Entry::new(entry.file_id, entry.location.clone())
        },
    }
}

/// Returns a lookup with a history for each joint entry, and then one for each run of a key's other
/// `hits`. Also returns the position in `hits` at which each such run starts.
fn build_joint_lookup(
    lookup: &PreparedLookup,
    hits: &[HitIndex],
    joint_entries: &[JointEntry],
) -> (Arc<PreparedLookup>, Vec<usize>) {
    let (mut histories, mut is_joint) = (Vec::new(), vec![false; hits.len()]);
    for JointEntry { hit, members } in joint_entries {
        histories.push(lookup.histories[members[0].index.history].with_hits(vec![hit.clone()]));
        members
            .iter()
            .for_each(|member| is_joint[member.position] = true);
    }
    let positions = Vec::from_iter((0..hits.len()).filter(|position| !is_joint[*position]));
    let is_same_run = |&left: &usize, &right: &usize| {
        left + 1 == right && hits[left].history == hits[right].history
    };
    let mut run_starts = Vec::new();
    for run in positions.chunk_by(is_same_run) {
        let run_hits = run
            .iter()
            .map(|position| hits[*position].get_hit(lookup).clone());
        histories.push(lookup.histories[hits[run[0]].history].with_hits(run_hits.collect()));
        run_starts.push(run[0]);
    }
    let joint_lookup = PreparedLookup {
        joint_history_count: joint_entries.len(),
        ..lookup.with_histories(histories)
    };
    (Arc::new(joint_lookup), run_starts)
}

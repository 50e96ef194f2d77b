//! Chooses where a lookup's rows come from: data files, included values or covering rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use lakeseek_runtime::box_future;
use lakeseek_types::Location;
use tokio::time::Instant;

use crate::cost::{Cost, Priority};
use crate::error::{ErrorCode, Result};
use crate::fetch::{FetchReport, HitIndex};
use crate::history::KeyHistory;
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;
use crate::shared_pages::may_share_pages;

/// The tasks and requests of more entries are planned in parts of this many.
const MAX_FETCHED_ENTRY_COUNT: usize = 2_048;
/// Few connections stay in the CPU's cache, which saves a quarter of the time. That pays only if the
/// store answers sooner than such a part is processed.
const FAST_STORE_ENTRY_COUNT: usize = 256;
/// A lookup tries one small part for this many ordinary ones, to find out.
const PARTS_PER_TRIAL: usize = 8;
/// The tasks of fewer entries are too small to reserve.
const MIN_RESERVED_ENTRY_COUNT: usize = 128;
/// The decode task and the request of a row group, or of one column that is read by page.
const TASK_BYTES: u64 = 1 << 10;

impl IndexReader<'_> {
    /// Passes the matching rows of `hits`, or of the histories' included values, to `consume` with
    /// their history's index. With a limit, only the page and one later row, if any, are certain.
    pub async fn read_rows(
        self,
        lookup: &Arc<PreparedLookup>,
        mut hits: Vec<HitIndex>,
        mut consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        if lookup.plan.included_sources.is_some() {
            return box_future(|| self.read_values(lookup, consume)).await;
        }
        let (covered, fetcher) = (lookup.take_covered_hits(&mut hits), &self.engine.fetcher);
        let needs_parts = hits.len() >= MIN_RESERVED_ENTRY_COUNT || has_stub(lookup, &hits);
        let mut report = match needs_parts || may_share_pages(lookup, &hits) {
            true => box_future(|| self.fetch_many_entries(lookup, hits, &mut consume)).await?,
            false => fetcher.fetch_rows(self, lookup, hits, &mut consume).await?,
        };
        // Covered rows are usually the latest, so this order saves a sort.
        if !covered.is_empty() {
            self.read_covered_rows(lookup, &covered, &mut report, consume)
                .await?;
        }
        Ok(report)
    }

    async fn fetch_many_entries(
        self,
        lookup: &Arc<PreparedLookup>,
        hits: Vec<HitIndex>,
        mut consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        let count_task_bytes = |index: &HitIndex| match index.get_hit(lookup).entry.location {
            Location::RowGroup(_) => TASK_BYTES,
            Location::Pages(_) => TASK_BYTES * lookup.plan.decoded_schema.fields().len() as u64,
        };
        let (memory, mut report) = (
            &self.query.memory,
            FetchReport::without_reads(lookup.probe_end),
        );
        let max_task_bytes = hits
            .iter()
            .map(count_task_bytes)
            .max()
            .unwrap_or(TASK_BYTES);
        let part_length = ((memory.get_max_round_bytes() / 4 / max_task_bytes) as usize)
            .clamp(1, MAX_FETCHED_ENTRY_COUNT.min(hits.len()));
        if hits.len() > part_length {
            let total_cost = Cost::from_reads(hits.len()).estimate_cpu_time();
            self.query.charge_large_slot(total_cost, false)?;
        }
        let task_bytes = part_length as u64 * max_task_bytes;
        let _tasks = memory
            .reserve_bytes(task_bytes, self.get_max_wait())
            .await?;
        let held_bytes: u64 = lookup
            .histories
            .iter()
            .map(KeyHistory::count_held_bytes)
            .sum();
        memory.record_entry_bytes(held_bytes + task_bytes);
        let (mut remaining, mut trial_count) =
            (&hits[..], hits.len() / part_length / PARTS_PER_TRIAL);
        while !remaining.is_empty() {
            let length = match trial_count {
                0 => part_length,
                _ => part_length.min(FAST_STORE_ENTRY_COUNT),
            };
            let part;
            (part, remaining) = remaining.split_at(length.min(remaining.len()));
            let expected_end = Instant::now() + Cost::from_reads(length).estimate_cpu_time();
            let (part_lookup, part) = match has_stub(lookup, part) {
                true => {
                    let load = self.load_shared_directories(lookup, part);
                    let activity = "probing the index for page directories";
                    self.query
                        .limit_to_deadline(ErrorCode::IndexUnavailable, activity, load)
                        .await?
                }
                false => (lookup.clone(), part.into()),
            };
            let fetch = self.fetch_with_shared_pages(&part_lookup, part, &mut consume);
            let part_report = fetch.await?;
            if trial_count > 0 {
                trial_count = match Instant::now() <= expected_end {
                    true => trial_count + 1,
                    false => trial_count - 1,
                };
            }
            report = FetchReport {
                entry_count: hits.len(),
                priority: match hits.len() > part_length {
                    true => Priority::Background,
                    false => part_report.priority,
                },
                ..part_report
            };
        }
        Ok(report)
    }
}

fn has_stub(lookup: &PreparedLookup, hits: &[HitIndex]) -> bool {
    hits.iter()
        .any(|index| index.get_hit(lookup).entry.location.is_stub())
}

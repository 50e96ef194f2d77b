//! Executes `summary`. It reads the entries that the range cuts or that lack their sums, and then any
//! whose inexact bounds may still hold the first or last order value.

use std::sync::Arc;

use arrow::array::RecordBatch;
use lakeseek_index::{ProbeOutput, ProbeTarget};
use lakeseek_types::{Entry, OrderBounds, ProbeHit, Sums};
use tokio::time::timeout;

use crate::cost::Priority;
use crate::error::{ErrorCode, Result};
use crate::fetch::{FetchReport, HitIndex};
use crate::history::KeyHistory;
use crate::included::RowRuns;
use crate::memory::HeldMemory;
use crate::plan::ColumnPlan;
use crate::prepare::PreparedLookup;
use crate::probing::{IndexReader, ProbeScope};
use crate::result::{Content, LookupResult, Summary};

/// A run in a half-full node of [`RowRuns`].
const RUN_BYTES: usize = 2 * 3 * size_of::<u64>();

pub(crate) async fn execute_summary(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
) -> Result<LookupResult> {
    if let Some((entries, _memory)) = probe_listed_entries(reader, lookup).await {
        let (summary, report) = summarize_included_rows(reader, lookup, entries).await?;
        let content = Content::Summary(summary);
        return Ok(LookupResult { content, report });
    }
    let plan = &lookup.plan;
    let mut summary = Summary::new(plan);
    let (mut uncovered_hits, mut inexact_hits) = (Vec::new(), Vec::new());
    for (hit, ProbeHit { entry, .. }) in lookup.histories[0].hits.iter().enumerate() {
        let index = HitIndex { history: 0, hit };
        match get_covering_sums(lookup, entry) {
            Some(sums) if has_exact_bounds(entry) => summary.add_entry(entry, &sums),
            Some(sums) if !entry.order_bounds.has_nulls => inexact_hits.push((index, sums)),
            _ => uncovered_hits.push(index),
        }
    }
    let add_rows = |_, batch| summary.add_rows(plan, &batch);
    let mut report = reader.read_rows(lookup, uncovered_hits, add_rows).await?;
    let outer_hits = summary.add_inner_entries(lookup, inexact_hits);
    if !outer_hits.is_empty() {
        let add_rows = |_, batch| summary.add_rows(plan, &batch);
        let earlier_count = report.entry_count;
        report = reader.read_rows(lookup, outer_hits, add_rows).await?;
        report.entry_count += earlier_count;
    }
    Ok(LookupResult {
        content: Content::Summary(summary),
        report,
    })
}

/// Returns the entries of a key whose values the lookup would read from blocks. The blocks alone
/// suffice, so a failure is no refusal.
async fn probe_listed_entries(
    reader: IndexReader<'_>,
    lookup: &PreparedLookup,
) -> Option<(ProbeOutput, HeldMemory)> {
    let (history, state, range) = (&lookup.histories[0], &lookup.state, lookup.page.range);
    if history.values.as_ref()?.probed.output.blocks.is_empty() {
        return None;
    }
    let (target, held_bytes) = (ProbeTarget::ENTRIES, history.count_held_bytes());
    let probe = reader.probe_key(
        ProbeScope {
            state,
            range,
            target,
        },
        &history.key,
        held_bytes,
    );
    let mut probed = timeout(reader.get_max_wait(), probe).await.ok()?.ok()?;
    let (hits, memory) = (&probed.output.hits, &reader.query.memory);
    KeyHistory::check_readable(state, &history.key, range, hits).ok()?;
    let run_count: usize = hits.iter().map(|hit| hit.entry.rows.runs().len()).sum();
    let byte_count = probed.output.memory_bytes + (run_count * RUN_BYTES) as u64;
    memory.check_entry_size(held_bytes, byte_count).ok()?;
    memory.hold_bytes(&mut probed.memory, byte_count).ok()?;
    memory.record_entry_bytes(held_bytes + byte_count);
    Some((probed.output, probed.memory))
}

/// Adds up the `entries` that have sums, and reads the blocks that can hold any other row.
async fn summarize_included_rows(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
    entries: ProbeOutput,
) -> Result<(Summary, FetchReport)> {
    let (priority, owned_lookup) = (Priority::choose(0, entries.memory_bytes), lookup.clone());
    let add_entries = move || {
        let (mut summary, mut summed_runs) = (Summary::new(&owned_lookup.plan), RowRuns::new());
        let mut bounds = Vec::from_iter(entries.blocks.iter().map(|block| block.order_bounds));
        for entry in entries.hits.iter().map(|hit| &hit.entry) {
            let Some(sums) =
                get_covering_sums(&owned_lookup, entry).filter(|_| has_exact_bounds(entry))
            else {
                bounds.push(entry.order_bounds);
                continue;
            };
            summary.add_entry(entry, &sums);
            let runs = entry.rows.runs().iter();
            summed_runs.extend(runs.map(|run| ((entry.file_id, run.start), run.end)));
        }
        Ok((summary, summed_runs, BoundsSet::new(bounds)))
    };
    let (mut summary, summed_runs, unsummed_bounds) =
        reader.run_computation(priority, add_entries).await?;
    // Without an order column, merges clear the bounds of entries and blocks at different times.
    let is_needed = |bounds: &OrderBounds| match lookup.plan.definition.order_field_id {
        Some(_) => unsummed_bounds.overlaps(bounds),
        None => !unsummed_bounds.is_empty(),
    };
    let add_rows = |_, batch| summary.add_rows(&lookup.plan, &batch);
    let report = reader
        .read_remaining_values(lookup, summed_runs, is_needed, add_rows)
        .await?;
    Ok((summary, report))
}

/// Tells whether any of several bounds overlaps other bounds.
struct BoundsSet {
    has_nulls: bool,
    /// Each minimum, ascending, with the highest maximum up to there.
    ranges: Vec<(i64, i64)>,
}

impl BoundsSet {
    fn new(mut bounds: Vec<OrderBounds>) -> Self {
        bounds.sort_unstable_by_key(|bounds| bounds.min);
        let add_bounds = |max: &mut i64, bounds: &OrderBounds| {
            *max = bounds.max.max(*max);
            Some((bounds.min, *max))
        };
        Self {
            has_nulls: bounds.iter().any(|bounds| bounds.has_nulls),
            ranges: bounds
                .iter()
                .filter(|bounds| bounds.has_values())
                .scan(i64::MIN, add_bounds)
                .collect(),
        }
    }

    fn is_empty(&self) -> bool {
        !self.has_nulls && self.ranges.is_empty()
    }

    fn overlaps(&self, other: &OrderBounds) -> bool {
        let count = self.ranges.partition_point(|(min, _)| *min <= other.max);
        self.has_nulls && other.has_nulls
            || self.ranges[..count]
                .last()
                .is_some_and(|(_, max)| *max >= other.min)
    }
}

fn has_exact_bounds(entry: &Entry) -> bool {
    entry.has_exact_bounds || !entry.order_bounds.has_values()
}

/// Returns the entry's sums, if its covering values describe exactly its rows in the range.
fn get_covering_sums(lookup: &PreparedLookup, entry: &Entry) -> Option<Sums> {
    let retyped = &lookup.plan.definition.retyped_columns;
    if !retyped.sum_columns.is_empty() || !lookup.page.covers(&entry.order_bounds) {
        return None;
    }
    if lookup.plan.output_schema.fields().is_empty() {
        return Some(Sums::default());
    }
    let (sums, definition) = (Sums::decode(&entry.sums)?, &lookup.plan.definition);
    if sums.column_count() == definition.sum_field_ids.len() {
        return Some(sums);
    }
    Some(sums.select_columns(&definition.find_sum_positions(sums.column_count())?))
}

impl Summary {
    fn new(plan: &ColumnPlan) -> Self {
        Self {
            row_count: 0,
            order_field: plan
                .order_column
                .map(|column| plan.decoded_schema.fields()[column.index].clone()),
            bounds: OrderBounds::EMPTY,
            sum_fields: plan.output_schema.fields().clone(),
            sums: Sums::default(),
        }
    }

    fn add_entry(&mut self, entry: &Entry, sums: &Sums) {
        self.row_count += entry.rows.row_count();
        self.bounds = self.bounds.union(entry.order_bounds);
        self.sums.add_sums(sums);
    }

    /// Adds those of `hits` that cannot hold the first or last order value, and returns the others.
    /// Their bounds are inexact, and their order values are not null.
    fn add_inner_entries(
        &mut self,
        lookup: &PreparedLookup,
        hits: Vec<(HitIndex, Sums)>,
    ) -> Vec<HitIndex> {
        // The first value is at most `min`, and the last one at least `max`.
        let OrderBounds {
            mut min, mut max, ..
        } = self.bounds;
        for (index, _) in &hits {
            let bounds = index.get_hit(lookup).entry.order_bounds;
            (min, max) = (min.min(bounds.max), max.max(bounds.min));
        }
        let mut outer_hits = Vec::new();
        for (index, sums) in hits {
            let entry = &index.get_hit(lookup).entry;
            if entry.order_bounds.min <= min || entry.order_bounds.max >= max {
                outer_hits.push(index);
            } else {
                self.row_count += entry.rows.row_count();
                self.sums.add_sums(&sums);
            }
        }
        outer_hits
    }

    fn add_rows(&mut self, plan: &ColumnPlan, batch: &RecordBatch) -> Result<()> {
        self.row_count += batch.num_rows() as u64;
        plan.read_order_values(batch)?
            .iter()
            .flatten()
            .for_each(|value| self.bounds.insert(value));
        let sum_columns = &batch.columns()[..plan.output_schema.fields().len()];
        self.sums
            .add_rows(sum_columns, 0..batch.num_rows())
            .map_err(|error| ErrorCode::UnsupportedColumn.with_message(error))
    }
}

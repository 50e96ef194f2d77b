//! Executes `aggregate`.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;

use crate::error::Result;
use crate::expression::{Aggregator, Refinement};
use crate::fetch::{FetchReport, Fetcher, HitIndex};
use crate::memory::{LookupMemory, TransientMemory};
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;
use crate::result::{Content, KeyPage, LookupResult};
use crate::{Query, QueryLimits};

/// Smaller batches are concatenated, because each kernel call has a fixed cost.
const CHUNK_ROW_COUNT: usize = 4_096;
const MAX_PENDING_BYTES: usize = 256 << 10;

/// Aggregates the batches of one key.
struct Fold {
    refinement: Arc<Refinement>,
    aggregator: Aggregator,
    limits: QueryLimits,
    memory: LookupMemory,
    pending_batches: Vec<RecordBatch>,
    pending_row_count: usize,
    pending_bytes: usize,
}

/// Batches whose join waits for the last step, which can run in the background. The serving thread
/// that receives them would otherwise stall for 3 ms in each chunk.
struct DeferredBatches {
    batches: Vec<RecordBatch>,
    byte_count: usize,
    memory: TransientMemory,
    max_bytes: usize,
}

impl DeferredBatches {
    fn new(memory: &LookupMemory) -> Self {
        Self {
            batches: Vec::new(),
            byte_count: 0,
            memory: memory.create_transient(),
            max_bytes: memory.get_max_round_bytes() as usize / 4,
        }
    }

    /// Returns `batch` if it does not fit.
    fn offer_batch(&mut self, batch: RecordBatch) -> Result<Option<RecordBatch>> {
        let byte_count = self.byte_count + batch.get_array_memory_size();
        if byte_count > self.max_bytes {
            return Ok(Some(batch));
        }
        self.memory.resize(byte_count)?;
        self.byte_count = byte_count;
        self.batches.push(batch);
        Ok(None)
    }
}

pub(crate) async fn execute_aggregate(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
) -> Result<LookupResult> {
    let (fetcher, query) = (&reader.engine.fetcher, reader.query);
    let mut fold = Fold::new(lookup, &fetcher.limits, &query.memory);
    let hit_count = lookup.histories[0].hits.len();
    let hits = (0..hit_count)
        .map(|hit| HitIndex { history: 0, hit })
        .collect();
    let mut deferred = (fold.refinement.has_join()).then(|| DeferredBatches::new(&query.memory));
    let add_batch = |_, batch| {
        let batch = match &mut deferred {
            Some(deferred) => deferred.offer_batch(batch)?,
            None => Some(batch),
        };
        batch.map_or(Ok(()), |batch| fold.add_batch(batch))
    };
    let mut report = reader.read_rows(lookup, hits, add_batch).await?;
    let batches = deferred.iter().flat_map(|it| &it.batches);
    report
        .priority
        .include_join(batches.map(RecordBatch::num_rows).sum());
    fold.finish(fetcher, query, report, deferred).await
}

impl Fold {
    fn new(lookup: &PreparedLookup, limits: &QueryLimits, memory: &LookupMemory) -> Self {
        let refinement = lookup.refinement.clone();
        let (aggregation, refinement) = refinement
            .and_then(|refinement| Some((refinement.aggregation.clone()?, refinement)))
            .expect("the lookup of an aggregate has an aggregation");
        Self {
            refinement,
            aggregator: Aggregator::new(aggregation),
            limits: limits.clone(),
            pending_batches: Vec::new(),
            pending_row_count: 0,
            pending_bytes: 0,
            memory: memory.clone(),
        }
    }

    fn add_batch(&mut self, batch: RecordBatch) -> Result<()> {
        self.pending_row_count += batch.num_rows();
        self.pending_bytes += batch.get_array_memory_size();
        self.pending_batches.push(batch);
        if self.pending_row_count >= CHUNK_ROW_COUNT || self.pending_bytes > MAX_PENDING_BYTES {
            self.aggregate_pending_rows()?;
        }
        Ok(())
    }

    fn aggregate_pending_rows(&mut self) -> Result<()> {
        (self.pending_row_count, self.pending_bytes) = (0, 0);
        let batches = std::mem::take(&mut self.pending_batches);
        if let Some(first) = batches.first() {
            let rows = concat_batches(first.schema_ref(), &batches)?;
            for start in (0..rows.num_rows()).step_by(2 * CHUNK_ROW_COUNT) {
                let chunk = rows.slice(start, (rows.num_rows() - start).min(2 * CHUNK_ROW_COUNT));
                self.aggregator
                    .add_rows(&self.refinement.filter_rows(chunk)?)?;
                let value_bytes = self.aggregator.count_held_bytes();
                self.limits.check_response_size(value_bytes)?;
                // Unlike the values, the states are not copied, but their vectors grow by doubling.
                self.memory
                    .cover_rows(value_bytes + self.aggregator.count_state_bytes() / 2)?;
            }
        }
        Ok(())
    }

    async fn finish(
        mut self,
        fetcher: &Fetcher,
        query: &Query,
        report: FetchReport,
        mut deferred: Option<DeferredBatches>,
    ) -> Result<LookupResult> {
        let sort_groups = move || {
            for batch in deferred.iter_mut().flat_map(|it| it.batches.drain(..)) {
                self.add_batch(batch)?;
            }
            self.aggregate_pending_rows()?;
            self.aggregator.finish()
        };
        let rows = fetcher
            .run_at_priority(query, report.priority, sort_groups)
            .await?;
        let content = Content::Rows {
            schema: rows.schema(),
            pages: vec![KeyPage {
                rows,
                next_cursor: None,
            }],
        };
        Ok(LookupResult { content, report })
    }
}

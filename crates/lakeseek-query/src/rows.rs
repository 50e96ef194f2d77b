//! Executes `rows` and `rows:batch`.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};

use crate::error::Result;
use crate::fetch::HitIndex;
use crate::history::KeyHistory;
use crate::memory::ROW_COPY_COUNT;
use crate::paging::Page;
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;
use crate::result::{Content, KeyPage, LookupResult};

/// The fetched rows of one key.
#[derive(Default)]
struct KeyRows {
    batches: Vec<RecordBatch>,
    has_later_rows: bool,
}

pub(crate) async fn execute_rows(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
) -> Result<LookupResult> {
    let (fetcher, query) = (&reader.engine.fetcher, reader.query);
    let mut hits = Vec::new();
    let mut key_rows = Vec::with_capacity(lookup.histories.len());
    for (history, key_history) in lookup.histories.iter().enumerate() {
        let (indexes, has_later_rows) = lookup
            .page
            .select_entries(key_history.hits.iter().map(|hit| &hit.entry));
        key_rows.push(KeyRows {
            batches: Vec::with_capacity(indexes.len()),
            has_later_rows: has_later_rows || key_history.has_later_rows,
        });
        hits.extend(indexes.into_iter().map(|hit| HitIndex { history, hit }));
    }

    // `shrunk_bytes` is what the last shrinking left, which includes columns that are no output.
    let (mut held_bytes, mut shrunk_bytes) = (0, 0);
    let may_drop_rows = lookup.page.limit.is_some() || lookup.page.has_filter;
    let collect = |history: usize, batch: RecordBatch| {
        held_bytes += batch.get_array_memory_size();
        key_rows[history].batches.push(batch);
        // Allocated bytes overstate the answer, and `limit` may discard most of the rows.
        let is_large = || {
            fetcher.limits.check_response_size(held_bytes / 2).is_err()
                || may_drop_rows
                    && ROW_COPY_COUNT * held_bytes as u64 > query.memory.get_max_round_bytes()
        };
        if held_bytes / 2 > shrunk_bytes && is_large()
            || query.memory.cover_rows(held_bytes).is_err()
        {
            let mut output_bytes = 0;
            held_bytes = 0;
            for rows in &mut key_rows {
                let page = rows.shrink_to_page(lookup)?;
                held_bytes += count_used_bytes(&page)?;
                output_bytes += count_used_bytes(&select_output(lookup, page)?)?;
            }
            shrunk_bytes = held_bytes;
            fetcher.limits.check_response_size(output_bytes)?;
            query.memory.cover_rows(held_bytes)?;
        }
        Ok(())
    };
    let mut report = reader.read_rows(lookup, hits, collect).await?;

    let schema = lookup.get_output_schema();
    let shared_lookup = lookup.clone();
    let cut_pages = move || {
        key_rows
            .into_iter()
            .map(|rows| rows.into_output_page(&shared_lookup))
            .collect()
    };
    let output_pages: Vec<Page> = fetcher
        .run_at_priority(query, report.priority, cut_pages)
        .await?;
    let mut pages = Vec::with_capacity(output_pages.len());
    for (history, page) in lookup.histories.iter().zip(output_pages) {
        let next_cursor = match page.continues_after {
            Some(value) => Some(build_next_cursor(reader, lookup, history, value).await?),
            None => None,
        };
        pages.push(KeyPage {
            rows: page.rows,
            next_cursor,
        });
    }
    if let Some(indexes) = &query.key_indexes {
        pages = Vec::from_iter(indexes.iter().map(|&index| pages[index].clone()));
        let sizes = pages.iter().map(|page| count_used_bytes(&page.rows));
        let byte_count = sizes.sum::<Result<_>>()?;
        fetcher.limits.check_response_size(byte_count)?;
        query.memory.cover_rows(byte_count)?;
        report.priority.include_step(0, byte_count as u64);
    }
    Ok(LookupResult {
        content: Content::Rows { schema, pages },
        report,
    })
}

async fn build_next_cursor(
    reader: IndexReader<'_>,
    lookup: &PreparedLookup,
    history: &KeyHistory,
    last_value: i64,
) -> Result<String> {
    let mut page_sum = 0;
    if history.values.is_some()
        && history
            .digest
            .get()
            .is_some_and(|digest| digest.needs_page_sum)
    {
        let page = lookup.page.to_page_range(last_value);
        page_sum = Box::pin(reader.digest_values(&lookup.plan, history, page)).await?;
    }
    Ok(history.build_cursor(lookup, last_value, page_sum))
}

impl KeyRows {
    fn cut_page(&self, lookup: &PreparedLookup) -> Result<Page> {
        let rows = match self.batches.as_slice() {
            [batch] => batch.clone(),
            batches => concat_batches(&lookup.plan.decoded_schema, batches)?,
        };
        let rows = match &lookup.refinement {
            Some(refinement) => refinement.filter_rows(rows)?,
            None => rows,
        };
        Ok(match lookup.plan.read_order_values(&rows)? {
            Some(values) => lookup.page.cut_page(&rows, &values, self.has_later_rows)?,
            None => Page {
                rows,
                continues_after: None,
            },
        })
    }

    /// Drops the rows that cannot be in the page, and returns the others.
    fn shrink_to_page(&mut self, lookup: &PreparedLookup) -> Result<RecordBatch> {
        let Page {
            mut rows,
            continues_after,
        } = self.cut_page(lookup)?;
        if continues_after.is_some() {
            self.has_later_rows = true;
            // The page may be a slice, which would keep all rows allocated.
            rows = take_record_batch(
                &rows,
                &UInt32Array::from_iter_values(0..rows.num_rows() as u32),
            )?;
        }
        self.batches = vec![rows.clone()];
        Ok(rows)
    }

    fn into_output_page(self, lookup: &PreparedLookup) -> Result<Page> {
        let Page {
            rows,
            continues_after,
        } = self.cut_page(lookup)?;
        Ok(Page {
            rows: select_output(lookup, rows)?,
            continues_after,
        })
    }
}

fn select_output(lookup: &PreparedLookup, rows: RecordBatch) -> Result<RecordBatch> {
    let schema = &lookup.plan.output_schema;
    match &lookup.refinement {
        Some(refinement) => refinement.select_output(&rows),
        None if rows.num_columns() > schema.fields().len() => {
            let columns = rows.columns()[..schema.fields().len()].to_vec();
            Ok(RecordBatch::try_new(schema.clone(), columns)?)
        }
        None => Ok(rows),
    }
}

fn count_used_bytes(rows: &RecordBatch) -> Result<usize> {
    let sizes = rows
        .columns()
        .iter()
        .map(|column| Ok(column.to_data().get_slice_memory_size()?));
    sizes.sum()
}

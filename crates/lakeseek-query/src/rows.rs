//! Executes `rows` and `rows:batch`.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use futures::FutureExt;
use lakeseek_runtime::box_future;

use crate::error::Result;
use crate::fetch::{FetchReport, HitIndex};
use crate::history::KeyHistory;
use crate::memory::ROW_COPY_COUNT;
use crate::page_search::PageSearch;
use crate::paging::Page;
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;
use crate::result::{Content, KeyPage, LookupResult};

/// The fetched rows of one key.
#[derive(Default)]
struct KeyRows {
    batches: Vec<RecordBatch>,
    has_later_rows: bool,
    /// The entries that remain, for a page with a filter and a limit.
    search: Option<PageSearch>,
}

pub(crate) async fn execute_rows(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
) -> Result<LookupResult> {
    let (fetcher, query) = (&reader.engine.fetcher, reader.query);
    let mut hits = Vec::new();
    let mut key_rows = Vec::with_capacity(lookup.histories.len());
    for (history, key_history) in lookup.histories.iter().enumerate() {
        let (page, entries) = (lookup.page, &key_history.hits);
        let (mut indexes, has_later_rows) =
            page.select_entries(entries.iter().map(|hit| &hit.entry));
        let mut search = None;
        if page.has_filter && page.limit.is_some() {
            let selected = indexes.iter().map(|&index| (index, &entries[index].entry));
            indexes = search.insert(PageSearch::new(page, selected)).take_round();
        }
        key_rows.push(KeyRows {
            batches: Vec::with_capacity(indexes.len()),
            has_later_rows: has_later_rows || key_history.has_later_rows,
            search,
        });
        hits.extend(indexes.into_iter().map(|hit| HitIndex { history, hit }));
    }
    let mut report = read_round(reader, lookup, hits, &mut key_rows).await?;
    if key_rows.iter().any(KeyRows::has_unread_entries) {
        key_rows =
            box_future(|| complete_searches(reader, lookup, key_rows, &mut report).boxed()).await?;
    }

    (report.priority).include_join(count_joined_rows(lookup, &key_rows));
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

/// Returns how many of `key_rows` the cutting of their pages joins.
fn count_joined_rows(lookup: &PreparedLookup, key_rows: &[KeyRows]) -> usize {
    if !lookup.refinement.as_ref().is_some_and(|it| it.has_join()) {
        return 0;
    }
    let limit = lookup.page.limit.filter(|_| !lookup.page.has_filter);
    let count_rows = |rows: &KeyRows| {
        let row_count: usize = rows.batches.iter().map(RecordBatch::num_rows).sum();
        limit.map_or(row_count, |limit| row_count.min(limit as usize))
    };
    key_rows.iter().map(count_rows).sum()
}

/// Adds the rows of `hits` to `key_rows`, and drops those beyond the pages if memory is short.
fn read_round(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
    hits: Vec<HitIndex>,
    key_rows: &mut [KeyRows],
) -> impl Future<Output = Result<FetchReport>> {
    let (fetcher, query) = (&reader.engine.fetcher, reader.query);
    // `shrunk_bytes` is what the last shrinking left, which includes columns that are no output.
    let batches = key_rows.iter().flat_map(|rows| &rows.batches);
    let mut held_bytes: usize = batches.map(RecordBatch::get_array_memory_size).sum();
    let mut shrunk_bytes = held_bytes;
    let may_drop_rows = lookup.page.limit.is_some() || lookup.page.has_filter;
    let collect = move |history: usize, batch: RecordBatch| {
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
            for rows in &mut *key_rows {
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
    reader.read_rows(lookup, hits, collect)
}

/// Reads further rounds, until no unread entry can have a row of its key's page.
async fn complete_searches(
    reader: IndexReader<'_>,
    lookup: &Arc<PreparedLookup>,
    mut key_rows: Vec<KeyRows>,
    report: &mut FetchReport,
) -> Result<Vec<KeyRows>> {
    while key_rows.iter().any(KeyRows::has_unread_entries) {
        (report.priority).include_join(count_joined_rows(lookup, &key_rows));
        let shared_lookup = lookup.clone();
        let plan_round = move || {
            let mut hits = Vec::new();
            for (history, rows) in key_rows.iter_mut().enumerate() {
                rows.shrink_to_page(&shared_lookup)?;
                let indexes = rows.search.iter_mut().flat_map(PageSearch::take_round);
                hits.extend(indexes.map(|hit| HitIndex { history, hit }));
            }
            Ok((key_rows, hits))
        };
        let hits;
        (key_rows, hits) = reader.run_computation(report.priority, plan_round).await?;
        if !hits.is_empty() {
            let round = read_round(reader, lookup, hits, &mut key_rows).await?;
            *report = FetchReport {
                entry_count: report.entry_count + round.entry_count,
                priority: report.priority.max(round.priority),
                ..round
            };
        }
    }
    Ok(key_rows)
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
        page_sum = box_future(|| reader.digest_values(&lookup.plan, history, page)).await?;
    }
    Ok(history.build_cursor(lookup, last_value, page_sum))
}

impl KeyRows {
    fn has_unread_entries(&self) -> bool {
        self.search.as_ref().is_some_and(|it| !it.is_complete())
    }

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

    /// Drops the rows and unread entries that cannot be in the page, and returns the other rows.
    fn shrink_to_page(&mut self, lookup: &PreparedLookup) -> Result<RecordBatch> {
        let Page {
            mut rows,
            continues_after,
        } = self.cut_page(lookup)?;
        if let Some(last_value) = continues_after {
            self.has_later_rows = true;
            if let Some(search) = &mut self.search {
                search.end_page_at(lookup.page.to_rank(last_value));
            }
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

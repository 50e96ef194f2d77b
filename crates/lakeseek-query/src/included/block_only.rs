//! Finds the entries of keys that have rows which only value blocks list.
//!
//! A scan finds the positions of the rows, and a second probe their files and row groups. A short
//! history is resolved whole, and its cursor is that of any other entries. Of a long one, a page
//! resolves only its own rows, and its cursor has a digest of the positions so far.

use std::collections::VecDeque;
use std::sync::Arc;

use lakeseek_index::included::{FoundRow, RowBuffer};
use lakeseek_index::{ProbeTarget, sort_hits};
use lakeseek_types::Key;

use super::digest::MAX_WHOLE_RANGE_ROW_COUNT;
use super::key_scan::{KeyScan, ScanTarget};
use super::rounds::build_outdated_error;
use super::{KeyValues, PageDigest};
use crate::cost::Priority;
use crate::error::{ErrorCode, Result};
use crate::history::{HistoryRequest, KeyHistory};
use crate::memory::HeldMemory;
use crate::paging::PageRequest;
use crate::probing::{IndexReader, ProbeScope, Probed};

/// The rows exist as a vector with spare capacity, and then as the target of a probe.
const FOUND_ROW_BYTES: u64 = 2 * size_of::<FoundRow>() as u64;

pub(crate) struct BlockOnlyKey {
    /// Among the lookup's keys.
    pub index: usize,
    pub key: Key,
    pub probed: Probed,
    /// Whether `probed` lists the included values, in place of the entries.
    pub is_positional: bool,
}

impl IndexReader<'_> {
    /// Returns the histories with their indexes, in the order of `keys`.
    pub async fn resolve_block_only_keys(
        self,
        request: HistoryRequest<'_>,
        keys: Vec<BlockOnlyKey>,
        mut held_bytes: u64,
    ) -> Result<Vec<(usize, KeyHistory)>> {
        let (indexes, mut scans) = (
            Vec::from_iter(keys.iter().map(|key| key.index)),
            VecDeque::new(),
        );
        for key in keys {
            scans.push_back(
                self.start_scan(request, scans.len(), key, held_bytes)
                    .await?,
            );
        }
        let is_paged = Vec::from_iter(scans.iter().map(|scan| scan.digest.is_some()));
        let mut found_rows = vec![Vec::new(); scans.len()];
        let (memory, mut row_memory, mut row_count) =
            (&self.query.memory, HeldMemory::default(), 0);
        let add_rows = |index: usize, rows: Vec<FoundRow>| {
            let found = &mut found_rows[index];
            let row_bytes = (row_count + rows.len()) as u64 * FOUND_ROW_BYTES;
            memory.check_entry_size(held_bytes, row_bytes)?;
            memory.hold_bytes(&mut row_memory, row_bytes)?;
            memory.record_entry_bytes(held_bytes + row_bytes);
            row_count -= found.len();
            found.extend(rows);
            if is_paged[index] {
                retain_page_rows(found, request.page);
            }
            row_count += found.len();
            Ok(())
        };
        let (mut scans, _) = self.scan_keys(scans, list_found_rows, add_rows).await?;
        scans.sort_by_key(|scan| scan.index);
        let mut histories = Vec::with_capacity(scans.len());
        for (scan, rows) in scans.into_iter().zip(found_rows) {
            let index = indexes[scan.index];
            let history = self.locate_rows(request, scan, rows, held_bytes).await?;
            held_bytes += history.count_held_bytes();
            histories.push((index, history));
            if indexes.len() > 1 {
                tokio::task::yield_now().await;
            }
        }
        Ok(histories)
    }

    async fn start_scan(
        self,
        request: HistoryRequest<'_>,
        index: usize,
        BlockOnlyKey {
            key,
            mut probed,
            mut is_positional,
            ..
        }: BlockOnlyKey,
        held_bytes: u64,
    ) -> Result<KeyScan> {
        let (state, page) = (request.state, request.page);
        let stored_row_count: u64 = probed
            .output
            .blocks
            .iter()
            .map(|block| block.row_count)
            .sum();
        if request.cursor.is_none()
            && page.get_countable_limit().is_some()
            && stored_row_count > MAX_WHOLE_RANGE_ROW_COUNT
        {
            let scope = ProbeScope {
                state,
                range: page.range,
                target: &ProbeTarget::Values,
            };
            (probed, is_positional) = (self.probe_key(scope, &key, held_bytes).await?, true);
        }
        let state = state.clone();
        let values = Arc::new(KeyValues { state, key, probed });
        if is_positional {
            let digest = PageDigest::new(
                request.cursor,
                values.compute_hash(),
                request.state.manifest.version,
                u64::MAX,
            );
            return Ok(KeyScan::new(
                index,
                values,
                page,
                ScanTarget::Positions,
                Some(digest),
            ));
        }
        let (page, target) = (page.to_whole_range(), ScanTarget::BlockOnlyPositions);
        Ok(KeyScan::new(index, values, page, target, None))
    }

    async fn locate_rows(
        self,
        request: HistoryRequest<'_>,
        scan: KeyScan,
        mut rows: Vec<FoundRow>,
        held_bytes: u64,
    ) -> Result<KeyHistory> {
        let (row_count, values) = (rows.len(), scan.values);
        let sort_rows = move || {
            rows.sort_unstable_by_key(|row| (row.file_id, row.position));
            Ok(ProbeTarget::Rows(rows.into()))
        };
        let scope = ProbeScope {
            state: request.state,
            range: request.page.range,
            target: &self
                .run_computation(Priority::choose(row_count as u64, 0), sort_rows)
                .await?,
        };
        let mut probed = self.probe_key(scope, &values.key, held_bytes).await?;
        let (output, listed) = (&mut probed.output, &values.probed.output);
        let located_count: u64 = output
            .hits
            .iter()
            .map(|hit| hit.entry.rows.row_count())
            .sum();
        if located_count != row_count as u64 {
            return Err(build_outdated_error());
        }
        if !listed.hits.is_empty() {
            output.memory_bytes += listed.memory_bytes;
            self.query
                .memory
                .hold_bytes(&mut probed.memory, output.memory_bytes)?;
            output.hits.extend_from_slice(&listed.hits);
            sort_hits(&mut output.hits);
        }
        let mut history = self
            .build_history(request, values.key.clone(), probed)
            .await?;
        if let Some(digest) = scan.digest {
            // The hits alone do not determine the page's cursor.
            history.hash ^= values.compute_hash();
            history.digest = digest.into();
        }
        Ok(history)
    }
}

fn list_found_rows(_: &Key, buffer: &RowBuffer, rows: &[usize]) -> Result<Vec<FoundRow>> {
    rows.iter()
        .map(|row| buffer.to_found_row(*row))
        .collect::<Result<_, _>>()
        .map_err(|error| ErrorCode::DataMismatch.with_message(error))
}

/// Keeps the rows of the page, and one of a later page.
fn retain_page_rows(rows: &mut Vec<FoundRow>, page: PageRequest) {
    let Some(limit) = page
        .get_countable_limit()
        .filter(|limit| *limit < rows.len() as u64)
    else {
        return;
    };
    rows.sort_by_key(|row| {
        row.order_value
            .map_or((true, 0), |value| (false, page.to_rank(value)))
    });
    let last_value = rows[limit as usize - 1].order_value;
    let tie_count = rows[limit as usize..].partition_point(|row| row.order_value == last_value);
    rows.truncate(limit as usize + tie_count + 1);
}

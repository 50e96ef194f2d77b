//! Finds what the index has on each key of a lookup, and reads the rows.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use lakeseek_index::{ProbeOutput, ProbeTarget};
use lakeseek_metadata::VersionState;
use lakeseek_types::{Key, Location, OrderBounds, OrderRange, ProbeHit};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use crate::admission::estimate_cost;
use crate::error::{ErrorCode, Result};
use crate::fetch::{FetchReport, HitIndex};
use crate::included::{BlockOnlyKey, KeyValues, PageDigest};
use crate::memory::HeldMemory;
use crate::paging::PageRequest;
use crate::prepare::PreparedLookup;
use crate::probing::{IndexReader, ProbeScope, Probed};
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

/// What a cursor recorded about the rows of the earlier pages.
#[derive(Clone, Copy)]
pub(crate) struct CursorState {
    pub history_hash: u128,
    /// Whether it is a [`PageDigest`] of row positions.
    pub is_positional: bool,
}

/// What to find of each key.
#[derive(Clone, Copy)]
pub(crate) struct HistoryRequest<'a> {
    pub state: &'a Arc<VersionState>,
    pub page: PageRequest,
    pub cursor: Option<CursorState>,
    /// Whether the lookup needs only included columns.
    pub reads_values: bool,
    /// Whether the stored order values are not those of the lookup's order column.
    pub ignores_stored_order: bool,
}

/// What the hash of a history is computed from.
#[derive(Clone, Copy)]
pub(crate) enum HashKind {
    /// The row positions, which a probe digests without listing all entries.
    Rows,
    /// Every entry, as in the cursors of release 0.3.2.
    Entries,
}

impl HashKind {
    fn hash_history(self, state: &VersionState, key: &Key, output: &ProbeOutput) -> u128 {
        let mut hasher = Xxh3Default::new();
        (&state.manifest.generation, key).hash(&mut hasher);
        match self {
            Self::Rows => output.digest_rows().hash(&mut hasher),
            Self::Entries => output.hits.iter().for_each(|ProbeHit { file, entry }| {
                (entry.file_id, &file.path, &entry.rows).hash(&mut hasher);
            }),
        }
        hasher.digest128()
    }
}

impl HistoryRequest<'_> {
    /// Selects the whole history if the stored order values are of no use. Only the decoded rows then
    /// show which ones are in the page.
    fn widen_without_stored_order(mut self) -> Self {
        let retyped = &self.state.manifest.definition.retyped_columns;
        self.ignores_stored_order |= retyped.order_field_id.is_some();
        if self.ignores_stored_order {
            self.page = self.page.to_whole_range();
            (self.page.range, self.cursor) = (OrderRange::ALL, None);
        }
        self
    }
}

/// The rows of one key in the requested range.
pub(crate) struct KeyHistory {
    pub key: Key,
    /// With a `limit`, entries that the page does not need may be omitted.
    pub hits: Vec<ProbeHit>,
    /// Whether the probe omitted an entry with rows for a later page.
    pub has_later_rows: bool,
    /// Takes the place of `hits` if the lookup needs only included columns.
    pub values: Option<Arc<KeyValues>>,
    /// Equal for two histories only if they give a lookup the same answer.
    pub hash: u128,
    /// Set once the rows of a page have been found among the included values. A cursor then
    /// records it in place of `hash`.
    pub digest: OnceLock<Box<PageDigest>>,
    /// The entries and blocks that the probe returned.
    pub entry_count: usize,
    pub memory: HeldMemory,
}

impl KeyHistory {
    /// Omits the entries that `page` does not need, unless a cursor must compare them.
    pub fn from_entries(
        state: &VersionState,
        key: Key,
        probed: Probed,
        page: PageRequest,
        cursor: Option<CursorState>,
        ignores_stored_order: bool,
        hash_kind: HashKind,
    ) -> Result<Self> {
        let (is_large, mut output) = (probed.is_large(), probed.output);
        Self::check_readable(state, &key, page.range, &output.hits)?;
        for hit in &mut output.hits {
            if ignores_stored_order {
                (hit.entry.order_bounds, hit.entry.has_exact_bounds) =
                    (OrderBounds::UNKNOWN, false);
            }
            hit.entry
                .evict_covering_rows(state.manifest.covering.first_file_id);
        }
        let compute_hash = |kind: HashKind| kind.hash_history(state, &key, &output);
        let mut hash = compute_hash(hash_kind);
        // The cursor may be from before or after this node learned of the format level.
        if let Some(cursor) = cursor.filter(|cursor| cursor.history_hash != hash)
            && [HashKind::Rows, HashKind::Entries]
                .map(compute_hash)
                .contains(&cursor.history_hash)
        {
            hash = cursor.history_hash;
        }
        let (entry_count, mut memory) = (
            output.hits.len() + output.skipped.entry_count,
            probed.memory,
        );
        if is_large
            && page.limit.is_some()
            && cursor.is_none_or(|cursor| cursor.history_hash == hash)
        {
            output.hits = select_page_hits(&output.hits, page);
            memory.shrink_to(output.count_copy_bytes());
        }
        Ok(Self {
            key,
            hits: output.hits,
            has_later_rows: output.skipped.has_later_rows,
            values: None,
            hash,
            digest: OnceLock::new(),
            entry_count,
            memory,
        })
    }

    /// Returns a history of the same key with only `hits`, whose memory the caller reserves.
    pub fn with_hits(&self, hits: Vec<ProbeHit>) -> Self {
        Self {
            key: self.key.clone(),
            hits,
            values: None,
            digest: OnceLock::new(),
            memory: HeldMemory::default(),
            ..*self
        }
    }

    /// Refuses if `hits`, the entries of `key` in `range`, depend on an unreadable or unchecked file.
    pub fn check_readable(
        state: &VersionState,
        key: &Key,
        range: OrderRange,
        hits: &[ProbeHit],
    ) -> Result<()> {
        if let Some(view) = &state.manifest.bucket_view
            && !view.has_all_rows(key)
        {
            let (complete_count, bucket_count) = view.count_complete_buckets();
            return Err(ErrorCode::IndexUnavailable.with_message(format!(
                "the backfill has indexed {complete_count} of {bucket_count} buckets, but not that \
                 of this key"
            )));
        }
        let mut unreadable_files = state.manifest.unreadable_files.iter();
        match unreadable_files.find(|file| file.affects_lookup(key, range, hits)) {
            Some(file) => Err(ErrorCode::UnreadableFile.with_message(&file.message)),
            None if state.suspects_lookup(key, range) => Err(ErrorCode::IndexUnavailable
                .with_message(
                    "an earlier release may have indexed files of this lookup wrongly; they are \
                 indexed again once the leader runs this release",
                )),
            None => Ok(()),
        }
    }

    /// Returns whether a cursor records the positions of the rows.
    pub fn is_positional(&self) -> bool {
        self.values.is_none() && self.digest.get().is_some()
    }

    /// Returns whether the rows before a cursor are known to be those that it recorded.
    pub fn matches_cursor(&self, cursor: CursorState) -> bool {
        match self.digest.get() {
            Some(digest) => digest.matches_earlier_rows(),
            None => self.hash == cursor.history_hash,
        }
    }

    pub fn count_held_bytes(&self) -> u64 {
        let values = self.values.iter().map(|values| &values.probed.memory);
        values
            .chain([&self.memory])
            .map(HeldMemory::get_byte_count)
            .sum()
    }
}

fn has_stub(lookup: &PreparedLookup, hits: &[HitIndex]) -> bool {
    hits.iter()
        .any(|index| index.get_hit(lookup).entry.location.is_stub())
}

/// Returns the hits that `page` reads, and one that shows that a later page exists.
fn select_page_hits(hits: &[ProbeHit], page: PageRequest) -> Vec<ProbeHit> {
    let (mut indexes, _) = page.select_entries(hits.iter().map(|hit| &hit.entry));
    let later_index = (0..hits.len()).find(|index| {
        page.overlaps(&hits[*index].entry.order_bounds) && indexes.binary_search(index).is_err()
    });
    indexes.extend(later_index);
    indexes.sort_unstable();
    indexes.iter().map(|index| hits[*index].clone()).collect()
}

impl IndexReader<'_> {
    /// Returns the histories in the order of `keys`.
    pub async fn probe_histories(
        self,
        request: HistoryRequest<'_>,
        keys: Vec<Key>,
    ) -> Result<Vec<KeyHistory>> {
        let request = request.widen_without_stored_order();
        let state = request.state;
        let is_positional = state.manifest.definition.included_columns.is_some()
            && request.cursor.is_some_and(|cursor| cursor.is_positional);
        let scope = ProbeScope {
            state,
            range: request.page.range,
            target: &match request.reads_values || is_positional {
                true => ProbeTarget::Values,
                false => self.choose_entry_target(request),
            },
        };
        let mut small_outputs = Vec::new().into_iter();
        if keys.len() > 1 {
            small_outputs = Box::pin(self.probe_small_keys(scope, &keys))
                .await?
                .into_iter();
        }
        let (mut histories, mut block_only_keys) = (Vec::with_capacity(keys.len()), Vec::new());
        let mut held_bytes = 0;
        for (index, key) in keys.into_iter().enumerate() {
            let mut probed = match small_outputs.next() {
                Some(Some(probed)) => probed,
                batch_item => {
                    if batch_item.is_some() {
                        tokio::task::yield_now().await;
                    }
                    self.probe_key(scope, &key, held_bytes).await?
                }
            };
            // A cursor whose history has changed is compared with all entries.
            if let Some(cursor) = request.cursor
                && probed.output.skipped.entry_count > 0
                && HashKind::Rows.hash_history(state, &key, &probed.output) != cursor.history_hash
            {
                let target = ProbeTarget::ENTRIES;
                let probe = self.probe_key(ProbeScope { target, ..scope }, &key, held_bytes);
                probed = Box::pin(probe).await?;
            }
            if !request.reads_values && (is_positional || !probed.output.blocks.is_empty()) {
                held_bytes += probed.memory.get_byte_count();
                block_only_keys.push(BlockOnlyKey {
                    index,
                    key,
                    probed,
                    is_positional,
                });
            } else {
                let history = self.build_history(request, key, probed).await?;
                held_bytes += history.count_held_bytes();
                histories.push(history);
            }
            self.query.memory.check_entry_size(held_bytes, 0)?;
        }
        if !block_only_keys.is_empty() {
            let resolution = self.resolve_block_only_keys(request, block_only_keys, held_bytes);
            for (index, history) in Box::pin(resolution).await? {
                histories.insert(index, history);
            }
            held_bytes = histories.iter().map(KeyHistory::count_held_bytes).sum();
        }
        self.query.memory.record_entry_bytes(held_bytes);
        Ok(histories)
    }

    fn choose_entry_target(self, request: HistoryRequest<'_>) -> ProbeTarget {
        // Whether an unreadable file affects a lookup depends on all of its entries.
        let limit = request.page.to_page_limit().filter(|_| {
            request.state.manifest.unreadable_files.is_empty() && self.prober.has_page_probes()
        });
        limit.map_or(ProbeTarget::Entries, ProbeTarget::Page)
    }

    pub async fn build_history(
        self,
        request: HistoryRequest<'_>,
        key: Key,
        probed: Probed,
    ) -> Result<KeyHistory> {
        let (page, cursor, reads_values) = (request.page, request.cursor, request.reads_values);
        let (is_large, ignores_stored_order) = (probed.is_large(), request.ignores_stored_order);
        let hash_kind = match self.prober.has_page_probes() {
            true => HashKind::Rows,
            false => HashKind::Entries,
        };
        let build = move |state: &Arc<VersionState>| match reads_values {
            true => KeyHistory::from_values(state, key, page.range, probed),
            false => KeyHistory::from_entries(
                state,
                key,
                probed,
                page,
                cursor,
                ignores_stored_order,
                hash_kind,
            ),
        };
        if !is_large {
            return build(request.state);
        }
        let state = request.state.clone();
        Box::pin(self.run_computation(true, move || build(&state))).await
    }

    /// Runs `work` at low priority if it `is_large`.
    pub async fn run_computation<T: Send + 'static>(
        self,
        is_large: bool,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let report = FetchReport {
            is_large,
            ..FetchReport::without_reads(self.query.arrival)
        };
        self.engine
            .fetcher
            .run_at_priority(self.query, report, work)
            .await
    }

    /// Passes the matching rows of `hits`, or of the histories' included values, to `consume` with
    /// their history's index. With a limit, the values hold the page, and a later row if any exists.
    pub async fn read_rows(
        self,
        lookup: &Arc<PreparedLookup>,
        mut hits: Vec<HitIndex>,
        mut consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        if lookup.plan.included_sources.is_some() {
            return Box::pin(self.read_values(lookup, consume)).await;
        }
        let (covered, fetcher) = (lookup.take_covered_hits(&mut hits), &self.engine.fetcher);
        let needs_parts = hits.len() >= MIN_RESERVED_ENTRY_COUNT || has_stub(lookup, &hits);
        let mut report = match needs_parts || may_share_pages(lookup, &hits) {
            true => Box::pin(self.fetch_many_entries(lookup, hits, &mut consume)).await?,
            false => {
                fetcher
                    .fetch_rows(self.query, lookup, hits, &mut consume)
                    .await?
            }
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
            let total_cost = estimate_cost(hits.len(), Duration::ZERO);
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
            let expected_end = Instant::now() + estimate_cost(length, Duration::ZERO);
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
                is_large: part_report.is_large || hits.len() > part_length,
                ..part_report
            };
        }
        Ok(report)
    }
}

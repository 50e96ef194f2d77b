//! Reads and decodes the blocks of a lookup's keys, in rounds that are admitted one at a time.
//!
//! A block's decoded size is not stored, so a round is decoded in steps of bounded size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_index::ProbeTarget;
use lakeseek_index::included::{FoundRow, RowBuffer, ValueBlock};
use lakeseek_storage::{ReadRequest, RejectionKind, StorageError};
use lakeseek_types::Key;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::key_scan::KeyScan;
use crate::cost::{Cost, Priority, estimate_step_time};
use crate::decode_schedule::TurnRequest;
use crate::error::{ErrorCode, LookupError, Result};
use crate::fetch::FetchReport;
use crate::history::KeyHistory;
use crate::memory::RoundSize;
use crate::probing::{IndexReader, ProbeScope};

/// Upper bounds, which a small budget lowers.
const MAX_ROUND_ROW_COUNT: u64 = 1 << 18;
const MAX_ROUND_BYTES: u64 = 16 << 20;
const MAX_STEP_BYTES: u64 = 2 << 20;
/// A typical figure, by which a round is admitted.
const BLOCK_EXPANSION_RATIO: u64 = 6;

/// The scans that take part in one round, each with the blocks to read.
#[derive(Default)]
struct Round {
    scans: Vec<(KeyScan, Vec<ValueBlock>)>,
    row_count: u64,
    read_bytes: u64,
    inline_bytes: u64,
}

impl Round {
    /// Takes scans from the front of `pending` until the round is full.
    fn plan_next(pending: &mut VecDeque<KeyScan>, max_read_bytes: u64) -> Self {
        let mut round = Self::default();
        let has_room = |round: &Self| {
            round.row_count < MAX_ROUND_ROW_COUNT && round.read_bytes < max_read_bytes
        };
        while has_room(&round)
            && let Some(mut scan) = pending.pop_front()
        {
            let mut blocks = scan.take_blocks(|block| {
                let is_accepted = has_room(&round);
                if is_accepted {
                    round.row_count += block.row_count;
                    round.read_bytes += u64::from(block.range.length);
                }
                is_accepted
            });
            blocks.sort_by(|left, right| {
                (&left.object_name, left.range.offset)
                    .cmp(&(&right.object_name, right.range.offset))
            });
            let (row_count, byte_count) = scan.measure_inline_rows();
            round.row_count += row_count;
            round.inline_bytes += byte_count;
            round.scans.push((scan, blocks));
        }
        round
    }

    /// Adjacent blocks take one request.
    fn count_reads(&self) -> usize {
        let count_objects = |(_, blocks): &(_, Vec<ValueBlock>)| {
            blocks
                .chunk_by(|left, right| left.object_name == right.object_name)
                .count()
        };
        self.scans.iter().map(count_objects).sum()
    }
}

impl<'a> IndexReader<'a> {
    /// Completes `scans`, and passes what `convert` makes of their matching rows to `consume`, with
    /// the scan's index. The returned scans are in any order.
    pub(super) async fn scan_keys<T: Send + 'static>(
        self,
        mut pending: VecDeque<KeyScan>,
        convert: impl Fn(&Key, &RowBuffer, &[usize]) -> Result<T> + Clone + Send + Sync + 'static,
        mut consume: impl FnMut(usize, T) -> Result<()>,
    ) -> Result<(Vec<KeyScan>, FetchReport)> {
        let (query, mut completed) = (self.query, Vec::with_capacity(pending.len()));
        let mut report = FetchReport::without_reads(query.arrival);
        let max_round_bytes = query.memory.get_max_round_bytes();
        let step_bytes = (max_round_bytes / 16).min(MAX_STEP_BYTES);
        while !pending.is_empty() {
            let mut round =
                Round::plan_next(&mut pending, (max_round_bytes / 4).min(MAX_ROUND_BYTES));
            let stored_bytes = round.read_bytes + round.inline_bytes;
            let decoded_bytes = BLOCK_EXPANSION_RATIO * stored_bytes;
            let size = RoundSize {
                read_bytes: round.read_bytes,
                buffer_bytes: 2 * decoded_bytes.min(step_bytes),
                row_bytes: decoded_bytes.min(step_bytes),
            };
            // All known work is charged, so that a lookup that cannot finish is refused early.
            let round_time = estimate_step_time(round.row_count, stored_bytes);
            let scans = round.scans.iter().map(|(scan, _)| scan).chain(&pending);
            let later_time: Duration = scans
                .flat_map(KeyScan::iter_required_blocks)
                .map(|block| estimate_step_time(block.row_count, block.range.length.into()))
                .sum();
            let cost = Cost {
                read_count: round.count_reads(),
                decode_time: round_time + later_time,
            };
            let _resources = self.engine.fetcher.admit_work(query, cost, size, 0).await?;
            report.priority.include_step(round.row_count, stored_bytes);
            let _read_permit = match round.read_bytes {
                0 => None,
                _ => Some(
                    self.read_blocks(&mut round, round_time, &mut report)
                        .await?,
                ),
            };
            for (mut scan, blocks) in round.scans {
                report.entry_count += blocks.len();
                while scan.has_undecoded_rows() {
                    let output;
                    (scan, output) = self
                        .decode_step(scan, step_bytes, &mut report, &convert)
                        .await?;
                    consume(scan.index, output)?;
                }
                if scan.is_complete() {
                    report.entry_count += scan.values.probed.output.inline_rows.len();
                    completed.push(scan);
                } else {
                    pending.push_front(scan);
                }
            }
        }
        Ok((completed, report))
    }

    async fn decode_step<T: Send + 'static>(
        self,
        mut scan: KeyScan,
        step_bytes: u64,
        report: &mut FetchReport,
        convert: &(impl Fn(&Key, &RowBuffer, &[usize]) -> Result<T> + Clone + Send + 'static),
    ) -> Result<(KeyScan, T)> {
        let decode = move || Ok((scan.decode_rows(step_bytes)?, scan));
        let (buffer, mut scan) = self.run_computation(report.priority, decode).await?;
        // Values that compress well can make a small round large.
        let decoded_bytes = buffer.count_memory_bytes();
        report.priority.include_step(0, decoded_bytes as u64);
        // The rows exist as decoded and as converted.
        let memory = self.query.memory.create_transient();
        memory.resize(2 * decoded_bytes)?;
        if scan.needs_file_records() {
            Box::pin(self.check_files(&mut scan, &buffer)).await?;
        }
        let convert = convert.clone();
        let select = move || {
            let rows = scan.select_rows(&buffer);
            Ok((convert(&scan.values.key, &buffer, &rows)?, scan))
        };
        let (output, mut scan) = self.run_computation(report.priority, select).await?;
        let state_bytes = scan.count_state_bytes();
        if let Some(digest) = &mut scan.digest {
            self.query
                .memory
                .hold_working_bytes(&mut digest.memory, state_bytes)?;
        }
        Ok((scan, output))
    }

    /// Gives each scan of `round` the verified bytes of its blocks.
    async fn read_blocks(
        self,
        round: &mut Round,
        decode_time: Duration,
        report: &mut FetchReport,
    ) -> Result<OwnedSemaphorePermit> {
        let mut requests = Vec::new();
        for (scan, blocks) in &round.scans {
            for blocks in blocks.chunk_by(|left, right| left.object_name == right.object_name) {
                let paths = &scan.values.state.paths;
                let url = Arc::<str>::from(paths.object_url(&blocks[0].object_name));
                requests.extend(blocks.iter().map(|block| ReadRequest {
                    url: url.clone(),
                    range: block.range,
                }));
            }
        }
        let (query, fetcher) = (self.query, &self.engine.fetcher);
        let plan = fetcher.reader.plan_reads(&requests);
        self.charge_reads(plan.count_reads())?;
        let (mut reads, permit) = fetcher.start_reads(query, plan, decode_time).await?;
        let started_at = Instant::now();
        let arrival = async {
            let all_reads = reads.wait_for_requests(usize::MAX);
            match report.priority {
                Priority::Background => all_reads.await,
                Priority::Serving => {
                    self.engine
                        .decode_queue
                        .acquire_slot_after(
                            TurnRequest::for_single_turn(query.arrival, decode_time),
                            all_reads,
                        )
                        .await
                }
            }
        };
        if timeout_at(query.deadline, arrival).await.is_err() {
            return Err(match reads.build_timeout_error() {
                Some(_)
                    if report.priority == Priority::Background
                        && query.is_late_start(started_at) =>
                {
                    query.build_timeout_error(ErrorCode::Timeout, "reading many value blocks")
                }
                Some(error) => error.into(),
                None => query.build_timeout_error(ErrorCode::Timeout, "decoding"),
            });
        }
        let mut buffers = vec![Bytes::new(); requests.len()];
        reads
            .take_buffers(|index, bytes| buffers[index] = bytes)
            .map_err(|error| self.report_damage(round, error))?;
        (report.read_end, report.class) = (reads.get_last_arrival(), report.class.max(reads.class));
        query.end_reads(report.read_end, Instant::now());
        let mut buffers = buffers.into_iter();
        for (scan, blocks) in &mut round.scans {
            scan.buffers.extend(buffers.by_ref().take(blocks.len()));
            scan.buffers.reverse();
        }
        Ok(permit)
    }

    fn report_damage(self, round: &Round, error: StorageError) -> LookupError {
        let damaged_url = match &error {
            StorageError::NotFound { url } | StorageError::Corrupt { url, .. } => Some(url),
            StorageError::Rejected {
                url,
                kind: RejectionKind::OutOfRange,
                ..
            } => Some(url),
            _ => None,
        };
        if let Some(url) = damaged_url {
            for (KeyScan { values, .. }, blocks) in &round.scans {
                let is_damaged = |block: &&ValueBlock| url.ends_with(&*block.object_name);
                let damaged = Vec::from_iter(blocks.iter().filter(is_damaged).cloned());
                if !damaged.is_empty() {
                    self.prober
                        .request_verification(&values.state, &values.key, damaged);
                }
            }
        }
        LookupError {
            // A replica that missed a merge lists the objects that it replaced.
            is_probe_outdated: error.is_not_found(),
            has_lost_values: damaged_url.is_some(),
            ..error.into()
        }
    }

    /// Records which files of `buffer` a key delete applies to. Refuses if the rows of another
    /// depend on an unreadable delete file.
    async fn check_files(self, scan: &mut KeyScan, buffer: &RowBuffer) -> Result<()> {
        let mut rows = BTreeMap::new();
        for row in scan.list_visible_rows(buffer) {
            let file_id = buffer.file_ids[row];
            if !scan.deleted_files.contains_key(&file_id) {
                rows.entry(file_id)
                    .or_insert_with(|| FoundRow::from_file_id(file_id));
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
        let (values, range) = (&scan.values, scan.page.range);
        let scope = ProbeScope {
            state: &values.state,
            range,
            target: &ProbeTarget::Rows(rows.values().cloned().collect()),
        };
        let probe = self.probe_key(scope, &values.key, 0);
        let mut probed = self
            .query
            .limit_probes_to_deadline(std::pin::pin!(probe))
            .await?;
        let hits = &mut probed.output.hits;
        if hits.len() < rows.len() {
            return Err(build_outdated_error());
        }
        let deletes = &values.probed.output.key_deletes;
        hits.retain(|hit| {
            let is_deleted = deletes.iter().any(|delete| delete.applies_to(&hit.file));
            scan.deleted_files.insert(hit.entry.file_id, is_deleted);
            !is_deleted
        });
        KeyHistory::check_readable(&values.state, &values.key, range, hits)
    }
}

/// A merge has dropped or moved rows between two probes of one lookup.
pub(super) fn build_outdated_error() -> LookupError {
    LookupError {
        is_probe_outdated: true,
        ..ErrorCode::IndexUnavailable
            .with_message("the key's value blocks changed during the lookup")
    }
}

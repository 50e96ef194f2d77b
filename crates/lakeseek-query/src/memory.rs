//! What one lookup reserves from the node's memory budget.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use lakeseek_runtime::{MemoryBudget, Reservation, box_future};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::error::{ErrorCode, LookupError, Result};

/// Decoded rows exist up to three times: as decoded, concatenated and sorted.
pub(crate) const ROW_COPY_COUNT: u64 = 3;
/// A read that is split into parts exists as the parts and as a whole.
const READ_COPY_COUNT: u64 = 2;
/// Admission bounds the lookups in progress, and with them allocations up to this size.
const MAX_UNRESERVED_BYTES: u64 = 16 << 10;
/// A lookup's entries may take this fraction of its memory.
const ENTRY_SHARE_DIVISOR: u64 = 3;

/// The estimated sizes of one round of reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundSize {
    pub read_bytes: u64,
    /// Decompressed pages, which exist only while a thread decodes them.
    pub buffer_bytes: u64,
    pub row_bytes: u64,
}

/// The memory of a lookup's rows, and then of its response. Work that can outlive the lookup holds
/// a clone.
#[derive(Clone)]
pub(crate) struct LookupMemory {
    budget: MemoryBudget,
    shared: Arc<SharedMemory>,
}

struct SharedMemory {
    rows: Mutex<Reservation>,
    /// What the lookup's entries hold, which its rows cannot get.
    entry_bytes: AtomicU64,
    /// The same for the reads and buffers of its current rounds.
    working_bytes: AtomicU64,
    /// The rows that the lookup has collected.
    kept_bytes: AtomicU64,
    /// The sum of its [`TransientMemory`].
    transient_bytes: AtomicU64,
}

/// The memory of the reads and buffers of admitted rounds, or of what a scan keeps between them.
pub(crate) struct RoundMemory {
    reservation: Reservation,
    shared: Arc<SharedMemory>,
}

impl Drop for RoundMemory {
    fn drop(&mut self) {
        self.shared
            .working_bytes
            .fetch_sub(self.reservation.get_byte_count(), Ordering::Relaxed);
    }
}

/// Bytes that exist once, beside the collected rows: values that are being decoded or that wait for
/// earlier ones, or a body that is being encoded.
pub struct TransientMemory {
    memory: LookupMemory,
    byte_count: AtomicU64,
}

impl TransientMemory {
    /// Fails if the lookup's reservation cannot cover the new size.
    pub fn resize(&self, byte_count: usize) -> Result<()> {
        let previous_bytes = self.byte_count.swap(byte_count as u64, Ordering::Relaxed);
        self.add_to_lookup((byte_count as u64).wrapping_sub(previous_bytes))
    }

    pub(crate) fn add_bytes(&self, byte_count: usize) -> Result<()> {
        self.byte_count
            .fetch_add(byte_count as u64, Ordering::Relaxed);
        self.add_to_lookup(byte_count as u64)
    }

    /// The addition wraps, so that it can subtract.
    fn add_to_lookup(&self, byte_count: u64) -> Result<()> {
        let shared = &self.memory.shared;
        let previous_bytes = shared
            .transient_bytes
            .fetch_add(byte_count, Ordering::Relaxed);
        let kept_bytes = shared.kept_bytes.load(Ordering::Relaxed);
        self.memory
            .cover_bytes(previous_bytes.wrapping_add(byte_count) + kept_bytes)
    }
}

impl Drop for TransientMemory {
    fn drop(&mut self) {
        self.memory
            .shared
            .transient_bytes
            .fetch_sub(*self.byte_count.get_mut(), Ordering::Relaxed);
    }
}

/// A reservation that exists only for an allocation that is large enough to matter.
#[derive(Default)]
pub(crate) struct HeldMemory(Option<Reservation>);

impl From<Option<Reservation>> for HeldMemory {
    fn from(reservation: Option<Reservation>) -> Self {
        Self(reservation)
    }
}

impl HeldMemory {
    pub fn get_byte_count(&self) -> u64 {
        self.0.as_ref().map_or(0, Reservation::get_byte_count)
    }

    pub fn shrink_to(&mut self, byte_count: u64) {
        if let Some(reservation) = &mut self.0 {
            // Only growth can fail.
            let _ = reservation.try_resize(byte_count.min(reservation.get_byte_count()));
        }
    }
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl RoundSize {
    pub fn add_size(&mut self, other: Self) {
        self.read_bytes += other.read_bytes;
        self.buffer_bytes = self.buffer_bytes.max(other.buffer_bytes);
        self.row_bytes = self.row_bytes.saturating_add(other.row_bytes);
    }

    /// Grows to hold `other` too, at another time.
    pub fn include_size(&mut self, other: Self) {
        self.read_bytes = self.read_bytes.max(other.read_bytes);
        self.buffer_bytes = self.buffer_bytes.max(other.buffer_bytes);
        self.row_bytes = self.row_bytes.max(other.row_bytes);
    }

    pub fn count_total_bytes(self) -> u64 {
        let row_bytes = self.row_bytes.saturating_mul(ROW_COPY_COUNT);
        row_bytes.saturating_add(self.count_working_bytes())
    }

    fn count_working_bytes(self) -> u64 {
        (READ_COPY_COUNT * self.read_bytes).saturating_add(self.buffer_bytes)
    }
}

impl LookupMemory {
    pub fn new(budget: &MemoryBudget) -> Self {
        Self {
            shared: Arc::new(SharedMemory {
                rows: Mutex::new(budget.create_empty_reservation()),
                entry_bytes: AtomicU64::new(0),
                working_bytes: AtomicU64::new(0),
                kept_bytes: AtomicU64::new(0),
                transient_bytes: AtomicU64::new(0),
            }),
            budget: budget.clone(),
        }
    }

    /// Returns the size beyond which a lookup takes several rounds.
    pub fn get_max_round_bytes(&self) -> u64 {
        self.budget.get_max_reservation() / 3
    }

    pub fn create_transient(&self) -> TransientMemory {
        TransientMemory {
            memory: self.clone(),
            byte_count: AtomicU64::new(0),
        }
    }

    /// Returns a holder that reserves any size, however small.
    pub fn create_holder(&self) -> HeldMemory {
        HeldMemory(Some(self.budget.create_empty_reservation()))
    }

    /// Resizes `held` to `byte_count`, without waiting.
    pub fn hold_bytes(&self, held: &mut HeldMemory, byte_count: u64) -> Result<()> {
        if held.0.is_none() && byte_count <= MAX_UNRESERVED_BYTES {
            return Ok(());
        }
        let reservation = held
            .0
            .get_or_insert_with(|| self.budget.create_empty_reservation());
        if reservation.try_resize(byte_count) {
            return Ok(());
        }
        self.check_size(byte_count + self.shared.rows.lock().get_byte_count())?;
        Err(build_shortage_error())
    }

    /// Like [`Self::hold_bytes`], for memory that is not recorded as the lookup's entries.
    pub fn hold_working_bytes(
        &self,
        held: &mut Option<RoundMemory>,
        byte_count: u64,
    ) -> Result<()> {
        if held.is_none() && byte_count <= MAX_UNRESERVED_BYTES {
            return Ok(());
        }
        let held = held.get_or_insert_with(|| RoundMemory {
            reservation: self.budget.create_empty_reservation(),
            shared: self.shared.clone(),
        });
        // The addition wraps, so that it can subtract.
        let added_bytes = byte_count.wrapping_sub(held.reservation.get_byte_count());
        if !held.reservation.try_resize(byte_count) {
            self.check_size(added_bytes + self.shared.rows.lock().get_byte_count())?;
            return Err(build_shortage_error());
        }
        self.shared
            .working_bytes
            .fetch_add(added_bytes, Ordering::Relaxed);
        Ok(())
    }

    pub async fn reserve_bytes(&self, byte_count: u64, max_wait: Duration) -> Result<Reservation> {
        timeout(max_wait, self.budget.reserve(byte_count))
            .await
            .map_err(|_| build_shortage_error())
    }

    /// Returns how much a lookup whose entries take `held_bytes` may add, if that is `added_bytes`.
    pub fn check_entry_size(&self, held_bytes: u64, added_bytes: u64) -> Result<u64> {
        let max_bytes = self.budget.get_max_reservation() / ENTRY_SHARE_DIVISOR;
        if held_bytes + added_bytes <= max_bytes {
            return Ok(max_bytes - held_bytes);
        }
        Err(ErrorCode::ResponseTooLarge.with_message(format_args!(
            "the lookup's index entries exceed {}, which limits.max_memory allows one lookup; \
             use from and to, or fewer keys",
            ByteSize::b(max_bytes)
        )))
    }

    pub fn record_entry_bytes(&self, byte_count: u64) {
        self.shared.entry_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Reserves for rounds of at most `round`, and if it can, for keeping `kept_bytes` of rows.
    /// Returns the part for reads and buffers.
    pub async fn reserve_round(
        &self,
        round: RoundSize,
        kept_bytes: u64,
        max_wait: Duration,
    ) -> Result<RoundMemory> {
        let reservation = self
            .reserve_round_bytes(round, kept_bytes, max_wait)
            .await?;
        let shared = self.shared.clone();
        shared
            .working_bytes
            .fetch_add(reservation.get_byte_count(), Ordering::Relaxed);
        Ok(RoundMemory {
            reservation,
            shared,
        })
    }

    /// Lowers an estimate of rows that would refuse the lookup. Their decoder must count its bytes.
    pub fn limit_row_estimate(&self, round: &mut RoundSize) {
        if self.measure_oversized_round(*round).is_err() {
            let free_bytes = self
                .get_max_awaited_bytes()
                .saturating_sub(round.count_working_bytes());
            round.row_bytes = round.row_bytes.min(free_bytes / ROW_COPY_COUNT);
        }
    }

    async fn reserve_round_bytes(
        &self,
        round: RoundSize,
        kept_bytes: u64,
        max_wait: Duration,
    ) -> Result<Reservation> {
        let max_bytes = self.get_max_awaited_bytes();
        if round.count_total_bytes() > max_bytes {
            return box_future(|| self.reserve_oversized_round(round, max_wait)).await;
        }
        let row_bytes = round.row_bytes.max(kept_bytes);
        let total_bytes = RoundSize { row_bytes, ..round }.count_total_bytes();
        let (total_bytes, working_bytes) =
            (total_bytes.min(max_bytes), round.count_working_bytes());
        let held_bytes = self.release_dropped_rows(total_bytes - working_bytes);
        let added_row_bytes = (total_bytes - working_bytes).saturating_sub(held_bytes);
        let mut reservation = self.budget.create_empty_reservation();
        if held_bytes == 0 {
            reservation = self.reserve_bytes(total_bytes, max_wait).await?;
        } else if !reservation.try_resize(working_bytes + added_row_bytes) {
            self.check_size(held_bytes + added_row_bytes + working_bytes)?;
            return Err(build_shortage_error());
        }
        self.shared
            .rows
            .lock()
            .take_bytes(&mut reservation, added_row_bytes);
        Ok(reservation)
    }

    /// Shrinks the rows' reservation to the kept rows or `min_bytes`, and returns its size.
    fn release_dropped_rows(&self, min_bytes: u64) -> u64 {
        let mut rows = self.shared.rows.lock();
        let needed_bytes = ROW_COPY_COUNT * self.shared.kept_bytes.load(Ordering::Relaxed);
        let byte_count = rows.get_byte_count().min(needed_bytes.max(min_bytes));
        // Only growth can fail.
        let _ = rows.try_resize(byte_count);
        byte_count
    }

    /// Returns what `round` needs if it runs alone. Refuses if that exceeds the budget.
    pub fn measure_oversized_round(&self, round: RoundSize) -> Result<u64> {
        // The parts of a read are freed before its pages are decompressed.
        let byte_count = round.count_total_bytes() - round.read_bytes.min(round.buffer_bytes);
        let entry_bytes = self.shared.entry_bytes.load(Ordering::Relaxed);
        let max_bytes = self
            .budget
            .get_max_indivisible_reservation()
            .saturating_sub(entry_bytes);
        if byte_count > max_bytes {
            let advice = "that is for one row group, so select fewer columns or raise the limit";
            return Err(build_size_error(byte_count, max_bytes, advice));
        }
        Ok(byte_count)
    }

    /// Reserves for one entry that exceeds the largest ordinary reservation, so that it runs alone.
    async fn reserve_oversized_round(
        &self,
        round: RoundSize,
        max_wait: Duration,
    ) -> Result<Reservation> {
        let byte_count = self.measure_oversized_round(round)?;
        let held_bytes = self.shared.rows.lock().get_byte_count();
        let first_bytes = self.get_max_awaited_bytes().saturating_sub(held_bytes);
        let mut reservation = self.reserve_bytes(first_bytes, max_wait).await?;
        if !reservation.try_resize_into_headroom(byte_count.max(first_bytes)) {
            return Err(build_shortage_error());
        }
        self.shared
            .rows
            .lock()
            .take_bytes(&mut reservation, ROW_COPY_COUNT * round.row_bytes);
        Ok(reservation)
    }

    /// Grows the reservation if `row_bytes` of decoded rows exceed the estimate.
    pub fn cover_rows(&self, row_bytes: usize) -> Result<()> {
        self.shared
            .kept_bytes
            .store(row_bytes as u64, Ordering::Relaxed);
        self.cover_bytes(ROW_COPY_COUNT * row_bytes as u64)
    }

    fn cover_bytes(&self, byte_count: u64) -> Result<()> {
        let mut rows = self.shared.rows.lock();
        if byte_count <= rows.get_byte_count() {
            return Ok(());
        }
        self.check_size(byte_count)?;
        rows.try_resize(byte_count)
            .then_some(())
            .ok_or_else(build_shortage_error)
    }

    /// Exchanges the reservation of the rows for one that lasts until `body` is dropped.
    pub fn reserve_response(&self, body: Bytes) -> Result<Bytes> {
        // The allocation of an encoded body has spare capacity.
        let byte_count = body.len() as u64 * 3 / 2;
        self.check_size(byte_count)?;
        let mut reservation = self.budget.create_empty_reservation();
        reservation.take_bytes(&mut self.shared.rows.lock(), u64::MAX);
        if !reservation.try_resize(byte_count) {
            return Err(build_shortage_error());
        }
        Ok(Bytes::from_owner(ReservedBytes {
            bytes: body,
            _reservation: reservation,
        }))
    }

    /// Returns the size of the largest reservation beside the lookup's entries.
    fn get_max_bytes(&self) -> u64 {
        let entry_bytes = self.shared.entry_bytes.load(Ordering::Relaxed);
        self.budget
            .get_max_reservation()
            .saturating_sub(entry_bytes)
    }

    /// Leaves room for the entries of other lookups, which they hold while they wait for this one.
    fn get_max_awaited_bytes(&self) -> u64 {
        self.get_max_bytes()
            .saturating_sub(self.budget.get_max_reservation() / 32)
    }

    fn check_size(&self, byte_count: u64) -> Result<()> {
        let working_bytes = self.shared.working_bytes.load(Ordering::Relaxed);
        match self.get_max_bytes().saturating_sub(working_bytes) {
            max_bytes if byte_count <= max_bytes => Ok(()),
            max_bytes => Err(build_size_error(
                byte_count,
                max_bytes,
                "use limit, from, to or columns",
            )),
        }
    }
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn build_shortage_error() -> LookupError {
    ErrorCode::Overloaded
        .with_message("other requests hold limits.max_memory; retry later or on another node")
}

fn build_size_error(byte_count: u64, max_bytes: u64, advice: &str) -> LookupError {
    ErrorCode::ResponseTooLarge.with_message(format_args!(
        "the lookup needs about {}, and limits.max_memory allows one lookup {}; {advice}",
        ByteSize::b(byte_count),
        ByteSize::b(max_bytes)
    ))
}

#[cfg(test)]
mod tests {
    use lakeseek_runtime::MemoryShares;

    use super::*;

    #[tokio::test]
    async fn one_large_page_runs_alone_and_may_use_the_headroom() {
        let budget = MemoryBudget::new(MemoryShares {
            limit_bytes: 6_400,
            total_bytes: 6_400,
            max_lookup_bytes: 6_400,
            max_indexing_bytes: 0,
        });
        let reserve = async |buffer_bytes| {
            let round = RoundSize {
                read_bytes: 2_000,
                buffer_bytes,
                row_bytes: 0,
            };
            let memory = LookupMemory::new(&budget);
            memory.reserve_round(round, 0, Duration::ZERO).await
        };
        let _entries_of_waiting_lookups = budget.reserve(100).await;
        let first = reserve(4_000).await.unwrap();
        assert_eq!(first.reservation.get_byte_count(), 6_000);
        assert_eq!(
            reserve(4_000).await.err().unwrap().code,
            ErrorCode::Overloaded
        );
        drop(first);
        let error = reserve(4_300).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::ResponseTooLarge);
        assert!(error.message.contains("one row group"), "{error}");
    }
}

//! Bounds the stored and decompressed pages that concurrent scans hold.
//!
//! Row groups share one allowance. One at a time may exceed it, up to a limit. That one waits only
//! for a nested scan, which has its own lock, so scans cannot deadlock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{Mutex, MutexGuard};

use crate::error::{DecodeError, Result};

/// Every scan's own read buffers are larger.
pub(super) const MAX_UNCOUNTED_BYTES: u64 = 4 << 20;

static SHARED_BYTES: AtomicU64 = AtomicU64::new(0);
static EXCESS_LOCK: Mutex<()> = Mutex::const_new(());
static NESTED_EXCESS_LOCK: Mutex<()> = Mutex::const_new(());

/// The page memory of a process's scans.
#[derive(Clone, Copy, Debug)]
pub struct PageBudget {
    pub shared_bytes: u64,
    /// For the selected columns.
    pub max_row_group_bytes: u64,
    /// Pages of more bytes leave too little for the program, the read buffers and a decoded batch.
    pub max_process_bytes: u64,
    pub excess_policy: ExcessPolicy,
}

/// What a row group does if `shared_bytes` has no room for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExcessPolicy {
    /// The scan must be polled until it ends or is dropped, because others may be waiting for it.
    Wait,
    /// Like `Wait`, for a scan whose caller holds a row group of another.
    WaitNested,
    /// Only `max_row_group_bytes` and `max_process_bytes` apply.
    Proceed,
}

/// The page memory of one row group.
pub(super) struct PageReservation {
    budget: Option<PageBudget>,
    /// The pages that are kept for decoding, and the buffers into which they will be decompressed.
    pub retained_bytes: u64,
    shared_bytes: u64,
    excess_guard: Option<MutexGuard<'static, ()>>,
}

impl PageReservation {
    pub fn new(budget: Option<PageBudget>) -> Self {
        Self {
            budget,
            retained_bytes: 0,
            shared_bytes: 0,
            excess_guard: None,
        }
    }

    /// Fails if `retained_bytes` exceeds the limit of a row group.
    pub fn check_row_group_size(&self) -> Result<()> {
        self.check_size(0, |budget| budget.max_row_group_bytes)
    }

    /// Fails if `retained_bytes` and `temporary_bytes` exceed the limit of the process.
    pub fn check_process_size(&self, temporary_bytes: u64) -> Result<()> {
        self.check_size(temporary_bytes, |budget| budget.max_process_bytes)
    }

    fn check_size(&self, temporary_bytes: u64, get_limit: fn(PageBudget) -> u64) -> Result<()> {
        let byte_count = self.retained_bytes + temporary_bytes;
        match self.budget.map(get_limit) {
            Some(max_bytes) if byte_count > max_bytes => Err(DecodeError::PagesTooLarge {
                byte_count,
                max_bytes,
            }),
            _ => Ok(()),
        }
    }

    /// Waits until `retained_bytes` and `temporary_bytes` may be allocated.
    pub async fn reserve_bytes(&mut self, temporary_bytes: u64) -> Result<()> {
        let byte_count = self.retained_bytes + temporary_bytes;
        let is_counted = byte_count > self.shared_bytes.max(MAX_UNCOUNTED_BYTES);
        let Some(budget) = self.budget.filter(|_| is_counted) else {
            return Ok(());
        };
        if self.excess_guard.is_none() {
            let add_bytes = |usage: u64| {
                Some(usage + byte_count - self.shared_bytes)
                    .filter(|sum| *sum <= budget.shared_bytes)
            };
            if SHARED_BYTES
                .fetch_update(Relaxed, Relaxed, add_bytes)
                .is_ok()
            {
                self.shared_bytes = byte_count;
                return Ok(());
            }
            self.excess_guard = match budget.excess_policy {
                ExcessPolicy::Wait => Some(EXCESS_LOCK.lock().await),
                ExcessPolicy::WaitNested => Some(NESTED_EXCESS_LOCK.lock().await),
                ExcessPolicy::Proceed => None,
            };
        }
        Ok(())
    }
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        SHARED_BYTES.fetch_sub(self.shared_bytes, Relaxed);
    }
}

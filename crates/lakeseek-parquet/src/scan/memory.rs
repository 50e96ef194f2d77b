//! Bounds the stored and decompressed pages that concurrent scans hold.
//!
//! Row groups share one allowance. One at a time may exceed it, up to a limit. That one never waits
//! for another, so scans cannot deadlock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{Mutex, MutexGuard};

use crate::error::{DecodeError, Result};

/// Every scan's own read buffers are larger.
const MAX_UNCOUNTED_BYTES: u64 = 4 << 20;

static SHARED_BYTES: AtomicU64 = AtomicU64::new(0);
static EXCESS_LOCK: Mutex<()> = Mutex::const_new(());

/// The page memory of a process's scans.
#[derive(Clone, Copy, Debug)]
pub struct PageBudget {
    pub shared_bytes: u64,
    pub max_row_group_bytes: u64,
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

    /// Fails if `retained_bytes` and `temporary_bytes` exceed the limit of a row group.
    pub fn check_size(&self, temporary_bytes: u64) -> Result<()> {
        let byte_count = self.retained_bytes + temporary_bytes;
        match self.budget.map(|budget| budget.max_row_group_bytes) {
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
            match SHARED_BYTES.fetch_update(Relaxed, Relaxed, add_bytes) {
                Ok(_) => self.shared_bytes = byte_count,
                Err(_) => self.excess_guard = Some(EXCESS_LOCK.lock().await),
            }
        }
        Ok(())
    }
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        SHARED_BYTES.fetch_sub(self.shared_bytes, Relaxed);
    }
}

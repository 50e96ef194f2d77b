//! Lets the caller bound the memory of decoded byte arrays and lists.
//!
//! Dictionaries, shared prefixes and run lengths expand without a limit that stored sizes show.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::error::{DecodeError, Result};

/// A smaller allocation needs no permission.
const MAX_UNCOUNTED_BYTES: usize = 32 << 10;

/// Decides whether decoding may allocate more memory.
pub trait GrowthBudget: Send + Sync {
    fn try_add_bytes(&self, byte_count: usize) -> bool;
}

thread_local! {
    static BUDGET: RefCell<Option<Arc<dyn GrowthBudget>>> = const { RefCell::new(None) };
}

/// Runs `decode`, which fails with [`DecodeError::OverBudget`] if `budget` refuses an allocation.
pub fn decode_with_budget<T>(budget: Arc<dyn GrowthBudget>, decode: impl FnOnce() -> T) -> T {
    struct ResetGuard;
    impl Drop for ResetGuard {
        fn drop(&mut self) {
            BUDGET.set(None);
        }
    }
    BUDGET.set(Some(budget));
    let _guard = ResetGuard;
    decode()
}

/// Runs `decode` with a budget of `max_bytes`. Also returns how many bytes it has taken.
pub(crate) fn decode_within_limit<T>(
    max_bytes: usize,
    decode: impl FnOnce() -> Result<T>,
) -> Result<(T, usize)> {
    let budget = Arc::new(FixedBudget {
        max_bytes,
        used_bytes: AtomicUsize::new(0),
    });
    let output = decode_with_budget(budget.clone(), decode)?;
    Ok((output, budget.used_bytes.load(Ordering::Relaxed)))
}

struct FixedBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

impl GrowthBudget for FixedBudget {
    fn try_add_bytes(&self, byte_count: usize) -> bool {
        self.used_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= self.max_bytes
    }
}

/// Takes `byte_count` from the thread's budget, if it has one.
pub(crate) fn charge_bytes(byte_count: usize) -> Result<()> {
    BUDGET.with_borrow(|budget| match budget {
        Some(budget) if byte_count > 0 && !budget.try_add_bytes(byte_count) => {
            Err(DecodeError::OverBudget)
        }
        _ => Ok(()),
    })
}

/// As [`Vec::reserve`], within the thread's budget.
#[inline(always)]
pub(crate) fn reserve_bytes(buffer: &mut Vec<u8>, added_bytes: usize) -> Result<()> {
    match added_bytes <= buffer.capacity() - buffer.len() {
        true => Ok(()),
        false => grow_buffer(buffer, added_bytes),
    }
}

#[inline(never)]
fn grow_buffer(buffer: &mut Vec<u8>, added_bytes: usize) -> Result<()> {
    let capacity = (buffer.len() + added_bytes).max(2 * buffer.capacity());
    if capacity > MAX_UNCOUNTED_BYTES {
        charge_bytes(capacity - buffer.capacity())?;
    }
    buffer.reserve_exact(capacity - buffer.len());
    Ok(())
}

//! Lets the caller bound the memory of decoded byte arrays.
//!
//! Dictionaries and shared prefixes expand without a limit that the stored sizes would show.

use std::cell::RefCell;
use std::sync::Arc;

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
    let is_refused =
        |budget: &Arc<dyn GrowthBudget>| !budget.try_add_bytes(capacity - buffer.capacity());
    if capacity > MAX_UNCOUNTED_BYTES
        && BUDGET.with_borrow(|it| it.as_ref().is_some_and(is_refused))
    {
        return Err(DecodeError::OverBudget);
    }
    buffer.reserve_exact(capacity - buffer.len());
    Ok(())
}

//! Bounds on one lookup.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ErrorCode, Result};

/// The bytes that one permit of `max_read_memory` represents.
const PERMIT_BYTES: u64 = 4 << 10;

/// The keys of the `[limits]` section that bound lookups. Clones see each other's updates.
#[derive(Clone, Debug)]
pub struct QueryLimits {
    pub max_key_size: SharedSize,
    max_batch_keys: Arc<AtomicUsize>,
    pub max_response_size: SharedSize,
    pub max_read_memory: SharedSize,
    /// With its size. A new limit replaces it, and reads in progress keep the previous one.
    read_permits: Arc<Mutex<(Arc<Semaphore>, u32)>>,
}

#[derive(Clone, Debug, Default)]
pub struct SharedSize(Arc<AtomicU64>);

impl SharedSize {
    pub fn as_u64(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl fmt::Display for SharedSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        ByteSize(self.as_u64()).fmt(formatter)
    }
}

/// The values of [`QueryLimits`].
#[derive(Clone, Copy)]
pub struct RequestLimits {
    pub max_key_size: ByteSize,
    pub max_batch_keys: usize,
    pub max_response_size: ByteSize,
    pub max_read_memory: ByteSize,
}

impl QueryLimits {
    pub fn new(request_limits: RequestLimits) -> Self {
        let limits = Self {
            max_key_size: SharedSize::default(),
            max_batch_keys: Arc::default(),
            max_response_size: SharedSize::default(),
            max_read_memory: SharedSize::default(),
            read_permits: Arc::new(Mutex::new((Arc::new(Semaphore::new(0)), 0))),
        };
        limits.set_request_limits(request_limits);
        limits
    }

    pub fn set_request_limits(&self, limits: RequestLimits) {
        self.max_key_size
            .0
            .store(limits.max_key_size.as_u64(), Relaxed);
        self.max_batch_keys.store(limits.max_batch_keys, Relaxed);
        self.max_response_size
            .0
            .store(limits.max_response_size.as_u64(), Relaxed);
        let byte_count = limits.max_read_memory.as_u64();
        if self.max_read_memory.0.swap(byte_count, Relaxed) != byte_count {
            let count = count_permits(byte_count);
            *self.read_permits.lock() = (Arc::new(Semaphore::new(count as usize)), count);
        }
    }

    /// Waits for `byte_count` of `max_read_memory`, or for all of it if that is less.
    pub(crate) async fn reserve_read_memory(&self, byte_count: u64) -> OwnedSemaphorePermit {
        let (permits, max_count) = self.read_permits.lock().clone();
        let permit = permits.acquire_many_owned(count_permits(byte_count).min(max_count));
        permit.await.expect("the semaphore is never closed")
    }

    pub fn get_max_batch_keys(&self) -> usize {
        self.max_batch_keys.load(Relaxed)
    }

    pub fn check_response_size(&self, byte_count: usize) -> Result<()> {
        check_response_size(byte_count, self.max_response_size.as_u64() as usize)
    }
}

/// `max_bytes` is a value that `max_response_size` had during the lookup.
pub fn check_response_size(byte_count: usize, max_bytes: usize) -> Result<()> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    let limit = ByteSize(max_bytes as u64);
    Err(ErrorCode::ResponseTooLarge.with_message(format_args!(
        "the answer exceeds limits.max_response_size ({limit}); use limit, from, to or columns"
    )))
}

fn count_permits(byte_count: u64) -> u32 {
    byte_count.div_ceil(PERMIT_BYTES).min(u32::MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_changed_read_limit_replaces_the_permits() {
        let build_limits = |mebibytes| RequestLimits {
            max_key_size: ByteSize::kib(1),
            max_batch_keys: 1,
            max_response_size: ByteSize::kib(1),
            max_read_memory: ByteSize::mib(mebibytes),
        };
        let limits = QueryLimits::new(build_limits(1));
        let try_reserve = || limits.reserve_read_memory(2 << 20).now_or_never();
        let _first = try_reserve().unwrap();
        limits.set_request_limits(build_limits(1));
        assert!(try_reserve().is_none());
        limits.set_request_limits(build_limits(4));
        let permits = [try_reserve(), try_reserve(), try_reserve()];
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false]);
    }
}

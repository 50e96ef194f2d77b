//! The clocks and randomness of a node. `clippy.toml` rejects direct access, so that a simulation
//! can replace them with [`install_source`].
//!
//! | Need | Source |
//! |---|---|
//! | Timers and latencies | `tokio::time`, whose clock a simulation pauses |
//! | A decision that affects an answer | [`BootTime`] |
//! | Timestamps | [`get_wall_time`] |
//! | Memory | [`MemoryBudget`] |
//! | Spare CPU time | [`CpuTimes`] |
//! | Randomness | [`random`], [`random_range`], [`Random`] |

#![expect(clippy::disallowed_methods, reason = "this crate wraps them")]

mod allocator;
mod boot_time;
mod boxed_future;
mod cpu;
#[cfg(target_os = "linux")]
mod mapped_file;
mod memory;
mod prefetch;
mod retry;
mod self_wake;
mod supervision;
mod tcp_statistics;
mod time_slice;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, Utc};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, RngCore};

pub use allocator::{CachingAllocator, enable_thread_cache};
pub use boot_time::BootTime;
pub use boxed_future::{BoxedFuture, box_future};
pub use cpu::{CpuLoad, CpuTimes};
#[cfg(target_os = "linux")]
pub use mapped_file::MappedFile;
pub use memory::{Consumer, MemoryBudget, MemoryShares, Reservation};
pub use prefetch::{poll_with_prefetch, prefetch_value};
pub use retry::RetryPolicy;
pub use self_wake::absorb_self_wakes;
pub use supervision::exit_on_panic;
pub use tcp_statistics::{read_retransmission_count, read_round_trip_time};
pub use time_slice::set_time_slice;

/// Clocks and randomness. The provided methods read the calling thread's source, so a source that
/// is installed must override all of them.
pub trait Source: Send + Sync {
    fn now(&self) -> BootTime {
        BootTime::now()
    }

    /// Returns the wall clock, which may jump.
    fn get_unix_time(&self) -> Duration {
        let since_epoch = get_wall_time() - DateTime::UNIX_EPOCH;
        since_epoch.to_std().unwrap_or_default()
    }

    fn generate_random(&self) -> u64 {
        random()
    }
}

thread_local! {
    static SOURCE: RefCell<Option<Arc<dyn Source>>> = const { RefCell::new(None) };
}

/// Replaces the operating system's clocks and randomness on the calling thread.
pub fn install_source(source: Arc<dyn Source>) {
    SOURCE.set(Some(source));
}

#[inline]
fn read_source<T>(
    read_installed: impl FnOnce(&(dyn Source + 'static)) -> T,
    read_system: impl FnOnce() -> T,
) -> T {
    SOURCE
        .with_borrow(|source| source.as_deref().map(read_installed))
        .unwrap_or_else(read_system)
}

/// Returns the wall clock, which may jump.
pub fn get_wall_time() -> DateTime<Utc> {
    let read_installed = |source: &dyn Source| SystemTime::UNIX_EPOCH + source.get_unix_time();
    read_source(|source| read_installed(source), SystemTime::now).into()
}

/// Replaces `rand::rng()`. Without an installed source, it is cryptographically secure.
pub struct Random;

impl RngCore for Random {
    fn next_u32(&mut self) -> u32 {
        self.next_u64() as u32
    }

    fn next_u64(&mut self) -> u64 {
        read_source(Source::generate_random, rand::random)
    }

    fn fill_bytes(&mut self, destination: &mut [u8]) {
        rand::rand_core::impls::fill_bytes_via_next(self, destination);
    }
}

/// Replaces `rand::random`.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    Random.random()
}

/// Replaces `rand::random_range`.
pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    Random.random_range(range)
}

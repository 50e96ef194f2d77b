//! The two runtimes of a node.

use std::cell::Cell;
use std::io;
use std::num::NonZero;
use std::time::Duration;

use lakeseek_runtime::{enable_thread_cache, set_time_slice};
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};

/// The kernel's default is about 3 ms, which blocking background threads keep.
const SERVING_TIME_SLICE: Duration = Duration::from_micros(200);
const BACKGROUND_WORKER_TIME_SLICE: Duration = Duration::from_millis(1);
/// Each thread's allocator heap keeps memory that no budget counts.
const LIMIT_BYTES_PER_WORKER: u64 = 384 << 20;

/// Returns the number of workers of each runtime, for a `limits.max_memory` of `limit_bytes`.
pub fn choose_worker_count(limit_bytes: u64) -> io::Result<NonZero<usize>> {
    // A container without a CPU limit sees all of its host's cores, and sets this variable instead.
    let configured_count = std::env::var("TOKIO_WORKER_THREADS").ok();
    let max_count = (limit_bytes / LIMIT_BYTES_PER_WORKER).max(2) as usize;
    let default_count = std::thread::available_parallelism()?.get().min(max_count);
    let worker_count = configured_count.and_then(|text| text.parse().ok());
    Ok(worker_count
        .or(NonZero::new(default_count))
        .unwrap_or(NonZero::<usize>::MIN))
}

/// Builds the runtime for lookups, probes, leases and heartbeats. Call it on the thread that runs it.
pub fn build_serving_runtime(worker_count: NonZero<usize>) -> io::Result<Runtime> {
    let mut builder = match std::thread::available_parallelism()?
        .min(worker_count)
        .get()
    {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    set_time_slice(SERVING_TIME_SLICE);
    // Only workers park, and they never exit, provided that nothing calls `block_in_place`.
    builder
        .thread_name("serving")
        .worker_threads(worker_count.get())
        .on_thread_park(enable_thread_cache)
        .enable_all()
        .build()
}

/// Builds the runtime for indexing, merging and large lookups, whose threads yield to serving threads.
pub fn build_background_runtime(worker_count: NonZero<usize>) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .thread_name("background")
        .worker_threads(worker_count.get())
        // Each thread's allocator heap keeps several MiB, so there are only a few more than merges need.
        .max_blocking_threads(12 + 2 * worker_count.get())
        .on_thread_start(lower_thread_priority)
        .on_thread_park(shorten_worker_time_slice)
        .enable_all()
        .build()
}

/// Only Linux has a nice value per thread.
fn lower_thread_priority() {
    /// Leaves a background thread about a tenth of a saturated core, so indexing never starves.
    const NICE_INCREMENT: i32 = 10;
    if cfg!(target_os = "linux") {
        // A thread inherits its creator's value, so the increment applies to the main thread's.
        let _ = getpriority_process(Some(getpid()))
            .and_then(|main_nice| setpriority_process(None, main_nice + NICE_INCREMENT));
    }
    set_time_slice(Duration::ZERO);
}

/// Lets the reads and hedges of long lookups preempt their decoding, which runs on blocking threads.
fn shorten_worker_time_slice() {
    thread_local!(static IS_SHORTENED: Cell<bool> = const { Cell::new(false) });
    if !IS_SHORTENED.replace(true) {
        set_time_slice(BACKGROUND_WORKER_TIME_SLICE);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn blocking_threads_follow_the_worker_count() {
        let runtime = build_background_runtime(NonZero::<usize>::MIN).unwrap();
        let get_thread_id = || {
            thread::sleep(Duration::from_millis(20));
            thread::current().id()
        };
        let tasks = (0..100).map(|_| runtime.spawn_blocking(get_thread_id));
        let thread_ids = runtime.block_on(futures::future::try_join_all(tasks));
        assert!(HashSet::<_>::from_iter(thread_ids.unwrap()).len() <= 14);
    }
}

//! The global allocator, and when it returns free memory to the kernel.
//!
//! Set a delay before starting a thread. `MIMALLOC_PURGE_DELAY` overrides it.

use std::ffi::c_long;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use bytesize::ByteSize;
use lakeseek_layout::optimize::MIN_MEMORY_LIMIT_BYTES;
use lakeseek_runtime::CachingAllocator;
use mimalloc::MiMalloc;

#[global_allocator]
// SAFETY: this is the global allocator.
static ALLOCATOR: CachingAllocator<MiMalloc> = unsafe { CachingAllocator::new(MiMalloc) };

static NODE_LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// By default the allocator returns free memory to the kernel every second. The next burst of requests
/// then stalls on the page faults that take it back, up to 10 ms per huge page in a virtual machine,
/// and the backlog needs yet more memory.
pub fn delay_memory_release() {
    set_purge_delay(60_000);
}

pub fn set_node_limit(limit_bytes: u64) {
    /// Huge pages save a few percent of CPU time, but they are resident as a whole. That doubles
    /// the memory of a node with hundreds of indexes.
    const MIN_LIMIT_FOR_HUGE_PAGES: u64 = 2 << 30;
    if limit_bytes < MIN_LIMIT_FOR_HUGE_PAGES {
        disable_huge_pages();
    }
    NODE_LIMIT_BYTES.store(limit_bytes, Ordering::Relaxed);
}

/// Keeps free memory, for the reason given at [`delay_memory_release`], and starts a thread that releases
/// it while the process holds over half of the node's limit, or is idle. A node with a small
/// `initial_limit_bytes` keeps none.
pub fn retain_memory_while_busy(initial_limit_bytes: u64) -> io::Result<()> {
    /// Kept memory becomes the threads' 4 MiB pages, of which no release frees the unused part. That
    /// adds about 150 MiB during a merge.
    const MIN_LIMIT_FOR_RETENTION: u64 = 1 << 30;
    /// A negative delay would disable explicit releases too.
    const MAX_PURGE_DELAY_MS: c_long = i32::MAX as c_long;
    /// Short enough that little is allocated meanwhile.
    const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
    const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
    /// A release costs page faults, so the next one waits for growth by this part of the limit.
    const MIN_GROWTH_DIVISOR: u64 = 32;
    if initial_limit_bytes < MIN_LIMIT_FOR_RETENTION {
        set_purge_delay(0);
        return Ok(());
    }
    set_purge_delay(MAX_PURGE_DELAY_MS);
    // This cancels the release that was scheduled with the default delay.
    release_free_memory();
    let release_memory = move || {
        let (mut retained_bytes, mut activity) = (0, ActivityPeriod::default());
        while let Some(byte_count) = read_anonymous_bytes() {
            let limit_bytes = NODE_LIMIT_BYTES.load(Ordering::Relaxed);
            retained_bytes = byte_count.min(retained_bytes);
            let threshold_bytes = (retained_bytes + limit_bytes / MIN_GROWTH_DIVISOR)
                .clamp(limit_bytes / 2, limit_bytes / 2 + limit_bytes / 4);
            if byte_count > threshold_bytes || activity.take_idle_period() {
                release_free_memory();
                retained_bytes = read_anonymous_bytes().unwrap_or(0);
            }
            let growth_time = compute_min_growth_time(threshold_bytes.saturating_sub(byte_count));
            let interval = growth_time.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
            activity.duration += interval;
            thread::sleep(interval);
        }
    };
    thread::Builder::new()
        .name("memory".into())
        .spawn(release_memory)
        .map(drop)
}

/// Starts a thread that ends the process just before it exceeds `--memory`, with `advice` in the error.
///
/// Work is sized to fit, but by estimates, and decoding a page cannot be interrupted. Every command
/// may be killed at any instant, so exiting is safe.
pub fn enforce_command_limit(limit_bytes: u64, advice: &'static str) -> io::Result<()> {
    const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(1);
    /// For the growth since the last check.
    const MARGIN_BYTES: u64 = 12 << 20;
    let limit_bytes = limit_bytes.max(MIN_MEMORY_LIMIT_BYTES);
    let watch_memory = move || {
        while let Some(byte_count) = read_resident_bytes() {
            let Some(free_bytes) = (limit_bytes - MARGIN_BYTES).checked_sub(byte_count) else {
                let limit = ByteSize(limit_bytes);
                eprintln!("error: the command needs more than --memory ({limit}); {advice}");
                std::process::exit(1);
            };
            thread::sleep(compute_min_growth_time(free_bytes).max(MIN_CHECK_INTERVAL));
        }
    };
    let builder = thread::Builder::new().name("memory".into());
    builder.spawn(watch_memory).map(drop)
}

/// Returns a time in which the resident size cannot grow by `byte_count`.
fn compute_min_growth_time(byte_count: u64) -> Duration {
    /// Above the speed at which a core touches new pages.
    const MAX_GROWTH_BYTES_PER_MS: u64 = 4 << 20;
    static CORE_COUNT: LazyLock<u64> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, |count| count.get() as u64));
    Duration::from_millis(byte_count / (*CORE_COUNT * MAX_GROWTH_BYTES_PER_MS))
}

fn release_free_memory() {
    // SAFETY: any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// A period in which the process's CPU time is measured.
#[derive(Default)]
struct ActivityPeriod {
    duration: Duration,
    start_ticks: u64,
}

impl ActivityPeriod {
    const DURATION: Duration = Duration::from_secs(60);
    /// At 100 ticks a second, 5% of a core.
    const MAX_IDLE_TICKS: u64 = 300;

    /// Returns whether an idle period has just ended.
    fn take_idle_period(&mut self) -> bool {
        if self.duration < Self::DURATION {
            return false;
        }
        let ticks = read_cpu_ticks().unwrap_or(self.start_ticks);
        self.duration = Duration::ZERO;
        ticks - std::mem::replace(&mut self.start_ticks, ticks) <= Self::MAX_IDLE_TICKS
    }
}

/// Returns the sum of `utime` and `stime`, which are the 12th and 13th fields after the name.
fn read_cpu_ticks() -> Option<u64> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields
        .skip(11)
        .take(2)
        .map(|text| text.parse::<u64>().ok())
        .sum()
}

/// Returns the resident bytes that no file backs. Only Linux reports them this way.
fn read_anonymous_bytes() -> Option<u64> {
    read_status_bytes("RssAnon:")
}

/// Returns `None` on systems other than Linux.
pub fn read_resident_bytes() -> Option<u64> {
    read_status_bytes("VmRSS:")
}

fn read_status_bytes(label: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let (_, suffix) = status.split_once(label)?;
    Some(suffix.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Keeps the resident size near the live size, for commands with `--memory`. Otherwise each of
/// their threads retains its freed sort buffers, in huge pages.
pub fn minimize_retained_memory() {
    set_purge_delay(0);
    disable_huge_pages();
}

fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

fn set_purge_delay(delay_ms: c_long) {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: the call must not race with other allocator calls, and no other thread exists yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, delay_ms) };
}

//! The log on standard error.

use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lakeseek_types::redaction::redact_urls;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tracing_subscriber::EnvFilter;

/// `PIPE_BUF` of Linux: a pipe that is writable takes this much without blocking.
const CHUNK_BYTES: usize = 4_096;
const STALL_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

/// Redacts at the output, so that messages of libraries are covered too. The subscriber writes
/// each event with one call.
struct RedactingWriter {
    /// Whether an event is dropped if the log's reader has stalled.
    is_lossy: bool,
}

impl Write for RedactingWriter {
    /// Never fails, because the subscriber would report that with `eprintln!`, which then panics.
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = redact_urls(&String::from_utf8_lossy(event));
        let mut stderr = io::stderr().lock();
        for chunk in text.as_bytes().chunks(CHUNK_BYTES) {
            if self.is_lossy && !wait_until_writable(&stderr) || stderr.write_all(chunk).is_err() {
                break;
            }
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether a chunk can be written without blocking. Only the first call of a stall waits.
fn wait_until_writable(stderr: &impl AsFd) -> bool {
    static IS_STALLED: AtomicBool = AtomicBool::new(false);
    let timeout = match IS_STALLED.load(Relaxed) {
        true => Timespec::default(),
        false => STALL_TIMEOUT,
    };
    let mut descriptors = [PollFd::new(stderr, PollFlags::OUT)];
    let is_writable = retry_on_intr(|| poll(&mut descriptors, Some(&timeout))) != Ok(0);
    IS_STALLED.store(!is_writable, Relaxed);
    is_writable
}

/// With `is_lossy`, a reader that stalls loses events, and does not stop the process.
pub fn initialize_logging(format: LogFormat, is_lossy: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,lakeseek=info".into());
    // It logs each error that it also returns, and can quote the log of a table, which has keys.
    let filter = filter.add_directive("delta_kernel=off".parse().expect("the directive is valid"));
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || RedactingWriter { is_lossy })
        .with_ansi(io::stderr().is_terminal());
    match format {
        LogFormat::Text => subscriber.with_target(false).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

//! Clocks, randomness and task spawning, behind one trait so that a simulation can replace them.
//!
//! Tokio timers only schedule work. Every decision that affects an answer compares [`BootTime`]s.

use std::ops::Add;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

/// A reading of a monotonic clock that keeps counting while the machine is suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTime(Duration);

#[cfg(target_os = "linux")]
const CLOCK_ID: libc::clockid_t = libc::CLOCK_BOOTTIME;
// On macOS, CLOCK_MONOTONIC includes the time spent suspended.
#[cfg(not(target_os = "linux"))]
const CLOCK_ID: libc::clockid_t = libc::CLOCK_MONOTONIC;

impl BootTime {
    pub fn now() -> Self {
        let mut time = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: `time` is a valid, writable timespec.
        let status = unsafe { libc::clock_gettime(CLOCK_ID, &mut time) };
        assert_eq!(status, 0, "clock_gettime rejected clock {CLOCK_ID}");
        Self(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    /// Returns zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }

    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

/// The nondeterministic services of one node.
pub trait Runtime: Send + Sync {
    fn now(&self) -> BootTime;
    /// Returns the wall clock, which may jump.
    fn get_unix_time(&self) -> Duration;
    fn generate_random(&self) -> u64;
    fn spawn(&self, task: BoxFuture<'static, ()>);
}

pub(crate) struct SystemRuntime(pub tokio::runtime::Handle);

impl Runtime for SystemRuntime {
    fn now(&self) -> BootTime {
        BootTime::now()
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
}

/// Spawns tasks that all end when `shutdown` is cancelled.
#[derive(Clone)]
pub(crate) struct TaskGroup {
    pub runtime: Arc<dyn Runtime>,
    pub shutdown: CancellationToken,
}

impl TaskGroup {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self {
            runtime,
            shutdown: CancellationToken::new(),
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.shutdown.clone();
        self.runtime.spawn(Box::pin(async move {
            shutdown.run_until_cancelled(task).await;
        }));
    }
}

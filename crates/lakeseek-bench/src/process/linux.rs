//! CPU affinity, the parent-death signal and resource accounting on Linux.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sched::{CloneFlags, CpuSet, sched_getaffinity, sched_setaffinity, unshare};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, getpid, getppid};
use procfs::process::Process;
use procfs::{Lock, LockType};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{ResourceUsage, Signal};

const CALLING_THREAD: Pid = Pid::from_raw(0);

/// Returns the CPUs on which this thread may run.
pub fn list_available_cpus() -> Result<Vec<usize>> {
    let cpu_set = sched_getaffinity(CALLING_THREAD)?;
    Ok((0..CpuSet::count())
        .filter(|&cpu| cpu_set.is_set(cpu) == Ok(true))
        .collect())
}

/// Restricts all current and future threads of this process to `cpus`.
pub fn pin_current_process(cpus: &[usize]) -> Result<()> {
    let cpu_set = build_cpu_set(cpus)?;
    for task in Process::myself()?.tasks()?.flatten() {
        match sched_setaffinity(Pid::from_raw(task.tid), &cpu_set) {
            Ok(()) | Err(Errno::ESRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

pub(super) fn configure_child(command: &mut Command, cpus: &[usize]) -> Result<()> {
    let cpu_set = (!cpus.is_empty())
        .then(|| build_cpu_set(cpus))
        .transpose()?;
    let parent_id = getpid();
    let configure = move || {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() != parent_id {
            return Err(Errno::ESRCH.into());
        }
        if let Some(cpu_set) = &cpu_set {
            sched_setaffinity(CALLING_THREAD, cpu_set)?;
        }
        Ok(())
    };
    // SAFETY: `configure` only makes system calls. It neither allocates nor takes a lock.
    unsafe { command.pre_exec(configure) };
    Ok(())
}

pub(super) fn unshare_network() -> Result<()> {
    Ok(unshare(CloneFlags::CLONE_NEWNET)?)
}

pub(super) fn read_usage(process_id: u32) -> Result<ResourceUsage> {
    let process = Process::new(process_id.try_into()?)?;
    let stat = process.stat()?;
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    let status = process.status()?;
    Ok(ResourceUsage {
        cpu_time: Duration::from_secs_f64(cpu_seconds),
        rss_bytes: status.vmrss.unwrap_or(0) * 1024,
        peak_rss_bytes: status.vmhwm.unwrap_or(0) * 1024,
    })
}

/// Waits until the child `process_id` has stopped, and returns whether it has a POSIX lock.
pub(super) fn stops_with_file_lock(process_id: u32) -> Result<bool> {
    let process_id = process_id.try_into()?;
    let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
    waitid(Id::Pid(Pid::from_raw(process_id)), flags)?;
    let is_held = |lock: &Lock| lock.lock_type == LockType::Posix && lock.pid == Some(process_id);
    Ok(procfs::locks()?.iter().any(is_held))
}

fn build_cpu_set(cpus: &[usize]) -> Result<CpuSet> {
    let mut cpu_set = CpuSet::new();
    cpus.iter().try_for_each(|&cpu| cpu_set.set(cpu))?;
    Ok(cpu_set)
}

/// Sets the niceness of the calling thread only.
pub fn lower_thread_priority(niceness: i32) {
    // SAFETY: `setpriority` takes no pointer. A failure leaves the priority unchanged.
    unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, niceness) };
}

/// Removes the files below `directory` from the page cache. A process may be deleting some of them.
pub fn evict_files(directory: &Path) -> Result<()> {
    Ok(evict_path(directory)?)
}

fn evict_path(path: &Path) -> io::Result<()> {
    let evict = || {
        if path.is_dir() {
            return fs_err::read_dir(path)?.try_for_each(|entry| evict_path(&entry?.path()));
        }
        let file = fs_err::File::open(path)?;
        file.sync_data()?;
        Ok(posix_fadvise(
            file.file(),
            0,
            0,
            PosixFadviseAdvice::POSIX_FADV_DONTNEED,
        )?)
    };
    match evict() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A timer of microsecond precision, which wakes a task without a thread of its own.
pub struct PreciseTimer {
    timer: TimerFd,
    readiness: AsyncFd<OwnedFd>,
}

impl PreciseTimer {
    pub fn new() -> Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        let descriptor = timer.as_fd().try_clone_to_owned()?;
        // SAFETY: `readiness` owns `descriptor`, which nothing replaces or closes before it is dropped.
        let readiness = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { timer, readiness })
    }

    /// `delay` must not be zero, which would disarm the timer.
    pub async fn sleep(&self, delay: Duration) -> Result<()> {
        // Setting the timer resets its count of expirations, so the descriptor is never read.
        (self.timer).set(
            Expiration::OneShot(delay.into()),
            TimerSetTimeFlags::empty(),
        )?;
        self.readiness.readable().await?.clear_ready();
        Ok(())
    }
}

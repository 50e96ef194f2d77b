//! Child processes that cannot outlive their parent.
//!
//! A [`ChildProcess`] is killed when it is dropped. On Linux the kernel also kills it when the
//! *thread* that spawned it ends, which covers a parent that is itself killed. So spawn children
//! from the main thread, never from a thread pool.

mod cgroup;
mod network;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod platform;

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
pub use cgroup::{Cgroup, ResourceLimits};
pub use network::{enter_private_network, is_network_private, set_packet_rules};
pub use nix::sys::signal::Signal;
pub use platform::{
    PreciseTimer, evict_files, list_available_cpus, lower_thread_priority, pin_current_process,
};

const LOG_TAIL_LINE_COUNT: usize = 15;

/// The resources that a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

/// A running child process whose output is appended to a log file.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Starts `command` on `cpus`, or on the parent's CPUs if `cpus` is empty.
    pub fn spawn(mut command: Command, cpus: &[usize], log_path: &Path) -> Result<Self> {
        let log_file = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        // In its own process group, the child does not receive the terminal's Ctrl-C.
        command
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0);
        platform::configure_child(&mut command, cpus)?;
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", command.get_program().display()))?;
        Ok(Self {
            child,
            log_path: log_path.to_owned(),
        })
    }

    pub fn get_process_id(&self) -> u32 {
        self.child.id()
    }

    /// Fails, quoting the end of the log, if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        if let Some(status) = self.child.try_wait()? {
            bail!(
                "a child process ended with {status}. {}",
                self.read_log_tail()
            );
        }
        Ok(())
    }

    pub fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
        format!(
            "The last lines of {}:\n{}",
            self.log_path.display(),
            tail.join("\n")
        )
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        // The id of a process that was already reaped may belong to another process.
        self.check_running()?;
        let process_id = nix::unistd::Pid::from_raw(self.child.id().try_into()?);
        Ok(nix::sys::signal::kill(process_id, signal)?)
    }

    /// Stops the process while it has no POSIX lock, which would block the table's SQLite catalog.
    pub fn pause(&mut self) -> Result<()> {
        loop {
            self.send_signal(Signal::SIGSTOP)?;
            if !platform::stops_with_file_lock(self.child.id())? {
                return Ok(());
            }
            self.send_signal(Signal::SIGCONT)?;
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn read_usage(&mut self) -> Result<ResourceUsage> {
        self.check_running()?;
        platform::read_usage(self.child.id())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        if self.child.kill().is_ok() {
            let _ = self.child.wait();
        }
    }
}

pub fn read_own_usage() -> Result<ResourceUsage> {
    platform::read_usage(std::process::id())
}

/// Returns `count` distinct loopback addresses whose ports were free during the call. They are
/// below the ephemeral range, where a node that starts earlier could take another node's port.
/// Until this process ends, no call in any process returns them again.
pub fn find_free_addresses(count: usize) -> io::Result<Vec<SocketAddr>> {
    // The UDP port with the same number is the lock, because it leaves the TCP port free.
    static RESERVATIONS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let reserve_port = |_| {
        let address = (Ipv4Addr::LOCALHOST, rand::random_range(12_000..32_000));
        io::Result::Ok((UdpSocket::bind(address)?, TcpListener::bind(address)?))
    };
    let (reservations, listeners): (Vec<_>, Vec<_>) =
        (0..100 * count).flat_map(reserve_port).take(count).unzip();
    RESERVATIONS
        .lock()
        .expect("no holder panics")
        .extend(reservations);
    if listeners.len() < count {
        return Err(io::Error::other(format!(
            "cannot find {count} free loopback ports"
        )));
    }
    listeners.iter().map(TcpListener::local_addr).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn an_unused_address_is_not_returned_again() {
        // Without reservations, 500 random ports of 20,000 are distinct in 0.2% of the runs.
        let addresses = (0..500).flat_map(|_| find_free_addresses(1).unwrap());
        assert_eq!(
            addresses.collect::<std::collections::HashSet<_>>().len(),
            500
        );
    }

    #[test]
    fn child_is_pinned_and_killed_on_drop() {
        let directory = tempfile::tempdir().unwrap();
        let cpu = list_available_cpus().unwrap()[0];
        let mut command = Command::new("sleep");
        command.arg("600");
        let mut child =
            ChildProcess::spawn(command, &[cpu], &directory.path().join("log")).unwrap();
        child.check_running().unwrap();

        let status_path = format!("/proc/{}/status", child.get_process_id());
        let status = std::fs::read_to_string(&status_path).unwrap();
        assert!(
            status.contains(&format!("Cpus_allowed_list:\t{cpu}\n")),
            "{status}"
        );
        drop(child);
        assert!(!Path::new(&status_path).exists());
    }
}

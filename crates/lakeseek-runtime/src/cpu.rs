//! The load of the CPUs that this process may use, whoever causes it.
//!
//! The process's own CPU time omits the kernel's network processing, other processes and the time that
//! a hypervisor steals, which can be over half of a small machine. So this reads `/proc/stat` for the
//! CPUs of the affinity mask, and the cgroup's usage if a quota is the tighter limit.

#![cfg_attr(not(target_os = "linux"), allow(dead_code, unused_imports))]

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const CGROUP_MOUNT_POINT: &str = "/sys/fs/cgroup";
/// Callers share a reading for this long, because `/proc/stat` is slow on a large machine.
const READING_LIFETIME: Duration = Duration::from_millis(40);
/// The unit of `/proc/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The mean load between two readings. Shares are of `core_count`, from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CpuLoad {
    /// The CPUs of the affinity mask, or the cgroup's quota if that is less.
    pub core_count: f64,
    pub idle_share: f64,
    /// The time for which a CPU had work, and the hypervisor did not run it.
    pub stolen_share: f64,
    /// The user time of threads with a positive nice value, such as the background runtime's.
    pub low_priority_share: f64,
}

impl CpuLoad {
    pub fn get_idle_cores(&self) -> f64 {
        self.idle_share * self.core_count
    }

    /// Returns the share that lookups cannot take: neither idle nor used at a low priority.
    pub fn get_foreground_share(&self) -> f64 {
        (1.0 - self.idle_share - self.low_priority_share).max(0.0)
    }
}

/// Cumulative counters. They advance in steps of 10 ms, so compare readings 100 ms or more apart.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuTimes {
    cpu_count: u32,
    total_ticks: u64,
    idle_ticks: u64,
    stolen_ticks: u64,
    low_priority_ticks: u64,
    quota: Option<QuotaUsage>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct QuotaUsage {
    core_count: f64,
    used_seconds: f64,
}

impl CpuTimes {
    /// Returns `None` in a simulation, and where there is no `/proc/stat`.
    pub fn read_current() -> Option<Self> {
        static LAST_READING: Mutex<Option<(Instant, CpuTimes)>> = Mutex::new(None);
        let read_shared = || {
            let mut last_reading = LAST_READING.lock();
            if last_reading.is_none_or(|(time, _)| time.elapsed() >= READING_LIFETIME) {
                *last_reading = read_system_times().map(|times| (Instant::now(), times));
            }
            last_reading.map(|(_, times)| times)
        };
        crate::read_source(|_| None, read_shared)
    }

    /// Returns `None` if no time has passed since `earlier`, or the affinity mask has changed.
    pub fn compute_load_since(&self, earlier: &Self) -> Option<CpuLoad> {
        let total_ticks = self.total_ticks.saturating_sub(earlier.total_ticks);
        if total_ticks == 0 || self.cpu_count != earlier.cpu_count {
            return None;
        }
        let cpu_count = f64::from(self.cpu_count);
        let elapsed_ticks = total_ticks as f64 / cpu_count;
        let count_cores = |end: u64, start| end.saturating_sub(start) as f64 / elapsed_ticks;
        let idle_cores = count_cores(self.idle_ticks, earlier.idle_ticks);
        let machine_load = CpuLoad {
            core_count: cpu_count,
            idle_share: (idle_cores / cpu_count).min(1.0),
            stolen_share: count_cores(self.stolen_ticks, earlier.stolen_ticks) / cpu_count,
            low_priority_share: count_cores(self.low_priority_ticks, earlier.low_priority_ticks)
                / cpu_count,
        };
        let quotas = self.quota.zip(earlier.quota);
        let Some((quota, earlier_quota)) = quotas.filter(|(it, _)| it.core_count < cpu_count)
        else {
            return Some(machine_load);
        };
        let used_seconds = quota.used_seconds - earlier_quota.used_seconds;
        let unused_cores = quota.core_count - used_seconds * TICKS_PER_SECOND / elapsed_ticks;
        Some(CpuLoad {
            core_count: quota.core_count,
            idle_share: (unused_cores.min(idle_cores) / quota.core_count).clamp(0.0, 1.0),
            // A quota stops all threads alike, so lookups cannot take that time.
            low_priority_share: 0.0,
            ..machine_load
        })
    }
}

#[cfg(target_os = "linux")]
fn read_system_times() -> Option<CpuTimes> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    static CGROUPS: LazyLock<Vec<PathBuf>> = LazyLock::new(|| {
        let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        list_cgroup_directories(Path::new(CGROUP_MOUNT_POINT), &membership)
    });
    let mask = sched_getaffinity(Some(rustix::process::getpid())).ok()?;
    let is_allowed = |cpu| cpu < CpuSet::MAX_CPU && mask.is_set(cpu);
    let times = parse_statistics(&std::fs::read_to_string("/proc/stat").ok()?, is_allowed)?;
    Some(CpuTimes {
        quota: read_tightest_quota(&CGROUPS),
        ..times
    })
}

#[cfg(not(target_os = "linux"))]
fn read_system_times() -> Option<CpuTimes> {
    None
}

fn parse_statistics(text: &str, is_allowed: impl Fn(usize) -> bool) -> Option<CpuTimes> {
    let mut times = CpuTimes::default();
    for line in text.lines().map_while(|line| line.strip_prefix("cpu")) {
        let (cpu, fields) = line.split_once(' ')?;
        if !cpu.parse().is_ok_and(&is_allowed) {
            continue;
        }
        // The fields that follow are included in the first two.
        let fields = fields.split_whitespace().take(8);
        let ticks = Vec::from_iter(fields.map_while(|field| field.parse::<u64>().ok()));
        let [_, nice, _, idle, disk_wait, _, _, steal] = ticks[..] else {
            return None;
        };
        times.cpu_count += 1;
        times.total_ticks += ticks.iter().sum::<u64>();
        times.idle_ticks += idle + disk_wait;
        times.stolen_ticks += steal;
        times.low_priority_ticks += nice;
    }
    (times.cpu_count > 0).then_some(times)
}

/// Returns the process's cgroup and its ancestors, in version 2 and in the `cpu` hierarchy of version 1.
/// In a container, the mount point itself may be the process's cgroup.
fn list_cgroup_directories(mount_point: &Path, membership: &str) -> Vec<PathBuf> {
    let mut directories = Vec::new();
    for line in membership.lines() {
        let [_, controllers, path] = line.splitn(3, ':').collect::<Vec<_>>()[..] else {
            continue;
        };
        if controllers.is_empty() || controllers.split(',').any(|name| name == "cpu") {
            let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
            directories.extend(ancestors.map(|path| mount_point.join(controllers).join(path)));
        }
    }
    let has_quota_file = |directory: &PathBuf| {
        directory.join("cpu.max").exists() || directory.join("cpu.cfs_quota_us").exists()
    };
    directories.retain(has_quota_file);
    directories
}

fn read_tightest_quota(directories: &[PathBuf]) -> Option<QuotaUsage> {
    let quotas = directories.iter().filter_map(|path| read_quota(path));
    quotas.min_by(|left, right| left.core_count.total_cmp(&right.core_count))
}

/// Returns `None` if the cgroup has no quota.
fn read_quota(directory: &Path) -> Option<QuotaUsage> {
    let read_file = |name| std::fs::read_to_string(directory.join(name)).ok();
    let parse_number = |text: &str| text.trim().parse::<u64>().ok().map(|number| number as f64);
    if let Some(limit) = read_file("cpu.max") {
        let (quota_us, period_us) = limit.split_once(' ')?;
        let core_count = parse_number(quota_us)? / parse_number(period_us)?;
        let statistics = read_file("cpu.stat")?;
        let usage_us = (statistics.lines()).find_map(|line| line.strip_prefix("usage_usec "))?;
        return Some(QuotaUsage {
            core_count,
            used_seconds: parse_number(usage_us)? / 1e6,
        });
    }
    let read_number = |name| parse_number(&read_file(name)?);
    Some(QuotaUsage {
        core_count: read_number("cpu.cfs_quota_us")? / read_number("cpu.cfs_period_us")?,
        used_seconds: read_number("cpuacct.usage")? / 1e9,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of CPUs 1 and 2, after 1 s.
    fn build_times() -> (CpuTimes, CpuTimes) {
        let text = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\n\
                    cpu1 10 20 10 15 5 0 10 30 10 0\ncpu2 20 0 10 30 0 0 20 20 0 0\nintr 1\n";
        let start = CpuTimes {
            cpu_count: 2,
            ..CpuTimes::default()
        };
        (start, parse_statistics(text, |cpu| cpu > 0).unwrap())
    }

    #[test]
    fn the_load_covers_the_allowed_cpus_with_kernel_and_stolen_time() {
        let (start, end) = build_times();
        let expected = CpuLoad {
            core_count: 2.0,
            idle_share: 0.25,
            stolen_share: 0.25,
            low_priority_share: 0.1,
        };
        assert_eq!(end.compute_load_since(&start), Some(expected));
        assert_eq!(expected.get_foreground_share(), 0.65);
        assert_eq!(end.compute_load_since(&end), None);
        assert_eq!(parse_statistics("cpu0 1 2 3\n", |_| true), None);
    }

    #[test]
    fn the_idle_cores_are_the_fewer_of_the_quota_and_the_machine() {
        for (core_count, used_seconds, expected) in [(1.0, 0.75, 0.25), (1.0, 0.25, 0.5)] {
            let (mut start, mut end) = build_times();
            [start.quota, end.quota] = [0.0, used_seconds].map(|used_seconds| {
                Some(QuotaUsage {
                    core_count,
                    used_seconds,
                })
            });
            let load = end.compute_load_since(&start).unwrap();
            assert_eq!((load.core_count, load.get_idle_cores()), (1.0, expected));
        }
    }

    #[test]
    fn the_tightest_quota_of_either_cgroup_version_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("pod/node/cpu.max", "max 100000\n"),
            ("pod/cpu.max", "150000 100000\n"),
            ("pod/cpu.stat", "usage_usec 2000000\nuser_usec 1\n"),
            ("cpu.max", "400000 100000\n"),
            ("cpu.stat", "usage_usec 9000000\n"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "50000\n"),
            ("cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
            ("cpu,cpuacct/cpuacct.usage", "3000000000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        let find_quota = |membership| {
            let quota = read_tightest_quota(&list_cgroup_directories(root.path(), membership));
            quota.map(|quota| (quota.core_count, quota.used_seconds))
        };
        assert_eq!(find_quota("0::/pod/node\n"), Some((1.5, 2.0)));
        assert_eq!(find_quota("2:cpu,cpuacct:/docker/a\n"), Some((0.5, 3.0)));
        assert_eq!(find_quota("1:cpu:/\n3:cpuset:/pod\n"), None);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn this_machine_has_counters() {
        assert!(CpuTimes::read_current().unwrap().total_ticks > 0);
    }
}

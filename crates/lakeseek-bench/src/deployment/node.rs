//! One `lakeseek serve` process, which can be stopped and started again.

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::process::{
    Cgroup, ChildProcess, ResourceUsage, Signal, evict_files, is_network_private,
};

/// Everything needed to start a node.
#[derive(Debug)]
pub struct NodeSpec {
    pub binary: PathBuf,
    pub config_path: PathBuf,
    pub address: SocketAddr,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    pub cpus: Vec<usize>,
    pub zone: Option<usize>,
    /// Identifies the node to the emulator, if it has a configuration of its own.
    pub access_key_id: String,
    /// Set if the node uses TLS: the certificate that it serves and trusts.
    pub certificate_path: Option<PathBuf>,
}

#[derive(Debug, Default)]
struct NodeState {
    process: Option<ChildProcess>,
    /// A process that was asked to drain. It is killed if it is still running at the next start.
    draining_process: Option<ChildProcess>,
    /// The usage of this node's earlier processes.
    previous_usage: ResourceUsage,
}

#[derive(Debug)]
pub struct Node {
    pub spec: NodeSpec,
    state: Mutex<NodeState>,
    /// With the CPUs that replace those of `spec`. It must be dropped after the process in `state`.
    cgroup: OnceLock<(Cgroup, Vec<usize>)>,
}

impl NodeState {
    fn read_usage(&mut self) -> Result<ResourceUsage> {
        let usage = self
            .process
            .as_mut()
            .map(ChildProcess::read_usage)
            .transpose()?
            .unwrap_or_default();
        Ok(ResourceUsage {
            cpu_time: self.previous_usage.cpu_time + usage.cpu_time,
            rss_bytes: usage.rss_bytes,
            peak_rss_bytes: self.previous_usage.peak_rss_bytes.max(usage.peak_rss_bytes),
        })
    }

    fn take_process(&mut self) -> Option<ChildProcess> {
        self.previous_usage = self.read_usage().unwrap_or(self.previous_usage);
        self.process.take()
    }
}

impl Node {
    pub fn new(spec: NodeSpec) -> Self {
        Self {
            spec,
            state: Mutex::default(),
            cgroup: OnceLock::new(),
        }
    }

    pub fn get_url(&self) -> String {
        let scheme = self
            .spec
            .certificate_path
            .as_ref()
            .map_or("http", |_| "https");
        format!("{scheme}://{}", self.spec.address)
    }

    /// In a private network, packet rules select the node's sockets by this.
    pub fn get_group_id(&self) -> u32 {
        self.spec.address.port().into()
    }

    pub fn start(&self) -> Result<()> {
        self.kill();
        let spec = &self.spec;
        let (mut command, cpus) = match self.cgroup.get() {
            Some((cgroup, cpus)) => (cgroup.build_command(&spec.binary), cpus),
            None => (Command::new(&spec.binary), &spec.cpus),
        };
        command.envs(
            spec.certificate_path
                .iter()
                .map(|path| ("SSL_CERT_FILE", path)),
        );
        if is_network_private() {
            command.gid(self.get_group_id());
        }
        command.args(["serve", "--listen", &spec.address.to_string()]);
        command
            .arg("--config")
            .arg(&spec.config_path)
            .arg("--data-dir")
            .arg(&spec.data_directory);
        command.args(spec.zone.map(|zone| format!("--zone=zone-{zone}")));
        command.env("AWS_EC2_METADATA_DISABLED", "true");
        // Earlier releases, which benchmarks also run, would reject the option.
        command.env("LAKESEEK_FORMAT_IF_EMPTY", "true");
        self.state.lock().process = Some(ChildProcess::spawn(command, cpus, &spec.log_path)?);
        Ok(())
    }

    pub fn kill(&self) {
        let mut state = self.state.lock();
        drop((state.take_process(), state.draining_process.take()));
    }

    /// Kills the node and evicts its files from the page cache. Later processes start in `cgroup`,
    /// on `cpus`.
    pub fn stop_for_cgroup(&self, cgroup: Cgroup, cpus: &[usize]) -> Result<()> {
        self.kill();
        self.state.lock().previous_usage.peak_rss_bytes = 0;
        self.cgroup
            .set((cgroup, cpus.to_vec()))
            .ok()
            .context("the node already has a cgroup")?;
        evict_files(&self.spec.data_directory)
    }

    /// Moves the running process into `cgroup`.
    pub fn join_cgroup(&self, cgroup: Cgroup) -> Result<&Cgroup> {
        let state = self.state.lock();
        let process = state.process.as_ref().context("the node is not running")?;
        anyhow::ensure!(self.cgroup.get().is_none(), "the node already has a cgroup");
        let (cgroup, _) = self.cgroup.get_or_init(|| (cgroup, self.spec.cpus.clone()));
        cgroup.add_process(process.get_process_id())?;
        Ok(cgroup)
    }

    /// Returns `None` for a node without a cgroup.
    pub fn count_disk_reads(&self) -> Result<Option<u64>> {
        self.cgroup
            .get()
            .map(|(cgroup, _)| cgroup.count_disk_reads())
            .transpose()
    }

    pub fn begin_drain(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.draining_process = state.take_process();
        state
            .draining_process
            .as_mut()
            .context("the node is not running")?
            .send_signal(Signal::SIGTERM)
    }

    pub fn is_draining(&self) -> bool {
        let mut state = self.state.lock();
        state
            .draining_process
            .as_mut()
            .is_some_and(|process| process.check_running().is_ok())
    }

    pub fn pause(&self) -> Result<()> {
        self.state
            .lock()
            .process
            .as_mut()
            .context("the node is not running")?
            .pause()
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        self.state
            .lock()
            .process
            .as_mut()
            .context("the node is not running")?
            .send_signal(signal)
    }

    pub fn erase_disk(&self) -> Result<()> {
        Ok(fs_err::remove_dir_all(&self.spec.data_directory)?)
    }

    /// Fails if the process has exited without being stopped through this type.
    pub fn check_running(&self) -> Result<()> {
        self.state
            .lock()
            .process
            .as_mut()
            .map_or(Ok(()), ChildProcess::check_running)
    }

    pub fn read_log_tail(&self) -> String {
        self.state
            .lock()
            .process
            .as_ref()
            .map(ChildProcess::read_log_tail)
            .unwrap_or_default()
    }

    /// Returns the usage of all processes that this node has had.
    pub fn read_usage(&self) -> Result<ResourceUsage> {
        self.state.lock().read_usage()
    }
}

//! Systems other than Linux can run the demo, which needs no pinning or accounting.

use std::process::Command;

use anyhow::{Result, bail, ensure};

use super::ResourceUsage;

const UNSUPPORTED: &str = "CPU pinning and resource accounting require Linux";

pub fn list_available_cpus() -> Result<Vec<usize>> {
    bail!(UNSUPPORTED)
}

pub fn pin_current_process(_cpus: &[usize]) -> Result<()> {
    bail!(UNSUPPORTED)
}

pub(super) fn configure_child(_command: &mut Command, cpus: &[usize]) -> Result<()> {
    ensure!(cpus.is_empty(), UNSUPPORTED);
    Ok(())
}

pub(super) fn unshare_network() -> Result<()> {
    bail!("only Linux has network namespaces")
}

pub(super) fn read_usage(_process_id: u32) -> Result<ResourceUsage> {
    bail!(UNSUPPORTED)
}

pub(super) fn stops_with_file_lock(_process_id: u32) -> Result<bool> {
    bail!(UNSUPPORTED)
}

pub fn lower_thread_priority(_niceness: i32) {}

pub fn evict_files(_directory: &std::path::Path) -> Result<()> {
    anyhow::bail!("only Linux can evict files from the page cache")
}

pub struct PreciseTimer;

impl PreciseTimer {
    pub fn new() -> Result<Self> {
        Ok(Self)
    }

    pub async fn sleep(&self, delay: std::time::Duration) -> Result<()> {
        Ok(tokio::task::spawn_blocking(move || std::thread::sleep(delay)).await?)
    }
}

//! The temporary directory and the runtimes of one benchmark or demo run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

const WRITER_NICENESS: i32 = 5;

pub struct RunContext {
    pub directory: PathBuf,
    /// A low-priority runtime, so that commits do not delay the load generator.
    pub writer_runtime: Handle,
}

/// Runs `task` on the calling thread, with a new directory in `parent_directory`. Returns `None`
/// if SIGINT or SIGTERM arrives first. In every case, child processes and tasks end before the
/// directory is removed.
pub fn run_until_signal<T>(
    parent_directory: &Path,
    keeps_directory: bool,
    worker_count: usize,
    task: impl AsyncFnOnce(&RunContext) -> Result<T>,
) -> Result<Option<T>> {
    fs_err::create_dir_all(parent_directory)?;
    let directory = tempfile::Builder::new()
        .prefix("lakeseek-run-")
        .disable_cleanup(keeps_directory)
        .tempdir_in(fs_err::canonicalize(parent_directory)?)?;
    if keeps_directory {
        tracing::info!("Logs and data stay in {}", directory.path().display());
    }
    let writer_runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("writer")
        .on_thread_start(|| crate::process::lower_thread_priority(WRITER_NICENESS))
        .enable_all()
        .build()?;
    let runtime = Builder::new_multi_thread()
        .worker_threads(worker_count)
        .enable_all()
        .build()?;
    let context = RunContext {
        directory: directory.path().to_owned(),
        writer_runtime: writer_runtime.handle().clone(),
    };
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
        let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
        tokio::select! {
            result = task(&context) => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}

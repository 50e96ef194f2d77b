//! `lakeseek serve`: runs one node.

use lakeseek_server::{Config, NodeOptions, run_node};

use super::config_file::ConfigFile;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigFile,
    #[command(flatten)]
    node: NodeOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    delay_memory_release();
    run_node(Config::load(&arguments.config.path)?, arguments.node)
}

/// By default the allocator returns free memory to the kernel every second, and lookups then stall
/// on the page faults that take it back. `MIMALLOC_PURGE_DELAY` overrides this value.
fn delay_memory_release() {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
    const PURGE_DELAY_MS: std::ffi::c_long = 60_000;
    // SAFETY: the call must not race with other allocator calls, and no other thread exists yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

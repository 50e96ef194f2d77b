//! The `--config` option of the commands that read a configuration file.

use std::path::PathBuf;

/// The file that `init` writes and the other commands read, unless an option names another.
pub const DEFAULT_CONFIG_PATH: &str = "lakeseek.toml";

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The cluster's configuration file.
    #[arg(long = "config", id = "config", value_name = "FILE", env = "LAKESEEK_CONFIG", default_value = DEFAULT_CONFIG_PATH)]
    pub path: PathBuf,
}

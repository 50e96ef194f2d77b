//! The settings that differ between the nodes of a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;

use lakeseek_types::Roles;

use crate::config::check_url_spelling;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// The address of the HTTP API.
    #[arg(long, env = "LAKESEEK_LISTEN", value_name = "ADDRESS", default_value = "127.0.0.1:7480", value_parser = resolve_address)]
    pub listen: SocketAddr,
    /// The directory for this node's copies of index segments [default: a temporary directory].
    #[arg(long = "data-dir", env = "LAKESEEK_DATA_DIR", value_name = "DIRECTORY", value_parser = parse_directory)]
    pub data_directory: Option<PathBuf>,
    /// The node's jobs: serve, index or both.
    #[arg(long, env = "LAKESEEK_ROLES", default_value = "serve,index")]
    pub roles: Roles,
    /// The port for traffic between nodes, on the address of --listen; 0 picks a free one.
    #[arg(
        long,
        env = "LAKESEEK_RPC_PORT",
        value_name = "PORT",
        default_value_t = 0
    )]
    pub rpc_port: u16,
    /// The host at which clients and other nodes reach this node [default: the address of
    /// --listen, or the machine's host name if that is 0.0.0.0].
    #[arg(long, env = "LAKESEEK_ADVERTISE_HOST", value_name = "HOST")]
    pub advertise_host: Option<String>,
    /// The node's failure domain. A shard's replicas are spread over zones.
    #[arg(
        long,
        env = "LAKESEEK_ZONE",
        default_value = "",
        hide_default_value = true
    )]
    pub zone: String,
    /// Listen beyond loopback although the configuration has no token or JWT issuer. Anyone who
    /// can reach the address can then read every row.
    #[arg(long, env = "LAKESEEK_ALLOW_UNAUTHENTICATED", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_unauthenticated: bool,
    /// Accept tokens beyond loopback although the configuration has no `[tls]` section. Use it only
    /// where a proxy or the network encrypts the traffic.
    #[arg(long, env = "LAKESEEK_ALLOW_UNENCRYPTED", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_unencrypted: bool,
    /// For trials and tests: run `lakeseek format` if neither the index store nor the data directory
    /// has a cluster. Left on, it lets removed rows return after a loss of the index store.
    #[arg(long, env = "LAKESEEK_FORMAT_IF_EMPTY", value_parser = clap::builder::BoolishValueParser::new())]
    pub format_if_empty: bool,
    /// Whether a change of the configuration file is applied as on SIGHUP.
    #[arg(long = "watch-config", env = "LAKESEEK_WATCH_CONFIG", value_name = "BOOLEAN", default_value_t = true, action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
    pub watches_config: bool,
}

fn parse_directory(text: &str) -> anyhow::Result<PathBuf> {
    check_url_spelling("the directory", text)?;
    anyhow::ensure!(
        !text.contains("://") && !text.starts_with("file:"),
        "expected a local path, not a URL"
    );
    Ok(text.into())
}

pub fn resolve_address(text: &str) -> std::io::Result<SocketAddr> {
    std::net::ToSocketAddrs::to_socket_addrs(text)?
        .min()
        .ok_or_else(|| std::io::ErrorKind::AddrNotAvailable.into())
}

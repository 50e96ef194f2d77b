//! A network namespace for the benchmark and its children, in which it can drop packets.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};

const NAMESPACE_LINK_PATH: &str = "/proc/thread-self/ns/net";

static PRIVATE_NAMESPACE: OnceLock<PathBuf> = OnceLock::new();

/// Moves the calling thread, and the threads and processes that it starts afterwards, into a
/// namespace with only a loopback interface.
pub fn enter_private_network() -> Result<()> {
    super::platform::unshare_network().context("cannot create a network namespace; run as root")?;
    let namespace = fs_err::read_link(NAMESPACE_LINK_PATH)?;
    PRIVATE_NAMESPACE.get_or_init(|| namespace);
    run_tool("ip", &["link", "set", "lo", "up"], "")?;
    set_packet_rules("", "")
}

pub fn is_network_private() -> bool {
    let namespace = std::fs::read_link(NAMESPACE_LINK_PATH);
    namespace.is_ok_and(|namespace| PRIVATE_NAMESPACE.get() == Some(&namespace))
}

/// Replaces the nftables rules for sent and for received packets. A packet must be dropped where it
/// is received, because its sender would otherwise get an error and not wait for a timeout.
pub fn set_packet_rules(output_rules: &str, input_rules: &str) -> Result<()> {
    ensure!(
        is_network_private(),
        "packet rules apply only in the benchmark's own network namespace"
    );
    let script = format!(
        "table inet fault\ndelete table inet fault\ntable inet fault {{\n\
         chain output {{ type filter hook output priority 0;\n{output_rules}\n}}\n\
         chain input {{ type filter hook input priority 0;\n{input_rules}\n}}\n}}\n"
    );
    run_tool("nft", &["-f", "-"], &script)
}

fn run_tool(program: &str, arguments: &[&str], input: &str) -> Result<()> {
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::piped());
    let mut child = (command.stderr(Stdio::piped()).spawn())
        .with_context(|| format!("cannot start {program}"))?;
    let mut stdin = child.stdin.take().expect("the input is piped");
    stdin.write_all(input.as_bytes())?;
    drop(stdin);
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {message}");
    Ok(())
}

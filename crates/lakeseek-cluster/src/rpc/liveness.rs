//! Tells a stopped process on this machine from a running one behind a firewall.
//!
//! Both refuse connections. So each node also binds an abstract Unix socket, which is named after its
//! advertised RPC address and carries no traffic. Only Linux has those; elsewhere nothing is proven.

use std::future::pending;
use std::io;
use std::time::Duration;

use lakeseek_runtime::RetryPolicy;
use tokio::net::{UdpSocket, UnixListener, lookup_host};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(1);

fn bind_marker(address: &str) -> io::Result<UnixListener> {
    UnixListener::bind(format!("\0lakeseek/{:016x}", xxh3_64(address.as_bytes())))
}

/// Identifies the scope of this process's marker by its host name, which outlasts a reboot and the
/// restart of a container. No other process shares the scope of an `address` that is forwarded.
pub(super) async fn read_namespace_id(address: String) -> u64 {
    let is_local = timeout(RESOLUTION_TIMEOUT, is_local_address(&address)).await == Ok(true);
    match std::fs::read("/proc/sys/kernel/hostname") {
        Ok(name) if is_local => xxh3_64(&name),
        _ => lakeseek_runtime::random(),
    }
}

/// Keeps the marker of `address` bound until the future is dropped.
pub(crate) async fn hold_address(address: String) {
    let bind = || async { bind_marker(&address) };
    let _marker = RetryPolicy::BACKGROUND.run(bind, |_| true).await;
    pending().await
}

/// Returns whether `address` belongs to this network namespace, and no running node holds it.
pub(super) async fn is_unused_local_address(address: String) -> bool {
    is_local_address(&address).await && bind_marker(&address).is_ok()
}

async fn is_local_address(address: &str) -> bool {
    for resolved in Vec::from_iter(lookup_host(address).await.into_iter().flatten()) {
        if UdpSocket::bind((resolved.ip(), 0)).await.is_ok() {
            return true;
        }
    }
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_local_addresses_share_a_namespace() {
        let read_id = |address: &str| read_namespace_id(address.into());
        let local_id = read_id("127.0.0.1:1").await;
        assert_eq!(read_id("127.0.0.2:2").await, local_id);
        assert_ne!(read_id("no port").await, local_id);
    }

    #[tokio::test]
    async fn only_a_node_keeps_a_local_address_in_use() {
        let other_program = UdpSocket::bind("127.0.0.77:0").await.unwrap();
        let address = other_program.local_addr().unwrap().to_string();
        let mut node = Box::pin(hold_address(address.clone()));
        assert!(futures::poll!(&mut node).is_pending());
        assert!(!is_unused_local_address(address.clone()).await);
        drop(node);
        assert!(is_unused_local_address(address).await);
    }
}

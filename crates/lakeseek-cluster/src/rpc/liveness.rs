//! Tells a stopped process on this machine from a running one behind a firewall.
//!
//! Both refuse connections. So each node also binds an abstract Unix socket, which is named after its
//! advertised RPC address and carries no traffic. Only Linux has those; elsewhere nothing is proven.

use std::future::pending;
use std::io;

use lakeseek_runtime::RetryPolicy;
use tokio::net::{UdpSocket, UnixListener, lookup_host};
use xxhash_rust::xxh3::xxh3_64;

fn bind_marker(address: &str) -> io::Result<UnixListener> {
    UnixListener::bind(format!("\0lakeseek/{:016x}", xxh3_64(address.as_bytes())))
}

/// Identifies the scope of this process's markers. A port can be forwarded to another namespace.
pub(super) fn read_namespace_id() -> Option<u64> {
    let mut bytes = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = std::fs::read_link("/proc/self/ns/net").ok()?;
    bytes.extend(namespace.as_os_str().as_encoded_bytes());
    Some(xxh3_64(&bytes))
}

/// Keeps the marker of `address` bound until the future is dropped.
pub(crate) async fn hold_address(address: String) {
    let bind = || async { bind_marker(&address) };
    let _marker = RetryPolicy::BACKGROUND.run(bind, |_| true).await;
    pending().await
}

/// Returns whether `address` belongs to this network namespace, and no running node holds it.
pub(super) async fn is_unused_local_address(address: String) -> bool {
    for resolved in Vec::from_iter(lookup_host(&address).await.into_iter().flatten()) {
        if UdpSocket::bind((resolved.ip(), 0)).await.is_ok() {
            return bind_marker(&address).is_ok();
        }
    }
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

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

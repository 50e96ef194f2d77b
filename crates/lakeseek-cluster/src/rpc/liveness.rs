//! Tells a stopped process on this machine from a running one behind a firewall.
//!
//! Both refuse connections. So each node also binds its advertised RPC address as a UDP socket, which
//! carries no traffic. Only a process on the same machine can bind it, once the node has stopped.

use std::collections::BTreeSet;
use std::future::pending;
use std::io;

use lakeseek_runtime::RetryPolicy;
use tokio::net::{UdpSocket, lookup_host};

/// Binds each IP address of `address` that belongs to this machine.
async fn bind_local_addresses(address: &str) -> io::Result<Vec<UdpSocket>> {
    let mut sockets = Vec::new();
    for resolved in BTreeSet::from_iter(lookup_host(address).await?) {
        match UdpSocket::bind(resolved).await {
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {}
            result => sockets.push(result?),
        }
    }
    Ok(sockets)
}

/// Keeps `address` bound until the future is dropped.
pub(crate) async fn hold_address(address: String) {
    let bind = || bind_local_addresses(&address);
    let _sockets = RetryPolicy::BACKGROUND.run(bind, |_| true).await;
    pending().await
}

/// Returns whether `address` belongs to this machine, and no running node holds it.
pub(super) async fn is_unused_local_address(address: String) -> bool {
    (bind_local_addresses(&address).await).is_ok_and(|sockets| !sockets.is_empty())
}

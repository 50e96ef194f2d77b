//! Opens connections to one host, spread over all of its addresses.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_util::either::Either;
use url::Url;

use super::address_health::{AddressHealth, eject_outlier};
use super::session_store::SessionStore;
use super::tls::{TlsStream, build_crypto_provider};
use crate::{Result, StorageError};

const CONNECT_TIMEOUT: Duration = Duration::from_millis(3100);
/// S3 returns a few of its addresses per DNS query, so answers are accumulated for this long.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(60);

static OPENED_CONNECTIONS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_storage_connections_opened_total",
        "Connections that the lookup path opened to object storage"
    )
    .expect("the metric name is unique")
});

/// Trusts the system's roots, or those in `SSL_CERT_FILE` and `SSL_CERT_DIR`.
static TLS_CONFIG: LazyLock<ClientConfig> = LazyLock::new(|| {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder_with_provider(build_crypto_provider())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default protocol versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
});

/// Measures the queues on the network between the node and a store.
///
/// The far end's kernel answers a TCP handshake, so unlike a request's latency, its time does not
/// depend on how fast the store is.
#[derive(Clone)]
pub struct NetworkProbe(pub(super) Arc<Connector>);

impl NetworkProbe {
    /// Returns how much longer than its address's shortest one a handshake takes, up to `max_delay`.
    pub async fn measure_queue_delay(&self, max_delay: Duration) -> Duration {
        let get_baseline = |address: &Address| address.min_handshake_time;
        let max_baseline = self
            .0
            .addresses
            .lock()
            .iter()
            .filter_map(get_baseline)
            .max();
        let max_time = max_baseline.map_or(CONNECT_TIMEOUT, |time| time + max_delay);
        match timeout(max_time, self.0.open_socket()).await {
            Ok(Ok((_, _, delay))) => delay.min(max_delay),
            // Requests report a store that refuses connections.
            Ok(Err(_)) => Duration::ZERO,
            Err(_) => max_baseline.map_or(Duration::ZERO, |_| max_delay),
        }
    }

    /// Forgets the shortest handshakes, after the route has become longer.
    pub fn reset_baseline(&self) {
        for address in self.0.addresses.lock().iter_mut() {
            address.min_handshake_time = None;
        }
    }
}

struct Address {
    socket_address: SocketAddr,
    /// When DNS last returned it.
    resolved_at: Instant,
    /// A store's addresses can be in zones at different distances.
    min_handshake_time: Option<Duration>,
    health: Arc<AddressHealth>,
}

pub(super) type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Lets the next request carry the acknowledgement of the next response, in place of a packet of its
/// own. Linux stops doing that once an acknowledgement has waited for its timer.
#[cfg(target_os = "linux")]
pub(super) fn delay_acknowledgements(stream: &Stream) {
    let socket = match stream {
        Either::Left(socket) => socket,
        Either::Right(stream) => stream.get_socket(),
    };
    // A failure costs only that packet.
    let _ = socket.set_quickack(false);
}

#[cfg(not(target_os = "linux"))]
pub(super) fn delay_acknowledgements(_: &Stream) {}

pub(super) struct Connector {
    host: String,
    port: u16,
    /// `None` for plaintext.
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
    addresses: Mutex<Vec<Address>>,
    first_resolution: tokio::sync::OnceCell<()>,
    next_address_index: AtomicUsize,
    /// Counts the addresses that have been added.
    address_count: AtomicUsize,
}

impl Connector {
    pub fn new(url: &Url) -> Result<Self> {
        let host = url
            .host_str()
            .unwrap_or_default()
            .trim_matches(['[', ']'])
            .to_string();
        let server_name = (url.scheme() == "https").then(|| ServerName::try_from(host.clone()));
        let server_name = server_name
            .transpose()
            .map_err(StorageError::invalid_config)?;
        Ok(Self {
            tls: server_name.map(|name| {
                let mut config = TLS_CONFIG.clone();
                config.resumption = Resumption::store(Arc::new(SessionStore::default()));
                (Arc::new(config), name)
            }),
            host,
            port: url.port_or_known_default().unwrap_or(443),
            addresses: Mutex::default(),
            first_resolution: tokio::sync::OnceCell::new(),
            address_count: AtomicUsize::default(),
            next_address_index: AtomicUsize::new(lakeseek_runtime::random::<u16>().into()),
        })
    }

    /// Queries DNS. After a failure, the known addresses stay in use.
    pub async fn refresh_addresses(&self) -> io::Result<()> {
        let resolved: Vec<_> = tokio::net::lookup_host((self.host.as_str(), self.port))
            .await?
            .collect();
        if resolved.is_empty() {
            return Err(io::Error::other(format!("{} has no address", self.host)));
        }
        let now = Instant::now();
        let mut addresses = self.addresses.lock();
        for socket_address in resolved {
            match addresses
                .iter_mut()
                .find(|known| known.socket_address == socket_address)
            {
                Some(known) => known.resolved_at = now,
                None => addresses.push(Address {
                    socket_address,
                    resolved_at: now,
                    min_handshake_time: None,
                    health: AddressHealth::new(self.address_count.fetch_add(1, Relaxed)).into(),
                }),
            }
        }
        addresses.retain(|address| now - address.resolved_at < ADDRESS_LIFETIME);
        Ok(())
    }

    pub fn eject_slow_address(&self, now: Instant) {
        let addresses = self.addresses.lock();
        eject_outlier(&Vec::from_iter(addresses.iter().map(|it| &*it.health)), now);
    }

    pub async fn open_stream(&self) -> io::Result<(Stream, Arc<AddressHealth>)> {
        let (socket, health, _) = self.open_socket().await?;
        socket.set_nodelay(true)?;
        OPENED_CONNECTIONS.inc();
        let stream = match &self.tls {
            None => Either::Left(socket),
            Some((config, name)) => Either::Right(Box::new(
                TlsStream::connect(config.clone(), name.clone(), socket).await?,
            )),
        };
        Ok((stream, health))
    }

    /// Tries the addresses that are not ejected in rotation. One that fails is removed until the next DNS query, unless it
    /// is the last, so the list is never empty. Also returns the result of `record_handshake`.
    async fn open_socket(&self) -> io::Result<(TcpStream, Arc<AddressHealth>, Duration)> {
        self.first_resolution
            .get_or_try_init(|| self.refresh_addresses())
            .await?;
        loop {
            let started_at = Instant::now();
            let (address, health) = {
                let addresses = self.addresses.lock();
                let get_next =
                    |_| &addresses[self.next_address_index.fetch_add(1, Relaxed) % addresses.len()];
                let mut rotation = (0..addresses.len()).map(get_next);
                let address = rotation.find(|it| !it.health.is_ejected(started_at));
                let address = address.unwrap_or(&addresses[0]);
                (address.socket_address, address.health.clone())
            };
            let error = match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
                Ok(Ok(socket)) => {
                    let delay = self.record_handshake(address, started_at.elapsed());
                    return Ok((socket, health, delay));
                }
                Ok(Err(error)) => error,
                Err(elapsed) => elapsed.into(),
            };
            let mut addresses = self.addresses.lock();
            if addresses
                .iter()
                .all(|other| other.socket_address == address)
            {
                return Err(io::Error::other(format!(
                    "cannot connect to {address}: {error}"
                )));
            }
            addresses.retain(|other| other.socket_address != address);
        }
    }

    /// Returns how much longer `time` is than the shortest handshake with `address`.
    fn record_handshake(&self, address: SocketAddr, time: Duration) -> Duration {
        let mut addresses = self.addresses.lock();
        let known = addresses
            .iter_mut()
            .find(|known| known.socket_address == address);
        known.map_or(Duration::ZERO, |known| {
            let min_time = known.min_handshake_time.get_or_insert(time);
            *min_time = time.min(*min_time);
            time - *min_time
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_distant_address_is_not_a_queue_and_keeps_its_baseline_across_dns_queries() {
        let connector = Connector::new(&"http://127.0.0.1:1".parse().unwrap()).unwrap();
        let [near, distant] = ["127.0.0.2:1", "127.0.0.1:1"].map(|text| text.parse().unwrap());
        connector.addresses.lock().push(Address {
            socket_address: near,
            resolved_at: Instant::now(),
            min_handshake_time: None,
            health: AddressHealth::new(1).into(),
        });
        for (address, time_ms, expected_ms) in [
            (near, 1, 0),
            (distant, 9, 0),
            (distant, 8, 0),
            (near, 8, 7),
            (distant, 11, 3),
        ] {
            connector.refresh_addresses().await.unwrap();
            let delay = connector.record_handshake(address, Duration::from_millis(time_ms));
            assert_eq!(delay.as_millis(), expected_ms);
        }
    }
}

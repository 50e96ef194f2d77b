//! TLS for the HTTP API.
//!
//! New connections use the latest certificate that was loaded together with its matching key, so
//! the two files need not be replaced at the same instant.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use arc_swap::ArcSwap;
use lakeseek_storage::build_crypto_provider;
use parking_lot::{Mutex, MutexGuard};
use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::Instant;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{Acceptor, ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};

use crate::config::TlsConfig;
use crate::reload::spawn_reloads;

static EXPIRY: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_tls_certificate_expiry_timestamp_seconds",
        "When the certificate of the HTTP API expires"
    )
    .expect("the metric name is unique")
});

/// The turns of the event loop between two handshakes of a thread. A turn takes microseconds on an idle
/// thread, and over a millisecond on a saturated one, where handshakes then get about 5% of the time.
const TURNS_PER_HANDSHAKE: usize = 8;
/// Callers without keep-alive can need more than that. So handshakes also run at `DEMAND_FACTOR` times
/// their mean rate of arrival in this period, and none waits for more than 70% of it.
const DEMAND_PERIOD: Duration = Duration::from_secs(4);
const DEMAND_FACTOR: f64 = 2.0;
/// The handshakes that may follow each other without a turn between them.
const MAX_TOKEN_COUNT: f64 = 4.0;
/// An ejected node closes a connection whose handshake has waited longer. The client has sent no
/// request yet, so even a load balancer that repeats none then tries another node.
const MAX_EJECTED_HANDSHAKE_WAIT: Duration = Duration::from_millis(250);

static DELAYED_HANDSHAKES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_tls_delayed_handshakes_total",
        "Client handshakes that waited for others, so that lookups ran between them"
    )
    .expect("the metric name is unique")
});

#[derive(Debug)]
struct CertificateResolver(ArcSwap<CertifiedKey>);

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}

/// A token bucket that fills at a multiple of the recent rate of handshakes.
struct HandshakeDemand {
    /// Decays exponentially, with `DEMAND_PERIOD`.
    hello_count: f64,
    token_count: f64,
    updated_at: Instant,
}

impl HandshakeDemand {
    fn lock_current() -> MutexGuard<'static, Self> {
        static DEMAND: LazyLock<Mutex<HandshakeDemand>> = LazyLock::new(|| {
            Mutex::new(HandshakeDemand {
                hello_count: 0.0,
                token_count: 0.0,
                updated_at: Instant::now(),
            })
        });
        let (mut demand, now) = (DEMAND.lock(), Instant::now());
        let period_count = (now - demand.updated_at).div_duration_f64(DEMAND_PERIOD);
        let decay = demand.hello_count * (1.0 - (-period_count).exp());
        demand.hello_count -= decay;
        demand.token_count = (demand.token_count + DEMAND_FACTOR * decay).min(MAX_TOKEN_COUNT);
        demand.updated_at = now;
        demand
    }

    fn take_token(&mut self) -> bool {
        let has_token = self.token_count >= 1.0;
        self.token_count -= f64::from(has_token);
        has_token
    }
}

/// Computes one handshake at a time for each thread, and spreads a burst over up to 3 s. After a failover,
/// hundreds arrive at once. If they delayed the lookups on open connections, clients would open more, and
/// the node would shed lookups. A permit is never held while the client is awaited, so a slow client
/// delays no other.
pub(super) async fn accept_tls_stream<S>(
    tls: &TlsAcceptor,
    stream: S,
    is_ejected: impl Fn() -> bool,
) -> io::Result<TlsStream<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    static PERMITS: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(Handle::current().metrics().num_workers()));
    let hello = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
    HandshakeDemand::lock_current().hello_count += 1.0;
    DELAYED_HANDSHAKES.inc_by((PERMITS.available_permits() == 0).into());
    let (wait_start, permit) = (Instant::now(), PERMITS.acquire().await);
    if wait_start.elapsed() > MAX_EJECTED_HANDSHAKE_WAIT && is_ejected() {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let handshake = hello.into_stream(tls.config().clone());
    let release_permit = async {
        for _ in 0..TURNS_PER_HANDSHAKE {
            if HandshakeDemand::lock_current().take_token() {
                break;
            }
            yield_now().await;
        }
        drop(permit);
    };
    tokio::join!(handshake, release_permit).0
}

/// Loads the certificate, and starts the task that reloads it.
pub fn start_tls(config: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let certified_key = load_certified_key(config, read_chain(config)?)?;
    let resolver = Arc::new(CertificateResolver(ArcSwap::from_pointee(certified_key)));
    let mut server_config = ServerConfig::builder_with_provider(build_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(resolver.clone());
    server_config.ignore_client_order = true;
    server_config.alpn_protocols = vec![b"http/1.1".to_vec()];
    let config = config.clone();
    spawn_reloads("tls".into(), move || {
        let chain = read_chain(&config)?;
        if chain != resolver.0.load().cert {
            resolver
                .0
                .store(Arc::new(load_certified_key(&config, chain)?));
            tracing::info!("reloaded the TLS certificate");
        }
        Ok(())
    });
    Ok(Arc::new(server_config).into())
}

/// Errors of the PEM parser are discarded, because they can quote a line of a private key.
fn read_chain(config: &TlsConfig) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let path = config.certificate_file.display();
    let pem = std::fs::read(&config.certificate_file)
        .with_context(|| format!("cannot read tls.certificate_file {path}"))?;
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem).collect();
    let chain = chain.unwrap_or_default();
    ensure!(
        !chain.is_empty(),
        "tls.certificate_file {path} is not a PEM certificate chain"
    );
    Ok(chain)
}

fn load_certified_key(
    config: &TlsConfig,
    chain: Vec<CertificateDer<'static>>,
) -> anyhow::Result<CertifiedKey> {
    let path = config.private_key_file.display();
    let pem = std::fs::read(&config.private_key_file)
        .with_context(|| format!("cannot read tls.private_key_file {path}"))?;
    let key = PrivateKeyDer::from_pem_slice(&pem)
        .map_err(|_| anyhow!("tls.private_key_file {path} has no unencrypted PEM private key"))?;
    let certified_key = CertifiedKey::from_der(chain, key, &build_crypto_provider())
        .with_context(|| format!("tls.private_key_file {path} does not match the certificate"))?;
    let (_, certificate) = x509_parser::parse_x509_certificate(certified_key.end_entity_cert()?)
        .context("cannot parse tls.certificate_file")?;
    EXPIRY.set(certificate.validity().not_after.timestamp());
    if !certificate.validity().is_valid() {
        tracing::warn!("the TLS certificate has expired or is not valid yet");
    }
    Ok(certified_key)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    const HELLO_COUNT: usize = 20;

    /// Counts the handshakes that have been computed.
    #[derive(Debug)]
    struct CountingResolver(Arc<CertifiedKey>, AtomicUsize);

    impl ResolvesServerCert for CountingResolver {
        fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
            self.1.fetch_add(1, Relaxed);
            Some(self.0.clone())
        }
    }

    fn build_client_hello() -> anyhow::Result<Vec<u8>> {
        let config = ClientConfig::builder_with_provider(build_crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        let mut hello = Vec::new();
        ClientConnection::new(config.into(), "localhost".try_into()?)?.write_tls(&mut hello)?;
        Ok(hello)
    }

    /// Silent clients, whose handshakes run in the turns of the scheduler.
    struct Clients {
        tls: TlsAcceptor,
        resolver: Arc<CountingResolver>,
        streams: Vec<DuplexStream>,
    }

    impl Clients {
        async fn new() -> anyhow::Result<Self> {
            // The process forgets the demand of earlier clients.
            tokio::time::sleep(20 * DEMAND_PERIOD).await;
            HandshakeDemand::lock_current().token_count = 0.0;
            let identity = rcgen::generate_simple_self_signed(["localhost".into()])?;
            let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
            let chain = vec![identity.cert.der().clone()];
            let certified_key = CertifiedKey::from_der(chain, key, &build_crypto_provider())?;
            let resolver = Arc::new(CountingResolver(certified_key.into(), 0.into()));
            let config = ServerConfig::builder_with_provider(build_crypto_provider())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(resolver.clone());
            Ok(Self {
                tls: TlsAcceptor::from(Arc::new(config)),
                resolver,
                streams: Vec::new(),
            })
        }

        async fn add_client(&mut self, bytes: &[u8], is_ejected: bool) -> anyhow::Result<()> {
            let ((mut client, stream), tls) = (duplex(1 << 16), self.tls.clone());
            client.write_all(bytes).await?;
            self.streams.push(client);
            tokio::spawn(
                async move { accept_tls_stream(&tls, stream, || is_ejected).await.is_ok() },
            );
            Ok(())
        }
    }

    /// Returns the handshakes that are computed for `HELLO_COUNT` silent clients, if each round of the
    /// scheduler takes `round_us`.
    async fn count_handshakes(round_us: u64, is_ejected: bool) -> anyhow::Result<usize> {
        let (mut clients, hello) = (Clients::new().await?, build_client_hello()?);
        // Half of the clients send nothing, and the others nothing after their hello.
        for bytes in [&[], &hello[..]].repeat(HELLO_COUNT) {
            clients.add_client(bytes, is_ejected).await?;
        }
        let (mut computed_count, start_time) = (0, Instant::now());
        for turn_count in 0..2 * TURNS_PER_HANDSHAKE * HELLO_COUNT {
            tokio::time::advance(Duration::from_micros(round_us)).await;
            computed_count = clients.resolver.1.load(Relaxed);
            let period_count = start_time.elapsed().div_duration_f64(DEMAND_PERIOD);
            let token_count = (DEMAND_FACTOR * HELLO_COUNT as f64 * period_count) as usize;
            assert!(computed_count <= 1 + turn_count / TURNS_PER_HANDSHAKE + token_count);
        }
        Ok(computed_count)
    }

    /// Returns the handshakes that wait after two demand periods with a hello in every turn.
    async fn count_waiting_handshakes() -> anyhow::Result<usize> {
        const TURN_COUNT: u32 = 200;
        let (mut clients, hello) = (Clients::new().await?, build_client_hello()?);
        for _ in 0..TURN_COUNT {
            clients.add_client(&hello, false).await?;
            tokio::time::advance(2 * DEMAND_PERIOD / TURN_COUNT).await;
        }
        Ok(clients.streams.len() - clients.resolver.1.load(Relaxed))
    }

    /// One test, because the permits belong to the process.
    #[tokio::test(start_paused = true)]
    async fn handshakes_take_turns_and_only_an_ejected_node_drops_their_backlog() {
        assert_eq!(count_handshakes(100, true).await.unwrap(), HELLO_COUNT);
        assert_eq!(count_handshakes(20_000, false).await.unwrap(), HELLO_COUNT);
        let computed_count = count_handshakes(20_000, true).await.unwrap();
        assert!((1..HELLO_COUNT).contains(&computed_count));
        assert!(count_waiting_handshakes().await.unwrap() <= 2);
    }
}

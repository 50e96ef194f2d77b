//! Mutual TLS between nodes, with one certificate and key that the first node writes to the index
//! store. Whoever can read the index store is a member.
//!
//! A failed handshake makes a node read the object again, so nodes converge on one key after the
//! store is lost or the key is replaced. To rotate the key, delete the object and restart the nodes.
//!
//! The key also separates clusters. A copy of the store has the original's key and member list, so
//! a node replaces the key unless the record names the location at which the node found it. For
//! another address of the same store, that is an ordinary rotation.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::StoredFormat;
use prometheus::{IntCounter, register_int_counter};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use xxhash_rust::xxh3::xxh3_64;

use crate::runtime::TaskGroup;
use crate::store::Record;
use crate::{ClusterError, Store};

const PATH: &str = "cluster/tls-identity";
const SERVER_NAME: &str = "node.lakeseek.invalid";
const ALPN_PROTOCOL: &[u8] = b"lakeseek-rpc/1";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const RELOAD_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LOCATION_COUNT: usize = 1024;

static HANDSHAKE_FAILURES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_rpc_handshake_failures_total",
        "TLS handshakes between nodes that were rejected"
    )
    .expect("the metric name is unique")
});

#[derive(Serialize, Deserialize)]
struct IdentityRecord {
    certificate_der: Vec<u8>,
    private_key_der: Vec<u8>,
    /// The hashes of the locations at which nodes have found this store, newest first.
    #[serde(default)]
    location_hashes: Vec<u64>,
}

impl StoredFormat for IdentityRecord {
    const MAGIC: [u8; 4] = *b"LSID";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for IdentityRecord {
    type Json = Self;
}

struct TlsEndpoints {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

pub(crate) struct Identity {
    source: IdentitySource,
    endpoints: ArcSwap<TlsEndpoints>,
    reload_requested: Notify,
}

struct IdentitySource {
    store: Arc<dyn Store>,
    location_hash: Option<u64>,
}

impl Identity {
    /// `location` describes `store`. It is `None` for a caller that is no member.
    pub async fn start(
        store: Arc<dyn Store>,
        location: Option<&str>,
        tasks: &TaskGroup,
    ) -> Result<Arc<Self>, ClusterError> {
        let source = IdentitySource {
            store,
            location_hash: location.map(|location| xxh3_64(location.as_bytes())),
        };
        let identity = Arc::new(Self {
            endpoints: ArcSwap::from_pointee(source.load_endpoints(false).await?),
            source,
            reload_requested: Notify::new(),
        });
        tasks.spawn(identity.clone().reload_on_request());
        Ok(identity)
    }

    pub async fn replace_key(&self) -> Result<(), ClusterError> {
        let endpoints = self.source.load_endpoints(true).await?;
        self.endpoints.store(Arc::new(endpoints));
        Ok(())
    }

    async fn reload_on_request(self: Arc<Self>) {
        loop {
            self.reload_requested.notified().await;
            match self.source.load_endpoints(false).await {
                Ok(endpoints) => self.endpoints.store(Arc::new(endpoints)),
                Err(error) => tracing::warn!(%error, "cannot reload the cluster's TLS identity"),
            }
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    pub(super) async fn connect(
        &self,
        socket: TcpStream,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        let handshake = self.endpoints.load().connector.connect(name, socket);
        self.finish_handshake(handshake).await
    }

    pub(super) async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<server::TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let handshake = self.endpoints.load().acceptor.accept(socket);
        self.finish_handshake(handshake).await
    }

    async fn finish_handshake<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?;
        if result.as_ref().is_err_and(is_rejection) {
            HANDSHAKE_FAILURES.inc();
            self.reload_requested.notify_one();
        }
        result
    }
}

impl IdentitySource {
    async fn load_endpoints(&self, replaces_key: bool) -> Result<TlsEndpoints, ClusterError> {
        let load = || self.load_or_create_record(replaces_key);
        build_endpoints(RetryPolicy::TRANSIENT.run(load, |_| true).await?)
    }

    async fn load_or_create_record(
        &self,
        replaces_key: bool,
    ) -> Result<IdentityRecord, ClusterError> {
        // Nodes that start together, each at a location of its own, conflict many times.
        for delay in RetryPolicy::CONFLICT.list_delays() {
            let (stored, etag) = self.store.read_verified_record(PATH).await?;
            let mut location_hashes = match stored {
                Some(record) if !replaces_key && self.is_listed_in(&record) => return Ok(record),
                Some(record) => record.location_hashes,
                None => Vec::new(),
            };
            location_hashes.splice(..0, self.location_hash);
            location_hashes.truncate(MAX_LOCATION_COUNT);
            // The default validity period, 1975 to 4096, makes handshakes independent of wall clocks.
            let generated = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])
                .map_err(convert_error)?;
            let record = IdentityRecord {
                certificate_der: generated.cert.der().to_vec(),
                private_key_der: generated.signing_key.serialize_der(),
                location_hashes,
            };
            let write = self.store.write_record(PATH, &record, etag);
            if write.await?.is_some() {
                return Ok(record);
            }
            tokio::time::sleep(delay).await;
        }
        Err(ClusterError::from_store(
            PATH,
            "conditional writes keep conflicting",
        ))
    }

    fn is_listed_in(&self, record: &IdentityRecord) -> bool {
        (self.location_hash).is_none_or(|hash| record.location_hashes.contains(&hash))
    }
}

/// Returns whether `error` of a handshake means that the peer has another key, or speaks no TLS.
pub(super) fn is_rejection(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

fn build_endpoints(record: IdentityRecord) -> Result<TlsEndpoints, ClusterError> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let certificate = CertificateDer::from(record.certificate_der);
    let key = PrivatePkcs8KeyDer::from(record.private_key_der);
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).map_err(convert_error)?;
    let roots = Arc::new(roots);

    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(convert_error)?
        .with_client_cert_verifier(verifier.build().map_err(convert_error)?)
        .with_single_cert(vec![certificate.clone()], key.clone_key().into())
        .map_err(convert_error)?;
    server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
    server.send_tls13_tickets = 0;

    let mut client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(convert_error)?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key.into())
        .map_err(convert_error)?;
    client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
    Ok(TlsEndpoints {
        acceptor: Arc::new(server).into(),
        connector: Arc::new(client).into(),
    })
}

fn convert_error(error: impl ToString) -> ClusterError {
    ClusterError::Tls {
        cause: error.to_string(),
    }
}

//! Mutual TLS between nodes, with one certificate and key that the first node writes to the index
//! store. Whoever can read the index store is a member.
//!
//! A failed handshake makes a node read the object again, so nodes converge on one key after the
//! store is lost or the key is replaced. To rotate the key, delete the object and restart the nodes.
//!
//! The key also separates clusters. A copy of the store has the original's key and member list, so
//! a node replaces the key unless the record names the location at which the node found it. A
//! running node also replaces a key that is no successor of its own, since the store may have been
//! overwritten by a copy. Where the store is in fact the same, each is an ordinary rotation.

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
const MAX_ORIGIN_COUNT: usize = 4096;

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
    /// The hashes of the locations at which nodes have found this store, and of the certificates that
    /// this one has replaced, newest first.
    #[serde(default)]
    origin_hashes: Vec<u64>,
}

impl StoredFormat for IdentityRecord {
    const MAGIC: [u8; 4] = *b"LSID";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for IdentityRecord {
    type Json = Self;
}

struct TlsEndpoints {
    certificate_hash: u64,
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
            endpoints: ArcSwap::from_pointee(source.load_endpoints(None, false).await?),
            source,
            reload_requested: Notify::new(),
        });
        tasks.spawn(identity.clone().reload_on_request());
        Ok(identity)
    }

    /// Adopts the stored key if another node has replaced this one already.
    pub async fn replace_key(&self) -> Result<(), ClusterError> {
        let own_hash = self.endpoints.load().certificate_hash;
        let endpoints = self.source.load_endpoints(Some(own_hash), true).await?;
        self.endpoints.store(Arc::new(endpoints));
        Ok(())
    }

    async fn reload_on_request(self: Arc<Self>) {
        loop {
            self.reload_requested.notified().await;
            let own_hash = self.endpoints.load().certificate_hash;
            match self.source.load_endpoints(Some(own_hash), false).await {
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
    async fn load_endpoints(
        &self,
        certificate_hash: Option<u64>,
        replaces_key: bool,
    ) -> Result<TlsEndpoints, ClusterError> {
        // A caller that is no member replaces no key.
        let hashes = [self.location_hash, self.location_hash.and(certificate_hash)];
        let required_hashes = Vec::from_iter(hashes.into_iter().flatten());
        let load = || {
            self.load_or_create_record(&required_hashes, certificate_hash.filter(|_| replaces_key))
        };
        build_endpoints(RetryPolicy::TRANSIENT.run(load, |_| true).await?)
    }

    async fn load_or_create_record(
        &self,
        required_hashes: &[u64],
        replaced_hash: Option<u64>,
    ) -> Result<IdentityRecord, ClusterError> {
        // Nodes that start together, each at a location of its own, conflict many times.
        for delay in RetryPolicy::CONFLICT.list_delays() {
            let (stored, etag) = self
                .store
                .read_verified_record::<IdentityRecord>(PATH)
                .await?;
            let mut origin_hashes = Vec::new();
            if let Some(record) = &stored {
                origin_hashes.push(xxh3_64(&record.certificate_der));
                origin_hashes.extend(&record.origin_hashes);
            }
            let mut missing_hashes = required_hashes.to_vec();
            missing_hashes.retain(|hash| !origin_hashes.contains(hash));
            if let Some(record) = stored.filter(|_| {
                origin_hashes.first() != replaced_hash.as_ref() && missing_hashes.is_empty()
            }) {
                return Ok(record);
            }
            origin_hashes.splice(..0, missing_hashes);
            origin_hashes.truncate(MAX_ORIGIN_COUNT);
            // The default validity period, 1975 to 4096, makes handshakes independent of wall clocks.
            let generated = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])
                .map_err(convert_error)?;
            let record = IdentityRecord {
                certificate_der: generated.cert.der().to_vec(),
                private_key_der: generated.signing_key.serialize_der(),
                origin_hashes,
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
}

/// Returns whether `error` of a handshake means that the peer has another key, or speaks no TLS.
pub(super) fn is_rejection(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

fn build_endpoints(record: IdentityRecord) -> Result<TlsEndpoints, ClusterError> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let certificate_hash = xxh3_64(&record.certificate_der);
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
        certificate_hash,
        acceptor: Arc::new(server).into(),
        connector: Arc::new(client).into(),
    })
}

fn convert_error(error: impl ToString) -> ClusterError {
    ClusterError::Tls {
        cause: error.to_string(),
    }
}

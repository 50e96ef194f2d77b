//! Starts and stops the emulator, and controls it from the same process.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::RwLock;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::catalog::{self, RestCatalog};
use crate::connection::Connection;
use crate::faults::FaultInjector;
use crate::partitioning::Peers;
use crate::recorder::Recorder;
use crate::replication::{Replica, Replication};
use crate::s3::S3Service;
use crate::store::Store;
use crate::throttle::Throttle;
use crate::virtual_objects::{VirtualObjectSource, VirtualObjects};
use crate::{Counters, Fault, FaultRule, LatencyProfile, Partitioning, RequestRecord, TlsFiles};

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum EmulatorError {
    #[error("invalid latency profile {name_or_file:?}: {reason}")]
    InvalidProfile {
        name_or_file: String,
        reason: String,
    },
    #[error("cannot use data directory {path}: {source}")]
    DataDirectory { path: PathBuf, source: io::Error },
    #[error("cannot create bucket {bucket:?}: {reason}")]
    CreateBucket { bucket: String, reason: String },
    #[error("cannot use {} with {}: {reason}", files.certificate_path.display(), files.private_key_path.display())]
    Tls { files: TlsFiles, reason: String },
    #[error("peer_index is {peer_index}, but there are {peer_count} peers")]
    InvalidPeerIndex {
        peer_index: usize,
        peer_count: usize,
    },
    #[error("cannot listen on {address}: {source}")]
    Listen {
        address: SocketAddr,
        source: io::Error,
    },
    #[error("cannot set up the emulator's threads or signal handlers: {0}")]
    Runtime(#[from] io::Error),
}

#[derive(Clone, Debug)]
pub struct EmulatorConfig {
    pub listen: SocketAddr,
    /// Objects are the files `BUCKET/KEY` in this directory. It is scanned once, at the start.
    pub data_directory: PathBuf,
    pub profile: LatencyProfile,
    /// Buckets to create unless they exist.
    pub buckets: Vec<String>,
    /// Secret keys by access key id. Unless it is empty, S3 requests must be signed with one.
    pub credentials: HashMap<String, String>,
    pub thread_count: usize,
    pub replication: Replication,
    /// Excludes `replication`.
    pub partitioning: Option<Partitioning>,
    /// Excludes `replication`.
    pub virtual_objects: Option<Arc<dyn VirtualObjectSource>>,
    /// Also accepts HTTPS on `listen`.
    pub tls: Option<TlsFiles>,
}

impl EmulatorConfig {
    /// A free loopback port, two threads and no added latency.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data_directory: data_directory.into(),
            profile: LatencyProfile::default(),
            buckets: Vec::new(),
            credentials: HashMap::new(),
            thread_count: 2,
            replication: Replication::Disabled,
            partitioning: None,
            virtual_objects: None,
            tls: None,
        }
    }

    #[must_use]
    pub fn with_bucket(mut self, bucket: &str) -> Self {
        self.buckets.push(bucket.to_owned());
        self
    }
}

/// What all connections share.
pub(crate) struct State {
    pub s3: S3Service,
    pub catalog: RestCatalog,
    pub profile: RwLock<LatencyProfile>,
    pub faults: FaultInjector,
    pub throttle: Throttle,
    pub recorder: Recorder,
    pub start_time: Instant,
    pub store: Arc<Store>,
    pub replica: Option<Arc<Replica>>,
    pub peers: Option<Peers>,
    pub tls: Option<tokio_rustls::TlsAcceptor>,
}

impl State {
    /// Returns the result of `read` if `path` had its shared version before and after the call.
    pub fn read_shared_object<T>(&self, path: &str, read: impl FnOnce() -> T) -> Option<T> {
        let is_shared = || match (&self.replica, &self.store.replication_log) {
            (Some(replica), _) => replica.has_valid_copy(path),
            (None, log) => log.as_ref().is_some_and(|log| log.is_shared(path)),
        };
        is_shared().then(read).filter(|_| is_shared())
    }
}

/// A running emulator. It has its own threads, so it works inside or outside an async runtime.
/// Dropping it closes the listener and every connection.
pub struct Emulator {
    address: SocketAddr,
    state: Arc<State>,
    shutdown: CancellationToken,
    threads: Vec<JoinHandle<()>>,
}

impl Emulator {
    /// Returns once the emulator accepts connections.
    pub fn start(config: EmulatorConfig) -> Result<Self, EmulatorError> {
        let to_directory_error = |source| EmulatorError::DataDirectory {
            path: config.data_directory.clone(),
            source,
        };
        let mut store = Store::open(&config.data_directory).map_err(to_directory_error)?;
        if let Replication::Primary { prefix } = &config.replication {
            store.start_replication_log(prefix);
        }
        store.virtual_objects = config.virtual_objects.map(VirtualObjects::new);
        let store = Arc::new(store);
        let replica = match &config.replication {
            Replication::Replica {
                primary_url,
                source_url,
            } => Some(Arc::new(Replica::new(
                primary_url,
                source_url,
                store.clone(),
            ))),
            _ => None,
        };
        let state = Arc::new(State {
            s3: S3Service::new(store.clone(), config.credentials),
            catalog: RestCatalog::open(store.clone()).map_err(to_directory_error)?,
            profile: RwLock::new(config.profile),
            faults: FaultInjector::default(),
            throttle: Throttle::default(),
            recorder: Recorder::default(),
            start_time: std::time::Instant::now().into(),
            store,
            replica,
            peers: config.partitioning.as_ref().map(Peers::new).transpose()?,
            tls: config
                .tls
                .as_ref()
                .map(TlsFiles::build_acceptor)
                .transpose()?,
        });
        let listener = bind_listener(config.listen).map_err(|source| EmulatorError::Listen {
            address: config.listen,
            source,
        })?;
        let mut emulator = Self {
            address: listener.local_addr()?,
            state: state.clone(),
            shutdown: CancellationToken::new(),
            threads: Vec::new(),
        };
        for bucket in &config.buckets {
            emulator.create_bucket(bucket)?;
        }
        let workers = (0..config.thread_count.max(1))
            .map(|_| emulator.spawn_worker())
            .collect::<io::Result<Vec<_>>>()?;
        let _runtime_context = workers[0].enter();
        if let Some(replica) = &state.replica {
            tokio::spawn(replica.clone().follow_log());
        }
        tokio::spawn(accept_connections(
            TcpListener::from_std(listener)?,
            state,
            workers.clone(),
        ));
        Ok(emulator)
    }

    /// Starts a thread with its own event loop and timers.
    fn spawn_worker(&mut self) -> io::Result<Handle> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let shutdown = self.shutdown.clone();
        let thread = std::thread::Builder::new().name("emulator".to_owned());
        self.threads
            .push(thread.spawn(move || runtime.block_on(shutdown.cancelled()))?);
        Ok(handle)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The S3 endpoint URL, without a trailing slash.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// The URI of the Iceberg REST catalog.
    pub fn catalog_uri(&self) -> String {
        format!(
            "{}/{}",
            self.endpoint(),
            catalog::PATH_PREFIX.trim_end_matches('/')
        )
    }

    /// Creates `bucket` unless it exists.
    pub fn create_bucket(&self, bucket: &str) -> Result<(), EmulatorError> {
        self.state
            .store
            .create_bucket(bucket)
            .map_err(|error| EmulatorError::CreateBucket {
                bucket: bucket.to_owned(),
                reason: error.to_string(),
            })
    }

    pub fn set_profile(&self, profile: LatencyProfile) {
        *self.state.profile.write() = profile;
    }

    /// Adds a rule after the existing ones. The first rule that selects a request applies.
    pub fn add_fault(&self, rule: FaultRule) {
        self.state.faults.add_rule(rule);
    }

    /// Removes all rules, which also releases held replies.
    pub fn clear_faults(&self) {
        self.state.faults.clear_rules();
    }

    /// Holds the replies to requests whose `BUCKET/KEY` starts with `prefix`. For other
    /// conditions, add a rule with [`Fault::HoldReply`].
    pub fn hold_replies(&self, prefix: &str) {
        self.add_fault(FaultRule::new(prefix, Fault::HoldReply));
    }

    pub fn count_held_replies(&self) -> usize {
        self.state.faults.count_held_replies()
    }

    /// Sends all held replies and stops holding new ones.
    pub fn release_replies(&self) {
        self.state.faults.release_replies();
    }

    pub fn get_counters(&self) -> Counters {
        self.state.recorder.get_counters()
    }

    pub fn reset_counters(&self) {
        self.state.recorder.reset_counters();
    }

    /// Clears the request log and records up to a million further requests.
    pub fn start_request_log(&self) {
        self.state.recorder.start_log();
    }

    /// Returns the recorded requests in arrival order, including those not yet answered.
    pub fn list_requests(&self) -> Vec<RequestRecord> {
        self.state.recorder.list_requests()
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.shutdown.cancel();
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a worker's panic.
            let _ = thread.join();
        }
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Assigns connections to `workers` in rotation.
async fn accept_connections(listener: TcpListener, state: Arc<State>, workers: Vec<Handle>) {
    for (connection_id, worker) in (0..).zip(workers.iter().cycle()) {
        match listener
            .accept()
            .await
            .and_then(|(stream, _)| stream.into_std())
        {
            // An error ends only its own connection, and is usually the client closing it.
            Ok(stream) => {
                drop(worker.spawn(Connection::serve(state.clone(), stream, connection_id)))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

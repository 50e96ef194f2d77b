//! The `lakeseek emulator` command.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Emulator, EmulatorConfig, EmulatorError, LatencyProfile, Partitioning, Replication, TlsFiles,
    VirtualObjectSource,
};

const MAX_DEFAULT_THREADS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Address to listen on. Port 0 selects a free port. The control endpoint has no authentication.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Directory that holds each object as the file BUCKET/KEY.
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// Latency profile: brief, lognormal, correlated, throttled, cold-s3, none, or a TOML file.
    #[arg(long, value_name = "NAME_OR_FILE", default_value = "brief")]
    pub profile: String,
    /// Bucket to create unless it exists. Can be repeated.
    #[arg(long = "bucket", value_name = "NAME")]
    pub buckets: Vec<String>,
    /// Test key that S3 requests must be signed with. Can be repeated [default: accept any].
    #[arg(long = "credential", value_name = "ID:SECRET", value_parser = parse_credential)]
    pub credentials: Vec<(String, String)>,
    /// PEM certificate with which the same port also serves HTTPS.
    #[arg(
        long = "tls-certificate",
        value_name = "FILE",
        requires = "private_key_path"
    )]
    pub certificate_path: Option<PathBuf>,
    /// PEM private key of --tls-certificate.
    #[arg(long = "tls-key", value_name = "FILE", requires = "certificate_path")]
    pub private_key_path: Option<PathBuf>,
    /// Number of serving threads [default: one per core, at most 8].
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// Let replicas serve copies of the objects whose BUCKET/KEY starts with this prefix.
    #[arg(
        long = "replicate",
        value_name = "PREFIX",
        conflicts_with = "primary_url"
    )]
    pub replicated_prefix: Option<String>,
    /// Run as a replica of the emulator at this URL, which must have --replicate.
    #[arg(long = "primary", value_name = "URL", value_parser = parse_http_url)]
    pub primary_url: Option<String>,
    /// Another replica from which to download copies [default: the primary].
    #[arg(long = "copy-from", value_name = "URL", value_parser = parse_http_url, requires = "primary_url")]
    pub source_url: Option<String>,
    /// Spread the objects whose BUCKET/KEY starts with this prefix over --peers. The first peer holds the others.
    #[arg(long = "partition", value_name = "PREFIX", requires_all = ["peer_urls", "peer_index"], conflicts_with_all = ["primary_url", "replicated_prefix"])]
    pub partitioned_prefix: Option<String>,
    /// Select an owner by only this many path components after --partition, so that a listing of such a directory needs one peer. The first peer then holds only shorter paths.
    #[arg(long, value_name = "COUNT", requires = "partitioned_prefix")]
    pub partition_depth: Option<NonZeroUsize>,
    /// Redirect reads of at least 1 MiB to the object's owner, instead of forwarding them. Clients must follow status 307.
    #[arg(long = "redirect-large-reads", requires = "partitioned_prefix")]
    pub redirects_large_reads: bool,
    /// The URLs of all emulators of a partitioned store, in the same order on each.
    #[arg(long = "peers", value_name = "URL", value_delimiter = ',', value_parser = parse_http_url, requires = "partitioned_prefix")]
    pub peer_urls: Vec<String>,
    /// The index of this emulator in --peers, from 0.
    #[arg(long, value_name = "INDEX", requires = "partitioned_prefix")]
    pub peer_index: Option<usize>,
}

fn parse_http_url(text: &str) -> Result<String, &'static str> {
    let url = url::Url::parse(text)
        .ok()
        .filter(|url| url.scheme() == "http");
    url.map(String::from).ok_or("expected http://HOST:PORT")
}

fn parse_credential(text: &str) -> Result<(String, String), &'static str> {
    let (id, secret) = text.split_once(':').ok_or("expected ID:SECRET")?;
    Ok((id.to_owned(), secret.to_owned()))
}

/// Prints the endpoint URL as the first line of standard output, then serves until SIGINT or
/// SIGTERM.
pub async fn run(
    arguments: Arguments,
    virtual_objects: Option<Arc<dyn VirtualObjectSource>>,
) -> Result<(), EmulatorError> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let default_threads = std::thread::available_parallelism()?
        .get()
        .min(MAX_DEFAULT_THREADS);
    let replication = match (arguments.primary_url, arguments.replicated_prefix) {
        (Some(primary_url), _) => Replication::Replica {
            source_url: arguments.source_url.unwrap_or_else(|| primary_url.clone()),
            primary_url,
        },
        (None, Some(prefix)) => Replication::Primary { prefix },
        (None, None) => Replication::Disabled,
    };
    let emulator = Emulator::start(EmulatorConfig {
        replication,
        partitioning: arguments.partitioned_prefix.zip(arguments.peer_index).map(
            |(prefix, peer_index)| Partitioning {
                prefix,
                depth: arguments.partition_depth.map(NonZeroUsize::get),
                redirects_large_reads: arguments.redirects_large_reads,
                peer_urls: arguments.peer_urls,
                peer_index,
            },
        ),
        virtual_objects,
        tls: arguments
            .certificate_path
            .zip(arguments.private_key_path)
            .map(|(certificate_path, private_key_path)| TlsFiles {
                certificate_path,
                private_key_path,
            }),
        listen: arguments.listen,
        data_directory: arguments.data_directory,
        profile: LatencyProfile::load(&arguments.profile)?,
        buckets: arguments.buckets,
        credentials: arguments.credentials.into_iter().collect(),
        thread_count: arguments.threads.map_or(default_threads, NonZeroUsize::get),
    })?;
    println!("{}", emulator.endpoint());
    tracing::info!(
        profile = arguments.profile,
        catalog = emulator.catalog_uri(),
        "S3 emulator is listening"
    );
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    Ok(())
}

//! The `lakeseek emulator` command.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use tokio::signal::unix::{SignalKind, signal};

use crate::{Emulator, EmulatorConfig, EmulatorError, LatencyProfile};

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
    /// Number of serving threads [default: one per core, at most 8].
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
}

fn parse_credential(text: &str) -> Result<(String, String), &'static str> {
    let (id, secret) = text.split_once(':').ok_or("expected ID:SECRET")?;
    Ok((id.to_owned(), secret.to_owned()))
}

/// Prints the endpoint URL as the first line of standard output, then serves until SIGINT or
/// SIGTERM.
pub async fn run(arguments: Arguments) -> Result<(), EmulatorError> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let default_threads = std::thread::available_parallelism()?
        .get()
        .min(MAX_DEFAULT_THREADS);
    let emulator = Emulator::start(EmulatorConfig {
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

//! An S3 emulator with latency profiles, fault injection and a small Iceberg REST catalog.
//!
//! ```
//! use lakeseek_emulator::{Emulator, EmulatorConfig, Fault, FaultRule};
//!
//! let directory = tempfile::tempdir()?;
//! let emulator = Emulator::start(EmulatorConfig::new(directory.path()).with_bucket("lake"))?;
//! emulator.add_fault(FaultRule::new("lake/data/", Fault::FlipBit).with_suffix(".parquet"));
//! println!("S3 endpoint: {}", emulator.endpoint());
//! assert_eq!(emulator.get_counters().total.gets, 0);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Throughout this crate a *path* is the decoded request path without its leading slash, which is
//! `BUCKET/KEY` for an object.

#![forbid(unsafe_code)]

mod catalog;
mod command;
mod connection;
mod control;
mod faults;
mod forwarding;
mod ownership;
mod partitioning;
mod profile;
mod recorder;
mod replication;
mod request;
mod response;
mod s3;
mod server;
mod store;
mod throttle;
mod tls;
mod virtual_objects;

pub use command::{Arguments, run};
pub use faults::{Fault, FaultRule};
pub use ownership::Partitioning;
pub use profile::{Bursts, Distribution, LatencyProfile, Penalty};
pub use recorder::{Counters, RequestCounts, RequestRecord};
pub use replication::Replication;
pub use server::{Emulator, EmulatorConfig, EmulatorError};
pub use throttle::RateLimit;
pub use tls::TlsFiles;
pub use virtual_objects::{VirtualObject, VirtualObjectSource, format_virtual_etag};

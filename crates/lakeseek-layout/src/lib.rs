//! Table layout for lakeseek: the advisor, the clustered writer and the optimizer.

#![forbid(unsafe_code)]

pub mod advise;
pub mod append;
mod clustering;
mod column_path;
pub mod commit;
pub mod configuration;
mod error;
mod job;
mod lineage;
mod live_files;
pub mod optimize;
mod verification;
pub mod writer;

pub use clustering::{ClusteringOptions, Layout, Progress};
pub use error::LayoutError;

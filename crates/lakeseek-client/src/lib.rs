//! Rust client for lakeseek.
//!
//! The client sends each lookup to a replica of the key's shard, and repeats it on another node
//! if that one fails or stops responding. It needs a Tokio runtime.
//!
//! ```no_run
//! use lakeseek_client::{Client, KeyText, LookupRequest};
//!
//! # async fn run() -> lakeseek_client::Result<()> {
//! let client = Client::from_url("http://127.0.0.1:8080")?;
//! let request = LookupRequest {
//!     key: Some(KeyText("42".into())),
//!     from: Some("2019-03-01".into()),
//!     to: Some("2019-06-01".into()),
//!     ..LookupRequest::default()
//! };
//! let rows = client.get_rows("history", &request).await?;
//! println!("{} rows in snapshot {:?}", rows.row_count(), rows.snapshot.snapshot_id);
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod attempts;
mod balancing;
mod budget;
mod client;
mod config;
mod dispatch;
mod ejection;
mod error;
mod node;
mod random;
mod response;
mod routing;
#[cfg(test)]
mod simulation;
mod transport;
mod window;
mod zone;

pub use client::{Client, Rows};
pub use config::ClientConfig;
pub use error::{ClientError, Result};
pub use lakeseek_types::wire::{
    self, Columns, KeyParts, KeyText, LookupRequest, Order, SnapshotInfo,
};
pub use response::{Format, RawResponse};

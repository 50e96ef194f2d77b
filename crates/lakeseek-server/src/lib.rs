//! The lakeseek node: HTTP API, authentication, configuration and wiring.

// Proving that the future of a request is `Send` walks the whole lookup path.
#![recursion_limit = "256"]
#![forbid(unsafe_code)]

mod auth;
pub mod checks;
pub mod cluster_record;
pub mod config;
mod context;
mod encode;
mod http;
mod indexes;
mod joins;
mod known_nodes;
pub mod monitoring;
mod node;
mod node_options;
mod node_registration;
mod reconfiguration;
mod reload;
mod runtimes;
mod telemetry;
mod transfer_pacing;
mod vending;

pub use config::Config;
pub use node::run_node;
pub use node_options::{NodeOptions, resolve_address};

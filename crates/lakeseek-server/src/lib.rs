//! The lakeseek node: lookup path, indexer, merger and HTTP API.

pub mod config;
mod context;
pub mod covering;
mod node_options;

pub use config::Config;
pub use context::NodeContext;
pub use node_options::NodeOptions;

//! Rust client for lakeseek.

//! Deterministic simulation of the real cluster code, with seeded scheduling, clocks and faults.
//!
//! Replay one seed, or run more than the default 300:
//!
//! ```text
//! LAKESEEK_SIMULATION_SEEDS=17 cargo test -p lakeseek-cluster --test simulation linearizable
//! LAKESEEK_SIMULATION_SEEDS=0..20000 cargo test -p lakeseek-cluster --test simulation linearizable
//! ```

mod activation;
mod clocks;
mod cost;
mod nodes;
mod outages;
mod partial_faults;
mod partitions;
mod random_faults;
mod reachability;
mod restores;
mod scenarios;
mod voters;

use lakeseek_test_support::{executor, world};

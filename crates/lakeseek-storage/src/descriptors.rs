//! The shares of the open-file limit that connections to stores may take.
//!
//! A node gives a third to its clients, and also needs descriptors for segments and peers.

use rustix::process::{Resource, getrlimit};

/// Returns the open-file limit divided by `divisor`, and at least 1.
pub(crate) fn get_descriptor_share(divisor: u64) -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / divisor).clamp(1, u32::MAX.into()) as usize
}

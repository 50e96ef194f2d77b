//! The `[limits]` section.

use std::num::NonZeroU32;

use anyhow::ensure;
use bytesize::ByteSize;
use lakeseek_query::RequestLimits;
use serde::Deserialize;

use super::memory::MIN_MEMORY_BYTES;
use super::ranges::check_size;

/// Bounds on requests and on a node's resources.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_key_size: ByteSize,
    pub max_batch_keys: usize,
    pub max_request_size: ByteSize,
    pub max_response_size: ByteSize,
    /// For the whole node. `None` depends on the machine.
    pub max_memory: Option<ByteSize>,
    /// A cap on the bytes that all lookups in progress on a node may read from storage.
    pub max_read_memory: ByteSize,
    /// A cap on the part of `max_memory` for indexing.
    pub max_indexing_memory: Option<ByteSize>,
    /// For each caller on each node. Every key of a batch counts.
    pub max_lookups_per_second: Option<NonZeroU32>,
    /// The most storage reads of one lookup or batch, without hedges and retries.
    pub max_reads: Option<NonZeroU32>,
    /// A cap on client connections, which memory and the open-file limit also bound.
    pub max_connections: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_key_size: ByteSize::kib(16),
            max_batch_keys: 1_000,
            max_request_size: ByteSize::mib(1),
            max_response_size: ByteSize::mib(64),
            max_memory: None,
            max_read_memory: ByteSize::mib(512),
            max_indexing_memory: None,
            max_lookups_per_second: None,
            max_reads: None,
            max_connections: const { NonZeroU32::new(65_536).unwrap() },
        }
    }
}

impl Limits {
    pub(crate) fn get_request_limits(&self) -> RequestLimits {
        RequestLimits {
            max_key_size: self.max_key_size,
            max_batch_keys: self.max_batch_keys,
            max_response_size: self.max_response_size,
            max_read_memory: self.max_read_memory,
        }
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.max_batch_keys > 0,
            "max_batch_keys is 0; expected at least 1"
        );
        check_size("max_key_size", self.max_key_size, ByteSize::b(1))?;
        check_size("max_request_size", self.max_request_size, ByteSize::b(128))?;
        check_size(
            "max_response_size",
            self.max_response_size,
            ByteSize::kib(1),
        )?;
        if let Some(size) = self.max_memory {
            check_size("max_memory", size, ByteSize::b(MIN_MEMORY_BYTES))?;
        }
        check_size("max_read_memory", self.max_read_memory, ByteSize::mib(1))?;
        self.max_indexing_memory.map_or(Ok(()), |size| {
            check_size("max_indexing_memory", size, ByteSize::mib(1))
        })
    }
}

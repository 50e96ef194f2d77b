//! Divides `limits.max_memory` among a node's consumers.

use std::num::NonZero;

use anyhow::ensure;
use bytesize::{ByteSize, GIB, KIB, MIB};
use lakeseek_indexer::{IndexConfig, SLOT_MEMORY_BYTES};
use lakeseek_runtime::MemoryShares;
use sysinfo::{Process, ProcessesToUpdate, System};

use super::Config;

const DEFAULT_BYTES_PER_CORE: u64 = 3 * GIB;
/// The program, its threads and its metadata. A sixth of the limit is added for the index's caches,
/// connections and fragmentation.
const BASE_BYTES: u64 = 96 * MIB;
/// The tasks, connections and open segments of an idle index, beyond those that the base includes.
const BYTES_PER_INDEX: u64 = MIB;
const BASE_INDEX_COUNT: u64 = 16;
/// The tasks, manifest and open segments of a shard. A node can be assigned every shard.
const BYTES_PER_SHARD: u64 = 32 * KIB;
pub(super) const MIN_MEMORY_BYTES: u64 = 256 * MIB;
/// The part of the limit that allows one connection. An idle one takes about a tenth of this.
const BYTES_PER_CONNECTION: u64 = 192 * KIB;
/// A resident index takes this many quarters of its `max_resident_size`: two versions that share no
/// row, and the rows that wait for their insertion.
const RESIDENT_QUARTER_COUNT: u64 = 9;
/// By default, the joined indexes together may have this fraction of the memory for reservations.
const DEFAULT_RESIDENT_DIVISOR: u64 = 5;

#[derive(Clone, Copy, Debug)]
pub struct MemoryPlan {
    pub limit_bytes: u64,
    pub cache_bytes: u64,
    /// For the file records and page directories of all indexes.
    pub file_cache_bytes: u64,
    /// For the metadata of segments that are read from the index store.
    pub segment_cache_bytes: u64,
    pub max_connection_count: u64,
    pub shares: MemoryShares,
    default_resident_bytes: u64,
}

impl MemoryPlan {
    /// Returns the `max_resident_size` of a joined index, or its default.
    pub fn get_max_resident_bytes(&self, index: &IndexConfig) -> u64 {
        (index.max_resident_size).map_or(self.default_resident_bytes, |size| size.as_u64())
    }
}

impl Config {
    /// Returns the bytes of `limits.max_memory`, or of its default.
    pub fn resolve_memory_limit(&self) -> u64 {
        self.limits
            .max_memory
            .map_or_else(choose_default_limit, |size| size.as_u64())
    }

    pub(crate) fn plan_memory(&self) -> anyhow::Result<MemoryPlan> {
        let limits = &self.limits;
        let limit_bytes = self.resolve_memory_limit();
        let cache_bytes = self.cache_size.as_u64().min(limit_bytes / 6);
        let free_bytes = limit_bytes - BASE_BYTES - limit_bytes / 6 - cache_bytes;
        let index_count = self.indexes.len() as u64;
        let max_index_count = BASE_INDEX_COUNT + free_bytes / 3 * 2 / BYTES_PER_INDEX;
        ensure!(
            index_count <= max_index_count,
            "limits.max_memory ({}) allows {max_index_count} indexes, and the configuration has \
             {index_count}; raise it, or divide the indexes among several clusters",
            ByteSize(limit_bytes)
        );
        let index_bytes = index_count.saturating_sub(BASE_INDEX_COUNT) * BYTES_PER_INDEX;
        let shard_bytes: u64 = self
            .indexes
            .iter()
            .filter_map(|index| index.min_shard_count)
            .map(|count| (u64::from(count) * BYTES_PER_SHARD).saturating_sub(BYTES_PER_INDEX))
            .sum();
        let max_shard_bytes = free_bytes / 3 * 2 - index_bytes;
        ensure!(
            shard_bytes <= max_shard_bytes,
            "limits.max_memory ({}) allows {} for shards, and the indexes' min_shard_count needs \
             {}; raise max_memory, or lower min_shard_count",
            ByteSize(limit_bytes),
            ByteSize(max_shard_bytes),
            ByteSize(shard_bytes)
        );
        let unassigned_bytes = free_bytes - index_bytes - shard_bytes;
        let joined_count = self.iter_joined_indexes().count().max(1) as u64;
        let default_resident_bytes = unassigned_bytes / DEFAULT_RESIDENT_DIVISOR / joined_count;
        let resident_bytes = self
            .iter_joined_indexes()
            .map(|it| (it.max_resident_size).map_or(default_resident_bytes, |size| size.as_u64()))
            .fold(0, u64::saturating_add);
        ensure!(
            resident_bytes <= unassigned_bytes / 3,
            "limits.max_memory ({}) allows {} for joined indexes, and their max_resident_size totals \
             {}; raise max_memory, or lower max_resident_size",
            ByteSize(limit_bytes),
            ByteSize(unassigned_bytes / 3),
            ByteSize(resident_bytes)
        );
        let total_bytes = unassigned_bytes - resident_bytes * RESIDENT_QUARTER_COUNT / 4;
        let min_indexing_bytes = MemoryShares::add_headroom(SLOT_MEMORY_BYTES).min(total_bytes / 2);
        let indexing_cap = limits
            .max_indexing_memory
            .map(|size| MemoryShares::add_headroom(size.as_u64()));
        Ok(MemoryPlan {
            limit_bytes,
            cache_bytes,
            file_cache_bytes: (limit_bytes / 20).min(GIB),
            segment_cache_bytes: (limit_bytes / 20).min(GIB),
            max_connection_count: limit_bytes / BYTES_PER_CONNECTION,
            default_resident_bytes,
            shares: MemoryShares {
                limit_bytes,
                total_bytes,
                max_lookup_bytes: total_bytes - min_indexing_bytes,
                max_indexing_bytes: (total_bytes / 3 * 2).min(indexing_cap.unwrap_or(u64::MAX)),
            },
        })
    }
}

fn choose_default_limit() -> u64 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get) as u64;
    (core_count * DEFAULT_BYTES_PER_CORE)
        .min(read_available_bytes().unwrap_or(u64::MAX) / 4 * 3)
        .max(MIN_MEMORY_BYTES)
}

/// Returns the least of the machine's memory and the limits of this process's cgroups.
fn read_available_bytes() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    system.refresh_processes(ProcessesToUpdate::Some(&[pid]), false);
    let own_limits = system.process(pid).and_then(Process::cgroup_limits);
    let cgroup_limits = [own_limits, system.cgroup_limits()].into_iter().flatten();
    cgroup_limits
        .map(|limits| limits.total_memory)
        .chain([system.total_memory()])
        .filter(|byte_count| *byte_count > 0)
        .min()
}

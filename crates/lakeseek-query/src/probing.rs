//! Probes the index within the memory budget.
//!
//! The size of a key's records is unknown until they are decoded. So a probe first runs on the
//! serving thread, with a small limit. If that is too low, it is repeated at low priority with ever
//! larger reservations, which wastes at most the work of the last attempt again.

use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::future::try_join_all;
use lakeseek_index::{ProbeOutput, ProbeTarget};
use lakeseek_metadata::VersionState;
use lakeseek_replica::{MAX_INLINE_PROBE_BYTES, ProbeAttempt, ProbeError, ProbeMemory, Prober};
use lakeseek_runtime::box_future;
use lakeseek_types::{Key, OrderRange};
use tokio::time::Instant;

use crate::cost::Priority;
use crate::error::Result;
use crate::memory::HeldMemory;
use crate::{Query, QueryEngine};

/// The limit of each probe of a batch that runs concurrently with the others.
const BATCH_PROBE_BYTES: u64 = 64 << 10;
const GROWTH_FACTOR: u64 = 8;

/// What one lookup needs to probe the index and read rows.
#[derive(Clone, Copy)]
pub(crate) struct IndexReader<'a> {
    pub engine: &'a QueryEngine,
    pub prober: &'a Prober,
    pub query: &'a Query,
    pub options: AttemptOptions,
    /// The reads of this attempt at this version.
    pub read_count: &'a AtomicUsize,
}

/// How a repeated attempt of a lookup avoids the failure of an earlier one.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptOptions {
    /// Probes the index store, because a replica has returned outdated value blocks.
    pub bypasses_replicas: bool,
    /// Reads the data files, because included values could not be read.
    pub bypasses_values: bool,
}

/// What to look for.
#[derive(Clone, Copy)]
pub(crate) struct ProbeScope<'a> {
    pub state: &'a VersionState,
    pub range: OrderRange,
    pub target: &'a ProbeTarget,
}

pub(crate) struct Probed {
    pub output: ProbeOutput,
    pub memory: HeldMemory,
}

impl Probed {
    /// Returns where the output is processed.
    pub fn choose_priority(&self) -> Priority {
        Priority::choose(0, self.output.memory_bytes)
    }
}

impl IndexReader<'_> {
    /// `held_bytes` is the size of the lookup's earlier outputs.
    pub async fn probe_key(
        self,
        scope: ProbeScope<'_>,
        key: &Key,
        held_bytes: u64,
    ) -> Result<Probed> {
        let memory = ProbeMemory::from_inline_bytes(MAX_INLINE_PROBE_BYTES);
        match self.attempt_probe(scope, key, &memory).await {
            Err(ProbeError::ExceedsMemory { required_bytes }) => {
                box_future(|| self.probe_large_key(scope, key, required_bytes, held_bytes)).await
            }
            result => self.hold_output(result?, HeldMemory::default()),
        }
    }

    /// Probes all `keys` at once. Returns `None` for those that need [`Self::probe_key`].
    pub async fn probe_small_keys(
        self,
        scope: ProbeScope<'_>,
        keys: &[Key],
    ) -> Result<Vec<Option<Probed>>> {
        let memory = &ProbeMemory::from_inline_bytes(BATCH_PROBE_BYTES);
        try_join_all(keys.iter().map(|key| async move {
            match self.attempt_probe(scope, key, memory).await {
                Err(ProbeError::ExceedsMemory { .. }) => Ok(None),
                // Outputs that are too small to reserve one by one add up.
                result => self
                    .hold_output(result?, self.query.memory.create_holder())
                    .map(Some),
            }
        }))
        .await
    }

    async fn probe_large_key(
        self,
        scope: ProbeScope<'_>,
        key: &Key,
        mut required_bytes: u64,
        held_bytes: u64,
    ) -> Result<Probed> {
        let lookup_memory = &self.query.memory;
        if self.query.large_slot.lock().is_none() {
            let slot = self.engine.large_lookups.acquire_slot(self.query.deadline);
            let slot = slot.await?;
            *self.query.large_slot.lock() = Some(slot);
        }
        let mut max_bytes = MAX_INLINE_PROBE_BYTES;
        loop {
            let available_bytes = lookup_memory.check_entry_size(held_bytes, required_bytes)?;
            max_bytes = (GROWTH_FACTOR * max_bytes)
                .max(2 * required_bytes)
                .min(available_bytes);
            let reserved_bytes = ProbeMemory::count_reserved_bytes(max_bytes);
            let reservation = lookup_memory.reserve_bytes(reserved_bytes, self.get_max_wait());
            let memory = ProbeMemory::from_reservation(reservation.await?);
            match self.attempt_probe(scope, key, &memory).await {
                Err(ProbeError::ExceedsMemory {
                    required_bytes: byte_count,
                }) => required_bytes = byte_count.max(max_bytes + 1),
                result => return self.hold_output(result?, memory.into_reservation().into()),
            }
        }
    }

    async fn attempt_probe(
        self,
        scope: ProbeScope<'_>,
        key: &Key,
        memory: &ProbeMemory,
    ) -> Result<ProbeOutput, ProbeError> {
        let attempt = ProbeAttempt::new(scope.state, key, scope.range, scope.target, memory);
        match self.options.bypasses_replicas {
            false => self.prober.run_attempt(attempt).await,
            true => box_future(|| self.prober.probe_current_manifest(attempt)).await,
        }
    }

    fn hold_output(self, output: ProbeOutput, mut memory: HeldMemory) -> Result<Probed> {
        self.query
            .memory
            .hold_bytes(&mut memory, output.memory_bytes)?;
        Ok(Probed { output, memory })
    }

    /// Runs one step of the lookup.
    pub async fn run_computation<T: Send + 'static>(
        self,
        priority: Priority,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fetcher = &self.engine.fetcher;
        fetcher.run_at_priority(self.query, priority, work).await
    }

    /// Returns how long a large lookup may wait for a resource.
    pub fn get_max_wait(self) -> Duration {
        self.query
            .deadline
            .saturating_duration_since(Instant::now())
            / 4
    }
}

//! Probes over RPC, with failover and hedging between a shard's replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use lakeseek_cluster::rpc::methods::PROBE_METHOD;
use lakeseek_index::included::FoundRow;
use lakeseek_index::{PageLimit, ProbeOutput, ProbeQuery, ProbeTarget};
use lakeseek_metadata::VersionNonce;
use lakeseek_storage::{HedgeCause, run_hedged};
use lakeseek_types::{Entry, FileRecord, Key, NodeInfo, OrderRange, ProbeHit, Shard, Version};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::error::ProbeError;
use crate::metrics::METRICS;
use crate::placement::GenerationId;
use crate::probe_memory::{MAX_INLINE_PROBE_BYTES, ProbeMemory};
use crate::prober::{ProbeAttempt, Prober};
use crate::service::ReplicaService;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For a probe with a reservation, which runs at low priority.
const LARGE_CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_MEMORY_WAIT: Duration = Duration::from_millis(250);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(2);
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct ProbeRequest<'a> {
    index_name: &'a str,
    generation: GenerationId,
    version: Version,
    key: &'a [u8],
    range: OrderRange,
    target: RequestTarget,
    /// The memory that the caller has for the output.
    max_bytes: u64,
    nonce: VersionNonce,
}

#[derive(Serialize, Deserialize)]
enum RequestTarget {
    /// `block_count` is always zero, and only part of the wire format.
    Entries {
        block_count: usize,
    },
    Values,
    Rows(Arc<[FoundRow]>),
    Directory,
    /// From format level 6 on.
    Page(PageLimit),
}

/// Hits with their physical schemas interned, which would otherwise be most of the bytes.
#[derive(Default, Serialize, Deserialize)]
struct ProbeResponse {
    physical_schemas: Vec<Bytes>,
    /// The index of the schema, the file record without it, and the entry.
    hits: Vec<(usize, FileRecord, Entry)>,
    /// Without its hits.
    output: ProbeOutput,
}

impl ProbeResponse {
    fn from_output(mut output: ProbeOutput) -> Self {
        let hits = std::mem::take(&mut output.hits);
        let mut response = Self {
            output,
            ..Self::default()
        };
        for ProbeHit { file, entry } in hits {
            let mut file = FileRecord::clone(&file);
            let (schemas, schema) = (
                &mut response.physical_schemas,
                std::mem::take(&mut file.physical_schema),
            );
            let schema_index = schemas
                .iter()
                .position(|known| *known == schema)
                .unwrap_or_else(|| {
                    schemas.push(schema);
                    schemas.len() - 1
                });
            response.hits.push((schema_index, file, entry));
        }
        response
    }

    fn into_output(self) -> Option<ProbeOutput> {
        let restore_hit = |(schema_index, file, entry): (usize, FileRecord, Entry)| {
            let physical_schema = self.physical_schemas.get(schema_index)?.clone();
            Some(ProbeHit {
                file: Arc::new(FileRecord {
                    physical_schema,
                    ..file
                }),
                entry,
            })
        };
        let hits = self
            .hits
            .into_iter()
            .map(restore_hit)
            .collect::<Option<_>>()?;
        Some(ProbeOutput {
            hits,
            ..self.output
        })
    }
}

/// A moving average of the round-trip time of successful probes.
#[derive(Default)]
pub(crate) struct RoundTripEstimate {
    microseconds: AtomicU64,
    sample_count: AtomicU64,
    /// Set once no replica has answered any probe for `STORE_FALLBACK_DELAY`, until one does.
    pub are_replicas_unreachable: AtomicBool,
}

impl RoundTripEstimate {
    /// Concurrent updates may overwrite each other, which only drops samples.
    fn record_sample(&self, round_trip: Duration) {
        self.sample_count.fetch_add(1, Ordering::Relaxed);
        (self.are_replicas_unreachable).store(false, Ordering::Relaxed);
        let sample = round_trip.min(MAX_HEDGE_DELAY).as_micros() as u64;
        self.microseconds.store(
            (self.microseconds.load(Ordering::Relaxed) * 15 + sample) / 16,
            Ordering::Relaxed,
        );
    }

    pub fn get_sample_count(&self) -> u64 {
        self.sample_count.load(Ordering::Relaxed)
    }

    fn get_hedge_delay(&self) -> Duration {
        Duration::from_micros(3 * self.microseconds.load(Ordering::Relaxed))
            .clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

/// Returns the first answer of the other replicas, or `None` once all have failed or declined.
pub(crate) async fn probe_replicas(
    prober: &Prober,
    attempt: ProbeAttempt<'_>,
) -> Option<Result<ProbeOutput, ProbeError>> {
    let ProbeQuery {
        key, range, target, ..
    } = attempt.query;
    let state = attempt.state;
    let (cluster, placement) = (
        &prober.resources.context.cluster,
        prober.placement.load_full(),
    );
    let mut replicas = placement.list_replicas(Shard::from_key(key, state.manifest.shard_bits));
    replicas.retain(|index| placement.members[*index].id != cluster.node().id);
    // A random first choice spreads a hot key over the replicas.
    let rotation = lakeseek_runtime::random_range(0..replicas.len().max(1));
    replicas.rotate_left(rotation);
    replicas.sort_by_cached_key(|index| {
        let replica = &placement.members[*index];
        let is_in_other_zone = replica.zone != cluster.node().zone;
        prober
            .replica_latencies
            .compute_rank(replica.id, is_in_other_zone)
    });

    let request = ProbeRequest {
        index_name: &prober.index_name,
        generation: state.into(),
        version: state.manifest.version,
        key: key.as_bytes(),
        range,
        target: match target {
            ProbeTarget::Entries => RequestTarget::Entries { block_count: 0 },
            ProbeTarget::Page(limit) => RequestTarget::Page(*limit),
            ProbeTarget::Values => RequestTarget::Values,
            ProbeTarget::Rows(rows) => RequestTarget::Rows(rows.clone()),
            ProbeTarget::Directory => RequestTarget::Directory,
        },
        max_bytes: attempt.memory.max_bytes,
        nonce: state.manifest.nonce,
    };
    let request = Bytes::from(postcard::to_stdvec(&request).ok()?);
    let mut replicas = replicas.into_iter();
    let delay = attempt.choose_hedge_delay(prober.round_trip.get_hedge_delay());
    let mut call_next = |cause| {
        let is_hedge = cause == Some(HedgeCause::Delay);
        if is_hedge && (replicas.len() == 0 || !prober.replica_hedges.try_spend()) {
            return None;
        }
        METRICS.probe_hedges.inc_by(is_hedge.into());
        let (replica, start) = (&placement.members[replicas.next()?], Instant::now());
        let call = call_replica(prober, attempt, replica, request.clone());
        Some(call.map(move |result| {
            if is_hedge && result.is_some() && start.elapsed() <= 2 * delay {
                prober.replica_hedges.refund_hedge();
            }
            result.ok_or(())
        }))
    };
    prober.replica_hedges.record_probe();
    let result = run_hedged(call_next(None)?, delay, |cause| call_next(Some(cause)));
    result.await.ok()
}

async fn call_replica(
    prober: &Prober,
    attempt: ProbeAttempt<'_>,
    replica: &NodeInfo,
    request: Bytes,
) -> Option<Result<ProbeOutput, ProbeError>> {
    let (start, is_large) = (Instant::now(), attempt.memory.is_reserved());
    let call_timeout = match is_large {
        true => LARGE_CALL_TIMEOUT,
        false => CALL_TIMEOUT,
    };
    let context = &prober.resources.context;
    let timed_call = (!is_large).then(|| prober.replica_latencies.start_call(replica.id));
    let response = context
        .cluster
        .rpc()
        .call(&replica.rpc_address, PROBE_METHOD, request, call_timeout)
        .await
        .inspect_err(|error| tracing::debug!(%error, "a replica did not answer a probe"))
        .ok()?;
    if let Some(mut call) = timed_call {
        call.is_answered = true;
        drop(call);
        prober.round_trip.record_sample(start.elapsed());
        return decode_response(&response);
    }
    let memory = attempt.memory.clone();
    let decode = move || {
        let _memory = memory;
        decode_response(&response)
    };
    context.background.spawn_blocking(decode).await.ok()?
}

/// `required_bytes` is the memory that the output needs, if the response omits it for that reason.
fn decode_response(bytes: &[u8]) -> Option<Result<ProbeOutput, ProbeError>> {
    let (message, skipped) = postcard::take_from_bytes(bytes).ok()?;
    let (response, required_bytes): (ProbeResponse, _) = message;
    if let Some(required_bytes) = required_bytes {
        return Some(Err(ProbeError::ExceedsMemory { required_bytes }));
    }
    let mut output = response.into_output()?;
    // The response of release 0.3.2 ends before this field.
    if !skipped.is_empty() {
        output.skipped = postcard::from_bytes(skipped).ok()?;
    }
    output.memory_bytes = output.count_copy_bytes();
    Some(Ok(output))
}

/// Returns the size that the caller needs, if that exceeds `max_bytes`.
fn encode_response(result: Result<ProbeOutput, u64>, max_bytes: u64) -> Result<Vec<u8>, u64> {
    let output = result?;
    let required_bytes = output.count_copy_bytes();
    if required_bytes > max_bytes {
        return Err(required_bytes);
    }
    Ok(encode_message(ProbeResponse::from_output(output), None))
}

fn encode_message(response: ProbeResponse, required_bytes: Option<u64>) -> Vec<u8> {
    let skipped = response.output.skipped;
    postcard::to_stdvec(&(response, required_bytes, skipped)).expect("a response is serializable")
}

/// A response that keeps its memory reserved until it has been sent.
struct ReservedResponse {
    bytes: Vec<u8>,
    _memory: ProbeMemory,
}

impl AsRef<[u8]> for ReservedResponse {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) async fn handle_probe(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Bytes> {
    let request: ProbeRequest = postcard::from_bytes(&request)?;
    let target = match request.target {
        RequestTarget::Entries { .. } => ProbeTarget::Entries,
        RequestTarget::Page(limit) => ProbeTarget::Page(limit),
        RequestTarget::Values => ProbeTarget::Values,
        RequestTarget::Rows(rows) => ProbeTarget::Rows(rows),
        RequestTarget::Directory => ProbeTarget::Directory,
    };
    let prober = service.get_prober(request.index_name)?;
    let context = &prober.resources.context;
    let describe_error = || format!("the shard is not loaded at version {}", request.version);
    let state = prober
        .log
        .get_by_nonce(request.version, request.nonce)
        .or_else(|| prober.log.get_cached(request.version))
        .filter(|state| GenerationId::from(&**state) == request.generation)
        .filter(|state| {
            state
                .manifest
                .nonce
                .zip(request.nonce)
                .is_none_or(|(own, other)| own == other)
        })
        .with_context(describe_error)?;
    let memory = match request.max_bytes {
        max_bytes @ ..=MAX_INLINE_PROBE_BYTES => ProbeMemory::from_inline_bytes(max_bytes),
        max_bytes => {
            let reservation = context
                .memory
                .reserve(ProbeMemory::count_reserved_bytes(max_bytes));
            let reservation = timeout(MAX_MEMORY_WAIT, reservation).await;
            ProbeMemory::from_reservation(reservation.context("requests hold limits.max_memory")?)
        }
    };
    let key = Key::from_bytes(request.key);
    let attempt = ProbeAttempt::new(&state, &key, request.range, &target, &memory);
    let result = match prober.probe_local(attempt).await {
        Some(Err(ProbeError::ExceedsMemory { required_bytes })) => Err(required_bytes),
        result => Ok(result.with_context(describe_error)??),
    };
    let response = if memory.is_reserved() {
        let encode = move || {
            let bytes = encode_response(result, memory.max_bytes)?;
            Ok(Bytes::from_owner(ReservedResponse {
                bytes,
                _memory: memory,
            }))
        };
        context.background.spawn_blocking(encode).await?
    } else {
        encode_response(result, memory.max_bytes).map(Bytes::from)
    };
    let build_refusal =
        |byte_count| encode_message(ProbeResponse::default(), Some(byte_count)).into();
    Ok(response.unwrap_or_else(build_refusal))
}

//! The status, topology, readiness and metrics endpoints.
//!
//! A status shows a snapshot under the same rule as a lookup, so it never runs ahead of answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use chrono::DateTime;
use futures::future::join_all;
use lakeseek_cluster::ClusterError;
use lakeseek_indexer::{CATALOG_UNAVAILABLE, IndexingStatus, ROLLBACK};
use lakeseek_metadata::{VersionManifest, VersionState};
use lakeseek_query::{ErrorCode, IndexService, LookupError};
use lakeseek_types::redaction::redact_urls;
use lakeseek_types::wire::{
    BlockedStatus, ClusterStatus, IndexRouting, IndexStatus, JoinStatus, LayoutStatus, LostNode,
    Topology, UnreadableFileStatus,
};

use super::Api;
use super::health::{StartupPhase, list_unready_nodes};
use crate::auth::Caller;
use crate::indexes::ServedIndex;

const MAX_LISTED_FILE_COUNT: usize = 100;
const PEER_PROOF_TIMEOUT: Duration = Duration::from_secs(10);
const VERSION_TIMEOUT: Duration = Duration::from_secs(2);

async fn load_active_state(service: &IndexService) -> Result<Arc<VersionState>, LookupError> {
    let result = tokio::time::timeout(VERSION_TIMEOUT, service.load_active_state()).await;
    let state = result.map_err(|_| {
        service.explain_hold().unwrap_or_else(|| {
            ErrorCode::NotReady
                .with_message("cannot confirm the active version with the index store")
        })
    })??;
    explain_audit(&state).map_or(Ok(state), Err)
}

fn explain_audit(state: &VersionState) -> Option<LookupError> {
    if let Some(cause) = state.explain_distrust() {
        return Some(ErrorCode::NotReady.with_message(cause));
    }
    state.suspects_all_keys().then(build_audit_error)
}

fn build_audit_error() -> LookupError {
    ErrorCode::NotReady.with_message("the files that an earlier release indexed are being checked")
}

/// Fails if the index store lacks the cluster record or the ledger of the index `name`.
pub(super) fn check_format(api: &Api, name: &str) -> Result<(), LookupError> {
    let missing_object = api.context.cluster_record.get_missing_object(name);
    missing_object.map_or(Ok(()), |it| Err(ErrorCode::NotReady.with_message(it)))
}

async fn explain_mismatch(service: &IndexService) -> Option<LookupError> {
    let result = tokio::time::timeout(VERSION_TIMEOUT, service.explain_mismatch()).await;
    result.unwrap_or_else(|_| {
        Some(ErrorCode::NotReady.with_message("verifying the index's table with the catalog"))
    })
}

/// A state in which the node answers, but should get no lookups.
#[derive(Clone, Copy, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum UnreadyState {
    Draining,
    Ejected,
    Isolated,
    Starting,
}

pub(super) fn find_unready_state(api: &Api) -> Option<UnreadyState> {
    if api.drain.has_started() {
        return Some(UnreadyState::Draining);
    }
    if api.context.cluster.is_isolated() {
        return Some(UnreadyState::Isolated);
    }
    if api.health.is_ejected() {
        return Some(UnreadyState::Ejected);
    }
    api.health.is_cold().then_some(UnreadyState::Starting)
}

pub(super) async fn check_readiness(api: &Api) -> Result<(), LookupError> {
    let message = match find_unready_state(api) {
        Some(UnreadyState::Draining) => "the node is shutting down",
        Some(UnreadyState::Isolated) => {
            "the node is isolated: it cannot reach the leader, as most members can"
        }
        Some(UnreadyState::Ejected) => {
            "the node is ejected: far more of its lookups are late or fail than its peers'"
        }
        Some(UnreadyState::Starting) | None => {
            check_indexes(api).await?;
            match api.health.get_startup_phase().await {
                StartupPhase::Finished => return Ok(()),
                StartupPhase::Returning => "the node is waiting for its clients to return",
                _ => "the node is warming up on copies of its peers' lookups",
            }
        }
    };
    Err(ErrorCode::NotReady.with_message(message))
}

/// Succeeds if some index can answer, and each other one is held or has yet to be built with this
/// node's settings. Those can last for days and affect all nodes alike, so they must not take the
/// others out of service. Nor does an index that a reload has started, as it may on all nodes at once.
pub(super) async fn check_indexes(api: &Api) -> Result<(), LookupError> {
    let checks = api.indexes.iter().map(|(name, index)| async move {
        match check_index(api, name, index).await {
            Err(error) if api.reloaded_names.lock().contains(name) => Ok(Err(error)),
            Ok(Ok(())) => {
                api.reloaded_names.lock().remove(name);
                Ok(Ok(()))
            }
            result => result,
        }
    });
    let results: Result<Vec<_>, LookupError> = join_all(checks).await.into_iter().collect();
    results?.into_iter().reduce(Result::or).unwrap_or(Ok(()))?;
    if !api.has_been_ready.load(Ordering::Relaxed) {
        api.context.cluster_record.retry_missing_objects().await;
    }
    api.has_been_ready.store(true, Ordering::Relaxed);
    Ok(())
}

/// The inner error leaves the node ready if another index can answer.
async fn check_index(
    api: &Api,
    name: &str,
    index: &ServedIndex,
) -> Result<Result<(), LookupError>, LookupError> {
    if let Err(error) = check_format(api, name) {
        return Ok(Err(error));
    }
    let service = &index.service;
    if let Some(error) = explain_mismatch(service).await {
        let error = error.code.with_message(redact_urls(&error.message));
        return match awaits_rebuild(service) {
            Some(true) => Ok(Err(error)),
            // A peer that could answer would have ended the hold, so no rollout can be stopped.
            _ if service.head.is_held() && index.started_at.elapsed() > PEER_PROOF_TIMEOUT => {
                Ok(Err(error))
            }
            _ => Err(error),
        };
    }
    let check_version = async {
        let state = load_active_state(service).await?;
        if state.needs_inspection() {
            let inspection = tokio::time::timeout(VERSION_TIMEOUT, state.wait_for_inspection());
            inspection.await.map_err(|_| build_audit_error())?;
        }
        Ok::<_, LookupError>(())
    };
    if let Err(error) = check_version.await {
        return Ok(Err(explain_exemption(name, service).ok_or(error)?));
    }
    check_prerequisites(api, name, index).map(Ok)
}

/// Returns whether the last active version has other columns than this node's. Unlike another
/// source, that ends without an operator.
fn awaits_rebuild(service: &IndexService) -> Option<bool> {
    let configured = service.get_configured_definition();
    let manifest = service.versions.get_last_active()?;
    Some(
        manifest
            .definition
            .check_settings(configured, &manifest.schema)
            .is_err(),
    )
}

/// Returns why an index cannot answer, if it is in its first build, held or being audited.
fn explain_exemption(name: &str, service: &IndexService) -> Option<LookupError> {
    match service.head.get_hold_error() {
        Some(ClusterError::StoreUnavailable { .. }) => return None,
        _ if service.head.get_latest()?.active.is_some() => {
            // An outdated or vetoed version is not replaced during a hold.
            let blocked = IndexingStatus::from_head(&service.head).blocked;
            if blocked.is_some_and(|blocked| blocked.reason == ROLLBACK)
                && let Some(active) = service.versions.get_last_active()
                && let Some(error) = service.versions.gate.find_refusal(&active)
            {
                return Some(ErrorCode::NotReady.with_message(error));
            }
            if service.versions.audit_findings.borrow().is_table_missing {
                return Some(ErrorCode::NotReady.with_message(format_args!(
                    "the table of index {name} does not exist, so the files that an earlier release indexed cannot be checked"
                )));
            }
            let active = service.versions.subscribe().borrow().active.clone();
            let active = active.filter(|active| !active.lacks_audit_findings());
            return service.explain_hold().or_else(|| explain_audit(&*active?));
        }
        _ => {}
    }
    let message = match IndexingStatus::from_head(&service.head).blocked {
        Some(blocked) => format!("index {name} cannot be built: {}", blocked.message),
        None if service.head.get_progress().is_none() => format!(
            "index {name} has no active version yet, and no leader has reported on it; if this \
             lasts, add it to the configuration of every node"
        ),
        None => format!("index {name} has no active version yet"),
    };
    Some(ErrorCode::NotReady.with_message(message))
}

fn check_prerequisites(api: &Api, name: &str, index: &ServedIndex) -> Result<(), LookupError> {
    let activity = if !index.has_credentials.load(Ordering::Relaxed) {
        "waiting for the catalog to vend credentials"
    } else if index.service.prober.is_loading() && !api.has_been_ready.load(Ordering::Relaxed) {
        // Later, all nodes load a new index at the same time, and answer from the store meanwhile.
        "loading its shards"
    } else if (index.service.joins.load().iter()).any(|join| join.resident.is_starting())
        && !api.has_been_ready.load(Ordering::Relaxed)
    {
        "loading the indexes that it joins"
    } else {
        return Ok(());
    };
    Err(ErrorCode::NotReady.with_message(format_args!("index {name} is {activity}")))
}

pub(super) async fn describe_cluster(api: &Api, caller: &Caller) -> ClusterStatus {
    let cluster = &api.context.cluster;
    let indexes = join_all(
        api.indexes
            .iter()
            .filter(|(name, _)| caller.can_inspect_index(name))
            .map(|(name, index)| describe_index(api, caller, name, &index.service)),
    );
    let (indexes, lost_members, [ejected_node_ids, starting_node_ids]) = tokio::join!(
        indexes,
        cluster.list_lost_members(),
        list_unready_nodes(cluster)
    );
    let nodes = cluster.subscribe_members().borrow().to_vec();
    let lost_nodes = lost_members
        .into_iter()
        .filter(|lost| nodes.iter().all(|node| node.id != lost.node.id))
        .map(|lost| LostNode {
            id: lost.node.id,
            url: lost.node.url,
            lost_at: DateTime::from_timestamp_millis(lost.lost_at_unix_ms as i64)
                .unwrap_or_default(),
        });
    ClusterStatus {
        lost_nodes: lost_nodes.collect(),
        ejected_node_ids,
        starting_node_ids,
        node_id: cluster.node().id,
        leader_id: cluster.get_leader().map(|leader| leader.node.id),
        nodes,
        indexes,
    }
}

pub(super) async fn describe_index(
    api: &Api,
    caller: &Caller,
    name: &str,
    service: &IndexService,
) -> IndexStatus {
    let status = build_index_status(api, name, service).await;
    if !caller.is_key_scoped() {
        let recent_refusals = api.refusals.describe_recent(name);
        return IndexStatus {
            recent_refusals,
            layout: measure_layout(api, service).await.filter(|_| status.ready),
            ..status
        };
    }
    IndexStatus {
        name: status.name,
        ready: status.ready,
        snapshot: status.snapshot,
        key_column: status.key_column,
        key_columns: status.key_columns,
        order_column: status.order_column,
        schema: status.schema,
        joins: Vec::from_iter(status.joins.into_iter().map(|join| JoinStatus {
            name: join.name,
            column: join.column,
            schema: join.schema,
            ..JoinStatus::default()
        })),
        ..IndexStatus::default()
    }
}

pub(super) async fn measure_layout(api: &Api, service: &IndexService) -> Option<LayoutStatus> {
    let state = service.versions.subscribe().borrow().active.clone()?;
    let (prober, background) = (&service.prober, &api.context.background);
    service
        .layout
        .measure_version(prober, state, background)
        .await
}

pub(super) async fn build_index_status(
    api: &Api,
    name: &str,
    service: &IndexService,
) -> IndexStatus {
    let IndexingStatus {
        progress, blocked, ..
    } = IndexingStatus::from_head(&service.head);
    let status = IndexStatus {
        progress,
        blocked,
        name: name.into(),
        segments: service.prober.get_segment_status(),
        ..IndexStatus::default()
    };
    if let Err(error) = check_format(api, name) {
        return IndexStatus {
            not_ready_code: Some("other".into()),
            not_ready_reason: Some(error.message.to_string()),
            // A table that does not load gets no ledger either.
            blocked: (status.blocked)
                .filter(|blocked| blocked.reason == CATALOG_UNAVAILABLE)
                .or(Some(BlockedStatus {
                    reason: "unformatted".into(),
                    message: error.message.to_string(),
                    file: None,
                })),
            ..status
        };
    }
    if let Some(error) = explain_mismatch(service).await {
        // A hold prevents the rebuild that would end the mismatch.
        let hold = status.blocked.filter(|blocked| blocked.reason == ROLLBACK);
        let mismatch = build_mismatch_status(&error.message);
        return IndexStatus {
            not_ready_code: Some("other".into()),
            not_ready_reason: hold.is_some().then(|| mismatch.message.clone()),
            blocked: hold.or(Some(mismatch)),
            ..status
        };
    }
    let state = match load_active_state(service).await {
        Ok(state) => state,
        Err(error) => {
            let error = explain_exemption(name, service).unwrap_or(error);
            let (code, held) = match service.head.get_hold_error() {
                _ if service.versions.get_format_error().is_some() => ("other", None),
                Some(error @ ClusterError::Held { .. }) => ("held", Some(error.to_string())),
                Some(ClusterError::StoreUnavailable { .. }) => ("store_unavailable", None),
                None if service
                    .head
                    .get_latest()
                    .is_some_and(|it| it.active.is_none()) =>
                {
                    ("building", None)
                }
                _ => ("other", None),
            };
            return IndexStatus {
                held,
                not_ready_code: Some(code.into()),
                not_ready_reason: Some(redact_urls(&error.message)),
                ..status
            };
        }
    };
    let VersionManifest {
        schema,
        definition,
        totals,
        shard_bits,
        unclustered_files,
        ..
    } = &*state.manifest;
    let find_name = |field_id| schema.find_by_id(field_id).map(|field| field.name.clone());
    let key_names = schema.find_key_names(definition.key).unwrap_or_default();
    let columns = (schema.fields.iter()).map(|field| state.manifest.describe_column(field));
    let joins = service.joins.load();
    let unreadable_files: BTreeMap<_, _> = state
        .manifest
        .unreadable_files
        .iter()
        .map(|file| (&file.path, &file.message))
        .collect();
    // The node answers, so only its order column can differ.
    let configured = service.get_configured_definition();
    let mismatch = definition.check_settings(configured, schema).err();
    let order_column = match mismatch {
        Some(_) => configured.order_column.clone(),
        None => definition.get_answer_order_id().and_then(find_name),
    };
    let mismatch = mismatch.map(|mismatch| build_mismatch_status(&mismatch.to_string()));
    IndexStatus {
        ready: true,
        blocked: status.blocked.or(mismatch),
        unreadable_file_count: unreadable_files.len() as u64,
        unreadable_files: unreadable_files
            .into_iter()
            .take(MAX_LISTED_FILE_COUNT)
            .map(|(path, message)| UnreadableFileStatus {
                file: path.to_string(),
                message: message.clone(),
            })
            .collect(),
        snapshot: Some(service.describe_snapshot(&state)),
        key_column: key_names.to_string(),
        key_columns: key_names.to_vec(),
        order_column,
        schema: columns.collect(),
        joins: joins.iter().map(|it| it.describe_join(schema)).collect(),
        file_count: totals.file_count,
        table_bytes: totals.table_bytes,
        unclustered_file_count: unclustered_files.count_files(),
        unclustered_bytes: unclustered_files.estimate_bytes().min(totals.table_bytes),
        newest_unclustered_file: unclustered_files.get_newest_path().map(str::to_owned),
        covering_bytes: state.manifest.covering.sum_bytes(),
        included_columns: definition
            .iter_included_ids()
            .filter_map(find_name)
            .collect(),
        included_error: definition.describe_omitted_columns(schema),
        included_bytes: state.manifest.covering.included.estimated_bytes,
        shard_count: 1 << shard_bits,
        ..status
    }
}

fn build_mismatch_status(message: &str) -> BlockedStatus {
    BlockedStatus {
        reason: "configuration_mismatch".into(),
        message: redact_urls(message),
        file: None,
    }
}

pub(super) async fn describe_topology(api: &Api, caller: &Caller) -> Topology {
    let nodes = &api.context.cluster.subscribe_members().borrow().clone();
    let routings = api
        .indexes
        .iter()
        .filter(|(name, _)| caller.can_inspect_index(name))
        .map(|(name, ServedIndex { service, .. })| async move {
            let state = service.versions.subscribe().borrow().active.clone()?;
            let is_served = explain_mismatch(service).await.is_none();
            let replicas = service.prober.list_routes(nodes).filter(|_| is_served)?;
            let routing = IndexRouting::new(&state.manifest.find_key_codec()?, replicas);
            Some((name.clone(), routing))
        });
    Topology {
        indexes: join_all(routings).await.into_iter().flatten().collect(),
        nodes: nodes.to_vec(),
    }
}

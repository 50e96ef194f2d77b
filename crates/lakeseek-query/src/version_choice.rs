//! Chooses the version of an answer: one that was active at some instant after the request arrived.
//!
//! The lookup runs at the leased version, which a reply of a store then has to confirm: one of the
//! lookup's own reads, another lookup's, or a `head` read that runs meanwhile. Around an activation,
//! the lookup runs for both the active and the pending version. Those two share one execution unless
//! the commit between them touched the key.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lakeseek_cluster::{BootTime, HeadState, VersionChoice};
use lakeseek_metadata::VersionState;
use lakeseek_runtime::box_future;
use lakeseek_types::Version;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Query;
use crate::error::{ErrorCode, LookupError, Result};
use crate::executor::{Execution, IndexService};
use crate::prepare::PreparedLookup;
use crate::probing::AttemptOptions;
use crate::result::{FindCached, Outcome};

/// Each further attempt at one version follows a merge.
const MAX_OUTDATED_PROBE_COUNT: usize = 2;
/// How often a lookup that waits for a later version checks that one is still expected.
const REPLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

type VersionedExecution<T> = (Arc<VersionState>, Execution<T>);

pub(crate) async fn execute_at_active_version<T: Clone + Send + Sync>(
    service: &IndexService,
    query: &Query,
    choice: VersionChoice,
    find_cached: FindCached<'_, T>,
) -> Result<VersionedExecution<T>> {
    let mut options = AttemptOptions::default();
    let (mut version, mut result) = match choice {
        VersionChoice::Leased(version) | VersionChoice::ConfirmAfter(version) => {
            let result = execute_at(service, query, version, options, find_cached).await;
            if choice == VersionChoice::Leased(version) || is_shed(&result) {
                (version, result)
            } else {
                let executed_at = Instant::now();
                let confirmed = confirm_version(service, query).await?;
                let execution = (version, result, executed_at);
                keep_or_repeat_execution(service, query, confirmed, execution, find_cached).await
            }
        }
        VersionChoice::ConfirmDuring(version) => {
            let execution =
                box_future(|| execute_at(service, query, version, options, find_cached));
            let execution = execution.map(|result| match result {
                Err(error) if error.is_shedding => Err(error),
                result => Ok((version, result, Instant::now())),
            });
            let (confirmed, execution) =
                futures::try_join!(confirm_version(service, query), execution)?;
            keep_or_repeat_execution(service, query, confirmed, execution, find_cached).await
        }
        VersionChoice::Unknown => {
            box_future(|| execute_while_confirming(service, query, find_cached)).await?
        }
    };
    let mut outdated_count = 0;
    while let Err(error) = &result {
        if error.is_probe_outdated && outdated_count < MAX_OUTDATED_PROBE_COUNT {
            outdated_count += 1;
            options.bypasses_replicas = true;
        } else if let Some(newer) = find_retry_version(service, version, error) {
            version = newer;
        } else if let Some(newer) =
            box_future(|| wait_for_replacement(service, query, version, error)).await
        {
            version = newer;
        } else {
            break;
        }
        result = box_future(|| execute_at(service, query, version, options, find_cached)).await;
    }
    if result.as_ref().is_err_and(|error| error.has_lost_values) {
        // This fails too if a lost block has rows without an entry.
        options.bypasses_values = true;
        let fallback = box_future(|| execute_at(service, query, version, options, find_cached));
        result = fallback.await.or(result);
    }
    result.map_err(|error| explain_missing_file(service, query, version, error))
}

/// Such a refusal holds at any version, so it waits for no confirmation.
fn is_shed<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.is_shedding)
}

/// Waits for a later version, if `error` is that of a data file that may have expired. Returns `None`
/// if none comes within the timeout.
async fn wait_for_replacement(
    service: &IndexService,
    query: &Query,
    version: Version,
    error: &LookupError,
) -> Option<Version> {
    let may_be_replaced = || {
        let freshness = service.head.get_freshness(version);
        service
            .missing_files
            .may_be_replaced(&error.message, &freshness)
    };
    if !error.is_data_file_missing() || !may_be_replaced() {
        return None;
    }
    service.versions.request_poll();
    query.large_slot.lock().take();
    let mut heads = service.head.subscribe();
    let is_replaced = |head: &Option<HeadState>| head.and_then(|it| it.active) > Some(version);
    let wait = async {
        let _unpaced = service.versions.storage.get_pacer().suspend_pacing();
        while timeout(REPLACEMENT_CHECK_INTERVAL, heads.wait_for(is_replaced))
            .await
            .is_err()
        {
            if !may_be_replaced() {
                return Err(error.clone());
            }
        }
        // A hold may have begun meanwhile.
        service.confirm_version(BootTime::now()).await
    };
    let suspension = query.permit.get()?.suspend_during(query.deadline, wait);
    let resumption = timeout_at(query.deadline, suspension);
    resumption.await.ok()?.ok().filter(|newer| *newer > version)
}

/// A table can delete the files of a snapshot that a blocked or slow index still serves.
fn explain_missing_file(
    service: &IndexService,
    query: &Query,
    version: Version,
    mut error: LookupError,
) -> LookupError {
    if error.is_object_missing
        && let Some(reason) = service.head.get_freshness(version).stale_reason
    {
        error.message += &format!(
            "; the index is stale ({reason}), so its snapshot may have expired; see `lakeseek status`"
        );
    } else if error.is_data_file_missing() && Instant::now() >= query.deadline {
        error.message +=
            "; its snapshot may have expired, and no later one was indexed within timeout_ms";
    }
    error
}

/// A version that was replaced during the lookup may have lost its segments or its data files.
fn find_retry_version(
    service: &IndexService,
    version: Version,
    error: &LookupError,
) -> Option<Version> {
    let is_retryable = matches!(
        error.code,
        ErrorCode::IndexUnavailable | ErrorCode::StorageUnavailable
    );
    service
        .head
        .get_latest()?
        .active
        .filter(|active| is_retryable && *active > version)
}

async fn execute_at<T: Clone + Send + Sync>(
    service: &IndexService,
    query: &Query,
    version: Version,
    options: AttemptOptions,
    find_cached: FindCached<'_, T>,
) -> Result<VersionedExecution<T>> {
    let state = query
        .limit_to_deadline(
            ErrorCode::IndexUnavailable,
            "loading the index version",
            service.load_state(version),
        )
        .await?;
    let lookup = service.prepare_lookup(query, &state, options).await?;
    Ok((
        state,
        service.execute_lookup(query, lookup, find_cached).await?,
    ))
}

pub(crate) async fn confirm_version(service: &IndexService, query: &Query) -> Result<Version> {
    // After waiting for `min_version`, an earlier `head` read would confirm too old a version.
    let arrival = query
        .request
        .min_version
        .map_or(query.arrival_boot_time, |_| BootTime::now());
    let confirmation = query.limit_to_deadline(
        ErrorCode::VersionUnavailable,
        "confirming the active version with the index store",
        service.confirm_version(arrival),
    );
    confirmation.await
}

/// Takes a `result` at `version` that was ready at `executed_at`, and returns one at `confirmed`.
async fn keep_or_repeat_execution<T: Clone + Send + Sync>(
    service: &IndexService,
    query: &Query,
    confirmed: Version,
    (version, mut result, executed_at): (Version, Result<VersionedExecution<T>>, Instant),
    find_cached: FindCached<'_, T>,
) -> (Version, Result<VersionedExecution<T>>) {
    if version != confirmed {
        drop(result);
        let options = AttemptOptions::default();
        let execution = box_future(|| execute_at(service, query, confirmed, options, find_cached));
        return (confirmed, execution.await);
    }
    if let Ok((_, execution)) = &mut result
        && let Outcome::Computed(computed) = &mut execution.outcome
    {
        // Hedging reserves the time from the last read to the answer, which this wait is no part of.
        computed.report.read_end += executed_at.elapsed();
    }
    (version, result)
}

async fn execute_while_confirming<T: Clone + Send + Sync>(
    service: &IndexService,
    query: &Query,
    find_cached: FindCached<'_, T>,
) -> Result<(Version, Result<VersionedExecution<T>>)> {
    let listed = service
        .head
        .get_latest()
        .into_iter()
        .flat_map(|head| [head.active, head.pending])
        .flatten();
    let states: Vec<_> = listed
        .filter_map(|version| service.versions.get_cached(version))
        .collect();

    let options = AttemptOptions::default();
    let started = parking_lot::Mutex::new(Vec::new());
    let share_execution = |lookup: Arc<PreparedLookup>| {
        let mut started = started.lock();
        let index = started
            .iter()
            .position(|(fingerprint, _)| *fingerprint == lookup.fingerprint)
            .unwrap_or_else(|| {
                started.push((
                    lookup.fingerprint,
                    service
                        .execute_lookup(query, lookup, find_cached)
                        .boxed()
                        .shared(),
                ));
                started.len() - 1
            });
        started[index].1.clone()
    };
    let speculations: Vec<_> = states
        .iter()
        .map(|state| {
            async { share_execution(service.prepare_lookup(query, state, options).await?).await }
                .boxed()
                .shared()
        })
        .collect();

    let confirmed_execution = async {
        let version = confirm_version(service, query).await?;
        let result = match states
            .iter()
            .position(|state| state.manifest.version == version)
        {
            Some(index) => speculations[index]
                .clone()
                .await
                .map(|execution| (states[index].clone(), execution)),
            None => box_future(|| execute_at(service, query, version, options, find_cached)).await,
        };
        Ok((version, result))
    };
    // The other version's speculation is polled to the end, because it may be loading a cache
    // entry, or be first in a queue, for which the confirmed one waits.
    tokio::select! {
        biased;
        result = confirmed_execution => result,
        never = join_all(speculations.clone()).then(|_| pending()) => never,
    }
}

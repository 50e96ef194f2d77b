//! Checks of the index store and the tables, for start-up, `lakeseek check` and `lakeseek init`.
//!
//! A node refuses to start only for a fault that makes it unsafe, or if none of its indexes can be
//! built. An index that already has a version fails only if its table overlaps the node's own
//! locations. Whether it may then answer is decided by the start check of `lakeseek_cluster`. A
//! catalog that does not answer never prevents the start.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lakeseek_cluster::read_head;
use lakeseek_indexer::IndexConfig;
use lakeseek_indexer::checks::{CHECK_TIMEOUT, CheckError, TableCheck, check_index_store};
pub use lakeseek_query::check_join;
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::{Location, Storage};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Config;
use crate::auth::Authenticator;
use crate::http::start_tls;

/// How long the start waits for the checks of existing indexes. The indexer reports a later overlap.
const EXISTING_INDEX_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the start reads the heads after a failed check of the index store.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Of the indexes without a version, each of which can take `CHECK_TIMEOUT`.
const CHECK_CONCURRENCY: usize = 8;
/// For all of those together, because the node does not listen meanwhile. The indexer reports the
/// failures of the remaining ones.
const NEW_INDEXES_TIMEOUT: Duration = CHECK_TIMEOUT.saturating_mul(2);

pub async fn build_table_check(
    config: &Config,
    index: &IndexConfig,
    storage: &Storage,
    data_directory: Option<&Path>,
) -> anyhow::Result<TableCheck> {
    let source = config.open_table_source(index, storage).await;
    Ok(TableCheck {
        index: index.clone(),
        definition: config.build_configured_definition(index),
        source: source.with_context(|| format!("cannot use index {}", index.name))?,
        storage: storage.with_verified_reads(),
        index_store: config.index_store.clone(),
        data_directory: data_directory.map(Into::into),
        is_strict: false,
        allows_column_change: false,
    })
}

/// Loads the certificate, the tokens and the key set files.
pub async fn check_access_control(config: &Config) -> anyhow::Result<()> {
    config.tls.as_ref().map(start_tls).transpose()?;
    Authenticator::start(config).await.map(drop)
}

/// Returns `limits.max_memory`, if it allows the indexes. Its default depends on the machine.
pub fn check_memory(config: &Config) -> anyhow::Result<u64> {
    Ok(config.plan_memory()?.limit_bytes)
}

pub(crate) async fn run_startup_checks(
    config: &Config,
    data_directory: &Path,
    background: &Handle,
) -> anyhow::Result<()> {
    let storage = Storage::new(config.storage.clone())?;
    let (store_result, has_versions) = tokio::join!(
        timeout(
            CHECK_TIMEOUT,
            check_index_store(&storage, &config.index_store)
        ),
        join_all(
            config
                .indexes
                .iter()
                .map(|index| has_version(config, index, &storage))
        ),
    );
    if matches!(store_result, Ok(Ok(())))
        || has_versions.contains(&Some(true))
        || has_any_head(config, &storage).await
    {
        handle_result(store_result.ok(), "the index store")?;
    } else {
        // Nothing shows that this store has ever passed the check, so it cannot be skipped.
        require_success(store_result.ok(), "the index store")?;
    }
    let indexes = config.indexes.iter().zip(has_versions);
    let plans = indexes.map(|(index, has_version)| CheckPlan {
        index,
        is_new: has_version == Some(false),
        allows_column_change: false,
        must_pass: false,
    });
    let checks = run_table_checks(
        config,
        plans.collect(),
        &storage,
        data_directory,
        background,
    );
    let mut failures = checks.await?;
    let is_usable = failures.len() < config.indexes.len();
    let fatal_failure = (!is_usable).then(|| failures.remove(0));
    (failures.iter()).for_each(|(name, error)| report_failed_index(name, error));
    fatal_failure.map_or(Ok(()), |(_, error)| Err(error))
}

pub(crate) fn report_failed_index(index: &str, error: &anyhow::Error) {
    let error = format!("{error:#}");
    tracing::warn!(
        index,
        error,
        "an index has failed its check; the others are not affected"
    );
}

/// The name of each index that has failed its check, with the cause.
type Failures = Vec<(String, anyhow::Error)>;

struct CheckPlan<'a> {
    index: &'a IndexConfig,
    /// Whether the index has no version that could answer.
    is_new: bool,
    allows_column_change: bool,
    /// Whether the check fails even for the causes that a starting node only logs.
    must_pass: bool,
}

/// Runs the table checks of a start for some of the indexes. One whose table or columns differ from
/// `previous` is checked like a new one, because its version would stop answering. With
/// `is_automatic`, all nodes apply `config` at once, so such an index must also have an accepted
/// source that answers.
pub(crate) async fn check_tables(
    (previous, config): (&Config, &Config),
    indexes: Vec<&IndexConfig>,
    is_automatic: bool,
    data_directory: &Path,
    background: &Handle,
) -> anyhow::Result<Failures> {
    let storage = &Storage::new(config.storage.clone())?;
    let plans = indexes.into_iter().map(|index| async move {
        let definition = config.build_configured_definition(index);
        let is_redefined = previous.indexes.iter().any(|old| {
            old.name == index.name && previous.build_configured_definition(old) != definition
        });
        let has_version = timeout(CHECK_TIMEOUT, has_version(config, index, storage));
        CheckPlan {
            index,
            is_new: is_redefined || has_version.await == Ok(Some(false)),
            allows_column_change: is_redefined,
            must_pass: is_redefined && is_automatic,
        }
    });
    let plans = join_all(plans).await;
    run_table_checks(config, plans, storage, data_directory, background).await
}

/// Fails only if a table overlaps the node's own locations.
async fn run_table_checks(
    config: &Config,
    plans: Vec<CheckPlan<'_>>,
    storage: &Storage,
    data_directory: &Path,
    background: &Handle,
) -> anyhow::Result<Failures> {
    let (mut failures, mut new_checks) = (Failures::new(), Vec::new());
    let mut existing_checks = FuturesUnordered::new();
    let common_deadline = Instant::now() + NEW_INDEXES_TIMEOUT;
    for plan in plans {
        match build_table_check(config, plan.index, storage, Some(data_directory)).await {
            Err(error) => failures.push((plan.index.name.clone(), error)),
            Ok(check) if plan.is_new => new_checks.push(async move {
                let check = TableCheck {
                    allows_column_change: plan.allows_column_change,
                    ..check
                };
                let deadline = match (Instant::now() + CHECK_TIMEOUT, plan.must_pass) {
                    (deadline, true) => deadline,
                    (deadline, false) => deadline.min(common_deadline),
                };
                let result = timeout_at(deadline, check.run()).await;
                (check.index.name, result.ok(), plan.must_pass)
            }),
            Ok(check) => existing_checks.push(background.spawn(check_existing_index(check))),
        }
    }
    let mut results = futures::stream::iter(new_checks).buffered(CHECK_CONCURRENCY);
    while let Some((name, result, must_pass)) = results.next().await {
        let is_overlapping = matches!(result, Some(Err(CheckError::Overlapping(_))));
        let subject = format!("index {name}");
        let result = match must_pass {
            true => require_success(result, &subject),
            false => handle_result(result, &subject),
        };
        match result {
            Err(error) if is_overlapping => return Err(error),
            Err(error) => failures.push((name, error)),
            Ok(()) => {}
        }
    }
    let deadline = Instant::now() + EXISTING_INDEX_TIMEOUT;
    while let Ok(Some(result)) = timeout_at(deadline, existing_checks.next()).await {
        result??;
    }
    Ok(failures)
}

/// Logs any failure, and returns only an overlap.
async fn check_existing_index(check: TableCheck) -> anyhow::Result<()> {
    let Err(error) = check.run().await else {
        return Ok(());
    };
    let is_overlapping = matches!(error, CheckError::Overlapping(_));
    let (index, error) = (&check.index.name, anyhow::Error::from(error));
    tracing::warn!(
        index,
        error = format!("{error:#}"),
        "the table check failed for an existing index"
    );
    match is_overlapping {
        true => Err(error.context(format!("cannot use index {index}"))),
        false => Ok(()),
    }
}

/// Returns `None` if the index store does not tell.
async fn has_version(config: &Config, index: &IndexConfig, storage: &Storage) -> Option<bool> {
    let head = read_head(storage, &config.index_store, &index.name)
        .await
        .ok()?;
    Some(head.is_some_and(|head| head.get_newest_version().is_some()))
}

/// A head, even without a version, shows that a node has passed the check of the index store.
async fn has_any_head(config: &Config, storage: &Storage) -> bool {
    let reads = config.indexes.iter().map(|index| {
        let read = || read_head(storage, &config.index_store, &index.name);
        timeout(HEAD_TIMEOUT, RetryPolicy::TRANSIENT.run(read, |_| true))
    });
    join_all(reads)
        .await
        .iter()
        .any(|head| matches!(head, Ok(Ok(Some(_)))))
}

/// `result` is `None` after a timeout.
fn require_success<T>(result: Option<Result<T, CheckError>>, subject: &str) -> anyhow::Result<()> {
    let result = result.ok_or_else(|| anyhow!("no result within {CHECK_TIMEOUT:?}"));
    (result.and_then(|result| Ok(result.map(drop)?)))
        .with_context(|| format!("cannot use {subject}"))
}

/// Like [`require_success`], but only logs a failure that can end while the node runs.
fn handle_result<T>(result: Option<Result<T, CheckError>>, subject: &str) -> anyhow::Result<()> {
    let error = match result {
        Some(Ok(_)) => return Ok(()),
        Some(Err(
            CheckError::UnreadableSnapshot(error)
            | CheckError::Unreachable(error)
            | CheckError::OtherSource(error),
        )) => error,
        Some(Err(error)) => return Err(error).with_context(|| format!("cannot use {subject}")),
        None => anyhow!("no result within {CHECK_TIMEOUT:?}"),
    };
    tracing::warn!(
        subject,
        error = format!("{error:#}"),
        "a start-up check failed; starting anyway"
    );
    Ok(())
}

pub(crate) fn check_data_directory(config: &Config, data_directory: &Path) -> anyhow::Result<()> {
    let index_store = Location::from_url(&config.storage, &config.index_store);
    ensure!(
        !index_store.overlaps(&Location::from_path(data_directory)),
        "--data-dir {} overlaps index_store {}; a data directory is a disposable cache, so keep \
         them apart",
        data_directory.display(),
        config.index_store
    );
    Ok(())
}

//! Runs one session after another for an index, whenever this node leads.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_runtime::RetryPolicy;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::error::IndexingError;
use crate::leader::agreement::Agreement;
use crate::leader::leadership_transfer::monitor_failures;
use crate::leader::publication::IndexWriter;
use crate::leader::session::Session;
use crate::leader::term_failures::TermFailures;
use crate::leader::tracker_store::TrackerCopies;
use crate::ledger::LedgerSession;
use crate::node::StartedIndexes;
use crate::status::{StatusReport, report_failed_sessions};
use crate::tasks::dispatch::Dispatcher;
use crate::{IndexHandle, IndexerContext};

/// How long a former leader keeps its file trackers and ledger. It leads again at once after a loss of objects.
const TRACKER_RETENTION: Duration = Duration::from_secs(10);
/// The failure of a longer session is not counted with earlier ones.
const MAX_FAILED_SESSION_DURATION: Duration = Duration::from_secs(300);

/// Runs sessions for `index` whenever this node leads.
pub(crate) async fn lead_index(
    context: Arc<IndexerContext>,
    index: IndexHandle,
    started_indexes: StartedIndexes,
    open_ledger: impl Fn() -> LedgerSession,
    dispatcher: Arc<Dispatcher>,
    agreement: Arc<Agreement>,
) {
    let (cluster, name) = (&context.cluster, &index.config.name);
    let mut leadership = cluster.subscribe_leadership();
    let (mut last_error, mut trackers) = (String::new(), TrackerCopies::default());
    let (mut failure_count, mut ledger) = (0, open_ledger());
    while let Some(epoch) = leadership
        .wait_for(Option::is_some)
        .await
        .ok()
        .and_then(|epoch| *epoch)
    {
        let (head, poll_interval) = (cluster.open_head(name), index.config.poll_interval);
        let failures = Arc::new(TermFailures::new(context.clone(), head, poll_interval));
        let start_session = || {
            let opening = IndexWriter::open(
                context.clone(),
                index.clone(),
                started_indexes.clone(),
                dispatcher.clone(),
                trackers.clone(),
                epoch,
            );
            let (agreement, ledger, failures) =
                (agreement.clone(), ledger.clone(), failures.clone());
            // A task of its own, so that a panic ends only the session.
            AbortOnDropHandle::new(tokio::spawn(async move {
                let session = Session::open(opening.await?, ledger, agreement).await?;
                session.run(|error| failures.record_error(error)).await
            }))
        };
        let run_sessions = async {
            loop {
                if verify_source(&context, &index).await {
                    let started_at = Instant::now();
                    let Err(error) =
                        (start_session().await).unwrap_or_else(|error| Err(Arc::new(error.into())));
                    failures.record_error(&error);
                    let error = error.to_string();
                    if error != last_error {
                        tracing::warn!(
                            index = name,
                            error,
                            "restarting indexing from the stored state"
                        );
                    }
                    if started_at.elapsed() > MAX_FAILED_SESSION_DURATION {
                        failure_count = 0;
                    }
                    failure_count += 1;
                    report_failed_sessions(cluster, name, failure_count, &error);
                    last_error = error;
                }
                sleep(RetryPolicy::BACKGROUND.get_delay(2)).await;
            }
        };
        tokio::select! {
            biased;
            _ = leadership.wait_for(|current| *current != Some(epoch)) => {}
            () = run_sessions => {}
            () = monitor_failures(cluster, name, &failures) => {}
        }
        if timeout(TRACKER_RETENTION, leadership.wait_for(Option::is_some))
            .await
            .is_err()
        {
            // The ledger is freed once no index has it.
            drop(ledger);
            (trackers, ledger) = (TrackerCopies::default(), open_ledger());
        }
    }
}

/// Returns whether this node may open the index. Otherwise it reports the block, after which
/// leadership moves to a node that has the index's source.
async fn verify_source(context: &IndexerContext, index: &IndexHandle) -> bool {
    // After a failure the last known record counts; every poll of the session checks it again.
    let _ = index.source.refresh_record().await;
    let Err(mismatch) = index.source.check_own_address() else {
        return true;
    };
    let (cluster, name) = (&context.cluster, &index.config.name);
    let mut report = StatusReport::resume(&cluster.open_head(name));
    report
        .status
        .blocked
        .get_or_insert(IndexingError::Source(mismatch.into()).to_blocked_status());
    cluster.report_progress(name, report.to_progress());
    false
}

//! The leader's loop for one index.
//!
//! A session lasts while its publisher is valid. It keeps the active generation in step with the
//! table and, when that generation cannot serve the configured definition, is damaged or is from a
//! release before 0.3.1, builds a replacement beside it. A session is cancelled at any await point when leadership ends.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::FormatLevel;
use lakeseek_metadata::{ConfiguredDefinition, IndexDefinition, Origin};
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::TableState;
use lakeseek_types::Version;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::definition::resolve_definition;
use crate::error::{IndexingError, ROLLBACK, Result};
use crate::leader::agreement::Agreement;
use crate::leader::build::Build;
use crate::leader::build_state::BuildState;
use crate::leader::garbage::{self, GarbageCollector};
use crate::leader::held_repair::repair_held_index;
use crate::leader::included::exclude_oversized_columns;
use crate::leader::publication::IndexWriter;
use crate::leader::source_comparison::SourceComparison;
use crate::leader::table_poll::{TableCheck, TablePoll, TablePoller};
use crate::leader::tracker_store::TrackerCopies;
use crate::leader::verification::{
    handle_damage_report, load_or_restore_version, reconstruct_tracker,
};
use crate::ledger::LedgerSession;
use crate::sort_columns::SortColumnResolver;
use crate::status::{StatusReport, report_failed_sessions};
use crate::tasks::covering::compute_budget_bytes;
use crate::tasks::dispatch::Dispatcher;
use crate::{IndexHandle, IndexerContext};

/// Each maintenance costs a PUT and four GETs, so it gets rarer while the index does not change.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
const REINDEXING_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a former leader keeps its file trackers and ledger. It leads again at once after a loss of objects.
const TRACKER_RETENTION: Duration = Duration::from_secs(10);
/// The failure of a longer session is not counted with earlier ones.
const MAX_FAILED_SESSION_DURATION: Duration = Duration::from_secs(300);
/// A replacement can be published only if no other version was published during its last step, so
/// the active generation pauses for this long at the start of each such step. The pause doubles
/// whenever it was too short. Steps get shorter as the replacement catches up.
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A commit can wait for two pauses, and must still be served within 3 minutes.
const MAX_SWITCHOVER_PAUSE: Duration = Duration::from_secs(40);

/// Runs sessions for `index` whenever this node leads.
pub(crate) async fn lead_index(
    context: Arc<IndexerContext>,
    index: IndexHandle,
    open_ledger: impl Fn() -> LedgerSession,
    dispatcher: Arc<Dispatcher>,
    agreement: Arc<Agreement>,
) {
    let mut leadership = context.cluster.subscribe_leadership();
    let (mut last_error, mut trackers) = (String::new(), TrackerCopies::default());
    let (mut failure_count, mut ledger) = (0, open_ledger());
    while let Some(epoch) = leadership
        .wait_for(Option::is_some)
        .await
        .ok()
        .and_then(|epoch| *epoch)
    {
        if !verify_source(&context, &index).await {
            sleep(RetryPolicy::BACKGROUND.get_delay(2)).await;
            continue;
        }
        let started_at = Instant::now();
        let opening = IndexWriter::open(
            context.clone(),
            index.clone(),
            dispatcher.clone(),
            trackers.clone(),
            epoch,
        );
        let (agreement, own_ledger) = (agreement.clone(), ledger.clone());
        // A task of its own, so that a panic ends only the session.
        let session = AbortOnDropHandle::new(tokio::spawn(async move {
            let session = Session::open(opening.await?, own_ledger, agreement);
            session.await?.run().await
        }));
        let error = tokio::select! {
            _ = leadership.wait_for(|current| *current != Some(epoch)) => None,
            result = session => match result {
                Ok(Err(error)) => Some(error.to_string()),
                Err(error) => Some(error.to_string()),
            },
        };
        let Some(error) = error else {
            if timeout(TRACKER_RETENTION, leadership.wait_for(Option::is_some))
                .await
                .is_err()
            {
                // The ledger is freed once no index has it.
                drop(ledger);
                (trackers, ledger) = (TrackerCopies::default(), open_ledger());
            }
            continue;
        };
        if error != last_error {
            tracing::warn!(
                index = index.config.name,
                error,
                "restarting indexing from the stored state"
            );
        }
        if started_at.elapsed() > MAX_FAILED_SESSION_DURATION {
            failure_count = 0;
        }
        failure_count += 1;
        report_failed_sessions(&context.cluster, &index.config.name, failure_count, &error);
        last_error = error;
        sleep(RetryPolicy::BACKGROUND.get_delay(2)).await;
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

struct Session {
    writer: IndexWriter,
    poller: TablePoller,
    comparison: SourceComparison,
    agreement: Arc<Agreement>,
    /// Continues the active version. `None` if there is none, if its metadata is lost, or if it
    /// is not trusted.
    current: Option<Build>,
    /// A generation that advances only until a replacement is built.
    damaged_generation: Option<Version>,
    /// The first version of a new generation.
    replacement: Option<Build>,
    /// The last definition whose included columns were estimated to exceed their budget.
    oversized_definition: Option<IndexDefinition>,
    report: StatusReport,
    collector: GarbageCollector,
    /// See `PositionCopies::start_synchronization`.
    position_synchronization: Option<AbortOnDropHandle<()>>,
    maintained_at: Option<Instant>,
    /// When the session began, or last needed a new version.
    changed_at: Instant,
}

impl Session {
    async fn open(
        writer: IndexWriter,
        ledger: LedgerSession,
        agreement: Arc<Agreement>,
    ) -> Result<Self> {
        let poller = TablePoller::start(&writer, ledger);
        let report =
            StatusReport::resume(&writer.context.cluster.open_head(&writer.index.config.name));
        let mut session = Self {
            writer,
            poller,
            comparison: SourceComparison::default(),
            agreement,
            current: None,
            damaged_generation: None,
            replacement: None,
            oversized_definition: None,
            report,
            collector: GarbageCollector::default(),
            position_synchronization: None,
            maintained_at: None,
            changed_at: Instant::now(),
        };
        let resumed = session.resume_current().await;
        session.current = session.discard_if_damaged(resumed)?.flatten();
        session.check_damage_report().await?;
        session.replacement = session.resume_replacement().await?;
        Ok(session)
    }

    async fn resume_current(&mut self) -> Result<Option<Build>> {
        let Some(version) = self.writer.get_base_version() else {
            return Ok(None);
        };
        let manifest = Arc::new(load_or_restore_version(&self.writer, version).await?);
        self.writer.served = Some(manifest.clone());
        let writer = &self.writer;
        if !writer.index.versions.load(version).await?.is_trusted {
            return Ok(None);
        }
        let build_url = writer.paths.generation(manifest.generation).build_url();
        let resume = Build::resume(writer, &build_url, |state| {
            state.parent == Some(version)
                && state.reindexing.get_origin() == manifest.reindexing.get_origin()
        });
        if let Some(resumed) = resume.await? {
            return Ok(Some(resumed));
        }
        match Build::open(writer, BuildState::from_parent(&manifest)).await {
            Err(error) if error.is_index_damage() => {
                let table = writer.index.source.table_source.load().await?;
                let Some(tracker) = reconstruct_tracker(writer, &manifest, &table).await? else {
                    return Err(error);
                };
                tracing::warn!(index = writer.index.config.name, %error, "reconstructed the file tracker from the segments");
                writer.retain_tracker(&manifest.tracker_log, &tracker);
                let build = Build::open(writer, BuildState::from_parent(&manifest));
                build.await.map(Some)
            }
            result => result.map(Some),
        }
    }

    async fn resume_replacement(&self) -> Result<Option<Build>> {
        let writer = &self.writer;
        // A generation that may have been published must not get a second first version.
        let active = writer
            .served
            .as_ref()
            .filter(|served| Some(served.version) == writer.get_base_version());
        let published_bound = active
            .map(|active| active.generation)
            .or(writer.get_active_version())
            .max(Some(writer.get_first_sequence()));
        Build::resume(writer, &writer.paths.build_url(), |state| {
            Some(state.generation) > published_bound
        })
        .await
    }

    fn discard_if_damaged<T>(&self, result: Result<T>) -> Result<Option<T>> {
        match result {
            // The loss of the head has been logged as the error.
            Err(error) if error.is_index_damage() && self.writer.has_replacement_head() => {
                tracing::warn!(index = self.writer.index.config.name, %error, "cannot continue the lost head's version; rebuilding the index from the table");
                Ok(None)
            }
            Err(error) if error.is_index_damage() => {
                tracing::error!(index = self.writer.index.config.name, %error, "the index is damaged; rebuilding it from the table");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Returns only when the publisher has failed.
    async fn run(mut self) -> Result<std::convert::Infallible, Arc<IndexingError>> {
        let config = self.writer.index.config.clone();
        loop {
            let check = self.poller.get_latest_check().await?;
            let delay = match self.follow_check(&check).await {
                Ok(()) if self.is_building() => Some(Duration::ZERO),
                Ok(()) => {
                    self.report.record_success(&config.name);
                    self.is_reindexing().then_some(REINDEXING_POLL_INTERVAL)
                }
                Err(error) => {
                    let delay = self.handle_error(error)?;
                    self.discard_overdue_replacement(&check).await;
                    matches!(check, TableCheck::Passed(_)).then_some(delay)
                }
            };
            self.writer
                .context
                .cluster
                .report_progress(&config.name, self.report.to_progress());
            let next_attempt_at = delay.map(|delay| Instant::now() + delay);
            if let Err(error) = self.run_due_maintenance().await {
                self.handle_error(error.into())?;
            }
            if self.wait_for_work(next_attempt_at).await
                && let Err(error) = self.check_damage_report().await
            {
                self.handle_error(error.into())?;
            }
        }
    }

    /// Waits until `next_attempt_at`, or else for the next poll. Returns true if a replica's report
    /// of damage has ended the wait.
    async fn wait_for_work(&mut self, next_attempt_at: Option<Instant>) -> bool {
        let wait = async {
            match next_attempt_at {
                Some(time) => sleep_until(time).await,
                None => self.poller.wait_for_poll().await,
            }
        };
        tokio::select! {
            biased;
            () = self.writer.index.versions.damage_announced.notified() => true,
            () = wait => false,
        }
    }

    /// Plans, runs and publishes what `check` allows.
    async fn follow_check(&mut self, check: &TableCheck) -> Result<(), Arc<IndexingError>> {
        if let Some(table) = check.get_table() {
            self.report.record_load(&self.writer.index.config.name);
            self.report.status.snapshot_retention_seconds =
                Some(table.snapshot_retention.as_secs());
        }
        if let TableCheck::Passed(poll) | TableCheck::Held(poll, _) = check {
            let hold = poll.passage.hold.as_ref();
            self.report.status.hold_cause = hold.map(|hold| hold.get_cause().code.clone());
        }
        match check {
            TableCheck::Passed(poll) => {
                let blocked = &mut self.report.status.blocked;
                blocked.take_if(|blocked| blocked.reason == ROLLBACK);
                Ok(self.advance_builds(poll).await?)
            }
            TableCheck::Held(poll, hold) => {
                self.repair_held_version(poll).await?;
                Err(hold.clone())
            }
            TableCheck::Failed(_, error) => Err(error.clone()),
        }
    }

    /// Fails only if the publisher has.
    async fn repair_held_version(&mut self, poll: &TablePoll) -> Result<()> {
        let Some(build) = &mut self.current else {
            return Ok(());
        };
        match repair_held_index(&mut self.writer, build, poll).await {
            Err(error) if !matches!(error, IndexingError::Cluster(_)) => {
                tracing::warn!(index = self.writer.index.config.name, %error, "cannot repair the held index");
                Ok(())
            }
            result => result,
        }
    }

    /// Returns the delay before the next attempt, or the error if it ends the session.
    fn handle_error(&mut self, error: Arc<IndexingError>) -> Result<Duration, Arc<IndexingError>> {
        if matches!(*error, IndexingError::Cluster(_))
            || error.is_index_damage()
            || error.is_source_mismatch()
        {
            return Err(error);
        }
        self.report
            .record_failure(&self.writer.index.config.name, &error);
        Ok(RetryPolicy::BACKGROUND.get_delay(self.report.consecutive_failure_count))
    }

    /// A rebuild that is blocked cannot purge the rows that the served generation has removed, or
    /// that a held snapshot restores.
    async fn discard_overdue_replacement(&mut self, check: &TableCheck) {
        let writer = &self.writer;
        let is_overdue = |build: &Build| {
            build
                .purge_schedule
                .is_overdue(writer.context.purge_deadline)
        };
        let has_removed_rows = writer.served.is_some() || matches!(check, TableCheck::Held(..));
        if has_removed_rows && self.replacement.as_ref().is_some_and(is_overdue) {
            writer.delete_build(&writer.paths.build_url()).await;
            let index = &writer.index.config.name;
            tracing::warn!(
                index,
                "discarded a rebuild that failed for half of purge_deadline"
            );
            self.replacement = None;
        }
    }

    fn is_building(&self) -> bool {
        self.replacement.is_some()
            || self
                .current
                .as_ref()
                .is_some_and(|build| build.state.has_steps())
    }

    fn is_reindexing(&self) -> bool {
        self.current
            .as_ref()
            .is_some_and(|build| build.state.reindexing.has_work())
    }

    /// Advances each build once.
    async fn advance_builds(&mut self, poll: &TablePoll) -> Result<()> {
        let configured = self.choose_configured_definition(&poll.table);
        let format_level = self.writer.context.cluster.get_format_level();
        for build in self.current.iter_mut().chain(&mut self.replacement) {
            let lost_columns = build
                .state
                .follow_table(&configured, &poll.table, format_level);
            if !lost_columns.is_empty() {
                tracing::warn!(
                    index = self.writer.index.config.name,
                    ?lost_columns,
                    "configured columns were dropped or retyped; indexing continues without them"
                );
            }
        }
        // A replacement that cannot be built must not stop the generation that is being served.
        let replacement_result = self.advance_replacement(poll, &configured).await;
        if matches!(replacement_result, Err(IndexingError::Cluster(_))) {
            return replacement_result;
        }
        let step_duration = self.replacement.as_ref().and_then(Build::get_step_duration);
        let mut current_result = Ok(());
        let superseded_count = self
            .replacement
            .as_ref()
            .map_or(0, |build| build.superseded_step_count);
        let pause = compute_switchover_pause(superseded_count);
        if step_duration.is_none_or(|duration| duration >= pause) {
            current_result = self.advance_current(poll).await;
        }
        self.report.status.progress = self
            .replacement
            .iter()
            .chain(&self.current)
            .find_map(|build| build.estimate_progress(poll));
        current_result.and(replacement_result)
    }

    /// Returns this node's settings if they are in force, and otherwise the served columns.
    fn choose_configured_definition(&self, table: &TableState) -> ConfiguredDefinition {
        let (agreement, own) = (&self.agreement, &self.agreement.own);
        // Otherwise an operator has replaced the source.
        let served = self.writer.served.as_ref().filter(|served| {
            self.writer
                .index
                .source
                .includes_version(&served.definition.configured)
        });
        let Some(served) = served else {
            return own.clone();
        };
        let with_own_source = |definition: &IndexDefinition| {
            let mut configured = definition.configured.clone();
            configured.copy_source(own);
            configured
        };
        let is_own = |build: &Build| with_own_source(&build.state.definition) == *own;
        // After such a change, nodes with the served settings can no longer answer.
        let is_incompatible = served
            .definition
            .check_settings(own, &table.schema)
            .is_err();
        let is_adopted = self.current.iter().any(is_own)
            || self.replacement.iter().any(is_own) && !agreement.has_mismatch()
            || agreement.all_members_match()
                && !(is_incompatible && agreement.has_recent_departure());
        match is_adopted {
            true => own.clone(),
            false => with_own_source(&served.definition),
        }
    }

    /// Starts, continues or abandons a new generation, as the table and `configured` require.
    async fn advance_replacement(
        &mut self,
        poll: &TablePoll,
        configured: &ConfiguredDefinition,
    ) -> Result<()> {
        let table = &poll.table;
        let previous = self.find_previous_definition(table);
        let established: Vec<_> = self
            .writer
            .served
            .iter()
            .map(|served| &served.definition)
            .chain(previous)
            .map(|definition| &definition.configured)
            .collect();
        let resolver = SortColumnResolver {
            table,
            index: &self.writer.index.config,
            previous,
            served_field_ids: poll.passage.link.find_field_ids(table),
        };
        let mut definition = resolve_definition(configured, &resolver, Some(&established))?;
        let served = self.writer.served.as_deref();
        let served = served.filter(|served| served.table_uuid == table.table_uuid);
        let earlier = previous
            .into_iter()
            .chain(&self.oversized_definition)
            .chain(served.map(|served| &served.definition));
        exclude_oversized_columns(&mut definition, served, earlier, &self.writer.index.config);
        let damaged_generation = self.damaged_generation;
        let can_serve = |build: &Build| {
            build.state.definition.has_same_fields(&definition)
                && can_follow(&build.state, table)
                && Some(build.state.generation) != damaged_generation
                && build.state.reindexing.get_origin() == Origin::Current
        };
        if self
            .replacement
            .as_ref()
            .is_some_and(|build| !can_serve(build) || self.current.as_ref().is_some_and(can_serve))
        {
            self.writer
                .delete_build(&self.writer.paths.build_url())
                .await;
            self.replacement = None;
        }
        if let Some(current) = self.current.as_mut().filter(|build| can_serve(build)) {
            current.state.adopt_names(definition);
            return Ok(());
        }
        let build = match &mut self.replacement {
            Some(build) => {
                build.state.adopt_names(definition);
                build
            }
            None => {
                check_key_format_level(&self.writer, &definition, table)?;
                let (generation, _) = self.writer.allocate_version(0).await?;
                tracing::info!(
                    index = self.writer.index.config.name,
                    generation,
                    excluded_percent = definition.excluded_percent,
                    "building the index"
                );
                let state =
                    BuildState::new(generation, &table.table_uuid, &table.schema, &definition);
                self.replacement
                    .insert(Build::open(&self.writer, state).await?)
            }
        };
        let plan = match build.advance_to_table(&mut self.writer, poll).await {
            Err(error @ IndexingError::IncludedBudget { percent, .. }) => {
                tracing::warn!(index = self.writer.index.config.name, %error, "new included columns are read from the data files");
                let mut definition = build.state.definition.clone();
                definition.excluded_percent = Some(percent);
                self.oversized_definition = Some(definition);
                None
            }
            result => result?,
        };
        // Other indexes may have served later deletes, with which a hold would not let this one catch up.
        if let Some(plan) = plan
            && (self.writer.served.is_some() || self.poller.confirm_passage().await)
        {
            let result = self.writer.publish_build(&mut build.state, &plan).await;
            if build.state.parent.is_some() {
                self.current = self.replacement.take();
            }
            result?;
        }
        Ok(())
    }

    fn find_previous_definition(&self, table: &TableState) -> Option<&IndexDefinition> {
        let replacement = self
            .replacement
            .iter()
            .map(|build| (&build.state.table_uuid, &build.state.definition));
        let served = self
            .writer
            .served
            .iter()
            .map(|served| (&served.table_uuid, &served.definition));
        replacement
            .chain(served)
            .find_map(|(table_uuid, definition)| {
                (*table_uuid == table.table_uuid).then_some(definition)
            })
    }

    async fn advance_current(&mut self, poll: &TablePoll) -> Result<()> {
        let current = self
            .current
            .as_mut()
            .filter(|build| can_follow(&build.state, &poll.table));
        let Some((build, served)) = current.zip(self.writer.served.clone()) else {
            return Ok(());
        };
        let is_synced = served.snapshot == poll.get_snapshot()
            && served.schema == poll.table.schema
            && !build.is_snapshot_replaced(&self.writer, poll).await?;
        let (cluster, index) = (&self.writer.context.cluster, &self.writer.index);
        let compared = self.comparison.check_table(cluster, index, &poll.table);
        if is_synced && compared.is_ok() {
            self.writer
                .record_catalog_read(served.version, poll.started_at);
        }
        let covering_budget_bytes =
            compute_budget_bytes(&self.writer.index.config, served.totals.table_bytes);
        let needs_version = !is_synced
            || self.writer.has_replacement_head()
            || !poll.passage.continues_position(served.ledger)
            || build.needs_checkpoint
            || served.bucket_view.is_some()
            || served.covering.sum_bytes() > covering_budget_bytes
            || build.state.definition.included_columns.is_some()
                && served.covering.included.max_inline_bytes != covering_budget_bytes
            || build.state.has_steps()
            || build.is_retry_due(&self.writer)
            || build.state.can_advance_reindexing(&self.writer)
            || served.definition != build.state.definition
            || served.shard_bits < self.writer.choose_shard_bits(&build.state);
        if needs_version {
            self.changed_at = Instant::now();
        }
        if needs_version && let Some(plan) = build.advance_to_table(&mut self.writer, poll).await? {
            self.writer.publish_build(&mut build.state, &plan).await?;
        }
        if !build.state.has_steps()
            && self.replacement.is_none()
            && self
                .position_synchronization
                .as_ref()
                .is_none_or(|task| task.is_finished())
        {
            let writer = &self.writer;
            let tracker = writer.tracker_copies.get(&build.state.tracker_log);
            let copies = writer.position_copies.clone();
            let interval = garbage::compute_interval(writer.context.purge_deadline);
            self.position_synchronization = tracker.map(|tracker| {
                copies.start_synchronization(writer.table_reader.clone(), tracker, interval)
            });
        }
        compared
    }

    /// Repairs the objects of the served version, or fails with index damage.
    async fn verify_current(&mut self) -> Result<()> {
        let writer = &self.writer;
        if let Some((build, served)) = self.current.as_mut().zip(writer.served.as_ref()) {
            tokio::try_join!(
                load_or_restore_version(writer, served.version),
                build.verify_tracker_log(writer),
            )?;
        }
        Ok(())
    }

    async fn check_damage_report(&mut self) -> Result<()> {
        let writer = &self.writer;
        if let Some((build, served)) = self.current.as_mut().zip(writer.served.as_ref())
            && let Some(url) = handle_damage_report(writer, served, &mut build.state).await?
            && self.damaged_generation.replace(served.generation) != Some(served.generation)
        {
            tracing::error!(
                index = writer.index.config.name,
                url,
                "the index is damaged; rebuilding it from the table"
            );
        }
        Ok(())
    }

    /// Detects a lost `head` and damaged objects, and collects garbage.
    async fn run_due_maintenance(&mut self) -> Result<()> {
        if self.is_building() {
            self.changed_at = Instant::now();
        }
        let is_collection_due = self.collector.is_due();
        let interval = (self.changed_at.elapsed() / 2 * u32::from(!is_collection_due))
            .clamp(MAINTENANCE_INTERVAL, IDLE_MAINTENANCE_INTERVAL)
            .min(garbage::compute_interval(
                self.writer.context.purge_deadline,
            ));
        if self
            .maintained_at
            .is_some_and(|time| time.elapsed() < interval)
            && !self.writer.is_head_replaced()
        {
            return Ok(());
        }
        self.maintained_at = Some(Instant::now());
        self.writer.check_fence().await?;
        let verified = self.verify_current().await;
        if self.discard_if_damaged(verified)?.is_none() {
            self.current = None;
        }
        self.check_damage_report().await?;
        if is_collection_due {
            let builds: Vec<_> = self
                .current
                .iter()
                .chain(&self.replacement)
                .map(|build| &build.state)
                .collect();
            self.collector.start_pass(&self.writer, &builds).await;
        }
        Ok(())
    }
}

/// A node of release 0.3.2 reads only keys of one top-level column.
fn check_key_format_level(
    writer: &IndexWriter,
    definition: &IndexDefinition,
    table: &TableState,
) -> Result<()> {
    let format_level = writer.context.cluster.get_format_level();
    match table.schema.is_plain_key(definition.key) || format_level >= FormatLevel::V0_4 {
        true => Ok(()),
        false => Err(IndexingError::InvalidDefinition(
            "a key of several columns or of a struct member is indexed once every node has release \
             0.4.0 or a later one, and the format level has risen"
                .into(),
        )),
    }
}

/// Returns whether the records of `build` remain valid for `table`.
fn can_follow(build: &BuildState, table: &TableState) -> bool {
    let mut field_ids = build.definition.list_field_ids().into_iter();
    build.table_uuid == table.table_uuid
        && field_ids.all(|field_id| table.schema.preserves_values(&build.schema, field_id))
}

fn compute_switchover_pause(superseded_count: u32) -> Duration {
    (SWITCHOVER_TIMEOUT * 2_u32.saturating_pow(superseded_count)).min(MAX_SWITCHOVER_PAUSE)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_switchover_pause_stops_doubling() {
        let pauses = [0, 1, 3, 6, u32::MAX].map(super::compute_switchover_pause);
        assert_eq!(pauses.map(|pause| pause.as_secs()), [5, 10, 40, 40, 40]);
    }
}

//! The retry loop of a commit.

use std::future::poll_fn;
use std::task::Poll;

use iceberg::TableRequirement;
use lakeseek_iceberg::catalog::{CatalogError, CommitOutcome};
use lakeseek_runtime::RetryPolicy;

use super::outcome::{AttemptOutcome, SentAttempt};
use super::snapshot::{PendingCommit, StagedSnapshot};
use super::{CommitError, CommitGuard, CommittedSnapshot, SnapshotChange, TableWriter};

struct CommitProgress<'a, 'b> {
    commit: &'a mut PendingCommit<'b>,
    change: &'a SnapshotChange,
    /// The attempts that are not known to have failed. At most one of them can be applied.
    open_attempts: Vec<SentAttempt>,
}

impl CommitProgress<'_, '_> {
    /// `attempt` must be one that was never applied and never will be.
    fn reject_attempt(&mut self, attempt: SentAttempt) {
        self.commit.unresolved_attempt_count -= 1;
        self.commit.rejected_paths.extend(attempt.written_paths);
    }
}

impl TableWriter {
    pub(super) async fn retry_commit(
        &mut self,
        commit: &mut PendingCommit<'_>,
        change: &SnapshotChange,
    ) -> Result<CommittedSnapshot, CommitError> {
        let mut progress = CommitProgress {
            commit,
            change,
            open_attempts: Vec::new(),
        };
        let mut last_error = CommitError::TooManyConflicts(self.name.clone());
        for delay in RetryPolicy::CONFLICT.list_attempt_delays() {
            tokio::time::sleep(delay).await;
            match self.try_commit(&mut progress).await {
                Ok(Some(snapshot)) => return Ok(snapshot),
                Ok(None) => {}
                Err(CommitError::Catalog(error)) if error.is_transient() => {
                    if let CatalogError::Throttled { retry_after } = error {
                        tokio::time::sleep(retry_after).await;
                    }
                    last_error = error.into();
                }
                Err(error @ CommitError::OutcomeUnknown { .. }) => return Err(error),
                Err(error) => {
                    last_error = error;
                    break;
                }
            }
        }
        match progress
            .open_attempts
            .iter()
            .all(|attempt| attempt.is_refused)
        {
            true => Err(last_error),
            false => Err(self.build_unknown_error(&progress, last_error)),
        }
    }

    /// Returns `None` if another writer committed first.
    async fn try_commit(
        &mut self,
        progress: &mut CommitProgress<'_, '_>,
    ) -> Result<Option<CommittedSnapshot>, CommitError> {
        self.refresh().await?;
        if let Some(snapshot) = self.resolve_attempts(progress).await? {
            return Ok(Some(snapshot));
        }
        self.check_branch()?;
        self.check_address().await?;
        let key = progress.change.idempotency_key.as_ref();
        if let Some(key) = key.filter(|_| !progress.change.allows_repetition) {
            self.check_no_repetition(key, &progress.change.added_files)
                .await?;
        }
        let StagedSnapshot {
            snapshot,
            written_paths,
        } = self.stage_snapshot(progress.commit).await?;
        let mut requirements = vec![TableRequirement::RefSnapshotIdMatch {
            r#ref: self.branch.clone(),
            snapshot_id: snapshot.parent_snapshot_id(),
        }];
        if let Some(definition) = &progress.change.read_definition {
            requirements.extend(definition.list_requirements());
            // Staging can take long, and the requirements omit a part of the definition.
            if self.accepts_outdated_base() {
                definition.check_current(self.reopen().await?.metadata())?;
            }
        }
        // The builder's updates preserve the retention settings of the branch.
        let builder = self.metadata.clone().into_builder(None);
        let mut builder = builder.set_branch_snapshot(snapshot.clone(), &self.branch)?;
        if let Some(key) = key {
            builder = self.record_append(builder, key, &snapshot)?;
        }
        let updates = builder.build()?.changes;
        let base_location = self.metadata_location().to_owned();
        let list_path = snapshot.manifest_list().to_owned();
        let attempt = SentAttempt {
            snapshot,
            written_paths,
            base_location: base_location.clone(),
            is_refused: false,
        };
        progress.commit.unresolved_attempt_count += 1;
        let guard = progress.commit.guard;
        let check_guard = || guard.map_or(Ok(()), CommitGuard::check_authorization);
        if let Err(error) = check_guard() {
            progress.reject_attempt(attempt);
            return Err(CommitError::Guard(error));
        }
        // Polled before each step of the request, which may first write a file or fetch a token.
        let withdrawal = poll_fn(|_| check_guard().err().map_or(Poll::Pending, Poll::Ready));
        let result = tokio::select! {
            biased;
            error = withdrawal => Err(error),
            result = self.send_updates(requirements, updates) => Ok(result),
        };
        let result = match result {
            Ok(result) => result,
            Err(error) => {
                progress.open_attempts.push(attempt);
                self.refresh().await?;
                let snapshot = self.resolve_attempts(progress).await?;
                return snapshot.map(Some).ok_or(CommitError::Guard(error));
            }
        };
        if let Ok(CommitOutcome::Superseded { .. }) = result {
            progress.reject_attempt(attempt);
            return Ok(None);
        }
        progress.open_attempts.push(attempt);
        match &result {
            Ok(CommitOutcome::Applied { table, .. }) => self.set_loaded_table(table.clone())?,
            _ => self.refresh().await?,
        }
        if let Some(snapshot) = self.resolve_attempts(progress).await? {
            return Ok(Some(snapshot));
        }
        let is_refused = match &result {
            Ok(outcome) => matches!(outcome, CommitOutcome::ReportedConflict),
            Err(error) => error.is_refusal(),
        };
        if let Some(attempt) = progress.open_attempts.last_mut()
            && attempt.snapshot.manifest_list() == list_path
        {
            attempt.is_refused = is_refused;
        }
        match result {
            Ok(CommitOutcome::Applied { .. }) => Err(CatalogError::UnconfirmedCommit(None).into()),
            // No requirement covers sequence numbers and row ids. When a commit to another branch
            // has taken them, many REST servers reply with status 400 instead of 409.
            Err(CatalogError::Status { status: 400, .. })
                if self.metadata_location() != base_location =>
            {
                Ok(None)
            }
            result => Ok(result.map(|_| None)?),
        }
    }

    /// Returns the snapshot if an attempt was applied, and removes the attempts that have failed.
    async fn resolve_attempts(
        &self,
        progress: &mut CommitProgress<'_, '_>,
    ) -> Result<Option<CommittedSnapshot>, CommitError> {
        if let Some(listed) = self.metadata.snapshot_by_id(progress.commit.snapshot_id) {
            let is_listed =
                |attempt: &SentAttempt| attempt.snapshot.manifest_list() == listed.manifest_list();
            if !progress.open_attempts.iter().any(is_listed) {
                let reason = format!(
                    "the catalog lists it with the manifest list {}, which no attempt sent",
                    listed.manifest_list()
                );
                return Err(self.build_unknown_error(progress, reason));
            }
            for attempt in std::mem::take(&mut progress.open_attempts) {
                if !is_listed(&attempt) {
                    progress.reject_attempt(attempt);
                }
            }
            return Ok(Some(listed.as_ref().into()));
        }
        let mut outcomes = Vec::new();
        for attempt in progress.open_attempts.iter().rev() {
            match self.determine_outcome(attempt, progress.change).await? {
                AttemptOutcome::Applied => return Ok(Some((&attempt.snapshot).into())),
                outcome => outcomes.push(outcome),
            }
        }
        if outcomes.contains(&AttemptOutcome::Unknown) {
            let reason = "the branch has moved, and the catalog does not list its history";
            return Err(self.build_unknown_error(progress, reason));
        }
        let attempts = std::mem::take(&mut progress.open_attempts);
        for (attempt, outcome) in attempts.into_iter().zip(outcomes.into_iter().rev()) {
            match outcome {
                AttemptOutcome::Superseded => progress.reject_attempt(attempt),
                AttemptOutcome::Pending => progress.open_attempts.push(attempt),
                _ => {}
            }
        }
        Ok(None)
    }

    fn build_unknown_error(
        &self,
        progress: &CommitProgress<'_, '_>,
        reason: impl ToString,
    ) -> CommitError {
        CommitError::OutcomeUnknown {
            table: self.name.clone(),
            snapshot_id: progress.commit.snapshot_id,
            reason: reason.to_string(),
        }
    }
}

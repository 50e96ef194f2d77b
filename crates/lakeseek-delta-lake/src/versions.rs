//! Keeps the manifests of the recently used versions of one log.
//!
//! The ledger asks for each version in turn, which costs one read of its commit. Any other version
//! needs a replay from a checkpoint. Only the leader and commands ask for versions, so the other
//! nodes hold no files.
//!
//! Readers start from the newest checkpoint, so that decides if it contradicts the commits before
//! it. A replay is therefore compared with the newest checkpoint that it has passed, and discarded
//! if they differ. The ledger then finds other files under its cursor, and holds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use delta_kernel::Version;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use lakeseek_source::TableError;
use lakeseek_storage::StorageError;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::checkpoint::Checkpoint;
use crate::format::{DeltaFormat, HeadCommit, build_changed_log_error};
use crate::log::{CommitFiles, DeltaLog, LogListing};
use crate::replay::{Replay, VersionFiles, VersionGroups};

/// How many commits are requested at once, and read ahead of the caller.
pub(crate) const COMMIT_BATCH_COUNT: u64 = 32;
/// A longer distance takes a replay from a checkpoint instead.
const MAX_APPLIED_COMMIT_COUNT: u64 = 1024;
const MAX_KEPT_VERSION_COUNT: usize = 128;
/// A listing starts this many versions before the one to read, to find a checkpoint.
pub(crate) const LISTED_VERSION_COUNT: u64 = 1024;
/// After this time, the read of a new checkpoint continues in the background.
const COMPARISON_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The last checkpoint that was read for a comparison with `VersionCache::newest`.
enum Comparison {
    Running(Checkpoint, AbortOnDropHandle<Result<u64, TableError>>),
    /// Has the digest, unless the checkpoint is invalid.
    Finished(Checkpoint, Option<u64>),
}

#[derive(Default)]
pub(crate) struct VersionCache {
    /// Each with the value of `use_count` at its last use.
    versions: BTreeMap<Version, (VersionFiles, u64)>,
    use_count: u64,
    newest: Option<Replay>,
    comparison: Option<Comparison>,
    /// Set until the log is seen to have this commit after the last read of a version.
    unverified_head: Option<HeadCommit>,
}

impl VersionCache {
    /// Reads `version`, which is not later than the head of `format`. Fails if the log no longer
    /// has that head.
    pub async fn load_version(
        &mut self,
        format: &DeltaFormat,
        version: Version,
    ) -> Result<VersionGroups, TableError> {
        self.verify_head(&format.log).await?;
        self.cache_version(format, version).await?;
        let checkpoint = format.shared.newest_checkpoint.lock().clone();
        let checkpoint = checkpoint.filter(|it| it.version <= version);
        if !self.compare_checkpoint(&format.log, checkpoint).await
            || self
                .has_checkpoint_after_conflict(&format.log, version)
                .await?
        {
            *self = Self::default();
            self.cache_version(format, version).await?;
        }
        let (files, last_use) = self.versions.get_mut(&version).expect("it was read");
        self.use_count += 1;
        *last_use = self.use_count;
        Ok(files.clone()?)
    }

    /// Returns whether the cached `version` is unreadable for a commit that a checkpoint covers.
    async fn has_checkpoint_after_conflict(
        &self,
        log: &DeltaLog,
        version: Version,
    ) -> Result<bool, TableError> {
        let defect = self.versions[&version].0.as_ref().err();
        let Some(conflict_version) = defect.and_then(|it| it.conflict_version) else {
            return Ok(false);
        };
        let listing = log.list_from(conflict_version).await?;
        Ok(listing
            .find_last_checkpoint(conflict_version..=version)
            .is_some())
    }

    async fn cache_version(
        &mut self,
        format: &DeltaFormat,
        version: Version,
    ) -> Result<(), TableError> {
        if self.versions.contains_key(&version) {
            return Ok(());
        }
        self.unverified_head = Some(format.head.clone());
        let result = self.read_version(format, version).await;
        self.verify_head(&format.log).await?;
        result
    }

    /// Clears the cache if it may have versions of another log.
    async fn verify_head(&mut self, log: &DeltaLog) -> Result<(), TableError> {
        if let Some(head) = &mut self.unverified_head
            && !head.verify_file(log).await?
        {
            *self = Self::default();
            return Err(build_changed_log_error(log));
        }
        self.unverified_head = None;
        Ok(())
    }

    /// Returns false if `newest` is known to differ from `checkpoint`, or from an earlier one.
    async fn compare_checkpoint(&mut self, log: &DeltaLog, checkpoint: Option<Checkpoint>) -> bool {
        let (Some(replay), Some(checkpoint)) = (&mut self.newest, checkpoint) else {
            return true;
        };
        let is_due = replay.needs_comparison(&checkpoint)
            && self.comparison.as_ref().is_none_or(
                |last| matches!(last, Comparison::Finished(compared, _) if *compared != checkpoint),
            );
        if is_due {
            let (log, read_checkpoint) = (log.clone(), checkpoint.clone());
            let task = tokio::spawn(async move { read_checkpoint.compute_digest(&log).await });
            self.comparison = Some(Comparison::Running(
                checkpoint,
                AbortOnDropHandle::new(task),
            ));
        }
        if let Some(Comparison::Running(checkpoint, task)) = &mut self.comparison {
            let joined = match is_due {
                true => timeout(COMPARISON_WAIT_TIMEOUT, task).await.ok(),
                false => task.now_or_never(),
            };
            let Some(joined) = joined else {
                return true;
            };
            let checkpoint = checkpoint.clone();
            self.comparison = match joined.unwrap_or_else(|error| Err(error.into())) {
                Ok(digest) => Some(Comparison::Finished(checkpoint, Some(digest))),
                Err(error) => {
                    tracing::warn!(%error, "cannot compare a Delta Lake checkpoint with the commits before it");
                    let is_invalid = error.blocking_file().is_some();
                    is_invalid.then_some(Comparison::Finished(checkpoint, None))
                }
            };
        }
        match &self.comparison {
            Some(Comparison::Finished(checkpoint, Some(digest)))
                if !replay.compare_checkpoint(checkpoint, *digest) =>
            {
                let url = checkpoint.build_url(log);
                tracing::warn!(
                    url,
                    "a Delta Lake checkpoint differs from the commits before it; reading the table from that checkpoint"
                );
                false
            }
            _ => true,
        }
    }

    async fn read_version(
        &mut self,
        format: &DeltaFormat,
        version: Version,
    ) -> Result<(), TableError> {
        self.evict_versions();
        let (log, head) = (&format.log, format.head.version);
        if (self.newest.as_ref()).is_some_and(|newest| version < newest.next_version) {
            // A search of the history goes on to ever older versions. Tripling the distance from
            // `head` makes the number of replays logarithmic.
            let count = (2 * (head - version) + 8).min(MAX_APPLIED_COMMIT_COUNT);
            let read = read_earlier_versions(log, version.saturating_sub(count)..=version);
            self.insert_versions(read.await?);
            return Ok(());
        }
        let is_near = |replay: &Replay| version - replay.next_version < MAX_APPLIED_COMMIT_COUNT;
        let mut listing = None;
        let replay = match self.newest.take().filter(is_near) {
            Some(replay) => replay,
            None => {
                let list = log.list_for_version(Some(version), LISTED_VERSION_COUNT);
                start_replay(log, listing.insert(list.await?), version..=version).await?
            }
        };
        let commits = listing.as_ref().map_or(&*format.commits, |it| &it.commits);
        let first_kept_version = match listing {
            Some(_) => version.saturating_sub(COMMIT_BATCH_COUNT),
            None => replay.next_version,
        };
        let mut run = ReplayRun::new(log, commits, replay, first_kept_version);
        let last_version = head.min(version + COMMIT_BATCH_COUNT - 1);
        let result = run.advance_replay(version, last_version).await;
        self.newest = run.replay;
        self.insert_versions(run.versions);
        result
    }

    fn insert_versions(&mut self, versions: Vec<(Version, VersionFiles)>) {
        for (version, files) in versions {
            self.use_count += 1;
            self.versions.insert(version, (files, self.use_count));
        }
    }

    fn evict_versions(&mut self) {
        let mut uses = Vec::from_iter(self.versions.values().map(|(_, last_use)| *last_use));
        uses.sort_unstable();
        if let Some(oldest_kept) = uses.iter().nth_back(MAX_KEPT_VERSION_COUNT) {
            self.versions
                .retain(|_, (_, last_use)| *last_use >= *oldest_kept);
        }
    }
}

/// Returns the last of `versions`, and those before it that the same replay passes.
async fn read_earlier_versions(
    log: &DeltaLog,
    versions: RangeInclusive<Version>,
) -> Result<Vec<(Version, VersionFiles)>, TableError> {
    let (first, last) = versions.clone().into_inner();
    let listing = log
        .list_for_version(Some(first), LISTED_VERSION_COUNT)
        .await?;
    let read_from = async |first: Version| {
        let replay = start_replay(log, &listing, first..=last).await?;
        let mut run = ReplayRun::new(log, &listing.commits, replay, first);
        run.advance_replay(last, last).await?;
        let mut replay = run.replay.expect("it has reached `last`");
        let is_consistent = match listing.find_last_checkpoint(..=last) {
            Some(checkpoint) if replay.needs_comparison(checkpoint) => {
                replay.compare_checkpoint(checkpoint, checkpoint.compute_digest(log).await?)
            }
            _ => true,
        };
        Ok::<_, TableError>(is_consistent.then_some(run.versions))
    };
    let has_later_checkpoint = listing
        .find_last_checkpoint(..=last)
        .is_some_and(|it| it.version > first);
    match read_from(first).await {
        Ok(Some(versions)) => Ok(versions),
        Err(error) if error.blocking_file().is_none() || !has_later_checkpoint => Err(error),
        _ => (read_from(last).await?).ok_or_else(|| build_changed_log_error(log)),
    }
}

/// Starts at the last checkpoint up to the first of `versions` that `listing` can give.
async fn start_replay(
    log: &DeltaLog,
    listing: &LogListing,
    versions: RangeInclusive<Version>,
) -> Result<Replay, TableError> {
    let (first, last) = versions.into_inner();
    let readable = listing.find_first_readable_version();
    let Some(version) = readable.map(|it| it.max(first)).filter(|it| *it <= last) else {
        let error = build_missing_checkpoint_error(log, last);
        return match infer_replay(log, listing, first..=last).await {
            Err(cause) if cause.blocking_file().is_none() => Err(cause),
            result => result.ok().flatten().ok_or(error),
        };
    };
    match listing.find_last_checkpoint(..=version) {
        Some(checkpoint) => Replay::load(log, checkpoint).await,
        None => Ok(Replay::default()),
    }
}

pub(crate) fn build_missing_checkpoint_error(log: &DeltaLog, version: Version) -> TableError {
    let url = format!("a checkpoint for version {version}");
    TableError::storage(
        &log.build_commit_url(version),
        StorageError::NotFound { url },
    )
}

/// Infers one of `versions`, which precede the first checkpoint, from that and the commits up to it.
async fn infer_replay(
    log: &DeltaLog,
    listing: &LogListing,
    versions: RangeInclusive<Version>,
) -> Result<Option<Replay>, TableError> {
    let Some((_, checkpoint)) = listing.checkpoints.first_key_value() else {
        return Ok(None);
    };
    let undone = (versions.start() + 1..=checkpoint.version).rev();
    let undone = undone.take_while(|it| listing.commits.contains_key(it));
    let undone = Vec::from_iter(undone.take(MAX_APPLIED_COMMIT_COUNT as usize));
    if !(undone.last()).is_some_and(|oldest| versions.contains(&(oldest - 1))) {
        return Ok(None);
    }
    let mut replay = Replay::load(log, checkpoint).await?;
    for batch in undone.chunks(COMMIT_BATCH_COUNT as usize) {
        let reads = batch
            .iter()
            .map(|it| log.fetch_commit(*it, &listing.commits));
        match replay.undo_commits(log, try_join_all(reads).await?).await? {
            Some(earlier) => replay = earlier,
            None => return Ok(None),
        }
    }
    Ok(Some(replay))
}

/// Advances a replay, and collects the versions from `first_kept_version` on.
struct ReplayRun<'a> {
    log: &'a DeltaLog,
    commits: &'a CommitFiles,
    /// `None` after its task has failed.
    replay: Option<Replay>,
    first_kept_version: Version,
    versions: Vec<(Version, VersionFiles)>,
}

impl<'a> ReplayRun<'a> {
    fn new(
        log: &'a DeltaLog,
        commits: &'a CommitFiles,
        replay: Replay,
        first_kept_version: Version,
    ) -> Self {
        let mut run = Self {
            log,
            commits,
            replay: None,
            first_kept_version,
            versions: Vec::new(),
        };
        run.set_replay(replay);
        run
    }

    fn set_replay(&mut self, mut replay: Replay) {
        if replay.next_version > self.first_kept_version {
            (self.versions).push((replay.next_version - 1, replay.build_files()));
        }
        self.replay = Some(replay);
    }

    /// Advances to `version`, and reads ahead as far as `last_version`.
    async fn advance_replay(
        &mut self,
        version: Version,
        last_version: Version,
    ) -> Result<(), TableError> {
        let (log, commits) = (self.log, self.commits);
        while let Some(replay) = self.replay.take_if(|it| it.next_version <= version) {
            let last = last_version.min(replay.next_version + COMMIT_BATCH_COUNT - 1);
            let reads = (replay.next_version..=last).map(|it| log.fetch_commit(it, commits));
            let advance = replay.apply_commits(log, join_all(reads).await, self.first_kept_version);
            let advance = advance.await?;
            self.versions.extend(advance.versions);
            let unread = self.replay.insert(advance.replay).next_version;
            let Some(error) = advance.error.filter(|_| unread <= version) else {
                continue;
            };
            if error.blocking_file().is_none() {
                return Err(error);
            }
            // The commit is missing or truncated, so only a checkpoint can give `version`.
            let listing = log.list_from(unread).await?;
            let checkpoint = listing.find_last_checkpoint(..=version).ok_or(error)?;
            // No comparison with a checkpoint can confirm these any more.
            self.versions.clear();
            self.replay = None;
            self.set_replay(Replay::load(log, checkpoint).await?);
        }
        Ok(())
    }
}

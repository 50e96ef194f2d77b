//! Keeps the manifests of the recently used versions of one log.
//!
//! The ledger asks for each version in turn, which costs one read of its commit. Any other version
//! needs the kernel's replay from a checkpoint. Only the leader and commands ask for versions, so
//! the other nodes hold no files.

use std::collections::{BTreeMap, HashMap};
use std::ops::{ControlFlow, RangeInclusive};

use delta_kernel::Version;
use lakeseek_source::TableError;
use lakeseek_storage::StorageError;

use crate::actions::{list_commits, read_commit, read_definition, visit_live_files};
use crate::format::{HeadCommit, build_changed_log_error};
use crate::log::DeltaLog;
use crate::manifests::{FileGroups, LiveFiles};

/// How many commits are requested at once, and read ahead of the caller.
const COMMIT_BATCH_COUNT: u64 = 32;
/// A longer distance takes a replay from a checkpoint instead.
const MAX_APPLIED_COMMIT_COUNT: u64 = 1024;
const MAX_KEPT_VERSION_COUNT: usize = 128;
/// A listing starts this many versions before the one to read, to find a checkpoint.
pub(crate) const LISTED_VERSION_COUNT: u64 = 1024;

/// A position in the log.
struct Replay {
    version: Version,
    files: LiveFiles,
}

impl Replay {
    fn to_version_files(&self) -> (Version, FileGroups) {
        (self.version, self.files.groups.clone())
    }
}

#[derive(Default)]
pub(crate) struct VersionCache {
    /// Each with the value of `use_count` at its last use.
    versions: BTreeMap<Version, (FileGroups, u64)>,
    use_count: u64,
    newest: Option<Replay>,
    /// Set until the log is seen to have this commit after the last read of a version.
    unverified_head: Option<HeadCommit>,
}

impl VersionCache {
    pub fn get_verified_version(&mut self, version: Version) -> Option<FileGroups> {
        self.get_version(version)
            .filter(|_| self.unverified_head.is_none())
    }

    /// Reads `version`, which is not later than `head`. Fails if the log no longer has `head`.
    pub async fn load_version(
        &mut self,
        log: &DeltaLog,
        version: Version,
        head: HeadCommit,
    ) -> Result<FileGroups, TableError> {
        self.verify_head(log).await?;
        if let Some(files) = self.get_version(version) {
            return Ok(files);
        }
        let head_version = self.unverified_head.insert(head).version;
        let result = self.read_version(log, version, head_version).await;
        self.verify_head(log).await?;
        result.map(|()| self.get_version(version).expect("the replay has passed it"))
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

    fn get_version(&mut self, version: Version) -> Option<FileGroups> {
        let (files, last_use) = self.versions.get_mut(&version)?;
        self.use_count += 1;
        *last_use = self.use_count;
        Some(files.clone())
    }

    async fn read_version(
        &mut self,
        log: &DeltaLog,
        version: Version,
        head: Version,
    ) -> Result<(), TableError> {
        self.evict_versions();
        let newest = self.newest.as_ref().map(|replay| replay.version);
        if newest.is_some_and(|newest| version <= newest) {
            // A search of the history goes on to ever older versions. Tripling the distance from
            // `head` makes the number of replays logarithmic.
            let count = (2 * (head - version) + 8).min(MAX_APPLIED_COMMIT_COUNT);
            let replay = replay_log(log, version.saturating_sub(count)..=version).await?;
            return self
                .advance_replay(log, &mut Some(replay), version, version)
                .await;
        }
        let is_near = |replay: &Replay| version - replay.version <= MAX_APPLIED_COMMIT_COUNT;
        let mut position = match self.newest.take().filter(is_near) {
            None => Some(replay_log(log, version..=version).await?),
            position => position,
        };
        let last_version = head.min(version + COMMIT_BATCH_COUNT - 1);
        let result = self
            .advance_replay(log, &mut position, version, last_version)
            .await;
        self.newest = position;
        result
    }

    /// Caches the versions from that of `position` to `version`, and then to `last_version` if that
    /// takes no replay of the log. Clears `position` if it does.
    async fn advance_replay(
        &mut self,
        log: &DeltaLog,
        position: &mut Option<Replay>,
        version: Version,
        last_version: Version,
    ) -> Result<(), TableError> {
        while let Some(replay) = position {
            self.insert_versions(vec![replay.to_version_files()]);
            if replay.version >= version {
                break;
            }
            let first = replay.version + 1;
            let last = last_version.min(replay.version + COMMIT_BATCH_COUNT);
            let passed = match apply_commits(log, position, first..=last).await {
                Err(error) if error.blocking_file().is_some() => {
                    *position = None;
                    Vec::new()
                }
                result => result?,
            };
            let unread = first + passed.len() as u64;
            self.insert_versions(passed);
            if position.is_none() && unread <= version {
                // The commit may be missing or invalid, while `version` is readable.
                *position = Some(match replay_log(log, unread..=version).await {
                    Err(error) if error.blocking_file().is_some() && unread < version => {
                        replay_log(log, version..=version).await?
                    }
                    result => result?,
                });
            }
        }
        Ok(())
    }

    fn insert_versions(&mut self, versions: Vec<(Version, FileGroups)>) {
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

/// Returns the files of the first of `versions` that the log still has.
async fn replay_log(
    log: &DeltaLog,
    versions: RangeInclusive<Version>,
) -> Result<Replay, TableError> {
    let (first, last) = versions.into_inner();
    let listing = log
        .list_for_version(Some(first), LISTED_VERSION_COUNT)
        .await?;
    let readable = listing
        .find_first_readable_version()
        .map(|it| it.max(first));
    let Some(version) = readable.filter(|version| *version <= last) else {
        let url = format!("a checkpoint for version {last}");
        return Err(TableError::storage(
            &log.build_commit_url(last),
            StorageError::NotFound { url },
        ));
    };
    let path = log.build_commit_url(version);
    log.run_kernel(&path, &listing, HashMap::new(), move |engine| {
        let (snapshot, definition) = read_definition(engine, version)?;
        let mut files = LiveFiles::new(definition);
        visit_live_files(engine, snapshot, |action| {
            files.add_file(engine, action).map(ControlFlow::Continue)
        })?;
        files.regroup_files();
        Ok(Replay { version, files })
    })
    .await
}

/// Returns the files after each commit that it has applied, and clears `position` unless it has
/// applied all. A replay of the log then reports why. A failed request leaves `position` unchanged.
async fn apply_commits(
    log: &DeltaLog,
    position: &mut Option<Replay>,
    versions: RangeInclusive<Version>,
) -> Result<Vec<(Version, FileGroups)>, TableError> {
    let contents = log.fetch_commits(versions.clone()).await?;
    let listing = list_commits(versions.clone());
    let mut replay = position.take().expect("the caller has a position");
    let apply = log.run_kernel(&log.location, &listing, contents, move |engine| {
        let mut passed = Vec::new();
        for version in versions {
            let result = read_commit(engine, version)
                .and_then(|commit| replay.files.apply_commit(engine, commit));
            if !result.unwrap_or(false) {
                return Ok((passed, None));
            }
            replay.version = version;
            passed.push(replay.to_version_files());
        }
        Ok((passed, Some(replay)))
    });
    let (passed, next) = apply.await?;
    *position = next;
    Ok(passed)
}

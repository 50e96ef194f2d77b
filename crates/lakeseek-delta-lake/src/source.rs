//! Follows the newest commit of a Delta Lake table.
//!
//! A load of an unchanged table takes two requests, whatever the length of its log: one for the next
//! commit, and a conditional one for the last. Each new commit is read once. Only the first load, a
//! change of the protocol, or a log that has lost the last commit takes a listing and a checkpoint.
//! An idle log is also listed once per `MAX_PROBE_INTERVAL`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use delta_kernel::Version;
use lakeseek_source::{LoadFailure, TableError, TableSource, TableState};
use lakeseek_storage::Storage;
use tokio::sync::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use crate::actions::{list_commits, read_commit, read_definition};
use crate::definition::TableDefinition;
use crate::format::{DeltaFormat, HeadCommit, build_changed_log_error};
use crate::log::{CommitTimes, DeltaLog, LOG_DIRECTORY};
use crate::versions::LISTED_VERSION_COUNT;

/// A load of more new commits starts from a checkpoint.
const MAX_NEW_COMMIT_COUNT: usize = 128;
/// The history of a state has up to this many commits. The ledger lists older ones if it needs them.
const MAX_HISTORY_COUNT: usize = 1024;
/// After this long without a new commit, a listing looks for later ones. A cleanup or a loss may
/// have deleted the next commit, and not the last one.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(120);
/// A Delta Lake table has no other branch, and no tag.
const REFERENCE: &str = "main";

pub struct DeltaSource {
    log: DeltaLog,
    last_loaded: Arc<Mutex<Option<LoadedTable>>>,
    is_loaded: AtomicBool,
}

struct LoadedTable {
    format: DeltaFormat,
    state: Arc<TableState>,
    /// The start of the last load that found a change, or listed the log.
    confirmed_at: Instant,
}

impl DeltaSource {
    /// `location` is the directory that has `_delta_log`.
    pub fn new(storage: &Storage, location: &str) -> Self {
        let location = location.trim_end_matches('/');
        storage.register_table_directory(location);
        Self {
            log: DeltaLog {
                storage: storage.with_verified_reads(),
                location: location.into(),
            },
            last_loaded: Arc::default(),
            is_loaded: false.into(),
        }
    }
}

#[async_trait]
impl TableSource for DeltaSource {
    async fn load(&self) -> Result<Arc<TableState>, TableError> {
        let (mut last, log) = (
            self.last_loaded.clone().lock_owned().await,
            self.log.clone(),
        );
        // A task of its own, so that a first load that outlasts the caller's timeout is not lost.
        let task = tokio::spawn(async move {
            let confirmed_at = Instant::now();
            let state = match (load_change(&log, last.as_mut()).await?, &mut *last) {
                (Some(format), last) => {
                    let state = Arc::new(build_state(&format));
                    &mut *last.insert(LoadedTable {
                        format,
                        state,
                        confirmed_at,
                    })
                }
                (None, last) => last.as_mut().expect("only a loaded table can be unchanged"),
            };
            Ok(state.state.clone())
        });
        let state = task.await?.map_err(|error| match error {
            TableError::Storage { source, .. } => {
                TableError::from_failed_load(&self.log.location, *source)
            }
            error => error,
        })?;
        self.is_loaded.store(true, Ordering::Relaxed);
        Ok(state)
    }

    fn has_ordered_snapshot_ids(&self) -> bool {
        true
    }

    fn get_resolved_address(&self, index_store: &str) -> Option<String> {
        let (storage, location) = (&self.log.storage, &self.log.location);
        let is_loaded = self.is_loaded.load(Ordering::Relaxed);
        is_loaded.then(|| {
            storage.describe_directory(&storage.config().map_url(location), location, index_store)
        })
    }
}

/// Returns `None` if the table has not changed since `last`.
async fn load_change(
    log: &DeltaLog,
    last: Option<&mut LoadedTable>,
) -> Result<Option<DeltaFormat>, TableError> {
    let Some(LoadedTable {
        format: last,
        confirmed_at,
        ..
    }) = last
    else {
        return load_from_checkpoint(log).await.map(Some);
    };
    let next_version = last.head.version + 1;
    let started_at = Instant::now();
    let is_recent = started_at - *confirmed_at < MAX_PROBE_INTERVAL;
    let commits = log
        .probe_commits(next_version, MAX_NEW_COMMIT_COUNT)
        .await?;
    let next = if commits.is_empty() && is_recent {
        None
    } else if commits.is_empty() {
        let has_later_commits = !log.list_from(next_version).await?.commits.is_empty();
        match has_later_commits {
            true => Some(load_from_checkpoint(log).await?),
            false => {
                *confirmed_at = started_at;
                None
            }
        }
    } else if commits.len() < MAX_NEW_COMMIT_COUNT
        && let Some(next) = read_new_commits(last, commits).await?
    {
        Some(next)
    } else {
        Some(load_from_checkpoint(log).await?)
    };
    // This follows the reads, so that they are of the same log if it succeeds.
    if !last.head.verify_file(log).await? {
        return load_from_checkpoint(log).await.map(Some);
    }
    Ok(next.map(|next| DeltaFormat {
        versions: last.versions.clone(),
        ..next
    }))
}

/// Returns `None` if one of `commits`, which follow those of `last`, changes the protocol.
async fn read_new_commits(
    last: &DeltaFormat,
    commits: CommitTimes,
) -> Result<Option<DeltaFormat>, TableError> {
    let (log, version) = (&last.log, last.head.version + commits.len() as u64);
    let (versions, url) = (
        last.head.version + 1..=version,
        log.build_commit_url(version),
    );
    let contents = log.fetch_commits(versions.clone()).await?;
    let (hash, mut definition) = (xxh3_128(&contents[&url]), last.definition.clone());
    let listing = list_commits(versions.clone());
    let read = log.run_kernel(&log.location, &listing, contents, move |engine| {
        let mut metadata = None;
        for version in versions {
            // The kernel checks the protocol of each commit, but only the newest one matters.
            match read_commit(engine, version) {
                Ok(commit) if !commit.changes_protocol => metadata = commit.metadata.or(metadata),
                _ => return Ok(None),
            }
        }
        if let Some(metadata) = metadata {
            definition = definition
                .with_metadata(&engine.get_log().location, metadata, version)?
                .into();
        }
        Ok(Some(definition))
    });
    Ok(read.await?.map(|definition| {
        let mut all_commits = CommitTimes::clone(&last.commits);
        all_commits.extend(commits);
        DeltaFormat {
            head: HeadCommit {
                version,
                hash,
                etag: None,
            },
            definition,
            commits: limit_history(all_commits),
            ..last.clone()
        }
    }))
}

async fn load_from_checkpoint(log: &DeltaLog) -> Result<DeltaFormat, TableError> {
    let mut listing = log.list_for_version(None, LISTED_VERSION_COUNT).await?;
    let Some(&listed_version) = listing.commits.keys().next_back() else {
        return Err(TableError::Catalog {
            table: log.location.clone(),
            kind: LoadFailure::Misconfigured,
            source: format!("it has no commit in {LOG_DIRECTORY}, so it is no Delta Lake table")
                .into(),
        });
    };
    // A listing is no snapshot of the directory, and a corrupted name could hide a commit.
    let newest_commits = log.probe_commits(listed_version, usize::MAX).await?;
    let Some(&version) = newest_commits.keys().next_back() else {
        return Err(build_changed_log_error(log));
    };
    listing.commits.extend(newest_commits);
    if let Some(checkpoint) = listing.checkpoints.iter().find(|it| it.version > version) {
        let reason = format!(
            "it has a checkpoint of version {}, but no commit after {version}",
            checkpoint.version
        );
        return Err(TableError::corrupt(&log.build_directory_url(), reason));
    }
    let contents = log.fetch_commits(version..=version).await?;
    let hash = xxh3_128(&contents[&log.build_commit_url(version)]);
    let read = move |engine: &_| Ok(read_definition(engine, version)?.1);
    let definition: TableDefinition = log
        .run_kernel(&log.location, &listing, contents, read)
        .await?;
    let first_readable_version = listing.find_first_readable_version().unwrap_or(version);
    let mut head = HeadCommit {
        version,
        hash,
        etag: None,
    };
    if !head.verify_file(log).await? {
        return Err(build_changed_log_error(log));
    }
    Ok(DeltaFormat {
        log: log.clone(),
        head,
        definition: definition.into(),
        first_readable_version,
        commits: limit_history(listing.commits),
        versions: Arc::default(),
    })
}

fn limit_history(commits: CommitTimes) -> Arc<CommitTimes> {
    let newest = commits.into_iter().rev().take(MAX_HISTORY_COUNT);
    Arc::new(BTreeMap::<Version, _>::from_iter(newest))
}

fn build_state(format: &DeltaFormat) -> TableState {
    let (log, definition) = (&format.log, &format.definition);
    let (version, schema) = (format.head.version, &definition.schema);
    let mut snapshots = format.iter_snapshots(&format.commits);
    // A column replaces a member of the same name.
    let members = schema.list_members();
    let names = (members.iter().chain(&schema.fields)).map(|it| (it.name.clone(), vec![it.id]));
    TableState {
        format: Arc::new(format.clone()),
        metadata_location: log.build_commit_url(version),
        table_uuid: definition.get_table_id().into(),
        locations: vec![log.location.clone()],
        layout_properties: HashMap::new(),
        reference: REFERENCE.into(),
        format_version: definition.get_reader_version(),
        schema: schema.clone(),
        column_comments: definition.column_comments.clone(),
        field_ids_by_name: Arc::new(names.collect()),
        changed_types: Arc::default(),
        snapshot: snapshots.next(),
        ancestors: snapshots.collect(),
        other_snapshots: Vec::new(),
        snapshot_log: Vec::new(),
        last_sequence_number: Some(version.cast_signed() + 1),
        previous_metadata_locations: Vec::new(),
        snapshot_retention: definition.get_file_retention(),
        partition_specs: Arc::new([(0, definition.build_partition_spec())].into()),
        default_spec_id: 0,
        bucket_view: None,
        location: Some(log.location.clone()),
        references: [(REFERENCE.into(), version.cast_signed())].into(),
    }
}

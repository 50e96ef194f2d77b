//! Follows the newest commit of a Delta Lake table.
//!
//! A load of an unchanged table takes a request for the next commit, a conditional one for the last,
//! and a listing of the log's end. Only that listing proves that no later commit exists, because the
//! next one can be lost or late. Each new commit is read once. Only the first load, a change of the
//! protocol, or a log with a missing or replaced commit takes a checkpoint.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use delta_kernel::Version;
use futures::future::{OptionFuture, try_join_all};
use lakeseek_source::schema::collect_column_names;
use lakeseek_source::{LoadFailure, TableError, TableSource, TableState};
use lakeseek_storage::Storage;
use tokio::sync::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use crate::actions::{Commit, read_definition};
use crate::definition::TableDefinition;
use crate::engine::LogEngine;
use crate::format::{DeltaFormat, HeadCommit, SharedLogState, build_changed_log_error};
use crate::log::{CommitFiles, DeltaLog, LOG_DIRECTORY, LogListing};
use crate::versions::LISTED_VERSION_COUNT;

/// A load of more new commits starts from a checkpoint.
const MAX_NEW_COMMIT_COUNT: usize = 128;
/// The history of a state has up to this many commits. The ledger lists older ones if it needs them.
const MAX_HISTORY_COUNT: usize = 1024;
/// A listing starts this many versions before the head, to find late checkpoints and replaced commits.
const RELISTED_VERSION_COUNT: u64 = 128;
/// Between two listings in a store that lists the whole log each time.
const FULL_LISTING_INTERVAL: Duration = Duration::from_secs(15);
/// A Delta Lake table has no other branch, and no tag.
const REFERENCE: &str = "main";

pub struct DeltaSource {
    log: DeltaLog,
    last_loaded: Arc<Mutex<Option<LoadedTable>>>,
    /// `None` before the first successful load.
    proof_age: parking_lot::Mutex<Option<Duration>>,
}

struct LoadedTable {
    format: DeltaFormat,
    state: Arc<TableState>,
    /// The start of the last load that listed the log.
    listed_at: Instant,
    /// The commits of that listing, unless `format` has them from it.
    listed_commits: CommitFiles,
}

impl LoadedTable {
    fn new(format: DeltaFormat, listed_at: Instant) -> Self {
        Self {
            state: build_state(&format).into(),
            format,
            listed_at,
            listed_commits: CommitFiles::new(),
        }
    }

    /// Keeps `state` if the table has not changed.
    async fn update_state(&mut self) -> Result<(), TableError> {
        let (log, started_at) = (self.format.log.clone(), Instant::now());
        let head = self.format.head.version;
        let lists_log = log.storage.accepts_list_offset(&log.location)
            || started_at - self.listed_at >= FULL_LISTING_INTERVAL;
        let list = lists_log.then(|| log.list_from(head.saturating_sub(RELISTED_VERSION_COUNT)));
        let probe = || log.probe_commits(head + 1, MAX_NEW_COMMIT_COUNT);
        let (commits, listing) = futures::join!(probe(), OptionFuture::from(list));
        let (mut commits, listing) = (commits?, listing.transpose()?);
        let listed_version = listing.as_ref().and_then(LogListing::find_last_version);
        let has_gap = |commits: &CommitFiles| listed_version > Some(head + commits.len() as u64);
        if has_gap(&commits) {
            // The probe may have preceded a commit that the listing has.
            commits = probe().await?;
        }
        let is_replaced = listing
            .as_ref()
            .is_some_and(|it| self.has_replaced_commit(it));
        let next = if is_replaced || has_gap(&commits) || commits.len() >= MAX_NEW_COMMIT_COUNT {
            Some(load_from_checkpoint(&log).await?)
        } else if commits.is_empty() {
            None
        } else if let Some(next) = read_new_commits(&self.format, commits).await? {
            Some(next)
        } else {
            Some(load_from_checkpoint(&log).await?)
        };
        // This follows the reads, so that they are of the same log if it succeeds.
        if !self.format.head.verify_file(&log).await? {
            *self = Self::new(load_from_checkpoint(&log).await?, started_at);
            return Ok(());
        }
        if let Some(mut next) = next {
            if is_replaced {
                // A copy gives a commit another time, which would make it another snapshot.
                for (version, file) in Arc::make_mut(&mut next.commits) {
                    file.time_ms = self.format.commits.get(version).unwrap_or(file).time_ms;
                }
            } else {
                let checkpoint = next.shared.newest_checkpoint.lock().clone();
                next.shared = self.format.shared.clone();
                *next.shared.newest_checkpoint.lock() = checkpoint;
            }
            (self.state, self.format) = (build_state(&next).into(), next);
        }
        if let Some(listing) = listing {
            if let Some(checkpoint) = listing.find_last_checkpoint(..) {
                *self.format.shared.newest_checkpoint.lock() = Some(checkpoint.clone());
            }
            (self.listed_at, self.listed_commits) = (started_at, listing.commits);
        }
        Ok(())
    }

    /// A writer without a conditional put can replace a commit, and a copy can complete one.
    fn has_replaced_commit(&self, listing: &LogListing) -> bool {
        listing.commits.iter().any(|(version, listed)| {
            let known = self.listed_commits.get(version);
            let known = known.or(self.format.commits.get(version));
            known.is_some_and(|known| known.is_replaced_by(listed))
        })
    }
}

impl DeltaSource {
    /// `location` is the directory that has `_delta_log`.
    pub fn new(storage: &Storage, location: &str) -> Self {
        let location = location.trim_end_matches('/');
        storage.register_table_directory(location);
        Self {
            log: DeltaLog {
                changing_versions: Default::default(),
                storage: storage.with_verified_reads(),
                location: location.into(),
            },
            last_loaded: Arc::default(),
            proof_age: None.into(),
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
            let started_at = Instant::now();
            match &mut *last {
                Some(loaded) => loaded.update_state().await?,
                None => {
                    *last = Some(LoadedTable::new(
                        load_from_checkpoint(&log).await?,
                        started_at,
                    ))
                }
            }
            let loaded = last.as_ref().expect("it was just loaded");
            let proof_age = started_at.saturating_duration_since(loaded.listed_at);
            Ok((loaded.state.clone(), proof_age))
        });
        let (state, proof_age) = task.await?.map_err(|error| match error {
            TableError::Storage { source, .. } => {
                TableError::from_failed_load(&self.log.location, *source)
            }
            error => error,
        })?;
        *self.proof_age.lock() = Some(proof_age);
        Ok(state)
    }

    fn get_proof_age(&self) -> Duration {
        self.proof_age.lock().unwrap_or_default()
    }

    fn has_ordered_snapshot_ids(&self) -> bool {
        true
    }

    fn get_resolved_address(&self, index_store: &str) -> Option<String> {
        let (storage, location) = (&self.log.storage, &self.log.location);
        let is_loaded = self.proof_age.lock().is_some();
        is_loaded.then(|| {
            storage.describe_directory(&storage.config().map_url(location), location, index_store)
        })
    }
}

/// Returns `None` if one of `commits`, which follow those of `last`, changes the protocol.
async fn read_new_commits(
    last: &DeltaFormat,
    commits: CommitFiles,
) -> Result<Option<DeltaFormat>, TableError> {
    let (log, version) = (&last.log, last.head.version + commits.len() as u64);
    let reads = commits.keys().map(|it| log.fetch_commit(*it, &commits));
    let contents = try_join_all(reads).await?;
    let hash = xxh3_128(contents.last().expect("there is a new commit"));
    let (versions, mut definition) = (last.head.version + 1.., last.definition.clone());
    let read_definition = move |engine: &LogEngine| {
        let mut metadata = None;
        for (version, bytes) in versions.zip(contents) {
            let commit = Commit::parse(engine, version, bytes).ok();
            let commit = commit.filter(|commit| commit.protocol.is_none());
            // Only the newest definition must be valid, and the kernel finds that one.
            match commit.map(|commit| commit.read_metadata(engine)) {
                Some(Ok(own)) => metadata = own.or(metadata),
                _ => return Ok(None),
            }
        }
        if let Some(metadata) = metadata {
            let protocol = definition.configuration.protocol().clone();
            let location = &engine.get_log().location;
            definition =
                TableDefinition::from_actions(location, protocol, metadata, version)?.into();
        }
        Ok(Some(definition))
    };
    let listing = LogListing::default();
    let read = log.run_kernel(&log.location, &listing, HashMap::new(), read_definition);
    Ok(read.await?.map(|definition| {
        let mut all_commits = CommitFiles::clone(&last.commits);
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
    for (version, file) in newest_commits {
        listing.commits.entry(version).or_insert(file);
    }
    if let Some(checkpoint) = listing.find_last_checkpoint(version + 1..) {
        let reason = format!(
            "it has a checkpoint of version {}, but no commit after {version}",
            checkpoint.version
        );
        return Err(TableError::corrupt(&log.build_directory_url(), reason));
    }
    let bytes = log.fetch_commit(version, &listing.commits).await?;
    let hash = xxh3_128(&bytes);
    let contents = HashMap::from([(log.build_commit_url(version), bytes)]);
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
    let shared = Arc::<SharedLogState>::default();
    *shared.newest_checkpoint.lock() = listing.find_last_checkpoint(..).cloned();
    Ok(DeltaFormat {
        log: log.clone(),
        head,
        definition: definition.into(),
        first_readable_version,
        commits: limit_history(listing.commits),
        shared,
    })
}

fn limit_history(commits: CommitFiles) -> Arc<CommitFiles> {
    let newest = commits.into_iter().rev().take(MAX_HISTORY_COUNT);
    Arc::new(BTreeMap::<Version, _>::from_iter(newest))
}

fn build_state(format: &DeltaFormat) -> TableState {
    let (log, definition) = (&format.log, &format.definition);
    let (version, schema) = (format.head.version, &definition.schema);
    let mut snapshots = format.iter_snapshots(&format.commits);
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
        field_ids_by_name: collect_column_names(std::slice::from_ref(schema)).into(),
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

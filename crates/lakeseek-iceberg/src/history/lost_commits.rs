//! Finds the metadata files that a restore of the catalog may have dropped from a table's history.
//!
//! A failed commit leaves the same kind of file. But a writer builds only on a committed file, so one
//! that another file's log names was committed.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_source::table::LostCommit;
use lakeseek_source::{SnapshotPosition, TableError, TableSource, TableState};
use lakeseek_storage::{ObjectInfo, Storage};

use super::{build_removal_filter, list_snapshot_ids};
use crate::catalog::{CatalogError, parse_metadata_version, read_metadata_file};
use crate::metadata::get_file_name;
use crate::parse_table_state;

/// How far beyond the current file's number the first listing goes.
const INITIAL_LATER_FILE_COUNT: u32 = 16;
const MAX_READ_FILE_COUNT: usize = 32;
const READ_CONCURRENCY: usize = 8;
/// An index needs this long to publish a commit. So a file that was replaced sooner lost a race.
const MIN_REPLACEMENT_DELAY_MS: i64 = 2000;
const CLEANUP_PROPERTY: &str = "write.metadata.delete-after-commit.enabled";

/// See [`TableSource::find_lost_commit`].
pub(crate) async fn find_lost_commit(
    storage: &Storage,
    source: &dyn TableSource,
    table: &TableState,
    checked: Option<SnapshotPosition>,
    min_unix_ms: i64,
) -> Result<Option<LostCommit>, TableError> {
    let files = list_metadata_files(storage, table, checked).await?;
    if select_dropped_files(&files, table, min_unix_ms).is_empty() {
        return Ok(None);
    }
    // They may have been committed since `table` was loaded.
    let table: Arc<TableState> = source.load().await?;
    let dropped = select_dropped_files(&files, &table, min_unix_ms);
    let reads = Vec::from_iter(
        dropped
            .iter()
            .map(|(file, _)| read_state(storage, &file.url, &table)),
    );
    let states = stream::iter(reads).buffered(READ_CONCURRENCY);
    let states: Vec<_> = states.try_collect().await?;
    let states = Vec::from_iter(states.into_iter().flatten());
    let (lost_names, table_ids) = (list_lost_files(&states, &table), list_history_ids(&table));
    let known_ids = list_snapshot_ids(&table);
    let race_losers = dropped.iter().filter(|(_, has_lost_race)| *has_lost_race);
    let race_loser_urls = HashSet::<_>::from_iter(race_losers.map(|(file, _)| &file.url));
    let commits = states.iter().filter_map(|state| {
        let (snapshot, path) = (state.snapshot.as_ref()?, &state.metadata_location);
        let is_later = checked.is_none_or(|checked| match checked.sequence_number {
            0 => snapshot.timestamp_ms > checked.timestamp_ms,
            number => snapshot.sequence_number > number,
        });
        let mut names = get_parent_name(state)
            .into_iter()
            .chain([get_file_name(path)]);
        // Another registration of the table leaves the same files. So they hold an index only if
        // it can have served them, and rows would return.
        let (state_ids, ancestor_ids) = (list_snapshot_ids(state), list_history_ids(state));
        let has_checked_ancestor = checked.is_none_or(|it| state.has_ancestor(it.snapshot_id));
        // Only a common ancestor can show that the histories diverged before `checked`.
        let follows_checked = has_checked_ancestor
            || ancestor_ids.is_disjoint(&table_ids)
            || checked.is_some_and(|it| state_ids.contains(&it.snapshot_id))
            || (state.previous_metadata_locations).contains(&table.metadata_location);
        let lost_log_ids = (state.snapshot_log.iter().map(|entry| &entry.snapshot_id))
            .filter(|id| !known_ids.contains(id) && state_ids.contains(id));
        let mut former_ids = state_ids.intersection(&table_ids).chain(lost_log_ids);
        let has_rollback = former_ids.any(|id| !ancestor_ids.contains(id));
        let lost_snapshots = state.iter_history().take_while(|it| {
            !table_ids.contains(&it.snapshot_id)
                && checked.is_none_or(|checked| checked.snapshot_id != it.snapshot_id)
        });
        let removal_count = lost_snapshots.filter(build_removal_filter(state)).count();
        // Without that ancestor, the lost commits have rolled it back, or expired their own history.
        let may_remove_rows = removal_count > 0 || has_rollback || !has_checked_ancestor;
        (is_later && !table_ids.contains(&snapshot.snapshot_id)).then(|| LostCommit {
            snapshot: snapshot.to_position(),
            path: path.clone(),
            is_veto: follows_checked
                && may_remove_rows
                && names.any(|name| lost_names.contains(name)),
        })
    });
    // A copy of the bucket resets the times, so a successor outweighs them.
    let commits = commits.filter(|it| it.is_veto || !race_loser_urls.contains(&it.path));
    Ok(commits.max_by_key(|commit| commit.is_veto))
}

fn list_history_ids(table: &TableState) -> HashSet<i64> {
    table.iter_history().map(|it| it.snapshot_id).collect()
}

fn get_parent_name(state: &TableState) -> Option<&str> {
    Some(get_file_name(state.previous_metadata_locations.last()?))
}

/// Returns the file names of those `states` that were certainly committed, and are certainly outside
/// the history of `table`.
fn list_lost_files<'a>(states: &'a [TableState], table: &TableState) -> HashSet<&'a str> {
    let parent_names = HashSet::<_>::from_iter(states.iter().filter_map(get_parent_name));
    let table_ids = list_snapshot_ids(table);
    let used_numbers = HashSet::<_>::from_iter(table.iter_snapshots().map(|it| it.sequence_number));
    // The log says nothing about older files, but one history uses no sequence number twice.
    let is_outside_history = |state: &&TableState| {
        parse_metadata_version(&state.metadata_location) >= find_first_logged_number(table)
            || state.iter_snapshots().any(|it| {
                it.sequence_number > 0
                    && used_numbers.contains(&it.sequence_number)
                    && !table_ids.contains(&it.snapshot_id)
            })
    };
    let outside = states.iter().filter(is_outside_history);
    let names = outside.map(|state| get_file_name(&state.metadata_location));
    names.filter(|name| parent_names.contains(name)).collect()
}

fn find_first_logged_number(table: &TableState) -> Option<u32> {
    let first = table.previous_metadata_locations.first();
    parse_metadata_version(first.unwrap_or(&table.metadata_location))
}

/// Lists the files named `NNNNN-*.metadata.json*` that can follow `checked`, by their numbers.
async fn list_metadata_files(
    storage: &Storage,
    table: &TableState,
    checked: Option<SnapshotPosition>,
) -> Result<BTreeMap<u32, Vec<ObjectInfo>>, TableError> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    let Some(((directory, _), current_number)) = (table.metadata_location.rsplit_once('/'))
        .zip(parse_metadata_version(&table.metadata_location))
        .filter(|((_, name), number)| name.starts_with(&format!("{number:05}-")))
    else {
        return Ok(files);
    };
    // Commits without a snapshot, such as expiries, take numbers too.
    let checked_number = checked.map_or(0, |checked| checked.sequence_number);
    let commit_count = table
        .get_last_sequence_number()
        .saturating_sub(checked_number);
    let commit_count = u32::try_from(commit_count.max(0)).unwrap_or(u32::MAX);
    let first_number = find_first_logged_number(table)
        .unwrap_or(0)
        .min(current_number);
    let first_number = first_number.saturating_sub(commit_count.saturating_mul(2));
    let mut numbers = first_number..current_number.saturating_add(INITIAL_LATER_FILE_COUNT);
    loop {
        let [start, end] = [numbers.start, numbers.end].map(|number| format!("{number:05}"));
        let objects = match start.len() == end.len() {
            true => storage.list_between(directory, &start, &end).await,
            false => storage.list_children(directory).await,
        };
        for object in objects.map_err(|error| TableError::storage(directory, error))? {
            if let Some(number) = parse_metadata_version(&object.url)
                && numbers.contains(&number)
                && get_file_name(&object.url).contains(".metadata.json")
            {
                files.entry(number).or_default().push(object);
            }
        }
        // Lost commits have consecutive numbers, and the last of them can be the erasure.
        if numbers.is_empty() || !files.contains_key(&(numbers.end - 1)) {
            return Ok(files);
        }
        numbers = numbers.end..numbers.end.saturating_add(numbers.end - current_number);
    }
}

/// Selects the newest of `files` that are outside the history of `table`, each with whether its time
/// shows that it has lost a race. Those that have come last.
fn select_dropped_files<'a>(
    files: &'a BTreeMap<u32, Vec<ObjectInfo>>,
    table: &TableState,
    min_unix_ms: i64,
) -> Vec<(&'a ObjectInfo, bool)> {
    let previous = &table.previous_metadata_locations;
    let logged = previous.iter().chain([&table.metadata_location]);
    let logged_names = HashSet::<_>::from_iter(logged.map(|it| get_file_name(it)));
    let is_logged = |file: &ObjectInfo| logged_names.contains(get_file_name(&file.url));
    let get_time_ms = |file: &ObjectInfo| file.last_modified.timestamp_millis();
    let first_logged_number = find_first_logged_number(table).unwrap_or(0);
    // A catalog that keeps no log may give all files one number.
    let start_number = (first_logged_number.saturating_add(1)) * u32::from(previous.is_empty());
    // Writers then delete each committed file that leaves the log, so no remaining one is a winner.
    let cleanup = table.layout_properties.get(CLEANUP_PROPERTY);
    let has_cleanup = cleanup.is_some_and(|value| value.eq_ignore_ascii_case("true"));
    let mut dropped = Vec::new();
    for (number, rivals) in files.range(start_number..) {
        let winner = match *number < first_logged_number && !has_cleanup {
            true => rivals.iter().max_by_key(|file| file.last_modified),
            false => rivals.iter().find(|file| is_logged(file)),
        };
        let max_unix_ms = winner.map_or(i64::MAX, |it| get_time_ms(it) - MIN_REPLACEMENT_DELAY_MS);
        let losers = rivals
            .iter()
            .filter(|it| winner.is_none_or(|winner| winner.url != it.url));
        let unwaived = losers.filter(|it| get_time_ms(it) >= min_unix_ms);
        dropped.extend(unwaived.map(|it| (it, get_time_ms(it) > max_unix_ms)));
    }
    dropped.sort_by_key(|(file, has_lost_race)| {
        (*has_lost_race, std::cmp::Reverse(file.last_modified))
    });
    dropped.truncate(MAX_READ_FILE_COUNT);
    dropped
}

/// Returns `None` if the file is deleted, invalid, of another table, or lacks the ref of `table`.
async fn read_state(
    storage: &Storage,
    url: &str,
    table: &TableState,
) -> Result<Option<TableState>, TableError> {
    let file = match read_metadata_file(storage, url).await {
        Err(CatalogError::Storage(error)) if !error.is_not_found() => {
            return Err(TableError::storage(url, error));
        }
        file => file.ok(),
    };
    let reference = Some(table.reference.as_str());
    let state = file.and_then(|file| parse_table_state(url, &file.metadata, reference).ok());
    Ok(state.filter(|state| state.table_uuid == table.table_uuid))
}

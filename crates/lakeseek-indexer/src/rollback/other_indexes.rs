//! Gives a new index what the other indexes of its table have served, so that it holds as they do.

use lakeseek_metadata::{
    IndexPaths, ServedRecord, ServedRecords, SourceRecord, TableRef, build_indexes_url,
    read_intact_object,
};
use lakeseek_table::TableState;

use super::check::find_logged_rollback;
use super::run_directories::RunDirectories;
use crate::error::Result;
use crate::{IndexHandle, IndexerContext};

pub(super) struct OtherIndex {
    records: ServedRecords,
    /// Listed before `records` were read, so they have no removal of a later snapshot.
    run_urls: Vec<String>,
    /// False once the index has been removed.
    has_source: bool,
}

/// Call it before the first poll, which then cannot be older than a record.
pub(super) async fn load_other_indexes(
    context: &IndexerContext,
    index: &IndexHandle,
) -> Result<Vec<OtherIndex>> {
    let (storage, index_store) = (context.storage.with_verified_reads(), &context.index_store);
    let indexes_url = build_indexes_url(index_store);
    let objects = storage.list(&indexes_url).await?;
    let mut others = Vec::new();
    for object in &objects {
        let Some((name, _)) = object.url[indexes_url.len() + 1..].split_once('/') else {
            continue;
        };
        if name == index.config.name
            || object.url != IndexPaths::new(index_store, name, 0).served_records_url()
        {
            continue;
        }
        let source = SourceRecord::read(&storage, index_store, name, None).await?;
        // A copy of a table has its UUID, but a history of its own.
        if (source.as_ref())
            .is_some_and(|source| source.check_address(&(&index.definition).into()).is_err())
        {
            continue;
        }
        let records = read_intact_object(&storage, &object.url)
            .await?
            .unwrap_or_default();
        let prefix = context.build_run_directories(name).build_stored_url("");
        let runs = objects.iter().filter(|run| run.url.starts_with(&prefix));
        others.push(OtherIndex {
            records,
            run_urls: runs.map(|run| run.url.clone()).collect(),
            has_source: source.is_some(),
        });
    }
    Ok(others)
}

/// Copies the removals of the index that knows most about `table`, and returns its record with
/// version 0.
pub(super) async fn inherit_record(
    others: &[OtherIndex],
    table: &TableState,
    table_ref: &TableRef,
    directories: &RunDirectories,
) -> Result<Option<ServedRecord>> {
    let latest = (others.iter())
        .filter_map(|other| Some((other, other.records.find(table_ref)?)))
        .filter_map(|(other, record)| Some((other, record, record.snapshot?)))
        .max_by_key(|(other, record, snapshot)| {
            (
                other.has_source,
                record.was_held,
                snapshot.sequence_number,
                record.version,
            )
        });
    let Some((other, record, snapshot)) = latest else {
        return Ok(None);
    };
    directories.import_runs(&other.run_urls).await?;
    // The other index may have followed that rollback only because of its `rollback_policy`.
    let hides_rollback =
        table.has_ancestor(snapshot.id) && find_logged_rollback(table, None).is_some();
    Ok((!hides_rollback).then(|| ServedRecord {
        approval: record.approval,
        append_base: record.append_base,
        was_held: record.was_held,
        abandoned: record.abandoned,
        readded_paths: record.readded_paths.clone(),
        accepted_paths: record.accepted_paths.clone(),
        ..ServedRecord::new(table_ref.clone(), 0, Some(snapshot))
    }))
}

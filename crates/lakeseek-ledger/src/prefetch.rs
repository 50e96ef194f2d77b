//! Reads the new files of several commits together, before they are checked.
//!
//! Only the checks depend on each other. A failed read is not kept, so the check repeats it and sees
//! the error. Large groups and deletes are not read ahead, which bounds the memory.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::{PathHash, TableError};

use crate::commit::load_deletes;
use crate::files::{Delete, FileEntry};
use crate::history::{
    FileReader, GroupId, GroupRef, ListedFile, ListedKind, Origin, SnapshotFiles, TableHistory,
};

const COMMITS_PER_ROUND: usize = 16;
/// These limits apply to each of the commits that are read together.
const MAX_LISTED_FILE_COUNT: u64 = 4_096;
const MAX_ADDED_FILE_COUNT: usize = 64;
const MAX_DELETED_ROW_COUNT: u64 = 100_000;

/// What has been read about the files that a commit adds.
#[derive(Default)]
pub struct PrefetchedEvidence {
    pub(crate) modified_times_ms: HashMap<PathHash, i64>,
    pub(crate) deletes: HashMap<FileEntry, Arc<Delete>>,
}

struct PrefetchedSnapshot {
    files: Box<dyn SnapshotFiles>,
    groups: HashMap<GroupId, Vec<ListedFile>>,
    evidence: PrefetchedEvidence,
}

/// Opens `snapshots`, each an id and a sequence number, in order.
///
/// No read is in flight between two items. The caller does not poll the stream during a check, which
/// would wait forever for a cache entry or a permit that a suspended read holds.
pub(crate) fn open_snapshots<'a>(
    table: &'a dyn TableHistory,
    snapshots: Vec<(i64, i64)>,
    needs_times: bool,
) -> BoxStream<'a, Result<Box<dyn SnapshotFiles>, TableError>> {
    let is_backlog = snapshots.len() > 1;
    let open = move |(id, sequence_number)| async move {
        let files = table.open_snapshot(id).await?;
        if !is_backlog {
            return Ok(files);
        }
        let groups = read_new_groups(&*files).await;
        let origins = [
            Origin::SnapshotId(id),
            Origin::SequenceNumber(sequence_number),
        ];
        let listed = groups.values().flatten();
        let added =
            Vec::from_iter(listed.filter(|it| !it.is_removed && origins.contains(&it.origin)));
        let evidence = read_evidence(table.get_file_reader(), added, needs_times).await;
        Ok(Box::new(PrefetchedSnapshot {
            files,
            groups,
            evidence,
        }) as Box<dyn SnapshotFiles>)
    };
    let rounds = stream::iter(snapshots).map(open).chunks(COMMITS_PER_ROUND);
    rounds.then(join_all).flat_map(stream::iter).boxed()
}

async fn read_new_groups(files: &dyn SnapshotFiles) -> HashMap<GroupId, Vec<ListedFile>> {
    let mut free_count = MAX_LISTED_FILE_COUNT;
    let mut groups = files.list_groups();
    groups.retain(|group| {
        let remainder = group
            .entry_count
            .and_then(|count| free_count.checked_sub(count));
        remainder
            .filter(|_| group.is_new)
            .inspect(|it| free_count = *it)
            .is_some()
    });
    let ids = Vec::from_iter(groups.iter().map(|group| group.id));
    files
        .read_groups(ids)
        .try_collect()
        .await
        .unwrap_or_default()
}

async fn read_evidence(
    reader: &dyn FileReader,
    added: Vec<&ListedFile>,
    needs_times: bool,
) -> PrefetchedEvidence {
    let (mut time_reads, mut deletes) = (Vec::new(), Vec::new());
    let mut free_count = MAX_DELETED_ROW_COUNT;
    for listed in added.into_iter().take(MAX_ADDED_FILE_COUNT) {
        match &listed.kind {
            ListedKind::Data(file) if needs_times => time_reads.push(async move {
                let time_ms = reader.get_modified_time_ms(&file.path).await.ok()?;
                Some((listed.to_entry().path_hash, time_ms))
            }),
            ListedKind::Delete { file, .. } if file.record_count <= free_count => {
                free_count -= file.record_count;
                deletes.extend(listed.kind.clone().into_delete());
            }
            _ => {}
        }
    }
    let times = run_concurrently(time_reads.into_iter()).collect::<Vec<_>>();
    let (times, deletes) = futures::join!(times, load_deletes(reader, deletes));
    let readable = deletes
        .into_iter()
        .flatten()
        .filter(|(_, error)| error.is_none());
    PrefetchedEvidence {
        modified_times_ms: times.into_iter().flatten().collect(),
        deletes: readable.map(|(delete, _)| (delete.entry, delete)).collect(),
    }
}

impl SnapshotFiles for PrefetchedSnapshot {
    fn list_groups(&self) -> Vec<GroupRef> {
        self.files.list_groups()
    }

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>> {
        let (read_ids, unread_ids): (Vec<_>, Vec<_>) =
            ids.into_iter().partition(|id| self.groups.contains_key(id));
        let read_groups = read_ids
            .into_iter()
            .map(|id| Ok((id, self.groups[&id].clone())));
        let unread_groups = self.files.read_groups(unread_ids);
        stream::iter(read_groups).chain(unread_groups).boxed()
    }

    fn get_prefetched_evidence(&self) -> Option<&PrefetchedEvidence> {
        Some(&self.evidence)
    }
}

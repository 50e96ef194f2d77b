//! Selects the index whose evidence an added index inherits, so that it holds as that one does.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::{
    IndexPaths, ServedRecord, ServedRecords, SourceAddress, SourceRecord, TableRef,
    build_indexes_url, read_intact_object,
};
use lakeseek_table::{CommitBound, SnapshotPosition};

use super::evidence_store::EvidenceStore;
use super::tracker_copy::CopyHeader;
use crate::error::Result;

const READ_CONCURRENCY: usize = 16;

/// Another index of the same table, or of one that had the same address.
pub(super) struct OtherIndex {
    pub name: String,
    pub records: ServedRecords,
    /// See [`ServedRecords::find_last_served`].
    pub last: ServedRecord,
    /// Whether it is configured, and has published a version.
    pub is_serving: bool,
    /// The last version on a disk, if its node did not have the own index then.
    missed_record: Option<ServedRecord>,
}

impl OtherIndex {
    /// The hold of an inherited record only repeats that of another index.
    pub fn is_held(&self) -> bool {
        self.records.get_hold_message().is_some() && !self.last.is_inherited
    }
}

pub(super) struct OtherIndexSearch<'a> {
    pub evidence: &'a EvidenceStore,
    pub own_name: &'a str,
    pub address: &'a SourceAddress,
    pub table: &'a TableRef,
    pub configured_names: BTreeSet<String>,
}

impl OtherIndexSearch<'_> {
    /// With `reads_disks`, it also finds the indexes whose objects are lost or collected.
    pub async fn list_indexes(&self, reads_disks: bool) -> Result<Vec<OtherIndex>> {
        let (storage, index_store) = (&self.evidence.storage, &self.evidence.index_store);
        let mut copies = match reads_disks {
            true => self.evidence.list_disk_copies(None).await,
            false => Vec::new(),
        };
        copies.retain(|copy| copy.header.address == *self.address);
        copies.sort_by_key(|copy| copy.header.record.version);
        let names = (storage.list_subdirectories(&build_indexes_url(index_store))).await?;
        let mut names = BTreeSet::from_iter(names);
        names.extend(copies.iter().map(|copy| copy.index_name.clone()));
        names.remove(self.own_name);
        let reads = Vec::from_iter(names.into_iter().map(|name| {
            let copy = copies.iter().rfind(|copy| copy.index_name == name);
            self.read_index(name, copy.map(|copy| &copy.header))
        }));
        let results = stream::iter(reads).buffered(READ_CONCURRENCY);
        let others: Vec<_> = results.try_collect().await?;
        Ok(others.into_iter().flatten().collect())
    }

    /// `header` is that of the newest copy on a disk that has the own address.
    async fn read_index(
        &self,
        name: String,
        header: Option<&CopyHeader>,
    ) -> Result<Option<OtherIndex>> {
        let (storage, index_store) = (&self.evidence.storage, &self.evidence.index_store);
        let source = SourceRecord::read(storage, index_store, &name, None).await?;
        // A copy of a table has its UUID, but a history of its own.
        if (source.as_ref()).is_some_and(|source| source.check_address(self.address).is_err()) {
            return Ok(None);
        }
        let url = IndexPaths::new(index_store, &name, 0).served_records_url();
        let mut records: ServedRecords =
            read_intact_object(storage, &url).await?.unwrap_or_default();
        let copied = header.map(|header| &header.record);
        let missed = header.filter(|header| !header.configured_names.contains(self.own_name));
        if let Some(copied) = copied {
            // It is newer if the index store was lost or restored, and no node has the index.
            let known = records.find(&copied.table);
            if known.is_none_or(|known| bound_commits(known) < bound_commits(copied)) {
                records.insert(copied.clone());
            }
        }
        let last = records.find_last_served().cloned().filter(|last| {
            source.is_some()
                || records.find(self.table).is_some()
                || copied.is_some_and(|copied| copied.table == last.table)
        });
        Ok(last.map(|last| OtherIndex {
            is_serving: self.configured_names.contains(&name) && !last.is_inherited,
            missed_record: missed.map(|header| header.record.clone()),
            name,
            records,
            last,
        }))
    }
}

/// Returns the index from which the index `own_name` with the records `own` inherits now, if any.
pub(super) fn select_predecessor<'a>(
    others: &'a [OtherIndex],
    own_name: &str,
    own: &ServedRecords,
    table: &TableRef,
) -> Option<&'a OtherIndex> {
    let may_hold = |other: &&OtherIndex| other.records.follows_rollbacks != Some(true);
    let held = select_newest(others.iter().filter(may_hold)).filter(|other| other.is_held());
    let best = held.or_else(|| select_newest(others.iter()))?;
    let is_later = |record: &ServedRecord| {
        (own.find(&record.table)).is_none_or(|known| bound_commits(known) < bound_commits(record))
    };
    let has_missed_version = |other: &OtherIndex| {
        let inherited = own.inherited_versions.get(&other.name).copied();
        other.records.find_last_version_without(own_name) > inherited.unwrap_or(0)
            || other.missed_record.as_ref().is_some_and(is_later)
    };
    let inherits = match own.find_last_served() {
        None => true,
        // The index store has lost the inherited files.
        Some(last) if last.is_inherited && own.inherited_versions.is_empty() => true,
        // Each inheritance outdates the build's step, so only a hold repeats it.
        Some(last) if last.is_inherited => {
            if last.table == best.last.table && last.snapshot == best.last.snapshot {
                let mut records = own.find(table).into_iter().chain([last]);
                best.is_held() && !records.any(|record| record.was_held)
            } else {
                let is_checked = best.records.follows_rollbacks == Some(false);
                best.is_held() || is_checked && own.get_hold_message().is_some()
            }
        }
        // Its source was replaced.
        Some(_) if own.find(table).is_none() && !own.shares_table(&best.records) => true,
        Some(_) => others.iter().any(has_missed_version) && may_hold(&best) && is_later(&best.last),
    };
    inherits.then_some(best)
}

/// Prefers a serving index that holds, and then the one that knows the latest commits.
fn select_newest<'a>(
    others: impl Iterator<Item = &'a OtherIndex> + Clone,
) -> Option<&'a OtherIndex> {
    let has_live_hold = |other: &OtherIndex| other.is_serving && other.is_held();
    // Sequence numbers do not order the commits of different tables.
    let latest = others.clone().max_by_key(|other| {
        let timestamp_ms = other.last.snapshot.map(|snapshot| snapshot.timestamp_ms);
        (has_live_hold(other), other.is_serving, timestamp_ms)
    })?;
    others
        .filter(|other| other.last.table == latest.last.table)
        .max_by_key(|other| {
            let last = &other.last;
            let preference = (other.is_serving, other.is_held(), last.version);
            (has_live_hold(other), bound_commits(last), preference)
        })
}

/// Orders the records of one table. An accepted rollback comes after the commits that it undid.
fn bound_commits(record: &ServedRecord) -> [Option<CommitBound>; 2] {
    let served =
        (record.snapshot).map(|snapshot| CommitBound::from(SnapshotPosition::from(snapshot)));
    let known = CommitBound::combine(served.into_iter().chain(record.abandoned));
    [known, record.abandoned]
}

//! What an index last served of each table and reference, against which rollbacks are detected.
//!
//! The leader writes a record to `indexes/NAME/served` before it activates the version. Every node
//! keeps a copy on disk, and merges it back if the index store is lost or restored.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lakeseek_storage::Storage;
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

use crate::encoding::update_object;
use crate::{SnapshotRef, StoredFormat, VersionError, VersionManifest};

/// Bounds the object for a table that is dropped and created again on a schedule.
const MAX_RECORD_COUNT: usize = 1024;

/// One branch or tag of one table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableRef {
    pub table_uuid: String,
    pub reference: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServedRecord {
    pub table: TableRef,
    /// The newest version of `table` that may have been active. It orders the copies of a record.
    pub version: Version,
    /// The snapshot of that version, or the last one before it if the table was emptied.
    pub snapshot: Option<SnapshotRef>,
    pub approval: Option<Approval>,
    /// Why the index does not follow the table.
    pub hold_message: Option<String>,
    /// Whether the snapshot of `version` is unknown, because its record and manifest are damaged.
    /// `snapshot` is then an earlier one, if any.
    #[serde(default)]
    pub is_incomplete: bool,
    /// An earlier state from which only appends lead to `snapshot`. No removed row can return in
    /// its descendants, so they too may follow the served snapshot.
    #[serde(default)]
    pub append_base: Option<Approval>,
    /// The field ids of the key and order columns, by their configured names.
    #[serde(default)]
    pub field_ids: BTreeMap<String, i32>,
}

/// A state of the table that may follow the served snapshot, as may its descendants. The leader has
/// checked it, or an operator has accepted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Approval {
    pub snapshot: Option<SnapshotRef>,
}

impl From<&VersionManifest> for ServedRecord {
    fn from(manifest: &VersionManifest) -> Self {
        let table = TableRef {
            table_uuid: manifest.table_uuid.clone(),
            reference: manifest.definition.configured.reference.clone(),
        };
        Self {
            field_ids: manifest.definition.iter_sort_columns().collect(),
            ..Self::new(table, manifest.version, manifest.snapshot)
        }
    }
}

impl ServedRecord {
    pub fn new(table: TableRef, version: Version, snapshot: Option<SnapshotRef>) -> Self {
        Self {
            table,
            version,
            snapshot,
            approval: snapshot.is_none().then_some(Approval { snapshot }),
            hold_message: None,
            is_incomplete: false,
            append_base: None,
            field_ids: BTreeMap::new(),
        }
    }

    /// `has_only_appends` is `TableState::has_only_appends`.
    pub fn set_append_base(
        &mut self,
        previous: Option<&Self>,
        has_only_appends: impl FnOnce(Option<i64>, Option<i64>) -> bool,
    ) {
        let snapshot = previous.and_then(|previous| previous.snapshot);
        let [first_id, last_id] = [snapshot, self.snapshot].map(|snapshot| Some(snapshot?.id));
        if previous.is_none_or(|previous| !previous.is_incomplete)
            && has_only_appends(first_id, last_id)
        {
            let inherited = previous.and_then(|previous| previous.append_base);
            self.append_base = inherited.or(Some(Approval { snapshot }));
        }
    }
}

/// The records of one index, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServedRecords {
    records: Vec<ServedRecord>,
}

impl StoredFormat for ServedRecords {
    const MAGIC: [u8; 4] = *b"LSSR";
    const FORMAT_VERSION: u8 = 1;
}

impl ServedRecords {
    pub fn find(&self, table: &TableRef) -> Option<&ServedRecord> {
        self.records.iter().find(|record| record.table == *table)
    }

    pub fn find_mut(&mut self, table: &TableRef) -> Option<&mut ServedRecord> {
        self.records
            .iter_mut()
            .find(|record| record.table == *table)
    }

    pub fn get_newest_version(&self) -> Option<Version> {
        self.records.first().map(|record| record.version)
    }

    pub fn get_hold_message(&self) -> Option<&str> {
        self.records
            .iter()
            .find_map(|record| record.hold_message.as_deref())
    }

    pub fn clear_holds(&mut self) {
        for record in &mut self.records {
            record.hold_message = None;
        }
    }

    /// Adds `record`, unless the one of its table has the same or a higher version.
    pub fn insert(&mut self, mut record: ServedRecord) {
        match self.find_mut(&record.table) {
            Some(known)
                if (known.version, !known.is_incomplete)
                    >= (record.version, !record.is_incomplete) =>
            {
                if known.version == record.version {
                    known.field_ids.extend(record.field_ids);
                }
                return;
            }
            Some(known) => {
                record.snapshot = record.snapshot.or(known.snapshot);
                *known = record;
            }
            None => self.records.push(record),
        }
        self.records.sort_by_key(|record| Reverse(record.version));
        self.records.truncate(MAX_RECORD_COUNT);
    }

    /// Adds an incomplete record for `table` if no record is as new as `served_version`.
    pub fn record_lost_version(&mut self, table: &TableRef, served_version: Option<Version>) {
        if let Some(version) = served_version.filter(|_| self.get_newest_version() < served_version)
        {
            self.insert(ServedRecord {
                approval: None,
                is_incomplete: true,
                ..ServedRecord::new(table.clone(), version, None)
            });
        }
    }

    /// Takes the newer records of another copy. Only the stored copy has current holds and
    /// approvals, so those of `other` are dropped.
    pub fn merge_copy(&mut self, other: &Self) {
        for record in &other.records {
            let mut copy = ServedRecord::new(record.table.clone(), record.version, record.snapshot);
            (copy.is_incomplete, copy.append_base) = (record.is_incomplete, record.append_base);
            copy.field_ids.clone_from(&record.field_ids);
            copy.approval = record
                .approval
                .filter(|approval| approval.snapshot.is_none());
            self.insert(copy);
        }
    }

    /// Applies `change` to the object at `url` by a conditional write, and returns the new content
    /// with the last result of `change`. A missing or corrupt object counts as empty.
    pub async fn update_stored<T>(
        storage: &Storage,
        url: &str,
        mut change: impl FnMut(&mut Self) -> T,
    ) -> Result<(Self, T), VersionError> {
        let update = update_object(storage, url, |stored: &mut Option<Self>| {
            let output = change(stored.get_or_insert_default());
            stored.take_if(|stored| stored.records.is_empty());
            output
        });
        let (records, output) = update.await?;
        Ok((records.unwrap_or_default(), output))
    }
}

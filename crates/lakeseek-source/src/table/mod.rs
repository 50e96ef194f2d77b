//! One loaded state of a table, in the terms that all formats share.

mod bucket;
mod bucket_view;
mod credential_check;
mod extent;
mod history;
mod source;

use std::any::Any;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

pub use bucket_view::BucketView;
pub use credential_check::CredentialCheck;
pub use history::{History, LogEntry, LostCommit, Parent, SnapshotInfo, StatedCounts};
use serde::Deserialize;
pub use source::{HistoryPredicate, ManifestStream, TableFormat, TableSource};

use crate::{Field, FieldType, SnapshotPosition, TableSchema};

/// A table at the head of one branch or tag.
#[derive(Clone, Debug)]
pub struct TableState {
    /// Reads the files and the history of this state.
    pub format: Arc<dyn TableFormat>,
    pub metadata_location: String,
    /// Changes when the table is dropped and created again. For a v1 table without one, its location.
    pub table_uuid: String,
    /// The table's root, and the other prefixes to which its properties direct new files.
    pub locations: Vec<String>,
    /// The properties that start with `write.`, `read.` or `lakeseek.`. Others may hold secrets.
    pub layout_properties: HashMap<String, String>,
    /// The branch or tag.
    pub reference: String,
    pub format_version: u8,
    /// The table's current schema for a branch, and the snapshot's schema for a tag.
    /// It can change while the snapshot does not.
    pub schema: Arc<TableSchema>,
    pub column_comments: crate::ColumnComments,
    /// The ids of the top-level columns that have had each name, in the order of the table's schemas.
    /// A name with dots that no column has had gives the ids of struct members.
    pub field_ids_by_name: Arc<HashMap<String, Vec<i32>>>,
    /// By field id, the types of each field that has had several. `CREATE OR REPLACE TABLE` keeps a
    /// column's id whatever its new type is.
    pub changed_types: Arc<HashMap<i32, Vec<FieldType>>>,
    /// `None` before the first commit.
    pub snapshot: Option<Snapshot>,
    /// The unexpired ancestors of `snapshot`, starting with its parent.
    pub ancestors: Vec<Snapshot>,
    /// The unexpired snapshots outside that history: rolled back, staged or on other branches.
    pub other_snapshots: Vec<Snapshot>,
    /// Each snapshot that has been current, with the time of that change. Only `main` has such a log.
    /// Any other ref has one entry: its snapshot, with the time of the metadata file.
    pub snapshot_log: Vec<SnapshotPosition>,
    /// The highest sequence number on any branch, including those of expired snapshots.
    pub last_sequence_number: Option<i64>,
    /// Earlier metadata files, oldest first. They can still list snapshots that have expired since.
    pub previous_metadata_locations: Vec<String>,
    /// The age at which the table's settings let snapshots expire.
    pub snapshot_retention: Duration,
    /// By spec id.
    pub partition_specs: Arc<HashMap<i32, Vec<PartitionField>>>,
    pub default_spec_id: i32,
    /// The table's base directory.
    pub location: Option<String>,
    /// The snapshot id of every branch and tag.
    pub references: BTreeMap<String, i64>,
    /// Hides files from a backfill. A loaded state has none.
    pub bucket_view: Option<BucketView>,
}

#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub snapshot_id: i64,
    pub parent_snapshot_id: Option<i64>,
    /// Zero in format version 1.
    pub sequence_number: i64,
    pub timestamp_ms: i64,
    /// The totals come from the snapshot summary, which is optional.
    pub total_size_bytes: Option<u64>,
    pub total_data_file_count: Option<u64>,
    pub total_delete_file_count: Option<u64>,
    pub total_record_count: Option<u64>,
    /// Whether its summary says `replace`. See `TableFormat::is_rewrite`.
    pub is_replace: bool,
    /// Whether its summary says `append`.
    pub is_append: bool,
    pub stated_counts: Option<StatedCounts>,
    pub is_encrypted: bool,
    pub manifests: ManifestSource,
    /// What the format needs to prove that it has listed all manifests.
    pub format_data: Option<Arc<dyn Any + Send + Sync>>,
}

#[derive(Clone, Debug)]
pub enum ManifestSource {
    /// The path of a manifest list.
    List(String),
    /// The paths of manifests, which format version 1 allows instead.
    Inline(Vec<String>),
    /// The format derives the manifests from a log of commits.
    Derived,
}

impl Default for ManifestSource {
    fn default() -> Self {
        Self::Inline(Vec::new())
    }
}

/// One field of a partition spec.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "PartitionFieldJson")]
pub struct PartitionField {
    /// `None` for a transform with several arguments.
    pub source_id: Option<i32>,
    pub field_id: Option<i32>,
    pub transform: String,
    pub name: String,
}

impl PartitionField {
    /// Returns whether a partition value of `length` characters equals the value of its source.
    pub fn preserves_length(&self, length: usize) -> bool {
        let width = self
            .transform
            .strip_prefix("truncate[")
            .and_then(|text| text.strip_suffix(']')?.parse().ok());
        self.transform == "identity" || width.is_some_and(|width| length < width)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionFieldJson {
    source_id: Option<i32>,
    source_ids: Option<Vec<i32>>,
    field_id: Option<i32>,
    transform: String,
    name: Option<String>,
}

impl From<PartitionFieldJson> for PartitionField {
    fn from(json: PartitionFieldJson) -> Self {
        Self {
            source_id: match json.source_ids.as_deref() {
                None | Some([]) => json.source_id,
                Some(&[source_id]) => Some(source_id),
                Some(_) => None,
            },
            field_id: json.field_id,
            transform: json.transform,
            name: json.name.unwrap_or_default(),
        }
    }
}

impl TableState {
    /// Iterates over the types that `field` has in other schemas, except those that promote to its own.
    pub fn iter_other_types(&self, field: &Field) -> impl Iterator<Item = &FieldType> {
        self.changed_types
            .get(&field.id)
            .into_iter()
            .flatten()
            .filter(|other| !other.is_promotable_to(&field.field_type))
    }

    /// Iterates over the snapshot and its unexpired ancestors, newest first.
    pub fn iter_history(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshot.iter().chain(&self.ancestors)
    }

    /// Returns `snapshot_retention`, or the period of the history if earlier snapshots have expired
    /// sooner. A job can expire them whatever the table's settings are.
    pub fn estimate_retention(&self) -> Duration {
        // A log of commits is read only in part, and outlasts the data files.
        let has_expired_parent = |oldest: &&Snapshot| {
            !matches!(oldest.manifests, ManifestSource::Derived)
                && (oldest.parent_snapshot_id.is_some() || oldest.sequence_number > 1)
        };
        let oldest = self.iter_history().last().filter(has_expired_parent);
        let Some((oldest, newest)) = oldest.zip(self.snapshot.as_ref()) else {
            return self.snapshot_retention;
        };
        let period = Duration::from_millis(newest.timestamp_ms.abs_diff(oldest.timestamp_ms));
        period.min(self.snapshot_retention)
    }

    /// Returns whether the unexpired history has `snapshot_id`, or names it as a parent. False does
    /// not show a rollback: that needs a ledger.
    pub fn has_ancestor(&self, snapshot_id: i64) -> bool {
        self.iter_history().any(|known| {
            known.snapshot_id == snapshot_id || known.parent_snapshot_id == Some(snapshot_id)
        })
    }

    /// Iterates over the unexpired snapshots of all branches.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.iter_history().chain(&self.other_snapshots)
    }

    /// Returns the highest sequence number on any branch, or zero in format version 1.
    pub fn get_last_sequence_number(&self) -> i64 {
        let numbers = self.iter_snapshots().map(|it| it.sequence_number);
        numbers.chain(self.last_sequence_number).fold(0, i64::max)
    }

    pub fn find_snapshot(&self, snapshot_id: i64) -> Option<&Snapshot> {
        self.iter_snapshots()
            .find(|snapshot| snapshot.snapshot_id == snapshot_id)
    }

    /// Returns the table at `snapshot`, without its ancestors.
    pub fn at_snapshot(&self, snapshot: &Snapshot) -> Self {
        Self {
            snapshot: Some(snapshot.clone()),
            ancestors: Vec::new(),
            ..self.clone()
        }
    }
}

impl Snapshot {
    /// Describes a snapshot of which only the manifest list remains. Its time is zero.
    pub fn from_list(snapshot_id: i64, sequence_number: i64, list_path: String) -> Self {
        Self {
            snapshot_id,
            sequence_number,
            manifests: ManifestSource::List(list_path),
            ..Self::default()
        }
    }

    pub fn get_list_path(&self) -> Option<&str> {
        match &self.manifests {
            ManifestSource::List(path) => Some(path),
            ManifestSource::Inline(_) | ManifestSource::Derived => None,
        }
    }

    pub fn to_position(&self) -> SnapshotPosition {
        SnapshotPosition {
            snapshot_id: self.snapshot_id,
            sequence_number: self.sequence_number,
            timestamp_ms: self.timestamp_ms,
        }
    }
}

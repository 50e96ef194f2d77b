//! The parts of a table that every format shares: schemas, files, snapshot diffs, and readers of
//! data and deletes.
//!
//! A format implements [`TableSource`], which loads a [`TableState`], and [`TableFormat`], which
//! presents each snapshot as [`manifest`]s. All else works on those.

pub mod avro;
mod bucket;
pub mod calendar;
mod delete_group;
mod error;
mod extent;
pub mod file_identity;
mod file_name;
pub mod files;
pub mod frames;
pub mod inventory;
mod listed_scan;
pub mod manifest;
pub mod overwrites;
mod partition;
pub mod reader;
pub mod schema;
mod snapshot;
pub mod table;
pub mod tracker;
mod value_range;

pub use bucket::KeyBucket;
pub use delete_group::{DeleteGroup, DeleteGroups};
pub use error::{LoadFailure, SchemaError, TableError};
pub use extent::FileExtent;
pub use file_identity::{DeleteId, FileFingerprint, PathHash};
pub use file_name::{format_file_name, parse_file_name};
pub use files::{DataFile, DeleteFile, DeleteKind, FileScan, FileTask, NewDeletes, TaskId};
pub use listed_scan::{AppliedDeletes, ListedScan};
pub use partition::{Partition, PartitionValue, Scalar};
pub use reader::{
    KeySet, PositionSource, PositionsByFile, SearchedKeys, TableReader, estimate_delete_memory,
};
pub use schema::{ColumnComments, Field, FieldIds, FieldType, Projection, TableSchema};
pub use snapshot::SnapshotPosition;
pub use table::{BucketView, PartitionField, Snapshot, TableFormat, TableSource, TableState};
pub use tracker::{
    AuditProgress, AuditedVersion, BoundColumns, DiffOptions, FileLister, FileTracker,
    IndexedFiles, InspectedFile, Inspection, InspectionCause, LiveFile, RefusedFiles, Retries,
    StatisticsAudit, TableChange, TableTotals, TrackerChange, plan_scan, visit_files,
};
pub use value_range::ValueRange;

//! Iceberg catalogs, snapshot diffs, deletes and projection for lakeseek.

mod bucket;
pub mod catalog;
mod error;
mod extent;
mod file_name;
mod files;
mod inventory;
pub mod manifest;
mod metadata;
mod metadata_search;
mod partition;
mod reader;
mod schema;
mod source;
mod tracker;

pub use bucket::KeyBucket;
pub use error::{SchemaError, TableError};
pub use extent::FileExtent;
pub use file_name::{format_file_name, parse_file_name};
pub use files::{DataFile, DeleteFile, DeleteKind, FileScan, FileTask, NewDeletes, TaskId};
pub use inventory::{FileRole, Inventory, InventoryFile, MetadataCopy};
pub use manifest::check_file_access;
pub use metadata::{PartitionField, Snapshot, TableState};
pub use partition::{Partition, PartitionValue, Scalar};
pub use reader::{KeySet, PositionSource, PositionsByFile, TableReader, estimate_delete_memory};
pub use schema::{Field, FieldIds, FieldType, Projection, TableSchema};
pub use source::TableSource;
pub use tracker::{
    AbandonedCommit, Ancestry, BoundColumns, CommitBound, DeleteId, Descent, DiffOptions,
    DroppedDeleteOptions, FileFingerprint, FileTracker, History, IndexedFiles, InspectedFile,
    Inspection, InspectionCause, LiveFile, PathChanges, PathHash, Restoration, RestorationOptions,
    RestoredFile, Retries, SnapshotPosition, TableChange, TableTotals, TrackerChange,
    compare_history,
};

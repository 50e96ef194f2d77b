//! The live files of a branch, as planning and commits need them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use iceberg::spec::{Datum, ManifestEntryRef, PrimitiveLiteral};
use lakeseek_table::commit::TableWriter;
use lakeseek_table::{FileScan, Partition, Scalar, TableReader, TableState};

use crate::error::{LayoutError, Result};

/// A live data file.
#[derive(Clone)]
pub(super) struct LiveFile {
    pub scan: FileScan,
    pub spec_id: i32,
    pub entry: ManifestEntryRef,
}

impl LiveFile {
    /// Returns the bounds of an int, long, date, time or timestamp column.
    pub fn get_order_bounds(&self, field_id: i32) -> Option<(i64, i64)> {
        let convert_bound = |bounds: &HashMap<i32, Datum>| match bounds.get(&field_id)?.literal() {
            PrimitiveLiteral::Int(value) => Some(i64::from(*value)),
            PrimitiveLiteral::Long(value) => Some(*value),
            _ => None,
        };
        let file = &self.entry.data_file;
        convert_bound(file.lower_bounds()).zip(convert_bound(file.upper_bounds()))
    }

    /// Commits copy `entry` to new manifests. It comes from a decoder that matches fields by name,
    /// and `scan` from one that matches them by id, so a difference means that it is incomplete.
    fn is_consistent(&self) -> bool {
        let partition = Partition::decode(&self.scan.file.partition_values).unwrap_or_default();
        let nulls = partition
            .values
            .iter()
            .map(|field| field.value == Scalar::Null);
        self.entry.sequence_number == Some(self.scan.file.sequence_number)
            && nulls.eq(self
                .entry
                .data_file
                .partition()
                .iter()
                .map(|value| value.is_none()))
    }
}

pub(super) struct TableView {
    pub state: TableState,
    /// By path.
    pub files: BTreeMap<Arc<str>, LiveFile>,
}

impl TableView {
    /// Reads the branch as of the table's last refresh.
    pub async fn load(table: &TableWriter, reader: &TableReader) -> Result<Self> {
        let state = table.parse_state()?;
        let (scans, entries) = tokio::join!(reader.plan_scan(&state), table.list_live_files());
        let (scans, entries) = (scans?, entries?);
        let mut entries: HashMap<_, _> = entries
            .iter()
            .map(|item| (item.1.file_path(), item))
            .collect();
        let mut files = BTreeMap::new();
        for scan in scans {
            let path = scan.file.path.clone();
            let build_error = |feature: &str| {
                LayoutError::from_unsupported_feature(
                    table.name(),
                    format!("{feature} of data file {path}"),
                )
            };
            let (spec_id, entry) = entries
                .remove(&*path)
                .ok_or_else(|| build_error("a second manifest entry"))?;
            let file = LiveFile {
                scan,
                spec_id: *spec_id,
                entry: entry.clone(),
            };
            if !file.is_consistent() {
                return Err(build_error("the nonstandard manifest entry"));
            }
            files.insert(path, file);
        }
        Ok(Self { state, files })
    }

    pub fn get_sequence_number(&self) -> i64 {
        self.state
            .snapshot
            .as_ref()
            .map_or(0, |snapshot| snapshot.sequence_number)
    }
}

//! Recognizes the engines that have written a table, from its retained snapshots.

use iceberg::spec::{Operation, Snapshot, TableMetadata};

#[derive(Clone, Copy, Debug)]
pub(super) enum WriterSign {
    /// DuckDB's `INSERT` or `UPDATE`.
    DuckDbInsert,
    /// DuckDB's `DELETE`, `UPDATE` or `MERGE`.
    DuckDbDelete,
    Flink,
    Trino,
    DynamicOverwrite,
}

impl WriterSign {
    /// Returns the id of the newest snapshot with this sign.
    pub fn find_snapshot(self, metadata: &TableMetadata) -> Option<i64> {
        let snapshots = metadata.snapshots();
        snapshots
            .filter(|snapshot| self.matches(snapshot))
            .max_by_key(|snapshot| snapshot.timestamp_ms())
            .map(|snapshot| snapshot.snapshot_id())
    }

    fn matches(self, snapshot: &Snapshot) -> bool {
        let summary = snapshot.summary();
        let get_value = |key: &str| summary.additional_properties.get(key);
        match self {
            Self::DuckDbInsert => summary.operation != Operation::Delete && is_by_duckdb(snapshot),
            Self::DuckDbDelete => summary.operation != Operation::Append && is_by_duckdb(snapshot),
            Self::Flink => get_value("flink.job-id").is_some(),
            Self::Trino => get_value("trino_query_id").is_some(),
            Self::DynamicOverwrite => is_true(get_value("replace-partitions")),
        }
    }
}

/// Returns a warning if the table shows a writer that fails when another one commits first.
pub fn describe_conflicting_writer(metadata: &TableMetadata) -> Option<String> {
    let snapshot_id = WriterSign::DuckDbInsert.find_snapshot(metadata)?;
    Some(format!(
        "DuckDB appears to have written snapshot {snapshot_id}; an INSERT of DuckDB 1.5 fails if \
         this command commits while it runs, and must be repeated"
    ))
}

/// Some writers remove the id of an expired parent. The snapshot's totals then show its rows.
pub(super) fn has_expired_snapshots(metadata: &TableMetadata) -> bool {
    (metadata.snapshots().len() as i64) < metadata.last_sequence_number()
        || metadata
            .snapshots()
            .any(|snapshot| match snapshot.parent_snapshot_id() {
                Some(parent_id) => metadata.snapshot_by_id(parent_id).is_none(),
                None => {
                    let summary = &snapshot.summary().additional_properties;
                    let total = summary.get("total-records").filter(|count| *count != "0");
                    total.is_some() && total != summary.get("added-records")
                }
            })
}

/// DuckDB does not name itself in its snapshots. Its manifest lists are `snap-ID-UUID.avro`, whereas
/// other writers put an attempt number before the UUID.
fn is_by_duckdb(snapshot: &Snapshot) -> bool {
    let prefix = format!("/snap-{}-", snapshot.snapshot_id());
    let name = snapshot.manifest_list().rsplit_once(&prefix);
    let name = name.and_then(|(_, name)| name.strip_suffix(".avro"));
    name.is_some_and(|name| uuid::Uuid::try_parse(name).is_ok())
}

pub(super) fn is_true(value: Option<&String>) -> bool {
    value.is_some_and(|value| value.eq_ignore_ascii_case("true"))
}

//! Reads whether a commit states that it changes no row, as that of an `OPTIMIZE` does.

use delta_kernel::Version;
use lakeseek_source::TableError;
use serde_json::{Deserializer, Value};

use crate::log::DeltaLog;

impl DeltaLog {
    /// Returns whether every `add` and `remove` action of `version` has `dataChange = false`.
    pub async fn is_rewrite(&self, version: Version) -> Result<bool, TableError> {
        let url = self.build_commit_url(version);
        let bytes = self.read_json_file(&url, None).await?;
        for action in Deserializer::from_slice(&bytes).into_iter::<Value>() {
            let action = action.map_err(|error| TableError::corrupt(&url, error))?;
            let changes_data = |file: &Value| !file.is_null() && file["dataChange"] != false;
            if changes_data(&action["add"]) || changes_data(&action["remove"]) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// See `TableFormat::read_merge_growth`. Spark writes the metrics as strings, and delta-rs as
    /// numbers under other names.
    pub async fn read_merge_growth(&self, version: Version) -> Result<Option<i64>, TableError> {
        let url = self.build_commit_url(version);
        let bytes = self.read_json_file(&url, None).await?;
        let mut actions = Deserializer::from_slice(&bytes)
            .into_iter::<Value>()
            .map_while(Result::ok);
        let merge = actions.find(|action| action["commitInfo"]["operation"] == "MERGE");
        let find_count = |names: [&str; 2]| {
            let metrics = &merge.as_ref()?["commitInfo"]["operationMetrics"];
            let value = names.into_iter().find_map(|name| metrics.get(name))?;
            value.as_i64().or_else(|| value.as_str()?.parse().ok())
        };
        let inserted = find_count(["numTargetRowsInserted", "num_target_rows_inserted"]);
        let deleted = find_count(["numTargetRowsDeleted", "num_target_rows_deleted"]);
        let counts = inserted.zip(deleted);
        Ok(counts.and_then(|(inserted, deleted)| inserted.checked_sub(deleted)))
    }
}

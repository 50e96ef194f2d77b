//! Reads what a commit states about its rows: that it changes none, or by how many the table grows.

use delta_kernel::Version;
use lakeseek_source::TableError;
use serde_json::{Deserializer, Value};

use crate::log::DeltaLog;

impl DeltaLog {
    /// Spares `is_rewrite` a second read of the commit of `version`, which has `bytes`.
    pub fn record_data_change(&self, version: Version, bytes: &[u8]) {
        let text = str::from_utf8(bytes);
        let changes_data = text.is_ok_and(|text| text.contains(r#""dataChange":true"#));
        let mut versions = self.changing_versions.lock();
        match changes_data {
            true => versions.insert(version),
            false => versions.remove(version),
        };
    }

    /// Returns whether every `add` and `remove` action of `version` has `dataChange = false`.
    pub async fn is_rewrite(&self, version: Version) -> Result<bool, TableError> {
        if self.changing_versions.lock().contains(version) {
            return Ok(false);
        }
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

    /// See `TableFormat::read_stated_growth`. Spark writes the metrics as strings, and delta-rs as
    /// numbers under other names.
    pub async fn read_stated_growth(&self, version: Version) -> Result<Option<i64>, TableError> {
        let url = self.build_commit_url(version);
        let bytes = self.read_json_file(&url, None).await?;
        let mut actions = Deserializer::from_slice(&bytes)
            .into_iter::<Value>()
            .map_while(Result::ok);
        let info = actions.find_map(|mut action| {
            action
                .get_mut("commitInfo")
                .filter(|it| !it.is_null())
                .map(Value::take)
        });
        let info = info.unwrap_or_default();
        match info["operation"].as_str() {
            Some("MERGE") => {}
            Some("UPDATE") => return Ok(Some(0)),
            _ => return Ok(None),
        }
        let find_count = |names: [&str; 2]| {
            let metrics = &info["operationMetrics"];
            let value = names.into_iter().find_map(|name| metrics.get(name))?;
            value.as_i64().or_else(|| value.as_str()?.parse().ok())
        };
        let inserted = find_count(["numTargetRowsInserted", "num_target_rows_inserted"]);
        let deleted = find_count(["numTargetRowsDeleted", "num_target_rows_deleted"]);
        let counts = inserted.zip(deleted);
        Ok(counts.and_then(|(inserted, deleted)| inserted.checked_sub(deleted)))
    }
}
